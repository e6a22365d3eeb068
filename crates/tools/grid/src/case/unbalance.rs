//! An unbalanced feeder that is drawn from a balanced one, for tests that need many.
//!
//! It has every kind of element that the case format allows: coupled lines, laterals of one and two phases, regulators,
//! delta-wye and centre-tapped transformers, capacitors, and loads and devices on every kind of connection.
//!
//! A small tree has them anywhere, so that a few buses meet them in every order. A large one has them where a real feeder
//! does: a few regulators on a three-phase trunk, short laterals, and at most one transformer on the way to each bus.

use super::{Case, Conditions};
use crate::generate::Sampler;
use crate::{BusSpec, Network, PhaseSpec};
use feederwide_model::{
    Complex, Connection, DeviceId, Line, PhaseLoad, Phases, Power, Stepper, StepperKind, TapSide,
};
use nalgebra::DMatrix;

/// A tree with more buses than this is large.
const SMALL_TREE_BUSES: f64 = 500.0;
/// A subtree may lose phases only if it has less than this share of its tree's buses...
const LATERAL_SHARE: f64 = 0.15;
/// ...and fewer than this many.
const LATERAL_BUSES: f64 = 100.0;
/// In a large tree, a transformer serves at most this many buses...
const SERVICE_BUSES: f64 = 8.0;
/// ...and this share of the trunk has room for a regulator. About one in six of those gets one: three in 300 hops.
const REGULATOR_SITES: f64 = 0.06;
/// The phases do not share a line's flow equally, so each has this many times an equal share of its rating.
const RATING_ROOM: f64 = 1.25;
/// Nor do they share its drop, so the voltage band is this much wider at each end.
const VOLTAGE_ROOM_PU: f64 = 0.015;
/// The share of the buses whose regulator and capacitor change their positions from one session to the next.
const SWITCHED_SHARE: f64 = 0.1;
/// One step of a regulator.
const TAP_STEP: f64 = 0.00625;

/// What the branch to a bus may be, other than a line with all of its parent's phases.
#[derive(Clone, Copy)]
struct Place {
    is_lateral: bool,
    may_regulate: bool,
    may_transform: bool,
}

impl Case {
    /// A feeder of the same shape, loads and devices, with about the same voltage drops, but unbalanced at random.
    pub fn unbalanced(self, seed: u64) -> Self {
        self.unbalanced_within(seed, SMALL_TREE_BUSES, LATERAL_BUSES)
    }

    /// The same, but even a large tree has regulators and transformers anywhere, and long laterals.
    pub fn unbalanced_anywhere(self, seed: u64) -> Self {
        self.unbalanced_within(seed, f64::INFINITY, f64::INFINITY)
    }

    fn unbalanced_within(mut self, seed: u64, small_tree_buses: f64, lateral_buses: f64) -> Self {
        let (mut sampler, mut specs) = (Sampler::new(seed, 0), self.network.specs());
        let buses_below = self.network.sum_below(vec![1.0; specs.len()]);
        let places: Vec<_> = (0..specs.len())
            .map(|bus| self.place(bus, &buses_below, [small_tree_buses, lateral_buses], &mut sampler))
            .collect();
        for bus in 0..specs.len() {
            let parent = self.parent(bus).and_then(|parent| specs[parent].phases.as_ref());
            let (phases, ratio) = parent.map_or((digits("123"), Vec::new()), |parent| {
                draw_branch(&parent.phases, places[bus], &mut sampler)
            });
            wire(&mut specs[bus], phases, ratio, &mut sampler);
        }
        let provisional = self.provisional.values_mut().map(|provisional| &mut provisional.conditions);
        let mut sessions: Vec<_> = self.conditions.iter_mut().chain(provisional).collect();
        for (bus, spec) in specs.iter().flat_map(|spec| &spec.phases).enumerate() {
            spread_load(&mut Vec::from_iter(&mut self.planning), bus, &spec.phases, &mut sampler.clone());
            spread_load(&mut sessions, bus, &spec.phases, &mut sampler);
            if spec.angles_deg.is_empty() && places[bus].may_regulate && sampler.chance(SWITCHED_SHARE) {
                draw_positions(&mut sessions, bus, &spec.phases, &mut sampler);
            }
        }
        Self { network: Network::new(specs).expect("every phase is fed"), ..self }
    }

    fn place(
        &self,
        bus: usize,
        buses_below: &[f64],
        [small_tree_buses, lateral_buses]: [f64; 2],
        sampler: &mut Sampler,
    ) -> Place {
        let tree_buses = self.network.trees()[self.network.tree_of(bus)].buses.len() as f64;
        let is_small = tree_buses <= small_tree_buses;
        let is_lateral = buses_below[bus] < lateral_buses.min(LATERAL_SHARE * tree_buses);
        let is_service = |bus: usize| buses_below[bus] <= SERVICE_BUSES;
        Place {
            is_lateral,
            may_regulate: is_small || !is_lateral && sampler.chance(REGULATOR_SITES),
            may_transform: is_small || is_service(bus) && !self.parent(bus).is_some_and(is_service),
        }
    }

    /// The same unbalanced case, in which some buses command a regulator or a capacitor. Most wear so little that they
    /// move in nearly every session.
    pub fn with_steppers(self, seed: u64) -> Self {
        let mut sampler = Sampler::new(seed, 22);
        let share = (4.0 / self.sites().len() as f64).max(0.01);
        let mut next_id = self.network.devices().iter().map(|(_, device)| device.id.0 + 1).max().unwrap_or(0);
        let load_mw = self.conditions[0].loads.iter().map(|load| load.p).sum::<f64>().max(1e-3);
        self.with_each_bus(|spec| {
            let Some(own) = spec.phases.as_mut().filter(|_| spec.feed.is_some()) else { return };
            let phase = Connection::Ground(sampler.pick(own.phases.digits()));
            let ganged = if own.phases.has(Connection::Wye) { Connection::Wye } else { phase };
            let kinds = [
                (StepperKind::Regulator, sampler.pick(&[phase, ganged]), TAP_STEP, -16, 16),
                (StepperKind::Capacitor, draw_connection(&own.phases, &mut sampler), 0.01 * load_mw, 0, 2),
            ];
            for (kind, connection, step, lowest, highest) in kinds {
                if sampler.chance(share) {
                    let (id, wear) = (DeviceId(next_id), sampler.pick(&[0.0, 0.0, 1e-3]) * load_mw);
                    let stepper = Stepper {
                        id,
                        kind,
                        connection,
                        step,
                        lowest,
                        highest,
                        position: 0,
                        wear,
                        travel_s: None,
                    };
                    own.steppers.push(stepper);
                    next_id += 1;
                }
            }
        })
    }

    /// The same unbalanced case, in which most loads depend on their voltages. Each keeps its exponents in every session.
    pub fn with_voltage_dependent_loads(mut self, seed: u64) -> Self {
        let provisional = self.provisional.values_mut().map(|provisional| &mut provisional.conditions);
        for conditions in self.conditions.iter_mut().chain(provisional).chain(&mut self.planning) {
            for (&bus, parts) in &mut conditions.phase_loads {
                let mut sampler = Sampler::new(seed, 1 + bus as u64);
                for part in parts {
                    let any = (sampler.between(-0.5, 2.0), sampler.between(-1.0, 7.0));
                    (part.p_exponent, part.q_exponent) =
                        sampler.pick(&[(0.0, 0.0), (1.0, 1.0), (2.0, 2.0), (0.8, 3.0), any]);
                }
            }
        }
        self
    }
}

/// The phases of a bus whose parent has these, and the ratio between the two.
fn draw_branch(parent: &Phases, place: Place, sampler: &mut Sampler) -> (Phases, Vec<f64>) {
    let Place { is_lateral, may_regulate, may_transform } = place;
    let count = parent.count();
    let all_but = |left_out| parent.select(&Vec::from_iter((0..count).filter(|at| *at != left_out)));
    match sampler.index(0..12) {
        0 if may_regulate => {
            let taps =
                DMatrix::from_fn(count, count, |row, column| f64::from(row == column) * draw_tap(sampler));
            (parent.clone(), taps.as_slice().to_vec())
        }
        1 if may_transform && count == 3 => (
            parent.clone(),
            [1.0, 0.0, -1.0, -1.0, 1.0, 0.0, 0.0, -1.0, 1.0].map(|turns| turns / 3f64.sqrt()).to_vec(),
        ),
        2..=5 if is_lateral && may_transform && count == 1 => (digits("12"), vec![1.0, -1.0]),
        2..=5 if is_lateral && count > 1 => (parent.select(&[sampler.index(0..count)]), Vec::new()),
        6 if is_lateral && count == 3 => (all_but(sampler.index(0..count)), Vec::new()),
        _ => (parent.clone(), Vec::new()),
    }
}

/// Gives a bus these phases. Each carries its share of the flow, so its impedance is that many times the balanced one.
fn wire(spec: &mut BusSpec, phases: Phases, ratio: Vec<f64>, sampler: &mut Sampler) {
    let count = phases.count();
    let line = spec.feed.map_or(Line { r_pu: 0.0, x_pu: 0.0, i_max_pu: None }, |(_, line)| line);
    let (own, coupling) = (count as f64 * Complex::new(line.r_pu, line.x_pu), sampler.between(0.0, 0.3));
    let device_rating: f64 = spec.devices.iter().map(|device| device.s_max_mva).sum();
    let shunt = if sampler.chance(0.2) { Complex::new(0.002, 0.1) * device_rating } else { Complex::ZERO };
    let wired = PhaseSpec {
        impedance: DMatrix::from_fn(count, count, |row, column| {
            own * if row == column { 1.0 } else { coupling }
        }),
        ratio,
        tap_side: TapSide::Primary,
        shunt: DMatrix::from_diagonal_element(count, count, shunt / count as f64),
        angles_deg: if spec.feed.is_none() { vec![0.0, -120.0, 120.0] } else { Vec::new() },
        connections: spec
            .devices
            .iter()
            .map(|device| (device.id, draw_connection(&phases, sampler)))
            .collect(),
        steppers: Vec::new(),
        phases,
    };
    let rating = line.i_max_pu.map(|rating| RATING_ROOM * rating / count as f64);
    spec.feed = spec.feed.map(|(parent, _)| (parent, wired.mean_line(rating)));
    if spec.feed.is_some() {
        (spec.v_min_pu, spec.v_max_pu) =
            ((spec.v_min_pu - VOLTAGE_ROOM_PU).max(0.0), spec.v_max_pu + VOLTAGE_ROOM_PU);
    }
    spec.phases = Some(wired);
}

/// Half of a bus's load is on one connection, and the rest is spread over its phases.
fn spread_load(sessions: &mut [&mut Conditions], bus: usize, phases: &Phases, sampler: &mut Sampler) {
    let grounded =
        phases.digits().iter().map(|&phase| (Connection::Ground(phase), 0.5 / phases.count() as f64));
    let shares: Vec<_> = grounded.chain([(draw_connection(phases, sampler), 0.5)]).collect();
    for conditions in sessions {
        let Power { p, q } = conditions.loads[bus];
        for &(connection, share) in shares.iter().filter(|_| (p, q) != (0.0, 0.0)) {
            conditions.add_phase_load(bus, PhaseLoad::new(connection, Power { p: share * p, q: share * q }));
        }
    }
}

/// In each session, one phase of a bus has its regulator in another position, and perhaps a capacitor.
fn draw_positions(sessions: &mut [&mut Conditions], bus: usize, phases: &Phases, sampler: &mut Sampler) {
    let idle = PhaseLoad::new(Connection::Ground(sampler.pick(phases.digits())), Power::default());
    for conditions in sessions {
        let (capacitor_mvar, tap_pu) =
            (sampler.pick(&[0.0, 0.3]) * conditions.loads[bus].q, Some(draw_tap(sampler)));
        conditions.add_phase_load(bus, PhaseLoad { capacitor_mvar, tap_pu, ..idle });
    }
}

fn draw_tap(sampler: &mut Sampler) -> f64 {
    1.0 + TAP_STEP * sampler.pick(&[-1.0, 0.0, 1.0])
}

fn draw_connection(phases: &Phases, sampler: &mut Sampler) -> Connection {
    let (first, second) = (sampler.pick(phases.digits()), sampler.pick(phases.digits()));
    match phases.count() {
        3 if sampler.chance(0.7) => sampler.pick(&[Connection::Wye, Connection::Delta]),
        _ if first == second => Connection::Ground(first),
        _ => Connection::Between(first.min(second), first.max(second)),
    }
}

fn digits(text: &str) -> Phases {
    text.parse().expect("these are phases")
}
