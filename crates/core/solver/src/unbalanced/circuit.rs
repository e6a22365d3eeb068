//! The linear parts of a bus's circuit, as responses. Each is the gradient of a quadratic form.

use super::response::{Part, Ratio, Response, between_parts};
use feederwide_model::{Branch, Forecast, Wiring};

/// The parent's supply, and the branch that brings it: `w = ratio · parent(ratioᵀ y) + drop(y)`.
pub struct Feed<const D: usize> {
    pub parent: Response<D>,
    pub ratio: Ratio<D>,
    pub drop: Response<D>,
}

impl<const D: usize> Feed<D> {
    /// The branch costs its losses, and lowers by `Z I` a voltage that is worth `m`: `price · Iᵀ Z I - mᵀ Z I`.
    pub fn new(branch: &Branch, parent: Response<D>, forecast: &Forecast) -> Self {
        let into = |part| between_parts::<D, _>(part, &branch.impedance, Part::Current);
        let cost = (forecast.energy_price + forecast.loss_price) * into(Part::Current) - into(Part::Voltage);
        Self { parent, ratio: Ratio::new(&branch.ratio), drop: Response::gradient_of(cost) }
    }

    /// The supply at the bus's end.
    pub fn supply(&self) -> Response<D> {
        self.ratio.transform(self.parent) + self.drop
    }
}

/// A shunt pays for the energy that it consumes, and for its current: `price · Vᵀ Y V + πᵀ Y V`.
pub fn shunt_demand<const D: usize>(wiring: &Wiring, forecast: &Forecast) -> Response<D> {
    let into = |part| between_parts::<D, _>(part, &wiring.shunt, Part::Voltage);
    Response::gradient_of(forecast.energy_price * into(Part::Voltage) + into(Part::Current))
}
