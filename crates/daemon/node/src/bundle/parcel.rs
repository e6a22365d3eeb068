//! A bundle on its way to a host that already has one, and its installation there.

use super::{
    Bundle, BundleError, CONFIG_FILE, DEPOSIT_KEY_FILE, HOST_KEYS_FILE, KEYS_FILE, Part, SITES_FILE,
    TOKEN_FILE, files,
};
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

const FILES: [&str; 6] = [DEPOSIT_KEY_FILE, HOST_KEYS_FILE, KEYS_FILE, TOKEN_FILE, SITES_FILE, CONFIG_FILE];

/// The text of each file of a bundle. It holds secret keys.
#[derive(Serialize, Deserialize)]
pub struct Parcel(BTreeMap<String, String>);

/// A parcel that is on the disk beside the bundle which it is to replace. Dropping it leaves no trace.
pub struct Staged<'a> {
    dir: &'a Path,
    stage: tempfile::TempDir,
    _lock: File,
}

impl Parcel {
    /// Of the bundle in `dir`. One of an earlier release may lack the hosts' keys, and its deposit's.
    pub fn of(dir: &Path) -> Result<Self> {
        let is_needed = |name| ![HOST_KEYS_FILE, DEPOSIT_KEY_FILE].contains(&name);
        let names = FILES.into_iter().filter(|&name| is_needed(name) || dir.join(name).exists());
        names
            .map(|name| Ok((name.to_owned(), files::read_text(&dir.join(name))?)))
            .collect::<Result<_>>()
            .map(Self)
    }

    /// It differs whenever the content does.
    pub fn digest(&self) -> String {
        super::digest_of(self)
    }

    /// Writes it into a hidden folder in `dir`, with the owner and the mode that the keys there have.
    /// Only a [`BundleError`] is the operator's to mend.
    pub fn stage<'a>(&self, dir: &'a Path) -> Result<Staged<'a>> {
        let like = fs::metadata(dir.join(KEYS_FILE)).map_err(|error| {
            BundleError::new(dir, format!("it has no bundle yet, so install the first by hand: {error}"))
        })?;
        let lock = File::open(dir)?;
        lock.lock()?;
        let stage = tempfile::tempdir_in(dir)?;
        for (name, text) in FILES.iter().filter_map(|&name| self.0.get_key_value(name)) {
            let mut file = File::create(stage.path().join(name))?;
            file.set_permissions(like.permissions())?;
            fchown(&file, Some(like.uid()), Some(like.gid()))?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
        }
        Ok(Staged { dir, stage, _lock: lock })
    }
}

impl Staged<'_> {
    /// Refuses a bundle that is no successor of the installed one. `read` reads the one in a folder.
    pub fn check(&self, read: impl Fn(&Path) -> Result<Bundle>) -> Result<Bundle> {
        // Its certificates are those that are installed.
        let bundle = Bundle { dir: self.dir.to_owned(), ..read(self.stage.path())? };
        let (name, installed) = (Bundle::read_name(self.dir)?, Part::read(self.dir)?);
        ensure!(bundle.config.name == name, "the bundle is for {}, and this is {name}", bundle.config.name);
        ensure!(
            bundle.part.fleet == installed.fleet,
            "the bundle is of another fleet, so install it by hand"
        );
        ensure!(
            !bundle.part.is_behind(&installed),
            "the bundle is older than the one that is installed. After a restore, run `change` so that it can ask the hosts"
        );
        Ok(bundle)
    }

    /// Puts it in the place of the old one.
    pub fn install(self) -> Result<()> {
        for name in FILES.iter().filter(|name| self.stage.path().join(name).exists()) {
            fs::rename(self.stage.path().join(name), self.dir.join(name))?;
        }
        Ok(File::open(self.dir)?.sync_all()?)
    }
}
