//! Whether a device is measured to do as it is told.
//!
//! Each reading is held against a band of real power and one of reactive power. A device has *missed* its setpoint once
//! it has stayed on one side of a band for [`SETTLING`], without closing in. That is long enough for a device to wake,
//! and a ramp gets [`LONGEST_SETTLING`].
//!
//! Too little solar power may be a cloud, so it counts only if next to nothing comes of a good share of the rating.

use crate::Values;
use feederwide_model::{ACCURACY_SHARE, Device, DeviceKind, Instant, KW_PER_MW, Power, Terminals};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use strum::{IntoStaticStr, VariantArray};

/// How far IEEE 1547 lets a measured voltage be off.
const ACCURACY_PU: f64 = 0.01;

pub(crate) const SETTLING: Duration = Duration::from_secs(20);
const LONGEST_SETTLING: Duration = Duration::from_secs(60);

/// A miss takes this many readings, so that no single one can make it.
const READINGS: u32 = 3;

/// A device that has come this much nearer, as a share of its rating, is closing in.
const PROGRESS_SHARE: f64 = ACCURACY_SHARE / 2.0;

/// An inverter is dead if it gives less than the second share of its rating, where it was proved to give over the first.
const SUNNY_SHARE: f64 = 0.12;
const DARK_SHARE: f64 = 0.01;

/// What the measurements say of a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Delivery {
    /// They agree with its setpoint.
    Verified,
    /// They do not yet, but it may be on its way.
    Settling,
    /// They contradict it.
    Missed,
    /// It does not measure all that it is told, so only its word says that it follows.
    Unverified,
}

/// A setpoint that is in force.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Told {
    pub values: Values,
    /// The real power that the proof counts on, which is less than a lifted cap.
    pub proved_mw: f64,
}

/// What a device measured.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Measured {
    pub p: f64,
    pub q: Option<f64>,
    v_pu: Option<f64>,
}

impl Measured {
    /// Nothing unless its real power is a number.
    pub fn new(Terminals { power, v_pu }: Terminals, lacks_q_meter: bool) -> Option<Self> {
        let q = Some(power.q).filter(|q| q.is_finite() && !lacks_q_meter);
        power.p.is_finite().then_some(Self { p: power.p, q, v_pu: v_pu.filter(|v_pu| v_pu.is_finite()) })
    }

    pub fn power(self) -> Power {
        Power { p: self.p, q: self.q.unwrap_or(0.0) }
    }
}

/// How a device has missed. Each power is absent unless it has missed that.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Miss {
    pub measured: Power,
    /// The nearest that would have been right.
    pub due_p: Option<f64>,
    pub due_q: Option<f64>,
}

impl std::fmt::Display for Miss {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let words = |(measured, due, unit): (f64, Option<f64>, &str)| {
            Some(format!("{:.1} {unit} in place of {:.1}", measured * KW_PER_MW, due? * KW_PER_MW))
        };
        let both = [(self.measured.p, self.due_p, "kW"), (self.measured.q, self.due_q, "kvar")];
        write!(
            formatter,
            "it is measured at {}",
            Vec::from_iter(both.into_iter().filter_map(words)).join(", and ")
        )
    }
}

/// The readings under one setpoint.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Judge {
    /// Of real and of reactive power.
    runs: [Option<Run>; 2],
}

/// Readings in a row that lie on one side of a band.
#[derive(Clone, Copy, Debug)]
struct Run {
    readings: u32,
    /// How far beyond the band it was when it last closed in.
    excess: f64,
    /// From when a reading makes it a miss, and the latest that this can be.
    due: Instant,
    latest: Instant,
    is_missed: bool,
}

impl Run {
    fn after(last: Option<Self>, excess: f64, rating_mva: f64, now: Instant) -> Self {
        let (due, latest) = (now + SETTLING, now + LONGEST_SETTLING);
        let first = Self { readings: 0, excess, due, latest, is_missed: false };
        let mut run = last.filter(|last| last.excess * excess > 0.0).unwrap_or(first);
        if excess.abs() < run.excess.abs() - PROGRESS_SHARE * rating_mva {
            (run.excess, run.due) = (excess, due.min(run.latest));
        }
        run.readings = run.readings.saturating_add(1);
        run.is_missed |= run.readings >= READINGS && run.due <= now;
        run
    }
}

impl Judge {
    /// Takes a reading, unless there is none or no setpoint. Returns the miss for as long as there is one.
    pub fn see(&mut self, device: &Device, reading: Option<(Told, Measured)>, now: Instant) -> Option<Miss> {
        let Some((told, at)) = reading else {
            *self = Self::default();
            return None;
        };
        let tolerance = ACCURACY_SHARE * device.s_max_mva;
        let beyond = |value: f64, [least, most]: [f64; 2]| {
            Some(value.clamp(least, most)).filter(|due| (value - due).abs() > tolerance)
        };
        let due_q = at.q.and_then(|q| beyond(q, reactive_band(device, told.values, at)));
        let due = [beyond(at.p, real_band(device, told, at)), due_q];
        let measured = at.power();
        for ((run, due), value) in self.runs.iter_mut().zip(due).zip([measured.p, measured.q]) {
            *run = due.map(|due| Run::after(*run, value - due, device.s_max_mva, now));
        }
        let [due_p, due_q] =
            [0, 1].map(|nth| due[nth].filter(|_| self.runs[nth].is_some_and(|run| run.is_missed)));
        due_p.or(due_q).map(|_| Miss { measured, due_p, due_q })
    }

    pub fn delivery(&self) -> Delivery {
        match self.runs.iter().flatten().map(|run| run.is_missed).max() {
            Some(true) => Delivery::Missed,
            Some(false) => Delivery::Settling,
            None => Delivery::Verified,
        }
    }

    /// When the next reading is needed, if the device is settling.
    pub fn reading_due(&self, now: Instant) -> Option<Instant> {
        let open = self.runs.iter().flatten().filter(|run| !run.is_missed);
        open.map(|run| run.due.min(now + SETTLING / (READINGS - 1)).max(now + Duration::from_secs(1))).min()
    }
}

fn real_band(device: &Device, Told { values, proved_mw }: Told, at: Measured) -> [f64; 2] {
    let rating = device.s_max_mva;
    if device.kind != DeviceKind::Solar {
        return within_circle([values.p; 2], device, at.power().q);
    }
    let counted_on = proved_mw.min(values.p);
    let is_dead = counted_on > SUNNY_SHARE * rating && at.p < DARK_SHARE * rating;
    [if is_dead { counted_on } else { f64::MIN }, values.p]
}

/// A curve's band reaches from the proved point to the curve, since the device follows the voltage with a lag.
fn reactive_band(device: &Device, values: Values, at: Measured) -> [f64; 2] {
    let Some(curve) = values.curve.filter(|_| device.q_per_p.is_none()) else {
        return [device.q_per_p.unwrap_or(0.0) * at.p; 2];
    };
    let [low, high] = at.v_pu.map_or([f64::MIN, f64::MAX], |v_pu| [v_pu - ACCURACY_PU, v_pu + ACCURACY_PU]);
    let (least, most) = device.q_range(0.0);
    let proved = curve.0[1].q;
    let [one, other] = [low, high].map(|v_pu| curve.at(v_pu).clamp(least, most));
    within_circle([one.min(other).min(proved), one.max(other).max(proved)], device, at.p)
}

/// A curve or a lifted cap can ask for more than the circle holds. Then either power may give way to the `other`.
fn within_circle([least, most]: [f64; 2], device: &Device, other: f64) -> [f64; 2] {
    let room = (device.s_max_mva.powi(2) - other.powi(2)).max(0.0).sqrt();
    if device.has_curve() { [least.min(room), most.max(-room)] } else { [least, most] }
}
