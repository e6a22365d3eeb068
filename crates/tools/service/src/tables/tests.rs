use super::*;

const NOW_S: i64 = 1_799_409_900;
const SAME_TIME: &str = "2027-01-08T12:05Z.csv";

fn with_tables(test: impl FnOnce(&Tables)) {
    let folder = tempfile::tempdir().unwrap();
    let [forecasts, memory] = ["forecasts", ".published"].map(|name| folder.path().join(name));
    [&forecasts, &memory].into_iter().try_for_each(fs::create_dir).unwrap();
    test(&Tables { forecasts: &forecasts, memory: &memory, lasts_s: 900 });
}

impl Tables<'_> {
    fn post(&self, csv: &str, from_s: Option<i64>, received_s: i64, waited_s: u64) -> Result<(), Useless> {
        let sent_at = self.clock().unwrap() - Duration::from_secs(waited_s);
        self.save(&Post { csv: csv.as_bytes(), from_s, received_s, sent_at }, |csv| csv != b"bad")
            .unwrap()
            .map(drop)
    }

    fn let_time_pass(&self) {
        let before = self.clock().unwrap();
        while self.clock().unwrap() <= before {}
    }

    fn put(&self, name: &str, csv: &str) {
        self.let_time_pass();
        draft(self.forecasts, csv.as_bytes()).unwrap().persist(self.forecasts.join(name)).unwrap();
    }

    fn serving_at(&self, unix_s: i64) -> String {
        let first = self.due_at(unix_s).tables.into_iter().next();
        first.map_or(String::new(), |table| fs::read_to_string(table.path).unwrap())
    }
}

#[test]
fn of_two_tables_for_one_time_the_one_that_came_later_serves() {
    with_tables(|tables| {
        tables.put(SAME_TIME, "first");
        tables.post("second", Some(NOW_S), NOW_S - 20, 0).unwrap();
        tables.let_time_pass();
        fs::set_permissions(tables.forecasts.join(SAME_TIME), fs::Permissions::from_mode(0o640)).unwrap();
        assert_eq!(tables.serving_at(NOW_S), "second");
        for (name, csv) in [(SAME_TIME, "third"), ("1799409900.csv", "fourth"), (SAME_TIME, "fifth")] {
            tables.put(name, csv);
            assert_eq!(tables.serving_at(NOW_S), csv);
        }
    });
}

#[test]
fn a_post_that_has_waited_replaces_no_table_that_came_meanwhile() {
    for (from_s, woken_s) in [(None, NOW_S), (None, NOW_S + 5), (Some(NOW_S), NOW_S + 5)] {
        with_tables(|tables| {
            tables.post("newer", from_s, NOW_S, 0).unwrap();
            assert_eq!(tables.post("older", from_s, woken_s, 3600), Err(Useless::Overtaken));
            assert_eq!(tables.serving_at(woken_s), "newer");
            assert_eq!(tables.post("newer", from_s, woken_s, 3600), Ok(()));
            assert_eq!(tables.post("for later", Some(NOW_S + 300), woken_s, 3600), Ok(()));
        });
    }
}

#[test]
fn a_post_is_refused_if_a_good_table_for_a_later_time_serves() {
    with_tables(|tables| {
        tables.put(SAME_TIME, "good");
        assert_eq!(tables.post("late", Some(NOW_S - 60), NOW_S, 0), Err(Useless::Outdated(NOW_S)));
        tables.put(SAME_TIME, "bad");
        assert_eq!(tables.post("late", Some(NOW_S - 60), NOW_S, 0), Ok(()));
        assert_eq!(tables.post("late", Some(NOW_S - 900), NOW_S, 0), Err(Useless::Spent));
    });
}

#[test]
fn a_clock_that_was_ahead_neither_deletes_a_post_nor_brings_a_replaced_one_back() {
    with_tables(|tables| {
        tables.post("for later", Some(NOW_S + 300), NOW_S, 0).unwrap();
        tables.post("older", None, NOW_S + 7200, 0).unwrap();
        tables.post("newer", None, NOW_S, 0).unwrap();
        assert_eq!([0, 300, 7200].map(|s| tables.serving_at(NOW_S + s)), ["newer", "for later", ""]);
        tables.drop_spent(NOW_S + 900);
        assert_eq!([0, 300].map(|s| tables.serving_at(NOW_S + s)), ["", "for later"]);
    });
}

#[test]
fn posts_serve_while_the_users_folder_is_missing_and_that_is_named() {
    with_tables(|tables| {
        fs::remove_dir(tables.forecasts).unwrap();
        tables.post("posted", None, NOW_S, 0).unwrap();
        assert_eq!(tables.serving_at(NOW_S), "posted");
        assert!(tables.due_at(NOW_S).problem.unwrap().to_string().ends_with("forecasts"));
    });
}

#[test]
fn a_latest_table_that_is_stamped_ahead_serves_from_when_it_came_or_is_named() {
    with_tables(|tables| {
        tables.put("latest.csv", "good");
        let (now, file) = (tables.clock().unwrap(), File::open(tables.forecasts.join("latest.csv")).unwrap());
        file.set_modified(now + Duration::from_secs(3600)).unwrap();
        let came_s = file.metadata().unwrap().ctime();
        assert_eq!(tables.serving_at(came_s), "good");
        assert!(tables.due_at(came_s - 360).problem.unwrap().to_string().contains("check the clocks"));
        tables.keep_latest(&tables.due_at(came_s).tables[0], b"good").unwrap();
        tables.post("newer", None, came_s + 3500, 0).unwrap();
        assert_eq!(tables.serving_at(came_s + 3700), "newer");
    });
}

#[test]
fn only_a_group_that_shares_the_folder_can_read_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let mode_within = |mode| {
        fs::set_permissions(&folder, fs::Permissions::from_mode(mode)).unwrap();
        draft(folder.path(), b"token").unwrap().path().metadata().unwrap().mode() & 0o777
    };
    assert_eq!([0o770, 0o755].map(mode_within), [0o640, 0o600]);
}

#[test]
fn a_dated_file_serves_on_if_a_bad_correction_takes_its_name() {
    with_tables(|tables| {
        tables.put("2027-01-08T12:00Z.csv", "older");
        tables.put(SAME_TIME, "good");
        tables.keep_latest(&tables.due_at(NOW_S).tables[0], b"good").unwrap();
        tables.put(SAME_TIME, "bad");
        assert_eq!(tables.due_at(NOW_S).tables[1].read().unwrap(), b"good");
        fs::remove_file(tables.forecasts.join(SAME_TIME)).unwrap();
        assert_eq!(tables.serving_at(NOW_S), "older");
    });
}
