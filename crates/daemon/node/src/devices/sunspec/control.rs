//! One controlled quantity of one device, real or reactive power, whichever model it comes from.

use super::Fault;
use super::modbus::{Connection, Permit, Register};
use crate::clock;
use feederwide_model::{Instant, Levels};

const WATTS_PER_MEGAWATT: f64 = 1e6;

pub(super) const DISABLED: i32 = 0;
pub(super) const ENABLED: i32 = 1;

/// The registers of a control function with a revert timer.
pub(super) struct Control {
    /// Its mode, and what it does when the timer runs out.
    pub settings: Vec<(Register, i32)>,
    /// The timer's length in seconds.
    pub timer: Register,
    pub value: Register,
    /// What `value` can express.
    pub levels: Levels,
    pub enable: Register,
    /// For a limit that also keeps the device's fallback cap: that cap, in counts. Such a control is never switched
    /// off. It is released by going back to this value, as it does by itself when its timer runs out.
    pub cap: Option<i32>,
}

/// The levels of a 32-bit register of W or var, times ten to the `factor`.
pub(super) fn absolute(factor: i16) -> Levels {
    symmetric(10_f64.powi(factor.into()), i32::MAX.into())
}

/// The levels of a 16-bit register of per cent of `full` W or var, times ten to the `factor`.
pub(super) fn per_cent(factor: i16, full: f64) -> Option<Levels> {
    let step = 10_f64.powi(factor.into());
    let most_counts = (100.0 / step).round().min(i16::MAX.into());
    Some(symmetric(full * step / 100.0, most_counts))
        .filter(|levels| levels.step > 0.0 && levels.most.is_finite())
}

/// The same for an upper limit, which cannot be negative.
pub(super) fn limit(factor: i16, full: f64) -> Option<Levels> {
    per_cent(factor, full).map(|levels| Levels { least: 0.0, ..levels })
}

fn symmetric(step_w: f64, most_counts: f64) -> Levels {
    let step = step_w / WATTS_PER_MEGAWATT;
    Levels { step, least: -most_counts * step, most: most_counts * step }
}

impl Control {
    /// The register's value for this many MW or Mvar. Nothing is rounded, since the proof is about exactly these.
    pub fn counts_of(&self, quantity: f64) -> Result<i32, Fault> {
        let inexpressible =
            Fault::Inexpressible { point: self.value.name, wanted: quantity * WATTS_PER_MEGAWATT };
        self.levels.count(quantity).map(|counts| counts as i32).ok_or(inexpressible)
    }

    /// Sets everything but the switch. The timer goes first, so that no value of ours is ever in force without it.
    pub async fn prepare(&self, device: &Connection, counts: i32, revert_s: i32) -> Result<(), Fault> {
        self.set_timer(device, revert_s).await?;
        for &(register, setting) in &self.settings {
            device.set(register, setting, Permit::Change).await?;
        }
        if self.cap.is_some() {
            // Its switch is on already, so the value takes effect at once. Writing the switch starts the timer.
            if !self.is_enabled(device).await? {
                self.release(device).await?;
            }
            self.enable(device, Permit::Change).await?;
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

    pub async fn release(&self, device: &Connection) -> Result<(), Fault> {
        let (register, value) = self.cap.map_or((self.enable, DISABLED), |cap| (self.value, cap));
        device.set(register, value, Permit::Change).await
    }

    /// Whether it holds a setpoint, rather than nothing or its cap.
    pub async fn is_in_force(&self, device: &Connection) -> Result<bool, Fault> {
        Ok(self.is_enabled(device).await?
            && (self.cap.is_none() || Some(device.read(self.value).await?) != self.cap))
    }

    /// Sees that a control with a cap, and with no setpoint in force, holds that cap and would revert to it.
    pub async fn keep_cap(&self, device: &Connection) -> Result<(), Fault> {
        let Some(cap) = self.cap else { return Ok(()) };
        for &(register, value) in self.settings.iter().chain(&[(self.value, cap), (self.enable, ENABLED)]) {
            if device.read(register).await? != value {
                device.set(register, value, Permit::Change).await?;
            }
        }
        Ok(())
    }

    async fn is_enabled(&self, device: &Connection) -> Result<bool, Fault> {
        Ok(device.read(self.enable).await? != DISABLED)
    }

    /// The MW or Mvar in force, if it is set up as we would have left it, and when the switch was asked for. That is read
    /// last, so that a renewal can follow at once.
    pub async fn held(&self, device: &Connection, timer_s: i32) -> Result<Option<(f64, Instant)>, Fault> {
        for &(register, setting) in [(self.timer, timer_s)].iter().chain(&self.settings) {
            if device.read(register).await? != setting {
                return Ok(None);
            }
        }
        let quantity = f64::from(device.read(self.value).await?) * self.levels.step;
        let read_at = clock::now();
        Ok(self.is_enabled(device).await?.then_some((quantity, read_at)))
    }

    /// Whether writing `wanted` would leave the register as it is with `held`.
    pub fn is_same(&self, held: f64, wanted: f64) -> bool {
        self.levels.count(wanted) == Some((held / self.levels.step).round())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantity_has_its_exact_count_or_none() {
        let count = |levels: Levels, watts: f64| levels.count(watts / WATTS_PER_MEGAWATT);
        assert_eq!([-12_350.0, -12_346.0].map(|watts| count(absolute(1), watts)), [Some(-1235.0), None]);
        assert_eq!(count(absolute(-6), 12_346.0), None);
        let counts =
            [-5.0, 0.0, 1234.0, 1235.0, 5000.0, 6000.0].map(|watts| count(limit(-1, 5000.0).unwrap(), watts));
        assert_eq!(counts, [None, Some(0.0), None, Some(247.0), Some(1000.0), None]);
        assert_eq!(count(per_cent(-1, 5000.0).unwrap(), -5005.0), None);
        assert_eq!(limit(0, 0.0), None);
    }
}
