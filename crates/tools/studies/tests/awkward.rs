//! Both studies on small cases in which a limit is broken without any sun, or is not a line's.

use feederwide_grid::Case;
use feederwide_grid::progress::UNWATCHED;
use feederwide_model::{InjectionRange, Power, Session};
use feederwide_studies::{HostingRow, hosting_capacity, safe_fallbacks};

const BUSES: &str = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu
0,,,,,1.02,1.02
1,0,0.01,0.02,2,0.95,1.05
2,0,0.01,0.02,0.1,0.95,1.05";
const PLANT: &str = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,solar,1000,,-15,10,2";

fn case_of(files: &[(&str, &str)]) -> Case {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in [("sessions", "session,energy_price,loss_price\n1,70,50")].iter().chain(files) {
        std::fs::write(dir.path().join(format!("{name}.csv")), text).unwrap();
    }
    Case::read(dir.path()).unwrap()
}

/// The plant is behind a line of 2 MVA, and bus 2 behind one of 0.1.
fn balanced(rows: &str, more: &[(&str, &str)]) -> Case {
    let forecast = format!("session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,export_max_kw\n{rows}");
    case_of(&[&[("buses", BUSES), ("devices", PLANT), ("forecast", &forecast)], more].concat())
}

/// One line of 0.1 MVA a phase, with this `mutual` impedance, and a plant of 280 kW.
fn unbalanced(mutual: f64, connection: &str, load_kw: f64) -> Case {
    let matrix = "0.1 m m m 0.1 m m m 0.1".replace('m', &mutual.to_string());
    let buses = format!(
        "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,123,,,,1.04,1.04,0 -120 120\n\
         1,0,123,{matrix},{matrix},0.1,0.9,{},",
        if mutual > 0.0 { 1.046 } else { 1.1 }
    );
    let devices =
        PLANT.replace("kind", "connection,kind").replace("solar,1000", &format!("{connection},solar,300"));
    let forecast = format!(
        "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,0,{connection},280,,0,280\n1,1,,1,{load_kw},0,,"
    );
    case_of(&[("buses", &buses), ("devices", &devices), ("forecast", &forecast)])
}

fn hosted(case: &Case) -> [HostingRow; 2] {
    hosting_capacity(case, 3.0, UNWATCHED).unwrap().try_into().unwrap()
}

fn cap_kw(case: &Case) -> f64 {
    safe_fallbacks(case, UNWATCHED).unwrap().caps[0].fallback_kw
}

#[test]
fn a_session_that_has_no_solution_hosts_no_more_than_without_control() {
    let [free, steered] = hosted(&balanced("1,1,0,900,,0,900,\n1,2,,105,0,,,", &[]));
    assert_eq!(steered.hosted_kva, free.hosted_kva);
    assert!(steered.limit.contains("even without sun"), "{steered:?}");
}

#[test]
fn a_connection_hosts_what_its_plant_would_and_gets_a_floor_that_its_line_can_carry() {
    let plant = unbalanced(0.0, "1", 0.0);
    let site = plant.clone().with_connections(1.0, 0.01, 1);
    for (of_plant, of_site) in hosted(&plant).into_iter().zip(hosted(&site)) {
        assert!((of_site.hosted_kva / of_plant.hosted_kva - 1.0).abs() < 0.02, "{of_plant:?} {of_site:?}");
    }
    assert!((100.0..106.0).contains(&cap_kw(&site)), "{}", cap_kw(&site));
}

#[test]
fn a_plant_s_own_limit_is_no_curtailment_and_bounds_its_cap() {
    let [limited, plain] = [900, 700].map(|sun_kw| balanced(&format!("1,1,0,{sun_kw},,0,700,"), &[]));
    let [free, steered] = hosted(&limited);
    assert!(steered.hosted_kva > 1.02 * free.hosted_kva && steered.curtailed_percent > 2.0, "{steered:?}");
    assert_eq!(cap_kw(&limited), cap_kw(&plain));
}

#[test]
fn an_overloaded_phase_does_not_let_the_sun_overload_another() {
    let case = unbalanced(0.0, "2", 130.0);
    assert!((95.0..107.0).contains(&(hosted(&case)[0].hosted_kva * 280.0 / 300.0)));
    assert!((95.0..107.0).contains(&cap_kw(&case)));
}

#[test]
fn a_three_phase_plant_that_harms_nobody_gets_all_its_sun() {
    for connection in ["123", "1231"] {
        let case = unbalanced(0.06, connection, 1.0);
        assert!(cap_kw(&case) > 275.0, "{connection}: {}", cap_kw(&case));
        let problem = case.problem(&case.network().trees()[0], Session(1));
        let range = InjectionRange { p_mw: [-0.3, 0.3], q_mvar: [-0.2, 0.1], ..InjectionRange::default() };
        let bounds = problem.enclose(&[range]).unwrap();
        for corner in range.corners() {
            let found = problem.excesses(&[corner]).unwrap();
            assert!(found.iter().zip(&bounds).all(|(own, bound)| own.amount <= bound.amount), "{corner:?}");
        }
    }
}

#[test]
fn the_caps_keep_a_bound_on_export() {
    for bus in [0, 1] {
        let case = balanced(&format!("1,1,0,900,,0,900,\n1,{bus},,50,0,,,200"), &[]);
        let problem = case.problem(&case.network().trees()[0], Session(1));
        let cap_kw = cap_kw(&case);
        assert!(
            cap_kw > 240.0 && problem.assess(&[Power { p: cap_kw / 1e3, q: 0.0 }]).within_limits(),
            "{cap_kw}"
        );
    }
}

#[test]
fn no_car_that_is_planned_for_is_counted_on() {
    let devices = format!("{PLANT}\n1,1,flex,500,0,80,10,2");
    let hours = String::from_iter((0..24).map(|hour| format!("\n{hour},70,,,,,,")));
    let outlook = format!("hour,energy_price,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw{hours}");
    let files =
        [("devices", &*devices), ("outlook", &outlook), ("storage", "device,need_kwh,due_hour\n1,5,17")];
    let with_car = balanced("1,1,0,900,,0,900,\n1,1,1,-1,,-1,0,", &files);
    assert_eq!(hosted(&with_car)[0].hosted_kva, hosted(&balanced("1,1,0,900,,0,900,", &[]))[0].hosted_kva);
}

#[test]
fn a_plants_own_reactive_power_counts_and_survives_writing() {
    let [plain, giving, taking] = [0, 400, -400].map(|kvar| {
        let forecast =
            format!("session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,own_share\n1,1,0,900,{kvar},0,900,0.5");
        case_of(&[("buses", &BUSES.replace("1.02", "1.044")), ("devices", PLANT), ("forecast", &forecast)])
    });
    assert!(hosted(&giving)[0].hosted_kva < 0.6 * hosted(&plain)[0].hosted_kva);
    assert!(hosted(&plain)[0].hosted_kva < 1000.0, "all the sun counts, whatever share of it is used now");
    assert!(cap_kw(&giving) < 0.6 * cap_kw(&plain));
    assert!(cap_kw(&taking) <= 1.01 * cap_kw(&plain), "a node may switch off what helps");
    let folder = tempfile::tempdir().unwrap();
    giving.write(folder.path()).unwrap();
    assert_eq!(Case::read(folder.path()).unwrap(), giving);
}

#[test]
fn a_made_up_rating_grows_with_the_plants_and_a_real_one_does_not() {
    let [made_up, edited] = ["1.2", "1.3"].map(|rating| {
        let buses = format!(
            "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,made_up_i_max_pu\n0,,,,,1,1,\n\
             1,2,0.001,0.001,5,0.95,1.05,\n2,0,0,0.002,{rating},0.95,1.05,1.2"
        );
        let forecast = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,0,900,,0,900";
        hosted(&case_of(&[("buses", &buses), ("devices", PLANT), ("forecast", forecast)]))
    });
    assert!(made_up.iter().all(|row| (5400.0..6000.0).contains(&row.hosted_kva)), "{made_up:?}");
    assert!(edited.iter().all(|row| row.hosted_kva < 1600.0), "{edited:?}");
}

#[test]
#[should_panic(expected = "half its sun would be safe")]
fn known_issue_a_plants_own_reactive_power_does_not_shrink_with_its_cap() {
    let forecast = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,0,900,400,0,900";
    let case =
        case_of(&[("buses", &BUSES.replace("1.02", "1.042")), ("devices", PLANT), ("forecast", forecast)]);
    assert!(cap_kw(&case) > 400.0, "at a fixed power factor, half its sun would be safe");
}
