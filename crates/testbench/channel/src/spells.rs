//! The alternation of calm and congestion on a bursty link.

use rand::Rng;
use rand_pcg::Pcg64Mcg;

const CALM_MEAN_NANOS: f64 = 50e9;
const CONGESTED_MEAN_NANOS: f64 = 1e9;

/// Spells of exponential length. They have random numbers of their own, so they do not depend on the traffic.
#[derive(Clone, Debug)]
pub(crate) struct Spells {
    random: Pcg64Mcg,
    congested: bool,
    ends_nanos: u64,
}

impl Spells {
    /// Starts at `now_nanos` in the steady state.
    pub(crate) fn starting(mut random: Pcg64Mcg, now_nanos: u64) -> Self {
        let congested = random.random_bool(CONGESTED_MEAN_NANOS / (CALM_MEAN_NANOS + CONGESTED_MEAN_NANOS));
        let mut spells = Self { random, congested, ends_nanos: now_nanos };
        spells.draw_length();
        spells
    }

    /// Moves on to `nanos`, and says whether the link is congested then.
    pub(crate) fn advance(&mut self, nanos: u64) -> bool {
        while self.ends_nanos <= nanos {
            self.congested = !self.congested;
            self.draw_length();
        }
        self.congested
    }

    fn draw_length(&mut self) {
        let mean = if self.congested { CONGESTED_MEAN_NANOS } else { CALM_MEAN_NANOS };
        self.ends_nanos += (-mean * (1.0 - self.random.random::<f64>()).ln()) as u64;
    }
}
