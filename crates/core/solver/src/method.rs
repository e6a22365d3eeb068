//! The choice of penalty.

use serde::{Deserialize, Serialize};

/// How the penalty on each line is chosen.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase", parse_err_ty = UnknownMethod, parse_err_fn = unknown)]
pub enum Method {
    /// Classic ADMM: a scalar penalty on each copy. It is kept as the baseline.
    // Gains only a baseline to compare with. Off since it applied 0 of 3 noon sessions of the reference case, where the
    // default applied 3. Choose it only to repeat that comparison. See journal/baseline.md.
    Plain,
    /// A matrix penalty that says how everything behind the sender would respond.
    #[default]
    Curvature,
}

/// A name that is not a [`Method`].
#[derive(Debug, thiserror::Error)]
#[error("unknown solver `{0}`: expected `plain` or `curvature`")]
pub struct UnknownMethod(String);

fn unknown(name: &str) -> UnknownMethod {
    UnknownMethod(name.into())
}
