//! A sunny network that needs managing, through a committed and a failed session.

use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::Session;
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

/// The worst excess of a voltage while every device is released for two seconds, and then given the same optimum again.
fn worst_in_a_slow_changeover(case: &Case) -> f64 {
    let problem = case.problem(&case.network().trees()[0], Session(1));
    let optimum = feederwide_central::optimum(&problem).unwrap().unwrap().setpoints;
    let mut plant = Plant::new(case);
    plant.forecast(0.0, Session(1));
    for (time_s, is_release) in [(0.0, false), (100.0, true), (102.0, false)] {
        for (device, &power) in optimum.iter().enumerate() {
            let mode = if is_release { Mode::Local } else { Mode::Setpoint(Session(1), power.into()) };
            plant.steer(time_s, device, mode);
        }
    }
    let later = plant.finish(300.0).into_iter().filter(|excursion| excursion.start_s >= 100.0);
    later.map(|excursion| excursion.voltage_pu).fold(0.0, f64::max)
}

#[test]
fn a_device_with_a_curve_does_not_jump_when_it_is_released() {
    let [fixed, curves] = [sunny(), sunny().with_curves()].map(|case| worst_in_a_slow_changeover(&case));
    println!("{fixed:.4} pu with fixed setpoints, and {curves:.4} pu with curves");
    assert!(curves < fixed / 2.0);
}

#[test]
fn the_file_reads_back() {
    let (folder, excursions) = (tempfile::tempdir().unwrap(), excursions(None));
    write_excursions(folder.path(), &excursions).unwrap();
    let reader = csv::Reader::from_path(folder.path().join("excursions.csv")).unwrap();
    assert_eq!(reader.into_deserialize().collect::<Result<Vec<Excursion>, _>>().unwrap(), excursions);
}
