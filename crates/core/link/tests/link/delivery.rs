//! The newest value always gets through, once, and with its age.

use crate::pair::{KEY, Pair, URGENT, millis};
use feederwide_channel::Profile;
use feederwide_link::SILENCE;

#[test]
fn values_arrive_in_order_and_the_last_always_does() {
    let mut pair = Pair::settled(Profile::Field);
    pair.ends.iter_mut().for_each(|end| end.channel.set_loss(0.3));
    for number in 0..1000_u32 {
        pair.offer(0, 1, &number.to_be_bytes(), millis(500));
        pair.run(millis(20));
    }
    pair.run(millis(60_000));
    let values = pair.values(1);
    assert!(values.is_sorted_by(|earlier, later| earlier < later));
    assert_eq!(values.last().unwrap(), &999_u32.to_be_bytes());
    assert_eq!(pair.ends[0].link.unanswered_since(1), None);
}

#[test]
fn a_busy_lane_hides_nothing_on_another() {
    let mut pair = Pair::settled(Profile::Radio);
    pair.offer(0, 1, b"quiet", millis(500));
    for _ in 0..500 {
        pair.offer(0, 0, b"busy", URGENT);
        pair.run(millis(2));
    }
    assert!(pair.values(1).contains(&&b"quiet"[..]));
}

#[test]
fn a_value_held_up_by_a_cut_arrives_with_its_true_age() {
    let mut pair = Pair::settled(Profile::Field);
    pair.ends[0].channel.set_loss(1.0);
    let offered = pair.now;
    pair.offer(0, 0, b"held", URGENT);
    pair.run(SILENCE + millis(3000));
    assert!(!pair.ends[1].link.is_up(pair.clock(1)) && pair.ends[0].link.is_up(pair.clock(0)));
    assert_eq!(pair.ends[0].link.unanswered_since(0), Some(offered));

    pair.ends[0].channel.set_loss(0.0);
    pair.run(millis(3000));
    let [delivery] = &pair.ends[1].deliveries[..] else { panic!("expected one delivery") };
    assert!(delivery.age.abs_diff(delivery.at - offered) < millis(20), "{delivery:?}");
    assert!(pair.ends[1].link.is_up(pair.clock(1)));
}

#[test]
fn ages_are_right_again_soon_after_a_clock_jumps() {
    for jumper in 0..2 {
        let mut pair = Pair::settled(Profile::Bursty);
        pair.ends[jumper].clock_ahead += millis(30_000);
        pair.run(millis(30_000));
        let offered = pair.now;
        pair.offer(0, 0, b"after", URGENT);
        pair.run(millis(3000));
        let delivery = &pair.ends[1].deliveries[0];
        assert!(delivery.age.abs_diff(delivery.at - offered) < millis(20), "{delivery:?}");
    }
}

#[test]
fn a_restarted_end_is_told_the_current_values_again() {
    for profile in Profile::ALL {
        let mut pair = Pair::settled(profile);
        pair.offer(0, 1, b"current", URGENT);
        pair.run(millis(5000));
        pair.restart(1, KEY.into());
        pair.run(millis(5000));
        assert_eq!(pair.values(1), [b"current"; 2], "{profile}");
        assert_eq!(pair.ends[0].incarnations_seen, 2);
    }
}

#[test]
fn ends_that_keep_restarting_find_each_other_when_they_stop() {
    let mut pair = Pair::settled(Profile::Field);
    pair.ends.iter_mut().for_each(|end| end.channel.set_loss(0.6));
    for round in 0..200_u8 {
        for turn in 0..4 {
            pair.restart(usize::from(round >> turn & 1), KEY.into());
            pair.run(millis(u64::from(round) * 7 % 400));
        }
        (0..2).for_each(|end| pair.offer(end, 0, &[round], URGENT));
        pair.run(millis(40_000));
        (0..2).for_each(|end| assert_eq!(pair.values(end).last().unwrap(), &[round]));
    }
}
