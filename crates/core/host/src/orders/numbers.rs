//! Which devices an order means by the numbers that it names. A change of the case can give those to others.
//!
//! A book only grows, since hosts with different bundles merge their books. So an order gains the new number of each of
//! its devices, and each host notes for itself where a former number no longer counts.

use crate::order_book::OrderBook;
use crate::{Host, Tap};
use feederwide_model::DeviceId;
use std::collections::{BTreeMap, BTreeSet};

/// Each number that an order has had for a serial number, and whether it has followed the device there.
pub(super) type Meant = BTreeMap<(DeviceId, String), bool>;

/// The serial numbers that the settings name.
type Serials = BTreeMap<DeviceId, String>;

/// Notes the serial number of each device that the orders of a `book` have come to name.
fn note(all: &mut BTreeMap<u64, Meant>, book: &OrderBook, serial_of: impl Fn(DeviceId) -> Option<String>) {
    for (&number, order) in book.standing() {
        let known = BTreeSet::from_iter(all.get(&number).into_iter().flatten().map(|((id, _), _)| *id));
        for &id in order.scope.devices.iter().flatten().filter(|id| !known.contains(id)) {
            serial_of(id)
                .into_iter()
                .for_each(|it| _ = all.entry(number).or_default().insert((id, it), false));
        }
    }
}

/// The numbers that have passed to other devices, from one that the order has followed. A replacement stays under it.
fn passed_on(meant: &Meant, serials: &Serials) -> Vec<DeviceId> {
    let own = BTreeSet::from_iter(meant.keys().map(|(_, serial)| serial));
    let followed = meant.iter().filter(|&((id, serial), &has)| has && serials.get(id) == Some(serial));
    let followed = BTreeSet::from_iter(followed.map(|((_, serial), _)| serial));
    let is_another = |id| serials.get(id).is_some_and(|now| !own.contains(now));
    meant
        .keys()
        .filter(|(id, serial)| followed.contains(serial) && is_another(id))
        .map(|&(id, _)| id)
        .collect()
}

impl<T: Tap> Host<T> {
    fn named_serials(&self) -> Serials {
        let all = self.buses.iter().flat_map(|bus| &bus.config.serials);
        all.filter(|(_, serial)| !serial.is_empty()).map(|(&id, serial)| (id, serial.clone())).collect()
    }

    /// For a `book` that comes into force.
    pub(super) fn note_meant_devices(&mut self, book: &mut OrderBook) {
        let serials = self.named_serials();
        let serial_of = |id| serials.get(&id).cloned().or_else(|| self.devices.get(&id)?.serial.clone());
        note(&mut self.orders.meant, book, serial_of);
        let passed_on = |(&number, meant)| passed_on(meant, &serials).into_iter().map(move |id| (number, id));
        book.spared = self.orders.meant.iter().flat_map(passed_on).collect();
    }

    /// At a start or a reload, while it has the records under the former numbers.
    pub(crate) fn follow_renumbered_devices(&mut self) {
        let serials = self.named_serials();
        let recorded = |id| self.devices.get(&id)?.serial.clone();
        let present = BTreeSet::from_iter(self.sites_by_home().flat_map(|(_, site)| site.equipment()));
        let (books, all) = (&mut self.orders.books, &mut self.orders.meant);
        all.retain(|number, _| books.values().any(|book| book.standing().contains_key(number)));
        books.values().for_each(|book| note(all, book, recorded));
        for (&number, meant) in all {
            let has_left = |(id, serial): &&(DeviceId, String)| {
                serials.get(id).map_or(!present.contains(id), |now| now != serial)
            };
            let left = BTreeSet::from_iter(meant.keys().filter(has_left).map(|(_, serial)| serial.clone()));
            for (&id, serial) in serials.iter().filter(|&(_, serial)| left.contains(serial)) {
                // Two makers may have given the same serial number.
                if recorded(id).as_ref() != Some(serial) {
                    meant.insert((id, serial.clone()), true);
                    books.values_mut().for_each(|book| book.add_device(number, id));
                }
            }
        }
    }
}
