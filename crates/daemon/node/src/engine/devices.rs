//! The supervisors of one shard's buses, joined to their driver.

use crate::clock;
use crate::devices::{DeviceStatus, Driver, Registers};
use feederwide_controller::{DeviceCondition, Order, Ticket};
use feederwide_model::{DeviceId, Instant, Site};
use feederwide_supervisor::{Answer, Output, Supervisor, Terms};
use std::collections::{BTreeSet, HashMap};

/// What the supervisors have to tell the controller at some place.
pub(super) enum Notice {
    Confirmed(Ticket),
    Condition(usize, DeviceCondition),
    LeaseWanted,
}

struct Bus {
    devices: Vec<DeviceId>,
    supervisor: Supervisor,
    terms: Terms,
    due: Option<Instant>,
}

/// Buses are known by their place among the shard's sites. Without a driver there are none.
#[derive(Default)]
pub(super) struct Devices {
    buses: Vec<Bus>,
    places: HashMap<DeviceId, (usize, usize)>,
    timers: BTreeSet<(Instant, usize)>,
    registers: Option<Registers>,
    pub notices: Vec<(usize, Notice)>,
}

impl Devices {
    pub fn start(driver: Option<&dyn Driver>, sites: &[Site], terms: Terms) -> Self {
        let (Some(driver), mut all) = (driver, Self::default()) else { return Self::default() };
        for (place, site) in sites.iter().enumerate() {
            let devices: Vec<_> = site.devices.iter().map(|device| device.id).collect();
            for (position, &device) in devices.iter().enumerate() {
                all.places.insert(device, (place, position));
                all.notices.push((place, Notice::Condition(position, DeviceCondition::Unknown)));
            }
            let supervisor = Supervisor::new(devices.clone(), driver.timing(), clock::now());
            all.buses.push(Bus { devices, supervisor, terms, due: None });
            all.poll_soon(place);
        }
        Self { registers: Some(Registers::start(driver, sites)), ..all }
    }

    /// Leaves the devices as they are. The controllers must give no more orders.
    pub fn stop(&mut self) {
        *self = Self::default();
    }

    pub fn command(&mut self, place: usize, ticket: Ticket, order: &Order, already_released: &[usize]) {
        match self.buses.get_mut(place) {
            Some(bus) => bus.supervisor.command(ticket, order, already_released),
            None => return self.notices.push((place, Notice::Confirmed(ticket))),
        }
        self.poll_soon(place);
    }

    pub fn probe(&mut self, place: usize) {
        let Some(bus) = self.buses.get_mut(place) else { return };
        bus.supervisor.probe();
        self.poll_soon(place);
    }

    pub fn set_terms(&mut self, place: usize, terms: Terms) {
        let Some(bus) = self.buses.get_mut(place) else { return };
        if std::mem::replace(&mut bus.terms, terms) != terms && bus.supervisor.awaits_lease() {
            self.poll_soon(place);
        }
    }

    pub fn statuses(&self, place: usize) -> Vec<DeviceStatus> {
        self.buses.get(place).map(|bus| bus.supervisor.statuses(clock::now())).unwrap_or_default()
    }

    /// Waits for an answer, and hands over all that have come.
    pub async fn take_answers(&mut self) {
        let Some(registers) = &mut self.registers else { return std::future::pending().await };
        let answers: Vec<(DeviceId, Answer)> = registers.answers().await;
        for (device, answer) in answers {
            let (place, position) = self.places[&device];
            self.buses[place].supervisor.on_answer(position, answer);
            self.poll_soon(place);
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        let at_once = (!self.notices.is_empty()).then(Instant::default);
        at_once.or(self.timers.first().map(|&(time, _)| time))
    }

    pub fn poll(&mut self, now: Instant) {
        let due: Vec<_> = self.timers.range(..=(now, usize::MAX)).map(|&(_, place)| place).collect();
        for place in due {
            let (bus, mut outputs) = (&mut self.buses[place], Vec::new());
            let due = bus.supervisor.poll(now, bus.terms, &mut outputs);
            if bus.supervisor.awaits_lease() && bus.terms.former_until.is_some() {
                self.notices.push((place, Notice::LeaseWanted));
            }
            self.set_due(place, due);
            outputs.into_iter().for_each(|output| self.carry_out(place, output));
        }
    }

    fn carry_out(&mut self, place: usize, output: Output) {
        let devices = &self.buses[place].devices;
        match output {
            Output::Request(at, request) => {
                self.registers.iter().for_each(|own| own.request(devices[at], request))
            }
            Output::Confirmed(ticket) => self.notices.push((place, Notice::Confirmed(ticket))),
            Output::Condition(at, condition) => self.notices.push((place, Notice::Condition(at, condition))),
            Output::Problem(at, Some(problem)) => {
                tracing::warn!(device = devices[at].0, problem, "a device has a problem")
            }
            Output::Problem(at, None) => tracing::info!(device = devices[at].0, "a device is well again"),
        }
    }

    fn poll_soon(&mut self, place: usize) {
        self.set_due(place, Some(Instant::default()));
    }

    fn set_due(&mut self, place: usize, due: Option<Instant>) {
        if let Some(time) = std::mem::replace(&mut self.buses[place].due, due) {
            self.timers.remove(&(time, place));
        }
        self.timers.extend(due.map(|time| (time, place)));
    }
}
