//! Summaries whose statement for the ranges has no slope.
//!
//! A tangent's error grows with its region, and the region must hold what that error does to the voltage. Behind a very wide range,
//! no region is large enough. But above [half of its voltage](super::floor), a leg's current is bounded by its power alone. So a bus
//! that is *flat* keeps its tangents for the expected point only. For the ranges it says that its current lies in one set, whatever
//! its voltage is. The first bus further in that is not flat goes back to one slope, which costs little since its region is narrow.

use super::enclosure::{Enclosure, Region, Scope, gains};
use feederwide_model::Zonotope;
use feederwide_model::padded::{Matrix, PerPhasor, Vector, phasors};

/// Some phasors, which may be another function for the ranges than at the expected point.
#[derive(Clone, Debug)]
pub struct Scoped {
    pub expected: Enclosure,
    pub ranged: Option<Box<Enclosure>>,
}

impl From<Enclosure> for Scoped {
    fn from(expected: Enclosure) -> Self {
        Self { expected, ranged: None }
    }
}

impl Scoped {
    pub fn of(&self, scope: Scope) -> &Enclosure {
        self.ranged.as_deref().filter(|_| scope == Scope::Ranges).unwrap_or(&self.expected)
    }

    pub fn map(&self, change: impl Fn(&Enclosure) -> Enclosure) -> Self {
        Self { expected: change(&self.expected), ranged: self.ranged.as_deref().map(change).map(Box::new) }
    }

    pub fn into_ranged(self) -> Enclosure {
        self.ranged.map_or(self.expected, |ranged| *ranged)
    }

    /// The expected function, with a spread that makes it hold for the ranges too, in this `region`. If it `is_flat`, it does so
    /// without its slope. Boxes lie along these `axes`.
    pub fn joined(self, region: &Region, is_flat: bool, axes: &Vector) -> Enclosure {
        let Self { expected, ranged: Some(ranged) } = self else { return self.expected };
        let kept = if is_flat { Matrix::zeros() } else { expected.slope };
        let rest = gains(&(ranged.slope - kept)) * region.widest()
            + (ranged.error - expected.error).sup(&PerPhasor::zeros());
        let more = Zonotope::from_iter([ranged.value - expected.value]) + around(&rest, axes);
        Enclosure { spread: ranged.spread + more, ..expected }
    }
}

/// A box about each of some discs, along these `axes`.
pub fn around(radii: &PerPhasor, axes: &Vector) -> Zonotope {
    let extents = Vec::from_iter(radii.iter().flat_map(|&radius| [radius; Zonotope::BOX_NUMBERS]));
    Zonotope::from_box(&extents, &phasors(axes))
}
