//! Devices without a revert timer, through `change`, `deliver` and a fleet that is provisioned anew.

use crate::host::{Host, run_session, start_all};
use crate::inverters::{Inverters, write_case};
use crate::support::{Bench, DAEMON, assert_says, wait_until};
use rustix::process::Signal;
use std::fs;
use std::process::Command;

const CHANGE: &str = "change case --bundles bundles";
const REFUSAL: &str = "device 1 has no revert timer";

/// Hosts with these `buses` of a chain, whose devices follow session 1. Device 1 at bus 2 has no timer, is behind switch 1,
/// and has this `serial` in the register. It gives the serial 1.
fn fleet(buses: &[&str], serial: &str) -> (Bench, Vec<Host>, Inverters) {
    let bench = Bench::new(3);
    write_case(&bench, ["solar", "untimed solar"].into_iter());
    bench.write("case/switches.csv", "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n");
    let inverters = Inverters::start("inverters.py", "127.0.0.1", &["704", "704-timerless"]);
    let [first, second] = [0, 1].map(|device| inverters.ports[device]);
    let rows =
        format!("0,1,unchecked,127.0.0.1:{first},7,sunspec,8,2\n1,2,{serial},127.0.0.1:{second},7,sunspec,,");
    bench.write(
        "register.csv",
        &format!("device,bus,serial,address,unit,driver,revert_s,write_delay_s\n{rows}\n"),
    );
    let buses = Vec::from_iter(buses.iter().map(|own| own.to_string()));
    let hosts = bench.provision_buses(&buses, "--links lan --register register.csv --first-fleet");
    start_all(&hosts);
    run_session(&hosts, 1);
    wait_until("both follow", || inverters.look().iter().all(|seen| seen.p.is_some()));
    (bench, hosts, inverters)
}

fn change_and_reload(bench: &Bench, host: &Host, options: &str) {
    bench.succeed(&format!("{CHANGE} {options}"));
    let part: serde_json::Value = serde_json::from_str(&host.read("sites.json")).unwrap();
    host.signal(Signal::HUP);
    wait_until("it has reloaded", || host.text("/v1/status").contains(&part["revision"].to_string()));
}

/// One host, which has released device 1 as its section was switched out.
fn switched_out() -> (Bench, Vec<Host>, Inverters) {
    let (bench, hosts, inverters) = fleet(&["0 1 2"], "1");
    change_and_reload(&bench, &hosts[0], "--open 1");
    wait_until("it is released", || inverters.look()[1].p.is_none());
    (bench, hosts, inverters)
}

/// Stops the nodes, and puts a new fleet's bundles in the place of theirs. They keep their stores.
fn provision_anew(bench: &Bench, hosts: &[Host], options: &str) -> Vec<Host> {
    hosts.iter().for_each(Host::kill);
    bench.succeed(&format!("provision case --hosts hosts --out new --links lan{options}"));
    for host in hosts {
        fs::rename(host.path("data"), bench.path(&format!("new/{}/data", host.name()))).unwrap();
    }
    fs::remove_dir_all(bench.path("bundles")).unwrap();
    fs::rename(bench.path("new"), bench.path("bundles")).unwrap();
    hosts.iter().map(|host| Host::at(bench, &host.address)).collect()
}

fn start_anew(bench: &Bench, hosts: &[Host]) -> Vec<Host> {
    let hosts = provision_anew(bench, hosts, " --register bundles/register.csv");
    start_all(&hosts);
    hosts
}

#[test]
fn change_refuses_a_register_that_abandons_a_device_without_a_timer() {
    let (bench, hosts, _inverters) = fleet(&["0 1 2"], "1");
    let register = bench.read("bundles/register.csv");
    for (old, new) in [("sunspec", "advisory"), ("1,2,1,", "1,2,2,")] {
        bench.write("bundles/register.csv", &register.replace(old, new));
        bench.refuses(CHANGE, REFUSAL);
    }
    change_and_reload(&bench, &hosts[0], "--released 1");
    hosts[0].restart();
}

#[test]
fn deliver_installs_no_bundle_that_abandons_a_device_without_a_timer() {
    // So only the node knows that the new serial is another's.
    let (bench, hosts, _inverters) = fleet(&["0 1 2"], "unchecked");
    let copy = Command::new("cp").arg("-a").args(["bundles", "work"].map(|name| bench.path(name))).status();
    assert!(copy.unwrap().success());
    let deliver = || {
        let (daemon, pid) = (DAEMON.display(), hosts[0].pid());
        let login = format!("{daemon} install bundles/$NAME --reload 'kill -HUP {pid}'");
        let output = bench.command("deliver work --wait-s 0 --login").arg(login).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    bench.edit("work/register.csv", |text| text.replace("1,2,unchecked,", "1,2,2,"));
    bench.succeed("change case --bundles work");
    let said = deliver();
    assert_says(&said, "has refused its bundle");
    assert_says(&said, REFUSAL);
    hosts[0].restart();
    bench.succeed("change case --bundles work --released 1");
    assert_says(&deliver(), "Every host runs its newest bundle");
}

#[test]
fn a_new_fleet_takes_over_a_device_without_a_timer_that_is_switched_out() {
    let (bench, hosts, inverters) = switched_out();
    let hosts = start_anew(&bench, &hosts);
    // Nothing shows that the release has reached it, so no later fleet or change may forget it.
    bench.refuses(&format!("{CHANGE} --remove-device 1"), REFUSAL);
    let devices = bench.read("case/devices.csv");
    bench.write("case/devices.csv", devices.trim_end().rsplit_once('\n').unwrap().0);
    bench.refuses("provision case --hosts hosts --out new", REFUSAL);
    bench.write("case/devices.csv", &devices);

    change_and_reload(&bench, &hosts[0], "--close 1");
    hosts[0].wait_until_ready();
    wait_until("it has been read", || hosts[0].bus(2)["devices"][0]["step_kw"].is_number());
    hosts[0].run_session(2);
    wait_until("it follows", || inverters.look()[1].p.is_some());
}

#[test]
fn a_new_fleet_knows_that_a_removed_device_without_a_timer_was_released() {
    let (bench, hosts, _inverters) = switched_out();
    change_and_reload(&bench, &hosts[0], "--remove-device 1 --released 1");
    start_anew(&bench, &hosts);
}

#[test]
fn a_new_fleet_can_give_a_device_without_a_timer_to_another_host() {
    let (bench, hosts, inverters) = fleet(&["0 1", "2"], "1");
    bench.write("hosts", &format!("{} 2\n{} 0 1\n", hosts[0].address, hosts[1].address));
    let hosts = start_anew(&bench, &hosts);
    run_session(&hosts, 2);
    wait_until("both follow", || inverters.look().iter().all(|seen| seen.p.is_some_and(|kw| kw < 800.0)));
}

#[test]
fn validate_refuses_a_new_fleet_that_abandons_a_device_without_a_timer() {
    let (bench, hosts, _inverters) = fleet(&["0 1 2"], "1");
    let advisory = provision_anew(&bench, &hosts, "").remove(0);
    for command in ["validate", "run"] {
        bench.refuses(&format!("feederwided {command} {}", advisory.bundle), REFUSAL);
    }
}

#[test]
fn a_new_fleet_keeps_the_orders_of_the_former() {
    let (bench, hosts, inverters) = fleet(&["0 1 2"], "1");
    bench.succeed("order cap bundles --kw 140");
    let hosts = start_anew(&bench, &hosts);
    assert_says(&bench.succeed("order status bundles"), "2 of 2 devices have complied");
    run_session(&hosts, 2);
    wait_until("both follow", || hosts[0].status()["devices"]["following"] == 2);
    assert!(inverters.look().iter().all(|seen| seen.p.is_some_and(|kw| kw <= 140.001)));
}

/// The node should refuse that bundle, as it does with its disk, or release the device.
#[test]
#[should_panic(expected = "it keeps its setpoint for good")]
fn known_issue_an_empty_disk_abandons_a_removed_device_whose_hand_back_was_lifted_too_early() {
    let (bench, hosts, inverters) = fleet(&["0 1 2"], "1");
    let (host, forecast) = (&hosts[0], hosts[0].forecast(2));
    bench.succeed("order hand-back bundles --device 1");
    bench.succeed(&format!("{CHANGE} --remove-device 1"));
    crate::orders::lift_by_the_api(host);
    wait_until("it has been read since", || host.bus(2)["devices"][0]["step_kw"].is_number());
    assert_eq!(host.post("", "application/json", &forecast).0, 200);
    wait_until("it follows again", || inverters.look()[1].p.is_some());
    host.kill();
    fs::remove_dir_all(host.path("data")).unwrap();
    let mut node = bench.start(&format!("feederwided run bundles/{}", host.name()));
    let mut has_refused = || node.0.try_wait().unwrap().is_some();
    wait_until("it has refused or is ready", || {
        has_refused() || host.text("/v1/status").contains("\"ready\":true")
    });
    assert!(has_refused() || inverters.look()[1].p.is_none(), "it keeps its setpoint for good");
}
