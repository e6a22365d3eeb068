//! The one queue in which all that a host sends to others waits, once its modem has turned out to be slower than that.
//!
//! Leases never wait. Links and copies take turns, in the order of the times that they ask for. A turn is for one datagram,
//! which is written only then. A second copy goes along only if the modem has nothing else to do.

use crate::schedule::Task;
use crate::{Host, Output, Tap};
use feederwide_controller::Address;
use feederwide_link::{Transmission, Uplink};
use feederwide_model::{HostId, Instant, Port, Train};
use std::collections::BTreeMap;
use std::time::Duration;

/// Copies for standbys let commits and votes go first, and share the rest with the iterates.
const PATIENCE_OF_COPIES: Duration = Duration::from_millis(400);

/// A datagram for every host that may run a neighbour counts for so many, with standbys.
const CANDIDATES: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Sender {
    Link(Address),
    Copies,
}

#[derive(Debug, Default)]
pub(crate) struct Queue {
    pub uplink: Uplink,
    /// Each with the time by which it wants its turn.
    waiting: BTreeMap<Sender, Instant>,
}

impl Queue {
    /// When the next turn is, if anything waits for it.
    pub fn next_turn(&self, now: Instant) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.uplink.next_turn(now))
    }

    pub fn await_turn(&mut self, link: Address, by: Instant) {
        self.waiting.insert(Sender::Link(link), by);
    }

    /// Counts a train for each of so many `hosts`, and takes off the copies that there is no room for.
    fn admit(&mut self, train: &mut Train, hosts: u64, is_stamped: bool, now: Instant) {
        if self.uplink.rate_bit_s(now).is_some() {
            let is_spare = self.waiting.is_empty() && self.uplink.is_idle(now);
            train.copies = train.copies.min(1 + u16::from(is_spare));
        }
        self.uplink.on_sent(hosts * train.wire_bytes(), is_stamped, now);
    }
}

impl<T: Tap> Host<T> {
    /// Gives a link or the copies a turn, if one is due. Returns the task that must then be polled at once.
    pub(crate) fn give_uplink_turn(&mut self, now: Instant) -> Option<Task> {
        while self.queue.next_turn(now).is_some_and(|turn| turn <= now) {
            let (&sender, _) = self.queue.waiting.iter().min_by_key(|&(_, by)| by)?;
            self.queue.waiting.remove(&sender);
            let Sender::Link(Address { from, to }) = sender else {
                self.failover.give_copies_turn();
                self.review_due = now;
                return None;
            };
            let Some(place) = self.place_of(from) else { continue };
            let bus = &mut self.buses[place];
            let port = bus.config.site.neighbours.iter().position(|&other| other == to);
            if let Some((port, running)) = port.zip(bus.running.as_mut()) {
                running.controller.give_link_turn(port);
                return Some(self.schedule.take(Task::Controller(place)));
            }
        }
        if !self.queue.waiting.is_empty() {
            self.queue.uplink.on_held_back();
        }
        None
    }

    /// Sends a link's train, and tells the link whether to wait for a turn before the next.
    pub(crate) fn transmit(
        &mut self,
        place: usize,
        port: Port,
        Transmission { datagram, copies, gap, host, goes_round }: Transmission,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let mut train = Train { payload_bytes: datagram.len(), copies, gap };
        let bus = &self.buses[place];
        let address = Address { to: bus.config.site.neighbours[port], from: bus.config.site.bus };
        let leaves =
            host.map_or_else(|| !self.is_in_shard(address.to, bus.shard), |host| host != self.number);
        if leaves {
            if goes_round {
                self.send_round(place, host, &datagram, now, out);
            }
            let hosts = if host.is_none() && self.failover.has_standbys() { CANDIDATES } else { 1 };
            self.queue.admit(&mut train, hosts, false, now);
        }
        if let Some(running) = &mut self.buses[place].running {
            let takes_turns = leaves && self.queue.uplink.rate_bit_s(now).is_some();
            running.controller.set_link_takes_turns(port, takes_turns);
        }
        out.push(Output::ToBus { address, host, datagram, train });
    }

    /// Sends a message about leases, which may have copies in it.
    pub(crate) fn send_message(
        &mut self,
        host: HostId,
        datagram: Vec<u8>,
        mut train: Train,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        self.queue.admit(&mut train, 1, true, now);
        out.push(Output::ToHost { host, datagram, train });
    }

    /// After a poll of the failover.
    pub(crate) fn queue_copies(&mut self, now: Instant) {
        if self.failover.awaits_turn() {
            self.queue.waiting.entry(Sender::Copies).or_insert(now + PATIENCE_OF_COPIES);
        }
    }
}
