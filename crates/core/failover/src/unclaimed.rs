//! The devices that a holder has failed to claim. A former holder that reaches one of them is still needed.
//!
//! They may be too many for one message. So each has their count, and names a few of them in turn.

use crate::remark::Remark;
use feederwide_model::{DeviceId, HostId};
use std::collections::BTreeSet;

const NAMED_AT_ONCE: usize = 4;

/// The devices of a shard that its holder cannot reach.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Unclaimed {
    /// How many.
    pub count: u64,
    /// Which, as far as that is known.
    pub named: BTreeSet<DeviceId>,
    /// Those whose setpoints must end. If they are too many for one message, all setpoints must.
    pub to_release: BTreeSet<DeviceId>,
    /// The time of issue of the newest commit at their buses. Older setpoints are of no more use.
    pub committed_ms: u64,
}

impl Unclaimed {
    /// Whether `device` is one of them, or may be.
    pub fn may_include(&self, device: DeviceId) -> bool {
        (self.named.len() as u64) < self.count || self.named.contains(&device)
    }

    /// Whether a former holder is to keep its setpoint up, unless that is older than their commit.
    pub fn wants_kept(&self, device: DeviceId) -> bool {
        self.may_include(device) && !self.to_release.contains(&device)
    }

    /// What a message tells of them. It names some if it has a `turn`, which must rise by one with each.
    pub(crate) fn remarks(&self, shard: HostId, turn: Option<usize>) -> impl Iterator<Item = Remark> {
        let (count, fits) = (self.count, self.to_release.len() <= NAMED_AT_ONCE);
        let committed_ms = if fits { self.committed_ms } else { u64::MAX };
        let to_release = self.to_release.iter().filter(move |_| fits);
        let page = turn.and_then(|turn| turn.checked_rem(self.named.len().div_ceil(NAMED_AT_ONCE)));
        let named = page
            .into_iter()
            .flat_map(|page| self.named.iter().skip(page * NAMED_AT_ONCE).take(NAMED_AT_ONCE));
        named
            .map(move |&device| Remark::UnclaimedDevice(shard, device))
            .chain(to_release.map(move |&device| Remark::ToRelease(shard, device)))
            .chain((count > 0).then_some(Remark::Unclaimed { shard, count, committed_ms }))
    }

    /// Takes the `remarks` of the holder's newest message.
    pub(crate) fn hear(&mut self, home: HostId, remarks: impl Iterator<Item = Remark>) {
        let mut before = std::mem::take(self);
        for remark in remarks {
            match remark {
                Remark::Unclaimed { shard, count, committed_ms } if shard == home => {
                    (self.count, self.committed_ms) = (count, committed_ms)
                }
                Remark::UnclaimedDevice(shard, device) if shard == home => _ = self.named.insert(device),
                Remark::ToRelease(shard, device) if shard == home => _ = self.to_release.insert(device),
                _ => {}
            }
        }
        before.named.extend(&self.named);
        if before.count == self.count && before.named.len() as u64 <= self.count.min(Self::MOST_NAMED) {
            self.named = before.named;
        }
    }

    /// No shard has more, whatever its holder says.
    const MOST_NAMED: u64 = 1 << 17;
}
