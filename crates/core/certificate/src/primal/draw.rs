//! The power that a subtree draws, as a function of the voltage at its top.

use super::enclosure::{Enclosure, Flow};
use super::window::Window;
use crate::wire::{Reader, Writer};
use glam::DVec2;
use std::ops::AddAssign;

/// `value + slope (v - 1) + bowl (v - 1)²`, give or take `error` in each component.
#[derive(Clone, Copy, Debug, Default)]
pub struct Draw {
    value: DVec2,
    slope: DVec2,
    bowl: DVec2,
    error: f64,
}

impl Draw {
    pub fn fixed(value: DVec2) -> Self {
        Self { value, ..Self::default() }
    }

    /// `flow` as a function of `v`, when both are given as functions of a third quantity.
    pub fn fitted(flow: &Flow, v: Enclosure) -> Self {
        let rise = v + -v.value;
        let fit = |f: Enclosure| {
            let slope = f.slope.x / v.slope.x;
            let bowl = (f.bowl - slope * v.bowl) / v.slope.x.powi(2);
            let rest = (f - rise * slope - rise * rise * bowl).flattened();
            [rest.value, slope, bowl, rest.reach()]
        };
        let (p, q) = (fit(flow.p), fit(flow.q));
        let [value, slope, bowl, error] = std::array::from_fn(|term| DVec2::new(p[term], q[term]));
        Self { value, slope, bowl, error: error.max_element() }.shifted(1.0 - v.value)
    }

    pub fn at(&self, v: Enclosure) -> Flow {
        let rise = v + -1.0;
        let square = rise * rise;
        let component = |axis: usize| {
            (square * self.bowl[axis] + rise * self.slope[axis] + self.value[axis]).widened(self.error)
        };
        Flow { p: component(0), q: component(1) }
    }

    pub fn likely(&self, v: f64) -> DVec2 {
        self.shifted(v - 1.0).value
    }

    /// The coefficients about a point higher by `rise`.
    fn shifted(self, rise: f64) -> Self {
        let value = self.value + (self.slope + self.bowl * rise) * rise;
        Self { value, slope: self.slope + 2.0 * rise * self.bowl, ..self }
    }

    /// Losses go as `1 / v`, so the bowl is close to `-slope / v`. The wire leaves it out and pays the difference.
    pub fn write(&self, out: &mut Writer, window: &Window) {
        let Enclosure { value: middle, radius, .. } = window.voltage();
        let Self { value, slope, bowl, error } = self.shifted(middle - 1.0);
        let half_miss = (bowl + slope / middle) * radius * radius / 2.0;
        let rounding =
            out.vector(value + half_miss) + out.vector(slope) * radius.abs() * (1.0 + radius / middle);
        out.up(error + half_miss.abs().max_element() + rounding);
    }

    pub fn read(input: &mut Reader, window: &Window) -> Option<Self> {
        let (middle, value, slope) = (window.middle(), input.vector()?, input.vector()?);
        Some(Self { value, slope, bowl: -slope / middle, error: input.size()? }.shifted(1.0 - middle))
    }
}

impl AddAssign for Draw {
    fn add_assign(&mut self, other: Self) {
        self.value += other.value;
        self.slope += other.slope;
        self.bowl += other.bowl;
        self.error += other.error;
    }
}

#[cfg(test)]
mod tests {
    use super::super::enclosure::tests::{encloses, vectors};
    use super::*;
    use feederwide_model::{Beliefs, BusId, Site};
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn the_wire_only_widens_a_draw(
            [value, slope, bowl] in prop::array::uniform3(vectors(3.0)),
            width in prop_oneof![0.0..1e-4, 0.0..0.1],
            share in 0.0..1.0,
        ) {
            let (bus, neighbours, devices) = (BusId(0), Vec::new(), Vec::new());
            let site = Site { bus, line: None, neighbours, v_min_pu: 0.9, v_max_pu: 0.9 + width, devices };
            let mut bytes = Vec::new();
            let window = Window::own(&site, &Beliefs::default());
            let draw = Draw { value, slope, bowl, error: 0.0 };
            draw.write(&mut Writer(&mut bytes), &window);

            let v = window.low.v + share * (window.high.v - window.low.v);
            let flow = Draw::read(&mut Reader(&bytes), &window).unwrap().at(Enclosure::constant(v));
            prop_assert!(encloses(&flow.p, DVec2::ZERO, draw.likely(v).x));
            prop_assert!(encloses(&flow.q, DVec2::ZERO, draw.likely(v).y));
        }
    }
}
