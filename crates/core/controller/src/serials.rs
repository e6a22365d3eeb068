//! The serial numbers that a bus's devices have given. Nothing else tells two of one make apart.

use crate::Slot;
use crate::store::Records;
use feederwide_model::{BusId, DeviceId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The numbers, by device.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Serials(pub BTreeMap<DeviceId, String>);

/// Which of its two points of state a device has ever given anything but 0 in. Only in those does a 0 mean that it is off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShownStates {
    /// Whether it runs.
    pub inverter: bool,
    /// Whether it is connected.
    pub connection: bool,
}

impl Serials {
    /// What to save for `bus` in [`Slot::Serials`], with the states that the same devices have `shown`.
    pub fn seal(&self, shown: &BTreeMap<DeviceId, ShownStates>, bus: BusId) -> Vec<u8> {
        Records::of_bus(bus).seal(Slot::Serials, &(self.clone(), shown.clone()))
    }

    /// Reads what [`seal`](Self::seal) gave, unless it is damaged.
    pub fn open(bus: BusId, record: &[u8]) -> Option<(Self, BTreeMap<DeviceId, ShownStates>)> {
        Records::of_bus(bus).open(Slot::Serials, record)
    }
}
