//! Changing a case in its files.

use feederwide_grid::{Case, Change, Fields};
use feederwide_model::{BusId, DeviceId};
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
    change.draft(folder.path()).unwrap().commit().unwrap();
    Case::read(folder.path()).unwrap()
}

#[test]
fn a_transfer_reverses_the_lines_on_its_way_and_can_be_undone_exactly() {
    let folder = two_feeders();
    let before = Case::read(folder.path()).unwrap();
    let after = make(&switching(&[1], &[2]), &folder);
    let feeds = after
        .network()
        .specs()
        .into_iter()
        .filter_map(|spec| spec.feed.map(|(parent, line)| (spec.bus.0, parent.0, line.r_pu)));
    assert_eq!(
        Vec::from_iter(feeds),
        [(1, 0, 0.0123456789012345), (11, 10, 0.11), (3, 11, 0.5), (2, 3, 0.03)]
    );
    assert_eq!(make(&switching(&[2], &[1]), &folder).network(), before.network());
    assert!(fs::read_to_string(folder.path().join("buses.csv")).unwrap().contains(",street\n"));

    let copy = tempfile::tempdir().unwrap();
    after.write(copy.path()).unwrap();
    assert_eq!(Case::read(copy.path()).unwrap().switches(), after.switches());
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
fn a_change_that_makes_no_sense_is_explained_and_leaves_no_trace() {
    let refusals = [
        (switching(&[], &[2]), "would join two sources, and must be radial: one of the switches 1, 2 must"),
        (switching(&[], &[3]), "would have a loop, and must be radial: one of the switches 1, 3 must"),
        (switching(&[1], &[]), "no source would supply bus 2, and 2 buses in all"),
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
