//! Copies are sent where they help, and a settled link is nearly silent.

use crate::pair::{Pair, URGENT, millis};
use feederwide_channel::Profile;
use std::time::Duration;

const NEWS: &[u8] = &[0; 100];

/// The mean crossing in milliseconds and the bytes spent, for each of many such values.
fn cost_of(pair: &mut Pair, value: &[u8], latency_budget: Duration) -> (f64, u64) {
    const VALUES: u32 = 1000;
    let (bytes_before, mut total) = (pair.bytes_sent(), Duration::ZERO);
    for _ in 0..VALUES {
        let offered = pair.now;
        pair.ends[1].deliveries.clear();
        pair.offer(0, 0, value, latency_budget);
        while pair.ends[0].link.unanswered_since(0).is_some() {
            pair.run(millis(1000));
        }
        total += pair.ends[1].deliveries[0].at - offered;
    }
    ((total / VALUES).as_secs_f64() * 1e3, (pair.bytes_sent() - bytes_before) / u64::from(VALUES))
}

#[test]
fn urgent_news_crosses_near_the_minimum_delay_and_copies_go_only_where_they_help() {
    use Profile::*;
    let limits = [
        (Lan, 0.1, 250),
        (Field, 68.0, 9000),
        (Uniform, 75.0, 45_000),
        (Bursty, 80.0, 2600),
        (Radio, 100.0, 600),
    ];
    for (profile, most_ms, most_bytes) in limits {
        let mut pair = Pair::settled(profile);
        let (mean_ms, bytes) = cost_of(&mut pair, NEWS, URGENT);
        assert!(mean_ms < most_ms && bytes < most_bytes, "{profile}: {mean_ms} ms, {bytes} B");

        let crossing = pair.ends[1].link.one_way_delay().unwrap();
        let allowed_ms = 5.0 + crossing.variance_s2.sqrt() * 1e3 / 3.0;
        assert!(
            (crossing.mean_s * 1e3 - mean_ms).abs() < allowed_ms,
            "{profile}: {crossing:?}, {mean_ms} ms"
        );
    }
}

#[test]
fn long_votes_get_their_copies_and_foretell_a_short_commit_without_flattering_it() {
    use Profile::*;
    let limits = [(Field, 90.0, 10.0), (Uniform, 102.0, 22.0), (Bursty, 80.0, 30.0), (Radio, 150.0, 30.0)];
    for (profile, most_vote_ms, most_caution_ms) in limits {
        let mut pair = Pair::settled(profile);
        let (vote_ms, _) = cost_of(&mut pair, &[0; 800], URGENT);
        let predicted = pair.ends[1].link.one_way_delay().unwrap();
        let (commit_ms, _) = cost_of(&mut pair, &[0; 40], URGENT);
        // The estimate weighs about 128 values, so this is three of its own standard deviations.
        let noise_ms = predicted.variance_s2.sqrt() * 1e3 / 5.0;
        let caution_ms = predicted.mean_s * 1e3 - commit_ms;
        assert!(
            vote_ms < most_vote_ms && (-noise_ms..most_caution_ms).contains(&caution_ms),
            "{profile}: vote {vote_ms} ms, commit {commit_ms} ms, {predicted:?}"
        );
    }
}

#[test]
fn patient_news_costs_about_its_latency_budget_and_far_fewer_bytes() {
    for profile in [Profile::Field, Profile::Uniform] {
        let (_, urgent_bytes) = cost_of(&mut Pair::settled(profile), NEWS, URGENT);
        let (mean_ms, bytes) = cost_of(&mut Pair::settled(profile), NEWS, millis(60));
        assert!(
            (80.0..170.0).contains(&mean_ms) && bytes < urgent_bytes / 5,
            "{profile}: {mean_ms} ms, {bytes} B"
        );
    }
}

#[test]
fn a_settled_link_carries_under_a_hundred_bytes_a_second() {
    for profile in Profile::ALL {
        let mut pair = Pair::settled(profile);
        let before = pair.bytes_sent();
        pair.run(millis(600_000));
        assert!(pair.bytes_sent() - before < 100 * 600, "{profile}");
        assert!(pair.ends[0].link.is_up(pair.clock(0)), "{profile}");
    }
}

#[test]
fn one_datagram_that_sat_out_a_pause_does_not_make_the_link_look_hopeless() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.ends[0].channel.set_loss(1.0);
    pair.offer(0, 0, b"held", URGENT);
    pair.run(millis(1));
    let held = pair.ends[0].tap.last().unwrap().clone();
    pair.run(millis(60_000));
    pair.deliver(1, &held);
    assert!(pair.ends[1].deliveries[0].age >= millis(60_000));
    assert!(pair.ends[1].link.one_way_delay().unwrap().mean_s < 3.0);
}

/// With all lost for 0.9 s after a value is offered: how often that is sent, and how often by other ways too.
fn tries_of_a_lost_value(profile: Profile, is_pressed: bool) -> (usize, usize) {
    let mut pair = Pair::settled(profile);
    cost_of(&mut pair, NEWS, URGENT);
    pair.ends[0].sent_round = 0;
    pair.ends[0].tap.clear();
    pair.ends[0].channel.set_loss(1.0);
    pair.ends[0].link.set_pressed(is_pressed);
    pair.offer(0, 0, NEWS, millis(200));
    pair.run(millis(900));
    (pair.ends[0].tap.iter().filter(|datagram| datagram.len() > NEWS.len()).count(), pair.ends[0].sent_round)
}

#[test]
fn a_pressed_link_with_steady_delays_repeats_soon_and_once_by_other_ways() {
    assert!(matches!(tries_of_a_lost_value(Profile::Bursty, true), (4.., 1)));
    assert_eq!(tries_of_a_lost_value(Profile::Bursty, false), (1, 0));
    assert_eq!(tries_of_a_lost_value(Profile::Field, true), (1, 0));
}

#[test]
fn an_end_suspects_its_path_until_a_value_that_went_by_no_other_way_is_acknowledged() {
    let (mut pair, unhurried) = (Pair::settled(Profile::Lan), millis(60_000));
    let is_suspect = |pair: &Pair| pair.ends[0].link.status(pair.now).suspect;
    pair.ends[0].channel.set_loss(1.0);
    pair.offer(0, 0, NEWS, URGENT);
    pair.run(millis(4000));
    pair.ends[0].channel.set_loss(0.0);
    pair.run(millis(2_000_000));
    assert!(is_suspect(&pair), "all that has arrived may have gone round");

    pair.ends[0].channel.set_loss(1.0);
    pair.offer(0, 1, NEWS, unhurried);
    pair.run(millis(1));
    pair.ends[0].channel.set_loss(0.0);
    pair.run(millis(5000));
    assert!(is_suspect(&pair), "so may a second try");

    let before = pair.ends[0].sent_round;
    pair.offer(0, 1, NEWS, unhurried);
    pair.run(millis(60_000));
    assert_eq!((is_suspect(&pair), pair.ends[0].sent_round), (false, before));
}
