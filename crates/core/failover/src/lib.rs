//! Keeps a bus's controller running when its machine dies. `docs/operate/failover.md` tells the whole story.
//!
//! The buses that are provisioned on one host form a *shard*, and that host is the shard's *home*. A few hosts near
//! the home form the shard's [`Group`]. Some of them are *standbys*, which can run the shard's controllers too. The
//! others are *witnesses*, which know nothing of the buses and only vote.
//!
//! A host runs a shard's controllers only while it holds the shard's *lease*: a promise, from a majority of the group,
//! to let nobody else run them for the next few seconds. The holder keeps renewing the lease. If it dies, the
//! promises run out, a standby collects new ones, and starts the controllers from its copy of their saved records.
//! To the neighbouring buses that is an ordinary restart.
//!
//! | module | concern |
//! | --- | --- |
//! | `group` | which hosts stand by for which |
//! | [`lease`] | who holds a shard's lease: all that safety rests on |
//! | `replication` | copies of the holder's saved records, for the other hosts that could run the shard |
//! | `seat` | one host's part in one group: its lease and its copies |
//! | `handover`, `succession` | when and how a shard goes to a better host, and what that inherits |
//! | `cuts` | helping a standby that cannot reach the holder |
//! | `peer`, `wire`, `beat`, `remark` | the datagrams between two hosts, and whether the other host is alive |
//! | `deposit` | what a host leaves with the other members, and has back before it gets a lease |
//! | `rhythm` | how often they leave |
//! | `pace` | and on a slow uplink |
//! | `timers` | the other hosts' device timers |
//! | `wall_clock` | the host's wall clock, as the others correct it |
//! | `host`, `status` | [`Failover`], the state machine of one host, which joins these |
//!
//! Like a controller, [`Failover`] is pure: datagrams and the time go in, and [`Action`]s come out.

mod beat;
mod cuts;
mod deposit;
mod group;
mod handover;
mod host;
pub mod lease;
mod pace;
mod peer;
mod remark;
mod replication;
mod rhythm;
mod seat;
mod status;
mod succession;
mod timers;
mod unclaimed;
mod wall_clock;
mod wire;

pub use group::{Group, Quorums, Refill, Seating, Term};
pub use host::{Action, Config, Failover};
pub use lease::Lease;
pub use replication::{Copied, CopyRoom, RecordKey};
pub use rhythm::{HEARTBEAT_AT_REST, LEAST_LEFT};
pub use status::{Role, ShardStatus, Status};
pub use unclaimed::Unclaimed;
pub use wire::{Forward, sender_of};
