//! The ramp of a battery or a load, which a changeover borrows. No other local setting keeps its real power near a setpoint.
//!
//! `WRmp` has no switch and no timer. So while it is lent, the device keeps a [`receipt`] with its own value.
//! For a device that takes none there is only the memo.

use crate::Fault;
use crate::connection::{Connection, Register};
use crate::control::ENABLED;
use crate::controls::RELEASED_RAMP;
use crate::models::Models;
use crate::receipt::{self, FOR_RAMP};
use crate::writer::Writer;
use feederwide_model::Instant;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// It is given back at the first visit after this time. That outlasts the wait for a neighbour's lost device.
const LENT_FOR: Duration = Duration::from_secs(50);

/// What is known of it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RampMemo {
    own: Option<i32>,
    pub has_refused_receipt: bool,
    /// The claim under which it was last found with that, and until when a write under a former one may still land.
    #[serde(skip)]
    watched: Option<(i32, Option<Instant>)>,
    /// Whether it may have been slowed since, by any holder.
    #[serde(skip)]
    is_owed: bool,
    #[serde(skip)]
    lent_at: Option<Instant>,
}

/// What a visit knows besides.
pub(crate) struct Circumstances {
    pub claim: i32,
    /// Whether an operator's order holds for the device.
    pub is_ordered: bool,
    /// Whether no write of this driver may have landed late.
    pub is_settled: bool,
    pub write_delay: Duration,
}

/// One that is faster than a changeover needs.
#[derive(Clone, Copy)]
pub(crate) struct SpareRamp {
    register: Register,
    own: i32,
    /// Where its receipt is, or would go.
    receipt: Option<Register>,
    /// Whether no changeover needs it, so that it is to be given back if it is slow.
    pub is_due: bool,
}

/// The register that has a receipt, with the ramp on that, or else one that is free.
async fn find_receipt(
    unit: &mut Connection,
    models: &Models,
) -> Result<(Option<Register>, Option<i32>), Fault> {
    let mut free = None;
    for ([switch, timer], seconds) in receipt::places(unit, models).await? {
        match seconds {
            0 if unit.read(switch).await? != ENABLED => free = Some(timer),
            _ if seconds & !0xffff == FOR_RAMP => {
                return Ok((Some(timer), Some((seconds as i16).into())));
            }
            _ => {}
        }
    }
    Ok((free, None))
}

impl RampMemo {
    pub async fn note(
        &mut self,
        unit: &mut Connection,
        models: &Models,
        register: Register,
        Circumstances { claim, is_ordered, is_settled, write_delay }: Circumstances,
    ) -> Result<Option<SpareRamp>, Fault> {
        let (found, now) = (unit.read(register).await?, unit.line.now().instant);
        let (receipt, owed) = find_receipt(unit, models).await?;
        let watched = self.watched.filter(|&(under, _)| under == claim);
        if found != RELEASED_RAMP {
            (self.own, self.is_owed, self.lent_at) = (Some(found), false, None);
            let until =
                watched.map_or(Some(now + write_delay), |(_, until)| until.filter(|&until| now < until));
            self.watched = Some((claim, until));
        } else {
            let may_be_late = !is_settled || self.watched.is_some_and(|(_, until)| until.is_some());
            let may_lack_receipt = watched.is_none() && (receipt.is_none() || self.has_refused_receipt);
            self.is_owed |= owed.is_some() || may_be_late || may_lack_receipt;
            self.own = if self.is_owed { owed.or(self.own) } else { Some(found) };
        }
        let is_due = is_ordered || self.lent_at.is_none_or(|at| at + LENT_FOR <= now);
        let spare = |own| SpareRamp { register, own, receipt, is_due };
        Ok(self.own.filter(|&own| own != RELEASED_RAMP).map(spare))
    }

    /// How long its own ramp takes a battery from one end of its range to the other.
    pub fn own_time(&self) -> Duration {
        let per_cent = self.own.and_then(|own| u32::try_from(own).ok());
        per_cent.and_then(|per_cent| Duration::from_secs(200).checked_div(per_cent)).unwrap_or_default()
    }

    pub fn note_lent(&mut self, ramp: &mut SpareRamp, now: Instant) {
        self.is_owed = true;
        ramp.is_due = *self.lent_at.get_or_insert(now) + LENT_FOR <= now;
    }
}

impl SpareRamp {
    pub async fn is_lent(self, device: &mut Connection) -> Result<bool, Fault> {
        Ok(!device.holds(&self.as_found()).await?)
    }

    /// The receipt is torn up last.
    fn as_found(self) -> Vec<(Register, i32)> {
        [(self.register, self.own)].into_iter().chain(self.receipt.map(|receipt| (receipt, 0))).collect()
    }

    /// A device that refuses keeps its own.
    pub async fn borrow(self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        // It must take its own value too.
        if writer.quirks.takes_ramps.is_none() {
            let outcome = writer.set(self.register, self.own).await;
            writer.note_taken(outcome, |quirks| &mut quirks.takes_ramps)?;
        }
        if writer.quirks.takes_ramps == Some(true) {
            if let Some(timer) = self.receipt {
                receipt::leave(writer, timer, FOR_RAMP | (self.own & 0xffff)).await?;
            }
            // It may have taken the nearest that it has.
            if !writer.offer(self.register, RELEASED_RAMP, |quirks| &mut quirks.takes_ramps).await? {
                self.give_back(writer).await?;
            }
        }
        Ok(())
    }

    pub async fn give_back(self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        writer.ensure_all(&self.as_found()).await
    }
}
