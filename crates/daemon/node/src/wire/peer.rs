//! Where another host is. It is sent to where its last fresh datagram came from, and searched for when it does not answer.
//!
//! A search only adds ways, and each datagram is taken once however many of them work. So it can begin early, and a needless
//! one costs a few bytes. See `journal/addresses.md`.

use super::listed::Listed;
use feederwide_model::Instant;
use std::net::SocketAddr;
use std::time::Duration;

/// A search begins once a datagram has had no answer for this long, which leaves most of a lease for finding another way.
const SEARCH_AFTER: Duration = Duration::from_secs(1);

/// After this long, a datagram that is lost explains too little, and the host's name is looked up again.
const LOOK_UP_AFTER: Duration = Duration::from_secs(3);

/// After this long the host is probably down. The ways then take turns, so that it costs no more than it would with one.
const LONG_SILENCE: Duration = Duration::from_secs(10);

/// For this long, a search includes the source of an authentic datagram that may be a replay.
const CALL_LASTS: Duration = Duration::from_secs(5);
const CALLERS_MAX: usize = 4;

/// While a host is reached through a relay, its listed address is tried this often, since that way is cheaper.
const TRY_LISTED_EVERY: Duration = Duration::from_secs(600);

pub(super) struct Peer {
    pub listed: Listed,
    /// Its address at each relay.
    relayed: Vec<SocketAddr>,
    /// The source and the time of its last fresh datagram.
    found: Option<(SocketAddr, Instant)>,
    /// Sources that have yet to prove themselves, each until when it is tried. A host that has restarted behind a NAT
    /// can say nothing fresh before it has been answered there.
    callers: Vec<(SocketAddr, Instant)>,
    /// When the first and the last datagram were sent since it was last heard.
    unanswered: Option<(Instant, Instant)>,
    try_listed_at: Instant,
    turn: usize,
}

impl Peer {
    pub fn new(listed: Listed, relayed: Vec<SocketAddr>) -> Self {
        Self {
            listed,
            relayed,
            found: None,
            callers: Vec::new(),
            unanswered: None,
            try_listed_at: Instant::default(),
            turn: 0,
        }
    }

    pub fn is_configured_like(&self, other: &Self) -> bool {
        (&self.listed.host_and_port, &self.relayed) == (&other.listed.host_and_port, &other.relayed)
    }

    /// Where the further copies of a datagram go. Only the first is searched with.
    pub fn address(&self) -> Option<SocketAddr> {
        self.ways().next()
    }

    /// Where a datagram goes that is sent `now`.
    pub fn send(&mut self, now: Instant) -> Vec<SocketAddr> {
        if let Some(error) = self.listed.take_answer().filter(|_| self.relayed.is_empty()) {
            let peer = &self.listed.host_and_port;
            tracing::warn!(peer, %error, "a peer's name does not resolve; trying again");
        }
        self.callers.retain(|&(_, until)| now < until);
        let since = match self.unanswered {
            Some((first, last)) if now < last + LONG_SILENCE => first,
            // Nothing has been asked of it lately, so it may well be up.
            Some(_) => Instant::from_micros(now.as_micros() - SEARCH_AFTER.as_micros() as u64),
            None => now,
        };
        self.unanswered = Some((since, now));
        let silence = now - since;
        if self.found.is_none() || silence >= LOOK_UP_AFTER {
            self.listed.look_up_again(now);
        }
        let mut ways = Vec::from_iter(self.ways());
        if !self.callers.is_empty() {
            ways.extend(self.callers.iter().map(|&(caller, _)| caller));
        } else if silence >= LONG_SILENCE {
            self.turn += 1;
            return Vec::from_iter(self.turn.checked_rem(ways.len()).map(|turn| ways[turn]));
        } else if let Some((found, _)) = self.found.filter(|_| silence < SEARCH_AFTER) {
            ways = if self.is_listed_due(found, now) { self.listed.addresses.clone() } else { Vec::new() };
            ways.push(found);
        }
        let is_first = |&(place, way): &(usize, &SocketAddr)| !ways[..place].contains(way);
        ways.iter().enumerate().filter(is_first).map(|(_, &way)| way).collect()
    }

    /// Whether it is not being searched for.
    pub fn is_answering(&self, now: Instant) -> bool {
        self.found.is_some()
            && self.callers.is_empty()
            && self.unanswered.is_none_or(|(first, _)| now < first + SEARCH_AFTER)
    }

    /// Notes the source of a fresh datagram.
    pub fn follow(&mut self, source: SocketAddr, now: Instant) {
        (self.found, self.unanswered) = (Some((source, now)), None);
        self.callers.retain(|&(caller, _)| caller != source);
        self.listed.end_search();
    }

    /// Notes the source of an authentic datagram that may be a replay. That moves nothing.
    pub fn note_call(&mut self, source: SocketAddr, now: Instant) {
        self.callers.retain(|&(caller, _)| caller != source);
        self.callers.insert(0, (source, now + CALL_LASTS));
        self.callers.truncate(CALLERS_MAX);
    }

    /// Whether this address is known to be its own.
    pub fn is_at(&self, address: SocketAddr, now: Instant) -> bool {
        self.found.is_some_and(|(found, at)| found == address && now < at + LONG_SILENCE)
            || self.listed.addresses.contains(&address)
            || self.relayed.contains(&address)
    }

    fn ways(&self) -> impl Iterator<Item = SocketAddr> {
        let found = self.found.map(|(found, _)| found);
        let known = self.relayed.iter().chain(&self.listed.addresses).copied();
        found.into_iter().chain(known.filter(move |&way| Some(way) != found))
    }

    fn is_listed_due(&mut self, found: SocketAddr, now: Instant) -> bool {
        let is_due = self.relayed.contains(&found) && self.try_listed_at <= now;
        if is_due {
            self.try_listed_at = now + TRY_LISTED_EVERY;
            self.listed.look_up_again(now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LISTED: SocketAddr = at(1);
    const RELAYS: [SocketAddr; 2] = [at(2), at(3)];
    const ELSEWHERE: SocketAddr = at(4);

    const fn at(last: u8) -> SocketAddr {
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, last)), 7400)
    }

    fn ms(ms: u64) -> Instant {
        Instant::from_micros(1_000_000_000 + ms * 1000)
    }

    fn found_at(source: SocketAddr) -> Peer {
        let mut peer = Peer::new(Listed::new(&LISTED.to_string(), LISTED.ip()).unwrap(), RELAYS.into());
        assert_eq!(peer.send(ms(0)), [RELAYS[0], RELAYS[1], LISTED]);
        peer.follow(source, ms(0));
        peer
    }

    #[test]
    fn a_silent_peer_is_searched_for_on_every_way_and_later_on_each_in_turn() {
        let (mut peer, all) = (found_at(ELSEWHERE), [ELSEWHERE, RELAYS[0], RELAYS[1], LISTED]);
        assert_eq!([peer.send(ms(5000)), peer.send(ms(5900))], [[ELSEWHERE]; 2]);
        assert_eq!(peer.send(ms(6000)), all);
        let mut turns = Vec::from_iter((0..4).flat_map(|turn| peer.send(ms(15_000 + turn))));
        turns.sort();
        assert_eq!(turns, [1, 2, 3, 4].map(at));
        assert_eq!(peer.send(ms(99_000)), all, "after a pause the search begins anew");
        peer.follow(LISTED, ms(99_100));
        assert_eq!(peer.send(ms(99_200)), [LISTED]);
    }

    #[test]
    fn a_possible_replay_is_answered_for_a_while_but_moves_nothing() {
        let mut peer = found_at(LISTED);
        (4..100).for_each(|last| peer.note_call(at(last), ms(0)));
        let ways = peer.send(ms(1));
        assert_eq!((ways[0], ways.contains(&at(99)), ways.len()), (LISTED, true, 3 + CALLERS_MAX));
        assert_eq!(peer.address(), Some(LISTED));
        peer.follow(LISTED, ms(4900));
        assert_eq!(peer.send(ms(5000)), [LISTED]);
    }

    #[test]
    fn the_listed_address_is_tried_now_and_then_ahead_of_a_relay() {
        let mut peer = found_at(RELAYS[1]);
        let mut tries = 0;
        for second in 0..1500 {
            let ways = peer.send(ms(second * 1000));
            tries += u32::from(ways == [LISTED, RELAYS[1]]);
            assert!(ways.ends_with(&[RELAYS[1]]) && !ways.contains(&RELAYS[0]));
            peer.follow(RELAYS[1], ms(second * 1000));
        }
        assert_eq!(tries, 3);
    }
}
