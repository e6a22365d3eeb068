//! The true network differs from the records, and the buses correct their models by sensors that may be wrong too.

use crate::obedience::case_of;
use crate::{on_machines, passed, script};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_controller::{Discrepancy, SensorFault, Suspect};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::{
    BusId, Correction, Device, DeviceId, Limit, Measurement, PhaseReading, Session, Violation,
};
use feederwide_plant::{Plant, Readings, RecordError, SensorDefect, Sensors, true_case};
use feederwide_record::{Record, verify};
use feederwide_sim::{Bug, Meters, Options, Simulation, Trial, trial};
use std::ops::RangeInclusive;
use std::time::Duration;

const PERIOD_S: u32 = 120;

/// Seeds for which the street's tap is too high, and too low.
const TAP_SEEDS: [u64; 2] = [2, 1];

/// A transformer to bus 1, and a cable on to bus 6. Buses 2 to 6 each feed three homes, such as 21, 22 and 23, on the phases of
/// their last digits. Each home has an inverter with its own number, and the sun would take the last ones beyond their limit.
fn street(sessions: u32) -> Case {
    let matrix = |own: f64, mutual: f64| {
        format!("{own} {mutual} {mutual} {mutual} {own} {mutual} {mutual} {mutual} {own}")
    };
    let mut buses = format!(
        "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,123,,,,1.03,1.03,0 -120 120\n1,0,123,{},{},0.1,0.94,1.08,\n",
        matrix(0.03, 0.0),
        matrix(0.2, 0.0)
    );
    let mut devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,connection\n".to_owned();
    let mut forecast = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,connection\n".to_owned();
    for (bus, phase) in (2..=6).flat_map(|bus| (1..=3).map(move |phase| (bus, phase))) {
        if phase == 1 {
            buses +=
                &format!("{bus},{},123,{},{},,0.94,1.08,\n", bus - 1, matrix(0.9, 0.2), matrix(0.3, 0.1));
        }
        buses += &format!("{bus}{phase},{bus},{phase},0.3,0.05,,0.94,1.08,\n");
        devices += &format!("{bus}{phase},{bus}{phase},solar,8,0,-15,4000,0,{phase}\n");
        for session in 1..=sessions {
            let sun_kw = 5 + (session * phase + session / 3) % 3;
            forecast += &format!(
                "{session},{bus}{phase},,0.5,0.1,,,{phase}\n{session},{bus}{phase},{bus}{phase},{sun_kw},,0,{sun_kw},\n"
            );
        }
    }
    let prices = String::from_iter((1..=sessions).map(|session| format!("{session},70,50\n")));
    case_of([&buses, &devices, &format!("session,energy_price,loss_price\n{prices}"), &forecast])
}

fn sensing(seed: u64, wrong_records: &[RecordError], options: Options) -> Options {
    let (period, wrong_records) = (Duration::from_secs(PERIOD_S.into()), wrong_records.to_vec());
    Options {
        seed,
        wrong_records,
        period,
        meters: Meters::Sensors,
        links: Profile::Bursty,
        layout: LinkLayout::Real,
        ..options
    }
}

/// The limits that the `real` network passes at the setpoints of these sessions.
fn violations(
    real: &Case,
    record: &Record,
    sessions: RangeInclusive<u32>,
) -> impl Iterator<Item = Violation> {
    sessions.map(Session).flat_map(|session| {
        let told = |(_, device): &(usize, Device)| {
            let row = record.setpoints.iter().find(|row| (row.session, row.device) == (session, device.id));
            row.unwrap().setpoint.power()
        };
        let powers = Vec::from_iter(real.network().devices().iter().map(told));
        real.problem(&real.network().trees()[0], session).violations(&powers)
    })
}

/// How far its voltages are then beyond theirs.
fn worst_pu(real: &Case, record: &Record, sessions: RangeInclusive<u32>) -> f64 {
    violations(real, record, sessions)
        .filter(|one| one.limit != Limit::Current)
        .map(|one| one.excess())
        .fold(0.0, f64::max)
}

/// How far a session has moved any voltage limit of an unbalanced bus outwards.
fn loosened_pu(case: &Case, record: &Record, session: u32, bus: u64) -> f64 {
    let site = &case.sites()[case.network().bus_index(BusId(bus)).unwrap()];
    let row = record.corrections.iter().find(|row| (row.session, row.bus) == (Session(session), BusId(bus)));
    let correction = row.map(|row| row.correction).unwrap_or_default();
    let corrected = site.clone().corrected(&correction);
    let shares = &correction.voltage_shares[..site.wiring.as_ref().unwrap().phases.count()];
    let moved = |share: &f64| {
        (site.v_min_pu - corrected.v_min_pu / (1.0 + share))
            .max(corrected.v_max_pu / (1.0 + share) - site.v_max_pu)
    };
    shares.iter().map(moved).fold(0.0, f64::max)
}

fn share_at(record: &Record, session: u32, bus: u64) -> f64 {
    let row = record.corrections.iter().find(|row| (row.session, row.bus) == (Session(session), BusId(bus)));
    row.map_or(0.0, |row| row.correction.voltage_shares[0])
}

/// Runs the controllers of `case` around the `real` one, until the last session ends. `distort` is given the time too.
fn closed_loop(
    case: &Case,
    real: &Case,
    distort: impl Fn(u32, &mut Readings),
) -> (Vec<feederwide_controller::Status>, Record, usize) {
    let (folder, options) = (tempfile::tempdir().unwrap(), sensing(1, &[], Options::default()));
    let mut simulation = Simulation::new(case, &options, folder.path()).unwrap();
    let (mut plant, mut sensors) = (Plant::new(real), Sensors::new(case, 1));
    for second in 0..PERIOD_S * case.sessions().len() as u32 {
        let time_s = f64::from(second);
        if second.is_multiple_of(PERIOD_S) {
            plant.forecast(time_s, Session(1 + second / PERIOD_S));
        }
        simulation.modes().iter().enumerate().for_each(|(device, &mode)| plant.steer(time_s, device, mode));
        let mut readings = sensors.read(time_s, plant.readings_at(time_s));
        distort(second, &mut readings);
        simulation.measure(&readings);
        simulation.advance(Duration::from_secs(1)).unwrap();
    }
    let (buses, applied) = (simulation.buses(), simulation.finish().unwrap().applied());
    (buses, Record::read(folder.path()).unwrap(), applied)
}

#[test]
fn right_records_and_right_sensors_need_no_correction() {
    let drawn = |seed| {
        generate(&Recipe { buses: 24, depth: 8, start_hour: 12.0, sessions: 3, seed, ..Recipe::default() })
            .unwrap()
    };
    let unbalanced = (2..6)
        .map(|seed| drawn(seed).unbalanced(seed).with_voltage_dependent_loads(seed).with_steppers(seed));
    for (seed, case) in (1..).zip([street(4), drawn(1).with_curves()].into_iter().chain(unbalanced)) {
        let Trial { record, summary, .. } = passed(&case, &sensing(seed, &[], Options::default()));
        assert_eq!((record.corrections, summary.findings), (vec![], vec![]), "case {seed}");
    }
}

/// One inverter's rating would move its voltage by 0.5 pu, and its sensor's error has it shed at the proved point.
#[test]
fn real_sensors_set_off_no_swings_behind_a_weak_line() {
    let recipe = Recipe { buses: 24, depth: 8, start_hour: 12.0, sessions: 2, seed: 1, ..Recipe::default() };
    let case = generate(&recipe).unwrap().with_curves();
    for seed in 3..9 {
        passed(&case, &sensing(seed, &[], Options::default()));
    }
}

#[test]
fn a_tap_that_is_too_high_breaks_the_limits_only_until_it_is_measured() {
    let (case, options) = (street(5), sensing(TAP_SEEDS[0], &[RecordError::Tap], Options::default()));
    let blind = passed(&case, &Options { meters: Meters::None, ..options.clone() });
    let record = passed(&case, &options).record;
    let real = options.true_case(&case);
    assert!(worst_pu(&real, &blind.record, 2..=5) > 0.02 && worst_pu(&real, &record, 1..=1) > 0.02);
    assert!(worst_pu(&real, &record, 2..=5) < 0.004, "{}", worst_pu(&real, &record, 2..=5));
}

#[test]
fn a_tap_that_is_too_low_loosens_a_limit_only_while_the_meter_and_the_devices_both_show_it() {
    let case = street(4);
    let real = true_case(&case, &[RecordError::Tap], TAP_SEEDS[1]);
    let loosened = |distort: fn(u32, &mut Readings)| {
        let (_, record, _) = closed_loop(&case, &real, distort);
        assert_eq!(worst_pu(&real, &record, 1..=4), 0.0);
        loosened_pu(&case, &record, 4, 63)
    };
    assert!(loosened(|_, _| {}) > 0.015);
    assert!(loosened(|_, readings| readings.buses.fill(None)) < Correction::STEP);
    assert!(
        loosened(|_, readings| readings.devices.iter_mut().flatten().for_each(|own| own.v_pu = None))
            < Correction::STEP
    );
    assert!(
        loosened(|second, readings| readings
            .buses
            .iter_mut()
            .filter(|_| second > 2 * PERIOD_S)
            .for_each(|own| *own = None))
            < Correction::STEP
    );
}

/// The controllers take the loads to be larger than they are, which widens the limits as a false correction would.
#[test]
fn the_plant_is_judged_under_wrong_records_too() {
    let bug = Bug::Forecast(|forecast| {
        forecast.load.p *= 3.0;
        forecast.phase_loads.iter_mut().for_each(|part| part.load.p *= 3.0)
    });
    let blind =
        Options { meters: Meters::None, ..sensing(TAP_SEEDS[0], &[RecordError::Tap], Options::default()) };
    let findings = trial(&street(2), &Options { bug: Some(bug), ..blind }).unwrap().findings;
    assert!(
        findings.iter().any(|one| one.to_string().contains("the plant was beyond its limits")),
        "{findings:?}"
    );
}

#[test]
fn verify_judges_the_corrected_problem() {
    let balanced =
        Recipe { buses: 30, depth: 10, start_hour: 12.0, sessions: 3, seed: 1, ..Recipe::default() };
    for case in [street(3), generate(&balanced).unwrap()] {
        let options = sensing(TAP_SEEDS[1], &[RecordError::Tap], Options::default());
        let Trial { record, summary, .. } = passed(&case, &options);
        assert_eq!(summary.applied(), 3);
        let uncorrected = Record { corrections: Vec::new(), ..record };
        assert_ne!(verify(&case, &uncorrected, &summary.allowances(&options)).unwrap().breaches, []);
    }
}

/// With right records, `verify` allows the plant no excursion at its setpoints.
#[test]
fn one_bad_sensor_breaks_no_limit_and_fails_no_session() {
    use SensorDefect::*;
    for (seed, defect) in (1..).zip([Lost, Late, Stuck, Scaled, Reversed, OtherPhase, OtherPhase, OtherHouse])
    {
        let options = Options { bad_sensor: Some(defect), ..sensing(seed, &[], Options::default()) };
        let summary = passed(&street(4), &options).summary;
        assert_eq!(summary.applied(), 4, "{defect}");
        assert!(summary.misjudged.is_none() || matches!(defect, Late | Stuck | OtherHouse), "{defect}");
        let is_plain = matches!(defect, Lost | Stuck | Scaled | Reversed);
        assert!(
            (usize::from(is_plain)..=1).contains(&summary.findings.len()),
            "{defect}: {:?}",
            summary.findings
        );
    }
}

/// The supervisor cannot tell that from a device that disobeys.
#[test]
#[should_panic(expected = "it is taken to miss its setpoint")]
fn known_issue_a_device_whose_meter_gives_plausible_but_false_powers_loses_its_place() {
    let misjudged = (1..=12).find_map(|seed| {
        let options =
            Options { bad_sensor: Some(SensorDefect::Stuck), ..sensing(seed, &[], Options::default()) };
        passed(&street(4), &options).summary.misjudged
    });
    assert_eq!(misjudged, None, "it is taken to miss its setpoint");
}

#[test]
fn a_sensor_that_reads_low_loosens_no_limit_and_is_named() {
    let case = street(3);
    let last = case.network().device_index(DeviceId(63)).unwrap();
    let low_by = |error_pu: f64| {
        let (buses, record, _) = closed_loop(&case, &case, |_, readings| {
            readings.devices[last].iter_mut().flat_map(|own| &mut own.v_pu).for_each(|v_pu| *v_pu -= error_pu)
        });
        let corrections = record.corrections.into_iter().map(|row| (row.bus, row.correction));
        (Vec::from_iter(corrections), Vec::from_iter(buses.into_iter().flat_map(|bus| bus.suspects)))
    };
    assert_eq!(
        low_by(0.04),
        (vec![], vec![Suspect { device: Some(DeviceId(63)), fault: SensorFault::Disagrees }])
    );
    let (corrections, suspects) = low_by(0.018);
    assert!(!corrections.is_empty() && suspects.is_empty());
    for (bus, own) in corrections {
        assert_eq!((bus, own.voltage_shares, own.insets_pu[1]), (BusId(63), [0.0; 3], 0.0));
    }
}

/// The records and the meter are right, but each inverter takes 240 V for its bus's 230 V.
#[test]
fn inverters_with_one_wrong_nominal_voltage_loosen_no_limit() {
    let case = street(3);
    let (_, record, _) = closed_loop(&case, &case, |_, readings| {
        let voltages = readings.devices.iter_mut().flatten().flat_map(|own| &mut own.v_pu);
        voltages.for_each(|v_pu| *v_pu *= 230.0 / 240.0)
    });
    assert_eq!(Vec::from_iter(violations(&case, &record, 1..=3)), []);
}

/// The source stands at 1.03 pu, so no setpoints could keep the limit that this reading calls for.
#[test]
fn a_lone_sensor_that_asks_the_impossible_fails_no_session() {
    let case = street(4).with_each_bus(|spec| spec.v_max_pu = spec.v_max_pu.min(1.045));
    let (_, record, applied) = closed_loop(&case, &case, |_, readings| {
        readings.devices.iter_mut().flatten().for_each(|own| own.v_pu = None);
        let phases =
            readings.buses.iter_mut().flatten().flat_map(|meter| meter.phases.iter_mut().flatten().flatten());
        phases.for_each(|phase| phase.v_pu += 0.06);
    });
    assert_eq!(applied, 4);
    assert!(record.corrections.iter().any(|row| row.correction.insets_pu[1] > 0.005));
    assert!(record.corrections.iter().all(|row| row.correction.voltage_shares == [0.0; 3]));
}

#[test]
fn a_correction_expires_without_readings() {
    let case = street(11);
    let real = true_case(&case, &[RecordError::Tap], TAP_SEEDS[0]);
    let (_, record, _) = closed_loop(&case, &real, |second, readings| {
        if second > 2 * PERIOD_S {
            *readings = Readings::none(&case);
        }
    });
    assert_eq!([9, 11].map(|session| share_at(&record, session, 63) > 0.015), [true, false]);
}

/// The home dies too late in the period for its standby to hold a round of its own.
#[test]
fn a_standby_starts_from_its_homes_corrections() {
    let fault = script("who = { buses = [63] }; session = 3; after_s = 100; for_s = 1000", "'kill'");
    let Trial { record, summary, .. } =
        passed(&street(4), &sensing(TAP_SEEDS[0], &[RecordError::Tap], on_machines(5, &fault)));
    assert!(!summary.takeovers.is_empty() && share_at(&record, 4, 63) > 0.02);
}

/// A host whose buses are linked directly copies no iterates, so its standby has only the votes.
#[test]
fn a_takeover_around_a_forecast_keeps_the_correction() {
    for when in ["session = 2; after_s = 118", "session = 3; after_s = 0.1"] {
        let fault = script(&format!("who = {{ buses = [63] }}; {when}; for_s = 1000"), "'kill'");
        let Trial { record, summary, .. } =
            passed(&street(4), &sensing(TAP_SEEDS[0], &[RecordError::Tap], on_machines(5, &fault)));
        let share = share_at(&record, 3, 63);
        assert!(!summary.takeovers.is_empty() && share > 0.02, "{when}: it is corrected by {share}");
    }
}

/// Bus 1 feeds three transformers whose taps are too low, and only the devices measure. Its own sensor is right, and is outvoted.
#[test]
fn wrong_taps_that_agree_loosen_no_limit_of_their_primary() {
    let mut buses = "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg,ratio\n".to_owned();
    buses += "0,,1,,,,1.03,1.03,0,\n1,0,1,0.9,0.3,,0.94,1.05,,\n";
    let mut devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,connection\n".to_owned();
    let mut forecast = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,connection\n".to_owned();
    for bus in 1..=4 {
        buses += &(if bus > 1 { format!("{bus},1,1,0.3,0.9,,0.9,1.1,,1.001\n") } else { String::new() });
        devices += &format!("{bus},{bus},solar,8,0,-15,4000,0,1\n");
        for session in 1..=3 {
            forecast += &format!("{session},{bus},,0.5,0.1,,,1\n{session},{bus},{bus},7,,0,7,\n");
        }
    }
    let prices = "session,energy_price,loss_price\n1,70,50\n2,70,50\n3,70,50\n";
    let case = case_of([&buses, &devices, prices, &forecast]);
    let real = case.clone().with_each_bus(|spec| {
        spec.phases.iter_mut().filter(|_| spec.bus > BusId(1)).for_each(|own| own.ratio = vec![0.975]);
    });
    let (_, record, applied) = closed_loop(&case, &real, |_, readings| readings.buses.fill(None));
    assert_eq!(applied, 3);
    assert!(loosened_pu(&case, &record, 3, 1) < Correction::STEP, "{:?}", record.corrections);
}

#[test]
fn a_wrong_phase_and_a_wrong_tap_are_found() {
    let case = street(20);
    let real = true_case(&case, &[RecordError::Tap], TAP_SEEDS[1]).with_each_bus(|spec| {
        spec.phases
            .iter_mut()
            .filter(|_| spec.bus == BusId(52))
            .for_each(|own| own.ratio = vec![0.0, 0.0, 1.0]);
    });
    let (buses, ..) = closed_loop(&case, &real, |_, _| {});
    let found = Vec::from_iter(buses.into_iter().flat_map(|bus| bus.discrepancies));
    let [
        Discrepancy::Tap { bus: BusId(1), factor, .. },
        Discrepancy::Phase { bus: BusId(52), recorded: 2, found: 3, .. },
    ] = found[..]
    else {
        panic!("{found:?}")
    };
    assert!((factor - 0.975).abs() < 0.005, "{factor}");
}

#[test]
fn a_load_that_nobody_forecast_narrows_the_rating_and_is_named() {
    let case = street(20);
    let mut real = case.clone();
    for (session, home) in case.sessions().flat_map(|session| [21, 22, 23].map(|home| (session, home))) {
        real.conditions_mut(session).scale_load(case.network().bus_index(BusId(home)).unwrap(), -32.0);
    }
    let (buses, record, _) = closed_loop(&case, &real, |_, _| {});
    assert!(record.corrections.iter().any(|row| row.bus == BusId(1) && row.correction.current_share == 0.1));
    let found = Vec::from_iter(buses.into_iter().flat_map(|bus| bus.discrepancies));
    assert!(matches!(found[..], [Discrepancy::Load { bus: BusId(1), kw: -52.0..-46.0, .. }]), "{found:?}");
}

/// Release 0.4.0 has no lane for the rounds.
#[test]
fn a_tree_with_a_host_of_the_last_release_commits_without_corrections() {
    let options =
        Options { upgrades: true, machines: Some(3), ..sensing(2, &[RecordError::Tap], Options::default()) };
    let Trial { record, summary, .. } = passed(&street(3), &options);
    assert_eq!((summary.applied(), record.corrections), (3, vec![]));
}

#[test]
fn an_operator_can_turn_a_sensor_or_a_tree_s_corrections_off() {
    let unread =
        street(4).with_each_bus(|spec| spec.devices.iter_mut().for_each(|own| own.is_sensor_off = true));
    let stuck =
        |seed| Options { bad_sensor: Some(SensorDefect::Stuck), ..sensing(seed, &[], Options::default()) };
    let seed = (1..=12).find(|&seed| passed(&street(4), &stuck(seed)).summary.misjudged.is_some()).unwrap();
    assert_eq!(passed(&unread, &stuck(seed)).summary.misjudged, None);

    let uncorrected = street(2).with_each_bus(|spec| spec.ends_corrections = spec.feed.is_none());
    let options = sensing(TAP_SEEDS[0], &[RecordError::Tap], Options::default());
    assert_eq!(passed(&uncorrected, &options).record.corrections, []);
}

#[test]
fn clients_of_ieee_2030_5_get_curves_and_their_readings_correct_the_model() {
    let case = street(3).with_each_bus(|spec| {
        spec.feed.iter_mut().for_each(|(_, line)| line.i_max_pu = None);
        spec.devices.iter_mut().for_each(|own| (own.q_per_p, own.cost_qq) = (None, 4000.0));
    });
    let case = case.with_curves();
    let mut options = Options {
        period: Duration::from_secs(300),
        ..sensing(TAP_SEEDS[0], &[RecordError::Tap], Options::default())
    };
    options.devices.set_poll(Duration::from_secs(10));
    let Trial { record, summary, .. } = passed(&case, &options);
    assert!(summary.applied() == 3 && record.setpoints.iter().any(|row| row.setpoint.slope > 0.0));
    assert!(share_at(&record, 3, 63) > 0.015, "{:?}", record.corrections);
}

/// The meter shows an export on the first phase alone: at its rating, and then 2% over that.
#[test]
fn only_the_homes_on_an_overloaded_phase_shed_until_a_small_overload_has_lasted() {
    for layout in [LinkLayout::Real, LinkLayout::Slow] {
        let (case, folder) = (street(1).with_curves(), tempfile::tempdir().unwrap());
        let options = Options { layout, links: Profile::Lan, ..Options::default() };
        let mut simulation = Simulation::new(&case, &options, folder.path()).unwrap();
        simulation.advance(Duration::from_secs(30)).unwrap();
        let mut readings = Readings::none(&case);
        for second in 0..30 {
            let phase =
                |i_pu: f64| Some(PhaseReading { v_pu: 1.0 + 1e-5 * f64::from(second), i_pu, p: -i_pu });
            let first_pu = if second == 0 { 0.1 } else { 0.102 };
            readings.buses[1] = Some(Measurement::of_phases([first_pu, 0.09, 0.09].map(phase)));
            simulation.measure(&readings);
            simulation.advance(Duration::from_secs(1)).unwrap();
            // The farthest homes may have been curtailed to nothing.
            let devices =
                case.network().devices().iter().zip(simulation.shed_mw()).filter(|(own, _)| own.1.id.0 < 50);
            for ((_, device), shed_mw) in devices.filter(|_| [8, 29].contains(&second)) {
                assert_eq!(
                    shed_mw.is_some(),
                    second == 29 || device.id.0 % 10 == 1,
                    "{layout}: device {}",
                    device.id
                );
            }
        }
    }
}

/// The line stays overloaded, so each client has a lower power to fetch at every poll.
#[test]
fn clients_that_keep_shedding_hold_up_no_changeover() {
    let (case, folder) = (street(2).with_curves(), tempfile::tempdir().unwrap());
    let mut options =
        Options { links: Profile::Lan, period: Duration::from_secs(PERIOD_S.into()), ..Options::default() };
    options.devices.set_poll(Duration::from_secs(10));
    let (mut simulation, mut readings) =
        (Simulation::new(&case, &options, folder.path()).unwrap(), Readings::none(&case));
    for second in 0..2 * PERIOD_S {
        readings.buses[1] = Some(Measurement::balanced(1.0 + 1e-5 * f64::from(second), 0.102, -0.102));
        simulation.measure(&readings);
        simulation.advance(Duration::from_secs(1)).unwrap();
    }
    assert!(simulation.shed_mw().iter().all(Option::is_some));
    assert_eq!(simulation.finish().unwrap().applied(), 2);
}
