//! One open session, and what the bus may truly say of it.

use super::Known;
use super::origin::Origin;
use crate::timing::Start;
use crate::{Event, Failure, Reason};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Fingerprint, Instant, SessionId, UnixTime};
use std::time::Duration;

/// Clocks that have just been put right take a few round trips to correct the stamps of boots.
const STAMPS_SETTLE_WITHIN: Duration = Duration::from_secs(10);

/// A number that is further ahead than this was mistyped.
const COUNTED_IN_A_MINUTE_MAX: u32 = 60;

/// How far this incarnation has got with a session's forecast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Forecast {
    /// The bus has only heard the session's number, perhaps from one that will never put it on record.
    Rumoured,
    /// It has heard the session's age too, which comes from a bus that has.
    Elsewhere,
    Received,
    OnRecord,
}

/// The bus's part in a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Part {
    /// A former incarnation may have voted.
    Unknown,
    /// Nobody can know whether one has, unless an earlier stamp of a boot comes to light by this time.
    Unknowable(Instant),
    /// Only buses that an old bundle has cut off can know.
    OutOfTouch,
    /// It is proved that no vote of this bus can count so far. Later answers take nothing from that, unless they move the
    /// stamp that it rests on.
    NoVote,
    Voted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Deadline {
    Ahead,
    Passed,
    /// It has passed, and the session has been reported as in doubt.
    Doubted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Entry<O> {
    pub session: SessionId,
    /// No earlier than the true start.
    pub start: Start,
    /// When this incarnation first looked at it, which no clock and no neighbour can make earlier. Its boot may be dated
    /// long before, if it has had to wait for its disk.
    pub opened: Option<Start>,
    pub forecast: Forecast,
    /// Known from a forecast, real or provisional, or else from a neighbour.
    pub issued: Option<UnixTime>,
    pub part: Part,
    pub deadline: Deadline,
    /// When the deadline would have come but for a leap of the clock, which may really have been a pause.
    pub unleapt_end: Option<Instant>,
    /// What was known to be wrong at the deadline, which may have mended by the time the failure is known.
    pub blocker: Option<Reason<O>>,
    pub failed: Option<Reason<O>>,
    /// Whether the centre has closed it without a commit.
    pub passed_over: bool,
    /// Whether a namesake may be committed, so that `failed` would be untrue of its number.
    pub has_namesake: bool,
    /// Whether one is known to be, or may lie hidden behind a later commit.
    pub has_committed_namesake: bool,
    pub origin: Origin,
}

impl<O: Copy> Entry<O> {
    pub fn new(session: SessionId, start: Start) -> Self {
        Self {
            session,
            start,
            opened: None,
            forecast: Forecast::Rumoured,
            issued: None,
            part: Part::Unknown,
            deadline: Deadline::Ahead,
            unleapt_end: None,
            blocker: None,
            failed: None,
            passed_over: false,
            has_namesake: false,
            has_committed_namesake: false,
            origin: Origin::default(),
        }
    }

    /// Returns whether the forecast is now to be put on record.
    pub fn announce(&mut self) -> bool {
        let is_news = self.forecast == Forecast::Received;
        if is_news {
            self.forecast = Forecast::OnRecord;
        }
        is_news
    }

    pub fn has_forecast(&self) -> bool {
        self.forecast >= Forecast::Received
    }

    /// Why the session can never be committed, if that is so once its deadline has passed.
    fn failure(&self, is_covered: bool) -> Option<Reason<O>> {
        let superseded =
            (self.passed_over && is_covered && !self.origin.is_second_hand).then_some(Reason::Superseded);
        let vetoed = (self.part == Part::NoVote).then(|| self.blocker.unwrap_or(Reason::OutOfTime));
        let reason = self.failed.or(superseded).or(vetoed).filter(|_| !self.may_be_committed_elsewhere())?;
        Some(reason.in_hindsight(self.blocker))
    }

    pub fn may_be_committed_elsewhere(&self) -> bool {
        self.has_namesake || self.origin.foreign_due.is_some()
    }

    /// Neighbours tell a restarted bus only of the newest commit. If its disk lacked that, and the client has counted on to it
    /// from this number, an earlier commit may have had the number.
    fn may_repeat_forgotten_commit(&self, Known { past, .. }: &Known<O>) -> bool {
        let told = past.membership.commits.newest.0;
        (past.membership.disk.committed < told && told < self.session)
            && self.session.issued() - told.issued() < DEADLINE
            && (1..=COUNTED_IN_A_MINUTE_MAX)
                .contains(&told.number().0.saturating_sub(self.session.number().0))
    }

    pub fn ends_at(&self) -> Instant {
        self.start.after(DEADLINE)
    }

    /// When a bus that is out of touch stops waiting. No commit can follow, whatever the clocks say.
    pub fn waits_until(&self) -> Instant {
        self.opened.unwrap_or(self.start).after(DEADLINE)
    }

    /// When it is to be reported as in doubt, if ever. A bus `is_unsure` of its votes if it may have a copy, or has been contradicted.
    pub fn doubt_due(&self, is_unsure: bool) -> Option<Instant> {
        match self.part {
            _ if is_unsure || self.has_namesake => Some(self.ends_at()),
            Part::Voted => Some(self.ends_at()),
            Part::OutOfTouch => Some(self.waits_until()),
            _ if let Some(due) = self.origin.foreign_due => Some(due),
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
        &Known { past, calendar, answered, .. }: &Known<O>,
        issued: Option<UnixTime>,
    ) {
        self.review_clocks(past, calendar);
        let is_fresh = issued.is_some_and(|issued| self.is_fresh(calendar, issued, now));
        let is_undecided =
            past.undecided.zip(past.membership.whole_view()).is_some_and(|((informant, above), view)| {
                let is_recalled =
                    self.session > above && issued.is_some_and(|issued| informant.booted <= issued);
                is_recalled && self.origin.trees.contains(&informant.tree) && self.is_for_other_buses(view)
            });
        self.origin.is_first_hand |= is_undecided;
        let is_ruled_out = is_undecided
            || (past.rules_out_a_vote(self.session, issued, is_fresh) && !self.origin.is_undatable);
        // An old bundle can cut buses off from those that do know. Once it is too late anyway, they wait for the rest.
        // They may be too few to outvote a wrong clock, so their own must say so too.
        let is_timely =
            now < self.ends_at() || issued.is_some_and(|issued| calendar.looks_current(issued, now));
        let speaks_for_it =
            |own: Fingerprint| is_timely || self.origin.trees.iter().any(|&tree| own.has_buses_of(tree));
        let restarted = past
            .membership
            .whole_view()
            .filter(|_| past.has_every_boot && issued.is_some() && !past.covers(self.session, issued));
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
        let is_withdrawn = !past.covers(self.session, issued)
            && issued.is_some_and(|issued| past.has_doubted_boot_before(issued));
        self.part = match self.part {
            Part::NoVote if is_withdrawn && !is_ruled_out => Part::Unknown,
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
    pub fn report<V>(&mut self, now: Instant, known: &Known<O>, events: &mut Vec<Event<V, O>>) -> bool {
        let (session, Known { past, calendar, committed, blocker, .. }) = (self.session, *known);
        if self.opened.is_none() || !past.is_revised() {
            self.origin.home = past.membership.home;
        }
        if self.origin.last_tree.is_none() || session == known.current {
            self.origin.last_tree = past.last_tree;
        }
        self.opened.get_or_insert(Start::at(now));
        let issued = self.issued.filter(|&issued| calendar.is_credible(issued, now));
        self.review_part(now, known, issued);
        self.has_committed_namesake |=
            session.is_namesake_of(committed) || self.may_repeat_forgotten_commit(known);
        self.has_namesake =
            self.has_committed_namesake || known.open_vote.is_some_and(|other| session.is_namesake_of(other));
        let awaits_view = self.review_tree(now, past, calendar, issued.unwrap_or(session.issued()));
        if (self.part == Part::Unknown || awaits_view) && !past.recovery.is_caught_up() && past.sole.is_none()
        {
            self.report_joining(now, known, events);
            return true;
        }
        if now >= self.ends_at() && self.deadline == Deadline::Ahead {
            (self.deadline, self.blocker) = (Deadline::Passed, blocker);
        }
        let failure = self.failure(past.covers(session, issued));
        // Clocks that were behind at a boot can feign the proof of a failure. A neighbour's word of the commit weighs more.
        let is_disputed = failure.is_some() && self.is_said_to_be_committed(past);
        let failure = failure.filter(|_| !is_disputed);
        // It owes no word on another tree's session that had ended before its boot, unless it may have logged the forecast.
        // Nor does it on a rumour that names no tree.
        // If its new tree has committed that session too, it answers with its release.
        let is_rumour = self.origin.trees.is_empty() && self.origin.former_tree.flatten().is_none();
        let had_ended = calendar.booted.is_some_and(|booted| booted - session.issued() >= DEADLINE);
        let is_out_of_touch = self.part == Part::OutOfTouch;
        let may_be_on_record = self.forecast == Forecast::OnRecord
            || (self.has_forecast() && session > known.answered && past.membership.disk.names_a_tree);
        let is_excused = (had_ended && self.is_away(past) && !may_be_on_record)
            || is_rumour
            || (session == committed && self.forecast < Forecast::OnRecord);
        let is_owed = is_out_of_touch || !(self.origin.foreign_due.is_some() && is_excused);
        let doubt_due = self.doubt_due(past.sole.is_some() || is_disputed).filter(|_| is_owed);
        if (doubt_due.is_some() || failure.is_some()) && self.announce() {
            events.push(Event::Forecast(session));
        }
        if now < self.ends_at() {
            // Only the tree's time could tell. Doubt is true of a voter either way, as a failure would not be.
            let may_be_due = self.unleapt_end.take_if(|end| *end <= now).is_some() && !calendar.is_agreed();
            if may_be_due && self.part == Part::Voted {
                events.push(Event::InDoubt { session, reason: blocker });
            }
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
