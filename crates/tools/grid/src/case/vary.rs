//! Cases that differ from another by their limits or their devices.

use super::Case;
use crate::generate::Sampler;
use feederwide_model::{ControlMode, DeviceKind, Limit, Softness};

impl Case {
    /// The same case with margins and prices that are drawn from `seed`, and with some limits so tight that they may
    /// not be kept.
    pub fn strained(self, seed: u64) -> Self {
        let (mut sampler, mut softness) = (Sampler::new(seed, 21), Softness::default());
        for (prices, widest) in [(&mut softness.voltage, 0.03), (&mut softness.current, 0.2)] {
            prices.margin = sampler.pick(&[0.0, 1.0, 1.0]) * sampler.between(0.0, widest);
            prices.margin_price = 1e3 * sampler.magnitude(1e-2, 3.0);
            prices.excess_price *= sampler.pick(&[1e-3, 0.03, 1.0, 1.0]);
        }
        let tight_share = sampler.pick(&[0.0, 0.1, 0.3, 1.0]);
        self.with_each_bus(|spec| {
            spec.softness = softness;
            let is_tight = sampler.between(0.0, 1.0) < tight_share;
            let Some((_, line)) = spec.feed.as_mut().filter(|_| is_tight) else { return };
            let (left, band) = (sampler.between(0.1, 1.0), spec.v_max_pu - spec.v_min_pu);
            match sampler.pick(&Limit::ALL) {
                Limit::VoltageHigh => spec.v_max_pu = spec.v_min_pu + left * band,
                Limit::VoltageLow => spec.v_min_pu = spec.v_max_pu - left * band,
                Limit::Import | Limit::Export => {}
                Limit::Current => line.i_max_pu = line.i_max_pu.map(|rating| left * rating),
            }
        })
    }

    /// The same case, in which each solar device injects at most `cap_mw` while it has no setpoint.
    pub fn with_solar_fallback(self, cap_mw: f64) -> Self {
        self.with_each_bus(|spec| {
            for device in spec.devices.iter_mut().filter(|device| device.kind == DeviceKind::Solar) {
                device.fallback_mw = Some(cap_mw.min(device.s_max_mva));
            }
        })
    }

    /// The same case, with a share of its devices in [`ControlMode::Untimed`]. Both are drawn from `seed`.
    pub fn with_untimed_devices(self, seed: u64) -> Self {
        let mut sampler = Sampler::new(seed, 46);
        let share = sampler.pick(&[0.2, 0.5, 1.0]);
        self.with_each_bus(|spec| {
            for device in spec.devices.iter_mut().filter(|_| sampler.between(0.0, 1.0) < share) {
                device.control = ControlMode::Untimed;
            }
        })
    }

    /// The same case, with every device in [`ControlMode::Curve`].
    pub fn with_curves(self) -> Self {
        self.with_each_bus(|spec| {
            let dispatched = spec.devices.iter_mut().filter(|device| !device.is_connection());
            dispatched.for_each(|device| device.control = ControlMode::Curve)
        })
    }
}
