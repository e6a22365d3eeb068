//! What passes between the protocol and the controller that drives it.

use crate::{Commit, CostGap, Failure, Reason, Record, VoteId, VoteRate};
use feederwide_model::{BusId, Fingerprint, Port, SessionId, UnixTime};
use serde::{Deserialize, Serialize};
use std::fmt::Debug;
use std::time::Duration;

/// What the buses vote on. The protocol stores and forwards these, and never looks inside.
pub trait Payload {
    /// What a vote tells the next bus inward about everything behind it.
    type Summary: Clone + Debug + PartialEq;
    /// What a bus's devices are to do.
    type Setpoints: Clone + Debug + PartialEq;
    /// Why a bus cannot vote. Of several, the least is given as the reason for a failure.
    type Obstacle: Copy + Debug + Ord;

    /// What a vote for these counts on.
    fn stance(_: &Self::Setpoints) -> Stance {
        Stance::Active
    }
}

/// What a vote counts on in the changeover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stance {
    /// Its proof holds only once the bus has given its devices their orders.
    #[default]
    Active,
    /// It has no orders to give, so its proof holds once the bus has released.
    Passive,
    /// Its proof holds even if the bus never confirms a release, as a device is out of reach.
    Lingering,
}

impl Stance {
    /// Whether one of two adjacent buses would count on orders that the other keeps it from giving.
    pub fn clashes_with(self, other: Self) -> bool {
        (self.min(other), self.max(other)) == (Self::Active, Self::Lingering)
    }
}

/// What a bus starts from.
#[derive(Clone, Debug)]
pub struct Boot<P: Payload> {
    /// This bus.
    pub bus: BusId,
    /// Of its own line, neighbours and devices, and of `same_shard`.
    pub site: Fingerprint,
    /// What its votes are proved for: the site, and whatever else must stay the same for them to be applied.
    pub footing: Fingerprint,
    /// The last change of the network that altered its site, or 0. Each change has a higher number than all before it.
    pub revision: u64,
    /// The bus at the other end of each port.
    pub neighbours: Vec<BusId>,
    /// Those of them that are in this bus's shard.
    pub same_shard: Vec<BusId>,
    /// Whether the links to those take no time.
    pub has_instant_links: bool,
    /// The records that could be read from the disk. They may be old, and any may be missing.
    pub saved: Vec<Record<P::Summary, P::Setpoints, P::Obstacle>>,
    /// The session of the forecast that the controller found on its disk, and how that had come.
    pub forecast: Option<(SessionId, Arrival)>,
    /// The trees that it is meant for.
    pub trees: Vec<Fingerprint>,
    /// A fresh random number, which keeps this incarnation's votes apart from those of former incarnations.
    pub entropy: u32,
    /// How often to vote.
    pub rate: VoteRate,
}

/// How a forecast has come. Either kind has its session's time of issue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It is the session's own.
    ///
    /// One from before this incarnation does not date its session: only a bus that has been up since can. So a tree in
    /// which every bus has forgotten a session neither commits it a second time nor starts its deadline afresh.
    Real(UnixTime),
    /// It stands in for one that has not come, and the bus may vote on it. It neither dates the session nor goes on
    /// record. The real one is still taken if it comes.
    Provisional(UnixTime),
}

/// What the controller is to do with a forecast.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intake {
    /// It is the newest that this bus has had: solve it.
    Newest,
    /// It is for the session that the bus is solving already. The first copy stands.
    Repeated,
    /// The bus has had a newer one, and must not solve it.
    Outdated,
}

/// Asks the controller whether its current setpoints are sound, given the votes behind this bus.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a, S> {
    /// The session, which is that of the bus's newest forecast.
    pub session: SessionId,
    /// The time since its first forecast.
    pub age: Duration,
    /// The latest summary from every port but `towards`.
    pub heard: &'a [(Port, S)],
    /// Where the vote will go. At the centre it goes nowhere, and a sound vote commits the session.
    pub towards: Option<Port>,
}

/// The controller's answer to a [`Request`].
#[derive(Clone, Debug)]
pub enum Assessment<P: Payload> {
    /// Vote for these setpoints.
    Sound {
        /// What the devices are to do if this vote is committed.
        setpoints: P::Setpoints,
        /// What to tell the next bus inward; `None` at the centre.
        summary: Option<P::Summary>,
    },
    /// At the centre: the setpoints are safe, but their cost is not proved. Commit them only as a last resort, when
    /// there is just enough time left. Anywhere else, and until then, this is the same as [`Blocked`](Self::Blocked).
    Unproved {
        /// What the devices are to do.
        setpoints: P::Setpoints,
        /// What has been proved of the cost.
        gap: CostGap,
        /// Why no more has been.
        obstacle: P::Obstacle,
    },
    /// Do not vote, for this reason.
    Blocked(P::Obstacle),
    /// Do not vote: the solver has nothing to offer yet.
    NotReady,
}

/// Something the controller must do.
#[derive(Clone, Debug, PartialEq)]
pub enum Output<P: Payload> {
    /// [`Agreement::message`](crate::Agreement::message) has changed for this port.
    Tell(Port),
    /// Replace what a slot of the disk holds, and hand back the receipt once that is durable.
    Save {
        /// For [`Agreement::on_done`](crate::Agreement::on_done).
        receipt: Receipt,
        /// Below [`SLOTS`](crate::SLOTS).
        slot: u16,
        /// What the slot is to hold.
        record: Box<Record<P::Summary, P::Setpoints, P::Obstacle>>,
    },
    /// Tell the devices, after any earlier order, and hand back the receipt once all have confirmed.
    Command {
        /// For [`Agreement::on_done`](crate::Agreement::on_done).
        receipt: Receipt,
        /// What to tell them.
        order: Order<P::Setpoints>,
    },
    /// Put this on record.
    Report(Event<P::Setpoints, P::Obstacle>),
}

/// Names a piece of work that the controller has finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Receipt {
    /// The one outstanding [`Output::Save`] is durable.
    Saved,
    /// The devices have dropped all setpoints older than this commit, or all if the bus knows of none.
    Released(Option<Commit>),
    /// The devices have taken this session's setpoints.
    Applied(SessionId),
}

/// What a bus tells its devices.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Order<V> {
    /// Go back to local control.
    Release,
    /// Follow these setpoints.
    Apply {
        /// The committed session.
        session: SessionId,
        /// What this bus voted for in it.
        setpoints: V,
    },
}

/// A step of a session at one bus. After a restart, a bus may report a step again.
#[derive(Clone, Debug, PartialEq)]
pub enum Event<V, O> {
    /// The bus took up this session's forecast. One from before the boot waits until the bus can answer for it.
    /// A bus without it says this too, of a session that has failed with no sign that another bus has.
    Forecast(SessionId),
    /// A vote became durable.
    Converged {
        /// The session voted in.
        session: SessionId,
        /// This vote.
        vote: VoteId,
        /// The votes of the outer neighbours that it stands on.
        used: Vec<(BusId, VoteId)>,
        /// What it is for.
        setpoints: V,
    },
    /// The centre's decision to commit is durable, and a neighbour holds it.
    Decided(Commit),
    /// The devices have dropped their older setpoints.
    Released {
        /// What they made way for.
        commit: Commit,
        /// This bus's vote in it. Without one, the devices stay under local control.
        vote: Option<VoteId>,
    },
    /// The devices are being given their committed setpoints.
    Applied {
        /// The commit.
        commit: Commit,
        /// This bus's vote in it.
        vote: VoteId,
        /// What that is for.
        setpoints: V,
    },
    /// The session's deadline has passed, and it will never be committed.
    Failed(Failure<O>),
    /// The session's deadline has passed, and the bus cannot tell the outcome. It has voted, or every bus has
    /// restarted since the forecast was issued, or this one has and is [out of touch](Reason::OutOfTouch).
    InDoubt {
        /// The session.
        session: SessionId,
        /// What the bus knows to be wrong.
        reason: Option<Reason<O>>,
    },
}

/// Where a bus stands in its newest session.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Phase {
    /// Just booted: finding the centre and catching up with its neighbours. It has no session to report.
    Joining,
    /// No session is known to be under way.
    Idle,
    /// Iterating, with no vote yet.
    Solving,
    /// Has voted, and awaits the outcome.
    Voted,
    /// The session is committed; its devices are under local control until they can apply it.
    Released,
    /// The session is committed, but this bus has lost what it voted for, or cannot rule out a newer commit. Its devices keep
    /// any setpoints that they have until a neighbour needs them released, and are otherwise under local control.
    LocalControl,
    /// Applying the session.
    Applied,
    /// The session failed.
    Failed,
    /// Past the deadline without knowing the outcome.
    InDoubt,
    /// Another copy of this bus's controller has taken its place, and this one does nothing more. Only its host can tell.
    Displaced,
}

/// A bus's view of the agreement, for its operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status<O> {
    /// The newest session this bus has heard of.
    pub session: SessionId,
    /// Where the bus stands in it.
    pub phase: Phase,
    /// The time since that session's first forecast, as far as this bus knows.
    pub age: Option<Duration>,
    /// Why it failed, or what is holding it up.
    pub reason: Option<Reason<O>>,
    /// The number of votes cast in it.
    pub votes: usize,
    /// The newest commit this bus knows of.
    pub commit: Option<Commit>,
    /// The session whose setpoints the devices follow; `None` under local control, or if the bus cannot be sure.
    pub applying: Option<SessionId>,
    /// Whether this bus is the one that decides.
    pub is_centre: bool,
    /// The time to allow for a decision to be applied everywhere beyond this bus, margin included.
    pub lead: Duration,
}
