//! Finds the line in which the relaxation seems to gain most from fictitious losses.
//!
//! This proves nothing. It only tells the operator where to look when a cost is not proved.

use crate::Frozen;
use crate::dual::{estimated_kappa, smoothing};
use crate::plane::{impedance, vector};
use crate::wire::{Reader, Writer};
use feederwide_model::BusId;

/// Lines on one side of a cut in which more current would pay, at the solver's prices.
#[derive(Clone, Copy, Debug)]
pub struct FictitiousLosses {
    /// What all of them together would gain. It is infinite if it pays clearly in an unrated line.
    pub gain: f64,
    pub worst: Suspect,
}

/// One such line. The fields are in the order in which they count.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Suspect {
    pub is_unrated: bool,
    /// What a rated line would gain in all, or an unrated one for each MVA that it wasted.
    severity: f64,
    /// The bus that the line feeds.
    pub line: BusId,
}

impl FictitiousLosses {
    /// Those in the bus's own line.
    pub fn own(own: &Frozen) -> Option<Self> {
        let (line, estimate) = (own.site.line?, &own.estimate);
        let per_l = -estimated_kappa(own, &line);
        let per_mva = Some(per_l / impedance(&line).norm()).filter(|per_mva| *per_mva > 0.0)?;
        let pays_clearly = per_mva > smoothing(estimate);
        let (gain, severity) = match line.i_max_pu {
            None => (if pays_clearly { f64::INFINITY } else { 0.0 }, per_mva),
            Some(i_max) => {
                let spare_l = (i_max * i_max - vector(estimate.inflow).norm_squared() / estimate.v).max(0.0);
                Some((per_l * spare_l, per_l * spare_l)).filter(|(gain, _)| pays_clearly && *gain > 0.0)?
            }
        };
        Some(Self {
            gain,
            worst: Suspect { is_unrated: line.i_max_pu.is_none(), severity, line: own.site.bus },
        })
    }

    /// The same, given whether any prices turned out to be dual feasible. If none did, an unrated line is to blame,
    /// however little the losses in it seemed to pay.
    pub fn given_feasibility(self, is_feasible: bool) -> Self {
        if self.worst.is_unrated && !is_feasible { Self { gain: f64::INFINITY, ..self } } else { self }
    }

    pub fn plus(self, other: Self) -> Self {
        let worst = if other.worst > self.worst { other.worst } else { self.worst };
        Self { gain: self.gain + other.gain, worst }
    }

    pub fn write(&self, out: &mut Writer) {
        out.up(self.gain);
        out.byte(self.worst.is_unrated.into());
        out.up(self.worst.severity);
        out.bus(self.worst.line);
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let gain = input.extended().filter(|gain| *gain >= 0.0)?;
        let worst =
            Suspect { is_unrated: input.byte()? != 0, severity: input.extended()?, line: input.bus()? };
        Some(Self { gain, worst })
    }
}
