//! How a host's supervisor and its bus's devices reach each other: at once on the home machine, and over the network
//! from a standby.

use super::Host;
use crate::engine::{EventQueue, Input};
use crate::log::HostEvent;
use feederwide_controller::{Order, Ticket};
use feederwide_failover::lease::Timing;
use feederwide_faults::{ScheduledFault, Trigger};
use feederwide_model::{DeviceTiming, Instant};
use feederwide_supervisor::{Answer, Failure, Output, Request, Terms};
use std::time::Duration;

/// What devices take to answer their driver.
const DEVICE_ROUND_TRIP: Duration = Duration::from_millis(1);

/// How often a supervisor that waits for the lease is shown it.
const LEASE_CHECK: Duration = Duration::from_millis(250);

/// What passes between a standby's host and the host that has the devices.
#[derive(Debug)]
pub(crate) enum Remote {
    /// The supervisor of this actor and incarnation asks something of a device.
    Request { from: u32, incarnation: u32, device: usize, request: Request },
    /// The answer, or the driver's timeout.
    Answer { incarnation: u32, device: usize, answer: Answer },
    /// An event at the standby has set off a fault of a device, or that fault is over.
    CutOff { device: usize, begins: bool },
}

impl Host {
    pub(super) fn command(
        &mut self,
        (order, already_released): (Order, Vec<usize>),
        ticket: Ticket,
        now: Instant,
        queue: &mut EventQueue,
    ) {
        self.supervisor
            .iter_mut()
            .for_each(|supervisor| supervisor.command(ticket, &order, &already_released));
        self.run_devices(now, queue);
        self.log(now, HostEvent::Told(order), queue);
    }

    /// Lets the supervisor work, if its process is running, and notes what the devices have done.
    pub(super) fn run_devices(&mut self, now: Instant, queue: &mut EventQueue) {
        let next_visit = if self.faults.now.paused { None } else { self.run_supervisor(now, queue) };
        for device in 0..self.devices.len() {
            for mode in self.devices[device].take_changes(now) {
                self.meter.steer(now.as_secs_f64(), device, mode);
                self.log(now, HostEvent::Device(device, mode), queue);
            }
        }
        if let Some(at) = self.devices.iter().filter_map(|device| device.expiry()).chain(next_visit).min() {
            self.set_alarm(at, queue);
        }
    }

    fn terms(&self, now: Instant) -> Option<Terms> {
        let terms = Terms { former_until: Some(self.former_until), ..Terms::UNLIMITED };
        let Some(candidacy) = &self.candidacy else { return Some(terms) };
        let (reading, left) = (self.clock.read(now), candidacy.lease.as_ref()?.time() - now);
        let age = Timing::STANDARD.lease.saturating_sub(left);
        let confirmed_at = Instant::from_micros(reading.as_micros().saturating_sub(age.as_micros() as u64));
        let all_heard_since = if self.is_home() { Instant::default() } else { reading };
        Some(Terms {
            change_until: reading + left,
            renew_until: reading + left,
            confirmed_at,
            all_heard_since,
            ..terms
        })
    }

    /// Returns when the supervisor is next due.
    fn run_supervisor(&mut self, now: Instant, queue: &mut EventQueue) -> Option<Instant> {
        let (from, incarnation) = (self.place.actor, self.incarnation);
        let terms = self.terms(now)?;
        loop {
            let mut outputs = Vec::new();
            let due = self.supervisor.as_mut()?.poll(self.clock.read(now), terms, &mut outputs);
            if outputs.is_empty() {
                let recheck = self.supervisor.as_ref()?.awaits_lease().then(|| now + LEASE_CHECK);
                return due.map(|due| self.clock.when(due, now)).into_iter().chain(recheck).min();
            }
            for output in outputs {
                match output {
                    Output::Request(device, request) if self.is_home() => {
                        match self.devices[device].serve(now, request) {
                            Some(answer) => self.supervisor.as_mut()?.on_answer(device, answer),
                            None => self.time_out((from, incarnation), device, request, now, queue),
                        }
                    }
                    Output::Request(device, request) => {
                        let remote = Remote::Request { from, incarnation, device, request };
                        self.post_remote(self.devices_actor(), remote, now, queue);
                    }
                    Output::Problem(..) => {}
                    news => {
                        let at = now + self.faults.slowed(DEVICE_ROUND_TRIP);
                        self.schedule(at, Input::Driver { incarnation, news: Box::new(news) }, queue);
                    }
                }
            }
        }
    }

    fn time_out(
        &mut self,
        asker: (u32, u32),
        device: usize,
        request: Request,
        now: Instant,
        queue: &mut EventQueue,
    ) {
        let remote = Remote::Answer { incarnation: asker.1, device, answer: Err(Failure::silence(request)) };
        self.origin.post(now + DeviceTiming::ANSWER_TIME, asker.0, Input::Remote(Box::new(remote)), queue);
    }

    pub(super) fn take_remote(&mut self, remote: Remote, now: Instant, queue: &mut EventQueue) {
        match remote {
            Remote::Request { from, incarnation, device, request } => {
                match self.devices[device].serve(now, request) {
                    Some(answer) => {
                        self.post_remote(from, Remote::Answer { incarnation, device, answer }, now, queue)
                    }
                    None => self.time_out((from, incarnation), device, request, now, queue),
                }
            }
            Remote::Answer { incarnation, device, answer } => {
                if let Some(supervisor) = self.supervisor.as_mut().filter(|_| incarnation == self.incarnation)
                {
                    supervisor.on_answer(device, answer);
                }
            }
            Remote::CutOff { device, begins } => self.devices[device].cut_off(begins),
        }
    }

    /// A scheduled fault begins or ends, which may be of a device. One that the clock sets off does so at all of a bus's hosts.
    pub(super) fn cut_off_device(
        &mut self,
        scheduled: ScheduledFault,
        begins: bool,
        now: Instant,
        queue: &mut EventQueue,
    ) {
        let Some(device) = scheduled.device else { return };
        if self.is_home() {
            self.devices[device].cut_off(begins);
        } else if scheduled.on != Trigger::Start {
            self.post_remote(self.devices_actor(), Remote::CutOff { device, begins }, now, queue);
        }
    }

    fn post_remote(&mut self, to: u32, remote: Remote, now: Instant, queue: &mut EventQueue) {
        self.origin.post(now + self.remote_delay(), to, Input::Remote(Box::new(remote)), queue);
    }
}
