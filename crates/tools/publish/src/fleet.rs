//! Which host needs which rows.

use anyhow::{Context, Result, bail};
use feederwide_model::{BusId, Fingerprint, HostId, Site};
use feederwide_node::mqtt::{MessageId, Topic};
use feederwide_node::{BadForecast, Bundle, ForecastKind, Part, Row, Submission};
use feederwide_provision::bundles_in;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

/// The hosts that forecasts go to. It is read from each bundle's `node.toml` and `sites.json`, and needs no keys.
pub struct Fleet {
    pub(crate) hosts: Vec<Recipient>,
    /// Every bus, once.
    sites: Vec<Site>,
    /// The fingerprint of each bus's tree.
    trees: HashMap<BusId, Fingerprint>,
    /// With standbys, each host's place in `hosts`.
    places: HashMap<HostId, usize>,
}

pub(crate) struct Recipient {
    pub name: String,
    pub bundle: PathBuf,
    /// Its `host:port`, unless its bundle is too old to say.
    pub address: Option<String>,
    /// Its own buses, and those that it stands by for.
    buses: Vec<BusId>,
    /// With standbys, its own number.
    pub number: Option<HostId>,
    standbys: Vec<HostId>,
}

/// One forecast, cut up.
pub struct Batch {
    /// What all its messages have in common.
    pub id: MessageId,
    pub(crate) kind: ForecastKind,
    /// The JSON body for each host.
    pub(crate) bodies: Vec<Vec<u8>>,
}

impl Fleet {
    /// Reads all the bundles in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let read: Vec<_> = bundles_in(dir)?.into_par_iter().map(Recipient::read).collect::<Result<_>>()?;
        let (hosts, sites): (Vec<Recipient>, Vec<_>) = read.into_iter().unzip();
        let sites: BTreeMap<_, _> = sites.into_iter().flatten().map(|site| (site.bus, site)).collect();
        let sites = Vec::from_iter(sites.into_values());
        let trees = fingerprints(&sites).with_context(|| dir.display().to_string())?;
        let places = hosts.iter().zip(0..).filter_map(|(host, place)| Some((host.number?, place))).collect();
        Ok(Self { hosts, trees, places, sites })
    }

    pub(crate) fn place_of(&self, host: HostId) -> Option<usize> {
        self.places.get(&host).copied()
    }

    /// The places of the hosts that can stand in for the one at `place`.
    pub(crate) fn standbys_of(&self, place: usize) -> impl Iterator<Item = usize> {
        self.hosts[place].standbys.iter().filter_map(|&standby| self.place_of(standby))
    }

    /// The hosts' names, in the order of the outcomes.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.hosts.iter().map(|host| host.name.as_str())
    }

    /// Checks a forecast for the whole network as the nodes would, so that a bad row starts no session anywhere.
    pub fn check(&self, whole: &Submission) -> Result<(), BadForecast> {
        let trees = vec![Fingerprint::default()];
        Submission { trees, ..whole.clone() }.records(whole.kind(), &self.sites).map(drop)
    }

    /// Gives each host the rows of its buses, and the fingerprints of their trees.
    pub fn cut(&self, whole: &Submission) -> Batch {
        let &Submission { session, issued_unix_s, energy_price, loss_price, .. } = whole;
        let topic = if whole.kind() == ForecastKind::Real { Topic::Forecast } else { Topic::Provisional };
        let mut rows_of = HashMap::<BusId, Vec<Row>>::new();
        whole.rows.iter().for_each(|row| rows_of.entry(row.bus).or_default().push(*row));
        let body = |host: &Recipient| {
            let rows = host.buses.iter().filter_map(|bus| rows_of.get(bus)).flatten().copied().collect();
            let buses = Some(host.buses.clone());
            let trees = Vec::from_iter(BTreeSet::from_iter(host.buses.iter().map(|bus| self.trees[bus])));
            let own = Submission { session, energy_price, loss_price, issued_unix_s, trees, buses, rows };
            serde_json::to_vec(&own).expect("plain data always serialises")
        };
        Batch {
            id: MessageId { topic, session, issued_unix_s },
            kind: whole.kind(),
            bodies: self.hosts.par_iter().map(body).collect(),
        }
    }
}

/// The fingerprint of each bus's tree.
fn fingerprints(sites: &[Site]) -> Result<HashMap<BusId, Fingerprint>> {
    let mut trees = HashMap::new();
    for (site, tree) in sites.iter().zip(Fingerprint::of_trees(sites)) {
        let missing = || format!("the bundle with a bus that feeds bus {} is missing or outdated", site.bus);
        trees.insert(site.bus, tree.with_context(missing)?);
    }
    match sites.iter().flat_map(|site| &site.neighbours).find(|bus| !trees.contains_key(bus)) {
        Some(bus) => bail!("the bundle with bus {bus} is missing or outdated"),
        None => Ok(trees),
    }
}

impl Recipient {
    fn read(bundle: PathBuf) -> Result<(Self, Vec<Site>)> {
        let name = Bundle::read_name(&bundle)?;
        let Part { sites, address, failover, .. } = Part::read(&bundle)?;
        let number = failover.as_ref().map(|plan| plan.host);
        let own_group =
            failover.iter().flat_map(|plan| &plan.groups).filter(|group| Some(group.home) == number);
        let standbys = own_group.flat_map(|group| group.candidates().skip(1)).collect();
        let buses = sites.iter().map(|site| site.bus).collect();
        Ok((Self { name, bundle, address, buses, number, standbys }, sites))
    }
}
