//! Corrects the bus's model by what is measured. `docs/operate/measurements.md` has the whole story.
//!
//! Once a minute, a tree with any sensor holds a [`round`]. Each bus takes the means of its readings ([`window`]). One sweep
//! gives the voltages that the records predict for the measured powers ([`circuit`]). A second tells each bus how the nearest
//! sensors differ from those ([`deviations`]), and it draws its [`verdict`]. A session freezes the mean of the last rounds
//! ([`estimate`]), and the operator is told what persists ([`discrepancies`]).
//!
//! Any sensor can narrow a limit. To loosen one takes two kinds of them, which seldom share an error: the nearest meter towards
//! the transformer, and the median of the devices. So right records stay safe, whatever either kind reads.
//!
//! No round waits for a time, and no session for a round. One that a silent bus holds up is dropped.

mod circuit;
mod deviations;
mod discrepancies;
mod estimate;
mod round;
mod verdict;
mod window;

pub(crate) use circuit::{Doubts, Modelled};
pub(crate) use deviations::Deviation;
pub use discrepancies::Discrepancy;
pub(crate) use estimate::{Estimates, given_way};

use crate::wire::{Reader, Writer};
use circuit::{Circuit, Phasors};
use discrepancies::Evidence;
use feederwide_link::{Lane, Link, Update};
use feederwide_model::{
    DeviceId, DeviceKind, Fingerprint, Forecast, Instant, Leg, MOST_PHASES, Measurement, Port, Position,
    SessionId, Setpoint, Site, Terminals, UnixTime,
};
use round::Round;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use verdict::{Found, Own, Reading};
use window::Sensor;

pub(crate) const CORRECTION_LANE: Lane = 5;

/// Rounds are this far apart...
const INTERVAL: Duration = Duration::from_secs(60);
/// ...and begin this long before each whole minute of a session, so that the last has ended when the next session begins.
const LEAD: Duration = Duration::from_secs(10);

/// In a tree of slow links, a round can last for several intervals.
const MOST_OPEN: usize = 4;

/// What is wrong with a sensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum SensorFault {
    /// It has stopped giving voltages.
    #[error("has stopped giving voltages")]
    Silent,
    /// It keeps giving the very same reading.
    #[error("keeps giving the very same reading")]
    Frozen,
    /// Its reading cannot be true.
    #[error("reads what cannot be true")]
    Absurd,
    /// Its voltage is unlike those of the nearest sensors on its phase, or a meter's flow is unlike what lies beyond it.
    #[error("disagrees with the sensors around it: it is wrong, or the records of its place are")]
    Disagrees,
}

/// A sensor that was not believed in the last round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    /// The device that it belongs to. Without one it is the bus's meter.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device: Option<DeviceId>,
    /// Why.
    pub fault: SensorFault,
}

impl std::fmt::Display for Suspect {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.device {
            Some(device) => write!(f, "the sensor of device {device} {}", self.fault),
            None => write!(f, "its meter {}", self.fault),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Message {
    /// Whether the sender's side of the tree has any sensor.
    pub has_sensors: bool,
    /// When the round began, in Unix seconds.
    pub round: u32,
    pub stage: Stage,
}

/// For each phase of the link.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum Stage {
    #[default]
    Idle,
    Model(Vec<Modelled>),
    /// Only a parent tells of a meter.
    Deviations(Vec<Vec<Deviation>>, Metered),
}

/// What the nearest meter towards the transformer reads beyond the model, in [steps](feederwide_model::Correction::STEP).
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Metered {
    /// As a share of its line's rating.
    pub current: u16,
    /// For each phase of the link, as far as no doubt explains it.
    pub voltages: Vec<i16>,
}

impl Stage {
    fn is_plausible(&self) -> bool {
        match self {
            Self::Idle => true,
            Self::Model(phases) => phases.len() <= MOST_PHASES && phases.iter().all(Modelled::is_plausible),
            Self::Deviations(phases, metered) => {
                let fits = |own: &Vec<Deviation>| {
                    own.len() <= deviations::NEAREST && own.iter().all(Deviation::is_plausible)
                };
                phases.len().max(metered.voltages.len()) <= MOST_PHASES && phases.iter().all(fits)
            }
        }
    }
}

/// What the bus knows, beside its readings, of the time that those cover.
pub(crate) struct Conditions<'a> {
    pub forecast: &'a Forecast,
    /// For each device, whether it takes orders, and what it was last told. One that is left out may be so
    /// because its meter is wrong.
    pub devices: Vec<(bool, Option<Setpoint>)>,
    /// Where the steppers stand, unless that is in doubt.
    pub positions: Option<Vec<Position>>,
}

#[derive(Clone, Debug, Default)]
struct Peer {
    has_sensors: bool,
    told: Message,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Corrections {
    pub estimates: Estimates,
    /// Those of the devices, and then the meter. Like the peers, there are none until the tree is known to have any.
    sensors: Vec<Sensor>,
    peers: Vec<Peer>,
    /// As of the last round, by sensor.
    faults: Vec<Option<SensorFault>>,
    evidence: Evidence,
    /// When the present window began, and where the steppers stood then.
    opened: (Instant, Option<Vec<Position>>),
    /// When it ends, and the number of that round.
    closes: Option<(Instant, u32)>,
    /// The number of the last round that it has begun.
    last_round: u32,
    rounds: Vec<Round>,
    at_parent: Option<Phasors>,
    has_news: bool,
}

fn seconds(time: UnixTime) -> u32 {
    (time.as_micros() / 1_000_000) as u32
}

impl Corrections {
    pub fn new(estimates: Estimates) -> Self {
        Self { estimates, ..Self::default() }
    }

    fn wake_up(&mut self, site: &Site, now: Instant) {
        if self.sensors.is_empty() {
            self.sensors = vec![Sensor::default(); site.devices.len() + 1];
            self.peers = vec![Peer::default(); site.neighbours.len()];
            self.open_window(None, now);
        }
    }

    fn open_window(&mut self, positions: Option<Vec<Position>>, now: Instant) {
        self.sensors.iter_mut().for_each(|sensor| sensor.begin(now));
        (self.opened, self.closes) = ((now, positions), None);
    }

    fn read(&mut self, site: &Site, place: usize, now: Instant, read: impl FnOnce(&mut Sensor)) -> bool {
        self.wake_up(site, now);
        let sensor = &mut self.sensors[place];
        let had_voltage = sensor.has_voltage;
        read(sensor);
        self.has_news |= sensor.has_voltage && !had_voltage;
        sensor.has_voltage && !had_voltage
    }

    /// Takes a reading of the device at this `place`. Returns whether that is its first voltage, which the neighbours must be told of.
    pub fn read_terminals(&mut self, site: &Site, place: usize, terminals: Terminals, now: Instant) -> bool {
        let Some(device) = site.devices.get(place) else { return false };
        self.read(site, place, now, |sensor| {
            sensor.is_slow = device.is_connection();
            sensor.read_terminals(terminals, now)
        })
    }

    pub fn read_meter(&mut self, site: &Site, reading: Measurement, now: Instant) {
        self.read(site, site.devices.len(), now, |sensor| sensor.read_meter(site, reading, now));
    }

    /// Takes the lane's newest value. Returns whether it could be read.
    pub fn hear(&mut self, site: &Site, port: Port, update: Update, now: Instant) -> bool {
        let message = Reader::new(update.bytes, update.wire_version).take_last::<Message>();
        message.filter(|it| it.stage.is_plausible()).map(|it| self.take(site, port, it, now)).is_some()
    }

    /// The same for what a neighbour in this process has last told this bus on `their_port`.
    pub fn hear_direct(&mut self, site: &Site, port: Port, theirs: &Self, their_port: Port, now: Instant) {
        if let Some(peer) = theirs.peers.get(their_port) {
            self.take(site, port, peer.told.clone(), now);
        }
    }

    fn take(
        &mut self,
        site: &Site,
        port: Port,
        Message { has_sensors, round, stage }: Message,
        now: Instant,
    ) {
        self.wake_up(site, now);
        (self.peers[port].has_sensors, self.has_news) = (has_sensors, true);
        if stage != Stage::Idle {
            self.round(round).hear(port, stage);
        }
    }

    /// The bus is in this `tree`. What was measured against another's model says little about its own.
    pub fn note_tree(&mut self, tree: Fingerprint) {
        if self.estimates.tree.replace(tree).is_some_and(|former| former != tree) {
            self.estimates.outdate();
            self.rounds.clear();
        }
    }

    pub fn on_new_incarnation(&mut self, port: Port) {
        self.peers
            .get_mut(port)
            .into_iter()
            .for_each(|peer| (peer.has_sensors, self.has_news) = (false, true));
    }

    fn round(&mut self, number: u32) -> &mut Round {
        let at = self.rounds.iter().position(|round| round.number == number).unwrap_or_else(|| {
            self.rounds.drain(..(self.rounds.len() + 1).saturating_sub(MOST_OPEN));
            self.rounds.push(Round::new(number, self.peers.len()));
            self.rounds.len() - 1
        });
        &mut self.rounds[at]
    }

    /// How many of its sides have sensors, with the bus itself as one.
    fn sides_with_sensors(&self) -> usize {
        usize::from(self.sensors.iter().any(|sensor| sensor.has_voltage))
            + self.peers.iter().filter(|peer| peer.has_sensors).count()
    }

    /// Whether it has heard of no reading, and so has nothing to do.
    pub fn is_dormant(&self) -> bool {
        self.sensors.is_empty()
    }

    /// The forecast of the `next` session ends the window. If the `last` was too short for a round, that begins now.
    pub fn begin_session(
        &mut self,
        site: &Site,
        [last, next]: [SessionId; 2],
        conditions: Option<Conditions>,
        now: Instant,
    ) {
        let is_due = self.closes.is_some()
            && self.last_round <= seconds(last.issued())
            && next.issued() - last.issued() >= LEAD / 2;
        match conditions.filter(|_| is_due) {
            Some(conditions) => self.close_window(site, seconds(next.issued()), conditions, now),
            None => self.open_window(self.opened.1.clone(), now),
        }
    }

    /// When the window closes. Rounds cease once the forecast of `session` is old. `time` is the tree's.
    pub fn window_end(
        &mut self,
        session: SessionId,
        time: impl FnOnce() -> UnixTime,
        now: Instant,
    ) -> Option<Instant> {
        if self.closes.is_none() && session != SessionId(0) && self.sides_with_sensors() > 0 {
            let (issued, age) = (seconds(session.issued()), time() - session.issued());
            let mut ends = (1..).map(|nth| nth * INTERVAL - LEAD).take_while(|&end| end < estimate::LASTS);
            let number = |end: Duration| issued.wrapping_add(end.as_secs() as u32);
            let end = ends.find(|&end| end > age && number(end) != self.last_round)?;
            self.closes = Some((now + (end - age), number(end)));
        }
        self.closes.map(|(at, _)| at)
    }

    /// Begins the round that [is due](Self::window_end).
    pub fn begin_round(&mut self, site: &Site, conditions: Conditions, now: Instant) {
        if let Some((_, number)) = self.closes {
            self.close_window(site, number, conditions, now);
        }
    }

    fn close_window(&mut self, site: &Site, number: u32, conditions: Conditions, now: Instant) {
        let Conditions { forecast, devices, positions } = conditions;
        // The model of a window in which a stepper has moved would be wrong for all beyond it.
        let still = positions.as_ref().filter(|now| now.is_empty() || self.opened.1.as_ref() == Some(now));
        if let Some(positions) = still {
            let own = self.own_part(site, forecast, &devices, positions, (now - self.opened.0).as_secs_f64());
            self.round(number).own = Some(own);
        }
        (self.last_round, self.has_news) = (number, true);
        self.open_window(positions, now);
    }

    fn own_part(
        &self,
        site: &Site,
        forecast: &Forecast,
        devices: &[(bool, Option<Setpoint>)],
        positions: &[Position],
        span_s: f64,
    ) -> Own {
        // An inverter may sleep at night. A device that is out of reach, or a dead meter, is reported as such.
        let fault = |(place, sensor): (usize, &Sensor)| {
            let device = site.devices.get(place);
            let may_sleep =
                device.is_some_and(|it| it.kind == DeviceKind::Solar && forecast.ranges[place].p_ref <= 0.0);
            sensor.fault(device, span_s).filter(|fault| match fault {
                SensorFault::Silent => {
                    !may_sleep && devices.get(place).is_some_and(|&(is_ready, _)| is_ready)
                }
                SensorFault::Frozen => !may_sleep,
                _ => true,
            })
        };
        let faults = Vec::from_iter(self.sensors.iter().enumerate().map(fault));
        let injections = Vec::from_iter(devices.iter().enumerate().map(|(place, &(is_ready, told))| {
            let sensor = &self.sensors[place];
            let is_believed = is_ready
                && faults[place] != Some(SensorFault::Absurd)
                && (sensor.is_live() || !sensor.has_voltage);
            sensor.injection(&site.devices[place], forecast.ranges[place], told, is_believed, span_s)
        }));
        let circuit = Circuit::new(site, forecast, positions, &injections);
        let to_ground = |phase| site.wiring.as_ref().map_or(Leg::BALANCED, |wiring| wiring.leg(phase, None));
        let mut readings = Vec::new();
        for (sensor, own) in self.sensors.iter().enumerate() {
            for (phase, v_pu) in own.voltages(span_s).into_iter().enumerate() {
                let legs = || match circuit.legs_of.get(sensor) {
                    Some(legs) => legs.clone(),
                    None if own.is_lumped() => (0..circuit.phases).map(to_ground).collect(),
                    None => vec![to_ground(phase)],
                };
                readings.extend(v_pu.map(|v_pu| Reading { sensor, legs: legs(), v_pu }));
            }
        }
        let flow =
            self.sensors.last().filter(|meter| meter.has_changed()).and_then(|meter| meter.flow(span_s));
        Own { circuit, readings, flow, found: Found::with(faults) }
    }

    /// Takes each round as far as it can go, and tells the neighbours.
    pub fn advance(&mut self, site: &Site, links: &mut [Link], now: Instant) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let (sides, mut is_new) = (self.sides_with_sensors(), vec![false; links.len()]);
        let Self { rounds, peers, at_parent, estimates, faults, evidence, .. } = self;
        rounds.retain_mut(|round| {
            let number = round.number;
            let mut tell = |port: Port, stage| {
                (peers[port].told.round, peers[port].told.stage, is_new[port]) = (number, stage, true)
            };
            let Some(found) = round.advance(site, at_parent, &mut tell) else { return true };
            found
                .estimate
                .into_iter()
                .for_each(|it| estimates.push(UnixTime::from_secs_f64(number.into()), it));
            evidence.add(found.clues);
            *faults = found.faults;
            false
        });
        for ((Peer { has_sensors, told }, link), is_new) in peers.iter_mut().zip(links).zip(is_new) {
            let on_this_side = sides > usize::from(*has_sensors);
            if std::mem::replace(&mut told.has_sensors, on_this_side) != on_this_side || is_new {
                let write = |version| {
                    let mut out = Writer::after(Vec::new(), version);
                    out.put(&*told);
                    out.bytes
                };
                link.offer_in(CORRECTION_LANE, write, LEAD / 10, now);
            }
        }
    }

    pub fn discrepancies(&self, site: &Site) -> Vec<Discrepancy> {
        self.evidence.discrepancies(site)
    }

    pub fn suspects(&self, site: &Site) -> Vec<Suspect> {
        let device = |place: usize| site.devices.get(place).map(|device| device.id);
        let suspect =
            |(place, fault): (usize, &Option<_>)| Some(Suspect { device: device(place), fault: (*fault)? });
        self.faults.iter().enumerate().filter_map(suspect).collect()
    }
}
