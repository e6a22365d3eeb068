//! Proves, bus by bus, that frozen setpoints keep the AC limits and cost within 1% of the optimum.
//!
//! Votes flow to the centre of the tree. Each bus merges its own [`Frozen`] setpoints with a [`Summary`] from
//! every neighbour but one, and passes the result to that one ([`summarise`]). The centre merges them all
//! ([`conclude`]). A summary has two halves:
//!
//! - the *primal* half encloses the exact AC power flow, and so gives the limits and an upper bound on the cost;
//! - the *dual* half is a lower bound on the optimum of the relaxation.
//!
//! Both hold whatever the solver's [`Estimate`] is: a poor one can delay a certificate, and cannot forge one.
//! `docs/certificate.md` says what is proved, and leads to the derivation of each half.

mod bus;
mod dual;
mod obstacle;
mod plane;
mod primal;
mod summary;
mod wire;

pub use obstacle::Obstacle;
pub use summary::Summary;

use bus::Bus;
use feederwide_model::{Estimate, Forecast, Port, Power, Site, tolerance};
use plane::Disc;
use serde::{Deserialize, Serialize};
use summary::Contents;

/// The share of each published tolerance that a certificate may use. The rest covers arithmetic in `f64`,
/// setpoints printed in decimal, and the accuracy of whoever checks them.
const USABLE: f64 = 0.95;

/// What one bus votes for.
#[derive(Clone, Copy, Debug)]
pub struct Frozen<'a> {
    /// The bus.
    pub site: &'a Site,
    /// Its share of the session's forecast.
    pub forecast: &'a Forecast,
    /// One setpoint for each of its devices.
    pub setpoints: &'a [Power],
    /// Its solver's estimate when the setpoints were frozen.
    pub estimate: Estimate,
}

/// What has been proved about a whole tree's setpoints.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certificate {
    /// Their cost is at most this.
    pub cost: f64,
    /// The optimum of the relaxation is at least this.
    pub bound: f64,
    /// Their cost exceeds the optimum by at most this share of the cost scale.
    pub gap_share: f64,
}

/// Merges a bus's own setpoints with what it `heard` on every port but `towards`, for sending on that port.
pub fn summarise(own: &Frozen, heard: &[(Port, Summary)], towards: Port) -> Result<Summary, Obstacle> {
    let bus = Bus::gather(own, heard, Some(towards))?;
    let contents = match &own.site.line {
        Some(line) if own.site.parent_port() == Some(towards) => bus.as_subtree(line)?,
        _ => {
            let (primal, dual) = bus.with_upstream(None)?;
            Contents::Upstream(primal, dual)
        }
    };
    Summary::of(&contents).ok_or(Obstacle::Residual)
}

/// Judges the whole tree from a bus's own setpoints and what it `heard` on every port.
pub fn conclude(own: &Frozen, heard: &[(Port, Summary)]) -> Result<Certificate, Obstacle> {
    let (certificate, inexact) = bound_cost_and_diagnose(own, heard)?;
    if certificate.gap_share <= USABLE * tolerance::COST_SHARE {
        Ok(certificate)
    } else {
        Err(if inexact { Obstacle::Inexact } else { Obstacle::CostGap })
    }
}

/// Like [`conclude`], but gives the bounds on the cost however far apart they are. It is for measuring.
pub fn bound_cost(own: &Frozen, heard: &[(Port, Summary)]) -> Result<Certificate, Obstacle> {
    bound_cost_and_diagnose(own, heard).map(|(certificate, _)| certificate)
}

/// Proves the limits and bounds the cost. Also tells whether fictitious losses would explain a gap.
fn bound_cost_and_diagnose(own: &Frozen, heard: &[(Port, Summary)]) -> Result<(Certificate, bool), Obstacle> {
    let (primal, dual) = Bus::gather(own, heard, None)?.with_upstream(Some(Disc::ORIGIN))?;
    let (cost, bound, load) = (primal.cost(), dual.bound(), primal.fixed_load());
    // The optimum may be anywhere above the bound, but the allowed cost only rises with it.
    let gap = (cost - bound) / tolerance::cost_scale(bound, load);
    let gap_share = if gap.is_nan() { f64::INFINITY } else { gap.max(0.0) };
    let inexact = dual.fictitious_gain() >= 0.5 * tolerance::COST_SHARE * tolerance::cost_scale(cost, load);
    Ok((Certificate { cost, bound, gap_share }, inexact))
}
