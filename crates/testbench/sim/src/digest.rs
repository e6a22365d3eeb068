//! Checksums of all that the hosts asked for, which show whether two builds behave alike.

use crc32fast::Hasher;
use feederwide_host::Output;
use feederwide_model::{HostId, Instant, Train};

/// Running checksums of one machine's outputs and their times, or of those of several machines.
#[derive(Clone, Debug, Default)]
pub struct Digests {
    wire: Hasher,
    disk: Hasher,
    devices: Hasher,
}

impl Digests {
    /// Those of the datagrams, of the writes to disk, and of the requests to devices.
    pub fn values(&self) -> [u32; 3] {
        [&self.wire, &self.disk, &self.devices].map(|hasher| hasher.clone().finalize())
    }

    /// Goes on with all that `other` has seen.
    pub fn append(&mut self, other: &Self) {
        self.wire.combine(&other.wire);
        self.disk.combine(&other.disk);
        self.devices.combine(&other.devices);
    }

    /// Only numbers and bytes count, so that types may be renamed. What a request asks shows in the record.
    pub(crate) fn add(&mut self, now: Instant, output: &Output) {
        let add = |hasher: &mut Hasher, [first, second]: [u64; 2], bytes: &[u8]| {
            hasher.update([now.as_micros(), first, second].map(u64::to_le_bytes).as_flattened());
            hasher.update(bytes);
        };
        let sent = |host: Option<HostId>, train: &Train| {
            [
                host.map_or(u64::MAX, |host| host.0.into()),
                train.gap.as_micros() as u64 ^ u64::from(train.copies) << 48,
            ]
        };
        match output {
            Output::ToBus { host, datagram, train, .. } => add(&mut self.wire, sent(*host, train), datagram),
            Output::ToHost { host, datagram, train } => {
                add(&mut self.wire, sent(Some(*host), train), datagram)
            }
            Output::Write { bus, slot, record } => add(&mut self.disk, [bus.0, slot.number().into()], record),
            Output::Request { asker, .. } => {
                add(&mut self.devices, [asker.bus.0, asker.position as u64], &[])
            }
            _ => {}
        }
    }
}

impl PartialEq for Digests {
    fn eq(&self, other: &Self) -> bool {
        self.values() == other.values()
    }
}
