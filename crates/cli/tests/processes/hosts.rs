//! Provisioned hosts, run as they are on separate machines.

use crate::host::{Host, run_session, start_all};
use crate::support::{Bench, assert_says, on_loopback, unix_s, wait_until};
use feederwide_testnode::logbook::{self, Happening};
use rustix::process::Signal;
use std::collections::BTreeSet;

#[test]
fn each_host_is_fed_alone_and_their_logbooks_merge_into_a_sound_record() {
    let bench = Bench::new(1);
    let hosts = bench.provision(3, "--links lan --bench");
    // The feeders simulate the devices, so they start first, as in `scripts/host`. A device that a node has not reached
    // by the forecast may be left out, and this case is infeasible without its devices.
    let start = unix_s() as u64 + 10;
    let _feeders: Vec<_> =
        hosts.iter().map(|host| bench.start(&format!("feed {} --start {start}", host.bundle))).collect();
    start_all(&hosts);

    std::fs::create_dir(bench.path("packed")).unwrap();
    wait_until("the record shows the session applied", || {
        for (index, host) in hosts.iter().enumerate() {
            bench.succeed(&format!("collect {}/record --out packed/{index}.jsonl.gz", host.bundle));
        }
        bench.succeed("merge case packed --out record");
        bench.output("verify case record --min-delay-ms 0 --share 1").status.success()
    });
    bench.refuses("merge case packed/0.jsonl.gz --out record", "no logbook covers bus");
}

/// Each host has a plant of its own, so whichever standby takes over must go to another than its own.
#[test]
fn a_standby_drives_the_devices_at_the_dead_hosts_plant_and_all_the_logbooks_merge() {
    let bench = Bench::new(2);
    let plants = on_loopback(3);
    let hosts = bench.provision(3, &format!("--links lan --failover --bench --plant {}", plants.join(" ")));
    let start_plant = |address| bench.start(&format!("plant --listen {address} --record plants"));
    let _plants: Vec<_> = plants.iter().map(start_plant).collect();
    start_all(&hosts);
    run_session(&hosts, 1);
    hosts[2].kill();
    run_session(&hosts[..2], 2);
    wait_until("the record shows both sessions applied", || {
        let logbooks: String = hosts.iter().map(|host| format!(" {}/record", host.bundle)).collect();
        assert_says(
            &bench.succeed(&format!("merge case plants{logbooks} --out record")),
            "3 hosts and 3 plants",
        );
        bench.output("verify case record --min-delay-ms 0 --faults --share 1").status.success()
    });

    let mut steered = Vec::new();
    for file in bench.path("plants").read_dir().unwrap() {
        let text = std::fs::read(file.unwrap().path()).unwrap();
        steered.extend(BTreeSet::from_iter(logbook::entries(&text).filter_map(|entry| match entry.what {
            Happening::Steered(_, device, _) => Some(device),
            _ => None,
        })));
    }
    assert_eq!(steered.len(), bench.devices(), "each is at one plant");
}

/// The centre waits for a proof until the session is 48 s old, so this takes that long.
#[test]
fn a_session_that_is_safe_but_unproved_is_marked_on_every_host() {
    let bench = Bench::new(1);
    // Losses that are nearly free make the relaxation inexact.
    bench.write("case/sessions.csv", "session,energy_price,loss_price\n1,200,-190\n");
    let hosts = bench.fleet(2, "--links lan --safe-but-unproved");
    run_session(&hosts, 1);
    for host in &hosts {
        let (buses, gap) = (host.buses(), host.metric("unproved_gap_ratio"));
        assert!(gap > 0.0095 && buses.iter().all(|bus| bus["applied"]["is_unproved"] == true));
        assert!(buses.iter().all(|bus| bus["applied"]["gap_share"] == gap));
        assert_eq!(host.metric("unproved_buses"), buses.len() as f64);
        assert_eq!(host.status()["unproved_buses"], buses.len());
        assert_says(&host.shown(), &format!("within {:.2}%", 100.0 * gap));
    }
}

#[test]
fn a_limit_that_cannot_be_kept_is_named_by_its_host() {
    let bench = Bench::new(1);
    bench.write(
        "case/buses.csv",
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,0.01,0.01,0.05,0.9,1.1\n",
    );
    bench.write("case/devices.csv", "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n");
    bench.write("case/forecast.csv", "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,,100,0,,\n");
    let host = bench.fleet(1, "--links lan --best-effort").remove(0);
    host.run_session(1);
    let exceeded = &host.buses()[1]["applied"]["exceeded"][0];
    assert!(
        exceeded["limit"] == "i_max" && (1.0..1.1).contains(&exceeded["excess"].as_f64().unwrap()),
        "{exceeded}"
    );
    assert_eq!(exceeded["excess"], host.metric(r#"limit_excess_ratio{bus="1",limit="i_max"}"#));
    assert_eq!(host.status()["exceeded_limits"], 1);
}

#[test]
fn keys_rotate_under_running_nodes_and_the_old_ones_then_fail() {
    let bench = Bench::new(3);
    let hosts = bench.fleet(2, "--links lan");
    let old_keys = hosts[0].read("keys.json");
    for session in 1..=3 {
        bench.succeed("rotate-keys bundles");
        hosts.iter().for_each(|host| host.signal(Signal::HUP));
        run_session(&hosts, session);
    }

    let forgeries = || -> u64 {
        let buses = hosts[1].buses();
        let links = buses.iter().flat_map(|bus| bus["links"].as_array().unwrap());
        links.map(|link| link["counters"]["unauthentic"].as_u64().unwrap()).sum()
    };
    let before = forgeries();
    hosts[0].kill();
    hosts[0].write("keys.json", &old_keys);
    hosts[0].start();
    wait_until("its datagrams are refused", || forgeries() > before);
    assert_eq!(hosts[0].status()["ready"], false);
}

#[test]
fn a_node_whose_store_is_garbage_catches_up_and_takes_part_again() {
    let bench = Bench::new(2);
    let hosts = bench.fleet(2, "--links lan");
    run_session(&hosts, 1);
    hosts[0].kill();
    for file in ["data/state.db", "data/state.db-wal"] {
        hosts[0].write(file, &"garbage ".repeat(1000));
    }
    start_all(&hosts[..1]);
    assert!(hosts[0].path("data/damaged-state.db").exists());
    run_session(&hosts, 2);
}

#[test]
fn a_wiped_node_confirms_nothing_until_it_has_caught_up_and_then_no_older_forecast() {
    let bench = Bench::new(3);
    let hosts = bench.fleet(2, "--links lan");
    let post = |host: &Host| host.post("", "application/json", &host.forecast(1)).0;
    // That gives session 1 the earlier time of issue.
    hosts[0].forecast(1);
    run_session(&hosts, 2);
    assert_eq!(post(&hosts[1]), 409);
    hosts.iter().for_each(Host::kill);
    std::fs::remove_dir_all(hosts[0].path("data")).unwrap();
    hosts[0].start();
    assert_eq!(post(&hosts[0]), 503, "its tree refuses that");
    let said = bench.exits(&format!("{} --wait-s 8", crate::publish::publish(&bench, 3)), 1);
    assert!(said.contains("0 of 2 hosts") && said.contains("it has yet to catch up"), "{said}");
    hosts[0].kill();
    std::fs::remove_dir_all(hosts[0].path("data")).unwrap();
    hosts[0].start();
    assert_eq!(post(&hosts[0]), 503);
    hosts[1].start();
    hosts[0].wait_until_ready();
    assert_eq!(post(&hosts[0]), 409);
}

#[test]
fn a_wiped_host_that_runs_no_bus_yet_confirms_only_what_was_issued_after_its_start() {
    let bench = Bench::new(2);
    let hosts = bench.provision(3, "--links lan --failover");
    let older = hosts[0].forecast(1);
    hosts[0].start();
    assert_eq!(hosts[0].post("", "application/json", &older).0, 503);
    assert_eq!(hosts[0].post("", "application/json", &hosts[0].forecast(2)).0, 200);
}

#[test]
fn provisioning_never_overwrites_keys() {
    let bench = Bench::new(1);
    bench.provision(1, "--links lan");
    bench.refuses("provision case --out bundles", "not empty");
}

#[test]
fn a_session_number_that_is_too_high_costs_no_later_session() {
    let bench = Bench::new(2);
    let hosts = bench.fleet(3, "--links lan");
    let post = |host: &Host, number| host.post("", "application/json", &host.renumbered_forecast(1, number));
    assert_eq!(post(&hosts[1], 3_000_000_000).0, 200);
    wait_until("it has spread", || hosts[0].buses()[0]["session"] == 3_000_000_000_u32);

    [1, 2].into_iter().for_each(|session| run_session(&hosts, session));
}

#[test]
fn the_status_orders_its_buses_sessions_by_their_times_of_issue() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    start_all(std::slice::from_ref(&host));
    assert_eq!(host.post("", "application/json", &host.renumbered_forecast(1, 7000)).0, 200);
    host.wait_until_applied(7000);
    let only_the_source =
        format!("?session=2&energy_price=80&loss_price=50&{}&buses=0", bench.issue_and_trees(0.0));
    assert_eq!(host.post(&only_the_source, "text/csv", "bus,p_kw").0, 200);
    let status = host.status();
    assert!(status["session"] == 2 && status["oldest_session"] == 7000, "{status}");
}
