//! Forecasts whose bounds are not what a generated day has, drawn from a seed.

use feederwide_grid::{Case, Conditions, Network};
use feederwide_model::{DeviceKind, FlowLimit};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// The networks of a sweep carry a few kW, so the default tolerance would hide any miss.
const TOLERANCE_MW: f64 = 5e-5;

/// The same case with bounds that change in every session: on some flows, and on devices against what they prefer.
pub fn with_drawn_bounds(mut case: Case, seed: u64) -> Case {
    let (mut random, network) = (Pcg64Mcg::seed_from_u64(!seed.rotate_left(56)), case.network().clone());
    for session in Vec::from_iter(case.sessions()) {
        let conditions = case.conditions_mut(session);
        for (range, (_, device)) in conditions.ranges.iter_mut().zip(network.devices()) {
            let (is_changed, share) = (random.random_bool(0.3), random.random_range(0.0..1.5));
            match device.kind {
                _ if !is_changed => {}
                DeviceKind::Solar => range.p_max = (share * range.p_ref).max(range.p_min),
                DeviceKind::Battery => range.p_ref = range.p_min + share / 1.5 * (range.p_max - range.p_min),
                DeviceKind::Connection => {}
                DeviceKind::Flex => (range.p_min, range.p_max) = (0.0, 0.0),
            }
        }
        for _ in 0..random.random_range(0..3) {
            let bus = random.random_range(0..network.sites().len());
            let limit = flow_limit(&network, conditions, bus, &mut random);
            conditions.flow_limits.insert(bus, limit);
        }
    }
    case
}

/// It lies between what arrives at `bus` as the devices prefer, and as they all go to one end of their ranges.
fn flow_limit(network: &Network, conditions: &Conditions, bus: usize, random: &mut Pcg64Mcg) -> FlowLimit {
    let is_fed = |&other: &usize| {
        std::iter::successors(Some(other), |&at| network.parent(at)).any(|upstream| upstream == bus)
    };
    let fed = Vec::from_iter((0..network.sites().len()).filter(is_fed));
    let ranges = fed.iter().flat_map(|&bus| &conditions.ranges[network.devices_at(bus)]);
    let load_mw: f64 = fed.iter().map(|&bus| conditions.loads[bus].p).sum();
    let preferred_mw = load_mw - ranges.clone().map(|it| it.p_ref.min(it.p_max).max(it.p_min)).sum::<f64>();
    let end_mw = load_mw - ranges.map(|it| if preferred_mw < 0.0 { it.p_min } else { it.p_max }).sum::<f64>();
    let mw = preferred_mw + [0.0, 0.1, 0.4].choose(random).expect("there are some") * (end_mw - preferred_mw);
    let limit = FlowLimit { tolerance_mw: Some(TOLERANCE_MW), ..FlowLimit::default() };
    match preferred_mw < 0.0 {
        true => FlowLimit { export_max_mw: Some((-mw).max(0.0) + TOLERANCE_MW), ..limit },
        false => FlowLimit { import_max_mw: Some(mw.max(0.0) + TOLERANCE_MW), ..limit },
    }
}
