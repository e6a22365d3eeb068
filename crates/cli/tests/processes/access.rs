//! What a stranger, a publisher and a bad host can learn and do.

use crate::host::{Host, run_session};
use crate::publish::publish;
use crate::support::{Bench, Running, assert_says, unix_s, wait_until};
use feederwide_node::{Heading, Row, Submission};
use feederwide_publish::{Fleet, SunSources, clients_of, plan_for_high_sun};
use serde_json::Value;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

fn token_in(bench: &Bench, file: &str, key: &str) -> String {
    serde_json::from_str::<Value>(&bench.read(file)).unwrap()[key].as_str().unwrap().to_owned()
}

#[test]
fn lines_and_powers_are_shown_only_to_a_reader_and_a_reader_cannot_post() {
    let bench = Bench::new(2);
    let hosts = bench.provision(2, "--links lan");
    hosts[0].edit("node.toml", |text| text + "\n[history]\n");
    crate::host::start_all(&hosts);
    run_session(&hosts, 1);
    let host = &hosts[0];
    let publisher = token_in(&bench, "bundles/tokens.json", host.name());
    let reader = token_in(&bench, "bundles/read-tokens.json", &host.address);
    for path in ["/v1/buses", "/v1/buses/0", "/metrics"] {
        let tells = |token| {
            let (status, text) = host.get_with(token, path);
            assert_eq!(status, 200, "{text}");
            ["\"neighbour\"", "neighbour=", "_kw", "_pu", "residual"].iter().any(|part| text.contains(part))
        };
        assert_eq!(["", &publisher, &reader, &host.token].map(tells), [false, false, true, true], "{path}");
    }
    let history = |token| {
        let mut status = 0;
        wait_until("the disk is not too slow", || {
            status = host.get_with(token, "/v1/history.csv").0;
            status != 503
        });
        status
    };
    assert_eq!(["", &hosts[1].token].map(|token| host.get_with(token, "/v1/history.csv").0), [401, 401]);
    assert_eq!([&*publisher, &*reader].map(history), [200, 200]);
    let mut client = host.clone();
    client.token = reader;
    assert_eq!(client.post("", "application/json", &host.forecast(2)).0, 401);

    // Without a token, `status` still tells whether all is well, and the alerts have their metrics.
    std::fs::remove_file(bench.path("bundles/read-tokens.json")).unwrap();
    let status = format!("feederwided status {}", host.address);
    wait_until("the disk is not too slow", || {
        let output = bench.output(&status);
        let is_slow = String::from_utf8_lossy(&output.stdout).contains("takes over 3 s to sync");
        assert!(output.status.success() || is_slow, "{output:?}");
        assert_says(&String::from_utf8_lossy(&output.stderr), "without its token");
        !is_slow
    });
    let metrics = host.get_with("", "/metrics").1;
    let words =
        include_str!("../../../../packaging/alerts.yml").split(|c: char| !c.is_alphabetic() && c != '_');
    let all = host.text("/metrics");
    words
        .filter(|word| word.starts_with("feederwide_") && all.contains(word))
        .for_each(|name| assert_says(&metrics, name));
    hosts[1].kill();
    wait_until("it has a problem", || bench.output(&status).status.code() == Some(1));
}

#[test]
fn answers_that_nobody_reads_take_a_bounded_amount_of_memory() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    host.edit("node.toml", |text| text + "\n[history]\n");
    std::fs::create_dir(host.path("data")).unwrap();
    let fill = "import sqlite3, sys, time; db = sqlite3.connect(sys.argv[1]); \
        db.execute('CREATE TABLE history (unix_s, bus, c, d, e, f, g, h, i, j, k, l, m)'); \
        db.executemany('INSERT INTO history (unix_s, d) VALUES (?, ?)', [(time.time(), 'x' * 10000)] * 2000); db.commit()";
    assert!(
        Command::new("python3")
            .args(["-c", fill])
            .arg(host.path("data/history.db"))
            .status()
            .unwrap()
            .success()
    );
    host.start();
    let ask = |_| {
        let mut client = TcpStream::connect(&host.address).unwrap();
        write!(client, "GET /v1/history.csv HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", host.token)
            .unwrap();
        client.read_exact(&mut [0]).unwrap();
        client
    };
    let (before, unread) = (host.resident_mb(), Vec::from_iter((0..20).map(ask)));
    assert!(host.resident_mb() < before + 200, "{} MB after {before}", host.resident_mb());
    host.run_session(1);
    drop(unread);
    wait_until("there is room again", || host.text("/v1/history.csv").len() > 20_000_000);
}

/// Answers every request at a host's address with this text.
fn pose_as(host: &Host, headers: &'static str, text: String) {
    let listener = TcpListener::bind(&host.address).unwrap();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            BufReader::new(&client).lines().map_while(Result::ok).find(String::is_empty);
            _ = write!(client, "HTTP/1.1 200 OK\r\n{headers}Content-Length: {}\r\n\r\n{text}", text.len());
        }
    });
}

/// What it says. Whether a host takes the forecast in no time at all is a race, and so is the exit code.
fn publish_with_history(bench: &Bench) -> String {
    let output = bench.output(&format!("{} --history --wait-s 0", publish(bench, 1)));
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_hosts_history_counts_only_for_its_own_plants() {
    let bench = Bench::new(1);
    let hosts = bench.provision(2, "--links lan");
    let sites: Value = serde_json::from_str(&hosts[0].read("sites.json")).unwrap();
    let own = sites["sites"].as_array().unwrap().iter().flat_map(|site| site["devices"].as_array().unwrap());
    let own = own.filter(|device| device["kind"] == "solar").count();
    let devices = bench.read("case/devices.csv");
    let plants = Vec::from_iter(
        devices.lines().filter(|row| row.contains("solar")).filter_map(|row| row.split(',').next()),
    );
    assert!(0 < own && own < plants.len());
    let rows = plants.iter().map(|plant| format!("{},{plant},0\n", unix_s() - 60.0));
    pose_as(&hosts[0], "", "unix_s,device,p_kw\n".to_owned() + &String::from_iter(rows));
    let said = publish_with_history(&bench);
    assert_says(&said, &format!("\n{own} solar plants are planned"));
}

#[test]
fn a_plant_stays_capped_while_a_host_that_can_run_it_gives_no_history() {
    for silent in [0, 1] {
        let bench = Bench::new(1);
        let hosts = bench.provision(3, "--links lan --failover");
        let devices = bench.read("case/devices.csv");
        let plants =
            devices.lines().filter(|row| row.contains("solar")).filter_map(|row| row.split(',').next());
        let rows = Vec::from_iter(plants.map(|plant| format!("{},{plant},0\n", unix_s() - 60.0)));
        for host in &hosts[silent..] {
            pose_as(host, "", "unix_s,device,p_kw\n".to_owned() + &rows.concat());
        }
        let said = publish_with_history(&bench);
        assert_says(&said, &format!("{} solar plants are planned", rows.len()));
        assert_eq!(said.contains("of them stay capped"), silent == 1, "{said}");
    }
}

#[test]
fn the_history_of_a_host_with_a_wrong_clock_is_not_used() {
    for date in ["Date: Sat, 01 Jan 2000 00:00:00 GMT\r\n", "Date: Fri, 01 Jan 2100 00:00:00 GMT\r\n"] {
        let bench = Bench::new(1);
        pose_as(&bench.one_host(), date, "unix_s,device,p_kw\n".to_owned());
        let said = publish_with_history(&bench);
        assert_says(&said, "1 hosts gave no history");
        assert_says(&said, "its clock is");
    }
}

/// The first host is back and takes its forecast, while the second still runs its buses.
#[test]
fn a_standby_without_supply_is_waited_for_if_a_home_says_that_it_runs_its_buses() {
    for (holder, code) in [(0, 0), (1, 1)] {
        let bench = Bench::new(1);
        let hosts = bench.fleet(3, "--links lan --failover");
        bench.edit("bundles/roster.json", |text| {
            let mut roster: serde_json::Value = serde_json::from_str(&text).unwrap();
            (1..3).for_each(|host| roster["hosts"][host]["own_buses"] = serde_json::json!([]));
            roster["hosts"][0]["standbys"] = serde_json::json!([1]);
            roster.to_string()
        });
        let mut status = hosts[0].status();
        hosts.iter().for_each(Host::kill);
        let shards = status["failover"]["shards"].as_array_mut().unwrap();
        shards.iter_mut().for_each(|shard| shard["holder"] = holder.into());
        pose_as(&hosts[0], "", status.to_string());
        let said = bench.exits(&format!("{} --wait-s 5", publish(&bench, 1)), code);
        assert_eq!(said.contains(&format!("{} did not answer", hosts[1].name())), holder == 1, "{said}");
    }
}

#[test]
fn a_history_is_used_again_once_its_hosts_clock_has_been_set() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    host.edit("node.toml", |text| text + "\n[history]\n");
    let clock = r#"
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t id, struct timespec *time) {
            int outcome = syscall(SYS_clock_gettime, id, time);
            if (id == CLOCK_REALTIME && access("ahead", F_OK) == 0) time->tv_sec += 3600;
            return outcome;
        }"#;
    bench.write("clock.c", clock);
    let cc = ["-shared", "-fPIC", "-o", "clock.so", "clock.c"];
    assert!(Command::new("cc").args(cc).current_dir(bench.path("")).status().unwrap().success());
    bench.write("ahead", "");
    let mut node = bench.command(&format!("feederwided run {}", host.bundle));
    let _node = Running(node.env("LD_PRELOAD", bench.path("clock.so")).spawn().unwrap());
    wait_until("it answers", || host.get_with(&host.token, "/v1/history.csv").0 == 200);

    wait_until("its clock shows", || publish_with_history(&bench).contains("its clock is"));
    std::fs::remove_file(bench.path("ahead")).unwrap();
    let said = publish_with_history(&bench);
    assert!(!said.contains("its clock is"), "{said}");
}

#[test]
fn a_host_cannot_make_a_client_read_a_huge_status() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    pose_as(&host, "", format!("[{}0]", "0,".repeat(1 << 20)));
    assert_says(&bench.exits(&format!("status {}", host.address), 1), "its answer is too long");
}

#[test]
fn publish_speaks_to_other_machines_only_with_tls() {
    let bench = Bench::new(1);
    bench.write("hosts", "ash.invalid\nelm.invalid");
    bench.succeed("provision case --hosts hosts --broker 127.0.0.1");
    for options in ["--wait-s 0", "--wait-s 0 --history --broker broker"] {
        bench.refuses(&format!("{} {options}", publish(&bench, 1)), "Give --trust");
    }
    bench.refuses(
        &format!("{} --history --broker broker --trust none.pem", publish(&bench, 1)),
        "none.pem: No such file",
    );
}

#[test]
fn the_documented_history_is_kept_in_the_data_folder() {
    let manual = include_str!("../../../../docs/operate/monitoring.md");
    let table = manual.split("```toml").find(|block| block.starts_with("\n[history]")).unwrap();
    let bench = Bench::new(1);
    let host = bench.one_host();
    host.edit("node.toml", |text| text + table.split("```").next().unwrap());
    let _node = bench.start(&format!("feederwided run {} --data-dir state", host.bundle));
    wait_until("it answers", || host.get_with(&host.token, "/v1/history.csv").0 == 200);
    assert!(bench.path("state/history.db").exists());
    let validate = format!("feederwided validate {} --data-dir state", host.bundle);
    bench.succeed(&validate);
    host.edit("node.toml", |text| text.replace("history.db", "nowhere/history.db"));
    assert_says(&bench.exits(&validate, 1), "no history would be kept");
}

#[test]
fn a_plant_whose_host_has_fallen_silent_is_planned_from_the_readings_that_it_gave_before() {
    let bench = Bench::new(2);
    let hosts = bench.provision(1, "--links lan");
    let devices = bench.read("case/devices.csv");
    let plants = devices.lines().filter(|row| row.contains("solar")).filter_map(|row| row.split(',').next());
    let rows = Vec::from_iter(plants.map(|plant| format!("{},{plant},0\n", unix_s() - 60.0)));
    pose_as(&hosts[0], "", "unix_s,device,p_kw\n".to_owned() + &rows.concat());
    assert!(!publish_with_history(&bench).contains("capped"));
    // Nothing listens there.
    let (ip, _) = hosts[0].address.rsplit_once(':').unwrap();
    bench.edit("bundles/roster.json", |text| text.replace(&hosts[0].address, &format!("{ip}:1")));
    let said = bench.exits(&format!("{} --history --wait-s 0", publish(&bench, 2)), 1);
    assert_says(&said, "1 hosts gave no history");
    assert_says(&said, &format!("\n{} of them stay capped", rows.len()));
}

#[test]
fn a_missing_history_changes_only_solar_plants_and_only_if_their_host_keeps_one() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    let fleet = Fleet::read(&bench.path("bundles")).unwrap();
    let given =
        Submission::from_csv(&Heading::default(), bench.read("case/forecast.csv").as_bytes()).unwrap();
    let changed_rows = || {
        let mut table = given.clone();
        let clients = clients_of(
            &fleet,
            &bench.path("bundles"),
            &feederwide_client::Transport::trusting(None).unwrap(),
        )
        .unwrap();
        let sources = SunSources { files: &[], hosts: Some(&clients), earlier: Default::default() };
        plan_for_high_sun(&fleet, &mut table, sources, unix_s()).unwrap();
        Vec::from_iter(table.rows.into_iter().filter(|row| !given.rows.contains(row)))
    };
    let while_down = changed_rows();
    let is_plant = |row: &Row| row.device.is_some_and(|device| fleet.solar.contains(&device));
    assert!(!while_down.is_empty() && while_down.iter().all(is_plant), "{while_down:?}");

    host.edit("node.toml", |text| text + "\n[history]\nkeep_s = 0\n");
    host.start();
    assert_eq!(changed_rows(), []);
}
