//! How much of a session is used up, and what fits into the rest.

use feederwide_model::Instant;
use feederwide_model::tolerance::DEADLINE;
use std::time::Duration;

/// However long it has waited, a session has tried everything by this age.
const LAST_TRY: Duration = Duration::from_secs(52);

/// A tree that news has crossed less often may only be slow, and would not come to rest again after a change.
const SETTLING_CROSSINGS: u32 = 12;

/// An iterate that can converge has done so when news has crossed the tree this often, and its damping has had time to fade.
const AMPLE_CROSSINGS: u32 = 20;
const AMPLE_TIME: Duration = Duration::from_secs(15);

/// Advice goes out from the centre, and votes come back, within so many crossings and the time that one congested link adds.
const ANSWERING_CROSSINGS: f64 = 1.25;
const CONGESTION: Duration = Duration::from_millis(1500);

/// One bus's clock for its session.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeLeft {
    /// When this incarnation began on its session.
    started_at: Instant,
    /// The tree's deadline, once it has heard of that. It is earlier than its own after a restart.
    pub deadline: Option<Instant>,
    /// Whether its neighbours have told it which session is the newest.
    pub is_caught_up: bool,
    /// The least time that news needs to cross the tree, once the tree has formed.
    pub crossing: Option<Duration>,
    /// Whether that is so long that no vote can wait for an answer.
    pub is_deep: bool,
    /// Whether the tree is waiting for a bus...
    is_waiting: bool,
    /// ...and the age of the session when that last ended.
    waited: Duration,
}

impl TimeLeft {
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            deadline: None,
            is_caught_up: false,
            crossing: None,
            is_deep: false,
            is_waiting: false,
            waited: Duration::ZERO,
        }
    }

    pub fn begin_session(&mut self, now: Instant) {
        (self.started_at, self.is_waiting, self.waited) = (now, false, Duration::ZERO);
    }

    pub fn age(&self, now: Instant) -> Duration {
        now - self.started_at
    }

    pub fn at_age(&self, age: Duration) -> Instant {
        self.started_at + age
    }

    /// Its own age when the tree's session has this `age`.
    pub fn of_tree(&self, age: Duration) -> Duration {
        let own = self.at_age(DEADLINE);
        age.saturating_sub(own - self.deadline.map_or(own, |deadline| deadline.min(own)))
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    pub(super) fn set_waiting(&mut self, is_waiting: bool) {
        self.is_waiting = is_waiting;
    }

    /// The tree has stopped waiting `now`.
    pub(super) fn resume(&mut self, now: Instant) {
        self.waited = self.age(now).min(LAST_TRY);
    }

    /// The age at which a stage is due that has this `age` in a session without waiting. The stages share the time that is left.
    pub fn postponed(&self, age: Duration) -> Duration {
        let waited = if self.is_waiting { LAST_TRY } else { self.waited };
        waited + age.mul_f64(1.0 - waited.div_duration_f64(LAST_TRY))
    }

    /// How long the centre waits for the votes that answer its advice.
    pub fn answering(&self) -> Option<Duration> {
        self.crossing.map(|crossing| CONGESTION + crossing.mul_f64(ANSWERING_CROSSINGS))
    }

    /// The last age at which the time that is left is [ample](Self::is_ample).
    pub fn last_ample_age(&self) -> Option<Duration> {
        self.ample().map(|ample| DEADLINE.saturating_sub(ample))
    }

    /// How long the tree needs to come to rest after a change.
    pub fn settling(&self) -> Option<Duration> {
        self.crossing.map(|crossing| crossing * SETTLING_CROSSINGS)
    }

    pub fn settles_within(&self, time: Duration) -> bool {
        self.settling().is_some_and(|settling| settling <= time)
    }

    /// Whether an iterate that has not converged in this `time` never will.
    pub fn is_ample(&self, time: Duration) -> bool {
        self.ample().is_some_and(|ample| ample <= time)
    }

    fn ample(&self) -> Option<Duration> {
        self.crossing.map(|crossing| (crossing * AMPLE_CROSSINGS).max(AMPLE_TIME))
    }
}
