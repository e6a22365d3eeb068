//! One controlled quantity of one device, real or reactive power, whichever model it comes from.

use super::Fault;
use super::modbus::{Connection, Permit, Register};
use crate::clock;
use feederwide_model::Instant;
use std::ops::RangeInclusive;

pub(super) const DISABLED: i32 = 0;
const ENABLED: i32 = 1;

/// The registers of a control function with a revert timer.
pub(super) struct Control {
    /// Its mode, and what it does when the timer runs out.
    pub settings: Vec<(Register, i32)>,
    /// The timer's length in seconds.
    pub timer: Register,
    pub value: Register,
    pub scale: Scale,
    pub enable: Register,
}

/// From W or var to the counts in a register.
#[derive(Clone, Debug)]
pub(super) struct Scale {
    per_count: f64,
    counts: RangeInclusive<f64>,
    is_limit: bool,
}

impl Scale {
    /// A 32-bit register of W or var, times ten to the `factor`.
    pub fn absolute(factor: i16) -> Self {
        Self {
            per_count: 10_f64.powi(factor.into()),
            counts: -f64::from(i32::MAX)..=i32::MAX.into(),
            is_limit: false,
        }
    }

    /// A 16-bit register of per cent of `full`, times ten to the `factor`.
    pub fn per_cent(factor: i16, full: f64) -> Self {
        let step = 10_f64.powi(factor.into());
        let most = (100.0 / step).round().min(i16::MAX.into());
        Self { per_count: full * step / 100.0, counts: -most..=most, is_limit: false }
    }

    /// The same for an upper limit, which 100 per cent also meets when more is allowed.
    pub fn limit(factor: i16, full: f64) -> Self {
        let scale = Self::per_cent(factor, full);
        Self { counts: 0.0..=*scale.counts.end(), is_limit: true, ..scale }
    }

    /// The nearest count. Nothing else is clamped: a device must not be said to follow a setpoint that it cannot.
    fn counts_of(&self, quantity: f64) -> Option<i32> {
        let counts = (quantity / self.per_count).round();
        let most = *self.counts.end();
        let counts = if self.is_limit && counts.is_finite() { counts.min(most) } else { counts };
        self.counts.contains(&counts).then_some(counts as i32)
    }
}

impl Control {
    /// Sets everything but the switch. The timer goes first, so that no value of ours is ever in force without it.
    pub async fn prepare(&self, device: &Connection, quantity: f64, revert_s: i32) -> Result<(), Fault> {
        let counts = self.scale.counts_of(quantity);
        let counts = counts.ok_or(Fault::OutOfRange { point: self.value.name, wanted: quantity })?;
        self.set_timer(device, revert_s).await?;
        for &(register, setting) in &self.settings {
            device.set(register, setting, Permit::Change).await?;
        }
        device.set(self.value, counts, Permit::Change).await
    }

    pub async fn timer_s(&self, device: &Connection) -> Result<i32, Fault> {
        device.read(self.timer).await
    }

    pub async fn set_timer(&self, device: &Connection, timer_s: i32) -> Result<(), Fault> {
        device.set(self.timer, timer_s, Permit::Change).await
    }

    pub async fn enable(&self, device: &Connection, permit: Permit) -> Result<(), Fault> {
        device.set(self.enable, ENABLED, permit).await
    }

    pub async fn disable(&self, device: &Connection) -> Result<(), Fault> {
        device.set(self.enable, DISABLED, Permit::Change).await
    }

    pub async fn is_enabled(&self, device: &Connection) -> Result<bool, Fault> {
        Ok(device.read(self.enable).await? != DISABLED)
    }

    /// The quantity in force, if it is set up as we would have left it, and when the switch was asked for. That is read
    /// last, so that a renewal can follow at once.
    pub async fn held(&self, device: &Connection, timer_s: i32) -> Result<Option<(f64, Instant)>, Fault> {
        for &(register, setting) in [(self.timer, timer_s)].iter().chain(&self.settings) {
            if device.read(register).await? != setting {
                return Ok(None);
            }
        }
        let quantity = f64::from(device.read(self.value).await?) * self.scale.per_count;
        let read_at = clock::now();
        Ok(self.is_enabled(device).await?.then_some((quantity, read_at)))
    }

    /// Whether writing `wanted` would leave the register as it is with `held`.
    pub fn is_same(&self, held: f64, wanted: f64) -> bool {
        self.scale.counts_of(wanted) == Some((held / self.scale.per_count).round() as i32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantity_takes_the_nearest_count_or_none() {
        assert_eq!(Scale::absolute(1).counts_of(-12_346.0), Some(-1235));
        assert_eq!(Scale::absolute(-6).counts_of(12_346.0), None);
        let limit = Scale::limit(-1, 5000.0);
        let counts = [-3.0, -0.01, 1234.0, 6000.0].map(|watts| limit.counts_of(watts));
        assert_eq!(counts, [None, Some(0), Some(247), Some(1000)]);
        assert_eq!(Scale::per_cent(-1, 5000.0).counts_of(-5003.0), None);
        assert_eq!(Scale::limit(0, 0.0).counts_of(1.0), None);
    }
}
