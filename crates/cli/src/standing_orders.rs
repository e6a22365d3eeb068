//! Refusing a change of the fleet that would take a device from under an order.

use crate::fleet_access::MEMORY_DIR;
use anyhow::{Result, bail};
use feederwide_client::{Client, ask_all};
use feederwide_model::{BusId, Device, DeviceId};
use feederwide_node::orders::{Action, Order};
use feederwide_provision::Renumbered;
use feederwide_publish::now_unix_s;
use feederwide_publish::orders::Book;
use std::collections::BTreeSet;
use std::path::Path;

fn logged_beside(bundles: &Path) -> Result<impl Iterator<Item = Order>> {
    let all = Book::in_folder(&bundles.join(MEMORY_DIR)).orders()?;
    Ok(all.into_iter().filter(|order| order.is_in_force(now_unix_s())))
}

/// An order knows devices and buses by their numbers. Its log may be elsewhere, so the `hosts` are asked too.
pub fn check_renumbering(renumbered: &Renumbered, bundles: &Path, hosts: Vec<Client>) -> Result<()> {
    let reports = ask_all(hosts, |host: Client| async move { host.orders().await })?.into_iter().flatten();
    let kept = reports.flat_map(|report| report.kept).filter(|order| !order.is_expired);
    let logged = logged_beside(bundles)?
        .map(|it| (it.number, it.devices.unwrap_or_default(), it.buses.unwrap_or_default()));
    for (number, devices, buses) in kept.map(|it| (it.number, it.devices, it.subtree)).chain(logged) {
        let device =
            devices.intersection(&renumbered.devices).next().map(|device| format!("device {device}"));
        if let Some(what) =
            device.or(buses.intersection(&renumbered.buses).next().map(|bus| format!("bus {bus}")))
        {
            bail!(
                "order {number} names {what}, which this renumbers, so it would hold for other devices. Lift it first, and give \
                 it anew afterwards. An order for the whole fleet can stand meanwhile"
            );
        }
    }
    Ok(())
}

/// Nothing could lift the cap of a `removed` inverter, or keep up that of any other device.
pub fn check_removal(removed: &[(BusId, &Device)], bundles: &Path, hosts: Vec<Client>) -> Result<()> {
    // Only these have the devices that are switched out.
    let reports = ask_all(hosts.clone(), |host: Client| async move { host.orders().await })?;
    let buses = ask_all(hosts, Client::snapshot)?.into_iter().flatten().flat_map(|snapshot| snapshot.buses);
    let shown = buses
        .flat_map(|bus| bus.devices)
        .filter(|it| it.order.is_some_and(|it| it.export_kw.or(it.import_kw).is_some()));
    let mut capped = BTreeSet::from_iter(shown.map(|status| status.device));
    let reported = reports.into_iter().flatten().flat_map(|report| report.devices);
    capped.extend(reported.filter(|it| it.is_capped).map(|it| it.device));
    for cap in logged_beside(bundles)?.filter(|order| order.action != Action::HandBack) {
        let covered =
            removed.iter().filter(|(bus, device)| cap.names(*bus, device.id) && cap.bears_on(device.kind));
        capped.extend(covered.map(|(_, device)| device.id).chain(cap.devices.iter().flatten().copied()));
    }
    capped.retain(|id| removed.iter().any(|(_, device)| device.id == *id));
    let list = Vec::from_iter(capped.iter().map(DeviceId::to_string)).join(",");
    if !list.is_empty() {
        bail!(
            "an order caps device {list}, and once it is removed no host can keep that cap up or end it. Lift the order \
             first. Or see to the device on site, and give `--released {list}`"
        );
    }
    Ok(())
}
