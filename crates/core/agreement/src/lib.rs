//! How the buses of a tree vote on setpoints, commit them and switch over together.
//!
//! [`Agreement`] is one bus's share of the protocol, as a pure state machine. It knows nothing of power flow:
//! what a vote says and what makes it sound are left to a [`Payload`]. `docs/develop/protocol.md` tells the whole story;
//! in short:
//!
//! 1. After a boot, neighbours exchange heights to find the tree's centre (`topology`), and tell a restarted bus
//!    what it may have forgotten (`recovery`).
//! 2. Votes start at the leaves and flow *inward*, to the centre. Each freezes a bus's setpoints together with
//!    the latest vote of every *outer* neighbour (`votes`).
//! 3. The centre commits its first sound vote if enough time is left (`timing`), and otherwise closes the
//!    session. Either fact floods the tree (`outcomes`), a commit once another machine agrees about the time (`timekeeper`).
//! 4. A bus releases its old setpoints, and applies the new ones once every neighbour has released (`switch`).
//! 5. At the deadline, a bus that has not released reports the session as failed or in doubt (`open_sessions`).
//!
//! The network can change meanwhile. Each vote and outcome therefore belongs to one version of one tree (`machine::version`).
//!
//! # What the links must do
//! Each direction of a link carries one [`Message`], a state that supersedes all before it. The link layer
//! repeats it until it arrives, and sends it again to each new incarnation of the neighbour. It never delivers an older
//! message after a newer one, nor one that was meant for a former incarnation of this bus. Once it has sent to a
//! neighbour's new incarnation, it accepts nothing more from the former one.

mod calendar;
mod forecasts;
mod interface;
mod machine;
mod membership;
mod message;
mod open_sessions;
mod outcomes;
mod peer;
mod recovery;
mod store;
mod switch;
mod timing;
mod topology;
mod votes;

pub use calendar::{BootStamp, Clocks};
pub use interface::{
    Arrival, Assessment, Boot, Event, Intake, Order, Output, Payload, Phase, Receipt, Request, Stance, Status,
};
pub use machine::{Agreement, Sequel};
pub use message::{MachineId, Message, OfferedVote, Proposal, Refusal, Verdict, Versions};
pub use outcomes::{Commit, CostGap, Failure, OUT_OF_TOUCH, Outcomes, Reason};
pub use recovery::{Informant, KnownCommits, RecoveryReply};
pub use store::{CommitRecord, Record, SLOTS};
pub use timing::{Link, MessageTiming, PathDelay};
pub use topology::Subtree;
pub use votes::{Vote, VoteId, VoteRate, VoteRef};
