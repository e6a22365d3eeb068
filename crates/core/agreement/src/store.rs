//! What a bus keeps on its disk: one commit record, and the votes of one session.

use crate::{Commit, Failure, Vote};
use feederwide_model::{Fingerprint, SessionId};

/// The number of disk slots used. The commit record is in slot 0, and each session's votes fill the rest from 1 up.
pub const SLOTS: u16 = 256;

/// The contents of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Record<S, V, O> {
    /// The outcomes that this bus has acted on.
    Commit(CommitRecord<S, V, O>),
    /// A vote, saved before anyone is told of it.
    Vote(Vote<S, V>),
}

impl<S, V, O> Record<S, V, O> {
    /// Drops a vote's summary, which is most of its size and is not needed for applying it.
    pub fn drop_summary(&mut self) {
        let vote = match self {
            Self::Commit(record) => record.chosen.as_mut(),
            Self::Vote(vote) => Some(vote),
        };
        vote.into_iter().for_each(|vote| vote.summary = None);
    }

    pub(crate) fn slot(&self) -> u16 {
        match self {
            Self::Commit(_) => 0,
            Self::Vote(vote) => vote.slot,
        }
    }
}

/// The outcomes that a bus has acted on. All of it stays true, however old the disk is that it is read from.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CommitRecord<S, V, O> {
    /// The newest commit.
    pub commit: Option<Commit>,
    /// The tree that made it. Before the first commit, the one that the bus was last in.
    pub tree: Option<Fingerprint>,
    /// This bus's vote in that commit, if it knows which and still has it.
    pub chosen: Option<Vote<S, V>>,
    /// All the earlier orders that its devices can still be following, if it knew. A release for that commit leaves none.
    pub earlier: Option<Vec<V>>,
    /// If it did not, those that it [presumed](crate::Agreement::presumably_holds).
    pub presumed: Option<Vec<V>>,
    /// The newest session that this bus and its neighbours have made way for. It is saved before the devices get it.
    pub applied: SessionId,
    /// The [revision](crate::Boot::revision) of its site at the time.
    pub revision: u64,
    /// The newest failure that this bus has reported.
    pub failure: Option<Failure<O>>,
}

impl<S, V, O> CommitRecord<S, V, O> {
    /// Whether a site of this `revision` has been altered since the bus last made way for the newest commit. It may look as it
    /// did then, and yet have been in another tree meanwhile.
    pub(crate) fn is_before(&self, revision: u64) -> bool {
        revision > self.revision.max(self.commit.map_or(0, |commit| commit.revision))
    }
}

impl<S, V, O> Default for CommitRecord<S, V, O> {
    fn default() -> Self {
        Self {
            commit: None,
            tree: None,
            chosen: None,
            earlier: None,
            presumed: None,
            applied: SessionId(0),
            revision: 0,
            failure: None,
        }
    }
}
