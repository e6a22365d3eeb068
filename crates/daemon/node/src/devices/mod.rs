//! The seam between the controllers and their equipment.
//!
//! A [`Driver`] takes [`Command`]s from an [`Inbox`], and confirms each once *all* of the bus's devices have taken it.
//! It never confirms anything else: a neighbour applies a new session on the strength of a confirmed release. It writes
//! to a bus's devices only as that bus's [`Lease`] allows. A driver that can tell also reports each device's
//! [`DeviceCondition`], and answers probes. To add one, add a variant to [`DevicesConfig`] and an arm to `configured`.

mod lease;
mod mailbox;
mod statuses;
mod sunspec;

pub use feederwide_host::Terms;
pub use lease::Lease;
pub(crate) use statuses::DeviceStatuses;
pub use statuses::{DeviceState, DeviceStatus, Visit};

use crate::{DevicesConfig, clock};
use feederwide_controller::{DeviceCondition, Order, Ticket};
use feederwide_model::{BusId, DeviceId, Epoch, Instant, Power, Session, Site};
use lease::Signals;
use mailbox::Mailbox;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// An order to the devices of one bus.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// The bus.
    pub bus: BusId,
    /// Its devices, in the order of the setpoints.
    pub devices: Vec<DeviceId>,
    /// What they are to do.
    pub order: Order,
    /// With a release, those of the devices that are known to hold no older setpoint.
    #[serde(skip)]
    pub already_released: Vec<DeviceId>,
    /// The controller's name for this order.
    pub ticket: Ticket,
    /// The controller's epoch. Devices that can check it refuse a lower one than they have seen.
    #[serde(default)]
    pub epoch: Epoch,
}

impl Command {
    /// Each device, with the setpoint that it is to hold if there is one.
    pub fn setpoints(&self) -> impl Iterator<Item = (DeviceId, Option<(Session, Power)>)> {
        let order = self.order.setpoints();
        let held = move |index: usize| {
            order.and_then(|(session, setpoints)| Some((session, (*setpoints.get(index)?)?)))
        };
        self.devices.iter().enumerate().map(move |(index, &device)| (device, held(index)))
    }
}

/// A way to reach devices.
pub trait Driver {
    /// For devices that obey anyone, and so need a lease: how long a write can be under way. `None` for devices that
    /// refuse former incarnations by their epoch, or if nothing is driven.
    fn write_delay(&self) -> Option<Duration>;

    /// Spawns the tasks that serve one incarnation of the controllers of `sites`. They are aborted when that ends.
    fn start(&self, sites: &[Site], inbox: Inbox, tasks: &mut JoinSet<()>);
}

/// The driver that a bundle names.
pub(crate) fn configured(config: &DevicesConfig) -> Box<dyn Driver> {
    match config {
        DevicesConfig::Advisory {} => Box::new(Advisory),
        DevicesConfig::Sunspec(config) => Box::new(config.clone()),
    }
}

/// What is on its way between the event loop and a driver.
#[derive(Default)]
struct Waiting {
    /// A bus's newer order replaces its older one.
    commands: Mailbox<BusId, Command>,
    probes: Mailbox<DeviceId, ()>,
    conditions: Mailbox<DeviceId, DeviceCondition>,
}

/// The event loop's end of the seam, for one incarnation of its controllers.
pub struct Devices {
    inbox: Inbox,
    confirmed: mpsc::UnboundedReceiver<Vec<Command>>,
    tasks: JoinSet<()>,
}

/// A driver's end of the seam.
#[derive(Clone)]
pub struct Inbox {
    waiting: Arc<Waiting>,
    leases: Arc<BTreeMap<BusId, Lease>>,
    signals: Arc<Signals>,
    statuses: DeviceStatuses,
    confirm: mpsc::UnboundedSender<Vec<Command>>,
}

/// What a driver has to tell the event loop.
#[derive(Debug, PartialEq)]
pub enum Notice {
    /// The devices have taken these orders.
    Confirmed(Vec<Command>),
    /// It has visited these devices.
    Conditions(BTreeMap<DeviceId, DeviceCondition>),
    /// It is waiting for some lease to be extended.
    LeaseWanted,
}

impl Devices {
    /// Starts `driver` on the current runtime. The buses of each of the `groups` share a lease, which starts on `terms`.
    pub fn start(driver: &dyn Driver, sites: &[Site], groups: &[Vec<BusId>], terms: Terms) -> Self {
        let signals = Arc::new(Signals::default());
        let mut leases = BTreeMap::new();
        for group in groups {
            let lease = Lease::new(terms, Arc::clone(&signals));
            leases.extend(group.iter().map(|&bus| (bus, lease.clone())));
        }
        let (confirm, confirmed) = mpsc::unbounded_channel();
        let (waiting, statuses) = Default::default();
        let inbox = Inbox { waiting, leases: Arc::new(leases), signals, statuses, confirm };
        let mut tasks = JoinSet::new();
        driver.start(sites, inbox.clone(), &mut tasks);
        Self { inbox, confirmed, tasks }
    }

    /// Ends every lease and the driver, which leaves the devices as they are.
    pub(crate) fn stop(&mut self) {
        self.inbox.leases.values().for_each(|lease| lease.set(Terms::ENDED));
        self.tasks.abort_all();
        self.inbox.statuses.clear();
    }

    /// A bus without devices has nobody to wait for.
    pub fn command(&self, command: Command) {
        if command.devices.is_empty() {
            return self.inbox.confirm(vec![command]);
        }
        self.inbox.waiting.commands.put(command.bus, command);
    }

    /// Asks for the present condition of these devices.
    pub fn probe(&self, devices: &[DeviceId]) {
        devices.iter().for_each(|&device| self.inbox.waiting.probes.put(device, ()));
    }

    /// The conditions that the driver has reported so far. The controllers need them before they can vote.
    pub(crate) fn conditions(&self) -> Notice {
        Notice::Conditions(self.inbox.waiting.conditions.take_if(|_, _| true))
    }

    /// The lease of one of the buses.
    pub fn lease(&self, bus: BusId) -> &Lease {
        self.inbox.lease(bus)
    }

    pub(crate) fn statuses(&self) -> &DeviceStatuses {
        &self.inbox.statuses
    }

    /// Waits until the driver has something to tell.
    pub async fn notice(&mut self) -> Notice {
        tokio::select! {
            Some(commands) = self.confirmed.recv() => Notice::Confirmed(commands),
            conditions = self.inbox.waiting.conditions.take() => Notice::Conditions(conditions),
            () = self.inbox.signals.wanted.notified() => Notice::LeaseWanted,
        }
    }
}

impl Inbox {
    /// Waits for orders, and takes all there are: at most one for each bus.
    pub async fn take(&self) -> Vec<Command> {
        self.waiting.commands.take().await.into_values().collect()
    }

    /// Waits for probes, and takes all there are. Each of these devices is to be [reported](Self::report) on.
    pub async fn take_probes(&self) -> Vec<DeviceId> {
        self.waiting.probes.take().await.into_keys().collect()
    }

    /// As [`take`](Self::take), for a driver that writes at once: it leaves the orders that must wait for their lease.
    /// A release also waits until no former incarnation can undo it.
    pub async fn take_leased(&self) -> Vec<Command> {
        loop {
            let (now, mut next) = (clock::now(), Instant::from_micros(u64::MAX));
            let is_allowed = |bus: &BusId, command: &mut Command| {
                let lease = self.lease(*bus);
                match lease.terms().former_until {
                    Some(until) if command.order == Order::Release && now < until => {
                        next = next.min(until);
                        false
                    }
                    until => until.is_some() && lease.check(),
                }
            };
            let commands = self.waiting.commands.take_if(is_allowed);
            if !commands.is_empty() {
                return commands.into_values().collect();
            }
            tokio::select! {
                () = self.waiting.commands.arrival() => {}
                () = self.signals.changed.notified() => {}
                () = tokio::time::sleep(next - now) => {}
            }
        }
    }

    /// Returns orders that could not be carried out, to be taken again unless newer ones have come.
    pub fn put_back(&self, commands: Vec<Command>) {
        commands.into_iter().for_each(|command| self.waiting.commands.put_back(command.bus, command));
    }

    /// The lease of one of the buses.
    pub fn lease(&self, bus: BusId) -> &Lease {
        &self.leases[&bus]
    }

    /// Says how a visit to a device went: to its controller, and in the status.
    pub fn report(&self, device: DeviceId, visit: Visit) {
        self.waiting.conditions.put(device, visit.condition);
        self.statuses.note(device, visit);
    }

    /// Says that the devices have taken these orders.
    pub fn confirm(&self, commands: Vec<Command>) {
        // Nobody listens once the incarnation has ended.
        let _ = self.confirm.send(commands);
    }
}

/// Drives nothing, and confirms everything.
struct Advisory;

impl Driver for Advisory {
    fn write_delay(&self) -> Option<Duration> {
        None
    }

    fn start(&self, _sites: &[Site], inbox: Inbox, tasks: &mut JoinSet<()>) {
        tasks.spawn(async move {
            loop {
                inbox.confirm(inbox.take().await);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Leaves the inbox to the test.
    struct Idle;

    impl Driver for Idle {
        fn write_delay(&self) -> Option<Duration> {
            None
        }

        fn start(&self, _: &[Site], _: Inbox, _: &mut JoinSet<()>) {}
    }

    /// Buses 1 and 2, with a lease each.
    fn seam(terms: Terms) -> (Devices, Inbox) {
        let devices = Devices::start(&Idle, &[], &[vec![BusId(1)], vec![BusId(2)]], terms);
        let inbox = devices.inbox.clone();
        (devices, inbox)
    }

    fn release(bus: u64, ticket: u64) -> Command {
        let (bus, devices) = (BusId(bus), vec![DeviceId(bus)]);
        Command {
            bus,
            devices,
            order: Order::Release,
            already_released: Vec::new(),
            ticket: Ticket(ticket),
            epoch: Epoch(1),
        }
    }

    #[tokio::test]
    async fn an_order_that_failed_never_overtakes_a_newer_one() {
        let (devices, inbox) = seam(Terms::UNLIMITED);
        devices.command(release(1, 1));
        devices.command(release(2, 1));
        let failed = inbox.take().await;
        devices.command(release(1, 2));
        inbox.put_back(failed);
        assert_eq!(inbox.take().await, [release(1, 2), release(2, 1)]);
    }

    #[tokio::test]
    async fn an_order_waits_for_its_own_lease_and_a_release_for_the_end_of_the_former_one() {
        let (mut devices, inbox) = seam(Terms::UNLIMITED);
        devices.lease(BusId(1)).set(Terms { change_until: clock::now(), ..Terms::UNLIMITED });
        devices.command(release(1, 1));
        devices.command(release(2, 1));
        assert_eq!(inbox.take_leased().await, [release(2, 1)]);
        assert_eq!(devices.notice().await, Notice::LeaseWanted);

        let former_until = clock::now() + Duration::from_millis(50);
        devices.lease(BusId(1)).set(Terms { former_until: Some(former_until), ..Terms::UNLIMITED });
        assert_eq!(inbox.take_leased().await, [release(1, 1)]);
        assert!(clock::now() >= former_until);
    }
}
