//! How `status` and `watch` reach the nodes, and find the tokens to read them with.

use crate::exit::bad_input;
use anyhow::Result;
use feederwide_client::{Client, Transport};
use feederwide_node::{Bundle, Endpoint, NodeConfig, READ_TOKENS_FILE, Role, files};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Where the service has its bundle.
const INSTALLED: &str = "/etc/feederwide";

/// What to tell whoever was shown less than everything.
pub const WITHHELD: &str = "note: without its token, a node shows no links, powers or reasons. \
    Name the bundles' read-tokens.json with --tokens, and add --trust or --plain-http for another machine.";

/// The options for that.
#[derive(clap::Args)]
pub struct Access {
    /// Speak HTTPS to the nodes, and trust the certificates in this PEM file.
    // Needed exactly when the nodes have TLS: see `HttpConfig::tls`, and
    // journal/bugs/one-tls-key-collected-every-token.md.
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// Send tokens to other machines without TLS. Whoever overhears one can read all that its node shows.
    // Gains the full status of other machines without certificates. That has no measured figure. Off since the tokens
    // then travel in clear. Turn it on only where nobody else can reach the network. See
    // journal/bugs/anybody-could-read-the-network.md for what a token shows.
    #[arg(long, conflicts_with = "trust")]
    plain_http: bool,
    /// The nodes' tokens for reading. By default `read-tokens.json` in the folder `bundles`, and that of this machine's node.
    #[arg(long, value_name = "FILE")]
    tokens: Option<PathBuf>,
}

impl Access {
    /// Whether any of them is given.
    pub fn is_given(&self) -> bool {
        self.trust.is_some() || self.plain_http || self.tokens.is_some()
    }

    /// A client for each `host:port`. `bundles` is where the tokens are by default.
    pub fn clients(&self, bundles: Option<&Path>, addresses: &[String]) -> Result<Vec<Client>> {
        let transport = Transport::trusting(self.trust.as_deref()).map_err(bad_input)?;
        let transport = transport.allowing_plain_http(self.plain_http);
        let bundles = bundles.unwrap_or("bundles".as_ref());
        let tokens: BTreeMap<String, String> = match &self.tokens {
            Some(path) => files::read_json(path).map_err(bad_input)?,
            None => files::read_json(&bundles.join(READ_TOKENS_FILE)).unwrap_or_else(|_| derived(bundles)),
        };
        let installed =
            NodeConfig::read(INSTALLED.as_ref()).ok().zip(Bundle::read_token(INSTALLED.as_ref()).ok());
        let client = |address: &String| {
            let own = installed.as_ref().filter(|(config, _)| is_at(config, address));
            let token = tokens.get(address).cloned().or(own.map(|(_, token)| Role::Reader.token(token)));
            transport.client(address, token.as_deref())
        };
        Ok(addresses.iter().map(client).collect())
    }
}

/// The tokens for reading, from those `bundles` that have version 2, and so came with no file of them.
fn derived(bundles: &Path) -> BTreeMap<String, String> {
    let roster: serde_json::Value = files::read_json(&bundles.join("roster.json")).unwrap_or_default();
    let token = |host: &serde_json::Value| {
        let dir = bundles.join(host["name"].as_str()?);
        NodeConfig::read(&dir).ok().filter(|config| config.version == 2)?;
        let own = Bundle::read_token(&dir).ok()?;
        Some((host["address"].as_str()?.to_owned(), Role::Reader.token(&own)))
    };
    roster["hosts"].as_array().into_iter().flatten().filter_map(token).collect()
}

/// Whether an address means the node of this machine. `provision` names a node after its address.
fn is_at(config: &NodeConfig, address: &str) -> bool {
    address.parse().is_ok_and(|asked: Endpoint| {
        let is_named = [asked.host.clone(), address.replace(':', "-")].contains(&config.name);
        asked.port == config.http.listen.port() && (asked.is_loopback() || is_named)
    })
}
