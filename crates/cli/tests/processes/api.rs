//! One node and its HTTP API, with curl as the client.

use crate::support::{Bench, curl, wait_until};
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::time::Duration;

const UNDATED_HEADING: &str = "?session=1&energy_price=80&loss_price=50";

fn csv_heading(bench: &Bench, age_s: f64) -> String {
    format!("{UNDATED_HEADING}&{}", bench.issue_and_trees(age_s))
}

#[test]
fn rows_of_the_case_posted_as_csv_become_setpoints() {
    let (bench, host) = Bench::with_one_node(1);
    let (status, body) = host.post(&csv_heading(&bench, 0.0), "text/csv", &bench.read("case/forecast.csv"));
    assert_eq!((status, body.as_str()), (200, r#"{"buses":30,"session":1}"#));
    host.wait_until_applied(1);

    assert_eq!(host.status()["phases"]["applied"], 30);
    let setpoints = host.buses().into_iter().map(|bus| bus["applied"]["setpoints"].as_array().unwrap().len());
    assert_eq!(setpoints.sum::<usize>(), bench.devices());
    assert_eq!(host.bus(7)["bus"], 7);
}

#[test]
fn a_write_without_the_token_changes_nothing() {
    let (_, host) = Bench::with_one_node(1);
    let url = host.url("/v1/forecasts");
    for credential in
        ["X-Nothing: 1", "Authorization: Bearer ", &format!("Authorization: Bearer {}0", host.token)]
    {
        let headers = ["--header", credential, "--header", "Content-Type: application/json"];
        assert_eq!(curl(&[&[&url, "--data-binary", &host.forecast(1)], &headers[..]].concat()).0, 401);
    }
    assert_eq!(host.status()["session"], 0);
}

#[test]
fn bad_forecasts_are_named_and_change_nothing() {
    let (bench, host) = Bench::with_one_node(1);
    let (too_long, rows, heading) =
        ("x".repeat(100_000), bench.read("case/forecast.csv"), csv_heading(&bench, 0.0));
    let (tomorrow, in_ms) =
        (csv_heading(&bench, -86_400.0), format!("{UNDATED_HEADING}&trees=1&issued_unix_s=1.8e12"));
    host.wait_until_ready();
    for (query, content_type, body, expected_status, expected_text) in [
        (heading.as_str(), "text/csv", "bus,p_kw,q_kvar\n1,2,3\n2,NaN,0", 422, "row 3: p_kw is NaN"),
        (heading.as_str(), "text/csv", "bus,p_kw,q_kvar\n1,2,3", 422, "has no row"),
        (&format!("{UNDATED_HEADING}&trees=1"), "text/csv", &rows, 422, "issued_unix_s is missing"),
        (heading.split("&trees").next().unwrap(), "text/csv", &rows, 422, "trees is missing"),
        (&in_ms, "text/csv", &rows, 422, "not a time in seconds"),
        (&tomorrow, "text/csv", &rows, 422, "s from now"),
        ("?session=1", "text/csv", "bus,p_kw", 422, "energy_price"),
        ("?sesion=1", "text/csv", "bus,p_kw", 400, "sesion"),
        ("", "application/json", r#"{"sesion": 1}"#, 422, "sesion"),
        ("", "text/plain", "hello", 415, "text/csv"),
        (heading.as_str(), "text/csv", too_long.as_str(), 413, "limit"),
    ] {
        let (status, answer) = host.post(query, content_type, body);
        assert!(status == expected_status && answer.contains(expected_text), "{status}: {answer}");
    }
    assert_eq!(host.status()["session"], 0);
}

#[test]
fn a_forecast_may_come_twice_but_not_changed_or_out_of_order() {
    let (_, host) = Bench::with_one_node(2);
    // That gives session 1 the earlier time of issue.
    host.forecast(1);
    let post = |forecast: String| host.post("", "application/json", &forecast).0;
    assert_eq!([2, 2, 1].map(|session| post(host.forecast(session))), [200, 200, 409]);
    assert_eq!(post(host.forecast(1).replace(r#""session":1"#, r#""session":2"#)), 409);
}

#[test]
fn a_forecast_that_was_issued_long_ago_is_not_applied() {
    let (bench, host) = Bench::with_one_node(1);
    let query = csv_heading(&bench, 100.0);
    assert_eq!(host.post(&query, "text/csv", &bench.read("case/forecast.csv")).0, 200);
    // It is older than the node, whose empty disk cannot tell a first start from a lost commit.
    wait_until("all give up", || host.status()["phases"]["in_doubt"] == 30);
    assert!(host.buses().iter().all(|bus| bus["applied"].is_null() && bus["reason"].is_string()));
}

#[test]
fn a_forecast_that_was_confirmed_survives_a_kill() {
    let (_, host) = Bench::with_one_node(1);
    host.give(1);
    host.restart();
    assert_eq!(host.status()["oldest_session"], 1);
}

#[test]
fn on_a_full_disk_nothing_is_confirmed_or_applied_until_there_is_room() {
    let host = Bench::new(1).one_host();
    host.start_on_fillable_disk();
    host.wait_until_ready();
    host.limit_file_size(Some(0));
    std::thread::scope(|threads| {
        let post = threads.spawn(|| host.give(1));
        wait_until("it has the forecast", || host.status()["oldest_session"] == 1);
        wait_until("it keeps trying", || host.status()["store"]["failures"].as_u64() > Some(10));
        let phases = host.status()["phases"].to_string();
        assert!(
            !post.is_finished() && !phases.contains("released") && !phases.contains("applied"),
            "{phases}"
        );
        wait_until("it says so", || host.shown().contains("its disk is full"));
        host.limit_file_size(None);
        post.join().unwrap();
    });
    host.wait_until_applied(1);
}

#[test]
fn with_a_certificate_the_api_speaks_only_tls() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    let identity = rcgen::generate_simple_self_signed([host.ip().to_owned()]).unwrap();
    bench.write("cert.pem", &identity.cert.pem());
    bench.write("key.pem", &identity.signing_key.serialize_pem());
    host.edit("node.toml", |text| {
        text + "\n[http.tls]\ncertificate = '../../cert.pem'\nkey = '../../key.pem'\n"
    });
    host.start();

    let trusted = bench.path("cert.pem").display().to_string();
    assert_eq!(curl(&[&format!("https://{}/v1/status", host.address), "--cacert", &trusted]).0, 200);
    assert_eq!(curl(&[&host.url("/v1/status")]).0, 0);
    let status = bench.output(&format!("feederwided status {} --trust cert.pem --show buses", host.address));
    assert_eq!(String::from_utf8_lossy(&status.stdout).lines().count(), 31, "{status:?}");
}

#[test]
fn a_bad_bundle_is_named_with_its_value() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    for (file, from, to, expected) in [
        ("node.toml", "data_dir", "data_folder", "unknown field `data_folder`"),
        ("node.toml", "version = 4", "version = 7\nnovelty = 1", "has version 7"),
        ("sites.json", r#""r_pu":"#, r#""r_pu":-"#, "r_pu is negative: -"),
        ("sites.json", r#""s_max_mva":"#, r#""s_max_mva":1000"#, "is absurd"),
        ("keys.json", r#""current":""#, r#""current":"zz"#, "64 hexadecimal digits"),
    ] {
        let (original, run) = (host.read(file), format!("feederwided run {}", host.bundle));
        host.write(file, &original.replacen(from, to, 1));
        bench.refuses(&run, file);
        bench.refuses(&run, expected);
        host.write(file, &original);
    }
}

#[test]
fn a_session_commits_under_a_flood_of_datagrams_and_idle_clients() {
    let (_, host) = Bench::with_one_node(1);
    let idle: Vec<_> = (0..140).map(|_| TcpStream::connect(&host.address).unwrap()).collect();
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let flood = |count| {
        for _ in 0..count {
            let junk: Vec<u8> = (0..rand::random_range(0..100)).map(|_| rand::random_range(0..30)).collect();
            stranger.send_to(&junk, &host.address).unwrap();
        }
    };
    host.give(1);
    wait_until("all apply", || {
        flood(20_000);
        host.status()["phases"]["applied"] == 30
    });
    assert!(host.status()["datagrams"]["stray"].as_u64().unwrap() > 0);
    assert_eq!((&idle[0]).read(&mut [0]).unwrap(), 0, "a client that says nothing is hung up on");
}

#[test]
fn clients_that_keep_their_connections_alive_do_not_keep_a_forecast_out() {
    let (_, host) = Bench::with_one_node(1);
    let mut strangers: Vec<_> = (0..140).map(|_| TcpStream::connect(&host.address).unwrap()).collect();
    let url = host.url("/v1/forecasts");
    let post = [&url, "--oauth2-bearer", &host.token, "--json", &host.forecast(1)];
    std::thread::scope(|threads| {
        // Half of the time for which the node lets a connection stay open.
        let post = threads.spawn(|| curl(&[&post[..], &["--max-time", "30"]].concat()));
        while !post.is_finished() {
            for stranger in &mut strangers {
                let _ = stranger.write_all(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n");
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        assert_eq!(post.join().unwrap().0, 200);
    });
}
