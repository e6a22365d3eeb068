//! Capping the devices that nobody is known to drive: those of a shard that has no holder or is displaced, and of buses that are switched out.
//!
//! A cap needs no agreement. So while one is in force for such a bus, it has a supervisor whose only [right](Authority::Capping)
//! is to put that cap in force. It has no controller, and nothing that it learns is saved.

use crate::authority::Authority;
use crate::shard::{Guard, Shard};
use crate::{Asker, FormerSite, Host, Output, Tap};
use feederwide_model::{BusId, Epoch, HostId, Instant, Site};
use feederwide_supervisor::{Answer, DeviceStatus, Output as Supervised, Supervisor};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A holder is heard within this time of a start. And a standby that can take over soon does, and needs the devices' gateways.
const WAIT_FOR_HOLDER: Duration = Duration::from_secs(2);

/// How often it looks which buses need that, unless the orders change.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Cappings {
    pub former_sites: Vec<FormerSite>,
    by_bus: BTreeMap<BusId, Capping>,
    /// Since when each shard has had no holder that this host knows of.
    unheld: BTreeMap<HostId, Instant>,
    begun: u64,
    check_due: Instant,
}

struct Capping {
    site: Site,
    /// Its shard, unless it is switched out.
    home: Option<HostId>,
    supervisor: Supervisor,
    epoch: Epoch,
    due: Instant,
}

impl Cappings {
    /// Returns whether the answer was for one of its supervisors.
    pub fn on_answer(&mut self, asker: Asker, answer: Answer) -> bool {
        let Some(own) = self.by_bus.get_mut(&asker.bus).filter(|own| own.epoch == asker.epoch) else {
            return false;
        };
        own.supervisor.on_answer(asker.position, answer);
        own.due = Instant::default();
        true
    }

    pub fn statuses(&self, bus: BusId, now: Instant) -> Option<Vec<DeviceStatus>> {
        self.by_bus.get(&bus).map(|own| own.supervisor.statuses(now))
    }

    pub fn caps(&self, bus: BusId) -> bool {
        self.by_bus.contains_key(&bus)
    }

    /// Whether a shard has any.
    pub fn has(&self, home: HostId) -> bool {
        self.by_bus.values().any(|own| own.home == Some(home))
    }

    /// The orders have changed, or have been delivered again.
    pub fn note_orders(&mut self) {
        self.check_due = Instant::default();
        self.by_bus.values_mut().for_each(|own| own.due = Instant::default());
    }

    /// Ends those of a shard, or of all the buses that are switched out. They share a driver, which stops.
    pub fn end(&mut self, home: Option<HostId>, out: &mut Vec<Output>) {
        let before = self.by_bus.len();
        self.by_bus.retain(|_, own| own.home != home);
        if self.by_bus.len() < before {
            out.push(home.map_or(Output::LeftUnsupplied, Output::LeftDevices));
        }
        self.check_due = Instant::default();
    }

    /// Likewise those of all but the `kept` shards.
    pub fn end_all_but(&mut self, kept: &BTreeSet<Option<HostId>>, out: &mut Vec<Output>) {
        let homes = BTreeSet::from_iter(self.by_bus.values().map(|own| own.home));
        homes.difference(kept).for_each(|&home| self.end(home, out));
    }
}

impl<T: Tap> Host<T> {
    /// Begins, polls and ends them.
    pub(crate) fn review_cappings(&mut self, now: Instant, out: &mut Vec<Output>) {
        if self.orders.is_empty() {
            return;
        }
        if self.cappings.check_due <= now {
            self.review_order_time(now, out);
            self.note_unheld(now);
            self.release_former_for_orders();
            self.begin_and_end_cappings(now, out);
            self.cappings.check_due = now + CHECK_INTERVAL;
        }
        self.review_due = self.review_due.min(self.cappings.check_due);
        let mut all = std::mem::take(&mut self.cappings.by_bus);
        for own in all.values_mut() {
            if own.due <= now {
                self.poll_capping(own, now, out);
            }
            self.review_due = self.review_due.min(own.due);
        }
        self.cappings.by_bus = all;
    }

    /// Whether the shard with this `home` has been without a known holder for a while. Without standbys, it is displaced by a
    /// rival that may be dead, or only a clock that was ahead.
    pub(crate) fn is_unheld(&self, home: HostId, now: Instant) -> bool {
        self.cappings.unheld.get(&home).is_some_and(|&since| since + WAIT_FOR_HOLDER <= now)
            && self.shards.iter().any(|shard| shard.home == home && self.lacks_holder(shard, now))
    }

    fn lacks_holder(&self, shard: &Shard, now: Instant) -> bool {
        shard.is_displaced()
            || (shard.guard == Guard::Standbys && self.failover.holder(shard.home, now).is_none())
    }

    fn note_unheld(&mut self, now: Instant) {
        let unheld = self.shards.iter().filter(|shard| self.lacks_holder(shard, now)).map(|shard| shard.home);
        let since = |home| (home, self.cappings.unheld.get(&home).copied().unwrap_or(now));
        self.cappings.unheld = unheld.map(since).collect();
    }

    fn begin_and_end_cappings(&mut self, now: Instant, out: &mut Vec<Output>) {
        let Some(timing) = self.settings.devices else { return };
        let shards = self.shards.iter().filter(|shard| {
            shard.epoch().is_none() && !shard.is_holding_over() && self.is_unheld(shard.home, now)
        });
        let buses = shards.flat_map(|shard| &shard.places).map(|&place| &self.buses[place].config);
        let former =
            self.cappings.former_sites.iter().filter(|one| !self.partings.is_releasing(one.site.bus));
        let sites = buses.map(|bus| (Some(bus.home), &bus.site)).chain(former.map(|one| (None, &one.site)));
        let (mut needed, mut new) = (BTreeSet::new(), Vec::new());
        for (home, site) in sites.filter(|(_, site)| self.has_cap(site)) {
            needed.insert(home);
            new.extend((!self.cappings.by_bus.contains_key(&site.bus)).then(|| (home, site.clone())));
        }
        // The releases still need their driver.
        needed.extend(self.partings.has_releases().then_some(None));
        self.cappings.end_all_but(&needed, out);
        for (home, site) in new {
            self.cappings.begun += 1;
            let epoch = Epoch(Asker::OF_FIRST_CAPPING.0 + self.cappings.begun);
            let supervisor = Supervisor::new(&site.devices, &[], timing, now);
            self.cappings.by_bus.insert(site.bus, Capping { site, home, supervisor, epoch, due: now });
        }
    }

    /// Of a bus that is switched out. Only its holder can take a cap out again, so no other host puts one in beside that.
    fn is_left_to_another(&self, bus: BusId, now: Instant) -> bool {
        let former = self.cappings.former_sites.iter().find(|former| former.site.bus == bus);
        former.and_then(|former| former.home).is_some_and(|home| match self.failover.holder(home, now) {
            Some(holder) => holder != self.number,
            None => now < self.booted_at + WAIT_FOR_HOLDER,
        })
    }

    fn poll_capping(&self, own: &mut Capping, now: Instant, out: &mut Vec<Output>) {
        let authority = match own.home {
            Some(home) if !self.is_unheld(home, now) => Authority::None,
            None if self.is_left_to_another(own.site.bus, now) => Authority::None,
            home => Authority::Capping { rank: home.and_then(|home| self.failover.rank(home)) },
        };
        own.due = self.cappings.check_due;
        let Some(terms) = authority.terms() else { return };
        self.told_orders(own.site.equipment()).tell(&mut own.supervisor, now);
        let mut outputs = Vec::new();
        own.due = own.supervisor.poll(now, terms, &mut outputs).unwrap_or(Instant::NEVER);
        for output in outputs {
            if let Supervised::Request(position, request) = output {
                let asker = Asker { bus: own.site.bus, position, epoch: own.epoch };
                out.push(Output::Request { asker, device: own.site.devices[position].id, request });
            }
        }
    }
}
