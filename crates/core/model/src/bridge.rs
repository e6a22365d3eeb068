//! What keeps a device steady between two sessions' setpoints.

use crate::{Corner, Curve, Device, DeviceKind, Setpoint};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Less reactive power than this share of the rating is not worth a write.
const LEAST_REACTIVE_SHARE: f64 = 0.01;

/// Settings for local control that stand in for a device's fallback while it changes over.
///
/// Each power is the one nearest to 0 among those between the old setpoint and the new. So it asks no more than either session does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bridge {
    /// For a solar inverter, the limit on its real power in place of its fallback cap, in MW.
    pub cap_mw: Option<f64>,
    /// By how many Mvar its fallback curve is shifted.
    pub q: f64,
}

impl Bridge {
    /// The longest revert timer that one runs under. That ends it within a minute, also by a slow clock.
    pub const LONGEST_TIMER: Duration = Duration::from_secs(55);

    /// For `device`, on its way from the `old` setpoint to the `new`.
    pub fn between(device: &Device, old: Setpoint, new: Setpoint) -> Self {
        let q = 0_f64.clamp(old.q.min(new.q), old.q.max(new.q));
        let has_q = device.q_per_p.is_none() && q.abs() >= LEAST_REACTIVE_SHARE * device.s_max_mva;
        Self {
            cap_mw: (device.kind == DeviceKind::Solar).then(|| old.told_p().min(new.told_p()).max(0.0)),
            q: if has_q { q } else { 0.0 },
        }
    }

    /// The curve that takes the place of this fallback. Beyond the limits it pushes back as far as that does.
    pub fn curve(self, Curve([first, low, high, last]): Curve) -> Curve {
        if first.q == last.q {
            return Curve::flat(self.q);
        }
        Curve([
            Corner { q: first.q.max(self.q), ..first },
            Corner { q: self.q, ..low },
            Corner { q: self.q, ..high },
            Corner { q: last.q.min(self.q), ..last },
        ])
    }
}
