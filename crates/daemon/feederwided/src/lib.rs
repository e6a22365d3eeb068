//! The commands of `feederwided`, the only program that a controller needs.
//!
//! They are a library so that the `feederwide` command can offer them too, with the same exit codes and tables.

pub mod access;
pub mod commands;
pub mod exit;
pub mod log;
pub mod output;

use feederwide_controller::WireVersions;
use feederwide_node::{BUNDLE_VERSION, OLDEST_BUNDLE_VERSION, OLDEST_STORE_VERSION, STORE_VERSION};

/// The commit that this program was built from, or `unknown`.
const COMMIT: &str = env!("COMMIT");

/// What `--version` shows after the program's name.
pub fn version() -> &'static str {
    let formats = format!(
        "wire {}, store {STORE_VERSION}, bundle {BUNDLE_VERSION}; reads stores from {OLDEST_STORE_VERSION} and bundles from {OLDEST_BUNDLE_VERSION}",
        WireVersions::OWN
    );
    format!("{} (commit {COMMIT}, {formats})", env!("CARGO_PKG_VERSION")).leak()
}
