//! The node's links: one UDP socket, and a schedule of what is to be sent or delivered when.

mod allocation;
mod counters;
mod listed;
mod peer;
mod routes;
mod shortcuts;
mod socket;
#[cfg(test)]
mod tests;

pub use counters::WireCounters;
pub(crate) use routes::Routes;

use crate::extensions::{Outgoing, Scheduler};
use crate::{Bundle, clock};
use anyhow::{Context, Result};
use feederwide_controller::{Address, Origin};
use feederwide_failover::sender_of;
use feederwide_host::Refusal;
use feederwide_model::{HostId, Instant, MAX_PAYLOAD_BYTES, Train};
use routes::Destination;
use shortcuts::Shortcuts;
use socket::Socket;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::task::Poll;

/// The datagrams read in one go: about as many as the socket holds, so that no lease waits behind iterates, and no more,
/// so that a flood cannot hold up the timers.
const RECEIVE_BATCH: usize = 4096;

/// What the host has made of a datagram.
type Delivered = Result<Option<Origin>, Refusal>;

/// Copies of a datagram that leave together.
struct Departure {
    destination: Destination,
    datagram: Rc<[u8]>,
    copies: u16,
    /// Whether it begins a train.
    is_first: bool,
    /// Where it has come from, if it is another host's and waits to be taken in.
    source: Option<SocketAddr>,
}

/// Sends every copy when its controller asked. Nothing is lost inside the process, so there one copy is enough.
struct AsAsked;

impl Scheduler for AsAsked {
    fn schedule(&mut self, now: Instant, outgoing: Outgoing, send: &mut dyn FnMut(Instant, u16)) {
        let Train { copies, gap, .. } = outgoing.train;
        let copies = if outgoing.is_internal { 1 } else { u32::from(copies) };
        (0..copies).for_each(|copy| send(now + gap * copy, 1));
    }
}

pub(crate) struct Wire {
    socket: Socket,
    pub routes: Routes,
    pub scheduler: Box<dyn Scheduler>,
    /// By time, and then in order of scheduling.
    schedule: BTreeMap<(Instant, u64), Departure>,
    scheduled: u64,
    pub counters: WireCounters,
}

impl Wire {
    pub fn bind(bundle: &Bundle, scheduler: Option<Box<dyn Scheduler>>) -> Result<Self> {
        let address = bundle.config.links.listen;
        let socket = Socket::bind(address).with_context(|| format!("failed to bind UDP {address}"))?;
        let (routes, scheduler) =
            (Routes::new(bundle, None)?, scheduler.unwrap_or_else(|| Box::new(AsAsked)));
        routes.look_up_all(clock::now());
        let counters = WireCounters::default();
        Ok(Self { socket, routes, scheduler, schedule: BTreeMap::new(), scheduled: 0, counters })
    }

    /// Checks the peers' addresses as [`bind`](Self::bind) would.
    pub fn check(bundle: &Bundle) -> Result<()> {
        Routes::new(bundle, None).map(drop)
    }

    /// Takes the routes of another bundle. It keeps its ports at the relays that stay as they are.
    pub fn reroute(&mut self, routes: Routes) {
        routes.look_up_all(clock::now());
        for former in std::mem::replace(&mut self.routes, routes).relays {
            if let Some(relay) = self.routes.relays.iter_mut().find(|relay| relay.is_configured_like(&former))
            {
                *relay = former;
            }
        }
    }

    /// Schedules a train of copies of `datagram` for the neighbour on `host`, or else wherever it may be running.
    pub fn transmit(
        &mut self,
        now: Instant,
        address: Address,
        host: Option<HostId>,
        datagram: Rc<[u8]>,
        train: Train,
    ) {
        for index in 0..self.routes.links[&address].len() {
            let (candidate, destination) = self.routes.links[&address][index].clone();
            if host.zip(candidate).is_none_or(|(host, candidate)| host == candidate) {
                let is_internal = matches!(destination, Destination::Own);
                let outgoing = Outgoing { address: Some(address), host: candidate, is_internal, train };
                self.enqueue(now, destination, &datagram, outgoing);
            }
        }
    }

    /// Schedules a train of copies of a datagram about leases.
    pub fn transmit_to_host(&mut self, now: Instant, host: HostId, datagram: Rc<[u8]>, train: Train) {
        let outgoing = Outgoing { address: None, host: Some(host), is_internal: false, train };
        self.enqueue(now, Destination::Peer(self.routes.hosts[&host].clone()), &datagram, outgoing);
    }

    fn enqueue(&mut self, now: Instant, destination: Destination, datagram: &Rc<[u8]>, outgoing: Outgoing) {
        let mut is_first = true;
        self.scheduler.schedule(now, outgoing, &mut |time, copies| {
            let (destination, datagram) = (destination.clone(), Rc::clone(datagram));
            let departure = Departure {
                destination,
                datagram,
                copies,
                is_first: std::mem::take(&mut is_first),
                source: None,
            };
            self.scheduled += 1;
            self.schedule.insert((time, self.scheduled), departure);
        });
    }

    pub fn next_due(&self) -> Option<Instant> {
        let departure = self.schedule.first_key_value().map(|(&(time, _), _)| time);
        self.routes.relays.iter().filter_map(Shortcuts::wake).chain(departure).min()
    }

    /// Sends what is due, and gives `deliver` what is due at this node.
    pub fn dispatch(&mut self, now: Instant, mut deliver: impl FnMut(&[u8]) -> Delivered) {
        while let Some(due) = self.schedule.first_entry().filter(|entry| entry.key().0 <= now) {
            let Departure { destination, datagram, copies, is_first, source } = due.remove();
            match destination {
                Destination::Own => {
                    self.counters.internal += u64::from(sender_of(&datagram).is_none());
                    // Only a reload can have taken its link away.
                    if let (Ok(Some(origin)), Some(source)) = (deliver(&datagram), source) {
                        self.routes.learn(origin, source, now);
                    }
                }
                Destination::Peer(peer) => {
                    let mut peer = peer.borrow_mut();
                    for copy in 0..copies {
                        if is_first && copy == 0 {
                            let ways = peer.send(now);
                            self.counters.unsent += u64::from(ways.is_empty());
                            ways.into_iter()
                                .for_each(|way| self.send(&datagram, way, peer.is_answering(now), now));
                        } else if let Some(address) = peer.address() {
                            self.send(&datagram, address, peer.is_answering(now), now);
                        } else {
                            self.counters.unsent += 1;
                        }
                    }
                }
            }
        }
        self.routes.relays.iter_mut().for_each(|relay| relay.poll(now, &mut self.counters));
    }

    fn send(&mut self, datagram: &[u8], address: SocketAddr, is_answering: bool, now: Instant) {
        if let Some(relay) = self.routes.relay_of(address) {
            if !is_answering {
                relay.doubt(address, now);
            } else if relay.send(datagram, address, &self.socket, now, &mut self.counters) {
                return;
            }
        }
        self.counters.note_sent(self.socket.send_to(datagram, address));
    }

    /// Waits until datagrams may have arrived.
    pub async fn readable(&self) -> io::Result<()> {
        std::future::poll_fn(|context| {
            let sockets = self.routes.relays.iter().filter_map(Shortcuts::socket).chain([&self.socket]);
            sockets.map(|socket| socket.poll_readable(context)).find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }

    /// Gives `deliver` a batch of datagrams from each socket. They are not yet authenticated. Those about leases go into the schedule.
    pub fn receive(&mut self, mut deliver: impl FnMut(&[u8]) -> Delivered) {
        let mut buffer = [0; MAX_PAYLOAD_BYTES];
        for _ in 0..RECEIVE_BATCH {
            let (datagram, source) = match self.socket.receive(&mut buffer) {
                Ok((length, source)) => (&buffer[..length], source),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                // Any other error on a datagram socket concerns one datagram, which is as good as lost.
                Err(_) => continue,
            };
            self.counters.note_received(datagram.len());
            let relay = self.routes.relay_of(source);
            if !relay.is_some_and(|relay| relay.overhear(datagram, source, clock::now(), &mut self.counters))
            {
                self.take(datagram, source, &mut deliver);
            }
        }
        for relay in 0..self.routes.relays.len() {
            for _ in 0..RECEIVE_BATCH {
                let Some(packet) = self.routes.relays[relay].receive(clock::now(), &mut self.counters) else {
                    break;
                };
                if let Some((datagram, source)) = packet {
                    self.take(&datagram, source, &mut deliver);
                }
            }
        }
    }

    fn take(&mut self, datagram: &[u8], source: SocketAddr, mut deliver: impl FnMut(&[u8]) -> Delivered) {
        let outcome = match sender_of(datagram) {
            Some(from) => self.take_from_host(from, datagram, source).map(|()| None),
            None => deliver(datagram),
        };
        match outcome {
            Ok(Some(origin)) => self.routes.learn(origin, source, clock::now()),
            Ok(None) => {}
            Err(Refusal::OtherVersion) => self.counters.refuse_version(datagram),
            Err(Refusal::Stray) => self.counters.stray += 1,
        }
    }

    fn take_from_host(&mut self, from: HostId, datagram: &[u8], source: SocketAddr) -> Result<(), Refusal> {
        if !self.routes.hosts.contains_key(&from) {
            return Err(Refusal::Stray);
        }
        let time = self.scheduler.arrival(clock::now(), from, datagram.len());
        let (destination, datagram, source) = (Destination::Own, datagram.into(), Some(source));
        let departure = Departure { destination, datagram, copies: 1, is_first: true, source };
        self.scheduled += 1;
        self.schedule.insert((time, self.scheduled), departure);
        Ok(())
    }
}

/// Each peer whose name does not resolve at present, and why. This waits for the name servers. With relays, none need resolve.
pub fn unresolved_peers(bundle: &Bundle) -> Vec<(&str, io::Error)> {
    let links = &bundle.config.links;
    let failure = |name| Some((name, listed::look_up(name, links.listen.ip()).err()?));
    let needed = bundle.part.host_addresses().into_values().filter(|_| links.relays.is_empty());
    needed.filter_map(failure).collect()
}
