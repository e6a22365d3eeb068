//! What a network's shape and links allow, without a run. `feederwide check` prints it.
//!
//! The benchmarks themselves are the Python in `results`, beside this crate, which `scripts/results` runs.

pub mod budget;
pub mod outline;
pub mod prediction;
