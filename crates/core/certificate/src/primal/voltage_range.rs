//! An interval of squared voltage, whose ends remember the limits that set them.

use super::declared;
use super::taylor::TaylorModel;
use crate::limit::DeclaredLimit;
use crate::tuning::RANGE_RESIDUAL_PU;
use crate::wire::{Reader, Writer};
use crate::{Frozen, Obstacle, USABLE, widening_pu};
use feederwide_model::{Limit, tolerance};

/// One end of a range.
#[derive(Clone, Copy, Debug)]
pub struct Endpoint {
    pub v: f64,
    /// What goes wrong beyond it.
    pub beyond: Obstacle,
}

/// The values of `v` at some bus for which all is well.
#[derive(Clone, Copy, Debug)]
pub struct VoltageRange {
    pub low: Endpoint,
    pub high: Endpoint,
}

impl VoltageRange {
    /// Within tolerance of what the bus has declared and, unless it is held at one voltage, within the residual of its iterate.
    pub fn own(own: &Frozen) -> Self {
        Self::within(own, DeclaredLimit::bound, [own.residual_pu(tolerance::RESIDUAL_PU); 2])
    }

    /// The same for a range half, which may be far from the iterate, but not outside the dead band of a curve.
    pub fn for_ranges(own: &Frozen) -> Self {
        let usual_pu = own.residual_pu(RANGE_RESIDUAL_PU);
        Self::within(
            own,
            DeclaredLimit::bound_for_ranges,
            widening_pu(own.site, own.spread, own.tactics).map(|more| usual_pu + more),
        )
    }

    fn within(own: &Frozen, bound: fn(&DeclaredLimit) -> f64, [below, above]: [f64; 2]) -> Self {
        let end = |magnitude: f64, beyond| Endpoint { v: magnitude.max(0.0).powi(2), beyond };
        let bound = |kind: Limit| match declared(own, kind) {
            Some(limit) => bound(&limit),
            None => kind.beyond(own.site.v_max_pu, USABLE * tolerance::VOLTAGE_PU),
        };
        let mut v_range = Self {
            low: end(bound(Limit::VoltageLow), Obstacle::VoltageLow),
            high: end(bound(Limit::VoltageHigh), Obstacle::VoltageHigh),
        };
        if own.site.line.is_some() {
            let estimated = own.estimate.v.max(0.0).sqrt();
            v_range.narrow(Self {
                low: end(estimated - below, Obstacle::Residual),
                high: end(estimated + above, Obstacle::Residual),
            });
        }
        v_range
    }

    pub fn narrow(&mut self, other: Self) {
        if other.low.v > self.low.v {
            self.low = other.low;
        }
        if other.high.v < self.high.v {
            self.high = other.high;
        }
    }

    /// Keeps only the part where `excess`, a function of [`Self::voltage`], is not positive.
    pub fn require(&mut self, excess: TaylorModel, beyond: Obstacle) -> Result<(), Obstacle> {
        let linear = excess.linearised();
        let (worst, slope) = (linear.value + linear.error, linear.slope.x);
        let end = Endpoint { v: self.middle() - worst / slope, beyond };
        if worst + slope.abs() * linear.radius <= 0.0 {
            return Ok(());
        } else if !(self.low.v..=self.high.v).contains(&end.v) {
            return Err(beyond);
        } else if slope < 0.0 {
            self.low = end;
        } else {
            self.high = end;
        }
        Ok(())
    }

    /// Fails if the range is empty. A real limit is blamed sooner than a residual, and of two real limits the
    /// one that `estimated` breaks.
    pub fn check(&self, estimated: f64) -> Result<(), Obstacle> {
        match (self.low.beyond, self.high.beyond) {
            _ if self.low.v <= self.high.v => Ok(()),
            (Obstacle::Residual, other) | (other, Obstacle::Residual) => Err(other),
            (low, high) => Err(if estimated < self.middle() { low } else { high }),
        }
    }

    pub fn middle(&self) -> f64 {
        (self.low.v + self.high.v) / 2.0
    }

    /// `v` as a function of its own offset from the middle.
    pub fn voltage(&self) -> TaylorModel {
        TaylorModel::variable(self.middle(), (self.high.v - self.low.v) / 2.0)
    }

    /// The range with the same limits that reaches `radius` either side of `middle`.
    pub fn moved(&self, middle: f64, radius: f64) -> Self {
        Self {
            low: Endpoint { v: middle - radius, ..self.low },
            high: Endpoint { v: middle + radius, ..self.high },
        }
    }

    /// Returns the range as it will be read, which is no wider.
    pub fn write(&self, out: &mut Writer) -> Self {
        out.obstacles(self.low.beyond, self.high.beyond);
        Self {
            low: Endpoint { v: out.up(self.low.v), ..self.low },
            high: Endpoint { v: out.down(self.high.v), ..self.high },
        }
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let (below, above) = input.obstacles()?;
        Some(Self {
            low: Endpoint { v: input.finite()?, beyond: below },
            high: Endpoint { v: input.finite()?, beyond: above },
        })
    }
}
