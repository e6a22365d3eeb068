//! `feederwide register`

use crate::exit::{Exit, bad_input};
use anyhow::{Context, Result};
use feederwide_grid::transaction::hold_still;
use feederwide_grid::{Case, Names};
use feederwide_provision::{REGISTER_FILE, draft_register};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// Fill it in from the `[devices]` tables of the bundles in this folder.
    // Gains a register of a running fleet without typing it again, so there is no gain to measure. Off since a new fleet
    // has no bundles. Give it whenever there are some. See journal/register.md.
    #[arg(long, value_name = "DIR")]
    bundles: Option<PathBuf>,
    /// The file to write. It must not exist.
    #[arg(long, value_name = "FILE", default_value = REGISTER_FILE)]
    out: PathBuf,
}

pub fn run(args: &Args) -> Result<Exit> {
    let case = Case::read_without_sessions(&args.case)?;
    let names = Names::read(&args.case).unwrap_or_default();
    let _still = args.bundles.as_deref().map(hold_still).transpose()?;
    let draft = draft_register(&case, &names, args.bundles.as_deref()).map_err(bad_input)?;
    let out = args.out.display();
    let mut file = File::create_new(&args.out).with_context(|| format!("making {out}")).map_err(bad_input)?;
    file.write_all(&draft.csv).and_then(|()| file.sync_all()).with_context(|| format!("writing {out}"))?;
    say!("Wrote {out}.")?;
    draft.remarks.iter().try_for_each(|remark| say!("{remark}"))?;
    match &args.bundles {
        Some(dir) => say!(
            "Then run: feederwide change {} --bundles {} --register {out}",
            args.case.display(),
            dir.display()
        )?,
        None => say!("Then give `provision` the option --register {out}.")?,
    }
    Ok(Exit::Success)
}
