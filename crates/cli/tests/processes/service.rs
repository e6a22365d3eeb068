//! `feederwide serve` and `feederwide history`.

use crate::host::{Host, start_all};
use crate::inverters::{Chain, Inverters, write_case};
use crate::publish::{publish, table};
use crate::support::{Bench, Running, assert_says, curl, unix_s, wait_until};
use rustix::process::Signal;
use serde_json::Value;

pub struct Service {
    pub process: Running,
    pub url: String,
}

impl Service {
    /// It listens beside a host, on a port of its own, since two tests can draw the same address.
    pub fn start(bench: &Bench, beside: &Host, options: &str) -> Self {
        let address = std::net::TcpListener::bind((beside.ip(), 0)).unwrap().local_addr().unwrap();
        let process = bench
            .start(&format!("serve bundles --energy-price 80 --loss-price 50 --listen {address} {options}"));
        let service = Self { process, url: format!("http://{address}") };
        wait_until("it answers", || !service.get("/metrics").is_empty());
        service
    }

    pub fn get(&self, path: &str) -> String {
        curl(&[&format!("{}{path}", self.url)]).1
    }

    pub fn sessions(&self) -> Vec<Value> {
        serde_json::from_str(&self.get("/v1/sessions")).unwrap()
    }

    pub fn wait_for_applied(&self, count: usize) {
        wait_until("sessions are applied", || {
            self.sessions().iter().filter(|one| one["outcome"] == "applied").count() >= count
        });
    }
}

pub fn put_latest(bench: &Bench, text: &str) {
    std::fs::create_dir_all(bench.path("forecasts")).unwrap();
    bench.write("forecasts/latest.csv", text);
}

#[test]
fn of_two_copies_either_may_stop_with_no_session_lost_or_doubled() {
    let bench = Bench::new(1);
    let hosts = bench.fleet(3, "--links lan --failover");
    put_latest(&bench, &bench.read(&table(&bench, 1)));
    let first = Service::start(&bench, &hosts[0], "--period-s 12");
    first.wait_for_applied(1);
    let second = Service::start(&bench, &hosts[1], "--period-s 12");
    wait_until("the next is issued", || second.sessions().len() == 2);
    first.process.signal(Signal::STOP);
    wait_until("the other copy issues one", || second.sessions().len() == 3);
    drop(second);
    first.process.signal(Signal::CONT);
    first.wait_for_applied(4);

    let sessions = first.sessions();
    for (newer, older) in sessions.iter().zip(&sessions[1..]) {
        let step = |name: &str| newer[name].as_i64().unwrap() - older[name].as_i64().unwrap();
        assert!(
            (step("session"), step("period_unix_s")) == (1, 12) && older["applied_buses"] == 30,
            "{sessions:?}"
        );
    }
    let applies: u64 = hosts.iter().map(|host| host.status()["events"]["apply"].as_u64().unwrap_or(0)).sum();
    assert_eq!(applies, 4 * 30);
}

#[test]
fn a_new_token_is_on_the_disk_before_the_service_listens() {
    let bench = Bench::new(1);
    let taken = std::net::TcpListener::bind((bench.one_host().ip(), 0)).unwrap();
    let options = ["-q", "-y", "-e", "trace=fsync,renameat2,linkat,bind"].map(String::from);
    let line = format!("serve bundles --listen {}", taken.local_addr().unwrap());
    let calls = String::from_utf8(crate::interrupted::traced(&bench, &options, &line).stderr).unwrap();
    let between = calls.split_once("service-token").and_then(|(_, rest)| rest.split_once("bind("));
    assert!(between.is_some_and(|(between, _)| between.contains(".published>)")), "{calls}");
}

#[test]
fn a_posted_table_gets_its_batterys_charge_and_plan_and_one_without_loads_is_refused() {
    let bench = Bench::new(3);
    write_case(&bench, ["battery"].into_iter());
    bench.edit("case/devices.csv", |text| {
        text.replace("control\n", "control,capacity_kwh,soc\n").replace(",,\n", ",,,1000,0.5\n")
    });
    let host = bench.one_host();
    let battery = Inverters::start("inverters.py", host.ip(), &["704-storage"]);
    host.drive(&format!("write_delay_s = 2\n{}", battery.units(host.ip(), 0..1)));
    host.start();
    host.wait_until_ready();
    bench.write("shares.csv", "transformer,bus,weight\n900,1,1\n");
    let service = Service::start(&bench, &host, "--period-s 2 --shares shares.csv --case case");
    let post = |token: &str, loads: &str| {
        let body = format!(
            "bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,capacity_kwh\n1,0,900,,-1000,1000,1000\n{loads}"
        );
        curl(&["--oauth2-bearer", token, "--data-binary", &body, &format!("{}/v1/forecasts", service.url)])
    };
    let (token, loads) = (bench.read("bundles/.published/service-token"), "900,,50,10,,,\n");
    assert_eq!(post("wrong", loads).0, 401);
    assert_says(&post(&token, "").1, "lost its loads");
    assert_says(&post(&token, loads).1, r#""rows":2"#);
    // It is 27% full, and keeps 2% back.
    wait_until("it gives what it can keep up for an hour", || {
        battery.look()[0].p.is_some_and(|kw| (249.0..=250.0).contains(&kw))
    });
    let dear = String::from_iter((0..24).map(|hour| format!("{hour},,,,,,,2000\n")));
    bench.write(
        "case/outlook.csv",
        &format!("hour,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,energy_price\n{dear}"),
    );
    wait_until("it charges while energy is cheaper than its outlook", || {
        battery.look()[0].p.is_some_and(|kw| kw < -100.0)
    });
}

#[test]
fn the_outcome_of_a_session_that_fails_is_reported() {
    let bench = Bench::new(2);
    let hosts = bench.fleet(2, "--links lan");
    assert_says(&bench.succeed(&format!("{} --outcome", publish(&bench, 1))), "30 of 30 buses apply it");
    hosts[1].kill();
    let said = bench.exits(&format!("{} --outcome --wait-s 1", publish(&bench, 2)), 1);
    assert_says(&said, "0 of 1 trees have committed it");
    assert_says(&said, "(silent)");
}

#[test]
fn a_long_forecast_is_packed_by_the_service_and_by_publish() {
    let bench = Bench::generated("--buses 400 --depth 12 --sessions 2");
    let (broker, hosts) = crate::broker::Broker::provision(&bench, 1, "--links lan");
    let _broker = broker.start();
    start_all(&hosts);
    bench.succeed(&format!("{} --outcome", publish(&bench, 1)));
    bench.succeed(&format!("{} --outcome --broker broker", publish(&bench, 2)));
    let line = format!("mosquitto_sub -t feederwide/{}/forecast -C 1 -W 20", hosts[0].name());
    let retained = || broker.client(Some(&hosts[0]), &line).stdout;
    assert!((1..bench.read("session-2.csv").len()).contains(&retained().len()));
    put_latest(&bench, &bench.read("session-2.csv"));
    Service::start(&bench, &hosts[0], "--period-s 12 --broker broker").wait_for_applied(1);
    assert!((1..bench.read("session-2.csv").len()).contains(&retained().len()));
}

#[test]
fn the_service_has_the_metrics_of_its_alerts_and_takes_an_order_to_a_host_that_returns() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    let service = Service::start(&bench, &host, "--period-s 300");
    let alerts = include_str!("../../../../packaging/service-alerts.yml").split_whitespace();
    alerts
        .filter(|word| word.starts_with("feederwide_"))
        .for_each(|name| assert_says(&service.get("/metrics"), &format!("\n{name} ")));
    bench.exits("order cap bundles --kw 0 --wait-s 1", 1);
    host.start();
    wait_until("it has the order", || host.get("/v1/orders")["devices"][0].is_object());
}

#[test]
fn a_host_that_is_reloaded_more_often_than_it_samples_still_accounts_for_the_time() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    let (settings, mut keep_s) = (host.read("node.toml"), 1000);
    host.start();
    host.wait_until_ready();
    bench.succeed(&publish(&bench, 1));
    wait_until("a sample stands for some time", || {
        keep_s += 1;
        host.write("node.toml", &format!("{settings}\n[history]\nevery_s = 5\nkeep_s = {keep_s}\n"));
        host.signal(Signal::HUP);
        String::from_utf8_lossy(&bench.output("history bundles --step-s 5").stdout).contains(",advisory,5,")
    });
}

#[test]
fn a_devices_history_runs_across_a_takeover_and_outlasts_its_hosts_in_the_archive() {
    let chain = Chain::provision("--links lan --failover");
    let Chain { bench, hosts, inverters } = &chain;
    for host in hosts {
        host.drive(&format!(
            "write_delay_s = 2\n{}\n[history]\nevery_s = 1",
            inverters.units("127.0.0.1", 0..2)
        ));
    }
    start_all(hosts);
    chain.run_session(1, &[0, 1, 2]);
    let history = |options: &str| {
        String::from_utf8(bench.output(&format!("history bundles --device 1{options}")).stdout).unwrap()
    };
    wait_until("its home has it", || history("").contains(",setpoint,"));
    hosts[2].kill();
    bench.exits("order cap bundles --kw 100 --device 1 --wait-s 1", 1);
    // A second at 100 kW of the 1,000 that are forecast.
    wait_until("its standby has it", || {
        history(" --step-s 1")
            .lines()
            .any(|row| row.contains(",solar,order,1,") && row.contains(",1000.0,100.0,100.0,0.25,"))
    });
    bench.exits("history bundles", 1);

    hosts[..2].iter().for_each(Host::kill);
    let age = "import sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.execute('UPDATE history SET unix_s = unix_s - 10800'); db.commit()";
    for file in hosts.iter().map(|host| host.path("data/history.db")).filter(|file| file.exists()) {
        assert!(
            std::process::Command::new("python3").args(["-c", age]).arg(file).status().unwrap().success()
        );
    }
    hosts.iter().for_each(Host::start);
    let earlier = format!(" --since {:.0} --until {:.0}", unix_s() - 14_400.0, unix_s() - 9000.0);
    let from_hosts = history(&earlier);
    assert!(from_hosts.contains(",order,") && from_hosts.contains(hosts[2].name()), "{from_hosts}");
    let _service = Service::start(bench, &hosts[0], "--period-s 2");
    // With false tokens, no host answers.
    std::fs::create_dir(bench.path("offline")).unwrap();
    bench.write("offline/roster.json", &bench.read("bundles/roster.json"));
    bench.write("offline/tokens.json", &bench.read("bundles/tokens.json").replace(":\"", ":\"x"));
    let offline = format!("history offline --memory bundles/.published --device 1{earlier}");
    wait_until("it is archived", || bench.output(&offline).status.success());
    assert_eq!(bench.output(&offline).stdout, from_hosts.as_bytes());
    assert_eq!(history(&earlier), from_hosts, "no row counts twice");
}

#[test]
fn a_bad_latest_table_costs_no_session() {
    let (bench, host) = Bench::with_one_node(1);
    put_latest(&bench, &bench.read(&table(&bench, 1)));
    let service = Service::start(&bench, &host, "--period-s 3");
    service.wait_for_applied(1);
    put_latest(&bench, "bus,p_kw\n1,much\n");
    wait_until("the one before serves on", || {
        service
            .sessions()
            .iter()
            .any(|one| one["table"] == "former-latest.csv" && one["outcome"] == "applied")
    });
    assert_says(&service.get("/metrics"), "feederwide_service_table_refused 1");
}

#[test]
fn a_table_that_is_there_for_the_next_period_is_sent_as_the_provisional_one() {
    let bench = Bench::new(2);
    let (broker, hosts) = crate::broker::Broker::provision(&bench, 1, "--links lan");
    let _broker = broker.start();
    start_all(&hosts);
    put_latest(&bench, &bench.read(&table(&bench, 1)));
    let later = bench.read(&table(&bench, 2));
    bench.write(&format!("forecasts/{}.csv", (unix_s() as u64 / 4 + 4) * 4), &later);
    let _service = Service::start(&bench, &hosts[0], "--period-s 4 --broker broker");
    let retained = |topic: &str| {
        let line = format!("mosquitto_sub -t feederwide/{}/{topic} -C 1 -W 40", hosts[0].name());
        serde_json::from_slice::<Value>(&broker.client(Some(&hosts[0]), &line).stdout).unwrap()
    };
    let (first, provisional) = (retained("forecast"), retained("provisional"));
    assert!(provisional["energy_price"].is_null() && provisional["rows"] != first["rows"]);
    wait_until("its rows have become the real ones", || retained("forecast")["rows"] == provisional["rows"]);
}

#[test]
fn with_the_history_a_plant_is_planned_for_its_readings_and_not_for_a_clear_sky() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"].into_iter());
    let host = bench.one_host();
    let inverter = Inverters::start("inverters.py", host.ip(), &["704"]);
    host.drive(&format!("write_delay_s = 2\n{}\n[history]\nevery_s = 1", inverter.units(host.ip(), 0..1)));
    host.start();
    host.wait_until_ready();
    put_latest(&bench, "bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,0,1400,,0,1400\n1,,50,10,,\n");
    let first_told_kw = |options: &str| {
        let service = Service::start(&bench, &host, &format!("--period-s 4 {options}"));
        service.wait_for_applied(1);
        host.bus(1)["applied"]["setpoints"][0]["p_kw"].as_f64().unwrap()
    };
    let [planned_kw, clear_kw] = ["--history --memory one", "--memory other"].map(first_told_kw);
    assert!(planned_kw < clear_kw - 100.0, "{planned_kw} kW against {clear_kw}");
}

#[test]
fn a_load_that_is_ended_by_a_table_without_a_session_stays_ended() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar", "solar"].into_iter());
    let host = bench.one_host();
    start_all(std::slice::from_ref(&host));
    let service = Service::start(&bench, &host, "--period-s 4");
    let token = bench.read("bundles/.published/service-token");
    let post = |from_s: u64, load: &str| {
        let body =
            format!("bus,device,p_kw,p_min_kw,p_max_kw,q_kvar\n1,0,9,0,9,\n2,1,9,0,9,\n1,,50,,,0\n{load}");
        let url = format!("{}/v1/forecasts?from={from_s}", service.url);
        curl(&["--oauth2-bearer", &token, "--data-binary", &body, &url])
    };
    assert_eq!(post(unix_s() as u64, "2,,50,,,0\n").0, 200);
    service.wait_for_applied(1);
    let soon_s = (unix_s() as u64 / 4 + 2) * 4;
    assert_eq!(post(soon_s + 1, "").0, 422);
    assert_eq!([post(soon_s + 1, "2,,0,,,0\n").0, post(soon_s + 2, "").0, post(soon_s + 3, "").0], [200; 3]);
    let last = format!("{}.csv", soon_s + 3);
    wait_until("the last one serves", || {
        service.sessions().iter().any(|one| one["table"] == last && one["outcome"] == "applied")
    });
    assert!(service.sessions().iter().all(|one| one["table"] != format!("{}.csv", soon_s + 1)));

    assert_eq!(post(soon_s + 600, "").0, 200);
    assert_says(&post(soon_s + 300, "2,,50,,,0\n").1, &format!("{}.csv will be refused", soon_s + 600));
}

#[test]
fn a_latest_table_that_ends_a_load_may_be_overwritten_before_its_session() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar", "solar"].into_iter());
    let host = bench.fleet(1, "--links lan").remove(0);
    let with = |load: &str| {
        format!("bus,device,p_kw,p_min_kw,p_max_kw,q_kvar\n1,0,9,0,9,\n2,1,9,0,9,\n1,,50,,,0\n{load}")
    };
    put_latest(&bench, &with("2,,50,,,0\n"));
    let service = Service::start(&bench, &host, "--period-s 12");
    service.wait_for_applied(2);
    put_latest(&bench, &with("2,,0,,,0\n"));
    let copy = || bench.read("bundles/.published/former-latest.csv");
    wait_until("it is kept", || copy() == with("2,,0,,,0\n"));
    std::thread::sleep(std::time::Duration::from_secs(1));
    put_latest(&bench, &with(""));
    service.wait_for_applied(4);
    wait_until("the last is kept", || copy() == with(""));
}
