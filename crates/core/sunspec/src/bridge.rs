//! A [`Bridge`] in a device's registers. Every function that carries a setpoint is switched off, as in a release.
//!
//! | | is kept by | which reverts to |
//! | --- | --- | --- |
//! | an inverter's real power | `WMaxLimPct` of model 704. If that carries its setpoints, it can only stay lifted | the fallback cap, or 100% |
//! | reactive power | a curve of model 705 with the fallback's shape and response time | the fallback curve, or 0 |
//! | a battery's or a load's real power | nothing, but a slow [ramp](crate::ramp) keeps it near | |
//!
//! A function that the case does not need is *borrowed*, unless someone else has switched it on. The next discovery finds it
//! left over, so the next setpoint or fallback switches it off, and gives an installer's curve back.

use crate::Fault;
use crate::connection::Connection;
use crate::control::Control;
use crate::controls::Controls;
use crate::ramp::SpareRamp;
use crate::volt_var::{InstalledCurve, VoltVar};
use crate::writer::Writer;
use feederwide_model::Bridge;

/// A cap this little below a step is on it, but for floating-point error.
const ROUNDING_COUNTS: f64 = 1e-6;

/// The length of a bridge's timers, under this claim.
pub(crate) fn timer_under(claim_s: i32) -> i32 {
    claim_s.min(Bridge::LONGEST_TIMER.as_secs() as i32)
}

/// The functions that a bridge may borrow.
#[derive(Default)]
pub(crate) struct Spares {
    pub limit: Option<Control>,
    pub curves: Option<VoltVar>,
    /// What those are to get back.
    pub installed: Option<InstalledCurve>,
    /// Whether no late write can switch that on. Until then it is not given back.
    pub is_settled: bool,
    pub ramp: Option<SpareRamp>,
    /// The case's rating. A limit of this much limits nothing.
    pub rating_mw: f64,
    /// Whether they may be on. Otherwise they are not worth a request.
    pub are_borrowed: bool,
}

impl Spares {
    /// An idle `limit`, set to keep a cap of 100%.
    pub fn lifted(mut limit: Control) -> Option<Control> {
        limit.revert_to(limit.counts_within(f64::MAX))?;
        Some(limit)
    }

    /// Whether either holds part of a bridge.
    pub async fn are_in_force(&self, device: &mut Connection) -> Result<[bool; 2], Fault> {
        let mut found = [false; 2];
        if !self.are_borrowed {
            return Ok(found);
        }
        if let Some(limit) = &self.limit {
            let limit = limit.read(device).await?;
            found[0] = limit.is_set_up && limit.is_in_force;
        }
        if let Some(curves) = &self.curves {
            found[1] = curves.bridged_q(device).await?.is_some();
        }
        Ok(found)
    }

    pub async fn release(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        let [has_limit, has_curve] = self.are_in_force(writer.device).await?;
        if let Some(limit) = self.limit.as_ref().filter(|_| has_limit) {
            limit.release(writer).await?;
        }
        if let Some(curves) = self.curves.as_ref().filter(|_| has_curve) {
            curves.fall_back(writer).await?;
        }
        Ok(())
    }
}

impl Controls {
    /// The bridge is in force before the setpoint goes. A session's curve goes last, as the bridge's takes its place.
    pub(crate) async fn bridge(&self, writer: &mut Writer<'_>, bridge: Bridge) -> Result<(), Fault> {
        let curves = self.bridging_curves().filter(|_| bridge.q != 0.0);
        // Absorbing is what makes room for its sun. Without that, only the fallback cap is known to be safe.
        let loses_room = bridge.q < 0.0 && curves.is_none() && self.spares.limit.is_none();
        let limit = bridge.cap_mw.filter(|_| !loses_room).and_then(|mw| Some((self.limit_for(mw)?, mw)));
        if let Some(curves) = curves.filter(|_| self.volt_var.is_none()) {
            curves.bridge(writer, bridge).await?;
        }
        match limit {
            Some((limit, _)) if limit.enable == self.real.enable => limit.enable(writer).await?,
            Some((limit, cap_mw)) => {
                let counts = cap_mw.min(limit.levels.most) / limit.levels.step + ROUNDING_COUNTS;
                let counts = counts.floor() as i32;
                limit.lower_first(writer, counts).await?;
                limit.prepare_for(writer, counts, timer_under(writer.timer_s)).await?
            }
            None => {}
        }
        if let Some(ramp) = self.spares.ramp.filter(|ramp| !ramp.is_due) {
            ramp.borrow(writer).await?;
        }
        let outcome = self.switch_off(writer, limit.map(|(limit, _)| limit.enable)).await?;
        outcome.and(match curves.and(self.volt_var.as_ref()) {
            Some(own) => own.bridge(writer, bridge).await,
            None => self.fallback_curve(writer).await,
        })
    }

    /// The bridge that the device is on, unless it has none, or any part of a setpoint.
    pub(crate) async fn read_bridge(&self, device: &mut Connection) -> Result<Option<Bridge>, Fault> {
        let mut bridge = Bridge::default();
        let real = self.real.read(device).await?;
        if real.is_in_force && !self.is_lifted(real.value) {
            return Ok(None);
        }
        for control in self.reactive.iter().chain(&self.displaced) {
            if control.read(device).await?.is_in_force {
                return Ok(None);
            }
        }
        if let Some(curves) = self.bridging_curves() {
            match curves.bridged_q(device).await? {
                Some(q) => bridge.q = q,
                None if curves.read(device).await?.0.is_in_force => return Ok(None),
                None => {}
            }
        }
        if let Some(limit) = self.limit_for(real.value) {
            let found = limit.read(device).await?;
            bridge.cap_mw = found.is_in_force.then_some(found.value);
        }
        Ok(Some(bridge).filter(|&bridge| bridge != Bridge::default()))
    }

    fn bridging_curves(&self) -> Option<&VoltVar> {
        self.volt_var.as_ref().or(self.spares.curves.as_ref())
    }

    fn limit_for(&self, cap_mw: f64) -> Option<&Control> {
        let separate = self.separate_cap.as_ref().or(self.spares.limit.as_ref());
        separate.or(self.is_lifted(cap_mw).then_some(&self.real))
    }

    /// Whether the setpoints go into the limit that keeps the fallback cap, and this one would limit nothing.
    fn is_lifted(&self, cap_mw: f64) -> bool {
        let Control { cap, levels, .. } = self.real;
        cap.is_some() && self.real.is_limit() && cap_mw > levels.most.min(self.spares.rating_mw) - levels.step
    }
}
