//! `deliver` and `install` say yes only if the nodes run the bundles, and no bundle takes a node back to revoked secrets.

use crate::host::Host;
use crate::support::{Bench, DAEMON, Running, assert_says, wait_until};
use feederwide_node::Bundle;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::Duration;

/// Hosts that run from `bundles`, and a workstation with copies in `work`.
struct Workstation {
    bench: Bench,
    hosts: Vec<Host>,
}

impl Workstation {
    fn new(options: &str) -> Self {
        let bench = Bench::new(1);
        let station = Self { hosts: bench.fleet(3, options), bench };
        for host in &station.hosts {
            station.bench.write(&format!("{}.pid", host.name()), &host.pid().to_string());
        }
        station.shell("cp -a bundles work; cp -a bundles backup");
        station
    }

    fn shell(&self, script: &str) {
        assert!(
            Command::new("sh")
                .args(["-ec", script])
                .current_dir(self.bench.path(""))
                .status()
                .unwrap()
                .success()
        );
    }

    /// Each login begins with this `prefix`.
    fn delivery(&self, prefix: &str) -> Command {
        let install =
            format!("{} install bundles/$NAME --reload \"kill -HUP $(cat $NAME.pid)\"", DAEMON.display());
        let mut command = self.bench.command("deliver work --wait-s 0 --login");
        command.arg(format!("{prefix} {install}"));
        command
    }

    /// Whether it has succeeded, and what it has said.
    fn deliver(&self, prefix: &str) -> (bool, String) {
        let output = self.delivery(prefix).output().unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    }

    fn edit(&self, host: &Host, file: &str, change: impl FnOnce(String) -> String) {
        self.bench.edit(&format!("work/{}/{file}", host.name()), change);
    }

    fn runs_its_bundle(&self, host: &Host) -> bool {
        let bundle = Bundle::read(&self.bench.path(&format!("work/{}", host.name()))).unwrap();
        let (code, status) = host.get_with(&bundle.token, "/v1/status");
        code == 200
            && status.contains(&bundle.digest())
            && Bundle::read(&host.path("")).unwrap().digest() == bundle.digest()
    }
}

#[test]
fn a_bundle_that_the_node_refuses_is_not_confirmed() {
    let station = Workstation::new("--links lan");
    let host = &station.hosts[1];
    station.edit(host, "node.toml", |text| text.replace("data_dir = \"data\"", "data_dir = \"other\""));
    let (has_succeeded, said) = station.deliver("");
    assert!(!has_succeeded, "{said}");
    assert_says(&said, "needs a restart");
}

#[test]
fn a_full_disk_is_no_refusal() {
    let (has_succeeded, said) = Workstation::new("--links lan").deliver("trap '' XFSZ; ulimit -f 1;");
    assert!(
        !has_succeeded && said.contains("has not taken its bundle yet") && !said.contains("refused"),
        "{said}"
    );
}

#[test]
fn revoked_keys_are_refused_by_an_installation_a_reload_and_a_start() {
    let station = Workstation::new("--links lan");
    let Workstation { bench, hosts } = &station;
    for _ in 0..3 {
        bench.succeed("rotate-keys work");
        assert!(station.deliver("").0);
    }
    station.shell("rm -r work; cp -a backup work");
    assert_eq!(station.deliver("").1.matches("keys that have since been rotated").count(), 3);

    hosts[0].kill();
    hosts[0].start_logged();
    station.shell(&format!("cp backup/{}/*keys.json {}", hosts[0].name(), hosts[0].bundle));
    hosts[0].signal(Signal::HUP);
    wait_until("it refuses the reload", || hosts[0].read("log").contains("since been rotated"));
    hosts[0].kill();
    bench.refuses(&format!("feederwided run {}", hosts[0].bundle), "since been rotated");
}

#[test]
fn a_node_outlives_a_reload_to_an_address_that_is_taken() {
    let bench = Bench::new(1);
    let host = bench.one_host();
    host.start_logged();
    let taken = host.address_ending_in(9);
    let _other_program = TcpListener::bind(&taken).unwrap();
    let setting = |address: &str| format!("[http]\nlisten = \"{address}\"");
    host.edit("node.toml", |text| text.replace(&setting(&host.address), &setting(&taken)));
    host.signal(Signal::HUP);
    wait_until("it has tried", || host.read("log").contains("failed to bind"));
    assert_says(&host.read("log"), "carrying on as before");
    wait_until("it answers again", || !host.text("/v1/status").is_empty());
    host.run_session(1);
}

#[test]
fn every_delivery_that_succeeds_in_a_random_series_of_commands_is_true() {
    let mut successes = 0;
    for (seed, options) in [(1, "--links lan"), (2, "--links lan --failover"), (3, "--links lan")] {
        let (station, mut random) = (Workstation::new(options), StdRng::seed_from_u64(seed));
        let Workstation { bench, hosts } = &station;
        let (mut others, mut secrets) = (Vec::<Running>::new(), BTreeMap::<_, Vec<String>>::new());
        for step in 0..60 {
            let host = &hosts[random.random_range(..hosts.len())];
            let mut slow = station.delivery(&format!("sleep 0.{};", random.random_range(0..4)));
            match random.random_range(0..12) {
                0 => drop(bench.succeed("rotate-keys work")),
                1 => station.edit(host, "token", |_| format!("{:032x}", random.random::<u128>())),
                2 => station.edit(host, "node.toml", |text| {
                    match text.strip_suffix("\n[history]\nevery_s = 9\n") {
                        Some(before) => before.to_owned(),
                        None => text + "\n[history]\nevery_s = 9\n",
                    }
                }),
                3 => {
                    let row = "bus=7,kind=solar,s_max_kva=5,cost_p=0,cost_pp=1,cost_qq=1";
                    bench.succeed(&format!(
                        "change case --bundles work --add-device device={},{row}",
                        100 + step
                    ));
                }
                4 => others.push(Running(slow.stdout(Stdio::null()).spawn().unwrap())),
                5 => {
                    let mut interrupted =
                        Running(slow.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
                    std::thread::sleep(Duration::from_millis(random.random_range(0..400)));
                    interrupted.signal(if random.random() { Signal::TERM } else { Signal::KILL });
                    interrupted.0.wait().unwrap();
                }
                kind @ 6..=8 => {
                    others.drain(..).for_each(|mut other| drop(other.0.wait()));
                    let (from, to) = [("work", "backup"), ("work", "backup"), ("backup", "work")][kind - 6];
                    let wait_for_logins = "find work -path '*/.delivered/.*' -exec flock {} true ';'";
                    station.shell(&format!("{wait_for_logins}; rm -r {to}; cp -a {from} {to}"));
                }
                _ if station.deliver("").0 => {
                    successes += 1;
                    others.drain(..).for_each(|mut other| drop(other.0.wait()));
                    for host in hosts {
                        assert!(station.runs_its_bundle(host), "seed {seed}, step {step}");
                        for file in ["token", "host-keys.json"] {
                            let (known, text) =
                                (secrets.entry((host.name(), file)).or_default(), host.read(file));
                            let is_revoked = known.last() != Some(&text) && known.contains(&text);
                            assert!(!is_revoked, "seed {seed}, step {step}: a former {file} is back");
                            known.push(text);
                        }
                    }
                }
                _ => {}
            }
        }
        others.drain(..).for_each(|mut other| drop(other.0.wait()));
    }
    assert!(successes >= 5, "only {successes} deliveries have succeeded");
}

#[test]
fn a_node_carries_on_while_a_reload_waits_for_its_files() {
    let (_, host) = Bench::with_one_node(1);
    host.wait_until_ready();
    std::fs::remove_file(host.path("sites.json")).unwrap();
    assert!(Command::new("mkfifo").arg(host.path("sites.json")).status().unwrap().success());
    host.signal(Signal::HUP);
    // This returns once the node is reading.
    let _writer = std::fs::File::create(host.path("sites.json")).unwrap();
    host.run_session(1);
}
