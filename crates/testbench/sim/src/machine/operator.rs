//! An operator, who offers a machine an order every second until that is on its disk.

use super::Machine;
use crate::engine::{EventQueue, Input};
use feederwide_faults::DiskDamage;
use feederwide_host::StandingOrder;
use std::time::Duration;

const NUMBER: u64 = 1;

/// A host that has lost the order with its disk is left without it for so many offers, as it is between two rounds of the service.
const OFFERS_TO_NOTICE_A_LOSS: u32 = 20;

#[derive(Default)]
pub(super) struct Operator {
    order: Option<Box<StandingOrder>>,
    delivery: Delivery,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Delivery {
    #[default]
    Due,
    /// It is safe once the process has synced so many writes.
    Taken(u64),
    Confirmed,
    /// It is due again after so many offers.
    Lost(u32),
}

impl Operator {
    pub fn has_ordered(&self) -> bool {
        self.order.is_some()
    }

    /// Whether the host has confirmed an order that has not been lifted.
    pub fn binds(&self) -> bool {
        self.delivery == Delivery::Confirmed
            && self.order.iter().any(|order| order.until != StandingOrder::LIFTED)
    }

    pub fn on_crash(&mut self, disk: DiskDamage) {
        self.delivery = match (self.delivery, disk) {
            (Delivery::Confirmed, DiskDamage::Intact | DiskDamage::PowerLoss) => Delivery::Confirmed,
            (Delivery::Confirmed, _) => Delivery::Lost(OFFERS_TO_NOTICE_A_LOSS),
            _ => Delivery::Due,
        };
    }
}

impl Machine {
    /// Takes a `newer` order, or else makes the next offer.
    pub(super) fn hear_operator(&mut self, newer: Option<Box<StandingOrder>>, queue: &mut EventQueue) {
        if newer.is_none() || self.operator.order.is_none() {
            queue.schedule(queue.now + Duration::from_secs(1), Input::Operator(None));
        }
        if newer.is_some() {
            self.operator = Operator { order: newer, delivery: Delivery::Due };
        }
        let is_in_reach = !self.faults.now.cut_off && !self.faults.now.paused;
        let Some(process) = self.process.as_ref().filter(|_| is_in_reach) else { return };
        self.operator.delivery = match self.operator.delivery {
            Delivery::Due | Delivery::Lost(0) => self.offer_order(queue),
            Delivery::Lost(offers) => Delivery::Lost(offers - 1),
            Delivery::Taken(writes) if writes <= process.synced => Delivery::Confirmed,
            unchanged => unchanged,
        };
    }

    fn offer_order(&mut self, queue: &mut EventQueue) -> Delivery {
        let order = self.operator.order.clone().expect("offers begin with an order");
        self.call(queue, |host, now, out| host.on_orders(now, &[(NUMBER, *order)], out));
        let writes = self.process.as_ref().map(|process| process.synced + process.unsynced.len() as u64);
        writes.map_or(Delivery::Due, Delivery::Taken)
    }
}
