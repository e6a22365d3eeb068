//! The serial numbers that a bus's devices have given. Nothing else tells two of one make apart.

use crate::Slot;
use crate::store::{ITERATE_SLOT, Records};
use feederwide_model::{BusId, DeviceId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The numbers, by device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Serials(pub BTreeMap<DeviceId, String>);

impl Serials {
    /// Where a host keeps them.
    pub const SLOT: Slot = Slot(ITERATE_SLOT.0 + 5);

    /// What to save for `bus` in [`SLOT`](Self::SLOT).
    pub fn seal(&self, bus: BusId) -> Vec<u8> {
        Records::of_bus(bus).seal(Self::SLOT, self)
    }

    /// Reads what [`seal`](Self::seal) gave, unless it is damaged.
    pub fn open(bus: BusId, record: &[u8]) -> Option<Self> {
        Records::of_bus(bus).open(Self::SLOT, record)
    }
}
