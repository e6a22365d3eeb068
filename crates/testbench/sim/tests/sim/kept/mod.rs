//! Failures that need their own network, as `feederwide sweep --keep` left them.

mod changes;
mod mixed;
mod orders;
mod two_copies;

use crate::checked;
use feederwide_channel::{LinkLayout, Profile};
use feederwide_faults::Script;
use feederwide_grid::Case;
use feederwide_model::Policy;
use feederwide_sim::{Faults, Options, Verdict};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

/// Each test has its folder, period, links and seed. Machines have standbys.
macro_rules! recovers {
    ($($(#[$attribute:meta])* $test:ident: $name:literal, $period_s:literal s, $links:ident, $seed:literal $(, $machines:literal machines)? $(=> $policy:ident)?;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $test() {
            let (period, links) = (Duration::from_secs($period_s), Profile::$links);
            let options = Options { period, links, seed: $seed, $(machines: Some($machines), failover: true,)? $(policy: Policy::$policy,)? ..Options::default() };
            assert_recovers_in_both_layouts($name, options);
        }
    )*};
}

fn read(name: &str, options: Options) -> (Case, Options) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sim/kept").join(name);
    let faults = Faults::Scripted(Script::read(&folder.join("faults.toml")).unwrap());
    (Case::read(&folder).unwrap(), Options { faults, ..options })
}

fn assert_passes(name: &str, options: Options) {
    let (case, options) = read(name, options);
    checked(&case, &options);
}

fn under_a_cap(period_s: u64, links: Profile, seed: u64, machines: usize) -> Options {
    Options { orders: true, ..with_witnesses(period_s, links, machines, seed) }
}

fn assert_recovers(name: &str, options: Options) {
    let (case, options) = read(name, options);
    assert_eq!(checked(&case, &options).last().unwrap().outcome, Verdict::Applied);
}

/// Most were kept with every link slow, and need that to show. A daemon has direct links between its own buses.
fn assert_recovers_in_both_layouts(name: &str, options: Options) {
    assert_recovers(name, options.clone());
    if options.failover || options.witnesses {
        assert_recovers(name, Options { layout: LinkLayout::Real, ..options });
    }
}

/// For one of many seeds. Every third has both layouts.
fn assert_seed_recovers(name: &str, options: Options) {
    if options.seed.is_multiple_of(3) {
        assert_recovers_in_both_layouts(name, options)
    } else {
        assert_recovers(name, options)
    }
}

/// Nearly every second seed used to show it.
#[test]
fn a_wiped_bus_whose_clock_stood_still_does_not_doubt_a_session_from_after_its_boot() {
    for seed in 49208..49228 {
        let options =
            Options { period: Duration::from_secs(20), links: Profile::Field, seed, ..Options::default() };
        assert_recovers("stop-after-restart", options);
    }
}

/// The same, but bus 2 is paused too, and bus 0 restarts meanwhile. In about one seed of 100, it gets the next forecast
/// before it has compared its clock.
#[test]
fn a_stopped_clock_that_no_link_shows_does_not_make_the_boot_seem_later() {
    for seed in 0..300 {
        let options =
            Options { period: Duration::from_secs(20), links: Profile::Field, seed, ..Options::default() };
        assert_recovers("stop-without-witness", options);
    }
}

/// Session 1 collapses the voltage, and every host is down from after it until just before session 3. Most seeds show it.
#[test]
fn the_first_session_after_an_outage_does_not_begin_from_an_iterate_that_has_run_away() {
    for seed in 1..9 {
        let (period, links, policy) = (Duration::from_secs(77), Profile::Field, Policy::BestEffort);
        let options =
            Options { period, links, seed, policy, machines: Some(5), failover: true, ..Options::default() };
        assert_recovers("runaway-across-a-restart", options);
    }
}

/// Buses 0 to 2 lose power as they release, and bus 3, which joins them to the only survivor, is rewired.
#[test]
#[should_panic(expected = "had not applied it a minute after the last fault")]
fn known_issue_a_changeover_is_not_finished_if_every_survivor_is_beyond_a_rewired_bus() {
    assert_recovers_often("survivor-beyond-a-change", 300, Profile::Radio, None);
}

/// Bus 2 has had no session since the tree started, and its wall clock leaps ahead while its only neighbour is down.
#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_a_lone_clock_that_leaps_ahead_before_the_first_session_makes_the_boot_seem_later() {
    assert_recovers_often("lone-clock-ahead", 150, Profile::Field, None);
}

/// A switch is closed while buses 0 and 2 are down. Bus 0 comes back with an empty disk just after the issue of session 3,
/// whose number is mistyped at bus 2.
#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_a_wiped_bus_doubts_a_session_that_was_mistyped_just_after_a_change() {
    assert_recovers_often("mistyped-after-a-change", 20, Profile::Bursty, None);
}

/// Bus 0 restarts before its vote, as do its neighbours, and its tree has other buses during the next session.
#[test]
fn a_restarted_bus_does_not_doubt_a_session_once_its_tree_has_other_buses() {
    assert_recovers_often("restarted-before-a-change", 70, Profile::Lan, None);
}

/// Bus 0 votes on its provisional forecast, and is reloaded with another limit just as the real one comes.
#[test]
fn the_check_takes_no_recalled_vote_for_a_new_one() {
    for seed in 0..100 {
        let options =
            Options { links: Profile::Field, seed, machines: Some(3), failover: true, ..Options::default() };
        assert_seed_recovers("recalled-after-a-reload", options);
    }
}

fn assert_recovers_with_witnesses(name: &str, period_s: u64, links: Profile, machines: usize) {
    for seed in 0..100 {
        assert_seed_recovers(name, with_witnesses(period_s, links, machines, seed));
    }
}

/// Buses 9 and 10 come back with old disks just after a misdated forecast has replaced that of their session.
#[test]
fn a_forecast_that_is_lost_after_a_misdated_one_has_replaced_it_counts_as_held_up() {
    let (period, links, seed) = (Duration::from_secs(20), Profile::Bursty, 720000344);
    let options = Options { period, links, seed, machines: Some(4), witnesses: true, ..Options::default() };
    assert_recovers_in_both_layouts("wiped-after-a-false-time", options);
}

/// Bus 1 is paused for a minute just after the tree has started. Its monotonic clock stands still, and no datagram waits for it.
#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_a_clock_that_stands_still_before_the_first_session_makes_the_boot_seem_later() {
    // About one seed in 50 has the timing for it.
    for seed in 471003797..471004197 {
        assert_recovers("stop-before-the-first-session", with_witnesses(20, Profile::Field, 3, seed));
    }
}

#[test]
fn a_clock_that_stands_still_after_a_refused_forecast_does_not() {
    for seed in 671002220..671002240 {
        assert_recovers("stop-before-any-forecast", with_witnesses(20, Profile::Field, 2, seed));
    }
}

#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_so_does_a_clock_that_stands_still_among_other_faults() {
    assert_recovers("stop-in-the-first-session", with_witnesses(150, Profile::Radio, 5, 671008169));
}

#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_so_does_a_clock_that_stands_still_from_the_boot() {
    assert_recovers("stop-at-the-boot", with_witnesses(300, Profile::Field, 2, 671031022));
}

/// Only bus 1 gets the forecast, while it waits for its paused neighbour. It is then switched out, and comes back.
#[test]
fn a_joining_bus_that_is_switched_out_still_reports_its_session() {
    assert_recovers_with_witnesses("switched-out-while-joining", 70, Profile::Field, 2);
}

/// The only host next to buses 9 and 10 dies twice in a changeover, so they release without a lease.
#[test]
fn the_death_of_a_witness_in_a_changeover_leaves_no_release_to_the_timers() {
    assert_recovers_with_witnesses("release-without-a-witness", 300, Profile::Bursty, 5);
}

/// The clocks of buses 3 and 4 stand still, and only bus 4 has a live neighbour on another host.
#[test]
fn a_pause_that_one_bus_notices_voids_what_its_whole_host_knows_of_other_clocks() {
    assert_recovers_with_witnesses("pause-beside-a-dead-host", 70, Profile::Bursty, 3);
}

/// Bus 6 votes on a standby whose bundle has a lower revision, and goes home while a lost device holds up the changeover.
#[test]
fn a_revision_that_returns_in_a_changeover_does_not_stop_a_fresh_voter() {
    assert_recovers_often("revision-returns", 70, Profile::Bursty, Some(6));
    let (period, links, seed) = (Duration::from_secs(70), Profile::Bursty, 820000439);
    let options = Options { period, links, seed, machines: Some(6), failover: true, ..Options::default() };
    assert_recovers_in_both_layouts("revision-returns", options);
}

/// A host is replaced in a changeover. The former copy applies the session, and the new one releases and applies it again.
#[test]
#[should_panic(expected = "released what the former copy had applied")]
fn known_issue_a_new_copy_releases_what_the_former_has_just_applied() {
    for seed in 0..100 {
        let (case, options) = read("former-copy-applies", with_witnesses(70, Profile::Field, 4, seed));
        let releases = crate::passed(&case, &options).summary.fault_times.unaware_releases;
        assert!(releases.is_empty(), "it has released what the former copy had applied");
    }
}

/// A host with a slow disk wakes from a pause to three forecasts.
#[test]
fn no_vote_is_passed_on_inside_a_block_before_its_iterate_is_written() {
    let options = with_witnesses(2, Profile::Bursty, 2, 930163);
    assert_recovers("vote-before-its-iterate", Options { layout: LinkLayout::Real, ..options });
}

fn with_witnesses(period_s: u64, links: Profile, machines: usize, seed: u64) -> Options {
    let (period, machines) = (Duration::from_secs(period_s), Some(machines));
    Options { period, links, seed, machines, witnesses: true, ..Options::default() }
}

/// The former copy is heard while its successor has yet to boot, finishes a changeover under its own lease, votes on its
/// provisional forecast, or reports while its successor has not caught up.
#[test]
fn the_checks_tell_a_former_copy_from_its_successor() {
    for (name, options) in [
        ("paused-successor", with_witnesses(20, Profile::Bursty, 3, 1084)),
        ("former-copy-has-the-lease", with_witnesses(150, Profile::Bursty, 18, 720000114)),
        ("former-copy-lacks-the-forecast", with_witnesses(70, Profile::Radio, 2, 20824)),
        ("former-copy-catches-up", with_witnesses(2, Profile::Bursty, 2, 720002133)),
    ] {
        let (case, options) = read(name, options);
        checked(&case, &options);
    }
}

/// A host is replaced while its wall clock is behind, and its neighbour loses its disk.
#[test]
fn a_successor_whose_clock_is_behind_outbids_the_former_copy() {
    assert_recovers_in_both_layouts(
        "former-copy-beside-a-wiped-bus",
        with_witnesses(70, Profile::Lan, 3, 837),
    );
}

/// A device has come to bus 4 and left it again, and its neighbour is down.
#[test]
fn a_bus_that_has_had_a_moved_device_doubts_no_session_without_a_vote() {
    assert_recovers("doubt-after-a-move", with_witnesses(300, Profile::Field, 6, 7096));
}

/// For cases that only some timings used to show.
fn assert_recovers_often(name: &str, period_s: u64, links: Profile, machines: Option<usize>) {
    for seed in 0..30 {
        let (period, failover) = (Duration::from_secs(period_s), machines.is_some());
        assert_seed_recovers(name, Options { period, links, seed, machines, failover, ..Options::default() });
    }
}

/// Buses 0 to 2 lose their disks after a commit, and an old bundle keeps bus 3 from them until they are in the next session.
#[test]
fn a_survivor_that_joins_in_a_later_session_makes_no_forgotten_commit_a_failure() {
    assert_recovers_often("survivor-joins-late", 20, Profile::Field, None);
}

/// Bus 0's clock leaps ahead while it hears only bus 1, which then dies. Its next forecast is misdated by less.
#[test]
fn a_clock_that_has_leapt_ahead_of_the_only_other_vouches_for_no_forecast() {
    assert_recovers_often("leap-among-two-clocks", 20, Profile::Bursty, None);
}

#[test]
fn a_change_after_its_boot_makes_no_new_bus_doubt_an_early_session() {
    assert_recovers_often("late-forecast-in-a-change", 150, Profile::Bursty, None);
}

#[test]
fn a_change_makes_no_new_bus_doubt_an_early_session_whose_forecast_it_lacks() {
    assert_recovers_often("rumour-in-a-change", 2, Profile::Radio, None);
}

#[test]
fn a_change_makes_no_new_bus_doubt_an_early_session_whose_forecast_comes_after_the_rumour() {
    assert_recovers_often("forecast-after-rumour", 150, Profile::Field, None);
}

#[test]
fn a_stopped_clock_makes_no_later_session_seem_older_than_the_boot() {
    assert_recovers_often("woken-in-a-change", 70, Profile::Field, None);
}

#[test]
fn a_bus_that_has_waited_for_its_disk_still_waits_for_its_neighbours() {
    assert_recovers_often("start-after-full-disk", 150, Profile::Radio, Some(3));
}

#[test]
fn a_late_suspicion_of_another_tree_does_not_put_off_the_report() {
    assert_recovers_often("suspicion-before-deadline", 70, Profile::Uniform, Some(3));
}

/// One seed in 50 used to show it.
#[test]
fn no_session_is_written_off_while_a_tree_without_a_commit_is_joining() {
    for seed in 0..1000 {
        let options =
            Options { period: Duration::from_secs(2), links: Profile::Bursty, seed, ..Options::default() };
        let (case, options) = read("joining-a-changed-tree", options);
        assert_eq!(crate::unchecked(&case, &options).1.sessions.last().unwrap().reason, None);
    }
}

#[test]
fn a_session_that_only_a_joining_bus_had_is_reported_after_a_change() {
    let options = Options {
        period: Duration::from_secs(20),
        links: Profile::Radio,
        seed: 43002414,
        ..Options::default()
    };
    assert_recovers("only-a-joining-bus-had-it", options);
}

#[test]
fn a_session_is_dated_rightly_although_no_forecast_was_on_record_promptly() {
    let options = Options {
        period: Duration::from_secs(2),
        links: Profile::Radio,
        seed: 43002368,
        ..Options::default()
    };
    let (case, options) = read("no-prompt-forecast", options);
    checked(&case, &options);
}

#[test]
fn of_two_hosts_one_clock_that_is_behind_has_no_late_forecast_refused() {
    let options = Options {
        period: Duration::from_secs(150),
        links: Profile::Bursty,
        seed: 77004189,
        ..Options::default()
    };
    let (case, options) = read("late-among-two-clocks", options);
    assert!(checked(&case, &options)[2].outcome != Verdict::Withheld, "it was refused, and not reported");
}

/// The bus cannot tell that the session is from after its boot, and every disk is lost before its neighbour wakes.
#[test]
fn a_restarted_bus_whose_clock_is_ahead_logs_a_forecast_before_it_hears_others() {
    let options =
        Options { period: Duration::from_secs(2), links: Profile::Lan, seed: 77005149, ..Options::default() };
    assert_recovers("wiped-before-logging", options);
}

/// Bus 6 is down until the third forecast, which is misdated, has taken the second one's place.
#[test]
fn a_forecast_that_was_replaced_while_its_bus_was_down_counts_as_held_up_there_alone() {
    let options = Options {
        period: Duration::from_secs(20),
        links: Profile::Lan,
        seed: 86012625,
        ..Options::default()
    };
    let (case, options) = read("down-until-replaced", options);
    assert_eq!(checked(&case, &options)[1].provisional, 1);
    let held_up = crate::unchecked(&case, &options).1.fault_times.held_up;
    let others = held_up.iter().filter(|(session, _)| session.0 != 3);
    assert_eq!(Vec::from_iter(others.map(|(session, bus)| (session.0, bus.0))), [(2, 6)]);
}

/// Bus 7 has had the second forecast, but comes back without it once the third, which is misdated, has taken its place.
#[test]
fn a_forecast_that_was_lost_with_a_disk_and_then_replaced_counts_as_held_up() {
    let period = Duration::from_secs(20);
    let options = Options { period, links: Profile::Lan, seed: 89013526, ..Options::default() };
    let (case, options) = read("torn-until-replaced", options);
    assert_eq!(checked(&case, &options)[1].provisional, 1);
}

#[test]
fn a_centre_that_wakes_and_dies_makes_no_healthy_bus_miss_its_forecast() {
    let options =
        Options { period: Duration::from_secs(300), links: Profile::Bursty, seed: 24, ..Options::default() };
    let (case, options) = read("woken-then-killed", options);
    let second = &checked(&case, &options)[1];
    assert_eq!((second.outcome, second.provisional), (Verdict::Applied, 0));
}

/// In the second script the bus restarts while a bundle lacks a line, so the first tree that it sees is not the session's.
#[test]
fn a_restarted_bus_that_takes_a_session_up_again_reports_it() {
    let options = Options { links: Profile::Lan, seed: 81001185, ..Options::default() };
    let (case, options) = read("silent-after-a-restart", options);
    checked(&case, &options);
    let script = include_str!("silent-after-a-restart/restart-in-the-cut.toml").parse().unwrap();
    let record = crate::passed(&case, &Options { faults: Faults::Scripted(script), ..options }).record;
    let mut doubts = crate::events(&record, feederwide_record::Kind::InDoubt);
    assert!(doubts.any(|row| row.bus.0 == 3), "it never reported");
}

/// A cut holds up the changeover to session 2, and buses 0 to 2 restart in session 3, which they may have applied.
#[test]
fn a_restarted_bus_applies_nothing_behind_a_session_in_doubt() {
    use feederwide_record::Kind;
    let (period, links) = (Duration::from_secs(150), Profile::Bursty);
    let mut held_up = 0;
    for seed in 61005521..61005531 {
        let options = Options { period, links, seed, ..Options::default() };
        let (case, options) = read("doubt-after-commit", options);
        let feederwide_sim::Trial { record, summary, .. } = crate::passed(&case, &options);
        assert_eq!(summary.sessions.last().unwrap().outcome, Verdict::Applied, "seed {seed}");
        let at_centre = |kind| {
            crate::events(&record, kind)
                .filter(|row| row.bus.0 == 0 && row.session.is_some_and(|it| it.0 == 2))
        };
        assert!(at_centre(Kind::Release).next().is_some(), "seed {seed}: session 2 has no commit");
        let applied_s = at_centre(Kind::Apply).next().map(|row| row.time_s);
        // Whether the commit gets ahead of the cut depends on the links' draws.
        if applied_s.is_none_or(|at| at > 2.0 * period.as_secs_f64()) {
            assert_eq!(applied_s, None, "seed {seed}: it has applied session 2 behind session 3");
            held_up += 1;
        }
    }
    assert!(held_up > 0, "no seed has the scenario");
}

#[test]
#[should_panic(expected = "the changeover is unfinished")]
fn known_issue_a_changeover_behind_a_session_in_doubt_is_not_finished() {
    let (period, links) = (Duration::from_secs(150), Profile::Bursty);
    // Whether the commit gets ahead of the cut depends on the links' draws.
    for seed in 61005521..61005531 {
        let options = Options { period, links, seed, ..Options::default() };
        let (case, options) = read("doubt-after-commit", options);
        let record = crate::passed(&case, &options).record;
        let applies = crate::events(&record, feederwide_record::Kind::Apply);
        let buses = BTreeSet::from_iter(
            applies.filter(|row| row.session.is_some_and(|session| session.0 == 2)).map(|row| row.bus),
        );
        assert!(!buses.is_empty(), "session 2 has no commit");
        assert_eq!(buses.len(), case.sites().len(), "the changeover is unfinished");
    }
}

/// Every disk is lost after a change, and the rewired bus catches up once a cut has ended. The record would show a release
/// because the next session leaves its device out.
#[test]
fn a_rewired_bus_keeps_its_setpoint_when_its_wiped_tree_has_caught_up() {
    let options = Options { links: Profile::Uniform, seed: 84700053, ..Options::default() };
    assert_recovers("rewired-and-wiped", options);
}

recovers! {
    a_stopped_clock_does_not_move_a_boot_that_a_forecast_has_confirmed: "stopped-beside-a-restart", 70 s, Lan, 700006506;
    nor_does_it_in_a_tree_that_has_been_changed: "stopped-in-a-changed-tree", 20 s, Uniform, 700029689;
    a_wiped_bus_takes_its_tree_from_a_neighbour_while_a_change_is_held_up: "wiped-in-a-stale-view", 150 s, Bursty, 700035424;
    a_survivor_answers_for_the_tree_that_its_forecast_names: "old-disk-in-a-stale-view", 300 s, Radio, 700018771;
    the_check_allows_for_a_release_that_a_kill_kept_off_the_record: "killed-as-it-releases", 300 s, Field, 101078784, 4 machines;
    a_bus_whose_clock_is_ahead_sends_no_iterate_of_a_misdated_session: "false-time-from-a-backup", 20 s, Bursty, 101076398;
    a_forecast_on_record_is_answered_in_time_although_the_whole_tree_turns_out_to_have_restarted:
        "forgotten-on-record", 20 s, Radio, 101015548, 3 machines;
    a_pause_is_not_taken_for_clocks_that_are_put_right: "pause-after-a-restart", 20 s, Lan, 83032683;
    a_refusal_loses_no_provisional_forecast_that_was_confirmed: "refused-after-provisional", 20 s, Bursty, 85007307, 7 machines;
    a_survivor_that_is_younger_than_a_session_rules_out_no_vote_in_it: "younger-survivor", 70 s, Uniform, 107005913;
    wiped_buses_do_not_outvote_the_survivor_behind_them: "survivor-behind-old-bundles", 70 s, Field, 2002148;
    #[should_panic(expected = "reported a committed session as failed")]
    known_issue_a_wiped_tree_whose_clocks_go_back_to_before_the_issue_fails_its_commit: "wiped-and-set-back", 150 s, Field, 2004312;
    a_wall_clock_that_is_set_back_during_a_pause_does_not_put_off_a_voters_report: "set-back-in-a-pause", 150 s, Bursty, 101085084;
    a_release_for_a_change_can_be_the_fallback_of_a_later_session: "released-for-a-change", 150 s, Field, 101005168;
    a_bus_that_hears_of_a_session_while_joining_goes_by_the_first_tree_that_it_learns: "rumour-while-joining", 70 s, Radio, 104000629;
    a_bus_need_not_take_the_mistyped_namesake_of_its_session: "mistyped-namesake", 150 s, Uniform, 83001798;
    a_bus_that_resumes_does_not_say_again_that_it_has_no_iterate: "cold-again", 150 s, Field, 42003305;
    a_held_forecast_does_not_push_out_a_newer_one_although_the_clock_is_behind: "older-given-again", 70 s, Field, 83000932;
    a_wiped_bus_is_not_in_doubt_for_a_glimpse_of_a_former_tree: "glimpse-of-a-former-tree", 150 s, Field, 72009928;
    the_cost_is_proved_after_a_skewed_clock: "skewed-clock", 150 s, Field, 13006;
    a_cost_near_zero_is_proved_after_a_rolled_back_source: "rolled-back-source", 150 s, Field, 42921;
    a_cost_near_zero_is_proved_after_a_power_loss: "power-loss", 150 s, Field, 17530;
    the_subproblem_of_a_weak_line_does_not_cycle: "weak-line", 150 s, Bursty, 25650;
    an_age_that_outlives_its_survivor_does_not_disown_a_commit: "rolling-wipe", 150 s, Uniform, 83027;
    a_bus_whose_monotonic_clock_has_jumped_compares_the_wall_clocks_again: "clock-jump", 20 s, Bursty, 94232;
    no_older_iterate_leaves_with_the_start_on_a_provisional_forecast:
        "provisional-start", 150 s, Lan, 82153, 3 machines;
    a_session_in_which_a_saved_vote_was_committed_is_not_failed_when_its_forecast_comes_late:
        "recalled-vote", 70 s, Field, 94951;
    clocks_that_were_reported_during_a_pause_do_not_get_a_forecast_refused: "paused-clocks", 70 s, Uniform, 69567;
    a_machine_that_was_paused_while_catching_up_tells_a_restarted_neighbour_nothing:
        "woken-before-catching-up", 150 s, Radio, 155207, 4 machines;
    buses_that_lost_their_disks_behind_an_open_switch_veto_no_committed_session:
        "rejoined-lost-disks", 300 s, Field, 57111;
    a_centre_and_a_timekeeper_whose_clocks_stood_still_commit_nothing_late: "both-clocks-stopped", 70 s, Field, 63742;
    a_centre_whose_clock_stood_still_does_not_mislead_a_restarted_timekeeper: "stopped-centre", 150 s, Radio, 811222;
    a_clock_that_jumps_does_not_make_a_survivor_of_a_wiped_bus: "jump-after-wipe", 70 s, Bursty, 66678;
    a_clock_that_stands_still_does_not_make_a_forecast_older_than_the_boot: "stop-after-restart", 20 s, Field, 49207;
    a_wall_clock_that_is_set_back_moves_no_boot: "wall-clock-set-back", 150 s, Field, 1003949;
    buses_that_an_old_bundle_cuts_off_do_not_take_themselves_for_the_whole_tree: "part-of-a-tree", 70 s, Field, 47458;
    a_whole_tree_that_restarts_with_old_bundles_puts_its_forecast_on_record: "other-version", 20 s, Bursty, 1016001;
    a_bus_that_stayed_up_through_a_change_of_the_network_puts_its_forecast_on_record:
        "fresh-after-a-change", 150 s, Radio, 1018799;
    a_session_that_fails_is_on_record_although_its_forecast_is_gone: "rumoured-session", 20 s, Field, 74522;
    a_clock_that_stood_still_costs_no_later_session: "stale-reports", 20 s, Bursty, 204342;
    an_old_boot_beyond_a_closed_switch_disowns_no_commit: "rejoined-old-boot", 150 s, Field, 6013159;
    a_bus_that_waits_for_the_time_hides_no_survivors_answer: "waiting-for-the-time", 150 s, Bursty, 1143883;
    a_report_of_the_clocks_that_waited_out_a_pause_moves_no_boot: "report-from-a-pause", 20 s, Field, 1070019;
    a_forecast_that_seemed_early_outlasts_a_reload: "early-forecast", 150 s, Field, 3030931;
    a_forecast_that_seemed_early_is_taken_once_the_clocks_are_in_doubt: "early-and-alone", 70 s, Field, 6019586;
    a_machine_that_wakes_among_restarted_neighbours_passes_on_no_stale_clocks:
        "woken-among-restarts", 150 s, Lan, 323185;
    an_overtaken_forecast_goes_on_record_after_a_reload:
        "overtaken-forecast", 150 s, Bursty, 342140;
    a_former_holders_release_stands_for_its_successor:
        "former-holders-release", 150 s, Field, 429600, 3 machines;
    a_survivor_answers_for_a_session_whose_forecast_it_never_got: "survivor-without-forecast", 20 s, Uniform, 565937;
    iterates_from_old_disks_spoil_one_session_at_most: "old-iterates", 20 s, Field, 336491;
    an_iterate_that_was_saved_in_an_infeasible_session_is_dropped: "runaway-checkpoint", 300 s, Uniform, 628564, 3 machines;
    a_calm_session_is_proved_after_two_infeasible_ones: "two-infeasible", 70 s, Field, 72740, 3 machines;
    a_clock_that_jumps_past_the_deadline_reports_no_early_failure: "jump-before-wipe", 70 s, Bursty, 9001020;
    a_woken_holder_leaves_a_device_alone_that_its_successor_could_not_reach: "woken-before-the-mark", 70 s, Radio, 1149326, 3 machines;
    a_woken_holder_leaves_a_device_alone_whose_successor_was_paused_too: "two-woken-holders", 70 s, Field, 1901901, 6 machines;
    a_survivor_that_rejoins_a_wiped_tree_disowns_no_commit: "far-survivor", 150 s, Lan, 3082644;
    a_part_with_a_wrong_clock_doubts_no_session_that_can_still_be_committed: "early-doubt", 300 s, Bursty, 4043655;
    a_wrong_clock_counts_once_among_swapped_shards: "swapped-shards", 70 s, Field, 4124266, 3 machines;
    a_short_pause_before_a_wall_clock_is_set_moves_no_boot: "short-pause", 2 s, Uniform, 4082551;
    a_part_of_a_tree_with_a_clock_ahead_puts_a_forecast_on_record: "part-with-wrong-clock", 20 s, Field, 4034014;
    a_restarted_tree_acts_only_once_it_can_answer_for_its_forecasts: "wiped-while-surveying", 2 s, Field, 3189380;
    a_survivor_is_believed_before_the_first_commit_although_the_bundles_have_changed: "no-commit-yet", 150 s, Field, 3067164;
    a_clock_that_three_hosts_have_corrected_stays_so_among_two: "two-clocks-later", 150 s, Field, 4115291, 3 machines;
    an_old_bundle_that_an_event_sets_off_counts_from_then: "late-old-bundle", 70 s, Field, 6000495;
    a_lone_clock_that_is_set_back_disowns_no_commit: "lone-clock-set-back", 300 s, Field, 5500633, 3 machines;
    a_tree_on_one_host_recovers_once_a_clock_that_was_ahead_is_put_right: "lone-clock-put-right", 300 s, Field, 5700139, 3 machines;
    a_tree_that_was_saved_before_the_first_commit_costs_no_later_session: "stale-first-tree", 2 s, Field, 8067866;
    a_woken_holder_writes_nothing_although_the_marks_have_come_round: "marks-come-round", 300 s, Field, 8212949, 3 machines;
    buses_that_restart_after_an_infeasible_session_drop_its_iterate_too: "restart-after-infeasible", 70 s, Uniform, 9327128, 4 machines;
    a_pause_that_leaves_two_clocks_lets_in_no_session_from_the_future: "false-time-after-takeover", 150 s, Field, 61100597, 3 machines;
    an_old_bundle_that_leaves_two_clocks_lets_in_no_session_from_the_future: "false-time-next-door", 150 s, Uniform, 61002374;
    a_host_that_runs_a_whole_tree_heeds_the_one_clock_that_is_behind_its_own: "false-time-on-one-host", 20 s, Lan, 61108805, 3 machines;
    a_clock_that_stops_during_a_pause_explains_a_refusal: "stopped-while-paused", 70 s, Bursty, 20031622;
    a_wrong_clock_counts_for_a_session_that_is_taken_up_late: "doubt-among-two-clocks", 150 s, Lan, 9306293, 3 machines;
    best_effort_recovers_from_a_session_without_devices: "left-out-iterate", 300 s, Radio, 30150 => BestEffort;
}

recovers! {
    a_standby_that_knows_a_higher_epoch_is_not_waited_out: "epoch-too-low", 300 s, Field, 865000012, 3 machines;
    a_successor_does_not_release_what_a_woken_holder_has_just_applied: "successor-before-apply", 70 s, Bursty, 50096, 3 machines;
    an_earlier_successor_does_not_release_what_a_woken_holder_has_applied: "successor-long-before-apply", 150 s, Uniform, 61103805, 3 machines;
    a_release_may_be_the_first_since_a_device_was_left_out: "release-after-left-out", 300 s, Radio, 77000436;
    the_client_offers_a_late_forecast_that_follows_a_false_one: "late-after-a-false-time", 300 s, Field, 108017995;
    the_client_offers_its_newest_forecast_although_a_false_one_comes_late: "false-time-comes-last", 2 s, Field, 104000646;
    the_client_offers_its_newest_forecast_although_a_false_one_was_repeated: "repeated-false-time", 70 s, Radio, 77004468;
    a_late_forecast_among_two_clocks_costs_no_later_session: "late-among-two-clocks", 150 s, Bursty, 77004189;
}
