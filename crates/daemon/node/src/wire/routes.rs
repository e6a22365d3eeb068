//! Where each link leads.

use crate::{Bundle, NodeError};
use feederwide_controller::{Address, addressee};
use feederwide_model::{BusId, Port};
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
    Own(End),
    Peer(SocketAddr),
}

pub(super) struct Route {
    pub destination: Destination,
    pub address: Address,
}

pub(super) struct Routes {
    /// By controller and port.
    outgoing: Vec<Vec<Route>>,
    incoming: HashMap<Address, End>,
}

impl Routes {
    /// Host names are looked up here, once.
    pub fn new(bundle: &Bundle) -> Result<Self, NodeError> {
        let sites = &bundle.part.sites;
        let mut incoming = HashMap::new();
        for (controller, site) in sites.iter().enumerate() {
            for (port, &from) in site.neighbours.iter().enumerate() {
                incoming.insert(Address { to: site.bus, from }, End { controller, port });
            }
        }
        let route = |from: BusId, to: BusId| {
            let destination = match incoming.get(&Address { to, from }) {
                Some(&end) => Destination::Own(end),
                None => Destination::Peer(look_up(&bundle.part.peers[&to], bundle.config.links.listen)?),
            };
            Ok(Route { destination, address: Address { to, from } })
        };
        let outgoing =
            sites.iter().map(|site| site.neighbours.iter().map(|&to| route(site.bus, to)).collect());
        Ok(Self { outgoing: outgoing.collect::<Result<_, NodeError>>()?, incoming })
    }

    pub fn leaving(&self, end: End) -> &Route {
        &self.outgoing[end.controller][end.port]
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
