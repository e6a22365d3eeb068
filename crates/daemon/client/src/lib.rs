//! Talking to running nodes over their HTTP API.
//!
//! A [`Client`] talks to one node, and a [`StatusQuery`] asks many at once how they are.

mod client;
mod status_query;

pub use client::{Client, Transport};
pub use status_query::{Snapshot, StatusQuery};
