//! The sockets of the driver for SunSpec over Modbus TCP. What goes over them is decided by [`feederwide_sunspec`].
//!
//! | module | concern |
//! | --- | --- |
//! | `gateway` | the connections to one address |
//! | `greeting` | whether a unit needs a moment after it is connected to |
//! | `modbus` | one connection |
//! | `burst` | several requests in one segment |
//! | `fuse` | stopping a write that a pause has made late |
//! | `probe` | the connections of `feederwided probe` |
//! | `meter`, `stepper` | the tasks of meters, and of regulators and capacitors |

mod burst;
mod fuse;
mod gateway;
mod greeting;
mod meter;
mod modbus;
mod probe;
mod stepper;
#[cfg(test)]
mod tests;

pub use probe::probe;

use super::{Answers, Extension};
use crate::{StepperUnit, SunSpecMeter, SunSpecUnit, clock};
use feederwide_model::{DeviceId, DeviceTiming};
use feederwide_sunspec::{Fault, Opened, REQUEST_TIME, Target, Unit};
use feederwide_supervisor::{Answer, Failure, Reading, Request, Service, Writes};
use gateway::{Gateways, Route};
use modbus::Connection;
use std::cell::RefCell;

use std::time::Duration;
use tokio::sync::mpsc;

use tokio::time::timeout;

/// The requests to one device.
type Queue = mpsc::Receiver<(Request, Extension)>;

/// Makes the tasks of a node's devices and meters, which share its gateways.
pub(super) struct SunSpec(RefCell<Gateways>);

impl SunSpec {
    pub fn new(write_delay: Duration) -> Self {
        Self(Gateways::new(write_delay).into())
    }

    pub fn device(
        &self,
        target: Target,
        timing: DeviceTiming,
        unit: &SunSpecUnit,
        requests: Queue,
        answers: Answers,
    ) -> impl Future<Output = ()> + use<> {
        let (address, number) = unit.place().expect("a checked bundle has each unit's number");
        let mut visits = Visits::new(target, self.0.borrow_mut().route(address, number));
        (visits.serial, visits.unit.timing) = (unit.serial.clone(), timing);
        visits.serve(requests, answers)
    }

    pub fn stepper(
        &self,
        unit: StepperUnit,
        requests: Queue,
        answers: Answers,
    ) -> impl Future<Output = ()> + use<> {
        stepper::serve(unit, self.0.borrow_mut().route(unit.address, unit.unit), requests, answers)
    }

    pub fn meter(
        &self,
        meter: SunSpecMeter,
        is_balanced: bool,
        answers: Answers,
    ) -> impl Future<Output = ()> + use<> {
        meter::watch(meter, self.0.borrow_mut().route(meter.address, meter.unit), is_balanced, answers)
    }
}

/// The visits to one device.
struct Visits {
    device: DeviceId,
    unit: Unit,
    route: Route,
    /// The one in the bundle, which counts before any that it has given.
    serial: Option<String>,
    open: Option<Open>,
    /// As it was last read, for the log.
    service: Service,
}

struct Open {
    connection: Connection,
    opened: Opened,
    /// What its discovery would take if all the units of its gateway were visited at once.
    reading_time: Duration,
}

impl Visits {
    fn new(target: Target, route: Route) -> Self {
        Self {
            device: target.device.id,
            unit: Unit::new(target, clock::read()),
            route,
            serial: None,
            open: None,
            service: Service::default(),
        }
    }

    async fn serve(mut self, mut requests: Queue, answers: Answers) {
        while let Some((request, extension)) =
            self.route.next(&mut requests, &mut self.open, |open| &open.connection).await
        {
            answers.send(self.device, self.answer(request, &extension).await);
        }
    }

    async fn answer(&mut self, request: Request, extension: &Extension) -> Answer {
        if request == Request::Read {
            self.open = None;
            self.unit.begin_visit(clock::read());
            self.unit.restraint = extension.restraint;
            // The record may still be that of a device which this one has replaced.
            if let Some(memo) =
                extension.memo.as_deref().filter(|_| self.serial.is_none() || self.serial == extension.serial)
            {
                self.unit.recall(memo);
            }
        }
        let mut writes = Writes::None;
        let outcome = self.carry_out(request, extension, &mut writes).await;
        if let (Request::Read, Ok(reading)) = (request, &outcome)
            && std::mem::replace(&mut self.service, reading.service) != Service::Out
            && reading.service == Service::Out
        {
            tracing::warn!(
                device = self.device.0,
                "a device has a fault, or is off or disconnected, and no new session counts on it until it is back"
            );
        }
        outcome.map_err(|fault| Failure { cause: fault.cause(), writes })
    }

    /// After a fault the connection is reset as it is dropped, so the kernel repeats nothing.
    async fn carry_out(
        &mut self,
        request: Request,
        extension: &Extension,
        writes: &mut Writes,
    ) -> Result<Reading, Fault> {
        let mut open = match self.open.take() {
            Some(open) => open,
            None => self.connect(extension.serial.as_deref()).await?,
        };

        let since = self.route.unpaused_since(self.unit.visited_at().instant);
        let work = self.unit.carry_out(&mut open.opened, request, &extension.permission, since, writes);
        let outcome = timeout(REQUEST_TIME, work).await.unwrap_or(Err(Fault::Silent));
        if *writes == Writes::None && request != Request::Read && open.connection.is_cut().await {
            return Err(Fault::Outdated);
        }
        let reading =
            Reading { reading_time: open.reading_time, drops_idle: self.route.drops_idle(), ..outcome? };
        self.open = Some(open);
        Ok(reading)
    }

    async fn connect(&mut self, given: Option<&str>) -> Result<Open, Fault> {
        let (unit, expected) = (&self.unit, self.serial.as_deref().or(given));
        let discover = |connection: Connection| async move {
            let opened = unit.discover(Box::new(connection.clone()), expected).await?;
            Ok(Open { reading_time: connection.busy().await, connection, opened })
        };
        let open = self.route.open(discover).await?;
        Ok(Open { reading_time: open.reading_time.mul_f64(self.route.crowd()), ..open })
    }
}
