//! The frames that a standby has had, as they came. It reads them only if it takes over, which few ever do.

use super::image::{Image, KEY_BYTES, SUPERSEDES, has_flag};
use std::collections::VecDeque;

/// The holder may be compromised, so a takeover handles only this many times the bytes that the log has room for.
const READING_FACTOR: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Log {
    /// Oldest first. An earlier stream is kept, since the next may end before it has brought every bus's records.
    earlier: VecDeque<Vec<Box<[u8]>>>,
    frames: Vec<Box<[u8]>>,
    bytes: usize,
}

impl Log {
    pub fn push(&mut self, frame: Vec<u8>, room: usize) {
        let bytes = frame.len() + KEY_BYTES;
        while (has_flag(&frame, SUPERSEDES) || self.bytes + bytes > room)
            && let Some(oldest) = self.earlier.pop_front()
        {
            self.bytes -= oldest.iter().map(|frame| frame.len() + KEY_BYTES).sum::<usize>();
        }
        if self.bytes < room {
            self.bytes += bytes;
            self.frames.push(frame.into());
        }
    }

    /// One of the present stream.
    pub fn frame(&self, index: usize) -> Option<&[u8]> {
        self.frames.get(index).map(|frame| &frame[..])
    }

    pub fn begin_stream(&mut self) {
        self.earlier.extend(Some(std::mem::take(&mut self.frames)).filter(|frames| !frames.is_empty()));
    }

    /// Each bus's records, from the last stream that has any.
    pub fn read(self, room: usize) -> Image {
        let (mut all, mut budget) = (Image::default(), READING_FACTOR * room);
        for frames in self.earlier.into_iter().chain([self.frames]) {
            let mut image = Image::default();
            for frame in frames {
                image.read_frame(&frame, room, &mut budget, |(bus, _), _| all.drop_bus(bus));
            }
            if all.bytes() + image.bytes() > room {
                all = Image::default();
            }
            all.extend(image);
        }
        all
    }
}
