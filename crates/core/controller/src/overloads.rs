//! Tells the buses beyond an overloaded line to shed. `docs/operate/devices.md` has the whole story.
//!
//! Each bus tells its children one number: the worst overload between itself and the source, with its direction. A line speaks up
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

    /// Before version 6, every overload is taken for one by export.
    fn encode(&self, wire_version: u8) -> Vec<u8> {
        let mut out = Writer::after(Vec::new(), wire_version);
        out.put(if self.is_import && wire_version < 6 { &Self::NO_NEWS } else { self });
        out.bytes
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Overloads {
    pub meter: Option<Meter>,
    own: Option<Overload>,
    speaks_until: Instant,
    /// From the parent.
    heard: Option<Overload>,
    told: Option<Overload>,
    next_message: Instant,
    /// Whether the parent says that the bus has been [switched out](crate::OutageNotice), and whether the children were last told so.
    pub is_unsupplied: bool,
    has_told_unsupplied: bool,
}

impl Overloads {
    /// Takes a reading of the bus's meter. Its line sheds above the current `level_pu`, if it has a rating.
    pub fn measure(&mut self, site: &Site, measurement: Measurement, level_pu: Option<f64>, now: Instant) {
        let meter = self.meter.insert(Meter::after(self.meter, measurement, now));
        self.own = None;
        let Some((Measurement { v_pu, i_pu, p }, level_pu)) = meter.reading(site, now).zip(level_pu) else {
            return;
        };
        let share = if p.abs() > LEAST_REAL_SHARE * v_pu * i_pu { i_pu / level_pu - 1.0 } else { -1.0 };
        if share > 0.0 || (now < self.speaks_until && share > -SPARE_ROOM) {
            self.speaks_until = now + QUIET_AFTER;
        }
        if now < self.speaks_until && share > -Overload::MOST_ROOM {
            self.own =
                Some(Overload { share, is_import: p > 0.0, measured_at: now, expires: now + READING_LASTS });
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
        self.heard = (age < OLDEST).then(|| Overload {
            share: (f64::from(per_mille) / 1e3).max(-Overload::MOST_ROOM),
            is_import,
            measured_at: Instant::default() + (now - Instant::default()).saturating_sub(age),
            expires: now + READING_LASTS.saturating_sub(update.age),
        });
        true
    }

    /// The same from a `parent` in this process.
    pub fn hear_direct(&mut self, parent: &Self, now: Instant) {
        // The news that it has its supply again is no measurement.
        let was_unsupplied = std::mem::replace(&mut self.is_unsupplied, parent.has_told_unsupplied);
        let expires = parent.next_message + (READING_LASTS - LEAST_INTERVAL);
        let told = parent.told.filter(|told| !was_unsupplied && now - told.measured_at < OLDEST);
        self.heard = told.map(|told| Overload { expires, ..told });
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
        (self.told, self.next_message) = (Some(worst), now + LEAST_INTERVAL);
        let age_ms = (now - worst.measured_at).as_millis().try_into().unwrap_or(u16::MAX);
        let message =
            Message { per_mille: (1e3 * worst.share).round() as i16, age_ms, is_import: worst.is_import };
        let write = |version| message.encode(version);
        site.child_ports().for_each(|port| links[port].offer_in(OVERLOAD_LANE, write, LATENCY_BUDGET, now));
        Some(worst)
    }

    fn news(&self, now: Instant) -> Option<Overload> {
        let fresh = self.own.into_iter().chain(self.heard).filter(|overload| now < overload.expires);
        let fresh = fresh.filter(|_| !self.is_unsupplied);
        fresh.max_by(|a, b| a.share.total_cmp(&b.share)).filter(|&worst| Some(worst) != self.told)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
