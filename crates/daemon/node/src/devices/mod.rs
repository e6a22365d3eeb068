//! The seam between the controllers and their equipment.
//!
//! A driver is a task that takes [`Command`]s from an [`Inbox`], and confirms each once *all* of the bus's
//! devices have taken it. It never confirms anything else: a neighbour applies a new session on the strength of
//! a confirmed release. To add one, add a variant to [`DevicesConfig`] and an arm to `Devices::start`.

mod statuses;
mod sunspec;

pub(crate) use statuses::DeviceStatuses;
pub use statuses::{DeviceState, DeviceStatus};

use crate::DevicesConfig;
use feederwide_controller::{Order, Ticket};
use feederwide_model::{BusId, DeviceId, Site};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tokio::sync::{Notify, mpsc};

/// An order to the devices of one bus.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// The bus.
    pub bus: BusId,
    /// Its devices, in the order of the setpoints.
    pub devices: Vec<DeviceId>,
    /// What they are to do.
    pub order: Order,
    /// The controller's name for this order.
    pub ticket: Ticket,
}

/// The orders that no driver has taken yet. A bus's newer order replaces its older one, which bounds them.
#[derive(Default)]
struct Waiting {
    commands: Mutex<BTreeMap<BusId, Command>>,
    arrived: Notify,
}

impl Waiting {
    fn commands(&self) -> MutexGuard<'_, BTreeMap<BusId, Command>> {
        self.commands.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The event loop's end of the seam.
pub struct Devices {
    waiting: Arc<Waiting>,
    statuses: DeviceStatuses,
    confirmed: mpsc::UnboundedReceiver<Vec<Command>>,
    confirm: mpsc::UnboundedSender<Vec<Command>>,
}

/// A driver's end of the seam.
pub struct Inbox {
    waiting: Arc<Waiting>,
    statuses: DeviceStatuses,
    confirm: mpsc::UnboundedSender<Vec<Command>>,
}

impl Devices {
    /// Starts the configured driver on the current runtime, or `other` in its place.
    pub fn start(config: &DevicesConfig, sites: &[Site], other: Option<Box<dyn FnOnce(Inbox)>>) -> Self {
        let (devices, inbox) = Self::with_inbox();
        if let Some(start) = other {
            start(inbox);
            return devices;
        }
        match config {
            DevicesConfig::Advisory {} => tokio::spawn(confirm_everything(inbox)),
            DevicesConfig::Sunspec(config) => tokio::spawn(sunspec::Driver::new(config, sites, inbox).run()),
        };
        devices
    }

    /// Both ends, for a driver that is started by hand.
    pub fn with_inbox() -> (Self, Inbox) {
        let waiting = Arc::new(Waiting::default());
        let (confirm, confirmed) = mpsc::unbounded_channel();
        let statuses = DeviceStatuses::default();
        let inbox =
            Inbox { waiting: Arc::clone(&waiting), statuses: statuses.clone(), confirm: confirm.clone() };
        (Self { waiting, statuses, confirmed, confirm }, inbox)
    }

    /// A bus without devices has nobody to wait for.
    pub fn command(&self, command: Command) {
        if command.devices.is_empty() {
            return self.confirm.send(vec![command]).expect("this end holds the receiver");
        }
        self.waiting.commands().insert(command.bus, command);
        self.waiting.arrived.notify_one();
    }

    pub(crate) fn statuses(&self) -> &DeviceStatuses {
        &self.statuses
    }

    /// Waits until the devices have taken some orders.
    pub async fn confirmations(&mut self) -> Vec<Command> {
        self.confirmed.recv().await.expect("this end holds a sender")
    }
}

impl Inbox {
    /// Waits for orders, and takes all there are: at most one for each bus.
    pub async fn take(&self) -> Vec<Command> {
        loop {
            let commands = std::mem::take(&mut *self.waiting.commands());
            if !commands.is_empty() {
                return commands.into_values().collect();
            }
            self.waiting.arrived.notified().await;
        }
    }

    /// Returns orders that could not be carried out, to be taken again unless newer ones have come.
    pub fn put_back(&self, commands: Vec<Command>) {
        let mut waiting = self.waiting.commands();
        for command in commands {
            waiting.entry(command.bus).or_insert(command);
        }
    }

    pub(crate) fn statuses(&self) -> DeviceStatuses {
        self.statuses.clone()
    }

    /// Says that the devices have taken these orders.
    pub fn confirm(&self, commands: Vec<Command>) {
        // Nobody listens once the node is shutting down.
        let _ = self.confirm.send(commands);
    }
}

async fn confirm_everything(inbox: Inbox) {
    loop {
        inbox.confirm(inbox.take().await);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn release(bus: u64, ticket: u64) -> Command {
        Command {
            bus: BusId(bus),
            devices: vec![DeviceId(bus)],
            order: Order::Release,
            ticket: Ticket(ticket),
        }
    }

    #[tokio::test]
    async fn an_order_that_failed_never_overtakes_a_newer_one() {
        let (devices, inbox) = Devices::with_inbox();
        devices.command(release(1, 1));
        devices.command(release(2, 1));
        let failed = inbox.take().await;
        devices.command(release(1, 2));
        inbox.put_back(failed);
        assert_eq!(inbox.take().await, [release(1, 2), release(2, 1)]);
    }
}
