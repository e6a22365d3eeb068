//! Orders reach just the devices that they are for, through changes of the fleet, and `order` fails unless they have.

use crate::broker::Broker;
use crate::host::{Host, start_all};
use crate::inverters::{Inverters, write_case};
use crate::orders::most_kw;
use crate::support::{Bench, assert_says, curl, wait_until};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::fs;

const SWITCHES: &str = "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n";

/// A chain in which bus `n` has inverter `n - 1`.
fn chain_of(inverters: usize) -> Bench {
    let bench = Bench::new(3);
    write_case(&bench, std::iter::repeat_n("solar", inverters));
    bench
}

/// Starts hosts that each have the buses up to one of these `ends`, and drive their inverters.
fn start(bench: &Bench, ends: &[usize]) -> (Vec<Host>, Inverters) {
    let ranges =
        Vec::from_iter(ends.iter().scan(0, |next, &end| Some(std::mem::replace(next, end + 1)..=end)));
    let buses =
        Vec::from_iter(ranges.iter().map(|own| String::from_iter(own.clone().map(|bus| format!("{bus} ")))));
    let hosts = bench.provision_buses(&buses, "--links lan");
    let inverters = Inverters::start("inverters.py", "127.0.0.1", &vec!["704-capped"; ends[ends.len() - 1]]);
    for (host, own) in hosts.iter().zip(ranges) {
        let units = inverters.units("127.0.0.1", own.start().saturating_sub(1)..*own.end());
        host.drive(&format!("write_delay_s = 2\n{units}"));
    }
    start_all(&hosts);
    (hosts, inverters)
}

fn post(host: &Host, orders: Value) -> (u16, String) {
    host.post_to("/v1/orders", "application/json", &json!({ "orders": orders }).to_string())
}

fn cap_of(number: usize, device: usize) -> Value {
    json!({ "number": number, "action": "cap_export", "kw": 0, "devices": [device] })
}

fn ordered_devices(host: &Host) -> Vec<u64> {
    wait_until("it answers", || host.status().is_object());
    host.get("/v1/orders")["devices"]
        .as_array()
        .unwrap()
        .iter()
        .map(|one| one["device"].as_u64().unwrap())
        .collect()
}

fn register([first, second]: [&str; 2]) -> String {
    format!("device,bus,serial,address,unit\n0,1,{first},127.0.0.1:502,1\n1,2,{second},127.0.0.1:502,2\n")
}

fn copy(bench: &Bench, from: &str, to: &str, files: &[&str]) {
    fs::create_dir_all(bench.path(to)).unwrap();
    files
        .iter()
        .for_each(|file| _ = fs::copy(bench.path(from).join(file), bench.path(to).join(file)).unwrap());
}

#[test]
fn a_small_host_reads_many_orders_and_all_of_them_are_lifted() {
    let bench = chain_of(8);
    let host = bench.fleet(1, "--links lan").remove(0);
    let mut orders = Vec::from_iter((0..200).map(|number| cap_of(number + 1, number / 8)));
    orders.iter_mut().for_each(|order| order["reason"] = "x".repeat(200).into());
    assert_eq!(post(&host, orders.into()).0, 200);
    bench.succeed("order lift bundles --all --wait-s 60");
    assert!(ordered_devices(&host).is_empty() && host.get("/v1/orders")["kept"].is_null());
}

#[test]
fn all_orders_are_lifted_at_a_host_that_answers_late() {
    let bench = chain_of(2);
    let hosts = bench.provision_buses(&["0 1", "2"].map(String::from), "--links lan");
    start_all(&hosts);
    (0..2).for_each(|at| assert_eq!(post(&hosts[at], json!([cap_of(at + 1, at)])).0, 200));
    hosts[1].kill();
    std::thread::scope(|scope| {
        let mut lifting = bench.command("order lift bundles --all --wait-s 120");
        scope.spawn(move || assert!(lifting.output().unwrap().status.success()));
        wait_until("the first is lifted", || ordered_devices(&hosts[0]).is_empty());
        hosts[1].start();
    });
    assert!(ordered_devices(&hosts[1]).is_empty());
}

#[test]
fn a_host_refuses_another_order_under_a_number_that_it_has() {
    let bench = chain_of(1);
    let host = bench.fleet(1, "--links lan").remove(0);
    let cap = |kw| post(&host, json!([{ "number": 1, "action": "cap_export", "kw": kw }])).0;
    assert_eq!([5, 5, 0].map(cap), [200, 200, 409]);
}

#[test]
fn a_subtree_grows_over_any_number_of_hosts_and_a_stale_case_or_roster_is_named() {
    let bench = chain_of(4);
    bench.edit("case/buses.csv", |text| text.replace("\n2,1,", "\n2,0,"));
    bench.write("case/switches.csv", &format!("{SWITCHES}1,2,3,true,0,0,\n2,1,3,false,0.004,0.004,\n"));
    let (hosts, inverters) = start(&bench, &[1, 3, 4]);
    bench.succeed("order cap bundles --kw 0 --below 1 --case case --wait-s 60");
    copy(&bench, "case", "stale", &["buses.csv", "devices.csv", "switches.csv"]);
    copy(&bench, "bundles", "stale", &["roster.json", "tokens.json"]);
    bench.succeed("change case --bundles bundles --open 1 --close 2");
    hosts.iter().for_each(Host::kill);
    start_all(&hosts);
    assert_says(&bench.succeed("order status bundles --wait-s 60"), "3 of 3 devices have complied");
    assert_eq!(
        Vec::from_iter(inverters.look().iter().map(|seen| most_kw(seen) == 0.0)),
        [true, false, true, true]
    );

    wait_until("it knows its tree", || hosts[0].bus(1)["tree"].is_number());
    assert_says(
        &bench.exits("order status stale --memory bundles/.published --wait-s 5", 1),
        "the roster is of another network",
    );
    assert_says(&bench.exits("order cap bundles --kw 0 --below 2 --case stale", 1), "The case in stale");
}

#[test]
fn a_device_that_its_host_does_not_know_yet_fails_the_order() {
    let bench = chain_of(1);
    let _running = start(&bench, &[1]);
    let row = "device=9,bus=1,kind=solar,s_max_kva=10,cost_p=-15,cost_pp=1000,cost_qq=200";
    bench.succeed(&format!("change case --bundles bundles --add-device {row}"));
    assert_says(&bench.exits("order cap bundles --kw 0 --wait-s 8", 1), "no host has device 9");
}

#[test]
fn a_section_that_is_switched_out_gets_its_named_cap_and_counts_in_a_total() {
    let bench = chain_of(2);
    bench.write("case/switches.csv", &format!("{SWITCHES}1,1,2,true,0,0,\n"));
    let (hosts, _inverters) = start(&bench, &[2]);
    hosts[0].kill();
    bench.exits("order cap bundles --kw 700 --device 0,1 --wait-s 1", 1);
    bench.succeed("change case --bundles bundles --open 1");
    hosts[0].start();
    assert_says(&bench.succeed("order status bundles --wait-s 60"), "2 of 2 devices have complied");
    assert_says(
        &bench.succeed("order cap bundles --total-kw 280 --case case --wait-s 60"),
        "at 10% of its rating",
    );
}

#[test]
fn neither_another_desk_nor_a_crash_erases_the_order_that_waits_at_the_broker() {
    let bench = chain_of(1);
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let running = broker.start_with("persistence true");
    bench.exits("order cap bundles --broker broker --kw 0 --wait-s 3", 1);
    bench.exits("order status bundles --broker broker --memory elsewhere --wait-s 3", 1);
    let settings = bench.read("mosquitto.conf");
    let file = settings.lines().find_map(|line| line.strip_prefix("persistence_file ")).unwrap();
    wait_until("the broker has saved it", || {
        fs::read(bench.path(file)).is_ok_and(|saved| String::from_utf8_lossy(&saved).contains("cap_export"))
    });
    running.signal(rustix::process::Signal::KILL);
    drop(running);
    let _running = broker.start_with("persistence true");
    hosts[0].start();
    wait_until("it has the order", || ordered_devices(&hosts[0]) == [0]);
}

#[test]
fn the_shared_log_is_used_although_the_memory_beside_it_cannot_be() {
    let bench = chain_of(1);
    bench.one_host();
    bench.exits("order cap bundles --kw 0 --wait-s 1", 1);
    fs::remove_file(bench.path("bundles/.published/memory.db")).unwrap();
    fs::create_dir(bench.path("bundles/.published/memory.db")).unwrap();
    bench
        .command("order lift bundles --all --wait-s 1")
        .env("XDG_STATE_HOME", bench.path("own"))
        .output()
        .unwrap();
    assert_says(&bench.read("bundles/.published/orders.jsonl"), "is_lifted");
}

#[test]
fn a_new_fleet_has_the_orders_that_the_former_took_until_it_stopped() {
    let bench = chain_of(3);
    let host = bench.fleet(1, "--links lan").remove(0);
    bench.succeed("provision case --hosts hosts --links lan --out new");
    assert_eq!(post(&host, json!([cap_of(1, 0)])).0, 200);
    host.kill();
    bench.exits("order cap bundles --kw 0 --device 1 --wait-s 1", 1);
    copy(
        &bench,
        &format!("new/{}", host.name()),
        &format!("bundles/{}", host.name()),
        &["sites.json", "keys.json"],
    );
    copy(&bench, "bundles", "new", &["tokens.json"]);
    host.start();
    assert_eq!(ordered_devices(&host), [0]);
    host.restart();
    wait_until("the log's order is delivered", || {
        bench.output("order status new --wait-s 2");
        ordered_devices(&host) == [0, 1]
    });
}

#[test]
fn a_switched_out_device_of_a_silent_host_is_not_removed_under_a_cap_for_the_fleet() {
    let bench = chain_of(2);
    bench.write("case/switches.csv", &format!("{SWITCHES}1,1,2,true,0,0,\n"));
    bench.provision(1, "--links lan");
    bench.succeed("change case --bundles bundles --open 1");
    bench.exits("order cap bundles --kw 0 --wait-s 1", 1);
    bench.refuses("change case --bundles bundles --remove-device 1", "an order caps device 1");
}

#[test]
fn a_device_under_an_order_is_neither_renumbered_nor_removed() {
    let bench = chain_of(2);
    bench.write("register.csv", &register(["A", "B"]));
    bench.provision(1, "--links lan --register register.csv");
    bench.exits("order cap bundles --kw 0 --device 0 --wait-s 1", 1);
    bench.refuses("change case --bundles bundles --remove-device 0", "an order caps device 0");
    bench.write("bundles/register.csv", &register(["B", "A"]));
    let provision = "provision case --hosts hosts --out new --register bundles/register.csv";
    bench.refuses("change case --bundles bundles", "names device 0");
    bench.refuses(provision, "names device 0");
    bench.exits("order lift bundles --all --wait-s 1", 1);
    bench.succeed(provision);
}

#[test]
fn status_names_a_device_that_has_not_taken_an_order() {
    let bench = chain_of(1);
    let (hosts, inverters) = start(&bench, &[1]);
    drop(inverters);
    assert_eq!(post(&hosts[0], json!([cap_of(1, 0)])).0, 200);
    assert_says(&hosts[0].shown(), "it has not taken an order");
}

#[test]
fn a_lifting_reaches_a_host_whose_device_has_left_the_roster() {
    let bench = chain_of(2);
    let host = bench.fleet(1, "--links lan").remove(0);
    wait_until("it has the order", || {
        bench.output("order hand-back bundles --device 1 --wait-s 3");
        ordered_devices(&host) == [1]
    });
    host.kill();
    bench.succeed("change case --bundles bundles --remove-device 1");
    assert_says(&bench.exits("order lift bundles --all --wait-s 1", 1), "no answer from");
    host.start();
    bench.succeed("order status bundles --wait-s 60");
    assert!(host.get("/v1/orders")["kept"].is_null());
}

#[test]
fn a_switched_out_device_that_has_not_complied_is_counted() {
    let bench = chain_of(2);
    bench.write("case/switches.csv", &format!("{SWITCHES}1,1,2,true,0,0,\n"));
    let (hosts, inverters) = start(&bench, &[2]);
    assert_eq!(post(&hosts[0], json!([cap_of(1, 1)])).0, 200);
    hosts[0].kill();
    assert_says(&bench.exits("order status bundles --wait-s 3", 1), "Connection refused");
    drop(inverters);
    bench.succeed("change case --bundles bundles --open 1");
    hosts[0].start();
    wait_until("it is counted", || hosts[0].status()["noncompliant_devices"] == 1);
    wait_until("it is a problem", || hosts[0].shown().contains("have not complied with an order"));
    let page = std::net::TcpListener::bind((hosts[0].ip(), 0)).unwrap().local_addr().unwrap();
    let _watch = bench.start(&format!("watch case --bundles bundles --listen {page}"));
    let view = || curl(&[&format!("http://{page}/view.json"), "--compressed"]).1;
    wait_until("the live view lists it", || view().contains("have not complied with an order"));
    bench.refuses("change case --bundles bundles --remove-device 1 --plain-http", "an order caps device 1");
}

#[test]
fn a_late_order_follows_its_inverter_into_a_renumbered_fleet() {
    let bench = chain_of(2);
    bench.write("register.csv", &register(["A", "B"]));
    bench.provision(1, "--links lan --register register.csv");
    bench.write("register.csv", &register(["B", "A"]));
    bench.succeed("provision case --hosts hosts --out new --register register.csv");
    bench.exits("order cap bundles --kw 0 --device 0 --wait-s 1", 1);
    bench.refuses("change case --bundles new --remove-device 1", "an order caps device 1");
}

fn lose_disk(host: &Host) {
    host.kill();
    fs::remove_dir_all(host.path("data")).unwrap();
}

#[test]
fn a_host_without_standbys_keeps_its_orders_through_the_loss_of_its_disk_and_a_new_token() {
    for is_upgraded in [false, true] {
        let bench = chain_of(2);
        let (hosts, inverters) = start(&bench, &[1, 2]);
        bench.succeed("order cap bundles --kw 0 --device 1 --wait-s 60");
        crate::host::run_session(&hosts, 1);
        lose_disk(&hosts[1]);
        if is_upgraded {
            fs::remove_file(hosts[1].path("deposit-secret.json")).unwrap();
            bench.succeed("rotate-keys bundles");
        }
        hosts[1].write("token", "a-token-that-nobody-has-seen");
        let successor = Host::at(&bench, &hosts[1].address);
        successor.start();
        wait_until("it has its order back", || {
            assert_eq!(most_kw(&inverters.look()[1]), 0.0);
            ordered_devices(&successor) == [1]
        });
    }
}

#[test]
fn a_host_without_any_neighbour_keeps_a_cap_that_it_finds_and_gets_its_orders_with_the_next_forecast() {
    let bench = chain_of(2);
    let (hosts, inverters) = start(&bench, &[2]);
    bench.succeed("order cap bundles --kw 0 --device 1 --wait-s 60");
    lose_disk(&hosts[0]);
    start_all(&hosts);
    wait_until("it has found the cap", || {
        assert_eq!(most_kw(&inverters.look()[1]), 0.0);
        ordered_devices(&hosts[0]).is_empty()
            && hosts[0].get("/v1/buses/2").to_string().contains("order status")
    });
    let table = crate::publish::table(&bench, 1);
    bench.succeed(&format!("publish bundles {table} --session 1 --energy-price 80 --loss-price 50"));
    assert_eq!(ordered_devices(&hosts[0]), [1]);
    wait_until("the session is applied", || {
        assert_eq!(most_kw(&inverters.look()[1]), 0.0);
        // A session does not wait for a device that has had a problem, so that one may be left out.
        hosts[0].get("/v1/buses/2")["applied"]["session"] == 1
    });
    bench.succeed("order status bundles");
}

#[test]
fn status_fails_while_a_host_lacks_an_order_that_the_log_lacks_too() {
    let bench = chain_of(2);
    let (hosts, _inverters) = start(&bench, &[1, 2]);
    let scopes = [json!({}), json!({ "devices": [0, 1] }), json!({ "buses": [1], "is_subtree": true })];
    for (number, mut order) in (1..).zip(scopes) {
        (order["number"], order["action"], order["kw"]) = (json!(number), json!("cap_export"), json!(0));
        assert_eq!(post(&hosts[0], json!([order])).0, 200);
        let said = bench.exits("order status bundles --wait-s 1", 1);
        assert_says(&said, &format!("missed or lifted: order {number} at {}", hosts[1].name()));
        bench.succeed(&format!("order lift bundles {number} --wait-s 60"));
    }
}

#[test]
fn an_order_that_no_log_has_follows_its_inverter_through_a_renumbering() {
    for is_restarted in [false, true] {
        let bench = chain_of(2);
        let (hosts, inverters) = start(&bench, &[2]);
        let host = &hosts[0];
        assert_eq!(post(host, json!([cap_of(1, 0)])).0, 200);
        wait_until("it complies", || host.get("/v1/orders")["devices"][0]["compliance"] == "complied");
        host.name_serial(0, "1");
        host.edit("node.toml", |text| text.replace("device = 0", "device = 7"));
        for file in ["devices.csv", "forecast.csv"] {
            bench.edit(&format!("case/{file}"), |text| renumbered(&text, "0", "7"));
        }
        fs::remove_file(bench.path("bundles/names.json")).ok();
        bench.succeed("change case --bundles bundles");
        if is_restarted {
            host.restart()
        } else {
            host.signal(rustix::process::Signal::HUP)
        }
        wait_until("the order has followed it", || {
            assert_eq!(most_kw(&inverters.look()[0]), 0.0);
            ordered_devices(host) == [7]
        });
    }
}

/// A table with one device under another number.
fn renumbered(table: &str, from: &str, to: &str) -> String {
    let column = table.lines().next().unwrap().split(',').position(|name| name == "device").unwrap();
    let row = |line: &str| {
        let cells = line
            .split(',')
            .enumerate()
            .map(|(at, cell)| if (at, cell) == (column, from) { to } else { cell });
        Vec::from_iter(cells).join(",") + "\n"
    };
    table.lines().map(row).collect()
}

/// Each order is for one device, and one host at a time is down. Only the commands that succeed are judged.
#[test]
fn every_order_command_that_succeeds_in_a_random_series_is_true() {
    let (bench, mut random) = (chain_of(3), StdRng::seed_from_u64(1));
    let (hosts, inverters) = start(&bench, &[1, 2, 3]);
    let cap = |device| format!("order cap bundles --kw 0 --device {device} --wait-s 2");
    let succeeds = |line: &str| bench.output(line).status.success();
    let (mut capped, mut down, mut successes) = ([false; 3], None::<usize>, 0);
    bench.succeed("order cap bundles --kw 0 --wait-s 60");
    bench.succeed("order lift bundles --all --wait-s 60");
    let mut backup = bench.read("bundles/.published/orders.jsonl");
    for step in 0..40 {
        let (own, other) = (random.random_range(..3_usize), random.random_range(..3_usize));
        let has_succeeded = match random.random_range(0..10) {
            0 | 1 => std::thread::scope(|scope| {
                let second = scope.spawn(|| succeeds(&cap(other)));
                capped[own] |= succeeds(&cap(own));
                capped[other] |= second.join().unwrap();
                false
            }),
            2 => {
                let _interrupted = bench.start(&cap(own));
                std::thread::sleep(std::time::Duration::from_millis(random.random_range(0..60)));
                false
            }
            3 => {
                capped = [false; 3];
                let is_lifted = succeeds("order lift bundles --all --wait-s 2");
                let is_free = |host: &Host| down.is_none() && ordered_devices(host).is_empty();
                assert!(!is_lifted || hosts.iter().all(is_free), "step {step}: an order is left");
                is_lifted
            }
            4 if down.is_none() => {
                hosts[own].kill();
                down = Some(own);
                false
            }
            5 => {
                backup = bench.read("bundles/.published/orders.jsonl");
                false
            }
            6 => {
                bench.write("bundles/.published/orders.jsonl", &backup);
                false
            }
            _ => {
                if let Some(host) = down.take_if(|_| random.random_bool(0.7)) {
                    hosts[host].start();
                    hosts[host].wait_until_ready();
                }
                let is_well = succeeds("order status bundles --wait-s 2");
                assert!(!is_well || down.is_none(), "step {step}: a host is down");
                let is_held =
                    |device: usize| !capped[device] || ordered_devices(&hosts[device]) == [device as u64];
                assert!(!is_well || (0..3).all(is_held), "step {step}: an order is lost");
                is_well
            }
        };
        successes += usize::from(has_succeeded);
        for (device, seen) in inverters.look().iter().enumerate().filter(|&(device, _)| capped[device]) {
            assert_eq!(most_kw(seen), 0.0, "step {step}: device {device} is free");
        }
    }
    assert!(successes > 0, "no command has succeeded");
}

/// Returns once the inverter would keep that cap by itself.
fn cap_second_by_the_api(host: &Host) {
    assert_eq!(post(host, json!([cap_of(1, 1)])).0, 200);
    wait_until("it keeps the cap", || {
        let report = host.get("/v1/orders");
        let own = report["devices"].as_array().unwrap().iter().find(|one| one["device"] == 1).unwrap();
        own["compliance"] == "complied" && own["is_lasting"] == true
    });
}

/// The number under which a host lists what it has lost, once it does.
fn number_of_lost(host: &Host) -> u64 {
    let lost = || host.get("/v1/orders")["kept"].as_array()?.iter().find(|it| it["is_lost"] == true).cloned();
    wait_until("it lists what it has lost", || lost().is_some());
    lost().unwrap()["number"].as_u64().unwrap()
}

/// The log has a looser cap that stands, and one that is just as tight and was lifted before.
#[test]
fn a_found_cap_that_the_log_lacks_ends_only_when_it_is_lifted() {
    let bench = chain_of(2);
    let (hosts, inverters) = start(&bench, &[2]);
    let (host, is_capped) = (&hosts[0], || most_kw(&inverters.look()[1]) == 0.0);
    bench.succeed("order cap bundles --kw 0 --wait-s 60");
    bench.succeed("order lift bundles --all --wait-s 60");
    bench.succeed("order cap bundles --kw 100 --wait-s 60");
    wait_until("that has taken its place", || inverters.look().iter().all(|seen| most_kw(seen) > 0.0));
    cap_second_by_the_api(host);
    lose_disk(host);
    start_all(&hosts);
    wait_until("it has found the cap", || host.get("/v1/buses/2").to_string().contains("order status"));

    let table = crate::publish::table(&bench, 1);
    bench.succeed(&format!("publish bundles {table} --session 1 --energy-price 80 --loss-price 50"));
    wait_until("the session is applied", || host.get("/v1/buses/2")["applied"]["session"] == 1);
    for (memory, is_restarted) in [("bundles/.published", true), ("elsewhere", false)] {
        let said = bench.output(&format!("order status bundles --memory {memory} --wait-s 10"));
        assert!(is_capped(), "the cap is lost");
        assert_eq!(said.status.code(), Some(1));
        assert_says(&String::from_utf8_lossy(&said.stdout), "device 1 keeps a cap that no order explains");
        if is_restarted {
            host.kill();
            start_all(&hosts);
            number_of_lost(host);
        }
    }
    bench.succeed(&format!("order lift bundles {} --wait-s 60", number_of_lost(host)));
    wait_until("the log's cap holds in its place", || (1.0..=100.0).contains(&most_kw(&inverters.look()[1])));
    bench.succeed("order status bundles --wait-s 60");
}

#[test]
fn a_host_that_has_lost_its_disk_its_token_and_its_deposit_s_key_says_so_and_keeps_the_cap() {
    let bench = chain_of(2);
    let (hosts, inverters) = start(&bench, &[1, 2]);
    let is_capped = || most_kw(&inverters.look()[1]) == 0.0;
    cap_second_by_the_api(&hosts[1]);
    wait_until("the other host keeps it", || hosts[1].get("/v1/orders")["is_only_copy"].is_null());
    lose_disk(&hosts[1]);
    fs::remove_file(hosts[1].path("deposit-secret.json")).unwrap();
    let (former, token) = (hosts[1].read("token"), "a-token-that-nobody-has-seen");
    hosts[1].write("token", token);
    let [former, new] = [former.trim(), token].map(|own| feederwide_node::Role::Publisher.token(own));
    bench.edit("bundles/tokens.json", |text| text.replace(&former, &new));
    let successor = Host::at(&bench, &hosts[1].address);
    successor.start();
    wait_until("it has found the cap", || successor.text("/v1/buses/2").contains("order status"));
    assert_says(&bench.exits("order status bundles --wait-s 10", 1), "device 1 keeps a cap");
    assert!(is_capped());

    bench.succeed("order cap bundles --kw 0 --device 1 --wait-s 60");
    number_of_lost(&successor);
    assert_says(&bench.exits("order status bundles --wait-s 10", 1), "it cannot open the copy");
    bench.succeed("order lift bundles --all --wait-s 60");
    wait_until("it is free", || !is_capped());
    bench.succeed("order status bundles --wait-s 60");
}

#[test]
fn an_order_is_confirmed_once_another_host_keeps_it_or_else_as_the_only_copy() {
    let bench = chain_of(2);
    let hosts = bench.provision_buses(&["0 1", "2"].map(String::from), "--links lan");
    start_all(&hosts);
    let is_only_copy = |number| {
        let (status, answer) = post(&hosts[1], json!([cap_of(number, 1)]));
        assert_eq!(status, 200);
        answer.contains("is_only_copy")
    };
    wait_until("another host keeps it", || !is_only_copy(1));
    lose_disk(&hosts[1]);
    start_all(&hosts[1..]);
    wait_until("it has its order back", || ordered_devices(&hosts[1]) == [1]);

    hosts[0].kill();
    assert!(is_only_copy(2));
    let said = bench.exits("order status bundles --wait-s 10", 1);
    assert_says(&said, &format!("No other host keeps the orders of {}", hosts[1].name()));
    hosts[0].start();
    wait_until("the other has caught up", || !is_only_copy(2));
}

#[test]
#[should_panic(expected = "it is removed under its cap")]
fn known_issue_a_change_that_asks_no_host_removes_a_device_under_a_cap_that_the_log_lacks() {
    let bench = chain_of(2);
    let host = bench.fleet(1, "--links lan").remove(0);
    assert_eq!(post(&host, json!([cap_of(1, 1)])).0, 200);
    host.kill();
    let change = bench.output("change case --bundles bundles --remove-device 1");
    assert!(!change.status.success(), "it is removed under its cap");
}
