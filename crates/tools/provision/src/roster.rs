//! The files beside the bundles that a publisher needs. They tell where hosts meet, but of no impedance, limit, cost or link's key.
//!
//! | file | content |
//! | --- | --- |
//! | `roster.json` | which host wants which rows of a forecast |
//! | `loads.json` | the buses that have a load in every session of the case |
//! | `tokens.json` | each host's token for the publisher, to post forecasts and fetch the history (secret) |
//! | `read-tokens.json` | not for the publisher: each host's token for reading all that it shows (secret) |
//! | `trees` | the fingerprints of the trees, with commas between them, for a client other than `publish` |

use crate::{Division, Host};
use anyhow::Result;
use feederwide_grid::transaction::hold_still;
use feederwide_model::{BusId, DeviceId, DeviceKind, Fingerprint, HostId};
use feederwide_node::files::{self, PUBLIC, SECRET};
use feederwide_node::{Bundle, READ_TOKENS_FILE, Role, RowsWanted};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// The file beside the bundles that lists the hosts. Each change of the network rewrites it.
pub const ROSTER_FILE: &str = "roster.json";
/// The file beside the roster of a fleet that has had no predecessor and no session. Its first publisher removes it.
pub const NEW_FLEET_FILE: &str = "new-fleet";
const LOADS_FILE: &str = "loads.json";
const TOKENS_FILE: &str = "tokens.json";
const TREES_FILE: &str = "trees";

/// Which host wants which rows.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// Every host, at the place of its number. One that has been retired leaves its place empty.
    pub hosts: Vec<Option<Recipient>>,
    /// Every bus with supply, in the order of their numbers, which tells nothing of the lines.
    pub buses: Vec<RowsWanted>,
    /// The other buses. Nobody wants their rows.
    pub unsupplied: BTreeSet<BusId>,
    /// The batteries that have a capacity.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub batteries: BTreeSet<DeviceId>,
    /// The solar plants.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub solar: BTreeSet<DeviceId>,
    /// The flexible loads.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub flex: BTreeSet<DeviceId>,
    /// The connections.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub connections: BTreeSet<DeviceId>,
}

/// A host, as far as a publisher knows it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipient {
    /// Its name.
    pub name: String,
    /// Its `host:port`.
    pub address: String,
    /// Its number.
    pub number: HostId,
    /// Its zone, if the list of hosts gave it one.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// The hosts that can run its buses in its place.
    pub standbys: Vec<HostId>,
    /// Its own buses, with supply or without.
    pub own_buses: BTreeSet<BusId>,
    /// The buses that it wants the rows of: its own, and those that it stands by for.
    pub buses: BTreeSet<BusId>,
    /// The other buses that feed one of those. An order for a subtree finds a new bus by them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub fed_from: BTreeSet<BusId>,
    /// The fingerprints of their trees.
    pub trees: Vec<Fingerprint>,
}

impl Roster {
    /// Reads the one in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let _still = hold_still(dir)?;
        Ok(files::read_json(&dir.join(ROSTER_FILE))?)
    }

    /// Reads which buses have a load in every session of the case. A folder without that file names none.
    pub fn read_loaded(dir: &Path) -> Result<BTreeSet<BusId>> {
        let path = dir.join(LOADS_FILE);
        Ok(if path.try_exists()? { files::read_json(&path)? } else { BTreeSet::new() })
    }

    /// Writes the [`NEW_FLEET_FILE`] into `dir`.
    pub fn mark_as_new(dir: &Path) -> Result<()> {
        let text =
            "This fleet has had no session. Move this file to its publisher, and never copy or restore it.\n";
        Ok(files::write_text(&dir.join(NEW_FLEET_FILE), text, PUBLIC)?)
    }

    /// Reads the tokens in `dir`, by the names of their hosts.
    pub fn read_tokens(dir: &Path) -> Result<BTreeMap<String, String>> {
        Ok(files::read_json(&dir.join(TOKENS_FILE))?)
    }
}

/// The hosts of the roster in `dir` in the order of their numbers, each with its own buses.
pub fn hosts_in(dir: &Path) -> Result<Vec<Host>> {
    let host = |listed: Option<Recipient>| {
        let Some(Recipient { name, address, zone, own_buses, .. }) = listed else {
            return Ok(Host::retired());
        };
        Ok(Host { name, zone, buses: Vec::from_iter(own_buses), ..Host::parse(&address)? })
    };
    Roster::read(dir)?.hosts.into_iter().map(host).collect()
}

impl Division<'_> {
    /// Writes all these files into `dir`. `bundle_of` says where the bundle of a name is.
    pub(crate) fn write_roster(&self, dir: &Path, bundle_of: impl Fn(&str) -> PathBuf) -> Result<()> {
        let mut buses = Vec::from_iter(self.case.sites().iter().map(RowsWanted::of));
        buses.sort_by_key(|wanted| wanted.bus);
        let hosts = (0..self.hosts.len()).map(|host| self.recipient(host)).collect();
        let unsupplied = self.case.unsupplied().clone();
        let all = Vec::from_iter(0..self.host_of.len());
        let batteries = self.batteries_at(&all);
        let [solar, flex, connections] =
            [DeviceKind::Solar, DeviceKind::Flex, DeviceKind::Connection].map(|kind| {
                let devices = self.case.sites().iter().flat_map(|site| &site.devices);
                devices.filter(|device| device.kind == kind).map(|device| device.id).collect()
            });
        let roster = Roster { hosts, buses, unsupplied, batteries, solar, flex, connections };
        files::write_json(&dir.join(ROSTER_FILE), &roster, PUBLIC)?;
        files::write_json(&dir.join(LOADS_FILE), &self.loaded_among(&all), PUBLIC)?;

        let (mut tokens, mut read_tokens) = (BTreeMap::new(), BTreeMap::new());
        for host in self.hosts.iter().filter(|host| !host.is_retired()) {
            let own = Bundle::read_token(&bundle_of(&host.name))?;
            tokens.insert(&host.name, Role::Publisher.token(&own));
            read_tokens.insert(&host.address, Role::Reader.token(&own));
        }
        files::write_json(&dir.join(TOKENS_FILE), &tokens, SECRET)?;
        files::write_json(&dir.join(READ_TOKENS_FILE), &read_tokens, SECRET)?;

        let trees = self.trees_of(&all);
        let numbers = Vec::from_iter(trees.iter().map(|tree| tree.0.to_string()));
        Ok(files::write_text(&dir.join(TREES_FILE), &(numbers.join(",") + "\n"), PUBLIC)?)
    }

    /// Those of these buses that have a load in every session.
    pub(crate) fn loaded_among(&self, buses: &[usize]) -> BTreeSet<BusId> {
        let has_load = |bus: usize| {
            let loads = self.case.sessions().map(|session| self.case.conditions(session).loads[bus]);
            loads.map(|load| load != Default::default()).min() == Some(true)
        };
        buses.iter().copied().filter(|&bus| has_load(bus)).map(|bus| self.case.sites()[bus].bus).collect()
    }

    fn recipient(&self, host: usize) -> Option<Recipient> {
        let (buses, id) = (&self.runnable_on[host], |&bus: &usize| self.case.sites()[bus].bus);
        let named = self.hosts[host].buses.iter().copied();
        let runnable = BTreeSet::from_iter(buses.iter().map(id));
        let parents = buses.iter().filter_map(|&bus| Some(id(&self.case.network().parent(bus)?)));
        (!self.hosts[host].is_retired()).then(|| Recipient {
            name: self.hosts[host].name.clone(),
            address: self.hosts[host].address.clone(),
            number: HostId(host as u32),
            zone: self.hosts[host].zone.clone(),
            standbys: self.groups.get(host).map(|group| group.standbys.clone()).unwrap_or_default(),
            own_buses: self.buses_of[host].iter().map(id).chain(named).collect(),
            fed_from: parents.filter(|parent| !runnable.contains(parent)).collect(),
            buses: runnable,
            trees: self.trees_of(buses),
        })
    }
}
