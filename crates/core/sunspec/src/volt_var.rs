//! Reactive power by the volt-var curves of model 705.
//!
//! A device follows its curve 1, which cannot be written. It *adopts* a stored curve when asked, by copying that into
//! curve 1, and when its revert timer runs out it adopts the one that `RvrtCrv` names. So a session's curve goes through
//! curve 2, and the fallback is kept in curve 3. The function stays on for as long as the case gives the device a curve.

use crate::Fault;
use crate::bridge::timer_under;
use crate::connection::{Connection, Register, Snapshot};
use crate::control::{DISABLED, ENABLED, Found, per_cent};
use crate::writer::Writer;
use feederwide_model::{
    Bridge, CURVE_RESPONSE_S, Corner, Curve, Device, DeviceTiming, FALLBACK_RESPONSE_S, Levels, Resolution,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use sunspec::models::model705::{Crv, CrvDeptRef, CrvPri, Model705, Pt};
use sunspec::{EnumValue, Group, ModelAddr};

const ACTIVE: u16 = 1;
const SESSION: u16 = 2;
const FALLBACK: u16 = 3;

/// How often a device is asked whether it has adopted a curve.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct VoltVar {
    pub timer: Register,
    pub levels: Levels,
    /// As in [`Resolution::curve_ends`].
    pub ends: Option<(f64, f64)>,
    at: ModelAddr<Model705>,
    model: Model705,
    fallback: Curve,
}

/// What an installer has left in a function that is switched off, and that a bridge may borrow.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct InstalledCurve {
    /// The active curve's settings, and then its points.
    values: Vec<i32>,
    timer_s: i32,
    reverts_to: i32,
}

impl VoltVar {
    /// Notes what is `installed`, unless a bridge under about this claim has been at it. A blank curve is not worth the writes.
    pub async fn note_installed(
        &self,
        device: &mut Connection,
        claim_s: i32,
        installed: &mut Option<InstalledCurve>,
    ) -> Result<(), Fault> {
        let (timer_s, reverts_to) = (device.read(self.timer).await?, device.read(self.reversion().0).await?);
        let is_lent = timer_s > 0 && (reverts_to == i32::from(FALLBACK) || timer_s == timer_under(claim_s));
        if !is_lent && device.read(self.enable_switch()).await? == DISABLED {
            let found = device.snapshot(&self.all_of(ACTIVE).concat()).await?;
            let mut values = Vec::from_iter(found.into_iter().map(|(_, value)| value));
            // Points that are not in use may be marked as not implemented, and could not be written so.
            let count = usize::try_from(values[0]).unwrap_or(0);
            values.truncate(self.all_of(ACTIVE)[0].len() + 2 * count);
            *installed = (count > 0).then_some(InstalledCurve { values, timer_s, reverts_to });
        }
        Ok(())
    }

    /// Whether it is switched off, and has yet to be [given back](Self::give_back).
    pub async fn is_owed(&self, device: &mut Connection, installed: &InstalledCurve) -> Result<bool, Fault> {
        Ok(device.read(self.enable_switch()).await? == DISABLED
            && !device
                .holds(&[(self.timer, installed.timer_s), (self.reversion().0, installed.reverts_to)])
                .await?)
    }

    /// The timer goes last, so that a request which stops leaves it owed. A curve that the device refuses is given up.
    pub async fn give_back(&self, writer: &mut Writer<'_>, installed: &InstalledCurve) -> Result<(), Fault> {
        if !self.is_owed(writer.device, installed).await? {
            return Ok(());
        }
        match self.adopt_installed(writer, installed).await {
            Err(fault) if fault.refused_point().is_none() && !matches!(fault, Fault::NotAdopted(_)) => {
                return Err(fault);
            }
            _ => {}
        }
        writer
            .ensure_all(&[(self.timer, installed.timer_s), (self.reversion().0, installed.reverts_to)])
            .await
    }

    async fn adopt_installed(
        &self,
        writer: &mut Writer<'_>,
        installed: &InstalledCurve,
    ) -> Result<(), Fault> {
        let image = |slot| {
            Vec::from_iter(self.all_of(slot).concat().into_iter().zip(installed.values.iter().copied()))
        };
        let stored = image(SESSION);
        let (settings, points) = stored.split_at(self.all_of(SESSION)[0].len().min(stored.len()));
        writer.ensure_all(settings).await?;
        if !writer.device.holds(points).await? {
            writer.set_adjacent(points).await?;
        }
        self.adopt(writer, SESSION, &image(ACTIVE)).await
    }

    /// The settings of a curve that the driver writes, and all its points.
    fn all_of(&self, slot: u16) -> [Vec<Register>; 2] {
        let settings = self.settings(slot, FALLBACK_RESPONSE_S).into_iter().map(|(register, _)| register);
        [settings.collect(), self.points(slot, self.model.n_pt)]
    }

    /// Nothing unless the device has room for three curves, a revert timer, a response time and fine enough voltages.
    pub fn new(model: Model705, at: ModelAddr<Model705>, va_max: f64, fallback: Curve) -> Option<Self> {
        model.rvrt_tms.and(model.rvrt_crv).and(model.crv.get(usize::from(FALLBACK) - 1)?.rsp_tms)?;
        let is_usable =
            model.n_pt >= 4 && (-2..=-1).contains(&model.v_sf) && (-3..=1).contains(&model.rsp_tms_sf);
        let levels = per_cent(model.dept_ref_sf, va_max).filter(|_| is_usable)?;
        Some(Self {
            timer: Register::of("RvrtTms", at, Model705::RVRT_TMS),
            levels,
            ends: None,
            at,
            model,
            fallback,
        })
    }

    pub fn within_limits_of(self, device: &Device) -> Self {
        Self { ends: device.q_min_mvar.or(device.q_max_mvar).map(|_| device.q_range(0.0)), ..self }
    }

    fn with_limited_ends(&self, curve: Curve) -> Curve {
        Resolution { q: Some(self.levels), curve_ends: self.ends, ..Resolution::default() }.round_ends(curve)
    }

    /// The switch of a function that is on, and reverts as only this driver has it do.
    pub async fn left_on(
        device: &mut Connection,
        at: ModelAddr<Model705>,
    ) -> Result<Option<Register>, Fault> {
        if at.len < Model705::LEN {
            return Ok(None);
        }
        let switch = Register::of("Ena", at, Model705::ENA);
        let points = [
            switch,
            Register::of("RvrtCrv", at, Model705::RVRT_CRV),
            Register::of("RvrtTms", at, Model705::RVRT_TMS),
        ];
        let found = device.excerpt(&points).await?;
        Ok((found[0].1 == ENABLED && found[1].1 == i32::from(FALLBACK) && found[2].1 > 0).then_some(switch))
    }

    /// Also tells whether the fallback is stored, and would be adopted when the timer runs out.
    pub async fn read(&self, device: &mut Connection) -> Result<(Found<Curve>, bool), Fault> {
        let corners = device.snapshot(&self.corners(ACTIVE)).await?;
        let corner = |index: usize| Corner {
            v_pu: f64::from(corners[2 * index].1) * self.voltage_step_pu(),
            q: f64::from(corners[2 * index + 1].1) * self.levels.step,
        };
        let is_enabled = device.read(self.enable_switch()).await? != DISABLED;
        let is_at_fallback = device.holds(&self.fallback_in(ACTIVE)).await?;
        let reverts = self.reverts_to_fallback(device).await?;
        let found = Found {
            has_former_cap: false,
            is_on: is_enabled,
            timer_s: device.read(self.timer).await?,
            value: Curve(std::array::from_fn(corner)),
            is_in_force: is_enabled && !is_at_fallback,
            is_set_up: is_enabled
                && reverts
                && device.holds(&self.settings(ACTIVE, CURVE_RESPONSE_S)).await?,
        };
        Ok((found, is_enabled && reverts && is_at_fallback))
    }

    async fn reverts_to_fallback(&self, device: &mut Connection) -> Result<bool, Fault> {
        Ok(device.holds(&[self.reversion()]).await? && device.holds(&self.fallback_in(FALLBACK)).await?)
    }

    /// Whether it has the curve of a bridge, which its timer will replace by the fallback.
    pub async fn is_on_passing_bridge(&self, device: &mut Connection) -> Result<bool, Fault> {
        let Some(q) = self.bridged_q(device).await? else { return Ok(false) };
        let curve = Bridge { q, cap_mw: None }.curve(self.fallback);
        // An earlier fallback was never stored in the session's place.
        let images = [ACTIVE, SESSION].map(|slot| self.image(slot, curve, FALLBACK_RESPONSE_S));
        Ok(device.holds(&images.concat()).await?
            && device.read(self.timer).await? > 0
            && self.reverts_to_fallback(device).await?)
    }

    /// The registers in which a successor's work shows.
    pub fn watched(&self) -> Vec<Register> {
        [vec![self.timer, self.enable_switch()], self.corners(ACTIVE), self.corners(SESSION)].concat()
    }

    /// The proof is about exactly the middle of the curve, so that is not rounded.
    pub fn check(&self, curve: Curve) -> Result<(), Fault> {
        let q = curve.0[1].q;
        self.levels.count(q).map(drop).ok_or(Fault::inexpressible("Var", q))
    }

    /// Stores a session's curve, and prepares the way back from it.
    pub async fn prepare(&self, writer: &mut Writer<'_>, curve: Curve) -> Result<(), Fault> {
        writer.ensure(self.timer, writer.timer_s).await?;
        self.prepare_with(writer, self.with_limited_ends(curve), CURVE_RESPONSE_S).await
    }

    async fn prepare_with(
        &self,
        writer: &mut Writer<'_>,
        curve: Curve,
        response_s: f64,
    ) -> Result<(), Fault> {
        self.store_fallback(writer).await?;
        self.store(writer, SESSION, curve, response_s).await
    }

    /// Puts the prepared curve in force. The timer is running before it is adopted.
    pub async fn hold(&self, writer: &mut Writer<'_>, curve: Curve) -> Result<(), Fault> {
        self.hold_with(writer, self.with_limited_ends(curve), CURVE_RESPONSE_S).await
    }

    /// Puts the curve of `bridge` in force. It has the fallback's response time, which no session's curve has.
    pub async fn bridge(&self, writer: &mut Writer<'_>, bridge: Bridge) -> Result<(), Fault> {
        writer.ensure(self.timer, timer_under(writer.timer_s)).await?;
        self.prepare_with(writer, bridge.curve(self.fallback), FALLBACK_RESPONSE_S).await?;
        self.hold_with(writer, bridge.curve(self.fallback), FALLBACK_RESPONSE_S).await
    }

    /// The reactive power of such a curve, if one is in force.
    pub async fn bridged_q(&self, device: &mut Connection) -> Result<Option<f64>, Fault> {
        if device.read(self.enable_switch()).await? == DISABLED {
            return Ok(None);
        }
        let q = self.read(device).await?.0.value.0[1].q;
        Ok((q != 0.0 && device.holds(&self.settings(ACTIVE, FALLBACK_RESPONSE_S)).await?).then_some(q))
    }

    async fn hold_with(&self, writer: &mut Writer<'_>, curve: Curve, response_s: f64) -> Result<(), Fault> {
        if writer.device.read(self.enable_switch()).await? == DISABLED {
            self.adopt(writer, FALLBACK, &self.fallback_in(ACTIVE)).await?;
        }
        self.enable(writer).await?;
        self.adopt(writer, SESSION, &self.image(ACTIVE, curve, response_s)).await
    }

    pub async fn enable(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        writer.set(self.enable_switch(), ENABLED).await
    }

    /// Puts the fallback in force, which also releases a session's curve.
    pub async fn fall_back(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        self.store_fallback(writer).await?;
        self.adopt(writer, FALLBACK, &self.fallback_in(ACTIVE)).await?;
        writer.ensure(self.enable_switch(), ENABLED).await
    }

    async fn store_fallback(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        self.store(writer, FALLBACK, self.fallback, FALLBACK_RESPONSE_S).await?;
        let (register, curve) = self.reversion();
        writer.ensure(register, curve).await
    }

    async fn store(
        &self,
        writer: &mut Writer<'_>,
        slot: u16,
        curve: Curve,
        response_s: f64,
    ) -> Result<(), Fault> {
        if writer.device.holds(&self.image(slot, curve, response_s)).await? {
            return Ok(());
        }
        for (register, value) in self.settings(slot, response_s) {
            writer.ensure(register, value).await?;
        }
        writer.set_adjacent(&self.corner_values(slot, curve)).await
    }

    /// `AdptCrvRslt` may still be that of an earlier request, so only the active curve itself is believed.
    async fn adopt(&self, writer: &mut Writer<'_>, slot: u16, active: &Snapshot) -> Result<(), Fault> {
        if writer.device.holds(active).await? {
            return Ok(());
        }
        let request = Register::of("AdptCrvReq", self.at, Model705::ADPT_CRV_REQ);
        let before = writer.send(&[(request, slot.into())]).await?;
        let until = writer.device.line.now().instant + DeviceTiming::ANSWER_TIME;
        while !writer.device.holds(active).await? {
            if writer.device.line.now().instant >= until {
                return Err(Fault::NotAdopted(slot));
            }
            writer.device.line.sleep(POLL_INTERVAL).await;
            writer.device.forget();
        }
        writer.settle(active, before);
        Ok(())
    }

    pub fn enable_switch(&self) -> Register {
        Register::of("Ena", self.at, Model705::ENA)
    }

    fn reversion(&self) -> (Register, i32) {
        (Register::of("RvrtCrv", self.at, Model705::RVRT_CRV), FALLBACK.into())
    }

    fn voltage_step_pu(&self) -> f64 {
        10_f64.powi(self.model.v_sf.into()) / 100.0
    }

    fn fallback_in(&self, slot: u16) -> Snapshot {
        self.image(slot, self.fallback, FALLBACK_RESPONSE_S)
    }

    /// What the registers of a stored curve hold if it is `curve`.
    fn image(&self, slot: u16, curve: Curve, response_s: f64) -> Snapshot {
        [self.settings(slot, response_s), self.corner_values(slot, curve)].concat()
    }

    /// The corners carry the voltages themselves. So the reference, which would shift them, stays at 100%.
    fn settings(&self, slot: u16, response_s: f64) -> Snapshot {
        let (at, start, has) = (self.at, self.start_of(slot), &self.model.crv[usize::from(SESSION) - 1]);
        let counts = |value: f64, step: f64| (value / step).round() as i32;
        let response = counts(response_s, 10_f64.powi(self.model.rsp_tms_sf.into()));
        let settings = [
            Some((Register::within("ActPt", at, start, Crv::ACT_PT), 4)),
            Some((
                Register::within("DeptRef", at, start, Crv::DEPT_REF),
                CrvDeptRef::VaMaxPct.to_repr().into(),
            )),
            has.pri
                .and(Some((Register::within("Pri", at, start, Crv::PRI), CrvPri::Reactive.to_repr().into()))),
            has.v_ref.and(Some((
                Register::within("VRef", at, start, Crv::V_REF),
                counts(1.0, self.voltage_step_pu()),
            ))),
            has.v_ref_auto_ena
                .and(Some((Register::within("VRefAutoEna", at, start, Crv::V_REF_AUTO_ENA), DISABLED))),
            Some((Register::within("RspTms", at, start, Crv::RSP_TMS), response)),
        ];
        settings.into_iter().flatten().collect()
    }

    fn corner_values(&self, slot: u16, curve: Curve) -> Snapshot {
        let Levels { step, least, most } = self.levels;
        let counts = |Corner { v_pu, q }| [v_pu / self.voltage_step_pu(), q.clamp(least, most) / step];
        let values = curve.0.into_iter().flat_map(counts).map(|counts| counts.round() as i32);
        self.corners(slot).into_iter().zip(values).collect()
    }

    /// The voltage and the reactive power of each corner in turn.
    fn corners(&self, slot: u16) -> Vec<Register> {
        self.points(slot, 4)
    }

    fn points(&self, slot: u16, count: u16) -> Vec<Register> {
        let starts = (0..count).map(|corner| self.start_of(slot) + Crv::LEN + corner * Pt::LEN);
        let pair = |start| {
            [Register::within("V", self.at, start, Pt::V), Register::within("Var", self.at, start, Pt::VAR)]
        };
        starts.flat_map(pair).collect()
    }

    fn start_of(&self, slot: u16) -> u16 {
        Model705::LEN + (slot - 1) * (Crv::LEN + self.model.n_pt * Pt::LEN)
    }
}
