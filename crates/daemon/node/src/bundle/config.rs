//! `node.toml`: the settings of one node process. Unknown keys are errors.

use super::{DevicesConfig, RelayConfig, UnitDriver};
use feederwide_controller::Method;
use feederwide_csip::{LONGEST_CONNECTION_POLL, LONGEST_POLL};
use feederwide_model::{Policy, Session};
use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

/// The port that a node uses unless told otherwise, for datagrams and for HTTP alike.
pub const DEFAULT_PORT: u16 = 7400;

/// The settings of one node. Relative paths start at the bundle's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The version of the bundle's format.
    pub version: u32,
    /// What the node calls itself in its status and its record.
    pub name: String,
    /// The solver, which must be the same throughout a tree.
    #[serde(default)]
    pub solver: Method,
    /// What to commit if not everything can be kept or proved. It must be the same throughout a tree.
    #[serde(default)]
    pub policy: Policy,
    /// Has no effect any more. It is still read, so that a file which has it does not keep the node from starting.
    #[serde(default, skip_serializing)]
    pub session_limit: Option<Session>,
    /// Where the controllers' durable state is kept.
    pub data_dir: PathBuf,
    /// The links to neighbouring buses.
    pub links: LinksConfig,
    /// The HTTP API.
    #[serde(default)]
    pub http: HttpConfig,
    /// The MQTT broker that it takes forecasts from, besides the HTTP API.
    // Gains forecasts without an open port on each host. One broker reached 12,000 connections on loopback in under a
    // second; HTTP was not measured beside it. Off since it is one more service to run, whose restart took those
    // connections 73 s and so can cost a session. Turn it on if the publisher cannot or should not reach every host.
    // See journal/publishing.md.
    pub broker: Option<BrokerConfig>,
    /// How setpoints reach the equipment.
    pub devices: DevicesConfig,
    /// What it keeps of what devices were told, and of what was measured.
    pub history: Option<HistoryConfig>,
    /// How it serves the devices that speak IEEE 2030.5, if it has any.
    pub csip: Option<CsipConfig>,
}

/// The server for IEEE 2030.5.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct CsipConfig {
    /// A PEM file with its chain of certificates.
    pub certificate: PathBuf,
    /// One with its private key.
    pub key: PathBuf,
    /// How often clients are asked to poll, and to post readings.
    pub poll_s: PollSeconds<{ LONGEST_POLL.as_secs() }>,
    /// The same for the clients of connections.
    #[serde(skip_serializing_if = "PollSeconds::is_most")]
    pub connection_poll_s: PollSeconds<{ LONGEST_CONNECTION_POLL.as_secs() }>,
}

impl Default for CsipConfig {
    fn default() -> Self {
        Self {
            certificate: "csip.pem".into(),
            key: "csip.key".into(),
            poll_s: PollSeconds(10),
            connection_poll_s: PollSeconds(LONGEST_CONNECTION_POLL.as_secs()),
        }
    }
}

/// From 1 to `MOST`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "u64")]
pub struct PollSeconds<const MOST: u64>(u64);

impl<const MOST: u64> PollSeconds<MOST> {
    fn is_most(&self) -> bool {
        self.0 == MOST
    }
}

impl<const MOST: u64> TryFrom<u64> for PollSeconds<MOST> {
    type Error = String;

    fn try_from(seconds: u64) -> Result<Self, String> {
        let range = 1..=MOST;
        range.contains(&seconds).then_some(Self(seconds)).ok_or_else(|| format!("it must be in {range:?}"))
    }
}

impl<const MOST: u64> From<PollSeconds<MOST>> for Duration {
    fn from(seconds: PollSeconds<MOST>) -> Self {
        Self::from_secs(seconds.0)
    }
}

/// The history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct HistoryConfig {
    /// For how long a sample is kept. With 0 there is no history.
    pub keep_s: u32,
    /// The time between two samples.
    pub every_s: NonZero<u16>,
    /// At this size, the oldest samples go however young they are.
    pub most_mb: u32,
    /// Its file, by default `history.db`. This path starts at the `data_dir`.
    pub file: Option<PathBuf>,
}

impl Default for HistoryConfig {
    fn default() -> Self {
        let every_s = NonZero::new(10).expect("it is not zero");
        Self { keep_s: 7 * 86_400, every_s, most_mb: 500, file: None }
    }
}

impl NodeConfig {
    /// The settings of its server for IEEE 2030.5, if any of its devices needs that.
    pub fn csip(&self) -> Option<CsipConfig> {
        let DevicesConfig::Sunspec(table) = &self.devices else { return None };
        let is_needed = table.units.iter().any(|unit| unit.driver == UnitDriver::Csip);
        is_needed.then(|| self.csip.clone().unwrap_or_default())
    }

    /// The settings of its history, unless that is switched off. Without a table, samples are rare enough for a flash disk.
    pub fn history(&self) -> Option<HistoryConfig> {
        let sparing =
            HistoryConfig { every_s: NonZero::new(100).expect("it is not zero"), ..HistoryConfig::default() };
        Some(self.history.clone().unwrap_or(sparing)).filter(|history| history.keep_s > 0)
    }
}

/// An MQTT broker. The node logs in with its name, and a password that follows from its token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BrokerConfig {
    /// Its `host` or `host:port`.
    pub address: String,
    /// A PEM file with its certificate, or with that of whoever signed it.
    pub certificate: PathBuf,
}

/// The links to neighbouring buses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinksConfig {
    /// The address of the node's one UDP socket. Both `0.0.0.0` and `[::]` mean every address of either family.
    pub listen: SocketAddr,
    /// What each link can carry in each direction. Repeats are paced to stay within it.
    // Gains repeats that do not flood a slow link. Its gain was not measured. Off if left out, since a node cannot know
    // its links' rate; `provision` sets it from `--links`. Set it whenever a link has a limit. No journal entry is
    // about this setting, but journal/transport.md is about the repeats.
    pub rate_bit_s: Option<u64>,
    /// The relays through which it reaches a host that has no way in.
    // Gains sessions among hosts that are all behind a carrier's NAT, which otherwise have none. Off since relays are more
    // machines to run. `feederwide relays` turns it on. See journal/addresses.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<RelayConfig>,
}

/// The HTTP API.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct HttpConfig {
    /// Where to listen; loopback by default.
    // Another address gains forecasts over HTTP and monitoring from other machines. Its gain was not measured. It is
    // loopback so that no stranger reaches the API. Open it for either use, with `tls`. See
    // journal/bugs/anybody-could-read-the-network.md.
    pub listen: SocketAddr,
    /// If given, the API speaks HTTPS only.
    // Gains tokens and forecasts that nobody on the way can read or forge. That has no measured figure. Off since each
    // host needs a certificate, and loopback needs none. Turn it on whenever `listen` is not loopback. See
    // journal/bugs/forged-history-changed-the-forecast.md and journal/bugs/one-tls-key-collected-every-token.md.
    pub tls: Option<TlsConfig>,
}

impl Default for HttpConfig {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into(), tls: None }
    }
}

/// The server's identity, as PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate chain.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}
