//! What a device can be counted on for, by the state that it shows and by what it has been measured to miss.
//!
//! | it has been measured | sessions then |
//! | --- | --- |
//! | to give less than it was told | tell it no more than it gave |
//! | to give nothing at all | tell it 0, except for real power the other way, since a battery may only be full or empty |
//! | to give none of its sun | leave it out at first, since under a cap of 0 it could not show that the sun is back |
//! | to give reactive power the wrong way | tell it no reactive power |
//! | to give more than it was told, or real power the wrong way | leave it out, and are proved for what it was seen to do too |
//!
//! A limit ends when the device is measured beyond it. Only a commit can ask for that, and may be void for it. So after a
//! rest the limits are widened by [`TRIAL_SHARE`] only, and each trial that fails doubles the rest.
//!
//! Some limits are only *presumed*: those of a sleeping inverter, and the directions that a device which gave nothing was
//! not told. They are dropped when a session cannot be solved, since the limits of the network are then broken anyway.

use crate::Service;
use crate::delivery::{Measured, Miss};
use crate::fitness::next_rest;
use feederwide_model::{ACCURACY_SHARE, Capability, Device, DeviceKind, Instant, Power};
use std::time::Duration;

/// Enough that a miss shows, and that a solar inverter which gives none of it counts as dead.
const TRIAL_SHARE: f64 = 3.0 * ACCURACY_SHARE;

/// Two periods. A battery that is full or slow to wake should not be done without for long.
const FIRST_REST: Duration = Duration::from_secs(10 * 60);

/// A device that measures more than this share of its rating is in service, whatever it says.
const IDLE_SHARE: f64 = 0.02;

/// What has been learnt of a device. It outlasts restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Learnt {
    /// The last state that it showed clearly.
    pub service: Service,
    /// The most that it gave when it was told more: of real power down and up, and of reactive power down and up.
    pub reach: [Option<f64>; 4],
    /// Whether it gave nothing at all then.
    pub gave_nothing: bool,
    /// The least and the most that it has injected since it went beyond its setpoint.
    pub seen: Option<[Power; 2]>,
    /// The length of its last rest, in seconds.
    pub rest_s: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ability {
    pub learnt: Learnt,
    /// `None` while it is on trial, or has nothing to be tried for.
    rests_until: Option<Instant>,
    /// The length of the rest that it has last ended by delivering, in seconds. An erratic device goes on from there.
    ended_rest_s: u32,
    /// Whether a session could not be solved within the presumed limits, and it has not missed since.
    is_needed: bool,
    /// At the last reading.
    pub measured: Option<Measured>,
}

/// How far a power goes in each direction of [`Learnt::reach`].
fn directions(Power { p, q }: Power) -> [f64; 4] {
    [-p, p, -q, q]
}

impl Ability {
    /// Whoever has mended a device may restart its node, so that cuts a long rest short.
    pub fn recalled(learnt: Learnt, now: Instant) -> Self {
        Self { learnt, rests_until: (learnt.rest_s > 0).then_some(now + FIRST_REST), ..Self::default() }
    }

    /// Takes any reading, with or without a setpoint.
    pub fn note_reading(&mut self, device: &Device, shown: Service, at: Option<Measured>, now: Instant) {
        let (learnt, tolerance) = (&mut self.learnt, ACCURACY_SHARE * device.s_max_mva);
        self.measured = at;
        if shown != Service::Unclear && std::mem::replace(&mut learnt.service, shown) != shown {
            self.is_needed = false;
            self.rests_until.take_if(|_| shown == Service::Running && learnt.seen.is_none());
        }
        if self.rests_until.take_if(|until| *until <= now).is_some() {
            learnt.seen = None;
        }
        let Some(power) = at.map(Measured::power) else { return };
        let mut was_beyond = false;
        for (reach, given) in learnt.reach.iter_mut().zip(directions(power)) {
            was_beyond |= reach.take_if(|reach| given > *reach + tolerance).is_some();
        }
        // Its fallback may be under the tolerance.
        let has_sun = device.kind == DeviceKind::Solar && power.p > IDLE_SHARE * device.s_max_mva;
        if has_sun && learnt.reach[1].take().is_some() {
            (was_beyond, learnt.gave_nothing) = (true, false);
        }
        if learnt.gave_nothing && power.p.hypot(power.q) > tolerance {
            learnt.gave_nothing = false;
            // A battery that was full has room again.
            self.rests_until.take_if(|_| device.kind == DeviceKind::Battery && learnt.seen.is_none());
        }
        learnt.seen = learnt.seen.map(|seen| enclosing(seen, unforeseen(device, power), tolerance / 2.0));
        if was_beyond {
            self.end_rest_if_cleared();
        }
    }

    /// It has come to the setpoint that it had missed, so it was only slow.
    pub fn note_arrived(&mut self, device: &Device, told_mw: f64) {
        let Some(power) = self.measured.map(Measured::power) else { return };
        // An inverter that ignores its cap is below it under a cloud.
        if (power.p - told_mw).abs() <= ACCURACY_SHARE * device.s_max_mva {
            for (reach, given) in self.learnt.reach.iter_mut().zip(directions(power)) {
                reach.take_if(|reach| given > *reach + ACCURACY_SHARE / 2.0 * device.s_max_mva);
            }
            self.learnt.seen = None;
            self.end_rest_if_cleared();
        }
    }

    fn end_rest_if_cleared(&mut self) {
        if self.learnt.reach == [None; 4] && self.learnt.seen.is_none() {
            (self.ended_rest_s, self.rests_until) = (std::mem::take(&mut self.learnt.rest_s), None);
        }
    }

    /// A miss that only goes on under the same setpoint is no trial, so only one that `is_new` doubles the rest.
    pub fn note_miss(&mut self, device: &Device, miss: Miss, is_new: bool, now: Instant) {
        let (learnt, tolerance) = (&mut self.learnt, ACCURACY_SHARE * device.s_max_mva);
        let Miss { measured, due_p, due_q, is_erratic } = miss;
        let mut limit = |nth: usize, given: f64| {
            let given = if given < tolerance / 2.0 { 0.0 } else { given };
            // It wavers, and each new limit makes the bus solve again.
            if learnt.reach[nth].is_none_or(|reach| given < reach - tolerance / 2.0) {
                learnt.reach[nth] = Some(given);
            }
        };
        let mut is_beyond = false;
        for (first, given, due) in [(0, measured.p, due_p), (2, measured.q, due_q)] {
            let Some(due) = due else { continue };
            let can_be_told = first == 0 || device.q_per_p.is_none();
            match given * due.signum() {
                given if can_be_told && (-tolerance..due.abs()).contains(&given) => {
                    limit(first + usize::from(due > 0.0), given)
                }
                given if can_be_told && first == 2 && given < 0.0 && due.abs() > tolerance => {
                    [2, 3].into_iter().for_each(|nth| limit(nth, 0.0))
                }
                _ => is_beyond = true,
            }
        }
        let power = unforeseen(device, measured);
        learnt.seen = learnt.seen.or(is_beyond.then_some([power; 2]));
        learnt.gave_nothing = measured.p.hypot(measured.q) <= tolerance;
        if self.rests_until.is_none() {
            let last_s = if is_erratic { learnt.rest_s.max(self.ended_rest_s) } else { learnt.rest_s };
            let last = Duration::from_secs(last_s.into());
            let rest = if is_new { next_rest(last, FIRST_REST) } else { last.max(FIRST_REST) };
            (learnt.rest_s, self.rests_until) = (rest.as_secs() as u32, Some(now + rest));
            self.is_needed = false;
        }
    }

    /// A session could not be solved. Only a device that is measured gets the benefit of that.
    pub fn note_needed(&mut self) {
        self.is_needed = self.measured.is_some_and(|at| at.q.is_some());
    }

    /// Whether sessions must do without it.
    pub fn is_left_out(&self, device: &Device) -> bool {
        // One that has failed a trial too is most likely dead. A cap of 0 then spares the room for its sun.
        let is_first_rest =
            self.rests_until.is_some() && u64::from(self.learnt.rest_s) <= FIRST_REST.as_secs();
        let may_be_in_the_dark = device.kind == DeviceKind::Solar && self.learnt.reach[1].is_some();
        self.learnt.seen.is_some() || (may_be_in_the_dark && is_first_rest)
    }

    /// What its state leaves of the limits that it has `published`.
    pub fn in_service(&self, device: &Device, published: Capability) -> Capability {
        let is_busy = |at: Measured| at.p.hypot(at.power().q) > IDLE_SHARE * device.s_max_mva;
        let reach = match self.learnt.service {
            _ if self.measured.is_some_and(is_busy) => [None; 4],
            Service::Out => [Some(0.0); 4],
            // A cap of 0 might keep it from waking.
            Service::Asleep if device.q_per_p.is_none() && !self.is_needed => {
                [None, None, Some(0.0), Some(0.0)]
            }
            Service::Asleep | Service::Running | Service::Unclear => [None; 4],
        };
        narrowed(published, reach)
    }

    /// What a session may tell it.
    pub fn counted_on(&self, device: &Device, published: Capability) -> Capability {
        let trial = if self.rests_until.is_some() { 0.0 } else { TRIAL_SHARE * device.s_max_mva };
        // An inverter that gives no reactive power at night must not be capped at dawn.
        let is_presumed = |nth: usize| {
            let is_spared = if nth < 2 {
                device.kind == DeviceKind::Solar || self.learnt.reach[1 - nth].is_some()
            } else {
                device.q_per_p.is_some()
            };
            self.learnt.gave_nothing && !self.is_needed && !is_spared
        };
        let reach = |nth: usize| Some(self.learnt.reach[nth].or(is_presumed(nth).then_some(0.0))? + trial);
        narrowed(self.in_service(device, published), std::array::from_fn(reach))
    }

    /// Why sessions count on it for less than its case and its own limits say, after a miss.
    pub fn problem(&self, device: &Device, now: Instant) -> Option<String> {
        let minutes = ((self.rests_until? - now).as_secs_f64() / 60.0).ceil();
        let effect = match self.learnt {
            Learnt { seen: Some(_), .. } => "went beyond its setpoint, so sessions leave it out",
            _ if self.is_left_out(device) => "gave none of its sun, so sessions leave it out until it does",
            Learnt { gave_nothing: true, .. } => {
                "delivered nothing of its setpoint, so sessions do without that"
            }
            _ => "fell short of its setpoint, so sessions ask no more than it delivered",
        };
        Some(format!("it {effect}. It is tried again in {minutes} min"))
    }
}

/// What a session would not allow for by itself. It allows for all the sun of an inverter that keeps no cap.
pub(crate) fn unforeseen(device: &Device, power: Power) -> Power {
    if device.kind == DeviceKind::Solar {
        Power { p: 0.0, q: power.q - device.q_per_p.unwrap_or(0.0) * power.p }
    } else {
        power
    }
}

/// `ends`, widened to `power` if that is more than `slack` beyond them.
pub(crate) fn enclosing(ends @ [least, most]: [Power; 2], power: Power, slack: f64) -> [Power; 2] {
    let beyond = [least.p - power.p, power.p - most.p, least.q - power.q, power.q - most.q];
    if beyond.iter().all(|&by| by <= slack) {
        return ends;
    }
    [
        Power { p: least.p.min(power.p), q: least.q.min(power.q) },
        Power { p: most.p.max(power.p), q: most.q.max(power.q) },
    ]
}

fn narrowed(limits: Capability, reach: [Option<f64>; 4]) -> Capability {
    let [taken, given, absorbed, injected] = reach.map(|reach| reach.unwrap_or(f64::MAX));
    Capability {
        p_min: limits.p_min.max(0.0 - taken),
        p_max: limits.p_max.min(given),
        q_min: limits.q_min.max(0.0 - absorbed),
        q_max: limits.q_max.min(injected),
        ..limits
    }
}
