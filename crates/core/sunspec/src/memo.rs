//! What the driver knows of a device, and could not read from it again. It is kept in the device's record.

use crate::Fault;
use crate::connection::{Connection, Register};
use crate::control::ENABLED;
use crate::controls::Controls;
use crate::models::Models;
use feederwide_model::{Device, Instant};
use feederwide_supervisor::{Cap, Restraint};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use sunspec::models::{model123::Model123, model704::Model704};

/// A memo begins with this, as none of another driver does. One with other fields needs another.
const FORMAT: u8 = 0xf1;

/// A model that stays away for this long has gone with a change of firmware.
const GONE_AFTER: Duration = Duration::from_secs(15 * 60);

/// Without these the driver would turn to other controls, and overlook a setpoint that they hold.
const PREFERRED_MODELS: [u16; 2] = [704, 705];

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Memo {
    /// Which of the [`PREFERRED_MODELS`] it has listed, and since when one has been missing.
    has_models: [bool; 2],
    #[serde(skip)]
    missing_since: Option<Instant>,
    /// Whether its limit in model 123 only [mirrors](crate::older::Mirroring) the driver's own.
    pub is_mirror: bool,
    limit: Limit,
    /// Which of its constant power factors were found on, and have had to give way to setpoints.
    power_factors: [bool; 3],
}

/// Whose the `WMaxLimPct` beside `WSet` is.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Limit {
    #[default]
    Unused,
    Own,
    /// Someone else's, with what its registers held. It `is_displaced` while the driver keeps a cap in them.
    Foreign {
        values: [i32; 5],
        mw: f64,
        is_displaced: bool,
    },
}

impl Memo {
    pub fn open(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()
    }

    pub fn seal(&self) -> Option<Vec<u8>> {
        postcard::to_allocvec(&(FORMAT, self)).ok()
    }

    /// An operator's cap takes the place of a foreign limit, and so must be no looser than that.
    pub fn tighten(&self, restraint: Restraint) -> Restraint {
        let Limit::Foreign { mw, .. } = self.limit else { return restraint };
        let tighten = |cap: Cap| Cap { export_mw: cap.export_mw.map(|cap_mw| cap_mw.min(mw)), ..cap };
        match restraint {
            Restraint::Cap(cap) => Restraint::Cap(tighten(cap)),
            Restraint::CapOnly(cap) => Restraint::CapOnly(tighten(cap)),
            Restraint::HandBack => restraint,
        }
    }

    pub fn check_models(&mut self, models: &Models, now: Instant) -> Result<(), Fault> {
        let listed = PREFERRED_MODELS.map(|id| models.count(&[id]) > 0);
        let has_lost_one = self.has_models.iter().zip(listed).any(|(&had, has)| had && !has);
        if has_lost_one && now < *self.missing_since.get_or_insert(now) + GONE_AFTER {
            return Err(Fault::Lacks("the model 704 or 705 that it had, which may still hold a setpoint"));
        }
        (self.has_models, self.missing_since) = (listed, None);
        Ok(())
    }

    /// Notes the power factors that setpoints displace, and has a hand-back switch them on again.
    pub fn note_power_factors(&mut self, models: &Models, controls: &mut Controls, hands_back: bool) {
        let switches = [
            Register::of("PFWInjEna", models.at(), Model704::PFW_INJ_ENA),
            Register::of("PFWAbsEna", models.at(), Model704::PFW_ABS_ENA),
            Register::of("OutPFSet_Ena", models.at(), Model123::OUT_PF_SET_ENA),
        ];
        for ((was_on, switch), model) in self.power_factors.iter_mut().zip(switches).zip([704, 704, 123]) {
            *was_on = models.count(&[model]) > 0
                && (*was_on || controls.rivals.switches.iter().any(|rival| rival.0 == switch));
            controls.leftovers.extend((*was_on && hands_back).then_some((switch, ENABLED)));
        }
    }

    /// Notes whose the limit is. A foreign one is left alone, and is put back once the driver has no cap to keep in it.
    pub async fn note_limit(
        &mut self,
        unit: &mut Connection,
        models: &Models,
        device: &Device,
        controls: &mut Controls,
    ) -> Result<(), Fault> {
        let is_separate = device.has_timer() && !controls.real.is_limit();
        let Some(limit) = controls.power_limit.as_ref().filter(|_| is_separate) else { return Ok(()) };
        let registers @ [.., switch] = [
            Register::of("WMaxLimPct", models.at(), Model704::W_MAX_LIM_PCT),
            Register::of("WMaxLimPctRvrt", models.at(), Model704::W_MAX_LIM_PCT_RVRT),
            Register::of("WMaxLimPctRvrtTms", models.at(), Model704::W_MAX_LIM_PCT_RVRT_TMS),
            Register::of("WMaxLimPctEnaRvrt", models.at(), Model704::W_MAX_LIM_PCT_ENA_RVRT),
            Register::of("WMaxLimPctEna", models.at(), Model704::W_MAX_LIM_PCT_ENA),
        ];
        let snapshot = unit.snapshot(&registers).await?;
        let found @ [_, _, timer_s, afterwards, _] = std::array::from_fn(|nth| snapshot[nth].1);
        // The driver gives it a claim as its timer, and two claims differ by less than half.
        let claim_s = controls.real.read(unit).await?.timer_s;
        let has_claim = timer_s.abs_diff(claim_s) <= claim_s.unsigned_abs() / 2;
        let is_used = controls.separate_cap.is_some();
        self.limit = match self.limit {
            Limit::Foreign { values, mw, is_displaced } if is_used || (is_displaced && values != found) => {
                Limit::Foreign { values, mw, is_displaced: true }
            }
            _ if is_used => Limit::Own,
            Limit::Own | Limit::Unused
                if afterwards == ENABLED && timer_s > 0 && (has_claim || self.limit == Limit::Own) =>
            {
                Limit::Own
            }
            _ => limit.now(unit).await?.map_or(Limit::Unused, |mw| Limit::Foreign {
                values: found,
                mw,
                is_displaced: false,
            }),
        };
        if let (Limit::Foreign { mw, .. }, Some(_)) = (self.limit, controls.ceiling_mw) {
            controls.capability.p_max = controls.capability.p_max.min(mw);
            controls.lifted_mw = mw;
        }
        if let (Limit::Foreign { values, is_displaced, .. }, false) = (self.limit, is_used) {
            (controls.spares.limit, controls.is_limit_foreign) = (None, true);
            controls.leftovers.retain(|(register, _)| !registers.contains(register));
            controls.leftovers.extend(registers.into_iter().zip(values).filter(|_| is_displaced));
            controls.restored_switch = is_displaced.then_some(switch);
        }
        Ok(())
    }
}
