//! An operator, who offers a machine each order every second until that is on its disk.

use super::Machine;
use crate::engine::{EventQueue, Input};
use feederwide_faults::DiskDamage;
use feederwide_host::StandingOrder;
use feederwide_model::UnixTime;
use std::collections::BTreeMap;
use std::time::Duration;

/// A host that has lost an order with its disk is left without it for so many offers, as it is between two rounds of the service.
const OFFERS_TO_NOTICE_A_LOSS: u32 = 20;

#[derive(Default)]
pub(super) struct Operator {
    /// By their places among the run's orders.
    orders: BTreeMap<usize, (StandingOrder, Delivery)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Delivery {
    Due,
    /// It is safe once the process has synced so many writes.
    Taken(u64),
    Confirmed,
    /// It is due again after so many offers.
    Lost(u32),
}

impl Operator {
    pub fn has_ordered(&self) -> bool {
        !self.orders.is_empty()
    }

    /// The orders that the host has confirmed, and that have not ended by this `time`.
    pub fn binding(&self, time: UnixTime) -> impl Iterator<Item = usize> {
        let confirmed = self.orders.iter().filter(|(_, (_, delivery))| *delivery == Delivery::Confirmed);
        confirmed.filter(move |(_, (order, _))| time < order.until).map(|(&place, _)| place)
    }

    pub fn on_crash(&mut self, disk: DiskDamage) {
        for (_, delivery) in self.orders.values_mut() {
            *delivery = match (*delivery, disk) {
                (Delivery::Confirmed, DiskDamage::Intact | DiskDamage::PowerLoss) => Delivery::Confirmed,
                (Delivery::Confirmed, _) => Delivery::Lost(OFFERS_TO_NOTICE_A_LOSS),
                _ => Delivery::Due,
            };
        }
    }
}

impl Machine {
    /// Takes a `newer` order, or else makes the next offers.
    pub(super) fn hear_operator(
        &mut self,
        newer: Option<Box<(usize, StandingOrder)>>,
        queue: &mut EventQueue,
    ) {
        if newer.is_none() || !self.operator.has_ordered() {
            queue.schedule(queue.now + Duration::from_secs(1), Input::Operator(None));
        }
        if let Some((place, order)) = newer.map(|newer| *newer) {
            self.note_order(&order);
            self.operator.orders.insert(place, (order, Delivery::Due));
        }
        for (place, (order, delivery)) in self.operator.orders.clone() {
            let is_in_reach = !self.faults.now.cut_off && !self.faults.now.paused;
            let Some(process) = self.process.as_ref().filter(|_| is_in_reach) else { return };
            let delivery = match delivery {
                Delivery::Due | Delivery::Lost(0) => self.offer_order(place as u64 + 1, &order, queue),
                Delivery::Lost(offers) => Delivery::Lost(offers - 1),
                Delivery::Taken(writes) if writes <= process.synced => Delivery::Confirmed,
                unchanged => unchanged,
            };
            self.operator.orders.insert(place, (order, delivery));
        }
    }

    fn offer_order(&mut self, number: u64, order: &StandingOrder, queue: &mut EventQueue) -> Delivery {
        self.call(queue, |host, now, out| {
            host.on_orders(now, &[(number, order.clone())], out);
            host.lift_lost_orders(|_| true);
        });
        let writes = self.process.as_ref().map(|process| process.synced + process.unsynced.len() as u64);
        writes.map_or(Delivery::Due, Delivery::Taken)
    }
}
