//! The shipped hosts in deterministic virtual time.
//!
//! ```text
//! Options --> run --> engine (regions, threads) --> machine (clock, disk, links, devices, faults) --> Host
//!              |
//!              `-- log --> observer (record, outcomes, watch), plant
//! ```
//!
//! [`run()`] makes one run, and [`record`] one that fills a folder. A [`Simulation`] is stepped by its caller.
//! A [`Rig`] lets a test steer each machine by hand.
//! [`trial()`] puts a run with faults through every check, and [`sweep()`] makes many trials.
//! `docs/study/simulation.md` says what is modelled and how to use it.

mod bounds;
mod bundles;
mod changes;
mod costs;
mod deliveries;
mod digest;
mod engine;
mod hard;
mod holders;
mod log;
mod machine;
mod meters;
mod observer;
mod options;
mod orders;
mod outcome;
mod parts;
mod placement;
mod recording;
mod rig;
mod run;
mod simulation;
mod spells;
mod steering;
mod summary;
mod sweep;
mod takeovers;
mod trial;
mod view;
mod watch;

pub use bounds::with_drawn_bounds;
pub use costs::{HostCost, Traffic, Work};
pub use digest::Digests;
pub use hard::Hardship;
pub use machine::{BusStatus, DiskContents, LimitedClient};
pub use meters::Meters;
pub use observer::run;
pub use options::{Bug, DeviceOptions, Faults, Options};
pub use outcome::{Outcome, Verdict};
pub use recording::{record, record_in_view};
pub use rig::{Happening, Plight, Rig};
pub use simulation::Simulation;
pub use spells::{Spell, fault_times};
pub use summary::Summary;
pub use sweep::{Totals, seed_of_this_thread, sweep};
pub use takeovers::Takeover;
pub use trial::{
    Finding, Trial, as_shipped, shrink, small_failover_scenario, small_scenario, spread_scenario, strained,
    trial,
};
pub use view::{MachineStatus, Viewer};

/// Why a run could not be made.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The fault script does not fit the case.
    #[error(transparent)]
    Script(#[from] feederwide_faults::ScriptError),
    /// The buses cannot be shared among that many machines.
    #[error("{buses} buses take from {least} to {buses} machines, not {machines}")]
    Machines {
        /// How many were asked for.
        machines: usize,
        /// The fewest that would do.
        least: usize,
        /// The buses of the case.
        buses: usize,
    },
    /// The list of hosts does not fit the case.
    #[error("{0}")]
    Hosts(String),
    /// A forecast is malformed.
    #[error("the forecast cannot be read")]
    Forecast(#[from] feederwide_grid::InputError),
    /// A forecast came after the last session.
    #[error("all the sessions of the case have been issued")]
    NoSessionLeft,
    /// The record could not be judged.
    #[error(transparent)]
    Verify(#[from] feederwide_record::VerifyError),
    /// The record could not be written.
    #[error("cannot write the record")]
    Write(#[from] std::io::Error),
    /// The caller stopped it.
    #[error(transparent)]
    Cancelled(#[from] feederwide_grid::progress::Cancelled),
}
