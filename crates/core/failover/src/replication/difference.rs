//! A record as its difference from earlier ones.
//!
//! A bus's next vote has the fields of its last in the same places, and its commit record holds one of those votes. So a
//! record is written as *runs*. Each moves to a place in the base, takes some bytes from there as they are, and adds its
//! own to those that follow. A number that has risen by one then looks the same at every bus, and compresses to nothing.

use memchr::memmem;

/// So many equal bytes end a run.
const IN_STEP: usize = 4;

/// So many must be found elsewhere in the base, for the next run to move there.
const FOUND: usize = 8;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Run {
    pub jump: i64,
    pub equal: usize,
    pub added: Vec<u8>,
}

/// The runs that make `record` from `base`. If it `is_aligned`, its fields are likely to be where the base has them.
pub(super) fn between(base: &[u8], mut record: &[u8], is_aligned: bool) -> Vec<Run> {
    let from = |at: usize| base.get(at..).unwrap_or_default();
    let (mut runs, mut at, mut jump) = (Vec::new(), 0, 0);
    while !record.is_empty() {
        let equal = record.iter().zip(from(at)).take_while(|(new, old)| new == old).count();
        let mut run = Run { jump: std::mem::take(&mut jump), equal, added: Vec::new() };
        (record, at) = (&record[equal..], at + equal);
        while let Some(byte) = record.split_off_first() {
            run.added.push(byte.wrapping_sub(base.get(at).copied().unwrap_or(0)));
            at += 1;
            if record.get(..IN_STEP).is_some_and(|next| from(at).starts_with(next)) {
                break;
            }
            let sought = record.get(..FOUND).filter(|_| !is_aligned);
            if let Some(found) = sought.and_then(|next| memmem::find(base, next)) {
                (jump, at) = (found as i64 - at as i64, found);
                break;
            }
        }
        runs.push(run);
    }
    runs
}

/// The record that `runs` make from `base`, unless they do not fit it or give more than `most` bytes.
pub(super) fn apply(base: &[u8], runs: &[Run], most: usize) -> Option<Vec<u8>> {
    let (mut record, mut at) = (Vec::new(), 0_usize);
    for Run { jump, equal, added } in runs {
        at = at.checked_add_signed((*jump).try_into().ok()?).filter(|&at| at <= base.len() + most)?;
        record.extend(base.get(at..).unwrap_or_default().get(..*equal)?);
        at += equal;
        record.extend(
            (at..).zip(added).map(|(at, byte)| byte.wrapping_add(base.get(at).copied().unwrap_or(0))),
        );
        at += added.len();
        (record.len() <= most).then_some(())?;
    }
    Some(record)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn any_record_comes_back(
            base in prop::collection::vec(0..2u8, 0..200),
            record in prop::collection::vec(0..2u8, 0..200),
            is_aligned: bool,
        ) {
            prop_assert_eq!(apply(&base, &between(&base, &record, is_aligned), 200), Some(record));
        }

        #[test]
        fn no_runs_give_more_than_the_most(runs in prop::collection::vec((any::<i64>(), 0..50usize, 0..4u8), 0..20)) {
            let run = |(jump, equal, shift): (i64, usize, u8)| Run { jump: jump >> (21 * shift), equal, added: vec![1; 9] };
            let record = apply(&[0; 60], &Vec::from_iter(runs.into_iter().map(run)), 100);
            prop_assert!(record.is_none_or(|record| record.len() <= 100));
        }
    }
}
