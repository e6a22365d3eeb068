//! Keeps the [`Window`] of a rating, by a [toll](crate::toll) on its line's real power.
//!
//! That is [room](crate::room) like any other. It has the same price, and is given up as soon if the devices cannot make it.

use crate::room::{PATIENCE_S, Room, keeps_allowance, price_of_room, wastefulness};
use crate::scale::Scales;
use crate::session::Task;
use feederwide_model::{Leg, Limit, Power, Window};

/// A window has given way once its toll is this share of its price.
const GIVEN_WAY: f64 = 0.9;

/// What a bus keeps of its window in one session.
#[derive(Clone, Copy, Debug, Default)]
pub struct WindowState {
    /// How long its toll has been too dear.
    short_s: f64,
}

impl WindowState {
    pub fn is_given_up(&self) -> bool {
        self.short_s > PATIENCE_S
    }

    /// After a step that has found this `toll`. Returns whether it needs another.
    pub fn review(&mut self, task: Task, scales: &Scales, toll: f64, elapsed_s: f64) -> bool {
        let Some(window) = task.spread.window else { return false };
        let is_dear = window.bound.kind.sign() * toll
            > GIVEN_WAY * price_of_room(task.approach) * scales.prices.typical;
        let is_wasteful =
            window.bound.kind == Limit::Export && wastefulness(task, scales, Power { p: toll, q: 0.0 }) > 1.0;
        self.short_s = if is_dear || is_wasteful { self.short_s + elapsed_s } else { 0.0 };
        self.short_s > 0.0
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
