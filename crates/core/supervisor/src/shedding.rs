//! How far a device's real power gives way from its setpoint, while something is measured beyond its limit.
//!
//! | device | gives way to | at most to |
//! | --- | --- | --- |
//! | a solar inverter | an overload by export towards the source, or a high voltage of its own | 0 |
//! | a battery or a flexible load | an overload by import, or a low voltage | the top of its forecast range |
//!
//! ```text
//! d(power)/dt = ∓ rate × rating × overload            rate = min(FASTEST_RATE, DELAY_GAIN / delay)
//! ```
//!
//! An integrator with a gain `k` and a delay `d` is stable while `k d < π/2`. Here `k` is the rate times the ratio of the
//! devices' ratings to the line's, so `DELAY_GAIN` allows that ratio to be about three. The result is written only together
//! with a setpoint or into one that is in force, so a release ends it too.
//!
//! A client that polls adds that time to the delay. Its power moves once for each poll, as soon as it has posted a voltage.
//!
//! No voltage counts that the proved point may have, so that point stays an equilibrium. Sun beyond that point is shed
//! outright. Any more is shed along a droop, so that neighbours share it, and so that a meter's error costs little.
//! A margin allows for that error already, and then the droop is steeper.
//!
//! Behind a weak line a step could overshoot, and the curves would then swing with it. So none goes further than the voltage
//! asks, by the steepest slope that the device has lately measured between the two.

use feederwide_model::{
    Capability, ControlMode, Device, DeviceKind, Instant, Leeway, Levels, METER_INTERVAL, Overload, Setpoint,
    Terminals, tolerance,
};
use std::time::Duration;

/// In ratings a second, for an overload of 100%.
const FASTEST_RATE: f64 = 0.3;
const DELAY_GAIN: f64 = 0.5;

/// A voltage that is this far off counts as an overload of 100%. All the sun of a weak feeder raises it three times as far.
const OVERLOAD_PU: f64 = 0.05;

/// The droop: a voltage that stays this far off takes a whole rating from the proved point.
const DROOP_PU: f64 = 0.02;

/// It sheds from at most this far inside its bound. With all that room, the droop ends at the bound.
const ROOM_PU: f64 = tolerance::CURVE_PU + tolerance::VOLTAGE_PU;

/// A device is read at every step while its voltage is this near to where it sheds.
const WATCH_PU: f64 = 0.005;

/// A device trips before its voltage is this far beyond a limit, so such a reading is wrong.
const PLAUSIBLE_PU: f64 = 0.15;

/// A cap far above the output would do nothing, so an overload first brings it to within this share of the rating.
const HEADROOM_SHARE: f64 = 0.02;

/// Meters lag, so a slope that is measured leaves at least this share of the one before.
const KEPT_REACH: f64 = 0.9;

/// The time between two steps: at least the first with news, and the second without.
const SHORTEST_STEP: Duration = Duration::from_millis(500);
const LONGEST_STEP: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(crate) struct Shedding {
    /// `None` for a device that does not shed.
    rating_mw: Option<f64>,
    /// Whether it gives way by injecting more, and so answers an overload by import.
    is_load: bool,
    pub leeway: Option<Leeway>,
    overload: Option<Overload>,
    has_news: bool,
    /// Whether its last voltage was near where it sheds, and it has something to shed.
    is_watched: bool,
    /// The real power that takes the place of the setpoint's.
    shed_mw: Option<f64>,
    stepped_at: Instant,
    /// The real power and the voltage that it measured at that step.
    last: Option<(f64, f64)>,
    /// How far its whole rating moves its voltage, together with all that moves alike.
    reach_pu: f64,
    /// That of a client, or else 0.
    pub poll: Duration,
    /// When a client's power last moved, and when it last had a voltage.
    moved_at: Instant,
    measured_at: Option<Instant>,
}

impl Shedding {
    pub fn new(device: &Device) -> Self {
        let rating_mw = (device.control == ControlMode::Curve).then(|| device.most_p());
        Self { rating_mw, is_load: device.kind != DeviceKind::Solar, ..Self::default() }
    }

    pub fn hear(&mut self, overload: Overload) {
        if overload.is_import == self.is_load {
            (self.overload, self.has_news) = (Some(overload), true);
        }
    }

    /// A cap that has held it at `mw` is changed. Its curve has followed the voltage meanwhile, and takes 20 s to return. So it
    /// comes back as if it had shed that far, and only as its voltage allows.
    pub fn come_back_from(&mut self, mw: f64, now: Instant) {
        if self.rating_mw.is_some() {
            (self.shed_mw, self.stepped_at) = (Some(mw), now);
        }
    }

    /// When the next step is due, unless there is nothing to shed, to give back or to watch.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        let is_overloaded = self.fresh(now).is_some_and(|overload| overload.share > 0.0);
        let is_busy = self.shed_mw.is_some() || self.is_watched || is_overloaded;
        let wait = if self.has_news { SHORTEST_STEP } else { LONGEST_STEP };
        self.rating_mw.filter(|_| is_busy).map(|_| self.stepped_at + wait)
    }

    /// Takes a step, if that is due. The device has been `told` this, and may have said what it measures.
    pub fn step(&mut self, told: Setpoint, able: Capability, measured: Option<Terminals>, now: Instant) {
        let Some(rating_mw) = self.rating_mw else { return };
        let farthest_mw = self.farthest_mw(told, able, rating_mw);
        let excess_pu = measured.and_then(|at| self.excess_pu(told, at));
        // A client has none from each change of its control until its next post.
        self.measured_at = excess_pu.and(Some(now)).or(self.measured_at);
        let awaits_post = excess_pu.is_none() && self.measured_at.is_some_and(|at| now < at + 2 * self.poll);
        if !awaits_post {
            self.is_watched = excess_pu > Some(-WATCH_PU) && self.gives_way(told.told_p(), farthest_mw);
        }
        if self.due(now).is_none_or(|due| now < due) {
            return;
        }
        if awaits_post || now < self.moved_at + self.poll {
            (self.has_news, self.stepped_at) = (false, now);
            return;
        }
        let elapsed =
            self.shed_mw.map_or(METER_INTERVAL, |_| LONGEST_STEP.min(now - self.stepped_at)).max(self.poll);
        let lag = METER_INTERVAL.max(self.poll);
        let rate = |age: Duration| FASTEST_RATE.min(DELAY_GAIN / (age + lag).as_secs_f64());
        let held_mw = self.power(told.told_p(), None).unwrap_or(told.told_p());
        let output_mw = measured.map(|at| at.power.p).filter(|&mw| !self.is_load && mw >= 0.0);
        let binding_mw = output_mw.map_or(held_mw, |mw| held_mw.min(mw + HEADROOM_SHARE * rating_mw));

        let for_lines = self
            .fresh(now)
            .map_or(-Overload::MOST_ROOM * FASTEST_RATE, |news| news.share * rate(now - news.measured_at));
        let span_pu = DROOP_PU - (DROOP_PU - ROOM_PU) * self.room_pu(told) / ROOM_PU;
        let droop_pu = span_pu * (self.sign() * (binding_mw - told.p)).max(0.0) / rating_mw;
        self.note_slope(measured.filter(|_| excess_pu.is_some()), rating_mw);
        let for_voltage = excess_pu.map(|excess_pu| {
            let to_bound = ((self.reach_pu + span_pu) * elapsed.as_secs_f64()).recip();
            (excess_pu - droop_pu) * to_bound.min(rate(Duration::ZERO) / OVERLOAD_PU)
        });
        let speed = for_voltage.into_iter().fold(for_lines, f64::max);

        let from_mw = if speed > 0.0 { binding_mw } else { held_mw };
        let to_mw = from_mw + self.sign() * speed * elapsed.as_secs_f64() * rating_mw;
        self.shed_mw = Some(if self.gives_way(farthest_mw, to_mw) { farthest_mw } else { to_mw });
        (self.shed_mw, self.has_news, self.stepped_at) = (self.power(told.told_p(), None), false, now);
        if self.shed_mw.unwrap_or(told.told_p()) != held_mw {
            self.moved_at = now;
        }
    }

    fn note_slope(&mut self, measured: Option<Terminals>, rating_mw: f64) {
        let new = measured.and_then(|at| Some((at.power.p, at.v_pu?)));
        let former = std::mem::replace(&mut self.last, new).filter(|_| self.shed_mw.is_some());
        if let Some(((former_mw, former_pu), (mw, v_pu))) = former.zip(new)
            && (mw - former_mw).abs() > HEADROOM_SHARE * rating_mw
        {
            self.reach_pu =
                (rating_mw * (v_pu - former_pu) / (mw - former_mw)).max(KEPT_REACH * self.reach_pu);
        }
    }

    /// A battery leaves room for the reactive power that it is `told`.
    fn farthest_mw(&self, told: Setpoint, able: Capability, rating_mw: f64) -> f64 {
        let room_mw = (able.s_max.min(rating_mw).powi(2) - told.q.powi(2)).max(0.0).sqrt();
        match self.leeway {
            _ if !self.is_load => 0.0,
            Some(leeway) => leeway.most_mw.min(able.p_max).min(room_mw),
            None => told.p,
        }
    }

    /// The real power in place of `told_mw`, on one of these levels, if the device is giving way.
    pub fn power(&self, told_mw: f64, levels: Option<Levels>) -> Option<f64> {
        let on_level = |mw: f64| levels.map_or(mw, |Levels { step, .. }| (mw / step).floor() * step);
        self.shed_mw.map(on_level).filter(|&mw| self.gives_way(told_mw, mw))
    }

    /// Whether a change between these two powers sheds more.
    pub fn gives_way(&self, from_mw: f64, to_mw: f64) -> bool {
        self.sign() * (to_mw - from_mw) > 0.0
    }

    fn sign(&self) -> f64 {
        if self.is_load { 1.0 } else { -1.0 }
    }

    /// How far its voltage is beyond where it sheds.
    fn excess_pu(&self, told: Setpoint, at: Terminals) -> Option<f64> {
        let bound_pu = self.leeway?.proved_pu[usize::from(!self.is_load)];
        let v_pu = at.v_pu.filter(|v_pu| (v_pu - bound_pu).abs() < PLAUSIBLE_PU)?;
        Some(self.sign() * (bound_pu - v_pu) + self.room_pu(told))
    }

    /// How far inside the proved bound that is: up to a dead band, if its curve shows the proved point to be farther in.
    fn room_pu(&self, told: Setpoint) -> f64 {
        let (side, Some(leeway)) = (usize::from(!self.is_load), self.leeway.filter(|_| told.slope > 0.0))
        else {
            return 0.0;
        };
        (self.sign() * (told.curve().0[1 + side].v_pu - leeway.proved_pu[side])).clamp(0.0, ROOM_PU)
    }

    fn fresh(&self, now: Instant) -> Option<Overload> {
        self.overload.filter(|overload| now < overload.expires)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{DeviceId, Power};

    /// How far the voltage still goes over its bound after a minute, if the inverter's whole rating moves it by `reach_pu`.
    /// It is proved at half its rating, and has sun for more. A load nearby lowers the voltage by another 0.004 pu every 20 s.
    fn lasting_excess_pu(reach_pu: f64) -> f64 {
        let device =
            Device { control: ControlMode::Curve, ..Device::new(DeviceId(0), DeviceKind::Solar, 1.0) };
        let leeway = Some(Leeway { most_mw: 1.0, proved_pu: [0.95, 1.05] });
        let mut shedding = Shedding { leeway, ..Shedding::new(&device) };
        let told = Setpoint { cap: Some(0.6), ..Power { p: 0.5, q: 0.0 }.into() };
        let excesses_pu = (1..60).map(|step| {
            let p = shedding.power(0.6, None).unwrap_or(0.6);
            let excess_pu = reach_pu * (p - 0.5) - 0.004 * f64::from(step / 10);
            let measured = Terminals { power: Power { p, q: 0.0 }, v_pu: Some(1.05 + excess_pu) };
            shedding.step(
                told,
                Capability::default(),
                Some(measured),
                Instant::default() + step * LONGEST_STEP,
            );
            excess_pu
        });
        excesses_pu.skip(30).fold(0.0, f64::max)
    }

    #[test]
    fn it_settles_at_the_bound_however_weak_its_line() {
        for reach_pu in [0.1, 0.2, 0.3, 0.4, 0.6] {
            let excess_pu = lasting_excess_pu(reach_pu);
            assert!(excess_pu < tolerance::VOLTAGE_PU, "it swings by {excess_pu} for {reach_pu}");
        }
    }

    /// It takes each new power at its next poll, and posts midway between two.
    #[test]
    fn a_client_that_polls_settles_there_too() {
        let device =
            Device { control: ControlMode::Curve, ..Device::new(DeviceId(0), DeviceKind::Solar, 1.0) };
        let leeway = Some(Leeway { most_mw: 1.0, proved_pu: [0.95, 1.05] });
        let mut shedding = Shedding { leeway, poll: 5 * LONGEST_STEP, ..Shedding::new(&device) };
        let (told, mut p, mut posted) =
            (Setpoint { cap: Some(0.7), ..Power { p: 0.5, q: 0.0 }.into() }, 0.7, None);
        for step in 1..120 {
            let wanted = shedding.power(0.7, None).unwrap_or(0.7);
            if step % 5 == 0 && std::mem::replace(&mut p, wanted) != wanted {
                posted = None;
            }
            let excess_pu = 0.08 * (p - 0.5);
            if step % 5 == 2 {
                posted = Some(Terminals { power: Power { p, q: 0.0 }, v_pu: Some(1.05 + excess_pu) });
            }
            shedding.step(told, Capability::default(), posted, Instant::default() + step * LONGEST_STEP);
            assert!(step < 30 || excess_pu.abs() < tolerance::VOLTAGE_PU, "{excess_pu} at step {step}");
        }
    }

    #[test]
    fn it_comes_back_from_a_cap_in_steps() {
        let device =
            Device { control: ControlMode::Curve, ..Device::new(DeviceId(0), DeviceKind::Solar, 1.0) };
        let (mut shedding, told) = (Shedding::new(&device), Setpoint::from(Power { p: 0.5, q: 0.0 }));
        shedding.come_back_from(0.2, Instant::default());
        let powers = [1, 2, 3].map(|step| {
            shedding.step(told, Capability::default(), None, Instant::default() + step * LONGEST_STEP);
            shedding.power(0.5, None).map(|mw| (100.0 * mw).round())
        });
        assert_eq!(powers, [Some(32.0), Some(44.0), None]);
    }
}
