//! The driver for inverters, batteries and loads that speak SunSpec over Modbus TCP. See `docs/devices.md`.
//!
//! | module | concern |
//! | --- | --- |
//! | `modbus` | one connection, and writes that are read back |
//! | `discovery` | which registers control a device, from its own list of models |
//! | `control` | setting, reading and releasing one quantity |
//! | `controls` | all the quantities of one device, and its fallback cap |
//! | `supervisor` | holding one device to its newest order, through every failure |

mod control;
mod controls;
mod discovery;
mod modbus;
mod supervisor;

use super::{Command, Driver, Inbox};
use crate::SunSpecConfig;
use feederwide_controller::{Order, Ticket};
use feederwide_model::{BusId, DeviceId, Site};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use supervisor::{Goal, Supervisor};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;

/// What a device is to do, and the order that says so.
#[derive(Clone, Copy)]
struct Assignment {
    bus: BusId,
    ticket: Ticket,
    goal: Goal,
}

impl Driver for SunSpecConfig {
    fn write_delay(&self) -> Option<Duration> {
        Some(self.timing().write_delay)
    }

    /// Starts a supervisor for each device, so that one that is slow holds up no other.
    fn start(&self, sites: &[Site], inbox: Inbox, tasks: &mut JoinSet<()>) {
        let (report, done) = mpsc::unbounded_channel();
        let mut supervisors = BTreeMap::new();
        for site in sites {
            for device in &site.devices {
                let ((order, assignments), probe) = (watch::channel(None), Arc::new(Notify::new()));
                let supervisor = Supervisor::new(*device, self, site.bus, inbox.clone());
                tasks.spawn(supervisor.run(assignments, Arc::clone(&probe), report.clone()));
                supervisors.insert(device.id, Remote { order, probe });
            }
        }
        tasks.spawn(Dispatcher { inbox, supervisors, done, open: BTreeMap::new() }.run());
    }
}

/// The dispatcher's hold on one supervisor.
struct Remote {
    order: watch::Sender<Option<Assignment>>,
    /// Brings its next visit forward.
    probe: Arc<Notify>,
}

/// Hands each bus's orders to the supervisors of its devices, and confirms those that all of them have met.
struct Dispatcher {
    inbox: Inbox,
    supervisors: BTreeMap<DeviceId, Remote>,
    done: mpsc::UnboundedReceiver<(DeviceId, Assignment)>,
    /// Each bus's newest order, with the devices that have yet to meet it.
    open: BTreeMap<BusId, (Command, BTreeSet<DeviceId>)>,
}

impl Dispatcher {
    async fn run(mut self) {
        loop {
            tokio::select! {
                commands = self.inbox.take() => commands.into_iter().for_each(|command| self.hand_out(command)),
                devices = self.inbox.take_probes() => self.probe(&devices),
                Some((device, assignment)) = self.done.recv() => self.tick_off(device, assignment),
            }
        }
    }

    fn probe(&self, devices: &[DeviceId]) {
        devices.iter().for_each(|device| self.supervisors[device].probe.notify_one());
    }

    fn hand_out(&mut self, command: Command) {
        // If the lease must be extended, that can happen while the supervisors connect.
        self.inbox.lease(command.bus).check();
        for (device, setpoint) in command.setpoints() {
            let goal = setpoint.map_or(Goal::Release, |(_, setpoint)| Goal::Hold(setpoint));
            self.supervisors[&device].order.send_replace(Some(Assignment {
                bus: command.bus,
                ticket: command.ticket,
                goal,
            }));
        }
        // A device that an apply leaves out has met the release before it.
        let awaited = command.setpoints().filter(|(device, setpoint)| match command.order {
            Order::Release => !command.already_released.contains(device),
            Order::Apply { .. } => setpoint.is_some(),
        });
        let awaited: BTreeSet<_> = awaited.map(|(device, _)| device).collect();
        if awaited.is_empty() {
            self.inbox.confirm(vec![command.clone()]);
        }
        self.open.insert(command.bus, (command, awaited));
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
    #[error("this node may not change it, since no neighbouring node confirms that it has not been replaced")]
    NoLease,
    #[error(
        "it no longer did as it was told: it has restarted or reverted, or something else has written to it"
    )]
    Changed,
    #[error("cannot read its SunSpec models: {0}")]
    Discovery(String),
    #[error("cannot be driven safely: it lacks {0}")]
    Lacks(&'static str),
    #[error("cannot {verb} {point}: {error}")]
    Modbus { verb: &'static str, point: &'static str, error: sunspec::client::ModbusError },
    #[error("{point} was set to {written} and reads back as {read}")]
    ReadBack { point: &'static str, written: i32, read: i32 },
    #[error("{point} cannot express {wanted:.3} W or var, so its scale has changed since the vote")]
    Inexpressible { point: &'static str, wanted: f64 },
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SunSpecUnit;
    use crate::devices::{Devices, Notice, Terms};
    use feederwide_model::{Device, DeviceKind, Epoch, Session};

    /// An apply is saved, and copied to the standbys, only once it is confirmed. Until then a successor would release it.
    #[tokio::test]
    async fn an_apply_does_not_wait_for_a_silent_device_that_it_leaves_out() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (bus, id) = (BusId(1), DeviceId(1));
        let units = vec![SunSpecUnit { device: id, address: silent.local_addr().unwrap(), unit: 1 }];
        let device = Device {
            id,
            kind: DeviceKind::Solar,
            s_max_mva: 1.0,
            q_per_p: None,
            cost_p: 0.0,
            cost_pp: 0.0,
            cost_qq: 0.0,
            fallback_mw: None,
        };
        let (devices, neighbours) = (vec![device], Vec::new());
        let site = Site { bus, line: None, wiring: None, neighbours, v_min_pu: 1.0, v_max_pu: 1.0, devices };
        let config = SunSpecConfig { revert_s: 30, write_delay_s: 10, units };
        let mut driver = Devices::start(&config, &[site], &[vec![bus]], Terms::UNLIMITED);
        let order = Order::Apply { session: Session(1), setpoints: vec![None] };
        let (ticket, epoch) = (Ticket(1), Epoch(1));
        driver.command(Command {
            bus,
            devices: vec![id],
            order,
            already_released: Vec::new(),
            ticket,
            epoch,
        });
        let confirmed = async { while !matches!(driver.notice().await, Notice::Confirmed(_)) {} };
        tokio::time::timeout(Duration::from_secs(5), confirmed).await.expect("it waited for the device");
    }
}
