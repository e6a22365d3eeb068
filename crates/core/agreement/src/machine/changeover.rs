//! When a bus releases its devices, and when it applies a commit.
//!
//! A release only makes way for an apply, here or next door. A restarted bus may not know whether its devices have the newest
//! commit already, or even a later one that every disk has forgotten. So it releases them only when that is needed: it or a
//! neighbour can apply the commit, or its site has changed since (`rewiring`). Until then they keep what they have, which is safe,
//! since no neighbour applies anything without this bus's release.
//!
//! A bus applies only once no neighbour still awaits its release. If it then lost its disk, it would have to give that again.

use super::Agreement;
use super::rewiring::Rewired;
use crate::{Commit, Outcomes, Output, Payload, Receipt};
use feederwide_model::{Fingerprint, Instant};

impl<P: Payload> Agreement<P> {
    /// Says whether the host may only keep the devices' setpoints up. It could not confirm a release, so one for a commit
    /// would make way for nobody, and only leave the devices at their fallbacks. That therefore waits.
    pub fn set_lacks_lease(&mut self, lacks_lease: bool) {
        self.dirty |= std::mem::replace(&mut self.lacks_lease, lacks_lease) != lacks_lease;
    }

    pub(super) fn change_over(&mut self, now: Instant, out: &mut Vec<Output<P>>) {
        if self.is_unsupplied {
            self.switch.abandon(out);
        }
        self.membership.peak = self.membership.peak.max((self.outcomes.committed(), self.highest_revision()));
        if !self.is_caught_up() || self.saved_commit != self.outcomes.commit {
            return;
        }
        self.note_service(now);
        let rewired = self.rewired();
        if self.doubt_ends_at().is_some_and(|at| at <= now)
            || (rewired == Rewired::Yes && self.saved_commit.is_none())
        {
            self.switch.release(None, out);
        }
        let Some(commit) = self.saved_commit else { return };
        let has_voted_in = |&tree: &Fingerprint| {
            self.commit_record.chosen.iter().chain(self.votes.latest()).any(|vote| vote.tree == tree)
        };
        let tree = self.commit_record.tree.filter(|tree| *tree == self.membership.view || has_voted_in(tree));
        if rewired != Rewired::Yes && self.switch.recalls(commit, tree) {
            self.open_sessions.close(commit.session);
            if rewired == Rewired::No {
                self.switch.inherit(commit);
            }
        }
        let can_apply = self.can_apply();
        let is_awaited = self.peers.iter().any(|peer| peer.awaits_release_for(commit.session));
        let is_needed = can_apply || is_awaited || !self.may_have_acted_on(commit);
        if rewired == Rewired::Yes || (is_needed && !self.lacks_lease) {
            self.switch.release(Some(commit), out);
        }
        let is_due = can_apply && self.switch.is_due(commit, self.peers.iter().map(|peer| peer.released));
        let Some(vote) = self.commit_record.chosen.as_ref().filter(|_| is_due) else { return };
        // Saved first, or a bus that is killed just after its order would release the very setpoints that it gave.
        if self.saved_applied >= commit.session {
            self.switch.apply(commit, vote, out);
        } else if self.commit_record.applied < commit.session && !is_awaited {
            (self.commit_record.applied, self.commit_record.revision) =
                (commit.session, self.membership.revision);
            self.commit_record_unsaved = true;
        }
    }

    /// Whether a former incarnation may have applied this commit, or a later one.
    fn may_have_acted_on(&self, commit: Commit) -> bool {
        commit.session <= self.switch.doubted().max(self.forgettable())
            || !self.recovery.covers(commit.session)
    }

    /// Whether this bus will apply the newest commit as soon as it and its neighbours have released.
    pub fn can_apply(&self) -> bool {
        !self.is_unsupplied && self.is_newest(&self.known_outcomes())
    }

    /// The orders that will follow the release with this `receipt`, if it is for nothing but a commit that this bus can apply.
    pub fn follows(&self, receipt: Receipt) -> Option<&P::Setpoints> {
        let Receipt::Released(Some(commit)) = receipt else { return None };
        let vote = self.applicable_vote().filter(|vote| vote.session == commit.session)?;
        (self.can_apply() && self.rewired() == Rewired::No).then_some(&vote.setpoints)
    }

    /// Only the tree that made a commit can say that it made no other.
    pub(super) fn known_outcomes(&self) -> Outcomes<P::Obstacle> {
        if self.commit_record.tree == self.membership.version {
            self.outcomes
        } else {
            self.outcomes.only_commit()
        }
    }

    /// Whether the bus has its vote in the `known` commit, and no former incarnation can have applied a newer one.
    pub(super) fn is_newest(&self, known: &Outcomes<P::Obstacle>) -> bool {
        let Some(vote) = self.applicable_vote() else { return false };
        let is_fresh = self.votes.has_drafted(vote.id);
        self.recovery.may_apply(known, self.highest_revision(), self.membership.peak, is_fresh)
            && self.peers.iter().all(|peer| peer.released <= known.committed())
    }
}
