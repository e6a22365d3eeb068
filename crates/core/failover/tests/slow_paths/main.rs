//! Whole hosts, on paths that all have the same fixed delay and lose 2% of their datagrams.

mod cuts;
mod handovers;
mod rest;

use feederwide_failover::{Action, Config, Copied, Failover, Forward, Group, Refill, sender_of};
use feederwide_link::{Key, LinkKeys};
use feederwide_model::{BusId, DeviceTiming, Epoch, HostId, Instant, UnixTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(10);

struct Fleet {
    /// `None` for a host that has died.
    hosts: Vec<Option<Failover>>,
    delay: Duration,
    loss: f64,
    /// Two hosts that cannot reach each other.
    cut: Option<[HostId; 2]>,
    now: Instant,
    in_flight: VecDeque<(Instant, HostId, Vec<u8>)>,
    /// The epoch of each lease that is held, by host and shard.
    held: BTreeMap<(usize, usize), Epoch>,
    stops: usize,
    datagrams: usize,
    longest_bytes: usize,
    /// The host of each copy that has been stored.
    stores: Vec<usize>,
    /// The last of those, by host and bus.
    records: BTreeMap<(usize, BusId), Vec<u8>>,
    rng: ChaCha8Rng,
}

fn config(host: HostId, count: u32, revision_of_shard_0: u64) -> Config {
    let ids = Vec::from_iter((0..count).map(HostId));
    let keys = LinkKeys { current: Key([7; 32]), also_accepted: None };
    let keys = ids.iter().filter(|&&other| other != host).map(|&other| (other, keys)).collect();
    let revisions = [(HostId(0), revision_of_shard_0)].into();
    Config { host, groups: Group::plan(&ids), keys, revisions, ..Config::default() }
}

impl Fleet {
    /// The `stale` host has missed a change of shard 0.
    fn new(count: u32, delay: Duration, stale: Option<HostId>) -> Self {
        let now = Instant::default();
        let boot = |host: HostId| {
            let mut failover = Failover::boot(host, [host.0 as u8; 32], Epoch(1), now);
            failover.configure(&config(host, count, u64::from(Some(host) != stale)), now);
            Some(failover)
        };
        let (hosts, rng) = ((0..count).map(HostId).map(boot).collect(), ChaCha8Rng::seed_from_u64(1));
        Self {
            hosts,
            delay,
            loss: 0.02,
            cut: None,
            records: BTreeMap::new(),
            now,
            in_flight: VecDeque::new(),
            held: BTreeMap::new(),
            stops: 0,
            datagrams: 0,
            longest_bytes: 0,
            stores: Vec::new(),
            rng,
        }
    }

    fn run_for(&mut self, span: Duration) {
        let (end, mut actions) = (self.now + span, Vec::new());
        while self.now < end {
            self.now = self.now + STEP;
            while let Some((_, to, datagram)) = self.in_flight.pop_front_if(|(due, ..)| *due <= self.now) {
                if let Some(host) = &mut self.hosts[to.0 as usize] {
                    host.on_datagram(&datagram, |_| true, self.now);
                }
            }
            // Hosts are sometimes a step late, so that their heartbeats drift apart.
            for (at, host) in self.hosts.iter_mut().enumerate() {
                let Some(host) = host.as_mut().filter(|_| self.rng.random_bool(0.8)) else { continue };
                let before = actions.len();
                host.poll(self.now, &mut actions);
                for action in &actions[before..] {
                    if let Action::Store { key, record, .. } = action {
                        self.stores.push(at);
                        self.records.insert((at, key.0), record.clone());
                    }
                }
            }
            self.count_stops();
            for action in actions.drain(..) {
                if let Action::Transmit { to, datagram, train } = action
                    && self.cut.is_none_or(|ends| {
                        ends.iter().any(|&end| end != to && Some(end) != sender_of(&datagram))
                    })
                    && !self.rng.random_bool(self.loss.powi(train.copies.into()))
                {
                    self.datagrams += 1;
                    self.longest_bytes = self.longest_bytes.max(datagram.len());
                    self.in_flight.push_back((self.now + self.delay, to, datagram));
                }
            }
        }
    }

    fn count_stops(&mut self) {
        for (at, host) in self.hosts.iter().enumerate().filter_map(|(at, host)| Some((at, host.as_ref()?))) {
            for shard in 0..self.hosts.len() {
                let before = self.held.remove(&(at, shard));
                let epoch = host.lease(HostId(shard as u32), self.now).map(|lease| lease.epoch);
                self.stops += usize::from(before.is_some() && before != epoch);
                self.held.extend(epoch.map(|epoch| ((at, shard), epoch)));
            }
        }
    }

    fn holders(&self, shard: usize) -> Vec<usize> {
        let holds = |host: &Failover| host.lease(HostId(shard as u32), self.now).is_some();
        (0..self.hosts.len()).filter(|&at| self.hosts[at].as_ref().is_some_and(holds)).collect()
    }
}

/// A claim takes two round trips, which at the longest specified delay is longer than a lease lasts.
#[test]
fn leases_are_won_kept_and_taken_over_at_every_specified_delay() {
    for (count, delay_ms) in [3, 7].into_iter().flat_map(|count| [50, 1000, 1300, 2000].map(|ms| (count, ms)))
    {
        let (mut fleet, what) = (Fleet::new(count, Duration::from_millis(delay_ms), None), (count, delay_ms));
        fleet.run_for(Duration::from_secs(60));
        (0..count as usize).for_each(|shard| assert_eq!(fleet.holders(shard), [shard], "{what:?}"));
        fleet.hosts[0] = None;
        fleet.run_for(Duration::from_secs(20));
        assert_eq!((fleet.holders(0), fleet.stops), (vec![1], 0), "{what:?}");
    }
}

/// The standby must go on watching the devices, since the home may have made a stale write as it woke.
#[test]
fn a_woken_home_that_learns_of_its_successor_from_a_neighbour_does_not_end_that_lease() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), None);
    fleet.run_for(Duration::from_secs(30));
    let paused = fleet.hosts[0].take();
    fleet.run_for(Duration::from_secs(20));
    let (epoch, now) = (fleet.held[&(1, 0)], fleet.now);
    fleet.hosts[0] = paused;
    fleet.host(0).outbid(HostId(0), epoch, now);
    fleet.run_for(Duration::from_secs(4));
    assert_eq!(fleet.held.get(&(1, 0)), Some(&epoch));
}

#[test]
fn a_standby_that_has_missed_a_change_leaves_a_takeover_to_the_next() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), Some(HostId(1)));
    fleet.run_for(Duration::from_secs(60));
    fleet.hosts[0] = None;
    fleet.run_for(Duration::from_secs(20));
    assert_eq!((fleet.holders(0), fleet.stops), (vec![2], 0));
}

/// With its old bundle it may have had no place for them.
#[test]
fn a_host_that_takes_a_new_bundle_gets_the_records_again() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), Some(HostId(1)));
    fleet.run_for(Duration::from_secs(60));
    fleet.hosts[0].as_mut().unwrap().copy(
        HostId(0),
        (BusId(4), 0),
        Copied { bytes: b"a commit".into(), like: 0, is_stored_at_once: true },
        fleet.now,
    );
    fleet.run_for(Duration::from_secs(10));
    assert_eq!(std::mem::take(&mut fleet.stores).len(), 2);
    fleet.hosts[1].as_mut().unwrap().configure(&config(HostId(1), 3, 1), fleet.now);
    fleet.run_for(Duration::from_secs(10));
    fleet.stores.sort_unstable();
    assert_eq!(fleet.stores, [1, 2], "there is one stream for both");
}

/// A round trip of 4 s leaves a lease of 5 s little time for heartbeats that are lost.
#[test]
fn no_lease_lapses_in_an_hour_at_the_longest_specified_delay() {
    let mut fleet = Fleet::new(3, Duration::from_secs(2), None);
    fleet.run_for(Duration::from_secs(3600));
    assert_eq!((fleet.holders(0), fleet.stops), (vec![0], 0));
}

/// Without loss. The last grant from before the jump must last for a heartbeat and a whole slow round trip.
#[test]
fn a_jump_to_the_longest_specified_delay_leaves_every_lease_some_slack() {
    for (before_ms, phase) in [10, 300, 900].into_iter().flat_map(|ms| (0..50).map(move |phase| (ms, phase)))
    {
        let mut fleet = Fleet { loss: 0.0, ..Fleet::new(3, Duration::from_millis(before_ms), None) };
        fleet.run_for(Duration::from_secs(30) + STEP * phase);
        fleet.delay = Duration::from_secs(2);
        let mut slack = Duration::MAX;
        for _ in 0..1000 {
            fleet.run_for(STEP);
            for (home, host) in (0..).map(HostId).zip(fleet.hosts.iter().flatten()) {
                let left = host.lease(home, fleet.now).map(|lease| lease.expires - fleet.now);
                slack = slack.min(left.unwrap_or_default());
            }
        }
        assert!(slack > Duration::from_millis(300), "{slack:?} after a delay of {before_ms} ms");
    }
}

#[test]
fn seven_hosts_at_rest_send_under_half_the_heartbeats() {
    let mut fleet = Fleet::new(7, Duration::from_millis(50), None);
    fleet.run_for(Duration::from_secs(30));
    fleet.datagrams = 0;
    fleet.run_for(Duration::from_secs(300));
    assert!(fleet.datagrams < 7 * 6 * 300 && fleet.stops == 0, "{} datagrams", fleet.datagrams);
}

#[test]
fn quiet_hosts_keep_their_leases_through_a_jump_to_the_longest_delay_or_the_loss_of_three() {
    for (before_ms, phase) in [10, 300, 900].into_iter().flat_map(|ms| (0..8).map(move |phase| (ms, phase))) {
        for is_jump in [true, false] {
            let mut fleet = Fleet { loss: 0.0, ..Fleet::new(7, Duration::from_millis(before_ms), None) };
            fleet.run_for(Duration::from_secs(30) + STEP * 15 * phase);
            if is_jump {
                fleet.delay = Duration::from_secs(2)
            } else {
                fleet.hosts[..3].fill(None)
            }
            fleet.run_for(Duration::from_secs(10));
            assert_eq!(fleet.stops, 0, "{before_ms} ms, phase {phase}, {is_jump}");
        }
    }
}

#[test]
fn a_quiet_host_is_taken_over_as_soon_as_its_grants_have_run_out() {
    for phase in 0..8 {
        let mut fleet = Fleet::new(7, Duration::from_millis(50), None);
        fleet.run_for(Duration::from_secs(30) + STEP * 15 * phase);
        fleet.hosts[0] = None;
        fleet.run_for(Duration::from_millis(6300));
        assert_eq!(fleet.holders(0), [1], "phase {phase}");
    }
}

impl Fleet {
    fn host(&mut self, host: u32) -> &mut Failover {
        self.hosts[host as usize].as_mut().unwrap()
    }

    /// Has `host` copy a record of a bus in shard 0.
    fn copy(&mut self, host: u32, bus: u64, bytes: Vec<u8>, is_stored_at_once: bool) {
        let (now, slot) = (self.now, u32::from(is_stored_at_once));
        self.host(host).copy(
            HostId(0),
            (BusId(bus), slot),
            Copied { bytes, like: slot, is_stored_at_once },
            now,
        );
    }

    /// Starts a host anew, which takes this epoch for the least.
    fn restart(&mut self, host: u32, least: Epoch) {
        let mut failover = Failover::boot(HostId(host), self.rng.random(), least, self.now);
        failover.configure(&config(HostId(host), self.hosts.len() as u32, 1), self.now);
        self.hosts[host as usize] = Some(failover);
    }
}

/// The last lie is just credible, and so is believed.
#[test]
fn no_epoch_that_a_witness_tells_of_stops_a_shard() {
    for clock_ahead_us in [i64::MAX / 2, 0, -10_000_000] {
        let mut fleet = Fleet::new(5, Duration::from_millis(50), None);
        fleet.run_for(Duration::from_secs(30));
        let (now, witness) = (fleet.now, Group::plan(&Vec::from_iter((0..5).map(HostId)))[0].witnesses[0].0);
        fleet.host(witness).correct_wall_clock(UnixTime::from_micros(30_000_000 + clock_ahead_us), now);
        fleet.host(witness).outbid(HostId(0), Epoch(u64::MAX), now);
        // With one host fewer, the witness's grant is likely to be among the first.
        fleet.hosts[(3..5).find(|&host| host != witness).unwrap_or(2) as usize] = None;
        for _ in 0..4 {
            fleet.restart(fleet.holders(0)[0] as u32, Epoch(1));
            fleet.run_for(Duration::from_secs(30));
            assert_eq!(fleet.holders(0).len(), 1, "{clock_ahead_us}");
        }
    }
}

#[test]
fn a_shard_runs_again_once_a_standby_that_claimed_the_last_epoch_is_off() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), None);
    fleet.restart(1, Epoch(u64::MAX));
    fleet.hosts[0] = None;
    fleet.run_for(Duration::from_secs(30));
    fleet.hosts[1] = None;
    fleet.restart(0, Epoch(1));
    fleet.run_for(Duration::from_secs(30));
    assert_eq!(fleet.holders(0).len(), 1);
}

#[test]
fn so_it_does_after_a_neighbour_has_told_of_the_last_epoch() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), None);
    fleet.run_for(Duration::from_secs(30));
    let now = fleet.now;
    fleet.host(0).outbid(HostId(0), Epoch(u64::MAX), now);
    fleet.run_for(Duration::from_secs(30));
    fleet.hosts[1] = None;
    fleet.restart(2, Epoch(1));
    fleet.run_for(Duration::from_secs(30));
    assert_eq!(fleet.holders(0).len(), 1);
}

#[test]
fn a_majority_that_has_forgotten_the_epoch_learns_it_from_a_standby() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), None);
    fleet.restart(0, Epoch(1 << 30));
    fleet.run_for(Duration::from_secs(30));
    let away = fleet.hosts[1].take();
    [0, 2].into_iter().for_each(|host| fleet.restart(host, Epoch(1)));
    fleet.run_for(Duration::from_secs(10));
    fleet.hosts[1] = away;
    fleet.run_for(Duration::from_secs(60));
    fleet.hosts[2] = None;
    fleet.stops = 0;
    fleet.run_for(Duration::from_secs(30));
    assert_eq!((fleet.holders(0), fleet.stops), (vec![0], 0));
}

#[test]
fn a_host_that_becomes_a_standby_gets_the_records_although_it_took_its_bundle_first() {
    let mut fleet = Fleet::new(5, Duration::from_millis(50), None);
    fleet.run_for(Duration::from_secs(30));
    let now = fleet.now;
    fleet.host(0).copy(
        HostId(0),
        (BusId(4), 0),
        Copied { bytes: b"a commit".into(), like: 0, is_stored_at_once: true },
        now,
    );
    let promoted = |host| {
        let mut config = config(HostId(host), 5, 1);
        let Group { standbys, witnesses, .. } = &mut config.groups[0];
        standbys.push(witnesses.remove(0));
        config
    };
    let standby = promoted(0).groups[0].standbys[2].0;
    for host in [standby, 0] {
        fleet.run_for(Duration::from_secs(10));
        let now = fleet.now;
        fleet.host(host).configure(&promoted(host), now);
    }
    fleet.run_for(Duration::from_secs(10));
    assert!(fleet.stores.contains(&(standby as usize)), "{:?}", fleet.stores);
}

#[test]
fn a_host_whose_disk_does_not_work_is_no_spare() {
    let mut fleet = Fleet::new(7, Duration::from_millis(50), None);
    for (host, spares) in [(0, 2), (1, 1)] {
        fleet.host(host).set_has_working_disk(false);
        fleet.run_for(Duration::from_secs(20));
        let now = fleet.now;
        assert_eq!(fleet.host(0).status(now).shards[0].failures_tolerated, Some(spares));
    }
}

#[test]
fn a_request_to_forward_is_carried_out_once_and_never_late() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), None);
    fleet.run_for(Duration::from_secs(30));
    let now = fleet.now;
    let [first, second] = [1, 2].map(|byte| {
        let forward = Forward { host: Some(HostId(2)), datagram: vec![byte; 100] };
        fleet.host(0).forward(HostId(0), forward, now).remove(0).1
    });
    let mut is_taken = |datagram: &[u8], after_s| {
        fleet.host(1).on_datagram(datagram, |_| true, now + Duration::from_secs(after_s)).is_some()
    };
    assert!(is_taken(&first, 0) && !is_taken(&first, 0));
    assert!(!is_taken(&first, 7) && !is_taken(&second, 7));
}

#[test]
fn a_bundle_from_before_a_retirement_or_a_refill_is_older_also_for_a_witness() {
    for host in [0, 1, 6].map(HostId) {
        let versions =
            [(0, None), (1, None), (0, Some(1)), (1, Some(1)), (0, Some(2))].map(|(vacant, number)| {
                let mut config = config(host, 7, 1);
                let refill = number.map(|number| Refill { number, newcomers: Vec::new(), former_seats: 7 });
                (config.groups[0].vacant, config.groups[0].refill) = (vacant, refill);
                config
            });
        let mut failover = Failover::boot(host, [1; 32], Epoch(1), Instant::default());
        for (taken, config) in versions.iter().enumerate() {
            failover.configure(config, Instant::default());
            for (offered, config) in versions.iter().enumerate() {
                assert_eq!(
                    failover.is_newer_than(config),
                    offered < taken,
                    "{host}: {offered} after {taken}"
                );
            }
        }
    }
}

/// The witness has heard long timers of a process of host 0 that nobody else has.
#[test]
fn one_witness_cannot_make_a_standby_wait_out_long_timers() {
    let mut fleet = Fleet::new(7, Duration::from_millis(50), None);
    let group = config(HostId(0), 7, 1).groups.remove(0);
    let long = DeviceTiming { revert: Duration::from_secs(60_000), ..DeviceTiming::default() };
    fleet.host(0).set_device_timing(long);
    fleet.run_for(Duration::from_secs(30));
    let others = Vec::from_iter(group.members().filter(|&host| host != group.witnesses[0]));
    others.iter().for_each(|host| fleet.hosts[host.0 as usize] = None);
    fleet.run_for(Duration::from_secs(1));
    others[1..].iter().for_each(|host| fleet.restart(host.0, Epoch(1)));
    fleet.run_for(Duration::from_secs(30));
    let now = fleet.now;
    assert_eq!(fleet.host(group.standbys[0].0).others_device_timing(HostId(0), now).revert, Duration::ZERO);
}
