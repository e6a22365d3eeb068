//! `feederwide deliver`

use crate::exit::{Exit, blame_bundle};
use anyhow::Result;
use feederwide_provision::delivery::{Attempt, Delivery, Patience};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const OVER_SSH: &str = r#"ssh -C -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10 -- "$HOST" sudo -n feederwided install"#;

const RETRY_AFTER: Duration = Duration::from_secs(5);
/// A login gets this long even if `--wait-s` is shorter.
const LOGIN_TIME: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Args {
    /// The folder of the fleet's bundles.
    bundles: PathBuf,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
pub struct Options {
    /// The shell command that runs `feederwided install` on $HOST, whose bundle is called $NAME, and passes its input on.
    #[arg(long, value_name = "COMMAND", default_value = OVER_SSH)]
    login: String,
    /// How long to keep trying to deliver to hosts that are down.
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    wait_s: u32,
}

pub fn run(args: &Args) -> Result<Exit> {
    args.options.deliver(&args.bundles)
}

impl Options {
    pub fn deliver(&self, bundles: &Path) -> Result<Exit> {
        let until = Instant::now() + Duration::from_secs(self.wait_s.into());
        let patience = Patience { until, login: LOGIN_TIME, pause: RETRY_AFTER };
        let mut delivery = Delivery::new(bundles, &self.login, patience);

        while let Some(news) = delivery.advance().map_err(blame_bundle)? {
            for (name, attempt) in news {
                match attempt {
                    Attempt::Taken => say!("  {name} runs its bundle")?,
                    Attempt::Refused(why) => say!("  {name} has refused its bundle: {why}")?,
                    Attempt::Failed(why) => say!("  {name} has not taken its bundle yet: {why}")?,
                }
            }
            std::thread::sleep(LOOK_EVERY);
        }
        let lacking = Vec::from_iter(delivery.lacking()).join(" ");
        if lacking.is_empty() {
            say!("Every host runs its newest bundle.")?;
            return Ok(Exit::Success);
        }
        say!("These hosts lack their bundles: {lacking}. To go on, run `feederwide deliver`.")?;
        Ok(Exit::CheckFailed)
    }
}
