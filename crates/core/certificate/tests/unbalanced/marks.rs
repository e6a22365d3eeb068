//! The marks that a commit works out hold for all that devices may do within their ranges, and say little more.

use crate::frozen_tree::FrozenTree;
use crate::silent::Silent;
use crate::{assert_limits_and_cost, feasible_trees, spoil};
use feederwide_certificate::unbalanced::{Outlook, judge, summarise_with_outlook};
use feederwide_certificate::{Narrowed, Tactics};
use feederwide_model::{BusId, Declaration, Limit, Port, Power, Spread};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::collections::BTreeMap;

/// The whole tolerances by which each limit is at most passed. One that is left out keeps its tolerance.
pub type Excesses = BTreeMap<(BusId, Limit), u16>;

impl FrozenTree {
    pub fn outlook(&self, bus: usize, towards: Option<Port>) -> Outlook {
        let outlook = self.vote(bus, towards, |own, heard| match towards {
            Some(port) => Ok(summarise_with_outlook(own, heard, port).unwrap().1),
            None => Ok(judge(own, heard, None).1.unwrap()),
        });
        outlook.unwrap()
    }

    /// Those of the votes, and those of the commit's wave from this `centre`.
    pub fn marks(&self, centre: usize) -> [Excesses; 2] {
        let (mut pending, mut marks) = (vec![(centre, None, Vec::new())], <[Excesses; 2]>::default());
        while let Some((bus, inward, told)) = pending.pop() {
            let outlook = self.outlook(bus, inward);
            let Narrowed { exposure, inputs } = outlook.narrowed(&told).unwrap();
            for (all, own) in marks.iter_mut().zip([outlook.widest_exposure(), exposure]) {
                let own = own.unwrap_or(Declaration::default()).violations(self.sites[bus].bus);
                all.extend(own.iter().map(|one| ((one.bus, one.limit), one.with_tolerance().tolerances())));
            }
            let links = self.case.network().links(bus);
            assert_eq!(inputs.len() + usize::from(inward.is_some()), links.len());
            pending.extend(inputs.into_iter().map(|(port, set)| (links[port].0, Some(links[port].1), set)));
        }
        marks
    }

    /// What exact power flows reach at the corners that are worst for each kind of limit, and at random ones.
    fn reached(&self, silent: &Silent, dice: &mut impl Rng) -> Excesses {
        let problem = self.problem();
        let worst = Limit::ALL.map(|kind| {
            silent.worst_outcome(&self.setpoints, |injections: &[Power]| {
                let truth = problem.assess(injections);
                [truth.voltage_high, truth.voltage_low, truth.current][kind as usize].amount
            })
        });
        let mut reached = Excesses::new();
        for injections in (0..60).map(|_| silent.random_outcome(dice, &self.setpoints)).chain(worst) {
            for one in problem.violations(&injections).into_iter().filter(|one| one.tolerances() > 1) {
                let known = reached.entry((one.bus, one.limit)).or_default();
                *known = one.tolerances().max(*known);
            }
        }
        reached
    }
}

#[test]
fn no_corner_passes_a_mark_and_few_marks_are_slack() {
    let counts = feasible_trees().filter_map(|(mut tree, mut sampler)| {
        let dice = &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64);
        let (share, ratings) = (dice.random_range(0.1..0.6), sampler.magnitude(0.05, 1.0));
        let silent = Silent::random(dice, tree.case.network(), &tree.setpoints, share, ratings);
        tree.silence(&silent);
        tree.spreads.iter_mut().for_each(|spread| spread.marks_afterwards = true);
        spoil(&mut tree, sampler.magnitude(1e-5, 1e-2), &mut sampler);
        let centre = dice.random_range(0..tree.sites.len());
        assert_limits_and_cost(&tree, &tree.certify_at(centre).ok()?);
        let ([wide, narrowed], reached) = (tree.marks(centre), tree.reached(&silent, dice));
        for (limit, excess) in &reached {
            for marks in [&wide, &narrowed] {
                assert!(marks.get(limit) >= Some(excess), "{limit:?} reaches {excess}: {marks:?}");
            }
        }
        let just_marked = reached.iter().filter(|(limit, excess)| narrowed[limit] <= **excess + 1).count();
        Some([wide.len(), narrowed.len(), reached.len(), just_marked])
    });
    let [wide, narrowed, reached, just_marked] =
        counts.reduce(|| [0; 4], |one, other| std::array::from_fn(|at| one[at] + other[at]));
    println!("{wide} wide marks, {narrowed} narrowed, {reached} reached, {just_marked} only just");
    // Marks must often be only just enough, or this would not notice one that is too small.
    assert!(just_marked >= 25, "{just_marked}");
    assert!(narrowed < 2 * reached && wide > 2 * narrowed, "{wide} {narrowed} {reached}");
}

/// Ranges of up to many ratings, of which some collapse the voltage. Each step of widening is tried.
#[test]
fn no_power_flow_passes_the_marks_of_the_widest_ranges() {
    let counts = feasible_trees().filter_map(|(mut tree, mut sampler)| {
        let dice = &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64);
        let centre = dice.random_range(0..tree.sites.len());
        tree.certify_at(centre).ok()?;
        let silent =
            Silent::random(dice, tree.case.network(), &tree.setpoints, 0.2, sampler.magnitude(1.0, 15.0));
        tree.silence(&silent);
        tree.spreads.iter_mut().for_each(|spread| spread.marks_afterwards = true);
        let is_moved = |spread: &Spread| !spread.is_none();
        tree.spreads.iter().any(is_moved).then_some(())?;
        let at = |widening| FrozenTree { tactics: Tactics { widening, ..tree.tactics }, ..tree.clone() };
        let mut counts = [0; 2];
        for tree in (0..=Tactics::MOST_WIDENING).map(at) {
            let Ok(certificate) = tree.certify_at(centre) else { continue };
            assert_limits_and_cost(&tree, &certificate);
            let (marks, problem) = (tree.marks(centre), tree.problem());
            let is_total =
                |(&(_, limit), &excess): (&(BusId, Limit), &u16)| limit == Limit::VoltageLow && excess > 850;
            let may_collapse = marks[1].iter().any(is_total);
            counts[usize::from(may_collapse)] += 1;
            for injections in (0..30).map(|_| silent.random_outcome(dice, &tree.setpoints)) {
                if problem.power_flow(&injections).is_none() {
                    assert!(may_collapse, "it collapses without a mark");
                    continue;
                }
                for one in problem.violations(&injections).into_iter().filter(|one| one.tolerances() > 1) {
                    let marked = marks.each_ref().map(|marks| marks.get(&(one.bus, one.limit)).copied());
                    assert!(
                        marked.iter().all(|&marked| marked >= Some(one.tolerances())),
                        "{one:?}: {marked:?}"
                    );
                }
            }
        }
        Some([counts[0], counts[1], usize::from(counts == [0; 2]), 1])
    });
    let [bounded, collapsing, unproved, trees] =
        counts.reduce(|| [0; 4], |one, other| std::array::from_fn(|at| one[at] + other[at]));
    println!(
        "{bounded} proofs are bounded, and {collapsing} may collapse. {unproved} of {trees} trees have none"
    );
    // Most of those have loads that grow with a high power of their voltage.
    assert!(bounded.min(collapsing) >= 20 && 5 * unproved <= trees);
}

#[test]
fn no_input_makes_a_bus_panic() {
    feasible_trees().for_each(|(mut tree, mut sampler)| {
        let dice = &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64);
        tree.silence(&Silent::random(dice, tree.case.network(), &tree.setpoints, 0.3, 0.05));
        tree.spreads.iter_mut().for_each(|spread| spread.marks_afterwards = true);
        let centre = tree.case.network().trees()[0].centre;
        if tree.certify_at(centre).is_err() {
            return;
        }
        for (port, honest) in tree.outlook(centre, None).narrowed(&[]).unwrap().inputs {
            let (bus, inward) = tree.case.network().links(centre)[port];
            let outlook = tree.outlook(bus, Some(inward));
            assert!(outlook.narrowed(&honest[1..]).is_none());
            for _ in 0..200 {
                let mut spoilt = honest.clone();
                (0..3).for_each(|_| spoilt[dice.random_range(0..honest.len())] = dice.random());
                outlook.narrowed(&spoilt);
            }
        }
    });
}
