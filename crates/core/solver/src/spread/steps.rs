//! The changes that the ranges of an unbalanced feeder make, step by step, while those are few.
//!
//! Boxes forget that a step's real and reactive parts come together, and that one line can undo what another adds. For a large
//! silent device that can be most of a swing. So a few steps travel whole too. Towards the source, a bus lists its own and then
//! each child's. Away from it, those of the receiver's subtree come last.

use super::{Child, Circuit, SpreadMessage};
use feederwide_model::Zonotope;
use std::ops::Range;

/// One device has up to five, and most have one.
const MOST_STEPS: usize = 10;

/// Each is nothing where there are more.
#[derive(Default)]
pub(super) struct Steps {
    pub currents: Option<Zonotope>,
    pub voltages: Option<Zonotope>,
    /// The places of each child's among the `currents`.
    of_children: Vec<Range<usize>>,
}

impl Steps {
    /// For a fed bus with so many phases at its parent, which has `heard` this. Its `own` ranges make these changes.
    pub fn new(own: &Zonotope, heard: &[SpreadMessage], circuit: &Circuit, parent_phases: usize) -> Self {
        let (mut currents, mut of_children) = (own.clone(), Vec::new());
        for (heard, child) in heard[1..].iter().zip(&circuit.children) {
            let (Some(its), first) = (told(heard, child.phases), currents.generators().len()) else {
                return Self::default();
            };
            currents = currents + its.mapped(&child.selection.transpose());
            of_children.push(first..currents.generators().len());
        }
        if currents.generators().len() > MOST_STEPS {
            return Self::default();
        }
        let voltages = told(&heard[0], parent_phases).and_then(|above| {
            let (above, drops) = (above.mapped(&circuit.ratio), currents.mapped(&-circuit.impedance));
            if above.is_zero() {
                return Some(drops);
            }
            let of_others = above.generators().len().checked_sub(drops.generators().len())?;
            let (of_others, of_own) = above.generators().split_at(of_others);
            let of_own = of_own.iter().zip(drops.generators()).map(|(one, other)| one + other);
            Some(of_others.iter().copied().chain(of_own).collect())
        });
        Self { currents: Some(currents), voltages, of_children }
    }

    /// What the ranges outside the bus's subtree do to its voltages.
    pub fn of_others(&self) -> Option<Zonotope> {
        let (all, own) = (self.voltages.as_ref()?.generators(), self.currents.as_ref()?.generators());
        Some(all[..all.len() - own.len()].iter().copied().collect())
    }

    pub fn for_parent(&self, circuit: &Circuit, phases: usize) -> Vec<f64> {
        self.currents
            .as_ref()
            .map_or_else(Vec::new, |own| numbers(&own.mapped(&circuit.ratio.transpose()), phases))
    }

    /// For the `child` at this `place` among the bus's.
    pub fn for_child(&self, place: usize, child: &Child) -> Vec<f64> {
        let Some((all, own)) = self.voltages.as_ref().zip(self.currents.as_ref()) else { return Vec::new() };
        let (mut all, Range { start, end }) = (all.generators().to_vec(), self.of_children[place].clone());
        let first = all.len() - own.generators().len() + start;
        all[first..].rotate_left(end - start);
        numbers(&Zonotope::from_iter(all).mapped(&child.selection), child.phases)
    }
}

fn numbers(steps: &Zonotope, phases: usize) -> Vec<f64> {
    steps.generators().iter().flat_map(|step| step.iter().copied().take(2 * phases)).collect()
}

/// All the steps behind a cut of so many `phases`, unless they are too many to be told of.
fn told(heard: &SpreadMessage, phases: usize) -> Option<Zonotope> {
    if !heard.has_ranges() {
        return Some(Zonotope::default());
    }
    let numbers = heard.steps.all();
    let steps = numbers.chunks_exact(2 * phases).take(MOST_STEPS);
    Some(Zonotope::from_iter(steps.map(super::vector))).filter(|steps| !steps.is_zero())
}
