//! The loads and devices of a bus, which are the only part of the circuit that is not linear.
//!
//! A leg that consumes `s` at the voltage `u` draws `i = conj(s / u)`. If current costs `π` there, it pays
//!
//! ```text
//! Re(conj(π) i) = Re(conj(λ) s),        λ = conj(π / u)
//! ```
//!
//! So `λ` is its price of power, less the energy price. Its demand is the gradient of that payment in the supply:
//! `i` for the price of current, and `m = -conj(π s / u²)` for the voltage.
//!
//! The slope of its demand leaves out how `λ` and `m` move with `u`. Those terms grow with `π` and are neither convex
//! nor concave, and with them a deep feeder diverges. Without them this is a Gauss-Newton method, whose model is always
//! convex. The values stay exact, so no fixed point moves.

use super::response::{Matrix, Part, Response, Vector};
use crate::device::DeviceProblem;
use feederwide_model::rectangular::conjugated;
use feederwide_model::{Complex, Leg, Legs, Power};
use nalgebra::{Matrix2, SMatrix, Vector2};

/// A device, with its prices of real and reactive power as an affine function of the supply.
pub struct PricedDevice<'a, const D: usize> {
    pub problem: &'a DeviceProblem,
    energy_price: f64,
    price_slope: SMatrix<f64, 2, D>,
}

impl<const D: usize> PricedDevice<'_, D> {
    pub fn price(&self, supply: &Vector<D>) -> Vector2<f64> {
        self.price_slope * supply + Vector2::new(self.energy_price, 0.0)
    }

    /// What an injection adds to the bus's demand.
    pub fn demand(&self, injection: &Vector2<f64>) -> Vector<D> {
        -self.price_slope.tr_mul(injection)
    }

    /// What the derivative of the injection in the prices adds to the slope of the bus's demand.
    pub fn demand_slope(&self, by_price: &Matrix2<f64>) -> Matrix<D> {
        -self.price_slope.transpose() * (by_price * self.price_slope)
    }
}

/// The legs of a bus, expanded about one supply.
pub struct LegExpansion<'a, const D: usize> {
    /// Their demand if the devices inject nothing. Its slope is that at the devices' present injections.
    pub idle_demand: Response<D>,
    pub devices: Vec<PricedDevice<'a, D>>,
}

impl<'a, const D: usize> LegExpansion<'a, D> {
    pub fn new(
        legs: &Legs,
        problems: &'a [DeviceProblem],
        setpoints: &[Power],
        energy_price: f64,
        supply: &Vector<D>,
    ) -> Self {
        let (mut demand, mut slope) = (Vector::zeros(), Matrix::zeros());
        let unconnected = |problem| PricedDevice { problem, energy_price, price_slope: SMatrix::zeros() };
        let mut devices: Vec<_> = problems.iter().map(unconnected).collect();
        for (index, (leg, net)) in legs.all.iter().zip(legs.net_consumption(setpoints)).enumerate() {
            let (voltage, current) = (incidence::<D>(leg, Part::Voltage), incidence::<D>(leg, Part::Current));
            let inverse = complex(voltage * supply).inv();
            let (price_slope, by_voltage) = (conjugated(inverse) * current, -net * inverse * inverse);
            demand += price_slope.tr_mul(&pair(leg.load))
                + voltage.tr_mul(&(conjugated(by_voltage) * current * supply));
            let mixed = voltage.transpose() * conjugated(by_voltage) * current;
            slope += mixed + mixed.transpose();
            for (device, own) in
                devices.iter_mut().zip(&legs.of_device).filter(|(_, own)| own.contains(&index))
            {
                device.price_slope += price_slope / own.len() as f64;
            }
        }
        Self { idle_demand: Response::through(supply, demand, slope), devices }
    }
}

/// The rows that give one part of a supply across a leg.
pub fn incidence<const D: usize>(leg: &Leg, part: Part) -> SMatrix<f64, 2, D> {
    let mut rows = SMatrix::<f64, 2, D>::zeros();
    for (phase, sign) in std::iter::once((leg.from, 1.0)).chain(leg.to.map(|to| (to, -1.0))) {
        rows.fixed_columns_mut::<2>(part.index(phase)).fill_diagonal(sign);
    }
    rows
}

fn pair(number: Complex) -> Vector2<f64> {
    Vector2::new(number.re, number.im)
}

fn complex(pair: Vector2<f64>) -> Complex {
    Complex::new(pair.x, pair.y)
}
