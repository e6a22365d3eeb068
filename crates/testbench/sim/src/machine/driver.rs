//! The shipped SunSpec driver, on a line in virtual time.
//!
//! Between any two Modbus requests its machine can die, be paused or lose its lease, and the device can be lost or be
//! changed by another. Where requests take no time there is no driver, and a device takes a whole order at once.

use super::Machine;
use crate::engine::{EventQueue, Input};
use feederwide_host::{Asker, Now};
use feederwide_model::{BusId, DeviceId, DeviceTiming, Instant, Levels, Resolution, UnixTime};
use feederwide_sunspec::{
    Call, CallError, Fault, Line, Opened, Pending, Permission, REQUEST_TIME, Target, Unit,
};
use feederwide_supervisor::{Answer, Failure, Reading, Request, Writes};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// What goes to a device.
#[derive(Clone, Debug)]
pub(crate) enum Question {
    Whole(Request),
    /// One call of the job with this number. Registers know no sessions, so the record needs the request that it serves.
    Modbus(u64, Call, Request),
}

impl Question {
    pub(super) fn unanswered(&self) -> Reply {
        match *self {
            Self::Whole(request) => Reply::Whole(Err(Failure::silence(request))),
            Self::Modbus(job, ..) => Reply::Modbus(job, Err(CallError::Timeout)),
        }
    }
}

/// What comes back, or a timeout.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "it is boxed as a whole")]
pub(crate) enum Reply {
    Whole(Answer),
    /// For the job with this number. The end of a sleep has no words.
    Modbus(u64, Outcome),
}

pub(super) type Outcome = Result<Vec<u16>, CallError>;

/// A process's driver of each device, by its bus and its position there.
#[derive(Default)]
pub(super) struct Drivers {
    by_place: BTreeMap<(BusId, usize), Driver>,
    jobs_begun: u64,
}

enum Driver {
    Idle(Visits),
    Busy(Job),
}

/// One request that is being carried out.
struct Job {
    number: u64,
    asker: Asker,
    device: DeviceId,
    request: Request,
    permission: Permission,
    port: Port,
    work: Pending<'static, (Visits, Answer)>,
}

/// What the daemon keeps for one device, but for its gateway.
struct Visits {
    device: DeviceId,
    /// A stepper has none.
    unit: Option<Box<Unit>>,
    port: Port,
    began: Now,
    /// With when it was opened, and what its discovery took.
    open: Option<(Box<Opened>, Instant, Duration)>,
}

/// Where the driver leaves what it waits for, and finds the outcome and the time.
#[derive(Clone)]
struct Port(Arc<Mutex<Exchange>>);

struct Exchange {
    now: Now,

    wish: Option<Wish>,
    outcome: Option<Outcome>,
}

enum Wish {
    Call(Call),
    Sleep(Duration),
}

impl Port {
    async fn await_outcome(&self, wish: Wish) -> Outcome {
        self.0.lock().wish = Some(wish);
        std::future::poll_fn(|_| self.0.lock().outcome.take().map_or(Poll::Pending, Poll::Ready)).await
    }

    /// Gives `work` up when the daemon would.
    async fn in_time<T>(&self, work: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        let deadline = self.now().instant + REQUEST_TIME;
        let mut work = std::pin::pin!(work);
        let is_late = || self.now().instant >= deadline;
        std::future::poll_fn(|context| {
            if is_late() { Poll::Ready(Err(Fault::Silent)) } else { work.as_mut().poll(context) }
        })
        .await
    }
}

impl Line for Port {
    fn now(&self) -> Now {
        self.0.lock().now
    }

    fn sleep(&self, length: Duration) -> Pending<'_, ()> {
        Box::pin(async move { drop(self.await_outcome(Wish::Sleep(length)).await) })
    }

    fn call(&self, call: Call) -> Pending<'_, Outcome> {
        Box::pin(self.await_outcome(Wish::Call(call)))
    }

    /// No pause falls between a look at the clocks and a write here, which is just what a fuse achieves.
    fn light_fuse(&self) -> Result<Box<dyn Send + '_>, Fault> {
        Ok(Box::new(()))
    }
}

impl Visits {
    fn new(device: DeviceId, target: Option<Target>, now: Now) -> Self {
        let port = Port(Arc::new(Mutex::new(Exchange { now, wish: None, outcome: None })));
        Self {
            device,
            unit: target.map(|target| Box::new(Unit::new(target, now))),
            port,
            began: now,
            open: None,
        }
    }

    async fn answer(mut self, request: Request, permission: Permission) -> (Self, Answer) {
        let mut writes = Writes::None;
        let outcome = self.carry_out(request, &permission, &mut writes).await;
        (self, outcome.map_err(|fault| Failure { cause: fault.cause(), writes }))
    }

    async fn carry_out(
        &mut self,
        request: Request,
        permission: &Permission,
        writes: &mut Writes,
    ) -> Result<Reading, Fault> {
        let (port, now) = (&self.port, self.port.now());
        if request == Request::Read {
            (self.began, self.open) = (now, None);
        }
        let Some(unit) = &mut self.unit else {
            let points = super::register_map::STEPPER;
            return points.carry_out(port, request, permission, self.began, now.instant, writes).await;
        };
        unit.begin_visit(self.began);
        let (mut opened, since, reading_time) = match self.open.take() {
            Some(open) => open,
            None => {
                let opened = port.in_time(unit.discover(Box::new(port.clone()), None)).await?;
                (Box::new(opened), now.instant, port.now().instant - now.instant)
            }
        };
        let reading = port.in_time(unit.carry_out(&mut opened, request, permission, since, writes)).await?;
        self.open = Some((opened, since, reading_time));
        Ok(Reading { reading_time, ..reading })
    }
}

/// Has a new driver carry out these requests, while time stands still.
pub(super) fn drive_at_once<const N: usize>(
    target: Target,
    requests: [Request; N],
    mut serve: impl FnMut(Call) -> Outcome,
) -> Vec<Answer> {
    let now = Now { instant: Instant::default(), wall: UnixTime::from_micros(0) };
    let (mut visits, mut answers) = (Visits::new(target.device.id, Some(target), now), Vec::new());
    for request in requests {
        let port = visits.port.clone();
        let mut work = std::pin::pin!(visits.answer(request, Permission::default()));
        let answer;
        (visits, answer) = loop {
            if let Poll::Ready(done) = work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                break done;
            }
            let exchange = &mut port.0.lock();
            let Some(Wish::Call(call)) = exchange.wish.take() else { panic!("it waits for time to pass") };
            exchange.outcome = Some(serve(call));
        };
        answers.push(answer);
    }
    answers
}

impl Drivers {
    /// Forgets the devices of the buses that have stopped.
    pub fn leave(&mut self, is_stopped: impl Fn(BusId) -> bool) {
        self.by_place.retain(|&(bus, _), _| !is_stopped(bus));
    }

    /// Unless another supervisor has asked since.
    fn job(&mut self, asker: Asker) -> Option<&mut Job> {
        match self.by_place.get_mut(&(asker.bus, asker.position))? {
            Driver::Busy(job) if job.asker == asker => Some(job),
            _ => None,
        }
    }
}

impl Machine {
    pub(super) fn request(
        &mut self,
        asker: Asker,
        device: DeviceId,
        request: Request,
        queue: &mut EventQueue,
    ) {
        if self.world.request_time.is_zero() {
            return self.send_to_device(asker, device, Question::Whole(request), queue);
        }
        let now = self.read(queue.now);
        let Some(process) = &mut self.process else { return };
        let (drivers, place) = (&mut process.drivers, (asker.bus, asker.position));
        let mut visits = match drivers.by_place.remove(&place) {
            Some(Driver::Idle(visits)) if visits.device == device => visits,
            _ => Visits::new(device, self.atlas.targets.get(&device).copied(), now),
        };
        if let Some(unit) = &mut visits.unit {
            unit.restraint = process.host.restraint_of(device);
            unit.timing = self.config.settings.devices.expect("only a host with a driver asks");
        }
        let (permission, port) = (Permission::new(self.world.has_standbys), visits.port.clone());
        permission.confirm(process.host.long_leases_confirmed_at());
        let work = Box::pin(visits.answer(request, permission.clone()));
        drivers.jobs_begun += 1;
        let job = Job { number: drivers.jobs_begun, asker, device, request, permission, port, work };
        drivers.by_place.insert(place, Driver::Busy(job));
        self.go_on(asker, None, queue);
    }

    pub(super) fn extend(&mut self, asker: Asker, until: Instant) {
        let Some(process) = &mut self.process else { return };
        if let Some(job) = process.drivers.job(asker) {
            job.permission.confirm(process.host.long_leases_confirmed_at());
            job.permission.set(until);
        }
    }

    pub(super) fn take_reply(&mut self, asker: Asker, reply: Reply, queue: &mut EventQueue) {
        let Some(process) = &mut self.process else { return };
        match reply {
            Reply::Whole(answer) => self.answer(asker, answer),
            Reply::Modbus(number, outcome) => {
                if process.drivers.job(asker).is_some_and(|job| job.number == number) {
                    self.go_on(asker, Some(outcome), queue);
                }
            }
        }
    }

    /// Runs the driver until it waits again, or has its answer.
    fn go_on(&mut self, asker: Asker, outcome: Option<Outcome>, queue: &mut EventQueue) {
        let now = self.read(queue.now);
        let process = self.process.as_mut().expect("only a live process has drivers");
        let job = process.drivers.job(asker).expect("the caller has seen to that");
        {
            let exchange = &mut job.port.0.lock();
            (exchange.now, exchange.outcome) = (now, outcome);
        }
        if let Poll::Ready((visits, answer)) = job.work.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            process.drivers.by_place.insert((asker.bus, asker.position), Driver::Idle(visits));
            let resolution = |reading: &Reading| coarsened(reading.resolution, self.world.resolution);
            let answer = answer.map(|it| Reading { resolution: resolution(&it), ..it });
            return self.answer(asker, answer);
        }
        let (number, device, request, wish) =
            (job.number, job.device, job.request, job.port.0.lock().wish.take());
        let (wait, outcome) = match wish.expect("the driver waits only for its line") {
            Wish::Call(call) if self.world.request_time < DeviceTiming::ANSWER_TIME => {
                return self.send_to_device(asker, device, Question::Modbus(number, call, request), queue);
            }
            Wish::Call(_) => (DeviceTiming::ANSWER_TIME, Err(CallError::Timeout)),
            Wish::Sleep(length) => (length, Ok(Vec::new())),
        };
        let reply = Box::new((asker, Reply::Modbus(number, outcome)));
        queue.schedule(queue.now + wait, Input::Answer { incarnation: self.incarnation, reply });
    }
}

/// A run can ask for steps and limits that no scale factor gives. The registers' own steps are made to divide those.
fn coarsened(found: Resolution, wanted: Resolution) -> Resolution {
    let coarser = |found: Option<Levels>, wanted: Option<Levels>| {
        found.map(|own| Levels { step: wanted.map_or(own.step, |wanted| wanted.step.max(own.step)), ..own })
    };
    let is_limited = wanted.capability != Resolution::default().capability;
    Resolution {
        p: coarser(found.p, wanted.p),
        q: coarser(found.q, wanted.q),
        capability: if is_limited { wanted.capability } else { found.capability },
        cone: wanted.cone,
        ..found
    }
}
