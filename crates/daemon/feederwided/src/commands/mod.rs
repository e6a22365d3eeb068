//! The subcommands. Each has its arguments and a `run` in a module of its own.

pub mod install;
pub mod probe;
pub mod run;
pub mod status;
pub mod validate;

use anyhow::{Result, ensure};
use feederwide_node::extensions::Extensions;
use feederwide_node::{Bundle, BundleError, Lineage};
use std::os::unix::fs::MetadataExt;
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

/// Refuses a bundle that the node with this `data_dir` would refuse at a start or a reload.
fn check_bundle(bundle: &Bundle, data_dir: &Path) -> Result<()> {
    feederwide_node::validate(bundle, &Lineage::read(bundle, data_dir))?;
    // Root can read any file. The node runs as the owner of its data.
    let Ok(user @ 1..) = data_dir.metadata().map(|data| data.uid()) else { return Ok(()) };
    for path in bundle.pem_files() {
        let file = path.metadata()?;
        ensure!(
            may_be_readable(user, [file.uid(), file.gid()], file.mode()),
            "{}: the node's user cannot read it. Install it with --group feederwide --mode 640",
            path.display()
        );
    }
    Ok(())
}

/// The node's `user` may be in any group but root's.
fn may_be_readable(user: u32, [owner, group]: [u32; 2], mode: u32) -> bool {
    owner == user || mode & 0o004 != 0 || (mode & 0o040 != 0 && group != 0)
}

#[test]
fn a_key_that_only_root_can_read_is_of_no_use_to_the_node() {
    let files = [([0, 0], 0o600), ([0, 0], 0o640), ([0, 7], 0o640), ([0, 0], 0o644), ([7, 0], 0o600)];
    assert_eq!(files.map(|(ids, mode)| may_be_readable(7, ids, mode)), [false, false, true, true, true]);
}

#[test]
fn the_folders_are_those_of_the_service() {
    let unit = include_str!("../../../../../packaging/debian/feederwide.service");
    assert!(unit.contains(&format!("run {SERVICE_BUNDLE} --data-dir {SERVICE_DATA_DIR} ")));
}
