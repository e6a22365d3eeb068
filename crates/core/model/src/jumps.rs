//! Room inside the limits of a case from OpenDSS, for loads that jump to another law at the edge of theirs.
//!
//! The importer has left room for each load's peak, and some headroom. Heavier loads jump further, and push every bus that
//! shares a line with them. No bus can tell how heavy the others are, so a forecast says that in its
//! [`jump_factor`](Forecast::jump_factor), and each bus then keeps further from its limits in that session.

use crate::{Connection, FlowLimit, Forecast, PhaseLoad, Site, tolerance};
use serde::{Deserialize, Serialize};

/// What the jumps of loads mean to one bus.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Jumps {
    /// Its own loads, if they can jump.
    pub peaks: Option<Peaks>,
    /// By how much they can at those peaks.
    pub own_mva: f64,
    /// How far all loads can push its voltage down and up at their peaks.
    pub pushes_pu: [f64; 2],
    /// The share of that by which its voltage limits allow for more.
    pub headroom: f64,
    /// What the peaks can add to the current that arrives, on each phase. Any rating has been lowered by that.
    pub current_pu: f64,
}

/// The loads of a bus that can jump, as they were imported.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peaks {
    /// One for each connection and law, since a load that does not jump, or is on another phase, makes up for none that does.
    pub loads: Vec<Peak>,
    /// The [ratio](Self::ratio) that all limits allow for, even if every bus has it.
    pub allowed_ratio: f64,
}

/// The greatest apparent power that was imported for the [`PhaseLoad`]s with one connection and law.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peak {
    /// As in those.
    pub connection: Connection,
    /// Likewise.
    pub p_exponent: f64,
    /// Likewise.
    pub q_exponent: f64,
    /// Their sum.
    pub mva: f64,
}

impl Jumps {
    /// A further push this small fits into the part of the tolerance that a commit leaves unused.
    pub const NEGLIGIBLE_PU: f64 = tolerance::VOLTAGE_PU / 2.0;
}

impl Peak {
    /// Generation has no jump.
    fn is_of(&self, part: &PhaseLoad) -> bool {
        let off = (part.p_exponent - self.p_exponent).hypot(part.q_exponent - self.q_exponent);
        part.connection == self.connection && off < 0.01 && part.load.p >= 0.0
    }
}

impl Peaks {
    /// The greatest ratio of any of these loads to its peak.
    pub fn ratio(&self, parts: &[PhaseLoad]) -> f64 {
        let ratio = |peak: &Peak| {
            let own = parts.iter().filter(|part| peak.is_of(part));
            own.map(|part| part.load.p.hypot(part.load.q)).sum::<f64>() / peak.mva
        };
        self.loads.iter().map(ratio).fold(0.0, f64::max)
    }

    /// A `jump_factor` that is enough wherever these buses are: their greatest ratio. None if all are allowed.
    pub fn sure_factor<'a>(buses: impl Iterator<Item = (&'a Self, &'a [PhaseLoad])>) -> Option<f64> {
        let (mut greatest, mut is_heavy) = (1.0_f64, false);
        for (peaks, parts) in buses {
            let ratio = peaks.ratio(parts);
            (greatest, is_heavy) = (greatest.max(ratio), is_heavy || ratio > peaks.allowed_ratio);
        }
        is_heavy.then_some(greatest)
    }
}

impl Site {
    /// Those of its loads, if any can jump.
    pub fn peaks(&self) -> Option<&Peaks> {
        self.jumps.as_ref()?.peaks.as_ref()
    }

    /// What is left of a session's `limit` on its flow, once the loads' jumps have their room. No import could allow for that.
    pub fn narrowed_flow(&self, limit: FlowLimit, jump_factor: Option<f64>) -> FlowLimit {
        let Some(jumps) = &self.jumps else { return limit };
        let phases = self.wiring.as_ref().map_or(1, |wiring| wiring.phases.count());
        limit.narrowed([jump_factor.unwrap_or(1.0) * jumps.current_pu * self.v_max_pu * phases as f64; 2])
    }

    /// Refuses a `jump_factor` that is impossible, or that leaves nothing of its limits.
    pub fn check_jump_factor(&self, jump_factor: Option<f64>) -> Result<(), String> {
        match jump_factor {
            Some(factor) if !(1.0..=Forecast::LARGEST).contains(&factor) => {
                Err(format!("jump_factor is {factor}, but must be from 1 to {}", Forecast::LARGEST))
            }
            Some(_) => self.narrowed(jump_factor).map(drop),
            None => Ok(()),
        }
    }

    /// The same with the limits of a session that has this `jump_factor`.
    ///
    /// # Errors
    /// If nothing is left between them.
    pub fn narrowed(&self, jump_factor: Option<f64>) -> Result<Self, String> {
        let mut site = self.clone();
        let Some((jumps, factor)) = self.jumps.as_ref().zip(jump_factor) else { return Ok(site) };
        let further = |push: f64| ((factor - 1.0 - jumps.headroom) * push - Jumps::NEGLIGIBLE_PU).max(0.0);
        let [raised, lowered] = jumps.pushes_pu.map(further);
        (site.v_min_pu, site.v_max_pu) = (self.v_min_pu + raised, self.v_max_pu - lowered);
        let mut is_closed = raised + lowered > 0.0 && site.v_min_pu >= site.v_max_pu;
        if let Some(i_max_pu) = site.line.as_mut().and_then(|line| line.i_max_pu.as_mut()) {
            *i_max_pu -= (factor - 1.0) * jumps.current_pu;
            is_closed |= *i_max_pu <= 0.0;
        }
        if is_closed {
            return Err(format!(
                "loads of {factor:.2} times their imported peaks could jump so far in OpenDSS that nothing is left of the limits of bus {}. \
                 Widen their Vminpu and Vmaxpu, and import again",
                self.bus
            ));
        }
        Ok(site)
    }
}
