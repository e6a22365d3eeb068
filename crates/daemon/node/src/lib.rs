//! The daemon: one process that hosts from one to many controllers on real sockets, disks and clocks.
//!
//! A node has two threads. One runs the event loop, the HTTP API, the broker's client and the device driver; the
//! other syncs the store. It knows only what its [`Bundle`] says.
//!
//! ```text
//!  HTTP API ── forecasts, status ──┐         ┌── saves ──── store (SQLite, group commit)
//!  MQTT broker ── forecasts ────── engine ───┼── orders ─── devices (a driver task)
//!  wire (UDP) ─────────────────────┘         └── events ─── log and metrics
//! ```
//!
//! The test bench runs this same library, with its own parts plugged in as [`extensions`].

pub mod briefing;
mod bundle;
mod clients;
mod clock;
mod daemon;
pub mod devices;
mod engine;
pub mod extensions;
mod forecast;
mod history;
mod http;
pub mod mqtt;
pub mod orders;
pub mod packing;
pub mod patience;
mod status;
mod store;
mod summary;
mod wire;

pub use bundle::*;
pub use clock::unix_micros;
pub use daemon::{die_with_parent, run, validate};
pub use engine::untimed::{check_former_fleet, check_start as check_untimed_devices};
pub use feederwide_controller::ForecastKind;
pub use forecast::{BadForecast, EarlierCopy, FlowRow, Heading, LoadPlace, Row, RowsWanted, Submission};
pub use history::{ACCOUNT_COLUMNS, BEGUN_HEADER, DROPPED_UNTIL_HEADER, UNRECORDED};
pub use http::{Authenticated, Role, SUMMARY_HEARTBEAT, Trust, accept, converse, listen};
pub use status::{BusStatus, DrainState, NodeStatus, Powers};
pub use store::{
    OLDEST_STORE_VERSION, STORE_VERSION, StoreCounters, StoreError, StoreOwner, copy_store, read_store,
    upgraded_records,
};
pub use summary::{NodeSummary, Note, Standing, Standings, Subject, Summary, SummaryChange};
pub use wire::{WireCounters, unresolved_peers};
