//! Where each model keeps a control function. Each is nothing if the device lacks one of its points, other than the timer.

use crate::connection::Register;
use crate::control::{Control, DISABLED, absolute, limit, per_cent};
use crate::ratings::{self, scaled};
use feederwide_model::Levels;
use sunspec::models::model123::{Model123, VArPctMod};
use sunspec::models::model124::{Model124, StorCtlMod};
use sunspec::models::model704::{Model704, VarSetMod, WSetMod};
use sunspec::models::{model121::Model121, model702::Model702};
use sunspec::{EnumValue, ModelAddr};

pub(crate) fn watts_704(model: &Model704, at: ModelAddr<Model704>) -> Option<Control> {
    let levels = absolute(model.w_set.and(model.w_set_sf)?)?;
    let reverted = model.w_set_rvrt.map(|_| Register::of("WSetRvrt", at, Model704::W_SET_RVRT));
    real_704(model, at, WSetMod::Watts, Register::of("WSet", at, Model704::W_SET), reverted, levels)
}

pub(crate) fn watts_pct_704(model: &Model704, at: ModelAddr<Model704>, w_max: f64) -> Option<Control> {
    let levels = per_cent(model.w_set_pct.and(model.w_set_pct_sf)?, w_max)?;
    let reverted = model.w_set_pct_rvrt.map(|_| Register::of("WSetPctRvrt", at, Model704::W_SET_PCT_RVRT));
    real_704(model, at, WSetMod::WMaxPct, Register::of("WSetPct", at, Model704::W_SET_PCT), reverted, levels)
}

fn real_704(
    model: &Model704,
    at: ModelAddr<Model704>,
    mode: WSetMod,
    value: Register,
    reverted: Option<Register>,
    levels: Levels,
) -> Option<Control> {
    model.w_set_ena.and(model.w_set_mod)?;
    let mode = (Register::of("WSetMod", at, Model704::W_SET_MOD), mode.to_repr().into());
    let afterwards = (Register::of("WSetEnaRvrt", at, Model704::W_SET_ENA_RVRT), DISABLED);
    Some(Control {
        settings: [mode].into_iter().chain(model.w_set_ena_rvrt.and(Some(afterwards))).collect(),
        timer: model.w_set_rvrt_tms.map(|_| Register::of("WSetRvrtTms", at, Model704::W_SET_RVRT_TMS)),
        reversion: model.w_set_ena_rvrt.and(reverted).map(|reverted| [reverted, afterwards.0]),
        ..Control::new(value, levels, Register::of("WSetEna", at, Model704::W_SET_ENA))
    })
}

pub(crate) fn limit_704(model: &Model704, at: ModelAddr<Model704>, w_max: f64) -> Option<Control> {
    model.w_max_lim_pct_ena.and(model.w_max_lim_pct)?;
    let (value, levels) =
        (Register::of("WMaxLimPct", at, Model704::W_MAX_LIM_PCT), limit(model.w_max_lim_pct_sf?, w_max)?);
    let afterwards = (Register::of("WMaxLimPctEnaRvrt", at, Model704::W_MAX_LIM_PCT_ENA_RVRT), DISABLED);
    Some(Control {
        settings: model.w_max_lim_pct_ena_rvrt.and(Some(afterwards)).into_iter().collect(),
        timer: model
            .w_max_lim_pct_rvrt_tms
            .map(|_| Register::of("WMaxLimPctRvrtTms", at, Model704::W_MAX_LIM_PCT_RVRT_TMS)),
        reversion: model
            .w_max_lim_pct_rvrt
            .and(model.w_max_lim_pct_ena_rvrt)
            .map(|_| [Register::of("WMaxLimPctRvrt", at, Model704::W_MAX_LIM_PCT_RVRT), afterwards.0]),
        ..Control::new(value, levels, Register::of("WMaxLimPctEna", at, Model704::W_MAX_LIM_PCT_ENA))
    })
}

/// In var, or else in per cent. A make may have only the mode that it is found in, so that is kept if it can be used.
pub(crate) fn vars_704(
    model: &Model704,
    at: ModelAddr<Model704>,
    ratings: Option<&Model702>,
) -> Option<Control> {
    let found = model.var_set_ena.and(model.var_set_mod)?;
    let in_vars = || {
        let levels = absolute(model.var_set.and(model.var_set_sf)?)?;
        Some((VarSetMod::Vars, Register::of("VarSet", at, Model704::VAR_SET), levels))
    };
    let in_per_cent = |mode| {
        let full = match mode {
            VarSetMod::WMaxPct => ratings::w_max(ratings?),
            VarSetMod::VarMaxPct => ratings::var_max(ratings?),
            VarSetMod::VaMaxPct => ratings::va_max(ratings?),
            _ => None,
        };
        let levels = per_cent(model.var_set_pct.and(model.var_set_pct_sf)?, full?)?;
        Some((mode, Register::of("VarSetPct", at, Model704::VAR_SET_PCT), levels))
    };
    let modes = [found, VarSetMod::WMaxPct, VarSetMod::VaMaxPct, VarSetMod::VarMaxPct];
    let (mode, value, levels) = in_vars().or_else(|| modes.into_iter().find_map(in_per_cent))?;
    let mode = (Register::of("VarSetMod", at, Model704::VAR_SET_MOD), mode.to_repr().into());
    let afterwards = (Register::of("VarSetEnaRvrt", at, Model704::VAR_SET_ENA_RVRT), DISABLED);
    Some(Control {
        settings: [mode].into_iter().chain(model.var_set_ena_rvrt.and(Some(afterwards))).collect(),
        timer: model.var_set_rvrt_tms.map(|_| Register::of("VarSetRvrtTms", at, Model704::VAR_SET_RVRT_TMS)),
        ..Control::new(value, levels, Register::of("VarSetEna", at, Model704::VAR_SET_ENA))
    })
}

/// The model demands this point, but a device may still mark it as not implemented. Its default is `WRtg` of model 120.
pub(crate) fn w_max_121(ratings: &Model121, w_rated: Option<f64>) -> Option<f64> {
    (ratings.w_max != u16::MAX).then(|| scaled(ratings.w_max, ratings.w_max_sf)).or(w_rated)
}

/// The model does not say which quadrant's rating a negative share is of. So unless the two are the same, it has none.
fn shares_of_var_max(scale: i16, ratings: &Model121) -> Option<Levels> {
    let injected = ratings.v_ar_max_q1?;
    let levels = per_cent(scale, scaled(injected, ratings.v_ar_max_sf?))?;
    let is_same = |absorbed: i16| absorbed == 0 || absorbed.unsigned_abs() == injected.unsigned_abs();
    Some(if ratings.v_ar_max_q4.is_none_or(is_same) { levels } else { Levels { least: 0.0, ..levels } })
}

pub(crate) fn limit_123(model: &Model123, at: ModelAddr<Model123>, w_max: Option<f64>) -> Option<Control> {
    let value = Register::of("WMaxLimPct", at, Model123::W_MAX_LIM_PCT);
    let levels = limit(model.w_max_lim_pct_sf, w_max?)?;
    let at_once = (Register::of("WMaxLimPct_WinTms", at, Model123::W_MAX_LIM_PCT_WIN_TMS), 0);
    Some(Control {
        settings: model.w_max_lim_pct_win_tms.and(Some(at_once)).into_iter().collect(),
        timer: model
            .w_max_lim_pct_rvrt_tms
            .map(|_| Register::of("WMaxLimPct_RvrtTms", at, Model123::W_MAX_LIM_PCT_RVRT_TMS)),
        ..Control::new(value, levels, Register::of("WMaxLim_Ena", at, Model123::W_MAX_LIM_ENA))
    })
}

/// Some makes show their value as not implemented until it has been written, and then only the mode tells which it is.
pub(crate) fn vars_123(
    model: &Model123,
    at: ModelAddr<Model123>,
    ratings: &Model121,
    w_max: Option<f64>,
) -> Option<Control> {
    let shown =
        model.v_ar_w_max_pct.and(Some(VArPctMod::WMax)).or(model.v_ar_max_pct.and(Some(VArPctMod::VArMax)));
    let mode = shown.unwrap_or(model.v_ar_pct_mod?);
    let scale = model.v_ar_pct_sf?;
    let (value, levels) = match mode {
        VArPctMod::WMax => {
            (Register::of("VArWMaxPct", at, Model123::V_AR_W_MAX_PCT), per_cent(scale, w_max?)?)
        }
        VArPctMod::VArMax => {
            (Register::of("VArMaxPct", at, Model123::V_AR_MAX_PCT), shares_of_var_max(scale, ratings)?)
        }
        _ => return None,
    };
    let mode = (Register::of("VArPct_Mod", at, Model123::V_AR_PCT_MOD), mode.to_repr().into());
    let at_once = (Register::of("VArPct_WinTms", at, Model123::V_AR_PCT_WIN_TMS), 0);
    Some(Control {
        settings: [mode].into_iter().chain(model.v_ar_pct_win_tms.and(Some(at_once))).collect(),
        timer: model
            .v_ar_pct_rvrt_tms
            .map(|_| Register::of("VArPct_RvrtTms", at, Model123::V_AR_PCT_RVRT_TMS)),
        ..Control::new(value, levels, Register::of("VArPct_Ena", at, Model123::V_AR_PCT_ENA))
    })
}

/// A battery is held between its limits on discharge and on charge. A negative limit makes it go the other way.
pub(crate) fn rates_124(model: &Model124, at: ModelAddr<Model124>) -> Option<Control> {
    let full = Some(model.w_cha_max).filter(|&counts| counts != u16::MAX)?;
    let factor = model.out_w_rte.and(model.in_w_rte).and(model.in_out_w_rte_sf)?;
    let (value, levels) = (
        Register::of("OutWRte", at, Model124::OUT_W_RTE),
        per_cent(factor, scaled(full, model.w_cha_max_sf))?,
    );
    let at_once = (Register::of("InOutWRte_WinTms", at, Model124::IN_OUT_W_RTE_WIN_TMS), 0);
    Some(Control {
        settings: model.in_out_w_rte_win_tms.and(Some(at_once)).into_iter().collect(),
        timer: model
            .in_out_w_rte_rvrt_tms
            .map(|_| Register::of("InOutWRte_RvrtTms", at, Model124::IN_OUT_W_RTE_RVRT_TMS)),
        opposite: Some(Register::of("InWRte", at, Model124::IN_W_RTE)),
        on: StorCtlMod::all().bits().into(),
        ..Control::new(value, levels, Register::of("StorCtl_Mod", at, Model124::STOR_CTL_MOD))
    })
}
