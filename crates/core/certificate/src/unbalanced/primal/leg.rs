//! Encloses the current `conj(s / u)` of one leg, for all its voltages and all that its devices may do.
//!
//! A term of `conj(i)` is `f = k u^α conj(u)^β`, with `β = n/2` and `α = β - 1`. Along a straight step `d`, its second
//! derivative is at most `(|α (α - 1)| + 2 |α β| + |β (β - 1)|) |f| |d / u|²`, and the tangent's error is half of that.
//! For a constant power it is exactly `s d² / (u₀² u)`.
//!
//! A change `δs` within the ranges draws `w` times its current at the centre `u₀`, where `conj(w) = u₀ / u`. The ranges are convex
//! and hold the expected point, so a real `w` from 0 to 1 gives the current of some other change. Only the rest of `w` is an error.

use super::super::bus::Bus;
use super::enclosure::{Enclosure, Region};
use feederwide_model::padded::{self, Matrix, PerPhasor, phasors};
use feederwide_model::{Complex, Consumption, Leg, Power, Zonotope};

type Extents = [f64; Zonotope::BOX_NUMBERS];

/// What the ranges can change of one leg's consumption.
#[derive(Clone, Default)]
pub struct Change {
    /// In any direction.
    greatest: f64,
    /// Of its conjugate, whose directions are those of the current from the voltage.
    extents: Extents,
    /// The part of those from devices with other legs too. Each leg has its own `w`, so no other change makes up for that.
    shared: Extents,
}

impl Change {
    pub fn of_legs(bus: &Bus) -> Vec<Self> {
        let mut changes = vec![Self::default(); bus.legs.all.len()];
        for (device, range) in bus.own.ranges {
            let (legs, setpoint) = (&bus.legs.of_device[*device], bus.own.setpoints[*device]);
            let distance = |corner| (Complex::from(corner) - Complex::from(setpoint)).norm();
            let greatest = range.corners().into_iter().map(distance).fold(0.0, f64::max);
            for &leg in legs {
                changes[leg].add(range.steps_from(setpoint), greatest, legs.len());
            }
        }
        changes
    }

    /// Adds a device with so many `legs`, whose injection can take these `steps`, up to the `greatest` distance.
    fn add(&mut self, steps: impl Iterator<Item = Power>, greatest: f64, legs: usize) {
        let drawn = Vec::from_iter(steps.map(|step| -Complex::from(step).conj() / legs as f64));
        for (side, more) in
            Zonotope::of_generators(drawn.chunks(1)).extents(0, Complex::ONE).iter().enumerate()
        {
            self.extents[side] += more;
            self.shared[side] += if legs > 1 { *more } else { 0.0 };
        }
        self.greatest += greatest / legs as f64;
    }

    /// A box about the error in its current, if the voltage is within `reach` of the `centre`, and at `least` so far along that.
    fn errors(&self, centre: f64, reach: f64, least: f64) -> Extents {
        let aside = reach.min(least);
        let (mut turn, mut fall) = (centre * aside / (least * least + aside * aside), 1.0);
        if reach < centre {
            turn = turn.min(centre * reach / (centre * centre - reach * reach));
            fall = reach / (centre + reach);
        }
        let rise = centre / least - 1.0;
        std::array::from_fn(|side| {
            let across = self.extents[side ^ 2].max(self.extents[side ^ 3]);
            let of_parts = rise * self.extents[side] + fall * self.shared[side ^ 1] + turn * across;
            of_parts.min(self.greatest * reach / least) / centre
        })
    }
}

/// For voltages in `region`. Nothing if the leg's may be near zero there.
///
/// What the `change` draws at the region's centre is left to the caller. The rest is in the spread, with what the wider region
/// adds to the error, so that the cost is charged for neither. That holds only for voltages whose part along the centre is above
/// the [`floor`](super::floor).
pub fn current(
    leg: &Leg,
    consumption: &Consumption,
    region: &Region,
    change: &Change,
    floor: f64,
) -> Option<Enclosure> {
    let across = leg.voltage(&phasors(&region.centre));
    let centre = across.norm();
    let [near, far] =
        [region.radii, region.widest()].map(|radii| radii[leg.from] + leg.to.map_or(0.0, |to| radii[to]));
    let least = (centre - far).max(floor.min(centre));
    if !(centre > 2.0 * near && least > 0.0) {
        return None;
    }
    let bend = |n: f64| (n - 2.0).abs() * ((n - 4.0).abs() + 3.0 * n.abs()) / 8.0;
    let error = consumption.greatest([centre - near, centre + near], 3, bend) * near * near;
    let bent_from =
        |least| consumption.greatest([least, centre + far], 3, |n| if n == 0.0 { 0.0 } else { bend(n) });
    // A second derivative that grows as the voltage falls is convex, and the start of a step counts twice as much as its end.
    let of_varying = (2.0 * bent_from(centre) + bent_from(least)) / 3.0 * far * far;
    let of_constant =
        consumption.constant().norm() * square_over_voltage(centre, far, least) / (centre * centre);
    let further = (of_varying + of_constant - error).max(0.0);
    let (mut slope, incidence) = (Matrix::zeros(), padded::incidence(leg));
    slope.fixed_view_mut::<2, 2>(0, 0).copy_from(&consumption.current_slope(across));
    let tangent = Enclosure {
        value: padded::vector(&[consumption.current(across)]),
        slope: slope * incidence,
        error: error * PerPhasor::x(),
        spread: Zonotope::from_box(&change.errors(centre, far, least).map(|side| side + further), &[across]),
    };
    Some(tangent.mapped(&incidence.transpose()))
}

/// The same for a [flat](super::flat) bus, and only for the ranges. It has no slope, and includes all that the `change` draws.
///
/// With `ρ = centre / (2 floor)`, the factor `u₀ / u` lies in the disc of the radius `ρ` about `ρ`.
pub fn flat_current(
    leg: &Leg,
    consumption: &Consumption,
    region: &Region,
    change: &Change,
    floor: f64,
) -> Enclosure {
    let across = leg.voltage(&phasors(&region.centre));
    let (centre, radii) = (across.norm(), region.widest());
    let (least, most) = (floor.min(centre), centre + radii[leg.from] + leg.to.map_or(0.0, |to| radii[to]));
    let varying = |ends| consumption.greatest(ends, 1, |n| f64::from(n != 0.0));
    let (expected, [ahead, back, left, right]) = (consumption.constant().conj(), change.extents);
    let corners = [(ahead, left), (ahead, -right), (-back, left), (-back, -right)];
    let extents = [Complex::ONE, -Complex::ONE, Complex::I, -Complex::I].map(|side| {
        let along = |power: Complex| (power * side.conj()).re;
        let reached = corners.map(|(re, im)| expected + Complex::new(re, im)).map(|at| along(at) + at.norm());
        let of_constant = reached.into_iter().fold(0.0, f64::max) / (2.0 * least) - along(expected) / centre;
        of_constant.max(0.0) + varying([least, most]) + varying([centre; 2])
    });
    let current = Enclosure::constant(padded::vector(&[consumption.current(across)]));
    Enclosure { spread: Zonotope::from_box(&extents, &[across]), ..current }
        .mapped(&padded::incidence(leg).transpose())
}

/// The most that `|d|² / |u|` can be, if `u = u₀ + d` is within `reach` of the `centre`, and at `least` so far along that.
///
/// There `|u|² >= |d|² + k`, with `k = centre (2 least - centre)`. So the error of a constant power grows no faster than a wide region does.
fn square_over_voltage(centre: f64, reach: f64, least: f64) -> f64 {
    let k = centre * (2.0 * least - centre);
    let share = if k > 0.0 { reach / (reach * reach + k).sqrt() } else { (1.0 - k / (least * least)).sqrt() };
    reach * share.min(reach / least)
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::Term;
    use proptest::prelude::*;

    const LEG: Leg = Leg { from: 0, to: None, nominal: 1.1 };

    fn load(power: Complex, exponent: f64) -> Consumption {
        let mut load = Consumption::default();
        load.add(Term { power, exponent, nominal: LEG.nominal });
        load
    }

    proptest! {
        /// On whole trees, the errors of one kind of load are lost among the others.
        #[test]
        fn a_current_is_within_the_error_of_its_tangent(exponent in -4.0..10.0, turns in any::<[u8; 3]>()) {
            let [power, centre, step] = turns.map(|turn| Complex::cis(turn.into()));
            let (load, region) = (load(power, exponent), Region::around(&[centre], 0.02));
            let tangent = current(&LEG, &load, &region, &Change::default(), 0.0).unwrap();
            let offset = padded::vector(&[0.02 * step]);
            let exact = load.current(phasors(&(region.centre + offset))[0]);
            let error = exact - phasors(&(tangent.value + tangent.slope * offset))[0];
            prop_assert!(error.norm() <= tangent.error[0] + 1e-12);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn so_is_one_far_from_the_centre_with_any_change(
            (exponent, size) in (-4.0..10.0, prop_oneof![Just(0.0), 0.0..1.0]),
            turns in any::<[u8; 5]>(),
            (radius, floor, legs) in (0.01..3.0, 0.3..1.1f64, 1..=2usize),
            shares in prop::array::uniform3(prop_oneof![Just(0.0), Just(1.0), 0.0..1.0]),
        ) {
            let [power, centre, direction, steps @ ..] = turns.map(|turn| Complex::cis(turn.into()));
            let (load, region) = (load(size * power, exponent), Region::around(&[centre], 1e-3).widened(radius));
            let (centre, offset) = (phasors(&region.centre)[0], shares[2] * radius * direction);
            let voltage = centre + offset;
            if (voltage * centre.conj()).re < floor * centre.norm() {
                return Ok(());
            }
            let mut change = Change::default();
            let greatest = (steps[0] + steps[1]).norm().max(1.0);
            change.add(steps.into_iter().map(|step| Power { p: step.re, q: step.im }), greatest, legs);
            let found = current(&LEG, &load, &region, &change, floor).unwrap();
            let drawn = |at: Complex| -((shares[0] * steps[0] + shares[1] * steps[1]) / legs as f64 / at).conj();
            let excused = if legs == 1 { (centre / voltage).re.min(1.0) } else { 1.0 };
            let tangent = phasors(&(found.value + found.slope * padded::vector(&[offset])))[0];
            let error = (load.current(voltage) + drawn(voltage) - tangent - excused * drawn(centre)) * centre.conj() / centre.norm();
            for (reached, extent) in [error.re, -error.re, error.im, -error.im].into_iter().zip(found.spread.extents(0, centre)) {
                prop_assert!(reached <= extent + found.error[0] + 1e-9, "{reached} is beyond {extent}");
            }
            let flat = flat_current(&LEG, &load, &region, &change, floor);
            let moved = (load.current(voltage) + drawn(voltage) - phasors(&flat.value)[0]) * centre.conj() / centre.norm();
            for (reached, extent) in [moved.re, -moved.re, moved.im, -moved.im].into_iter().zip(flat.spread.extents(0, centre)) {
                prop_assert!(reached <= extent + 1e-9, "{reached} is beyond {extent} without a slope");
            }
        }
    }
}
