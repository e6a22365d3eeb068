//! What a change must know of all the old bundles at once. A whole share is only read while its own host is dealt with.
//!
//! With standbys several bundles have each site, and nearly all of them are as the case has them. So an outline refers to the
//! case's. See `journal/whole-utility.md`.

use crate::keys::FleetKeys;
use crate::share::{Share, former_sites};
use anyhow::Result;
use feederwide_failover::{Group, Seating};
use feederwide_grid::Case;
use feederwide_model::{BusId, DeviceId, HostId, Site, UnixTime};
use feederwide_node::{DevicesConfig, Timers};
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

/// One old share. A field without a comment is as in its [`Part`](feederwide_node::Part).
pub(crate) struct Outline<'a> {
    pub fleet: u32,
    pub newest_revision: u64,
    pub own_seating: Option<Seating>,
    pub home_buses: Vec<BusId>,
    pub own_buses: Vec<BusId>,
    pub sites: Vec<OldSite<'a>>,
    pub former_sites: Vec<Site>,
    pub revisions: BTreeMap<BusId, u64>,
    pub shrunk_at: BTreeMap<BusId, UnixTime>,
    pub moved_in: BTreeMap<DeviceId, u64>,
    pub earlier_timers: BTreeMap<BusId, Timers>,
    pub first_parents: BTreeMap<BusId, BusId>,
    pub untimed_devices: Vec<DeviceId>,
    /// Its devices at buses that the case has switched out.
    pub switched_out: Vec<DeviceId>,
    /// That of its own shard.
    pub group: Option<Group>,
    /// The one that this is on its way to.
    pub next_group: Option<Group>,
    /// That of its own shard.
    pub shard_revision: Option<u64>,
    /// Whether it says which of its buses have loads.
    pub names_loads: bool,
    /// Those that its host has driven devices with so far.
    pub timers: Timers,
    /// The `[devices]` that its host is meant to run, if that can be read.
    pub table: Option<DevicesConfig>,
    /// Whether that is from a register.
    pub is_registered: bool,
    /// Whether it is, and `node.toml` has another.
    pub is_edited: bool,
    /// The revision of the bundle that its host runs, if that is newer. The share is then from a backup.
    pub overtaken_by: Option<u64>,
}

/// By the numbers of the hosts that are not retired.
pub(crate) type Outlines<'a> = BTreeMap<HostId, Outline<'a>>;

/// A site of an old share.
pub(crate) struct OldSite<'a> {
    undated: Undated<'a>,
    /// Its [`Site::registered_at`], which no case has.
    pub date: Option<u64>,
}

enum Undated<'a> {
    AsInCase(&'a Site),
    Other(Arc<Site>),
}

impl<'a> OldSite<'a> {
    fn new(case: &'a Case, mut site: Site) -> Self {
        let date = site.registered_at.take();
        let same = case.network().bus_index(site.bus).map(|at| &case.sites()[at]).filter(|own| **own == site);
        Self { undated: same.map_or_else(|| Undated::Other(Arc::new(site)), Undated::AsInCase), date }
    }

    /// All of it but its date.
    pub fn site(&self) -> &Site {
        match &self.undated {
            Undated::AsInCase(site) => site,
            Undated::Other(site) => site,
        }
    }

    /// Whether it is the case's site for its bus, with this `date`.
    pub fn is_unaltered(&self, date: Option<u64>) -> bool {
        matches!(self.undated, Undated::AsInCase(_)) && self.date == date
    }

    /// A new import may alter every site, so equal ones are held once too.
    fn share_with(&mut self, others: &mut HashMap<BusId, Arc<Site>>) {
        if let Undated::Other(own) = &mut self.undated {
            let first = others.entry(own.bus).or_insert_with(|| own.clone());
            if first == own {
                own.clone_from(first);
            }
        }
    }
}

impl<'a> Outline<'a> {
    fn of(case: &'a Case, Share { part, timers, written, .. }: Share) -> Self {
        let plan = part.failover.as_ref();
        let switched_out = former_sites(case, &part).into_iter().flat_map(|former| former.site.devices);
        let mut sites = Vec::with_capacity(part.sites.len());
        Self {
            fleet: part.fleet,
            newest_revision: part.newest_revision(),
            own_seating: part.own_seating(),
            home_buses: part.home_buses(),
            own_buses: part.own_buses(),
            untimed_devices: part.untimed_devices().collect(),
            switched_out: switched_out.map(|device| device.id).collect(),
            group: plan.and_then(|plan| plan.groups.iter().find(|group| group.home == plan.host).cloned()),
            next_group: plan.and_then(|plan| plan.next_group.clone()),
            shard_revision: plan.and_then(|plan| plan.revisions.get(&plan.host).copied()),
            names_loads: part.loaded.is_some(),
            timers,
            is_registered: part.registered.is_some(),
            is_edited: part.registered.is_some() && written != part.registered,
            table: part.registered.as_ref().or(written.as_ref()).cloned(),
            overtaken_by: None,
            sites: {
                sites.extend(part.sites.into_iter().map(|site| OldSite::new(case, site)));
                sites
            },
            former_sites: part.former_sites.into_iter().map(|former| former.site).collect(),
            revisions: part.revisions,
            shrunk_at: part.shrunk_at,
            moved_in: part.moved_in,
            earlier_timers: part.earlier_timers,
            first_parents: part.first_parents,
        }
    }

    /// Its sites, with those that are switched out, and whose devices may still hold setpoints.
    pub fn all_sites(&self) -> impl Iterator<Item = &Site> {
        self.sites.iter().map(OldSite::site).chain(&self.former_sites)
    }
}

/// Reads the share of each of these `hosts`, and keeps its outline and the keys that the `case` can still use.
pub(crate) fn survey<'a>(
    case: &'a Case,
    hosts: &[HostId],
    read: impl Fn(HostId) -> Result<Share> + Sync,
) -> Result<(Outlines<'a>, FleetKeys<'a>)> {
    let (mut outlines, mut keys, mut others) = (Outlines::new(), FleetKeys::none(case), HashMap::new());
    let look =
        |host| read(host).map(|share| (FleetKeys::held_in(case, host, &share), Outline::of(case, share)));
    in_turn(hosts, look, |host, (held, mut outline)| {
        keys.note(host, held);
        outline.sites.iter_mut().for_each(|site| site.share_with(&mut others));
        outlines.insert(host, outline);
    })?;
    Ok((outlines, keys))
}

/// Makes something for each of the `hosts` on all cores, a few at a time, and has it taken in their order.
pub(crate) fn in_turn<T: Send>(
    hosts: &[HostId],
    make: impl Fn(HostId) -> Result<T> + Sync,
    mut take: impl FnMut(HostId, T),
) -> Result<()> {
    for few in hosts.chunks(8 * rayon::current_num_threads()) {
        let made: Vec<_> = few.par_iter().map(|&host| make(host)).collect();
        for (&host, made) in few.iter().zip(made) {
            take(host, made?);
        }
    }
    Ok(())
}

/// The last site that the `old` shares have for each bus with supply.
pub(crate) fn last_sites<'a>(old: &'a Outlines) -> BTreeMap<BusId, &'a OldSite<'a>> {
    last_by_bus(old.values().flat_map(|outline| &outline.sites).map(|was| (was.site().bus, was)))
}

/// Collecting them would first hold every copy.
pub(crate) fn last_by_bus<T>(copies: impl Iterator<Item = (BusId, T)>) -> BTreeMap<BusId, T> {
    let mut last = HashMap::new();
    copies.for_each(|(bus, copy)| _ = last.insert(bus, copy));
    last.into_iter().collect()
}
