//! The daemon: one process that hosts from one to many controllers on real sockets, disks and clocks.
//!
//! A node has two threads. One runs the event loop, the HTTP API and the device driver; the other syncs the
//! store. It knows only what its [`Bundle`] says.
//!
//! ```text
//!  HTTP API ── forecasts, status ──┐         ┌── saves ──── store (SQLite, group commit)
//!                                  engine ───┼── orders ─── devices (a driver task)
//!  wire (UDP, emulation) ──────────┘         └── events ─── logbook
//! ```

mod bundle;
mod clock;
mod daemon;
pub mod devices;
mod engine;
mod forecast;
mod http;
pub mod logbook;
mod status;
mod store;
mod wire;

pub use bundle::{
    BUNDLE_VERSION, Bundle, BundleError, DEFAULT_PORT, DevicesConfig, EmulationConfig, HttpConfig, Keyring,
    LinkLoss, LinksConfig, NodeConfig, Part, SunSpecConfig, SunSpecUnit, TlsConfig,
};
pub use clock::unix_micros;
pub use daemon::{NodeError, die_with_parent, run, validate};
pub use forecast::{BadForecast, Heading, Row, Submission};
pub use http::crypto_provider;
pub use status::{AppliedSetpoints, BusStatus, NodeStatus, Setpoint};
pub use store::{StoreCounters, StoreError};
pub use wire::WireCounters;
