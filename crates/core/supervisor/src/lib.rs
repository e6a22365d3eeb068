//! Holds a bus's devices to their newest order. `docs/operate/devices.md` tells the whole story.
//!
//! A [`Supervisor`] is pure: orders, answers and the time go in, and [`Request`]s and confirmations come out. The daemon
//! carries the requests out over Modbus, and the test bench on simulated devices. An order is confirmed only once *all*
//! of the bus's devices have met it, because a neighbour applies a new session on the strength of a confirmed release.
//!
//! | module | concern |
//! | --- | --- |
//! | `driver` | what a driver is asked, and what it answers |
//! | `permit` | whether a device may be written to: the lease, and the evidence that no successor has begun |
//! | `lapse` | when a device has surely dropped its setpoint |
//! | `holdover` | when a setpoint is renewed, and how often without the lease |
//! | `fitness` | whether a device that answers can be counted on to take a setpoint |
//! | `delivery` | whether it is measured to do as it is told |
//! | `ability` | what sessions can count on it for, after that |
//! | `conduct` | what it does without a setpoint |
//! | `ramping` | where a slow ramp may still have it |
//! | `shedding` | how far real power gives way to an overload, or to a voltage at its limit |
//! | `orders` | an operator's caps and hand-backs |
//! | `device` | the visits to one device |
//! | `in_place` | a changeover in which devices go straight from one setpoint to the next |
//! | `ahead` | one in which they do not wait for a silent device of their own bus |
//! | `stepper` | the visits to one regulator or capacitor |
//! | `record` | what of all this outlasts a supervisor |
//! | `status` | what operators, the log and the controller are told |

mod ability;
mod ahead;
mod conduct;
mod delivery;
mod device;
mod driver;
mod fitness;
mod holdover;
mod in_place;
mod lapse;
mod orders;
mod permit;
mod ramping;
mod record;
mod shedding;
mod status;
mod stepper;

pub use delivery::{Delivery, SETTLING};
pub use device::LimitsStatus;
pub use driver::{
    Answer, Cause, Change, Claim, Contents, Failure, Reading, Request, Service, Values, Writes,
};
pub use fitness::SLOWEST_READING;
pub use orders::{Cap, Compliance, Doubt, OrderStatus, Restraint};
pub use permit::Terms;
pub use record::DeviceRecord;
pub use status::{DeviceState, DeviceStatus};

use device::{DeviceVisits, Goal};
use feederwide_controller::{DeviceCondition, DeviceFacts, LeftOut, Order, Ticket};
use feederwide_model::{
    Device, DeviceId, DeviceKind, DeviceTiming, Envelope, Instant, Leeway, Overload, Session, Setpoint, Site,
    Stepper, tolerance,
};
use lapse::Lapse;
use std::time::Duration;
use stepper::StepperVisits;

/// Something for the host to do. Devices are named by their position among the bus's own, with the steppers last.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "none is kept")]
pub enum Output {
    /// Have the driver carry this out, and hand its answer to [`Supervisor::on_answer`]. It must answer every request.
    Request(usize, Request),
    /// Let the request that the driver has write until then instead. A slow device can take longer than one term of the lease, and that can end early.
    Extend(usize, Instant),
    /// Tell the controller that the devices have met this order.
    Confirmed(Ticket),
    /// Tell it that they put off this order to release, with this stake. Hand its answer to [`Supervisor::go_on`].
    PutOff(Ticket, u16),
    /// Tell the controller what it can count on.
    Facts(usize, DeviceFacts),
    /// Save this in place of the device's last record, and call [`Supervisor::on_saved`] once it is durable.
    Record(usize, Box<DeviceRecord>),
    /// Log that a device has begun to have a problem, or is well again.
    Problem(usize, Option<String>),
}

/// The supervisor of one bus's devices, for one incarnation of its controller.
///
/// Call [`poll`](Self::poll) after the start, after any batch of inputs, at the time that it last returned, and when the
/// lease is renewed while it [`awaits_lease`](Self::awaits_lease).
#[derive(Clone, Debug)]
pub struct Supervisor {
    devices: Vec<DeviceVisits>,
    steppers: Vec<StepperVisits>,
    /// The newest order, until every device has met it.
    open: Option<Ticket>,
    /// The devices that are to meet that without a release.
    in_place: in_place::InPlace,
    ahead: ahead::Ahead,
    /// Of the devices that the bus no longer has, until they have surely dropped their setpoints, and when it was last polled.
    removed: Option<(Lapse, Instant)>,
    may_be_held_over: bool,
}

/// One call of [`Supervisor::poll`].
struct Turn<'a> {
    now: Instant,
    terms: Terms,
    out: &'a mut Vec<Output>,
}

impl Supervisor {
    /// Until the first order, it keeps up whatever setpoints it finds in force, and the steppers stay where they are.
    pub fn new(devices: &[Device], steppers: &[Stepper], timing: DeviceTiming, now: Instant) -> Self {
        let steppers =
            (devices.len()..).zip(steppers).map(|(at, &one)| StepperVisits::new(at, one, timing, now));
        let devices = (0..).zip(devices).map(|(at, device)| DeviceVisits::new(at, device, timing, now));
        Self {
            devices: devices.collect(),
            steppers: steppers.collect(),
            open: None,
            in_place: Default::default(),
            ahead: Default::default(),
            removed: None,
            may_be_held_over: false,
        }
    }

    /// Follows one for the same devices, which has held over until this process regained the lease. Its marks are still
    /// this host's own. All else may have changed under another holder.
    pub fn follow(&mut self, earlier: Self, now: Instant) {
        self.devices.iter_mut().zip(earlier.devices).for_each(|(own, earlier)| own.follow(earlier, now));
    }

    /// Confirms no order until the timers have run out of the devices that a former incarnation had, and this one lacks.
    /// Other holders may go on renewing those, unless that one [`has_shut_formers_out`](Self::has_shut_formers_out).
    pub fn wait_for_removed(&mut self, has_shut_formers_out: bool, timing: DeviceTiming, now: Instant) {
        let mut lapse = Lapse::new(timing, now);
        if has_shut_formers_out {
            lapse.shut_formers_out();
        }
        self.removed = Some((lapse, now));
    }

    /// Likewise for `devices` that the bus has, and that this host cannot drive. One without a timer is waited for for ever.
    pub fn wait_for_undriven(&mut self, devices: &[Device], timing: DeviceTiming, now: Instant) {
        let slowest = devices.iter().min_by_key(|device| device.has_timer());
        self.removed = slowest.map(|device| (Lapse::of(device, timing, now), now));
    }

    /// The device at `position` has come from another bus, whose host may renew its setpoint until the next commit, with
    /// these timings.
    pub fn set_moved(&mut self, position: usize, former: DeviceTiming) {
        self.devices[position].set_moved(former);
        self.devices[position].lapse.note_timer(former.revert);
    }

    /// A commit has shown that host to have left it.
    pub fn set_arrived(&mut self, position: usize) {
        self.devices[position].set_arrived();
    }

    /// The monotonic clock seems to have `lost` this much time. A bridge must end in time by the world's clocks.
    pub fn on_time_lost(&mut self, lost: Duration, now: Instant) {
        self.devices.iter_mut().for_each(|device| device.shorten_bridge(lost, now));
    }

    /// The longest timer that a device, present or removed, has been found with and may still run on.
    pub fn found_revert(&self) -> Duration {
        let lapses = self.devices.iter().map(|own| own.lapse).chain(self.removed.map(|(lapse, _)| lapse));
        lapses.map(|lapse| lapse.found_revert()).max().unwrap_or_default()
    }

    /// Before the first poll: takes up what earlier supervisors knew of the device or stepper at `position`.
    pub fn recall(&mut self, position: usize, record: DeviceRecord, now: Instant) {
        match position.checked_sub(self.devices.len()) {
            None => self.devices[position].recall(record, now),
            Some(place) => self.steppers[place].recall(record, now),
        }
    }

    /// Whether it goes by the cap in that record, and has yet to read the device.
    pub fn has_recalled_cap(&self, position: usize) -> bool {
        self.devices.get(position).is_some_and(DeviceVisits::has_recalled_cap)
    }

    /// Such a cap is older by this `time` than its record says. That is saved, or the next supervisor would not know.
    pub fn age_recalled_cap(&mut self, position: usize, time: Duration) {
        let recalled = self.devices.get_mut(position).filter(|device| device.has_recalled_cap());
        recalled.into_iter().for_each(|device| device.age_recalled_cap(time));
    }

    /// Every [`Output::Record`] so far is durable.
    pub fn on_saved(&mut self) {
        self.steppers.iter_mut().for_each(StepperVisits::on_saved);
    }

    /// What a controller that has just booted may take for true of each device and stepper, until it has been probed.
    pub fn facts(&self) -> impl Iterator<Item = DeviceFacts> {
        let reporters = self.devices.iter().map(|own| &own.reporter);
        reporters
            .chain(self.steppers.iter().map(|own| &own.reporter))
            .map(|own| own.facts(DeviceCondition::Unknown))
    }

    /// Takes over the [`found_revert`](Self::found_revert) of an earlier supervisor of the bus.
    pub fn recall_revert(&mut self, revert: Duration) {
        let lapses = self.devices.iter_mut().map(|own| &mut own.lapse);
        lapses
            .chain(self.removed.as_mut().map(|(lapse, _)| lapse))
            .for_each(|lapse| lapse.note_timer(revert));
    }

    /// Whether no former holder can be renewing a setpoint in any device, present or removed.
    pub fn has_shut_formers_out(&self) -> bool {
        self.devices.iter().all(DeviceVisits::has_shut_formers_out)
            && self.removed.is_none_or(|(lapse, _)| lapse.has_shut_formers_out())
    }

    /// Takes an order in place of any earlier one. A release does not wait for devices that are `already_released`.
    pub fn command(&mut self, ticket: Ticket, order: &Order, already_released: &[usize]) {
        let &Order::Apply { session, ref setpoints, ref positions } = order else {
            return self.change_over(ticket, &[], already_released);
        };
        for (position, device) in self.devices.iter_mut().enumerate() {
            match setpoints[position] {
                Some(setpoint) => device.assign(Goal::Hold(session, setpoint), false),
                // A device that an apply leaves out has met the release before it.
                None => device.assign(Goal::Release, true),
            }
        }
        for (place, stepper) in self.steppers.iter_mut().enumerate() {
            stepper.assign(Some((session, positions[place])));
        }
        (self.open, self.in_place, self.ahead) = (Some(ticket), Default::default(), Default::default());
    }

    /// Takes an order to release, which the `next` setpoints are to follow. The devices that have one are bridged meanwhile,
    /// and those that no bridge can hold [put it off](Output::PutOff).
    pub fn change_over(&mut self, ticket: Ticket, next: &[Option<Setpoint>], already_released: &[usize]) {
        (self.in_place, self.ahead) = Default::default();
        for (position, device) in self.devices.iter_mut().enumerate() {
            match next.get(position) {
                _ if already_released.contains(&position) => device.assign(Goal::Release, true),
                Some(&Some(next)) if device.stake() > 0 => {
                    device.put_off_release();
                    self.in_place.add(position, next)
                }
                Some(&Some(next)) => {
                    device.release_for(next);
                    self.ahead.released.push((position, next))
                }
                _ => device.assign(Goal::Release, false),
            }
        }
        self.steppers.iter_mut().for_each(|stepper| stepper.assign(None));
        self.open = Some(ticket);
    }

    /// Takes the limits that the newest commit has for its connections, by their positions. Any other gets its floors.
    pub fn limit(&mut self, session: Session, limits: &[(usize, Envelope)]) {
        for (position, device) in self.devices.iter_mut().enumerate() {
            device
                .set_limits(limits.iter().find(|(own, _)| *own == position).map(|&(_, own)| (session, own)));
        }
    }

    /// Says what an operator's orders ask of the device at `position` from now on.
    pub fn restrain(&mut self, position: usize, restraint: Option<Restraint>, now: Instant) {
        if let Some(device) = self.devices.get_mut(position) {
            device.restrain(restraint, now);
        }
    }

    /// Takes the devices that a vote leaves out, or the commit that `is_applied`. One that best effort assumes to be parked stays
    /// so after its cap is lifted, until a commit does without that.
    pub fn note_left_out(&mut self, left_out: &[LeftOut], is_applied: bool) {
        for (position, device) in self.devices.iter_mut().enumerate() {
            let is_idle =
                |one: &LeftOut| one.device == position && one.is_assumed && one.range.expected.p == 0.0;
            let is_assumed = left_out.iter().any(is_idle);
            if is_assumed || is_applied {
                device.set_assumed_idle(is_assumed);
            }
        }
    }

    /// Says whether its host may have lost some of those. It then loosens no cap that it finds in the device.
    pub fn set_doubt(&mut self, position: usize, doubt: Option<Doubt>) {
        if let Some(device) = self.devices.get_mut(position) {
            device.set_doubt(doubt);
        }
    }

    /// These are the numbers of the orders that hand it back.
    pub fn note_hand_backs(&mut self, position: usize, numbers: Vec<u64>) {
        if let Some(device) = self.devices.get_mut(position) {
            device.note_hand_backs(numbers);
        }
    }

    /// Each device, with any [cap](Reading::tighter_cap_mw) for which it has been left alone.
    pub fn unexplained_caps(&self) -> impl Iterator<Item = (DeviceId, Option<f64>)> {
        self.devices.iter().map(|device| (device.id(), device.reporter.record.unexplained_mw))
    }

    /// The operator has last delivered one of those to this process `at` this time, so it had not been lifted then.
    pub fn note_order_delivered(&mut self, position: usize, at: Instant) {
        if let Some(device) = self.devices.get_mut(position) {
            device.note_order_delivered(at);
        }
    }

    /// Takes news of the lines between the bus and its source.
    pub fn shed(&mut self, overload: Overload) {
        self.devices.iter_mut().for_each(|device| device.shedding.hear(overload));
    }

    /// In a holdover: a meter has just shown a line between the bus and its source to be overloaded, in this direction.
    pub fn note_overload(&mut self, is_import: bool, now: Instant) {
        self.devices.iter_mut().for_each(|device| device.relief.note_overload(is_import, now));
    }

    /// Takes the leeway of each device. Without one, it answers nothing but an overload by export.
    pub fn allow(&mut self, leeways: &[Leeway]) {
        self.devices
            .iter_mut()
            .zip(leeways)
            .for_each(|(device, &leeway)| device.shedding.leeway = Some(leeway));
    }

    /// Takes the leeways that need no session, for the setpoints that it finds. Only a forecast says how little a load may draw.
    pub fn allow_by_case(&mut self, site: &Site) {
        let proved_pu = [site.v_min_pu - tolerance::VOLTAGE_PU, site.v_max_pu + tolerance::VOLTAGE_PU];
        let x_per_r = site.line.filter(|line| line.r_pu > 0.0).map_or(1.0, |line| line.x_pu / line.r_pu);
        self.devices.iter_mut().for_each(|device| device.relief.x_per_r = x_per_r);
        let most_mw = |device: &Device| if device.kind == DeviceKind::Flex { f64::MIN } else { 0.0 };
        self.allow(&Vec::from_iter(site.devices.iter().map(|it| Leeway { proved_pu, most_mw: most_mw(it) })));
    }

    /// A session has found no setpoints that keep the limits, so the next may try what devices are only presumed to lack.
    pub fn note_unsolved(&mut self) {
        self.devices.iter_mut().for_each(|device| device.ability.note_needed());
    }

    /// Visits every device now, and tells its condition even if that has not changed.
    pub fn probe(&mut self) {
        self.devices.iter_mut().for_each(DeviceVisits::probe);
        self.steppers.iter_mut().for_each(StepperVisits::probe);
    }

    /// Takes the answer to the last request for the device at `position`.
    pub fn on_answer(&mut self, position: usize, answer: Answer) {
        match position.checked_sub(self.devices.len()) {
            None => self.devices[position].on_answer(answer),
            Some(place) => self.steppers[place].on_answer(answer),
        }
    }

    /// Appends what is to be done now, and returns when to be polled again if no input comes first.
    pub fn poll(&mut self, now: Instant, terms: Terms, out: &mut Vec<Output>) -> Option<Instant> {
        let turn = &mut Turn { now, terms, out };
        let mut due = self.poll_devices(turn);
        let others_due = self.steppers.iter_mut().filter_map(|stepper| stepper.poll(turn)).min();
        let others_due = self.poll_removed(now, terms).into_iter().chain(others_due);
        self.may_be_held_over = self.removed.is_some_and(|(lapse, _)| lapse.may_be_held_over(now, terms));
        if self.review_in_place(turn) | self.review_ahead(turn) {
            due = self.poll_devices(turn);
        }
        let are_met = self.in_place.is_over() && self.have_met_goals();
        out.extend(self.open.take_if(|_| are_met).map(Output::Confirmed));
        others_due.chain(due).chain(self.in_place.due()).min()
    }

    fn poll_devices(&mut self, turn: &mut Turn) -> Option<Instant> {
        self.devices.iter_mut().filter_map(|device| device.poll(turn)).min()
    }

    fn have_met_goals(&self) -> bool {
        self.have_met_goals_unless(|_| false)
    }

    /// The same, apart from devices that are only waited out.
    fn have_met_goals_but_for_silence(&self, turn: &Turn) -> bool {
        self.have_met_goals_unless(|device| device.is_waited_out(turn))
    }

    fn have_met_goals_unless(&self, is_excused: impl Fn(&DeviceVisits) -> bool) -> bool {
        self.removed.is_none()
            && self.devices.iter().all(|device| device.has_met_goal() || is_excused(device))
            && self.steppers.iter().all(StepperVisits::has_met_goal)
    }

    fn poll_removed(&mut self, now: Instant, terms: Terms) -> Option<Instant> {
        const TICK: Duration = Duration::from_secs(1);
        let (lapse, polled_at) = self.removed.as_mut()?;
        if now > *polled_at + 2 * TICK {
            lapse.note_stall(*polled_at + TICK, now, terms);
        }
        *polled_at = now;
        self.removed.take_if(|(lapse, _)| lapse.has_lapsed(now, terms)).is_none().then_some(now + TICK)
    }

    /// As of the last poll: whether a device has been removed whose setpoint a former holder may still be renewing.
    pub fn may_be_held_over(&self) -> bool {
        self.may_be_held_over
    }

    /// Whether a device has yet to be marked, and has had no problem.
    pub fn is_marking(&self) -> bool {
        self.devices.iter().any(DeviceVisits::is_marking)
    }

    /// Whether one has been.
    pub fn has_marked(&self) -> bool {
        self.devices.iter().any(DeviceVisits::has_mark)
    }

    /// Whether a device that answered before has yet to answer a [`probe`](Self::probe).
    pub fn is_probing(&self) -> bool {
        self.devices.iter().any(DeviceVisits::is_probing)
    }

    /// Whether a device that fetches its orders may still hold a setpoint.
    pub fn awaits_client(&self) -> bool {
        self.devices.iter().any(DeviceVisits::awaits_client)
    }

    /// Whether such a device may still live on a former holder's setpoint. It could miss its last chance in another handover.
    pub fn owes_client(&self, now: Instant) -> bool {
        self.devices.iter().any(|device| device.owes_client(now))
    }

    /// Those that have yet to be marked, with or without a problem.
    pub fn unclaimed(&self) -> impl Iterator<Item = DeviceId> {
        self.devices.iter().filter(|device| device.lacks_mark()).map(DeviceVisits::id)
    }

    /// Whether an order to release waits for one of those.
    pub fn must_release_unclaimed(&self) -> bool {
        self.devices.iter().any(|device| device.lacks_mark() && device.awaits_release())
    }

    /// Has a holdover keep up no setpoint but in the devices that are still wanted.
    pub fn hold_over_only(&mut self, is_wanted: impl Fn(DeviceId) -> bool) {
        self.devices.iter_mut().filter(|device| !is_wanted(device.id())).for_each(DeviceVisits::disown);
    }

    /// Those that it has not lost.
    pub fn reached(&self, now: Instant) -> impl Iterator<Item = DeviceId> {
        self.devices.iter().filter(move |device| device.is_reached(now)).map(DeviceVisits::id)
    }

    /// The steppers and the devices without a timer, which take no mark. Each has whether it answered at its last visit.
    pub fn unmarked(&self) -> impl Iterator<Item = (DeviceId, bool)> {
        let statuses = self.steppers.iter().map(|own| &own.reporter.status);
        let untimed =
            self.devices.iter().filter(|own| !own.has_timer()).map(|own| (own.id(), own.is_answering()));
        untimed.chain(statuses.map(|status| (status.device, status.position.is_some())))
    }

    /// Says which devices a successor has failed at. A holdover goes on reading those. Returns whether that is news.
    pub fn set_missed(&mut self, is_missed: impl Fn(DeviceId) -> bool) -> bool {
        self.devices
            .iter_mut()
            .fold(false, |is_news, device| device.set_missed(is_missed(device.id())) | is_news)
    }

    /// Whether a device has been found with the mark that a successor would give it, and has not been marked again.
    pub fn is_marked_over(&self) -> bool {
        self.devices.iter().any(DeviceVisits::is_marked_over)
    }

    /// Whether some write is waiting for better [`Terms`], or is under way and may need them.
    pub fn awaits_lease(&self) -> bool {
        self.in_place.awaits_lease()
            || self.devices.iter().any(DeviceVisits::awaits_lease)
            || self.steppers.iter().any(StepperVisits::awaits_lease)
    }

    /// What is known of each device.
    pub fn statuses(&self, now: Instant) -> Vec<DeviceStatus> {
        let steppers = self.steppers.iter().map(|stepper| stepper.status(now));
        self.devices.iter().map(|device| device.status(now)).chain(steppers).collect()
    }
}
