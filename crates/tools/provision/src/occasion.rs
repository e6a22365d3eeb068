//! The time and the chance that go into bundles.

use feederwide_model::UnixTime;
use rand::SeedableRng;
use rand::rngs::StdRng;

/// When bundles are written, and what their new keys are drawn from.
#[derive(Clone, Copy)]
pub struct Occasion {
    /// The time by the clock of the machine that writes them.
    pub now: UnixTime,
    /// The seed of a cryptographic generator. Only a simulation may choose it.
    pub seed: [u8; 32],
}

impl Occasion {
    /// This moment, with a seed from the operating system.
    pub fn real() -> Self {
        Self {
            now: UnixTime::from_micros(feederwide_node::unix_micros().cast_signed()),
            seed: rand::random(),
        }
    }

    pub(crate) fn generator(self) -> StdRng {
        StdRng::from_seed(self.seed)
    }

    pub(crate) fn unix_ms(self) -> u64 {
        self.now.as_micros().max(0).cast_unsigned() / 1000
    }
}
