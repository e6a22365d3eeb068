//! The subcommands. Each has its arguments and a `run` in a module of its own.

pub mod install;
pub mod probe;
pub mod run;
pub mod status;
pub mod validate;

use feederwide_node::extensions::Extensions;
use feederwide_node::{Bundle, BundleError};
use std::path::Path;

/// Reads the bundle in a folder, and makes whatever parts are to be plugged into its node.
pub type Load = fn(&Path) -> Result<(Bundle, Extensions), BundleError>;
