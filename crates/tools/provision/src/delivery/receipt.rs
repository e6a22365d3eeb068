//! What the workstation knows of the bundle that a host runs.
//!
//! A receipt is void from before a login begins until that has succeeded. It also names its own file, so one that has
//! come back from a backup is void too: the host may have taken other bundles since.

use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

pub(super) struct Receipt(PathBuf);

impl Receipt {
    pub fn of(folder: &Path, host: &str) -> Self {
        Self(folder.join(host))
    }

    /// Whether the host is known to run the parcel with this digest.
    pub fn is_for(&self, digest: &str) -> bool {
        let is_for = |file: File| Ok(text_of(&file, digest)? == io::read_to_string(&file)?);
        File::open(&self.0).and_then(is_for).unwrap_or(false)
    }

    pub fn void(&self) -> Result<()> {
        let voided = match fs::remove_file(&self.0) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => File::open(self.0.parent().expect("it is in a folder")).and_then(|folder| folder.sync_all()),
        };
        voided.with_context(|| self.0.display().to_string())
    }

    pub fn write(&self, digest: &str) -> Result<()> {
        let write = |mut file: File| file.write_all(text_of(&file, digest)?.as_bytes());
        File::create(&self.0).and_then(write).with_context(|| self.0.display().to_string())
    }
}

fn text_of(file: &File, digest: &str) -> io::Result<String> {
    let metadata = file.metadata()?;
    let created =
        metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(format!("{digest} {} {}\n", metadata.ino(), created.as_nanos()))
}
