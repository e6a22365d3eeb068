//! Many nodes at once. This is the only part of a real-time run that sees the whole case, and no setpoint
//! depends on it.
//!
//! - [`fit_for_bench`] adds the settings of a test bench to provisioned bundles.
//! - [`run`] does a whole run on this machine.
//! - On many machines each host runs its node and [`feed()`], and their [`Logbooks`] are merged afterwards.
//! - A [`ScriptedFleet`] tells those machines when to fail, and their record what failed.

mod allowances;
mod connection;
mod feed;
mod fitting;
mod gateway;
mod outages;
mod records;
pub mod run;

pub use feed::{Timetable, feed};
pub use fitting::{Plants, fit_for_bench};
pub use gateway::serve_plant;
pub use outages::{Outage, ScriptedFleet};
pub use records::Logbooks;
