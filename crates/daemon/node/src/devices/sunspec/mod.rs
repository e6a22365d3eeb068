//! The sockets of the driver for SunSpec over Modbus TCP. What goes over them is decided by [`feederwide_sunspec`].
//!
//! | module | concern |
//! | --- | --- |
//! | `gateway` | the connections to one address |
//! | `modbus` | one connection |
//! | `fuse` | stopping a write that a pause has made late |
//! | `meter`, `stepper` | the tasks of meters, and of regulators and capacitors |

mod fuse;
mod gateway;
mod meter;
mod modbus;
mod stepper;
#[cfg(test)]
mod tests;

use super::{Answers, Driver, Extension, Requests};
use crate::{SunSpecConfig, clock};
use feederwide_model::{DeviceId, DeviceTiming, Site};
use feederwide_sunspec::{Fault, Opened, REQUEST_TIME, Target, Unit};
use feederwide_supervisor::{Answer, Failure, Reading, Request, Service, Writes};
use gateway::{Gateways, Route};
use modbus::Connection;
use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// The driver of all of a node's shards.
pub(super) struct SunSpec {
    config: SunSpecConfig,
    gateways: RefCell<Gateways>,
}

impl SunSpec {
    pub fn new(config: SunSpecConfig) -> Self {
        Self { gateways: Gateways::new(Duration::from_secs(config.write_delay_s.into())).into(), config }
    }
}

impl Driver for SunSpec {
    fn timing(&self) -> DeviceTiming {
        crate::Timers { revert_s: self.config.revert_s, write_delay_s: self.config.write_delay_s }.timing()
    }

    /// Each device has a task, so that one that is slow holds up no other.
    fn start(&self, sites: &[Site], mut requests: Requests, answers: Answers, tasks: &mut JoinSet<()>) {
        let (config, mut gateways, mut queues) = (&self.config, self.gateways.borrow_mut(), HashMap::new());
        let mut queue_of = |device| {
            let (queue, requests) = mpsc::channel(1);
            queues.insert(device, queue);
            requests
        };
        for site in sites {
            for &device in &site.devices {
                let unit = config.unit_of(device.id).expect("a checked bundle has a unit for each device");

                let visits = Visits::new(Target::of(site, device), gateways.route(unit.address, unit.unit));
                let visits = Visits { serial: unit.serial.clone(), ..visits };
                tasks.spawn(visits.serve(queue_of(device.id), answers.clone()));
            }
            for stepper in site.steppers() {
                let unit = config.stepper_of(stepper.id).expect("a checked bundle lists each stepper");
                tasks.spawn(stepper::serve(
                    unit,
                    gateways.route(unit.address, unit.unit),
                    queue_of(stepper.id),
                    answers.clone(),
                ));
            }
            if let Some(&meter) = config.meters.iter().find(|meter| meter.bus == site.bus) {
                let route = gateways.route(meter.address, meter.unit);
                tasks.spawn(meter::watch(meter, route, site.wiring.is_none(), answers.clone()));
            }
        }
        tasks.spawn(async move {
            while let Some((device, request, extension)) = requests.recv().await {
                queues[&device].try_send((request, extension)).expect("a device has one request at a time");
            }
        });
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

    async fn serve(mut self, mut requests: mpsc::Receiver<(Request, Extension)>, answers: Answers) {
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
