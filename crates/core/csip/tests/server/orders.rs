//! An operator's orders, which a client takes only as it polls.

use crate::requests::subscription;
use crate::*;
use feederwide_supervisor::{Cap, Compliance, DeviceState};

fn cap(mw: f64) -> Option<Restraint> {
    Some(Restraint::Cap(Cap { export_mw: Some(mw), import_mw: None }))
}

impl Rig {
    /// The power in its default control, in W.
    fn default_w(&mut self) -> Option<i32> {
        all(&self.ask("GET", "/derp/1/dderc", "").1, "value").first().map(|watts| watts.parse().unwrap())
    }

    fn parked() -> Self {
        let mut rig = Self { round_trip: seconds(1), ..Self::settled() };
        rig.restrain(cap(0.006));
        rig.obey();
        rig.release();
        assert!(rig.is_confirmed);
        rig
    }

    fn subscribe(&mut self, path: &str) {
        assert_eq!(self.ask("POST", "/sub", &subscription(path, "https://127.0.0.1/n")).0, 201);
    }
}

#[test]
fn a_parked_client_keeps_its_new_setpoint_while_the_lease_is_being_confirmed() {
    let mut rig = Rig::parked();
    rig.apply(0.005, 0.0);
    rig.run(5);
    rig.obey();
    assert!(rig.is_confirmed && rig.status().state == DeviceState::Following);
    let list = rig.poll();
    rig.run(20);
    assert_eq!(rig.poll(), list);
}

#[test]
fn a_parked_client_that_has_fetched_a_setpoint_is_waited_out() {
    for p in [0.005, 0.003] {
        let mut rig = Rig::parked();
        rig.round_trip = Duration::ZERO;
        rig.apply(p, 0.0);
        rig.poll();
        rig.release();
        rig.run(140);
        assert!(!rig.is_confirmed, "it may still follow {p} MW");
        rig.run(150);
        assert!(rig.is_confirmed);
    }
}

#[test]
fn a_hand_back_is_confirmed_only_once_the_client_has_its_default_control() {
    let mut rig = Rig::settled();
    rig.restrain(Some(Restraint::HandBack));
    assert_eq!((rig.status().order.unwrap().compliance, rig.problem()), (Compliance::Pending, String::new()));
    rig.obey();
    assert_eq!(rig.status().order.unwrap().compliance, Compliance::Complied);
}

#[test]
fn a_lifted_cap_leaves_the_default_control_under_a_setpoint() {
    let mut rig = Rig::following();
    for (restraint, watts) in [(cap(0.0), 0), (None, 3000)] {
        rig.restrain(restraint);
        rig.obey();
        assert_eq!((rig.default_w(), rig.status().state), (Some(watts), DeviceState::Following));
    }
}

#[test]
fn a_lower_default_control_counts_only_once_its_notification_is_accepted() {
    let mut rig = Rig::following();
    rig.subscribe("/edev/0/derp/1/dderc");
    rig.restrain(cap(0.0));
    for outcome in [Err("refused".into()), Ok(())] {
        rig.run(20);
        let sent = rig.server.next_notification(rig.now.instant).unwrap();
        rig.server.note_notified(&sent, outcome.clone(), rig.now.instant);
        rig.ask("GET", "/derp/1/derc", "");
        rig.run(3);
        assert_eq!(rig.status().order.unwrap().is_lasting, outcome.is_ok());
    }
}

#[test]
fn a_battery_that_is_out_of_reach_is_parked_by_its_default_control() {
    let mut rig = Rig::bare(DeviceKind::Battery);
    rig.describe("<modesSupported>FFFFFF</modesSupported>", "");
    let free = rig.ask("GET", "/derp/1/dderc", "").1;
    rig.restrain(cap(0.001));
    let parked = rig.ask("GET", "/derp/1/dderc", "").1;
    assert_eq!(rig.default_w(), Some(0));
    assert_ne!(all(&parked, "mRID"), all(&free, "mRID"));
    rig.restrain(None);
    rig.release();
    rig.obey();
    assert_eq!(rig.default_w(), None);
}

#[test]
fn a_client_that_returns_gets_no_control_beyond_a_cap() {
    let mut rig = Rig::following();
    rig.run(80);
    rig.restrain(cap(0.0));
    assert!(!all(&rig.poll(), "currentStatus").contains(&"1"));
    assert_eq!(rig.default_w(), Some(0));
}

#[test]
fn a_subscriber_s_first_list_after_a_restart_has_its_setpoint() {
    let former = Rig::following();
    let mut rig = Rig::start(former.setup, former.memo, former.now);
    rig.apply(0.005, 0.0);
    rig.subscribe("/edev/0/derp/1/derc");
    let first = (0..10).find_map(|_| {
        rig.run(1);
        rig.server.next_notification(rig.now.instant)
    });
    assert!(all(&first.unwrap().body, "value").contains(&"5000"));
}

#[test]
fn a_client_that_is_entered_as_untimed_is_left_out_with_a_reason_and_keeps_to_a_cap() {
    let Rig { mut setup, memo, now, .. } = Rig::settled();
    setup.device.control = feederwide_model::ControlMode::Untimed;
    let mut rig = Rig::start(setup, memo, now);
    rig.obey();
    assert_eq!(rig.facts.condition, DeviceCondition::OutOfReach);
    assert!(rig.problem().contains("untimed"), "{}", rig.problem());
    rig.restrain(cap(0.002));
    rig.obey();
    assert_eq!(
        (rig.default_w(), rig.status().order.unwrap().compliance),
        (Some(2000), Compliance::Unmeasured)
    );
}

fn put_settings(rig: &mut Rig, settings: &str) {
    let body = format!("<DERSettings>{settings}<updatedTime>2</updatedTime></DERSettings>");
    assert_eq!(rig.ask("PUT", "/der/1/derg", &body).0, 204);
}

#[test]
fn a_battery_that_can_no_longer_be_driven_keeps_its_cap_until_that_is_lifted() {
    let mut rig = Rig::bare(DeviceKind::Battery);
    rig.describe("<modesSupported>83</modesSupported>", "");
    rig.poll();
    rig.restrain(cap(0.0));
    put_settings(&mut rig, &(quantity("setMaxChargeRateW", 4000) + &quantity("setMaxW", 8000)));
    rig.run(3);
    assert!(rig.problem().contains("opModFixedW"), "{}", rig.problem());
    assert_eq!(all(&rig.ask("GET", "/derp/1/dderc", "").1, "opModFixedW"), ["0"]);
    rig.restrain(None);
    assert!(!rig.ask("GET", "/derp/1/dderc", "").1.contains("opMod"));
}

#[test]
fn an_inverter_whose_modes_are_unknown_gets_its_cap_in_both() {
    let mut rig = Rig::bare(DeviceKind::Solar);
    rig.restrain(cap(0.002));
    assert_eq!(all(&rig.ask("GET", "/derp/1/dderc", "").1, "opModMaxLimW"), ["2000"]);
    assert_eq!(rig.default_w(), Some(2000));
}

#[test]
fn a_subscriber_gets_its_cap_anew_as_a_share_of_another_rating() {
    let mut rig = Rig::bare(DeviceKind::Solar);
    rig.describe("<modesSupported>100000</modesSupported>", "");
    rig.subscribe("/edev/0/derp/1/dderc");
    rig.restrain(cap(0.002));
    for (max_w, share) in [(5000, "4000"), (10_000, "2000")] {
        put_settings(&mut rig, &quantity("setMaxW", max_w));
        let sent = rig.server.next_notification(rig.now.instant).expect("a notification");
        assert_eq!(all(&sent.body, "opModMaxLimW"), [share]);
        rig.server.note_notified(&sent, Ok(()), rig.now.instant);
    }
}

#[test]
fn a_host_that_may_have_lost_an_order_serves_no_looser_default_control() {
    for (saved, served_after_s) in [(None, None), (cap(0.002), Some(14)), (cap(0.0), Some(0))] {
        let former = Rig::settled();
        let mut rig = Rig::start(former.setup, former.memo, former.now);
        rig.server.device.set_awaits_orders(true, rig.now.instant);
        rig.restrain(saved);
        rig.subscribe("/edev/0/derp/1/dderc");
        for second in [3, 20] {
            let is_served = served_after_s.is_some_and(|after_s| after_s <= second);
            assert_eq!(rig.server.next_notification(rig.now.instant).is_some(), is_served, "{saved:?}");
            assert_eq!(rig.ask("GET", "/derp/1/dderc", "").0, if is_served { 200 } else { 503 }, "{saved:?}");
            rig.run(17);
        }
        rig.restrain(cap(0.0));
        rig.server.device.set_awaits_orders(false, rig.now.instant);
        assert_eq!(rig.default_w(), Some(0));
    }
}
