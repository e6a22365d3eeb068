//! Finds a device's controls in its own list of models.
//!
//! | model | real power | reactive power |
//! | --- | --- | --- |
//! | 704 | `WSet`, or else `WMaxLimPct` or `WSetPct` | for a device with a curve, model 705; or else `VarSet` or `VarSetPct` |
//! | 123 and 124 | `WMaxLimPct` for a solar inverter, and `OutWRte` with `InWRte` for any other | `VArWMaxPct` or `VArMaxPct` |
//!
//! A limit stands for a setpoint only on a solar inverter. A function without a revert timer is used only in a device
//! whose case says so. A fallback cap is kept by `WMaxLimPct`, which can revert to a value only in model 704.

use crate::bridge::Spares;
use crate::connection::{Connection, Register, Snapshot};
use crate::control::{Control, DISABLED, ENABLED, WATTS_PER_MEGAWATT};
use crate::controls::{CapProblem, Controls, FREE_RAMP, RELEASED_RAMP};
use crate::functions::{
    limit_123, limit_704, rates_124, vars_123, vars_704, w_max_121, watts_704, watts_pct_704,
};
use crate::models::Models;
use crate::older::{OlderLimit, OlderRatings};
use crate::pinning::{ANY_CLAIM, Pinning};
use crate::ratings::{self, PowerLimit};
use crate::rivals::Rivals;
use crate::volt_var::VoltVar;
use crate::{Fault, Target};
use feederwide_model::{ControlMode, Curve, Device, DeviceKind, KW_PER_MW, tolerance};
use feederwide_supervisor::Cap;
use sunspec::models::{model121::Model121, model123::Model123, model124::Model124};
use sunspec::models::{model702::Model702, model704::Model704, model705::Model705};
use sunspec::{EnumValue, ModelAddr};

pub(crate) async fn discover(
    unit: &mut Connection,
    models: &Models,
    target: &Target,
) -> Result<Controls, Fault> {
    let controls = match models.read::<Model704>(unit).await? {
        Some(model) => controls_704(unit, models, &model, target).await?,
        None => older_controls(unit, models, &target.device).await?,
    };
    Ok(Controls { rivals: Rivals::find(unit, models, &target.device, &controls).await?, ..controls })
}

/// The first of these functions that `device` may be driven by.
fn choose(
    device: &Device,
    functions: impl IntoIterator<Item = Option<Control>>,
    lacking: &'static str,
) -> Result<Control, Fault> {
    let mut fault = Fault::Lacks(lacking);
    for function in functions.into_iter().flatten() {
        if function.suits(device) {
            return Ok(function);
        }
        fault = Fault::NoTimer(function.value.name);
    }
    Err(fault)
}

/// Whether a device with a fixed power factor may still hold reactive power from this driver, under a timer of this length.
fn had_free_q(device: &Device, timer_s: Option<u32>) -> bool {
    device.q_per_p.is_some() && (timer_s > Some(0) || !device.has_timer())
}

async fn controls_704(
    unit: &mut Connection,
    models: &Models,
    model: &Model704,
    Target { device, fallback_curve, .. }: &Target,
) -> Result<Controls, Fault> {
    let at = models.at::<Model704>();
    let ratings = models.read::<Model702>(unit).await?;
    models.fetch::<Model121>(unit).await?;
    models.fetch::<Model123>(unit).await?;
    let older = OlderRatings::read(unit, models, device).await?;
    let newer = ratings.as_ref().map(|model| ratings::of_702(model, device)).unwrap_or_default();
    let [charge_mva, discharge_mva] = ratings.as_ref().map_or([f64::MAX; 2], ratings::rates_mva);
    let (capability, half_circle) = ratings::narrower(newer, older.capability)
        .with_rates(device, [charge_mva.min(older.charge_mva), discharge_mva]);
    let w_max = ratings.as_ref().and_then(ratings::w_max);
    // Nothing but its case may tell what a limit in per cent is a share of.
    let rating_w = device.s_max_mva * WATTS_PER_MEGAWATT;
    let full_w = w_max.or(older.w_max).unwrap_or(rating_w);
    let nameplate_w = ratings.as_ref().and_then(ratings::nameplate_w).unwrap_or(rating_w);
    let curves = if device.has_curve() { models.read::<Model705>(unit).await? } else { None };
    let volt_var = curves.zip(ratings.as_ref()).and_then(|(curves, ratings)| {
        VoltVar::new(curves, models.at::<Model705>(), ratings::va_max(ratings)?, *fallback_curve)
            .map(|curves| curves.within_limits_of(device))
    });
    let ramp = model.w_rmp.map(|_| Register::of("WRmp", at, Model704::W_RMP));
    let has_own_ramp = device.control == ControlMode::Curve;
    let may_borrow_ramp = !has_own_ramp && device.kind != DeviceKind::Solar;

    let limit = || limit_704(model, at, w_max?);
    let solar_limit = limit().filter(|_| device.kind == DeviceKind::Solar);
    let functions =
        [watts_704(model, at), solar_limit, w_max.and_then(|w_max| watts_pct_704(model, at, w_max))];
    let mut real = choose(device, functions, "a real-power control in model 704")?;
    real.is_ceiling = device.kind == DeviceKind::Solar && !real.is_limit();
    let is_real_limit = limit().is_some_and(|limit| limit.enable == real.enable);
    let mut separate = limit().filter(|_| !is_real_limit);
    let capping = if is_real_limit { Some(&mut real) } else { separate.as_mut() };
    let growth = (nameplate_w / full_w).max(1.0);
    let cap_problem = add_cap(capping, device, growth).err();
    let separate_cap = separate.filter(|limit| limit.cap.is_some());
    let is_limit_idle = !is_real_limit && separate_cap.is_none();

    let vars = || vars_704(model, at, ratings.as_ref());
    let reactive = || choose(device, [vars()], "VarSet and VarSetPct in model 704, and so needs a `q_per_p`");
    let is_fixed = device.q_per_p.is_none() && !device.has_curve();
    let idle_curves = if is_fixed { models.read_if_sound::<Model705>(unit).await? } else { None };
    let mut leftovers =
        if volt_var.is_none() { former_curve(unit, models, model).await? } else { Vec::new() };
    let is_limit_off = model.w_max_lim_pct_ena.is_some_and(|switch| i32::from(switch.to_repr()) == DISABLED);
    let may_borrow_limit = is_limit_idle && (is_limit_off || !former_cap(model, at).is_empty());
    let spares = Spares {
        limit: limit().filter(|_| may_borrow_limit).and_then(Spares::lifted),
        curves: idle_curves
            .filter(|curves| i32::from(curves.ena.to_repr()) == DISABLED || !leftovers.is_empty())
            .zip(ratings.as_ref().and_then(ratings::va_max))
            .and_then(|(curves, va_max)| VoltVar::new(curves, models.at(), va_max, Curve::flat(0.0))),
        installed: None,
        is_settled: true,
        ramp: None,
        rating_mw: device.most_p(),
        are_borrowed: false,
    };
    if is_limit_idle {
        leftovers.extend(former_cap(model, at));
    }
    Ok(Controls {
        is_solar: device.kind == DeviceKind::Solar,
        real,
        reactive: (device.q_per_p.is_none() && volt_var.is_none()).then(reactive).transpose()?,
        displaced: vars()
            .filter(|_| volt_var.is_some() || had_free_q(device, model.var_set_rvrt_tms))
            .filter(|vars| vars.suits(device)),
        volt_var,
        ramp: ramp.filter(|_| has_own_ramp),
        idle_ramp: ramp.filter(|_| may_borrow_ramp),
        plain_limit: limit().filter(|limit| {
            let can_revert = limit.timer.and(limit.reversion).is_some();
            device.kind == DeviceKind::Solar && device.has_timer() && is_limit_idle && !can_revert
        }),
        standing_cap: None,
        due_receipt: None,
        separate_cap,
        order: Cap::default(),
        ceiling_mw: None,
        lifted_mw: f64::MAX,
        cap_problem,
        spares: Spares { are_borrowed: !leftovers.is_empty(), ..spares },
        leftovers,
        spent_receipts: Vec::new(),
        restored_switch: None,
        owners_limit: None,
        rivals: Rivals::default(),
        capability,
        cone: older.cone,
        half_circle,
        growth,
        lasting_mw: ratings::lasting_mw(device, capability, ratings.as_ref()),
        power_limit: PowerLimit::of(model, at, full_w).filter(|_| device.has_timer() || is_limit_idle),
        is_limit_foreign: is_limit_idle && former_cap(model, at).is_empty(),
        older_limit: Some(OlderLimit::of(
            models,
            older.w_max.or(w_max).unwrap_or(rating_w) / WATTS_PER_MEGAWATT,
        )),
    })
}

async fn older_controls(unit: &mut Connection, models: &Models, device: &Device) -> Result<Controls, Fault> {
    let (model, settings) = (models.read::<Model123>(unit).await?, models.read::<Model121>(unit).await?);
    let (at, is_solar) = (models.at::<Model123>(), device.kind == DeviceKind::Solar);
    let older = OlderRatings::read(unit, models, device).await?;
    let w_max = settings.as_ref().and_then(|settings| w_max_121(settings, older.w_rated));
    let mut real = if is_solar {
        let model = model.as_ref().ok_or(Fault::Lacks("both model 704 and model 123"))?;
        settings.as_ref().ok_or(Fault::Lacks("model 121"))?;
        let limit = limit_123(model, at, w_max);
        choose(device, [limit], "WMax in model 121, or a scale for WMaxLimPct in model 123")?
    } else {
        let rates = models.read::<Model124>(unit).await?.and_then(|storage| rates_124(&storage, models.at()));
        choose(device, [rates], "model 704, and the rates of model 124. All but solar inverters need either")?
    };
    let vars = || vars_123(model.as_ref()?, at, settings.as_ref()?, w_max);
    let reactive = || choose(device, [vars()], "VArPct in model 123 or its rating, and so needs a `q_per_p`");
    let vars_timer_s = model.as_ref().and_then(|model| model.v_ar_pct_rvrt_tms).map(u32::from);
    let keeper = vars_timer_s.map(|_| Register::of("VArPct_RvrtTms", at, Model123::V_AR_PCT_RVRT_TMS));
    // Beside a fixed power factor, a reactive power that is on with no timer is an installer's.
    let is_borrowed = device.q_per_p.is_some();
    let is_on = model.as_ref().is_some_and(|model| i32::from(model.v_ar_pct_ena.to_repr()) != DISABLED);
    let keeper = keeper.filter(|_| device.has_timer() && !(is_borrowed && is_on && vars_timer_s == Some(0)));
    real.pinning = keeper.map(|keeper| Pinning { keeper, is_borrowed, claims: ANY_CLAIM, counts: None });
    let nameplate_w = older.w_rated.unwrap_or(device.s_max_mva * WATTS_PER_MEGAWATT);
    let growth = older.w_max.map_or(1.0, |w_max| (nameplate_w / w_max).max(1.0));
    let cap_problem = add_cap(is_solar.then_some(&mut real), device, growth).err();
    let (capability, half_circle) = older.capability.with_rates(device, [older.charge_mva, f64::MAX]);
    let full_mw = older.w_max.unwrap_or(nameplate_w) / WATTS_PER_MEGAWATT;
    Ok(Controls {
        is_solar,
        real,
        reactive: device.q_per_p.is_none().then(reactive).transpose()?,
        volt_var: None,
        displaced: vars().filter(|_| had_free_q(device, vars_timer_s)),
        ramp: None,
        idle_ramp: None,
        plain_limit: None,
        standing_cap: None,
        due_receipt: None,
        separate_cap: None,
        order: Cap::default(),
        ceiling_mw: None,
        lifted_mw: f64::MAX,
        cap_problem,
        leftovers: Vec::new(),
        spares: Spares { rating_mw: device.most_p(), ..Spares::default() },
        spent_receipts: Vec::new(),
        restored_switch: None,
        owners_limit: None,
        rivals: Rivals::default(),
        capability,
        cone: older.cone,
        half_circle,
        growth,
        lasting_mw: ratings::lasting_mw(device, older.capability, None),
        power_limit: None,
        is_limit_foreign: false,
        older_limit: (!is_solar).then(|| OlderLimit::of(models, full_mw)),
    })
}

/// What undoes a cap that the case no longer has. Such a limit has a timer, and reverts to being on. The memo may know better.
fn former_cap(model: &Model704, at: ModelAddr<Model704>) -> Snapshot {
    let is_ours = model.w_max_lim_pct_ena_rvrt.is_some_and(|after| i32::from(after.to_repr()) == ENABLED)
        && model.w_max_lim_pct_rvrt_tms.is_some_and(|timer_s| timer_s > 0);
    let switches = [
        Register::of("WMaxLimPctEna", at, Model704::W_MAX_LIM_PCT_ENA),
        Register::of("WMaxLimPctEnaRvrt", at, Model704::W_MAX_LIM_PCT_ENA_RVRT),
    ];
    switches.into_iter().filter(|_| is_ours).map(|switch| (switch, DISABLED)).collect()
}

/// What undoes the limit that keeps the case's cap beside `WSet`, in a device without timers. Nothing but its value shows
/// whose it is: that is the cap, or the 100% to which a setpoint lifts it.
pub(crate) async fn untimed_cap(
    unit: &mut Connection,
    models: &Models,
    target: &Target,
) -> Result<Snapshot, Fault> {
    if target.device.has_timer() || target.device.fallback_mw.is_none() {
        return Ok(Vec::new());
    }
    let Some(limit) = discover(unit, models, target).await?.separate_cap else { return Ok(Vec::new()) };
    let counts = unit.read(limit.value).await?;
    let is_ours = limit.cap == Some(counts) || counts == limit.counts_within(f64::MAX);
    Ok(is_ours.then_some((limit.enable, DISABLED)).into_iter().collect())
}

/// Likewise a fallback curve, and the slow ramp that goes with it. A device without a curve does not depend on model 705.
async fn former_curve(unit: &mut Connection, models: &Models, model: &Model704) -> Result<Snapshot, Fault> {
    let Some(switch) = VoltVar::left_on(unit, models.at()).await? else { return Ok(Vec::new()) };
    // A bridge borrows the curve alone, so any other ramp is an installer's.
    let slow_ramp = model.w_rmp.filter(|&ramp| i32::from(ramp) == RELEASED_RAMP);
    let ramp = slow_ramp.map(|_| (Register::of("WRmp", models.at::<Model704>(), Model704::W_RMP), FREE_RAMP));
    Ok(ramp.into_iter().chain([(switch, DISABLED)]).collect())
}

/// Has `limit` keep any cap of the device. One that lies between two levels is rounded down, and is still a problem.
///
/// The cap is a share of `WMax`, which may grow by this factor. If that is below the cap, it is a share of the nameplate.
fn add_cap(limit: Option<&mut Control>, device: &Device, growth: f64) -> Result<(), CapProblem> {
    let Some(cap_mw) = device.fallback_mw else { return Ok(()) };
    let limit = limit.filter(|limit| limit.suits(device)).ok_or(CapProblem::Unsupported)?;
    let most = limit.counts_within(f64::MAX);
    let is_derated = limit.counts_within(cap_mw) == most;
    let counts = limit.counts_within(if is_derated { cap_mw / growth } else { cap_mw });
    if counts == most {
        return Ok(());
    }
    if !device.has_timer() {
        limit.cap = Some(counts);
    } else if limit.revert_to(counts).is_none() && !is_derated {
        return Err(CapProblem::Unsupported);
    }
    let kept_mw = f64::from(counts) * limit.levels.step;
    if is_derated || (kept_mw - cap_mw).abs() <= tolerance::DEVICE_MW {
        Ok(())
    } else {
        Err(CapProblem::Inexact { kept_kw: kept_mw * KW_PER_MW })
    }
}
