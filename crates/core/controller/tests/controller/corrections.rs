//! Corrections across a change of the records.

use crate::feeder::{BUSES, Feeder};
use feederwide_model::{Power, Terminals};

/// The source really stands at 1.05 pu, and every battery's meter shows that for this long.
fn measure(feeder: &mut Feeder, seconds: u32) {
    for second in 0..seconds {
        let mut v_pu = 1.05 + 1e-5 * f64::from(second % 2);
        for bus in 1..BUSES {
            v_pu -= 0.004 * (BUSES - bus) as f64;
            let terminals = Terminals { power: Power::default(), v_pu: Some(v_pu) };
            feeder.buses[bus].controller.on_terminals(feeder.now, 0, terminals);
        }
        feeder.run(1.0);
    }
}

/// The records are mended at one bus, as by `change --tap`. The buses beyond it keep the rounds that they held before.
#[test]
fn a_correction_ends_with_the_error_that_a_change_has_mended() {
    let share = |feeder: &Feeder| feeder.status(1).applied.unwrap().correction.voltage_shares[0];
    let mut feeder = Feeder::after(1);
    measure(&mut feeder, 180);
    assert!(feeder.commits(2) && share(&feeder) > 0.02);
    let source = &mut feeder.buses[0].config;
    (source.site.v_min_pu, source.site.v_max_pu, source.revision) = (1.05, 1.05, 1);
    feeder.restart(0);
    measure(&mut feeder, 10);
    assert!(feeder.commits(3));
    assert!(share(&feeder).abs() < 0.006, "the mended error is corrected again, by {}", share(&feeder));
}
