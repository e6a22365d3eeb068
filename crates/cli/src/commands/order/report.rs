//! Who has an order, and who has complied.

use anyhow::{Context, Result};
use feederwide_model::DeviceId;
use feederwide_node::orders::{Action, Compliance, DeviceCompliance, Order};
use feederwide_publish::orders::Standing;
use feederwide_publish::{Fleet, now_unix_s};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// Of the hosts or devices with one fault, this many are named.
const NAMED_MAX: usize = 12;

pub fn describe(order: &Order) -> String {
    let Order { number, action, kw, percent, buses, devices, kind, until_unix_s, reason, .. } = order;
    if order.is_lifted {
        return format!("Order {number} is lifted.");
    }
    let kind = kind.map(|kind| format!("{} ", <&str>::from(kind))).unwrap_or_default();
    let whom = match (devices, buses) {
        (Some(devices), _) => format!("{kind}device {}", list(devices)),
        (None, Some(buses)) => format!("each {kind}device at {} buses", buses.len()),
        (None, None) => format!("each {kind}device of the fleet"),
    };
    let level = kw.map_or(format!("{}% of its rating", percent.unwrap_or_default()), |kw| format!("{kw} kW"));
    let what = match action {
        Action::CapExport => format!("caps the export of {whom} at {level}"),
        Action::CapImport => format!("caps the import of {whom} at {level}"),
        Action::HandBack => format!("hands back {whom}"),
    };
    let end = until_unix_s
        .map_or("until it is lifted".to_owned(), |until| format!("for {:.0} s", until - now_unix_s()));
    format!("Order {number} {what}, {end}. {reason}").trim_end().to_owned()
}

fn list(all: impl IntoIterator<Item = impl ToString>) -> String {
    let mut names = Vec::from_iter(all.into_iter().map(|one| one.to_string()));
    if names.len() > NAMED_MAX {
        let others = names.drain(NAMED_MAX..).count();
        names.push(format!("and {others} more"));
    }
    names.join(", ")
}

/// The devices of these `silent` hosts that the `orders` are for, as the roster has them. Each comes with its host's place.
fn unheard_devices(
    fleet: &Fleet,
    silent: &[usize],
    orders: &[&Order],
) -> BTreeMap<DeviceId, (usize, DeviceCompliance)> {
    let homes = silent.iter().flat_map(|&host| fleet.own_buses(host).iter().map(move |&bus| (bus, host)));
    let homes = BTreeMap::from_iter(homes);
    let unheard = |(bus, device)| {
        let home = *homes.get(&bus)?;
        let own =
            orders.iter().filter(|order| order.names(bus, device) && order.bears_on(fleet.kind_of(device)));
        let orders = Some(Vec::from_iter(own.map(|order| order.number))).filter(|own| !own.is_empty())?;
        let compliance = Compliance::NotDriven;
        Some((
            device,
            (home, DeviceCompliance { device, bus, orders, compliance, p_kw: None, is_lasting: false }),
        ))
    };
    fleet.placed_devices().filter_map(unheard).collect()
}

pub struct Outcome<'a> {
    hosts: usize,
    silent: Vec<&'a str>,
    /// With each host's name.
    errors: Vec<(&'a str, &'a str)>,
    /// Likewise.
    devices: Vec<(&'a str, DeviceCompliance)>,
}

impl<'a> Outcome<'a> {
    /// Of these `hosts`, and of each device that `is_meant`, or that is under one of the `orders` at a silent host.
    pub fn new(
        fleet: &'a Fleet,
        standing: &'a Standing,
        hosts: &BTreeSet<usize>,
        orders: &[&Order],
        is_meant: impl Fn(&DeviceCompliance) -> bool,
    ) -> Self {
        let names = Vec::from_iter(fleet.names());
        let errors = hosts
            .iter()
            .filter_map(|&host| Some((names[host], standing.reports[host].as_ref()?.error.as_deref()?)));
        let silent = Vec::from_iter(hosts.iter().copied().filter(|&host| standing.reports[host].is_none()));
        let mut devices = unheard_devices(fleet, &silent, orders);
        let heard = standing.devices().into_iter().filter(|(_, (_, device))| is_meant(device));
        devices.extend(heard.map(|(id, (host, device))| (id, (host, device.clone()))));
        Self {
            hosts: hosts.len(),
            silent: silent.iter().map(|&host| names[host]).collect(),
            errors: standing
                .broker_problem
                .iter()
                .map(|problem| ("the broker", &problem[..]))
                .chain(errors)
                .collect(),
            devices: devices.into_values().map(|(host, device)| (names[host], device)).collect(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.devices.is_empty()
    }

    /// Whether some device is under the order with this number.
    pub fn has(&self, number: u64) -> bool {
        self.devices.iter().any(|(_, device)| device.orders.contains(&number))
    }

    pub fn is_complete(&self) -> bool {
        self.silent.is_empty()
            && self.errors.is_empty()
            && self.devices.iter().all(|(_, device)| device.compliance >= Compliance::Unmeasured)
    }

    pub fn print(&self, known: &[Order]) -> std::io::Result<()> {
        say!("{} of {} hosts have answered.", self.hosts - self.silent.len(), self.hosts)?;
        if !self.silent.is_empty() {
            say!("  no answer from {}", list(&self.silent))?;
        }
        self.errors.iter().take(NAMED_MAX).try_for_each(|(host, error)| say!("  {host}: {error}"))?;
        let devices = || self.devices.iter().map(|(_, device)| device);
        let numbers = BTreeSet::from_iter(devices().flat_map(|device| &device.orders));
        for number in numbers.into_iter().filter(|&&number| known.iter().all(|order| order.number != number))
        {
            say!("Order {number} was given from elsewhere. The hosts' logs say what it is.")?;
        }
        if self.is_empty() {
            return say!("They have no device under such an order.");
        }
        let with =
            |wanted| Vec::from_iter(devices().filter(|one| one.compliance == wanted).map(|one| one.device));
        say!("{} of {} devices have complied.", with(Compliance::Complied).len(), self.devices.len())?;
        for (compliance, words) in [
            (Compliance::Unmeasured, "have taken the cap, and cannot measure"),
            (Compliance::Exceeding, "have taken the cap, and are measured beyond it"),
            (Compliance::Unreachable, "do not answer, or refuse it"),
            (Compliance::Pending, "have yet to take it"),
            (Compliance::NotDriven, "are driven by no host that has answered"),
        ] {
            let found = with(compliance);
            if !found.is_empty() {
                say!("  {} {words}: {}", found.len(), list(&found))?;
            }
        }
        match devices().filter(|one| one.compliance >= Compliance::Exceeding && !one.is_lasting).count() {
            0 => Ok(()),
            count => say!("{count} devices keep the cap only while a host reaches them."),
        }
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let mut table = csv::Writer::from_path(path).with_context(|| path.display().to_string())?;
        table.write_record(["device", "bus", "host", "orders", "compliance", "p_kw", "is_lasting"])?;
        for (host, DeviceCompliance { device, bus, orders, compliance, p_kw, is_lasting }) in &self.devices {
            let orders = Vec::from_iter(orders.iter().map(u64::to_string)).join(" ");
            table.serialize((device, bus, host, orders, compliance, p_kw, is_lasting))?;
        }
        Ok(table.flush()?)
    }
}
