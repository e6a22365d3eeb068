//! An operator's orders. Each is kept in its devices' records, so it is saved, and copied to the other hosts that can drive them.

use crate::schedule::Task;
use crate::{Host, Now, Output, Tap};
use feederwide_model::{Device, DeviceId, Instant, Site, UnixTime};
use feederwide_supervisor::{DeviceOrder, DeviceRecord, DeviceStatus, Restraint};

/// A device that has orders in force.
pub struct OrderedDevice<'a> {
    /// Its bus.
    pub site: &'a Site,
    /// The device.
    pub device: DeviceId,
    /// The numbers of those orders.
    pub orders: Vec<u64>,
    /// Unless this host does not drive it.
    pub status: Option<DeviceStatus>,
}

impl<T: Tap> Host<T> {
    /// Takes the order with this `number`, or its end, for each device that has a `share` in it. It is safe once all the
    /// writes so far are durable. Returns for how many devices it was news.
    pub fn on_order(
        &mut self,
        now: Now,
        number: u64,
        share: impl Fn(&Site, &Device) -> Option<DeviceOrder>,
        out: &mut Vec<Output>,
    ) -> usize {
        let (time, mut news) = (self.order_time(), 0);
        for place in 0..self.buses.len() {
            let (site, before) = (&self.buses[place].config.site, news);
            for (id, order) in
                site.devices.iter().filter_map(|device| Some((device.id, share(site, device)?)))
            {
                news += usize::from(self.devices.entry(id).or_default().orders.add(number, order, time));
            }
            if news > before {
                self.save_devices(place, now.instant, out);
                self.restrain(place, now.instant);
                self.schedule.mark(Task::Supervisor(place));
            }
        }
        news
    }

    /// What the orders in force ask of a device. Its driver needs that with each request.
    pub fn restraint_of(&self, device: DeviceId) -> Option<Restraint> {
        self.devices.get(&device)?.orders.restraint(self.order_time())
    }

    /// The numbers of the orders in force for a device.
    pub fn orders_of(&self, device: DeviceId) -> Vec<u64> {
        let orders = self
            .devices
            .get(&device)
            .into_iter()
            .flat_map(|record| record.orders.in_force(self.order_time()));
        orders.map(|(number, _)| number).collect()
    }

    /// Each device that it can drive, and that has orders in force.
    pub fn ordered_devices(&self, now: Instant) -> Vec<OrderedDevice<'_>> {
        let mut all = Vec::new();
        for bus in &self.buses {
            let site = &bus.config.site;
            let mut statuses = bus.supervising.iter().flat_map(|own| own.supervisor.statuses(now));
            for device in &site.devices {
                let (orders, status) = (self.orders_of(device.id), statuses.next());
                if !orders.is_empty() {
                    all.push(OrderedDevice { site, device: device.id, orders, status });
                }
            }
        }
        all
    }

    /// Tells a bus's supervisor which orders are in force now.
    pub(crate) fn restrain(&mut self, place: usize, now: Instant) {
        for position in 0..self.buses[place].config.site.devices.len() {
            let restraint = self.restraint_of(self.buses[place].config.site.devices[position].id);
            if let Some(own) = &mut self.buses[place].supervising {
                own.supervisor.restrain(position, restraint, now);
            }
        }
    }

    /// Replaces a device's record. Its author may have missed an order that this host has.
    pub(crate) fn put_device(&mut self, device: DeviceId, mut record: DeviceRecord) {
        if let Some(known) = self.devices.get(&device) {
            let theirs = std::mem::replace(&mut record.orders, known.orders.clone());
            record.orders.merge(&theirs, self.order_time());
        }
        self.devices.insert(device, record);
    }

    /// One wall clock that is ahead must not end an order.
    fn order_time(&self) -> UnixTime {
        let error_us = (self.failover.wall_clock_error_s() * 1e6) as i64;
        UnixTime::from_micros(self.last_step.wall.as_micros().saturating_sub(error_us).max(0))
    }
}
