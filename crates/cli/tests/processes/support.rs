//! Starting the program, and waiting for it without a fixed pause.

use crate::host::Host;
use rand::random_range;
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};
use tempfile::TempDir;

/// Only ever reached when a test is about to fail.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

/// The daemon, built on its own as it is for the package. Cargo builds only this crate's own program for its tests.
pub static DAEMON: LazyLock<PathBuf> = LazyLock::new(|| {
    let build = escargot::CargoBuild::new().package("feederwided").bin("feederwided").current_release();
    build.run().expect("the daemon builds").path().to_owned()
});

/// A scratch folder with a small case in `case`. Commands run inside it.
#[derive(Clone)]
pub struct Bench {
    folder: Arc<TempDir>,
    /// When each session's forecast was first asked for, for any host.
    issued: Arc<Mutex<BTreeMap<usize, f64>>>,
}

/// A process that does not outlive its test.
pub struct Running(pub Child);

impl Bench {
    pub fn new(sessions: u32) -> Self {
        Self::generated(&format!("--buses 30 --depth 5 --sessions {sessions}"))
    }

    pub fn generated(options: &str) -> Self {
        Self::generated_in(tempfile::tempdir().unwrap(), options)
    }

    pub fn generated_in(folder: TempDir, options: &str) -> Self {
        let bench = Self { folder: Arc::new(folder), issued: Arc::default() };
        bench.succeed(&format!("generate case {options}"));
        bench
    }

    /// With one host on fast links, whose node has just been started.
    pub fn with_one_node(sessions: u32) -> (Self, Host) {
        let bench = Self::new(sessions);
        let host = bench.one_host();
        host.start();
        (bench, host)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// What every query string for a forecast needs, for one that was issued this long ago.
    pub fn issue_and_trees(&self, age_s: f64) -> String {
        format!("issued_unix_s={}&trees={}", unix_s() - age_s, self.read("bundles/trees").trim())
    }

    pub fn issued_unix_s(&self, session: usize) -> f64 {
        *self.issued.lock().unwrap().entry(session).or_insert_with(unix_s)
    }

    pub fn devices(&self) -> usize {
        self.read("case/devices.csv").lines().count() - 1
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn edit(&self, name: &str, change: impl FnOnce(String) -> String) {
        self.write(name, &change(self.read(name)));
    }

    /// A line is the arguments of `feederwide`, unless its first word is `feederwided`.
    pub fn command(&self, line: &str) -> Command {
        let (program, line) = match line.strip_prefix("feederwided ") {
            Some(rest) => (DAEMON.as_path(), rest),
            None => (Path::new(env!("CARGO_BIN_EXE_feederwide")), line),
        };
        let mut command = Command::new(program);
        command.args(line.split(' ')).current_dir(self.folder.path()).env("RAYON_NUM_THREADS", "2");
        command
    }

    pub fn output(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// Checks a command's exit code, and returns all that it printed.
    #[track_caller]
    pub fn exits(&self, line: &str, code: i32) -> String {
        let Output { status, stdout, stderr } = self.output(line);
        let text = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert_eq!(status.code(), Some(code), "{line}:\n{text}");
        text
    }

    #[track_caller]
    pub fn succeed(&self, line: &str) -> String {
        self.exits(line, 0)
    }

    /// Checks that a command refuses its input, and says this on standard error.
    #[track_caller]
    pub fn refuses(&self, line: &str, expected: &str) {
        let output = self.output(line);
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        assert_says(&String::from_utf8_lossy(&output.stderr), expected);
    }

    pub fn start(&self, line: &str) -> Running {
        Running(self.command(line).stdout(Stdio::null()).spawn().unwrap())
    }

    /// Writes bundles for this many hosts on loopback.
    pub fn provision(&self, count: usize, options: &str) -> Vec<Host> {
        self.provision_buses(&vec![String::new(); count], options)
    }

    /// The same, for one host for each list of buses.
    pub fn provision_buses(&self, buses: &[String], options: &str) -> Vec<Host> {
        let addresses = on_loopback(buses.len());
        let lines = addresses.iter().zip(buses).map(|(address, buses)| format!("{address} {buses}\n"));
        self.write("hosts", &String::from_iter(lines));
        self.succeed(&format!("provision case --hosts hosts --out bundles {options}"));
        addresses.iter().map(|address| Host::at(self, address)).collect()
    }

    /// Provisions a single host on fast links.
    pub fn one_host(&self) -> Host {
        self.provision(1, "--links lan").remove(0)
    }

    /// Provisions hosts, starts their nodes, and waits until all are ready.
    pub fn fleet(&self, count: usize, options: &str) -> Vec<Host> {
        let hosts = self.provision(count, options);
        crate::host::start_all(&hosts);
        hosts
    }
}

impl Running {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Addresses that end in 1, 2 and so on, and that no other test is likely to have.
pub fn on_loopback(count: usize) -> Vec<String> {
    let (block, port) = (random_range(0..=255), random_range(10_000..30_000));
    (1..=count).map(|host| format!("127.250.{block}.{host}:{port}")).collect()
}

/// Gives `take` each datagram and its source, until the tests end.
pub fn on_each_datagram(socket: UdpSocket, mut take: impl FnMut(&[u8], SocketAddr) + Send + 'static) {
    std::thread::spawn(move || {
        let mut buffer = [0; 2048];
        loop {
            if let Ok((length, source)) = socket.recv_from(&mut buffer) {
                take(&buffer[..length], source);
            }
        }
    });
}

#[track_caller]
pub fn assert_says(text: &str, expected: &str) {
    assert!(text.contains(expected), "`{expected}` is not in:\n{text}");
}

pub fn unix_s() -> f64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

/// A script in `tests/python`, with the packages that it needs.
pub fn python(script: &str) -> Command {
    let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    let mut command = Command::new(tests.join("../../../scripts/python"));
    command.arg(tests.join("python").join(script));
    command
}

/// The status, or 0 if there was no answer, and the body.
pub fn curl(arguments: &[&str]) -> (u16, String) {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--max-time", "120", "--write-out", "\n%{http_code}"])
        .args(arguments);
    let text = String::from_utf8_lossy(&curl.output().expect("these tests need curl").stdout).into_owned();
    let (body, status) = text.rsplit_once('\n').unwrap();
    (status.parse().unwrap(), body.to_owned())
}

pub fn wait_until(what: &str, mut is_so: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < LONGEST_WAIT, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// How many processes have `dir` as their working folder.
pub fn processes_in(dir: &Path) -> usize {
    let dir = dir.canonicalize().unwrap();
    let all = fs::read_dir("/proc").unwrap().flatten();
    all.filter(|process| process.path().join("cwd").read_link().is_ok_and(|cwd| cwd == dir)).count()
}
