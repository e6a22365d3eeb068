//! What meters read.

use crate::{Device, DeviceKind, Instant, MOST_PHASES, Power};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How often a bus's meter is to be read.
pub const METER_INTERVAL: Duration = Duration::from_secs(1);

/// How far a device's own measurement of power may be off, as a share of its rating: the accuracy that IEEE 1547 demands.
pub const ACCURACY_SHARE: f64 = 0.05;

/// One reading of the meter at a bus, on the line that feeds it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measurement {
    /// The voltage magnitude.
    pub v_pu: f64,
    /// The current on the most loaded phase, in the unit of [`Line::i_max_pu`](crate::Line::i_max_pu).
    pub i_pu: f64,
    /// The real power over all phases, in MW. It is negative while the line exports.
    pub p: f64,
    /// Each of its phases, if the meter tells them apart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phases: Option<[Option<PhaseReading>; MOST_PHASES]>,
}

/// One phase of a [`Measurement`], in the same units. So in a balanced case it stands for a line whose phases are all alike.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhaseReading {
    /// The voltage magnitude.
    pub v_pu: f64,
    /// The current.
    pub i_pu: f64,
    /// The real power, or 0 if not even its direction is known.
    pub p: f64,
}

impl Measurement {
    /// Of a line whose phases are all alike.
    pub fn balanced(v_pu: f64, i_pu: f64, p: f64) -> Self {
        Self { v_pu, i_pu, p, phases: None }
    }

    /// Of a line with these phases, at least one.
    pub fn of_phases(phases: [Option<PhaseReading>; MOST_PHASES]) -> Self {
        let each = || phases.iter().flatten();
        Self {
            v_pu: each().map(|phase| phase.v_pu).sum::<f64>() / each().count() as f64,
            i_pu: each().map(|phase| phase.i_pu).fold(0.0, f64::max),
            p: each().map(|phase| phase.p).sum(),
            phases: Some(phases),
        }
    }

    /// Its phases, or else the whole as one.
    pub fn each_phase(self) -> impl Iterator<Item = PhaseReading> {
        let Self { v_pu, i_pu, p, phases } = self;
        phases.unwrap_or([Some(PhaseReading { v_pu, i_pu, p }), None, None]).into_iter().flatten()
    }
}

/// What a device measures at its own terminals.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terminals {
    /// What it injects.
    pub power: Power,
    /// The voltage magnitude, if it tells its nominal voltage too.
    pub v_pu: Option<f64>,
}

impl Terminals {
    /// Whether its powers are such as `device` could not have, however it misbehaved: twice its rating, or a solar inverter that draws a tenth of that.
    pub fn is_absurd(&self, device: &Device) -> bool {
        let (Power { p, q }, rating) = (self.power, device.s_max_mva);
        p.abs().max(q.abs()) > 2.0 * rating
            || (device.kind == DeviceKind::Solar && p < -2.0 * ACCURACY_SHARE * rating)
    }
}

/// How the worst line between a bus and its source is loaded, of those whose power flows one way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Overload {
    /// By what share its current is above the level at which it sheds. Below that level it is negative.
    pub share: f64,
    /// Whether its power flows away from the source.
    pub is_import: bool,
    /// When that was measured, as far as the links can tell.
    pub measured_at: Instant,
    /// From when it is to be ignored.
    pub expires: Instant,
}

impl Overload {
    /// No line tells of more room than this, and where none tells anything there is this much.
    pub const MOST_ROOM: f64 = 0.2;
}

/// When and how far one device may leave its setpoint, for what it measures itself or hears of the lines.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Leeway {
    /// The lowest and the highest voltage that the session has proved of its bus.
    pub proved_pu: [f64; 2],
    /// The most that its forecast lets it inject, in MW.
    pub most_mw: f64,
}
