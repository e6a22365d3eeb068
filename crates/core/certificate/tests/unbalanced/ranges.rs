//! The limits hold for all that devices may do within their ranges, and the proof of that gives little away.

use crate::frozen_tree::{FrozenTree, SESSION, case_of, matrix};
use crate::silent::Silent;
use crate::{assert_limits_and_cost, feasible_trees, spoil};
use feederwide_certificate::{Tactics, widening_pu};
use feederwide_model::{ControlMode, InjectionRange, Limit, Phasors, Power, Reach, tolerance};
use feederwide_solver::OperatingPoint;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

impl FrozenTree {
    pub fn silence(&mut self, silent: &Silent) {
        let point = |bus: usize| OperatingPoint {
            voltage: self.estimates[bus].voltage.clone(),
            parent_voltage: self.estimates[bus].parent_voltage.clone(),
            current: Phasors::zeros(self.estimates[bus].voltage.len()),
        };
        self.spreads = silent.spreads((&self.case, SESSION), (&self.sites, &self.setpoints), point);
        self.ranges = silent.by_bus(self.case.network());
    }

    /// The same tree, in which only one kind of limit can bind, and that is so many `tolerances` wider than it was.
    pub fn with_only(&self, kind: Limit, tolerances: f64) -> Self {
        let by = |own| if own == kind { tolerances * kind.tolerance() } else { 0.2 };
        let case = self.case.clone().with_each_bus(|spec| {
            let Some((_, line)) = &mut spec.feed else { return };
            let rating = line.i_max_pu.filter(|_| kind == Limit::Current);
            line.i_max_pu = rating.map(|rating| rating * (1.0 + by(Limit::Current)));
            spec.v_min_pu -= by(Limit::VoltageLow);
            spec.v_max_pu += by(Limit::VoltageHigh);
        });
        let mut tree = Self { case, ..self.clone() };
        for (site, new) in tree.sites.iter_mut().zip(tree.case.sites()) {
            (site.line, site.v_min_pu, site.v_max_pu) = (new.line, new.v_min_pu, new.v_max_pu);
        }
        tree
    }

    /// The tightest limits of one kind that are proved at `centre`, and by how many tolerances the worst corner exceeds those.
    fn worst_excess_when_just_proved(&self, silent: &Silent, kind: Limit, centre: usize) -> Option<f64> {
        let (mut refused, mut proved) = (-32.0, 96.0);
        self.with_only(kind, proved).certify_at(centre).ok()?;
        for _ in 0..12 {
            let trial = f64::midpoint(refused, proved);
            *if self.with_only(kind, trial).certify_at(centre).is_ok() {
                &mut proved
            } else {
                &mut refused
            } = trial;
        }
        let tree = self.with_only(kind, proved);
        let excess = |injections: &[Power]| {
            let truth = tree.problem().assess(injections);
            [truth.voltage_high, truth.voltage_low, truth.current][kind as usize].amount / kind.tolerance()
        };
        assert_limits_and_cost(&tree, &tree.certify_at(centre).unwrap());
        Some(excess(&silent.worst_outcome(&tree.setpoints, excess))).filter(|_| refused > -32.0)
    }
}

#[test]
fn no_corner_breaks_the_tightest_limits_that_are_proved() {
    let excesses = feasible_trees().filter_map(|(mut tree, mut sampler)| {
        let dice = &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64);
        let (share, ratings) = (dice.random_range(0.1..0.6), sampler.magnitude(1e-2, 0.5));
        let silent = Silent::random(dice, tree.case.network(), &tree.setpoints, share, ratings);
        tree.silence(&silent);
        spoil(&mut tree, sampler.magnitude(1e-5, 1e-2), &mut sampler);
        let (kind, centre) = (Limit::ALL[dice.random_range(0..3)], dice.random_range(0..tree.sites.len()));
        // An exposure loosens the limits for the ranges by just so much, and not at all for the expected point.
        let exposure = [0, 0, 1, 4][centre % 4];
        let reach = if exposure > 0 { Reach::Beyond(exposure) } else { Reach::Kept };
        tree.spreads.iter_mut().for_each(|spread| spread.exposure.0.fill(reach));
        Some(tree.worst_excess_when_just_proved(&silent, kind, centre)? - f64::from(exposure))
    });
    let excesses: Vec<_> = excesses.collect();
    assert!(excesses.iter().all(|&excess| excess <= 0.95 + 1e-6), "{excesses:?}");
    // The search must often end near a limit, or it would not notice a proof that allows too much.
    assert!(excesses.iter().filter(|&&excess| excess > 0.5).count() >= 10, "{excesses:?}");
}

#[test]
fn corners_and_inner_points_keep_the_limits_and_the_dead_bands() {
    let audits = feasible_trees().filter_map(|(tree, mut sampler)| {
        let dice = &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64);
        let mut tree = tree.with_only(Limit::VoltageLow, 50.0);
        let silent =
            Silent::random(dice, tree.case.network(), &tree.setpoints, 0.3, sampler.magnitude(1e-2, 0.5));
        tree.silence(&silent);
        // Too small a widening must be refused.
        tree.spreads.iter_mut().for_each(|spread| spread.voltage_pu *= sampler.between(0.5, 1.2));
        tree.sites
            .iter_mut()
            .flat_map(|site| &mut site.devices)
            .for_each(|one| one.control = ControlMode::Curve);
        assert_limits_and_cost(&tree, &tree.certify_at(dice.random_range(0..tree.sites.len())).ok()?);
        let problem = tree.problem();
        for injected in (0..20).map(|_| silent.random_outcome(dice, &tree.setpoints)) {
            assert!(problem.assess(&injected).worst_excess <= 0.95 + 1e-6);
            let state = problem.power_flow(&injected).unwrap();
            for (bus, device, _) in problem.devices().filter(|(bus, ..)| tree.sites[*bus].has_curves()) {
                let estimated =
                    problem.wiring(bus).terminal_voltage(device, tree.estimates[bus].voltage.as_slice());
                let band = 0.87 * tolerance::CURVE_PU
                    + widening_pu(&tree.sites[bus], &tree.spreads[bus], Tactics::USUAL)[0];
                assert!((problem.terminal_voltage(&state, bus, device) - estimated).abs() <= band);
            }
        }
        Some(())
    });
    let audits = audits.count();
    assert!(audits >= 25, "{audits}");
}

#[test]
fn with_a_fifth_of_the_devices_silent_little_is_given_away() {
    let looseness = feasible_trees().filter_map(|(mut tree, mut sampler)| {
        let dead_or_alive =
            |&expected: &Power| InjectionRange::point(expected).including(Power { p: 0.0, ..expected });
        let all = tree.setpoints.iter().map(dead_or_alive).enumerate();
        let silent = Silent(all.filter(|_| sampler.index(0..5) == 0).collect());
        tree.silence(&silent);
        let (kind, centre) = (Limit::ALL[sampler.index(0..3)], tree.case.network().trees()[0].centre);
        let tolerances = 0.95 - tree.worst_excess_when_just_proved(&silent, kind, centre)?;
        let spread_pu = tree.spreads.iter().map(|spread| spread.voltage_pu).fold(0.0, f64::max);
        println!("{kind:?}: {tolerances:.2} of a spread of {spread_pu:.4} pu");
        // In tolerances of voltage. A current's is of the same order.
        let spread = spread_pu / tolerance::VOLTAGE_PU;
        assert!(tolerances <= 0.3 + 0.5 * spread, "{kind:?}: {tolerances} of {spread}");
        Some(tolerances / spread)
    });
    let mut looseness: Vec<_> = looseness.collect();
    looseness.sort_by(f64::total_cmp);
    assert!(looseness.len() >= 20 && looseness[looseness.len() / 2] < 0.2, "{looseness:?}");
}

/// Six spans whose zero sequence has four times the impedance of the others. The inverter at the end may stop, and bus 2 has a small one.
fn trunk_with_a_silent_plant() -> FrozenTree {
    let line = matrix(0.01, 0.005);
    let spans =
        String::from_iter((1..=6).map(|bus| format!("{bus},{},123,{line},{line},,0.9,1.1,\n", bus - 1)));
    let mut tree = FrozenTree::settled(case_of(
        &format!("0,,123,,,,1,1,0 -120 120\n{spans}"),
        "0,2,123,solar,3,,-15,50,10\n1,6,123,solar,3000,0,-15,50,10",
        "1,6,,123,3000,0,,\n1,2,0,,3,,3,3\n1,6,1,,3000,,3000,3000",
    ));
    let range = InjectionRange::point(tree.setpoints[1]).including(Power::default());
    tree.silence(&Silent(vec![(1, range)]));
    tree
}

#[test]
fn a_wide_balanced_range_is_proved_wherever_the_votes_meet() {
    let tree = trunk_with_a_silent_plant();
    for centre in 0..tree.sites.len() {
        assert_limits_and_cost(&tree, &tree.certify_at(centre).unwrap());
    }
}

#[test]
fn a_drop_that_leaves_a_region_upstream_is_refused() {
    let mut tree = trunk_with_a_silent_plant();
    tree.sites[2].devices[0].control = ControlMode::Curve;
    // The region about a curve is hardly wider than the bus's estimate of its spread makes it.
    let spread_pu = tree.spreads[2].voltage_pu;
    for centre in 0..tree.sites.len() {
        for (share, is_proved) in [(0.45, false), (1.0, true)] {
            tree.spreads[2].voltage_pu = share * spread_pu;
            assert_eq!(tree.certify_at(centre).is_ok(), is_proved, "{share} at {centre}");
        }
    }
}
