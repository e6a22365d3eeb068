//! Synthetic cases of any size, depth and shape, with uneven load and a day of sun, cloud and prices.
//!
//! One [`Recipe`] gives one case, on any machine. The default is a network like Harrowmere's: 12,000 buses on
//! eight feeders up to 300 deep, with so much solar that it would break the limits at noon, and so much load
//! that it would break them in the evening.

mod customers;
mod day;
mod lines;
mod region;
mod sampler;
mod shape;

pub use customers::draw_device;
pub use day::{CLEAR_SKY_SHARE, Day};
pub use region::{REGION_BUSES, REGION_TREES, generate_region, region_depth};
pub use sampler::Sampler;
pub use shape::Shape;

use crate::{BusSpec, Case, Conditions, Network};
use feederwide_model::{BusId, Charge, DeviceKind};

const SOURCE_VOLTAGE_PU: f64 = 1.02;
const VOLTAGE_BAND_PU: (f64, f64) = (0.95, 1.05);

/// What to generate.
#[derive(Clone, Debug, PartialEq)]
pub struct Recipe {
    /// The number of buses, with the source.
    pub buses: usize,
    /// The hops from the source to the deepest bus. A chain and a star have no choice, and ignore it.
    pub depth: usize,
    /// How the buses are joined.
    pub shape: Shape,
    /// The hour of the day of the first session.
    pub start_hour: f64,
    /// The number of sessions, five minutes apart.
    pub sessions: usize,
    /// The further price of energy lost in lines.
    pub loss_price: f64,
    /// The seed of every random choice.
    pub seed: u64,
}

impl Default for Recipe {
    fn default() -> Self {
        Self {
            buses: 12_000,
            depth: 300,
            shape: Shape::Feeders,
            start_hour: 11.0,
            sessions: 12,
            loss_price: 50.0,
            seed: 1,
        }
    }
}

/// Why a recipe cannot be followed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecipeError {
    /// The shape needs more buses to reach its depth.
    #[error("{buses} buses are too few for this shape and depth, which need {needed}")]
    TooFewBuses {
        /// The buses asked for.
        buses: usize,
        /// The fewest that would do.
        needed: usize,
    },
    /// A number makes no sense.
    #[error("{0}")]
    OutOfRange(&'static str),
}

impl Recipe {
    fn check(&self) -> Result<(), RecipeError> {
        if self.sessions == 0 || self.depth == 0 {
            return Err(RecipeError::OutOfRange("the sessions and the depth must be at least 1"));
        }
        if !((0.0..=24.0).contains(&self.start_hour) && self.loss_price.is_finite()) {
            return Err(RecipeError::OutOfRange(
                "the start must be an hour from 0 to 24, and the loss price finite",
            ));
        }
        Ok(())
    }
}

/// Follows a recipe.
pub fn generate(recipe: &Recipe) -> Result<Case, RecipeError> {
    Ok(generate_both(recipe)?.0)
}

/// The same with planning rows, for a case that is to be made [unbalanced](Case::unbalanced).
pub fn generate_planned(recipe: &Recipe) -> Result<Case, RecipeError> {
    generate_both(recipe).map(|(case, typical)| case.with_planning(typical))
}

fn generate_both(recipe: &Recipe) -> Result<(Case, Conditions), RecipeError> {
    recipe.check()?;
    let mut sampler = Sampler::new(recipe.seed, 0);
    let parents = shape::grow(recipe.shape, recipe.buses, recipe.depth, &mut sampler)?;
    let customers = customers::Customers::draw(parents.len(), &mut sampler);
    let lines = lines::size(&parents, &customers, &mut sampler);
    let specs = customers.devices.iter().enumerate().map(|(bus, devices)| {
        let (v_min_pu, v_max_pu) =
            if bus == 0 { (SOURCE_VOLTAGE_PU, SOURCE_VOLTAGE_PU) } else { VOLTAGE_BAND_PU };
        let feed = (bus > 0).then(|| (BusId(parents[bus] as u64), lines[bus]));
        BusSpec { devices: devices.clone(), ..BusSpec::new(BusId(bus as u64), feed, v_min_pu, v_max_pu) }
    });
    let network = Network::new(specs.collect()).expect("a grown tree is radial");
    let peaks: Vec<_> = network.sites().iter().map(|site| customers.peaks[site.bus.0 as usize]).collect();
    let day = Day::new(&network, &peaks, recipe.seed);
    let conditions = day.sessions(recipe.start_hour, recipe.sessions, recipe.loss_price);
    let typical = day.typical(recipe.start_hour);
    Ok((Case::new(network, conditions), typical))
}

/// A case of this many `trees`, which share the recipe's buses equally. Each follows the rest of it with a seed of its own.
pub fn generate_trees(recipe: &Recipe, trees: usize) -> Result<Case, RecipeError> {
    if !(1..=recipe.buses).contains(&trees) {
        return Err(RecipeError::OutOfRange("there must be a tree, and no more trees than buses"));
    }
    let (mut specs, mut sessions) = (Vec::new(), Vec::<Conditions>::new());
    for tree in 0..trees {
        let (buses, first) = ((recipe.buses - specs.len()) / (trees - tree), specs.len() as u64);
        let seed = recipe.seed.wrapping_add((tree as u64) << 32);
        let (network, own) = generate(&Recipe { buses, seed, ..recipe.clone() })?.into_parts();
        for mut spec in network.specs() {
            // A tree has fewer devices than buses, so their numbers too can follow on from its first bus.
            spec.bus.0 += first;
            spec.feed.iter_mut().for_each(|(parent, _)| parent.0 += first);
            spec.devices.iter_mut().for_each(|device| device.id.0 += first);
            specs.push(spec);
        }
        if tree == 0 {
            sessions = own;
        } else {
            for (all, own) in sessions.iter_mut().zip(own) {
                all.loads.extend(own.loads);
                all.ranges.extend(own.ranges);
            }
        }
    }
    Ok(Case::new(Network::new(specs).expect("each tree is radial"), sessions))
}

/// Gives each battery a capacity of `hours` at its rating, half full.
pub fn with_capacities(case: Case, hours: f64) -> Case {
    let devices = case.network().devices().iter().enumerate();
    let batteries = devices.filter(|(_, (_, device))| device.kind == DeviceKind::Battery);
    let charges = batteries
        .map(|(index, (_, device))| (index, Charge { capacity_mwh: hours * device.s_max_mva, soc: 0.5 }))
        .collect();
    case.with_charges(charges)
}
