//! With standbys: which devices a host reached when it last drove a shard. It is needed while a successor misses one of them.
//!
//! A holdover keeps that up to date. After it, a drained host reads the missed ones in rounds, since they may have died.

use crate::bus::Bus;
use crate::shard::Shard;
use crate::{Asker, Host, Output, Tap};
use feederwide_failover::Unclaimed;
use feederwide_model::{DeviceId, Instant};
use feederwide_supervisor::{Answer, Failure, Request};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A round begins this long after the last.
const ROUND: Duration = Duration::from_secs(10);

/// A device is lost when it has failed in so many rounds in a row.
const MOST_FAILURES: u8 = 3;

/// How a host has left a shard's devices.
#[derive(Default)]
pub(crate) struct Left {
    /// Those that it reaches, each with the rounds in which it has failed since.
    reached: BTreeMap<DeviceId, u8>,
    /// Its steppers and its devices without a timer, for which no holdover is needed.
    unmarked: BTreeSet<DeviceId>,
    /// The time of issue of its newest commit.
    committed_ms: u64,
    /// While a round has the shard's driver: those that have yet to answer.
    round: Option<BTreeSet<DeviceId>>,
    round_due: Instant,
}

impl Left {
    /// Whether it reaches one of a successor's.
    pub fn reaches_any(&self, theirs: &Unclaimed) -> bool {
        self.reached.keys().any(|&device| theirs.may_include(device))
    }

    /// Whether it has a setpoint to keep up in one of those.
    pub fn has_use_for(&self, theirs: &Unclaimed) -> bool {
        let mut devices = self.reached.keys().filter(|device| !self.unmarked.contains(device));
        theirs.committed_ms <= self.committed_ms && devices.any(|&device| theirs.wants_kept(device))
    }

    pub fn has_round(&self) -> bool {
        self.round.is_some()
    }

    fn hear(&mut self, device: DeviceId, answer: &Answer) {
        let is_asked = self.round.as_mut().is_some_and(|round| round.remove(&device));
        let Some(failures) = self.reached.get_mut(&device).filter(|_| is_asked) else { return };
        match answer {
            Ok(_) => *failures = 0,
            // Neither says anything of the device.
            Err(failure)
                if [Failure::not_served(), Failure::interruption(Request::Read)].contains(failure) => {}
            Err(_) => *failures += 1,
        }
        if *failures == MOST_FAILURES {
            self.reached.remove(&device);
        }
    }
}

impl Shard {
    /// Notes how it leaves its devices, before its controllers among the host's `buses` stop.
    pub fn note_left(&mut self, buses: &[Bus], now: Instant) {
        let committed_ms = self.places.iter().map(|&place| buses[place].committed_ms()).max().unwrap_or(0);
        self.left = Some(Left { committed_ms, ..Left::default() });
        self.note_reached(buses, now);
    }

    /// Takes that from its supervisors.
    pub fn note_reached(&mut self, buses: &[Bus], now: Instant) {
        let supervising = self.places.iter().flat_map(|&place| &buses[place].supervising);
        let reached = supervising.clone().flat_map(|own| own.supervisor.reached(now));
        let unmarked = BTreeMap::from_iter(supervising.flat_map(|own| own.supervisor.unmarked()));
        let answering = unmarked.iter().filter_map(|(&device, &answers)| answers.then_some(device));
        if let Some(left) = &mut self.left {
            left.reached = reached.chain(answering).map(|device| (device, 0)).collect();
            left.unmarked = unmarked.into_keys().collect();
        }
    }
}

impl<T: Tap> Host<T> {
    /// Takes the answer to a request of a round.
    pub(crate) fn hear_left_device(&mut self, Asker { bus, position, .. }: Asker, answer: &Answer) {
        let Some(bus) = self.place_of(bus).map(|place| &self.buses[place]) else { return };
        if let Some((left, device)) =
            self.shards[bus.shard].left.as_mut().zip(bus.config.site.equipment().nth(position))
        {
            left.hear(device, answer);
        }
    }

    /// Ends and begins the rounds of a shard.
    pub(crate) fn read_left_devices(&mut self, index: usize, now: Instant, out: &mut Vec<Output>) {
        let shard = &mut self.shards[index];
        let has_driver = shard.epoch().is_some() || shard.is_holding_over() || self.cappings.has(shard.home);
        let Some((left, theirs)) = shard.left.as_mut().zip(self.failover.rival_unclaimed(shard.home)) else {
            return;
        };
        let is_wanted = self.is_drained && self.settings.devices.is_some() && left.reaches_any(theirs);
        let is_over = |round: &mut BTreeSet<_>| round.is_empty() || left.round_due <= now || !is_wanted;
        if left.round.take_if(|round| has_driver || is_over(round)).is_some() && !has_driver {
            out.push(Output::LeftDevices(shard.home));
        }
        if has_driver || !is_wanted || now < left.round_due {
            return;
        }
        let mut round = BTreeSet::new();
        for site in shard.places.iter().map(|&place| &self.buses[place].config.site) {
            for (position, device) in site.equipment().enumerate() {
                if left.reached.contains_key(&device) && theirs.named.contains(&device) {
                    let asker = Asker { bus: site.bus, position, epoch: Asker::OF_FIRST_CAPPING };
                    out.push(Output::Request { asker, device, request: Request::Read });
                    round.insert(device);
                }
            }
        }
        (left.round, left.round_due) = (Some(round).filter(|round| !round.is_empty()), now + ROUND);
    }
}
