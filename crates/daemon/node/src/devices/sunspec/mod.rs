//! The driver for inverters, batteries and loads that speak SunSpec over Modbus TCP. See `docs/operate/devices.md`.
//!
//! | module | concern |
//! | --- | --- |
//! | `gateway` | the connections to one address |
//! | `modbus` | one connection, and writes that are guarded and read back |
//! | `fuse` | stopping a write that a pause has made late |
//! | `discovery` | which registers control a device, from its own list of models |
//! | `control` | setting, reading and releasing one quantity |
//! | `controls` | all the quantities of one device, and its fallback cap |
//! | `measuring` | what devices and meters measure |
//! | `service` | whether a device has tripped, or is asleep |
//! | `stepper` | regulators and capacitors, over plain Modbus |
//! | `volt_var` | reactive power that follows a curve |

mod control;
mod controls;
mod discovery;
mod fuse;
mod gateway;
mod measuring;
mod modbus;
mod ratings;
mod service;
mod stepper;
#[cfg(test)]
mod tests;
mod volt_var;

use super::{Answers, Driver, Extension, Requests};
use crate::{SunSpecConfig, clock};
use controls::Controls;
use feederwide_host::Now;
use feederwide_model::{Curve, Device, DeviceTiming, Site};
use feederwide_supervisor::{Answer, Cause, Failure, Reading, Request, Writes};
use gateway::{Gateways, REQUEST_TIME, Route};
use measuring::Sensors;
use modbus::{Connection, Snapshot, Writer};
use service::Service;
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
                let target = Target { device, fallback_curve: Curve::fallback(site, &device) };
                let visits = Visits::new(target, gateways.route(unit.address, unit.unit));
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
                tasks.spawn(measuring::watch(meter, route, site.wiring.is_none(), answers.clone()));
            }
        }
        tasks.spawn(async move {
            while let Some((device, request, extension)) = requests.recv().await {
                queues[&device].try_send((request, extension)).expect("a device has one request at a time");
            }
        });
    }
}

/// One device to drive.
#[derive(Clone, Copy)]
struct Target {
    device: Device,
    fallback_curve: Curve,
}

/// The visits to one device.
struct Visits {
    target: Target,
    route: Route,
    /// The one in the bundle, which counts before any that it has given.
    serial: Option<String>,
    open: Option<Opened>,
    /// What a write rests on. That outlives the connection, since a pause can fall between a reading and the write.
    began: Now,
    expected: Snapshot,
    takes_spans: Option<bool>,
    service: Service,
}

struct Opened {
    connection: Connection,
    controls: Controls,
    sensors: Sensors,
    serial: Option<String>,
    /// What its discovery would take if all the units of its gateway were visited at once.
    reading_time: Duration,
}

impl Visits {
    fn new(target: Target, route: Route) -> Self {
        Self {
            target,
            route,
            serial: None,
            open: None,
            began: clock::read(),
            expected: Snapshot::new(),
            takes_spans: None,
            service: Service::default(),
        }
    }

    async fn serve(mut self, mut requests: mpsc::Receiver<(Request, Extension)>, answers: Answers) {
        while let Some((request, extension)) =
            self.route.next(&mut requests, &mut self.open, |open| &open.connection).await
        {
            answers.send(self.target.device.id, self.answer(request, &extension).await);
        }
    }

    async fn answer(&mut self, request: Request, extension: &Extension) -> Answer {
        if request == Request::Read {
            // Each visit discovers afresh: scale factors can change, and so can the device behind an address.
            (self.began, self.open) = (clock::read(), None);
        }
        let mut writes = Writes::None;
        let work = async {
            let opened = match self.open.take() {
                Some(opened) => opened,
                None => self.connect(extension.serial.as_deref()).await?,
            };
            // After a fault the connection is reset as it is dropped, so the kernel repeats nothing.
            let outcome =
                timeout(REQUEST_TIME, self.carry_out(&opened, request, extension, &mut writes)).await;
            if writes == Writes::None && request != Request::Read && opened.connection.is_cut().await {
                return Err(Fault::Outdated);
            }
            let reading = outcome.unwrap_or(Err(Fault::Silent))?;
            self.open = Some(opened);
            Ok(reading)
        };
        work.await.map_err(|fault| Failure { cause: fault.cause(), writes })
    }

    async fn connect(&mut self, given: Option<&str>) -> Result<Opened, Fault> {
        let (target, expected) = (&self.target, self.serial.as_deref().or(given));
        let discover = |connection: Connection| async move {
            let found = discovery::list_models(&connection).await?;
            let serial = discovery::identify(&found, expected).await?;
            let controls = discovery::discover(&found, target).await?;
            let (sensors, reading_time) = (Sensors::of(&found.models), connection.busy().await);
            Ok(Opened { connection, controls, sensors, serial, reading_time })
        };
        let opened = self.route.open(discover).await?;
        Ok(Opened { reading_time: opened.reading_time.mul_f64(self.route.crowd()), ..opened })
    }

    async fn carry_out(
        &mut self,
        Opened { connection, controls, sensors, serial, reading_time }: &Opened,
        request: Request,
        extension: &Extension,
        writes: &mut Writes,
    ) -> Result<Reading, Fault> {
        if *serial == extension.serial {
            self.service.recall(extension.shown);
        }
        let mut terminals = None;
        if let Request::Write { change, holder, until } = request {
            connection.forget().await;
            let (mark, expected, visited_at) =
                ((controls.real.timer, holder.0.cast_signed()), &mut self.expected, self.began);
            let writer = &mut Writer {
                device: connection,
                mark,
                expected,
                visited_at,
                until,
                extension,
                unpaused_since: self.route.unpaused_since(visited_at.instant),
                writes,
                takes_spans: &mut self.takes_spans,
            };
            controls.write(writer, change).await?;
        } else if let Some((measured, state)) = sensors.read(connection).await {
            terminals = measured;
            self.service.note(&self.target.device, state, terminals);
        }
        self.expected = connection.snapshot(&controls.watched()).await?;
        let mut reading = controls.read(connection).await?;
        self.service.confine(&self.target.device, &mut reading, self.began.instant);
        let (serial, drops_idle) = (serial.clone(), self.route.drops_idle());
        Ok(Reading {
            terminals,
            reading_time: *reading_time,
            drops_idle,
            serial,
            shown: self.service.shown,
            ..reading
        })
    }
}

/// Why a device did not do as it was told.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("cannot connect: {0}")]
    Unreachable(#[from] std::io::Error),
    #[error("no answer in time")]
    Silent,
    #[error("its gateway has had no connection free for it")]
    Busy,
    #[error("the write is no longer permitted")]
    Outdated,
    #[error("cannot read its SunSpec models: {0}")]
    Discovery(String),
    #[error(
        "another device answers at its address, with the serial {serial:?} and not {expected:?}. If that has replaced it, give its unit `serial = {serial:?}` in node.toml, and restart the node"
    )]
    Stranger { serial: String, expected: String },
    #[error("cannot be driven safely: it lacks {0}")]
    Lacks(&'static str),
    #[error("cannot {verb} {point}: {error}")]
    Modbus { verb: &'static str, point: &'static str, error: sunspec::client::ModbusError },
    #[error("{point} was set to {written} and reads back as {read}")]
    ReadBack { point: &'static str, written: i32, read: i32 },
    #[error("it has not adopted its stored volt-var curve {0}")]
    NotAdopted(u16),
    #[error("{point} cannot express {wanted:.3} W or var, so its scale has changed since the vote")]
    Inexpressible { point: &'static str, wanted: f64 },
}

impl Fault {
    fn inexpressible(point: &'static str, megawatts: f64) -> Self {
        Self::Inexpressible { point, wanted: megawatts * control::WATTS_PER_MEGAWATT }
    }

    fn cause(self) -> Cause {
        match self {
            Self::Outdated => Cause::Outdated,
            Self::Inexpressible { .. } => Cause::Inexpressible(self.to_string()),
            Self::Stranger { .. } => Cause::Stranger(self.to_string()),
            _ => Cause::Faulty(self.to_string()),
        }
    }
}
