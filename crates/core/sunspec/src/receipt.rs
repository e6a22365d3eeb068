//! What a device keeps for the driver, of a setting that has no timer to restore it. That outlasts any disk.
//!
//! A *receipt* stands in the revert timer of a power factor that is off, if that was 0. As a timer it lasts 34 years, which means the same.

use crate::Fault;
use crate::connection::{Connection, Register};
use crate::models::Models;
use crate::writer::Writer;
use sunspec::models::model704::Model704;

/// This plus a `WRmp` that has been slowed.
pub(crate) const FOR_RAMP: i32 = 1 << 30;

/// The driver has switched this timer's own power factor off.
pub(crate) const FOR_POWER_FACTOR: i32 = FOR_RAMP | 1 << 16;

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
