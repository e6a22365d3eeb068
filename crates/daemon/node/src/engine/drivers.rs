//! The device driver of each shard that runs here.

use crate::clock;
use crate::devices::{Command, DeviceStatuses, Devices, Driver, Notice, Terms};
use feederwide_controller::{Order, Ticket};
use feederwide_host::Host;
use feederwide_model::{BusId, DeviceId, Epoch, HostId, Site};
use std::collections::{BTreeMap, HashMap};
use std::task::Poll;

pub(super) struct Drivers {
    pub driver: Box<dyn Driver>,
    shards: BTreeMap<HostId, Devices>,
    /// The shard and the devices of each bus.
    buses: HashMap<BusId, (HostId, Vec<DeviceId>)>,
    /// The bus of each device, and its position there.
    devices: HashMap<DeviceId, (BusId, usize)>,
    unconfirmed: HashMap<BusId, Command>,
}

impl Drivers {
    pub fn new(driver: Box<dyn Driver>) -> Self {
        let (shards, buses, devices, unconfirmed) = Default::default();
        Self { driver, shards, buses, devices, unconfirmed }
    }

    pub fn start(&mut self, home: HostId, host: &mut Host) {
        let sites: Vec<Site> = host.sites(home).cloned().collect();
        let groups: Vec<_> = sites.iter().map(|site| vec![site.bus]).collect();
        let devices = Devices::start(&*self.driver, &sites, &groups, Terms::RENEW_ONLY);
        for site in &sites {
            let ids: Vec<_> = site.devices.iter().map(|device| device.id).collect();
            self.devices.extend(ids.iter().enumerate().map(|(position, &id)| (id, (site.bus, position))));
            devices.lease(site.bus).set(host.terms(site.bus));
            let open = self.unconfirmed.get(&site.bus).filter(|command| command.devices == ids);
            open.into_iter().for_each(|command| devices.command(command.clone()));
            self.buses.insert(site.bus, (home, ids));
        }
        self.take_notice(devices.conditions(), host);
        self.shards.insert(home, devices);
    }

    pub fn stop(&mut self, home: HostId) {
        if let Some(mut devices) = self.shards.remove(&home) {
            devices.stop();
        }
        self.unconfirmed.retain(|bus, _| self.buses[bus].0 != home);
    }

    pub fn reload(&mut self, driver: Box<dyn Driver>, host: &mut Host) {
        self.driver = driver;
        self.devices.clear();
        for (home, mut devices) in std::mem::take(&mut self.shards) {
            devices.stop();
            self.start(home, host);
        }
    }

    fn of(&self, bus: BusId) -> Option<(&Devices, &[DeviceId])> {
        let (home, ids) = self.buses.get(&bus)?;
        Some((self.shards.get(home)?, ids))
    }

    pub fn command(
        &mut self,
        bus: BusId,
        (epoch, ticket): (Epoch, Ticket),
        order: Order,
        released: &[usize],
    ) {
        let Some((devices, ids)) = self.of(bus) else { return };
        let already_released = released.iter().map(|&position| ids[position]).collect();
        let command = Command { bus, devices: ids.to_vec(), order, already_released, ticket, epoch };
        devices.command(command.clone());
        self.unconfirmed.insert(bus, command);
    }

    pub fn probe(&self, bus: BusId) {
        if let Some((devices, ids)) = self.of(bus) {
            devices.probe(ids);
        }
    }

    pub fn set_terms(&self, bus: BusId, terms: Terms) {
        if let Some((devices, _)) = self.of(bus) {
            devices.lease(bus).set(terms);
        }
    }

    pub fn statuses(&self, bus: BusId) -> DeviceStatuses {
        self.of(bus).map(|(devices, _)| devices.statuses().clone()).unwrap_or_default()
    }

    pub fn take_notice(&mut self, notice: Notice, host: &mut Host) {
        match notice {
            Notice::Confirmed(commands) => {
                for command in commands {
                    if self.unconfirmed.get(&command.bus) == Some(&command) {
                        self.unconfirmed.remove(&command.bus);
                    }
                    host.on_devices_confirmed(clock::now(), command.bus, (command.epoch, command.ticket));
                }
            }
            Notice::Conditions(conditions) => {
                for (device, condition) in conditions {
                    if let Some(&(bus, position)) = self.devices.get(&device) {
                        host.on_device_condition(clock::now(), bus, position, condition);
                    }
                }
            }
            // A lease is renewed all the time anyway.
            Notice::LeaseWanted => {}
        }
    }

    /// Waits until any driver has something to tell.
    pub async fn notice(&mut self) -> Notice {
        let mut notices: Vec<_> =
            self.shards.values_mut().map(|devices| Box::pin(devices.notice())).collect();
        std::future::poll_fn(|context| {
            let mut polled = notices.iter_mut().map(|notice| notice.as_mut().poll(context));
            polled.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }
}
