use super::*;
use feederwide_controller::LinkKeys;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::transaction::Transaction;
use feederwide_model::BusId;
use feederwide_node::{Keys, Part};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::PermissionsExt;

fn case() -> Case {
    generate(&Recipe { buses: 40, depth: 6, sessions: 2, ..Recipe::default() }).unwrap()
}

fn provision(dir: &Path) -> Vec<Bundle> {
    let case = case();
    let division = Division::new(&case, Host::parse_list("ash\nelm\noak").unwrap()).unwrap();
    let written = division.provision(dir, &Settings::default(), |bundle| bundle).unwrap();
    written.iter().map(|bundle| Bundle::read(&bundle.dir).unwrap()).collect()
}

/// The keys at each end of each link, as they are on disk now.
fn ends(bundles: &[Bundle]) -> BTreeMap<(BusId, BusId), LinkKeys> {
    let buses = bundles.iter().flat_map(|bundle| Keys::read(&bundle.dir).unwrap().links);
    buses.flat_map(|(bus, links)| links.into_iter().map(move |(other, keys)| ((bus, other), keys))).collect()
}

fn rotate(dir: &Path) -> Result<RotationStep> {
    let mut transaction = Transaction::begin("rotate-keys", "", &[dir], &|_| Ok(()))?.unwrap();
    let rotation = Rotation::plan(dir)?;
    rotation.write(&mut transaction)?;
    transaction.commit("", &|_| Ok(()))?;
    Ok(rotation.step)
}

#[test]
fn a_bundle_tells_of_its_own_buses_and_their_neighbours_only() {
    let dir = tempfile::tempdir().unwrap();
    let bundles = provision(dir.path());
    assert_eq!(bundles.iter().map(|bundle| bundle.part.sites.len()).sum::<usize>(), 40);
    for bundle in bundles {
        let own: BTreeSet<_> = bundle.part.sites.iter().map(|site| site.bus).collect();
        let adjacent: BTreeSet<_> =
            bundle.part.sites.iter().flat_map(|site| site.neighbours.clone()).collect();
        assert!(bundle.keys.links.keys().eq(&own));
        assert!(bundle.part.peers.keys().eq(adjacent.difference(&own)));
        let forecasts = fs::read_to_string(bundle.dir.join(FORECASTS_FILE)).unwrap();
        let rows = forecasts.lines().flat_map(|line| serde_json::from_str::<Submission>(line).unwrap().rows);
        assert_eq!(rows.map(|row| row.bus).collect::<BTreeSet<_>>(), own);
        for secret in ["keys.json", "host-keys.json", "token", "deposit-secret.json"] {
            assert_eq!(fs::metadata(bundle.dir.join(secret)).unwrap().permissions().mode() & 0o077, 0);
        }
    }
}

#[test]
fn every_file_of_keys_is_a_keyring_that_a_rotation_renews() {
    let dir = tempfile::tempdir().unwrap();
    let bundles = provision(dir.path());
    let in_use = || -> Vec<_> {
        let files = bundles.iter().flat_map(|bundle| fs::read_dir(&bundle.dir).unwrap());
        let paths = files.map(|file| file.unwrap().path());
        let keyrings = paths.filter(|path| path.to_str().unwrap().ends_with("keys.json")).map(|path| {
            serde_json::from_slice::<BTreeMap<u32, BTreeMap<u32, LinkKeys>>>(&fs::read(&path).unwrap())
                .unwrap_or_else(|error| panic!("{}: {error}", path.display()))
        });
        keyrings
            .flat_map(BTreeMap::into_values)
            .flat_map(BTreeMap::into_values)
            .map(|keys| keys.current)
            .collect()
    };
    let before = in_use();
    while rotate(dir.path()).unwrap() != RotationStep::Retire {}
    let after = in_use();
    assert!(!after.is_empty() && after.iter().all(|key| !before.contains(key)));
}

#[test]
fn a_fleet_that_is_provisioned_anew_keeps_its_cut_unless_its_hosts_differ() {
    let (dir, case) = (tempfile::tempdir().unwrap(), case());
    let bundles = provision(dir.path());
    let anew = |list| Division::keeping_cut(&case, Host::parse_list(list).unwrap(), dir.path()).unwrap();
    let of_oak = anew("oak\nelm\nash").hosts_with_buses().remove(0).buses;
    assert_eq!(BTreeSet::from_iter(of_oak), BTreeSet::from_iter(bundles[2].part.home_buses()));
    assert_eq!(anew("oak\nelm").host_of(), partition(case.network(), 2));
}

#[test]
fn each_fleet_has_a_number_of_its_own() {
    let numbers = || {
        let dir = tempfile::tempdir().unwrap();
        BTreeSet::from_iter(provision(dir.path()).iter().map(|bundle| bundle.part.fleet))
    };
    assert_eq!(numbers().union(&numbers()).count(), 2);
}

#[test]
fn a_fleet_in_memory_is_changed_like_one_on_disk_and_repeats_itself() {
    let chain = Chain::new();
    let (before, occasion) = (chain.case(), Occasion::real());
    chain.edit("switches.csv", "3,2,3,true", "3,2,3,false");
    let [first, second] = [(); 2].map(|()| {
        let division = Division::new(&before, Host::parse_list("ash\nelm").unwrap()).unwrap().at(occasion);
        let mut fleet = Fleet::new(&division, &Settings::default(), Default::default());
        assert_eq!(fleet.change(&before, &BTreeMap::new(), Grouping::Keep, occasion).unwrap(), []);
        assert!(!fleet.change(&chain.case(), &BTreeMap::new(), Grouping::Keep, occasion).unwrap().is_empty());
        Vec::from_iter(fleet.bundles.into_values().map(|bundle| (bundle.part, bundle.keys)))
    });
    assert_eq!(first, second);
    for (on_disk, (part, _)) in chain.change().iter().zip(&first) {
        assert_eq!((&on_disk.sites, &on_disk.unsupplied), (&part.sites, &part.unsupplied));
    }
}

#[test]
fn each_link_has_a_key_of_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let ends = ends(&provision(dir.path()));
    assert!(ends.iter().all(|(&(bus, other), keys)| ends[&(other, bus)].accepts(keys)));
    assert_eq!(ends.values().map(|keys| keys.current.0).collect::<BTreeSet<_>>().len(), 39);
}

#[test]
fn ends_that_are_one_step_of_a_rotation_apart_understand_each_other() {
    let dir = tempfile::tempdir().unwrap();
    let bundles = provision(dir.path());
    let original = ends(&bundles);
    for step in [RotationStep::Offer, RotationStep::Switch, RotationStep::Retire] {
        let before = ends(&bundles);
        assert_eq!(rotate(dir.path()).unwrap(), step);
        let after = ends(&bundles);
        for (&(bus, other), ahead) in &after {
            let (behind, level) = (&before[&(other, bus)], &after[&(other, bus)]);
            assert!(ahead.accepts(behind) && behind.accepts(ahead) && ahead.accepts(level), "{step:?}");
        }
    }
    assert!(ends(&bundles).iter().all(|(link, keys)| !keys.accepts(&original[link])));
}

#[test]
fn a_rotation_begins_anew_if_its_progress_is_from_a_backup_and_its_keys_are_not() {
    for case in 0..12 {
        let (steps_before, steps_since, is_one_old) = (1 + case % 2, 1 + case / 2 % 3, case >= 6);
        let dir = tempfile::tempdir().unwrap();
        let bundles = provision(dir.path());
        (0..steps_before).for_each(|_| _ = rotate(dir.path()).unwrap());
        let files = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
        let of_one = ["keys.json", "host-keys.json"].map(|name| bundles[0].dir.join(name));
        let files = files.chain(of_one.into_iter().filter(|_| is_one_old));
        let backup = Vec::from_iter(files.filter_map(|path| Some((fs::read(&path).ok()?, path))));
        (0..steps_since).for_each(|_| _ = rotate(dir.path()).unwrap());
        backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        let lost = ends(&bundles);
        while rotate(dir.path()).unwrap() != RotationStep::Retire {}
        for (link, keys) in ends(&bundles) {
            assert!(!lost[&link].accepts(&keys), "{steps_before} steps, and {steps_since} since");
        }
    }
}

#[test]
fn a_change_leaves_each_host_at_its_own_step_of_a_rotation() {
    for (steps, behind) in (0..3).flat_map(|steps| (0..3).map(move |behind| (steps, behind))) {
        let dir = tempfile::tempdir().unwrap();
        let bundles = provision(dir.path());
        (0..steps).for_each(|_| _ = rotate(dir.path()).unwrap());
        let earlier = Keys::read(&bundles[behind].dir).unwrap();
        rotate(dir.path()).unwrap();
        earlier.write(&bundles[behind].dir).unwrap();
        assert_eq!(change_to(&case(), dir.path()), 0, "host {behind} is still at step {steps}");
    }
}

#[test]
fn a_rotation_needs_every_bundle() {
    let dir = tempfile::tempdir().unwrap();
    let bundle = &provision(dir.path())[1].dir;
    feederwide_node::Keys::default().write(bundle).unwrap();
    assert!(rotate(dir.path()).unwrap_err().to_string().contains("each end of the link"));
    fs::remove_dir_all(bundle).unwrap();
    assert!(rotate(dir.path()).unwrap_err().to_string().contains(bundle.to_str().unwrap()));
}

#[test]
fn with_standbys_no_host_holds_the_whole_network_and_every_shard_outlives_its_home() {
    let case = generate(&Recipe { buses: 40, depth: 6, sessions: 1, ..Recipe::default() }).unwrap();
    for count in 3..10 {
        let division = Division::new(&case, Host::on_loopback(count, 0, 1)).unwrap().with_standbys().unwrap();
        assert!(division.most_exposed().1 < 40, "{count} hosts");
        assert!(division.groups.iter().all(|group| group.has_standbys() && group.seats() == count.min(7)));
    }
}

fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Brings the bundles into line with the case, and returns how many hosts that affects.
fn change(dir: &Path) -> usize {
    change_to(&case(), dir)
}

fn change_to(case: &Case, dir: &Path) -> usize {
    let update = Update::plan(case, dir, &Request::default()).unwrap();
    let mut transaction = Transaction::begin("change", "", &[dir], &|_| Ok(())).unwrap().unwrap();
    update.write(&mut transaction).unwrap();
    transaction.commit("", &|_| Ok(())).unwrap();
    update.effects().count()
}

/// A chain of five buses on two hosts. Bus 4 has an inverter with a cap of 6 kW. Switch 1 feeds bus 1, switch 3
/// feeds bus 3, and tie 9 could feed bus 4 from the source.
struct Chain(tempfile::TempDir);

impl Chain {
    fn new() -> Self {
        let chain = Self(tempfile::tempdir().unwrap());
        let lines = (1..5).map(|bus| format!("{bus},{},0.01,0.01,1,0.9,1.1\n", bus - 1));
        let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n".to_owned();
        let switches = "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n\
            1,0,1,true,0.01,0.01,1\n3,2,3,true,0.01,0.01,1\n9,0,4,false,0.01,0.01,1\n";
        fs::create_dir(chain.path("case")).unwrap();
        fs::write(chain.path("case/buses.csv"), buses + &String::from_iter(lines)).unwrap();
        fs::write(chain.path("case/switches.csv"), switches).unwrap();
        chain.set_cap(6);
        chain.provision("bundles", Past::default());
        chain
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn case(&self) -> Case {
        Case::read_without_sessions(&self.path("case")).unwrap()
    }

    fn provision(&self, name: &str, past: Past) {
        let (case, hosts) = (self.case(), Host::parse_list("ash\nelm").unwrap());
        let division = Division::new(&case, hosts).unwrap().after(past);
        division.provision(&self.path(name), &Settings::default(), drop).unwrap();
    }

    fn provision_anew(&self) {
        let past = Past::read(&self.path("bundles")).unwrap().unwrap();
        fs::remove_dir_all(self.path("bundles")).unwrap();
        self.provision("bundles", past);
    }

    /// Brings the bundles into line with the case, and returns the buses that they give a first parent, with that.
    fn first_parents(&self) -> Vec<(u64, u64)> {
        let all = self.change().into_iter().flat_map(|part| part.first_parents);
        Vec::from_iter(BTreeSet::from_iter(all.map(|(bus, parent)| (bus.0, parent.0))))
    }

    fn set_cap(&self, cap_kw: u32) {
        let header = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,fallback_kw";
        fs::write(self.path("case/devices.csv"), format!("{header}\n7,4,solar,60,,0,1,1,{cap_kw}\n"))
            .unwrap();
    }

    /// Gives the host of a bus a driver with this timer. Returns its settings' file, and what that held before.
    fn set_timer(&self, bus: u64, revert_s: u16) -> (PathBuf, String) {
        let has_bus = |dir: &PathBuf| Part::read(dir).unwrap().home_buses().contains(&BusId(bus));
        let path = bundles_in(&self.path("bundles"))
            .unwrap()
            .into_iter()
            .find(has_bus)
            .unwrap()
            .join(feederwide_node::CONFIG_FILE);
        let before = fs::read_to_string(&path).unwrap();
        let driver = format!("\"sunspec\"\nrevert_s = {revert_s}\nunits = []");
        fs::write(&path, before.replace("\"advisory\"", &driver)).unwrap();
        (path, before)
    }

    /// Brings the bundles into line with the case, and returns the buses that they give an earlier timer, with that.
    fn earlier_timers(&self) -> Vec<(u64, u16)> {
        let all = self.change().into_iter().flat_map(|part| part.earlier_timers);
        Vec::from_iter(BTreeSet::from_iter(all.map(|(bus, timers)| (bus.0, timers.revert_s))))
    }

    /// Replaces a text in a file of the case.
    fn edit(&self, file: &str, old: &str, new: &str) {
        let path = self.path("case").join(file);
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(old));
        fs::write(path, text.replace(old, new)).unwrap();
    }

    /// Brings the bundles into line with the case, and returns their parts.
    fn change(&self) -> Vec<Part> {
        let dir = self.path("bundles");
        change_to(&self.case(), &dir);
        assert_eq!(change_to(&self.case(), &dir), 0, "nothing is left to change");
        let hosts = hosts_in(&dir).unwrap().into_iter().filter(|host| !host.is_retired());
        hosts.map(|host| Part::read(&dir.join(host.name)).unwrap()).collect()
    }
}

#[test]
fn the_bus_next_to_removed_ones_waits_for_their_devices() {
    for is_at_once in [true, false] {
        let chain = Chain::new();
        chain.set_timer(4, 180);
        chain.edit("devices.csv", "7,4,solar,60,,0,1,1,6\n", "");
        if !is_at_once {
            chain.change();
        }
        fs::remove_file(chain.path("case/switches.csv")).unwrap();
        chain.edit("buses.csv", "3,2,0.01,0.01,1,0.9,1.1\n4,3,0.01,0.01,1,0.9,1.1\n", "");
        let shrunk = chain.change().into_iter().flat_map(|part| part.shrunk_at.into_keys());
        assert_eq!(Vec::from_iter(shrunk), [BusId(2)], "{is_at_once}");
        assert_eq!(chain.earlier_timers(), [(2, 180)], "{is_at_once}");
    }
}

/// It may be removed first, by a change of its own. The last change shows that the note is kept.
#[test]
fn bundles_remember_that_a_device_has_come_from_another_bus() {
    for (is_at_once, id) in [(true, 7), (true, 8), (false, 7)] {
        let chain = Chain::new();
        chain.edit("devices.csv", "fallback_kw\n", "fallback_kw\n5,2,solar,60,,0,1,1,6\n");
        assert!(chain.change().iter().all(|part| part.moved_in.is_empty()));
        chain.edit("devices.csv", "7,4,solar,60,,0,1,1,6\n", "");
        if !is_at_once {
            chain.change();
        }
        chain.edit("devices.csv", "fallback_kw\n", &format!("fallback_kw\n{id},1,solar,60,,0,1,1,6\n"));
        let revision = chain.change().iter().find_map(|part| part.revisions.get(&BusId(1)).copied());
        chain.edit("buses.csv", "1,0,0.01,0.01,1,0.9,", "1,0,0.01,0.01,1,0.8,");
        let moved = chain.change().into_iter().flat_map(|part| part.moved_in);
        assert_eq!(Vec::from_iter(moved), [(DeviceId(id), revision.unwrap())]);
    }
}

#[test]
fn removing_a_device_leaves_the_bus_of_a_new_one_alone() {
    let chain = Chain::new();
    chain.edit("devices.csv", "fallback_kw\n", "fallback_kw\n8,1,solar,60,,0,1,1,6\n");
    let revision = |parts: &[Part]| parts.iter().find_map(|part| part.revisions.get(&BusId(1)).copied());
    let added = revision(&chain.change());
    chain.edit("devices.csv", "7,4,solar,60,,0,1,1,6\n", "");
    assert_eq!(revision(&chain.change()), added);
}

#[test]
#[should_panic(expected = "it may be the same")]
fn known_issue_a_device_that_is_added_before_it_is_removed_does_not_count_as_moved() {
    let chain = Chain::new();
    chain.edit("devices.csv", "fallback_kw\n", "fallback_kw\n8,1,solar,60,,0,1,1,6\n");
    chain.change();
    chain.edit("devices.csv", "7,4,solar,60,,0,1,1,6\n", "");
    assert!(chain.change().iter().any(|part| !part.moved_in.is_empty()), "it may be the same");
}

/// Before the former host has got the move, the new bus is switched out and in, or the fleet is provisioned anew.
#[test]
fn a_move_outlasts_a_switching_and_a_new_fleet() {
    for is_provisioned in [false, true] {
        let chain = Chain::new();
        chain.set_timer(4, 180);
        chain.edit("devices.csv", "7,4,", "7,1,");
        chain.change();
        if is_provisioned {
            chain.provision_anew();
        } else {
            chain.edit("switches.csv", "1,0,1,true", "1,0,1,false");
            chain.change();
            chain.edit("switches.csv", "1,0,1,false", "1,0,1,true");
        }
        let moved = chain.change().into_iter().flat_map(|part| part.moved_in.into_keys());
        assert_eq!(Vec::from_iter(moved), [DeviceId(7)], "{is_provisioned}");
        assert_eq!(chain.earlier_timers()[0], (1, 180), "{is_provisioned}");
    }
}

/// The former host goes back to `advisory` once the device is removed.
#[test]
fn bundles_tell_the_timer_of_a_device_s_former_host() {
    for is_at_once in [true, false] {
        let chain = Chain::new();
        let (path, advisory) = chain.set_timer(4, 180);
        chain.edit("devices.csv", "7,4,solar,60,,0,1,1,6\n", "");
        if !is_at_once {
            assert_eq!(chain.earlier_timers(), [(4, 180)]);
            fs::write(&path, advisory).unwrap();
        }
        chain.edit("devices.csv", "fallback_kw\n", "fallback_kw\n7,1,solar,60,,0,1,1,6\n");
        assert_eq!(chain.earlier_timers(), [(1, 180), (4, 180)], "{is_at_once}");
    }
}

#[test]
fn a_new_fleet_notes_the_devices_that_have_come_from_another_host() {
    for (listed, moved) in [("ash\nelm", vec![]), ("elm\nash", vec![(DeviceId(7), 0)])] {
        let chain = Chain::new();
        chain.set_timer(4, 180);
        let (case, past) = (chain.case(), Past::read(&chain.path("bundles")).unwrap().unwrap());
        fs::remove_dir_all(chain.path("bundles")).unwrap();
        let division = Division::new(&case, Host::parse_list(listed).unwrap()).unwrap().after(past);
        division.provision(&chain.path("bundles"), &Settings::default(), drop).unwrap();
        assert_eq!(Vec::from_iter(chain.change().into_iter().flat_map(|part| part.moved_in)), moved);
        assert_eq!(chain.earlier_timers(), [(4, 180)][..moved.len()]);
    }
}

/// It goes as bus 4 is switched out, meanwhile, or as that is switched in again.
#[test]
fn a_bus_that_is_switched_out_remembers_that_it_has_lost_a_device() {
    for removed_in in 0..3 {
        let chain = Chain::new();
        chain.edit("switches.csv", "3,2,3,true", "3,2,3,false");
        let change = |number| {
            if number == removed_in {
                chain.edit("devices.csv", "7,4,solar,60,,0,1,1,6\n", "");
            }
            chain.change()
        };
        change(0);
        change(1);
        chain.edit("switches.csv", "3,2,3,false", "3,2,3,true");
        let shrunk = change(2).into_iter().flat_map(|part| part.shrunk_at.into_keys());
        assert_eq!(Vec::from_iter(shrunk), [BusId(4)], "{removed_in}");
    }
}

/// The host of buses 3 and 4 retires with them, or keeps the source.
#[test]
fn buses_that_are_removed_with_a_device_are_released_and_told_like_a_section_without_supply() {
    for (hosts, is_retired) in [([vec![0, 1, 2], vec![3, 4]], true), ([vec![1, 2], vec![0, 3, 4]], false)] {
        let chain = Chain::new();
        let (case, mut listed) = (chain.case(), Host::parse_list("ash\nelm").unwrap());
        for (host, buses) in listed.iter_mut().zip(hosts) {
            host.buses = buses.into_iter().map(BusId).collect();
        }
        let elm = listed[1].address.clone();
        fs::remove_dir_all(chain.path("bundles")).unwrap();
        Division::new(&case, listed)
            .unwrap()
            .provision(&chain.path("bundles"), &Settings::default(), drop)
            .unwrap();
        chain.edit("devices.csv", "7,4,solar,60,,0,1,1,6\n", "");
        fs::remove_file(chain.path("case/switches.csv")).unwrap();
        chain.edit("buses.csv", "3,2,0.01,0.01,1,0.9,1.1\n4,3,0.01,0.01,1,0.9,1.1\n", "");
        let parts = chain.change();
        let told =
            parts[0].former_links.iter().flat_map(|link| link.hosts.values().map(|host| (link.child, host)));
        assert_eq!(Vec::from_iter(told), [(BusId(3), &elm)]);
        assert!(is_retired || (parts[1].unsupplied.contains(&BusId(4)) && parts[1].former_sites.is_empty()));
        let ash = Bundle::read(&chain.path("bundles/ash")).unwrap();
        assert!(ash.keys.links[&BusId(2)].contains_key(&BusId(3)));
    }
}

/// Bus 3 is switched out, comes back fed from bus 4, and is then fed as at first.
#[test]
fn a_bundle_tells_which_buses_are_fed_over_another_line_than_at_first() {
    let chain = Chain::new();
    chain.edit("switches.csv", "3,2,3,true", "3,2,3,false");
    chain.change();
    let buses = fs::read(chain.path("case/buses.csv")).unwrap();
    chain.edit("switches.csv", "9,0,4,false", "9,0,4,true");
    chain.edit("buses.csv", "\n3,2,", "\n3,4,");
    chain.edit("buses.csv", "\n4,3,", "\n4,0,");
    assert_eq!(chain.first_parents(), [(3, 2), (4, 3)]);
    chain.edit("switches.csv", "9,0,4,true", "9,0,4,false");
    chain.edit("switches.csv", "3,2,3,false", "3,2,3,true");
    fs::write(chain.path("case/buses.csv"), buses).unwrap();
    assert_eq!(chain.first_parents(), []);
}

/// A new fleet begins while bus 3 is switched out. It is provisioned anew while bus 4 feeds that.
#[test]
fn provisioning_keeps_the_first_parents() {
    let chain = Chain::new();
    chain.edit("switches.csv", "3,2,3,true", "3,2,3,false");
    fs::remove_dir_all(chain.path("bundles")).unwrap();
    chain.provision("bundles", Past::default());
    chain.edit("switches.csv", "9,0,4,false", "9,0,4,true");
    chain.edit("buses.csv", "\n3,2,", "\n3,4,");
    chain.edit("buses.csv", "\n4,3,", "\n4,0,");
    assert_eq!(chain.first_parents(), [(3, 2), (4, 3)]);
    chain.provision_anew();
    assert_eq!(chain.first_parents(), [(3, 2), (4, 3)]);
}

#[test]
fn a_retired_hosts_folder_names_no_first_parent() {
    let chain = Chain::new();
    fs::create_dir(chain.path("bundles/.retired-1-oak")).unwrap();
    let sites = r#"{"sites": [], "first_parents": {"2": 0}}"#;
    fs::write(chain.path("bundles/.retired-1-oak/sites.json"), sites).unwrap();
    chain.provision_anew();
    assert_eq!(chain.first_parents(), []);
}

#[test]
fn a_bus_that_is_put_into_a_line_leaves_its_meter_on_the_feed() {
    let chain = Chain::new();
    chain.edit("buses.csv", "\n2,1,", "\n5,1,0.01,0.01,1,0.9,1.1\n2,5,");
    assert_eq!(chain.first_parents(), []);
}

/// Makes a change that alters the second site in the `former` bundle of a `host`, and returns its revision.
fn alter(dir: &Path, host: &Bundle, mut former: Part) -> u64 {
    former.sites[1].v_max_pu += 0.01;
    former.write(&host.dir).unwrap();
    assert_eq!(change(dir), 1);
    Part::read(&host.dir).unwrap().revisions[&former.sites[1].bus]
}

#[test]
fn a_bundle_tells_which_change_last_altered_each_bus() {
    let dir = tempfile::tempdir().unwrap();
    let bundles = provision(dir.path());
    let revisions = || Vec::from_iter(bundles.iter().flat_map(|one| Part::read(&one.dir).unwrap().revisions));
    let mut expected = Vec::new();
    assert_eq!(revisions(), expected);
    for host in &bundles {
        let (bus, earliest) = (host.part.sites[1].bus, unix_ms());
        let revision = alter(dir.path(), host, host.part.clone());
        assert!(revision >= earliest && expected.iter().all(|&(_, earlier)| earlier < revision));
        expected.push((bus, revision));
        assert_eq!(revisions(), expected);
    }
}

#[test]
fn a_clock_that_has_gone_back_lowers_no_revision() {
    let dir = tempfile::tempdir().unwrap();
    let host = &provision(dir.path())[0];
    let (mut former, ahead) = (host.part.clone(), unix_ms() + 86_400_000);
    former.revisions.insert(former.sites[0].bus, ahead);
    assert_eq!(alter(dir.path(), host, former), ahead + 1);
}

#[test]
fn without_the_old_bundles_any_device_may_come_from_another_host() {
    let case = case();
    let division = Division::new(&case, Host::on_loopback(3, 0, 1)).unwrap().after(Past::unknown());
    let moved =
        division.bundles("".as_ref(), &Settings::default()).into_iter().flat_map(|it| it.part.moved_in);
    let all = case.network().devices().iter().map(|(_, device)| (device.id, 0));
    assert_eq!(BTreeMap::from_iter(moved), BTreeMap::from_iter(all));
}

/// The bundles are put back after the first change.
#[test]
fn bundles_from_a_backup_use_no_revision_again() {
    let (dir, case) = (tempfile::tempdir().unwrap(), case());
    let division = Division::new(&case, Host::on_loopback(5, 0, 1)).unwrap().with_standbys().unwrap();
    let bundles = division.provision(dir.path(), &Settings::default(), |bundle| bundle).unwrap();
    let host = &bundles[0];
    let [first, second] = [0, 1].map(|place| {
        let bus = host.part.home_buses()[place];
        for backup in &bundles {
            let mut former = backup.part.clone();
            former.sites.iter_mut().filter(|site| site.bus == bus).for_each(|site| site.v_max_pu += 0.01);
            former.write(&backup.dir).unwrap();
        }
        // A revision is a time in milliseconds.
        std::thread::sleep(std::time::Duration::from_millis(2));
        change(dir.path());
        let Part { revisions, failover, .. } = Part::read(&host.dir).unwrap();
        (revisions[&bus], failover.map(|plan| plan.revisions[&plan.host]))
    });
    assert!(second.0 > first.0 && second.1 > first.1, "the second change has a higher revision");
}

#[test]
fn a_load_that_a_case_leaves_out_later_gets_a_row_with_zero() {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in [
        (
            "buses",
            "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,1,,,,1,1,0\n1,0,1,0.1,0.1,,0.9,1.1,",
        ),
        (
            "devices",
            "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,1,solar,5,,0,1,1",
        ),
        ("sessions", "session,energy_price,loss_price\n1,70,50\n2,70,50"),
        (
            "forecast",
            "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,,1,9,0,,\n1,1,0,1,0,,0,0\n2,1,0,1,0,,0,0",
        ),
    ] {
        fs::write(dir.path().join(format!("{name}.csv")), text).unwrap();
    }
    let case = Case::read(dir.path()).unwrap();
    let second = Division::new(&case, Host::on_loopback(1, 0, 1)).unwrap().submission(Session(2), &[0, 1]);
    second.check_loads(&[(BusId(1), None)].into()).unwrap();
}
