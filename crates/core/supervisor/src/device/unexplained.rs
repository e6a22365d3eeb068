//! A cap that is found in a device by a host that may have lost orders with its disk.
//!
//! The device is then the only one who knows of the order. So nothing is written to it, and it counts as out of reach: any
//! setpoint runs out, and it rests at that cap. This lasts until the host has all its orders.

use super::{DeviceVisits, Stage};
use crate::Reading;

pub(super) const UNEXPLAINED: &str = "it keeps a cap that may be an order which this node has lost with its disk, so it is \
    left as it is until `feederwide order status` is run";

/// On record for a device that keeps none.
const NO_CAP: i32 = i32::MAX;

impl DeviceVisits {
    pub fn set_may_lack_orders(&mut self, may_lack: bool) {
        let has_learnt = std::mem::replace(&mut self.may_lack_orders, may_lack) && !may_lack;
        // A forecast may follow at once.
        if has_learnt
            && self.has_unexplained_cap()
            && let Stage::Retrying { at } = &mut self.stage
        {
            *at = self.polled_at;
        }
    }

    pub fn has_unexplained_cap(&self) -> bool {
        self.reporter.status.problem.as_deref() == Some(UNEXPLAINED)
    }

    /// Whether a `reading` shows one. The first reading that shows otherwise settles it.
    pub(super) fn keeps_unexplained_cap(&mut self, reading: &Reading) -> bool {
        let record = &mut self.reporter.record;
        let is_on_record =
            record.kept_cap.map_or(record.make.is_some(), |known| Some(known) <= reading.kept_cap);
        let is_unexplained = self.may_lack_orders
            && reading.keeps_tighter_cap
            && reading.contents.lasts.is_some()
            && !(self.is_cap_explained || is_on_record);
        self.is_cap_explained |= !is_unexplained;
        let explained = if is_unexplained { record.kept_cap } else { reading.kept_cap };
        record.kept_cap = Some(explained.unwrap_or(NO_CAP));
        is_unexplained
    }
}
