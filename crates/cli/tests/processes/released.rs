//! A running fleet that the last release has made goes over to this build host by host, and back, as the runbook says.

use crate::host::{Host, buses};
use crate::inverters::{Inverters, Seen, write_case};
use crate::support::{Bench, DAEMON, assert_says, on_loopback, wait_until};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

/// Each device's kind and make. An order caps the last.
const DEVICES: [(&str, &str); 3] =
    [("curved solar", "705-limit-capped"), ("solar capped at 700", "704-capped"), ("solar", "704-capped")];
const CAP_KW: f64 = 140.0;
/// By host.
const BUSES: [&str; 3] = ["0 1", "2", "3"];
/// The inverters are looked at so many times for each time that the hosts are asked, which costs far more.
const LOOKS_PER_QUESTION: usize = 20;

static RELEASED: LazyLock<PathBuf> = LazyLock::new(|| {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/released");
    let output = Command::new(script).stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "the last release does not build");
    String::from_utf8(output.stdout).unwrap().trim().into()
});

struct Fleet {
    bench: Bench,
    hosts: Vec<Host>,
    inverters: Inverters,
    /// Each host's history as it was last seen.
    histories: RefCell<Vec<String>>,
}

impl Fleet {
    /// It runs the release, follows session 1, and has a standing order.
    fn of_the_release(options: &str) -> Self {
        // Otherwise it would be built while the first host is down.
        LazyLock::force(&DAEMON);
        let bench = Bench::new(3);
        write_case(&bench, DEVICES.iter().map(|(kind, _)| *kind));
        let inverters = Inverters::start("inverters.py", "127.0.0.1", &DEVICES.map(|(_, make)| make));
        let addresses = on_loopback(BUSES.len());
        let lines = addresses.iter().zip(BUSES).map(|(address, buses)| format!("{address} {buses}\n"));
        bench.write("hosts", &String::from_iter(lines));
        let row = |(device, port)| format!("{device},{},unchecked,127.0.0.1:{port},7,2\n", device + 1);
        let rows = String::from_iter(inverters.ports.iter().enumerate().map(row));
        bench.write("register.csv", &format!("device,bus,serial,address,unit,write_delay_s\n{rows}"));
        let provision = "provision case --hosts hosts --out bundles --register register.csv --first-fleet";
        released_tool(&bench, &format!("{provision} {options}"));

        let hosts = Vec::from_iter(addresses.iter().map(|address| Host::at(&bench, address)));
        let fleet = Self { histories: vec![String::new(); hosts.len()].into(), bench, hosts, inverters };
        for host in &fleet.hosts {
            host.edit("node.toml", |text| text + "\n[history]\nevery_s = 1\n");
            fleet.start_release(host);
        }
        wait_until("each host is ready, and runs its own buses", || fleet.is_settled());
        released_tool(&fleet.bench, &format!("order cap bundles --device 2 --kw {CAP_KW}"));
        fleet.run_session(1);
        fleet
    }

    fn start_release(&self, host: &Host) {
        host.spawn(Command::new(RELEASED.join("feederwided")).arg("run").arg(host.path("")));
    }

    fn is_settled(&self) -> bool {
        let mut hosts = self.hosts.iter().zip(BUSES);
        hosts
            .all(|(host, own)| host.status()["ready"] == true && host.buses().len() == own.split(' ').count())
    }

    /// Waits for something. All the while the order must hold, and the inverters must pass the `check`.
    fn watch_until(&self, what: &str, check: impl Fn(&[Seen]), is_so: impl Fn() -> bool) {
        let mut looks = 0;
        wait_until(what, || {
            let seen = self.inverters.look();
            let is_capped = seen[2].p.into_iter().chain(seen[2].cap).any(|kw| kw <= CAP_KW + 1e-3);
            assert!(is_capped, "the cap is lost: {seen:?}");
            check(&seen);
            looks += 1;
            looks % LOOKS_PER_QUESTION == 0 && is_so()
        });
    }

    /// With the release's tools, which are upgraded last.
    fn run_session(&self, number: usize) {
        let (table, drawn) = (self.bench.read("case/forecast.csv"), format!("{},", 2 - number % 2));
        let rows = table.lines().filter_map(|row| Some(format!("{number},{}\n", row.strip_prefix(&drawn)?)));
        self.bench
            .write("table.csv", &format!("{}\n{}", table.lines().next().unwrap(), String::from_iter(rows)));
        let prices = "--energy-price 80 --loss-price 50";
        released_tool(&self.bench, &format!("publish bundles table.csv --session {number} {prices}"));
        self.watch_until("all follow it", |_| {}, || self.all_follow(number));
    }

    fn all_follow(&self, number: usize) -> bool {
        let all = buses(&self.hosts);
        let mut devices = all.iter().flat_map(|bus| bus["devices"].as_array().unwrap());
        all.len() == DEVICES.len() + 1
            && all.iter().all(|bus| bus["applied"]["session"] == number)
            && devices.all(|device| device["state"] == "following")
    }

    /// Ends a host's node and has `start` run the other release, which must keep the setpoints of session `number` in force.
    fn replace(&self, host: &Host, number: usize, start: impl Fn(&Host)) {
        self.check_histories();
        let held = |seen: &[Seen]| Vec::from_iter(seen.iter().map(|it| (it.p, it.q, it.cap, it.curve)));
        let before = self.inverters.look();
        host.kill();
        start(host);
        let is_kept = |seen: &[Seen]| {
            assert_eq!(held(seen), held(&before), "after {} has changed its release", host.name());
        };
        self.watch_until("it is back", is_kept, || self.is_settled() && self.all_follow(number));
        let settled = self.inverters.look();
        self.watch_until("every setpoint has been renewed", is_kept, || {
            self.inverters.look().iter().zip(&settled).all(|(now, then)| now.renewals > then.renewals)
        });
        self.check_histories();
    }

    fn check_histories(&self) {
        for (host, known) in self.hosts.iter().zip(self.histories.borrow_mut().iter_mut()) {
            let history = host.text("/v1/history.csv");
            let lost = Vec::from_iter(samples(known).difference(&samples(&history)).cloned());
            assert!(lost.is_empty(), "{} has lost {lost:?}", host.name());
            *known = history;
        }
    }
}

/// What both releases say of each sample in a history.
fn samples(history: &str) -> BTreeSet<[String; 4]> {
    let mut rows = history.lines().map(|line| Vec::from_iter(line.split(',')));
    let Some(header) = rows.next() else { return BTreeSet::new() };
    let columns = ["unix_s", "device", "session", "p_kw"]
        .map(|name| header.iter().position(|&column| column == name).expect(name));
    rows.map(|row| columns.map(|column| row[column].to_owned())).collect()
}

#[track_caller]
fn released_tool(bench: &Bench, line: &str) -> String {
    let mut command = Command::new(RELEASED.join("feederwide"));
    let output = command.args(line.split(' ')).current_dir(bench.path("")).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn upgrade_and_roll_back(options: &str) {
    let fleet = Fleet::of_the_release(options);
    let mut number = 1;
    for host in &fleet.hosts {
        fleet.replace(host, number, Host::start);
        number += 1;
        fleet.run_session(number);
    }
    assert_says(&fleet.bench.succeed("order status bundles"), "1 of 1 devices have complied");
    // The release must also keep what this build has ordered and lifted.
    fleet.bench.succeed("order cap bundles --device 1 --kw 0");
    fleet.bench.succeed("order lift bundles --all");
    fleet.bench.succeed(&format!("order cap bundles --device 2 --kw {CAP_KW}"));
    number += 1;
    fleet.run_session(number);

    for host in &fleet.hosts {
        fleet.replace(host, number, |host| fleet.start_release(host));
        number += 1;
        fleet.run_session(number);
    }
    assert_says(&released_tool(&fleet.bench, "order status bundles"), "1 of 1 devices have complied");
    let seen = fleet.inverters.look();
    assert!(seen[0].curve.is_some() && seen[1].p > Some(CAP_KW), "{seen:?}");
    assert!(seen.iter().all(|seen| seen.reverts == 0), "a setpoint has run out: {seen:?}");
    assert!(fleet.histories.borrow()[1..].iter().all(|history| samples(history).len() > number));
}

#[test]
fn nothing_is_lost_with_standbys() {
    upgrade_and_roll_back("--links lan --failover");
}

#[test]
fn nothing_is_lost_without_standbys() {
    upgrade_and_roll_back("--links lan");
}

/// Release 0.4.0 assumes a silent device after 35 s, unless each host of its tree says that it proves the ranges.
#[test]
fn a_half_upgraded_fleet_applies_a_late_session_without_assuming_its_silent_device() {
    let fleet = Fleet::of_the_release("--links lan");
    let [first, second, upgraded] = &fleet.hosts[..] else { unreachable!() };
    fleet.replace(upgraded, 1, Host::start);
    fleet.inverters.set_mood(0, "gone");
    let give = |host: &Host| {
        let (status, answer) = host.post("", "application/json", &host.forecast(2));
        assert_eq!(status, 200, "{answer}");
    };
    [first, upgraded].into_iter().for_each(give);
    std::thread::sleep(Duration::from_secs(36));
    give(second);
    wait_until("all have applied it", || {
        let all = buses(&fleet.hosts);
        assert!(all.iter().all(|bus| bus["phase"] != "failed"), "{all:?}");
        all.iter().all(|bus| bus["applied"]["session"] == 2)
    });
    let assumes =
        |bus: &serde_json::Value| bus["applied"]["assumed"].as_array().is_some_and(|own| !own.is_empty());
    assert!(!buses(&fleet.hosts).iter().any(assumes), "the policy is strict");
}
