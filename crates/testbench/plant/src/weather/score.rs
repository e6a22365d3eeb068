//! How well a plant was kept within its limits, and at what cost.

use crate::Plant;
use feederwide_model::tolerance;
use serde::Serialize;
use std::io;
use std::path::Path;

/// A row of `comparison.csv`. A bus or a line counts by its worst phase, and only beyond the published tolerance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Score {
    /// What steered the devices.
    pub control: &'static str,
    /// The millionths of all buses' time that their voltages were outside the limits.
    pub outside_ppm: f64,
    /// The farthest that any was outside.
    pub worst_pu: f64,
    /// The time that lines were overloaded, summed over the lines.
    pub overload_s: f64,
    /// The share of the available solar energy that was not injected.
    pub curtailed_percent: f64,
    /// The mean cost an hour, without any charge for margins or limits.
    pub cost: f64,
}

/// Integrals over time. While the voltage has collapsed, all buses are outside and there is no cost to add.
#[derive(Default)]
pub(super) struct Tally {
    seconds: f64,
    bus_s: f64,
    outside_s: f64,
    worst_pu: f64,
    overload_s: f64,
    available_mws: f64,
    curtailed_mws: f64,
    cost_s: f64,
}

impl Tally {
    /// Counts the present state of `plant` for this long.
    pub fn add(&mut self, plant: &Plant, span_s: f64) {
        self.seconds += span_s;
        for (problem, outputs, state) in plant.states() {
            let buses = problem.lines().count() as f64;
            self.bus_s += span_s * buses;
            let Some(state) = state else {
                (self.outside_s, self.worst_pu) = (self.outside_s + span_s * buses, 1.0);
                continue;
            };
            for (_, outside_pu, overload) in crate::excursion::excesses(&problem, state) {
                self.outside_s += span_s * f64::from(outside_pu > tolerance::VOLTAGE_PU);
                self.overload_s += span_s * f64::from(overload > tolerance::CURRENT_SHARE);
                self.worst_pu = self.worst_pu.max(outside_pu);
            }
            self.available_mws += span_s * problem.sun_mw();
            self.curtailed_mws += span_s * crate::bill::curtailed_mw(&problem, &outputs);
            self.cost_s += span_s * problem.cost(&outputs, state);
        }
    }

    pub fn score(&self, control: &'static str) -> Score {
        let ratio = |part: f64, whole: f64| if whole > 0.0 { part / whole } else { 0.0 };
        Score {
            control,
            outside_ppm: 1e6 * ratio(self.outside_s, self.bus_s),
            worst_pu: self.worst_pu,
            overload_s: self.overload_s,
            curtailed_percent: 100.0 * ratio(self.curtailed_mws, self.available_mws),
            cost: ratio(self.cost_s, self.seconds),
        }
    }
}

/// Writes `comparison.csv` into a record's folder.
pub fn write_scores(folder: &Path, scores: &[Score]) -> io::Result<()> {
    let mut writer = csv::Writer::from_path(folder.join(feederwide_record::COMPARISON))?;
    scores.iter().try_for_each(|score| writer.serialize(score))?;
    writer.flush()
}
