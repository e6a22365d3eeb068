//! Finds a device's controls in its own list of models.
//!
//! | model | real power | reactive power |
//! | --- | --- | --- |
//! | 704 | `WSet`, or else `WMaxLimPct` of model 702's `WMax` | for a device with a curve, model 705 on model 702's `VAMax`; or else `VarSet` |
//! | 123 | `WMaxLimPct` of model 121's `WMax` | `VArWMaxPct`, or else `VArMaxPct` of model 121's `VArMaxQ1` |
//!
//! A limit stands for a setpoint only on a solar inverter. A function without a revert timer is not used at all.
//! A fallback cap is kept by `WMaxLimPct` of model 704, the only limit that can revert to a value.

use crate::connection::{Connection, Register, Snapshot};
use crate::control::{Control, DISABLED, ENABLED, WATTS_PER_MEGAWATT, absolute, limit, per_cent};
use crate::controls::{CapProblem, Controls, FREE_RAMP};
use crate::models::Models;
use crate::older::{OlderLimit, OlderRatings};
use crate::ratings::{self, PowerLimit};
use crate::rivals::Rivals;
use crate::volt_var::VoltVar;
use crate::{Fault, Target};
use feederwide_model::{ControlMode, Device, DeviceKind, KW_PER_MW, tolerance};
use sunspec::models::model123::{Model123, VArPctMod};
use sunspec::models::model704::{Model704, VarSetMod, WSetMod};
use sunspec::models::{model121::Model121, model702::Model702, model705::Model705};
use sunspec::{EnumValue, ModelAddr};

pub(crate) async fn discover(
    unit: &mut Connection,
    models: &Models,
    target: &Target,
) -> Result<Controls, Fault> {
    let controls = match models.read::<Model704>(unit).await? {
        Some(model) => controls_704(unit, models, &model, target).await?,
        None => controls_123(unit, models, &target.device).await?,
    };
    Ok(Controls { rivals: Rivals::find(unit, models, &target.device, &controls).await?, ..controls })
}

async fn controls_704(
    unit: &mut Connection,
    models: &Models,
    model: &Model704,
    Target { device, fallback_curve, .. }: &Target,
) -> Result<Controls, Fault> {
    let at = models.at::<Model704>();
    let watts = watts_704(model, at);
    let needs_limit = watts.is_none() || device.fallback_mw.is_some();
    let ratings = models.read::<Model702>(unit).await?;
    models.fetch::<Model121>(unit).await?;
    models.fetch::<Model123>(unit).await?;
    let older = OlderRatings::read(unit, models, device).await?;
    let newer = ratings.as_ref().map(|model| ratings::of_702(model, device)).unwrap_or_default();
    let capability = ratings::narrower(newer, older.capability);
    let w_max = ratings.as_ref().and_then(ratings::w_max);
    // Nothing but its case may tell what a limit in per cent is a share of.
    let rating_w = device.s_max_mva * WATTS_PER_MEGAWATT;
    let nameplate_w = ratings.as_ref().and_then(ratings::nameplate_w).unwrap_or(rating_w);
    let power_limit = PowerLimit::of(model, at, w_max.or(older.w_max).unwrap_or(rating_w), nameplate_w);
    let mut limit = w_max.filter(|_| needs_limit).and_then(|w_max| limit_704(model, at, w_max));
    let curves = if device.has_curve() { models.read::<Model705>(unit).await? } else { None };
    let volt_var = curves.zip(ratings.as_ref()).and_then(|(curves, ratings)| {
        let va_max = scaled(ratings.va_max.filter(|&va| va > 0).or(ratings.va_max_rtg)?, ratings.va_sf?);
        VoltVar::new(curves, models.at::<Model705>(), va_max, *fallback_curve)
    });
    let has_ramp = device.control == ControlMode::Curve && model.w_rmp.is_some();
    let cap_problem = device.fallback_mw.and_then(|cap_mw| add_cap(limit.as_mut(), model, at, cap_mw).err());
    let real = watts.or_else(|| limit.take_if(|_| device.kind == DeviceKind::Solar));
    let reactive = || vars_704(model, at).ok_or(Fault::Lacks("VarSet with a revert timer in model 704"));
    let had_free_q = device.q_per_p.is_some() && model.var_set_rvrt_tms.is_some_and(|timer_s| timer_s > 0);
    let separate_cap = limit.filter(|limit| limit.cap.is_some());
    let mut leftovers =
        if volt_var.is_none() { former_curve(unit, models, model).await? } else { Vec::new() };
    let is_limit_idle = separate_cap.is_none() && watts_704(model, at).is_some();
    if is_limit_idle {
        leftovers.extend(former_cap(model, at));
    }
    Ok(Controls {
        real: real.ok_or(Fault::Lacks("a real-power control with a revert timer in model 704"))?,
        reactive: (device.q_per_p.is_none() && volt_var.is_none()).then(reactive).transpose()?,
        displaced: vars_704(model, at).filter(|_| volt_var.is_some() || had_free_q),
        volt_var,
        ramp: has_ramp.then(|| Register::of("WRmp", at, Model704::W_RMP)),
        separate_cap,
        cap_problem,
        leftovers,
        rivals: Rivals::default(),
        capability,
        cone: older.cone,
        half_circle: ratings.as_ref().and_then(|model| ratings::half_circle(model, device, capability)),
        lasting_mw: ratings::lasting_mw(device, capability, ratings.as_ref()),
        power_limit,
        is_limit_foreign: is_limit_idle && former_cap(model, at).is_empty(),
        older_limit: Some(OlderLimit::of(
            models,
            older.w_max.or(w_max).unwrap_or(rating_w) / WATTS_PER_MEGAWATT,
        )),
    })
}

async fn controls_123(unit: &mut Connection, models: &Models, device: &Device) -> Result<Controls, Fault> {
    if device.kind != DeviceKind::Solar {
        return Err(Fault::Lacks("model 704, which all but solar inverters need"));
    }
    let model = models.read::<Model123>(unit).await?.ok_or(Fault::Lacks("both model 704 and model 123"))?;
    let ratings = models.read::<Model121>(unit).await?.ok_or(Fault::Lacks("model 121"))?;
    let (at, older) = (models.at::<Model123>(), OlderRatings::read(unit, models, device).await?);
    let reactive =
        || vars_123(&model, at, &ratings).ok_or(Fault::Lacks("VArPct with a revert timer in model 123"));
    let had_free_q = device.q_per_p.is_some() && model.v_ar_pct_rvrt_tms.is_some_and(|timer_s| timer_s > 0);
    Ok(Controls {
        real: limit_123(&model, at, &ratings).ok_or(Fault::Lacks("WMaxLimPct_RvrtTms in model 123"))?,
        reactive: device.q_per_p.is_none().then(reactive).transpose()?,
        volt_var: None,
        displaced: vars_123(&model, at, &ratings).filter(|_| had_free_q),
        ramp: None,
        separate_cap: None,
        cap_problem: device.fallback_mw.map(|_| CapProblem::Unsupported),
        leftovers: Vec::new(),
        rivals: Rivals::default(),
        capability: older.capability,
        cone: older.cone,
        half_circle: None,
        lasting_mw: ratings::lasting_mw(device, older.capability, None),
        power_limit: None,
        is_limit_foreign: false,
        older_limit: None,
    })
}

/// What undoes a cap that the case no longer has. Only this driver leaves a limit that has a timer, and reverts to being on.
fn former_cap(model: &Model704, at: ModelAddr<Model704>) -> Snapshot {
    let is_ours = model.w_max_lim_pct_ena_rvrt.is_some_and(|after| i32::from(after.to_repr()) == ENABLED)
        && model.w_max_lim_pct_rvrt_tms.is_some_and(|timer_s| timer_s > 0);
    let switches = [
        Register::of("WMaxLimPctEna", at, Model704::W_MAX_LIM_PCT_ENA),
        Register::of("WMaxLimPctEnaRvrt", at, Model704::W_MAX_LIM_PCT_ENA_RVRT),
    ];
    switches.into_iter().filter(|_| is_ours).map(|switch| (switch, DISABLED)).collect()
}

/// Likewise a fallback curve, and the slow ramp that goes with it. A device without a curve does not depend on model 705.
async fn former_curve(unit: &mut Connection, models: &Models, model: &Model704) -> Result<Snapshot, Fault> {
    let Some(switch) = VoltVar::left_on(unit, models.at()).await? else { return Ok(Vec::new()) };
    let ramp =
        model.w_rmp.map(|_| (Register::of("WRmp", models.at::<Model704>(), Model704::W_RMP), FREE_RAMP));
    Ok(ramp.into_iter().chain([(switch, DISABLED)]).collect())
}

/// Has `limit` revert to the cap. One that lies between two levels is rounded down, and is still a problem.
fn add_cap(
    limit: Option<&mut Control>,
    model: &Model704,
    at: ModelAddr<Model704>,
    cap_mw: f64,
) -> Result<(), CapProblem> {
    if limit.as_ref().is_some_and(|limit| cap_mw >= limit.levels.most) {
        return Ok(());
    }
    let has_revert_values = model.w_max_lim_pct_rvrt.and(model.w_max_lim_pct_ena_rvrt).is_some();
    let limit = limit.filter(|_| has_revert_values).ok_or(CapProblem::Unsupported)?;
    let counts = ((cap_mw + tolerance::DEVICE_MW / 2.0) / limit.levels.step).floor().max(0.0);
    limit.cap = Some(counts as i32);
    limit.settings = vec![
        (Register::of("WMaxLimPctRvrt", at, Model704::W_MAX_LIM_PCT_RVRT), counts as i32),
        (Register::of("WMaxLimPctEnaRvrt", at, Model704::W_MAX_LIM_PCT_ENA_RVRT), ENABLED),
    ];
    let kept_mw = counts * limit.levels.step;
    if (kept_mw - cap_mw).abs() <= tolerance::DEVICE_MW {
        Ok(())
    } else {
        Err(CapProblem::Inexact { kept_kw: kept_mw * KW_PER_MW })
    }
}

fn watts_704(model: &Model704, at: ModelAddr<Model704>) -> Option<Control> {
    model.w_set_ena.and(model.w_set_mod).and(model.w_set).and(model.w_set_rvrt_tms)?;
    let mode = (Register::of("WSetMod", at, Model704::W_SET_MOD), WSetMod::Watts.to_repr().into());
    let afterwards = (Register::of("WSetEnaRvrt", at, Model704::W_SET_ENA_RVRT), DISABLED);
    Some(Control {
        settings: [mode].into_iter().chain(model.w_set_ena_rvrt.and(Some(afterwards))).collect(),
        timer: Register::of("WSetRvrtTms", at, Model704::W_SET_RVRT_TMS),
        value: Register::of("WSet", at, Model704::W_SET),
        levels: absolute(model.w_set_sf?)?,
        enable: Register::of("WSetEna", at, Model704::W_SET_ENA),
        cap: None,
        reversion: None,
    })
}

fn limit_704(model: &Model704, at: ModelAddr<Model704>, w_max: f64) -> Option<Control> {
    model.w_max_lim_pct_ena.and(model.w_max_lim_pct).and(model.w_max_lim_pct_rvrt_tms)?;

    let afterwards = (Register::of("WMaxLimPctEnaRvrt", at, Model704::W_MAX_LIM_PCT_ENA_RVRT), DISABLED);
    Some(Control {
        settings: model.w_max_lim_pct_ena_rvrt.and(Some(afterwards)).into_iter().collect(),
        timer: Register::of("WMaxLimPctRvrtTms", at, Model704::W_MAX_LIM_PCT_RVRT_TMS),
        value: Register::of("WMaxLimPct", at, Model704::W_MAX_LIM_PCT),
        levels: limit(model.w_max_lim_pct_sf?, w_max)?,
        enable: Register::of("WMaxLimPctEna", at, Model704::W_MAX_LIM_PCT_ENA),
        cap: None,
        reversion: model
            .w_max_lim_pct_rvrt
            .and(model.w_max_lim_pct_ena_rvrt)
            .map(|_| [Register::of("WMaxLimPctRvrt", at, Model704::W_MAX_LIM_PCT_RVRT), afterwards.0]),
    })
}

fn vars_704(model: &Model704, at: ModelAddr<Model704>) -> Option<Control> {
    model.var_set_ena.and(model.var_set_mod).and(model.var_set).and(model.var_set_rvrt_tms)?;
    let mode = (Register::of("VarSetMod", at, Model704::VAR_SET_MOD), VarSetMod::Vars.to_repr().into());
    let afterwards = (Register::of("VarSetEnaRvrt", at, Model704::VAR_SET_ENA_RVRT), DISABLED);
    Some(Control {
        settings: [mode].into_iter().chain(model.var_set_ena_rvrt.and(Some(afterwards))).collect(),
        timer: Register::of("VarSetRvrtTms", at, Model704::VAR_SET_RVRT_TMS),
        value: Register::of("VarSet", at, Model704::VAR_SET),
        levels: absolute(model.var_set_sf?)?,
        enable: Register::of("VarSetEna", at, Model704::VAR_SET_ENA),
        cap: None,
        reversion: None,
    })
}

fn limit_123(model: &Model123, at: ModelAddr<Model123>, ratings: &Model121) -> Option<Control> {
    model.w_max_lim_pct_rvrt_tms?;
    let at_once = (Register::of("WMaxLimPct_WinTms", at, Model123::W_MAX_LIM_PCT_WIN_TMS), 0);
    Some(Control {
        settings: model.w_max_lim_pct_win_tms.and(Some(at_once)).into_iter().collect(),
        timer: Register::of("WMaxLimPct_RvrtTms", at, Model123::W_MAX_LIM_PCT_RVRT_TMS),
        value: Register::of("WMaxLimPct", at, Model123::W_MAX_LIM_PCT),
        levels: limit(model.w_max_lim_pct_sf, scaled(ratings.w_max, ratings.w_max_sf))?,
        enable: Register::of("WMaxLim_Ena", at, Model123::W_MAX_LIM_ENA),
        cap: None,
        reversion: None,
    })
}

fn vars_123(model: &Model123, at: ModelAddr<Model123>, ratings: &Model121) -> Option<Control> {
    model.v_ar_pct_mod.and(model.v_ar_pct_rvrt_tms)?;
    let (mode, value, full) = if model.v_ar_w_max_pct.is_some() {
        let w_max = scaled(ratings.w_max, ratings.w_max_sf);
        (VArPctMod::WMax, Register::of("VArWMaxPct", at, Model123::V_AR_W_MAX_PCT), w_max)
    } else {
        let var_max = scaled(model.v_ar_max_pct.and(ratings.v_ar_max_q1)?, ratings.v_ar_max_sf?);
        (VArPctMod::VArMax, Register::of("VArMaxPct", at, Model123::V_AR_MAX_PCT), var_max)
    };
    let mode = (Register::of("VArPct_Mod", at, Model123::V_AR_PCT_MOD), mode.to_repr().into());
    let at_once = (Register::of("VArPct_WinTms", at, Model123::V_AR_PCT_WIN_TMS), 0);
    Some(Control {
        settings: [mode].into_iter().chain(model.v_ar_pct_win_tms.and(Some(at_once))).collect(),
        timer: Register::of("VArPct_RvrtTms", at, Model123::V_AR_PCT_RVRT_TMS),
        value,
        levels: per_cent(model.v_ar_pct_sf?, full)?,
        enable: Register::of("VArPct_Ena", at, Model123::V_AR_PCT_ENA),
        cap: None,
        reversion: None,
    })
}

fn scaled(value: impl Into<f64>, factor: i16) -> f64 {
    value.into() * 10_f64.powi(factor.into())
}
