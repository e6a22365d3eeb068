//! Inflating a frame within a budget. A block takes ten bits and sets up whole tables, so blocks count as well as bytes.

use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::inflate_flags::{
    TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY, TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF,
};
use miniz_oxide::inflate::core::{DecompressorOxide, decompress};

/// The compressor ends a block after 30 kB at the soonest, so the longest frame has under a third of these.
const BLOCKS_MAX: usize = 256;

/// A block takes as long as about so many bytes of a record.
const BLOCK_BYTES: usize = 1024;

/// At most `most` bytes. The work comes off the `budget`, even if it is in vain.
pub(super) fn inflate(mut deflated: &[u8], most: usize, budget: &mut usize) -> Option<Vec<u8>> {
    const FLAGS: u32 = TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY | TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF;
    let (mut state, mut plain) = (DecompressorOxide::new(), vec![0; most.min(4 * deflated.len() + 1)]);
    let mut length = 0;
    for _ in 0..BLOCKS_MAX {
        let (status, read, written) = decompress(&mut state, deflated, &mut plain, length, FLAGS);
        (deflated, length) = (deflated.get(read..)?, length + written);
        let is_block_open = status == TINFLStatus::HasMoreOutput;
        *budget = budget.saturating_sub(written + if is_block_open { 0 } else { BLOCK_BYTES });
        match status {
            TINFLStatus::Done => {
                plain.truncate(length);
                return Some(plain);
            }
            TINFLStatus::HasMoreOutput if length < most => plain.resize(most.min(2 * length), 0),
            TINFLStatus::BlockBoundary => {}
            _ => return None,
        }
    }
    None
}
