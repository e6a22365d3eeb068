//! Checks the shipped protocol in every reachable state of small trees, with Stateright.
//!
//! The searches that take seconds run with the other tests. The deep ones, listed in `journal/model-check.md`, run
//! with `cargo test --release -p feederwide-agreement --test model_check -- --ignored --nocapture --test-threads 1`.

mod bus;
mod history;
mod properties;
mod scenario;
mod world;

use feederwide_model::SessionId;
use history::Promise;
use properties::{PROMISES, broken_promise};
use scenario::{
    Bug, CHAIN_OF_3, CHAIN_OF_4, CHAIN_OF_5, JOINED_PAIRS, MOVED_BUS, MOVED_CENTRE, MOVED_COORDINATOR, PAIR,
    REFITTED_CHAIN, REFITTED_PAIR, SPLIT_CHAIN, STAR_OF_4, SWAPPED_LEAF, Scenario,
};
use stateright::{Checker, Model};
use world::{Step, World};

/// Returns a broken promise with the steps that lead to it, if there is one.
fn search(scenario: Scenario) -> Option<(Promise, Vec<Step>)> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    // Breadth first on one thread finds the shortest way to a bug, and always the same one.
    let found = match scenario.bug {
        Some(_) => scenario.checker().spawn_bfs().join().discovery(PROMISES),
        None => {
            let checker = scenario.checker().threads(threads).spawn_dfs().join();
            println!("{} states, {} steps", checker.unique_state_count(), checker.state_count());
            checker.discovery(PROMISES)
        }
    };
    found.map(|path| {
        (broken_promise(&scenario, path.last_state()).expect("it was found"), path.into_actions())
    })
}

macro_rules! keeps_every_promise {
    (ignored: $ignored:tt; $($name:ident: $tree:ident { $($field:ident: $value:expr),* };)*) => {$(
        #[test]
        #[cfg_attr($ignored, ignore = "deep")]
        fn $name() {
            assert_eq!(search(Scenario { $($field: $value,)* ..Scenario::on($tree) }), None);
        }
    )*};
}

macro_rules! finds_the_bug {
    ($($(#[$attribute:meta])* $name:ident: $bug:ident breaks $promise:ident on $tree:ident { $($field:ident: $value:expr),* };)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            let found = search(Scenario { $($field: $value,)* bug: Some(Bug::$bug), ..Scenario::on($tree) });
            assert_eq!(found.as_ref().map(|(promise, _)| *promise), Some(Promise::$promise), "{found:?}");
        }
    )*};
}

keeps_every_promise! {
    ignored: false;
    forecasts_before_the_centre_is_found: CHAIN_OF_4 { from_boot: true };
    slow_disks_and_devices: CHAIN_OF_3 { history: 1, moves: 2, slow_disks: true, slow_devices: true, in_flight: 2 };
    relayed_votes: CHAIN_OF_5 { history: 1, moves: 1 };
    overlapping_sessions: CHAIN_OF_3 { sessions: 2, in_flight: 2 };
    overlapping_deadlines: PAIR { sessions: 2, deadline: true };
    one_restart_in_two_sessions: PAIR { sessions: 2, restarts: 1 };
    a_lost_disk_in_two_sessions: PAIR { sessions: 2, restarts: 1, lossy_disks: true, deadline: true };
    late_forecasts: CHAIN_OF_3 { deadline: true };
    one_restart_in_a_star: STAR_OF_4 { restarts: 1 };
    one_lost_disk: CHAIN_OF_4 { history: 1, restarts: 1, lossy_disks: true };
    one_lost_disk_at_the_deadline: PAIR {
        history: 1, restarts: 1, lossy_disks: true, deadline: true, slow_disks: true, slow_devices: true
    };
    every_bus_restarts: PAIR { history: 1, restarts: 2, deadline: true };
    every_disk_is_lost: PAIR { history: 2, restarts: 2, lossy_disks: true, deadline: true };
    a_mistyped_number_and_a_lost_disk: PAIR { mistyped: true, history: 1, restarts: 1, lossy_disks: true, deadline: true };
    a_mistyped_number_in_overlapping_sessions: CHAIN_OF_3 { mistyped: true, sessions: 2 };
    a_mistyped_number_in_overlapping_sessions_and_a_lost_disk: PAIR { mistyped: true, sessions: 2, restarts: 1, lossy_disks: true };
    namesakes_and_a_lost_disk: PAIR { namesakes: true, sessions: 2, restarts: 1, lossy_disks: true, deadline: true };
    a_takeover: CHAIN_OF_3 { history: 1, restarts: 1, lossy_disks: true, takeovers: true };
    a_takeover_at_the_deadline: PAIR {
        history: 1, moves: 1, restarts: 1, lossy_disks: true, takeovers: true, deadline: true, slow_disks: true
    };
    forecasts_before_the_clocks_are_compared: PAIR { from_boot: true, late_clock: true, deadline: true };
    every_disk_is_lost_and_the_clocks_are_compared_late: PAIR {
        restarts: 2, lossy_disks: true, late_clock: true, deadline: true
    };
    a_second_copy: CHAIN_OF_3 { history: 1, restarts: 1, lossy_disks: true, second_copy: true };
    a_second_copy_at_the_deadline: PAIR { history: 1, restarts: 1, lossy_disks: true, second_copy: true, deadline: true };
    a_second_copy_in_a_changeover: PAIR { history: 1, restarts: 1, lossy_disks: true, second_copy: true, slow_devices: true };
    provisional_forecasts_and_late_real_ones: CHAIN_OF_3 { provisional: true, deadline: true };
    provisional_forecasts_in_overlapping_sessions: PAIR { provisional: true, sessions: 2, deadline: true };
    a_provisional_forecast_and_a_lost_disk: PAIR {
        provisional: true, restarts: 1, lossy_disks: true, deadline: true
    };
    a_paused_centre: CHAIN_OF_3 { machine: 0b010, pause: true, slow_disks: true, in_flight: 2 };
    a_paused_centre_and_its_neighbour: CHAIN_OF_3 { machine: 0b011, pause: true, slow_disks: true };
    a_paused_timekeeper: CHAIN_OF_3 { machine: 0b001, pause: true };
    a_pause_and_a_lost_disk: CHAIN_OF_3 { machine: 0b010, pause: true, restarts: 1, lossy_disks: true };
    a_paused_relay_that_has_lost_its_disk: CHAIN_OF_3 { machine: 0b011, pause: true, restarts: 1, lossy_disks: true, broadcast: true };
    a_relay_and_a_lost_disk: CHAIN_OF_4 { machine: 0b0111, restarts: 1, lossy_disks: true };
    a_relay_in_overlapping_sessions: CHAIN_OF_3 { machine: 0b011, sessions: 2 };
    a_lost_shard: CHAIN_OF_3 { shard: 0b011, history: 1, restarts: 1, lossy_disks: true, takeovers: true };
    a_lost_shard_beside_the_centre: CHAIN_OF_4 { shard: 0b1100, restarts: 1, lossy_disks: true };
    a_tree_in_one_shard: CHAIN_OF_3 { shard: 0b111, restarts: 1, lossy_disks: true };
    two_lost_disks: CHAIN_OF_3 { restarts: 2, lossy_disks: true };
    a_handover_beside_a_lost_disk: CHAIN_OF_3 { heirs: 0b001, restarts: 2, lossy_disks: true, broadcast: true };
    handovers_at_the_deadline: PAIR { heirs: 0b11, history: 1, restarts: 2, lossy_disks: true, deadline: true };
    dark_devices_at_a_leaf: CHAIN_OF_4 { history: 1, dark: 0b1000, flaps: 2, broadcast: true };
    dark_devices_at_the_centre: CHAIN_OF_3 { history: 1, dark: 0b010, flaps: 2, broadcast: true };
    dark_devices_in_two_sessions: PAIR { history: 1, sessions: 2, dark: 0b10, flaps: 1, restarts: 1, broadcast: true };
    dark_site_with_an_old_copy: CHAIN_OF_3 {
        history: 1, dark: 0b100, flaps: 1, restarts: 1, lossy_disks: true, takeovers: true, broadcast: true
    };
    dark_site_that_dies_with_its_vote_on_the_way: CHAIN_OF_3 {
        history: 1, dark: 0b100, flaps: 1, restarts: 1, takeovers: true, broadcast: true, is_narrow: true
    };
    dark_site_before_the_first_commit: CHAIN_OF_3 {
        dark: 0b100, flaps: 1, restarts: 1, takeovers: true, broadcast: true, is_narrow: true
    };
    dark_site_before_the_first_commit_with_any_disk: PAIR {
        sessions: 2, dark: 0b10, flaps: 1, restarts: 1, lossy_disks: true, broadcast: true
    };
    change_of_devices_in_a_session: REFITTED_CHAIN { history: 1, deadline: true };
    change_of_devices_after_its_forecast: REFITTED_CHAIN { history: 1, changed_in: 2, deadline: true };
    change_of_devices_between_overlapping_sessions: REFITTED_PAIR { history: 1, sessions: 2, changed_in: 3, deadline: true };
    change_of_devices_and_a_lost_disk: REFITTED_PAIR { history: 1, restarts: 1, lossy_disks: true, deadline: true };
    change_of_devices_with_everything_slow: REFITTED_PAIR { history: 1, slow_disks: true, slow_devices: true, deadline: true };
    change_that_moves_a_bus_to_another_tree: MOVED_BUS { history: 1, deadline: true };
    change_that_moves_a_bus_after_its_forecast: MOVED_BUS { history: 1, changed_in: 2, deadline: true };
    change_that_moves_a_bus_between_overlapping_sessions: MOVED_BUS { history: 1, sessions: 2, changed_in: 3, broadcast: true };
    change_that_moves_a_centre_to_another_tree: MOVED_COORDINATOR { history: 1, slow_disks: true, deadline: true };
    change_of_devices_before_any_commit: REFITTED_PAIR { sessions: 2, changed_in: 2, restarts: 1, deadline: true, broadcast: true };
    change_that_moves_a_bus_before_any_commit: MOVED_BUS { sessions: 2, changed_in: 2, broadcast: true };
    change_that_moves_a_bus_and_a_lost_disk: MOVED_BUS { history: 1, restarts: 1, lossy_disks: true, broadcast: true };
    change_that_moves_a_bus_while_its_hosts_are_stopped: MOVED_BUS { history: 1, deadline: true, cold_installs: true };
    change_that_splits_a_tree: SPLIT_CHAIN { history: 1 };
}

keeps_every_promise! {
    ignored: true;
    deep_a_mistyped_number_and_two_lost_disks: PAIR { mistyped: true, history: 1, restarts: 2, lossy_disks: true, deadline: true };
    deep_dark_site_with_the_centre: CHAIN_OF_3 {
        history: 1, shard: 0b011, dark: 0b011, flaps: 1, restarts: 1, lossy_disks: true, takeovers: true, broadcast: true
    };
    deep_dark_sites_with_the_centre_and_its_timekeeper: CHAIN_OF_3 {
        history: 1, dark: 0b010, flaps: 1, restarts: 2, broadcast: true
    };
    deep_dark_site_that_returns_with_any_disk: PAIR {
        history: 1, dark: 0b10, flaps: 2, restarts: 2, lossy_disks: true, broadcast: true
    };
    deep_dark_site_at_the_deadline: PAIR {
        history: 1, dark: 0b01, flaps: 2, restarts: 1, lossy_disks: true, takeovers: true, deadline: true
    };
    deep_dark_site_with_a_whole_copy_in_two_sessions: PAIR {
        history: 1, sessions: 2, dark: 0b10, flaps: 1, restarts: 1, takeovers: true, broadcast: true
    };
    deep_dark_site_before_the_first_commit_and_two_lost_disks: PAIR {
        dark: 0b10, flaps: 1, restarts: 2, lossy_disks: true, takeovers: true, broadcast: true
    };
    deep_dark_site_that_flaps: PAIR { history: 1, sessions: 2, dark: 0b10, flaps: 3, restarts: 1, broadcast: true };
    deep_namesakes_in_a_chain: CHAIN_OF_3 { namesakes: true, sessions: 2, deadline: true };
    deep_two_takeovers: CHAIN_OF_3 { restarts: 2, lossy_disks: true, takeovers: true };
    deep_a_lost_shard_with_a_relay: CHAIN_OF_4 { shard: 0b0111, restarts: 1 };
    deep_change_that_moves_the_centre: MOVED_CENTRE { history: 1 };
    deep_change_that_joins_two_trees: JOINED_PAIRS { history: 1 };
    deep_change_of_devices_and_two_lost_disks: REFITTED_PAIR { restarts: 2, lossy_disks: true, deadline: true };
    deep_two_lost_disks_at_the_deadline: CHAIN_OF_3 { restarts: 2, lossy_disks: true, deadline: true };
    deep_two_lost_disks_in_a_longer_chain: CHAIN_OF_4 { restarts: 2, lossy_disks: true };
    deep_two_lost_disks_in_a_longer_changeover: CHAIN_OF_4 { history: 1, restarts: 2, lossy_disks: true, broadcast: true };
    deep_two_lost_disks_in_two_sessions: PAIR { sessions: 2, restarts: 2, lossy_disks: true };
    deep_one_lost_disk_in_two_sessions: CHAIN_OF_3 { sessions: 2, restarts: 1, lossy_disks: true, deadline: true };
    deep_one_lost_disk_with_everything_slow: CHAIN_OF_3 {
        history: 1, moves: 1, restarts: 1, lossy_disks: true, slow_disks: true, slow_devices: true, in_flight: 2
    };
    deep_one_lost_disk_among_relays: CHAIN_OF_5 { history: 1, restarts: 1, lossy_disks: true };
    deep_two_lost_disks_in_a_changeover: CHAIN_OF_3 { history: 1, restarts: 2, lossy_disks: true };
    deep_disks_lost_one_by_one: CHAIN_OF_3 {
        history: 1, sessions: 0, restarts: 3, lossy_disks: true, deadline: true
    };
    deep_change_that_moves_a_bus_and_a_restart: MOVED_BUS { history: 1, restarts: 1, deadline: true };
    deep_change_that_moves_a_bus_and_a_lost_disk_at_the_deadline: MOVED_BUS {
        history: 1, restarts: 1, lossy_disks: true, broadcast: true, deadline: true
    };
    deep_change_that_moves_a_centre_and_a_lost_disk: MOVED_COORDINATOR {
        history: 1, restarts: 1, lossy_disks: true, broadcast: true, deadline: true
    };
    deep_change_that_moves_a_bus_and_two_lost_disks: MOVED_BUS { history: 1, restarts: 2, lossy_disks: true, broadcast: true };
    deep_change_of_devices_and_a_lost_disk_in_a_chain: REFITTED_CHAIN { history: 1, restarts: 1, lossy_disks: true };
    deep_a_paused_relay: CHAIN_OF_4 { machine: 0b0111, pause: true };
    deep_a_relay_and_two_lost_disks: CHAIN_OF_4 { machine: 0b0111, restarts: 2, lossy_disks: true };
    deep_a_pause_and_two_lost_disks: CHAIN_OF_3 { machine: 0b011, pause: true, restarts: 2, lossy_disks: true };
    deep_a_lost_shard_between_two_timekeepers: CHAIN_OF_4 { shard: 0b0110, restarts: 1, lossy_disks: true };
    deep_a_lost_shard_at_the_deadline: CHAIN_OF_3 { shard: 0b011, restarts: 1, lossy_disks: true, deadline: true };
    deep_a_lost_shard_and_another_restart: CHAIN_OF_3 { shard: 0b011, restarts: 2, lossy_disks: true };
    deep_a_lost_shard_in_two_sessions: CHAIN_OF_3 { shard: 0b011, sessions: 2, restarts: 1 };
    deep_a_lost_shard_and_a_pause: CHAIN_OF_3 { shard: 0b011, machine: 0b011, pause: true, restarts: 1, lossy_disks: true };
    deep_a_shard_whose_centre_moves: MOVED_CENTRE { shard: 0b011, history: 1, changed_in: 2 };
    deep_change_that_moves_the_centre_at_the_deadline_but_for_a_known_doubt: MOVED_CENTRE {
        history: 1, broadcast: true, deadline: true, doubter: Some(2)
    };
    deep_change_that_joins_two_trees_at_the_deadline: JOINED_PAIRS { history: 1, broadcast: true, deadline: true };
    deep_change_that_moves_a_bus_between_overlapping_sessions: MOVED_BUS { history: 1, sessions: 2, changed_in: 3, deadline: true };
    deep_three_restarts: CHAIN_OF_3 { history: 1, restarts: 3 };
    deep_three_restarts_and_late_clocks: CHAIN_OF_3 { restarts: 3, late_clock: true, broadcast: true };
    deep_a_second_copy_at_the_deadline: CHAIN_OF_3 { restarts: 1, lossy_disks: true, second_copy: true, deadline: true };
    deep_a_second_copy_in_two_sessions: PAIR {
        sessions: 2, restarts: 1, lossy_disks: true, second_copy: true, slow_devices: true
    };
}

#[test]
#[should_panic(expected = "Answered")]
fn known_issue_a_wiped_bus_doubts_a_session_for_another_network() {
    let scenario = Scenario { history: 1, changed_in: 2, broadcast: true, ..Scenario::on(MOVED_BUS) };
    assert_eq!(search(Scenario { restarts: 1, lossy_disks: true, deadline: true, ..scenario }), None);
}

#[test]
#[should_panic(expected = "Answered")]
fn known_issue_a_bus_that_loses_a_neighbour_doubts_the_interrupted_session() {
    let scenario = Scenario { history: 1, broadcast: true, deadline: true, ..Scenario::on(SWAPPED_LEAF) };
    assert_eq!(search(scenario), None);
}

#[test]
#[should_panic(expected = "Recovers")]
fn known_issue_an_old_disk_between_overlapping_sessions_keeps_an_outcome_from_spreading() {
    let scenario = Scenario { history: 1, sessions: 2, broadcast: true, ..Scenario::on(PAIR) };
    assert_eq!(search(Scenario { restarts: 1, lossy_disks: true, ..scenario }), None);
}

/// The shortest way that the search finds. It takes half a minute to do so.
#[test]
#[should_panic(expected = "Answered")]
fn known_issue_a_leaf_that_is_rewired_within_its_tree_doubts_the_interrupted_session() {
    let scenario = Scenario { history: 1, broadcast: true, deadline: true, ..Scenario::on(MOVED_CENTRE) };
    let deliver = |from, to| Step::Deliver { from, to, place: 0 };
    let steps = [
        Step::Broadcast(SessionId(2)),
        Step::Install(0),
        Step::Handshake { parent: 0, child: 1 },
        deliver(1, 0),
        Step::Install(2),
        Step::Handshake { parent: 0, child: 2 },
        deliver(2, 0),
        deliver(0, 2),
        Step::Broadcast(SessionId(2)),
        Step::Tick,
        Step::Tick,
    ];
    let mut world = World::new(&scenario);
    steps.into_iter().for_each(|step| world.take(&scenario, step));
    assert_eq!(broken_promise(&scenario, &world), None);
}

#[test]
#[should_panic(expected = "Aligned")]
fn known_issue_a_switch_that_closes_by_itself_joins_two_sessions() {
    let scenario = Scenario { recloser: true, history: 1, deadline: true, ..Scenario::on(MOVED_BUS) };
    assert_eq!(search(scenario), None);
}

finds_the_bug! {
    finds_unsynced_votes: UnsyncedWrites breaks Certified on PAIR { slow_disks: true };
    finds_reused_vote_numbers: ReusedVoteNumbers breaks Certified on PAIR { restarts: 1, lossy_disks: true };
    finds_a_hasty_release: HastyRelease breaks Aligned on PAIR { history: 1, slow_devices: true };
    finds_votes_that_cross_the_news_of_dark_devices: NoStances breaks Buffered on PAIR { history: 1, dark: 0b01, flaps: 1 };
    finds_a_wrong_setpoint_in_dark_devices: TrustedOrders breaks Buffered on PAIR {
        history: 1, dark: 0b10, flaps: 1, restarts: 1, lossy_disks: true
    };
    finds_a_trusted_disk: TrustedDisk breaks FailedForGood on PAIR { restarts: 1, lossy_disks: true, deadline: true };
    finds_a_missing_fence: NoFence breaks FailedForGood on PAIR { restarts: 1, deadline: true };
    finds_unconfirmed_failures: UnconfirmedFailures breaks FailedForGood on PAIR {
        restarts: 1, second_copy: true, deadline: true
    };
    finds_a_missing_lease: NoLease breaks NothingStale on PAIR {
        restarts: 1, lossy_disks: true, second_copy: true, slow_devices: true
    };
    finds_missing_ages: NoAges breaks FailedForGood on PAIR { history: 1, deadline: true };
    finds_untagged_votes: UntaggedVotes breaks NothingStale on PAIR { sessions: 2 };
    #[ignore = "deep"]
    deep_finds_untagged_failures: UntaggedFailures breaks FailedForGood on MOVED_COORDINATOR { history: 1, slow_disks: true, deadline: true };
    finds_untagged_commits: UntaggedCommits breaks Certified on MOVED_BUS { history: 1 };
    finds_a_timekeeper_that_shares_the_clock: SharedClock breaks FailedForGood on CHAIN_OF_3 { machine: 0b011, pause: true };
    finds_a_refusal_that_is_too_sure: SureRefusal breaks FailedForGood on PAIR { restarts: 1, lossy_disks: true, deadline: true };
    finds_a_timekeeper_in_the_centres_shard: TimekeeperInShard breaks DecidedOnce on CHAIN_OF_3 {
        shard: 0b011, restarts: 1, lossy_disks: true
    };
    finds_an_age_that_is_never_sent: AgeIsNoNews breaks Recovers on PAIR { restarts: 1 };
}
