//! The limits hold for all that devices may do within their ranges, and the proof of that gives little away.

use crate::frozen_tree::{FrozenTree, SESSION};
use crate::silent::Silent;
use crate::soundness::{TOO_MUCH, audit_every_centre};
use crate::{for_seeds, random};
use feederwide_certificate::{Narrowed, Obstacle, Tactics, outlook, widening_pu};
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::{Complex, ControlMode, Declaration, InjectionRange, Phasors, Power, Reach, tolerance};
use feederwide_solver::OperatingPoint;
use rand::Rng;

impl FrozenTree {
    fn silence(&mut self, silent: &Silent) {
        let point = |bus: usize| {
            let voltage = Phasors::repeat(1, self.voltage(bus).into());
            let current =
                Phasors::repeat(1, Complex::from(self.estimates[bus].inflow).conj() / self.voltage(bus));
            OperatingPoint { parent_voltage: voltage.clone(), voltage, current }
        };
        self.spreads = silent.spreads((&self.case, SESSION), (self.case.sites(), &self.setpoints), point);
        self.ranges = silent.by_bus(self.case.network());
    }

    /// Takes away all limits that could bind.
    fn loosen(&mut self) {
        for bus in self.buses().skip(1) {
            self.edit(bus, |spec| (spec.v_min_pu, spec.v_max_pu) = (0.7, 1.3));
            self.rate(bus, None);
        }
    }

    /// The exact state at the corner that is worst for one `limit` of `bus`.
    fn at_worst(&self, silent: &Silent, bus: usize, limit: Obstacle) -> Option<Self> {
        let problem = self.problem();
        let worst = silent.worst_outcome(&self.setpoints, |injections| {
            match (problem.power_flow(injections), limit) {
                (None, _) => f64::MIN,
                (Some(state), Obstacle::VoltageHigh) => state.v[bus],
                (Some(state), Obstacle::VoltageLow) => -state.v[bus],
                (Some(state), _) => state.l[bus],
            }
        });
        Self::exact(self.case.clone(), worst)
    }
}

fn silence_some(dice: &mut impl Rng, tree: &mut FrozenTree) -> Silent {
    let (share, ratings) = (dice.random_range(0.1..1.0), random::log_uniform(dice, 1e-3, 1.0));
    let silent = Silent::random(dice, tree.case.network(), &tree.setpoints, share, ratings);
    tree.silence(&silent);
    // The estimates of the spread are only hints, and may be missing or wrong.
    for spread in &mut tree.spreads {
        match dice.random_range(0..10) {
            0 => *spread = Default::default(),
            1 => spread.current_pu *= random::log_uniform(dice, 0.01, 100.0),
            _ => {}
        }
    }
    silent
}

#[test]
fn a_limit_that_the_worst_corner_just_breaks_is_refused() {
    let refusals = for_seeds(3000, |dice| {
        let mut tree = random::tree(dice, 12);
        tree.loosen();
        let silent = silence_some(dice, &mut tree);
        let (bus, limit) = (dice.random_range(tree.buses()), random::limit(dice));
        let is_limited = |truth: &FrozenTree| bus > 0 && !silent.0.is_empty() && truth.current(bus) > 1e-6;
        let Some(mut truth) = tree.at_worst(&silent, bus, limit).filter(is_limited) else { return 0 };
        let share = random::log_uniform(dice, 0.001, 1.0);
        tree.blur_flows(dice, share);
        let proved = tree.buses().filter(|&centre| tree.bound_cost(centre).is_ok()).count();
        let exposure = [0, 0, 3, 40][proved % 4];
        tree.spreads[bus].exposure.0.fill(if exposure > 0 { Reach::Beyond(exposure) } else { Reach::Kept });
        truth.encroach(bus, limit, TOO_MUCH + f64::from(exposure));
        tree.case = truth.case;
        assert_eq!(tree.buses().find(|&centre| tree.bound_cost(centre).is_ok()), None);
        proved
    });
    assert!(refusals > 7000, "{refusals}");
}

/// With close limits, wrong estimates, and curves, whose dead bands must hold too.
#[test]
fn corners_and_inner_points_keep_what_was_proved() {
    let audits = for_seeds(2000, |dice| {
        let mut tree = random::tree(dice, 12);
        let silent = silence_some(dice, &mut tree);
        for bus in tree.buses().filter(|_| dice.random_bool(0.2)) {
            tree.edit(bus, |spec| spec.devices.iter_mut().for_each(|one| one.control = ControlMode::Curve));
        }
        let share = random::log_uniform(dice, 0.001, 1.0);
        tree.blur_flows(dice, share);
        if silent.0.is_empty() || audit_every_centre(&tree, f64::INFINITY) == 0 {
            return 0;
        }
        for injected in (0..20).map(|_| silent.random_outcome(dice, &tree.setpoints)) {
            let (truth, state) =
                (tree.problem().assess(&injected), tree.problem().power_flow(&injected).unwrap());
            assert!(truth.worst_excess < TOO_MUCH, "{truth:?}");
            for bus in tree.buses().skip(1).filter(|&bus| tree.case.sites()[bus].has_curves()) {
                let rise = state.v[bus].sqrt() - tree.voltage(bus);
                let widening = widening_pu(&tree.case.sites()[bus], &tree.spreads[bus], Tactics::USUAL)
                    [usize::from(rise > 0.0)];
                assert!(rise.abs() < 0.7501 * tolerance::CURVE_PU + widening);
            }
        }
        1
    });
    assert!(audits > 400, "{audits}");
}

/// What each bus finds as a commit goes out from this `centre`.
fn narrowed(tree: &FrozenTree, centre: usize) -> Option<Vec<Declaration>> {
    tree.bound_cost(centre).ok()?;
    let mut votes = tree.votes(centre).ok()?;
    let (mut pending, mut found) = (vec![(centre, Vec::new())], vec![Declaration::default(); votes.len()]);
    while let Some((bus, told)) = pending.pop() {
        let Narrowed { exposure, inputs } = tree.at(bus, &votes, outlook).unwrap().narrowed(&told).unwrap();
        (found[bus], votes[bus]) = (exposure.unwrap_or_default(), None);
        pending.extend(inputs.into_iter().map(|(port, set)| (tree.case.network().links(bus)[port].0, set)));
    }
    Some(found)
}

/// A limit is put a few tolerances short of its worst corner, and declares 300.
#[test]
fn a_commit_narrows_a_mark_to_little_more_than_its_worst_corner() {
    let close = for_seeds(1500, |dice| {
        let mut tree = random::tree(dice, 12);
        tree.loosen();
        let silent = silence_some(dice, &mut tree);
        let (bus, limit) = (dice.random_range(tree.buses()), random::limit(dice));
        let is_limited = |truth: &FrozenTree| bus > 0 && !silent.0.is_empty() && truth.current(bus) > 1e-6;
        let Some(mut truth) = tree.at_worst(&silent, bus, limit).filter(is_limited) else { return 0 };
        let lacking = [1.0, 3.0, 20.0][dice.random_range(0..3)];
        truth.encroach(bus, limit, lacking + 0.01);
        tree.case = truth.case;
        tree.spreads[bus].exposure.0.fill(Reach::Beyond(300));
        let kind = [Obstacle::VoltageHigh, Obstacle::VoltageLow, Obstacle::Current]
            .iter()
            .position(|&own| own == limit);
        let marks = tree.buses().filter_map(|centre| Some(narrowed(&tree, centre)?[bus].0[kind?]));
        // A mark has the proof's tolerance on top.
        let marks =
            marks.inspect(|&mark| assert!(mark >= Reach::Beyond(lacking as u16), "{mark:?} for {lacking}"));
        marks.filter(|&mark| mark == Reach::Beyond(lacking as u16)).count()
    });
    assert!(close > 500, "{close}");
}

/// By how much a `limit` of `bus` must lie beyond its worst corner to be proved at `centre`, in tolerances.
fn looseness(tree: &FrozenTree, silent: &Silent, bus: usize, limit: Obstacle, centre: usize) -> f64 {
    let worst = tree.at_worst(silent, bus, limit).unwrap();
    let (mut refused, mut proved) = (0.0, 16.0);
    for _ in 0..8 {
        let (trial, mut truth) = (f64::midpoint(refused, proved), worst.clone());
        truth.encroach(bus, limit, 0.95 - trial);
        *match (FrozenTree { case: truth.case, ..tree.clone() }).bound_cost(centre) {
            Ok(_) => &mut proved,
            Err(_) => &mut refused,
        } = trial;
    }
    proved
}

#[test]
fn with_a_twentieth_or_a_third_of_the_devices_silent_little_is_given_away() {
    for (share, most_tolerances) in [(0.05, [0.5, 2.5]), (0.33, [1.2, 9.0])] {
        for_seeds(12, |dice| {
            let (start_hour, seed) = ([12.0, 19.0][dice.random_range(0..2)], dice.random());
            let recipe = Recipe { buses: 150, depth: 20, start_hour, sessions: 1, seed, ..Recipe::default() };
            let solved = FrozenTree::solved(generate(&recipe).unwrap(), 100);
            let mut tree = FrozenTree::exact(solved.case, solved.setpoints).unwrap();
            tree.loosen();
            let dead_or_alive =
                |&expected: &Power| InjectionRange::point(expected).including(Power { p: 0.0, ..expected });
            let all = tree.setpoints.iter().map(dead_or_alive).enumerate();
            let silent = Silent(all.filter(|_| dice.random_bool(share)).collect());
            tree.silence(&silent);
            let end = tree.buses().max_by_key(|&bus| tree.case.network().depth(bus)).unwrap();
            let trunk =
                tree.buses().skip(1).max_by(|&a, &b| tree.current(a).total_cmp(&tree.current(b))).unwrap();
            for (bus, limit) in
                [(end, Obstacle::VoltageHigh), (end, Obstacle::VoltageLow), (trunk, Obstacle::Current)]
            {
                let centre = tree.case.network().trees()[0].centre;
                let tolerances = looseness(&tree, &silent, bus, limit, centre);
                println!(
                    "{share} {start_hour} {limit:?}: {tolerances:.2} of a spread of {:.4} pu",
                    tree.spreads[end].voltage_pu
                );
                assert!(
                    tolerances <= most_tolerances[usize::from(limit == Obstacle::Current)],
                    "{limit:?}: {tolerances}"
                );
            }
            0
        });
    }
}
