//! What a device with curves does while it has no setpoint.

use feederwide_model::{Corner, Curve, Device, FALLBACK_RESPONSE_S, Site, VOLT_VAR_SHARE};

/// Volt-watt lowers a solar plant's cap to this share of its rating.
const LEAST_CAP_SHARE: f64 = 0.2;

/// The response time of volt-watt, and of the tuned curves.
pub(crate) const BASELINE_RESPONSE_S: f64 = 10.0;

/// A way to run a feeder without sessions. Batteries and flexible loads keep to their preferred real power.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Baseline {
    /// No device answers its voltage.
    None,
    /// The default volt-var and volt-watt curves of IEEE 1547-2018, category B.
    #[strum(serialize = "ieee_1547")]
    Ieee1547,
    /// Such curves, moved to each bus's own limits.
    Tuned,
}

impl Baseline {
    pub const ALL: [Self; 3] = [Self::None, Self::Ieee1547, Self::Tuned];
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LocalCurves {
    pub volt_var: Curve,
    pub response_s: f64,
    /// The voltages between which its cap falls.
    volt_watt_pu: Option<[f64; 2]>,
}

impl LocalCurves {
    /// Those of a baseline, or else the fallback that the driver sets.
    pub fn of(baseline: Option<Baseline>, site: &Site, device: &Device) -> Self {
        let most = VOLT_VAR_SHARE * device.s_max_mva;
        let through = |[a, b, c, d]: [f64; 4]| {
            Curve([(a, most), (b, 0.0), (c, 0.0), (d, -most)].map(|(v_pu, q)| Corner { v_pu, q }))
        };
        let in_band = |share: f64| site.v_min_pu + share * (site.v_max_pu - site.v_min_pu);
        let (volt_var, response_s, volt_watt_pu) = match baseline {
            None => (Curve::fallback(site, device), FALLBACK_RESPONSE_S, None),
            Some(Baseline::None) => (Curve::flat(0.0), BASELINE_RESPONSE_S, None),
            Some(Baseline::Ieee1547) => (through([0.92, 0.98, 1.02, 1.08]), 5.0, Some([1.06, 1.10])),
            Some(Baseline::Tuned) => (
                through([0.0, 0.4, 0.5, 0.9].map(in_band)),
                BASELINE_RESPONSE_S,
                Some([site.v_max_pu - 0.01, site.v_max_pu + 0.01]),
            ),
        };
        Self { volt_var, response_s, volt_watt_pu }
    }

    /// The share of its rating that volt-watt allows at this voltage.
    pub fn cap_share(&self, v_pu: f64) -> f64 {
        let fallen = |[from, to]: [f64; 2]| ((v_pu - from) / (to - from)).clamp(0.0, 1.0);
        1.0 - (1.0 - LEAST_CAP_SHARE) * self.volt_watt_pu.map_or(0.0, fallen)
    }
}
