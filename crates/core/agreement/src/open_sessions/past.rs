//! The evidence on which a bus reports a session that may be older than its boot.

use crate::calendar::Calendar;
use crate::membership::Membership;
use crate::recovery::Recovery;
use crate::timing::Start;
use crate::{Commit, Informant, Reason, RecoveryReply};
use feederwide_model::{Fingerprint, Instant, SessionId, UnixTime};

/// All that a bus's reports depend on, besides the sessions themselves.
#[derive(Clone, Copy)]
pub(crate) struct Known<'a, O> {
    pub past: &'a Past<'a>,
    pub calendar: Calendar,
    /// The newest session that the bus has heard of.
    pub current: SessionId,
    /// The newest committed session.
    pub committed: SessionId,
    /// That, or a newer one that the bus has reported as failed.
    pub answered: SessionId,
    /// The newest session with a vote from before the boot, unless it is proved that none of this bus can count in that.
    pub open_vote: Option<SessionId>,
    pub blocker: Option<Reason<O>>,
}

/// What a bus and its neighbours know of the time before its boot.
pub(crate) struct Past<'a> {
    pub recovery: Recovery,
    pub membership: &'a Membership,
    /// What the answers so far add up to. It is that of the watermark once there is one.
    pub answers: RecoveryReply,
    /// A tree whose centre it was, and the session above which no neighbour has taken a decision of its former incarnations.
    /// That holds only for sessions from after the informant's boot.
    pub undecided: Option<(Informant, SessionId)>,
    /// When this incarnation began.
    pub booted_at: Start,
    /// The earliest that it has heard of.
    pub oldest_boot: Option<UnixTime>,
    /// The same as it was stamped, whatever the clocks have done since.
    pub oldest_stamp: Option<UnixTime>,
    /// Whether it has heard of every boot in its tree.
    pub has_every_boot: bool,
    /// The highest revision in its tree.
    pub revision: u64,
    /// The newest commit that it has.
    pub commit: Option<Commit>,
    /// That session and the tree that committed it, if the bus has its own vote in it.
    pub own_commit: Option<(SessionId, Fingerprint)>,
    /// Before its first commit: the last tree that it or a former incarnation saw, unless its neighbours are of another.
    pub saved_view: Option<Fingerprint>,
    /// The tree of the newest commit or vote that it or a neighbour knows of.
    pub last_tree: Option<Fingerprint>,
    /// Whether a neighbour has last voted or committed with other buses than it has.
    pub is_moved: bool,
    /// If a second copy of this bus may be running: the time until which none has.
    pub sole: Option<Instant>,
}

impl Past<'_> {
    /// Whether some site in its tree has ever been changed.
    pub fn is_revised(&self) -> bool {
        self.revision > 0
    }

    /// A tree that the bus is known to have been in before that got to `session`.
    pub fn tree_before(&self, session: SessionId) -> Option<Fingerprint> {
        // With a blank disk, its vote in that commit is from after the boot.
        let since_boot =
            self.own_commit.filter(|&(older, _)| !self.membership.disk.has_vote && older < session);
        self.saved_view.or(since_boot.map(|(_, tree)| tree))
    }

    /// Whether no second copy of this bus can have voted, unknown to this one, before this `deadline`.
    pub fn was_sole_until(&self, deadline: Instant) -> bool {
        self.sole.is_none_or(|until| self.recovery.is_caught_up() && deadline <= until)
    }

    /// Whether the tree has not restarted as a whole since `session` was `issued`, so that the watermark speaks for it.
    /// Until the bus has caught up, only a survivor's word counts.
    pub fn covers(&self, session: SessionId, issued: Option<UnixTime>) -> bool {
        let by_stamps = self.oldest_boot.zip(issued).is_some_and(|(boot, issued)| boot <= issued);
        self.answers.unknown_up_to.is_some_and(|unknown| session > unknown)
            || (by_stamps && self.recovery.is_caught_up())
    }

    /// Whether some bus of the present tree has stamped a boot before a forecast was `issued`.
    fn has_boot_before(&self, issued: UnixTime) -> bool {
        self.oldest_stamp.is_some_and(|stamp| stamp <= issued)
    }

    /// The same, even if the clocks that have been set forward since were behind then. The forecast itself is no evidence.
    fn has_sure_boot_before(&self, issued: UnixTime) -> bool {
        self.has_boot_before(issued) && self.oldest_boot.is_some_and(|boot| boot < issued)
    }

    /// Whether such a stamp has been called into doubt by the clocks that a change has brought. It can arrive ahead of that news.
    pub fn has_doubted_boot_before(&self, issued: UnixTime) -> bool {
        self.is_revised() && self.has_boot_before(issued) && self.oldest_boot > Some(issued)
    }

    /// Whether what [covers](Self::covers) `session` may be the word of another tree, which never had it.
    pub fn may_be_second_hand(&self, session: SessionId, issued: UnixTime) -> bool {
        // Old bundles can bring back a line that is older than any commit.
        let is_regrouped =
            self.membership.is_regrouped(self.answers.informant.map(|informant| informant.tree));
        // The stamps of boots leave with their buses, while what those have said stays.
        let has_lost_informant =
            self.is_revised() && self.membership.whole_view().is_some() && !self.has_boot_before(issued);
        self.is_joined_since(session) || is_regrouped || has_lost_informant
    }

    /// Whether the bus belongs to `tree`, and has heard from another bus of that tree that has been up since a forecast was `issued`.
    pub fn has_informant_in(&self, tree: Fingerprint, issued: UnixTime) -> bool {
        let is_around = self.membership.whole_view().is_some_and(|view| view.has_buses_of(tree))
            && self.has_sure_boot_before(issued);
        let has_answered =
            |informant: Informant| informant.tree.has_buses_of(tree) && informant.booted <= issued;
        is_around || (self.membership.belongs_to(tree) && self.answers.informant.is_some_and(has_answered))
    }

    /// Whether what [covers](Self::covers) `session` may have come over a line that is newer than it, and so from a tree that
    /// never had it. A survivor's word has come one way, but the oldest boot can be from anywhere.
    fn is_joined_since(&self, session: SessionId) -> bool {
        let before = self.commit.filter(|commit| commit.session <= session);
        let has_survivor = self.answers.unknown_up_to.is_some_and(|unknown| session > unknown);
        let joined = self.answers.joined.max(if has_survivor { 0 } else { self.revision });
        joined > before.map_or(0, |commit| commit.revision)
    }

    /// Whether no vote of a former incarnation can count in `session`. After a change of the network the answers may
    /// prove nothing. It is then enough that the forecast `is_fresh`, as long as no vote gives the lie to the clocks.
    pub fn rules_out_a_vote(&self, session: SessionId, issued: Option<UnixTime>, is_fresh: bool) -> bool {
        let unproved = if is_fresh && self.recovery.is_caught_up() {
            self.answers.seen_vote.min(self.answers.voted)
        } else {
            self.answers.voted
        };
        self.covers(session, issued) && session > unproved
    }
}
