//! The driver for inverters, batteries and loads that speak SunSpec over Modbus TCP. See `docs/devices.md`.
//!
//! | module | concern |
//! | --- | --- |
//! | `modbus` | one connection, and writes that are read back |
//! | `discovery` | which registers control a device, from its own list of models |
//! | `control` | setting, reading and releasing one quantity |
//! | `supervisor` | holding one device to its newest order, through every failure |

mod control;
mod discovery;
mod modbus;
mod supervisor;

use super::{Command, Inbox};
use crate::SunSpecConfig;
use feederwide_controller::{Order, Ticket};
use feederwide_model::{BusId, Device, DeviceId, Site};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use supervisor::{Goal, Supervisor};
use tokio::sync::{mpsc, watch};

/// What a device is to do, and the order that says so.
#[derive(Clone, Copy)]
struct Assignment {
    bus: BusId,
    ticket: Ticket,
    goal: Goal,
}

/// Hands each bus's orders to the supervisors of its devices, and confirms those that all of them have met.
pub(super) struct Driver {
    inbox: Inbox,
    supervisors: BTreeMap<DeviceId, watch::Sender<Option<Assignment>>>,
    done: mpsc::UnboundedReceiver<(DeviceId, Assignment)>,
    /// Each bus's newest order, with the devices that have yet to meet it.
    open: BTreeMap<BusId, (Command, BTreeSet<DeviceId>)>,
}

impl Driver {
    /// Starts a supervisor for each device, so that one that is slow holds up no other.
    pub fn new(config: &SunSpecConfig, sites: &[Site], inbox: Inbox) -> Self {
        let (report, done) = mpsc::unbounded_channel();
        let revert = Duration::from_secs(config.revert_s.into());
        let start = |device: &Device| {
            let unit = config.unit_of(device.id).expect("a checked bundle has a unit for each device");
            let (order, assignments) = watch::channel(None);
            let supervisor = Supervisor::new(*device, unit, revert, inbox.statuses());
            tokio::spawn(supervisor.run(assignments, report.clone()));
            (device.id, order)
        };
        let supervisors = sites.iter().flat_map(|site| &site.devices).map(start).collect();
        Self { inbox, supervisors, done, open: BTreeMap::new() }
    }

    pub async fn run(mut self) {
        loop {
            tokio::select! {
                commands = self.inbox.take() => commands.into_iter().for_each(|command| self.hand_out(command)),
                Some((device, assignment)) = self.done.recv() => self.tick_off(device, assignment),
            }
        }
    }

    fn hand_out(&mut self, command: Command) {
        for (index, device) in command.devices.iter().enumerate() {
            let goal = match &command.order {
                Order::Release => Goal::Release,
                Order::Apply { setpoints, .. } => setpoints[index].map_or(Goal::Release, Goal::Hold),
            };
            self.supervisors[device].send_replace(Some(Assignment {
                bus: command.bus,
                ticket: command.ticket,
                goal,
            }));
        }
        let devices = command.devices.iter().copied().collect();
        self.open.insert(command.bus, (command, devices));
    }

    fn tick_off(&mut self, device: DeviceId, assignment: Assignment) {
        let open =
            self.open.get_mut(&assignment.bus).filter(|(command, _)| command.ticket == assignment.ticket);
        if let Some((command, devices)) = open
            && devices.remove(&device)
            && devices.is_empty()
        {
            self.inbox.confirm(vec![command.clone()]);
        }
    }
}

/// Why a device did not do as it was told.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("cannot connect: {0}")]
    Unreachable(#[from] std::io::Error),
    #[error("no answer in time")]
    Silent,
    #[error("cannot read its SunSpec models: {0}")]
    Discovery(String),
    #[error("cannot be driven safely: it lacks {0}")]
    Lacks(&'static str),
    #[error("cannot {verb} {point}: {error}")]
    Modbus { verb: &'static str, point: &'static str, error: sunspec::client::ModbusError },
    #[error("{point} was set to {written} and reads back as {read}")]
    ReadBack { point: &'static str, written: i32, read: i32 },
    #[error("{point} cannot express {wanted:.0} W or var")]
    OutOfRange { point: &'static str, wanted: f64 },
}
