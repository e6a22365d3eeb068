//! The signs, states and limits that clients report, each in its own way.

use crate::requests::mirror;
use crate::{Rig, quantity};
use feederwide_model::DeviceKind::{self, Battery, Solar};
use feederwide_model::Power;
use feederwide_supervisor::Request;
use feederwide_supervisor::Service::{Asleep, Out, Running, Unclear};

const MODES: &str = "<modesSupported>700003</modesSupported>";
const AUSTRALIAN: &str = "<a:doeModesSupported>04</a:doeModesSupported>";

fn client(kind: DeviceKind, ratings: &str, settings: &str) -> Rig {
    let mut rig = Rig::bare(kind);
    rig.describe(&format!("{MODES}{ratings}"), settings);
    rig.poll();
    rig
}

fn put_status(rig: &mut Rig, dated_s: i64, parts: &[(&str, &str)]) {
    let part = |(name, value): &(&str, &str)| {
        format!("<{name}Status><dateTime>{dated_s}</dateTime><value>{value}</value></{name}Status>")
    };
    let body = format!("<DERStatus>{}</DERStatus>", String::from_iter(parts.iter().map(part)));
    assert!(rig.ask("PUT", "/der/1/ders", &body).0 < 300);
}

#[test]
fn export_is_read_as_export_in_either_edition_s_signs() {
    let (other, py20305) = ("7", "70000D17E");
    for (kind, ratings, mrid, quantities, expected_kw) in [
        (Battery, AUSTRALIAN, other, &[(38, 19, 0, 4), (63, 19, 0, -1)][..], (4.0, -1.0)),
        (Battery, AUSTRALIAN, other, &[(38, 1, 0, 4)], (-4.0, 0.0)),
        (Battery, AUSTRALIAN, other, &[(38, 0, 0, 4)], (-4.0, 0.0)),
        (Battery, AUSTRALIAN, py20305, &[(38, 1, 0, 0), (38, 19, 0, 4)], (-4.0, 0.0)),
        (Battery, AUSTRALIAN, py20305, &[(38, 1, 0, 4), (63, 19, 0, 1)], (4.0, -1.0)),
        (Battery, AUSTRALIAN, other, &[(38, 4, 0, -2), (38, 19, 0, 2), (63, 1, 0, 1)], (-2.0, 1.0)),
        (Battery, "", other, &[(38, 4, 128, -2), (38, 19, 128, 2), (38, 19, 64, 1)], (-3.0, 0.0)),
        (Solar, "", other, &[(38, 19, 0, 4), (63, 19, 0, 1)], (4.0, 1.0)),
        (Solar, "", other, &[(38, 1, 0, -4)], (4.0, 0.0)),
        (Solar, AUSTRALIAN, other, &[(38, 1, 0, 4)], (4.0, 0.0)),
    ] {
        let mut rig = client(kind, ratings, "");
        rig.apply(0.004, 0.0);
        rig.obey();
        let body = mirror(99, "49", quantities).replace(">99<", &format!(">{mrid}<"));
        assert_eq!(rig.ask("POST", "/mup", &body).0, 201);
        rig.run(3);
        assert_eq!(rig.status().p_kw.zip(rig.status().q_kvar), Some(expected_kw), "{quantities:?}");
    }
}

#[test]
fn each_way_to_say_that_a_device_is_off_or_has_a_fault_counts() {
    let (inverter, mode) = ("inverter", "operationalMode");
    for (parts, expected) in [
        (&[(inverter, "1"), (mode, "1"), ("storConnect", "01")][..], [Asleep, Out]),
        (&[(inverter, "7")], [Out, Out]),
        (&[(inverter, "7"), (mode, "2"), ("genConnect", "01")], [Out, Out]),
        (&[("genConnect", "01"), ("storConnect", "10")], [Running, Out]),
        (&[("genConnect", "00"), ("storConnect", "07")], [Asleep, Running]),
        (&[(inverter, "2"), (mode, "2")], [Asleep, Running]),
        // SunSpec's numbers for running, a fault and standby.
        (&[("connect", "01"), (inverter, "3"), (mode, "1")], [Running, Running]),
        (&[("connect", "01"), (inverter, "6"), (mode, "1")], [Out, Out]),
        (&[("connect", "01"), (inverter, "7"), (mode, "1")], [Unclear, Unclear]),
    ] {
        let service = |kind| {
            let mut rig = client(kind, "", "");
            put_status(&mut rig, 1, parts);
            rig.reading().service
        };
        assert_eq!([Solar, Battery].map(service), expected, "{parts:?}");
    }
}

#[test]
fn a_new_server_does_not_say_that_a_device_runs() {
    assert_eq!(client(Battery, "", "").reading().service, Unclear);
}

#[test]
fn a_state_of_charge_ages_while_power_flows() {
    for (age_s, p, expected) in
        [(21_600, 0.0, [None; 2]), (0, 0.004, [Some(0.9), None]), (0, 0.0, [Some(0.9); 2])]
    {
        let mut rig = client(Battery, "", "");
        rig.apply(p, 0.0);
        let dated_s = rig.unix_s() - age_s;
        put_status(&mut rig, dated_s, &[("stateOfCharge", "9000")]);
        let first = rig.reading().soc;
        (0..110).for_each(|_| drop(rig.obey()));
        assert_eq!([first, rig.reading().soc], expected);
    }
}

#[test]
fn power_factors_rates_in_va_and_barred_directions_count_also_after_a_restart() {
    let restarted = |kind, settings: &str| {
        let rig = client(kind, "", settings);
        let mut rig = Rig::start(rig.setup, rig.memo, rig.now);
        rig.poll();
        rig.reading().resolution
    };
    let factor = "<setMinPFUnderExcited><displacement>80</displacement><multiplier>-2</multiplier></setMinPFUnderExcited>";
    assert!((restarted(Solar, factor).cone.unwrap().absorbing - 0.75).abs() < 1e-6);
    for settings in [&*quantity("setMaxChargeRateVA", 500), "<modesEnabled>700002</modesEnabled>"] {
        let resolution = restarted(Battery, settings);
        assert_eq!([-0.001, 0.001].map(|p| resolution.allows(Power { p, q: 0.0 })), [false, true]);
    }
}

#[test]
fn settings_from_an_old_disk_are_not_counted_on_until_the_client_sends_them_again() {
    let is_ready = |rig: &mut Rig| {
        rig.poll();
        rig.run(10);
        matches!(rig.facts.condition, feederwide_controller::DeviceCondition::Ready(_))
    };
    let restarted = |rig: Rig| Rig::start(rig.setup, rig.memo, rig.now);
    let mut rig = restarted(client(Battery, "", ""));
    assert!(is_ready(&mut rig));
    rig.server.device.doubt_memo();
    assert!(!is_ready(&mut rig) && rig.problem().contains("old disk"));
    let mut rig = restarted(rig);
    assert!(!is_ready(&mut rig));
    let body = format!("<DERSettings>{}<updatedTime>2</updatedTime></DERSettings>", quantity("setMaxW", 500));
    assert_eq!(rig.ask("PUT", "/der/1/derg", &body).0, 201);
    rig.server.device.doubt_memo();
    assert!(is_ready(&mut rig));
}

#[test]
fn settings_that_take_a_device_out_of_use_outlast_a_restart() {
    let mut rig = client(Battery, "", "");
    let max_w = quantity("setMaxW", 8000);
    let body = format!(
        "<DERSettings><modesEnabled>00</modesEnabled>{max_w}<updatedTime>2</updatedTime></DERSettings>"
    );
    assert_eq!(rig.ask("PUT", "/der/1/derg", &body).0, 204);
    rig.run(3);
    let mut rig = Rig::start(rig.setup, rig.memo, rig.now);
    rig.poll();
    assert!(rig.server.device.carry_out(Request::Read, None, rig.now).is_err());
}

#[test]
#[should_panic(expected = "an old rating is counted on")]
fn known_issue_an_old_disk_that_has_missed_no_commit_brings_an_old_rating_back() {
    let mut rig = client(Battery, "", "");
    let old = rig.memo.clone();
    let body = format!("<DERSettings>{}<updatedTime>2</updatedTime></DERSettings>", quantity("setMaxW", 500));
    assert_eq!(rig.ask("PUT", "/der/1/derg", &body).0, 204);
    let mut rig = Rig::start(rig.setup, old, rig.now);
    rig.poll();
    let found = rig.reading();
    assert!(
        found.doubt.is_some() || found.resolution.capability.p_max <= 0.0005,
        "an old rating is counted on"
    );
}

#[test]
fn a_battery_s_least_power_factor_is_reported() {
    let factor = "<setMinPFUnderExcited><displacement>8</displacement><multiplier>-1</multiplier></setMinPFUnderExcited>";
    let resolution = client(Battery, "", factor).reading().resolution;
    assert!(
        resolution.cone.is_some() || !resolution.allows(Power { p: 0.0, q: -0.004 }),
        "its least power factor is ignored"
    );
}

#[test]
fn a_fault_and_its_end_are_confirmed_only_once_they_are_saved() {
    let request = http::Request::put("/edev/0/der/1/ders").body("").unwrap();
    let mut rig = client(Battery, "", "");
    put_status(&mut rig, 1, &[("storConnect", "01")]);
    assert!(!rig.server.needs_saving(&request));
    for (bits, is_out) in [("10", true), ("01", false)] {
        put_status(&mut rig, 1, &[("storConnect", bits)]);
        assert!(rig.server.needs_saving(&request) && !rig.server.device.is_known_from(rig.memo.as_deref()));
        rig.run(3);
        assert!(rig.server.device.is_known_from(rig.memo.as_deref()));
        rig = Rig::start(rig.setup, rig.memo, rig.now);
        rig.poll();
        assert_eq!(rig.reading().service == Out, is_out);
    }
}

/// Otherwise a host with other settings would take this memo for an old one.
#[test]
fn the_memo_changes_when_a_new_server_is_sent_the_settings_that_it_had() {
    let rig = client(Battery, "", "");
    let mut rig = Rig::start(rig.setup, rig.memo, rig.now);
    rig.poll();
    let before = rig.reading().memo;
    rig.describe(MODES, "");
    assert_ne!(rig.reading().memo, before);
}
