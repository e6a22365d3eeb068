//! The keys of a whole fleet.
//!
//! A link keeps its key unless it is new or is now fed from its other end. So two buses that disagree about which of
//! them feeds the other cannot talk.

use crate::share::Share;
use feederwide_controller::{Key, LinkKeys};
use feederwide_grid::Case;
use feederwide_model::{BusId, HostId, Site};
use feederwide_node::Keyring;
use rand::Rng;
use rand::rngs::StdRng;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Each is held once, however many bundles have it.
pub(crate) struct FleetKeys<'a> {
    case: &'a Case,
    /// By the bus index of the child. Of old ones, those of the first host that has any.
    links: Vec<Option<LinkKeys>>,
    /// Likewise, what else the old shares have: the keys of another step of a rotation, wrong ones, or none.
    others: BTreeMap<usize, Vec<Option<LinkKeys>>>,
    /// By the lower number and the higher.
    hosts: HashMap<[HostId; 2], LinkKeys>,
}

/// Those in one old share.
pub(crate) struct Held {
    /// For each of its ends of a link that the case has.
    ends: Vec<(usize, Option<LinkKeys>)>,
    peers: BTreeMap<HostId, LinkKeys>,
}

impl<'a> FleetKeys<'a> {
    pub fn none(case: &'a Case) -> Self {
        Self { case, links: vec![None; case.sites().len()], others: BTreeMap::new(), hosts: HashMap::new() }
    }

    pub fn held_in(case: &Case, host: HostId, Share { part, keys, .. }: &Share) -> Held {
        let ends = part.sites.iter().flat_map(|site| {
            let own = keys.links.get(&site.bus);
            let key = move |other| own.and_then(|links| links.get(&other).copied());
            links_of(site).filter_map(move |(other, link)| Some((place_of(case, link)?, key(other))))
        });
        Held { ends: ends.collect(), peers: keys.hosts.get(&host).cloned().unwrap_or_default() }
    }

    pub fn note(&mut self, host: HostId, Held { ends, peers }: Held) {
        for (link, keys) in ends {
            self.links[link] = self.links[link].or(keys);
            if keys.is_none() || keys != self.links[link] {
                let others = self.others.entry(link).or_default();
                others.extend((!others.contains(&keys)).then_some(keys));
            }
        }
        for (other, keys) in peers {
            self.hosts.entry([host.min(other), host.max(other)]).or_insert(keys);
        }
    }

    /// Makes those that these `hosts` need and lack, in an order that a seed repeats. Each comes with the bus indices that it can
    /// run, and its peers. A link whose ends do not understand each other gets a new one.
    pub fn complete<'b>(
        &mut self,
        hosts: impl Iterator<Item = (HostId, &'b [usize], BTreeSet<HostId>)>,
        mut generator: StdRng,
    ) {
        for (link, mut all) in std::mem::take(&mut self.others) {
            all.push(self.links[link]);
            if !all.iter().all(|a| all.iter().all(|b| a.zip(*b).is_some_and(|(a, b)| a.accepts(&b)))) {
                self.links[link] = None;
            }
        }
        let mut fresh = || Key(generator.random()).into();
        for (host, buses, peers) in hosts {
            for (_, link) in buses.iter().flat_map(|&bus| links_of(&self.case.sites()[bus])) {
                self.links[place_of(self.case, link).expect("the case has it")]
                    .get_or_insert_with(&mut fresh);
            }
            for peer in peers {
                self.hosts.entry([host.min(peer), host.max(peer)]).or_insert_with(&mut fresh);
            }
        }
    }

    pub fn of_site(&self, site: &Site) -> BTreeMap<BusId, LinkKeys> {
        let keys = |link| place_of(self.case, link).and_then(|link| self.links[link]);
        links_of(site).map(|(other, link)| (other, keys(link).expect("the keys are complete"))).collect()
    }

    pub fn of_hosts(&self, a: HostId, b: HostId) -> LinkKeys {
        self.hosts[&[a.min(b), a.max(b)]]
    }
}

/// Leaves a host at its `own` step of a rotation. The keys do not show which of two steps is the later, and no node goes back.
pub(crate) fn keep_steps<Id: Ord>(fleets: &mut Keyring<Id>, own: &Keyring<Id>) {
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

/// The bus index of the `child`, if the `case` feeds it from this `parent`.
fn place_of(case: &Case, [parent, child]: [BusId; 2]) -> Option<usize> {
    let at = case.network().bus_index(child)?;
    (crate::past::parent_of(&case.sites()[at]) == Some(parent)).then_some(at)
}
