//! The subcommands. Each has its arguments and a `run` in a module of its own.

pub mod install;
pub mod probe;
pub mod run;
pub mod status;
pub mod validate;

use feederwide_node::extensions::Extensions;
use feederwide_node::{Bundle, BundleError};
use std::path::{Path, PathBuf};

/// Where the packaged service has its bundle and its store.
const SERVICE_BUNDLE: &str = "/etc/feederwide";
const SERVICE_DATA_DIR: &str = "/var/lib/feederwide";

/// Reads the bundle in a folder, and makes whatever parts are to be plugged into its node.
pub type Load = fn(&Path) -> Result<(Bundle, Extensions), BundleError>;

/// Where the node of a bundle keeps its store, unless the user has said. The service overrides its bundle's setting.
fn usual_data_dir(bundle: &Bundle) -> PathBuf {
    let is_service = bundle.dir == Path::new(SERVICE_BUNDLE) && std::fs::read_dir(SERVICE_DATA_DIR).is_ok();
    if is_service { SERVICE_DATA_DIR.into() } else { bundle.resolve(&bundle.config.data_dir) }
}

#[test]
fn the_folders_are_those_of_the_service() {
    let unit = include_str!("../../../../../packaging/debian/feederwide.service");
    assert!(unit.contains(&format!("run {SERVICE_BUNDLE} --data-dir {SERVICE_DATA_DIR} ")));
}
