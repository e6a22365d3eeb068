//! How a bus goes about the room for ranges at present.

use std::time::Duration;

/// The age of a session from which its votes are thorough. Ordinary sessions are decided by votes cast before then, so they do
/// not wait for the bytes and the time that this takes.
pub const LATE: Duration = Duration::from_secs(15);

/// What a controller's strategy asks of its solver. Any choice is safe, and the buses of a tree need not agree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Approach {
    /// What the room for the [ranges](crate::Spread) may cost.
    pub room_price: RoomPrice,
    /// How many steps a limit adds to what it declares, since the proof of its branch needs more room than was estimated.
    pub shortfall: u8,
}

impl Approach {
    /// The greatest [`shortfall`](Self::shortfall). Any more would declare an excess that the ranges do not come near.
    pub const MOST_SHORTFALL: u8 = 4;

    /// Whether it is [`RoomPrice::Insistent`].
    pub fn is_insistent(&self) -> bool {
        self.room_price == RoomPrice::Insistent
    }

    /// Whether it is [`RoomPrice::Cheap`].
    pub fn is_hurried(&self) -> bool {
        self.room_price == RoomPrice::Cheap
    }
}

/// What the room for ranges may cost. A session only goes down this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum RoomPrice {
    /// The proof has yet to fail with all the room, so only room which cannot be made is given up.
    Insistent,
    /// Room is also given up where its prices nearly make losses pay.
    #[default]
    Usual,
    /// Only cheap room is kept.
    Cheap,
}

/// What one bus tells a neighbour to do otherwise, for what a proof has found. In a session each part only grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    /// The [shortfall](Approach::shortfall) of the receiver, and of all beyond it.
    pub shortfall: u8,
    /// By how many steps they widen their regions for the ranges.
    pub widening: u8,
    /// By how many steps the whole tree lowers its [`RoomPrice`].
    pub room_cuts: u8,
    /// How many ways to a lower bound the whole tree has passed over.
    pub bound_tries: u8,
    /// How often the sender has begun the session again without its guesses, as the whole tree then must.
    pub restarts: u8,
}
