//! Fewer heartbeats between sessions, under the same lease. `journal/quiet-leases.md` has the measurements.
//!
//! A lease runs from the newest stamp that three of the six other members have granted. If a host asks them in turn, one for
//! each step, the fourth newest stamp is never more than four steps old. So it can ask each less often than it must
//! when it asks all at once. That leaves less for lost datagrams, so it is done only while all is well.

use crate::Group;
use feederwide_model::timings::{LEASE, LONGEST_DELAY};
use feederwide_model::{HostId, Instant};
use std::time::Duration;

const STEP_US: u64 = 200_000;
const OTHER_MEMBERS: u64 = 6;

/// It asks so many together, and so wakes less often. The fourth newest stamp, which counts after a loss, is no older for that.
const AT_ONCE: u64 = 2;

/// The time between two messages of a quiet host to another.
pub(crate) const HEARTBEAT: Duration = Duration::from_micros(OTHER_MEMBERS * STEP_US);

/// A host is not quiet for this long after it has copied a record, since its devices may wait for renewals.
pub(crate) const AFTER_A_COPY: Duration = Duration::from_secs(3);

/// Nor is it once its lease has this little left.
pub(crate) const LEAST_LEFT: Duration = Duration::from_millis(2750);

const _: () = assert!(
    4 * STEP_US as u128 + 2 * LONGEST_DELAY.as_micros() < LEASE.as_micros(),
    "a lease outlasts a jump to the slowest round trip, and one datagram that is lost just then"
);

/// Whether the home of this group may ever be quiet. A smaller one has too few members to spare.
pub(crate) fn is_allowed(group: &Group) -> bool {
    group.has_standbys() && group.vacant == 0 && group.members().count() as u64 == OTHER_MEMBERS + 1
}

/// When the home of this group next writes to a `host`. One that is only in its other groups shares the last member's turn.
pub(crate) fn next_turn(group: &Group, host: HostId, now: Instant) -> Instant {
    let turn = group.members().position(|member| member == host).unwrap_or(0) as u64;
    let phase_us = STEP_US * AT_ONCE * (turn % OTHER_MEMBERS / AT_ONCE);
    let period_us = OTHER_MEMBERS * STEP_US;
    now + Duration::from_micros(period_us - (now.as_micros() + phase_us) % period_us)
}
