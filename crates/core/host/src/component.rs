//! A connected component of a shard: the buses that have one lease. With standbys that is all of them.
//!
//! Without, a host's buses may be in several trees, and each must keep the promises on its own. So buses that are
//! connected within the host need only the hosts next to them, which they need for a session too.

use crate::bus::Bus;
use crate::schedule::Task;
use crate::shard::{Guard, YOUTH};
use crate::{Host, Output, Tap};
use feederwide_failover::lease::Joint;
use feederwide_failover::{Failover, Lease};
use feederwide_model::timings::SILENCE;
use feederwide_model::{BusId, Epoch, HostId, Instant, Port};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What buses that no other host has a say in grant themselves.
pub(crate) const OWN_LEASE: Lease =
    Lease { epoch: Epoch(0), expires: Instant::NEVER, confirmed_at: Instant::NEVER };

/// A controller sends a silent neighbour a hello every two seconds.
const ALL_COPIES_HEARD_WITHIN: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(crate) struct Component {
    /// Without standbys, the hosts of the buses next to it.
    pub adjacent: BTreeSet<HostId>,
    joint: Joint,
    /// The lease while it is held, and when it was gained. All former leases had ended by then.
    pub lease: Option<(Lease, Instant)>,
    /// When it was last found to have ended.
    pub lost_at: Option<Instant>,
    /// When it last met a neighbour that had restarted while it had no lease, and so may have forgotten a successor.
    met_restart_at: Option<Instant>,
    /// Whether a former copy could find out about this one, as far as it ever can. See [`Host::note_shown`].
    pub is_shown: bool,
}

impl Component {
    pub fn new(adjacent: BTreeSet<HostId>) -> Self {
        Self { adjacent, ..Self::default() }
    }

    /// The same buses, or some of them, with other hosts next to them. Those that stay keep the lease.
    pub fn beside(&self, adjacent: BTreeSet<HostId>) -> Self {
        let places = adjacent.iter().map(|host| self.adjacent.iter().position(|old| old == host));
        let joint = match adjacent == self.adjacent {
            true => self.joint.clone(),
            false if self.adjacent.is_disjoint(&adjacent) => return Self::new(adjacent),
            false => self.joint.rearranged(places),
        };
        Self { adjacent, joint, ..*self }
    }

    /// Its lease from the hosts next to it. If there are none, it asks the `others`.
    pub fn joint_lease(&mut self, others: &[HostId], failover: &Failover, now: Instant) -> Option<Lease> {
        let witnesses = self.adjacent.iter().chain(others.iter().filter(|_| self.adjacent.is_empty()));
        let leases = Vec::from_iter(witnesses.map(|&witness| failover.lease_from(witness, now)));
        if leases.is_empty() { Some(OWN_LEASE) } else { self.joint.follow(&leases) }
    }

    /// Takes the lease as it is now. Returns whether that is news.
    pub fn set_lease(&mut self, lease: Option<Lease>, now: Instant) -> bool {
        let kept = self.lease.filter(|(known, _)| Some(known.epoch) == lease.map(|lease| lease.epoch));
        let held = lease.map(|lease| (lease, kept.map_or(now, |(_, gained)| gained)));
        if self.lease.is_some() && held.is_none() {
            self.lost_at = Some(now);
        }
        std::mem::replace(&mut self.lease, held) != held
    }

    /// Notes that a neighbour has restarted. Returns whether that may have been while it had no lease: their link can come
    /// back later than the lease does.
    pub fn meet_restart(&mut self, now: Instant) -> bool {
        let is_after_gap =
            self.lost_at.is_some() && self.lease.is_none_or(|(_, gained)| now < gained + SILENCE);
        self.met_restart_at = is_after_gap.then_some(now).or(self.met_restart_at);
        is_after_gap
    }

    /// The lease may have ended unnoticed, during a pause.
    pub fn has_lease(&self, now: Instant) -> bool {
        self.lease.is_some_and(|(lease, _)| now < lease.expires)
    }

    /// The latest time at which no other copy of the host is known to have had the lease.
    pub fn confirmed_at(&self) -> Instant {
        self.lease.map(|(lease, _)| lease.confirmed_at).unwrap_or_default()
    }
}

impl<T: Tap> Host<T> {
    /// A component that has just lost its lease may have been replaced. It must learn that from its neighbours before it gains
    /// the lease again, or it would take the devices from the other copy and then leave them.
    pub(crate) fn inquire_if_lease_lost(&mut self, place: usize, now: Instant) {
        let Bus { shard, component, .. } = &self.buses[place];
        if self.shards[*shard].components[*component].lost_at == Some(now) {
            for port in Vec::from_iter(self.outward_ports(place)) {
                self.tell_controller(place, |controller| controller.inquire(port, now));
            }
        }
    }

    /// Whether the bus at `place` has a device with a successor's mark, and no neighbour of its component has answered since the
    /// lease was lost. A witness that has forgotten the successor can grant the lease before that. Marking the device would
    /// then wipe out the evidence for [giving way](Self::give_way_to_forgotten).
    pub(crate) fn may_be_succeeded(&self, place: usize) -> bool {
        let Bus { config, shard, component, .. } = &self.buses[place];
        let shard = &self.shards[*shard];
        let lost_at = shard.components[*component].lost_at;
        if lost_at.is_none()
            || shard.guard != Guard::Witnesses
            || !shard.marked_over.contains(&config.site.bus)
        {
            return false;
        }
        let own = shard.places.iter().filter(|&&own| self.buses[own].component == *component);
        let heard_at = own.flat_map(|&own| {
            self.outward_ports(own)
                .map(move |port| self.buses[own].running.as_ref()?.controller.heard_at(port))
        });
        heard_at.max().is_some_and(|latest| latest < lost_at)
    }

    /// Without standbys, a successor may die with all that it has said, and its neighbours forget it. A former copy would then
    /// speak for it. So a component neither votes nor takes a decision until it has marked a device, or has failed at them all.
    pub(crate) fn note_shown(&mut self, place: usize, now: Instant) {
        let bus = &self.buses[place];
        let shard = &mut self.shards[bus.shard];
        let component = &mut shard.components[bus.component];
        if component.is_shown {
            return;
        }
        let mut own =
            shard.places.iter().map(|&own| &self.buses[own]).filter(|own| own.component == bus.component);
        let has_lease = component.has_lease(now);
        // One that has not caught up marks nothing, and may be in another tree.
        let has_tried = |own: &Bus| {
            let is_caught_up = own.running.as_ref().is_some_and(|running| running.is_caught_up);
            own.supervising
                .as_ref()
                .is_none_or(|own| has_lease && !(is_caught_up && own.supervisor.is_marking()))
        };
        component.is_shown = shard.guard != Guard::Witnesses
            || bus.supervising.as_ref().is_some_and(|own| has_lease && own.supervisor.has_marked())
            || own.all(has_tried);
        if component.is_shown && shard.guard == Guard::Witnesses {
            shard.places.iter().for_each(|&own| self.schedule.mark(Task::Controller(own)));
        }
    }

    /// How long the bus at `place` waits before it takes this `neighbour` from another incarnation, which has a lower epoch.
    ///
    /// Epochs come from wall clocks, so that one may be its successor, if it has been cut off since its start. So the rule for
    /// [outbidding](crate::shard::Shard::start_if_due) holds here too: once it is no longer young, it needs a witness's grant.
    /// A witness that has granted to another copy soon says so. One that only sends an outage notice says nothing at all.
    ///
    /// A bus that has lost its disk waits too. It no longer knows which copy of the neighbour is the newest, and hears them all out.
    pub(crate) fn deference(&self, place: usize, neighbour: BusId, now: Instant) -> Duration {
        let bus = &self.buses[place];
        let shard = &self.shards[bus.shard];
        let grants = |&witness: &HostId| self.failover.lease_from(witness, now).is_some();
        let has_right = shard.guard != Guard::Witnesses
            || bus.running.as_ref().is_none_or(|running| running.is_caught_up)
            || bus.since.is_none_or(|since| now < since + YOUTH)
            || self.is_in_shard(neighbour, bus.shard)
            || shard.components[bus.component].adjacent.iter().any(grants);
        let has_forgotten = shard.guard == Guard::Witnesses
            && !self.is_in_shard(neighbour, bus.shard)
            && !bus.followed.0.contains_key(&neighbour);
        match (has_right, self.has_seen_second_copy) {
            (true, _) if has_forgotten => ALL_COPIES_HEARD_WITHIN,
            (true, _) => Duration::ZERO,
            (false, false) => YOUTH,
            (false, true) => Duration::MAX,
        }
    }

    /// Those of the bus at `place` that lead out of its shard.
    fn outward_ports(&self, place: usize) -> impl Iterator<Item = Port> {
        let Bus { config, shard, .. } = &self.buses[place];
        let ports = config.site.neighbours.iter().enumerate();
        ports.filter(|&(_, &other)| !self.is_in_shard(other, *shard)).map(|(port, _)| port)
    }

    /// A shard learns of a successor from its neighbours, unless they have restarted and forgotten it. Then a device with the
    /// successor's mark is all the evidence that its controllers have missed sessions, and must not speak as survivors.
    ///
    /// That is no word of a second copy, which the host would reckon with for good. A moved device can have such a mark too.
    pub(crate) fn give_way_to_forgotten(&mut self, index: usize, now: Instant, out: &mut Vec<Output>) {
        let shard = &self.shards[index];
        let mut marked = shard.marked_over.iter().filter_map(|&bus| self.place_of(bus));
        let place = marked.find(|&place| {
            shard.components[self.buses[place].component].met_restart_at.is_some_and(|at| now < at + SILENCE)
        });
        if let Some((place, epoch)) = place.zip(shard.epoch()) {
            self.shards[index].components.iter_mut().for_each(|component| component.met_restart_at = None);
            self.displace(place, epoch, true, now, out);
        }
    }

    /// Divides the buses at `places` into components, and returns the hosts next to each, with the former component that it comes from.
    /// `homes` has the hosts of other buses, and `origins` the former components of these.
    ///
    /// Sets that a reload joins stay apart, since no one host has vouched for all of them. So each keeps its own lease.
    pub(crate) fn divide(
        &mut self,
        places: &[usize],
        homes: &BTreeMap<BusId, HostId>,
        origins: impl Fn(BusId) -> Option<usize>,
    ) -> Vec<(BTreeSet<HostId>, Option<usize>)> {
        let mut left =
            BTreeMap::from_iter(places.iter().map(|&place| (self.buses[place].config.site.bus, place)));
        let mut components = Vec::new();
        while let Some((_, first)) = left.pop_first() {
            let (mut connected, mut adjacent, mut visited) = (vec![first], BTreeSet::new(), 0);
            while let Some(&place) = connected.get(visited) {
                let neighbours = &self.buses[place].config.site.neighbours;
                connected.extend(neighbours.iter().filter_map(|other| left.remove(other)));
                adjacent.extend(neighbours.iter().filter_map(|other| homes.get(other)));
                visited += 1;
            }
            let of_new_buses = connected.iter().find_map(|&place| origins(self.buses[place].config.site.bus));
            for place in connected {
                let own = (adjacent.clone(), origins(self.buses[place].config.site.bus).or(of_new_buses));
                let component = components.iter().position(|known| *known == own).unwrap_or(components.len());
                components.extend((component == components.len()).then_some(own));
                self.buses[place].component = component;
            }
        }
        components
    }
}
