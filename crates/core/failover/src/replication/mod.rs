//! Copies of the holder's records, for the other candidates of its shard.
//!
//! No promise rests on a copy, because a controller may start from any old or incomplete disk. But a standby that
//! lacks the vote which a commit names cannot apply that session, so copies must be fresh.
//!
//! The holder writes one *stream* for all the standbys. Each *frame* in it holds the records that have changed, as
//! compressed differences from the earlier ones, and is cut into numbered *fragments*. The stream begins anew, with every
//! record, whenever a standby has restarted or been out of touch. A standby keeps the frames in memory, unread, so the
//! stream also begins anew once it has grown long.
//!
//! Waiting for a copy to be acknowledged before a vote is passed on would triple the time of every hop. Instead, the
//! copy is *sent* before the vote leaves the host. A datagram that has been sent arrives whether or not its sender
//! dies, so only loss can leave a standby without a vote that the rest of the tree relies on. The standbys therefore
//! pool their last fragments when the holder falls silent, which is about three seconds before one of them can take over.
//! A vote is then missing only if one of the last fragments was lost on the way to every one of them.

mod difference;
#[cfg(test)]
mod hostile;
mod image;
mod inbox;
mod inflating;
mod log;
mod outbox;
mod secrecy;
mod stream;

pub(crate) use difference::Run;
pub use image::Copied;
pub(crate) use image::Entry;
pub use inbox::CopyRoom;
pub(crate) use inbox::{Bookmark, Inbox, RECENT};
pub(crate) use outbox::Outbox;
pub(crate) use secrecy::Secrecy;
pub(crate) use stream::Stream;

use feederwide_model::{BusId, Epoch, HostId};

/// A longer frame is cut into fragments, so that each fits a datagram beside the leases.
const FRAGMENT_BYTES: usize = 768;

/// Names one saved record: its bus, and the controller's slot.
pub type RecordKey = (BusId, u32);

/// A frame, or a part of one.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Fragment {
    pub shard: HostId,
    /// That of the holder's lease.
    pub epoch: Epoch,
    /// The number of the fragment with which the stream last began anew.
    pub beginning: u32,
    pub number: u32,
    pub ends_frame: bool,
    pub bytes: Vec<u8>,
}

impl Fragment {
    /// No lease has this epoch. Such a fragment is of no stream, and holds one whole [note](crate::Failover::set_notes).
    pub const OF_NOTE: Epoch = Epoch(0);

    /// Those of a frame in the stream with this epoch and beginning, numbered from `first`.
    fn cut(shard: HostId, (epoch, beginning): (Epoch, u32), first: u32, frame: &[u8]) -> Vec<Self> {
        let count = frame.len().div_ceil(FRAGMENT_BYTES);
        let parts = (first..=u32::MAX).zip(frame.chunks(FRAGMENT_BYTES).enumerate());
        parts
            .map(|(number, (at, part))| Self {
                shard,
                epoch,
                beginning,
                number,
                ends_frame: at + 1 == count,
                bytes: part.into(),
            })
            .collect()
    }

    /// Nothing if it is too long.
    pub fn note(shard: HostId, bytes: Vec<u8>) -> Option<Self> {
        let note = Self { shard, epoch: Self::OF_NOTE, beginning: 0, number: 0, ends_frame: true, bytes };
        (note.bytes.len() <= FRAGMENT_BYTES).then_some(note)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_link::WIRE_VERSION;
    use feederwide_model::Instant;
    use proptest::prelude::*;
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeMap;
    use std::time::Duration;

    const NOW: Instant = Instant::from_micros(0);

    fn noise(seed: u64, length: usize) -> Vec<u8> {
        rand_chacha::ChaCha8Rng::seed_from_u64(seed).random_iter().take(length).collect()
    }

    fn fragments_of(stream: &mut Stream, key: RecordKey, bytes: Vec<u8>) -> Vec<Fragment> {
        stream.push(key, Copied { bytes, like: key.1, is_stored_at_once: key.1 == 3 }, NOW);
        stream.take_fragments(NOW)
    }

    /// The slowest round trip that is specified takes 4 s, and an acknowledgement can wait for a heartbeat.
    #[test]
    fn an_acknowledgement_counts_although_its_batch_has_been_sent_again() {
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        let mut outbox = Outbox::default();
        outbox.push(fragments_of(&mut Stream::new(HostId(0), Epoch(1)), (BusId(1), 0), vec![7]).remove(0));
        let [first, again, nothing] =
            [0, 3000, 4500].map(|millis| outbox.next_batch(1000, WIRE_VERSION, at(millis)));
        assert_eq!([&first, &again, &nothing].map(|(_, fragments)| fragments.len()), [1, 1, 0]);
        outbox.acknowledge(first.0);
        assert_eq!(outbox.backlog(HostId(0)), 0);
    }

    #[test]
    fn a_host_that_acknowledges_nothing_is_sent_only_a_window_again() {
        let (mut outbox, at) = (Outbox::default(), |s| NOW + Duration::from_secs(s));
        let fragments = fragments_of(&mut Stream::new(HostId(0), Epoch(1)), (BusId(1), 0), noise(1, 15_000));
        fragments.into_iter().for_each(|fragment| outbox.push(fragment));
        let send = |outbox: &mut Outbox, s| {
            let batches = std::iter::repeat_with(|| outbox.next_batch(1000, WIRE_VERSION, at(s)));
            Vec::from_iter(batches.take_while(|(_, it)| !it.is_empty()).map(|(number, _)| number))
        };
        let [first, again] = [0, 3].map(|s| send(&mut outbox, s));
        assert_eq!((first.len(), again.len(), outbox.is_ready()), (20, 4, false));
        outbox.acknowledge(again[0]);
        assert_eq!(send(&mut outbox, 4).len(), 16);
    }

    #[test]
    fn votes_that_differ_only_in_their_numbers_take_under_a_byte_each() {
        let mut stream = Stream::new(HostId(0), Epoch(1));
        let [_, second] = [1, 2].map(|slot| {
            for bus in 0..200 {
                let mut bytes = noise(bus, 100);
                bytes[40] = bytes[40].wrapping_add(slot as u8);
                stream.push((BusId(bus), slot), Copied { bytes, like: 1, is_stored_at_once: false }, NOW);
            }
            stream.take_fragments(NOW).iter().map(|fragment| fragment.bytes.len()).sum::<usize>()
        });
        assert!(second < 200, "{second}");
    }

    #[test]
    fn a_standby_that_lacks_a_fragment_for_good_says_so_and_keeps_what_it_has() {
        let (mut stream, mut inbox) = (Stream::new(HostId(0), Epoch(1)), Inbox::default());
        let [first, _, third] = [1, 2, 3].map(|slot| fragments_of(&mut stream, (BusId(1), slot), vec![7]));
        first.into_iter().chain(third).for_each(|fragment| inbox.take(fragment, NOW, |_, _| {}));
        assert!(!inbox.is_stuck(NOW) && inbox.is_stuck(NOW + RECENT));
        assert_eq!(inbox.clone().take_records(Epoch(2)).len(), 1);
        stream.begin_anew(Duration::ZERO, NOW);
        stream.take_fragments(NOW).into_iter().for_each(|fragment| inbox.take(fragment, NOW, |_, _| {}));
        assert_eq!(inbox.take_records(Epoch(2)).len(), 3);
    }

    #[test]
    fn a_long_stream_begins_anew_and_a_standby_that_gets_only_part_of_that_loses_no_bus() {
        let (mut stream, mut inbox) = (Stream::new(HostId(0), Epoch(1)), Inbox::default());
        let mut beginnings = std::collections::BTreeSet::new();
        for round in 0..600 {
            for fragment in fragments_of(&mut stream, (BusId(round % 4), 0), noise(round, 500)) {
                beginnings.insert(fragment.beginning);
                inbox.take(fragment, NOW, |_, _| panic!("it is not to be read yet"));
                assert_eq!(inbox.clone().take_records(Epoch(2)).len() as u64, round.min(3) + 1);
            }
        }
        assert!((3..8).contains(&beginnings.len()), "{beginnings:?}");
        assert_eq!(inbox.take_records(Epoch(2))[&(BusId(3), 0)], noise(599, 500));
    }

    #[test]
    fn a_standby_cannot_have_a_large_shard_copied_anew_with_each_message() {
        let mut stream = Stream::new(HostId(0), Epoch(1));
        fragments_of(&mut stream, (BusId(1), 0), vec![7; 200_000]);
        let times = (1..=100).map(|step| NOW + Duration::from_millis(100 * step));
        let copies = times.filter(|&now| {
            stream.begin_anew(Duration::ZERO, now);
            stream.due() <= now && !stream.take_fragments(now).is_empty()
        });
        assert_eq!(copies.count(), 5);
    }

    proptest! {
        /// Each step saves or drops a record and sends one batch, which is lost, held back, or delivered.
        #[test]
        fn every_newest_record_arrives_whole(steps in prop::collection::vec((0..4u32, 0..5usize, 0..4u8), 1..40)) {
            let (mut stream, mut outbox, mut inbox) = (Stream::new(HostId(0), Epoch(1)), Outbox::default(), Inbox::default());
            let (mut saved, mut held_back, mut now) = (BTreeMap::new(), Vec::new(), NOW);
            let mut deliver = |outbox: &mut Outbox, (batch, fragments): (u32, Vec<Fragment>)| {
                fragments.into_iter().for_each(|fragment| inbox.take(fragment, NOW, |_, _| {}));
                outbox.acknowledge(batch);
            };
            for (count, (slot, length, fate)) in (0..).zip(steps) {
                let (key, record) = ((BusId(1), slot), noise(count / 3, length * 400));
                if fate == 3 {
                    stream.begin_anew(Duration::ZERO, NOW);
                }
                fragments_of(&mut stream, key, record.clone()).into_iter().for_each(|fragment| outbox.push(fragment));
                saved.insert(key, record);
                let batch = outbox.next_batch(1000, WIRE_VERSION, now);
                match fate {
                    0 => {}
                    1 => held_back.push(batch),
                    _ => deliver(&mut outbox, batch),
                }
            }
            while outbox.backlog(HostId(0)) > 0 {
                now = now + Duration::from_secs(1);
                let batch = outbox.next_batch(1000, WIRE_VERSION, now);
                deliver(&mut outbox, batch);
            }
            held_back.into_iter().for_each(|batch| deliver(&mut outbox, batch));
            saved.retain(|_, record| !record.is_empty());
            prop_assert_eq!(inbox.take_records(Epoch(2)), saved);
        }
    }
}
