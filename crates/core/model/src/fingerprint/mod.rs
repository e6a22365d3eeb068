//! Names one version of one tree.

mod fields;

use crate::{BusId, Site};
use fields::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A hash of some buses' sites. It is the sum of their own hashes, so it can be added up along a tree in any order.
///
/// It guards against mistakes and not against lies, so four bytes are enough. Below them is a shorter hash of the buses'
/// numbers alone, which tells another version of a tree from a part of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Fingerprint(pub u64);

const MEMBER_BITS: u32 = 12;
const BITS: u32 = 32 + MEMBER_BITS;

fn low_bits(value: u64, bits: u32) -> u64 {
    value & ((1 << bits) - 1)
}

fn hash(data: &impl Serialize) -> u64 {
    hash_of(|bytes| bytes.add(data))
}

fn hash_of(add: impl FnOnce(&mut Bytes)) -> u64 {
    let mut bytes = Bytes::default();
    add(&mut bytes);
    let hash = blake3::hash(&bytes.0);
    u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])).into()
}

impl Fingerprint {
    /// Of one bus, with its line, its neighbours and its devices.
    pub fn of(site: &Site) -> Self {
        // A limit that is not given is left out, so a lone upper one has the bytes of a lone lower one.
        let lone = site.devices.iter().filter(|it| it.q_min_mvar.is_none() && it.q_max_mvar.is_some());
        let whole =
            lone.fold(hash_of(|bytes| bytes.add_site(site)), |so_far, device| hash(&(so_far, device.id)));
        Self(whole << MEMBER_BITS | low_bits(hash(&site.bus), MEMBER_BITS))
    }

    /// The same, with those of its neighbours that are `in_shard` with it. A restarted centre does not ask such buses what
    /// became of its decision, so a tree in which they differ must be another version.
    pub fn of_hosted(site: &Site, in_shard: impl Fn(BusId) -> bool) -> Self {
        let inner_links = site.neighbours.iter().filter(|&&other| !site.omits_shard && in_shard(other));
        inner_links
            .map(|other| Self(hash(&(site.bus, other)) << MEMBER_BITS))
            .fold(Self::of(site), Self::plus)
    }

    /// Whether both are of the same buses, whatever their lines and devices.
    pub fn has_buses_of(self, other: Self) -> bool {
        low_bits(self.0 ^ other.0, MEMBER_BITS) == 0
    }

    /// Of the whole tree of each of these sites, if each has a host of its own.
    pub fn of_trees(sites: &[Site]) -> Vec<Option<Self>> {
        Self::of_hosted_trees(sites, |place| place)
    }

    /// The same, given the home of the site at each place. A site that no source feeds through the others has none.
    pub fn of_hosted_trees<H: Eq>(sites: &[Site], home_of: impl Fn(usize) -> H) -> Vec<Option<Self>> {
        let places: BTreeMap<_, _> =
            sites.iter().enumerate().map(|(place, site)| (site.bus, place)).collect();
        let own = |&place: &usize| {
            let in_shard = |other| places.get(&other).is_some_and(|&other| home_of(other) == home_of(place));
            Self::of_hosted(&sites[place], in_shard)
        };
        let mut trees = vec![None; sites.len()];
        for source in (0..sites.len()).filter(|&place| sites[place].line.is_none()) {
            let (mut members, mut pending) = (Vec::new(), vec![source]);
            while let Some(place) = pending.pop() {
                let site = &sites[place];
                let children = site.child_ports().filter_map(|port| places.get(&site.neighbours[port]));
                let is_fed = |child: &Site| child.line.is_some() && child.neighbours[0] == site.bus;
                pending.extend(children.filter(|&&child| is_fed(&sites[child])));
                members.push(place);
            }
            let tree = members.iter().map(own).reduce(Self::plus);
            members.into_iter().for_each(|place| trees[place] = tree);
        }
        trees
    }

    /// Of these buses and the other ones together.
    pub fn plus(self, other: Self) -> Self {
        Self(low_bits(self.0.wrapping_add(other.0), BITS))
    }

    /// Of these buses without the other ones.
    pub fn minus(self, other: Self) -> Self {
        Self(low_bits(self.0.wrapping_sub(other.0), BITS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Device, DeviceId, DeviceKind};

    #[test]
    fn a_device_that_only_absorbs_is_told_from_one_that_only_injects() {
        let of = |q_min_mvar, q_max_mvar| {
            let device =
                Device { q_min_mvar, q_max_mvar, ..Device::new(DeviceId(1), DeviceKind::Solar, 0.04) };
            Fingerprint::of(&Site { devices: vec![device], ..Site::new(BusId(1)) })
        };
        assert_ne!(of(Some(0.0), None), of(None, Some(0.0)));
    }
}
