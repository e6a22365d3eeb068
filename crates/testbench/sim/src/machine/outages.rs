//! Putting on record when each bus has a controller.
//!
//! Without standbys a bus is down just while its machine is. With them it is down from when its holder fails until any
//! machine starts its controller, so a machine that only restarts has nothing to record.

use super::Machine;
use crate::engine::EventQueue;
use crate::log::{HostEvent, Outage};
use feederwide_model::Instant;

impl Machine {
    /// A fault has begun or ended.
    pub(super) fn record_outages(&mut self, queue: &mut EventQueue) {
        let conditions = self.faults.now;
        let fault = conditions.dead.then_some(Outage::Kill).or(conditions.paused.then_some(Outage::Pause));
        for place in 0..self.buses.len() {
            let is_running = self.is_running(place, queue.now);
            let outage = match self.buses[place].outage {
                Some(Outage::Lease) if fault.is_none() => Some(Outage::Lease),
                Some(before) if self.world.has_standbys && (fault.is_some() || !is_running) => Some(before),
                _ => fault,
            };
            self.record(place, outage, queue);
        }
    }

    /// A shard has stopped, or a reload has stopped some controllers.
    pub(super) fn record_stops(&mut self, queue: &mut EventQueue) {
        for place in 0..self.buses.len() {
            if self.buses[place].outage.is_none() && !self.is_running(place, queue.now) {
                self.record(place, Some(Outage::Lease), queue);
            }
        }
    }

    /// A process has started, and will run none of the buses that its bundle lacks.
    pub(super) fn record_absences(&mut self, queue: &mut EventQueue) {
        for place in 0..self.buses.len() {
            if self.buses[place].outage.is_none() && self.shard_of(self.buses[place].id).is_none() {
                self.record(place, Some(Outage::Lease), queue);
            }
        }
    }

    pub(super) fn record_boot(&mut self, place: usize, queue: &mut EventQueue) {
        let host = queue.host;
        let started = self.process.as_mut().and_then(|process| process.starting.remove(&place));
        match started.filter(|_| self.world.has_standbys) {
            Some((shard, epoch)) => {
                queue.log(self.buses[place].index, HostEvent::LeaseGained { shard, host, epoch });
                self.buses[place].outage = None;
            }
            None => self.record(place, None, queue),
        }
    }

    pub(super) fn is_running(&self, place: usize, now: Instant) -> bool {
        let bus = self.buses[place].id;
        self.process.as_ref().is_some_and(|process| process.host.is_running(bus, self.clock.read(now)))
    }

    pub(super) fn record(&mut self, place: usize, outage: Option<Outage>, queue: &mut EventQueue) {
        let before = std::mem::replace(&mut self.buses[place].outage, outage);
        if before != outage {
            let changes = [before.map(HostEvent::Up), outage.map(HostEvent::Down)];
            changes.into_iter().flatten().for_each(|change| queue.log(self.buses[place].index, change));
        }
    }
}
