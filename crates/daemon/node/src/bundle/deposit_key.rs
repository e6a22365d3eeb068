//! The key that seals the orders which a host leaves with others. It must outlast both the host's disk and its token.
//!
//! It is derived from a token once, and then kept in a file. So a copy of the bundle that lacks the file has the same key.

use super::{Bundle, BundleError, DEPOSIT_KEY_FILE, TOKEN_FILE, files};
use feederwide_controller::{Key, LinkKeys};
use std::path::Path;

fn of_token(token: &str) -> Key {
    Key(blake3::derive_key("feederwide 1 deposit", token.as_bytes()))
}

pub(super) fn read(dir: &Path) -> Result<Option<Key>, BundleError> {
    let path = dir.join(DEPOSIT_KEY_FILE);
    path.exists().then(|| files::read_json(&path)).transpose()
}

pub(super) fn write(dir: &Path, key: Key) -> Result<(), BundleError> {
    files::write_json(&dir.join(DEPOSIT_KEY_FILE), &key, files::SECRET)
}

impl Bundle {
    /// A former process may have had a copy without the file.
    pub(super) fn deposit_keys(&self) -> LinkKeys {
        let derived = of_token(&self.token);
        LinkKeys { current: self.deposit_key.unwrap_or(derived), also_accepted: Some(derived) }
    }

    /// If the deposit's key of the bundle in `dir` still follows from its token, writes it into the folder `to`.
    pub fn pin_deposit_key(dir: &Path, to: &Path) -> Result<(), BundleError> {
        if dir.join(DEPOSIT_KEY_FILE).exists() || !dir.join(TOKEN_FILE).exists() {
            return Ok(());
        }
        write(to, of_token(&Self::read_token(dir)?))
    }
}
