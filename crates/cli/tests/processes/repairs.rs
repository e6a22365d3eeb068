//! The sessions that `feederwide serve` adds for a tree whose proof is void.

use crate::host::{Host, start_all};
use crate::inverters::{Inverters, write_case};
use crate::publish::{publish, table};
use crate::service::{Service, put_latest};
use crate::support::{Bench, assert_says, unix_s, wait_until};
use serde_json::Value;
use std::time::Duration;

/// Three trees of two buses. The first two have an inverter each. A session is applied, and the period has long to run.
fn served(bench: &Bench) -> (Host, Inverters, Service) {
    write_case(bench, ["solar", "solar"].into_iter());
    bench.edit("case/buses.csv", |text| {
        text.replace("\n2,1,", "\n2,3,") + "3,,,,,1,1\n4,,,,,1,1\n5,4,0.01,0.01,,0.9,1.1\n"
    });
    let (host, inverters) = (bench.one_host(), Inverters::start("inverters.py", "127.0.0.1", &["704"; 2]));
    host.drive(&format!("write_delay_s = 2\nrevert_s = 12\n{}", inverters.units("127.0.0.1", 0..2)));
    start_all(std::slice::from_ref(&host));
    put_latest(bench, &bench.read(&table(bench, 1)));
    let period_s = (1000..).find(|period_s| unix_s() as u64 % period_s < 400).unwrap();
    let service = Service::start(bench, &host, &format!("--period-s {period_s}"));
    service.wait_for_applied(1);
    (host, inverters, service)
}

#[test]
fn each_tree_that_loses_a_device_gets_a_session_of_its_own_before_the_next_period() {
    let bench = Bench::new(3);
    let (host, inverters, service) = served(&bench);
    for device in 0..2 {
        inverters.set_mood(device, "gone");
        wait_until("another session has ended", || {
            service.sessions().iter().filter(|one| one["outcome"].is_string()).count() == device + 2
        });
        let repair = service.sessions().remove(0);
        assert_eq!((repair["trees"].as_array().unwrap().len(), &repair["buses"]), (1, &Value::from(2)));
        assert!(["applied", "buffering"].contains(&repair["outcome"].as_str().unwrap()), "{repair}");
        wait_until("the proof holds again", || host.status()["proof_void_buses"] == 0);
    }
    assert_eq!(host.bus(5)["applied"]["session"], 1);
    assert_says(&service.get("/metrics"), "feederwide_service_buses 6");
}

/// The service asks every host 5 s after a session, and again 30 s later.
fn gets_a_session_before_the_next_round_of_questions(loses_disk: bool) {
    let bench = Bench::new(3);
    let (host, _inverters, service) = served(&bench);
    let next_round = std::time::Instant::now() + Duration::from_secs(35);
    host.kill();
    if loses_disk {
        std::fs::remove_dir_all(host.path("data")).unwrap();
    }
    // The devices' timers run out meanwhile.
    std::thread::sleep(Duration::from_secs(14));
    host.start();
    wait_until("another session is issued", || service.sessions().len() == 2);
    assert!(std::time::Instant::now() < next_round);
    wait_until("it is applied", || service.sessions()[0]["outcome"] == "applied");
}

#[test]
fn a_fleet_that_returns_from_a_blackout_gets_a_session_before_the_next_round_of_questions() {
    gets_a_session_before_the_next_round_of_questions(false);
}

#[test]
fn so_does_one_that_has_lost_every_disk() {
    gets_a_session_before_the_next_round_of_questions(true);
}

#[test]
fn a_session_that_is_published_by_hand_stands_for_the_rest_of_the_period() {
    let bench = Bench::new(3);
    let (host, inverters, service) = served(&bench);
    // A minute later, the hosts take the service's number again.
    std::thread::sleep(Duration::from_secs(65));
    bench.succeed(&format!("{} --outcome", publish(&bench, 1)));
    inverters.set_mood(0, "gone");
    wait_until("the proof is void", || host.status()["proof_void_buses"] != 0);
    std::thread::sleep(Duration::from_secs(45));
    assert_eq!(service.sessions().len(), 1);
}
