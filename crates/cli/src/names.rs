//! The names that went with a case's numbers when its bundles were last written. They show if an import has renumbered it since.
//!
//! `units` and saved serials go by the numbers of devices, and `meters` and a client's loads by those of buses.

use anyhow::{Context, Result, bail};
use feederwide_grid::Names;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

const FILE: &str = "names.json";

/// Those in a folder of bundles, which has none if its case had none.
pub fn read(bundles: &Path) -> Result<Names> {
    let path = bundles.join(FILE);
    let names = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Names::default()),
        read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    names.with_context(|| format!("reading {}", path.display()))
}

pub fn write(names: &Names, bundles: &Path) -> Result<()> {
    let path = bundles.join(FILE);
    if !names.is_empty() {
        fs::write(&path, serde_json::to_vec(names)?)
            .with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(())
}

/// Running hosts would send each of them another's setpoint, and nothing would show that.
pub fn refuse_renumbered_devices(names: &Names, old: &Names, bundles: &Path) -> Result<()> {
    if let Some(which) = some_of(&names.renumbered_devices(old)) {
        bail!(
            "devices have been renumbered, as by importing again, and would get each other's setpoints: {which}. Give them \
             their former numbers, which {} has, in all of the case's files. Or renumber `units` and `steppers` in each node.toml, \
             each with any `serial`, and delete that file",
            bundles.join(FILE).display()
        );
    }
    Ok(())
}

pub fn warnings(names: &Names, old: &Names, bundles: &Path) -> Vec<String> {
    let dir = bundles.display();
    let devices = some_of(&names.renumbered_devices(old)).map(|which| {
        format!("warning: devices have other numbers than in {dir}: {which}. Renumber `units` and `steppers` in each node.toml, or they get each other's setpoints.")
    });
    let buses = some_of(&names.renumbered_buses(old)).map(|which| {
        format!("warning: buses have other numbers than in {dir}: {which}. Renumber `meters` in each node.toml, and the rows of every forecast.")
    });
    devices.into_iter().chain(buses).collect()
}

fn some_of(all: &[String]) -> Option<String> {
    let (first, rest) = all.split_at(all.len().min(5));
    let more = if rest.is_empty() { String::new() } else { format!(", and {} more", rest.len()) };
    (!all.is_empty()).then(|| first.join(", ") + &more)
}
