//! The commands that write a case or keys, when they are killed, fill their disk, or run two at a time.

use crate::support::{Bench, assert_says, unix_s};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

const PROVISION: &str = "provision case --nodes 3 --failover --broker 127.0.0.1";
const NEW_HOST: &str =
    "--add-bus bus=31,parent=7,r_pu=0.01,x_pu=0.01,v_min_pu=0.95,v_max_pu=1.05,host=127.0.0.9";

/// The system calls that change a disk, and what befalls them. A name with `?` may be unknown on this machine.
const FAULTS: [(&str, &str); 7] = [
    ("?rename,?renameat,?renameat2", "signal=KILL"),
    ("?unlink", "signal=KILL"),
    ("unlinkat", "signal=KILL"),
    ("write", "signal=KILL"),
    ("write", "error=ENOSPC"),
    ("copy_file_range", "error=ENOSPC"),
    ("fsync", "error=ENOSPC"),
];

type Files = BTreeMap<PathBuf, String>;

/// In memory if it can be, since hundreds of runs would otherwise wait for their syncs.
fn small_bench() -> Bench {
    Bench::generated_in(
        tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap(),
        "--buses 9 --depth 3 --sessions 1",
    )
}

fn files(bench: &Bench) -> Files {
    let (root, mut files) = (bench.path(""), Files::new());
    let mut folders = vec![root.clone()];
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            match fs::read_to_string(&path) {
                Ok(text) => _ = files.insert(path.strip_prefix(&root).unwrap().to_owned(), text),
                Err(_) => folders.push(path),
            }
        }
    }
    files
}

fn restore(bench: &Bench, files: &Files) {
    fs::remove_dir_all(bench.path("")).unwrap();
    for (name, text) in files {
        let path = bench.path("").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
}

fn keys(files: &Files) -> BTreeSet<&str> {
    let rings = files.iter().filter(|(name, _)| name.to_string_lossy().ends_with("keys.json"));
    rings.flat_map(|(_, text)| text.split('"')).filter(|word| word.len() == 64).collect()
}

/// With each secret that is new since `before` replaced by the order of its first appearance, so that runs can be compared.
/// So is each time at which a bus lost a device or was revised, if it lies within the run that `began_s`. Any other time stays as it is.
fn outline(files: &Files, before: &Files, began_s: f64) -> Files {
    let (run_s, mut times) = (began_s - 1e-3..=unix_s() + 1e-6, Vec::new());
    let mut without_times = |mut text: String| {
        let part: Value = serde_json::from_str(&text).unwrap_or_default();
        let values =
            |map: &Value| Vec::from_iter(map.as_object().into_iter().flatten().map(|(_, at)| at.clone()));
        let shrunk_at = values(&part["shrunk_at"]).into_iter().map(|at| (at["micros"].clone(), 1e6));
        let revisions = [&part["revisions"], &part["failover"]["revisions"]].into_iter().flat_map(values);
        let revisions = revisions.chain(part.get("revision").cloned());
        for (at, per_s) in shrunk_at.chain(revisions.map(|at| (at, 1e3))) {
            let at = at.as_i64().unwrap();
            if run_s.contains(&(at as f64 / per_s)) {
                times.extend((!times.contains(&at)).then_some(at));
                let name = format!("time {:?}", times.iter().position(|&known| known == at));
                text = text.replace(&at.to_string(), &name);
            }
        }
        text
    };
    let (old, mut new) = (keys(before), Vec::new());
    let mut name_of = |word: &str| {
        if word.len() != 64 || old.contains(word) {
            return word.to_owned();
        }
        new.extend((!new.iter().any(|known| known == word)).then(|| word.to_owned()));
        format!("secret {:?}", new.iter().position(|known| known == word))
    };
    let is_drawn = |name: &Path| {
        ["node.toml", "passwords", "broker.pem", "broker.key"].iter().any(|end| name.ends_with(end))
    };
    let outline = |(name, text): (&PathBuf, &String)| {
        let text = without_times(text.clone());
        // The fleet's number is drawn too.
        let text = match text.split_once("\"fleet\":").or(text.split_once("persistence_file feederwide-")) {
            Some((head, tail)) => [head, tail.trim_start_matches(char::is_numeric)].concat(),
            None => text,
        };
        let words = text.split(['"', '\n']).map(&mut name_of);
        (
            name.clone(),
            if is_drawn(name) { text.is_empty().to_string() } else { Vec::from_iter(words).join(" ") },
        )
    };
    files.iter().map(outline).collect()
}

pub fn traced(bench: &Bench, options: &[String], line: &str) -> Output {
    let mut strace = Command::new("strace");
    strace.arg("-f").args(options).arg(env!("CARGO_BIN_EXE_feederwide")).args(line.split(' '));
    strace
        .current_dir(bench.path(""))
        .env("RAYON_NUM_THREADS", "1")
        .output()
        .expect("these tests need strace")
}

/// Stops a command at each of its writes in turn. Run again, it must end and report as if it had run once, undisturbed.
/// In between, the case must be readable, and be the old one or the new one.
fn survives_every_fault(bench: &Bench, line: &str) {
    let (before, began_s) = (files(bench), unix_s());
    let report = String::from_utf8(bench.output(line).stdout).unwrap();
    let after = files(bench);
    let expected = outline(&after, &before, began_s);
    let case = |files: &Files| {
        Vec::from_iter(files.clone().into_iter().filter(|(name, _)| name.parent() == Some("case".as_ref())))
    };
    let mut faults = 0;
    for (calls, fault) in FAULTS {
        for nth in 1.. {
            restore(bench, &before);
            let options = [format!("--trace={calls}"), format!("--inject={calls}:{fault}:when={nth}")];
            let began_s = unix_s();
            let stopped = traced(bench, &options, line);
            if stopped.status.success() {
                break;
            }
            faults += 1;
            let point = format!("{line}: {fault} at {calls} {nth}");
            if nth % 2 == 0 {
                bench.succeed("check case");
                assert!([case(&before), case(&after)].contains(&case(&files(bench))), "{point}");
            }
            let is_tidy = files(bench).keys().all(|name| !name.ends_with("plan"));
            if report.is_empty() || stopped.stdout != report.as_bytes() || !is_tidy {
                assert_says(&bench.succeed(line), &report);
            }
            let found = outline(&files(bench), &before, began_s);
            let wrong =
                found.keys().chain(expected.keys()).find(|name| found.get(*name) != expected.get(*name));
            assert_eq!(wrong, None, "{point}");
        }
    }
    assert!(faults > 10, "only {faults} faults were injected");
    restore(bench, &after);
}

#[test]
fn provision_survives_every_fault() {
    survives_every_fault(&small_bench(), PROVISION);
}

#[test]
fn a_change_survives_every_fault() {
    let bench = small_bench();
    bench.succeed("provision case --nodes 3");
    survives_every_fault(&bench, &format!("change case --bundles bundles --remove-device 0 {NEW_HOST}"));
    survives_every_fault(&bench, "change case --bundles bundles --remove-bus 31");
}

#[test]
fn each_step_of_a_rotation_survives_every_fault() {
    let bench = small_bench();
    bench.succeed(PROVISION);
    let mut before = files(&bench);
    // No link uses that key, and it must outlast a rotation.
    before.retain(|name, _| !name.ends_with("deposit-secret.json"));
    (0..3).for_each(|_| survives_every_fault(&bench, "rotate-keys bundles"));
    assert!(keys(&before).len() > 8 && keys(&before).is_disjoint(&keys(&files(&bench))));
}

#[test]
fn generate_and_access_list_survive_every_fault() {
    let bench = small_bench();
    survives_every_fault(&bench, "generate other --buses 9 --depth 3 --margins");
    bench.succeed(PROVISION);
    fs::remove_file(bench.path("broker/acl")).unwrap();
    survives_every_fault(&bench, "access-list bundles");
}

#[test]
fn no_other_command_writes_until_an_interrupted_one_has_been_finished() {
    let bench = small_bench();
    bench.succeed("provision case --nodes 3");
    let mut change = bench.command(&format!("change case --bundles bundles {NEW_HOST}"));
    let unprinted = change.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(unprinted.status.code(), Some(3));
    bench.refuses("rotate-keys bundles", "`change` was interrupted");
    bench.refuses("change case", "`change` was interrupted");
    assert_says(&bench.succeed("change case --bundles bundles"), "127.0.0.9: is new");
    bench.succeed("rotate-keys bundles");
}

#[test]
fn every_file_is_synced_before_the_commit_and_its_folder_before_the_report() {
    let bench = small_bench();
    let options = ["-y".to_owned(), "--trace=fsync,write,/rename".to_owned()];
    for line in [PROVISION, &format!("change case --bundles bundles {NEW_HOST}"), "rotate-keys bundles"] {
        let before = files(&bench);
        let trace = String::from_utf8(traced(&bench, &options, line).stderr).unwrap();
        let (prepared, rest) = trace.split_once(".feederwide/plan").expect("it commits");
        let applied = rest.split_once("write(1<").expect("it reports").0;
        let is_synced = |trace: &str, end: &str| {
            trace.lines().any(|call| call.contains("fsync(") && call.contains(&format!("{end}>")))
        };
        for (name, _) in files(&bench).iter().filter(|(name, text)| before.get(*name) != Some(text)) {
            let (folder, within) = name.to_str().unwrap().split_once('/').unwrap();
            assert!(is_synced(prepared, &format!("{folder}/.feederwide/files/{within}")), "{line}: {name:?}");
            assert!(is_synced(applied, folder), "{line}: {folder}");
        }
    }
}

#[test]
fn changes_that_run_at_once_are_all_kept() {
    let bench = Bench::generated("--buses 1000 --depth 20 --sessions 6");
    let devices = bench.devices();
    let running =
        Vec::from_iter((0..6).map(|device| bench.start(&format!("change case --remove-device {device}"))));
    assert!(running.into_iter().all(|mut change| change.0.wait().unwrap().success()));
    assert_eq!(bench.devices(), devices - 6);
    bench.succeed("check case");
}

#[test]
fn generate_and_the_demo_leave_another_case_alone() {
    let bench = small_bench();
    bench.succeed("generate case --buses 9 --depth 3 --sessions 1");
    bench.write("case/limits.csv", "bus,v_margin_pu\n,0.005\n");
    let before = files(&bench);
    bench.refuses("generate case --buses 9 --depth 3 --sessions 1", "limits.csv would be lost");
    bench.refuses("generate case --buses 30 --depth 5", "buses.csv would be lost");
    bench.refuses("demo --small --out .", "buses.csv would be lost");
    assert_eq!(files(&bench), before);
}

#[test]
fn a_case_from_someone_else_cannot_reach_outside_its_folder() {
    let bench = small_bench();
    bench.succeed("provision case --nodes 3");
    let own = || Files::from_iter(files(&bench).into_iter().filter(|(name, _)| name.starts_with("bundles")));
    let (before, hidden) = (own(), bench.path("case/.feederwide/files"));
    let plan = |removals: &[&Path]| {
        let rest = r#""id": 1, "command": "write", "request": "", "folders": [], "report": """#;
        bench.write("case/.feederwide/plan", &format!(r#"{{{rest}, "removals": {removals:?}}}"#));
    };
    fs::create_dir_all(&hidden).unwrap();
    for outside in [Path::new("../bundles"), Path::new(".."), &bench.path("bundles")] {
        plan(&[outside]);
        bench.refuses("check case", "no command has left this");
    }
    plan(&[]);
    fs::remove_dir(&hidden).unwrap();
    std::os::unix::fs::symlink("../../bundles", &hidden).unwrap();
    bench.refuses("check case", "no command has left this");
    fs::remove_file(bench.path("case/.feederwide/plan")).unwrap();
    bench.refuses("change case --remove-device 0", "no command has left this");
    assert_eq!(own(), before);
}

#[test]
fn whoever_may_read_a_folder_can_see_that_it_is_half_changed() {
    let bench = small_bench();
    let kill = ["--inject=?rename,?renameat,?renameat2:signal=KILL:when=3".to_owned()];
    traced(&bench, &kill, "change case --remove-device 0");
    let mode = |name| fs::metadata(bench.path(name)).unwrap().mode() & 0o777;
    assert_eq!(mode("case/.feederwide"), mode("case"));
    assert_eq!(mode("case/.feederwide/files"), 0o700);
}

#[test]
fn bundles_of_another_version_are_left_alone() {
    let bench = small_bench();
    bench.succeed(PROVISION);
    let last = files(&bench).into_keys().rfind(|name| name.ends_with("node.toml")).unwrap();
    bench.edit(last.to_str().unwrap(), |text| text.replacen("version = ", "version = 9", 1));
    let before = files(&bench);
    for line in
        ["change case --bundles bundles --remove-device 0", "rotate-keys bundles", "access-list bundles"]
    {
        bench.refuses(line, "the bundle has version 9");
    }
    assert_eq!(files(&bench), before);
}

#[test]
fn the_folder_of_a_retired_host_is_kept() {
    let bench = small_bench();
    bench.succeed(PROVISION);
    for count in ["1", "2"] {
        bench.succeed(&format!("change case --bundles bundles {NEW_HOST}"));
        bench.write("bundles/127.0.0.9/key.pem", count);
        let said = bench.succeed("change case --bundles bundles --remove-bus 31");
        assert!(files(&bench).keys().any(|name| name.ends_with("key.pem")), "the operator's file is gone");
        assert_says(&said, &format!("kept as .retired-{count}-127.0.0.9"));
    }
    for count in ["1", "2"] {
        assert_eq!(bench.read(&format!("bundles/.retired-{count}-127.0.0.9/key.pem")), count);
    }
    assert_says(&bench.succeed("access-list bundles"), "for 3 hosts");
    bench.succeed("rotate-keys bundles");
}

#[test]
fn a_full_disk_is_no_bad_input() {
    let bench = small_bench();
    bench.succeed(PROVISION);
    let options = ["--trace=write", "--inject=write:error=ENOSPC:when=1"].map(str::to_owned);
    let lines = ["change case --remove-device 0", "rotate-keys bundles", "access-list bundles"];
    assert_eq!(lines.map(|line| traced(&bench, &options, line).status.code()), [Some(3); 3]);
}

#[test]
fn the_run_that_finishes_another_gives_its_warnings() {
    let bench = small_bench();
    let finished = |line| {
        let unprinted = bench.command(line).stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
        assert_eq!(unprinted.status.code(), Some(3));
        String::from_utf8(bench.output(line).stderr).unwrap()
    };
    for line in ["provision case --nodes 1", "change case --bundles bundles --remove-device 0"] {
        assert_says(&finished(line), "warning: n0 sees the whole network.");
    }
}

#[test]
fn a_folder_beside_the_bundles_is_none_of_them() {
    let bench = small_bench();
    bench.succeed(&format!("{PROVISION} --broker-out bundles/broker"));
    fs::create_dir(bench.path("bundles/lost+found")).unwrap();
    bench.succeed("rotate-keys bundles");
    let line = "access-list bundles --broker bundles/broker";
    assert_says(&bench.succeed(line), "for 3 hosts");
    fs::remove_file(bench.path("bundles/n1/node.toml")).unwrap();
    bench.refuses(line, "n1/node.toml");
}
