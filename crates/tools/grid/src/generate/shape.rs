//! Growing a tree. Bus 0 is the source, and parents come before their children.

use super::{RecipeError, Sampler};
use strum::{VariantArray, VariantNames};

/// How the buses of a generated tree are joined.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, VariantArray, VariantNames,
)]
#[strum(serialize_all = "lowercase", parse_err_ty = String, parse_err_fn = unknown)]
pub enum Shape {
    /// Up to eight feeders with laterals, the second half as deep as the first: a diameter of 1.5 depths.
    Feeders,
    /// As `Feeders`, but two have the full depth: a diameter of 2 depths.
    Twin,
    /// One feeder with laterals.
    Feeder,
    /// One trunk, with every other bus directly on it.
    Comb,
    /// One trunk, with every other bus directly on one of a few hubs.
    Hubs,
    /// Every bus joined to a random earlier one.
    Bushy,
    /// One line of buses.
    Chain,
    /// Every bus directly on the source.
    Star,
}

impl Shape {
    /// Every shape.
    pub const ALL: &[Self] = <Self as VariantArray>::VARIANTS;
}

fn unknown(_name: &str) -> String {
    format!("the shapes are {}", <Shape as VariantNames>::VARIANTS.join(", "))
}

/// The depth of each feeder, as a share of the deepest.
const FEEDER_DEPTHS: [f64; 8] = [1.0, 0.5, 0.4, 0.33, 0.27, 0.2, 0.17, 0.13];

/// The parent of each bus. The source's entry is 0.
pub(super) fn grow(
    shape: Shape,
    buses: usize,
    depth: usize,
    sampler: &mut Sampler,
) -> Result<Vec<usize>, RecipeError> {
    let depth = match shape {
        Shape::Chain => buses.saturating_sub(1).max(1),
        Shape::Star => 1,
        _ => depth,
    };
    let needed = depth.saturating_mul(if shape == Shape::Twin { 2 } else { 1 }).saturating_add(1);
    if buses < needed {
        return Err(RecipeError::TooFewBuses { buses, needed });
    }
    let mut tree = Growth { parents: vec![0], levels: vec![0] };
    match shape {
        _ if depth == 1 => tree.attach_until(buses, depth, |_| (0, 1)),
        Shape::Feeders | Shape::Twin | Shape::Feeder => {
            tree.feeders(buses, &trunks(shape, buses, depth), sampler)
        }
        Shape::Comb | Shape::Hubs | Shape::Bushy | Shape::Chain | Shape::Star => {
            tree.chain(0, depth);
            let hubs = [(); 3].map(|()| sampler.index(1..depth));
            tree.attach_until(buses, depth, |grown| match shape {
                Shape::Comb => (sampler.index(1..depth), 1),
                Shape::Hubs => (hubs[sampler.index(0..3).min(sampler.index(0..3))], 1),
                _ => (sampler.index(0..grown), 1),
            });
        }
    }
    Ok(tree.parents)
}

/// The depths of as many feeders as the buses allow.
fn trunks(shape: Shape, buses: usize, depth: usize) -> Vec<usize> {
    let mut depths = FEEDER_DEPTHS.map(|share| ((share * depth as f64).round() as usize).max(2)).to_vec();
    match shape {
        Shape::Twin => depths[1] = depth,
        Shape::Feeder => depths.truncate(1),
        _ => {}
    }
    while depths.iter().sum::<usize>() >= buses {
        depths.pop();
    }
    depths
}

struct Growth {
    parents: Vec<usize>,
    levels: Vec<usize>,
}

impl Growth {
    fn chain(&mut self, mut from: usize, length: usize) {
        for _ in 0..length {
            self.parents.push(from);
            self.levels.push(self.levels[from] + 1);
            from = self.parents.len() - 1;
        }
    }

    /// Adds chains until there are `buses`. Given the number so far, `choose` says from where and how long.
    fn attach_until(&mut self, buses: usize, depth: usize, mut choose: impl FnMut(usize) -> (usize, usize)) {
        while self.parents.len() < buses {
            let (from, length) = choose(self.parents.len());
            self.chain(from, length.min(depth - self.levels[from]).min(buses - self.parents.len()));
        }
    }

    /// Trunks with laterals off laterals. A feeder's share of the laterals grows with the root of its depth.
    fn feeders(&mut self, buses: usize, depths: &[usize], sampler: &mut Sampler) {
        let mut spare = buses - 1 - depths.iter().sum::<usize>();
        for (feeder, &depth) in depths.iter().enumerate() {
            let weights: f64 = depths[feeder..].iter().map(|&depth| (depth as f64).sqrt()).sum();
            let laterals = (spare as f64 * (depth as f64).sqrt() / weights).round() as usize;
            spare -= laterals;
            let first = self.parents.len();
            self.chain(0, depth);
            self.attach_until(first + depth + laterals, depth, |grown| {
                (sampler.index(first..grown), 1 + (6.0 * sampler.factor(1.0)) as usize)
            });
        }
    }
}
