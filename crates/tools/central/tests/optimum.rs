//! The central optimum on problems whose answers are known.

use feederwide_central::{Optimum, optimum, violation};
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::{BusSpec, Case, Conditions, Network, Problem};
use feederwide_model::{
    BusId, Connection, Device, DeviceId, DeviceKind, DeviceRange, FlowLimit, Limit, Line, Power, Session,
};

/// A source at 1 pu and, behind one line, a load and 1 MW of solar at unity power factor. Energy costs 60, and
/// curtailing a further 15.
fn one_line(line: Line, load_mw: f64, loss_price: f64) -> Option<Optimum> {
    let (id, kind) = (DeviceId(0), DeviceKind::Solar);
    let solar = Device { q_per_p: Some(0.0), cost_p: -15.0, ..Device::new(id, kind, 2.0) };
    let source = BusSpec::new(BusId(0), None, 1.0, 1.0);
    let far = BusSpec { devices: vec![solar], ..BusSpec::new(BusId(1), Some((BusId(0), line)), 0.95, 1.05) };
    let network = Network::new(vec![source, far]).unwrap();
    let loads = vec![Power::default(), Power { p: load_mw, q: 0.0 }];
    let ranges = vec![DeviceRange { p_ref: 1.0, p_min: 0.0, p_max: 1.0 }];
    let conditions = Conditions { energy_price: 60.0, loss_price, loads, ranges, ..Conditions::default() };
    optimum(&Problem::new(&network, &network.trees()[0], &conditions)).unwrap()
}

const RESISTIVE: Line = Line { r_pu: 0.1, x_pu: 0.0, i_max_pu: None };

#[test]
fn solar_is_curtailed_to_the_voltage_limit() {
    // 1.05 pu drives 0.5 pu through the line: 0.525 MW leave, and 0.5 MW arrive.
    let optimum = one_line(RESISTIVE, 0.0, 50.0).unwrap();
    assert!((optimum.setpoints[0].p - 0.525).abs() < 1e-6);
    assert!((optimum.cost - (60.0 * 0.5 + 50.0 * 0.025 + 15.0 * 0.475)).abs() < 1e-5);
    assert!(optimum.is_exact && optimum.physical.binding().eq(["v_max"]));
}

#[test]
fn solar_is_curtailed_to_the_current_limit() {
    let optimum = one_line(Line { i_max_pu: Some(0.2), ..RESISTIVE }, 0.0, 50.0).unwrap();
    assert!((optimum.setpoints[0].p - 0.2 * 1.02).abs() < 1e-6);
    assert!(optimum.is_exact && optimum.physical.binding().eq(["i_max"]));
}

#[test]
fn cheap_losses_make_the_relaxation_inexact() {
    // With x = r, each MW of invented loss makes room for one more MW of solar, which is worth 75.
    let line = Line { x_pu: 0.1, ..RESISTIVE };
    assert!(one_line(line, 0.0, 50.0).unwrap().is_exact);
    let optimum = one_line(line, 0.0, 0.0).unwrap();
    assert!(!optimum.is_exact && optimum.physical.voltage_high.amount > 0.01);
}

#[test]
fn feasibility_ends_where_the_voltage_reaches_its_lower_limit() {
    // At 0.95 pu the line delivers 0.475 MW.
    assert!(one_line(RESISTIVE, 1.474, 50.0).is_some());
    assert_eq!(one_line(RESISTIVE, 1.476, 50.0), None);
}

#[test]
fn on_a_deep_network_the_relaxed_cost_is_the_physical_one() {
    let case = generate(&Recipe { buses: 1500, depth: 200, sessions: 1, ..Recipe::default() }).unwrap();
    let problem = case.problem(&case.network().trees()[0], Session(1));
    let optimum = optimum(&problem).unwrap().unwrap();
    assert!(optimum.is_exact && problem.cost_gap(optimum.physical.cost, optimum.cost).abs() < 1e-5);
    assert!(!problem.assess(&problem.preferred_setpoints()).within_limits(), "the limits should matter");
}

#[test]
fn the_unit_of_money_does_not_matter() {
    let case = generate(&Recipe { buses: 1500, depth: 200, sessions: 1, ..Recipe::default() }).unwrap();
    let cost_at = |rate: f64| {
        let mut case = case.clone().with_each_bus(|spec| {
            for Device { cost_p, cost_pp, cost_qq, .. } in &mut spec.devices {
                [cost_p, cost_pp, cost_qq].into_iter().for_each(|cost| *cost *= rate);
            }
        });
        case.conditions_mut(Session(1)).energy_price *= rate;
        case.conditions_mut(Session(1)).loss_price *= rate;
        optimum(&case.problem(&case.network().trees()[0], Session(1))).unwrap().unwrap().cost / rate
    };
    assert!((cost_at(1e5) / cost_at(1.0) - 1.0).abs() < 1e-6);
}

#[test]
fn losses_never_earn_money() {
    let line = Line { r_pu: 0.005, x_pu: 0.004, i_max_pu: None };
    let far = BusSpec::new(BusId(1), Some((BusId(0), line)), 0.9, 1.1);
    let network = Network::new(vec![BusSpec::new(BusId(0), None, 1.0, 1.0), far]).unwrap();
    let prices = [(-1000.0, 50.0, 10.0), (-45.0, 50.0, 10.0), (-2.0, 0.0, 2.0), (60.0, -61.0, 10.0)];
    let unchanged = [(-20.0, 50.0, 30.0), (0.06, 0.05, 0.11), (3.0, 0.0, 3.0)];
    for (energy_price, loss_price, of_a_lost_mwh) in prices.into_iter().chain(unchanged) {
        let loads = vec![Power::default(), Power { p: 2.0, q: 0.0 }];
        let conditions = Conditions { energy_price, loss_price, loads, ..Conditions::default() };
        let problem = Problem::new(&network, &network.trees()[0], &conditions);
        let (found, losses_mw) =
            (optimum(&problem).unwrap().unwrap(), problem.power_flow(&[]).unwrap().losses_mw);
        let paid = (found.cost - 2.0 * energy_price) / losses_mw;
        assert!(found.is_exact && (paid / of_a_lost_mwh - 1.0).abs() < 1e-2, "{energy_price}: {paid}");
    }
}

/// From 1 pu down to a millionth of that, and from resistive to nearly reactive.
fn extreme_lines() -> impl Iterator<Item = Line> {
    let of_resistance = |r_pu| [0.0, 0.3, 1.0, 8.0].map(|x| Line { r_pu, x_pu: x * r_pu, i_max_pu: None });
    (0..16).map(|n| 0.4f64.powi(n)).flat_map(of_resistance)
}

/// Behind a bound on export, a lost MWh earns what curtailing it would cost more.
#[test]
fn losses_that_earn_money_are_found_whatever_the_impedance() {
    let no_flow = FlowLimit { import_max_mw: Some(0.0), export_max_mw: Some(0.0), ..FlowLimit::default() };
    let mut wrong = Vec::new();
    for (line @ Line { r_pu, x_pu, .. }, earned) in
        extreme_lines().flat_map(|line| [0.005, 0.1, 2.0, 40.0].map(|earned| (line, earned)))
    {
        // With no real power at the source, the far end has the squared voltage `1 + (r² - x²) l`, and `l >= (x l)²`.
        let rise = r_pu * r_pu - x_pu * x_pu;
        let most_lost_mw = r_pu * (if rise < 0.0 { 0.19 } else { 0.21 } / rise.abs()).min(x_pu.powi(-2));
        for sun_mw in [0.1, 0.19 / r_pu] {
            let solar = Device::new(DeviceId(0), DeviceKind::Battery, sun_mw);
            let devices = vec![Device { q_per_p: Some(0.0), cost_p: -1.0 - earned, ..solar }];
            let far = BusSpec { devices, ..BusSpec::new(BusId(1), Some((BusId(0), line)), 0.9, 1.1) };
            let network = Network::new(vec![BusSpec::new(BusId(0), None, 1.0, 1.0), far]).unwrap();
            let conditions = Conditions {
                energy_price: 0.0,
                loss_price: 1.0,
                loads: vec![Power::default(); 2],
                ranges: vec![DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: sun_mw }],
                flow_limits: [(0, no_flow)].into(),
                ..Conditions::default()
            };
            let found = optimum(&Problem::new(&network, &network.trees()[0], &conditions));
            let expected = -earned * sun_mw.min(most_lost_mw);
            let share = found.ok().flatten().map(|found| found.cost / expected);
            let is_wrong = share.is_none_or(|share| (share - 1.0).abs() > 1e-3);
            wrong.extend(is_wrong.then_some((line, earned, sun_mw, share)));
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_range_that_is_far_wider_than_its_circle_stalls_nothing() {
    let line = Line { r_pu: 0.01, x_pu: 0.01, i_max_pu: Some(1.0) };
    let devices = vec![Device::new(DeviceId(0), DeviceKind::Battery, 0.05)];
    let far = BusSpec { devices, ..BusSpec::new(BusId(1), Some((BusId(0), line)), 0.9, 1.1) };
    let network = Network::new(vec![BusSpec::new(BusId(0), None, 1.0, 1.0), far]).unwrap();
    let loads = vec![Power::default(), Power { p: 0.1, q: 0.01 }];
    let ranges = vec![DeviceRange { p_ref: 0.0, p_min: -1e9, p_max: 1e9 }];
    let conditions =
        Conditions { energy_price: 60.0, loss_price: 50.0, loads, ranges, ..Conditions::default() };
    let found = optimum(&Problem::new(&network, &network.trees()[0], &conditions)).unwrap().unwrap();
    assert!(found.is_exact && (found.cost - 3.0).abs() < 0.01, "{found:?}");
}

#[test]
fn an_unbalanced_feeder_is_solved_when_only_its_losses_cost_anything() {
    let ieee13 = concat!(env!("CARGO_MANIFEST_DIR"), "/../grid/tests/data/ieee13");
    let (network, mut conditions) = Case::read(ieee13.as_ref()).unwrap().into_parts();
    let mut specs = network.specs();
    for spec in &mut specs[1..] {
        let (id, phases) = (DeviceId(spec.bus.0), spec.phases.as_mut().unwrap());
        phases.connections.insert(id, Connection::Ground(phases.phases.digits()[0]));
        spec.devices.push(Device::new(id, DeviceKind::Solar, 0.3));
        (spec.v_min_pu, spec.v_max_pu) = (0.8, 1.1);
        conditions[0].ranges.push(DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 });
    }
    (conditions[0].energy_price, conditions[0].loss_price) = (0.0, 1000.0);
    let case = Case::new(Network::new(specs).unwrap(), conditions);
    let problem = case.problem(&case.network().trees()[0], Session(1));
    let idle = problem.assess(&problem.preferred_setpoints());
    assert!(optimum(&problem).unwrap().unwrap().cost < 0.9 * idle.cost);
}

/// Setpoints that keep all its limits have been found at a cost of 0.28043.
#[test]
fn an_unbalanced_descent_in_slowly_shrinking_steps_is_followed_to_its_end() {
    let case = Case::read(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/slow-descent").as_ref()).unwrap();
    let found = optimum(&case.problem(&case.network().trees()[0], Session(1))).unwrap().unwrap();
    assert!(found.physical.within_limits() && found.cost <= 0.28043, "{found:?}");
}

/// Setpoints have been found at a priced cost of 30,303.
#[test]
fn an_unbalanced_optimum_settles_although_its_excesses_have_prices() {
    let recipe = Recipe { buses: 60, depth: 15, sessions: 2, start_hour: 19.0, seed: 7, ..Recipe::default() };
    let mut case = generate(&recipe).unwrap().unbalanced(7).under(feederwide_model::Policy::BestEffort);
    (0..60).for_each(|bus| case.conditions_mut(Session(2)).scale_load(bus, 1.4));
    let found = optimum(&case.problem(&case.network().trees()[0], Session(2))).unwrap().unwrap();
    assert!(found.cost <= 30_303.0, "{found:?}");
}

fn unbalanced(seed: u64, start_hour: f64) -> Case {
    let recipe = Recipe { buses: 50, depth: 10, sessions: 1, start_hour, seed, ..Recipe::default() };
    generate(&recipe).unwrap().unbalanced(seed)
}

#[test]
fn no_safe_move_of_one_device_beats_an_unbalanced_optimum() {
    let mut safe_moves = 0;
    for seed in 0..12 {
        let case = unbalanced(seed, 9.0 + seed as f64 / 2.0);
        let problem = case.problem(&case.network().trees()[0], Session(1));
        let Some(found) = optimum(&problem).unwrap() else { continue };
        assert!(found.physical.within_limits());
        for (at, (_, device, range)) in problem.devices().enumerate() {
            for [p, q] in [[0.1, 0.0], [-0.1, 0.0], [0.0, 0.1], [0.0, -0.1]] {
                let (mut moved, now) = (found.setpoints.clone(), found.setpoints[at]);
                let wanted = Power { p: now.p + p * device.s_max_mva, q: now.q + q * device.s_max_mva };
                moved[at] = device.nearest(range, wanted);
                let other = problem.assess(&moved);
                if other.worst_excess <= found.physical.worst_excess.max(0.0) {
                    assert!(problem.cost_gap(other.cost, found.cost) > -1e-5, "seed {seed}, device {at}");
                    safe_moves += 1;
                }
            }
        }
    }
    assert!(safe_moves > 100, "{safe_moves}");
}

#[test]
fn the_excess_that_is_named_is_the_least_by_which_an_unbalanced_feeder_s_limits_must_give() {
    let mut infeasible = 0;
    for seed in 0..8 {
        let mut case = unbalanced(seed, 19.0);
        (0..50).for_each(|bus| case.conditions_mut(Session(1)).scale_load(bus, 1.3));
        let problem = case.problem(&case.network().trees()[0], Session(1));
        let Some(named) = violation(&problem).unwrap() else { continue };
        let is_feasible_with = |tolerances: f64| {
            let (network, conditions) = case.clone().into_parts();
            let loosened = |kind: Limit, at| kind.beyond(at, tolerances * kind.tolerance());
            let mut specs = network.specs();
            for spec in &mut specs[1..] {
                spec.v_min_pu = loosened(Limit::VoltageLow, spec.v_min_pu);
                spec.v_max_pu = loosened(Limit::VoltageHigh, spec.v_max_pu);
                let (_, line) = spec.feed.as_mut().unwrap();
                line.i_max_pu = line.i_max_pu.map(|at| loosened(Limit::Current, at));
            }
            let case = Case::new(Network::new(specs).unwrap(), conditions);
            optimum(&case.problem(&case.network().trees()[0], Session(1))).unwrap().is_some()
        };
        let tolerances = f64::from(named.tolerances());
        assert!(
            is_feasible_with(tolerances + 0.5) && !is_feasible_with(tolerances - 1.5),
            "seed {seed}: {named}"
        );
        infeasible += 1;
    }
    assert!(infeasible >= 4, "{infeasible}");
}

#[test]
fn a_lower_limit_of_zero_may_have_a_margin_or_a_price() {
    let case = generate(&Recipe { buses: 4, depth: 2, sessions: 1, ..Recipe::default() }).unwrap();
    let case = case.with_each_bus(|spec| spec.v_min_pu *= f64::from(spec.v_min_pu == spec.v_max_pu));
    for case in [case.clone().with_margins(0.008, 0.0), case.under(feederwide_model::Policy::BestEffort)] {
        assert!(optimum(&case.problem(&case.network().trees()[0], Session(1))).unwrap().is_some());
    }
}
