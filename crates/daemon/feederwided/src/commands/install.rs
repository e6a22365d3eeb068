//! `feederwided install`

use super::{Load, SERVICE_BUNDLE, check_bundle, usual_data_dir};
use crate::exit::{Exit, bad_input, blame_bundle};
use anyhow::{Context, Result, ensure};
use feederwide_client::{Transport, ask_all};
use feederwide_node::parcel::Parcel;
use feederwide_node::{Bundle, Part, StoreError, check_untimed_devices, read_store};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

const RELOAD_TIME: Duration = Duration::from_secs(15);

/// The arguments of `install`.
#[derive(clap::Args)]
#[command(after_help = "Exits with 2 if it refuses the bundle. The old one is then left as it is.")]
pub struct Args {
    /// The folder of the bundle to replace.
    #[arg(default_value = SERVICE_BUNDLE)]
    bundle: PathBuf,
    /// The shell command that has the node reload.
    #[arg(long, value_name = "COMMAND", default_value = "systemctl reload-or-restart feederwide")]
    reload: String,
    /// The node's store is here, whatever the bundle says. For /etc/feederwide the default is the service's /var/lib/feederwide.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

/// Succeeds once the node runs the bundle that came on the standard input.
pub fn run(args: &Args, load: Load) -> Result<Exit> {
    // A connection that has broken off is worth another try, so that is no bad input.
    let parcel: Parcel = serde_json::from_reader(io::stdin().lock())
        .context("no whole bundle has come from `feederwide deliver`")?;

    let staged = parcel.stage(&args.bundle).map_err(blame_bundle)?;
    let bundle = staged.check(|dir| Ok(load(dir)?.0)).map_err(bad_input)?;
    let data_dir = args.data_dir.clone().unwrap_or_else(|| usual_data_dir(&bundle));
    check_bundle(&bundle, &data_dir).map_err(bad_input)?;
    check_against_store(&bundle, &data_dir)?;
    staged.install()?;
    let status = Command::new("sh").args(["-c", &args.reload]).status()?;
    ensure!(status.success(), "the bundle is installed, but `{}` has failed", args.reload);
    await_reload(&bundle).context("the bundle is installed, but the node has not taken it")?;
    Ok(Exit::Success)
}

/// The node would not start again with a bundle that abandons a device without a timer.
fn check_against_store(bundle: &Bundle, data_dir: &Path) -> Result<()> {
    if Part::read(&bundle.dir)?.untimed_devices().next().is_none() {
        return Ok(());
    }
    match read_store(data_dir, bundle.store_owner()) {
        Ok(Some(saved)) => check_untimed_devices(bundle, &saved).map_err(bad_input),
        // That is worth another try, so it is no bad input.
        Err(StoreError::InUse) => anyhow::bail!("the node is too busy with its store for a check"),
        // A start would find no records either, and a failed disk must not keep a change from its tree.
        Ok(None) | Err(_) => Ok(()),
    }
}

fn await_reload(bundle: &Bundle) -> Result<()> {
    let (mut address, began) = (bundle.config.http.listen, Instant::now());
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    let client = Transport::to_own_node(bundle)?.client(&address.to_string(), None);
    let digest = Some(bundle.digest());
    loop {
        let status = ask_all([client.clone()], |client| async move { client.status().await })?.remove(0);
        match status.map(|status| status.bundle_digest == digest) {
            Ok(true) => return Ok(()),
            answer if began.elapsed() > RELOAD_TIME => {
                let hint =
                    "its log says why. A new links.listen or data_dir, or an older release, needs a restart";
                return answer.and(Err(anyhow::anyhow!(hint)));
            }
            _ => std::thread::sleep(Duration::from_millis(200)),
        }
    }
}
