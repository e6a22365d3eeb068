//! A session's [bounds](feederwide_model::FlowLimit) on the real power `P` that arrives at a bus.
//!
//! In the primal half each is one more condition. The dual half adds `toll · P - rent`, which is the toll's size times the
//! bound's excess, and so is positive at no feasible point.
//!
//! The [window](feederwide_model::Window) of a rating is one more bound. It is room that the optimum keeps too.

use crate::{Frozen, USABLE};
use feederwide_model::{FlowBound, FlowExposure, Forecast, Limit, Spread};

/// A window that rests on the ranges of an earlier session earns no credit.
const UP_TO_DATE: f32 = 0.99;

impl<E> Frozen<'_, E> {
    /// Those of its forecast, and that of its window.
    pub(crate) fn flow_bounds(&self) -> impl Iterator<Item = FlowBound> + use<E> {
        let window =
            self.spread.window.filter(|_| self.spread.up_to_date[Limit::Current as usize] > UP_TO_DATE);
        self.forecast.flow_bounds().chain(window.map(|window| window.bound))
    }
}

/// What the power flow must be proved not to pass: at the expected point, or `for_ranges`.
pub fn proved_mw(spread: &Spread, bound: FlowBound, for_ranges: bool) -> f64 {
    let usual_mw = bound.most_mw + USABLE * bound.tolerance_mw;
    match exposure(spread, bound) {
        Some(FlowExposure { worst, .. }) if for_ranges => bound.most_mw + worst.excess(),
        Some(FlowExposure { kept_mw, .. }) => usual_mw - kept_mw,
        None => usual_mw,
    }
}

/// What its bus declares of a `bound`, if that lacks room.
pub fn exposure(spread: &Spread, bound: FlowBound) -> Option<FlowExposure> {
    spread.flow_exposure[usize::from(bound.kind == Limit::Export)].filter(|_| !bound.is_target)
}

/// The two numbers of that term.
#[derive(Clone, Copy, Debug, Default)]
pub struct Toll {
    pub price: f64,
    pub rent: f64,
}

impl Toll {
    /// At the `estimated` price, if the forecast has a bound on that side. The optimum keeps room for the ranges, as at any limit.
    pub fn new<E>(own: &Frozen<E>, estimated: f64) -> Self {
        let spread = own.spread;
        let with_room = |bound: FlowBound| {
            let room_mw = spread.flow_mw[usize::from(bound.kind == Limit::Export)].linear
                * spread.up_to_date[Limit::Current as usize];
            let kept_mw = exposure(spread, bound).map_or(f64::INFINITY, |exposure| exposure.kept_mw);
            if bound.is_target { bound.most_mw } else { bound.most_mw - kept_mw.min(room_mw.into()) }
        };
        let is_priced =
            |bound: &FlowBound| (0.0..Forecast::LARGEST).contains(&(bound.kind.sign() * estimated));
        let tightest_mw = own.flow_bounds().filter(is_priced).map(with_room).reduce(f64::min);
        tightest_mw.map_or_else(Self::default, |mw| Self { price: estimated, rent: estimated.abs() * mw })
    }
}
