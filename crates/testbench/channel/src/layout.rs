//! Which links a profile applies to.

use serde::{Deserialize, Serialize};

/// Whether two buses on one machine have a slow link between them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase", parse_err_ty = UnknownLayout, parse_err_fn = unknown)]
pub enum LinkLayout {
    /// Every link has the profile, as if each bus had a machine to itself.
    #[default]
    Slow,
    /// Only links between machines have it. Those inside one are instant, and lose nothing.
    Real,
}

/// A name that is not one of the layouts.
#[derive(Debug, thiserror::Error)]
#[error("unknown layout `{0}`: expected slow or real")]
pub struct UnknownLayout(String);

fn unknown(name: &str) -> UnknownLayout {
    UnknownLayout(name.into())
}
