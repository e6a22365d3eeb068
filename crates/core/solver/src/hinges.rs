//! Limits that travel with a response, so that the far side can see them coming.
//!
//! ```text
//! output = linear(x) + G r        t = τ + Gᵀ x - C r        r = φ(t) - φ(t̄) - φ'(t̄) (t - t̄)
//! ```

use crate::response::{Response, Triple, closed_loop};
use crate::search::first_crossing;
use feederwide_model::knob;
use nalgebra::{DMatrix, DVector, Matrix3};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Corner { pub touch: f64, pub rounding: f64 }

impl Corner {
    fn multiplier(&self, excess: f64) -> (f64, f64) {
        let depth = excess / self.rounding;
        if depth.abs() > 16.0 {
            return if depth > 0.0 { (excess, 1.0) } else { (0.0, 0.0) };
        }
        let exp = depth.exp();
        (self.rounding * exp.ln_1p(), exp / (1.0 + exp))
    }
    fn remainder(&self, excess: f64) -> (f64, f64) {
        let ((value, slope), (at_touch, tangent)) = (self.multiplier(excess), self.multiplier(self.touch));
        (value - at_touch - tangent * (excess - self.touch), slope - tangent)
    }
}

pub const MOST: usize = 4;
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Hinges { pub n: usize, pub corner: [Corner; MOST], pub normal: [Triple; MOST], pub offset: [f64; MOST], pub compliance: [[f64; MOST]; MOST] }

fn jacobian(c: &DMatrix<f64>, bend: &[f64]) -> DMatrix<f64> {
    DMatrix::from_fn(bend.len(), bend.len(), |r, k| f64::from(r == k) + bend[r] * c[(r, k)])
}

/// Solves `t = idle - C r(t)`.
pub fn excesses(corners: &[Corner], c: &DMatrix<f64>, idle: DVector<f64>) -> DVector<f64> {
    let n = corners.len();
    let (mut t, mut r) = (idle, DVector::<f64>::zeros(n));
    for _ in 0..30 {
        let missing = DVector::from_fn(n, |i, _| corners[i].remainder(t[i]).0 - r[i]);
        if (0..n).all(|i| missing[i].abs() < 0.02 * corners[i].rounding) { break; }
        let bend: Vec<_> = (0..n).map(|i| corners[i].remainder(t[i]).1).collect();
        let Some(step) = jacobian(c, &bend).lu().solve(&missing) else { break };
        let fall = c * &step;
        let descent = |s: f64| (0..n).map(|i| fall[i] * (corners[i].remainder(t[i] - s * fall[i]).0 - r[i] - s * step[i])).sum::<f64>();
        let initial = descent(0.0);
        let s = if initial > 0.0 { first_crossing(initial, descent) } else { 1.0 };
        r += s * step;
        t -= s * fall;
    }
    t
}

impl Hinges {
    fn matrix(&self) -> DMatrix<f64> { DMatrix::from_fn(self.n, self.n, |r, c| self.compliance[r][c]) }
    /// Takes the tangents at other excesses.
    pub fn touch(&mut self, linear: &mut Response, t: &[f64]) {
        let (n, old, c) = (self.n, *self, self.matrix());
        if n == 0 || !t.iter().all(|t| t.is_finite()) { return; }
        let bend: Vec<_> = (0..n).map(|i| old.corner[i].remainder(t[i]).1).collect();
        let j = jacobian(&c, &bend);
        if j.determinant() < 1e-9 { return; }
        let Some(gain) = j.try_inverse() else { return };
        let idle = &gain * DVector::from_fn(n, |i, _| old.corner[i].remainder(t[i]).0 + bend[i] * (old.offset[i] - t[i]));
        let (fall, c) = (&c * &idle, &c * &gain);
        for i in 0..n {
            self.normal[i] = (0..n).map(|r| gain[(r, i)] * old.normal[r]).sum();
            (self.offset[i], self.corner[i].touch) = (old.offset[i] - fall[i], t[i]);
            linear.offset += idle[i] * old.normal[i];
            linear.slope += bend[i] * self.normal[i] * old.normal[i].transpose();
            (0..n).for_each(|k| self.compliance[i][k] = c[(i, k)]);
        }
    }
    pub fn touch_at(&mut self, linear: &mut Response, input: &Triple) {
        if self.n == 0 { return; }
        let t = excesses(&self.corner[..self.n], &self.matrix(), DVector::from_fn(self.n, |i, _| self.offset[i] + self.normal[i].dot(input)));
        self.touch(linear, t.as_slice());
    }
}

/// A limit as a bus sees it.
#[derive(Clone, Copy)]
pub struct Seen { pub corner: Corner, pub excess: f64, pub on_supply: Triple, pub on_demand: Triple, pub port: usize, pub compliance: [f64; MOST], pub index: usize }

/// The limits that meet at a bus, with the loop between its supply and its demand closed.
pub struct Closed { pub seen: Vec<Seen>, pub supply: Vec<Triple>, pub demand: Vec<Triple>, pub compliance: DMatrix<f64> }

impl Closed {
    pub fn new(seen: Vec<Seen>, e: &Matrix3<f64>, d: &Matrix3<f64>) -> Self {
        let gain = closed_loop(e * d);
        let supply: Vec<_> = seen.iter().map(|s| gain * (s.on_supply + e * s.on_demand)).collect();
        let demand: Vec<_> = seen.iter().zip(&supply).map(|(s, u)| d * u + s.on_demand).collect();
        let compliance = DMatrix::from_fn(seen.len(), seen.len(), |r, c| {
            (if seen[r].port == seen[c].port { seen[r].compliance[seen[c].index] } else { 0.0 }) - seen[r].on_supply.dot(&demand[c]) - seen[r].on_demand.dot(&supply[c])
        });
        Self { seen, supply, demand, compliance }
    }
    pub fn solve(&self, moved: impl Fn(usize) -> f64) -> DVector<f64> {
        let corners: Vec<_> = self.seen.iter().map(|s| s.corner).collect();
        excesses(&corners, &self.compliance, DVector::from_fn(corners.len(), |i, _| self.seen[i].excess + moved(i)))
    }
    pub fn is_touching(seen: &[Seen]) -> bool {
        seen.iter().all(|s| { let (value, slope) = s.corner.remainder(s.excess);
            value.abs() < 0.05 * s.corner.rounding && slope.abs() < 0.1 * s.corner.multiplier(s.excess).1 + 1e-3 })
    }
    /// The hinges that matter most if the input moves by any of the `swings`.
    pub fn choose(&self, normals: &[Triple], input: &Triple, swings: &[Triple], most: usize, least: f64) -> Hinges {
        let n = self.seen.len();
        let mut worst = vec![0.0f64; n];
        for swing in swings { for share in [1.0, -1.0, knob!("inner", 0.25), -knob!("inner", 0.25)] {
            if !(0..n).any(|i| (share * normals[i].dot(swing)).abs() > 0.5 * self.seen[i].excess.abs()) { continue; }
            let t = self.solve(|i| share * normals[i].dot(swing));
            for i in 0..n {
                let (corner, c) = (self.seen[i].corner, self.compliance[(i, i)].abs());
                let error = corner.remainder(t[i]).0;
                let open = (1.0 - corner.multiplier(corner.touch).1 * c).clamp(0.0, 1.0);
                let loss = if knob!("rank", 0.0) == 0.0 { 0.5 * error * error * c * open } else if knob!("rank", 0.0) == 1.0 { (error * share * normals[i].dot(swing)).abs() } else { (corner.multiplier(t[i]).0 - corner.multiplier(corner.touch).0).abs().min(error.abs()) * (share * normals[i].dot(swing)).abs() };
                worst[i] += loss / share.abs().powf(knob!("pow", 2.0));
            }
        }}
        let mut kept: Vec<_> = (0..n).filter(|&i| worst[i] > least && self.seen[i].excess < knob!("slack", 1e99) * self.seen[i].corner.rounding).collect();
        kept.sort_by(|a, b| worst[*b].total_cmp(&worst[*a]));
        kept.truncate(most);
        let mut out = Hinges { n: kept.len(), ..Hinges::default() };
        for (k, &i) in kept.iter().enumerate() {
            (out.corner[k], out.normal[k], out.offset[k]) = (self.seen[i].corner, normals[i], self.seen[i].excess - normals[i].dot(input));
            kept.iter().enumerate().for_each(|(l, &j)| out.compliance[k][l] = self.compliance[(i, j)]);
        }
        out
    }
}
