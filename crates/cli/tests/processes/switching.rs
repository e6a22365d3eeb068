//! `feederwide change`, on running nodes that take their new bundles on SIGHUP.

use crate::host::{Host, buses, start_all, wait_until_applied};
use crate::publish::publish;
use crate::support::{Bench, assert_says, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;

/// Moves buses 8 to 11 from the first feeder to the end of the second.
const TRANSFER: &str = "--open 1 --close 2";

/// Two feeders, 0 to 11 and 12 to 23, with a battery at every other bus. Eight hosts get three buses each, in order.
fn two_feeders(options: &str) -> (Bench, Vec<Host>) {
    let bench = Bench::new(1);
    let mut buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n".to_owned();
    let mut devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n".to_owned();
    let mut forecast = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n".to_owned();
    for bus in 0..24 {
        buses += &if bus % 12 == 0 {
            format!("{bus},,,,,1,1\n")
        } else {
            format!("{bus},{},0.004,0.003,,0.9,1.1\n", bus - 1)
        };
        (1..=4).for_each(|session| forecast += &format!("{session},{bus},,{},10,,\n", 40 + 5 * session));
        if bus % 2 == 1 {
            devices += &format!("{bus},{bus},battery,50,,75,800,100\n");
            (1..=4).for_each(|session| forecast += &format!("{session},{bus},{bus},0,,-40,40\n"));
        }
    }
    bench.write("case/buses.csv", &buses);
    bench.write("case/devices.csv", &devices);
    bench.write("case/forecast.csv", &forecast);
    bench.write("case/sessions.csv", "session,energy_price,loss_price\n1,80,50\n2,80,50\n3,80,50\n4,80,50\n");
    let switches =
        "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,7,8,true,0,0,\n2,11,23,false,0.004,0.003,\n";
    bench.write("case/switches.csv", switches);
    let shares = (0..24).step_by(3).map(|bus| format!("{bus} {} {}", bus + 1, bus + 2));
    let hosts = bench.provision_buses(&Vec::from_iter(shares), options);
    (bench, hosts)
}

/// The same, running, once session 1 is committed.
fn two_running_feeders(options: &str) -> (Bench, Vec<Host>) {
    let (bench, hosts) = two_feeders(options);
    start_all(&hosts);
    commit(&bench, &hosts, 1);
    (bench, hosts)
}

/// Runs a change, checks that it names just the hosts whose files it alters, and returns those.
fn change(bench: &Bench, hosts: &[Host], options: &str) -> Vec<usize> {
    let line = format!("change case {options} --bundles bundles").replace("  ", " ");
    let files = |host: &Host| {
        ["sites.json", "keys.json", "host-keys.json", "token", "node.toml"]
            .map(|file| fs::read(host.path(file)).ok())
    };
    let before: Vec<_> = hosts.iter().map(files).collect();
    bench.succeed(&format!("{line} --dry-run"));
    assert!(hosts.iter().map(files).eq(before.iter().cloned()));
    let said = bench.succeed(&line);
    let altered: Vec<_> = (0..hosts.len()).filter(|&host| files(&hosts[host]) != before[host]).collect();
    let named = (0..hosts.len()).filter(|&host| said.contains(&format!("  {}:", hosts[host].name())));
    assert_eq!(Vec::from_iter(named), altered, "{said}");
    altered
}

/// Has those of the `chosen` hosts that are up take their new bundles, one after the other.
fn reload(bench: &Bench, hosts: &[Host], chosen: &[usize]) {
    for host in chosen.iter().map(|&host| &hosts[host]).filter(|host| host.is_running()) {
        bench.succeed(&format!("validate {}", host.bundle));
        let uptime_s = || serde_json::from_str::<Value>(&host.text("/v1/status")).ok()?["uptime_s"].as_f64();
        let sent = std::time::Instant::now();
        host.signal(Signal::HUP);
        wait_until("it runs the new bundle", || {
            uptime_s().is_some_and(|up| up <= sent.elapsed().as_secs_f64())
        });
    }
}

fn change_and_reload(bench: &Bench, hosts: &[Host], options: &str) -> Vec<usize> {
    let affected = change(bench, hosts, options);
    reload(bench, hosts, &affected);
    affected
}

/// The change for a bus on a new host, and that host's address.
fn add_bus_on_new_host(hosts: &[Host]) -> (String, String) {
    let address = hosts[0].address_ending_in(9);
    let bus = format!("bus=24,parent=23,r_pu=0.01,x_pu=0.01,v_min_pu=0.9,v_max_pu=1.1,host={address}");
    (format!("--add-bus {bus}"), address)
}

/// Until each of the two trees has one view of itself.
fn wait_until_settled(hosts: &[Host], least_buses: usize) {
    hosts.iter().for_each(Host::wait_until_ready);
    wait_until("the change has spread", || {
        let buses = buses(hosts);
        let trees = BTreeSet::from_iter(buses.iter().map(|bus| bus["tree"].as_u64()));
        trees.len() == 2 && !trees.contains(&None) && buses.len() >= least_buses
    });
}

fn commit(bench: &Bench, hosts: &[Host], session: usize) {
    wait_until_settled(hosts, 24);
    bench.succeed(&publish(bench, session));
    wait_until_applied(hosts, session);
}

fn centres(hosts: &[Host]) -> Vec<u64> {
    let centres = buses(hosts).into_iter().filter(|bus| bus["is_centre"] == true);
    centres.map(|bus| bus["bus"].as_u64().unwrap()).collect()
}

#[test]
fn a_switched_out_host_is_asked_for_its_history() {
    let (bench, hosts) = two_feeders("--links lan");
    change(&bench, &hosts, "--open 1");
    let said = bench.exits("history bundles --device 9", 1);
    assert!(said.contains(hosts[3].name()), "{said}");
    bench.refuses("history bundles --memory mistyped", "--memory mistyped");
}

#[test]
fn a_load_transfer_touches_three_hosts_and_the_next_session_commits() {
    let (bench, hosts) = two_running_feeders("--links lan");
    assert_eq!(centres(&hosts), [5, 17]);
    let untouched = [0, 1, 4, 5, 6].map(|host| hosts[host].clone());
    let state = |hosts: &[Host]| {
        let setpoints = Vec::from_iter(buses(hosts).iter().map(|bus| bus["applied"]["setpoints"].clone()));
        (setpoints, Vec::from_iter(hosts.iter().map(|host| host.status()["epoch"].clone())))
    };
    let before = state(&untouched);

    assert_eq!(change_and_reload(&bench, &hosts, TRANSFER), [2, 3, 7]);
    wait_until_settled(&hosts, 24);
    assert_eq!(state(&untouched), before);
    assert_eq!(centres(&hosts), [3, 19]);
    commit(&bench, &hosts, 2);

    assert_eq!(change(&bench, &hosts, "--open 2 --close 1"), [2, 3, 7]);
    reload(&bench, &hosts, &[7, 2, 3]);
    commit(&bench, &hosts, 3);
    assert_eq!(change(&bench, &hosts, ""), [0; 0]);
}

/// Host 7 has the bus that the tie ends at. All the links that it knows of stay up, so only the forecast can stop its tree.
#[test]
fn a_tree_commits_nothing_while_one_of_its_hosts_keeps_the_old_bundle() {
    let (bench, hosts) = two_running_feeders("--links lan");
    change(&bench, &hosts, TRANSFER);
    reload(&bench, &hosts, &[2, 3]);
    wait_until("the first tree is whole", || centres(&hosts[..2]) == [3]);
    wait_until("its news has spread", || {
        BTreeSet::from_iter(buses(&hosts[..2]).iter().map(|bus| bus["tree"].as_u64())).len() == 1
    });
    bench.succeed(&publish(&bench, 2));
    hosts[0].wait_until_applied(2);
    let is_named =
        |bus: &Value| bus["reason"].as_str().is_some_and(|reason| reason.contains("another network"));
    wait_until("the second tree says why it cannot", || buses(&hosts[4..]).iter().any(is_named));
    assert!(buses(&hosts[4..]).iter().all(|bus| bus["applied"]["session"] == 1));
    assert!(buses(&hosts[3..4]).iter().all(|bus| bus["applied"]["session"] != 2));

    reload(&bench, &hosts, &[7]);
    commit(&bench, &hosts, 3);
}

#[test]
fn a_device_and_a_bus_on_a_new_host_come_and_go() {
    let (bench, mut hosts) = two_running_feeders("--links lan");
    let device = "device=90,bus=4,kind=solar,s_max_kva=10,cost_p=-15,cost_pp=1000,cost_qq=200";
    assert_eq!(change_and_reload(&bench, &hosts, &format!("--add-device {device}")), [1]);
    commit(&bench, &hosts, 2);
    assert_eq!(hosts[1].bus(4)["applied"]["setpoints"][0]["device"], 90);

    let (addition, address) = add_bus_on_new_host(&hosts);
    assert_eq!(change(&bench, &hosts, &addition), [7]);
    hosts.push(Host::at(&bench, &address));
    hosts[8].start();
    reload(&bench, &hosts, &[7]);
    commit(&bench, &hosts, 3);

    let removal = "--remove-bus 24 --remove-device 90";
    assert_eq!(change(&bench, &hosts, removal), [1, 7, 8]);
    hosts.pop().unwrap().kill();
    reload(&bench, &hosts, &[1, 7]);
    commit(&bench, &hosts, 4);
}

#[test]
fn a_standby_runs_the_new_network_for_an_affected_host_that_is_down() {
    let (bench, hosts) = two_running_feeders("--links lan --failover");
    hosts[3].kill();
    change_and_reload(&bench, &hosts, TRANSFER);
    let live = [&hosts[..3], &hosts[4..]].concat();
    wait_until_settled(&live, 24);
    let said = bench.succeed(&format!("{} --wait-s 5", publish(&bench, 2)));
    let is_covered = said.contains(&format!("{} did not answer, but ", hosts[3].name()));
    assert!(said.contains("7 of 8 hosts") && is_covered, "{said}");
    wait_until_applied(&live, 2);
    assert_eq!(buses(&live).len(), 24);
}

#[test]
fn with_standbys_a_node_refuses_a_bundle_that_is_older_than_its_own() {
    let (bench, hosts) = two_feeders("--links lan --failover");
    let old_sites = hosts[3].read("sites.json");
    change(&bench, &hosts, "--remove-device 9");
    hosts[3].start_logged();
    hosts[3].write("sites.json", &old_sites);
    hosts[3].signal(Signal::HUP);
    wait_until("it says why", || hosts[3].read("log").contains("older than the one that is running"));
}

/// The buses of the first feeder up to 6 are not touched, although their hosts stand by for others that are.
fn untouched(hosts: &[Host]) -> Vec<(Value, Value)> {
    let buses = buses(&hosts[..3]).into_iter().filter(|bus| bus["bus"].as_u64() < Some(7));
    buses.map(|bus| (bus["applied"]["session"].clone(), bus["applied"]["setpoints"].clone())).collect()
}

/// Buses 8 to 11 lose their supply, and with them host 3 its power. It comes back before they do.
fn a_section_is_switched_out_and_back_in(options: &str) {
    let (bench, hosts) = two_running_feeders(options);
    let before = untouched(&hosts);
    hosts[3].kill();
    change_and_reload(&bench, &hosts, "--open 1");
    let live = [&hosts[..3], &hosts[4..]].concat();
    wait_until_settled(&live, 20);
    assert_eq!((untouched(&hosts), buses(&live).len()), (before, 20));
    bench.succeed(&publish(&bench, 2));
    wait_until_applied(&live, 2);

    hosts[3].start();
    hosts[3].wait_until_ready();
    change_and_reload(&bench, &hosts, "--close 1");
    commit(&bench, &hosts, 3);
    wait_until("its buses are home", || buses(&hosts[3..4]).len() == 3);
}

/// Host 3 has buses 9 to 11, and gets its power through the switch.
#[test]
fn a_section_whose_host_has_no_power_is_switched_back_in() {
    let (bench, hosts) = two_feeders("--links lan");
    bench.edit("case/switches.csv", |switches| switches + "3,8,9,true,0,0,\n");
    start_all(&hosts);
    commit(&bench, &hosts, 1);
    hosts[3].kill();
    change_and_reload(&bench, &hosts, "--open 3");
    let live = [&hosts[..3], &hosts[4..]].concat();
    wait_until_settled(&live, 21);
    bench.succeed(&publish(&bench, 2));
    wait_until_applied(&live, 2);

    let said = bench.succeed("change case --close 3 --bundles bundles --dry-run");
    assert_says(&said, "If the host of bus 9 has no power");
    assert!(!said.contains("If the host of bus 8"));
    change_and_reload(&bench, &hosts, "--close 3");
    hosts[3].start();
    wait_until_settled(&hosts, 24);
    assert!(hosts[3].bus(9)["applied"].is_null());
    commit(&bench, &hosts, 3);
}

#[test]
fn without_standbys_a_section_is_switched_out_and_back_in() {
    a_section_is_switched_out_and_back_in("--links lan");
}

#[test]
fn a_section_that_is_switched_out_drops_its_setpoints_although_its_host_keeps_the_old_bundle() {
    let (bench, hosts) = two_running_feeders("--links lan");
    assert_eq!(change(&bench, &hosts, "--open 1"), [2, 3]);
    reload(&bench, &hosts, &[2]);
    wait_until("its buses have been told", || {
        buses(&hosts[3..4]).iter().filter(|bus| bus["phase"] == "local_control").count() == 3
    });
}

/// A later change keeps what it needs for that, and a rotation leaves none of the old keys.
#[test]
fn a_section_is_told_so_too_by_a_host_that_restarts() {
    let (bench, hosts) = two_running_feeders("--links lan");
    hosts[2].kill();
    change(&bench, &hosts, "--open 1");
    change(&bench, &hosts, "--remove-device 7");
    hosts[2].start();
    wait_until("its buses have been told", || {
        buses(&hosts[3..4]).iter().filter(|bus| bus["phase"] == "local_control").count() == 3
    });
    let has_key = || {
        feederwide_node::Keys::read(&hosts[2].path(""))
            .unwrap()
            .links
            .contains_key(&feederwide_model::BusId(8))
    };
    assert!(has_key());
    bench.succeed("rotate-keys bundles");
    assert!(!has_key());
    bench.succeed(&format!("validate {}", hosts[2].bundle));
    assert!(change(&bench, &hosts, "").is_empty());
}

#[test]
fn with_standbys_a_section_is_switched_out_and_back_in() {
    a_section_is_switched_out_and_back_in("--links lan --failover");
}

#[test]
fn with_standbys_hosts_come_and_go_and_nobody_loses_a_lease() {
    let (bench, mut hosts) = two_running_feeders("--links lan --failover");
    let own_lease = |host: &Host| {
        let failover = host.status()["failover"].clone();
        failover["shards"].as_array().unwrap().iter().find(|shard| shard["role"] == "home").unwrap().clone()
    };
    let leases = |hosts: &[Host]| {
        Vec::from_iter(hosts[..3].iter().map(|host| own_lease(host)["epoch"].as_u64().unwrap()))
    };
    let tolerates = |host: &Host, failures: u64| {
        wait_until("its group is as large as that", || own_lease(host)["failures_tolerated"] == failures)
    };
    let before = leases(&hosts);

    let (addition, address) = add_bus_on_new_host(&hosts);
    change_and_reload(&bench, &hosts, &addition);
    hosts.push(Host::at(&bench, &address));
    hosts[8].start();
    wait_until("the new host runs its bus", || buses(&hosts[8..]).len() == 1);
    wait_until_settled(&hosts, 25);
    commit(&bench, &hosts, 2);

    // Host 3 is retired, and is left on with its old bundle.
    let removal = "--remove-device 9 11 --remove-bus 11 10 9";
    let affected = change(&bench, &hosts, removal).into_iter().filter(|&host| host != 3);
    reload(&bench, &hosts, &Vec::from_iter(affected));
    let retired = hosts.remove(3);
    tolerates(&hosts[2], 2);
    wait_until_settled(&hosts, 22);
    bench.succeed(&publish(&bench, 3));
    wait_until_applied(&hosts, 3);

    retired.kill();
    change_and_reload(&bench, &hosts, "--refill-groups");
    tolerates(&hosts[2], 3);
    assert_eq!(leases(&hosts), before);
    assert_eq!(change(&bench, &hosts, "--refill-groups"), [0; 0]);
    bench.succeed("rotate-keys bundles");

    hosts.pop().unwrap().kill();
    wait_until_settled(&hosts, 22);
    bench.succeed(&publish(&bench, 4));
    wait_until_applied(&hosts, 4);
}

#[test]
fn a_running_fleet_gets_new_groups_in_two_steps() {
    let (bench, mut hosts) = two_running_feeders("--links lan --failover");
    let zoned = (1..=8).map(|nth| format!("{} zone=mast-{}\n", hosts[0].address_ending_in(nth), nth % 3));
    bench.write("zones.txt", &String::from_iter(zoned));
    let affected = change(&bench, &hosts, "--regroup --zones zones.txt");
    assert_eq!(change(&bench, &hosts, "--regroup"), [0; 0]);
    reload(&bench, &hosts, &affected[1..]);
    let line = "change case --bundles bundles --plain-http";
    bench.refuses(
        &format!("{line} --finish-regroup --vouch-for all"),
        "1 hosts are not known to run these bundles",
    );
    bench.refuses(&format!("{line} {}", add_bus_on_new_host(&hosts).0), "no host can join or leave");
    reload(&bench, &hosts, &affected[..1]);
    commit(&bench, &hosts, 2);

    assert!(!change_and_reload(&bench, &hosts, "--finish-regroup --plain-http").is_empty());
    assert_eq!(change(&bench, &hosts, "--regroup"), [0; 0]);
    let all = Vec::from_iter(hosts.iter().map(|host| host.bundle.clone())).join(" ");
    assert!(bench.succeed(&format!("validate {all}")).contains("any one zone would stop no shard"));
    [6, 3, 0].into_iter().for_each(|host| hosts.remove(host).kill());
    commit(&bench, &hosts, 3);
}

#[test]
fn what_would_cost_a_group_its_majority_is_warned_of_or_refused() {
    let (bench, _) = two_feeders("--failover");
    bench.edit("case/switches.csv", |text| text + "3,2,3,true,0,0,\n4,14,15,true,0,0,\n");
    let change = "change case --bundles bundles --dry-run";
    assert!(!bench.succeed(&format!("{change} --open 3")).contains("warning"));
    assert!(bench.succeed(&format!("{change} --open 3 4")).contains("2 others lose the majority"));
    let buses = "--remove-bus 11 10 9 8 7 6 23 22 21 20 19 18 --remove-device 7 9 11 19 21 23";
    bench.refuses(&format!("{change} {buses}"), "would lose its majority");
}

/// The change turns round the link between buses 8 and 9. Their hosts must go on granting leases, whichever reloads first.
#[test]
fn two_hosts_keep_their_key_when_their_link_gets_another() {
    let (bench, hosts) = two_feeders("--links lan");
    let keys = || [2, 3].map(|host| feederwide_node::Keys::read(&hosts[host].path("")).unwrap());
    let before = keys();
    change(&bench, &hosts, TRANSFER);
    let (after, [ash, elm]) = (keys(), [2, 3].map(feederwide_model::HostId));
    assert_eq!(after[0].hosts[&ash][&elm], before[0].hosts[&ash][&elm]);
    assert_eq!(after[1].hosts[&elm][&ash], before[0].hosts[&ash][&elm]);
    let [near, far] = [8, 9].map(feederwide_model::BusId);
    assert_ne!(after[0].links[&near][&far], before[0].links[&near][&far]);
}

#[test]
fn a_bad_bundle_is_not_taken() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    host.start_logged();
    let (old_keys, epoch) = (host.read("keys.json"), host.status()["epoch"].clone());
    bench.succeed(
        "change case --bundles bundles --add-bus bus=99,parent=1,r_pu=0,x_pu=0,v_min_pu=0.9,v_max_pu=1.1",
    );
    host.write("keys.json", &old_keys);
    host.signal(Signal::HUP);
    wait_until("it says so", || host.read("log").contains("has no key for its link"));
    assert_eq!(host.status()["epoch"], epoch);
}

#[test]
fn change_says_when_a_real_switch_may_be_closed() {
    let (bench, hosts) = two_running_feeders("--links lan");
    let said = bench.succeed(&format!("change case {TRANSFER} --bundles bundles --dry-run"));
    assert_says(
        &said,
        "Do not close the real switch 2 yet. Reload the hosts first, and wait until bus 11 or bus 23",
    );
    change_and_reload(&bench, &hosts, TRANSFER);
    let has_let_go = |bus: &Value| bus["phase"] == "local_control" && bus["applied"].is_null();
    wait_until("both ends have let go", || has_let_go(&hosts[3].bus(11)) && has_let_go(&hosts[7].bus(23)));
}

#[test]
fn change_says_that_too_of_a_case_that_was_changed_without_its_bundles() {
    let (bench, _) = two_feeders("--links lan");
    bench.succeed(&format!("change case {TRANSFER} --remove-device 11"));
    let said = bench.succeed("change case --bundles bundles");
    assert_says(&said, "Do not close the real switch 2 yet");
    assert_says(&said, "Bus 11 does not show the device that it loses");
}

#[test]
fn bundles_remember_which_buses_have_lost_a_device() {
    let (bench, hosts) = two_feeders("--failover");
    for options in ["--remove-device 11", TRANSFER] {
        change(&bench, &hosts, options);
        for host in &hosts {
            let part: Value = serde_json::from_str(&host.read("sites.json")).unwrap();
            let can_run_it = part["sites"].as_array().unwrap().iter().any(|site| site["bus"] == 11);
            let shrunk = part["shrunk_at"].as_object().into_iter().flat_map(|buses| buses.keys());
            assert_eq!(Vec::from_iter(shrunk), Vec::from_iter(can_run_it.then_some("11")));
        }
    }
}

#[test]
fn the_bundles_of_a_fleet_that_is_replaced_are_not_skipped_in_silence() {
    let (bench, _) = two_feeders("--failover");
    bench.refuses("provision case --hosts hosts --out other --replaces case", "case holds no bundles");
    // Unlike a lack of rights, a folder in its place stops even the superuser.
    std::fs::create_dir_all(bench.path("bundles/other/sites.json")).unwrap();
    bench.refuses("provision case --hosts hosts --out unread", "former hosts from bundles");
}

/// Gives each row of a case's file further cells, by the number that it begins with.
fn name_rows(text: &str, columns: &str, name: impl Fn(u64) -> String) -> String {
    let cells = |line: &str| line.split(',').next().unwrap().parse().map_or(columns.to_owned(), &name);
    text.lines().map(|line| format!("{line},{}\n", cells(line))).collect()
}

#[test]
fn an_import_that_renumbers_devices_is_refused() {
    let (bench, hosts) = two_feeders("--links lan");
    let (devices, buses) = (bench.read("case/devices.csv"), bench.read("case/buses.csv"));
    let forecast = bench.read("case/forecast.csv");
    let import = |device: &dyn Fn(u64) -> u64, bus: &dyn Fn(u64) -> u64| {
        bench.write("case/forecast.csv", &forecast);
        let element = |number| format!("sgen,{}", device(number));
        bench.write("case/devices.csv", &name_rows(&devices, "element_type,element", element));
        bench.write("case/buses.csv", &name_rows(&buses, "name", |number| format!("b{}", bus(number))));
    };
    let (same, swapped) =
        (|number| number, |number| if number == 1 || number == 3 { 4 - number } else { number });
    let line = "change case --bundles bundles";
    import(&same, &same);
    assert!(change(&bench, &hosts, "").is_empty());
    import(&swapped, &same);
    bench.refuses(line, "device 1 was `sgen 1` and is now `sgen 3`");
    bench.write("new-hosts", "127.0.0.1:7400\n127.0.0.1:7410\n");
    let said = bench.succeed("provision case --hosts new-hosts --out bundles-new");
    assert_says(&said, "Renumber `units`");

    // Another name is no other number, and nor is a move.
    import(&|number| if number == 1 { 99 } else { number }, &swapped);
    assert_says(&bench.succeed(line), "bus 1 was `b1` and is now `b3`");
    bench.refuses("change case --bundles bundles-new", "device 3 was `sgen 1`");
    let row = "device=3,bus=4,kind=battery,s_max_kva=50,cost_p=75,cost_pp=800,cost_qq=100,element_type=sgen,element=5";
    assert!(!bench.succeed(&format!("{line} --remove-device 3 --add-device {row}")).contains("warning"));

    import(&swapped, &same);
    bench.refuses(line, "renumbered");
    fs::remove_file(bench.path("bundles/names.json")).unwrap();
    bench.succeed(line);
}

/// The bundles of 0.2.0 have no `names.json` at all, which looks as if the operator had deleted it.
#[test]
fn devices_without_names_that_exchange_their_numbers_are_noticed() {
    let (bench, _) = two_feeders("--links lan");
    let swapped = |text: String| text.replace("\n1,1,", "\n3,1,").replace("\n3,3,", "\n1,3,");
    let element = |number| format!("sgen,{number}");
    bench.edit("case/devices.csv", |text| swapped(name_rows(&text, "element_type,element", element)));
    bench.edit("case/forecast.csv", |text| text.replace(",1,1,0,", ",1,3,0,").replace(",3,3,0,", ",3,1,0,"));
    bench.refuses("change case --bundles bundles", "at bus 1 and is now");
    fs::remove_file(bench.path("bundles/names.json")).unwrap();
    assert_says(&bench.succeed("change case --bundles bundles"), "Renumber `units`");
}

#[test]
fn a_column_in_another_encoding_does_not_stop_provisioning() {
    let (bench, _) = two_feeders("--links lan");
    let buses = name_rows(&bench.read("case/buses.csv"), "street", |_| "M?hlweg".to_owned());
    let latin = Vec::from_iter(buses.bytes().map(|byte| if byte == b'?' { 0xfc } else { byte }));
    fs::write(bench.path("case/buses.csv"), latin).unwrap();
    bench.write("new-hosts", "127.0.0.1:7400\n127.0.0.1:7410\n");
    bench.succeed("provision case --hosts new-hosts --out bundles-new");
}

#[test]
fn a_transfer_in_a_case_without_switches_has_an_order_too() {
    let (bench, _) = two_feeders("--links lan");
    fs::remove_file(bench.path("case/switches.csv")).unwrap();
    bench.edit("case/buses.csv", |text| text.replace("\n11,10,", "\n11,23,"));
    let said = bench.succeed("change case --bundles bundles");
    assert_says(&said, "Do not close the real line from bus 23 to bus 11 yet.");
    assert_says(&said, "Publish no session");
}
