//! Noticing that an import has renumbered a case since its bundles were written.
//!
//! Units and saved serial numbers go by the numbers of devices, and meters and a client's loads by those of buses. A register
//! vouches for each device that it names. For the others, the folder of bundles keeps the names that went with the numbers.

use crate::{Division, Register, Update};
use anyhow::{Result, bail};
use feederwide_grid::Names;
use feederwide_model::{BusId, Device, DeviceId, Site};
use feederwide_node::{DevicesConfig, files};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

const FILE: &str = "names.json";
const HAND_WRITTEN: &str = "`units` and `steppers` in each node.toml";

/// The names in a case when a folder of bundles was last written.
pub struct Numbering {
    path: PathBuf,
    /// Deleting the file is how an operator says that the units have been renumbered too.
    pub(crate) names: Option<Names>,
}

/// The numbers that have left their devices or buses, or have gone to others.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Renumbered {
    /// By their names, and by their serial numbers in the register.
    pub devices: BTreeSet<DeviceId>,
    /// By their names.
    pub buses: BTreeSet<BusId>,
    /// The new number of each of those devices that has a serial number of its own.
    pub successors: BTreeMap<DeviceId, DeviceId>,
}

impl Renumbered {
    /// Between the bundles in `dir`, with their `former` serial numbers, and a new `division` with these `names`.
    pub fn since(dir: &Path, former: &Serials, division: &Division, names: &Names) -> Result<Self> {
        let [devices, buses] = names.renumbered(&Numbering::read(dir, &[], None)?.names.unwrap_or_default());
        let mut present = Serials::new();
        present.extend(division.tables.values().flat_map(serials_in));
        let left = BTreeMap::from_iter(former.difference(&present).cloned());
        let moved = present.difference(former).filter_map(|(serial, is)| Some([*left.get(serial)?, *is]));
        let devices = devices.into_iter().map(DeviceId).chain(moved.flatten()).collect();
        let (was, is) = (sole_owners(former), sole_owners(&present));
        let pairs = was.into_iter().filter_map(|(serial, was)| was.zip(*is.get(serial)?));
        let successors = pairs.filter(|(was, is)| was != is).collect();
        Ok(Self { devices, buses: buses.into_iter().map(BusId).collect(), successors })
    }
}

/// The device of each serial number, unless several share it.
fn sole_owners(serials: &Serials) -> BTreeMap<&str, Option<DeviceId>> {
    let mut owners = BTreeMap::new();
    for (serial, device) in serials {
        owners.entry(serial.as_str()).and_modify(|owner| *owner = None).or_insert(Some(*device));
    }
    owners
}

/// Devices after their serial numbers, which two makers may both have given.
pub type Serials = BTreeSet<(String, DeviceId)>;

pub(crate) fn serials_in(table: &DevicesConfig) -> impl Iterator<Item = (String, DeviceId)> {
    let units = if let DevicesConfig::Sunspec(table) = table { &table.units[..] } else { &[] };
    units
        .iter()
        .filter_map(|unit| Some((unit.serial.clone().filter(|serial| !serial.is_empty())?, unit.device)))
}

impl Numbering {
    /// That of the bundles in `dir`, but for devices that are being `removed` or that a `register` names.
    pub fn read(dir: &Path, removed: &[DeviceId], register: Option<&Register>) -> Result<Self> {
        let path = dir.join(FILE);
        let names: Option<Names> = path.exists().then(|| files::read_json(&path)).transpose()?;
        let named = register.map(Register::named_devices).unwrap_or_default();
        Ok(Self { path, names: names.map(|names| names.without(removed).without(&named)) })
    }

    /// Saves these `names` beside the bundles in `dir`.
    pub fn write(names: &Names, dir: &Path) -> Result<()> {
        Ok(files::write_json(&dir.join(FILE), names, files::PUBLIC)?)
    }

    /// Refuses devices that have taken each other's numbers, by the case's `names` or as `exchanged` says. Hosts would send
    /// each of them another's setpoint, and nothing would show that.
    pub fn refuse_renumbered(&self, names: &Names, exchanged: &[String], has_register: bool) -> Result<()> {
        let Some(old) = &self.names else { return Ok(()) };
        if let Some(which) = some_of(&[&names.renumbered_devices(old), exchanged].concat()) {
            let remedy = if has_register {
                "renumber the register's rows, and give them the case's names".to_owned()
            } else {
                format!("renumber {HAND_WRITTEN}, each with any `serial`, and delete {}", self.path.display())
            };
            bail!(
                "devices have been renumbered, as by importing again, and would get each other's setpoints: {which}. Give them \
                 their former numbers in all of the case's files. Or {remedy}"
            );
        }
        Ok(())
    }

    /// The same as warnings, and one of renumbered buses.
    pub fn warnings(&self, names: &Names, exchanged: &[String]) -> Vec<String> {
        let (none, dir) = (Names::default(), self.path.parent().expect("it is in a folder").display());
        let old = self.names.as_ref().unwrap_or(&none);
        let devices = some_of(&[&names.renumbered_devices(old), exchanged].concat()).map(|which| {
            format!("warning: devices have other numbers than in {dir}: {which}. Renumber {HAND_WRITTEN}, or they get each other's setpoints.")
        });
        let buses = some_of(&names.renumbered_buses(old)).map(|which| {
            format!("warning: buses have other numbers than in {dir}: {which}. Renumber the meters, and the rows of every forecast.")
        });
        devices.into_iter().chain(buses).collect()
    }

    /// The devices without names that have taken the bus, kind and rating of another which has changed too, in words. A device
    /// that is merely moved or replaced takes nobody's. The `removed` ones are known to be gone.
    pub fn exchanged(&self, update: &Update, names: &Names, removed: &[DeviceId]) -> Vec<String> {
        let is_named = |names: &Names, id| names.of_device(id).is_some_and(|name| !name.is_empty());
        let has_name = |id| is_named(names, id) && self.names.as_ref().is_some_and(|old| is_named(old, id));
        let sites = update.division().case().sites();
        let (before, now) = rayon::join(|| looks_of(update.former_sites()), || looks_of(sites.iter()));
        let is_switched_out = |id| update.division().case().unsupplied_devices().contains_key(id);
        let changed = before
            .iter()
            .filter(|(id, look)| now.get(id) != Some(look) && !removed.contains(id) && !is_switched_out(*id));
        let vacated = BTreeSet::from_iter(changed.clone().map(|(_, look)| look));
        let describe = |(id, was): (&DeviceId, &String)| {
            let is = now.get(id).filter(|is| vacated.contains(is) && !has_name(*id))?;
            Some(format!("device {id} was {was} and is now {is}"))
        };
        changed.filter_map(describe).collect()
    }
}

fn looks_of<'a>(sites: impl Iterator<Item = &'a Site>) -> BTreeMap<DeviceId, String> {
    let look = |site: &Site, Device { kind, s_max_mva, .. }: &Device| {
        format!(
            "{} of {} kVA at bus {}",
            <&str>::from(kind),
            (s_max_mva * feederwide_model::KW_PER_MW) as f32,
            site.bus
        )
    };
    sites.flat_map(|site| site.devices.iter().map(move |device| (device.id, look(site, device)))).collect()
}

fn some_of(all: &[String]) -> Option<String> {
    let (first, rest) = all.split_at(all.len().min(5));
    let more = if rest.is_empty() { String::new() } else { format!(", and {} more", rest.len()) };
    (!all.is_empty()).then(|| first.join(", ") + &more)
}
