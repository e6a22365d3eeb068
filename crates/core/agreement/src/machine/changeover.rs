//! When a bus releases its devices, and when it applies a commit.
//!
//! A release only makes way for an apply, here or next door. A restarted bus may not know whether its devices have the newest
//! commit already, or even a later one that every disk has forgotten. So it releases them only when that is needed: it or a
//! neighbour can apply the commit, or its site may have changed since. Until then they keep what they have, which is safe,
//! since no neighbour applies anything without this bus's release.
//!
//! A bus applies only once no neighbour still awaits its release. If it then lost its disk, it would have to give that again.

use super::Agreement;
use crate::peer::Peer;
use crate::{Commit, NamedCommit, Output, Payload};
use feederwide_model::{Fingerprint, SessionId};

impl<P: Payload> Agreement<P> {
    pub(super) fn change_over(&mut self, out: &mut Vec<Output<P>>) {
        if self.is_unsupplied {
            self.switch.abandon(out);
        }
        self.peak = self.peak.max((self.outcomes.committed(), self.highest_revision(None)));
        if !self.is_caught_up() || self.saved_commit != self.outcomes.commit {
            return;
        }
        let may_be_rewired = self.may_be_rewired();
        let Some(commit) = self.saved_commit else {
            if may_be_rewired {
                self.switch.release(None, out);
            }
            return;
        };
        self.note_parting(commit);
        let has_voted_in = |&tree: &Fingerprint| {
            self.commit_record.chosen.iter().chain(self.votes.latest()).any(|vote| vote.tree == tree)
        };
        let tree = self.commit_record.tree.filter(|tree| *tree == self.view || has_voted_in(tree));
        if !may_be_rewired && self.switch.inherit(commit, tree) {
            self.open_sessions.close(commit.session);
        }
        let can_apply = self.can_apply();
        let is_awaited = self.peers.iter().any(|peer| peer.awaits_release_for(commit.session));
        if may_be_rewired || can_apply || is_awaited || !self.may_have_acted_on(commit) {
            self.switch.release(Some(commit), out);
        }
        let is_due = can_apply && self.switch.is_due(commit, self.peers.iter().map(|peer| peer.released));
        let Some(vote) = self.commit_record.chosen.as_ref().filter(|_| is_due) else { return };
        // Saved first, or a bus that is killed just after its order would release the very setpoints that it gave.
        if self.saved_applied >= commit.session {
            self.switch.apply(commit, vote, out);
        } else if self.commit_record.applied < commit.session && !is_awaited {
            (self.commit_record.applied, self.commit_record.revision) = (commit.session, self.revision);
            self.commit_record_unsaved = true;
        }
    }

    /// Old bundles can make the tree of the newest `commit` whole again, and nothing else would show that buses have been away.
    fn note_parting(&mut self, commit: Commit) {
        if self.commit_record.tree.is_some_and(|tree| tree.has_buses_of(self.view)) {
            // A commit of all these buses leaves none with an older session.
            if commit.session >= self.foretold.session {
                (self.foretold.is_parted, self.rival.is_parted) = (false, false);
            }
        } else if self.commit_record.parted < commit.session {
            (self.commit_record.parted, self.commit_record_unsaved) = (commit.session, true);
        }
    }

    /// Setpoints that were proved for another site must go, whatever was released before.
    fn may_be_rewired(&self) -> bool {
        let committed = self.outcomes.committed();
        let has_voted_in = |NamedCommit { session, tree, revision, is_own, .. }| {
            // A bundle that is no newer than the disk may be an old one, whose lines prove nothing.
            let has_voted =
                tree.has_buses_of(self.view) || (is_own && self.commit_record.is_before(self.revision));
            session > committed && has_voted && self.revision <= revision
        };
        // A moved bus may have brought word of a newer commit. That must not hide this bus's own.
        let is_newest_foreign = !self.foretold.is_own && self.foretold.revision < self.highest_revision(None);
        if has_voted_in(self.foretold) || (is_newest_foreign && has_voted_in(self.voted_in)) {
            // It has voted since, with the site that it has now.
            return false;
        }
        // A bundle that has missed a change rewires nothing. But it may be meant to undo one, and join two sessions.
        // A neighbour that it has brought back must show that it holds the same one, since its disk may have been lost.
        let may_differ = |peer: &Peer<P>| {
            let is_back = self.commit_record.chosen.as_ref().is_some_and(|vote| !vote.was_next_to(peer.bus));
            ![SessionId(0), committed].contains(&peer.committed) || (is_back && !peer.has_chosen_vote)
        };
        let is_outdated = self.outcomes.commit.is_some_and(|commit| self.revision < commit.revision)
            && !self.peers.iter().any(may_differ);
        let has_other_footing = self.commit_record.chosen.is_some() && self.applicable_vote().is_none();
        self.commit_record.is_before(self.revision) || (has_other_footing && !is_outdated)
    }

    /// Whether old bundles have joined two trees that held different sessions. No site then shows where they meet.
    pub(super) fn may_join_two_sessions(&self) -> bool {
        let (newest, rival) = self.named_commits();
        let (older, highest) = (rival.revision.min(newest.revision), self.highest_revision(None));
        // A later change elsewhere raises the highest revision again. But this bus's disk may show what has been undone.
        let is_undone = self.revision < self.commit_record.revision && self.commit_record.revision <= older;
        // Or lines that no change has made lead to voters of two trees that existed side by side.
        let is_in_both =
            newest.is_own && rival.is_own && newest.revision == rival.revision && older < highest;
        // Or a bus that still has the older commit has been away, and no change is late enough to have brought it back.
        let is_back = rival.is_parted
            && rival.tree.has_buses_of(self.view)
            && highest <= rival.revision.max(newest.revision);
        rival.session != newest.session && (older > highest || is_undone || is_in_both || is_back)
    }

    /// Whether the answers tell of a newer commit than this bus has, of whatever tree, or of a bundle that has been put back
    /// since. Buses may then have been away, and no site shows it.
    fn is_past_commit(&self) -> bool {
        let highest = self.highest_revision(None);
        self.outcomes.commit.is_some_and(|commit| self.peak > (commit.session, commit.revision.max(highest)))
    }

    /// Whether a former incarnation may have applied this commit, or a later one.
    fn may_have_acted_on(&self, commit: Commit) -> bool {
        commit.session <= self.switch.doubted().max(self.forgettable())
            || !self.watermark.is_some_and(|watermark| watermark.covers(commit.session))
    }

    /// Whether this bus will apply the newest commit as soon as it and its neighbours have released.
    pub fn can_apply(&self) -> bool {
        let Some(watermark) = self.watermark.filter(|_| self.applicable_vote().is_some()) else {
            return false;
        };
        // A former incarnation may have applied a newer commit that has since been forgotten. Only the tree that made
        // this one can say that it made no other.
        let known =
            if self.commit_record.tree == self.version { self.outcomes } else { self.outcomes.only_commit() };
        let is_newest = watermark.hides_no_commit(&known);
        // Another version of the tree may have made one, though, before this version came back. It may have lacked the
        // survivor, so that its not having voted proves nothing.
        let is_overtaken = self.is_past_commit() && watermark.may_have_voted_in(known.committed());
        // Another tree may have made one too, if the survivor's word has come over a line that is newer than the commit. Old bundles can
        // take a revision back, and must not stop the commits that follow.
        let joined = watermark.joined.min(self.highest_revision(None));
        let may_have_been_away = known.commit.is_some_and(|commit| joined > commit.revision);
        is_newest
            && !self.is_unsupplied
            && !is_overtaken
            && !may_have_been_away
            && self.peers.iter().all(|peer| peer.released <= known.committed())
    }
}
