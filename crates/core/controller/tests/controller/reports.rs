//! What a bus reports of a commit.

use crate::feeder::{BUSES, Feeder, forecast};
use feederwide_controller::Phase;
use feederwide_model::{FlowLimit, Forecast, Power};
use std::time::Duration;

/// What the source gives if each bus has this `load` and its applied setpoint, by sweeps of the branch flows.
fn import_kw(feeder: &Feeder, load: Power) -> f64 {
    let (mut squares, mut sent) = ([1.0; BUSES], [[0.0; 2]; BUSES + 1]);
    for _ in 0..20 {
        let mut drops = [0.0; BUSES];
        for bus in (0..BUSES).rev() {
            let (told, z) =
                (feeder.status(bus).applied.unwrap().setpoints[0], if bus > 0 { 0.01 } else { 0.0 });
            let [p, q] =
                [load.p - told.p_kw / 1e3 + sent[bus + 1][0], load.q - told.q_kvar / 1e3 + sent[bus + 1][1]];
            let loss = z * (p * p + q * q) / squares[bus];
            (sent[bus], drops[bus]) = ([p + loss, q + loss], 2.0 * z * (p + q + loss));
        }
        (1..BUSES).for_each(|bus| squares[bus] = squares[bus - 1] - drops[bus]);
    }
    1e3 * sent[0][0]
}

#[test]
fn a_source_far_from_the_centre_reports_the_flow_of_the_commit() {
    let mut feeder = Feeder::after(1);
    feeder.tick = Duration::from_millis(100);
    feeder.run(10.0);
    for (session, p) in [(2, 0.1), (3, 0.3), (4, 0.05), (5, 0.25), (6, 0.42), (7, 0.1)] {
        let load = Power { p, q: 0.1 };
        for bus in 0..BUSES {
            let flow_limit =
                (bus == 0).then(|| FlowLimit { import_max_mw: Some(5.0), ..FlowLimit::default() });
            feeder.give(bus, Forecast { load, flow_limit, ..forecast(session) }).unwrap();
        }
        feeder.run(40.0);
        assert!(feeder.is_applying(session));
        let (said_kw, true_kw) =
            (feeder.status(0).applied.unwrap().flow.unwrap().p_kw, import_kw(&feeder, load));
        // That is 1% of the batteries' range.
        assert!((said_kw - true_kw).abs() < 18.0, "{said_kw} kW, where {true_kw} kW flow");
    }
}

#[test]
fn a_bus_shows_its_part_in_a_commit_throughout_the_changeover() {
    let (mut feeder, mut shown) = (Feeder::after(1), Vec::new());
    feeder.offer(2, 0..BUSES);
    feeder.watch(5.0, |feeder| {
        let waiting =
            (0..BUSES).map(|bus| feeder.status(bus)).filter(|status| status.phase == Phase::Released);
        shown.extend(waiting.map(|status| status.newest_part().map(|part| part.session.0)));
    });
    shown.dedup();
    assert_eq!(shown, [Some(2)]);
}
