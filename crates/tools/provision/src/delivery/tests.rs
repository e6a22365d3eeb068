use super::*;
use crate::{Division, Settings};
use feederwide_grid::generate::{Recipe, generate};
use std::process::Command;

/// Three hosts, n0 to n2. A host is a file that holds the last parcel which has reached it.
struct Fleet {
    dir: tempfile::TempDir,
    bundles: PathBuf,
}

impl Fleet {
    fn new() -> Self {
        let case = generate(&Recipe { buses: 9, depth: 3, sessions: 1, ..Recipe::default() }).unwrap();
        let dir = tempfile::tempdir().unwrap();
        let (division, bundles) =
            (Division::new(&case, Host::on_loopback(3, 0, 1)), dir.path().join("bundles"));
        division.unwrap().provision(&bundles, &Settings::default(), drop).unwrap();
        Self { dir, bundles }
    }

    fn script(&self, text: &str) -> String {
        format!("cd {}; {text}", self.dir.path().display())
    }

    fn run(&self, text: &str) {
        assert!(Command::new("sh").args(["-ec", &self.script(text)]).status().unwrap().success());
    }

    fn begin<'a>(&'a self, login: &'a str, wait_s: u64) -> Delivery<'a> {
        let [wait, pause] = [Duration::from_secs(wait_s), Duration::ZERO];
        Delivery::new(&self.bundles, login, Patience { until: Instant::now() + wait, login: wait, pause })
    }

    fn deliver(&self) {
        assert_eq!(finish(&mut self.begin(&self.script("cat > $NAME"), 100)), [""; 0]);
    }

    fn set_token(&self, token: &str) {
        fs::write(self.bundles.join("n1/token"), token).unwrap();
    }

    fn has(&self, file: &str, text: &str) -> bool {
        fs::read_to_string(self.dir.path().join(file)).is_ok_and(|own| own.contains(text))
    }
}

fn advance_until(delivery: &mut Delivery, is_so: impl Fn(&Delivery) -> bool) {
    while !is_so(delivery) && delivery.advance().unwrap().is_some() {
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Returns the hosts that lack their bundles.
fn finish<'a>(delivery: &'a mut Delivery) -> Vec<&'a str> {
    advance_until(delivery, |_| false);
    delivery.lacking().collect()
}

#[test]
fn an_edit_that_an_interrupted_delivery_has_installed_can_be_taken_back() {
    let fleet = Fleet::new();
    fleet.set_token("first");
    fleet.deliver();
    fleet.set_token("second");
    advance_until(&mut fleet.begin(&fleet.script("cat > $NAME; sleep 100"), 100), |_| {
        fleet.has("n1", "second")
    });
    fleet.set_token("first");
    fleet.deliver();
    assert!(fleet.has("n1", "first"));
}

#[test]
fn a_receipt_from_a_backup_is_not_believed() {
    for restore in ["rm -r bundles; cp -a backup bundles", "cp -a backup/. bundles"] {
        let fleet = Fleet::new();
        fleet.set_token("first");
        fleet.deliver();
        // A file's time of creation is only as fine as the kernel's tick.
        fleet.run("cp -a bundles backup; sleep 0.05");
        fleet.set_token("second");
        fleet.deliver();
        fleet.run(restore);
        fleet.deliver();
        assert!(fleet.has("n1", "first"), "{restore}");
    }
}

#[test]
fn a_slow_delivery_does_not_undo_a_later_one() {
    let fleet = Fleet::new();
    fleet.set_token("first");
    let logins =
        ["until [ -e go ]; do sleep 0.01; done; cat > $NAME", "cat > $NAME"].map(|it| fleet.script(it));
    let [mut slow, mut quick] = logins.each_ref().map(|login| fleet.begin(login, 100));
    slow.advance().unwrap();
    fleet.set_token("second");
    advance_until(&mut quick, |quick| quick.last.len() == 3);
    assert_eq!(quick.lacking().count(), 3);
    fleet.run("touch go");
    assert_eq!(finish(&mut slow), [""; 0]);
    assert!(fleet.has("n1", "second"));
    assert_eq!(finish(&mut quick), [""; 0]);
}

#[test]
fn a_login_that_hangs_holds_up_no_other_host_and_is_ended_with_all_that_it_has_started() {
    let fleet = Fleet::new();
    let login = "case $NAME in n0) flock held sh -c 'echo yes > hangs; sleep 1000' ;; n1) [ -e up ] || exit 1 ;; esac; cat > $NAME";
    let login = fleet.script(login);
    let mut delivery = fleet.begin(&login, 100);
    advance_until(&mut delivery, |it| it.last.len() == 2 && fleet.has("hangs", "yes"));
    fleet.run("touch up");
    advance_until(&mut delivery, |it| it.lacking().count() == 0);
    delivery.patience = Patience { until: Instant::now(), login: Duration::ZERO, ..delivery.patience };
    assert_eq!(finish(&mut delivery), ["n0"]);
    fleet.run("flock --timeout 100 held true");
}

#[test]
fn a_login_stays_in_the_process_group_that_the_terminal_reaches() {
    let fleet = Fleet::new();
    assert_eq!(finish(&mut fleet.begin(&fleet.script("cat /proc/$$/status > $NAME"), 100)), [""; 0]);
    assert!(fleet.has("n0", &format!("NSpgid:\t{}\n", rustix::process::getpgrp().as_raw_pid())));
}
