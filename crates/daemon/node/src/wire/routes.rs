//! Where each link leads.

use super::peer::Peer;
use crate::{Bundle, NodeError};
use feederwide_controller::{Address, addressee};
use feederwide_model::{BusId, HostId, Port};
use std::collections::{BTreeSet, HashMap};

/// One end of a link, at one of the node's controllers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct End {
    /// The controller, by its place among the bundle's sites.
    pub controller: usize,
    pub port: Port,
}

#[derive(Clone)]
pub(super) enum Destination {
    /// This node: one of its links, or else its leases.
    Own(Option<End>),
    Peer(Peer),
}

pub(super) struct Route {
    /// Where the neighbour may be running. With standbys that can be several places, and each has its host's number.
    pub destinations: Vec<(Option<HostId>, Destination)>,
    pub address: Address,
}

pub(super) struct Routes {
    /// By controller and port.
    outgoing: Vec<Vec<Route>>,
    incoming: HashMap<Address, End>,
    /// With standbys, the other hosts.
    hosts: HashMap<HostId, Peer>,
}

impl Routes {
    pub fn new(bundle: &Bundle) -> Result<Self, NodeError> {
        let (sites, plan, own) =
            (&bundle.part.sites, bundle.part.failover.as_ref(), bundle.config.links.listen);
        let mut incoming = HashMap::new();
        for (controller, site) in sites.iter().enumerate() {
            for (port, &from) in site.neighbours.iter().enumerate() {
                incoming.insert(Address { to: site.bus, from }, End { controller, port });
            }
        }
        let peers: HashMap<_, _> = (peers_of(bundle).into_iter())
            .map(|address| Ok((address, Peer::at(address, own)?)))
            .collect::<Result<_, NodeError>>()?;
        let peer_at = |address: &str| peers[address].clone();
        let addresses = plan.into_iter().flat_map(|plan| &plan.addresses);
        let hosts: HashMap<_, _> = addresses.map(|(&host, address)| (host, peer_at(address))).collect();
        let shard_of = plan.map(|plan| plan.shard_of()).unwrap_or_default();
        let route = |from: BusId, to: BusId| {
            let here = incoming.get(&Address { to, from }).map(|&end| Destination::Own(Some(end)));
            let destinations = match (plan.filter(|_| shard_of.get(&to) != shard_of.get(&from)), here) {
                (None, Some(here)) => vec![(None, here)],
                (None, None) => vec![(None, Destination::Peer(peer_at(&bundle.part.peers[&to])))],
                (Some(plan), here) => {
                    let place_of = |host| hosts.get(&host).cloned().map(Destination::Peer).or(here.clone());
                    plan.candidates[&to]
                        .iter()
                        .filter_map(|&host| Some((Some(host), place_of(host)?)))
                        .collect()
                }
            };
            Route { destinations, address: Address { to, from } }
        };
        let outgoing =
            sites.iter().map(|site| site.neighbours.iter().map(|&to| route(site.bus, to)).collect());
        Ok(Self { outgoing: outgoing.collect(), incoming, hosts })
    }

    pub fn leaving(&self, end: End) -> &Route {
        &self.outgoing[end.controller][end.port]
    }

    pub fn knows(&self, host: HostId) -> bool {
        self.hosts.contains_key(&host)
    }

    /// Another member of one of this host's groups.
    pub fn peer(&self, host: HostId) -> Peer {
        self.hosts[&host].clone()
    }

    /// The end that a datagram claims to be for.
    pub fn arrival_of(&self, datagram: &[u8]) -> Option<End> {
        self.incoming.get(&addressee(datagram)?).copied()
    }
}

/// The `host:port` of every other host that the node sends to.
pub(super) fn peers_of(bundle: &Bundle) -> BTreeSet<&str> {
    let hosts = bundle.part.failover.iter().flat_map(|plan| plan.addresses.values());
    hosts.chain(bundle.part.peers.values()).map(String::as_str).collect()
}
