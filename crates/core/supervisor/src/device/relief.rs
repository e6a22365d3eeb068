//! Ending a holdover early at a device whose setpoint is measured to break a limit.
//!
//! No session reaches a site that is cut off, so nothing else would end that for minutes. The setpoint is only left to its timer,
//! and only if the fallback moves the right way. Sessions outside keep room for both.

use super::DeviceVisits;
use crate::Reading;
use feederwide_model::{ACCURACY_SHARE, DeviceKind, Instant};
use std::time::Duration;

/// The optimum lies on the limits, so a voltage counts from this far beyond what was proved. Beyond the second it is misread.
const VOLTAGES_PU: std::ops::Range<f64> = 0.003..0.15;

/// An overload counts once a meter has shown it for this long, and until it has not for as long.
const STEADY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Relief {
    /// Of its bus's line, which stands for the whole path.
    pub x_per_r: f64,
    /// Of a line towards the source: whether it imports, and its first and last reading.
    overload: Option<(bool, [Instant; 2])>,
}

impl Relief {
    pub fn note_overload(&mut self, is_import: bool, now: Instant) {
        let same =
            self.overload.filter(|&(was_import, [_, last])| was_import == is_import && now < last + STEADY);
        self.overload = Some((is_import, [same.map_or(now, |(_, [first, _])| first), now]));
    }
}

impl DeviceVisits {
    /// Whether a limit is passed that the fallback would relieve. A `reading` has just shown the device to follow its setpoint.
    pub(super) fn strains_limit(&self, reading: &Reading, now: Instant) -> bool {
        let (told, measured) = (reading.contents.values, reading.terminals);
        let p = measured.map_or(told.p, |at| at.power.p);
        let q = told.curve.map_or(0.0, |curve| curve.0[1].q);
        // By how much the fallback would lower its real power.
        let drop = match (self.device.kind, reading.cap_mw) {
            (DeviceKind::Battery, _) => p,
            (DeviceKind::Solar, Some(cap_mw)) if cap_mw < p => p - cap_mw,
            (DeviceKind::Solar | DeviceKind::Flex | DeviceKind::Connection, _) => return false,
        };
        let helps = |must_rise: bool, drop: f64| {
            (if must_rise { -drop } else { drop }) > ACCURACY_SHARE * self.device.s_max_mva
        };
        let overload =
            self.relief.overload.filter(|&(_, [first, last])| first + STEADY <= last && now < last + STEADY);
        let voltage = self.shedding.leeway.zip(measured.and_then(|at| at.v_pu)).and_then(|(leeway, v_pu)| {
            let [is_low, is_high] =
                [leeway.proved_pu[0] - v_pu, v_pu - leeway.proved_pu[1]].map(|by| VOLTAGES_PU.contains(&by));
            (is_low || is_high).then_some(is_low)
        });
        overload.is_some_and(|(is_import, _)| helps(is_import, drop))
            || voltage.is_some_and(|is_low| helps(is_low, drop + self.relief.x_per_r * q))
    }
}
