//! Moving a device to another host takes two changes: its removal, and then its addition.
//!
//! A host that has not heard of the move takes the new host's release for a dropped setpoint, and restores it. No node can
//! rule that out, since the two need not know each other. So no bundle gives the device to its new host until every
//! former one has been seen to have let it go, or the operator vouches for that.

use super::serial_of;
use crate::share::Share;
use crate::{Host, Inquiry};
use anyhow::{Result, bail};
use feederwide_model::{DeviceId, HostId};
use feederwide_node::{DevicesConfig, SunSpecUnit, files};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

const FILE: &str = "departures.json";

/// The devices that have been taken from hosts which may not know it yet.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Departures(Vec<Departure>);

#[derive(Serialize, Deserialize)]
struct Departure {
    unit: SunSpecUnit,
    /// The shard that had it. Within one, the lease keeps two hosts from driving it.
    home: HostId,
    /// The change that took it.
    revision: u64,
    /// The `host:port` of each host that may still drive it, by name.
    hosts: BTreeMap<String, String>,
}

/// Each device in each shard, and the hosts that can drive it there.
#[derive(Default)]
pub(crate) struct Placed(BTreeMap<(HostId, Identity), (SunSpecUnit, BTreeSet<HostId>)>);

/// What tells a device from another, as far as anything does.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Identity {
    Serial(String),
    Number(DeviceId),
}

impl Departures {
    /// Those beside the bundles in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        Ok(if path.exists() { files::read_json(&path)? } else { Self::default() })
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        Ok(files::write_json(&dir.join(FILE), self, files::PUBLIC)?)
    }

    /// Takes `this` change, from the places `before` it among the `listed` hosts to those `after` it, unless it is too early for it.
    pub fn after(
        mut self,
        [Placed(before), Placed(after)]: [Placed; 2],
        listed: &[Host],
        this: u64,
        inquiry: &Inquiry,
    ) -> Result<Self> {
        for Departure { revision, hosts, .. } in &mut self.0 {
            hosts.retain(|name, address| !inquiry.has_taken(name, address, *revision));
        }
        self.0.retain(|departure| !departure.hosts.is_empty());
        for ((home, _), (unit, hosts)) in before.iter().filter(|(key, _)| !after.contains_key(key)) {
            let hosts = hosts.iter().map(|number| &listed[number.0 as usize]);
            let hosts = hosts.map(|host| (host.name.clone(), host.address.clone())).collect();
            self.0.push(Departure { unit: unit.clone(), home: *home, revision: this, hosts });
        }
        let arrivals = Vec::from_iter(after.iter().filter(|(key, _)| !before.contains_key(key)));
        // One that has only got a serial number, or has come back, has not left.
        let has_stayed = |gone: &Departure| {
            arrivals.iter().any(|((home, _), (unit, _))| {
                *home == gone.home && gone.may_be(unit) && gone.unit.device == unit.device
            })
        };
        self.0.retain(|gone| !has_stayed(gone));
        for ((home, _), (unit, _)) in &arrivals {
            if let Some(gone) = self.0.iter().find(|gone| gone.home != *home && gone.may_be(unit)) {
                bail!(gone.refusal(unit.device, this));
            }
        }
        Ok(self)
    }
}

impl Departure {
    fn may_be(&self, unit: &SunSpecUnit) -> bool {
        let own = &self.unit;
        match serial_of(own).zip(serial_of(unit)) {
            Some((own, other)) => own == other,
            None => own.device == unit.device || own.place() == unit.place(),
        }
    }

    fn refusal(&self, device: DeviceId, this: u64) -> String {
        let (was, hosts) = (self.unit.device, Vec::from_iter(self.hosts.keys().cloned()).join(" "));
        let what = if was == device { String::new() } else { format!(", which was device {was},") };
        let remedy = if self.revision == this {
            format!("Remove device {was} first, in a change of its own, and install that. Then add it")
        } else {
            format!(
                "Install the change that removed it there first. If those hosts have it, or are off until they do, and \
                 cannot be asked, give `--vouch-for {hosts}`"
            )
        };
        format!("device {device}{what} would go to another host while {hosts} may still drive it. {remedy}")
    }
}

impl Placed {
    /// Adds those of a later host.
    pub fn join(&mut self, Self(later): Self) {
        for (key, (unit, hosts)) in later {
            self.0.entry(key).or_insert((unit, BTreeSet::new())).1.extend(hosts);
        }
    }

    /// Those in the `share` of the host with this `number`.
    pub fn of(number: HostId, share: &Share) -> Self {
        let mut placed = BTreeMap::new();
        let Some(DevicesConfig::Sunspec(table)) = share.table() else { return Self(placed) };
        let has_standbys = share.part.failover.as_ref().is_some_and(|plan| plan.has_standbys());
        let mut homes = share.part.shard_of();
        homes.extend(share.part.former_sites.iter().map(|former| (former.site.bus, former.home)));
        let units = BTreeMap::from_iter(table.units.iter().map(|unit| (unit.device, unit)));
        for site in share.sites() {
            let home = if has_standbys { homes[&site.bus] } else { number };
            for &unit in site.devices.iter().filter_map(|device| units.get(&device.id)) {
                let identity = serial_of(unit)
                    .map_or(Identity::Number(unit.device), |it| Identity::Serial(it.to_owned()));
                placed.entry((home, identity)).or_insert_with(|| (unit.clone(), BTreeSet::from([number])));
            }
        }
        Self(placed)
    }
}
