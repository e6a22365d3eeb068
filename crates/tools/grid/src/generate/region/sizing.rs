//! Building the lines of a planned tree, from its AC power flow at the evening peak and at noon.
//!
//! An *area*, which is a spur or the streets around a transformer, can carry its own devices at their fallbacks. So a site
//! that goes dark leaves a session with a solution. It cannot carry its solar uncurtailed. A feeder cannot carry the evening
//! peak of all its areas, unless the devices of most of them help.

use super::plan::{Branch, Plan};
use crate::generate::{Sampler, VOLTAGE_BAND_PU};
use crate::{BusSpec, Conditions, Network, PhaseSpec, PhaseState, Problem};
use feederwide_model::{BusId, Complex, Device, DeviceKind, DeviceRange, PhaseLoad, Power, TapSide};
use nalgebra::DMatrix;

/// High, as it was set before the solar came.
const SOURCE_VOLTAGE_PU: f64 = 1.025;
/// The drop within an area at the peak, with every device at its fallback.
const AREA_DROP_PU: (f64, f64) = (0.025, 0.045);
/// The most that its voltage then rises at noon.
const AREA_RISE_PU: f64 = 0.015;
/// The drop that a feeder may have left at the peak, once its devices have helped.
const FEEDER_DROP_PU: f64 = 0.025;
/// At the peak, a large feeder needs this share of all the help that shedding and batteries could give it.
const NEEDED_HELP: f64 = 0.85;
/// So many of the buses beyond a line may give no help, as when two sites are dark.
const HELPLESS_BUSES: f64 = 250.0;
/// Lengths are scaled this often, since drops are not quite linear in them.
const ROUNDS: usize = 2;

/// The buses of the tree, in the order of the plan.
pub(super) fn build(plan: &Plan, sampler: &mut Sampler) -> Vec<BusSpec> {
    let own_mw = |place: usize| {
        let flexible = plan.buses[place].devices.iter().filter(|device| device.kind == DeviceKind::Flex);
        plan.buses[place].peak.p + flexible.map(|device| device.s_max_mva).sum::<f64>()
    };
    let (load_mw, squares) = (sum_below(plan, own_mw), sum_below(plan, |place| own_mw(place).powi(2)));
    let buses_below = sum_below(plan, |_| 1.0);
    let help_mw = sum_below(plan, |place| plan.buses[place].devices.iter().map(most_help_mw).sum());
    let relief = |place: usize| {
        NEEDED_HELP * help_mw[place] / load_mw[place].max(1e-9)
            * (1.0 - HELPLESS_BUSES / buses_below[place]).max(0.0)
    };
    let places = || 0..plan.buses.len();
    let mut specs = Vec::from_iter(places().map(|place| first_spec(plan, place, load_mw[place], sampler)));
    let drops_pu = Vec::from_iter(places().map(|place| match plan.buses[place].branch {
        // Reactive power helps the voltage as much again.
        Branch::Feeder => FEEDER_DROP_PU / (1.0 - 2.0 * relief(place).min(0.32)),
        _ => sampler.between(AREA_DROP_PU.0, AREA_DROP_PU.1),
    }));
    for _ in 0..ROUNDS {
        let scales = length_scales(plan, &extremes(plan, &specs), &drops_pu);
        for (spec, bus) in specs.iter_mut().zip(&plan.buses).skip(1) {
            spec.phases.as_mut().expect("each bus has phases").impedance.scale_mut(scales[bus.section]);
        }
    }
    let extremes = extremes(plan, &specs);
    for (place, spec) in specs.iter_mut().enumerate().skip(1) {
        let currents = extremes.iter().flat_map(|states| states[place].current.iter().map(|one| one.norm()));
        // A few large loads stray further from their usual sum than many small ones.
        let needed =
            currents.fold(0.0, f64::max) * (1.0 + 0.9 * squares[place].sqrt() / load_mw[place].max(1e-9));
        let rating = match plan.buses[place].branch {
            Branch::Feeder => (needed * (1.0 - relief(place)) * sampler.between(1.0, 1.2)).max(0.3),
            Branch::Service => needed.max(0.0145),
            _ => (needed * sampler.between(1.0, 1.3)).max(0.01),
        };
        let line = spec.phases.as_ref().expect("each bus has phases").mean_line(Some(rating));
        spec.feed = spec.feed.map(|(parent, _)| (parent, line));
    }
    specs
}

fn most_help_mw(device: &Device) -> f64 {
    match device.kind {
        DeviceKind::Solar | DeviceKind::Connection => 0.0,
        DeviceKind::Battery => device.s_max_mva,
        DeviceKind::Flex => 0.63 * device.s_max_mva,
    }
}

/// A bus whose branch has the right proportions within its section, and is far too short.
fn first_spec(plan: &Plan, place: usize, load_mw: f64, sampler: &mut Sampler) -> BusSpec {
    let (bus, id) = (&plan.buses[place], |place| BusId((plan.first_bus + place) as u64));
    let count = if bus.phase.is_some() { 1 } else { 3 };
    let each_mw = (load_mw / count as f64).max(0.01);
    // Resistance, reactance over resistance, and mutual over self impedance. Thick conductors are mostly reactive.
    let (r_pu, x_per_r, coupling) = match bus.branch {
        Branch::Feeder => {
            (5e-4 / each_mw.max(0.3).powf(0.6), (1.1 * each_mw.powf(0.3)).clamp(0.6, 1.6), 0.35)
        }
        Branch::SingleWire => (0.01, 0.4, 0.0),
        Branch::Transformer => (0.008 / each_mw, 2.5, 0.0),
        Branch::Mains => (0.2, 0.6, 0.3),
        Branch::Service => (0.8, 0.15, 0.3),
    };
    let own = Complex::new(1.0, x_per_r) * 0.01 * r_pu * sampler.factor(0.4) * f64::from(place > 0);
    let is_delta_wye = bus.branch == Branch::Transformer && count == 3;
    let turns = [1.0, 0.0, -1.0, -1.0, 1.0, 0.0, 0.0, -1.0, 1.0].map(|turns| turns / 3f64.sqrt());
    let phases = PhaseSpec {
        phases: bus.phase.map_or("123".into(), |phase| phase.to_string()).parse().expect("these are phases"),
        impedance: DMatrix::from_fn(count, count, |row, column| {
            own * if row == column { 1.0 } else { coupling }
        }),
        ratio: if is_delta_wye { turns.to_vec() } else { Vec::new() },
        tap_side: TapSide::Primary,
        shunt: DMatrix::zeros(count, count),
        angles_deg: if place == 0 { vec![0.0, -120.0, 120.0] } else { Vec::new() },
        connections: bus.devices.iter().map(|device| (device.id, bus.connection)).collect(),
        steppers: Vec::from_iter(bus.stepper),
    };
    let (v_min_pu, v_max_pu) =
        if place == 0 { (SOURCE_VOLTAGE_PU, SOURCE_VOLTAGE_PU) } else { VOLTAGE_BAND_PU };
    let feed = (place > 0).then(|| (id(bus.parent), phases.mean_line(None)));
    BusSpec {
        devices: bus.devices.clone(),
        phases: Some(phases),
        ..BusSpec::new(id(place), feed, v_min_pu, v_max_pu)
    }
}

/// The state of each bus of the plan at the evening peak and at a clear noon, with every device at its fallback.
fn extremes(plan: &Plan, specs: &[BusSpec]) -> [Vec<PhaseState>; 2] {
    let network = Network::new(specs.to_vec()).expect("a planned tree is radial, and every phase is fed");
    let index = |spec: &BusSpec| network.bus_index(spec.bus).expect("it is of the network");
    [(1.0, 0.0), (0.3, 1.0)].map(|(demand, sun)| {
        let ranges = vec![DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 }; network.devices().len()];
        let mut conditions =
            Conditions { loads: vec![Power::default(); specs.len()], ranges, ..Conditions::default() };
        for (spec, bus) in specs.iter().zip(&plan.buses) {
            let load = Power { p: demand * bus.peak.p, q: demand * bus.peak.q };
            conditions.add_phase_load(index(spec), PhaseLoad::new(bus.connection, load));
        }
        let fallbacks = Vec::from_iter(network.devices().iter().map(|(_, device)| {
            let p = match device.kind {
                DeviceKind::Flex => -0.9 * demand * device.s_max_mva,
                _ => sun * device.fallback_mw.unwrap_or(0.0),
            };
            Power { p, q: device.q_per_p.unwrap_or(0.0) * p }
        }));
        let flow = Problem::new(&network, &network.trees()[0], &conditions).power_flow(&fallbacks);
        let states = flow.expect("drops of a tenth are far from collapse").phases;
        specs.iter().map(|spec| states[index(spec)].clone()).collect()
    })
}

/// By the first bus of each section: how much longer its lines must be to have its drop, within the rise that it may have.
fn length_scales(plan: &Plan, [peak, noon]: &[Vec<PhaseState>; 2], drops_pu: &[f64]) -> Vec<f64> {
    let mut scales = vec![1e3_f64; plan.buses.len()];
    for (place, bus) in plan.buses.iter().enumerate().skip(1) {
        let head = &plan.buses[bus.section];
        let changes = |states: &[PhaseState]| {
            let fed = &states[head.parent].limited;
            let fed_pu =
                head.phase.map_or(fed.iter().sum::<f64>() / 3.0, |phase| fed[usize::from(phase) - 1]);
            Vec::from_iter(states[place].limited.iter().map(|own_pu| own_pu - fed_pu))
        };
        let drop_pu = -changes(peak).into_iter().fold(-1e-12, f64::min);
        let rise_pu = changes(noon).into_iter().fold(1e-12, f64::max);
        scales[bus.section] =
            scales[bus.section].min(drops_pu[bus.section] / drop_pu).min(AREA_RISE_PU / rise_pu);
    }
    scales
}

fn sum_below(plan: &Plan, own: impl Fn(usize) -> f64) -> Vec<f64> {
    let parents = Vec::from_iter(plan.buses.iter().map(|bus| bus.parent));
    crate::generate::lines::sum_below(&parents, (0..parents.len()).map(own).collect())
}
