//! One bus's part in one lower bound.

use super::correction::{corrected, uncapped};
use super::{Downstream, DualLine, Upstream, toll};
use crate::Frozen;
use crate::plane::Vec2;
use crate::tuning::{MIN_KAPPA_SHARE, UNCAPPED_MIN_KAPPA_SHARE};
use feederwide_model::Line;

/// A bus together with the subtrees that it has heard from, and the rest of the tree if it has heard from that.
pub struct Part<'a> {
    own: Frozen<'a>,
    min_kappa_share: f64,
    rest: Downstream,
    upstream: Option<Upstream>,
}

impl<'a> Part<'a> {
    /// The bus alone, in the bound from the solver's multipliers.
    pub fn main(own: &Frozen<'a>) -> Self {
        Self::new(*own, MIN_KAPPA_SHARE)
    }

    /// The bus alone, in the bound without upper voltage limits.
    pub fn uncapped(own: &Frozen<'a>) -> Self {
        Self::new(Frozen { estimate: uncapped(own.estimate), ..*own }, UNCAPPED_MIN_KAPPA_SHARE)
    }

    fn new(own: Frozen<'a>, min_kappa_share: f64) -> Self {
        let own = Frozen { estimate: corrected(&own), ..own };
        Self { own, min_kappa_share, rest: Downstream::own(&behind_toll(&own)), upstream: None }
    }

    pub fn join(&mut self, subtree: &Downstream) {
        self.rest.join(subtree, &behind_toll(&self.own));
    }

    pub fn hear_upstream(&mut self, upstream: Upstream) {
        self.upstream = Some(upstream);
    }

    /// The bus and its subtrees, as the parent sees them through `line`. `g` is the line's likely `S / v`.
    pub fn as_subtree(&self, line: &Line, g: Vec2) -> Downstream {
        self.rest.before_toll(&self.own).across(
            &DualLine::new(&self.own, line, g),
            &self.own,
            self.min_kappa_share,
        )
    }

    /// The bus and all that it has heard, as seen from a further subtree.
    pub fn with_upstream(&self, g: Vec2) -> Upstream {
        match self.own.site.line.zip(self.upstream) {
            Some((line, upstream)) => upstream.across(
                &DualLine::new(&self.own, &line, g),
                &self.rest.before_toll(&self.own),
                &self.own,
            ),
            None => {
                assert!(self.own.site.line.is_none(), "only the source has nothing upstream");
                Upstream::source(&self.own, &self.rest)
            }
        }
    }
}

/// The bus with the price that its loads, devices and subtrees pay.
fn behind_toll<'a>(own: &Frozen<'a>) -> Frozen<'a> {
    let mut behind = *own;
    behind.estimate.price_p += toll(own).price;
    behind
}
