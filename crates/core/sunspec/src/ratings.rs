//! What a device says that it can do. It stores a setpoint beyond that without complaint, and gives what it can.

use crate::Fault;
use crate::connection::{Connection, Register};
use crate::control::{ENABLED, WATTS_PER_MEGAWATT, limit};
use feederwide_model::{Capability, Device, DeviceKind};
use sunspec::ModelAddr;
use sunspec::models::{model702::Model702, model704::Model704};

/// The least of a rating and its setting, in MW, Mvar or MVA. Without either there is no bound.
fn least(values: [Option<u16>; 2], factor: Option<i16>) -> f64 {
    let watts = values.into_iter().flatten().min().zip(factor.filter(|factor| (-10..=10).contains(factor)));
    watts.map_or(f64::MAX, |(value, factor)| {
        f64::from(value) * 10_f64.powi(factor.into()) / WATTS_PER_MEGAWATT
    })
}

/// No device has a size of 0, so some makes give that for a point that they lack.
fn sized(value: Option<u16>) -> Option<u16> {
    value.filter(|&value| value > 0)
}

/// `WMax` and its nameplate. A `WMax` of 0 is a limit, unless the nameplate shows that the make gives 0 for what it lacks.
fn real_size(model: &Model702) -> [Option<u16>; 2] {
    if model.w_max_rtg == Some(0) { [sized(model.w_max), None] } else { [model.w_max, model.w_max_rtg] }
}

/// What `WMaxLimPct` is a share of, in W.
pub(crate) fn w_max(model: &Model702) -> Option<f64> {
    let [setting, nameplate] = real_size(model);
    Some(f64::from(setting.or(nameplate)?) * 10_f64.powi(model.w_sf?.into()))
}

/// What a share of `VAMax` is a share of, in VA.
pub(crate) fn va_max(model: &Model702) -> Option<f64> {
    Some(scaled(sized(model.va_max).or(model.va_max_rtg)?, model.va_sf?))
}

/// Likewise the most reactive power, in var, if that is the same both ways.
pub(crate) fn var_max(model: &Model702) -> Option<f64> {
    let injected = model.var_max_inj.or(model.var_max_inj_rtg);
    Some(scaled(injected.filter(|_| injected == model.var_max_abs.or(model.var_max_abs_rtg))?, model.var_sf?))
}

pub(crate) fn scaled(value: impl Into<f64>, factor: i16) -> f64 {
    value.into() * 10_f64.powi(factor.into())
}

/// What `WMax` may rise to, in W.
pub(crate) fn nameplate_w(model: &Model702) -> Option<f64> {
    Some(f64::from(real_size(model)[1]?) * 10_f64.powi(model.w_sf?.into()))
}

pub(crate) fn of_702(model: &Model702, device: &Device) -> Capability {
    let kind = device.kind;
    let mut p_max = least(real_size(model), model.w_sf);
    let mut most_taken = f64::MAX;
    let charge = [model.w_cha_rte_max, model.w_cha_rte_max_rtg];
    if kind == DeviceKind::Flex {
        // A `WMax` of 0 says only that it injects nothing.
        let size = [model.w_max, model.w_max_rtg].map(sized);
        // And a nameplate of 0 for charging only that it is no storage.
        let charge = if model.w_cha_rte_max_rtg == Some(0) { [None; 2] } else { charge };
        most_taken = least(charge, model.w_sf).min(least(size, model.w_sf));
    } else if kind == DeviceKind::Battery {
        most_taken = if charge == [None; 2] { p_max } else { least(charge, model.w_sf) };
        p_max = p_max.min(least([model.w_dis_cha_rte_max, model.w_dis_cha_rte_max_rtg], model.w_sf));
    }
    Capability {
        p_min: -most_taken,
        p_max,
        q_min: -least([model.var_max_abs, model.var_max_abs_rtg], model.var_sf),
        q_max: least([model.var_max_inj, model.var_max_inj_rtg], model.var_sf),
        s_max: least([model.va_max, model.va_max_rtg].map(sized), model.va_sf),
    }
}

/// Of charge and of discharge. One that is full or empty shows that in its rates in W.
pub(crate) fn rates_mva(model: &Model702) -> [f64; 2] {
    let charge = [model.va_cha_rte_max, model.va_cha_rte_max_rtg];
    let discharge = [model.va_dis_cha_rte_max, model.va_dis_cha_rte_max_rtg];
    [charge, discharge].map(|rates| least(rates.map(sized), model.va_sf))
}

/// What is within both.
pub(crate) fn narrower(one: Capability, other: Capability) -> Capability {
    Capability {
        p_min: one.p_min.max(other.p_min),
        p_max: one.p_max.min(other.p_max),
        q_min: one.q_min.max(other.q_min),
        q_max: one.q_max.min(other.q_max),
        s_max: one.s_max.min(other.s_max),
    }
}

/// The most that a device injects by itself. An inverter's or a battery's settings may show a derating that will pass, so
/// only its nameplate counts. A lower cap counts once it is read back.
pub(crate) fn lasting_mw(device: &Device, able: Capability, model: Option<&Model702>) -> f64 {
    if device.kind == DeviceKind::Flex {
        return able.p_max.min(able.s_max);
    }
    model.map_or(f64::MAX, |model| {
        let discharge = model.w_dis_cha_rte_max_rtg.filter(|_| device.kind == DeviceKind::Battery);
        least([model.w_max_rtg, discharge].map(sized), model.w_sf)
            .min(least([sized(model.va_max_rtg), None], model.va_sf))
    })
}

/// `WMaxLimPct` of model 704, whoever has set it.
pub(crate) struct PowerLimit {
    enable: Register,
    value: Register,
    pub step_mw: f64,
    timer: Option<Register>,
    /// What the switch and the value become when the timer runs out.
    reversion: Option<[Register; 2]>,
}

impl PowerLimit {
    pub fn of(model: &Model704, at: ModelAddr<Model704>, w_max: f64) -> Option<Self> {
        model.w_max_lim_pct_ena.and(model.w_max_lim_pct)?;

        Some(Self {
            enable: Register::of("WMaxLimPctEna", at, Model704::W_MAX_LIM_PCT_ENA),
            value: Register::of("WMaxLimPct", at, Model704::W_MAX_LIM_PCT),
            step_mw: limit(model.w_max_lim_pct_sf?, w_max)?.step,
            timer: (model.w_max_lim_pct_rvrt_tms)
                .map(|_| Register::of("WMaxLimPctRvrtTms", at, Model704::W_MAX_LIM_PCT_RVRT_TMS)),
            reversion: model.w_max_lim_pct_ena_rvrt.and(model.w_max_lim_pct_rvrt).map(|_| {
                [
                    Register::of("WMaxLimPctEnaRvrt", at, Model704::W_MAX_LIM_PCT_ENA_RVRT),
                    Register::of("WMaxLimPctRvrt", at, Model704::W_MAX_LIM_PCT_RVRT),
                ]
            }),
        })
    }

    /// The limit that is in force now, in MW.
    pub async fn now(&self, device: &mut Connection) -> Result<Option<f64>, Fault> {
        self.if_enabled([self.enable, self.value], device).await
    }

    /// The most that it may be once nobody renews it.
    pub async fn lasting(&self, device: &mut Connection) -> Result<Option<f64>, Fault> {
        let Some(now) = self.now(device).await? else { return Ok(None) };
        match (self.timer, self.reversion) {
            (None, _) => Ok(Some(now)),
            (Some(timer), _) if device.read(timer).await? == 0 => Ok(Some(now)),
            (Some(_), Some(reversion)) => self.if_enabled(reversion, device).await,
            (Some(_), None) => Ok(None),
        }
    }

    async fn if_enabled(
        &self,
        [enable, value]: [Register; 2],
        device: &mut Connection,
    ) -> Result<Option<f64>, Fault> {
        let is_enabled = device.read(enable).await? == ENABLED;
        Ok(is_enabled.then_some(f64::from(device.read(value).await?) * self.step_mw))
    }
}
