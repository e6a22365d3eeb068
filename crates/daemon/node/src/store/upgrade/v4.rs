//! The records of store 4, where they differ from those of [store 5](super::v5).

use super::solver::Solver;
use super::v5;
use super::{Owner, parse};
use feederwide_controller::tagged::{Tagged, Value};
use feederwide_model::{BusId, Fingerprint};
use serde::Deserialize;

/// The tagged form of the slot with this `number`, given the content of each of the bus's slots.
pub fn read<'a>(
    bus: BusId,
    number: u32,
    content_of: impl Fn(u32) -> Option<&'a [u8]>,
    owner: Owner,
) -> Option<Value> {
    let content = content_of(number)?;
    match number {
        ..v5::ITERATE => Some(parse::<Record>(content)?.upgraded(bus, owner).write()),
        v5::ITERATE => Some(v5::SavedIterate::from(parse::<SavedIterate>(content)?).write()),
        v5::FORECASTS => Some(parse::<Forecasts>(content)?.upgraded(content_of(0).and_then(parse)).write()),
        _ => None,
    }
}

/// An *era* in the high half, and the client's number in the low.
#[derive(Clone, Copy, Deserialize)]
struct SessionId(u64);

/// Only the newest session's time of issue was saved, and every bus must give a session the same name. So the era stands in
/// for that time. It keeps the sessions in their order, and before every later one.
impl From<SessionId> for v5::SessionId {
    fn from(SessionId(id): SessionId) -> Self {
        (id >> 32, id as u32)
    }
}

#[derive(Deserialize)]
enum Record {
    Commit {
        commit: Option<(SessionId, u32, Option<u32>)>,
        tree: Option<u64>,
        chosen: Option<Vote>,
        applied: SessionId,
        failure: Option<(SessionId, Reason)>,
    },
    Vote(Vote),
}

impl Record {
    fn upgraded(self, bus: BusId, owner: Owner) -> v5::Record {
        match self {
            Self::Vote(vote) => v5::Record::Vote(vote.upgraded(bus, owner)),
            Self::Commit { commit, tree, chosen, applied, failure } => v5::Record::Commit(v5::CommitRecord {
                commit: commit.map(|(session, candidate, unproved)| v5::Commit {
                    session: session.into(),
                    candidate,
                    unproved,
                    lull_s: None,
                    revision: 0,
                }),
                tree,
                chosen: chosen.map(|vote| vote.upgraded(bus, owner)),
                applied: applied.into(),
                revision: 0,
                past_lull: (0, 0),
                parted: (0, 0),
                failure: failure
                    .map(|(session, reason)| v5::Failure { session: session.into(), reason: reason.into() }),
            }),
        }
    }
}

#[derive(Deserialize)]
struct Vote {
    session: SessionId,
    tree: u64,
    site: u64,
    id: u32,
    slot: u16,
    used: Vec<(u64, v5::VoteRef)>,
    setpoints: Vec<v5::Order>,
    positions: Vec<i16>,
    is_provisional: bool,
    exceeded: Vec<v5::Violation>,
    is_decision: bool,
    summary: v5::Summary,
}

impl Vote {
    /// It did not name its neighbour towards the centre, which is the one whose vote it has not used. Nor did its footing
    /// say whether it was only advice. Its summary does, and for a copy without one the node's own driver counts.
    fn upgraded(self, bus: BusId, owner: Owner) -> v5::Vote {
        const ADVISORY: u8 = 2;
        let Self {
            session,
            tree,
            site,
            id,
            slot,
            used,
            setpoints,
            positions,
            is_provisional,
            exceeded,
            is_decision,
            summary,
        } = self;
        let own = owner.sites.iter().find(|own| own.bus == bus && Fingerprint::of(own).0 == site);
        let mut neighbours = own.iter().flat_map(|own| &own.neighbours).map(|neighbour| neighbour.0);
        let inward = neighbours.find(|neighbour| used.iter().all(|(outward, _)| outward != neighbour));
        let is_advisory =
            summary.0.as_ref().map_or(owner.is_advisory, |(_, driving, _)| *driving == ADVISORY);
        let is_advice = is_advisory && setpoints.len() + positions.len() > 0;
        let footing = Fingerprint(site).plus(Fingerprint(is_advice.into())).0;
        let (other_caps, fallbacks) = Default::default();
        let plan = v5::Plan { setpoints, other_caps, fallbacks, positions, is_provisional, exceeded };
        v5::Vote {
            session: session.into(),
            tree,
            footing,
            id,
            slot,
            used,
            inward,
            plan,
            is_decision,
            summary,
        }
    }
}

#[derive(Deserialize)]
enum Reason {
    Silent(u64),
    NoForecast(u64),
    OtherNetwork(u64),
    NetworkChanged(u64),
    Blocked(Objection, u64),
    Forgotten,
    Superseded,
    OutOfTime,
}

impl From<Reason> for v5::Reason {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::Silent(bus) => Self::Silent(bus),
            Reason::NoForecast(bus) => Self::NoForecast(bus),
            Reason::OtherNetwork(bus) => Self::OtherNetwork(bus),
            Reason::NetworkChanged(bus) => Self::NetworkChanged(bus),
            Reason::Blocked(objection, bus) => Self::Blocked(objection.into(), bus),
            Reason::Forgotten => Self::Forgotten,
            Reason::Superseded => Self::Superseded,
            Reason::OutOfTime => Self::OutOfTime,
        }
    }
}

#[derive(Deserialize)]
enum Objection {
    Mismatch(v5::Parameter, u64),
    PartlyAdvisory,
    UnknownPosition,
    Infeasible(v5::Violation),
    Unsound(v5::Obstacle),
}

impl From<Objection> for v5::Objection {
    fn from(objection: Objection) -> Self {
        match objection {
            Objection::Mismatch(parameter, bus) => Self::Mismatch(parameter, bus),
            Objection::PartlyAdvisory => Self::PartlyAdvisory,
            Objection::UnknownPosition => Self::UnknownPosition,
            Objection::Infeasible(violation) => Self::Infeasible(violation),
            Objection::Unsound(obstacle) => Self::Unsound(obstacle),
        }
    }
}

#[derive(Deserialize)]
struct SavedIterate {
    header: (SessionId, f64, f64, i64),
    newest_real: SessionId,
    trees: Vec<u64>,
    method: v5::Method,
    site: u64,
    session: SessionId,
    forecast: Forecast,
    solver: Solver<Forecast>,
    left_out: Vec<bool>,
    steppers: Vec<(i16, i16, f64)>,
}

impl From<SavedIterate> for v5::SavedIterate {
    fn from(saved: SavedIterate) -> Self {
        let (iterate, solved, age_s) = saved.solver;
        let course = |(found, aim, regret)| v5::Course { found, aim, regret, is_doubted: false };
        let iterate = v5::Checkpoint {
            method: saved.method,
            site: saved.site,
            session: saved.session.into(),
            forecast: saved.forecast.into(),
            solver: (iterate, solved.map(Into::into), age_s).into(),
            left_out: saved.left_out,
            answered: Vec::new(),
            caps_mw: Vec::new(),
            published: Vec::new(),
            steppers: saved.steppers.into_iter().map(course).collect(),
        };
        let (session, energy_price, loss_price, issued) = saved.header;
        let header = v5::SessionHeader { session: session.into(), energy_price, loss_price, issued };
        Self { header, newest_real: saved.newest_real.into(), trees: saved.trees, iterate }
    }
}

#[derive(Deserialize)]
struct Forecasts {
    records: Vec<ForecastRecord>,
    unrecorded: Vec<u32>,
}

#[derive(Deserialize)]
struct ForecastRecord {
    kind: v5::ForecastKind,
    issued: i64,
    trees: Vec<u64>,
    devices: Vec<u64>,
    forecast: Forecast,
}

impl Forecasts {
    /// The real one of the session in the `commit` is dropped. Under its time of issue it would pass for a newer session.
    /// One that is not on record yet had only a number, so it is noted only if its forecast is kept.
    fn upgraded(self, commit: Option<Record>) -> v5::Forecasts {
        let Self { mut records, unrecorded } = self;
        if let Some(Record::Commit { commit: Some((session, ..)), .. }) = commit {
            let (_, number) = session.into();
            records.retain(|one| {
                matches!(one.kind, v5::ForecastKind::Provisional) || one.forecast.session != number
            });
        }
        let real = records.iter().filter(|record| matches!(record.kind, v5::ForecastKind::Real));
        let sessions =
            real.map(|record| (record.issued.max(0).cast_unsigned() / 1000, record.forecast.session));
        let unrecorded = sessions.filter(|(_, number)| unrecorded.contains(number)).collect();
        let record = |ForecastRecord { kind, issued, trees, devices, forecast }| v5::ForecastRecord {
            kind,
            issued,
            trees,
            devices,
            forecast: forecast.into(),
        };
        let records = records.into_iter().map(record).collect();
        v5::Forecasts { records, unrecorded, shrunk_in: (0, 0), refused: Vec::new(), superseded: Vec::new() }
    }
}

#[derive(Deserialize)]
struct Forecast {
    session: u32,
    energy_price: f64,
    loss_price: f64,
    load: v5::Power,
    phase_loads: Vec<v5::PhaseLoad>,
    ranges: Vec<v5::DeviceRange>,
}

impl From<Forecast> for v5::Forecast {
    fn from(Forecast { session, energy_price, loss_price, load, phase_loads, ranges }: Forecast) -> Self {
        Self { session, energy_price, loss_price, load, phase_loads, ranges, jump_factor: None }
    }
}
