//! Which host needs which rows.

use crate::Outcome;
use anyhow::{Result, ensure};
use feederwide_model::{BusId, Connection, DeviceId, DeviceKind, Fingerprint, Forecast, HostId, Peaks};
use feederwide_node::mqtt::{MessageId, Topic};
use feederwide_node::{BadForecast, ForecastKind, Row, RowsWanted, Submission, packing};
use feederwide_provision::{Recipient, Renumberings, Roster};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

/// A shorter body is not packed. It costs little more than its connection, and stays readable at a broker.
const PLAIN_BYTES_MAX: usize = 12 << 10;

/// The hosts that forecasts go to.
#[derive(Clone)]
pub struct Fleet {
    /// The folder of its roster.
    pub(crate) dir: PathBuf,
    pub(crate) hosts: Vec<Recipient>,
    pub(crate) buses: Vec<RowsWanted>,
    unsupplied: BTreeSet<BusId>,
    /// As in the [`Roster`].
    pub batteries: BTreeSet<DeviceId>,
    /// Likewise.
    pub solar: BTreeSet<DeviceId>,
    connections: BTreeSet<DeviceId>,
    flex: BTreeSet<DeviceId>,
    /// The buses with supply that have a load in every session of the case.
    pub(crate) loaded: BTreeSet<BusId>,
    /// How its devices' numbers have changed.
    pub renumberings: Renumberings,
    /// Whether a table needs no row for those, until it has had one.
    pub allows_missing_loads: bool,
    /// Each host's place in `hosts`.
    places: HashMap<HostId, usize>,
}

/// One forecast, cut up.
pub struct Batch {
    /// What all its messages have in common.
    pub id: MessageId,
    /// The JSON body for each host, which may be packed.
    pub(crate) bodies: Vec<Vec<u8>>,
    /// Likewise that of its orders, if those [go ahead](Self::escort_by).
    pub(crate) orders: Vec<Vec<u8>>,
}

impl Fleet {
    /// Reads the roster in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        Self::read_hosts(dir, |host| !host.buses.is_empty())
    }

    /// Likewise, with the hosts whose buses are all switched out. They want no forecast, but must know the orders.
    pub fn read_with_idle_hosts(dir: &Path) -> Result<Self> {
        Self::read_hosts(dir, |_| true)
    }

    fn read_hosts(dir: &Path, is_wanted: fn(&Recipient) -> bool) -> Result<Self> {
        let Roster { hosts, buses, unsupplied, batteries, solar, flex, connections } = Roster::read(dir)?;
        let hosts = Vec::from_iter(hosts.into_iter().flatten().filter(is_wanted));
        let places = hosts.iter().map(|host| host.number).zip(0..).collect();
        let loaded = &Roster::read_loaded(dir)? & &buses.iter().map(|wanted| wanted.bus).collect();
        Ok(Self {
            dir: dir.to_owned(),
            places,
            hosts,
            buses,
            unsupplied,
            batteries,
            solar,
            connections,
            flex,
            loaded,
            renumberings: Renumberings::read(dir)?,
            allows_missing_loads: false,
        })
    }

    /// The same, but that these buses are sent nothing.
    pub fn without(mut self, buses: &BTreeSet<BusId>) -> Self {
        self.buses.retain(|wanted| !buses.contains(&wanted.bus));
        for own in self.hosts.iter_mut().map(|host| &mut host.buses).chain([&mut self.loaded]) {
            own.retain(|bus| !buses.contains(bus));
        }
        self.unsupplied.extend(buses);
        self
    }

    /// The same, but that no verdict is expected of these trees.
    pub fn without_trees(mut self, trees: &BTreeSet<Fingerprint>) -> Self {
        self.hosts.iter_mut().for_each(|host| host.trees.retain(|tree| !trees.contains(tree)));
        self
    }

    /// For each host, the trees in which it can run a bus.
    pub fn trees_by_host(&self) -> impl Iterator<Item = BTreeSet<Fingerprint>> {
        self.hosts.iter().map(|host| host.trees.iter().copied().collect())
    }

    /// For each host, the buses that it can run.
    pub fn buses_by_host(&self) -> impl Iterator<Item = &BTreeSet<BusId>> {
        self.hosts.iter().map(|host| &host.buses)
    }

    /// The buses of the hosts that have no tree but these.
    pub fn buses_of_hosts_within(&self, trees: &BTreeSet<Fingerprint>) -> impl Iterator<Item = BusId> {
        let within = self.hosts.iter().filter(|host| host.trees.iter().all(|tree| trees.contains(tree)));
        within.flat_map(|host| host.buses.iter().copied())
    }

    /// The fingerprints of its trees.
    pub fn trees(&self) -> BTreeSet<Fingerprint> {
        self.hosts.iter().flat_map(|host| &host.trees).copied().collect()
    }

    /// What it means if the host at `place` does not answer. One whose own buses have no supply may have no power either.
    pub(crate) fn silence_of(&self, place: usize) -> Outcome {
        let is_unsupplied = self.hosts[place].own_buses.is_subset(&self.unsupplied);
        if is_unsupplied { Outcome::Unsupplied } else { Outcome::Unanswered }
    }

    /// The place of a host among the [`names`](Self::names).
    pub fn place_of(&self, host: HostId) -> Option<usize> {
        self.places.get(&host).copied()
    }

    /// The places of the hosts that can stand in for the one at `place`.
    pub(crate) fn standbys_of(&self, place: usize) -> impl Iterator<Item = usize> {
        self.hosts[place].standbys.iter().filter_map(|&standby| self.place_of(standby))
    }

    /// The places of the hosts that the one at `place` can stand in for.
    pub(crate) fn homes_of(&self, place: usize) -> impl Iterator<Item = usize> {
        (0..self.hosts.len())
            .filter(move |&home| self.hosts[home].standbys.contains(&self.hosts[place].number))
    }

    /// The hosts' names, in the order of the outcomes.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.hosts.iter().map(|host| host.name.as_str())
    }

    /// For each host, the devices that it can run, and so may speak for.
    pub fn devices(&self) -> impl Iterator<Item = BTreeSet<DeviceId>> {
        let at = HashMap::<_, _>::from_iter(self.buses.iter().map(|wanted| (wanted.bus, &wanted.devices)));
        self.hosts.iter().map(move |host| {
            host.buses.iter().filter_map(|bus| at.get(bus).copied()).flatten().copied().collect()
        })
    }

    /// Every bus with supply.
    pub fn buses(&self) -> impl Iterator<Item = BusId> {
        self.buses.iter().map(|wanted| wanted.bus)
    }

    /// Every device with supply, after its bus.
    pub fn placed_devices(&self) -> impl Iterator<Item = (BusId, DeviceId)> {
        self.buses.iter().flat_map(|wanted| wanted.devices.iter().map(|&device| (wanted.bus, device)))
    }

    /// What a device is.
    pub fn kind_of(&self, device: DeviceId) -> DeviceKind {
        match device {
            _ if self.solar.contains(&device) => DeviceKind::Solar,
            _ if self.flex.contains(&device) => DeviceKind::Flex,
            _ if self.connections.contains(&device) => DeviceKind::Connection,
            _ => DeviceKind::Battery,
        }
    }

    /// Whether that is certain. An early release's roster lists only the batteries that have a capacity.
    pub(crate) fn knows_kind_of(&self, device: DeviceId) -> bool {
        !self.solar.is_empty()
            || !self.flex.is_empty()
            || !self.connections.is_empty()
            || self.batteries.contains(&device)
    }

    /// The buses whose home is the host at `place`.
    pub fn own_buses(&self, place: usize) -> &BTreeSet<BusId> {
        &self.hosts[place].own_buses
    }

    /// For each host, the buses without supply that it could run. It still holds their devices to an order's cap.
    pub fn unsupplied_buses(&self) -> Vec<BTreeSet<BusId>> {
        let mut all = vec![BTreeSet::new(); self.hosts.len()];
        for (home, host) in self.hosts.iter().enumerate() {
            let own = &host.own_buses & &self.unsupplied;
            self.standbys_of(home).chain([home]).for_each(|place| all[place].extend(&own));
        }
        all
    }

    /// The places of the hosts that can run any of these buses.
    pub fn hosts_of(&self, buses: &BTreeSet<BusId>) -> BTreeSet<usize> {
        (0..self.hosts.len()).filter(|&place| !self.hosts[place].buses.is_disjoint(buses)).collect()
    }

    /// The peaks of each bus whose loads can jump.
    pub fn peaks(&self) -> BTreeMap<BusId, &Peaks> {
        self.buses.iter().filter_map(|wanted| Some((wanted.bus, wanted.peaks.as_ref()?))).collect()
    }

    /// Checks a forecast for the whole network as the nodes would, so that a bad row starts no session anywhere.
    pub fn check(&self, whole: &Submission) -> Result<BTreeMap<BusId, Forecast>, BadForecast> {
        whole.check(&self.buses, &self.unsupplied)
    }

    /// Gives each host the rows of its buses, and the fingerprints of their trees. It is an error if a host would not read so much.
    pub fn cut(&self, whole: &Submission) -> Result<Batch> {
        let &Submission { session, issued_unix_s, energy_price, jump_factor, jump_ratio, .. } = whole;
        // A host of release 0.4.0 takes the price as it is given, and must have the same as the others.
        let loss_price = whole.loss_price_used();
        let topic = if whole.kind() == ForecastKind::Real { Topic::Forecast } else { Topic::Provisional };
        let mut rows_of = HashMap::<BusId, Vec<Row>>::new();
        whole.rows.iter().for_each(|row| rows_of.entry(row.bus).or_default().push(*row));
        let wanted = HashMap::<_, _>::from_iter(self.buses.iter().map(|wanted| (wanted.bus, wanted)));
        // The table has been allowed to lack these, but a node that has had no forecast would not know that.
        for bus in &self.loaded - &whole.buses_with_load_rows() {
            let connection =
                wanted[&bus].phases.as_ref().map(|phases| Connection::Ground(phases.digits()[0]));
            rows_of.entry(bus).or_default().push(Row {
                bus,
                connection,
                q_kvar: Some(0.0),
                ..Row::default()
            });
        }
        let body = |host: &Recipient| {
            let rows = host.buses.iter().filter_map(|bus| rows_of.get(bus)).flatten().copied().collect();
            let (buses, trees) = (Some(host.buses.iter().copied().collect()), host.trees.clone());
            let own = Submission {
                session,
                energy_price,
                loss_price,
                issued_unix_s,
                trees,
                buses,
                jump_factor,
                jump_ratio,
                rows,
                edition: whole.edition.clone(),
                is_first: whole.is_first,
                flow_limits: whole
                    .flow_limits
                    .iter()
                    .filter(|row| host.buses.contains(&row.bus))
                    .copied()
                    .collect(),
                ..Submission::default()
            };
            let body = serde_json::to_vec(&own).expect("plain data always serialises");
            let most = Submission::bytes_max(host.buses.iter().filter_map(|bus| wanted.get(bus).copied()));
            ensure!(
                body.len() <= most,
                "{} has too many load rows, {} bytes where it reads {most}: sum those with the same connection and exponents",
                host.name,
                body.len()
            );
            Ok(body)
        };
        let bodies = self.hosts.par_iter().map(body).collect::<Result<_>>()?;
        Ok(Batch { id: MessageId::of(topic, whole), bodies, orders: Vec::new() })
    }
}

impl Batch {
    /// With its long bodies as gzip.
    pub fn packed(mut self) -> Self {
        let long = self.bodies.par_iter_mut().filter(|body| body.len() > PLAIN_BYTES_MAX);
        long.for_each(|body| *body = packing::pack(body));
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A host of release 0.4.0 would not raise it, and its tree would have two prices.
    #[test]
    fn hosts_are_sent_the_loss_price_that_is_used() {
        let folder = tempfile::tempdir().unwrap();
        let roster = serde_json::json!({
            "hosts": [{"name": "a", "address": "", "number": 0, "standbys": [], "own_buses": [0], "buses": [0], "trees": []}],
            "buses": [{"bus": 0, "devices": [], "is_source": true}],
            "unsupplied": [],
        });
        std::fs::write(folder.path().join("roster.json"), roster.to_string()).unwrap();
        let whole =
            Submission { energy_price: Some(-300.0), loss_price: Some(50.0), ..Submission::default() };
        let batch = Fleet::read(folder.path()).unwrap().cut(&whole).unwrap();
        assert_eq!(Submission::from_json(&batch.bodies[0]).unwrap().loss_price, Some(310.0));
    }
}
