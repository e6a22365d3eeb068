//! The batteries of one bus while a run goes on, since each forecast must say how full they are.

use crate::device::{Mode, Unit};
use feederwide_grid::Case;
use feederwide_model::{Charge, Forecast};

/// Follows the orders given to a bus's batteries. Times are in seconds, on any one clock.
#[derive(Clone, Debug)]
pub struct Meter {
    /// Each with its position among the bus's devices.
    batteries: Vec<(usize, Unit)>,
    /// The time of the first call, at which the batteries are as full as the case says.
    origin_s: Option<f64>,
}

impl Meter {
    /// For those devices of the bus with this index that have a capacity.
    pub fn new(case: &Case, bus: usize) -> Self {
        let devices = case.network().devices_at(bus).enumerate();
        let batteries = devices.filter(|&(_, device)| case.charge(device).is_some());
        let batteries = batteries.map(|(nth, device)| (nth, Unit::of(case, device, None))).collect();
        Self { batteries, origin_s: None }
    }

    /// The device at this position among the bus's own takes up a mode.
    pub fn steer(&mut self, time_s: f64, device: usize, mode: Mode) {
        for (_, unit) in self.advance(time_s).iter_mut().filter(|(nth, _)| *nth == device) {
            unit.mode = mode;
            // It has no physics, so it takes each curve to be at its proved point.
            unit.v_pu = mode.neutral_pu();
        }
    }

    /// The conditions of `forecast` begin. Returns each battery's position among the bus's devices, and its charge.
    pub fn read(&mut self, time_s: f64, forecast: &Forecast) -> Vec<(usize, Charge)> {
        let read = |(nth, unit): &mut (usize, Unit)| {
            unit.set_range(forecast.ranges[*nth]);
            Some((*nth, unit.store?.charge))
        };
        self.advance(time_s).iter_mut().filter_map(read).collect()
    }

    fn advance(&mut self, time_s: f64) -> &mut [(usize, Unit)] {
        let since_s = time_s - *self.origin_s.get_or_insert(time_s);
        self.batteries.iter_mut().for_each(|(_, unit)| unit.advance(since_s));
        &mut self.batteries
    }
}
