//! The register: one table of a fleet's devices, with each one's bus, serial number, address and driver, and the fleet's timers.
//!
//! Every bundle's `[devices]` follows from it. Three things keep a host from acting on anything else:
//!
//! | what could differ | defence |
//! | --- | --- |
//! | the register and the case, as after a new import | each row must have its device's bus, and any kind, rating and name that it gives |
//! | a host's `[devices]` and its `sites.json` | that has a copy, and the node takes no bundle in which they differ |
//! | two hosts' bundles | a bus whose rows have changed is another site, so its tree has another fingerprint |

mod additions;
mod adoption;
mod departures;
mod read;
mod tables;
#[cfg(test)]
mod tests;

pub use adoption::{Draft, draft_register};
pub(crate) use departures::{Departures, Placed};

pub use additions::NewDevices;

use anyhow::Context;
use feederwide_model::{BusId, DeviceId};
use feederwide_node::{StepperUnit, SunSpecMeter, SunSpecUnit};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// Beside the bundles of a fleet that has one. No host is given it.
pub const REGISTER_FILE: &str = "register.csv";

const COLUMNS: [&str; 20] = [
    "device",
    "bus",
    "kind",
    "s_max_kva",
    "name",
    "serial",
    "address",
    "unit",
    "driver",
    "host",
    "revert_s",
    "write_delay_s",
    "holdover_s",
    "position",
    "remote",
    "raise",
    "lower",
    "base_v",
    "parent",
    "is_reversed",
];

/// The `serial` of a device that has none.
const NO_SERIAL: &str = "none";
/// That of one whose own is not known. The first that a node reads then counts.
const UNCHECKED: &str = "unchecked";
const METER: &str = "meter";

/// A register that agrees with its case.
pub struct Register {
    path: PathBuf,
    /// The file as it was read. The fleet keeps it so, with any columns of the operator's own.
    bytes: Vec<u8>,
    /// If any row gives it.
    revert_s: Option<u16>,
    write_delay_s: Option<u16>,
    holdover_s: Option<u16>,
    is_advisory: bool,
    /// For each thing, its row for all hosts and those for single ones, by the host's name. A map makes room for eleven at once.
    rows: BTreeMap<Thing, BTreeMap<Option<String>, Box<Row>>>,
    /// The devices whose rows have the same names as the case.
    named: BTreeSet<DeviceId>,
    /// The rows of what the case does not have.
    unused: Vec<u64>,
}

/// What a row is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    /// A device or a stepper.
    Equipment(DeviceId),
    Meter(BusId),
}

struct Row {
    number: u64,
    entry: Entry,
}

/// What a row adds to `[devices]`.
#[derive(Clone, Debug, PartialEq)]
enum Entry {
    Device(SunSpecUnit),
    Stepper(StepperUnit),
    Meter(SunSpecMeter),
}

impl Register {
    /// Saves it beside the bundles in `dir`.
    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        let path = dir.join(REGISTER_FILE);
        std::fs::write(&path, &self.bytes).with_context(|| format!("writing {}", path.display()))
    }

    /// The devices that it names as the case does, so that their numbers are right whatever they were before.
    pub(crate) fn named_devices(&self) -> Vec<DeviceId> {
        Vec::from_iter(self.named.iter().copied())
    }

    /// What its operator should know of it, a line each.
    pub fn remarks(&self) -> Vec<String> {
        let (path, mut lines) = (self.path.display(), Vec::new());
        let is_waived = |rows: &&BTreeMap<_, Box<Row>>| {
            rows.values().any(|row| matches!(&row.entry, Entry::Device(unit) if serial_of(unit).is_none()))
        };
        let waived = self.rows.values().filter(is_waived).count();
        if waived > 0 {
            lines.push(format!(
                "warning: {path} gives no serial number for {waived} of the devices. Nothing shows if their addresses are swapped."
            ));
        }
        if let Some(first) = self.unused.first() {
            let count = self.unused.len();
            lines.push(format!(
                "note: {count} of the rows of {path} are for nothing in the case, and are not used. The first is row {first}."
            ));
        }
        lines
    }
}

impl std::fmt::Display for Thing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Equipment(device) => write!(f, "device {device}"),
            Self::Meter(bus) => write!(f, "the meter of bus {bus}"),
        }
    }
}

/// The serial number that tells it from every other device, if it has one.
fn serial_of(unit: &SunSpecUnit) -> Option<&str> {
    unit.serial.as_deref().filter(|serial| !serial.is_empty())
}
