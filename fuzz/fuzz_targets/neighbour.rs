//! A controller whose neighbours hold the right keys and have gone bad, at any point of an honest session.
//!
//! It must not panic or spin, and its device must never be given a setpoint outside its range.

#![no_main]

use arbitrary::Arbitrary;
use feederwide_fuzz::{BUSES, Edit, SESSION, edited, sealed, settle};
use std::time::Duration;

#[derive(Arbitrary, Debug)]
struct Attack<'a> {
    victim: u8,
    start: u16,
    /// For each of the next datagrams, the seconds that it is held back and what is done to it.
    tampering: Vec<(Option<u8>, Vec<Edit<'a>>)>,
}

libfuzzer_sys::fuzz_target!(|attack: Attack| {
    let arrivals = &SESSION.arrivals[usize::from(attack.victim) % BUSES];
    let arrivals = &arrivals[usize::from(attack.start) % arrivals.len()..];
    let (mut controller, mut held) = (arrivals[0].controller.clone(), Duration::ZERO);
    for (arrival, (hold_s, edits)) in arrivals.iter().zip(&attack.tampering) {
        held += Duration::from_secs(hold_s.unwrap_or(0).into());
        let datagram = sealed(arrival.key, &arrival.header, &edited(&arrival.body, edits));
        controller.on_datagram(arrival.at + held, arrival.port, &datagram);
        settle(&mut controller, arrival.at + held);
        controller.status(arrival.at + held);
    }
});
