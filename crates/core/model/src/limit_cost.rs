//! A limit as a cost: convex, and piecewise linear in the square of the limited voltage or current.
//!
//! ```text
//! cost │                     ╱
//!      │                    ╱    the margin's price and the excess price: infinite, unless with best effort
//!      │             __--‾‾      the margin's price
//!    0 └────────────┬──────┬──── magnitude
//!            margin's edge limit
//! ```
//!
//! Without a margin and without best effort, that is an ordinary constraint. `docs/study/soft-limits.md` has the whole story.

use crate::{Limit, Reach, Site};
use serde::{Deserialize, Serialize};

/// Even with best effort, a voltage stays within this above its band. The lower bounds on the cost need some such range.
const MOST_OVERVOLTAGE_PU: f64 = 0.2;
/// It also stays above this, which is about where a load of constant power makes it collapse.
const LEAST_VOLTAGE_PU: f64 = 0.5;

/// A margin takes at most this share of a voltage band from each end, or of a rating.
const WIDEST_MARGIN: f64 = 0.4;

/// What a tree commits if it cannot have everything. Each level includes those before it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Policy {
    /// Only setpoints that are proved to keep every limit, and to be within 1% of the optimum. If that is almost zero
    /// and time runs out, also those within 1% of [the least cost scale](crate::tolerance::cost_scale), as unproved.
    #[default]
    Strict,
    /// If time runs out before their cost is proved, setpoints that are proved to keep every limit.
    // Gains sessions that fail only for want of a proof of their cost, such as two on the unrated IEEE 8500 that were
    // truly 0.5 to 0.6% over the optimum. Off since it gives up the promise of 1%: another commit was 71% over. Turn it
    // on if such failures leave old setpoints that overload a line. See journal/soft-limits.md.
    SafeButUnproved,
    /// Setpoints that exceed limits too, at a price, and by no more than each bus has declared.
    // Gains sessions in which some limit cannot be kept: 24 of 24 warm ones on the reference case with weak lines
    // (docs/results.md). Off since it gives up the promises of the limits and of the cost, and the worst commit of
    // those runs was 249% over the optimum. Turn it on if one incurable limit fails every session of its tree. See
    // journal/soft-limits.md.
    BestEffort,
}

/// The margin and the prices of one kind of limit.
///
/// A price is per hour, and per pu of voltage or per MVA of current, as measured at the limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Prices {
    /// How far inside the limit the cost begins, in the units of [`Limit::tolerance`].
    // Gains room for a wrong forecast. With an error of 5%, 4 of 12 noon sessions broke a limit, and hard limits that
    // were 0.002 pu and 3% tighter cured that for 0.7% of the cost. It is 0 unless `limits.csv` sets it, since the 1%
    // does not count that cost and no one width suits all feeders. Set it for any real feeder, as the importers do. See
    // journal/weather.md.
    pub margin: f64,
    /// The price from there on.
    pub margin_price: f64,
    /// The further price beyond the limit, with best effort.
    pub excess_price: f64,
}

/// How a bus's limits give way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Softness {
    /// Both ends of its voltage band.
    pub voltage: Prices,
    /// Its line's rating.
    pub current: Prices,
    /// Whether the [`Policy`] is best effort. That belongs to a run, so it is no part of a case or a fingerprint.
    #[serde(skip)]
    pub is_best_effort: bool,
}

impl Default for Softness {
    fn default() -> Self {
        Self {
            voltage: Prices { margin: 0.0, margin_price: 300.0, excess_price: 1e5 },
            current: Prices { margin: 0.0, margin_price: 1e3, excess_price: 1e4 },
            is_best_effort: false,
        }
    }
}

impl Softness {
    /// Whether any of the bus's limits has a margin.
    pub fn has_margin(&self) -> bool {
        self.voltage.margin.max(self.current.margin) > 0.0
    }

    /// Whether a case need not mention it.
    pub fn is_default(&self) -> bool {
        Self { is_best_effort: false, ..*self } == Self::default()
    }
}

/// A point at which a limit's cost gets steeper.
#[derive(Clone, Copy, Debug)]
pub struct Kink {
    /// The magnitude there.
    pub at: f64,
    /// What it adds to the slope, for each unit of the *squared* magnitude. Infinite if it cannot be passed.
    pub slope: f64,
}

/// One limit of one bus.
#[derive(Clone, Copy, Debug)]
pub struct LimitCost {
    /// Which.
    pub kind: Limit,
    /// The edge of its margin, if it has one.
    pub margin: Option<Kink>,
    /// The limit itself.
    pub limit: Kink,
}

impl Site {
    /// A source has no limits, and a line need not have a rating.
    pub fn limit_cost(&self, kind: Limit) -> Option<LimitCost> {
        let (line, Softness { voltage, current, is_best_effort }) = (self.line?, self.softness);
        let band = self.v_max_pu - self.v_min_pu;
        let (at, prices, room, squares_per_unit) = match kind {
            Limit::VoltageHigh => (self.v_max_pu, voltage, band, 2.0),
            Limit::Import | Limit::Export => return None,
            Limit::VoltageLow => (self.v_min_pu, voltage, band, 2.0),
            Limit::Current => {
                line.i_max_pu.map(|i_max| i_max.max(1e-9)).map(|at| (at, current, 1.0, 2.0 * at))?
            }
        };
        let margin = (prices.margin > 0.0).then(|| Kink {
            at: kind.beyond(at, -prices.margin.min(WIDEST_MARGIN * room)),
            slope: prices.margin_price / squares_per_unit,
        });
        let slope = if is_best_effort { prices.excess_price / squares_per_unit } else { f64::INFINITY };
        Some(LimitCost { kind, margin, limit: Kink { at, slope } })
    }
}

impl LimitCost {
    /// The same limit, moved inwards by so much `room` for the devices that cannot be commanded. Its margin's edge stays where it is.
    pub fn with_room(self, room_pu: f64) -> Self {
        let at = (self.limit.at - self.kind.sign() * room_pu).max(1e-9);
        let margin = self.margin.filter(|edge| self.kind.sign() * (at - edge.at) > 0.0 || room_pu == 0.0);
        Self { margin, limit: Kink { at, ..self.limit }, ..self }
    }

    /// The magnitude that no feasible point passes. With best effort, a current has none.
    pub fn farthest(&self) -> f64 {
        match self.kind {
            _ if self.limit.slope.is_infinite() => self.limit.at,
            Limit::Current | Limit::Import | Limit::Export => f64::INFINITY,
            Limit::VoltageHigh => self.limit.at + MOST_OVERVOLTAGE_PU,
            Limit::VoltageLow => self.limit.at.min(LEAST_VOLTAGE_PU),
        }
    }

    /// The magnitude that lies so many `tolerances` beyond `reach`. No declaration moves a limit that has no price.
    pub fn bound(&self, reach: Reach, tolerances: f64) -> f64 {
        let Self { kind, margin, limit } = *self;
        let (at, declared) = match reach {
            Reach::Kept => (margin.unwrap_or(limit).at, 0.0),
            Reach::InMargin => (limit.at, 0.0),
            Reach::Beyond(whole) => (limit.at, f64::from(whole) * kind.tolerance()),
        };
        let allowed = kind.excess(limit.at, self.farthest()).max(0.0);
        kind.beyond(at, declared.min(allowed) + tolerances * kind.tolerance())
    }

    /// The same for all that left-out devices may do. A margin does not count there, and any limit may have an `exposure`.
    pub fn bound_for_ranges(&self, reach: Reach, exposure: Reach, tolerances: f64) -> f64 {
        match exposure {
            Reach::Beyond(whole) if exposure > reach => {
                self.bound(Reach::InMargin, f64::from(whole) + tolerances)
            }
            _ => self.bound(reach.max(Reach::InMargin), tolerances),
        }
    }

    /// The kinks that can be passed, from the inside.
    pub fn priced_kinks(&self) -> impl Iterator<Item = Kink> + use<> {
        self.margin.into_iter().chain([self.limit]).filter(|kink| kink.slope.is_finite())
    }

    /// What `magnitude` costs an hour, if the limit itself counts as kept to so many `tolerances`. Any further, the whole
    /// excess is paid for. It leaves out the infinite cost beyond [`farthest`](Self::farthest).
    pub fn of(&self, magnitude: f64, tolerances: f64) -> f64 {
        let Self { kind, margin, limit } = *self;
        let is_exceeded =
            limit.slope.is_finite() && kind.excess(limit.at, magnitude) > tolerances * kind.tolerance();
        let beyond = |Kink { at, slope }| slope * (kind.sign() * (magnitude.powi(2) - at * at)).max(0.0);
        margin.into_iter().chain(is_exceeded.then_some(limit)).map(beyond).sum()
    }

    /// A straight line that is nowhere above the cost, as a single kink that goes on below zero: `cost(x) >= ± slope
    /// (x² - at²)`. Its slope is as near to `wanted` as the prices allow.
    ///
    /// For each kink, `slope max(0, e) >= part e` if `0 <= part <= slope`. The inner kink takes all that it can, since
    /// its `e` is the greater. The sum of those lines is zero at the mean of the kinks' squares, weighted by the parts.
    pub fn tangent(&self, wanted: f64) -> Kink {
        let Kink { at: edge, slope: margin_slope } = self.margin.unwrap_or(Kink { slope: 0.0, ..self.limit });
        let slope = wanted.max(0.0).min(margin_slope + self.limit.slope);
        let inner_share = if slope > margin_slope { margin_slope / slope } else { 1.0 };
        let square = self.limit.at.powi(2);
        Kink { at: (square + inner_share * (edge.powi(2) - square)).sqrt(), slope }
    }
}
