//! The text of the settings for `wg-quick` and for coturn.

use anyhow::{Context, Result};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use curve25519_dalek::MontgomeryPoint;
use feederwide_model::HostId;
use feederwide_node::{Endpoint, RelayConfig, files};
use std::net::Ipv4Addr;
use std::path::Path;

/// The longest datagram fits, and a tunnel's packet fits any mobile network.
const MTU: u16 = 1280;

/// Carriers forget an idle mapping after 30 s at the soonest.
const KEEP_ALIVE_S: u8 = 25;

/// WireGuard refuses a peer whose clock has gone back, as that of a gateway does which boots in 1970. So a relay forgets the
/// time of each peer whose session has run out.
const FORGET_THE_SILENT: &str = "while sleep 20 && peers=$(wg show %i dump); do \
    while read -r key _ _ allowed shaken _; do \
    if ((shaken && EPOCHSECONDS - shaken > 180)); then wg set %i peer $key remove && wg set %i peer $key allowed-ips $allowed; fi; \
    done <<< $peers; done < /dev/null &> /dev/null &";

pub(super) struct PrivateKey([u8; 32]);

impl PrivateKey {
    /// The one in these settings, or a new one if there is no such file.
    pub fn kept_in(path: &Path) -> Result<Self> {
        if !path.try_exists()? {
            return Ok(Self(rand::random()));
        }
        let read = |line: &str| {
            let (_, key) = line.split_once('=').filter(|(name, _)| name.trim() == "PrivateKey")?;
            BASE64_STANDARD.decode(key.trim()).ok()?.try_into().ok()
        };
        let key = files::read_text(path)?.lines().find_map(read);
        key.map(Self)
            .with_context(|| format!("{} has no PrivateKey. Delete it to get a new one", path.display()))
    }

    fn interface(&self, addresses: &str) -> String {
        let key = BASE64_STANDARD.encode(self.0);
        format!("[Interface]\nPrivateKey = {key}\nAddress = {addresses}\nMTU = {MTU}\n")
    }

    fn peer(&self, allowed: &str) -> String {
        let key = BASE64_STANDARD.encode(MontgomeryPoint::mul_base_clamped(self.0).to_bytes());
        format!("\n[Peer]\nPublicKey = {key}\nAllowedIPs = {allowed}\n")
    }
}

/// A machine with a tunnel to each relay.
pub(super) struct Spoke {
    pub name: String,
    pub key: PrivateKey,
    /// By its nodes, and then by relay.
    pub addresses: Vec<Vec<Ipv4Addr>>,
}

impl Spoke {
    pub fn settings(&self, relays: &[Relay]) -> String {
        let addresses = self.addresses.iter().flat_map(|own| own.iter().zip(relays));
        let addresses = addresses.map(|(own, relay)| format!("{own}/{}", relay.config.network.prefix_len()));
        let peers = relays.iter().map(|Relay { address, config, key }| {
            let peer = key.peer(&config.network.to_string());
            format!("{peer}Endpoint = {address}\nPersistentKeepalive = {KEEP_ALIVE_S}\n")
        });
        self.key.interface(&Vec::from_iter(addresses).join(", ")) + &String::from_iter(peers)
    }
}

pub(super) struct Relay {
    pub address: Endpoint,
    pub config: RelayConfig,
    pub key: PrivateKey,
}

impl Relay {
    /// For the relay at this `place`. It passes datagrams between hosts, and connections only from an operator to a host.
    pub fn settings(&self, place: usize, spokes: &[Spoke]) -> Result<String> {
        let (own, network, port) = (self.config.own_address(), self.config.network, self.address.port);
        let hosts = format!("{}-{}", self.config.address_of(HostId(0))?, network.broadcast());
        let table = "inet feederwide";
        let rules = [
            format!("add table {table}"),
            format!("add chain {table} forward {{ type filter hook forward priority 0; }}"),
            format!("add rule {table} forward iifname %i oifname != %i drop"),
            format!("add rule {table} forward iifname != %i oifname %i drop"),
            format!("add rule {table} forward iifname %i ct state established,related accept"),
            format!(
                "add rule {table} forward iifname %i ip saddr {hosts} ip daddr {hosts} ip protocol udp accept"
            ),
            format!("add rule {table} forward iifname %i ip saddr {hosts} drop"),
        ];
        let rules = String::from_iter(rules.map(|rule| format!("PreUp = nft '{rule}'\n")));
        let peers = spokes.iter().map(|Spoke { name, key, addresses }| {
            let allowed = Vec::from_iter(addresses.iter().map(|own| format!("{}/32", own[place])));
            format!("{}# {name}\n", key.peer(&allowed.join(", ")))
        });
        Ok(format!(
            "{}ListenPort = {port}
{rules}PostUp = cd /proc/sys/net/ipv4/conf && echo 1 > %i/forwarding && echo 0 | tee all/send_redirects > %i/send_redirects
PostUp = {FORGET_THE_SILENT}
PostDown = nft delete table {table}
{}",
            self.key.interface(&format!("{own}/{}", network.prefix_len())),
            String::from_iter(peers)
        ))
    }

    /// Its TURN server relays only between its own clients, each with a name and a password.
    pub fn turn_settings(&self, users: &[(String, String)]) -> Result<String> {
        let (own, port) = (self.config.own_address(), self.address.port + 1);
        let users =
            String::from_iter(users.iter().map(|(name, password)| format!("user={name}:{password}\n")));
        Ok(format!(
            "listening-port={port}
relay-ip={own}
denied-peer-ip=0.0.0.0-255.255.255.255
allowed-peer-ip={own}
no-tcp
no-tls
no-dtls
no-tcp-relay
no-stun
no-rfc5780
no-cli
no-software-attribute
# A host that has a new mapping leaves its former allocation behind.
max-allocate-lifetime=600
user-quota=32
syslog
realm=feederwide
lt-cred-mech
{users}"
        ))
    }
}
