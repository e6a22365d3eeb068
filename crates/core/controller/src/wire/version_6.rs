//! What wire 6 has no fields for, in the forms that it gives those things. Only a neighbour of release 0.4.0 gets them.
//!
//! This file goes when version 6 is no longer spoken.

use super::{Lanes, Reader, Writer};
use crate::tree_wide::Announcement;
use crate::voting::Objection;
use feederwide_agreement::Reason;
use feederwide_link::layout;
use feederwide_model::{Advice, BusId};
use feederwide_solver::{Message, Numbers, SpreadMessage, Staleness, Withdrawals};

/// A bus that cannot save goes as a silent one whose varint ends with a needless group of zeros. The longest varint has
/// no room for that.
pub(super) fn put_unsaved(bus: BusId, out: &mut Writer) {
    out.put(&(0_u8, bus));
    if bus.0 >> 63 == 0 {
        out.bytes.last_mut().into_iter().for_each(|last| *last |= 0x80);
        out.bytes.push(0);
    }
}

pub(super) fn take_silent_or_unsaved(input: &mut Reader) -> Option<Reason<Objection>> {
    let (before, bus) = (input.rest, input.take()?);
    let is_padded = matches!(before[..before.len() - input.rest.len()], [_, .., 0]);
    Some(if is_padded { Reason::Unsaved(bus) } else { Reason::Silent(bus) })
}

/// Added to the wire version that a bus announces. Without it, release 0.4.0 assumes its devices when time runs out.
const PROVES_RANGES: u8 = 0x80;

/// The curves follow the fields, unless there are none and no jump factor follows them.
pub(crate) fn put_announcement(announcement: &Announcement, out: &mut Writer) {
    out.put(&Announcement {
        wire_version: announcement.wire_version | PROVES_RANGES,
        ..announcement.clone()
    });
    let jump_factor = announcement.header.and_then(|header| header.jump_factor);
    if jump_factor.is_some() || !announcement.curves.is_empty() {
        out.put(&announcement.curves);
    }
    jump_factor.iter().for_each(|factor| out.put(factor));
}

pub(crate) fn take_announcement(mut input: Reader) -> Option<Announcement> {
    let mut announcement: Announcement = input.take()?;
    announcement.wire_version &= !PROVES_RANGES;
    if !input.rest.is_empty() {
        announcement.curves = input.take()?;
    }
    if !input.rest.is_empty() {
        announcement.header.as_mut()?.jump_factor = Some(input.take_last()?);
    }
    Some(announcement)
}

/// A number that is no change travels among the changes, in this unit.
const ASIDE_UNIT: f64 = 1e12;
/// Added to the shortfall.
const INEXACT: u8 = 0x80;
/// The numbers of the two boxes that a balanced bus gets from its parent.
const PATH_BOXES: usize = 8;

/// A [`SpreadMessage`].
pub(crate) struct Spread {
    /// The path's impedance follows, aside.
    any: Numbers,
    /// So do the corners, `at_devices_pu` and the steps.
    held: Numbers,
    stale: Staleness,
    withdrawals: Withdrawals,
    is_partial: bool,
    shortfall: u8,
}

layout! {
    for Lanes;

    struct Spread { any, held, stale, withdrawals, is_partial, shortfall };
}

impl Spread {
    pub fn of(message: &SpreadMessage) -> Self {
        let aside = |numbers: &Numbers| numbers.all().into_iter().map(|number| number / ASIDE_UNIT);
        let mut any = message.any.all();
        if message.path_impedance != Numbers::default() {
            any.resize(PATH_BOXES, 0.0);
        }
        let rest = [&message.corners, &message.at_devices_pu, &message.steps].into_iter().flat_map(aside);
        Self {
            any: Numbers::new(any.into_iter().chain(aside(&message.path_impedance))),
            held: Numbers::new(message.held.all().into_iter().chain(rest)),
            stale: message.stale,
            withdrawals: message.withdrawals,
            is_partial: message.is_partial,
            shortfall: message.advice.shortfall | (INEXACT * u8::from(message.advice.room_cuts > 0)),
        }
    }

    /// Only the `iterate` that it comes with, and the way that it goes, tell where its parts end.
    pub fn read(self, iterate: &Message, is_from_parent: bool) -> SpreadMessage {
        let (mut any, mut held, phases) =
            (self.any.all().into_iter(), self.held.all().into_iter(), iterate.phases());
        let has_path = is_from_parent && matches!(iterate, Message::Balanced(_));
        let next = |all: &mut std::vec::IntoIter<f64>, count: usize, unit: f64| {
            Numbers::with_zeros(all.take(count).map(|number| number * unit))
        };
        SpreadMessage {
            any: next(&mut any, if has_path { PATH_BOXES } else { usize::MAX }, 1.0),
            path_impedance: next(&mut any, usize::MAX, ASIDE_UNIT),
            held: next(&mut held, 2 * phases, 1.0),
            corners: next(&mut held, 8 * phases, ASIDE_UNIT),
            at_devices_pu: next(&mut held, 1, ASIDE_UNIT),
            steps: next(&mut held, usize::MAX, ASIDE_UNIT),
            stale: self.stale,
            withdrawals: self.withdrawals,
            is_partial: self.is_partial,
            advice: Advice {
                shortfall: self.shortfall & !INEXACT,
                room_cuts: u8::from(self.shortfall & INEXACT != 0),
                ..Advice::default()
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bus_that_cannot_save_is_told_from_a_silent_one_in_each_version() {
        for (bus, version) in
            [0, 127, 128, u64::MAX >> 1].into_iter().flat_map(|bus| [(BusId(bus), 6), (BusId(bus), 7)])
        {
            for reason in [Reason::<Objection>::Unsaved(bus), Reason::Silent(bus)] {
                let mut out = Writer::after(Vec::new(), version);
                out.put(&reason);
                assert_eq!(Reader::new(&out.bytes, version).take_last(), Some(reason));
                let number = if version > 6 && reason == Reason::Unsaved(bus) { 9_u8 } else { 0 };
                assert_eq!(Reader::new(&out.bytes, version).take_last(), Some((number, bus)));
            }
        }
    }

    #[test]
    fn a_spread_has_the_numbers_that_release_0_4_0_expects_and_comes_back_whole() {
        let numbers = |all: &[f64]| Numbers::with_zeros(all.iter().copied());
        let is_near = |found: &Numbers, all: &[f64]| {
            found.all().len() == all.len()
                && found.all().iter().zip(all).all(|(one, other)| (one - other).abs() <= 1e-4 * other)
        };
        let message = SpreadMessage {
            any: numbers(&[0.5; 8]),
            held: numbers(&[1.0, 0.0]),
            corners: numbers(&[2.0; 8]),
            at_devices_pu: numbers(&[3.0]),
            steps: numbers(&[4.0; 2]),
            path_impedance: numbers(&[5.0, 6.0]),
            advice: Advice { shortfall: 2, room_cuts: 1, ..Advice::default() },
            ..SpreadMessage::default()
        };
        let sent = Spread::of(&message);
        assert!(is_near(&sent.any, &[&[0.5; 8][..], &[5e-12, 6e-12]].concat()));
        assert!(is_near(&sent.held, &[&[1.0, 0.0][..], &[2e-12; 8], &[3e-12, 4e-12, 4e-12]].concat()));
        assert_eq!(sent.shortfall, 130);

        let iterate = Message::decode(&[0; Message::BALANCED_BYTES]).unwrap();
        let parts = |message: SpreadMessage| {
            [
                message.any,
                message.held,
                message.corners,
                message.at_devices_pu,
                message.steps,
                message.path_impedance,
            ]
        };
        // Towards the source, ten numbers are five edges of cones.
        assert_eq!(Spread::of(&message).read(&iterate, false).any, sent.any);
        let read = sent.read(&iterate, true);
        assert_eq!(read.advice, message.advice);
        assert!(parts(read).iter().zip(parts(message)).all(|(read, sent)| is_near(read, &sent.all())));
    }
}
