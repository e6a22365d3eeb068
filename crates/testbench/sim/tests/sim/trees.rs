//! Several trees in one run. A fault in one excuses nothing in another.

use crate::hosts::chains;
use crate::{at_bus, clean_sweep, on_machines, passed, with_script};
use feederwide_model::{BusId, Session};
use feederwide_record::{EventRow, Kind, Record, verify};
use feederwide_sim::{Faults, Options, Trial};

/// What `verify` finds in a run of the trees 0 to 2 and 3 to 5, once the record is forged.
fn found(options: &Options, forge: impl Fn(&mut Record)) -> String {
    let case = chains(&[3, 3]);
    let Trial { mut record, summary, .. } = passed(&case, options);
    forge(&mut record);
    let breaches = verify(&case, &record, &summary.allowances(options)).unwrap().breaches;
    breaches.iter().map(|breach| format!("{breach}\n")).collect()
}

fn is_of_second_session(row: &EventRow, bus: u64) -> bool {
    row.bus == BusId(bus) && row.session == Some(Session(2))
}

/// Bus 2 is cut off, so the first tree fails session 2. All of that tree seems to restart 10 s before it.
#[test]
fn doubt_without_a_vote_is_excused_only_by_a_fault_of_its_own_tree() {
    let is_found = |faults: String, restarted: &[u64]| {
        let cut = at_bus(2, "session = 1; after_s = 280; for_s = 100", "'cut'");
        let forge = |record: &mut Record| {
            record.events.retain(|row| !is_of_second_session(row, 2));
            for &bus in restarted {
                let rows =
                    [Kind::Crash, Kind::Restart].map(|kind| EventRow::new(290.0, BusId(bus), kind, None));
                record.events.extend(rows);
            }
            record.events.push(EventRow::new(340.0, BusId(2), Kind::InDoubt, Some(Session(2))));
        };
        found(&with_script(&(cut + &faults)), forge).contains("bus 2 was in doubt without having voted")
    };
    let switch = |bus| at_bus(bus, "session = 2; after_s = 10; for_s = 5", "'switch'");
    let date = |bus| at_bus(bus, "session = 2", "'wrong_issue_time', ahead_s = -30");
    let clock = |bus| switch(1) + &at_bus(bus, "session = 2; for_s = 5", "'wall_clock', ahead_s = 400");
    let own = [is_found(switch(1), &[2]), is_found(date(1), &[0, 1, 2]), is_found(clock(0), &[])];
    let other = [is_found(switch(4), &[2]), is_found(date(4), &[0, 1, 2]), is_found(clock(4), &[])];
    assert_eq!((own, other), ([false; 3], [true; 3]));
}

/// Each bus has a machine of its own, and all six are one group.
#[test]
fn a_dead_machine_excuses_no_late_apply_in_another_tree_or_once_it_is_replaced() {
    let is_found = |dead: u64, keys: &str| {
        let forge = |record: &mut Record| {
            let is_apply = |row: &&mut EventRow| row.kind == Kind::Apply && row.session == Some(Session(3));
            record.events.iter_mut().filter(is_apply).for_each(|row| row.time_s += 70.0);
        };
        let found = found(&on_machines(6, &at_bus(dead, keys, "'kill'")), forge);
        found.contains("source 0, session 3: it was committed, but not applied everywhere")
    };
    let (now, long_ago) = ("session = 3; for_s = 100", "session = 1; after_s = 100; for_s = 700");
    assert_eq!([is_found(2, now), is_found(5, now), is_found(2, long_ago)], [false, true, true]);
}

#[test]
fn a_short_sweep_of_three_trees_finds_nothing() {
    clean_sweep(0..30, |seed| {
        let (failover, machines) = (seed % 2 == 1, Some(3 + seed as usize % 7));
        (
            chains(&[2, 3, 4]),
            Options { seed, failover, machines, faults: Faults::Random, ..Options::default() },
        )
    });
}
