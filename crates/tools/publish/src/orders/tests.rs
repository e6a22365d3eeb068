//! The courier's decisions, against hosts that keep just what they are sent.

use super::standing::Message;
use super::*;
use crate::Fleet;
use feederwide_model::{BusId, DeviceId};
use feederwide_node::orders::{Compliance, DeviceCompliance, KeptOrder, Order, OrderReport};
use serde_json::json;

/// Hosts 0 and 1 each have the bus and the inverter of their number.
fn fleet() -> Fleet {
    fleet_with_solar(&[0, 1])
}

fn fleet_with_solar(solar: &[u64]) -> Fleet {
    let hosts = [0, 1].map(|it| {
        json!({"name": it.to_string(), "address": "", "number": it, "standbys": [], "own_buses": [it], "buses": [it], "trees": []})
    });
    let buses = [0, 1].map(|it| json!({"bus": it, "devices": [it], "is_source": true}));
    let (roster, folder) = (
        json!({"hosts": hosts, "buses": buses, "unsupplied": [], "solar": solar}),
        tempfile::tempdir().unwrap(),
    );
    std::fs::write(folder.path().join("roster.json"), roster.to_string()).unwrap();
    Fleet::read(folder.path()).unwrap()
}

fn cap(number: u64, is_lifted: bool) -> Order {
    Order { number, kw: Some(0.0), devices: Some([DeviceId(0)].into()), is_lifted, ..Order::default() }
}

/// Of host 0, whose device alone shows them.
fn showing(orders: Vec<u64>) -> OrderReport {
    let (device, bus, compliance) = (DeviceId(0), BusId(0), Compliance::Complied);
    let shown = DeviceCompliance {
        device,
        bus,
        orders,
        compliance,
        p_kw: None,
        is_lasting: true,
        is_capped: true,
        is_untimed: false,
    };
    OrderReport { devices: vec![shown], ..OrderReport::default() }
}

#[test]
fn a_host_gets_the_lifting_of_any_order_that_it_shows_however_old() {
    let fleet = fleet();
    let mut standing = Standing::new(&fleet);
    standing.load((1..500).map(|number| cap(number, true)).collect(), 0.0);
    standing.note_report(0, &standing.message(0), showing(vec![1]));
    assert!(Audit::new(&standing, Subject::All).findings.contains(&Finding::Outlived(0, 1)));
    assert!(standing.message(0)[&1].is_lifted && standing.message(0).len() < 40);
}

#[test]
fn a_host_is_not_sent_the_orders_of_others() {
    let fleet = fleet();
    let mut standing = Standing::new(&fleet);
    standing.load((0..500).map(|number| cap(number, false)).collect(), 0.0);
    assert_eq!([0, 1].map(|host| standing.message(host).len()), [500, 0]);
}

#[test]
fn what_the_broker_retains_is_kept_or_lifted_and_never_erased() {
    let fleet = fleet();
    let mut standing = Standing::new(&fleet);
    standing
        .load([cap(3, false)].into_iter().chain((10..500).map(|number| cap(number, true))).collect(), 0.0);
    standing.note_retained(0, vec![cap(1, false), cap(2, true), cap(3, true), cap(10, false)]);
    assert_eq!([1, 2, 3, 10].map(|number| standing.message(0)[&number].is_lifted), [false, true, true, true]);
}

#[test]
fn an_expiry_becomes_a_lifting_only_by_two_clocks() {
    let fleet = fleet();
    for (now_unix_s, is_expired) in [(50.0, false), (50.0, true), (150.0, false), (150.0, true)] {
        let mut standing = Standing::new(&fleet);
        standing.load(vec![Order { until_unix_s: Some(100.0), ..cap(1, false) }], now_unix_s);
        let kept = vec![KeptOrder { number: 1, is_expired, ..KeptOrder::default() }];
        standing.note_report(0, &Message::new(), OrderReport { kept, ..OrderReport::default() });
        let is_lifted = standing.message(0).get(&1).is_some_and(|order| order.is_lifted);
        assert_eq!(is_lifted, is_expired && now_unix_s > 100.0);
    }
}

#[test]
fn a_device_must_show_every_order_that_covers_it() {
    let fleet = fleet();
    for (shown, is_complete) in [(vec![], false), (vec![1], false), (vec![1, 2], true)] {
        let mut standing = Standing::new(&fleet);
        standing.load(vec![cap(1, false), cap(2, false)], 0.0);
        standing.note_report(0, &standing.message(0), showing(shown));
        assert_eq!(Audit::new(&standing, Subject::Numbers(&[1, 2].into())).is_complete(), is_complete);
    }
}

#[test]
fn a_roster_without_kinds_leaves_it_to_a_host_which_devices_a_cap_bears_on() {
    for (solar, is_complete) in [(&[][..], true), (&[0], false)] {
        let fleet = fleet_with_solar(solar);
        let mut standing = Standing::new(&fleet);
        standing.load(vec![Order { devices: None, ..cap(1, false) }], 0.0);
        standing.note_report(0, &standing.message(0), showing(vec![1]));
        assert!(!Audit::new(&standing, Subject::All).is_complete());
        standing.note_report(1, &standing.message(1), OrderReport::default());
        assert_eq!(Audit::new(&standing, Subject::All).is_complete(), is_complete);
    }
}
