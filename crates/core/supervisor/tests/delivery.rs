//! What a supervisor makes of the states that a device shows, and of what it measures.

use feederwide_controller::{DeviceCondition, DeviceFacts, Order, Ticket};
use feederwide_model::{Device, DeviceId, DeviceKind, DeviceTiming, Instant, Power, Session, Terminals};
use feederwide_plant::Registers;
use feederwide_supervisor::{
    Cause, Delivery, DeviceRecord, DeviceStatus, Failure, Output, Reading, Service, Supervisor, Terms,
};
use std::time::Duration;

const NOTHING: Power = Power { p: 0.0, q: 0.0 };
const SUN_MW: f64 = 0.8;

/// One device of 1 MVA.
struct Bench {
    device: Device,
    supervisor: Supervisor,
    registers: Registers,
    now: Instant,
    told: Power,
    /// What it measures, by what it is told and the seconds since.
    response: fn(Power, f64) -> Option<Power>,
    told_at: Instant,
    /// What else it says of itself.
    says: Reading,
    is_silent: bool,
    facts: DeviceFacts,
    record: DeviceRecord,
}

impl Bench {
    fn new(kind: DeviceKind, response: fn(Power, f64) -> Option<Power>) -> Self {
        let (device, now) = (Device::new(DeviceId(0), kind, 1.0), Instant::default());
        Self {
            device,
            supervisor: Supervisor::new(&[device], &[], DeviceTiming::default(), now),
            registers: Registers::new(&device, Default::default()),
            now,
            told: NOTHING,
            response,
            told_at: now,
            says: Reading::default(),
            is_silent: false,
            facts: DeviceCondition::Unknown.into(),
            record: DeviceRecord::default(),
        }
    }

    fn run(&mut self, seconds: u32) -> &mut Self {
        for _ in 0..4 * seconds {
            self.now = self.now + Duration::from_millis(250);
            let (change_until, confirmed_at, former_until) =
                (Instant::NEVER, Instant::NEVER, Some(Instant::default()));
            let mut outputs = Vec::new();
            self.supervisor.poll(
                self.now,
                Terms { change_until, confirmed_at, former_until, ..Terms::RENEW_ONLY },
                &mut outputs,
            );
            outputs.into_iter().for_each(|output| self.take(output));
        }
        self
    }

    fn take(&mut self, output: Output) {
        match output {
            Output::Request(..) if self.is_silent => {
                let cause = Cause::Faulty("it does not answer".into());
                self.supervisor.on_answer(0, Err(Failure { cause, writes: Default::default() }))
            }
            Output::Request(_, request) => {
                let Reading { contents, resolution, cap_mw, .. } =
                    self.registers.serve(self.now, request).unwrap().unwrap();
                let power = (self.response)(self.told, (self.now - self.told_at).as_secs_f64());
                let terminals = power.map(|power| Terminals { power, v_pu: None });
                self.supervisor.on_answer(
                    0,
                    Ok(Reading { contents, resolution, cap_mw, terminals, ..self.says.clone() }),
                );
            }
            Output::Facts(_, facts) => self.facts = facts,
            Output::Record(_, record) => self.record = *record,
            _ => {}
        }
    }

    /// Applies a session, and waits until a miss would show.
    fn tell(&mut self, p: f64, q: f64) -> &mut Self {
        (self.told, self.told_at) = (Power { p, q }, self.now);
        let order = Order::Apply {
            session: Session(1),
            setpoints: vec![Some(self.told.into())],
            positions: Vec::new(),
        };
        self.supervisor.command(Ticket(0), &order, &[]);
        self.run(23)
    }

    fn restart(&mut self) -> &mut Self {
        self.supervisor = Supervisor::new(&[self.device], &[], DeviceTiming::default(), self.now);
        self.supervisor.recall(0, self.record.clone(), self.now);
        self.run(2)
    }

    fn shows(&mut self, service: Service) -> &mut Self {
        self.says.service = service;
        self.run(9)
    }

    fn fails_a_session(&mut self) -> &mut Self {
        self.supervisor.note_unsolved();
        self.supervisor.probe();
        self.run(1)
    }

    fn status(&self) -> DeviceStatus {
        self.supervisor.statuses(self.now).remove(0)
    }

    fn has_problem(&self) -> bool {
        self.status().problem.is_some()
    }

    /// What the next session may tell it: the least and the most real power, and likewise reactive.
    fn range(&self) -> [f64; 4] {
        let DeviceCondition::Ready(ready) = self.facts.condition else { panic!("it is left out") };
        let able = ready.capability;
        [able.p_min, able.p_max, able.q_min, able.q_max].map(|limit| limit.clamp(-1.0, 1.0))
    }
}

const WHOLE: [f64; 4] = [-1.0, 1.0, -1.0, 1.0];

fn obeys(told: Power, _: f64) -> Option<Power> {
    Some(told)
}

fn cap(bench: &mut Bench) -> &mut Bench {
    let cap = feederwide_supervisor::Cap { export_mw: Some(0.0), import_mw: None };
    bench.supervisor.restrain(0, Some(feederwide_supervisor::Restraint::Cap(cap)), bench.now);
    bench
}

#[test]
fn a_cap_waits_for_a_measurement_of_a_device_that_has_a_meter() {
    use feederwide_supervisor::Compliance::*;
    let mut bench = Bench::new(DeviceKind::Solar, obeys);
    bench.run(20).response = |_, _| None;
    cap(&mut bench);
    type Response = fn(Power, f64) -> Option<Power>;
    let (silent, ignores): (Response, Response) = (|_, _| None, |_, _| Some(Power { p: 1.0, q: 0.0 }));
    for (response, seconds, shown) in [
        (silent, 20, Pending),
        (ignores, 10, Exceeding),
        (silent, 10, Exceeding),
        (obeys, 10, Complied),
        (silent, 10, Unmeasured),
        (ignores, 10, Exceeding),
        (silent, 1810, Exceeding),
        (obeys, 10, Complied),
        (silent, 1810, Unmeasured),
    ] {
        bench.response = response;
        assert_eq!(bench.run(seconds).status().order.unwrap().compliance, shown);
    }
}

#[test]
fn a_silent_device_under_an_order_is_asked_again_at_once() {
    let mut bench = Bench::new(DeviceKind::Solar, obeys);
    cap(&mut bench).is_silent = true;
    for timeouts in 0..5 {
        let mut outputs = Vec::new();
        (0..2).for_each(|_| _ = bench.supervisor.poll(bench.now, Terms::RENEW_ONLY, &mut outputs));
        let is_asked = outputs.iter().any(|output| matches!(output, Output::Request(..)));
        assert!(is_asked, "it is not asked after {timeouts} timeouts");
        bench.now = bench.now + DeviceTiming::ANSWER_TIME;
        outputs.into_iter().for_each(|output| bench.take(output));
    }
}

fn is_dead(_: Power, _: f64) -> Option<Power> {
    Some(NOTHING)
}

#[test]
fn a_battery_that_is_off_or_stuck_on_standby_voids_one_commit_whatever_it_shows() {
    for service in [Service::Running, Service::Unclear] {
        let mut bench = Bench::new(DeviceKind::Battery, is_dead);
        assert_eq!(bench.shows(service).range(), WHOLE);
        assert_eq!(
            bench.tell(-0.3, 0.0).status().problem.unwrap(),
            "it is measured at 0.0 kW in place of -300.0"
        );
        assert_eq!(bench.range(), [0.0, 1.0, 0.0, 0.0]);
        assert!(!bench.tell(0.0, 0.0).has_problem() && bench.status().delivery_problem.is_some());
        assert_eq!(bench.restart().run(500).range(), [0.0, 1.0, 0.0, 0.0]);
        assert_eq!(bench.tell(0.3, 0.0).range(), [0.0; 4]);
    }
}

#[test]
fn a_full_battery_can_be_told_to_discharge_and_is_then_tried_for_charging() {
    let mut bench =
        Bench::new(DeviceKind::Battery, |told, _| Some(if told.p < 0.0 { NOTHING } else { told }));
    assert_eq!(bench.tell(-0.5, 0.0).range()[..2], [0.0, 1.0]);
    assert!(!bench.tell(0.5, 0.0).has_problem() && bench.range()[0] < -0.1);
}

#[test]
fn a_battery_that_is_slow_to_reverse_is_counted_on_again_once_it_has_arrived() {
    let mut bench = Bench::new(DeviceKind::Battery, |told, time_s| {
        Some(if told == NOTHING { told } else { Power { p: told.p.max(1.0 - 0.015 * time_s), ..told } })
    });
    let without_setpoint = bench.tell(0.0, 0.0).facts.seen;
    assert_eq!(without_setpoint, Some([NOTHING; 2]));
    assert!(bench.tell(-1.0, 0.0).run(40).has_problem() && bench.facts.seen != without_setpoint);
    assert_eq!(bench.run(90).range(), WHOLE);
    assert_eq!((bench.facts.seen, bench.status().delivery_problem), (without_setpoint, None));
}

/// As one that refuses writes does, in a local mode of its own.
#[test]
fn what_a_device_does_without_a_setpoint_is_told_once_it_has_had_time_to_leave_the_last() {
    const OWN: Power = Power { p: 0.45, q: 0.0 };
    let mut battery = Bench::new(DeviceKind::Battery, |_, _| Some(OWN));
    assert_eq!(battery.run(2).facts.seen, Some([OWN; 2]));
    assert_eq!(battery.tell(OWN.p, 0.0).facts.seen, Some([OWN; 2]));
    battery.response = |_, _| Some(NOTHING);
    battery.supervisor.command(Ticket(0), &Order::Release, &[]);
    assert_eq!(
        [10, 20].map(|seconds| battery.run(seconds).facts.seen),
        [Some([OWN; 2]), Some([NOTHING, OWN])]
    );

    let mut inverter = Bench::new(DeviceKind::Solar, |_, _| Some(OWN));
    for (cap_mw, counted_on) in [(0.44, Some(0.44)), (0.2, None)] {
        inverter.registers.cap_mw = Some(cap_mw);
        assert_eq!(inverter.run(9).facts.cap_mw, counted_on);
    }
}

fn hunts(told: Power, time_s: f64) -> Option<Power> {
    Some(if time_s % 16.0 < 8.0 { NOTHING } else { told })
}

#[test]
fn a_device_that_misses_only_now_and_then_is_a_problem_even_while_it_is_right() {
    let responses: [fn(Power, f64) -> Option<Power>; 3] = [
        hunts,
        |_, time_s| (time_s % 16.0 < 8.0).then_some(NOTHING),
        |told, time_s| Some(Power { p: told.p + if time_s % 16.0 < 8.0 { 0.2 } else { -0.2 }, ..told }),
    ];
    for (nth, response) in responses.into_iter().enumerate() {
        let mut bench = Bench::new(DeviceKind::Battery, response);
        bench.tell(0.5, 0.0).run(70);
        assert!((0..200).all(|_| bench.run(1).has_problem()), "response {nth}");
        bench.response = obeys;
        assert_eq!(bench.run(200).status().delivery, Some(Delivery::Verified), "response {nth}");
    }
}

#[test]
fn a_device_that_hunts_is_not_counted_on_and_rests_longer_after_each_trial() {
    let mut bench = Bench::new(DeviceKind::Battery, hunts);
    assert_eq!(bench.tell(0.5, 0.0).run(270).range()[1], 0.0);
    let trial_mw = bench.tell(0.0, 0.0).run(600).range()[1];
    assert!(trial_mw > 0.1 && bench.tell(trial_mw, 0.0).run(270).has_problem());
    assert_eq!(bench.tell(0.0, 0.0).run(900).range()[1], 0.0);
    assert_eq!(bench.run(300).range()[1], trial_mw);
}

/// As when the edge of a cloud takes an inverter over its cap until its control has caught up.
#[test]
fn a_stray_reading_every_minute_or_two_is_no_miss_even_after_a_late_start() {
    let mut bench = Bench::new(DeviceKind::Solar, |told, time_s| {
        Some(Power { p: if time_s < 18.0 || time_s % 45.0 < 3.0 { SUN_MW } else { told.p }, ..told })
    });
    bench.tell(0.4, 0.0);
    assert!((0..3000).all(|_| !bench.run(1).has_problem()));
}

#[test]
fn restarts_do_not_lengthen_the_life_of_a_silent_inverter_s_cap() {
    for (run_s, least_s) in [(900, 900), (100, 500), (40, 500)] {
        let mut bench = Bench::new(DeviceKind::Solar, obeys);
        bench.registers.cap_mw = Some(0.4);
        bench.run(9).is_silent = true;
        let forgotten_s = (1..2000).find(|second| {
            if second % run_s == 0 {
                bench.supervisor = Supervisor::new(&[bench.device], &[], DeviceTiming::default(), bench.now);
                bench.supervisor.recall(0, bench.record.clone(), bench.now);
            }
            bench.supervisor.probe();
            bench.run(1).facts.cap_mw.is_none()
        });
        assert!(
            forgotten_s.is_some_and(|time_s| (least_s..=905).contains(&time_s)),
            "{run_s}: {forgotten_s:?}"
        );
    }
}

/// As at sunset, while sessions fail.
#[test]
fn a_miss_that_goes_on_under_one_setpoint_does_not_lengthen_the_rest() {
    let mut bench = Bench::new(DeviceKind::Solar, is_dead);
    assert!(bench.tell(SUN_MW, 0.0).run(5000).has_problem());
    assert!(bench.tell(0.0, 0.0).run(600).range()[1] > 0.1);
}

#[test]
fn an_inverter_that_gives_none_of_its_sun_is_dead_but_one_that_gives_little_is_under_a_cloud() {
    let mut cloudy = Bench::new(DeviceKind::Solar, |told, _| Some(Power { p: 0.03 * told.p, ..told }));
    assert!(!cloudy.tell(SUN_MW, -0.2).run(600).has_problem() && cloudy.range() == WHOLE);
    let mut dead = Bench::new(DeviceKind::Solar, is_dead);
    assert!(!dead.shows(Service::Asleep).tell(0.05, 0.0).has_problem(), "it may be dawn");
    assert!(dead.tell(SUN_MW, 0.0).has_problem() && dead.facts.limits.p_max == 0.0);
}

#[test]
fn an_inverter_in_the_dark_is_left_out_until_it_gives_some_sun_and_is_capped_once_it_has_failed_a_trial() {
    let in_the_dark = || {
        let mut bench = Bench::new(DeviceKind::Solar, is_dead);
        assert_eq!(bench.tell(SUN_MW, 0.0).facts.condition, DeviceCondition::OutOfReach);
        bench.supervisor.command(Ticket(1), &Order::Release, &[]);
        bench
    };
    let mut obedient = in_the_dark();
    obedient.run(9).response = |_, _| Some(Power { p: 0.03, q: 0.0 });
    assert_eq!(obedient.run(9).range(), WHOLE);

    let mut dead = in_the_dark();
    let trial_mw = dead.run(610).range()[1];
    assert_eq!(dead.tell(trial_mw, 0.0).range()[1], 0.0);
}

#[test]
fn an_inverter_without_vars_at_night_is_not_capped_at_dawn() {
    let mut bench = Bench::new(DeviceKind::Solar, is_dead);
    assert!(bench.tell(0.0, 0.3).has_problem());
    assert_eq!(bench.range(), [-1.0, 1.0, 0.0, 0.0]);
}

#[test]
fn a_device_that_is_out_of_service_is_told_nothing_even_if_a_restart_makes_that_unclear() {
    let mut bench = Bench::new(DeviceKind::Battery, obeys);
    assert!(!bench.tell(0.5, 0.0).shows(Service::Out).has_problem(), "what it measures counts for more");
    bench.response = is_dead;
    assert!(bench.run(9).has_problem() && !bench.tell(0.0, 0.0).has_problem());
    bench.says.service = Service::Unclear;
    assert_eq!(bench.restart().fails_a_session().range(), [0.0; 4]);
    assert_eq!(bench.shows(Service::Running).range(), WHOLE);
}

#[test]
fn a_battery_that_wakes_only_for_real_power_is_asked_to_once_a_session_has_failed_without_it() {
    let mut bench =
        Bench::new(DeviceKind::Battery, |told, _| Some(if told.p == 0.0 { NOTHING } else { told }));
    assert_eq!(bench.tell(0.0, -0.3).range(), [0.0; 4]);
    assert_eq!(bench.fails_a_session().range(), [-1.0, 1.0, 0.0, 1.0]);
    assert!(!bench.tell(-0.4, 0.0).has_problem());
}

#[test]
fn a_sleeping_inverter_is_asked_for_vars_once_a_session_has_failed_without_them_if_it_measures() {
    const NO_VARS: [f64; 4] = [-1.0, 1.0, 0.0, 0.0];
    let mut willing = Bench::new(DeviceKind::Solar, obeys);
    assert_eq!(willing.shows(Service::Asleep).range(), NO_VARS);
    assert_eq!(willing.fails_a_session().range(), WHOLE);
    assert!(!willing.tell(0.0, 0.3).has_problem() && willing.tell(0.0, 0.0).range() == WHOLE);

    let mut unwilling = Bench::new(DeviceKind::Solar, is_dead);
    assert!(unwilling.shows(Service::Asleep).fails_a_session().tell(0.0, 0.3).has_problem());
    assert_eq!(unwilling.range(), NO_VARS);

    let mut blind = Bench::new(DeviceKind::Solar, |_, _| None);
    assert_eq!(blind.shows(Service::Asleep).fails_a_session().range(), NO_VARS);
}

#[test]
fn a_limit_that_it_does_not_publish_is_learnt_and_ends_when_it_delivers_more() {
    let mut bench = Bench::new(DeviceKind::Battery, |told, _| Some(Power { p: told.p.min(0.4), ..told }));
    assert_eq!(bench.tell(0.9, 0.2).range(), [-1.0, 0.4, -1.0, 1.0]);
    bench.response = obeys;
    assert!(
        bench.run(9).range() == WHOLE && !bench.has_problem() && bench.status().delivery_problem.is_none()
    );
}

#[test]
fn one_that_goes_beyond_its_setpoint_is_left_out_with_what_it_was_seen_to_do() {
    const STUCK: Power = Power { p: 0.9, q: 0.0 };
    let mut battery = Bench::new(DeviceKind::Battery, |_, _| Some(STUCK));
    assert!(battery.tell(-0.3, 0.0).has_problem());
    assert_eq!(
        (battery.facts.condition, battery.facts.seen),
        (DeviceCondition::OutOfReach, Some([STUCK; 2]))
    );

    let mut inverter = Bench::new(DeviceKind::Solar, |told, _| Some(Power { p: SUN_MW, ..told }));
    assert!(inverter.tell(0.3, 0.0).has_problem());
    assert_eq!((inverter.facts.condition, inverter.facts.cap_mw), (DeviceCondition::OutOfReach, None));
    inverter.supervisor.command(Ticket(0), &Order::Release, &[]);
    assert!(!inverter.run(9).has_problem() && inverter.run(600).range() == WHOLE);
}

#[test]
fn a_slow_ramp_and_a_late_start_are_no_miss_unless_they_take_over_a_minute() {
    let first_alarm_s = |response| {
        let mut bench = Bench::new(DeviceKind::Battery, response);
        bench.tell(1.0, 0.0);
        (23..200).find(|_| bench.has_problem() || bench.run(1).has_problem())
    };
    assert_eq!(
        first_alarm_s(|told, time_s| Some(Power { p: told.p * (time_s / 55.0).min(1.0), ..told })),
        None
    );
    assert_eq!(first_alarm_s(|told, time_s| Some(if time_s < 18.0 { NOTHING } else { told })), None);
    let crawling =
        first_alarm_s(|told, time_s| Some(Power { p: told.p * (time_s / 150.0).min(1.0), ..told }));
    assert!(crawling.is_some_and(|time_s| (59..=63).contains(&time_s)), "{crawling:?}");
}

#[test]
fn a_device_that_does_not_measure_is_unverified_and_only_then_is_a_mode_of_its_own_a_problem() {
    let outcome = |response, lacks_q_meter| {
        let mut bench = Bench::new(DeviceKind::Battery, response);
        bench.says =
            Reading { lacks_q_meter, conflict: Some("its volt-var mode is on".into()), ..Reading::default() };
        let status = bench.tell(0.5, 0.2).status();
        (status.delivery.unwrap(), status.problem.is_some())
    };
    assert_eq!(outcome(obeys, false), (Delivery::Verified, false));
    assert_eq!(outcome(|_, _| None, false), (Delivery::Unverified, true));
    assert_eq!(outcome(|told, _| Some(Power { q: 0.0, ..told }), true), (Delivery::Unverified, true));
    assert_eq!(outcome(is_dead, true), (Delivery::Missed, true));
}

/// Every history of three steps, with silence, a new supervisor or both after any of them. A restart, a reload and a takeover
/// all give that the record and nothing else.
#[test]
fn neither_silence_nor_a_restart_narrows_what_a_device_may_do() {
    let steps: [fn(&mut Bench); 6] = [
        |bench| bench.response = |_, _| Some(Power { p: 0.7, q: 0.2 }),
        |bench| bench.response = |_, _| Some(Power { p: -0.4, q: -0.3 }),
        |bench| bench.response = obeys,
        |bench| bench.registers.cap_mw = Some(0.2),
        |bench| _ = bench.tell(0.1, 0.0),
        |bench| bench.supervisor.command(Ticket(0), &Order::Release, &[]),
    ];
    for (kind, history) in (0..6 * 6 * 6).flat_map(|n| [(DeviceKind::Solar, n), (DeviceKind::Battery, n)]) {
        for (is_silent, restarts) in [(true, false), (true, true), (false, true)] {
            let mut bench = Bench::new(kind, obeys);
            for step in [history / 36, history / 6 % 6, history % 6] {
                steps[step](&mut bench);
                let before = bench.run(30).facts;
                bench.is_silent = is_silent;
                let after = if restarts { bench.restart() } else { &mut bench }.run(9).facts;
                let holds = |[least, most]: [Power; 2], end: &Power| {
                    (least.p..=most.p).contains(&end.p) && (least.q..=most.q).contains(&end.q)
                };
                let is_as_wide =
                    before.seen.iter().flatten().all(|end| after.seen.is_some_and(|ends| holds(ends, end)))
                        && after.cap_mw.unwrap_or(1.0) >= before.cap_mw.unwrap_or(1.0);
                assert!(is_as_wide, "{kind:?}, history {history}: {before:?} became {after:?}");
                bench.is_silent = false;
            }
        }
    }
}

#[test]
fn what_a_device_is_long_measured_not_to_do_is_forgotten() {
    let mut battery = Bench::new(DeviceKind::Battery, |_, _| Some(Power { p: 0.7, q: 0.0 }));
    battery.run(9).response = is_dead;
    assert_eq!([600, 1300].map(|seconds| battery.run(seconds).facts.seen.unwrap()[1].p), [0.7, 0.0]);
}

#[test]
fn a_setpoint_that_has_lost_its_timer_does_not_lapse_for_a_restart() {
    use feederwide_supervisor::{Change, Claim, DeviceState, Request};
    let mut bench = Bench::new(DeviceKind::Battery, obeys);
    let clear = Request::Write { change: Change::Claim(Claim(0)), holder: Claim(30), until: Instant::NEVER };
    let now = bench.tell(0.5, 0.0).now;
    bench.registers.serve(now, clear).unwrap().unwrap();
    bench.supervisor.probe();
    // Without the lease it is read, and gets no new timer.
    for _ in 0..4 {
        let mut outputs = Vec::new();
        bench.supervisor.poll(now, Terms::RENEW_ONLY, &mut outputs);
        outputs.into_iter().for_each(|output| bench.take(output));
    }
    bench.is_silent = true;
    assert_eq!(bench.restart().run(120).status().state, DeviceState::Unconfirmed);
}

/// It gives 40 kW too much, for ten minutes.
#[test]
#[should_panic(expected = "it is believed")]
fn known_issue_a_steady_miss_of_under_a_twentieth_of_the_rating_is_believed() {
    let mut bench = Bench::new(DeviceKind::Battery, |told, _| Some(Power { p: told.p + 0.04, ..told }));
    assert_ne!(bench.tell(0.2, 0.0).run(600).status().delivery, Some(Delivery::Verified), "it is believed");
}

/// It gives twice its setpoint for 5 s in every minute.
#[test]
#[should_panic(expected = "it is believed")]
fn known_issue_a_large_miss_that_is_brief_but_keeps_coming_is_believed() {
    let mut bench = Bench::new(DeviceKind::Battery, |told, time_s| {
        Some(Power { p: if time_s % 61.0 > 56.0 { 2.0 * told.p } else { told.p }, ..told })
    });
    bench.tell(0.4, 0.0);
    assert!((0..1200).any(|_| bench.run(1).has_problem()), "it is believed");
}
