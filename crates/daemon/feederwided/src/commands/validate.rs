//! `feederwided validate`

use super::{Load, check_bundle, usual_data_dir};
use crate::exit::{Exit, bad_input};
use anyhow::{Result, anyhow};
use feederwide_node::{DevicesConfig, StoreError, ZonedHost, describe_zone_losses, read_store};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Which bundles to check.
#[derive(clap::Args)]
#[command(
    after_help = "Exits with 2 if a node would not start, and with 1 if it would lose a damaged store, keep no history, or stand by without a driver."
)]
pub struct Args {
    /// The bundles. Their nodes may be running: no port is bound, and only a copy of each store is opened.
    #[arg(required = true)]
    bundles: Vec<PathBuf>,
    /// Look for the store here, whatever the bundle says. For /etc/feederwide the default is the service's /var/lib/feederwide.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

/// Checks each bundle, and stops at the first that is not valid.
pub fn run(args: &Args, load: Load) -> Result<Exit> {
    let mut exit = Exit::Success;
    let (mut drivers, mut advisers) = (BTreeSet::new(), Vec::new());
    let mut zoned = Vec::new();
    for dir in &args.bundles {
        let (mut bundle, _) = load(dir).map_err(bad_input)?;
        let data_dir = args.data_dir.clone().unwrap_or_else(|| usual_data_dir(&bundle));
        check_bundle(&bundle, &data_dir).map_err(bad_input)?;
        for (name, error) in feederwide_node::unresolved_peers(&bundle) {
            writeln!(io::stdout(), "warning: {}: the peer {name} does not resolve: {error}", dir.display())?;
        }
        for bus in bundle.unread_meters() {
            let problem =
                "is not read. If it is on the line that feeds the bus now, name that line's `parent`";
            writeln!(io::stdout(), "warning: {}: the meter of bus {bus} {problem}.", dir.display())?;
        }
        if let Some(plan) = &bundle.part.failover {
            match bundle.config.devices {
                DevicesConfig::Advisory {} => {
                    let homes = plan.shard_of();
                    let equipment = bundle.part.sites.iter().flat_map(|site| {
                        let home = homes[&site.bus];
                        site.equipment().map(move |id| (home, id))
                    });
                    advisers.push((dir, bundle.part.fleet, Vec::from_iter(equipment)));
                }
                _ => drivers.extend([(bundle.part.fleet, plan.host)]),
            }
        }
        zoned.extend(ZonedHost::of(&bundle));
        let sites = &bundle.part.sites;
        let devices: usize = sites.iter().map(|site| site.devices.len()).sum();
        writeln!(io::stdout(), "{} is valid: {} buses, {devices} devices.", dir.display(), sites.len())?;

        bundle.config.data_dir = std::path::absolute(&data_dir)?;
        let history = bundle.history_file();
        let folder = history.as_deref().and_then(Path::parent);
        if let Some(folder) = folder.filter(|folder| *folder != bundle.config.data_dir && !folder.is_dir()) {
            exit = Exit::CheckFailed;
            writeln!(
                io::stdout(),
                "{}: there is no such folder, so no history would be kept.",
                folder.display()
            )?;
        }
        let finding = match read_store(&data_dir, bundle.store_owner()) {
            Ok(Some(saved)) => {
                feederwide_node::check_untimed_devices(&bundle, &saved).map_err(bad_input)?;
                "the store can be read".to_owned()
            }
            Ok(None) => "there is no store. The node would start with an empty one".to_owned(),
            Err(StoreError::InUse) => "a running node is too busy with the store for a check".to_owned(),
            Err(StoreError::OtherFleet) => {
                if let Ok(Some(copy)) = feederwide_node::copy_store(&data_dir) {
                    feederwide_node::check_former_fleet(&bundle, copy.path()).map_err(bad_input)?;
                }
                "the store is of another fleet. The node would set it aside, and start with an empty one"
                    .to_owned()
            }
            Err(StoreError::Damaged(damage)) => {
                exit = Exit::CheckFailed;
                format!(
                    "the store is damaged: {damage}. The node would set it aside, and start with an empty one"
                )
            }
            Err(StoreError::Disk(fault)) => anyhow::bail!("{}: {fault}", data_dir.display()),
            Err(refusal) => return Err(bad_input(anyhow!("{}: {refusal}", data_dir.display()))),
        };
        writeln!(io::stdout(), "{}: {finding}.", data_dir.display())?;
    }
    for (dir, fleet, equipment) in advisers {
        let driven = equipment.iter().filter(|&&(home, _)| drivers.contains(&(fleet, home)));
        let missing: String = driven.map(|(_, id)| format!(" {id}")).collect();
        if !missing.is_empty() {
            exit = Exit::CheckFailed;
            let problem = "is \"advisory\", but needs a driver and units as the standby for devices";
            writeln!(io::stdout(), "{} {problem}{missing}.", dir.display())?;
        }
    }
    describe_zone_losses(&zoned).iter().try_for_each(|line| writeln!(io::stdout(), "{line}"))?;
    Ok(exit)
}
