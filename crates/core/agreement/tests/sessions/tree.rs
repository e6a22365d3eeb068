//! A tree of buses in virtual time, on links that take 100 ms, with instant disks and devices.

use feederwide_agreement::{
    Agreement, Arrival, Assessment, Boot, Clocks, CostGap, Event, Intake, Link, Message, MessageTiming,
    Output, Payload, Record, Request, Status, VoteRate,
};
use feederwide_model::{BusId, Fingerprint, Instant, SessionId, UnixTime};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub const HOP: Duration = Duration::from_millis(100);

/// The obstacle of setpoints that are safe, and at most 25% from the optimum.
pub const UNPROVED: &str = "unproved";

/// A summary counts the buses behind a vote, and an obstacle is a word.
pub struct Count;

impl Payload for Count {
    type Summary = usize;
    type Setpoints = ();
    type Obstacle = &'static str;
}

pub type Report = Event<(), &'static str>;

#[derive(Default)]
pub struct Bus {
    /// `None` while it is down.
    incarnation: Option<Agreement<Count>>,
    neighbours: Vec<usize>,
    disk: BTreeMap<u16, Record<usize, (), &'static str>>,
    forecast: Option<(SessionId, UnixTime)>,
    /// Whether its saves never complete.
    pub has_full_disk: bool,
    wake_at: Option<Instant>,
    pub obstacle: Option<&'static str>,
    /// With the seconds since the centre was found.
    pub reports: Vec<(f64, Report)>,
}

struct Datagram {
    from: usize,
    to: usize,
    sent_at: Instant,
    message: Message<usize, &'static str>,
    timing: MessageTiming,
}

pub struct Tree {
    pub buses: Vec<Bus>,
    /// In order of arrival, since all links are alike.
    datagrams: VecDeque<Datagram>,
    cut: Option<(usize, usize)>,
    deviation: Duration,
    incarnations: u32,
    origin: Instant,
    now: Instant,
}

impl Tree {
    pub fn chain(buses: usize) -> Self {
        Self::new(&(0..buses - 1).collect::<Vec<_>>(), Duration::ZERO)
    }

    /// Gives every bus the forecast of `session`, and runs until this time.
    pub fn run_session(&mut self, session: u128, until_s: f64) {
        self.forecast_all(session);
        self.run_until(until_s);
    }

    /// A chain this many `seconds` into its first session.
    pub fn chain_at(buses: usize, seconds: f64) -> Self {
        let mut tree = Self::chain(buses);
        tree.run_session(1, seconds);
        tree
    }

    /// Takes the parent of each bus after the first, and the deviation that links claim. Finds the centre.
    pub fn new(parents: &[usize], deviation: Duration) -> Self {
        let mut buses: Vec<Bus> = (0..=parents.len()).map(|_| Bus::default()).collect();
        for (&parent, child) in parents.iter().zip(1..) {
            buses[parent].neighbours.push(child);
            buses[child].neighbours.push(parent);
        }
        let (origin, now) = (Instant::default() + HOP * 2 * buses.len() as u32, Instant::default());
        let mut tree =
            Self { buses, datagrams: VecDeque::new(), cut: None, deviation, incarnations: 0, origin, now };
        (0..=parents.len()).for_each(|bus| tree.restart(bus));
        tree.run_until(0.0);
        tree
    }

    pub fn agreement(&self, bus: usize) -> &Agreement<Count> {
        self.buses[bus].incarnation.as_ref().expect("the bus is up")
    }

    pub fn status(&self, bus: usize) -> Status<&'static str> {
        self.agreement(bus).status(self.now)
    }

    pub fn port(&self, bus: usize, towards: usize) -> usize {
        self.buses[bus].neighbours.iter().position(|&other| other == towards).expect("they are adjacent")
    }

    pub fn forecast(&mut self, bus: usize, session: u128) -> Intake {
        self.aged_forecast(bus, session, Duration::ZERO)
    }

    pub fn aged_forecast(&mut self, bus: usize, session: u128, age: Duration) -> Intake {
        let now = self.now;
        let trees = [Fingerprint(self.buses.len() as u64)];
        let agreement = self.buses[bus].incarnation.as_mut().expect("the bus is up");
        let issued = UnixTime::from_micros(now.as_micros() as i64 - age.as_micros() as i64);
        let intake = agreement.on_forecast(now, SessionId(session), &trees, Arrival::Real(issued));
        if intake == Intake::Newest {
            self.buses[bus].forecast = Some((SessionId(session), issued));
        }
        self.poll(bus);
        intake
    }

    /// The forecast reaches the disk just before a crash.
    pub fn save_forecast(&mut self, bus: usize, session: u128) {
        self.buses[bus].forecast =
            Some((SessionId(session), UnixTime::from_micros(self.now.as_micros() as i64)));
    }

    pub fn forecast_all(&mut self, session: u128) {
        self.forecast_all_but(usize::MAX, session);
    }

    pub fn forecast_all_but(&mut self, skipped: usize, session: u128) {
        (0..self.buses.len()).filter(|&bus| bus != skipped).for_each(|bus| _ = self.forecast(bus, session));
    }

    /// The solver at `bus` moves, to setpoints with this obstacle.
    pub fn solve(&mut self, bus: usize, obstacle: Option<&'static str>) {
        self.buses[bus].obstacle = obstacle;
        self.input(bus, Agreement::on_setpoints_changed);
    }

    pub fn crash(&mut self, bus: usize) {
        (self.buses[bus].incarnation, self.buses[bus].wake_at) = (None, None);
        self.datagrams.retain(|datagram| datagram.from != bus && datagram.to != bus);
        for neighbour in self.buses[bus].neighbours.clone() {
            self.measure(neighbour, bus, true);
        }
    }

    pub fn wipe(&mut self, bus: usize) {
        self.crash(bus);
        (self.buses[bus].disk, self.buses[bus].forecast) = (BTreeMap::new(), None);
    }

    pub fn restart(&mut self, bus: usize) {
        self.incarnations += 1;
        let Bus { neighbours, disk, forecast, .. } = &self.buses[bus];
        let boot = Boot {
            has_instant_links: false,
            bus: BusId(bus as u64),
            neighbours: neighbours.iter().map(|&other| BusId(other as u64)).collect(),
            saved: disk.values().cloned().collect(),
            same_shard: Vec::new(),
            forecast: forecast.map(|(session, issued)| (session, Arrival::Real(issued))),
            site: Fingerprint(1),
            footing: Fingerprint(1),
            revision: 0,
            trees: vec![Fingerprint(self.buses.len() as u64)],
            entropy: 1000 * self.incarnations,
            rate: VoteRate::default(),
        };
        let neighbours = neighbours.clone();
        let time = UnixTime::from_micros(self.now.as_micros() as i64);
        let agreement = self.buses[bus].incarnation.insert(Agreement::boot(boot, self.now));
        agreement.set_clocks(
            self.now,
            Clocks {
                own: time,
                agreed: Some(time),
                has_majority: true,
                booted: Some(time),
                ..Clocks::default()
            },
        );
        self.poll(bus);
        for neighbour in neighbours {
            let port = self.port(neighbour, bus);
            self.input(neighbour, |agreement| agreement.on_peer_restarted(port));
            self.connect(bus, neighbour);
        }
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cut = Some((a.min(b), a.max(b)));
    }

    pub fn heal(&mut self) {
        let (a, b) = self.cut.take().expect("a link is cut");
        self.connect(a, b);
    }

    pub fn run_until(&mut self, seconds: f64) {
        let end = self.origin + Duration::from_secs_f64(seconds);
        loop {
            let arrival = self.datagrams.front().map(|datagram| (datagram.sent_at + HOP, None));
            let wakes =
                self.buses.iter().enumerate().filter_map(|(index, bus)| Some((bus.wake_at?, Some(index))));
            let Some((at, woken)) = wakes.chain(arrival).min().filter(|&(at, _)| at <= end) else { break };
            self.now = at;
            match woken {
                Some(bus) => self.poll(bus),
                None => self.deliver(),
            }
        }
        self.now = end;
    }

    fn connect(&mut self, a: usize, b: usize) {
        for (from, to) in [(a, b), (b, a)] {
            self.measure(from, to, self.buses[to].incarnation.is_none());
            self.send(from, to);
        }
    }

    fn measure(&mut self, bus: usize, neighbour: usize, silent: bool) {
        let (port, link) = (self.port(bus, neighbour), Link { mean: HOP, deviation: self.deviation, silent });
        self.input(bus, |agreement| agreement.set_link(port, link));
    }

    fn send(&mut self, from: usize, to: usize) {
        let (Some(agreement), Some(_)) = (&self.buses[from].incarnation, &self.buses[to].incarnation) else {
            return;
        };
        let port = self.port(from, to);
        let (message, timing) = (agreement.message(port).clone(), agreement.timing(port, self.now));
        self.datagrams.push_back(Datagram { from, to, sent_at: self.now, message, timing });
    }

    fn deliver(&mut self) {
        let Datagram { from, to, sent_at, message, timing } = self.datagrams.pop_front().expect("one is due");
        if self.cut != Some((from.min(to), from.max(to))) {
            let port = self.port(to, from);
            self.input(to, |agreement| agreement.hear(port, message, timing, sent_at));
        }
    }

    fn input(&mut self, bus: usize, input: impl FnOnce(&mut Agreement<Count>)) {
        if let Some(agreement) = &mut self.buses[bus].incarnation {
            input(agreement);
            self.poll(bus);
        }
    }

    fn poll(&mut self, index: usize) {
        let (bus, mut outputs) = (&mut self.buses[index], Vec::new());
        let certify = |request: Request<'_, usize>| match bus.obstacle {
            Some(obstacle @ UNPROVED) => {
                Assessment::Unproved { setpoints: (), gap: CostGap::at_least(0.25), obstacle }
            }
            Some(obstacle) => Assessment::Blocked(obstacle),
            None => {
                let count = 1 + request.heard.iter().map(|(_, count)| count).sum::<usize>();
                Assessment::Sound { setpoints: (), summary: request.towards.map(|_| count) }
            }
        };
        bus.wake_at = bus.incarnation.as_mut().expect("the bus is up").poll(self.now, certify, &mut outputs);
        let mut receipts = Vec::new();
        for output in outputs {
            match output {
                Output::Tell(port) => self.send(index, self.buses[index].neighbours[port]),
                Output::Save { .. } if self.buses[index].has_full_disk => {}
                Output::Save { receipt, slot, record } => {
                    self.buses[index].disk.insert(slot, *record);
                    receipts.push(receipt);
                }
                Output::Command { receipt, .. } => receipts.push(receipt),
                Output::Report(event) => {
                    self.buses[index].reports.push(((self.now - self.origin).as_secs_f64(), event));
                }
            }
        }
        receipts.into_iter().for_each(|receipt| self.input(index, |agreement| agreement.on_done(receipt)));
    }
}
