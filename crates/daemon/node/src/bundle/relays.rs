//! The addresses that hosts have at the fleet's relays. See `docs/operate/mobile-networks.md`.

use anyhow::{Result, ensure};
use feederwide_model::HostId;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use std::net::Ipv4Addr;

/// The first addresses of a relay's network are for the relay itself, and for the operator's machines.
const FIRST_HOST: u32 = 256;

/// One relay, as a node knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// The addresses of its tunnels. A host's follows from its number, so a new host changes nobody's settings.
    pub network: Ipv4Net,
    /// The public `host:port` of its TURN server. Without one, each datagram has a tunnel's headers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turn: Option<String>,
}

impl RelayConfig {
    /// A host's password at the TURN servers. It follows from the host's token, which they cannot work out from it.
    pub fn password_of(token: &str) -> String {
        blake3::Hash::from(blake3::derive_key("feederwide 1 relay password", token.as_bytes())).to_string()
    }

    /// The address of the relay itself.
    pub fn own_address(&self) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.network.network().to_bits().saturating_add(1))
    }

    /// That of a host.
    pub fn address_of(&self, host: HostId) -> Result<Ipv4Addr> {
        let first = self.network.network().to_bits().saturating_add(FIRST_HOST);
        let address = Ipv4Addr::from_bits(first.saturating_add(host.0));
        ensure!(address < self.network.broadcast(), "{} is too small for host {host}", self.network);
        Ok(address)
    }
}
