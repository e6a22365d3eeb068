//! A network as other tools describe it. Powers are in MW and Mvar; all else is per unit on 1 MVA and on each
//! node's own nominal voltage.

use crate::unit::Unit;
use feederwide_grid::Coordinates;
use feederwide_model::Connection;
use num_complex::Complex64;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Circuit {
    pub nodes: BTreeMap<u64, Node>,
    pub branches: Vec<Branch>,
    /// Pairs of nodes that a closed switch makes one.
    pub couplers: Vec<(u64, u64)>,
    pub switches: Vec<Switched>,
    pub coordinates: Coordinates,
    pub notes: Vec<String>,
}

#[derive(Clone, Default)]
pub struct Node {
    pub load: Complex64,
    /// The parts of that load on each connection. Only an unbalanced case needs them.
    pub load_parts: Vec<(Connection, Complex64)>,
    /// What its shunts consume at nominal voltage.
    pub shunt: Complex64,
    /// The same for a voltage in the zero sequence.
    pub zero_sequence_shunt: Complex64,
    /// The voltage limits, where the file gives them.
    pub v_min: Option<f64>,
    pub v_max: Option<f64>,
    /// The voltage that it is held at, if it is a source.
    pub source: Option<f64>,
    pub units: Vec<Unit>,
}

/// An ideal transformer of `ratio` to 1 at the `from` end, followed by an impedance.
#[derive(Clone)]
pub struct Branch {
    /// What the file calls it, for messages.
    pub name: String,
    pub from: u64,
    pub to: u64,
    pub ratio: f64,
    pub impedance: Complex64,
    /// The greatest current in the impedance.
    pub i_max: Option<f64>,
    /// Only for an unbalanced case. Without them, its phases are not coupled.
    pub sequences: Option<Sequences>,
}

/// How a branch treats the two sequences that a balanced model lacks. See [`crate::three_phase`].
#[derive(Clone, Copy)]
pub struct Sequences {
    /// Its impedance in the negative sequence.
    pub negative: Complex64,
    /// Its impedance in the zero sequence.
    pub zero: Complex64,
    /// How far the positive sequence at `to` lags behind that at `from`.
    pub shift_deg: f64,
    pub zero_path: ZeroPath,
}

/// Where a branch takes a zero-sequence current.
#[derive(Clone, Copy, PartialEq)]
pub enum ZeroPath {
    /// From one end to the other, as a line does.
    Through,
    /// To ground, from the wye winding at `to`. The other winding is a delta.
    GroundedAtTo,
    /// The same transformer, described from its other end.
    GroundedAtFrom,
}

impl Sequences {
    pub fn uncoupled(impedance: Complex64) -> Self {
        Self { negative: impedance, zero: impedance, shift_deg: 0.0, zero_path: ZeroPath::Through }
    }

    /// Those of the same branch of this `ratio`, described from its other end.
    pub fn reversed(self, ratio: f64) -> Self {
        let zero_path = match self.zero_path {
            ZeroPath::Through => ZeroPath::Through,
            ZeroPath::GroundedAtTo => ZeroPath::GroundedAtFrom,
            ZeroPath::GroundedAtFrom => ZeroPath::GroundedAtTo,
        };
        let [negative, zero] = [self.negative, self.zero].map(|impedance| impedance * ratio.powi(2));
        Self { negative, zero, shift_deg: -self.shift_deg, zero_path }
    }
}

/// A switch, with the branch that it is in. That is among the circuit's branches only if all its switches are closed.
pub struct Switched {
    pub id: u64,
    pub is_closed: bool,
    pub branch: Branch,
}

impl Circuit {
    /// Adds a branch between two of the nodes, with half of `shunt` at each end of its impedance.
    pub fn connect(&mut self, branch: Branch, shunt: Complex64) -> Result<(), String> {
        let Branch { name, ratio, .. } = &branch;
        if !(0.01..100.0).contains(ratio) || !shunt.is_finite() {
            return Err(format!(
                "{name} has the ratio `{ratio}` and the shunt `{shunt}`, which make no sense"
            ));
        }
        for (end, share) in [(branch.from, 0.5 / (ratio * ratio)), (branch.to, 0.5)] {
            self.nodes
                .get_mut(&end)
                .ok_or_else(|| format!("{name} ends at `{end}`, which is not a bus"))?
                .shunt += share * shunt;
        }
        self.branches.push(branch);
        Ok(())
    }
}

impl Node {
    pub fn add_load(&mut self, connection: Connection, load: Complex64) {
        self.load += load;
        self.load_parts.push((connection, load));
    }

    /// A shunt from each phase to ground is the same in every sequence.
    pub fn add_grounded_shunt(&mut self, shunt: Complex64) {
        self.shunt += shunt;
        self.zero_sequence_shunt += shunt;
    }

    /// Takes over all that is connected to another node.
    pub fn absorb(&mut self, other: Self) {
        self.load += other.load;
        self.load_parts.extend(other.load_parts);
        self.shunt += other.shunt;
        self.zero_sequence_shunt += other.zero_sequence_shunt;
        self.v_min = self.v_min.into_iter().chain(other.v_min).reduce(f64::max);
        self.v_max = self.v_max.into_iter().chain(other.v_max).reduce(f64::min);
        self.source = self.source.or(other.source);
        self.units.extend(other.units);
    }
}
