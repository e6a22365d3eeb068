//! The register's procedures, on real nodes with real SunSpec servers.

use crate::host::{Host, start_all};
use crate::inverters::{Chain, write_case};
use crate::support::{Bench, assert_says, wait_until};
use rustix::process::Signal;
use serde_json::Value;

const CHANGE: &str = "change case --bundles bundles";

/// Both inverters give the serial number 1, so only the first is held to it.
fn register_of(chain: &Chain) -> String {
    let [first, second] = [0, 1].map(|device| chain.inverters.ports[device]);
    format!(
        "device,bus,serial,address,unit,revert_s,write_delay_s
        0,1,1,127.0.0.1:{first},7,20,2
        1,2,unchecked,127.0.0.1:{second},7,,\n"
    )
}

/// A fleet that is provisioned with a register, and follows session 1.
fn registered() -> Chain {
    let mut chain = Chain::provision("--links lan");
    std::fs::remove_dir_all(chain.bench.path("bundles")).unwrap();
    chain.bench.write("register.csv", &register_of(&chain));
    let buses = ["0", "1", "2"].map(String::from);
    chain.hosts = chain.bench.provision_buses(&buses, "--links lan --register register.csv");
    start_all(&chain.hosts);
    chain.run_session(1, &[0, 1, 2]);
    chain
}

fn reload(host: &Host) {
    let part: Value = serde_json::from_str(&host.read("sites.json")).unwrap();
    host.signal(Signal::HUP);
    let status = || serde_json::from_str::<Value>(&host.text("/v1/status")).unwrap_or_default();
    wait_until("it has reloaded", || status()["bundle_revision"] == part["revision"]);
}

/// Only the bundles of affected hosts get new forecasts, so this names the trees as a publisher would.
fn publish(chain: &Chain, session: usize) {
    for host in &chain.hosts {
        let mut forecast: Value = serde_json::from_str(&host.forecast(session)).unwrap();
        forecast["trees"] = vec![chain.bench.read("bundles/trees").trim().parse::<u64>().unwrap()].into();
        assert_eq!(host.post("", "application/json", &forecast.to_string()).0, 200);
    }
}

#[test]
fn a_replacement_is_driven_and_nothing_commits_while_a_host_has_the_old_register() {
    let chain = registered();
    chain.inverters.set_mood(0, "replaced");
    chain.bench.edit("bundles/register.csv", |text| text.replace("0,1,1,", "0,1,2,"));
    assert_says(&chain.bench.succeed(CHANGE), "1 of 3 hosts are affected");
    assert_says(
        &chain.bench.succeed(CHANGE),
        &format!("still to be installed on {}.", chain.hosts[1].name()),
    );

    publish(&chain, 2);
    let reason = || chain.hosts[2].bus(2)["reason"].as_str().unwrap_or_default().to_owned();
    wait_until("it says why", || reason().contains("the hosts' bundles"));
    assert_eq!(chain.sessions()[1], Some(1));
    reload(&chain.hosts[1]);
    chain.watch_until("both follow", || chain.sessions() == [Some(2); 2]);
}

#[test]
fn a_device_moves_once_its_former_host_is_seen_to_have_let_it_go() {
    let chain = registered();
    let add = "--add-device device=0,bus=0,kind=solar,s_max_kva=1400,cost_p=0,cost_pp=200,cost_qq=50";
    chain.bench.edit("bundles/register.csv", |text| text.replace("0,1,1,", "0,0,1,"));
    chain.bench.refuses(&format!("{CHANGE} --remove-device 0 {add}"), "Remove device 0 first");
    chain.bench.succeed(&format!("{CHANGE} --remove-device 0"));
    let former = chain.hosts[1].name();
    chain
        .bench
        .refuses(&format!("{CHANGE} {add} --vouch-for {former}"), &format!("{former} may still drive it"));
    reload(&chain.hosts[1]);
    chain.bench.succeed(&format!("{CHANGE} {add}"));
    reload(&chain.hosts[0]);
    wait_until("it is released", || chain.hosts[0].bus(0)["devices"][0]["state"] == "released");
    assert_eq!(chain.sessions(), [None, Some(1)], "an unrelated bus releases nothing");
    chain.hosts.iter().for_each(Host::wait_until_ready);
    publish(&chain, 2);
    wait_until("both follow", || chain.sessions() == [Some(2); 2]);
}

#[test]
fn addresses_that_are_swapped_from_the_first_start_are_not_driven() {
    let chain = Chain::provision("--links lan");
    chain.inverters.set_mood(0, "replaced");
    let [first, second] = [0, 1].map(|device| chain.inverters.ports[device]);
    let rows = format!("0,1,2,127.0.0.1:{second},7\n1,2,1,127.0.0.1:{first},7\n");
    chain.bench.write("register.csv", &format!("device,bus,serial,address,unit\n{rows}"));
    chain.bench.succeed(&format!("{CHANGE} --register register.csv"));
    start_all(&chain.hosts);
    for bus in [1, 2] {
        let problem = || chain.hosts[bus].bus(bus)["devices"][0]["problem"].to_string();
        wait_until("it is refused", || problem().contains("another device answers"));
    }
}

#[test]
fn a_running_fleet_gets_its_register_and_keeps_its_setpoints() {
    let chain = Chain::provision("--links lan");
    for device in 0..2 {
        let units = chain.inverters.units("127.0.0.1", device..device + 1);
        chain.hosts[device + 1].drive(&format!("revert_s = 20\nwrite_delay_s = 2\n{units}"));
    }
    start_all(&chain.hosts);
    chain.run_session(1, &[0, 1, 2]);
    assert_says(&chain.bench.succeed("register case --bundles bundles"), "Fill in the serial of 2 devices");
    chain.bench.refuses("register case --bundles bundles", "making register.csv");
    let adopt = format!("{CHANGE} --register register.csv");
    chain.bench.refuses(&adopt, "row 2: serial is empty");
    let named = |text: String| text.replacen("1400,,", "1400,1,", 1).replacen("1400,,", "1400,unchecked,", 1);
    chain.bench.edit("register.csv", named);
    assert_says(&chain.bench.succeed(&adopt), "3 of 3 hosts are affected");
    chain.hosts.iter().for_each(reload);
    let renewals = chain.first_inverter().renewals;
    wait_until("it has been renewed", || {
        assert_eq!(chain.sessions(), [Some(1); 2]);
        chain.first_inverter().renewals > renewals + 2
    });
    chain.run_session(2, &[0, 1, 2]);

    chain.hosts[1].edit("node.toml", |text| text.replace("revert_s = 20", "revert_s = 180"));
    chain.bench.refuses(
        &format!("feederwided validate {}", chain.hosts[1].bundle),
        "differs from the fleet's register",
    );
    chain.bench.edit("bundles/register.csv", |text| text.replace(",20,2\n", ",25,2\n"));
    let said = chain.bench.succeed(CHANGE);
    assert_says(&said, "revert_s from 20 to 25");
    assert_says(&said, &format!("edited by hand, in: {}.", chain.hosts[1].name()));
}

#[test]
fn a_reload_takes_every_setting_or_says_that_it_has_not() {
    let chain = Chain::provision("--links lan");
    let host = &chain.hosts[1];
    host.drive(&chain.inverters.units("127.0.0.1", 0..1));
    host.name_serial(0, "2");
    host.start_logged();
    let device =
        || serde_json::from_str::<Value>(&host.text("/v1/buses/1")).unwrap_or_default()["devices"][0].clone();
    wait_until("it is refused", || device()["problem"].to_string().contains("another device answers"));
    host.edit("node.toml", |text| text.replace("serial = '2'", "serial = '1'"));
    host.signal(Signal::HUP);
    wait_until("it is accepted", || device()["step_kw"].is_number() && device()["problem"].is_null());

    host.edit("node.toml", |text| text.replace("data_dir = \"data\"", "data_dir = \"other\""));
    host.signal(Signal::HUP);
    wait_until("it says so", || host.read("log").contains("needs a restart"));
}

#[test]
fn a_mistake_in_a_unit_is_reported_at_its_line() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    host.drive("units = [\n{ device = 0, address = '127.0.0.1:502', unit = 1 },\n{ device = 1, address = '127.0.0.9', unit = 1 },\n]");
    let line = 1 + host.read("node.toml").lines().position(|line| line.contains("127.0.0.9'")).unwrap();
    bench.refuses(&format!("feederwided validate {}", host.bundle), &format!("line {line},"));
}

#[test]
fn removing_an_inverter_says_what_it_keeps() {
    let bench = Bench::new(3);
    write_case(&bench, ["curved solar capped at 300", "solar"].into_iter());
    bench.one_host();
    let said = bench.succeed(&format!("{CHANGE} --remove-device 0 1"));
    assert_says(&said, "Device 0 keeps its fallback cap of 300 kW and curve");
    assert!(!said.contains("Device 1"), "{said}");
}
