//! A battery whose rates of charge and discharge in VA differ.
//!
//! It has a half circle for each way, and together they are not convex. So the lower bound on the cost takes the larger
//! circle, cut off where the smaller ends, which holds all that the battery can do. Its setpoint is in one of two convex
//! *parts* of what it can do: the whole smaller circle, or the larger half.

use crate::{Capability, Device, DeviceKind, DeviceRange, Power, tolerance};
use serde::{Deserialize, Serialize};

/// The way in which a battery's apparent power is limited more than in the other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HalfCircle {
    /// Whether that is charging. Reactive power alone counts as a discharge.
    pub is_charging: bool,
    /// Its rate that way.
    pub radius_mva: f64,
}

impl Capability {
    /// The same for a `device` that has these rates of charge and of discharge, in MVA. The lower of a battery's comes with it,
    /// if that binds.
    pub fn with_rates(self, device: &Device, [charge, discharge]: [f64; 2]) -> (Self, Option<HalfCircle>) {
        let s_max = self.s_max.min(match device.kind {
            DeviceKind::Battery => charge.max(discharge),
            DeviceKind::Flex => charge,
            DeviceKind::Solar | DeviceKind::Connection => f64::MAX,
        });
        let half = HalfCircle { is_charging: charge < discharge, radius_mva: charge.min(discharge) };
        let binds = device.kind == DeviceKind::Battery && half.radius_mva < s_max.min(device.s_max_mva);
        (Self { s_max, ..self }, binds.then_some(half))
    }
}

impl HalfCircle {
    /// Whether this rate allows `power`, within the tolerance.
    pub fn allows(self, Power { p, q }: Power) -> bool {
        (p < 0.0) != self.is_charging || p.hypot(q) <= self.radius_mva + tolerance::DEVICE_MW
    }

    /// `range` without the real power that this rate never allows `device`.
    pub(crate) fn cut(self, device: &Device, range: DeviceRange) -> DeviceRange {
        let most = Device { s_max_mva: self.radius_mva, ..*device }.most_p();
        match self.is_charging {
            true => DeviceRange { p_min: range.p_min.max(-most), ..range },
            false => DeviceRange { p_max: range.p_max.min(most), ..range },
        }
    }

    /// The two convex parts. Either may have an empty range.
    pub(crate) fn parts(self, device: Device, range: DeviceRange) -> [(Device, DeviceRange); 2] {
        let smaller = Device { s_max_mva: device.s_max_mva.min(self.radius_mva), ..device };
        let (p_min, p_max) = (range.p_min.max(-smaller.most_p()), range.p_max.min(smaller.most_p()));
        let other_way = match self.is_charging {
            true => DeviceRange { p_min: range.p_min.max(0.0), ..range },
            false => DeviceRange { p_max: range.p_max.min(-tolerance::DEVICE_MW), ..range },
        };
        [(smaller, DeviceRange { p_min, p_max, ..range }), (device, other_way)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, DeviceKind, Resolution};
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn the_bound_takes_all_that_a_battery_can_do_and_each_part_only_that(
            (is_charging, radius_mva) in (any::<bool>(), 0.05..1.0),
            q_per_p in prop::option::weighted(0.2, -1.0..1.0),
            (p, q) in (-1.0..1.0f64, -1.0..1.0f64),
        ) {
            let battery = Device { q_per_p, ..Device::new(DeviceId(0), DeviceKind::Battery, 1.0) };
            let half = HalfCircle { is_charging, radius_mva };
            let resolution = Resolution { half_circle: Some(half), ..Resolution::uniform(0.001) };
            let whole = DeviceRange { p_ref: 0.0, p_min: -1.0, p_max: 1.0 };
            let (device, range) = resolution.confine(battery, whole).unwrap();
            let wanted = Power { p, q: q_per_p.map_or(q, |ratio| ratio * p) };
            let is_possible = half.allows(wanted) && wanted.p.hypot(wanted.q) <= 1.0;
            prop_assert!(!is_possible || (range.p_min - 1e-6..=range.p_max + 1e-6).contains(&p));

            let (part, range) = resolution.nearest_part(device, range, wanted).unwrap();
            let told = resolution.round(&part, range, part.nearest(range, part.within_circle(wanted)));
            prop_assert!(resolution.allows(told), "{told:?}");
            prop_assert!(!is_possible || (told.p - wanted.p).hypot(told.q - wanted.q) < 0.003, "{told:?}");
        }
    }
}
