//! Which of a host's writes are durable, and whether its disk works.

use crate::{Output, Record};
use feederwide_controller::Slot;
use feederwide_model::timings::PERIOD;
use feederwide_model::{BusId, Instant, SessionId};
use std::time::Duration;

/// A disk that is full, hung or slower than this does not work. Every hop of a vote waits for a write, so a session
/// cannot afford much more.
const LONGEST_SYNC: Duration = Duration::from_secs(3);

/// An idle disk is tried this often, so that one which fails between sessions is found before the next.
const TRIAL_INTERVAL: Duration = Duration::from_secs(10);

/// While sessions keep to a period and the next is further off than the second span, a trial can wait for the first.
const RARE_TRIAL_INTERVAL: Duration = Duration::from_secs(60);
const SESSION_IS_NEAR: Duration = Duration::from_secs(40);

/// Writes are numbered from 1, in the order of their outputs.
#[derive(Debug, Default)]
pub(crate) struct Disk {
    written: u64,
    synced: u64,
    /// One write that is not durable yet, if there is any, and since when it has been waited for.
    timed: Option<(u64, Instant)>,
    has_stalled: bool,
    written_at: Instant,
    /// The newest session, when it was first heard of, and how long after the one before.
    session: SessionId,
    session_at: Option<Instant>,
    period: Duration,
}

impl Disk {
    /// Asks for a write, and returns its number.
    pub fn write(
        &mut self,
        bus: BusId,
        slot: Slot,
        record: Record,
        now: Instant,
        out: &mut Vec<Output>,
    ) -> u64 {
        out.push(Output::Write { bus, slot, record });
        (self.written, self.written_at) = (self.written + 1, now);
        self.timed.get_or_insert((self.written, now));
        self.written
    }

    pub fn on_synced(&mut self, writes: u64, now: Instant) {
        assert!((self.synced..=self.written).contains(&writes), "only writes are synced, and in order");
        self.synced = writes;
        if let Some((_, since)) = self.timed.filter(|&(number, _)| number <= writes) {
            self.has_stalled &= now - since > LONGEST_SYNC;
            self.timed = (writes < self.written).then_some((self.written, now));
        }
    }

    /// Takes note if a write is overdue. The disk then does not work until a later write has been in time.
    pub fn check(&mut self, now: Instant) {
        self.has_stalled = !self.works(now);
    }

    pub fn works(&self, now: Instant) -> bool {
        !self.has_stalled && self.timed.is_none_or(|(_, since)| now - since <= LONGEST_SYNC)
    }

    /// Takes a running controller's newest session.
    pub fn note_session(&mut self, session: SessionId, now: Instant) {
        if session != self.session {
            self.period = self.session_at.map_or(Duration::ZERO, |before| (now - before).min(PERIOD));
            (self.session, self.session_at) = (session, Some(now));
        }
    }

    /// Whether to write something, only to see how long that takes.
    pub fn needs_trial(&self, now: Instant) -> bool {
        let is_far = self.session_at.is_some_and(|at| now + SESSION_IS_NEAR < at + self.period);
        let interval = if is_far { RARE_TRIAL_INTERVAL } else { TRIAL_INTERVAL };
        self.timed.is_none() && (self.has_stalled || now - self.written_at > interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_disk_is_tried_often_only_while_a_session_may_be_near() {
        let (mut disk, mut trials) = (Disk::default(), Vec::new());
        for second in 0..700 {
            let now = Instant::default() + Duration::from_secs(second);
            disk.note_session(SessionId(1 + u128::from(second >= 300)), now);
            if disk.needs_trial(now) {
                let write = disk.write(BusId(1), Slot::Forecasts, Record::default(), now, &mut Vec::new());
                disk.on_synced(write, now);
                trials.push(second);
            }
        }
        let count = |from, to| trials.iter().filter(|&second| (from..to).contains(second)).count();
        assert_eq!([count(0, 300), count(300, 560), count(560, 700)], [27, 4, 13]);
    }
}
