//! An operator's orders as a client sends them, and what a node answers. `docs/operate/orders.md` is the manual.

use anyhow::{Result, ensure};
use feederwide_host::{Demand, OrderedDevice, Scope, StandingOrder};
use feederwide_model::{BusId, DeviceId, DeviceKind, Fingerprint, KW_PER_MW, Site, UnixTime};
use feederwide_supervisor::Cap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

pub use feederwide_supervisor::Compliance;

const TEXT_BYTES_MAX: usize = 200;

/// One order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    /// Names it for good, so no other order may have it. The milliseconds since 1970 will do.
    pub number: u64,
    /// What it asks.
    pub action: Action,
    /// A cap for each device.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kw: Option<f64>,
    /// Or a cap in per cent of each device's rating.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub percent: Option<f64>,
    /// It is only for devices at these buses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buses: Option<BTreeSet<BusId>>,
    /// Whether it is also for each bus that one of those feeds, now or later.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_subtree: bool,
    /// It is only for these devices.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub devices: Option<BTreeSet<DeviceId>>,
    /// It is only for devices of this kind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<DeviceKind>,
    /// When it expires, if ever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until_unix_s: Option<f64>,
    /// Whether it has been lifted. That is final.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lifted: bool,
    /// Who gave it, for the log.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub by: String,
    /// Why, likewise.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub reason: String,
}

/// What an order asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Action {
    /// Inverters and batteries inject no more than the cap.
    #[default]
    CapExport,
    /// Batteries and flexible loads draw no more than the cap.
    CapImport,
    /// Devices get no setpoints, and keep no fallback cap or curve.
    HandBack,
}

impl Order {
    /// The shortest lifting of the order with this number.
    pub fn lifting(number: u64) -> Self {
        Self {
            number,
            action: Action::HandBack,
            devices: Some(BTreeSet::new()),
            is_lifted: true,
            ..Self::default()
        }
    }

    /// Refuses one that makes no sense.
    pub fn check(&self) -> Result<()> {
        ensure!(
            self.kind != Some(DeviceKind::Connection),
            "an order reaches connections if it names no kind, so list them as its devices"
        );
        let levels = usize::from(self.kw.is_some()) + usize::from(self.percent.is_some());
        match self.action {
            Action::HandBack => ensure!(levels == 0, "a hand-back has neither kw nor percent"),
            Action::CapExport | Action::CapImport => ensure!(levels == 1, "a cap needs either kw or percent"),
        }
        for (name, value, most) in [
            ("kw", self.kw, 1e9),
            ("percent", self.percent, 100.0),
            ("until_unix_s", self.until_unix_s, 1e11),
        ] {
            let value = value.unwrap_or_default();
            ensure!((0.0..=most).contains(&value), "{name} is {value}, not from 0 to {most}");
        }
        ensure!(
            self.kind.is_none_or(|kind| self.bears_on(kind)),
            "it would cap nothing: solar inverters only export, and flexible loads only import"
        );
        ensure!(
            self.by.len().max(self.reason.len()) <= TEXT_BYTES_MAX,
            "its reason or its author has over {TEXT_BYTES_MAX} bytes"
        );
        Ok(())
    }

    /// Whether it has been neither lifted nor expired at this time.
    pub fn is_in_force(&self, unix_s: f64) -> bool {
        !self.is_lifted && self.until_unix_s.is_none_or(|until| unix_s < until)
    }

    /// Whether its lists include this device, whatever that one's kind.
    pub fn names(&self, bus: BusId, device: DeviceId) -> bool {
        self.buses.as_ref().is_none_or(|buses| buses.contains(&bus))
            && self.devices.as_ref().is_none_or(|devices| devices.contains(&device))
    }

    /// Whether it is for devices of this kind.
    pub fn bears_on(&self, kind: DeviceKind) -> bool {
        self.kind.is_none_or(|only| only == kind)
            && !matches!(
                (self.action, kind),
                (Action::CapExport, DeviceKind::Flex) | (Action::CapImport, DeviceKind::Solar)
            )
    }

    /// As a host keeps it.
    pub(crate) fn standing(&self) -> StandingOrder {
        let level = self.kw.map(|kw| kw / KW_PER_MW).or(self.percent.map(|percent| percent / 100.0));
        let capping = if self.percent.is_some() { Demand::CapAtShare } else { Demand::Cap };
        let demand = match self.action {
            Action::CapExport => capping(Cap { export_mw: level, import_mw: None }),
            Action::CapImport => capping(Cap { export_mw: None, import_mw: level }),
            Action::HandBack => Demand::HandBack,
        };
        let until = match self.until_unix_s {
            _ if self.is_lifted => StandingOrder::LIFTED,
            Some(until) => UnixTime::from_secs_f64(until),
            None => StandingOrder::FOR_GOOD,
        };
        let kinds = [DeviceKind::Solar, DeviceKind::Battery, DeviceKind::Flex];
        let scope = Scope {
            buses: self.buses.clone(),
            is_subtree: self.is_subtree,
            devices: self.devices.clone(),
            spared_kinds: kinds.into_iter().filter(|&kind| !self.bears_on(kind)).collect(),
        };
        StandingOrder { demand, scope, until }
    }
}

/// The JSON body of `POST /v1/orders`. Orders that it does not list stay as they are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Orders {
    /// Any number, which the answer repeats.
    #[serde(default)]
    pub request: u64,
    /// New orders, repeated ones and lifted ones.
    pub orders: Vec<Order>,
}

impl Orders {
    /// Every node reads a body of this size, which has room for all the orders that it can have.
    pub const BYTES_MAX: usize = 4 << 20;

    /// Reads and checks a body.
    pub fn from_json(body: &[u8]) -> Result<Self> {
        let all: Self = serde_json::from_slice(body)?;
        for order in &all.orders {
            order.check().map_err(|why| why.context(format!("order {}", order.number)))?;
        }
        Ok(all)
    }
}

/// A node's answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderReport {
    /// As in [`Orders`].
    #[serde(default)]
    pub request: u64,
    /// Why some order was not taken or saved. The others were.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Each device that the node can drive, and that has orders in force.
    #[serde(default)]
    pub devices: Vec<DeviceCompliance>,
    /// Each order that the node keeps and does not know to be lifted, even if it has no device for it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept: Vec<KeptOrder>,
    /// Those of the request's standing orders that it knows to be lifted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lifted: Vec<u64>,
    /// The fingerprints of the trees that it runs buses of, as far as it knows them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub trees: BTreeSet<Fingerprint>,
    /// The [`layout_of`] its buses with supply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub layout: Option<String>,
    /// Whether it has orders in force that it would lose with its disk, since no other host keeps them for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_only_copy: bool,
}

impl OrderReport {
    /// What the node has found of orders that it has lost.
    pub fn lost(&self) -> Option<&KeptOrder> {
        self.kept.iter().find(|order| order.is_lost)
    }

    /// The numbers of the orders that are in force at the node, or at one of its devices.
    pub fn in_force(&self) -> BTreeSet<u64> {
        let kept = self.kept.iter().filter(|order| !order.is_expired).map(|order| order.number);
        kept.chain(self.devices.iter().flat_map(|device| device.orders.iter().copied())).collect()
    }
}

/// A digest of all that an order's scope and a total rest on at these sites: their parents, and their devices' kinds and ratings.
pub fn layout_of<'a>(sites: impl IntoIterator<Item = &'a Site>) -> String {
    let layouts = BTreeMap::from_iter(sites.into_iter().map(|site| {
        let devices = site.devices.iter().map(|device| (device.id, (device.kind, device.s_max_mva as f32)));
        (site.bus, (site.parent_port().map(|port| site.neighbours[port]), BTreeMap::from_iter(devices)))
    }));
    blake3::hash(&serde_json::to_vec(&layouts).expect("plain data always serialises")).to_hex()[..16]
        .to_owned()
}

/// An order as a node keeps it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptOrder {
    /// Its number.
    pub number: u64,
    /// Whether its time is over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_expired: bool,
    /// If it is for a subtree, the buses that it covers and that the request has not listed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub subtree: BTreeSet<BusId>,
    /// Likewise the devices that it names.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub devices: BTreeSet<DeviceId>,
    /// Whether it names neither buses nor devices.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_fleet_wide: bool,
    /// Whether it stands for orders that the node has lost, under a number of the node's own. Those devices keep a cap from them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lost: bool,
}

/// What is wrong with a device that stands so under its orders, if anything.
pub fn noncompliance(compliance: Compliance) -> Option<&'static str> {
    match compliance {
        Compliance::Complied | Compliance::Unmeasured => None,
        Compliance::Exceeding => Some("it is measured beyond the cap of an order"),
        _ => Some("it has not taken an order"),
    }
}

/// How one device stands under its orders.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceCompliance {
    /// The device.
    pub device: DeviceId,
    /// Its bus.
    pub bus: BusId,
    /// The numbers of its orders in force.
    pub orders: Vec<u64>,
    /// As of its last visit.
    pub compliance: Compliance,
    /// What it measured then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub p_kw: Option<f64>,
    /// Whether the device itself would keep the order if no host reached it any more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lasting: bool,
    /// Whether it is held to a cap, and not handed back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_capped: bool,
    /// Whether it has no revert timer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_untimed: bool,
}

impl From<OrderedDevice<'_>> for DeviceCompliance {
    fn from(OrderedDevice { site, device, orders, status }: OrderedDevice) -> Self {
        let order = status.as_ref().and_then(|status| status.order);
        Self {
            device,
            bus: site.bus,
            orders,
            compliance: order.map_or(Compliance::NotDriven, |order| order.compliance),
            p_kw: status.and_then(|status| status.p_kw),
            is_lasting: order.is_some_and(|order| order.is_lasting),
            is_capped: order.is_some_and(|order| order.export_kw.or(order.import_kw).is_some()),
            is_untimed: site.devices.iter().any(|it| it.id == device && !it.has_timer()),
        }
    }
}
