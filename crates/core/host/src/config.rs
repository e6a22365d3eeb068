//! What a host is told, and how it takes a new bundle while it runs.

use crate::bus::Bus;
use crate::device_records::DeviceRecords;
use crate::schedule::Schedule;
use crate::shard::{Shard, clock_epoch};
use crate::{Host, Now, Output, Tap};
use feederwide_controller::{Address, ClockId, InnerLinks, LinkKeys, Method, WireVersions};
use feederwide_failover::{Failover, Group};
use feederwide_model::{BusId, DeviceId, DeviceTiming, HostId, PlanningRows, Policy, Site, UnixTime};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// All that a host is told when it is provisioned.
#[derive(Clone, Debug)]
pub struct Config {
    /// What its controllers have in common.
    pub settings: Settings,
    /// The buses that it can run.
    pub buses: Vec<BusConfig>,
    /// Without standbys, the host of each other bus that is next to one of those.
    pub adjacent: BTreeMap<BusId, HostId>,
    /// The buses that it could run, or that were next to one, until they were switched out.
    pub unsupplied: BTreeSet<BusId>,
    /// Those that it could run, with the devices that it can still reach. No other bus has one of these.
    pub former_sites: Vec<FormerSite>,
    /// The links over which its shards fed those of other shards.
    pub former_links: Vec<FormerLink>,
    /// Its number and its groups. A host that is in no group runs its buses on its own authority.
    pub failover: feederwide_failover::Config,
    /// A secret that no other host has, and that outlasts its disk. It seals what the host deposits with others.
    pub own_key: LinkKeys,
}

/// What all of a host's buses have in common. [A controller's configuration](feederwide_controller::Config) says more.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// The solver.
    pub method: Method,
    /// What to commit if not everything can be kept or proved. It must be the same throughout a tree.
    pub policy: Policy,
    /// What each link can carry in each direction, if that is limited.
    pub link_rate_bit_s: Option<u64>,
    /// The wire versions that it speaks. A reload does not change them.
    pub speaks: WireVersions,
    /// How the controllers of one shard talk to each other. Nor does a reload change that.
    pub inner_links: InnerLinks,
    /// The name of the host's wall clock.
    pub clock: ClockId,
    /// The timings of the devices, unless the host only advises.
    pub devices: Option<DeviceTiming>,
}

/// One bus that a host can run.
#[derive(Clone, Debug)]
pub struct BusConfig {
    /// The bus.
    pub site: Site,
    /// The last change of the network that altered that, or 0.
    pub revision: u64,
    /// One for each port.
    pub keys: Vec<LinkKeys>,
    /// The host that it was provisioned on, which names its shard.
    pub home: HostId,
    /// When a change last took a device from it. An empty or old disk cannot tell that.
    pub shrunk_at: Option<UnixTime>,
    /// The devices that may have come from another bus or host, each with the revision in which it did.
    pub moved_in: BTreeMap<DeviceId, u64>,
    /// The longest timings of the hosts that drove the devices which it has lost, or which have come to it.
    pub earlier_timing: DeviceTiming,
    /// The serial numbers that the settings name for its devices.
    pub serials: BTreeMap<DeviceId, String>,
    /// What it solves before its first forecast. A running controller keeps those that it has begun with.
    pub planning: Option<Arc<PlanningRows>>,
    /// The case's voltage over the real one, which devices measure, if that is known.
    pub referral: Option<f64>,
}

impl BusConfig {
    fn has_devices_of(&self, other: &Self) -> bool {
        (self.home, &self.site.devices, self.site.steppers(), &self.moved_in)
            == (other.home, &other.site.devices, other.site.steppers(), &other.moved_in)
    }
}

/// A bus that has been switched out, and whose devices may still hold setpoints.
#[derive(Clone, Debug)]
pub struct FormerSite {
    /// As it was then.
    pub site: Site,
    /// Its shard, if that has standbys. If not, it was this host's own.
    pub home: Option<HostId>,
}

/// A link to a child that has been switched out, and whose host may still run it.
#[derive(Clone, Copy, Debug)]
pub struct FormerLink {
    /// From the parent to the child.
    pub address: Address,
    /// As they were then.
    pub keys: LinkKeys,
    /// The parent's shard.
    pub home: HostId,
    /// Whether that has standbys. If not, it is this host's own, which may be in no group any more.
    pub has_standbys: bool,
}

impl<T: Tap> Host<T> {
    /// Whether `config` lacks a change that this host has taken, and so must not be [reloaded](Self::reload). That would
    /// cost the session under way. Only fleets with standbys count their changes, and undoing one counts as another.
    pub fn is_newer_than(&self, config: &Config) -> bool {
        self.failover.is_newer_than(&config.failover)
    }

    /// Takes a new configuration.
    ///
    /// Leases are kept in the groups that are the same. Only the controllers whose sites or settings differ start anew.
    /// The others carry on, with their setpoints.
    pub fn reload(&mut self, config: Config, now: Now, out: &mut Vec<Output>) {
        let Config {
            settings,
            mut buses,
            adjacent,
            unsupplied,
            former_sites,
            former_links,
            failover,
            own_key,
        } = config;
        let settings =
            Settings { speaks: self.settings.speaks, inner_links: self.settings.inner_links, ..settings };
        self.cappings.end_all_but(&BTreeSet::new(), out);
        self.cappings.former_sites.clone_from(&former_sites);
        self.part_from(&unsupplied, former_sites.clone(), former_links, &buses, now.instant, out);
        let homes = |buses: &mut dyn Iterator<Item = &BusConfig>| {
            BTreeMap::from_iter(buses.map(|bus| (bus.site.bus, bus.home)))
        };
        let homes = [homes(&mut self.buses.iter().map(|bus| &bus.config)), homes(&mut buses.iter())];
        let placed = self.buses.iter().filter(|_| !self.shards.is_empty());
        let former_components =
            placed.map(|bus| ((bus.config.home, bus.config.site.bus), bus.component)).collect();
        let mut former: BTreeMap<BusId, Bus> =
            self.buses.drain(..).map(|bus| (bus.config.site.bus, bus)).collect();
        buses.sort_by_key(|bus| bus.site.bus);
        for config in buses {
            let has_same_shard = config.site.neighbours.iter().all(|other| {
                let [was_in, is_in] = homes.each_ref().map(|homes| homes.get(other) == Some(&config.home));
                was_in == is_in
            });
            let mut bus = match former.remove(&config.site.bus) {
                Some(bus) => {
                    let is_held_over = settings.devices.is_some()
                        && self.shards.get(bus.shard).is_some_and(Shard::is_holding_over);
                    bus.reconfigured(
                        config,
                        has_same_shard && settings == self.settings,
                        is_held_over,
                        &self.devices,
                    )
                }
                None => Bus::new(config, BTreeMap::new()),
            };
            if let Some(unrecorded) = self.unrecorded.remove(&bus.config.site.bus) {
                bus.inbox.held = unrecorded;
            }
            bus.former_timing = self.settings.devices.or(bus.former_timing);
            self.buses.push(bus);
        }
        let left = former.into_iter();
        self.unrecorded
            .extend(left.filter_map(|(number, bus)| Some((number, bus.inbox.held.into_unrecorded()?))));

        (self.settings, self.own_key) = (settings, own_key);
        self.forwards.clear();
        self.regroup(&failover.groups, &adjacent, &former_components, out);
        if failover.host != self.number {
            self.number = failover.host;
            self.failover = Failover::boot(self.number, self.entropy.draw(), clock_epoch(now), now.instant);
        }
        self.failover.speaks = settings.speaks;
        self.failover.configure(&failover, now.instant);
        self.queue.uplink.keep_paths(|host| self.failover.has_peer(host));
        self.bound_copies();
        self.announce_timing();
        // The buses' places have changed.
        let numbers = self.buses.iter().map(|bus| bus.config.site.bus).collect();
        let has_other_buses = std::mem::replace(&mut self.bus_numbers, numbers) != self.bus_numbers;
        self.find_blocks();
        (self.schedule, self.saving) = (Schedule::new(self.buses.len()), (0..self.buses.len()).collect());
        (self.review_due, self.has_boots_pending) = (now.instant, true);
        self.follow_renumbered_devices();
        self.share_out_devices(&former_sites, now.instant, out);
        self.share_out_orders(now.instant, out);
        if has_other_buses {
            self.adopt_strays(now.instant, out);
        }
    }

    /// Divides the buses into their shards.
    fn regroup(
        &mut self,
        groups: &[Group],
        adjacent: &BTreeMap<BusId, HostId>,
        former_components: &BTreeMap<(HostId, BusId), usize>,
        out: &mut Vec<Output>,
    ) {
        let mut former = std::mem::take(&mut self.shards);
        for home in BTreeSet::from_iter(self.buses.iter().map(|bus| bus.config.home)) {
            let places: Vec<_> =
                (0..self.buses.len()).filter(|&place| self.buses[place].config.home == home).collect();
            places.iter().for_each(|&place| self.buses[place].shard = self.shards.len());
            let group = groups.iter().find(|group| group.home == home);
            let mut kept = former.extract_if(.., |shard| shard.home == home).next();
            let is_supervised = |bus: &BusId| {
                self.buses.iter().any(|own| own.config.site.bus == *bus && own.supervising.is_some())
            };
            kept.iter_mut().for_each(|shard| shard.marked_over.retain(is_supervised));
            kept.iter_mut().for_each(|shard| shard.unread.retain(is_supervised));
            let has_standbys = group.is_some_and(Group::has_standbys);
            let origin = |bus| former_components.get(&(home, bus)).copied().filter(|_| !has_standbys);
            let components = self.divide(&places, adjacent, origin);
            self.shards.push(kept.unwrap_or_else(|| Shard::new(home)).regrouped(group, places, components));
        }
        for shard in former {
            out.extend(shard.epoch().map(|_| Output::Stopped(shard.home)));
            out.push(Output::LeftDevices(shard.home));
        }
    }
}

impl Bus {
    fn reconfigured(
        mut self,
        config: BusConfig,
        has_same_settings: bool,
        is_held_over: bool,
        devices: &DeviceRecords,
    ) -> Self {
        let has_new_neighbour =
            config.site.neighbours.iter().any(|other| !self.config.site.neighbours.contains(other));
        self.must_let_lapse |= has_new_neighbour
            && config.revision > self.config.revision
            && self.running.as_ref().is_some_and(|running| running.controller.is_applying());
        let is_gained = |id: &DeviceId| self.config.site.equipment().all(|own| own != *id);
        self.must_let_lapse |= config.revision > self.config.revision
            && self.running.is_some()
            && config.moved_in.keys().any(is_gained);
        let has_new_device = config.serials.iter().any(|(id, named)| {
            let known =
                [self.config.serials.get(id), devices.get(id).and_then(|record| record.serial.as_ref())];
            !known.contains(&Some(named))
        });
        let is_same = has_same_settings && config.site == self.config.site && config.home == self.config.home;
        // No other supervisor could start without the lease.
        let must_hold_over = is_held_over && !has_new_neighbour && config.has_devices_of(&self.config);
        if has_new_device || !(must_hold_over || (is_same && self.follow_revision(&config))) {
            self.has_new_site |= config.revision > self.config.revision && self.running.is_some();
            let was_sole_holder =
                self.supervising.as_ref().is_some_and(|own| own.supervisor.has_shut_formers_out());
            self.stop();
            self.was_sole_holder = was_sole_holder;
        }
        if let Some(running) = &mut self.running {
            config.keys.iter().enumerate().for_each(|(port, &keys)| running.controller.set_keys(port, keys));
        }
        self.config = config;
        self
    }

    /// A change and its undoing raise only the revision. The controller must have that, or its next commit would seem to be
    /// from before them. Returns whether it does. A device that has been moved away and back may have another host's setpoint.
    fn follow_revision(&mut self, config: &BusConfig) -> bool {
        let running = self.running.as_mut().filter(|_| config.moved_in == self.config.moved_in);
        config.revision <= self.config.revision
            || running.is_some_and(|running| running.controller.raise_revision(config.revision))
    }
}
