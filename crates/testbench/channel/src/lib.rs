//! What a link does to the datagrams sent over it.
//!
//! Each direction of a link is one [`Channel`]. It sends one datagram at a time at its [`Profile`]'s rate, from
//! a queue bounded at 100 ms, and then loses or delays each on its own, so that datagrams overtake each other.
//! Under some profiles, all that a host sends also waits in one [`ModemQueue`], and all that it receives in another.
//! The simulator and the test node's link emulation share this code, and a seed decides every draw.

mod channel;
mod layout;
mod modem;
mod profile;
mod spells;

pub use channel::Channel;
pub use layout::{LinkLayout, UnknownLayout};
pub use modem::ModemQueue;
pub use profile::{Profile, UnknownProfile};
