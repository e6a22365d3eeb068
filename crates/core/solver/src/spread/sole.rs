//! The changes that the ranges of one unbalanced bus make, step by step, as far as no other bus's are mixed with them.
//!
//! Boxes forget that a step's real and reactive parts come together, and that one line can undo what another adds. For one large
//! silent device that can be most of a swing. Its few steps travel whole instead, in the same order both ways.

use super::corners::Below;
use super::{Child, Circuit, SpreadMessage};
use feederwide_model::Zonotope;
use feederwide_model::padded::Vector;

/// One device has no more.
const MOST_STEPS: usize = 5;

/// Each is nothing where the ranges of several buses meet.
#[derive(Default)]
pub(super) struct Sole {
    pub currents: Option<Zonotope>,
    pub voltages: Option<Zonotope>,
}

impl Sole {
    /// For a fed bus with so many `phases` and so many at its parent, which has `heard` this. Its `own` ranges make these changes.
    pub fn new(own: &Zonotope, heard: &[SpreadMessage], circuit: &Circuit, parent_phases: usize) -> Self {
        let children = heard[1..].iter().zip(&circuit.children).filter(|(heard, _)| heard.has_ranges());
        let currents = match (own.is_zero(), &Vec::from_iter(children)[..]) {
            (_, []) => Some(own.clone()).filter(|own| own.generators().len() <= MOST_STEPS),
            (true, [(heard, child)]) => {
                steps(heard, child.phases, Below::NUMBERS).map(|its| its.mapped(&child.selection.transpose()))
            }
            _ => None,
        };
        let voltages = currents.as_ref().and_then(|currents| {
            let drops = currents.mapped(&-circuit.impedance);
            if !heard[0].has_ranges() {
                return Some(drops);
            }
            let above = steps(&heard[0], parent_phases, 2 * parent_phases)?.mapped(&circuit.ratio);
            if drops.is_zero() {
                return Some(above);
            }
            let (above, drops) = (above.generators(), drops.generators());
            (above.len() == drops.len())
                .then(|| above.iter().zip(drops).map(|(one, other)| one + other).collect())
        });
        Self { currents, voltages }
    }

    pub fn for_parent(&self, circuit: &Circuit, phases: usize) -> Vec<f64> {
        numbers(self.currents.as_ref().map(|own| own.mapped(&circuit.ratio.transpose())), phases)
    }

    pub fn for_child(&self, child: &Child) -> Vec<f64> {
        numbers(self.voltages.as_ref().map(|own| own.mapped(&child.selection)), child.phases)
    }
}

fn numbers(steps: Option<Zonotope>, phases: usize) -> Vec<f64> {
    steps
        .iter()
        .flat_map(Zonotope::generators)
        .flat_map(|step| step.iter().copied().take(2 * phases))
        .collect()
}

/// Those that follow so many `other` numbers for the corners, at a cut of so many `phases`.
fn steps(heard: &SpreadMessage, phases: usize, other: usize) -> Option<Zonotope> {
    let numbers = heard.for_corners(phases);
    let step = |own: &[f64]| Vector::from_fn(|at, _| own.get(at).copied().unwrap_or_default());
    let steps: Zonotope = numbers.get(other..)?.chunks_exact(2 * phases).take(MOST_STEPS).map(step).collect();
    (!steps.is_zero()).then_some(steps)
}
