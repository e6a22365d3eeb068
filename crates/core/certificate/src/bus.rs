//! One bus's part in a vote: both halves of its own state, merged with what it has heard.

use crate::plane::Disc;
use crate::summary::Contents;
use crate::{Frozen, Obstacle, Summary, dual, primal};
use feederwide_model::{Estimate, Line, Port, Site};

/// A bus together with the subtrees that it has heard from, and the rest of the tree if it has heard from that.
pub struct Bus<'a> {
    own: Frozen<'a>,
    primal: primal::Downstream,
    dual: dual::Downstream,
    upstream: Option<(primal::Upstream, dual::Upstream)>,
}

impl<'a> Bus<'a> {
    /// `heard` must hold one summary for each port but `towards`.
    pub fn gather(
        own: &Frozen<'a>,
        heard: &[(Port, Summary)],
        towards: Option<Port>,
    ) -> Result<Self, Obstacle> {
        if !is_usable(&own.estimate) || !covers_every_port(own.site, heard, towards) {
            return Err(Obstacle::Residual);
        }
        let corrected = dual::corrected(own);
        let own = Frozen { estimate: corrected.unwrap_or(own.estimate), ..*own };
        let mut bus = Self {
            own,
            primal: primal::Downstream::own(&own)?,
            dual: dual::Downstream::own(&own),
            upstream: None,
        };
        if corrected.is_some() {
            bus.dual.suspect_fictitious_losses();
        }
        for (port, summary) in heard {
            match (summary.contents(), own.site.parent_port() == Some(*port)) {
                (Contents::Downstream(primal, dual), false) => {
                    bus.primal.join(&primal);
                    bus.dual.join(&dual, &own);
                }
                (Contents::Upstream(primal, dual), true) => bus.upstream = Some((primal, dual)),
                _ => return Err(Obstacle::Residual),
            }
        }
        Ok(bus)
    }

    /// Describes this bus and its subtrees as the parent sees them through `line`.
    pub fn as_subtree(&self, line: &Line) -> Result<Contents, Obstacle> {
        assert!(self.upstream.is_none(), "a subtree does not contain the source");
        let (primal, current) = self.primal.across(line, &self.own.estimate)?;
        Ok(Contents::Downstream(
            primal,
            self.dual.across(&dual::DualLine::new(&self.own, line, current), &self.own),
        ))
    }

    /// Describes this bus and all that it has heard, the source included, as a function of a further outflow.
    pub fn with_upstream(
        &self,
        outflow: Option<Disc>,
    ) -> Result<(primal::Upstream, dual::Upstream), Obstacle> {
        let own = &self.own;
        let (Some(line), Some((primal, dual))) = (&own.site.line, &self.upstream) else {
            assert!(own.site.line.is_none(), "only the source has nothing upstream");
            return Ok((
                primal::Upstream::source(own, &self.primal, outflow)?,
                dual::Upstream::source(own, &self.dual),
            ));
        };
        let (primal, current) = primal.across(line, &self.primal, &own.estimate, outflow)?;
        Ok((primal, dual.across(&dual::DualLine::new(own, line, current), &self.dual, &own.estimate)))
    }
}

/// Numbers so large that `f64` could not cancel them again are refused, as are NaNs.
fn is_usable(estimate: &Estimate) -> bool {
    let Estimate { v, inflow, price_p, price_q, price_v, size_mva, price_resolution, .. } = *estimate;
    let multipliers = [price_v, estimate.voltage_multiplier, estimate.current_multiplier];
    let others = [v, inflow.p, inflow.q, price_p, price_q, size_mva, price_resolution];
    others.iter().all(|number| number.abs() < 1e9) && multipliers.iter().all(|number| number.abs() < 1e13)
}

fn covers_every_port(site: &Site, heard: &[(Port, Summary)], towards: Option<Port>) -> bool {
    let mut ports: Vec<Port> = heard.iter().map(|(port, _)| *port).chain(towards).collect();
    ports.sort_unstable();
    site.parent_port().is_none_or(|parent| ports.contains(&parent))
        && ports.into_iter().eq(0..site.neighbours.len())
}
