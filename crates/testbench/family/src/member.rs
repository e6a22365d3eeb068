//! Which networks are in the family, and the steps that build one.

use crate::draft::{self, Draft};
use crate::{Quirk, customers, lines, load_scaling, market, ratings};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, RecipeError, Sampler, Shape, generate};
use std::collections::BTreeSet;

/// With [`Quirk::Swings`], the five-minute slots from one session to the next.
const SWING_SLOTS: usize = 27;

/// A network with quirks.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    /// The ordinary network that it starts from; in a forest, its largest tree.
    pub recipe: Recipe,
    /// How it differs.
    pub quirks: BTreeSet<Quirk>,
}

impl Member {
    /// A member of the standard family. Quirks take turns to come first, so any 27 in a row have them all.
    pub fn numbered(number: u64) -> Self {
        let mut sampler = Sampler::new(number, 100);
        let mut quirks = BTreeSet::from([Quirk::ALL[(number % Quirk::ALL.len() as u64) as usize]]);
        quirks.extend((0..sampler.index(0..5)).map(|_| sampler.pick(Quirk::ALL)));
        let (shape, depth, buses) = draw_layout(number, &mut sampler);
        let start_hour = match sampler.index(0..10) {
            _ if quirks.contains(&Quirk::Swings) => sampler.between(7.0, 10.0),
            _ if quirks.contains(&Quirk::Cloud) => sampler.between(10.5, 13.5),
            0..4 => sampler.between(17.5, 20.0),
            4 => sampler.between(0.0, 24.0),
            // Without a loss price, noon's relaxation nearly always invents losses.
            5..9 if quirks.contains(&Quirk::ZeroLossPrice) => sampler.between(17.5, 20.0),
            _ => sampler.between(10.0, 14.0),
        };
        let loss_price = sampler.pick(&[20.0, 50.0, 50.0, 100.0, 100.0, 300.0]);
        Self {
            recipe: Recipe { buses, depth, shape, start_hour, sessions: 6, loss_price, seed: number },
            quirks,
        }
    }

    /// A name that says what it is, such as `017-comb120-linear-nested`.
    pub fn name(&self) -> String {
        let Recipe { seed, shape, depth, .. } = self.recipe;
        self.quirks.iter().fold(format!("{seed:03}-{shape}{depth}"), |name, quirk| format!("{name}-{quirk}"))
    }

    /// Builds it, which takes a few dozen central solves.
    pub fn build(&self) -> Result<Case, RecipeError> {
        let mut sampler = Sampler::new(self.recipe.seed, 101);
        let mut recipes = vec![self.recipe.clone()];
        if self.has(Quirk::Forest) {
            recipes.extend((0..sampler.index(1..5)).map(|_| self.companion(&mut sampler)));
        }
        let trees = recipes.iter().map(|recipe| self.build_tree(recipe, &mut sampler));
        Ok(draft::join(trees.collect::<Result<_, _>>()?, &mut sampler))
    }

    pub(crate) fn has(&self, quirk: Quirk) -> bool {
        self.quirks.contains(&quirk)
    }

    /// A further, smaller tree for a forest. Some are a single line.
    fn companion(&self, sampler: &mut Sampler) -> Recipe {
        let buses = sampler.magnitude(2.0, 300.0) as usize;
        let depth = sampler.index(1..(buses / 3).max(2));
        let shape = sampler.pick(&[Shape::Feeders, Shape::Feeder, Shape::Bushy, Shape::Chain, Shape::Star]);
        Recipe { buses, depth, shape, seed: sampler.index(0..1 << 30) as u64, ..self.recipe.clone() }
    }

    fn build_tree(&self, recipe: &Recipe, sampler: &mut Sampler) -> Result<Draft, RecipeError> {
        let stride = if self.has(Quirk::Swings) { SWING_SLOTS } else { 1 };
        let ordinary =
            generate(&Recipe { sessions: recipe.sessions.saturating_mul(stride), ..recipe.clone() })?;
        let mut draft = Draft::of(&ordinary, stride);
        lines::place_transformers(self, &mut draft, sampler);
        customers::vary(self, &mut draft, sampler);
        market::vary(self, &mut draft, sampler);
        lines::engineer(self, &mut draft, sampler);
        load_scaling::make_feasible(&mut draft);
        ratings::assign(self, &mut draft, sampler);
        load_scaling::make_feasible(&mut draft);
        load_scaling::push_to_the_edge(self, &mut draft, sampler);
        Ok(draft)
    }
}

/// Of every 25 members, 14 are shallow, 8 are 100 to 300 deep, and 3 have a diameter of 500 to 600.
fn draw_layout(number: u64, sampler: &mut Sampler) -> (Shape, usize, usize) {
    use Shape::{Bushy, Chain, Comb, Feeder, Feeders, Hubs, Star, Twin};
    let (shape, depth) = match number % 25 {
        7 | 16 => (Twin, sampler.index(250..301)),
        24 => (sampler.pick(&[Chain, Feeder]), sampler.index(500..561)),
        2 | 5 | 9 | 11 | 14 | 18 | 20 | 22 => {
            match sampler.pick(&[Feeders, Feeders, Twin, Feeder, Comb, Hubs, Bushy, Chain]) {
                Twin => (Twin, sampler.index(100..245)),
                shape => (shape, sampler.index(100..301)),
            }
        }
        12 => (Star, 1),
        _ => (
            sampler.pick(&[Feeders, Feeders, Twin, Feeder, Feeder, Comb, Hubs, Bushy, Chain]),
            sampler.magnitude(4.0, 90.0) as usize,
        ),
    };
    let least = match shape {
        Chain => return (shape, depth.max(29), depth.max(29) + 1),
        Hubs => depth + 400,
        Star => 100,
        Feeders | Twin => 3 * depth,
        Feeder | Comb | Bushy => 3 * depth / 2,
    };
    (shape, depth, sampler.magnitude(least.max(30) as f64, 1500.0) as usize)
}
