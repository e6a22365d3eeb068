//! What a [`Rig`](crate::Rig) does to a machine, in place of a script's faults and a client.

use super::{Machine, Probe};
use crate::Plight;
use crate::engine::{EventQueue, Input};
use feederwide_controller::Slot;
use feederwide_faults::DiskDamage;
use feederwide_host::{Asker, Config, Host, Now, Output, Record};
use feederwide_model::{BusId, DeviceId, Instant};
use feederwide_supervisor::{Answer, Change, DeviceStatus, Failure, Request};
use std::collections::BTreeMap;

/// The durable records of each bus.
pub type DiskContents = BTreeMap<BusId, BTreeMap<Slot, Record>>;

/// What a host shows of one controller, and of its devices.
pub type BusStatus = (feederwide_controller::Status, Vec<DeviceStatus>);

impl Plight {
    /// Whether a request never reaches its device.
    fn loses(&self, device: DeviceId, request: Request) -> bool {
        let is_claim = matches!(request, Request::Write { change: Change::Claim(_), .. });
        self.out_of_reach.contains(&device) || (self.loses_claims && is_claim)
    }
}

impl Machine {
    pub fn set_plight(&mut self, plight: Plight, now: Instant) {
        self.faults.is_isolated = plight.is_cut;
        self.faults.now.wall_clock_error_s = plight.wall_clock_error_s;
        if plight.is_paused != self.faults.now.paused {
            self.faults.now.paused = plight.is_paused;
            self.clock.set_skew(if plight.is_paused { -1e6 } else { 0.0 }, now);
        }
        self.plight = plight;
        self.fit_wires();
    }

    /// Whether its plight takes a request over.
    pub(super) fn intercepts(
        &mut self,
        asker: Asker,
        device: DeviceId,
        request: Request,
        queue: &mut EventQueue,
    ) -> bool {
        // A client is never asked, and it is its polls that get lost.
        if self.poll_of(device).is_none() && self.plight.loses(device, request) {
            self.answer(asker, Err(Failure::silence(request)));
            return true;
        }
        let is_own = || self.atlas.home_of(self.atlas.devices[&device].0) == queue.host;
        let is_slow = request == Request::Read && !self.plight.reading_time.is_zero() && is_own();
        if is_slow {
            let input = Input::SlowReading { incarnation: self.incarnation, call: Box::new((asker, device)) };
            queue.schedule(queue.now + self.plight.reading_time, input);
        }
        is_slow
    }

    pub(super) fn end_reading(&mut self, asker: Asker, device: DeviceId, queue: &mut EventQueue) {
        let (bus, position) = self.atlas.devices[&device];
        let answer = self.equipment(bus).drive(queue.host, position, Request::Read, queue.now);
        self.answer(asker, answer.unwrap_or(Err(Failure::silence(Request::Read))));
    }

    pub fn kill(&mut self) {
        self.crash(DiskDamage::Intact);
    }

    /// Kills any process that it has, and starts one with this bundle.
    pub fn start(&mut self, bundle: Config, queue: &mut EventQueue) {
        self.kill();
        self.take(Input::Install(Box::new(bundle)), queue);
        self.boot(queue);
    }

    pub fn disk(&self) -> DiskContents {
        let used = self.buses.iter().filter(|bus| !bus.disk.contents().is_empty());
        used.map(|bus| (bus.id, bus.disk.contents().clone())).collect()
    }

    /// Kills its process too.
    pub fn replace_disk(&mut self, mut contents: DiskContents) {
        self.kill();
        for bus in &mut self.buses {
            bus.disk.restore(contents.remove(&bus.id).unwrap_or_default());
        }
    }

    /// Calls its host, unless that is dead, and carries out what follows.
    pub fn call<T>(
        &mut self,
        queue: &mut EventQueue,
        call: impl FnOnce(&mut Host<Probe>, Now, &mut Vec<Output>) -> T,
    ) -> Option<T> {
        let now = self.read(queue.now);
        let answer = call(&mut self.process.as_mut()?.host, now, &mut queue.outputs);
        self.carry_out_all(queue);
        Some(answer)
    }

    /// What its host shows of its buses, unless that is dead.
    pub fn bus_statuses(&self, now: Instant) -> Vec<BusStatus> {
        let host = self.process.iter().map(|process| &process.host);
        host.flat_map(|host| host.bus_statuses(None, self.clock.read(now)))
            .map(|bus| (bus.controller, bus.devices))
            .collect()
    }

    /// Asks one of its own devices, as a technician would.
    pub fn ask_device(
        &mut self,
        device: DeviceId,
        request: Request,
        queue: &mut EventQueue,
    ) -> Option<Answer> {
        let (bus, position) = self.atlas.devices[&device];
        let answer = self.device(bus, position).serve(queue.now, request);
        self.note_device_changes(self.place_of(bus), queue);
        answer
    }
}
