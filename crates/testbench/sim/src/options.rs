//! All that decides a run, beside its case.

use crate::machine::hits_other_buses;
use crate::{Error, Meters, Spell, changes};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_controller::{Action, Method, Slot};
use feederwide_failover::Group;
use feederwide_faults::{Effect, Layout, LeadIn, ScheduledFault, Script, ScriptError, write_lists};
use feederwide_grid::Case;
use feederwide_model::{DeviceTiming, Forecast, Policy, Resolution, Site};
use feederwide_plant::{PowerCut, RecordError, SensorDefect, Sensors, Sky, true_case};
use feederwide_provision::{Division, Host, failover_groups_in_zones, partition};
use std::borrow::Cow;
use std::path::Path;
use std::time::Duration;

/// The settings of one run. The same settings and case give the same record.
#[derive(Clone, Debug)]
pub struct Options {
    /// The profile of the links.
    pub links: Profile,
    /// Which links have it. In the real layout each machine is one host, with witnesses unless it has standbys.
    // The real layout gains the times of a fleet whose machines run many buses each. Off since the deadline is promised
    // with every link slow. Turn it on to size such a fleet. See journal/measuring-a-region.md.
    pub layout: LinkLayout,
    /// The controllers' solver.
    pub method: Method,
    /// What to commit if not everything can be kept or proved. It must be the same throughout a tree.
    pub policy: Policy,
    /// The time from one forecast to the next.
    pub period: Duration,
    /// The seed of every random choice.
    pub seed: u64,
    /// What every device is like.
    pub devices: DeviceOptions,
    /// What the meters read.
    pub meters: Meters,
    /// How the true network, which the plant runs, differs from the case.
    // Gains a view of what wrong records do, and of what measurements mend. Off since the promises are for the case's model.
    // Turn it on before a roll-out. See journal/correcting-the-model.md.
    pub wrong_records: Vec<RecordError>,
    /// What is wrong with one device's sensor.
    // Gains a test that one bad sensor does no harm. Off so that seeds draw what they always have. See the same entry.
    pub bad_sensor: Option<SensorDefect>,
    /// Whether each restart takes a host from the last release's wire version to this build's, or back. With an odd seed
    /// they all begin on this build's.
    // Gains a test of fleets that mix two wire formats. Off since such a tree does without the newest features. Turn it
    // on after a change of the wire. See journal/formats.md.
    pub upgrades: bool,
    /// Whether an operator caps some devices, as the seed draws it.
    // Gains a test of orders under every fault, and of the sessions that are solved within them. Off so that seeds draw
    // what they always have. Turn it on after a change to the supervisor or the host. See journal/orders.md.
    pub orders: bool,
    /// Whether up to three more orders overlap with that one. Those may hand devices back, and may expire.
    // Gains a test of orders that meet. Off so that seeds draw what they always have. Turn it on with `orders`. See
    // journal/failing-seeds.md, "Several orders".
    pub further_orders: bool,
    /// What goes wrong.
    // Gains a test of the promises under faults: 16 of the first 100 random seeds failed. Off so that a run shows the
    // times of a healthy fleet. Turn it on to test recovery. See journal/faults.md.
    pub faults: Faults,
    /// How many machines the buses are shared among, as `provision` would. By default, the square root of their number.
    pub machines: Option<usize>,
    /// The machines themselves, in place of their number. Only their zones count, and any buses that they name.
    pub hosts: Vec<Host>,
    /// Whether each machine has standbys.
    // For its gain and when to turn it on, see `provision --failover` and journal/failover.md.
    pub failover: bool,
    /// Without standbys, whether each machine is one host, with the hosts next to it as its witnesses, as `provision` has it.
    /// If not, each bus has a host to itself, which needs no lease.
    // Gains the lease of a fleet without standbys, and faults that hit all the buses of a host. Off since it slows a
    // run, and a fault can then no longer hit just one bus. Sweeps turn it on. See journal/simulating-what-ships.md.
    pub witnesses: bool,
    /// [`record`](crate::record) runs as many trees together as have this many buses, and the others afterwards. Each such
    /// part has failover groups of its own. A larger tree is run alone.
    pub buses_at_once: usize,
    /// The weather of a run with a plant. Without any, the forecasts come true.
    // Gains a measure of what happens between sessions, where nothing is proved: under broken clouds, fixed setpoints
    // left 2,000 buses outside their limits for 10,416 millionths of the time. Off since the promises are for the
    // forecast, so an excursion under weather breaks none. Turn it on to judge curves, margins or meters. See
    // journal/weather.md.
    pub weather: Option<Sky>,
    /// A mistake to plant in every controller, to show that the checks find it.
    // Gains evidence that the checks can fail, with a bug against each promise. That has no measured figure. Off since
    // it breaks the controllers. Only tests of the checks set it. See journal/faults.md, "Can the checks fail?".
    pub bug: Option<Bug>,
}

/// What every simulated device is like.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DeviceOptions {
    /// Its revert timer.
    pub timing: DeviceTiming,
    /// The steps of its registers. By default it has none.
    // Gains a view of what real registers cost: with fixed setpoints, steps of 25 W applied 96 of 96 sessions, and
    // steps of 100 W applied 25. Off since each make of device has its own. Set it to that of the real ones. See
    // journal/devices.md, "Register steps".
    pub resolution: Resolution,
    /// What it takes to answer one Modbus request of the SunSpec driver. With none, no driver runs, and a whole order is
    /// one write.
    // Gains a test of the shipped driver, with faults between two of its requests. Off since it adds events for every
    // request, so that a sweep takes longer. Set it after a change to the supervisor or the driver. See
    // journal/sunspec-without-sockets.md.
    pub request_time: Duration,
    /// If given, it speaks IEEE 2030.5, and its client polls this often.
    // Gains a test of that driver under faults. Off since Modbus is the default driver. Set it after a change to the
    // supervisor or to that driver. See journal/polling-clients.md.
    pub poll: Option<Duration>,
}

impl DeviceOptions {
    /// Gives it a client that polls this often, and a timer that is long enough for that.
    pub fn set_poll(&mut self, poll: Duration) {
        (self.poll, self.timing.revert) = (Some(poll), self.timing.revert.max(3 * poll));
    }
}

/// Where a run's faults come from.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Faults {
    /// There are none.
    #[default]
    None,
    /// They are drawn from the seed.
    Random,
    /// Likewise, with sections that `change` switches out and devices that it moves.
    RandomWithChanges,
    /// Likewise, with sites and whole regions that go dark, and with power cuts.
    RandomWithSites,
    /// They are these.
    Scripted(Script),
    /// They have been drawn already, and may have a lead-in.
    Scheduled(Vec<ScheduledFault>, Option<LeadIn>),
}

impl Faults {
    /// Those that the word `random` or `sites` stands for, or else the script at this path.
    pub fn named(name: &Path) -> Result<Self, ScriptError> {
        match name.to_str() {
            Some("random") => Ok(Self::Random),
            Some("sites") => Ok(Self::RandomWithSites),
            _ => Script::read(name).map(Self::Scripted),
        }
    }
}

/// A change to what passes between a controller and its host. It keeps planted bugs out of the shipped code.
#[derive(Clone, Copy, Debug)]
pub enum Bug {
    /// Changes what it reads from its disk.
    Boot(fn(&mut Vec<(Slot, Vec<u8>)>)),
    /// Its host finds no forecasts on its disk.
    LostForecasts,
    /// Changes each forecast that it is given.
    Forecast(fn(&mut Forecast)),
    /// Changes each bundle that its host reads.
    Bundle(fn(&mut feederwide_host::Config)),
    /// Changes what it asks for.
    Actions(fn(&Site, &mut Vec<Action>)),
}

impl Default for Options {
    fn default() -> Self {
        Self {
            links: Profile::default(),
            layout: LinkLayout::default(),
            method: Method::default(),
            policy: Policy::default(),
            period: Duration::from_secs(300),
            seed: 1,
            devices: DeviceOptions::default(),
            meters: Meters::default(),
            wrong_records: Vec::new(),
            bad_sensor: None,
            upgrades: false,
            orders: false,
            further_orders: false,
            faults: Faults::None,
            machines: None,
            hosts: Vec::new(),
            failover: false,
            witnesses: false,
            buses_at_once: 40_000,
            weather: None,
            bug: None,
        }
    }
}

impl Options {
    /// The network that the plant runs, before any weather.
    pub fn true_case<'a>(&self, case: &'a Case) -> Cow<'a, Case> {
        match self.wrong_records[..] {
            [] => Cow::Borrowed(case),
            _ => Cow::Owned(true_case(case, &self.wrong_records, self.seed)),
        }
    }

    /// The sensors that read that plant every second, if there are any.
    pub fn sensors(&self, case: &Case) -> Option<Sensors> {
        let is_implied =
            self.meters == Meters::Plant && (self.bad_sensor.is_some() || !self.wrong_records.is_empty());
        let sensors = || Sensors::new(case, self.seed).with_defect(case, self.bad_sensor, self.seed);
        (is_implied || self.meters == Meters::Sensors).then(sensors)
    }

    /// How often the client of a connection polls: as other clients do, or else once a period, and at least every five minutes.
    pub fn connection_poll(&self) -> Duration {
        self.devices.poll.unwrap_or(self.period).min(feederwide_csip::LONGEST_CONNECTION_POLL)
    }

    /// The faults of a run on `case`, as a script that gives the same run again.
    pub fn script(&self, case: &Case) -> Result<Script, Error> {
        Ok(self.draw_faults(case)?.0)
    }

    /// The power cuts of a run on `case`.
    pub fn power_cuts(&self, case: &Case) -> Result<Vec<PowerCut>, Error> {
        let cut = |fault: ScheduledFault| {
            let Effect::PowerCut { pickup, pickup_s } = fault.effect else { return None };
            Some(PowerCut { bus: fault.bus, span_s: Spell::of(&fault, self.period).span_s, pickup, pickup_s })
        };
        Ok(self.draw_faults(case)?.1.into_iter().filter_map(cut).collect())
    }

    /// The scheduled faults at each bus.
    pub(crate) fn scheduled_faults(&self, case: &Case) -> Result<Vec<Vec<ScheduledFault>>, Error> {
        let mut by_bus = vec![Vec::new(); case.sites().len()];
        self.draw_faults(case)?.1.into_iter().for_each(|scheduled| by_bus[scheduled.bus].push(scheduled));
        Ok(by_bus)
    }

    /// The same, with each fault also at the other buses that it hits.
    pub(crate) fn faults_felt(&self, case: &Case) -> Result<Vec<Vec<ScheduledFault>>, Error> {
        let (host_of, mut by_bus) = (self.host_of(case)?, vec![Vec::new(); case.sites().len()]);
        for mut fault in self.draw_faults(case)?.1 {
            let mut buses = vec![fault.bus];
            if let Some(install_s) = fault.effect.install_s() {
                buses = changes::altered_buses(case.network(), &fault);
                fault.lasts = fault.lasts.map(|lasts| lasts + Duration::from_secs_f64(install_s));
            } else if self.has_witnesses() && hits_other_buses(&fault) {
                buses = (0..host_of.len()).filter(|&bus| host_of[bus] == host_of[fault.bus]).collect();
            }
            buses.into_iter().for_each(|bus| by_bus[bus].push(ScheduledFault { bus, ..fault }));
        }
        Ok(by_bus)
    }

    /// The home machine of each bus, counted from 0.
    pub fn machine_of(&self, case: &Case) -> Result<Vec<usize>, Error> {
        let (buses, least) = (case.sites().len(), if self.failover { Group::LEAST_HOSTS } else { 1 });
        if self.hosts.len() >= least {
            let division = Division::new(case, self.hosts.clone());
            return Ok(division.map_err(|error| Error::Hosts(format!("{error:#}")))?.host_of().to_vec());
        } else if !self.hosts.is_empty() {
            return Err(Error::Machines { machines: self.hosts.len(), least, buses });
        }
        if self.machines.is_none() && !self.shares_hosts() {
            return Ok((0..buses).map(|bus| bus / buses.isqrt()).collect());
        }
        match self.machines.unwrap_or(buses.isqrt().max(least)) {
            machines if (least..=buses).contains(&machines) => Ok(partition(case.network(), machines)),
            machines => Err(Error::Machines { machines, least, buses }),
        }
    }

    /// Whether a machine is one host with several buses.
    pub(crate) fn shares_hosts(&self) -> bool {
        self.failover || self.witnesses || !self.hosts.is_empty() || self.layout == LinkLayout::Real
    }

    fn has_witnesses(&self) -> bool {
        self.shares_hosts() && !self.failover
    }

    /// The least delay of any link between two buses.
    pub fn min_delay(&self) -> Duration {
        match self.layout {
            LinkLayout::Slow => self.links.min_delay(),
            LinkLayout::Real => Duration::ZERO,
        }
    }

    /// In the real layout, that of a link between two machines.
    pub fn machine_delay(&self) -> Option<Duration> {
        (self.layout == LinkLayout::Real).then(|| self.links.min_delay())
    }

    /// The host of each bus. If they share none, each has its own, and a machine in a fault script is a set of those.
    pub(crate) fn host_of(&self, case: &Case) -> Result<Vec<usize>, Error> {
        let machine_of = self.machine_of(case)?;
        Ok(if self.shares_hosts() { machine_of } else { (0..machine_of.len()).collect() })
    }

    /// Writes the faults and the machines of a run on `case` into the folder of its record.
    pub fn write_into(&self, case: &Case, folder: &Path) -> Result<(), Error> {
        let (script, scheduled_faults) = self.draw_faults(case)?;
        write_lists(&scheduled_faults, case.sites(), folder)?;
        if self.faults != Faults::None {
            std::fs::write(folder.join("faults.toml"), script.to_string())?;
        }
        if self.machines.is_some() || self.shares_hosts() {
            feederwide_record::write_machines(folder, case.network(), &self.machine_of(case)?)?;
        }
        Ok(())
    }

    /// The failover group of each machine; none without standbys.
    pub(crate) fn groups(&self, case: &Case) -> Result<Vec<Group>, Error> {
        let zones = Vec::from_iter(self.hosts.iter().map(|host| host.zone.clone()));
        Ok(if self.failover {
            failover_groups_in_zones(case.network(), &self.machine_of(case)?, &zones)
        } else {
            Vec::new()
        })
    }

    /// That of its faults in a run on `case`, if they have one.
    pub fn lead_in(&self, case: &Case) -> Result<Option<LeadIn>, Error> {
        Ok(match &self.faults {
            Faults::Scripted(script) => script.lead_in(),
            &Faults::Scheduled(_, lead_in) => lead_in,
            _ => self.script(case)?.lead_in(),
        })
    }

    /// What `look` makes of the layout of a run on `case`.
    pub fn with_layout<T>(&self, case: &Case, look: impl FnOnce(&Layout) -> T) -> Result<T, Error> {
        let (sites, sessions, machines) =
            (case.sites(), case.sessions().len() as u32, &self.machine_of(case)?);
        let centres = &Vec::from_iter(case.network().trees().iter().map(|tree| tree.centre));
        let layout = Layout {
            sites,
            machines,
            has_standbys: self.failover,
            has_witnesses: self.has_witnesses(),
            centres,
            sessions,
            period: self.period,
        };
        Ok(look(&layout))
    }

    /// The script of a run on `case`, and the faults that it comes to.
    pub fn draw_faults(&self, case: &Case) -> Result<(Script, Vec<ScheduledFault>), Error> {
        self.with_layout(case, |layout| {
            let script = match &self.faults {
                Faults::None => Script::default(),
                Faults::Random => Script::random(layout, self.seed),
                Faults::RandomWithChanges => Script::random_with_changes(layout, self.seed),
                Faults::RandomWithSites => Script::random_with_sites(layout, self.seed),
                Faults::Scripted(script) => script.clone(),
                Faults::Scheduled(faults, _) => return Ok((Script::default(), faults.clone())),
            };
            let scheduled_faults = script.scheduled_faults(layout, self.seed)?;
            Ok((script, scheduled_faults))
        })?
    }
}
