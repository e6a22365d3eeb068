//! Shapes, the power flow and the assessment, against answers found another way.

use feederwide_grid::generate::{Recipe, RecipeError, Shape, generate};
use feederwide_grid::{BusSpec, Case, Conditions, Network};
use feederwide_model::{BusId, DeviceKind, Line, Power, Session};

fn small(shape: Shape) -> Case {
    generate(&Recipe { buses: 80, depth: 9, shape, sessions: 2, ..Recipe::default() }).unwrap()
}

/// A source at 1 pu, and a load behind 0.1 + 0.2j.
fn one_line(load: Power) -> Case {
    let line = Line { r_pu: 0.1, x_pu: 0.2, i_max_pu: Some(0.5) };
    let source = BusSpec::new(BusId(0), None, 1.0, 1.0);
    let far = BusSpec::new(BusId(1), Some((BusId(0), line)), 0.95, 1.05);
    let loads = vec![Power::default(), load];
    let conditions = Conditions { energy_price: 60.0, loss_price: 40.0, loads, ..Conditions::default() };
    Case::new(Network::new(vec![source, far]).unwrap(), vec![conditions])
}

fn hops_to_farthest(network: &Network, from: usize) -> usize {
    let (mut stack, mut farthest) = (vec![(from, from, 0)], 0);
    while let Some((bus, came_from, hops)) = stack.pop() {
        farthest = farthest.max(hops);
        let onward = network.links(bus).iter().filter(|(next, _)| *next != came_from);
        stack.extend(onward.map(|&(next, _)| (next, bus, hops + 1)));
    }
    farthest
}

#[test]
fn depth_diameter_and_centre_match_a_search_from_every_bus() {
    for &shape in Shape::ALL {
        let case = small(shape);
        let tree = &case.network().trees()[0];
        let reach: Vec<usize> = (0..80).map(|bus| hops_to_farthest(case.network(), bus)).collect();
        let depth = [(Shape::Chain, 79), (Shape::Star, 1)]
            .iter()
            .find(|(s, _)| *s == shape)
            .map_or(9, |&(_, depth)| depth);
        assert_eq!((tree.buses.len(), tree.depth, reach[0]), (80, depth, depth), "{shape}");
        assert_eq!(Some(&tree.diameter), reach.iter().max(), "{shape}");
        assert_eq!(Some(&reach[tree.centre]), reach.iter().min(), "{shape}");
    }
}

#[test]
fn the_default_recipe_has_the_reference_dimensions() {
    let case = generate(&Recipe { sessions: 1, ..Recipe::default() }).unwrap();
    let tree = &case.network().trees()[0];
    assert_eq!((tree.buses.len(), tree.devices.len(), tree.depth, tree.diameter), (12_000, 9_000, 300, 450));
    let too_deep = generate(&Recipe { buses: 300, ..Recipe::default() });
    assert_eq!(too_deep, Err(RecipeError::TooFewBuses { buses: 300, needed: 301 }));
}

#[test]
fn one_line_matches_the_closed_form() {
    let case = one_line(Power { p: 0.5, q: 0.1 });
    let assessment = case.problem(&case.network().trees()[0], Session(1)).assess(&[]);
    // v² - (1 - 2 (r p + x q)) v + |z|² |s|² = 0, and l = |s|² / v.
    let v = (0.86 + (0.86f64.powi(2) - 4.0 * 0.05 * 0.26).sqrt()) / 2.0;
    let l = 0.26 / v;
    assert!((assessment.voltage_low.amount - (0.95 - v.sqrt())).abs() < 1e-10);
    assert!((assessment.current.amount - (l.sqrt() / 0.5 - 1.0)).abs() < 1e-10);
    assert!((assessment.cost - (60.0 * 0.5 + 100.0 * 0.1 * l)).abs() < 1e-8);
    assert_eq!(
        assessment.to_string(),
        "the voltage at bus 1 is 0.0310 pu too low; the current to bus 1 is 10.97% too high"
    );
}

#[test]
fn too_much_load_collapses_the_voltage() {
    let case = one_line(Power { p: 2.0, q: 0.0 });
    let assessment = case.problem(&case.network().trees()[0], Session(1)).assess(&[]);
    assert!(!assessment.within_limits());
    assert_eq!(assessment.to_string(), "the voltage collapses");
}

#[test]
fn a_setpoint_that_is_not_a_number_is_never_within_limits() {
    let case = small(Shape::Feeders);
    let problem = case.problem(&case.network().trees()[0], Session(1));
    let mut setpoints = problem.preferred_setpoints();
    setpoints[0].q = f64::NAN;
    assert_eq!(problem.assess(&setpoints).device.amount, f64::INFINITY);
}

#[test]
fn a_fallback_cap_survives_the_files_and_fixes_a_device_that_is_left_out() {
    let folder = tempfile::tempdir().unwrap();
    small(Shape::Feeders).with_solar_fallback(1e-4).write(folder.path()).unwrap();
    let case = Case::read(folder.path()).unwrap();
    let whole = case.problem(&case.network().trees()[0], Session(1));
    let reduced = whole.without(0..whole.devices().len());
    for ((_, device, range), (_, fixed, point)) in whole.devices().zip(reduced.problem().devices()) {
        let expected = if device.kind == DeviceKind::Solar { 1e-4 } else { range.p_ref };
        assert!(
            (point.p_min - expected).abs() < 1e-12 && point.p_max == point.p_min,
            "{device:?}: {point:?}"
        );
        assert_eq!(fixed.q_per_p, Some(device.q_per_p.unwrap_or(0.0)));
    }
}

#[test]
fn a_written_case_reads_back_as_the_same_problem() {
    let (case, folder) = (small(Shape::Feeders), tempfile::tempdir().unwrap());
    case.write(folder.path()).unwrap();
    let [before, after] = [case, Case::read(folder.path()).unwrap()].map(|case| {
        let problem = case.problem(&case.network().trees()[0], Session(2));
        problem.assess(&problem.preferred_setpoints())
    });
    assert!(
        (before.cost - after.cost).abs() < 1e-6
            && (before.current.amount - after.current.amount).abs() < 1e-7
    );
    assert_eq!(before.voltage_high.at, after.voltage_high.at);
}

#[test]
fn a_session_depends_on_its_hour_and_not_on_the_window() {
    let from = |start_hour| {
        generate(&Recipe { buses: 30, depth: 4, start_hour, sessions: 13, ..Recipe::default() }).unwrap()
    };
    assert_eq!(from(11.0).conditions(Session(13)), from(12.0).conditions(Session(1)));
    assert_ne!(from(11.0).conditions(Session(1)), from(12.0).conditions(Session(1)));
}

#[test]
fn a_battery_with_losses_can_keep_its_setpoint_up_for_an_hour() {
    let charge = feederwide_model::Charge { capacity_mwh: 1.0, soc: 0.52 };
    let any = feederwide_model::DeviceRange { p_ref: 0.0, p_min: -1.0, p_max: 1.0 };
    let range = feederwide_grid::Storage { charge, one_way: 0.9, due_hour: None }.narrow(any);
    assert!((range.p_max / 0.9 - 0.5).abs() < 1e-12 && range.p_min == charge.narrow(any).p_min, "{range:?}");
}
