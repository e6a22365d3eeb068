//! The limits of a network, and by how much one is missed.

use crate::{BusId, KW_PER_MW, tolerance};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::fmt;
use strum::{Display, EnumString};

/// The limits that a bus has.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display, EnumString,
)]
pub enum Limit {
    /// Its `v_max_pu`.
    #[serde(rename = "v_max")]
    #[strum(serialize = "v_max")]
    VoltageHigh,
    /// Its `v_min_pu`.
    #[serde(rename = "v_min")]
    #[strum(serialize = "v_min")]
    VoltageLow,
    /// The `i_max_pu` of the line that feeds it.
    #[serde(rename = "i_max")]
    #[strum(serialize = "i_max")]
    Current,
    /// A session's [bound](crate::FlowLimit) on the real power that it takes in. That never gives way.
    #[serde(rename = "import_max")]
    #[strum(serialize = "import_max")]
    Import,
    /// Likewise on what it gives out.
    #[serde(rename = "export_max")]
    #[strum(serialize = "export_max")]
    Export,
}

impl Limit {
    /// The three that a case gives it.
    pub const ALL: [Self; 3] = [Self::VoltageHigh, Self::VoltageLow, Self::Current];

    /// 1 for an upper limit, and -1 for a lower one.
    pub fn sign(self) -> f64 {
        if matches!(self, Self::VoltageLow | Self::Export) { -1.0 } else { 1.0 }
    }

    /// The magnitude that exceeds the limit `at` by `excess`, in the units of [`tolerance`](Self::tolerance).
    pub fn beyond(self, at: f64, excess: f64) -> f64 {
        if self == Self::Current { at * (1.0 + excess) } else { (at + self.sign() * excess).max(0.0) }
    }

    /// By how much `magnitude` exceeds the limit `at`, in those units.
    pub fn excess(self, at: f64, magnitude: f64) -> f64 {
        if self == Self::Current { magnitude / at - 1.0 } else { self.sign() * (magnitude - at) }
    }

    /// By how much it may be exceeded: per unit for a voltage, and as a share of the rating for a current.
    /// For real power it is the least of the usual ones, in MW.
    pub fn tolerance(self) -> f64 {
        match self {
            Self::VoltageHigh | Self::VoltageLow => tolerance::VOLTAGE_PU,
            Self::Current => tolerance::CURRENT_SHARE,
            Self::Import | Self::Export => tolerance::LEAST_FLOW_MW,
        }
    }
}

/// How far a vote lets the power flow go, for one limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// To the edge of its margin, or without one to the limit.
    #[default]
    Kept,
    /// To the limit.
    InMargin,
    /// This many tolerances beyond the limit.
    Beyond(u16),
}

/// What a bus declares in a vote, for each of [`Limit::ALL`]. The proof covers that, to the usual tolerance, and
/// charges for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration(pub [Reach; 3]);

impl Declaration {
    /// What it says of one limit.
    pub fn of(self, limit: Limit) -> Reach {
        self.0.get(limit as usize).copied().unwrap_or_default()
    }

    /// For each limit, whichever goes further.
    pub fn or(self, other: Self) -> Self {
        Self(Limit::ALL.map(|limit| self.of(limit).max(other.of(limit))))
    }

    /// Only what goes further than the `other`.
    pub fn beyond(self, other: Self) -> Self {
        Self(
            Limit::ALL
                .map(|limit| if self.of(limit) > other.of(limit) { self.of(limit) } else { Reach::Kept }),
        )
    }

    /// The limits of this `bus` that it declares to be exceeded.
    pub fn violations(self, bus: BusId) -> Vec<Violation> {
        let exceeded = |limit| match self.of(limit) {
            Reach::Beyond(tolerances) => Some(Violation { tolerances: Reverse(tolerances), limit, bus }),
            _ => None,
        };
        Limit::ALL.into_iter().filter_map(exceeded).collect()
    }
}

/// A limit that the devices cannot keep. The worst sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Violation {
    /// The excess, rounded up to whole tolerances.
    tolerances: Reverse<u16>,
    /// Which.
    pub limit: Limit,
    /// Whose.
    pub bus: BusId,
}

impl Violation {
    /// `excess` is in the units of [`Limit::tolerance`].
    pub fn new(bus: BusId, limit: Limit, excess: f64) -> Self {
        Self { tolerances: Reverse((excess / limit.tolerance() - 1e-9).ceil() as u16), limit, bus }
    }

    /// With one tolerance more, which a proof may use beyond what was declared.
    pub fn with_tolerance(self) -> Self {
        Self { tolerances: Reverse(self.tolerances().saturating_add(1)), ..self }
    }

    /// The excess in whole tolerances.
    pub fn tolerances(self) -> u16 {
        self.tolerances.0
    }

    /// The excess, in the units of [`Limit::tolerance`].
    pub fn excess(self) -> f64 {
        // A quotient prints as the short decimal that it stands for.
        f64::from(self.tolerances.0) / self.limit.tolerance().recip()
    }

    /// If that was declared, the excess that is proved not to be passed. The proof has its tolerance on top.
    pub fn proved_excess(self) -> f64 {
        (f64::from(self.tolerances.0) + 1.0) / self.limit.tolerance().recip()
    }
}

/// The alternate form, `{:#}`, is for one that was declared, and so is an upper bound.
impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bus = self.bus;
        let (is, excess) =
            if f.alternate() { ("may be up to", self.proved_excess()) } else { ("stays", self.excess()) };
        match self.limit {
            Limit::VoltageHigh => write!(f, "the voltage at bus {bus} {is} {excess:.3} pu above its limit"),
            Limit::VoltageLow => write!(f, "the voltage at bus {bus} {is} {excess:.3} pu below its limit"),
            Limit::Current => {
                write!(f, "the current to bus {bus} {is} {:.1}% above its limit", 100.0 * excess)
            }
            Limit::Import | Limit::Export => {
                let way = if self.limit == Limit::Import { "import" } else { "export" };
                write!(
                    f,
                    "the {way} at bus {bus} {is} {:.0} kW above its limit or target",
                    excess * KW_PER_MW
                )
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Line, Site};

    #[test]
    fn a_mark_shows_all_that_the_proof_allows() {
        let line = Some(Line { r_pu: 0.1, x_pu: 0.1, i_max_pu: None });
        let cost =
            Site { line, v_max_pu: 1.05, ..Site::new(BusId(1)) }.limit_cost(Limit::VoltageHigh).unwrap();
        let mark = Violation::new(BusId(1), Limit::VoltageHigh, 0.003);
        let allowed_pu = cost.bound_for_ranges(Reach::Kept, Reach::Beyond(mark.tolerances()), 0.99);
        assert!(allowed_pu < 1.05 + mark.proved_excess());
        assert!(format!("{mark:#}").contains("up to 0.004 pu"));
    }
}
