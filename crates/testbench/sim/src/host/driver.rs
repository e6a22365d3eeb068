//! A model of the SunSpec driver, with the same timings. It is part of one incarnation of a controller's process.
//!
//! It visits each device to carry out the newest order and to renew the revert timer. It learns that a device is out
//! of reach only when a visit has timed out, and confirms such a device's release only when its timer has surely run
//! out.

use super::devices::{Held, Request};
use crate::DeviceOptions;
use feederwide_controller::{DeviceCondition, Order, Ticket};
use feederwide_model::{DeviceTiming, Instant};

const RELEASE: Request = Request::Write(None);

/// What a driver has to tell its controller.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DriverNews {
    Confirmed(Ticket),
    Condition(usize, DeviceCondition),
}

#[derive(Debug)]
pub(crate) struct Driver {
    options: DeviceOptions,
    supervisors: Vec<Supervisor>,
    /// The newest order, until every device has met it.
    open: Option<Ticket>,
    news: Vec<DriverNews>,
}

/// What the driver knows of one device.
#[derive(Clone, Copy, Debug)]
struct Supervisor {
    goal: Request,
    is_met: bool,
    stage: Stage,
    /// When the device has surely dropped its setpoint, if it is not written to again.
    holds_until: Instant,
    /// Whether the last visit failed, and began after that.
    has_lapsed: bool,
    /// What the controller was last told, unless it has asked again since.
    reported: Option<DeviceCondition>,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// The last visit went well, and the next is due at this time. A new order or a probe brings it forward.
    Resting(Instant),
    /// The visit that began at this time has had no answer yet.
    Visiting(Instant),
    /// The last visit failed, and the next is due at this time.
    Retrying(Instant),
}

impl Driver {
    /// The controller is to take its devices' conditions as unknown until it hears from this driver.
    pub fn new(count: usize, options: DeviceOptions, now: Instant) -> Self {
        let supervisor = Supervisor {
            goal: Request::Adopt,
            is_met: false,
            stage: Stage::Resting(now),
            // A former incarnation may have written just before it ended.
            holds_until: now + options.timing.write_delay + options.timing.longest_hold(),
            has_lapsed: false,
            reported: None,
        };
        Self { options, supervisors: vec![supervisor; count], open: None, news: Vec::new() }
    }

    pub fn command(&mut self, now: Instant, ticket: Ticket, order: &Order, already_released: &[usize]) {
        for (device, supervisor) in self.supervisors.iter_mut().enumerate() {
            let held = order.setpoints().and_then(|(session, setpoints)| Some((session, setpoints[device]?)));
            // A visit that is under way may yet reach the device with the former setpoint.
            supervisor.has_lapsed &=
                !(matches!(supervisor.stage, Stage::Visiting(_)) && supervisor.goal != RELEASE);
            supervisor.goal = Request::Write(held);
            supervisor.is_met =
                supervisor.goal == RELEASE && (supervisor.has_lapsed || already_released.contains(&device));
            supervisor.hurry(now);
        }
        self.open = Some(ticket);
    }

    pub fn probe(&mut self, now: Instant) {
        for supervisor in &mut self.supervisors {
            supervisor.reported = None;
            supervisor.hurry(now);
        }
    }

    /// Gives up on the visits that have timed out, and begins one that is due.
    pub fn next_request(&mut self, now: Instant) -> Option<(usize, Request)> {
        loop {
            let device = self.supervisors.iter().position(|supervisor| supervisor.due() <= now)?;
            let supervisor = &mut self.supervisors[device];
            let Stage::Visiting(began) = supervisor.stage else {
                supervisor.stage = Stage::Visiting(now);
                return Some((device, supervisor.goal));
            };
            supervisor.has_lapsed = supervisor.holds_until <= began;
            supervisor.is_met |= supervisor.has_lapsed && supervisor.goal == RELEASE;
            supervisor.stage = Stage::Retrying(now + DeviceTiming::RETRY_AFTER);
            self.report(device, DeviceCondition::OutOfReach);
        }
    }

    /// A device has answered a visit, and now holds this.
    pub fn answered(&mut self, now: Instant, device: usize, held: Option<Held>) {
        let (supervisor, timing) = (&mut self.supervisors[device], self.options.timing);
        if supervisor.goal == Request::Adopt {
            supervisor.goal = Request::Write(held);
        }
        // A new order may have come during the visit.
        supervisor.is_met = supervisor.goal == Request::Write(held);
        supervisor.stage =
            Stage::Resting(if supervisor.is_met { now + timing.renewal_interval() } else { now });
        supervisor.holds_until = if held.is_some() { now + timing.longest_hold() } else { now };
        supervisor.has_lapsed = false;
        self.report(device, DeviceCondition::Ready(self.options.resolution));
    }

    pub fn take_news(&mut self) -> Vec<DriverNews> {
        let are_met = |_: &mut Ticket| self.supervisors.iter().all(|supervisor| supervisor.is_met);
        self.news.extend(self.open.take_if(are_met).map(DriverNews::Confirmed));
        std::mem::take(&mut self.news)
    }

    /// When to ask for the next request.
    pub fn next_due(&self) -> Option<Instant> {
        self.supervisors.iter().map(Supervisor::due).min()
    }

    fn report(&mut self, device: usize, condition: DeviceCondition) {
        if self.supervisors[device].reported.replace(condition) != Some(condition) {
            self.news.push(DriverNews::Condition(device, condition));
        }
    }
}

impl Supervisor {
    fn due(&self) -> Instant {
        match self.stage {
            Stage::Resting(at) | Stage::Retrying(at) => at,
            Stage::Visiting(began) => began + DeviceTiming::ANSWER_TIME,
        }
    }

    fn hurry(&mut self, now: Instant) {
        if let Stage::Resting(at) = &mut self.stage {
            *at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{Power, Session};
    use std::time::Duration;

    /// The real driver finishes a visit before it looks at a new order.
    #[test]
    fn a_release_waits_for_a_visit_that_may_yet_deliver_the_former_setpoint() {
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        let mut driver = Driver::new(1, DeviceOptions::default(), at(0));
        let apply = Order::Apply { session: Session(1), setpoints: vec![Some(Power::default())] };
        driver.command(at(100), Ticket(1), &apply, &[]);
        // The first visit times out long after the device's timer, and a second begins.
        let visits = [100, 110, 120].map(|seconds| driver.next_request(at(seconds)).is_some());
        assert_eq!(visits, [true, false, true]);
        driver.command(at(120), Ticket(2), &Order::Release, &[]);
        assert!(!driver.take_news().iter().any(|news| matches!(news, DriverNews::Confirmed(_))));
    }
}
