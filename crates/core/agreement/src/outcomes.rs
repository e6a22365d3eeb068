//! How sessions ended. These facts flood the tree in both directions, and merging them only ever adds knowledge.

use crate::VoteId;
use feederwide_model::{BusId, SessionId};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::fmt;

/// The centre's decision to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Commit {
    /// The committed session.
    pub session: SessionId,
    /// The centre's vote, which stands on one vote of every other bus.
    pub candidate: VoteId,
    /// If the setpoints are proved safe but their cost is not proved, how far from the optimum it can be.
    pub unproved: Option<CostGap>,
    /// The highest [revision](crate::Boot::revision) in the tree. It tells a bus without its vote whether it has been rewired since.
    pub revision: u64,
}

/// An upper bound on the distance from the optimum, in millionths of the cost scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CostGap(pub u32);

impl CostGap {
    /// The least that is no less than `share`.
    pub fn at_least(share: f64) -> Self {
        Self(if share.is_nan() { u32::MAX } else { (share * 1e6).ceil() as u32 })
    }

    /// As a share of the cost scale, unless there is no bound at all.
    pub fn share(self) -> Option<f64> {
        (self.0 < u32::MAX).then(|| f64::from(self.0) / 1e6)
    }
}

/// A session that will never be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Failure<O> {
    /// The session.
    pub session: SessionId,
    /// The most telling reason known.
    pub reason: Reason<O>,
}

/// Why a session is not committed. The order is from causes to their symptoms, so the least is the one to tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reason<O> {
    /// A neighbour hears nothing from this bus.
    Silent(BusId),
    /// This bus's vote waits for a disk that does not work.
    Unsaved(BusId),
    /// This bus has no forecast for the session.
    NoForecast(BusId),
    /// This bus finds itself in a tree that its forecast does not name.
    OtherNetwork(BusId),
    /// This bus finds that its tree is no longer the one on which it took up the session.
    NetworkChanged(BusId),
    /// A bus finds the setpoints unsound.
    Blocked {
        /// What is wrong with them.
        obstacle: O,
        /// The bus that found it.
        bus: BusId,
    },
    /// The centre and a neighbour, or the whole tree, restarted, and cannot rule out a forgotten commit.
    Forgotten,
    /// A newer session began first.
    Superseded,
    /// Sound votes did not reach the centre while there was still time to apply them.
    OutOfTime,
    /// Only of doubt: since its restart, this bus has not been in touch with those that can tell it whether it has voted.
    OutOfTouch,
}

/// The words of [`Reason::OutOfTouch`], by which a record is checked.
pub const OUT_OF_TOUCH: &str = "the bus has restarted, and has not been in touch with its whole tree since";

impl<O: Copy> Reason<O> {
    /// Whether this names a silent bus.
    pub(crate) fn is_silence(&self) -> bool {
        matches!(self, Self::Silent(_))
    }

    /// Silence takes a while to notice, and by then the centre may have blamed one of its symptoms.
    pub(crate) fn in_hindsight(self, blocker: Option<Self>) -> Self {
        blocker.filter(|blocker| blocker.is_silence() && !self.is_silence()).unwrap_or(self)
    }
}

impl<O: fmt::Display> fmt::Display for Reason<O> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Silent(bus) => write!(f, "bus {bus} is down or cut off"),
            Self::Unsaved(bus) => {
                write!(f, "bus {bus} cannot save its vote, since its host's disk is full, hung or slow")
            }
            Self::NoForecast(bus) => write!(f, "bus {bus} has no forecast"),
            Self::OtherNetwork(bus) => {
                write!(
                    f,
                    "the forecast is for another network than the one in the hosts' bundles (found by bus {bus})"
                )
            }
            Self::NetworkChanged(bus) => {
                write!(f, "the network changed during the session (found by bus {bus})")
            }
            Self::Blocked { obstacle, bus } => write!(f, "{obstacle} (found by bus {bus})"),
            Self::Forgotten => {
                f.write_str("the controllers that could have committed it have restarted since it began")
            }
            Self::Superseded => f.write_str("a newer session began first"),
            Self::OutOfTime => f.write_str("the votes did not reach the centre in time"),
            Self::OutOfTouch => f.write_str(OUT_OF_TOUCH),
        }
    }
}

/// What a bus knows of how sessions ended.
///
/// Together the fields claim: *no session above both `commit` and `forgotten`, up to `closed`, is committed*
/// by the tree that they belong to.
/// The field-wise maximum of two true claims is true, so a newer session never hides an older outcome.
/// The claim does not cover commits from before a restart of the whole tree, which each bus allows for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Outcomes<O> {
    /// The newest commit.
    pub commit: Option<Commit>,
    /// The centre will make no more decisions for sessions up to this one.
    pub closed: SessionId,
    /// Sessions up to this one may have had a commit that no bus remembers.
    pub forgotten: SessionId,
    /// The newest session known to have failed, unless a newer one is committed.
    pub failure: Option<Failure<O>>,
}

impl<O> Default for Outcomes<O> {
    fn default() -> Self {
        Self { commit: None, closed: SessionId(0), forgotten: SessionId(0), failure: None }
    }
}

impl<O: Copy + Ord> Outcomes<O> {
    /// The newest committed session, or 0.
    pub fn committed(&self) -> SessionId {
        self.commit.map_or(SessionId(0), |commit| commit.session)
    }

    /// The sessions up to this one can get no further commit.
    pub fn over_up_to(&self) -> SessionId {
        self.committed().max(self.closed)
    }

    /// The newest session that these outcomes speak of.
    pub(crate) fn newest(&self) -> SessionId {
        self.over_up_to().max(self.failure.map_or(SessionId(0), |failure| failure.session))
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        if other.committed() > self.committed() {
            self.commit = other.commit;
        }
        self.closed = self.closed.max(other.closed);
        self.forgotten = self.forgotten.max(other.forgotten);
        self.add_failure(other.failure);
    }

    pub(crate) fn add_failure(&mut self, failure: Option<Failure<O>>) {
        let committed = self.committed();
        self.failure = (self.failure.into_iter().chain(failure))
            .filter(|failure| failure.session > committed)
            .max_by_key(|failure| (failure.session, Reverse(failure.reason)));
    }

    /// Whether votes in `session` can no longer lead to a commit that is news to this bus.
    pub(crate) fn is_over(&self, session: SessionId) -> bool {
        session <= self.over_up_to() || self.why_failed(session).is_some()
    }

    /// The reason, if `session` is the one known to have failed.
    pub(crate) fn why_failed(&self, session: SessionId) -> Option<Reason<O>> {
        self.failure.filter(|failure| failure.session == session).map(|failure| failure.reason)
    }

    /// Whether the centre has closed `session` without a commit.
    pub(crate) fn is_passed_over(&self, session: SessionId) -> bool {
        session > self.committed().max(self.forgotten) && session <= self.closed
    }

    /// Whether it is known that no session above the newest commit, up to `watermark`, was committed.
    pub(crate) fn commit_is_newest_up_to(&self, watermark: SessionId) -> bool {
        watermark <= self.committed() || (watermark <= self.closed && self.forgotten <= self.committed())
    }

    /// Says that the sessions up to this one are over, and that nobody may be able to tell how they ended.
    pub(crate) fn forgetting(session: SessionId) -> Self {
        Self { closed: session, forgotten: session, ..Self::default() }
    }

    /// The commit, and nothing else.
    pub(crate) fn only_commit(&self) -> Self {
        Self { commit: self.commit, ..Self::default() }
    }
}
