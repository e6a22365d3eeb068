//! Where the time of the script's sessions went.

use crate::script::{BUS, REASON, Script};
use crate::with_fault;
use feederwide_controller::EventKind;
use feederwide_model::{HostId, Session};
use feederwide_record::timing::{LateApply, LateVote, TimingRow, Usage, tables, timing_in, write_usage};
use feederwide_record::{Allowances, Entry, Files, Hit, Recorder, What, write_machines};
use std::path::Path;

/// Each bus is at home on the machine that has its depth, halved.
fn timing(allowances: &Allowances, edit: impl Fn(&mut Entry), add: impl Fn(&Path)) -> Vec<TimingRow> {
    let (script, folder) = (Script::new(), tempfile::tempdir().unwrap());
    let network = script.case.network();
    let mut recorder = Recorder::new(network, Files::create(folder.path(), network).unwrap());
    for mut entry in script.entries() {
        edit(&mut entry);
        recorder.push(entry).unwrap();
    }
    recorder.push(Entry { time_s: 311.0, bus: BUS, what: What::Outvoted(Session(2), 6) }).unwrap();
    recorder.finish().unwrap();
    let machines = Vec::from_iter((0..network.sites().len()).map(|bus| network.depth(bus) / 2));
    write_machines(folder.path(), network, &machines).unwrap();
    add(folder.path());
    timing_in(&script.case, folder.path(), allowances).unwrap()
}

fn delay(kind: EventKind, by_s: f64) -> impl Fn(&mut Entry) {
    move |entry| {
        if entry.bus == BUS && matches!(&entry.what, What::Report(event) if event.kind == kind) {
            entry.time_s += by_s;
        }
    }
}

#[test]
fn each_phase_has_the_times_of_the_script() {
    let rows = timing(&Allowances::default(), delay(EventKind::Apply, 7.0), |_| {});
    let row = &rows[1];
    let halves =
        [row.forecast_half_s, row.first_vote_half_s, row.vote_half_s, row.release_half_s, row.apply_half_s];
    assert_eq!(halves, [0.0, 1.0, 2.0, 11.0, 12.0].map(Some));
    assert_eq!(
        (row.hosts, row.apply_last_s, row.told_999_s, row.last_bus),
        (4, Some(19.0), Some(12.0), Some(BUS))
    );
    assert_eq!((row.mean_votes, row.most_votes, row.computing_percent), (Some(3.1), Some(9), None));
    assert_eq!((rows[2].decided_s, rows[2].served, rows[2].failure.as_deref()), (None, 0, Some(REASON)));
    let text = String::from_iter(tables(&rows).iter().map(ToString::to_string));
    assert!(
        text.contains("| 2 of 3 | 66.66 |") && text.contains("| have applied | 12.0 | 19.0 | 19.0 | 19.0 |"),
        "{text}"
    );
}

#[test]
fn a_bus_that_applies_long_after_the_deadline_is_no_tail() {
    let row = timing(&Allowances::default(), delay(EventKind::Apply, 100.0), |_| {}).remove(1);
    assert_eq!((row.apply_last_s, row.absent_hosts), (Some(12.0), Some(0)));
}

#[test]
fn only_links_with_a_delay_count_for_the_limit() {
    let diameter = Script::new().case.network().trees()[0].diameter;
    let row = |machine_delay_s| {
        timing(&Allowances { machine_delay_s, ..Allowances::default() }, |_| {}, |_| {}).remove(0)
    };
    let (slow, real) = (row(None), row(Some(0.1)));
    assert_eq!((slow.slow_hops, slow.limit_s), (diameter, 0.05 * diameter as f64));
    assert!(
        (3..=diameter / 2 + 1).contains(&real.slow_hops) && real.limit_s == 0.1 * real.slow_hops as f64,
        "{real:?}"
    );
}

#[test]
fn the_last_bus_is_put_down_to_what_held_it_up() {
    let cause = |allowances, kind| {
        let edit = |entry: &mut Entry| {
            delay(EventKind::Apply, 30.0)(entry);
            delay(EventKind::Release, if kind == EventKind::Release { 30.0 } else { 0.0 })(entry);
        };
        timing(&allowances, edit, |_| {})[1].last_bus_cause
    };
    assert_eq!(cause(Allowances::default(), EventKind::Apply), Some(LateApply::Changeover));
    assert_eq!(cause(Allowances::default(), EventKind::Release), Some(LateApply::Commit));
    assert_eq!(cause(with_fault(Hit::Host, BUS, 305.0), EventKind::Apply), Some(LateApply::Fault));
    assert_eq!(cause(with_fault(Hit::Host, BUS, 100.0), EventKind::Apply), Some(LateApply::Changeover));
    let row = timing(&Allowances::default(), |_| {}, |_| {}).remove(1);
    assert_eq!((row.late_voter_lost_s, row.late_voter_cause), (Some(2.0), Some(LateVote::Revote)));
}

#[test]
fn a_late_vote_is_put_down_to_a_crash_elsewhere_only_if_that_fell_within_its_wait() {
    let cause = |crashed_s: f64| {
        // Session 3 has only this report at the source, which is far from the end of any chain of votes.
        let edit = |entry: &mut Entry| {
            if (entry.bus.0, entry.time_s) == (0, 650.0) {
                (entry.time_s, entry.what) = (crashed_s, What::Crash);
            }
        };
        timing(&Allowances::default(), edit, |_| {})[1].late_voter_cause
    };
    assert_eq!([301.0, 303.0].map(cause), [Some(LateVote::Takeover), Some(LateVote::Revote)]);
}

#[test]
fn usage_counts_until_most_hosts_have_applied_and_across_a_restart() {
    let add = |folder: &Path| {
        let used = |user_s, disk_s| Usage { user_s, disk_s, ..Usage::default() };
        let samples = [
            (300.0, used(50.0, 9.0)),
            (304.0, used(51.0, 9.0)),
            (305.0, used(0.0, 0.0)),
            (319.0, used(4.0, 1.2)),
        ];
        write_usage(folder, samples.into_iter().map(|(time_s, usage)| (time_s, HostId(1), usage))).unwrap();
    };
    let rows = timing(&Allowances::default(), |_| {}, add);
    assert_eq!((rows[0].computing_percent, rows[1].computing_percent), (None, Some(25.0)));
    assert!((rows[1].disk_percent.unwrap() - 5.0).abs() < 1e-9);
}
