//! The batteries of one bus while a run goes on, since each forecast must say how full they are.

use crate::device::{Mode, Unit};
use feederwide_grid::{Case, Storage};
use feederwide_lookahead::Offers;
use feederwide_model::{Forecast, Session};
use feederwide_record::ChargeRow;

/// How full a store is as a session begins, and what it offers its energy at.
#[derive(Clone, Copy, Debug)]
pub struct StoreReading {
    /// Its position among its bus's devices.
    nth: usize,
    /// With its charge then.
    pub storage: Storage,
    /// For the record.
    pub row: ChargeRow,
}

impl StoreReading {
    /// Changes its bus's forecast as a publisher and a node would.
    pub fn pose(&self, forecast: &mut Forecast, is_provisional: bool) {
        let storage = if is_provisional { self.storage.ahead() } else { self.storage };
        forecast.ranges[self.nth] = storage.narrow(forecast.ranges[self.nth]);
        forecast.costs.extend(self.row.cost_p.map(|cost_p| (self.nth, cost_p)));
    }
}

/// Follows the orders given to a bus's batteries. Times are in seconds, on any one clock.
#[derive(Clone, Debug)]
pub struct Meter {
    bus: usize,
    /// Each with its position among the bus's devices.
    batteries: Vec<(usize, Unit)>,
    /// The time of the first call, at which the batteries are as full as the case says.
    origin_s: Option<f64>,
}

impl Meter {
    /// For those devices of the bus with this index that have a capacity.
    pub fn new(case: &Case, bus: usize) -> Self {
        let devices = case.network().devices_at(bus).enumerate();
        let batteries = devices.filter(|&(_, device)| case.storage(device).is_some());
        let batteries = batteries.map(|(nth, device)| (nth, Unit::of(case, device, None))).collect();
        Self { bus, batteries, origin_s: None }
    }

    /// The device at this position among the bus's own takes up a mode.
    pub fn steer(&mut self, time_s: f64, device: usize, mode: Mode) {
        for (_, unit) in self.advance(time_s).iter_mut().filter(|(nth, _)| *nth == device) {
            unit.mode = mode;
            // It has no physics, so it takes each curve to be at its proved point.
            unit.v_pu = mode.neutral_pu();
        }
    }

    /// A session begins. Returns each store's reading, with the offer that follows from it.
    pub fn read(&mut self, time_s: f64, case: &Case, offers: &Offers, session: Session) -> Vec<StoreReading> {
        let first = case.network().devices_at(self.bus).start;
        let read = |&mut (nth, ref mut unit): &mut (usize, Unit)| {
            let index = first + nth;
            unit.set_range(case.conditions(session).ranges[index]);
            let soc = unit.store?.charge.soc;
            let storage = case.storage(index)?.at(soc);
            let (device, cost_p) =
                (case.network().devices()[index].1.id, offers.of(case, session, index, storage));
            Some(StoreReading { nth, storage, row: ChargeRow { session, device, soc, cost_p } })
        };
        self.advance(time_s).iter_mut().filter_map(read).collect()
    }

    fn advance(&mut self, time_s: f64) -> &mut [(usize, Unit)] {
        let since_s = time_s - *self.origin_s.get_or_insert(time_s);
        self.batteries.iter_mut().for_each(|(_, unit)| unit.advance(since_s));
        &mut self.batteries
    }
}
