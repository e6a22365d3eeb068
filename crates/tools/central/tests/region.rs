//! The synthetic region is hard, and still has solutions.

use feederwide_central::optimum;
use feederwide_grid::generate::{Recipe, Sampler, generate_region, region_depth};
use feederwide_model::Session;

const BUSES: usize = 2400;

/// Whether a limit binds at the optimum, with 5% of the devices offline and those of 120 buses in a row too.
fn binds(start_hour: f64, seed: u64) -> bool {
    let depth = region_depth(BUSES, 1);
    let recipe = Recipe { buses: BUSES, depth, start_hour, sessions: 1, seed, ..Recipe::default() };
    let (case, mut sampler) = (generate_region(&recipe, 1).unwrap(), Sampler::new(seed, 0));
    let first_dark = sampler.index(0..BUSES - 120);
    let devices = case.network().devices().iter().enumerate();
    let lost =
        devices.filter(|(_, (bus, _))| sampler.chance(0.05) || (first_dark..first_dark + 120).contains(bus));
    let reduced = case.problem(&case.network().trees()[0], Session(1)).without(lost.map(|(index, _)| index));
    let found = optimum(&reduced.problem()).unwrap().filter(|found| found.is_exact);
    found.unwrap_or_else(|| panic!("seed {seed} has no solution at {start_hour}")).physical.binding().count()
        > 0
}

#[test]
fn limits_bind_at_noon_and_in_the_evening_and_can_be_kept_without_some_devices() {
    for seed in 1..=2 {
        assert_eq!([3.0, 12.5, 18.7].map(|hour| binds(hour, seed)), [false, true, true], "seed {seed}");
    }
}
