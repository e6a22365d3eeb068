//! Talking to running nodes over their HTTP API.
//!
//! A [`Client`] talks to one node, and an [`Inquiry`] asks many at once how they are.

mod client;
mod inquiry;

pub use client::{Client, Transport};
pub use inquiry::{Inquiry, Snapshot};
