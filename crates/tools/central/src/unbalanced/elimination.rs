//! One bus's share of a symmetric linear system on a tree. Its unknowns are two vectors `y` and `w`:
//!
//! ```text
//! w = K y + k + Σ Nᵀ w of each child
//! y = G w + g + N y of the parent
//! ```
//!
//! From the leaves inward, each `w` becomes an affine function of the parent's `y`, and so a part of its `K` and `k`.

use nalgebra::{DMatrix, DVector, SMatrix, SVector, try_invert_to};

/// Calls a method with the size of its block as a constant, so that its arithmetic is unrolled. Each phase takes four.
macro_rules! sized {
    ($block:ident.$method:ident($parent:ident)) => {
        match $block.y.len() {
            4 => $block.$method::<4>($parent),
            8 => $block.$method::<8>($parent),
            _ => $block.$method::<12>($parent),
        }
    };
}

/// The symbols of the module's equations.
pub struct Block {
    /// The rows, columns and values of the entries of `N` that are not zero.
    tie: Vec<(usize, usize, f64)>,
    /// `K`.
    pub shunt: DMatrix<f64>,
    /// `G`.
    pub series: DMatrix<f64>,
    /// `k`.
    pub shunt_offset: DVector<f64>,
    /// `g`.
    pub series_offset: DVector<f64>,
    /// `(1 - K G)⁻¹`.
    gain: DMatrix<f64>,
    /// `(1 - K G)⁻¹ K`.
    response: DMatrix<f64>,
    pub y: DVector<f64>,
    pub w: DVector<f64>,
}

impl Block {
    pub fn new(tie: DMatrix<f64>) -> Self {
        let size = tie.nrows();
        let [shunt, series, gain, response] = std::array::from_fn(|_| DMatrix::zeros(size, size));
        let [shunt_offset, series_offset, y, w] = std::array::from_fn(|_| DVector::zeros(size));
        let entries = tie.iter().enumerate().map(|(at, &value)| (at % size, at / size, value));
        let tie = entries.filter(|&(.., value)| value != 0.0).collect();
        Self { tie, shunt, series, shunt_offset, series_offset, gain, response, y, w }
    }

    /// Adds its subtree to the parent's `K`. Nothing if the system is singular.
    pub fn factor(&mut self, parent: &mut Self) -> Option<()> {
        sized!(self.factor_sized(parent))
    }

    /// Adds its subtree to the parent's `k`.
    pub fn pass_inward(&mut self, parent: &mut Self) {
        sized!(self.pass_inward_sized(parent));
    }

    /// Finds its unknowns from the parent's.
    pub fn pass_outward(&mut self, parent: &Self) {
        sized!(self.pass_outward_sized(parent));
    }

    fn factor_sized<const S: usize>(&mut self, parent: &mut Self) -> Option<()> {
        let shunt = matrix::<S>(&self.shunt);
        let mut gain = SMatrix::<f64, S, S>::identity();
        try_invert_to(gain - shunt * matrix::<S>(&self.series), &mut gain).then_some(())?;
        let response = gain * shunt;
        self.gain.copy_from_slice(gain.as_slice());
        self.response.copy_from_slice(response.as_slice());
        for &(row, parent_row, left) in &self.tie {
            for &(column, parent_column, right) in &self.tie {
                parent.shunt[(parent_row, parent_column)] += left * response[(row, column)] * right;
            }
        }
        Some(())
    }

    fn pass_inward_sized<const S: usize>(&mut self, parent: &mut Self) {
        let w = matrix::<S>(&self.gain) * vector::<S>(&self.shunt_offset)
            + matrix::<S>(&self.response) * vector::<S>(&self.series_offset);
        self.w.copy_from_slice(w.as_slice());
        self.tie.iter().for_each(|&(row, column, value)| parent.shunt_offset[column] += value * w[row]);
    }

    fn pass_outward_sized<const S: usize>(&mut self, parent: &Self) {
        let mut tied = SVector::<f64, S>::zeros();
        self.tie.iter().for_each(|&(row, column, value)| tied[row] += value * parent.y[column]);
        let w = vector::<S>(&self.w) + matrix::<S>(&self.response) * tied;
        let y = tied + matrix::<S>(&self.series) * w + vector::<S>(&self.series_offset);
        self.w.copy_from_slice(w.as_slice());
        self.y.copy_from_slice(y.as_slice());
    }
}

fn matrix<const S: usize>(any: &DMatrix<f64>) -> SMatrix<f64, S, S> {
    let (columns, _) = any.as_slice().as_chunks::<S>();
    <[[f64; S]; S]>::try_from(columns).expect("a bus has one to three phases").into()
}

fn vector<const S: usize>(any: &DVector<f64>) -> SVector<f64, S> {
    <[f64; S]>::try_from(any.as_slice()).expect("a bus has one to three phases").into()
}
