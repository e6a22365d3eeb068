//! The energy in a battery or a car. Its own protection stops it when it is full or empty.

use feederwide_grid::Storage;
use feederwide_model::Charge;
use serde::Serialize;

const SECONDS_AN_HOUR: f64 = 3600.0;

/// A battery's charge, and what it has been through.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Store {
    pub charge: Charge,
    one_way: f64,
    pub total: BatteryTotal,
}

/// What all the batteries that hold energy went through.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct BatteryTotal {
    /// How many there are.
    pub batteries: usize,
    /// The lowest state of charge that any reached.
    pub lowest_soc: f64,
    /// The highest.
    pub highest_soc: f64,
    /// How many would have been over- or under-charged if their own protection had not stopped them.
    pub cut_off: usize,
}

impl Store {
    pub fn new(Storage { charge, one_way, due_hour }: Storage) -> Self {
        let total = BatteryTotal {
            batteries: due_hour.is_none().into(),
            lowest_soc: charge.soc,
            highest_soc: charge.soc,
            cut_off: 0,
        };
        Self { charge, one_way, total }
    }

    /// Gives out energy, in MW times seconds, as far as there is any; or takes it in, as far as there is room.
    pub fn discharge(&mut self, energy_mws: f64) {
        let wanted = self.charge.soc - self.drained(energy_mws) / SECONDS_AN_HOUR / self.charge.capacity_mwh;
        let (soc, total) = (wanted.clamp(0.0, 1.0), &mut self.total);
        total.cut_off |= usize::from((soc - wanted).abs() > f64::EPSILON);
        (total.lowest_soc, total.highest_soc) = (total.lowest_soc.min(soc), total.highest_soc.max(soc));
        self.charge.soc = soc;
    }

    /// For how long it can go on injecting `p`.
    pub fn lasts_s(&self, p: f64) -> f64 {
        let share = if p > 0.0 { self.charge.soc } else { 1.0 - self.charge.soc };
        if p == 0.0 {
            f64::INFINITY
        } else {
            share * self.charge.capacity_mwh * SECONDS_AN_HOUR / self.drained(p).abs()
        }
    }

    /// What it loses when it gives out so much.
    fn drained(&self, given: f64) -> f64 {
        if given > 0.0 { given / self.one_way } else { given * self.one_way }
    }
}

impl BatteryTotal {
    pub(crate) fn of(stores: impl Iterator<Item = Store>) -> Option<Self> {
        stores.map(|store| store.total).filter(|total| total.batteries > 0).reduce(|some, more| Self {
            batteries: some.batteries + more.batteries,
            lowest_soc: some.lowest_soc.min(more.lowest_soc),
            highest_soc: some.highest_soc.max(more.highest_soc),
            cut_off: some.cut_off + more.cut_off,
        })
    }
}
