use super::*;
use feederwide_provision::{Former, Renumbering};
use std::path::Path;

/// The start of an hour.
const START_S: i64 = 1_799_409_600;

/// Hosts in virtual time, and the service's folder.
struct Scene {
    hosts: Vec<Host>,
    now_s: i64,
    service_ahead_s: i64,
    keep_days: u16,
    renumberings: Renumberings,
    memory: tempfile::TempDir,
}

#[derive(Default)]
struct Host {
    name: &'static str,
    /// The plant that it drives, which loses 1 kWh in each step.
    device: Option<u64>,
    rows: Vec<Row>,
    ahead_s: i64,
    is_silent: bool,
    dropped_until_s: i64,
    begun_s: i64,
}

impl Hosts for Scene {
    fn list(&self) -> Vec<(&str, BTreeSet<DeviceId>)> {
        self.hosts.iter().map(|host| (host.name, host.device.map(DeviceId).into_iter().collect())).collect()
    }

    fn devices_at(&self, place: usize) -> Vec<(DeviceId, u64, &'static str)> {
        Vec::from_iter(self.hosts[place].device.map(|device| (DeviceId(device), 1, "solar")))
    }

    fn fetch(
        &self,
        places: &[usize],
        span: &Range<i64>,
        _: i64,
        only: Option<DeviceId>,
    ) -> Result<Vec<Result<Account>>> {
        let account = |host: &Host| {
            let is_wanted =
                |row: &&Row| span.contains(&row.unix_s) && only.is_none_or(|only| only == row.device);
            let rows = host.rows.iter().filter(is_wanted).cloned().collect();
            (!host.is_silent)
                .then_some(Account {
                    rows,
                    now_s: self.now_s + host.ahead_s,
                    dropped_until_s: host.dropped_until_s,
                    begun_s: host.begun_s,
                })
                .context("no answer")
        };
        Ok(places.iter().map(|&place| account(&self.hosts[place])).collect())
    }

    fn now_s(&self) -> i64 {
        self.now_s + self.service_ahead_s
    }

    fn renumberings(&self) -> &Renumberings {
        &self.renumberings
    }
}

impl Scene {
    fn new() -> Self {
        let hosts =
            [("a", 1), ("b", 2)].map(|(name, device)| Host { name, device: Some(device), ..Host::default() });
        Self {
            hosts: hosts.into(),
            now_s: START_S,
            service_ahead_s: 0,
            keep_days: 1,
            renumberings: Renumberings::default(),
            memory: tempfile::tempdir().unwrap(),
        }
    }

    /// Returns whether every host has answered.
    fn archive(&self) -> bool {
        let archive = Archive::open(self.memory.path()).unwrap();
        archive.drop_old(self.now_s(), self.keep_days).unwrap();
        archive.follow(&self.renumberings).unwrap();
        archive.extend(self).is_ok()
    }

    fn pass(&mut self, steps: usize) {
        for _ in 0..steps {
            for Host { device, rows, ahead_s, .. } in &mut self.hosts {
                let row =
                    |device| format!("{},{device},1,solar,setpoint,900,1,8,4,4,1,1", self.now_s + *ahead_s);
                let csv =
                    format!("{}\n{}", feederwide_node::ACCOUNT_COLUMNS, device.map(row).unwrap_or_default());
                rows.extend(rows_of(csv.as_bytes()).unwrap());
            }
            self.now_s += STEP_S;
        }
    }

    fn run(&mut self, steps: usize) {
        for _ in 0..steps {
            self.pass(1);
            self.archive();
        }
    }

    fn lose_disks(&mut self) {
        for host in &mut self.hosts {
            (host.rows, host.begun_s) = (Vec::new(), self.now_s + host.ahead_s);
        }
    }

    /// What plant 1 has lost in these hours, and what is named as missing.
    fn ask_in(&self, memory: &Path, hours: Range<i64>) -> (f64, Vec<String>) {
        let span = START_S + hours.start * HOUR_S..START_S + hours.end * HOUR_S;
        let question = Question { span, step_s: STEP_S, devices: [DeviceId(1)].into() };
        let totals = question.answer_from(self, memory, std::io::sink()).unwrap();
        (totals.curtailed_kwh.values().sum(), totals.missing.into_keys().collect())
    }

    fn ask(&self, hours: Range<i64>) -> (f64, Vec<String>) {
        self.ask_in(self.memory.path(), hours)
    }

    /// The same as fairness counts it.
    fn counted_kwh(&self) -> f64 {
        losses(self.memory.path()).unwrap().0[&(DeviceId(1), feederwide_grid::fairness::Rule::Evened)]
            .curtailed_kwh
    }
}

#[test]
fn an_hour_is_closed_only_once_it_has_ended_for_its_host() {
    for (service_ahead_s, host_ahead_s) in [(2 * HOUR_S, 0), (730 * DAY_S, 0), (0, -2 * STEP_S)] {
        let mut scene = Scene::new();
        (scene.service_ahead_s, scene.hosts[0].ahead_s) = (service_ahead_s, host_ahead_s);
        scene.run(1);
        scene.service_ahead_s = 0;
        scene.run(6);
        scene.lose_disks();
        assert_eq!(scene.ask(0..1), (4.0, vec![]));
    }
}

#[test]
fn hours_that_were_closed_while_all_clocks_were_ahead_are_fetched_again() {
    let mut scene = Scene::new();
    scene.now_s += 2 * HOUR_S;
    scene.archive();
    scene.now_s = START_S;
    scene.run(5);
    scene.lose_disks();
    assert_eq!(scene.ask(0..1), (4.0, vec![]));
}

#[test]
fn an_hour_that_an_earlier_release_stored_too_soon_is_mended_and_counts_once() {
    let mut scene = Scene::new();
    scene.pass(1);
    scene.now_s += HOUR_S;
    scene.archive();
    scene.now_s -= HOUR_S;
    let file = rusqlite::Connection::open(scene.memory.path().join("archive.db")).unwrap();
    file.execute_batch("DROP TABLE closed; DROP TABLE filled").unwrap();
    scene.pass(4);
    assert_eq!(scene.ask(0..1), (4.0, vec![]));
    scene.run(2);
    scene.lose_disks();
    assert_eq!((scene.ask(0..1), scene.counted_kwh()), ((4.0, vec![]), 4.0));
}

#[test]
fn old_hours_go_as_new_ones_come_and_not_as_a_clock_leaps() {
    let mut scene = Scene::new();
    scene.run(5);
    scene.lose_disks();
    scene.service_ahead_s = 730 * DAY_S;
    scene.run(2);
    scene.service_ahead_s = 0;
    assert_eq!(scene.ask(0..1), (4.0, vec![]));
    scene.pass(4 * 25);
    scene.run(3);
    scene.lose_disks();
    assert_eq!([0..3, 3..27].map(|hours| scene.ask(hours).0), [0.0, 96.0]);
}

#[test]
fn a_host_that_drives_the_device_no_more_is_asked_and_archived() {
    for device_of_b in [1, 2] {
        let mut scene = Scene::new();
        scene.run(2);
        (scene.hosts[0].device, scene.hosts[1].device) = (None, Some(device_of_b));
        assert_eq!(scene.ask(0..1), (2.0, vec![]));
        scene.hosts[1].device = None;
        scene.run(3);
        scene.hosts[0].is_silent = true;
        assert_eq!(scene.ask(0..1), (2.0, vec![]));
    }
}

#[test]
fn a_host_with_a_new_name_counts_once() {
    let mut scene = Scene::new();
    scene.run(5);
    scene.hosts[0].name = "c";
    assert_eq!(scene.ask(0..1), (4.0, vec![]));
    scene.run(1);
    assert_eq!((scene.ask(0..2), scene.counted_kwh()), ((6.0, vec![]), 4.0));
}

#[test]
fn without_any_one_source_the_answer_is_the_same_or_names_the_gap() {
    let mut scene = Scene::new();
    scene.run(6);
    for (place, name) in ["a", "b"].into_iter().enumerate() {
        scene.hosts[place].is_silent = true;
        assert_eq!((scene.ask(0..1), scene.ask(0..2).1), ((4.0, vec![]), vec![name.to_owned()]));
        (scene.hosts[place].is_silent, scene.hosts[place].ahead_s) = (false, HOUR_S);
        assert_eq!(scene.ask(0..2).1, [name]);
        scene.hosts[place].ahead_s = 0;
    }
    assert_eq!(scene.ask_in(&scene.memory.path().join("archive.db"), 0..1).1, ["the archive"]);
    scene.pass(4);
    scene.hosts[0].is_silent = true;
    assert!(!scene.archive());
}

#[test]
fn hours_that_a_host_dropped_before_they_were_archived_are_named() {
    let mut scene = Scene::new();
    scene.run(5);
    scene.pass(4 * 30);
    scene.hosts[0].rows.drain(..4 * 28);
    scene.hosts[0].dropped_until_s = START_S + 28 * HOUR_S;
    assert_eq!(scene.ask(27..29), (4.0, vec!["a".to_owned()]));
    scene.run(2);
    scene.lose_disks();
    assert_eq!([scene.ask(27..29), scene.ask(28..29)], [(4.0, vec!["a".to_owned()]), (4.0, vec![])]);
}

#[test]
fn an_hour_that_both_copies_archive_counts_once_towards_a_plant_s_loss() {
    let folder = tempfile::tempdir().unwrap();
    let (archive, header) = (Archive::open(folder.path()).unwrap(), feederwide_node::ACCOUNT_COLUMNS);
    for (hour_s, curtailed_kwh) in [(0, 0), (HOUR_S, 1), (HOUR_S, 1)] {
        let csv = format!("{header}\n{hour_s},7,1,solar,session,900,1,4,0,0,{curtailed_kwh},1");
        archive
            .store("a", hour_s..hour_s + HOUR_S, &rows_of(csv.as_bytes()).unwrap(), &Renumberings::default())
            .unwrap();
    }
    let share =
        losses(folder.path()).unwrap().0[&(DeviceId(7), feederwide_grid::fairness::Rule::Evened)].share();
    assert!((0.5..0.501).contains(&share), "{share}");
}

#[test]
fn a_host_that_is_away_for_the_services_first_days_is_archived_whole() {
    let mut scene = Scene { keep_days: 366, ..Scene::new() };
    scene.hosts[0].is_silent = true;
    scene.run(1);
    scene.pass(4 * 26);
    scene.hosts[0].is_silent = false;
    scene.run(3);
    scene.lose_disks();
    assert_eq!(scene.ask(0..1), (4.0, vec![]));
}

#[test]
fn sun_beyond_a_plants_own_limit_is_no_loss_for_fairness() {
    let mut scene = Scene::new();
    let table =
        feederwide_node::Submission::from_csv(&Default::default(), b"bus,device,p_kw,p_max_kw\n1,1,8,5");
    Archive::open(scene.memory.path()).unwrap().note_own_limits(&table.unwrap()).unwrap();
    scene.run(5);
    assert_eq!((scene.ask(0..1).0, scene.counted_kwh()), (4.0, 1.0));
}

#[test]
fn an_answer_in_other_steps_names_the_hours_that_only_the_archive_has() {
    let mut scene = Scene::new();
    scene.run(6);
    let question = Question { span: START_S..START_S + HOUR_S, step_s: 300, devices: [DeviceId(1)].into() };
    let missing = |scene: &Scene| {
        Vec::from_iter(
            question.answer_from(scene, scene.memory.path(), std::io::sink()).unwrap().missing.into_keys(),
        )
    };
    assert!(missing(&scene).is_empty());
    scene.lose_disks();
    assert_eq!(missing(&scene), ["a"]);
}

#[test]
fn time_that_is_lost_with_a_disk_before_it_is_archived_is_named_from_then_on() {
    let mut scene = Scene::new();
    scene.run(7);
    scene.lose_disks();
    for steps in [0, 3, 8] {
        scene.run(steps);
        let named = [0..1, 1..2, 2..3].map(|hours| scene.ask(hours).1.len());
        assert_eq!(named, [0, 1, 0], "after {steps} steps");
    }
    assert_eq!((scene.ask(0..2).0, scene.counted_kwh().round()), (5.0, 13.0));
}

#[test]
fn a_lost_disk_is_named_for_a_device_that_it_had_only_just_begun_to_drive_and_in_any_steps() {
    let mut scene = Scene::new();
    let device = scene.hosts[0].device.take();
    scene.run(5);
    scene.hosts[0].device = device;
    scene.pass(4);
    scene.lose_disks();
    scene.run(6);
    for step_s in [300, STEP_S, HOUR_S] {
        let span = START_S + HOUR_S..START_S + 2 * HOUR_S;
        let question = Question { span, step_s, devices: [DeviceId(1)].into() };
        let totals = question.answer_from(&scene, scene.memory.path(), std::io::sink()).unwrap();
        assert!(totals.missing.contains_key("a"), "{step_s}");
    }
}

#[test]
fn the_last_hour_of_a_retired_host_is_named_if_it_may_have_driven_the_device() {
    for has_stood_in in [true, false] {
        let mut scene = Scene::new();
        scene.run(5);
        if has_stood_in {
            (scene.hosts[0].device, scene.hosts[1].device) = (None, Some(1));
        }
        scene.pass(1);
        scene.hosts[0].device = Some(1);
        scene.hosts.pop();
        scene.run(8);
        let named = [0..1, 1..2, 2..3].map(|hours| scene.ask(hours).1.len());
        assert_eq!(named, [0, has_stood_in.into(), 0]);
    }
}

#[test]
fn a_renumbered_device_keeps_its_own_past() {
    let former = |successor: Option<u64>| Former { successor: successor.map(DeviceId), bus: None };
    for (successor, has_archive) in [(Some(2), true), (Some(2), false), (None, true)] {
        let mut scene = Scene::new();
        let go_on = if has_archive { Scene::run } else { Scene::pass };
        (scene.hosts[0].device, scene.hosts[1].device) = (None, Some(1));
        go_on(&mut scene, 3);
        scene.hosts[0].device = Some(7);
        go_on(&mut scene, 3);
        let devices = [(DeviceId(1), former(successor)), (DeviceId(7), former(Some(1)))].into();
        scene.renumberings.0.push(Renumbering { unix_s: scene.now_s, devices });
        (scene.hosts[0].device, scene.hosts[1].device) = (Some(1), Some(2));
        go_on(&mut scene, 3);
        match successor {
            Some(_) => assert_eq!(scene.ask(0..2), (5.0, vec![]), "the other plant's past"),
            None => assert_eq!(scene.ask(0..2).1, ["device 1"]),
        }
        assert!(!has_archive || (4.9..5.1).contains(&scene.counted_kwh()), "{}", scene.counted_kwh());
    }
}

#[test]
fn a_new_host_has_lost_nothing() {
    let mut scene = Scene::new();
    scene.now_s += 2 * STEP_S;
    scene.lose_disks();
    scene.run(8);
    assert_eq!(scene.ask(0..2), (6.0, vec![]));
}

#[test]
fn time_that_is_lost_with_a_disk_is_named_without_an_archive_if_publish_has_met_the_host() {
    let mut scene = Scene::new();
    let mut memory = feederwide_publish::Memory::open(scene.memory.path()).unwrap();
    scene.hosts[0].ahead_s = 50;
    scene.lose_disks();
    memory.note_met(["a"].into_iter(), scene.now_s as f64).unwrap();
    scene.pass(7);
    assert_eq!(scene.ask(-1..2).1, [""; 0], "a new disk has lost nothing");
    scene.lose_disks();
    assert_eq!([-1..0, 0..2].map(|hours| scene.ask(hours).1), [&[][..], &["a"]], "the gap is named");
}
