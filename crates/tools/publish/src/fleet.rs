//! Which host needs which rows.

use anyhow::{Context, Result, bail};
use feederwide_controller::Fingerprint;
use feederwide_model::{BusId, HostId, Site};
use feederwide_node::mqtt::{MessageId, Topic};
use feederwide_node::{BadForecast, Bundle, Part, ProvisionalSubmission, Row, Submission};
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
    /// The JSON body for each host.
    pub(crate) bodies: Vec<Vec<u8>>,
}

impl Fleet {
    /// Reads all the bundles in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let read: Vec<_> = bundles_in(dir)?.into_par_iter().map(Recipient::read).collect::<Result<_>>()?;
        let (hosts, sites): (Vec<Recipient>, Vec<_>) = read.into_iter().unzip();
        let sites: BTreeMap<_, _> = sites.into_iter().flatten().map(|site| (site.bus, site)).collect();
        let trees = fingerprints(&sites).with_context(|| dir.display().to_string())?;
        let places = hosts.iter().zip(0..).filter_map(|(host, place)| Some((host.number?, place))).collect();
        Ok(Self { hosts, trees, places, sites: sites.into_values().collect() })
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
        whole.forecasts(&self.sites).map(drop)
    }

    /// Gives each host the rows of its buses. A forecast without a time of issue is a provisional one.
    pub fn cut(&self, whole: &Submission) -> Batch {
        let &Submission { session, issued_unix_s, energy_price, loss_price, .. } = whole;
        let topic = if issued_unix_s.is_some() { Topic::Forecast } else { Topic::Provisional };
        let mut rows_of = HashMap::<BusId, Vec<Row>>::new();
        whole.rows.iter().for_each(|row| rows_of.entry(row.bus).or_default().push(*row));
        let body = |host: &Recipient| {
            let rows = host.buses.iter().filter_map(|bus| rows_of.get(bus)).flatten().copied().collect();
            let buses = Some(host.buses.clone());
            let json = match topic {
                Topic::Provisional => serde_json::to_vec(&ProvisionalSubmission { session, buses, rows }),
                _ => serde_json::to_vec(&Submission {
                    session,
                    energy_price,
                    loss_price,
                    issued_unix_s,
                    trees: BTreeSet::from_iter(host.buses.iter().map(|bus| self.trees[bus]))
                        .into_iter()
                        .collect(),
                    buses,
                    rows,
                }),
            };
            json.expect("plain data always serialises")
        };
        Batch {
            id: MessageId { topic, session, issued_unix_s },
            bodies: self.hosts.par_iter().map(body).collect(),
        }
    }
}

/// The fingerprint of each bus's tree.
fn fingerprints(sites: &BTreeMap<BusId, Site>) -> Result<HashMap<BusId, Fingerprint>> {
    let mut trees = HashMap::new();
    for source in sites.values().filter(|site| site.line.is_none()) {
        let (mut members, mut pending) = (Vec::new(), vec![source]);
        while let Some(site) = pending.pop() {
            for child in site.child_ports().map(|port| site.neighbours[port]) {
                let own = sites.get(&child).filter(|own| own.line.is_some() && own.neighbours[0] == site.bus);
                pending.push(
                    own.with_context(|| format!("the bundle with bus {child} is missing or outdated"))?,
                );
            }
            members.push(site);
        }
        let tree =
            members.iter().map(|site| Fingerprint::of(site)).fold(Fingerprint::default(), Fingerprint::plus);
        trees.extend(members.iter().map(|site| (site.bus, tree)));
    }
    match sites.keys().find(|bus| !trees.contains_key(bus)) {
        Some(bus) => bail!("the bundle with the bus that feeds bus {bus} is missing or outdated"),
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
