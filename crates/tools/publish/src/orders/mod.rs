//! An operator's orders: the [`Book`] of all that were given, and the [`Courier`] that takes them to the hosts.
//!
//! The [`Standing`] is what the courier knows, and decides what each host is sent. An [`Audit`] compares it with the book.

mod audit;
mod book;
mod courier;
mod escort;
mod standing;
#[cfg(test)]
mod tests;

pub use audit::{Audit, Finding, Subject};
pub use book::Book;
pub use courier::Courier;
pub use standing::Standing;
