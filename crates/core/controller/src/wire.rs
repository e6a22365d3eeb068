//! The format of the lanes: the order of every field, and the number of every variant.
//!
//! Names and types' own orders are free to change. What is listed here is not, since other releases read it:
//!
//! - Add a field with `since` and the next wire version. A neighbour that lacks that version gets its default.
//! - Send a new variant, or rely on a new field, only once [the tree has its version](crate::tree_wide::TreeWide::wire_version).
//! - Remove one only when no release that is still spoken to sends it.

pub(crate) mod version_6;

use crate::corrections;
use crate::devices::Driving;
use crate::iterate_message::Head;
use crate::overloads;
use crate::tree_wide::{
    Announcement, ClockId, Digest, Offset, Parameter, Report, SessionHeader, Settings, Sum,
};
use crate::voting::{Hindrance, INPUTS_SINCE, Input, Known, Message, Objection, Premises, RangeBasis};
use feederwide_agreement::{
    BootStamp, Commit, CostGap, Failure, Informant, KnownCommits, MessageTiming, OfferedVote, Outcomes,
    PathDelay, Proposal, Reason, RecoveryReply, Refusal, Stance, Subtree, Verdict, Versions, VoteId, VoteRef,
};
use feederwide_certificate::{Obstacle, Summary};
use feederwide_link::{Layout, layout};
use feederwide_model::{Advice, Narrowing, Policy, Violation};
use feederwide_solver::{Method, Numbers, SpreadMessage, Staleness, Withdrawals};

/// The protocol between adjacent buses.
pub(crate) enum Lanes {}

pub(crate) type Writer = feederwide_link::Writer<Lanes>;
pub(crate) type Reader<'a> = feederwide_link::Reader<'a, Lanes>;

// The agreement's lane.
layout! {
    for Lanes;

    plain VoteId, CostGap, Digest, Summary, Violation, Withdrawals;

    struct MessageTiming { age_ms, path_delay };

    struct PathDelay { mean_us, variance_ms2 };

    struct Message {
        caught_up, subtree, recovery_reply, session, dated, outcomes, chosen, verdict, released, is_side_released,
        awaits_release, is_lingering, stance, blocker, offered_vote, refinements since 7, stake since 7,
    } unsent { versions };

    struct Versions { side, landmark, revision, oldest_boot, first_fresh, session, commit };

    enum Stance { 0 Active, 1 Passive, 2 Lingering };

    struct BootStamp { stamp, latest };

    struct Subtree { height, slow_height, slack, has_border };

    struct RecoveryReply {
        voted, joined, informant, shared_tree, seen_vote, unknown_up_to, watermark, unwitnessed, border, searched,
        released, side_released, commits, peak,
    };

    struct Informant { booted, tree };

    struct KnownCommits { newest, revision };

    struct Outcomes<Objection> { commit, closed, forgotten, failure };

    struct Commit { session, candidate, unproved, revision };

    struct Failure<Objection> { session, reason };

    enum Parameter { 0 Solver, 1 Policy, 2 Prices, 3 IssueTime, 4 JumpFactor, 5 Edition };

    enum Hindrance { 0 NoLease, 1 HeldOver, 2 NoDriver };

    enum Verdict { 0 Proposed(proposal), 1 Refused(refusal) };

    struct Proposal { commit, tree, chosen, machine, is_for_relay };

    struct Refusal { commit, is_sure };

    struct OfferedVote<(Premises, Summary)> { vote, summary };

    struct VoteRef { id, onward };

    struct Input { session, candidate, vote, set };

    struct Premises { digest, ranges, driving };

    enum Known { 0 Unmoved, 1 These(withdrawals), 2 Unsure };

    enum Driving { 0 NoDevices, 1 Driven, 2 Advisory };
}

impl Layout<Lanes> for Reason<Objection> {
    fn put(&self, out: &mut Writer) {
        match *self {
            Self::Silent(bus) => out.put(&(0_u8, bus)),
            Self::NoForecast(bus) => out.put(&(1_u8, bus)),
            Self::OtherNetwork(bus) => out.put(&(2_u8, bus)),
            Self::NetworkChanged(bus) => out.put(&(3_u8, bus)),
            Self::Blocked { obstacle, bus } => out.put(&(4_u8, (obstacle, bus))),
            Self::Forgotten => out.put(&5_u8),
            Self::Superseded => out.put(&6_u8),
            Self::OutOfTime => out.put(&7_u8),
            Self::OutOfTouch => out.put(&8_u8),
            Self::Unsaved(bus) if out.version == 6 => version_6::put_unsaved(bus, out),
            Self::Unsaved(bus) => out.put(&(9_u8, bus)),
        }
    }

    fn take(input: &mut Reader) -> Option<Self> {
        Some(match input.take::<u8>()? {
            0 if input.version == 6 => version_6::take_silent_or_unsaved(input)?,
            0 => Self::Silent(input.take()?),
            1 => Self::NoForecast(input.take()?),
            2 => Self::OtherNetwork(input.take()?),
            3 => Self::NetworkChanged(input.take()?),
            4 => Self::Blocked { obstacle: input.take()?, bus: input.take()? },
            5 => Self::Forgotten,
            6 => Self::Superseded,
            7 => Self::OutOfTime,
            8 => Self::OutOfTouch,
            9 if input.version > 6 => Self::Unsaved(input.take()?),
            _ => return None,
        })
    }
}

/// Version 6 lacks the last, and gets its symptom.
impl Layout<Lanes> for Objection {
    fn put(&self, out: &mut Writer) {
        match *self {
            Self::Mismatch(parameter, bus) => out.put(&(0_u8, (parameter, bus))),
            Self::PartlyAdvisory => out.put(&1_u8),
            Self::UnknownPosition => out.put(&2_u8),
            Self::Hindered(hindrance) => out.put(&(3_u8, hindrance)),
            Self::Infeasible(violation) => out.put(&(4_u8, violation)),
            Self::Unsound(obstacle) => out.put(&(5_u8, obstacle)),
            Self::NoSolution => out.put(&6_u8),
            Self::Stranded(violation) => out.put(&(7_u8, violation)),
            Self::Congested(_) if out.version == 6 => out.put(&Self::Unsound(Obstacle::Residual)),
            Self::Congested(bus) => out.put(&(8_u8, bus)),
        }
    }

    fn take(input: &mut Reader) -> Option<Self> {
        Some(match input.take::<u8>()? {
            0 => Self::Mismatch(input.take()?, input.take()?),
            1 => Self::PartlyAdvisory,
            2 => Self::UnknownPosition,
            3 => Self::Hindered(input.take()?),
            4 => Self::Infeasible(input.take()?),
            5 => Self::Unsound(input.take()?),
            6 => Self::NoSolution,
            7 => Self::Stranded(input.take()?),
            8 if input.version > 6 => Self::Congested(input.take()?),
            _ => return None,
        })
    }
}

/// Version 6 lacks the last two, and gets the nearest that it has.
impl Layout<Lanes> for Obstacle {
    fn put(&self, out: &mut Writer) {
        match *self {
            Self::VoltageHigh => out.put(&0_u8),
            Self::VoltageLow => out.put(&1_u8),
            Self::Current => out.put(&2_u8),
            Self::DeviceRange => out.put(&3_u8),
            Self::WideRanges if out.version > 6 => out.put(&7_u8),
            Self::NoLowerBound if out.version > 6 => out.put(&8_u8),
            Self::Residual | Self::WideRanges => out.put(&4_u8),
            Self::CostGap | Self::NoLowerBound => out.put(&5_u8),
            Self::Inexact { line, is_unrated } => out.put(&(6_u8, (line, is_unrated))),
        }
    }

    fn take(input: &mut Reader) -> Option<Self> {
        Some(match input.take::<u8>()? {
            0 => Self::VoltageHigh,
            1 => Self::VoltageLow,
            2 => Self::Current,
            3 => Self::DeviceRange,
            4 => Self::Residual,
            5 => Self::CostGap,
            6 => Self::Inexact { line: input.take()?, is_unrated: input.take()? },
            7 if input.version > 6 => Self::WideRanges,
            8 if input.version > 6 => Self::NoLowerBound,
            _ => return None,
        })
    }
}

/// Begins a [`RangeBasis`]. The [`Driving`] that follows is never this, so a vote that no range bears on needs no byte for one.
const RANGE_BASIS: u8 = 0xff;

/// The flags of a [`RangeBasis`], since version 7. Without the second, its credit is what it would be in version 6.
const HAS_RANGES: u8 = 1;
const HAS_CREDIT: u8 = 2;
const HAS_FORFEITED: u8 = 4;

fn untold_credit(known: Known) -> f32 {
    if known == Known::Unmoved { 0.0 } else { f32::INFINITY }
}

impl Layout<Lanes> for RangeBasis {
    fn put(&self, out: &mut Writer) {
        if *self == Self::default() {
            return;
        }
        out.bytes.push(RANGE_BASIS);
        let forfeited = Some(self.forfeited).filter(|&credit| credit > 0.0);
        if out.version < INPUTS_SINCE {
            return out.put(&(forfeited.map_or(self.known, |_| Known::Unsure), self.made));
        }
        let credit = Some(self.credit).filter(|&own| own != untold_credit(self.known));
        let flags = (HAS_RANGES * u8::from(self.has_ranges))
            | (HAS_CREDIT * u8::from(credit.is_some()))
            | (HAS_FORFEITED * u8::from(forfeited.is_some()));
        out.put(&(self.known, self.made));
        out.put(&flags);
        credit.iter().for_each(|credit| out.put(credit));
        forfeited.iter().for_each(|credit| out.put(credit));
    }

    fn take(input: &mut Reader) -> Option<Self> {
        let Some(rest) = input.rest.strip_prefix(&[RANGE_BASIS]) else { return Some(Self::default()) };
        input.rest = rest;
        let (known, made) = input.take()?;
        let flags: u8 = if input.version < INPUTS_SINCE { HAS_RANGES } else { input.take()? };
        let credit = if flags & HAS_CREDIT == 0 { untold_credit(known) } else { input.take()? };
        let forfeited = if flags & HAS_FORFEITED == 0 { 0.0 } else { input.take()? };
        let is_sound = flags <= HAS_RANGES | HAS_CREDIT | HAS_FORFEITED && credit >= 0.0 && forfeited >= 0.0;
        let has_ranges = flags & HAS_RANGES != 0;
        is_sound.then_some(Self { known, made, has_ranges, credit, forfeited })
    }
}

// The tree-wide lane.
layout! {
    for Lanes;

    plain ClockId, Offset, Sum;

    struct Announcement { settings, header, named, void, clocks, round, answers, wire_version, curves since 7 } unsent { is_first };

    struct Settings { method, policy };

    enum Policy { 0 Strict, 1 SafeButUnproved, 2 BestEffort };

    struct SessionHeader { session, energy_price, loss_price, issued, edition, jump_factor since 7 };

    struct Report { reading, sample, has_leapt };
}

/// A host of release 0.4.0 may name 0, which is textbook ADMM. It then finds the mismatch itself.
impl Layout<Lanes> for Method {
    fn put(&self, out: &mut Writer) {
        out.put(&1_u8);
    }

    fn take(input: &mut Reader) -> Option<Self> {
        (input.take::<u8>()? <= 1).then_some(Self::Curvature)
    }
}

// The lanes of the iterate and of the overloads. The solver's own messages follow the first, and fill the scenarios' lane.
layout! {
    for Lanes;

    plain Numbers, Staleness;

    struct SpreadMessage {
        any, held, corners, at_devices_pu, steps, path_impedance, stale, withdrawals, is_partial, advice,
    };

    struct Advice { shortfall, widening, room_cuts, bound_tries, restarts } unsent { narrowing };

    struct Narrowing { steps, can_narrow };

    enum Head {
        0 Unknown, 1 Cold, 2 Paused, 3 Iterate(session), 4 SampledIterate(session, sample),
        5 SpreadIterateOf6(session, sample, spread), 6 SpreadIterate(session, sample, spread),
        7 NarrowingIterate(session, sample, spread, narrowing),
    };

    struct overloads::Message { per_mille, age_ms, is_import, spared since 7 };
}

// The lane of the corrections.
layout! {
    for Lanes;

    struct corrections::Message { has_sensors, round, stage };

    enum corrections::Stage { 0 Idle, 1 Model(phases), 2 Deviations(phases, metered) };

    struct corrections::Metered { current, voltages };

    struct corrections::Modelled { re, im, doubts };

    struct corrections::Doubts { unmeasured, suspected, shaded, shed };

    struct corrections::Deviation { steps, distance_pu, is_of_device };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes of a value in version 6, if all but its last are 1. It then has every optional part, but for a last one.
    fn length<T: Layout<Lanes>>() -> Option<usize> {
        let bytes = |length: usize| [vec![1; length - 1], vec![0]].concat();
        (1..200).find(|&length| Reader::new(&bytes(length), 6).take_last::<T>().is_some())
    }

    #[test]
    fn version_6_is_told_the_nearest_objection_that_it_has() {
        use Obstacle::*;
        for (own, of_6) in [
            (Objection::Congested(feederwide_model::BusId(300)), Residual),
            (Objection::Unsound(WideRanges), Residual),
            (Objection::Unsound(NoLowerBound), CostGap),
        ] {
            let read = [6, 7].map(|version| {
                let mut out = Writer::after(Vec::new(), version);
                out.put(&own);
                Reader::new(&out.bytes, version).take_last()
            });
            assert_eq!(read, [Objection::Unsound(of_6), own].map(Some));
        }
    }

    /// If this fails, a field has been added without `since`, or has been removed.
    #[test]
    fn version_6_keeps_its_fields() {
        let lengths = [
            length::<(MessageTiming, Message)>(),
            length::<(Versions, u8)>(),
            length::<(Proposal, Premises)>(),
            length::<Announcement>(),
            length::<overloads::Message>(),
        ];
        assert_eq!(lengths, [88, 13, 22, 41, 3].map(Some));
    }
}
