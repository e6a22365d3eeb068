//! Keeps the [`Window`] of a rating, by a [toll](crate::toll) on its line's real power.
//!
//! That is [room](crate::room) like any other. It has the same price and the same patience. But the last of it is often far dearer
//! than the rest, and without a window a line can be overloaded by its whole rating. So it is given up a part at a time.

use crate::room::{PATIENCE_S, Room, keeps_allowance, price_of_room, wastefulness};
use crate::scale::Scales;
use crate::session::Task;
use feederwide_model::{Leg, Limit, Power, Window};

/// A window has given way once its toll is this share of its price.
const GIVEN_WAY: f64 = 0.9;

/// The shares of its rating by which it has retreated, each time that it gives way. After the last it is dropped.
const RETREATS: [f64; 4] = [0.0, 0.04, 0.16, 0.48];

/// What a bus keeps of its window in one session.
#[derive(Clone, Copy, Debug, Default)]
pub struct WindowState {
    /// How long its toll has been too dear.
    short_s: f64,
    /// How often that has outlasted its patience.
    retreats: usize,
}

impl WindowState {
    /// What is left of this `window`.
    pub fn left_of(&self, mut window: Window) -> Option<Window> {
        let retreat_mw = RETREATS.get(self.retreats)? * window.rating_pu * window.mw_per_pu;
        window.bound.most_mw += retreat_mw - std::mem::replace(&mut window.retreat_mw, retreat_mw);
        Some(window)
    }

    /// After a step that has found this `toll`. Returns whether it needs another.
    pub fn review(&mut self, task: Task, scales: &Scales, toll: f64, elapsed_s: f64) -> bool {
        let Some(window) = task.spread.window else { return false };
        let is_dear = window.bound.kind.sign() * toll
            > GIVEN_WAY * price_of_room(task.approach) * scales.prices.typical;
        let is_wasteful =
            window.bound.kind == Limit::Export && wastefulness(task, scales, Power { p: toll, q: 0.0 }) > 1.0;
        self.short_s = if is_dear || is_wasteful { self.short_s + elapsed_s } else { 0.0 };
        if self.short_s > PATIENCE_S {
            (self.short_s, self.retreats) = (0.0, self.retreats + 1);
        }
        is_dear || is_wasteful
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
