//! Begins a session again without its guesses, once they have left it no solution.
//!
//! Some inputs of a session are *guesses*: a silent device that is solved for its full sun, a device that
//! has missed the probe and is left out, and a stepper's aim. Taking one back makes another problem. The search for the nearest
//! miss is no way to solve that: its prices grow with the size of the tree and as the miss falls, and the iterate diverges.
//!
//! So a bus that takes back a guess during that search goes back to the iterate that the session began with, and says so in its
//! advice. Each bus that hears of it does the same, and takes back its own guesses. It then takes no iterate from a neighbour
//! that has yet to go back. Only a device that comes back later can call for that again.

use super::Strategy;
use super::timetable::{INSISTING, REVIEWS};
use feederwide_model::RoomPrice;

/// No guess at a silent device is worth a greater premium than this, in typical prices. That is over three times the price of
/// room, and far below where a multiplier counts as having run away.
const DEAREST_GUESS: f64 = 100.0;
/// The same in a tree that is too slow to insist on room. Its multipliers fall too slowly for the room's patience.
const DEAREST_SLOW_GUESS: f64 = 20.0;
/// Wasting power pays from about one typical price on. A deep tree's prices swing for so long that only this many tell anything.
const DEEP_WASTEFUL_GUESS: f64 = 5.0;

impl Strategy {
    /// The premium, in typical prices, below which an inverter is taken to keep the cap that its case gives it.
    ///
    /// A dear guess keeps limits for which room would be given up, and can often be proved. So it goes only once the cost is found wanting.
    pub fn strained_premium(&self) -> f64 {
        let is_wanting = self.bounds.has_climbed() || self.room.step > 0 || self.restarts() > 0;
        match is_wanting || REVIEWS[self.tried.review] >= INSISTING {
            false if self.has_reviewed() && self.room_price() != RoomPrice::Insistent => -DEAREST_SLOW_GUESS,
            false => -DEAREST_GUESS,
            true if self.time.is_deep => -DEEP_WASTEFUL_GUESS,
            true => -1.0,
        }
    }
}

/// A session without a solution needs the rest of its time to name the limit at fault.
const MOST_RESTARTS: u8 = 3;

/// Which problem a bus is solving, in one session.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Attempt {
    /// How often it has gone back...
    pub restarts: u8,
    /// ...and how often it should have.
    wanted: u8,
}

impl Attempt {
    /// Takes a neighbour's `restarts`. Returns whether its iterate is of this attempt.
    pub fn hear(&mut self, restarts: u8) -> bool {
        let theirs = restarts.min(MOST_RESTARTS);
        self.wanted = self.wanted.max(theirs);
        [self.restarts, self.wanted] == [theirs; 2]
    }

    /// Calls for another.
    pub fn refute(&mut self) {
        self.hear(self.restarts + 1);
    }

    /// Returns whether the bus is now to go back.
    pub fn take_restart(&mut self) -> bool {
        std::mem::replace(&mut self.restarts, self.wanted) < self.wanted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_iterate_crosses_between_attempts() {
        let mut attempt = Attempt::default();
        assert!(attempt.hear(0));
        assert!(!attempt.hear(1) && !attempt.hear(0));
        assert!(attempt.take_restart() && !attempt.take_restart());
        assert!(!attempt.hear(0) && attempt.hear(1));
    }

    #[test]
    fn a_session_goes_back_only_a_few_times_whatever_it_hears() {
        let mut attempt = Attempt::default();
        attempt.hear(u8::MAX);
        assert!(attempt.take_restart() && attempt.hear(u8::MAX));
        attempt.refute();
        assert!(!attempt.take_restart());
    }
}
