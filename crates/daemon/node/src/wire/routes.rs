//! Where each link leads.

use crate::{Bundle, NodeError};
use feederwide_controller::{Address, addressee};
use feederwide_model::{BusId, HostId, Port};
use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

/// One end of a link, at one of the node's controllers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct End {
    /// The controller, by its place among the bundle's sites.
    pub controller: usize,
    pub port: Port,
}

#[derive(Clone, Copy)]
pub(super) enum Destination {
    /// This node: one of its links, or else its leases.
    Own(Option<End>),
    Peer(SocketAddr),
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
    hosts: HashMap<HostId, SocketAddr>,
}

impl Routes {
    /// Host names are looked up here, once.
    pub fn new(bundle: &Bundle) -> Result<Self, NodeError> {
        let (sites, plan, own) =
            (&bundle.part.sites, bundle.part.failover.as_ref(), bundle.config.links.listen);
        let mut incoming = HashMap::new();
        for (controller, site) in sites.iter().enumerate() {
            for (port, &from) in site.neighbours.iter().enumerate() {
                incoming.insert(Address { to: site.bus, from }, End { controller, port });
            }
        }
        let addresses = plan.into_iter().flat_map(|plan| &plan.addresses);
        let hosts: HashMap<_, _> = addresses
            .map(|(&host, address)| Ok((host, look_up(address, own)?)))
            .collect::<Result<_, NodeError>>()?;
        let shard_of = plan.map(|plan| plan.shard_of()).unwrap_or_default();
        let route = |from: BusId, to: BusId| {
            let here = incoming.get(&Address { to, from }).map(|&end| Destination::Own(Some(end)));
            let destinations = match (plan.filter(|_| shard_of.get(&to) != shard_of.get(&from)), here) {
                (None, Some(here)) => vec![(None, here)],
                (None, None) => vec![(None, Destination::Peer(look_up(&bundle.part.peers[&to], own)?))],
                (Some(plan), _) => {
                    let place_of =
                        |host| hosts.get(&host).map(|&address| Destination::Peer(address)).or(here);
                    plan.candidates[&to]
                        .iter()
                        .filter_map(|&host| Some((Some(host), place_of(host)?)))
                        .collect()
                }
            };
            Ok(Route { destinations, address: Address { to, from } })
        };
        let outgoing =
            sites.iter().map(|site| site.neighbours.iter().map(|&to| route(site.bus, to)).collect());
        Ok(Self { outgoing: outgoing.collect::<Result<_, NodeError>>()?, incoming, hosts })
    }

    pub fn leaving(&self, end: End) -> &Route {
        &self.outgoing[end.controller][end.port]
    }

    pub fn knows(&self, host: HostId) -> bool {
        self.hosts.contains_key(&host)
    }

    /// The address of another member of one of this host's groups.
    pub fn address_of(&self, host: HostId) -> SocketAddr {
        self.hosts[&host]
    }

    /// The end that a datagram claims to be for.
    pub fn arrival_of(&self, datagram: &[u8]) -> Option<End> {
        self.incoming.get(&addressee(datagram)?).copied()
    }
}

/// The first address of `host_and_port` that a socket bound to `own` can send to.
fn look_up(host_and_port: &str, own: SocketAddr) -> Result<SocketAddr, NodeError> {
    let usable = |address: &SocketAddr| address.is_ipv4() == own.is_ipv4();
    let none = || io::Error::other(format!("it has no address that {own} can reach"));
    let found = host_and_port.to_socket_addrs().and_then(|mut all| all.find(usable).ok_or_else(none));
    found.map_err(NodeError::while_trying(format!("to look up the peer {host_and_port}")))
}
