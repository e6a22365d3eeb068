//! What a device that cannot be commanded may be doing.
//!
//! Such a device is out of reach, or cannot be told any setpoint that the forecast allows. It may be dead, derated, or
//! replaced by one without a cap, so nothing that it once did is taken on trust. Its range starts as everything from 0 to
//! its preferred power, and only a cap that was lately read back narrows that. The certificate proves the limits for the whole range, and the
//! cost at its expected point.

use crate::{Device, DeviceRange, Power, VOLT_VAR_SHARE, tolerance};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The injections with a real power `p` between `p_mw`, and a reactive power of `q_per_p * p` plus anything between `q_mvar`.
/// Any share of the step `to_held` may be added to each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InjectionRange {
    /// The likeliest of them. A session is solved and costed for this one.
    pub expected: Power,
    /// The least and the greatest real power.
    pub p_mw: [f64; 2],
    /// How the reactive power follows the real power.
    pub q_per_p: f64,
    /// The least and the greatest reactive power beside that.
    pub q_mvar: [f64; 2],
    /// The way from there to a setpoint that it may still hold. Reactive power that opposes its real power is part of the step.
    pub to_held: Power,
}

impl InjectionRange {
    /// A cap that was read back longer ago than this narrows no range, since the device may have been replaced.
    pub const CAP_LIFETIME: Duration = Duration::from_secs(15 * 60);

    /// What `device` may do in a session with this `range`, while it has no setpoint. It is expected at its
    /// [fallback](Device::fallback), under the cap that it was lately seen to keep, or else under none.
    pub fn without_setpoint(device: &Device, range: DeviceRange, fresh_cap_mw: Option<f64>) -> Self {
        let expected = Device { fallback_mw: fresh_cap_mw, ..*device }.fallback(range);
        let p_mw = [expected.p.min(0.0), expected.p.max(0.0)];
        Self { expected, p_mw, q_per_p: device.q_per_p.unwrap_or(0.0), ..Self::default() }
    }

    /// The range of a device that surely injects `power`.
    pub fn point(power: Power) -> Self {
        Self { expected: power, p_mw: [power.p; 2], q_mvar: [power.q; 2], ..Self::default() }
    }

    /// The same range, if `device` may also follow any fallback curve.
    pub fn with_any_curve(self, device: &Device) -> Self {
        let most = VOLT_VAR_SHARE * device.s_max_mva;
        Self { q_mvar: [self.q_mvar[0].min(-most), self.q_mvar[1].max(most)], ..self }
    }

    /// Whether it holds nothing but its expected point, within the tolerance.
    pub fn is_point(&self) -> bool {
        Self::point(self.expected).covers(self)
    }

    /// A range that also holds each of these `setpoints`, all that a cap on their real power makes of them, and all that lies
    /// between those and its own injections.
    ///
    /// Real power that needs the opposite reactive power to keep a voltage is not found without it, so the two share a step.
    pub fn holding(self, setpoints: &[Power]) -> Self {
        let beyond = |[least, most]: [f64; 2], value: f64| value - value.min(most).max(least);
        let shared = |of: &dyn Fn(Power) -> f64| {
            let ways = setpoints.iter().map(|&held| of(held));
            ways.reduce(|a, b| a.min(b).max(a.max(b).min(0.0))).unwrap_or(0.0)
        };
        let p = shared(&|held| beyond(self.p_mw, held.p));
        let free_q = shared(&|held| beyond(self.q_mvar, self.free_q(held)));
        let q = self.q_per_p * p + if p * free_q > 0.0 { 0.0 } else { free_q };
        let rests = setpoints.iter().map(|held| Power { p: held.p - p, q: held.q - q });
        let uncut = rests.fold(Self { to_held: Power { p, q }, ..self }, Self::including);
        let cut = setpoints.iter().map(|&held| Power { p: 0.0, q: self.free_q(held) });
        cut.filter(|&cut| !uncut.contains(cut)).fold(uncut, Self::including)
    }

    /// A range in which the real power of a held setpoint also comes without its reactive power.
    pub fn with_parts_apart(self) -> Self {
        let (p, q) = (self.to_held.p, self.free_q(self.to_held));
        if p == 0.0 {
            return self;
        }
        Self { to_held: Power { p, q: self.q_per_p * p }, ..self }.including(Power { p: 0.0, q })
    }

    /// A range that also holds `power`, with wider `p_mw` and `q_mvar`.
    pub fn including(self, power: Power) -> Self {
        let widened = |[least, most]: [f64; 2], value: f64| [least.min(value), most.max(value)];
        let (p_mw, q_mvar) = (widened(self.p_mw, power.p), widened(self.q_mvar, self.free_q(power)));
        Self { p_mw, q_mvar, ..self }
    }

    /// Whether it holds `power`, within the tolerance.
    pub fn contains(&self, power: Power) -> bool {
        // The shares of the step that leave a value between its ends.
        let shares = |[least, most]: [f64; 2], value: f64, step: f64| {
            let step = if step == 0.0 { f64::MIN_POSITIVE } else { step };
            let ends =
                [least - tolerance::DEVICE_MW, most + tolerance::DEVICE_MW].map(|end| (value - end) / step);
            [ends[0].min(ends[1]), ends[0].max(ends[1])]
        };
        let real = shares(self.p_mw, power.p, self.to_held.p);
        let reactive = shares(self.q_mvar, self.free_q(power), self.free_q(self.to_held));
        real[0].max(reactive[0]).max(0.0) <= real[1].min(reactive[1]).min(1.0)
    }

    /// Whether it holds all of `other`, within the tolerance.
    pub fn covers(&self, other: &Self) -> bool {
        other.corners().into_iter().all(|corner| self.contains(corner))
    }

    /// The injection that lies these shares of the way from the least to the greatest `p_mw` and `q_mvar`, and of the step.
    pub fn at(&self, [p_share, q_share, held_share]: [f64; 3]) -> Power {
        let between = |[least, most]: [f64; 2], share: f64| least + share * (most - least);
        let p = between(self.p_mw, p_share);
        let q = self.q_per_p * p + between(self.q_mvar, q_share);
        Power { p: p + held_share * self.to_held.p, q: q + held_share * self.to_held.q }
    }

    /// About what the device injects if it holds its setpoint. Without one that is its expected point.
    pub fn held(&self) -> Power {
        let from = if self.to_held.p == 0.0 {
            self.expected.p
        } else {
            self.p_mw[usize::from(self.to_held.p > 0.0)]
        };
        // Reactive power that is no part of the step has widened `q_mvar` on its own side.
        let is_apart = self.to_held.p != 0.0 && self.to_held.q == 0.0;
        let q = if is_apart { self.q_mvar[0] + self.q_mvar[1] } else { self.to_held.q };
        Power { p: from + self.to_held.p, q: self.expected.q + self.q_per_p * (from - self.expected.p) + q }
    }

    /// It is the convex hull of these.
    pub fn corners(&self) -> [Power; 8] {
        std::array::from_fn(|bits| self.at([1, 2, 4].map(|bit| f64::from(bits & bit != 0))))
    }

    /// Up to five steps. Shares of them, each from 0 to 1, lead from `origin` to every injection in the range.
    pub fn steps_from(&self, origin: Power) -> impl Iterator<Item = Power> + use<> {
        let outwards = |[least, most]: [f64; 2], from: f64| [(least - from).min(0.0), (most - from).max(0.0)];
        let real = outwards(self.p_mw, origin.p).map(|p| Power { p, q: self.q_per_p * p });
        let reactive = outwards(self.q_mvar, self.free_q(origin)).map(|q| Power { p: 0.0, q });
        real.into_iter().chain(reactive).chain([self.to_held]).filter(|step| *step != Power::default())
    }

    fn free_q(&self, Power { p, q }: Power) -> f64 {
        q - self.q_per_p * p
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, DeviceKind};

    const SUN: DeviceRange = DeviceRange { p_ref: 0.03, p_min: 0.0, p_max: 0.03 };
    const CAPPED: Device =
        Device { fallback_mw: Some(0.008), ..Device::new(DeviceId(0), DeviceKind::Solar, 0.04) };

    #[test]
    fn only_a_fresh_cap_narrows_the_range_of_an_inverter() {
        for (cap_mw, most) in [(None, 0.03), (Some(0.008), 0.008), (Some(0.04), 0.03)] {
            let range = InjectionRange::without_setpoint(&CAPPED, SUN, cap_mw);
            assert_eq!((range.expected.p, range.p_mw, range.q_mvar), (most, [0.0, most], [0.0; 2]));
        }
    }

    #[test]
    fn a_setpoint_may_lose_its_real_power_alone_but_not_the_reactive_power_that_opposes_it() {
        let range = InjectionRange::without_setpoint(&CAPPED, SUN, Some(0.008))
            .holding(&[Power { p: 0.03, q: -0.01 }]);
        let holds = |(p, q)| range.contains(Power { p, q });
        let possible =
            [(0.0, 0.0), (0.008, 0.0), (0.03, -0.01), (0.019, -0.005), (0.0, -0.01), (0.004, -0.01)];
        assert_eq!(possible.map(holds), [true; 6]);
        assert_eq!([(0.03, 0.0), (0.02, -0.004)].map(holds), [false; 2]);
        assert_eq!(range.held(), Power { p: 0.03, q: -0.01 });
    }

    #[test]
    fn every_cut_of_every_held_setpoint_is_in_the_range() {
        let battery = Device::new(DeviceId(0), DeviceKind::Battery, 0.05);
        let values = [-0.03, -0.01, 0.0, 0.02];
        let powers = Vec::from_iter(values.iter().flat_map(|&p| values.map(|q| Power { p, q })));
        for (p_ref, &one) in values.iter().flat_map(|&p_ref| powers.iter().map(move |one| (p_ref, one))) {
            let released = InjectionRange::without_setpoint(&battery, DeviceRange { p_ref, ..SUN }, None);
            for range in powers.iter().map(|&other| released.holding(&[one, other])) {
                let holds = |share: f64| range.contains(Power { p: share * one.p, ..one });
                assert!(
                    range.covers(&released) && [0.0, 0.4, 1.0].into_iter().all(holds),
                    "{one:?}, {range:?}"
                );
            }
        }
    }

    #[test]
    fn a_load_may_take_anything_up_to_what_it_prefers_at_its_power_factor() {
        let load = Device { q_per_p: Some(0.5), ..Device::new(DeviceId(0), DeviceKind::Flex, 0.04) };
        let wanted = DeviceRange { p_ref: -0.02, p_min: -0.03, p_max: -0.01 };
        let range = InjectionRange::without_setpoint(&load, wanted, None);
        let held = [(0.0, 0.0), (-0.01, -0.005), (-0.02, -0.01), (-0.01, 0.0), (-0.03, -0.015)];
        assert_eq!(held.map(|(p, q)| range.contains(Power { p, q })), [true, true, true, false, false]);

        let setpoint = Power { p: -0.03, q: 0.0 };
        assert!(range.including(setpoint).contains(setpoint) && range.including(setpoint).covers(&range));
        assert!(!range.covers(&range.including(setpoint)));
    }
}
