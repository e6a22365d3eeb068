//! What a bus makes of the ranges of a neighbour that has restarted.

use crate::{chain, forecast};
use feederwide_model::*;
use feederwide_solver::{OperatingPoint, SpreadMessage, Spreads, Withdrawals};

/// What a new incarnation of a leaf tells, whose device may give up to `most_mw`.
fn told(leaf: &Site, most_mw: f64) -> SpreadMessage {
    let mut spreads = Spreads::new(leaf);
    spreads.note_devices_known();
    let range = InjectionRange { p_mw: [0.0, most_mw], ..InjectionRange::default() };
    let flat = || Phasors::repeat(1, Complex::ONE);
    let point = || OperatingPoint { voltage: flat(), parent_voltage: flat(), current: flat() };
    spreads.update(leaf, (&forecast(1, 60.0), &[Power::default()]), &[(0, range)], point);
    spreads.message(0).clone()
}

#[test]
fn no_former_vote_stands_beside_other_ranges_unless_they_are_wider_and_there_is_no_time() {
    let [source, leaf] = chain(None);
    for (most_mw, has_time, stands) in
        [(1.0, true, true), (0.5, false, false), (2.0, true, false), (2.0, false, true)]
    {
        let mut spreads = Spreads::new(&source);
        spreads.set_counting_growth(false, has_time);
        spreads.hear(0, &told(&leaf, 1.0));
        spreads.on_new_incarnation(0, None);
        spreads.hear(0, &told(&leaf, most_mw));
        assert_eq!(spreads.withdrawn(false) == Withdrawals::default(), stands, "{most_mw}, {has_time}");
    }
}
