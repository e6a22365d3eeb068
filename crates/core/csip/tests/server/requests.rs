//! What is made of a client's nameplate, readings and subscriptions.

use crate::{CLIENT, Rig, all, quantity};
use feederwide_csip::Lfdi;
use feederwide_model::DeviceKind;
use feederwide_supervisor::{Delivery, Service};

pub fn mirror(mrid: u32, roles: &str, quantities: &[(u8, u8, u8, i64)]) -> String {
    let meters = String::from_iter((1..).zip(quantities).map(|(nth, (uom, direction, phase, value))| {
        format!(
            "<MirrorMeterReading><mRID>{nth}</mRID><Reading><value>{value}</value></Reading><ReadingType>\
             <flowDirection>{direction}</flowDirection><phase>{phase}</phase>\
             <powerOfTenMultiplier>3</powerOfTenMultiplier><uom>{uom}</uom></ReadingType></MirrorMeterReading>"
        )
    }));
    format!(
        "<MirrorUsagePoint><mRID>{mrid}</mRID><roleFlags>{roles}</roleFlags><serviceCategoryKind>0</serviceCategoryKind>\
         <status>1</status><deviceLFDI>{}</deviceLFDI>{meters}</MirrorUsagePoint>",
        Lfdi::default()
    )
}

pub fn subscription(resource: &str, uri: &str) -> String {
    format!(
        "<Subscription><subscribedResource>{resource}</subscribedResource><encoding>0</encoding><limit>9</limit>\
         <notificationURI>{uri}</notificationURI></Subscription>"
    )
}

#[test]
fn the_short_identifier_has_its_check_digit() {
    let lfdi: Lfdi = "3e4f-45ab-31ed-fe5b-67e3-43e5-e456-2e31-984e-23e5".parse().unwrap();
    assert_eq!(lfdi.sfdi(), 167_261_211_391);
    assert!("3E4F45AB".parse::<Lfdi>().is_err());
}

#[test]
fn a_device_is_told_only_what_it_has_enabled() {
    let vars = quantity("setMaxVar", 4000);
    for (kind, modes, settings, q, told) in [
        (DeviceKind::Solar, "100040", &*vars, -0.001, &["<opModMaxLimW>5000<", "<value>-2500<"][..]),
        (DeviceKind::Battery, "80", "", 0.0, &["<opModFixedW>5000<"]),
        (
            DeviceKind::Battery,
            "600000",
            "<modesEnabled>400000</modesEnabled>",
            0.0,
            &["<opModTargetW>", ">4000<"],
        ),
    ] {
        let mut rig = Rig::bare(kind);
        rig.describe(&format!("<modesSupported>{modes}</modesSupported>"), settings);
        rig.apply(0.004, q);
        let (list, able) = (rig.poll(), rig.reading().resolution.capability);
        assert!(told.iter().all(|part| list.contains(part)) && list.contains("Var>") == (q != 0.0), "{list}");
        assert_eq!((able.p_max, able.q_min), (0.008, 4.0 * q));
    }
    let mut rig = Rig::bare(DeviceKind::Battery);
    rig.describe("<modesSupported>80</modesSupported>", &quantity("setMaxChargeRateW", 5000));
    rig.obey();
    assert!(rig.problem().contains("neither opModTargetW"));
}

#[test]
fn only_the_device_s_own_mirror_counts_with_its_directions_and_phases() {
    for (roles, quantities, expected_kw) in [
        ("49", &[(38, 1, 0, 5), (38, 1, 128, 2), (63, 4, 0, -1)][..], Some((5.0, -1.0))),
        ("49", &[(38, 1, 0, 0), (38, 19, 0, 2)], Some((2.0, 0.0))),
        ("49", &[(38, 0, 128, -1), (38, 0, 64, -2), (38, 0, 32, -3)], Some((6.0, 0.0))),
        ("49", &[(38, 1, 0, 1 << 40)], Some((20.0, 0.0))),
        ("03", &[(38, 1, 0, 5)], None),
    ] {
        let mut rig = Rig::following();
        assert_eq!(rig.ask("POST", "/mup", &mirror(1, roles, quantities)).0, 201);
        rig.run(3);
        assert_eq!(rig.status().p_kw.zip(rig.status().q_kvar), expected_kw);
    }
}

#[test]
fn a_miss_needs_a_reading_from_after_the_device_has_had_time_to_settle() {
    for (began_after_s, expected) in
        [(-30, Delivery::Unverified), (1, Delivery::Unverified), (25, Delivery::Missed)]
    {
        let mut rig = Rig::following();
        let start = rig.unix_s() + began_after_s;
        let period = format!("<Reading><timePeriod><start>{start}</start></timePeriod>");
        rig.run(57);
        rig.obey();
        rig.ask("POST", "/mup", &mirror(1, "49", &[(38, 1, 0, 8)]).replace("<Reading>", &period));
        rig.run(50);
        assert_eq!(rig.status().delivery, Some(expected));
        assert_eq!(rig.status().delivery_problem.is_some(), expected == Delivery::Missed);
    }
}

#[test]
fn a_device_that_is_disconnected_or_has_a_fault_is_out_of_service() {
    let mut rig = Rig::settled();
    for (flags, service) in [("06", Service::Out), ("17", Service::Out), ("07", Service::Running)] {
        let status =
            format!("<DERStatus><genConnectStatus><value>{flags}</value></genConnectStatus></DERStatus>");
        rig.ask("PUT", "/der/1/ders", &status);
        assert_eq!(rig.reading().service, service);
    }
}

#[test]
fn a_subscriber_is_notified_at_its_own_address_and_need_not_poll() {
    let (mut rig, controls) = (Rig::settled(), "/edev/0/derp/1/derc");
    for (resource, uri) in
        [(controls, "https://127.0.0.2/n"), (controls, "http://127.0.0.1/n"), ("/edev/19/fsa", "https://a/")]
    {
        assert_eq!(rig.ask("POST", "/sub", &subscription(resource, uri)).0, 400);
    }
    assert_eq!(rig.ask("POST", "/sub", &subscription(controls, "https://elsewhere.invalid:8444/n")).0, 201);
    let notify = |rig: &mut Rig| {
        let sent = rig.server.next_notification(rig.now.instant).unwrap();
        rig.server.note_notified(&sent, Ok(()), rig.now.instant);
        assert!(
            sent.address == (CLIENT, 8444).into() && rig.server.next_notification(rig.now.instant).is_none()
        );
        sent.body
    };
    for _ in 0..3 {
        rig.run(60);
        notify(&mut rig);
    }
    rig.apply(0.005, 0.0);
    assert_eq!(all(&notify(&mut rig), "value"), ["0", "5000"]);
}

#[test]
fn a_bad_request_is_refused_with_its_reason_and_changes_nothing() {
    let mut rig = Rig::following();
    (1..=8).for_each(|mrid| assert_eq!(rig.ask("POST", "/mup", &mirror(mrid, "03", &[])).0, 201));
    let before = (rig.reading(), rig.ask("GET", "/mup?l=9", ""));
    for (method, path, body, status, why) in [
        ("POST", "/mup", mirror(9, "49", &[]), 400, "8 mirrors"),
        ("POST", "/mup", mirror(1, "49", &[(38, 1, 0, 1); 65]), 400, "64 quantities"),
        ("POST", "/mup", mirror(1, "49", &[(38, 1, 0, 1), (38, 1, 0, 1 << 47)]), 400, "48 bits"),
        ("POST", "/mup", mirror(1, "49", &[]).replace("00<", "01<"), 403, "not that of the client"),
        ("PUT", "/der/1/derg", "<DERStatus/>".into(), 400, "must be a DERSettings"),
        ("PUT", "/der/1/ders", "<!DOCTYPE a><DERStatus/>".into(), 400, "DOCTYPE"),
        ("POST", "/mup", format!("<MirrorUsagePoint>{}", "<a>".repeat(20_000)), 400, "reasonCode>0"),
        ("PUT", "/der/1/ders", " ".repeat(9000), 413, "over 8192 bytes"),
        ("GET", "/derp/1/derc?l=-1", String::new(), 400, "whole numbers"),
        ("DELETE", "", String::new(), 405, ""),
    ] {
        let answer = rig.ask(method, path, &body);
        assert!(answer.0 == status && answer.1.contains(why), "{answer:?}");
    }
    assert_eq!((rig.reading(), rig.ask("GET", "/mup?l=9", "")), before);
}

/// A client sends its status only as that changes, so the saved one must stand.
#[test]
fn a_new_server_does_not_take_a_client_to_be_running() {
    assert_eq!(Rig::settled().reading().service, feederwide_supervisor::Service::Unclear);
}
