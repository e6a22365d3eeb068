//! A bus's devices, which carry on whatever becomes of its controller. Its home reaches them at once, and a standby over
//! the network.

use super::driver::Outcome;
use super::faults::meant;
use super::register_map::{RegisterMap, serve_stepper};
use super::{HANDLING, Machine};
use super::{Question, Reply};
use crate::DeviceOptions;
use crate::engine::{EventQueue, Input};
use crate::log::HostEvent;
use feederwide_faults::{ScheduledFault, Trigger};
use feederwide_grid::Case;
use feederwide_host::{Asker, Demand, StandingOrder};
use feederwide_lookahead::Offers;
use feederwide_model::{BusId, DeviceId, DeviceTiming, Fingerprint, Forecast, HostId, Instant, Session};
use feederwide_plant::{Meter, Mode, Readings, Registers, StoreReading};
use feederwide_sunspec::{Call, CallError, Target};
use feederwide_supervisor::{Answer, Cause, Contents, Failure, Request, Writes};
use std::collections::BTreeMap;
use std::time::Duration;

/// What a device takes to answer a write.
const WRITE_TIME: Duration = Duration::from_millis(1);

/// What only a bus's home machine has.
pub(crate) struct Equipment {
    /// Its steppers come last.
    devices: Vec<Registers>,
    /// If a driver is run, what it sees of each but the steppers. These then decide what the devices do.
    maps: Vec<RegisterMap>,
    ids: Vec<DeviceId>,
    /// What each machine's driver last read from each.
    last_read: BTreeMap<(HostId, usize), Contents>,
    /// The index in the case of the first.
    pub(super) first: usize,
    /// What the log last said that each sheds to.
    shed_mw: Vec<Option<f64>>,
    /// Likewise what bounds each, once there has been an order.
    bound_mw: BTreeMap<usize, Option<f64>>,
    pub meter: Meter,
    /// The earliest [`Input::Revert`] in the event queue.
    alarm: Option<Instant>,
    /// The tree that its forecasts are for.
    pub(super) tree: Option<Fingerprint>,
}

impl Equipment {
    pub fn new(case: &Case, bus: usize, options: DeviceOptions, tree: Option<Fingerprint>) -> Self {
        let (site, first) = (&case.sites()[bus], case.network().devices_at(bus).start);
        let devices = site.devices.iter().map(|device| Registers::new(device, options.resolution));
        let mapped = site.devices.iter().filter(|_| !options.request_time.is_zero());
        let maps = mapped
            .map(|&device| RegisterMap::commissioned(Target::of(site, device), options.resolution))
            .collect();
        let devices = devices.chain(site.steppers().iter().map(|one| Registers::at(one.position))).collect();
        let shed_mw = vec![None; site.equipment().count()];
        let (last_read, meter) = (BTreeMap::new(), Meter::new(case, bus));
        Self {
            devices,
            maps,
            last_read,
            first,
            shed_mw,
            bound_mw: BTreeMap::new(),
            meter,
            alarm: None,
            tree,
            ids: site.equipment().collect(),
        }
    }

    /// Like the SunSpec driver, this writes only to a device that is still as the same machine last read it.
    pub(super) fn drive(
        &mut self,
        from: HostId,
        position: usize,
        request: Request,
        now: Instant,
    ) -> Option<Answer> {
        let device = &mut self.devices[position];
        if matches!(request, Request::Write { .. })
            && let Some(Ok(found)) = device.serve(now, Request::Read)
            && self.last_read.get(&(from, position)) != Some(&found.contents)
        {
            return Some(Err(Failure { cause: Cause::Outdated, writes: Writes::None }));
        }
        let answer = device.serve(now, request)?;
        if let Ok(reading) = &answer {
            self.last_read.insert((from, position), reading.contents);
        }
        Some(answer)
    }

    /// Carries out one Modbus call of this `request`, unless the device is out of reach.
    fn call(&mut self, position: usize, call: Call, request: Request, now: Instant) -> Option<Outcome> {
        let device = &mut self.devices[position];
        let found = device.serve(now, Request::Read)?.ok()?;
        Some(match self.maps.get_mut(position) {
            Some(map) => map.serve(now, call, request, found.terminals),
            None => serve_stepper(device, now, call, request, found.contents.position),
        })
    }

    /// Reads the batteries, and narrows their ranges as a node does with the readings in a forecast. Returns those too.
    pub fn narrowed(
        &mut self,
        case: &Case,
        offers: &Offers,
        bus: usize,
        session: Session,
        queue: &mut EventQueue,
    ) -> (Forecast, Vec<StoreReading>) {
        let mut forecast = case.forecast_at(session, bus);
        let charges = self.meter.read(queue.now.as_secs_f64(), case, offers, session);
        for reading in &charges {
            reading.pose(&mut forecast, false);
            queue.log_at_device(bus, HostEvent::Metered(reading.row));
        }
        (forecast, charges)
    }
}

impl Machine {
    /// Shows its devices their readings, and gives those of its meters to every machine that can run their buses.
    pub fn measure(&mut self, case: &Case, readings: &Readings, queue: &mut EventQueue) {
        for bus in &mut self.buses {
            let Some(Equipment { devices, .. }) = &mut bus.equipment else { continue };
            for (device, index) in devices.iter_mut().zip(case.network().devices_at(bus.index)) {
                device.terminals = readings.shown(case, index);
            }
            let Some(measurement) = readings.buses[bus.index] else { continue };
            let hosts = self.atlas.candidates[&bus.id].iter();
            for &host in hosts.filter(|&&host| host == self.number || !self.faults.now.cut_off) {
                queue.post(queue.now, host, Input::Measurement(bus.id, Box::new(measurement)));
            }
        }
    }

    pub(super) fn send_to_device(
        &mut self,
        asker: Asker,
        device: DeviceId,
        question: Question,
        queue: &mut EventQueue,
    ) {
        let home = self.atlas.home_of(self.atlas.devices[&device].0);
        if self.is_cut_off_from(home) {
            let (incarnation, reply) = (self.incarnation, Box::new((asker, question.unanswered())));
            return queue
                .schedule(queue.now + DeviceTiming::ANSWER_TIME, Input::Answer { incarnation, reply });
        }
        let (from, incarnation, call) = (queue.host, self.incarnation, Box::new((asker, device, question)));
        self.reach(home, Input::Request { from, incarnation, call }, self.world.request_time, queue);
    }

    pub(super) fn serve(
        &mut self,
        from: HostId,
        incarnation: u32,
        call: (Asker, DeviceId, Question),
        queue: &mut EventQueue,
    ) {
        let (asker, device, question) = call;
        let (bus, position) = self.atlas.devices[&device];
        let timeout = (question.unanswered(), DeviceTiming::ANSWER_TIME - self.world.request_time);
        let answered = match question {
            _ if self.is_cut_off_from(from) => None,
            Question::Whole(request) => {
                let wait =
                    if request == Request::Read { Duration::ZERO } else { self.faults.slowed(WRITE_TIME) };
                let answer = self.equipment(bus).drive(from, position, request, queue.now);
                answer.map(|answer| (Reply::Whole(answer), wait))
            }
            Question::Modbus(job, call, request) => {
                let outcome = self.equipment(bus).call(position, call, request, queue.now);
                outcome.map(|outcome| (Reply::Modbus(job, outcome), Duration::ZERO))
            }
        };
        let (reply, wait) = answered.unwrap_or(timeout);
        self.note_device_changes(self.place_of(bus), queue);
        self.reach(from, Input::Answer { incarnation, reply: Box::new((asker, reply)) }, wait, queue);
    }

    /// Logs it if this `reply` is the first that a device has missed, or the first since.
    pub(super) fn note_silence(&mut self, asker: Asker, reply: &Reply, queue: &mut EventQueue) {
        let is_silent = match reply {
            Reply::Whole(answer) => matches!(answer, Err(Failure { cause: Cause::Unanswered(_), .. })),
            Reply::Modbus(_, outcome) => matches!(outcome, Err(CallError::Timeout)),
        };
        let Ok(at) = self.config.buses.binary_search_by_key(&asker.bus, |bus| bus.site.bus) else { return };
        let Some(device) = self.config.buses[at].site.devices.get(asker.position) else { return };
        let is_news = if is_silent { self.silent.insert(device.id) } else { self.silent.remove(&device.id) };
        if is_news {
            queue.log(self.buses[self.place_of(asker.bus)].index, HostEvent::Silence(device.id, is_silent));
        }
    }

    /// A scheduled fault begins or ends, which may be of a device. One that the clock sets off does so at all of a bus's
    /// machines, and counts only at its home.
    pub(super) fn cut_off_device(&mut self, scheduled: ScheduledFault, begins: bool, queue: &mut EventQueue) {
        let Some(position) = scheduled.device else { return };
        let bus = self.buses[self.place_of_fault(scheduled)].id;
        let home = self.atlas.home_of(bus);
        if home == queue.host || scheduled.on != Trigger::Start {
            self.reach(home, Input::CutOff { bus, position, begins }, Duration::ZERO, queue);
        }
    }

    /// Whether this machine's dead modem lies between it and the `other`.
    pub(super) fn is_cut_off_from(&self, other: HostId) -> bool {
        self.faults.now.cut_off && other != self.number
    }

    /// Passes something between a supervisor and a device, after at least `wait`.
    pub(super) fn reach(&mut self, to: HostId, input: Input, wait: Duration, queue: &mut EventQueue) {
        let delay = if to == queue.host { wait } else { wait.max(self.world.links.min_delay() + HANDLING) };
        if delay.is_zero() { self.take(input, queue) } else { queue.post(queue.now + delay, to, input) }
    }

    pub(super) fn device(&mut self, bus: BusId, position: usize) -> &mut Registers {
        &mut self.equipment(bus).devices[position]
    }

    /// The real power that the registers of one of its own devices hold that at or under.
    pub fn bound_mw(&mut self, device: DeviceId) -> Option<f64> {
        let (bus, position) = self.atlas.devices[&device];
        let Equipment { devices, maps, .. } = self.equipment(bus);
        maps.get(position).map_or(devices[position].bound_mw(), RegisterMap::bound_mw)
    }

    /// Tells the registers of its own devices of an operator's `order`, so that they can tell its cap from a setpoint.
    pub fn note_order(&mut self, order: &StandingOrder) {
        let Demand::Cap(cap) = order.demand else { return };
        for Equipment { maps, ids, .. } in self.buses.iter_mut().filter_map(|bus| bus.equipment.as_mut()) {
            let is_meant = |id| order.scope.devices.as_ref().is_none_or(|devices| devices.contains(id));
            for (map, _) in maps.iter_mut().zip(&*ids).filter(|&(_, id)| is_meant(id)) {
                map.ordered_mw.extend(cap.export_mw);
            }
        }
    }

    pub(super) fn equipment(&mut self, bus: BusId) -> &mut Equipment {
        let place = self.place_of(bus);
        let equipment = &mut self.buses[place].equipment;
        equipment.as_mut().expect("devices are reached at their home")
    }

    /// Logs what a bus's devices have done, and sees to it that their timers are noticed.
    pub(super) fn note_device_changes(&mut self, place: usize, queue: &mut EventQueue) {
        let (bus, now) = (&mut self.buses[place], queue.now);
        let Some(Equipment { devices, maps, ids, first, shed_mw, bound_mw, meter, alarm, .. }) =
            &mut bus.equipment
        else {
            return;
        };
        for (position, (device, &id)) in devices.iter_mut().zip(&*ids).enumerate() {
            for (session, to) in device.take_steps() {
                queue.log_at_device(bus.index, HostEvent::Moved(id, meant(session), to));
            }
            let (changes, shed) = match maps.get_mut(position) {
                Some(map) => (map.take_changes(now), map.shed_mw()),
                None => (device.take_changes(now), device.shed_mw()),
            };
            for mut mode in changes {
                if let Mode::Setpoint(session, _) = &mut mode {
                    *session = meant(*session);
                }
                meter.steer(now.as_secs_f64(), position, mode);
                queue.log_at_device(bus.index, HostEvent::Device(*first + position, mode));
            }
            if std::mem::replace(&mut shed_mw[position], shed) != shed {
                queue.log_at_device(bus.index, HostEvent::Shed(*first + position, shed));
            }
            if self.operator.has_ordered() {
                let bound = maps.get(position).map_or(device.bound_mw(), RegisterMap::bound_mw);
                if bound_mw.insert(position, bound).flatten() != bound {
                    queue.log_at_device(bus.index, HostEvent::Bound(*first + position, bound));
                }
            }
        }
        if let Some(expiry) = devices
            .iter()
            .filter_map(Registers::expiry)
            .chain(maps.iter().filter_map(RegisterMap::expiry))
            .min()
            && alarm.is_none_or(|alarm| alarm <= now || expiry < alarm)
        {
            *alarm = Some(expiry);
            queue.schedule(expiry, Input::Revert(place));
        }
    }
}
