//! A few bare hosts on a fast network. Unlike the simulator's, they can have witnesses, and each a bundle of its own.

use feederwide_controller::{
    ClockId, Event, ForecastError, ForecastKind, ForecastRecord, Key, Method, Slot, Status,
};
use feederwide_failover::{Group, Lease};
use feederwide_grid::Case;
use feederwide_host::{BusConfig, Config, Host, Now, Output, Record, Settings};
use feederwide_model::{
    BusId, DeviceId, DeviceTiming, Epoch, Fingerprint, Forecast, HostId, Instant, Policy, Resolution,
    Session, UnixTime,
};
use feederwide_plant::{Mode, Registers};
use feederwide_supervisor::{Cause, Change, Claim, Failure, Reading, Request, Writes};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(20);

pub struct Machine {
    pub config: Config,
    pub host: Option<Host>,
    pub disk: BTreeMap<BusId, BTreeMap<Slot, Record>>,
    /// Whether it neither hears nor is heard.
    pub is_cut: bool,
    /// The machines whose buses' devices it cannot reach.
    pub out_of_reach: BTreeSet<usize>,
    /// Whether its marks get lost on their way to the devices.
    pub loses_marks: bool,
    /// For how long its monotonic clock has stood still.
    pub lost: Duration,
    /// How far its wall clock is behind.
    pub wall_lag_s: f64,
    /// If it waits as the daemon's driver does without standbys: the setpoints in hand, with when they were asked for.
    pub in_hand: Option<Vec<(Instant, Output)>>,
    /// How long its driver takes to read a device, and the reads that it has begun.
    pub reading_time: Duration,
    reads: Vec<(Instant, Output)>,
    is_paused: bool,
    writes: u64,
}

impl Machine {
    fn new(config: Config, disk: BTreeMap<BusId, BTreeMap<Slot, Record>>) -> Self {
        let (host, is_cut, out_of_reach, lost, wall_lag_s, is_paused, writes) = Default::default();
        let (in_hand, reading_time, reads, loses_marks) = Default::default();
        Self {
            config,
            host,
            disk,
            is_cut,
            out_of_reach,
            loses_marks,
            lost,
            wall_lag_s,
            in_hand,
            reading_time,
            reads,
            is_paused,
            writes,
        }
    }

    /// Returns what is to be carried out now. A read is carried out as it ends.
    fn delay_reads(&mut self, mut outputs: Vec<Output>, now: Instant) -> Vec<Output> {
        if !self.reading_time.is_zero() && self.host.is_some() {
            let is_read =
                |output: &mut Output| matches!(output, Output::Request { request: Request::Read, .. });
            self.reads.extend(outputs.extract_if(.., is_read).map(|read| (now + self.reading_time, read)));
            outputs.extend(self.reads.extract_if(.., |(due, _)| *due <= now).map(|(_, read)| read));
        }
        outputs
    }

    /// Returns what is to be carried out now. A setpoint waits until the lease is confirmed, or for one second.
    fn delay_setpoints(&mut self, outputs: Vec<Output>, now: Instant) -> Vec<Output> {
        let (now, mut due) = (self.clock(now), Vec::new());
        let Some(in_hand) = self.in_hand.as_mut().filter(|_| self.host.is_some()) else { return outputs };
        for output in outputs {
            match output {
                Output::Request { request: Request::Write { change: Change::Hold(..), .. }, .. } => {
                    in_hand.push((now, output))
                }
                Output::Extend { device: extended, until: new, .. } => {
                    for (_, held) in in_hand.iter_mut() {
                        if let Output::Request { device, request: Request::Write { until, .. }, .. } = held
                            && *device == extended
                        {
                            *until = new;
                        }
                    }
                }
                other => due.push(other),
            }
        }
        let is_due = |(since, held): &mut (Instant, Output)| {
            let Output::Request { request: Request::Write { until, .. }, .. } = held else { return true };
            Lease { epoch: Epoch(0), expires: *until }.confirmed_at() > *since
                || now >= *since + Duration::from_secs(1)
        };
        due.extend(in_hand.extract_if(.., is_due).map(|(_, held)| held));
        due
    }

    pub fn clock(&self, now: Instant) -> Instant {
        Instant::from_micros(now.as_micros() - self.lost.as_micros() as u64)
    }
}

pub struct Fleet {
    pub case: Case,
    /// As `change` notes it in the bundles.
    pub shrunk_at: BTreeMap<BusId, UnixTime>,
    /// By bus index.
    pub homes: Vec<usize>,
    pub machines: Vec<Machine>,
    /// With their buses' indices, and the sessions whose setpoints they hold.
    devices: BTreeMap<DeviceId, (usize, Registers, Option<Session>)>,
    pub in_flight: Vec<(HostId, Vec<u8>)>,
    pub reports: Vec<(BusId, Event)>,
    pub now: Instant,
    /// What the wall clocks showed at the start.
    pub began_unix_s: f64,
}

impl Fleet {
    /// Starts them, and waits for their leases. `homes` has the machine of each bus.
    pub fn new(case: Case, homes: &[usize], has_standbys: bool) -> Self {
        let mut devices = BTreeMap::new();
        for (bus, device) in case.network().devices() {
            devices.insert(device.id, (*bus, Registers::new(device, Resolution::default()), None));
        }
        let (machines, in_flight, reports, now) = Default::default();
        let mut fleet = Self {
            case,
            shrunk_at: BTreeMap::new(),
            homes: homes.to_vec(),
            machines,
            devices,
            in_flight,
            reports,
            now,
            began_unix_s: 1.8e9,
        };
        for machine in 0..=*homes.iter().max().unwrap() {
            fleet.machines.push(Machine::new(fleet.config(machine, has_standbys), BTreeMap::new()));
            fleet.start(machine);
        }
        fleet.run_for(25);
        fleet
    }

    pub fn config(&self, machine: usize, has_standbys: bool) -> Config {
        let (host, sites, key) = (HostId(machine as u32), self.case.sites(), Key([7; 32]).into());
        let home = |bus: usize| HostId(self.homes[bus] as u32);
        let own = || (0..sites.len()).filter(|&bus| home(bus) == host);
        let next = own().flat_map(|bus| self.case.network().links(bus)).map(|&(other, _)| other);
        let next = next.filter(|&other| !has_standbys && home(other) != host);
        let adjacent = BTreeMap::from_iter(next.map(|other| (sites[other].bus, home(other))));
        let mut groups = Group::plan(&Vec::from_iter(BTreeSet::from_iter((0..sites.len()).map(home))));
        if !has_standbys {
            let witnesses = Vec::from_iter(BTreeSet::from_iter(adjacent.values().copied()));
            let group =
                |home, witnesses| Group { home, standbys: Vec::new(), witnesses, vacant: 0, refill: None };
            groups = witnesses.iter().map(|&home| group(home, vec![host])).collect();
            groups.push(group(host, witnesses));
        }
        let can_run =
            |&bus: &usize| groups.iter().any(|it| it.home == home(bus) && it.rank_of(host).is_some());
        let buses = (0..sites.len()).filter(can_run).map(|bus| BusConfig {
            site: sites[bus].clone(),
            revision: 0,
            keys: vec![key; sites[bus].neighbours.len()],
            home: home(bus),
            shrunk_at: self.shrunk_at.get(&sites[bus].bus).copied(),
            moved_in: BTreeMap::new(),
            earlier_timing: DeviceTiming::NONE,
            serials: Default::default(),
        });
        let peers = groups.iter().flat_map(Group::members).filter(|&peer| peer != host);
        let settings = Settings {
            method: Method::default(),
            policy: Policy::default(),
            link_rate_bit_s: None,
            speaks: Default::default(),
            clock: ClockId::of_host(&host.to_string()),
            devices: Some(DeviceTiming::default()),
        };
        let (buses, keys) = (buses.collect(), peers.map(|peer| (peer, key)).collect());
        let revisions = groups.iter().map(|group| (group.home, 1)).collect();
        let failover = feederwide_failover::Config { host, groups, keys, revisions, rate_bit_s: None };
        let (unsupplied, former_sites, former_links) = Default::default();
        Config { settings, buses, adjacent, unsupplied, former_sites, former_links, failover }
    }

    pub fn wall(&self) -> UnixTime {
        UnixTime::from_secs_f64(self.began_unix_s + self.now.as_secs_f64())
    }

    pub fn clocks(&self, machine: usize) -> Now {
        let own = &self.machines[machine];
        let wall = UnixTime::from_secs_f64(self.began_unix_s + self.now.as_secs_f64() - own.wall_lag_s);
        Now { instant: own.clock(self.now), wall }
    }

    pub fn start(&mut self, machine: usize) {
        let (now, own, mut out) = (self.clocks(machine), &mut self.machines[machine], Vec::new());
        let Key(seed) = Key([1; 32]).derive(&(machine, now.instant));
        (own.host, own.writes) =
            (Some(Host::boot(own.config.clone(), own.disk.clone(), seed, (), now, &mut out)), 0);
        self.carry_out(machine, out);
    }

    /// Starts a second copy of a machine, from the same disk. Returns its index.
    pub fn copy(&mut self, machine: usize) -> usize {
        let Machine { config, disk, .. } = &self.machines[machine];
        self.machines.push(Machine::new(config.clone(), disk.clone()));
        self.start(self.machines.len() - 1);
        self.machines.len() - 1
    }

    pub fn kill(&mut self, machine: usize) {
        self.machines[machine].host = None;
    }

    /// Pauses a machine that is cut off, with its monotonic clock.
    pub fn pause(&mut self, machine: usize, seconds: u64) {
        self.machines[machine].is_paused = true;
        self.run_for(seconds);
        let own = &mut self.machines[machine];
        (own.is_paused, own.lost) = (false, own.lost + Duration::from_secs(seconds));
    }

    pub fn reload(&mut self, machine: usize, config: Config) {
        let (now, own, mut out) = (self.clocks(machine), &mut self.machines[machine], Vec::new());
        own.config = config.clone();
        own.host.as_mut().unwrap().reload(config, now, &mut out);
        self.carry_out(machine, out);
    }

    /// From now on a device counts as that of this bus, and only the machines that reach the bus's devices reach it.
    pub fn move_device(&mut self, device: DeviceId, bus: usize) {
        self.devices.get_mut(&device).unwrap().0 = bus;
    }

    /// The length of the timer in the device of a bus.
    pub fn mark(&mut self, bus: usize) -> u32 {
        let (_, registers, _) = self.devices.values_mut().find(|(at, ..)| *at == bus).unwrap();
        registers.serve(self.now, Request::Read).unwrap().unwrap().contents.holder.0
    }

    /// Restarts the device of a bus. It comes back without a setpoint, and with its timer one second shorter.
    pub fn restart_device(&mut self, bus: usize) {
        let (_, registers, _) = self.devices.values_mut().find(|(at, ..)| *at == bus).unwrap();
        let holder = registers.serve(self.now, Request::Read).unwrap().unwrap().contents.holder;
        for change in [Change::Release, Change::Claim(Claim(holder.0 - 1))] {
            registers.serve(self.now, Request::Write { change, holder, until: Instant::NEVER });
        }
    }

    /// Gives every live host the forecast, and waits out the deadline.
    pub fn run_session(&mut self, session: u32) {
        self.publish(session, self.wall());
        self.run_for(62);
    }

    pub fn publish(&mut self, session: u32, issued: UnixTime) {
        let trees = Fingerprint::of_hosted_trees(self.case.sites(), |bus| self.homes[bus]);
        for machine in 0..self.machines.len() {
            let now = self.clocks(machine);
            let (Machine { config, host: Some(host), wall_lag_s, .. }, mut out) =
                (&mut self.machines[machine], Vec::new())
            else {
                continue;
            };
            for BusConfig { site, .. } in &config.buses {
                let bus = self.case.network().bus_index(site.bus).unwrap();
                let (trees, forecast) =
                    (Vec::from_iter(trees[bus]), self.case.forecast_at(Session(session), bus));
                let record = ForecastRecord::new(site, ForecastKind::Real, issued, trees, forecast);
                let taken = host.on_forecast(now, site.bus, record, &mut out);
                assert!(taken.is_ok() || *wall_lag_s > 0.0, "{taken:?}");
            }
            self.carry_out(machine, out);
        }
    }

    /// Gives a forecast to the home of one bus alone. If it `is_refused`, that is only told so.
    pub fn give(&mut self, bus: usize, kind: ForecastKind, session: u32, issued: UnixTime, is_refused: bool) {
        let (machine, site) = (self.homes[bus], &self.case.sites()[bus]);
        let trees =
            Vec::from_iter(Fingerprint::of_hosted_trees(self.case.sites(), |bus| self.homes[bus])[bus]);
        let record =
            ForecastRecord::new(site, kind, issued, trees, self.case.forecast_at(Session(session), bus));
        let (now, mut out) = (self.clocks(machine), Vec::new());
        let host = self.machines[machine].host.as_mut().unwrap();
        if is_refused {
            host.on_refused_forecast(now.instant, site.bus, &record, &mut out);
        } else {
            host.on_forecast(now, site.bus, record, &mut out).unwrap();
        }
        self.carry_out(machine, out);
    }

    /// Gives the home of one bus these rows as a real forecast, and returns its answer.
    pub fn offer(&mut self, bus: usize, issued: UnixTime, forecast: Forecast) -> Result<(), ForecastError> {
        let (machine, site) = (self.homes[bus], &self.case.sites()[bus]);
        let trees =
            Vec::from_iter(Fingerprint::of_hosted_trees(self.case.sites(), |bus| self.homes[bus])[bus]);
        let record = ForecastRecord::new(site, ForecastKind::Real, issued, trees, forecast);
        let (now, mut out) = (self.clocks(machine), Vec::new());
        let answer =
            self.machines[machine].host.as_mut().unwrap().on_forecast(now, site.bus, record, &mut out);
        self.carry_out(machine, out);
        answer
    }

    pub fn run_for(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.step();
        }
    }

    /// It checks the second promise.
    pub fn step(&mut self) {
        self.now = self.now + STEP;
        for (to, datagram) in std::mem::take(&mut self.in_flight) {
            for own in self.machines.iter_mut().filter(|own| own.config.failover.host == to && !own.is_cut) {
                let now = own.clock(self.now);
                let _ = own.host.as_mut().map(|host| host.on_datagram(now, &datagram));
            }
        }
        for machine in 0..self.machines.len() {
            let (now, mut out) = (self.clocks(machine), Vec::new());
            if let Machine { host: Some(host), is_paused: false, .. } = &mut self.machines[machine] {
                host.wake(now.instant);
                while host.step(now, &mut out) {}
            }
            self.carry_out(machine, out);
        }
        for (_, registers, held) in self.devices.values_mut() {
            for mode in registers.take_changes(self.now) {
                *held = if let Mode::Setpoint(session, _) = mode { Some(session) } else { None };
            }
        }
        for bus in 1..self.homes.len() {
            for &(other, _) in self.case.network().links(bus) {
                let sessions = self.held([bus, other]).into_iter().flatten();
                assert!(sessions.count() <= 1, "buses {bus} and {other} hold different sessions");
            }
        }
    }

    fn carry_out(&mut self, machine: usize, outputs: Vec<Output>) {
        let (count, own) = (self.machines.len() as u32, &mut self.machines[machine]);
        let outputs = own.delay_reads(outputs, self.now);
        for output in own.delay_setpoints(outputs, self.now) {
            let (now, host) = (own.clock(self.now), own.host.as_mut().unwrap());
            match output {
                Output::ToBus { host: to, datagram, .. } if !own.is_cut => {
                    let hosts = (0..count).map(HostId).filter(|&host| to.is_none_or(|to| to == host));
                    self.in_flight.extend(hosts.map(|host| (host, datagram.clone())));
                }
                Output::ToHost { host, datagram, .. } if !own.is_cut => self.in_flight.push((host, datagram)),
                Output::Write { bus, slot, record } => {
                    own.disk.entry(bus).or_default().insert(slot, record);
                    own.writes += 1;
                    host.on_synced(now, own.writes);
                }
                Output::Request { asker, device, mut request } => {
                    if let Request::Write { until, .. } = &mut request {
                        *until = *until + own.lost;
                    }
                    let (bus, registers, _) = self.devices.get_mut(&device).unwrap();
                    let is_in_reach = !own.out_of_reach.contains(&self.homes[*bus]);
                    let answer = match request {
                        Request::Write { until, .. } if own.in_hand.is_some() && until <= self.now => {
                            Some(Err(Failure { cause: Cause::Outdated, writes: Writes::None }))
                        }
                        Request::Write { change: Change::Claim(_), .. } if own.loses_marks => None,
                        _ => is_in_reach.then(|| registers.serve(self.now, request)).flatten(),
                    };
                    let answer = answer.unwrap_or(Err(Failure::silence(request)));
                    host.on_answer(
                        asker,
                        answer.map(|found| Reading { reading_time: own.reading_time, ..found }),
                    );
                }
                Output::Report(bus, event) => self.reports.push((bus, event)),
                _ => {}
            }
        }
    }

    /// The sessions whose setpoints the devices of these buses hold.
    pub fn held(&self, buses: impl IntoIterator<Item = usize>) -> Vec<Option<u32>> {
        let buses = Vec::from_iter(buses);
        let devices = self.devices.values().filter(|(bus, ..)| buses.contains(bus));
        let sessions = devices.map(|(.., held)| held.map(|Session(session)| session));
        Vec::from_iter(BTreeSet::from_iter(sessions))
    }

    /// What one machine shows of its buses.
    pub fn statuses(&self, machine: usize) -> Vec<Status> {
        let (host, now) = (self.machines[machine].host.iter(), self.clocks(machine).instant);
        host.flat_map(|host| host.bus_statuses(None, now)).map(|status| status.controller).collect()
    }
}
