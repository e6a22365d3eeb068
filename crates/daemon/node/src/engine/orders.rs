//! The way from an operator's orders to the host, whether they came over HTTP or from the broker.

use super::{Engine, Handle};
use crate::clock;
use crate::orders::{Order, OrderReport, Orders};
use feederwide_host::{StandingOrder, TooManyOrders};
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
        let Order { number, action, kw, percent, until_unix_s, by, reason, .. } = order;
        let taken = self.host.on_order(clock::read(), *number, &order.standing(), &mut self.outputs);
        let devices = taken.map_err(|refusal| {
            let (who, most) = match refusal {
                TooManyOrders::ForDevice(device) => {
                    (format!("device {device}"), StandingOrder::FOR_A_DEVICE_MAX)
                }
                TooManyOrders::ForShard => ("this host".to_owned(), StandingOrder::FOR_A_SHARD_MAX),
            };
            format!("order {number}: {who} has {most} orders in force already, so lift one")
        })?;
        if devices > 0 && order.is_lifted {
            tracing::warn!(order = number, devices, "an order is lifted");
        } else if devices > 0 {
            tracing::warn!(order = number, %action, kw, percent, until_unix_s, devices, by, reason, "took an order");
        }
        Ok(())
    }
}
