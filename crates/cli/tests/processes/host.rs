//! A provisioned host: its bundle, its node's process, and its API as curl sees it.

use crate::support::{Bench, DAEMON, Running, curl, wait_until};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::sync::{Arc, Mutex};

/// Clones share one node, which is killed with the last of them.
#[derive(Clone)]
pub struct Host {
    pub address: String,
    pub bundle: String,
    pub token: String,
    node: Arc<Mutex<Option<Running>>>,
    bench: Bench,
}

/// Its bundle.
impl Host {
    pub fn at(bench: &Bench, address: &str) -> Self {
        let bundle = format!("bundles/{}", address.replace(':', "-"));
        let token = bench.read(&format!("{bundle}/token")).trim().to_owned();
        Self { address: address.to_owned(), bundle, token, node: Arc::default(), bench: bench.clone() }
    }

    /// A copy of its bundle, without its state, that listens on another address of the same block.
    pub fn copy(&self, last_byte: u8) -> Self {
        let address = self.address_ending_in(last_byte);
        let bundle = self.bench.path(&format!("bundles/{}", address.replace(':', "-")));
        fs::create_dir(&bundle).unwrap();
        for file in ["node.toml", "sites.json", "keys.json", "host-keys.json", "token", "forecasts.jsonl"] {
            fs::write(bundle.join(file), self.read(file)).unwrap();
        }
        let copy = Self::at(&self.bench, &address);
        copy.edit("node.toml", |text| text.replace(&self.address, &address));
        copy
    }

    pub fn name(&self) -> &str {
        self.bundle.trim_start_matches("bundles/")
    }

    pub fn ip(&self) -> &str {
        self.address.split_once(':').unwrap().0
    }

    pub fn address_ending_in(&self, last_byte: u8) -> String {
        let block = self.ip().rsplit_once('.').unwrap().0;
        self.address.replace(self.ip(), &format!("{block}.{last_byte}"))
    }

    pub fn path(&self, file: &str) -> std::path::PathBuf {
        self.bench.path(&self.bundle).join(file)
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path(file)).unwrap()
    }

    pub fn write(&self, file: &str, text: &str) {
        fs::write(self.path(file), text).unwrap();
    }

    pub fn edit(&self, file: &str, change: impl FnOnce(String) -> String) {
        self.write(file, &change(self.read(file)));
    }

    /// Gives it the SunSpec driver, with these settings.
    pub fn drive(&self, settings: &str) {
        self.edit("node.toml", |text| text.replace("\"advisory\"", &format!("'sunspec'\n{settings}")));
    }

    /// Gives a device's unit its `serial`.
    pub fn name_serial(&self, device: usize, serial: &str) {
        let unit = format!("{{ device = {device},");
        self.edit("node.toml", |text| text.replace(&unit, &format!("{unit} serial = '{serial}',")));
    }
}

/// Its node.
impl Host {
    /// Starts it, and waits for its API. It is the daemon itself, unless the bundle is for a test bench.
    pub fn start(&self) {
        let is_for_bench =
            ["record_dir", "last_release"].iter().any(|key| self.read("node.toml").contains(key));
        let program = if is_for_bench { "node" } else { "feederwided run" };
        self.spawn(&mut self.bench.command(&format!("{program} {}", self.bundle)));
    }

    /// Starts it with its [log](Self::log) as JSON in a file.
    pub fn start_logged(&self) {
        let mut command = self.bench.command(&format!("feederwided run {} --log-format json", self.bundle));
        self.spawn(command.stderr(fs::File::create(self.path("log")).unwrap()));
    }

    /// Starts it so that it logs to a file, and a limit on file size is an error and not a death.
    pub fn start_on_fillable_disk(&self) {
        let script = r#"trap '' XFSZ; exec "$0" run "$1" 2>"$1/log""#;
        self.spawn(Command::new("sh").args(["-c", script]).arg(&*DAEMON).arg(self.path("")));
    }

    /// Starts it with this command, and waits for its API.
    pub fn spawn(&self, command: &mut Command) {
        *self.node.lock().unwrap() = Some(Running(command.spawn().unwrap()));
        wait_until("the node listens", || std::net::TcpStream::connect(&self.address).is_ok());
    }

    pub fn kill(&self) {
        self.node.lock().unwrap().take().expect("it is running");
    }

    pub fn restart(&self) {
        self.kill();
        self.start();
    }

    pub fn is_running(&self) -> bool {
        self.node.lock().unwrap().is_some()
    }

    pub fn signal(&self, signal: Signal) {
        self.node.lock().unwrap().as_ref().unwrap().signal(signal);
    }

    pub fn pid(&self) -> u32 {
        self.node.lock().unwrap().as_ref().unwrap().0.id()
    }

    pub fn resident_mb(&self) -> usize {
        let pid = self.node.lock().unwrap().as_ref().unwrap().0.id();
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap().parse::<usize>().unwrap()
            >> 10
    }

    /// Lets it write no more than this far into any file.
    pub fn limit_file_size(&self, bytes: Option<u64>) {
        let pid = Pid::from_child(&self.node.lock().unwrap().as_ref().unwrap().0);
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: bytes, maximum: None }).unwrap();
    }

    pub fn log(&self) -> Vec<Value> {
        self.read("log").lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// Its API.
impl Host {
    pub fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }

    pub fn get(&self, path: &str) -> Value {
        let (status, body) = self.get_with(&self.token, path);
        assert_eq!(status, 200, "{body}");
        serde_json::from_str(&body).unwrap()
    }

    /// Nothing, if the node does not answer at the moment.
    pub fn text(&self, path: &str) -> String {
        self.get_with(&self.token, path).1
    }

    /// An empty token is none.
    pub fn get_with(&self, token: &str, path: &str) -> (u16, String) {
        let header = if token.is_empty() { String::new() } else { format!(" Bearer {token}") };
        curl(&[&self.url(path), "--header", &format!("Authorization:{header}")])
    }

    pub fn status(&self) -> Value {
        self.get("/v1/status")
    }

    pub fn buses(&self) -> Vec<Value> {
        serde_json::from_value(self.get("/v1/buses")).unwrap()
    }

    pub fn bus(&self, bus: usize) -> Value {
        self.get(&format!("/v1/buses/{bus}"))
    }

    /// What `feederwided status` prints on standard output.
    pub fn shown(&self) -> String {
        String::from_utf8(self.bench.output(&format!("feederwided status {}", self.address)).stdout).unwrap()
    }

    /// By series, with its labels.
    pub fn metrics(&self) -> BTreeMap<String, f64> {
        let text = self.text("/metrics");
        let samples =
            text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
        samples.map(|(series, value)| (series.to_owned(), value.parse().unwrap())).collect()
    }

    /// One series, named without its prefix.
    pub fn metric(&self, series: &str) -> f64 {
        self.metrics()[&format!("feederwide_{series}")]
    }

    pub fn post(&self, query: &str, content_type: &str, body: &str) -> (u16, String) {
        self.post_to(&format!("/v1/forecasts{query}"), content_type, body)
    }

    pub fn post_to(&self, path: &str, content_type: &str, body: &str) -> (u16, String) {
        let header = format!("Content-Type: {content_type}");
        curl(&[&self.url(path), "--oauth2-bearer", &self.token, "--header", &header, "--data-binary", body])
    }

    pub fn forecast(&self, session: usize) -> String {
        self.renumbered_forecast(session, session)
    }

    /// The forecast for the case's `session`, under another `number`.
    pub fn renumbered_forecast(&self, session: usize, number: usize) -> String {
        let lines = self.read("forecasts.jsonl");
        let mut forecast: Value = serde_json::from_str(lines.lines().nth(session - 1).unwrap()).unwrap();
        forecast["session"] = number.into();
        forecast["issued_unix_s"] = self.bench.issued_unix_s(number).into();
        forecast.to_string()
    }

    /// Posts a session's forecast, which it must accept.
    #[track_caller]
    pub fn give(&self, session: usize) {
        let (status, answer) = self.post("", "application/json", &self.forecast(session));
        assert_eq!(status, 200, "{answer}");
    }

    pub fn wait_until_ready(&self) {
        wait_until("it is ready", || self.status()["ready"] == true);
    }

    pub fn wait_until_applied(&self, session: usize) {
        wait_until("all apply", || self.buses().iter().all(|bus| bus["applied"]["session"] == session));
    }

    pub fn run_session(&self, session: usize) {
        self.give(session);
        self.wait_until_applied(session);
    }
}

/// Starts the nodes of these hosts, and waits until all are ready.
pub fn start_all(hosts: &[Host]) {
    hosts.iter().for_each(Host::start);
    hosts.iter().for_each(Host::wait_until_ready);
}

pub fn wait_until_applied(hosts: &[Host], session: usize) {
    hosts.iter().for_each(|host| host.wait_until_applied(session));
}

/// Posts a session to these hosts, and waits until they apply it.
pub fn run_session(hosts: &[Host], session: usize) {
    hosts.iter().for_each(|host| host.give(session));
    wait_until_applied(hosts, session);
}

pub fn buses(hosts: &[Host]) -> Vec<Value> {
    hosts.iter().flat_map(Host::buses).collect()
}
