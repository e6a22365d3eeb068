//! When a host rests: between sessions, and while no device waits for its lease.
//!
//! A successor must wait twice as long for a host that rests. So it wakes before the next session is expected.

use crate::{Host, Now, Tap};
use feederwide_failover::lease::LeaseTiming;
use feederwide_model::timings::{DEADLINE, LEASE, PERIOD};
use feederwide_model::{DeviceTiming, Instant, SessionId};
use std::time::Duration;

/// The sessions that a host has seen.
#[derive(Debug, Default)]
pub(crate) struct Timetable {
    newest: SessionId,
    /// How long after that the next is likely to be issued.
    period: Duration,
}

impl Timetable {
    fn note(&mut self, session: SessionId) {
        if session > self.newest {
            let is_first = self.newest == SessionId::default();
            self.period = if is_first { PERIOD } else { PERIOD.min(session.issued() - self.newest.issued()) };
            self.newest = session;
        }
    }

    /// Until when no session is expected. A long grant that is asked for by then ends no later than a short one as it begins.
    fn calm_until(&self, now: Now) -> Instant {
        let age = now.wall - self.newest.issued();
        if self.newest == SessionId::default() {
            now.instant
        } else if age > self.period + DEADLINE / 4 {
            Instant::NEVER
        } else {
            now.instant + self.period.saturating_sub(age + LeaseTiming::STANDARD.grant)
        }
    }
}

/// Whether a device keeps its setpoint until a successor has waited out a long grant, and has had as long again as a lease to reach it.
fn outlasts_long_grant(timing: DeviceTiming) -> bool {
    timing.revert - timing.renewal_interval() > LeaseTiming::STANDARD.of(true).grant + 2 * LEASE
}

impl<T: Tap> Host<T> {
    /// Sessions are of whole trees, so one controller speaks for each shard.
    pub(crate) fn review_rest(&mut self, now: Now) {
        let mut may_rest = self.settings.devices.is_none_or(outlasts_long_grant)
            && self.disk.works(now.instant)
            && !self.partings.has_releases();
        for shard in &self.shards {
            may_rest &= shard.awaiting_lease.is_empty();
            if let Some(running) = shard.places.first().and_then(|&place| self.buses[place].running.as_ref())
            {
                self.timetable.note(running.controller.session());
                may_rest &= running.controller.is_settled(now.instant);
            }
        }
        self.failover.set_rest_until(if may_rest { self.timetable.calm_until(now) } else { now.instant });
    }

    /// The controller or the supervisor at `place` is to be polled at the next renewal.
    pub(crate) fn await_lease(&mut self, place: usize, now: Instant) {
        self.shards[self.buses[place].shard].awaiting_lease.insert(place);
        if self.failover.is_resting() {
            self.review_due = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{Session, UnixTime};

    #[test]
    fn a_host_wakes_before_each_session_that_its_predecessors_foretell() {
        let (mut timetable, mut awake) = (Timetable::default(), Vec::new());
        for second in 0..600 {
            let since = Duration::from_secs(second);
            let now = Now {
                instant: Instant::default() + since,
                wall: UnixTime::from_micros(1_000_000 * (1_000_000 + second as i64)),
            };
            if [10, 110, 210].contains(&second) {
                timetable.note(SessionId::new(now.wall, Session(1)));
            }
            awake.extend((timetable.calm_until(now) <= now.instant).then_some(second));
        }
        assert_eq!(awake, Vec::from_iter((0..10).chain(205..210).chain(305..=325)));
    }
}
