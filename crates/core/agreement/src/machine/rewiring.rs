//! When a bus releases its devices for a change of the network, and not for a commit.
//!
//! The ends of a new line may hold different sessions, so the operator closes the real switch only once one of them has
//! released. But a device does not say which session it follows, and a restarted bus may have forgotten a commit from
//! *after* the change, whose setpoints must be kept. So a bus goes by the evidence that it has:
//!
//! | evidence | the bus |
//! | --- | --- |
//! | its site is that of the newest commit, or has only got a higher revision since this incarnation applied one | keeps its setpoints |
//! | its host has seen the site change, or a survivor knows of no commit since | releases at once |
//! | neither | keeps them, and waits for a forecast |
//!
//! A client names the new tree only once the real switches are closed. So a new forecast that names it shows that no
//! operator is waiting, and the setpoints stay until the next commit. If none comes in [`PATIENCE`], the bus releases.

use super::Agreement;
use crate::membership::Membership;
use crate::peer::Peer;
use crate::{KnownCommits, Payload};
use feederwide_model::timings::{DEADLINE, PERIOD};
use feederwide_model::{Fingerprint, Instant, SessionId};
use std::time::Duration;

/// From the boot until the next forecast is overdue.
const PATIENCE: Duration = PERIOD.saturating_add(DEADLINE);

/// Whether a bus's site has changed since its devices got their setpoints.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rewired {
    No,
    Perhaps,
    Yes,
}

impl<P: Payload> Agreement<P> {
    /// Says, just after the boot, that the host ran this bus with an earlier revision of its site until now.
    pub fn on_site_changed(&mut self) {
        self.membership.has_seen_change = true;
    }

    /// Takes a higher `revision` of the very site that the bus has, as after a change that was undone before its host got it.
    /// Returns whether it could: only an incarnation that has given the devices their setpoints knows that those are for this site.
    pub fn raise_revision(&mut self, revision: u64) -> bool {
        let has_ordered = self.switch.ordered() > SessionId(0);
        if has_ordered {
            self.membership.revision = revision;
            self.commit_record.revision = self.commit_record.revision.max(revision);
            (self.commit_record_unsaved, self.dirty) = (true, true);
        }
        has_ordered
    }

    /// Whether the bus keeps setpoints that may be for another network, until it can tell.
    pub fn doubts_its_setpoints(&self) -> bool {
        !self.membership.is_in_service
            && self.switch.applying().is_none()
            && self.is_caught_up()
            && (self.rewired() == Rewired::Perhaps || self.may_be_put_back())
    }

    /// When it gives up waiting for a forecast.
    pub(super) fn doubt_ends_at(&self) -> Option<Instant> {
        self.doubts_its_setpoints().then(|| self.booted_at.after(PATIENCE))
    }

    pub(super) fn note_service(&mut self, now: Instant) {
        let is_fresh = self.calendar.is_fresh(self.issued(), now);
        self.membership.is_in_service |=
            is_fresh && self.view().is_some_and(|view| self.forecasts.name(self.session, view));
    }

    pub(super) fn rewired(&self) -> Rewired {
        let committed = self.outcomes.committed();
        if self.commit_record.is_before(self.membership.revision) {
            let has_survivor = self.recovery.covers_all_after(committed);
            let is_witnessed = has_survivor && self.membership.commits.revision < self.membership.revision;
            return if self.membership.has_seen_change || is_witnessed {
                Rewired::Yes
            } else {
                Rewired::Perhaps
            };
        }
        let Some((commit, vote)) = self.outcomes.commit.zip(self.commit_record.chosen.as_ref()) else {
            return if self.has_reused_revision() { Rewired::Yes } else { Rewired::No };
        };
        // A bundle that has missed a change rewires nothing. But it may be meant to undo one, and join two sessions.
        let is_outdated = self.membership.revision < commit.revision;
        let has_other_session = |peer: &Peer<P>| ![SessionId(0), committed].contains(&peer.committed);
        if self.applicable_vote().is_some() {
            Rewired::No
        } else if !is_outdated || self.peers.iter().any(has_other_session) {
            Rewired::Yes
        } else if self.peers.iter().all(|peer| vote.was_next_to(peer.bus)) {
            Rewired::No
        } else {
            Rewired::Perhaps
        }
    }

    /// Bundles from a backup can alter a site under a revision that is no higher than the commit's. So a bus without its vote,
    /// whose site has ever been altered, goes by its revision only if it has seen the `tree` that made the commit.
    fn may_be_altered_since(&self, tree: Fingerprint) -> bool {
        let Membership { revision, first_view, view, .. } = self.membership;
        revision > 0 && first_view.is_some_and(|first| first != tree && view != tree)
    }

    /// Whether, besides, no revision in the tree accounts for the difference.
    fn has_reused_revision(&self) -> bool {
        let KnownCommits { newest: (newest, tree), revision } = self.membership.commits;
        newest > SessionId(0)
            && self.outcomes.committed() == newest
            && self.may_be_altered_since(tree)
            && self.highest_revision() <= revision
            && self.recovery.covers_all_after(newest)
    }

    /// Old bundles can bring a line back, and no revision shows where. Any bus may be at its end, if the newest commit
    /// in its tree was made by other buses, and it cannot show a vote in that.
    fn may_be_put_back(&self) -> bool {
        let (newest, tree) = self.membership.commits.newest;
        self.applicable_vote().map_or(SessionId(0), |vote| vote.session) < newest
            && self.outcomes.committed() <= newest
            && (self.membership.first_view.is_some_and(|view| !view.has_buses_of(tree))
                || self.may_be_altered_since(tree))
    }
}
