//! The pure state machine of one machine. The daemon and the simulator both drive exactly this, and supply only clocks,
//! sockets, disks and devices.
//!
//! A [`Host`] can run a few *shards*: the buses that were provisioned on it, and those of the hosts that it stands by
//! for. It starts and stops their controllers, gives each its inputs, and turns what they ask for into [`Output`]s.
//!
//! | module | concern |
//! | --- | --- |
//! | `host` | its state, and its inputs |
//! | `schedule`, `poll` | which controller or supervisor is polled next, and what becomes of its requests |
//! | `direct`, `block` | the links between a shard's buses, and the sweeps and waves in which those step and vote |
//! | `clocks` | noticing for those buses that a clock has been set |
//! | `review` | looking after the leases, and starting and stopping shards to match |
//! | `shard` | when a shard runs |
//! | `starting` | booting its controllers, a few in each step |
//! | `authority` | what its lease lets it do to its devices: the fence |
//! | `component` | the buses of a shard that have one lease |
//! | `holdover` | what it does for a shard whose lease has run out, while it knows of no successor |
//! | `left` | which of that shard's devices it is still needed for |
//! | `parting` | releasing the buses that have been switched out, and telling those on other hosts |
//! | `doubt` | what a controller may not say until that lease has been confirmed again |
//! | `followed` | remembering across a restart which copy of an adjacent host is the newest |
//! | `refills` | likewise which refills of its groups are in effect |
//! | `device_records` | likewise all that is known of each device |
//! | `cap_ages` | how old a cap in such a record is, whatever the host's clock says |
//! | `bus` | one bus's records, controller and supervisor |
//! | `inbox` | which forecasts a bus takes, and keeps for its controllers |
//! | `drain` | emptying it for maintenance |
//! | `orders`, `order_book` | an operator's caps and hand-backs |
//! | `capping` | putting those caps in devices that nobody is known to drive |
//! | `uplink` | the queue of all that it sends, behind a slow modem |
//! | `forward` | sending a link's datagrams round a cut, and passing on those of another host |
//! | `copying`, `copies` | which of its records it copies to standbys, and which copies of another host's it takes |
//! | `disk`, `records` | which writes are durable, and whether the disk works |
//! | `config` | what a host is told, and how it takes a new bundle while it runs |

mod authority;
mod block;
mod bus;
mod cap_ages;
mod capping;
mod clocks;
mod component;
mod config;
mod copies;
mod copying;
mod device_records;
mod direct;
mod disk;
mod doubt;
mod drain;
mod followed;
mod forward;
mod holdover;
mod host;
mod inbox;
mod interface;
mod left;
mod order_book;
mod orders;
mod other_hosts;
mod parting;
mod poll;
mod records;
mod rest;
mod review;
mod schedule;
mod shard;
mod starting;
mod status;
mod uplink;

pub use config::{BusConfig, Config, FormerLink, FormerSite, Settings};
pub use feederwide_controller::InnerLinks;
pub use feederwide_link::UplinkStatus;
pub use host::Host;
pub use interface::{Asker, Now, Output, Record, Refusal, Tap};
pub use order_book::{Demand, Scope, StandingOrder};
pub use orders::{KeptOrder, LostOrders, OrderRefusal, OrderedDevice, saved_orders};
pub use status::{BusStatus, Status};
