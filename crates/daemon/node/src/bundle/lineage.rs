//! What a node remembers of the bundles that it has run, so that none from a backup can take it back.
//!
//! Keys and tokens are copied and edited by hand, and carry no number. So the node goes by the secrets themselves: it
//! keeps a digest of each that it has had, and never returns to one that it has left. Old groups could grant a second
//! lease, so it does not return to those either.

use super::{Bundle, BundleError, HOST_KEYS_FILE, SITES_FILE, TOKEN_FILE, files};
use feederwide_failover::Seating;
use feederwide_model::HostId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

const FILE: &str = "lineage.json";

/// The past of one node's bundles in one fleet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    #[serde(skip)]
    path: PathBuf,
    fleet: u32,
    token: Succession,
    /// A rotation moves these on together with the keys of the links.
    host_keys: BTreeMap<HostId, Succession>,
    /// By the homes of the groups.
    seatings: BTreeMap<HostId, Seating>,
}

/// The digests of the values that one secret has had, with the present one last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Succession(Vec<String>);

impl Succession {
    fn has_left(&self, digest: &String) -> bool {
        self.0.last() != Some(digest) && self.0.contains(digest)
    }

    fn note(&mut self, digest: String) {
        if self.0.last() != Some(&digest) {
            self.0.push(digest);
        }
    }
}

impl Lineage {
    /// That of the `bundle`'s node. A node that has lost it begins anew, as one with an empty disk does.
    pub fn read(bundle: &Bundle, data_dir: &Path) -> Self {
        let (path, fleet) = (data_dir.join(FILE), bundle.part.fleet);
        let saved = files::read_json::<Self>(&path).ok().filter(|saved| saved.fleet == fleet);
        Self { path, fleet, ..saved.unwrap_or_default() }
    }

    /// Refuses a bundle with secrets or groups that the node has left behind.
    pub fn check(&self, bundle: &Bundle) -> Result<(), BundleError> {
        let has_left = |(host, digest)| self.host_keys.get(&host).is_some_and(|own| own.has_left(&digest));
        let is_reseated = |(home, seating)| self.seatings.get(&home).is_some_and(|&own| own > seating);
        let (file, what) = if host_keys_of(bundle).any(has_left) {
            (HOST_KEYS_FILE, "keys that have since been rotated")
        } else if self.token.has_left(&super::digest_of(&bundle.token)) {
            (TOKEN_FILE, "a token that has since been replaced")
        } else if bundle.part.seatings().any(is_reseated) {
            (SITES_FILE, "groups that have since been changed")
        } else {
            return Ok(());
        };
        let problem = format!(
            "the bundle is older than one that this node has run, as if from a backup: it has {what}. Copy the hosts' own \
             bundles back to the workstation. To go back all the same, stop the node and delete {}",
            self.path.display()
        );
        Err(BundleError::new(bundle.dir.join(file), problem))
    }

    fn note(&mut self, bundle: &Bundle) {
        self.token.note(super::digest_of(&bundle.token));
        host_keys_of(bundle).for_each(|(host, digest)| self.host_keys.entry(host).or_default().note(digest));
        self.seatings.extend(bundle.part.seatings());
    }

    fn write(&self) -> io::Result<()> {
        let file = tempfile::NamedTempFile::new_in(self.path.parent().expect("it is in a folder"))?;
        std::fs::write(&file, serde_json::to_vec(self)?)?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        Ok(())
    }
}

/// A running node's lineage. A thread of its own saves it, since the event loop must not wait for a disk.
pub(crate) struct KeptLineage {
    pub present: Lineage,
    writer: mpsc::Sender<Lineage>,
}

impl KeptLineage {
    pub fn new(present: Lineage) -> Self {
        let (writer, queue) = mpsc::channel::<Lineage>();
        std::thread::spawn(move || {
            for error in queue.iter().filter_map(|lineage| lineage.write().err()) {
                tracing::warn!(%error, "cannot save which bundles this node has run");
            }
        });
        Self { present, writer }
    }

    /// Has `run` take a bundle, and remembers that if it does.
    pub fn take<T>(
        &mut self,
        bundle: Bundle,
        run: impl FnOnce(Bundle) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut next = self.present.clone();
        next.note(&bundle);
        let running = run(bundle)?;
        if next != self.present {
            self.writer.send(next.clone()).expect("the writer outlives its queue");
            self.present = next;
        }
        Ok(running)
    }
}

/// The middle step of a rotation has a key that was drawn after the first one accept itself, which changes nothing.
fn host_keys_of(bundle: &Bundle) -> impl Iterator<Item = (HostId, String)> {
    let shared = bundle.keys.hosts.values().flatten();
    shared.map(|(&host, keys)| {
        (host, super::digest_of(&[keys.current, keys.also_accepted.unwrap_or(keys.current)]))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FailoverPlan, Part};
    use feederwide_controller::{Key, LinkKeys};
    use feederwide_failover::Group;

    fn with_keys(current: u8, also_accepted: Option<u8>) -> Bundle {
        let (mut bundle, key) = (Bundle::for_test(Part::default()), |byte| Key([byte; 32]));
        let keys = LinkKeys { current: key(current), also_accepted: also_accepted.map(key) };
        bundle.keys.hosts.insert(HostId(0), [(HostId(1), keys)].into());
        bundle
    }

    /// Each is taken in its turn, and after a restart all before it are refused.
    fn assert_goes_only_forward(bundles: &[Bundle], refusal: &str) {
        let dir = tempfile::tempdir().unwrap();
        for (place, bundle) in bundles.iter().enumerate() {
            let mut lineage = Lineage::read(bundle, dir.path());
            bundles[place..].iter().for_each(|later| lineage.check(later).unwrap());
            lineage.note(bundle);
            lineage.write().unwrap();
            let lineage = Lineage::read(bundle, dir.path());
            lineage.check(bundle).unwrap();
            for earlier in &bundles[..place] {
                assert!(lineage.check(earlier).unwrap_err().to_string().contains(refusal));
            }
        }
        let of_another_fleet =
            Bundle { part: Part { fleet: 9, ..bundles[0].part.clone() }, ..bundles[0].clone() };
        Lineage::read(&of_another_fleet, dir.path()).check(&of_another_fleet).unwrap();
    }

    #[test]
    fn no_step_of_a_rotation_is_undone() {
        let steps = [(1, None), (1, Some(2)), (2, Some(1)), (2, None)];
        assert_goes_only_forward(&steps.map(|(current, also)| with_keys(current, also)), "rotated");
    }

    #[test]
    fn a_replaced_token_does_not_return() {
        let with_token = |token: &str| Bundle { token: token.to_owned(), ..with_keys(1, None) };
        assert_goes_only_forward(&["ash", "elm", "oak"].map(with_token), "replaced");
    }

    #[test]
    fn former_groups_do_not_return() {
        let with_vacancies = |vacant| {
            let group = Group { vacant, ..Group::plan(&[0, 1, 2].map(HostId)).remove(0) };
            let failover = Some(FailoverPlan { groups: vec![group], ..FailoverPlan::default() });
            Bundle::for_test(Part { failover, ..Part::default() })
        };
        assert_goes_only_forward(&[0, 1].map(with_vacancies), "groups");
    }

    #[test]
    fn a_key_that_is_drawn_during_a_rotation_outlasts_it() {
        let mut lineage = Lineage::default();
        for bundle in [None, Some(1), None].map(|also| with_keys(1, also)) {
            lineage.check(&bundle).unwrap();
            lineage.note(&bundle);
        }
    }
}
