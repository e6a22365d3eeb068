//! `feederwide publish`, over HTTP and through a real broker.

use crate::broker::Broker;
use crate::host::{Host, start_all, wait_until_applied};
use crate::support::{Bench, unix_s, wait_until};
use std::fs;

/// The command for one of the case's sessions, whose table it writes.
pub fn publish(bench: &Bench, session: usize) -> String {
    format!("publish bundles {} --session {session} --energy-price 80 --loss-price 50", table(bench, session))
}

/// The same through the broker, with any further options.
fn to_broker(bench: &Bench, session: usize, options: &str) -> String {
    format!("{} --broker broker {options}", publish(bench, session)).trim_end().to_owned()
}

pub fn table(bench: &Bench, session: usize) -> String {
    let (all, name) = (bench.read("case/forecast.csv"), format!("session-{session}.csv"));
    let is_wanted = |line: &&str| line.starts_with("session,") || line.starts_with(&format!("{session},"));
    bench.write(&name, &Vec::from_iter(all.lines().filter(is_wanted)).join("\n"));
    name
}

#[test]
fn over_http_each_host_gets_its_rows_and_those_that_it_stands_by_for() {
    let bench = Bench::new(3);
    let hosts = bench.fleet(3, "--links lan --failover");

    fs::create_dir(bench.path("publisher")).unwrap();
    for file in ["roster.json", "tokens.json"] {
        bench.write(&format!("publisher/{file}"), &bench.read(&format!("bundles/{file}")));
    }
    let first = publish(&bench, 1).replace("publish bundles", "publish publisher");
    let good = bench.read("session-1.csv");
    bench.write("session-1.csv", &format!("{good}\n1,999,,1,1,,"));
    bench.refuses(&first, "bus 999");
    bench.write("session-1.csv", &good);
    bench.refuses(&first.replace("--energy-price 80", "--energy-price 1e10"), "energy_price is 1e10");
    assert!(hosts.iter().all(|host| host.status()["session"] == 0), "nothing was sent");

    let said = bench.succeed(&format!("{first} --provisional {}", table(&bench, 2)));
    assert!(said.contains("3 of 3 hosts have the provisional forecast for session 2"), "{said}");
    for host in &hosts {
        host.wait_until_applied(1);
        let status = host.status();
        assert!(status["oldest_session"] == 1 && status["provisional_session"] == 2, "{status}");
    }

    let issued = said.lines().next().unwrap().rsplit(' ').next().unwrap().trim_end_matches('.');
    bench.succeed(&format!("{first} --issued-unix-s {issued}"));
    assert!(bench.succeed(&first).contains(issued), "a repeat has the first time of issue");
    let forgetful = format!("{first} --memory elsewhere");
    assert!(bench.exits(&forgetful, 1).contains("refused it: bus"), "another time of issue is a conflict");

    hosts[2].kill();
    let said = bench.exits(&format!("{} --wait-s 2", publish(&bench, 2)), 1);
    assert!(said.contains(&format!("{} did not answer: Connection refused", hosts[2].name())), "{said}");
}

#[test]
fn provision_says_what_the_worst_host_sees_and_warns_if_that_is_everything() {
    let bench = Bench::new(1);
    let few = bench.succeed("provision case --nodes 1 --out few");
    assert!(few.contains("30 of 30 buses, or 100.0%") && few.contains("sees the whole network"), "{few}");
    bench.write("hosts", "ash.invalid");
    bench.refuses("provision case --hosts hosts", "would hold the whole network");
    bench.succeed("provision case --hosts hosts --whole-network");
    let many = bench.succeed("provision case --nodes 30 --out many");
    assert!(many.contains("1 of 30 buses, or 3.3%") && !many.contains("warning"), "{many}");
}

#[test]
fn a_node_that_comes_back_empty_gets_the_current_forecast_from_the_broker() {
    let bench = Bench::new(3);
    let (broker, hosts) = Broker::provision(&bench, 3, "--links lan");
    let _broker = broker.start();
    start_all(&hosts);
    bench.succeed(&to_broker(&bench, 1, ""));
    wait_until_applied(&hosts, 1);

    hosts[2].kill();
    fs::remove_dir_all(hosts[2].path("data")).unwrap();
    let line = to_broker(&bench, 2, &format!("--wait-s 3 --provisional {}", table(&bench, 3)));
    assert!(bench.exits(&line, 1).contains(&format!("{} did not answer", hosts[2].name())));
    hosts[2].start();
    wait_until_applied(&hosts, 2);
    assert_eq!(hosts[2].status()["provisional_session"], 3);
}

#[test]
fn a_forecast_that_is_refused_as_being_from_the_future_is_not_retained() {
    let bench = Bench::new(1);
    let (broker, hosts) = Broker::provision(&bench, 2, "--links lan");
    let _broker = broker.start();
    start_all(&hosts);
    let early = to_broker(&bench, 1, &format!("--wait-s 600 --issued-unix-s {}", unix_s() + 3600.0));
    assert_eq!(bench.exits(&early, 1).matches("refused it").count(), 2);
    let line = format!("mosquitto_sub -t feederwide/{}/forecast -C 1 -W 2", hosts[1].name());
    assert!(broker.client(Some(&hosts[1]), &line).stdout.is_empty());
}

/// The second `publish` stands for a repeat that was under way when the refusal was sent.
#[test]
fn through_a_broker_a_forecast_that_was_too_early_stays_refused_for_a_while() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let _broker = broker.start();
    start_all(&hosts);
    bench.succeed(&to_broker(&bench, 1, ""));
    let issued = unix_s() + 20.0;
    let line = to_broker(&bench, 2, &format!("--issued-unix-s {issued}"));
    assert!(bench.exits(&line, 1).contains("refused it"));
    wait_until("it is no longer too early", || unix_s() > issued - 9.5);
    assert!(bench.exits(&line, 1).contains("refused it"));
    assert_eq!(hosts[0].status()["session"], 1);
    wait_until("it is taken", || bench.output(&line).status.success());
}

#[test]
fn a_refused_forecast_that_its_client_leaves_retained_stays_refused_after_a_restart() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let (_broker, host) = (broker.start(), &hosts[0]);
    host.start_logged();
    bench.succeed(&to_broker(&bench, 1, ""));
    let mut early: serde_json::Value = serde_json::from_str(&host.forecast(2)).unwrap();
    let issued = unix_s() + 20.0;
    early["issued_unix_s"] = issued.into();
    bench.write("early.json", &early.to_string());
    let login: serde_json::Value = serde_json::from_str(&bench.read("broker/publisher.json")).unwrap();
    let (password, name) = (login["password"].as_str().unwrap(), host.name());
    let line = format!(
        "mosquitto_pub -u _publisher -P {password} -q 1 -r -t feederwide/{name}/forecast -f early.json"
    );
    assert!(broker.client(None, &line).status.success());
    let is_refused = || host.read("log").contains("refused a forecast from the broker");
    wait_until("it is refused", is_refused);
    host.kill();
    host.write("log", "");
    wait_until("it is no longer too early", || unix_s() > issued - 9.0);
    host.start_logged();
    wait_until("it has come again", || is_refused() || host.status()["session"] == 2);
    assert_eq!(host.status()["session"], 1);
}

#[test]
fn a_withdrawn_forecast_is_not_published_again_when_the_broker_restarts() {
    let bench = Bench::new(1);
    let (broker, hosts) = Broker::provision(&bench, 4, "--links lan");
    let is_retained = |host: &Host| {
        let line = format!("mosquitto_sub -t feederwide/{}/forecast -C 1 -W 2", host.name());
        !broker.client(Some(host), &line).stdout.is_empty()
    };
    let first_broker = broker.start();
    start_all(&hosts);
    // If most hosts refused it, it would be withdrawn from the silent ones too.
    hosts[2..].iter().for_each(Host::kill);
    let _publisher =
        bench.start(&to_broker(&bench, 1, &format!("--wait-s 600 --issued-unix-s {}", unix_s() + 3600.0)));
    wait_until("it is published", || is_retained(&hosts[2]));
    wait_until("it is withdrawn", || !is_retained(&hosts[0]));

    hosts[0].kill();
    drop(first_broker);
    let _broker = broker.start();
    wait_until("the silent host is sent it again", || is_retained(&hosts[2]));
    assert!(!is_retained(&hosts[0]));
}

#[test]
fn a_bus_with_phases_takes_many_load_rows_and_too_many_are_refused_before_any_is_sent() {
    let bench = Bench::generated("--buses 30 --depth 6 --sessions 1 --unbalanced");
    let hosts = bench.fleet(1, "--links lan");
    let (line, good) = (publish(&bench, 1), bench.read("session-1.csv"));
    let column = |name| good.lines().next().unwrap().split(',').position(|own| own == name).unwrap();
    let (device, connection) = (column("device"), column("connection"));
    let mut rows = good.lines().skip(1).map(|row| Vec::from_iter(row.split(',')));
    let load = rows.find(|cells| cells[device].is_empty()).unwrap();
    let cell = |(at, &cell): (usize, &&str)| match at {
        _ if [column("session"), column("bus"), connection].contains(&at) => cell.to_owned(),
        _ if [column("p_kw"), column("q_kvar")].contains(&at) => "0.000123456789012345".to_owned(),
        _ => String::new(),
    };
    let row = format!("\n{}", Vec::from_iter(load.iter().enumerate().map(cell)).join(","));

    bench.write("session-1.csv", &(good.clone() + &row.repeat(30 * 200)));
    bench.refuses(&line, "too many load rows");
    assert_eq!(hosts[0].status()["session"], 0);
    bench.write("session-1.csv", &(good.clone() + &row.repeat(30 * 30)));
    bench.succeed(&line);
    hosts[0].wait_until_applied(1);
}

#[test]
fn a_retained_forecast_keeps_its_age() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 2, "--links lan");
    let _broker = broker.start();
    let old = to_broker(&bench, 1, &format!("--wait-s 3 --issued-unix-s {}", unix_s() - 100.0));
    assert!(bench.exits(&old, 1).contains("0 of 2 hosts"));

    start_all(&hosts);
    for host in &hosts {
        let is_over = |bus: &serde_json::Value| bus["phase"] == "failed" || bus["phase"] == "in_doubt";
        wait_until("it is past its deadline", || host.buses().iter().all(is_over));
        assert_eq!(host.metric(r#"events_total{kind="apply"}"#), 0.0);
    }
    bench.succeed(&to_broker(&bench, 2, ""));
    wait_until_applied(&hosts, 2);
}

#[test]
fn a_broker_that_restarts_mid_session_does_not_even_cost_that_session() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 3, "--links lan");
    let first_broker = broker.start();
    start_all(&hosts);
    hosts[2].kill();
    let mut publisher = bench.start(&to_broker(&bench, 1, ""));
    wait_until("the session has begun", || hosts[0].status()["session"] == 1);

    drop(first_broker);
    wait_until("the loss shows", || hosts[0].metrics().get("feederwide_broker_lost") == Some(&1.0));
    assert!(bench.exits(&format!("status {}", hosts[0].address), 1).contains("no connection to the broker"));
    hosts[2].start();
    let _broker = broker.start();
    assert!(publisher.0.wait().unwrap().success());
    wait_until_applied(&hosts, 1);
    bench.succeed(&to_broker(&bench, 2, ""));
    wait_until_applied(&hosts, 2);
}

/// The first `publish` stands for one whose answers were lost, and the third for its repeat.
fn a_repeat_after_a_newer_session_is_not_called_refused(bench: &Bench, hosts: &[Host], options: &str) {
    start_all(hosts);
    let first = format!("{}{options}", publish(bench, 1));
    let said = bench.succeed(&first);
    let issued = said.lines().next().unwrap().rsplit(' ').next().unwrap().trim_end_matches('.');
    let repeat = format!("{first} --issued-unix-s {issued}");
    wait_until_applied(hosts, 1);
    bench.succeed(&format!("{}{options}", publish(bench, 2)));
    wait_until_applied(hosts, 2);
    let said = bench.succeed(&repeat);
    assert_eq!(said.matches("took it earlier").count(), hosts.len(), "{said}");

    let said = bench.exits(&repeat.replace("--energy-price 80", "--memory elsewhere --energy-price 60"), 1);
    assert!(!said.contains("took it earlier"), "that is another forecast: {said}");

    hosts[1].kill();
    hosts[1].start();
    let said = bench.exits(&repeat, 1);
    assert!(said.contains("cannot tell whether it took") && !said.contains("refused"), "{said}");
}

#[test]
fn over_http_a_repeat_after_a_newer_session_is_not_called_refused() {
    let bench = Bench::new(2);
    a_repeat_after_a_newer_session_is_not_called_refused(&bench, &bench.provision(2, "--links lan"), "");
}

#[test]
fn through_a_broker_a_repeat_after_a_newer_session_is_not_called_refused() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 2, "--links lan");
    let _broker = broker.start();
    a_repeat_after_a_newer_session_is_not_called_refused(&bench, &hosts, " --broker broker");
}

/// The last host is away for session 2, and must still find that at the broker after a slip that the others have refused.
fn a_refused_forecast_leaves_the_running_one_retained(slip: impl Fn(&Bench) -> String) {
    let bench = Bench::new(3);
    let (broker, hosts) = Broker::provision(&bench, 2, "--links lan");
    let _broker = broker.start();
    start_all(&hosts);
    bench.succeed(&to_broker(&bench, 1, ""));
    wait_until_applied(&hosts, 1);
    hosts[1].kill();
    let second = bench.start(&to_broker(&bench, 2, "--wait-s 600"));
    let retained = |host: &Host| {
        let line = format!("mosquitto_sub -t feederwide/{}/forecast -W 10 -C 1", host.name());
        String::from_utf8(broker.client(Some(host), &line).stdout).unwrap()
    };
    wait_until("one host has the second", || hosts[0].status()["oldest_session"] == 2);
    wait_until("it is retained", || hosts.iter().all(|host| retained(host).contains(r#""session":2,"#)));
    drop(second);
    let before = Vec::from_iter(hosts.iter().map(retained));
    let said = bench.exits(&format!("{} --wait-s 20", slip(&bench)), 1);
    assert!(said.contains(&format!("{} refused it", hosts[0].name())), "{said}");
    assert!(hosts.iter().map(retained).eq(before), "it has replaced the retained one");
    hosts[1].start();
    wait_until_applied(&hosts, 2);
}

#[test]
fn a_lower_number_that_is_refused_leaves_the_running_forecast_retained() {
    a_refused_forecast_leaves_the_running_one_retained(|bench| to_broker(bench, 1, "--memory elsewhere"));
}

#[test]
fn a_time_in_the_future_that_is_refused_leaves_the_running_forecast_retained() {
    let options = format!("--issued-unix-s {}", unix_s() + 3600.0);
    a_refused_forecast_leaves_the_running_one_retained(|bench| to_broker(bench, 3, &options));
}

#[test]
fn a_forecast_that_follows_another_closely_is_retained_although_no_host_answers() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 2, "--links lan");
    let _broker = broker.start();
    bench.exits(&to_broker(&bench, 1, "--wait-s 3"), 1);
    bench.exits(&to_broker(&bench, 2, "--wait-s 6"), 1);
    let line = format!("mosquitto_sub -t feederwide/{}/forecast -W 60 -C 1", hosts[1].name());
    let retained = String::from_utf8(broker.client(Some(&hosts[1]), &line).stdout).unwrap();
    assert!(retained.contains(r#""session":2,"#), "{retained}");
}

/// A broker that is busy with the handshakes of 12,000 hosts is as good as down.
#[test]
#[should_panic(expected = "the broker at")]
fn known_issue_a_broker_that_is_away_for_the_whole_wait_costs_the_session() {
    let bench = Bench::new(1);
    let (_broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    start_all(&hosts);
    bench.succeed(&to_broker(&bench, 1, "--wait-s 1"));
}

#[test]
fn a_wrong_folder_is_bad_input() {
    let bench = Bench::new(1);
    bench.succeed("provision case --out bundles");
    bench.refuses(&to_broker(&bench, 1, ""), "publisher.json");
    for command in ["sim case --out", "provision case --out", "generate --buses 9 --depth 3"] {
        bench.exits(&format!("{command} session-1.csv"), 2);
    }
}

#[test]
fn of_two_overlapping_forecasts_the_newer_stays_retained_whichever_is_sent_last() {
    let bench = Bench::new(3);
    let (broker, hosts) = Broker::provision(&bench, 2, "--links lan");
    let _broker = broker.start();
    let line = |session, options: &str| to_broker(&bench, session, options);
    let subscribe = |options: &str| {
        let line = format!("mosquitto_sub -t feederwide/{}/forecast -W 60 {options}", hosts[1].name());
        String::from_utf8(broker.client(Some(&hosts[1]), &line).stdout).unwrap()
    };
    let is_retained = |session| subscribe("-C 1").contains(&format!(r#""session":{session},"#));
    let await_repeats = |count| assert_eq!(subscribe(&format!("-R -C {count}")).lines().count(), count);

    // The first host must have caught up, or it would confirm nothing later.
    start_all(&hosts);
    hosts[1].kill();
    hosts[0].signal(rustix::process::Signal::STOP);
    let _second = bench.start(&line(2, "--wait-s 600"));
    assert!(is_retained(2));
    bench.exits(&line(1, &format!("--wait-s 3 --issued-unix-s {}", unix_s() - 100.0)), 1);
    wait_until("the second is retained again", || is_retained(2));

    hosts[0].signal(rustix::process::Signal::CONT);
    let third = bench.start(&line(3, "--wait-s 600"));
    wait_until("one host has the third", || hosts[0].status()["oldest_session"] == 3);
    await_repeats(6);
    drop(third);
    await_repeats(2);
    assert!(is_retained(3), "the second is repeated, but no longer retained");
}

#[test]
fn a_late_repeat_of_an_older_forecast_leaves_the_newer_retained() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 2, "--links lan");
    let _broker = broker.start();
    for (session, age_s) in [(2, 10.0), (1, 310.0)] {
        bench.exits(
            &to_broker(&bench, session, &format!("--wait-s 3 --issued-unix-s {}", unix_s() - age_s)),
            1,
        );
    }
    let line = format!("mosquitto_sub -t feederwide/{}/forecast -W 60 -C 1", hosts[1].name());
    let retained = String::from_utf8(broker.client(Some(&hosts[1]), &line).stdout).unwrap();
    assert!(retained.contains(r#""session":2,"#), "{retained}");
}

/// No host is up to refuse it, and only the last one's rows differ.
#[test]
fn a_repeat_with_another_table_leaves_the_first_retained() {
    let bench = Bench::new(1);
    let (broker, hosts) = Broker::provision(&bench, 3, "--links lan");
    let _broker = broker.start();
    let line = to_broker(&bench, 1, &format!("--wait-s 3 --issued-unix-s {}", unix_s()));
    let retained = |host: &Host| {
        let line = format!("mosquitto_sub -t feederwide/{}/forecast -W 60 -C 1", host.name());
        String::from_utf8(broker.client(Some(host), &line).stdout).unwrap()
    };
    assert!(bench.exits(&line, 1).contains("0 of 3 hosts"));
    let (first, table) = (retained(&hosts[2]), bench.read("session-1.csv"));
    let own = serde_json::from_str::<feederwide_node::Submission>(&first).unwrap();
    let load = own.rows.iter().find(|row| row.device.is_none()).unwrap();
    let row = |p_kw: f64| format!("\n1,{},,{p_kw},", load.bus);
    let other = table.replace(&row(load.p_kw), &row(load.p_kw + 1.0));
    assert_ne!(other, table);

    bench.write("session-1.csv", &other);
    let said = bench.exits(&line, 1);
    assert_eq!(retained(&hosts[2]), first);
    assert!(said.contains("Nothing is sent"), "{said}");

    bench.write("session-1.csv", &table);
    bench.exits(&line.replace("--energy-price 80", "--energy-price 60"), 1);
    assert_eq!(retained(&hosts[2]), first);
    assert!(bench.exits(&line, 1).contains("0 of 3 hosts"), "a true repeat is sent");
}

/// The last host is away for the first table. Returns the command for a second, which has 1 kW more of each load.
fn miss_a_table_and_correct_it(bench: &Bench, hosts: &[Host]) -> String {
    hosts.iter().for_each(Host::wait_until_ready);
    hosts[1].kill();
    let line = format!("{} --wait-s 5 --issued-unix-s {}", publish(bench, 1), unix_s());
    assert!(bench.exits(&line, 1).contains("1 of 2 hosts"));
    let heavier = |row: &str| {
        let mut cells = Vec::from_iter(row.split(',').map(str::to_owned));
        if cells[2].is_empty() {
            cells[3] = (cells[3].parse::<f64>().unwrap() + 1.0).to_string();
        }
        cells.join(",")
    };
    bench.edit("session-1.csv", |table| Vec::from_iter(table.lines().map(heavier)).join("\n"));
    hosts[1].start();
    line
}

#[test]
fn over_http_a_repeat_with_another_table_does_not_reach_a_host_that_lacks_the_first() {
    let bench = Bench::new(1);
    let hosts = bench.fleet(2, "--links lan");
    let line = miss_a_table_and_correct_it(&bench, &hosts);
    assert!(bench.exits(&line, 1).contains("Nothing is sent"));
    assert_eq!(hosts[1].status()["session"], 0, "it has the second table");
    table(&bench, 1);
    bench.succeed(&line);
    wait_until_applied(&hosts, 1);
}

#[test]
fn two_tables_from_publishers_that_share_no_memory_are_not_mixed() {
    let bench = Bench::new(1);
    let hosts = bench.fleet(2, "--links lan");
    let line = miss_a_table_and_correct_it(&bench, &hosts);
    hosts[0].signal(rustix::process::Signal::STOP);
    bench.exits(&format!("{line} --memory elsewhere"), 1);
    hosts[0].signal(rustix::process::Signal::CONT);
    let has = |phase: &str| hosts[0].buses().iter().any(|bus| bus["phase"] == phase);
    wait_until("the session has ended", || has("applied") || has("failed"));
    assert!(!has("applied"), "it has committed on rows of both tables");
    assert!(hosts[0].buses().iter().any(|bus| bus["cause"] == "different_tables"));
}

#[test]
fn a_retry_after_a_later_commit_does_not_make_a_wiped_host_disown_its_number() {
    let bench = Bench::new(2);
    let hosts = bench.fleet(2, "--links lan");
    let first = bench.succeed(&publish(&bench, 1));
    wait_until_applied(&hosts, 1);
    bench.succeed(&publish(&bench, 2));
    wait_until_applied(&hosts, 2);
    hosts[1].kill();
    fs::remove_dir_all(hosts[1].path("data")).unwrap();
    hosts[1].start();
    hosts[1].wait_until_ready();
    let retry = String::from_utf8(bench.output(&publish(&bench, 1)).stdout).unwrap();
    assert_eq!(retry.lines().next(), first.lines().next(), "it has a new time of issue");
    assert!(hosts[1].buses().iter().all(|bus| bus["session"] == 2), "{:?}", hosts[1].buses());
}

#[test]
fn a_repeat_is_the_first_plan_for_the_sun_although_the_readings_have_grown() {
    let bench = Bench::new(1);
    let hosts = bench.fleet(2, "--links lan");
    let devices = bench.read("case/devices.csv");
    let write_readings = |p_kw: f64| {
        let plants =
            devices.lines().filter(|row| row.contains("solar")).filter_map(|row| row.split(',').next());
        let rows = String::from_iter(plants.map(|plant| format!("{},{plant},{p_kw},1\n", unix_s() - 60.0)));
        bench.write("readings.csv", &format!("unix_s,device,p_kw,clear_sky_kw\n{rows}"));
    };
    let line = format!("{} --readings readings.csv", publish(&bench, 1));
    hosts.iter().for_each(Host::wait_until_ready);
    hosts[1].kill();
    write_readings(0.5);
    assert!(bench.exits(&format!("{line} --wait-s 5"), 1).contains("1 of 2 hosts"));
    write_readings(0.9);
    hosts[1].start();
    bench.succeed(&line);
    wait_until_applied(&hosts, 1);
}

#[test]
fn a_roster_whose_folder_has_no_room_for_the_memory_costs_no_session() {
    let bench = Bench::new(3);
    let hosts = bench.fleet(1, "--links lan");
    bench.write("bundles/.published", "not a folder");
    let publish_with = |session, state: &str| {
        let output = bench
            .command(&publish(&bench, session))
            .env("XDG_STATE_HOME", bench.path(state))
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap())
    };
    let [[first, warning], [repeat, _]] = [1, 1].map(|session| publish_with(session, "state"));
    assert_eq!((first.lines().next(), &warning[..]), (repeat.lines().next(), ""));
    let [_, warning] = publish_with(2, "bundles/.published");
    assert!(warning.contains("the memory of what was published does not work"), "{warning}");
    hosts[0].wait_until_applied(2);
    bench.succeed(&format!("{} --memory bundles/.published", publish(&bench, 3)));
    hosts[0].wait_until_applied(3);
}

#[test]
fn at_the_broker_a_host_reads_only_its_own_rows_and_writes_no_forecast() {
    let bench = Bench::new(1);
    let (broker, hosts) = Broker::provision(&bench, 3, "--links field");
    let line = to_broker(&bench, 1, "--wait-s 3");
    assert!(bench.exits(&line, 3).contains("3 messages were not published"));
    let _broker = broker.start();
    bench.exits(&line, 1);

    let (own, read_all) = (format!("feederwide/{}/forecast", hosts[0].name()), "mosquitto_sub -t # -v -W 2");
    let forge = |host| broker.client(Some(host), &format!("mosquitto_pub -q 1 -r -t {own} -m forged")).status;
    assert!(forge(&hosts[1]).success());
    forge(&hosts[0]);
    let seen = String::from_utf8(broker.client(Some(&hosts[0]), read_all).stdout).unwrap();
    assert!(seen.lines().count() == 1 && seen.starts_with(&format!("{own} {{")), "{seen}");
    let rows = |json: &str| serde_json::from_str::<serde_json::Value>(json).unwrap()["buses"].clone();
    assert_eq!(rows(seen.split_once(' ').unwrap().1), rows(&hosts[0].forecast(1)));

    let mut thief = hosts[0].clone();
    thief.token = hosts[1].token.clone();
    for login in [None, Some(&thief)] {
        let refusal = String::from_utf8(broker.client(login, read_all).stderr).unwrap();
        assert!(refusal.contains("not authorised"), "{refusal}");
    }
}

#[test]
fn a_new_token_works_once_the_broker_has_the_new_access_list() {
    let bench = Bench::new(1);
    let (broker, mut hosts) = Broker::provision(&bench, 1, "--links lan");
    let broker = broker.start();
    hosts[0].token = "a new and long enough token".to_owned();
    hosts[0].write("token", &hosts[0].token);
    hosts[0].start();
    let problem = || hosts[0].status()["broker_problem"].to_string();
    wait_until("it is refused", || problem().contains("NotAuthorized"));
    bench.succeed("access-list bundles");
    broker.signal(rustix::process::Signal::HUP);
    bench.succeed(&to_broker(&bench, 1, ""));
    assert_eq!(problem(), "null");
}

/// The host dies just before the first `publish`, so the takeover comes while that is waiting.
fn a_dead_host_that_is_covered_is_no_failure(bench: &Bench, hosts: &[Host], options: &str) {
    start_all(hosts);
    hosts[2].kill();
    for session in [1, 2] {
        let said = bench.succeed(&format!("{}{options}", publish(bench, session)));
        assert!(said.contains(&format!("{} did not answer, but ", hosts[2].name())), "{said}");
        wait_until_applied(&hosts[..2], session);
    }
}

#[test]
fn over_http_a_dead_host_that_is_covered_is_no_failure() {
    let bench = Bench::new(2);
    let hosts = bench.provision(3, "--links lan --failover");
    a_dead_host_that_is_covered_is_no_failure(&bench, &hosts, "");
}

#[test]
fn over_http_a_standby_that_stands_in_is_waited_for_although_its_own_buses_have_no_supply() {
    let bench = Bench::new(1);
    let hosts = bench.fleet(3, "--links lan --failover");
    bench.edit("bundles/roster.json", |text| {
        let mut roster: serde_json::Value = serde_json::from_str(&text).unwrap();
        (0..2).for_each(|host| roster["hosts"][host]["own_buses"] = serde_json::json!([]));
        roster.to_string()
    });
    hosts.iter().for_each(Host::kill);
    let mut publisher = bench.start(&format!("{} --wait-s 120", publish(&bench, 1)));
    // The fault: the standbys answer later than a host without supply is waited for.
    std::thread::sleep(std::time::Duration::from_secs(3));
    start_all(&hosts[..2]);
    assert!(publisher.0.wait().unwrap().success());
    assert!(hosts[..2].iter().any(|host| host.status()["session"] == 1));
}

/// By the takeover, the forecast is no longer too early.
#[test]
fn over_http_a_standby_that_has_refused_a_forecast_is_not_posted_it_again() {
    let bench = Bench::new(1);
    let hosts = bench.fleet(3, "--links lan --failover");
    let line = publish(&bench, 1);
    hosts[2].kill();
    let said = bench.output(&format!("{line} --issued-unix-s {}", unix_s() + 12.5)).stdout;
    let said = String::from_utf8(said).unwrap();
    let has_refused = |host: &Host| said.contains(&format!("{} refused it", host.name()));
    assert!(!hosts[..2].iter().all(has_refused) || !said.contains("stands in for it"), "{said}");
}

#[test]
fn through_a_broker_a_dead_host_that_is_covered_is_no_failure() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 3, "--links lan --failover");
    let _broker = broker.start();
    a_dead_host_that_is_covered_is_no_failure(&bench, &hosts, " --broker broker");
}

#[test]
fn a_full_disk_holds_up_the_receipts_but_not_the_brokers_later_forecasts() {
    let bench = Bench::new(3);
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let (_broker, host) = (broker.start(), &hosts[0]);
    host.start_on_fillable_disk();
    host.wait_until_ready();
    host.limit_file_size(Some(0));
    for session in 1..=2 {
        let _publisher = bench.start(&to_broker(&bench, session, "--wait-s 600"));
        wait_until("it has the forecast", || host.status()["oldest_session"] == session);
    }
    host.limit_file_size(None);
    bench.succeed(&to_broker(&bench, 3, ""));
    host.wait_until_applied(3);
}

#[test]
fn a_flood_of_bad_messages_from_the_broker_does_not_fill_the_log() {
    let bench = Bench::new(1);
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let (_broker, host) = (broker.start(), &hosts[0]);
    host.start_logged();
    wait_until("it is subscribed", || host.status()["broker_problem"].is_null());
    let login: serde_json::Value = serde_json::from_str(&bench.read("broker/publisher.json")).unwrap();
    let (password, topic) =
        (login["password"].as_str().unwrap(), format!("feederwide/{}/forecast", host.name()));
    let flood = format!("mosquitto_pub -u _publisher -P {password} -t {topic} -m junk --repeat 500");
    assert!(broker.client(None, &flood).status.success());
    bench.succeed(&to_broker(&bench, 1, ""));
    wait_until("the session is logged", || host.read("log").contains("\"session\":1"));
    assert!((1..20).contains(&host.read("log").matches("is no forecast").count()));
}

#[test]
fn a_hosts_huge_receipt_is_neither_kept_by_the_broker_nor_read_by_the_publisher() {
    let bench = Bench::new(1);
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let (_broker, host) = (broker.start(), &hosts[0]);
    host.start();
    let issued = unix_s().floor();
    let is_retained = |bytes| {
        let id = format!(r#""topic":"forecast","session":1,"issued_unix_s":{issued}"#);
        bench.write("receipt", &format!(r#"{{{id},"error":"{}"}}"#, "x".repeat(bytes)));
        let line = format!("mosquitto_pub -q 1 -r -t feederwide/{}/receipt -f receipt", host.name());
        broker.client(Some(host), &line).status.success()
    };
    assert_eq!([100_000, 17 << 20].map(is_retained), [true, false]);
    let said = bench.output(&to_broker(&bench, 1, &format!("--issued-unix-s {issued}")));
    assert!(said.status.success() && said.stdout.len() < 1000);
}

#[test]
fn a_false_receipt_does_not_keep_a_forecast_from_being_retained() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 2, "--links lan");
    let _broker = broker.start();
    bench.write("receipt", &format!(r#"{{"topic":"forecast","session":9,"issued_unix_s":{}}}"#, unix_s()));
    let lie = format!("mosquitto_pub -q 1 -r -t feederwide/{}/receipt -f receipt", hosts[0].name());
    assert!(broker.client(Some(&hosts[0]), &lie).status.success());
    let subscribe = |options: &str| {
        let line = format!("mosquitto_sub -t feederwide/{}/forecast -W 60 {options}", hosts[1].name());
        String::from_utf8(broker.client(Some(&hosts[1]), &line).stdout).unwrap()
    };
    let line = |session, age_s: f64| {
        to_broker(&bench, session, &format!("--wait-s 600 --issued-unix-s {}", unix_s() - age_s))
    };

    let _newer = bench.start(&line(2, 20.0));
    assert_eq!(subscribe("-R -C 3").lines().count(), 3);
    let older = bench.start(&line(1, 100.0));
    wait_until("the first is sent", || subscribe("-R -C 3").contains(r#""session":1,"#));
    drop(older);
    wait_until("the second is retained again", || subscribe("-C 1").contains(r#""session":2,"#));
}

#[test]
fn a_forecast_that_was_retained_before_an_upgrade_from_store_4_starts_no_session() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let (_broker, host) = (broker.start(), &hosts[0]);
    bench.exits(&to_broker(&bench, 1, &format!("--provisional {} --wait-s 1", table(&bench, 2))), 1);
    fs::create_dir_all(host.path("data")).unwrap();
    host.write("data/state-4.db", "");
    host.start();
    host.wait_until_ready();
    wait_until("it has the later message", || host.buses()[0]["provisional_forecast"] == 2);
    assert_ne!(host.buses()[0]["forecast"], 1);
    bench.succeed(&to_broker(&bench, 2, ""));
    wait_until_applied(&hosts, 2);
}
