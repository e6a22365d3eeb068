//! Talking to running nodes over their HTTP API.
//!
//! A [`Transport`] says how nodes are reached. A [`Client`] talks to one, and [`ask_all`] to many at once.

mod client;
mod exchange;
mod snapshot;
mod summaries;

pub use client::{Client, HistoryAnswer, NoHistory, Transport, ask_all, ask_all_within};
pub use snapshot::Snapshot;
pub use summaries::Summaries;
