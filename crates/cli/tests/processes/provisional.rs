//! Provisional forecasts on real nodes.

use crate::host::{Host, buses, wait_until_applied};
use crate::support::{Bench, assert_says, unix_s, wait_until};
use feederwide_record::Record;

const PATH: &str = "/v1/provisional-forecasts";

fn bench_with_provisional(sessions: u32) -> Bench {
    Bench::generated(&format!("--buses 30 --depth 5 --sessions {sessions} --provisional"))
}

/// Posts the first of the bundle's provisional forecasts, which is for session 2.
fn post_provisional(host: &Host) {
    let lines = host.read("provisional.jsonl");
    let dated =
        lines.lines().next().unwrap().replacen('{', &format!(r#"{{"issued_unix_s":{},"#, unix_s()), 1);
    let (status, answer) = host.post_to(PATH, "application/json", &dated);
    assert_eq!(status, 200, "{answer}");
}

#[test]
fn a_node_without_its_forecast_uses_the_provisional_one_from_its_disk_and_says_so() {
    let hosts = bench_with_provisional(3).fleet(2, "--links lan");
    post_provisional(&hosts[1]);
    hosts[1].restart();
    hosts[1].wait_until_ready();
    let status = hosts[1].status();
    assert!(status["provisional_session"] == 2 && status["session"] == 0, "{status}");

    hosts[0].give(2);
    wait_until_applied(&hosts, 2);
    let provisional = |host: &Host| host.metric("provisional_buses") as usize;
    assert_eq!([provisional(&hosts[0]), provisional(&hosts[1])], [0, hosts[1].buses().len()]);
    assert_says(&hosts[1].shown(), "used its provisional one");

    hosts.iter().for_each(|host| host.give(3));
    hosts[1].wait_until_applied(3);
    assert_eq!(provisional(&hosts[1]), 0);
}

#[test]
fn rows_of_provisional_csv_can_be_posted_as_they_are() {
    let bench = bench_with_provisional(2);
    let host = bench.one_host();
    host.start();
    let rows = bench.read("case/provisional.csv");
    let path = format!("{PATH}?session=2&{}", bench.issue_and_trees(0.0));
    assert_eq!(host.post_to(&format!("{path}&energy_price=80"), "text/csv", &rows).0, 422);
    assert_eq!(host.post_to(&path, "text/csv", &rows).0, 200);
    assert_eq!(host.bus(7)["provisional_forecast"], 2);
}

#[test]
fn a_standby_that_takes_over_has_the_provisional_forecasts_that_only_it_was_given() {
    let hosts = bench_with_provisional(2).fleet(6, "--links lan --failover");
    hosts[0].kill();
    hosts[1..].iter().for_each(post_provisional);
    wait_until("a standby runs the lost buses", || buses(&hosts[1..]).len() == 30);
    assert!(buses(&hosts[1..]).iter().all(|bus| bus["provisional_forecast"] == 2));

    wait_until("all are ready", || hosts[1..].iter().all(|host| host.status()["ready"] == true));
    hosts[5].give(2);
    wait_until_applied(&hosts[1..], 2);
}

#[test]
fn run_records_exactly_the_buses_whose_forecasts_were_withheld() {
    let bench = bench_with_provisional(2);
    let fault = r#"{ session = 2, who = { share = 0.3 }, do = { kind = "forecast", delivery = "never" } }"#;
    bench.write("faults.toml", &format!("fault = [{fault}]"));
    bench.succeed(
        "run case --out record --links lan --processes 3 --period-s 3 --layout real --faults faults.toml",
    );
    bench.succeed("verify case record --min-delay-ms 0 --faults --share 1");
    let mut assumed =
        Vec::from_iter(Record::read(&bench.path("record")).unwrap().assumed.iter().map(|row| row.bus.0));
    assumed.sort_unstable();
    let withheld: Vec<u64> =
        bench.read("record/unforecast.txt").lines().map(|bus| bus.parse().unwrap()).collect();
    assert!(assumed.len() == 9 && assumed == withheld, "{assumed:?}, {withheld:?}");
}

#[test]
fn the_feeder_posts_them_a_period_early() {
    let bench = bench_with_provisional(2);
    let host = bench.one_host();
    host.start();
    let _feeder = bench.start(&format!("feed {} --start {}", host.bundle, unix_s() as u64 + 1));
    wait_until("it has come", || host.status()["provisional_session"] == 2);
    assert_ne!(host.status()["session"], 2);
}
