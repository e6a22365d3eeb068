//! Keeping an operator's cap in a control of model 123 or 124, which has no value to revert to.
//!
//! While it stands at that cap it is *pinned*: its timer is set to 0. Like one that has reverted, it then holds no setpoint.
//! The claim, which is the length of that timer, is meanwhile kept by the timer of reactive power.

use crate::Fault;
use crate::connection::{Connection, Register};
use crate::control::{Control, DISABLED};
use crate::writer::Writer;

pub(crate) const ANY_CLAIM: (i32, i32) = (1, i32::MAX);

#[derive(Clone, Copy)]
pub(crate) struct Pinning {
    /// The other timer.
    pub keeper: Register,
    /// Whether that has no other use, so that it is 0 unless it keeps the claim.
    pub is_borrowed: bool,
    /// The least and the greatest length that is taken for a claim there.
    pub claims: (i32, i32),
    /// The value at which the orders have it pinned, if any.
    pub counts: Option<i32>,
}

impl Control {
    /// Its claim, if it is pinned.
    pub async fn pinned_under(&self, device: &mut Connection) -> Result<Option<i32>, Fault> {
        let Some((Pinning { keeper, claims: (least, most), .. }, timer)) = self.pinning.zip(self.timer)
        else {
            return Ok(None);
        };
        let is_unending = device.read(timer).await? == 0 && device.read(self.enable).await? != DISABLED;
        let claim = device.read(keeper).await?;
        Ok((is_unending && (least..=most).contains(&claim)).then_some(claim))
    }

    pub fn pinned_counts(&self) -> Option<i32> {
        self.pinning?.counts
    }

    /// Pins it if it stands at its cap. Only a write of its switch ends a timer that runs.
    pub async fn pin(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        let Some((Pinning { keeper, counts: Some(counts), .. }, timer)) = self.pinning.zip(self.timer) else {
            return Ok(());
        };
        let is_at_cap = writer.device.holds(&[(self.value, counts), (self.enable, self.on)]).await?;
        if is_at_cap && writer.timer_s > 0 && writer.device.read(timer).await? != 0 {
            writer.ensure(keeper, writer.timer_s).await?;
            writer.set(timer, 0).await?;
            self.enable(writer).await?;
        }
        Ok(())
    }

    /// Sets its timer, unless it is to stay pinned with these `counts`. One that was pinned starts at once.
    pub async fn time_for(&self, writer: &mut Writer<'_>, counts: i32, seconds: i32) -> Result<(), Fault> {
        let is_pinned = self.pinned_under(writer.device).await?.is_some();
        if !is_pinned || self.pinned_counts() != Some(counts) {
            self.set_timer(writer, seconds).await?;
            if is_pinned {
                self.enable(writer).await?;
                self.give_keeper_back(writer).await?;
            }
        }
        Ok(())
    }

    /// Once it is no longer pinned.
    pub async fn give_keeper_back(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        let borrowed = self.pinning.filter(|pinning| pinning.is_borrowed);
        writer.ensure_all(borrowed.map(|pinning| (pinning.keeper, 0)).as_slice()).await
    }
}
