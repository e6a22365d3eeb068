//! Congestion control for all that one host sends, which passes one modem. `journal/uplink.md` has the measurements.
//!
//! A host sends as it likes until that has made its modem queue. It then keeps to the rate at which the modem was seen to
//! deliver, as BBR and Google's controller for WebRTC do, and tries a higher one while datagrams are waiting for it.
//!
//! The only evidence is what the other members of its groups [echo](Echo). A modem keeps its datagrams in order, so one that
//! has arrived quickly on *any* path shows that there was no queue. A queue is believed only if several paths show it, none
//! gainsays it, and the host has sent enough to have caused it. Congestion further on, in one path, slows nothing.

mod ledger;
mod path;

use feederwide_model::timings::PERIOD;
use feederwide_model::{HostId, Instant};
use ledger::Ledger;
pub use path::Echo;
use path::{Path, Sign};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A modem is taken to carry at least this, in bytes a second. A delay that only a slower one could explain has another cause.
const LEAST_RATE: f64 = 3_000.0;
/// A limit that has risen to this is lifted.
const GREATEST_RATE: f64 = 1_000_000.0;

/// So many paths must show a queue, or else all of them, and with as many datagrams.
const PATHS_THAT_AGREE: usize = 3;
/// The share of the delivered rate to keep to after a queue, and the most of the former limit.
const SHARE_OF_DELIVERED: f64 = 0.9;
const SHARE_OF_FORMER: f64 = 0.85;
/// The limit rises by this share after a round without a queue, and by twice as much after each further one.
const FIRST_RISE: f64 = 0.02;
/// A queue shows only after several rounds, so it rises by no more than the first of these. Once it is at twice what the modem
/// was thought to deliver, that was wrong or has changed, and the second holds.
const GREATEST_RISES: [f64; 2] = [0.08, 1.0];
const SHORTEST_ROUND: Duration = Duration::from_millis(400);

/// A delay that has stayed within this share of itself through so many falls is no queue. A route or a clock has changed.
const SAME_DELAY_SHARE: f64 = 0.25;
const FALLS_IN_VAIN: u32 = 2;

/// What the modem is given ahead of its time, so that it never idles.
const LEAD: Duration = Duration::from_millis(30);
/// No debt lasts longer than this. No modem holds more, and the rest has been dropped.
const LONGEST_DEBT: Duration = Duration::from_millis(2500);

/// A host that has sent this much since the last datagram that is known to have arrived cannot wait for overdue echoes.
/// They would come too late to save its lease, since the other hosts' modems fill at the same moment.
const UNCONFIRMED_BYTES: u64 = 8_000;
/// One that keeps to a limit can wait until it has sent for this long.
const UNCONFIRMED_S: f64 = 2.0;

/// What a host knows of its own way out, for one run of its process.
#[derive(Clone, Debug, Default)]
pub struct Uplink {
    ledger: Ledger,
    paths: BTreeMap<HostId, Path>,
    /// In bytes a second.
    limit: Option<f64>,
    /// What the modem delivered in the last queue.
    delivered: f64,
    /// When the modem will have sent all that it has been given.
    free_at: Instant,
    /// Only what has left since then says anything of the present limit.
    changed_at: Instant,
    /// The rounds since the last queue in which the limit has risen.
    rises: i32,
    /// Whether a datagram has had to wait since the last change.
    has_held_back: bool,
    /// When the newest datagram left that has arrived, and the newest that met no queue.
    arrived_at: Instant,
    clear_at: Instant,
    /// For overdue echoes, it keeps to the least rate until then. It does so once until the next echo.
    cautious_until: Option<Instant>,
    last_queue: Option<(Instant, Duration)>,
    queues: u64,
    /// The falls in a row that have met the same delay, and the limit before them.
    falls: (u32, Option<f64>),
}

/// What an operator can see of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UplinkStatus {
    /// The rate that the host keeps to, if it has found a limit.
    pub limit_bit_s: Option<u64>,
    /// How long datagrams waited in the modem when they last did, unless that is over a period ago.
    pub queue_s: Option<f64>,
    /// How often they have.
    pub queues: u64,
}

impl UplinkStatus {
    /// The `reason` that a bus gives for a session, with what the bus cannot know.
    pub fn explain(self, reason: String) -> String {
        let Some((limit_bit_s, queue_s)) = self.limit_bit_s.zip(self.queue_s) else { return reason };
        let kbit_s = limit_bit_s / 1000;
        format!(
            "{reason}; this host's modem is congested: it sends {kbit_s} kbit/s, after a queue of {queue_s:.1} s"
        )
    }
}

impl Uplink {
    /// The rate to keep to, if there is one.
    pub fn rate_bit_s(&self, now: Instant) -> Option<u64> {
        self.rate(now).map(|rate| (8.0 * rate) as u64)
    }

    fn rate(&self, now: Instant) -> Option<f64> {
        if Some(now) < self.cautious_until { Some(LEAST_RATE) } else { self.limit }
    }

    /// From when the next datagram may leave, unless it concerns a lease. Those never wait.
    pub fn next_turn(&self, now: Instant) -> Instant {
        let turn = now + (self.free_at - now).saturating_sub(LEAD);
        self.cautious_until.filter(|&until| now < until).map_or(turn, |until| turn.min(until))
    }

    /// Whether the modem has nothing to do.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.free_at <= now
    }

    /// Something has had to wait for its turn.
    pub fn on_held_back(&mut self) {
        self.has_held_back = true;
    }

    /// So many bytes have left, with their headers. If they `are_stamped`, they will be echoed.
    pub fn on_sent(&mut self, bytes: u64, are_stamped: bool, now: Instant) {
        self.ledger.add(bytes, are_stamped, now);
        if self.cautious_until.is_none() && self.are_echoes_overdue(now) {
            self.cautious_until = Some(now + LONGEST_DEBT);
        }
        self.free_at = match self.rate(now) {
            Some(rate) => now + (self.free_at - now + time_for(bytes, rate)).min(LONGEST_DEBT),
            None => now,
        };
    }

    fn are_echoes_overdue(&self, now: Instant) -> bool {
        let is_overdue = |(stamp, wait)| stamp + wait < now;
        // One path's few samples can all have been lucky.
        let wait = || {
            let mut waits = Vec::from_iter(self.paths.values().filter_map(Path::longest_wait));
            waits.sort();
            waits.get(waits.len() / 2).copied()
        };
        let bearable = UNCONFIRMED_BYTES.max((UNCONFIRMED_S * self.limit.unwrap_or(0.0)) as u64);
        self.ledger.bytes_between(self.arrived_at, now) > bearable
            && self.ledger.stamp_after(self.arrived_at).zip(wait()).is_some_and(is_overdue)
    }

    /// Takes an echo.
    pub fn on_echo(&mut self, echo: Echo, now: Instant) {
        let own_queue = self.ledger.longest_queue(echo.sent_at);
        let sign = self.paths.entry(echo.host).or_default().take(echo, own_queue, now);
        self.arrived_at = self.arrived_at.max(echo.sent_at);
        if !matches!(sign, Sign::Queue(_)) && self.cautious_until.is_some() && !self.are_echoes_overdue(now) {
            self.free_at = self.free_at.min(now);
            self.cautious_until = None;
        }
        match sign {
            Sign::Clear => self.rise(echo.sent_at, now),
            Sign::Queue(_) => self.fall(now),
            Sign::Unsure => {}
        }
    }

    fn rise(&mut self, sent_at: Instant, now: Instant) {
        self.clear_at = self.clear_at.max(sent_at);
        if sent_at >= self.changed_at + SHORTEST_ROUND && std::mem::take(&mut self.has_held_back) {
            let greatest = GREATEST_RISES[usize::from(self.limit > Some(2.0 * self.delivered))];
            let gain = 1.0 + (FIRST_RISE * 2_f64.powi(self.rises)).min(greatest);
            self.limit = self.limit.map(|limit| limit * gain).filter(|&limit| limit < GREATEST_RATE);
            (self.changed_at, self.rises) = (now, self.rises.saturating_add(1));
        }
    }

    fn fall(&mut self, now: Instant) {
        let since = self.clear_at.max(self.last_queue.map_or(Instant::default(), |(at, _)| at));
        let heard = self.paths.values().filter(|path| path.is_heard(now)).count();
        let lasting = self.paths.values().filter(|path| path.queued * heard >= PATHS_THAT_AGREE);
        let queues = lasting.filter_map(|path| path.queue.filter(|&(at, _)| at > since));
        if queues.clone().count() < heard.min(PATHS_THAT_AGREE) {
            return;
        }
        // Whatever else has delayed them, the fastest has the least of it.
        let rates = queues.map(|(at, queue)| (self.ledger.rate_that_queues(at, queue), at, queue));
        let Some((delivered, at, queue)) = rates.max_by(|one, other| one.0.total_cmp(&other.0)) else {
            return;
        };
        let is_same = self.last_queue.is_some_and(|(fell_at, last)| {
            self.clear_at < fell_at && queue.abs_diff(last) < last.mul_f64(SAME_DELAY_SHARE)
        });
        self.falls = if is_same { (self.falls.0 + 1, self.falls.1) } else { (1, self.limit) };
        if self.falls.0 > FALLS_IN_VAIN {
            self.paths.clear();
            (self.limit, self.last_queue, self.cautious_until, self.free_at) =
                (self.falls.1, None, None, now);
            return;
        }
        let former = self.limit.unwrap_or(GREATEST_RATE);
        let limit = (SHARE_OF_DELIVERED * delivered).min(SHARE_OF_FORMER * former).max(LEAST_RATE);
        let free_at = at + queue + time_for(self.ledger.bytes_between(at, now), limit);
        self.free_at = free_at.min(now + LONGEST_DEBT);
        (self.limit, self.rises, self.cautious_until) = (Some(limit), 0, None);
        (self.delivered, self.changed_at) = (delivered, self.free_at.max(now));
        (self.last_queue, self.queues) = (Some((self.changed_at, queue)), self.queues + 1);
    }

    /// Forgets the paths to hosts that are no longer `members` of its groups.
    pub fn keep_paths(&mut self, members: impl Fn(HostId) -> bool) {
        self.paths.retain(|&host, _| members(host));
    }

    /// A snapshot for operators.
    pub fn status(&self, now: Instant) -> UplinkStatus {
        let recent = self.last_queue.filter(|&(at, _)| now < at + PERIOD);
        UplinkStatus {
            limit_bit_s: self.limit.map(|limit| (8.0 * limit) as u64),
            queue_s: recent.map(|(_, queue)| queue.as_secs_f64()),
            queues: self.queues,
        }
    }
}

fn time_for(bytes: u64, rate: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / rate)
}
