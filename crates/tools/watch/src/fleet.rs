//! What was provisioned, as opposed to what the nodes say.

use feederwide_grid::Network;

/// The network, and the hosts that it was divided among. Hosts are numbered from 0 in the order of their list.
pub struct Fleet {
    pub network: Network,
    /// By host, its address.
    pub hosts: Vec<String>,
    /// By bus index, the host that it was provisioned on.
    pub home_of: Vec<usize>,
    /// By host, the indices of the buses that were provisioned on it: its *shard*.
    pub buses_of: Vec<Vec<usize>>,
}

impl Fleet {
    pub fn new(network: &Network, hosts: Vec<String>, home_of: &[usize]) -> Self {
        let mut buses_of = vec![Vec::new(); hosts.len()];
        for (bus, &home) in home_of.iter().enumerate() {
            buses_of[home].push(bus);
        }
        Self { network: network.clone(), hosts, home_of: home_of.to_vec(), buses_of }
    }
}
