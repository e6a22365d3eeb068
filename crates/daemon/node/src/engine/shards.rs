//! The shards that a node can run, and the way from a bus or a link to its controller if that is running.

use super::shard::Shard;
use crate::Part;
use feederwide_controller::Controller;
use feederwide_model::{BusId, HostId, Site};
use std::collections::{BTreeSet, HashMap};
use std::task::Poll;

/// One shard that the node can run.
pub(super) struct Candidacy {
    /// The shard's name; without standbys it has no meaning.
    pub home: HostId,
    pub sites: Vec<Site>,
    /// The place of each among the bundle's sites.
    pub bundle_places: Vec<usize>,
    /// Whether each has a neighbour in another shard.
    pub is_border: Vec<bool>,
    pub running: Option<Shard>,
}

/// Where a bus's controller is when it runs.
#[derive(Clone, Copy, Debug)]
pub(super) struct Location {
    /// The index of its shard.
    pub shard: usize,
    /// Its place in that shard.
    pub place: usize,
}

pub(super) struct Shards {
    pub all: Vec<Candidacy>,
    /// By place among the bundle's sites.
    locations: Vec<Location>,
    bundle_places: HashMap<BusId, usize>,
}

impl Shards {
    /// None of them is running yet.
    pub fn new(part: &Part) -> Self {
        let bundle_places: HashMap<_, _> =
            part.sites.iter().enumerate().map(|(place, site)| (site.bus, place)).collect();
        let alone = || [(HostId::default(), part.home_buses())].into();
        let shards = part.failover.as_ref().map_or_else(alone, |plan| plan.shards.clone());
        let mut locations = vec![Location { shard: 0, place: 0 }; part.sites.len()];
        let candidacy = |(shard, (home, buses)): (usize, (HostId, Vec<BusId>))| {
            let places: Vec<usize> = buses.iter().map(|bus| bundle_places[bus]).collect();
            places.iter().enumerate().for_each(|(place, &at)| locations[at] = Location { shard, place });
            let (sites, own) =
                (Vec::from_iter(places.iter().map(|&at| part.sites[at].clone())), BTreeSet::from_iter(buses));
            let is_border =
                sites.iter().map(|site| site.neighbours.iter().any(|bus| !own.contains(bus))).collect();
            Candidacy { home, sites, bundle_places: places, is_border, running: None }
        };
        let all = shards.into_iter().enumerate().map(candidacy).collect();
        Self { all, locations, bundle_places }
    }

    pub fn locate(&self, bus: BusId) -> Option<Location> {
        self.bundle_places.get(&bus).map(|&place| self.locations[place])
    }

    /// The location of the site at this place in the bundle.
    pub fn locate_site(&self, bundle_place: usize) -> Location {
        self.locations[bundle_place]
    }

    /// Lends a controller for an input, if it is running. It will then be polled.
    pub fn controller(&mut self, at: Location) -> Option<&mut Controller> {
        self.all[at.shard].running.as_mut().map(|shard| shard.hosted.mark_dirty(at.place))
    }

    pub fn running(&self) -> impl Iterator<Item = &Shard> {
        self.all.iter().filter_map(|candidacy| candidacy.running.as_ref())
    }

    pub fn running_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.all.iter_mut().filter_map(|candidacy| candidacy.running.as_mut())
    }
}

/// Waits until the driver of any running shard has answered.
pub(super) async fn take_answers(shards: &mut [Candidacy]) {
    let running = shards.iter_mut().filter_map(|own| own.running.as_mut());
    let mut waits: Vec<_> = running.map(|shard| Box::pin(shard.devices.take_answers())).collect();
    std::future::poll_fn(|context| {
        waits.iter_mut().map(|wait| wait.as_mut().poll(context)).find(Poll::is_ready).unwrap_or(Poll::Pending)
    })
    .await
}
