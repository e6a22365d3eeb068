//! Standbys, on real processes.

use crate::host::{run_session, start_all};
use crate::inverters::Chain;
use crate::run::events;
use crate::support::{Bench, assert_says, wait_until};
use feederwide_record::Kind;
use rustix::process::Signal;
use serde_json::Value;

impl Chain {
    /// Every host stands by for the other two. Returns once session 1 is applied.
    fn with_standbys() -> Self {
        let fleet = Self::provision("--links lan --failover");
        let units = fleet.inverters.units("127.0.0.1", 0..2);
        fleet.hosts.iter().for_each(|host| host.drive(&format!("revert_s = 30\nwrite_delay_s = 2\n{units}")));
        start_all(&fleet.hosts);
        fleet.watch_until("each host runs its own bus", || (0..3).all(|bus| fleet.runs(bus, bus)));
        fleet.run_session(1, &[0, 1, 2]);
        fleet
    }

    fn runs(&self, host: usize, bus: usize) -> bool {
        self.hosts[host].buses().iter().any(|status| status["bus"] == bus)
    }

    fn failover(&self, host: usize) -> Value {
        self.hosts[host].status()["failover"].clone()
    }

    /// Waits until a host runs bus 1 and has read its inverter. Returns whether it takes that for the right one.
    fn accepts_inverter(&self, host: usize) -> bool {
        let is_accepted = std::cell::Cell::new(false);
        wait_until("it has read the inverter", || {
            let buses = self.hosts[host].buses();
            let Some(bus) = buses.iter().find(|status| status["bus"] == 1) else { return false };
            let device = &bus["devices"][0];
            is_accepted.set(device["state"] == "following" || device["state"] == "released");
            is_accepted.get()
                || device["problem"].as_str().is_some_and(|text| text.contains("another device"))
        });
        is_accepted.get()
    }

    /// Waits for something, and checks that both inverters keep the setpoints of `session` without a break.
    fn hold_until(&self, session: usize, what: &str, is_so: impl Fn() -> bool) {
        wait_until(what, || {
            let is_so = is_so();
            assert_eq!(self.sessions(), [Some(session); 2], "before {what}");
            is_so
        });
    }
}

#[test]
fn a_standby_takes_over_a_dead_hosts_inverter_and_hands_it_back_to_an_empty_disk() {
    let fleet = Chain::with_standbys();
    assert_eq!(fleet.hosts[2].metric("failures_tolerated"), 1.0);
    fleet.hosts[1].kill();
    fleet.run_session(2, &[0, 2]);
    let gauges = ["shards_standing_in", "hosts_down", "failures_tolerated"];
    assert_eq!(gauges.map(|name| fleet.hosts[2].metric(name)), [1.0, 1.0, 0.0]);
    assert_says(&fleet.hosts[2].shown(), "it stands in for host 1");

    std::fs::remove_dir_all(fleet.hosts[1].path("data")).unwrap();
    fleet.hosts[1].start();
    let has_applied = || fleet.hosts[1].get("/v1/buses")[0]["applied"]["session"] == 2;
    fleet.hold_until(2, "the home applies the session that it never saw", has_applied);
    assert!(!fleet.runs(2, 1));
}

#[test]
fn a_standby_that_has_handed_a_shard_back_accepts_a_device_that_has_been_replaced_since() {
    let fleet = Chain::with_standbys();
    fleet.hosts[1].kill();
    assert!(fleet.accepts_inverter(2));
    fleet.hosts[1].start();
    assert!(fleet.accepts_inverter(1));
    fleet.inverters.set_mood(0, "replaced");
    fleet.hosts[1].name_serial(0, "2");
    fleet.hosts[1].restart();
    assert!(fleet.accepts_inverter(1));
    fleet.hosts[1].kill();
    assert!(fleet.accepts_inverter(2), "the standby expects the former device");
}

/// Its state is all zeros, as if it had none.
#[test]
fn a_device_that_is_switched_off_is_still_known_to_be_after_a_restart_and_a_takeover() {
    let fleet = Chain::with_standbys();
    let wait_until_seen_off = |host: usize, when: &str| {
        wait_until(&format!("it is seen to be off {when}"), || {
            let buses = fleet.hosts[host].buses();
            let problem = buses.iter().find(|bus| bus["bus"] == 1).map(|bus| &bus["devices"][0]["problem"]);
            problem.and_then(Value::as_str).is_some_and(|text| text.contains("out of service"))
        })
    };
    fleet.inverters.set_mood(0, "running");
    fleet.run_session(2, &[0, 1, 2]);
    fleet.inverters.set_mood(0, "off");
    wait_until_seen_off(1, "at first");
    fleet.hosts[1].restart();
    wait_until_seen_off(1, "after a restart");
    fleet.hosts[1].kill();
    wait_until_seen_off(2, "after a takeover");
}

#[test]
fn a_standby_knows_the_serials_that_the_home_has_read() {
    let fleet = Chain::with_standbys();
    fleet.inverters.set_mood(0, "replaced");
    wait_until("the home leaves it out", || !fleet.accepts_inverter(1));
    fleet.hosts[1].kill();
    assert!(!fleet.accepts_inverter(2), "the standby drives a device that its home had left out");

    std::fs::remove_dir_all(fleet.hosts[1].path("data")).unwrap();
    fleet.hosts[1].start();
    assert!(!fleet.accepts_inverter(1), "it hands the shard back without the serials");
}

#[test]
fn a_host_that_wakes_after_a_takeover_writes_nothing_old() {
    let fleet = Chain::with_standbys();
    fleet.hosts[1].signal(Signal::STOP);
    fleet.run_session(2, &[0, 2]);
    fleet.hosts[1].signal(Signal::CONT);
    fleet.hold_until(2, "it has given up its bus", || !fleet.runs(1, 1));
    fleet.hold_until(2, "it has its bus back", || fleet.runs(1, 1));
    let renewals = fleet.first_inverter().renewals;
    fleet.hold_until(2, "it renews the setpoint", || fleet.first_inverter().renewals > renewals);
}

#[test]
fn a_host_without_a_majority_runs_nothing() {
    let fleet = Chain::with_standbys();
    fleet.hosts[0].kill();
    fleet.hosts[2].kill();
    fleet.hold_until(1, "its lease ends", || !fleet.runs(1, 1));
    assert_eq!(fleet.failover(1)["hosts_down"], serde_json::json!([0, 2]));
    assert_eq!(fleet.hosts[1].status()["ready"], false);
    fleet.hosts[1].give(2);
}

#[test]
fn keys_between_hosts_rotate_without_a_takeover() {
    let fleet = Chain::with_standbys();
    let keys = || fleet.hosts[0].read("host-keys.json");
    let old = keys();
    for _ in 0..3 {
        fleet.bench.succeed("rotate-keys bundles");
        for host in &fleet.hosts {
            host.signal(Signal::HUP);
            let received = || host.status()["datagrams"]["received"].as_u64().unwrap();
            let before = received();
            wait_until("heartbeats have come and gone", || received() > before + 4);
        }
    }
    assert!(old.split('"').filter(|word| word.len() == 64).all(|key| !keys().contains(key)));
    assert!((0..3).all(|host| fleet.failover(host)["rejected"] == 0 && fleet.runs(host, host)));
}

#[test]
fn sessions_commit_while_processes_die_freeze_and_go_deaf() {
    let bench = Bench::new(4);
    let script = r#"fault = [
        { session = 1, who = { machine = 1 }, on = "release", do = { kind = "kill" } },
        { session = 2, who = { machine = 4 }, for_s = 9, do = { kind = "pause" } },
        { session = 3, who = { machine = 5 }, for_s = 9, do = { kind = "cut", direction = "in" } },
    ]"#;
    bench.write("faults.toml", script);
    bench.succeed(
        "run case --out record --processes 8 --failover --period-s 20 --layout real --faults faults.toml",
    );
    bench.succeed("verify case record --faults --period-s 20 --share 1");
    let holders = Vec::from_iter(events(&bench, Kind::Restart).into_iter().filter_map(|row| row.reason));
    assert!(["host 2", "host 6"].iter().all(|standby| holders.iter().any(|holder| holder == standby)));
}

#[test]
fn sessions_commit_round_cuts_between_live_processes() {
    let bench = Bench::new(3);
    let script = r#"fault = [
        { session = 1, who = { machine = 1 }, do = { kind = "cut_path" } },
        { session = 2, who = { machine = 6 }, do = { kind = "cut_path", direction = "in" } },
    ]"#;
    bench.write("faults.toml", script);
    bench.succeed(
        "run case --out record --processes 8 --failover --period-s 20 --layout real --faults faults.toml",
    );
    bench.succeed("verify case record --faults --period-s 20 --share 1");
}

#[test]
fn a_dead_host_whose_name_no_longer_resolves_keeps_no_other_from_starting() {
    let bench = Bench::new(1);
    let hosts = bench.provision(3, "--links lan --failover");
    for host in &hosts[..2] {
        // A name with an empty label fails without a question to any name server.
        host.edit("sites.json", |text| text.replace(&hosts[2].address, "no..such:7400"));
        assert_says(
            &bench.succeed(&format!("validate {}", host.bundle)),
            "the peer no..such:7400 does not resolve",
        );
    }
    start_all(&hosts[..2]);
    run_session(&hosts[..2], 1);
}

#[test]
fn validate_names_the_devices_that_an_advisory_standby_lacks() {
    let bench = Bench::new(1);
    let hosts = bench.provision(3, "--links lan --failover");
    let line = format!("validate {} {} {}", hosts[0].bundle, hosts[1].bundle, hosts[2].bundle);
    bench.succeed(&line);
    let unit = |id| format!("{{ device = {id}, address = '127.0.0.1:502', unit = {} }},", id + 1);
    let units = format!("units = [{}]", String::from_iter((0..100).map(unit)));
    hosts[..2].iter().for_each(|host| host.drive(&units));
    assert_says(&bench.exits(&line, 1), &format!("{} is \"advisory\", but needs a driver", hosts[2].bundle));
    hosts[2].drive(&units);
    bench.succeed(&line);
}
