//! How long a device keeps a setpoint, and how soon its driver notices that it is gone.
//!
//! The real driver and the simulator's model of it both use these.

use crate::timings::{HOLDOVER, LAST_RENEWAL, LONGEST_HOLDOVER};
use std::time::Duration;

/// Visits for each length of a short revert timer, so that one or two can fail.
const VISITS_PER_REVERT: u32 = 4;

/// However long its timer is, a device is read this often. That wears nothing out.
const LONGEST_VISIT_INTERVAL: Duration = Duration::from_millis(7500);

/// A write may wear a device's flash memory. So renewals are this far apart, if that leaves the timer this reserve.
const SPARING_INTERVAL: Duration = Duration::from_secs(80);
const RESERVE: Duration = Duration::from_secs(40);

/// How much slower than ours a device's clock may run.
const SLOW_CLOCK: f64 = 1.05;

/// The timings that an installation can choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeviceTiming {
    /// The revert timer: how long a device keeps a setpoint that is not written again.
    pub revert: Duration,
    /// A write that got no answer is assumed to be carried out within this time, or never.
    pub write_delay: Duration,
    /// With standbys: for how long a host that has lost its lease keeps its setpoints up. At most [`HOLDOVER`].
    // A shorter one ends a dark site's buffers and wide ranges sooner. It is not the default, since a split that outlasts
    // it drops setpoints before a session has failed. Shorten it where fallbacks are safe and cheap. See journal/dark-sites.md.
    pub holdover: Duration,
}

/// With these, a device that is lost just as a forecast arrives has surely fallen back before that session's deadline.
impl Default for DeviceTiming {
    fn default() -> Self {
        Self { revert: Duration::from_secs(30), write_delay: Duration::from_secs(10), holdover: HOLDOVER }
    }
}

impl DeviceTiming {
    /// Of a host that drives no devices.
    pub const NONE: Self =
        Self { revert: Duration::ZERO, write_delay: Duration::ZERO, holdover: Duration::ZERO };

    /// The time that a device has for accepting a connection, and for answering each request.
    pub const ANSWER_TIME: Duration = Duration::from_secs(2);

    /// The wait after a visit that failed.
    pub const RETRY_AFTER: Duration = Duration::from_secs(2);

    /// The longer of each.
    pub fn max(self, other: Self) -> Self {
        Self {
            revert: self.revert.max(other.revert),
            write_delay: self.write_delay.max(other.write_delay),
            holdover: self.holdover.max(other.holdover),
        }
    }

    /// [`LAST_RENEWAL`], for this holdover. The inequalities between the three hold at any scale.
    pub fn last_renewal(self) -> Duration {
        LAST_RENEWAL.mul_f64(self.holdover.div_duration_f64(HOLDOVER))
    }

    /// Likewise [`LONGEST_HOLDOVER`].
    pub fn longest_holdover(self) -> Duration {
        LONGEST_HOLDOVER.mul_f64(self.holdover.div_duration_f64(HOLDOVER))
    }

    /// The wait after a visit that went well.
    pub fn visit_interval(self) -> Duration {
        (self.revert / VISITS_PER_REVERT).min(LONGEST_VISIT_INTERVAL)
    }

    /// The time between two renewals of a setpoint.
    pub fn renewal_interval(self) -> Duration {
        (self.revert / VISITS_PER_REVERT).max(SPARING_INTERVAL.min(self.revert.saturating_sub(RESERVE)))
    }

    /// The time after a write has been carried out by which the device has surely dropped that setpoint.
    pub fn longest_hold(self) -> Duration {
        self.revert.mul_f64(SLOW_CLOCK)
    }
}
