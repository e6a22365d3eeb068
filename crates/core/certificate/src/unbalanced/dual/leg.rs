//! A leg's terms of the Lagrangian, in its voltage `u` and its current `i`.
//!
//! Its consumption is `s = u conj(i)`, and the price is the multiplier of that equation. That leaves no curvature in `i`,
//! and so no least value. But with `d` for a change from the frozen point, exactly `u conj(di) = ds - conj(i0) du`. So at
//! every power flow that keeps the lower voltage limit,
//!
//! ```text
//! u_min² |di|² / (softness + rigidity)  <=  |ds|² / softness + |i0|² |du|² / rigidity
//! ```
//!
//! The left side less the right is added. It has no value and no slope at the frozen point, and the devices have
//! already paid for the first term on the right.

use super::form::{Form, less};
use feederwide_model::{Complex, Phasors};

pub struct LegTerms {
    pub load: Complex,
    pub price: Complex,
    pub frozen_voltage: Complex,
    pub frozen_current: Complex,
    pub least_voltage: f64,
    /// Zero for a leg without devices, whose `ds` is zero too.
    pub softness: f64,
    /// Any positive number is valid.
    pub rigidity: f64,
}

impl LegTerms {
    pub fn form(&self) -> Form {
        let frozen = [self.frozen_voltage, self.frozen_current].map(|phasor| Phasors::repeat(1, phasor));
        let (mut form, [voltage, current]) = Form::zero([&frozen[0], &frozen[1]]);
        form.add_constant((self.price.conj() * self.load).re);
        form.add_product(-self.price.conj(), &current, &voltage);
        form.add_square(
            self.least_voltage.powi(2) / (self.softness + self.rigidity),
            &less(current, &frozen[1]),
        );
        form.add_square(-self.frozen_current.norm_sqr() / self.rigidity, &less(voltage, &frozen[0]));
        form
    }
}

#[cfg(test)]
mod tests {
    use super::super::form::Affine;
    use super::*;
    use crate::wire::{Reader, Writer};
    use proptest::prelude::*;

    fn phasor(magnitudes: std::ops::Range<f64>) -> impl Strategy<Value = Complex> {
        (magnitudes, -3.2..3.2).prop_map(|(magnitude, angle)| Complex::from_polar(magnitude, angle))
    }

    fn value_at(form: &Form, voltage: Complex, current: Complex) -> f64 {
        let (mut value, []) = Form::zero([]);
        value.add_cut(form, &Affine::repeat(1, 1, voltage), &Affine::repeat(1, 1, current));
        value.constant()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        /// The tests on whole trees cannot see too much curvature, since it changes little near the optimum.
        #[test]
        fn the_form_is_below_what_the_devices_have_paid_for_and_rounding_only_lowers_it(
            (frozen_voltage, voltage) in (phasor(0.9..1.1), phasor(0.9..1.0)),
            (frozen_current, load, change, price) in (phasor(0.0..2.0), phasor(0.0..2.0), phasor(0.0..3.0), phasor(0.0..200.0)),
            (softness, rigidity) in (0.01..1.0, 0.01..1.0),
        ) {
            let form = LegTerms { load, price, frozen_voltage, frozen_current, least_voltage: 0.9, softness, rigidity }.form();
            let consumption = frozen_voltage * frozen_current.conj() + change;
            let current = (consumption / voltage).conj();
            let paid = (price.conj() * (load - consumption)).re + change.norm_sqr() / softness;
            prop_assert!(value_at(&form, voltage, current) <= paid + 1e-9);

            let mut bytes = Vec::new();
            form.write(&mut Writer(&mut bytes), 1.0);
            let rounded = Form::read(&mut Reader(&bytes), 1).unwrap();
            prop_assert!(value_at(&rounded, voltage, current) <= value_at(&form, voltage, current) + 1e-11);
        }
    }
}
