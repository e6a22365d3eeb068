//! The newest incarnation of each neighbour on another host that a bus has accepted.
//!
//! Without standbys a former copy of that host may still be running. A bus that restarted without this would believe it.

use crate::Slot;
use crate::store::{ITERATE_SLOT, Records};
use feederwide_model::{BusId, Epoch};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The epochs, by neighbour.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Followed(pub BTreeMap<BusId, Epoch>);

impl Followed {
    /// Where a host keeps them.
    pub const SLOT: Slot = Slot(ITERATE_SLOT.0 + 2);

    /// What to save for `bus` in [`SLOT`](Self::SLOT).
    pub fn seal(&self, bus: BusId) -> Vec<u8> {
        Records::of_bus(bus).seal(Self::SLOT, self)
    }

    /// Reads what [`seal`](Self::seal) gave, unless it is damaged.
    pub fn open(bus: BusId, record: &[u8]) -> Option<Self> {
        Records::of_bus(bus).open(Self::SLOT, record)
    }
}
