//! Which tree a bus is in, and which it has been in.
//!
//! A change of the network can move a bus to another tree, and the word of one tree proves nothing about another's
//! sessions. A bus that has restarted may have forgotten such a move, so it keeps apart what its disk says, what it has seen
//! since, and what its neighbours have told it.

use crate::{KnownCommits, RecoveryReply};
use feederwide_model::{Fingerprint, SessionId};
use std::collections::BTreeSet;

/// Neighbours differ only while a change is under way.
const SHARED_TREES_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Membership {
    /// The tree as the bus sees it: the sum of its own site and of every side that it has heard.
    pub view: Fingerprint,
    /// The version of the tree that its newest session belongs to; see `machine::version`.
    pub version: Option<Fingerprint>,
    /// Of its own site; see [`Boot::revision`](crate::Boot::revision).
    pub revision: u64,
    pub disk: Saved,
    /// The tree that it saw as it caught up.
    pub first_view: Option<Fingerprint>,
    /// The last version that it has seen around it since the boot.
    pub seen_version: Option<Fingerprint>,
    /// If its disk had no vote: the tree that it saw when it first had a survivor's word, or the age of a session.
    pub home: Option<Fingerprint>,
    /// The trees that its neighbours have seen it in.
    pub shared_trees: BTreeSet<Fingerprint>,
    /// Those in its neighbours' answers.
    pub commits: KnownCommits,
    /// See [`RecoveryReply::peak`].
    pub peak: (SessionId, u64),
    /// Whether its host ran it with an earlier revision until the boot.
    pub has_seen_change: bool,
    /// Whether a forecast from after the boot has named the tree that it saw.
    pub is_in_service: bool,
}

/// What the disk said at the boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Saved {
    /// A tree that the bus has been in.
    pub tree: Option<Fingerprint>,
    /// Without a vote, any tree that it names may be a neighbour's.
    pub has_vote: bool,
    /// Whether it named any tree, so that a former incarnation may have put a forecast on record.
    pub names_a_tree: bool,
    /// The newest commit that it had.
    pub committed: SessionId,
}

impl Membership {
    /// The view, once the bus has caught up and so heard every side.
    pub fn whole_view(&self) -> Option<Fingerprint> {
        self.first_view.and(Some(self.view))
    }

    /// Whether the tree is still the version that the newest session belongs to.
    pub fn sees_its_version(&self) -> bool {
        self.version.is_some() && self.version == self.whole_view()
    }

    /// Whether the bus is known to be one of the buses of `tree`.
    pub fn belongs_to(&self, tree: Fingerprint) -> bool {
        let own = [self.whole_view(), self.first_view, self.disk.tree].into_iter().flatten();
        own.chain(self.shared_trees.iter().copied()).any(|own| own.has_buses_of(tree))
    }

    /// The tree for which its word is most likely to be wanted: one that it has seen since the boot, and if it can, one of
    /// those that its forecast has `named`. A change that is under way can make it see others meanwhile.
    pub fn seen_tree(&self, named: &[Fingerprint]) -> Option<Fingerprint> {
        let is_named = |seen: &Fingerprint| named.iter().any(|tree| tree.has_buses_of(*seen));
        self.seen_version.into_iter().chain(self.first_view).find(is_named).or(self.seen_version)
    }

    /// Whether it has been among other buses than now, or its `informant` has.
    pub fn is_regrouped(&self, informant: Option<Fingerprint>) -> bool {
        let mut earlier = [self.disk.tree, self.first_view, informant].into_iter().flatten();
        self.whole_view().is_some_and(|view| earlier.any(|tree| !tree.has_buses_of(view)))
    }

    /// Takes what a neighbour's answer says of trees.
    pub fn hear(&mut self, reply: RecoveryReply) {
        self.commits = self.commits.and(reply.commits);
        if self.shared_trees.len() < SHARED_TREES_MAX {
            self.shared_trees.extend(reply.shared_tree);
        }
        self.peak = self.peak.max(reply.peak);
    }
}
