//! What a restarted bus may have forgotten.
//!
//! An old disk looks just like a current one, so no disk is believed about what did *not* happen. A restarted
//! bus asks each neighbour instead, and one that has restarted too answers only once its other sides have. The
//! answers therefore come from *survivors*: the nearest buses that stayed up.
//!
//! A commit needs a vote of every bus. One survivor that has not voted in a session thus proves that the session
//! has no commit, and that no vote from the restarted bus's former incarnations can still become part of one. The newest
//! session for which there is no such proof is the bus's *watermark*. Above it, the bus has forgotten nothing.
//!
//! If the whole tree has restarted there is no survivor, and any session so far may have been committed. A bus is
//! then ignorant of all sessions before the first whose age it knows, for only that is sure to be new. It neither
//! applies nor reports anything that a commit among them would make wrong, whatever the centre says. If it is given the
//! forecast of such a session, it reports the session as in doubt.
//!
//! Which sessions those are is also told by the *oldest boot*. Each bus stamps its boot with the tree's time, and keeps the
//! earliest stamp from each side. That outlives its bus as the answers do, so the tree has forgotten nothing since then. Like
//! an answer, it is never passed back to the side that it came from.

use crate::Outcomes;
use feederwide_model::{Fingerprint, Session, SessionId, UnixTime};

/// How far a bus has got since its boot. Until it has caught up, it can rule out nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Recovery {
    /// It awaits its neighbours' answers, or the tree's time.
    CatchingUp,
    CaughtUp(Watermark),
    /// The survivors know that the commit on its disk was never made; see `machine::refuted`.
    Refuted,
}

impl Recovery {
    pub fn watermark(self) -> Option<Watermark> {
        if let Self::CaughtUp(watermark) = self { Some(watermark) } else { None }
    }

    pub fn is_caught_up(self) -> bool {
        self.watermark().is_some()
    }

    /// Whether a former incarnation's vote in `session` may count.
    pub fn may_have_voted_in(self, session: SessionId) -> bool {
        self.watermark().is_none_or(|watermark| session <= watermark.voted)
    }

    /// Whether the bus may apply the commit in `known`: neither it nor a neighbour can have applied a newer one. That takes the
    /// release of every bus next to it, so one of those that recalls no such commit rules it out.
    ///
    /// Its tree has this highest `revision` now, and has had this [`peak`](RecoveryReply::peak). The bus's vote in
    /// the commit `is_fresh` if this incarnation has cast it.
    pub fn may_apply<O: Copy + Ord>(
        self,
        known: &Outcomes<O>,
        revision: u64,
        peak: (SessionId, u64),
        is_fresh: bool,
    ) -> bool {
        let Some((watermark, commit)) = self.watermark().zip(known.commit) else { return false };
        let is_newest =
            self.covers_all_after(commit.session) && known.commit_is_newest_up_to(watermark.unwitnessed);
        // Another version of the tree may have made one before old bundles brought this version back. It may have lacked the
        // survivor, so that its not having voted proves nothing.
        let is_overtaken =
            peak > (commit.session, commit.revision.max(revision)) && self.may_have_voted_in(commit.session);
        // Another tree may have made one too, if the survivor's word has come over a line that is newer than the commit. Old
        // bundles can take a revision back, and must not stop the commits that follow, even if it then returns.
        let may_have_been_away = !is_fresh && watermark.joined.min(revision) > commit.revision;
        is_newest && !is_overtaken && !may_have_been_away
    }

    /// Whether the bus has a survivor's word, or has since learnt the age of a session.
    pub fn has_survivor(self) -> bool {
        self.covers(SessionId::MAX)
    }

    /// Whether `session` is newer than the last restart of the whole tree.
    pub fn covers(self, session: SessionId) -> bool {
        self.unknown_up_to().is_some_and(|unknown_up_to| session > unknown_up_to)
    }

    /// Whether all the sessions after this one are.
    pub fn covers_all_after(self, session: SessionId) -> bool {
        self.unknown_up_to().is_some_and(|unknown_up_to| unknown_up_to <= session)
    }

    /// Whether no former incarnation can have heard of a decision in `session`.
    pub fn recalls(self, session: SessionId) -> bool {
        self.covers(session) && !self.may_have_voted_in(session)
    }

    fn unknown_up_to(self) -> Option<SessionId> {
        self.watermark()?.unknown_up_to
    }
}

/// One side's answer to a bus that is catching up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecoveryReply {
    /// The newest session in which this side has voted, or has had a vote from the asking bus, or cannot rule that out.
    pub voted: SessionId,
    /// The highest [revision](crate::Boot::revision) on the way that `voted` has come. Before that change, the asking bus may
    /// have been in another tree than the survivor, and applied sessions that it knows nothing of.
    pub joined: u64,
    /// A bus whose own word is part of `voted`.
    pub informant: Option<Informant>,
    /// A tree that the sender has seen since its boot. The asking bus was its neighbour then too, and so one of that tree.
    pub shared_tree: Option<Fingerprint>,
    /// The newest in which it knows of a vote.
    pub seen_vote: SessionId,
    /// The newest session whose fate the survivor cannot know. With no survivor, `voted` is only what the disks say.
    pub unknown_up_to: Option<SessionId>,
    /// The sender's own watermark if it has caught up, or any earlier session that it has [inherited](crate::Agreement::inherit).
    pub watermark: Option<SessionId>,
    /// The newest session that the sender may have applied with no survivor next to it hearing of the commit, if it can tell.
    pub unwitnessed: Option<SessionId>,
    /// For a receiver in the same shard: the highest watermark among the buses just outside that.
    pub border: SessionId,
    /// If either rests on a bus that has found no survivor: the tree in which that bus looked for one.
    pub searched: Option<Fingerprint>,
    /// The newest commit that the asking bus is known to have released for.
    pub released: SessionId,
    /// The same for all the buses on its side, which may have restarted with it, and the tree that made that commit.
    pub side_released: (SessionId, Fingerprint),
    /// The commits that the sender has or has been told of. They may come later or never, since a bus takes only those of
    /// a tree that it has belonged to.
    pub commits: KnownCommits,
    /// The newest commit again, and the highest revision that the tree has been seen to have since. Only an old bundle can lower that again.
    pub peak: (SessionId, u64),
}

/// A bus that has caught up. Its word rules out a commit only in a tree that it belongs to, and in a session from after its boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Informant {
    /// The latest that it can have booted.
    pub booted: UnixTime,
    /// A tree that it has been in.
    pub tree: Fingerprint,
}

/// What an answer says of commits, which may be those of other trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct KnownCommits {
    /// The newest, and the tree that made it.
    pub newest: (SessionId, Fingerprint),
    /// The highest [revision](crate::Commit::revision) of any.
    pub revision: u64,
}

impl KnownCommits {
    pub(crate) fn and(self, other: Self) -> Self {
        Self { newest: self.newest.max(other.newest), revision: self.revision.max(other.revision) }
    }
}

impl RecoveryReply {
    /// The same without what it claims to recall, if that comes from a search of some other `tree`, which may have
    /// been only a part of this one.
    pub(crate) fn within(self, tree: Fingerprint) -> Self {
        if self.searched.is_none_or(|searched| searched == tree) {
            return self;
        }
        Self { watermark: None, unwitnessed: None, border: SessionId::MAX, ..self }
    }

    /// What a bus that is catching up can say, from the votes on its own disk and from its `other` sides.
    pub(crate) fn relayed(saved_vote: SessionId, other: impl Iterator<Item = Self> + Clone) -> Self {
        let survivors = other.clone().filter(|reply| reply.unknown_up_to.is_some());
        let from_survivor = survivors.min_by_key(|reply| (reply.voted, reply.joined));
        let highest = other.clone().map(|reply| reply.joined).max().unwrap_or_default();
        let seen_vote = other.clone().map(|reply| reply.seen_vote).fold(saved_vote, SessionId::max);
        let unwitnessed = other.clone().filter_map(|reply| reply.unknown_up_to.and(reply.watermark)).min();
        let oldest = other.clone().filter_map(|reply| reply.informant).min();
        let by_all = other.map(|reply| reply.voted).fold(saved_vote, SessionId::max);
        let (voted, joined, unknown_up_to) = from_survivor
            .map_or((by_all, highest, None), |reply| (reply.voted, reply.joined, reply.unknown_up_to));
        // A session that is older than that survivor is covered only by some other bus's boot, so every word on it counts.
        let voted = voted.max(by_all.min(unknown_up_to.unwrap_or_default()));
        Self {
            voted,
            joined,
            informant: from_survivor.map_or(oldest, |reply| reply.informant),
            seen_vote,
            unknown_up_to,
            watermark: None,
            unwitnessed,
            border: SessionId::MAX,
            ..Self::default()
        }
    }
}

/// What a bus that has caught up may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Watermark {
    /// The newest session in which, by the answers, a former incarnation's vote may count.
    voted: SessionId,
    /// See [`RecoveryReply::joined`].
    joined: u64,
    informant: Option<Informant>,
    seen_vote: SessionId,
    forgettable: SessionId,
    /// The newest session that this bus or a neighbour may have applied, with no bus next to it recalling the commit.
    unwitnessed: SessionId,
    /// See [`RecoveryReply::border`].
    border: SessionId,
    /// The newest session that the answers cannot speak for; `None` for all.
    unknown_up_to: Option<SessionId>,
}

impl Watermark {
    /// From the votes on the bus's own disk, and every neighbour's answer.
    ///
    /// After a change of the network the answers may rule out no session. But no former incarnation has voted in one that
    /// was issued after the bus `booted`, unless a vote gives the lie to the clocks.
    pub fn new(
        saved_vote: SessionId,
        replies: &[RecoveryReply],
        border: SessionId,
        booted: UnixTime,
    ) -> Self {
        let RecoveryReply { voted, joined, informant, seen_vote, unknown_up_to, unwitnessed, .. } =
            RecoveryReply::relayed(saved_vote, replies.iter().copied());
        let voted = voted.min(seen_vote.max(SessionId::new(booted, Session(0))));
        let unrecalled =
            replies.iter().map(|reply| reply.watermark.unwrap_or(voted)).max().unwrap_or_default();
        let nearby = replies.iter().map(|reply| reply.unwitnessed).chain([unwitnessed]);
        let unwitnessed = nearby.map(|session| session.unwrap_or(voted)).fold(SessionId(0), SessionId::max);
        Self {
            voted,
            joined,
            informant,
            seen_vote,
            forgettable: unrecalled.min(voted),
            unwitnessed: unwitnessed.min(unrecalled).min(voted),
            border: border.min(voted),
            unknown_up_to,
        }
    }

    /// The newest session in which a former incarnation's vote may count.
    pub fn voted(self) -> SessionId {
        self.voted
    }

    /// Notes that the age of `session` is known, so that it began after some bus's boot.
    pub fn anchor(&mut self, session: SessionId) {
        self.unknown_up_to.get_or_insert(SessionId(session.0.saturating_sub(1)));
    }

    /// Notes that the tree has got other buses during `session`, with this `revision`. A survivor may now join, and tell an age or an older boot. It
    /// has not said whether this bus voted in the sessions that the answers cannot speak for, and the disks prove nothing.
    pub fn note_change(&mut self, session: SessionId, revision: u64) {
        let unknown = self.unknown_up_to.unwrap_or(session);
        self.voted = self.voted.max(unknown);
        // Nor was it near enough to have heard of a commit.
        (self.forgettable, self.border) = (self.forgettable.max(unknown), self.border.max(unknown));
        if self.unknown_up_to.is_none() {
            self.unwitnessed = self.unwitnessed.max(session);
            self.joined = self.joined.max(revision);
        }
    }

    /// The newest session whose commit a former incarnation may have acted on with no neighbour recalling it.
    ///
    /// No bus acts on a commit that no neighbour has heard, not even the centre. Each neighbour recalls all that
    /// it heard of sessions above its own watermark, and has by now passed that on.
    pub fn forgettable(self) -> SessionId {
        self.forgettable
    }

    /// The same at a centre whose decisions become commits only outside its shard. Whatever has become of the buses
    /// inside, those just outside recall every decision that they took in a session above their own watermarks.
    pub fn forgettable_beyond_shard(self) -> SessionId {
        self.forgettable.min(self.border)
    }

    /// The answer to a neighbour, from a bus whose own newest vote, or that neighbour's, was in `voted`.
    pub fn reply(self, voted: SessionId) -> RecoveryReply {
        let unknown = self.unknown_up_to.unwrap_or_default();
        RecoveryReply {
            voted: self.voted.max(voted),
            joined: self.joined,
            informant: self.informant,
            seen_vote: self.seen_vote.max(voted),
            unknown_up_to: self.unknown_up_to,
            watermark: Some(self.voted.max(unknown)),
            unwitnessed: Some(self.unwitnessed.max(unknown)),
            border: self.border.max(unknown),
            ..RecoveryReply::default()
        }
    }
}
