//! One incarnation of the controllers of one shard, with their devices.
//!
//! A *shard* is the set of buses provisioned on one host. A node without standbys has one, its own, and always runs
//! it. A node with standbys runs each of its few shards only while it holds that shard's lease.

use super::devices::{Devices, Notice};
use super::fence::{Fence, Lineage, connected_places};
use super::hosted::Hosted;
use crate::devices::Driver;
use crate::store::Saved;
use crate::{Bundle, BusStatus, NodeError, clock};
use feederwide_controller::Action;
use feederwide_failover::Lease;
use feederwide_failover::lease::Timing;
use feederwide_model::{BusId, Epoch, Instant, Site};
use feederwide_supervisor::Terms;
use std::collections::BTreeSet;

pub(super) struct Shard {
    pub hosted: Hosted,
    pub devices: Devices,
    guard: Guard,
}

/// What keeps two incarnations from acting at once.
enum Guard {
    /// Without standbys, the neighbours do.
    Neighbours(Fence),
    /// With standbys, the group's lease does.
    Group(Leased),
}

struct Leased {
    lease: Lease,
    /// All former leases had ended by this time.
    began: Instant,
    /// Buses that are connected within the shard share a lease on their devices. Each such component is given by its
    /// places, and those of its controllers that have not caught up. A shard can hold parts of several trees.
    components: Vec<(Vec<usize>, BTreeSet<usize>)>,
    /// A higher epoch that some neighbour follows.
    rival: Option<Epoch>,
}

impl Shard {
    /// Starts all the buses of a node that has no standbys.
    pub fn alone(
        bundle: &Bundle,
        saved: &mut Saved,
        lineage: Lineage,
        driver: Option<&dyn Driver>,
    ) -> Result<Self, NodeError> {
        let (fence, mut devices) = Fence::start(lineage, &bundle.part.sites, driver);
        let mut hosted = Hosted::boot(bundle, &bundle.part.sites, saved, lineage.epoch)?;
        fence.publish_all(&mut hosted, &mut devices);
        Ok(Self::new(hosted, devices, Guard::Neighbours(fence)))
    }

    /// Starts the buses at `sites`, under a lease that has just been gained.
    pub fn leased(
        bundle: &Bundle,
        sites: &[Site],
        saved: &mut Saved,
        lease: Lease,
        driver: Option<&dyn Driver>,
    ) -> Result<Self, NodeError> {
        let components = connected_places(sites)
            .into_iter()
            .map(|places| (places.clone(), BTreeSet::from_iter(places)))
            .collect();
        let leased = Leased { lease, began: clock::now(), components, rival: None };
        let devices = Devices::start(driver, sites, leased.terms(false));
        Ok(Self::new(Hosted::boot(bundle, sites, saved, lease.epoch)?, devices, Guard::Group(leased)))
    }

    fn new(hosted: Hosted, devices: Devices, guard: Guard) -> Self {
        let mut shard = Self { hosted, devices, guard };
        shard.take_notices();
        shard
    }

    pub fn epoch(&self) -> Epoch {
        match &self.guard {
            Guard::Neighbours(fence) => fence.epoch(),
            Guard::Group(leased) => leased.lease.epoch,
        }
    }

    /// Its fence, if the node has no standbys.
    pub fn fence(&self) -> Option<&Fence> {
        match &self.guard {
            Guard::Neighbours(fence) => Some(fence),
            Guard::Group(_) => None,
        }
    }

    /// With standbys, a higher epoch that a neighbour follows. This incarnation can then never catch up.
    pub fn rival(&self) -> Option<Epoch> {
        match &self.guard {
            Guard::Neighbours(_) => None,
            Guard::Group(leased) => leased.rival,
        }
    }

    /// Takes the lease as it has been renewed.
    pub fn renew(&mut self, lease: Lease) {
        if let Guard::Group(leased) = &mut self.guard
            && std::mem::replace(&mut leased.lease, lease) != lease
        {
            leased.publish(&mut self.devices);
        }
    }

    /// Marks dirty the controllers whose timers have run out.
    pub fn wake(&mut self, now: Instant) {
        self.devices.poll(now);
        self.take_notices();
        self.hosted.wake(now);
        if let Guard::Neighbours(fence) = &mut self.guard {
            fence.probe_if_due(now, &mut self.hosted);
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        [self.hosted.next_timer(), self.devices.next_timer(), self.fence().and_then(Fence::next_timer)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Polls the next dirty controller, unless the lease has ended meanwhile, as it may have during a pause.
    pub fn poll_next(&mut self, actions: &mut Vec<Action>) -> Option<usize> {
        let now = clock::now();
        if self.may_act(now) { self.hosted.poll_next(now, actions) } else { None }
    }

    fn may_act(&self, now: Instant) -> bool {
        !matches!(&self.guard, Guard::Group(leased) if now >= leased.lease.expires)
    }

    /// Takes note of the controller at `place`, which has just been polled.
    pub fn review(&mut self, place: usize) {
        match &mut self.guard {
            Guard::Neighbours(fence) => fence.review(place, &mut self.hosted, &mut self.devices),
            Guard::Group(leased) => {
                let controller = self.hosted.controller(place);
                leased.rival = leased.rival.max(controller.rival().map(|rival| rival.epoch));
                if controller.is_caught_up()
                    && leased.components.iter_mut().any(|(_, joining)| joining.remove(&place))
                {
                    leased.publish(&mut self.devices);
                }
            }
        }
    }

    fn take_notices(&mut self) {
        for (place, notice) in std::mem::take(&mut self.devices.notices) {
            let (controller, now) = (self.hosted.mark_dirty(place), clock::now());
            match (notice, &self.guard) {
                (Notice::Confirmed(ticket), _) => controller.on_devices_confirmed(now, ticket),
                (Notice::Condition(device, condition), _) => {
                    controller.on_device_condition(now, device, condition)
                }
                (Notice::LeaseWanted, Guard::Neighbours(fence)) => fence.probe_for(place, &mut self.hosted),
                // A group's lease is renewed all the time anyway.
                (Notice::LeaseWanted, Guard::Group(_)) => {}
            }
        }
    }

    /// Whether it could confirm a release without waiting for a former incarnation's writes.
    pub fn is_ready(&self, driver: Option<&dyn Driver>, now: Instant) -> bool {
        match &self.guard {
            Guard::Neighbours(fence) => fence.is_ready(now),
            Guard::Group(leased) => {
                driver.is_none_or(|driver| leased.began + driver.timing().write_delay <= now)
            }
        }
    }

    /// The status of one bus, if it is here, or of all.
    pub fn statuses(&self, only: Option<BusId>) -> Vec<BusStatus> {
        if self.may_act(clock::now()) { self.hosted.statuses(only, &self.devices) } else { Vec::new() }
    }
}

impl Leased {
    fn publish(&self, devices: &mut Devices) {
        for (places, joining) in &self.components {
            places.iter().for_each(|&place| devices.set_terms(place, self.terms(joining.is_empty())));
        }
    }

    /// Until a component's controllers have caught up, the driver may only keep up what their devices already hold.
    fn terms(&self, is_caught_up: bool) -> Terms {
        let expires = self.lease.expires;
        if !is_caught_up {
            return Terms { renew_until: expires, ..Terms::RENEW_ONLY };
        }
        Terms {
            change_until: expires,
            renew_until: expires,
            confirmed_at: Instant::from_micros(
                (expires - (Instant::default() + Timing::STANDARD.lease)).as_micros() as u64,
            ),
            former_until: Some(self.began),
            ..Terms::RENEW_ONLY
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Part;
    use feederwide_controller::{Key, LinkKeys};
    use std::time::Duration;

    /// Bus 1 is a whole tree. Bus 2 is the source of another, and its neighbour never answers.
    #[tokio::test]
    async fn a_bus_that_cannot_catch_up_does_not_hold_up_the_devices_of_another_tree() {
        let site = |bus, neighbours| Site {
            bus: BusId(bus),
            line: None,
            wiring: None,
            neighbours,
            v_min_pu: 1.0,
            v_max_pu: 1.0,
            devices: Vec::new(),
        };
        let sites = [site(1, vec![]), site(2, vec![BusId(3)])];
        let mut bundle = Bundle::for_test(Part::default());
        let keys = LinkKeys { current: Key([7; 32]), also_accepted: None };
        bundle.keys.0.insert(BusId(2), [(BusId(3), keys)].into());
        let lease = Lease { epoch: Epoch(1), expires: clock::now() + Duration::from_secs(1000) };
        let mut shard = Shard::leased(&bundle, &sites, &mut Saved::default(), lease, None).unwrap();
        while let Some(place) = shard.poll_next(&mut Vec::new()) {
            shard.review(place);
        }
        let Guard::Group(leased) = &shard.guard else { panic!("it has a lease") };
        assert_eq!(
            Vec::from_iter(leased.components.iter().map(|(_, joining)| joining.is_empty())),
            [true, false]
        );
    }
}
