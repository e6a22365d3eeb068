//! A connection's limits.

use super::requests::mirror;
use super::*;
use feederwide_model::Envelope;
use feederwide_supervisor::{Cap, Compliance, DeviceState};

impl Rig {
    fn limit(&mut self, session: u32, export_mw: f64) {
        self.supervisor.limit(Session(session), &[(0, Envelope { export_mw, import_mw: 0.008 })]);
        self.run(1);
    }

    /// The least and the most export that sessions are to allow for, in kW.
    fn held_kw(&self) -> [f64; 2] {
        let held = self.facts.client.unwrap().held.unwrap();
        [held.least, held.most].map(|limits| (1e3 * limits.export_mw).round())
    }

    fn obey_limits(&mut self) -> String {
        let list = self.obey();
        self.run(4);
        list
    }
}

/// Of each control, the limit with this name.
fn watts<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    all(xml, &format!("csipaus:{name}")).into_iter().flat_map(|limit| all(limit, "value")).collect()
}

fn limited_to(export_mw: f64) -> Rig {
    let mut rig = Rig::bare(DeviceKind::Connection);
    rig.limit(1, export_mw);
    rig.obey_limits();
    rig
}

#[test]
fn a_connection_gets_both_limits_rounded_down_and_its_floors_by_default() {
    let mut rig = Rig::bare(DeviceKind::Connection);
    rig.limit(1, 0.006_543_9);
    let (default, list) = (rig.ask("GET", "/derp/1/dderc", "").1, rig.obey_limits());
    assert_eq!(
        [watts(&default, "opModExpLimW"), watts(&default, "opModImpLimW")],
        [["3000"], ["10000"]],
        "{default}"
    );
    assert_eq!([watts(&list, "opModExpLimW"), watts(&list, "opModImpLimW")], [["6543"], ["8000"]]);
    assert_eq!(rig.status().state, DeviceState::Following);
}

#[test]
fn a_client_counts_as_keeping_its_old_limits_until_it_reports_the_new_and_holds_up_no_release() {
    let mut rig = limited_to(0.007);
    rig.release();
    assert!(rig.is_confirmed && rig.held_kw() == [7.0, 7.0]);
    rig.limit(2, 0.005);
    rig.run(280);
    rig.poll();
    rig.run(5);
    assert_eq!(rig.held_kw(), [5.0, 7.0]);
    rig.obey_limits();
    assert_eq!(rig.held_kw(), [5.0, 5.0]);
}

#[test]
fn limits_outlast_failed_sessions_at_a_poll_every_five_minutes_but_not_a_silence() {
    let mut rig = limited_to(0.007);
    for _ in 0..6 {
        rig.run(293);
        assert_eq!((rig.status().state, rig.held_kw()), (DeviceState::Following, [7.0, 7.0]));
        rig.obey_limits();
    }
    rig.run(380);
    assert!(rig.facts.client.unwrap().is_silent && rig.held_kw() == [3.0, 7.0]);
}

#[test]
fn a_new_server_allows_for_a_former_one_s_control_until_its_own_has_started() {
    let mut rig = Rig::bare(DeviceKind::Connection);
    rig.limit(1, 0.005);
    rig.poll();
    rig.run(5);
    assert!(rig.facts.client.unwrap().may_hold_former);
    rig.obey_limits();
    assert!(!rig.facts.client.unwrap().may_hold_former);
}

#[test]
fn without_a_commit_the_floors_supersede_a_former_server_s_control() {
    let mut rig = Rig::bare(DeviceKind::Connection);
    rig.supervisor.limit(Session(0), &[]);
    rig.run(1);
    assert_eq!(watts(&rig.obey_limits(), "opModExpLimW"), ["3000"]);
    assert!(!rig.facts.client.unwrap().may_hold_former && rig.held_kw() == [3.0, 3.0]);
}

#[test]
fn an_order_lowers_the_limits_and_the_default_without_a_session() {
    let mut rig = limited_to(0.007);
    rig.restrain(Some(Restraint::Cap(Cap { export_mw: Some(0.001), import_mw: None })));
    rig.run(4);
    assert_eq!(rig.status().order.unwrap().compliance, Compliance::Pending);
    assert_eq!(watts(&rig.ask("GET", "/derp/1/dderc", "").1, "opModExpLimW"), ["1000"]);
    rig.obey_limits();
    assert_eq!((rig.status().order.unwrap().compliance, rig.held_kw()), (Compliance::Unmeasured, [1.0, 1.0]));
}

#[test]
fn a_site_that_is_measured_beyond_its_limits_counts_as_keeping_none() {
    for (direction, kw, held_kw) in [(1, -5, [5.0, 5.0]), (19, 7, [3.0, 10.0]), (4, -7, [3.0, 10.0])] {
        let mut rig = limited_to(0.005);
        for _ in 0..3 {
            rig.run(290);
            rig.obey_limits();
        }
        assert_eq!(rig.ask("POST", "/mup", &mirror(1, "03", &[(38, direction, 0, kw)])).0, 201);
        rig.run(5);
        assert_eq!((rig.status().p_kw, rig.held_kw()), (Some(kw.abs() as f64), held_kw));
        assert_eq!(rig.problem().contains("beyond its limits"), kw.abs() > 5);
    }
}

#[test]
fn so_does_a_client_that_has_not_enabled_the_limit_on_export() {
    for (modes, held_kw) in [("01", [5.0, 5.0]), ("0E", [3.0, 10.0])] {
        let mut rig = limited_to(0.005);
        rig.describe(
            &format!("<modesSupported>0</modesSupported><a:doeModesSupported>{modes}</a:doeModesSupported>"),
            "",
        );
        rig.run(5);
        assert_eq!(rig.held_kw(), held_kw, "{}", rig.problem());
    }
}
