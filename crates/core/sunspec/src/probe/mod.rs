//! What one device can do, and what would stop a node from driving it. The driver itself finds that out.

mod trial;

use crate::connection::{Connection, MOST_WORDS};
use crate::control::Control;
use crate::functions::rates_124;
use crate::models::Models;
use crate::{Fault, Line, Opened, Pending, Permission, Target, Unit};
use feederwide_model::{ControlMode, Curve, Device, DeviceId, DeviceKind, Instant, KW_PER_MW};
use feederwide_supervisor::{Change, Reading, Request, SLOWEST_READING, Service, Writes};
use serde::Serialize;
use std::time::Duration;
use sunspec::models::model124::Model124;

/// The way to the device that is probed.
pub trait Dial {
    /// Opens a connection.
    fn connect(&mut self) -> Pending<'_, Result<Box<dyn Line>, Fault>>;

    /// Waits for this long. Fails with [`Fault::Interrupted`] if the user has asked to stop.
    fn wait(&mut self, length: Duration) -> Pending<'_, Result<(), Fault>>;
}

/// One thing that a probe has found.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// What it is about.
    pub topic: &'static str,
    /// What follows from it.
    pub verdict: Verdict,
    /// For the operator.
    pub finding: String,
}

/// What follows from a [`Finding`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Verdict {
    /// Nothing.
    Ok,
    /// It can be driven, but with a setting or with less.
    Note,
    /// It cannot be driven as it is.
    Stop,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn add(&mut self, topic: &'static str, verdict: Verdict, finding: impl ToString) {
        self.0.push(Finding { topic, verdict, finding: finding.to_string() });
    }

    /// Adds what it has, or a note of what it lacks.
    fn add_or_note(&mut self, topic: &'static str, has: Option<impl ToString>, lack: &str) {
        match has {
            Some(has) => self.add(topic, Verdict::Ok, has),
            None => self.add(topic, Verdict::Note, lack),
        }
    }
}

/// A connection to the device, and the last reading over it.
struct Visit {
    unit: Unit,
    opened: Opened,
    reading: Reading,
}

impl Visit {
    async fn begin(dial: &mut dyn Dial, device: Device) -> Result<Self, Fault> {
        let line = dial.connect().await?;
        let began = line.now();
        let unit = Unit::new(Target { device, fallback_curve: Curve::flat(0.0) }, began);
        let opened = unit.discover(line, None).await?;
        let mut visit = Self { unit, opened, reading: Reading::default() };
        visit.ask(Request::Read).await?;
        visit.reading.reading_time = visit.opened.connection.line.now().instant - began.instant;
        Ok(visit)
    }

    async fn write(&mut self, change: Change) -> Result<(), Fault> {
        self.ask(Request::Write { change, holder: self.reading.contents.holder, until: Instant::NEVER }).await
    }

    async fn ask(&mut self, request: Request) -> Result<(), Fault> {
        let (permission, writes) = (Permission::default(), &mut Writes::None);
        self.reading =
            self.unit.carry_out(&mut self.opened, request, &permission, Instant::default(), writes).await?;
        Ok(())
    }
}

/// Reads a device of this `kind`, or of the one that it seems to be. Given a `test_timer`, it also gives it a setpoint,
/// lets that run out under a timer of that length, and puts back every register that it has written.
pub async fn probe(
    dial: &mut dyn Dial,
    kind: Option<DeviceKind>,
    test_timer: Option<Duration>,
) -> Vec<Finding> {
    let mut findings = Findings::default();
    let outcome = match (survey(dial, kind, &mut findings).await, test_timer) {
        (Ok(device), Some(timer)) => trial::run(dial, device, timer, &mut findings).await,
        (surveyed, _) => surveyed.map(drop),
    };
    if let Err(fault) = outcome {
        findings.add("device", Verdict::Stop, fault);
    }
    findings.0
}

/// The rating of a device that publishes none.
const UNRATED_MVA: f64 = *Device::RATINGS_MVA.end();

/// Returns the device as a case should have it.
async fn survey(
    dial: &mut dyn Dial,
    kind: Option<DeviceKind>,
    findings: &mut Findings,
) -> Result<Device, Fault> {
    let seeming = identify(dial, findings).await?;
    let (mut device, visit) =
        find_settings(dial, Device::new(DeviceId(0), kind.unwrap_or(seeming), UNRATED_MVA)).await?;
    let able = visit.reading.resolution.capability;
    device.s_max_mva = [able.s_max, able.p_max]
        .into_iter()
        .find(|size| (f64::MIN_POSITIVE..UNRATED_MVA).contains(size))
        .unwrap_or(UNRATED_MVA);
    describe_case(&device, findings);
    describe_controls(&visit, &device, findings);
    describe_state(&visit.reading, findings);
    drop(visit);

    let capped = Visit::begin(dial, Device { fallback_mw: Some(0.0), ..device }).await?.reading;
    findings.add_or_note(
        "fallback",
        capped.fallback_problem.is_none().then_some("it can keep a `fallback_kw`"),
        "it cannot keep a `fallback_kw`",
    );
    let curved = Device { control: ControlMode::Curve, ..device };
    let has_curves = device.has_timer() && !Visit::begin(dial, curved).await?.reading.resolution.lacks_curves;
    findings.add_or_note(
        "curve",
        has_curves.then_some("it can follow a session's curve"),
        "it cannot follow a session's curve",
    );
    Ok(device)
}

/// Returns what it seems to be.
async fn identify(dial: &mut dyn Dial, findings: &mut Findings) -> Result<DeviceKind, Fault> {
    let unit = &mut Connection::new(dial.connect().await?, MOST_WORDS);
    let models = Models::list(unit).await?;
    findings.add_or_note("make", models.make(unit).await, "it does not say");
    findings.add("models", Verdict::Ok, Vec::from_iter(models.ids().map(|id| id.to_string())).join(", "));
    let rates =
        models.read::<Model124>(unit).await.ok().flatten().and_then(|model| rates_124(&model, models.at()));
    Ok(if rates.is_some() || models.count(&[713, 802]) > 0 { DeviceKind::Battery } else { DeviceKind::Solar })
}

/// The settings that let a node do the most with it.
async fn find_settings(dial: &mut dyn Dial, mut device: Device) -> Result<(Device, Visit), Fault> {
    loop {
        match Visit::begin(dial, device).await {
            Err(Fault::NoTimer(_)) if device.has_timer() => device.control = ControlMode::Untimed,
            Err(Fault::Lacks(_)) if device.q_per_p.is_none() => device.q_per_p = Some(0.0),
            outcome => return Ok((device, outcome?)),
        }
    }
}

/// In kW, kvar or kVA, without the digits that only rounding has made.
fn kilo(mega: f64) -> f32 {
    (mega * KW_PER_MW) as f32 + 0.0
}

fn describe_case(device: &Device, findings: &mut Findings) {
    let kind: &str = device.kind.into();
    let rating =
        (device.s_max_mva < UNRATED_MVA).then(|| format!(", `s_max_kva` {}", kilo(device.s_max_mva)));
    findings.add("case", Verdict::Ok, format!("`kind` {kind}{}", rating.unwrap_or_default()));
    if !device.has_timer() {
        findings.add("case", Verdict::Note, "it lacks a revert timer, so it needs the `control` `untimed`");
    }
    if device.q_per_p.is_some() {
        findings.add("case", Verdict::Note, "it takes no reactive setpoint, so it needs a `q_per_p`");
    }
}

fn describe_controls(
    Visit { opened: Opened { controls, .. }, reading, .. }: &Visit,
    device: &Device,
    findings: &mut Findings,
) {
    let describe = |control: &Control, unit| {
        let (name, step) = (control.value.name, kilo(control.levels.step));
        format!(
            "{name}, in steps of {step} {unit}, with {} revert timer",
            control.timer.map_or("no", |_| "a")
        )
    };
    findings.add("real power", Verdict::Ok, describe(&controls.real, "kW"));
    if let Some(reactive) = &controls.reactive {
        findings.add("reactive power", Verdict::Ok, describe(reactive, "kvar"));
    }
    let (able, size) = (reading.resolution.capability, device.s_max_mva);
    let p_min = if device.kind == DeviceKind::Solar { 0.0 } else { able.p_min };
    let [p_min, p_max, q_min, q_max] =
        [p_min, able.p_max, able.q_min, able.q_max].map(|limit| kilo(limit.clamp(-size, size)));
    let limits = (size < UNRATED_MVA).then(|| format!("{p_min} to {p_max} kW, and {q_min} to {q_max} kvar"));
    findings.add_or_note("limits", limits, "it publishes no rating");
    for (switch, _) in &controls.rivals.switches {
        findings.add(
            "modes",
            Verdict::Note,
            format!("{} is on, and a node would switch it off", switch.name),
        );
    }
    if reading.contents.is_in_force {
        findings.add("modes", Verdict::Note, "a setpoint or limit is on, and a node would take its place");
    }
    if let Some(conflict) = &reading.conflict {
        findings.add("modes", Verdict::Note, conflict);
    }
}

fn describe_state(reading: &Reading, findings: &mut Findings) {
    findings.add_or_note("serial", reading.serial.as_ref(), "it gives none, so nothing would show a swap");
    let measured = reading.terminals.map(|at| {
        let parts = [
            Some(format!("{} kW", kilo(at.power.p))),
            (!reading.lacks_q_meter).then(|| format!("{} kvar", kilo(at.power.q))),
            at.v_pu.map(|v_pu| format!("{v_pu:.3} pu")),
            reading.soc.map(|soc| format!("{:.0}% charged", 100.0 * soc)),
        ];
        Vec::from_iter(parts.into_iter().flatten()).join(", ")
    });
    findings.add_or_note("measures", measured, "no power, so nothing would show that it misses a setpoint");
    let (verdict, state) = match reading.service {
        Service::Running => (Verdict::Ok, "it is running"),
        Service::Asleep => (Verdict::Note, "it is asleep, and would be told no reactive power"),
        Service::Unclear => (Verdict::Note, "it may be disconnected, or give 0 for a state that it lacks"),
        Service::Out => (Verdict::Stop, "it has a fault, or is off or disconnected, and would be told 0"),
    };
    findings.add("state", verdict, state);
    let verdict = if reading.reading_time > SLOWEST_READING { Verdict::Stop } else { Verdict::Ok };
    let (took_s, most_s) = (reading.reading_time.as_secs_f64(), SLOWEST_READING.as_secs());
    findings.add(
        "speed",
        verdict,
        format!("a reading takes {took_s:.2} s, of {most_s} s for all at its address"),
    );
}
