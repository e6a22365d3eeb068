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
//! | every bus has restarted since the forecast was issued | when it has heard of all their boots | `in_doubt`: nobody can know |
//! | every bus that it sees has, but the forecast is for other buses | at once | `in_doubt` a minute later, unless the rest have come |
//! | it has restarted since, and has only the word of buses that may have been in another tree | at once | `in_doubt` |
//! | it has waited a minute for its neighbours' answers | then | `in_doubt` then |
//! | none of these | when it votes, or hears that the session failed | nothing, until it hears |

mod entry;
mod origin;
mod past;

pub(crate) use past::{Known, Past};

use crate::calendar::Calendar;
use crate::timing::Start;
use crate::{Event, Outcomes};
use entry::{Deadline, Entry, Forecast, Part};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Fingerprint, Instant, SessionId, UnixTime};

/// The most sessions that can await their deadline at once. A flood of forecasts pushes out the oldest.
const CAPACITY: usize = 256;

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
            self.entries.reserve_exact(1);
            self.entries.insert(place, Entry::new(session, start));
        }
        if self.entries.len() > CAPACITY {
            self.entries.remove(0);
        }
    }

    /// Notes that the forecast of an open session has arrived.
    pub fn receive(&mut self, session: SessionId, trees: &[Fingerprint], issued: UnixTime) {
        if let Some(entry) = self.entry(session) {
            (entry.forecast, entry.issued) = (Forecast::Received, Some(issued));
            if entry.part != Part::Voted {
                entry.origin.trees = trees.to_vec();
            }
        }
    }

    /// Notes a time of issue that does not come from the bus's own forecast. Returns whether it is news.
    pub fn assume(&mut self, session: SessionId, issued: UnixTime) -> bool {
        let undated = self.entry(session).filter(|entry| entry.issued.is_none());
        undated.map(|entry| entry.issued = Some(issued)).is_some()
    }

    /// Brings the deadlines forward to where the tree's time puts them. A clock that stood still has put them off.
    pub fn date(&mut self, calendar: Calendar) {
        for entry in &mut self.entries {
            let start = entry.issued.and_then(|issued| calendar.date(issued));
            entry.start = start.map_or(entry.start, |start| start.min(entry.start));
        }
    }

    /// Notes the deadlines before a leap moves them. The clocks have until `compared_by` to be compared again.
    pub fn note_leap(&mut self, compared_by: Instant) {
        for entry in &mut self.entries {
            entry.unleapt_end.get_or_insert(entry.ends_at().max(compared_by));
        }
    }

    pub fn starts_mut(&mut self) -> impl Iterator<Item = &mut Start> {
        self.entries.iter_mut().flat_map(|entry| [&mut entry.start].into_iter().chain(&mut entry.opened))
    }

    /// Notes the `start` that the buses have told each other.
    pub fn backdate(&mut self, session: SessionId, start: Start) {
        if let Some(entry) = self.entry(session) {
            (entry.start, entry.forecast) = (entry.start.min(start), entry.forecast.max(Forecast::Elsewhere));
        }
    }

    /// The time of issue of an open session, if that is known.
    pub fn issued(&self, session: SessionId) -> Option<UnixTime> {
        self.entries.iter().find(|entry| entry.session == session)?.issued
    }

    /// Those that are known to have been issued after the boot, each with that time.
    pub fn fresh(&self, calendar: Calendar, now: Instant) -> impl Iterator<Item = (SessionId, UnixTime)> {
        self.entries.iter().filter_map(move |entry| {
            Some((entry.session, entry.issued.filter(|&issued| entry.is_fresh(calendar, issued, now))?))
        })
    }

    /// Notes a vote. Returns whether the session's forecast must be put on record first.
    pub fn vote(&mut self, session: SessionId, tree: Fingerprint) -> bool {
        self.entry(session).is_some_and(|entry| {
            (entry.part, entry.origin.trees) = (Part::Voted, vec![tree]);
            entry.forecast = entry.forecast.max(Forecast::Elsewhere);
            entry.announce()
        })
    }

    /// Closes a session that has been answered for by releasing.
    pub fn close(&mut self, session: SessionId) {
        self.entries.retain(|entry| entry.session != session);
    }

    /// Notes failures while `outcomes` still shows them: a newer commit will hide them.
    ///
    /// They are those of `tree`, which is the bus's in the `current` session. Another tree may have committed an older one.
    pub fn learn(&mut self, outcomes: &Outcomes<O>, tree: Option<Fingerprint>, current: SessionId) {
        let is_concerned = |entry: &&mut Entry<O>| {
            entry.session == current
                || entry.part == Part::NoVote
                || tree.is_some_and(|tree| entry.origin.trees.contains(&tree))
        };
        for entry in self.entries.iter_mut().filter(is_concerned) {
            entry.failed = entry.failed.into_iter().chain(outcomes.why_failed(entry.session)).min();
            let named = tree.filter(|tree| entry.origin.trees.contains(tree));
            entry.origin.failed_in = outcomes.why_failed(entry.session).and(named).or(entry.origin.failed_in);
            entry.passed_over |= outcomes.is_passed_over(entry.session);
        }
    }

    /// Whether `session` is yet to be answered for.
    pub fn contains(&self, session: SessionId) -> bool {
        self.entries.iter().any(|entry| entry.session == session)
    }

    /// Whether `session` is yet to be answered for, and its deadline has not come.
    pub fn is_in_time(&self, session: SessionId, now: Instant) -> bool {
        self.entries.iter().any(|entry| entry.session == session && now < entry.ends_at())
    }

    /// Whether the bus has had a forecast for a later session than this, but none for this.
    pub fn has_missed(&self, session: SessionId) -> bool {
        let newest_first = self.entries.iter().rev().take_while(|entry| entry.session >= session);
        newest_first.filter(|entry| entry.has_forecast()).last().is_some_and(|entry| entry.session > session)
    }

    /// Whether the bus holds a forecast that was issued before it `booted`.
    pub fn holds_one_from_before(&self, booted: UnixTime) -> bool {
        self.entries.iter().any(|entry| entry.forecast == Forecast::Received && entry.issued < Some(booted))
    }

    /// Whether `session` is open, and a namesake of it or another tree may have a commit.
    pub fn may_be_committed_elsewhere(&self, session: SessionId) -> bool {
        self.entries.iter().any(|entry| entry.session == session && entry.may_be_committed_elsewhere())
    }

    /// Whether `session` has passed its deadline unanswered.
    pub fn is_overdue(&self, session: SessionId) -> bool {
        self.entries.iter().any(|entry| entry.session == session && entry.deadline != Deadline::Ahead)
    }

    /// Whether `session` is unanswered, and its deadline has passed by the best clock that the bus has.
    pub fn looks_overdue(&self, session: SessionId, calendar: Calendar, now: Instant) -> bool {
        self.entries.iter().filter(|entry| entry.session == session).any(|entry| {
            let issued = entry.issued.unwrap_or(session.issued());
            let start = calendar.date(issued).unwrap_or(calendar.by_own_clock(issued));
            start.min(entry.start).age(now) >= DEADLINE
        })
    }

    /// Reports what is due.
    pub fn report<V>(&mut self, now: Instant, known: &Known<O>) -> Vec<Event<V, O>> {
        let mut events = Vec::new();
        self.entries.retain_mut(|entry| entry.report(now, known, &mut events));
        events
    }

    pub fn assert_invariants(&self) {
        assert!(self.entries.len() <= CAPACITY, "the open sessions are bounded");
        assert!(self.entries.is_sorted_by(|a, b| a.session < b.session), "each session is open once");
    }

    pub fn next_deadline(&self, now: Instant) -> Option<Instant> {
        let times = self.entries.iter().flat_map(|entry| {
            [Some(entry.ends_at()), Some(entry.waits_until()), entry.doubt_due(false), entry.unleapt_end]
        });
        times.flatten().filter(|&at| at > now).min()
    }

    fn entry(&mut self, session: SessionId) -> Option<&mut Entry<O>> {
        self.entries.iter_mut().find(|entry| entry.session == session)
    }
}
