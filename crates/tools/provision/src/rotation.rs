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
use anyhow::{Context, Result, bail};
use feederwide_controller::{Key, LinkKeys};
use feederwide_grid::transaction::Transaction;
use feederwide_model::{BusId, HostId};
use feederwide_node::{Bundle, Keyring, Keys, Part, files};
use std::collections::{BTreeMap, BTreeSet};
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
    /// Each with the buses that it lists as unsupplied. Their keys are read one bundle at a time.
    bundles: Vec<(PathBuf, BTreeSet<BusId>)>,
    links: Pairs<BusId>,
    hosts: Pairs<HostId>,
}

/// By the lower end and the higher: the keys after a step, and how many keyrings have the pair.
struct Pairs<Id>(BTreeMap<(Id, Id), (LinkKeys, u32)>);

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
        let folders = bundles_in(dir)?;
        let step = if is_as_left(dir, &folders)? { next } else { RotationStep::Offer };
        // With standbys each end of a link is in several bundles, and the hosts' own keys show that none is missing.
        let mut has_standbys = false;
        let (mut bundles, mut links, mut hosts) =
            (Vec::new(), Pairs(BTreeMap::new()), Pairs(BTreeMap::new()));
        for bundle in folders {
            let part = Part::read(&bundle).unwrap_or_default();
            has_standbys |= part.failover.is_some_and(|plan| plan.has_standbys());
            let keys = supplied_keys(&bundle, &part.unsupplied)?;
            links.note(&keys.links, step);
            hosts.note(&keys.hosts, step);
            bundles.push((bundle, part.unsupplied));
        }
        if let Some((a, b)) = links.odd().filter(|_| !has_standbys) {
            bail!("{} must hold exactly one bundle for each end of the link {a} to {b}", dir.display());
        }
        if let Some((a, b)) = hosts.odd() {
            bail!("{} must hold exactly one bundle for each of the hosts {a} and {b}", dir.display());
        }
        Ok(Self { step, dir: dir.to_owned(), bundles, links, hosts })
    }

    /// Writes the keys, and notes the step.
    pub fn write(&self, transaction: &mut Transaction) -> Result<()> {
        let (dir, aside) = (&self.dir, transaction.aside(&self.dir)?);
        let mut digests = BTreeMap::new();
        for (bundle, unsupplied) in &self.bundles {
            let mut keys = supplied_keys(bundle, unsupplied)?;
            let moved = self.links.move_on(&mut keys.links).and(self.hosts.move_on(&mut keys.hosts));
            moved.with_context(|| format!("the keys of {} have been changed meanwhile", bundle.display()))?;
            ends_in(&keys).for_each(|(end, keys)| _ = digests.entry(end).or_insert_with(|| digest_of(keys)));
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
        Ok(files::write_json(&aside.join(DIGESTS_FILE), &Vec::from_iter(digests), files::SECRET)?)
    }
}

/// The other end of a former link is only in a bundle from before the change, which the rotation replaces.
fn supplied_keys(bundle: &Path, unsupplied: &BTreeSet<BusId>) -> Result<Keys> {
    let mut keys = Keys::read(bundle)?;
    keys.links.values_mut().for_each(|links| links.retain(|other, _| !unsupplied.contains(other)));
    keys.links.retain(|own, _| !unsupplied.contains(own));
    Ok(keys)
}

/// Each end of each link, after its own bus and the other.
fn ends_in(keys: &Keys) -> impl Iterator<Item = ([BusId; 2], &LinkKeys)> {
    keys.links.iter().flat_map(|(&own, links)| links.iter().map(move |(&other, keys)| ([own, other], keys)))
}

fn digest_of(keys: &LinkKeys) -> Key {
    keys.current.derive(&("rotation", keys.also_accepted.map(|key| key.0)))
}

/// Whether the last step that is noted in `dir` has made the keys of these `bundles`. The note may come from a backup, and some keys from the
/// hosts. Links may have been added since, and an earlier release has noted no digests.
fn is_as_left(dir: &Path, bundles: &[PathBuf]) -> Result<bool> {
    let path = dir.join(DIGESTS_FILE);
    let noted = path.exists().then(|| files::read_json::<Vec<([BusId; 2], Key)>>(&path)).transpose()?;
    let noted = noted.map(BTreeMap::from_iter);
    let (mut has_links, mut is_under_way, mut is_as_noted) = (false, false, true);
    for bundle in bundles {
        for (end, keys) in ends_in(&Keys::read(bundle)?) {
            has_links = true;
            is_under_way |= keys.also_accepted.is_some();
            is_as_noted &=
                noted.as_ref().and_then(|all| all.get(&end)).is_none_or(|noted| *noted == digest_of(keys));
        }
    }
    Ok(if noted.is_some() { is_as_noted } else { !has_links || is_under_way })
}

impl<Id: Copy + Ord> Pairs<Id> {
    /// Takes the `step` for each pair that no earlier keyring has had.
    fn note(&mut self, ring: &Keyring<Id>, step: RotationStep) {
        for (&own, others) in ring {
            for (&other, &keys) in others {
                self.0.entry((own.min(other), own.max(other))).or_insert_with(|| (step.of(keys), 0)).1 += 1;
            }
        }
    }

    /// One whose key is not in exactly two of the keyrings.
    fn odd(&self) -> Option<(Id, Id)> {
        self.0.iter().find(|(_, (_, ends))| *ends != 2).map(|(&pair, _)| pair)
    }

    /// Moves every key on, unless one of them has not been noted.
    fn move_on(&self, ring: &mut Keyring<Id>) -> Option<()> {
        for (&own, others) in ring {
            for (&other, keys) in others {
                *keys = self.0.get(&(own.min(other), own.max(other)))?.0;
            }
        }
        Some(())
    }
}

impl RotationStep {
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
