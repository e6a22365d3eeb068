//! The SunSpec devices of `tests/python/inverters.py`, and the cases that have them.

use crate::host::{Host, start_all};
use crate::support::{Bench, Running, python, wait_until};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::cell::RefCell;
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::process::{ChildStdout, Stdio};

const BUSES: &str = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1.03,1.03\n";
const DEVICES: &str = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,fallback_kw,control\n";
const FORECAST: &str = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n";

/// A [`Chain`]'s inverters are told more than this in session 1, and less in session 2.
const BETWEEN_KW: f64 = 800.0;

pub struct Inverters {
    process: Running,
    answers: RefCell<BufReader<ChildStdout>>,
    pub ports: Vec<u16>,
}

/// What a device is doing, by its own account.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Seen {
    /// In kW, unless it is under local control.
    pub p: Option<f64>,
    /// In kvar, likewise.
    pub q: Option<f64>,
    /// In kW, a limit that it has beside its setpoint.
    pub cap: Option<f64>,
    /// The corners of its volt-var curve, if that is switched on: the voltage, and kvar.
    pub curve: Option<[(f64, f64); 4]>,
    /// The response time of that curve.
    pub response_s: Option<f64>,
    /// How fast its real power may rise, in per cent a second.
    pub ramp: Option<u16>,
    /// How often a function has been enabled.
    pub renewals: u64,
    /// How often a timer has run out.
    pub reverts: u64,
    /// How many writes it has carried out long after they came.
    pub late_writes: u64,
}

impl Inverters {
    pub fn start(script: &str, ip: &str, flavours: &[&str]) -> Self {
        let mut command = python(script);
        command.arg(ip).args(flavours).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Running(command.spawn().unwrap());
        let answers = BufReader::new(process.0.stdout.take().unwrap()).into();
        let mut inverters = Self { process, answers, ports: Vec::new() };
        inverters.ports = inverters.answer();
        inverters
    }

    /// The setting that makes these of them a driver's units.
    pub fn units(&self, ip: &str, devices: Range<usize>) -> String {
        let unit =
            |device| format!("{{ device = {device}, address = '{ip}:{}', unit = 7 }}", self.ports[device]);
        format!("units = [{}]", Vec::from_iter(devices.map(unit)).join(", "))
    }

    /// All the devices at one instant.
    pub fn look(&self) -> Vec<Seen> {
        self.ask("look")
    }

    pub fn set_mood(&self, index: usize, mood: &str) {
        self.ask::<serde_json::Value>(&format!("{index} {mood}"));
    }

    pub fn ask<T: DeserializeOwned>(&self, line: &str) -> T {
        writeln!(self.process.0.stdin.as_ref().unwrap(), "{line}").unwrap();
        self.answer()
    }

    fn answer<T: DeserializeOwned>(&self) -> T {
        let mut line = String::new();
        self.answers.borrow_mut().read_line(&mut line).unwrap();
        serde_json::from_str(&line).expect("the devices need python3 with its venv module, and PyPI")
    }
}

/// A chain in which bus `n + 1` has device `n`. With four solar inverters, the voltage limit binds.
pub fn write_case<'a>(bench: &Bench, kinds: impl Iterator<Item = &'a str>) {
    let (mut buses, mut devices, mut forecast) = (BUSES.to_owned(), DEVICES.to_owned(), FORECAST.to_owned());
    for (device, kind) in kinds.enumerate() {
        let bus = device + 1;
        buses += &format!("{bus},{device},0.004,0.004,,0.95,1.05\n");
        let (control, kind) = kind.strip_prefix("curved ").map_or(("", kind), |kind| ("curve", kind));
        let (control, kind) = kind.strip_prefix("untimed ").map_or((control, kind), |kind| ("untimed", kind));
        let (kind, cap_kw) = kind.split_once(" capped at ").unwrap_or((kind, ""));
        devices += &format!("{device},{bus},{kind},1400,,0,200,50,{cap_kw},{control}\n");
        for (session, kw) in [(1, 1000), (2, 600), (3, 800)] {
            let (preferred, least) = if kind == "solar" { (kw, 0) } else { (-kw, -kw) };
            forecast +=
                &format!("{session},{bus},,50,40,,\n{session},{bus},{device},{preferred},,{least},{kw}\n");
        }
    }
    for (name, text) in [("buses", buses), ("devices", devices), ("forecast", forecast)] {
        bench.write(&format!("case/{name}.csv"), &text);
    }
}

/// Three buses on a host each. Buses 1 and 2 have inverters 0 and 1.
pub struct Chain {
    pub bench: Bench,
    /// By bus.
    pub hosts: Vec<Host>,
    pub inverters: Inverters,
}

impl Chain {
    /// No host has a driver yet, or is started.
    pub fn provision(options: &str) -> Self {
        Self::of(["solar"; 2], options)
    }

    fn of(kinds: [&str; 2], options: &str) -> Self {
        let bench = Bench::new(3);
        write_case(&bench, kinds.into_iter());
        let hosts = bench.provision_buses(&["0", "1", "2"].map(String::from), options);
        Self { bench, hosts, inverters: Inverters::start("inverters.py", "127.0.0.1", &["704", "704"]) }
    }

    /// Each host can drive both inverters, which follow session 1.
    pub fn running_with_standbys() -> Self {
        Self::running_with_standbys_of(["solar"; 2])
    }

    pub fn running_with_standbys_of(kinds: [&str; 2]) -> Self {
        let chain = Self::of(kinds, "--links lan --failover");
        for host in &chain.hosts {
            host.drive(&format!("write_delay_s = 2\n{}", chain.inverters.units("127.0.0.1", 0..2)));
        }
        start_all(&chain.hosts);
        chain.run_session(1, &[0, 1, 2]);
        chain
    }

    /// The session that each inverter follows, by its own account.
    pub fn sessions(&self) -> Vec<Option<usize>> {
        self.inverters
            .look()
            .iter()
            .map(|seen| seen.p.map(|kw| if kw > BETWEEN_KW { 1 } else { 2 }))
            .collect()
    }

    pub fn first_inverter(&self) -> Seen {
        self.inverters.look()[0]
    }

    /// Waits for something, and checks the second promise at the inverters all the while.
    pub fn watch_until(&self, what: &str, is_so: impl Fn() -> bool) {
        wait_until(what, || {
            let (is_so, sessions) = (is_so(), self.sessions());
            assert!(sessions[0].zip(sessions[1]).is_none_or(|(a, b)| a == b), "two at once: {sessions:?}");
            is_so
        });
    }

    /// Posts a session to these hosts, and watches until both inverters follow it.
    pub fn run_session(&self, session: usize, hosts: &[usize]) {
        hosts.iter().for_each(|&host| self.hosts[host].give(session));
        self.watch_until("both follow", || self.sessions() == [Some(session); 2]);
    }
}
