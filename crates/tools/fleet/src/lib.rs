//! Many nodes at once. This is the only part of a real-time run that sees the whole case, and no setpoint
//! depends on it.
//!
//! - [`provision`] divides a case among hosts, and writes each a bundle with its own piece alone.
//! - [`run`] does a whole run on this machine.
//! - On many machines each host runs its node and [`feed()`], and their [`Logbooks`] are merged afterwards.
//! - An [`Inquiry`] asks running nodes how they are.

mod bank;
mod client;
mod feed;
mod inquiry;
pub mod provision;
mod records;
pub mod run;

pub use feed::{Timetable, feed};
pub use inquiry::{Inquiry, Snapshot};
pub use records::Logbooks;
