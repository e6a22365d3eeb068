//! What was provisioned, as opposed to what the nodes say.

use anyhow::Result;
use feederwide_grid::Network;
use feederwide_node::Endpoint;
use feederwide_provision::Division;

/// The network, and the hosts that it was divided among. Hosts are numbered from 0 in the order of their list.
pub struct Fleet {
    pub network: Network,
    pub hosts: Vec<Endpoint>,
    /// By bus index, the host that it was provisioned on.
    pub home_of: Vec<usize>,
    /// By host, the indices of the buses that were provisioned on it: its *shard*.
    pub buses_of: Vec<Vec<usize>>,
}

impl Fleet {
    pub fn of(division: &Division) -> Result<Self> {
        Ok(Self {
            network: division.case().network().clone(),
            hosts: division.hosts().iter().map(|host| host.address.parse()).collect::<Result<_, _>>()?,
            home_of: division.host_of().to_vec(),
            buses_of: division.buses_of().to_vec(),
        })
    }
}
