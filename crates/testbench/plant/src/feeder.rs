//! The physics of one tree over time.
//!
//! The power flow is solved once a second while any device moves, and not at all while none does.

use crate::bill::Ledger;
use crate::device::{Mode, Unit};
use crate::excursion::{Spells, excesses, unexplained_excesses};
use crate::{Excursion, Stage};
use feederwide_grid::{Case, Conditions, PowerFlow, Problem, Tree};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{DeviceRange, Power, Session};
use feederwide_record::Period;
use std::collections::{BTreeMap, BTreeSet};

const STEP_S: f64 = 1.0;

/// A changeover is over this long after its last order, even if the weather never lets the devices rest.
const LONGEST_RAMP_S: f64 = 60.0;

/// Each method is given the tree's `problem`, with the conditions as they are.
#[derive(Clone)]
pub(crate) struct Feeder<'a> {
    pub units: Vec<Unit>,
    /// The last power flow, unless the voltage collapsed.
    pub state: Option<PowerFlow>,
    pub ledger: Ledger,
    /// The sessions that are over.
    pub periods: BTreeMap<Session, Period>,
    session: Session,
    began_s: Option<f64>,
    deadline_s: f64,
    /// When a device last had an order, if any has since the session began.
    ordered_s: Option<f64>,
    /// The devices that have been released from this session's own setpoints, and so are in a changeover again.
    released_again: BTreeSet<usize>,
    /// Whether a power cut or its pickup is felt.
    is_cut: bool,
    /// When the power flow is next due.
    sample_s: f64,
    excursions: Spells,
    /// What the controllers take the tree to be, if that is wrong.
    pub records: Option<(&'a Case, &'a Tree)>,
    /// Then the excursions at the setpoints, as far as the errors of those records do not explain them.
    pub unexplained: Spells,
}

impl Feeder<'_> {
    pub fn new(units: impl Iterator<Item = Unit>) -> Self {
        Self {
            units: units.collect(),
            state: None,
            ledger: Ledger::default(),
            periods: BTreeMap::new(),
            session: Session(1),
            began_s: None,
            deadline_s: f64::INFINITY,
            ordered_s: None,
            released_again: BTreeSet::new(),
            is_cut: false,
            sample_s: f64::INFINITY,
            excursions: Spells::default(),
            records: None,
            unexplained: Spells::default(),
        }
    }

    pub fn begin(&mut self, time_s: f64, session: Session, problem: &Problem) {
        self.run_until(time_s, problem);
        self.end_period(time_s);
        (self.session, self.began_s, self.ordered_s) = (session, Some(time_s), None);
        self.released_again.clear();
        (self.sample_s, self.deadline_s) = (time_s, time_s + DEADLINE.as_secs_f64());
    }

    pub fn set_ranges(&mut self, time_s: f64, problem: &Problem, set: fn(&mut Unit, DeviceRange)) {
        for (unit, (.., range)) in self.units.iter_mut().zip(problem.devices()) {
            unit.advance(time_s);
            set(unit, range);
        }
    }

    pub fn steer(&mut self, time_s: f64, device: usize, mode: Mode, problem: &Problem) {
        self.run_until(time_s, problem);
        if matches!(mode, Mode::Setpoint(..) | Mode::Fallback) {
            self.released_again.remove(&device);
        } else if matches!(self.units[device].mode, Mode::Setpoint(session, _) if session == self.session) {
            self.released_again.insert(device);
        }
        // A connection's mode never changes, and says only that its bus has applied.
        let is_connection = self.units[device].is_connection();
        if self.units[device].steer(time_s, mode) || is_connection {
            if mode != Mode::Fallback || is_connection {
                self.ordered_s = Some(time_s);
            }
            self.sample_soon(time_s);
        }
    }

    pub fn alter(&mut self, time_s: f64, device: usize, change: impl FnOnce(&mut Unit), problem: &Problem) {
        self.run_until(time_s, problem);
        self.units[device].advance(time_s);
        change(&mut self.units[device]);
        self.sample_soon(time_s);
    }

    /// Afterwards devices ramp as they do after an order.
    pub fn set_cut(&mut self, time_s: f64, is_cut: bool) {
        if std::mem::replace(&mut self.is_cut, is_cut) || is_cut {
            (self.sample_s, self.ordered_s) = (time_s, self.ordered_s.and(Some(time_s)));
        }
    }

    pub fn sample_soon(&mut self, time_s: f64) {
        self.sample_s = self.sample_s.min(time_s + STEP_S);
    }

    pub fn outputs(&self) -> Vec<Power> {
        self.units.iter().map(|unit| unit.output).collect()
    }

    pub fn finish(&mut self, time_s: f64, problem: &Problem) -> Vec<Excursion> {
        self.run_until(time_s, problem);
        self.units.iter_mut().for_each(|unit| unit.advance(time_s));
        self.excursions.note(time_s, None);
        self.unexplained.note(time_s, None);
        self.end_period(time_s);
        std::mem::take(&mut self.excursions.closed)
    }

    /// A session that has begun twice counts for both times.
    fn end_period(&mut self, time_s: f64) {
        self.ledger.advance(time_s);
        let Some(began_s) = self.began_s.take() else { return };
        let period = self.periods.entry(self.session).or_default();
        let squares = self.state.iter().flat_map(|state| state.v.iter().zip(&state.l));
        *period = Period {
            duration_s: period.duration_s + time_s - began_s,
            sun: period.sun.and(1.0, std::mem::take(&mut self.ledger.sun)),
            is_cut: self.is_cut,
            outputs: self.units.iter().map(|unit| (unit.output, unit.is_off)).collect(),
            buses: squares.map(|(v, l)| [v, l].map(|square| square.sqrt() as f32)).collect(),
        };
    }

    pub fn run_until(&mut self, time_s: f64, problem: &Problem) {
        while self.sample_s < time_s {
            self.sample(self.sample_s, problem);
        }
    }

    pub fn sample(&mut self, time_s: f64, problem: &Problem) {
        self.units.iter_mut().for_each(|unit| unit.advance(time_s));
        let outputs = self.outputs();
        let state = problem.power_flow(&outputs);
        self.ledger.note(time_s, problem, &outputs, state.as_ref());
        for (unit, (bus, device, _)) in self.units.iter_mut().zip(problem.devices()) {
            unit.v_pu = match &state {
                Some(state) => problem.terminal_voltage(state, bus, device),
                // Going on with the last voltage would have it absorb for ever, against a high voltage that is long gone.
                None => unit.mode.neutral_pu(),
            };
        }
        let at_rest = self.units.iter().all(Unit::is_at_rest);
        let stage = self.stage(time_s, at_rest);
        let excesses = state.as_ref().map(|state| excesses(problem, state));
        let found = Excursion::find(problem.sites()[0].bus, excesses, time_s, self.session, stage);
        self.excursions.note(time_s, found);
        let unexplained = found.and_then(|found| self.unexplained_part(found, problem, state.as_ref()));
        self.unexplained.note(time_s, unexplained);
        self.state = state;
        let cut_off_s = time_s + self.units.iter().map(Unit::lasts_s).fold(f64::INFINITY, f64::min) + STEP_S;
        self.sample_s = match stage {
            _ if !at_rest => time_s + STEP_S,
            Stage::Solving => self.deadline_s.min(cut_off_s),
            Stage::Changeover => self
                .ramped_s()
                .filter(|&at_s| time_s <= at_s)
                .map_or(cut_off_s, |at_s| cut_off_s.min(at_s + STEP_S)),
            _ => cut_off_s,
        };
    }

    fn ramped_s(&self) -> Option<f64> {
        self.ordered_s.map(|ordered_s| ordered_s + LONGEST_RAMP_S)
    }

    fn stage(&self, time_s: f64, at_rest: bool) -> Stage {
        let is_current = |unit: &Unit| match unit.mode {
            Mode::Local | Mode::Bridge(_) => false,
            Mode::Fallback => self.ordered_s.is_some(),
            Mode::Setpoint(session, _) => session == self.session,
        };
        let is_overdue = self.ramped_s().is_some_and(|ramped_s| time_s > ramped_s);
        // A fallback curve is much slower than any other.
        let is_falling_back = |unit: &Unit| unit.mode == Mode::Fallback && !unit.is_at_rest();
        let has_ramped = at_rest || (is_overdue && !self.units.iter().any(is_falling_back));
        if self.is_cut {
            Stage::PowerCut
        } else if has_ramped && self.units.iter().all(is_current) {
            Stage::Applied
        } else if has_ramped && is_overdue && self.released_again.is_empty() {
            Stage::PartlyApplied
        } else if self.ordered_s.is_some() {
            Stage::Changeover
        } else if time_s < self.deadline_s {
            Stage::Solving
        } else {
            Stage::Failed
        }
    }

    /// What is left of an excursion at the setpoints, if each limit counts only as far as the recorded network passes it too.
    /// Curves and shedding answer the errors, so there the devices stay at their proved points.
    fn unexplained_part(
        &self,
        found: Excursion,
        problem: &Problem,
        state: Option<&PowerFlow>,
    ) -> Option<Excursion> {
        let (case, tree) = self.records.filter(|_| found.applied().is_some())?;
        let conditions =
            Conditions { positions: problem.positions().clone(), ..case.conditions(self.session).clone() };
        let output = |unit: &Unit| match unit.mode {
            Mode::Setpoint(_, told) if told.slope > 0.0 || unit.shed_mw.is_some() => told.power(),
            _ => unit.output,
        };
        let recorded = Problem::new(case.network(), tree, &conditions)
            .power_flow(&Vec::from_iter(self.units.iter().map(output)));
        let Some(state) = state else { return recorded.is_none().then_some(found) };
        let excesses = unexplained_excesses(problem, state, recorded.as_ref());
        Excursion::find(found.source, Some(excesses), found.start_s, found.session, found.stage)
    }
}
