//! Where each link leads.

use super::listed::Listed;
use super::peer::Peer;
use super::shortcuts::Shortcuts;
use crate::{Bundle, Endpoint};
use anyhow::Result;
use feederwide_controller::{Address, Origin};
use feederwide_model::{HostId, Instant};
use std::cell::RefCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::rc::Rc;

#[derive(Clone)]
pub(super) enum Destination {
    /// This node.
    Own,
    Peer(Rc<RefCell<Peer>>),
}

pub(crate) struct Routes {
    /// Where the neighbour on each link may be running, with that host's number unless both buses are in one shard.
    pub(super) links: HashMap<Address, Vec<(Option<HostId>, Destination)>>,
    pub(super) hosts: HashMap<HostId, Rc<RefCell<Peer>>>,
    pub(super) relays: Vec<Shortcuts>,
}

impl Routes {
    /// A host stays where the `former` routes have found it, unless it is listed anew. The name server may be out of reach by now.
    pub fn new(bundle: &Bundle, former: Option<&Self>) -> Result<Self> {
        let (part, links, mut hosts) = (&bundle.part, &bundle.config.links, HashMap::new());
        for (host, address) in part.host_addresses() {
            let listed = Listed::new(address, links.listen.ip())?;
            let relayed = links.relays.iter().map(|relay| {
                Ok(SocketAddr::from((relay.address_of(host)?, address.parse::<Endpoint>()?.port)))
            });
            let peer = Peer::new(listed, relayed.collect::<Result<_>>()?);
            let known = former.and_then(|former| former.hosts.get(&host));
            let known = known.filter(|known| known.borrow().is_configured_like(&peer)).cloned();
            hosts.insert(host, known.unwrap_or_else(|| Rc::new(peer.into())));
        }
        let shard_of = part.shard_of();
        let destinations = |Address { to, from }| match &part.failover {
            Some(plan) if shard_of.get(&to) != shard_of.get(&from) => {
                let place_of =
                    |host| hosts.get(host).map_or(Destination::Own, |peer| Destination::Peer(peer.clone()));
                plan.candidates[&to].iter().map(|host| (Some(*host), place_of(host))).collect()
            }
            _ => vec![(None, Destination::Own)],
        };
        let links = part
            .sites
            .iter()
            .flat_map(|site| site.neighbours.iter().map(|&to| Address { to, from: site.bus }));
        let notices = part.former_links.iter().map(|link| {
            let peers = link.hosts.keys().map(|host| (Some(*host), Destination::Peer(hosts[host].clone())));
            (Address { to: link.child, from: link.parent }, peers.collect())
        });
        let links = links.map(|address| (address, destinations(address))).chain(notices).collect();
        Ok(Self { links, hosts, relays: Shortcuts::of(bundle)? })
    }

    /// Has every name looked up that has no address yet. A takeover may come just when no name server answers.
    pub(super) fn look_up_all(&self, now: Instant) {
        let peers = self.hosts.values().map(|peer| peer.borrow_mut());
        peers
            .filter(|peer| peer.listed.addresses.is_empty())
            .for_each(|mut peer| peer.listed.look_up_again(now));
    }

    /// The shortcuts at the relay in whose tunnels this address is.
    pub(super) fn relay_of(&mut self, address: SocketAddr) -> Option<&mut Shortcuts> {
        self.relays.iter_mut().find(|relay| relay.serves(address))
    }

    /// Learns from the `source` of an authentic datagram. One that a standby has forwarded tells nothing of its writer.
    pub(super) fn learn(&self, Origin { host, is_fresh }: Origin, source: SocketAddr, now: Instant) {
        let Some(peer) = self.hosts.get(&host) else { return };
        let is_there = |peer: &Rc<RefCell<Peer>>| peer.borrow().is_at(source, now);
        if !is_there(peer) && self.hosts.values().any(is_there) {
            return;
        }
        if is_fresh {
            peer.borrow_mut().follow(source, now)
        } else {
            peer.borrow_mut().note_call(source, now)
        }
    }
}
