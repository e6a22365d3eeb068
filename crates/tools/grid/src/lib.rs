//! The whole network at once, which only the test bench ever sees. No setpoint depends on this crate.
//!
//! A [`Case`] is a [`Network`] and the [`Conditions`] of each session. Buses and devices have dense indices:
//! buses in depth-first order, so that parents come before children and every subtree is one run of indices,
//! and devices in the order of their buses. A [`Problem`] is one [`Tree`] in one session, which is what gets
//! solved and judged.
//!
//! ```
//! use feederwide_grid::generate::{Recipe, generate};
//! use feederwide_model::Session;
//!
//! let case = generate(&Recipe { buses: 40, depth: 6, sessions: 2, ..Recipe::default() })?;
//! let tree = &case.network().trees()[0];
//! assert_eq!(tree.depth, 6);
//!
//! let problem = case.problem(tree, Session(1));
//! let unmanaged = problem.assess(&problem.preferred_setpoints());
//! assert!(unmanaged.cost.is_finite());
//! # Ok::<(), feederwide_grid::generate::RecipeError>(())
//! ```

mod assess;
mod case;
pub mod fairness;
mod flow;
mod flow_limits;
pub mod generate;
mod network;
mod phase_flow;
mod phase_spec;
pub mod planning;
mod problem;
pub mod progress;
pub mod shunts;
pub mod statistics;
pub mod transaction;

pub use assess::{Assessment, Excess, LimitExcess};
pub use case::{
    Case, Change, Conditions, Coordinates, Draft, DraftError, Fields, Names, OwnPower, SESSIONS_AN_HOUR,
    Storage, Switch, UnratedReactance,
};
pub use feederwide_table as table;
pub use flow::PowerFlow;
pub use flow_limits::FlowExcess;
pub use network::{BusSpec, Network, NetworkError, Tree};
pub use phase_flow::{LegExtremes, PhaseState};
pub use phase_spec::{PhaseSpec, WiringError};
pub use problem::{Problem, ReducedProblem, Room};
pub use table::{InputError, LARGEST_NUMBER};
