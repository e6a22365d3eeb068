//! Carrying a host's orders over into a fleet that has been provisioned anew.
//!
//! The former fleet's store is set aside before the new one has anything, so a file holds the orders in between.

use super::Engine;
use super::untimed::newest_in;
use crate::store::read_foreign_store;
use crate::{Bundle, clock, files};
use anyhow::{Context, Result};
use feederwide_controller::{Records, Slot};
use feederwide_host::{StandingOrder, saved_orders};
use feederwide_model::BusId;
use std::collections::BTreeMap;
use std::path::Path;

const FILE: &str = "former-orders.json";

pub(super) struct FormerOrders {
    orders: Vec<(u64, StandingOrder)>,
    /// Whether they are known to explain every cap that the former fleet has left in a device.
    are_all: bool,
}

/// Those of any former fleet's store in `dir`, or those that an earlier start has not come to save.
pub(super) fn rescue(bundle: &Bundle, dir: &Path) -> Result<Option<FormerOrders>> {
    let (path, sealing) = (dir.join(FILE), Records::of_bus(BusId(0)));
    let former = of_former_store(bundle, dir)?;
    if let Some(former) = former.as_ref().filter(|former| !former.orders.is_empty()) {
        files::write_json(&path, &sealing.seal(Slot::Orders, &former.orders), files::SECRET)?;
    } else if path.exists() {
        let record: Vec<u8> = files::read_json(&path)?;
        let remedy = "is damaged. Delete it, start the node, and run `feederwide order status`";
        let orders = sealing.open(Slot::Orders, &record);
        let orders = orders.with_context(|| format!("{} {remedy}", path.display()))?;
        return Ok(Some(FormerOrders { orders, are_all: false }));
    }
    Ok(former)
}

/// A new import may have renumbered the devices, so an order follows a serial number where both fleets know it.
fn of_former_store(bundle: &Bundle, dir: &Path) -> Result<Option<FormerOrders>> {
    let Some(saved) = read_foreign_store(dir, bundle.part.fleet) else { return Ok(None) };
    let serials = bundle.host_config(None)?.buses.into_iter().flat_map(|bus| bus.serials);
    let (numbers, devices) =
        (BTreeMap::from_iter(serials.map(|(id, serial)| (serial, id))), newest_in(&saved));
    let renumbered =
        |id| devices.get(&id).and_then(|record| numbers.get(record.serial.as_ref()?)).map_or(id, |&new| new);
    let books = saved.iter().filter_map(|(&bus, records)| {
        Some((bus, &records.iter().find(|(slot, _)| *slot == Slot::Orders)?.1[..]))
    });
    let are_all = devices.values().all(|record| record.unexplained_mw.is_none());
    Ok(Some(FormerOrders { orders: saved_orders(books, renumbered), are_all }))
}

impl Engine {
    /// Before the host's first step.
    pub(super) fn take_former_orders(&mut self, former: Option<FormerOrders>, dir: &Path) {
        let Some(FormerOrders { orders, are_all }) = former else { return };
        self.host.lift_lost_orders(|_| are_all);
        if orders.is_empty() {
            return;
        }
        self.host.on_orders(clock::read(), &orders, &mut self.outputs);
        self.carry_out_all();
        tracing::info!(standing = self.host.kept_orders().len(), "took over the former fleet's orders");
        let (saved, path) = (self.store.all_synced(), dir.join(FILE));
        tokio::spawn(async move {
            saved.await;
            // One that is left is only read again.
            tokio::task::spawn_blocking(|| std::fs::remove_file(path));
        });
    }
}
