//! Changing a case in its files.

use feederwide_grid::{Case, Change, Fields};
use feederwide_model::{BusId, DeviceId, Session, Site};
use std::fs;
use tempfile::TempDir;

/// Two feeders, 0-1-2-3 and 10-11. Switch 1 is in the line 1-2, and switches 2 and 3 are ties from 3 to 11 and to 0.
fn two_feeders() -> TempDir {
    let files = [
        (
            "buses.csv",
            "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,street\n0,,,,,1,1,a\n1,0,0.0123456789012345,0.1,,0.9,1.1,b\n\
             2,1,0.02,0.2,2,0.9,1.1,c\n3,2,0.03,0.3,,0.9,1.1,d\n10,,,,,1,1,e\n11,10,0.11,0.1,,0.9,1.1,f\n",
        ),
        ("devices.csv", "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n7,3,solar,10,,-15,1,1\n"),
        ("sessions.csv", "session,energy_price,loss_price\n1,80,50\n"),
        ("forecast.csv", "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,3,,5,1,,\n1,3,7,4,,0,4\n"),
        ("provisional.csv", "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,3,,5,1,,\n1,3,7,4,,0,4\n"),
        (
            "switches.csv",
            "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,2,1,true,0,0,\n2,3,11,false,0.5,0.6,7\n3,3,0,False,1,1,\n",
        ),
    ];
    folder_with(&files)
}

fn folder_with(files: &[(&str, &str)]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
    folder
}

fn switching(open: &[u64], close: &[u64]) -> Change {
    Change { open: open.to_vec(), close: close.to_vec(), ..Change::default() }
}

fn row(text: &str) -> Vec<Fields> {
    let fields = text.split(' ').map(|field| field.split_once('=').unwrap());
    vec![fields.map(|(column, value)| (column.to_owned(), value.to_owned())).collect()]
}

fn make(change: &Change, folder: &TempDir) -> Case {
    change.draft(folder.path()).unwrap().write(folder.path()).unwrap();
    Case::read(folder.path()).unwrap()
}

/// The case as it is read back, once it has been written.
fn rewritten(case: &Case) -> Case {
    let copy = tempfile::tempdir().unwrap();
    case.write(copy.path()).unwrap();
    Case::read(copy.path()).unwrap()
}

#[test]
fn a_transfer_reverses_the_lines_on_its_way_and_can_be_undone_exactly() {
    let folder = two_feeders();
    let before = Case::read(folder.path()).unwrap();
    let after = make(&switching(&[1], &[2]), &folder);
    let feed = |site: &Site| site.line.map(|line| (site.bus.0, site.neighbours[0].0, line.r_pu));
    let feeds = Vec::from_iter(after.sites().iter().filter_map(feed));
    assert_eq!(feeds, [(1, 0, 0.0123456789012345), (11, 10, 0.11), (3, 11, 0.5), (2, 3, 0.03)]);
    assert_eq!(make(&switching(&[2], &[1]), &folder).network(), before.network());
    assert!(fs::read_to_string(folder.path().join("buses.csv")).unwrap().contains(",street\n"));

    assert_eq!(rewritten(&after).switches(), after.switches());
}

#[test]
fn a_section_without_supply_leaves_the_network_and_comes_back_as_it_was() {
    let folder = two_feeders();
    let before = Case::read(folder.path()).unwrap();
    let after = make(&switching(&[1], &[]), &folder);
    assert!(after.unsupplied().iter().eq(&[2, 3].map(BusId)));
    assert_eq!((after.sites().len(), after.network().devices().len()), (4, 0));
    assert_eq!(rewritten(&after).sites().len(), 4);

    // Back in from its far end, out again, and back in as at first.
    assert_eq!(make(&switching(&[], &[2]), &folder).network().trees()[1].buses.len(), 4);
    assert_eq!(make(&switching(&[2], &[]), &folder).network(), after.network());
    let again = make(&switching(&[], &[1]), &folder);
    assert_eq!(
        (again.network(), again.conditions(Session(1))),
        (before.network(), before.conditions(Session(1)))
    );
}

/// Two feeders, 0-1-2-3 and 10-11, with a lateral 3-4 on phase 2 and a transformer 3-5. Switches 1, 4 and 5 are in the
/// lines 1-2, 3-4 and 3-5. The ties 2, 3 and 6 lead from bus 11 to buses 3, 4 and 5.
fn unbalanced_feeders() -> TempDir {
    let [thin, thick] = [".02 .01 .003 .01 .02 .004 .003 .004 .02", ".01 0 0 0 .01 0 0 0 .01"];
    let buses = format!(
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,phases,ratio,angle_deg\n\
         0,,,,,1,1,123,,0 -120 120\n1,0,{thick},,,.9,1.1,123,,\n2,1,{thick},{thin},3,.9,1.1,123,,\n\
         3,2,{thin},,,.9,1.1,123,,\n4,3,.04,,,.9,1.1,2,,\n5,3,.05,,,.9,1.1,1,1 0 0,\n\
         10,,,,,1,1,123,,0 -120 120\n11,10,{thick},,,.9,1.1,123,,\n"
    );
    let switches = format!(
        "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu,phases\n1,1,2,true,0,0,,\n2,3,11,false,,{thick},,123\n\
         3,4,11,false,.1,,,2\n4,3,4,true,0,0,,\n5,3,5,true,0,0,,\n6,5,11,false,.1,,,1\n"
    );
    let files = [
        ("buses.csv", buses.as_str()),
        ("switches.csv", &switches),
        ("devices.csv", "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n"),
        ("sessions.csv", "session,energy_price,loss_price\n1,80,50\n"),
        ("forecast.csv", "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,connection\n1,4,,5,1,,,2\n"),
    ];
    folder_with(&files)
}

#[test]
fn unbalanced_lines_are_switched_where_their_phases_allow() {
    let folder = unbalanced_feeders();
    let before = Case::read(folder.path()).unwrap();
    let refusals = [
        (switching(&[1], &[3]), "bus 3 has the phases `123`, but the line from bus 4 has `2`"),
        (switching(&[5], &[6]), "bus 5 is fed through a transformer"),
    ];
    for (change, words) in refusals {
        let error = change.draft(folder.path()).err().unwrap().to_string();
        assert!(error.contains(words), "{error}");
    }

    let after = make(&switching(&[1], &[2]), &folder);
    let branch = |case: &Case, bus| {
        let site = &case.sites()[case.network().bus_index(BusId(bus)).unwrap()];
        (site.neighbours[0].0, site.wiring.as_ref().unwrap().branch.as_ref().unwrap().impedance.clone())
    };
    assert_eq!(branch(&after, 2), (3, branch(&before, 3).1));
    assert_eq!(branch(&after, 3), (11, before.switches()[1].phases.as_ref().unwrap().impedance.clone()));
    assert_eq!(rewritten(&after).switches(), after.switches());

    assert_eq!(make(&switching(&[4, 5], &[3]), &folder).unsupplied().len(), 1);
    assert_eq!(make(&switching(&[2, 3], &[1, 4, 5]), &folder).network(), before.network());
}

#[test]
fn devices_and_buses_come_and_go_with_their_rows() {
    let folder = two_feeders();
    let add = Change {
        add_buses: row("bus=4 parent=3 r_pu=0.1 x_pu=0.1 v_min_pu=0.9 v_max_pu=1.1"),
        add_devices: row("device=8 bus=3 kind=solar s_max_kva=5 cost_p=0 cost_pp=1 cost_qq=1 fallback_kw=2"),
        ..Change::default()
    };
    let case = make(&add, &folder);
    assert_eq!((case.sites().len(), case.network().devices()[1].1.fallback_mw), (7, Some(0.002)));
    let (remove_devices, remove_buses) = ([7, 8].map(DeviceId).into(), [4, 3].map(BusId).into());
    let case = make(&Change { remove_devices, remove_buses, ..Change::default() }, &folder);
    assert_eq!((case.sites().len(), case.network().devices().len(), case.switches().len()), (5, 0, 1));
}

#[test]
fn a_bus_that_is_added_behind_a_tap_gets_no_curve() {
    let folder = two_feeders();
    let path = folder.path().join("buses.csv");
    let referral = |line: &str| {
        if line.starts_with("bus") {
            "referral"
        } else if line.starts_with("3,") {
            "1.025"
        } else {
            "1"
        }
    };
    let buses = fs::read_to_string(&path).unwrap();
    fs::write(path, String::from_iter(buses.lines().map(|line| format!("{line},{}\n", referral(line)))))
        .unwrap();
    let add = |parent| Change {
        add_buses: row(&format!("bus=4 parent={parent} r_pu=0.1 x_pu=0.1 v_min_pu=0.9 v_max_pu=1.1")),
        add_devices: row("device=8 bus=4 kind=solar s_max_kva=5 cost_p=0 cost_pp=1 cost_qq=1 control=curve"),
        ..Change::default()
    };
    let refusal = |parent| add(parent).draft(folder.path()).err().map(|error| error.to_string());
    assert_eq!(refusal(2), None);
    assert!(refusal(3).expect("a curve is refused").contains("its bus has a referral"));

    let mut two = add(5);
    two.add_buses.extend(row("bus=5 parent=3 r_pu=0.1 x_pu=0.1 v_min_pu=0.9 v_max_pu=1.1"));
    let refusal = two.draft(folder.path()).err().expect("also if it is named before its parent");
    assert!(refusal.to_string().contains("its bus has a referral"));
}

#[test]
fn a_change_that_makes_no_sense_is_explained_and_leaves_no_trace() {
    let refusals = [
        (switching(&[], &[2]), "would join two sources, and must be radial: one of the switches 1, 2 must"),
        (switching(&[], &[3]), "would have a loop, and must be radial: one of the switches 1, 3 must"),
        (switching(&[2], &[]), "switch 2 is open already"),
        (switching(&[9], &[]), "there is no switch 9"),
        (Change { remove_buses: vec![BusId(2)], ..Change::default() }, "while it feeds bus 3"),
        (Change { remove_buses: vec![BusId(3)], ..Change::default() }, "while it has device 7"),
        (Change { add_devices: row("device=8 bus=3 kva=5"), ..Change::default() }, "no column `kva`"),
        (Change { add_devices: row("device=8 bus=3 kind=solar"), ..Change::default() }, "s_max_kva is empty"),
    ];
    let folder = two_feeders();
    let before = Case::read(folder.path()).unwrap();
    for (change, words) in refusals {
        let error = change.draft(folder.path()).err().unwrap().to_string();
        assert!(error.contains(words), "{error}");
    }
    assert_eq!((Case::read(folder.path()).unwrap(), fs::read_dir(&folder).unwrap().count()), (before, 6));
}

#[test]
fn switches_must_agree_with_the_lines() {
    let folder = two_feeders();
    let path = folder.path().join("switches.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("11,false", "11,true")).unwrap();
    let error = Case::read(folder.path()).unwrap_err().to_string();
    assert!(
        error.contains("row 3: the line from bus 3 to bus 11 is closed, but buses.csv has no line"),
        "{error}"
    );
}

#[test]
fn a_lines_margin_and_prices_go_with_it_and_come_back() {
    let folder = two_feeders();
    let limits = "bus,v_margin_pu,i_margin_share,i_excess_price\n,,0.01,\n2,0.005,0.3,\n3,,0.2,7\n";
    fs::write(folder.path().join("limits.csv"), limits).unwrap();
    let before = Case::read(folder.path()).unwrap();
    let after = make(&switching(&[1], &[2]), &folder);
    let of = |bus| after.sites().iter().find(|site| site.bus == BusId(bus)).unwrap().softness;
    assert_eq!((of(2).current.margin, of(2).current.excess_price, of(2).voltage.margin), (0.2, 7.0, 0.005));
    assert_eq!(of(3).current, of(1).current);
    assert_eq!(make(&switching(&[2], &[1]), &folder).network(), before.network());

    fs::write(folder.path().join("limits.csv"), "bus,i_margin_share\n0,0.02\n2,0.02\n3,0.02\n").unwrap();
    let tied = make(&switching(&[1], &[3]), &folder);
    assert_eq!(tied.sites().iter().find(|site| site.bus == BusId(3)).unwrap().softness.current.margin, 0.02);
}

#[test]
fn a_made_up_rating_grows_with_what_its_line_feeds_and_a_true_one_does_not() {
    let rating = |case: Case| case.sites().iter().find(|site| site.bus == BusId(11)).unwrap().line.unwrap();
    let solar = "device=8 bus=11 kind=solar s_max_kva=90 cost_p=-15 cost_pp=1 cost_qq=1";
    let edit = |folder: &TempDir, from, to| {
        let path = folder.path().join("buses.csv");
        fs::write(&path, fs::read_to_string(&path).unwrap().replacen(from, to, 1)).unwrap();
    };
    let rated = |change: Change| {
        let folder = two_feeders();
        edit(&folder, "11,10,0.11", "11,10,0");
        (rating(make(&Change { rates_reactances: true, ..change }, &folder)).i_max_pu.unwrap(), folder)
    };
    let adding = Change { add_devices: row(solar), ..Change::default() };
    assert!(rated(adding.clone()).0 > 0.1);

    let (least, folder) = rated(Change::default());
    assert_eq!(least, 0.001);
    let transferred = rating(make(&switching(&[1], &[2]), &folder)).i_max_pu;
    assert!(transferred > Some(0.02), "{transferred:?}");
    assert_eq!(rating(make(&switching(&[2], &[1]), &folder)).i_max_pu, transferred);
    assert!(rating(make(&adding, &folder)).i_max_pu > Some(0.1));

    let (_, folder) = rated(Change::default());
    edit(&folder, "0.1,0.001,", "0.1,0.05,");
    assert_eq!(rating(make(&adding, &folder)).i_max_pu, Some(0.05));
}

#[test]
fn room_for_loads_that_jump_reaches_a_new_bus_and_is_not_taken_into_a_transfer() {
    let folder = two_feeders();
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,jump_headroom,jump_down_pu,jump_up_pu\n0,,,,,1,1,,,\n\
        1,0,0.1,0.1,,0.9,1.1,,,\n2,1,0.1,0.1,,0.9,1.1,,,\n3,2,0.1,0.1,,0.903,1.094,0.5,0.002,0.004\n10,,,,,1,1,,,\n11,10,0.1,0.1,,0.9,1.1,,,\n";
    fs::write(folder.path().join("buses.csv"), buses).unwrap();
    let add_buses = row("bus=4 parent=3 r_pu=0.1 x_pu=0.1 v_min_pu=0.9 v_max_pu=1.1");
    let case = make(&Change { add_buses, ..Change::default() }, &folder);
    let [parent, new] = [3, 4].map(|bus| case.sites().iter().find(|site| site.bus == BusId(bus)).unwrap());
    assert!((new.v_min_pu - 0.903).abs() + (new.v_max_pu - 1.094).abs() < 1e-9, "{new:?}");
    assert_eq!(new.jumps, parent.jumps);

    let jumping = |kva: f64| {
        let rows = buses.lines().enumerate().map(|(at, row)| match at {
            0 => format!("{row},jump_kva,jump_of_kva,jump_allowed\n"),
            4 => format!("{row},{kva},1 0 0 5,1.5\n"),
            _ => format!("{row},,,\n"),
        });
        fs::write(folder.path().join("buses.csv"), String::from_iter(rows)).unwrap();
        switching(&[1], &[2]).draft(folder.path()).err().map(|refusal| refusal.to_string())
    };
    assert_eq!(jumping(0.1), None);
    assert!(jumping(1.0).unwrap().contains("loads that jump"), "it is the long tie that makes them tell");
    make(&switching(&[1], &[]), &folder);
    assert!(switching(&[], &[2]).draft(folder.path()).is_err());

    jumping(1.0);
    let switches = "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,2,1,true,0,0,\n2,2,11,false,0.5,0.6,\n3,2,3,false,0,0,\n";
    fs::write(folder.path().join("switches.csv"), switches).unwrap();
    let refusal =
        switching(&[1], &[2]).draft(folder.path()).err().expect("although those loads have no supply now");
    assert!(refusal.to_string().contains("loads that jump"), "{refusal}");
}

#[test]
fn a_found_phase_and_tap_change_only_the_ratio() {
    let folder = unbalanced_feeders();
    let change = Change { phases: vec![(BusId(4), 3)], taps: vec![(BusId(5), 1.025)], ..Change::default() };
    let case = make(&change, &folder);
    let [moved, tapped] =
        [4, 5].map(|bus| case.sites()[case.network().bus_index(BusId(bus)).unwrap()].wiring.clone().unwrap());
    assert_eq!((moved.phases.digits(), moved.branch.unwrap().parent_phases.digits()), (&[2][..], &[3][..]));
    assert_eq!(tapped.branch.unwrap().ratio.as_slice(), [1.025]);
    for (phases, taps, words) in [
        (vec![(BusId(2), 1)], vec![], "not fed from just one"),
        (vec![(BusId(4), 4)], vec![], "its parent has the phases 123"),
        (vec![], vec![(BusId(0), 1.025)], "is a source"),
        (vec![], vec![(BusId(5), 2.5)], "not within"),
        (vec![], vec![(BusId(99), 1.025)], "no bus 99"),
    ] {
        let refusal =
            Change { phases, taps, ..Change::default() }.draft(folder.path()).err().unwrap().to_string();
        assert!(refusal.contains(words), "{refusal}");
    }
}

#[test]
fn corrections_are_turned_off_from_a_bus_on_and_stay_so_in_a_copy() {
    let (folder, device) = (two_feeders(), DeviceId(7));
    let turning = |is_on| Change {
        sensors: vec![(device, is_on)],
        corrections: vec![(BusId(0), is_on)],
        ..Change::default()
    };
    let copy = tempfile::tempdir().unwrap();
    make(&turning(false), &folder).overwrite(copy.path()).unwrap();
    let case = Case::read(copy.path()).unwrap();
    assert!(case.network().devices()[0].1.is_sensor_off);
    for (bus, site) in case.sites().iter().enumerate() {
        assert_eq!(
            site.is_uncorrected,
            case.network().trees()[case.network().tree_of(bus)].source == BusId(0)
        );
    }
    for (bus, words) in [(2, "since they are for a bus that feeds it"), (99, "there is no bus 99")] {
        let change = Change { corrections: vec![(BusId(bus), true)], ..Change::default() };
        assert!(change.draft(folder.path()).err().unwrap().to_string().contains(words), "{words}");
    }
    let case = make(&turning(true), &folder);
    assert!(
        !case.network().devices()[0].1.is_sensor_off && !case.sites().iter().any(|site| site.is_uncorrected)
    );
}
