//! How far a plan lets its devices give way between sessions.

use super::Plan;
use feederwide_model::{ControlMode, Forecast, Leeway, Limit, Site, tolerance};

impl Plan {
    /// One for each device, unless all are held at their setpoints.
    pub(super) fn leeways(&self, site: &Site, forecast: &Forecast) -> Option<Vec<Leeway>> {
        let beyond_pu = |limit| {
            let declared = self.exceeded.iter().find(|one| one.limit == limit);
            declared.map_or(0.0, |one| one.excess()) + tolerance::VOLTAGE_PU
        };
        let proved_pu =
            [site.v_min_pu - beyond_pu(Limit::VoltageLow), site.v_max_pu + beyond_pu(Limit::VoltageHigh)];
        let leeways = forecast.ranges.iter().map(|range| Leeway { proved_pu, most_mw: range.p_max });
        site.devices.iter().any(|device| device.control == ControlMode::Curve).then(|| leeways.collect())
    }
}
