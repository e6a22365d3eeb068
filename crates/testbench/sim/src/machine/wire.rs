//! A machine's end of one link, between two buses or between two hosts.

use super::{HANDLING, Machine};
use crate::engine::{EventQueue, Input};
use feederwide_channel::{Channel, LinkLayout};
use feederwide_model::{BusId, HostId, Train};
use rand::Rng;
use std::time::Duration;

/// A link, seen from one end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Link {
    Buses { own: BusId, other: BusId },
    Host(HostId),
}

#[derive(Debug)]
pub(crate) struct Wire {
    /// The direction away from this machine.
    pub channel: Channel,
    /// Whether both ends always run on the same machine, so that cutting the machine off does not cut it.
    pub is_internal: bool,
    /// All that this machine has offered to the link, every copy and its headers included.
    pub sent_bytes: u64,
    pub impairment: Impairment,
}

/// One machine at the other end of a wire.
#[derive(Clone, Copy, Debug)]
pub(crate) struct End {
    pub machine: HostId,
    /// The link, as that machine sees it.
    pub link: Link,
}

/// What the active faults do to a wire.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Impairment {
    /// Whether nothing arrives.
    pub is_deaf: bool,
    /// The share that they lose of what this machine sends.
    pub loss: f64,
    /// The least that is added to the delay of the direction away from this machine.
    pub delay_s: f64,
    pub jitter_s: f64,
    pub is_duplicating: bool,
    pub is_recorded: bool,
}

impl Machine {
    /// A wire is laid when it is first used, since a new bundle may have new links.
    pub(super) fn wire(&mut self, link: Link) -> &mut Wire {
        if !self.wires.contains_key(&link) {
            let (links, seed) = (self.world.links, self.world.seed);
            let channel = match link {
                Link::Buses { own, other } => Channel::new(links, seed, own, other),
                Link::Host(peer) => Channel::between_hosts(links, seed, self.number, peer),
            };
            let mut wire =
                Wire { channel, is_internal: false, sent_bytes: 0, impairment: Impairment::default() };
            self.fit_wire(link, &mut wire);
            self.wires.insert(link, wire);
        }
        self.wires.get_mut(&link).expect("it has been laid")
    }

    /// Brings the wires into line with the bundle and the active faults.
    pub(super) fn fit_wires(&mut self) {
        let mut wires = std::mem::take(&mut self.wires);
        wires.iter_mut().for_each(|(&link, wire)| self.fit_wire(link, wire));
        self.wires = wires;
    }

    fn fit_wire(&self, link: Link, wire: &mut Wire) {
        let ends = match link {
            Link::Buses { own, other } => {
                wire.is_internal = self.shard_of(own).is_some_and(|home| self.shard_of(other) == Some(home));
                self.find_place(own).map(|place| (self.buses[place].index, other))
            }
            Link::Host(_) => None,
        };
        self.faults.impair(wire, ends, self.world.links);
    }

    /// Sends a train to the host named, or else to all that can run the bus at the other end.
    pub(super) fn transmit(
        &mut self,
        link: Link,
        host: Option<HostId>,
        mut bytes: Vec<u8>,
        train: Train,
        queue: &mut EventQueue,
    ) {
        let (own, other) = match link {
            Link::Buses { own, other } => (own, other),
            Link::Host(machine) => {
                return self.send(link, End { machine, link: Link::Host(self.number) }, bytes, train, queue);
            }
        };
        let end = |machine| End { machine, link: Link::Buses { own: other, other: own } };
        if let Some(machine) = self.wire(link).is_internal.then_some(queue.host).or(host) {
            return self.send(link, end(machine), bytes, train, queue);
        }
        let count = self.atlas.candidates[&other].len();
        for nth in 0..count {
            let machine = self.atlas.candidates[&other][nth];
            let bytes = if nth + 1 == count { std::mem::take(&mut bytes) } else { bytes.clone() };
            self.send(link, end(machine), bytes, train, queue);
        }
    }

    /// Every copy is charged and drawn, but only the first to arrive is delivered unless a fault asks for all.
    fn send(&mut self, link: Link, to: End, bytes: Vec<u8>, train: Train, queue: &mut EventQueue) {
        self.wire(link).sent_bytes += train.wire_bytes();
        let is_local = to.machine == queue.host;
        if !is_local {
            self.usage.count_sent(to.machine, link, train.wire_bytes());
        }
        let uplink = self.uplink.as_mut().filter(|_| !is_local);
        let has_modems = uplink.is_some();
        let passed = uplink.map_or(Some((Duration::ZERO, train)), |uplink| uplink.pass(queue.now, train));
        let Some((queued, train)) = passed else { return };
        let Wire { channel, impairment, is_internal, .. } =
            self.wires.get_mut(&link).expect("it has been laid");
        let handling = queued
            + self.faults.slowed(HANDLING)
            + self.world.delay
            + impairment.draw_delay(&mut self.random);
        if self.faults.is_cut_from(to.machine) {
            return;
        }
        if impairment.is_recorded {
            self.faults.overhear(to, &bytes);
        }
        let now = queue.now;
        let spare = self.atlas.spares.get(&to.machine).filter(|_| !*is_internal);
        let input = |bytes| match has_modems {
            true => Input::Downlink { link: to.link, bytes, copies: train.copies },
            false => Input::Datagram { link: to.link, bytes },
        };
        let mut post = |at, bytes: Vec<u8>| {
            if let Some(&spare) = spare {
                queue.post(at, spare, input(bytes.clone()));
            }
            queue.post(at, to.machine, input(bytes));
        };
        if is_local && self.world.layout == LinkLayout::Real {
            if impairment.loss == 0.0 || !self.random.random_bool(impairment.loss) {
                post(now + handling, bytes);
            }
        } else if impairment.is_duplicating {
            channel.send_each(now, train, |at| {
                for delay in [handling, handling + Duration::from_millis(self.random.random_range(0..3000))] {
                    post(at + delay, bytes.clone());
                }
            });
        } else if let Some(at) = channel.send(now, train) {
            post(at + handling, bytes);
        }
    }

    /// Every copy takes its time in the modem, also those that were lost before it.
    pub(super) fn pass_downlink(&mut self, link: Link, bytes: Vec<u8>, copies: u16, queue: &mut EventQueue) {
        let downlink = self.downlink.as_mut().expect("all machines have one profile");
        if let Some((queued, _)) = downlink.pass(queue.now, Train { copies, ..Train::single(bytes.len()) }) {
            queue.schedule(queue.now + queued, Input::Datagram { link, bytes });
        }
    }
}

impl Impairment {
    /// Uses no random number without jitter, so that runs without this fault do not depend on it.
    fn draw_delay(self, random: &mut impl Rng) -> Duration {
        let jitter_s = if self.jitter_s > 0.0 { random.random_range(0.0..self.jitter_s) } else { 0.0 };
        Duration::from_secs_f64(self.delay_s + jitter_s)
    }
}
