//! Trees whose every link is slow, so that a vote cannot wait for an answer.

use crate::obedience::case_of;
use crate::{at_bus, checked, script, verdicts, with_script};
use feederwide_channel::Profile;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_sim::Verdict::Applied;
use feederwide_sim::{Options, Outcome};
use std::time::Duration;

/// Two feeders of this `depth`, at night.
fn balanced_twins(depth: usize) -> Case {
    let (buses, shape) = (2 * depth + 40, Shape::Twin);
    let recipe = Recipe { buses, depth, shape, start_hour: 2.0, sessions: 2, seed: 1, ..Recipe::default() };
    generate(&recipe).unwrap()
}

fn twins(depth: usize) -> Case {
    balanced_twins(depth).unbalanced(1)
}

/// A tenth of the devices are silent throughout.
fn second_session(case: &Case, further_faults: &str) -> Outcome {
    let faults = script("who = { share = 0.1 }; session = 1", "'unreachable'") + further_faults;
    let options =
        Options { links: Profile::Bursty, period: Duration::from_secs(120), ..with_script(&faults) };
    let mut sessions = checked(case, &options);
    assert_eq!(verdicts(&sessions)[1], Applied, "{sessions:?}");
    sessions.remove(1)
}

/// The names of the ranges alone would need 120 hops of 50 ms, and the votes 60 more.
#[test]
fn a_tree_of_middling_depth_does_not_wait_for_the_names_of_its_ranges() {
    let session = second_session(&twins(60), "");
    assert!(session.decided_s < Some(9.0), "{session:?}");
}

/// The neighbours of a bus that comes back must take it to have withdrawn what it knew of its subtree's ranges. That news would need 44 s.
#[test]
fn a_deep_tree_commits_although_a_range_is_withdrawn_far_from_its_source() {
    let case = twins(220);
    let network = case.network();
    let (bus, device) = network.devices().iter().max_by_key(|(bus, _)| network.depth(*bus)).unwrap();
    let lost = format!("who = {{ devices = [{}] }}; session = 1; after_s = 100; for_s = 21", device.id);
    let restart =
        at_bus(case.sites()[*bus].bus, "session = 2; after_s = 0.5; for_s = 1", "'kill', disk = 'empty'");
    second_session(&case, &(script(&lost, "'unreachable'") + &restart));
}

/// A chain of this `length`. A charger on the `rated` bus keeps room, at a fifth of the cost, for a large inverter on the `silent` one.
/// A small inverter is silent too. Its bus is `restarted` early in the second session, which withdraws the ranges of all devices there.
fn commit_beside_dear_room(length: u64, [rated, silent, restarted]: [u64; 3]) {
    let line = |bus| {
        format!("\n{bus},{},1,0.00001,0.00001,{},0.9,1.1,", bus - 1, if bus == rated { "0.2" } else { "" })
    };
    let rows = |session| {
        let all = [
            (rated, ",1,20,1,,"),
            (silent, "0,,50,,0,50"),
            (rated, "1,,-290,,-290,0"),
            (restarted, "2,,5,,0,5"),
        ];
        all.map(|(bus, row)| format!("\n{session},{bus},{row}")).concat()
    };
    let case = case_of([
        &format!(
            "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,123,,,,1,1,0 -120 120{}",
            String::from_iter((1..=length).map(line))
        ),
        &format!(
            "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq
             0,{silent},1,solar,60,0,0,10,0\n1,{rated},1,flex,300,0,200,100,0\n2,{restarted},1,solar,6,0,0,10,0"
        ),
        "session,energy_price,loss_price\n1,80,50\n2,80,50",
        &format!("session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw{}{}", rows(1), rows(2)),
    ]);
    let lost = |device, bus| {
        let until = if bus == restarted { "; for_s = 122" } else { "" };
        script(&format!("who = {{ devices = [{device}] }}; session = 1{until}"), "'unreachable'")
    };
    let restart = at_bus(restarted, "session = 2; after_s = 3; for_s = 1", "'kill', disk = 'empty'");
    let faults = with_script(&(lost(0, silent) + &lost(2, restarted) + &restart));
    let sessions =
        checked(&case, &Options { links: Profile::Bursty, period: Duration::from_secs(120), ..faults });
    assert_eq!(verdicts(&sessions)[1], Applied, "{sessions:?}");
}

/// The first votes to be credited with that room reach the centre long before the rating has heard that it is needless.
#[test]
fn the_centre_forfeits_the_credit_for_a_range_that_is_withdrawn() {
    commit_beside_dear_room(120, [1, 120, 120]);
}

/// News of that would need 700 hops to come round.
#[test]
#[should_panic(expected = "not proved to be within 1%")]
fn known_issue_a_far_street_loses_its_credit_if_a_range_is_withdrawn_outside_it() {
    commit_beside_dear_room(300, [299, 300, 250]);
}

#[test]
fn a_vote_keeps_its_credit_if_it_knows_of_the_withdrawal_while_the_farthest_do_not() {
    commit_beside_dear_room(400, [1, 2, 100]);
}

/// Until a bus hears that the session is the first, a device that it has never reached may hold any setpoint. A balanced tree
/// would wait 9 s more for the news that such a range is withdrawn.
#[test]
fn a_first_session_withdraws_nothing_for_devices_that_are_silent_from_the_start() {
    let silent = script("who = { share = 0.1 }; session = 1", "'unreachable'");
    let faults = with_script(&format!("lead_in_s = 20.0\nfrom_boot = true\n{silent}"));
    let options = Options { links: Profile::Bursty, period: Duration::from_secs(61), ..faults };
    let first = checked(&balanced_twins(100), &options).remove(0);
    assert!(first.decided_s.is_some_and(|seconds| seconds < 15.0), "{first:?}");
}

/// A street of eight rated lines ends a long trunk. An unseen inverter's sun overloads its own service, so that guess
/// is taken back. By curtailing, its neighbour can keep the street within its ratings.
fn commit_beside_a_withdrawn_guess(trunk: u64) {
    let [end, unseen, neighbour] = [8, 9, 10].map(|further| trunk + further);
    let line = |bus: u64| {
        let data = if bus <= trunk { "0.0001,0.0001," } else { "0.025,0.01,0.016" };
        format!("\n{bus},{},1,{data},0.95,1.05,", bus - 1)
    };
    let case = case_of([
        &format!(
            "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,123,,,,1,1,0 -120 120{}
             {unseen},{end},1,2.3,0.5,0.01,0.95,1.05,\n{neighbour},{end},1,1,0.3,0.0145,0.95,1.05,",
            String::from_iter((1..=end).map(line))
        ),
        &format!(
            "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,fallback_kw
             0,{unseen},1,solar,15,,-19,667,133,1.5\n1,{neighbour},1,solar,12,,-19,833,167,1.5"
        ),
        "session,energy_price,loss_price\n1,50,50",
        &format!(
            "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw
             1,{end},,1,3,1,,\n1,{unseen},0,,13.6,,0,13.6\n1,{neighbour},1,,10.9,,0,10.9"
        ),
    ]);
    let lost = script("who = { devices = [0] }; session = 1", "'unreachable'");
    for seed in 1..=8 {
        let faults = with_script(&format!("lead_in_s = 60\nfrom_boot = true\n{lost}"));
        checked(&case, &Options { links: Profile::Bursty, seed, ..faults });
    }
}

#[test]
fn a_street_on_slow_links_keeps_its_room_after_a_guess_is_taken_back() {
    commit_beside_a_withdrawn_guess(60);
}

/// About a third of all seeds show it.
#[test]
#[should_panic(expected = "other setpoints protect it")]
fn known_issue_a_far_street_gives_up_its_room_before_its_prices_have_settled() {
    commit_beside_a_withdrawn_guess(120);
}
