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
use feederwide_model::{Fingerprint, Instant, SessionId};

/// The most sessions that can await their deadline at once. A flood of forecasts pushes out the oldest.
const CAPACITY: usize = 256;

/// How far this incarnation has got with a session's forecast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Forecast {
    Missing,
    Received,
    OnRecord,
}

/// The bus's part in a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Part {
    /// A former incarnation may have voted.
    Unknown,
    /// It is proved that no vote of this bus can count so far. Later answers take nothing from that.
    NoVote,
    Voted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Deadline {
    Ahead,
    Passed,
    /// It has passed, and the session has been reported as in doubt.
    Doubted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry<O> {
    session: SessionId,
    /// No earlier than the true start.
    start: Start,
    forecast: Forecast,
    /// Whether that forecast was issued after the boot.
    is_fresh: bool,
    /// The tree that the bus has voted on, or else those that its forecast names.
    trees: Vec<Fingerprint>,
    part: Part,
    deadline: Deadline,
    /// What was known to be wrong at the deadline, which may have mended by the time the failure is known.
    blocker: Option<Reason<O>>,
    failed: Option<Reason<O>>,
    /// Whether the centre has closed it without a commit.
    passed_over: bool,
}

impl<O: Copy> Entry<O> {
    fn new(session: SessionId, start: Start) -> Self {
        Self {
            session,
            start,
            forecast: Forecast::Missing,
            is_fresh: false,
            trees: Vec::new(),
            part: Part::Unknown,
            deadline: Deadline::Ahead,
            blocker: None,
            failed: None,
            passed_over: false,
        }
    }

    fn issued(&self) -> Option<Start> {
        (self.forecast != Forecast::Missing).then_some(self.start)
    }

    /// Returns whether the forecast is now to be put on record.
    fn announce(&mut self) -> bool {
        let is_news = self.forecast == Forecast::Received;
        if is_news {
            self.forecast = Forecast::OnRecord;
        }
        is_news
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
        let vetoed = (self.part == Part::NoVote).then(|| self.blocker.unwrap_or(Reason::OutOfTime));
        let reason = self.failed.or(superseded).or(vetoed)?;
        Some(reason.in_hindsight(self.blocker))
    }

    /// Adds what is due to the `events`. Returns whether the session has now been reported as failed.
    fn report<V>(
        &mut self,
        now: Instant,
        past: Past,
        blocker: Option<Reason<O>>,
        events: &mut Vec<Event<V, O>>,
    ) -> bool {
        let (session, deadline) = (self.session, self.start.after(DEADLINE));
        if now >= deadline && self.deadline == Deadline::Ahead {
            (self.deadline, self.blocker) = (Deadline::Passed, blocker);
        }
        let is_unknowable = self.is_unknowable(past);
        // The former incarnation may have saved the forecast without getting so far as to put it on record.
        if is_unknowable && self.part != Part::Voted && self.forecast == Forecast::Missing {
            self.forecast = Forecast::Received;
        }
        let failure = self.failure(past);
        let may_doubt = self.part == Part::Voted || is_unknowable || past.sole.is_some();
        if (may_doubt || failure.is_some()) && self.announce() {
            events.push(Event::Forecast(session));
        }
        if now < deadline {
            return false;
        }
        if let Some(reason) = failure.filter(|_| past.was_sole_until(deadline)) {
            events.push(Event::Failed(Failure { session, reason }));
            return true;
        }
        if may_doubt && self.deadline == Deadline::Passed {
            self.deadline = Deadline::Doubted;
            events.push(Event::InDoubt { session, reason: blocker });
        }
        false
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
    pub fn open(&mut self, session: SessionId, start: Start) {
        let place = self.entries.partition_point(|entry| entry.session < session);
        if self.entries.get(place).is_none_or(|entry| entry.session != session) {
            self.entries.insert(place, Entry::new(session, start));
        }
        if self.entries.len() > CAPACITY {
            self.entries.remove(0);
        }
    }

    /// Notes that the forecast of an open session has arrived.
    pub fn receive(&mut self, session: SessionId, trees: &[Fingerprint], issued: Start, is_fresh: bool) {
        self.date(session, issued, is_fresh);
        if let Some(entry) = self.entry(session) {
            entry.forecast = Forecast::Received;
            if entry.part != Part::Voted {
                entry.trees = trees.to_vec();
            }
        }
    }

    /// Notes when the forecast of an open session was issued.
    pub fn date(&mut self, session: SessionId, issued: Start, is_fresh: bool) {
        self.backdate(session, issued);
        if let Some(entry) = self.entry(session) {
            entry.is_fresh = is_fresh;
        }
    }

    /// Whether `session` is open, and known only from the disk or from neighbours.
    pub fn lacks_forecast(&self, session: SessionId) -> bool {
        self.entries.iter().any(|entry| entry.session == session && entry.forecast == Forecast::Missing)
    }

    pub fn backdate(&mut self, session: SessionId, start: Start) {
        if let Some(entry) = self.entry(session) {
            entry.start = entry.start.min(start);
        }
    }

    /// Notes a vote. Returns whether the session's forecast must be put on record first.
    pub fn vote(&mut self, session: SessionId, tree: Fingerprint) -> bool {
        self.entry(session).is_some_and(|entry| {
            (entry.part, entry.trees) = (Part::Voted, vec![tree]);
            entry.announce()
        })
    }

    /// Closes a session that has been answered for by releasing.
    pub fn close(&mut self, session: SessionId) {
        self.entries.retain(|entry| entry.session != session);
    }

    /// Closes what was taken for `session` before its era was known. It must not be reported as failed under that number.
    pub fn close_namesakes_of(&mut self, session: SessionId) {
        self.entries.retain(|entry| entry.session.number() != session.number() || entry.part == Part::Voted);
    }

    /// Notes failures while `outcomes` still shows them: a newer commit will hide them.
    ///
    /// They are those of `tree`, which is the bus's in the `current` session. Another tree may have committed an older one.
    pub fn learn(&mut self, outcomes: &Outcomes<O>, tree: Option<Fingerprint>, current: SessionId) {
        let is_concerned = |entry: &&mut Entry<O>| {
            entry.session == current
                || entry.part == Part::NoVote
                || tree.is_some_and(|tree| entry.trees.contains(&tree))
        };
        for entry in self.entries.iter_mut().filter(is_concerned) {
            entry.failed = entry.failed.into_iter().chain(outcomes.why_failed(entry.session)).min();
            entry.passed_over |= outcomes.is_passed_over(entry.session);
        }
    }

    /// Whether `session` is yet to be answered for.
    pub fn contains(&self, session: SessionId) -> bool {
        self.entries.iter().any(|entry| entry.session == session)
    }

    /// Whether `session` is yet to be answered for, and its deadline has not come.
    pub fn is_in_time(&self, session: SessionId, now: Instant) -> bool {
        self.entries.iter().any(|entry| entry.session == session && now < entry.start.after(DEADLINE))
    }

    /// Whether the bus has had a forecast for a later session than this, but none for this.
    pub fn has_missed(&self, session: SessionId) -> bool {
        let newest_first = self.entries.iter().rev().take_while(|entry| entry.session >= session);
        newest_first
            .filter(|entry| entry.forecast != Forecast::Missing)
            .last()
            .is_some_and(|entry| entry.session > session)
    }

    /// Whether `session` has passed its deadline unanswered.
    pub fn is_overdue(&self, session: SessionId) -> bool {
        self.entries.iter().any(|entry| entry.session == session && entry.deadline != Deadline::Ahead)
    }

    /// Reports what is due, for a bus that knows of the `committed` session and of this `blocker`.
    pub fn report<V>(
        &mut self,
        now: Instant,
        (past, committed): (Past, SessionId),
        blocker: Option<Reason<O>>,
    ) -> Vec<Event<V, O>> {
        let mut events = Vec::new();
        self.entries.retain_mut(|entry| {
            if entry.part == Part::Unknown && entry.rules_out_a_former_vote(past) {
                entry.part = Part::NoVote;
            }
            if past.watermark.is_none() && entry.part == Part::Unknown && past.sole.is_none() {
                return true;
            }
            let has_failed = entry.report(now, past, blocker, &mut events);
            let is_overtaken = entry.session < committed && entry.deadline != Deadline::Ahead;
            !has_failed && (!is_overtaken || entry.failure(past).is_some())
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

    fn entry(&mut self, session: SessionId) -> Option<&mut Entry<O>> {
        self.entries.iter_mut().find(|entry| entry.session == session)
    }
}
