//! Unrated lines with next to no resistance, such as switches, regulators and the source's own reactance.
//!
//! The relaxation can waste any amount of reactive power in such a line for next to nothing, and so lower the voltages
//! as no real line could. It is then inexact whenever an upper voltage limit binds. A rating stops that, even one that
//! is too high for any real current to reach.

use super::Case;
use super::read::open;
use crate::table::{Cell, InputError};
use feederwide_model::{BusId, Line, Site, tolerance};
use std::collections::BTreeSet;
use std::path::Path;

/// The safe rating that a reactance was given. An `i_max_pu` that differs from it is a true one.
pub(super) const MADE_UP: &str = "made_up_i_max_pu";

/// A line counts as a reactance if its resistance is at most this share of that.
const MAX_RESISTANCE_SHARE: f64 = 0.1;

/// A rating allows for loads this many times the greatest in the case.
const LOAD_HEADROOM: f64 = 2.0;

/// The voltage that a bus is taken to stay above, if its own limit is lower.
const MIN_VOLTAGE_PU: f64 = 0.5;

/// The rating of a line that feeds nothing.
const MIN_RATING_PU: f64 = 1e-3;

/// An unrated line with next to no resistance.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UnratedReactance {
    /// The bus that it feeds.
    pub bus: BusId,
    /// Its reactance.
    pub x_pu: f64,
    /// A rating that its current cannot exceed while the voltages are within their limits, whatever the devices do,
    /// and even if every load is twice its greatest in the case.
    pub safe_rating_pu: f64,
}

fn is_unrated_reactance(line: &Line) -> bool {
    line.i_max_pu.is_none() && line.x_pu > 0.0 && line.r_pu <= MAX_RESISTANCE_SHARE * line.x_pu
}

/// The buses in this table whose ratings are still the made-up ones.
pub(super) fn read_made_up(path: &Path) -> Result<BTreeSet<BusId>, InputError> {
    let (mut table, mut buses) = (open(path, &["bus"], &["i_max_pu", MADE_UP])?, BTreeSet::new());
    while let Some([bus, rating, made_up]) = table.next_row()? {
        if made_up
            .optional(Cell::number)?
            .is_some_and(|made_up| rating.number().is_ok_and(|own| own == made_up))
        {
            buses.insert(BusId(bus.integer()?));
        }
    }
    Ok(buses)
}

impl Case {
    /// The same with made-up ratings that devices so many times as large cannot reach. Nothing if it needs no change.
    pub fn rated_for(&self, factor: f64) -> Option<Self> {
        (factor > 1.0 && !self.made_up_ratings.is_empty()).then(|| {
            self.clone().with_each_bus(|spec| {
                if let Some((_, line)) =
                    spec.feed.as_mut().filter(|_| self.made_up_ratings.contains(&spec.bus))
                {
                    line.i_max_pu = line.i_max_pu.map(|rating| factor * rating);
                }
            })
        })
    }

    /// Those of the balanced trees, with parents before their children. An unbalanced tree has no relaxation.
    pub fn unrated_reactances(&self) -> Vec<UnratedReactance> {
        let lines = self.sites().iter().zip(self.greatest_currents()).filter_map(|(site, current)| {
            let line = site.line.filter(|line| site.wiring.is_none() && is_unrated_reactance(line))?;
            let safe_rating_pu = current.max(MIN_RATING_PU);
            Some(UnratedReactance { bus: site.bus, x_pu: line.x_pu, safe_rating_pu })
        });
        lines.collect()
    }

    /// A line's current is the sum of those drawn beyond it, and each of those is a power divided by a voltage.
    fn greatest_currents(&self) -> Vec<f64> {
        let drawn = |(index, site): (usize, &Site)| {
            let loads = self.conditions.iter().map(|conditions| conditions.loads[index]);
            let load = loads.map(|load| load.p.hypot(load.q)).fold(0.0, f64::max);
            let devices: f64 = site.devices.iter().map(|device| device.s_max_mva).sum();
            (LOAD_HEADROOM * load + devices) / (site.v_min_pu - tolerance::VOLTAGE_PU).max(MIN_VOLTAGE_PU)
        };
        self.network.sum_below(self.sites().iter().enumerate().map(drawn).collect())
    }
}
