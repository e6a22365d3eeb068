//! The coordinates of an unbalanced supply and demand.
//!
//! At a cut, the *supply* is `w = (V, π)`: the voltages, and the price of drawing more current. The *demand* is
//! `y = (m, I)`: the price of raising those voltages, and the currents drawn.
//!
//! Each phase has four real coordinates, so `D` is 4, 8 or 12. Phases that a line does not have are zero.

use crate::response::{Response, Vector};
use feederwide_model::{Complex, MOST_PHASES, Phases, Phasors};
use nalgebra::DMatrix;

/// The real coordinates of one phase.
pub const PER_PHASE: usize = 4;

/// Which of a phase's two complex numbers is meant.
#[derive(Clone, Copy, Debug)]
pub enum Part {
    /// In a supply the voltage, and in a demand its price.
    Voltage = 0,
    /// In a demand the current, and in a supply its price.
    Current = 2,
}

impl Part {
    /// Where this part of a phase begins.
    pub fn index(self, phase: usize) -> usize {
        PER_PHASE * phase + self as usize
    }

    pub fn of<const D: usize>(self, vector: &Vector<D>, phase: usize) -> Complex {
        Complex::new(vector[self.index(phase)], vector[self.index(phase) + 1])
    }

    pub fn phasors<const D: usize>(self, vector: &Vector<D>, phases: usize) -> Phasors {
        Phasors::from_fn(phases, |phase, _| self.of(vector, phase))
    }

    /// The vector that has these `phasors` as this part, and nothing else.
    pub fn vector<const D: usize>(self, phasors: &Phasors) -> Vector<D> {
        let mut vector = Vector::<D>::zeros();
        for (phase, phasor) in phasors.iter().enumerate() {
            vector.fixed_rows_mut::<2>(self.index(phase)).copy_from_slice(&[phasor.re, phasor.im]);
        }
        vector
    }

    /// The greatest magnitude among the phases.
    pub fn greatest<const D: usize>(self, vector: &Vector<D>) -> f64 {
        (0..D / PER_PHASE).map(|phase| self.of(vector, phase).norm_sqr()).fold(0.0, f64::max).sqrt()
    }
}

/// The gradient of the quadratic form `(voltage V + current I)ᵀ matrix x`, where `V`, `I` and `x` are the parts
/// [`Part::Voltage`], [`Part::Current`] and `of` in one vector.
pub fn gradient_of_form<const D: usize>(
    [voltage, current]: [f64; 2],
    matrix: &DMatrix<Complex>,
    of: Part,
) -> Response<D> {
    let mut gradient = Response::constant(Vector::zeros());
    let (slope, phases) = (&mut gradient.slope.data.0, matrix.nrows());
    for (at, &Complex { re, im }) in
        matrix.as_slice().iter().enumerate().filter(|(_, entry)| **entry != Complex::ZERO)
    {
        for (part, weight) in [(Part::Voltage, voltage), (Part::Current, current)] {
            let (row, column) = (part.index(at % phases), of.index(at / phases));
            for (down, across, entry) in [(0, 0, re), (0, 1, -im), (1, 0, im), (1, 1, re)] {
                slope[column + across][row + down] += weight * entry;
                slope[row + down][column + across] += weight * entry;
            }
        }
    }
    gradient
}

/// An ideal transformer, or a choice of phases: a real matrix that acts on both parts of a supply.
#[derive(Clone, Copy)]
pub struct Ratio<const D: usize>(Option<[[f64; MOST_PHASES]; MOST_PHASES]>);

impl<const D: usize> Ratio<D> {
    const PHASES: usize = D / PER_PHASE;

    /// Most lines continue all their parent's phases. That is kept as nothing, and costs nothing.
    fn of(entry: impl Fn(usize, usize) -> f64) -> Self {
        let (mut rows, mut is_identity) = ([[0.0; MOST_PHASES]; MOST_PHASES], true);
        for (row, column) in (0..Self::PHASES.pow(2)).map(|at| (at / Self::PHASES, at % Self::PHASES)) {
            rows[row][column] = entry(row, column);
            is_identity &= rows[row][column] == f64::from(row == column);
        }
        Self((!is_identity).then_some(rows))
    }

    pub fn new(ratio: &DMatrix<f64>) -> Self {
        Self::of(|row, column| ratio.get((row, column)).copied().unwrap_or(0.0))
    }

    /// Picks the phases of `part` out of `all`.
    pub fn selecting(part: &Phases, all: &Phases) -> Self {
        let (part, all) = (part.digits(), all.digits());
        Self::of(|row, column| f64::from(part.get(row).is_some_and(|digit| all.get(column) == Some(digit))))
    }

    /// The same transformer as it acts on a demand, which travels the other way.
    pub fn reversed(&self) -> Self {
        Self(self.0.map(|rows| std::array::from_fn(|column| std::array::from_fn(|row| rows[row][column]))))
    }

    /// Calls `take` with each coordinate of an output, one of an input that adds to it, and the weight.
    #[inline(always)]
    fn for_each_term(rows: &[[f64; MOST_PHASES]; MOST_PHASES], mut take: impl FnMut(usize, usize, f64)) {
        for (to, row) in rows[..Self::PHASES].iter().enumerate() {
            for (from, &weight) in
                row[..Self::PHASES].iter().enumerate().filter(|(_, weight)| **weight != 0.0)
            {
                (0..PER_PHASE).for_each(|at| take(PER_PHASE * to + at, PER_PHASE * from + at, weight));
            }
        }
    }

    pub fn apply(&self, vector: &Vector<D>) -> Vector<D> {
        let Some(rows) = &self.0 else { return *vector };
        let mut output = [0.0; D];
        Self::for_each_term(rows, |to, from, weight| output[to] += weight * vector.data.0[0][from]);
        output.into()
    }

    /// `response` as it appears on the other side.
    #[inline]
    pub fn transform(&self, response: Response<D>) -> Response<D> {
        let Some(rows) = &self.0 else { return response };
        let mut other = Response::constant(self.apply(&response.offset));
        Self::for_each_term(rows, |to, from, outer| {
            let (output, input) = (&mut other.slope.data.0[to], &response.slope.data.0[from]);
            Self::for_each_term(rows, |to, from, inner| output[to] += outer * inner * input[from]);
        });
        other
    }
}
