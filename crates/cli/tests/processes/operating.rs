//! What an operator sees: `status`, `validate`, the metrics and the log.

use crate::host::run_session;
use crate::support::{Bench, Running, assert_says, wait_until};
use feederwide_controller::{FRAMING, WireVersions};
use feederwide_node::STORE_VERSION;
use serde_json::Value;
use std::io::{Read, Write};
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

#[test]
fn status_shows_the_nodes_and_says_by_its_exit_code_whether_all_is_well() {
    let bench = Bench::new(1);
    let hosts = bench.provision(2, "--links lan");
    let status = format!("feederwided status {} {}", hosts[0].address, hosts[1].address);
    hosts[0].start();
    let output = bench.output(&status);
    assert_eq!(output.status.code(), Some(1));
    assert_says(&String::from_utf8_lossy(&output.stdout), "does not hear bus");
    assert_says(&String::from_utf8_lossy(&output.stderr), &format!("{} does not answer", hosts[1].address));

    hosts[1].start();
    wait_until("all is well", || bench.output(&status).status.success());
    run_session(&hosts, 1);
    for (view, count) in [("nodes", 2), ("buses", 30), ("links", 58), ("devices", bench.devices())] {
        let rows = bench.succeed(&format!("{status} --show {view} --format json"));
        assert_eq!(serde_json::from_str::<Vec<Value>>(&rows).unwrap().len(), count, "{view}");
    }
}

#[test]
fn a_failure_and_its_cause_are_in_the_status_the_metrics_and_the_log() {
    let bench = Bench::new(2);
    let host = bench.one_host();
    host.start_logged();
    host.run_session(1);
    let only_the_source =
        format!("?session=2&energy_price=80&loss_price=50&{}&buses=0", bench.issue_and_trees(0.0));
    assert_eq!(host.post(&only_the_source, "text/csv", "bus,p_kw").0, 200);
    wait_until("all fail", || host.status()["events"]["failed"] == 30);

    let (bus, metrics) = (host.bus(7), host.metrics());
    assert_eq!(metrics[r#"feederwide_failed_buses{cause="no_forecast"}"#], 30.0);
    assert_eq!(metrics[r#"feederwide_events_total{kind="apply"}"#], 30.0);
    assert_eq!((metrics["feederwide_session"], metrics["feederwide_applied_session"]), (2.0, 1.0));

    let reason = bus["reason"].as_str().unwrap();
    let output = bench.output(&format!("feederwided status {}", host.address));
    assert!(output.status.code() == Some(1) && String::from_utf8_lossy(&output.stdout).contains(reason));
    wait_until("it is logged", || host.read("log").contains("\"failed\""));
    let log = host.log();
    let failures: Vec<_> = log.iter().filter(|line| line["message"] == "failed").collect();
    assert!(
        matches!(failures[..], [line] if line["session"] == 2 && line["reason"].as_str().is_some_and(|text| text.contains("has no forecast"))),
        "{log:?}"
    );
}

#[test]
fn every_metric_is_documented_and_every_alert_has_its_metrics() {
    let (_, host) = Bench::with_one_node(1);
    host.run_session(1);
    let other = Bench::new(1).provision(3, "--links lan --failover --broker 127.0.0.1:9").remove(0);
    other.start();
    wait_until("it misses its broker", || other.metrics().contains_key("feederwide_broker_lost"));
    // Only these may be missing from a node without standbys and without a broker.
    let is_optional = |series: &str| {
        ["_shards_", "_takeovers_", "_hosts_down", "_failures_tolerated", "_broker_"]
            .iter()
            .any(|part| series.contains(part))
    };
    let (mut metrics, others) = (host.metrics(), other.metrics());
    let name_of = |series: &String| series.split('{').next().unwrap().to_owned();
    for name in others.keys().map(name_of).filter(|name| !is_optional(name)) {
        assert!(metrics.keys().any(|series| name_of(series) == name), "{name}");
    }
    metrics.extend(others);
    let names: Vec<_> = metrics.keys().filter_map(|series| series.split('{').next()).collect();
    for name in &names {
        let documented = format!("`{}`", name.trim_start_matches("feederwide_"));
        assert!(include_str!("../../../../docs/operate/monitoring.md").contains(&documented), "{name}");
    }
    let words =
        include_str!("../../../../packaging/alerts.yml").split(|c: char| !c.is_alphabetic() && c != '_');
    words
        .filter(|word| word.starts_with("feederwide_"))
        .for_each(|name| assert!(names.contains(&name), "{name}"));
}

#[test]
fn a_node_with_many_buses_has_no_series_for_each() {
    let [metrics, of_more] = [300, 400].map(|buses| {
        let host = Bench::generated(&format!("--buses {buses} --depth 10 --sessions 1")).one_host();
        host.start();
        // Some series appear only once a neighbour has been heard, and the tree has a time.
        host.wait_until_ready();
        wait_until("it has a time", || host.metrics().contains_key("feederwide_clock_error_seconds"));
        host.metrics()
    });
    assert!(metrics.len() < 77 && metrics.contains_key("feederwide_link_loss_ratio"), "{metrics:?}");
    assert_eq!(metrics.len(), of_more.len());
}

#[test]
fn a_neighbour_of_another_version_is_named() {
    let host = Bench::new(1).one_host();
    host.start_logged();
    let neighbour = host.bus(0)["links"][0]["neighbour"].as_u64().unwrap() as u8;
    let newer = FRAMING + 1;
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    stranger.send_to(&[newer << 4, 0, neighbour, 9, 9], &host.address).unwrap();
    wait_until("it is counted", || host.metric(r#"datagrams_dropped_total{why="other_version"}"#) == 1.0);
    wait_until("it is logged", || host.read("log").contains("\"theirs\""));
    let line = host.log().pop().unwrap();
    assert!(line["neighbour"] == neighbour && line["theirs"] == newer && line["ours"] == FRAMING, "{line}");
}

#[test]
fn status_blames_another_version_for_a_silent_link_until_the_neighbour_is_upgraded() {
    let bench = Bench::new(1);
    let hosts = bench.provision(2, "--links lan");
    hosts[0].start();
    let buses: Value = serde_json::from_str(&hosts[0].text("/v1/buses")).unwrap();
    let [own, neighbour] =
        [&buses[0]["bus"], &buses[0]["links"][0]["neighbour"]].map(|bus| bus.as_u64().unwrap() as u8);
    let older = [(FRAMING - 1) << 4, own, neighbour];
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&older, &hosts[0].address).unwrap();
    let status = || bench.output(&format!("feederwided status {}", hosts[0].address));
    wait_until("it says so", || String::from_utf8_lossy(&status().stdout).contains("another wire version"));
    hosts[1].start();
    wait_until("all is well", || status().status.success());
}

#[test]
fn a_store_of_another_version_is_refused_and_left_alone() {
    const USER_VERSION_BYTE: usize = 63;
    let bench = Bench::new(1);
    let store = bench.path("elsewhere/state.db");
    std::fs::create_dir(bench.path("elsewhere")).unwrap();
    let create = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).execute('PRAGMA user_version = 9')";
    assert!(Command::new("python3").args(["-c", create]).arg(&store).status().unwrap().success());
    let bundle = &bench.one_host().bundle;
    for command in ["validate", "run"] {
        let command = format!("feederwided {command} {bundle} --data-dir elsewhere");
        bench.refuses(
            &command,
            &format!("the store has version 9, and this build reads 4 to {STORE_VERSION}"),
        );
        assert_eq!(std::fs::read(&store).unwrap()[USER_VERSION_BYTE], 9);
    }
}

#[test]
fn validate_reads_a_running_nodes_store_and_finds_a_damaged_one_without_changing_it() {
    let (bench, host) = Bench::with_one_node(2);
    host.run_session(1);
    let validate = format!("feederwided validate {}", host.bundle);
    wait_until("the store is at rest", || bench.succeed(&validate).contains("the store can be read"));
    host.run_session(2);

    std::fs::create_dir(bench.path("elsewhere")).unwrap();
    bench.write("elsewhere/state.db", "rubbish");
    let output = bench.output(&format!("{validate} --data-dir elsewhere"));
    assert_eq!(output.status.code(), Some(1));
    assert_says(&String::from_utf8_lossy(&output.stdout), "The node would set it aside");
    assert_eq!(bench.read("elsewhere/state.db"), "rubbish");
    assert_eq!(std::fs::read_dir(bench.path("elsewhere")).unwrap().count(), 1);
}

#[test]
fn both_programs_and_the_status_name_the_same_commit_and_formats() {
    let (bench, host) = Bench::with_one_node(1);
    let status = host.status();
    let (commit, wire, store) =
        (status["commit"].as_str().unwrap(), &status["wire_version"], &status["store_version"]);
    let oldest = WireVersions::OWN.oldest;
    for command in ["--version", "feederwided --version"] {
        assert_says(
            &bench.succeed(command),
            &format!("(commit {commit}, wire {oldest} to {wire}, store {store},"),
        );
    }
}

#[test]
fn validate_finds_what_would_stop_a_node() {
    let (bench, host) = Bench::with_one_node(1);
    let validate = format!("feederwided validate {}", host.bundle);
    assert!(bench.succeed(&validate).contains("30 buses"));
    let original = host.read("node.toml");
    for (addition, expected) in [
        ("[http.tls]\ncertificate = 'lost.pem'\nkey = 'lost.pem'", "lost.pem"),
        ("[metrics]", "unknown field `metrics`"),
    ] {
        host.write("node.toml", &format!("{original}\n{addition}"));
        bench.refuses(&validate, expected);
    }
}

#[test]
fn bash_completes_commands_and_their_options() {
    let bench = Bench::new(1);
    let ask = "COMP_WORDS=(feederwide status --sh) COMP_CWORD=2; _feederwide feederwide --sh status; echo $COMPREPLY";
    bench.write("ask", &(bench.succeed("completions bash") + ask));
    let output = Command::new("bash").arg(bench.path("ask")).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "--show\n");
}

#[test]
fn hosts_that_name_their_buses_get_exactly_those() {
    let bench = Bench::new(1);
    let rest = Vec::from_iter((0..28).map(|bus| bus.to_string())).join(" ");
    let provision = "provision case --hosts hosts --out bundles";
    for (elm, expected) in [
        ("28", "bus 29 has no host"),
        ("27 28 29", "27 has a host already"),
        ("30", "no bus 30"),
        ("", "names no bus"),
    ] {
        bench.write("hosts", &format!("ash {rest}\nelm {elm}"));
        bench.refuses(provision, expected);
    }
    bench.write("hosts", &format!("ash {rest}\nelm 28 29"));
    bench.succeed(provision);
    let part: Value = serde_json::from_str(&bench.read("bundles/elm/sites.json")).unwrap();
    let mut buses: Vec<_> =
        part["sites"].as_array().unwrap().iter().map(|site| site["bus"].as_u64()).collect();
    buses.sort();
    assert_eq!(buses, [Some(28), Some(29)]);
}

#[test]
fn the_daemon_refuses_each_setting_of_the_test_bench_and_says_what_to_do() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    let (bundle, plain) = (&host.bundle, host.read("node.toml"));
    for (setting, text) in [
        ("record_dir", format!("record_dir = 'record'\n{plain}")),
        ("[emulation]", format!("{plain}[emulation]\nprofile = 'field'\nseed = 1\n")),
        ("plant", plain.replace(r#""advisory""#, "'plant'\naddress = '127.0.0.1:1'")),
    ] {
        host.write("node.toml", &text);
        for command in ["validate", "run"].map(|command| format!("feederwided {command} {bundle}")) {
            bench.refuses(&command, setting);
            bench.refuses(&command, "`feederwide node`");
        }
        bench.succeed(&format!("validate {bundle}"));
    }
}

#[test]
fn a_history_that_cannot_be_written_holds_up_no_session() {
    let host = Bench::new(3).one_host();
    host.edit("node.toml", |text| text + "\n[history]\nevery_s = 1\n");
    host.start();
    let has_session = |session: usize| host.text("/v1/history.csv").contains(&format!(",solar,,{session},"));
    host.run_session(1);
    wait_until("the history has it", || has_session(1));

    // Each write now waits 5 s for the lock, and then fails.
    let script = "import sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.execute('BEGIN EXCLUSIVE'); print(flush=True); input()";
    let mut locker = Command::new("python3");
    locker.args(["-c", script]).arg(host.path("data/history.db"));
    let mut locker = Running(locker.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    locker.0.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    wait_until("samples are lost", || host.metric("history_lost_samples_total") > 9.0);
    host.run_session(2);
    drop(locker);
    wait_until("the history is kept again", || has_session(2));
}

#[test]
fn a_log_that_nobody_reads_holds_up_neither_a_session_nor_the_end() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b".").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let start = || {
        let mut command = bench.command(&format!("feederwided run {}", host.bundle));
        Running(command.stderr(OwnedFd::from(log.try_clone().unwrap())).spawn().unwrap())
    };
    let ends_with = |mut node: Running, code| {
        wait_until("it ends", || node.0.try_wait().unwrap().is_some());
        assert_eq!(node.0.wait().unwrap().code(), Some(code));
    };
    let node = start();
    wait_until("it answers", || host.text("/v1/status").contains("\"ready\":true"));
    host.run_session(1);
    ends_with(start(), 3);
    node.signal(rustix::process::Signal::TERM);
    ends_with(node, 0);
}
