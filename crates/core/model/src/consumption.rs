//! The power that a leg consumes, as a function of its voltage.
//!
//! It is a sum of powers of the voltage's magnitude, which covers the exponential and the ZIP load models alike:
//!
//! ```text
//! s(v) = Σ a vⁿ,        v = |u| / nominal,        i = conj(s / u)
//! ```
//!
//! Each term of `conj(i)` is a constant times `u^(n/2 - 1) conj(u)^(n/2)`. So its derivatives in `u` and `conj(u)` are
//! the term itself, times a polynomial in `n`, over `u` or `conj(u)`.

use crate::Complex;
use crate::rectangular::conjugated;
use nalgebra::Matrix2;

/// The loads of one leg, perhaps less what its devices inject.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Consumption {
    /// The part that does not depend on the voltage.
    constant: Complex,
    varying: Vec<Term>,
}

/// The consumption `power · (|u| / nominal)^exponent`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Term {
    /// What it consumes at the nominal voltage.
    pub power: Complex,
    /// 0 for constant power, 1 for constant current, and 2 for constant impedance.
    pub exponent: f64,
    /// As [`Leg::nominal`](crate::Leg::nominal).
    pub nominal: f64,
}

impl Term {
    /// What it consumes at a voltage of this magnitude.
    pub fn at(&self, magnitude: f64) -> Complex {
        self.power * (magnitude / self.nominal).powf(self.exponent)
    }
}

impl Consumption {
    /// Adds a load.
    pub fn add(&mut self, term: Term) {
        if term.exponent == 0.0 {
            self.constant += term.power;
        } else if let Some(same) = self.varying.iter_mut().find(|own| own.exponent == term.exponent) {
            same.power += term.power;
        } else {
            self.varying.push(term);
        }
    }

    /// Takes off what a device injects.
    pub fn inject(&mut self, power: Complex) {
        self.constant -= power;
    }

    /// The part that does not depend on the voltage.
    pub fn constant(&self) -> Complex {
        self.constant
    }

    /// The terms that depend on the voltage.
    pub fn varying(&self) -> &[Term] {
        &self.varying
    }

    /// What it consumes at the nominal voltage.
    pub fn nominal(&self) -> Complex {
        self.constant + self.varying.iter().map(|term| term.power).sum::<Complex>()
    }

    /// What it consumes at a voltage of this magnitude.
    pub fn at(&self, magnitude: f64) -> Complex {
        self.weighted(magnitude, |_| 1.0)
    }

    /// `Σ weight(n) a vⁿ`, at a voltage of this magnitude.
    pub fn weighted(&self, magnitude: f64, weight: impl Fn(f64) -> f64) -> Complex {
        let varying = self.varying.iter().map(|term| weight(term.exponent) * term.at(magnitude));
        weight(0.0) * self.constant + varying.sum::<Complex>()
    }

    /// A bound on `Σ |weight(n) a vⁿ| / |u|^order`, for every `|u|` between the two `ends`. Each term is monotone.
    pub fn greatest(&self, ends: [f64; 2], order: i32, weight: impl Fn(f64) -> f64) -> f64 {
        let constant = Term { power: self.constant, exponent: 0.0, nominal: 1.0 };
        let of_term = |term: &Term| {
            let [low, high] = ends.map(|end| term.at(end).norm() / end.powi(order));
            weight(term.exponent).abs() * low.max(high)
        };
        self.varying.iter().chain([&constant]).map(of_term).sum()
    }

    /// The current that it draws at this voltage.
    pub fn current(&self, voltage: Complex) -> Complex {
        // Most loads do not depend on the magnitude, which takes longer to find than all the rest.
        let magnitude = if self.varying.is_empty() { 1.0 } else { voltage.norm() };
        (self.at(magnitude) / voltage).conj()
    }

    /// The derivative of that current in the voltage, in [rectangular](crate::rectangular) coordinates.
    pub fn current_slope(&self, voltage: Complex) -> Matrix2<f64> {
        let direct = self.weighted(voltage.norm(), |n| n / 2.0).conj() / voltage.norm_sqr();
        conjugated(self.weighted(voltage.norm(), |n| n / 2.0 - 1.0) / (voltage * voltage))
            + Matrix2::new(direct.re, -direct.im, direct.im, direct.re)
    }
}
