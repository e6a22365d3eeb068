//! Copies of the holder's saved records, for the other candidates of its shard.
//!
//! No promise rests on a copy, because a controller may start from any old or incomplete disk. But a standby that
//! lacks the vote which a commit names cannot apply that session, so copies must be fresh.
//!
//! Waiting for a copy to be acknowledged before a vote is passed on would triple the time of every hop. Instead, the
//! copy is *sent* before the vote leaves the host. A datagram that has been sent arrives whether or not its sender
//! dies, so only loss can leave a standby without a vote that the rest of the tree relies on. The standbys therefore
//! pool their last copies when the holder falls silent, which is about three seconds before one of them can take over.
//! A vote is then missing only if its copy was lost on the way to every one of them.

mod inbox;
mod outbox;
mod secrecy;

pub(crate) use inbox::Inbox;
pub(crate) use outbox::Outbox;
pub(crate) use secrecy::Secrecy;

use feederwide_model::{BusId, Epoch, HostId};

/// A longer record is cut into fragments, so that each fits a datagram beside the leases.
const FRAGMENT_BYTES: usize = 768;

/// Names one saved record: its bus, and the controller's slot.
pub type RecordKey = (BusId, u32);

/// Orders the contents that one record has had: by the epoch of the holder, and then by that holder's count.
pub(crate) type Version = (Epoch, u64);

/// A record, or a part of one.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Fragment {
    pub shard: HostId,
    pub key: RecordKey,
    pub version: Version,
    pub index: u16,
    pub count: u16,
    pub bytes: Vec<u8>,
}

impl Fragment {
    /// The most bytes that its record can have, unless no honest host could have sent it.
    pub fn record_bytes_max(&self) -> Option<usize> {
        let is_sound = self.index < self.count && self.bytes.len() <= FRAGMENT_BYTES;
        is_sound.then_some(usize::from(self.count) * FRAGMENT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_link::WIRE_VERSION;
    use feederwide_model::Instant;
    use proptest::prelude::*;
    use std::collections::BTreeMap;
    use std::time::Duration;

    /// The slowest round trip that is specified takes 4 s, and an acknowledgement can wait for a heartbeat.
    #[test]
    fn an_acknowledgement_counts_although_its_batch_has_been_sent_again() {
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        let mut outbox = Outbox::default();
        outbox.push(HostId(0), (BusId(1), 0), (Epoch(1), 0), [7].into());
        let [first, again, nothing] =
            [0, 3000, 4500].map(|millis| outbox.next_batch(1000, WIRE_VERSION, at(millis)));
        assert_eq!([&first, &again, &nothing].map(|(_, fragments)| fragments.len()), [1, 1, 0]);
        outbox.acknowledge(first.0);
        assert!(outbox.is_done_with(HostId(0)));
    }

    proptest! {
        /// Each step saves a record and sends one batch, which is lost, held back, or delivered.
        #[test]
        fn every_newest_record_arrives_whole(steps in prop::collection::vec((0..4u32, 0..2500usize, 0..3u8), 1..40)) {
            let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
            let (mut saved, mut copied, mut held_back) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
            let mut deliver = |outbox: &mut Outbox, (batch, fragments): (u32, Vec<Fragment>)| {
                copied.extend(fragments.into_iter().filter_map(|fragment| inbox.take(fragment, Instant::default())));
                outbox.acknowledge(batch);
            };
            let mut now = Instant::default();
            for (count, (slot, length, fate)) in steps.into_iter().enumerate() {
                let (key, record) = ((BusId(1), slot), vec![count as u8; length]);
                outbox.push(HostId(0), key, (Epoch(1), count as u64), record.as_slice().into());
                saved.insert(key, record);
                let batch = outbox.next_batch(1000, WIRE_VERSION, now);
                match fate {
                    0 => {}
                    1 => held_back.push(batch),
                    _ => deliver(&mut outbox, batch),
                }
            }
            while !outbox.is_done_with(HostId(0)) {
                now = now + Duration::from_secs(1);
                let batch = outbox.next_batch(1000, WIRE_VERSION, now);
                deliver(&mut outbox, batch);
            }
            held_back.into_iter().for_each(|batch| deliver(&mut outbox, batch));
            prop_assert_eq!(copied, saved);
        }
    }
}
