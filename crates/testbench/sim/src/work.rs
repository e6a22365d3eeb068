//! What a session costs the controllers, counted so that it does not depend on the machine.

use serde::Serialize;
use std::ops::{Add, Sub};

/// What all the controllers did in one session's period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Work {
    /// The events simulated: messages that arrived, timers, syncs and the like.
    pub events: u64,
    /// The subproblems solved.
    pub solves: u64,
    /// The votes cast.
    pub votes: u64,
    /// The datagrams sent, with every copy.
    pub datagrams: u64,
    /// With standbys, the bytes that machines sent each other for leases and copies, with every header.
    pub failover_bytes: u64,
}

impl Work {
    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            events: operation(self.events, other.events),
            solves: operation(self.solves, other.solves),
            votes: operation(self.votes, other.votes),
            datagrams: operation(self.datagrams, other.datagrams),
            failover_bytes: operation(self.failover_bytes, other.failover_bytes),
        }
    }
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::add)
    }
}

impl Sub for Work {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::sub)
    }
}
