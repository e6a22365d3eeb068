//! Whether a device is measured to do as it is told.
//!
//! Each reading is held against a band of real power and one of reactive power. A device has *missed* its setpoint once
//! it has spent [`SETTLING`] outside a band, without closing in. That is long enough for a device to wake, and a ramp
//! gets [`LONGEST_SETTLING`].
//!
//! That time is forgotten when the device first arrives. Later it only leaks away while the device is right, so one
//! that keeps straying misses too, however short each stray is.
//!
//! Too little solar power may be a cloud, so it counts only if next to nothing comes of a good share of the rating.

use crate::Values;
use feederwide_model::{
    ACCURACY_SHARE, CURVE_RESPONSE_S, Device, DeviceKind, Instant, KW_PER_MW, Power, Terminals,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use strum::{IntoStaticStr, VariantArray};

/// How far IEEE 1547 lets a measured voltage be off.
const ACCURACY_PU: f64 = 0.01;

/// A device may take this long to reach a setpoint.
pub const SETTLING: Duration = Duration::from_secs(20);
const LONGEST_SETTLING: Duration = Duration::from_secs(60);

/// Being right for this many seconds makes up for being wrong for one.
const AMENDS: u32 = 9;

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
    /// What it has been shed to. That moves, so anything between it and the setpoint is right.
    pub shed_mw: Option<f64>,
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
    /// Whether it has been right in between, so that being right again does not show it to be mended.
    pub is_erratic: bool,
}

impl std::fmt::Display for Miss {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let words = |(measured, due, unit): (f64, Option<f64>, &str)| {
            Some(format!("{:.1} {unit} in place of {:.1}", measured * KW_PER_MW, due? * KW_PER_MW))
        };
        let both = [(self.measured.p, self.due_p, "kW"), (self.measured.q, self.due_q, "kvar")];
        write!(
            formatter,
            "it is {}measured at {}",
            if self.is_erratic { "again and again " } else { "" },
            Vec::from_iter(both.into_iter().filter_map(words)).join(", and ")
        )
    }
}

/// The readings under one setpoint.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Judge {
    /// Of real and of reactive power.
    runs: [Option<Run>; 2],
    /// Whether each has been within its band, or has crossed it.
    has_arrived: [bool; 2],
    last_miss: Option<Miss>,
    voltages: Voltages,
}

/// The lowest and the highest voltage of each of the last few spans of time, by its number. A device on a curve may still be
/// on its way back from any of them.
#[derive(Clone, Copy, Debug, Default)]
struct Voltages([Option<(u64, [f64; 2])>; 4]);

impl Voltages {
    /// Takes a reading, and returns the extremes of at least one and a half response times. A step is 97% done by then.
    fn note(&mut self, v_pu: f64, now: Instant) -> [f64; 2] {
        let (span, count) =
            (((now - Instant::default()).as_secs_f64() * 2.0 / CURVE_RESPONSE_S) as u64, self.0.len() as u64);
        let widen =
            |[low, high]: [f64; 2], (_, other): (u64, [f64; 2])| [low.min(other[0]), high.max(other[1])];
        let slot = &mut self.0[(span % count) as usize];
        *slot = Some((span, slot.filter(|&(its, _)| its == span).into_iter().fold([v_pu; 2], widen)));
        self.0.into_iter().flatten().filter(|&(its, _)| its + count > span).fold([v_pu; 2], widen)
    }
}

/// What one reading shows of one power.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Finding {
    Unmeasured,
    Right,
    /// It is beyond its band by this much.
    Wrong(f64),
}

/// The wrong readings that have not been made up for. Each reading counts until the next.
#[derive(Clone, Copy, Debug, Default)]
struct Run {
    readings: u32,
    /// How far beyond the band it was when it last closed in.
    excess: f64,
    /// For how long it has been wrong since then, and in all.
    stalled: Duration,
    total: Duration,
    read_at: Instant,
    was_wrong: bool,
    /// Whether a wrong reading has followed one that was not.
    is_erratic: bool,
    is_missed: bool,
}

impl Run {
    const READING_INTERVAL: Duration = Duration::from_secs(SETTLING.as_secs() / (READINGS as u64 - 1));

    fn begin(excess: f64, now: Instant) -> Self {
        Self { readings: 1, excess, read_at: now, was_wrong: true, ..Self::default() }
    }

    /// Nothing once it has been made up for.
    fn after(mut self, finding: Finding, rating_mva: f64, now: Instant) -> Option<Self> {
        let (passed, is_wrong) = (now - self.read_at, matches!(finding, Finding::Wrong(_)));
        for time in [&mut self.stalled, &mut self.total] {
            *time = match (self.was_wrong, is_wrong) {
                (true, true) => *time + passed,
                (true, false) => (*time + passed.min(Self::READING_INTERVAL)).min(SETTLING),
                (false, _) => time.saturating_sub(passed / AMENDS),
            };
        }
        if let Finding::Wrong(excess) = finding {
            if excess.abs() < self.excess.abs() - PROGRESS_SHARE * rating_mva {
                (self.excess, self.stalled) = (excess, Duration::ZERO);
            }
            self.readings = self.readings.saturating_add(1);
            self.is_erratic |= !self.was_wrong;
            self.is_missed |= self.readings >= READINGS && self.time_left().is_zero();
        } else {
            self.is_missed &= self.is_erratic;
        }
        (self.read_at, self.was_wrong) = (now, is_wrong);
        (is_wrong || !self.total.is_zero()).then_some(self)
    }

    fn time_left(&self) -> Duration {
        SETTLING.saturating_sub(self.stalled).min(LONGEST_SETTLING.saturating_sub(self.total))
    }
}

impl Judge {
    /// Takes a reading, unless there is no setpoint. Returns the miss for as long as there is one.
    pub fn see(
        &mut self,
        device: &Device,
        told: Option<Told>,
        at: Option<Measured>,
        now: Instant,
    ) -> Option<Miss> {
        let Some(told) = told else {
            *self = Self::default();
            return None;
        };
        let lately_pu = at.and_then(|at| at.v_pu).map(|v_pu| self.voltages.note(v_pu, now));
        let findings = findings(device, told, at, lately_pu);
        for ((run, has_arrived), finding) in self.runs.iter_mut().zip(&mut self.has_arrived).zip(findings) {
            let arrives = match finding {
                Finding::Wrong(excess) => run.is_some_and(|run| run.excess * excess < 0.0),
                _ => finding == Finding::Right,
            };
            if arrives && !*has_arrived {
                (*run, *has_arrived) = (None, true);
            }
            *run = match (*run, finding) {
                (Some(run), _) => run.after(finding, device.s_max_mva, now),
                (None, Finding::Wrong(excess)) => Some(Run::begin(excess, now)),
                (None, _) => None,
            };
        }
        let missed = self.runs.map(|run| run.filter(|run| run.is_missed));
        let shown = at.map(Measured::power).and_then(|measured| {
            let due = |nth: usize, value: f64| match findings[nth] {
                Finding::Wrong(excess) => missed[nth].map(|_| value - excess),
                _ => None,
            };
            let (due_p, due_q) = (due(0, measured.p), due(1, measured.q));
            let is_erratic = missed.iter().flatten().any(|run| run.is_erratic);
            due_p.or(due_q).map(|_| Miss { measured, due_p, due_q, is_erratic })
        });
        self.last_miss = shown.or(self.last_miss).filter(|_| self.delivery() == Delivery::Missed);
        self.last_miss
    }

    pub fn delivery(&self) -> Delivery {
        let open = self.runs.iter().flatten().filter(|run| run.was_wrong || run.is_missed);
        match open.map(|run| run.is_missed).max() {
            Some(true) => Delivery::Missed,
            Some(false) => Delivery::Settling,
            None => Delivery::Verified,
        }
    }

    /// When the next reading is needed, if the device is settling.
    pub fn reading_due(&self, now: Instant) -> Option<Instant> {
        let open = self.runs.iter().flatten().filter(|run| run.was_wrong && !run.is_missed);
        open.map(|run| now + run.time_left().clamp(Duration::from_secs(1), Run::READING_INTERVAL)).min()
    }
}

/// Of real and of reactive power.
fn findings(device: &Device, told: Told, at: Option<Measured>, lately_pu: Option<[f64; 2]>) -> [Finding; 2] {
    let Some(at) = at else { return [Finding::Unmeasured; 2] };
    let find = |value: f64, [least, most]: [f64; 2]| match value - value.clamp(least, most) {
        excess if excess.abs() > ACCURACY_SHARE * device.s_max_mva => Finding::Wrong(excess),
        _ => Finding::Right,
    };
    let reactive =
        at.q.map_or(Finding::Unmeasured, |q| find(q, reactive_band(device, told.values, at, lately_pu)));
    [find(at.p, real_band(device, told, at)), reactive]
}

fn real_band(device: &Device, Told { values, proved_mw, shed_mw }: Told, at: Measured) -> [f64; 2] {
    let (rating, shed_mw) = (device.s_max_mva, shed_mw.unwrap_or(values.p));
    if device.kind != DeviceKind::Solar {
        return within_circle([values.p, shed_mw], device, at.power().q);
    }
    let counted_on = proved_mw.min(shed_mw);
    let is_dead = counted_on > SUNNY_SHARE * rating && at.p < DARK_SHARE * rating;
    [if is_dead { counted_on } else { f64::MIN }, values.p]
}

/// A curve's band reaches from the proved point to the curve at its recent voltages, since the device follows those with a lag.
fn reactive_band(device: &Device, values: Values, at: Measured, lately_pu: Option<[f64; 2]>) -> [f64; 2] {
    let Some(curve) = values.curve.filter(|_| device.q_per_p.is_none()) else {
        return [device.q_per_p.unwrap_or(0.0) * at.p; 2];
    };
    let [low, high] =
        lately_pu.map_or([f64::MIN, f64::MAX], |[low, high]| [low - ACCURACY_PU, high + ACCURACY_PU]);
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
