//! Which version of which tree a bus's votes and outcomes belong to.
//!
//! A change of the network restarts only the controllers whose sites it alters. The others hear of it from their
//! neighbours, and may find the centre somewhere else, or find themselves in another tree. So each height travels with the
//! [`Fingerprint`] of the same side of the link, and every bus adds up its *view*: the fingerprint of the tree as it sees it.
//!
//! 1. A bus takes part in each session on one version. That follows its view until the bus votes or the session is over.
//! 2. It votes, and as the centre decides, only while its view is that version and its forecast names it. It merges only
//!    votes on the same version. So all the voters of a commit saw the same tree with the same centre, and a tree commits
//!    nothing while one of its hosts has an old bundle.
//! 3. "The session has failed" is a fact about one version. A bus ignores it from a neighbour that is on another.
//! 4. A version commits only with the votes of all its buses. So a bus acts on a commit if it has ever belonged to that
//!    version, and on no other. A commit still reaches its voters after a change, but never crosses to the buses of another tree.
//!
//! A bus with an empty disk cannot tell where it has been, and takes the word of the first neighbour that it hears.

use super::Agreement;
use super::sides::Side;
use crate::topology::ENDLESS;
use crate::{Commit, CommitRecord, Outcomes, Payload, Reason, Versions, Vote, VoteRef};
use feederwide_model::{Fingerprint, Port, SessionId};

impl<P: Payload> Agreement<P> {
    /// The fingerprint of the whole tree as this bus sees it, once it has caught up.
    pub fn view(&self) -> Option<Fingerprint> {
        self.membership.whole_view()
    }

    /// Whether the links form a ring somewhere, so that there is no tree to solve for.
    pub fn has_ring(&self) -> bool {
        self.topology.is_endless()
    }

    /// The height and the versions to tell the neighbour on `port`, with this bus's side if that `is_known`.
    ///
    /// Hosts that have missed changes can close a ring, around which heights and sums would grow for ever. A bus that
    /// hears of itself as the landmark has found one (Brent's method), and puts an end to that.
    pub(super) fn shape_for(&self, port: Port, own: &Side<P::Obstacle>, is_known: bool) -> (u16, Versions) {
        let sideless =
            Versions { session: self.membership.version, commit: self.last_tree(), ..Versions::default() };
        let height = self.topology.height_from(port);
        let beyond = self.topology.tallest_besides(port).map(|port| self.peers[port].versions.landmark);
        if !is_known || height == ENDLESS || beyond == Some(self.bus) {
            return (ENDLESS, sideless);
        }
        let landmark = beyond.filter(|_| !height.is_power_of_two()).unwrap_or(self.bus);
        let side = self.membership.view.minus(self.peers[port].versions.side);
        let Side { revision, oldest_boot, first_fresh, .. } = *own;
        (height, Versions { side, landmark, revision, oldest_boot, first_fresh, ..sideless })
    }

    /// Of this bus, and of those beyond each port.
    pub(super) fn highest_revision(&self) -> u64 {
        self.peers.iter().map(|peer| peer.versions.revision).fold(self.membership.revision, u64::max)
    }

    /// Whether the tree is still the one that made the newest commit.
    pub(super) fn sees_tree_of_commit(&self) -> bool {
        self.is_caught_up()
            && self.commit_record.commit.and(self.commit_record.tree) == Some(self.membership.view)
    }

    /// What rule 2 has against a vote in the current session.
    pub(super) fn version_blocker(&self) -> Option<Reason<P::Obstacle>> {
        let is_named =
            self.membership.version.is_some_and(|version| self.forecasts.name(self.session, version));
        if !self.is_caught_up() || self.forecasts.solving() < self.session {
            None
        } else if !is_named {
            Some(Reason::OtherNetwork(self.bus))
        } else {
            (!self.membership.sees_its_version()).then_some(Reason::NetworkChanged(self.bus))
        }
    }

    /// This bus's vote in the newest commit, unless its site has changed since.
    pub(super) fn applicable_vote(&self) -> Option<&Vote<P::Summary, P::Setpoints>> {
        self.commit_record.chosen.as_ref().filter(|vote| vote.footing == self.votes.footing())
    }

    /// The tree of the newest commit, and before the first, that of the newest vote.
    pub(super) fn last_tree(&self) -> Option<Fingerprint> {
        let committed = self.commit_record.commit.and(self.commit_record.tree);
        committed.or(self.votes.latest().map(|vote| vote.tree))
    }

    /// Before its first commit: the tree that the bus last saw for itself, if its version has the same buses.
    pub(super) fn saved_view(&self) -> Option<Fingerprint> {
        let CommitRecord { commit, tree, .. } = self.commit_record;
        tree.filter(|&tree| {
            commit.is_none() && self.membership.version.is_some_and(|version| version.has_buses_of(tree))
        })
    }

    /// Whether a neighbour's last commit or vote was among other buses than this bus's.
    pub(super) fn is_moved(&self) -> bool {
        let mut theirs = self.peers.iter().filter_map(|peer| peer.versions.commit);
        self.last_tree().is_some_and(|own| theirs.any(|theirs| !own.has_buses_of(theirs)))
    }

    /// Whether a neighbour was in this bus's tree then, as far as either knows.
    pub(super) fn shares_past_with(&self, theirs: Versions) -> bool {
        let (own, theirs) = (self.last_tree().or(self.membership.version), theirs.commit.or(theirs.session));
        own.zip(theirs).is_none_or(|(own, theirs)| own == theirs)
    }

    /// Follows rule 1, and looks again at the outcomes that have been set aside.
    pub(super) fn settle_version(&mut self) {
        self.reconsider_foreign_outcomes();
        if self.is_caught_up() && !self.membership.sees_its_version() && self.may_follow_view() {
            self.set_version(self.membership.view);
            self.reconsider_foreign_outcomes();
        }
        if self.membership.sees_its_version() {
            self.membership.seen_version = self.membership.version;
        }
        // Or a bus that has never voted would look wiped once it is moved.
        let CommitRecord { commit, tree, .. } = self.commit_record;
        if commit.is_none() && tree != self.membership.version && self.membership.sees_its_version() {
            (self.commit_record.tree, self.commit_record_unsaved) = (self.membership.version, true);
        }
    }

    fn may_follow_view(&self) -> bool {
        let Some(version) = self.membership.version else { return true };
        let is_named = |tree| self.forecasts.name(self.session, tree);
        // A vote that a former incarnation may have cast was on a tree that the forecast names.
        let is_free = !self.recovery.may_have_voted_in(self.session) && !is_named(version);
        self.votes.session() < self.session
            && !self.is_session_over()
            && (is_named(self.membership.view) || is_free)
    }

    fn set_version(&mut self, version: Fingerprint) {
        if self.membership.version.replace(version).is_some_and(|former| former != version) {
            // The tree may change back, and its centre would then close a forgotten session as failed.
            self.outcomes = Outcomes { forgotten: self.outcomes.forgotten, ..self.outcomes.only_commit() };
        }
        self.on_setpoints_changed();
    }

    fn reconsider_foreign_outcomes(&mut self) {
        for port in 0..self.peers.len() {
            if let Some((outcomes, chosen)) = self.peers[port].foreign.take() {
                self.hear_outcomes(port, outcomes, chosen);
            }
        }
    }

    /// Takes what rules 3 and 4 allow of a neighbour's outcomes, and sets the rest aside.
    pub(super) fn hear_outcomes(
        &mut self,
        port: Port,
        theirs: Outcomes<P::Obstacle>,
        chosen: Option<VoteRef>,
    ) {
        let versions = self.peers[port].versions;
        let is_blank = self.membership.version.is_none();
        if let Some(version) = versions.session.filter(|_| is_blank) {
            self.set_version(version);
        }
        // Before its first commit, a bus that knows where it has been may have its version only from a neighbour.
        let is_new = self.commit_record.commit.is_none() && self.commit_record.tree.is_some();
        let version = self.membership.version.filter(|_| !is_new);
        let own = [version, self.view(), self.commit_record.tree, self.votes.latest().map(|vote| vote.tree)];
        if let Some((commit, tree)) = theirs.commit.zip(versions.commit)
            && ((is_blank && !is_new) || own.contains(&Some(tree)))
        {
            self.add_commit(commit, tree, chosen);
        }
        // A commit of another tree hides those that the neighbour had before, of which this bus may have missed one.
        if theirs.committed() > self.outcomes.committed() && versions.commit != self.membership.version {
            let forgotten = SessionId(theirs.committed().0 - 1);
            self.add_outcomes(&Outcomes { forgotten, ..Outcomes::default() }, None);
        }
        // "Closed" means failed only above their commit. So it must wait while a commit of this same version does.
        let lacks_commit =
            theirs.committed() > self.outcomes.committed() && versions.commit == self.membership.version;
        if versions.session == self.membership.version && !lacks_commit {
            self.add_outcomes(&Outcomes { commit: None, ..theirs }, None);
        }
        let is_left =
            versions.session != self.membership.version || theirs.committed() > self.outcomes.committed();
        self.peers[port].foreign = (is_left && versions.session.is_some()).then_some((theirs, chosen));
    }

    /// Takes a commit of a `tree` that this bus has belonged to, in which it has this `chosen` vote.
    pub(super) fn add_commit(&mut self, commit: Commit, tree: Fingerprint, chosen: Option<VoteRef>) {
        if commit.session > self.outcomes.committed() {
            self.keep_unreleased(commit.session);
            self.commit_record.tree = Some(tree);
            if commit.session == self.session && self.membership.version != Some(tree) {
                self.set_version(tree);
            }
        }
        self.add_outcomes(&Outcomes { commit: Some(commit), ..Outcomes::default() }, chosen);
    }
}
