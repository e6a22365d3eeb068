//! A table that is confirmed can be used, and one that lacks something is refused.

use crate::inverters::write_case;
use crate::publish::{publish, table};
use crate::service::{Service, put_latest};
use crate::support::{Bench, Running, assert_says, curl, unix_s, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

const HEADER: &str = "bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,capacity_kwh,soc,import_max_kw";

/// With a load, and these cells for the only device.
fn table_with(cells: &str) -> String {
    format!("{HEADER}\n1,,50,10,,,,,900\n1,0,{cells},\n")
}

fn with_a(kind: &'static str) -> Bench {
    let bench = Bench::new(3);
    write_case(&bench, [kind].into_iter());
    bench
}

fn token(bench: &Bench) -> String {
    bench.read("bundles/.published/service-token")
}

pub fn post(bench: &Bench, service: &Service, csv: &str) -> (u16, String) {
    curl(&["--oauth2-bearer", &token(bench), "--data-binary", csv, &format!("{}/v1/forecasts", service.url)])
}

fn connect(service: &Service) -> TcpStream {
    let stream = TcpStream::connect(service.url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    stream
}

pub fn without_first(csv: &str, is_meant: fn(&str) -> bool) -> String {
    let row = csv.lines().skip(1).find(|row| is_meant(row.split(',').nth(2).unwrap())).unwrap();
    csv.replace(&format!("\n{row}"), "")
}

fn with_a_battery() -> Bench {
    let bench = with_a("battery");
    bench.edit("case/devices.csv", |text| {
        text.replace("control\n", "control,capacity_kwh,soc\n").replace(",,\n", ",,,10,0.5\n")
    });
    bench
}

#[test]
fn a_tables_charge_counts_for_five_minutes_whatever_the_period() {
    let bench = with_a_battery();
    let host = bench.fleet(1, "--links lan").remove(0);
    let service = Service::start(&bench, &host, "--period-s 900");
    bench.write("table.csv", &table_with("5,,-5,5,10,0.5"));
    std::fs::rename(bench.path("table.csv"), bench.path(&format!("forecasts/{:.0}.csv", unix_s() - 400.0)))
        .unwrap();
    service.wait_for_applied(1);
    assert!(host.bus(1)["applied"]["setpoints"][0]["p_kw"].as_f64().unwrap().abs() < 0.01);
}

#[test]
fn a_forecast_that_is_refused_as_early_is_not_kept_for_a_host_that_is_away() {
    let bench = Bench::new(2);
    let (broker, hosts) = crate::broker::Broker::provision(&bench, 3, "--links lan");
    let _broker = broker.start();
    crate::host::start_all(&hosts);
    bench.succeed(&format!("{} --outcome", publish(&bench, 1)));
    hosts[2].kill();
    let early =
        format!("{} --broker broker --wait-s 15 --issued-unix-s {}", publish(&bench, 2), unix_s() + 3600.0);
    assert_eq!(bench.exits(&early, 1).matches("refused it").count(), 2);
    let line = format!("mosquitto_sub -t feederwide/{}/forecast -C 1 -W 2", hosts[2].name());
    assert!(broker.client(Some(&hosts[2]), &line).stdout.is_empty());
}

#[test]
fn a_post_is_refused_if_it_would_fail_once_its_battery_has_a_charge() {
    let bench = with_a_battery();
    let service = Service::start(&bench, &bench.one_host(), "--keep-days 0");
    assert_says(&post(&bench, &service, &table_with("0,,-5,5,0,")).1, "capacity_kwh is 0");
    assert_eq!(post(&bench, &service, &table_with("0,,-5,5,10,")).0, 200);
}

#[test]
fn a_post_is_refused_if_a_host_would_not_read_so_many_rows() {
    let bench = Bench::generated("--buses 6 --depth 3 --sessions 1 --unbalanced");
    let (service, csv) =
        (Service::start(&bench, &bench.one_host(), "--keep-days 0"), bench.read("case/forecast.csv"));
    let load = csv.lines().rfind(|row| row.split(',').nth(2) == Some("")).unwrap();
    bench.write("long.csv", &(csv.clone() + &format!("{load}\n").repeat(5000)));
    let long = format!("@{}", bench.path("long.csv").display());
    assert_says(&post(&bench, &service, &long).1, "too many load rows");
}

#[test]
fn a_car_is_due_by_local_time_and_gets_its_power_without_an_outlook_too() {
    let bench = with_a("flex");
    bench.write(
        "case/devices.csv",
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,flex,10,0,200,100,0\n",
    );
    let host = bench.fleet(1, "--links lan").remove(0);
    let local_h = (unix_s() / 3600.0 + 10.0) % 24.0;
    let price = |hour: i32| if (2..=8).contains(&(local_h as i32 - hour).rem_euclid(24)) { 20 } else { 80 };
    let hours = String::from_iter((0..24).map(|hour| format!("{hour},{},1,,50,10,,\n", price(hour))));
    bench.write(
        "case/outlook.csv",
        &format!("hour,energy_price,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n{hours}"),
    );
    bench.write(
        "case/storage.csv",
        &format!("device,round_trip,need_kwh,due_hour\n0,,20,{}\n", (local_h + 0.2) % 24.0),
    );
    put_latest(&bench, &table_with("-7,,-7,0,20,0.9"));
    let line = format!(
        "serve bundles --energy-price 80 --loss-price 50 --case case --period-s 4 --listen {}:0",
        host.ip()
    );
    let _service = Running(bench.command(&line).env("TZ", "AEST-10").spawn().unwrap());
    let told_after = |session: u64| {
        let mut applied = Value::Null;
        wait_until("a session is applied", || {
            applied = host.bus(1)["applied"].take();
            applied["session"].as_u64() > Some(session)
        });
        (applied["session"].as_u64().unwrap(), applied["setpoints"][0]["p_kw"].as_f64().unwrap())
    };
    let (session, planned_kw) = told_after(0);
    bench.write("case/outlook.csv", "hour\n");
    let (_, unplanned_kw) = told_after(session.max(host.status()["session"].as_u64().unwrap()) + 1);
    assert!(planned_kw < -6.0 && unplanned_kw < -6.9, "{planned_kw} and {unplanned_kw} kW");
}

#[test]
fn a_post_that_has_waited_for_a_paused_copy_replaces_no_confirmed_table() {
    let bench = with_a("solar");
    let host = bench.one_host();
    let [paused, other] = [(); 2].map(|()| Service::start(&bench, &host, "--keep-days 0"));
    let [older, newer] = ["8,,0,8,,", "8,,0,3,,"].map(table_with);
    paused.process.signal(Signal::STOP);
    let (mut stream, sent_s) = (connect(&paused), unix_s());
    let head = format!(
        "Authorization: Bearer {}\r\nContent-Length: {}\r\nConnection: close",
        token(&bench),
        older.len()
    );
    write!(stream, "POST /v1/forecasts HTTP/1.1\r\nHost: service\r\n{head}\r\n\r\n{older}").unwrap();
    wait_until("its client has given up", || unix_s() > sent_s + 1.0);
    assert_eq!(post(&bench, &other, &newer).0, 200);
    paused.process.signal(Signal::CONT);
    assert_says(&std::io::read_to_string(stream).unwrap(), "HTTP/1.1 409");
}

#[test]
fn a_table_that_comes_while_the_service_waits_for_a_host_is_the_one_issued() {
    let bench = with_a("solar");
    let host = bench.one_host();
    let slow = TcpListener::bind(&host.address).unwrap();
    let service = Service::start(&bench, &host, "--keep-days 0 --period-s 4");
    let put = |age_s: u64| {
        let name = format!("{}.csv", unix_s() as u64 - age_s);
        bench.write(&format!("forecasts/{name}"), &table_with("8,,0,8,,"));
        name
    };
    put(300);
    let question = slow.accept().unwrap();
    service.process.signal(Signal::STOP);
    let newer = put(1);
    drop((question, slow));
    service.process.signal(Signal::CONT);
    wait_until("a session is issued", || !service.sessions().is_empty());
    assert_eq!(service.sessions().pop().unwrap()["table"], newer);
}

#[test]
fn a_good_latest_table_is_kept_before_it_has_served() {
    let bench = with_a("solar");
    let host = bench.fleet(1, "--links lan").remove(0);
    let _service = Service::start(&bench, &host, "--period-s 86400");
    for csv in ["8,,0,8,,", "8,,0,3,,"].map(table_with) {
        put_latest(&bench, &csv);
        let copy = bench.path("bundles/.published/former-latest.csv");
        wait_until("it is kept", || std::fs::read_to_string(&copy).is_ok_and(|kept| kept == csv));
    }
}

#[test]
fn a_client_without_the_token_gets_no_power_and_keeps_no_idle_connection() {
    let bench = with_a("solar");
    let host = bench.fleet(1, "--links lan").remove(0);
    put_latest(&bench, &table_with("8,,0,8,,"));
    let service = Service::start(&bench, &host, "--period-s 4");
    let mut idle = connect(&service);
    service.wait_for_applied(1);
    assert_says(
        &curl(&["--oauth2-bearer", &token(&bench), &format!("{}/v1/sessions", service.url)]).1,
        "import_room_kw",
    );
    assert_eq!((service.get("/v1/sessions").contains("_kw"), idle.read(&mut [0]).is_ok()), (false, true));
}

#[test]
fn a_table_that_lacks_a_row_costs_only_that_tree_its_session() {
    let bench = Bench::generated("--buses 30 --depth 5 --sessions 1 --trees 2");
    let host = bench.fleet(1, "--links lan").remove(0);
    put_latest(&bench, &without_first(&bench.read(&table(&bench, 1)), |device| !device.is_empty()));
    let service = Service::start(&bench, &host, "--period-s 4");
    wait_until("the other tree applies one", || {
        service
            .sessions()
            .iter()
            .any(|one| one["outcome"] == "unknown" && one["trees"][1]["outcome"] == "applied")
    });
    assert_says(&service.get("/metrics"), "feederwide_service_table_refused 1");
}

#[test]
fn a_load_goes_only_by_a_row_with_0_whichever_client_sends_the_table() {
    let bench = Bench::new(3);
    let host = bench.fleet(1, "--links lan").remove(0);
    let lines = [1, 2, 3].map(|session| publish(&bench, session));
    let whole = bench.read("session-1.csv");
    let unloaded = whole.lines().filter(|row| row.split(',').nth(2) != Some(""));
    bench.write("session-1.csv", &Vec::from_iter(unloaded).join("\n"));
    bench.refuses(&lines[0], "lost its loads");
    bench.succeed(&publish(&bench, 1));

    ["session-2.csv", "session-3.csv"]
        .into_iter()
        .for_each(|name| bench.edit(name, |csv| without_first(&csv, str::is_empty)));
    bench.refuses(&lines[1], "lost its loads at 1 of");
    host.restart();
    let query = format!("?session=2&energy_price=80&loss_price=50&{}", bench.issue_and_trees(0.0));
    assert_says(&host.post(&query, "text/csv", &bench.read("session-2.csv")).1, "lost its loads at 1 of");

    let bus =
        whole.lines().map(|row| Vec::from_iter(row.split(','))).find(|cells| cells[2].is_empty()).unwrap()[1];
    bench.edit("session-2.csv", |csv| format!("{csv}\n2,{bus},,0,0,,"));
    lines[1..].iter().for_each(|line| drop(bench.succeed(line)));
}

#[test]
fn a_first_table_needs_a_row_for_each_load_of_the_case() {
    let bench = Bench::new(3);
    let _host = bench.fleet(1, "--links lan").remove(0);
    let lines = [1, 2, 3].map(|session| publish(&bench, session));
    let whole = bench.read("session-1.csv");
    let bus =
        whole.lines().map(|row| Vec::from_iter(row.split(','))).find(|cells| cells[2].is_empty()).unwrap()[1];
    (1..=3).for_each(|at| bench.edit(&format!("session-{at}.csv"), |csv| without_first(&csv, str::is_empty)));
    bench.refuses(&lines[0], &format!("in every session of the case, such as bus {bus}."));
    assert_says(&bench.succeed(&format!("{} --allow-missing-loads", lines[0])), "count as empty");

    bench.refuses(&lines[1], "--allow-missing-loads");
    bench.edit("session-2.csv", |csv| format!("{csv}\n2,{bus},,0,0,,"));
    lines[1..].iter().for_each(|line| drop(bench.succeed(line)));
}

#[test]
fn a_node_with_an_empty_disk_refuses_a_forecast_that_lacks_a_load() {
    let bench = Bench::new(1);
    let host = bench.fleet(1, "--links lan").remove(0);
    let query = format!("?session=1&energy_price=80&loss_price=50&{}", bench.issue_and_trees(0.0));
    let csv = without_first(&bench.read("case/forecast.csv"), str::is_empty);
    assert_eq!(host.post(&query, "text/csv", &csv).0, 422, "it is refused");
}

#[test]
fn a_forecast_needs_an_edition_unless_it_has_all_the_rows_of_its_trees() {
    for (shares, status) in [(["0 2", "1 4", "3 5"], 422), (["0 1", "2 3", "4 5"], 200)] {
        let bench = with_a("solar");
        bench.edit("case/buses.csv", |text| {
            let more = [2, 4].map(|bus| format!("{bus},,,,,1,1\n{},{bus},0.01,0.01,,0.9,1.1\n", bus + 1));
            text + &more.concat()
        });
        let options = if status == 200 { "--links lan --failover" } else { "--links lan" };
        let hosts = bench.provision_buses(&shares.map(String::from), options);
        crate::host::start_all(&hosts);
        for host in &hosts {
            let mut forecast: Value = serde_json::from_str(&host.forecast(1)).unwrap();
            forecast["edition"].take();
            let answer = host.post("", "application/json", &forecast.to_string());
            assert_eq!((answer.0, answer.1.contains("edition")), (status, status == 422), "{answer:?}");
        }
        if status == 200 {
            crate::host::wait_until_applied(&hosts, 1);
        }
    }
}

#[test]
fn a_load_that_was_published_by_hand_ends_with_the_services_next_table() {
    let bench = Bench::new(1);
    let unloaded = |csv: String| without_first(&csv, str::is_empty);
    let whole = bench.read("case/forecast.csv");
    bench.edit("case/forecast.csv", unloaded);
    let host = bench.fleet(1, "--links lan").remove(0);
    put_latest(&bench, &bench.read("case/forecast.csv"));
    Service::start(&bench, &host, "--period-s 6").wait_for_applied(1);
    let query = format!("?session=50&energy_price=80&loss_price=50&{}", bench.issue_and_trees(0.0));
    assert_eq!(host.post(&query, "text/csv", &whole.replace("\n1,", "\n50,")).0, 200);
    let _service = Service::start(&bench, &host, "--period-s 6");
    wait_until("its next session is applied", || host.bus(1)["applied"]["session"].as_u64() > Some(50));
}

#[test]
fn a_table_that_has_lost_the_load_of_one_connection_is_refused_by_publisher_and_node() {
    let bench = Bench::generated("--buses 30 --depth 5 --sessions 2 --unbalanced");
    let host = bench.fleet(1, "--links lan").remove(0);
    let lines = [1, 2].map(|session| publish(&bench, session));
    let whole = bench.read("session-1.csv");
    let column = whole.lines().next().unwrap().split(',').position(|title| title == "connection").unwrap();
    let rows = Vec::from_iter(whole.lines().map(|row| Vec::from_iter(row.split(','))));
    let has = |bus, connection| rows.iter().any(|cells| (cells[1], cells[column]) == (bus, connection));
    let mut loads =
        rows.iter().filter(|cells| cells[2].is_empty() && cells[3].parse::<f64>().is_ok_and(|kw| kw > 0.0));
    let has_two_phases = |bus| has(bus, "123") || has(bus, "1231") || (has(bus, "1") && has(bus, "2"));
    let mut extra = loads.find(|cells| has_two_phases(cells[1]) && !has(cells[1], "12")).unwrap().clone();
    extra[column] = "12";
    bench.write("session-1.csv", &format!("{}\n{}\n", whole.trim_end(), extra.join(",")));
    bench.succeed(&lines[0]);
    bench.refuses(&lines[1], "lost its loads at 1 of");
    let query = format!("?session=2&energy_price=80&loss_price=50&{}", bench.issue_and_trees(0.0));
    assert_says(&host.post(&query, "text/csv", &bench.read("session-2.csv")).1, "lost its loads at 1 of");
}

#[test]
fn a_post_is_refused_if_it_lacks_a_load_of_the_table_that_will_serve_before_it() {
    let bench = with_a("solar");
    let service = Service::start(&bench, &bench.one_host(), "--keep-days 0");
    let post_in = |wait_s: f64, csv: &str| {
        let url = format!("{}/v1/forecasts?from={:.0}", service.url, unix_s() + wait_s);
        curl(&["--oauth2-bearer", &token(&bench), "--data-binary", csv, &url])
    };
    let table = table_with("8,,0,8,,");
    assert_eq!(post_in(3000.0, &format!("{table}0,,5,1,,,,,\n")).0, 200);
    assert_says(&post_in(3300.0, &table).1, "lost its loads");
    assert_eq!(post_in(2700.0, &table).0, 200);
}
