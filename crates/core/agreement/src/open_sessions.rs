//! The sessions that a bus still has to answer for, whether or not newer ones have overtaken them.
//!
//! `failed` is never reported before the deadline, even when the centre gave up sooner. By then no commit can be
//! made any more, so the report stays true even if every bus that knew of the failure loses its disk.
//!
//! A forecast goes on record as soon as the bus is sure to have a true answer for it by the deadline:
//!
//! | the bus knows that | the forecast goes on record | at the deadline, without a vote or a commit |
//! | --- | --- | --- |
//! | it had caught up before the forecast was issued | at once | `failed` |
//! | a survivor has not voted, nor had a vote from this bus | at once, even while it is catching up | `failed`: no vote of a former incarnation can count |
//! | every bus has restarted since the forecast was issued | when it has caught up | `in_doubt`: nobody can know |
//! | none of these | when it votes, or hears that the session failed | nothing, until it hears |

use crate::recovery::Past;
use crate::timing::Start;
use crate::{Event, Failure, Outcomes, Reason};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Instant, Session};

/// The most sessions that can await their deadline at once. A flood of forecasts pushes out the oldest.
const CAPACITY: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry<O> {
    session: Session,
    /// No earlier than the true start.
    start: Start,
    /// Whether this incarnation has been given its forecast.
    has_forecast: bool,
    /// Whether that forecast is not yet on record.
    unannounced: bool,
    /// Whether that forecast was issued after the boot.
    is_fresh: bool,
    /// Whether it is proved that no vote of a former incarnation can count. Later answers take nothing from that.
    has_no_former_vote: bool,
    voted: bool,
    overdue: bool,
    /// Whether it has been reported as in doubt.
    doubted: bool,
    /// What was known to be wrong at the deadline, which may have mended by the time the failure is known.
    blocker: Option<Reason<O>>,
    failed: Option<Reason<O>>,
    /// Whether the centre has closed it without a commit.
    passed_over: bool,
}

impl<O: Copy> Entry<O> {
    fn new(session: Session, start: Start) -> Self {
        Self {
            session,
            start,
            has_forecast: false,
            unannounced: false,
            is_fresh: false,
            has_no_former_vote: false,
            voted: false,
            overdue: false,
            doubted: false,
            blocker: None,
            failed: None,
            passed_over: false,
        }
    }

    fn issued(&self) -> Option<Start> {
        self.has_forecast.then_some(self.start)
    }

    /// Whether the session is newer than the last restart of the whole tree.
    fn is_covered(&self, past: Past) -> bool {
        self.is_fresh || past.covers(self.session, self.issued())
    }

    /// Whether every bus has restarted since the forecast was issued, so that nobody can know the outcome.
    fn is_unknowable(&self, past: Past) -> bool {
        !self.is_covered(past) && past.predates_every_boot(self.session, self.issued())
    }

    fn rules_out_a_former_vote(&self, past: Past) -> bool {
        // Until it has caught up, only a survivor's word counts: the forecast's age rests on wall clocks.
        let is_covered =
            if past.watermark.is_some() { self.is_covered(past) } else { past.covers(self.session, None) };
        is_covered && self.session > past.answers.voted
    }

    /// Why the session can never be committed, if that is so once its deadline has passed.
    fn failure(&self, past: Past) -> Option<Reason<O>> {
        let superseded = (self.passed_over && self.is_covered(past)).then_some(Reason::Superseded);
        let vetoed =
            (self.has_no_former_vote && !self.voted).then(|| self.blocker.unwrap_or(Reason::OutOfTime));
        let reason = self.failed.or(superseded).or(vetoed)?;
        Some(reason.in_hindsight(self.blocker))
    }
}

/// The open sessions, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct OpenSessions<O> {
    entries: Vec<Entry<O>>,
}

impl<O: Copy + Ord> OpenSessions<O> {
    pub fn new() -> Self {
        Self { entries: Vec::new() }
    }

    /// Opens `session` unless it is open already.
    pub fn open(&mut self, session: Session, start: Start) {
        let place = self.entries.partition_point(|entry| entry.session < session);
        if self.entries.get(place).is_none_or(|entry| entry.session != session) {
            self.entries.insert(place, Entry::new(session, start));
        }
        if self.entries.len() > CAPACITY {
            self.entries.remove(0);
        }
    }

    /// Notes that the forecast of an open session has arrived.
    pub fn receive(&mut self, session: Session, issued: Start, is_fresh: bool) {
        self.date(session, issued, is_fresh);
        if let Some(entry) = self.entry(session) {
            (entry.has_forecast, entry.unannounced) = (true, true);
        }
    }

    /// Notes when the forecast of an open session was issued.
    pub fn date(&mut self, session: Session, issued: Start, is_fresh: bool) {
        self.backdate(session, issued);
        if let Some(entry) = self.entry(session) {
            entry.is_fresh = is_fresh;
        }
    }

    /// Whether `session` is open, and known only from the disk or from neighbours.
    pub fn lacks_forecast(&self, session: Session) -> bool {
        self.entries.iter().any(|entry| entry.session == session && !entry.has_forecast)
    }

    pub fn backdate(&mut self, session: Session, start: Start) {
        if let Some(entry) = self.entry(session) {
            entry.start = entry.start.min(start);
        }
    }

    /// Notes a vote. Returns whether the session's forecast must be put on record first.
    pub fn vote(&mut self, session: Session) -> bool {
        self.entry(session).is_some_and(|entry| {
            entry.voted = true;
            std::mem::take(&mut entry.unannounced)
        })
    }

    /// Closes a session that has been answered for by releasing.
    pub fn close(&mut self, session: Session) {
        self.entries.retain(|entry| entry.session != session);
    }

    /// Notes failures while `outcomes` still shows them: a newer commit will hide them.
    pub fn learn(&mut self, outcomes: &Outcomes<O>) {
        for entry in &mut self.entries {
            entry.failed = entry.failed.into_iter().chain(outcomes.why_failed(entry.session)).min();
            entry.passed_over |= outcomes.is_passed_over(entry.session);
        }
    }

    /// Whether `session` is yet to be answered for.
    pub fn contains(&self, session: Session) -> bool {
        self.entries.iter().any(|entry| entry.session == session)
    }

    /// Whether `session` is yet to be answered for, and its deadline has not come.
    pub fn is_in_time(&self, session: Session, now: Instant) -> bool {
        self.entries.iter().any(|entry| entry.session == session && now < entry.start.after(DEADLINE))
    }

    /// Whether `session` has passed its deadline unanswered.
    pub fn is_overdue(&self, session: Session) -> bool {
        self.entries.iter().any(|entry| entry.session == session && entry.overdue)
    }

    /// Reports what is due, for a bus that knows of the `committed` session and of this `blocker`.
    pub fn report<V>(
        &mut self,
        now: Instant,
        (past, committed): (Past, Session),
        blocker: Option<Reason<O>>,
    ) -> Vec<Event<V, O>> {
        let mut events = Vec::new();
        self.entries.retain_mut(|entry| {
            entry.has_no_former_vote |= entry.rules_out_a_former_vote(past);
            if past.watermark.is_none() && !entry.has_no_former_vote && past.sole.is_none() {
                return true;
            }
            let session = entry.session;
            let is_due = now >= entry.start.after(DEADLINE);
            if is_due && !std::mem::replace(&mut entry.overdue, true) {
                entry.blocker = blocker;
            }
            let is_unknowable = entry.is_unknowable(past);
            // The former incarnation may have saved the forecast without getting so far as to put it on record.
            if is_unknowable && !entry.voted && !std::mem::replace(&mut entry.has_forecast, true) {
                entry.unannounced = true;
            }
            let (failure, may_doubt) =
                (entry.failure(past), entry.voted || is_unknowable || past.sole.is_some());
            if (may_doubt || failure.is_some()) && std::mem::take(&mut entry.unannounced) {
                events.push(Event::Forecast(session));
            }
            if !is_due {
                return true;
            }
            if let Some(reason) = failure.filter(|_| past.was_sole_in(session, entry.start.after(DEADLINE))) {
                events.push(Event::Failed(Failure { session, reason }));
                return false;
            }
            if may_doubt && !std::mem::replace(&mut entry.doubted, true) {
                events.push(Event::InDoubt { session, reason: blocker });
            }
            session >= committed || failure.is_some()
        });
        events
    }

    pub fn assert_invariants(&self) {
        assert!(self.entries.len() <= CAPACITY, "the open sessions are bounded");
        assert!(self.entries.is_sorted_by(|a, b| a.session < b.session), "each session is open once");
    }

    pub fn next_deadline(&self, now: Instant) -> Option<Instant> {
        self.entries.iter().map(|entry| entry.start.after(DEADLINE)).filter(|&deadline| deadline > now).min()
    }

    fn entry(&mut self, session: Session) -> Option<&mut Entry<O>> {
        self.entries.iter_mut().find(|entry| entry.session == session)
    }
}

/// The sessions for which a bus has had a forecast: the newest, and a window of those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Received {
    newest: Session,
    /// Bit `n` stands for session `newest - n`.
    window: u128,
}

impl Received {
    pub fn newest(&self) -> Session {
        self.newest
    }

    pub fn contains(&self, session: Session) -> bool {
        let before = self.newest.0.checked_sub(session.0);
        before.and_then(|before| self.window.checked_shr(before)).is_some_and(|bits| bits & 1 == 1)
    }

    /// Notes a forecast. Returns whether it is the first for its session, or `None` if it is too old to tell.
    pub fn insert(&mut self, session: Session) -> Option<bool> {
        if session > self.newest {
            self.window = self.window.checked_shl(session.0 - self.newest.0).unwrap_or(0);
            self.newest = session;
        }
        let bit = 1u128.checked_shl(self.newest.0 - session.0).filter(|_| session > Session(0))?;
        let first = self.window & bit == 0;
        self.window |= bit;
        Some(first)
    }
}
