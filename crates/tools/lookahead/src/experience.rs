//! What earlier days have shown of the outlook's errors.

use feederwide_model::BusId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The weight of one session in the mean error of its hour. Yesterday's twelve then count for two thirds.
const WEIGHT: f32 = 0.09;

/// For each line that can bind, and each hour of the day: how many MW more were demanded below it than the outlook said.
///
/// The sun is left out, since one day's clouds say little of the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Experience(BTreeMap<BusId, Errors>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Errors {
    latest: [f32; 24],
    /// The same without the last two hours. Today's own error must stand out, so that it corrects the hours to come.
    settled: [f32; 24],
}

impl Experience {
    /// Counts the error of a session at this `hour` on the line to a `bus`, and returns that line's earlier errors.
    pub(crate) fn learn(&mut self, bus: BusId, hour: f64, error_mw: f64) -> [f64; 24] {
        let (Errors { latest, settled }, now) = (self.0.entry(bus).or_default(), hour as usize % 24);
        latest[now] += WEIGHT * (error_mw as f32 - latest[now]);
        (now + 1..now + 23).for_each(|hour| settled[hour % 24] = latest[hour % 24]);
        settled.map(f64::from)
    }
}
