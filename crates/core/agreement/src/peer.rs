//! What a bus remembers of one neighbour.

use crate::timing::{PathDelay, Start};
use crate::{
    BootStamp, Link, Message, OfferedVote, Outcomes, Payload, Reason, RecoveryReply, Refusal, Stance,
    Subtree, Verdict, Versions, VoteRef,
};
use feederwide_model::{BusId, Fingerprint, SessionId};

/// One neighbour. Most of what it said outlives its restarts, so its vote keeps standing while it is down.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Peer<P: Payload> {
    pub bus: BusId,
    pub link: Link,
    /// Whether it is in this bus's shard, and so always runs on the same machine.
    pub is_in_shard: bool,
    /// Whether it has caught up in its current incarnation.
    pub caught_up: bool,
    /// The newest session in which it was seen to be catching up.
    pub restarted_in: SessionId,
    pub subtree: Option<Subtree>,
    /// Its `side`, `landmark` and `revision` are those that came with the `subtree`.
    pub versions: Versions,
    /// Its outcomes and the vote that they choose, as long as some belong to another tree than this bus's.
    pub foreign: Option<(Outcomes<P::Obstacle>, Option<VoteRef>)>,
    /// Its answer, kept only while this bus is catching up.
    pub recovery_reply: Option<RecoveryReply>,
    /// The earliest that it has told of, since its side last changed.
    pub oldest_boot: Option<BootStamp>,
    /// The newest session it has spoken of.
    pub session: SessionId,
    /// The newest session in which it has sent an offered vote.
    pub voted: SessionId,
    pub released: SessionId,
    /// The newest commit that every bus on its side is known to have released for, and the tree that made it.
    pub side_released: (SessionId, Fingerprint),
    /// The newest commit that it has, of whatever tree.
    pub committed: SessionId,
    /// Whether it can apply the commit, and has yet to hear of this bus's release.
    pub awaits_release: bool,
    pub is_lingering: bool,
    pub stake: u16,
    /// That of its offered vote.
    pub stance: Stance,
    pub blocker: Option<Reason<P::Obstacle>>,
    /// Its vote in this bus's current session.
    pub offered_vote: Option<OfferedVote<P::Summary>>,
    /// What its current incarnation says of a decision.
    pub verdict: Option<Verdict>,
    /// The last decision that it proposed and this bus refused.
    pub refused: Option<Refusal>,
    /// When this bus's current session began, by its account.
    pub start: Option<Start>,
    pub path_delay: PathDelay,
    /// What this bus is telling it.
    pub told: Message<P::Summary, P::Obstacle>,
}

impl<P: Payload> Peer<P> {
    pub fn new(bus: BusId, is_in_shard: bool) -> Self {
        Self {
            bus,
            link: Link::default(),
            is_in_shard,
            caught_up: false,
            restarted_in: SessionId(0),
            subtree: None,
            versions: Versions::default(),
            foreign: None,
            recovery_reply: None,
            oldest_boot: None,
            session: SessionId(0),
            voted: SessionId(0),
            released: SessionId(0),
            side_released: Default::default(),
            committed: SessionId(0),
            awaits_release: false,
            is_lingering: false,
            stake: 0,
            stance: Stance::Active,
            blocker: None,
            offered_vote: None,
            verdict: None,
            refused: None,
            start: None,
            path_delay: PathDelay::default(),
            told: Message::default(),
        }
    }

    /// Notes whether it has `caught_up`, during `session`.
    pub fn note_incarnation(&mut self, caught_up: bool, session: SessionId) {
        self.caught_up = caught_up;
        if !caught_up {
            self.restarted_in = session;
        }
    }

    /// A survivor's answer stays true when the survivor restarts, and its next incarnation may know less.
    pub fn hear_recovery_reply(&mut self, newer: Option<RecoveryReply>) {
        let answers = [self.recovery_reply, newer].into_iter().flatten();
        self.recovery_reply = answers.max_by_key(|answer| answer.unknown_up_to.is_some());
    }

    /// Whether there is a bus of another shard on its side.
    pub fn leads_to_border(&self) -> bool {
        !self.is_in_shard || self.subtree.is_some_and(|subtree| subtree.has_border)
    }

    /// By its answer, the highest watermark among the first buses on its side that are in another shard.
    pub fn border_watermark(&self) -> SessionId {
        let watermark =
            |reply: RecoveryReply| if self.is_in_shard { Some(reply.border) } else { reply.watermark };
        self.recovery_reply.and_then(watermark).unwrap_or(SessionId::MAX)
    }

    pub fn awaits_release_for(&self, commit: SessionId) -> bool {
        self.awaits_release && self.committed == commit
    }

    /// Whether, when last heard, it was up to date and knew of `session`.
    pub fn has_joined(&self, session: SessionId) -> bool {
        self.caught_up && self.session == session
    }

    /// What is known to be wrong at or beyond this neighbour.
    pub fn known_blocker(&self) -> Option<Reason<P::Obstacle>> {
        if self.link.silent { Some(Reason::Silent(self.bus)) } else { self.blocker }
    }

    /// A bus at or beyond this neighbour that has fallen silent.
    pub fn silence(&self) -> Option<Reason<P::Obstacle>> {
        self.known_blocker().filter(Reason::is_silence)
    }

    pub fn begin_session(&mut self) {
        self.offered_vote = None;
        self.start = None;
        self.blocker = self.blocker.filter(Reason::is_silence);
    }
}
