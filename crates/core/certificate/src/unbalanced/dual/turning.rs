//! Another way to give a leg's current its curvature, which gives up none in the voltage.
//!
//! [The usual inequality](super::leg) must allow for any angle of the voltage, and pays for that in `|du|²`. Where losses are
//! free or earn money, nothing makes up for it. This one is unchanged by turning the leg's voltage and current together. Let `s` be
//! the leg's consumption, `s*` that at its devices' best response, `y = conj(s*) / |u0|²`, and `dv = |u / u0|² - 1`. Then exactly
//!
//! ```text
//! |u| |i - y u| = |(s - s*) - s* dv|
//! ```
//!
//! The devices have curvature in `s - s*`. The band of the voltage gives `dv` some: `(dv - low) (dv - high) <= 0`. By the
//! Cauchy-Schwarz inequality, the two together are at least a multiple of `|i - y u|²`. The price is a constant, which is
//! greatest in the middle of the band.

use super::device::Bowl;
use super::form::{Affine, Form};
use super::leg::LegTerms;
use feederwide_model::Complex;
use nalgebra::{Matrix2, Vector2};

impl LegTerms<'_> {
    /// In place of [`add_to`](Self::add_to), for a load of constant power, and `devices` that are on this leg alone.
    ///
    /// The band is made `strength` times as stiff as they are, or as it costs `most_per_power` times the consumption to make it.
    pub fn add_turning(
        &self,
        form: &mut Form,
        [voltage, current]: [&Affine; 2],
        devices: Bowl,
        strength: f64,
        most_per_power: f64,
    ) {
        assert!(self.load.varying().is_empty(), "the identity is for constant power");
        let softest = |softness: Matrix2<f64>| softness.symmetric_eigenvalues().max();
        let best = self.frozen_consumption - Complex::new(devices.best.x, devices.best.y);
        let (along, size) = (Vector2::new(best.re, best.im), best.norm().max(1e-2 * self.most_injected));
        let band_softness = softest(devices.softness).max(size / most_per_power) / strength;
        let weight = size * size / band_softness;
        let softness = softest(devices.softness + along * along.transpose() / weight).max(band_softness);

        let square = self.frozen_voltage.norm_sqr();
        let [low, high] = self.band.map(|end| end * end / square - 1.0);
        form.add_constant(self.paid(self.load.nominal()) + weight * (low + high + low * high));
        form.add_square(-weight * (low + high) / square, voltage);
        form.add_product(-self.price.conj(), current, voltage);
        form.add_square(self.band[0].powi(2) / softness, &(current - voltage * (best.conj() / square)));
    }
}

#[cfg(test)]
mod tests {
    use super::super::leg::tests::{phasor, value_at};
    use super::*;
    use feederwide_model::{Consumption, Phasors, Term};
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn the_form_is_below_what_the_devices_pay_at_any_angle(
            (frozen_voltage, voltage) in (phasor(0.9..1.1), phasor(0.9..1.0)),
            (frozen, constant, injection, price) in (phasor(0.0..2.0), phasor(0.0..2.0), phasor(0.0..0.5), phasor(0.0..200.0)),
            (best, soft, tilt, strength) in (phasor(0.0..0.2), [0.01..1.0, 0.01..1.0], -0.9..0.9, 0.5..4.0),
        ) {
            let mut load = Consumption::default();
            load.add(Term { power: constant, exponent: 0.0, nominal: 1.0 });
            let (band, frozen_consumption) = ([0.9, 1.0], constant - frozen);
            let terms = LegTerms { load: &load, price, frozen_voltage, frozen_consumption, band, most_injected: 1.0, voltage_curvature: 0.0 };
            let mixed = tilt * f64::sqrt(soft[0] * soft[1]);
            let devices = Bowl { least: 0.0, best: Vector2::new(best.re, best.im), softness: Matrix2::new(soft[0], mixed, mixed, soft[1]) };
            let centres = [frozen_voltage, terms.frozen_current()].map(|at| Phasors::repeat(1, at));
            let (mut form, [u, i]) = Form::zero(centres.each_ref());
            terms.add_turning(&mut form, [&u, &i], devices, strength, 10.0);
            let offset = Vector2::new(injection.re, injection.im) - devices.best;
            let paid = (price.conj() * (frozen + injection)).re + offset.dot(&(devices.softness.try_inverse().unwrap() * offset));
            prop_assert!(value_at(&form, voltage, ((frozen_consumption - injection) / voltage).conj()) <= paid + 1e-9);
        }
    }
}
