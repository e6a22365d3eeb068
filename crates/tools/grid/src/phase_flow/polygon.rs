//! A convex set of phasors, kept as how far it reaches in each of some evenly spaced directions. Sums of such sets are exact.

use feederwide_model::Complex;
use std::f64::consts::TAU;
use std::sync::LazyLock;

const SIDES: usize = 72;
const STEP: f64 = TAU / SIDES as f64;

static DIRECTIONS: LazyLock<[Complex; SIDES]> =
    LazyLock::new(|| std::array::from_fn(|side| Complex::from_polar(1.0, side as f64 * STEP)));

/// Each is symmetric about zero, so half of the directions say all.
#[derive(Clone, Copy)]
pub struct Polygon([f64; SIDES / 2]);

impl Polygon {
    pub const POINT: Self = Self([0.0; SIDES / 2]);

    /// The segment from `-end` to `end`.
    pub fn segment(end: Complex) -> Self {
        Self(std::array::from_fn(|side| (end * DIRECTIONS[side].conj()).re.abs()))
    }

    /// Adds `factor` times any point of `other`.
    pub fn add(&mut self, factor: Complex, other: &Self) {
        if factor != Complex::ZERO {
            let (first, weights) = between_sides(factor.conj());
            for (side, reach) in self.0.iter_mut().enumerate() {
                *reach += other.blend(first + side, weights);
            }
        }
    }

    /// Adds any phasor of at most this length.
    pub fn add_disc(&mut self, radius: f64) {
        self.0.iter_mut().for_each(|reach| *reach += radius);
    }

    pub fn conjugate(&self) -> Self {
        Self(std::array::from_fn(|side| self.0[(SIDES - side) % (SIDES / 2)]))
    }

    pub fn contains(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(own, other)| own >= other)
    }

    /// No point is longer.
    pub fn radius(&self) -> f64 {
        self.0.into_iter().fold(0.0, f64::max) / (STEP / 2.0).cos()
    }

    /// Bounds on the length of `centre` plus any of its points.
    pub fn lengths_about(&self, centre: Complex) -> [f64; 2] {
        let (length, angle) = centre.to_polar();
        let [along, across] = [angle, angle + TAU / 4.0].map(|angle| {
            let (first, weights) = between_sides(Complex::from_polar(1.0, angle));
            self.blend(first, weights)
        });
        [length - along, (length + along).hypot(across).min(length + self.radius())]
    }

    fn blend(&self, first: usize, weights: [f64; 2]) -> f64 {
        weights[0] * self.0[first % (SIDES / 2)] + weights[1] * self.0[(first + 1) % (SIDES / 2)]
    }
}

/// Writes `phasor` as a sum of two adjacent directions, with weights that are not negative. Returns the first, and those.
fn between_sides(phasor: Complex) -> (usize, [f64; 2]) {
    let (length, angle) = phasor.to_polar();
    let place = angle.rem_euclid(TAU) / STEP;
    (
        place as usize,
        [1.0 - place.fract(), place.fract()].map(|part| length * (part * STEP).sin() / STEP.sin()),
    )
}
