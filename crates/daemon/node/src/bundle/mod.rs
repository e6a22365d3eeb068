//! A bundle: the folder that tells one node all it will ever know of the network.
//!
//! | file | content |
//! | --- | --- |
//! | `node.toml` | the [settings](NodeConfig), with the format's version |
//! | `sites.json` | its own buses, and the addresses of their neighbours on other nodes |
//! | `keys.json` | the keys of its own links (secret) |
//! | `host-keys.json` | the keys that it shares with the hosts of its groups (secret) |
//! | `token` | the credential for its HTTP API (secret) |
//!
//! A running node reads it again on SIGHUP.

mod config;
mod devices;
mod earlier;
mod endpoint;
mod failover;
pub mod files;
pub mod parcel;
mod zones;

pub use config::*;
pub use devices::*;
pub use earlier::OLDEST_BUNDLE_VERSION;
pub use endpoint::Endpoint;
pub use failover::FailoverPlan;
pub use files::BundleError;
pub use zones::{ZonedHost, describe_zone_losses, enclosing_zones};

use crate::StoreOwner;
use crate::mqtt::{self, Broker};
use anyhow::{Result, anyhow, ensure};
use feederwide_controller::{Address, ClockId, LinkKeys};
use feederwide_host::{BusConfig, Settings};
use feederwide_model::{BusId, Device, DeviceId, DeviceTiming, HostId, Site, UnixTime};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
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
}

/// One node's part of the network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// Drawn when the fleet was provisioned, and the same on all its hosts. A node believes no store of another fleet.
    #[serde(default)]
    pub fleet: u32,
    /// The change that wrote it, or 0.
    #[serde(default)]
    pub revision: u64,
    /// In a fleet with a register, the `[devices]` that follows from that. The node accepts no other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registered: Option<DevicesConfig>,
    /// How the case is known to differ from the network that it was imported from, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub differs_in: Option<String>,
    /// The buses it can control. With standbys, those are its own and those that it stands by for.
    pub sites: Vec<Site>,
    /// For those of them that lie behind a tap, the case's voltage over the real one, which devices measure.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub referrals: BTreeMap<BusId, f64>,
    /// For those of them that have been altered since the fleet was provisioned, the time of the last such change in Unix milliseconds.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub revisions: BTreeMap<BusId, u64>,
    /// The `host:port` of each adjacent bus that another node controls.
    pub peers: BTreeMap<BusId, String>,
    /// The buses that were among those or its own until they were switched out, or removed with devices.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unsupplied: BTreeSet<BusId>,
    /// Those that it could run, and that have devices to release.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_sites: Vec<FormerSite>,
    /// The links over which its shards fed those of other shards. Their keys stay until the next rotation.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_links: Vec<FormerLink>,
    /// Its groups and shards. A host has none if it has no standbys, and no other host has a bus next to one of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failover: Option<FailoverPlan>,
    /// For each of its buses that a change has taken a device from, when that last was.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shrunk_at: BTreeMap<BusId, UnixTime>,
    /// For each of its devices that may have come from another bus or host, the revision of its site in which it did.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub moved_in: BTreeMap<DeviceId, u64>,
    /// For each of its buses that is to wait for a removed or moved device, the longest timers of the hosts that drove that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub earlier_timers: BTreeMap<BusId, Timers>,
    /// For each of its buses that is switched out or is fed from another bus than at first, that first parent.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub first_parents: BTreeMap<BusId, BusId>,
    /// Those of its batteries that have a capacity, and so need a reading with each forecast.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub batteries: BTreeSet<DeviceId>,
}

/// A bus that has been switched out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormerSite {
    /// As it was then, without the devices that have since moved to a bus with supply, or been removed.
    pub site: Site,
    /// Its shard.
    pub home: HostId,
}

/// A link to a child that has been switched out, and whose host may not know that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormerLink {
    /// The bus that fed it.
    pub parent: BusId,
    /// The shard of that.
    pub home: HostId,
    /// The bus.
    pub child: BusId,
    /// The `host:port` of each other host that could run it.
    pub hosts: BTreeMap<HostId, String>,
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
        };
        bundle.check()?;
        Ok(bundle)
    }

    /// Refuses the bundle in `dir` if this build cannot read its version. Its other files do not say, so whoever rewrites one asks this.
    pub fn check_version(dir: &Path) -> Result<(), BundleError> {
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
        self.keys.write(&self.dir)
    }

    /// Where a path in the settings points.
    pub fn resolve(&self, path: &Path) -> PathBuf {
        self.dir.join(path)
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
                serials: site.devices.iter().filter_map(serial).collect(),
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

impl Part {
    /// Reads that of the bundle in `dir`, without checking it.
    pub fn read(dir: &Path) -> Result<Self, BundleError> {
        earlier::read_part(&dir.join(SITES_FILE))
    }

    /// Replaces that of the bundle in `dir`, atomically.
    pub fn write(&self, dir: &Path) -> Result<(), BundleError> {
        files::write_json(&dir.join(SITES_FILE), self, files::PUBLIC)
    }

    /// The last change that it tells of.
    pub fn newest_revision(&self) -> u64 {
        let of_shards = self.failover.iter().flat_map(|plan| plan.revisions.values());
        self.revisions.values().chain(of_shards).copied().fold(self.revision, u64::max)
    }

    /// The buses that were provisioned on this node, without those that it only stands by for.
    pub fn home_buses(&self) -> Vec<BusId> {
        let all = || self.sites.iter().map(|site| site.bus).collect();
        self.failover.as_ref().map_or_else(all, |plan| plan.shards[&plan.host].clone())
    }

    /// Whether a meter is on the line that feeds its bus now. A change may have turned that line round, or opened it.
    pub(crate) fn is_fed_through(&self, meter: &SunSpecMeter) -> bool {
        let Some(parent) = meter.parent.or(self.first_parents.get(&meter.bus).copied()) else { return true };
        let site = self.sites.iter().find(|site| site.bus == meter.bus);
        site.is_none_or(|site| site.parent_port().is_some_and(|port| site.neighbours[port] == parent))
    }

    /// The shard of each of its buses.
    pub fn shard_of(&self) -> BTreeMap<BusId, HostId> {
        let alone = || self.sites.iter().map(|site| (site.bus, HostId::default())).collect();
        self.failover.as_ref().map_or_else(alone, FailoverPlan::shard_of)
    }

    /// The `host:port` of each other host that it knows of.
    pub fn host_addresses(&self) -> BTreeMap<HostId, &str> {
        let former = self.former_links.iter().flat_map(|link| &link.hosts);
        let former = former.map(|(&host, address)| (host, address.as_str()));
        let Some(plan) = &self.failover else { return former.collect() };
        let home_of = |bus| plan.candidates.get(bus)?.first();
        let homes = self.peers.iter().filter_map(|(bus, address)| Some((home_of(bus)?, address)));
        let others = homes.chain(&plan.addresses).filter(|(host, _)| **host != plan.host);
        former.chain(others.map(|(&host, address)| (host, address.as_str()))).collect()
    }

    fn check(&self) -> Result<()> {
        let mut own = BTreeMap::new();
        for site in &self.sites {
            check_site(site).map_err(|problem| anyhow!("bus {}: {problem}", site.bus))?;
            ensure!(own.insert(site.bus, site).is_none(), "bus {} appears twice", site.bus);
        }
        for Site { bus, neighbours, .. } in &self.sites {
            let is_supplied = neighbours.iter().chain([bus]).all(|bus| !self.unsupplied.contains(bus));
            ensure!(is_supplied, "bus {bus}: it or a neighbour is listed as unsupplied");
            for neighbour in neighbours {
                let is_reachable = match own.get(neighbour) {
                    Some(other) => other.neighbours.contains(bus),
                    None => self.peers.contains_key(neighbour) && self.failover.is_some(),
                };
                ensure!(is_reachable, "bus {bus}: its neighbour {neighbour} has no address or no link back");
            }
        }
        let mut devices = BTreeSet::from_iter(self.sites.iter().flat_map(Site::equipment));
        for FormerSite { site, .. } in &self.former_sites {
            check_site(site).map_err(|problem| anyhow!("bus {}: {problem}", site.bus))?;
            let is_former = self.unsupplied.contains(&site.bus) && own.insert(site.bus, site).is_none();
            ensure!(
                is_former,
                "bus {} has a former site, but is repeated or not listed as unsupplied",
                site.bus
            );
            for Device { id, .. } in &site.devices {
                ensure!(devices.insert(*id), "bus {}: its device {id} is at another bus too", site.bus);
            }
        }
        for FormerLink { child, .. } in &self.former_links {
            ensure!(
                self.unsupplied.contains(child),
                "bus {child} has a former link, but is not listed as unsupplied"
            );
        }
        self.failover.iter().try_for_each(|plan| plan.check(&self.sites, &self.host_addresses()))
    }
}

/// JSON has no NaN or infinity, so only signs and orders are left to check.
fn check_site(site: &Site) -> Result<()> {
    let distinct: BTreeSet<_> = site.neighbours.iter().chain([&site.bus]).collect();
    let are_sound =
        distinct.len() > site.neighbours.len() && (site.line.is_none() || !site.neighbours.is_empty());
    ensure!(are_sound, "its neighbours must be distinct, and begin with its parent if it has a line");
    let (least, most) = (site.v_min_pu, site.v_max_pu);
    ensure!(0.0 < least && least <= most, "v_min_pu {least} to v_max_pu {most} is no range");
    site.wiring.iter().try_for_each(|wiring| wiring.check(site)).map_err(anyhow::Error::msg)?;
    let of_line = site.line.iter().flat_map(|line| {
        [("r_pu", line.r_pu), ("x_pu", line.x_pu), ("i_max_pu", line.i_max_pu.unwrap_or(0.0))]
    });
    let of_devices = site.devices.iter().flat_map(|device| {
        [("s_max_mva", device.s_max_mva), ("cost_pp", device.cost_pp), ("cost_qq", device.cost_qq)]
    });
    let of_jumps = site.jumps.iter().flat_map(|jumps| {
        [("pushes_pu", jumps.pushes_pu[0].min(jumps.pushes_pu[1])), ("current_pu", jumps.current_pu)]
    });
    for (name, value) in of_line.chain(of_devices).chain(of_jumps) {
        ensure!(value >= 0.0, "{name} is negative: {value}");
    }
    for Device { id, s_max_mva, q_per_p, .. } in &site.devices {
        let ratio = q_per_p.unwrap_or(0.0);
        ensure!(Device::RATINGS_MVA.contains(s_max_mva), "device {id}: s_max_mva {s_max_mva:?} is absurd");
        ensure!(Device::RATIOS.contains(&ratio), "device {id}: q_per_p {ratio:?} is absurd");
    }
    Ok(())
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
        Self { dir: ".".into(), config, part, keys: Keys::default(), token: String::new() }
    }
}
