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

use crate::calendar::Calendar;
use crate::recovery::Past;
use crate::timing::Start;
use crate::{Event, Failure, Outcomes, Reason};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Fingerprint, Instant, SessionId, UnixTime};
use std::time::Duration;

/// The most sessions that can await their deadline at once. A flood of forecasts pushes out the oldest.
const CAPACITY: usize = 256;

/// Clocks that have just been put right take a few round trips to correct the stamps of boots.
const STAMPS_SETTLE_WITHIN: Duration = Duration::from_secs(10);

/// A bus that has just caught up can see a tree that is no longer there, until news has crossed the deepest one.
const VIEWS_SETTLE_WITHIN: Duration = Duration::from_secs(30);

/// How far this incarnation has got with a session's forecast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Forecast {
    /// The bus has only heard the session's number, perhaps from one that will never put it on record.
    Rumoured,
    /// It has heard the session's age too, which comes from a bus that has.
    Elsewhere,
    Received,
    OnRecord,
}

/// The bus's part in a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Part {
    /// A former incarnation may have voted.
    Unknown,
    /// Nobody can know whether one has, unless an earlier stamp of a boot comes to light by this time.
    Unknowable(Instant),
    /// Only buses that an old bundle has cut off can know.
    OutOfTouch,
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
    /// When this incarnation first looked at it, which no clock and no neighbour can make earlier. Its boot may be dated
    /// long before, if it has had to wait for its disk.
    opened: Option<Start>,
    forecast: Forecast,
    /// Known from a forecast, real or provisional, or else from a neighbour.
    issued: Option<UnixTime>,
    /// The tree that the bus has voted on, or else those that its forecast names.
    trees: Vec<Fingerprint>,
    part: Part,
    deadline: Deadline,
    /// What was known to be wrong at the deadline, which may have mended by the time the failure is known.
    blocker: Option<Reason<O>>,
    failed: Option<Reason<O>>,
    /// Whether the centre has closed it without a commit.
    passed_over: bool,
    /// Whether a namesake may be committed, so that `failed` would be untrue of its number.
    has_namesake: bool,
    /// Whether one is known to be.
    has_committed_namesake: bool,
    /// If the bus suspects that it was in another tree then, which may have committed it: when it is to say so.
    foreign_due: Option<Instant>,
    /// Whether it has seen the session's own tree around it, which no later change takes back.
    is_native: bool,
    /// Whether what it knows of the session is known to come from that tree, and not from one that was joined to it later.
    is_first_hand: bool,
    /// Whether all that speaks against a commit may be the word of another tree.
    is_hearsay: bool,
    /// A tree that the forecast names, and that has failed the session.
    failed_in: Option<Fingerprint>,
    /// For a bus with neither its disk nor the forecast: the version that it first heard of.
    first_version: Option<Fingerprint>,
    /// Likewise the [last tree](Past::last_tree), if there was one when it caught up.
    former_tree: Option<Option<Fingerprint>>,
    /// The [last tree](Past::last_tree) before any newer session, which stands in for the trees of a forecast that it lacks.
    last_tree: Option<Fingerprint>,
    /// The bus's [home](Past::home), if it had one before it heard of the session, or before any change.
    home: Option<Fingerprint>,
}

impl<O: Copy> Entry<O> {
    fn new(session: SessionId, start: Start) -> Self {
        Self {
            session,
            start,
            opened: None,
            forecast: Forecast::Rumoured,
            issued: None,
            trees: Vec::new(),
            part: Part::Unknown,
            deadline: Deadline::Ahead,
            blocker: None,
            failed: None,
            passed_over: false,
            has_namesake: false,
            has_committed_namesake: false,
            foreign_due: None,
            is_native: false,
            is_first_hand: false,
            is_hearsay: false,
            failed_in: None,
            first_version: None,
            former_tree: None,
            last_tree: None,
            home: None,
        }
    }

    /// Returns whether the forecast is now to be put on record.
    fn announce(&mut self) -> bool {
        let is_news = self.forecast == Forecast::Received;
        if is_news {
            self.forecast = Forecast::OnRecord;
        }
        is_news
    }

    fn has_forecast(&self) -> bool {
        self.forecast >= Forecast::Received
    }

    /// Why the session can never be committed, if that is so once its deadline has passed.
    fn failure(&self, is_covered: bool) -> Option<Reason<O>> {
        let superseded = (self.passed_over && is_covered && !self.is_hearsay).then_some(Reason::Superseded);
        let vetoed = (self.part == Part::NoVote).then(|| self.blocker.unwrap_or(Reason::OutOfTime));
        let reason = self.failed.or(superseded).or(vetoed).filter(|_| !self.may_be_committed_elsewhere())?;
        Some(reason.in_hindsight(self.blocker))
    }

    fn may_be_committed_elsewhere(&self) -> bool {
        self.has_namesake || self.foreign_due.is_some()
    }

    /// Whether the tree that the bus sees has other buses than any that the session was for. Without the forecast it goes by
    /// the version that it first heard of. Its neighbours may have moved on by then, so their last commit or vote must fit too.
    fn is_for_other_buses(&self, view: Fingerprint) -> bool {
        let fits = |tree: Fingerprint| view.has_buses_of(tree);
        if self.trees.is_empty() {
            !(self.first_version.is_none_or(fits) && self.former_tree.flatten().is_some_and(fits))
        } else {
            !self.trees.iter().copied().any(fits)
        }
    }

    fn is_away(&self, past: Past) -> bool {
        past.view.is_none_or(|view| self.is_for_other_buses(view))
    }

    /// Whether the bus has come up in the session's own tree, whose clocks have then stamped its boot. Without the
    /// forecast it goes by the last commit or vote.
    fn is_at_home(&self, past: Past) -> bool {
        let fits = |home: Option<Fingerprint>, tree| home.is_some_and(|home| home.has_buses_of(tree));
        if self.trees.is_empty() {
            self.former_tree.unwrap_or(past.last_tree).is_some_and(|tree| fits(self.home, tree))
        } else {
            self.trees.iter().any(|&tree| fits(past.home, tree))
        }
    }

    /// Finds out whether the bus has [only hearsay](Self::is_hearsay) against a commit.
    fn review_informants(&mut self, past: Past, issued: UnixTime, is_fresh: bool) {
        let is_suspect = !is_fresh && past.may_be_hearsay(self.session, issued);
        let last_tree = self.last_tree.filter(|_| self.trees.is_empty());
        let has_informant =
            self.trees.iter().chain(&last_tree).any(|&tree| past.has_informant_in(tree, issued));
        self.is_first_hand |= ((has_informant || is_fresh) && self.part == Part::NoVote)
            || self.failed_in.is_some_and(|tree| past.belongs_to(tree));
        self.is_hearsay = is_suspect && !has_informant && !self.is_first_hand;
    }

    /// Finds out whether another tree may have committed the session. Returns whether that cannot be told yet.
    fn review_tree(&mut self, now: Instant, past: Past, calendar: Calendar, issued: UnixTime) -> bool {
        let is_fresh = calendar.is_fresh(issued, now);
        // If all the clocks are behind, it still shows in when the neighbours knew of the session. They tell of that as the
        // bus catches up. A session that it hears of later only seems so old if its monotonic clock has stood still.
        let may_be_older = calendar.is_near_boot(issued)
            || (self.home.is_none() && self.start < past.booted_at)
            || calendar.is_before_issue(self.start, issued);
        let may_have_moved = past.is_revised && !self.is_at_home(past);
        let is_forgotten = past.was_blank && (!is_fresh || (may_have_moved && may_be_older));
        if is_forgotten && self.trees.is_empty() {
            self.first_version = self.first_version.or(past.version);
            self.former_tree = self.former_tree.or(past.view.map(|_| past.last_tree));
        }
        // The neighbours of a moved bus can tell it nothing of its old tree.
        let is_unanswered = self.part == Part::Unknown && self.failed.is_none() && !self.passed_over;
        let is_stranded = past.is_moved && !is_fresh && self.has_forecast() && is_unanswered;
        // The tree may be revised only later, and the bus must not forget by then what it has seen.
        if is_forgotten || is_stranded || (past.was_blank && may_be_older) {
            // A tree that has committed an older session with a vote from after the boot had not got to this one before.
            let since_boot = past.own_commit.filter(|&(session, _)| past.was_blank && session < self.session);
            let earlier = past.saved_view.or(since_boot.map(|(_, tree)| tree));
            let mut seen = past.view.into_iter().chain(earlier.filter(|_| !self.trees.is_empty()));
            self.is_native |= seen.any(|view| !self.is_for_other_buses(view));
        }
        self.review_informants(past, issued, is_fresh);
        // In the session's own tree, hearsay matters only if it speaks of a failure.
        let is_against = self.part == Part::NoVote || self.failed.is_some();
        let is_hearsay = self.is_hearsay && self.part != Part::Voted && (self.is_away(past) || is_against);
        let is_strange = (is_forgotten || is_stranded) && !self.is_native;
        let may_be_foreign = (is_strange || is_hearsay) && past.view.is_some();
        // A forecast that is on record already must still be answered in time.
        let settled = now + VIEWS_SETTLE_WITHIN;
        let due = if self.forecast == Forecast::OnRecord { settled.min(self.waits_until()) } else { settled };
        self.foreign_due = may_be_foreign.then(|| self.foreign_due.unwrap_or(due));
        let may_wait = self.forecast < Forecast::OnRecord || self.deadline == Deadline::Doubted;
        ((is_forgotten && !self.is_native) || is_hearsay) && may_wait && past.view.is_none()
    }

    fn ends_at(&self) -> Instant {
        self.start.after(DEADLINE)
    }

    /// When a bus that is out of touch stops waiting. No commit can follow, whatever the clocks say.
    fn waits_until(&self) -> Instant {
        self.opened.unwrap_or(self.start).after(DEADLINE)
    }

    /// When it is to be reported as in doubt, if ever. A bus that `may_have_copy` cannot speak for that one's votes.
    fn doubt_due(&self, may_have_copy: bool) -> Option<Instant> {
        match self.part {
            _ if may_have_copy || self.has_namesake => Some(self.ends_at()),
            Part::Voted => Some(self.ends_at()),
            Part::OutOfTouch => Some(self.waits_until()),
            _ if let Some(due) = self.foreign_due => Some(due),
            Part::Unknowable(until) => Some(until),
            // What put it on record has passed, such as a glimpse of another tree. The answer is still owed.
            Part::Unknown if self.forecast == Forecast::OnRecord => Some(self.ends_at()),
            Part::Unknown | Part::NoVote => None,
        }
    }

    /// Takes what is known of the `past`, with a time of issue that is credible.
    fn review_part(
        &mut self,
        now: Instant,
        Known { past, calendar, answered, .. }: Known<O>,
        issued: Option<UnixTime>,
    ) {
        let is_fresh = issued.is_some_and(|issued| calendar.is_fresh(issued, now));
        let is_undecided = past.undecided.zip(past.view).is_some_and(|((informant, above), view)| {
            let is_recalled = self.session > above && issued.is_some_and(|issued| informant.booted <= issued);
            is_recalled && self.trees.contains(&informant.tree) && self.is_for_other_buses(view)
        });
        self.is_first_hand |= is_undecided;
        let is_ruled_out = is_undecided || past.rules_out_a_vote(self.session, issued, is_fresh);
        // An old bundle can cut buses off from those that do know. Once it is too late anyway, they wait for the rest.
        // They may be too few to outvote a wrong clock, so their own must say so too.
        let is_timely =
            now < self.ends_at() || issued.is_some_and(|issued| calendar.looks_current(issued, now));
        let speaks_for_it =
            |own: Fingerprint| is_timely || self.trees.iter().any(|&tree| own.has_buses_of(tree));
        let restarted = past.surveyed.filter(|_| issued.is_some() && !past.covers(self.session, issued));
        let is_forgotten = self.forecast > Forecast::Rumoured && restarted.is_some_and(speaks_for_it);
        let awaits_rest = self.has_forecast() && restarted.is_some() && self.session > answered;
        // One wrong clock among few can feign the deadline too, so the bus then waits until no commit can follow.
        let patience = if calendar.has_majority { STAMPS_SETTLE_WITHIN } else { DEADLINE };
        // A forecast that is on record already must still be answered in time.
        let until = if self.forecast == Forecast::OnRecord {
            self.ends_at().min(now + patience)
        } else {
            now + patience
        };
        self.part = match self.part {
            Part::Unknown | Part::Unknowable(_) | Part::OutOfTouch if is_ruled_out => Part::NoVote,
            Part::Unknown if is_forgotten => Part::Unknowable(until),
            Part::Unknown if awaits_rest => Part::OutOfTouch,
            part => part,
        };
    }

    /// Adds the report of a bus that has waited for its neighbours in vain, if that is due.
    fn report_joining<V>(&mut self, now: Instant, known: &Known<O>, events: &mut Vec<Event<V, O>>) {
        let session = self.session;
        let is_owed = session > known.answered && known.calendar.is_credible(session.issued(), now);
        if is_owed && now >= self.waits_until() && self.deadline != Deadline::Doubted {
            if self.announce() || self.forecast == Forecast::Rumoured {
                events.push(Event::Forecast(session));
            }
            self.forecast = self.forecast.max(Forecast::Elsewhere);
            (self.deadline, self.blocker) = (Deadline::Doubted, known.blocker);
            events.push(Event::InDoubt { session, reason: Some(Reason::OutOfTouch) });
        }
    }

    /// Adds what is due to the `events`. Returns whether the session stays open.
    fn report<V>(&mut self, now: Instant, known: &Known<O>, events: &mut Vec<Event<V, O>>) -> bool {
        let (session, Known { past, calendar, committed, blocker, .. }) = (self.session, *known);
        if self.opened.is_none() || !past.is_revised {
            self.home = past.home;
        }
        if self.last_tree.is_none() || session == known.current {
            self.last_tree = past.last_tree;
        }
        self.opened.get_or_insert(Start::at(now));
        let issued = self.issued.filter(|&issued| calendar.is_credible(issued, now));
        self.review_part(now, *known, issued);
        self.has_committed_namesake |= session.is_namesake_of(committed);
        self.has_namesake =
            self.has_committed_namesake || known.open_vote.is_some_and(|other| session.is_namesake_of(other));
        let awaits_view = self.review_tree(now, past, calendar, issued.unwrap_or(session.issued()));
        if (self.part == Part::Unknown || awaits_view) && past.watermark.is_none() && past.sole.is_none() {
            self.report_joining(now, known, events);
            return true;
        }
        if now >= self.ends_at() && self.deadline == Deadline::Ahead {
            (self.deadline, self.blocker) = (Deadline::Passed, blocker);
        }
        let failure = self.failure(past.covers(session, issued));
        // It owes no word on another tree's session that had ended before its boot, unless it may have logged the forecast.
        // Nor does it on a rumour that names no tree.
        // If its new tree has committed that session too, it answers with its release.
        let is_rumour = self.trees.is_empty() && self.former_tree.flatten().is_none();
        let had_ended = calendar.booted.is_some_and(|booted| booted - session.issued() >= DEADLINE);
        let is_out_of_touch = self.part == Part::OutOfTouch;
        let may_be_on_record = self.forecast == Forecast::OnRecord
            || (self.has_forecast() && session > known.answered && past.had_tree);
        let is_excused = (had_ended && self.is_away(past) && !may_be_on_record)
            || is_rumour
            || (session == committed && self.forecast < Forecast::OnRecord);
        let is_owed = is_out_of_touch || !(self.foreign_due.is_some() && is_excused);
        let doubt_due = self.doubt_due(past.sole.is_some()).filter(|_| is_owed);
        if (doubt_due.is_some() || failure.is_some()) && self.announce() {
            events.push(Event::Forecast(session));
        }
        if now < self.ends_at() {
            return true;
        }
        if let Some(reason) = failure.filter(|_| past.was_sole_until(self.ends_at())) {
            events.extend((self.forecast == Forecast::Rumoured).then_some(Event::Forecast(session)));
            events.push(Event::Failed(Failure { session, reason }));
            return false;
        }
        if doubt_due.is_some_and(|due| now < due) {
            return true;
        }
        if doubt_due.is_some() && self.deadline == Deadline::Passed {
            self.deadline = Deadline::Doubted;
            let has_waited = is_out_of_touch && now >= self.waits_until();
            let reason = has_waited.then_some(Reason::OutOfTouch).or(blocker);
            events.push(Event::InDoubt { session, reason });
        }
        session >= committed || failure.is_some()
    }
}

/// All that a bus's reports depend on, besides the sessions themselves.
#[derive(Clone, Copy)]
pub(crate) struct Known<O> {
    pub past: Past,
    pub calendar: Calendar,
    /// The newest session that the bus has heard of.
    pub current: SessionId,
    /// The newest committed session.
    pub committed: SessionId,
    /// That, or a newer one that the bus has reported as failed.
    pub answered: SessionId,
    /// The newest session with a vote from before the boot, unless it is proved that none of this bus can count in that.
    pub open_vote: Option<SessionId>,
    pub blocker: Option<Reason<O>>,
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
    pub fn receive(&mut self, session: SessionId, trees: &[Fingerprint], issued: UnixTime) {
        if let Some(entry) = self.entry(session) {
            (entry.forecast, entry.issued) = (Forecast::Received, Some(issued));
            if entry.part != Part::Voted {
                entry.trees = trees.to_vec();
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

    /// Notes a vote. Returns whether the session's forecast must be put on record first.
    pub fn vote(&mut self, session: SessionId, tree: Fingerprint) -> bool {
        self.entry(session).is_some_and(|entry| {
            (entry.part, entry.trees) = (Part::Voted, vec![tree]);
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
                || tree.is_some_and(|tree| entry.trees.contains(&tree))
        };
        for entry in self.entries.iter_mut().filter(is_concerned) {
            entry.failed = entry.failed.into_iter().chain(outcomes.why_failed(entry.session)).min();
            let named = tree.filter(|tree| entry.trees.contains(tree));
            entry.failed_in = outcomes.why_failed(entry.session).and(named).or(entry.failed_in);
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
        let times = self
            .entries
            .iter()
            .flat_map(|entry| [Some(entry.ends_at()), Some(entry.waits_until()), entry.doubt_due(false)]);
        times.flatten().filter(|&at| at > now).min()
    }

    fn entry(&mut self, session: SessionId) -> Option<&mut Entry<O>> {
        self.entries.iter_mut().find(|entry| entry.session == session)
    }
}
