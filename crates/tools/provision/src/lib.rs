//! From a case and a list of hosts to one bundle for each host.

mod backup;
mod broker;
pub mod delivery;
mod earlier;
mod failover;
mod fleet;
mod hosts;
mod inquiry;
mod keys;
mod moves;
mod numbering;
mod occasion;
mod outline;
mod partition;
mod past;
mod register;
mod regroup;
mod relays;
mod renumberings;
mod replan;
mod roster;
mod rotation;
mod shallow_cut;
mod share;
mod spread;
#[cfg(test)]
mod tests;
mod untimed;
mod update;

pub use broker::{
    AccessList, BROKER_CERTIFICATE_FILE, BROKER_INSTALL_DIR, PUBLISHER, PublisherLogin, provision_broker,
};
pub use fleet::Fleet;
pub use hosts::Host;
pub use inquiry::Inquiry;
pub use numbering::{Numbering, Renumbered, Serials};
pub use occasion::Occasion;
pub use partition::partition;
pub use past::Past;
pub use register::{Draft, NewDevices, REGISTER_FILE, Register, draft_register};
pub use relays::{RELAY_PORT, RelayFiles, RelayRequest};
pub use renumberings::{Former, Renumbering, Renumberings};
pub use replan::Grouping;
pub use roster::{NEW_FLEET_FILE, ROSTER_FILE, Recipient, Roster, hosts_in};
pub use rotation::{Rotation, RotationStep};
pub use spread::{failover_groups, failover_groups_in_zones};
pub use update::{Effect, Request, Update};

use anyhow::{Context, Result, ensure};
use feederwide_controller::{Key, Method};
use feederwide_failover::Group;
use feederwide_grid::Case;
use feederwide_model::{BusId, Connection, DeviceId, Fingerprint, Forecast, HostId, Policy, Session};
use feederwide_node::{
    BUNDLE_VERSION, BrokerConfig, Bundle, DevicesConfig, Endpoint, FlowRow, HttpConfig, LinksConfig,
    NodeConfig, Row, Submission, UnitDriver,
};
use keys::FleetKeys;
use outline::Outlines;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// In a bundle: the host's own share of the case's forecasts, one JSON body a line.
pub const FORECASTS_FILE: &str = "forecasts.jsonl";

/// In a bundle: its provisional forecasts likewise, if it has any.
pub const PROVISIONAL_FILE: &str = "provisional.jsonl";

/// In a bundle: the node's durable state.
pub const DATA_DIR: &str = "data";

/// What all the bundles have in common.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The solver.
    pub solver: Method,
    /// What to commit if not everything can be kept or proved. It must be the same throughout a tree.
    pub policy: Policy,
    /// What each link can carry in each direction, if that is known.
    pub rate_bit_s: Option<u64>,
    /// The MQTT broker that forecasts come from, if any. Its own files are written by [`provision_broker`].
    pub broker: Option<Endpoint>,
}

/// A case divided among hosts.
pub struct Division<'a> {
    case: &'a Case,
    hosts: Vec<Host>,
    /// By bus index, when the register last changed for it. Empty unless a change has a register.
    dates: Vec<Option<u64>>,
    /// With a register, each host's `[devices]`.
    tables: BTreeMap<HostId, DevicesConfig>,
    /// By bus index.
    host_of: Vec<usize>,
    /// Likewise.
    trees: Vec<Option<Fingerprint>>,
    /// By host.
    buses_of: Vec<Vec<usize>>,
    /// By host: the group that decides who runs its buses. There are none without standbys.
    groups: Vec<Group>,
    /// Those that the groups are on their way to.
    next_groups: replan::NextGroups,
    /// By host: its own buses, and then those that it stands by for.
    runnable_on: Vec<Vec<usize>>,
    /// By host: the token that a new bundle of it gets.
    new_tokens: Vec<String>,
    /// That of the fleet that this one replaces, or the timers of the one that is being changed.
    past: Past,
    /// The devices whose numbers, if the case still has them, stand for other equipment than before.
    replaced: BTreeSet<DeviceId>,
    /// By bus index, for unbalanced buses: the first session with a load there, and its connection.
    first_loads: OnceLock<BTreeMap<usize, (Session, Connection)>>,
    occasion: Occasion,
}

impl<'a> Division<'a> {
    /// Gives each host a piece of the network, all with about the same traffic, unless the hosts name their buses.
    pub fn new(case: &'a Case, hosts: Vec<Host>) -> Result<Self> {
        let (nodes, buses) = (hosts.len(), case.sites().len());
        let host_of = if hosts.iter().all(|host| host.buses.is_empty()) {
            ensure!((1..=buses).contains(&nodes), "{buses} buses take from 1 to {buses} nodes, not {nodes}");
            partition::partition(case.network(), nodes)
        } else {
            as_named(case, &hosts)?
        };
        let mut buses_of = vec![Vec::new(); nodes];
        host_of.iter().enumerate().for_each(|(bus, &host)| buses_of[host].push(bus));
        Ok(Self {
            case,
            dates: Vec::new(),
            tables: BTreeMap::new(),
            hosts,
            trees: Fingerprint::of_hosted_trees(case.sites(), |bus| host_of[bus]),
            host_of,
            runnable_on: buses_of.clone(),
            buses_of,
            groups: Vec::new(),
            next_groups: BTreeMap::new(),
            new_tokens: (0..nodes).map(|_| fresh_key().into()).collect(),
            past: Past::default(),
            replaced: BTreeSet::new(),
            first_loads: OnceLock::new(),
            occasion: Occasion::real(),
        })
    }

    /// The same, but hosts that name no buses keep those that they have in the roster in `dir`, if it has just these hosts and buses.
    pub fn keeping_cut(case: &'a Case, hosts: Vec<Host>, dir: &Path) -> Result<Self> {
        let former = hosts_in(dir).unwrap_or_default().into_iter().map(|host| (host.address, host.buses));
        let mut former = BTreeMap::from_iter(former);
        let as_before = |host: &Host| {
            Some(Host {
                buses: former.remove(&host.address).filter(|_| host.buses.is_empty())?,
                ..host.clone()
            })
        };
        let named: Option<Vec<Host>> = hosts.iter().map(as_before).collect();
        named.and_then(|named| Self::new(case, named).ok()).map_or_else(|| Self::new(case, hosts), Ok)
    }

    /// The same in place of a fleet with this past.
    pub fn after(self, past: Past) -> Self {
        Self { past, ..self }
    }

    /// The same, with bundles that are made on this occasion.
    pub fn at(self, occasion: Occasion) -> Self {
        Self { occasion, ..self }
    }

    /// Writes each host's bundle, with its share of the forecasts, into a folder of its name in `dir`. Returns what it is to
    /// `keep` of each, since all the bundles of a utility do not fit into memory.
    pub fn provision<T: Send>(
        &self,
        dir: &Path,
        settings: &Settings,
        keep: impl Fn(Bundle) -> T + Sync,
    ) -> Result<Vec<T>> {
        let write = |(host, bundle): (usize, Bundle)| {
            bundle.write()?;
            self.write_forecasts(host, &bundle.dir)?;
            Ok(keep(bundle))
        };
        let kept = self.each_bundle(dir, settings).enumerate().map(write).collect::<Result<_>>()?;
        self.write_roster(dir, |name| dir.join(name))?;
        Ok(kept)
    }

    fn write_forecasts(&self, host: usize, dir: &Path) -> Result<()> {
        let (buses, sessions) = (&self.runnable_on[host], || self.case.sessions());
        write_lines(&dir.join(FORECASTS_FILE), sessions().map(|session| self.submission(session, buses)))?;
        let provisional = sessions().filter_map(|session| self.provisional_submission(session, buses));
        write_lines(&dir.join(PROVISIONAL_FILE), provisional)
    }

    /// Writes each host's bundle, without forecasts.
    pub fn write_bundles(&self, dir: &Path, settings: &Settings) -> Result<Vec<Bundle>> {
        let bundles = self.bundles(dir, settings);
        bundles.par_iter().try_for_each(Bundle::write)?;
        Ok(bundles)
    }

    fn bundles(&self, dir: &Path, settings: &Settings) -> Vec<Bundle> {
        self.each_bundle(dir, settings).collect()
    }

    fn each_bundle(&self, dir: &Path, settings: &Settings) -> impl IndexedParallelIterator<Item = Bundle> {
        assert!(!self.hosts.iter().any(Host::is_retired), "a new fleet has a bundle for every host");
        let settled = self.settle(&Outlines::new(), FleetKeys::none(self.case));
        self.hosts.par_iter().zip(&self.new_tokens).enumerate().map(move |(number, (host, token))| {
            self.share_of(&settled, HostId(number as u32), None).into_bundle(
                dir,
                settings.config_of(host),
                token,
            )
        })
    }

    /// The numbers of the hosts that are not retired.
    fn present(&self) -> Vec<HostId> {
        hosts::present(&self.hosts)
    }

    /// The hosts, each naming all its own buses.
    fn hosts_with_buses(&self) -> Vec<Host> {
        let named = |(host, own): (&Host, &Vec<usize>)| {
            let own = own.iter().map(|&bus| self.case.sites()[bus].bus).chain(host.buses.iter().copied());
            Host { buses: Vec::from_iter(BTreeSet::from_iter(own)), ..host.clone() }
        };
        self.hosts.iter().zip(&self.buses_of).map(named).collect()
    }

    /// The forecast of `session` for these buses.
    pub fn submission(&self, session: Session, buses: &[usize]) -> Submission {
        let prices = self.case.conditions(session);
        let unpriced = self.unpriced(session, buses, |bus| Some(self.case.forecast_at(session, bus)));
        Submission {
            energy_price: Some(prices.energy_price),
            loss_price: Some(prices.loss_price),
            edition: Some(format!("session {session} of the case")),
            ..unpriced
        }
    }

    /// The provisional forecast of `session` for those of these buses that have one, unless none has.
    pub fn provisional_submission(&self, session: Session, buses: &[usize]) -> Option<Submission> {
        let submission = self.unpriced(session, buses, |bus| self.case.provisional_at(session, bus));
        Some(submission).filter(|submission| submission.buses != Some(Vec::new()))
    }

    /// The rows of those of these buses that have a forecast.
    fn unpriced(
        &self,
        session: Session,
        buses: &[usize],
        at: impl Fn(usize) -> Option<Forecast>,
    ) -> Submission {
        let (mut covered, mut rows, mut jump_factor, mut jump_ratio) = (Vec::new(), Vec::new(), None, None);
        let mut flow_limits = Vec::new();
        for (bus, forecast) in buses.iter().filter_map(|&bus| Some((bus, at(bus)?))) {
            let site = &self.case.sites()[bus];
            covered.push(site.bus);
            jump_factor = forecast.jump_factor;
            let ratio = jump_factor.and(site.peaks()).map(|peaks| peaks.ratio(&forecast.phase_loads));
            jump_ratio = ratio.into_iter().chain(jump_ratio).reduce(f64::max);
            rows.extend(Row::all_of(site, &forecast));
            rows.extend(self.row_without_load(bus, session).filter(|_| forecast.phase_loads.is_empty()));
            flow_limits.extend(FlowRow::of(site.bus, &forecast));
        }
        Submission {
            session,
            trees: self.trees_of(buses),
            buses: Some(covered),
            jump_factor,
            jump_ratio: jump_ratio.filter(|&ratio| Some(ratio) > jump_factor),
            rows,
            flow_limits,
            ..Submission::default()
        }
    }

    /// A case may leave out a load that has ended, but a node takes one away only for a row with 0.
    fn row_without_load(&self, bus: usize, session: Session) -> Option<Row> {
        let first_loads = self.first_loads.get_or_init(|| {
            let mut first = BTreeMap::new();
            for session in self.case.sessions() {
                for (&bus, parts) in &self.case.conditions(session).phase_loads {
                    parts
                        .iter()
                        .take(1)
                        .for_each(|part| _ = first.entry(bus).or_insert((session, part.connection)));
                }
            }
            first
        });
        let &(_, connection) = first_loads.get(&bus).filter(|(first, _)| *first < session)?;
        Some(Row {
            bus: self.case.sites()[bus].bus,
            connection: Some(connection),
            q_kvar: Some(0.0),
            ..Row::default()
        })
    }

    /// The devices with a capacity at these buses.
    fn batteries_at(&self, buses: &[usize]) -> BTreeSet<DeviceId> {
        let network = self.case.network();
        let devices = buses.iter().flat_map(|&bus| network.devices_at(bus));
        devices.filter(|&at| self.case.charge(at).is_some()).map(|at| network.devices()[at].1.id).collect()
    }

    /// The fingerprints of the trees of these buses.
    fn trees_of(&self, buses: &[usize]) -> Vec<Fingerprint> {
        Vec::from_iter(BTreeSet::from_iter(buses.iter().filter_map(|&bus| self.trees[bus])))
    }

    /// The host that is told of the most buses, and how many those are.
    pub fn most_exposed(&self) -> (&Host, usize) {
        let told = self.hosts.iter().zip(self.runnable_on.iter().map(Vec::len));
        told.max_by_key(|&(_, buses)| buses).expect("there is a host")
    }

    /// A host that is told of every bus of some tree, if there is one, with that tree's source.
    pub fn seeing_a_whole_tree(&self) -> Option<(&Host, BusId)> {
        let network = self.case.network();
        network.trees().iter().find_map(|tree| {
            let can_run_all =
                |host: &usize| tree.buses.clone().all(|bus| self.candidates_of(bus).contains(host));
            let host = self.candidates_of(tree.buses.start).into_iter().find(can_run_all)?;
            Some((&self.hosts[host], network.sites()[tree.buses.start].bus))
        })
    }

    /// How many of a host's own devices are clients of IEEE 2030.5, by the register.
    pub fn clients_of(&self, host: usize) -> usize {
        let Some(DevicesConfig::Sunspec(table)) = self.tables.get(&HostId(host as u32)) else { return 0 };
        let own = self.buses_of[host].iter().flat_map(|&bus| &self.case.sites()[bus].devices);
        own.filter_map(|device| table.unit_of(device.id))
            .filter(|unit| unit.driver == UnitDriver::Csip)
            .count()
    }

    /// The case.
    pub fn case(&self) -> &'a Case {
        self.case
    }

    /// The hosts, in the order of their list.
    pub fn hosts(&self) -> &[Host] {
        &self.hosts
    }

    /// The token that each host has once its bundle has been written anew.
    pub fn new_tokens(&self) -> &[String] {
        &self.new_tokens
    }

    /// The host of each bus, by bus index.
    pub fn host_of(&self) -> &[usize] {
        &self.host_of
    }

    /// Each way in which a running fleet of these hosts may have been divided, if they do not name their buses.
    pub fn possible_cuts(&self) -> Vec<Vec<usize>> {
        let is_open = self.hosts.iter().all(|host| host.buses.is_empty());
        let earlier = is_open.then(|| partition::in_runs(self.case.network(), self.hosts.len()));
        [self.host_of.clone()].into_iter().chain(earlier.filter(|cut| *cut != self.host_of)).collect()
    }

    /// The bus indices of each host.
    pub fn buses_of(&self) -> &[Vec<usize>] {
        &self.buses_of
    }

    /// The bus indices that each host can run, and so needs the forecasts of: its own and any that it stands by for.
    pub fn runnable_on(&self) -> &[Vec<usize>] {
        &self.runnable_on
    }
}

/// Writes one JSON body a line, and no file if there are none.
fn write_lines(path: &Path, bodies: impl Iterator<Item = impl serde::Serialize>) -> Result<()> {
    let text = bodies.map(|body| Ok(serde_json::to_string(&body)? + "\n")).collect::<Result<String>>()?;
    if text.is_empty() {
        return Ok(());
    }
    fs::write(path, text).with_context(|| format!("writing {}", path.display()))
}

impl Settings {
    fn config_of(&self, host: &Host) -> NodeConfig {
        NodeConfig {
            csip: None,
            version: BUNDLE_VERSION,
            name: host.name.clone(),
            solver: self.solver,
            policy: self.policy,
            session_limit: None,
            data_dir: DATA_DIR.into(),
            links: LinksConfig { listen: host.links, rate_bit_s: self.rate_bit_s, relays: Vec::new() },
            http: HttpConfig { listen: host.http, tls: None },
            broker: self.broker.as_ref().map(|broker| BrokerConfig {
                address: broker.to_string(),
                certificate: BROKER_CERTIFICATE_FILE.into(),
            }),
            devices: DevicesConfig::Advisory {},
            history: None,
        }
    }
}

/// The folders of the bundles that the roster in `dir` names, by name, if this build can read them. Any other folder may be
/// a copy with revoked secrets.
pub fn bundles_in(dir: &Path) -> Result<Vec<PathBuf>> {
    let hosts = hosts_in(dir).with_context(|| format!("{} holds no bundles", dir.display()))?;
    let mut bundles =
        Vec::from_iter(hosts.iter().filter(|it| !it.is_retired()).map(|host| dir.join(&host.name)));
    bundles.sort();
    bundles.iter().try_for_each(|bundle| Bundle::check_version(bundle).map(drop))?;
    Ok(bundles)
}

/// The host of each bus, by bus index.
fn as_named(case: &Case, hosts: &[Host]) -> Result<Vec<usize>> {
    let mut host_of = vec![None; case.sites().len()];
    for (index, Host { name, buses, .. }) in hosts.iter().enumerate().filter(|(_, host)| !host.is_retired()) {
        ensure!(!buses.is_empty(), "{name} names no bus, and other hosts do");
        for &bus in buses.iter().filter(|bus| !case.unsupplied().contains(bus)) {
            let place = case
                .network()
                .bus_index(bus)
                .with_context(|| format!("{name}: the case has no bus {bus}"))?;
            ensure!(host_of[place].replace(index).is_none(), "{name}: bus {bus} has a host already");
        }
    }
    let named = host_of.into_iter().zip(case.sites());
    named.map(|(host, site)| host.with_context(|| format!("bus {} has no host", site.bus))).collect()
}

/// From a cryptographic generator that the operating system seeds, and never from a run's seed.
fn fresh_key() -> Key {
    Key(rand::random())
}
