//! What a host does when a reload switches buses out, which are its own or children of those.
//!
//! The rest of their tree commits without them, and the switch can close again at any time. So they must not keep their
//! setpoints. The host releases the devices of its own, with what is left of its lease, and says [`Farewell`] to the others.

use crate::{Asker, Host, Output, Tap};
use feederwide_controller::{Address, Farewell, Order, Ticket, Transmission};
use feederwide_model::{BusId, DeviceId, Epoch, Instant, Train};
use feederwide_supervisor::{Answer, Output as Supervised, Supervisor, Terms};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A device that cannot be released in this time is left to its timer.
const LONGEST_RELEASE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Partings {
    /// They last until the child is supplied again, since its host may be out of reach for now.
    pub farewells: BTreeMap<Address, Farewell>,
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
    /// Returns whether the answer was for one of its supervisors.
    pub fn on_answer(&mut self, asker: Asker, answer: Answer) -> bool {
        let release = self.releases.get_mut(&asker.bus).filter(|release| release.epoch == asker.epoch);
        release.map(|release| release.supervisor.on_answer(asker.position, answer)).is_some()
    }

    /// Returns when to be polled again if no input comes first.
    pub fn poll(&mut self, now: Instant, out: &mut Vec<Output>) -> Instant {
        let mut wake = Instant::NEVER;
        for (&address, farewell) in &mut self.farewells {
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
    /// Just before a reload, after which these buses are `unsupplied`.
    pub(crate) fn part_from(&mut self, unsupplied: &BTreeSet<BusId>, now: Instant, out: &mut Vec<Output>) {
        self.partings.farewells.retain(|address, _| unsupplied.contains(&address.to));
        self.partings.end_releases(out);
        for place in 0..self.buses.len() {
            let bus = &self.buses[place];
            let site = &bus.config.site;
            let Some(running) = bus.running.as_ref().filter(|_| self.shards[bus.shard].may_act(now)) else {
                continue;
            };
            for port in site.child_ports() {
                let address = Address { to: site.neighbours[port], from: site.bus };
                if unsupplied.contains(&address.to) && !self.is_in_shard(address.to, bus.shard) {
                    self.partings.farewells.insert(address, running.controller.farewell(port, now));
                }
            }
            if unsupplied.contains(&site.bus) {
                self.release_for_good(place, now);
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
