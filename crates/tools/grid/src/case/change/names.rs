//! What an import calls the devices and buses of a case. It numbers them in order, so the next import may number them otherwise.

use super::sheet::Sheet;
use crate::InputError;
use feederwide_model::DeviceId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The name that goes with each number. It is empty if the case gives none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names {
    devices: BTreeMap<u64, String>,
    buses: BTreeMap<u64, String>,
}

impl Names {
    pub(super) fn of(devices: &Sheet, steppers: &Sheet, buses: &Sheet) -> Self {
        let devices = [devices, steppers].into_iter().flat_map(|sheet| names_in(sheet, "device")).collect();
        Self { devices, buses: names_in(buses, "bus") }
    }

    /// Those of the case in this folder.
    pub fn read(folder: &Path) -> Result<Self, InputError> {
        let read = |name| Sheet::read(folder, name);
        Ok(Self::of(&read("devices.csv")?, &read("steppers.csv")?, &read("buses.csv")?))
    }

    /// Without those of these devices.
    pub fn without(mut self, devices: &[DeviceId]) -> Self {
        for device in devices {
            self.devices.remove(&device.0);
        }
        self
    }

    /// That of a device or a stepper, if the case has it.
    pub fn of_device(&self, device: DeviceId) -> Option<&str> {
        self.devices.get(&device.0).map(String::as_str)
    }

    /// Each number that has gone from one device to another since the `old` names, in words.
    pub fn renumbered_devices(&self, old: &Self) -> Vec<String> {
        renumbered("device", &old.devices, &self.devices)
    }

    /// Likewise for buses.
    pub fn renumbered_buses(&self, old: &Self) -> Vec<String> {
        renumbered("bus", &old.buses, &self.buses)
    }

    /// The new number of each device that has another than in the `old` names, if no second device shares its name.
    pub fn successors(&self, old: &Self) -> BTreeMap<DeviceId, DeviceId> {
        let [before, after] = [old, self].map(|names| {
            let mut owners = BTreeMap::new();
            for (&number, name) in names.devices.iter().filter(|(_, name)| !name.is_empty()) {
                owners.entry(name).and_modify(|owner| *owner = None).or_insert(Some(DeviceId(number)));
            }
            owners
        });
        let pairs = before.into_iter().filter_map(|(name, was)| was.zip(*after.get(name)?));
        pairs.filter(|(was, is)| was != is).collect()
    }

    /// The numbers themselves, of devices and of buses.
    pub fn renumbered(&self, old: &Self) -> [Vec<u64>; 2] {
        [passed_on(&old.devices, &self.devices), passed_on(&old.buses, &self.buses)]
    }
}

fn names_in(sheet: &Sheet, column: &str) -> BTreeMap<u64, String> {
    let named = |row| {
        let name = match sheet.get(row, "element") {
            "" => sheet.get(row, "name").to_owned(),
            element => format!("{} {}", sheet.get(row, "element_type"), element.trim_end_matches(".0")),
        };
        Some((super::sheet::parse_id(sheet.get(row, column))?, name))
    };
    sheet.rows_that_have(column).filter_map(named).collect()
}

/// A name that only replaces another, as when one is corrected, tells of no other number.
fn passed_on(old: &BTreeMap<u64, String>, new: &BTreeMap<u64, String>) -> Vec<u64> {
    let [before, after] =
        [old, new].map(|names| BTreeSet::from_iter(names.values().filter(|name| !name.is_empty())));
    let is_passed_on = |&(number, was): &(&u64, &String)| {
        new.get(number).is_some_and(|is| is != was && (before.contains(is) || after.contains(was)))
    };
    old.iter().filter(is_passed_on).map(|(&number, _)| number).collect()
}

fn renumbered(what: &str, old: &BTreeMap<u64, String>, new: &BTreeMap<u64, String>) -> Vec<String> {
    let describe = |number| format!("{what} {number} was `{}` and is now `{}`", old[&number], new[&number]);
    passed_on(old, new).into_iter().map(describe).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steppers_that_have_moved_up_are_renumbered() {
        let import = |rows: &str| {
            let folder = tempfile::tempdir().unwrap();
            std::fs::write(folder.path().join("steppers.csv"), format!("device,name\n{rows}")).unwrap();
            Names::read(folder.path()).unwrap()
        };
        let old = import("1,a\n2,b\n");
        assert_eq!(import("1,b\n").renumbered_devices(&old), ["device 1 was `a` and is now `b`"]);
        assert!(import("2,b\n").renumbered_devices(&old).is_empty());
    }
}
