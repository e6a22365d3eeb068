//! What a holder that has the right keys, and has gone bad, can do to a standby with its stream of copies.

use super::image::{AT_ONCE, IMAGE_BYTES_MAX, RECORD_BYTES_MAX};
use super::inbox::WORK_BYTES_MAX;
use super::{CopyRoom, Entry, FRAGMENT_BYTES, Fragment, Inbox, RECENT, Run};
use crate::wire::encode;
use feederwide_link::FRAMING;
use feederwide_model::{Epoch, HostId, Instant};
use proptest::prelude::*;
use std::time::Duration;

#[derive(Default)]
struct Standby {
    inbox: Inbox,
    now: Instant,
    beginning: u32,
    fragments: u32,
    /// The length of each record that it has been told of.
    told: Vec<usize>,
}

impl Standby {
    fn take_fragment(&mut self, bytes: &[u8], ends_frame: bool) {
        let (beginning, number, bytes) = (self.beginning, self.fragments, bytes.into());
        let fragment = Fragment { shard: HostId(0), epoch: Epoch(1), beginning, number, ends_frame, bytes };
        self.inbox.take(fragment, self.now, |_, record| self.told.push(record.len()));
        self.fragments += 1;
    }

    fn take(&mut self, frame: &[u8]) {
        frame.chunks(FRAGMENT_BYTES).for_each(|part| self.take_fragment(part, false));
        self.take_fragment(&[], true);
    }
}

fn frame(entries: impl IntoIterator<Item = Entry>) -> Vec<u8> {
    let plain = encode(&Vec::from_iter(entries), FRAMING);
    [miniz_oxide::deflate::compress_to_vec(&plain, 1), vec![1 | AT_ONCE]].concat()
}

/// A record of so many `equal` bytes from slot 0, and then so many zeros.
fn entry(bus_step: i64, slot: u32, equal: usize, zeros: usize) -> Entry {
    Entry { bus_step, slot, like: 0, runs: vec![Run { jump: 0, equal, added: vec![0; zeros] }] }
}

#[test]
fn no_frame_gives_a_record_beyond_the_longest_or_inflates_without_end() {
    let mut standby = Standby::default();
    standby.take(&frame([entry(1, 0, 0, RECORD_BYTES_MAX + 1)]));
    standby.take(&frame([1, RECORD_BYTES_MAX, RECORD_BYTES_MAX].map(|zeros| entry(1, 0, 0, zeros))));
    standby.take(&frame([entry(1, 0, 0, RECORD_BYTES_MAX)]));
    assert_eq!(standby.told, [RECORD_BYTES_MAX]);
}

#[test]
fn a_frame_without_an_end_is_not_kept_and_the_next_stream_is_followed() {
    let mut standby = Standby::default();
    (0..20_000).for_each(|_| standby.take_fragment(&[0; FRAGMENT_BYTES], false));
    assert!(standby.inbox.take_recent().count() < 10_000);
    standby.beginning = standby.fragments;
    standby.take(&frame([entry(1, 0, 0, 7)]));
    assert_eq!(standby.told, [7]);
}

/// Each either copies a long record, or only names it as its base.
#[test]
fn short_frames_buy_only_so_much_work_in_a_second() {
    for equal in [RECORD_BYTES_MAX, 0] {
        let mut standby = Standby::default();
        standby.take(&frame([entry(0, 0, 0, RECORD_BYTES_MAX)]));
        (0..50).for_each(|_| standby.take(&frame(vec![entry(0, 1, equal, 0); 50])));
        assert!(standby.told.len() * RECORD_BYTES_MAX <= WORK_BYTES_MAX, "{} records", standby.told.len());
        assert!(standby.inbox.is_stuck(standby.now + RECENT));
    }
}

#[test]
fn streams_that_keep_beginning_anew_fill_no_more_memory_than_one() {
    let mut standby = Standby::default();
    for bus in 0..16 {
        (standby.beginning, standby.now) = (standby.fragments, standby.now + Duration::from_secs(1));
        standby.take(&frame([entry(bus, 0, 0, RECORD_BYTES_MAX)]));
        (1..5).for_each(|slot| standby.take(&frame([entry(bus, slot, RECORD_BYTES_MAX, 0)])));
    }
    assert!(standby.inbox.take_records(Epoch(2)).values().map(Vec::len).sum::<usize>() <= IMAGE_BYTES_MAX);
    assert!(standby.told.iter().sum::<usize>() > IMAGE_BYTES_MAX);
}

#[test]
fn a_frame_of_many_empty_blocks_is_refused_and_uses_up_the_second() {
    const EMPTY_BLOCK: [u8; 5] = [0, 0, 0, 0xff, 0xff];
    let padded = |blocks| [EMPTY_BLOCK.repeat(blocks), frame([entry(1, 0, 0, 7)])].concat();
    let mut standby = Standby::default();
    standby.take(&padded(10_000));
    assert_eq!(standby.told, [0; 0]);
    (0..500).for_each(|_| standby.take(&padded(200)));
    assert!((1..100).contains(&standby.told.len()), "{} frames", standby.told.len());
}

#[test]
fn a_small_shard_gets_little_room() {
    let mut standby = Standby::default();
    standby.inbox.room = CopyRoom::new(3 * RECORD_BYTES_MAX, 5 * RECORD_BYTES_MAX);
    for bus in 0..10 {
        standby.now = standby.now + Duration::from_secs(1);
        standby.take(&frame([entry(bus, 0, 0, RECORD_BYTES_MAX)]));
    }
    assert_eq!((standby.told.len(), standby.inbox.take_records(Epoch(2)).len()), (3, 3));
}

proptest! {
    #[test]
    fn any_bytes_leave_it_able_to_take_the_next_frame(
        frames in prop::collection::vec(prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..24), 0..20),
    ) {
        let mut standby = Standby::default();
        frames.iter().for_each(|frame| standby.take(frame));
        standby.now = standby.now + Duration::from_secs(1);
        standby.take(&frame([entry(1, 0, 0, 777)]));
        prop_assert_eq!(standby.told.last(), Some(&777));
    }
}
