//! A battery that goes straight from one setpoint to the next.

use crate::supervised::Bench;
use crate::*;
use feederwide_controller::{Sequel, Ticket};
use feederwide_supervisor::Output;

const TICKET: Ticket = Ticket(7);

/// Its real and its reactive power, each unless it is off.
fn powers(words: &[u16]) -> [Option<u16>; 2] {
    let real = (at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::W_SET));
    let reactive = (at(CONTROLS, Model704::VAR_SET_ENA), at(CONTROLS, Model704::VAR_SET));
    [real, reactive].map(|(switch, value)| (words[switch] == 1).then_some(words[value]))
}

/// It has put off its release from 1 kW and 2 kvar, for 3 and 4.
fn putting_off(rig: &Rig) -> Bench {
    let mut bench = Bench::starting_at(rig, BATTERY);
    bench.run(11.0);
    bench.apply(setpoint());
    rig.served().history.clear();
    bench.supervisor.change_over(TICKET, &[Some(Power { p: 0.003, q: 0.004 }.into())], &[]);
    bench.run(1.0);
    assert!(bench.outputs.iter().any(|output| matches!(output, Output::PutOff(TICKET, 1..))));
    assert_eq!((powers(&rig.served().words), is_confirmed(&bench)), ([Some(1000), Some(2000)], false));
    bench
}

fn is_confirmed(bench: &Bench) -> bool {
    bench.outputs.contains(&Output::Confirmed(TICKET))
}

#[test]
fn it_is_never_without_a_setpoint_and_takes_both_powers_in_one_write_or_burst_if_it_can() {
    for (takes_spans, takes_bursts) in [(true, false), (false, true), (false, false)] {
        let (rig, read_only) = (Rig::new(), at(CONTROLS, Model704::W_SET_RVRT_REM));
        rig.served().rule = Box::new(move |span| takes_spans || !span.contains(&read_only));
        rig.served().takes_bursts = takes_bursts;
        let mut bench = putting_off(&rig);
        bench.supervisor.go_on(TICKET, Sequel::InPlace(Session(2)));
        bench.run(1.0);
        let mut seen =
            Vec::from_iter(rig.served().history.iter().map(|words| powers(words).map(Option::unwrap)));
        seen.retain(|&powers| powers != [1000, 2000]);
        seen.dedup();
        assert_eq!(seen, [[3000, 2000], [3000, 4000]][usize::from(takes_spans || takes_bursts)..]);
        assert!(is_confirmed(&bench));
    }
}

#[test]
fn it_is_released_if_the_controller_says_so_or_says_nothing_or_takes_its_word_back() {
    let cleared = Sequel::InPlace(Session(2));
    for (sequels, wait_s) in [(&[Sequel::GoFirst][..], 0.5), (&[], 4.5), (&[cleared, Sequel::Release], 0.5)] {
        let rig = Rig::new();
        let mut bench = putting_off(&rig);
        sequels.iter().for_each(|&sequel| bench.supervisor.go_on(TICKET, sequel));
        bench.run(wait_s);
        assert_eq!((powers(&rig.served().words), is_confirmed(&bench)), ([None; 2], true), "{sequels:?}");
    }
}

#[test]
fn one_that_is_lost_meanwhile_meets_the_order_only_as_its_timer_runs_out() {
    let rig = Rig::new();
    let mut bench = putting_off(&rig);
    rig.served().objection = Box::new(|_| Some(CallError::Timeout));
    bench.supervisor.go_on(TICKET, Sequel::InPlace(Session(2)));
    bench.run(30.0);
    assert!(!is_confirmed(&bench));
    bench.run(10.0);
    assert!(is_confirmed(&bench));
}

#[test]
fn without_the_lease_it_keeps_its_old_setpoint_unless_none_is_to_follow() {
    for (sequel, held) in [(Sequel::GoFirst, [Some(1000), Some(2000)]), (Sequel::Release, [None; 2])] {
        let rig = Rig::new();
        let mut bench = putting_off(&rig);
        bench.lease.0 = rig.now().instant;
        bench.supervisor.go_on(TICKET, sequel);
        bench.run(60.0);
        assert_eq!((powers(&rig.served().words), is_confirmed(&bench)), (held, false), "{sequel:?}");
    }
}
