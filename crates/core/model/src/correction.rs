//! How a bus's measurements have corrected its model, for one session.
//!
//! A correction changes no flow, and nothing at another bus. It says how the bus's real voltages stand to the modelled ones,
//! and so where its limits and its devices' curves lie in the model. A wrong one therefore cannot spread along a feeder.

use crate::{MOST_PHASES, Site};
use serde::{Deserialize, Serialize};

/// The default corrects nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Correction {
    /// For each of the bus's phases, the share by which its real voltage lies above the modelled one. A balanced bus has only the first.
    pub voltage_shares: [f64; MOST_PHASES],
    /// How far its lower and its upper voltage limit move inwards besides. If that is negative, they move outwards.
    pub insets_pu: [f64; 2],
    /// The share by which the real current of its line lies above the modelled one.
    pub current_share: f64,
}

impl Correction {
    /// No part of one is larger. It is four steps of a distribution transformer's tap.
    pub const MOST: f64 = 0.1;

    /// The least change that is worth making. All parts are multiples of it, so that a record holds them exactly.
    pub const STEP: f64 = 1e-4;

    /// Whether it corrects nothing.
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }

    /// Whether every part is within its bound.
    pub fn is_bounded(&self) -> bool {
        let mut parts = self.voltage_shares.iter().chain(&self.insets_pu).chain([&self.current_share]);
        parts.all(|part| part.abs() <= Self::MOST)
    }

    /// The nearest whose parts are whole steps within their bounds.
    pub fn rounded(self) -> Self {
        let round =
            |part: f64| (part.clamp(-Self::MOST, Self::MOST) / Self::STEP).round() / Self::STEP.recip() + 0.0;
        Self {
            voltage_shares: self.voltage_shares.map(round),
            insets_pu: self.insets_pu.map(round),
            current_share: round(self.current_share),
        }
    }

    /// Its parts in whole steps, without the last ones if those are 0.
    pub fn to_steps(&self) -> Vec<i16> {
        let parts = self.voltage_shares.iter().chain(&self.insets_pu).chain([&self.current_share]);
        let mut steps = Vec::from_iter(parts.map(|part| (part / Self::STEP).round() as i16));
        while steps.pop_if(|last| *last == 0).is_some() {}
        steps
    }

    /// From those, if they are within their bounds.
    pub fn from_steps(steps: &[i16]) -> Option<Self> {
        let [a, b, c, low, high, current_share] =
            std::array::from_fn(|at| f64::from(steps.get(at).copied().unwrap_or(0)) / Self::STEP.recip());
        Some(Self { voltage_shares: [a, b, c], insets_pu: [low, high], current_share })
            .filter(Self::is_bounded)
    }

    /// What a device measures where the solver of `site` has 1 pu. An unbalanced bus's legs allow for that themselves.
    pub fn terminal_factor(&self, site: &Site) -> f64 {
        if site.wiring.is_some() { 1.0 } else { 1.0 + self.voltage_shares[0] }
    }
}

impl Site {
    /// Whether its branch has a ratio, a regulator, or more reactance for its resistance than any low-voltage line.
    pub fn may_be_transformer(&self) -> bool {
        const X_PER_R: f64 = 2.0;
        let ratio =
            self.wiring.as_ref().and_then(|wiring| wiring.branch.as_ref()).map(|branch| &branch.ratio);
        let is_plain = |ratio: &nalgebra::DMatrix<f64>| {
            ratio.row_iter().all(|row| row.max() == 1.0 && row.abs().sum() == 1.0)
        };
        self.line.is_some_and(|line| line.x_pu > X_PER_R * line.r_pu)
            || !ratio.is_none_or(is_plain)
            || self.steppers().iter().any(|stepper| stepper.kind == crate::StepperKind::Regulator)
    }

    /// The same with the limits and the legs that a session with this `correction` is solved and proved for. A source has none.
    pub fn corrected(mut self, correction: &Correction) -> Self {
        let (factor, [raised, lowered]) = (correction.terminal_factor(&self), correction.insets_pu);
        let Some(line) = self.line.as_mut().filter(|_| !correction.is_none()) else { return self };
        line.i_max_pu = line.i_max_pu.map(|most| most / (1.0 + correction.current_share));
        (self.v_min_pu, self.v_max_pu) =
            ((self.v_min_pu + raised) / factor, (self.v_max_pu - lowered) / factor);
        if let Some(wiring) = &mut self.wiring {
            wiring.voltage_shares = correction.voltage_shares;
        }
        self
    }
}
