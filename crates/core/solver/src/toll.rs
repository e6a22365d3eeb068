//! A bound or a target for the real power `P` that arrives at a bus, as a price on that power: the *toll*.
//!
//! It is the method of multipliers for `low <= P <= high`, with a rounded corner:
//!
//! ```text
//! toll(P) = ramp(estimate + ρ (P - high)) - ramp(-estimate - ρ (P - low)),        ramp(x) ≈ max(0, x)
//! ```
//!
//! The estimate follows the toll, so `P` comes to rest on the bound itself, however soft `ρ` is. A [corner](crate::corner)
//! rests up to a width beyond its limit, which would not do for a target, or for a bound of 0 on a large flow.
//!
//! A bound keeps room for the [ranges](crate::spread). It gives up only the part of that which the devices cannot make, and is then exposed.
//! The [window] of a rating is one more bound, with a lower price.

use crate::corner::softplus;
use crate::room::{DECLARED_ALLOWANCES, NEARLY_WASTEFUL, keeps_allowance, price_of_room};
use crate::scale::Scales;
use crate::search::fixed_point;
use crate::session::Task;
use crate::window::{self, WindowState};
use feederwide_model::{
    Approach, BusId, FlowBound, FlowExposure, FlowLimit, Limit, Swing, Violation, Window,
};

/// An excess of this share of the subtree's size doubles the prices in it.
const SPAN_SHARE: f64 = 0.02;
/// Full oscillation adds this many spans.
const WIDENING: f64 = 10.0;
/// The corner is rounded over this share of the typical price, and so many of those inside it the toll is exactly 0.
const ROUNDING_SHARE: f64 = 0.02;
const OUT_OF_REACH: f64 = 10.0;
/// The toll ends at this many typical prices. So it gives way before a voltage or a current does, and is blamed itself.
const MOST_TOLL: f64 = 100.0;
/// In a second, the estimate moves by at most this share of the prices.
const MOST_RISE_PER_S: f64 = 0.7;
/// It rests once it is within this share of the typical price from the toll.
const AT_REST: f64 = 1e-3;
/// A proof needs about this share of the subtree's size to spare, and the ranges' allowance. The bound's tolerance counts towards both.
const SPARE_SHARE: f64 = 5e-4;
/// The proof gives away a share of the whole way that the flow can go, even if all of that leads away from the bound. Each step of
/// a [shortfall](feederwide_model::Approach::shortfall) allows for this much of it.
const SHORTFALL_SHARE: f64 = 0.015;
/// A bound is blamed once it has been missed for so long, at a toll of so many typical prices.
const PATIENCE_S: f64 = 6.0;
const HOPELESS_TOLL: f64 = 20.0;
/// The room that goes on lacking at such a toll is given up with this share of the subtree's size, which lets the toll fall again.
const RELIEF_SHARE: f64 = 0.01;

/// The toll as a function of the flow, for one step.
#[derive(Clone, Copy, Debug)]
pub struct Toll {
    /// The most that is aimed at for the import, and for the export.
    most_mw: [f64; 2],
    /// The greatest toll on each, in typical prices.
    most_toll: [f64; 2],
    estimate: f64,
    stiffness: f64,
    typical_price: f64,
}

impl Toll {
    /// What one more MW costs at this flow. It is negative where export is bounded.
    pub fn at(&self, flow_mw: f64) -> f64 {
        let [import, export] = self.depths(flow_mw).map(|depth| depth.map_or(0.0, softplus));
        self.typical_price * (ROUNDING_SHARE * (import - export)).clamp(-self.most_toll[1], self.most_toll[0])
    }

    /// The derivative of [`at`](Self::at).
    pub fn slope(&self, flow_mw: f64) -> f64 {
        let toll = self.at(flow_mw);
        if toll.abs() >= self.most_toll[usize::from(toll < 0.0)] * self.typical_price {
            return 0.0;
        }
        self.depths(flow_mw).into_iter().flatten().map(|depth| self.stiffness / (1.0 + (-depth).exp())).sum()
    }

    /// Finds the toll that agrees with the `flow` which it leads to. The last call of that is for the answer.
    pub fn settle(&self, guess_mw: f64, flow: impl FnMut(f64) -> f64) {
        let width_mw = ROUNDING_SHARE * self.typical_price / self.stiffness;
        fixed_point(guess_mw, width_mw, |flow_mw| self.at(flow_mw), flow);
    }

    /// How many roundings each ramp's argument is, unless it is out of reach.
    fn depths(&self, flow_mw: f64) -> [Option<f64>; 2] {
        [(1.0, self.most_mw[0]), (-1.0, self.most_mw[1])].map(|(sign, most_mw)| {
            let price = sign * self.estimate + self.stiffness * (sign * flow_mw - most_mw);
            Some(price / (ROUNDING_SHARE * self.typical_price)).filter(|&depth| depth > -OUT_OF_REACH)
        })
    }
}

/// What a bus keeps of its toll between steps.
#[derive(Clone, Copy, Debug, Default)]
pub struct TollState {
    pub estimate: f64,
    /// Rises while a bound is missed at a hopeless toll, and falls otherwise.
    missed_s: f64,
    /// Which that is, and the least that it has been missed by meanwhile.
    miss: Option<(Limit, f64)>,
    /// For import, and for export.
    rooms: [FlowRoom; 2],
    pub window: WindowState,
}

/// What one bound has given up of its room in this session.
#[derive(Clone, Copy, Debug, Default)]
struct FlowRoom {
    /// All that it still keeps, unless that is the whole.
    kept_mw: Option<f64>,
    /// How long it has been short of its room at a hopeless toll.
    short_s: f64,
    exposure: Option<FlowExposure>,
}

fn way(bound: FlowBound) -> usize {
    usize::from(bound.kind == Limit::Export)
}

/// How far the ranges may move the flow towards a `bound`, with all that the proof has turned out to need.
fn swing(Task { spread, approach, .. }: Task, bound: FlowBound) -> Swing {
    let (swing, [rise, fall]) = (spread.flow_mw[way(bound)], spread.flow_mw);
    let whole_way_mw = f64::from(rise.linear + fall.linear).max(spread.current_pu);
    let further_mw = SHORTFALL_SHARE * f64::from(approach.shortfall) * whole_way_mw;
    Swing { allowance: swing.allowance + further_mw as f32, ..swing }
}

impl TollState {
    /// Nothing if neither the forecast nor a window asks anything of the flow. `unrest` is from 0 to 1.
    pub fn toll(&self, task: Task, scales: &Scales, unrest: f64) -> Option<Toll> {
        let limit = task.forecast.flow_limit.or(task.spread.window.map(|_| FlowLimit::default()))?;
        let (size, typical_price, margin) = (scales.subtree.size(), scales.prices.typical, scales.inset());
        let mut most_mw = [f64::INFINITY; 2];
        for bound in limit.bounds().filter(|bound| !bound.is_target) {
            let [for_ranges, for_proof, _] = self.room_mw(task, scales, bound);
            let for_depth = margin.units * margin.unit_share * bound.most_mw.min(size);
            most_mw[way(bound)] = bound.most_mw - for_proof - for_depth - for_ranges;
        }
        if let Some(target_mw) = limit.target_mw.map(|mw| mw.min(most_mw[0]).max(-most_mw[1])) {
            most_mw = [target_mw, -target_mw];
        }
        let mut most_toll = [MOST_TOLL; 2];
        if let Some(window) = task.spread.window {
            // The session's own bounds and targets come first.
            let (own, other) = (way(window.bound), 1 - way(window.bound));
            if most_mw[own].is_infinite() {
                most_toll[own] = price_of_room(task.approach);
            }
            most_mw[own] = most_mw[own].min(window::aim_mw(task, scales, window).max(-most_mw[other]));
        }
        let span_mw = SPAN_SHARE * size * (1.0 + WIDENING * unrest);
        let stiffness = (typical_price + self.estimate.abs()) / span_mw;
        Some(Toll { most_mw, most_toll, estimate: self.estimate, stiffness, typical_price })
    }

    /// The room that a `bound` keeps for the ranges and for the proof, and what more the proof may need than the cost tolerance pays for.
    fn room_mw(&self, task: Task, scales: &Scales, bound: FlowBound) -> [f64; 3] {
        let Swing { linear, allowance, .. } = swing(task, bound);
        let [least, whole] = [0.0, allowance.into()]
            .map(|mw: f64| (SPARE_SHARE * scales.subtree.size() + mw - bound.tolerance_mw).max(0.0));
        let (for_ranges, for_proof) = match self.rooms[way(bound)].kept_mw {
            Some(kept_mw) => (kept_mw.min(linear.into()), least),
            None if !keeps_allowance(task.site, task.approach) => (linear.into(), least),
            None => (linear.into(), (scales.allowance_budget() / self.estimate.abs()).min(whole).max(least)),
        };
        [for_ranges, for_proof, whole - for_proof]
    }

    /// Two bounds would cross if their rooms were wider than the window between them, so each then keeps only its share of
    /// that. Returns whether this `bound` has given up room.
    fn share_window(&mut self, task: Task, scales: &Scales, bound: FlowBound) -> bool {
        let both = task.forecast.flow_limit.and_then(|limit| limit.import_max_mw.zip(limit.export_max_mw));
        let Some((import_mw, export_mw)) = both else { return false };
        let window_mw = (import_mw + export_mw - RELIEF_SHARE * scales.subtree.size()).max(0.0);
        let wanted_mw = task.spread.flow_mw.map(|swing| f64::from(swing.linear));
        let share_mw = window_mw * wanted_mw[way(bound)] / (wanted_mw[0] + wanted_mw[1]);
        let kept_mw = &mut self.rooms[way(bound)].kept_mw;
        let is_cramped = wanted_mw[0] + wanted_mw[1] > import_mw + export_mw
            && kept_mw.is_none_or(|kept_mw| kept_mw > share_mw + SPARE_SHARE * scales.subtree.size());
        if is_cramped {
            *kept_mw = Some(share_mw);
        }
        is_cramped
    }

    /// Gives up what cannot be had of a `bound`'s room, and says what to declare. Returns whether that needs another step.
    fn review_room(
        &mut self,
        task: Task,
        scales: &Scales,
        bound: FlowBound,
        flow_mw: f64,
        elapsed_s: f64,
    ) -> bool {
        let is_cramped = self.share_window(task, scales, bound);
        let [wanted_mw, _, unpaid_mw] = self.room_mw(task, scales, bound);
        let (spread, room, size) = (task.spread, &mut self.rooms[way(bound)], scales.subtree.size());
        let (left_mw, price) =
            (-bound.excess_mw(flow_mw), bound.kind.sign() * self.estimate / scales.prices.typical);
        let is_short = wanted_mw > 0.0
            && price > HOPELESS_TOLL
            && left_mw
                < wanted_mw + f64::from(swing(task, bound).allowance) * f64::from(room.kept_mw.is_none());
        room.short_s = if is_short { room.short_s + elapsed_s } else { 0.0 };
        let has_failed = task.approach.is_hurried() || task.approach.shortfall == Approach::MOST_SHORTFALL;
        let is_wasteful =
            has_failed && wanted_mw > 0.0 && bound.kind == Limit::Export && price > NEARLY_WASTEFUL;
        if is_wasteful {
            room.kept_mw = Some(0.0);
        } else if room.short_s > crate::room::PATIENCE_S {
            (room.kept_mw, room.short_s) = (Some((left_mw - RELIEF_SHARE * size).max(0.0)), 0.0);
        }
        let excess_mw = |allowances| swing(task, bound).with_allowance(allowances) - left_mw;
        let lacks_room =
            room.kept_mw.is_some() || has_failed || (unpaid_mw > 0.0 && !task.approach.is_insistent());
        // The ranges of the last session may be gone.
        let is_known = spread.up_to_date[Limit::Current as usize] > 0.5;
        let is_exposed = lacks_room && is_known && excess_mw(DECLARED_ALLOWANCES) > bound.tolerance_mw / 2.0;
        room.exposure = is_exposed.then(|| FlowExposure {
            kept_mw: wanted_mw,
            worst: Violation::new(
                task.site.bus,
                bound.kind,
                excess_mw(DECLARED_ALLOWANCES) + SPARE_SHARE * size + bound.tolerance_mw,
            ),
        });
        is_short || is_wasteful || is_cramped
    }

    /// A window that the session's own bounds leave no flow in has given way too.
    fn review_window(
        &mut self,
        task: Task,
        scales: &Scales,
        toll: Toll,
        flow_mw: f64,
        elapsed_s: f64,
    ) -> bool {
        let Some(Window { bound, .. }) = task.spread.window else { return false };
        let is_shut = toll.most_mw[way(bound)] > bound.most_mw + bound.tolerance_mw / 2.0;
        let price = if is_shut { bound.kind.sign() * f64::INFINITY } else { toll.at(flow_mw) };
        self.window.review(task, scales, price, flow_mw, elapsed_s)
    }

    /// What the proof's whole allowance costs its window, or would.
    pub fn allowance_price(&self, task: Task) -> f64 {
        let price =
            |own: Window| (own.bound.kind.sign() * self.estimate).max(0.0) * window::allowance_mw(task, own);
        task.spread.window.map_or(0.0, price)
    }

    /// What its bounds on import and on export declare.
    pub fn exposure(&self) -> [Option<FlowExposure>; 2] {
        self.rooms.map(|room| room.exposure)
    }

    /// Has each bound try again for all of its room.
    pub fn reclaim_room(&mut self) {
        (self.rooms, self.window) = Default::default();
    }

    /// After a step that has found this flow under that `toll`. Returns whether it has further to go.
    pub fn update(
        &mut self,
        task: Task,
        scales: &Scales,
        toll: Option<Toll>,
        flow_mw: f64,
        elapsed_s: f64,
    ) -> bool {
        let Some(toll) = toll.filter(|_| flow_mw.is_finite()) else {
            *self = Self { window: self.window, ..Self::default() };
            return false;
        };
        let bounds = task.forecast.flow_bounds().filter(|bound| !bound.is_target);
        let is_short =
            bounds.fold(false, |any, bound| any | self.review_room(task, scales, bound, flow_mw, elapsed_s));
        let retreats = self.window.retreats();
        let is_short = is_short | self.review_window(task, scales, toll, flow_mw, elapsed_s);
        // The tolls of windows in a row add up. While they slowly fell, burning reactive power would pay, which shuts the windows again.
        if self.window.retreats() > retreats && task.forecast.flow_limit.is_none() {
            self.estimate = 0.0;
            return true;
        }
        let lag = toll.at(flow_mw) - self.estimate;
        let most_rise = MOST_RISE_PER_S * (toll.typical_price + self.estimate.abs());
        self.estimate += (2.0 * lag).clamp(-most_rise, most_rise) * elapsed_s.min(0.5);

        let is_dear = self.estimate.abs() > HOPELESS_TOLL * toll.typical_price;
        let is_missed = |bound: &FlowBound| is_dear && bound.excess_mw(flow_mw) > bound.tolerance_mw / 2.0;
        if let Some(bound) = task.forecast.flow_bounds().find(is_missed) {
            let least_mw =
                self.miss.filter(|(kind, _)| *kind == bound.kind).map_or(f64::INFINITY, |(_, mw)| mw);
            self.miss = Some((bound.kind, bound.excess_mw(flow_mw).min(least_mw)));
            self.missed_s = (self.missed_s + elapsed_s).min(1.5 * PATIENCE_S);
        } else {
            self.missed_s = (self.missed_s - elapsed_s).max(0.0);
            self.miss.take_if(|_| self.missed_s == 0.0);
        }
        is_short
            || lag.abs() > AT_REST * toll.typical_price
            || (self.miss.is_some() && self.missed_s < 1.5 * PATIENCE_S)
    }

    /// Whether the devices cannot keep a bound.
    pub fn is_missed(&self) -> bool {
        self.missed_s > PATIENCE_S
    }

    /// If so, which.
    pub fn violation(&self, bus: BusId) -> Option<Violation> {
        self.miss.filter(|_| self.is_missed()).map(|(kind, excess_mw)| Violation::new(bus, kind, excess_mw))
    }
}
