//! A few hosts in the simulator's rig, with the words in which the scenarios speak of them.

use feederwide_channel::LinkLayout;
use feederwide_controller::{Event, ForecastError, ForecastKind, ForecastRecord, Key, Status};
use feederwide_grid::Case;
use feederwide_host::Config;
use feederwide_model::{BusId, DeviceId, Fingerprint, Forecast, Instant, Session, UnixTime};
use feederwide_sim::{DeviceOptions, Happening, Options, Plight, Rig};
use feederwide_supervisor::{Change, Claim, Request};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How one machine stands. A change counts from the fleet's next action, and one of the bundle from its next start.
#[derive(Clone)]
pub struct Machine {
    pub config: Config,
    /// Whether it neither hears nor is heard.
    pub is_cut: bool,
    /// Whether it is frozen, with its monotonic clock.
    pub is_paused: bool,
    /// The machines whose buses' devices it cannot reach.
    pub out_of_reach: BTreeSet<usize>,
    /// Single buses whose devices it cannot reach.
    pub missed_buses: BTreeSet<usize>,
    /// Whether its marks get lost on their way to the devices.
    pub loses_marks: bool,
    /// How far its wall clock is behind.
    pub wall_lag_s: f64,
    /// What it takes to read a device.
    pub reading_time: Duration,
}

/// Whenever time passes, it checks the second promise.
pub struct Fleet {
    pub rig: Rig,
    pub case: Case,
    /// As `change` notes it in the bundles.
    pub shrunk_at: BTreeMap<BusId, UnixTime>,
    /// By bus index.
    pub homes: Vec<usize>,
    /// Those of the hosts, and then a spare for each.
    pub machines: Vec<Machine>,
    /// With their buses' indices, and the sessions whose setpoints they hold.
    devices: BTreeMap<DeviceId, (usize, Option<Session>)>,
    pub reports: Vec<(BusId, Event)>,
    /// The number and the time of the first session that was published.
    first: Option<(u32, UnixTime)>,
    /// What the wall clocks showed at the start.
    pub began_unix_s: f64,
}

fn options(has_standbys: bool) -> Options {
    Options {
        failover: has_standbys,
        witnesses: !has_standbys,
        layout: LinkLayout::Real,
        ..Options::default()
    }
}

impl Fleet {
    /// Starts them, and waits for their leases. `homes` has the machine of each bus.
    pub fn new(case: Case, homes: &[usize], has_standbys: bool) -> Self {
        Self::with_request_time(case, homes, has_standbys, Duration::ZERO)
    }

    /// The same, with a driver that takes this long for each request.
    pub fn with_request_time(
        case: Case,
        homes: &[usize],
        has_standbys: bool,
        request_time: Duration,
    ) -> Self {
        Self::with_devices(case, homes, has_standbys, DeviceOptions { request_time, ..Default::default() })
    }

    pub fn with_devices(case: Case, homes: &[usize], has_standbys: bool, devices: DeviceOptions) -> Self {
        let options = Options { devices, ..options(has_standbys) };
        let mut fleet = Self {
            rig: Rig::new(&case, homes, &options),
            devices: case.network().devices().iter().map(|(bus, device)| (device.id, (*bus, None))).collect(),
            case,
            shrunk_at: BTreeMap::new(),
            homes: homes.to_vec(),
            machines: Vec::new(),
            reports: Vec::new(),
            first: None,
            began_unix_s: 1.8e9,
        };
        let hosts = 0..fleet.rig.spare_of(0);
        for host in hosts.clone().chain(hosts.clone()) {
            let (is_cut, is_paused, out_of_reach, loses_marks, wall_lag_s, reading_time) = Default::default();
            let config = fleet.config(host, has_standbys);
            fleet.machines.push(Machine {
                config,
                is_cut,
                is_paused,
                out_of_reach,
                missed_buses: BTreeSet::new(),
                loses_marks,
                wall_lag_s,
                reading_time,
            });
        }
        hosts.for_each(|host| fleet.start(host));
        fleet.run_for(25);
        fleet
    }

    /// What `provision` gives a machine for the case and the homes as they are now.
    pub fn config(&self, machine: usize, has_standbys: bool) -> Config {
        self.changed_config(&[], machine, has_standbys)
    }

    /// The same after `change` has been run on each of these cases. All keys are alike, so that any two bundles can talk.
    pub fn changed_config(&self, changes: &[Case], machine: usize, has_standbys: bool) -> Config {
        let mut config = Rig::bundle(&self.case, &self.homes, &options(has_standbys), changes, machine);
        let key = Key([7; 32]).into();
        config.failover.keys.values_mut().for_each(|own| *own = key);
        config.former_links.iter_mut().for_each(|link| link.keys = key);
        for bus in &mut config.buses {
            bus.keys.fill(key);
            bus.shrunk_at = self.shrunk_at.get(&bus.site.bus).copied().or(bus.shrunk_at);
        }
        config
    }

    pub fn now(&self) -> Instant {
        self.rig.now()
    }

    pub fn wall(&self) -> UnixTime {
        UnixTime::from_secs_f64(self.began_unix_s + self.now().as_secs_f64())
    }

    /// The rig, with each machine as it stands now.
    fn rig(&mut self) -> &mut Rig {
        for (index, own) in self.machines.iter().enumerate() {
            let lost = self.devices.iter().filter(|(_, (bus, _))| {
                own.out_of_reach.contains(&self.homes[*bus]) || own.missed_buses.contains(bus)
            });
            let plight = Plight {
                is_cut: own.is_cut,
                is_paused: own.is_paused,
                out_of_reach: lost.map(|(&device, _)| device).collect(),
                loses_claims: own.loses_marks,
                wall_clock_error_s: self.began_unix_s - own.wall_lag_s,
                reading_time: own.reading_time,
            };
            self.rig.set_plight(index, plight);
        }
        &mut self.rig
    }

    pub fn start(&mut self, machine: usize) {
        let config = self.machines[machine].config.clone();
        self.rig().start(machine, config);
    }

    /// Starts a second copy of a machine, from the same disk. Returns its index.
    pub fn copy(&mut self, machine: usize) -> usize {
        let spare = self.rig.spare_of(machine);
        self.machines[spare].config = self.machines[machine].config.clone();
        self.rig.replace_disk(spare, self.rig.disk(machine));
        self.start(spare);
        spare
    }

    pub fn kill(&mut self, machine: usize) {
        self.rig.kill(machine);
    }

    /// Kills a machine, and empties its disk.
    pub fn wipe(&mut self, machine: usize) {
        self.rig.replace_disk(machine, BTreeMap::new());
    }

    /// Pauses a machine, with its monotonic clock.
    pub fn pause(&mut self, machine: usize, seconds: u64) {
        self.machines[machine].is_paused = true;
        self.run_for(seconds);
        self.machines[machine].is_paused = false;
    }

    pub fn reload(&mut self, machine: usize, config: Config) {
        self.machines[machine].config = config.clone();
        self.rig().install(machine, config);
    }

    /// From now on a device counts as that of this bus, and only the machines that reach the bus's devices reach it.
    pub fn move_device(&mut self, device: DeviceId, bus: usize) {
        self.devices.get_mut(&device).unwrap().0 = bus;
    }

    /// Lets a stepper of the case be lost with the devices of its bus.
    pub fn add_stepper(&mut self, stepper: DeviceId, bus: usize) {
        self.devices.insert(stepper, (bus, None));
    }

    fn ask_device(&mut self, bus: usize, request: Request) -> Claim {
        let (&device, _) = self.devices.iter().find(|(_, (at, _))| *at == bus).unwrap();
        self.rig.ask_device(device, request).unwrap().unwrap().contents.holder
    }

    /// The length of the timer in the device of a bus.
    pub fn mark(&mut self, bus: usize) -> u32 {
        self.ask_device(bus, Request::Read).0
    }

    /// Restarts the device of a bus. It comes back without a setpoint, and with its timer one second shorter.
    pub fn restart_device(&mut self, bus: usize) {
        let holder = self.ask_device(bus, Request::Read);
        for change in [Change::Release, Change::Claim(Claim(holder.0 - 1))] {
            self.ask_device(bus, Request::Write { change, holder, until: Instant::NEVER });
        }
    }

    /// Gives every live host the forecast, and waits out the deadline.
    pub fn run_session(&mut self, session: u32) {
        self.publish(session, self.wall());
        self.run_for(62);
    }

    fn record(&self, bus: usize, kind: ForecastKind, issued: UnixTime, forecast: Forecast) -> ForecastRecord {
        let trees = Fingerprint::of_hosted_trees(self.case.sites(), |bus| self.homes[bus]);
        ForecastRecord::new(&self.case.sites()[bus], kind, issued, Vec::from_iter(trees[bus]), forecast)
    }

    pub fn publish(&mut self, session: u32, issued: UnixTime) {
        self.offer_to_all(session, issued, |own, taken| {
            assert!(taken.is_ok() || own.wall_lag_s > 0.0, "{taken:?}")
        });
    }

    pub fn offer_to_all(
        &mut self,
        session: u32,
        issued: UnixTime,
        check: impl Fn(&Machine, Result<(), ForecastError>),
    ) {
        self.rig();
        let is_first = *self.first.get_or_insert((session, issued)) == (session, issued) && session == 1;
        for (machine, own) in self.machines.iter().enumerate().filter(|(_, own)| !own.is_paused) {
            for site in own.config.buses.iter().map(|bus| &bus.site) {
                let bus = self.case.network().bus_index(site.bus).unwrap();
                let trees = Fingerprint::of_hosted_trees(self.case.sites(), |bus| self.homes[bus]);
                let forecast = self.case.forecast_at(Session(session), bus);
                let record = ForecastRecord::new(
                    site,
                    ForecastKind::Real,
                    issued,
                    Vec::from_iter(trees[bus]),
                    forecast,
                );
                let taken = self
                    .rig
                    .offer(machine, site.bus, ForecastRecord { is_first, ..record })
                    .unwrap_or(Ok(()));
                check(own, taken);
            }
        }
    }

    /// Gives a forecast to the home of one bus alone. If it `is_refused`, that is only told so.
    pub fn give(&mut self, bus: usize, kind: ForecastKind, session: u32, issued: UnixTime, is_refused: bool) {
        let (machine, id) = (self.homes[bus], self.case.sites()[bus].bus);
        let record = self.record(bus, kind, issued, self.case.forecast_at(Session(session), bus));
        if is_refused {
            self.rig().refuse(machine, id, &record);
        } else {
            self.rig().offer(machine, id, record).unwrap().unwrap();
        }
    }

    /// Gives the home of one bus these rows as a real forecast, and returns its answer.
    pub fn offer(&mut self, bus: usize, issued: UnixTime, forecast: Forecast) -> Result<(), ForecastError> {
        let (machine, id) = (self.homes[bus], self.case.sites()[bus].bus);
        let record = self.record(bus, ForecastKind::Real, issued, forecast);
        self.rig().offer(machine, id, record).unwrap()
    }

    /// Whether the home of one bus would confirm this forecast to its client.
    pub fn confirm(&mut self, bus: usize, session: u32, issued: UnixTime) -> Result<(), ForecastError> {
        let (machine, id) = (self.homes[bus], self.case.sites()[bus].bus);
        let record =
            self.record(bus, ForecastKind::Real, issued, self.case.forecast_at(Session(session), bus));
        self.rig().confirm(machine, id, &record).unwrap()
    }

    pub fn run_for(&mut self, seconds: u64) {
        self.advance(Duration::from_secs(seconds));
    }

    /// Lets each datagram that is on its way arrive.
    pub fn step(&mut self) {
        self.advance(Rig::DELAY);
    }

    fn advance(&mut self, span: Duration) {
        self.check_neighbours();
        for happening in self.rig().run_for(span) {
            match happening {
                Happening::Report(bus, event) => self.reports.push((bus, *event)),
                // Session 0 is an operator's cap, and no setpoint.
                Happening::Holds(device, session) => {
                    self.devices.get_mut(&device).unwrap().1 =
                        session.filter(|&session| session != Session(0));
                    self.check_neighbours();
                }
            }
        }
    }

    fn check_neighbours(&self) {
        for bus in 1..self.homes.len() {
            for &(other, _) in self.case.network().links(bus) {
                let sessions = self.held([bus, other]).into_iter().flatten();
                assert!(sessions.count() <= 1, "buses {bus} and {other} hold different sessions");
            }
        }
    }

    /// The sessions whose setpoints the devices of these buses hold.
    pub fn held(&self, buses: impl IntoIterator<Item = usize>) -> Vec<Option<u32>> {
        let buses = Vec::from_iter(buses);
        let devices = self.devices.values().filter(|(bus, _)| buses.contains(bus));
        let sessions = devices.map(|(_, held)| held.map(|Session(session)| session));
        Vec::from_iter(BTreeSet::from_iter(sessions))
    }

    /// What one machine shows of its buses.
    pub fn statuses(&self, machine: usize) -> Vec<Status> {
        self.rig.bus_statuses(machine).into_iter().map(|(controller, _)| controller).collect()
    }
}
