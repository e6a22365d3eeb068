//! What the regulators and capacitors of one bus add to the sums, if their positions are not known.

use super::OperatingPoint;
use feederwide_model::padded::{self, Matrix};
use feederwide_model::{Complex, Site, Zonotope};

/// The changes of the currents that its capacitors draw at this `voltage`.
pub fn currents(site: &Site, voltage: &[Complex]) -> Zonotope {
    let steps = site.wiring.iter().flat_map(|wiring| wiring.shunt_steps());
    steps.map(|step| step * padded::vector(voltage)).collect()
}

/// Those of its voltages, by its regulators.
pub fn voltages(site: &Site, point: &OperatingPoint) -> Zonotope {
    taps(site).map(|step| step * padded::vector(point.voltage.as_slice())).collect()
}

/// Those of the currents that its regulators pass on. Loads of constant power leave these still, but for a term of second order.
pub fn passed_on(site: &Site, point: &OperatingPoint) -> Zonotope {
    let current = padded::vector(point.current.as_slice());
    taps(site).map(|step| step * step.abs() * current).collect()
}

fn taps(site: &Site) -> impl Iterator<Item = Matrix> {
    let steps = site.wiring.iter().flat_map(|wiring| wiring.tap_steps()).flatten();
    steps.filter(|step| step.amax() > 0.0).map(|step| padded::scaling(&step))
}
