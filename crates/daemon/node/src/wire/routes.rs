//! Where each link leads.

use super::peer::Peer;
use crate::Bundle;
use anyhow::Result;
use feederwide_controller::Address;
use feederwide_model::HostId;
use std::collections::HashMap;

#[derive(Clone)]
pub(super) enum Destination {
    /// This node.
    Own,
    Peer(Peer),
}

pub(crate) struct Routes {
    /// Where the neighbour on each link may be running, with that host's number unless both buses are in one shard.
    pub(super) links: HashMap<Address, Vec<(Option<HostId>, Destination)>>,
    pub(super) hosts: HashMap<HostId, Peer>,
    /// The same peers, by `host:port`.
    pub(super) named: HashMap<String, Peer>,
}

impl Routes {
    /// A name keeps the address that it had in the `former` routes, since the name server may be out of reach by now.
    pub fn new(bundle: &Bundle, former: Option<&Self>) -> Result<Self> {
        let (part, own) = (&bundle.part, bundle.config.links.listen);
        let (mut hosts, mut named) = (HashMap::new(), HashMap::new());
        for (host, address) in part.host_addresses() {
            let known = former.and_then(|former| former.named.get(address)).cloned();
            let peer = known.map_or_else(|| Peer::at(address, own), Ok)?;
            hosts.insert(host, peer.clone());
            named.insert(address.to_owned(), peer);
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
        Ok(Self { links, hosts, named })
    }
}
