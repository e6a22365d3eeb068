//! What a regulator or capacitor may be doing while nobody knows where it stands.
//!
//! A session is solved and costed for one position. The limits are proved for every other in a range too, as they are for the
//! [range](crate::InjectionRange) of a device.

use crate::padded::{self, Matrix, PerPhasor};
use crate::{Position, StepperKind, Wiring};
use serde::{Deserialize, Serialize};

/// The positions in which one stepper may stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionRange {
    /// Its place among its bus's steppers.
    pub stepper: usize,
    /// The lowest and the highest.
    pub ends: [Position; 2],
}

impl Wiring {
    /// What each capacitor with a range adds to the shunt at either end of that. Shares of these, from 0 to 1, give every position.
    pub fn shunt_steps(&self) -> Vec<Matrix> {
        let step = |(place, end)| {
            let mut moved = self.clone();
            moved.move_stepper(place, end);
            padded::matrix(&(moved.shunt - &self.shunt))
        };
        let steps = self.ranges_of(StepperKind::Capacitor).flatten().map(step);
        steps.filter(|step| *step != Matrix::zeros()).collect()
    }

    /// Likewise for each regulator, the share that it adds to the turns of each phase at its lowest, and at its highest.
    pub fn tap_steps(&self) -> Vec<[PerPhasor; 2]> {
        let step = |(place, end): (usize, Position)| {
            let (stepper, mut shares) = (self.steppers[place], PerPhasor::zeros());
            for phase in
                stepper.connection.legs().iter().filter_map(|&(digit, _)| self.phases.position(digit))
            {
                shares[phase] = stepper.turns(end) / stepper.turns(stepper.position) - 1.0;
            }
            shares
        };
        self.ranges_of(StepperKind::Regulator).map(|ends| ends.map(step)).collect()
    }

    /// The ends of each, with its stepper's place. They enclose the session's position.
    fn ranges_of(&self, kind: StepperKind) -> impl Iterator<Item = [(usize, Position); 2]> {
        let own = self.position_ranges.iter().filter(move |range| self.steppers[range.stepper].kind == kind);
        own.map(|&PositionRange { stepper, ends: [low, high] }| {
            let at = self.steppers[stepper].position;
            [(stepper, low.min(at)), (stepper, high.max(at))]
        })
    }
}
