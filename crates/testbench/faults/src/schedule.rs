//! From a script to what happens at each bus.

use crate::{Delivery, Direction, DiskDamage, Effect, Fault, Flapping, Script, ScriptError, Trigger, Who};
use feederwide_model::{BusId, DeviceId, Session, Site};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

/// What a script needs to know of the run it is for.
#[derive(Clone, Copy, Debug)]
pub struct Layout<'a> {
    /// Every bus, in depth-first order.
    pub sites: &'a [Site],
    /// The machine of each, counted from 0.
    pub machines: &'a [usize],
    /// Whether machines have standbys. Random faults then hit whole machines more often.
    pub has_standbys: bool,
    /// Whether, without standbys, each machine is one host with the hosts next to it as its witnesses.
    pub has_witnesses: bool,
    /// The centre of each tree, as an index into `sites`.
    pub centres: &'a [usize],
    /// The number of sessions.
    pub sessions: u32,
    /// The time from one forecast to the next.
    pub period: Duration,
}

impl Layout<'_> {
    pub(crate) fn machine_count(&self) -> usize {
        self.machines.iter().max().map_or(1, |last| last + 1)
    }

    /// The machines of these `buses`, in the order in which one meets them along the lines.
    pub fn machines_along(&self, buses: Range<usize>) -> Vec<usize> {
        let mut seen = BTreeSet::new();
        self.machines[buses].iter().copied().filter(|&machine| seen.insert(machine)).collect()
    }

    /// The other machines that have a bus next to one on the machine of `bus`.
    pub(crate) fn adjacent_machines(&self, bus: usize) -> Vec<usize> {
        let (own, placed) = (self.machines[bus], || self.sites.iter().zip(self.machines.iter().copied()));
        let adjacent =
            BTreeSet::from_iter(placed().filter(|&(_, on)| on == own).flat_map(|(site, _)| &site.neighbours));
        placed().filter(|&(site, on)| on != own && adjacent.contains(&site.bus)).map(|(_, on)| on).collect()
    }
}

/// One fault at one bus, or at one of its devices.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScheduledFault {
    /// The bus, as an index into [`Layout::sites`].
    pub bus: usize,
    /// With [`Effect::Unreachable`], the device, as an index into the bus's [`Site::equipment`].
    pub device: Option<usize>,
    /// The session of the trigger.
    pub session: Session,
    /// What sets it off.
    pub on: Trigger,
    /// The wait after the trigger.
    pub after: Duration,
    /// How long it lasts, unless it never ends.
    pub lasts: Option<Duration>,
    /// What it does.
    pub effect: Effect,
    /// Whether the script chose the bus's machine, and not the bus.
    pub is_aimed_at_machine: bool,
}

impl ScheduledFault {
    /// A cut between its machine and the `other`, as a fault of each end that can no longer send.
    fn cut_ends(self, other: usize, direction: Direction, layout: &Layout) -> impl Iterator<Item = Self> {
        let mute = |bus, to| {
            let effect = Effect::CutPath { machine: Some(to), direction: Direction::Out };
            Self { bus, effect, ..self }
        };
        let far_bus = layout.machines.iter().position(|&machine| machine == other);
        let outward = (direction != Direction::In).then(|| mute(self.bus, other));
        let inward =
            far_bus.filter(|_| direction != Direction::Out).map(|bus| mute(bus, layout.machines[self.bus]));
        outward.into_iter().chain(inward)
    }

    /// A dead site, as the death of the bus's host and the loss of each of its devices.
    fn with_devices(self, disk: DiskDamage, layout: &Layout) -> impl Iterator<Item = Self> {
        self.at_devices(layout).chain([Self { effect: Effect::Kill { disk }, ..self }])
    }

    fn at_devices(self, layout: &Layout) -> impl Iterator<Item = Self> {
        let lost = move |device| Self { device: Some(device), effect: Effect::Unreachable {}, ..self };
        (0..layout.sites[self.bus].equipment().count()).map(lost)
    }

    /// A power cut, which is for the plant, with what it does to hosts and to the ways to devices.
    fn with_consequences(self, places: &Places) -> Vec<Self> {
        let (layout, section, mut all) = (places.layout, places.fed_by(self.bus), vec![self]);
        let is_dead =
            |machine: &usize| places.machines[*machine].first().is_some_and(|first| section.contains(first));
        for bus in places.buses_of((0..places.machines.len()).filter(is_dead)) {
            all.extend(
                Self { bus, is_aimed_at_machine: true, ..self }.with_devices(DiskDamage::PowerLoss, layout),
            );
        }
        for bus in section.clone().filter(|&bus| !is_dead(&layout.machines[bus])) {
            all.extend(Self { bus, ..self }.at_devices(layout));
        }
        all
    }

    /// The times that it comes back.
    fn repeats(self, flaps: Flapping) -> impl Iterator<Item = Self> {
        let cycle = self.lasts.map(|lasts| lasts + Duration::from_secs_f64(flaps.gap_s));
        (1..flaps.times.get().into())
            .filter_map(move |nth: u32| Some(Self { after: self.after + cycle? * nth, ..self }))
    }

    /// Whether it would begin with the first forecast, and so begins with a script's lead-in.
    pub fn leads_in(&self) -> bool {
        let is_of_a_forecast = matches!(self.effect, Effect::Forecast { .. });
        (self.session, self.on, self.after) == (Session(1), Trigger::Start, Duration::ZERO)
            && !is_of_a_forecast
    }

    /// Whether it delays or withholds the bus's forecast.
    pub fn holds_up_forecast(&self) -> bool {
        matches!(self.effect, Effect::Forecast { delivery: Delivery::Late | Delivery::Never })
            || matches!(self.effect, Effect::WrongIssueTime { .. })
    }

    /// Whether it hits all that runs on the bus's home machine, in a run with standbys or witnesses. Otherwise it hits that
    /// one bus, wherever its controller runs.
    pub fn is_machine_wide(&self) -> bool {
        use Effect::*;
        match self.effect {
            Kill { .. } | Pause {} | Straggle { .. } | ClockSkew { .. } | ClockStep { .. } => true,
            DiskFull {} | DiskSlow { .. } | WallClock { .. } | OldBundle { .. } | CutPath { .. } => true,
            SecondCopy { .. } | SiteDead { .. } | SiteCutOff {} => true,
            SwitchOut { .. } | MoveDevice { .. } | PowerCut { .. } => false,
            Cut { neighbour, .. } | Delay { neighbour, .. } => {
                self.is_aimed_at_machine && neighbour.is_none()
            }
            Loss { .. } | Duplicate {} | Replay {} => self.is_aimed_at_machine,
            Unreachable {} | Forecast { .. } | Switch {} | MistypedNumber {} | WrongIssueTime { .. } => false,
        }
    }
}

impl Script {
    /// Draws the buses and waits that the script leaves open.
    pub fn scheduled_faults(&self, layout: &Layout, seed: u64) -> Result<Vec<ScheduledFault>, ScriptError> {
        let mut random = Pcg64Mcg::seed_from_u64(!seed);
        let (mut scheduled_faults, places) = (Vec::new(), &Places::new(layout));
        let each_session = self.faults.iter().enumerate().flat_map(|(index, fault)| {
            let last = fault.session.filter(|_| fault.every.is_none()).map_or(layout.sessions, |only| only.0);
            let first = fault.session.map_or(1, |first| first.0);
            let sessions = (first..=last.max(first)).step_by(fault.every.map_or(1, usize::from));
            sessions.map(move |session| (index, fault, Session(session)))
        });
        for (index, fault, session) in each_session {
            let targets = fault.targets(places, &mut random);
            let targets =
                targets.map_err(|(key, value)| ScriptError::Value { fault: index + 1, key, value })?;
            let is_aimed_at_machine = fault.effect.is_of_a_site()
                || matches!(fault.who, Who::Machine(_) | Who::Machines(_) | Who::MachineShare(_));
            let first = scheduled_faults.len();
            let (mut waits_s, mut cut_at) = (BTreeMap::new(), BTreeSet::new());
            for (bus, device) in targets {
                let drawn_s = fault.after_s + fault.spread_s * random.random::<f64>();
                let target = if is_aimed_at_machine { (layout.machines[bus], None) } else { (bus, device) };
                let scheduled = ScheduledFault {
                    bus,
                    device,
                    session,
                    on: fault.on,
                    after: Duration::from_secs_f64(*waits_s.entry(target).or_insert(drawn_s)),
                    lasts: fault.for_s.map(Duration::from_secs_f64),
                    effect: fault.effect,
                    is_aimed_at_machine,
                };
                match fault.effect {
                    Effect::CutPath { machine, direction } if cut_at.insert(layout.machines[bus]) => {
                        let other =
                            machine.or_else(|| layout.adjacent_machines(bus).choose(&mut random).copied());
                        scheduled_faults.extend(
                            other.into_iter().flat_map(|other| scheduled.cut_ends(other, direction, layout)),
                        );
                    }
                    Effect::CutPath { .. } => {}
                    Effect::PowerCut { .. } => scheduled_faults.extend(scheduled.with_consequences(places)),
                    Effect::SiteDead { disk } => {
                        scheduled_faults.extend(scheduled.with_devices(disk, layout))
                    }
                    _ => scheduled_faults.push(scheduled),
                }
            }
            if let Some(flaps) = fault.flaps {
                let repeats =
                    Vec::from_iter(scheduled_faults[first..].iter().flat_map(|one| one.repeats(flaps)));
                scheduled_faults.extend(repeats);
            }
        }
        Ok(scheduled_faults)
    }
}

/// Writes two lists into the folder of a record, with one number to a line. `unreachable.txt` has each device that `faults`
/// can cut off, and `unforecast.txt` each bus whose forecast they delay or withhold. With these, someone who checks the
/// record can tell that the sessions did without no others.
pub fn write_lists(faults: &[ScheduledFault], sites: &[Site], folder: &Path) -> io::Result<()> {
    let write = |name, numbers: BTreeSet<u64>| {
        fs::write(folder.join(name), String::from_iter(numbers.iter().map(|number| format!("{number}\n"))))
    };
    let devices = faults.iter().flat_map(|fault| {
        let is_hidden = |nth| fault.device == Some(nth) || fault.effect == Effect::SiteCutOff {};
        sites[fault.bus].equipment().enumerate().filter(move |&(nth, _)| is_hidden(nth))
    });
    write("unreachable.txt", devices.map(|(_, device)| device.0).collect())?;
    let held_up = faults.iter().filter(|fault| fault.holds_up_forecast());
    write("unforecast.txt", held_up.map(|fault| sites[fault.bus].bus.0).collect())
}

/// A key of a fault, and its value that does not fit the layout.
type Misfit = (&'static str, String);

/// A bus, and for a fault of one device, which of its own.
type Target = (usize, Option<usize>);

/// A layout, with what it takes to look things up in it.
pub(crate) struct Places<'a> {
    layout: &'a Layout<'a>,
    buses: BTreeMap<BusId, usize>,
    devices: BTreeMap<DeviceId, Target>,
    /// The buses of each machine.
    machines: Vec<Vec<usize>>,
}

impl<'a> Places<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let machines = vec![Vec::new(); layout.machine_count()];
        let mut places = Self { layout, buses: BTreeMap::new(), devices: BTreeMap::new(), machines };
        for (bus, site) in layout.sites.iter().enumerate() {
            places.buses.insert(site.bus, bus);
            places.devices.extend(site.equipment().enumerate().map(|(nth, id)| (id, (bus, Some(nth)))));
            places.machines[layout.machines[bus]].push(bus);
        }
        places
    }

    /// A bus and all that it feeds, which follow it in the layout.
    pub fn fed_by(&self, bus: usize) -> Range<usize> {
        let is_fed =
            |site: &&Site| site.parent_port().is_some_and(|port| self.buses[&site.neighbours[port]] >= bus);
        bus..bus + 1 + self.layout.sites[bus + 1..].iter().take_while(is_fed).count()
    }

    /// In the order of the layout.
    fn buses_of(&self, machines: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let machines = BTreeSet::from_iter(machines.into_iter().map(|machine| machine % self.machines.len()));
        let mut buses =
            Vec::from_iter(machines.into_iter().flat_map(|machine| &self.machines[machine]).copied());
        buses.sort_unstable();
        buses
    }
}

impl Fault {
    fn targets(&self, places: &Places, random: &mut Pcg64Mcg) -> Result<Vec<Target>, Misfit> {
        let layout = places.layout;
        if let Some(session) = self.session.filter(|session| session.0 > layout.sessions) {
            return Err(("session", format!("{session}, which is not in the case")));
        }
        if let Effect::CutPath { machine, .. } = self.effect {
            if !layout.has_standbys || self.on != Trigger::Start {
                return Err(("kind", "cut_path, without standbys or with `on`".into()));
            }
            if let Some(machine) = machine.filter(|machine| !layout.machines.contains(machine)) {
                return Err(("machine", format!("{machine}, which is not in the run")));
            }
        }
        match self.effect {
            Effect::SecondCopy { .. } if !layout.has_witnesses || self.on != Trigger::Start => {
                return Err(("kind", "second_copy, without witnesses or with `on`".into()));
            }
            Effect::SwitchOut { .. } | Effect::MoveDevice { .. } => {
                return self.changed_buses(places, random);
            }
            Effect::SiteCutOff {} if !layout.has_witnesses && !layout.has_standbys => {
                return Err(("kind", "site_cut_off, without standbys or witnesses".into()));
            }
            Effect::PowerCut { .. } if self.on != Trigger::Start => {
                return Err(("on", "given for a power cut".into()));
            }
            effect if effect.is_of_a_site() && self.on != Trigger::Start => {
                return Err(("on", "given for a fault of a site".into()));
            }
            effect if effect.is_of_a_site() => {
                let machines = self.buses(places, random)?.into_iter().map(|bus| layout.machines[bus]);
                return Ok(places.buses_of(machines).into_iter().map(|bus| (bus, None)).collect());
            }
            _ => {}
        }
        if self.effect == (Effect::Unreachable {}) {
            return self.devices(places, random);
        }
        Ok(self.buses(places, random)?.into_iter().map(|bus| (bus, None)).collect())
    }

    /// A source cannot be switched out, and a bus without a device has none to move.
    fn changed_buses(&self, places: &Places, random: &mut Pcg64Mcg) -> Result<Vec<Target>, Misfit> {
        let layout = places.layout;
        if self.on != Trigger::Start {
            return Err(("on", "given for a change of the network".into()));
        }
        let mut buses = self.buses(places, random)?;
        if let Effect::MoveDevice { to, .. } = self.effect {
            if !layout.sites.iter().any(|site| site.bus == to && site.wiring.is_none()) {
                return Err(("to", format!("{to}, which is not a balanced bus of the case")));
            }
            let can_move = |site: &Site| site.bus != to && site.wiring.is_none() && !site.devices.is_empty();
            buses.retain(|&bus| can_move(&layout.sites[bus]));
        } else {
            buses.retain(|&bus| layout.sites[bus].parent_port().is_some());
        }
        Ok(buses.into_iter().map(|bus| (bus, None)).collect())
    }

    fn devices(&self, places: &Places, random: &mut Pcg64Mcg) -> Result<Vec<Target>, Misfit> {
        let layout = places.layout;
        let at =
            |bus: usize| (0..layout.sites[bus].equipment().count()).map(move |device| (bus, Some(device)));
        match &self.who {
            Who::Devices(ids) => {
                let missing = |id| ("devices", format!("{id}, which is not in the case"));
                ids.iter().map(|id| places.devices.get(id).copied().ok_or_else(|| missing(id))).collect()
            }
            &Who::Share(share) => {
                let all: Vec<_> = (0..layout.sites.len()).flat_map(at).collect();
                Ok(sample(all.len(), share, random).into_iter().map(|at| all[at]).collect())
            }
            _ => Ok(self.buses(places, random)?.into_iter().flat_map(at).collect()),
        }
    }

    fn buses(&self, places: &Places, random: &mut Pcg64Mcg) -> Result<Vec<usize>, Misfit> {
        let (layout, count) = (places.layout, places.buses.len());
        let buses: Vec<usize> = match &self.who {
            Who::All => (0..count).collect(),
            Who::Centre => layout.centres.to_vec(),
            Who::Buses(ids) => {
                let find = |id| places.buses.get(&id).copied();
                let missing = |id| ("buses", format!("{id}, which is not in the case"));
                ids.iter().map(|&id| find(id).ok_or_else(|| missing(id))).collect::<Result<_, _>>()?
            }
            Who::Devices(_) => return Err(("who", "devices, unless the fault is `unreachable`".into())),
            &Who::Share(share) => sample(count, share, random),
            &Who::Machine(machine) => places.buses_of([machine]),
            Who::Machines(machines) => places.buses_of(machines.iter().copied()),
            &Who::MachineShare(share) => places.buses_of(sample(places.machines.len(), share, random)),
        };
        if let Effect::Cut { neighbour: Some(other), .. } | Effect::Delay { neighbour: Some(other), .. } =
            self.effect
            && !buses.iter().any(|&bus| layout.sites[bus].neighbours.contains(&other))
        {
            return Err(("neighbour", format!("{other}, which is not next to a bus in `who`")));
        }
        Ok(buses)
    }
}

/// A random `share` of the numbers below `count`, rounded up.
fn sample(count: usize, share: f64, random: &mut Pcg64Mcg) -> Vec<usize> {
    rand::seq::index::sample(random, count, (share * count as f64).ceil() as usize).into_vec()
}
