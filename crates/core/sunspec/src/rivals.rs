//! Functions that a device is found with, and that may override its setpoint.
//!
//! | found switched on | what is done |
//! | --- | --- |
//! | a constant power factor, or a constant reactive power in model 123 beside 704, where the case leaves `q` free | it is switched off, since the setpoint takes its place |
//! | the same where the case fixes another power factor, none where it fixes one, or a constant power that the driver cannot use | reported |
//! | a volt-var, watt-var or watt-power-factor curve | reported. It may be demanded of the device, and protects the feeder while no node does |
//! | local control, or a bar on charging from the grid | reported |
//!
//! Volt-watt, frequency-watt and dynamic reactive current act only on a disturbed grid, and are left alone.

use crate::Fault;
use crate::connection::{Connection, Register, Snapshot};
use crate::control::DISABLED;
use crate::controls::Controls;
use crate::models::Models;
use crate::quantity::{self, Quantity};
use crate::receipt;
use crate::writer::Writer;
use feederwide_model::{Cone, Device};
use sunspec::Group;
use sunspec::models::model704::{Model704, PfwInj};
use sunspec::models::{model123::Model123, model124::Model124, model126::Model126, model131::Model131};
use sunspec::models::{model705::Model705, model712::Model712, model715::Model715};

/// Two ratios of reactive to real power that differ by less are the same power factor.
const SAME_RATIO: f64 = 0.02;

#[derive(Default)]
pub(crate) struct Rivals {
    /// The writes that switch off those whose place a setpoint takes.
    pub switches: Snapshot,
    /// The timers of those that are free for a [`receipt`].
    pub timers: Vec<Register>,
    /// The first of the others, for the operator.
    pub conflict: Option<String>,
    /// Whether any of those is a curve.
    pub has_curve: bool,
}

/// A constant power factor that is switched on.
struct PowerFactor {
    switch: Register,
    /// The size of `q / p`, if it can be read.
    ratio: Option<f64>,
    /// Its sign. Makes differ in the one that they give in model 123.
    sign: Option<f64>,
}

impl Rivals {
    pub async fn find(
        unit: &mut Connection,
        models: &Models,
        device: &Device,
        own: &Controls,
    ) -> Result<Self, Fault> {
        let (new, old) = (models.at::<Model704>(), models.at::<Model123>());
        let switches = [
            Quantity::state(new, Model704::W_SET_ENA),
            Quantity::state(new, Model704::VAR_SET_ENA),
            Quantity::state(old, Model123::V_AR_PCT_ENA),
            // Model 126 may only mirror the curve that the driver has given to model 705.
            Quantity::state(models.at(), Model705::ENA).filter(|_| own.volt_var.is_none()),
            Quantity::state(models.at(), Model126::MOD_ENA).filter(|_| own.volt_var.is_none()),
            Quantity::state(models.at(), Model712::ENA),
            Quantity::state(models.at(), Model131::MOD_ENA),
            Quantity::state(models.at(), Model715::LOC_REM_CTL),
        ];
        let [watts, vars, older_vars, volt_var, older_volt_var, watt_var, watt_pf, is_local] =
            quantity::read(unit, switches).await?.map(is_on);
        let older_switch = Register::of("VArPct_Ena", old, Model123::V_AR_PCT_ENA);
        // Model 123 may likewise mirror `VarSet`.
        let older_vars = older_vars && !vars && !own.drives(older_switch);
        let storage = models.at::<Model124>();
        let is_own = own.drives(Register::of("StorCtl_Mod", storage, Model124::STOR_CTL_MOD));
        let [from_grid] =
            quantity::read(unit, [Quantity::state(storage, Model124::CHA_GRI_SET).filter(|_| is_own)])
                .await?;
        let (power_factors, has_switch) = PowerFactor::all(unit, models).await?;
        let is_other = |ratio| power_factors.iter().any(|found| found.differs_from(ratio));
        let is_foreign = |is_on: bool, switch| is_on && !own.drives(switch);
        let volt_var = is_foreign(volt_var, Register::of("Ena", models.at(), Model705::ENA));
        let conflicts = [
            (is_local, "local control (LocRemCtl of model 715)"),
            (
                is_foreign(watts, Register::of("WSetEna", new, Model704::W_SET_ENA)),
                "a constant real power (WSetEna)",
            ),
            (
                is_foreign(vars, Register::of("VarSetEna", new, Model704::VAR_SET_ENA)),
                "a constant reactive power (VarSetEna)",
            ),
            (older_vars && device.q_per_p.is_some(), "a constant reactive power (VArPct_Ena)"),
            (device.q_per_p.is_some_and(is_other), "a constant power factor that is not its case's"),
            (volt_var, "a volt-var curve (model 705)"),
            (older_volt_var, "a volt-var curve (model 126)"),
            (watt_var, "a watt-var curve (model 712)"),
            (watt_pf, "a watt-power-factor curve (model 131)"),
            (from_grid == Some(0.0), "charging from the sun alone (ChaGriSet)"),
        ];
        let conflict = conflicts.into_iter().find(|&(is_found, _)| is_found);
        let lacks_factor =
            has_switch && power_factors.is_empty() && device.q_per_p.is_some_and(|it| it.abs() > SAME_RATIO);
        let displaced =
            power_factors.iter().map(|found| found.switch).chain(older_vars.then_some(older_switch));
        let switches =
            Vec::from_iter(displaced.filter(|_| device.q_per_p.is_none()).map(|switch| (switch, DISABLED)));
        let places = receipt::places(unit, models).await?.into_iter();
        let free =
            places.filter(|&([switch, _], seconds)| seconds == 0 && switches.contains(&(switch, DISABLED)));
        Ok(Self {
            has_curve: volt_var || older_volt_var || watt_var || watt_pf,
            timers: free.map(|([_, timer], _)| timer).collect(),
            switches,
            conflict: conflict
                .map(|(_, name)| format!("{name} is switched on in it, and may override its setpoint"))
                .or(lacks_factor
                    .then(|| "the constant power factor of its case is switched off in it".into())),
        })
    }

    pub async fn switch_off(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        for &timer in &self.timers {
            receipt::leave(writer, timer, receipt::FOR_POWER_FACTOR).await?;
        }
        writer.ensure_all(&self.switches).await
    }
}

impl PowerFactor {
    /// Also tells whether it has any such switch. One without may have its power factor fixed outside SunSpec.
    async fn all(unit: &mut Connection, models: &Models) -> Result<(Vec<Self>, bool), Fault> {
        let (new, old) = (models.at::<Model704>(), models.at::<Model123>());
        // After model 704's own points come four groups: for injecting, its reversion, for absorbing, and its reversion.
        let group = |nth: u16| Model704::LEN + nth * PfwInj::LEN;
        let points = [
            Quantity::state(new, Model704::PFW_INJ_ENA),
            Quantity::in_group(new, group(0), PfwInj::PF, Some(Model704::PF_SF)),
            Quantity::in_group(new, group(0), PfwInj::EXT, None),
            Quantity::state(new, Model704::PFW_ABS_ENA),
            Quantity::in_group(new, group(2), PfwInj::PF, Some(Model704::PF_SF)),
            Quantity::in_group(new, group(2), PfwInj::EXT, None),
            Quantity::state(old, Model123::OUT_PF_SET_ENA),
            Quantity::signed(old, Model123::OUT_PF_SET, Model123::OUT_PF_SET_SF),
        ];
        let [
            injecting,
            injecting_pf,
            injecting_side,
            absorbing,
            absorbing_pf,
            absorbing_side,
            older,
            older_pf,
        ] = quantity::read(unit, points).await?;
        let q_sign = |side: Option<f64>| side.map(|is_under_excited| 1.0 - 2.0 * is_under_excited);
        let found = [
            (
                injecting,
                Register::of("PFWInjEna", new, Model704::PFW_INJ_ENA),
                injecting_pf,
                q_sign(injecting_side),
            ),
            (
                absorbing,
                Register::of("PFWAbsEna", new, Model704::PFW_ABS_ENA),
                absorbing_pf,
                q_sign(absorbing_side).map(|sign| -sign),
            ),
            (older, Register::of("OutPFSet_Ena", old, Model123::OUT_PF_SET_ENA), older_pf, None),
        ];
        let on = found.into_iter().filter(|&(state, ..)| is_on(state));
        let on =
            on.map(|(_, switch, factor, sign)| Self { switch, ratio: factor.and_then(Cone::q_per_p), sign });
        Ok((on.collect(), injecting.or(absorbing).or(older).is_some()))
    }

    fn differs_from(&self, q_per_p: f64) -> bool {
        let wanted = self.sign.map_or(q_per_p.abs(), |sign| sign * q_per_p);
        self.ratio.is_none_or(|ratio| (ratio - wanted).abs() > SAME_RATIO)
    }
}

/// Each of these switches is its register's lowest bit.
fn is_on(state: Option<f64>) -> bool {
    state.is_some_and(|state| state as u16 & 1 == 1)
}
