//! A cold iterate begins with soft limits, which harden while news crosses the tree twice, if there is time for that.
//!
//! A response does not show a limit that is slack. So from cold, each round trip finds some more limits that bind, and
//! swings the prices. With wide corners, every limit that is near shows some curvature from the start, and the iterate follows
//! the optimum as they narrow. An interior-point method does the same with its barrier.
//!
//! A deep unbalanced tree solves a guess before its first forecast, and its limits stay soft until that comes. Hard ones
//! would bind in the guess, and then hold the real flows to it until each had been released by a round trip.

use feederwide_model::{DeviceRange, Forecast, PhaseLoad, PlanningRows, Site};
use serde::{Deserialize, Serialize};

/// The limits begin as wide as this much [oscillation](crate::damping) would make them.
const FIRST_WIDENING: f64 = 0.5;
/// They harden in this long for each hop of the tree's diameter.
const HARDENING_S_PER_HOP: f64 = 0.15;
/// But they take at most this share of the time that the votes and the commit leave of a session.
const MOST_SHARE: f64 = 0.6;
const SESSION_S: f64 = 54.0;
const VOTING_S_PER_HOP: f64 = 0.0725;
const LEAST_FOR_SOLVING_S: f64 = 8.0;
const UNTIL_FORMED_S: f64 = 1e4;

const GUESSED_PRICE: f64 = 50.0;

/// What a tree can solve before its first forecast: its planning `rows`, or else no load and idle devices, and a guess at
/// the prices. Any positive prices give the lines their curvature, and a balanced solver scales the iterate to the real ones.
pub fn guess(site: &Site, rows: Option<&PlanningRows>) -> Forecast {
    const IDLE: DeviceRange = DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 };
    let PlanningRows { loads, ranges } = rows.cloned().unwrap_or_default();
    Forecast {
        energy_price: GUESSED_PRICE,
        loss_price: GUESSED_PRICE,
        load: PhaseLoad::total(&loads),
        phase_loads: loads,
        ranges: site.devices.iter().map(|device| *ranges.get(&device.id).unwrap_or(&IDLE)).collect(),
        ..Forecast::default()
    }
}

/// How far an iterate has come since it was cold.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ColdStart {
    age_s: f64,
    /// How long the limits take to harden; 0 until the solver is told about its tree.
    #[serde(skip)]
    duration_s: f64,
}

impl ColdStart {
    /// The diameter is not known until news has crossed the tree once. Until then the limits stay soft.
    pub fn set_diameter(&mut self, hops: Option<u16>) {
        self.duration_s = hops.map(f64::from).map_or(UNTIL_FORMED_S, |hops| {
            let for_solving_s = (SESSION_S - VOTING_S_PER_HOP * hops).max(LEAST_FOR_SOLVING_S);
            (HARDENING_S_PER_HOP * hops).min(MOST_SHARE * for_solving_s)
        });
    }

    /// Returns whether the limits have yet to harden.
    pub fn advance(&mut self, elapsed_s: f64) -> bool {
        let was_soft = self.widening() > 0.0;
        // Once hard they stay so, also while a restarted bus waits to hear the diameter.
        self.age_s = if was_soft { self.age_s + elapsed_s } else { f64::MAX };
        was_soft
    }

    pub fn widening(&self) -> f64 {
        if self.age_s < self.duration_s { FIRST_WIDENING * (1.0 - self.age_s / self.duration_s) } else { 0.0 }
    }
}
