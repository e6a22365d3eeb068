//! Bringing a fleet's bundles into line with a case that has changed, touching as few of them as possible.
//!
//! Every bus stays on its host. `regroup` says what becomes of the groups, and `keys` of the keys.
//!
//! A first pass outlines the old bundles. After that each host's share is made, compared and dropped, and made again to be written.

use crate::failover::keep_a_shard_from_each;
use crate::outline::{Outline, Outlines, in_turn, last_by_bus, last_sites, survey};
use crate::register::{Departures, Placed};
use crate::regroup::{refill, vacate};
use crate::replan::{self, Grouping, NextGroups};
use crate::share::{Settled, Share};
use crate::untimed::{Leaving, unregistered};
use crate::{
    BROKER_CERTIFICATE_FILE, Division, FORECASTS_FILE, Host, Inquiry, Past, REGISTER_FILE, Register, backup,
    hosts, hosts_in,
};
use anyhow::{Context, Result, ensure};
use feederwide_failover::{Group, Term};
use feederwide_grid::Case;
use feederwide_grid::transaction::Transaction;
use feederwide_model::{BusId, Device, DeviceId, HostId, Site};
use feederwide_node::{
    Bundle, CONFIG_FILE, DevicesConfig, HttpConfig, LinksConfig, NodeConfig, Part, Timers, files,
};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::iter::zip;
use std::path::{Path, PathBuf};

/// What a change means for one host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Its bundle changes. These of its buses, or of those that it stands by for, are new, gone or different.
    Changed(Vec<BusId>),
    /// It joins the fleet.
    New,
    /// It has no bus left. Its folder may hold the operator's own files, so that is kept, under this hidden name.
    Retired(String),
}

/// What a change is told besides its case.
#[derive(Default)]
pub struct Request<'a> {
    /// A new bus goes to the host that this names, which may be new, or else to its parent's.
    pub placed: BTreeMap<BusId, Host>,
    /// What becomes of the groups.
    pub grouping: Grouping,
    /// Hosts that get the zones that they have here.
    pub zoned: Vec<Host>,
    /// The fleet's register, if it has or is to get one.
    pub register: Option<&'a Register>,
    /// What the hosts are running.
    pub inquiry: Inquiry,
    /// The devices that it removes. They may have successors with their numbers.
    pub removed: BTreeSet<DeviceId>,
    /// Devices without a revert timer that hold no setpoint, by the operator's word.
    pub released: BTreeSet<DeviceId>,
}

/// All that must be written to bring the bundles in a folder into line with a case.
pub struct Update<'a> {
    division: Division<'a>,
    /// The folder of the bundles.
    dir: PathBuf,
    /// The bundle from which a new host takes the settings that all hosts share.
    like: PathBuf,
    effects: Vec<(String, Effect)>,
    settled: Settled<'a>,
    leaving: Leaving,
    created: BTreeMap<HostId, NodeConfig>,
    rewritten: Vec<HostId>,
    /// Each bus's neighbours in the bundles as they are.
    neighbours: BTreeMap<BusId, Vec<BusId>>,
    shrunk: BTreeSet<BusId>,
    to_hand_back: BTreeSet<DeviceId>,
    /// Only with a register.
    departures: Option<Departures>,
    old: Outlines<'a>,
}

impl<'a> Update<'a> {
    /// Writes nothing yet.
    pub fn plan(case: &'a Case, dir: &Path, request: &Request) -> Result<Self> {
        let Request { placed, grouping, zoned, register, inquiry, .. } = request;
        let mut listed = hosts_in(dir)?;
        replan::set_zones(&mut listed, zoned)?;
        let read = |number: HostId| Share::read(&dir.join(&listed[number.0 as usize].name));
        let (mut old, keys) = survey(case, &hosts::present(&listed), read)?;
        backup::catch_up(case, &mut listed, &mut old, request)?;
        replan::ensure_groups_are_newest(&listed, &old, inquiry)?;
        let mut division = Division::following(case, &listed, &old, placed, *grouping)?;
        division.replaced.clone_from(&request.removed);
        if division.next_groups != replan::next_groups_in(&old) {
            replan::ensure_installed(&listed, &old, inquiry)?;
        }
        match register {
            Some(register) => division = division.following_register(register, &old)?,
            None => ensure!(
                old.values().all(|share| !share.is_registered),
                "the fleet has a register, but {} is missing. `feederwide register` makes it again from the bundles",
                dir.join(REGISTER_FILE).display()
            ),
        }
        let settled = division.settle(&old, keys);
        let read = |number: HostId| Share::read(&dir.join(&listed[number.0 as usize].name));
        // A register that drops a device on one host makes it leave all the others too.
        let has_untimed =
            |number: &&HostId| old.get(number).is_some_and(|was| !was.untimed_devices.is_empty());
        let (hosts, mut dropped) =
            (Vec::from_iter(division.tables.keys().filter(has_untimed).copied()), Vec::new());
        let drops = |number| {
            read(number).map(|was| unregistered(&was, &division.share_of(&settled, number, Some(&was)).part))
        };
        in_turn(&hosts, drops, |_, devices| dropped.extend(devices))?;
        let leaving = Leaving::new(case, request, &old, dropped, settled.this);

        let compare = |number: HostId| {
            let was = old.contains_key(&number).then(|| read(number)).transpose()?;
            let is = (!division.hosts[number.0 as usize].is_retired())
                .then(|| division.share_after(&settled, &leaving, number, was.as_ref()));
            let effect = match (&was, &is) {
                (Some(was), Some(is)) => (old[&number].overtaken_by.is_some() || !was.is_same(is))
                    .then(|| Effect::Changed(differing_buses(&was.part, &is.part))),
                (None, Some(_)) => Some(Effect::New),
                (_, None) => None,
            };
            Ok((effect, [was, is].map(|share| register.and(share).map(|share| Placed::of(number, &share)))))
        };
        let (mut effects, mut new, mut rewritten) = (Vec::new(), Vec::new(), Vec::new());
        let mut placed = <[Placed; 2]>::default();
        in_turn(
            &Vec::from_iter((0..division.hosts.len() as u32).map(HostId)),
            compare,
            |number, (effect, own)| {
                zip(&mut placed, own).for_each(|(all, own)| all.join(own.unwrap_or_default()));
                if let Some(effect) = effect {
                    if effect == Effect::New { &mut new } else { &mut rewritten }.push(number);
                    effects.push((division.hosts[number.0 as usize].name.clone(), effect));
                }
            },
        )?;
        let departures = register
            .map(|_| Departures::read(dir)?.after(placed, &listed, settled.this, inquiry))
            .transpose()?;
        let like = listed.iter().find(|host| !host.is_retired()).context("the roster has no host")?;
        let like = dir.join(&like.name);
        let config = |number: HostId| {
            Ok((number, config_like(NodeConfig::read(&like)?, &division.hosts[number.0 as usize])))
        };
        let created = new.into_iter().map(config).collect::<Result<_>>()?;
        let retired =
            zip(&listed, &division.hosts).filter(|(old, new)| !old.is_retired() && new.is_retired());
        effects.extend(
            retired.map(|(old, _)| (old.name.clone(), Effect::Retired(retired_name(dir, &old.name)))),
        );
        let neighbours =
            last_sites(&old).into_iter().map(|(bus, was)| (bus, was.site().neighbours.clone())).collect();
        let shrunk = division.lost(&old).map(|(bus, _)| bus).collect();
        Ok(Self {
            division,
            dir: dir.to_owned(),
            like,
            effects,
            created,
            rewritten,
            neighbours,
            shrunk,
            to_hand_back: leaving.to_hand_back(),
            settled,
            leaving,
            departures,
            old,
        })
    }

    /// Whether a line between these buses is new to one that the bundles have.
    pub fn is_new_line(&self, [a, b]: [BusId; 2]) -> bool {
        let is_new = |own, other| self.neighbours.get(&own).is_some_and(|known| !known.contains(&other));
        is_new(a, b) || is_new(b, a)
    }

    /// Whether the bundles as they are give the bus no controller, as when it has no supply.
    pub fn is_new_bus(&self, bus: BusId) -> bool {
        !self.neighbours.contains_key(&bus)
    }

    /// Whether this takes a device from the bus.
    pub fn shrinks(&self, bus: BusId) -> bool {
        self.shrunk.contains(&bus)
    }

    /// The sites in the bundles as they are.
    pub(crate) fn former_sites(&self) -> impl Iterator<Item = &Site> {
        last_by_bus(self.old.values().flat_map(Outline::all_sites).map(|site| (site.bus, site))).into_values()
    }

    /// The serial numbers in the register that the bundles were last written from.
    pub fn former_serials(&self) -> crate::Serials {
        let tables = self.old.values().filter(|was| was.is_registered).flat_map(|was| &was.table);
        let mut serials = crate::Serials::new();
        serials.extend(tables.flat_map(crate::numbering::serials_in));
        serials
    }

    /// The devices that this takes out of the case.
    pub fn removed_devices(&self) -> Vec<&Device> {
        let case = self.division.case;
        let known = self.former_sites().flat_map(|site| &site.devices);
        let removed = known.filter(|device| {
            case.network().device_index(device.id).is_none()
                && !case.unsupplied_devices().contains_key(&device.id)
        });
        BTreeMap::from_iter(removed.map(|device| (device.id, device))).into_values().collect()
    }

    /// The same, each with the bus at which it was, be that switched out.
    pub fn removed_at_buses(&self) -> Vec<(BusId, &Device)> {
        let removed = BTreeSet::from_iter(self.removed_devices().iter().map(|device| device.id));
        let known = self.former_sites().flat_map(|site| site.devices.iter().map(|device| (site.bus, device)));
        known.filter(|(_, device)| removed.contains(&device.id)).collect()
    }

    /// The devices without a revert timer that this takes out, or takes to have one, and that nobody has said are released.
    pub fn devices_to_hand_back(&self) -> &BTreeSet<DeviceId> {
        &self.to_hand_back
    }

    /// The devices that this takes out, and in which a host may have left a fallback cap or curve.
    pub fn removed_with_fallbacks(&self) -> BTreeSet<DeviceId> {
        let tables = self.old.values().filter_map(|was| was.table.as_ref());
        let is_driven = |id| {
            tables
                .clone()
                .any(|it| matches!(it, DevicesConfig::Sunspec(table) if table.unit_of(id).is_some()))
        };
        let kept = self.removed_devices().into_iter().filter(|it| it.fallback_mw.is_some() || it.has_curve());
        kept.map(|device| device.id).filter(|&id| is_driven(id)).collect()
    }

    /// The longest timers so far and the register's, if they differ.
    pub fn new_timers(&self) -> Option<[Timers; 2]> {
        let DevicesConfig::Sunspec(table) = self.division.tables.values().next()? else { return None };
        let (was, is) = (self.division.past.longest_timers(), table.timers());
        (was != is && was != Timers::default()).then_some([was, is])
    }

    /// The hosts whose `[devices]` has been edited by hand since the register wrote it.
    pub fn edited(&self) -> impl Iterator<Item = &Host> {
        self.hosts_whose_share(|share| share.is_edited)
    }

    /// The hosts that run newer bundles than those in the folder.
    pub fn overtaken(&self) -> impl Iterator<Item = &Host> {
        self.hosts_whose_share(|share| share.overtaken_by.is_some())
    }

    /// The hosts in service whose former share passes this `test`.
    fn hosts_whose_share(&self, test: impl Fn(&Outline) -> bool) -> impl Iterator<Item = &Host> {
        let chosen = self.old.iter().filter(move |(_, share)| test(share));
        chosen.map(|(number, _)| &self.division.hosts[number.0 as usize]).filter(|host| !host.is_retired())
    }

    /// The hosts that have answered the `inquiry` with older bundles.
    pub fn lagging(&self, inquiry: &Inquiry) -> impl Iterator<Item = &Host> {
        self.old.iter().filter_map(|(number, share)| {
            let host = &self.division.hosts[number.0 as usize];
            (*inquiry.running.get(&host.address)? < share.newest_revision).then_some(host)
        })
    }

    /// The hosts that are affected, by name.
    pub fn effects(&self) -> impl Iterator<Item = (&str, &Effect)> {
        self.effects.iter().map(|(name, effect)| (name.as_str(), effect))
    }

    /// The fleet as it will be.
    pub fn division(&self) -> &Division<'a> {
        &self.division
    }

    /// Writes the affected bundles, and sets those of retired hosts aside.
    pub fn write(&self, transaction: &mut Transaction) -> Result<()> {
        let aside = transaction.aside(&self.dir)?;
        let share_of = |number, was: Option<&Share>| {
            self.division.share_after(&self.settled, &self.leaving, number, was)
        };
        for (&number, config) in &self.created {
            let token = &self.division.new_tokens[number.0 as usize];
            let bundle = share_of(number, None).into_bundle(&aside, config.clone(), token);
            bundle.write()?;
            if bundle.config.broker.is_some() {
                fs::copy(self.like.join(BROKER_CERTIFICATE_FILE), bundle.dir.join(BROKER_CERTIFICATE_FILE))?;
            }
        }
        self.departures.iter().try_for_each(|departures| departures.write(&aside))?;
        let is_new = |name: &str| self.created.values().any(|config| config.name == name);
        self.division
            .write_roster(&aside, |name| if is_new(name) { &aside } else { &self.dir }.join(name))?;
        self.rewritten.par_iter().try_for_each(|&number| {
            let name = &self.division.hosts[number.0 as usize].name;
            let share = share_of(number, Some(&Share::read(&self.dir.join(name))?));
            let dir = aside.join(name);
            fs::create_dir(&dir).with_context(|| format!("making {}", dir.display()))?;
            share.keys.write(&dir)?;
            share.part.write(&dir)?;
            Bundle::pin_deposit_key(&self.dir.join(name), &dir)?;
            if let Some(table) = &share.part.registered {
                let settings = files::read_text(&self.dir.join(name).join(CONFIG_FILE))?;
                files::write_text(&dir.join(CONFIG_FILE), &with_table(&settings, table)?, files::PUBLIC)?;
            }
            if self.dir.join(name).join(FORECASTS_FILE).exists() {
                self.division.write_forecasts(number.0 as usize, &dir)?;
            }
            anyhow::Ok(())
        })?;
        for (name, effect) in self.effects() {
            if let Effect::Retired(kept_as) = effect {
                transaction.rename(&self.dir, name, kept_as)?;
            }
        }
        Ok(())
    }
}

impl<'a> Division<'a> {
    /// The fleet that follows the one with the `listed` hosts and the `old` shares.
    pub(crate) fn following(
        case: &'a Case,
        listed: &[Host],
        old: &Outlines,
        placed: &BTreeMap<BusId, Host>,
        grouping: Grouping,
    ) -> Result<Self> {
        let mut past = Past::default();
        for share in old.values() {
            past.note_timers(
                share.all_sites().flat_map(|site| &site.devices).map(|device| device.id),
                share.timers,
            );
        }
        let division = Self::new(case, place_buses(case, listed, placed)?)?.after(past);
        let (groups, next_groups) = groups_after(&division, old, grouping)?;
        Ok(Self { next_groups, ..division }.with_groups(groups).keeping_identities(old))
    }

    /// The share that follows the one that `was`, with the devices that are `leaving`.
    fn share_after(&self, settled: &Settled, leaving: &Leaving, host: HostId, was: Option<&Share>) -> Share {
        let mut share = self.share_of(settled, host, was);
        was.into_iter().for_each(|was| leaving.note(self.case, &was.part, &mut share.part));
        share
    }
}

/// The text of a `node.toml` with another `[devices]`. All else in it is the operator's, and stays as it is.
fn with_table(settings: &str, table: &DevicesConfig) -> Result<String> {
    let mut rest: toml_edit::DocumentMut = settings.parse()?;
    rest.remove("devices");
    Ok(format!(
        "{}\n\n{}",
        rest.to_string().trim_end(),
        toml::to_string(&BTreeMap::from([("devices", table)]))?
    ))
}

/// One that is free. A host of this name may have been retired before.
fn retired_name(dir: &Path, host: &str) -> String {
    let mut names = (1_u64..).map(|count| format!(".retired-{count}-{host}"));
    names.find(|name| dir.join(name).symlink_metadata().is_err()).expect("a folder is finite")
}

/// The listed hosts in their places and then the new ones, each with its buses. One that has none left is retired.
fn place_buses(case: &Case, listed: &[Host], placed: &BTreeMap<BusId, Host>) -> Result<Vec<Host>> {
    let (mut hosts, mut host_of) = (listed.to_vec(), HashMap::new());
    for (index, host) in hosts.iter_mut().enumerate() {
        host_of.extend(host.buses.drain(..).map(|bus| (bus, index)));
    }
    for (&bus, host) in placed {
        let known = hosts.iter().position(|known| known.address == host.address || known.name == host.name);
        // Only a bare name stands for the host whose bundle has it.
        let is_meant =
            |known: usize| hosts[known].address == host.address || host.address.starts_with(&host.name);
        ensure!(
            known.is_none_or(is_meant),
            "{} would get the bundle of another host, {}",
            host.address,
            host.name
        );
        let index = known.unwrap_or(hosts.len());
        ensure!(*host_of.entry(bus).or_insert(index) == index, "bus {bus} cannot move to another host");
        hosts.extend(known.is_none().then(|| host.clone()));
    }
    for site in case.sites() {
        let parent = site.parent_port().map(|port| site.neighbours[port]);
        let host = host_of.get(&site.bus).or_else(|| host_of.get(&parent?)).copied();
        let host = host.with_context(|| format!("bus {} is a new source, and needs a host", site.bus))?;
        host_of.insert(site.bus, host);
        hosts[host].buses.push(site.bus);
    }
    for (&bus, &host) in case.unsupplied().iter().filter_map(|bus| host_of.get_key_value(bus)) {
        hosts[host].buses.push(bus);
    }
    Ok(hosts.into_iter().map(|host| if host.buses.is_empty() { Host::retired() } else { host }).collect())
}

/// The groups after a change, and those that they are on their way to.
fn groups_after(division: &Division, old: &Outlines, grouping: Grouping) -> Result<(Vec<Group>, NextGroups)> {
    let mut next = replan::next_groups_in(old);
    let is_replanned = !next.is_empty() || matches!(grouping, Grouping::Begin | Grouping::Finish);
    ensure!(
        !is_replanned || (grouping != Grouping::Refill && division.present().iter().eq(old.keys())),
        "no host can join or leave a group from --regroup until after --finish-regroup"
    );
    let mut groups = kept_groups(division, old, grouping == Grouping::Refill)?;
    ensure!(!is_replanned || !groups.is_empty(), "this fleet has no standbys, and so no groups");
    match grouping {
        Grouping::Begin if next.is_empty() => {
            let mut planned = division.planned_groups(Group::plan);
            keep_a_shard_from_each(&mut planned);
            next = replan::begin(&mut groups, planned);
        }
        Grouping::Finish => replan::finish(&mut groups, std::mem::take(&mut next)),
        _ => {}
    }
    Ok((groups, next))
}

/// One for each number, or none at all in a fleet without standbys.
fn kept_groups(division: &Division, old: &Outlines, are_retired_off: bool) -> Result<Vec<Group>> {
    let own = old.values().filter_map(|share| share.group.as_ref());
    let kept = BTreeMap::from_iter(own.filter(|group| group.has_standbys()).map(|group| (group.home, group)));
    if kept.is_empty() {
        return Ok(Vec::new());
    }
    let alone = |home| Group::new(HostId(home as u32), Vec::new(), Vec::new());
    let mut groups = Vec::from_iter((0..division.hosts.len()).map(alone));
    // A fleet of release 0.4.0 can be rolled back until its groups are changed.
    let is_short = kept.values().all(|group| group.term == Term::Short);
    let planned_groups = division.planned_groups(if is_short { Group::plan_sevens } else { Group::plan });
    let least = Group::LEAST_HOSTS;
    ensure!(planned_groups.len() >= least, "a fleet with standbys must keep at least {least} hosts");
    for planned in planned_groups {
        let mut group = kept.get(&planned.home).map_or_else(|| planned.clone(), |&kept| kept.clone());
        if are_retired_off {
            refill(&mut group, &planned);
        }
        vacate(&mut group, |host| division.hosts[host.0 as usize].is_retired());
        let home = group.home.0 as usize;
        ensure!(
            group.members().count() >= group.quorums().to_gain,
            "the group of {} would lose its majority. Retire fewer hosts at a time, and refill the groups in between",
            division.hosts[home].name
        );
        groups[home] = group;
    }
    keep_a_shard_from_each(&mut groups);
    Ok(groups)
}

fn differing_buses(old: &Part, new: &Part) -> Vec<BusId> {
    let [old, new] =
        [old, new].map(|part| BTreeMap::from_iter(part.sites.iter().map(|site| (site.bus, site))));
    let differing = old.keys().chain(new.keys()).filter(|bus| old.get(bus) != new.get(bus));
    BTreeSet::from_iter(differing).into_iter().copied().collect()
}

pub(crate) fn config_like(like: NodeConfig, host: &Host) -> NodeConfig {
    NodeConfig {
        name: host.name.clone(),
        links: LinksConfig { listen: host.links, ..like.links },
        http: HttpConfig { listen: host.http, tls: None },
        devices: DevicesConfig::Advisory {},
        ..like
    }
}
