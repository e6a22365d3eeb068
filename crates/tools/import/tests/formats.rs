//! Imports against hand calculation and against pandapower's own power flow.

use feederwide_grid::InputError;
use feederwide_import::{Imported, Options, Schedule, import};
use feederwide_model::{BusId, Device, DeviceKind, Power, Session};
use serde_json::Value;

const LANE: (&str, &str) = ("lane.m", include_str!("data/lane.m"));
const TOWN: (&str, &str) = ("town.json", include_str!("data/town.json"));

fn import_with(
    (name, text): (&str, &str),
    old: &str,
    new: &str,
    options: &Options,
) -> Result<Imported, InputError> {
    assert!(text.contains(old), "{name} has no `{old}`");
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(name), text.replacen(old, new, 1)).unwrap();
    import(&folder.path().join(name), options)
}

fn plain(file: (&str, &str)) -> Imported {
    import_with(file, "", "", &Options::default()).unwrap()
}

fn is_near(a: f64, b: f64) -> bool {
    (a - b).abs() < 1e-9
}

#[test]
fn matpower_conversion_code_is_carried_out() {
    let Imported { case, notes, .. } = plain(LANE);
    assert_eq!(case.sites().iter().map(|site| site.bus.0).collect::<Vec<_>>(), [1, 5, 7]);
    // On 1 MVA and 20 kV, the base impedance is 400 ohms.
    let line = case.sites()[1].line.unwrap();
    assert!(is_near(line.r_pu, 0.01) && is_near(line.x_pu, 0.02) && line.i_max_pu == Some(3.0));
    assert_eq!((case.sites()[0].v_max_pu, case.sites()[2].v_min_pu), (1.03, 0.95));
    let far = case.forecast_at(Session(1), 2);
    assert!(is_near(far.load.p, 0.5) && is_near(far.load.q, 0.375) && far.ranges[0].p_max == 0.2);
    assert!(notes.iter().any(|note| note.contains("left out, such as bus 9")), "{notes:?}");
}

#[test]
fn a_matpower_generator_keeps_its_limits_on_real_power_and_the_others_are_noted() {
    let with_limits = |limits: &str| {
        let generator = format!("7 0.4 0 0.3 -0.1 1 100 1 {limits}");
        import_with(LANE, "7   0.2 0   0   0       1       100 1   0.2 0", &generator, &Options::default())
    };
    for (limits, p_min, p_max) in [("0.35 0.05", 0.05, 0.35), ("9999 0", 0.0, 0.4)] {
        let Imported { case, notes, .. } = with_limits(limits).unwrap();
        let range = case.forecast_at(Session(1), 2).ranges[0];
        assert_eq!((range.p_min, range.p_max), (p_min, p_max));
        let noted = format!("-0.1 to 0.3 Mvar became {p_min} to {p_max} MW and 0.500 MVA");
        assert!(notes.iter().any(|note| note.contains(&noted)), "{notes:?}");
    }
    assert!(with_limits("0.1 0.2").is_err_and(|error| error.to_string().contains("PMIN above its PMAX")));
}

#[test]
fn an_unrated_reactance_gets_a_rating_that_no_setpoints_can_reach() {
    let options = Options { added_devices: 1.0, ..Options::default() };
    let Imported { case, notes, .. } =
        import_with(LANE, "5   1   4   8   0   3", "5   1   0   8   0   0", &options).unwrap();
    assert!(notes.iter().any(|note| note.contains("1 in all") && note.contains("feeds bus 5")), "{notes:?}");
    assert_eq!(case.sites()[2].line.unwrap().i_max_pu, None);

    // Every device draws all that it can, at about the loads' power factor.
    let problem = case.problem(&case.network().trees()[0], Session(1));
    let drawing =
        |(_, device, _): (_, &Device, _)| Power { p: -0.9 * device.s_max_mva, q: -0.43 * device.s_max_mva };
    let current =
        problem.power_flow(&problem.devices().map(drawing).collect::<Vec<_>>()).unwrap().l[1].sqrt();
    assert!((current..2.5 * current).contains(&case.sites()[1].line.unwrap().i_max_pu.unwrap()), "{current}");
}

#[test]
fn a_tap_at_either_end_of_a_branch_moves_the_voltage_its_own_way() {
    let far_voltage = |branch: &str| {
        let imported = import_with(LANE, "5   7   2   2   0   0   0   0   0 ", branch, &Options::default());
        imported.unwrap().voltages_pu.into_iter().find(|(bus, _)| *bus == BusId(7)).unwrap().1[0]
    };
    let untapped = far_voltage("5 7 0 0 0 0 0 0 0 ");
    assert!(is_near(far_voltage("5 7 0 0 0 0 0 0 1.05 "), untapped / 1.05));
    assert!(is_near(far_voltage("7 5 0 0 0 0 0 0 1.05 "), untapped * 1.05));
}

#[test]
fn the_voltages_are_those_of_pandapower() {
    let file: Value = serde_json::from_str(TOWN.1).unwrap();
    let results: Value =
        serde_json::from_str(file["_object"]["res_bus"]["_object"].as_str().unwrap()).unwrap();
    let voltages = plain(TOWN).voltages_pu;
    assert_eq!(voltages.len(), 7);
    for (bus, ours) in voltages {
        let row = results["index"].as_array().unwrap().iter().position(|id| *id == bus.0).unwrap();
        let theirs = results["data"][row][0].as_f64().unwrap();
        assert!((ours[0] - theirs).abs() < 1e-5, "bus {bus}: {ours:?} against {theirs}");
    }
}

#[test]
fn parallel_branches_add_their_ratings_and_units_become_devices() {
    let case = plain(TOWN).case;
    let site = |id| &case.sites()[case.network().bus_index(BusId(id)).unwrap()];
    assert!(is_near(site(10).line.unwrap().i_max_pu.unwrap(), 50.0));
    assert!(is_near(site(12).line.unwrap().i_max_pu.unwrap(), 2.0 * 0.362 * 20.0 * 3f64.sqrt()));
    assert!(is_near(site(3).v_max_pu, 1.02 / 0.97));
    assert_eq!([13, 21].map(|id| site(id).devices[0].kind), [DeviceKind::Solar, DeviceKind::Battery]);
}

#[test]
fn devices_and_a_day_can_be_added() {
    let schedule = Schedule::Day { start_hour: 0.0, sessions: 288 };
    let case = import_with(TOWN, "", "", &Options { added_devices: 2.0, schedule, ..Options::default() })
        .unwrap()
        .case;
    assert!(case.network().devices().len() > 2);
    let sun = |session| case.problem(&case.network().trees()[0], Session(session)).solar_available_mw();
    assert!(sun(1) == 0.0 && sun(150) > 0.5);
}

#[test]
fn what_cannot_be_imported_is_named() {
    let faults = [
        (LANE, "0   0   0;\n    7   9", "0   0   1;\n    7   9", "meshed: row 2 of mpc.branch"),
        (LANE, "7,  1,", "7,  3,", "joins two sources"),
        (LANE, "1   3   0", "1   1   0", "there is no source"),
        (LANE, "4   8", "4   -8", "row 1 of mpc.branch has the impedance"),
        (LANE, "2000", "1e300", "bus 5 would have a load of"),
        (LANE, "2000", "NaN", "row 2 of mpc.bus holds `NaN`"),
        (LANE, "2000", "2,000x", "row 2 of mpc.bus: cannot make sense of `x`"),
        (LANE, "5   7   2", "5   8   2", "row 2 of mpc.branch ends at `8`"),
        (LANE, "volts = ", "if x, volts = ", "line 25: `if x,"),
        (LANE, "mpc.bus(3, QD)", "mpc.bus(5, QD)", "line 28: the index `5`"),
        (TOWN, r#"\"l\",null,false"#, r#"\"l\",null,true"#, "closes a loop"),
        (TOWN, r#""shunt""#, r#""trafo3w""#, "`trafo3w` elements are unsupported"),
        (TOWN, "length_km", "length", "line 0: length_km is missing"),
        (TOWN, r#""bus":"#, r#""node":"#, "not a network written by pandapower"),
    ];
    for (file, old, new, expected) in faults {
        let message = import_with(file, old, new, &Options::default()).expect_err(expected).to_string();
        assert!(message.contains(file.0) && message.contains(expected), "{message}");
    }
}

#[test]
fn losing_any_one_character_never_causes_a_panic() {
    let (name, text) = LANE;
    let damaged = (0..text.len()).map(|at| format!("{}{}", &text[..at], &text[at + 1..]));
    let refused = damaged.filter(|text| import_with((name, text), "", "", &Options::default()).is_err());
    assert!(refused.count() > 100);
}

#[test]
fn a_switch_in_a_pandapower_line_comes_with_that_line() {
    let case = plain(TOWN).case;
    let [switch] = case.switches() else { panic!("{:?}", case.switches()) };
    assert_eq!((switch.id, switch.ends, switch.is_closed), (1, [BusId(12), BusId(13)], false));
    // 2 km of 0.313 ohms each, and the base impedance is 400 ohms.
    assert!(is_near(switch.line.r_pu, 2.0 * 0.313 / 400.0), "{switch:?}");
}
