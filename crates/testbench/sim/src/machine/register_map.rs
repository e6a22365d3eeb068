//! A simulated device as SunSpec registers, with their revert timers. What it does is read from those alone.
//!
//! Devices differ by their numbers, so that a sweep meets each way to drive one: `WSet` or a limit in model 704, model
//! 123, curves in model 705, and a write over several points that is taken or refused.

use super::driver::{Outcome, drive_at_once};
use feederwide_model::{
    Bridge, Device, DeviceKind, FALLBACK_RESPONSE_S, Instant, Position, Resolution, Session, Setpoint,
    Terminals, tolerance,
};
use feederwide_plant::{Mode, Registers};
use feederwide_sunspec::{Call, CallError, Point as StepperPoint, StepperPoints, Table, Target};
use feederwide_supervisor::{Change, Claim, Request};
use std::ops::Range;
use std::time::Duration;
use sunspec::models::model705::{Crv, Pt};
use sunspec::models::{model121::Model121, model123::Model123, model701::Model701};
use sunspec::models::{model702::Model702, model704::Model704, model705::Model705};
use sunspec::{Group, Point, SUNS_IDENTIFIER, Value};

const BASE: usize = 40_000;
const CURVE_WORDS: usize = (Crv::LEN + 4 * Pt::LEN) as usize;

/// A point in per cent has this many counts, with a scale factor of -2.
const FULL_COUNTS: f64 = 10_000.0;

/// The nominal voltage, in counts.
const NOMINAL: u16 = 10_000;

/// The registers of every simulated regulator and capacitor.
pub(super) const STEPPER: StepperPoints = {
    const fn holding(address: u16, value: i16) -> StepperPoint {
        StepperPoint { table: Table::Holding, address, value }
    }
    StepperPoints {
        position: holding(0, 0),
        remote: holding(1, 1),
        raise: holding(2, 1),
        lower: holding(2, -1),
    }
};

/// Carries out one call of this `request` on a stepper that stands at `from`.
pub(super) fn serve_stepper(
    stepper: &mut Registers,
    now: Instant,
    call: Call,
    request: Request,
    from: Position,
) -> Outcome {
    match (call, request) {
        (Call::Read { address, .. }, _) if address == STEPPER.position.address => {
            Ok(vec![from.cast_unsigned()])
        }
        (Call::Read { address, .. }, _) if address == STEPPER.remote.address => Ok(vec![1]),
        (Call::WriteOne { address, word }, Request::Step { session, until, .. })
            if address == STEPPER.raise.address =>
        {
            stepper.serve(now, Request::Step { session, from, to: from + word.cast_signed(), until });
            Ok(Vec::new())
        }
        _ => Err(CallError::ILLEGAL_ADDRESS),
    }
}

pub(super) struct RegisterMap {
    /// From [`BASE`] on.
    words: Vec<u16>,
    takes_spans: bool,
    /// That of real power comes first.
    functions: Vec<Function>,
    /// Where model 701 begins, and what one count of its powers is, in MW.
    measured: (usize, f64),
    /// The last order whose values were written, and whether a cap that sheds stands in the place of its real power.
    order: (Session, Setpoint),
    is_shedding: bool,
    /// The real power that this order came with in place of its own.
    ordered_shed_mw: Option<f64>,
    /// The last of those that was no parking, which has session 0.
    of_session: (Session, Setpoint),
    /// Whether the real power was last written for an operator's cap.
    is_capped: bool,
    /// Whether a bridge has been written since the last setpoint.
    is_bridging: bool,
    /// Whether that has touched a limit beside `WSet`. If not, the limit is the setpoint's, and its timer runs out one write later.
    has_bridged_limit: bool,
    rating_mw: f64,
    /// The caps on export that an operator has given so far.
    pub ordered_mw: Vec<f64>,
    mode: Mode,
    changes: Vec<Mode>,
}

/// A control function with a revert timer.
struct Function {
    role: Role,
    enable: usize,
    timer: Range<usize>,
    value: Range<usize>,
    /// In MW or Mvar.
    step: f64,
    expiry: Option<Instant>,
    reversion: Reversion,
    /// Whether its value is the one that its timer left. That is no session's, even if a late renewal switches it on.
    has_reverted: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Real,
    Reactive,
    /// A limit beside `WSet`.
    Cap,
}

/// What a function does when its timer runs out.
#[derive(Clone, Copy)]
enum Reversion {
    Off,
    /// The same, in a device that has timers. Left on at an order's cap with a timer of 0, it is as if it had reverted to that.
    OffUnlessPinned,
    /// It takes its switch and its value from these.
    To {
        enable: usize,
        value: usize,
    },
    /// It stays on at 0 if this switch is on, and otherwise goes off. Nothing gives it another value to revert to.
    IdleIf(usize),
    /// It is a limit that no timer ends. With this many counts it keeps the device's fallback cap, and no setpoint.
    /// The two differ only if a step lies just at the cap's tolerance, where rounding decides.
    RestsAt([i32; 2]),
    /// It adopts a stored curve. Model 705 begins here.
    Curve(usize),
}

fn at<G: Group, T: Value>(start: usize, point: Point<G, T>) -> Range<usize> {
    let start = start + usize::from(point.offset);
    start..start + usize::from(point.length)
}

fn curve_at(model: usize, number: u16) -> Range<usize> {
    let start = model + usize::from(Model705::LEN) + usize::from(number - 1) * CURVE_WORDS;
    start..start + CURVE_WORDS
}

/// A rating as counts and a scale factor: the least from `watts` on that `fits`, if one near it does.
fn rating(watts: f64, fits: impl Fn(f64) -> bool) -> (u16, i16, f64) {
    let factor = watts.log10().floor() - 3.0;
    let least = (watts / 10_f64.powf(factor)).ceil() as u16;
    let megawatts = |counts: u16| f64::from(counts) * 10_f64.powf(factor - 6.0);
    let counts = (least..u16::MAX).find(|&counts| fits(megawatts(counts))).unwrap_or(least);
    (counts, factor as i16, megawatts(counts))
}

fn may_be_limited(device: &Device, wanted: Resolution) -> bool {
    device.kind == DeviceKind::Solar && device.q_per_p.is_none() && wanted.p.is_none()
}

/// Whether it is given model 704, and not model 123.
pub(crate) fn has_revert_values(device: &Device, wanted: Resolution) -> bool {
    let has_curve = device.has_curve() && !wanted.lacks_curves;
    !may_be_limited(device, wanted) || device.id.0 % 3 != 2 || has_curve || device.fallback_mw.is_some()
}

impl RegisterMap {
    /// With its fallback cap and curve, as an earlier run of the driver has left them.
    pub fn commissioned(target: Target, wanted: Resolution) -> Self {
        let mut map = Self::new(&target.device, wanted);
        let request = Request::Write { change: Change::Fallback, holder: Claim(0), until: Instant::NEVER };
        for answer in drive_at_once(target, [Request::Read, request], |call| {
            map.serve(Instant::default(), call, request, None)
        }) {
            answer.expect("the driver can drive every simulated device");
        }
        Self { mode: Mode::Local, changes: Vec::new(), ..map }
    }

    /// As it comes from the factory. Its steps divide those of `wanted`.
    fn new(device: &Device, wanted: Resolution) -> Self {
        let size_w = device.s_max_mva * 1e6;
        let is_on_a_step = |full: f64, cap: f64| cap % (full / FULL_COUNTS) < tolerance::DEVICE_MW / 4.0;
        let watts = rating(size_w, |full| device.fallback_mw.is_none_or(|cap| is_on_a_step(full, cap)));
        let of_steps = |step: f64| {
            step * FULL_COUNTS * 10_f64.powf((device.s_max_mva / step / FULL_COUNTS).log10().ceil().max(0.0))
        };
        let volt_amperes =
            rating(wanted.q.map_or(size_w, |levels| (of_steps(levels.step) * 1e6).round()), |_| true);
        let mut map = Self {
            words: SUNS_IDENTIFIER.into(),
            takes_spans: device.id.0.is_multiple_of(2),
            functions: Vec::new(),
            measured: (0, 10_f64.powi(i32::from(watts.1) - 6)),
            order: Default::default(),
            is_shedding: false,
            ordered_shed_mw: None,
            of_session: Default::default(),
            is_capped: false,
            is_bridging: false,
            has_bridged_limit: false,
            rating_mw: device.most_p(),
            ordered_mw: Vec::new(),
            mode: Mode::Local,
            changes: Vec::new(),
        };
        let (has_curve, make) = (device.has_curve() && !wanted.lacks_curves, device.id.0 % 3);
        if has_revert_values(device, wanted) {
            map.add_ratings(watts, volt_amperes);
            map.add_controls(watts, may_be_limited(device, wanted) && make == 1);
        } else {
            map.add_older_controls(watts, device.has_timer());
        }
        if has_curve || (make == 0 && !wanted.lacks_curves) {
            map.add_curves(volt_amperes.2);
        }
        // An untimed device lacks the timer of its reactive power, or all.
        let lacks_timer = |one: &&Function| !device.has_timer() && (make != 0 || one.role == Role::Reactive);
        for function in map.functions.iter().filter(lacks_timer) {
            map.words[function.timer.clone()].fill(0xffff);
        }
        if let Some(cap_mw) = device.fallback_mw.filter(|_| !device.has_timer()) {
            let limit = map
                .functions
                .iter_mut()
                .rfind(|one| one.role != Role::Reactive)
                .expect("each make has a limit");
            let counts = (cap_mw + tolerance::DEVICE_MW / 2.0) / limit.step;
            limit.reversion = Reversion::RestsAt([-1e-9, 1e-9].map(|error| (counts + error) as i32));
        }
        map.add_measurements(watts.1);
        map.words.extend([0xffff, 0]);
        map
    }

    fn add_model(&mut self, id: u16, length: usize, filling: u16) -> usize {
        self.words.extend([id, length as u16]);
        self.words.resize(self.words.len() + length, filling);
        self.words.len() - length
    }

    fn put(&mut self, point: Range<usize>, value: impl Into<i32>) {
        self.words[point.end - 1] = value.into() as u16;
    }

    fn get(&self, point: &Range<usize>) -> i32 {
        let words = &self.words[point.clone()];
        words[1..].iter().fold(words[0].cast_signed().into(), |high: i32, &low| high << 16 | i32::from(low))
    }

    fn add_function(
        &mut self,
        role: Role,
        [enable, timer, value]: [Range<usize>; 3],
        step: f64,
        reversion: Reversion,
    ) {
        self.functions.push(Function {
            role,
            enable: enable.start,
            timer,
            value,
            step,
            expiry: None,
            reversion,
            has_reverted: false,
        });
    }

    fn add_ratings(&mut self, watts: (u16, i16, f64), volt_amperes: (u16, i16, f64)) {
        let model = self.add_model(702, 50, 0xffff);
        self.put(at(model, Model702::W_MAX_RTG), watts.0);
        self.put(at(model, Model702::W_SF), watts.1);
        self.put(at(model, Model702::VA_MAX_RTG), volt_amperes.0);
        self.put(at(model, Model702::VA_SF), volt_amperes.1);
        self.put(at(model, Model702::V_NOM_RTG), NOMINAL);
        self.put(at(model, Model702::V_SF), 0);
    }

    fn add_controls(&mut self, (_, factor, full_mw): (u16, i16, f64), lacks_w_set: bool) {
        use Model704 as M;
        let (model, factor) = (self.add_model(704, 65, 0), (factor - 4).max(-3));
        let step = 10_f64.powi(i32::from(factor) - 6);
        self.put(at(model, M::W_SET_SF), factor);
        self.put(at(model, M::VAR_SET_SF), factor);
        self.put(at(model, M::W_MAX_LIM_PCT_SF), -2);
        let watts = [at(model, M::W_SET_ENA), at(model, M::W_SET_RVRT_TMS), at(model, M::W_SET)];
        let vars = [at(model, M::VAR_SET_ENA), at(model, M::VAR_SET_RVRT_TMS), at(model, M::VAR_SET)];
        let limit = [
            at(model, M::W_MAX_LIM_PCT_ENA),
            at(model, M::W_MAX_LIM_PCT_RVRT_TMS),
            at(model, M::W_MAX_LIM_PCT),
        ];
        let (enable, value) =
            (at(model, M::W_MAX_LIM_PCT_ENA_RVRT).start, at(model, M::W_MAX_LIM_PCT_RVRT).start);
        if lacks_w_set {
            self.put(at(model, M::W_SET_ENA), 0xffff);
        } else {
            self.add_function(Role::Real, watts, step, Reversion::IdleIf(at(model, M::W_SET_ENA_RVRT).start));
        }
        let role = if lacks_w_set { Role::Real } else { Role::Cap };
        self.add_function(role, limit, full_mw / FULL_COUNTS, Reversion::To { enable, value });
        self.add_function(Role::Reactive, vars, step, Reversion::Off);
    }

    fn add_older_controls(&mut self, (counts, factor, full_mw): (u16, i16, f64), has_timer: bool) {
        use Model123 as M;
        let (settings, model) = (self.add_model(121, 30, 0), self.add_model(123, 24, 0));
        self.put(at(settings, Model121::W_MAX), counts);
        self.put(at(settings, Model121::W_MAX_SF), factor);
        self.put(at(settings, Model121::V_REF), NOMINAL);
        self.put(at(settings, Model121::V_AR_MAX_SF), i16::MIN);
        self.put(at(model, M::W_MAX_LIM_PCT_SF), -2);
        self.put(at(model, M::V_AR_PCT_SF), -2);
        let limit =
            [at(model, M::W_MAX_LIM_ENA), at(model, M::W_MAX_LIM_PCT_RVRT_TMS), at(model, M::W_MAX_LIM_PCT)];
        let vars =
            [at(model, M::V_AR_PCT_ENA), at(model, M::V_AR_PCT_RVRT_TMS), at(model, M::V_AR_W_MAX_PCT)];
        let reversion = if has_timer { Reversion::OffUnlessPinned } else { Reversion::Off };
        self.add_function(Role::Real, limit, full_mw / FULL_COUNTS, reversion);
        self.add_function(Role::Reactive, vars, full_mw / FULL_COUNTS, Reversion::Off);
    }

    fn add_curves(&mut self, full_mva: f64) {
        let model = self.add_model(705, usize::from(Model705::LEN) + 3 * CURVE_WORDS, 0);
        self.put(at(model, Model705::N_PT), 4);
        self.put(at(model, Model705::N_CRV), 3);
        self.put(at(model, Model705::V_SF), -1);
        self.put(at(model, Model705::DEPT_REF_SF), -2);
        let middle = at(curve_at(model, 1).start + usize::from(Crv::LEN + Pt::LEN), Pt::VAR);
        let points = [at(model, Model705::ENA), at(model, Model705::RVRT_TMS), middle];
        self.add_function(Role::Reactive, points, full_mva / FULL_COUNTS, Reversion::Curve(model));
    }

    fn add_measurements(&mut self, factor: i16) {
        self.measured.0 = self.add_model(701, 153, 0xffff);
        self.put(at(self.measured.0, Model701::W_SF), factor);
        self.put(at(self.measured.0, Model701::VAR_SF), factor);
        self.put(at(self.measured.0, Model701::V_SF), 0);
    }

    fn show(&mut self, terminals: Option<Terminals>) {
        let (model, step) = self.measured;
        let counts = |megawatts: Option<f64>| {
            megawatts.filter(|it| it.is_finite()).map_or(i16::MIN, |it| (it / step).round() as i16)
        };
        let volts = terminals
            .and_then(|it| it.v_pu)
            .filter(|it| it.is_finite())
            .map(|v_pu| (v_pu * f64::from(NOMINAL)).round() as u16);
        self.put(at(model, Model701::W), counts(terminals.map(|it| it.power.p)));
        self.put(at(model, Model701::VAR), counts(terminals.map(|it| it.power.q)));
        self.put(at(model, Model701::LNV), volts.unwrap_or(0xffff));
    }

    /// Carries out one call of this `request`, while it measures `terminals`.
    pub fn serve(
        &mut self,
        now: Instant,
        call: Call,
        request: Request,
        terminals: Option<Terminals>,
    ) -> Outcome {
        self.run_timers(now);
        let span = |address: u16, count: usize| {
            let start =
                usize::from(address).checked_sub(BASE).filter(|start| start + count <= self.words.len());
            start.map(|start| start..start + count).ok_or(CallError::ILLEGAL_ADDRESS)
        };
        match call {
            Call::Read { table: Table::Holding, address, count } => {
                let span = span(address, count.into())?;
                self.show(terminals);
                Ok(self.words[span].into())
            }
            Call::WriteMany { address, words } => {
                self.write(now, span(address, words.len())?, &words, request).map(|()| Vec::new())
            }
            _ => Err(CallError::Exception(1)),
        }
    }

    fn write(
        &mut self,
        now: Instant,
        span: Range<usize>,
        words: &[u16],
        request: Request,
    ) -> Result<(), CallError> {
        if !self.takes_spans && self.functions.iter().filter(|one| span.contains(&one.enable)).count() > 1 {
            return Err(CallError::ILLEGAL_ADDRESS);
        }
        self.words[span.clone()].copy_from_slice(words);
        for nth in 0..self.functions.len() {
            let Function { enable, ref timer, reversion, .. } = self.functions[nth];
            let (seconds, mut restarts) = (self.get(timer), span.contains(&enable));
            if let Reversion::Curve(model) = reversion
                && span == at(model, Model705::ADPT_CRV_REQ)
            {
                self.adopt(model, words[0]);
                restarts = true;
            }
            if span.contains(&self.functions[nth].value.start) {
                self.functions[nth].has_reverted = false;
            }
            if matches!(reversion, Reversion::OffUnlessPinned) && (seconds == 0 || self.words[enable] == 0) {
                let Function { ref value, step, .. } = self.functions[nth];
                let mut below_caps = self.ordered_mw.iter().map(|mw| mw - f64::from(self.get(value)) * step);
                let is_at_cap = below_caps.any(|mw| (-tolerance::DEVICE_MW..step).contains(&mw));
                self.functions[nth].has_reverted = self.words[enable] == 1 && is_at_cap;
            }
            if restarts {
                let runs = self.words[enable] == 1 && seconds > 0;
                self.functions[nth].expiry =
                    runs.then(|| now + Duration::from_secs(seconds.unsigned_abs().into()));
            }
        }
        // A setpoint of 0 needs no write of the value that a timer has left.
        if let Request::Write { change: Change::Hold(_, setpoint, None), .. } = request
            && let real @ Function { reversion: Reversion::IdleIf(_), .. } = &mut self.functions[0]
        {
            real.has_reverted &= setpoint.told_p() != 0.0 || !span.contains(&real.enable);
        }
        let is_written = |one: &Function| span.contains(&one.enable) || span.contains(&one.value.start);
        if self.functions.iter().any(|one| one.role == Role::Cap && is_written(one)) {
            self.has_bridged_limit = matches!(request, Request::Write { change: Change::Bridge(_), .. });
        }
        if span.contains(&self.functions[0].value.start) {
            self.is_capped = matches!(request, Request::Write { change: Change::Park(_), .. });
        }
        let change = match request {
            Request::Write { change: Change::Park(power), .. } => {
                Some(Change::Hold(Session(0), power.into(), None))
            }
            Request::Write { change, .. } => Some(change),
            Request::Read | Request::Step { .. } | Request::Limit { .. } => None,
        };
        match change {
            Some(Change::Hold(session, setpoint, shed_mw)) => {
                self.of_session = if session == Session(0) { self.of_session } else { (session, setpoint) };
                self.is_bridging &=
                    !self.holds_setpoint() || self.functions.iter().any(|one| self.is_slow_curve(one));
                let is_cap_left = self.is_shedding && !span.contains(&self.functions[0].value.start);
                let is_cap_left = is_cap_left || (self.is_capped && session != Session(0));
                self.ordered_shed_mw = shed_mw;
                (self.order, self.is_shedding) = ((session, setpoint), shed_mw.is_some() || is_cap_left)
            }
            Some(Change::Adjust(_)) => {
                // Another host may have parked it at just the values that this setpoint had been lowered to.
                (self.order, self.is_shedding) = (self.of_session, true)
            }
            Some(Change::Bridge(_)) => self.is_bridging = true,
            _ => {}
        }
        self.note_mode(Mode::Local);
        Ok(())
    }

    fn adopt(&mut self, model: usize, number: u16) {
        self.words.copy_within(curve_at(model, number.clamp(1, 3)), curve_at(model, 1).start);
    }

    fn run_timers(&mut self, now: Instant) {
        for nth in 0..self.functions.len() {
            let function = &mut self.functions[nth];
            if function.expiry.take_if(|expiry| *expiry <= now).is_none() {
                continue;
            }
            let (own_enable, own_value) = (function.enable, function.value.start);
            match function.reversion {
                Reversion::IdleIf(enable) if self.words[enable] == 1 => {
                    function.has_reverted = true;
                    self.words[function.value.clone()].fill(0)
                }
                Reversion::Off
                | Reversion::OffUnlessPinned
                | Reversion::IdleIf(_)
                | Reversion::RestsAt(_) => self.words[own_enable] = 0,
                Reversion::To { enable, value } => {
                    function.has_reverted = true;
                    (self.words[own_enable], self.words[own_value]) = (self.words[enable], self.words[value])
                }
                Reversion::Curve(model) => self.adopt(model, self.words[at(model, Model705::RVRT_CRV).start]),
            }
            self.note_mode(Mode::Fallback);
        }
    }

    /// The value of a function that is on, and not where its timer would leave it.
    fn in_force(&self, function: &Function) -> Option<f64> {
        let is_at_rest = match function.reversion {
            Reversion::Off => false,
            Reversion::OffUnlessPinned => function.has_reverted,
            Reversion::IdleIf(enable) => self.words[enable] == 1 && function.has_reverted,
            Reversion::RestsAt(counts) => counts.contains(&self.get(&function.value)),
            Reversion::To { enable, value } => {
                (self.words[enable] == 1 || function.has_reverted)
                    && self.words[value] == self.words[function.value.start]
            }
            Reversion::Curve(model) => self.words[curve_at(model, 1)] == self.words[curve_at(model, 3)],
        };
        (self.words[function.enable] == 1 && !is_at_rest)
            .then(|| f64::from(self.get(&function.value)) * function.step)
    }

    fn value_of(&self, role: Role) -> Option<f64> {
        self.functions.iter().filter(|one| one.role == role).find_map(|one| self.in_force(one))
    }

    /// Whether anything is in force that no bridge may use. That leaves a limit beside `WSet`, one that limits nothing, and
    /// a curve that is as slow as the fallback.
    fn holds_setpoint(&self) -> bool {
        self.functions.iter().any(|function| {
            self.in_force(function).is_some_and(|value| match function.reversion {
                Reversion::Off
                | Reversion::OffUnlessPinned
                | Reversion::IdleIf(_)
                | Reversion::RestsAt(_) => true,
                Reversion::To { .. } => {
                    function.role == Role::Real && value <= self.rating_mw - function.step
                }
                Reversion::Curve(_) => !self.is_slow_curve(function),
            })
        })
    }

    fn is_slow_curve(&self, function: &Function) -> bool {
        let Reversion::Curve(model) = function.reversion else { return false };
        self.in_force(function).is_some()
            && f64::from(self.get(&at(curve_at(model, 1).start, Crv::RSP_TMS))) == FALLBACK_RESPONSE_S
    }

    /// It holds a session for as long as any part of a setpoint is in force, and is `otherwise`. The setpoint is that
    /// of the order, but for the values in which its registers differ from that.
    fn note_mode(&mut self, otherwise: Mode) {
        let (session, ordered) = self.order;
        let unless_same = |found: Option<f64>, told: f64| {
            found.filter(|found| (found - told).abs() > 1e-3 * tolerance::DEVICE_MW)
        };
        let other_p = unless_same(self.value_of(Role::Real), ordered.told_p()).filter(|_| !self.is_shedding);
        // A timer that runs out may uncover a bridge's curve one write before the rest goes. That is then judged as a bridge.
        let uncovers_bridge = self.is_bridging && otherwise == Mode::Fallback;
        let other_q = unless_same(self.value_of(Role::Reactive), ordered.q).filter(|_| !uncovers_bridge);
        let is_in_force = self.functions.iter().any(|one| self.in_force(one).is_some());
        let found = Setpoint { p: other_p.unwrap_or(ordered.p), q: other_q.unwrap_or(ordered.q), ..ordered };
        let mode = match self.mode {
            _ if is_in_force && self.is_bridging && !self.holds_setpoint() => Mode::Bridge(Bridge {
                cap_mw: self
                    .value_of(Role::Cap)
                    .filter(|_| self.has_bridged_limit || otherwise != Mode::Fallback)
                    .or(self.value_of(Role::Real)),
                q: self.value_of(Role::Reactive).unwrap_or(0.0),
            }),
            Mode::Setpoint(before, _) if is_in_force && before != session && found != ordered => self.mode,
            _ if is_in_force => Mode::Setpoint(session, found),
            Mode::Setpoint(..) => otherwise,
            Mode::Bridge(_) => Mode::Local,
            Mode::Local | Mode::Fallback => self.mode,
        };
        if std::mem::replace(&mut self.mode, mode) != mode {
            self.changes.push(mode);
        }
    }

    /// As [`Registers::shed_mw`](feederwide_plant::Registers::shed_mw).
    pub fn shed_mw(&self) -> Option<f64> {
        // Halfway through another order, it still holds the former.
        let held = if let Mode::Setpoint(_, held) = self.mode { held } else { self.order.1 };
        let differs = |p: f64, other: f64| (p - other).abs() > 1e-3 * tolerance::DEVICE_MW;
        // What a change in place sheds from the next setpoint is not shed from that one.
        let is_halfway = matches!(self.mode, Mode::Setpoint(session, _) if session < self.order.0);
        let next_mw = self.ordered_shed_mw.filter(|&mw| is_halfway && self.order.1.told_p() < mw);
        let is_shed = |&p: &f64| differs(p, held.told_p()) && next_mw.is_none_or(|mw| differs(p, mw));
        self.value_of(Role::Real).filter(|_| self.is_shedding).filter(is_shed)
    }

    /// As [`Registers::bound_mw`](feederwide_plant::Registers::bound_mw). A limit that rests at a fallback cap counts.
    pub fn bound_mw(&self) -> Option<f64> {
        let enabled =
            self.functions.iter().filter(|one| one.role != Role::Reactive && self.words[one.enable] == 1);
        enabled.map(|one| f64::from(self.get(&one.value)) * one.step).reduce(f64::min)
    }

    /// When the next timer runs out. Call [`take_changes`](Self::take_changes) then.
    pub fn expiry(&self) -> Option<Instant> {
        self.functions.iter().filter_map(|one| one.expiry).min()
    }

    /// Each change of mode since the last call.
    pub fn take_changes(&mut self, now: Instant) -> Vec<Mode> {
        self.run_timers(now);
        std::mem::take(&mut self.changes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::DeviceId;

    #[test]
    fn a_limit_of_model_123_without_a_timer_is_a_setpoint_unless_it_stands_at_an_order_s_cap() {
        let is_setpoint = |ordered_mw: &[f64]| {
            let map =
                RegisterMap::new(&Device::new(DeviceId(2), DeviceKind::Solar, 0.01), Resolution::default());
            let mut map = RegisterMap { ordered_mw: ordered_mw.into(), ..map };
            let Function { enable, ref value, .. } = map.functions[0];
            for (at, word) in [(value.start, 4000), (enable, 1)] {
                map.write(Instant::default(), at..at + 1, &[word], Request::Read).unwrap();
            }
            matches!(map.mode, Mode::Setpoint(..))
        };
        assert_eq!([&[][..], &[0.001], &[0.001, 0.004]].map(is_setpoint), [true, true, false]);
    }
}
