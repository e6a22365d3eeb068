//! The sessions that a bus still has to answer for, whether or not newer ones have overtaken them.
//!
//! `failed` is never reported before the deadline, even when the centre gave up sooner. By then no commit can be
//! made any more, so the report stays true even if every bus that knew of the failure loses its disk.

use crate::recovery::Watermark;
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
    /// Whether a forecast has arrived that is not yet on record.
    unannounced: bool,
    /// Whether that forecast was issued after the boot.
    is_fresh: bool,
    voted: bool,
    overdue: bool,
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
            unannounced: false,
            is_fresh: false,
            voted: false,
            overdue: false,
            blocker: None,
            failed: None,
            passed_over: false,
        }
    }

    /// Whether the session is newer than the last restart of the whole tree.
    fn is_covered(&self, watermark: Watermark) -> bool {
        self.is_fresh || watermark.covers(self.session)
    }

    /// Why the session can never be committed, if that is so once its deadline has passed.
    fn failure(&self, watermark: Watermark) -> Option<Reason<O>> {
        let never_voted = !self.voted && watermark.is_below(self.session);
        let inferred = match (self.passed_over, never_voted) {
            (true, _) => Some(Reason::Superseded),
            (_, true) => Some(self.blocker.unwrap_or(Reason::OutOfTime)),
            _ => None,
        };
        let reason = self.failed.or(inferred.filter(|_| self.is_covered(watermark)))?;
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
        self.backdate(session, issued);
        if let Some(entry) = self.entry(session) {
            (entry.unannounced, entry.is_fresh) = (true, is_fresh);
        }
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

    /// Whether `session` has passed its deadline unanswered.
    pub fn is_overdue(&self, session: Session) -> bool {
        self.entries.iter().any(|entry| entry.session == session && entry.overdue)
    }

    /// Reports what is due, for a bus that has caught up to `watermark` and knows of this `blocker`.
    pub fn report<V>(
        &mut self,
        now: Instant,
        (watermark, committed): (Watermark, Session),
        blocker: Option<Reason<O>>,
    ) -> Vec<Event<V, O>> {
        let mut events = Vec::new();
        self.entries.retain_mut(|entry| {
            let session = entry.session;
            let can_answer = entry.voted || entry.failure(watermark).is_some();
            if can_answer && std::mem::take(&mut entry.unannounced) {
                events.push(Event::Forecast(session));
            }
            if now < entry.start.after(DEADLINE) {
                return true;
            }
            let was_overdue = std::mem::replace(&mut entry.overdue, true);
            if !was_overdue {
                entry.blocker = blocker;
            }
            if let Some(reason) = entry.failure(watermark) {
                events.push(Event::Failed(Failure { session, reason }));
                return false;
            }
            if !was_overdue && entry.voted {
                events.push(Event::InDoubt { session, reason: blocker });
            }
            session >= committed
        });
        events
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.entries.iter().filter(|entry| !entry.overdue).map(|entry| entry.start.after(DEADLINE)).min()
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
