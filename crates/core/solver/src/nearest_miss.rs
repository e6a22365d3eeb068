//! A session without a solution looks for the setpoints that come nearest to one, so that it can name the limit at fault.
//!
//! **Noticing.** At any multipliers, an iterate minimises `cost + Σ multiplier · excess`. If some setpoints kept the limits,
//! that sum of products could not exceed what those setpoints cost more. So a limit whose product stays far above all that
//! the tree's devices could charge cannot be kept. That is evidence and not a proof, and no promise rests on it.
//!
//! **The nearest miss.** Every message carries the worst excess behind its sender, in tolerances. While the tree's worst
//! excess `t` is positive, each limit is replaced by a wide corner that lies `t` tolerances beyond it:
//!
//! ```text
//! multiplier = (stake / t) · softplus((excess - t) / (WIDTH_SHARE · t))
//! ```
//!
//! Only the limits that are nearly the worst then have a price, and that is bounded. It outweighs the devices' costs, so `t`
//! falls until no setpoints can lower it: the least by which all limits would have to be loosened. If it reaches the
//! tolerance, the session had a solution after all, and goes on as usual.

/// The stake, and the product of a multiplier and its excess that marks a limit as out of reach, in the
/// [greatest cost](crate::scale::Scales::greatest_cost) of the tree. With a stake near 1, a dear solution would pass for none.
pub const STAKE: f64 = 2.0;
pub const OUT_OF_REACH: f64 = 3.0;

/// The width of the corners, as a share of the worst excess. Where limits conflict, the result is off by about one width.
pub const WIDTH_SHARE: f64 = 0.1;

/// A limit that is missed by fewer tolerances than this counts as kept.
pub const LEAST_MISS: f64 = 1.0;

/// The excess that a limit reports follows its iterate with this lag, and takes no notice of more than this share of itself.
const LAG_S: f64 = 1.0;
const MOST_SHARE: f64 = 0.5;
/// It rests within this share of the iterate's.
const DEAD_BAND: f64 = 0.01;
/// It is blamed once it has been this near for so long, and until it has moved as far again.
const NEAR: f64 = 0.05;
const STEADY_S: f64 = 2.0;

/// By how much a limit is missed, in tolerances.
#[derive(Clone, Copy, Debug)]
pub struct Miss {
    pub excess: f64,
    steady_s: f64,
    /// Where it last stood still, unless it has left that since. A swing of the iterate is never blamed.
    pub blamed: Option<f64>,
}

impl Miss {
    pub fn new(excess: f64) -> Self {
        Self { excess, steady_s: 0.0, blamed: None }
    }

    /// Moves towards the iterate's `excess`. Returns whether it has further to go.
    pub fn follow(&mut self, excess: f64, elapsed_s: f64) -> bool {
        let share = (excess / self.excess - 1.0).clamp(-MOST_SHARE, MOST_SHARE);
        let is_moving = share.abs() > DEAD_BAND;
        if is_moving {
            self.excess *= 1.0 + share * (elapsed_s / LAG_S).min(1.0);
        }
        self.steady_s = if share.abs() < NEAR { self.steady_s + elapsed_s } else { 0.0 };
        self.blamed = match self.steady_s >= STEADY_S {
            true => Some(self.excess),
            false => self.blamed.filter(|blamed| (self.excess / blamed - 1.0).abs() < NEAR),
        };
        is_moving || self.steady_s < STEADY_S
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is blamed after iterates that have each of these excesses for so many tenths of a second.
    fn blamed(excesses: &[(f64, usize)]) -> Option<f64> {
        let mut miss = Miss::new(excesses[0].0);
        for &(excess, tenths) in excesses {
            (0..tenths).for_each(|_| _ = miss.follow(excess, 0.1));
        }
        miss.blamed.map(f64::round)
    }

    #[test]
    fn a_swing_is_never_blamed() {
        assert_eq!(blamed(&[(10.0, 30)]), Some(10.0));
        assert_eq!(blamed(&[(10.0, 30), (750.0, 2), (10.0, 60)]), Some(10.0));
        assert_eq!(blamed(&[(10.0, 30), (750.0, 10)]), None);
        assert_eq!(blamed(&[(750.0, 1), (-50.0, 2)]), None);
    }
}
