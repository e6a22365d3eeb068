//! Inverters that publish a least power factor.

use crate::obedience::{large_plant, small_case};
use crate::{breaches, record_of};
use feederwide_grid::Case;
use feederwide_model::{Cone, Resolution};
use feederwide_sim::{DeviceOptions, Options};

/// No case can have a cone. But where the optimum is on its edge, it is that of a case with that power factor.
fn is_proved_on_the_edge(case: impl Fn(&str) -> Case, q_per_p: f64) {
    let cone = Cone { injecting: q_per_p.abs(), absorbing: q_per_p.abs() };
    let resolution = Resolution { cone: Some(cone), lacks_curves: true, ..Resolution::default() };
    let devices = DeviceOptions { resolution, ..DeviceOptions::default() };
    let record = record_of(&case(""), &Options { devices, ..Options::default() });
    let fixed = case(&q_per_p.to_string());
    assert_eq!((breaches(&fixed, &record), record.setpoints.len()), (vec![], fixed.sessions().len()));
}

fn inverter(q_per_p: &str, forecast: &str) -> Case {
    let devices = format!(
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,2,solar,70,{q_per_p},-15,150,30"
    );
    small_case(None, &devices, forecast)
}

#[test]
fn an_inverter_with_little_sun_gives_little_reactive_power() {
    is_proved_on_the_edge(|ratio| inverter(ratio, "2,,30,20,,\n2,0,5,,0,5"), 0.3);
}

#[test]
fn one_that_is_curtailed_absorbs_less_for_that() {
    is_proved_on_the_edge(|ratio| inverter(ratio, "2,,1,0,,\n2,0,60,,0,60"), -0.3);
}

#[test]
fn so_does_one_on_an_unbalanced_feeder() {
    is_proved_on_the_edge(|ratio| large_plant(&format!("{ratio},,"), 4500.0, 300.0), -0.05);
}
