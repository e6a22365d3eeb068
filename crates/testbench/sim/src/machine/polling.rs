//! The shipped driver for IEEE 2030.5, with clients that poll in virtual time.
//!
//! The clients are as awkward as the standard allows. Each polls every host that can run its bus, believes all that answer,
//! and keeps a control that has vanished from the list.

use super::Machine;
use super::faults::meant;
use super::limited::LimitedClient;
use crate::engine::{EventQueue, Input};
use crate::log::HostEvent;
use feederwide_csip::{EndDevice, Offer, Purpose, Report, Setup, UNVISITED};
use feederwide_host::Asker;
use feederwide_model::{DeviceId, Envelope, HostId, Instant, Terminals};
use feederwide_plant::Registers;
use feederwide_supervisor::{Change, Claim, Failure, Request};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What passes between the client of one device and the hosts.
pub(crate) enum Exchange {
    /// It is time for the client to poll.
    Due,
    Poll,
    /// That host's controls, the limit of its default control, and its time in seconds.
    Controls(HostId, Vec<Offer>, Option<f64>, i64),
    /// The same for a connection.
    Limits(HostId, Vec<Offer>, Envelope, i64),
    /// Its control may have ended.
    Ended,
    Reports(Vec<(u64, Report)>),
    /// It is time for the client to post what its device measures to that host. It does so midway between two polls.
    PostDue(HostId),
    Post(Terminals),
}

/// A process's driver of each device, and until when that serves its client.
pub(super) type Servers = BTreeMap<DeviceId, (EndDevice, Instant)>;

/// The client of one device.
#[derive(Default)]
pub(super) struct PollingClient {
    following: Option<Offer>,
    seen: BTreeSet<u64>,
    limited: Option<LimitedClient>,
}

impl PollingClient {
    fn take(&mut self, offer: Offer, time_s: i64, device: &mut Registers, now: Instant) -> Option<Report> {
        let is_new = self.seen.insert(offer.id);
        self.following.take_if(|_| device.expiry().is_none_or(|expiry| expiry <= now));
        let mut write = |change| {
            let holder = device.serve(now, Request::Read)?.ok()?.contents.holder;
            device.serve(now, Request::Write { change, holder, until: Instant::NEVER })
        };
        if offer.cancelled_s.is_some() {
            if self.following.take_if(|own| own.id == offer.id).is_some() {
                write(Change::Release);
            }
            return Some(Report::Ended);
        }
        if !is_new {
            return None;
        }
        let Ok(left_s @ 1..) = u32::try_from(offer.end_s - time_s) else {
            return Some(Report::Refused("expired"));
        };
        if self.following.is_some_and(|own| own.created_s >= offer.created_s) {
            return Some(Report::Superseded);
        }
        self.following = Some(offer);
        write(Change::Claim(Claim(left_s)));
        write(match offer.purpose {
            Purpose::Setpoint(session, setpoint) => {
                Change::Hold(session, setpoint, Some(offer.power.p).filter(|&p| p != setpoint.told_p()))
            }
            Purpose::Parking => Change::Park(offer.power),
            Purpose::Cover | Purpose::Limits(..) => Change::Release,
        });
        Some(Report::Started)
    }
}

impl Machine {
    /// Has the clients of its own devices begin to poll, each at another moment.
    pub fn start_clients(&mut self, queue: &mut EventQueue) {
        for &device in self.atlas.targets.keys().filter(|_| !self.is_spare) {
            let Some(poll) = self.poll_of(device) else { continue };
            if self.atlas.home_of(self.atlas.devices[&device].0) == self.number {
                let first = queue.now + poll.mul_f64(self.random.random());
                queue.schedule(first, Input::Polling(device, Exchange::Due.into()));
            }
        }
    }

    /// How often the client of a device polls, if it has one.
    pub(super) fn poll_of(&self, device: DeviceId) -> Option<Duration> {
        let is_connection =
            self.atlas.targets.get(&device).is_some_and(|target| target.device.is_connection());
        if is_connection { Some(self.world.connection_poll) } else { self.world.poll }
    }

    /// Answers a request, if the device has a client. Returns whether it has.
    pub(super) fn ask_server(
        &mut self,
        asker: Asker,
        device: DeviceId,
        request: Request,
        queue: &mut EventQueue,
    ) -> bool {
        let (Some(poll), Some(target)) = (self.poll_of(device), self.atlas.targets.get(&device)) else {
            return false;
        };
        if asker.only_caps() {
            self.answer(asker, Err(Failure::not_served()));
            return true;
        }
        let timing = self.config.settings.devices.expect("only a host with a driver asks");
        let (setup, now) = (Setup { device: target.device, timing, poll }, self.read(queue.now));
        let process = self.process.as_mut().expect("only a live process asks");
        let now = process.host.last_time().at(now.instant);
        let (server, serves_until) = process.servers.entry(device).or_insert_with(|| {
            let mut server = EndDevice::new(setup, process.host.memo_of(device), now);
            server.take_ideal_nameplate(now.instant);
            (server, now.instant)
        });
        *serves_until = now.instant + UNVISITED;
        let answer = server.carry_out(request, process.host.restraint_of(device), now);
        self.answer(asker, answer);
        true
    }

    /// As in a node, the end of a shard's lease ends the service of its clients.
    pub(super) fn dismiss_clients(&mut self, home: HostId) {
        let devices = self.atlas.devices.iter().filter(|(_, (bus, _))| self.shard_of(*bus) == Some(home));
        for device in Vec::from_iter(devices.map(|(&device, _)| device)) {
            if let Some((_, serves_until)) = self.process.as_mut().and_then(|it| it.servers.get_mut(&device))
            {
                *serves_until = Instant::default();
            }
        }
    }

    pub(super) fn exchange(&mut self, device: DeviceId, exchange: Exchange, queue: &mut EventQueue) {
        let ((bus, position), now) = (self.atlas.devices[&device], self.read(queue.now).instant);
        let (home, input) =
            (self.atlas.home_of(bus), |exchange: Exchange| Input::Polling(device, exchange.into()));
        let is_lost = self.is_cut_off_from(home) || self.plight.out_of_reach.contains(&device);
        let is_reached = !self.faults.now.paused && !is_lost;
        let server = self.process.as_mut().and_then(|process| process.servers.get_mut(&device));
        let server = server.filter(|(_, serves_until)| is_reached && now < *serves_until);
        match (exchange, server) {
            (Exchange::Due, _) => {
                queue.schedule(queue.now + self.poll_of(device).expect("clients poll"), input(Exchange::Due));
                for host in self.atlas.candidates[&bus].clone() {
                    if self.can_poll(device, host, queue.now) {
                        self.reach(host, input(Exchange::Poll), Duration::ZERO, queue);
                    }
                }
            }
            (Exchange::Poll, Some((server, _))) => {
                let wait = server.answer_at(now) - now;
                if !wait.is_zero() {
                    return queue.schedule(queue.now + wait, input(Exchange::Poll));
                }
                let default_mw = server.fetch_default();
                let time_s = server.time(now).wall.as_micros().div_euclid(1_000_000);
                let offers = server.fetch_controls(|_, _| true, now);
                let controls = match server.default_limits() {
                    Some(default) => Exchange::Limits(self.number, offers, default, time_s),
                    None => Exchange::Controls(self.number, offers, default_mw, time_s),
                };
                self.reach(home, input(controls), Duration::ZERO, queue);
            }
            (Exchange::Controls(host, offers, default_mw, time_s), _) => {
                if !self.can_poll(device, host, queue.now) {
                    return;
                }
                let mut client = self.clients.remove(&device).unwrap_or_default();
                let registers = self.device(bus, position);
                registers.default_mw = default_mw;
                let take = |offer: Offer| Some((offer.id, client.take(offer, time_s, registers, queue.now)?));
                let reports = offers.into_iter().filter_map(take).collect();
                self.plan_post(device, host, queue);
                self.clients.insert(device, client);
                self.note_device_changes(self.place_of(bus), queue);
                self.reach(host, input(Exchange::Reports(reports)), Duration::ZERO, queue);
            }
            (Exchange::Limits(host, offers, default, time_s), _) => {
                if !self.can_poll(device, host, queue.now) {
                    return;
                }
                let client = self.limited_client(device);
                let reports = client.take(offers, default, time_s, queue.now);
                client.ends_at().into_iter().for_each(|at| queue.schedule(at, input(Exchange::Ended)));
                self.note_limits(device, queue);
                self.plan_post(device, host, queue);
                self.reach(host, input(Exchange::Reports(reports)), Duration::ZERO, queue);
            }
            (Exchange::Ended, _) => self.note_limits(device, queue),
            (Exchange::Reports(reports), Some((server, _))) => {
                reports.into_iter().for_each(|(id, report)| server.take_report(id, report, None, now))
            }
            (Exchange::PostDue(host), _) => {
                let terminals = self.device(bus, position).terminals;
                if let Some(terminals) = terminals.filter(|_| self.can_poll(device, host, queue.now)) {
                    self.reach(host, input(Exchange::Post(terminals)), Duration::ZERO, queue);
                }
            }
            (Exchange::Post(terminals), Some((server, _))) => server.take_ideal_reading(terminals, now),
            (Exchange::Poll | Exchange::Reports(_) | Exchange::Post(_), None) => {}
        }
    }

    fn plan_post(&mut self, device: DeviceId, host: HostId, queue: &mut EventQueue) {
        let (bus, position) = self.atlas.devices[&device];
        let has_sensor = self.device(bus, position).terminals.is_some_and(|own| own.v_pu.is_some());
        if let Some(poll) = self.poll_of(device).filter(|_| has_sensor) {
            queue.schedule(queue.now + poll / 2, Input::Polling(device, Exchange::PostDue(host).into()));
        }
    }

    fn limited_client(&mut self, device: DeviceId) -> &mut LimitedClient {
        let floors = self.atlas.targets[&device].device.floors();
        self.clients.entry(device).or_default().limited.get_or_insert_with(|| LimitedClient::new(floors))
    }

    fn note_limits(&mut self, device: DeviceId, queue: &mut EventQueue) {
        let Some((session, limits)) = self.limited_client(device).take_change(queue.now) else { return };
        let (bus, position) = self.atlas.devices[&device];
        let index = self.equipment(bus).first + position;
        self.equipment(bus).meter.limit(queue.now.as_secs_f64(), position, limits);
        queue.log_at_device(
            self.buses[self.place_of(bus)].index,
            HostEvent::Limited(index, session.map(meant), limits),
        );
    }

    fn can_poll(&mut self, device: DeviceId, host: HostId, now: Instant) -> bool {
        let (bus, position) = self.atlas.devices[&device];
        !self.is_cut_off_from(host) && self.device(bus, position).serve(now, Request::Read).is_some()
    }
}
