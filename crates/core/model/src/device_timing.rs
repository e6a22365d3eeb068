//! How long a device keeps a setpoint, and how soon its driver notices that it is gone.
//!
//! The real driver and the simulator's model of it both use these.

use std::time::Duration;

/// Visits for each length of the revert timer, so that one or two can fail.
const VISITS_PER_REVERT: u32 = 4;

/// How much slower than ours a device's clock may run.
const SLOW_CLOCK: f64 = 1.05;

/// The timings that an installation can choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeviceTiming {
    /// The revert timer: how long a device keeps a setpoint that is not written again.
    pub revert: Duration,
    /// A write that got no answer is assumed to be carried out within this time, or never.
    pub write_delay: Duration,
}

/// With these, a device that is lost just as a forecast arrives has surely fallen back before that session's deadline.
impl Default for DeviceTiming {
    fn default() -> Self {
        Self { revert: Duration::from_secs(30), write_delay: Duration::from_secs(10) }
    }
}

impl DeviceTiming {
    /// Of a host that drives no devices.
    pub const NONE: Self = Self { revert: Duration::ZERO, write_delay: Duration::ZERO };

    /// The time that a device has for accepting a connection, and for answering each request.
    pub const ANSWER_TIME: Duration = Duration::from_secs(2);

    /// The wait after a visit that failed.
    pub const RETRY_AFTER: Duration = Duration::from_secs(2);

    /// The longer of each.
    pub fn max(self, other: Self) -> Self {
        Self { revert: self.revert.max(other.revert), write_delay: self.write_delay.max(other.write_delay) }
    }

    /// The wait after a visit that went well.
    pub fn renewal_interval(self) -> Duration {
        self.revert / VISITS_PER_REVERT
    }

    /// The time after a write has been carried out by which the device has surely dropped that setpoint.
    pub fn longest_hold(self) -> Duration {
        self.revert.mul_f64(SLOW_CLOCK)
    }
}
