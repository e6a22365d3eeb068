//! Changes from a table, their delivery, and draining a host.

use crate::host::start_all;
use crate::inverters::{Chain, Inverters, write_case};
use crate::publish::publish;
use crate::support::{Bench, DAEMON, assert_says, curl, wait_until};
use std::fs;
use std::os::unix::fs::PermissionsExt;

#[test]
fn a_table_of_new_devices_is_delivered_also_to_a_host_that_was_dark() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar", "solar"].into_iter());
    let inverters = Inverters::start("inverters.py", "127.0.0.1", &["704"; 4]);
    let unit = |device: usize| {
        format!("{device},{},unchecked,127.0.0.1:{},7", device % 2 + 1, inverters.ports[device])
    };
    bench.write(
        "register.csv",
        &format!("device,bus,serial,address,unit,write_delay_s\n{},2\n{},\n", unit(0), unit(1)),
    );
    let hosts =
        bench.provision_buses(&["0", "1", "2"].map(String::from), "--links lan --register register.csv");
    start_all(&hosts);
    // The hosts run from `bundles`, so the workstation gets copies.
    for copy in ["work", "backup"] {
        assert!(
            std::process::Command::new("cp")
                .arg("-a")
                .args(["bundles", copy].map(|name| bench.path(name)))
                .status()
                .unwrap()
                .success()
        );
    }
    let login = format!(
        "#!/bin/sh\npid=$(cat $NAME.pid) || exit 255\nexec {} install bundles/$NAME --reload \"kill -HUP $pid\"\n",
        DAEMON.display()
    );
    bench.write("login", &login);
    fs::set_permissions(bench.path("login"), fs::Permissions::from_mode(0o755)).unwrap();
    let light =
        |host: usize| bench.write(&format!("{}.pid", hosts[host].name()), &hosts[host].pid().to_string());
    [0, 1].into_iter().for_each(light);

    let rows = [2, 3].map(|device| format!("{},solar,1400,0,200,50\r\n", unit(device))).concat();
    bench.write(
        "new.csv",
        &format!("\u{feff}device,bus,serial,address,unit,kind,s_max_kva,cost_p,cost_pp,cost_qq\r\n{rows}"),
    );
    bench.refuses("change case --add-devices new.csv", "need a register");
    let said = bench
        .exits("change case --bundles work --add-devices new.csv --deliver --login ./login --wait-s 0", 1);
    assert_says(&said, &format!("lack their bundles: {}.", hosts[2].name()));
    light(2);
    assert_eq!(bench.succeed("deliver work --login ./login").matches("runs its bundle").count(), 1);
    bench.succeed(&publish(&bench, 1).replace("bundles", "work"));
    wait_until("all four follow", || inverters.look().iter().all(|seen| seen.p.is_some()));

    assert_says(&bench.exits("deliver backup --login ./login", 1), "older than the one that is installed");
    let (name, before) = (hosts[1].name(), hosts[1].read("node.toml"));
    bench.edit(&format!("work/{name}/node.toml"), |text| text + "\nnonsense = 1\n");
    assert_says(&bench.exits("deliver work --login ./login", 1), "has refused its bundle");
    assert_eq!(hosts[1].read("node.toml"), before);
}

#[test]
fn a_fault_in_a_table_of_new_devices_is_told_with_its_own_row() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar", "solar", "solar"].into_iter());
    let good = "device,bus,kind,s_max_kva,cost_p,cost_pp,cost_qq\n8,1,solar,5,0,1,1\n\n";
    let flag = "--add-device device=7,bus=1,kind=solar,s_max_kva=5,cost_p=0,cost_pp=1,cost_qq=1";
    for bad in ["9,1,sollar,5", "9,1,solar,-5", "9,77,solar,5", "0,1,solar,5", "8,1,solar,5", "x,1,solar,5"] {
        bench.write("new.csv", &format!("{good}{bad},0,1,1\n10,1,solar,5,0,1,1\n"));
        bench.refuses(&format!("change case --add-devices new.csv {flag}"), "new.csv, row 4: ");
    }
    bench.refuses(&format!("change case {}", flag.replace("solar", "wind")), "new device 1: kind is `wind`");
}

#[test]
fn the_live_view_follows_a_change() {
    let bench = Bench::new(1);
    let address = std::net::TcpListener::bind((bench.one_host().ip(), 0)).unwrap().local_addr().unwrap();
    let _watch = bench.start(&format!("watch case --bundles bundles --listen {address}"));
    let page = || curl(&[&format!("http://{address}/")]).1;
    let count = |devices: usize| format!("\"devices\":{devices}");
    wait_until("it shows the fleet", || page().contains(&count(bench.devices())));
    let device = "device=90,bus=7,kind=solar,s_max_kva=5,cost_p=0,cost_pp=1,cost_qq=1";
    bench.succeed(&format!("change case --bundles bundles --add-device {device}"));
    wait_until("it shows the new device", || page().contains(&count(bench.devices())));
}

#[test]
fn an_installation_is_confirmed_by_a_node_whose_certificate_is_for_another_name() {
    let bench = Bench::new(1);
    let (host, own) =
        (bench.one_host(), rcgen::generate_simple_self_signed(["ash.invalid".to_owned()]).unwrap());
    host.write("chain.pem", &own.cert.pem());
    host.write("key.pem", &own.signing_key.serialize_pem());
    host.edit("node.toml", |text| text + "\n[http.tls]\ncertificate = 'chain.pem'\nkey = 'key.pem'\n");
    host.start();
    let login = format!("{} install bundles/$NAME --reload true", DAEMON.display());
    assert!(bench.command("deliver bundles --wait-s 0 --login").arg(login).status().unwrap().success());
}

#[test]
fn a_drained_host_can_be_stopped_with_no_device_falling_back() {
    let chain = Chain::running_with_standbys();
    let Chain { bench, hosts, inverters } = &chain;
    let drain = format!("drain bundles {}", hosts[1].name());
    assert_says(&bench.succeed(&drain), "may be stopped");
    hosts[1].kill();
    assert_eq!(hosts[0].buses().len() + hosts[2].buses().len(), 3, "its bus runs elsewhere already");
    chain.run_session(2, &[0, 2]);
    hosts[1].start();
    wait_until("it is still drained", || hosts[1].status()["drain"] == "drained");
    bench.succeed(&format!("{drain} --undo"));
    chain.watch_until("it has its bus back", || hosts[1].status()["devices"]["following"] == 1);
    assert!(inverters.look().iter().all(|seen| seen.reverts == 0), "{:?}", inverters.look());

    // No successor marks a device that is handed back, and no holder waits for that.
    bench.succeed("order hand-back bundles --device 0");
    bench.succeed(&drain);
}

#[test]
fn a_host_is_not_said_to_be_spare_while_another_of_its_groups_is_drained() {
    let bench = Bench::new(1);
    let hosts = bench.fleet(5, "--links lan --failover");
    let drain = |host: usize| format!("drain bundles {}", hosts[host].name());
    assert_says(&bench.succeed(&drain(1)), "may be stopped");
    assert_says(&bench.exits(&drain(3), 1), "down or drained");
}

#[test]
fn the_buses_at_and_next_to_a_dark_site_are_not_said_to_apply_a_session() {
    let chain = Chain::running_with_standbys();
    let Chain { bench, hosts, inverters } = &chain;
    hosts[2].kill();
    inverters.set_mood(1, "gone");
    assert_says(&bench.succeed(&format!("{} --outcome", publish(bench, 2))), "1 of 3 buses apply it");
}

#[test]
fn a_drain_and_its_end_are_synced_off_the_event_loop() {
    let bench = Bench::new(1);
    let hosts = bench.fleet(3, "--links lan --failover");
    let host = &hosts[0];
    host.kill();
    let mut strace = std::process::Command::new("strace");
    strace.args(["-D", "-f", "-y", "--seccomp-bpf", "-e", "trace=fsync", "-o"]).arg(host.path("trace"));
    host.spawn(strace.arg(&*DAEMON).arg("run").arg(host.path("")));
    host.wait_until_ready();
    for option in ["", " --undo"] {
        let before = host.read("trace").len();
        bench.succeed(&format!("drain bundles {}{option}", host.name()));
        let trace = host.read("trace").split_off(before);
        assert!(trace.contains("/data>"), "the folder is not synced: {trace}");
        assert!(!trace.lines().any(|line| line.starts_with(&format!("{} ", host.pid()))), "{trace}");
    }
}

#[test]
fn a_running_host_whose_buses_are_all_switched_out_does_not_hold_up_a_drain() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"; 4].into_iter());
    bench.write(
        "case/switches.csv",
        "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,0,1,true,0.004,0.004,\n",
    );
    let hosts = bench.provision_buses(&["0", "1", "2", "3", "4"].map(String::from), "--links lan --failover");
    bench.succeed("change case --bundles bundles --open 1");
    start_all(&hosts);
    assert_says(&bench.succeed(&format!("drain bundles {}", hosts[0].name())), "may be stopped");
}
