//! The profiles against the figures that define them.

use feederwide_channel::{Channel, Profile};
use feederwide_model::{BusId, Instant, Train};
use std::time::Duration;

/// 250 bytes on the wire: 1 ms at 2 Mbit/s.
const PAYLOAD: usize = 222;

fn channel(profile: Profile) -> Channel {
    Channel::new(profile, 7, BusId(1), BusId(2))
}

/// The delays in ms of single datagrams sent 100 ms apart, in order of sending.
fn delays_ms(profile: Profile, count: u64) -> Vec<f64> {
    let mut channel = channel(profile);
    let times = (0..count).map(|index| Instant::from_micros(index * 100_000));
    times
        .filter_map(|now| Some((channel.send(now, Train::single(PAYLOAD))? - now).as_secs_f64() * 1e3))
        .collect()
}

#[test]
fn loss_and_delay_are_as_published() {
    for (profile, median) in [(Profile::Field, 317.0), (Profile::Uniform, 1025.0), (Profile::Bursty, 61.2)] {
        let mut delays = delays_ms(profile, 200_000);
        delays.sort_by(f64::total_cmp);
        assert!((delays.len() as f64 / 200_000.0 - 0.98).abs() < 0.002, "{profile}");
        assert!((delays[delays.len() / 2] / median - 1.0).abs() < 0.02, "{profile}");
        assert!((50.0..51.5).contains(&delays[0]), "{profile}");
        assert!((1990.0..=2001.0).contains(&delays[delays.len() - 1]), "{profile}");
    }
}

#[test]
fn lan_adds_nothing() {
    assert_eq!(delays_ms(Profile::Lan, 1000), vec![0.0; 1000]);
}

#[test]
fn congestion_comes_in_spells_of_a_second_every_fifty() {
    let slow: Vec<bool> = delays_ms(Profile::Radio, 2_000_000).iter().map(|&ms| ms > 500.0).collect();
    let slow_count = slow.iter().filter(|&&slow| slow).count() as f64;
    let spell_count = slow.windows(2).filter(|pair| pair == &[false, true]).count() as f64;
    assert!((slow_count / slow.len() as f64 * 51.0 - 1.0).abs() < 0.1);
    assert!((slow_count * 0.1 / spell_count - 1.0).abs() < 0.15);
}

#[test]
fn the_queue_holds_a_tenth_of_a_second() {
    let mut channel = channel(Profile::Field);
    channel.set_loss(0.0);
    let mut arrivals = 0;
    for _ in 0..50 {
        let burst = Train { payload_bytes: PAYLOAD, copies: 10, gap: Duration::ZERO };
        channel.send_each(Instant::default(), burst, |_| arrivals += 1);
    }
    assert_eq!(arrivals, 101);
}

#[test]
fn the_first_copy_is_the_earliest_of_all_copies() {
    for profile in Profile::ALL {
        let (mut first, mut each) = (channel(profile), channel(profile));
        for index in 0..20_000 {
            let now = Instant::from_micros(index * 30_000);
            let train = Train { payload_bytes: PAYLOAD, copies: 8, gap: Duration::from_millis(5) };
            let mut all = Vec::new();
            each.send_each(now, train, |at| all.push(at));
            assert_eq!(first.send(now, train), all.into_iter().min());
        }
    }
}

#[test]
fn cut_links_and_oversized_datagrams_carry_nothing() {
    let mut channel = channel(Profile::Lan);
    assert_eq!(channel.send(Instant::default(), Train::single(1201)), None);
    channel.set_loss(1.0);
    assert_eq!(channel.send(Instant::default(), Train { copies: 1000, ..Train::single(10) }), None);
}

#[test]
fn a_modem_serves_its_rate_in_order_and_holds_two_seconds() {
    let (mut uplink, start) = (Profile::Narrowband.uplink().unwrap(), Instant::default());
    let train = Train { payload_bytes: PAYLOAD, copies: 40, gap: Duration::ZERO };
    let mut pass = |ms| {
        let passed = uplink.pass(start + Duration::from_millis(ms), train);
        passed.map(|(delay, train)| (delay.as_millis(), train.copies))
    };
    assert_eq!([0, 0, 0, 5000].map(&mut pass), [Some((31, 40)), Some((1281, 25)), None, Some((31, 40))]);
    assert!(Profile::ALL.iter().all(|profile| profile.uplink().or(profile.downlink()).is_none()));
}
