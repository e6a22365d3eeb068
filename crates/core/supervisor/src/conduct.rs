//! What a device does without a setpoint. A session that leaves it out allows for that, whatever its forecast prefers.
//!
//! It stays in the device's record through silence, setpoints and restarts. Only measurements without a setpoint refute it.

use crate::ability::{enclosing, unforeseen};
use crate::delivery::SETTLING;
use feederwide_model::{ACCURACY_SHARE, Device, Instant, Power};
use std::time::Duration;

/// What it has not done again in this much time of being measured is refuted. That outlasts a cloud, or a battery's swing.
const REFUTED_AFTER: Duration = Duration::from_secs(15 * 60);

/// One reading stands for no more time than this.
const LONGEST_GAP: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Conduct {
    /// The least and the most that it has injected, beyond what a session allows for by itself.
    pub power: Option<[Power; 2]>,
    /// Whether it has been above the cap that it reads back.
    pub ignores_cap: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ConductWatch {
    /// From when it has had the time to leave its last setpoint.
    settled_at: Instant,
    /// Likewise to come down to its cap.
    capped_at: Instant,
    measured_at: Instant,
    /// What it has done of late, and in how much time.
    recent: (Conduct, Duration),
}

impl ConductWatch {
    pub fn note_driven(&mut self, now: Instant) {
        self.settled_at = now + SETTLING;
    }

    pub fn note_new_cap(&mut self, now: Instant) {
        self.capped_at = now + SETTLING;
    }

    /// Takes a measurement beside any cap that is read back. It refutes nothing unless the device `is_free` of orders' caps.
    pub fn note(
        &mut self,
        known: &mut Conduct,
        device: &Device,
        power: Power,
        cap_mw: Option<f64>,
        is_free: bool,
        now: Instant,
    ) {
        let gap = (now - std::mem::replace(&mut self.measured_at, now)).min(LONGEST_GAP);
        if now < self.settled_at {
            return;
        }
        let (tolerance, own) = (ACCURACY_SHARE * device.s_max_mva, unforeseen(device, power));
        for conduct in [&mut *known, &mut self.recent.0] {
            // It wavers, and each change is saved.
            conduct.power =
                Some(conduct.power.map_or([own; 2], |ends| enclosing(ends, own, tolerance / 2.0)));
            conduct.ignores_cap |=
                self.capped_at <= now && cap_mw.is_some_and(|cap_mw| power.p > cap_mw + tolerance);
        }
        self.recent.1 += if is_free { gap } else { Duration::ZERO };
        if self.recent.1 >= REFUTED_AFTER {
            *known = std::mem::take(&mut self.recent).0;
        }
    }
}
