//! A cap that is found in a device by a host that may have lost orders with its disk.
//!
//! The device may then be the only one who knows of the order. So nothing is written to it, and it counts as out of reach: any
//! setpoint runs out, and it rests at that cap. This lasts until an order explains the cap, or the operator lifts it.

use super::{DeviceVisits, Stage};
use crate::{Doubt, Reading};
use feederwide_model::DeviceKind;

pub(super) const UNEXPLAINED: &str = "it keeps a cap that may be an order which this node has lost with its disk, so it is \
    left as it is. Run `feederwide order status`";

/// On record for a device that keeps none, and for one whose cap has just been explained.
const NO_CAP: i32 = i32::MAX;
const ANY_CAP: i32 = i32::MIN;

impl DeviceVisits {
    pub fn set_doubt(&mut self, doubt: Option<Doubt>) {
        self.doubt = doubt;
        let (kind, record) = (self.device.kind, &mut self.reporter.record);
        let is_explained = |mw: &mut f64| doubt.is_none_or(|doubt| doubt.explains(kind, *mw));
        if record.unexplained_mw.take_if(is_explained).is_none() {
            return;
        }
        // That outlasts a restart, should the device be silent until then.
        record.kept_cap = Some(ANY_CAP);
        // A forecast may follow at once.
        if let Stage::Retrying { at } = &mut self.stage {
            *at = self.polled_at;
        }
    }

    /// Whether a `reading` shows one. The first reading that shows otherwise settles it.
    pub(super) fn keeps_unexplained_cap(&mut self, reading: &Reading) -> bool {
        let record = &mut self.reporter.record;
        let is_on_record =
            record.kept_cap.map_or(record.make.is_some(), |known| Some(known) <= reading.kept_cap);
        // Any order has a battery or a load revert to 0, so one that is in force may be looser than the one that has.
        let is_parked = self.device.kind != DeviceKind::Solar && reading.kept_cap == Some(0);
        let found_mw = reading.tighter_cap_mw.or(is_parked.then_some(f64::MIN_POSITIVE));
        record.unexplained_mw = found_mw.filter(|&mw| {
            self.doubt.is_some_and(|doubt| !doubt.explains(self.device.kind, mw))
                && reading.contents.lasts.is_some()
                && !(self.is_cap_explained || is_on_record)
        });
        let is_unexplained = record.unexplained_mw.is_some();
        self.is_cap_explained |= !is_unexplained;
        record.began_unexplained = is_unexplained && (record.began_unexplained || record.make.is_none());
        let explained = if is_unexplained { record.kept_cap } else { reading.kept_cap };
        record.kept_cap = Some(explained.unwrap_or(NO_CAP));
        is_unexplained
    }
}
