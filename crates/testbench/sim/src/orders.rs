//! The cap that a run's operator orders, drawn from its seed.

use crate::Options;
use feederwide_grid::Case;
use feederwide_host::{Demand, Scope, StandingOrder};
use feederwide_record::OrderedCap;
use feederwide_supervisor::Cap;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::time::Duration;

/// A device has an order within this time, and a client within two of its polls more.
const REACH: Duration = Duration::from_secs(10);

/// It is given in one of the first three sessions, often while that is open. It may be lifted within two periods.
pub(crate) fn drawn(case: &Case, options: &Options) -> Option<OrderedCap> {
    let mut random = options.orders.then(|| Pcg64Mcg::seed_from_u64(options.seed.rotate_left(24)))?;
    let period_s = options.period.as_secs_f64();
    let within_s = period_s.min(*[1.0, 5.0, 300.0].choose(&mut random)?);
    let given_s = period_s * f64::from(random.random_range(0..3)) + within_s * random.random::<f64>();
    let lifted_s = random.random_bool(0.5).then(|| given_s + period_s * random.random_range(0.01..2.0));
    // These are exact both as floats and in microseconds.
    let exact = |time_s: f64| (64.0 * time_s).round() / 64.0;
    let (given_s, lifted_s) = (exact(given_s), lifted_s.map(exact));
    let (export_mw, part) = (*[0.0, 0.001, 0.004].choose(&mut random)?, *[0.3, 1.0].choose(&mut random)?);
    let import_mw = random.random_bool(0.3).then_some(export_mw);
    // A run in parts draws the same for each device.
    let is_meant = |id: u64| Pcg64Mcg::seed_from_u64(options.seed.rotate_left(24) ^ !id).random_bool(part);
    let devices =
        case.network().devices().iter().map(|(_, device)| device.id).filter(|id| is_meant(id.0)).collect();
    let due_s = given_s + (REACH + 2 * options.devices.poll.unwrap_or_default()).as_secs_f64();
    Some(OrderedCap { devices, export_mw, import_mw, given_s, due_s, lifted_s, lapses: Vec::new() })
}

/// What the hosts are sent, and how long after the first forecast.
pub(crate) fn messages(cap: &OrderedCap) -> impl Iterator<Item = (Duration, StandingOrder)> {
    let demand = Demand::Cap(Cap { export_mw: Some(cap.export_mw), import_mw: cap.import_mw });
    let lifting = cap.lifted_s.map(|at_s| (at_s, StandingOrder::LIFTED));
    [(cap.given_s, StandingOrder::FOR_GOOD)].into_iter().chain(lifting).map(move |(at_s, until)| {
        let scope = Scope { devices: Some(cap.devices.clone()), ..Scope::default() };
        (Duration::from_secs_f64(at_s), StandingOrder { demand, scope, until })
    })
}
