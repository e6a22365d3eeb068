//! A fault script on many machines, as `docs/operate/many-machines.md` has it.

use crate::support::{Bench, Running, assert_says, curl, on_loopback, unix_s, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::process::Command;

const FLEET: &str = "--hosts hosts --faults faults.toml";

/// `scripts/machine.py`, which must be let to stop its nodes.
struct Machine(Running);

impl Drop for Machine {
    fn drop(&mut self) {
        self.0.signal(Signal::TERM);
        self.0.0.wait().unwrap();
    }
}

#[test]
fn a_dead_site_and_one_that_is_cut_off_hide_their_devices_and_the_rest_are_served() {
    let bench = Bench::generated("--region --buses 600 --trees 1 --sessions 1 --start 8");
    let plant = on_loopback(1).remove(0);
    let hosts = bench
        .provision(7, &format!("--links lan --emulate --layout real --failover --bench --plant {plant}"));
    let fault = |host, kind| format!("[[fault]]\nsession = 1\nwho.machine = {host}\ndo.kind = '{kind}'\n");
    bench.write(
        "faults.toml",
        &format!("lead_in_s = 15\n{}{}", fault(5, "site_dead"), fault(6, "site_cut_off")),
    );
    bench.succeed(&format!("outages case {FLEET} --out outages.json"));

    let timetable = format!("--outages outages.json --start {}", unix_s() as u64 + 30);
    let _plant = bench.start(&format!("plant --listen {plant} --record results {timetable}"));
    let mut machine = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/machine.py"));
    machine.args(hosts.iter().map(|host| &host.bundle)).args(timetable.split(' '));
    machine.args(["--disk", "disk", "--results", "results", "--program", env!("CARGO_BIN_EXE_feederwide")]);
    let _machine = Machine(Running(machine.current_dir(bench.path("")).spawn().unwrap()));

    let mut served = Value::Null;
    wait_until("the first host answers", || curl(&[&hosts[0].url("/v1/status")]).0 == 200);
    wait_until("the session is committed", || hosts[0].status()["phases"]["applied"].as_u64() > Some(0));
    wait_until("the record is sound", || {
        bench.succeed(&format!("merge case results {FLEET} --out record"));
        let verdict = bench.output("verify case record --share 1 --served 0.9 --format json");
        served = serde_json::from_slice::<Value>(&verdict.stdout).unwrap()["served"][0].take();
        verdict.status.success()
    });
    assert!(served["hidden"].as_u64() > Some(0) && served["served"].as_u64() > Some(0), "{served}");
    let (hidden, setpoints) = (bench.read("record/unreachable.txt"), bench.read("record/setpoints.csv"));
    let mut told = setpoints.lines().filter_map(|row| row.split(',').nth(2));
    assert_eq!(told.find(|&device| hidden.lines().any(|other| other == device)), None);
    assert!(hosts[..5].iter().map(|host| host.metric("takeovers_total")).sum::<f64>() >= 2.0);

    bench.succeed(&format!("merge case results {FLEET} --layout slow --out slow"));
    assert_says(&bench.read("slow/allowances.json"), "\"min_delay_s\": 0.05");

    let usage = bench.read(&format!("results/{}/usage.csv", hosts[0].name()));
    assert_says(&usage, "sent_bytes,received_bytes,sent,received\n");
    let last =
        Vec::from_iter(usage.lines().last().unwrap().split(',').map(|cell| cell.parse::<f64>().unwrap()));
    assert!(
        [last[4] / last[6], last[5] / last[7]].iter().all(|bytes| (29.0..1229.0).contains(bytes)),
        "{last:?}"
    );

    bench.write("faults.toml", &fault(5, "pause"));
    bench.refuses(&format!("outages case {FLEET} --out outages.json"), "fault 1 of the script");
}
