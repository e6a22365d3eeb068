//! Each host's part of the network, and its keys. A new fleet is the case in which there are no bundles yet.
//!
//! A link keeps its key unless it is new or is now fed from its other end. So two buses that disagree about which of
//! them feeds the other cannot talk.

use crate::moves::Moves;
use crate::past::parent_of;
use crate::{Division, Past};
use anyhow::Result;
use feederwide_controller::{Key, LinkKeys};
use feederwide_model::{BusId, HostId, Site, UnixTime};
use feederwide_node::{
    Bundle, DevicesConfig, FormerLink, FormerSite, Keyring, Keys, NodeConfig, Part, Timers, implies_referrals,
};
use rand::Rng;
use rand::rngs::StdRng;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

/// What a change can alter in a bundle.
pub(crate) struct Share {
    pub part: Part,
    pub keys: Keys,
    /// Those that its host has driven devices with so far.
    pub timers: Timers,
    /// The `[devices]` in its `node.toml`, if that can be read.
    pub written: Option<DevicesConfig>,
    /// The revision of the bundle that its host runs, if that is newer. This share is then from a backup.
    pub overtaken_by: Option<u64>,
    /// Whether its node takes a bus that has no referral to have one of 1.
    pub implies_referrals: bool,
}

/// By the numbers of the hosts that are not retired.
pub(crate) type Shares = BTreeMap<HostId, Share>;

impl Share {
    pub fn read(dir: &Path) -> Result<Self> {
        let implies_referrals = implies_referrals(Bundle::check_version(dir)?);
        let (part, keys) = (Part::read(dir)?, Keys::read(dir)?);
        let timers = match &part.registered {
            Some(DevicesConfig::Sunspec(table)) => table.timers(),
            _ => Timers::read(dir)?,
        };
        Ok(Self {
            timers,
            implies_referrals,
            written: DevicesConfig::read(dir).ok(),
            ..Self::new(part, keys)
        })
    }

    pub fn new(part: Part, keys: Keys) -> Self {
        Self {
            part,
            keys,
            timers: Timers::default(),
            written: None,
            overtaken_by: None,
            implies_referrals: true,
        }
    }

    /// A new bundle, in the folder of its name in `dir`.
    pub fn into_bundle(self, dir: &Path, config: NodeConfig, token: &str) -> Bundle {
        let Self { part, keys, .. } = self;
        let config = NodeConfig { devices: part.registered.clone().unwrap_or(config.devices), ..config };
        Bundle { dir: dir.join(&config.name), config, part, keys, token: token.to_owned(), deposit_key: None }
    }

    /// With those that are switched out, and whose devices may still hold setpoints.
    pub fn sites(&self) -> impl Iterator<Item = &Site> {
        self.part.sites.iter().chain(self.part.former_sites.iter().map(|former| &former.site))
    }

    /// Its buses and those next to them, with any that have been switched out.
    fn known_buses(&self) -> BTreeSet<BusId> {
        let Part { sites, peers, unsupplied, .. } = &self.part;
        sites.iter().map(|site| &site.bus).chain(peers.keys()).chain(unsupplied).copied().collect()
    }

    /// Whether its host need not be given the `other`.
    pub fn is_same(&self, other: &Self) -> bool {
        let has_table = other.part.registered.is_none() || self.written == other.part.registered;
        // The order of a bundle's buses follows the tree, so it can change where nothing else does.
        let sorted = |mut part: Part| {
            part.revision = 0;
            part.sites.sort_by_key(|site| site.bus);
            part.failover.iter_mut().flat_map(|plan| plan.shards.values_mut()).for_each(|buses| buses.sort());
            part
        };
        has_table
            && self.overtaken_by.is_none()
            && self.keys == other.keys
            && sorted(self.part.clone()) == sorted(other.part.clone())
    }
}

impl Division<'_> {
    /// The shares that follow the `old` ones.
    pub(crate) fn shares(&self, old: &Shares) -> Shares {
        let this = self.next_revision(old);
        let mut generator = self.occasion.generator();
        let Moves { shrunk_at, moved_in, timers } = self.moves(old, this);
        let revisions =
            Vec::from_iter((0..self.groups.len()).map(|home| self.shard_revision(old, home, this)));
        let fleet =
            old.values().next().map_or_else(|| generator.random::<u32>().max(1), |share| share.part.fleet);
        let past = self.past.clone().with(old.values().map(|share| &share.part));
        let present = (0..self.hosts.len()).into_par_iter().filter(|&host| !self.hosts[host].is_retired());
        let (keepers, first_parents) = (self.keepers(), self.first_parents(&past));
        let parts: Vec<_> =
            present.map(|host| (HostId(host as u32), self.part_of(host, fleet, &shrunk_at))).collect();
        let site_revisions = site_revisions(old, &self.sites, this);
        let mut fleet_keys = FleetKeys::kept_from(old, generator);
        fleet_keys.complete(&parts);
        let names_loads = old.values().all(|share| share.part.loaded.is_some());
        let share = |(host, mut part): (HostId, Part)| {
            part.revision = if old.is_empty() { 0 } else { this };
            part.loaded = names_loads.then(|| self.loaded_among(&self.runnable_on[host.0 as usize]));
            let altered = |site: &Site| Some((site.bus, *site_revisions.get(&site.bus)?));
            part.revisions = part.sites.iter().filter_map(altered).collect();
            let is_kept = |bus: &BusId| keepers.get(bus) == Some(&host);
            let unsupplied = || {
                self.case
                    .unsupplied_devices()
                    .iter()
                    .filter(|(_, bus)| is_kept(bus))
                    .map(|(&device, _)| device)
            };
            let devices = part.sites.iter().flat_map(|site| &site.devices).map(|device| device.id);
            for device in devices.chain(unsupplied()) {
                part.moved_in.extend(moved_in.get_key_value(&device));
            }
            if let Some(legacy) = past.legacies.get(&self.hosts[host.0 as usize].name) {
                legacy.pass_to(&mut part, self.case);
            }
            // Their former hosts may be no part of this fleet.
            part.inherited_untimed.extend(unsupplied().filter(|id| past.untimed.contains(id)));
            let buses =
                part.sites.iter().map(|site| &site.bus).chain(keepers.keys().filter(|bus| is_kept(bus)));
            part.earlier_timers.extend(buses.filter_map(|bus| timers.get_key_value(bus)));
            part.shrunk_at.extend(shrunk_at.iter().filter(|(bus, _)| is_kept(bus)));
            let first_of = |bus: BusId| Some((bus, *first_parents.get(&bus)?));
            let refed = part
                .sites
                .iter()
                .filter_map(|site| first_of(site.bus).filter(|&(_, first)| parent_of(site) != Some(first)));
            let kept = keepers.keys().copied().filter(is_kept).filter_map(first_of);
            part.first_parents = refed.chain(kept).collect();
            let known = old.get(&host).map(Share::known_buses).unwrap_or_default();
            // A removed bus's devices must let go as well, however late its own host hears of the change.
            let was_unsupplied = |bus| old.get(&host).is_some_and(|old| old.part.unsupplied.contains(&bus));
            let is_unsupplied = |&bus: &BusId| {
                self.case.unsupplied().contains(&bus)
                    || (self.is_removed(bus) && (shrunk_at.contains_key(&bus) || was_unsupplied(bus)))
            };
            part.unsupplied = known.into_iter().filter(is_unsupplied).collect();
            let links = part.sites.iter().map(|site| (site.bus, fleet_keys.of_site(site))).collect();
            let mut keys = Keys { links, ..Keys::default() };
            if let Some(old) = old.get(&host) {
                if !old.implies_referrals {
                    // Its node would allow for any referral between 1 and the middle of the band.
                    for site in part.sites.iter().filter(|site| site.line.is_some() && !is_centred(site)) {
                        part.referrals.entry(site.bus).or_insert(1.0);
                    }
                }
                part.former_sites = self.former_sites(&old.part);
                part.former_links = self.former_links(&old.part, &part.unsupplied);
                // New groups take a shard's past from its former standbys.
                let can_run = |home: HostId| {
                    self.groups
                        .get(home.0 as usize)
                        .is_none_or(|it| !it.has_standbys() || it.rank_of(host).is_some())
                };
                part.former_sites.retain(|former| can_run(former.home));
                part.former_links.retain(|former| can_run(former.home));
                for FormerLink { parent, child, .. } in &part.former_links {
                    if let Some(&key) = old.keys.links.get(parent).and_then(|links| links.get(child)) {
                        keys.links.entry(*parent).or_default().insert(*child, key);
                    }
                }
            }
            if let Some(plan) = part.failover.as_mut() {
                if plan.has_standbys() {
                    let counted = plan.shards.keys().map(|&home| (home, revisions[home.0 as usize]));
                    plan.revisions = counted.filter(|&(_, revision)| revision > 0).collect();
                }
                let shared = plan.peers().into_iter().map(|peer| (peer, fleet_keys.of_hosts(host, peer)));
                keys.hosts.insert(host, shared.collect());
            }
            if let Some(old) = old.get(&host) {
                keep_steps(&mut keys.links, &old.keys.links);
                keep_steps(&mut keys.hosts, &old.keys.hosts);
            }
            (host, Share::new(part, keys))
        };
        parts.into_par_iter().map(share).collect()
    }

    /// Those of the `past`, and of new buses without supply. New buses in the place of a line leave its meter on the feed.
    fn first_parents(&self, past: &Past) -> BTreeMap<BusId, BusId> {
        let (mut all, known) = (self.case.unsupplied_parents().clone(), &past.first_parents);
        let parent = |bus: &BusId| parent_of(&self.case.sites()[self.case.network().bus_index(*bus)?]);
        for (&bus, &first) in known {
            let mut way = std::iter::successors(parent(&bus), parent);
            let is_spliced = parent(&bus) != Some(first)
                && way.find(|other| *other == first || known.contains_key(other)) == Some(first)
                && !self
                    .case
                    .switches()
                    .iter()
                    .any(|switch| switch.ends.contains(&bus) && switch.ends.contains(&first));
            all.insert(bus, parent(&bus).filter(|_| is_spliced).unwrap_or(first));
        }
        all
    }

    /// For each bus that is switched out, the host whose bundle keeps its past meanwhile: its own, or else the first.
    fn keepers(&self) -> BTreeMap<BusId, HostId> {
        let hosts = (0..).map(HostId).zip(&self.hosts).filter(|(_, host)| !host.is_retired());
        let first = hosts.clone().next().map(|(number, _)| number).unwrap_or_default();
        let named = hosts.flat_map(|(number, host)| host.buses.iter().map(move |&bus| (bus, number)));
        let unsupplied = self.case.unsupplied();
        let own = named.filter(|(bus, _)| unsupplied.contains(bus));
        unsupplied.iter().map(|&bus| (bus, first)).chain(own).collect()
    }

    fn part_of(&self, host: usize, fleet: u32, shrunk_at: &BTreeMap<BusId, UnixTime>) -> Part {
        let (sites, buses) = (&self.sites, &self.runnable_on[host]);
        let adjacent = buses.iter().flat_map(|&bus| self.case.network().links(bus)).map(|&(other, _)| other);
        let foreign = adjacent.filter(|&other| self.host_of[other] != host);
        let peers = foreign.map(|other| (sites[other].bus, self.hosts[self.host_of[other]].address.clone()));
        let own = buses.iter().map(|&bus| sites[bus].clone());
        let shrunk_at = buses.iter().filter_map(|&bus| shrunk_at.get_key_value(&sites[bus].bus));
        let shrunk_at = shrunk_at.map(|(&bus, &at)| (bus, at)).collect();
        let planning = self.planning.get_or_init(|| self.case.planning_rows());
        Part {
            fleet,
            revision: 0,
            differs_in: self.case.differs_in().map(str::to_owned),
            registered: self.tables.get(&HostId(host as u32)).cloned(),
            referrals: own
                .clone()
                .filter_map(|site| Some((site.bus, self.case.referral(site.bus)?)))
                .collect(),
            sites: own.collect(),
            revisions: BTreeMap::new(),
            first_parents: BTreeMap::new(),
            peers: peers.collect(),
            unsupplied: BTreeSet::new(),
            former_sites: Vec::new(),
            former_links: Vec::new(),
            failover: self.failover_plan(host),
            shrunk_at,
            moved_in: BTreeMap::new(),
            earlier_timers: BTreeMap::new(),
            batteries: self.batteries_at(buses),
            planning: (buses.iter())
                .filter_map(|&bus| Some((sites[bus].bus, planning.get(&bus)?.clone())))
                .collect(),
            loaded: None,
            handed_back_at: BTreeMap::new(),
            released: BTreeSet::new(),
            inherited_untimed: BTreeSet::new(),
        }
    }

    /// The sites of an `old` part that are now switched out, and still have devices. Those of a removed one may be in other hands.
    pub(crate) fn former_sites(&self, old: &Part) -> Vec<FormerSite> {
        let (shard_of, unsupplied) = (old.shard_of(), self.case.unsupplied());
        let former = |site: &Site| Some(FormerSite { site: site.clone(), home: *shard_of.get(&site.bus)? });
        let newly = old.sites.iter().filter(|site| unsupplied.contains(&site.bus)).filter_map(former);
        let mut sites = Vec::from_iter(old.former_sites.iter().cloned().chain(newly));
        sites.retain_mut(|FormerSite { site, .. }| {
            site.devices.retain(|device| self.case.unsupplied_devices().contains_key(&device.id));
            unsupplied.contains(&site.bus) && !site.devices.is_empty()
        });
        sites
    }

    /// The links from the shards of an `old` part to children in other shards that are now `unsupplied`.
    fn former_links(&self, old: &Part, unsupplied: &BTreeSet<BusId>) -> Vec<FormerLink> {
        let mut links = old.former_links.clone();
        if let Some(plan) = &old.failover {
            let shard_of = plan.shard_of();
            for site in &old.sites {
                let Some(&home) = shard_of.get(&site.bus) else { continue };
                let children = site.child_ports().map(|port| site.neighbours[port]);
                for child in children.filter(|child| shard_of.get(child) != Some(&home)) {
                    let others =
                        plan.candidates.get(&child).into_iter().flatten().filter(|&&host| host != plan.host);
                    let hosts = others.map(|&host| (host, String::new())).collect();
                    links.push(FormerLink { parent: site.bus, home, child, hosts });
                }
            }
        }
        links.retain(|link| unsupplied.contains(&link.child));
        // The host of a removed bus may have retired with it, and still be on.
        let known = old.host_addresses();
        for FormerLink { child, hosts, .. } in &mut links {
            let address =
                |host: HostId| match self.hosts.get(host.0 as usize).filter(|entry| !entry.is_retired()) {
                    Some(entry) => Some((host, entry.address.clone())),
                    None => Some((host, known.get(&host).filter(|_| self.is_removed(*child))?.to_string())),
                };
            *hosts = hosts.keys().copied().filter_map(address).collect();
        }
        links
    }

    pub(crate) fn is_removed(&self, bus: BusId) -> bool {
        self.case.network().bus_index(bus).is_none() && !self.case.unsupplied().contains(&bus)
    }

    /// The revision that the home of a shard has for it now, or `this` one if any of the shard's buses differs.
    fn shard_revision(&self, old: &Shares, home: usize, this: u64) -> u64 {
        let Some(Share { part, overtaken_by, .. }) = old.get(&HostId(home as u32)) else { return 0 };
        let revision = part.failover.as_ref().and_then(|plan| plan.revisions.get(&plan.host).copied());
        let (before, now) = (part.home_buses().len(), &self.buses_of[home]);
        let known = BTreeMap::from_iter(part.sites.iter().map(|site| (site.bus, site)));
        let is_known = |site: &Site| known.get(&site.bus) == Some(&site);
        let is_same = before == now.len() && now.iter().all(|&bus| is_known(&self.sites[bus]));
        if is_same && overtaken_by.is_none() { revision.unwrap_or(0) } else { this }
    }

    /// The time in Unix milliseconds, unless the `old` shares or their hosts have a later one. A mere count would repeat itself
    /// if they were from a backup.
    pub(crate) fn next_revision(&self, old: &Shares) -> u64 {
        let used =
            old.values().map(|share| share.overtaken_by.unwrap_or_else(|| share.part.newest_revision()));
        used.map(|last| last.saturating_add(1)).fold(self.occasion.unix_ms(), u64::max)
    }
}

fn is_centred(site: &Site) -> bool {
    site.jumps.is_none() && (site.v_min_pu + site.v_max_pu - 2.0).abs() < 1e-9
}

/// The last of these sites for each bus. With standbys, a fleet has four of each.
pub(crate) fn last_by_bus<'a>(sites: impl Iterator<Item = &'a Site>) -> BTreeMap<BusId, &'a Site> {
    let mut all = Vec::from_iter(sites.map(|site| (site.bus, site)));
    all.par_sort_by_key(|&(bus, _)| bus);
    all.chunk_by(|a, b| a.0 == b.0).filter_map(|copies| copies.last().copied()).collect()
}

/// The revision of each of the `sites` that has ever been altered. Those that are altered now get `this` one.
pub(crate) fn site_revisions(old: &Shares, sites: &[Site], this: u64) -> BTreeMap<BusId, u64> {
    let parts = || old.values().map(|share| &share.part);
    let before = last_by_bus(parts().flat_map(|part| &part.sites));
    let mut revisions: BTreeMap<_, _> = parts().flat_map(|part| part.revisions.clone()).collect();
    // Nothing tells what the changes since a backup did to these.
    let overtaken = old.values().filter(|share| share.overtaken_by.is_some());
    let unknown = BTreeSet::from_iter(overtaken.flat_map(|share| share.part.home_buses()));
    let is_altered = |site: &&Site| before.get(&site.bus) != Some(site) || unknown.contains(&site.bus);
    let altered = sites.par_iter().filter(|site| !old.is_empty() && is_altered(site));
    revisions.par_extend(altered.map(|site| (site.bus, this)));
    revisions
}

/// The keys of a whole fleet.
struct FleetKeys<'a> {
    generator: StdRng,
    /// Sorted by parent and child. A link whose ends do not understand each other has none.
    kept: Vec<([BusId; 2], &'a LinkKeys)>,
    made: HashMap<[BusId; 2], LinkKeys>,
    /// By the lower number and the higher.
    hosts: HashMap<[HostId; 2], LinkKeys>,
}

impl<'a> FleetKeys<'a> {
    fn kept_from(old: &'a Shares, generator: StdRng) -> Self {
        let ends_in = |(_, Share { part, keys, .. }): (_, &'a Share)| {
            part.sites.iter().flat_map(|site| {
                let own = keys.links.get(&site.bus);
                links_of(site).map(move |(other, link)| (link, own.and_then(|links| links.get(&other))))
            })
        };
        let mut ends: Vec<_> = old.par_iter().flat_map_iter(ends_in).collect();
        ends.par_sort_unstable_by_key(|&(link, _)| link);
        let agreed = ends.par_chunk_by(|a, b| a.0 == b.0).filter(|ends| {
            ends.iter().all(|a| ends.iter().all(|b| a.1.zip(b.1).is_some_and(|(a, b)| a.accepts(b))))
        });
        let kept = agreed.filter_map(|ends| Some((ends[0].0, ends[0].1?))).collect();
        let mut hosts = HashMap::new();
        for (&host, share) in old {
            for (&other, &key) in share.keys.hosts.get(&host).into_iter().flatten() {
                hosts.entry([host.min(other), host.max(other)]).or_insert(key);
            }
        }
        Self { generator, kept, made: HashMap::new(), hosts }
    }

    /// Makes those that these `parts` need and lack, in an order that a seed repeats.
    fn complete(&mut self, parts: &[(HostId, Part)]) {
        let lacking = |(_, part): &(HostId, Part)| {
            let links = part.sites.iter().flat_map(links_of).map(|(_, link)| link);
            Vec::from_iter(links.filter(|&link| self.of_link(link).is_none()))
        };
        let lacking: Vec<_> = parts.par_iter().map(lacking).collect();
        let mut fresh = || Key(self.generator.random()).into();
        for (&(host, ref part), links) in parts.iter().zip(lacking) {
            links.into_iter().for_each(|link| _ = self.made.entry(link).or_insert_with(&mut fresh));
            for peer in part.failover.iter().flat_map(|plan| plan.peers()) {
                self.hosts.entry([host.min(peer), host.max(peer)]).or_insert_with(&mut fresh);
            }
        }
    }

    fn of_link(&self, link: [BusId; 2]) -> Option<&LinkKeys> {
        let kept = self.kept.binary_search_by_key(&link, |&(link, _)| link).map(|at| self.kept[at].1);
        kept.ok().or_else(|| self.made.get(&link))
    }

    fn of_site(&self, site: &Site) -> BTreeMap<BusId, LinkKeys> {
        links_of(site)
            .map(|(other, link)| (other, *self.of_link(link).expect("the keys are complete")))
            .collect()
    }

    fn of_hosts(&self, a: HostId, b: HostId) -> LinkKeys {
        self.hosts[&[a.min(b), a.max(b)]]
    }
}

/// Leaves a host at its `own` step of a rotation. The keys do not show which of two steps is the later, and no node goes back.
fn keep_steps<Id: Ord>(fleets: &mut Keyring<Id>, own: &Keyring<Id>) {
    for (end, others) in fleets {
        for (other, keys) in others {
            let own = own.get(end).and_then(|others| others.get(other));
            *keys = *own.filter(|own| own.accepts(keys) && keys.accepts(own)).unwrap_or(keys);
        }
    }
}

/// Each neighbour of a site, with the parent and the child of their link.
fn links_of(site: &Site) -> impl Iterator<Item = (BusId, [BusId; 2])> {
    site.neighbours.iter().enumerate().map(|(port, &other)| {
        (other, if site.parent_port() == Some(port) { [other, site.bus] } else { [site.bus, other] })
    })
}
