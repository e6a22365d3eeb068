//! `feederwide deliver`

use crate::exit::{Exit, bad_input};
use anyhow::Result;
use feederwide_provision::delivery::{Attempt, attempt, undelivered};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const OVER_SSH: &str = r#"ssh -C -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10 -- "$HOST" sudo -n feederwided install"#;

const RETRY_AFTER: Duration = Duration::from_secs(5);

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
        let mut last = BTreeMap::new();
        loop {
            // They are read anew, since another change may have been made meanwhile.
            let mut open = undelivered(bundles).map_err(bad_input)?;
            open.retain(|one| !matches!(last.get(&one.host.name), Some(Attempt::Refused(_))));
            let attempts = attempt(&open, &self.login)?;
            let is_over =
                !attempts.iter().any(|one| matches!(one, Attempt::Failed(_))) || Instant::now() >= until;
            for (name, attempt) in open.into_iter().map(|one| one.host.name).zip(attempts) {
                match &attempt {
                    Attempt::Taken => say!("  {name} runs its bundle")?,
                    Attempt::Refused(why) => say!("  {name} has refused its bundle: {why}")?,
                    Attempt::Failed(_) if last.contains_key(&name) => {}
                    Attempt::Failed(why) => say!("  {name} has not taken its bundle yet: {why}")?,
                }
                last.insert(name, attempt);
            }
            if is_over {
                break;
            }
            std::thread::sleep(RETRY_AFTER);
        }
        last.retain(|_, attempt| !matches!(attempt, Attempt::Taken));
        if last.is_empty() {
            say!("Every host runs its newest bundle.")?;
            return Ok(Exit::Success);
        }
        say!(
            "These hosts lack their bundles: {}. To go on, run `feederwide deliver`.",
            Vec::from_iter(last.into_keys()).join(" ")
        )?;
        Ok(Exit::CheckFailed)
    }
}
