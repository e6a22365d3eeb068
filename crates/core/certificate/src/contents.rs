//! What a balanced summary says, and how that is laid out on the wire.

use crate::fictitious::FictitiousLosses;
use crate::range::RangeHalf;
use crate::wire::{Reader, Writer};
use crate::{Summary, dual, primal};
use std::fmt;

pub struct Contents {
    pub halves: Halves,
    pub fictitious: Option<FictitiousLosses>,
    pub range: Option<RangeHalf>,
}

/// The primal and the dual half.
#[expect(clippy::large_enum_variant, reason = "it lives on the stack for one call")]
pub enum Halves {
    /// A subtree and the line that feeds it, sent towards the source.
    Downstream(primal::Downstream, Bounds<dual::Downstream>),
    /// Everything but such a subtree, sent away from the source.
    Upstream(primal::Upstream, Bounds<dual::Upstream>),
}

/// Two lower bounds that are worked out side by side, from different multipliers. Each is valid by itself.
#[derive(Clone, Copy, Debug)]
pub struct Bounds<T> {
    /// The one from the solver's multipliers.
    pub main: T,
    /// The one without those of the upper voltage limits. Where it is left out, the main one stands in for it.
    pub uncapped: Option<T>,
}

/// The bits of a summary's first byte.
const IS_UPSTREAM: u8 = 1;
const HAS_UNCAPPED: u8 = 2;
const HAS_FICTITIOUS: u8 = 4;
const HAS_CHARGE: u8 = 8;
const HAS_RANGE: u8 = 32;

impl Contents {
    /// What `summary` says, unless it is unbalanced.
    pub fn of(summary: &Summary) -> Option<Self> {
        Self::read(&mut Reader(summary.as_bytes()))
    }

    /// Looks at the first byte alone.
    pub fn has_uncapped_bound(summary: &Summary) -> bool {
        summary.as_bytes()[0] & HAS_UNCAPPED != 0
    }

    /// Likewise.
    pub fn has_range_half(summary: &Summary) -> bool {
        summary.as_bytes()[0] & HAS_RANGE != 0
    }

    pub fn write(&self, out: &mut Writer) {
        let bit = |bit: u8, is_set: bool| if is_set { bit } else { 0 };
        let extras = bit(HAS_FICTITIOUS, self.fictitious.is_some()) | bit(HAS_RANGE, self.range.is_some());
        match &self.halves {
            Halves::Downstream(primal, dual) => {
                let charge = bit(HAS_CHARGE, primal.has_charge());
                out.byte(charge | bit(HAS_UNCAPPED, dual.uncapped.is_some()) | extras);
                primal.write(out);
                dual.iter().for_each(|bound| bound.write(out));
            }
            Halves::Upstream(primal, dual) => {
                out.byte(IS_UPSTREAM | bit(HAS_UNCAPPED, dual.uncapped.is_some()) | extras);
                primal.write(out);
                dual.iter().for_each(|bound| bound.write(out));
            }
        }
        if let Some(fictitious) = &self.fictitious {
            fictitious.write(out);
        }
        if let Some(range) = &self.range {
            range.write(out);
        }
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        const KNOWN: u8 = IS_UPSTREAM | HAS_UNCAPPED | HAS_FICTITIOUS | HAS_CHARGE | HAS_RANGE;
        let bits = input.byte().filter(|bits| bits & !KNOWN == 0)?;
        let has_uncapped = bits & HAS_UNCAPPED != 0;
        let halves = if bits & IS_UPSTREAM == 0 {
            let primal = primal::Downstream::read(input, bits & HAS_CHARGE != 0)?;
            Halves::Downstream(primal, Bounds::read(input, has_uncapped, dual::Downstream::read)?)
        } else {
            let primal = primal::Upstream::read(input)?;
            Halves::Upstream(primal, Bounds::read(input, has_uncapped, dual::Upstream::read)?)
        };
        let fictitious = if bits & HAS_FICTITIOUS == 0 { None } else { Some(FictitiousLosses::read(input)?) };
        let range = if bits & HAS_RANGE == 0 { None } else { Some(RangeHalf::read(input, &halves)?) };
        Some(Self { halves, fictitious, range })
    }
}

impl<T> Bounds<T> {
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        std::iter::once(&self.main).chain(&self.uncapped)
    }

    pub fn map<U>(&self, change: impl Fn(&T) -> U) -> Bounds<U> {
        Bounds { main: change(&self.main), uncapped: self.uncapped.as_ref().map(change) }
    }

    /// Changes each bound with its counterpart among the `others`.
    pub fn update_with<U>(&mut self, others: &Bounds<U>, change: impl Fn(&mut T, &U)) {
        change(&mut self.main, &others.main);
        if let Some(uncapped) = &mut self.uncapped {
            change(uncapped, others.uncapped.as_ref().unwrap_or(&others.main));
        }
    }

    fn read(input: &mut Reader, has_uncapped: bool, read: fn(&mut Reader) -> Option<T>) -> Option<Self> {
        Some(Self { main: read(input)?, uncapped: if has_uncapped { Some(read(input)?) } else { None } })
    }
}

impl<T: fmt::Display> fmt::Display for Bounds<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.main)?;
        self.uncapped
            .iter()
            .try_for_each(|uncapped| write!(f, "and without the upper voltage limits:\n{uncapped}"))
    }
}
