//! Hosts that rest, in groups of seven and in the largest.

use super::*;

const SIZES: [u32; 2] = [7, 21];

impl Fleet {
    fn at_rest(count: u32, delay_ms: u64, loss: f64, phase: u32) -> Self {
        let mut fleet = Fleet { loss, ..Fleet::new(count, Duration::from_millis(delay_ms), None) };
        fleet.run_for(Duration::from_secs(20));
        fleet.rest_until(Instant::NEVER);
        fleet.run_for(Duration::from_secs(20) + STEP * 61 * phase);
        fleet
    }

    fn rest_until(&mut self, until: Instant) {
        self.hosts.iter_mut().flatten().for_each(|host| host.set_rest_until(until));
    }

    fn datagrams_a_second(&mut self) -> f64 {
        self.datagrams = 0;
        self.run_for(Duration::from_secs(100));
        self.datagrams as f64 / 100.0 / self.hosts.iter().flatten().count() as f64
    }
}

/// A quiet host in a group of seven sends five.
#[test]
fn hosts_at_rest_send_few_datagrams_even_beside_dark_ones() {
    for (count, most) in SIZES.into_iter().zip([1.6, 5.0]) {
        let mut fleet = Fleet::at_rest(count, 50, 0.02, 0);
        let all_up = fleet.datagrams_a_second();
        fleet.hosts[..count as usize / 7].fill(None);
        fleet.run_for(Duration::from_secs(20));
        let rates = [all_up, fleet.datagrams_a_second()];
        assert!(rates[0] < most && rates[1] < 1.3 * most && fleet.stops == 0, "{count} hosts: {rates:?}");
    }
}

#[test]
fn hosts_wake_and_go_back_to_rest_with_nothing_but_beats() {
    let mut fleet = Fleet::at_rest(21, 50, 0.0, 0);
    fleet.longest_bytes = 0;
    for (until, is_resting) in [(fleet.now, false), (Instant::NEVER, true)] {
        fleet.rest_until(until);
        fleet.run_for(Duration::from_secs(20));
        assert!(fleet.hosts.iter().flatten().all(|host| host.is_resting() == is_resting));
    }
    assert!(fleet.longest_bytes <= 21, "{}", fleet.longest_bytes);
}

#[test]
fn hosts_at_rest_keep_their_leases_through_a_jump_to_the_longest_delay_or_the_loss_of_a_minority() {
    for (count, before_ms) in SIZES.into_iter().flat_map(|count| [10, 300, 900].map(|ms| (count, ms))) {
        for (phase, is_jump) in (0..8).step_by(count as usize / 7).flat_map(|at| [(at, true), (at, false)]) {
            let mut fleet = Fleet::at_rest(count, before_ms, 0.0, phase);
            if is_jump {
                fleet.delay = Duration::from_secs(2)
            } else {
                fleet.hosts[..count as usize / 2].fill(None)
            }
            fleet.run_for(Duration::from_secs(15));
            assert_eq!(fleet.stops, 0, "{count} hosts, {before_ms} ms, phase {phase}, {is_jump}");
        }
    }
}

#[test]
fn a_host_is_taken_over_after_the_long_term_if_it_rested_and_after_the_short_one_once_it_has_woken() {
    for (count, phase) in SIZES.into_iter().flat_map(|count| (0..4).map(move |phase| (count, 2 * phase))) {
        for (has_woken, wait_ms) in [(false, 12_200), (true, 6_500)] {
            let mut fleet = Fleet::at_rest(count, 50, 0.0, phase);
            if has_woken {
                fleet.rest_until(fleet.now);
                fleet.run_for(Duration::from_secs(6));
            }
            fleet.hosts[0] = None;
            fleet.run_for(Duration::from_millis(wait_ms));
            assert_eq!((fleet.holders(0).len(), fleet.stops), (1, 0), "{count}, phase {phase}, {has_woken}");
        }
    }
}
