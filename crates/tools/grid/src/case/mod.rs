//! A case: a network and a run of forecasts, kept as a folder of CSV files (see `docs/study/case-format.md`).

mod change;
mod connections;
mod coordinates;
mod differences;
mod fairness;
mod jumps;
mod limits;
mod margins;
mod outlook;
mod own_power;
mod part;
mod phases;
mod planning_rows;
mod provisional;
mod reactances;
mod read;
mod steppers;
mod storage;
mod switches;
mod unbalance;
mod vary;
mod write;

pub use change::{Change, Draft, DraftError, Fields, Names};
pub use coordinates::Coordinates;
pub use own_power::OwnPower;
pub use reactances::UnratedReactance;
pub use storage::{SESSIONS_AN_HOUR, Storage};
pub use switches::Switch;

use crate::fairness::Rule;
use crate::{BusSpec, Network, Problem, Tree};
use feederwide_model::{
    BusId, Charge, DeviceId, DeviceRange, FlowLimit, Forecast, Offer, PhaseLoad, Position, Power, Session,
    Site,
};
use provisional::Provisional;
use std::collections::{BTreeMap, BTreeSet};

/// A file of a case and its columns.
type Layout<const N: usize> = (&'static str, [&'static str; N]);

const BUSES: Layout<7> = ("buses.csv", ["bus", "parent", "r_pu", "x_pu", "i_max_pu", "v_min_pu", "v_max_pu"]);
/// The further columns of an unbalanced case: in `buses.csv`, in `devices.csv` and in `forecast.csv`.
const PHASE_COLUMNS: [&str; 6] = ["phases", "ratio", "g_pu", "b_pu", "angle_deg", "tap_side"];
const CONNECTION: &str = "connection";
const PHASE_LOAD_COLUMNS: [&str; 5] = [CONNECTION, "capacitor_kvar", "tap_pu", "p_exponent", "q_exponent"];
const DEVICES: Layout<8> =
    ("devices.csv", ["device", "bus", "kind", "s_max_kva", "q_per_p", "cost_p", "cost_pp", "cost_qq"]);
const OPTIONAL_DEVICE_COLUMNS: [&str; 8] = [
    "fallback_kw",
    "capacity_kwh",
    "soc",
    "control",
    "q_min_kvar",
    "q_max_kvar",
    "fallback_import_kw",
    SENSOR,
];
/// Optional columns that are `on` or `off`: in `devices.csv`, and in `buses.csv`.
const SENSOR: &str = "sensor";
const CORRECTIONS: &str = "corrections";
const SESSIONS: Layout<3> = ("sessions.csv", ["session", "energy_price", "loss_price"]);
const FORECAST: Layout<7> =
    ("forecast.csv", ["session", "bus", "device", "p_kw", "q_kvar", "p_min_kw", "p_max_kw"]);

/// Optional columns of [`FORECAST`].
const COSTS: [&str; 2] = ["cost_p", "cost_pp"];

/// Optional, with the columns of [`FORECAST`].
const PROVISIONAL: &str = "provisional.csv";

/// The forecast of one session for the whole network.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Conditions {
    /// The price of energy drawn from a source.
    pub energy_price: f64,
    /// The further price of energy lost in lines, as it is given. [Another](Self::loss_price_used) may be used.
    pub loss_price: f64,
    /// The fixed consumption, by bus index.
    pub loads: Vec<Power>,
    /// For the unbalanced buses that have loads, by bus index, the parts that add up to their entries in `loads`.
    pub phase_loads: BTreeMap<usize, Vec<PhaseLoad>>,
    /// What each device may inject, by device index.
    pub ranges: Vec<DeviceRange>,
    /// By device index, what replaces a device's own costs.
    pub costs: BTreeMap<usize, Offer>,
    /// Where steppers stand, unless that is where the network has them. No forecast says so: their buses choose.
    pub positions: BTreeMap<DeviceId, Position>,
    /// By bus index, the [`Forecast::jump_factor`], if there is one. [`Case::with_jump_factor`] works it out.
    pub jump_factors: BTreeMap<usize, f64>,
    /// By bus index, what is asked of the real power that arrives.
    pub flow_limits: BTreeMap<usize, FlowLimit>,
    /// By bus index, how measurements have corrected the model. No forecast says so: the buses find it out.
    pub corrections: BTreeMap<usize, feederwide_model::Correction>,
    /// What devices inject while nothing controls them. Only studies read it.
    pub own_powers: BTreeMap<DeviceId, OwnPower>,
}

impl Conditions {
    /// The further price of losses that the session is solved and judged with.
    pub fn loss_price_used(&self) -> f64 {
        feederwide_model::loss_price_used(self.energy_price, self.loss_price)
    }

    /// Adds a load on one connection of the unbalanced bus with this index.
    pub fn add_phase_load(&mut self, bus: usize, part: PhaseLoad) {
        let parts = self.phase_loads.entry(bus).or_default();
        parts.reserve_exact(1);
        parts.push(part);
        self.loads[bus] = PhaseLoad::total(parts);
    }

    /// Multiplies the fixed consumption of the bus with this index.
    pub fn scale_load(&mut self, bus: usize, factor: f64) {
        let scaled = |load: Power| Power { p: factor * load.p, q: factor * load.q };
        self.loads[bus] = scaled(self.loads[bus]);
        for part in self.phase_loads.remove(&bus).unwrap_or_default() {
            self.add_phase_load(bus, PhaseLoad { load: scaled(part.load), ..part });
        }
    }
}

/// A network and the conditions of sessions 1, 2, 3 and so on.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Case {
    network: Network,
    conditions: Vec<Conditions>,
    /// By device index, for the batteries that have a capacity.
    charges: BTreeMap<usize, Charge>,
    storage: BTreeMap<DeviceId, storage::Listed>,
    /// Empty, or the means of each hour of a day.
    outlook: Vec<Conditions>,
    /// What is expected at the hour when the fleet starts.
    planning: Option<Conditions>,
    provisional: BTreeMap<Session, Provisional>,
    coordinates: Coordinates,
    switches: Vec<Switch>,
    unsupplied: BTreeSet<BusId>,
    unsupplied_devices: BTreeMap<DeviceId, BusId>,
    unsupplied_units: Vec<(BusId, feederwide_model::Device)>,
    unsupplied_parents: BTreeMap<BusId, BusId>,
    differs_in: Option<String>,
    columns_note: Option<String>,
    referrals: BTreeMap<BusId, f64>,
    /// The buses whose lines have a rating only for the relaxation's sake.
    made_up_ratings: BTreeSet<BusId>,
    /// By source, the rules other than that of the least cost.
    rules: BTreeMap<BusId, Rule>,
}

impl Case {
    /// Joins a network to the conditions of its sessions.
    ///
    /// # Panics
    /// If a session does not have one load for each bus and one range for each device.
    pub fn new(network: Network, conditions: Vec<Conditions>) -> Self {
        for session in &conditions {
            assert_eq!(session.loads.len(), network.sites().len(), "one load for each bus");
            assert_eq!(session.ranges.len(), network.devices().len(), "one range for each device");
        }
        Self { network, conditions, ..Self::default() }
    }

    /// Gives batteries, by device index, their capacities and their states of charge at the start.
    pub fn with_charges(self, charges: BTreeMap<usize, Charge>) -> Self {
        Self { charges, ..self }
    }

    /// The charge at the start of the device with this index, if it has a capacity.
    pub fn charge(&self, device: usize) -> Option<Charge> {
        self.charges.get(&device).copied()
    }

    /// How it is known to differ from the network that it was imported from, if it does.
    pub fn differs_in(&self) -> Option<&str> {
        self.differs_in.as_deref()
    }

    /// Its voltage at a bus over the real one, unless they are the same.
    pub fn referral(&self, bus: BusId) -> Option<f64> {
        self.referrals.get(&bus).copied()
    }

    /// Whether any battery has a capacity.
    pub fn holds_energy(&self) -> bool {
        !self.charges.is_empty()
    }

    /// Narrows a store's range in a session to what its charge then allows, and that in the provisional forecast sent with it.
    /// Both get its offer, if it has one.
    pub fn pose(&mut self, session: Session, device: usize, now: Option<Storage>, offer: Offer) {
        let pose = |conditions: &mut Conditions, storage: Option<Storage>| {
            let range = &mut conditions.ranges[device];
            *range = storage.map_or(*range, |storage| storage.narrow(*range));
            conditions.costs.extend(offer.if_any().map(|offer| (device, offer)));
        };
        pose(self.conditions_mut(session), now);
        // The first session has no period before it, so its own provisional forecast has the same reading.
        let first = if session == Session(1) { session } else { Session(session.0 + 1) };
        for (_, provisional) in self.provisional.range_mut(first..=Session(session.0 + 1)) {
            pose(&mut provisional.conditions, now.map(Storage::ahead));
        }
    }

    /// Takes the case apart, so that it can be changed and put together again. Its charges, coordinates, switches and
    /// provisional forecasts are lost.
    pub fn into_parts(self) -> (Network, Vec<Conditions>) {
        (self.network, self.conditions)
    }

    /// The same case with a change to each bus.
    ///
    /// # Panics
    /// If that spoils the shape of the network.
    pub fn with_each_bus(self, change: impl FnMut(&mut BusSpec)) -> Self {
        let mut specs = self.network.specs();
        specs.iter_mut().for_each(change);
        Self { network: Network::new(specs).expect("the network keeps its shape"), ..self }
    }

    /// The buses, lines and devices.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// What each bus's controller is told, by bus index.
    pub fn sites(&self) -> &[Site] {
        self.network.sites()
    }

    /// The bus that feeds `bus`, unless it is a source.
    pub fn parent(&self, bus: usize) -> Option<usize> {
        self.network.parent(bus)
    }

    /// The sessions, from 1.
    pub fn sessions(&self) -> impl ExactSizeIterator<Item = Session> + DoubleEndedIterator + Clone + use<> {
        (0..self.conditions.len() as u32).map(|before| Session(before + 1))
    }

    /// Whether the case has this session. Every other method that takes a session panics if not.
    pub fn has_session(&self, session: Session) -> bool {
        (1..=self.conditions.len()).contains(&(session.0 as usize))
    }

    /// The whole forecast of a session.
    pub fn conditions(&self, session: Session) -> &Conditions {
        &self.conditions[session.0 as usize - 1]
    }

    /// The same, to be changed. It must keep one load for each bus and one range for each device.
    pub fn conditions_mut(&mut self, session: Session) -> &mut Conditions {
        &mut self.conditions[session.0 as usize - 1]
    }

    /// Drops the sessions after this one.
    pub fn end_after(&mut self, last: Session) {
        self.conditions.truncate(last.0 as usize);
    }

    /// Every bus's share of a session's forecast, by bus index.
    pub fn forecast(&self, session: Session) -> Vec<Forecast> {
        (0..self.sites().len()).map(|bus| self.forecast_at(session, bus)).collect()
    }

    /// One bus's share of a session's forecast.
    pub fn forecast_at(&self, session: Session, bus: usize) -> Forecast {
        self.share_of(self.conditions(session), session, bus)
    }

    fn share_of(&self, conditions: &Conditions, session: Session, bus: usize) -> Forecast {
        let devices = self.network.devices_at(bus);
        Forecast {
            session,
            energy_price: conditions.energy_price,
            loss_price: conditions.loss_price_used(),
            load: conditions.loads[bus],
            phase_loads: conditions.phase_loads.get(&bus).cloned().unwrap_or_default(),
            costs: conditions
                .costs
                .range(devices.clone())
                .map(|(at, &cost)| (at - devices.start, cost))
                .collect(),
            ranges: conditions.ranges[devices].to_vec(),
            jump_factor: conditions.jump_factors.get(&bus).copied(),
            flow_limit: conditions.flow_limits.get(&bus).copied(),
            unattended_mw: BTreeMap::new(),
        }
    }

    /// The problem that a session poses to a tree.
    pub fn problem<'a>(&'a self, tree: &'a Tree, session: Session) -> Problem<'a> {
        Problem::new(&self.network, tree, self.conditions(session))
    }
}

/// Whether an optional file is not there at all. A link that leads nowhere is there, so that reading it is an error.
fn is_absent(path: &std::path::Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound)
}
