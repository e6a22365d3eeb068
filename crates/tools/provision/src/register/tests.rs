use crate::*;
use feederwide_grid::Names;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::transaction::Transaction;
use feederwide_model::{BusId, Site};
use feederwide_node::{Part, SunSpecConfig};

const DEVICES: &str = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,name
1,1,solar,10,,0,1,1,barn
3,3,solar,10,,0,1,1,roof
5,5,battery,10,,0,1,1,cellar
6,5,battery,10,,0,1,1,shed
";
const REGISTER: &str = "device,bus,name,serial,address,unit,host,revert_s
1,1,barn,A1,10.0.0.1,1,,40
3,3,roof,A3,10.0.0.3:1502,1,,
5,5,cellar,'005,10.0.0.5,1,,
6,5,shed,A6,10.0.0.5,2,,
";

/// A chain of six buses, each on a host of its own: h0 to h5. Switch 3 feeds bus 3.
struct Fleet(tempfile::TempDir);

impl Fleet {
    fn unprovisioned() -> Self {
        let fleet = Self(tempfile::tempdir().unwrap());
        let lines = String::from_iter((1..6).map(|bus| format!("{bus},{},0.01,0.01,1,0.9,1.1\n", bus - 1)));
        fs::create_dir(fleet.path("case")).unwrap();
        fleet.write(
            "case/buses.csv",
            &format!("bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n{lines}"),
        );
        fleet.write(
            "case/switches.csv",
            "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n3,2,3,true,0.01,0.01,1\n",
        );
        fleet.write("case/devices.csv", DEVICES);
        fleet.write(REGISTER_FILE, REGISTER);
        fleet
    }

    fn new(has_standbys: bool) -> Self {
        let fleet = Self::unprovisioned();
        fleet.provision(has_standbys, true).unwrap();
        fleet
    }

    fn provision(&self, has_standbys: bool, has_register: bool) -> Result<()> {
        let (case, hosts) = (self.case(), String::from_iter((0..6).map(|bus| format!("h{bus} {bus}\n"))));
        let mut division = Division::new(&case, Host::parse_list(&hosts)?)?;
        if has_standbys {
            division = division.with_standbys()?;
        }
        if has_register {
            division = division.with_register(&self.register(&case)?)?;
        }
        division.provision(&self.path("bundles"), &Settings::default(), drop).map(drop)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    #[track_caller]
    fn edit(&self, name: &str, old: &str, new: &str) {
        assert!(self.read(name).contains(old), "{old}");
        self.write(name, &self.read(name).replace(old, new));
    }

    fn case(&self) -> Case {
        Case::read_without_sessions(&self.path("case")).unwrap()
    }

    fn register(&self, case: &Case) -> Result<Register> {
        Ok(Register::read(&self.path(REGISTER_FILE), case, &Names::read(&self.path("case"))?)?)
    }

    /// Returns the hosts that it affects.
    fn change_after(&self, inquiry: Inquiry) -> Result<Vec<String>> {
        self.change_by(Request { inquiry, ..Request::default() })
    }

    fn change_by(&self, request: Request) -> Result<Vec<String>> {
        let (case, dir) = (self.case(), self.path("bundles"));
        let register = self.register(&case)?;
        let update = Update::plan(&case, &dir, &Request { register: Some(&register), ..request })?;
        let mut transaction = Transaction::begin("change", "", &[&dir], &|_| Ok(()))?.unwrap();
        update.write(&mut transaction)?;
        transaction.commit("", &|_| Ok(()))?;
        Ok(update.effects().map(|(name, _)| name.to_owned()).collect())
    }

    /// Takes a step towards groups that are spread over other zones.
    fn regroup(&self, grouping: Grouping) -> Result<Vec<String>> {
        let zoned =
            Host::parse_list(&String::from_iter((0..6).map(|host| format!("h{host} zone=z{}\n", host % 2))))?;
        let inquiry = Inquiry { vouched_for: ["all".to_owned()].into(), ..Inquiry::default() };
        self.change_by(Request { grouping, zoned, inquiry, ..Request::default() })
    }

    fn change(&self) -> Vec<String> {
        let affected = self.change_after(Inquiry::default()).unwrap();
        assert_eq!(self.change_after(Inquiry::default()).unwrap(), [""; 0], "nothing is left to change");
        affected
    }

    fn bundle(&self, host: usize) -> Result<Bundle> {
        Ok(Bundle::read(&self.path(&format!("bundles/h{host}")))?)
    }

    fn parts(&self) -> Vec<Part> {
        (0..6).map(|host| self.bundle(host).unwrap().part).collect()
    }

    fn table(&self, host: usize) -> SunSpecConfig {
        let DevicesConfig::Sunspec(table) = self.bundle(host).unwrap().config.devices else {
            panic!("it only advises")
        };
        table
    }

    /// The buses that a change has altered, and which therefore release their devices.
    fn altered(&self) -> Vec<u64> {
        let all = self.parts().into_iter().flat_map(|part| part.revisions.into_keys());
        Vec::from_iter(BTreeSet::from_iter(all.map(|bus| bus.0)))
    }

    /// The hosts that can run a bus.
    fn candidates(&self, bus: u64) -> Vec<String> {
        let can_run = |(_, part): &(usize, Part)| part.sites.iter().any(|site| site.bus == BusId(bus));
        self.parts().into_iter().enumerate().filter(can_run).map(|(host, _)| format!("h{host}")).collect()
    }
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T>, expected: &str) {
    let error =
        format!("{:#}", outcome.err().unwrap_or_else(|| panic!("it was not refused for `{expected}`")));
    assert!(error.contains(expected), "`{expected}` is not in: {error}");
}

#[test]
fn every_host_and_standby_gets_its_own_devices_and_no_others() {
    let (dir, case) = (
        tempfile::tempdir().unwrap(),
        generate(&Recipe { buses: 400, depth: 20, sessions: 1, ..Recipe::default() }).unwrap(),
    );
    let row = |site: &Site, id: DeviceId| {
        format!("{id},{},SN{id}x,10.1.{}.{},1\n", site.bus, id.0 / 200, 1 + id.0 % 200)
    };
    let rows = case.sites().iter().flat_map(|site| site.equipment().map(|id| row(site, id)));
    let path = dir.path().join(REGISTER_FILE);
    fs::write(&path, "device,bus,serial,address,unit\n".to_owned() + &String::from_iter(rows)).unwrap();
    let register = Register::read(&path, &case, &Names::default()).unwrap();
    let division = Division::new(&case, Host::on_loopback(40, 0, 1)).unwrap().with_standbys().unwrap();
    for written in division
        .with_register(&register)
        .unwrap()
        .provision(dir.path(), &Settings::default(), |bundle| bundle)
        .unwrap()
    {
        let bundle = Bundle::read(&written.dir).unwrap();
        let own = BTreeSet::from_iter(bundle.part.sites.iter().flat_map(Site::equipment));
        let files =
            fs::read_dir(&bundle.dir).unwrap().map(|file| fs::read_to_string(file.unwrap().path()).unwrap());
        let text = String::from_iter(files);
        let told =
            text.split("\"SN").skip(1).map(|rest| DeviceId(rest.split('x').next().unwrap().parse().unwrap()));
        assert_eq!(BTreeSet::from_iter(told), own);
        assert!(own.len() < case.network().devices().len() / 4);
    }
}

#[test]
fn a_mistake_in_the_register_is_named() {
    let mistakes = [
        ("A3", "", "row 3: serial is empty, but only a serial number shows"),
        ("A3", "A\u{a0}3", "an invisible character"),
        ("A3", "A1", "row 3: the serial `A1` is that of device 1 too, in row 2"),
        ("A3", "3.00612E+11", "taken for a number"),
        ("A3", "3006120417.0", "taken for a number"),
        ("10.0.0.1,", "10.0.0.010,", "row 2: address is `10.0.0.010`"),
        ("10.0.0.5,2", "10.0.0.5,1", "rows 4 and 5 are both unit 1 at 10.0.0.5:502"),
        ("10.0.0.5,2", "10.0.0.5,256", "row 5: unit is `256`"),
        ("\n3,3,", "\n3,4,", "row 3: bus is `4`, but the case has bus 3 for device 3"),
        ("\n3,3,", "\n33,3,", "it has no row for device 3 at bus 3"),
        ("6,5,shed", "5,5,cellar", "row 5: device 5 is in row 4 too"),
        (",2,,", ",2,,45", "row 5: revert_s is `45`, but row 2 has another"),
        (",2,,", ",2,h9,", "row 5: the fleet has no host `h9`"),
        (",2,,", ",2,h0,", "device 6 has no row for h"),
        (",40", ",3601", "but must be from 4 to 3600"),
        (",40", ",29", "with standbys it must be at least 30"),
    ];
    for (right, wrong, expected) in mistakes {
        let fleet = Fleet::unprovisioned();
        fleet.edit(REGISTER_FILE, right, wrong);
        assert_refused(fleet.provision(true, true), expected);
    }
}

#[test]
fn a_case_whose_devices_have_been_renumbered_is_refused() {
    let imports = [
        (["\n1,1,", "\n3,3,"], ["\n3,1,", "\n1,3,"], "has bus 3 for device 1"),
        (["cellar\n", "1,shed"], ["shed \n", "1,cellar"], "has `shed` for device 5"),
    ];
    for (before, after, expected) in imports {
        let fleet = Fleet::new(false);
        let rows = DEVICES.split_inclusive('\n').map(|row| {
            let row = format!("\n{row}");
            let at = before.iter().position(|text| row.contains(text));
            at.map_or(row.clone(), |at| row.replace(before[at], after[at]))[1..].to_owned()
        });
        fleet.write("case/devices.csv", &String::from_iter(rows));
        assert_refused(fleet.change_after(Inquiry::default()), expected);
    }
}

/// A standby that is left `advisory`, or a timer that is raised only on one host.
#[test]
fn a_node_takes_no_table_but_the_register_s() {
    let edits = [
        ("revert_s = 40", "revert_s = 180", "`revert_s`, 180 for 40"),
        ("\"A3\"", "\"A4\"", "device 3"),
        (":1502", ":502", "device 3"),
    ];
    for (right, wrong, expected) in edits {
        let fleet = Fleet::new(true);
        fleet.edit("bundles/h3/node.toml", right, wrong);
        assert_refused(fleet.bundle(3), &format!("differs from the fleet's register in {expected}"));
        assert_eq!((fleet.change(), fleet.altered()), (vec!["h3".to_owned()], vec![]));
    }
    let fleet = Fleet::new(true);
    for host in 0..6 {
        let path = format!("bundles/h{host}/node.toml");
        let settings = fleet.read(&path);
        fleet.write(
            &path,
            &format!("{}[devices]\ndriver = 'advisory'", settings.split("[devices]").next().unwrap()),
        );
        assert_refused(fleet.bundle(host), "differs from the fleet's register in `driver`");
    }
}

#[test]
fn a_replacement_alters_its_own_bus_and_the_tree_s_fingerprint_and_nothing_else() {
    for has_standbys in [false, true] {
        let fleet = Fleet::new(has_standbys);
        let (trees, own) = (fleet.read("bundles/trees"), "\n# Mine.\n[history]\nevery_s = 7\n");
        fleet.write("bundles/h3/node.toml", &(fleet.read("bundles/h3/node.toml") + own));
        fleet.edit(REGISTER_FILE, "A3", "B3");
        assert_eq!((fleet.change(), fleet.altered()), (fleet.candidates(3), vec![3]));
        assert_ne!(fleet.read("bundles/trees"), trees);
        assert_eq!(fleet.table(3).unit_of(DeviceId(3)).unwrap().serial.as_deref(), Some("B3"));
        assert!(fleet.read("bundles/h3/node.toml").contains(own));
    }
}

#[test]
fn a_device_that_is_out_of_reach_as_the_timer_is_lowered_is_waited_out_by_the_longer_one() {
    let fleet = Fleet::new(true);
    fleet.edit(REGISTER_FILE, ",40", ",180");
    assert_eq!((fleet.change().len(), fleet.altered()), (6, vec![1, 3, 5]));
    assert!(fleet.parts().iter().all(|part| part.moved_in.is_empty()));
    fleet.edit(REGISTER_FILE, ",180", ",30");
    fleet.change();
    for bus in fleet
        .bundle(3)
        .unwrap()
        .host_config(None)
        .unwrap()
        .buses
        .iter()
        .filter(|bus| !bus.site.devices.is_empty())
    {
        assert_eq!(
            (bus.moved_in[&bus.site.devices[0].id], bus.earlier_timing.revert.as_secs()),
            (bus.revision, 180)
        );
    }
}

#[test]
fn a_holdover_reaches_every_host_with_a_device_unless_it_is_out_of_range() {
    let fleet = Fleet::new(true);
    let with = |holdover_s: u16| {
        let rows = REGISTER.replace('\n', &format!(",{holdover_s}\n"));
        rows.replacen(&format!(",{holdover_s}\n"), ",holdover_s\n", 1)
    };
    fleet.write(REGISTER_FILE, &with(361));
    assert_refused(fleet.change_after(Inquiry::default()), "holdover_s");
    fleet.write(REGISTER_FILE, &with(45));
    fleet.change();
    let driving = (0..6).map(|host| fleet.table(host)).filter(|table| !table.units.is_empty());
    assert_eq!(BTreeSet::from_iter(driving.map(|table| table.timing().holdover.as_secs())), [45].into());
}

/// As when the row that had it is deleted with its device.
#[test]
fn a_timer_does_not_fall_to_its_default_because_no_row_gives_it() {
    let fleet = Fleet::new(false);
    fleet.edit(REGISTER_FILE, ",40", ",");
    assert_refused(fleet.change_after(Inquiry::default()), "no row gives `revert_s`, which has been 40");
}

/// The device of bus 3 goes to bus 4, under its own number or another.
#[test]
fn a_device_goes_to_another_host_only_once_its_former_ones_have_let_it_go() {
    for (has_standbys, number) in [(false, 3), (false, 8), (true, 3)] {
        let fleet = Fleet::new(has_standbys);
        let (formers, row) = (fleet.candidates(3), "3,3,solar,10,,0,1,1,roof\n");
        let moved = format!("{number},4,solar,10,,0,1,1,roof\n");
        fleet.edit(REGISTER_FILE, "\n3,3,", &format!("\n{number},4,"));
        fleet.edit("case/devices.csv", row, &moved);
        assert_refused(fleet.change_after(Inquiry::default()), "Remove device 3 first");

        fleet.edit("case/devices.csv", &moved, "");
        assert_eq!(fleet.change(), formers);
        let removal = fleet.parts()[3].revision;
        fleet.write("case/devices.csv", &(fleet.read("case/devices.csv") + &moved));
        let others = BTreeSet::from_iter(formers.iter().filter(|&host| host != "h3").cloned());
        let h3_runs = |revision| BTreeMap::from([("h3:7400".to_owned(), revision)]);
        let silent = Inquiry { vouched_for: others.clone(), ..Inquiry::default() };
        assert_refused(fleet.change_after(silent), "give `--vouch-for h3`");
        let behind = Inquiry {
            running: h3_runs(0),
            vouched_for: formers.iter().cloned().collect(),
            ..Inquiry::default()
        };
        assert_refused(fleet.change_after(behind), "while h3 may still drive it");
        fleet
            .change_after(Inquiry { running: h3_runs(removal), vouched_for: others, ..Inquiry::default() })
            .unwrap();
        assert!(fleet.table(4).unit_of(DeviceId(number)).is_some());
        assert_eq!(fleet.altered(), [3, 4], "an unrelated bus releases nothing");
    }
}

#[test]
fn a_device_cannot_be_added_under_a_second_number_before_it_is_removed() {
    let fleet = Fleet::new(false);
    fleet.write("case/devices.csv", &format!("{DEVICES}8,4,solar,10,,0,1,1,roof\n"));
    fleet.write(REGISTER_FILE, &format!("{REGISTER}8,4,roof,A3,10.0.0.4,1,,\n"));
    assert_refused(fleet.change_after(Inquiry::default()), "remove it under its old number first");
}

#[test]
fn adding_one_device_and_removing_another_alters_no_third_bus() {
    let fleet = Fleet::new(true);
    fleet.write("case/devices.csv", &format!("{DEVICES}8,4,solar,10,,0,1,1,new\n"));
    fleet.write(REGISTER_FILE, &format!("{REGISTER}8,4,new,A8,10.0.0.4,1,,\n"));
    fleet.change();
    let added = fleet.parts()[4].revisions[&BusId(4)];
    fleet.edit("case/devices.csv", "1,1,solar,10,,0,1,1,barn\n", "");
    assert_eq!(fleet.change(), fleet.candidates(1));
    assert_eq!((fleet.altered(), fleet.parts()[4].revisions[&BusId(4)]), (vec![1, 4], added));
}

#[test]
fn a_section_that_is_switched_out_keeps_its_units() {
    let fleet = Fleet::new(false);
    fleet.edit("case/switches.csv", "true", "false");
    fleet.change();
    assert_eq!(fleet.bundle(5).unwrap().former_sites()[0].site.devices.len(), 2);
    let draft = draft_register(&fleet.case(), &Names::default(), Some(&fleet.path("bundles"))).unwrap();
    assert!(
        draft.remarks.is_empty() && std::str::from_utf8(&draft.csv).unwrap().contains("A6,10.0.0.5:502,2")
    );
    fleet.edit("case/switches.csv", "false", "true");
    fleet.change();
    assert_eq!(fleet.table(5).units.len(), 2);
}

/// Each host reaches the devices at addresses of its own, one has a meter, and only homes know serial numbers.
#[test]
fn a_register_that_is_made_from_bundles_changes_no_address_and_alters_no_bus() {
    let fleet = Fleet::unprovisioned();
    fleet.provision(true, false).unwrap();
    for (host, part) in fleet.parts().iter().enumerate() {
        let unit = |site: &Site, id| {
            let serial = if site.bus.0 == host as u64 && site.bus.0 != 1 {
                format!(", serial = '=00{id}'")
            } else {
                String::new()
            };
            format!("{{ device = {id}, address = '10.0.{host}.{id}:502', unit = 1{serial} }},")
        };
        let units =
            String::from_iter(part.sites.iter().flat_map(|site| site.equipment().map(|id| unit(site, id))));
        let meter =
            "meters = [{ bus = 2, address = '10.9.9.9:502', unit = 3, base_v = 230.9, is_reversed = true }]";
        let meter = if fleet.candidates(2).contains(&format!("h{host}")) { meter } else { "" };
        fleet.edit(
            &format!("bundles/h{host}/node.toml"),
            "\"advisory\"",
            &format!("'sunspec'\nunits = [{units}]\n{meter}"),
        );
    }
    let places = |host| {
        let SunSpecConfig { units, meters, .. } = fleet.table(host);
        (BTreeSet::from_iter(units.iter().map(|unit| (unit.device, unit.address))), meters)
    };
    let (before, trees) = (Vec::from_iter((0..6).map(places)), fleet.read("bundles/trees"));
    let draft = || {
        draft_register(
            &fleet.case(),
            &Names::read(&fleet.path("case")).unwrap(),
            Some(&fleet.path("bundles")),
        )
        .unwrap()
    };
    let Draft { csv, remarks } = draft();
    assert_eq!(remarks, ["Fill in the serial of 1 devices whose units had none."]);
    fleet.write(REGISTER_FILE, std::str::from_utf8(&csv).unwrap());
    assert!(fleet.read(REGISTER_FILE).contains(",'=003,"), "a spreadsheet takes it for text");
    assert_refused(fleet.change_after(Inquiry::default()), "serial is empty");
    fleet.edit(REGISTER_FILE, "barn,,", "barn,A1,");
    assert_eq!((fleet.change().len(), fleet.altered()), (6, vec![]));
    assert_eq!((Vec::from_iter((0..6).map(places)), fleet.read("bundles/trees")), (before, trees));
    assert_eq!(fleet.table(3).unit_of(DeviceId(3)).unwrap().serial.as_deref(), Some("=003"));
    assert_eq!(draft().csv, fleet.read(REGISTER_FILE).into_bytes());
}

#[test]
fn steppers_come_back_from_the_bundles_as_they_were_entered() {
    let fleet = Fleet::unprovisioned();
    let lines = String::from_iter((1..6).map(|bus| format!("{bus},{},0.01,0.01,1,0.9,1.1,1,\n", bus - 1)));
    fleet.write(
        "case/buses.csv",
        &format!("bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,phases,angle_deg\n0,,,,,1,1,1,0\n{lines}"),
    );
    fs::remove_file(fleet.path("case/switches.csv")).unwrap();
    fleet.write("case/devices.csv", DEVICES.lines().next().unwrap());
    fleet.write(
        "case/steppers.csv",
        "device,bus,kind,connection,step,lowest,highest,position,wear\n8,1,regulator,1,0.00625,-16,16,0,0\n",
    );
    let register =
        "device,bus,kind,serial,address,unit,driver,revert_s,write_delay_s,position,remote,raise,lower
8,1,regulator,,10.0.0.8:502,1,,30,10,input 1 = 17,discrete 0 = 1,coil 17 = 1,holding 17 = -1\n";
    fleet.write(REGISTER_FILE, register);
    fleet.provision(false, true).unwrap();
    let lower = fleet.table(1).stepper_of(DeviceId(8)).unwrap().lower;
    assert_eq!((lower.table, lower.address, lower.value), (feederwide_node::PointTable::Holding, 17, -1));
    let draft = draft_register(&fleet.case(), &Names::default(), Some(&fleet.path("bundles"))).unwrap();
    assert_eq!(std::str::from_utf8(&draft.csv).unwrap(), register);
}

/// The fleets of bundle 2 have the number 0, and other fingerprints for their unaltered buses.
#[test]
fn the_publisher_gets_the_fingerprint_that_the_hosts_will_have() {
    for number in [0, 7] {
        let (fleet, case) = (Fleet::unprovisioned(), "case/buses.csv");
        Division::new(&fleet.case(), Host::parse_list("h0 0 1 2\nh1 3 4 5").unwrap())
            .unwrap()
            .provision(&fleet.path("bundles"), &Settings::default(), drop)
            .unwrap();
        for host in 0..2 {
            let Bundle { dir, part, .. } = fleet.bundle(host).unwrap();
            Part { fleet: number, ..part }.write(&dir).unwrap();
        }
        let ahead = Inquiry { running: [("h1:7400".to_owned(), u64::MAX / 2)].into(), ..Inquiry::default() };
        for (inquiry, [old, new]) in
            [(Inquiry::default(), ["\n1,0,0.01,", "\n1,0,0.02,"]), (ahead, ["0.02", "0.03"])]
        {
            fleet.edit(case, old, new);
            fleet.change_after(inquiry).unwrap();
            let buses = (0..2).flat_map(|host| fleet.bundle(host).unwrap().host_config(None).unwrap().buses);
            let (sites, homes): (Vec<_>, Vec<_>) = buses.map(|bus| (bus.site, bus.home)).unzip();
            let tree = Fingerprint::of_hosted_trees(&sites, |bus| homes[bus])[0].unwrap();
            assert_eq!(fleet.read("bundles/trees").trim(), tree.0.to_string());
        }
    }
}

#[test]
fn a_fleet_does_not_lose_its_register_in_silence() {
    let fleet = Fleet::new(false);
    assert_refused(
        Update::plan(&fleet.case(), &fleet.path("bundles"), &Request::default()),
        "the fleet has a register",
    );
}

/// Since the backup, h3 has taken a change from a clock that was a day ahead.
#[test]
fn bundles_from_a_backup_use_no_revision_that_a_host_has_seen() {
    let (fleet, ahead) = (Fleet::new(false), Occasion::real().unix_ms() + 86_400_000);
    fleet.edit("case/buses.csv", "\n1,0,0.01,", "\n1,0,0.02,");
    let inquiry = Inquiry { running: [("h3:7400".to_owned(), ahead)].into(), ..Inquiry::default() };
    assert_eq!(fleet.change_after(inquiry).unwrap(), ["h1", "h3"]);
    let revisions = fleet.parts().into_iter().flat_map(|part| part.revisions);
    assert_eq!(Vec::from_iter(revisions), [(BusId(1), ahead + 1), (BusId(3), ahead + 1)]);
}

#[test]
fn a_bus_waits_for_a_device_that_is_replaced_under_its_own_number() {
    let shrunk = |edits: &[(&str, &str)], removed: &[u64]| {
        let fleet = Fleet::unprovisioned();
        fleet.edit(REGISTER_FILE, "A1", "unchecked");
        fleet.provision(true, true).unwrap();
        edits.iter().for_each(|(old, new)| fleet.edit(REGISTER_FILE, old, new));
        let removed = removed.iter().copied().map(DeviceId).collect();
        fleet.change_by(Request { removed, ..Request::default() }).unwrap();
        let all = fleet.parts().into_iter().flat_map(|part| part.shrunk_at.into_keys());
        Vec::from_iter(BTreeSet::from_iter(all.map(|bus| bus.0)))
    };
    assert_eq!(shrunk(&[("A3", "B3")], &[]), [3], "another serial number");
    assert_eq!(shrunk(&[("10.0.0.1,", "10.0.0.9,")], &[]), [1], "another address, and no serial number");
    assert_eq!(shrunk(&[], &[1]), [1], "removed and added in one change");
    assert_eq!(shrunk(&[("unchecked", "A1"), ("10.0.0.3", "10.0.0.9")], &[]), [0; 0], "the same devices");
}

#[test]
fn a_bus_that_loses_a_standby_is_not_altered() {
    let fleet = Fleet::new(true);
    let before = Vec::from_iter([1, 3, 5].map(|bus| fleet.candidates(bus)));
    fleet.regroup(Grouping::Begin).unwrap();
    fleet.regroup(Grouping::Finish).unwrap();
    assert_ne!(Vec::from_iter([1, 3, 5].map(|bus| fleet.candidates(bus))), before);
    assert_eq!(fleet.altered(), [0; 0]);
}

#[test]
fn bundles_from_before_a_change_of_the_groups_are_not_changed() {
    let [fleet, backup] = [true; 2].map(Fleet::new);
    fleet.regroup(Grouping::Begin).unwrap();
    let seatings =
        (0..).zip(fleet.parts()).map(|(host, it)| (format!("h{host}:7400"), it.own_seating().unwrap()));
    let inquiry = Inquiry { seatings: seatings.collect(), ..Inquiry::default() };
    assert_refused(backup.change_after(inquiry), "runs newer groups");
}

#[test]
fn a_holdover_is_neither_left_out_of_a_draft_nor_lost_with_its_row() {
    let fleet = Fleet::unprovisioned();
    fleet.edit(REGISTER_FILE, "revert_s", "holdover_s");
    fleet.provision(true, true).unwrap();
    fleet.edit(REGISTER_FILE, ",40", ",");
    assert_refused(fleet.change_after(Inquiry::default()), "no row gives `holdover_s`, which has been 40");
    let names = Names::read(&fleet.path("case")).unwrap();
    let draft = draft_register(&fleet.case(), &names, Some(&fleet.path("bundles"))).unwrap();
    fs::write(fleet.path(REGISTER_FILE), draft.csv).unwrap();
    assert_eq!(fleet.change(), [""; 0]);
}

#[test]
fn a_change_tells_a_bundle_of_an_earlier_release_that_an_uneven_band_has_no_tap() {
    let fleet = Fleet::unprovisioned();
    fleet.edit("case/buses.csv", "3,2,0.01,0.01,1,0.9,1.1", "3,2,0.01,0.01,1,0.9,1.05");
    fleet.provision(false, true).unwrap();
    (0..6).for_each(|host| fleet.edit(&format!("bundles/h{host}/node.toml"), "version = 4", "version = 3"));
    assert_eq!(fleet.change(), ["h3"]);
    assert_eq!(fleet.parts()[3].referrals, [(BusId(3), 1.0)].into());
    assert_eq!(fleet.altered(), [0; 0]);
}

#[test]
fn a_stray_copy_of_a_bundle_is_no_host() {
    let fleet = Fleet::new(false);
    Bundle { dir: fleet.path("bundles/h1.old"), ..fleet.bundle(1).unwrap() }.write().unwrap();
    assert_eq!(bundles_in(&fleet.path("bundles")).unwrap().len(), 6);
}

#[test]
fn a_timer_that_is_shortened_is_remembered_for_a_section_without_supply() {
    let fleet = Fleet::new(false);
    fleet.write("case/sessions.csv", "session,energy_price,loss_price\n1,70,50\n");
    let rows = "1,1,1,0,,0,0\n1,3,3,0,,0,0\n1,5,5,0,,0,0\n1,5,6,0,,0,0\n";
    fleet.write("case/forecast.csv", &format!("session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n{rows}"));
    let switch = |open: &[u64], close: &[u64]| {
        let change = feederwide_grid::Change { open: open.into(), close: close.into(), ..Default::default() };
        change.draft(&fleet.path("case")).unwrap().write(&fleet.path("case")).unwrap();
        fleet.change();
    };
    switch(&[3], &[]);
    let past = Past::read(&fleet.path("bundles")).unwrap().unwrap();
    assert_eq!(past.timers_of(DeviceId(5)).revert_s, 40, "for a fleet that replaces this one");
    fleet.edit(REGISTER_FILE, ",40", ",30");
    fleet.change();
    switch(&[], &[3]);
    let part = &fleet.parts()[5];
    assert!(part.moved_in.contains_key(&DeviceId(5)) && part.earlier_timers[&BusId(5)].revert_s == 40);
}

#[test]
fn a_change_of_a_backup_allows_for_the_timers_and_devices_that_a_host_has_had_since() {
    let (fleet, address) = (Fleet::new(false), || "h3:7400".to_owned());
    let timers = [(address(), feederwide_node::Timers { revert_s: 120, write_delay_s: 10 })].into();
    fleet.change_after(Inquiry { running: [(address(), 1)].into(), timers, ..Inquiry::default() }).unwrap();
    let part = &fleet.parts()[3];
    assert!(part.shrunk_at.contains_key(&BusId(3)) && part.moved_in.contains_key(&DeviceId(3)));
    assert_eq!(part.earlier_timers[&BusId(3)].revert_s, 120);
}

#[test]
fn a_backup_from_before_a_host_has_joined_is_not_changed() {
    let fleet = Fleet::new(false);
    fleet.write("case/buses.csv", &(fleet.read("case/buses.csv") + "6,5,0.01,0.01,1,0.9,1.1\n"));
    let inquiry = Inquiry { known_hosts: [5, 6].map(HostId).into(), ..Inquiry::default() };
    assert_refused(fleet.change_after(inquiry), "which may run bus 6");
}

/// Bus 6 hangs from bus 1, and was given to h4. Returns the fleet with its bundles from before that, and what the hosts say.
fn restored_from_before_a_new_bus(has_standbys: bool, is_copied_back: bool) -> (Fleet, Inquiry) {
    let fleet = Fleet::new(has_standbys);
    let sites = (0..6).filter(|_| !is_copied_back).map(|host| format!("bundles/h{host}/sites.json"));
    let backup =
        Vec::from_iter(sites.chain(["bundles/roster.json".to_owned()]).map(|name| (fleet.read(&name), name)));
    fleet.write("case/buses.csv", &(fleet.read("case/buses.csv") + "6,1,0.01,0.01,1,0.9,1.1\n"));
    let placed = [(BusId(6), Host::parse("h4").unwrap())].into();
    fleet.change_by(Request { placed, ..Request::default() }).unwrap();
    let mut inquiry = Inquiry::default();
    for (host, part) in fleet.parts().into_iter().enumerate() {
        inquiry.running.insert(format!("h{host}:7400"), part.newest_revision());
        inquiry.own_buses.insert(format!("h{host}:7400"), part.own_buses());
        inquiry.shard_revisions.extend(part.failover.into_iter().flat_map(|plan| plan.revisions));
    }
    backup.iter().for_each(|(text, name)| fleet.write(name, text));
    (fleet, inquiry)
}

#[test]
fn a_bus_that_is_newer_than_a_backup_stays_on_its_host() {
    for (has_standbys, is_copied_back) in [(false, false), (true, false), (false, true), (true, true)] {
        let (fleet, inquiry) = restored_from_before_a_new_bus(has_standbys, is_copied_back);
        fleet.change_after(if is_copied_back { Inquiry::default() } else { inquiry }).unwrap();
        assert_eq!(fleet.parts()[4].home_buses().len(), 2, "{has_standbys}, {is_copied_back}");
    }
}

#[test]
fn so_does_one_that_is_switched_out_at_the_restore() {
    let fleet = Fleet::new(true);
    fleet.edit("case/switches.csv", "3,2,3,true", "3,2,3,false");
    fleet.change();
    fleet.edit("bundles/roster.json", r#""own_buses":[5]"#, r#""own_buses":[]"#);
    fleet.edit("case/switches.csv", "3,2,3,false", "3,2,3,true");
    fleet.change();
    assert_eq!(fleet.parts()[5].home_buses(), [BusId(5)]);
}

#[test]
fn a_host_that_is_silent_after_a_restore_loses_no_bus() {
    let (fleet, mut inquiry) = restored_from_before_a_new_bus(true, false);
    inquiry.running.remove("h4:7400");
    inquiry.own_buses.remove("h4:7400");
    assert_refused(fleet.change_after(inquiry), "lack bus 6. h4 may run it");
}

/// The new bus is taken out again, so that every shard is as in the backup.
#[test]
fn a_change_that_asks_the_hosts_mends_one_of_a_backup_that_could_not() {
    let (fleet, inquiry) = restored_from_before_a_new_bus(true, false);
    let running = inquiry.shard_revisions.clone();
    fleet.edit("case/buses.csv", "6,1,0.01,0.01,1,0.9,1.1\n", "");
    fleet.edit("case/buses.csv", "\n3,2,0.01,", "\n3,2,0.02,");
    fleet.change();
    fleet.change_after(inquiry).unwrap();
    assert_eq!(running.len(), 2);
    for (home, revision) in running {
        let plan = fleet.parts().swap_remove(home.0 as usize).failover.unwrap();
        assert!(plan.revisions.get(&home) > Some(&revision), "the shard of {home} goes back");
    }
}

#[test]
fn a_client_of_ieee_2030_5_cannot_be_untimed() {
    let fleet = Fleet::unprovisioned();
    let row = format!("1,1,csip,{},0.0.0.0:8443,", "A".repeat(40));
    fleet.write(REGISTER_FILE, &format!("device,bus,driver,serial,address,unit\n{row}\n"));
    let read = |control: &str| {
        let header = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,control";
        fleet.write("case/devices.csv", &format!("{header}\n1,1,solar,10,,0,1,1,{control}\n"));
        fleet.register(&fleet.case()).map(drop).map_err(|error| format!("{error:#}"))
    };
    assert_eq!(read("fixed"), Ok(()));
    assert!(read("untimed").unwrap_err().contains("has device 1 as `untimed`"));
}
