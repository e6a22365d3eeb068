//! What a host does about orders that it may have lost with its disk.
//!
//! Nobody can tell it that it has them all: other hosts may have missed or lost one too, and so may the operator's log.
//! So a cap that it finds in a device holds until an order explains it, or until the operator lifts what was found.

use crate::order_book::OrderBook;
use crate::{Host, Tap};
use feederwide_model::{Device, DeviceId, DeviceKind, HostId, Instant};
use feederwide_supervisor::{Cap, Doubt};
use std::collections::BTreeSet;

/// The traces of orders that a host lacks.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LostOrders {
    /// These keep a cap that no order explains.
    pub devices: BTreeSet<DeviceId>,
    /// Whether other hosts keep orders for it that it cannot open.
    pub is_deposit_unreadable: bool,
}

impl<T: Tap> Host<T> {
    /// Those that have no record, or one of their present make. Any other shows that the disk has outlasted a change of the case.
    pub(super) fn devices_as_recorded(&self) -> BTreeSet<DeviceId> {
        let is_as_recorded =
            |it: &&Device| self.devices.get(&it.id).is_none_or(|record| record.is_of(it, None));
        self.sites_by_home()
            .flat_map(|(_, site)| &site.devices)
            .filter(is_as_recorded)
            .map(|it| it.id)
            .collect()
    }

    /// Whether the device has been read, and has had no cap that is unexplained.
    fn is_known_well(&self, id: DeviceId) -> bool {
        self.devices.get(&id).is_some_and(|it| it.make.is_some() && it.unexplained_mw.is_none())
            || self.partings.unexplained.get(&id) == Some(&None)
    }

    /// Notes the caps that stand in a `book` of this `home`. A lifting explains nothing, since it may be long carried out.
    ///
    /// Any cap leaves a battery or a load at 0, so that is all that can be found. A looser one explains it only if it is
    /// `from_hosts`, which keep every order, or if none seems to be missing.
    pub(super) fn note_standing_caps(&mut self, home: HostId, book: &OrderBook, from_hosts: bool) {
        let own = self.orders.devices.iter().take_while(|_| !book.standing().is_empty());
        for (&id, (_, bus, device)) in own.filter(|(_, (own, ..))| *own == home) {
            let recorded_at = self.devices.get(&id).and_then(|record| record.saved_at).unwrap_or_default();
            let is_parked = device.kind != DeviceKind::Solar && (from_hosts || self.is_known_well(id));
            let caps = book.in_force(*bus, device, recorded_at).filter_map(|(_, it)| it.cap_of(device));
            let caps = caps
                .map(|cap| if is_parked { Cap { export_mw: Some(0.0), import_mw: Some(0.0) } } else { cap });
            self.orders.doubted.entry(id).and_modify(|it| it.known = caps.chain(it.known).reduce(Cap::and));
        }
    }

    /// No record is kept of a cap that is put in by a standby without the lease, or in a section that is switched out.
    /// There a host that has kept its records takes any entry of the book for the explanation.
    pub(super) fn doubt_about(&self, id: DeviceId) -> Option<Doubt> {
        let is_in_book = |(book, bus, device): (&OrderBook, _, _)| {
            (self.failover.has_standbys() || self.place_of(bus).is_none())
                && self.devices.get(&id).is_some_and(|it| it.make.is_some() && !it.began_unexplained)
                && book.entries().any(|(_, it)| it.scope.covers(bus, device))
        };
        self.orders.doubted.get(&id).copied().filter(|_| !self.orders.of(id).is_some_and(is_in_book))
    }

    /// `None` if there are no traces.
    pub fn lost_orders(&self) -> Option<LostOrders> {
        let supervisors = self.buses.iter().filter_map(|bus| bus.supervising.as_ref());
        let found = supervisors.flat_map(|own| own.supervisor.unexplained_caps());
        let mut devices = BTreeSet::from_iter(found.filter_map(|(id, mw)| mw.map(|_| id)));
        for device in self.cappings.former_sites.iter().flat_map(|former| &former.site.devices) {
            let found = self.partings.unexplained.get(&device.id).copied().flatten();
            let found = found.zip(self.doubt_about(device.id));
            devices.extend(found.filter(|(mw, doubt)| !doubt.explains(device.kind, *mw)).map(|_| device.id));
        }
        Some(LostOrders { devices, is_deposit_unreadable: !self.orders.unreadable.is_empty() })
            .filter(|lost| *lost != LostOrders::default())
    }

    /// The operator has lifted them, so these devices are under no order but those that the host has.
    pub fn lift_lost_orders(&mut self, is_lifted: impl Fn(DeviceId) -> bool) {
        let before = self.orders.doubted.len();
        self.orders.doubted.retain(|&id, _| !is_lifted(id));
        if self.orders.doubted.len() < before {
            (0..self.buses.len()).for_each(|place| self.tell_supervisor(place, |_| {}));
            self.partings.release_unexplained(&self.cappings.former_sites, is_lifted);
            self.review_due = Instant::default();
        }
        if !std::mem::take(&mut self.orders.unreadable).is_empty() {
            self.deposit();
        }
    }
}
