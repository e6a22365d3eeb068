//! A supervisor and the driver together, at a device whose two timers run apart if a request stops between two writes.

use crate::supervised::{Bench, TICK};
use crate::*;
use feederwide_controller::{Order, Ticket};
use feederwide_model::DeviceTiming;
use feederwide_supervisor::Terms;

const WRITE_TIME: Duration = Duration::from_millis(100);

/// A write that is under way, and then the release.
const LONGEST_HALF: Duration = Duration::from_millis(350);

/// Those of real and of reactive power.
#[derive(Default)]
pub struct Timers {
    expiries: [Option<Instant>; 2],
    /// For how long only one of the two has been on.
    half: Duration,
}

fn switches_and_lengths() -> [(usize, usize); 2] {
    [
        (at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::W_SET_RVRT_TMS)),
        (at(CONTROLS, Model704::VAR_SET_ENA), at(CONTROLS, Model704::VAR_SET_RVRT_TMS)),
    ]
}

impl Timers {
    pub fn note_write(&mut self, words: &[u16], span: Range<usize>, now: Instant) {
        for (expiry, (switch, length)) in self.expiries.iter_mut().zip(switches_and_lengths()) {
            if span.contains(&switch) {
                *expiry = Some(now + Duration::from_secs(words[length].into()));
            }
        }
    }

    pub fn run(&mut self, words: &mut [u16], elapsed: Duration, now: Instant) {
        let [(real, _), (reactive, _)] = switches_and_lengths();
        if words[real] != words[reactive] {
            self.half += elapsed;
        }
        for (expiry, switch) in self.expiries.iter_mut().zip([real, reactive]) {
            if expiry.take_if(|expiry| *expiry <= now).is_some() {
                words[switch] = 0;
            }
        }
    }
}

impl Bench {
    /// The device has just been given a setpoint.
    fn following(takes_spans: bool) -> Self {
        let (rig, read_only) = (Rig::new(), at(CONTROLS, Model704::W_SET_RVRT_REM));
        rig.served().rule = Box::new(move |span| takes_spans || !span.contains(&read_only));
        rig.served().timers = Some(Timers::default());
        let mut bench = Self::starting_at(&rig, DEVICE);
        let (session, setpoints) = (Session(1), vec![Some(setpoint())]);
        bench.supervisor.command(Ticket(0), &Order::Apply { session, setpoints, positions: Vec::new() }, &[]);
        bench.run(1.0);
        assert_eq!(rig.word(Model704::W_SET_ENA), 1);
        rig.served().write_time = WRITE_TIME;
        bench
    }

    fn assert_no_half_lasts(mut self) {
        self.run(60.0);
        let half = self.rig.served().timers.as_ref().unwrap().half;
        assert!(half <= LONGEST_HALF, "it has held half a setpoint for {half:?}");
    }
}

#[test]
fn a_renewal_in_which_the_other_timer_runs_out_is_taken_back_without_a_lease() {
    for down_ticks in 540..600 {
        let rig = Bench::following(true).rig;
        (0..down_ticks).for_each(|_| rig.wait(TICK));
        Bench { lease: (Instant::default(), Terms::RENEW_ONLY), ..Bench::starting_at(&rig, DEVICE) }
            .assert_no_half_lasts();
    }
}

#[test]
fn a_change_that_the_end_of_the_lease_cuts_in_two_leaves_no_half() {
    let (session, setpoints) = (Session(2), vec![Some(Power { p: 0.003, q: 0.001 }.into())]);
    let apply = Order::Apply { session, setpoints, positions: Vec::new() };
    for (is_holdover, ticks) in (1..16).flat_map(|ticks| [(false, ticks), (true, ticks)]) {
        for orders in [&[&Order::Release][..], &[&Order::Release, &apply]] {
            let mut bench = Bench::following(false);
            for order in orders {
                bench.run(11.0);
                bench.rig.served().timers.as_mut().unwrap().half = Duration::ZERO;
                bench.supervisor.command(Ticket(0), order, &[]);
            }
            let now = bench.rig.now().instant;
            bench.lease = (now + ticks * TICK, Terms { is_holdover, confirmed_at: now, ..Terms::RENEW_ONLY });
            bench.assert_no_half_lasts();
        }
    }
}

#[test]
fn a_successor_that_has_no_order_releases_the_half_that_it_finds() {
    let rig = Bench::following(true).rig;
    rig.put(CONTROLS, Model704::W_SET_ENA, 0);
    rig.served().write_time = Duration::ZERO;
    Bench::starting_at(&rig, DEVICE).assert_no_half_lasts();
}

#[test]
#[should_panic(expected = "real power is left alone")]
fn known_issue_real_power_outlasts_reactive_power_by_as_long_as_its_renewal_was_late() {
    let mut bench = Bench::following(true);
    let [(real, _), _] = switches_and_lengths();
    bench.rig.served().rule = Box::new(move |span| !span.contains(&real));
    bench.unit.read().unwrap();
    assert!(bench.unit.write(Change::Renew).is_err());

    // The second write comes out of a gateway's queue, and nothing reaches the device afterwards.
    bench.rig.wait(DeviceTiming::default().write_delay / 2);
    bench.rig.served().rule = Box::new(|_| true);
    bench.rig.served().respond(Call::WriteOne { address: real.try_into().unwrap(), word: 1 }).unwrap();
    while bench.rig.word(Model704::VAR_SET_ENA) == 1 {
        bench.rig.wait(TICK);
    }
    bench.rig.wait(LONGEST_HALF);
    assert_eq!(bench.rig.word(Model704::W_SET_ENA), 0, "real power is left alone");
}

#[test]
fn a_half_that_no_timer_ends_is_released_without_an_order() {
    let rig = Rig::new();
    rig.put(CONTROLS, Model704::W_SET_RVRT_TMS, 0);
    rig.put(CONTROLS, Model704::VAR_SET_ENA, 1);
    Bench::starting_at(&rig, Device { control: ControlMode::Untimed, ..DEVICE }).run(5.0);
    assert_eq!(rig.word(Model704::VAR_SET_ENA), 0);
}

/// The host dies between the two writes of a renewal, so that they end as far apart as renewals are.
#[test]
fn a_battery_whose_reactive_power_goes_further_alone_has_that_for_under_a_second() {
    for (p, longest_s) in [(-0.005, 0.0..1.0), (0.005, 7.0..8.0)] {
        let (rig, [(real, _), _]) = (Rig::new(), switches_and_lengths());
        rig.served().timers = Some(Timers::default());
        let mut bench = Bench::starting_at(&rig, BATTERY);
        bench.apply(Power { p, q: 0.003 });
        bench.run(20.0);
        rig.served().rule = Box::new(move |span| !span.contains(&real));
        while bench.status().failures == 0 {
            bench.run(0.05);
        }
        (0..1000).for_each(|_| rig.wait(TICK));
        let half = rig.served().timers.as_ref().unwrap().half;
        assert!(longest_s.contains(&half.as_secs_f64()), "{p}: {half:?}");
    }
}

#[test]
fn a_setpoint_that_the_end_of_the_lease_cuts_short_is_finished_once_both_powers_are_in_force() {
    let (session, setpoints) = (Session(1), vec![Some(setpoint())]);
    let (apply, mut finished) = (Order::Apply { session, setpoints, positions: Vec::new() }, 0);
    let last_written = |rig: &Rig| {
        [rig.word(Model704::W_RMP), rig.word(Model704::W_MAX_LIM_PCT), rig.word(Model704::W_SET_ENA)]
    };
    let cut_after = |ticks: u32| {
        let mut bench = Bench::starting_at(&Rig::new(), Device { fallback_mw: Some(0.002), ..CURVED });
        bench.rig.served().timers = Some(Timers::default());
        bench.supervisor.command(Ticket(0), &Order::Release, &[]);
        bench.run(11.0);
        bench.rig.served().write_time = WRITE_TIME;
        bench.supervisor.command(Ticket(0), &apply, &[]);
        let now = bench.rig.now().instant;
        bench.lease = (now + ticks * TICK, Terms { confirmed_at: now, ..Terms::RENEW_ONLY });
        bench.run((ticks * TICK).as_secs_f64());
        bench
    };
    let whole = last_written(&cut_after(100).rig);
    for ticks in 1..40 {
        let mut bench = cut_after(ticks);
        let left = last_written(&bench.rig);
        bench.run(60.0);
        if left[2] == 1 {
            assert_eq!(last_written(&bench.rig), whole, "cut after {ticks} ticks");
            finished += usize::from(left != whole);
        } else {
            assert_eq!(bench.rig.word(Model704::W_SET_ENA), 0, "it is put in force without the lease");
        }
    }
    assert!(finished >= 4, "only {finished} were cut between their last writes");
}
