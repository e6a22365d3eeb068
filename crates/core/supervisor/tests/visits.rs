//! Incarnations of a supervisor that contend for one simulated device.

use feederwide_controller::{DeviceCondition, Lingering, Order, Ticket};
use feederwide_model::{
    Capability, ControlMode, Device, DeviceId, DeviceKind, DeviceTiming, Instant, Overload, Power, Session,
    Setpoint,
};
use feederwide_plant::{Mode, Registers};
use feederwide_supervisor::{
    Cause, Change, Claim, DeviceState, Failure, Output, Reading, Request, Supervisor, Terms, Writes,
};
use std::time::Duration;

const TICK: Duration = Duration::from_millis(100);
const LEASE: Duration = Duration::from_secs(5);

const INVERTER: Device =
    Device { control: ControlMode::Curve, ..Device::new(DeviceId(0), DeviceKind::Solar, 1.0) };

type Refused = fn(Change) -> bool;

struct Incarnation {
    supervisor: Supervisor,
    /// Its own clock, which stands still whenever it is not run.
    now: Instant,
    /// When its lease was last confirmed. That goes on unless it is cut off.
    confirmed_at: Instant,
    is_cut_off: bool,
    /// Without any, it renews whether or not it has the lease.
    has_standbys: bool,
    rank: Option<usize>,
    /// Whether it has lost the lease, and keeps up what it finds with its mark.
    holds_over: bool,
    /// A request that the device has not answered, and when it times out.
    unanswered: Option<(Request, Instant)>,
    confirmed: Option<Ticket>,
    /// When the supervisor has asked to be polled.
    due: Option<Instant>,
    condition: DeviceCondition,
    extended: Option<Instant>,
    cap_mw: Option<f64>,
    limits: Option<Capability>,
    lingering: Option<Lingering>,
    /// How many have been logged.
    problems: u32,
}

#[derive(Default)]
struct Bench {
    now: Instant,
    device: Registers,
    modes: Vec<Mode>,
    /// How much longer than one Modbus timeout the driver takes to give up.
    slowness: Duration,
    /// Whether a mark has reached only some of the device's timers, so that it is not whole until the next.
    is_half_marked: bool,
    /// The mark that those have, if all else is whole.
    partial_claim: Option<u32>,
    /// The changes that fail, and how.
    refusal: Option<(Refused, Cause)>,
    reading_time: Duration,
    capability: Capability,
    readings: u32,
    /// Whether its driver says that no setpoint ends by itself.
    is_untimed: bool,
}

fn setpoint(session: u32) -> Setpoint {
    Power { p: session.into(), q: 0.0 }.into()
}

fn holding(session: u32) -> Mode {
    Mode::Setpoint(Session(session), setpoint(session))
}

impl Incarnation {
    fn new() -> Self {
        let now = Instant::default();
        let supervisor = Supervisor::new(&[INVERTER], &[], DeviceTiming::default(), now);
        Self {
            supervisor,
            now,
            confirmed_at: now,
            is_cut_off: false,
            has_standbys: true,
            rank: None,
            holds_over: false,
            unanswered: None,
            confirmed: None,
            due: None,
            condition: DeviceCondition::Unknown,
            extended: None,
            cap_mw: None,
            limits: None,
            lingering: None,
            problems: 0,
        }
    }

    fn release(&mut self) {
        self.order(&Order::Release);
    }

    fn apply(&mut self, session: u32) {
        let setpoints = vec![Some(setpoint(session))];
        self.order(&Order::Apply { session: Session(session), setpoints, positions: Vec::new() });
    }

    fn order(&mut self, order: &Order) {
        self.confirmed = None;
        self.supervisor.command(Ticket(0), order, &[]);
    }

    fn is_counted_on(&self) -> bool {
        matches!(self.condition, DeviceCondition::Ready(..))
    }

    fn problem(&self) -> String {
        self.supervisor.statuses(self.now).remove(0).problem.unwrap_or_default()
    }

    /// Another candidate for the lease is silent.
    fn terms(&self) -> Terms {
        let (until, confirmed_at) = (self.confirmed_at + LEASE, self.confirmed_at);
        let (former_until, all_heard_since) = (Some(Instant::default()), self.now);
        let renew_until = if self.has_standbys { until } else { Instant::NEVER };
        if self.holds_over {
            let renew_until = confirmed_at + Duration::from_secs(360);
            return Terms {
                renew_until,
                confirmed_at,
                is_holdover: true,
                rank: self.rank,
                ..Terms::RENEW_ONLY
            };
        }
        Terms {
            change_until: until,
            renew_until,
            confirmed_at,
            former_until,
            all_heard_since,
            rank: self.rank,
            ..Terms::RENEW_ONLY
        }
    }
}

impl Bench {
    /// An incarnation that has applied session 1.
    fn following() -> (Self, Incarnation) {
        let (mut bench, mut own) = (Self::default(), Incarnation::new());
        bench.change_over(&mut own, 1);
        (bench, own)
    }

    fn change_over(&mut self, own: &mut Incarnation, session: u32) {
        self.release(own);
        own.apply(session);
        self.seconds_to_confirm(own);
        assert_eq!(std::mem::take(&mut self.modes).last(), Some(&holding(session)));
    }

    /// Returns how many seconds that took.
    fn release(&mut self, own: &mut Incarnation) -> f64 {
        own.release();
        self.seconds_to_confirm(own)
    }

    fn seconds_to_confirm(&mut self, own: &mut Incarnation) -> f64 {
        let began = self.now;
        while own.confirmed.is_none() {
            assert!(self.now - began < Duration::from_secs(100), "it is never confirmed");
            self.tick(own);
        }
        (self.now - began).as_secs_f64()
    }

    fn run(&mut self, own: &mut Incarnation, seconds: f64) {
        (0..(seconds / TICK.as_secs_f64()).round() as u32).for_each(|_| self.tick(own));
    }

    fn tick(&mut self, own: &mut Incarnation) {
        (self.now, own.now) = (self.now + TICK, own.now + TICK);
        own.confirmed_at = if own.is_cut_off { own.confirmed_at } else { own.now };
        if let Some((request, _)) = own.unanswered.take_if(|(_, at)| *at <= own.now) {
            own.supervisor.on_answer(0, Err(Failure::silence(request)));
        }
        while let Some(request) = poll(own) {
            self.readings += u32::from(request == Request::Read);
            if let (Request::Write { change, .. }, Some((is_refused, cause))) = (request, &self.refusal)
                && is_refused(change)
            {
                own.supervisor.on_answer(0, Err(Failure { cause: cause.clone(), writes: Writes::InDoubt }));
                continue;
            }
            match self.device.serve(self.now, request) {
                Some(mut answer) => {
                    self.is_half_marked &=
                        !matches!(request, Request::Write { change: Change::Claim(_), .. });
                    answer.iter_mut().for_each(|reading| reading.contents.is_whole &= !self.is_half_marked);
                    let partial_claim = self.partial_claim.filter(|_| self.is_half_marked);
                    answer.iter_mut().for_each(|reading| reading.partial_claim = partial_claim.map(Claim));
                    answer.iter_mut().for_each(|reading| reading.reading_time = self.reading_time);
                    answer.iter_mut().for_each(|reading| reading.resolution.capability = self.capability);
                    answer
                        .iter_mut()
                        .for_each(|reading| _ = reading.contents.lasts.take_if(|_| self.is_untimed));
                    own.supervisor.on_answer(0, answer)
                }
                None => own.unanswered = Some((request, own.now + DeviceTiming::ANSWER_TIME + self.slowness)),
            }
        }
        self.modes.extend(self.device.take_changes(self.now));
    }
}

impl Bench {
    /// Answers the request that the next poll makes.
    fn serve_one(&mut self, own: &mut Incarnation) -> Request {
        let request = poll(own).unwrap();
        own.supervisor.on_answer(0, self.device.serve(self.now, request).unwrap());
        request
    }

    /// An incarnation whose device has refused session 2, and has then been released.
    fn after_refusal(is_refused: Refused, cause: Cause) -> (Self, Incarnation) {
        let (mut bench, mut own) = Self::following();
        bench.refusal = Some((is_refused, cause));
        bench.release(&mut own);
        own.apply(2);
        bench.run(&mut own, 10.0);
        assert!(!own.is_counted_on() && !own.problem().is_empty());
        bench.release(&mut own);
        (bench, own)
    }
}

fn poll(own: &mut Incarnation) -> Option<Request> {
    let (mut outputs, mut asked) = (Vec::new(), None);
    own.due = own.supervisor.poll(own.now, own.terms(), &mut outputs);
    for output in outputs {
        match output {
            Output::Request(_, request) => asked = Some(request),
            Output::Confirmed(ticket) => own.confirmed = Some(ticket),
            Output::Extend(_, until) => own.extended = Some(until),
            Output::Facts(_, facts) => {
                own.lingering = facts.lingering;
                (own.condition, own.cap_mw, own.limits) = (facts.condition, facts.cap_mw, Some(facts.limits))
            }
            Output::Record(..) => {}
            Output::Problem(_, problem) => own.problems += u32::from(problem.is_some()),
            Output::PutOff(ticket, _) => own.supervisor.go_on(ticket, feederwide_controller::Sequel::Release),
        }
    }
    asked
}

#[test]
fn a_changeover_of_an_untouched_device_waits_for_no_other_host() {
    let (mut bench, mut own) = Bench::following();
    own.is_cut_off = true;
    bench.change_over(&mut own, 2);
    assert!(own.now - own.confirmed_at <= 2 * TICK);
}

#[test]
fn an_unanswered_write_puts_the_cap_in_doubt_only_if_that_was_not_set_up() {
    for lacks_cap in [false, true] {
        let (mut bench, mut own) = Bench::following();
        own.release();
        let found = bench.device.serve(bench.now, poll(&mut own).unwrap()).unwrap().unwrap();
        own.supervisor
            .on_answer(0, Ok(Reading { cap_mw: Some(0.5), lacks_fallback: true, lacks_cap, ..found }));
        let write = poll(&mut own).unwrap();
        own.supervisor.on_answer(0, Err(Failure::silence(write)));
        poll(&mut own);
        assert_eq!(own.cap_mw, (!lacks_cap).then_some(0.5));
    }
}

fn with_timer(revert_s: u64) -> Incarnation {
    let timing = DeviceTiming { revert: Duration::from_secs(revert_s), ..DeviceTiming::default() };
    Incarnation {
        supervisor: Supervisor::new(&[INVERTER], &[], timing, Instant::default()),
        ..Incarnation::new()
    }
}

#[test]
fn a_restart_with_a_longer_timer_renews_the_shorter_one_in_time() {
    for is_cut_off in [false, true] {
        let mut bench = Bench::following().0;
        bench.run(&mut Incarnation { is_cut_off, has_standbys: false, ..with_timer(180) }, 400.0);
        assert_eq!(bench.modes, [], "{is_cut_off}");
    }
}

/// Each start gives it another mark, and so another length of timer.
#[test]
fn a_timer_of_two_minutes_needs_a_tenth_of_the_renewals_and_outlasts_a_whole_holdover() {
    let mut bench = Bench::default();
    for start in 0..20 {
        let (mut own, mut expiries) = (with_timer(120), Vec::new());
        bench.change_over(&mut own, 1);
        for _ in 0..799 {
            bench.run(&mut own, 1.0);
            expiries.push(bench.device.expiry());
        }
        expiries.dedup();
        assert_eq!(expiries.len(), 10, "start {start}");
        (own.holds_over, own.is_cut_off) = (true, true);
        bench.run(&mut own, 360.0);
        assert_eq!(bench.modes, [], "start {start}");
    }
}

#[test]
fn a_restart_with_a_shorter_timer_waits_out_the_longer_one_that_it_has_found() {
    let mut bench = Bench::default();
    bench.change_over(&mut with_timer(180), 1);
    let mut own = Incarnation { is_cut_off: true, has_standbys: false, ..Incarnation::new() };
    bench.run(&mut own, 3.0);
    bench.device.cut_off(true);
    own.is_cut_off = false;
    own.release();
    bench.run(&mut own, 170.0);
    assert!(bench.modes.is_empty() && own.confirmed.is_none());
    bench.seconds_to_confirm(&mut own);
    assert!(!bench.modes.is_empty());

    bench.device.cut_off(false);
    bench.run(&mut own, 30.0);
    bench.modes.clear();
    bench.change_over(&mut own, 2);
    bench.device.cut_off(true);
    assert!(bench.release(&mut own) < 50.0, "the longer timer is over");
}

/// The host tells its whole group of the longest timer that it has found, for all their devices.
#[test]
#[should_panic(expected = "no node has written that")]
fn known_issue_another_system_s_timer_is_remembered_like_a_node_s() {
    let mut bench = Bench::default();
    bench.change_over(&mut with_timer(3600), 1);
    bench.is_half_marked = true;
    let mut own = Incarnation { is_cut_off: true, has_standbys: false, ..Incarnation::new() };
    bench.run(&mut own, 3.0);
    assert!(own.supervisor.found_revert().is_zero(), "no node has written that");
}

#[test]
fn a_mark_that_was_cut_short_costs_no_setpoint() {
    for (rank, partial_claim) in [(None, None), (Some(0), Some(26)), (Some(0), Some(29)), (Some(1), Some(26))]
    {
        let mut bench = Bench { is_half_marked: true, partial_claim, ..Bench::following().0 };
        bench.run(&mut Incarnation { rank, ..Incarnation::new() }, 100.0);
        assert_eq!(bench.modes, [], "{rank:?} {partial_claim:?}");
    }
}

/// A home comes back to devices that have 16 s left, and that take turns at a gateway. Each request takes 0.8 s.
fn take_over_behind_a_gateway(count: usize) {
    let mut bench = Bench::following().0;
    let (began, turn) = (bench.now + Duration::from_secs(14), Duration::from_millis(800));
    let (mut devices, mut queue) = (vec![bench.device.clone(); count], Vec::new());
    let supervisor = Supervisor::new(&vec![INVERTER; count], &[], DeviceTiming::default(), began);
    let mut own = Incarnation { supervisor, rank: Some(0), ..Incarnation::new() };
    let setpoints = vec![Some(setpoint(1)); count];
    own.order(&Order::Apply { session: Session(1), setpoints, positions: Vec::new() });
    for now in (0..100).map(|turns| began + turn * turns) {
        (own.now, own.confirmed_at) = (now, now);
        own.supervisor.poll(now, own.terms(), &mut queue);
        queue.retain(|output| matches!(output, Output::Request(..)));
        if let Some(Output::Request(at, request)) = (!queue.is_empty()).then(|| queue.remove(0)) {
            own.supervisor.on_answer(at, devices[at].serve(now, request).unwrap());
        }
        bench.modes.extend(devices.iter_mut().flat_map(|device| device.take_changes(now)));
    }
    assert!(bench.modes.is_empty(), "the setpoints are kept");
}

#[test]
fn a_new_holder_keeps_the_setpoints_of_four_devices_behind_a_slow_gateway() {
    take_over_behind_a_gateway(4);
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_new_holder_is_too_late_for_some_of_eight() {
    take_over_behind_a_gateway(8);
}

#[test]
fn without_the_lease_a_mark_that_was_cut_short_is_renewed_and_nothing_else_that_is_not_whole() {
    for (partial_claim, is_renewed) in [(Some(29), true), (Some(0), false), (Some(300), false), (None, false)]
    {
        let mut bench = Bench { is_half_marked: true, partial_claim, ..Bench::following().0 };
        let mut own = Incarnation { is_cut_off: true, has_standbys: false, ..Incarnation::new() };
        bench.run(&mut own, 100.0);
        assert_eq!(bench.modes.is_empty(), is_renewed, "{partial_claim:?}");
    }
}

#[test]
fn a_successor_keeps_the_setpoint_up_and_waits_out_the_former_s_writes() {
    let (mut bench, mut successor) = (Bench::following().0, Incarnation::new());
    bench.run(&mut successor, 100.0);
    assert_eq!(bench.modes, []);

    assert_eq!(bench.release(&mut Incarnation::new()), DeviceTiming::default().write_delay.as_secs_f64());
}

/// A successor that has lost its vote gives no order until the next commit.
#[test]
fn a_late_write_is_undone_although_there_is_no_order() {
    for was_released in [false, true] {
        let ((mut bench, mut former), mut successor) = (Bench::following(), Incarnation::new());
        if was_released {
            bench.release(&mut former);
        }
        bench.run(&mut successor, 10.0);
        let holder = bench.device.serve(bench.now, Request::Read).unwrap().unwrap().contents.holder;
        let (change, until) = (Change::Hold(Session(7), setpoint(7), None), Instant::NEVER);
        bench.device.serve(bench.now, Request::Write { change, holder, until });
        bench.modes.clear();
        bench.run(&mut successor, 2.0);
        assert_eq!(bench.modes, [holding(7), Mode::Local]);
    }
}

#[test]
fn a_holder_whose_clock_stood_still_leaves_its_successor_s_device_alone_whatever_it_had_in_hand() {
    let in_hand: [fn(&mut Bench, &mut Incarnation); 3] = [
        |_, _| {},
        |_, former| former.release(),
        |bench, former| {
            bench.release(former);
            former.apply(2);
        },
    ];
    for (prepare, is_released) in in_hand.into_iter().flat_map(|prepare| [(prepare, false), (prepare, true)])
    {
        let ((mut bench, mut former), mut successor) = (Bench::following(), Incarnation::new());
        prepare(&mut bench, &mut former);
        bench.run(&mut successor, 1.0);
        if is_released {
            bench.release(&mut successor);
        } else {
            bench.change_over(&mut successor, 3);
        }
        bench.modes.clear();
        former.is_cut_off = true;
        bench.run(&mut former, 10.0);
        assert_eq!(bench.modes, []);
    }
}

#[test]
fn a_holder_whose_clock_stood_still_leaves_a_device_alone_that_had_been_out_of_reach() {
    for is_succeeded in [true, false] {
        let (mut bench, mut own) = Bench::following();
        bench.release(&mut own);
        bench.device.cut_off(true);
        own.apply(2);
        bench.run(&mut own, 10.0);
        // A successor could not have marked it.
        own.is_cut_off = is_succeeded;
        bench.device.cut_off(false);
        bench.modes.clear();
        bench.run(&mut own, 10.0);
        assert_eq!(bench.modes.contains(&holding(2)), !is_succeeded);
    }
}

#[test]
fn the_one_write_that_was_on_its_way_is_put_right_within_a_second_and_a_round_trip() {
    let (mut bench, mut own) = Bench::following();
    bench.change_over(&mut own, 2);
    for wait_s in [100.0, 3.0, 0.5] {
        bench.run(&mut own, wait_s);
        let stale = Change::Hold(Session(1), setpoint(1), None);
        bench.device.serve(bench.now, Request::Write { change: stale, holder: Claim(30), until: bench.now });
        bench.run(&mut own, 1.1);
        assert_eq!(std::mem::take(&mut bench.modes), [holding(1), holding(2)]);
    }
}

#[test]
fn a_device_out_of_reach_meets_a_release_only_after_its_timer() {
    let (mut bench, mut own) = Bench::following();
    bench.device.cut_off(true);
    assert!(bench.release(&mut own) < 40.0);
    assert_eq!(bench.modes, [Mode::Fallback]);

    // An apply is saved only once it is confirmed, so it must not wait for a device that it leaves out.
    let mut successor = Incarnation::new();
    successor.order(&Order::Apply { session: Session(2), setpoints: vec![None], positions: Vec::new() });
    assert_eq!(bench.seconds_to_confirm(&mut successor), TICK.as_secs_f64());
}

#[test]
fn a_request_that_is_slow_to_fail_is_not_taken_for_a_stall() {
    let (mut bench, mut own) = Bench::following();
    bench.slowness = Duration::from_secs(4);
    bench.device.cut_off(true);
    own.release();
    let began = bench.now;
    bench.tick(&mut own);
    while own.confirmed.is_none() {
        // Like a host, poll only for an answer or a timer.
        let next = own.due.into_iter().chain(own.unanswered.map(|(_, at)| at)).min().unwrap();
        let idle = (next - own.now).saturating_sub(TICK);
        (bench.now, own.now) = (bench.now + idle, own.now + idle);
        bench.tick(&mut own);
    }
    assert!(bench.now - began < Duration::from_secs(40), "{:?}", bench.now - began);
    assert_eq!(bench.modes, [Mode::Fallback]);
}

#[test]
fn a_release_waits_for_a_write_that_got_no_answer() {
    let (mut bench, mut own) = Bench::following();
    bench.release(&mut own);
    own.apply(2);
    let reading = bench.device.serve(bench.now, poll(&mut own).unwrap()).unwrap();
    own.supervisor.on_answer(0, reading);
    own.unanswered = Some((poll(&mut own).unwrap(), own.now + DeviceTiming::ANSWER_TIME));
    own.release();
    let allowed = DeviceTiming::ANSWER_TIME + DeviceTiming::default().write_delay;
    assert_eq!(bench.seconds_to_confirm(&mut own), allowed.as_secs_f64());
}

#[test]
fn a_jump_of_the_clock_does_not_cut_short_the_wait_for_a_device_s_timer() {
    for (wait_s, jump_s) in [(0.0, 7), (1.0, 6), (3.0, 100), (20.0, 2)] {
        let (mut bench, mut own) = Bench::following();
        bench.device.cut_off(true);
        own.release();
        bench.run(&mut own, wait_s);
        own.now = own.now + Duration::from_secs(jump_s);
        bench.seconds_to_confirm(&mut own);
        assert_eq!(bench.modes, [Mode::Fallback], "a jump of {jump_s} s after {wait_s} s");
    }
}

impl Bench {
    /// A line is overloaded by half for this many seconds. Returns the cap that the device is then shedding to.
    fn overload(&mut self, own: &mut Incarnation, seconds: u32) -> Option<f64> {
        for _ in 0..seconds {
            own.supervisor.shed(Overload {
                share: 0.5,
                is_import: false,
                measured_at: own.now,
                expires: own.now + LEASE,
            });
            self.run(own, 1.0);
        }
        self.device.shed_mw()
    }
}

#[test]
fn shedding_outlasts_a_changeover_without_holding_it_up_and_ends_when_the_news_is_stale() {
    let (mut bench, mut own) = Bench::following();
    let shed_mw = bench.overload(&mut own, 3).unwrap();
    assert!((0.5..0.7).contains(&shed_mw) && bench.modes.is_empty(), "{shed_mw}");
    assert_eq!(bench.release(&mut own), TICK.as_secs_f64());
    assert_eq!((bench.overload(&mut own, 3), &bench.modes[..]), (None, &[Mode::Local][..]));
    own.apply(2);
    assert_eq!(bench.seconds_to_confirm(&mut own), TICK.as_secs_f64());
    assert!(bench.device.shed_mw().is_some_and(|cap_mw| cap_mw <= shed_mw));
    bench.run(&mut own, 60.0);
    assert_eq!((bench.device.shed_mw(), own.supervisor.statuses(own.now)[0].failures), (None, 0));
}

#[test]
fn a_holder_without_a_lease_or_with_a_successor_sheds_nothing() {
    let (mut bench, mut own) = Bench::following();
    own.is_cut_off = true;
    bench.run(&mut own, 6.0);
    assert_eq!(bench.overload(&mut own, 3), None);

    let (mut bench, mut own) = Bench::following();
    own.is_cut_off = true;
    bench.run(&mut Incarnation::new(), 1.0);
    assert_eq!(bench.overload(&mut own, 3), None);
}

#[test]
fn a_write_under_way_is_extended_with_the_lease() {
    let (mut bench, mut own) = Bench::following();
    own.release();
    bench.serve_one(&mut own);
    own.unanswered = Some((poll(&mut own).unwrap(), Instant::NEVER));
    assert!(own.supervisor.awaits_lease());
    bench.run(&mut own, 8.0);
    assert_eq!(own.extended, Some(own.now + LEASE));
}

#[test]
fn so_is_a_renewal_for_as_long_as_its_reading_lasts() {
    let (mut bench, mut own) = Bench::following();
    let wait = Duration::from_secs(8);
    (bench.now, own.now, own.confirmed_at) = (bench.now + wait, own.now + wait, own.now + wait);
    bench.serve_one(&mut own);
    let (request, read_at) = (poll(&mut own).unwrap(), own.now);
    assert!(matches!(request, Request::Write { change: Change::Renew, .. }), "{request:?}");
    own.unanswered = Some((request, Instant::NEVER));
    bench.run(&mut own, 3.0);
    assert_eq!(own.extended, Some(own.now + LEASE));
    bench.run(&mut own, 10.0);
    assert_eq!(own.extended, Some(read_at + Duration::from_secs(10)));
}

#[test]
fn a_device_that_is_too_slow_for_a_changeover_is_not_counted_on() {
    let (mut bench, mut own) = Bench::following();
    for (seconds, is_slow) in [(12, true), (5, false)] {
        bench.reading_time = Duration::from_secs(seconds);
        bench.release(&mut own);
        assert_eq!((own.is_counted_on(), own.problem().contains("too slowly")), (!is_slow, is_slow));
    }
}

#[test]
fn a_device_that_refuses_a_value_is_not_counted_on_until_it_takes_that_value() {
    let has_value = |change| matches!(change, Change::Hold(..) | Change::Rehearse(_));
    let (mut bench, mut own) = Bench::after_refusal(has_value, Cause::Faulty("refused".into()));
    bench.run(&mut own, 4000.0);
    assert!(!own.is_counted_on() && own.problem().contains("refused"));
    assert_eq!(bench.release(&mut own), TICK.as_secs_f64());
    (bench.refusal, bench.modes) = (None, Vec::new());
    bench.run(&mut own, 11.0);
    assert!(own.is_counted_on() && own.problem().is_empty() && bench.modes.is_empty());
}

#[test]
fn the_limits_of_a_device_that_answers_but_is_left_out_are_still_told() {
    let slow = || {
        let (mut bench, own) = Bench::following();
        bench.reading_time = Duration::from_secs(20);
        (bench, own)
    };
    let refusal = || Cause::Faulty("refused".into());
    let rested = Bench::after_refusal(|change| matches!(change, Change::Hold(..)), refusal());
    let locked = (Bench { refusal: Some((|_| true, refusal())), ..Bench::default() }, Incarnation::new());
    for (mut bench, mut own) in [slow(), rested, locked] {
        for p_max in [0.0, 5.0] {
            bench.capability.p_max = p_max;
            bench.run(&mut own, 60.0);
            assert_eq!((own.is_counted_on(), own.limits), (false, Some(bench.capability)));
        }
    }
}

#[test]
fn one_whose_setpoint_fails_only_as_it_is_put_in_force_is_rested() {
    for cause in [Cause::Faulty("refused".into()), Cause::Outdated] {
        let (mut bench, mut own) = Bench::after_refusal(|change| matches!(change, Change::Hold(..)), cause);
        bench.run(&mut own, 1700.0);
        assert!(!own.is_counted_on());
        bench.run(&mut own, 200.0);
        assert!(own.is_counted_on());
    }
}

#[test]
fn a_device_is_not_rested_for_two_writes_that_reloads_have_cut_off() {
    let (mut bench, mut own) = Bench::following();
    bench.release(&mut own);
    own.apply(2);
    let mut cuts = 0;
    for _ in 0..3000 {
        let Some(request) = poll(&mut own) else {
            (own.now, bench.now) = (own.now + TICK, bench.now + TICK);
            continue;
        };
        let answer = if matches!(request, Request::Write { change: Change::Hold(..), .. }) {
            cuts += 1;
            Err(Failure::interruption(request))
        } else {
            bench.device.serve(bench.now, request).unwrap()
        };
        own.supervisor.on_answer(0, answer);
        if cuts == 2 {
            break;
        }
    }
    assert_eq!(cuts, 2);
    bench.release(&mut own);
    bench.run(&mut own, 60.0);
    assert!(own.is_counted_on(), "{}", own.problem());
}

/// Reloads cut off four reads and four writes in five.
#[test]
fn one_that_is_dead_or_refuses_is_left_out_however_many_reloads_come_between() {
    for is_dead in [true, false] {
        let (mut bench, mut own) = Bench::following();
        bench.release(&mut own);
        own.apply(2);
        let mut counts = [0; 2];
        for _ in 0..600 {
            (own.now, own.confirmed_at, bench.now) = (own.now + TICK, own.now + TICK, bench.now + TICK);
            let Some(request) = poll(&mut own) else { continue };
            let count = &mut counts[usize::from(request == Request::Read)];
            *count += 1;
            let answer = match request {
                _ if *count % 5 != 0 => Err(Failure::interruption(request)),
                _ if is_dead => Err(Failure::silence(request)),
                Request::Write { change: Change::Hold(..), .. } => {
                    Err(Failure { cause: Cause::Faulty("refused".into()), writes: Writes::Settled })
                }
                _ => bench.device.serve(bench.now, request).unwrap(),
            };
            own.supervisor.on_answer(0, answer);
        }
        assert!(!own.is_counted_on(), "{is_dead}");
        if !is_dead {
            bench.release(&mut own);
            bench.run(&mut own, 1500.0);
            assert!(!own.is_counted_on(), "it is not rested");
        }
    }
}

#[test]
fn a_device_that_has_outstayed_its_timer_is_not_taken_for_released_after_a_cut_write() {
    let (mut bench, mut own) = Bench::following();
    bench.device.cut_off(true);
    // The device's time stands still, so its timer does not run out.
    let (frozen, until) = (bench.now, own.now + Duration::from_secs(90));
    while own.now < until || own.unanswered.is_some() {
        bench.now = frozen;
        bench.tick(&mut own);
    }
    bench.device.cut_off(false);
    let write = loop {
        match poll(&mut own) {
            Some(write @ Request::Write { .. }) => break write,
            Some(read) => own.supervisor.on_answer(0, bench.device.serve(bench.now, read).unwrap()),
            None => (own.now, own.confirmed_at) = (own.now + TICK, own.now + TICK),
        }
    };
    own.supervisor.on_answer(0, Err(Failure::interruption(write)));
    poll(&mut own);
    own.release();
    poll(&mut own);
    assert!(bench.device.serve(bench.now, Request::Read).unwrap().unwrap().contents.is_in_force);
    assert_eq!(own.confirmed, None);
}

#[test]
fn a_device_that_had_lapsed_and_has_been_given_its_setpoint_again_is_really_released() {
    let (mut bench, mut own) = Bench::following();
    bench.device.cut_off(true);
    bench.run(&mut own, 60.0);
    assert_eq!(own.supervisor.statuses(own.now)[0].state, DeviceState::Lapsed);
    bench.device.cut_off(false);
    own.unanswered
        .take()
        .into_iter()
        .for_each(|(lost, _)| own.supervisor.on_answer(0, Err(Failure::silence(lost))));
    loop {
        (bench.now, own.now) = (bench.now + TICK, own.now + TICK);
        // As for a host that needs nobody to confirm its lease.
        own.confirmed_at = own.now + TICK;
        let Some(request) = poll(&mut own) else { continue };
        own.supervisor.on_answer(0, bench.device.serve(bench.now, request).unwrap());
        if matches!(request, Request::Write { change: Change::Hold(..), .. }) {
            break;
        }
    }
    // The forecast's probe ends that visit without a report.
    own.supervisor.probe();
    assert_eq!(poll(&mut own), Some(Request::Read));
    own.release();
    poll(&mut own);
    assert_eq!(own.confirmed, None);
}

#[test]
fn a_cap_that_sheds_rises_without_the_lease_unless_there_is_a_successor() {
    for has_successor in [false, true] {
        let (mut bench, mut own) = Bench::following();
        bench.overload(&mut own, 3).unwrap();
        (own.is_cut_off, own.has_standbys) = (true, false);
        if has_successor {
            bench.run(&mut Incarnation::new(), 1.0);
        }
        let shed_mw = bench.device.shed_mw();
        bench.run(&mut own, 15.0);
        assert_eq!(bench.device.shed_mw() == shed_mw, has_successor);
        bench.run(&mut own, 60.0);
        assert!(has_successor || (bench.device.shed_mw(), &bench.modes[..]) == (None, &[]));
    }
}

/// It was held up in a gateway for longer than the write delay, or in a machine whose clocks stood still.
#[test]
#[should_panic(expected = "went back a session")]
fn known_issue_a_write_lands_later_than_any_clock_allows_for() {
    let (mut bench, mut own) = Bench::following();
    bench.release(&mut own);
    own.apply(2);
    bench.serve_one(&mut own);
    let late = poll(&mut own).unwrap();
    own.unanswered = Some((late, own.now + DeviceTiming::ANSWER_TIME));
    bench.change_over(&mut own, 3);
    bench.device.serve(bench.now, late);
    bench.run(&mut own, 2.0);
    assert!(!bench.modes.contains(&holding(2)), "the device went back a session");
}

/// Orders, probes, outages and reloads come at random, and the timer may stand still in an outage. A request that a reload
/// cuts off lands late or never.
#[test]
fn reloads_let_no_release_be_confirmed_unseen_and_leave_no_device_out() {
    for seed in 1..=2000_u64 {
        let mut state = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut draw = |below: u32| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as u32 % below
        };
        let (mut bench, mut own) = Bench::following();
        let (reload_odds, outage_odds) = (2 + draw(10), 100 << draw(4));
        let (mut session, mut is_releasing, mut is_out, mut is_frozen) = (1, false, false, false);
        let (mut open, mut late) = (None::<(Request, Instant)>, Vec::new());
        // From when a timer that has stood still is no longer the supervisor's fault, since it should have run out.
        let (mut has_frozen, mut trusted_from) = (false, own.now);
        for _ in 0..3000 {
            (own.now, own.confirmed_at) = (own.now + TICK, own.now + TICK);
            bench.now = if is_frozen { bench.now } else { bench.now + TICK };
            if draw(outage_odds) == 0 {
                (is_out, is_frozen) = (!is_out, !is_out && draw(2) == 0);
                has_frozen |= is_frozen;
            }
            for (request, _) in late.extract_if(.., |&mut (_, at)| at <= own.now) {
                bench.device.serve(bench.now, request);
            }
            let answer = open.and_then(|(request, since)| {
                if draw(reload_odds) == 0 {
                    late.extend((draw(2) == 0).then(|| (request, own.now + TICK * draw(90))));
                    Some(Err(Failure::interruption(request)))
                } else if is_out {
                    (own.now >= since + DeviceTiming::ANSWER_TIME).then(|| Err(Failure::silence(request)))
                } else {
                    bench.device.serve(bench.now, request)
                }
            });
            if let Some(answer) = answer {
                if answer.as_ref().is_ok_and(|reading| reading.contents.is_in_force)
                    && own.confirmed.is_none()
                {
                    trusted_from = own.now + TICK * 10;
                }
                own.supervisor.on_answer(0, answer);
                open = None;
            }
            match draw(60) {
                0 if is_releasing && own.confirmed.is_some() => {
                    (session, is_releasing) = (session + 1, false);
                    own.apply(session);
                }
                1 if !is_releasing || own.confirmed.is_some() => {
                    is_releasing = true;
                    own.release();
                }
                2 => own.supervisor.probe(),
                _ => {}
            }
            open = poll(&mut own).map(|request| (request, own.now)).or(open);
            bench.device.take_changes(bench.now);
            let is_unseen = is_releasing && own.confirmed.is_some() && bench.device.expiry().is_some();
            assert!(!is_unseen || (has_frozen && own.now >= trusted_from), "seed {seed}: it is not released");
        }
        own.unanswered = open;
        bench.release(&mut own);
        bench.run(&mut own, 60.0);
        assert!(own.is_counted_on() || own.problem().contains("no answer"), "seed {seed}: {}", own.problem());
    }
}

#[test]
fn a_limit_that_falls_below_the_setpoint_is_a_problem_but_the_setpoint_is_kept_up() {
    let (mut bench, mut own) = Bench::following();
    let whole = Capability { p_max: 1.0, s_max: 1.0, ..Capability::default() };
    for (capability, is_derated) in [
        (whole, false),
        (Capability { p_max: 0.9, ..whole }, true),
        (whole, false),
        (Capability { s_max: 0.9, ..whole }, true),
    ] {
        bench.capability = capability;
        bench.run(&mut own, 60.0);
        assert_eq!(own.problem().contains("publishes a limit"), is_derated, "{capability:?}");
        assert!(own.is_counted_on() && bench.modes.is_empty());
    }
}

#[test]
fn a_trip_under_a_setpoint_that_was_only_found_is_a_problem_too() {
    let (mut bench, mut successor) = (Bench::following().0, Incarnation::new());
    let was_found = |own: &Incarnation| own.supervisor.statuses(own.now)[0].was_found_following;
    bench.run(&mut successor, 60.0);
    assert!(successor.problem().is_empty() && was_found(&successor));
    bench.capability = Capability { p_max: 0.0, ..Capability::default() };
    bench.run(&mut successor, 60.0);
    assert!(successor.problem().contains("out of service"));
    bench.release(&mut successor);
    assert!(!was_found(&successor));
}

/// It restarts with its setpoint and without its timer, and is lost so many seconds after the next reading.
#[test]
fn a_setpoint_that_has_lost_its_timer_does_not_lapse_until_it_is_renewed() {
    for (seconds, is_cut_off, lapses) in [(0.0, false, false), (20.0, true, false), (3.0, false, true)] {
        let (mut bench, mut own) = Bench::following();
        let clear =
            Request::Write { change: Change::Claim(Claim(0)), holder: Claim(30), until: Instant::NEVER };
        bench.device.serve(bench.now, clear).unwrap().unwrap();
        (bench.readings, own.is_cut_off) = (0, is_cut_off);
        while bench.readings == 0 {
            bench.tick(&mut own);
        }
        bench.run(&mut own, seconds);
        bench.device.cut_off(true);
        own.is_cut_off = false;
        own.release();
        bench.run(&mut own, 100.0);
        assert_eq!(own.confirmed.is_some(), lapses, "{seconds}");
        bench.device.cut_off(false);
        bench.seconds_to_confirm(&mut own);
        bench.change_over(&mut own, 2);
        bench.device.cut_off(true);
        bench.release(&mut own);
    }
}

/// The controller has that cap from its disk.
#[test]
fn the_cap_is_unknown_once_another_device_answers() {
    let mut own = Incarnation { cap_mw: Some(0.5), ..Incarnation::new() };
    poll(&mut own).unwrap();
    own.supervisor
        .on_answer(0, Err(Failure { cause: Cause::Stranger("another".into()), writes: Writes::None }));
    poll(&mut own);
    assert_eq!((own.cap_mw, own.condition), (None, DeviceCondition::OutOfReach));
}

/// Whether the device still has a setpoint after a holdover of 100 s.
fn is_held_over(bench: &mut Bench, own: &mut Incarnation) -> bool {
    (own.holds_over, own.is_cut_off) = (true, true);
    bench.run(own, 100.0);
    bench.device.expiry().is_some_and(|expiry| expiry > bench.now)
}

#[test]
fn a_holdover_visits_only_to_renew_unless_hosts_share_marks() {
    for (rank, readings) in [(Some(0), 4..=4), (None, 19..=100)] {
        let (mut bench, mut own) = (Bench::default(), Incarnation { rank, ..Incarnation::new() });
        bench.change_over(&mut own, 1);
        bench.readings = 0;
        assert!(is_held_over(&mut bench, &mut own));
        assert!(readings.contains(&bench.readings), "{}", bench.readings);
    }
}

#[test]
fn nor_does_it_take_the_gateway_from_a_successor_that_has_failed_at_the_device() {
    let (mut bench, mut own) = (Bench::default(), Incarnation { rank: Some(0), ..Incarnation::new() });
    bench.change_over(&mut own, 1);
    bench.readings = 0;
    own.supervisor.set_missed(|_| true);
    assert!(is_held_over(&mut bench, &mut own));
    assert_eq!(bench.readings, 4);
}

#[test]
fn a_holdover_leaves_a_device_that_a_successor_has_marked_and_reports_no_problem() {
    let (mut bench, mut own) = (Bench::default(), Incarnation { rank: Some(1), ..Incarnation::new() });
    bench.change_over(&mut own, 1);
    bench.run(&mut Incarnation { rank: Some(0), ..Incarnation::new() }, 3.0);
    (own.holds_over, own.is_cut_off, bench.readings) = (true, true, 0);
    while bench.readings == 0 {
        bench.tick(&mut own);
    }
    assert_eq!(own.problems, 0);
    bench.run(&mut own, 100.0);
    assert!(bench.readings <= 2, "{}", bench.readings);
}

/// Its clock stands still as it regains the lease. Five successors bring its mark round.
#[test]
fn an_earlier_mark_counts_only_with_the_values_that_it_was_left_with() {
    for successors in [0, 5] {
        let (mut bench, mut own) = Bench::following();
        (0..successors).for_each(|_| bench.change_over(&mut Incarnation::new(), 2));
        let regained = Supervisor::new(&[INVERTER], &[], DeviceTiming::default(), own.now);
        let earlier = std::mem::replace(&mut own.supervisor, regained);
        own.supervisor.follow(earlier, own.now);
        assert_eq!(is_held_over(&mut bench, &mut own), successors == 0);
    }
}

/// A home is paused with its clocks, while hosts of these ranks start in turn and give the device the same values.
fn wake_after(ranks: &[usize]) {
    let (mut bench, mut own) = (Bench::default(), Incarnation { rank: Some(0), ..Incarnation::new() });
    bench.change_over(&mut own, 1);
    for &rank in ranks {
        bench.change_over(&mut Incarnation { rank: Some(rank), ..Incarnation::new() }, 1);
    }
    assert!(!is_held_over(&mut bench, &mut own), "the last successor has marked it");
}

#[test]
fn no_other_host_brings_a_paused_holder_s_mark_round() {
    (1..=10).for_each(|starts| wake_after(&[1, 1, 2, 3, 1, 3, 3, 2, 2, 1][..starts]));
}

#[test]
#[should_panic(expected = "the last successor has marked it")]
fn known_issue_a_machine_that_replaces_a_paused_one_brings_its_mark_round() {
    wake_after(&[1, 0, 1, 0]);
}

/// It regains the lease for a moment, and its new mark gets no answer. A successor may then choose the same.
#[test]
fn a_mark_that_got_no_answer_is_one_s_own_only_if_the_lease_has_been_confirmed_since_it_was_found() {
    for is_confirmed in [false, true] {
        let (mut bench, mut own) = Bench::following();
        let regained = Supervisor::new(&[INVERTER], &[], DeviceTiming::default(), own.now);
        let earlier = std::mem::replace(&mut own.supervisor, regained);
        own.supervisor.follow(earlier, own.now);
        bench.refusal =
            Some((|change| matches!(change, Change::Claim(_)), Cause::Faulty("no answer".into())));
        bench.run(&mut own, 1.5);
        bench.refusal = None;
        bench.run(&mut Incarnation::new(), 2.0);
        own.is_cut_off = !is_confirmed;
        bench.run(&mut own, 3.0);
        assert_eq!(is_held_over(&mut bench, &mut own), is_confirmed);
    }
}

/// A home regains its lease for a moment. Its new mark reaches only some timers, or all, and gets no answer.
#[test]
fn a_mark_that_no_other_host_can_choose_is_held_over_although_it_got_no_answer() {
    for has_landed in [false, true] {
        let (mut bench, mut own) = (Bench::default(), Incarnation { rank: Some(0), ..Incarnation::new() });
        bench.change_over(&mut own, 1);
        let regained = Supervisor::new(&[INVERTER], &[], DeviceTiming::default(), own.now);
        let earlier = std::mem::replace(&mut own.supervisor, regained);
        own.supervisor.follow(earlier, own.now);
        bench.refusal =
            Some((|change| matches!(change, Change::Claim(_)), Cause::Faulty("no answer".into())));
        bench.run(&mut own, 1.5);
        if has_landed {
            let mark =
                Request::Write { change: Change::Claim(Claim(26)), holder: Claim(30), until: Instant::NEVER };
            bench.device.serve(bench.now, mark).unwrap().unwrap();
        } else {
            (bench.is_half_marked, bench.partial_claim) = (true, Some(26));
        }
        assert!(is_held_over(&mut bench, &mut own), "{has_landed}");
    }
}

/// The new holder's lease has ended between two writes of its mark.
#[test]
#[should_panic(expected = "the setpoint is kept")]
fn known_issue_a_successor_s_mark_that_is_cut_short_ends_a_holdover() {
    let (mut bench, mut own) = Bench::following();
    (bench.is_half_marked, bench.partial_claim) = (true, Some(29));
    assert!(is_held_over(&mut bench, &mut own), "the setpoint is kept");
}

#[test]
fn an_earlier_mark_counts_although_the_last_read_before_the_new_lease_failed() {
    let (mut bench, mut own) = Bench::following();
    bench.device.cut_off(true);
    while own.problem().is_empty() {
        bench.tick(&mut own);
    }
    bench.device.cut_off(false);
    let regained = Supervisor::new(&[INVERTER], &[], DeviceTiming::default(), own.now);
    let earlier = std::mem::replace(&mut own.supervisor, regained);
    own.supervisor.follow(earlier, own.now);
    own.unanswered = None;
    assert!(is_held_over(&mut bench, &mut own));
}

#[test]
fn late_writes_rest_a_device_only_once_they_have_spoiled_two_sessions_in_a_row() {
    let (mut bench, mut own) = Bench::after_refusal(
        |change| matches!(change, Change::Hold(..)),
        Cause::Unanswered("no answer in time".into()),
    );
    let lateness = bench.refusal.take();
    bench.run(&mut own, 300.0);
    assert!(own.is_counted_on(), "it answers in time again");

    bench.refusal = lateness;
    own.apply(3);
    bench.run(&mut own, 10.0);
    bench.release(&mut own);
    bench.run(&mut own, 1700.0);
    assert!(!own.is_counted_on());
}

/// A standby is unheard when this holder stalls, so for all that it knows, that one may renew for 500 s.
#[test]
fn a_stall_puts_off_the_wait_for_a_removed_device_only_by_its_own_length() {
    let at = |second: u64| Instant::default() + Duration::from_secs(second);
    let confirmed_at_s = |stall_s: u64| {
        let mut supervisor = Supervisor::new(&[], &[], DeviceTiming::default(), at(0));
        supervisor.wait_for_removed(false, DeviceTiming::default(), at(0));
        supervisor.command(Ticket(0), &Order::Release, &[]);
        (0..3).chain(3 + stall_s..1000).find(|&second| {
            let formers_renew_until = if second < 10 { at(500) } else { at(10) };
            let terms = Terms { former_until: Some(at(0)), formers_renew_until, ..Terms::RENEW_ONLY };
            let mut outputs = Vec::new();
            supervisor.poll(at(second), terms, &mut outputs);
            !outputs.is_empty()
        })
    };
    assert_eq!([0, 3].map(confirmed_at_s), [Some(54), Some(57)]);
}

/// It may have been replaced by one that has no cap. The commit in force was proved with it, so that waits for a session.
#[test]
fn the_cap_of_a_silent_device_lapses_at_the_first_probe_after_a_quarter_of_an_hour() {
    let (mut bench, mut own) = Bench::following();
    bench.device.cap_mw = Some(0.5);
    bench.run(&mut own, 10.0);
    bench.device.cut_off(true);
    for (seconds, cap_mw) in [(850.0, Some(0.5)), (100.0, None)] {
        bench.run(&mut own, seconds);
        assert_eq!(own.cap_mw, Some(0.5));
        own.supervisor.probe();
        bench.tick(&mut own);
        assert_eq!(own.cap_mw, cap_mw);
    }
}

#[test]
fn a_device_whose_setpoints_never_end_is_released_only_when_it_says_so() {
    let (mut bench, mut own) = (Bench { is_untimed: true, ..Bench::default() }, Incarnation::new());
    bench.change_over(&mut own, 1);
    bench.change_over(&mut own, 2);
    bench.device.cut_off(true);
    own.release();
    bench.run(&mut own, 600.0);
    assert_eq!(own.confirmed, None);
    bench.device.cut_off(false);
    assert!(bench.seconds_to_confirm(&mut own) < 5.0);
}

impl Bench {
    /// Follows a setpoint with reactive power, and is ordered to change over to the same again.
    fn changing_over(&mut self, own: &mut Incarnation) {
        let setpoints = vec![Some(Power { p: 0.5, q: 0.2 }.into())];
        own.order(&Order::Apply { session: Session(2), setpoints: setpoints.clone(), positions: Vec::new() });
        self.seconds_to_confirm(own);
        (own.confirmed, self.modes) = (None, Vec::new());
        own.supervisor.change_over(Ticket(0), &setpoints, &[]);
    }
}

#[test]
fn a_release_waits_out_the_bridge_of_a_device_that_is_lost_on_it() {
    let (mut bench, mut own) = Bench::following();
    bench.changing_over(&mut own);
    bench.seconds_to_confirm(&mut own);
    bench.device.cut_off(true);
    assert!(bench.release(&mut own) > 30.0);
    assert!(matches!(bench.modes[..], [Mode::Bridge(_), Mode::Local]), "{:?}", bench.modes);
}

#[test]
fn a_bridge_is_gone_within_a_minute_whenever_its_device_is_lost() {
    for lost_after_s in (0..=60).step_by(4) {
        let (mut bench, mut own) = Bench::following();
        bench.changing_over(&mut own);
        bench.seconds_to_confirm(&mut own);
        bench.run(&mut own, lost_after_s.into());
        assert!(
            lost_after_s > 48 || bench.modes.len() == 1,
            "it outlasts the wait for a neighbour's lost device"
        );
        bench.device.cut_off(true);
        bench.run(&mut own, (60 - lost_after_s).into());
        assert!(matches!(bench.modes[..], [Mode::Bridge(_), Mode::Local]), "lost after {lost_after_s} s");
    }
}

#[test]
fn a_bridge_is_gone_within_a_minute_under_a_long_timer_too() {
    let timing = DeviceTiming { revert: Duration::from_secs(120), ..DeviceTiming::default() };
    let supervisor = Supervisor::new(&[INVERTER], &[], timing, Instant::default());
    let (mut bench, mut own) = (Bench::default(), Incarnation { supervisor, ..Incarnation::new() });
    bench.change_over(&mut own, 1);
    bench.changing_over(&mut own);
    bench.seconds_to_confirm(&mut own);
    bench.device.cut_off(true);
    bench.run(&mut own, 60.0);
    assert_eq!(bench.modes.last(), Some(&Mode::Local), "it is gone within a minute");
}

#[test]
fn neither_a_successor_nor_a_holdover_renews_a_bridge() {
    for is_succeeded in [false, true] {
        let (mut bench, mut own) = Bench::following();
        bench.changing_over(&mut own);
        bench.seconds_to_confirm(&mut own);
        own.holds_over = true;
        bench.run(&mut if is_succeeded { Incarnation::new() } else { own }, 31.0);
        assert!(matches!(bench.modes[..], [Mode::Bridge(_), Mode::Local]), "{:?}", bench.modes);
    }
}

#[test]
fn a_device_that_refuses_a_bridge_is_released_and_delays_no_later_changeover() {
    let (mut bench, mut own) = Bench::following();
    bench.refusal = Some((|change| matches!(change, Change::Bridge(_)), Cause::Faulty("refused".into())));
    for is_delayed in [true, false] {
        bench.changing_over(&mut own);
        assert_eq!(bench.seconds_to_confirm(&mut own) > 1.0, is_delayed);
        assert_eq!(bench.modes, [Mode::Local]);
    }
}

#[test]
fn under_a_long_timer_a_bridge_lingers_for_its_holder_and_for_a_successor() {
    let timing = DeviceTiming { revert: Duration::from_secs(120), ..DeviceTiming::default() };
    let start = || Incarnation {
        supervisor: Supervisor::new(&[INVERTER], &[], timing, Instant::default()),
        ..Incarnation::new()
    };
    for (is_bridged, lingering) in [(false, Lingering::Ordered), (true, Lingering::OrderedOrBridged)] {
        let (mut bench, mut own, mut successor) = (Bench::default(), start(), start());
        bench.change_over(&mut own, 1);
        if is_bridged {
            bench.changing_over(&mut own);
            bench.seconds_to_confirm(&mut own);
        }
        bench.device.cut_off(true);
        bench.run(&mut own, 20.0);
        bench.run(&mut successor, 20.0);
        assert_eq!(
            (own.lingering, successor.lingering),
            (Some(lingering), Some(Lingering::OrderedOrBridged))
        );
    }
}
