//! Particular faults at particular moments, and what each is meant to cost.

use crate::{at_bus, checked, endings, events, passed, record_of, script, sunny, verdicts, with_script};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_model::Session;
use feederwide_record::{Kind, Record};
use feederwide_sim::Verdict::{Applied, Failed, Late, Withheld};
use feederwide_sim::{Options, Outcome, Summary, Trial, trial};

/// Three sessions on 40 buses, with one fault in the second.
fn suffering(keys: &str, kind: &str) -> Vec<Outcome> {
    checked(&sunny(40, 8, 3), &with_script(&in_second_session(keys, kind)))
}

fn in_second_session(keys: &str, kind: &str) -> String {
    script(&format!("session = 2; {keys}"), kind)
}

/// Whether some bus did not apply the second session, and every such bus had voted in it before it crashed.
fn only_lost_votes_are_unapplied(case: &Case, record: &Record) -> bool {
    let first = |bus, kind| {
        let rows = events(record, kind).filter(|row| row.bus == bus);
        rows.filter(|row| kind == Kind::Crash || row.session == Some(Session(2))).map(|row| row.time_s).next()
    };
    let buses = case.sites().iter().map(|site| site.bus);
    let unapplied = Vec::from_iter(buses.filter(|&bus| first(bus, Kind::Apply).is_none()));
    let has_lost_its_vote = |&bus: &_| {
        first(bus, Kind::Converged).zip(first(bus, Kind::Crash)).is_some_and(|(vote, crash)| vote <= crash)
    };
    !unapplied.is_empty() && unapplied.iter().all(has_lost_its_vote)
}

/// A disk that is damaged after a vote can lose that vote, which leaves its bus under local control if it is committed.
/// Whether it is depends on the seed. Every other short crash must leave the session applied everywhere.
#[test]
fn short_crashes_cost_only_time_unless_a_committed_vote_is_lost() {
    let case = sunny(40, 8, 3);
    for disk in ["intact", "power_loss", "torn", "corrupt", "old", "empty"] {
        for (spread_s, seed) in [(0.0, 1), (0.0, 2), (0.0, 3), (0.3, 1), (0.3, 2), (0.3, 3)] {
            let keys = format!("who = {{ share = 0.2 }}; spread_s = {spread_s}; for_s = 2");
            let fault = in_second_session(&keys, &format!("'kill', disk = '{disk}'"));
            let Trial { summary: Summary { sessions, .. }, record, .. } =
                passed(&case, &Options { seed, ..with_script(&fault) });
            let Outcome { outcome, applied_s, late_applies, in_doubt, .. } = sessions[1];
            assert_eq!((sessions[0].outcome, sessions[2].outcome), (Applied, Applied), "{fault}");
            assert_eq!((late_applies, in_doubt), (0, 0), "{fault}");
            let may_lose_a_vote = spread_s > 0.0 && !["intact", "power_loss"].contains(&disk);
            let is_applied = outcome == Applied && applied_s > Some(2.0);
            let is_excused =
                || may_lose_a_vote && outcome == Late && only_lost_votes_are_unapplied(&case, &record);
            assert!(is_applied || is_excused(), "seed {seed}, {fault}: {outcome:?}");
        }
    }
}

#[test]
fn a_bus_that_stays_down_is_named() {
    let sessions = suffering("who = { buses = [17] }; for_s = 200", "'kill'");
    assert_eq!(verdicts(&sessions), [Applied, Failed, Applied]);
    assert!(sessions[1].reason.as_ref().unwrap().contains("bus 17"), "{:?}", sessions[1].reason);
}

#[test]
fn a_forecast_that_never_comes_or_comes_out_of_order_fails_only_its_session() {
    for delivery in ["never", "late"] {
        let sessions =
            suffering("who = { buses = [9] }; for_s = 302", &format!("'forecast', delivery = '{delivery}'"));
        assert_eq!(verdicts(&sessions), [Applied, Failed, Applied], "{delivery}");
    }
}

#[test]
fn a_full_disk_casts_no_vote() {
    let sessions = suffering("who = { buses = [9] }; for_s = 100", "'disk_full'");
    assert_eq!(verdicts(&sessions), [Applied, Failed, Applied]);
}

#[test]
fn a_centre_cut_off_as_it_decides_leaves_the_others_in_doubt_and_late() {
    let sessions = suffering("who = 'centre'; on = 'decide'; for_s = 100", "'cut', direction = 'out'");
    assert_eq!(verdicts(&sessions), [Applied, Late, Applied]);
    assert!(sessions[1].late_applies > 0 && sessions[1].changeover_s > 99.0);
}

#[test]
fn a_centre_that_loses_its_disk_as_it_decides_does_not_decide_twice() {
    for on in ["converged", "decide", "release", "apply"] {
        let sessions =
            suffering(&format!("who = 'centre'; on = '{on}'; for_s = 1"), "'kill', disk = 'empty'");
        assert_eq!(sessions[2].outcome, Applied, "{on}");
    }
}

#[test]
fn poor_links_stragglers_and_bad_clocks_cost_only_time() {
    let effects = [
        "'loss', share = 0.3",
        "'duplicate'",
        "'straggle', factor = 100",
        "'disk_slow', sync_s = 0.2",
        "'clock_skew', ppm = -5000",
        "'forecast', delivery = 'twice'",
    ];
    for effect in effects {
        assert_eq!(verdicts(&suffering("who = 'all'; for_s = 100", effect)), [Applied; 3], "{effect}");
    }
}

#[test]
fn a_tree_that_loses_every_disk_neither_commits_twice_nor_disowns_its_commit() {
    for disk in ["empty", "old"] {
        let sessions = suffering("who = 'all'; after_s = 20; for_s = 2", &format!("'kill', disk = '{disk}'"));
        assert_eq!(verdicts(&sessions), [Applied; 3], "{disk}");
    }
}

#[test]
fn a_decision_that_reaches_no_other_machine_by_the_deadline_is_given_up() {
    let sessions = suffering("who = 'centre'; on = 'converged'; for_s = 140", "'cut'");
    assert_eq!((verdicts(&sessions), sessions[1].in_doubt), (vec![Applied, Failed, Applied], 40));
}

/// The centre is paused while it saves its decision, and wakes believing that the session has hardly begun.
#[test]
fn a_centre_whose_clock_stood_still_commits_nothing_after_the_deadline() {
    let fault =
        |after_s, kind| in_second_session(&format!("who = 'centre'; after_s = {after_s}; for_s = 100"), kind);
    let script = fault(0, "'disk_full'")
        + &fault(10, "'pause'")
        + &fault(10, "'clock_step', by_s = -100")
        + &fault(10, "'cut', direction = 'in'");
    assert_eq!(endings(&sunny(40, 8, 3), &with_script(&script)), [Applied, Failed, Applied]);
}

#[test]
fn the_record_keeps_the_vote_of_a_centre_that_has_lost_it() {
    let keys = "who = 'centre'; on = 'converged'; after_s = 0.01; for_s = 5";
    assert_eq!(verdicts(&suffering(keys, "'kill', disk = 'empty'")), [Applied, Late, Applied]);
}

#[test]
fn a_forecast_that_waits_out_a_pause_does_not_restart_the_deadline() {
    assert_eq!(suffering("who = 'all'; for_s = 70", "'pause'")[1].outcome, Failed);
}

#[test]
fn a_long_pause_does_not_spoil_later_sessions() {
    assert_eq!(suffering("who = 'centre'; on = 'release'; for_s = 80", "'pause'")[2].outcome, Applied);
}

/// Deep enough that the centre's estimate of the commit wave decides whether it may commit at all.
#[test]
fn stalls_along_the_commit_wave_do_not_make_the_next_wave_look_hopeless() {
    let case = sunny(900, 300, 3);
    for effect in ["'pause'", "'clock_step', by_s = 3"] {
        let fault = in_second_session("who = { share = 0.8 }; on = 'release'; for_s = 1.7", effect);
        assert_eq!(checked(&case, &with_script(&fault))[2].outcome, Applied, "{effect}");
    }
}

#[test]
fn a_fault_on_a_link_that_does_not_exist_is_refused() {
    let case = sunny(40, 8, 2);
    for effect in ["'cut'", "'delay', by_s = 1"] {
        let script = at_bus(17, "session = 2", &format!("{effect}, neighbour = 17"));
        let error = trial(&case, &with_script(&script)).expect_err(effect);
        assert!(error.to_string().contains("not next to"), "{error}");
    }
}

#[test]
fn a_forecast_that_finds_the_whole_tree_down_is_on_record_unless_the_next_replaces_it() {
    let down_for = |for_s: u32| {
        let kill = script(&format!("session = 1; who = 'all'; after_s = 200; for_s = {for_s}"), "'kill'");
        let second = checked(&sunny(40, 8, 4), &with_script(&kill)).remove(1);
        (second.outcome, second.in_doubt)
    };
    assert_eq!([147, 447].map(down_for), [(Failed, 40), (Withheld, 0)]);
}

/// Bus 2 of the chain cannot catch up without bus 3, but bus 1 can tell it that it has not voted.
#[test]
fn a_bus_that_restarts_next_to_a_dead_one_still_records_a_forecast_and_its_failure() {
    let case = generate(&Recipe { buses: 5, shape: Shape::Chain, sessions: 3, ..Recipe::default() }).unwrap();
    let kill = |index: usize, for_s: u32| {
        at_bus(case.sites()[index].bus, &format!("session = 1; after_s = 200; for_s = {for_s}"), "'kill'")
    };
    let record = record_of(&case, &with_script(&(kill(2, 5) + &kill(3, 300))));
    let rows =
        record.events.iter().filter(|row| row.bus == case.sites()[2].bus && row.session == Some(Session(2)));
    let recorded: Vec<_> = rows.map(|row| (row.kind, row.time_s.round())).collect();
    assert_eq!(recorded, [(Kind::Forecast, 300.0), (Kind::Failed, 360.0)]);
}

/// Of two clocks the later is believed, so one that is ahead may cost sessions and cause doubt. It may do nothing worse.
/// The random sweep leaves this case out.
#[test]
fn a_wall_clock_that_is_ahead_in_a_tree_of_two_causes_nothing_worse_than_doubt() {
    let case = generate(&Recipe { buses: 2, shape: Shape::Chain, sessions: 4, ..Recipe::default() }).unwrap();
    for who in ["buses = [0]", "buses = [1]", "share = 1.0"] {
        for on in ["converged", "release", "apply"] {
            let wipe = in_second_session(
                &format!("who = {{ {who} }}; on = '{on}'; for_s = 2"),
                "'kill', disk = 'empty'",
            );
            for ahead_s in [8, 40, 3600] {
                let clock = format!("'wall_clock', ahead_s = {ahead_s}");
                let script = at_bus(1, "session = 1; after_s = 100; for_s = 700", &clock) + &wipe;
                for finding in trial(&case, &with_script(&script)).unwrap().findings {
                    let finding = finding.to_string();
                    assert!(finding.contains("was in doubt without having voted"), "{script}: {finding}");
                }
            }
        }
    }
}

/// One of two hosts is paused with its monotonic clock, wakes just after a forecast, and speaks before it has heard anything.
#[test]
fn a_host_that_wakes_makes_its_neighbour_fail_no_session() {
    let paused = "session = 1; after_s = 238.02; for_s = 62";
    let script = at_bus(1, paused, "'pause'")
        + &at_bus(1, paused, "'clock_step', by_s = -62")
        + &at_bus(1, "session = 1; after_s = 238; for_s = 62.5", "'cut', direction = 'in'");
    for seed in 0..10 {
        let outcomes = endings(&sunny(2, 1, 3), &Options { seed, ..with_script(&script) });
        assert_eq!(outcomes, [Applied; 3], "seed {seed}");
    }
}

/// Bus 1 wakes likewise in the middle of a chain. It learns the session's age from one side, and cannot hear the other yet.
#[test]
fn a_host_that_wakes_passes_on_no_age_with_its_pause_added() {
    let recipe = Recipe { buses: 5, depth: 4, shape: Shape::Chain, sessions: 3, ..Recipe::default() };
    let paused = "session = 1; after_s = 238.02; for_s = 62";
    let script = at_bus(1, paused, "'pause'")
        + &at_bus(1, paused, "'clock_step', by_s = -62")
        + &at_bus(1, "session = 1; after_s = 238; for_s = 65", "'cut', neighbour = 2, direction = 'in'");
    for seed in 0..10 {
        let outcomes = endings(&generate(&recipe).unwrap(), &Options { seed, ..with_script(&script) });
        assert_eq!(outcomes, [Applied; 3], "seed {seed}");
    }
}

/// Its wall clock is still behind by the pause, so that its own reading looks right, and those that it passes on ahead.
#[test]
fn a_host_that_wakes_passes_on_no_clocks_with_its_pause_added() {
    let recipe = Recipe { buses: 4, depth: 3, shape: Shape::Chain, sessions: 3, ..Recipe::default() };
    let paused = "session = 1; after_s = 238.02; for_s = 62";
    let script = at_bus(1, paused, "'pause'")
        + &at_bus(1, paused, "'clock_step', by_s = -62")
        + &at_bus(1, "session = 1; after_s = 239; for_s = 130", "'wall_clock', ahead_s = -62")
        + &at_bus(1, "session = 1; after_s = 238; for_s = 67", "'cut', neighbour = 0, direction = 'in'");
    for seed in 0..10 {
        let outcomes = endings(&generate(&recipe).unwrap(), &Options { seed, ..with_script(&script) });
        assert_eq!(outcomes, [Applied; 3], "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the votes did not reach the centre in time")]
fn known_issue_a_clock_that_goes_ahead_beyond_a_very_slow_link_fails_a_session() {
    let recipe = Recipe { buses: 4, depth: 3, shape: Shape::Chain, sessions: 2, ..Recipe::default() };
    let script = at_bus(2, "session = 1; after_s = 280; for_s = 100", "'delay', by_s = 6, neighbour = 1")
        + &at_bus(3, "session = 1; after_s = 295; for_s = 100", "'wall_clock', ahead_s = 30");
    let outcomes = endings(&generate(&recipe).unwrap(), &with_script(&script));
    assert_eq!(outcomes, [Applied; 2]);
}
