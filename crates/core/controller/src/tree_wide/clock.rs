//! The time of day that most of a tree's hosts agree on.
//!
//! A forecast says when it was issued, and a bus needs the time of day to tell how old it is. Its own wall clock may be
//! wrong, so it uses the *tree's time*: the median of the clocks of up to [`SAMPLE_SIZE`] hosts. With three hosts or
//! more, one wrong clock cannot move that median, and with five or more, two cannot.
//!
//! The sample is the hosts with the least [`ClockId`]s. Every bus can find it from its neighbours alone: each tells
//! the other the sample of its own side of the link. A host that runs many buses still counts only once.
//!
//! Comparing clocks over a link is only as exact as the link's delay is known. So a clock that is within [`TOLERANCE`]
//! of a bus's own is taken to be equal to it. Errors then do not add up along a path, and where all clocks are right,
//! every bus simply uses its own.
//!
//! When a bus's wall clock jumps against its monotonic one, it cannot tell which of the two was at fault. When both have
//! stood still, only its links can tell. Either way it does without the tree's time until its neighbours have reported again.

use feederwide_agreement::{Clocks, MachineId};
use feederwide_model::timings::{CLOCK_ERROR, CLOCK_STEP};
use feederwide_model::{Instant, Port, UnixTime};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const SAMPLE_SIZE: usize = 5;

const TOLERANCE: Offset = Offset(CLOCK_ERROR.as_micros() as i64);

/// A difference that has moved by this much has jumped, or is at least worth a message.
const NOTICEABLE: Offset = Offset(CLOCK_STEP.as_micros() as i64);

/// Names one wall clock. Controllers on the same host must be given the same, and those on other hosts another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockId([u8; 4]);

impl ClockId {
    /// The clock of the host with this name.
    pub fn of_host(name: &str) -> Self {
        let hash = blake3::hash(name.as_bytes());
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// By how many microseconds one clock is ahead of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Offset(i64);

impl Offset {
    /// Of a wall clock that shows `reading` at `now`, from this bus's monotonic clock.
    fn of(reading: UnixTime, now: Instant) -> Self {
        Self(reading.as_micros().saturating_sub_unsigned(now.as_micros()))
    }

    fn by(span: Duration) -> Self {
        Self(span.as_micros().try_into().unwrap_or(i64::MAX))
    }

    fn reading(self, now: Instant) -> UnixTime {
        UnixTime::from_micros(self.0.saturating_add_unsigned(now.as_micros()))
    }

    fn plus(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }

    fn minus(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    fn span(self) -> Duration {
        Duration::from_micros(self.0.unsigned_abs())
    }

    fn is_within(self, margin: Self, of: Self) -> bool {
        self.0.abs_diff(of.0) < margin.0.unsigned_abs()
    }

    /// How far this clock is ahead of `own`, or zero if that is within the tolerance.
    fn ahead_of(self, own: Self) -> Self {
        if self.is_within(TOLERANCE, own) { Self(0) } else { self.minus(own) }
    }
}

/// Some clocks, in the order of their ids, each with how far it is ahead of one bus's own.
type Sample = Vec<(ClockId, Offset)>;

/// What a bus tells a neighbour about the clocks on its side of their link.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Report {
    /// The sender's wall clock.
    pub reading: UnixTime,
    /// Empty until that side has been heard.
    pub sample: Sample,
    /// Whether the sender's monotonic clock may have jumped forward. On the link that looks like a pause of the hearer.
    pub has_leapt: bool,
}

impl Report {
    pub fn is_complete(&self) -> bool {
        !self.sample.is_empty()
    }

    /// Of the sender's clock, if this was made `age` ago.
    fn offset(&self, age: Duration, now: Instant) -> Offset {
        Offset::of(self.reading, now).plus(Offset::by(age))
    }

    /// Whether a neighbour that was told `earlier`, this long ago, should be told again.
    pub fn is_news(&self, earlier: &Self, since: Duration) -> bool {
        let elapsed = Instant::default() + since;
        let is_near = |a: Offset, b: Offset| a.is_within(NOTICEABLE, b);
        let is_same = self.sample.len() == earlier.sample.len()
            && self.sample.iter().zip(&earlier.sample).all(|(a, b)| a.0 == b.0 && is_near(a.1, b.1))
            && is_near(Offset::of(self.reading, elapsed), Offset(earlier.reading.as_micros()));
        !is_same
    }
}

/// One bus's view of its tree's clocks. Offsets are kept from its monotonic clock.
#[derive(Clone, Debug)]
pub(crate) struct TreeClock {
    own_id: ClockId,
    /// `None` until the host has given it.
    own: Option<OwnClock>,
    /// How far ahead a clock from outside the tree is; `None` while the host is waiting to hear that.
    pub(super) second_opinion: Option<Duration>,
    /// And how far behind it is.
    pub(super) other_behind: Duration,
    /// No earlier than the boot, even if the monotonic clock has jumped.
    booted_at: Instant,
    /// The boot's stamp, and how many clocks it rests on.
    booted: Option<(UnixTime, usize)>,
    /// Whether the tree's time has yet to rest on another host's clock.
    is_lone: bool,
    /// See [`Report::has_leapt`].
    has_leapt: bool,
    /// For how long the monotonic clock is known to have stood still, and how much of that was before the boot was stamped.
    paused: Duration,
    paused_before_stamp: Duration,
    /// The tree's time before the reports were last voided.
    former: Option<Offset>,
    /// The tree's time when two clocks last agreed on it, of which one may have been the client's.
    borne_out: Option<Offset>,
    /// By port. A neighbour's last report stands while it restarts.
    heard: Vec<Option<Heard>>,
    unheard: usize,
    /// The least ids, each with up to two ports that it was heard on, so that any one port can be left out.
    candidates: Vec<(ClockId, Option<Port>, Offset)>,
}

/// A neighbour's report.
#[derive(Clone, Debug)]
struct Heard {
    theirs: Offset,
    sample: Sample,
}

/// The host's wall clock.
#[derive(Clone, Copy, Debug)]
struct OwnClock {
    latest: Offset,
    read_at: Instant,
    after_last_jump: Offset,
}

impl TreeClock {
    pub(super) fn new(ports: usize, now: Instant) -> Self {
        Self {
            own_id: ClockId::default(),
            own: None,
            second_opinion: Some(Duration::ZERO),
            other_behind: Duration::ZERO,
            booted_at: now,
            booted: None,
            is_lone: true,
            has_leapt: false,
            paused: Duration::ZERO,
            paused_before_stamp: Duration::ZERO,
            former: None,
            borne_out: None,
            heard: vec![None; ports],
            unheard: ports,
            candidates: Vec::new(),
        }
    }

    /// Takes a reading of the host's wall clock. If that has jumped, or has drifted noticeably, returns by how much the
    /// monotonic clock may have jumped forward instead.
    pub(super) fn set_own(&mut self, id: ClockId, reading: UnixTime, now: Instant) -> Option<Duration> {
        let latest = Offset::of(reading, now);
        let before = self.own.unwrap_or(OwnClock { latest, read_at: now, after_last_jump: latest });
        let has_jumped = !latest.is_within(NOTICEABLE, before.after_last_jump);
        // The wall clock has been set back, or else the monotonic one has jumped. Only then can it have moved that far.
        let fallen_behind = before.latest.reading(now) - reading;
        let may_be_leap = has_jumped && fallen_behind <= now - before.read_at + NOTICEABLE.span();
        let leap = if may_be_leap { fallen_behind } else { Duration::ZERO };
        self.has_leapt |= !leap.is_zero();
        self.booted_at = now.min(self.booted_at + leap);
        self.borne_out = self.borne_out.map(|time| time.minus(Offset::by(leap)));
        // A step takes the boot with it. What was too small to notice before it, such as a short pause, still does not.
        let after_last_jump = match (has_jumped, latest.is_within(NOTICEABLE, before.latest)) {
            (false, _) => before.after_last_jump,
            (true, false) => before.after_last_jump.plus(latest.minus(before.latest)),
            (true, true) => latest,
        };
        (self.own_id, self.own) = (id, Some(OwnClock { latest, read_at: now, after_last_jump }));
        has_jumped.then_some(leap)
    }

    pub(super) fn void_reports(&mut self) {
        self.former = self.agreed().or(self.former);
        self.heard.fill(None);
        self.unheard = self.heard.len();
    }

    /// Whether the neighbour's clock is further ahead than was known. On a link that has started afresh, that is the only
    /// sign of a pause.
    pub(super) fn has_fallen_behind(&self, port: Port, report: &Report, age: Duration, now: Instant) -> bool {
        let expected = self.heard[port].as_ref().map(|heard| heard.theirs).or(self.own.map(|own| own.latest));
        expected.is_some_and(|expected| report.offset(age, now).ahead_of(expected) > Offset(0))
    }

    /// The same of the clocks that it passes on. Its own may have stood still too, and then looks right.
    pub(super) fn is_sample_further_ahead(
        &self,
        port: Port,
        report: &Report,
        age: Duration,
        now: Instant,
    ) -> bool {
        let expected = |id| {
            let mut before = self.heard[port].iter().flat_map(|heard| &heard.sample);
            before.find(|one| one.0 == id).map(|one| one.1).or(self.own.map(|own| own.latest))
        };
        let theirs = report.offset(age, now);
        (report.sample.iter().take(SAMPLE_SIZE))
            .any(|&(id, ahead)| expected(id).is_some_and(|was| theirs.plus(ahead).ahead_of(was) > Offset(0)))
    }

    /// Takes a report that was made `age` ago, by a neighbour against whose monotonic clock this one has `lost` time.
    pub(super) fn hear(&mut self, port: Port, report: Report, age: Duration, lost: Duration, now: Instant) {
        if !report.has_leapt {
            self.paused = self.paused.max(lost);
        }
        let theirs = report.offset(age, now);
        let sample = report.sample.into_iter().take(SAMPLE_SIZE).map(|(id, ahead)| (id, theirs.plus(ahead)));
        let before = self.heard[port].replace(Heard { theirs, sample: sample.collect() });
        self.unheard -= usize::from(before.is_none());
        if self.unheard <= 1 {
            self.find_candidates();
        }
    }

    /// Counts back from the tree's time to the boot. That comes out too late if the monotonic clock has stood still for
    /// long, or if too few clocks let one that is ahead prevail. Too late is safe, so an earlier result replaces it only
    /// if more clocks vouch for that, or the host's own agrees with them. One that a change has left alone agrees with itself.
    pub(super) fn stamp_boot(&mut self) {
        let Some((own, sample)) = self.own.zip(self.sample(None)) else { return };
        let clocks = sample.len();
        self.is_lone &= clocks == 1;
        let Some(correction) = self.median(sample) else { return };
        let stamp = own.after_last_jump.plus(correction).reading(self.booted_at);
        let is_better = |(before, former_clocks): (UnixTime, usize)| {
            let is_borne_out = correction == Offset(0) && clocks >= former_clocks.min(3);
            before - stamp >= NOTICEABLE.span() && (clocks > former_clocks || is_borne_out)
        };
        if self.booted.is_none_or(is_better) {
            (self.booted, self.paused_before_stamp) = (Some((stamp, clocks)), self.paused);
        }
    }

    /// Notes the tree's time if more than one host's clock shows it, or if the client's `is_with_it`.
    pub(super) fn note_if_borne_out(&mut self, is_with_it: bool) {
        let is_shared =
            |sample: Sample| sample.len() > 2 || matches!(sample[..], [(_, one), (_, other)] if one == other);
        if is_with_it || self.sample(None).is_some_and(is_shared) {
            self.borne_out = self.agreed().or(self.borne_out);
        }
    }

    fn find_candidates(&mut self) {
        let samples =
            self.heard.iter().enumerate().filter_map(|(port, heard)| Some((port, &heard.as_ref()?.sample)));
        let mut all: Vec<_> = samples
            .flat_map(|(port, sample)| sample.iter().map(move |&(id, offset)| (id, Some(port), offset)))
            .collect();
        all.sort_unstable();
        // The port that is left out may be the only one to know a whole sample's worth of the least ids.
        let by_id = all.chunk_by(|a, b| a.0 == b.0).take(2 * SAMPLE_SIZE);
        self.candidates = by_id.flat_map(|copies| copies.iter().take(2)).copied().collect();
    }

    /// The sample of the whole tree, or of all but what lies beyond one port, once the other ports have been heard.
    fn sample(&self, excluded: Option<Port>) -> Option<Sample> {
        let excused = usize::from(excluded.is_some_and(|port| self.heard[port].is_none()));
        let own = self.own.filter(|_| self.unheard == excused)?.latest;
        let others = self.candidates.iter().filter(|(_, port, _)| *port != excluded);
        let others = others.map(|&(id, _, offset)| (id, offset.ahead_of(own)));
        let mut sample: Sample = [(self.own_id, Offset(0))].into_iter().chain(others).collect();
        // The sort is stable, so of this host's own clock the first-hand reading is kept.
        sample.sort_by_key(|&(id, _)| id);
        sample.dedup_by_key(|&mut (id, _)| id);
        sample.truncate(SAMPLE_SIZE);
        Some(sample)
    }

    /// What to tell the neighbour on `port`. It gets the sample only once it `has_spoken`, and so may have shown a pause.
    pub(super) fn report(&self, port: Port, has_spoken: bool, now: Instant) -> Report {
        let sample = self.sample(Some(port)).filter(|_| has_spoken).unwrap_or_default();
        let reading = self.own.map_or(Offset(0), |own| own.latest).reading(now);
        Report { reading, sample, has_leapt: self.has_leapt }
    }

    /// This host, unless the tree is known to have no other.
    pub fn machine(&self) -> Option<MachineId> {
        let may_have_other = self.unheard > 0 || self.candidates.iter().any(|&(id, ..)| id != self.own_id);
        may_have_other.then_some(self.own_id.0)
    }

    /// Of two in the middle the later counts: a forecast that is taken for too old costs a session, while one that is
    /// taken for too new could break a promise.
    fn median(&self, mut sample: Sample) -> Option<Offset> {
        sample.sort_unstable_by_key(|&(_, offset)| offset);
        if sample.len() == 1 { self.second_opinion.map(Offset::by) } else { Some(sample[sample.len() / 2].1) }
    }

    /// How far the tree's time is ahead of the own clock.
    fn correction(&self) -> Option<Offset> {
        self.median(self.sample(None)?)
    }

    fn agreed(&self) -> Option<Offset> {
        Some(self.own?.latest.plus(self.correction()?))
    }

    pub fn read(&self, now: Instant) -> Clocks {
        let own = self.own.map_or(Offset(0), |own| own.latest);
        let agreed = self.agreed().map(|agreed| agreed.reading(now));
        let has_majority = self.sample(None).is_some_and(|sample| sample.len() >= 3);
        let (booted, paused) = (self.booted.map(|(stamp, _)| stamp), self.paused - self.paused_before_stamp);
        let has_lone_stamp = self.booted.is_some_and(|(_, clocks)| clocks == 1);
        Clocks {
            own: own.reading(now),
            agreed,
            has_majority,
            is_lone: self.is_lone,
            has_lone_stamp,
            booted,
            paused,
        }
    }

    /// The earliest that the time may be: the tree's, unless only two clocks went into that. Time does not go back, so
    /// what has been borne out stands against the earlier of them.
    pub fn earliest(&self, now: Instant) -> Option<UnixTime> {
        let least = match self.sample(None)?[..] {
            [_] => Offset(0).minus(Offset::by(self.other_behind)),
            [(_, one), (_, other)] => one.min(other),
            _ => self.correction()?,
        };
        let least = Some(self.own?.latest.plus(least)).max(self.borne_out).min(self.agreed());
        Some(least?.reading(now))
    }

    /// The time by which two clocks last agreed, if any have.
    pub fn borne_out(&self, now: Instant) -> Option<UnixTime> {
        Some(self.borne_out?.reading(now))
    }

    /// The tree's time, and while that is not known, the later of the host's own and what the tree's was. No promise
    /// may rest on it.
    pub fn best_guess(&self, now: Instant) -> UnixTime {
        let own = self.own.map(|own| own.latest);
        self.agreed().or(own.max(self.former)).unwrap_or_default().reading(now)
    }

    /// By how many seconds the host's own clock is ahead of the tree's time.
    pub fn error_s(&self) -> Option<f64> {
        self.correction().map(|correction| 0.0 - correction.0 as f64 / 1e6)
    }
}
