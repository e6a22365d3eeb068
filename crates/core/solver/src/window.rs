//! Keeps the [`Window`] of a rating, by a [toll](crate::toll) on its line's real power.
//!
//! That is [room](crate::room) like any other. It has the same price and the same patience. But the last of it is often far dearer
//! than the rest, and without a window a line can be overloaded by its whole rating. So it retreats only to the flow that the devices have reached.

use crate::room::{PATIENCE_S, Room, keeps_allowance, price_of_room, wastefulness};
use crate::scale::Scales;
use crate::session::Task;
use feederwide_model::{Leg, Limit, Power, Window};

/// A window has given way once its toll is this share of its price.
const GIVEN_WAY: f64 = 0.9;

/// It retreats beyond that flow by this share of its rating, each time that it gives way. After the last it is dropped.
const RETREATS: [f64; 3] = [0.02, 0.08, 0.32];

/// What a bus keeps of its window in one session.
#[derive(Clone, Copy, Debug, Default)]
pub struct WindowState {
    /// While its toll is too dear: the least that it has lacked...
    least_mw: Option<f64>,
    /// ...and for how long that has not fallen.
    stuck_s: f64,
    /// How often that has outlasted its patience...
    retreats: usize,
    /// ...and how far it has gone back in all.
    retreat_mw: f64,
}

impl WindowState {
    /// How often it has given way.
    pub fn retreats(&self) -> usize {
        self.retreats
    }

    /// What is left of this `window`.
    pub fn left_of(&self, mut window: Window) -> Option<Window> {
        window.bound.most_mw += self.retreat_mw - std::mem::replace(&mut window.retreat_mw, self.retreat_mw);
        (self.retreats <= RETREATS.len()).then_some(window)
    }

    /// After a step that has found this `toll` at this flow. Returns whether it needs another.
    pub fn review(&mut self, task: Task, scales: &Scales, toll: f64, flow_mw: f64, elapsed_s: f64) -> bool {
        let Some(window @ Window { bound, .. }) = task.spread.window else { return false };
        let is_dear =
            bound.kind.sign() * toll > GIVEN_WAY * price_of_room(task.approach) * scales.prices.typical;
        let is_wasteful =
            bound.kind == Limit::Export && wastefulness(task, scales, Power { p: toll, q: 0.0 }) > 1.0;
        if !is_dear && !is_wasteful {
            (self.least_mw, self.stuck_s) = (None, 0.0);
            return false;
        }
        let lacking_mw = (bound.kind.sign() * flow_mw - aim_mw(task, scales, window)).max(0.0);
        // One step can outlast the patience, and the devices beyond may not have answered the toll yet.
        if self.least_mw.is_some_and(|least_mw| lacking_mw > least_mw - bound.tolerance_mw) {
            self.stuck_s += elapsed_s;
        }
        let least_mw =
            *self.least_mw.insert(self.least_mw.map_or(lacking_mw, |least_mw| least_mw.min(lacking_mw)));
        if self.stuck_s > PATIENCE_S {
            let further_mw =
                RETREATS.get(self.retreats).unwrap_or(&0.0) * window.rating_pu * window.mw_per_pu;
            let retreat_mw = self.retreat_mw + least_mw + further_mw;
            *self = Self { retreats: self.retreats + 1, retreat_mw, ..Self::default() };
        }
        true
    }
}

/// The most real power that is aimed at, towards the bound of a `window`.
pub fn aim_mw(task: Task, scales: &Scales, window: Window) -> f64 {
    let share = if keeps_allowance(task.site, task.approach) { scales.affordable_allowance() } else { 0.0 };
    let for_depth = scales.inset().units * scales.inset().unit_share * rating(task);
    window.bound.most_mw - share * allowance_mw(task, window) - for_depth * window.mw_per_pu
}

/// What the proof needs beyond the bound of a `window`.
pub fn allowance_mw(task: Task, window: Window) -> f64 {
    let tolerance = Limit::Current.tolerance() * rating(task);
    let swing = task.spread.inset_of(&Leg::BALANCED, Limit::Current);
    let swing = Room::with_worthwhile_allowance(task.site, task.spread, swing, tolerance);
    Room::allowance(swing, tolerance) * window.mw_per_pu
}

fn rating(task: Task) -> f64 {
    task.site.line.and_then(|line| line.i_max_pu).unwrap_or_default()
}
