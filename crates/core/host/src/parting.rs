//! What a host does when buses are switched out, which are its own or children of those.
//!
//! The rest of their tree commits without them, and the switch can close again at any time. So they must not keep their
//! setpoints. The host releases the devices of its own, with what is left of its lease, and sends an [`OutageNotice`] to the others.
//!
//! A host that has restarted or taken over has no lease left. So after any start or reload it also releases the devices of
//! its [`FormerSite`]s, once it has the lease. Without that, its bundle may be an old one, and the section back in use.
//!
//! A notice is an incarnation of the former parent, so it has that shard's epoch and is sent only by the host that runs the shard.

use crate::authority::Authority;
use crate::shard::{Guard, YOUTH, clock_epoch};
use crate::{Asker, BusConfig, FormerLink, FormerSite, Host, Now, Output, Tap};
use feederwide_controller::{Address, Identity, Order, OutageNotice, Ticket, Transmission};
use feederwide_model::{BusId, DeviceId, Epoch, HostId, Instant, Train};
use feederwide_supervisor::{Answer, DeviceStatus, Output as Supervised, Supervisor};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A device that cannot be released in this time is left to its timer. The wait for a client to poll comes on top.
const LONGEST_RELEASE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Partings {
    /// They last until the child is supplied again, since its host may be out of reach for now.
    links: Vec<FormerLink>,
    /// Those that this host speaks on, with their epochs.
    pub notices: BTreeMap<Address, (Epoch, OutageNotice)>,
    /// For a shard that has no buses left: above the epochs that it may have had.
    least_epoch: Epoch,
    /// Without standbys, until when it may outbid a rival, which may be a predecessor whose clock was ahead.
    young_until: Instant,
    /// Those whose release has yet to begin.
    sites: Vec<FormerSite>,
    /// The buses that are released again until all their devices have answered, since no timer ends a lifted cap.
    insisted_on: BTreeSet<BusId>,
    /// Any cap that each of their devices has been left, since no order explained it.
    pub unexplained: BTreeMap<DeviceId, Option<f64>>,
    releases: BTreeMap<BusId, Release>,
}

/// The supervisor of a bus that has been switched out.
struct Release {
    supervisor: Supervisor,
    epoch: Epoch,
    equipment: Vec<DeviceId>,
    /// As in a [`FormerSite`].
    home: Option<HostId>,
    /// The authority as it was at the reload. It counts while there is no lease, and is never confirmed again.
    left: Option<Authority>,
    began: Instant,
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

    pub fn statuses(&self, bus: BusId, now: Instant) -> Option<Vec<DeviceStatus>> {
        self.releases.get(&bus).map(|release| release.supervisor.statuses(now))
    }

    /// Returns when to be polled again if no input comes first.
    pub fn poll(&mut self, now: Instant, out: &mut Vec<Output>) -> Instant {
        let mut wake = Instant::NEVER;
        for (&address, (_, notice)) in &mut self.notices {
            while let Some(Transmission { datagram, copies, gap, host, .. }) = notice.poll(now) {
                let train = Train { payload_bytes: datagram.len(), copies, gap };
                out.push(Output::ToBus { address, host, datagram, train });
            }
            wake = wake.min(notice.wake());
        }
        wake
    }

    pub fn has_releases(&self) -> bool {
        !self.releases.is_empty()
    }

    pub fn is_releasing(&self, bus: BusId) -> bool {
        self.releases.contains_key(&bus)
    }

    /// Has a site released once more, which also takes out of its devices what the orders no longer want there.
    pub fn release_again(&mut self, former: &FormerSite) {
        self.insisted_on.insert(former.site.bus);
        if self.sites.iter().all(|waiting| waiting.site.bus != former.site.bus) {
            self.sites.push(former.clone());
        }
    }

    /// Such caps go once they are lifted.
    pub fn release_unexplained(&mut self, sites: &[FormerSite], is_lifted: impl Fn(DeviceId) -> bool) {
        let lifted = self.unexplained.extract_if(.., |&id, mw| mw.is_some() && is_lifted(id));
        let lifted = BTreeMap::from_iter(lifted);
        for former in sites.iter().filter(|it| it.site.equipment().any(|id| lifted.contains_key(&id))) {
            self.release_again(former);
        }
    }

    fn repeat_unfinished(&mut self, sites: &[FormerSite], now: Instant) {
        for former in sites {
            let Some(statuses) = self.statuses(former.site.bus, now) else { continue };
            let is_waiting = self.sites.iter().any(|waiting| waiting.site.bus == former.site.bus);
            let has_failed = statuses.iter().any(|status| status.problem.is_some());
            if !is_waiting && self.insisted_on.remove(&former.site.bus) && has_failed {
                self.release_again(former);
            }
        }
    }

    /// Returns whether there were any.
    fn end_releases(&mut self, out: &mut Vec<Output>) -> bool {
        let had_any = !std::mem::take(&mut self.releases).is_empty();
        out.extend(had_any.then_some(Output::LeftUnsupplied));
        had_any
    }
}

impl<T: Tap> Host<T> {
    /// Just before a reload, after which these buses are `unsupplied`, and it has the buses that are `left`.
    pub(crate) fn part_from(
        &mut self,
        unsupplied: &BTreeSet<BusId>,
        sites: Vec<FormerSite>,
        links: Vec<FormerLink>,
        left: &[BusConfig],
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let partings = &mut self.partings;
        let epochs = self.shards.iter().filter_map(|shard| shard.epoch());
        let epochs =
            epochs.chain(std::mem::take(&mut partings.notices).into_values().map(|(epoch, _)| epoch));
        partings.least_epoch =
            epochs.map(|epoch| Epoch(epoch.0.saturating_add(1))).fold(partings.least_epoch, Epoch::max);
        (partings.sites, partings.links) = (sites, links);
        partings.end_releases(out);
        // A device that has moved to one of those has its supervisor there.
        let kept = BTreeSet::from_iter(left.iter().flat_map(|bus| bus.site.equipment()));
        let has_moved = |device| kept.contains(&device);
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

    /// Starts and stops notices with the shards that they speak for.
    pub(crate) fn review_notices(&mut self, now: Now) {
        let partings = &mut self.partings;
        let rival = partings.notices.values().filter_map(|(_, notice)| notice.rival()).max();
        let may_outbid =
            now.instant < partings.young_until && partings.links.iter().all(|link| !link.has_standbys);
        if let Some(rival) = rival.filter(|_| may_outbid) {
            partings.least_epoch = Epoch(rival.min(Epoch::highest_credible(now.wall)).0 + 1);
            partings.notices.retain(|_, (epoch, _)| *epoch >= partings.least_epoch);
            partings.young_until = now.instant;
            // The child will accept no lower one from its parent, when that is back.
            self.shards.iter_mut().for_each(|shard| shard.raise_epoch_to(partings.least_epoch));
        }
        for &FormerLink { address, keys, home, has_standbys } in &partings.links {
            let present = partings.notices.get(&address).map(|&(epoch, _)| epoch);
            let epoch = match self.shards.iter().find(|shard| shard.home == home || !has_standbys) {
                Some(shard) => shard.epoch().filter(|_| shard.may_act(now.instant)),
                None if has_standbys && self.failover.lease(home, now.instant).is_none() => None,
                None => present.or(Some(clock_epoch(now).max(partings.least_epoch))),
            };
            let Some(epoch) = epoch else {
                partings.notices.remove(&address);
                continue;
            };
            if present != Some(epoch) {
                let host = if has_standbys { self.number } else { home };
                let identity =
                    Identity { epoch, host, entropy: self.entropy.draw(), speaks: self.settings.speaks };
                let notice =
                    OutageNotice::new(address, keys, self.settings.link_rate_bit_s, identity, now.instant);
                partings.notices.insert(address, (epoch, notice));
            }
        }
    }

    /// Begins, polls and ends the releases.
    pub(crate) fn review_releases(&mut self, now: Instant, out: &mut Vec<Output>) {
        if self.partings.releases.values().all(|release| release.until <= now) {
            self.partings.repeat_unfinished(&self.cappings.former_sites, now);
            let has_ended = self.partings.end_releases(out);
            self.release_former_sites(true, now, out);
            // The two share a driver.
            if has_ended || self.partings.has_releases() {
                self.cappings.end(None, out);
            }
        } else {
            self.release_former_sites(false, now, out);
        }
        let mut releases = std::mem::take(&mut self.partings.releases);
        for (&bus, Release { supervisor, epoch, equipment, home, left, began, until }) in &mut releases {
            let authority = match self.authority_over_former(*home, now) {
                live @ Authority::Releasing { .. } => live,
                other => left.unwrap_or(other),
            };
            let Some(terms) = authority.terms() else { continue };
            self.told_orders(equipment.iter().copied()).tell(supervisor, now);
            let mut outputs = Vec::new();
            let wake = supervisor.poll(now, terms, &mut outputs).unwrap_or(Instant::NEVER);
            self.partings.unexplained.extend(supervisor.unexplained_caps());
            let longest_hold = self.settings.devices.unwrap_or_default().longest_hold();
            if supervisor.awaits_client() && now < *began + longest_hold {
                *until = now + LONGEST_RELEASE;
            }
            self.review_due = self.review_due.min(wake);
            let asker = |position| Asker { bus, position, epoch: *epoch };
            out.extend(outputs.into_iter().filter_map(|output| match output {
                Supervised::Request(at, request) => {
                    Some(Output::Request { asker: asker(at), device: equipment[at], request })
                }
                Supervised::Extend(at, until) => {
                    Some(Output::Extend { asker: asker(at), device: equipment[at], until })
                }
                _ => None,
            }));
        }
        // They end together.
        let ends_at = releases.values().map(|release| release.until).max();
        self.review_due = self.review_due.min(ends_at.unwrap_or(Instant::NEVER));
        self.partings.releases = releases;
    }

    /// A client that is slow to poll must not hold up other buses. But unless the driver `is_fresh`, those wait that it has requests for.
    fn release_former_sites(&mut self, is_fresh: bool, now: Instant, out: &mut Vec<Output>) {
        let Some(timing) = self.settings.devices else { return };
        let mut sites = std::mem::take(&mut self.partings.sites);
        let has_lease = |former: &mut FormerSite| matches!(self.authority_over_former(former.home, now), Authority::Releasing { lease, .. } if now < lease.expires);
        let is_busy = |bus| self.partings.is_releasing(bus) || self.cappings.caps(bus);
        let can_begin =
            |former: &mut FormerSite| (is_fresh || !is_busy(former.site.bus)) && has_lease(former);
        for FormerSite { site, home } in Vec::from_iter(sites.extract_if(.., can_begin)) {
            let is_emptied = home.is_some_and(|home| self.shards.iter().all(|shard| shard.home != home));
            out.extend(is_emptied.then_some(Output::LeasedUnsupplied(site.bus)));
            let mut supervisor = Supervisor::new(&site.devices, &[], timing, now);
            supervisor.command(Ticket(0), &Order::Release, &[]);
            let (equipment, until) = (site.equipment().collect(), now + LONGEST_RELEASE);
            let (epoch, left) = (Asker::OF_FORMER_SITE, None);
            self.partings
                .releases
                .insert(site.bus, Release { supervisor, epoch, equipment, home, left, began: now, until });
        }
        self.partings.sites = sites;
    }

    fn release_for_good(&mut self, place: usize, now: Instant) {
        let left = Some(self.authority(place, now));
        let bus = &mut self.buses[place];
        let home = (self.shards[bus.shard].guard == Guard::Standbys).then_some(bus.config.home);
        let Some(own) = bus.supervising.take() else { return };
        let (mut supervisor, site) = (own.supervisor, &bus.config.site);
        supervisor.command(Ticket(0), &Order::Release, &[]);
        let (equipment, until) = (site.equipment().collect(), now + LONGEST_RELEASE);
        self.partings.releases.insert(
            site.bus,
            Release { supervisor, epoch: own.epoch, equipment, home, left, began: now, until },
        );
    }
}
