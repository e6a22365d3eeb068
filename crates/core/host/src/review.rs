//! Looking after the leases, and starting and stopping shards to match.

use crate::schedule::Task;
use crate::shard::Guard;
use crate::{Host, Now, Output, Tap};
use feederwide_failover::{Action, HEARTBEAT_AT_REST};
use feederwide_model::{Epoch, Instant};
use std::time::Duration;

/// How often a host that stands in for another looks whether the moment is right to hand back, and one that
/// waits for its disk whether that has stalled.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl<T: Tap> Host<T> {
    pub(crate) fn review(&mut self, now: Now, out: &mut Vec<Output>) {
        out.append(&mut self.forwards);
        self.save_followed(now.instant, out);
        self.save_other_hosts(now.instant, out);
        self.brief_failover(now.instant, out);
        self.review_rest(now);
        let mut actions = Vec::new();
        self.review_due = self.failover.poll(now.instant, &mut actions);
        if self.failover.has_seen_second_copy() && !std::mem::replace(&mut self.has_seen_second_copy, true) {
            self.woke_at = Some(now.instant);
            (0..self.buses.len()).for_each(|place| self.schedule.mark(Task::Supervisor(place)));
        }
        self.take_told_orders(now.instant, out);
        // A shard stops before the datagram leaves that gives up its lease.
        (0..self.shards.len()).for_each(|shard| self.follow_lease(shard, now, out));
        self.review_notices(now);
        self.review_releases(now.instant, out);
        self.review_cappings(now.instant, out);
        self.review_due = self.review_due.min(self.partings.poll(now.instant, out));
        for action in actions {
            match action {
                Action::Transmit { to, datagram, train } => {
                    self.send_message(to, datagram, train, now.instant, out)
                }
                Action::Store { shard, key, record } => self.store_copy(shard, key, record, now.instant, out),
            }
        }
        self.queue_copies(now.instant);
        self.begin_starts(now);
    }

    /// A neighbour of the bus at `place` follows the epoch `rival`. If that is lower than its own, the shard outranks it as soon
    /// as it has started anew.
    pub(crate) fn give_way(
        &mut self,
        place: usize,
        rival: Epoch,
        had_caught_up: bool,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let bus = &self.buses[place];
        let shard = &self.shards[bus.shard];
        if shard.guard == Guard::Standbys {
            self.failover.outbid(shard.home, rival, now);
        } else if bus.running.as_ref().is_some_and(|running| rival < running.epoch) {
            self.has_seen_second_copy = true;
            self.start_anew(place, now, out);
        } else {
            self.has_seen_second_copy |= had_caught_up;
            self.displace(place, rival, had_caught_up, now, out);
        }
        self.review_due = now;
    }

    /// Without standbys: restarts the shard of the bus at `place`, which then speaks for nothing that it may have missed.
    pub(crate) fn start_anew(&mut self, place: usize, now: Instant, out: &mut Vec<Output>) {
        let shard = &mut self.shards[self.buses[place].shard];
        shard.raise_epoch();
        shard.places.iter().for_each(|&place| self.buses[place].stop());
        out.extend([Output::Stopped(shard.home), Output::LeftDevices(shard.home)]);
        out.extend(shard.epoch().map(|epoch| Output::Started(shard.home, epoch)));
        (self.review_due, self.has_boots_pending) = (now, true);
    }

    /// Without standbys: stops the shard of the bus at `place`, until it may outbid the `rival`.
    pub(crate) fn displace(
        &mut self,
        place: usize,
        rival: Epoch,
        had_caught_up: bool,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let bus = &self.buses[place];
        let shard = &mut self.shards[bus.shard];
        shard.displace(bus.component, rival, had_caught_up);
        out.extend([Output::Stopped(shard.home), Output::LeftDevices(shard.home)]);
        self.review_due = now;
    }

    fn brief_failover(&mut self, now: Instant, out: &mut Vec<Output>) {
        self.announce_timing();
        self.failover.set_uplink_rate(self.queue.uplink.rate_bit_s(now));
        self.disk.check(now);
        self.failover.set_has_working_disk(self.disk.works(now));
        self.failover.set_drained(self.is_drained());
        let own = self.shards.iter().find(|shard| shard.home == self.number);
        if let Some(running) = own.and_then(|shard| self.buses[*shard.places.first()?].running.as_ref()) {
            self.disk.note_session(running.controller.session(), now);
        }
        if let Some(bus) = self.buses.first().filter(|_| self.disk.needs_trial(now)) {
            bus.write_held(&mut self.disk, now, out);
        }
        let kept = self.shards.iter().filter(|shard| shard.epoch().is_some() || shard.is_holding_over());
        self.failover.set_keeps_devices(|home| kept.clone().any(|shard| shard.home == home));
        // This looks at every bus, and a host at rest has nobody to tell for a while.
        let is_calm = self.failover.is_resting() && self.shards.iter().all(|shard| shard.left.is_none());
        let interval = if is_calm { HEARTBEAT_AT_REST } else { CHECK_INTERVAL };
        let is_check_due = self.checked_at.is_none_or(|at| at + interval <= now);
        if is_check_due {
            self.checked_at = Some(now);
            self.watch_missed_devices(now);
            let recorded = self.shards.iter().filter(|shard| {
                shard.guard == Guard::Standbys
                    && shard.places.iter().any(|&place| !self.buses[place].saved_devices.is_empty())
            });
            let recorded = Vec::from_iter(recorded.map(|shard| shard.home));
            self.failover.set_has_records(|home| recorded.contains(&home));
            (0..self.shards.len()).for_each(|index| self.read_left_devices(index, now, out));
            let found = self
                .buses
                .iter()
                .filter(|_| self.settings.devices.is_some())
                .map(|bus| bus.found_revert(now));
            self.failover.set_found_revert(found.max().unwrap_or_default());
        }
        let is_settled = |&place: &usize| {
            let bus = &self.buses[place];
            bus.running.as_ref().is_some_and(|own| own.controller.is_settled(now))
                && bus.supervising.as_ref().is_none_or(|own| !own.supervisor.owes_client(now))
        };
        let is_marking = |&place: &usize| {
            self.buses[place].supervising.as_ref().is_some_and(|own| own.supervisor.is_marking())
        };
        for shard in
            self.shards.iter().filter(|shard| shard.guard == Guard::Standbys && shard.epoch().is_some())
        {
            if shard.home != self.number {
                self.failover.set_settled(shard.home, is_check_due && shard.places.iter().all(is_settled));
            }
            if is_check_due {
                self.failover.set_marking(shard.home, shard.places.iter().any(is_marking));
                self.failover.set_unclaimed(shard.home, self.unclaimed(shard));
            }
        }
    }

    fn follow_lease(&mut self, index: usize, now: Now, out: &mut Vec<Output>) {
        self.give_way_to_forgotten(index, now.instant, out);
        let shard = &mut self.shards[index];
        let has_stopped = shard.stop_if_due(&self.failover, self.settings.devices, now.instant);
        if shard.set_leases(&self.failover, self.has_seen_second_copy, now.instant) {
            let awaiting = std::mem::take(&mut shard.awaiting_lease);
            for place in awaiting {
                self.schedule.mark(Task::Controller(place));
                self.schedule.mark(Task::Supervisor(place));
            }
            if shard.has_second_copy(self.has_seen_second_copy) {
                shard.places.iter().for_each(|&place| self.schedule.mark(Task::Controller(place)));
            }
        }
        if has_stopped {
            shard.note_left(&self.buses, now.instant);
            let legacies =
                shard.places.iter().map(|&place| self.buses[place].running.as_ref()?.controller.legacy());
            if let Some(session) = legacies.collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max())
            {
                self.failover.bequeath(shard.home, session);
            }
        }
        let started = shard.start_if_due(now);
        if started.is_some() {
            shard.starting = None;
            self.cappings.end(Some(shard.home), out);
            let inherited = self.failover.inherited(shard.home);
            shard.places.iter().for_each(|&place| self.buses[place].inherited = inherited);
        }
        out.extend(has_stopped.then_some(Output::Stopped(shard.home)));
        if has_stopped && shard.is_holding_over() {
            for &place in &shard.places {
                self.buses[place].stop_controller();
                self.schedule.mark(Task::Supervisor(place));
            }
        } else if has_stopped || (started.is_some() && !shard.is_holding_over()) {
            shard.places.iter().for_each(|&place| self.buses[place].stop());
            out.extend(has_stopped.then_some(Output::LeftDevices(shard.home)));
        }
        self.end_holdover_if_due(index, now.instant, out);
        if has_stopped {
            // After a handover, writes may be under way. They must end before the datagram leaves that tells of it.
            for place in self.shards[index].places.clone() {
                // Another host may commit on the new network before this one runs the bus again.
                self.buses[place].must_let_lapse = false;
                self.poll_supervisor(place, now.instant, out);
            }
        }
        let shard = &self.shards[index];
        out.extend(started.map(|epoch| Output::Started(shard.home, epoch)));
        self.has_boots_pending |= started.is_some();
        if shard.components.iter().any(|component| component.lost_at == Some(now.instant)) {
            shard.places.clone().into_iter().for_each(|place| self.inquire_if_lease_lost(place, now.instant));
        }
    }
}
