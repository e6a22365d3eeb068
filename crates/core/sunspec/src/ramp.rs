//! The ramp of a battery or a load, which a changeover borrows. No other local setting keeps its real power near a setpoint.
//!
//! `WRmp` has no switch and no timer. So its own value is kept in the memo, from long before it is overwritten.

use crate::Fault;
use crate::connection::{Connection, Register};
use crate::controls::RELEASED_RAMP;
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
    /// The claim under which it was last found with that, unless it has been lent since. Only another holder could have slowed it.
    #[serde(skip)]
    intact_under: Option<i32>,
    #[serde(skip)]
    lent_at: Option<Instant>,
}

/// One that is faster than a changeover needs.
#[derive(Clone, Copy)]
pub(crate) struct SpareRamp {
    register: Register,
    own: i32,
    /// Whether no changeover needs it, so that it is to be given back if it is slow.
    pub is_due: bool,
}

impl RampMemo {
    /// The device has this claim, and `is_ordered` by an operator.
    pub async fn note(
        &mut self,
        unit: &mut Connection,
        register: Register,
        claim: i32,
        is_ordered: bool,
    ) -> Result<Option<SpareRamp>, Fault> {
        let (found, now) = (unit.read(register).await?, unit.line.now().instant);
        if found != RELEASED_RAMP || self.intact_under == Some(claim) {
            *self = Self { own: Some(found), intact_under: Some(claim), lent_at: None };
        }
        let is_due = is_ordered || self.lent_at.is_none_or(|at| at + LENT_FOR <= now);
        Ok(self.own.filter(|&own| own != RELEASED_RAMP).map(|own| SpareRamp { register, own, is_due }))
    }

    pub fn note_lent(&mut self, ramp: &mut SpareRamp, now: Instant) {
        self.intact_under = None;
        ramp.is_due = *self.lent_at.get_or_insert(now) + LENT_FOR <= now;
    }
}

impl SpareRamp {
    pub async fn is_lent(self, device: &mut Connection) -> Result<bool, Fault> {
        Ok(device.read(self.register).await? != self.own)
    }

    /// A device that refuses keeps its own.
    pub async fn borrow(self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        let outcome = match writer.quirks.takes_ramps {
            Some(false) => return Ok(()),
            Some(true) => Ok(()),
            // It must take its own value too.
            None => writer.set(self.register, self.own).await,
        };
        let outcome = match outcome {
            Ok(()) => writer.ensure(self.register, RELEASED_RAMP).await,
            failed => failed,
        };
        match outcome {
            Ok(()) => writer.quirks.takes_ramps = Some(true),
            // It may have taken the nearest that it has.
            Err(Fault::ReadBack { .. }) => {
                writer.quirks.takes_ramps = Some(false);
                self.give_back(writer).await?;
            }
            Err(Fault::Modbus { verb: "write", error, .. }) if error.is_final() => {
                writer.quirks.takes_ramps = Some(false)
            }
            Err(fault) => return Err(fault),
        }
        Ok(())
    }

    pub async fn give_back(self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        writer.ensure(self.register, self.own).await
    }
}
