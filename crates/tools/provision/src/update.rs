//! Bringing a fleet's bundles into line with a case that has changed, touching as few of them as possible.
//!
//! Every bus stays on its host, and with standbys every group stays as it is. A link keeps its key unless it is new or
//! is now fed from its other end. So two buses that disagree about which of them feeds the other cannot talk.

use crate::{BROKER_CERTIFICATE_FILE, Division, FORECASTS_FILE, Host, bundles_in, fresh_key};
use anyhow::{Context, Result, bail, ensure};
use feederwide_controller::LinkKeys;
use feederwide_failover::Group;
use feederwide_grid::Case;
use feederwide_model::{BusId, HostId, Site};
use feederwide_node::{Bundle, DevicesConfig, HttpConfig, Keyring, LinksConfig, NodeConfig, Part};
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

/// What a change means for one host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Its bundle changes. These of its buses, or of those that it stands by for, are new, gone or different.
    Changed(Vec<BusId>),
    /// It joins the fleet.
    New,
    /// It has no bus left.
    Retired,
}

/// All that must be written to bring the bundles in a folder into line with a case.
pub struct Update<'a> {
    division: Division<'a>,
    /// The folder of the bundles.
    dir: PathBuf,
    steps: Vec<(String, Effect, Step)>,
}

enum Step {
    Rewrite { host: usize, dir: PathBuf, part: Box<Part>, keys: Keyring },
    Create { bundle: Box<Bundle>, like: PathBuf },
    Remove(PathBuf),
}

/// A bundle as it is now.
struct Existing {
    dir: PathBuf,
    name: String,
    part: Part,
    keys: Keyring,
}

impl<'a> Update<'a> {
    /// Writes nothing yet. A new bus goes to the host that `placed` names, which may be new, or else to its parent's.
    pub fn plan(case: &'a Case, dir: &Path, placed: &BTreeMap<BusId, Host>) -> Result<Self> {
        let mut old: Vec<_> = bundles_in(dir)?.into_par_iter().map(Existing::read).collect::<Result<_>>()?;
        old.sort_by_key(|bundle| bundle.part.failover.as_ref().map(|plan| plan.host));
        check_complete(&old).with_context(|| dir.display().to_string())?;
        let hosts = place_buses(case, &old, placed)?;
        let (hosts, retired): (Vec<_>, Vec<_>) = hosts.into_iter().partition(|host| !host.buses.is_empty());
        let by_name: HashMap<_, _> = old.iter().map(|bundle| (bundle.name.as_str(), bundle)).collect();

        let plans = old.iter().filter_map(|bundle| bundle.part.failover.as_ref());
        let groups: Vec<_> = plans
            .flat_map(|plan| plan.groups.iter().find(|group| group.home == plan.host).cloned())
            .filter(Group::has_standbys)
            .collect();
        ensure!(
            groups.is_empty() || (retired.is_empty() && hosts.len() == old.len()),
            "this change adds or retires a host, and with standbys that changes the groups: provision the fleet anew"
        );
        let mut division = Division::new(case, hosts)?.with_groups(groups);
        let mut unused =
            (0..).map(HostId).filter(|&number| old.iter().all(|bundle| bundle.number() != Some(number)));
        let number = |host: &Host| {
            by_name.get(host.name.as_str()).and_then(|own| own.number()).or_else(|| unused.next())
        };
        division.numbers = division.hosts.iter().filter_map(number).collect();
        let keys = link_keys(case, &old);

        let mut steps = Vec::new();
        for (index, host) in division.hosts.iter().enumerate() {
            let (mut part, keys) = (division.part_of(index), division.keyring_of(index, &keys));
            if let Some(own) = by_name.get(host.name.as_str()) {
                own.count_revisions(&mut part);
            }
            let (effect, step) = match by_name.get(host.name.as_str()) {
                Some(own) if own.is_same(&part, &keys) => continue,
                Some(own) => (
                    Effect::Changed(differing_buses(&own.part, &part)),
                    Step::Rewrite { host: index, dir: own.dir.clone(), part: Box::new(part), keys },
                ),
                None => {
                    let bundle = new_bundle(host, dir, &old[0].dir, part, keys)?;
                    (Effect::New, Step::Create { bundle: Box::new(bundle), like: old[0].dir.clone() })
                }
            };
            steps.push((host.name.clone(), effect, step));
        }
        for Host { name, .. } in retired {
            let step = Step::Remove(by_name[name.as_str()].dir.clone());
            steps.push((name, Effect::Retired, step));
        }
        Ok(Self { division, dir: dir.to_owned(), steps })
    }

    /// The hosts that are affected, by name.
    pub fn effects(&self) -> impl Iterator<Item = (&str, &Effect)> {
        self.steps.iter().map(|(name, effect, _)| (name.as_str(), effect))
    }

    /// How many hosts the fleet will have.
    pub fn hosts(&self) -> usize {
        self.division.hosts.len()
    }

    /// Writes the affected bundles, and deletes those of retired hosts.
    pub fn write(&self) -> Result<()> {
        for (_, _, step) in &self.steps {
            match step {
                Step::Rewrite { host, dir, part, keys } => {
                    keys.write(dir)?;
                    part.write(dir)?;
                    if dir.join(FORECASTS_FILE).exists() {
                        self.division.write_forecasts(*host, dir)?;
                    }
                }
                Step::Create { bundle, like } => {
                    bundle.write()?;
                    if bundle.config.broker.is_some() {
                        fs::copy(
                            like.join(BROKER_CERTIFICATE_FILE),
                            bundle.dir.join(BROKER_CERTIFICATE_FILE),
                        )?;
                    }
                }
                Step::Remove(dir) => {
                    fs::remove_dir_all(dir).with_context(|| format!("removing {}", dir.display()))?;
                }
            }
        }
        self.division.write_roster(&self.dir)
    }
}

impl Existing {
    fn read(dir: PathBuf) -> Result<Self> {
        Ok(Self { name: Bundle::read_name(&dir)?, part: Part::read(&dir)?, keys: Keyring::read(&dir)?, dir })
    }

    fn number(&self) -> Option<HostId> {
        self.part.failover.as_ref().map(|plan| plan.host)
    }

    /// Gives each shard of its next `part` its present revision, or the next if any of the shard's buses differs.
    fn count_revisions(&self, part: &mut Part) {
        let differing = differing_buses(&self.part, part);
        let (Some(old), Some(new)) = (&self.part.failover, &mut part.failover) else { return };
        new.revisions = old.revisions.clone();
        for (home, buses) in new.shards.iter().filter(|_| old.has_standbys()) {
            if buses
                .iter()
                .chain(old.shards.get(home).into_iter().flatten())
                .any(|bus| differing.binary_search(bus).is_ok())
            {
                *new.revisions.entry(*home).or_default() += 1;
            }
        }
    }

    /// The order of a bundle's buses follows the tree, so it can change where nothing else does.
    fn is_same(&self, part: &Part, keys: &Keyring) -> bool {
        let sorted = |part: &Part| {
            let mut part = part.clone();
            part.sites.sort_by_key(|site| site.bus);
            part.failover.iter_mut().flat_map(|plan| plan.shards.values_mut()).for_each(|buses| buses.sort());
            part
        };
        let all = |keys: &Keyring| Vec::from_iter(keys.0.values().flat_map(BTreeMap::values).map(bytes));
        sorted(&self.part) == sorted(part) && all(&self.keys) == all(keys)
    }
}

/// The hosts of the bundles in a folder, each with its own buses. They are in the order of their numbers.
/// It reads no key and no token.
pub fn hosts_in(dir: &Path) -> Result<Vec<Host>> {
    let read = |dir: PathBuf| {
        let part = Part::read(&dir)?;
        let host = Host { buses: part.home_buses(), ..bundle_host(&Bundle::read_name(&dir)?, &part)? };
        Ok((part.failover.map(|plan| plan.host), host))
    };
    let mut hosts: Vec<_> = bundles_in(dir)?.into_par_iter().map(read).collect::<Result<_>>()?;
    hosts.sort_by_key(|&(number, _)| number);
    Ok(hosts.into_iter().map(|(_, host)| host).collect())
}

/// Without its buses.
fn bundle_host(name: &str, part: &Part) -> Result<Host> {
    let address = part
        .address
        .as_ref()
        .with_context(|| format!("the bundle of {name} has no address; provision anew"))?;
    Ok(Host { name: name.to_owned(), ..Host::parse(address)? })
}

/// The buses of a bundle that is missing from the folder would otherwise be taken for new ones, and moved.
fn check_complete(old: &[Existing]) -> Result<()> {
    let present: std::collections::HashSet<_> =
        old.iter().filter_map(|bundle| bundle.part.address.as_ref()).collect();
    for bundle in old.iter().filter(|bundle| bundle.part.address.is_some()) {
        if let Some(absent) = bundle.part.peers.values().find(|address| !present.contains(address)) {
            bail!("the bundle of {absent} is missing, which is a neighbour of {}", bundle.name);
        }
    }
    Ok(())
}

/// The existing hosts in their order and then the new ones, each with its buses.
fn place_buses(case: &Case, old: &[Existing], placed: &BTreeMap<BusId, Host>) -> Result<Vec<Host>> {
    let mut hosts: Vec<_> =
        old.iter().map(|bundle| bundle_host(&bundle.name, &bundle.part)).collect::<Result<_>>()?;
    let homes = old.iter().enumerate().map(|(host, bundle)| (host, bundle.part.home_buses()));
    let mut host_of: HashMap<_, _> =
        homes.flat_map(|(host, buses)| buses.into_iter().map(move |bus| (bus, host))).collect();
    for (&bus, host) in placed {
        let known = hosts.iter().position(|known| known.address == host.address || known.name == host.name);
        host_of.insert(bus, known.unwrap_or(hosts.len()));
        hosts.extend(known.is_none().then(|| host.clone()));
    }
    for site in case.sites() {
        let parent = site.parent_port().map(|port| site.neighbours[port]);
        let host = host_of.get(&site.bus).or_else(|| host_of.get(&parent?)).copied();
        let host = host.with_context(|| format!("bus {} is a new source, and needs a host", site.bus))?;
        host_of.insert(site.bus, host);
        hosts[host].buses.push(site.bus);
    }
    Ok(hosts)
}

/// By the index of the bus that each link feeds.
fn link_keys(case: &Case, old: &[Existing]) -> Vec<LinkKeys> {
    // By parent and child: the key that all the copies of that link's ends have, if they agree.
    let mut held = HashMap::<(BusId, BusId), Option<LinkKeys>>::new();
    for (bundle, site) in
        old.iter().flat_map(|bundle| bundle.part.sites.iter().map(move |site| (bundle, site)))
    {
        for (port, &other) in site.neighbours.iter().enumerate() {
            let link = if site.parent_port() == Some(port) { (other, site.bus) } else { (site.bus, other) };
            let key = bundle.keys.0.get(&site.bus).and_then(|links| links.get(&other)).copied();
            held.entry(link)
                .or_insert(key)
                .take_if(|earlier| Some(bytes(earlier)) != key.as_ref().map(bytes));
        }
    }
    let kept = |site: &Site| *held.get(&(site.neighbours[site.parent_port()?], site.bus))?;
    case.sites().iter().map(|site| kept(site).unwrap_or_else(|| fresh_key().into())).collect()
}

/// For comparing keys, which have no `==` of their own.
fn bytes(keys: &LinkKeys) -> [Option<[u8; 32]>; 2] {
    [Some(keys.current), keys.also_accepted].map(|key| key.map(|key| key.0))
}

fn differing_buses(old: &Part, new: &Part) -> Vec<BusId> {
    let [old, new] =
        [old, new].map(|part| BTreeMap::from_iter(part.sites.iter().map(|site| (site.bus, site))));
    let differing = old.keys().chain(new.keys()).filter(|bus| old.get(bus) != new.get(bus));
    std::collections::BTreeSet::from_iter(differing).into_iter().copied().collect()
}

/// It takes the settings that all hosts share from the bundle in `like`.
fn new_bundle(host: &Host, dir: &Path, like: &Path, part: Part, keys: Keyring) -> Result<Bundle> {
    let like = NodeConfig::read(like)?;
    let config = NodeConfig {
        name: host.name.clone(),
        links: LinksConfig { listen: host.links, ..like.links },
        http: HttpConfig { listen: host.http, tls: None },
        devices: DevicesConfig::Advisory {},
        ..like
    };
    let (dir, token) = (dir.join(&host.name), fresh_key().into());
    Ok(Bundle { dir, config, part, keys, host_keys: Keyring::default(), token })
}
