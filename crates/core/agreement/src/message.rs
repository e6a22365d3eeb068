//! All that one bus has to say to a neighbour.

use crate::{BootStamp, Commit, Outcomes, Reason, RecoveryReply, Stance, Subtree, VoteRef};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, Fingerprint, SessionId, UnixTime};

/// The state of one direction of a link. Its size is bounded, and it supersedes every earlier one.
///
/// Only the offered vote is large, and only inward messages of an open session have one. A commit is therefore small.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Message<S, O> {
    /// Whether the sender has caught up since its boot. If not, it is asking for a recovery reply.
    pub caught_up: bool,
    /// The shape of the sender's side of the link, once its other neighbours have answered.
    pub subtree: Option<Subtree>,
    /// What the sender's side can tell a receiver that is catching up.
    pub recovery_reply: Option<RecoveryReply>,
    /// The newest session the sender has heard of.
    pub session: SessionId,
    /// Whether the sender knows when it began. Learning that is news, since a restarted receiver may need it.
    pub dated: bool,
    /// How often the session has been [refined](crate::Agreement::refine), as far as the sender knows.
    pub refinements: u8,
    /// Which trees it speaks of. That seldom changes, so the link's encoding is left to send it only when it does.
    pub versions: Versions,
    /// How sessions ended.
    pub outcomes: Outcomes<O>,
    /// Outward: which of the receiver's votes is part of the commit in `outcomes`.
    pub chosen: Option<VoteRef>,
    /// Near the centre: its decision, until that is a commit.
    pub verdict: Option<Verdict>,
    /// The sender's devices follow no session older than this, and never will again.
    pub released: SessionId,
    /// Whether every bus on the sender's side has released for the commit in `outcomes`, and sees the tree that made it.
    pub is_side_released: bool,
    /// Whether the sender can apply that commit, and has yet to hear that the receiver has released for it.
    pub awaits_release: bool,
    /// Whether a device of the sender is out of reach, and may keep an older setpoint for long.
    pub is_lingering: bool,
    /// If the sender puts off its release for that commit until it has the receiver's: how much that spares its devices.
    pub stake: u16,
    /// That of the offered vote.
    pub stance: Stance,
    /// Inward: what holds up the vote. Both ways: a bus that has fallen silent.
    pub blocker: Option<Reason<O>>,
    /// Inward: the sender's latest vote in `session`. A sender that has caught up and sends none withdraws it.
    pub offered_vote: Option<OfferedVote<S>>,
}

/// The part of a [`Message`] that changes only when the network does, or the whole tree restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Versions {
    /// With a `subtree`: of the sender's side of the link.
    pub side: Fingerprint,
    /// Likewise: the bus on that side's longest path whose height is the greatest power of two. It shows up rings.
    pub landmark: BusId,
    /// Likewise: the highest [revision](crate::Boot::revision) on that side.
    pub revision: u64,
    /// Likewise, once every bus on that side has stamped its boot: the earliest stamp that the sender has had from there.
    pub oldest_boot: Option<BootStamp>,
    /// Likewise: the time of issue of the first forecast that a bus on that side has found newer than its boot.
    pub first_fresh: Option<UnixTime>,
    /// Of the tree that the offered vote is for, and whose failures and closed sessions the outcomes tell of.
    pub session: Option<Fingerprint>,
    /// Of the tree that made the commit in the outcomes. Without one, of the tree that the sender last voted on.
    pub commit: Option<Fingerprint>,
}

/// What a bus says of a decision that is not a commit yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// Outward: the centre has decided this.
    Proposed(Proposal),
    /// Inward: no bus on the sender's side has this decision as a commit, or will take it.
    Refused(Refusal),
}

/// The answer to a proposal that has come too late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Refusal {
    /// The commit that it would have been.
    pub commit: Commit,
    /// Whether no former incarnation can have taken it either.
    pub is_sure: bool,
}

/// The centre's decision, on its way to another machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Proposal {
    /// The commit that it would be.
    pub commit: Commit,
    /// The tree that it is for.
    pub tree: Fingerprint,
    /// Which of the receiver's votes is part of it.
    pub chosen: Option<VoteRef>,
    /// The centre's machine, unless the tree has no other.
    pub machine: Option<MachineId>,
    /// Whether the receiver is in the centre's shard, and the tree reaches beyond that. It must then only pass this on.
    pub is_for_relay: bool,
}

/// Names a machine. All its buses use the same clocks.
pub type MachineId = [u8; 4];

/// A durable vote, as the next bus inward sees it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OfferedVote<S> {
    /// The vote.
    pub vote: VoteRef,
    /// What it says about the sender and all behind it.
    pub summary: S,
}

impl<S, O: Copy + Ord> Message<S, O> {
    /// Whether it speaks of no session much later than the sender's own, which is all that is held against the clocks.
    /// An honest sender gets no further ahead than a namesake that it has not followed, or its neighbour's.
    pub fn is_coherent(&self) -> bool {
        let RecoveryReply {
            voted,
            seen_vote,
            unknown_up_to,
            watermark,
            unwitnessed,
            released,
            side_released,
            commits,
            peak,
            ..
        } = self.recovery_reply.unwrap_or_default();
        let decided = self.verdict.map(|verdict| match verdict {
            Verdict::Proposed(Proposal { commit, .. }) | Verdict::Refused(Refusal { commit, .. }) => {
                commit.session
            }
        });
        [
            self.outcomes.newest(),
            self.outcomes.forgotten,
            self.released,
            voted,
            seen_vote,
            released,
            side_released.0,
            commits.newest.0,
            peak.0,
        ]
        .into_iter()
        .chain([unknown_up_to, watermark, unwitnessed, decided].into_iter().flatten())
        .all(|session| session.issued() - self.session.issued() <= 2 * DEADLINE)
    }
}

impl<S, O> Default for Message<S, O> {
    fn default() -> Self {
        Self {
            caught_up: false,
            subtree: None,
            recovery_reply: None,
            session: SessionId(0),
            dated: false,
            refinements: 0,
            versions: Versions::default(),
            outcomes: Outcomes::default(),
            chosen: None,
            verdict: None,
            released: SessionId(0),
            is_side_released: false,
            awaits_release: false,
            is_lingering: false,
            stake: 0,
            stance: Stance::Active,
            blocker: None,
            offered_vote: None,
        }
    }
}
