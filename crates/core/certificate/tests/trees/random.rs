//! Small trees of every awkward kind, with limits drawn close round a known AC solution.

use crate::frozen_tree::{FrozenTree, SESSION};
use feederwide_certificate::Obstacle;
use feederwide_grid::{BusSpec, Case, Conditions, Network};
use feederwide_model::{BusId, Device, DeviceId, DeviceKind, DeviceRange, Line, Power};
use rand::Rng;
use rand::seq::IndexedRandom;

pub fn log_uniform(dice: &mut impl Rng, low: f64, high: f64) -> f64 {
    dice.random_range(low.ln()..high.ln()).exp()
}

fn one_of<T: Copy>(dice: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(dice).expect("there are choices")
}

/// One of the three kinds of limit.
pub fn limit(dice: &mut impl Rng) -> Obstacle {
    [Obstacle::Current, Obstacle::VoltageHigh, Obstacle::VoltageLow][dice.random_range(0..3)]
}

/// A tree of up to `most_buses` with feasible setpoints and exact estimates about their power flow.
///
/// It may have any prices, lines without `r` or `x`, linear costs, and no load or no devices at all.
pub fn tree(dice: &mut impl Rng, most_buses: usize) -> FrozenTree {
    tree_of(dice, |dice| unlimited_case(dice, most_buses, line))
}

/// Like [`tree`], but half of its lines are switches or have little or no resistance, some ratings are far off, and
/// its energy may cost next to nothing.
pub fn substation(dice: &mut impl Rng, most_buses: usize) -> FrozenTree {
    let mut tree = tree_of(dice, |dice| {
        let mut case = unlimited_case(dice, most_buses, substation_line);
        case.conditions_mut(SESSION).energy_price = one_of(dice, &[60.0, 60.0, 60.0, 1e-3, 1e-7]);
        case.conditions_mut(SESSION).loss_price = one_of(dice, &[50.0, 50.0, 1e-3]);
        case
    });
    for bus in tree.buses().skip(1) {
        let factor = one_of(dice, &[1.0, 1.0, 10.0]);
        let rating = tree.case.sites()[bus].line.and_then(|line| line.i_max_pu);
        tree.rate(bus, rating.map(|rating| rating * factor));
        tree.edit(bus, |spec| spec.v_min_pu -= 0.1);
    }
    tree
}

/// The reactance of a switch, as a share of a typical line's.
const SWITCH: f64 = 1e-9;

pub fn is_switch(line: &Line) -> bool {
    line.r_pu == 0.0 && line.x_pu > 0.0 && line.x_pu < 1e-6
}

fn substation_line<D: Rng>(dice: &mut D, typical: f64) -> Line {
    let ordinary = line(dice, typical);
    let (r, x) =
        one_of(dice, &[(0.0, SWITCH), (0.0, SWITCH), (0.0, 1.0), (0.0, 0.0), (0.03, 1.0), (0.1, 1.0)]);
    if dice.random() { ordinary } else { Line { r_pu: r * typical, x_pu: x * typical, i_max_pu: None } }
}

fn tree_of<D: Rng>(dice: &mut D, unlimited_case: impl Fn(&mut D) -> Case) -> FrozenTree {
    loop {
        let loose = unlimited_case(dice);
        let ranges = &loose.conditions(SESSION).ranges;
        let devices = loose.network().devices().iter().zip(ranges);
        let setpoints = devices.map(|((_, device), range)| setpoint(dice, device, range)).collect();
        if let Some(mut tree) = FrozenTree::exact(loose, setpoints) {
            tighten(dice, &mut tree);
            return tree;
        }
    }
}

fn unlimited_case<D: Rng>(dice: &mut D, most_buses: usize, line: fn(&mut D, f64) -> Line) -> Case {
    let count = dice.random_range(1..=most_buses);
    let (chain, loaded, equipped) =
        (dice.random(), one_of(dice, &[0.0, 0.3, 1.0, 1.0]), one_of(dice, &[0.0, 0.3, 0.7, 0.7]));
    let parent = |bus| if dice.random_bool(chain) { bus - 1 } else { dice.random_range(0..bus) };
    let parents: Vec<usize> = [0].into_iter().chain((1..count).map(parent)).collect();
    let (smallest, span) = (log_uniform(dice, 1e-3, 1.0), one_of(dice, &[3.0, 10.0, 1e3]));
    let own_sizes: Vec<f64> =
        (0..count).map(|_| log_uniform(dice, smallest, smallest * span).min(10.0)).collect();
    let (mut sizes, mut depths) = (own_sizes.clone(), vec![0.0; count]);
    (1..count).rev().for_each(|bus| sizes[parents[bus]] += sizes[bus]);
    (1..count).for_each(|bus| depths[bus] = depths[parents[bus]] + 1.0);
    let drop_per_line = dice.random_range(0.01..0.3) / depths.iter().copied().fold(1.0, f64::max);

    let source_v = dice.random_range(0.97..1.06);
    let spec = |bus: usize| {
        let feed = (bus > 0).then(|| (BusId(parents[bus] as u64), line(dice, drop_per_line / sizes[bus])));
        let (v_min_pu, v_max_pu) = if bus == 0 { (source_v, source_v) } else { (0.7, 1.3) };
        let slots = 0..(0..2).filter(|_| dice.random_bool(equipped)).count();
        let devices = slots.map(|slot| device(dice, 2 * bus + slot, own_sizes[bus])).collect();
        BusSpec { devices, ..BusSpec::new(BusId(bus as u64), feed, v_min_pu, v_max_pu) }
    };
    let network = Network::new((0..count).map(spec).collect()).expect("it is a tree");
    let load =
        |bus: BusId| own_sizes[bus.0 as usize] * dice.random::<f64>() * f64::from(dice.random_bool(loaded));
    let loads: Vec<f64> = network.sites().iter().map(|site| site.bus).map(load).collect();
    let conditions = Conditions {
        energy_price: one_of(dice, &[60.0, 60.0, 60.0, 300.0, 0.0, -20.0]),
        loss_price: one_of(dice, &[50.0, 50.0, 5.0, 0.0]),
        loads: loads.into_iter().map(|p| Power { p, q: p * dice.random_range(-0.2..0.6) }).collect(),
        ranges: network.devices().iter().map(|(_, device)| range(dice, device)).collect(),
        ..Conditions::default()
    };
    Case::new(network, vec![conditions])
}

fn line(dice: &mut impl Rng, typical: f64) -> Line {
    let (r, x) = match dice.random_range(0..16) {
        0 => (0.0, 1.0),
        1 => (1.0, 0.0),
        2 => (1e-7, 1e-7),
        3 => (0.0, 0.0),
        _ => (dice.random_range(0.1..1.0), dice.random_range(0.1..1.0)),
    };
    Line { r_pu: r * typical, x_pu: x * typical, i_max_pu: None }
}

fn device(dice: &mut impl Rng, id: usize, size: f64) -> Device {
    let kind = one_of(dice, &[DeviceKind::Solar, DeviceKind::Battery, DeviceKind::Flex]);
    Device {
        q_per_p: one_of(dice, &[None, None, None, Some(0.0), Some(0.3)]),
        cost_p: one_of(dice, &[-15.0, 0.0, 60.0, 95.0]),
        cost_pp: one_of(dice, &[0.0, 10.0, 60.0]) / size,
        cost_qq: one_of(dice, &[0.0, 2.0, 2.0]) / size,
        ..Device::new(DeviceId(id as u64), kind, size)
    }
}

fn range(dice: &mut impl Rng, device: &Device) -> DeviceRange {
    let part = one_of(dice, &[0.0, 0.5, 0.95, 1.2]) * device.s_max_mva;
    match device.kind {
        DeviceKind::Solar => DeviceRange { p_ref: part, p_min: 0.0, p_max: part },
        DeviceKind::Battery => DeviceRange { p_ref: 0.0, p_min: -device.s_max_mva, p_max: part },
        _ => DeviceRange { p_ref: -part / 2.0, p_min: -part, p_max: -part / 4.0 },
    }
}

fn setpoint(dice: &mut impl Rng, device: &Device, range: &DeviceRange) -> Power {
    let most = device.s_max_mva / device.q_per_p.unwrap_or(0.0).hypot(1.0);
    let p = dice.random_range(range.p_min.max(-most)..=range.p_max.min(most));
    let room = (most * most - p * p).sqrt();
    Power { p, q: device.q_per_p.map_or(room * dice.random_range(-0.5..0.5), |ratio| ratio * p) }
}

/// Draws limits that the tree's setpoints keep, many of them only just.
fn tighten(dice: &mut impl Rng, tree: &mut FrozenTree) {
    let (closest, rated) = (one_of(dice, &[1e-4, 1e-2, 0.1]), one_of(dice, &[0.0, 0.5, 1.0]));
    for bus in 1..tree.estimates.len() {
        let (v, current, size) = (tree.voltage(bus), tree.current(bus), tree.estimates[bus].size_mva);
        let (below, above) = (log_uniform(dice, closest, 0.2), log_uniform(dice, closest, 0.2));
        tree.edit(bus, |spec| (spec.v_min_pu, spec.v_max_pu) = (v - below, v + above));
        let rating = current.max(0.05 * size).max(1e-4) * (1.0 + log_uniform(dice, 10.0 * closest, 3.0));
        tree.rate(bus, dice.random_bool(rated).then_some(rating));
    }
}
