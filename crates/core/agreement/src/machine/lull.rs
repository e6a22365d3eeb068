//! Lets a tree finish its changeover although every bus restarts in the middle of it.
//!
//! Without a survivor nobody can tell a current disk from an old one, so a newer session may have been applied and
//! forgotten. Only time can rule that out. So a commit begins a *lull*, in which no bus votes in a newer session. If some
//! bus has booted before the lull ended, it is a survivor of all that came after, and the commit on the disks is the newest.
//!
//! That would hold up a client that publishes in quick succession, so there is a lull only after a long wait for the forecast.

use super::Agreement;
use crate::calendar::CLOCK_ERROR;
use crate::{LONGEST_LEAD, Payload};
use feederwide_model::{Instant, SessionId, UnixTime};
use std::time::Duration;

/// A forecast that comes just after a commit still has time to succeed after this.
const LULL: Duration = Duration::from_secs(20);

/// Most of the five minutes between two forecasts.
const LONG_WAIT: Duration = Duration::from_secs(240);

impl<P: Payload> Agreement<P> {
    /// At the centre: the [lull](crate::Commit::lull_s) for a commit of the current session that is decided `now`.
    pub(super) fn lull_s(&self, now: Instant) -> Option<u8> {
        let others = self.forecasts.sessions().chain([self.outcomes.committed()]);
        let before = others.filter(|&other| SessionId(0) < other && other < self.session).max()?;
        let age = self.calendar.date(self.session.issued())?.age(now);
        let has_waited = self.session.issued() - before.issued() >= LONG_WAIT;
        (age + LULL).as_secs().try_into().ok().filter(|_| has_waited)
    }

    /// The time of issue of the newest commit, and how long after that its lull ends.
    fn lull(&self) -> Option<(UnixTime, Duration)> {
        let commit = self.outcomes.commit?;
        Some((commit.session.issued(), Duration::from_secs(commit.lull_s?.into())))
    }

    /// When this bus may vote again. A clock that is far behind must not make it wait for long.
    pub(super) fn lull_ends_at(&self, now: Instant) -> Option<Instant> {
        let (issued, lull) = self.lull()?;
        let end = self.calendar.date(issued).unwrap_or(self.calendar.by_own_clock(issued)).after(lull);
        (end <= now + LULL + LONGEST_LEAD + CLOCK_ERROR).then_some(end)
    }

    /// When to save that the lull has ended. With that on its disk, no later incarnation can have booted in it, whatever the
    /// clocks say: they may have been ahead at the time, so that the same time of day comes again.
    pub(super) fn lull_to_note_at(&self, now: Instant) -> Option<Instant> {
        let committed = self.outcomes.committed();
        self.lull_ends_at(now)
            .filter(|_| self.switch.ordered() == committed && self.commit_record.past_lull < committed)
    }

    pub(super) fn note_end_of_lull(&mut self, now: Instant) {
        if self.lull_to_note_at(now).is_some_and(|end| end <= now) {
            (self.commit_record.past_lull, self.commit_record_unsaved) = (self.outcomes.committed(), true);
        }
    }

    /// Whether some voter of the newest commit has booted in its lull.
    ///
    /// A stamp from before the session proves nothing here. It is either that of a survivor, whose answer will do, or comes
    /// from clocks that are behind, as they often are on a machine that has just been restored.
    pub(super) fn has_boot_in_lull(&self) -> bool {
        let oldest_boot = self.boots(None).flatten().map(|boot| boot.stamp).min().filter(|_| {
            self.sees_tree_of_commit() && self.commit_record.past_lull < self.outcomes.committed()
        });
        oldest_boot.zip(self.lull()).is_some_and(|(boot, (issued, lull))| {
            issued - boot <= LONGEST_LEAD + CLOCK_ERROR && (boot - issued) + CLOCK_ERROR <= lull
        })
    }
}
