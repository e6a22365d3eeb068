//! The world that the controllers steer: devices that take time to move, and the AC physics between them.
//!
//! The promises are about committed setpoints. The plant shows what the network goes through *around* them:
//! while old setpoints meet a new forecast, while devices change over, and after a session has failed.
//!
//! Give a [`Plant`] each forecast and each order in order of time, and [`finish`](Plant::finish) it for the
//! [`Excursion`]s. Loads and device ranges take the values of its case at once, unless a [`Weather`] moves them.
//!
//! The batteries' charge goes back to the controllers through a [`Meter`], which follows it for one bus during a run.
//! A device can be given a dead time and a [`Defect`], and [`Sensors`] add lag and noise to what it measures.
//! A plant of the [`true_case`] differs from the records that the controllers have.

mod bad_sensor;
mod bill;
mod course;
mod defect;
mod device;
mod excursion;
mod feeder;
mod local;
mod meter;
mod registers;
mod replay;
mod sensors;
mod store;
mod supply;
mod truth;
mod weather;

pub use bad_sensor::SensorDefect;
pub use bill::Bill;
pub use course::Course;
pub use defect::Defect;
pub use device::Mode;
pub use excursion::{Excursion, Stage, StageTotal, totals, write_excursions};
pub use meter::{Meter, StoreReading};
pub use registers::Registers;
pub use replay::replay;
pub use sensors::Sensors;
pub use store::BatteryTotal;
pub use supply::PowerCut;
pub use truth::{RecordError, true_case};
pub use weather::{Score, Sky, Weather, write_scores};

use device::Unit;
use feeder::Feeder;
use feederwide_grid::planning::SunReading;
use feederwide_grid::{Case, Conditions, PowerFlow, Problem};
use feederwide_model::{DeviceId, Measurement, PhaseReading, Position, Power, Session, Terminals};
use local::Baseline;
use serde::Serialize;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

/// All the devices and lines of a case. Times are in seconds, on the record's clock.
#[derive(Clone)]
pub struct Plant<'a> {
    case: &'a Case,
    /// The loads and the devices' ranges, as they are now.
    conditions: Conditions,
    feeders: Vec<Feeder<'a>>,
    cuts: Vec<PowerCut>,
    /// When those have yet to change anything, the latest first.
    changes_s: Vec<f64>,
    /// With any cuts, what the conditions would be without them.
    uncut: Option<Conditions>,
}

/// What a plant went through in a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Totals {
    /// Its excursions.
    pub excursions: Vec<StageTotal>,
    /// What it cost.
    pub bill: Bill,
    /// Its batteries, if any has a capacity.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batteries: Option<BatteryTotal>,
}

/// What a case's meters read at one moment.
#[derive(Clone, Debug)]
pub struct Readings {
    /// By bus index.
    pub buses: Vec<Option<Measurement>>,
    /// By device index.
    pub devices: Vec<Option<Terminals>>,
}

impl Readings {
    /// What the device with this index shows. Behind a tap that `case` has referred away, its voltage is not the case's.
    pub fn shown(&self, case: &Case, device: usize) -> Option<Terminals> {
        let referral = case.referral(case.sites()[case.network().devices()[device].0].bus).unwrap_or(1.0);
        self.devices[device].map(|own| Terminals { v_pu: own.v_pu.map(|v_pu| v_pu / referral), ..own })
    }

    /// With no meter giving a reading.
    pub fn none(case: &Case) -> Self {
        Self { buses: vec![None; case.sites().len()], devices: vec![None; case.network().devices().len()] }
    }
}

impl<'a> Plant<'a> {
    /// Every device starts under local control, at its preferred injection.
    pub fn new(case: &'a Case) -> Self {
        Self::under(None, case)
    }

    /// With a `baseline`, the plant gets no orders.
    fn under(baseline: Option<Baseline>, case: &'a Case) -> Self {
        let unit = |device| Unit::of(case, device, baseline);
        let feeders = case.network().trees().iter().map(|tree| Feeder::new(tree.devices.clone().map(unit)));
        let (cuts, changes_s, uncut) = Default::default();
        Self {
            case,
            conditions: case.conditions(Session(1)).clone(),
            feeders: feeders.collect(),
            cuts,
            changes_s,
            uncut,
        }
    }

    /// The same plant, which will go through these.
    pub fn with_power_cuts(self, cuts: Vec<PowerCut>) -> Self {
        let mut changes_s = Vec::from_iter(cuts.iter().flat_map(PowerCut::changes_s));
        changes_s.sort_by(|a, b| b.total_cmp(a));
        Self { uncut: (!cuts.is_empty()).then(|| self.conditions.clone()), cuts, changes_s, ..self }
    }

    /// The same plant, whose controllers have these `records` of it. Those are wrong, unless they are its very case.
    pub fn recorded_as(mut self, records: &'a Case) -> Self {
        for (feeder, tree) in self.feeders.iter_mut().zip(records.network().trees()) {
            feeder.records = (!std::ptr::eq(records, self.case)).then_some((records, tree));
        }
        self
    }

    /// After its [end](Self::finish), if its records are wrong: the excursions at the setpoints that their errors do not explain.
    /// Such a limit is passed in the recorded network too, so no session without sensors would have let that happen.
    pub fn unexplained(&self) -> Option<Vec<Excursion>> {
        let all = self.feeders.iter().flat_map(|feeder| &feeder.unexplained.closed).copied();
        self.feeders.iter().any(|feeder| feeder.records.is_some()).then(|| all.collect())
    }

    /// Goes through the changes of supply before this time.
    fn follow_supply(&mut self, time_s: f64) {
        while let Some(change_s) = self.changes_s.pop_if(|change_s| *change_s < time_s) {
            self.each_feeder().for_each(|(feeder, problem)| feeder.run_until(change_s, &problem));
            self.set_conditions(change_s, self.uncut.clone().expect("there are cuts"));
            self.each_feeder()
                .for_each(|(feeder, problem)| feeder.set_ranges(change_s, &problem, Unit::set_range));
        }
    }

    /// `session` begins, and its forecast comes true.
    pub fn forecast(&mut self, time_s: f64, session: Session) {
        self.begin(time_s, session);
        self.set_conditions(time_s, self.case.conditions(session).clone());
        self.each_feeder().for_each(|(feeder, problem)| feeder.set_ranges(time_s, &problem, Unit::set_range));
    }

    fn begin(&mut self, time_s: f64, session: Session) {
        self.follow_supply(time_s);
        self.each_feeder().for_each(|(feeder, problem)| feeder.begin(time_s, session, &problem));
    }

    /// The conditions move a little, and the power flow is solved for them.
    fn go_through(&mut self, time_s: f64, conditions: Conditions) {
        self.follow_supply(time_s);
        self.each_feeder().for_each(|(feeder, problem)| feeder.run_until(time_s, &problem));
        self.set_conditions(time_s, conditions);
        for (feeder, problem) in self.each_feeder() {
            feeder.set_ranges(time_s, &problem, Unit::follow_range);
            feeder.sample(time_s, &problem);
        }
    }

    /// The device with this index takes up a mode.
    pub fn steer(&mut self, time_s: f64, device: usize, mode: Mode) {
        self.follow_supply(time_s);
        let (feeder, device, problem) = self.feeder_of(device);
        feeder.steer(time_s, device, mode, &problem);
    }

    /// It is held to this real power in place of its setpoint's, or no longer.
    pub fn shed(&mut self, time_s: f64, device: usize, shed_mw: Option<f64>) {
        self.follow_supply(time_s);
        let (feeder, device, problem) = self.feeder_of(device);
        feeder.alter(time_s, device, |unit| unit.shed_mw = shed_mw, &problem);
    }

    /// Its registers hold its real power at or under this, or leave it free. That counts for an inverter, and while any other has no setpoint.
    pub fn bound(&mut self, time_s: f64, device: usize, bound_mw: Option<f64>) {
        self.follow_supply(time_s);
        let (feeder, device, problem) = self.feeder_of(device);
        feeder.alter(time_s, device, |unit| unit.bound_mw = bound_mw, &problem);
    }

    /// It is a connection, and takes up these limits.
    pub fn limit(&mut self, time_s: f64, device: usize, limits: feederwide_model::Envelope) {
        self.follow_supply(time_s);
        let (feeder, device, problem) = self.feeder_of(device);
        feeder.alter(time_s, device, |unit| unit.set_limits(limits), &problem);
    }

    /// It has this defect from now on, or none.
    pub fn set_defect(&mut self, time_s: f64, device: usize, defect: Option<Defect>) {
        self.follow_supply(time_s);
        let (feeder, device, problem) = self.feeder_of(device);
        feeder.alter(time_s, device, |unit| unit.defect = defect, &problem);
    }

    /// It does not begin to move until this long after each change of its mode.
    pub fn set_dead_time(&mut self, device: usize, dead_time_s: f64) {
        let (feeder, device, _) = self.feeder_of(device);
        feeder.units[device].dead_time_s = dead_time_s;
    }

    /// With the device's index there.
    fn feeder_of(&mut self, device: usize) -> (&mut Feeder<'a>, usize, Problem<'_>) {
        let network = self.case.network();
        let index = network.tree_of(network.devices()[device].0);
        let tree = &network.trees()[index];
        (&mut self.feeders[index], device - tree.devices.start, Problem::new(network, tree, &self.conditions))
    }

    /// Its [`readings`](Self::readings), once it has come to this time.
    pub fn readings_at(&mut self, time_s: f64) -> Readings {
        self.follow_supply(time_s);
        self.each_feeder().for_each(|(feeder, problem)| feeder.run_until(time_s, &problem));
        self.readings()
    }

    /// What exact meters would read, on every rated line and at every device.
    pub fn readings(&self) -> Readings {
        let mut readings = Readings::none(self.case);
        for (tree, feeder) in self.case.network().trees().iter().zip(&self.feeders) {
            let Some(PowerFlow { flow, l, v, phases, .. }) = &feeder.state else { continue };
            for (at, bus) in tree.buses.clone().enumerate() {
                let rating = self.case.sites()[bus].line.and_then(|line| line.i_max_pu);
                readings.buses[bus] =
                    rating.map(|_| match (phases.get(at), &self.case.sites()[bus].wiring) {
                        (Some(state), Some(wiring)) => Measurement::of_phases(std::array::from_fn(|nth| {
                            let digits = wiring.phases.digits();
                            let place = digits
                                .iter()
                                .position(|own| digits.iter().filter(|&other| other < own).count() == nth)?;
                            let (voltage, current) = (state.voltage[place], state.current[place]);
                            Some(PhaseReading {
                                v_pu: state.limited[place],
                                i_pu: current.norm(),
                                p: (voltage * current.conj()).re,
                            })
                        })),
                        _ => Measurement::balanced(v[at].sqrt(), l[at].sqrt(), flow[at].p),
                    });
            }
            for (device, unit) in tree.devices.clone().zip(&feeder.units) {
                readings.devices[device] = Some(Terminals { power: unit.output, v_pu: Some(unit.v_pu) });
            }
        }
        readings
    }

    /// A stepper at the bus with this index has moved.
    pub fn move_stepper(&mut self, time_s: f64, bus: usize, stepper: DeviceId, position: Position) {
        self.follow_supply(time_s);
        self.each_feeder().for_each(|(feeder, problem)| feeder.run_until(time_s, &problem));
        self.conditions.positions.insert(stepper, position);
        self.feeders[self.case.network().tree_of(bus)].sample_soon(time_s);
    }

    /// The steppers stay where they are.
    fn set_conditions(&mut self, time_s: f64, mut conditions: Conditions) {
        if let Some(uncut) = &mut self.uncut {
            uncut.clone_from(&conditions);
            let (network, felt) =
                (self.case.network(), || self.cuts.iter().filter(|cut| cut.is_felt(time_s)));
            let off =
                BTreeSet::from_iter(felt().flat_map(|cut| cut.impose(time_s, network, &mut conditions)));
            for (feeder, tree) in self.feeders.iter_mut().zip(network.trees()) {
                feeder.set_cut(time_s, felt().any(|cut| tree.buses.contains(&cut.bus)));
                for (unit, device) in feeder.units.iter_mut().zip(tree.devices.clone()) {
                    unit.advance(time_s);
                    unit.is_off = off.contains(&device);
                }
            }
        }
        self.conditions =
            Conditions { positions: std::mem::take(&mut self.conditions.positions), ..conditions };
    }

    /// Each tree as it was last solved: its devices' injections, and its power flow unless the voltage had collapsed.
    fn states(&self) -> impl Iterator<Item = (Problem<'_>, Vec<Power>, Option<&PowerFlow>)> {
        let network = self.case.network();
        network.trees().iter().zip(&self.feeders).map(move |(tree, feeder)| {
            (Problem::new(network, tree, &self.conditions), feeder.outputs(), feeder.state.as_ref())
        })
    }

    fn read_sun(&self, clear: &Conditions) -> Vec<SunReading> {
        let units = self.feeders.iter().flat_map(|feeder| &feeder.units).enumerate();
        units.filter_map(|(device, unit)| unit.read_sun(device, clear.ranges[device].p_ref)).collect()
    }

    /// Ends the run, and returns each spell in which a voltage or current was out of tolerance, by time.
    pub fn finish(&mut self, time_s: f64) -> Vec<Excursion> {
        self.follow_supply(time_s);
        let mut all =
            Vec::from_iter(self.each_feeder().flat_map(|(feeder, problem)| feeder.finish(time_s, &problem)));
        all.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
        all
    }

    /// Ends the run, and writes `excursions.csv` into its record's folder.
    pub fn finish_into(self, folder: &Path, time_s: f64) -> io::Result<Totals> {
        let mut course = Course::begin(folder)?;
        course.add(self, time_s)?;
        course.write_into(folder)
    }

    fn each_feeder(&mut self) -> impl Iterator<Item = (&mut Feeder<'a>, Problem<'_>)> {
        let (network, conditions) = (self.case.network(), &self.conditions);
        let problems = network.trees().iter().map(|tree| Problem::new(network, tree, conditions));
        self.feeders.iter_mut().zip(problems)
    }
}
