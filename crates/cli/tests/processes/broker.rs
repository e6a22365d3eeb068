//! Mosquitto, with the settings that `provision` wrote for it.

use crate::support::{Bench, Host, Running, wait_until};
use feederwide_node::mqtt::password_of;
use feederwide_provision::BROKER_INSTALL_DIR;
use rand::random_range;
use std::net::TcpStream;
use std::process::{Command, Output, Stdio};

pub struct Broker {
    ip: String,
    port: u16,
}

impl Broker {
    /// Chooses an address on loopback. Give it to `provision`.
    pub fn new() -> Self {
        Self { ip: format!("127.249.{}.1", random_range(0..=255)), port: random_range(10_000..30_000) }
    }

    pub fn address(&self) -> String {
        format!("{}:{}", self.ip, self.port)
    }

    /// It keeps nothing on disk. Run by root, it would give up the right to read the bench's files unless told not to.
    pub fn start(&self, bench: &Bench) -> Running {
        let settings = bench.read("broker/mosquitto.conf").replace(BROKER_INSTALL_DIR, "broker");
        bench.write("mosquitto.conf", &format!("user root\n{settings}"));
        let mut command = Command::new("mosquitto");
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default()));
        command.args(["-c", "mosquitto.conf"]).current_dir(bench.path("")).stderr(Stdio::null());
        let broker = Running(command.spawn().expect("these tests need mosquitto; see scripts/setup"));
        wait_until("the broker listens", || TcpStream::connect(self.address()).is_ok());
        broker
    }

    /// Runs one of Mosquitto's own clients, with a host's login or with none.
    pub fn client(&self, bench: &Bench, login: Option<&Host>, line: &str) -> Output {
        let (program, arguments) = line.split_once(' ').unwrap();
        let mut command = Command::new(program);
        command.args(["-h", &self.ip, "-p", &self.port.to_string(), "--cafile", "broker/broker.pem"]);
        if let Some(host) = login {
            command.args(["-u", host.name(), "-P", &password_of(&host.token)]);
        }
        command.args(arguments.split(' ')).current_dir(bench.path("")).output().unwrap()
    }
}
