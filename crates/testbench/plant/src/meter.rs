//! The batteries and solar plants of one bus while a run goes on. Each forecast rests on how full the first are, and on
//! what the second have lost.

use crate::device::{Mode, Unit};
use feederwide_grid::fairness::{Loss, Rule};
use feederwide_grid::{Case, Storage};
use feederwide_lookahead::Offers;
use feederwide_model::{Envelope, Forecast, Session};
use feederwide_record::ChargeRow;

/// What a device offers its energy at as a session begins, and how full it is if it is a store.
#[derive(Clone, Copy, Debug)]
pub struct StoreReading {
    /// Its position among its bus's devices.
    nth: usize,
    /// With its charge then.
    pub storage: Option<Storage>,
    /// For the record.
    pub row: ChargeRow,
}

impl StoreReading {
    /// Changes its bus's forecast as a publisher and a node would.
    pub fn pose(&self, forecast: &mut Forecast, is_provisional: bool) {
        if let Some(storage) = self.storage {
            let storage = if is_provisional { storage.ahead() } else { storage };
            forecast.ranges[self.nth] = storage.narrow(forecast.ranges[self.nth]);
            let stops =
                storage.due_hour.is_none() && storage.charge.soon_stops(forecast.ranges[self.nth].p_ref);
            forecast.unattended_mw.extend(stops.then_some((self.nth, 0.0)));
        }
        forecast.costs.extend(self.row.offer.if_any().map(|offer| (self.nth, offer)));
    }
}

/// Follows the orders given to a bus's devices. Times are in seconds, on any one clock.
#[derive(Clone, Debug)]
pub struct Meter {
    bus: usize,
    /// Each with its position among the bus's devices.
    units: Vec<(usize, Unit)>,
    /// The time of the first call, at which the batteries are as full as the case says.
    origin_s: Option<f64>,
}

impl Meter {
    /// For those devices of the bus with this index that have a capacity, or fall under a rule of fairness.
    pub fn new(case: &Case, bus: usize) -> Self {
        let devices = case.network().devices_at(bus).enumerate();
        let is_plant = |device: usize| case.network().devices()[device].1.can_lose_sun();
        let has_rule = case.rule_at(bus) != Rule::LeastCost;
        let units =
            devices.filter(|&(_, device)| case.storage(device).is_some() || has_rule && is_plant(device));
        let units = units.map(|(nth, device)| (nth, Unit::of(case, device, None))).collect();
        Self { bus, units, origin_s: None }
    }

    /// The device at this position among the bus's own takes up a mode.
    pub fn steer(&mut self, time_s: f64, device: usize, mode: Mode) {
        for (_, unit) in self.advance(time_s).iter_mut().filter(|(nth, _)| *nth == device) {
            unit.mode = mode;
            // It has no physics, so it takes each curve to be at its proved point.
            unit.v_pu = mode.neutral_pu();
        }
    }

    /// Likewise, a connection takes up these limits.
    pub fn limit(&mut self, time_s: f64, device: usize, limits: Envelope) {
        for (_, unit) in self.advance(time_s).iter_mut().filter(|(nth, _)| *nth == device) {
            unit.set_limits(limits);
        }
    }

    /// A session begins. Returns each store's reading, and each offer.
    pub fn read(&mut self, time_s: f64, case: &Case, offers: &Offers, session: Session) -> Vec<StoreReading> {
        let first = case.network().devices_at(self.bus).start;
        let read = |&mut (nth, ref mut unit): &mut (usize, Unit)| {
            let (index, soc) = (first + nth, unit.store.map(|store| store.charge.soc));
            let storage = case.storage(index).zip(soc).map(|(storage, soc)| storage.at(soc));
            let (device, offer) =
                (&case.network().devices()[index].1, offers.of(case, session, index, storage));
            if storage.is_none() && session > Session(1) {
                let before = case.conditions(Session(session.0 - 1)).ranges[index];
                offers.count(device.id, Loss::in_session(device, before, unit.output.p));
            }
            unit.set_range(case.conditions(session).ranges[index]);
            let row = ChargeRow { session, device: device.id, soc, offer };
            (soc.is_some() || offer.if_any().is_some()).then_some(StoreReading { nth, storage, row })
        };
        self.advance(time_s).iter_mut().filter_map(read).collect()
    }

    fn advance(&mut self, time_s: f64) -> &mut [(usize, Unit)] {
        let since_s = time_s - *self.origin_s.get_or_insert(time_s);
        self.units.iter_mut().for_each(|(_, unit)| unit.advance(since_s));
        &mut self.units
    }
}
