//! `allowances.json`: how a run was made, as far as that bears on its verdict. Whatever judges a record starts from it.

use feederwide_grid::InputError;
use feederwide_model::{BusId, DeviceId, HostId, Session};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::{fs, io};

pub(crate) const ALLOWANCES: &str = "allowances.json";

/// A fault's effects are over this long after it has ended: timers have run out, and shards have been handed back.
pub const AFTERMATH_S: f64 = 60.0;

/// What the circumstances of a run allow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Allowances {
    /// Nodes or links failed, so an outcome may reach some buses late.
    pub faults: bool,
    /// Where and when, if that is known. Each fault then excuses only what it can have caused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fault_times: Option<FaultTimes>,
    /// The controllers were allowed to exceed limits, at their prices.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub best_effort: bool,
    /// The policy is known to have been strict, so even a commit that is marked as unproved is within the floor.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub strict: bool,
    /// Weather, erratic meters or an order moved the plant away from the proved points, so its excursions break no promise.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub disturbed: bool,
    /// The least delay of a link, which no news can have beaten.
    pub min_delay_s: f64,
    /// In the real layout, that of a link between two machines.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub machine_delay_s: Option<f64>,
    /// How far the clocks behind the record may disagree.
    pub clock_error_s: f64,
    /// The time from one forecast to the next. It dates a forecast that reached every bus late.
    pub period_s: f64,
    /// When session 1 was issued, if that is known. It dates them all, even if none was put on record promptly.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_issue_s: Option<f64>,
    /// The length of the devices' revert timers, if that is known. It bounds the time for which a lost device needs buffers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revert_s: Option<f64>,
    /// How often the clients of connections poll, if that is more often than every five minutes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quick_poll_s: Option<f64>,
    /// The step of the devices' real power, if some range may hold no multiple of that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub step_mw: Option<f64>,
    /// When the fleet was first started, if that is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub started_s: Option<f64>,
    /// The sessions whose forecast a fault kept from every bus of a tree. With `faults`, they may have no rows there.
    pub withheld: Vec<Session>,
    /// What the faults did to the sessions of each tree, by its source.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub by_tree: BTreeMap<BusId, TreeAllowances>,
    /// In a record of 0.2.0: the sessions that are [undatable](TreeAllowances::undatable) in every tree.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub undatable: Vec<Session>,
    /// When clocks stood still. [`due_s`](Self::due_s) is all that this excuses.
    pub stopped_clocks: Vec<StoppedClock>,
    /// When they jumped forward, which can cut short the wait of a bus that is out of touch.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub clock_leaps: Vec<ClockLeap>,
    /// Each new extreme that the lying meter of a device has shown. Its range may take those in.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub false_readings: Vec<FalseReading>,
    /// The cap that an operator ordered, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<crate::OrderedCap>,
    /// Any others.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub further_orders: Vec<crate::OrderedCap>,
}

/// A real power that a device's meter has shown, whatever the device gave.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseReading {
    /// Whose meter it is.
    pub device: DeviceId,
    /// From when it could be read.
    pub at_s: f64,
    /// What it showed.
    pub mw: f64,
    /// The reactive power beside that.
    #[serde(default)]
    pub mvar: f64,
}

/// What holds in one tree, and excuses nothing in another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TreeAllowances {
    /// The sessions in which a bundle lacked a line. A bus that has only just started may then take a part of its tree for the whole.
    pub undatable: Vec<Session>,
    /// The sessions that had two times of issue. A bus that restarts cannot rule out that it voted for the other.
    pub namesakes: Vec<Session>,
    /// By how much a session looked too old: the client dated it too early, or too few hosts were left to outvote a wrong clock.
    pub backdated_s: BTreeMap<Session, f64>,
}

/// The faults of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultTimes {
    /// Those at each bus.
    pub by_bus: BTreeMap<BusId, Vec<Outage>>,
    /// With standbys, what each machine runs and relies on.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shards: Vec<Shard>,
    /// When the host of each bus had reason to believe in a second copy of itself, which may have voted.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub rivals: BTreeMap<BusId, Vec<Outage>>,
    /// When a host that had replaced a running one released a session which only that former copy had applied, after the
    /// replacement. The contract allows no second copy, and this is what one costs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unaware_releases: Vec<(BusId, f64)>,
    /// The faults out of which each bus may come without its vote, or in another tree. Only sweeps need them.
    #[serde(skip)]
    pub lost_votes: BTreeMap<BusId, Vec<Outage>>,
    /// The real forecasts that came late, wrongly dated, or never.
    pub held_up: BTreeSet<(Session, BusId)>,
    /// Forecasts were posted to real nodes, so a fault of a host can hold one up too.
    pub is_posted: bool,
}

impl FaultTimes {
    /// Adds those of other buses.
    pub fn extend(&mut self, other: Self) {
        let Self { by_bus, shards, rivals, unaware_releases, lost_votes, held_up, is_posted } = other;
        self.by_bus.extend(by_bus);
        self.shards.extend(shards);
        self.rivals.extend(rivals);
        self.unaware_releases.extend(unaware_releases);
        self.lost_votes.extend(lost_votes);
        self.held_up.extend(held_up);
        self.is_posted |= is_posted;
    }

    /// Whether they hide this device of `bus` at some moment of `span_s`, its end included.
    pub fn hide(&self, bus: BusId, device: DeviceId, span_s: Range<f64>) -> bool {
        self.by_bus.get(&bus).into_iter().flatten().any(|outage| {
            outage.hit == Hit::Device
                && outage.device.is_none_or(|only| only == device)
                && outage.from_s <= span_s.end
                && outage.until_s.is_none_or(|until_s| until_s > span_s.start)
        })
    }

    /// Whether the release of `bus` at this time is one of the [`unaware_releases`](Self::unaware_releases).
    pub(crate) fn was_unaware(&self, bus: BusId, time_s: f64) -> bool {
        self.unaware_releases.iter().any(|&(own, at_s)| own == bus && (at_s - time_s).abs() < 1e-6)
    }
}

/// The buses of one machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shard {
    /// That machine.
    pub home: HostId,
    /// The buses.
    pub buses: BTreeSet<BusId>,
    /// The machines that its lease rests on, with the home and the standbys.
    pub group: Vec<HostId>,
}

/// One fault. Its times count from the issue of session 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    /// What it hit.
    pub hit: Hit,
    /// The one device of the bus that it hid, unless it hid all or none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device: Option<DeviceId>,
    /// What it can do to a host.
    #[serde(default)]
    pub harm: Harm,
    /// When it began.
    pub from_s: f64,
    /// When it ended, if it did.
    pub until_s: Option<f64>,
}

impl Outage {
    /// Whether it is in force during this time, or has ended less than [`AFTERMATH_S`] before.
    pub fn bears_on(&self, span_s: &Range<f64>) -> bool {
        self.from_s <= span_s.end && self.until_s.is_none_or(|ended_s| span_s.start < ended_s + AFTERMATH_S)
    }
}

/// The most that a fault can do to a host, from the least on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// It runs on, and may lose its lease.
    Traffic,
    /// It stops, or hears nothing from outside, and keeps what it has saved.
    Absence,
    /// It may lose that too, or its devices. That is assumed of a fault whose kind is not known.
    #[default]
    Memory,
}

/// What a fault hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hit {
    /// What the client sent.
    Forecast,
    /// The way to a device.
    Device,
    /// A host, its disk, its clocks, its bundle or its links.
    Host,
    /// With standbys, the whole machine that is the bus's home.
    Machine,
}

/// A spell in which the clock of a bus's controller stood still.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StoppedClock {
    /// The bus.
    pub bus: BusId,
    /// When it stopped.
    pub from_s: f64,
    /// When it went on.
    pub until_s: f64,
}

/// A forward jump of the monotonic clock of a bus's controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockLeap {
    /// The bus.
    pub bus: BusId,
    /// When it jumped.
    pub at_s: f64,
    /// How far.
    pub by_s: f64,
}

/// No faults, one clock, links that take at least 50 ms, and a forecast every five minutes.
impl Default for Allowances {
    fn default() -> Self {
        Self {
            faults: false,
            fault_times: None,
            best_effort: false,
            strict: false,
            disturbed: false,
            min_delay_s: 0.05,
            machine_delay_s: None,
            clock_error_s: 0.0,
            period_s: 300.0,
            first_issue_s: None,
            revert_s: None,
            quick_poll_s: None,
            step_mw: None,
            started_s: None,
            withheld: Vec::new(),
            by_tree: BTreeMap::new(),
            undatable: Vec::new(),
            stopped_clocks: Vec::new(),
            clock_leaps: Vec::new(),
            false_readings: Vec::new(),
            order: None,
            further_orders: Vec::new(),
        }
    }
}

impl Allowances {
    /// How often the clients of connections poll.
    pub fn connection_poll_s(&self) -> f64 {
        self.quick_poll_s.unwrap_or(300.0)
    }

    /// All of the operator's orders.
    pub(crate) fn orders(&self) -> impl Iterator<Item = &crate::OrderedCap> + Clone {
        self.order.iter().chain(&self.further_orders)
    }

    /// What holds in the tree of this `source`.
    pub(crate) fn in_tree(&self, source: BusId) -> TreeAllowances {
        let mut own = self.by_tree.get(&source).cloned().unwrap_or_default();
        own.undatable.extend(&self.undatable);
        own
    }

    /// When a timer of `bus` runs out that is set at `from_s` for `span_s`. It cannot count while its clock stands still.
    pub fn due_s(&self, bus: BusId, from_s: f64, span_s: f64) -> f64 {
        self.stopped_clocks.iter().filter(|stop| stop.bus == bus).fold(from_s + span_s, |due_s, stop| {
            let lost_s = (stop.until_s - stop.from_s.max(from_s)).max(0.0);
            if stop.from_s < due_s { due_s + lost_s } else { due_s }
        })
    }

    /// Those of the record in a folder, or the default ones if it lacks the file.
    pub fn read(folder: &Path) -> Result<Self, InputError> {
        let path = folder.join(ALLOWANCES);
        if !path.exists() {
            return Ok(Self::default());
        }
        let json = fs::read(&path).map_err(|error| InputError::in_file(&path, error))?;
        let mut allowances: Self =
            serde_json::from_slice(&json).map_err(|error| InputError::in_file(&path, error))?;
        // Only 0.2.0 wrote that field. It did not note weather or erratic meters, so they cannot be ruled out.
        let fields: serde_json::Value = serde_json::from_slice(&json).unwrap_or_default();
        allowances.disturbed |= fields.get("undatable").is_some();
        Ok(allowances)
    }

    /// Puts them into the folder of a record.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        fs::write(folder.join(ALLOWANCES), serde_json::to_string_pretty(self)? + "\n")
    }
}
