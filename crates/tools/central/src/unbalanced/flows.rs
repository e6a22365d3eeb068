//! Bounds on the real power `V·I` that arrives at a bus.
//!
//! Such a bound ties a bus's voltages to its currents, or at the source all feeders to each other, so it does not fit the
//! elimination along the tree. It borders those equations instead. The step is affine in the *toll* that each bounded flow
//! pays, so one trial step for each gives a small dense system for the tolls.

use super::bound::{Bound, Edge, Give, Target};
use feederwide_model::FlowLimit;
use nalgebra::Vector2;

/// The bounds on one bus's flow. Each sees it in its own tolerances.
#[derive(Default)]
pub struct Flow {
    pub bounds: Vec<(f64, Bound)>,
    pub mw: f64,
    /// What the step adds to that.
    pub step_mw: f64,
    pub toll: f64,
}

impl Flow {
    pub fn new(limit: FlowLimit, mw: f64) -> Self {
        let bounds = limit.bounds().map(|own| {
            let side = own.kind.sign();
            let wall = Edge::Wall { coordinate: 0, end: side * own.most_mw / own.tolerance_mw, side };
            (own.tolerance_mw, Bound::new(wall, Give::Loosened(own.kind)))
        });
        Self { bounds: bounds.collect(), mw, ..Self::default() }
    }

    pub fn evaluate(&mut self) {
        self.bounds.iter_mut().for_each(|(unit, bound)| bound.evaluate(Vector2::x() * self.mw / *unit));
    }

    /// The toll that its bounds ask for if the flow stays as it is, and its derivative in the flow.
    pub fn asked(&self, target: Target) -> [f64; 2] {
        self.bounds.iter().fold([0.0; 2], |[toll, slope], (unit, bound)| {
            [toll + bound.force(target).x / unit, slope + bound.hessian().m11 / (unit * unit)]
        })
    }

    pub fn follow(&mut self, target: Target) {
        for (unit, bound) in &mut self.bounds {
            bound.follow(Vector2::x() * self.step_mw / *unit, target);
        }
    }
}
