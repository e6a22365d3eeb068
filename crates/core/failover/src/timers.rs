//! The other hosts' device timers, which a successor must wait out.
//!
//! A host that has lost its disk hears of a silent one's only from the other members. One of those may be faulty, and
//! would keep devices waiting for days. So it is believed alone only for a shard that it could stop anyway.

use crate::Failover;
use crate::peer::Peer;
use crate::seat::Seat;
use feederwide_model::timings::HOLDOVER;
use feederwide_model::{DeviceTiming, HostId, Instant};
use std::time::Duration;

impl Failover {
    /// The longest timings that the other hosts which can run a shard have last told of, or those lately retired.
    pub fn others_device_timing(&self, shard: HostId, now: Instant) -> DeviceTiming {
        let told = self
            .other_candidates(shard)
            .map(|peer| (self.timing_of(peer, shard, now), peer.state.holdover_s));
        told.chain(self.retired.values().map(|&(theirs, _)| (theirs, None)))
            .map(|(timing_s, holdover_s)| device_timing(timing_s, holdover_s))
            .fold(DeviceTiming::NONE, DeviceTiming::max)
    }

    /// Whether this host only advises, and stands by for a home that has last told of driving its devices.
    pub fn lacks_driver_of(&self, shard: HostId, now: Instant) -> bool {
        let drives = |peer: &Peer| peer.host == shard && self.timing_of(peer, shard, now) != [0; 2];
        self.device_timing_s == [0; 2] && self.other_candidates(shard).any(drives)
    }

    /// Those hosts whose revert timer or write delay is longer than this host's, with both in seconds.
    pub fn longer_device_timings(&self) -> impl Iterator<Item = (HostId, [u16; 2])> {
        let told = self.peers.iter().map(|peer| (peer.host, peer.state.device_timing_s));
        let retired = self.retired.iter().map(|(&host, &(theirs, _))| (host, theirs));
        let is_fellow = |host| {
            self.seats.iter().any(|seat| seat.has_candidate(host) && seat.has_candidate(self.own.host))
        };
        told.chain(retired).filter(move |&(host, theirs)| {
            is_longer(theirs, self.device_timing_s) && (self.retired.contains_key(&host) || is_fellow(host))
        })
    }

    /// Takes one of those from a former process, until that host is heard. If it has been retired, until its timer has run out.
    pub fn recall_device_timing(&mut self, host: HostId, timing_s: [u16; 2], now: Instant) {
        if let Some(Peer { state, .. }) = self.peers.iter_mut().find(|peer| peer.host == host) {
            state.device_timing_s = [0, 1].map(|at| state.device_timing_s[at].max(timing_s[at]));
        } else if self.has_standbys() {
            let timing = device_timing(timing_s, None);
            self.retired.insert(host, (timing_s, now + timing.write_delay + timing.longest_hold()));
        }
    }

    /// What another candidate has told of its timings, or else those who count for this shard have.
    fn timing_of(&self, peer: &Peer, shard: HostId, now: Instant) -> [u16; 2] {
        let counts = |teller: HostId| {
            let is_other =
                |host| host != teller && self.peers.iter().any(|it| it.host == host && it.is_heard(now));
            self.seat(shard)
                .is_some_and(|seat| seat.has_candidate(teller) || !seat.member.hears_quorum(is_other))
        };
        let told = self.hearsay_of(peer).filter(|&(teller, _)| counts(teller));
        told.fold(peer.state.device_timing_s, |known_s, (_, told_s)| {
            [0, 1].map(|at| known_s[at].max(told_s[at]))
        })
    }

    /// What each member says of a host that this process has never heard.
    fn hearsay_of(&self, silent: &Peer) -> impl Iterator<Item = (HostId, [u16; 2])> {
        let tellers = self.peers.iter().filter(|_| silent.process().is_none());
        tellers.filter_map(|teller| Some((teller.host, teller.word_on(silent.host)?)))
    }

    /// Takes for its own knowledge what two members say, or one that can run all the shards concerned.
    pub(crate) fn adopt_hearsay(&mut self, now: Instant) {
        for place in 0..self.peers.len() {
            let silent = self.peers[place].host;
            let is_concerned = |seat: &&Seat| seat.has_candidate(silent) && seat.has_candidate(self.own.host);
            let mut words = Vec::new();
            for (teller, timing_s) in self.hearsay_of(&self.peers[place]) {
                let runs_all =
                    self.seats.iter().filter(is_concerned).map(|seat| seat.has_candidate(teller)).min();
                words.extend(std::iter::repeat_n(timing_s, if runs_all == Some(true) { 2 } else { 1 }));
            }
            if let Some(second) = words.len().checked_sub(2) {
                let agreed_s =
                    [0, 1].map(|at| words.select_nth_unstable_by_key(second, |word| word[at]).1[at]);
                self.recall_device_timing(silent, agreed_s, now);
            }
        }
    }
}

pub(crate) fn is_longer(timing_s: [u16; 2], other_s: [u16; 2]) -> bool {
    timing_s.iter().zip(&other_s).any(|(one, other)| one > other)
}

fn device_timing(timing_s: [u16; 2], holdover_s: Option<u16>) -> DeviceTiming {
    let [revert, write_delay] = timing_s.map(|s| Duration::from_secs(s.into()));
    DeviceTiming {
        revert,
        write_delay,
        holdover: holdover_s.map_or(HOLDOVER, |s| HOLDOVER.min(Duration::from_secs(s.into()))),
    }
}
