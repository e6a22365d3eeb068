//! The options by which a publisher reaches a fleet.

use anyhow::{Context, Result};
use feederwide_client::Transport;
use feederwide_provision::PublisherLogin;
use feederwide_publish::orders::Book;
use feederwide_publish::{Fleet, Memory, Route, clients_of};
use std::env;
use std::path::{Path, PathBuf};

/// Beside the roster, where a publisher keeps its memory if it can.
pub const MEMORY_DIR: &str = ".published";

#[derive(Clone, clap::Args)]
pub struct FleetAccess {
    /// A folder with the `roster.json` that `provision` wrote beside the bundles, and its `tokens.json` unless only a broker is used.
    roster: PathBuf,
    /// Send through the MQTT broker whose files `provision` wrote into this folder, and not over HTTP.
    // For its gain and when to give it, see `NodeConfig::broker` and journal/publishing.md.
    #[arg(long, value_name = "DIR")]
    broker: Option<PathBuf>,
    /// Speak HTTPS to the hosts, and trust the certificates in this PEM file.
    // Needed exactly when the hosts have TLS: see `HttpConfig::tls`, and
    // journal/bugs/one-tls-key-collected-every-token.md.
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// Speak HTTP without TLS to other machines. Anybody on the way can then forge forecasts.
    // Gains publishing without certificates. That has no measured figure. Off since anybody on the way can forge data,
    // and one forged reading gave 1.070 pu. Turn it on only where nobody else can reach the network. See
    // journal/bugs/forged-history-changed-the-forecast.md.
    #[arg(long, conflicts_with = "trust")]
    plain_http: bool,
    /// The folder in which to remember what was published and ordered. The default is `.published` beside the roster.
    #[arg(long, value_name = "DIR")]
    memory: Option<PathBuf>,
}

impl FleetAccess {
    /// Reads the roster. With a broker, the route has clients only if it `asks_hosts` directly too.
    pub fn open(&self, asks_hosts: bool) -> Result<(Fleet, Route)> {
        self.with_route(Fleet::read(&self.roster)?, asks_hosts)
    }

    /// The same for orders, which also go to hosts whose buses are all switched out.
    pub fn open_for_orders(&self) -> Result<(Fleet, Route)> {
        self.with_route(Fleet::read_with_idle_hosts(&self.roster)?, false)
    }

    /// The same for the history or a drain, about which each of those is asked directly.
    pub fn open_whole(&self) -> Result<(Fleet, Route)> {
        self.with_route(Fleet::read_with_idle_hosts(&self.roster)?, true)
    }

    /// Where to read the archive. A reader need not be able to write there.
    pub fn archive_dir(&self) -> Result<PathBuf> {
        if let Some(named) = &self.memory {
            named.metadata().with_context(|| format!("--memory {}", named.display()))?;
        }
        let beside = self.roster.join(MEMORY_DIR);
        let may_be_beside =
            beside.join(feederwide_service::history::ARCHIVE_FILE).try_exists().unwrap_or(true);
        Ok(if self.memory.is_none() && may_be_beside { beside } else { self.memory_dir() })
    }

    fn with_route(&self, fleet: Fleet, asks_hosts: bool) -> Result<(Fleet, Route)> {
        self.broker.as_deref().map(PublisherLogin::read).transpose()?;
        let mut route = Route { clients: Vec::new(), broker: self.broker.clone() };
        if asks_hosts || self.broker.is_none() {
            let transport = Transport::trusting(self.trust.as_deref())?.allowing_plain_http(self.plain_http);
            route.clients = clients_of(&fleet, &self.roster, &transport)?;
        }
        Ok((fleet, route))
    }

    /// The log of orders. One beside the roster is never passed over, nor is this user's own.
    pub fn book(&self) -> Book {
        let beside = self.roster.join(MEMORY_DIR);
        let shared = Book::in_folder(&beside);
        let own = own_folder_for(&self.roster).ok().filter(|_| self.memory.is_none() && shared.exists());
        match own {
            None => Book::in_folder(&self.memory_dir()),
            Some(own) if shared.is_writable() && Book::in_folder(&own).exists() => shared.also_reading(&own),
            Some(_) if shared.is_writable() => shared,
            Some(own) => {
                eprintln!(
                    "warning: you may not add to the log of orders in {}, so its other users will not see your orders and liftings",
                    beside.display()
                );
                Book::in_folder(&own).also_reading(&beside)
            }
        }
    }

    /// The same for a command that adds nothing to it.
    pub fn book_to_read(&self) -> Book {
        let beside = self.roster.join(MEMORY_DIR);
        let shared = Book::in_folder(&beside);
        if self.memory.is_none() && shared.exists() && !shared.is_writable() {
            return Book::in_folder(&self.memory_dir()).also_reading(&beside);
        }
        self.book()
    }

    /// Where to remember what was published and ordered.
    pub fn memory_dir(&self) -> PathBuf {
        self.memory.clone().unwrap_or_else(|| {
            let beside = self.roster.join(MEMORY_DIR);
            let mut choices = [beside.clone()].into_iter().chain(own_folder_for(&self.roster));
            choices.find(|dir| Memory::open(dir).is_ok()).unwrap_or(beside)
        })
    }
}

/// Where a user who may not write beside this roster keeps its memory.
fn own_folder_for(roster: &Path) -> Result<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|folder| folder.is_absolute());
    let state =
        state.or_else(|| Some(env::home_dir()?.join(".local/state"))).context("there is no home folder")?;
    Ok(state.join("feederwide/published").join(roster.canonicalize()?.strip_prefix("/")?))
}
