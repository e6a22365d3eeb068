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

use super::fresh_key;
use anyhow::{Context, Result, ensure};
use feederwide_controller::LinkKeys;
use feederwide_node::Keyring;
use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Kept beside the bundles while a rotation is under way, and names its last step.
const PROGRESS_FILE: &str = "rotation";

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

/// Takes the next step of a rotation in all the bundles in `dir`, and says which it was.
pub fn rotate_keys(dir: &Path) -> Result<RotationStep> {
    let progress = dir.join(PROGRESS_FILE);
    let step = match fs::read_to_string(&progress).unwrap_or_default().as_str() {
        "offer" => RotationStep::Switch,
        "switch" => RotationStep::Retire,
        _ => RotationStep::Offer,
    };
    let mut keyrings = read_keyrings(dir)?;
    let mut links = HashMap::new();
    for (_, keyring) in &mut keyrings {
        for (&bus, own) in &mut keyring.0 {
            for (&neighbour, keys) in own {
                let (next, ends) =
                    links.entry((bus.min(neighbour), bus.max(neighbour))).or_insert((step.of(*keys), 0));
                (*keys, *ends) = (*next, *ends + 1);
            }
        }
    }
    if let Some(((a, b), _)) = links.iter().find(|(_, (_, ends))| *ends != 2) {
        anyhow::bail!("{} must hold exactly one bundle for each end of the link {a} to {b}", dir.display());
    }
    keyrings.iter().try_for_each(|(dir, keyring)| keyring.write(dir))?;
    match step {
        RotationStep::Offer => fs::write(&progress, "offer")?,
        RotationStep::Switch => fs::write(&progress, "switch")?,
        RotationStep::Retire => fs::remove_file(&progress)?,
    }
    Ok(step)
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

fn read_keyrings(dir: &Path) -> Result<Vec<(PathBuf, Keyring)>> {
    let mut keyrings = Vec::new();
    for entry in fs::read_dir(dir).with_context(|| format!("reading {}", dir.display()))? {
        let path = entry?.path();
        if path.is_dir() {
            keyrings.push((path.clone(), Keyring::read(&path)?));
        }
    }
    ensure!(!keyrings.is_empty(), "{} holds no bundles", dir.display());
    Ok(keyrings)
}
