//! The circuit of one bus of an unbalanced feeder.
//!
//! Bus `j` has one to three voltage phasors `V`. With `U` the phasors of its parent that its line is tied to, and `I`
//! the current that arrives over that line:
//!
//! ```text
//! V = N U - Z I           the line draws J = Nᵀ I from the parent
//! I = Y V + the current of each leg + the J of each child
//! ```
//!
//! A *leg* is a pair of terminals with loads or devices between them. At the voltage `u` it draws the current `i` for
//! which `u conj(i)` is its net consumption. Per unit is 1 MVA for each phasor, and the bus's phase-to-ground voltage.

use crate::stepper::TAP_RANGE_PU;
use crate::{
    Connection, Consumption, Device, DeviceId, PhaseLoad, Phases, Position, PositionRange, Power, Site,
    Stepper, StepperKind, Term,
};
use nalgebra::{DMatrix, DVector};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Measured loads have exponents from about 0 to 7.
const EXPONENT_RANGE: RangeInclusive<f64> = -4.0..=10.0;

/// A phasor, a complex power or an impedance.
pub type Complex = nalgebra::Complex<f64>;

/// One complex number for each phase.
pub type Phasors = DVector<Complex>;

/// What a bus of an unbalanced feeder has beyond its [`Site`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wiring {
    /// Its phasors.
    pub phases: Phases,
    /// Its voltages when no current flows anywhere. A source is held at these.
    pub no_load: Phasors,
    /// `Y`, the admittance of its capacitors and of the charging and magnetising currents.
    pub shunt: DMatrix<Complex>,
    /// The line or transformer from the parent. A source has none.
    pub branch: Option<Branch>,
    /// How each child's branch is tied to this bus, in the order of the ports.
    pub children: Vec<Tie>,
    /// Where each device is connected.
    pub connections: BTreeMap<DeviceId, Connection>,
    /// The regulators and capacitors that the bus commands.
    // Gains taps that follow the optimum. Their own controls undo the setpoints, and left 1,639 to 2,496 of the IEEE
    // 8500's 8,531 nodes outside their limits at noon. The gain over taps that are merely held was not measured. There
    // are none unless `steppers.csv` lists them, since each needs a control that takes remote orders. List those that
    // would otherwise move by themselves. See journal/regulators.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub steppers: Vec<Stepper>,
    /// Where else those may stand whose positions are not known. Only a session has any.
    #[serde(skip)]
    pub position_ranges: Vec<PositionRange>,
    /// As in the session's [`Correction`](crate::Correction). No case has any.
    #[serde(skip)]
    pub voltage_shares: [f64; crate::MOST_PHASES],
}

/// A line, regulator or transformer with coupled phases: an ideal ratio, and then an impedance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Branch {
    /// The parent's phases that it is tied to.
    pub parent_phases: Phases,
    /// Their voltages when no current flows anywhere.
    pub parent_no_load: Phasors,
    /// `N`, with a row for each phase of the bus and a column for each of `parent_phases`.
    pub ratio: DMatrix<f64>,
    /// `Z`.
    pub impedance: DMatrix<Complex>,
    /// Which winding has the taps.
    #[serde(default, skip_serializing_if = "TapSide::is_primary")]
    pub tap_side: TapSide,
}

/// The winding of a transformer that has the tap changer.
///
/// A winding keeps its per-unit impedance as it gains turns. So `Z`, which is seen from the secondary, grows with the
/// square of the secondary's turns, and does not depend on the primary's. With `T` the diagonal matrix of the taps:
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TapSide {
    /// At the parent: `N` becomes `T N`.
    #[default]
    Primary,
    /// At the bus itself: `N` becomes `T N`, and `Z` becomes `T Z T`.
    Secondary,
}

impl TapSide {
    pub(crate) fn is_primary(&self) -> bool {
        *self == Self::Primary
    }
}

impl Branch {
    fn move_tap(&mut self, phase: usize, tap_pu: f64) {
        self.ratio.row_mut(phase).scale_mut(tap_pu);
        if self.tap_side == TapSide::Secondary {
            self.impedance.row_mut(phase).scale_mut(tap_pu);
            self.impedance.column_mut(phase).scale_mut(tap_pu);
        }
    }
}

/// The parent's view of a child's [`Branch`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tie {
    /// The parent's phases that the branch is tied to.
    pub phases: Phases,
    /// Projects currents on those phases onto the currents that the branch can draw. For a line that is the identity.
    /// A delta winding draws no zero-sequence current, so its projection removes that.
    pub projection: DMatrix<f64>,
}

/// A pair of terminals at a bus.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Leg {
    /// The place of the first terminal among the bus's phasors.
    pub from: usize,
    /// The place of the second, unless it is the ground.
    pub to: Option<usize>,
    /// What the bus's voltage limits are multiplied by here: 1 to ground, √3 between phases, and 2 across a
    /// 120/240 V service. The high leg of a four-wire delta has √3 to ground, and 2 to the other phases. A [correction](crate::Correction) scales it.
    pub nominal: f64,
}

impl Leg {
    /// The voltage across it.
    pub fn voltage(&self, bus: &[Complex]) -> Complex {
        bus[self.from] - self.to.map_or(Complex::ZERO, |to| bus[to])
    }

    /// The row that gives its voltage from `count` phasors. Its transpose spreads its current over them.
    pub fn incidence(&self, count: usize) -> DMatrix<f64> {
        DMatrix::from_fn(1, count, |_, at| f64::from(at == self.from) - f64::from(Some(at) == self.to))
    }
}

/// The legs of one bus in one session.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Legs {
    /// Every leg that has a load or a device.
    pub all: Vec<Leg>,
    /// The fixed load on each of those.
    pub loads: Vec<Consumption>,
    /// For each device, the places in `all` of the legs that share its power equally.
    pub of_device: Vec<Vec<usize>>,
}

impl Legs {
    /// What each leg consumes when the devices inject `setpoints`.
    pub fn net_consumption(&self, setpoints: &[Power]) -> Vec<Consumption> {
        let mut net = self.loads.clone();
        for (legs, &setpoint) in self.of_device.iter().zip(setpoints) {
            legs.iter().for_each(|&leg| net[leg].inject(Complex::from(setpoint) / legs.len() as f64));
        }
        net
    }
}

impl From<Power> for Complex {
    fn from(Power { p, q }: Power) -> Self {
        Self::new(p, q)
    }
}

impl PhaseLoad {
    /// Whether it switches a capacitor, or moves a tap.
    pub fn has_position(&self) -> bool {
        self.capacitor_mvar != 0.0 || self.tap_pu.is_some()
    }

    /// As [`Wiring::check_load`], for whoever knows no more of the bus than its phases and whether it is a source.
    pub fn check(&self, phases: &Phases, is_source: bool, earlier: &[PhaseLoad]) -> Result<(), String> {
        if !phases.has(self.connection) {
            return Err(format!("has the phases {}, and so no connection {}", phases, self.connection));
        }
        if let Some(exponent) =
            [self.p_exponent, self.q_exponent].iter().find(|n| !EXPONENT_RANGE.contains(n))
        {
            return Err(format!(
                "has a load with the exponent {exponent}, which is not within {EXPONENT_RANGE:?}"
            ));
        }
        let is_tapped = |other: &PhaseLoad| other.connection == self.connection && other.tap_pu.is_some();
        match (self.tap_pu, self.connection) {
            (None, _) => Ok(()),
            _ if is_source => Err("is a source, and so has no tap_pu".to_owned()),
            (Some(tap), _) if !TAP_RANGE_PU.contains(&tap) => {
                Err(format!("has a tap_pu of {tap}, which is not within {TAP_RANGE_PU:?}"))
            }
            _ if earlier.iter().any(is_tapped) => {
                Err(format!("has two values of tap_pu for phase {}", self.connection))
            }
            (_, Connection::Ground(_)) => Ok(()),
            (_, connection) => {
                Err(format!("has a tap_pu on connection {connection}, which is not one phase"))
            }
        }
    }
}

impl Wiring {
    /// The legs that `devices` and the forecast's `parts` are on.
    ///
    /// # Panics
    /// If a device has no connection, or a connection touches a phase that the bus does not have.
    pub fn legs(&self, devices: &[Device], parts: &[PhaseLoad]) -> Legs {
        let mut all = Vec::new();
        let of_device = devices.iter().map(|device| self.place(self.connections[&device.id], &mut all));
        let of_device = of_device.collect();
        let mut loads = vec![Consumption::default(); all.len()];
        for &PhaseLoad { connection, load, p_exponent, q_exponent, .. } in parts {
            let legs = self.place(connection, &mut all);
            loads.resize_with(all.len(), Consumption::default);
            for &leg in &legs {
                let (share, nominal) = (Complex::from(load) / legs.len() as f64, all[leg].nominal);
                loads[leg].add(Term { power: share.re.into(), exponent: p_exponent, nominal });
                loads[leg].add(Term { power: Complex::I * share.im, exponent: q_exponent, nominal });
            }
        }
        Legs { all, loads, of_device }
    }

    /// Finds the legs of `connection` among `known`, and adds those that are missing.
    fn place(&self, connection: Connection, known: &mut Vec<Leg>) -> Vec<usize> {
        let position = |digit| self.phases.position(digit).expect("a connection is to the bus's own phases");
        let place = |(from, to): (u8, Option<u8>)| {
            let (from, to) = (position(from), to.map(position));
            known.iter().position(|leg| (leg.from, leg.to) == (from, to)).unwrap_or_else(|| {
                known.push(self.leg(from, to));
                known.len() - 1
            })
        };
        connection.legs().into_iter().map(place).collect()
    }

    /// The leg between these places among the phasors, or from one to the ground.
    pub fn leg(&self, from: usize, to: Option<usize>) -> Leg {
        let direction = |at: usize| self.no_load[at].unscale(self.no_load[at].norm());
        let are_opposed = |to| (direction(from) - direction(to)).norm() > 1.9;
        let is_high =
            |at: usize| self.no_load.iter().any(|other| self.no_load[at].norm() > 1.5 * other.norm());
        let nominal = match to {
            None if !is_high(from) => 1.0,
            Some(to) if are_opposed(to) || is_high(from) || is_high(to) => 2.0,
            _ => 3f64.sqrt(),
        };
        let share = self.voltage_shares[from].midpoint(self.voltage_shares[to.unwrap_or(from)]);
        Leg { from, to, nominal: nominal / (1.0 + share) }
    }

    /// The legs that share the power of `device`.
    pub fn legs_of(&self, device: &Device) -> Vec<Leg> {
        self.legs(std::slice::from_ref(device), &[]).all
    }

    /// The voltage that `device` measures, given the bus's: the mean magnitude over its legs, each over its nominal.
    pub fn terminal_voltage(&self, device: &Device, bus: &[Complex]) -> f64 {
        let legs = self.legs_of(device);
        legs.iter().map(|leg| leg.voltage(bus).norm() / leg.nominal).sum::<f64>() / legs.len() as f64
    }

    /// The voltages that the bus's limits apply to: each phase to ground, and each of `legs` that is between phases.
    pub fn limited(&self, legs: &Legs) -> Vec<Leg> {
        let between_phases = legs.all.iter().filter(|leg| leg.to.is_some()).copied();
        (0..self.phases.count()).map(|phase| self.leg(phase, None)).chain(between_phases).collect()
    }

    /// Sets the regulator and the switched capacitors to the positions that a session's `parts` give them.
    pub fn set_positions(&mut self, parts: &[PhaseLoad]) {
        for part in parts.iter().filter(|part| part.has_position()) {
            self.alter(part.connection, part.capacitor_mvar, part.tap_pu);
        }
    }

    /// Moves the stepper at this place among its own.
    pub fn move_stepper(&mut self, place: usize, to: Position) {
        let stepper = self.steppers[place];
        self.steppers[place].position = to;
        let (mvar, tap_pu) = match stepper.kind {
            StepperKind::Regulator => (0.0, Some(stepper.turns(to) / stepper.turns(stepper.position))),
            StepperKind::Capacitor => (stepper.step * (f64::from(to) - f64::from(stepper.position)), None),
        };
        self.alter(stepper.connection, mvar, tap_pu);
    }

    /// Adds a capacitor on `connection`, and multiplies the turns of its phases.
    fn alter(&mut self, connection: Connection, capacitor_mvar: f64, tap_pu: Option<f64>) {
        let mut legs = Vec::new();
        self.place(connection, &mut legs);
        for leg in &legs {
            let across = leg.incidence(self.phases.count()).map(|sign| Complex::from(sign / leg.nominal));
            self.shunt += across.tr_mul(&across) * Complex::new(0.0, capacitor_mvar / legs.len() as f64);
            if let Some((branch, tap_pu)) = self.branch.as_mut().zip(tap_pu) {
                branch.move_tap(leg.from, tap_pu);
            }
        }
    }

    /// Checks that `part` fits this bus, beside the `earlier` parts of the same session. The text of an error
    /// follows "bus 7 ".
    pub fn check_load(&self, part: &PhaseLoad, earlier: &[PhaseLoad]) -> Result<(), String> {
        part.check(&self.phases, self.branch.is_none(), earlier)
    }

    /// Refuses a `part` that moves a commanded regulator's phase, since the two taps would multiply.
    pub fn check_tap(&self, part: &PhaseLoad) -> Result<(), String> {
        let mut regulators = self.steppers.iter().filter(|one| one.kind == StepperKind::Regulator);
        let doubled = regulators.find(|one| {
            part.tap_pu.is_some_and(|tap_pu| tap_pu != 1.0)
                && part.connection.legs().iter().any(|leg| one.connection.legs().contains(leg))
        });
        doubled.map_or(Ok(()), |one| {
            Err(format!("has a tap_pu for phase {}, but its regulator {} is commanded, and is read by the node: leave that cell empty", part.connection, one.id))
        })
    }

    /// Checks that this is a whole and finite circuit for `site`, as one from a file might not be.
    pub fn check(&self, site: &Site) -> Result<(), &'static str> {
        self.steppers.iter().try_for_each(|stepper| stepper.check(&self.phases, self.branch.is_none()))?;
        let count = self.phases.count();
        let is_finite =
            |matrix: &DMatrix<Complex>| matrix.shape() == (count, count) && matrix.norm().is_finite();
        let are_voltages = |phasors: &Phasors, count| {
            phasors.len() == count && phasors.iter().all(|phasor| phasor.norm().is_normal())
        };
        let fits_branch = |branch: &Branch| {
            let at_parent = branch.parent_phases.count();
            let has_ratio = branch.ratio.shape() == (count, at_parent) && branch.ratio.norm().is_finite();
            has_ratio && is_finite(&branch.impedance) && are_voltages(&branch.parent_no_load, at_parent)
        };
        let fits_tie = |tie: &Tie| {
            let is_own = tie.phases.digits().iter().all(|&digit| self.phases.position(digit).is_some());
            is_own
                && tie.projection.shape() == (tie.phases.count(), tie.phases.count())
                && tie.projection.norm().is_finite()
        };
        let is_connected =
            |device: &Device| self.connections.get(&device.id).is_some_and(|at| self.phases.has(*at));
        let checks = [
            (
                are_voltages(&self.no_load, count) && is_finite(&self.shunt),
                "its no_load or shunt does not fit its phases",
            ),
            (
                self.branch.is_some() == site.line.is_some() && self.branch.iter().all(fits_branch),
                "its branch does not fit its line or its phases",
            ),
            (
                self.children.len() == site.child_ports().len() && self.children.iter().all(fits_tie),
                "its children do not fit its neighbours or its phases",
            ),
            (site.devices.iter().all(is_connected), "a device is not connected to its phases"),
        ];
        checks.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, fault)| Err(fault))
    }
}
