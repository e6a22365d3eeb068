//! An operator's orders, as they bear on one device. `docs/operate/orders.md` is the manual.

use feederwide_controller::tagged;
use feederwide_model::{ACCURACY_SHARE, Capability, Device, KW_PER_MW, Levels, UnixTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// So many orders that have ended are remembered, so that a late copy does not bring one back.
const ENDED_MAX: usize = 6;

/// What the orders in force ask of a device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restraint {
    /// Its real power stays within this, with or without a setpoint.
    Cap(Cap),
    /// It is handed back, so it gets no setpoint, but it stays within this.
    CapOnly(Cap),
    /// It gets no setpoint, and keeps no fallback cap or curve of ours.
    HandBack,
}

impl Restraint {
    /// The bounds that it sets, if any.
    pub fn cap(self) -> Option<Cap> {
        match self {
            Self::Cap(cap) | Self::CapOnly(cap) => Some(cap),
            Self::HandBack => None,
        }
    }
}

/// Bounds on real power, in MW. They enclose 0.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cap {
    /// The most that may be injected.
    pub export_mw: Option<f64>,
    /// The most that may be drawn.
    pub import_mw: Option<f64>,
}

impl Cap {
    fn and(self, other: Self) -> Self {
        let least = |a: Option<f64>, b| a.into_iter().chain(b).reduce(f64::min);
        Self {
            export_mw: least(self.export_mw, other.export_mw),
            import_mw: least(self.import_mw, other.import_mw),
        }
    }

    fn clamp(self, mw: f64) -> f64 {
        mw.min(self.export_mw.unwrap_or(f64::MAX)).max(0.0 - self.import_mw.unwrap_or(f64::MAX))
    }

    /// What a device with these `levels` is told in place of `mw`, if that is beyond it.
    pub(crate) fn replace(self, mw: f64, levels: Option<Levels>) -> Option<f64> {
        const ROUNDING: f64 = 1e-9;
        let bound = Some(self.clamp(mw)).filter(|bound| (bound - mw).abs() > ROUNDING)?;
        Some(levels.map_or(bound, |Levels { step, .. }| (bound / step * (1.0 + ROUNDING)).trunc() * step))
    }

    pub(crate) fn narrow(self, able: Capability) -> Capability {
        Capability { p_min: self.clamp(able.p_min), p_max: self.clamp(able.p_max), ..able }
    }

    /// Whether a measurement is within it, as far as the device's meter can tell.
    pub(crate) fn is_met_by(self, device: &Device, kw: f64) -> bool {
        let mw = kw / KW_PER_MW;
        (self.clamp(mw) - mw).abs() <= ACCURACY_SHARE * device.s_max_mva
    }
}

/// One order for one device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeviceOrder {
    /// Without one, the device is handed back.
    pub cap: Option<Cap>,
    /// When it ends. One that has been lifted has the start of 1970, so that no wrong clock can keep it in force.
    pub until: UnixTime,
}

/// The orders for one device, by their numbers. An order is only ever added or shortened, so copies can be merged in any order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeviceOrders(BTreeMap<u64, DeviceOrder>);

tagged! {
    newtype DeviceOrders;

    struct DeviceOrder { 0 cap, 1 until };

    struct Cap { 0 export_mw, 1 import_mw };
}

impl DeviceOrders {
    /// So many can be in force at once.
    pub const IN_FORCE_MAX: usize = 8;

    /// Takes an order, or an earlier end for one that it has. Returns whether that is news.
    pub fn add(&mut self, number: u64, order: DeviceOrder, time: UnixTime) -> bool {
        let before = self.clone();
        let known = self.0.entry(number).or_insert(order);
        known.until = known.until.min(order.until);
        let mut ended =
            Vec::from_iter(self.0.iter().filter(|(_, one)| one.until <= time).map(|(&number, _)| number));
        // One that has only just ended is the likeliest to come again.
        ended.sort_by_key(|other| (before.in_force(time).any(|(was, _)| was == *other), *other));
        for number in &ended[..ended.len().saturating_sub(ENDED_MAX)] {
            self.0.remove(number);
        }
        *self != before
    }

    /// Takes all that `other` knows.
    pub fn merge(&mut self, other: &Self, time: UnixTime) {
        for (&number, &order) in &other.0 {
            self.add(number, order, time);
        }
    }

    /// Those that have not ended.
    pub fn in_force(&self, time: UnixTime) -> impl Iterator<Item = (u64, DeviceOrder)> {
        self.0.iter().filter(move |(_, order)| time < order.until).map(|(&number, &order)| (number, order))
    }

    /// The tightest cap holds, also for a device that is handed back.
    pub fn restraint(&self, time: UnixTime) -> Option<Restraint> {
        let cap = self.in_force(time).filter_map(|(_, order)| order.cap).reduce(Cap::and);
        if self.in_force(time).any(|(_, order)| order.cap.is_none()) {
            return Some(cap.map_or(Restraint::HandBack, Restraint::CapOnly));
        }
        cap.map(Restraint::Cap)
    }
}

/// Whether a device does as the orders say, from the least that can be known to the most.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Compliance {
    /// This host does not drive it: it stands by, or only advises.
    NotDriven,
    /// It has yet to read the order back.
    Pending,
    /// It does not answer, or refuses the order.
    Unreachable,
    /// It has read the cap back, and measures more.
    Exceeding,
    /// It has read the cap back, and measures nothing.
    Unmeasured,
    /// It has read the cap back and is measured within it, or has read back that nothing of ours is left in it.
    Complied,
}

/// How a device stands under the orders in force.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderStatus {
    /// As of the last visit.
    pub compliance: Compliance,
    /// The most that it may inject. One that is handed back has neither bound.
    pub export_kw: Option<f64>,
    /// The most that it may draw.
    pub import_kw: Option<f64>,
    /// Whether the device itself would keep the order if no host reached it any more.
    pub is_lasting: bool,
    /// Whether that keeps it from its committed setpoint, so that the proof is void.
    pub overrides_setpoint: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_cap_holds_and_a_late_copy_brings_no_lifted_order_back() {
        let at = UnixTime::from_secs_f64;
        let cap = |mw| Cap { export_mw: Some(mw), import_mw: None };
        let order = |mw: Option<f64>, until_s| DeviceOrder { cap: mw.map(cap), until: at(until_s) };
        let mut orders = DeviceOrders::default();
        for (number, mw, until_s) in [(1, Some(0.0), 900.0), (2, Some(0.5), 200.0), (3, None, 300.0)] {
            orders.add(number, order(mw, until_s), at(100.0));
        }
        let old = orders.clone();
        assert_eq!(old.restraint(at(100.0)), Some(Restraint::CapOnly(cap(0.0))));
        for number in (10..50).chain([1]) {
            orders.add(number, order(Some(0.0), 0.0), at(100.0));
        }
        orders.merge(&old, at(100.0));
        let expected = [Some(Restraint::CapOnly(cap(0.5))), Some(Restraint::HandBack), None];
        assert_eq!([100.0, 200.0, 300.0].map(|time_s| orders.restraint(at(time_s))), expected);
        assert_eq!(orders.0.len(), 2 + ENDED_MAX);
    }
}
