//! `feederwide run`

use crate::support::{Bench, processes_in, wait_until};
use feederwide_grid::Case;
use feederwide_record::{EventRow, Kind, Record};
use rustix::process::Signal;

pub fn events(bench: &Bench, kind: Kind) -> Vec<EventRow> {
    Record::read(&bench.path("record")).unwrap().events.into_iter().filter(|row| row.kind == kind).collect()
}

#[test]
fn one_process_for_each_bus_applies_a_session_and_leaves_nothing() {
    let bench = Bench::new(1);
    bench.succeed("run case --out record --links lan --processes 30");
    bench.succeed("verify case record --min-delay-ms 0 --share 1");
    assert_eq!(processes_in(&bench.path(".")), 0);
    assert!(!bench.path("record/nodes").exists());
}

/// `verify` finds a promise broken if news crossed any link faster than the profile allows.
#[test]
fn the_link_profile_holds_between_and_inside_processes() {
    let bench = Bench::new(1);
    bench.succeed("run case --out record --links field --processes 2");
    bench.succeed("verify case record --share 1");
}

#[test]
fn faults_cost_time_and_break_no_promise() {
    let bench = Bench::new(4);
    let script = r#"fault = [
        { session = 1, who = "centre", on = "decide", for_s = 0.5, do = { kind = "kill" } },
        { session = 2, who = { machine = 0 }, for_s = 1, do = { kind = "pause" } },
        { session = 2, who = { machine = 1 }, on = "converged", for_s = 0.5, do = { kind = "kill", disk = "old" } },
        { session = 3, who = { machine = 2 }, on = "converged", for_s = 0.5, do = { kind = "kill", disk = "empty" } },
        { session = 3, who = { share = 0.2 }, for_s = 1, do = { kind = "loss", share = 0.3 } },
    ]"#;
    bench.write("faults.toml", script);
    bench.succeed(
        "run case --out record --links lan --processes 3 --period-s 10 --layout real --faults faults.toml",
    );
    bench.succeed("verify case record --min-delay-ms 0 --faults --cold 3 --share 1");
    let crashes = events(&bench, Kind::Crash);
    assert!(crashes.iter().any(|row| row.reason.as_deref() == Some("pause")));
    assert!(crashes.iter().any(|row| row.reason.as_deref() != Some("pause")));
    assert_eq!(crashes.len(), events(&bench, Kind::Restart).len());
}

#[test]
fn connections_take_their_limits_although_a_host_loses_its_disk() {
    let bench =
        Bench::generated("--buses 30 --depth 5 --sessions 4 --start 12 --fallback-kw 0.2 --connections 0.8");
    let fault = r#"{ session = 2, who = { machine = 1 }, after_s = 4, for_s = 0.5, do = { kind = "kill", disk = "empty" } }"#;
    bench.write("faults.toml", &format!("fault = [{fault}]"));
    bench.succeed(
        "run case --out record --links lan --processes 3 --period-s 8 --layout real --faults faults.toml",
    );
    bench.succeed("verify case record --min-delay-ms 0");
    let Record { envelopes, kept, .. } = Record::read(&bench.path("record")).unwrap();
    let last = Vec::from_iter(envelopes.iter().filter(|row| row.session.0 == 4));
    assert!(last.iter().any(|row| row.allotment.limits.export_mw > 0.002));
    for row in last {
        assert!(
            kept.iter().any(|own| (own.device, own.session) == (row.device, Some(row.session))),
            "{row:?}"
        );
    }
}

#[test]
fn a_forecast_that_is_kept_from_every_bus_costs_only_its_session() {
    let bench = Bench::new(2);
    let fault = r#"{ session = 1, who = "all", do = { kind = "forecast", delivery = "never" } }"#;
    bench.write("faults.toml", &format!("fault = [{fault}]"));
    bench.succeed(
        "run case --out record --links lan --processes 2 --period-s 1 --layout real --faults faults.toml",
    );
    bench.succeed("verify case record");
    assert_eq!(events(&bench, Kind::Apply).len(), 30);
}

#[test]
fn devices_out_of_reach_fall_back_are_left_out_and_rejoin() {
    // Without caps, the inverters that are left out would break the voltage limit whatever the others did.
    let bench = Bench::generated("--buses 30 --depth 5 --sessions 3 --fallback-kw 1.5");
    let script = r#"fault = [{ session = 1, who = { share = 0.1 }, after_s = 7, for_s = 8, do = { kind = "unreachable" } }]"#;
    bench.write("faults.toml", script);
    bench.succeed(
        "run case --out record --links lan --processes 3 --period-s 8 --revert-s 4 --layout real --faults faults.toml",
    );
    bench.succeed("verify case record --min-delay-ms 0 --faults --share 1");
    let record = Record::read(&bench.path("record")).unwrap();
    let cut_off = bench.read("record/unreachable.txt").lines().count();
    assert_eq!((record.assumed.len(), record.fallbacks.len()), (cut_off, cut_off));
    assert!(cut_off > 0 && record.assumed.iter().all(|row| row.session.0 == 2), "{:?}", record.assumed);
}

/// Its host goes on renewing their setpoints for longer than their revert timers, and its standbys give them none.
#[test]
fn only_its_own_host_reaches_the_devices_of_a_site_that_is_cut_off() {
    let bench = Bench::generated("--buses 30 --depth 5 --sessions 3 --fallback-kw 1.5");
    let fault =
        r#"{ session = 1, who = { machine = 1 }, after_s = 10, for_s = 25, do = { kind = "site_cut_off" } }"#;
    bench.write("faults.toml", &format!("fault = [{fault}]"));
    bench.succeed(
        "run case --out record --links lan --processes 3 --failover --period-s 30 --revert-s 4 --layout real --faults faults.toml",
    );
    bench.succeed("verify case record --cold 2 --share 1");
    let verdict: serde_json::Value =
        serde_json::from_str(&bench.succeed("verify case record --format json")).unwrap();
    assert!(verdict["served"][1]["hidden"].as_u64() > Some(0));
    let (case, record) =
        (Case::read(&bench.path("case")).unwrap(), Record::read(&bench.path("record")).unwrap());
    let machines = bench.read("record/machines.csv");
    let is_cut_off = |device| {
        let bus = case.network().devices()[case.network().device_index(device).unwrap()].0;
        machines.lines().any(|line| line == format!("{},1", case.sites()[bus].bus))
    };
    let told_s = record.setpoints.iter().filter(|row| row.session.0 > 1 && is_cut_off(row.device));
    assert!(told_s.filter_map(|row| row.time_s).all(|time_s| time_s > 34.0));
    assert!(record.fallbacks.iter().filter(|row| is_cut_off(row.device)).all(|row| row.time_s > 34.0));
}

#[test]
fn nothing_is_decided_while_a_link_is_cut() {
    let bench = Bench::new(1);
    let script = r#"fault = [{ session = 1, who = "centre", for_s = 4, do = { kind = "cut" } }]"#;
    bench.write("faults.toml", script);
    bench.succeed("run case --out record --links lan --processes 2 --layout real --faults faults.toml");
    bench.succeed("verify case record --min-delay-ms 0 --faults --share 1");
    assert!(events(&bench, Kind::Decide)[0].time_s > 3.0);
}

#[test]
fn nothing_is_left_running_however_the_run_is_ended() {
    for signal in [Signal::INT, Signal::KILL] {
        let bench = Bench::new(2);
        let mut run = bench.start("run case --out record --links lan --processes 4");
        let logbook = bench.path("record/nodes/n3/record/n3.jsonl");
        wait_until("it is under way", || {
            std::fs::read_to_string(&logbook).is_ok_and(|text| text.contains("forecast"))
        });
        assert_eq!(processes_in(&bench.path(".")), 5);
        run.signal(signal);
        assert!(!run.0.wait().unwrap().success());
        wait_until("the nodes are gone", || processes_in(&bench.path(".")) == 0);
        assert_eq!(bench.path("record/events.csv").exists(), signal == Signal::INT);
    }
}

#[test]
fn what_cannot_be_done_is_refused() {
    let bench = Bench::new(1);
    bench.refuses("run case --out record --processes 31", "not 31");
    bench.write("faults.toml", r#"fault = [{ session = 1, who = "all", do = { kind = "disk_full" } }]"#);
    bench.refuses("run case --out record --faults faults.toml", "fault 1 of the script");
}

/// The batteries hold four seconds of their rating, so the nodes must narrow their ranges from the first session.
#[test]
fn nodes_keep_batteries_within_what_their_readings_allow() {
    let bench = Bench::generated("--buses 30 --depth 5 --sessions 4 --battery-hours 0.001");
    bench.succeed("run case --out record --links lan --processes 2 --period-s 5");
    bench.succeed("verify case record --min-delay-ms 0 --share 1");
    let readings = Record::read(&bench.path("record")).unwrap().charges;
    assert!(readings.iter().all(|row| (row.soc.unwrap() - 0.5).abs() < 0.02));
    assert!(readings.iter().any(|row| row.soc > Some(0.501)));
}

#[test]
fn an_unbalanced_feeder_runs_on_real_processes() {
    let bench = Bench::generated("--buses 30 --depth 5 --sessions 2 --unbalanced");
    assert!(
        bench.read("case/forecast.csv").lines().skip(1).any(|row| !row.ends_with(",,,")),
        "no row has a tap_pu"
    );
    bench.succeed("run case --out record --links lan --processes 3 --period-s 8");
    bench.succeed("verify case record --min-delay-ms 0 --share 1");
}
