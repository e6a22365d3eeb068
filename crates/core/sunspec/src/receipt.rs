//! What a device keeps for the driver, of a setting that has no timer to restore it. That outlasts any disk.
//!
//! A *receipt* stands in the revert timer of a power factor that is off, if that was 0. As a timer it lasts 34 years, which means the same.

use crate::Fault;
use crate::connection::{Connection, Register};
use crate::control::ENABLED;
use crate::models::Models;
use crate::writer::Writer;
use sunspec::models::model704::Model704;

/// This plus a `WRmp` that has been slowed.
pub(crate) const FOR_RAMP: i32 = 1 << 30;

/// The driver has switched this timer's own power factor off.
pub(crate) const FOR_POWER_FACTOR: i32 = FOR_RAMP | 1 << 16;

/// This plus the counts of someone else's `WMaxLimPct`, or [`NO_LIMIT`], whose place a cap has taken.
const FOR_LIMIT: i32 = FOR_RAMP | 2 << 16;
const NO_LIMIT: i32 = 0xffff;

pub(crate) fn for_limit(foreign: Option<i32>) -> i32 {
    FOR_LIMIT | foreign.unwrap_or(NO_LIMIT) & 0xffff
}

/// Where the receipt for a limit is, or would go.
#[derive(Clone, Copy, Default)]
pub(crate) struct LimitReceipt {
    timer: Option<Register>,
    /// If there is one, the limit that it names.
    pub foreign: Option<Option<i32>>,
}

impl LimitReceipt {
    pub async fn find(unit: &mut Connection, models: &Models) -> Result<Self, Fault> {
        let mut found = Self::default();
        for ([switch, timer], seconds) in places(unit, models).await? {
            if seconds & !0xffff == FOR_LIMIT {
                let foreign = Some(seconds & 0xffff).filter(|&counts| counts != NO_LIMIT);
                return Ok(Self { timer: Some(timer), foreign: Some(foreign) });
            }
            if seconds == 0 && unit.read(switch).await? != ENABLED {
                found.timer = Some(timer);
            }
        }
        Ok(found)
    }

    /// The timer that holds it.
    pub fn held(self) -> Option<Register> {
        self.foreign.and(self.timer)
    }

    /// The write that makes it this `receipt`, unless it is that already or has no place.
    pub fn due(self, receipt: i32) -> Option<(Register, i32)> {
        self.timer.filter(|_| self.foreign.map(for_limit) != Some(receipt)).map(|timer| (timer, receipt))
    }
}

/// The switch and the timer of each power factor of model 704, with what that timer holds.
pub(crate) async fn places(
    unit: &mut Connection,
    models: &Models,
) -> Result<Vec<([Register; 2], i32)>, Fault> {
    let (at, mut places) = (models.at(), Vec::new());
    let all = [
        [
            Register::of("PFWInjEna", at, Model704::PFW_INJ_ENA),
            Register::of("PFWInjRvrtTms", at, Model704::PFW_INJ_RVRT_TMS),
        ],
        [
            Register::of("PFWAbsEna", at, Model704::PFW_ABS_ENA),
            Register::of("PFWAbsRvrtTms", at, Model704::PFW_ABS_RVRT_TMS),
        ],
    ];
    for place in all.into_iter().filter(|_| models.count(&[704]) > 0) {
        places.push((place, unit.read(place[1]).await?));
    }
    Ok(places)
}

/// A device that refuses, or takes another value in its place, is left with 0.
pub(crate) async fn leave(writer: &mut Writer<'_>, timer: Register, receipt: i32) -> Result<(), Fault> {
    if !writer.offer(timer, receipt, |quirks| &mut quirks.takes_receipts).await? {
        writer.ensure(timer, 0).await?;
    }
    Ok(())
}
