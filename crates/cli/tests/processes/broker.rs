//! Mosquitto, with the settings that `provision` wrote for it.

use crate::host::Host;
use crate::support::{Bench, Running, on_loopback, wait_until};
use feederwide_node::mqtt::password_of;
use feederwide_provision::BROKER_INSTALL_DIR;
use std::net::TcpStream;
use std::process::{Command, Output, Stdio};

pub struct Broker {
    bench: Bench,
    address: String,
}

impl Broker {
    /// Provisions hosts with a broker. None of them is started.
    pub fn provision(bench: &Bench, hosts: usize, options: &str) -> (Self, Vec<Host>) {
        let address = on_loopback(1).remove(0);
        let hosts = bench.provision(hosts, &format!("{options} --broker {address}"));
        (Self { bench: bench.clone(), address }, hosts)
    }

    /// It keeps nothing on disk.
    pub fn start(&self) -> Running {
        self.start_with("")
    }

    /// Run by root, it would give up the right to read the bench's files unless told not to.
    pub fn start_with(&self, own_settings: &str) -> Running {
        let bench = &self.bench;
        let settings = bench.read("broker/mosquitto.conf").replace(BROKER_INSTALL_DIR, "broker");
        bench.write("mosquitto.conf", &format!("user root\n{own_settings}\n{settings}"));
        let mut command = Command::new("mosquitto");
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default()));
        command.args(["-c", "mosquitto.conf"]).current_dir(bench.path("")).stderr(Stdio::null());
        let broker = Running(command.spawn().expect("these tests need mosquitto; see scripts/setup"));
        wait_until("the broker listens", || TcpStream::connect(&self.address).is_ok());
        broker
    }

    /// Runs one of Mosquitto's own clients, with a host's login or with none.
    pub fn client(&self, login: Option<&Host>, line: &str) -> Output {
        let (program, arguments) = line.split_once(' ').unwrap();
        let (ip, port) = self.address.split_once(':').unwrap();
        let mut command = Command::new(program);
        command.args(["-h", ip, "-p", port, "--cafile", "broker/broker.pem"]);
        if let Some(host) = login {
            command.args(["-u", host.name(), "-P", &password_of(&host.token)]);
        }
        command.args(arguments.split(' ')).current_dir(self.bench.path("")).output().unwrap()
    }
}

/// Debian's settings have it keep what it retains.
#[test]
fn a_new_fleet_gets_no_forecast_that_was_retained_for_the_old() {
    let bench = Bench::new(1);
    let (broker, hosts) = Broker::provision(&bench, 1, "--links lan");
    let topic = format!("feederwide/{}/forecast", hosts[0].name());
    let is_retained = |host: &Host, is_sent: bool| {
        let mut running = broker.start_with("persistence true");
        if is_sent {
            let login = feederwide_provision::PublisherLogin::read(&bench.path("broker")).unwrap();
            let line = format!("mosquitto_pub -u _publisher -P {} -q 1 -r -t {topic} -m old", login.password);
            assert!(broker.client(None, &line).status.success());
        }
        let Output { stdout, stderr, .. } =
            broker.client(Some(host), &format!("mosquitto_sub -t {topic} -C 1 -W 3"));
        running.signal(rustix::process::Signal::TERM);
        running.0.wait().unwrap();
        assert!(stdout == b"old\n" || stderr == b"Timed out\n", "{}", String::from_utf8_lossy(&stderr));
        !stdout.is_empty()
    };
    assert!(is_retained(&hosts[0], true) && is_retained(&hosts[0], false));
    ["bundles", "broker"].iter().for_each(|folder| std::fs::remove_dir_all(bench.path(folder)).unwrap());
    bench.succeed(&format!("provision case --hosts hosts --broker {}", broker.address));
    assert!(!is_retained(&Host::at(&bench, bench.read("hosts").trim()), false));
}
