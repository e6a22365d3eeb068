//! Each host's part of the network, and its keys. A new fleet is the case in which there are no bundles yet.

use crate::Division;
use crate::keys::{FleetKeys, keep_steps};
use crate::moves::Moves;
use crate::outline::{Outlines, last_sites};
use crate::past::parent_of;
use anyhow::Result;
use feederwide_grid::Case;
use feederwide_model::{BusId, HostId, Site};
use feederwide_node::{
    Bundle, DevicesConfig, FormerLink, FormerSite, Keys, NodeConfig, Part, Timers, implies_referrals,
};
use rand::Rng;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// What a change can alter in a bundle.
pub(crate) struct Share {
    pub part: Part,
    pub keys: Keys,
    /// Those that its host has driven devices with so far.
    pub timers: Timers,
    /// The `[devices]` in its `node.toml`, if that can be read.
    pub written: Option<DevicesConfig>,
    /// Whether its node takes a bus that has no referral to have one of 1.
    pub implies_referrals: bool,
}

/// What has been settled for the whole fleet. Each host's share follows from this, and from its own old one.
pub(crate) struct Settled<'a> {
    /// The revision of this change.
    pub this: u64,
    is_new_fleet: bool,
    fleet: u32,
    moves: Moves,
    /// By home.
    shard_revisions: Vec<u64>,
    site_revisions: BTreeMap<BusId, u64>,
    keepers: BTreeMap<BusId, HostId>,
    first_parents: BTreeMap<BusId, BusId>,
    keys: FleetKeys<'a>,
    names_loads: bool,
    /// By tree, whether it gets the planning rows.
    is_planned: Vec<bool>,
}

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
        Self { part, keys, timers: Timers::default(), written: None, implies_referrals: true }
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

    /// Whether the `other` tells its host nothing new.
    pub fn is_same(&self, other: &Self) -> bool {
        let has_table = other.part.registered.is_none() || self.written == other.part.registered;
        // The order of a bundle's buses follows the tree, so it can change where nothing else does.
        let sorted = |mut part: Part| {
            part.revision = 0;
            part.sites.sort_by_key(|site| site.bus);
            part.failover.iter_mut().flat_map(|plan| plan.shards.values_mut()).for_each(|buses| buses.sort());
            part
        };
        has_table && self.keys == other.keys && sorted(self.part.clone()) == sorted(other.part.clone())
    }
}

impl Division<'_> {
    /// For the fleet that follows the one with the `old` shares and these `keys`.
    pub(crate) fn settle<'a>(&self, old: &Outlines, mut keys: FleetKeys<'a>) -> Settled<'a> {
        let this = self.next_revision(old);
        let mut generator = self.occasion.generator();
        let fleet = old.values().next().map_or_else(|| generator.random::<u32>().max(1), |was| was.fleet);
        let needs = |host: HostId| {
            let peers = self.failover_plan(host.0 as usize).map(|plan| plan.peers()).unwrap_or_default();
            (host, &self.runnable_on[host.0 as usize][..], peers)
        };
        keys.complete(self.present().into_par_iter().map(needs).collect::<Vec<_>>().into_iter(), generator);
        Settled {
            this,
            is_new_fleet: old.is_empty(),
            fleet,
            moves: self.moves(old, this),
            shard_revisions: (0..self.groups.len())
                .map(|home| self.shard_revision(old, home, this))
                .collect(),
            site_revisions: self.site_revisions(old, this),
            keepers: self.keepers(),
            first_parents: self.first_parents(&self.past.first_parents_with(old)),
            keys,
            names_loads: old.values().all(|was| was.names_loads),
            is_planned: self.case.planned_trees(),
        }
    }

    /// The share of a `host` that follows its `old` one.
    pub(crate) fn share_of(&self, settled: &Settled, host: HostId, old: Option<&Share>) -> Share {
        let Settled { moves, site_revisions, keepers, first_parents, keys: fleet_keys, names_loads, .. } =
            settled;
        let Moves { shrunk_at, moved_in, timers } = moves;
        let mut part = self.part_of(host.0 as usize, settled);
        part.loaded = names_loads.then(|| self.loaded_among(&self.runnable_on[host.0 as usize]));
        let altered = |site: &Site| Some((site.bus, *site_revisions.get(&site.bus)?));
        part.revisions = part.sites.iter().filter_map(altered).collect();
        let is_kept = |bus: &BusId| keepers.get(bus) == Some(&host);
        let unsupplied = || {
            self.case.unsupplied_devices().iter().filter(|(_, bus)| is_kept(bus)).map(|(&device, _)| device)
        };
        let devices = part.sites.iter().flat_map(|site| &site.devices).map(|device| device.id);
        for device in devices.chain(unsupplied()) {
            part.moved_in.extend(moved_in.get_key_value(&device));
        }
        if let Some(legacy) = self.past.legacies.get(&self.hosts[host.0 as usize].name) {
            legacy.pass_to(&mut part, self.case);
        }
        // Their former hosts may be no part of this fleet.
        part.inherited_untimed.extend(unsupplied().filter(|id| self.past.untimed.contains(id)));
        let buses = part.sites.iter().map(|site| &site.bus).chain(keepers.keys().filter(|bus| is_kept(bus)));
        part.earlier_timers.extend(buses.filter_map(|bus| timers.get_key_value(bus)));
        part.shrunk_at.extend(shrunk_at.iter().filter(|(bus, _)| is_kept(bus)));
        let first_of = |bus: BusId| Some((bus, *first_parents.get(&bus)?));
        let refed = part
            .sites
            .iter()
            .filter_map(|site| first_of(site.bus).filter(|&(_, first)| parent_of(site) != Some(first)));
        let kept = keepers.keys().copied().filter(is_kept).filter_map(first_of);
        part.first_parents = refed.chain(kept).collect();
        let known = old.map(Share::known_buses).unwrap_or_default();
        // A removed bus's devices must let go as well, however late its own host hears of the change.
        let was_unsupplied = |bus| old.is_some_and(|old| old.part.unsupplied.contains(&bus));
        let is_unsupplied = |&bus: &BusId| {
            self.case.unsupplied().contains(&bus)
                || (self.is_removed(bus) && (shrunk_at.contains_key(&bus) || was_unsupplied(bus)))
        };
        part.unsupplied = known.into_iter().filter(is_unsupplied).collect();
        let links = part.sites.iter().map(|site| (site.bus, fleet_keys.of_site(site))).collect();
        let mut keys = Keys { links, ..Keys::default() };
        if let Some(old) = old {
            if !old.implies_referrals {
                // Its node would allow for any referral between 1 and the middle of the band.
                for site in part.sites.iter().filter(|site| site.line.is_some() && !is_centred(site)) {
                    part.referrals.entry(site.bus).or_insert(1.0);
                }
            }
            part.former_sites = former_sites(self.case, &old.part);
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
                let counted =
                    plan.shards.keys().map(|&home| (home, settled.shard_revisions[home.0 as usize]));
                plan.revisions = counted.filter(|&(_, revision)| revision > 0).collect();
            }
            let shared = plan.peers().into_iter().map(|peer| (peer, fleet_keys.of_hosts(host, peer)));
            keys.hosts.insert(host, shared.collect());
        }
        if let Some(old) = old {
            keep_steps(&mut keys.links, &old.keys.links);
            keep_steps(&mut keys.hosts, &old.keys.hosts);
        }
        Share::new(part, keys)
    }

    /// Those that are `known`, and of new buses without supply. New buses in the place of a line leave its meter on the feed.
    fn first_parents(&self, known: &BTreeMap<BusId, BusId>) -> BTreeMap<BusId, BusId> {
        let mut all = self.case.unsupplied_parents().clone();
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

    fn part_of(&self, host: usize, settled: &Settled) -> Part {
        let (sites, buses) = (self.case.sites(), &self.runnable_on[host]);
        let adjacent = buses.iter().flat_map(|&bus| self.case.network().links(bus)).map(|&(other, _)| other);
        let foreign = adjacent.filter(|&other| self.host_of[other] != host);
        let peers = foreign.map(|other| (sites[other].bus, self.hosts[self.host_of[other]].address.clone()));
        let shrunk_at =
            buses.iter().filter_map(|&bus| settled.moves.shrunk_at.get_key_value(&sites[bus].bus));
        let shrunk_at = shrunk_at.map(|(&bus, &at)| (bus, at)).collect();
        let planned = buses.iter().filter(|&&bus| settled.is_planned[self.case.network().tree_of(bus)]);
        Part {
            fleet: settled.fleet,
            revision: if settled.is_new_fleet { 0 } else { settled.this },
            differs_in: self.case.differs_in().map(str::to_owned),
            registered: self.tables.get(&HostId(host as u32)).cloned(),
            referrals: (buses.iter())
                .filter_map(|&bus| Some((sites[bus].bus, self.case.referral(sites[bus].bus)?)))
                .collect(),
            sites: buses.iter().map(|&bus| self.site(bus)).collect(),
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
            planning: planned
                .filter_map(|&bus| Some((sites[bus].bus, self.case.planning_rows_at(bus)?)))
                .collect(),
            loaded: None,
            handed_back_at: BTreeMap::new(),
            released: BTreeSet::new(),
            inherited_untimed: BTreeSet::new(),
        }
    }

    /// The site of the bus with this index, as its hosts get it.
    pub(crate) fn site(&self, bus: usize) -> Site {
        Site { registered_at: self.date_of(bus), ..self.case.sites()[bus].clone() }
    }

    fn date_of(&self, bus: usize) -> Option<u64> {
        self.dates.get(bus).copied().flatten()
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
    fn shard_revision(&self, old: &Outlines, home: usize, this: u64) -> u64 {
        let Some(was) = old.get(&HostId(home as u32)) else { return 0 };
        let (known, now) =
            (BTreeMap::from_iter(was.sites.iter().map(|it| (it.site().bus, it))), &self.buses_of[home]);
        let is_known = |&bus: &usize| {
            known.get(&self.case.sites()[bus].bus).is_some_and(|was| was.is_unaltered(self.date_of(bus)))
        };
        let is_same = was.home_buses.len() == now.len() && now.iter().all(is_known);
        if is_same && was.overtaken_by.is_none() { was.shard_revision.unwrap_or(0) } else { this }
    }

    /// The revision of each site that has ever been altered. Those that are altered now get `this` one.
    pub(crate) fn site_revisions(&self, old: &Outlines, this: u64) -> BTreeMap<BusId, u64> {
        let (before, mut revisions) = (last_sites(old), BTreeMap::new());
        old.values().for_each(|was| revisions.extend(&was.revisions));
        // Nothing tells what the changes since a backup did to these.
        let overtaken = old.values().filter(|was| was.overtaken_by.is_some());
        let unknown = BTreeSet::from_iter(overtaken.flat_map(|was| &was.home_buses));
        let is_altered = |&(at, site): &(usize, &Site)| {
            !before.get(&site.bus).is_some_and(|was| was.is_unaltered(self.date_of(at)))
                || unknown.contains(&site.bus)
        };
        let altered = self.case.sites().iter().enumerate().filter(|it| !old.is_empty() && is_altered(it));
        revisions.extend(altered.map(|(_, site)| (site.bus, this)));
        revisions
    }

    /// The time in Unix milliseconds, unless the `old` shares or their hosts have a later one. A mere count would repeat itself
    /// if they were from a backup.
    pub(crate) fn next_revision(&self, old: &Outlines) -> u64 {
        let used = old.values().map(|was| was.overtaken_by.unwrap_or(was.newest_revision));
        used.map(|last| last.saturating_add(1)).fold(self.occasion.unix_ms(), u64::max)
    }
}

fn is_centred(site: &Site) -> bool {
    site.jumps.is_none() && (site.v_min_pu + site.v_max_pu - 2.0).abs() < 1e-9
}

/// The sites of an `old` part that are now switched out, and still have devices. Those of a removed one may be in other hands.
pub(crate) fn former_sites(case: &Case, old: &Part) -> Vec<FormerSite> {
    let (shard_of, unsupplied) = (old.shard_of(), case.unsupplied());
    let former = |site: &Site| Some(FormerSite { site: site.clone(), home: *shard_of.get(&site.bus)? });
    let newly = old.sites.iter().filter(|site| unsupplied.contains(&site.bus)).filter_map(former);
    let mut sites = Vec::from_iter(old.former_sites.iter().cloned().chain(newly));
    sites.retain_mut(|FormerSite { site, .. }| {
        site.devices.retain(|device| case.unsupplied_devices().contains_key(&device.id));
        unsupplied.contains(&site.bus) && !site.devices.is_empty()
    });
    sites
}
