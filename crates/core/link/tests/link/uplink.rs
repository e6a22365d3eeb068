//! One host that has more to send than a modem may carry, and the others that echo its heartbeats.

use feederwide_channel::{Channel, Profile};
use feederwide_link::{Echo, Uplink};
use feederwide_model::{HostId, Instant, Train};
use std::collections::BTreeMap;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(5);
const HEARTBEAT_TICKS: u64 = 100;
const BULK: Train = Train::single(472);

#[derive(Debug, Default)]
struct Outcome {
    /// Of the bulk, what got through the modem.
    delivered_bytes: u64,
    /// The ticks in which it had bulk to send, and those in which that had to wait.
    busy_ticks: u64,
    held_ticks: u64,
    /// For how long each heartbeat was in the modem, after the first burst. A dropped one counts as 10 s.
    waits: Vec<Duration>,
    queues: u64,
}

/// Ten minutes, with 800 kbit/s offered for the second half of each. The path to host 0 has an `added` delay then.
fn run(profile: Profile, hosts: u32, seed: u64, added: Duration) -> Outcome {
    run_busy(profile, hosts, seed, added, |tick| tick / 6000 % 2 == 1)
}

fn run_busy(profile: Profile, hosts: u32, seed: u64, added: Duration, is_busy: fn(u64) -> bool) -> Outcome {
    let (mut uplink, mut modem, mut outcome) = (Uplink::default(), profile.uplink(), Outcome::default());
    let channel = |from, to| Channel::between_hosts(profile, seed, HostId(from), HostId(to));
    let mut paths = Vec::from_iter((0..hosts).map(|host| [channel(hosts, host), channel(host, hosts)]));
    let (mut echoes, mut newest) = (BTreeMap::new(), vec![Instant::default(); hosts as usize]);
    for tick in 1..120_000 {
        let (now, is_busy) = (Instant::default() + TICK * tick as u32, is_busy(tick));
        let mut pass = |train| modem.as_mut().map_or(Some(Duration::ZERO), |it| Some(it.pass(now, train)?.0));
        while let Some(due) = echoes.first_entry().filter(|it| *it.key() <= (now, u64::MAX)) {
            let echo: Echo = due.remove();
            if newest[echo.host.0 as usize] < echo.sent_at {
                newest[echo.host.0 as usize] = echo.sent_at;
                uplink.on_echo(echo, now);
            }
        }
        if let Some(host) = (0..hosts).find(|&host| tick % HEARTBEAT_TICKS == 16 * u64::from(host)) {
            let (beat, [out, back]) = (Train::single(19), &mut paths[host as usize]);
            uplink.on_sent(beat.wire_bytes(), true, now);
            let wait = pass(beat);
            outcome.waits.extend((is_busy && tick > 12_000).then(|| wait.unwrap_or(Duration::from_secs(10))));
            if let (Some(wait), Some(there), Some(here)) = (wait, out.send(now, beat), back.send(now, beat)) {
                let arrived = there + wait + if is_busy && host == 0 { added } else { Duration::ZERO };
                let (held, offset) =
                    (Duration::from_millis(tick * 37 % 500), Duration::from_secs(host.into()));
                let echo =
                    Echo { host: HostId(host), process: 1, sent_at: now, arrived_at: arrived + offset, held };
                echoes.insert((arrived + held + (here - now), tick), echo);
            }
        }
        outcome.busy_ticks += u64::from(is_busy);
        if is_busy && uplink.next_turn(now) > now {
            uplink.on_held_back();
            outcome.held_ticks += 1;
        } else if is_busy {
            uplink.on_sent(BULK.wire_bytes(), false, now);
            outcome.delivered_bytes += pass(BULK).map_or(0, |_| BULK.wire_bytes());
        }
        outcome.queues = uplink.status(now).queues;
    }
    outcome.waits.sort();
    outcome
}

#[test]
fn a_slow_modem_is_kept_busy_and_its_queue_short() {
    for (profile, bytes_s) in [(Profile::Narrowband, 8_000.0), (Profile::Cellular, 32_000.0)] {
        for seed in 0..10 {
            let Outcome { delivered_bytes, busy_ticks, waits, queues, .. } =
                run(profile, 6, seed, Duration::ZERO);
            let used = delivered_bytes as f64 / (bytes_s * (TICK * busy_ticks as u32).as_secs_f64());
            let [median, longest] =
                [waits[waits.len() / 2], waits[waits.len() - 1]].map(|it| it.as_secs_f64());
            println!(
                "{profile} {seed}: used {used:.2}, waits {median:.2} and {longest:.2} s, {queues} queues"
            );
            assert!(used > 0.75 && median < 0.3 && longest < 2.0, "{profile} {seed}");
        }
    }
}

#[test]
fn jitter_and_a_congested_path_hold_next_to_nothing_back() {
    for profile in Profile::ALL {
        for seed in 0..10 {
            // Of two paths, both would then be congested now and again, just as by a modem.
            let (hosts, added_ms) = [(2, 0), (6, 1500)][seed as usize % 2];
            let Outcome { held_ticks, busy_ticks, queues, .. } =
                run(profile, hosts, seed, Duration::from_millis(added_ms));
            println!("{profile} {seed}: held for {held_ticks} of {busy_ticks} ticks, {queues} queues");
            assert!(held_ticks < busy_ticks / 100, "{profile} {seed}");
        }
    }
}

#[test]
fn no_echo_makes_it_panic_or_stop() {
    let (mut uplink, times) = (Uplink::default(), [0, 1, 1 << 40, 1 << 63, u64::MAX]);
    for step in 0..5000 {
        let now = Instant::from_micros(step * 20_000);
        uplink.on_sent(1200, true, now);
        let (host, arrived_at) =
            (HostId(step as u32 % 3), Instant::from_micros(times[(step / 7 % 5) as usize]));
        let held = Duration::from_millis(step * 7919 % 655_350);
        uplink.on_echo(Echo { host, process: step / 100, sent_at: now, arrived_at, held }, now);
        assert!(uplink.next_turn(now) - now < Duration::from_secs(3));
    }
}

#[test]
fn a_delay_that_slowing_down_does_not_shorten_sets_no_limit() {
    let (mut uplink, mut echoes) = (Uplink::default(), std::collections::VecDeque::new());
    let mut limits = Vec::new();
    for tick in 1..8000_u32 {
        let now = Instant::default() + TICK * tick;
        if tick % 16 == 0 {
            uplink.on_sent(47, true, now);
            let arrived_at = now + Duration::from_millis(if tick < 3000 { 60 } else { 560 });
            let (host, held) = (HostId(tick / 16 % 6), Duration::ZERO);
            echoes.push_back(Echo { host, process: 1, sent_at: now, arrived_at, held });
        }
        if let Some(echo) = echoes.pop_front_if(|echo| echo.arrived_at <= now) {
            uplink.on_echo(echo, now);
        }
        if tick > 2000 && uplink.next_turn(now) <= now {
            uplink.on_sent(BULK.wire_bytes(), false, now);
        }
        limits.push(uplink.rate_bit_s(now));
    }
    assert!(limits.iter().any(Option::is_some) && limits[4500..].iter().all(Option::is_none));
}

#[test]
#[should_panic(expected = "it has seen the queue")]
fn known_issue_a_host_that_has_never_rested_sees_no_queue() {
    let outcome = run_busy(Profile::Narrowband, 6, 0, Duration::ZERO, |_| true);
    assert!(outcome.queues > 0, "it has seen the queue");
}
