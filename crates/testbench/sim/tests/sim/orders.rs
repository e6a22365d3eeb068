//! An operator's cap in whole runs, and the checks of it.

use crate::seeds::mixed_scenario;
use crate::{at_bus, clean_sweep, passed, script, sunny, with_plant, with_script};
use feederwide_record::{Allowances, EventRow, Kind, OrderedCap, Promise, verify, verify_folder};
use feederwide_sim::{Options, as_shipped, small_scenario};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

#[test]
fn drawn_caps_hold_through_drawn_faults_and_sessions_are_solved_within_them() {
    let totals = clean_sweep(0..16, |seed| {
        let (case, options) = mixed_scenario(seed);
        let options = Options { orders: true, ..as_shipped(&case, options) };
        (case, options)
    });
    assert!(totals.applied > 40, "{totals:?}");
}

#[test]
fn a_record_on_disk_is_judged_within_its_cap() {
    let case = sunny(30, 6, 5);
    let (_, folder) = with_plant(&case, &Options { orders: true, ..Options::default() });
    let allowances = Allowances::read(folder.path()).unwrap();
    let breaches = |allowances| verify_folder(&case, folder.path(), &allowances).unwrap().breaches;
    assert_eq!(breaches(allowances.clone()), []);
    let unaware = Allowances { order: None, ..allowances };
    assert_eq!(breaches(Allowances { disturbed: true, ..unaware.clone() })[0].promise, Promise::Cost);
    assert!(breaches(unaware)[0].detail.contains("the plant was beyond its limits"));
}

#[test]
fn a_lapse_is_found_and_so_is_a_session_that_ignores_the_cap() {
    let (case, options) = (sunny(30, 6, 2), Options::default());
    let (run, device) = (passed(&case, &options), case.network().devices()[0].1.id);
    let order = OrderedCap {
        devices: case.network().devices().iter().map(|(_, device)| device.id).collect(),
        export_mw: 0.001,
        given_s: 100.0,
        due_s: 110.0,
        lapses: vec![(device, 120.0..120.5)],
        ..OrderedCap::default()
    };
    let allowances = Allowances { order: Some(order), ..run.summary.allowances(&options) };
    let breaches = verify(&case, &run.record, &allowances).unwrap().breaches;
    let found = Vec::from_iter(breaches.iter().map(|breach| (breach.promise, breach.session.0)));
    assert_eq!(found, [(Promise::Order, 0), (Promise::Converged, 2)]);
}

#[test]
fn a_host_whose_buses_are_all_switched_out_keeps_an_order_for_their_return() {
    let switch_out = at_bus(1, "session = 1; after_s = 20; for_s = 900", "'switch_out'");
    let restart = script("who = 'all'; session = 4; after_s = 5; for_s = 1", "'kill'");
    for faults in [switch_out.clone(), switch_out + &restart] {
        let options = Options {
            orders: true,
            witnesses: true,
            machines: Some(8),
            seed: 440_252,
            ..with_script(&faults)
        };
        let order = passed(&sunny(8, 7, 5), &options).summary.orders.remove(0);
        assert!(
            (30.0..900.0).contains(&order.given_s) && order.lifted_s.is_none() && order.lapses.is_empty()
        );
    }
}

#[test]
fn orders_that_overlap_hand_back_and_expire_are_kept_by_every_driver() {
    let totals = clean_sweep(0..18, |seed| {
        let (case, options) = small_scenario(seed);
        let mut options = Options { orders: true, further_orders: true, ..as_shipped(&case, options) };
        match seed % 3 {
            0 => options.devices.request_time = Duration::from_millis(20),
            1 => options.devices.set_poll(Duration::from_secs(5)),
            _ => {}
        }
        (case.with_solar_fallback(0.002), options)
    });
    assert!(totals.applied > 40, "{totals:?}");
}

#[test]
fn a_fault_excuses_only_the_lapses_that_it_can_have_caused() {
    let case = sunny(30, 6, 2);
    let (bus, device) = case.network().devices()[0];
    let is_excused = |effect: &str, lapse_s: Range<f64>, is_kept: bool| {
        let options =
            with_script(&at_bus(case.sites()[bus].bus.0, "session = 1; after_s = 150; for_s = 50", effect));
        let (run, devices) = (passed(&case, &options), BTreeSet::from([device.id]));
        let order = OrderedCap {
            kept_by: if is_kept { devices.clone() } else { BTreeSet::new() },
            devices,
            export_mw: 1.0,
            given_s: 100.0,
            due_s: 110.0,
            lapses: vec![(device.id, lapse_s)],
            ..OrderedCap::default()
        };
        let allowances = Allowances { order: Some(order), ..run.summary.allowances(&options) };
        verify(&case, &run.record, &allowances).unwrap().breaches.is_empty()
    };
    let excused = |effect| {
        [(180.0..185.0, false), (180.0..200.0, false), (180.0..185.0, true)]
            .map(|(lapse_s, is_kept)| is_excused(effect, lapse_s, is_kept))
    };
    assert_eq!(excused("'cut'"), [true, false, false]);
    assert_eq!(excused("'kill'"), [true, true, false]);
    assert_eq!(excused("'unreachable'"), [true, true, false]);
    assert_eq!(excused("'kill', disk = 'empty'"), [true; 3]);
    assert!(!is_excused("'kill', disk = 'empty'", 500.0..505.0, true));
}

#[test]
fn a_second_cap_lets_another_host_s_fault_excuse_a_lapse_only_as_it_ends() {
    let case = sunny(30, 6, 2);
    let (bus, device) = case.network().devices()[0];
    let other_bus = case.sites()[(bus + 1) % 30].bus.0;
    let options = with_script(&at_bus(other_bus, "session = 1; after_s = 150; for_s = 50", "'cut'"));
    let run = passed(&case, &options);
    let is_excused = |lifted_s| {
        let devices = BTreeSet::from([device.id]);
        let cap = OrderedCap { devices, export_mw: 1.0, given_s: 50.0, due_s: 60.0, ..OrderedCap::default() };
        let allowances = Allowances {
            order: Some(OrderedCap { lapses: vec![(device.id, 180.0..181.0)], ..cap.clone() }),
            further_orders: vec![OrderedCap { lifted_s, ..cap }],
            ..run.summary.allowances(&options)
        };
        verify(&case, &run.record, &allowances).unwrap().breaches.is_empty()
    };
    assert_eq!([None, Some(70.0), Some(160.0)].map(is_excused), [false, false, true]);
}

#[test]
fn a_hand_back_does_not_excuse_its_bus_for_applying_late() {
    let (case, options) = (sunny(30, 6, 1), Options::default());
    let (mut run, (bus, device)) = (passed(&case, &options), case.network().devices()[0]);
    let is_it = |row: &&mut EventRow| (row.kind, row.bus) == (Kind::Apply, case.sites()[bus].bus);
    run.record.events.iter_mut().filter(is_it).for_each(|row| row.time_s += 60.0);
    let order = OrderedCap {
        devices: BTreeSet::from([device.id]),
        hands_back: true,
        export_mw: f64::MAX,
        given_s: 59.0,
        due_s: 69.0,
        ..OrderedCap::default()
    };
    let allowances = Allowances { order: Some(order), ..run.summary.allowances(&options) };
    let breaches = verify(&case, &run.record, &allowances).unwrap().breaches;
    assert!(breaches.iter().any(|breach| breach.detail.contains("not applied everywhere")), "{breaches:?}");
}
