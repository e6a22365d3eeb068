//! `feederwide order`, on real nodes with SunSpec devices that someone else's code serves.

use crate::broker::Broker;
use crate::host::{Host, start_all};
use crate::inverters::{Chain, Inverters, Seen, write_case};
use crate::support::{Bench, assert_says, wait_until};
use rustix::process::Signal;
use std::fs;
use std::time::{Duration, Instant};

/// The lower of a device's setpoint and its limit.
pub fn most_kw(seen: &Seen) -> f64 {
    seen.p.into_iter().chain(seen.cap).fold(f64::INFINITY, f64::min)
}

/// One node whose devices follow session 1.
fn with_devices(devices: &[(&str, &str)]) -> (Bench, Host, Inverters) {
    let bench = Bench::new(3);
    write_case(&bench, devices.iter().map(|(kind, _)| *kind));
    let host = bench.one_host();
    let inverters =
        Inverters::start("inverters.py", host.ip(), &Vec::from_iter(devices.iter().map(|(_, make)| *make)));
    host.drive(&format!("revert_s = 8\nwrite_delay_s = 2\n{}", inverters.units(host.ip(), 0..devices.len())));
    host.start_logged();
    host.run_session(1);
    wait_until("all follow", || host.status()["devices"]["following"] == devices.len());
    (bench, host, inverters)
}

#[test]
fn every_make_takes_a_cap_that_sessions_solve_within_and_that_outlasts_the_node() {
    let makes = [
        ("solar", "704-capped"),
        ("solar capped at 700", "704-limit-capped"),
        ("curved solar", "705-limit-capped"),
        ("solar", "123"),
    ];
    let (bench, host, inverters) = with_devices(&makes);
    let are_capped = |count: usize| inverters.look()[..count].iter().all(|seen| most_kw(seen) <= 140.001);
    assert_says(
        &bench.succeed("order cap bundles --percent 10 --reason storm --out who.csv"),
        "4 of 4 devices have complied",
    );
    assert!(are_capped(4), "{:?}", inverters.look());
    assert_eq!(bench.read("who.csv").matches("complied").count(), 4);
    assert_says(host.bus(1)["proof_void"].as_str().unwrap(), "an order");
    assert_says(&host.read("log"), "storm");

    host.run_session(2);
    wait_until("the proof holds again", || {
        assert!(are_capped(4), "{:?}", inverters.look());
        host.status()["proof_void_buses"] == 0 && host.status()["devices"]["following"] == 4
    });
    host.kill();
    wait_until("the timers have run out", || {
        inverters.look().iter().all(|seen| seen.q.is_none() && seen.reverts > 0)
    });
    assert!(are_capped(4), "each keeps it: {:?}", inverters.look());
    host.start();
    wait_until("the node has its order from its disk", || inverters.look()[3].q.is_some() && are_capped(4));

    bench.succeed("order lift bundles --all");
    host.run_session(3);
    wait_until("no cap is left", || inverters.look().iter().all(|seen| most_kw(seen) > 200.0));
    host.kill();
    wait_until("the fallbacks are the case's", || {
        Vec::from_iter(inverters.look().iter().map(most_kw))
            == [f64::INFINITY, 700.0, f64::INFINITY, f64::INFINITY]
    });
}

#[test]
fn a_hand_back_leaves_no_setpoint_cap_or_curve() {
    let makes = [
        ("solar capped at 700", "704-capped"),
        ("solar capped at 700", "704-limit-capped"),
        ("curved solar", "705-limit-capped"),
        ("battery", "704"),
    ];
    let (bench, host, inverters) = with_devices(&makes);
    assert_says(&bench.succeed("order hand-back bundles"), "4 of 4 devices have complied");
    let is_free = |seen: &Seen| {
        matches!(seen, Seen { p: None, q: None, cap: None, curve: None, ramp: None | Some(100), .. })
    };
    assert!(inverters.look().iter().all(is_free), "{:?}", inverters.look());
    bench.succeed("order lift bundles --all --memory elsewhere");
    assert_says(&bench.exits("order status bundles", 1), "may have been lifted from elsewhere");
    wait_until("all have been read since", || {
        (1..=4).all(|bus| host.bus(bus)["devices"][0]["step_kw"].is_number())
    });
    host.run_session(2);
    wait_until("all follow again", || host.status()["devices"]["following"] == 4);
}

#[test]
fn a_device_without_a_timer_leaves_the_case_only_once_it_is_handed_back() {
    let (bench, _host, inverters) = with_devices(&[("untimed solar", "704-timerless"), ("solar", "704")]);
    let (removal, refusal) =
        ("change case --bundles bundles --remove-device 0", "device 0 has no revert timer");
    bench.succeed("order cap bundles --kw 100");
    bench.refuses(removal, refusal);
    let devices = bench.read("case/devices.csv");
    bench.write("case/devices.csv", &devices.replace("untimed", ""));
    bench.refuses("change case --bundles bundles", refusal);
    bench.write("case/devices.csv", &devices);
    bench.succeed(&format!("{removal} --released 0 --dry-run"));

    bench.succeed("order lift bundles --all");
    bench.succeed("order hand-back bundles --device 0");
    bench.succeed(removal);
    assert!(matches!(inverters.look()[0], Seen { p: None, q: None, .. }));
}

/// Hands it back and writes a bundle without it, which the node has yet to take.
fn remove_second_device(bench: &Bench, host: &Host, inverters: &Inverters) {
    bench.succeed("order hand-back bundles --device 1");
    bench.succeed("change case --bundles bundles --remove-device 1");
    let [both, first] = [2, 1].map(|count| inverters.units(host.ip(), 0..count));
    host.edit("node.toml", |text| text.replace(&both, &first));
}

/// Lifts all that it has, without the checks of the command.
pub fn lift_by_the_api(host: &Host) {
    for kept in host.get("/v1/orders")["kept"].as_array().into_iter().flatten() {
        let lifting = feederwide_node::orders::Order::lifting(kept["number"].as_u64().unwrap());
        let body = serde_json::json!({ "orders": [lifting] }).to_string();
        assert_eq!(host.post_to("/v1/orders", "application/json", &body).0, 200);
    }
}

#[test]
fn the_hand_back_of_a_removed_device_without_a_timer_is_lifted_only_once_the_change_is_delivered() {
    let (bench, host, inverters) = with_devices(&[("solar", "704"), ("untimed solar", "704-timerless")]);
    remove_second_device(&bench, &host, &inverters);
    for which in ["--all".to_owned(), host.get("/v1/orders")["kept"][0]["number"].to_string()] {
        bench.refuses(&format!("order lift bundles {which}"), "Deliver the change first");
    }
    host.restart();
    bench.succeed("order lift bundles --all --wait-s 60");
    assert!(matches!(inverters.look()[1], Seen { p: None, q: None, .. }));
}

#[test]
fn the_hand_back_of_a_removed_device_is_not_lifted_together_with_a_cap() {
    let (bench, host, inverters) = with_devices(&[("solar", "704"), ("untimed solar", "704-timerless")]);
    remove_second_device(&bench, &host, &inverters);
    bench.output("order cap bundles --kw 100 --wait-s 1");
    bench.refuses("order lift bundles --all", "Deliver the change first");
}

#[test]
fn a_node_does_not_forget_a_device_without_a_timer_whose_hand_back_was_lifted() {
    let (bench, host, inverters) = with_devices(&[("solar", "704"), ("untimed solar", "704-timerless")]);
    let (forecast, refusal) = (host.forecast(2), "device 1 has no revert timer");
    remove_second_device(&bench, &host, &inverters);
    lift_by_the_api(&host);
    wait_until("it has been read since", || host.bus(2)["devices"][0]["step_kw"].is_number());
    host.post("", "application/json", &forecast);
    wait_until("it has a setpoint again", || inverters.look()[1].p.is_some());

    host.signal(Signal::HUP);
    wait_until("the bundle is taken or refused", || host.read("log").contains("reload"));
    assert_says(&host.read("log"), refusal);
    host.kill();
    let validate = format!("feederwided validate bundles/{}", host.name());
    bench.refuses(&validate, refusal);
    bench.refuses(&format!("feederwided run bundles/{}", host.name()), refusal);
    bench.succeed("change case --bundles bundles --released 1");
    bench.succeed(&validate);
    host.start();
}

#[test]
fn a_disk_from_before_the_hand_back_of_a_removed_device_still_starts() {
    let (bench, host, inverters) = with_devices(&[("solar", "704"), ("untimed solar", "704-timerless")]);
    host.kill();
    fs::rename(host.path("data"), bench.path("old")).unwrap();
    host.start();
    host.wait_until_ready();
    remove_second_device(&bench, &host, &inverters);
    host.restart();
    host.kill();
    fs::remove_dir_all(host.path("data")).unwrap();
    fs::rename(bench.path("old"), host.path("data")).unwrap();
    host.start();
    host.wait_until_ready();
}

#[test]
fn an_inverter_is_not_removed_while_it_would_keep_its_fallback_cap() {
    let (bench, host, inverters) = with_devices(&[("solar", "704"), ("solar capped at 300", "704-capped")]);
    bench.refuses("change case --bundles bundles --remove-device 1", "device 1 would keep its fallback cap");
    remove_second_device(&bench, &host, &inverters);
    reload(&host);
    wait_until("its setpoint has ended", || inverters.look()[1].p.is_none());
    assert_eq!(inverters.look()[1].cap, None, "it keeps the cap");
}

/// Sends the signal, and returns the log since.
fn reload(host: &Host) -> String {
    let before = host.read("log").len();
    host.signal(Signal::HUP);
    wait_until("the bundle is taken or refused", || host.read("log")[before..].contains("reload"));
    host.read("log").split_off(before)
}

/// Its second inverter has no timer, and the first host, which is a standby for that, keeps a log.
fn chain_with_an_untimed_device() -> Chain {
    let chain = Chain::running_with_standbys_of(["solar", "untimed solar"]);
    chain.hosts[0].kill();
    chain.hosts[0].start_logged();
    chain.hosts.iter().for_each(|host| host.wait_until_ready());
    chain
}

fn remove_second_of_chain(Chain { bench, hosts, inverters }: &Chain) {
    bench.succeed("change case --bundles bundles --remove-device 1");
    let [both, first] = [2, 1].map(|count| inverters.units("127.0.0.1", 0..count));
    hosts.iter().for_each(|host| host.edit("node.toml", |text| text.replace(&both, &first)));
}

#[test]
fn a_standby_does_not_forget_a_device_without_a_timer_which_can_then_be_put_back() {
    let chain = chain_with_an_untimed_device();
    let Chain { bench, hosts, inverters } = &chain;
    let forecasts = Vec::from_iter(hosts.iter().map(|host| host.forecast(2)));
    bench.succeed("order hand-back bundles --device 1");
    remove_second_of_chain(&chain);
    hosts.iter().for_each(lift_by_the_api);
    wait_until("it has been read since", || hosts[2].bus(2)["devices"][0]["step_kw"].is_number());
    for (host, forecast) in hosts.iter().zip(&forecasts) {
        host.post("", "application/json", forecast);
    }
    chain.watch_until("both follow", || chain.sessions() == [Some(2); 2]);
    assert_says(&reload(&hosts[0]), "device 1 has no revert timer");

    write_case(bench, ["solar", "untimed solar"].into_iter());
    bench.succeed("change case --bundles bundles");
    let [both, first] = [2, 1].map(|count| inverters.units("127.0.0.1", 0..count));
    hosts.iter().for_each(|host| host.edit("node.toml", |text| text.replace(&first, &both)));
    assert_says(&reload(&hosts[0]), "reloaded");
    hosts[2].signal(Signal::HUP);
    wait_until("its home has that bundle", || hosts[2].status()["bundle_revision"] != 0);
    bench.succeed("order hand-back bundles --device 1 --wait-s 120");
    assert!(matches!(inverters.look()[1], Seen { p: None, q: None, .. }));
}

#[test]
fn a_standby_that_has_missed_a_hand_back_still_takes_the_bundle_without_that_device() {
    let chain = chain_with_an_untimed_device();
    let Chain { bench, hosts, inverters } = &chain;
    let (standby, files) = (&hosts[0], ["sites.json", "node.toml"]);
    let old = files.map(|file| (file, standby.read(file)));
    standby.kill();
    bench.exits("order hand-back bundles --device 1 --wait-s 1", 1);
    wait_until("it has complied", || hosts[2].bus(2)["devices"][0]["order"]["compliance"] == "complied");
    remove_second_of_chain(&chain);
    hosts[1..].iter().for_each(Host::kill);

    let new = files.map(|file| (file, standby.read(file)));
    old.iter().for_each(|(file, text)| standby.write(file, text));
    standby.start_logged();
    let before = standby.status()["bundle_revision"].clone();
    new.iter().for_each(|(file, text)| standby.write(file, text));
    let log = reload(standby);
    assert_ne!(standby.status()["bundle_revision"], before, "{log}");
    assert!(matches!(inverters.look()[1], Seen { p: None, q: None, .. }));
}

#[test]
fn a_new_fleet_does_not_forget_a_device_without_a_timer() {
    let (bench, host, _inverters) = with_devices(&[("solar", "704"), ("untimed solar", "704-timerless")]);
    let (provision, refusal) = ("provision case --hosts hosts --out new", "device 1 has no revert timer");
    host.kill();
    write_case(&bench, ["solar"].into_iter());
    bench.refuses(provision, refusal);
    fs::rename(host.path("data"), bench.path("data")).unwrap();
    fs::remove_dir_all(bench.path("bundles")).unwrap();
    bench.succeed(provision);
    bench.refuses(&format!("feederwided run new/{} --data-dir data", host.name()), refusal);
}

#[test]
fn a_subtree_is_capped_although_its_host_is_dead() {
    let chain = Chain::running_with_standbys();
    let Chain { bench, hosts, inverters } = &chain;
    hosts[2].kill();
    let said = bench.exits("order cap bundles --kw 0 --below 2 --case case --wait-s 1", 1);
    assert_says(&said, &format!("no answer from {}", hosts[2].name()));
    wait_until("a standby has capped it", || most_kw(&inverters.look()[1]) == 0.0);
    hosts[2].start();
    assert_says(&bench.succeed("order status bundles --wait-s 60"), "1 of 1 devices have complied");
    assert!(most_kw(&inverters.look()[0]) > 100.0);
}

#[test]
fn through_a_broker_a_host_gets_its_order_when_it_returns() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"].into_iter());
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let (_broker, inverters) = (broker.start(), Inverters::start("inverters.py", "127.0.0.1", &["704"]));
    hosts[0].drive(&inverters.units("127.0.0.1", 0..1));
    bench.exits("order cap bundles --broker broker --kw 0 --device 0 --wait-s 3", 1);
    hosts[0].start();
    wait_until("it is capped", || most_kw(&inverters.look()[0]) == 0.0);
    assert_says(&bench.succeed("order status bundles --broker broker"), "1 of 1 devices have complied");
}

#[test]
fn a_bad_order_is_refused_with_its_cause() {
    let (bench, host) = Bench::with_one_node(1);
    for (options, cause) in [
        ("cap bundles --kw -1", "kw is -1"),
        ("cap bundles --percent NaN", "percent is NaN"),
        ("cap bundles --kw 0 --device 99999", "no device 99999"),
        ("cap bundles --kw 0 --below 99999 --case case", "no bus 99999"),
        ("cap bundles --kw 0 --import --kind solar", "would cap nothing"),
        ("lift bundles 7", "no order 7"),
    ] {
        bench.refuses(&format!("order {options}"), cause);
    }
    let (status, answer) =
        host.post_to("/v1/orders", "application/json", r#"{"orders":[{"number":1,"action":"cap_export"}]}"#);
    assert!(status == 422 && answer.contains("either kw or percent"), "{answer}");
    assert_eq!(crate::support::curl(&["--data", r#"{"orders":[]}"#, &host.url("/v1/orders")]).0, 401);
}

#[test]
fn a_device_that_is_added_is_under_the_orders_for_its_fleet_tree_and_subtree() {
    let (bench, host) = Bench::with_one_node(1);
    for scope in ["--kind solar", "--tree 1 --case case", "--below 1 --case case", "--kind battery"] {
        bench.output(&format!("order cap bundles --kw 0 --wait-s 1 {scope}"));
    }
    for (device, is_restarted) in [(9000, false), (9001, true)] {
        let row =
            format!("device={device},bus=1,kind=solar,s_max_kva=10,cost_p=-15,cost_pp=1000,cost_qq=200");
        bench.succeed(&format!("change case --bundles bundles --add-device {row}"));
        let before = host.status()["bundle_revision"].clone();
        if is_restarted {
            host.kill();
            host.start();
        } else {
            host.signal(Signal::HUP);
        }
        wait_until("it has the bundle", || host.status()["bundle_revision"] != before);
        let report = host.get("/v1/orders");
        let own = report["devices"].as_array().unwrap().iter().find(|one| one["device"] == device);
        assert_eq!(own.expect("the new device is not capped")["orders"].as_array().unwrap().len(), 3);
    }
}

#[test]
fn a_section_that_was_switched_out_returns_under_the_orders_that_were_given_meanwhile() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"; 3].into_iter());
    bench.write("case/switches.csv", "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n");
    let hosts = bench.provision_buses(&["0 1", "2", "3"].map(String::from), "--links lan");
    bench.succeed("change case --bundles bundles --open 1");
    hosts[1..].iter().for_each(Host::start);
    wait_until("they answer", || hosts[1..].iter().all(|host| host.status().is_object()));
    for scope in ["", " --below 1 --case case"] {
        bench.exits(&format!("order cap bundles --kw 0 --wait-s 5{scope}"), 1);
    }
    bench.succeed("change case --bundles bundles --close 1");
    for host in &hosts[1..] {
        host.restart();
        wait_until("its device is under both", || host.get("/v1/orders")["devices"][0]["orders"][1].is_u64());
    }
}

/// Buses 2 and 3 are the last host's. Only the inverter of the first can keep a cap by itself.
fn orders_reach_a_section_that_is_switched_out(buses: &[&str], has_standbys: bool) {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"; 3].into_iter());
    bench.write("case/switches.csv", "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n");
    let options = if has_standbys { "--links lan --failover" } else { "--links lan" };
    let hosts = bench.provision_buses(&Vec::from_iter(buses.iter().map(|&own| own.to_owned())), options);
    let inverters = Inverters::start("inverters.py", "127.0.0.1", &["704-capped", "704-capped", "123"]);
    let last = hosts.last().unwrap();
    for host in &hosts {
        let own = if host.name() == last.name() { 1..3 } else { 0..1 };
        let units = inverters.units("127.0.0.1", if has_standbys { 0..3 } else { own });
        host.drive(&format!("revert_s = 8\nwrite_delay_s = 2\n{units}"));
    }
    start_all(&hosts);
    let is_within = |at: usize, kw: f64| most_kw(&inverters.look()[at]) <= kw + 0.001;
    let watch_until = |what, is_so: &dyn Fn() -> bool| {
        wait_until(what, || {
            assert!(is_within(1, 140.0), "{:?}", inverters.look());
            is_so()
        })
    };
    bench.succeed("order cap bundles --kw 140");
    bench.succeed("change case --bundles bundles --open 1");
    hosts.iter().for_each(|host| host.signal(Signal::HUP));
    let reloaded = Instant::now();
    watch_until("the release is over, and a timer too", &|| reloaded.elapsed() > Duration::from_secs(30));
    assert_says(&bench.succeed("order status bundles"), "3 of 3 devices have complied");
    assert!(is_within(2, 140.0), "{:?}", inverters.look());

    hosts.iter().for_each(Host::kill);
    let is_renewed = || {
        assert!(is_within(2, 140.0), "{:?}", inverters.look());
        inverters.look()[2].q.is_some()
    };
    watch_until("the timer of model 123 has run out", &|| !is_renewed());
    last.start();
    watch_until("its host has the order from its disk", &is_renewed);
    hosts[..hosts.len() - 1].iter().for_each(Host::start);
    let restarted = Instant::now();
    watch_until("they have released it again", &|| restarted.elapsed() > Duration::from_secs(20));
    assert_says(&bench.succeed("order cap bundles --kw 70"), "3 of 3 devices have complied");
    assert!((0..3).all(|at| is_within(at, 70.0)), "{:?}", inverters.look());

    bench.succeed("order lift bundles --all");
    wait_until("no cap is left", || inverters.look().iter().all(|seen| most_kw(seen) == f64::INFINITY));

    bench.succeed("order cap bundles --kw 70");
    last.kill();
    assert_says(&bench.exits("order lift bundles --all --wait-s 2", 1), "no answer from");
}

#[test]
fn a_host_s_first_order_reaches_those_of_its_buses_that_are_switched_out() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"; 2].into_iter());
    bench.write("case/switches.csv", "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n");
    let host = bench.one_host();
    let inverters = Inverters::start("inverters.py", host.ip(), &["704"; 2]);
    host.drive(&inverters.units(host.ip(), 0..2));
    bench.succeed("change case --bundles bundles --open 1");
    host.start();
    wait_until("it answers", || host.status().is_object());
    assert_says(&bench.succeed("order cap bundles --kw 140"), "2 of 2 devices have complied");
}

#[test]
fn orders_reach_a_host_whose_buses_are_all_switched_out() {
    orders_reach_a_section_that_is_switched_out(&["0 1", "2 3"], false);
}

#[test]
fn orders_reach_a_shard_with_standbys_whose_buses_are_all_switched_out() {
    orders_reach_a_section_that_is_switched_out(&["0", "1", "2 3"], true);
}

#[test]
fn the_devices_of_a_silent_host_are_counted_and_listed() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar", "battery", "solar"].into_iter());
    bench.one_host();
    let said = bench.exits("order cap bundles --kind solar --kw 0 --wait-s 1 --out who.csv", 1);
    assert_says(&said, "0 of 2 devices have complied");
    assert_eq!(bench.read("who.csv").matches("not_driven").count(), 2);
}

#[test]
fn a_site_without_a_majority_caps_its_devices_after_a_pause_and_after_a_restart() {
    let chain = Chain::running_with_standbys();
    let Chain { bench, hosts, inverters } = &chain;
    bench.succeed("order cap bundles --kw 0 --device 1");
    hosts[..2].iter().for_each(Host::kill);
    hosts[2].signal(Signal::STOP);
    wait_until("its timer has run out", || most_kw(&inverters.look()[1]) > 0.0);
    hosts[2].signal(Signal::CONT);
    wait_until("it is capped again", || most_kw(&inverters.look()[1]) == 0.0);

    hosts[2].kill();
    hosts[2].start();
    wait_until("it answers", || hosts[2].status().is_object());
    assert_says(&bench.exits("order cap bundles --kw 70 --wait-s 10", 1), "2 of 2 devices have complied");
    assert_eq!(Vec::from_iter(inverters.look().iter().map(|seen| most_kw(seen).round())), [70.0, 0.0]);
}

#[test]
fn a_total_is_shared_among_the_devices_that_it_bears_on() {
    let (bench, _host, inverters) = with_devices(&[("solar", "704"), ("solar", "704"), ("battery", "704")]);
    bench.succeed("order cap bundles --kind solar --total-kw 280 --case case");
    let total_kw: f64 = inverters.look()[..2].iter().map(most_kw).sum();
    assert!((279.0..=280.001).contains(&total_kw), "{total_kw} kW");
}

#[test]
fn a_host_is_sent_the_foreign_bus_that_feeds_its_new_one() {
    let chain = Chain::provision("--links lan");
    let Chain { bench, hosts, .. } = &chain;
    start_all(hosts);
    // As it was entered when bus 1 was the last.
    let order = r#"{"number":1,"action":"cap_export","kw":0,"buses":[1],"is_subtree":true}"#;
    std::fs::create_dir_all(bench.path("bundles/.published")).unwrap();
    bench.write("bundles/.published/orders.jsonl", &format!(r#"{{"unix_s":0,"user":"","order":{order}}}"#));
    bench.output("order status bundles --wait-s 1");
    assert_eq!(hosts[2].get("/v1/orders")["devices"][0]["bus"], 2);
}
