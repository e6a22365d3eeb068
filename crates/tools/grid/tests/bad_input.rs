//! Every kind of bad case is refused, with its file, row and value.

use feederwide_grid::{Case, InputError};
use feederwide_model::{BusId, Power, Session};
use std::fs;

/// Rows and columns are out of order, ids have gaps, and there are two trees.
const FILES: [(&str, &str); 4] = [
    (
        "buses.csv",
        "parent,bus,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,note\n\
         20.0,7,0.02,0.01,,0.95,1.05,\n,90,,,,1.02,1.02,\n90,20,0.01,0.03,0.5,0.9,1.1,\n,3,,,,1,1,alone\n",
    ),
    (
        "devices.csv",
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n11,7,solar,50,,-15,100,20\n4,20,flex,30,0.2,170,0,0\n",
    ),
    ("sessions.csv", "session,energy_price,loss_price\n2,-5,0\n1,60,50\n"),
    (
        "forecast.csv",
        "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n\
         2,7,11,41,,0,41\n1,7,,12,4,,\n1,7,11,40,,0,40\n1,20,4,-10,,-25,-3\n2,20,4,-11,,-25,-3\n",
    ),
];

fn read_with(file: &str, old: &str, new: &str) -> Result<Case, InputError> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in FILES {
        assert!(name != file || text.contains(old), "{file} has no `{old}`");
        let text = if name == file { &text.replacen(old, new, 1) } else { text };
        fs::write(folder.path().join(name), text).unwrap();
    }
    Case::read(folder.path())
}

#[test]
fn the_good_case_is_read_into_order_and_megawatts() {
    let case = read_with("", "", "").unwrap();
    assert_eq!(case.sites().iter().map(|site| site.bus.0).collect::<Vec<_>>(), [3, 90, 20, 7]);
    assert_eq!(case.sites()[2].neighbours, [BusId(90), BusId(7)]);
    assert_eq!(case.network().links(2), [(1, 0), (3, 0)]);
    assert_eq!(case.network().trees()[1].buses, 1..4);
    assert_eq!(case.forecast_at(Session(1), 3).load, Power { p: 0.012, q: 0.004 });
    let second = case.forecast_at(Session(2), 3);
    assert_eq!((second.energy_price, second.load, second.ranges[0].p_max), (-5.0, Power::default(), 0.041));
}

#[test]
fn each_fault_is_named() {
    let faults = [
        ("buses.csv", "90,20,", "7,20,", "which closes a loop"),
        ("buses.csv", "20.0,7,", "7,7,", "row 2: the parent of bus 7 is `7`, which closes a loop"),
        ("buses.csv", "20.0,7,", "21,7,", "row 2: the parent of bus 7 is `21`, which is not a bus"),
        ("buses.csv", ",3,", ",7,", "row 5: bus is `7`, which is repeated from row 2"),
        ("buses.csv", ",3,", ",-3,", "row 5: bus is `-3`"),
        ("buses.csv", "0.02", "NaN", "row 2: r_pu is `NaN`"),
        ("buses.csv", "0.02", "", "row 2: r_pu is empty"),
        ("buses.csv", "0.02", "1e300", "row 2: r_pu is `1e300`"),
        ("buses.csv", "0.03", "-0.03", "row 4: x_pu is `-0.03`"),
        ("buses.csv", "0.5,", "0,", "row 4: i_max_pu is `0`"),
        ("buses.csv", "0.95", "1.06", "row 2: v_min_pu is `1.06`"),
        ("buses.csv", ",1,1,", ",0.9,1,", "row 5: v_min_pu is `0.9`"),
        ("buses.csv", "90,20,", ",20,", "row 4: r_pu is `0.01`, but must be empty"),
        ("buses.csv", "x_pu", "reactance", "row 1: the column `x_pu` is missing"),
        ("buses.csv", "note", "bus", "row 1: the column `bus` is repeated"),
        ("buses.csv", ",alone", "", "row 5: it has 7 values where the header has 8"),
        ("devices.csv", "4,20", "11,20", "row 3: device is `11`, which is repeated"),
        ("devices.csv", "4,20", "4,21", "row 3: bus is `21`, which is not in buses.csv"),
        ("devices.csv", "flex", "wind", "row 3: kind is `wind`"),
        ("devices.csv", ",50,", ",-50,", "row 2: s_max_kva is `-50`"),
        (
            "devices.csv",
            ",50,",
            ",1e-306,",
            "row 2: s_max_kva is `1e-306`, but must be from 0.001 to 1000000",
        ),
        ("devices.csv", ",50,", ",1e9,", "row 2: s_max_kva is `1e9`"),
        ("devices.csv", ",0.2,", ",-1e6,", "row 3: q_per_p is `-1e6`"),
        ("sessions.csv", "60", "1e12", "row 3: energy_price is `1e12`"),
        ("forecast.csv", "-25,-3", "-1e13,-3", "row 5: p_min_kw is `-1e13`"),
        ("devices.csv", ",100,", ",-1,", "row 2: cost_pp is `-1`"),
        ("sessions.csv", "2,-5", "3,-5", "row 2: session is `3`"),
        ("sessions.csv", "2,-5", "1,-5", "row 3: session is `1`, which is repeated"),
        ("sessions.csv", "60", "inf", "row 3: energy_price is `inf`"),
        ("sessions.csv", "2,-5,0\n1,60,50\n", "", "there are no sessions"),
        ("forecast.csv", "2,7,11,41,,0,41\n", "", "device `11` has no row for session 2"),
        ("forecast.csv", "2,7,11", "0,7,11", "row 2: session is `0`"),
        ("forecast.csv", "2,7,11", "1,7,11", "row 4: device is `11`, which is repeated"),
        ("forecast.csv", "2,7,11", "2,20,11", "row 2: bus is `20`, but this device is at bus 7"),
        ("forecast.csv", "2,7,11", "2,7,12", "row 2: device is `12`"),
        ("forecast.csv", "1,7,11,40,,0,40", "1,7,,1,1,,", "row 4: bus is `7`, whose load is repeated"),
        ("forecast.csv", "1,7,11,40", "1,7,,40", "row 4: p_max_kw is `40`, but must be empty"),
        ("forecast.csv", "12,4", "12,", "row 3: q_kvar is empty"),
        ("forecast.csv", "-25,-3", "-2,-3", "row 5: p_min_kw is `-2`"),
    ];
    for (file, old, new, expected) in faults {
        let message = read_with(file, old, new).expect_err(expected).to_string();
        assert!(message.contains(file) && message.contains(expected), "{message}");
    }
}

#[test]
fn a_file_cut_short_anywhere_is_read_or_refused_without_a_panic() {
    for (file, text) in FILES {
        let refused = (0..text.len()).filter(|&end| read_with(file, text, &text[..end]).is_err());
        assert!(refused.count() > text.len() / 2, "{file}");
    }
}

#[test]
fn a_bus_has_a_provisional_forecast_if_it_has_all_its_rows_or_needs_none() {
    let folder = tempfile::tempdir().unwrap();
    FILES.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
    let read_with_rows = |rows: &str| {
        let header = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n";
        fs::write(folder.path().join("provisional.csv"), format!("{header}{rows}")).unwrap();
        Case::read(folder.path())
    };
    let error = read_with_rows("1,7,,9,3,,\n").unwrap_err().to_string();
    assert!(error.contains("provisional.csv") && error.contains("`11` has no row for session 1"), "{error}");

    let case = read_with_rows("1,7,,9,3,,\n1,7,11,30,,0,30\n").unwrap();
    let load = |session, bus| {
        let bus = case.network().bus_index(BusId(bus)).unwrap();
        case.provisional_at(Session(session), bus).map(|forecast| forecast.load.p)
    };
    assert_eq!([load(1, 7), load(1, 20), load(1, 90), load(2, 7)], [Some(0.009), None, Some(0.0), None]);
    case.overwrite(folder.path()).unwrap();
    assert_eq!(Case::read(folder.path()).unwrap(), case);
}

#[test]
fn a_broken_link_is_not_taken_for_an_absent_file() {
    for file in ["limits.csv", "storage.csv", "steppers.csv", "switches.csv", "outlook.csv"] {
        let folder = tempfile::tempdir().unwrap();
        FILES.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
        std::os::unix::fs::symlink("nowhere", folder.path().join(file)).unwrap();
        assert!(Case::read(folder.path()).is_err_and(|error| error.file.ends_with(file)), "{file}");
    }
}

#[test]
fn a_forecast_cannot_give_the_tap_of_a_commanded_regulator() {
    let read = |tap_pu: &str| {
        let folder = tempfile::tempdir().unwrap();
        let forecast = format!(
            "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,connection,tap_pu\n1,1,,50,10,,,1,{tap_pu}"
        );
        for (name, text) in [
            (
                "buses",
                "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,phases,angle_deg\n0,,,,,1,1,1,0\n1,0,0.4,0.2,,0.95,1.05,1,",
            ),
            ("devices", "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,connection"),
            (
                "steppers",
                "device,bus,kind,connection,step,lowest,highest,position,wear\n9,1,regulator,1,0.00625,-16,16,0,1",
            ),
            ("sessions", "session,energy_price,loss_price\n1,60,50"),
            ("forecast", &forecast),
        ] {
            fs::write(folder.path().join(format!("{name}.csv")), format!("{text}\n")).unwrap();
        }
        Case::read(folder.path()).unwrap().check_taps(folder.path()).map_err(|error| error.to_string())
    };
    assert_eq!([read(""), read("1")], [Ok(()), Ok(())]);
    assert!(read("1.05").unwrap_err().contains("tap_pu"));
}
