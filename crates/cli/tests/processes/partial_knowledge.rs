//! A command or a node acts on what it knows, while the rest is on a host that it has not heard, or on a disk that is lost.

use crate::broker::Broker;
use crate::host::start_all;
use crate::inverters::{Inverters, write_case};
use crate::orders::most_kw;
use crate::publish::publish;
use crate::service::Service;
use crate::support::{Bench, unix_s, wait_until};
use serde_json::json;

/// The order comes from a client of the operator's own, so the log beside the bundles lacks it.
#[test]
fn a_cap_stays_with_its_inverter_alone_through_a_change_that_asks_no_host() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"; 2].into_iter());
    let inverters = Inverters::start("inverters.py", "127.0.0.1", &["704-capped"; 2]);
    inverters.set_mood(1, "replaced");
    let register = |serials: [usize; 2]| {
        let rows = serials.into_iter().enumerate().map(|(device, serial)| {
            format!(
                "{device},{},{},127.0.0.1:{},7,sunspec\n",
                device + 1,
                serial + 1,
                inverters.ports[serial]
            )
        });
        format!("device,bus,serial,address,unit,driver\n{}", String::from_iter(rows))
    };
    bench.write("register.csv", &register([0, 1]));
    let host = bench.fleet(1, "--links lan --register register.csv --first-fleet").remove(0);
    let orders = json!({ "orders": [{ "number": 1, "action": "cap_export", "kw": 0, "devices": [0] }] });
    assert_eq!(host.post_to("/v1/orders", "application/json", &orders.to_string()).0, 200);
    let is_capped = |inverter: usize| most_kw(&inverters.look()[inverter]) == 0.0;
    wait_until("it is capped", || is_capped(0));

    for serials in [[1, 0], [1, 0], [0, 1]] {
        host.kill();
        bench.write("bundles/register.csv", &register(serials));
        bench.succeed("change case --bundles bundles");
        host.start();
        wait_until("the order is carried out", || {
            let report = host.get("/v1/orders");
            let devices = report["devices"].as_array().unwrap();
            !devices.is_empty() && devices.iter().all(|device| device["compliance"] == "complied")
        });
        assert!(is_capped(0), "its own inverter is free");
        assert!(!is_capped(1), "the cap has gone to the other inverter");
    }
}

#[test]
#[should_panic(expected = "it is confirmed")]
fn known_issue_a_new_service_confirms_a_table_that_lacks_a_load_which_a_node_has_had() {
    let (bench, host) = Bench::with_one_node(1);
    host.run_session(1);
    let service = Service::start(&bench, &host, "--keep-days 0 --allow-missing-loads");
    let csv = crate::tables::without_first(&bench.read("case/forecast.csv"), str::is_empty);
    let query = format!("?session=2&energy_price=80&loss_price=50&{}", bench.issue_and_trees(0.0));
    let (status, said) = host.post(&query, "text/csv", &csv.replace("\n1,", "\n2,"));
    assert!(status == 422 && said.contains("lost its loads"), "{said}");
    let (status, said) = crate::tables::post(&bench, &service, &csv);
    assert_ne!(status, 200, "it is confirmed: {said}");
}

/// One host of three has refused it, and the others are away.
#[test]
#[should_panic(expected = "the correction is blocked")]
fn known_issue_an_early_forecast_that_few_hosts_have_refused_blocks_its_correction() {
    let bench = Bench::new(2);
    let (broker, hosts) = Broker::provision(&bench, 3, "--links lan");
    let _broker = broker.start();
    start_all(&hosts);
    bench.succeed(&format!("{} --outcome", publish(&bench, 1)));
    hosts[1..].iter().for_each(|host| host.kill());
    let (line, issued) = (format!("{} --broker broker", publish(&bench, 2)), unix_s() + 40.0);
    let early = bench.exits(&format!("{line} --wait-s 15 --issued-unix-s {issued}"), 1);
    assert_eq!(early.matches("refused it").count(), 1);
    wait_until("it is no longer too early", || unix_s() > issued - 9.5);
    start_all(&hosts[1..]);
    wait_until("they have subscribed", || hosts.iter().all(|host| host.status()["broker_problem"].is_null()));
    let correction = bench.output(&format!("{line} --wait-s 30"));
    assert!(correction.status.success(), "the correction is blocked: {correction:?}");
}
