//! A sunny network that needs managing, through a committed and a failed session.

use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::{Bridge, Device, DeviceKind, Session, Setpoint};
use feederwide_plant::{Excursion, Mode, Plant, Stage, totals, write_excursions};

fn sunny() -> Case {
    generate(&Recipe { buses: 200, depth: 15, sessions: 1, start_hour: 12.0, ..Recipe::default() }).unwrap()
}

/// Orders every device, 30 s into the session, to the central optimum or else to what it prefers.
fn excursions(optimal: Option<bool>) -> Vec<Excursion> {
    let case = sunny();
    let problem = case.problem(&case.network().trees()[0], Session(1));
    let mut plant = Plant::new(&case);
    plant.forecast(0.0, Session(1));
    if let Some(optimal) = optimal {
        let optimum = || feederwide_central::optimum(&problem).unwrap().unwrap().setpoints;
        let setpoints = if optimal { optimum() } else { problem.preferred_setpoints() };
        for (device, power) in setpoints.into_iter().enumerate() {
            plant.steer(30.0, device, Mode::Setpoint(Session(1), power.into()));
        }
    }
    plant.finish(300.0)
}

#[test]
fn right_setpoints_end_an_excursion_within_a_ramp() {
    let excursions = excursions(Some(true));
    assert_eq!((excursions[0].start_s, excursions[0].stage), (0.0, Stage::Solving));
    assert!(excursions.iter().all(|excursion| excursion.start_s + excursion.duration_s < 52.0));
}

#[test]
fn wrong_setpoints_show_as_an_excursion_once_applied() {
    let last = *excursions(Some(false)).last().unwrap();
    assert_eq!((last.stage, last.start_s + last.duration_s), (Stage::Applied, 300.0));
}

#[test]
fn they_do_so_too_while_some_device_gets_no_order() {
    let case = sunny();
    let mut plant = Plant::new(&case);
    plant.forecast(0.0, Session(1));
    let preferred = case.problem(&case.network().trees()[0], Session(1)).preferred_setpoints();
    for (device, power) in preferred.into_iter().enumerate().skip(1) {
        plant.steer(30.0, device, Mode::Setpoint(Session(1), power.into()));
    }
    let last = plant.finish(300.0).pop().unwrap();
    assert_eq!((last.stage, last.start_s), (Stage::PartlyApplied, 91.0));
    assert!(last.applied().is_some());
}

#[test]
fn after_a_failed_session_local_control_softens_the_excursion() {
    let [solving, failed] = totals(&excursions(None))[..] else { panic!("two stages") };
    assert_eq!((solving.duration_s, failed.duration_s, failed.stage), (60.0, 240.0, Stage::Failed));
    assert!(failed.worst_voltage_pu < solving.worst_voltage_pu);
}

/// Every device is in the mode `between` for two seconds, and then given the same optimum again. Returns the worst excess of a
/// voltage meanwhile, and by how many kW the solar inverters and the other devices have moved.
fn in_a_slow_changeover(case: &Case, between: fn(&Device, Setpoint) -> Mode) -> [f64; 3] {
    let problem = case.problem(&case.network().trees()[0], Session(1));
    let optimum = feederwide_central::optimum(&problem).unwrap().unwrap().setpoints;
    let (mut plant, mut moved_kw) = (Plant::new(case), [0.0; 2]);
    for (time_s, is_release) in [(0.0, false), (200.0, true), (202.0, false)] {
        plant.forecast(time_s, Session(1));
        let readings = plant.readings().devices;
        for (index, (&power, (_, device))) in optimum.iter().zip(case.network().devices()).enumerate() {
            let told = Setpoint::from(power);
            plant.steer(
                time_s,
                index,
                if is_release { between(device, told) } else { Mode::Setpoint(Session(1), told) },
            );
            let kw = readings[index].map_or(0.0, |at| 1e3 * (at.power.p - power.p).abs());
            moved_kw[usize::from(device.kind != DeviceKind::Solar)] += f64::from(time_s > 200.0) * kw;
        }
    }
    let later = plant.finish(300.0).into_iter().filter(|excursion| excursion.start_s >= 200.0);
    [later.map(|excursion| excursion.voltage_pu).fold(0.0, f64::max), moved_kw[0], moved_kw[1]]
}

#[test]
fn a_device_with_a_curve_does_not_jump_when_it_is_released() {
    let [fixed, curves] =
        [sunny(), sunny().with_curves()].map(|case| in_a_slow_changeover(&case, |_, _| Mode::Local)[0]);
    println!("{fixed:.4} pu with fixed setpoints, and {curves:.4} pu with curves");
    assert!(curves < fixed / 2.0);
}

#[test]
fn a_bridge_keeps_the_sun_steady() {
    let capped = sunny().with_solar_fallback(1.5e-3);
    for (name, case) in
        [("noon", sunny()), ("with caps", capped.clone()), ("and curves", capped.with_curves())]
    {
        let released = in_a_slow_changeover(&case, |_, _| Mode::Local);
        let bridged =
            in_a_slow_changeover(&case, |device, told| Mode::Bridge(Bridge::between(device, told, told)));
        let held = in_a_slow_changeover(&case, |_, told| Mode::Setpoint(Session(0), told));
        println!("{name}: released {released:.4?}, bridged {bridged:.4?}, held {held:.4?}");
        assert!(bridged[1] < 0.01 && released[1] > 5.0);
    }
}

#[test]
fn the_file_reads_back() {
    let (folder, excursions) = (tempfile::tempdir().unwrap(), excursions(None));
    write_excursions(folder.path(), &excursions).unwrap();
    let reader = csv::Reader::from_path(folder.path().join("excursions.csv")).unwrap();
    assert_eq!(reader.into_deserialize().collect::<Result<Vec<Excursion>, _>>().unwrap(), excursions);
}
