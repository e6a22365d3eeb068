//! Things that are due to happen at a bus, and the one order in which they do.

use feederwide_controller::Ticket;
use feederwide_model::{Forecast, Instant};
use std::cmp::Ordering;

/// One input to one host.
#[derive(Debug)]
pub(crate) struct Event {
    pub at: Instant,
    /// The host it is for.
    pub host: u32,
    /// The host that caused it, and how many events that host had caused before. Together they break ties in a
    /// way that does not depend on threads or regions.
    pub cause: (u32, u64),
    pub input: Input,
}

#[derive(Debug)]
pub(crate) enum Input {
    Datagram {
        port: u32,
        bytes: Vec<u8>,
    },
    /// With the time at which it was issued.
    Forecast(Box<Forecast>, Instant),
    /// The controller's timer may be due.
    Wake,
    /// The disk has finished a sync begun in this incarnation of the controller.
    Synced {
        incarnation: u32,
    },
    /// The devices have taken an order given in this incarnation of the controller.
    Confirmed {
        incarnation: u32,
        ticket: Ticket,
    },
    /// One of the host's strikes begins.
    FaultBegins(usize),
    /// One of the host's strikes ends.
    FaultEnds(usize),
}

impl Event {
    fn key(&self) -> (Instant, u32, (u32, u64)) {
        (self.at, self.host, self.cause)
    }
}

/// The earliest event is the greatest, so that it is on top of a heap.
impl Ord for Event {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key().cmp(&self.key())
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Eq for Event {}
