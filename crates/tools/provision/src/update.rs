//! Bringing a fleet's bundles into line with a case that has changed, touching as few of them as possible.
//!
//! Every bus stays on its host, and `regroup` says what becomes of the groups. A link keeps its key unless it is new or
//! is now fed from its other end. So two buses that disagree about which of them feeds the other cannot talk.

use crate::regroup::{refill, vacate};
use crate::{BROKER_CERTIFICATE_FILE, Division, FORECASTS_FILE, Host, fresh_key, hosts_in};
use anyhow::{Context, Result, ensure};
use feederwide_controller::LinkKeys;
use feederwide_failover::Group;
use feederwide_grid::Case;
use feederwide_model::{BusId, HostId, Site};
use feederwide_node::{Bundle, DevicesConfig, HttpConfig, Keyring, LinksConfig, NodeConfig, Part};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};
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
    Rewrite { host: usize, share: Box<Share> },
    Create { bundle: Box<Bundle>, like: PathBuf },
    Remove,
}

/// What a change can alter in a bundle.
struct Share {
    part: Part,
    keys: Keyring,
    host_keys: Keyring<HostId>,
}

/// The bundles as they are now, by the numbers of their hosts.
type Existing = BTreeMap<HostId, Share>;

impl<'a> Update<'a> {
    /// Writes nothing yet. A new bus goes to the host that `placed` names, which may be new, or else to its parent's.
    ///
    /// With `are_retired_off`, the operator vouches that every host that was retired by an earlier change is off for good.
    pub fn plan(
        case: &'a Case,
        dir: &Path,
        placed: &BTreeMap<BusId, Host>,
        are_retired_off: bool,
    ) -> Result<Self> {
        let listed = hosts_in(dir)?;
        let read =
            |(number, host): (usize, &Host)| Ok((HostId(number as u32), Share::read(&dir.join(&host.name))?));
        let present = listed.par_iter().enumerate().filter(|(_, host)| !host.is_retired());
        let old: Existing = present.map(read).collect::<Result<_>>()?;
        let division = Division::new(case, place_buses(case, &listed, placed)?)?;
        let groups = next_groups(&division, &old, are_retired_off)?;
        let division = division.with_groups(groups);
        let like = listed.iter().find(|host| !host.is_retired()).context("the roster has no host")?;
        let like = dir.join(&like.name);

        let mut steps = Vec::new();
        for (number, share) in next_shares(&division, &old) {
            let (index, name) = (number.0 as usize, division.hosts[number.0 as usize].name.clone());
            match old.get(&number) {
                Some(own) if own.is_same(&share) => {}
                Some(own) => {
                    let effect = Effect::Changed(differing_buses(&own.part, &share.part));
                    steps.push((name, effect, Step::Rewrite { host: index, share: Box::new(share) }));
                }
                None => {
                    let Share { part, keys, host_keys } = share;
                    let bundle =
                        Bundle { host_keys, ..new_bundle(&division.hosts[index], dir, &like, part, keys)? };
                    steps.push((
                        name,
                        Effect::New,
                        Step::Create { bundle: Box::new(bundle), like: like.clone() },
                    ));
                }
            }
        }
        for (before, _) in listed
            .iter()
            .zip(&division.hosts)
            .filter(|(before, now)| !before.is_retired() && now.is_retired())
        {
            steps.push((before.name.clone(), Effect::Retired, Step::Remove));
        }
        Ok(Self { division, dir: dir.to_owned(), steps })
    }

    /// The hosts that are affected, by name.
    pub fn effects(&self) -> impl Iterator<Item = (&str, &Effect)> {
        self.steps.iter().map(|(name, effect, _)| (name.as_str(), effect))
    }

    /// The fleet as it will be.
    pub fn division(&self) -> &Division<'a> {
        &self.division
    }

    /// Writes the affected bundles, and deletes those of retired hosts. The roster never names a bundle that is not
    /// there, and no bundle names a host before the roster does. So it can be interrupted, and then planned again.
    pub fn write(&self) -> Result<()> {
        for (_, _, step) in &self.steps {
            let Step::Create { bundle, like } = step else { continue };
            bundle.write()?;
            if bundle.config.broker.is_some() {
                fs::copy(like.join(BROKER_CERTIFICATE_FILE), bundle.dir.join(BROKER_CERTIFICATE_FILE))?;
            }
        }
        self.division.write_roster(&self.dir)?;
        for (name, _, step) in &self.steps {
            let dir = self.dir.join(name);
            match step {
                Step::Rewrite { host, share } => {
                    share.keys.write(&dir)?;
                    share.host_keys.write_hosts(&dir)?;
                    share.part.write(&dir)?;
                    if dir.join(FORECASTS_FILE).exists() {
                        self.division.write_forecasts(*host, &dir)?;
                    }
                }
                Step::Create { .. } => {}
                Step::Remove => {
                    fs::remove_dir_all(&dir).with_context(|| format!("removing {}", dir.display()))?
                }
            }
        }
        Ok(())
    }
}

impl Share {
    fn read(dir: &Path) -> Result<Self> {
        Ok(Self { part: Part::read(dir)?, keys: Keyring::read(dir)?, host_keys: Keyring::read_hosts(dir)? })
    }

    /// The order of a bundle's buses follows the tree, so it can change where nothing else does.
    fn is_same(&self, other: &Self) -> bool {
        let content = |share: &Self| {
            let mut part = share.part.clone();
            part.sites.sort_by_key(|site| site.bus);
            part.failover.iter_mut().flat_map(|plan| plan.shards.values_mut()).for_each(|buses| buses.sort());
            let links = share.keys.0.values().flat_map(BTreeMap::values);
            let keys = links.chain(share.host_keys.0.values().flat_map(BTreeMap::values));
            (part, Vec::from_iter(keys.map(bytes)))
        };
        content(self) == content(other)
    }
}

/// The listed hosts in their places and then the new ones, each with its buses. One that has none left is retired.
fn place_buses(case: &Case, listed: &[Host], placed: &BTreeMap<BusId, Host>) -> Result<Vec<Host>> {
    let (mut hosts, mut host_of) = (listed.to_vec(), HashMap::new());
    for (index, host) in hosts.iter_mut().enumerate() {
        host_of.extend(host.buses.drain(..).map(|bus| (bus, index)));
    }
    for (&bus, host) in placed {
        let known = hosts.iter().position(|known| known.address == host.address || known.name == host.name);
        let index = known.unwrap_or(hosts.len());
        ensure!(*host_of.entry(bus).or_insert(index) == index, "bus {bus} cannot move to another host");
        hosts.extend(known.is_none().then(|| host.clone()));
    }
    for site in case.sites() {
        let parent = site.parent_port().map(|port| site.neighbours[port]);
        let host = host_of.get(&site.bus).or_else(|| host_of.get(&parent?)).copied();
        let host = host.with_context(|| format!("bus {} is a new source, and needs a host", site.bus))?;
        host_of.insert(site.bus, host);
        hosts[host].buses.push(site.bus);
    }
    for (&bus, &host) in case.unsupplied().iter().filter_map(|bus| host_of.get_key_value(bus)) {
        hosts[host].buses.push(bus);
    }
    Ok(hosts.into_iter().map(|host| if host.buses.is_empty() { Host::retired() } else { host }).collect())
}

/// One for each number, or none at all in a fleet without standbys.
fn next_groups(division: &Division, old: &Existing, are_retired_off: bool) -> Result<Vec<Group>> {
    let plans = old.values().filter_map(|share| share.part.failover.as_ref());
    let own = plans.filter_map(|plan| plan.groups.iter().find(|group| group.home == plan.host));
    let kept = BTreeMap::from_iter(own.filter(|group| group.has_standbys()).map(|group| (group.home, group)));
    if kept.is_empty() {
        return Ok(Vec::new());
    }
    let alone =
        |home| Group { home: HostId(home as u32), standbys: Vec::new(), witnesses: Vec::new(), vacant: 0 };
    let mut groups = Vec::from_iter((0..division.hosts.len()).map(alone));
    let planned_groups = division.planned_groups();
    let least = Group::LEAST_HOSTS;
    ensure!(planned_groups.len() >= least, "a fleet with standbys must keep at least {least} hosts");
    for planned in planned_groups {
        let mut group = kept.get(&planned.home).map_or_else(|| planned.clone(), |&kept| kept.clone());
        if are_retired_off {
            refill(&mut group, &planned);
        }
        vacate(&mut group, |host| division.hosts[host.0 as usize].is_retired());
        let home = group.home.0 as usize;
        ensure!(
            group.members().count() >= group.quorums().to_gain,
            "the group of {} would lose its majority. Retire fewer hosts at a time, and refill the groups in between",
            division.hosts[home].name
        );
        groups[home] = group;
    }
    Ok(groups)
}

/// By the numbers of the hosts that remain.
fn next_shares(division: &Division, old: &Existing) -> BTreeMap<HostId, Share> {
    let held = |own: HostId, other: HostId| old.get(&own)?.host_keys.0.get(&own)?.get(&other).copied();
    let host_keys = division.host_keys(|a, b| held(a, b).or_else(|| held(b, a)));
    let link_keys = link_keys(division.case, old);
    let revisions = Vec::from_iter((0..division.groups.len()).map(|home| next_revision(division, old, home)));
    let share = |host: usize| {
        let mut part = division.part_of(host);
        if let Some(plan) = part.failover.as_mut().filter(|plan| plan.has_standbys()) {
            let counted = plan.shards.keys().map(|&home| (home, revisions[home.0 as usize]));
            plan.revisions = counted.filter(|&(_, revision)| revision > 0).collect();
        }
        let (keys, host_keys) = (division.keyring_of(host, &link_keys), host_keys.get(host));
        (HostId(host as u32), Share { part, keys, host_keys: host_keys.cloned().unwrap_or_default() })
    };
    (0..division.hosts.len()).filter(|&host| !division.hosts[host].is_retired()).map(share).collect()
}

/// The revision that the home of a shard has for it now, or the next if any of the shard's buses differs.
fn next_revision(division: &Division, old: &Existing, home: usize) -> u32 {
    let Some(Share { part, .. }) = old.get(&HostId(home as u32)) else { return 0 };
    let revision = part.failover.as_ref().and_then(|plan| plan.revisions.get(&plan.host).copied());
    let (before, now) = (part.home_buses().len(), &division.buses_of[home]);
    let known = BTreeMap::from_iter(part.sites.iter().map(|site| (site.bus, site)));
    let is_known = |site: &Site| known.get(&site.bus) == Some(&site);
    let is_same = before == now.len() && now.iter().all(|&bus| is_known(&division.case.sites()[bus]));
    revision.unwrap_or(0) + u32::from(!is_same)
}

/// By the index of the bus that each link feeds.
fn link_keys(case: &Case, old: &Existing) -> Vec<LinkKeys> {
    // By parent and child: the key that all the copies of that link's ends have, if they agree.
    let mut held = HashMap::<(BusId, BusId), Option<LinkKeys>>::new();
    for (bundle, site) in
        old.values().flat_map(|bundle| bundle.part.sites.iter().map(move |site| (bundle, site)))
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
    BTreeSet::from_iter(differing).into_iter().copied().collect()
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
