//! The records of store 5.

use super::solver::Solver;
use super::{frozen, parse, retag};
use feederwide_controller::tagged;
use feederwide_controller::tagged::{Tagged, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub const ITERATE: u32 = 256;
pub const FORECASTS: u32 = 257;
const FOLLOWED: u32 = 258;
pub const REFILLS: u32 = 259;
pub const TIMERS: u32 = 260;
pub const SERIALS: u32 = 261;
const FALLBACKS: u32 = 262;

/// The tagged form of the `content` of the slot with this `number`.
pub fn read(number: u32, content: &[u8]) -> Option<Value> {
    match number {
        ..ITERATE => retag::<Record>(content),
        ITERATE => retag::<SavedIterate>(content),
        FORECASTS => retag::<Forecasts>(content),
        FOLLOWED => retag::<BTreeMap<u64, u64>>(content),
        FALLBACKS => retag::<Vec<(u64, Fallbacks)>>(content),
        _ => None,
    }
}

/// The host's own record. Its `refills` were bare hashes, and each of its `timers` was a word followed by its hash.
pub fn other_hosts(refills: &[u8], timers: &[u8]) -> Value {
    let timing = |entry: &[u8]| {
        let (word, hash) = parse::<([u8; 8], [u8; 32])>(entry)?;
        let (is_sound, word) =
            (hash == blake3::derive_key("feederwide 5 timer", &word), u64::from_le_bytes(word));
        is_sound.then_some(((word >> 32) as u32, [(word >> 16) as u16, word as u16]))
    };
    let timings_s = timers.chunks(40).filter_map(timing).collect();
    OtherHosts { refills: refills.as_chunks().0.to_vec(), timings_s }.write()
}

/// The time of issue in milliseconds, and the number.
pub type SessionId = (u64, u32);
/// The tolerances, the limit and the bus.
pub type Violation = (u16, (Limit, u64));

frozen! {
    enum Record { 0 Commit(record: CommitRecord), 1 Vote(vote: Vote) }

    struct CommitRecord {
        0 commit: Option<Commit>, 1 tree: Option<u64>, 2 chosen: Option<Vote>, 3 applied: SessionId, 4 revision: u64,
        5 past_lull: SessionId, 6 parted: SessionId, 7 failure: Option<Failure>,
    }

    struct Commit { 0 session: SessionId, 1 candidate: u32, 2 unproved: Option<u32>, 3 lull_s: Option<u8>, 4 revision: u64 }

    struct Failure { 0 session: SessionId, 1 reason: Reason }

    enum Reason {
        0 Silent(bus: u64), 1 NoForecast(bus: u64), 2 OtherNetwork(bus: u64), 3 NetworkChanged(bus: u64),
        4 Blocked(obstacle: Objection, bus: u64), 5 Forgotten, 6 Superseded, 7 OutOfTime, 8 OutOfTouch,
    }

    enum Objection {
        0 Mismatch(parameter: Parameter, bus: u64), 1 PartlyAdvisory, 2 UnknownPosition, 3 UnknownFallback,
        4 Hindered(hindrance: Hindrance), 5 Infeasible(violation: Violation), 6 Unsound(obstacle: Obstacle), 7 UnknownCap,
    }

    enum Parameter { 0 Solver, 1 Policy, 2 Prices, 3 IssueTime, 4 JumpFactor }

    enum Hindrance { 0 NoLease, 1 HeldOver, 2 NoDriver }

    enum Limit { 0 VoltageHigh, 1 VoltageLow, 2 Current }

    enum Obstacle {
        0 VoltageHigh, 1 VoltageLow, 2 Current, 3 DeviceRange, 4 Residual, 5 CostGap, 6 Inexact(line: u64, is_unrated: bool),
    }

    struct Vote {
        0 session: SessionId, 1 tree: u64, 2 footing: u64, 3 id: u32, 4 slot: u16, 5 used: Vec<(u64, VoteRef)>,
        6 inward: Option<u64>, 7 plan: Plan, 8 is_decision: bool, 9 summary: Summary,
    }

    struct VoteRef { 0 id: u32, 1 onward: Option<u32> }

    struct Plan {
        0 setpoints: Vec<Order>, 1 other_caps: Vec<OtherCap>, 2 fallbacks: Vec<ProvedFallback>, 3 positions: Vec<i16>,
        4 is_provisional: bool, 5 exceeded: Vec<Violation>,
    }

    struct Setpoint { 0 p: f64, 1 q: f64, 2 cap: Option<f64>, 3 v_pu: f64, 4 slope: f64, 5 most_q: f64 }

    struct OtherCap { 0 device: u64, 1 cap_mw: Option<f64> }

    struct ProvedFallback { 0 device: u64, 1 unhindered_mw: f64, 2 ends_mw: [f64; 2] }

    struct SavedIterate { 0 header: SessionHeader, 1 newest_real: SessionId, 2 trees: Vec<u64>, 3 iterate: Checkpoint }

    struct SessionHeader { 0 session: SessionId, 1 energy_price: f64, 2 loss_price: f64, 3 issued: i64 }

    struct Checkpoint {
        0 method: Method, 1 site: u64, 2 session: SessionId, 3 forecast: Forecast, 4 solver: SolverBytes, 5 left_out: Vec<bool>,
        6 answered: Vec<bool>, 7 caps_mw: Vec<Option<f64>>, 8 published: Vec<Published>, 9 steppers: Vec<Course>,
    }

    enum Method { 0 Plain, 1 Curvature }

    struct Published { 0 id: u64, 1 make: (DeviceKind, f64), 2 capability: Capability }

    enum DeviceKind { 0 Solar, 1 Battery, 2 Flex }

    struct Capability { 0 p_min: f64, 1 p_max: f64, 2 q_min: f64, 3 q_max: f64, 4 s_max: f64 }

    struct Course { 0 found: i16, 1 aim: i16, 2 regret: f64, 3 is_doubted: bool }

    struct Forecasts {
        0 records: Vec<ForecastRecord>, 1 unrecorded: Vec<SessionId>, 2 shrunk_in: SessionId, 3 refused: Vec<SessionId>,
        4 superseded: Vec<SessionId>,
    }

    struct ForecastRecord { 0 kind: ForecastKind, 1 issued: i64, 2 trees: Vec<u64>, 3 devices: Vec<u64>, 4 forecast: Forecast }

    enum ForecastKind { 0 Real, 1 Provisional }

    struct Forecast {
        0 session: u32, 1 energy_price: f64, 2 loss_price: f64, 3 load: Power, 4 phase_loads: Vec<PhaseLoad>,
        5 ranges: Vec<DeviceRange>, 6 jump_factor: Option<f64>,
    }

    struct Power { 0 p: f64, 1 q: f64 }

    struct PhaseLoad {
        0 connection: String, 1 load: Power, 2 p_exponent: f64, 3 q_exponent: f64, 4 capacitor_mvar: f64, 5 tap_pu: Option<f64>,
    }

    struct DeviceRange { 0 p_ref: f64, 1 p_min: f64, 2 p_max: f64 }

    struct ShownStates { 0 inverter: bool, 1 connection: bool }

    struct Fallbacks { 0 caps_mw: Vec<f64>, 1 band: Option<[f64; 2]> }

    struct OtherHosts { 0 refills: Vec<[u8; 32]>, 1 timings_s: Vec<(u32, [u16; 2])> }
}

/// A device's setpoint, unless it is left out.
#[derive(Serialize, Deserialize)]
#[serde(from = "SavedOrder")]
pub struct Order(Option<Setpoint>);

#[derive(Deserialize)]
enum SavedOrder {
    LeftOut,
    Fixed(Power),
    Whole(Setpoint),
}

impl From<SavedOrder> for Order {
    fn from(saved: SavedOrder) -> Self {
        Self(match saved {
            SavedOrder::LeftOut => None,
            SavedOrder::Fixed(Power { p, q }) => {
                Some(Setpoint { p, q, cap: None, v_pu: 0.0, slope: 0.0, most_q: 0.0 })
            }
            SavedOrder::Whole(setpoint) => Some(setpoint),
        })
    }
}

/// A vote's digest of the parameters, how its devices are driven, and its part of the proof.
///
/// It is dropped, as in a copy for a standby. No vote of another release can join a commit, and none needs this to be applied.
#[derive(Serialize, Deserialize)]
pub struct Summary(pub Option<([u8; 4], u8, Vec<u8>)>);

impl Tagged for Summary {
    fn write(&self) -> Value {
        Value::Null
    }

    fn read(_: Value) -> Option<Self> {
        Some(Self(None))
    }
}

/// The postcard form of the solver's state.
#[derive(Serialize, Deserialize)]
#[serde(from = "Solver<Forecast>")]
pub struct SolverBytes(#[serde(skip)] Option<Value>);

impl From<Solver<Forecast>> for SolverBytes {
    fn from((iterate, forecast, age_s): Solver<Forecast>) -> Self {
        let with_costs =
            |Forecast { session, energy_price, loss_price, load, phase_loads, ranges, jump_factor }| {
                (session, energy_price, loss_price, load, phase_loads, ranges, Vec::<()>::new(), jump_factor)
            };
        let solver = (iterate, forecast.map(with_costs), age_s);
        Self(postcard::to_allocvec(&solver).ok().map(Value::Bytes))
    }
}

tagged! {
    newtype Order, SolverBytes;
}
