//! The driver against devices that are nothing but their registers, in virtual time.

mod bridges;
mod curves;
mod fallbacks;
mod functions;
mod halves;
mod in_place;
mod limits;
mod makes;
mod memo;
mod meters;
mod older;
mod orders;
mod pinning;
mod probe;
mod rivals;
mod standing;
mod states;
mod supervised;
mod writes;

use feederwide_host::Now;
use feederwide_model::{
    Capability, ControlMode, Curve, Device, DeviceId, DeviceKind, Instant, Power, Session, Setpoint, UnixTime,
};
use feederwide_sunspec::{Call, CallError, Fault, Line, Opened, Pending, Permission, Target, Unit};
use feederwide_supervisor::{Answer, Cause, Change, Claim, Failure, Reading, Request, Writes};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use sunspec::models::{model121::Model121, model123::Model123, model701::Model701};
use sunspec::models::{model702::Model702, model704::Model704, model705::Model705};
use sunspec::{Group, Point, Value};

const DEVICE: Device = Device::new(DeviceId(0), DeviceKind::Solar, 0.01);
const CURVED: Device = Device { control: ControlMode::Curve, ..DEVICE };

const BATTERY: Device = Device { kind: DeviceKind::Battery, ..DEVICE };

/// What an unsigned point holds if it is not implemented.
const ABSENT: u16 = 0xffff;

const BASE: usize = 40_000;
const CURVE_WORDS: usize = 18;
/// Where models 704, 702 and 705 begin, and then the first of that one's three curves.
const CONTROLS: usize = BASE + 4;
const RATINGS: usize = CONTROLS + 65 + 2;
const VOLT_VAR: usize = RATINGS + 50 + 2;
const ACTIVE_CURVE: usize = VOLT_VAR + 13;

/// The address of a point's last word, in a model that begins at `start`.
fn at<G: Group, T: Value>(start: usize, point: Point<G, T>) -> usize {
    start + usize::from(point.offset + point.length - 1)
}

/// Of a device with models 704, 702 and 705.
fn registers() -> Vec<u16> {
    let end = ACTIVE_CURVE + 3 * CURVE_WORDS;
    let mut words = vec![0; end + 2];
    words[BASE..BASE + 2].copy_from_slice(&[0x5375, 0x6e53]);
    for (id, start, next) in [(704, CONTROLS, RATINGS), (702, RATINGS, VOLT_VAR), (705, VOLT_VAR, end + 2)] {
        words[start - 2..start].copy_from_slice(&[id, (next - 2 - start) as u16]);
    }
    words[RATINGS..VOLT_VAR - 2].fill(0xffff);
    words[end] = 0xffff;
    for (address, value) in [
        (at(CONTROLS, Model704::W_SET_RVRT_TMS), 30),
        (at(RATINGS, Model702::W_MAX), 10_000),
        (at(RATINGS, Model702::W_MAX_RTG), 10_000),
        (at(RATINGS, Model702::VA_MAX), 10_000),
        (at(RATINGS, Model702::W_SF), 0),
        (at(RATINGS, Model702::VA_SF), 0),
        (at(VOLT_VAR, Model705::N_PT), 4),
        (at(VOLT_VAR, Model705::N_CRV), 3),
        (at(VOLT_VAR, Model705::V_SF), (-1_i16).cast_unsigned()),
    ] {
        words[address] = value;
    }
    words
}

/// Those of a device that has only these models, each with its length. All are 0.
fn only(models: &[(u16, u16)]) -> Vec<u16> {
    let models = models.iter().flat_map(|&(id, length)| [vec![id, length], vec![0; length.into()]].concat());
    vec![0; BASE].into_iter().chain([0x5375, 0x6e53]).chain(models).chain([0xffff, 0]).collect()
}

/// What a call is answered with in place of being carried out, if anything.
type Objection = Box<dyn Fn(&Call) -> Option<CallError> + Send>;

struct Served {
    words: Vec<u16>,
    /// Whether a write to these addresses is taken.
    rule: Box<dyn FnMut(Range<usize>) -> bool + Send>,
    objection: Objection,
    takes_bursts: bool,
    requests: usize,
    write_time: Duration,
    /// After this many writes, something else changes this register.
    overwrite: Option<(usize, usize)>,
    /// The registers after each write that was taken.
    history: Vec<Vec<u16>>,
    /// Without these, no timer runs out.
    timers: Option<halves::Timers>,
    now: Now,
}

impl Served {
    fn respond(&mut self, call: Call) -> Result<Vec<u16>, CallError> {
        self.requests += 1;
        (self.objection)(&call).map_or(Ok(()), Err)?;
        let (start, words) = match call {
            Call::Read { address, count, .. } => {
                let words = self.words.get(address.into()..usize::from(address) + usize::from(count));
                return words.map(Vec::from).ok_or(CallError::ILLEGAL_ADDRESS);
            }
            Call::WriteOne { address, word } => (usize::from(address), vec![word]),
            Call::WriteMany { address, words } => (usize::from(address), words),
            Call::WriteCoil { .. } => return Err(CallError::Exception(1)),
        };
        if !(self.rule)(start..start + words.len()) {
            return Err(CallError::ILLEGAL_ADDRESS);
        }
        if start == at(VOLT_VAR, Model705::ADPT_CRV_REQ) {
            let stored = ACTIVE_CURVE + CURVE_WORDS * usize::from(words[0] - 1);
            self.words.copy_within(stored..stored + CURVE_WORDS, ACTIVE_CURVE);
        }
        self.words[start..][..words.len()].copy_from_slice(&words);
        if let Some(timers) = &mut self.timers {
            timers.note_write(&self.words, start..start + words.len(), self.now.instant);
        }
        self.history.push(self.words.clone());
        if let Some((_, address)) = self.overwrite.filter(|&(writes, _)| writes == self.history.len()) {
            self.words[address] = 777;
        }
        Ok(Vec::new())
    }
}

/// A device, and a line to it.
#[derive(Clone)]
struct Rig(Arc<Mutex<Served>>);

impl Line for Rig {
    fn now(&self) -> Now {
        self.served().now
    }

    fn sleep(&self, length: Duration) -> Pending<'_, ()> {
        Box::pin(async move { self.wait(length) })
    }

    fn call(&self, call: Call) -> Pending<'_, Result<Vec<u16>, CallError>> {
        let takes = if matches!(call, Call::Read { .. }) { Duration::ZERO } else { self.served().write_time };
        Box::pin(async move {
            self.wait(takes);
            self.served().respond(call)
        })
    }

    fn takes_bursts(&self) -> bool {
        self.served().takes_bursts
    }

    /// The history has only the end of a burst, since no kill falls within it.
    fn call_together(&self, calls: Vec<Call>) -> Pending<'_, Vec<Result<(), CallError>>> {
        let mut served = self.served();
        let before = served.history.len();
        let answers = Vec::from_iter(calls.into_iter().map(|call| served.respond(call).map(drop)));
        let last = served.history.len().saturating_sub(1);
        served.history.drain(before.min(last)..last);
        Box::pin(async move { answers })
    }

    fn light_fuse(&self) -> Result<Box<dyn Send + '_>, Fault> {
        Ok(Box::new(()))
    }
}

impl Rig {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(Served {
            words: registers(),
            rule: Box::new(|_| true),
            objection: Box::new(|_| None),
            takes_bursts: false,
            requests: 0,
            write_time: Duration::ZERO,
            overwrite: None,
            history: Vec::new(),
            timers: None,
            now: Now { instant: Instant::default(), wall: UnixTime::from_micros(0) },
        })))
    }

    /// With models 121 and 123 alone, for 10 kW. Returns where those begin.
    fn of_model_123() -> (Self, usize, usize) {
        let (rig, settings, controls) = (Self::new(), BASE + 4, BASE + 4 + 30 + 2);
        rig.served().words = only(&[(121, 30), (123, 24)]);
        rig.put(settings, Model121::W_MAX, 10_000);
        rig.put(controls, Model123::W_MAX_LIM_PCT_RVRT_TMS, 30);
        (rig, settings, controls)
    }

    fn served(&self) -> MutexGuard<'_, Served> {
        self.0.lock().unwrap()
    }

    fn wait(&self, length: Duration) {
        let Served { now, timers, words, .. } = &mut *self.served();
        now.instant = now.instant + length;
        if let Some(timers) = timers {
            timers.run(words, length, now.instant);
        }
        now.wall = UnixTime::from_micros(now.wall.as_micros() + length.as_micros() as i64);
    }

    /// Lists one more model, which is all zeros. Returns where it begins.
    fn add(&self, id: u16, length: u16) -> usize {
        let words = &mut self.served().words;
        let end = words.len() - 2;
        words.splice(end..end, [vec![id, length], vec![0; length.into()]].concat());
        end + 2
    }

    fn put<G: Group, T: Value>(&self, start: usize, point: Point<G, T>, value: i32) {
        self.served().words[at(start, point)] = value as u16;
    }

    fn word<T: Value>(&self, point: Point<Model704, T>) -> u16 {
        self.served().words[at(CONTROLS, point)]
    }

    fn unit(&self, device: Device) -> Visits {
        self.unit_for(Target { device, fallback_curve: Curve::flat(0.0) })
    }

    fn unit_for(&self, target: Target) -> Visits {
        Visits { unit: Unit::new(target, self.now()), line: self.clone(), open: None }
    }
}

/// Nothing waits for a [`Rig`].
fn at_once<T>(work: impl Future<Output = T>) -> T {
    match std::pin::pin!(work).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => panic!("the driver waits for something but its line"),
    }
}

struct Visits {
    unit: Unit,
    line: Rig,
    open: Option<Opened>,
}

impl Visits {
    fn answer(&mut self, request: Request) -> Answer {
        if request == Request::Read {
            self.open = None;
            self.unit.begin_visit(self.line.now());
        }
        let mut writes = Writes::None;
        let outcome = at_once(async {
            let mut opened = match self.open.take() {
                Some(opened) => opened,
                None => self.unit.discover(Box::new(self.line.clone()), None).await?,
            };
            let (permission, since) = (Permission::default(), Instant::default());
            let reading = self.unit.carry_out(&mut opened, request, &permission, since, &mut writes).await?;
            self.open = Some(opened);
            Ok(reading)
        });
        outcome.map_err(|fault: Fault| Failure { cause: fault.cause(), writes })
    }

    fn read(&mut self) -> Answer {
        self.answer(Request::Read)
    }

    fn write(&mut self, change: Change) -> Answer {
        self.answer(Request::Write { change, holder: Claim(30), until: Instant::NEVER })
    }

    fn visit(&mut self, change: Change) -> Reading {
        self.read().unwrap();
        self.write(change).unwrap()
    }

    fn capability(&mut self) -> Capability {
        self.read().unwrap().resolution.capability
    }
}

fn setpoint() -> Setpoint {
    Power { p: 0.001, q: 0.002 }.into()
}

fn hold() -> Change {
    Change::Hold(Session(1), setpoint(), None)
}
