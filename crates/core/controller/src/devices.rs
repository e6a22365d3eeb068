//! What the controller knows of its devices, and what that does to the problem of a session.
//!
//! **Probes.** When a forecast arrives, the host is asked to contact every device. The bus solves meanwhile, but does
//! not vote until it has heard about each one that was in reach before.
//!
//! **Devices out of reach** are *left out*: solved and proved as fixed at their fallback, and given no setpoint. Such
//! a device may still hold an older setpoint when the bus votes. That is safe, because the bus confirms its release
//! only when the device has surely fallen back, and neither it nor a neighbour applies before that. So the device's
//! revert timer runs while the tree solves. A device that is left out stays so until the next forecast.
//!
//! Only a host can put the case's cap into a device. So the fallback has the cap that was last read back. If none is known,
//! the session is solved without one, and the limits are proved with the case's too, and with each that it had before.
//!
//! **Published limits.** A device that can do less than the case and the forecast say is solved and proved within that.
//! Nothing holds one that is left out to the limits that it last published, and a derating or a trip may pass. So the
//! network's limits are proved both with those and without. The solver sees only the end at which it injects most, unless
//! the session is [late](Devices::solve_at_lower_end). On an unbalanced feeder a load is proved only at its limit, and its bus
//! shows that the proof is unsure: the proof for both ends is so loose there that safe sessions would often fail.
//!
//! **Register steps.** The solver gets each range with its ends moved inwards to what the device can be told, and its
//! answer is rounded before the vote. The certificate gets the range without that, so the cost is still measured
//! against the optimum without any steps.
//!
//! Rounding to the nearest step is cheapest, and the tolerances absorb its errors unless a single step moves the voltage
//! by much of its tolerance, as at the end of a weak line. There, once a session is late, setpoints are rounded in the
//! direction that relieves the limits.
//!
//! **Curves and caps** are added to the voted injections afterwards, so neither the solver nor the certificate knows of them.

use crate::Order;
use crate::steppers::{Course, Steering};
use feederwide_model::{
    Capability, Curve, Device, DeviceRange, Forecast, Position, Power, Resolution, Setpoint, Site, tolerance,
};
use feederwide_solver::{Estimate, Solver};
use serde::{Deserialize, Serialize};

/// A step is coarse if it moves the voltage at its bus by this share of the tolerance.
const COARSE_STEP_SHARE: f64 = 0.25;

/// Moving a value by this many steps before rounding it gives the next level that way, or the level that it is on.
const ALMOST_HALF: f64 = 0.499;

/// An inverter that may go uncapped is not curtailed by less than this share of its rating.
const LEAST_CURTAILMENT_SHARE: f64 = 1e-3;

/// How much a bus's injections matter to the limits.
#[derive(Clone, Debug)]
pub(crate) struct Sensitivity {
    /// For each device, its prices less those at the source. Where they are negative, the limits call for less injection.
    pub premiums: Vec<Power>,
    /// Between the source and the bus.
    pub impedance_pu: f64,
    /// If given, it picks how far each device leans, in place of almost half a step.
    pub trial: Option<u64>,
}

impl Sensitivity {
    pub fn of(solver: &Solver, site: &Site) -> Self {
        Self {
            premiums: solver.device_premiums(site),
            impedance_pu: solver.source_impedance_pu(),
            trial: None,
        }
    }
}

/// What a host has found out about one device.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeviceCondition {
    /// It has not been contacted yet. The bus does not vote until it has.
    Unknown,
    /// It takes orders, and its registers can express these setpoints.
    Ready(Resolution),
    /// It does not answer, or cannot be driven. Of a stepper: nobody knows where it stands.
    OutOfReach,
    /// A stepper stands here, and takes orders.
    Movable(Position),
    /// A stepper stands here, and cannot be moved.
    Fixed(Position),
    /// A stepper has taken an order for a step, and still shows this position. It has jammed, or its indicator has.
    Doubted(Position),
}

/// A device that is left out, and was not proved at the fallback that its case gives it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OtherCap {
    /// Its place among its bus's devices.
    pub device: usize,
    /// The cap that it was last seen to keep. If none is known, it was solved without one.
    /// There is none either if a limit that may pass has cut its consumption, and it was proved only at that.
    pub cap_mw: Option<f64>,
}

/// What the limits were proved for, of a device that is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ProvedFallback {
    /// Its place among its bus's devices.
    pub device: usize,
    /// What it would inject without a cap or a published limit.
    pub unhindered_mw: f64,
    /// The least and the most that it injects with those.
    pub ends_mw: [f64; 2],
}

/// Whether the devices of some buses get their setpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Driving {
    NoDevices,
    Driven,
    /// Their hosts only show the setpoints, and so have never told of a device's condition.
    Advisory,
    /// They are driven, and one is left out that may or may not keep a cap or a published limit.
    WithUnknownCap,
}

impl Driving {
    /// Of two sets of buses together, unless they differ.
    pub fn join(self, other: Self) -> Option<Self> {
        match (self, other) {
            (Self::NoDevices, any) | (any, Self::NoDevices) => Some(any),
            (Self::Driven, Self::WithUnknownCap) | (Self::WithUnknownCap, Self::Driven) => {
                Some(Self::WithUnknownCap)
            }
            _ => (self == other).then_some(self),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Devices {
    states: Vec<State>,
    pub steppers: Vec<Steering>,
    /// The caps that earlier cases gave the devices in these places.
    pub earlier_caps: Vec<(usize, f64)>,
    needs_probe: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct State {
    /// `None` if the host has never said. Such a device takes any setpoint, and is not probed.
    condition: Option<DeviceCondition>,
    /// Whether the host has yet to answer this session's probe.
    is_probing: bool,
    is_left_out: bool,
    /// The most that it injects without a setpoint, if that is known.
    cap_mw: Option<f64>,
    /// Whether it has been ready since its site last changed, and then kept no other fallback curve than that site's.
    has_answered: bool,
    /// The narrowest voltage limits for which an earlier case gave it such a curve.
    earlier_band: Option<[f64; 2]>,
    /// Its published limits, when it last answered.
    capability: Capability,
    /// Whether this session solves for the least that it may inject, with or without those limits, and only proves the most.
    is_solved_at_lower_end: bool,
}

/// One bus's part of a session's problem, as its devices' conditions have shaped it.
#[derive(Clone, Debug)]
pub(crate) struct Problem {
    /// With each device that is left out fixed at its fallback, and each stepper where the bus aims it.
    pub site: Site,
    /// Likewise.
    pub forecast: Forecast,
    /// The ranges for the solver.
    pub narrowed: Vec<DeviceRange>,
    pub other_caps: Vec<OtherCap>,
    /// For each of those whose cap is unsure, its place and how much less it injects under each lower cap that it may keep.
    /// For each whose published limits cut its power, how much less it injects at the end that is not solved for.
    pub shortfalls: Vec<(usize, Power)>,
    /// The places of the latter, where they are solved at the upper end, and the feeder is balanced.
    pub two_ended: Vec<usize>,
    pub fallbacks: Vec<ProvedFallback>,
    /// Whether nobody knows what some device that is left out does. No proof is then worth anything.
    pub has_unknown_fallback: bool,
    /// `None` for a device that gets no setpoint.
    resolutions: Vec<Option<Resolution>>,
}

impl Devices {
    pub fn new(site: &Site) -> Self {
        Self {
            states: vec![State::default(); site.devices.len()],
            steppers: Steering::of(site),
            earlier_caps: Vec::new(),
            needs_probe: false,
        }
    }

    /// Leaves out the devices that a former incarnation had left out of its session, and takes up the caps that it knew
    /// and its steppers' courses.
    pub fn restore(&mut self, left_out: &[bool], caps_mw: &[Option<f64>], courses: &[Course]) {
        self.states.iter_mut().zip(caps_mw).for_each(|(state, &saved)| state.cap_mw = saved);
        self.steppers.iter_mut().zip(courses).for_each(|(stepper, &saved)| stepper.restore(saved));
        self.states.iter_mut().zip(left_out).for_each(|(state, &saved)| state.is_left_out = saved);
    }

    pub fn driving(&self) -> Driving {
        let of_stepper = self.steppers.first().map(|stepper| stepper.condition);
        match self.states.first().map(|state| state.condition).or(of_stepper) {
            None => Driving::NoDevices,
            Some(Some(_)) => Driving::Driven,
            Some(None) => Driving::Advisory,
        }
    }

    pub fn courses(&self) -> Vec<Course> {
        self.steppers.iter().map(|stepper| stepper.course).collect()
    }

    /// Whether nobody knows where some stepper stands. No proof is then worth anything.
    pub fn has_lost_stepper(&self) -> bool {
        self.steppers.iter().any(Steering::is_lost)
    }

    /// Takes the steps of doubted steppers out of an order, which a restart repeats. Each could move one farther unseen.
    pub fn spare_doubted(&self, order: &mut Order) {
        if let Order::Apply { positions, .. } = order {
            for (position, stepper) in positions.iter_mut().zip(&self.steppers) {
                *position = stepper.doubted_at().unwrap_or(*position);
            }
        }
    }

    /// For each stepper, the position that it shows, if that is doubted.
    pub fn doubts(&self) -> Vec<Option<Position>> {
        self.steppers.iter().map(Steering::doubted_at).collect()
    }

    pub fn left_out(&self) -> Vec<bool> {
        self.states.iter().map(|state| state.is_left_out).collect()
    }

    pub fn answered(&self) -> Vec<bool> {
        self.states.iter().map(|state| state.has_answered).collect()
    }

    pub fn recall_answered(&mut self, answered: &[bool]) {
        self.states.iter_mut().zip(answered).for_each(|(state, &saved)| state.has_answered = saved);
    }

    pub fn set_earlier_band(&mut self, device: usize, band: [f64; 2]) {
        self.states[device].earlier_band = Some(band);
    }

    /// The problem's shortfalls, and what the earlier fallback curve of each device that is left out would absorb at the
    /// estimated voltage. That moves the voltage towards the curve's dead band, so the device absorbs no more.
    pub fn shortfalls_at(&self, problem: &Problem, estimate: &Estimate) -> Vec<(usize, Power)> {
        let of_curve = |(place, (device, state)): (usize, (&Device, &State))| {
            let band = state.earlier_band.filter(|_| !state.has_answered && problem.leaves_out(place))?;
            let q = Curve::fallback_within(band, device).at(estimate.terminal_voltage(&problem.site, device));
            (q.abs() > tolerance::DEVICE_MW).then_some((place, Power { p: 0.0, q: -q }))
        };
        let of_curves = problem.site.devices.iter().zip(&self.states).enumerate().filter_map(of_curve);
        problem.shortfalls.iter().copied().chain(of_curves).collect()
    }

    pub fn caps(&self) -> Vec<Option<f64>> {
        self.states.iter().map(|state| state.cap_mw).collect()
    }

    pub fn capabilities(&self) -> Vec<Capability> {
        self.states.iter().map(|state| state.capability).collect()
    }

    /// Takes up limits that have not come with a condition, as from a former incarnation.
    pub fn recall_capability(&mut self, device: usize, capability: Capability) {
        self.states.get_mut(device).into_iter().for_each(|state| state.capability = capability);
    }

    /// Returns whether that is news.
    pub fn set_cap(&mut self, device: usize, cap_mw: Option<f64>) -> bool {
        std::mem::replace(&mut self.states[device].cap_mw, cap_mw) != cap_mw
    }

    pub fn begin_session(&mut self, unproved: u32) {
        for state in &mut self.states {
            state.is_left_out = state.condition == Some(DeviceCondition::OutOfReach);
            state.is_probing = state.condition.is_some();
            state.is_solved_at_lower_end = false;
            self.needs_probe |= state.is_probing;
        }
        for stepper in &mut self.steppers {
            stepper.begin_session(unproved);
            self.needs_probe |= stepper.is_probing;
        }
    }

    /// For the rest of the session, solves for the other end of one of the [`two_ended`](Problem::two_ended).
    pub fn solve_at_lower_end(&mut self, device: usize) {
        self.states[device].is_solved_at_lower_end = true;
    }

    /// Whether the host is to be asked for a probe now.
    pub fn take_probe(&mut self) -> bool {
        std::mem::take(&mut self.needs_probe)
    }

    /// Returns whether that changes the problem.
    pub fn set_condition(&mut self, device: usize, mut condition: DeviceCondition) -> bool {
        if let Some(stepper) = device.checked_sub(self.states.len()).map(|place| &mut self.steppers[place]) {
            let before = (stepper.position(), stepper.is_lost(), stepper.doubted_at());
            stepper.set_condition(condition);
            return (stepper.position(), stepper.is_lost(), stepper.doubted_at()) != before;
        }
        let state = &mut self.states[device];
        let before = (state.resolution(), state.capability);
        if let DeviceCondition::Ready(resolution) = &mut condition {
            // That is taken out, since it does not change the problem.
            state.has_answered = !std::mem::take(&mut resolution.keeps_other_curve);
            state.capability = resolution.capability;
        }
        state.condition = Some(condition);
        if condition != DeviceCondition::Unknown {
            let stays_out = state.is_left_out && !state.is_probing;
            state.is_probing = false;
            state.is_left_out = stays_out || condition == DeviceCondition::OutOfReach;
        }
        (state.resolution(), state.capability) != before
    }

    /// Whether every device that would get a setpoint has been heard of since the forecast arrived.
    pub fn are_known(&self) -> bool {
        let is_awaited =
            |state: &State| state.is_probing || state.condition == Some(DeviceCondition::Unknown);
        let is_unread = |one: &Steering| one.is_probing || one.condition == Some(DeviceCondition::Unknown);
        self.states.iter().all(|state| state.is_left_out || !is_awaited(state))
            && !self.steppers.iter().any(is_unread)
    }

    pub fn problem(&self, site: &Site, forecast: &Forecast) -> Problem {
        let mut site = site.narrowed(forecast.jump_factor).expect("the forecast was validated for this site");
        let mut forecast = forecast.clone();
        if let Some(wiring) = &mut site.wiring {
            wiring.set_positions(&forecast.phase_loads);
            for (place, stepper) in self.steppers.iter().enumerate() {
                wiring.move_stepper(place, stepper.position());
            }
        }
        let (mut narrowed, mut resolutions, mut other_caps) = (Vec::new(), Vec::new(), Vec::new());
        let (mut has_unknown_fallback, mut shortfalls, mut two_ended) = (false, Vec::new(), Vec::new());
        let mut fallbacks = Vec::new();
        for ((device, range), state) in site.devices.iter_mut().zip(&mut forecast.ranges).zip(&self.states) {
            // A device that cannot be told any setpoint in its range is left out too.
            let usable = state.resolution().and_then(|resolution| {
                let (device, range) = resolution.confine(*device, *range)?;
                Some((resolution, (device, range), resolution.narrow(&device, range)?))
            });
            let as_seen = Device { fallback_mw: state.cap_mw, ..*device };
            let (place, before) = (resolutions.len(), shortfalls.len());
            if usable.is_none() {
                shortfalls.extend(self.shortfalls(place, device, *range).map(|less| (place, less)));
                let unhindered_mw = Device { fallback_mw: None, ..*device }.fallback(*range).p;
                let ends_mw = self.fallback_ends(place, device, unhindered_mw);
                fallbacks.push(ProvedFallback { device: place, unhindered_mw, ends_mw });
            }
            let difference = as_seen.fallback(*range).p - device.fallback(*range).p;
            if shortfalls.len() > before || (usable.is_none() && difference.abs() > tolerance::DEVICE_MW) {
                other_caps.push(OtherCap { device: place, cap_mw: state.cap_mw });
                *device = as_seen;
            }
            has_unknown_fallback |= usable.is_none() && !device.has_sure_fallback(*range);
            if let ([(_, less)], Some(_), None) = (&mut shortfalls[before..], state.cap_mw, &site.wiring) {
                if state.is_solved_at_lower_end {
                    device.fallback_mw = Some((device.fallback(*range).p - less.p).max(0.0));
                    *less = Power { p: -less.p, q: -less.q };
                } else {
                    two_ended.push(place);
                }
            }
            (*device, *range) = usable.map_or_else(|| device.fixed_at_fallback(*range), |(_, able, _)| able);
            if let Some(cut) = state.cut_consumption(*device, *range).filter(|_| usable.is_none()) {
                let [less, more] = [cut, *range].map(|end| device.fallback(end));
                let span = Power { p: less.p - more.p, q: less.q - more.q };
                if site.wiring.is_some() {
                    other_caps.push(OtherCap { device: place, cap_mw: None });
                    *range = cut;
                } else if state.is_solved_at_lower_end {
                    shortfalls.push((place, Power { p: -span.p, q: -span.q }));
                } else {
                    shortfalls.push((place, span));
                    two_ended.push(place);
                    *range = cut;
                }
            }
            narrowed.push(usable.map_or(*range, |(.., range)| range));
            resolutions.push(usable.map(|(resolution, ..)| resolution));
        }
        Problem {
            site,
            forecast,
            narrowed,
            other_caps,
            shortfalls,
            two_ended,
            fallbacks,
            has_unknown_fallback,
            resolutions,
        }
    }

    /// Whether all that a device may do, by what is known now, lies within what was proved.
    pub fn bear_out(&self, site: &Site, proved: &ProvedFallback) -> bool {
        site.devices.get(proved.device).is_none_or(|device| {
            let [least, most] = self.fallback_ends(proved.device, device, proved.unhindered_mw);
            (proved.ends_mw[0] - least).max(most - proved.ends_mw[1]) <= tolerance::DEVICE_MW
        })
    }

    fn fallback_ends(&self, place: usize, device: &Device, unhindered_mw: f64) -> [f64; 2] {
        let State { cap_mw, capability: Capability { p_min, p_max, s_max, .. }, .. } = self.states[place];
        let capped = unhindered_mw.min(cap_mw.unwrap_or(f64::MAX));
        let earlier = self.earlier_caps.iter().filter(|(of, _)| *of == place).map(|&(_, cap_mw)| cap_mw);
        let of_cases = earlier.chain(device.fallback_mw).filter(|_| cap_mw.is_none());
        [of_cases.fold(capped.min(p_max).min(s_max), f64::min), capped.max(p_min).max(-s_max)]
    }

    /// The steps from the cap of the device in this `place` down to the limit that it has published. If its cap is
    /// unknown, they go from all its sun, and through each cap that any case has given it.
    fn shortfalls(&self, place: usize, device: &Device, range: DeviceRange) -> impl Iterator<Item = Power> {
        let earlier =
            self.earlier_caps.iter().filter(|(of, _)| *of == place).map(|&(_, cap_mw)| Some(cap_mw));
        let State { cap_mw, capability, .. } = self.states[place];
        let published_mw = capability.p_max.min(capability.s_max).min(cap_mw.unwrap_or(f64::MAX));
        let of_cases = earlier.chain([device.fallback_mw]).filter(|_| cap_mw.is_none());
        let caps = of_cases.chain([cap_mw, Some(published_mw)]);
        let mut levels =
            Vec::from_iter(caps.map(|fallback_mw| Device { fallback_mw, ..*device }.fallback(range)));
        levels.sort_by(|a, b| b.p.total_cmp(&a.p));
        levels.dedup_by(|lower, higher| higher.p - lower.p <= tolerance::DEVICE_MW);
        (1..levels.len())
            .map(move |at| Power { p: levels[at - 1].p - levels[at].p, q: levels[at - 1].q - levels[at].q })
    }
}

impl State {
    /// What its limits leave of the range of a device that is [fixed](Device::fixed_at_fallback) to take more than it can.
    fn cut_consumption(&self, fixed: Device, range: DeviceRange) -> Option<DeviceRange> {
        let able = self.capability.confine(fixed, DeviceRange { p_max: 0.0, ..range });
        let p = able.map_or(0.0, |(_, able)| able.p_min);
        (p - range.p_min > tolerance::DEVICE_MW).then_some(DeviceRange { p_min: p, p_max: p, ..range })
    }

    fn resolution(&self) -> Option<Resolution> {
        match self.condition {
            _ if self.is_left_out => None,
            Some(DeviceCondition::Ready(resolution)) => Some(resolution),
            _ => Some(Resolution::default()),
        }
    }
}

impl Sensitivity {
    /// The step of each setpoint, or 0 if it is not coarse.
    fn coarse_steps(&self, resolution: Resolution) -> Power {
        let is_coarse = |step: &f64| step * self.impedance_pu >= COARSE_STEP_SHARE * tolerance::VOLTAGE_PU;
        let [p, q] =
            [resolution.p, resolution.q].map(|levels| levels.map(|levels| levels.step).filter(is_coarse));
        Power { p: p.unwrap_or(0.0), q: q.unwrap_or(0.0) }
    }

    /// Moves what the device at `index` wants, so that the nearest level is the one that relieves the limits.
    fn lean(&self, index: usize, device: &Device, resolution: Resolution, wanted: Power) -> Power {
        let (steps, premium) = (self.coarse_steps(resolution), self.premiums[index]);
        let premium_p = premium.p + device.q_per_p.unwrap_or(0.0) * premium.q;
        let [share_p, share_q] = self.trial.map_or([1.0; 2], |trial| {
            let hash = blake3::hash(&[trial, device.id.0].map(u64::to_le_bytes).concat());
            [0, 1].map(|byte| f64::from(hash.as_bytes()[byte]) / 255.0)
        });
        Power {
            p: wanted.p + ALMOST_HALF * share_p * steps.p.copysign(premium_p),
            q: wanted.q + ALMOST_HALF * share_q * steps.q.copysign(premium.q),
        }
    }
}

impl Problem {
    pub fn leaves_out(&self, device: usize) -> bool {
        self.resolutions[device].is_none()
    }

    /// The forecast as the solver is to see it.
    pub fn narrowed_forecast(&self) -> Forecast {
        Forecast { ranges: self.narrowed.clone(), ..self.forecast.clone() }
    }

    /// Whether any device's steps are so coarse that the direction of rounding matters.
    pub fn has_coarse_steps(&self, sensitivity: &Sensitivity) -> bool {
        self.resolutions
            .iter()
            .flatten()
            .any(|&resolution| sensitivity.coarse_steps(resolution) != Power::default())
    }

    /// What each device will inject if the solver's `wanted` setpoints are committed. Given a `sensitivity`, coarse steps
    /// are rounded in the direction that relieves the limits.
    pub fn injections(&self, wanted: &[Power], sensitivity: Option<Sensitivity>) -> Vec<Power> {
        let injection = |(index, &wanted): (usize, &Power)| {
            let (device, range) = (&self.site.devices[index], self.narrowed[index]);
            let Some(resolution) = self.resolutions[index] else { return device.fallback(range) };
            // Near the top of its circle, a little more real power costs much of the reactive power.
            let whole = device.nearest(range, Power { p: range.p_ref, ..wanted });
            let change = (range.p_ref - wanted.p).max((whole.q - wanted.q).abs());
            let is_nearly_whole = change < LEAST_CURTAILMENT_SHARE * device.s_max_mva
                && resolution.lifted_cap(device, self.forecast.ranges[index]).is_some();
            let wanted = if is_nearly_whole { whole } else { wanted };
            let leaning = sensitivity.as_ref().map(|by| by.lean(index, device, resolution, wanted));
            resolution.round(device, range, leaning.unwrap_or(wanted))
        };
        wanted.iter().enumerate().map(injection).collect()
    }

    /// What each device is to be told, for these [`injections`](Self::injections).
    pub fn setpoints(
        &self,
        injections: &[Power],
        estimate: &Estimate,
        slopes: &[f64],
    ) -> Vec<Option<Setpoint>> {
        let setpoint = |(index, &power): (usize, &Power)| {
            let (device, range) = (&self.site.devices[index], self.narrowed[index]);
            let resolution = self.resolutions[index]?;
            let cap =
                resolution.lifted_cap(device, self.forecast.ranges[index]).filter(|_| power.p == range.p_ref);
            let setpoint = Setpoint { cap, ..power.into() };
            if device.has_curve() && !resolution.lacks_curves && slopes[index] > 0.0 {
                return Some(setpoint.with_curve(
                    device,
                    estimate.terminal_voltage(&self.site, device),
                    slopes[index],
                ));
            }
            Some(setpoint)
        };
        injections.iter().enumerate().map(setpoint).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{BusId, Connection, DeviceId, DeviceKind, Session, Stepper, StepperKind};

    fn with_a_regulator() -> Devices {
        let (id, kind, connection) = (DeviceId(0), StepperKind::Regulator, Connection::Wye);
        let stepper =
            Stepper { id, kind, connection, step: 0.01, lowest: -4, highest: 4, position: 0, wear: 0.0 };
        Devices {
            states: Vec::new(),
            steppers: vec![Steering::new(stepper)],
            earlier_caps: Vec::new(),
            needs_probe: false,
        }
    }

    fn with_one(kind: DeviceKind, range: DeviceRange) -> (Site, Forecast) {
        let site = Site { devices: vec![Device::new(DeviceId(0), kind, 0.04)], ..Site::new(BusId(1)) };
        let forecast = Forecast {
            session: Session(1),
            energy_price: 80.0,
            loss_price: 0.0,
            load: Power::default(),
            phase_loads: Vec::new(),
            ranges: vec![range],
            jump_factor: Default::default(),
        };
        (site, forecast)
    }

    /// The most that a battery is proved to inject that prefers to charge at 25 kW, and has published a limit of 5 kW.
    fn injection_of_limited_battery(p_max: f64, upset: impl FnOnce(&mut Devices, &Site)) -> f64 {
        let (site, forecast) =
            with_one(DeviceKind::Battery, DeviceRange { p_ref: -0.025, p_min: -0.04, p_max });
        let capability = Capability { p_min: -0.005, ..Capability::default() };
        let mut devices = Devices::new(&site);
        devices.set_condition(0, DeviceCondition::Ready(Resolution { capability, ..Resolution::default() }));
        upset(&mut devices, &site);
        let problem = devices.problem(&site, &forecast);
        assert!(problem.leaves_out(0) && !problem.has_unknown_fallback);
        let p = problem.injections(&[Power::default()], None)[0].p;
        let less: f64 = problem.shortfalls.iter().map(|(_, less)| less.p).sum();
        assert!((p.min(p - less) + 0.025).abs() < 1e-12, "its limit may rise");
        p.max(p - less)
    }

    #[test]
    fn a_battery_that_is_left_out_takes_no_more_than_it_has_published() {
        assert_eq!(injection_of_limited_battery(-0.01, |_, _| {}), -0.005);
        let lose =
            |devices: &mut Devices, _: &Site| _ = devices.set_condition(0, DeviceCondition::OutOfReach);
        assert_eq!(injection_of_limited_battery(0.04, lose), -0.005);
        assert!(
            (injection_of_limited_battery(-0.01, |all, _| all.solve_at_lower_end(0)) + 0.005).abs() < 1e-12
        );
    }

    /// The most and the least that an inverter is proved to inject that has 30 kW of sun, and may go down to 1 kW.
    fn injections_of_left_out_inverter(upset: impl FnOnce(&mut Devices)) -> [f64; 2] {
        let (site, forecast) =
            with_one(DeviceKind::Solar, DeviceRange { p_ref: 0.03, p_min: 0.001, p_max: 0.03 });
        let mut devices = Devices::new(&site);
        upset(&mut devices);
        let problem = devices.problem(&site, &forecast);
        assert!(problem.leaves_out(0));
        let most = problem.injections(&[Power::default()], None)[0].p;
        let less: f64 = problem.shortfalls.iter().map(|(_, less)| less.p).sum();
        [most, most - less].map(|p| (p * 1e3).round())
    }

    fn ready_for(p_max: f64) -> DeviceCondition {
        let capability = Capability { p_max, ..Capability::default() };
        DeviceCondition::Ready(Resolution { capability, ..Resolution::default() })
    }

    #[test]
    fn a_lost_inverter_is_proved_with_and_without_its_derating() {
        for (cap_mw, expected) in [(0.04, [30.0, 10.0]), (0.02, [20.0, 10.0]), (0.008, [8.0, 8.0])] {
            let proved = injections_of_left_out_inverter(|devices| {
                devices.set_cap(0, Some(cap_mw));
                devices.set_condition(0, ready_for(0.01));
                devices.set_condition(0, DeviceCondition::OutOfReach);
            });
            assert_eq!(proved, expected);
        }
    }

    #[test]
    fn a_left_out_inverter_that_is_found_without_its_cap_or_tripped_voids_the_proof() {
        let is_borne_out = |sun_mw, upset: fn(&mut Devices) -> bool| {
            let (mut site, forecast) =
                with_one(DeviceKind::Solar, DeviceRange { p_ref: sun_mw, p_min: 0.0, p_max: sun_mw });
            site.devices[0].fallback_mw = Some(0.008);
            let mut devices = Devices::new(&site);
            devices.set_cap(0, Some(0.008));
            devices.set_condition(0, DeviceCondition::OutOfReach);
            let problem = devices.problem(&site, &forecast);
            upset(&mut devices);
            devices.bear_out(&site, &problem.fallbacks[0])
        };
        assert!(is_borne_out(0.03, |devices| devices.set_condition(0, ready_for(0.01))));
        assert!(is_borne_out(0.005, |devices| devices.set_cap(0, None)));
        assert!(!is_borne_out(0.03, |devices| devices.set_cap(0, None)));
        assert!(!is_borne_out(0.03, |devices| devices.set_cap(0, Some(0.04))));
        assert!(!is_borne_out(0.03, |devices| devices.set_condition(0, ready_for(0.0))));
    }

    #[test]
    fn an_earlier_curve_counts_until_the_inverter_is_found_without_it() {
        let (site, _) = with_one(DeviceKind::Solar, DeviceRange { p_ref: 0.03, p_min: 0.0, p_max: 0.03 });
        let ready = |keeps_other_curve| {
            DeviceCondition::Ready(Resolution { keeps_other_curve, ..Resolution::default() })
        };
        let mut devices = Devices::new(&site);
        devices.set_condition(0, ready(true));
        assert_eq!(devices.answered(), [false]);
        assert!(!devices.set_condition(0, ready(false)), "the problem is posed again");
        devices.set_condition(0, DeviceCondition::OutOfReach);
        assert_eq!(devices.answered(), [true]);
    }

    #[test]
    fn a_tripped_inverter_that_may_not_be_curtailed_to_nothing_is_proved_at_nothing_too() {
        let proved = injections_of_left_out_inverter(|devices| {
            devices.set_cap(0, Some(0.04));
            devices.set_condition(0, ready_for(0.0));
        });
        assert_eq!(proved, [30.0, 0.0]);
    }

    #[test]
    fn a_late_session_can_solve_for_the_trip_of_an_inverter_that_is_left_out_and_prove_its_sun() {
        let (site, forecast) =
            with_one(DeviceKind::Solar, DeviceRange { p_ref: 0.03, p_min: 0.001, p_max: 0.03 });
        let mut devices = Devices::new(&site);
        devices.set_cap(0, Some(0.04));
        devices.set_condition(0, ready_for(0.0));
        assert_eq!(devices.problem(&site, &forecast).two_ended, [0]);
        devices.solve_at_lower_end(0);
        let problem = devices.problem(&site, &forecast);
        let solved = problem.injections(&[Power::default()], None)[0].p;
        assert_eq!((solved, problem.narrowed[0].p_max), (0.0, 0.0));
        assert_eq!(problem.shortfalls, [(0, Power { p: -0.03, q: 0.0 })]);
    }

    /// The saved cap was read from its predecessor, and it has none. Nobody has named its serial.
    #[test]
    #[should_panic(expected = "it is proved at its predecessor's cap")]
    fn known_issue_a_new_inverter_that_has_never_answered_is_taken_for_its_predecessor() {
        let [most, _] = injections_of_left_out_inverter(|devices| {
            devices.restore(&[false], &[Some(0.008)], &[]);
            devices.set_condition(0, DeviceCondition::OutOfReach);
        });
        assert_eq!(most, 30.0, "it is proved at its predecessor's cap");
    }

    #[test]
    #[should_panic(expected = "its limit is forgotten")]
    fn known_issue_an_empty_disk_forgets_how_little_a_lost_battery_can_take() {
        let p = injection_of_limited_battery(0.04, |devices, site| {
            *devices = Devices::new(site);
            devices.set_condition(0, DeviceCondition::OutOfReach);
        });
        assert_eq!(p, -0.005, "its limit is forgotten");
    }

    /// A new supervisor knows of no step, and believes what it reads.
    #[test]
    fn a_doubted_position_outlasts_a_restart_and_ends_with_a_move() {
        let (mut former, mut devices) = (with_a_regulator(), with_a_regulator());
        assert!(former.set_condition(0, DeviceCondition::Doubted(0)));
        devices.restore(&[], &[], &former.courses());
        for (at, doubt, ordered) in [(0, Some(0), 0), (2, None, 1)] {
            devices.set_condition(0, DeviceCondition::Movable(at));
            devices.begin_session(5);
            let order = |position| Order::Apply {
                session: Session(1),
                setpoints: Vec::new(),
                positions: vec![position],
            };
            let mut repeated = order(1);
            devices.spare_doubted(&mut repeated);
            assert_eq!((devices.doubts(), repeated), (vec![doubt], order(ordered)));
        }
    }

    /// The first move may be the step that did not show, with its step back yet to come.
    #[test]
    fn after_a_restart_a_doubt_outlasts_one_step() {
        let (mut former, mut devices) = (with_a_regulator(), with_a_regulator());
        former.set_condition(0, DeviceCondition::Doubted(0));
        devices.restore(&[], &[], &former.courses());
        for (at, doubt) in [(0, Some(0)), (1, Some(1)), (1, Some(1)), (0, None)] {
            devices.set_condition(0, DeviceCondition::Movable(at));
            assert_eq!((devices.steppers[0].position(), devices.doubts()), (at, vec![doubt]));
        }
    }

    /// The session that follows must mend the commit that counted on the step.
    #[test]
    fn a_jammed_stepper_is_solved_where_it_shows_whatever_a_step_would_save() {
        let mut devices = with_a_regulator();
        devices.set_condition(0, DeviceCondition::Doubted(2));
        for unproved in 0..5 {
            devices.steppers[0].note_feasible(1e3, true);
            devices.begin_session(unproved);
            devices.set_condition(0, DeviceCondition::Movable(2));
            assert!(devices.are_known() && !devices.has_lost_stepper());
            assert_eq!(devices.steppers[0].position(), 2);
        }
    }

    #[test]
    #[should_panic(expected = "gets another step")]
    fn known_issue_a_bus_that_has_lost_its_disk_steps_a_doubted_stepper_again() {
        let (mut former, mut devices) = (with_a_regulator(), with_a_regulator());
        former.set_condition(0, DeviceCondition::Doubted(0));
        devices.set_condition(0, DeviceCondition::Movable(0));
        devices.steppers[0].note_feasible(1e3, true);
        devices.begin_session(0);
        assert_eq!(devices.steppers[0].position(), former.steppers[0].position(), "it gets another step");
    }
}
