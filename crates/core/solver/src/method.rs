//! The choice of penalty, which bundles, stores and the wire name.

use serde::{Deserialize, Serialize};

/// How the penalty on each line is chosen.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase", parse_err_ty = UnknownMethod, parse_err_fn = unknown)]
pub enum Method {
    /// A matrix penalty that says how everything behind the sender would respond. A bundle that names textbook ADMM,
    /// which missed every deadline (journal/baseline.md), gets this too.
    #[default]
    #[serde(alias = "plain")]
    Curvature,
}

/// A name that is not a [`Method`].
#[derive(Debug, thiserror::Error)]
#[error("unknown solver `{0}`: only `curvature` is left")]
pub struct UnknownMethod(String);

fn unknown(name: &str) -> UnknownMethod {
    UnknownMethod(name.into())
}
