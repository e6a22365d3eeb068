//! One bus's share of an asynchronous augmented Lagrangian split of the branch-flow problem.
//!
//! A bus hears from each neighbour an affine `response`: how that side of the tree would answer a change of
//! flow, price or voltage on their common line. It solves its own subproblem (its line, its `device`s and
//! its `limits`) against those, and tells each neighbour its own response, built from what all the *others*
//! sent. There are no rounds: a bus steps whenever it has news, and the newest message wins.
//!
//! The offset of a response holds the multipliers, and its slope is the penalty. Fixed points are the optima
//! whatever the slopes are, so the slopes decide only the speed. Fixed ones would give ADMM. These are the true ones, which
//! solve a quadratic problem in one crossing of the tree, and `damping` widens them while prices oscillate.
//!
//! `balanced` and `unbalanced` hold the two formulations: their coordinates, circuits, subproblems and messages. All else
//! is shared. Every constant is a pure number, applied to a `scale` that the buses sum up among themselves.
//! `docs/develop/solver.md` has the derivation, and `journal/solver.md` the experiments.

mod balanced;
mod cold_start;
mod corner;
mod damping;
mod declare;
mod device;
mod drift;
mod feedback;
mod formulation;
mod limits;
mod line_end;
mod margin;
mod method;
mod nearest_miss;
mod response;
mod room;
mod scale;
mod search;
mod session;
mod spread;
mod toll;
mod unbalanced;
mod window;

pub use cold_start::guess;
pub use drift::Snapshot;
pub use formulation::{Estimate, Message};
pub use method::{Method, UnknownMethod};
pub use session::Solver;
pub use spread::{Numbers, OperatingPoint, SpreadMessage, Spreads, Staleness, WIDE_PU, Withdrawals};
