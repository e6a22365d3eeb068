//! One end of a link that carries datagrams.

use crate::handshake::{FIRST_RETRY, Handshake, Identity};
use crate::keys::LinkKeys;
use crate::lane::{LANES, LANES_SINCE, Lane, Outbox, Version};
use crate::origin::Origin;
use crate::pacing::{self, ACK_LATENCY_BUDGET, Rate};
use crate::pairing::Pairing;
use crate::turn::{Patience, Turn};
use crate::wire::{Address, Data, Envelope, Hello, Kind, MAX_VALUE_BYTES, Purpose, Value};
use crate::{Counters, LinkStatus, OneWayDelay, Received, Transmission};
use feederwide_model::timings::{LINK_HEARTBEAT, SILENCE};
use feederwide_model::{Epoch, HEADER_BYTES, HostId, Instant, MAX_PAYLOAD_BYTES};
use std::time::Duration;

/// A heartbeat is a single datagram. An end that has missed one asks for another at this interval, with so many copies.
const PROD_INTERVAL: Duration = Duration::from_millis(2200);
const PROD_COPIES: u16 = 2;

/// An end that has waited this long for any reply sends hellos as well as data, to find out why.
const INQUIRE_AFTER: Duration = Duration::from_secs(3);

/// An end that waits for nothing does so when two heartbeats are missing, which is before the neighbour counts as down.
const INQUIRE_WHEN_IDLE: Duration = Duration::from_secs(2 * LINK_HEARTBEAT.as_secs() + 1);

/// An end that is this late for its own timer was not running, or its clock has jumped.
const STALL: Duration = Duration::from_millis(500);

/// For this long after a stall, delays say nothing about the link: datagrams have waited in the socket, or the
/// neighbour has yet to report the clocks' new offset. A link with slack is timed only once or twice a session,
/// so such samples would keep the centre from committing for hours.
const SETTLING_TIME: Duration = Duration::from_secs(3);

/// After an inquiry both ends suspect the path, and send everything round it too. Neither can tell by which way a datagram came.
/// So each tests its own direction with values that are in no hurry, whose first tries go by no other way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Suspicion {
    None,
    Untested,
    /// Nothing but such a try has left on this lane since it had this version.
    Testing(Lane, Version),
}

/// [`Link`](crate::Link) says what its methods do.
#[derive(Clone, Debug)]
pub(crate) struct Remote {
    /// Of what this end sends.
    address: Address,
    rate: Rate,
    pub least_latency_budget: Duration,
    pub is_pressed: bool,
    /// If it takes turns with the host's other links.
    pub patience: Option<&'static Patience>,
    turn: Turn,
    wake: Instant,
    /// When the last train will have left.
    free_at: Instant,
    /// When the settling time after the last stall ends.
    steady_from: Instant,
    suspicion: Suspicion,
    /// When it was last told to [`inquire`](Self::inquire).
    doubted_at: Option<Instant>,
    counters: Counters,
    pairing: Option<Pairing>,
    outboxes: [Outbox; LANES],
    handshake: Handshake,
    keys: LinkKeys,
    /// That of the last authentic datagram, until it is taken.
    pub origin: Option<Origin>,
}

impl Remote {
    pub fn new(
        address: Address,
        keys: LinkKeys,
        rate_bit_s: Option<u64>,
        identity: Identity,
        now: Instant,
    ) -> Self {
        Self {
            address,
            rate: Rate(rate_bit_s),
            least_latency_budget: Duration::ZERO,
            is_pressed: false,
            patience: None,
            turn: Turn::Unasked,
            wake: now,
            free_at: now,
            steady_from: now,
            suspicion: Suspicion::None,
            doubted_at: None,
            counters: Counters::default(),
            pairing: None,
            outboxes: Default::default(),
            handshake: Handshake::new(address, keys, identity, now),
            keys,
            origin: None,
        }
    }

    pub fn set_keys(&mut self, keys: LinkKeys) {
        self.keys = keys;
        self.handshake.set_keys(keys);
        if let Some(pairing) = &mut self.pairing {
            pairing.set_keys(&keys);
        }
    }

    pub fn refuse_below(&mut self, epoch: Epoch) {
        self.handshake.refuse_below(epoch);
    }

    pub fn refuse_above(&mut self, epoch: Epoch) {
        self.handshake.highest_credible = epoch;
    }

    pub fn accepted_epoch(&self) -> Option<Epoch> {
        self.handshake.accepted_epoch()
    }

    pub fn set_deference(&mut self, deference: Duration) {
        self.handshake.deference = deference;
    }

    pub fn inquire(&mut self, now: Instant) {
        self.doubted_at = Some(now);
        self.schedule();
    }

    pub fn offer_in(
        &mut self,
        lane: Lane,
        write: impl Fn(u8) -> Vec<u8>,
        latency_budget: Duration,
        now: Instant,
    ) {
        let forms = self.handshake.speaks.all().map(write).inspect(|bytes| {
            assert!(
                bytes.len() <= MAX_VALUE_BYTES,
                "a value of {} bytes does not fit a datagram",
                bytes.len()
            );
        });
        self.outboxes[lane].offer(forms, latency_budget, now);
        self.schedule();
    }

    pub fn receive<'a>(
        &mut self,
        datagram: &[u8],
        body: &'a mut Vec<u8>,
        now: Instant,
    ) -> Option<Received<'a>> {
        let envelope =
            Envelope::read(datagram).filter(|envelope| envelope.address == self.address.reversed());
        let Some(envelope) = envelope else { return self.refuse_malformed() };
        *body = self.open(&envelope)?;
        let received = match envelope.kind {
            Kind::Hello { tag } => {
                let Some(hello) = Hello::decode(body) else { return self.refuse_malformed() };
                let Some(version) = hello.speaks.common(self.handshake.speaks) else {
                    return self.refuse_malformed();
                };
                self.note_arrival(now);
                let received = self.take_hello(&hello, version, tag, now);
                self.origin = Some(Origin { host: hello.host, is_fresh: received.is_some() });
                received
            }
            Kind::Data { sequence } => {
                let Some(data) = Data::decode(sequence, body) else { return self.refuse_malformed() };
                self.note_arrival(now);
                self.origin = (self.pairing.as_ref()).map(|pairing| Origin {
                    host: pairing.host,
                    is_fresh: pairing.window.is_newest(sequence),
                });
                self.take_data(&data, now)
            }
        };
        self.schedule();
        received
    }

    /// Copies are dropped before any decryption, since on a busy link they are most of the traffic.
    fn open(&mut self, envelope: &Envelope) -> Option<Vec<u8>> {
        let pairing = self.pairing.as_ref().filter(|_| self.rival().is_none());
        let is_copy = match envelope.kind {
            Kind::Hello { tag } => self.handshake.is_copy(tag),
            Kind::Data { sequence } => pairing.is_some_and(|pairing| !pairing.window.is_new(sequence)),
        };
        if is_copy {
            self.counters.duplicate += 1;
            return None;
        }
        let keys = match envelope.kind {
            Kind::Hello { .. } => Some(self.hello_keys()),
            Kind::Data { .. } => pairing.map(|pairing| pairing.key_in),
        };
        let body = keys.and_then(|keys| keys.open(envelope.header, envelope.sealed));
        self.counters.unauthentic += u64::from(body.is_none());
        body
    }

    fn refuse_malformed(&mut self) -> Option<Received<'static>> {
        self.count_malformed();
        None
    }

    fn note_arrival(&mut self, now: Instant) {
        self.counters.received += 1;
        self.notice_stall(now);
    }

    fn hello_keys(&self) -> LinkKeys {
        self.keys.derive(&"hello")
    }

    fn take_hello(
        &mut self,
        hello: &Hello,
        version: u8,
        tag: u64,
        now: Instant,
    ) -> Option<Received<'static>> {
        self.handshake.is_unanswered = self.heard_at() < self.doubted_at;
        let accepted = self.handshake.hear(hello, tag, now);
        if hello.purpose == Purpose::Inquiry {
            self.suspicion = Suspicion::Untested;
            if let Some(pairing) = &mut self.pairing {
                pairing.bare_due = pairing.bare_due.min(now + FIRST_RETRY);
            }
        } else if accepted.is_some() && self.pairing.is_some() {
            // The neighbour's restart explains its silence.
            self.suspicion = Suspicion::None;
        }
        let accepted = accepted?;
        self.pairing = Some(Pairing::new(&self.keys, &accepted, version, now));
        self.outboxes.iter_mut().for_each(|outbox| outbox.start_over(now));
        Some(Received::NewIncarnation)
    }

    fn take_data<'a>(&mut self, data: &Data<'a>, now: Instant) -> Option<Received<'a>> {
        self.handshake.confirm();
        for (outbox, ack) in self.outboxes.iter_mut().zip(data.acks) {
            if let Some(version) = ack {
                outbox.acknowledge(version);
            }
        }
        if matches!(self.suspicion, Suspicion::Testing(lane, version) if data.acks[lane] == Some(version)) {
            self.suspicion = Suspicion::None;
        }
        self.pairing.as_mut()?.take(data, self.rate, now >= self.steady_from, now).map(Received::Update)
    }

    pub fn take_clock_jump(&mut self) -> bool {
        self.pairing.as_mut().is_some_and(|pairing| std::mem::take(&mut pairing.delays.has_seen_jump))
    }

    pub fn time_lost(&self) -> Duration {
        let lost_ms = self.pairing.as_ref().map_or(0, |pairing| pairing.delays.lost_ms);
        Duration::from_millis(lost_ms.max(0).unsigned_abs().into())
    }

    pub fn count_malformed(&mut self) {
        self.counters.malformed += 1;
    }

    pub fn wake(&self) -> Instant {
        if matches!(self.turn, Turn::Asked(_)) { Instant::NEVER } else { self.wake }
    }

    pub fn ask_for_turn(&mut self, now: Instant) -> Option<Instant> {
        let patience = self.patience.filter(|_| self.wake <= now)?;
        let values_by = self.outboxes.iter().zip(patience).filter_map(|(outbox, &it)| outbox.turn_by(it));
        let pairing = self.pairing.as_ref().filter(|_| self.handshake.is_mutual());
        let data_by = pairing.map(|it| values_by.chain(prod_due(it)).fold(it.bare_due, Instant::min));
        let by = data_by.into_iter().chain(self.hello_due()).min()?;
        if matches!(self.turn, Turn::Asked(asked) if asked <= by) {
            return None;
        }
        self.turn = Turn::Asked(by);
        Some(by)
    }

    pub fn give_turn(&mut self) {
        self.turn = Turn::Given;
    }

    fn notice_stall(&mut self, now: Instant) {
        if now > self.wake + STALL && self.turn == Turn::Unasked {
            self.steady_from = now + SETTLING_TIME;
        }
    }

    fn schedule(&mut self) {
        let version = self.wire_version().unwrap_or(u8::MAX);
        let unknown = self.outboxes.iter_mut().zip(LANES_SINCE).filter(|&(_, since)| version < since);
        unknown.for_each(|(outbox, _)| outbox.withhold());
        let data_due = self.pairing.as_ref().filter(|_| self.handshake.is_mutual()).map(|pairing| {
            let values_due = self.outboxes.iter().filter_map(|outbox| outbox.due);
            values_due.chain(prod_due(pairing)).fold(pairing.bare_due, Instant::min)
        });
        let due = data_due.into_iter().chain(self.hello_due()).min();
        self.wake = due.unwrap_or(Instant::NEVER).max(self.free_at);
    }

    fn hello_due(&self) -> Option<Instant> {
        let in_doubt_from = self.heard_at().filter(|_| self.handshake.is_mutual()).map(|heard_at| {
            let unanswered = self.outboxes.iter().filter_map(Outbox::unanswered_since);
            unanswered
                .map(|since| since.max(heard_at) + INQUIRE_AFTER)
                .chain(self.doubted_at.filter(|&doubted_at| heard_at < doubted_at))
                .fold(heard_at + INQUIRE_WHEN_IDLE, Instant::min)
        });
        self.handshake.due(in_doubt_from)
    }

    pub fn poll(&mut self, now: Instant) -> Option<Transmission> {
        if self.patience.is_some() && self.turn != Turn::Given {
            return None;
        }
        self.notice_stall(now);
        self.turn = Turn::Unasked;
        if now < self.wake {
            return None;
        }
        let hello_is_due = self.hello_due().is_some_and(|due| due <= now);
        let (datagram, copies, host, goes_round) = if hello_is_due {
            let (datagram, copies, host) = self.next_hello(now);
            (datagram, copies, host, self.is_suspect())
        } else {
            let (datagram, copies, goes_round) = self.next_data(now)?;
            (datagram, copies, self.pairing.as_ref().map(|pairing| pairing.host), goes_round)
        };
        let gap = self.rate.gap(datagram.len());
        let copies = copies.min(if self.patience.is_some() { 2 } else { pacing::most_copies(gap) });
        assert!(datagram.len() <= MAX_PAYLOAD_BYTES, "a datagram is never fragmented");
        assert!(copies >= 1, "what counts as sent is sent");
        self.free_at = now + self.rate.occupancy(gap, copies);
        self.counters.sent += u64::from(copies);
        self.counters.sent_bytes += u64::from(copies) * (datagram.len() + HEADER_BYTES) as u64;
        self.schedule();
        Some(Transmission { datagram, copies, gap, host, goes_round })
    }

    fn next_hello(&mut self, now: Instant) -> (Vec<u8>, u16, Option<HostId>) {
        let ((hello, host), mut copies) = (self.handshake.next_hello(now), self.rate.hello_copies());
        if hello.purpose == Purpose::Inquiry {
            // It goes to every candidate, for as long as the neighbour is dark. One that comes back speaks first.
            (self.suspicion, copies) = (Suspicion::Untested, copies.min(PROD_COPIES));
        }
        (hello.seal(self.address, self.hello_keys().current), copies, host)
    }

    /// Returns it with its copies, and whether it goes round too: for a suspicion, or since its value has just been held up.
    fn next_data(&mut self, now: Instant) -> Option<(Vec<u8>, u16, bool)> {
        assert!(self.handshake.is_mutual(), "data goes only to an incarnation that has accepted this one");
        let (is_suspect, pairing) = (self.is_suspect(), self.pairing.as_mut()?);
        let copies = |pairing: &Pairing, value_bytes: usize, latency_budget: Duration| {
            let latency_budget =
                if pairing.owes_urgent_ack { latency_budget.min(ACK_LATENCY_BUDGET) } else { latency_budget };
            let gap = self.rate.gap(value_bytes + Data::TYPICAL_OVERHEAD_BYTES);
            pacing::copies(&pairing.delays, latency_budget.max(self.least_latency_budget), gap)
        };
        let waiting = self.outboxes.iter().zip(0..).filter_map(|(outbox, lane)| {
            let until = outbox.waiting_until(now)?;
            Some((self.patience.and_then(|patience| outbox.turn_by(patience[lane])).unwrap_or(until), lane))
        });
        let Some((_, lane)) = waiting.min() else {
            let is_prod = prod_due(pairing).is_some_and(|due| due <= now);
            if is_prod {
                pairing.prodded_at = now;
            }
            let copies = if is_prod { PROD_COPIES } else { copies(pairing, 0, Duration::MAX) };
            return Some((pairing.compose(self.address, None, copies, is_prod, now), copies, is_suspect));
        };

        let outbox = &mut self.outboxes[lane];
        assert!(outbox.version > 0, "only a value that was offered is sent");
        // Where delays scatter, a late answer says little, and copies help more. No way leads round a slow modem.
        let is_prompt = self.patience.is_none() && pairing.delays.jitter() <= ACK_LATENCY_BUDGET;
        let urgent = outbox.latency_budget.is_zero() || (self.is_pressed && is_prompt);
        let is_held_up =
            urgent && is_prompt && outbox.take_held_up(pacing::retry_wait(&pairing.delays, true, 1), now);
        let is_test = is_suspect && !urgent && outbox.tries == 0 && outbox.latency_budget >= LINK_HEARTBEAT;
        if is_test {
            self.suspicion = Suspicion::Testing(lane, outbox.version);
        } else if matches!(self.suspicion, Suspicion::Testing(tested, _) if tested == lane) {
            self.suspicion = Suspicion::Untested;
        }
        let goes_round = is_held_up || (is_suspect && !is_test);
        let least_budget = if outbox.tries == 0 { Duration::ZERO } else { ACK_LATENCY_BUDGET };
        let form = usize::from(pairing.wire_version - self.handshake.speaks.oldest);
        let copies = copies(pairing, outbox.forms[form].len(), outbox.latency_budget.max(least_budget));
        outbox.tries = outbox.tries.saturating_add(1);
        outbox.due = Some(now + pacing::retry_wait(&pairing.delays, urgent, outbox.tries));
        let waited_ms = (now - outbox.offered_at).as_millis().try_into().unwrap_or(u32::MAX);
        let value = Value { lane, version: outbox.version, waited_ms, bytes: &outbox.forms[form] };
        Some((pairing.compose(self.address, Some(value), copies, urgent, now), copies, goes_round))
    }

    pub fn unanswered_since(&self, lane: Lane) -> Option<Instant> {
        self.outboxes[lane].unanswered_since()
    }

    pub fn rival(&self) -> Option<Epoch> {
        self.handshake.rival()
    }

    fn is_suspect(&self) -> bool {
        self.suspicion != Suspicion::None
    }

    pub fn wire_version(&self) -> Option<u8> {
        self.pairing.as_ref().map(|pairing| pairing.wire_version)
    }

    pub fn heard_at(&self) -> Option<Instant> {
        self.pairing.as_ref().map(|pairing| pairing.heard_at)
    }

    pub fn is_up(&self, now: Instant) -> bool {
        self.heard_at().is_some_and(|heard_at| now - heard_at < SILENCE)
    }

    pub fn min_delay(&self) -> Option<Duration> {
        self.pairing.as_ref().map(|pairing| pairing.delays.round_trip() / 2)
    }

    pub fn one_way_delay(&self) -> Option<OneWayDelay> {
        self.pairing.as_ref().map(|pairing| pairing.delays.one_way_delay())
    }

    pub fn status(&self, now: Instant) -> LinkStatus {
        LinkStatus {
            neighbour: self.address.to,
            up: self.is_up(now),
            suspect: self.is_suspect(),
            silent_s: self.heard_at().map(|heard_at| (now - heard_at).as_secs_f64()),
            delay_ms: self.one_way_delay().map(|crossing| crossing.mean_s * 1e3),
            loss_share: self.pairing.as_ref().map_or(0.0, |pairing| pairing.window.missing_share()),
            counters: self.counters,
        }
    }
}

/// When to ask for a heartbeat that is overdue. Once two are missing, inquiries take over.
fn prod_due(pairing: &Pairing) -> Option<Instant> {
    let due = (pairing.heard_at + LINK_HEARTBEAT).max(pairing.prodded_at) + PROD_INTERVAL;
    (due < pairing.heard_at + INQUIRE_WHEN_IDLE).then_some(due)
}
