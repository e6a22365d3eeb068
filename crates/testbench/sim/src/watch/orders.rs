//! Follows one of an operator's orders in the hosts' writes, and in the devices' registers.

use super::Violation;
use super::ranges::STEP_SHARE;
use crate::log::{Entry, HostEvent};
use feederwide_grid::Network;
use feederwide_model::{DeviceKind, Power, Session};
use feederwide_plant::Mode;
use feederwide_record::{OrderedCap, Promise};
use feederwide_supervisor::Change;

pub(crate) struct OrderWatch<'a> {
    network: &'a Network,
    /// Among the run's orders.
    place: usize,
    order: OrderedCap,
    /// By device index.
    devices: Vec<Device>,
}

#[derive(Clone, Copy, Default)]
struct Device {
    bound_mw: Option<f64>,
    has_setpoint: bool,
    since_s: f64,
}

impl<'a> OrderWatch<'a> {
    pub fn new(network: &'a Network, place: usize, order: OrderedCap) -> Self {
        Self { network, place, order, devices: vec![Device::default(); network.devices().len()] }
    }

    /// Parking belongs to no session, so this also turns it into a release.
    pub fn see(&mut self, entry: &mut Entry) -> Result<(), Violation> {
        match &mut entry.what {
            HostEvent::Device(index, mode) => {
                if matches!(mode, Mode::Setpoint(Session(0), _)) {
                    *mode = Mode::Local;
                }
                self.advance(*index, entry.at.as_secs_f64()).has_setpoint =
                    matches!(mode, Mode::Setpoint(..));
            }
            &mut HostEvent::Bound(index, mw) => self.advance(index, entry.at.as_secs_f64()).bound_mw = mw,
            HostEvent::WroteUnderOrder(place, id, change)
                if *place == self.place && self.order.devices.contains(id) =>
            {
                let device =
                    &self.network.devices()[self.network.device_index(*id).expect("it is of the case")].1;
                let keeps_order = match **change {
                    change if self.order.hands_back => !matches!(change, Change::Hold(..)),
                    Change::Hold(_, setpoint, shed_mw) => {
                        self.order.allows(device, shed_mw.unwrap_or(setpoint.told_p()))
                    }
                    Change::Park(Power { p, .. }) | Change::Adjust(p) => self.order.allows(device, p),
                    Change::Release | Change::Bridge(_) => false,
                    _ => true,
                };
                if !keeps_order {
                    let what = format!("wrote to device {id} against an order that its host had confirmed");
                    return Err((Promise::Order, Session(0), what));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether the order may hold the device with this `index` to this `at_s`, whichever way it would shed.
    pub fn explains(&self, index: usize, mw: f64, at_s: f64) -> bool {
        let device = &self.network.devices()[index].1;
        // Until its standbys know of a hand-back, an inverter is parked at its fallback cap.
        let is_parking = |cap_mw: f64| (cap_mw - mw).abs() <= STEP_SHARE * device.s_max_mva;
        let is_held = if self.order.hands_back {
            device.fallback_mw.is_some_and(is_parking)
        } else {
            self.order.allows(device, mw)
        };
        self.order.given_s <= at_s && self.order.devices.contains(&device.id) && is_held
    }

    /// The order with its lapses.
    pub fn finish(mut self, end_s: f64) -> OrderedCap {
        (0..self.devices.len()).for_each(|index| _ = self.advance(index, end_s));
        self.order
    }

    /// Notes any lapse since the device's last change.
    fn advance(&mut self, index: usize, now_s: f64) -> &mut Device {
        let (state, device, order) =
            (&mut self.devices[index], &self.network.devices()[index].1, &mut self.order);
        let span_s =
            std::mem::replace(&mut state.since_s, now_s).max(order.due_s)..now_s.min(order.kept_until_s());
        let obeys = match order.hands_back {
            true => !state.has_setpoint,
            false => state
                .bound_mw
                .map_or_else(|| is_too_small_to_pass(order, device), |mw| order.allows(device, mw)),
        };
        // The record shows what a connection keeps.
        if order.devices.contains(&device.id) && !span_s.is_empty() && !obeys && !device.is_connection() {
            match order.lapses.iter_mut().rfind(|(id, last)| *id == device.id && last.end == span_s.start) {
                Some((_, last)) => last.end = span_s.end,
                None => order.lapses.push((device.id, span_s)),
            }
        }
        state
    }
}

fn is_too_small_to_pass(order: &OrderedCap, device: &feederwide_model::Device) -> bool {
    let least_mw = if device.kind == DeviceKind::Solar { 0.0 } else { -device.most_p() };
    order.allows(device, least_mw) && order.allows(device, device.most_p())
}
