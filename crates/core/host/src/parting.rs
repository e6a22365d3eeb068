//! What a host does when a reload switches buses out, which are its own or children of those.
//!
//! The rest of their tree commits without them, and the switch can close again at any time. So they must not keep their
//! setpoints. The host releases the devices of its own, with what is left of its lease, and says [`Farewell`] to the others.
//!
//! A farewell is an incarnation of the former parent, so it has that shard's epoch and is said only by the host that runs the shard.

use crate::shard::{YOUTH, clock_epoch};
use crate::{Asker, BusConfig, FormerLink, Host, Now, Output, Tap};
use feederwide_controller::{Address, Farewell, Identity, Order, Ticket, Transmission};
use feederwide_model::{BusId, DeviceId, Epoch, Instant, Train};
use feederwide_supervisor::{Answer, Output as Supervised, Supervisor, Terms};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A device that cannot be released in this time is left to its timer.
const LONGEST_RELEASE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Partings {
    /// They last until the child is supplied again, since its host may be out of reach for now.
    links: Vec<FormerLink>,
    /// Those that this host speaks on, with their epochs.
    pub farewells: BTreeMap<Address, (Epoch, Farewell)>,
    /// For a shard that has no buses left: above the epochs that it may have had.
    least_epoch: Epoch,
    /// Without standbys, until when it may outbid a rival, which may be a predecessor whose clock was ahead.
    young_until: Instant,
    releases: BTreeMap<BusId, Release>,
}

/// The supervisor of a bus that has been switched out.
struct Release {
    supervisor: Supervisor,
    epoch: Epoch,
    equipment: Vec<DeviceId>,
    /// As they were at the reload.
    terms: Terms,
    until: Instant,
}

impl Partings {
    pub fn new(now: Instant) -> Self {
        Self { young_until: now + YOUTH, ..Self::default() }
    }

    /// Returns whether the answer was for one of its supervisors.
    pub fn on_answer(&mut self, asker: Asker, answer: Answer) -> bool {
        let release = self.releases.get_mut(&asker.bus).filter(|release| release.epoch == asker.epoch);
        release.map(|release| release.supervisor.on_answer(asker.position, answer)).is_some()
    }

    /// Returns when to be polled again if no input comes first.
    pub fn poll(&mut self, now: Instant, out: &mut Vec<Output>) -> Instant {
        let mut wake = Instant::NEVER;
        for (&address, (_, farewell)) in &mut self.farewells {
            while let Some(Transmission { datagram, copies, gap, host }) = farewell.poll(now) {
                let train = Train { payload_bytes: datagram.len(), copies, gap };
                out.push(Output::ToBus { address, host, datagram, train });
            }
            wake = wake.min(farewell.wake());
        }
        if self.releases.values().all(|release| release.until <= now) {
            self.end_releases(out);
        }
        for (&bus, Release { supervisor, epoch, equipment, terms, until }) in &mut self.releases {
            let mut outputs = Vec::new();
            wake = wake.min(*until).min(supervisor.poll(now, *terms, &mut outputs).unwrap_or(Instant::NEVER));
            for output in outputs {
                if let Supervised::Request(position, request) = output {
                    let asker = Asker { bus, position, epoch: *epoch };
                    out.push(Output::Request { asker, device: equipment[position], request });
                }
            }
        }
        wake
    }

    fn end_releases(&mut self, out: &mut Vec<Output>) {
        out.extend((!std::mem::take(&mut self.releases).is_empty()).then_some(Output::LeftUnsupplied));
    }
}

impl<T: Tap> Host<T> {
    /// Just before a reload, after which these buses are `unsupplied`, and it has the buses that are `left`.
    pub(crate) fn part_from(
        &mut self,
        unsupplied: &BTreeSet<BusId>,
        links: Vec<FormerLink>,
        left: &[BusConfig],
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let partings = &mut self.partings;
        let epochs = self.shards.iter().filter_map(|shard| shard.epoch());
        let epochs =
            epochs.chain(std::mem::take(&mut partings.farewells).into_values().map(|(epoch, _)| epoch));
        partings.least_epoch =
            epochs.map(|epoch| Epoch(epoch.0.saturating_add(1))).fold(partings.least_epoch, Epoch::max);
        partings.links = links;
        partings.end_releases(out);
        // A device that has moved to one of those has its supervisor there.
        let has_moved = |device| left.iter().any(|bus| bus.site.equipment().any(|id| id == device));
        for place in 0..self.buses.len() {
            let bus = &self.buses[place];
            let site = &bus.config.site;
            if unsupplied.contains(&site.bus)
                && bus.running.is_some()
                && self.shards[bus.shard].may_act(now)
                && !site.equipment().any(has_moved)
            {
                self.release_for_good(place, now);
            }
        }
    }

    /// Starts and stops farewells with the shards that they speak for.
    pub(crate) fn review_farewells(&mut self, now: Now) {
        let partings = &mut self.partings;
        let rival = partings.farewells.values().filter_map(|(_, farewell)| farewell.rival()).max();
        let may_outbid =
            now.instant < partings.young_until && partings.links.iter().all(|link| !link.has_standbys);
        if let Some(rival) = rival.filter(|_| may_outbid) {
            partings.least_epoch = Epoch(rival.min(Epoch::highest_credible(now.wall)).0 + 1);
            partings.farewells.retain(|_, (epoch, _)| *epoch >= partings.least_epoch);
            partings.young_until = now.instant;
            // The child will accept no lower one from its parent, when that is back.
            self.shards.iter_mut().for_each(|shard| shard.raise_epoch_to(partings.least_epoch));
        }
        for &FormerLink { address, keys, home, has_standbys } in &partings.links {
            let present = partings.farewells.get(&address).map(|&(epoch, _)| epoch);
            let epoch = match self.shards.iter().find(|shard| shard.home == home || !has_standbys) {
                Some(shard) => shard.epoch().filter(|_| shard.may_act(now.instant)),
                None if has_standbys && self.failover.lease(home, now.instant).is_none() => None,
                None => present.or(Some(clock_epoch(now).max(partings.least_epoch))),
            };
            let Some(epoch) = epoch else {
                partings.farewells.remove(&address);
                continue;
            };
            if present != Some(epoch) {
                let host = if has_standbys { self.number } else { home };
                let identity = Identity { epoch, host, entropy: self.entropy.draw() };
                let farewell =
                    Farewell::new(address, keys, self.settings.link_rate_bit_s, identity, now.instant);
                partings.farewells.insert(address, (epoch, farewell));
            }
        }
    }

    fn release_for_good(&mut self, place: usize, now: Instant) {
        let terms = self.terms(place, now);
        let bus = &mut self.buses[place];
        let Some(own) = bus.supervising.take() else { return };
        let (mut supervisor, site) = (own.supervisor, &bus.config.site);
        supervisor.command(Ticket(0), &Order::Release, &[]);
        let (equipment, until) = (site.equipment().collect(), now + LONGEST_RELEASE);
        self.partings
            .releases
            .insert(site.bus, Release { supervisor, epoch: own.epoch, equipment, terms, until });
    }
}
