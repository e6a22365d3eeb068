//! Ends the insisting on room once that is known to be in vain.
//!
//! Only the centre sees that the room makes the relaxation inexact. If that lasts while a fast tree comes to rest, it says so with
//! the spreads, and each bus passes that on.

use feederwide_model::Instant;
use std::time::Duration;

/// One bus's part in that, for one session.
#[derive(Clone, Debug, Default)]
pub(super) struct Inexact {
    /// At the centre: when it will have lasted long enough.
    due: Option<Instant>,
    is_known: bool,
}

impl Inexact {
    /// After an attempt to vote. If that has found the relaxation inexact, it must stay so for this `patience`.
    pub fn follow(&mut self, patience: Option<Duration>, now: Instant) {
        self.due = patience.filter(|_| !self.is_known).map(|patience| self.due.unwrap_or(now + patience));
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Returns whether it has just become known.
    pub fn conclude_if_due(&mut self, now: Instant) -> bool {
        let is_due = self.due.take_if(|due| *due <= now).is_some();
        self.is_known |= is_due;
        is_due
    }

    pub fn is_known(&self) -> bool {
        self.is_known
    }

    /// Takes a neighbour's word.
    pub fn hear(&mut self, is_inexact: bool) {
        self.is_known |= is_inexact;
    }
}
