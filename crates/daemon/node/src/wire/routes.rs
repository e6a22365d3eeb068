//! Where each link leads.

use crate::{Bundle, NodeError};
use feederwide_controller::Address;
use feederwide_model::HostId;
use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

#[derive(Clone, Copy)]
pub(super) enum Destination {
    /// This node.
    Own,
    Peer(SocketAddr),
}

pub(crate) struct Routes {
    /// Where the neighbour on each link may be running, with that host's number unless both buses are in one shard.
    pub(super) links: HashMap<Address, Vec<(Option<HostId>, Destination)>>,
    pub(super) hosts: HashMap<HostId, SocketAddr>,
}

impl Routes {
    /// Host names are looked up here, once.
    pub fn new(bundle: &Bundle) -> Result<Self, NodeError> {
        let (part, own) = (&bundle.part, bundle.config.links.listen);
        let look_up = |(host, address)| Ok((host, look_up(address, own)?));
        let hosts: HashMap<_, _> =
            part.host_addresses().into_iter().map(look_up).collect::<Result<_, NodeError>>()?;
        let shard_of = part.shard_of();
        let destinations = |Address { to, from }| match &part.failover {
            Some(plan) if shard_of.get(&to) != shard_of.get(&from) => {
                let place_of =
                    |host| hosts.get(host).map_or(Destination::Own, |&address| Destination::Peer(address));
                plan.candidates[&to].iter().map(|host| (Some(*host), place_of(host))).collect()
            }
            _ => vec![(None, Destination::Own)],
        };
        let links = part
            .sites
            .iter()
            .flat_map(|site| site.neighbours.iter().map(|&to| Address { to, from: site.bus }));
        Ok(Self { links: links.map(|address| (address, destinations(address))).collect(), hosts })
    }
}
/// The first address of `host_and_port` that a socket bound to `own` can send to.
fn look_up(host_and_port: &str, own: SocketAddr) -> Result<SocketAddr, NodeError> {
    let usable = |address: &SocketAddr| address.is_ipv4() == own.is_ipv4();
    let none = || io::Error::other(format!("it has no address that {own} can reach"));
    let found = host_and_port.to_socket_addrs().and_then(|mut all| all.find(usable).ok_or_else(none));
    found.map_err(NodeError::while_trying(format!("to look up the peer {host_and_port}")))
}
