//! One region of a distributor: several unbalanced trees of uneven size, each from its zone substation down to every meter.
//!
//! [`plan`] lays out a tree and its customers, and [`sizing`] builds its lines so that limits bind and can still be kept.

mod plan;
mod sizing;

use super::{Day, Recipe, RecipeError, Sampler};
use crate::{Case, Network};
use feederwide_model::{PhaseLoad, Power};
use plan::Plan;

/// The buses of a whole region.
pub const REGION_BUSES: usize = 120_000;

/// The relative sizes of its trees. With more than ten they repeat.
pub const REGION_TREES: [usize; 10] = [40, 24, 16, 12, 9, 7, 5, 4, 2, 1];

/// Room for two feeders with a few homes each.
const LEAST_TREE_BUSES: usize = 20;

/// A region of this many `trees`, which share the recipe's buses. Its depth is that of the largest, as far as a tenth of
/// that tree's buses reach. Its shape is ignored.
pub fn generate_region(recipe: &Recipe, trees: usize) -> Result<Case, RecipeError> {
    recipe.check()?;
    let sizes = tree_sizes(recipe.buses, trees)?;
    let (mut specs, mut loads) = (Vec::new(), Vec::new());
    for (tree, &buses) in (1..).zip(&sizes) {
        let depth = recipe.depth as f64 * (buses as f64 / sizes[0] as f64).powf(0.4);
        let mut sampler = Sampler::new(recipe.seed, tree << 32);
        let plan = Plan::draw(specs.len(), buses, (depth as usize).min(buses / 10), &mut sampler);
        specs.extend(sizing::build(&plan, &mut sampler));
        loads.extend(plan.buses.iter().map(|bus| PhaseLoad::new(bus.connection, bus.peak)));
    }
    let network = Network::new(specs).expect("each tree has been built once already");
    let loads = Vec::from_iter(network.sites().iter().map(|site| loads[site.bus.0 as usize]));
    let peaks = Vec::from_iter(loads.iter().map(|part| part.load));
    let day = Day::new(&network, &peaks, recipe.seed);
    let mut sessions = day.sessions(recipe.start_hour, recipe.sessions, recipe.loss_price);
    let mut typical = day.typical(recipe.start_hour);
    for session in sessions.iter_mut().chain([&mut typical]) {
        for (bus, &part) in loads.iter().enumerate().filter(|(_, part)| part.load != Power::default()) {
            session.add_phase_load(bus, PhaseLoad { load: session.loads[bus], ..part });
        }
    }
    Ok(Case::new(network, sessions).with_planning(typical))
}

/// The depth that suits the largest tree of such a region: 300 for 40,000 buses, and 68 for 1,000.
pub fn region_depth(buses: usize, trees: usize) -> usize {
    let largest = tree_sizes(buses, trees).map_or(buses, |sizes| sizes[0]);
    (300.0 * (largest as f64 / 40_000.0).powf(0.4)).clamp(1.0, 300.0) as usize
}

fn tree_sizes(buses: usize, trees: usize) -> Result<Vec<usize>, RecipeError> {
    if !(1..=10_000).contains(&trees) {
        return Err(RecipeError::OutOfRange("there must be from 1 to 10,000 trees"));
    }
    let weights = || REGION_TREES.into_iter().cycle().take(trees);
    let (all, least) = (weights().sum::<usize>(), weights().min().unwrap_or(1));
    let needed = (LEAST_TREE_BUSES * all).div_ceil(least);
    if buses < needed {
        return Err(RecipeError::TooFewBuses { buses, needed });
    }
    let mut sizes = Vec::from_iter(weights().map(|weight| buses.saturating_mul(weight) / all));
    sizes[0] += buses - sizes.iter().sum::<usize>();
    Ok(sizes)
}
