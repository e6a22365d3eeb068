//! Which way a setpoint is rounded to its device's registers.
//!
//! Rounding to the nearest step is cheapest, and the tolerances absorb its errors unless a single step moves the voltage
//! by much of its tolerance, as at the end of a weak line. There, once a session is late, setpoints are rounded in the
//! direction that relieves the limits.

use feederwide_model::{Device, Power, Resolution, Site, tolerance};
use feederwide_solver::Solver;

/// A step is coarse if it moves the voltage at its bus by this share of the tolerance.
const COARSE_STEP_SHARE: f64 = 0.25;

/// Moving a value by this many steps before rounding it gives the next level that way, or the level that it is on.
const ALMOST_HALF: f64 = 0.499;

/// How much a bus's injections matter to the limits.
#[derive(Clone, Debug)]
pub(crate) struct Sensitivity {
    /// For each device, its prices less those at the source. Where they are negative, the limits call for less injection.
    pub premiums: Vec<Power>,
    /// Between the source and the bus.
    pub impedance_pu: f64,
    /// If given, it picks how far each device leans, in place of almost half a step.
    pub trial: Option<u64>,
}

impl Sensitivity {
    pub fn of(solver: &Solver, site: &Site) -> Self {
        Self {
            premiums: solver.device_premiums(site),
            impedance_pu: solver.source_impedance_pu(),
            trial: None,
        }
    }

    /// The step of each setpoint, or 0 if it is not coarse.
    pub(super) fn coarse_steps(&self, resolution: Resolution) -> Power {
        let is_coarse = |step: &f64| step * self.impedance_pu >= COARSE_STEP_SHARE * tolerance::VOLTAGE_PU;
        let [p, q] =
            [resolution.p, resolution.q].map(|levels| levels.map(|levels| levels.step).filter(is_coarse));
        Power { p: p.unwrap_or(0.0), q: q.unwrap_or(0.0) }
    }

    /// Moves what the device at `index` wants, so that the nearest level is the one that relieves the limits.
    pub(super) fn lean(&self, index: usize, device: &Device, resolution: Resolution, wanted: Power) -> Power {
        let (steps, premium) = (self.coarse_steps(resolution), self.premiums[index]);
        let premium_p = premium.p + device.q_per_p.unwrap_or(0.0) * premium.q;
        let [share_p, share_q] = self.trial.map_or([1.0; 2], |trial| {
            let hash = blake3::hash(&[trial, device.id.0].map(u64::to_le_bytes).concat());
            [0, 1].map(|byte| f64::from(hash.as_bytes()[byte]) / 255.0)
        });
        Power {
            p: wanted.p + ALMOST_HALF * share_p * steps.p.copysign(premium_p),
            q: wanted.q + ALMOST_HALF * share_q * steps.q.copysign(premium.q),
        }
    }
}
