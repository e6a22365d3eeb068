//! Fault scripts: what goes wrong, where and when.
//!
//! `sim --faults` and `run --faults` read the same TOML file, or draw one with [`Script::random`]:
//!
//! ```
//! let script: feederwide_faults::Script = r#"
//!     [[fault]]                  # 1% of the controllers die in each session's first 20 s, for 2 s each
//!     who = { share = 0.01 }
//!     spread_s = 20
//!     for_s = 2
//!     do = { kind = "kill" }
//!
//!     [[fault]]                  # the centre loses its disk just as it decides
//!     session = 3
//!     who = "centre"
//!     on = "converged"
//!     for_s = 5
//!     do = { kind = "kill", disk = "empty" }
//! "#.parse().unwrap();
//! assert_eq!(script.faults.len(), 2);
//! ```
//!
//! A host turns a script into one [`ScheduledFault`] for each fault and bus with [`Script::scheduled_faults`].

mod effect;
mod outages;
mod random;
mod schedule;
mod script;

pub use effect::{Change, Delivery, Direction, DiskDamage, Effect};
pub use outages::AreaOutage;
pub use schedule::{Layout, ScheduledFault, write_lists};
pub use script::{Fault, Flapping, LeadIn, Script, ScriptError, Trigger, Who};
