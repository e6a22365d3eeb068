//! `sites.json`: one node's part of the network, and the checks of it.

use super::{BundleError, DevicesConfig, FailoverPlan, SITES_FILE, SunSpecMeter, Timers, earlier, files};
use anyhow::{Result, anyhow, ensure};
use feederwide_failover::Seating;
use feederwide_model::{BusId, Device, DeviceId, HostId, PlanningRows, Site, UnixTime};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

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
    /// What its buses solve before their first forecast.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub planning: BTreeMap<BusId, PlanningRows>,
    /// Those of its buses that have a load in every session of the case, so that their first forecast needs a row for it.
    /// A fleet that release 0.4.0 has provisioned goes without, since that could not read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loaded: Option<BTreeSet<BusId>>,
    /// For each device without a revert timer that a change has taken from it, when that found it handed back or released.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub handed_back_at: BTreeMap<DeviceId, UnixTime>,
    /// Those of them that hold no setpoint by the operator's word, whatever the node has recorded.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub released: BTreeSet<DeviceId>,
    /// Devices without a revert timer that a former fleet has driven, and that have been switched out throughout this one.
    /// They may hold setpoints, which their hosts end once they have supply.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub inherited_untimed: BTreeSet<DeviceId>,
}

/// The devices without a revert timer that a bundle keeps in its care, with any serial numbers that it names.
#[derive(Default)]
pub struct KeptUntimed<'a>(pub BTreeMap<DeviceId, Option<&'a str>>);

impl KeptUntimed<'_> {
    /// Whether one of them is the device that has been known by this number and serial. A new import may have renumbered it.
    pub fn includes(&self, id: DeviceId, serial: Option<&str>) -> bool {
        match (self.0.get(&id), serial) {
            (Some(None), _) | (Some(_), None) => true,
            _ => serial.is_some() && self.0.values().any(|&named| named == serial),
        }
    }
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

impl Part {
    /// Its devices without a revert timer, also at buses that are switched out.
    pub fn untimed_devices(&self) -> impl Iterator<Item = DeviceId> {
        let sites = self.sites.iter().chain(self.former_sites.iter().map(|former| &former.site));
        let own = sites.flat_map(|site| &site.devices).filter(|device| !device.has_timer());
        own.map(|device| device.id).chain(self.inherited_untimed.iter().copied())
    }

    /// Those that stay in its care under this `[devices]`.
    pub fn untimed_under<'a>(&self, devices: &'a DevicesConfig) -> KeptUntimed<'a> {
        let with_serial = |id| match devices {
            DevicesConfig::Advisory {} => None,
            DevicesConfig::Sunspec(table) if !self.inherited_untimed.contains(&id) => {
                Some((id, table.unit_of(id)?.serial.as_deref().filter(|serial| !serial.is_empty())))
            }
            _ => Some((id, None)),
        };
        KeptUntimed(self.untimed_devices().filter_map(with_serial).collect())
    }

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

    /// The version of each of its groups, by home.
    pub fn seatings(&self) -> impl Iterator<Item = (HostId, Seating)> {
        self.failover.iter().flat_map(|plan| &plan.groups).map(|group| (group.home, group.seating()))
    }

    /// That of its own shard's group.
    pub fn own_seating(&self) -> Option<Seating> {
        let own = self.failover.as_ref()?.host;
        self.seatings().find_map(|(home, seating)| (home == own).then_some(seating))
    }

    /// Whether it lacks a change of the network or of a group that the `other` has.
    pub fn is_behind(&self, other: &Self) -> bool {
        let seatings = BTreeMap::from_iter(other.seatings());
        let has_older_shard = |(own, other): (&FailoverPlan, &FailoverPlan)| {
            own.shards.keys().any(|home| own.revisions.get(home) < other.revisions.get(home))
        };
        self.newest_revision() < other.newest_revision()
            || self.seatings().any(|(home, own)| Some(&own) < seatings.get(&home))
            || self.failover.as_ref().zip(other.failover.as_ref()).is_some_and(has_older_shard)
    }

    /// Its [home buses](Self::home_buses), and those of its own that are switched out and have devices.
    pub fn own_buses(&self) -> Vec<BusId> {
        let is_own =
            |former: &&FormerSite| self.failover.as_ref().is_none_or(|plan| plan.host == former.home);
        let former = self.former_sites.iter().filter(is_own).map(|former| former.site.bus);
        self.home_buses().into_iter().chain(former).collect()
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

    pub(super) fn check(&self) -> Result<()> {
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
