//! Whether a bus's swings have come to rest.
//!
//! A vote is credited with them, but they are for the setpoints that the other buses had a journey earlier. So while there is time,
//! a bus does not vote until they have stood still for as long as an answer takes.

use feederwide_model::{Instant, Spread};
use std::time::Duration;

/// A swing has moved once it differs by this share of how far its phasor can go.
const LEAST_SHARE: f32 = 0.003;
/// No lesser change matters.
const LEAST_PU: f32 = 1e-5;
/// They must stand still for so many crossings of the tree.
const CROSSINGS: u32 = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Settling {
    /// The greatest swing of each kind when they last moved...
    swings: [f32; 3],
    /// ...and when that was, until they have rested.
    moved_at: Option<Instant>,
}

impl Settling {
    pub fn follow(&mut self, spread: &Spread, now: Instant) {
        let legs = || spread.towards_limits.iter();
        let swings = [
            legs().map(|[high, low, _]| high.linear + low.linear).fold(0.0, f32::max),
            legs().map(|[.., current]| current.linear).fold(0.0, f32::max),
            spread.flow_mw.iter().map(|swing| swing.linear).sum(),
        ];
        let sizes = [spread.voltage_pu, spread.current_pu, spread.current_pu].map(|size| size as f32);
        if (0..3).any(|kind| (swings[kind] - self.swings[kind]).abs() > LEAST_SHARE * sizes[kind] + LEAST_PU)
        {
            *self = Self { swings, moved_at: Some(now).filter(|_| !spread.is_none()) };
        }
    }

    /// When they will have rested, in a tree with this `crossing`.
    pub fn due(&self, crossing: Option<Duration>) -> Option<Instant> {
        Some(self.moved_at? + crossing? * CROSSINGS)
    }

    /// Returns whether they have just done so.
    pub fn rest_if_due(&mut self, crossing: Option<Duration>, now: Instant) -> bool {
        let is_due = self.due(crossing).is_some_and(|due| due <= now);
        self.moved_at.take_if(|_| is_due).is_some()
    }

    pub fn are_moving(&self) -> bool {
        self.moved_at.is_some()
    }
}
