//! Devices whose revert timers are dead, or that have none.

use feederwide_controller::{Lingering, Order, Ticket};
use feederwide_model::{ControlMode, Device, DeviceId, DeviceKind, DeviceTiming, Instant, Power, Session};
use feederwide_plant::Registers;
use feederwide_supervisor::{Answer, Cause, Failure, Output, Request, Supervisor, Terms, Writes};
use std::time::Duration;

const TICK: Duration = Duration::from_millis(100);
const INVERTER: Device = Device::new(DeviceId(0), DeviceKind::Solar, 1.0);
const UNTIMED: Device = Device { control: ControlMode::Untimed, ..INVERTER };

/// The device's clock stands still, so no timer ever runs out.
struct Bench {
    supervisor: Supervisor,
    device: Registers,
    now: Instant,
    answer_time: Duration,
    coming: Option<(Instant, Answer)>,
    is_confirmed: bool,
    lingering: Option<Lingering>,
    /// The lease looks live after this, as after a pause, but nobody confirms it.
    cut_off_at: Instant,
}

impl Bench {
    fn following(device: Device, revert_s: u64) -> Self {
        let timing = DeviceTiming { revert: Duration::from_secs(revert_s), ..DeviceTiming::default() };
        let mut bench = Self {
            supervisor: Supervisor::new(&[device], &[], timing, Instant::default()),
            device: Registers::default(),
            now: Instant::default(),
            answer_time: TICK,
            coming: None,
            is_confirmed: false,
            lingering: None,
            cut_off_at: Instant::NEVER,
        };
        bench.apply(Some(0.5));
        bench.run(30, |_| None);
        assert!(bench.is_confirmed);
        bench
    }

    /// With an empty disk.
    fn restart(&mut self) {
        self.supervisor = Supervisor::new(&[UNTIMED], &[], DeviceTiming::default(), self.now);
        self.coming = None;
    }

    fn apply(&mut self, p: Option<f64>) {
        let setpoints = vec![p.map(|p| Power { p, q: 0.0 }.into())];
        self.order(&Order::Apply { session: Session(1), setpoints, positions: Vec::new() });
    }

    fn order(&mut self, order: &Order) {
        self.is_confirmed = false;
        self.supervisor.command(Ticket(0), order, &[]);
    }

    /// A request is carried out unless `fault` makes it fail.
    fn run(&mut self, seconds: u32, mut fault: impl FnMut(Request) -> Option<Failure>) {
        for _ in 0..10 * seconds {
            self.now = self.now + TICK;
            if let Some((_, answer)) = self.coming.take_if(|(at, _)| *at <= self.now) {
                self.supervisor.on_answer(0, answer);
            }
            let terms = Terms {
                change_until: Instant::NEVER,
                confirmed_at: self.now.min(self.cut_off_at),
                former_until: Some(Instant::default()),
                ..Terms::RENEW_ONLY
            };
            let mut outputs = Vec::new();
            self.supervisor.poll(self.now, terms, &mut outputs);
            for output in outputs {
                match output {
                    Output::Request(_, request) => {
                        let served = || self.device.serve(Instant::default(), request).unwrap();
                        let answer = fault(request).map_or_else(served, Err);
                        self.coming = Some((self.now + self.answer_time, answer));
                    }
                    Output::Confirmed(_) => self.is_confirmed = true,
                    Output::Facts(_, facts) => self.lingering = facts.lingering,
                    _ => {}
                }
            }
        }
    }
}

fn silence(request: Request) -> Option<Failure> {
    Some(Failure::silence(request))
}

fn refusal(request: Request) -> Option<Failure> {
    (request != Request::Read)
        .then(|| Failure { cause: Cause::Faulty("refused".into()), writes: Writes::Settled })
}

#[test]
fn a_dead_timer_is_seen_although_it_is_due_between_a_reading_and_the_write_that_is_refused() {
    for ticks in 1..20 {
        let mut bench = Bench { answer_time: ticks * TICK, ..Bench::following(INVERTER, 4) };
        bench.order(&Order::Release);
        bench.run(60, refusal);
        assert!(!bench.is_confirmed, "with answers after {ticks} ticks");
    }
}

#[test]
fn a_dead_timer_is_seen_although_any_two_readings_in_a_row_are_missed() {
    for (revert_s, first) in
        [4, 30].into_iter().flat_map(|revert_s| (0..30).map(move |first| (revert_s, first)))
    {
        let (mut bench, mut readings) = (Bench::following(INVERTER, revert_s), 0..);
        bench.order(&Order::Release);
        bench.run(90, |request| {
            let mut is_missed = || (first..first + 2).contains(&readings.next().unwrap());
            refusal(request).or_else(|| is_missed().then(|| Failure::silence(request)))
        });
        assert!(!bench.is_confirmed, "from reading {first}, with a timer of {revert_s} s");
    }
}

#[test]
fn a_reading_does_not_count_as_missed_if_the_host_has_stalled_in_it() {
    for answered_s in 20..26 {
        let mut bench = Bench::following(INVERTER, 30);
        bench.order(&Order::Release);
        bench.run(answered_s, refusal);
        bench.answer_time = DeviceTiming::ANSWER_TIME;
        for _ in 0..60 {
            bench.run(1, silence);
            if bench.coming.is_some() {
                bench.now = bench.now + 2 * DeviceTiming::ANSWER_TIME;
            }
        }
        assert!(!bench.is_confirmed, "after {answered_s} s");
        bench.run(50, silence);
        assert!(bench.is_confirmed, "a silent device lapses");
    }
}

#[test]
fn a_silent_device_without_a_timer_lingers_until_it_is_seen_to_let_go_whatever_its_host_has_forgotten() {
    for restarts in [false, true] {
        let mut bench = Bench::following(UNTIMED, 30);
        if restarts {
            bench.restart();
        }
        bench.order(&Order::Release);
        bench.run(4000, silence);
        assert_eq!((bench.is_confirmed, bench.lingering), (false, Some(Lingering::Ordered)));
        bench.run(5, |_| None);
        assert_eq!((bench.is_confirmed, bench.lingering), (true, None));
    }
}

#[test]
fn one_that_is_known_to_hold_nothing_holds_nobody_up() {
    for restarts in [false, true] {
        let mut bench = Bench::following(UNTIMED, 30);
        bench.order(&Order::Release);
        bench.run(5, |_| None);
        if restarts {
            bench.restart();
            bench.apply(None);
        }
        bench.run(300, silence);
        bench.order(&Order::Release);
        bench.run(1, silence);
        assert_eq!((bench.is_confirmed, bench.lingering), (true, None));
    }
}

#[test]
fn it_gets_no_write_under_one_setpoint_and_a_successor_watches_that() {
    let mut bench = Bench::following(UNTIMED, 30);
    let only_reads = |request| (request != Request::Read).then(|| panic!("{request:?}"));
    bench.run(600, only_reads);
    bench.restart();
    bench.run(600, only_reads);
    assert!(bench.supervisor.statuses(bench.now)[0].was_found_following);
}

#[test]
fn finding_it_unchanged_is_no_evidence_that_there_is_no_successor() {
    let mut bench = Bench::following(UNTIMED, 30);
    bench.order(&Order::Release);
    bench.run(5, |_| None);
    bench.cut_off_at = bench.now;
    bench.apply(Some(0.7));
    bench.run(60, |_| None);
    assert!(!bench.is_confirmed);
    bench.cut_off_at = Instant::NEVER;
    bench.run(1, |_| None);
    assert!(bench.is_confirmed);
}

#[test]
fn a_host_without_a_driver_waits_out_only_devices_that_have_timers() {
    for other in [INVERTER, UNTIMED] {
        let (mut bench, timing) = (Bench::following(other, 30), DeviceTiming::default());
        (bench.supervisor, bench.coming) = (Supervisor::new(&[], &[], timing, bench.now), None);
        bench.supervisor.wait_for_undriven(&[INVERTER, other], timing, bench.now);
        bench.order(&Order::Release);
        bench.run(600, silence);
        assert_eq!(bench.is_confirmed, other.has_timer());
    }
}

#[test]
fn a_silent_device_lingers_by_the_longer_timer_of_an_earlier_bundle() {
    let mut bench = Bench::following(INVERTER, 180);
    bench.supervisor = Supervisor::new(&[INVERTER], &[], DeviceTiming::default(), bench.now);
    bench.coming = None;
    bench
        .supervisor
        .set_moved(0, DeviceTiming { revert: Duration::from_secs(180), ..DeviceTiming::default() });
    bench.run(140, silence);
    assert!(bench.lingering.is_some());
    bench.run(100, silence);
    assert_eq!(bench.lingering, None);
}
