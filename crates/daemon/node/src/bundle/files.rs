//! Reading and writing a bundle's files, with errors that name the file.

use super::{BUNDLE_VERSION, NodeConfig, OLDEST_BUNDLE_VERSION};
use crate::Trust;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// The mode of a file that anyone may read.
pub const PUBLIC: u32 = 0o644;
/// The mode of a file that only its owner may read.
pub const SECRET: u32 = 0o600;

/// A file of a bundle could not be read or written, or makes no sense.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct BundleError {
    file: PathBuf,
    problem: String,
}

impl BundleError {
    /// Says what is wrong with a file.
    pub fn new(file: impl Into<PathBuf>, problem: impl Display) -> Self {
        Self { file: file.into(), problem: problem.to_string() }
    }
}

/// Reads a text file.
pub fn read_text(path: &Path) -> Result<String, BundleError> {
    fs::read_to_string(path).map_err(|error| BundleError::new(path, error))
}

/// Reads a JSON file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, BundleError> {
    serde_json::from_str(&read_text(path)?).map_err(|error| BundleError::new(path, error))
}

/// Reads a PEM file without the byte-order marks of the files that it was joined from. Each would hide the section after it.
pub(crate) fn read_pem(path: &Path) -> Result<Vec<u8>, BundleError> {
    let bytes = fs::read(path).map_err(|error| BundleError::new(path, error))?;
    Ok(String::from_utf8_lossy(&bytes).replace('\u{feff}', "").into_bytes())
}

/// Reads a PEM file of one or more certificates to trust.
pub fn read_certificates(path: &Path) -> Result<Trust, BundleError> {
    let (mut trust, mut is_empty) = (Trust::default(), true);
    for certificate in CertificateDer::pem_slice_iter(&read_pem(path)?) {
        let certificate = certificate.map_err(|error| BundleError::new(path, error))?;
        trust.add(certificate).map_err(|error| BundleError::new(path, error))?;
        is_empty = false;
    }
    if is_empty { Err(BundleError::new(path, "it holds no certificate")) } else { Ok(trust) }
}

pub(super) fn check_version(path: &Path, text: &str) -> Result<u32, BundleError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let Versioned { version } = toml::from_str(text).map_err(|error| BundleError::new(path, error))?;
    if !(OLDEST_BUNDLE_VERSION..=BUNDLE_VERSION).contains(&version) {
        let problem = format!(
            "the bundle has version {version}, and this build reads {OLDEST_BUNDLE_VERSION} to {BUNDLE_VERSION}. \
             Provision again, with a `feederwide` of the same version as the daemon"
        );
        return Err(BundleError::new(path, problem));
    }
    Ok(version)
}

/// The version is read first, so that a newer file is reported as newer and not as full of unknown keys.
pub(super) fn parse_config(path: &Path, text: &str) -> Result<NodeConfig, BundleError> {
    check_version(path, text)?;
    if let Some(setting) = test_bench_setting(text) {
        let problem = format!(
            "{setting} is a setting of the test bench, which this daemon does not contain. Remove it, \
             provision without --bench and --emulate, or run this bundle with `feederwide node`"
        );
        return Err(BundleError::new(path, problem));
    }
    toml::from_str(text).map_err(|error| BundleError::new(path, error))
}

/// These would be refused as unknown anyway. Naming them tells an operator where the bundle came from.
fn test_bench_setting(text: &str) -> Option<&'static str> {
    let settings: toml::Table = text.parse().ok()?;
    let driver = settings.get("devices").and_then(|devices| devices.get("driver")?.as_str());
    let found = [
        ("`record_dir`", settings.contains_key("record_dir")),
        ("`last_release`", settings.contains_key("last_release")),
        ("`[emulation]`", settings.contains_key("emulation")),
        ("`driver = \"plant\"`", driver == Some("plant")),
    ];
    found.into_iter().find_map(|(setting, is_present)| is_present.then_some(setting))
}

pub(super) fn write_config(path: &Path, config: &NodeConfig) -> Result<(), BundleError> {
    write_text(path, &toml::to_string(config).map_err(|error| BundleError::new(path, error))?, PUBLIC)
}

/// Replaces a JSON file in one step.
pub fn write_json(path: &Path, value: &impl Serialize, mode: u32) -> Result<(), BundleError> {
    let text = serde_json::to_string(value).map_err(|error| BundleError::new(path, error))?;
    write_text(path, &text, mode)
}

/// Replaces the file in one step, so that a node that reloads it never sees half.
pub fn write_text(path: &Path, text: &str, mode: u32) -> Result<(), BundleError> {
    let draft = path.with_extension("new");
    let file = File::options().write(true).create(true).truncate(true).mode(mode).open(&draft);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .and_then(|()| fs::rename(&draft, path))
        .map_err(|error| BundleError::new(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_order_mark_hides_no_certificate_or_key() {
        let (dir, own) = (tempfile::tempdir().unwrap(), rcgen::generate_simple_self_signed([]).unwrap());
        let [chain, key] = ["chain.pem", "key.pem"].map(|name| dir.path().join(name));
        let saved = |text: String| format!("\u{feff}{}", text.replace('\n', "\r\n"));
        fs::write(&chain, saved(own.cert.pem()).repeat(2)).unwrap();
        fs::write(&key, saved(own.signing_key.serialize_pem())).unwrap();
        assert_eq!(crate::http::read_identity(&chain, &key).unwrap().0.len(), 2);
        assert!(read_certificates(&chain).is_ok());
    }
}
