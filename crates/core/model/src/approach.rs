//! How a bus goes about its session at present.

use std::time::Duration;

/// The age of a session from which its votes are thorough. Ordinary sessions are decided by votes cast before then, so they do
/// not wait for the bytes and the time that this takes.
pub const LATE: Duration = Duration::from_secs(15);

/// What a controller's strategy asks of its solver. Any choice is safe, and the buses of a tree need not agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Approach {
    /// What the room for the [ranges](crate::Spread) may cost.
    pub room_price: RoomPrice,
    /// How many steps a limit adds to what it declares, since the proof of its branch needs more room than was estimated.
    pub shortfall: u8,
    /// What a new forecast does to that room.
    pub room_plan: RoomPlan,
    /// Whether all limits are moved inwards, as far as a share of the cost tolerance pays for.
    pub has_margin: bool,
    /// Whether a bus acts on limits that are only near, and on news that has yet to come. That saves round trips, and costs bytes and steps.
    pub looks_ahead: bool,
    /// A declared excess allows for so many times the usual error in its estimate.
    pub doubt: u8,
}

impl Default for Approach {
    fn default() -> Self {
        Self::PATIENT
    }
}

impl Approach {
    /// For a tree in which news can go out, and an answer come back, before the votes are due.
    pub const PATIENT: Self = Self {
        room_price: RoomPrice::Usual,
        shortfall: 0,
        room_plan: RoomPlan::Anew,
        has_margin: false,
        looks_ahead: false,
        doubt: 1,
    };

    /// For one whose farthest buses must vote before most news has come.
    pub const ONE_WAY: Self = Self { has_margin: true, looks_ahead: true, doubt: 4, ..Self::PATIENT };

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

/// When the room for ranges is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoomPlan {
    /// Each forecast tries again for all of it.
    Anew,
    /// Each limit keeps the aim that it has settled on between sessions.
    Rehearsed,
    /// The same, and its room hardly grows any more. The prices of more would have to cross the tree, and an answer come back.
    Held,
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
    /// How far connections are to give way.
    pub narrowing: Narrowing,
}

/// What one bus tells a neighbour of the connections in their tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Narrowing {
    /// The [narrowing](crate::Terms::narrowing) that it asks of the receiver, in 1,024ths of a step.
    pub steps: u16,
    /// Whether any connection on the sender's side may get more than its floors.
    pub can_narrow: bool,
}
