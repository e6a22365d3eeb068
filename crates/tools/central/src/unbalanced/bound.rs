//! One inequality on a point of the plane, with its slack and its multiplier.
//!
//! The point is a phasor or a device's power. The inequality `g(x) <= 0` is written as `g(x) + slack - excess = 0`, where
//! only one with a price has an excess. The products `slack · multiplier` and `excess · (price - multiplier)` are led to zero together.

use feederwide_model::Limit;
use nalgebra::{Matrix2, Vector2};

/// The function `g`.
#[derive(Clone, Copy)]
pub enum Edge {
    /// A quadratic with the slope `weight` across this circle. Beyond a limit that is loosened, it keeps that slope.
    Circle { radius: f64, weight: f64 },
    /// How far one coordinate lies beyond `end`, on the `side` of +1 or -1.
    Wall { coordinate: usize, end: f64, side: f64 },
}

impl Edge {
    /// Its value and gradient, and a bound on its second derivative that is not negative.
    fn at(self, point: Vector2<f64>, give: Give) -> (f64, Vector2<f64>, f64) {
        match self {
            Self::Wall { coordinate, end, side } => {
                (side * (point[coordinate] - end), Vector2::ith(coordinate, side), 0.0)
            }
            Self::Circle { radius, weight } => {
                let length = point.norm();
                let beyond = weight * (length - radius);
                let (value, bend) = match beyond > 0.0 && give.is_loosened() {
                    true => (beyond, weight / length),
                    false => (beyond * (length + radius) / (2.0 * radius), weight / radius),
                };
                (value, bend * point, bend.max(0.0))
            }
        }
    }
}

/// What a step aims at.
#[derive(Clone, Copy, Default)]
pub struct Target {
    /// The value of every product.
    pub product: f64,
    /// By how many tolerances the limits without a price are loosened.
    pub loosening: f64,
}

/// How an inequality may be passed.
#[derive(Clone, Copy, PartialEq)]
pub enum Give {
    Never,
    /// By [`Target::loosening`].
    Loosened(Limit),
    AtPrice(f64),
}

impl Give {
    pub fn is_loosened(self) -> bool {
        matches!(self, Self::Loosened(_))
    }
}

#[derive(Clone, Copy, Default)]
struct Unknowns {
    slack: f64,
    excess: f64,
    multiplier: f64,
}

/// The shares of a step that the primal and the dual unknowns take.
#[derive(Clone, Copy)]
pub struct Shares {
    pub primal: f64,
    pub dual: f64,
}

pub struct Bound {
    edge: Edge,
    pub give: Give,
    /// The edge's value at the present point.
    pub value: f64,
    gradient: Vector2<f64>,
    bend: f64,
    now: Unknowns,
    step: Unknowns,
    /// What a trial step has shown that the linearisation leaves out of each product.
    corrections: [f64; 2],
}

impl Bound {
    pub fn new(edge: Edge, give: Give) -> Self {
        let (now, step, gradient) = Default::default();
        Self { edge, give, value: 0.0, gradient, bend: 0.0, now, step, corrections: [0.0; 2] }
    }

    pub fn evaluate(&mut self, point: Vector2<f64>) {
        (self.value, self.gradient, self.bend) = self.edge.at(point, self.give);
        self.corrections = [0.0; 2];
    }

    /// Starts on `target`, with at least this slack.
    pub fn start(&mut self, target: Target, least_slack: f64) {
        let slack = (-self.beyond(target)).max(least_slack);
        self.now = Unknowns { slack, excess: 0.0, multiplier: target.product / slack };
        if let Give::AtPrice(price) = self.give {
            let (even, half) = (target.product / price, self.value / 2.0);
            let middle = even + even.hypot(half);
            let slack = middle - half;
            self.now = Unknowns { slack, excess: middle + half, multiplier: target.product / slack };
        }
    }

    /// What it adds to the second derivative in its point. A concave part is left out.
    pub fn hessian(&self) -> Matrix2<f64> {
        let bend = self.now.multiplier * self.bend;
        self.stiffness() * self.gradient * self.gradient.transpose() + Matrix2::identity() * bend
    }

    /// What it adds to the first.
    pub fn force(&self, target: Target) -> Vector2<f64> {
        self.gradient * (self.now.multiplier + self.stiffness() * self.strain(target))
    }

    /// Finds its own step from that of its point.
    pub fn follow(&mut self, moved: Vector2<f64>, target: Target) {
        let Unknowns { slack, excess, multiplier } = self.now;
        let change = self.stiffness() * (self.strain(target) + self.gradient.dot(&moved));
        let [inner, outer] = self.corrections.map(|correction| target.product - correction);
        self.step = Unknowns {
            slack: (inner - slack * change) / multiplier - slack,
            excess: (outer + excess * change) / self.spare_price() - excess,
            multiplier: change,
        };
    }

    /// Takes the present step for a trial, which corrects the next.
    pub fn learn(&mut self, Shares { primal, dual }: Shares) {
        let change = primal * dual * self.step.multiplier;
        self.corrections = [self.step.slack * change, -self.step.excess * change];
    }

    /// Shortens `shares` until no unknown would pass zero.
    pub fn shorten(&self, shares: &mut Shares) {
        let keep_positive = |share: &mut f64, now: f64, step: f64| {
            if now + *share * step < 0.0 {
                *share = -now / step;
            }
        };
        keep_positive(&mut shares.primal, self.now.slack, self.step.slack);
        keep_positive(&mut shares.primal, self.now.excess, self.step.excess);
        keep_positive(&mut shares.dual, self.now.multiplier, self.step.multiplier);
        keep_positive(&mut shares.dual, self.spare_price(), -self.step.multiplier);
    }

    /// The sum of its products after these shares of its step.
    pub fn products(&self, shares: Shares) -> f64 {
        let Unknowns { slack, excess, multiplier } = self.after(shares);
        match self.give {
            Give::AtPrice(price) => slack * multiplier + excess * (price - multiplier),
            _ => slack * multiplier,
        }
    }

    pub fn product_count(&self) -> usize {
        1 + usize::from(matches!(self.give, Give::AtPrice(_)))
    }

    /// Its multiplier after the whole step.
    pub fn next_multiplier(&self) -> f64 {
        self.now.multiplier + self.step.multiplier
    }

    /// Takes these shares of its step, and returns the sum of its products. One that falls far below the rest would block
    /// the next steps, so its multiplier is moved until it has the `least` value.
    pub fn advance(&mut self, shares: Shares, least: f64) -> f64 {
        self.now = self.after(shares);
        let Unknowns { slack, excess, multiplier } = self.now;
        self.now.multiplier = match self.give {
            Give::AtPrice(price) => {
                let [inner, outer] = [slack, excess].map(|room| (least / room).min(price / 2.0));
                multiplier.max(inner).min(price - outer)
            }
            _ => multiplier.max(least / slack),
        };
        self.products(Shares { primal: 0.0, dual: 0.0 })
    }

    fn after(&self, Shares { primal, dual }: Shares) -> Unknowns {
        Unknowns {
            slack: self.now.slack + primal * self.step.slack,
            excess: self.now.excess + primal * self.step.excess,
            multiplier: self.now.multiplier + dual * self.step.multiplier,
        }
    }

    fn beyond(&self, target: Target) -> f64 {
        self.value - if self.give.is_loosened() { target.loosening } else { 0.0 }
    }

    fn spare_price(&self) -> f64 {
        match self.give {
            Give::AtPrice(price) => price - self.now.multiplier,
            _ => f64::INFINITY,
        }
    }

    /// By how much the multiplier grows with the value.
    fn stiffness(&self) -> f64 {
        (self.now.slack / self.now.multiplier + self.now.excess / self.spare_price()).recip()
    }

    /// By how much the value is above that at which the multiplier would stay as it is.
    fn strain(&self, target: Target) -> f64 {
        let [inner, outer] = self.corrections.map(|correction| target.product - correction);
        self.beyond(target) + inner / self.now.multiplier - outer / self.spare_price()
    }
}
