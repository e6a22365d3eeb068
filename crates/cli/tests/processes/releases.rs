//! What releases left on their disks. `tests/releases/README.md` says how it was recorded.

use crate::host::{Host, buses, start_all, wait_until_applied};
use crate::inverters::Inverters;
use crate::support::{Bench, DAEMON, assert_says, curl, on_loopback, wait_until};
use feederwide_controller::{Records, Slot, Solver, tagged};
use feederwide_model::Setpoint;
use feederwide_node::{Bundle, read_store};
use feederwide_record::Allowances;
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const ARCHIVES: [&str; 4] = ["store-4", "store-5", "store-6", "store-6-0.4.0"];
const RECORDED_AT: [&str; 3] = ["127.74.0.1:7400", "127.74.0.2:7400", "127.74.0.3:7400"];

/// As much of a commit's record as shows its setpoints.
enum Saved {
    Commit(CommitRecord),
}

struct CommitRecord {
    chosen: Option<Vote>,
    applied: (u64, u32),
}

struct Vote {
    plan: Plan,
}

struct Plan {
    setpoints: Vec<Option<Setpoint>>,
    positions: Vec<i16>,
}

/// As much of the iterate's record as shows the solver's state.
struct SavedIterate {
    iterate: Checkpoint,
}

struct Checkpoint {
    solver: Option<Solver>,
}

tagged! {
    struct SavedIterate { 3 iterate };
    struct Checkpoint { 4 solver };
    enum Saved { 0 Commit(record) };
    struct CommitRecord { 2 chosen, 3 applied };
    struct Vote { 7 plan };
    struct Plan { 0 setpoints, 3 positions };
}

/// One recorded fleet, at addresses of its own. None of its nodes is running.
struct Recorded {
    bench: Bench,
    hosts: Vec<Host>,
    /// What its nodes said last.
    seen: Value,
}

impl Recorded {
    fn unpack(archive: &str, fleet: &str) -> Self {
        let bench = Bench::new(1);
        fs::remove_dir_all(bench.path("case")).unwrap();
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/releases/{archive}.tar.xz"));
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--strip-components=1", "--file"]).arg(archive).arg(fleet);
        assert!(tar.current_dir(bench.path("")).status().unwrap().success());
        let (mut hosts, name) = (Vec::new(), |address: &str| address.replace(':', "-"));
        for (old, new) in RECORDED_AT.into_iter().zip(on_loopback(RECORDED_AT.len())) {
            let [from, to] = [old, &new].map(|address| bench.path("bundles").join(name(address)));
            if from.exists() {
                fs::rename(from, to).unwrap();
                for file in settings_in(&bench.path("")) {
                    let text = fs::read_to_string(&file).unwrap();
                    fs::write(file, text.replace(old, &new).replace(&name(old), &name(&new))).unwrap();
                }
                hosts.push(Host::at(&bench, &new));
            }
        }
        Self { seen: serde_json::from_str(&bench.read("seen.json")).unwrap(), bench, hosts }
    }

    /// Devices like the recorded ones, under local control.
    fn start_devices(&self) -> Option<Inverters> {
        let recorded = &self.seen["devices"];
        let flavours = Vec::from_iter(recorded["flavours"].as_array()?.iter().filter_map(Value::as_str));
        let devices = Inverters::start(recorded["script"].as_str()?, "127.0.0.1", &flavours);
        for host in &self.hosts {
            for (old, new) in recorded["ports"].as_array()?.iter().zip(&devices.ports) {
                host.edit("node.toml", |text| {
                    text.replace(&format!("127.0.0.1:{old}\""), &format!("127.0.0.1:{new}\" "))
                });
            }
        }
        Some(devices)
    }

    /// Starts its nodes, and checks that they know what the recorded ones knew.
    fn resume(&self) {
        start_all(&self.hosts);
        let kept = |bus: &Value| {
            let keys = ["bus", "tree", "session", "forecast", "provisional_forecast", "corrupt_records"];
            keys.map(|key| format!("{key} {}", bus[key]))
        };
        let before = Vec::from_iter(self.seen["buses"].as_array().unwrap().iter().map(kept));
        let has_joined = |bus: &Value| bus["phase"] != "joining" && !bus["tree"].is_null();
        wait_until("all have joined", || {
            buses(&self.hosts).iter().filter(|bus| has_joined(bus)).count() == before.len()
        });
        assert_eq!(Vec::from_iter(buses(&self.hosts).iter().map(kept)), before);
    }

    /// Checks that each home's store has the setpoints and positions that its buses had applied, and their iterates.
    fn assert_commits_are_kept(&self) {
        for host in &self.hosts {
            let bundle = Bundle::read(&host.path("")).unwrap();
            let saved = read_store(&host.path("data"), bundle.store_owner()).unwrap().unwrap();
            for bus in bundle.part.home_buses() {
                let (_, record) = saved[&bus].iter().find(|(slot, _)| *slot == Slot::Commit).unwrap();
                // This takes it through the controller's own types.
                let records = Records::of_bus(bus);
                let copy =
                    records.restore(Slot::Commit, records.for_standby(Slot::Commit, record).unwrap().bytes);
                let Saved::Commit(CommitRecord { chosen, applied: (_, session) }) =
                    records.open(Slot::Commit, &copy).unwrap();
                let Plan { setpoints, positions } = chosen.unwrap().plan;
                let seen =
                    &self.seen["buses"].as_array().unwrap().iter().find(|seen| seen["bus"] == bus.0).unwrap()
                        ["applied"];
                let seen_kw = seen["setpoints"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .map(|one| ["p_kw", "q_kvar"].map(|key| one[key].as_f64().unwrap()));
                let saved_kw = setpoints.iter().flatten().map(|one| [one.p * 1e3, one.q * 1e3]);
                assert_eq!(Vec::from_iter(saved_kw), Vec::from_iter(seen_kw), "bus {bus}");
                let seen_positions =
                    seen["positions"].as_object().into_iter().flat_map(|all| all.values().cloned());
                assert_eq!(Vec::from_iter(seen_positions), positions, "bus {bus}");
                assert_eq!(seen["session"], session);
                let (_, record) = saved[&bus].iter().find(|(slot, _)| *slot == Slot::Iterate).unwrap();
                let SavedIterate { iterate } = records.open(Slot::Iterate, record).unwrap();
                assert!(iterate.solver.is_some(), "bus {bus} would start cold");
            }
        }
    }

    fn run_session(&self, session: usize) {
        self.bench.succeed(&format!(
            "publish bundles table.csv --session {session} --energy-price 55 --loss-price 50"
        ));
        wait_until_applied(&self.hosts, session);
    }
}

/// The files in which addresses stand.
fn settings_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let is_text = |path: &PathBuf| path.extension().is_some_and(|kind| kind == "json" || kind == "toml");
    paths
        .flat_map(|path| if path.is_dir() { settings_in(&path) } else { vec![path] })
        .filter(is_text)
        .collect()
}

/// Runs `test` on the fleet of this name of each release, side by side.
fn for_each_release(fleet: &str, test: impl Fn(Recorded) + Sync) {
    std::thread::scope(|scope| {
        for archive in ARCHIVES {
            let (thread, test) = (std::thread::Builder::new().name(format!("{fleet} of {archive}")), &test);
            thread.spawn_scoped(scope, move || test(Recorded::unpack(archive, fleet))).unwrap();
        }
    });
}

fn resumes_and_commits(fleet: Recorded) {
    let _devices = fleet.start_devices();
    for host in &fleet.hosts {
        assert_says(
            &fleet.bench.succeed(&format!("feederwided validate {}", host.bundle)),
            "the store can be read",
        );
    }
    fleet.assert_commits_are_kept();
    fleet.resume();
    fleet.run_session(3);
    fleet.bench.succeed("check case");
    assert_says(&fleet.bench.succeed("verify case record"), "0 broken; 0 late");
    fleet.bench.succeed("report case record");
}

#[test]
fn a_fleet_with_standbys_resumes_and_commits() {
    for_each_release("standbys", resumes_and_commits);
}

#[test]
fn an_unbalanced_fleet_resumes_and_commits() {
    for_each_release("unbalanced", resumes_and_commits);
}

#[test]
fn a_host_with_steppers_resumes_and_commits() {
    for_each_release("regulated", resumes_and_commits);
}

#[test]
fn a_fleet_without_standbys_resumes_and_commits() {
    for_each_release("chain", resumes_and_commits);
}

#[test]
fn a_fleet_is_watched_with_its_tokens() {
    for_each_release("unbalanced", |fleet| {
        fleet.resume();
        fleet.run_session(3);
        let page = on_loopback(1).remove(0);
        let _watch = fleet.bench.start(&format!("watch case --bundles bundles --listen {page}"));
        let view = || curl(&[&format!("http://{page}/view.json"), "--compressed"]).1;
        wait_until("the live view shows the session", || view().contains("applied"));
        let status = fleet.bench.output(&format!("status {}", fleet.hosts[0].address));
        assert!(!String::from_utf8_lossy(&status.stderr).contains("without its token"), "{status:?}");
    });
}

#[test]
fn a_record_that_does_not_say_whether_it_had_weather_is_not_blamed_for_excursions() {
    let is_disturbed = |archive| {
        Allowances::read(&Recorded::unpack(archive, "chain").bench.path("record")).unwrap().disturbed
    };
    assert_eq!(["store-4", "store-5"].map(is_disturbed), [true, false]);
}

#[test]
fn the_histories_are_kept() {
    for_each_release("chain", |fleet| {
        for host in &fleet.hosts {
            // Its samples are years old.
            host.edit("node.toml", |text| text + "keep_s = 4000000000\n");
            host.start();
            let (before, after) =
                (fleet.seen["histories"][host.name()].as_str().unwrap(), host.text("/v1/history.csv"));
            assert!(before.lines().count() > 3);
            for (old, new) in before.lines().zip(after.lines().chain([""; 1000])) {
                assert!(new.starts_with(old), "`{old}` has become `{new}`");
            }
        }
    });
}

#[test]
fn a_fleet_is_changed_and_rotates_its_keys_with_no_new_bundles() {
    for fleet in ["chain", "standbys"] {
        for_each_release(fleet, |fleet| {
            let _devices = fleet.start_devices();
            fleet.resume();
            let trees = fleet.bench.read("bundles/trees");
            fleet.bench.succeed("change case --bundles bundles");
            assert_eq!(fleet.bench.read("bundles/trees"), trees);
            for (session, command) in
                [(3, "change case --bundles bundles --open 2 --close 1"), (4, "rotate-keys bundles")]
            {
                fleet.bench.succeed(command);
                fleet.hosts.iter().for_each(|host| host.signal(rustix::process::Signal::HUP));
                let tree: u64 = fleet.bench.read("bundles/trees").trim().parse().unwrap();
                let has_tree = |bus: &Value| bus["tree"] == tree && bus["phase"] != "joining";
                wait_until("all see the tree", || {
                    buses(&fleet.hosts).iter().filter(|bus| has_tree(bus)).count() == 7
                });
                fleet.run_session(session);
            }
            assert_ne!(fleet.bench.read("bundles/trees"), trees);
        });
    }
}

#[test]
fn a_first_register_leaves_the_tree_its_fingerprint() {
    for_each_release("chain", |Recorded { bench, hosts, .. }| {
        let trees = bench.read("bundles/trees");
        for host in &hosts {
            (0..4).for_each(|device| host.name_serial(device, &format!("S{device}")));
            host.edit("node.toml", |text| {
                text.replace("revert_s = 9", "revert_s = 8").replace("revert_s = 10", "revert_s = 8")
            });
        }
        bench.output("register case --bundles bundles");
        bench.succeed("change case --bundles bundles --register register.csv");
        assert_eq!(bench.read("bundles/trees"), trees);
    });
}

/// The node is killed at each of its syncs in turn, and at every fifth write, until it has upgraded its store.
#[test]
fn an_interrupted_upgrade_loses_nothing() {
    for_each_release("unbalanced", |fleet| {
        let (host, data) = (&fleet.hosts[0], fleet.hosts[0].path("data"));
        if Bundle::read(&host.path("")).unwrap().config.version > 3 {
            // Its store is read as it is.
            return;
        }
        let recorded = ["state.db", "state.db-wal"].map(|name| (name, fs::read(data.join(name)).unwrap()));
        let records_after_a_kill_at = |call: &str, count: usize| {
            fs::remove_dir_all(&data).unwrap();
            fs::create_dir(&data).unwrap();
            recorded.iter().for_each(|(name, bytes)| fs::write(data.join(name), bytes).unwrap());
            let mut strace = Command::new("strace");
            strace.args(["-o", "/dev/null", "-e", &format!("inject={call}:signal=KILL:when={count}")]);
            // It has opened its store by the time that it sends its first datagram.
            strace.args(["-e", "inject=sendto,sendmsg,sendmmsg:signal=KILL"]);
            strace.arg(&*DAEMON).arg("run").arg(host.path("")).output().unwrap();
            let bundle = Bundle::read(&host.path("")).unwrap();
            read_store(&data, bundle.store_owner()).unwrap()
        };
        let whole = records_after_a_kill_at("fsync", 1000);
        assert!(data.join("state-4.db").exists() || data.join("state-5.db").exists());
        assert!(whole.as_ref().is_some_and(|buses| buses.len() > 1));
        for (call, most, step) in [("fsync", 12, 1), ("pwrite64", 60, 5)] {
            for count in (1..=most).step_by(step) {
                assert!(records_after_a_kill_at(call, count) == whole, "killed at {call} {count}");
            }
        }
    });
}
