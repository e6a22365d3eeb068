//! Remarks as wire 6 carries them, which has no field for them. Only a host of release 0.4.0 gets them so.
//!
//! Such a host passes over all that is said of a shard in whose group it is not. So they travel as words in the list
//! `outbid`, under numbers that no shard has. This file goes when version 6 is no longer spoken.

use super::LeaseNews;
use crate::remark::{Legacy, Remark};
use feederwide_model::{DeviceId, Epoch, HostId, Session};

const LEGACY: HostId = HostId(u32::MAX);
const DRAINED: HostId = HostId(u32::MAX - 1);
const HOLDER: HostId = HostId(u32::MAX - 2);
const UNCLAIMED: HostId = HostId(u32::MAX - 3);
const UNCLAIMED_DEVICE: HostId = HostId(u32::MAX - 4);
const RECORDS: HostId = HostId(u32::MAX - 5);
const TO_RELEASE: HostId = HostId(u32::MAX - 6);

impl LeaseNews {
    /// As a message of this `version` has it. One that has come stays as it is, since a beat's tag covers its very bytes.
    pub fn in_version(mut self, version: u8) -> Self {
        if version == 6 {
            self.outbid.extend(self.remarks.drain(..).flat_map(Remark::entries));
        }
        self
    }

    /// Whether it may have any.
    pub fn has_remarks(&self) -> bool {
        !self.remarks.is_empty() || !self.outbid.is_empty()
    }

    /// Its remarks, whichever version it has come in.
    pub fn all_remarks(&self) -> impl Iterator<Item = Remark> {
        self.remarks.iter().copied().chain(Remark::all_in(&self.outbid))
    }
}

impl Remark {
    fn entries(self) -> impl Iterator<Item = (HostId, Epoch)> {
        let (kind, words) = match self {
            Self::Unclaimed { shard, count, committed_ms } => {
                (UNCLAIMED, vec![shard.0.into(), count, committed_ms])
            }
            Self::UnclaimedDevice(shard, device) => (UNCLAIMED_DEVICE, vec![shard.0.into(), device.0]),
            Self::ToRelease(shard, device) => (TO_RELEASE, vec![shard.0.into(), device.0]),
            Self::Holder(shard, holder) => (HOLDER, vec![shard.0.into(), holder.0.into()]),
            Self::Records(shard) => (RECORDS, vec![shard.0.into()]),
            Self::Drained => (DRAINED, vec![0]),
            Self::Legacy(shard, Legacy { epoch, revision, session }) => (
                LEGACY,
                vec![shard.0.into(), epoch.0, revision, session.issued_ms(), session.number().0.into()],
            ),
        };
        words.into_iter().map(move |word| (kind, Epoch(word)))
    }

    fn all_in(entries: &[(HostId, Epoch)]) -> impl Iterator<Item = Self> {
        let host = |word: u64| HostId(word as u32);
        words_of(LEGACY, entries)
            .map(move |[shard, epoch, revision, issued_ms, number]| {
                let session = (issued_ms, Session(number as u32)).into();
                Self::Legacy(host(shard), Legacy { epoch: Epoch(epoch), revision, session })
            })
            .chain(words_of(RECORDS, entries).map(move |[shard]| Self::Records(host(shard))))
            .chain(words_of(DRAINED, entries).map(|[_]| Self::Drained))
            .chain(words_of(UNCLAIMED, entries).map(move |[shard, count, committed_ms]| Self::Unclaimed {
                shard: host(shard),
                count,
                committed_ms,
            }))
            .chain(
                words_of(UNCLAIMED_DEVICE, entries)
                    .map(move |[shard, device]| Self::UnclaimedDevice(host(shard), DeviceId(device))),
            )
            .chain(
                words_of(TO_RELEASE, entries)
                    .map(move |[shard, device]| Self::ToRelease(host(shard), DeviceId(device))),
            )
            .chain(
                words_of(HOLDER, entries).map(move |[shard, holder]| Self::Holder(host(shard), host(holder))),
            )
    }
}

/// Those of each remark of one `kind`.
fn words_of<const COUNT: usize>(
    kind: HostId,
    entries: &[(HostId, Epoch)],
) -> std::vec::IntoIter<[u64; COUNT]> {
    let words = Vec::from_iter(entries.iter().filter(|(of, _)| *of == kind).map(|(_, word)| word.0));
    Vec::from(words.as_chunks().0).into_iter()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode, encode};

    #[test]
    fn every_remark_arrives_in_each_version_and_only_the_last_release_gets_false_shards() {
        let (shard, device) = (HostId(3), DeviceId(1 << 40));
        let legacy = Legacy { epoch: Epoch(5), revision: 6, session: (7, Session(8)).into() };
        let remarks = vec![
            Remark::Legacy(shard, legacy),
            Remark::Records(shard),
            Remark::Drained,
            Remark::Unclaimed { shard, count: 2, committed_ms: u64::MAX },
            Remark::UnclaimedDevice(shard, device),
            Remark::ToRelease(shard, device),
            Remark::Holder(shard, HostId(4)),
        ];
        let news = LeaseNews { outbid: vec![(shard, Epoch(9))], remarks, ..LeaseNews::default() };
        for (version, words) in [(6, 17), (7, 1)] {
            let read: LeaseNews =
                decode(&encode(&news.clone().in_version(version), version), version).unwrap();
            assert_eq!(
                (read.outbid.len(), Vec::from_iter(read.all_remarks())),
                (words, news.remarks.clone())
            );
        }
    }
}
