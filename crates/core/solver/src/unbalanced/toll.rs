//! The [toll](crate::toll) of an unbalanced bus, on the real power `Re(Vᴴ I)` that arrives on all its phases.
//!
//! Its gradient is `toll · V` in the currents and `toll · I` in the voltages. Within a step, only the currents count as variable.

use super::coordinates::Part;
use super::subproblem::Point;
use crate::response::{Response, Vector};
use crate::toll::Toll;
use feederwide_model::{Complex, Phasors};

pub struct PhaseToll {
    toll: Toll,
    voltage: Phasors,
    /// The gradient in the voltages.
    pull: Phasors,
}

impl PhaseToll {
    /// Expanded about `point`, at which the toll was `price`.
    pub fn new<const D: usize>(toll: Toll, point: &Point<D>, phases: usize, price: f64) -> Self {
        let pull = Part::Current.phasors(&point.demand, phases).scale(price);
        Self { toll, voltage: Part::Voltage.phasors(&point.supply, phases), pull }
    }

    pub fn flow_mw<const D: usize>(&self, demand: &Vector<D>) -> f64 {
        placed::<D>(Part::Current, &self.voltage).dot(demand)
    }

    pub fn voltage_gradient<const D: usize>(&self) -> Vector<D> {
        placed(Part::Voltage, &self.pull)
    }

    pub fn current_gradient<const D: usize>(&self, demand: &Vector<D>) -> Vector<D> {
        self.toll.at(self.flow_mw(demand)) * placed::<D>(Part::Current, &self.voltage)
    }

    /// What the tangent to that adds to its value at `demand`.
    pub fn current_slope<const D: usize>(&self, demand: &Vector<D>) -> Response<D> {
        let along = placed::<D>(Part::Current, &self.voltage);
        Response::through(
            demand,
            Vector::zeros(),
            self.toll.slope(along.dot(demand)) * along * along.transpose(),
        )
    }
}

fn placed<const D: usize>(part: Part, phasors: &Phasors) -> Vector<D> {
    let mut vector = Vector::<D>::zeros();
    for (phase, &Complex { re, im }) in phasors.iter().enumerate() {
        vector.fixed_rows_mut::<2>(part.index(phase)).copy_from_slice(&[re, im]);
    }
    vector
}
