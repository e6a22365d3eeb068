//! Whether a bus's meter can be believed.

use feederwide_model::{Instant, MOST_PHASES, Measurement, Site};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::time::Duration;

/// A meter that gives no reading for this long is dead.
pub(crate) const READING_LASTS: Duration = Duration::from_secs(5);

/// No real line has the very same voltage, current and power for this long.
const FROZEN_AFTER: Duration = Duration::from_secs(10);

/// Inverters trip, and fuses blow, well within these.
const PLAUSIBLE_V_PU: RangeInclusive<f64> = 0.5..=1.5;
const MOST_RATINGS: f64 = 5.0;

/// A meter's registers need not be of the same instant.
const POWER_SLACK: f64 = 1.5;

/// Whether a meter is believed, or why not.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum MeterState {
    /// It is believed.
    Working,
    /// It has stopped giving readings.
    Dead,
    /// It keeps giving the very same reading.
    Frozen,
    /// Its last reading cannot be true.
    Absurd,
}

/// A bus's meter, from its first reading on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Meter {
    last: Measurement,
    read_at: Instant,
    changed_at: Instant,
}

impl Meter {
    /// The meter that was `before`, and has now given this reading.
    pub fn after(before: Option<Self>, last: Measurement, now: Instant) -> Self {
        let unchanged = before.filter(|before| before.last == last);
        Self { last, read_at: now, changed_at: unchanged.map_or(now, |before| before.changed_at) }
    }

    pub fn state(&self, site: &Site, now: Instant) -> MeterState {
        let Measurement { v_pu, i_pu, p, .. } = self.last;
        let most_i_pu = site.line.and_then(|line| line.i_max_pu).map_or(f64::MAX, |most| MOST_RATINGS * most);
        let phasors = if site.wiring.is_some() { MOST_PHASES as f64 } else { 1.0 };
        let is_plausible = PLAUSIBLE_V_PU.contains(&v_pu)
            && (0.0..=most_i_pu).contains(&i_pu)
            && p.abs() <= POWER_SLACK * phasors * v_pu * i_pu;
        if now >= self.read_at + READING_LASTS {
            MeterState::Dead
        } else if !is_plausible {
            MeterState::Absurd
        } else if i_pu > 0.0 && self.read_at >= self.changed_at + FROZEN_AFTER {
            MeterState::Frozen
        } else {
            MeterState::Working
        }
    }

    /// Its last reading, if that is believed.
    pub fn reading(&self, site: &Site, now: Instant) -> Option<Measurement> {
        (self.state(site, now) == MeterState::Working).then_some(self.last)
    }
}
