//! The one place that knows whether a feeder is balanced or unbalanced.
//!
//! Each kind has a solver and a certificate of its own. The types here hold either, and a site's `wiring` decides which.
//! The links, the agreement and recovery only pass their messages and summaries on.

mod certificate;
mod solver;

pub(crate) use certificate::{Summary, Vote};
pub use solver::{Estimate, Message, Solver};
