//! How a host's driver and its bus's devices reach each other: at once on the home machine, and over the network from
//! a standby.

use super::Host;
use super::devices::{Held, Request};
use crate::engine::{EventQueue, Input};
use crate::log::HostEvent;
use feederwide_controller::{Order, Ticket};
use feederwide_faults::{ScheduledFault, Trigger};
use feederwide_model::Instant;
use std::time::Duration;

/// What devices take to answer their driver.
const DEVICE_ROUND_TRIP: Duration = Duration::from_millis(1);

/// What passes between a standby's host and the host that has the devices.
#[derive(Debug)]
pub(crate) enum Remote {
    /// The driver of this actor and incarnation visits a device.
    Request { from: u32, incarnation: u32, device: usize, request: Request },
    /// What the device holds after that.
    Answer { incarnation: u32, device: usize, held: Option<Held> },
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
        self.driver.iter_mut().for_each(|driver| driver.command(now, ticket, &order, &already_released));
        self.run_devices(now, queue);
        self.log(now, HostEvent::Told(order), queue);
    }

    /// Lets the driver work, if its process is running, and notes what the devices have done.
    pub(super) fn run_devices(&mut self, now: Instant, queue: &mut EventQueue) {
        let next_visit = if self.faults.now.paused { None } else { self.run_driver(now, queue) };
        for (device, mode) in self.devices.take_changes(now) {
            self.meter.steer(now.as_secs_f64(), device, mode);
            self.log(now, HostEvent::Device(device, mode), queue);
        }
        if let Some(at) = next_visit.into_iter().chain(self.devices.next_expiry()).min() {
            self.set_alarm(at, queue);
        }
    }

    /// Returns when the driver is next due.
    fn run_driver(&mut self, now: Instant, queue: &mut EventQueue) -> Option<Instant> {
        let (from, incarnation) = (self.place.actor, self.incarnation);
        while let Some((device, request)) = self.driver.as_mut()?.next_request(now) {
            if !self.is_home() {
                self.post_remote(
                    self.devices_actor(),
                    Remote::Request { from, incarnation, device, request },
                    now,
                    queue,
                );
            } else if let Ok(held) = self.devices.serve(now, device, request) {
                self.driver.as_mut()?.answered(now, device, held);
            }
        }
        for news in self.driver.as_mut()?.take_news() {
            self.schedule(
                now + self.faults.slowed(DEVICE_ROUND_TRIP),
                Input::Driver { incarnation, news },
                queue,
            );
        }
        self.driver.as_ref()?.next_due()
    }

    pub(super) fn take_remote(&mut self, remote: Remote, now: Instant, queue: &mut EventQueue) {
        match remote {
            Remote::Request { from, incarnation, device, request } => {
                if let Ok(held) = self.devices.serve(now, device, request) {
                    self.post_remote(from, Remote::Answer { incarnation, device, held }, now, queue);
                }
            }
            Remote::Answer { incarnation, device, held } => {
                let driver = self.driver.iter_mut().filter(|_| incarnation == self.incarnation);
                driver.for_each(|driver| driver.answered(now, device, held));
            }
            Remote::CutOff { device, begins } => self.devices.cut_off(device, begins),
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
            self.devices.cut_off(device, begins);
        } else if scheduled.on != Trigger::Start {
            self.post_remote(self.devices_actor(), Remote::CutOff { device, begins }, now, queue);
        }
    }

    fn post_remote(&mut self, to: u32, remote: Remote, now: Instant, queue: &mut EventQueue) {
        self.origin.post(now + self.remote_delay(), to, Input::Remote(Box::new(remote)), queue);
    }
}
