//! What the driver knows of a device, and could not read from it again. It is kept in the device's record.

use crate::Fault;
use crate::bridge;
use crate::connection::{Connection, Register};
use crate::control::{DISABLED, ENABLED};
use crate::controls::Controls;
use crate::models::Models;
use crate::owner::OwnersLimit;
use crate::ramp::RampMemo;
use crate::ratings::PowerLimit;
use crate::receipt::{self, LimitReceipt};
use crate::standing::Standing;
use crate::volt_var::InstalledCurve;
use feederwide_model::{Device, Instant};
use feederwide_supervisor::{Cap, Restraint};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use sunspec::models::{model123::Model123, model704::Model704};

/// A memo begins with this, as none of another driver does. Further fields follow the others, and may be absent.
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
    #[serde(skip)]
    pub owners_limit: OwnersLimit,
    #[serde(skip)]
    pub ramp: RampMemo,
    #[serde(skip)]
    pub curve: Option<InstalledCurve>,
    /// Whether it was last found [pinned](crate::pinning).
    #[serde(skip)]
    pub is_pinned: bool,
    /// How often a power factor has been found on. So a memo changes even if it had missed the hand-back before, and is no older one's past.
    #[serde(skip)]
    displacements: u32,
    #[serde(skip)]
    had_rivals: bool,
    #[serde(skip)]
    pub standing: Option<Standing>,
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
        let (memo, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()?;
        let ((owners_limit, ramp, curve, is_pinned, displacements), rest) =
            postcard::take_from_bytes(rest).unwrap_or_default();
        let standing = postcard::from_bytes(rest).unwrap_or_default();
        Some(Self { owners_limit, ramp, curve, is_pinned, displacements, standing, ..memo })
    }

    pub fn seal(&self) -> Option<Vec<u8>> {
        postcard::to_allocvec(&(
            FORMAT,
            self,
            &self.owners_limit,
            &self.ramp,
            &self.curve,
            self.is_pinned,
            self.displacements,
            self.standing,
        ))
        .ok()
    }

    /// An operator's cap takes the place of a foreign limit, and so must be no looser than that.
    pub fn tighten(&self, restraint: Restraint) -> Restraint {
        if let (Restraint::CapOnly(cap), export_mw @ Some(_)) = (restraint, self.owners_limit.displaced_mw())
        {
            return Restraint::CapOnly(cap.and(Cap { export_mw, import_mw: None }));
        }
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

    /// Whether the limit beside `WSet` is someone else's, and as that one has left it.
    pub fn has_intact_limit(&self) -> bool {
        matches!(self.limit, Limit::Foreign { is_displaced: false, .. })
    }

    /// Notes the power factors that setpoints displace, and has a hand-back switch them on again, once.
    pub async fn note_power_factors(
        &mut self,
        unit: &mut Connection,
        models: &Models,
        controls: &mut Controls,
        hands_back: bool,
    ) -> Result<(), Fault> {
        let switches = [
            Register::of("PFWInjEna", models.at(), Model704::PFW_INJ_ENA),
            Register::of("PFWAbsEna", models.at(), Model704::PFW_ABS_ENA),
            Register::of("OutPFSet_Ena", models.at(), Model123::OUT_PF_SET_ENA),
        ];
        let mut receipts = receipt::places(unit, models).await?;
        receipts.retain(|&(_, seconds)| seconds == receipt::FOR_POWER_FACTOR);
        for ((was_on, switch), model) in self.power_factors.iter_mut().zip(switches).zip([704, 704, 123]) {
            let has_receipt = receipts.iter().any(|([of, _], _)| *of == switch);
            let is_on = controls.rivals.switches.iter().any(|rival| rival.0 == switch);
            *was_on = models.count(&[model]) > 0 && (*was_on || has_receipt || is_on);
            if *was_on && hands_back {
                *was_on = unit.read(switch).await? != ENABLED;
                controls.leftovers.push((switch, ENABLED));
            }
        }
        controls.spent_receipts =
            receipts.iter().filter(|_| hands_back).map(|&([_, timer], _)| (timer, 0)).collect();
        controls.leftovers.extend(&controls.spent_receipts);
        let has_rivals = !controls.rivals.switches.is_empty();
        let is_news = !std::mem::replace(&mut self.had_rivals, has_rivals) && has_rivals;
        self.displacements = self.displacements.wrapping_add(is_news.into());
        Ok(())
    }

    /// Notes whose the limit beside `WSet` is. The device is to keep a cap of `cap_mw`, if any.
    pub async fn note_limit(
        &mut self,
        unit: &mut Connection,
        models: &Models,
        device: &Device,
        controls: &Controls,
        cap_mw: Option<f64>,
    ) -> Result<(), Fault> {
        let Some(limit) = separate_limit(device, controls) else { return Ok(()) };
        let receipt = LimitReceipt::find(unit, models).await?;
        if controls.plain_limit.is_some() && (self.standing.is_some() || receipt.held().is_some()) {
            return Ok(());
        }
        let snapshot = unit.snapshot(&limit_registers(models)).await?;
        let found @ [counts, reverted, timer_s, afterwards, _] = std::array::from_fn(|nth| snapshot[nth].1);
        // The driver gives it a claim as its timer, and two claims differ by less than half.
        let claim_s = controls.real.read(unit).await?.timer_s;
        let is_near = |own_s: i32| timer_s.abs_diff(own_s) <= own_s.unsigned_abs() / 2;
        let has_claim = timer_s > 0 && (is_near(claim_s) || timer_s == bridge::timer_under(claim_s));
        let now_mw = limit.now(unit).await?;
        let reverts_to_on = afterwards == ENABLED;
        if let (Limit::Unused | Limit::Own, Some(Some(counts)), true) =
            (self.limit, receipt.foreign, reverts_to_on)
        {
            let (values, mw) = ([counts, counts, 0, DISABLED, ENABLED], f64::from(counts) * limit.step_mw);
            self.limit = Limit::Foreign { values, mw, is_displaced: true };
        }
        self.limit = match self.limit {
            Limit::Foreign { values, mw, is_displaced } if values != found => {
                let may_be_ours = match cap_mw {
                    // A device that restarts may forget what it reverts to.
                    Some(cap_mw) if is_displaced => {
                        let least_mw = cap_mw.min(mw) - 2.0 * limit.step_mw;
                        has_claim || reverts_to_on || now_mw.is_none_or(|now_mw| now_mw >= least_mw)
                    }
                    Some(_) => has_claim && reverts_to_on,
                    None => is_displaced && (has_claim || reverts_to_on || now_mw.is_none()),
                };
                if may_be_ours {
                    Limit::Foreign { values, mw, is_displaced: true }
                } else {
                    Limit::of(found, now_mw)
                }
            }
            // A loss of power may take its timer.
            Limit::Own if cap_mw.is_some() || (reverts_to_on && (timer_s > 0 || counts == reverted)) => {
                Limit::Own
            }
            Limit::Unused
                if reverts_to_on && (has_claim || (device.fallback_mw.is_some() && cap_mw.is_some())) =>
            {
                Limit::Own
            }
            _ => Limit::of(found, now_mw),
        };
        Ok(())
    }

    /// Someone else has written these `counts` into the limit that the driver uses. If that is only borrowed, it gets them back.
    pub fn note_lowered(&mut self, device: &Device, counts: i32, to_mw: f64) {
        self.owners_limit.note_lowered(counts, to_mw);
        match &mut self.limit {
            Limit::Foreign { values, mw, is_displaced: true } if to_mw < *mw => {
                (values[0], *mw) = (counts, to_mw)
            }
            Limit::Own if device.fallback_mw.is_none() => {
                let values = [counts, counts, 0, DISABLED, ENABLED];
                self.limit = Limit::Foreign { values, mw: to_mw, is_displaced: true }
            }
            _ => {}
        }
    }

    /// A foreign limit beside `WSet` is left alone, or is put back once the `controls` have no cap to keep in it.
    pub async fn respect_limit(
        &mut self,
        unit: &mut Connection,
        models: &Models,
        device: &Device,
        controls: &mut Controls,
        is_ours: bool,
    ) -> Result<(), Fault> {
        if separate_limit(device, controls).is_none() {
            return Ok(());
        }
        if let Some(limit) = controls.plain_limit.take() {
            self.standing = Standing::plan((self.standing, is_ours), unit, models, &limit, controls).await?;
            controls.plain_limit = Some(limit);
            return Ok(());
        }
        let receipt = LimitReceipt::find(unit, models).await?;
        match (&mut self.limit, controls.separate_cap.is_some()) {
            (Limit::Foreign { values: [counts, _, timer_s, ..], mw, is_displaced }, true) => {
                *is_displaced = true;
                controls.due_receipt =
                    receipt.due(receipt::for_limit(Some(*counts))).filter(|_| *timer_s == 0);
                if controls.ceiling_mw.is_some() {
                    controls.capability.p_max = controls.capability.p_max.min(*mw);
                    controls.lifted_mw = *mw;
                }
            }
            (&mut Limit::Foreign { values, is_displaced, .. }, false) => {
                let registers @ [.., switch] = limit_registers(models);
                (controls.spares.limit, controls.is_limit_foreign) = (None, true);
                controls.leftovers.retain(|(register, _)| !registers.contains(register));
                controls.leftovers.extend(registers.into_iter().zip(values).filter(|_| is_displaced));
                controls.restored_switch = is_displaced.then_some(switch);
            }
            (limit, true) => *limit = Limit::Own,
            (Limit::Own, false) if controls.is_limit_foreign => {
                let [.., afterwards, switch] = limit_registers(models);
                controls.leftovers.extend([(switch, DISABLED), (afterwards, DISABLED)]);
                controls.is_limit_foreign = false;
            }
            (_, false) => {}
        }
        if controls.separate_cap.is_none() {
            controls.leftovers.extend(receipt.held().map(|timer| (timer, 0)));
        }
        Ok(())
    }
}

impl Limit {
    /// One that is none of the driver's, and limits the device to `now_mw` if it is on.
    fn of(values: [i32; 5], now_mw: Option<f64>) -> Self {
        now_mw.map_or(Self::Unused, |mw| Self::Foreign { values, mw, is_displaced: false })
    }
}

fn separate_limit<'a>(device: &Device, controls: &'a Controls) -> Option<&'a PowerLimit> {
    controls.power_limit.as_ref().filter(|_| device.has_timer() && !controls.real.is_limit())
}

fn limit_registers(models: &Models) -> [Register; 5] {
    [
        Register::of("WMaxLimPct", models.at(), Model704::W_MAX_LIM_PCT),
        Register::of("WMaxLimPctRvrt", models.at(), Model704::W_MAX_LIM_PCT_RVRT),
        Register::of("WMaxLimPctRvrtTms", models.at(), Model704::W_MAX_LIM_PCT_RVRT_TMS),
        Register::of("WMaxLimPctEnaRvrt", models.at(), Model704::W_MAX_LIM_PCT_ENA_RVRT),
        Register::of("WMaxLimPctEna", models.at(), Model704::W_MAX_LIM_PCT_ENA),
    ]
}
