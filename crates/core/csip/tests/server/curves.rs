//! Volt-var curves.

use crate::{Rig, all, quantity};
use feederwide_controller::Order;
use feederwide_model::{ControlMode, DeviceKind, Power, Session, Setpoint};

const VOLT_VAR: &str = "<modesSupported>B00000</modesSupported>";

/// An inverter whose case gives it curves, and that has 4 kvar at 230 V.
fn client(modes: &str, settings: &str) -> Rig {
    let Rig { mut setup, now, .. } = Rig::bare(DeviceKind::Solar);
    setup.device.control = ControlMode::Curve;
    let mut rig = Rig::start(setup, None, now);
    rig.describe(modes, &format!("{}{}{settings}", quantity("setMaxVar", 4000), quantity("setVNom", 230)));
    for _ in 0..4 {
        rig.poll();
        rig.run(60);
    }
    rig.poll();
    rig
}

fn apply_curve(rig: &mut Rig) {
    let setpoint = Setpoint::from(Power { p: 0.004, q: -0.001 }).with_curve(&rig.setup.device, 1.05, 0.1);
    let setpoints = vec![Some(Setpoint { most_q: 0.004, ..setpoint })];
    rig.command(Order::Apply { session: Session(1), setpoints, positions: Vec::new() });
}

fn curve_link(list: &str) -> Option<&str> {
    list.split("<opModVoltVar href=\"/edev/0").nth(1)?.split('"').next()
}

#[test]
fn a_control_links_to_its_curve_and_so_does_its_renewal() {
    let mut rig = client(VOLT_VAR, "");
    apply_curve(&mut rig);
    let list = rig.obey();
    assert!(rig.is_confirmed && !list.contains("opModTargetVar"), "{list}");
    let link = curve_link(&list).unwrap();
    let curve = rig.ask("GET", link, "").1;
    assert_eq!(all(&curve, "xvalue"), ["9960", "10460", "10540", "10840"], "{curve}");
    assert_eq!(all(&curve, "yvalue"), ["10000", "-2500", "-2500", "-10000"]);
    assert_eq!(
        ["yRefType", "xMultiplier", "openLoopTms"].map(|name| all(&curve, name)[0]),
        ["2", "-2", "2000"]
    );
    rig.run(60);
    assert_eq!(rig.obey().matches(link).count(), 2);
    assert_eq!(rig.ask("GET", "/derp/1/dc?l=99", "").1.matches(link).count(), 1);
}

#[test]
fn a_control_waits_for_a_client_that_has_just_fetched_the_curves_without_its_own() {
    let mut rig = client(VOLT_VAR, "");
    rig.ask("GET", "/derp/1/dc?l=99", "");
    apply_curve(&mut rig);
    assert_eq!(curve_link(&rig.poll()), None);
    let curves = rig.ask("GET", "/derp/1/dc?l=99", "").1;
    assert!(curves.contains(curve_link(&rig.poll()).unwrap()));
}

#[test]
fn a_client_without_the_mode_or_with_another_reference_gets_a_fixed_reactive_power() {
    let without = "<modesSupported>300000</modesSupported>";
    for (modes, settings, lacks_curves) in [
        (VOLT_VAR, quantity("setVRef", 230), false),
        (VOLT_VAR, quantity("setVRef", 240), true),
        (VOLT_VAR, quantity("setVRefOfs", 2), true),
        (without, String::new(), true),
    ] {
        let mut rig = client(modes, &settings);
        assert_eq!(rig.reading().resolution.lacks_curves, lacks_curves, "{modes} {settings}");
        rig.apply(0.004, -0.001);
        assert_eq!(rig.poll().contains("opModTargetVar"), lacks_curves);
    }
}
