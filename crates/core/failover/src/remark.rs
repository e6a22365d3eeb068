//! What a host tells another beyond the fields of wire 6.
//!
//! Hosts of that version pass over all that is said of a shard in whose group they are not. So remarks travel as words
//! in the list `outbid`, under numbers that no shard has, and need no version of their own. No promise depends on one arriving.

use feederwide_model::{DeviceId, Epoch, HostId, Session, SessionId};

const LEGACY: HostId = HostId(u32::MAX);
const DRAINED: HostId = HostId(u32::MAX - 1);
const HOLDER: HostId = HostId(u32::MAX - 2);
const UNCLAIMED: HostId = HostId(u32::MAX - 3);
const UNCLAIMED_DEVICE: HostId = HostId(u32::MAX - 4);
const RECORDS: HostId = HostId(u32::MAX - 5);
const TO_RELEASE: HostId = HostId(u32::MAX - 6);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Remark {
    /// The sender has just handed this shard over.
    Legacy(HostId, Legacy),
    /// The sender holds this shard, and has failed to claim some of its devices.
    Unclaimed { shard: HostId, count: u64, committed_ms: u64 },
    /// This is one of them.
    UnclaimedDevice(HostId, DeviceId),
    /// This is one whose setpoint must end.
    ToRelease(HostId, DeviceId),
    /// The sender has records of this shard's devices, which a receiver that has just started may lack.
    Records(HostId),
    /// The sender hears this holder of this shard, and the receiver seems not to.
    Holder(HostId, HostId),
    /// The sender tells of a failed disk only because it is drained.
    Drained,
}

/// What a holder leaves to the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Legacy {
    /// That of its lease.
    pub epoch: Epoch,
    /// That of the shard in its bundle.
    pub revision: u64,
    /// No controller of the shard has ever taken a decision on a later session than this.
    pub session: SessionId,
}

impl Remark {
    pub fn entries(self) -> impl Iterator<Item = (HostId, Epoch)> {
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

    pub fn all_in(entries: &[(HostId, Epoch)]) -> impl Iterator<Item = Self> {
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
