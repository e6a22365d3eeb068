//! A supervisor and a server in virtual time, with a client that is played in XML.

mod changeover;
mod curves;
mod limits;
mod orders;
mod ramps;
mod reports;
mod requests;

use feederwide_controller::{DeviceCondition, DeviceFacts, Order, Ticket};
use feederwide_csip::{EndDevice, Lfdi, Server, Setup};
use feederwide_host::Now;
use feederwide_model::{Device, DeviceId, DeviceKind, DeviceTiming, Instant, Power, Session, UnixTime};
use feederwide_supervisor::{DeviceStatus, Output, Reading, Request, Restraint, Supervisor, Terms};
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

const CLIENT: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const STARTED: u8 = 2;
const CANCELLED: u8 = 6;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The contents of each element with this name.
fn all<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let inner = |rest: &'a str| rest.split(&format!("</{name}>")).next().unwrap().trim();
    xml.split(&format!("<{name}>")).skip(1).map(inner).collect()
}

fn quantity(name: &str, value: i32) -> String {
    format!("<{name}><multiplier>0</multiplier><value>{value}</value></{name}>")
}

/// A device of 10 kVA with a fallback of 3 kW, whose client is to poll once a minute.
struct Rig {
    setup: Setup,
    server: Server,
    supervisor: Supervisor,
    now: Now,
    is_holdover: bool,
    restraint: Option<Restraint>,
    is_confirmed: bool,
    facts: DeviceFacts,
    memo: Option<Vec<u8>>,
    client_lag_s: i64,
    /// How long the lease takes to be confirmed.
    round_trip: Duration,
}

impl Rig {
    fn bare(kind: DeviceKind) -> Self {
        let device = Device { fallback_mw: Some(0.003), ..Device::new(DeviceId(0), kind, 0.01) };
        let setup = Setup {
            device,
            timing: DeviceTiming { revert: seconds(180), ..Default::default() },
            poll: seconds(60),
        };
        Self::start(
            setup,
            None,
            Now { instant: Instant::default() + seconds(100), wall: UnixTime::from_secs_f64(1.8e9) },
        )
    }

    fn start(setup: Setup, memo: Option<Vec<u8>>, now: Now) -> Self {
        Self {
            setup,
            server: Server::new(EndDevice::new(setup, memo.as_deref(), now), Lfdi::default(), now.instant),
            supervisor: Supervisor::new(&[setup.device], &[], setup.timing, now.instant),
            now,
            is_holdover: false,
            restraint: None,
            is_confirmed: false,
            facts: DeviceCondition::Unknown.into(),
            memo,
            client_lag_s: 0,
            round_trip: Duration::ZERO,
        }
    }

    /// An inverter whose client has polled until no former server's control can be left.
    fn settled() -> Self {
        let mut rig = Self::bare(DeviceKind::Solar);
        rig.describe(
            "<modesSupported>200000</modesSupported><a:doeModesSupported>04</a:doeModesSupported>",
            "",
        );
        rig.poll();
        for _ in 0..4 {
            rig.run(60);
            rig.poll();
        }
        rig
    }

    /// The same, following a limit of 5 kW.
    fn following() -> Self {
        let mut rig = Self::settled();
        rig.apply(0.005, 0.0);
        rig.obey();
        assert!(rig.is_confirmed);
        rig
    }

    fn describe(&mut self, modes: &str, settings: &str) {
        let [rated, set] = ["rtgMaxW", "setMaxW"].map(|name| quantity(name, 8000));
        let settings = format!("<DERSettings>{set}{settings}<updatedTime>1</updatedTime></DERSettings>");
        assert_eq!(
            self.ask("PUT", "/der/1/dercap", &format!("<DERCapability>{modes}{rated}</DERCapability>")).0,
            201
        );
        assert_eq!(self.ask("PUT", "/der/1/derg", &settings).0, 201);
    }

    fn ask(&mut self, method: &str, path: &str, body: &str) -> (u16, String) {
        let request =
            http::Request::builder().method(method).uri(format!("/edev/0{path}")).body(body).unwrap();
        while self.server.answer_at(&request, self.now.instant) - self.now.instant >= seconds(1) {
            self.run(1);
        }
        let answer = self.server.answer(&request, CLIENT, self.now.instant);
        (answer.status().as_u16(), answer.into_body())
    }

    fn poll(&mut self) -> String {
        self.ask("GET", "/derp/1/dderc", "");
        self.ask("GET", "/derp/1/derc?l=99", "").1
    }

    fn unix_s(&self) -> i64 {
        self.now.wall.as_micros() / 1_000_000
    }

    fn respond(&mut self, subject: &str, status: u8) {
        let (time, lfdi) = (self.unix_s() - self.client_lag_s, Lfdi::default());
        let body = format!(
            "<DERControlResponse><createdDateTime>{time}</createdDateTime><endDeviceLFDI>{lfdi}</endDeviceLFDI>\
             <status>{status}</status><subject>{subject}</subject></DERControlResponse>"
        );
        assert_eq!(self.ask("POST", "/rsp", &body).0, 201);
    }

    /// Polls, reports that it has done as the list says, and returns that. It takes three seconds.
    fn obey(&mut self) -> String {
        let list = self.poll();
        for (subject, status) in all(&list, "mRID").into_iter().zip(all(&list, "currentStatus")) {
            self.respond(subject, if status == "1" { STARTED } else { CANCELLED });
        }
        self.run(3);
        list
    }

    /// It takes a second.
    fn command(&mut self, order: Order) {
        self.is_confirmed = false;
        self.supervisor.command(Ticket(0), &order, &[]);
        self.run(1);
    }

    fn apply(&mut self, p: f64, q: f64) {
        let setpoints = vec![Some(Power { p, q }.into())];
        self.command(Order::Apply { session: Session(1), setpoints, positions: Vec::new() });
    }

    fn release(&mut self) {
        self.command(Order::Release);
    }

    fn restrain(&mut self, restraint: Option<Restraint>) {
        self.restraint = restraint;
        self.supervisor.restrain(0, restraint, self.now.instant);
        self.run(3);
    }

    fn status(&self) -> DeviceStatus {
        self.supervisor.statuses(self.now.instant).remove(0)
    }

    fn problem(&self) -> String {
        self.status().problem.unwrap_or_default()
    }

    fn reading(&mut self) -> Reading {
        self.server.device.carry_out(Request::Read, self.restraint, self.now).unwrap()
    }

    fn run(&mut self, count_s: u64) {
        for _ in 0..count_s * 20 {
            self.now = self.now.at(self.now.instant + Duration::from_millis(50));
            let (now, mut outputs) = (self.now.instant, Vec::new());
            let terms = match self.is_holdover {
                true => Terms { is_holdover: true, confirmed_at: now, ..Terms::RENEW_ONLY },
                false => Terms {
                    change_until: now + seconds(5),
                    renew_until: now + seconds(5),
                    confirmed_at: Instant::default() + (now - Instant::default() - self.round_trip),
                    former_until: Some(Instant::default()),
                    ..Terms::RENEW_ONLY
                },
            };
            self.supervisor.poll(now, terms, &mut outputs);
            for output in outputs {
                match output {
                    Output::Request(_, request) => self
                        .supervisor
                        .on_answer(0, self.server.device.carry_out(request, self.restraint, self.now)),
                    Output::Confirmed(_) => self.is_confirmed = true,
                    Output::Facts(_, facts) => self.facts = facts,
                    Output::Record(_, record) => self.memo = record.memo,
                    Output::Extend(..) | Output::Problem(..) | Output::PutOff(..) => {}
                }
            }
        }
    }
}
