//! The commands of `feederwided`, the only program that a controller needs.
//!
//! They are a library so that the `feederwide` command can offer them too, with the same exit codes and tables.

pub mod commands;
pub mod exit;
pub mod output;
