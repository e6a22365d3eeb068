//! Measured overloads, and the shedding that follows.

use crate::seeds::mixed_scenario;
use crate::{clean_sweep, problem_of, sunny, with_plant};
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::{Case, PowerFlow};
use feederwide_model::{DeviceKind, METER_INTERVAL, Measurement, Power};
use feederwide_plant::{Mode, Readings, Sky};
use feederwide_sim::{Meters, Options, Simulation};
use std::time::Duration;
use tempfile::TempDir;

/// A network whose lines can carry only 70% of what they would export in session 1 without control.
fn congested() -> Case {
    let case = sunny(60, 12, 3).with_curves();
    let problem = problem_of(&case, 1);
    let free = Vec::from_iter(problem.devices().map(|(.., range)| Power { p: range.p_ref, q: 0.0 }));
    let PowerFlow { flow, l, .. } = problem.power_flow(&free).unwrap();
    let most = flow.iter().skip(1).map(|flow| -flow.p).fold(0.0, f64::max);
    let network = case.network().clone();
    case.with_margins(0.005, 0.02).with_each_bus(|spec| {
        let bus = network.bus_index(spec.bus).unwrap();
        if let Some((_, line)) = spec.feed.as_mut().filter(|_| -flow[bus].p > 0.5 * most) {
            line.i_max_pu = Some(0.7 * l[bus].sqrt());
        }
    })
}

/// Session 1 in force, and the power flow at its proved point.
struct Rig<'a> {
    case: &'a Case,
    simulation: Simulation<'a>,
    proved: PowerFlow,
    _folder: TempDir,
}

impl<'a> Rig<'a> {
    fn new(case: &'a Case) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut simulation = Simulation::new(case, &Options::default(), folder.path()).unwrap();
        simulation.advance(Duration::from_secs(60)).unwrap();
        let power = |mode: &Mode| if let Mode::Setpoint(_, told) = mode { told.power() } else { panic!() };
        let powers = Vec::from_iter(simulation.modes().iter().map(power));
        let proved = problem_of(case, 1).power_flow(&powers).unwrap();
        Self { case, simulation, proved, _folder: folder }
    }

    /// Each meter shows the proved current as export, and then as `distort` has it. Returns how many devices shed in the end.
    fn run(&mut self, seconds: u32, distort: impl Fn(Measurement, f64) -> Option<Measurement>) -> usize {
        for second in 0..seconds {
            let (mut readings, PowerFlow { l, v, .. }) = (Readings::none(self.case), &self.proved);
            for (bus, reading) in readings.buses.iter_mut().enumerate().skip(1) {
                let (v_pu, i_pu) = (v[bus].sqrt(), l[bus].sqrt());
                let exact = Measurement::balanced(v_pu, i_pu, -v_pu * i_pu);
                *reading = distort(exact, 1e-6 * f64::from(second));
            }
            self.simulation.measure(&readings);
            self.simulation.advance(METER_INTERVAL).unwrap();
        }
        self.simulation.shed_mw().iter().flatten().count()
    }
}

fn scaled(factor: f64) -> impl Fn(Measurement, f64) -> Option<Measurement> {
    move |Measurement { v_pu, i_pu, p, .. }, noise| {
        Some(Measurement::balanced(v_pu + noise, factor * i_pu, factor * p))
    }
}

#[test]
fn no_line_sheds_at_the_proved_point_but_one_that_leaves_it_for_its_margin_does() {
    let case = congested();
    let mut rig = Rig::new(&case);
    assert_eq!(rig.run(20, scaled(1.0)), 0);
    assert!(rig.run(5, scaled(1.015)) > 3);
    assert_eq!(rig.run(30, scaled(0.9)), 0);
}

#[test]
fn no_line_sheds_at_a_proved_point_that_lies_in_its_margin() {
    let case = congested().with_each_bus(|spec| spec.softness.current.margin_price = 1e-3);
    let mut rig = Rig::new(&case);
    assert_eq!(rig.run(20, scaled(1.0)), 0);
    assert!(rig.run(5, scaled(1.015)) > 3);
}

#[test]
fn an_overload_by_import_sheds_loads_and_no_sun() {
    let case = congested();
    let mut rig = Rig::new(&case);
    assert!(rig.run(5, |exact, noise| scaled(1.1)(Measurement { p: -exact.p, ..exact }, noise)) > 0);
    let mut devices = case.network().devices().iter().zip(rig.simulation.shed_mw());
    assert!(devices.all(|((_, device), shed_mw)| shed_mw.is_none() || device.kind != DeviceKind::Solar));
    assert_eq!(rig.run(40, |_, _| None), 0);
}

#[test]
fn an_overload_that_is_reactive_absurd_frozen_or_old_sheds_nothing() {
    let case = congested();
    let (mut rig, overloaded) = (Rig::new(&case), scaled(1.1));
    assert_eq!(rig.run(5, |exact, noise| overloaded(Measurement { p: exact.p / 20.0, ..exact }, noise)), 0);
    assert_eq!(rig.run(5, |exact, noise| scaled(1e4)(exact, noise)), 0);
    let collapsed = |exact: Measurement| Measurement { v_pu: 0.4, p: exact.p / 2.0, ..exact };
    assert_eq!(rig.run(5, |exact, noise| overloaded(collapsed(exact), noise)), 0);
    assert!(rig.run(5, |exact, _| overloaded(exact, 0.0)) > 3);
    assert_eq!(rig.run(40, |exact, _| overloaded(exact, 0.0)), 0);
    assert!(rig.run(5, &overloaded) > 3);
    assert_eq!(rig.run(40, |_, _| None), 0);
}

#[test]
fn a_mostly_reactive_overload_sheds_if_that_can_end_it() {
    let (case, overloaded) = (congested(), scaled(1.1));
    assert!(
        Rig::new(&case).run(5, |exact, noise| overloaded(Measurement { p: exact.p / 3.0, ..exact }, noise))
            > 3
    );
}

#[test]
fn shedding_takes_most_overloads_out_of_a_cloudy_day() {
    let recipe = Recipe { buses: 80, depth: 12, sessions: 8, start_hour: 11.5, seed: 1, ..Recipe::default() };
    let case = generate(&recipe).unwrap().with_curves().unbalanced(1).with_margins(0.005, 0.02);
    let [without, with] = [Meters::None, Meters::Plant].map(|meters| {
        let options = Options { weather: Some(Sky::Broken), meters, ..Options::default() };
        with_plant(&case, &options).0.comparison.remove(0)
    });
    assert!(with.overload_s < 0.5 * without.overload_s, "{with:?} {without:?}");
}

#[test]
fn a_short_sweep_with_erratic_meters_finds_nothing() {
    let totals = clean_sweep(0..90, |seed| {
        let (case, options) = mixed_scenario(seed);
        (case.with_curves(), Options { meters: Meters::Erratic, ..options })
    });
    assert!(totals.applied > 200 && totals.takeovers > 0, "{totals:?}");
}
