//! Reading and writing a bundle's files, with errors that name the file.

use super::{BUNDLE_VERSION, NodeConfig};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub(super) const PUBLIC: u32 = 0o644;
pub(super) const SECRET: u32 = 0o600;

/// A file of a bundle could not be read or written, or makes no sense.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct BundleError {
    file: PathBuf,
    problem: String,
}

impl BundleError {
    pub(crate) fn new(file: impl Into<PathBuf>, problem: impl Display) -> Self {
        Self { file: file.into(), problem: problem.to_string() }
    }
}

pub(super) fn read_text(path: &Path) -> Result<String, BundleError> {
    fs::read_to_string(path).map_err(|error| BundleError::new(path, error))
}

pub(super) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, BundleError> {
    serde_json::from_str(&read_text(path)?).map_err(|error| BundleError::new(path, error))
}

/// The version is read first, so that a newer file is reported as newer and not as full of unknown keys.
pub(super) fn read_config(path: &Path) -> Result<NodeConfig, BundleError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let text = read_text(path)?;
    let Versioned { version } = toml::from_str(&text).map_err(|error| BundleError::new(path, error))?;
    if version != BUNDLE_VERSION {
        let problem = format!("the bundle has version {version}, and this build reads {BUNDLE_VERSION}");
        return Err(BundleError::new(path, problem));
    }
    toml::from_str(&text).map_err(|error| BundleError::new(path, error))
}

pub(super) fn write_config(path: &Path, config: &NodeConfig) -> Result<(), BundleError> {
    write_text(path, &toml::to_string(config).map_err(|error| BundleError::new(path, error))?, PUBLIC)
}

pub(super) fn write_json(path: &Path, value: &impl Serialize, mode: u32) -> Result<(), BundleError> {
    let text = serde_json::to_string(value).map_err(|error| BundleError::new(path, error))?;
    write_text(path, &text, mode)
}

/// Replaces the file in one step, so that a node that reloads it never sees half.
pub(super) fn write_text(path: &Path, text: &str, mode: u32) -> Result<(), BundleError> {
    let draft = path.with_extension("new");
    let file = File::options().write(true).create(true).truncate(true).mode(mode).open(&draft);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .and_then(|()| fs::rename(&draft, path))
        .map_err(|error| BundleError::new(path, error))
}
