//! The way from an operator's orders to the host, whether they came over HTTP or from the broker.

use super::{Engine, Handle};
use crate::clock;
use crate::orders::{Compliance, KeptOrder, Order, OrderReport, Orders, layout_of};
use feederwide_host::{LostOrders, OrderRefusal, StandingOrder};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// An order takes effect whether or not the disk works.
const SAVING_TIME: Duration = Duration::from_secs(3);

/// The answer to a new order waits this long for another host to have a copy. A command may wait only a second.
const COPYING_TIME: Duration = Duration::from_millis(700);

impl Handle {
    /// Takes orders, and says how the devices stand once those are saved.
    pub async fn take_orders(&self, Orders { request, mut orders }: Orders) -> OrderReport {
        // Those that end make room for the others.
        orders.sort_by_key(|order| !order.is_lifted);
        let take = move |engine: &mut Engine| {
            let before = engine.host.kept_orders();
            let error = engine.take_orders(&orders);
            let is_new = engine.host.kept_orders().iter().any(|(number, it)| before.get(number) != Some(it));
            (error, is_new, engine.store.all_synced(), orders)
        };
        let (mut error, is_new, saved, orders) = self.ask(take).await;
        let copied = async {
            while is_new && self.ask(|it| it.host.are_orders_kept_elsewhere(clock::now())).await.is_none() {
                sleep(COPYING_TIME / 100).await;
            }
        };
        if tokio::join!(timeout(SAVING_TIME, saved), timeout(COPYING_TIME, copied)).0.is_err() {
            error.get_or_insert("the orders are in force, but the disk has not saved them yet".to_owned());
        }
        OrderReport { request, error, ..self.ask(move |engine| engine.report_on(&orders)).await }
    }
}

impl Engine {
    /// Returns the first refusal, if there is any.
    fn take_orders(&mut self, orders: &[Order]) -> Option<String> {
        let standing = Vec::from_iter(orders.iter().map(|order| (order.number, order.standing())));
        let outcomes = self.host.on_orders(clock::read(), &standing, &mut self.outputs);
        if let Some(lost) = self.host.lost_orders()
            && let number = number_of(&lost)
            && orders.iter().any(|order| order.is_lifted && order.number == number)
        {
            tracing::warn!(
                order = number,
                devices = lost.devices.len(),
                "what was found of lost orders is lifted"
            );
            self.host.lift_lost_orders(|device| lost.devices.contains(&device));
        }
        self.carry_out_all();
        let mut error = None;
        for (order, outcome) in orders.iter().zip(outcomes) {
            let Order { number, action, kw, percent, until_unix_s, by, reason, .. } = order;
            match outcome {
                Err(refusal) => {
                    _ = error.get_or_insert_with(|| format!("order {number}: {}", explain(refusal)))
                }
                Ok(0) => {}
                Ok(devices) if order.is_lifted => {
                    tracing::warn!(order = number, devices, "an order is lifted")
                }
                Ok(devices) => {
                    tracing::warn!(order = number, %action, kw, percent, until_unix_s, devices, by, reason, "took an order")
                }
            }
        }
        error
    }

    /// That of each device that it holds to an order, also without a lease or in a section that is switched out.
    pub(super) fn compliances(&self) -> impl Iterator<Item = Compliance> {
        self.host
            .ordered_devices(clock::now())
            .into_iter()
            .filter_map(|one| Some(one.status?.order?.compliance))
    }

    fn report_on(&self, orders: &[Order]) -> OrderReport {
        let sent = BTreeMap::from_iter(
            orders.iter().filter(|order| !order.is_lifted).map(|order| (order.number, order)),
        );
        let kept = self.host.kept_orders().into_iter().map(|(number, kept)| {
            let feederwide_host::KeptOrder { is_expired, mut subtree, mut devices, is_fleet_wide } = kept;
            if let Some(sent) = sent.get(&number) {
                sent.buses.iter().flatten().for_each(|bus| _ = subtree.remove(bus));
                sent.devices.iter().flatten().for_each(|device| _ = devices.remove(device));
            }
            KeptOrder { number, is_expired, subtree, devices, is_fleet_wide, is_lost: false }
        });
        let lost = self.host.lost_orders().map(|lost| KeptOrder {
            number: number_of(&lost),
            devices: lost.devices,
            is_lost: true,
            ..KeptOrder::default()
        });
        OrderReport {
            devices: self.host.ordered_devices(clock::now()).into_iter().map(Into::into).collect(),
            kept: kept.chain(lost).collect(),
            lifted: sent.keys().copied().filter(|&number| self.host.knows_lifting_of(number)).collect(),
            trees: self.host.bus_statuses(None, clock::now()).filter_map(|bus| bus.controller.tree).collect(),
            layout: Some(layout_of(&self.bundle.part.sites)),
            is_only_copy: self.host.are_orders_kept_elsewhere(clock::now()) != Some(true),
            ..OrderReport::default()
        }
    }
}

/// The number by which they are lifted. It is another in each process and for other devices, so no lifting ends more than it meant.
fn number_of(lost: &LostOrders) -> u64 {
    static OF_PROCESS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    // Twelve digits, where the commands give thirteen.
    100_000_000_000 + OF_PROCESS.hash_one(&lost.devices) % 900_000_000_000
}

fn explain(refusal: OrderRefusal) -> String {
    let (who, most) = match refusal {
        OrderRefusal::DeviceIsFull(device) => (format!("device {device}"), StandingOrder::FOR_A_DEVICE_MAX),
        OrderRefusal::ShardIsFull => ("this host".to_owned(), StandingOrder::FOR_A_SHARD_MAX),
        OrderRefusal::NumberIsTaken => return "another order has that number, so give it anew".to_owned(),
    };
    format!("{who} has {most} orders in force already, so lift one")
}
