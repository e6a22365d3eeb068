//! One controlled quantity of one device, real or reactive power, whichever model it comes from.

use crate::Fault;
use crate::connection::{Connection, Register, Snapshot};
use crate::pinning::Pinning;
use crate::writer::Writer;
use feederwide_model::{Device, Levels, tolerance};

pub(crate) const WATTS_PER_MEGAWATT: f64 = 1e6;

/// A rating outside these comes from a scale factor that is garbage.
const LEAST_RATING_W: f64 = 1e-3;
const MOST_RATING_W: f64 = 1e10;

pub(crate) const DISABLED: i32 = 0;
pub(crate) const ENABLED: i32 = 1;

/// The registers of a control function.
pub(crate) struct Control {
    /// Its mode, and what it does when the timer runs out. With a `cap`, the value and the switch that it then reverts to.
    pub settings: Vec<(Register, i32)>,
    /// The length of its revert timer in seconds, if it has one.
    pub timer: Option<Register>,
    pub value: Register,
    /// For a setpoint that is made of two limits: the one on the other direction, which gets the negative of `value`.
    pub opposite: Option<Register>,
    /// What `value` can express.
    pub levels: Levels,
    pub enable: Register,
    /// What that holds while the function is on.
    pub on: i32,
    /// For a limit that also keeps the device's fallback cap: that cap, in counts. Such a control is never switched
    /// off. It is released by going back to this value, as it does by itself when its timer runs out.
    /// Under an operator's cap, the setpoint of a battery or a load has one of 0, and that of an inverter with a foreign limit has that cap.
    pub cap: Option<i32>,
    /// For a control that could keep one: the value and the switch that it reverts to.
    pub reversion: Option<[Register; 2]>,
    /// Whether the device may give less than its value although it is no limit, as a solar inverter may.
    pub is_ceiling: bool,
    pub pinning: Option<Pinning>,
}

/// How one control was found.
pub(crate) struct Found<T> {
    pub timer_s: i32,
    /// In MW or Mvar, or a curve.
    pub value: T,
    /// Whether it holds a setpoint, rather than nothing or its fallback.
    pub is_in_force: bool,
    /// Whether it is switched on, with the settings that we give it.
    pub is_set_up: bool,
    /// The same, whatever it reverts to.
    pub is_on: bool,
    /// Whether it rests at a cap, and is to keep none.
    pub has_former_cap: bool,
}

/// The levels of a 32-bit register of W or var, times ten to the `factor`. SunSpec allows factors from -10 to 10.
pub(crate) fn absolute(factor: i16) -> Option<Levels> {
    (-10..=10).contains(&factor).then(|| symmetric(10_f64.powi(factor.into()), i32::MAX.into()))
}

/// The levels of a 16-bit register of per cent of `full` W or var, times ten to the `factor`.
pub(crate) fn per_cent(factor: i16, full: f64) -> Option<Levels> {
    let step = 10_f64.powi(factor.into());
    let most_counts = (100.0 / step).round().min(i16::MAX.into());
    Some(symmetric(full * step / 100.0, most_counts))
        .filter(|_| (-10..=2).contains(&factor) && (LEAST_RATING_W..MOST_RATING_W).contains(&full))
}

/// The same for an upper limit, which cannot be negative.
pub(crate) fn limit(factor: i16, full: f64) -> Option<Levels> {
    per_cent(factor, full).map(|levels| Levels { least: 0.0, ..levels })
}

fn symmetric(step_w: f64, most_counts: f64) -> Levels {
    let step = step_w / WATTS_PER_MEGAWATT;
    Levels { step, least: -most_counts * step, most: most_counts * step }
}

impl Control {
    /// With no timer and no settings.
    pub fn new(value: Register, levels: Levels, enable: Register) -> Self {
        Self {
            settings: Vec::new(),
            timer: None,
            value,
            opposite: None,
            levels,
            enable,
            on: ENABLED,
            cap: None,
            reversion: None,
            is_ceiling: false,
            pinning: None,
        }
    }

    /// Whether `device` may be driven by it.
    pub fn suits(&self, device: &Device) -> bool {
        self.timer.is_some() || !device.has_timer()
    }

    /// Whether the device may give less than its value.
    pub fn is_limit(&self) -> bool {
        self.levels.least == 0.0
    }

    /// Has it stay on at these `counts` when its timer runs out. Returns nothing if it cannot.
    pub fn revert_to(&mut self, counts: i32) -> Option<()> {
        let [value, enable] = self.timer.and(self.reversion)?;
        self.settings.retain(|&(register, _)| register != enable);
        self.settings.splice(..0, [(value, counts), (enable, ENABLED)]);
        self.cap = Some(counts);
        Some(())
    }

    /// Whether the device has answered that it does not take what this is to revert to.
    pub fn is_reversion_refused(&self, fault: &Fault) -> bool {
        self.reversion.iter().flatten().any(|register| Some(register.name) == fault.refused_point())
    }

    /// The register's value for this many MW or Mvar. Nothing is rounded, since the proof is about exactly these.
    pub fn counts_of(&self, quantity: f64) -> Result<i32, Fault> {
        let counts = self.levels.count(quantity).ok_or(Fault::inexpressible(self.value.name, quantity))?;
        Ok(counts as i32)
    }

    /// The highest value of a limit that allows no more than this.
    pub fn counts_within(&self, mw: f64) -> i32 {
        let Levels { step, most, .. } = self.levels;
        ((mw + tolerance::DEVICE_MW / 2.0) / step).floor().clamp(0.0, (most / step).round()) as i32
    }

    /// Sets everything but the switch. The timer goes first, so that no value of ours is ever in force without it.
    pub async fn prepare(&self, writer: &mut Writer<'_>, counts: i32) -> Result<(), Fault> {
        self.prepare_for(writer, counts, writer.timer_s).await
    }

    /// The same with a timer of these `seconds`, in place of the claim's.
    pub async fn prepare_for(&self, writer: &mut Writer<'_>, counts: i32, seconds: i32) -> Result<(), Fault> {
        self.time_for(writer, counts, seconds).await?;
        for &(register, setting) in &self.settings {
            writer.ensure(register, setting).await?;
        }
        if self.cap.is_some() && writer.timer_s > 0 {
            // Its switch is on already, so the value takes effect at once. Writing the switch starts the timer.
            let is_off = writer.device.read(self.enable).await? == DISABLED;
            if is_off && self.is_limit() {
                self.release(writer).await?;
            }
            if !is_off || self.is_limit() {
                self.enable(writer).await?;
            }
        }
        self.set_value(writer, counts).await
    }

    /// A lifted limit whose timer alone had been restarted would outlast the setpoint.
    pub async fn lower_first(&self, writer: &mut Writer<'_>, counts: i32) -> Result<(), Fault> {
        let found = self.read(writer.device).await?;
        if found.is_in_force && found.is_set_up && counts < writer.device.read(self.value).await? {
            self.set_value(writer, counts).await?;
        }
        Ok(())
    }

    pub async fn set_timer(&self, writer: &mut Writer<'_>, seconds: i32) -> Result<(), Fault> {
        writer.ensure_all(self.timer.map(|timer| (timer, seconds)).as_slice()).await
    }

    pub async fn set_value(&self, writer: &mut Writer<'_>, counts: i32) -> Result<(), Fault> {
        let values = self.values_for(writer.device, counts).await?;
        writer.ensure_all(&values).await
    }

    /// Of two limits, the one that rises goes first, since a device may refuse a pair that leaves it no power at all.
    pub async fn values_for(
        &self,
        device: &mut Connection,
        counts: i32,
    ) -> Result<Vec<(Register, i32)>, Fault> {
        let mut values = vec![(self.value, counts)];
        values.extend(self.opposite.map(|opposite| (opposite, -counts)));
        if counts < device.read(self.value).await? {
            values.reverse();
        }
        Ok(values)
    }

    pub async fn enable(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        writer.set(self.enable, self.on).await
    }

    /// Has a setpoint keep its value as its timer switches it off. A renewal that lands just after that then brings back no other.
    pub async fn outlast_timer(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        let Some([reverted, afterwards]) =
            self.reversion.filter(|_| self.cap.is_none() && writer.timer_s > 0)
        else {
            return Ok(());
        };
        if writer.device.holds(&[(afterwards, DISABLED)]).await? {
            let counts = writer.device.read(self.value).await?;
            writer.offer(reverted, counts, |quirks| &mut quirks.takes_revert_values).await?;
        }
        Ok(())
    }

    pub async fn release(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        if let Some(&reversion) = self.cap.and(self.settings.first())
            && !writer.device.holds(&[reversion]).await?
        {
            self.move_cap(writer).await?;
        }
        if let Some(cap) = self.cap {
            return writer.set(self.value, cap).await;
        }
        let afterwards = writer.device.snapshot(self.reversion.map(|[_, enable]| enable).as_slice()).await?;
        let was_pinned = self.pinned_under(writer.device).await?.is_some();
        writer.set(self.enable, DISABLED).await?;
        if was_pinned {
            self.set_timer(writer, writer.timer_s).await?;
            self.give_keeper_back(writer).await?;
        }
        // A timer that still runs would bring a former cap back.
        match afterwards[..] {
            [(enable, ENABLED)] => writer.set(enable, DISABLED).await,
            _ => Ok(()),
        }
    }

    /// Sees that a control with a cap, and with no setpoint in force, holds that cap and would revert to it.
    /// One without is switched off if it rests at a former one.
    pub async fn keep_cap(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        let Some(cap) = self.cap else { return self.drop_former_cap(writer).await };
        if self.rests_at_other_cap(writer.device).await? {
            self.move_cap(writer).await?;
        }
        for &(register, value) in self.settings.iter().chain(&[(self.value, cap), (self.enable, ENABLED)]) {
            writer.ensure(register, value).await?;
        }
        Ok(())
    }

    /// Switches it off if it rests at a former cap. Otherwise the next value would take effect at once, under no timer.
    pub async fn drop_former_cap(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        if self.rests_at_former_cap(writer.device).await? { self.release(writer).await } else { Ok(()) }
    }

    /// Whether it stands at the value to which it would revert, and is to keep another cap than that.
    pub async fn rests_at_other_cap(&self, device: &mut Connection) -> Result<bool, Fault> {
        let Some(&(reverted, cap)) = self.cap.and(self.settings.first()) else { return Ok(false) };
        let counts = device.read(self.value).await?;
        let switches = self.reversion.map(|[_, afterwards]| afterwards).into_iter().chain([self.enable]);
        let resting = Vec::from_iter(switches.map(|switch| (switch, ENABLED)).chain([(reverted, counts)]));
        Ok(counts != cap && device.holds(&resting).await?)
    }

    /// Between two writes it would seem to hold a setpoint, which no timer ends. So this makes one, if the device takes that.
    pub async fn move_cap(&self, writer: &mut Writer<'_>) -> Result<(), Fault> {
        let Some(&(reverted, cap)) = self.settings.first() else { return Ok(()) };
        writer
            .try_span(&[(self.value, cap), (reverted, cap)], |quirks| &mut quirks.takes_pairs)
            .await
            .map(drop)
    }

    /// The cap to which it is set to revert, in counts, and whether that is tighter than the one that it is to keep.
    pub async fn kept_cap(&self, device: &mut Connection) -> Result<Option<(i32, bool)>, Fault> {
        let value = match self.reversion {
            Some([value, enable]) if device.holds(&[(enable, ENABLED)]).await? => value,
            None if self.pinned_under(device).await?.is_some() => self.value,
            _ => return Ok(None),
        };
        if device.read(self.enable).await? == DISABLED {
            return Ok(None);
        }
        let (counts, most) = (device.read(value).await?, self.counts_within(f64::MAX));
        let is_cap =
            if self.is_limit() || self.is_ceiling { (0..most).contains(&counts) } else { counts == 0 };
        Ok(is_cap.then_some((counts, counts < self.cap.or(self.pinned_counts()).unwrap_or(most))))
    }

    /// What a limit has been set to since it was `left` so, in counts and in MW, unless its timer has done that.
    pub async fn overwritten(
        &self,
        device: &mut Connection,
        left: &Snapshot,
    ) -> Result<Option<(i32, f64)>, Fault> {
        let (counts, is_on) = (device.read(self.value).await?, device.read(self.enable).await? == self.on);
        let has_changed = left.iter().any(|&(register, was)| register == self.value && was != counts);
        let reverted = device.snapshot(self.reversion.map(|[value, _]| value).as_slice()).await?;
        let has_reverted = self.cap == Some(counts) || reverted.iter().any(|&(_, to)| to == counts);
        let is_limiting = self.is_limit() && is_on && (0..self.counts_within(f64::MAX)).contains(&counts);
        Ok((is_limiting && has_changed && !has_reverted)
            .then(|| (counts, f64::from(counts) * self.levels.step)))
    }

    /// Whether it is to keep no cap, and stands at one to which it would revert.
    async fn rests_at_former_cap(&self, device: &mut Connection) -> Result<bool, Fault> {
        if self.pinned_under(device).await?.is_some() {
            return Ok(self.pinned_counts().is_none());
        }
        let Some([value, enable]) = self.reversion.filter(|_| self.cap.is_none()) else { return Ok(false) };
        Ok(device.read(enable).await? == ENABLED
            && device.read(self.enable).await? != DISABLED
            && device.read(value).await? == device.read(self.value).await?
            && (self.is_limit() || self.is_ceiling || device.read(value).await? == 0))
    }

    pub async fn read(&self, device: &mut Connection) -> Result<Found<f64>, Fault> {
        let mut found = Vec::new();
        for &(register, _) in &self.settings {
            found.push(device.read(register).await?);
        }
        let has_settings = self.settings.iter().map(|(_, setting)| setting).eq(&found);
        let is_reversion = |register| self.reversion.is_some_and(|pair| pair.contains(register));
        let has_mode = self
            .settings
            .iter()
            .zip(&found)
            .all(|((register, set), found)| set == found || is_reversion(register));
        let timer_s =
            device.snapshot(self.timer.as_slice()).await?.first().map_or(0, |&(_, seconds)| seconds);
        let (counts, switch) = (device.read(self.value).await?, device.read(self.enable).await?);
        let is_enabled = switch != DISABLED;
        let value = f64::from(counts) * self.levels.step;
        // Some makes show a value as not implemented until it has been written.
        let has_value = self.levels.count(value).is_some()
            && device.holds(self.opposite.map(|opposite| (opposite, -counts)).as_slice()).await?;
        // It may rest at a cap that was counted for another `WMax`, or another case.
        let is_at_cap = self.cap.is_some_and(|cap| counts == cap || found == [counts, ENABLED]);
        let pinned_under = self.pinned_under(device).await?;
        let is_pinned = pinned_under.is_some();
        let has_settings = has_settings && (!is_pinned || self.pinned_counts() == Some(counts));
        let has_former_cap = is_enabled && !has_settings && self.rests_at_former_cap(device).await?;
        Ok(Found {
            timer_s: pinned_under.unwrap_or(timer_s),
            value,
            is_in_force: is_enabled && !is_at_cap && !is_pinned && !has_former_cap,
            has_former_cap,
            is_on: switch == self.on && has_mode && has_value,
            is_set_up: switch == self.on && has_settings && has_value,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantity_has_its_exact_count_or_none() {
        let count = |levels: Levels, watts: f64| levels.count(watts / WATTS_PER_MEGAWATT);
        assert_eq!(
            [-12_350.0, -12_346.0].map(|watts| count(absolute(1).unwrap(), watts)),
            [Some(-1235.0), None]
        );
        assert_eq!(count(absolute(-6).unwrap(), 12_346.0), None);
        let counts =
            [-5.0, 0.0, 1234.0, 1235.0, 5000.0, 6000.0].map(|watts| count(limit(-1, 5000.0).unwrap(), watts));
        assert_eq!(counts, [None, Some(0.0), None, Some(247.0), Some(1000.0), None]);
        assert_eq!(count(per_cent(-1, 5000.0).unwrap(), -5005.0), None);
        assert_eq!(limit(0, 0.0), None);
    }
}
