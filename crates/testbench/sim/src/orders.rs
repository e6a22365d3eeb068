//! The orders of a run's operator, drawn from its seed.

use crate::machine::has_revert_values;
use crate::{Error, Options};
use feederwide_faults::Effect;
use feederwide_grid::Case;
use feederwide_host::{Demand, Scope, StandingOrder};
use feederwide_model::{Device, UnixTime};
use feederwide_record::OrderedCap;
use feederwide_supervisor::Cap;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::time::Duration;

/// A device has an order within this time, and a client within two of its polls more.
const REACH: Duration = Duration::from_secs(10);

/// A cap, and with [`Options::further_orders`] up to three more orders. Those may hand devices back, and may expire.
pub(crate) fn drawn(case: &Case, options: &Options) -> Result<Vec<OrderedCap>, Error> {
    let seed = options.seed.rotate_left(24);
    let mut orders = Vec::from_iter(options.orders.then(|| cap(case, options, seed)));
    if options.orders && options.further_orders {
        // With few hosts, one wrong clock decides when an order expires.
        let faults = options.draw_faults(case)?.1;
        let may_expire = !faults.iter().any(|fault| matches!(fault.effect, Effect::WallClock { .. }));
        let mut random = Pcg64Mcg::seed_from_u64(!seed);
        for _ in 0..random.random_range(1..=3) {
            let mut order = cap(case, options, random.random());
            order.expires = random.random_bool(0.5) && may_expire && order.lifted_s.is_some();
            orders.push(if random.random_bool(0.4) { hand_back(order) } else { order });
        }
    }
    Ok(orders)
}

/// It is given in one of the first three sessions, often while that is open. It may be lifted within two periods.
fn cap(case: &Case, options: &Options, seed: u64) -> OrderedCap {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let period_s = options.period.as_secs_f64();
    let within_s = period_s.min(one_of(&[1.0, 5.0, 300.0], &mut random));
    let given_s = period_s * f64::from(random.random_range(0..3)) + within_s * random.random::<f64>();
    let lifted_s = random.random_bool(0.5).then(|| given_s + period_s * random.random_range(0.01..2.0));
    // These are exact both as floats and in microseconds.
    let exact = |time_s: f64| (64.0 * time_s).round() / 64.0;
    let (given_s, lifted_s) = (exact(given_s), lifted_s.map(exact));
    let (export_mw, part) = (one_of(&[0.0, 0.001, 0.004], &mut random), one_of(&[0.3, 1.0], &mut random));
    let import_mw = random.random_bool(0.3).then_some(export_mw);
    // A run in parts draws the same for each device.
    let is_meant = |device: &&Device| Pcg64Mcg::seed_from_u64(seed ^ !device.id.0).random_bool(part);
    let meant = case.network().devices().iter().map(|(_, device)| device).filter(is_meant);
    let those = |are: &dyn Fn(&Device) -> bool| meant.clone().filter(|it| are(it)).map(|it| it.id).collect();
    let (poll, has_registers) = (options.devices.poll, !options.devices.request_time.is_zero());
    let needs_lease = |device: &Device| poll.is_some() || !device.has_timer();
    let reverts_to_cap =
        |device: &Device| has_registers && has_revert_values(device, options.devices.resolution);
    OrderedCap {
        devices: those(&|_| true),
        kept_by: those(&|device| needs_lease(device) || reverts_to_cap(device)),
        needs_lease_for: those(&needs_lease),
        export_mw,
        import_mw,
        given_s,
        due_s: given_s + (REACH + 2 * poll.unwrap_or_default()).as_secs_f64(),
        lifted_s,
        ..OrderedCap::default()
    }
}

fn hand_back(cap: OrderedCap) -> OrderedCap {
    let (kept_by, needs_lease_for) = (Default::default(), cap.devices.clone());
    OrderedCap { hands_back: true, export_mw: f64::MAX, import_mw: None, kept_by, needs_lease_for, ..cap }
}

fn one_of(choices: &[f64], random: &mut Pcg64Mcg) -> f64 {
    *choices.choose(random).expect("there are some")
}

/// What the hosts are sent, and how long after the `first` forecast.
pub(crate) fn messages(
    order: &OrderedCap,
    first: UnixTime,
) -> impl Iterator<Item = (Duration, StandingOrder)> {
    let cap = Demand::Cap(Cap { export_mw: Some(order.export_mw), import_mw: order.import_mw });
    let demand = if order.hands_back { Demand::HandBack } else { cap };
    let (until, lifting) = match order.lifted_s {
        Some(at_s) if order.expires => (UnixTime::from_micros(first.as_micros() + (at_s * 1e6) as i64), None),
        lifted_s => (StandingOrder::FOR_GOOD, lifted_s.map(|at_s| (at_s, StandingOrder::LIFTED))),
    };
    [(order.given_s, until)].into_iter().chain(lifting).map(move |(at_s, until)| {
        let scope = Scope { devices: Some(order.devices.clone()), ..Scope::default() };
        (Duration::from_secs_f64(at_s), StandingOrder { demand, scope, until })
    })
}
