//! One kink of a limit's cost, as a smoothed augmented Lagrangian term.
//!
//! For a limit that is exceeded by `g`, the textbook term has the derivative `max(0, estimate + penalty g)`, which
//! is the limit's multiplier. A [`Corner`] rounds that, so that a bus near its limit already reports some of the
//! curvature that is to come. If the kink has a price, the multiplier levels off there in the same way:
//!
//! ```text
//! multiplier = gain · (softplus(t) - softplus(t - price / gain)),      t = g / width + shift,   softplus(t) = ln(1 + eᵗ)
//! ```
//!
//! [`Corner::update`] is the multiplier update. Each corner has one number, its *multiplier state*, which rises while
//! it is passed. At first that raises `shift`, which is the textbook's additive update. Beyond
//! [`MOST_SHIFT`] it raises `gain` geometrically, because a low-voltage bus that is held up by distant devices can
//! need a million times the usual multiplier.
//!
//! The rounding has a cost. A limit that is slack still has a small multiplier, and `multiplier · slack`, its
//! *complementarity gap*, adds to the gap between the cost and its lower bound. That is nothing for a few limits, but
//! on a flat voltage profile hundreds are nearly binding at once. So the state of a corner whose gap is too large goes
//! below zero, which moves it outwards, and returns to zero when that is harmless.
//!
//! If no setpoints keep a limit that has no price, its multiplier grows without bound, and if some do, it stays finite. Once it has
//! *run away*, and is as great as [`MOST_STATE`] makes it, the feeder turns to its [nearest miss](crate::nearest_miss).
//!
//! A deep tree's [margin](crate::margin) moves each corner inwards, unless its state shows that it is hard to keep as it is.

/// With state 0 the corner lies just outside the limit, which keeps the complementarity gap small.
const BASE_SHIFT: f64 = -1.5;
/// This many widths inside the corner, the multiplier is exactly 0.
const OUT_OF_REACH: f64 = 16.0;
/// The gain is at most this share of the price. The multiplier then reaches the price within half a tolerance.
const MOST_GAIN_SHARE: f64 = 0.5;
/// A corner has given way once its multiplier is this share of its price.
const GIVEN_WAY: f64 = 0.9;

/// A state up to this shifts the corner, and one beyond it raises the gain.
pub const MOST_SHIFT: f64 = 3.0;
/// The rise in the state that multiplies the gain by `e`.
const STATE_PER_FOLD: f64 = 3.5;
pub const MOST_STATE: f64 = 52.0;
/// The update rests while the excess, in widths, is in this range: at most a fifth of the tolerance.
const DEAD_BAND: std::ops::RangeInclusive<f64> = 0.4..=1.0;
/// The rise of the state in a second, for each width of excess up to `MOST_ERROR` widths.
const STATE_PER_S: f64 = 0.5;
const MOST_ERROR: f64 = 10.0;

/// The corner moves outwards this many widths at most, and slowly, so that it is still felt early in a session.
const MOST_RELAXATION: f64 = 6.0;
const RELAXATION_PER_S: f64 = 0.25;
/// It moves back while its gap is less than this share of its allowance, and its limit has a width of slack.
const HARMLESS_GAP: f64 = 0.125;

/// A limit that is hard to keep gives up its margin, as its state rises through this range.
const MARGIN_YIELDS: std::ops::Range<f64> = 20.0..28.0;

/// What a [`Corner`] on a quantity `x` is made from.
#[derive(Clone, Copy)]
pub struct Shape {
    /// Negative for a lower limit.
    pub width: f64,
    /// The gain at state 0.
    pub gain: f64,
    /// The units of margin that move it inwards, and the size of one.
    pub units: f64,
    pub unit: f64,
}

/// The penalty term of one kink in the cost of a quantity `x`.
#[derive(Clone, Copy, Debug)]
pub struct Corner {
    pub at: f64,
    /// Negative for a lower limit.
    pub width: f64,
    pub gain: f64,
    shift: f64,
    /// The greatest multiplier. Infinite for a limit that must be kept.
    pub price: f64,
    /// The state beyond which the gain no longer grows.
    top_state: f64,
    /// How far one unit of margin moves it.
    margin_unit: f64,
}

/// A limit's excess, in the unit that gives its penalty a curvature of 1 beyond the corner.
pub struct ScaledExcess {
    pub value: f64,
    /// Its derivative in the limited quantity.
    pub slope: f64,
    /// The width of the corner.
    pub rounding: f64,
}

/// The factor by which a multiplier state raises the gain.
fn growth(state: f64) -> f64 {
    if state > MOST_SHIFT { ((state - MOST_SHIFT) / STATE_PER_FOLD).exp() } else { 1.0 }
}

pub fn softplus(t: f64) -> f64 {
    t.max(0.0) + (-t.abs()).exp().ln_1p()
}

impl Corner {
    pub fn new(at: f64, price: f64, Shape { width, gain, units, unit }: Shape, state: f64) -> Self {
        let most_gain = MOST_GAIN_SHARE * price;
        let top_state = match price.is_finite() {
            true => (MOST_SHIFT + STATE_PER_FOLD * (most_gain / gain).ln().max(0.0)).min(MOST_STATE),
            false => MOST_STATE,
        };
        let kept = (MARGIN_YIELDS.end.min(top_state) - state)
            / (MARGIN_YIELDS.end - MARGIN_YIELDS.start).min(top_state);
        let margin_unit = unit * kept.clamp(0.0, 1.0);
        Self {
            at: at - (units * margin_unit).copysign(width),
            width,
            gain: (gain * growth(state)).min(most_gain),
            shift: BASE_SHIFT + state.min(MOST_SHIFT),
            price,
            top_state,
            margin_unit,
        }
    }

    /// A corner without a price, which begins to push five widths inside `at`.
    pub fn wall(at: f64, width: f64, gain: f64) -> Self {
        Self { at, width, gain, shift: 3.0, price: f64::INFINITY, top_state: MOST_STATE, margin_unit: 0.0 }
    }

    /// A corner without a price or a state, which has been `loosened` by so much. Its [`margin_price`](Self::margin_price) is that of taking this back.
    pub fn loosened(at: f64, loosened: f64, width: f64, gain: f64) -> Self {
        Self { shift: 0.0, margin_unit: loosened.abs(), ..Self::wall(at, width, gain) }
    }

    /// The multiplier at `x`, negative for a lower limit.
    pub fn multiplier(&self, x: f64) -> f64 {
        self.less_beyond_price(x, |depth| self.gain.copysign(self.width) * softplus(depth))
    }

    /// The derivative of [`multiplier`](Self::multiplier).
    pub fn multiplier_slope(&self, x: f64) -> f64 {
        self.less_beyond_price(x, |depth| self.gain / self.width.abs() / (1.0 + (-depth).exp()))
    }

    /// A `term` of how many widths `x` lies beyond the corner, less the same beyond where the price is reached.
    fn less_beyond_price(&self, x: f64, term: impl Fn(f64) -> f64) -> f64 {
        let (depth, to_price) = (self.excess(x) + self.shift, self.price / self.gain);
        match depth {
            _ if depth - to_price > -OUT_OF_REACH => {
                // Far beyond, the two terms would be huge and cancel.
                let depth = depth.min(to_price + 2.0 * OUT_OF_REACH);
                term(depth) - term(depth - to_price)
            }
            _ if depth > -OUT_OF_REACH => term(depth),
            _ => 0.0,
        }
    }

    /// The same penalty in the excess `t` for which the multiplier is `dt/dx · rounding · softplus(t / rounding)`.
    pub fn scaled_excess(&self, x: f64) -> ScaledExcess {
        let rounding = (self.gain * self.width.abs()).sqrt();
        ScaledExcess {
            value: rounding * (self.excess(x) + self.shift),
            slope: rounding / self.width,
            rounding,
        }
    }

    /// What the rounding adds to the duality gap at `x`. It is negative beyond the corner.
    pub fn complementarity_gap(&self, x: f64) -> f64 {
        self.multiplier(x) * (self.at - x)
    }

    /// What one more unit of margin would cost at `x`.
    pub fn margin_price(&self, x: f64) -> f64 {
        self.multiplier(x).abs() * self.margin_unit
    }

    /// Whether the multiplier at `x` has reached the price.
    pub fn has_given_way(&self, x: f64) -> bool {
        self.price.is_finite() && self.multiplier(x).abs() >= GIVEN_WAY * self.price
    }

    /// Whether the multiplier at `x` has no price, and is as great as the greatest state makes it.
    pub fn has_run_away(&self, state: f64, x: f64) -> bool {
        self.price.is_infinite() && growth(state) * self.excess(x) >= growth(MOST_STATE)
    }

    /// Moves `state` against the excess at `x`, or against a complementarity gap beyond its `allowance`, over
    /// `elapsed_s`. Returns whether it has further to go.
    pub fn update(&self, state: &mut f64, x: f64, allowance: f64, elapsed_s: f64) -> bool {
        *state = state.min(self.top_state);
        let Some((rate, bound)) = self.rate_and_bound(*state, x, allowance) else { return false };
        let (left, stride) = (bound - *state, rate * elapsed_s);
        let arrives = left.abs() <= stride.abs();
        *state = if arrives { bound } else { *state + stride };
        assert!((-MOST_RELAXATION..=MOST_STATE).contains(state), "a multiplier state stays in its range");
        !arrives
    }

    /// How fast `state` should change at `x`, and where it should stop.
    fn rate_and_bound(&self, state: f64, x: f64, allowance: f64) -> Option<(f64, f64)> {
        let (excess, gap) = (self.excess(x), self.complementarity_gap(x));
        let target = f64::midpoint(*DEAD_BAND.start(), *DEAD_BAND.end());
        let error = (excess - target).clamp(-MOST_ERROR, MOST_ERROR);
        if DEAD_BAND.contains(&excess) {
            None
        } else if error > 0.0 {
            Some((STATE_PER_S * error, self.top_state))
        } else if state > 0.0 {
            // Two limits that leave next to no room between them have little slack, however far too high their gains are.
            let is_too_high = self.price.is_infinite() && state > MOST_SHIFT && gap > allowance;
            let folds = if is_too_high { (gap / allowance).ln() } else { 0.0 };
            Some((STATE_PER_S * error.min(-folds.min(MOST_ERROR)), 0.0))
        } else if gap > allowance {
            Some((-RELAXATION_PER_S, -MOST_RELAXATION))
        } else {
            (gap < HARMLESS_GAP * allowance && excess < -1.0).then_some((RELAXATION_PER_S, 0.0))
        }
    }

    /// How many widths `x` lies beyond the kink.
    fn excess(&self, x: f64) -> f64 {
        (x - self.at) / self.width
    }
}
