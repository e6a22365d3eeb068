//! The phases of an unbalanced bus as a case describes them, and the [`Wiring`] that its controller is told.

use feederwide_model::{
    Branch, Complex, Connection, DeviceId, Line, Phases, Phasors, Stepper, TapSide, Tie, Wiring,
};
use nalgebra::DMatrix;
use std::collections::BTreeMap;

/// A phase whose voltage without any load is below this is taken not to be fed.
const LEAST_NO_LOAD_PU: f64 = 0.1;

/// What a case says about the phases of one bus. The symbols are those of [`Wiring`].
#[derive(Clone, Debug, PartialEq)]
pub struct PhaseSpec {
    /// Its phasors.
    pub phases: Phases,
    /// `Z`, on this bus's side of the ratio; zero at a source.
    pub impedance: DMatrix<Complex>,
    /// `N` row by row, with a column for each of the parent's phases. Empty for a line, on which each phase
    /// continues the parent's of the same digit.
    pub ratio: Vec<f64>,
    /// Which winding a session's `tap_pu` moves.
    pub tap_side: TapSide,
    /// `Y`.
    pub shunt: DMatrix<Complex>,
    /// At a source, the angle of each phase. Otherwise empty.
    pub angles_deg: Vec<f64>,
    /// Where each of its devices is connected.
    pub connections: BTreeMap<DeviceId, Connection>,
    /// The regulators and capacitors that it commands.
    pub steppers: Vec<Stepper>,
}

/// Why a bus's phases do not fit the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WiringError {
    /// A tree is balanced or unbalanced throughout.
    #[error("has phases where its parent has none, or none where its parent has")]
    Mixed,
    /// The ratio has the wrong size.
    #[error("needs a ratio with a row for each of its phases and a column for each of its parent's")]
    RatioSize,
    /// A phase has no voltage.
    #[error("has a phase that its parent does not feed")]
    Unfed,
    /// The angles do not match the phases.
    #[error("needs one angle for each phase if it is a source, and none if it is not")]
    Angles,
    /// A device has no place.
    #[error("has a device that is not connected to its phases")]
    Device,
}

impl PhaseSpec {
    /// The line with this branch's mean self-impedance, which gives a sense of its size.
    pub fn mean_line(&self, i_max_pu: Option<f64>) -> Line {
        let mean = self.impedance.trace().unscale(self.phases.count() as f64);
        Line { r_pu: mean.re, x_pu: mean.im, i_max_pu }
    }

    /// Its `ratio` in full, if its parent has these phases.
    pub fn ratio_from(&self, parent: &Phases) -> Vec<f64> {
        let of_line = self
            .phases
            .digits()
            .iter()
            .flat_map(|own| parent.digits().iter().map(move |theirs| f64::from(own == theirs)));
        if self.ratio.is_empty() { of_line.collect() } else { self.ratio.clone() }
    }

    /// The wiring of a source that is held at `voltage_pu`.
    pub(crate) fn as_source(&self, voltage_pu: f64) -> Result<Wiring, WiringError> {
        if self.angles_deg.len() != self.phases.count() {
            return Err(WiringError::Angles);
        }
        let phasors = self.angles_deg.iter().map(|angle| Complex::from_polar(voltage_pu, angle.to_radians()));
        Ok(self.wiring(Phasors::from_iterator(self.phases.count(), phasors), None))
    }

    /// The wiring of a bus that `parent` feeds. The parent is told which of its phases this bus is tied to.
    pub(crate) fn fed_by(&self, parent: &mut Wiring) -> Result<Wiring, WiringError> {
        let (own, theirs) = (self.phases.digits(), parent.phases.digits());
        let entries = self.ratio_from(&parent.phases);
        let ratio = match entries.len() {
            _ if !self.angles_deg.is_empty() => return Err(WiringError::Angles),
            size if size == own.len() * theirs.len() => {
                DMatrix::from_row_slice(own.len(), theirs.len(), &entries)
            }
            _ => return Err(WiringError::RatioSize),
        };
        let no_load = ratio.map(Complex::from) * &parent.no_load;
        if no_load.iter().any(|voltage| voltage.norm() < LEAST_NO_LOAD_PU) {
            return Err(WiringError::Unfed);
        }
        let tied: Vec<_> = (0..theirs.len()).filter(|&column| ratio.column(column).amax() > 0.0).collect();
        let branch = Branch {
            parent_phases: parent.phases.select(&tied),
            parent_no_load: parent.no_load.select_rows(&tied),
            ratio: ratio.select_columns(&tied),
            impedance: self.impedance.clone(),
            tap_side: self.tap_side,
        };
        parent
            .children
            .push(Tie { phases: branch.parent_phases.clone(), projection: onto_row_space(&branch.ratio) });
        Ok(self.wiring(no_load, Some(branch)))
    }

    /// The one that has given a bus its `wiring`, unless that is a source. The `ratio` is as the case wrote it.
    pub(crate) fn of_fed(wiring: &Wiring, ratio: Vec<f64>) -> Option<Self> {
        let branch = wiring.branch.as_ref()?;
        Some(Self {
            phases: wiring.phases.clone(),
            impedance: branch.impedance.clone(),
            ratio,
            tap_side: branch.tap_side,
            shunt: wiring.shunt.clone(),
            angles_deg: Vec::new(),
            connections: wiring.connections.clone(),
            steppers: wiring.steppers.clone(),
        })
    }

    fn wiring(&self, no_load: Phasors, branch: Option<Branch>) -> Wiring {
        let Self { phases, shunt, connections, steppers, .. } = self.clone();
        Wiring {
            phases,
            no_load,
            shunt,
            branch,
            children: Vec::new(),
            connections,
            steppers,
            position_ranges: Vec::new(),
            voltage_shares: Default::default(),
        }
    }
}

/// The orthogonal projection onto all the currents `Nᵀ I`.
fn onto_row_space(ratio: &DMatrix<f64>) -> DMatrix<f64> {
    const NEGLIGIBLE: f64 = 1e-10;
    if ratio.rank(NEGLIGIBLE) == ratio.ncols() {
        return DMatrix::identity(ratio.ncols(), ratio.ncols());
    }
    ratio.clone().pseudo_inverse(NEGLIGIBLE).expect("the threshold is positive") * ratio
}
