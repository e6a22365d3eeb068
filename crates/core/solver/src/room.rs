//! Whether a bus keeps the room that the [ranges](crate::spread) need, or declares its limits exposed.
//!
//! The 1% is measured against an optimum that keeps no such room, so the room must be paid for out of it. It costs each limit's
//! multiplier times its spread, and the sum of that is among the [totals](crate::scale::Totals) that every bus knows. While the sum is too
//! high, or the bus's own room is out of reach, the bus gives its room up. Its limits then hold at the expected point, and its vote
//! says how far the ranges could take it beyond them. The certificate proves both, so nothing here bears on safety.

use crate::scale::Scales;
use crate::session::Task;
use feederwide_model::{Declaration, Limit, Reach, Session};

/// The share of the cost tolerance that the room may take.
const BUDGET: f64 = 0.6;
/// It is given up once it has been too dear for so long, and at once if it takes this many budgets.
const PATIENCE_S: f64 = 0.7;
const FAR_TOO_DEAR: f64 = 5.0;
/// A limit that binds tries again, once in a session, if the room would take less than this share of the budget.
const CHEAP: f64 = 0.33;
/// Room also seems free just after it has been given up, until the devices have answered. So it is taken back only so often in a session.
const MOST_RETURNS: u8 = 2;

/// A bus without room allows for this many times its estimated spread, which costs nothing.
const DOUBT: f64 = 1.5;
/// A deep tree votes before most news has come, so an estimate may be off by this many tolerances too, or by the spread if that is less.
const DEEP_DOUBT: f64 = 4.0;
/// A limit that the ranges take less than this many tolerances beyond itself is not exposed.
const HARMLESS: f64 = 0.5;

/// What a bus's room would cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quote {
    pub price: f64,
    /// Whether a limit that is kept does not get its room at any reasonable price.
    pub is_out_of_reach: bool,
}

impl std::iter::Sum for Quote {
    fn sum<I: Iterator<Item = Self>>(quotes: I) -> Self {
        quotes.fold(Self::default(), |sum, one| Self {
            price: sum.price + one.price,
            is_out_of_reach: sum.is_out_of_reach || one.is_out_of_reach,
        })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    pub is_given_up: bool,
    /// How long the other choice has seemed better.
    doubted_s: f64,
    /// The last session in which it was taken back, and how often.
    returns: (Session, u8),
    /// How far beyond its limits the ranges may take the bus.
    pub exposure: Declaration,
}

impl Room {
    /// After a step that left the bus's `worst` magnitudes as these. Returns whether it needs another.
    pub fn review(
        &mut self,
        task: Task,
        scales: &Scales,
        own: Quote,
        worst: impl Fn(Limit) -> f64,
        elapsed_s: f64,
    ) -> bool {
        let budgets = scales.room_price().max(own.price) / (BUDGET * scales.cost_tolerance());
        let session = task.forecast.session;
        let returns = if self.returns.0 == session { self.returns.1 } else { 0 };
        let is_free = || budgets <= 1.0 && exposure(task, 1.0, &worst) == Declaration::default();
        let is_doubted = match self.is_given_up {
            true if returns == 0 && own.price > 0.0 && budgets < CHEAP => true,
            true => returns < MOST_RETURNS && is_free(),
            false => budgets > 1.0 || own.is_out_of_reach,
        };
        self.doubted_s = if is_doubted { self.doubted_s + elapsed_s } else { 0.0 };
        if is_doubted && (self.doubted_s > PATIENCE_S || budgets > FAR_TOO_DEAR) {
            self.returns = (session, returns + u8::from(self.is_given_up));
            (self.is_given_up, self.doubted_s) = (!self.is_given_up, 0.0);
        }
        self.exposure = if self.is_given_up { exposure(task, DOUBT, worst) } else { Declaration::default() };
        is_doubted
    }
}

/// With so many `times` the estimated spread.
fn exposure(task: Task, times: f64, worst: impl Fn(Limit) -> f64) -> Declaration {
    Declaration(Limit::ALL.map(|kind| {
        let spread = task.spread.towards(kind);
        let Some(cost) = task.site.limit_cost(kind).filter(|_| spread > 0.0) else { return Reach::Kept };
        let beyond = |by: f64| kind.excess(cost.limit.at, worst(kind) + kind.sign() * by) / kind.tolerance();
        let (expected, spread) = (beyond(0.0), beyond(spread) - beyond(0.0));
        let unsettled = if task.is_deep { DEEP_DOUBT } else { 0.0 };
        let excess = expected + times * spread + unsettled.min(spread);
        if excess > HARMLESS { Reach::Beyond(excess.ceil() as u16) } else { Reach::Kept }
    }))
}
