//! A bundle: the folder that tells one node all it will ever know of the network.
//!
//! | file | content |
//! | --- | --- |
//! | `node.toml` | the [settings](NodeConfig), with the format's version |
//! | `sites.json` | its own buses, and the addresses of their neighbours on other nodes |
//! | `keys.json` | the keys of its own links (secret) |
//! | `host-keys.json` | the keys that it shares with the hosts of its groups (secret) |
//! | `token` | the credential for its HTTP API (secret) |
//! | `deposit-secret.json` | the key of the orders that other hosts keep for it (secret) |
//!
//! A running node reads it again on SIGHUP.

mod config;
mod deposit_key;
mod devices;
mod earlier;
mod endpoint;
mod failover;
pub mod files;
mod lineage;
pub mod parcel;
mod part;
mod relays;
mod zones;

pub use config::*;
pub use devices::*;
pub use earlier::{OLDEST_BUNDLE_VERSION, implies_referrals};
pub use endpoint::Endpoint;
pub use failover::FailoverPlan;
pub use files::BundleError;
pub(crate) use lineage::KeptLineage;
pub use lineage::Lineage;
pub use part::{FormerLink, FormerSite, KeptUntimed, Part};
pub use relays::RelayConfig;
pub use zones::{ZonedHost, describe_zone_losses, enclosing_zones};

use crate::StoreOwner;
use crate::mqtt::{self, Broker};
use anyhow::Result;
use feederwide_controller::{Address, ClockId, Key, LinkKeys};
use feederwide_host::{BusConfig, Settings};
use feederwide_model::{BusId, Device, DeviceTiming, HostId, Site};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// The version of the bundle format that this build writes.
pub const BUNDLE_VERSION: u32 = 4;

/// The file of a bundle that holds its settings.
pub const CONFIG_FILE: &str = "node.toml";
/// Beside the bundles: each node's token for reading, by its `host:port`.
pub const READ_TOKENS_FILE: &str = "read-tokens.json";
/// In a bundle: its [`Part`].
pub const SITES_FILE: &str = "sites.json";
const KEYS_FILE: &str = "keys.json";
const HOST_KEYS_FILE: &str = "host-keys.json";
const TOKEN_FILE: &str = "token";
const DEPOSIT_KEY_FILE: &str = "deposit-secret.json";
const TOKEN_CHARS_MIN: usize = 16;

/// Everything that one node is given.
#[derive(Clone)]
pub struct Bundle {
    /// Its folder.
    pub dir: PathBuf,
    /// Its settings.
    pub config: NodeConfig,
    /// Its part of the network.
    pub part: Part,
    /// Its keys.
    pub keys: Keys,
    /// The bearer credential of [`Role::Owner`](crate::Role::Owner).
    pub token: String,
    /// What seals its deposit with other hosts, unless that still follows from its token.
    pub deposit_key: Option<Key>,
}

/// Shared keys, by own bus and then by neighbour, or likewise for hosts.
pub type Keyring<Id> = BTreeMap<Id, BTreeMap<Id, LinkKeys>>;

/// All the keys of one node.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Keys {
    /// Those of its links.
    pub links: Keyring<BusId>,
    /// Those that it shares with the hosts of its groups. They outlast any change of the links between them.
    pub hosts: Keyring<HostId>,
}

impl Keys {
    /// Reads those of the bundle in `dir`.
    pub fn read(dir: &Path) -> Result<Self, BundleError> {
        let links = files::read_json(&dir.join(KEYS_FILE))?;
        let path = dir.join(HOST_KEYS_FILE);
        let hosts = if path.exists() {
            files::read_json(&path)?
        } else {
            earlier::host_keys(&Part::read(dir)?, &links)
        };
        Ok(Self { links, hosts })
    }

    /// Replaces those of the bundle in `dir`, each file atomically.
    pub fn write(&self, dir: &Path) -> Result<(), BundleError> {
        files::write_json(&dir.join(HOST_KEYS_FILE), &self.hosts, files::SECRET)?;
        files::write_json(&dir.join(KEYS_FILE), &self.links, files::SECRET)
    }

    /// The keys of a site's links, by port.
    fn of_site(&self, site: &Site) -> Result<Vec<LinkKeys>, BundleError> {
        let find = |neighbour: &BusId| {
            let keys = self.links.get(&site.bus).and_then(|links| links.get(neighbour));
            let problem = || format!("bus {} has no key for its link to bus {neighbour}", site.bus);
            keys.copied().ok_or_else(|| BundleError::new(KEYS_FILE, problem()))
        };
        site.neighbours.iter().map(find).collect()
    }

    fn of_host(&self, plan: &FailoverPlan, host: HostId) -> Result<LinkKeys, BundleError> {
        let found = self.hosts.get(&plan.host).and_then(|others| others.get(&host));
        found.copied().ok_or_else(|| BundleError::new(HOST_KEYS_FILE, format!("host {host} has no key")))
    }
}

impl NodeConfig {
    /// Reads only the settings of the bundle in `dir`.
    pub fn read(dir: &Path) -> Result<Self, BundleError> {
        let path = dir.join(CONFIG_FILE);
        files::parse_config(&path, &files::read_text(&path)?)
    }
}

impl Bundle {
    /// Reads and checks the bundle in `dir`.
    pub fn read(dir: &Path) -> Result<Self, BundleError> {
        Self::with_settings(dir, &files::read_text(&dir.join(CONFIG_FILE))?)
    }

    /// The same, with this text in place of its `node.toml`.
    pub fn with_settings(dir: &Path, settings: &str) -> Result<Self, BundleError> {
        let bundle = Self {
            dir: dir.to_owned(),
            config: files::parse_config(&dir.join(CONFIG_FILE), settings)?,
            part: Part::read(dir)?,
            keys: Keys::read(dir)?,
            token: Self::read_token(dir)?,
            deposit_key: deposit_key::read(dir)?,
        };
        bundle.check()?;
        Ok(bundle)
    }

    /// The version of the bundle in `dir`, if this build can read it. Its other files do not say, so whoever rewrites one asks this.
    pub fn check_version(dir: &Path) -> Result<u32, BundleError> {
        let path = dir.join(CONFIG_FILE);
        files::check_version(&path, &files::read_text(&path)?)
    }

    /// Reads only the name of the node whose bundle is in `dir`.
    pub fn read_name(dir: &Path) -> Result<String, BundleError> {
        #[derive(Deserialize)]
        struct Named {
            name: String,
        }
        let path = dir.join(CONFIG_FILE);
        let named: Named =
            toml::from_str(&files::read_text(&path)?).map_err(|error| BundleError::new(path, error))?;
        Ok(named.name)
    }

    /// Reads only the token of the bundle in `dir`.
    pub fn read_token(dir: &Path) -> Result<String, BundleError> {
        Ok(files::read_text(&dir.join(TOKEN_FILE))?.trim().to_owned())
    }

    /// Its broker, if it has one.
    pub fn broker(&self) -> Result<Option<Broker>, BundleError> {
        let Some(BrokerConfig { address, certificate }) = &self.config.broker else { return Ok(None) };
        let refuse = |problem: String| BundleError::new(self.dir.join(CONFIG_FILE), problem);
        if self.config.name.contains(['/', '+', '#']) {
            return Err(refuse("with a broker, the name cannot hold `/`, `+` or `#`".to_owned()));
        }
        let endpoint = Endpoint::parse(address, mqtt::DEFAULT_PORT)
            .map_err(|error| refuse(format!("broker.address: {error}")))?;
        Broker::new(endpoint, &self.resolve(certificate)).map(Some)
    }

    /// Writes the bundle into its folder.
    pub fn write(&self) -> Result<(), BundleError> {
        std::fs::create_dir_all(&self.dir).map_err(|error| BundleError::new(&self.dir, error))?;
        files::write_config(&self.dir.join(CONFIG_FILE), &self.config)?;
        self.part.write(&self.dir)?;
        files::write_text(&self.dir.join(TOKEN_FILE), &format!("{}\n", self.token), files::SECRET)?;
        deposit_key::write(&self.dir, self.deposit_keys().current)?;
        self.keys.write(&self.dir)
    }

    /// It differs whenever a setting, a site or a secret does, and tells nothing of them.
    pub fn digest(&self) -> String {
        digest_of(&(&self.config, &self.part, &self.keys.links, &self.keys.hosts, &self.token))
    }

    /// The longest of its own timers, and of those that it still allows for.
    pub fn longest_timers(&self) -> Timers {
        let mut longest = match &self.config.devices {
            DevicesConfig::Sunspec(table) => table.timers(),
            DevicesConfig::Advisory {} => Timers::default(),
        };
        self.part.earlier_timers.values().for_each(|&earlier| longest.raise(earlier));
        longest
    }

    /// Where a path in the settings points.
    pub fn resolve(&self, path: &Path) -> PathBuf {
        self.dir.join(path)
    }

    /// The PEM files that its settings name.
    pub fn pem_files(&self) -> Vec<PathBuf> {
        let own = self.config.http.tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]);
        let csip = self.config.csip();
        let own = own.chain(csip.iter().flat_map(|csip| [&csip.certificate, &csip.key]));
        own.chain(self.config.broker.iter().map(|it| &it.certificate))
            .map(|path| self.resolve(path))
            .collect()
    }

    /// Its node, as its store knows it.
    pub fn store_owner(&self) -> StoreOwner<'_> {
        let is_advisory = matches!(self.config.devices, DevicesConfig::Advisory {});
        StoreOwner { fleet: self.part.fleet, sites: &self.part.sites, is_advisory }
    }

    /// The file of its history, if it keeps one.
    pub fn history_file(&self) -> Option<PathBuf> {
        let file = self.config.history()?.file.unwrap_or("history.db".into());
        Some(self.resolve(&self.history_base().join(file)))
    }

    /// The buses whose meters are not read, since they are fed over other lines.
    pub fn unread_meters(&self) -> Vec<BusId> {
        let DevicesConfig::Sunspec(config) = &self.config.devices else { return Vec::new() };
        config.meters.iter().filter(|meter| !self.part.is_fed_through(meter)).map(|meter| meter.bus).collect()
    }

    /// Its former sites, with only the devices that still have units. Steppers need no release.
    pub fn former_sites(&self) -> Vec<FormerSite> {
        let mut sites = self.part.former_sites.clone();
        for FormerSite { site, .. } in &mut sites {
            site.wiring.iter_mut().for_each(|wiring| wiring.steppers.clear());
            if let DevicesConfig::Sunspec(config) = &self.config.devices {
                site.devices.retain(|device| config.unit_of(device.id).is_some());
            }
        }
        sites
    }

    /// What its host is told. `devices` are the timings of its driver, if it has one.
    pub fn host_config(&self, devices: Option<DeviceTiming>) -> Result<feederwide_host::Config, BundleError> {
        let NodeConfig { solver: method, policy, .. } = self.config;
        let (rate_bit_s, clock) = (self.config.links.rate_bit_s, ClockId::of_host(&self.config.name));
        let settings = Settings {
            method,
            policy,
            link_rate_bit_s: rate_bit_s,
            inner_links: Default::default(),
            speaks: Default::default(),
            clock,
            devices,
        };
        let shard_of = self.part.shard_of();
        let serial = |device: &Device| match &self.config.devices {
            DevicesConfig::Sunspec(config) => Some((device.id, config.unit_of(device.id)?.serial.clone()?)),
            DevicesConfig::Advisory {} => None,
        };
        let bus = |site: &Site| {
            Ok(BusConfig {
                site: self.part.with_identity(site),
                revision: self.part.revisions.get(&site.bus).copied().unwrap_or(0),
                keys: self.keys.of_site(site)?,
                home: shard_of[&site.bus],
                shrunk_at: self.part.shrunk_at.get(&site.bus).copied(),
                moved_in: (site.devices.iter())
                    .filter_map(|device| Some((device.id, *self.part.moved_in.get(&device.id)?)))
                    .collect(),
                earlier_timing: self.part.earlier_timers.get(&site.bus).copied().unwrap_or_default().timing(),
                planning: self.part.planning.get(&site.bus).cloned().map(Into::into),
                serials: site.devices.iter().filter_map(serial).collect(),
                referral: self.referral(site.bus),
            })
        };
        let buses = self.part.sites.iter().map(bus).collect::<Result<_, _>>()?;
        let plan = self.part.failover.clone().unwrap_or_default();
        let key = |peer| Ok((peer, self.keys.of_host(&plan, peer)?));
        let keys = plan.peers().into_iter().map(key).collect::<Result<_, _>>()?;
        let homes = plan.candidates.iter().filter_map(|(&bus, hosts)| Some((bus, *hosts.first()?)));
        let adjacent = homes.filter(|_| !plan.has_standbys()).collect();
        let former_link = |&FormerLink { parent, home, child, .. }| {
            let (address, keys) =
                (Address { to: child, from: parent }, *self.keys.links.get(&parent)?.get(&child)?);
            Some(feederwide_host::FormerLink { address, keys, home, has_standbys: plan.has_standbys() })
        };
        let former_links = self.part.former_links.iter().filter_map(former_link).collect();
        let former_site = |FormerSite { site, home }| feederwide_host::FormerSite {
            site,
            home: plan.has_standbys().then_some(home),
        };
        let former_sites = self.former_sites().into_iter().map(former_site).collect();
        let FailoverPlan { host, groups, revisions, .. } = plan;
        let failover = feederwide_failover::Config { host, groups, keys, revisions, rate_bit_s };
        let unsupplied = self.part.unsupplied.clone();
        Ok(feederwide_host::Config {
            settings,
            buses,
            adjacent,
            unsupplied,
            former_sites,
            former_links,
            failover,
            own_key: self.deposit_keys(),
        })
    }

    fn check(&self) -> Result<(), BundleError> {
        let refuse = |file, problem| BundleError::new(self.dir.join(file), problem);
        if self.token.len() < TOKEN_CHARS_MIN {
            return Err(refuse(TOKEN_FILE, format!("a token has at least {TOKEN_CHARS_MIN} characters")));
        }
        if self.config.links.rate_bit_s == Some(0) {
            return Err(refuse(CONFIG_FILE, "links.rate_bit_s is 0".to_owned()));
        }
        if let Some(what) =
            self.part.registered.as_ref().and_then(|it| self.config.devices.departure_from(it))
        {
            let problem = format!(
                "[devices] differs from the fleet's register in {what}. Install node.toml together with sites.json. \
                 To change [devices], edit the register and run `feederwide change`"
            );
            return Err(refuse(CONFIG_FILE, problem));
        }
        if let DevicesConfig::Sunspec(config) = &self.config.devices {
            config.check(&self.part.sites).map_err(|problem| refuse(CONFIG_FILE, problem.to_string()))?;
        }
        self.part.check().map_err(|problem| refuse(SITES_FILE, problem.to_string()))?;
        self.host_config(None).map(drop)
    }
}

fn digest_of(value: &impl serde::Serialize) -> String {
    blake3::hash(&serde_json::to_vec(value).expect("plain data always serialises")).to_string()
}

#[cfg(test)]
impl Bundle {
    /// A bundle with the default settings, and no keys.
    pub(crate) fn for_test(part: Part) -> Self {
        let settings = "version = 3
            name = 'test'
            data_dir = 'data'
            links.listen = '127.0.0.1:0'
            devices.driver = 'advisory'";
        let config = toml::from_str(settings).unwrap();
        Self { dir: ".".into(), config, part, keys: Keys::default(), token: String::new(), deposit_key: None }
    }
}
