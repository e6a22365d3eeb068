//! `generate --region`, and the faults of whole sites on real processes.

use crate::support::Bench;
use feederwide_grid::Case;
use serde_json::Value;

/// One count of the served share, for each session. `verify` must pass.
fn counts(bench: &Bench, count: &str) -> Vec<u64> {
    let verdict: Value = serde_json::from_str(&bench.succeed("verify case record --format json")).unwrap();
    verdict["served"].as_array().unwrap().iter().map(|row| row[count].as_u64().unwrap()).collect()
}

#[test]
fn a_generated_region_is_served_through_its_area_outage() {
    let bench = Bench::generated("--region --buses 420 --trees 1 --sessions 2 --start 9");
    let case = Case::read(&bench.path("case")).unwrap();
    assert!(case.sites().iter().any(|site| site.neighbours.len() > 1 && !site.devices.is_empty()));
    assert!(case.network().steppers().count() > 0);
    bench.succeed(
        "sim case --out record --hosts case/hosts.txt --failover --layout real --faults case/area-sites.toml",
    );
    bench.succeed("verify case record --served 0.95 --share 1");
    assert!(counts(&bench, "hidden")[1] as usize > case.network().devices().len() / 10);
}

#[test]
fn the_record_lists_the_devices_of_a_site_that_is_cut_off() {
    let bench = Bench::new(1);
    let fault = r#"{ session = 1, who = { machine = 1 }, for_s = 5, do = { kind = "site_cut_off" } }"#;
    bench.write("faults.toml", &format!("fault = [{fault}]"));
    bench.succeed("sim case --out record --machines 7 --failover --faults faults.toml");
    let listed = bench.read("record/unreachable.txt").lines().count() as u64;
    assert!(listed > 0 && counts(&bench, "hidden") == [listed]);
}

/// The fault begins in the lead-in, and is over well before the second session.
fn assert_hides_devices_for_one_session(who: &str, effect: &str) {
    let bench = Bench::generated("--buses 30 --depth 5 --sessions 2 --start 3");
    let fault = format!("{{ session = 1, who = {who}, for_s = 4, do = {effect} }}");
    bench.write("faults.toml", &format!("lead_in_s = 8\nfault = [{fault}]"));
    bench.succeed(
        "run case --out record --links lan --layout real --processes 7 --failover --period-s 36 --revert-s 4 \
         --faults faults.toml",
    );
    let hidden = counts(&bench, "hidden");
    assert!(hidden[0] > 0 && hidden[1] == 0, "{hidden:?}");
    assert_eq!(counts(&bench, "failed"), [0, 0]);
    assert_eq!(counts(&bench, "served")[1] as usize, bench.devices());
}

#[test]
fn a_session_goes_round_a_dead_site_which_rejoins_in_the_next() {
    assert_hides_devices_for_one_session("{ machine = 1 }", r#"{ kind = "site_dead" }"#);
}

#[test]
fn so_does_one_round_a_power_cut() {
    assert_hides_devices_for_one_session("{ buses = [4] }", r#"{ kind = "power_cut", pickup_s = 5 }"#);
}
