//! Devices that are out of reach, and may still have an older setpoint.
//!
//! The range of such a device holds that setpoint too, since most buses apply a commit at once. Its own bus and the adjacent
//! ones wait for its revert timer. If that would take too long they are *buffers*, which leave all their devices out and hold
//! their steppers.

use super::{Devices, Driving, State};
use crate::voting::{Dispatch, Plan};
use crate::{DeviceCondition, Lingering};
use feederwide_agreement::{Agreement, Stance};
use feederwide_model::{Device, DeviceKind, DeviceRange, Power, Setpoint};

/// What the setpoints tell a device that it may still hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Held {
    /// The least and the most, anywhere on their curves and up to their caps.
    Between([Power; 2]),
    Anything,
}

impl Held {
    /// Nothing if there are no `setpoints`.
    fn of(setpoints: impl Iterator<Item = Setpoint>) -> Option<Self> {
        let points =
            setpoints.flat_map(|told| told.curve().0.map(|at| [Power { p: told.told_p(), q: at.q }; 2]));
        let hull = points.reduce(|[least, most], [Power { p, q }, _]| {
            [Power { p: least.p.min(p), q: least.q.min(q) }, Power { p: most.p.max(p), q: most.q.max(q) }]
        });
        hull.map(Self::Between)
    }

    /// The least and the most that they make `device` inject. No setpoint gives an inverter more than its sun.
    pub fn extremes(self, device: &Device, forecast: DeviceRange) -> [Power; 2] {
        let (most_p, (least_q, most_q)) = (device.most_p(), device.q_range(0.0));
        let ends = match self {
            Self::Between(ends) => ends,
            Self::Anything => [Power { p: -most_p, q: least_q }, Power { p: most_p, q: most_q }],
        };
        ends.map(|Power { p, q }| {
            let p = match device.kind {
                DeviceKind::Solar => p.min(forecast.p_ref).max(0.0),
                DeviceKind::Battery | DeviceKind::Flex | DeviceKind::Connection => p,
            };
            Power { p, q: device.q_per_p.map_or(q, |ratio| ratio * p) }
        })
    }
}

impl State {
    /// Whether a release waits for its timer, or for its next poll.
    fn is_slow_to_release(&self) -> bool {
        self.lingering.is_some() || (self.is_polled && self.condition != Some(DeviceCondition::OutOfReach))
    }
}

impl Devices {
    /// Returns whether the problem has changed. Only a bus that has caught up can tell what its devices may hold.
    pub fn review_lingering(&mut self, agreement: &mut Agreement<Dispatch>) -> bool {
        let may_linger = self.states.iter().any(|state| state.lingered.is_some() || state.held.is_some());
        let before = (self.stance(), self.awaits_orders);
        self.awaits_orders = may_linger && !agreement.is_caught_up();
        let has_other_ranges = may_linger
            && !self.awaits_orders
            && self.note_orders(agreement.may_hold().as_deref(), agreement.presumably_holds().as_deref());
        agreement.set_lingering(self.is_lingering());
        agreement.set_slow_to_release(self.states.iter().any(State::is_slow_to_release));
        self.is_buffer = agreement.is_buffer();
        self.steppers.iter_mut().for_each(|stepper| stepper.is_held = self.is_buffer);
        has_other_ranges || (self.stance(), self.awaits_orders) != before
    }

    /// No vote of the session counts any more, so the ranges may shrink in time for the next.
    pub fn forget_lapsed(&mut self) {
        self.states.iter_mut().for_each(|state| state.lingered = state.lingering);
    }

    /// Takes all the `orders` that the devices can still be following, if those are known, and likewise those `presumed`.
    /// Returns whether that changes the problem.
    fn note_orders(&mut self, orders: Option<&[&Plan]>, presumed: Option<&[&Plan]>) -> bool {
        self.knows_orders = orders.is_some();
        let mut is_news = false;
        for (place, state) in self.states.iter_mut().enumerate() {
            // A long timer may run from before the fleet was provisioned anew.
            let orders = orders.or(presumed.filter(|_| !state.has_long_timer));
            let held = state.lingered.and_then(|lingering| match (lingering, orders) {
                (Lingering::Ordered | Lingering::OrderedOrBridged, Some(orders)) => {
                    Held::of(orders.iter().filter_map(|plan| *plan.setpoints.get(place)?))
                }
                _ => Some(Held::Anything),
            });
            is_news |= std::mem::replace(&mut state.held, held) != held;
        }
        is_news
    }

    fn is_lingering(&self) -> bool {
        self.states.iter().any(|state| state.outlasts_wait && (state.held.is_some() || !self.knows_orders))
    }

    pub(super) fn stance(&self) -> Stance {
        match (self.is_buffer, self.is_lingering()) {
            (true, true) => Stance::Lingering,
            (false, _) if self.driving() != Driving::NoDevices => Stance::Active,
            _ => Stance::Passive,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DeviceFacts;
    use feederwide_model::{BusId, DeviceId, Forecast, Site};

    #[test]
    fn the_range_holds_a_bridge_only_while_one_may_linger() {
        let device = Device { fallback_mw: Some(0.008), ..Device::new(DeviceId(0), DeviceKind::Solar, 0.04) };
        let site = Site { devices: vec![device], ..Site::new(BusId(1)) };
        let ranges = vec![DeviceRange { p_ref: 0.03, p_min: 0.0, p_max: 0.03 }];
        let forecast = Forecast { ranges, ..Forecast::default() };
        let holds_bridge = |lingering| {
            let (mut devices, lost) = (Devices::new(&site, false), DeviceCondition::OutOfReach);
            devices.set_bounds(
                0,
                DeviceFacts { cap_mw: Some(0.008), lingering: Some(lingering), ..lost.into() },
            );
            devices.set_condition(0, lost);
            let setpoints = vec![Some(Power { p: 0.03, q: -0.01 }.into())];
            devices.note_orders(Some(&[&Plan { setpoints, ..Plan::default() }]), None);
            let range = devices.problem(&site, &forecast).left_out[0].range;
            [(0.03, -0.002), (0.02, 0.0)].map(|(p, q)| range.contains(Power { p, q }))
        };
        assert_eq!(
            [Lingering::Ordered, Lingering::OrderedOrBridged].map(holds_bridge),
            [[false; 2], [true; 2]]
        );
    }
}
