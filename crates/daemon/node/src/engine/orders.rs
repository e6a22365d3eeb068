//! The way from an operator's orders to the host, whether they came over HTTP or from the broker.

use super::{Engine, Handle};
use crate::clock;
use crate::orders::{Order, OrderReport, Orders};
use feederwide_model::{Device, Site};
use feederwide_supervisor::DeviceOrders;
use std::collections::BTreeSet;
use std::time::Duration;

/// An order takes effect whether or not the disk works.
const SAVING_TIME: Duration = Duration::from_secs(3);

impl Handle {
    /// Takes orders, and says how the devices stand once those are saved.
    pub async fn take_orders(&self, Orders { request, mut orders }: Orders) -> OrderReport {
        // Those that end make room for the others.
        orders.sort_by_key(|order| !order.is_lifted);
        let take = move |engine: &mut Engine| {
            let refusals = Vec::from_iter(orders.iter().filter_map(|order| engine.take_order(order).err()));
            engine.carry_out_all();
            (refusals.into_iter().next(), engine.store.all_synced())
        };
        let (mut error, saved) = self.ask(take).await;
        if tokio::time::timeout(SAVING_TIME, saved).await.is_err() {
            error.get_or_insert("the orders are in force, but the disk has not saved them yet".to_owned());
        }
        let devices = self
            .ask(|engine| engine.host.ordered_devices(clock::now()).into_iter().map(Into::into).collect());
        OrderReport { request, error, devices: devices.await }
    }
}

impl Engine {
    fn take_order(&mut self, order: &Order) -> Result<(), String> {
        let (now, number) = (clock::read(), order.number);
        let (mut holders, mut full) = (BTreeSet::new(), BTreeSet::new());
        for (site, device) in
            self.bundle.part.sites.iter().flat_map(|site| site.devices.iter().map(move |one| (site, one)))
        {
            let in_force = self.host.orders_of(device.id);
            if in_force.contains(&number) {
                holders.insert(device.id);
            } else if in_force.len() >= DeviceOrders::IN_FORCE_MAX
                && order.share(site, device).is_some_and(|own| now.wall < own.until)
            {
                full.insert(device.id);
            }
        }
        // A device takes its orders along when it is moved, so their ends must find it at any bus.
        let anywhere = Order { buses: None, devices: None, kind: None, ..order.clone() };
        let share = |site: &Site, device: &Device| {
            let order = if holders.contains(&device.id) { &anywhere } else { order };
            order.share(site, device).filter(|_| !full.contains(&device.id))
        };
        let devices = self.host.on_order(now, number, share, &mut self.outputs);
        let Order { action, kw, percent, until_unix_s, by, reason, .. } = order;
        if order.is_lifted && !holders.is_empty() {
            tracing::warn!(order = number, devices, "an order is lifted");
        } else if devices > 0 && !order.is_lifted {
            tracing::warn!(order = number, %action, kw, percent, until_unix_s, devices, by, reason, "took an order");
        }
        full.first().map_or(Ok(()), |device| {
            Err(format!(
                "order {number}: device {device} has {} orders in force already, so lift one",
                DeviceOrders::IN_FORCE_MAX
            ))
        })
    }
}
