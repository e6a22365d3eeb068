//! The limits and the marks hold wherever regulators and capacitors stand in their ranges.

use crate::frozen_tree::{FrozenTree, SESSION, case_of};
use crate::silent::Silent;
use crate::{assert_limits_and_cost, feasible_trees, spoil};
use feederwide_certificate::{Obstacle, Tactics};
use feederwide_model::{BusId, DeviceId, Limit, Position, PositionRange, Stepper, StepperKind, TapSide};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::collections::BTreeMap;

impl FrozenTree {
    /// Gives it steppers where they change nothing, and most of those a range. Returns the ranges.
    fn add_silent_steppers(&mut self, dice: &mut impl Rng) -> BTreeMap<DeviceId, [Position; 2]> {
        let case = self.case.clone().with_steppers(dice.random());
        self.case = case.with_each_bus(|spec| {
            let Some(own) = spec.phases.as_mut().filter(|own| !own.steppers.is_empty()) else { return };
            let first = &mut own.steppers[0];
            if first.kind == StepperKind::Capacitor {
                first.step *= dice.random_range(1.0..10.0);
            } else if dice.random_bool(0.2) {
                let twin = Stepper { id: DeviceId(first.id.0 + 1000), ..*first };
                own.steppers.push(twin);
            }
            if own.tap_side == TapSide::Primary && dice.random() {
                own.tap_side = TapSide::Secondary;
            }
        });
        let (problem, mut all) = (crate::frozen_tree::problem(&self.case), BTreeMap::new());
        let most = [1, 1, 4, 16][dice.random_range(0..4)];
        for (bus, site) in self.sites.iter_mut().enumerate() {
            let mut wiring = problem.wiring(bus);
            for (place, one) in wiring.steppers.iter().enumerate() {
                let [down, up] = [(); 2].map(|()| dice.random_range(0..=most));
                let ends = [(one.position - down).max(one.lowest), (one.position + up).min(one.highest)];
                if dice.random_bool(0.6) {
                    wiring.position_ranges.push(PositionRange { stepper: place, ends });
                    all.insert(one.id, ends);
                }
            }
            site.wiring = Some(wiring.into());
        }
        all
    }
}

#[test]
fn no_position_passes_a_mark() {
    let counts = feasible_trees().flat_map_iter(|(settled, mut sampler)| {
        Vec::from_iter((0..3).filter_map(|_| {
            let (mut tree, dice) =
                (settled.clone(), &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64));
            let ranges = Some(tree.add_silent_steppers(dice)).filter(|ranges| !ranges.is_empty())?;
            let share = [0.0, 0.2][dice.random_range(0..2)];
            let silent = Silent::random(dice, tree.case.network(), &tree.setpoints, share, 0.2);
            tree.silence(&silent);
            tree.spreads.iter_mut().for_each(|spread| spread.marks_afterwards = true);
            spoil(&mut tree, sampler.magnitude(1e-5, 1e-3), &mut sampler);
            let centre = dice.random_range(0..tree.sites.len());
            let Ok(certificate) = tree.certify_at(centre) else { return Some([1, 0, 0]) };
            assert_limits_and_cost(&tree, &certificate);
            let (marks, mut just_marked) = (tree.marks(centre), 0);
            for _ in 0..60 {
                let pick = |(&id, &[low, high]): (_, &[Position; 2])| {
                    (id, [low, high, dice.random_range(low..=high)][dice.random_range(0..3)])
                };
                let positions = BTreeMap::from_iter(ranges.iter().map(pick));
                let injections = silent.random_outcome(dice, &tree.setpoints);
                let passed = tree.problem().with_positions(&positions).violations(&injections);
                for one in passed.into_iter().filter(|one| one.tolerances() > 1) {
                    let marked = marks.each_ref().map(|marks| marks.get(&(one.bus, one.limit)).copied());
                    assert!(
                        marked.iter().all(|&marked| marked >= Some(one.tolerances())),
                        "{one:?}: {marked:?}"
                    );
                    just_marked += usize::from(marked[1] <= Some(one.tolerances() + 1));
                }
            }
            Some([1, 1, just_marked.min(1)])
        }))
    });
    let [tried, proved, just_marked] =
        counts.reduce(|| [0; 3], |one, other| std::array::from_fn(|at| one[at] + other[at]));
    println!("{proved} of {tried} proved, and {just_marked} only just marked");
    // Marks must often be only just enough, or this would not notice one that is too small.
    assert!(10 * proved >= 7 * tried && just_marked >= 20, "{proved} of {tried}, {just_marked}");
}

/// Devices have wide ranges too, and each step of widening makes more buses flat.
#[test]
fn nor_does_one_at_a_flat_bus() {
    let counts = feasible_trees().filter_map(|(mut tree, mut sampler)| {
        let dice = &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64);
        let ranges = Some(tree.add_silent_steppers(dice)).filter(|ranges| !ranges.is_empty())?;
        let width = sampler.magnitude(0.1, 10.0);
        let silent = Silent::random(dice, tree.case.network(), &tree.setpoints, 0.2, width);
        tree.silence(&silent);
        tree.spreads.iter_mut().for_each(|spread| spread.marks_afterwards = true);
        let proved = (0..=Tactics::MOST_WIDENING).filter(|&widening| {
            tree.tactics.widening = widening;
            let centre = dice.random_range(0..tree.sites.len());
            let Ok(certificate) = tree.certify_at(centre) else { return false };
            assert_limits_and_cost(&tree, &certificate);
            let [_, marks] = tree.marks(centre);
            let may_collapse = marks.iter().any(|(at, &excess)| at.1 == Limit::VoltageLow && excess > 850);
            for _ in 0..30 {
                let pick = |(&id, ends): (_, &[Position; 2])| (id, ends[dice.random_range(0..2)]);
                let positions = BTreeMap::from_iter(ranges.iter().map(pick));
                let injections = silent.random_outcome(dice, &tree.setpoints);
                let problem = tree.problem().with_positions(&positions);
                if problem.power_flow(&injections).is_none() {
                    assert!(may_collapse, "it collapses without a mark");
                    continue;
                }
                for one in problem.violations(&injections).into_iter().filter(|one| one.tolerances() > 1) {
                    assert!(marks.get(&(one.bus, one.limit)).copied() >= Some(one.tolerances()), "{one:?}");
                }
            }
            true
        });
        Some(proved.count())
    });
    assert!(counts.sum::<usize>() >= 200);
}

/// A regulator with a range of 5% feeds a load of constant impedance, over a line with this rating.
fn behind_a_regulator(rating_pu: f64) -> FrozenTree {
    let buses = &format!("0,,1,,,,1,1,0\n1,0,1,0.01,0.01,{rating_pu},0.8,1.2,\n2,1,1,0.01,0.01,,0.8,1.2,\n");
    let regulator = Stepper {
        id: DeviceId(900),
        kind: StepperKind::Regulator,
        connection: "1".parse().unwrap(),
        step: 0.00625,
        lowest: 0,
        highest: 8,
        position: 0,
        wear: 1.0,
        travel_s: None,
    };
    let mut case = case_of(buses, "", "1,2,,1,100,0,,\n").with_each_bus(|spec| {
        spec.phases.iter_mut().filter(|_| spec.bus == BusId(2)).for_each(|own| own.steppers.push(regulator))
    });
    case.conditions_mut(SESSION).phase_loads.values_mut().flatten().for_each(|load| load.p_exponent = 2.0);
    let mut tree = FrozenTree::settled(case);
    tree.sites[2].wiring.as_mut().unwrap().position_ranges.push(PositionRange { stepper: 0, ends: [0, 8] });
    tree.silence(&Silent::random(&mut ChaCha8Rng::seed_from_u64(0), tree.case.network(), &[], 0.0, 0.0));
    tree
}

/// The load draws 5% more at the highest tap, and the turns raise that current once more on its way to the parent.
#[test]
fn the_line_before_a_regulator_is_proved_for_the_current_at_its_highest_tap() {
    let highest = BTreeMap::from([(DeviceId(900), 8)]);
    for (rating_pu, holds) in [(0.108, false), (0.113, true)] {
        let tree = behind_a_regulator(rating_pu);
        assert_eq!(tree.problem().with_positions(&highest).violations(&[]).is_empty(), holds);
        for centre in 0..3 {
            let verdict = tree.certify_at(centre).map(drop);
            assert_eq!(
                verdict,
                if holds { Ok(()) } else { Err(Obstacle::Current) },
                "{rating_pu} at {centre}"
            );
        }
    }
}
