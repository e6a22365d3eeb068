//! Whether a session may have been committed by another tree than the one whose word the bus has.

use super::Past;
use super::entry::{Deadline, Entry, Forecast, Part};
use crate::calendar::Calendar;
use feederwide_model::{Fingerprint, Instant, UnixTime};
use std::time::Duration;

/// A bus that has just caught up can see a tree that is no longer there, until news has crossed the deepest one.
const VIEWS_SETTLE_WITHIN: Duration = Duration::from_secs(30);

/// What a bus knows of the tree that it was in for one session.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Origin {
    /// The tree that the bus has voted on, or else those that its forecast names.
    pub trees: Vec<Fingerprint>,
    /// If the bus suspects that it was in another tree then, which may have committed it: when it is to say so.
    pub foreign_due: Option<Instant>,
    /// Whether it has seen the session's own tree around it, or has that tree's word that it failed, which no later change takes back.
    pub is_native: bool,
    /// Whether what it knows of the session is known to come from that tree, and not from one that was joined to it later.
    pub is_first_hand: bool,
    /// Whether all that speaks against a commit may be the word of another tree.
    pub is_second_hand: bool,
    /// Whether the bus has had it in another tree, with one clock and no survivor. If that clock is behind, a session that
    /// the bus has voted in looks newer than its boot, and still does for a moment once the trees are joined.
    pub is_undatable: bool,
    /// A tree that the forecast names, and that has failed the session.
    pub failed_in: Option<Fingerprint>,
    /// For a bus with neither its disk nor the forecast: the version that it first heard of.
    pub first_version: Option<Fingerprint>,
    /// Likewise the [last tree](Past::last_tree), if there was one when it caught up.
    pub former_tree: Option<Option<Fingerprint>>,
    /// The [last tree](Past::last_tree) before any newer session, which stands in for the trees of a forecast that it lacks.
    pub last_tree: Option<Fingerprint>,
    /// The bus's [home](crate::membership::Membership::home), if it had one before it heard of the session, or before any change.
    pub home: Option<Fingerprint>,
}

impl<O: Copy> Entry<O> {
    /// Whether the tree that the bus sees has other buses than any that the session was for. Without the forecast it goes by
    /// the version that it first heard of. Its neighbours may have moved on by then, so their last commit or vote must fit too.
    pub fn is_for_other_buses(&self, view: Fingerprint) -> bool {
        let fits = |tree: Fingerprint| view.has_buses_of(tree);
        if self.origin.trees.is_empty() {
            !(self.origin.first_version.is_none_or(fits)
                && self.origin.former_tree.flatten().is_some_and(fits))
        } else {
            !self.origin.trees.iter().copied().any(fits)
        }
    }

    /// Whether a neighbour's answer has named this session as committed, by the tree that it was for.
    pub fn is_said_to_be_committed(&self, past: &Past) -> bool {
        let (session, tree) = past.membership.commits.newest;
        session == self.session && !self.is_for_other_buses(tree)
    }

    pub fn is_away(&self, past: &Past) -> bool {
        past.membership.whole_view().is_none_or(|view| self.is_for_other_buses(view))
    }

    pub fn review_clocks(&mut self, past: &Past, calendar: Calendar) {
        let is_alone = calendar.is_lone && past.is_revised() && !past.recovery.has_survivor();
        self.origin.is_undatable |=
            is_alone && self.has_forecast() && past.membership.whole_view().is_some() && self.is_away(past);
    }

    /// Whether it is known to have been `issued` after the boot.
    pub fn is_fresh(&self, calendar: Calendar, issued: UnixTime, now: Instant) -> bool {
        calendar.is_fresh(issued, now) && !self.origin.is_undatable
    }

    /// Whether the bus has come up in the session's own tree, whose clocks have then stamped its boot. Without the
    /// forecast it goes by the last commit or vote.
    fn is_at_home(&self, past: &Past) -> bool {
        let fits = |home: Option<Fingerprint>, tree| home.is_some_and(|home| home.has_buses_of(tree));
        if self.origin.trees.is_empty() {
            self.origin.former_tree.unwrap_or(past.last_tree).is_some_and(|tree| fits(self.origin.home, tree))
        } else {
            self.origin.trees.iter().any(|&tree| fits(past.membership.home, tree))
        }
    }

    /// Finds out whether the bus has [only another tree's word](Origin::is_second_hand) against a commit.
    fn review_informants(&mut self, past: &Past, issued: UnixTime, is_fresh: bool) {
        let is_suspect = !is_fresh && past.may_be_second_hand(self.session, issued);
        let last_tree = self.origin.last_tree.filter(|_| self.origin.trees.is_empty());
        let has_informant =
            self.origin.trees.iter().chain(&last_tree).any(|&tree| past.has_informant_in(tree, issued));
        let is_proved = (has_informant && self.part == Part::NoVote)
            || self.origin.failed_in.is_some_and(|tree| past.membership.belongs_to(tree));
        self.origin.is_native |= is_proved && !self.origin.trees.is_empty();
        self.origin.is_first_hand |= is_proved || (is_fresh && self.part == Part::NoVote);
        self.origin.is_second_hand = is_suspect && !has_informant && !self.origin.is_first_hand;
    }

    /// Finds out whether another tree may have committed the session. Returns whether that cannot be told yet.
    pub fn review_tree(&mut self, now: Instant, past: &Past, calendar: Calendar, issued: UnixTime) -> bool {
        let is_fresh = self.is_fresh(calendar, issued, now);
        // If all the clocks are behind, it still shows in when the neighbours knew of the session. They tell of that as the
        // bus catches up. A session that it hears of later only seems so old if its monotonic clock has stood still.
        let may_be_older = calendar.is_near_boot(issued)
            || (self.origin.home.is_none() && self.start < past.booted_at)
            || calendar.is_before_issue(self.start, issued);
        let may_have_moved = past.is_revised() && !self.is_at_home(past);
        let is_forgotten = !past.membership.disk.has_vote && (!is_fresh || (may_have_moved && may_be_older));
        if is_forgotten && self.origin.trees.is_empty() {
            self.origin.first_version = self.origin.first_version.or(past.membership.version);
            self.origin.former_tree =
                self.origin.former_tree.or(past.membership.whole_view().map(|_| past.last_tree));
        }
        // The neighbours of a moved bus can tell it nothing of its old tree.
        let is_unanswered = self.part == Part::Unknown && self.failed.is_none() && !self.passed_over;
        let is_stranded = past.is_moved && !is_fresh && self.has_forecast() && is_unanswered;
        // The tree may be revised only later, and the bus must not forget by then what it has seen.
        if is_forgotten || is_stranded || (!past.membership.disk.has_vote && may_be_older) {
            let earlier = past.tree_before(self.session);
            let mut seen = past
                .membership
                .whole_view()
                .into_iter()
                .chain(earlier.filter(|_| !self.origin.trees.is_empty()));
            self.origin.is_native |= seen.any(|view| !self.is_for_other_buses(view));
        }
        self.review_informants(past, issued, is_fresh && !is_forgotten);
        // In the session's own tree, another tree's word matters only if it speaks of a failure.
        let is_against = self.part == Part::NoVote || self.failed.is_some();
        let is_second_hand =
            self.origin.is_second_hand && self.part != Part::Voted && (self.is_away(past) || is_against);
        let is_strange = (is_forgotten || is_stranded) && !self.origin.is_native;
        let may_be_foreign = (is_strange || is_second_hand) && past.membership.whole_view().is_some();
        // A forecast that is on record already must still be answered in time.
        let settled = now + VIEWS_SETTLE_WITHIN;
        let due = if self.forecast == Forecast::OnRecord { settled.min(self.waits_until()) } else { settled };
        self.origin.foreign_due = may_be_foreign.then(|| self.origin.foreign_due.unwrap_or(due));
        let may_wait = self.forecast < Forecast::OnRecord || self.deadline == Deadline::Doubted;
        ((is_forgotten && !self.origin.is_native) || is_second_hand)
            && may_wait
            && past.membership.whole_view().is_none()
    }
}
