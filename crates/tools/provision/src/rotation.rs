//! Replacing every link's key without interrupting it.
//!
//! Each step is rolled out to all hosts before the next is taken. The two ends of a link are then never more than
//! one step apart, and each accepts what the other sends:
//!
//! | after | sends with | also accepts |
//! | --- | --- | --- |
//! | `offer` | old | new |
//! | `switch` | new | old |
//! | `retire` | new | |

use super::{bundles_in, fresh_key};
use anyhow::{Result, bail};
use feederwide_controller::{Key, LinkKeys};
use feederwide_grid::transaction::Transaction;
use feederwide_model::BusId;
use feederwide_node::{Bundle, Keyring, Keys, Part, files};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Kept beside the bundles while a rotation is under way, and names its last step.
const PROGRESS_FILE: &str = "rotation";

/// Beside it, a digest of each link's keys as that step has left them.
const DIGESTS_FILE: &str = "rotation-digests.json";

/// One of the three steps of a rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    /// New keys are made, and accepted beside the old ones.
    Offer,
    /// The new keys are used, and the old ones still accepted.
    Switch,
    /// The old keys are forgotten.
    Retire,
}

/// The next step of a rotation, in all the bundles of a folder.
pub struct Rotation {
    /// Which it is.
    pub step: RotationStep,
    dir: PathBuf,
    keys: Vec<(PathBuf, Keys)>,
}

impl Rotation {
    /// Writes nothing yet.
    pub fn plan(dir: &Path) -> Result<Self> {
        let progress = dir.join(PROGRESS_FILE);
        let last = if progress.exists() { files::read_text(&progress)? } else { String::new() };
        let next = match last.trim() {
            "offer" => RotationStep::Switch,
            "switch" => RotationStep::Retire,
            "" if !progress.exists() => RotationStep::Offer,
            _ => bail!("{} must name the last step: `offer` or `switch`", progress.display()),
        };
        let bundles = bundles_in(dir)?;
        let mut keys = bundles.iter().map(|bundle| Keys::read(bundle)).collect::<Result<Vec<_>, _>>()?;
        let step = if is_as_left(dir, &keys)? { next } else { RotationStep::Offer };
        // With standbys each end of a link is in several bundles, and the hosts' own keys show that none is missing.
        let mut has_standbys = false;
        for (bundle, keys) in bundles.iter().zip(&mut keys) {
            let Ok(part) = Part::read(bundle) else { continue };
            has_standbys |= part.failover.is_some_and(|plan| plan.has_standbys());
            // The other end of a former link is only in a bundle from before the change, which the rotation replaces.
            keys.links
                .values_mut()
                .for_each(|links| links.retain(|other, _| !part.unsupplied.contains(other)));
            keys.links.retain(|own, _| !part.unsupplied.contains(own));
        }
        if let Some((a, b)) = step.take(keys.iter_mut().map(|keys| &mut keys.links)).filter(|_| !has_standbys)
        {
            bail!("{} must hold exactly one bundle for each end of the link {a} to {b}", dir.display());
        }
        if let Some((a, b)) = step.take(keys.iter_mut().map(|keys| &mut keys.hosts)) {
            bail!("{} must hold exactly one bundle for each of the hosts {a} and {b}", dir.display());
        }
        Ok(Self { step, dir: dir.to_owned(), keys: bundles.into_iter().zip(keys).collect() })
    }

    /// Writes the keys, and notes the step.
    pub fn write(&self, transaction: &mut Transaction) -> Result<()> {
        let (dir, aside) = (&self.dir, transaction.aside(&self.dir)?);
        for (bundle, keys) in &self.keys {
            let next = aside.join(bundle.strip_prefix(dir)?);
            fs::create_dir(&next)?;
            keys.write(&next)?;
            Bundle::pin_deposit_key(bundle, &next)?;
        }
        match self.step {
            RotationStep::Offer => fs::write(aside.join(PROGRESS_FILE), "offer")?,
            RotationStep::Switch => fs::write(aside.join(PROGRESS_FILE), "switch")?,
            RotationStep::Retire => {
                let mut present =
                    [PROGRESS_FILE, DIGESTS_FILE].into_iter().filter(|name| dir.join(name).exists());
                return Ok(present.try_for_each(|name| transaction.remove(dir, name))?);
            }
        }
        let ends = BTreeMap::from_iter(self.keys.iter().flat_map(|(_, keys)| ends_in(keys)));
        let digests = Vec::from_iter(ends.into_iter().map(|(end, keys)| (end, digest_of(keys))));
        Ok(files::write_json(&aside.join(DIGESTS_FILE), &digests, files::SECRET)?)
    }
}

/// Each end of each link, after its own bus and the other.
fn ends_in(keys: &Keys) -> impl Iterator<Item = ([BusId; 2], &LinkKeys)> {
    keys.links.iter().flat_map(|(&own, links)| links.iter().map(move |(&other, keys)| ([own, other], keys)))
}

fn digest_of(keys: &LinkKeys) -> Key {
    keys.current.derive(&("rotation", keys.also_accepted.map(|key| key.0)))
}

/// Whether the last step that is noted in `dir` has made these `keys`. The note may come from a backup, and some keys from the
/// hosts. Links may have been added since, and an earlier release has noted no digests.
fn is_as_left(dir: &Path, keys: &[Keys]) -> Result<bool> {
    let (path, mut ends) = (dir.join(DIGESTS_FILE), keys.iter().flat_map(ends_in).peekable());
    if !path.exists() {
        return Ok(ends.peek().is_none() || ends.any(|(_, keys)| keys.also_accepted.is_some()));
    }
    let noted = BTreeMap::from_iter(files::read_json::<Vec<([BusId; 2], Key)>>(&path)?);
    Ok(ends.all(|(end, keys)| noted.get(&end).is_none_or(|noted| *noted == digest_of(keys))))
}

impl RotationStep {
    /// Moves every key on. Returns a pair whose key is not in exactly two of the keyrings, if there is one.
    fn take<'a, Id: Copy + Ord + 'a>(
        self,
        rings: impl Iterator<Item = &'a mut Keyring<Id>>,
    ) -> Option<(Id, Id)> {
        let mut pairs = BTreeMap::new();
        for (&own, others) in rings.flatten() {
            for (&other, keys) in others {
                let (next, ends) =
                    pairs.entry((own.min(other), own.max(other))).or_insert((self.of(*keys), 0));
                (*keys, *ends) = (*next, *ends + 1);
            }
        }
        pairs.into_iter().find(|(_, (_, ends))| *ends != 2).map(|(pair, _)| pair)
    }

    fn of(self, keys: LinkKeys) -> LinkKeys {
        let LinkKeys { current, also_accepted } = keys;
        match self {
            Self::Offer => LinkKeys { current, also_accepted: Some(fresh_key()) },
            Self::Switch => {
                LinkKeys { current: also_accepted.unwrap_or(current), also_accepted: Some(current) }
            }
            Self::Retire => current.into(),
        }
    }
}
