//! How fast the solver's time passes. `journal/tempo.md` has the measurements behind every constant.
//!
//! The solver's rates and memories suit hops of [`USUAL_HOP`] or more. Where every hop is `k` times shorter, running
//! its time `k` times as fast gives the same iterates, sooner. One slow link spoils that, however far away: a wall
//! would move `k` times as far before the answer came back. So a tree keeps the tempo of its slowest link:
//!
//! ```text
//! hop(link)   = max(its floor, the least age of its last few iterates, while those are recent)
//! tempo(link) = the greatest power of two up to USUAL_HOP / hop(link), or 1
//! told(port)  = min(tempo of each of this bus's links, what each *other* neighbour told it in this session)
//! tempo(bus)  = min(tempo of each of this bus's links, what each neighbour told it in this session)
//! ```
//!
//! Whatever is unknown counts as 1. So every session starts at the usual tempo, and a bus speeds up only once word
//! has come from every leaf. The tempo is never saved, and no vote depends on it.

use crate::pace::LEAST_FLOOR;
use feederwide_model::{Instant, Port};
use std::time::Duration;

/// The shortest hop that the solver's own rates are meant for.
const USUAL_HOP: Duration = Duration::from_millis(50);

/// A link is as slow as the quickest of this many iterates. Fewer come late together whenever a host is busy.
const TIMED_ITERATES: usize = 4;

/// Late iterates slow their link for this many times their age. A link that carries none delays nothing, and
/// without a lapse it would keep the tree at the tempo of its worst moment.
const LAPSE_IN_AGES: u32 = 16;

/// An iterate that has gone unacknowledged for this long makes its link's delay unknown, and the tempo in it stale.
pub(crate) const OVERDUE: Duration = Duration::from_secs(1);

/// A session that is still open after this long goes on at the usual tempo. That solves a few which swing for ever
/// at a fast one, and spares the processor in those that cannot be solved.
const SPRINT: Duration = Duration::from_secs(10);

/// How many times as fast as the clock the solver's time passes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tempo {
    doublings: u8,
}

impl Tempo {
    pub const USUAL: Self = Self { doublings: 0 };

    fn fastest() -> Self {
        Self::suiting(Duration::ZERO)
    }

    /// Iterates are never paced for a shorter hop than [`LEAST_FLOOR`].
    fn suiting(hop: Duration) -> Self {
        let ratio = USUAL_HOP.as_micros() / hop.max(LEAST_FLOOR).as_micros();
        Self { doublings: ratio.checked_ilog2().unwrap_or(0) as u8 }
    }

    pub fn factor(self) -> u32 {
        1 << self.doublings
    }

    /// The usual tempo takes no room, so slow links carry nothing for it.
    pub fn encode(self) -> Option<u8> {
        (self != Self::USUAL).then_some(self.doublings)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match *bytes {
            [] => Some(Self::USUAL),
            [doublings @ 1..=u8::MAX] => Some(Self { doublings }).filter(|tempo| *tempo <= Self::fastest()),
            _ => None,
        }
    }
}

/// What the link layer knows of one link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkState {
    pub floor: Option<Duration>,
    pub unanswered_since: Option<Instant>,
}

/// Works out one bus's tempo, and what it tells its neighbours.
#[derive(Clone, Debug)]
pub(crate) struct Metronome {
    sides: Vec<Side>,
    tempo: Tempo,
    lapse: Option<Instant>,
    posed_at: Instant,
}

#[derive(Clone, Debug, Default)]
struct Side {
    /// Of the neighbour's last iterates, newest first.
    ages: [Duration; TIMED_ITERATES],
    timed_at: Instant,
    heard: Tempo,
    to_tell: Tempo,
}

impl Metronome {
    pub fn new(ports: usize) -> Self {
        Self {
            sides: vec![Side::default(); ports],
            tempo: Tempo::USUAL,
            lapse: None,
            posed_at: Instant::default(),
        }
    }

    /// Begins a session.
    pub fn pose(&mut self, now: Instant) {
        (self.posed_at, self.tempo) = (now, Tempo::USUAL);
    }

    /// Notes that an iterate took `age` to arrive on `port`.
    pub fn time(&mut self, port: Port, age: Duration, now: Instant) {
        let side = &mut self.sides[port];
        side.ages.rotate_right(1);
        (side.ages[0], side.timed_at) = (age, now);
    }

    /// Takes the tempo that the side beyond `port` can keep. Returns whether that is news.
    pub fn hear(&mut self, port: Port, tempo: Tempo) -> bool {
        std::mem::replace(&mut self.sides[port].heard, tempo) != tempo
    }

    /// Brings all the tempos up to date, given each port's link.
    pub fn review(&mut self, links: impl Iterator<Item = LinkState>, now: Instant) {
        let links = self.sides.iter().zip(links).map(|(side, link)| side.link_tempo(link, now));
        let (own, lapse) = links.min().filter(|_| now - self.posed_at < SPRINT).unwrap_or_default();
        // With the two least, each port can leave out its own neighbour's word.
        let (mut least, mut next_least) = (own, own);
        for side in &self.sides {
            (least, next_least) = (least.min(side.heard), next_least.min(least.max(side.heard)));
        }
        for side in &mut self.sides {
            side.to_tell = if side.heard == least { next_least } else { least };
        }
        (self.tempo, self.lapse) = (least, lapse);
    }

    pub fn tempo(&self) -> Tempo {
        self.tempo
    }

    /// The tempo that this bus's side of `port` can keep.
    pub fn to_tell(&self, port: Port) -> Tempo {
        self.sides[port].to_tell
    }

    /// When a review could find a faster tempo, though nothing has been heard.
    pub fn next_review(&self) -> Option<Instant> {
        self.lapse
    }
}

impl Side {
    /// The tempo that suits this side's link, and when that lapses if late iterates are what holds it down.
    fn link_tempo(&self, link: LinkState, now: Instant) -> (Tempo, Option<Instant>) {
        let is_overdue = link.unanswered_since.is_some_and(|since| now - since > OVERDUE);
        let Some(floor) = link.floor.filter(|_| !is_overdue) else { return (Tempo::USUAL, None) };
        let age = self.ages.into_iter().min().unwrap_or_default();
        let (at_best, lately) = (Tempo::suiting(floor), Tempo::suiting(age));
        let lapse = self.timed_at + age * LAPSE_IN_AGES;
        if lately < at_best && now < lapse { (lately, Some(lapse)) } else { (at_best, None) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn at(count_ms: u64) -> Instant {
        Instant::default() + ms(count_ms)
    }

    fn link(floor_ms: u64) -> LinkState {
        LinkState { floor: Some(ms(floor_ms)), unanswered_since: None }
    }

    /// The tempo of a leaf whose neighbour says that all else is fast.
    fn leaf(link: LinkState, ages_ms: &[u64], now: Instant) -> (u32, Option<Instant>) {
        let mut metronome = Metronome::new(1);
        metronome.hear(0, Tempo::fastest());
        ages_ms.iter().for_each(|&age| metronome.time(0, ms(age), at(0)));
        metronome.review([link].into_iter(), now);
        (metronome.tempo().factor(), metronome.next_review())
    }

    #[test]
    fn a_link_keeps_the_tempo_of_its_floor() {
        assert_eq!(
            [0, 3, 4, 12, 25, 26, 2000].map(|floor| leaf(link(floor), &[], at(0)).0),
            [16, 16, 8, 4, 2, 1, 1]
        );
    }

    #[test]
    fn only_a_run_of_late_iterates_slows_a_link_and_it_lapses() {
        assert_eq!(leaf(link(0), &[400, 400, 400], at(0)), (16, None));
        assert_eq!(leaf(link(0), &[400, 50, 400, 400], at(799)), (1, Some(at(800))));
        assert_eq!(leaf(link(0), &[400, 50, 400, 400], at(800)), (16, None));
        assert_eq!(leaf(link(50), &[400; 4], at(0)), (1, None));
    }

    #[test]
    fn an_unmeasured_link_an_unanswered_one_and_a_long_session_keep_the_usual_tempo() {
        let unanswered = LinkState { unanswered_since: Some(at(0)), ..link(0) };
        assert_eq!(leaf(LinkState { floor: None, ..link(0) }, &[], at(0)).0, 1);
        assert_eq!([900, 1100].map(|now| leaf(unanswered, &[], at(now)).0), [16, 1]);
        assert_eq!([9900, 10_100].map(|now| leaf(link(0), &[], at(now)).0), [16, 1]);
    }

    #[test]
    fn a_neighbour_is_not_told_back_its_own_word() {
        let mut metronome = Metronome::new(3);
        metronome.hear(0, Tempo::fastest());
        metronome.hear(2, Tempo::suiting(ms(12)));
        metronome.review([link(0); 3].into_iter(), at(0));
        assert_eq!([0, 1, 2].map(|port| metronome.to_tell(port).factor()), [1, 4, 1]);
        assert_eq!(metronome.tempo(), Tempo::USUAL);
    }

    #[test]
    fn each_tempo_has_one_encoding_and_no_other_is_read() {
        let read = |bytes: &[u8]| Tempo::decode(bytes).map(|tempo| (tempo.factor(), tempo.encode()));
        assert_eq!([read(&[]), read(&[4])], [Some((1, None)), Some((16, Some(4)))]);
        assert_eq!([read(&[0]), read(&[5]), read(&[255]), read(&[1, 1])], [None; 4]);
    }
}
