//! The timings on which safety rests, and the inequalities between them, which the compiler checks.
//!
//! Every host of a fleet must have the same. Timings that only tune speed stay beside their code, and those that an
//! installation can choose are in [`DeviceTiming`](crate::DeviceTiming).

pub use crate::tolerance::DEADLINE;
use std::time::Duration;

/// The usual time from one forecast to the next.
pub const PERIOD: Duration = Duration::from_secs(300);

/// The longest one-way delay that links are specified for.
pub const LONGEST_DELAY: Duration = Duration::from_secs(2);

/// A link with nothing to say sends a datagram this often.
pub const LINK_HEARTBEAT: Duration = Duration::from_secs(8);

/// A neighbour that has not been heard for this long counts as down.
pub const SILENCE: Duration = Duration::from_secs(20);

/// Wall clocks that differ by less than this count as equal, so the tree's time can be wrong by as much.
pub const CLOCK_ERROR: Duration = Duration::from_secs(3);

/// A wall clock that has moved this far against the monotonic one has been set, or one of the two has jumped.
pub const CLOCK_STEP: Duration = Duration::from_secs(1);

/// A client's clock may be this far ahead of the tree's. A forecast from the future would look new after any restart.
pub const LONGEST_LEAD: Duration = Duration::from_secs(10);

/// How far ahead a neighbour's session can be: as far as a client may, and as much again for a bus whose time differs.
pub const HORIZON: Duration = LONGEST_LEAD.saturating_mul(2);

/// The centre decides at least this long before the deadline. A short path has seen too few stalls for its measured
/// deviation to show them, and has time to spare.
pub const LEAST_COMMIT_LEAD: Duration = Duration::from_secs(10);

/// A longer delay on a link may really be a pause of the sender's monotonic clock.
pub const LONGEST_SURE_DELAY: Duration = Duration::from_secs(5);

/// A monotonic clock that gains more than this on the wall clock between two polls is taken to have leapt.
pub const SURE_LEAP: Duration = Duration::from_secs(9);

/// The time between two messages to another member of a group, when nothing is urgent. Each renews the sender's leases.
pub const HOST_HEARTBEAT: Duration = Duration::from_millis(500);

/// How long the holder of a lease relies on a grant, from when it asked.
pub const LEASE: Duration = Duration::from_millis(5000);

/// How long the grantor is bound by it, from when it was asked.
pub const GRANT: Duration = Duration::from_millis(5750);

/// A host takes it for a pause if its wall clock gains this much on its monotonic one between two readings.
pub const LEAST_PAUSE: Duration = Duration::from_millis(500);

/// For how long from the last renewal of its lease a host without a majority keeps its devices' setpoints up.
pub const HOLDOVER: Duration = Duration::from_secs(360);

/// A holdover's last renewal comes within this real time of that renewal of the lease, even if clocks stand still.
pub const LAST_RENEWAL: Duration = Duration::from_secs(495);

/// How long a successor waits for a holdover that it can neither hear nor end.
pub const LONGEST_HOLDOVER: Duration = Duration::from_secs(500);

const fn ms(span: Duration) -> u128 {
    span.as_millis()
}

/// The most that a clock whose rate is within 1% can gain or lose in this time.
const fn drift_ms(span: Duration) -> u128 {
    ms(span).div_ceil(100)
}

const _: () = {
    assert!(ms(SILENCE) > 2 * ms(LINK_HEARTBEAT) + ms(LONGEST_DELAY), "one lost heartbeat is not an outage");
    assert!(ms(CLOCK_ERROR) > ms(LONGEST_DELAY), "a delay is not taken for a wrong clock");
    assert!(ms(CLOCK_STEP) < ms(CLOCK_ERROR), "a step is noticed before it makes a clock wrong");
    assert!(
        ms(HORIZON) >= ms(LONGEST_LEAD) + 2 * ms(CLOCK_ERROR),
        "what one bus takes, its neighbours follow"
    );
    assert!(
        ms(HORIZON) < ms(DEADLINE),
        "a session that is followed early is still open at its time of issue"
    );
};

// No bus reports a failure while the centre can still commit, although it may have the session's age too high.
const _: () = {
    assert!(ms(LEAST_COMMIT_LEAD) <= ms(DEADLINE) / 2, "the centre waits for half the deadline");
    assert!(ms(LONGEST_SURE_DELAY) > ms(LONGEST_DELAY), "a specified delay is not taken for a pause");
    assert!(
        ms(LONGEST_SURE_DELAY) + ms(CLOCK_ERROR) + 2 * drift_ms(DEADLINE) < ms(LEAST_COMMIT_LEAD),
        "a pause that is taken for delay brings no deadline forward to before the last decision"
    );
    assert!(ms(SURE_LEAP) < ms(LEAST_COMMIT_LEAD), "nor does a leap that is not noticed");
    assert!(
        ms(SURE_LEAP) >= ms(LINK_HEARTBEAT) + ms(CLOCK_STEP),
        "a running bus is polled for each heartbeat, so a wall clock that is set back cannot feign a leap"
    );
};

// No two hosts hold one lease, and no setpoint is renewed once a successor has stopped waiting.
const _: () = {
    assert!(
        ms(GRANT) > ms(LEASE) + ms(LEAST_PAUSE) + 2 * drift_ms(GRANT),
        "a grant outlasts the lease, through a pause that is not noticed"
    );
    assert!(ms(LEASE) > 2 * ms(LONGEST_DELAY) + ms(HOST_HEARTBEAT), "a lease outlasts its slowest renewal");
    assert!(ms(HOLDOVER) >= ms(PERIOD) + ms(DEADLINE), "a holdover lasts until the next session's deadline");
    assert!(ms(LAST_RENEWAL) > ms(HOLDOVER) + drift_ms(HOLDOVER), "only pauses cut a holdover short");
    assert!(ms(LONGEST_HOLDOVER) >= ms(LAST_RENEWAL) + drift_ms(LAST_RENEWAL), "the successor waits longer");
};
