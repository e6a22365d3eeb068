//! Tells the buses beyond an overloaded line to shed. `docs/operate/devices.md` has the whole story.
//!
//! Each bus tells its children the worst overload between itself and the source, by export and by import in turn. A line speaks up
//! once it is overloaded, and goes on until it has had room to spare for a while. So a feeder within its ratings sends
//! nothing. All this belongs to no session, and none of it is saved: each number is soon replaced, or expires.

use crate::meter::{Meter, READING_LASTS};
use crate::outage_notice::UNSUPPLIED;
use crate::wire::{Reader, Writer};
use feederwide_link::{Lane, Link, Update};
use feederwide_model::{Instant, Measurement, Overload, Site};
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
}

impl Message {
    const NO_NEWS: Self = Self { per_mille: 0, age_ms: u16::MAX, is_import: false };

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
    /// From the parent.
    heard: Option<Overload>,
    told: Option<Overload>,
}

impl Direction {
    fn measure(&mut self, share: f64, is_import: bool, now: Instant) {
        if share > 0.0 || (now < self.speaks_until && share > -SPARE_ROOM) {
            self.speaks_until = now + QUIET_AFTER;
        }
        let overload = Overload { share, is_import, measured_at: now, expires: now + READING_LASTS };
        self.own = (now < self.speaks_until && share > -Overload::MOST_ROOM).then_some(overload);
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
            let phases = reading.into_iter().flat_map(Measurement::each_phase);
            let real = phases.filter(|it| {
                let real_pu = it.p.abs() / it.v_pu;
                let is_curable = level_pu.is_some_and(|level_pu| it.i_pu < level_pu.hypot(real_pu));
                (it.p > 0.0) == is_import && (real_pu > LEAST_REAL_SHARE * it.i_pu || is_curable)
            });
            let shares = real.filter_map(|phase| Some(phase.i_pu / level_pu? - 1.0));
            direction.measure(shares.fold(-1.0, f64::max), is_import, now);
        }
    }

    /// Takes a message from the parent. Returns whether it could be read.
    pub fn hear(&mut self, update: Update, now: Instant) -> bool {
        if update.bytes == UNSUPPLIED {
            self.is_unsupplied = true;
            return true;
        }
        let Some(Message { per_mille, age_ms, is_import }) =
            Reader::new(update.bytes, update.wire_version).take()
        else {
            return false;
        };
        self.is_unsupplied = false;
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
        (self.directions[self.last_told].told, self.next_message) = (Some(worst), now + LEAST_INTERVAL);
        let age_ms = (now - worst.measured_at).as_millis().try_into().unwrap_or(u16::MAX);
        let message =
            Message { per_mille: (1e3 * worst.share).round() as i16, age_ms, is_import: worst.is_import };
        let write = |version| message.encode(version);
        site.child_ports().for_each(|port| links[port].offer_in(OVERLOAD_LANE, write, LATENCY_BUDGET, now));
        Some(worst)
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
    #[should_panic(expected = "devices cannot tell which phase is overloaded")]
    fn known_issue_devices_on_every_phase_give_way_to_one() {
        let of = |powers: [f64; 3]| {
            let phases = Some(powers.map(|p| Some(PhaseReading { v_pu: 1.0, i_pu: p, p })));
            told(
                Overloads::default(),
                Measurement { phases, ..Measurement::balanced(1.0, 1.1, 1.1) },
                Instant::default(),
            )
        };
        assert_ne!(of([1.1, 0.0, 0.0]), of([0.0, 1.1, 0.0]), "devices cannot tell which phase is overloaded");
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
            let bytes = &Message { per_mille: 100, age_ms, is_import: false }.encode(crate::WIRE_VERSION);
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
