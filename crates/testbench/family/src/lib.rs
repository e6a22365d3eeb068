//! A seeded family of awkward networks. A utility will not tune anything, so one configuration has to work on all.
//!
//! A [`Member`] is a shape, a size, an hour and some [`Quirk`]s. Building it starts from an ordinary generated
//! tree, changes its customers and its market, and then engineers lines and limits around the central optimum, so
//! that limits really bind and sessions are feasible unless they are meant not to be.
//!
//! ```
//! let member = feederwide_family::Member::numbered(4);
//! let case = member.build()?;
//! assert_eq!(case.sessions().len(), 6);
//! # Ok::<(), feederwide_grid::generate::RecipeError>(())
//! ```

mod customers;
mod draft;
mod lines;
mod load_scaling;
mod market;
mod member;
mod quirk;
mod ratings;

pub use member::Member;
pub use quirk::Quirk;
