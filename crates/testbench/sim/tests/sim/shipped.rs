//! The fleet that `provision` makes: hosts with witnesses, second copies of them, and changes of the network.

use crate::hosts::chains;
use crate::{at_bus, clean_sweep, endings, events, passed, with_script};
use feederwide_model::Session;
use feederwide_record::Kind;
use feederwide_sim::Verdict::{Applied, Failed};
use feederwide_sim::{Bug, Options, as_shipped, small_failover_scenario, small_scenario, trial};

/// A chain of six buses on three hosts has this script.
fn with_witnesses(script: &str) -> Options {
    Options { machines: Some(3), witnesses: true, ..with_script(script) }
}

fn findings(options: Options, bug: Bug) -> String {
    let trial = trial(&chains(&[6]), &Options { bug: Some(bug), ..options }).unwrap();
    trial.findings.iter().map(|finding| format!("{finding}\n")).collect()
}

#[test]
fn a_short_sweep_finds_nothing() {
    let totals = clean_sweep(0..120, |seed| {
        let (case, options) =
            if seed % 4 == 0 { small_failover_scenario(seed) } else { small_scenario(seed) };
        let options = as_shipped(&case, options);
        (case, options)
    });
    assert!(totals.applied > 250 && totals.failed > 30 && totals.late > 5, "{totals:?}");
}

/// A shard changes hands while one of its buses is switched out, and the checks must follow the new holder.
#[test]
fn a_bus_that_is_switched_in_belongs_to_the_host_that_has_its_shard_by_then() {
    let script = at_bus(0, "session = 1; after_s = 70; for_s = 60", "'kill'")
        + &at_bus(1, "session = 1; after_s = 72; for_s = 150", "'switch_out', install_s = 10");
    for seed in 1..6 {
        passed(&chains(&[6]), &Options { seed, failover: true, ..with_witnesses(&script) });
    }
}

#[test]
fn a_kill_hits_every_bus_of_its_host() {
    let options = with_witnesses(&at_bus(0, "session = 1; after_s = 100; for_s = 5", "'kill'"));
    let (case, record) = (chains(&[6]), passed(&chains(&[6]), &options).record);
    let machine_of = options.machine_of(&case).unwrap();
    let on_host = Vec::from_iter((0..6).filter(|&bus| machine_of[bus] == machine_of[0]));
    assert!(on_host.len() > 1);
    assert_eq!(Vec::from_iter(events(&record, Kind::Crash).map(|row| row.bus.0 as usize)), on_host);
}

fn replacing_a_host(keys: &str) -> Options {
    with_witnesses(&at_bus(5, "session = 1; after_s = 100; for_s = 600", &format!("'second_copy', {keys}")))
}

#[test]
fn a_host_that_is_replaced_while_it_runs_costs_no_session() {
    for keys in ["disk = 'intact'", "disk = 'empty'"] {
        assert_eq!(endings(&chains(&[6]), &replacing_a_host(keys)), [Applied; 4], "{keys}");
    }
}

#[test]
fn a_former_copy_that_is_heard_again_costs_no_session() {
    let run = |seed| endings(&chains(&[6]), &Options { seed, ..replacing_a_host("heard_after_s = 250") });
    let all = Vec::from_iter((1..=16).flat_map(run));
    assert_eq!(all, [Applied; 64]);
}

/// It cannot tell which of the two is the later.
#[test]
#[should_panic(expected = "a former copy costs a session")]
fn known_issue_a_former_copy_can_cost_a_session_once_its_neighbour_has_restarted() {
    let script = at_bus(5, "session = 1; after_s = 100; for_s = 600", "'second_copy', heard_after_s = 250")
        + &at_bus(4, "session = 2; after_s = 100; for_s = 5", "'kill'");
    for seed in 1..=32 {
        let all = endings(&chains(&[6]), &Options { seed, ..with_witnesses(&script) });
        assert_eq!(all, [Applied; 4], "a former copy costs a session");
    }
}

#[test]
fn a_former_copy_that_needs_no_witness_is_caught() {
    let bug = Bug::Bundle(|bundle| {
        bundle.adjacent.clear();
        bundle.failover.groups.clear();
    });
    assert_ne!(findings(replacing_a_host("disk = 'intact'"), bug), "");
}

fn switching_out(install_s: u32, seed: u64) -> Options {
    let kind = format!("'switch_out', install_s = {install_s}");
    Options { seed, ..with_witnesses(&at_bus(2, "session = 1; after_s = 100; for_s = 300", &kind)) }
}

#[test]
fn a_section_that_is_switched_out_lets_go_and_rejoins() {
    for (install_s, failover) in [(0, false), (100, false), (0, true), (100, true)] {
        let options = Options { failover, ..switching_out(install_s, 1) };
        assert_eq!(endings(&chains(&[6]), &options), [Applied, Failed, Applied, Applied], "{install_s}");
    }
}

#[test]
fn a_section_that_is_left_to_its_timers_is_caught() {
    let bug = Bug::Bundle(|bundle| {
        bundle.unsupplied.clear();
        bundle.former_sites.clear();
    });
    assert!(findings(switching_out(0, 1), bug).contains("was switched out, and still had a setpoint"));
}

#[test]
fn a_section_that_is_not_told_by_its_parent_is_caught() {
    let bug = Bug::Bundle(|bundle| bundle.former_links.clear());
    assert!((1..10).any(|seed| findings(switching_out(100, seed), bug).contains("still had a setpoint")));
}

/// Both hosts drive the device until both have the new bundle, and each finds the other's claim in it.
#[test]
fn a_moved_device_leaves_no_doubt_behind() {
    let script = at_bus(1, "session = 1; after_s = 70; for_s = 60", "'move_device', to = 4, install_s = 50")
        + &at_bus(3, "session = 3", "'forecast', delivery = 'never'")
        + &at_bus(0, "session = 3", "'forecast', delivery = 'never'")
        + &at_bus(1, "session = 3", "'forecast', delivery = 'never'")
        + &at_bus(4, "session = 3; for_s = 70", "'disk_full'");
    for seed in 1..6 {
        let record = passed(&chains(&[6]), &Options { seed, ..with_witnesses(&script) }).record;
        assert!(events(&record, Kind::Failed).any(|row| row.session == Some(Session(3))), "seed {seed}");
    }
}
