//! Tells the buses beyond an overloaded line to shed. `docs/operate/devices.md` has the whole story.
//!
//! Each bus tells its children the worst overload between itself and the source, by export and by import in turn. A line speaks up
//! once it is overloaded, and goes on until it has had room to spare for a while. So a feeder within its ratings sends
//! nothing. A bus whose phases all have room to spare sheds only for what the overload has beyond that room, or once it has
//! lasted, since the records may have it on the wrong phase. All this belongs to no session, and none of it is saved: each number is soon replaced, or expires.

use crate::meter::{Meter, READING_LASTS};
use crate::outage_notice::UNSUPPLIED;
use crate::wire::{Reader, Writer};
use feederwide_link::{Lane, Link, Update};
use feederwide_model::{Instant, Measurement, Overload, PhaseReading, Site, tolerance};
use std::time::Duration;

pub(crate) const OVERLOAD_LANE: Lane = 4;

/// With a lower power factor than this, shedding all of a line's real power would take less than a seventh off its current.
/// It then sheds only if that would end its overload.
const LEAST_REAL_SHARE: f64 = 0.5;

/// A line falls silent when it has had this share of room for so long.
const SPARE_ROOM: f64 = 0.02;
const QUIET_AFTER: Duration = Duration::from_secs(30);

/// A measurement that has been on its way for longer says nothing about the present.
const OLDEST: Duration = Duration::from_secs(60);

/// The least time between two messages. Every hop's delay slows the shedding, so each is worth some copies.
const LEAST_INTERVAL: Duration = Duration::from_millis(250);
const LATENCY_BUDGET: Duration = Duration::from_millis(50);

pub(crate) struct Message {
    /// [`Overload::share`], in thousandths.
    pub per_mille: i16,
    /// The time from the measurement until this was offered.
    pub age_ms: u16,
    pub is_import: bool,
    pub spared: Spared,
}

/// A bit for the digit of each phase that has [`SPARE_ROOM`] more than the worst.
type Spared = u16;

fn spared(site: &Site, is_spared: impl Fn(usize, u8) -> bool) -> Spared {
    let digits = site.wiring.iter().flat_map(|wiring| wiring.phases.digits()).enumerate();
    digits.filter(|&(place, &digit)| is_spared(place, digit)).map(|(_, digit)| 1 << digit).sum()
}

/// The phases of `site` that draw on none but those which its parent has spared.
fn spared_beyond(site: &Site, of_parent: Spared) -> Spared {
    let Some(branch) = site.wiring.as_ref().and_then(|wiring| wiring.branch.as_ref()) else { return 0 };
    spared(site, |place, _| {
        let mut digits = branch.parent_phases.digits().iter().enumerate();
        digits.all(|(column, digit)| branch.ratio[(place, column)] == 0.0 || of_parent & 1 << digit != 0)
    })
}

impl Message {
    const NO_NEWS: Self = Self { per_mille: 0, age_ms: u16::MAX, is_import: false, spared: 0 };

    fn encode(&self, wire_version: u8) -> Vec<u8> {
        let mut out = Writer::after(Vec::new(), wire_version);
        out.put(self);
        out.bytes
    }
}

/// The overloads of one direction. Other devices give way to each, so neither may hide the other.
#[derive(Clone, Copy, Debug, Default)]
struct Direction {
    own: Option<Overload>,
    speaks_until: Instant,
    /// Unless its line is back within the tolerance by then, the overloaded phase cannot relieve it alone.
    spares_until: Instant,
    /// From the parent.
    heard: Option<Overload>,
    told: Option<Overload>,
    /// Of each of those three.
    spared: [Spared; 3],
}

impl Direction {
    fn measure(&mut self, share: f64, is_import: bool, now: Instant) {
        if share > 0.0 || (now < self.speaks_until && share > -SPARE_ROOM) {
            self.speaks_until = now + QUIET_AFTER;
        }
        if share <= tolerance::CURRENT_SHARE {
            self.spares_until = now + 2 * READING_LASTS;
        }
        let overload = Overload { share, is_import, measured_at: now, expires: now + READING_LASTS };
        self.own = (now < self.speaks_until && share > -Overload::MOST_ROOM).then_some(overload);
    }

    /// Notes that the `worst` has been told, and returns the phases that it spares.
    fn tell(&mut self, site: &Site, worst: Overload, now: Instant) -> Spared {
        let both = [(self.own, self.spared[0]), (self.heard, spared_beyond(site, self.spared[1]))];
        let counts = |one: Overload| now < one.expires && one.share > worst.share - SPARE_ROOM;
        let masks = both.into_iter().filter(|(one, _)| one.is_some_and(counts)).map(|(_, spared)| spared);
        (self.told, self.spared[2]) = (Some(worst), masks.reduce(|one, other| one & other).unwrap_or(0));
        self.spared[2]
    }

    fn news(&self, now: Instant) -> Option<Overload> {
        let fresh = self.own.into_iter().chain(self.heard).filter(|overload| now < overload.expires);
        fresh.max_by(|a, b| a.share.total_cmp(&b.share)).filter(|&worst| Some(worst) != self.told)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Overloads {
    pub meter: Option<Meter>,
    /// By export, and by import.
    directions: [Direction; 2],
    /// Which of them the last message was of.
    last_told: usize,
    next_message: Instant,
    /// Whether the parent says that the bus has been [switched out](crate::OutageNotice), and whether the children were last told so.
    pub is_unsupplied: bool,
    has_told_unsupplied: bool,
}

impl Overloads {
    /// Takes a reading of the bus's meter. Its line sheds above the current `level_pu`, if it has a rating.
    pub fn measure(&mut self, site: &Site, measurement: Measurement, level_pu: Option<f64>, now: Instant) {
        let meter = self.meter.insert(Meter::after(self.meter, measurement, now));
        let reading = meter.reading(site, now);
        for (direction, is_import) in self.directions.iter_mut().zip([false, true]) {
            let phases = Vec::from_iter(reading.into_iter().flat_map(Measurement::each_phase));
            let is_real = |it: &PhaseReading| {
                let real_pu = it.p.abs() / it.v_pu;
                let is_curable = level_pu.is_some_and(|level_pu| it.i_pu < level_pu.hypot(real_pu));
                (it.p > 0.0) == is_import && (real_pu > LEAST_REAL_SHARE * it.i_pu || is_curable)
            };
            let share = |phase: PhaseReading| {
                level_pu.filter(|_| is_real(&phase)).map_or(-1.0, |level_pu| phase.i_pu / level_pu - 1.0)
            };
            let worst = phases.iter().copied().map(share).fold(-1.0, f64::max);
            direction.measure(worst, is_import, now);
            // A meter gives the phase with the lowest digit first.
            let digits = site.wiring.as_ref().map_or(&[][..], |wiring| wiring.phases.digits());
            direction.spared[0] = spared(site, |_, digit| {
                let own = phases.get(digits.iter().filter(|&&other| other < digit).count());
                now < direction.spares_until
                    && phases.len() == digits.len()
                    && own.is_some_and(|&own| share(own) < worst - SPARE_ROOM)
            });
        }
    }

    /// Takes a message from the parent. Returns whether it could be read.
    pub fn hear(&mut self, update: Update, now: Instant) -> bool {
        if update.bytes == UNSUPPLIED {
            self.is_unsupplied = true;
            return true;
        }
        let Some(Message { per_mille, age_ms, is_import, spared }) =
            Reader::new(update.bytes, update.wire_version).take()
        else {
            return false;
        };
        self.is_unsupplied = false;
        self.directions[usize::from(is_import)].spared[1] = spared;
        let age = update.age + Duration::from_millis(age_ms.into());
        self.take((age < OLDEST).then(|| Overload {
            share: (f64::from(per_mille) / 1e3).max(-Overload::MOST_ROOM),
            is_import,
            measured_at: Instant::default() + (now - Instant::default()).saturating_sub(age),
            expires: now + READING_LASTS.saturating_sub(update.age),
        }));
        true
    }

    /// The same from a `parent` in this process.
    pub fn hear_direct(&mut self, parent: &Self, now: Instant) {
        // The news that it has its supply again is no measurement.
        let was_unsupplied = std::mem::replace(&mut self.is_unsupplied, parent.has_told_unsupplied);
        let expires = parent.next_message + (READING_LASTS - LEAST_INTERVAL);
        let told = parent.directions[parent.last_told]
            .told
            .filter(|told| !was_unsupplied && now - told.measured_at < OLDEST);
        self.directions[parent.last_told].spared[1] = parent.directions[parent.last_told].spared[2];
        self.take(told.map(|told| Overload { expires, ..told }));
    }

    fn take(&mut self, heard: Option<Overload>) {
        match heard {
            Some(overload) => self.directions[usize::from(overload.is_import)].heard = heard,
            None => self.directions.iter_mut().for_each(|direction| direction.heard = None),
        }
    }

    /// When there is next something to [`tell`](Self::tell).
    pub fn due(&self, now: Instant) -> Option<Instant> {
        self.news(now).map(|_| self.next_message)
    }

    /// Tells the children any news that is due, and returns it for the bus's own devices.
    pub fn tell(&mut self, site: &Site, links: &mut [Link], now: Instant) -> Option<Overload> {
        if std::mem::replace(&mut self.has_told_unsupplied, self.is_unsupplied) != self.is_unsupplied {
            let write = |version| {
                if self.is_unsupplied { UNSUPPLIED.to_vec() } else { Message::NO_NEWS.encode(version) }
            };
            site.child_ports()
                .for_each(|port| links[port].offer_in(OVERLOAD_LANE, write, Duration::ZERO, now));
        }
        let worst = self.news(now).filter(|_| self.next_message <= now)?;
        self.last_told = worst.is_import.into();
        self.next_message = now + LEAST_INTERVAL;
        let (spared, all) =
            (self.directions[self.last_told].tell(site, worst, now), spared(site, |_, _| true));
        let age_ms = (now - worst.measured_at).as_millis().try_into().unwrap_or(u16::MAX);
        let message = Message {
            per_mille: (1e3 * worst.share).round() as i16,
            age_ms,
            is_import: worst.is_import,
            spared,
        };
        let write = |version| message.encode(version);
        site.child_ports().for_each(|port| links[port].offer_in(OVERLOAD_LANE, write, LATENCY_BUDGET, now));
        let room = if spared != 0 && spared == all { SPARE_ROOM } else { 0.0 };
        Some(Overload { share: (worst.share - room).max(-Overload::MOST_ROOM), ..worst })
    }

    fn news(&self, now: Instant) -> Option<Overload> {
        let in_turn = [1 - self.last_told, self.last_told];
        in_turn.into_iter().find_map(|nth| self.directions[nth].news(now)).filter(|_| !self.is_unsupplied)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{BusId, PhaseReading};

    /// What a bus says in one second, as per cent and whether that is by import.
    fn told(mut overloads: Overloads, measurement: Measurement, now: Instant) -> Vec<(f64, bool)> {
        let site = Site::new(BusId(0));
        overloads.measure(&site, measurement, Some(1.0), now);
        let told = (0..4).filter_map(|nth| overloads.tell(&site, &mut [], now + nth * LEAST_INTERVAL));
        told.map(|overload| ((100.0 * overload.share).round(), overload.is_import)).collect()
    }

    #[test]
    fn an_overload_by_import_does_not_hide_one_by_export() {
        let (mut overloads, now) = (Overloads::default(), Instant::default());
        overloads.take(Some(Overload {
            share: 0.2,
            is_import: true,
            measured_at: now,
            expires: now + READING_LASTS,
        }));
        assert_eq!(
            told(overloads, Measurement::balanced(1.0, 1.1, -1.1), now),
            [(20.0, true), (10.0, false)]
        );
    }

    #[test]
    fn an_overloaded_phase_has_its_own_direction() {
        let phases = [-1.1, 0.9, 0.9].map(|p: f64| Some(PhaseReading { v_pu: 1.0, i_pu: p.abs(), p }));
        let measurement = Measurement { phases: Some(phases), ..Measurement::balanced(1.0, 1.1, 0.7) };
        assert_eq!(told(Overloads::default(), measurement, Instant::default()), [(10.0, false)]);
    }

    #[test]
    fn a_message_that_has_waited_or_a_measurement_that_is_old_is_no_news() {
        let now = Instant::default() + 2 * OLDEST;
        let is_news = |waited_s, age_ms| {
            let bytes =
                &Message { per_mille: 100, age_ms, is_import: false, spared: 0 }.encode(crate::WIRE_VERSION);
            let (mut overloads, age) = (Overloads::default(), Duration::from_secs(waited_s));
            overloads.hear(
                Update {
                    lane: OVERLOAD_LANE,
                    wire_version: crate::WIRE_VERSION,
                    bytes,
                    age,
                    excess: Duration::ZERO,
                },
                now,
            ) && overloads.due(now).is_some()
        };
        assert_eq!([is_news(4, 50_000), is_news(5, 0), is_news(1, 59_000)], [true, false, false]);
    }
}
