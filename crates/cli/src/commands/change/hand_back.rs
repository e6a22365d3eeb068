//! What no timer ends stays in a device for good, once no node knows of it.

use anyhow::{Result, ensure};
use feederwide_client::{Client, ask_all};
use feederwide_model::DeviceId;
use feederwide_node::orders::Compliance;
use std::collections::{BTreeMap, BTreeSet};

pub const UNTIMED: &str = "has no revert timer, and would keep its last setpoint";
pub const FALLBACK: &str = "would keep its fallback cap or curve";

/// Refuses unless each of these devices has been handed back, by the word of every host that shows it, and of one at least.
pub fn check(mut devices: BTreeSet<DeviceId>, harm: &str, hosts: Vec<Client>) -> Result<()> {
    let buses = ask_all(hosts, Client::snapshot)?.into_iter().flatten().flat_map(|snapshot| snapshot.buses);
    let mut are_handed_back = BTreeMap::new();
    for status in buses.flat_map(|bus| bus.devices) {
        *are_handed_back.entry(status.device).or_insert(true) &= status.order.is_some_and(|order| {
            order.compliance == Compliance::Complied && order.export_kw.or(order.import_kw).is_none()
        });
    }
    devices.retain(|device| are_handed_back.get(device) != Some(&true));
    let list = Vec::from_iter(devices.iter().map(DeviceId::to_string)).join(",");
    ensure!(
        devices.is_empty(),
        "device {list} {harm} for good. Run `order hand-back` with \
         `--device {list}` first, and leave that in force until the new bundles are installed. If no host can confirm \
         it, release the device on site or switch it off, and give `--released {list}`"
    );
    Ok(())
}
