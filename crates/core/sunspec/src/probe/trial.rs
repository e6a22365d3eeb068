//! The part of a probe that writes: a setpoint, its timer, and the way back.

use super::{Dial, Findings, UNRATED_MVA, Verdict, Visit, kilo};
use crate::Fault;
use crate::connection::Snapshot;
use crate::control::DISABLED;
use feederwide_model::{ACCURACY_SHARE, Device, DeviceKind, DeviceTiming, Levels, Power};
use feederwide_supervisor::{Change, Claim, Reading, Request};
use std::time::Duration;
use sunspec::models::model124::StorCtlMod;

/// The share of its rating that a device is asked for.
const STEP_SHARE: f64 = 0.2;

/// It is read once a second, for as long as a node would wait.
const RESPONSE_S: u32 = 20;

/// A connection should be closed once it has been idle for this long.
const IDLE_TIME: Duration = Duration::from_secs(6);

pub(super) async fn run(
    dial: &mut dyn Dial,
    device: Device,
    timer: Duration,
    findings: &mut Findings,
) -> Result<(), Fault> {
    let mut visit = Visit::begin(dial, device).await?;
    let (before, controls) = (visit.reading.clone(), &visit.opened.controls);
    if before.contents.is_in_force && (before.contents.is_whole || before.contents.lasts.is_some()) {
        findings.add(
            "test",
            Verdict::Stop,
            "it is under a setpoint. Stop what drives it, and release it first",
        );
        return Ok(());
    }
    if device.s_max_mva == UNRATED_MVA {
        findings.add("test", Verdict::Stop, "it publishes no rating, so no setpoint is known to be safe");
        return Ok(());
    }
    // A limit that the device is measured to exceed holds nothing back.
    let limit_mw = before.contents.values.p;
    let is_limited = visit.opened.connection.read(controls.real.enable).await? != DISABLED
        && (0.0..controls.real.levels.most - controls.real.levels.step / 2.0).contains(&limit_mw)
        && before.terminals.is_none_or(|at| at.power.p <= limit_mw + ACCURACY_SHARE * device.s_max_mva);
    let mut limits_charging = false;
    if let Some(rate) = controls.real.opposite {
        let (unit, levels) = (&mut visit.opened.connection, controls.real.levels);
        limits_charging = unit.read(controls.real.enable).await? & i32::from(StorCtlMod::Charge.bits()) != 0
            && f64::from(unit.read(rate).await?) < levels.most / levels.step - 0.5;
    }
    if is_limited || limits_charging || !controls.leftovers.is_empty() {
        findings.add("test", Verdict::Stop, "it keeps a limit or a fallback curve, which the test would lift. Switch that off first, if that is safe");
        return Ok(());
    }
    let found = visit.opened.connection.snapshot(&controls.written()).await?;
    dial.wait(IDLE_TIME).await?;
    visit.opened.connection.forget();
    let is_closed = visit.ask(Request::Read).await.is_err();
    findings.add_or_note(
        "connections",
        is_closed.then_some("it closes idle ones"),
        "it keeps idle ones open, so a paused virtual machine could make a late write",
    );
    drop(visit);

    if let Err(fault) = exercise(dial, device, &before, timer, findings).await {
        findings.add("test", Verdict::Stop, fault);
    }
    match restore(dial, device, &found).await {
        Ok(()) => findings.add("afterwards", Verdict::Ok, "every register is as it was found"),
        Err(fault) => {
            let values =
                Vec::from_iter(found.iter().map(|(register, value)| format!("{} = {value}", register.name)));
            findings.add(
                "afterwards",
                Verdict::Stop,
                format!("it is NOT as it was found: {fault}. It had {}", values.join(", ")),
            );
        }
    }
    Ok(())
}

async fn exercise(
    dial: &mut dyn Dial,
    device: Device,
    before: &Reading,
    timer: Duration,
    findings: &mut Findings,
) -> Result<(), Fault> {
    let told = setpoint(&device, before);
    let mut visit = Visit::begin(dial, device).await?;
    visit.write(Change::Claim(Claim(if device.has_timer() { 6 * RESPONSE_S } else { 0 }))).await?;
    visit.write(Change::Park(told)).await?;
    drop(visit);
    watch_response(dial, device, before, told, findings).await?;
    if device.has_timer() { let_run_out(dial, device, timer, findings).await } else { Ok(()) }
}

/// It absorbs reactive power. An inverter halves its real power, and a battery goes the way that it has more room for.
fn setpoint(device: &Device, Reading { resolution, terminals, soc, .. }: &Reading) -> Power {
    let (step, able) = (STEP_SHARE * device.s_max_mva, resolution.capability);
    let p = match device.kind {
        DeviceKind::Solar => terminals.map_or(device.s_max_mva, |at| at.power.p.max(0.0)) / 2.0,
        DeviceKind::Battery if *soc > Some(0.5) => step,
        _ => -step,
    };
    let on_a_step = |wanted: f64, levels: Option<Levels>| {
        levels.map_or(0.0, |Levels { step, least, most }| (wanted.clamp(least, most) / step).round() * step)
    };
    let p = on_a_step(p.min(able.p_max).max(able.p_min), resolution.p);
    let most_absorbed = resolution.cone.map_or(step, |cone| step.min(cone.absorbing * p.abs()));
    Power { p, q: on_a_step(able.q_min.max(-most_absorbed), resolution.q) }
}

/// Real and reactive power.
fn measured(reading: &Reading) -> [Option<f64>; 2] {
    let power = reading.terminals.map(|at| at.power);
    [power.map(|power| power.p), power.filter(|_| !reading.lacks_q_meter).map(|power| power.q)]
}

async fn watch_response(
    dial: &mut dyn Dial,
    device: Device,
    before: &Reading,
    told: Power,
    findings: &mut Findings,
) -> Result<(), Fault> {
    let parts = [("real response", "kW", told.p), ("reactive response", "kvar", told.q)];
    let parts = &parts[..if device.q_per_p.is_some() { 1 } else { 2 }];
    let misses = |given: f64, told: f64| (given - told).abs() > ACCURACY_SHARE * device.s_max_mva;
    let (first, mut last, mut waited_s) = (measured(before), measured(before), 0);
    for second in 1..=RESPONSE_S {
        dial.wait(Duration::from_secs(1)).await?;
        (last, waited_s) = (measured(&Visit::begin(dial, device).await?.reading), second);
        if !parts.iter().zip(last).any(|(&(.., told), given)| given.is_some_and(|given| misses(given, told)))
        {
            break;
        }
    }
    for (&(topic, unit, told), (first, last)) in parts.iter().zip(first.into_iter().zip(last)) {
        let (verdict, outcome) = match first.zip(last) {
            None => (Verdict::Note, "does not measure that".to_owned()),
            Some((_, last)) if misses(last, told) => {
                let sign = if misses(-last, told) { "" } else { ", which is the opposite sign" };
                (Verdict::Stop, format!("gave {} {unit}{sign}", kilo(last)))
            }
            Some((first, _)) if !misses(first, told) => {
                (Verdict::Note, "gave about that before. Test it again at another output".to_owned())
            }
            Some((_, last)) => (Verdict::Ok, format!("gave {} {unit} within {waited_s} s", kilo(last))),
        };
        findings.add(topic, verdict, format!("it was told {} {unit}, and {outcome}", kilo(told)));
    }
    Ok(())
}

/// Nothing is sent meanwhile, as after the death of a node. A make may restart its timer at any request.
async fn let_run_out(
    dial: &mut dyn Dial,
    device: Device,
    timer: Duration,
    findings: &mut Findings,
) -> Result<(), Fault> {
    let (mut visit, timer_s) = (Visit::begin(dial, device).await?, timer.as_secs() as u32);
    if !visit.reading.contents.is_whole {
        findings.add("timer", Verdict::Stop, "it has dropped its setpoint before the timer was due");
        return Ok(());
    }
    // A shorter timer may be counted from the last renewal.
    for change in [Change::Renew, Change::Claim(Claim(timer_s)), Change::Renew] {
        visit.write(change).await?;
    }
    drop(visit);
    dial.wait(DeviceTiming { revert: timer, ..DeviceTiming::NONE }.longest_hold()).await?;
    if Visit::begin(dial, device).await?.reading.contents.is_in_force {
        findings.add(
            "timer",
            Verdict::Stop,
            format!("it kept its setpoint past a timer of {timer_s} s, so it needs the `control` `untimed`"),
        );
    } else {
        findings.add("timer", Verdict::Ok, format!("it dropped its setpoint within a timer of {timer_s} s"));
    }
    Ok(())
}

async fn restore(dial: &mut dyn Dial, device: Device, found: &Snapshot) -> Result<(), Fault> {
    let mut visit = Visit::begin(dial, device).await?;
    visit.write(Change::Release).await?;
    visit.unit.restore(&mut visit.opened, found).await
}
