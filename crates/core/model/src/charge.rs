//! The energy in a battery, and what it leaves of the battery's range.
//!
//! A setpoint runs until another replaces it, and nobody can promise when that will be. So it must be one that the
//! battery could keep up for an hour:
//!
//! ```text
//! -max(1 - soc - reserve, 0) capacity / endurance  <=  p  <=  max(soc - reserve, 0) capacity / endurance
//! ```
//!
//! The state of charge is the battery's own reading, and comes with each forecast. No controller adds up energy,
//! so none can lose count in a crash. `journal/devices.md` derives how many failed sessions this outlasts.

use crate::DeviceRange;
use std::time::Duration;

/// How long a battery must be able to keep up any setpoint.
const ENDURANCE: Duration = Duration::from_secs(60 * 60);

/// Half the usual time between two sessions.
const SOON: Duration = Duration::from_secs(150);

/// The share of the capacity that is left alone at each end, against a reading that is a little off.
const RESERVE: f64 = 0.02;

/// What a battery can hold, and how full it is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Charge {
    /// The usable energy from empty to full.
    // Giving a battery a capacity gains setpoints that it can keep up: in a simulated day none of 52 batteries had to
    // stop itself, against 50 without. It has none by default, since each forecast must then carry its charge, and a
    // half-full battery of one hour may use only 48% of its rating. Give one to every real battery. See
    // journal/devices.md, "Batteries".
    pub capacity_mwh: f64,
    /// The state of charge, from 0 to 1.
    pub soc: f64,
}

impl Charge {
    /// What a provisional forecast may count on. It can be used a quarter of an hour after the reading, by when a
    /// setpoint has taken up to a quarter of the energy, or of the room for it.
    pub fn ahead(self) -> Self {
        Self { capacity_mwh: 0.75 * self.capacity_mwh, ..self }
    }

    /// Whether it is so full or so empty that it would soon stop giving `p`.
    pub fn soon_stops(self, p: f64) -> bool {
        let left_mwh = self.capacity_mwh * if p > 0.0 { self.soc } else { 1.0 - self.soc };
        left_mwh * 3600.0 < p.abs() * SOON.as_secs_f64()
    }

    /// The part of `range` that the battery can keep up. If there is none, the nearest power that it can.
    pub fn narrow(self, range: DeviceRange) -> DeviceRange {
        let full_mw = self.capacity_mwh * 3600.0 / ENDURANCE.as_secs_f64();
        let most_mw = |share: f64| (share - RESERVE).max(0.0) * full_mw;
        let bearable = |p: f64| p.min(most_mw(self.soc)).max(-most_mw(1.0 - self.soc));
        let (p_min, p_max) = (bearable(range.p_min), bearable(range.p_max));
        if range.p_min <= range.p_max {
            assert!(p_min <= p_max, "no reading leaves a battery with an empty range");
        }
        DeviceRange { p_min, p_max, ..range }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn narrowed(soc: f64, p_min: f64, p_max: f64) -> (f64, f64) {
        let range = Charge { capacity_mwh: 4.0, soc }.narrow(DeviceRange { p_ref: 0.0, p_min, p_max });
        (range.p_min, range.p_max)
    }

    #[test]
    fn only_the_end_that_is_short_of_energy_moves() {
        assert_eq!(narrowed(0.5, -1.0, 1.0), (-1.0, 1.0));
        assert_eq!(narrowed(0.27, -2.0, 2.0), (-2.0, 1.0));
        assert_eq!(narrowed(1.0, -1.0, 1.0), (0.0, 1.0));
    }

    #[test]
    fn an_empty_battery_cannot_be_made_to_discharge() {
        assert_eq!(narrowed(0.0, 0.5, 1.0), (0.0, 0.0));
    }
}
