//! One incarnation of the controllers of one shard, with their devices.
//!
//! A *shard* is the set of buses provisioned on one host. A node without standbys has one, its own, and always runs
//! it. A node with standbys runs each of its few shards only while it holds that shard's lease.

use super::fence::{Fence, Lineage};
use super::hosted::Hosted;
use crate::devices::{Devices, Driver, Notice, Terms};
use crate::store::Saved;
use crate::{Bundle, BusStatus, NodeError, clock};
use feederwide_controller::Action;
use feederwide_failover::Lease;
use feederwide_model::{BusId, Epoch, Instant, Site};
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
    /// The places of the controllers that have not caught up.
    joining: BTreeSet<usize>,
    /// A higher epoch that some neighbour follows.
    rival: Option<Epoch>,
}

impl Shard {
    /// Starts all the buses of a node that has no standbys.
    pub fn alone(
        bundle: &Bundle,
        saved: &mut Saved,
        lineage: Lineage,
        driver: &dyn Driver,
    ) -> Result<Self, NodeError> {
        let (fence, devices) = Fence::start(lineage, &bundle.part.sites, driver);
        let mut hosted = Hosted::boot(bundle, &bundle.part.sites, saved, lineage.epoch)?;
        fence.publish_all(&mut hosted, &devices);
        Ok(Self::new(hosted, devices, Guard::Neighbours(fence)))
    }

    /// Starts the buses at `sites`, under a lease that has just been gained.
    pub fn leased(
        bundle: &Bundle,
        sites: &[Site],
        saved: &mut Saved,
        lease: Lease,
        driver: &dyn Driver,
    ) -> Result<Self, NodeError> {
        let leased = Leased { lease, began: clock::now(), joining: (0..sites.len()).collect(), rival: None };
        let buses = sites.iter().map(|site| site.bus).collect();
        let devices = Devices::start(driver, sites, &[buses], leased.terms());
        Ok(Self::new(Hosted::boot(bundle, sites, saved, lease.epoch)?, devices, Guard::Group(leased)))
    }

    fn new(hosted: Hosted, devices: Devices, guard: Guard) -> Self {
        let mut shard = Self { hosted, devices, guard };
        shard.take_notice(shard.devices.conditions());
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
        if let Guard::Group(leased) = &mut self.guard {
            leased.lease = lease;
            self.devices.lease(self.hosted.hosted_bus(0).bus).set(leased.terms());
        }
    }

    /// Marks dirty the controllers whose timers have run out.
    pub fn wake(&mut self, now: Instant) {
        self.hosted.wake(now);
        if let Guard::Neighbours(fence) = &mut self.guard {
            fence.probe_if_due(now, &mut self.hosted);
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.hosted.next_timer().into_iter().chain(self.fence().and_then(Fence::next_timer)).min()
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
                if controller.is_caught_up() && leased.joining.remove(&place) {
                    let lease = leased.lease;
                    self.renew(lease);
                }
            }
        }
    }

    pub fn take_notice(&mut self, notice: Notice) {
        match (notice, &self.guard) {
            (Notice::Confirmed(commands), _) => {
                for command in commands {
                    let place = self.hosted.place_of(command.bus);
                    self.hosted.mark_dirty(place).on_devices_confirmed(clock::now(), command.ticket);
                }
            }
            (Notice::Conditions(conditions), _) => {
                conditions
                    .into_iter()
                    .for_each(|(device, condition)| self.hosted.set_condition(device, condition));
            }
            (Notice::LeaseWanted, Guard::Neighbours(fence)) => {
                fence.probe_wanted(&mut self.hosted, &self.devices)
            }
            // A group's lease is renewed all the time anyway.
            (Notice::LeaseWanted, Guard::Group(_)) => {}
        }
    }

    /// Whether it could confirm a release without waiting for a former incarnation's writes.
    pub fn is_ready(&self, driver: &dyn Driver, now: Instant) -> bool {
        match &self.guard {
            Guard::Neighbours(fence) => fence.is_ready(now),
            Guard::Group(leased) => leased.began + driver.write_delay().unwrap_or_default() <= now,
        }
    }

    /// The status of one bus, if it is here, or of all.
    pub fn statuses(&self, only: Option<BusId>) -> Vec<BusStatus> {
        if self.may_act(clock::now()) {
            self.hosted.statuses(only, self.devices.statuses())
        } else {
            Vec::new()
        }
    }
}

impl Leased {
    /// Until the controllers have caught up, the driver may only keep up what the devices already hold.
    fn terms(&self) -> Terms {
        let expires = self.lease.expires;
        if !self.joining.is_empty() {
            return Terms { renew_until: expires, ..Terms::RENEW_ONLY };
        }
        Terms {
            change_until: expires,
            renew_until: expires,
            confirmed_at: expires,
            former_until: Some(self.began),
        }
    }
}
