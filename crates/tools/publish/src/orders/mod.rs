//! An operator's orders: the [`Book`] of all that were given, and the [`Courier`] that takes them to the hosts.

mod book;
mod courier;

pub use book::Book;
pub use courier::{Courier, Standing};
