//! Voltage and current limits, as smooth augmented Lagrangian terms.
//!
//! The textbook term answers an excess `g` with the multiplier `max(0, estimate + penalty g)`. A [`Wall`] rounds
//! that corner, so that a bus near its limit already warns the others of the stiffness to come:
//!
//! ```text
//! multiplier = knee · softplus(g / width + shift)
//! ```
//!
//! [`Limits::update`] is the multiplier update. While a limit is exceeded it raises that wall's *effort*, which
//! first shifts the wall inwards and then raises its knee geometrically. So the limit is met whatever that takes:
//! a low-voltage bus held up by distant devices can need a million times the usual multiplier.
//!
//! The rounded corner has a price. A wall that pushes from inside its limit adds its *waste*, `multiplier · slack`,
//! to the gap between the cost and its lower bound. That is nothing for a few walls, but on a flat voltage profile
//! hundreds push at once. So a wasteful wall *retreats*, with a negative effort, and comes back when that is harmless.

use feederwide_model::{Line, Site};
use serde::{Deserialize, Serialize};

/// In squared voltage: an eighth of the tolerance.
const VOLTAGE_WIDTH: f64 = 2.5e-4;
/// As a share of the rating: a fifth of the tolerance.
const CURRENT_WIDTH: f64 = 1e-3;
/// What a wall at rest adds to the price for each width, as a share of the typical price.
const KNEE: f64 = 0.1;
/// A wall at rest stands just outside its limit, because pushing from inside costs money for nothing.
const RESTING_SHIFT: f64 = -1.5;
/// This many widths inside a wall, its multiplier is exactly 0.
const OUT_OF_REACH: f64 = 16.0;
/// Full turbulence makes a wall this many widths wider.
const WIDENING: f64 = 20.0;

/// Effort up to this shifts a wall, and effort beyond it stiffens it.
const MOST_SHIFT: f64 = 3.0;
/// The effort that multiplies the knee by `e`.
const EFFORT_PER_FOLD: f64 = 3.5;
const MOST_EFFORT: f64 = 52.0;
/// The update rests while the excess, in widths, is in this range: at most a fifth of the tolerance.
const MET: std::ops::RangeInclusive<f64> = 0.4..=1.0;
/// Effort gained a second for each width of excess, up to `MOST_DRIVE` widths.
const EFFORT_PER_S: f64 = 0.5;
const MOST_DRIVE: f64 = 10.0;

/// A wall retreats this many widths at most, and slowly, so that it still warns of its limit while a session is young.
const MOST_RETREAT: f64 = 6.0;
const RETREAT_PER_S: f64 = 0.25;
/// It comes back while it wastes less than this share of its allowance, and its limit has a width of slack.
const HARMLESS_WASTE: f64 = 0.125;

/// One limit on a quantity `x`.
#[derive(Clone, Copy, Debug)]
pub struct Wall {
    pub limit: f64,
    /// Negative for a lower limit.
    pub width: f64,
    knee: f64,
    shift: f64,
}

impl Wall {
    fn new(limit: f64, width: f64, knee: f64, effort: f64) -> Self {
        let gain = if effort > MOST_SHIFT { ((effort - MOST_SHIFT) / EFFORT_PER_FOLD).exp() } else { 1.0 };
        Self { limit, width, knee: knee * gain, shift: RESTING_SHIFT + effort.min(MOST_SHIFT) }
    }

    /// The multiplier at `x`, negative for a lower limit.
    pub fn push(&self, x: f64) -> f64 {
        let softplus = |depth: f64| depth.max(0.0) + (-depth.abs()).exp().ln_1p();
        self.depth(x).map_or(0.0, |depth| self.knee.copysign(self.width) * softplus(depth))
    }

    /// The slope of [`push`](Self::push).
    pub fn stiffness(&self, x: f64) -> f64 {
        self.depth(x).map_or(0.0, |depth| self.knee / self.width.abs() / (1.0 + (-depth).exp()))
    }

    /// What pushing at `x` adds to the duality gap. It is negative beyond the limit.
    fn waste(&self, x: f64) -> f64 {
        self.push(x) * (self.limit - x)
    }

    /// How fast `effort` should change at `x`, and where it should stop.
    fn course(&self, effort: f64, x: f64, allowance: f64) -> Option<(f64, f64)> {
        let (excess, waste) = (self.excess(x), self.waste(x));
        let drive = (excess - f64::midpoint(*MET.start(), *MET.end())).clamp(-MOST_DRIVE, MOST_DRIVE);
        if MET.contains(&excess) {
            None
        } else if drive > 0.0 {
            Some((EFFORT_PER_S * drive, MOST_EFFORT))
        } else if effort > 0.0 {
            Some((EFFORT_PER_S * drive, 0.0))
        } else if waste > allowance {
            Some((-RETREAT_PER_S, -MOST_RETREAT))
        } else {
            (waste < HARMLESS_WASTE * allowance && excess < -1.0).then_some((RETREAT_PER_S, 0.0))
        }
    }

    fn depth(&self, x: f64) -> Option<f64> {
        Some(self.excess(x) + self.shift).filter(|depth| *depth > -OUT_OF_REACH)
    }

    /// How many widths `x` lies beyond the limit.
    fn excess(&self, x: f64) -> f64 {
        (x - self.limit) / self.width
    }
}

/// The walls of one bus: two on its squared voltage, and one on its line's current if that is rated.
#[derive(Clone, Copy, Debug)]
pub struct Walls {
    pub high: Wall,
    pub low: Wall,
    pub current: Option<Wall>,
}

/// The multiplier estimates of a bus's upper voltage, lower voltage and current limits.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Limits {
    efforts: [f64; 3],
}

impl Limits {
    /// The walls for a bus at `impedance` from the source, in a tree whose typical price is `price`.
    pub fn walls(&self, site: &Site, line: &Line, impedance: f64, price: f64, turbulence: f64) -> Walls {
        let [high, low, current] = self.efforts;
        let wider = 1.0 + WIDENING * turbulence;
        // A voltage multiplier `mu` moves the price by `2 impedance mu`.
        let voltage_knee = KNEE * price / (2.0 * impedance.max(1e-5));
        let rating = line.i_max_pu.map(|rating| rating.max(1e-9));
        Walls {
            high: Wall::new(site.v_max_pu.powi(2), wider * VOLTAGE_WIDTH, voltage_knee, high),
            low: Wall::new(site.v_min_pu.powi(2), -wider * VOLTAGE_WIDTH, voltage_knee, low),
            current: rating
                .map(|rating| Wall::new(rating, wider * CURRENT_WIDTH * rating, KNEE * price, current)),
        }
    }

    /// Moves each wall against its excess, or against its waste beyond `allowance`, over `elapsed_s`.
    /// Returns whether any has further to go.
    pub fn update(&mut self, walls: &Walls, v: f64, current: f64, allowance: f64, elapsed_s: f64) -> bool {
        let limits = [(Some(walls.high), v), (Some(walls.low), v), (walls.current, current)];
        let mut moving = false;
        for (effort, (wall, x)) in self.efforts.iter_mut().zip(limits) {
            let Some(wall) = wall else {
                // A saved iterate can outlive its line's rating.
                *effort = 0.0;
                continue;
            };
            if let Some((rate, end)) = wall.course(*effort, x, allowance) {
                let (left, stride) = (end - *effort, rate * elapsed_s);
                let arrives = left.abs() <= stride.abs();
                *effort = if arrives { end } else { *effort + stride };
                moving |= !arrives;
            }
        }
        moving
    }

    /// Whether a limit has been pushed as hard as it can be, which marks an infeasible session.
    pub fn is_exhausted(&self) -> bool {
        self.efforts.contains(&MOST_EFFORT)
    }
}
