//! The certificate on whole trees, with every bus as the centre, against the exact power flow and Clarabel.

mod flows;
mod free_losses;
mod frozen_tree;
mod random;
mod ranges;
#[path = "../silent/mod.rs"]
mod silent;
mod soundness;
mod substations;
mod tightness;
mod wire;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// Runs `trial` with each seed below `seeds`, and adds up how many checks it says that it made.
///
/// A failing trial names its seed.
fn for_seeds(seeds: u64, trial: impl Fn(&mut ChaCha8Rng) -> usize + Sync) -> usize {
    struct Running(u64);
    impl Drop for Running {
        fn drop(&mut self) {
            if std::thread::panicking() {
                eprintln!("failed with seed {}", self.0);
            }
        }
    }
    (0..seeds).into_par_iter().map(Running).map(|seed| trial(&mut ChaCha8Rng::seed_from_u64(seed.0))).sum()
}
