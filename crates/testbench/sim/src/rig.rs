//! The simulator's machines, steered by a test and not by a script. Each can be given any bundle, disk or forecast at any time.

use crate::bundles::Bundles;
use crate::engine::{Engine, EventQueue, Input};
use crate::log::HostEvent;
use crate::machine::{Bus, BusStatus, DiskContents, Equipment, HANDLING, Link, Machine, World};
use crate::{Options, placement};
use feederwide_channel::Profile;
use feederwide_controller::{Event, ForecastError, ForecastRecord};
use feederwide_grid::Case;
use feederwide_host::{Config, StandingOrder, Status};
use feederwide_model::{BusId, DeviceId, HostId, Instant, Session, UnixTime};
use feederwide_plant::Mode;
use feederwide_provision::Occasion;
use feederwide_supervisor::{Answer, DeviceStatus, Request};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// Machines on links that lose nothing. Each host has one, and after those comes a spare for a second copy of each.
pub struct Rig {
    engine: Engine,
    hosts: usize,
    /// By bus index, and by device index.
    buses: Vec<BusId>,
    devices: Vec<DeviceId>,
    /// The machine that each device is wired to.
    homes: BTreeMap<DeviceId, usize>,
}

/// What is amiss with one machine.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Plight {
    /// It neither hears another machine nor is heard.
    pub is_cut: bool,
    /// It is frozen, with its monotonic clock.
    pub is_paused: bool,
    /// The devices that it cannot reach.
    pub out_of_reach: BTreeSet<DeviceId>,
    /// Its claims get lost on their way to the devices.
    pub loses_claims: bool,
    /// How far its wall clock is ahead of one that began at the start of 1970.
    pub wall_clock_error_s: f64,
    /// What it takes to read one of its own devices, which it sees as they are at the end. Writes take no longer.
    pub reading_time: Duration,
}

/// Something that happened in a [`Rig`].
#[derive(Debug)]
pub enum Happening {
    /// A controller of this bus reported this.
    Report(BusId, Box<Event>),
    /// A device took up the setpoint of this session, or dropped the one that it had.
    Holds(DeviceId, Option<Session>),
}

impl Rig {
    /// What every datagram takes.
    pub const DELAY: Duration = Duration::from_millis(20);

    /// The devices of `case` on the hosts that each bus has in `host_of`. No machine is started.
    pub fn new(case: &Case, host_of: &[usize], options: &Options) -> Self {
        let (bundles, mut atlas) = Bundles::new(case, host_of, options);
        let numbers = (0..bundles.fleet.hosts.len() as u32).map(HostId);
        for candidates in atlas.candidates.values_mut() {
            let others = Vec::from_iter(numbers.clone().filter(|host| !candidates.contains(host)));
            candidates.extend(others);
        }
        atlas.spares = numbers.clone().zip((numbers.len() as u32..).map(HostId)).collect();
        let atlas = Arc::new(atlas);
        let world = World {
            links: Profile::Lan,
            delay: Self::DELAY - HANDLING,
            ends_former_copies: false,
            ..World::of(options)
        };
        let mut by_number = Vec::from_iter(case.sites().iter().enumerate());
        by_number.sort_by_key(|(_, site)| site.bus);
        let machine = |(actor, host): (usize, HostId)| {
            let buses = by_number.iter().map(|&(bus, site)| {
                let is_home = host_of[bus] == host.0 as usize;
                let equipment = is_home.then(|| Equipment::new(case, bus, options.devices, None));
                Bus::new(site, bus, equipment, None)
            });
            let random = placement::random(options.seed, HostId(actor as u32));
            let machine =
                Machine::new(host, bundles.config(host), buses.collect(), atlas.clone(), world, &[], random);
            if actor < numbers.len() { machine } else { machine.into_spare() }
        };
        let machines = numbers.clone().chain(numbers.clone()).enumerate().map(machine).collect();
        let placed = case.network().devices().iter();
        let mut engine = Engine::new(vec![machines], HANDLING);
        engine.visit(|machine, queue| machine.start_clients(queue));
        Self {
            engine,
            hosts: numbers.len(),
            buses: case.sites().iter().map(|site| site.bus).collect(),
            devices: placed.clone().map(|(_, device)| device.id).collect(),
            homes: placed.map(|(bus, device)| (device.id, host_of[*bus])).collect(),
        }
    }

    /// What `provision` gives `host` for `case`, once `change` has brought that into line with each of the `changes`.
    pub fn bundle(
        case: &Case,
        host_of: &[usize],
        options: &Options,
        changes: &[Case],
        host: usize,
    ) -> Config {
        let (mut bundles, _) = Bundles::new(case, host_of, options);
        for changed in changes {
            bundles.change(
                changed,
                Occasion { now: UnixTime::from_secs_f64(1.0), ..Bundles::first_occasion(options) },
            );
        }
        bundles.config(HostId(host as u32))
    }

    /// The machine for a second copy of `host`.
    pub fn spare_of(&self, host: usize) -> usize {
        self.hosts + host
    }

    /// The true time.
    pub fn now(&self) -> Instant {
        self.engine.now()
    }

    /// Lets time pass, and returns what happened in its order.
    pub fn run_for(&mut self, span: Duration) -> Vec<Happening> {
        let log = self.engine.run_until(self.now() + span).into_iter();
        let happenings = log.filter_map(|entry| match entry.what {
            HostEvent::Report(event) => Some(Happening::Report(self.buses[entry.bus], event)),
            HostEvent::Device(device, Mode::Setpoint(session, _)) => {
                Some(Happening::Holds(self.devices[device], Some(session)))
            }
            HostEvent::Device(device, _) => Some(Happening::Holds(self.devices[device], None)),
            _ => None,
        });
        happenings.collect()
    }

    /// From now on this is amiss with a machine.
    pub fn set_plight(&mut self, machine: usize, plight: Plight) {
        self.at(machine, |own, queue| own.set_plight(plight, queue.now));
    }

    /// Starts a process with this bundle, in place of any other.
    pub fn start(&mut self, machine: usize, bundle: Config) {
        self.at(machine, |own, queue| own.start(bundle, queue));
    }

    /// Kills a process. Its disk keeps all that it wrote.
    pub fn kill(&mut self, machine: usize) {
        self.at(machine, |own, _| own.kill());
    }

    /// Installs a bundle, and has a running host reload.
    pub fn install(&mut self, machine: usize, bundle: Config) {
        self.at(machine, |own, queue| own.take(Input::Install(Box::new(bundle)), queue));
    }

    /// What is durable on a disk.
    pub fn disk(&self, machine: usize) -> DiskContents {
        self.engine.look_at(machine, Machine::disk)
    }

    /// Kills a process, and gives its machine another disk.
    pub fn replace_disk(&mut self, machine: usize, contents: DiskContents) {
        self.at(machine, |own, _| own.replace_disk(contents));
    }

    /// Gives a host one bus's forecast, and returns its answer unless it is dead.
    pub fn offer(
        &mut self,
        machine: usize,
        bus: BusId,
        record: ForecastRecord,
    ) -> Option<Result<(), ForecastError>> {
        self.at(machine, |own, queue| {
            own.call(queue, |host, now, out| host.on_forecast(now, bus, record, out))
        })
    }

    /// Asks a host whether a forecast that it has taken stands, unless it is dead.
    pub fn confirm(
        &mut self,
        machine: usize,
        bus: BusId,
        record: &ForecastRecord,
    ) -> Option<Result<(), ForecastError>> {
        self.at(machine, |own, queue| own.call(queue, |host, now, _| host.confirm(now, bus, record)))
    }

    /// Tells a host that such a forecast has been refused.
    pub fn refuse(&mut self, machine: usize, bus: BusId, record: &ForecastRecord) {
        self.at(machine, |own, queue| {
            own.call(queue, |host, now, out| host.on_refused_forecast(now.instant, bus, record, out))
        });
    }

    /// Gives a host an operator's order, unless it is dead.
    pub fn order(&mut self, machine: usize, number: u64, order: &StandingOrder) {
        self.engine.visit(|any, _| any.note_order(order));
        self.at(machine, |own, queue| {
            own.call(queue, |host, now, out| host.on_orders(now, &[(number, order.clone())], out))
        });
    }

    /// Has the operator lift whatever orders a host may have lost.
    pub fn lift_lost_orders(&mut self, machine: usize) {
        self.at(machine, |own, queue| own.call(queue, |host, _, _| host.lift_lost_orders(|_| true)));
    }

    /// What a host has found of orders that it has lost.
    pub fn lost_orders(&mut self, machine: usize) -> Option<feederwide_host::LostOrders> {
        self.at(machine, |own, queue| own.call(queue, |host, _, _| host.lost_orders())?)
    }

    /// How a host finds a device that it drives under an order, with or without a lease.
    pub fn ordered_device(&mut self, machine: usize, device: DeviceId) -> Option<DeviceStatus> {
        self.at(machine, |own, queue| {
            own.call(queue, |host, now, _| {
                host.ordered_devices(now.instant).into_iter().find(|one| one.device == device)?.status
            })?
        })
    }

    /// Drains a host, and returns whether it may be stopped by now.
    pub fn drain(&mut self, machine: usize) -> bool {
        self.at(machine, |own, queue| {
            own.call(queue, |host, now, _| {
                host.set_drained(true, now.instant);
                host.is_idle()
            })
        }) == Some(true)
    }

    /// What a host shows of itself, unless it is dead or frozen.
    pub fn status(&self, machine: usize) -> Option<Status> {
        self.engine.look_at(machine, |own| own.status(self.now()))
    }

    /// What it shows of its buses, unless it is dead.
    pub fn bus_statuses(&self, machine: usize) -> Vec<BusStatus> {
        self.engine.look_at(machine, |own| own.bus_statuses(self.now()))
    }

    /// Asks a device directly. That takes devices whose requests take no time.
    pub fn ask_device(&mut self, device: DeviceId, request: Request) -> Option<Answer> {
        self.at(self.homes[&device], |own, queue| own.ask_device(device, request, queue))
    }

    /// The real power that a device's registers hold it at or under, in MW.
    pub fn bound_mw(&mut self, device: DeviceId) -> Option<f64> {
        self.at(self.homes[&device], |own, _| own.bound_mw(device))
    }

    /// The datagrams that are on their way to a machine.
    pub fn in_flight(&self, machine: usize) -> Vec<Vec<u8>> {
        self.engine.datagrams_for(machine)
    }

    /// Delivers a datagram at once, as if it came from the host `from`.
    pub fn inject(&mut self, machine: usize, from: HostId, bytes: Vec<u8>) {
        self.at(machine, |own, queue| own.take(Input::Datagram { link: Link::Host(from), bytes }, queue));
    }

    fn at<T>(&mut self, machine: usize, act: impl FnOnce(&mut Machine, &mut EventQueue) -> T) -> T {
        self.engine.act_on(machine, |own, queue| {
            queue.schedule(queue.now, Input::Wake);
            act(own, queue)
        })
    }
}
