//! What the simulator and `verify` make of sessions that go round a dark site.

use crate::{on_machines, passed, script, sunny, with_script};
use feederwide_channel::LinkLayout;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::{DeviceKind, Policy, Session};
use feederwide_record::{EventRow, Kind, Record, Verdict, verify};
use feederwide_sim::{Options, Trial};
use std::sync::LazyLock;

/// Two sites are cut off for good. Their devices linger in sessions 2 and 3, and no longer in session 4.
static RUN: LazyLock<(Case, Options, Trial)> = LazyLock::new(|| {
    let recipe = Recipe { buses: 70, depth: 14, sessions: 4, start_hour: 8.0, ..Recipe::default() };
    let case = generate(&recipe).unwrap().with_solar_fallback(0.0015);
    let fault = script("who = { machines = [4, 5] }; session = 1; after_s = 170", "'site_cut_off'");
    let options = Options { layout: LinkLayout::Real, ..on_machines(14, &fault) };
    let trial = passed(&case, &options);
    (case, options, trial)
});

fn verdict(tamper: impl FnOnce(&mut Record)) -> Verdict {
    let (case, options, trial) = &*RUN;
    let mut record = trial.record.clone();
    tamper(&mut record);
    verify(case, &record, &trial.summary.allowances(options)).unwrap()
}

#[track_caller]
fn assert_found(words: &str, tamper: impl FnOnce(&mut Record)) {
    let breaches = verdict(tamper).breaches;
    assert!(breaches.iter().any(|breach| breach.detail.contains(words)), "{breaches:#?}");
}

#[test]
fn they_are_not_late_for_their_buffers() {
    let summary = &RUN.2.summary;
    assert!(summary.served[1].devices.left_out > 0);
    assert_eq!(summary.applied(), 4);
    assert!(verdict(|_| {}).sessions.iter().all(|row| row.is_on_time() && !row.late));
}

#[test]
fn a_site_that_has_long_been_dark_excuses_no_late_bus_elsewhere() {
    assert_found("not applied everywhere", |record| {
        let is_it = |row: &&mut EventRow| (row.kind, row.session) == (Kind::Apply, Some(Session(2)));
        record.events.iter_mut().filter(is_it).for_each(|row| row.time_s += 60.0);
    });
}

#[test]
fn a_buffer_is_needless_beside_a_bus_that_releases_at_once() {
    assert_found("was left out, although", |record| {
        let release = |bus| EventRow::new(320.0, bus, Kind::Release, Some(Session(2)));
        record.events.extend(record.assumed.iter().map(|row| release(row.bus)));
    });
}

#[test]
fn so_is_one_that_outlasts_every_setpoint() {
    assert_found("was left out, although", |record| {
        let again = Vec::from_iter(record.assumed.iter().copied().filter(|row| row.session == Session(2)));
        let is_left_out = |bus| again.iter().any(|row| row.bus == bus);
        record.events.retain(|row| {
            row.time_s < 300.0 || !matches!(row.kind, Kind::Release | Kind::Apply) || !is_left_out(row.bus)
        });
        for mut row in again {
            row.session = Session(4);
            record.assumed.push(row);
        }
    });
}

#[test]
fn a_restart_long_ago_does_not_excuse_a_range_that_holds_the_last_setpoint() {
    let case = sunny(30, 6, 5);
    let calm = passed(&case, &Options::default()).record;
    let rating = |id| case.network().devices()[case.network().device_index(id).unwrap()].1.s_max_mva;
    let first = calm.setpoints.iter().filter(|row| row.session == Session(1));
    let reactive = first.filter(|row| row.setpoint.q < -0.3 * rating(row.device));
    let told = reactive.min_by(|a, b| rating(a.device).total_cmp(&rating(b.device))).unwrap();
    let (device, q) = (told.device, told.setpoint.q / 2.0);
    let faults =
        script(&format!("who = {{ devices = [{device}] }}; session = 1; after_s = 290"), "'unreachable'")
            + &script("who = 'all'; session = 2; after_s = 90; for_s = 1", "'kill'");
    let options = Options { policy: Policy::BestEffort, ..with_script(&faults) };
    let Trial { mut record, summary, .. } = passed(&case, &options);
    let row = record.assumed.iter_mut().find(|row| (row.session, row.device) == (Session(5), Some(device)));
    row.unwrap().range.as_mut().unwrap().q_mvar = [q.min(0.0), q.max(0.0)];
    let breaches = verify(&case, &record, &summary.allowances(&options)).unwrap().breaches;
    assert!(breaches.iter().any(|breach| breach.detail.contains("is wider than")), "{breaches:#?}");
}

/// Its hosts see what they would if their disks were old, and a later commit had given it any setpoint.
#[test]
fn a_whole_rating_is_excused_after_a_restart_of_the_whole_tree_but_not_of_one_bus_before_the_first_commit() {
    let recipe = Recipe { buses: 12, depth: 4, sessions: 2, start_hour: 8.0, ..Recipe::default() };
    let case = generate(&recipe).unwrap();
    let (bus, device) = *case.network().devices().iter().find(|(_, one)| one.q_per_p.is_none()).unwrap();
    let is_excused = |who: &str, keys: &str, others: &str| {
        let lost = script(&format!("who = {{ devices = [{}] }}; {keys}", device.id), "'unreachable'");
        let killed = script(&format!("who = {who}; {keys}; for_s = 1"), "'kill'");
        let options = with_script(&(lost + &killed + others));
        let Trial { mut record, summary, .. } = passed(&case, &options);
        record.assumed[0].range.as_mut().unwrap().q_mvar = [-device.s_max_mva, device.s_max_mva];
        let breaches = verify(&case, &record, &summary.allowances(&options)).unwrap().breaches;
        !breaches.iter().any(|breach| breach.detail.contains("is wider than"))
    };
    let (own, late) = (format!("{{ buses = [{}] }}", case.sites()[bus].bus), "session = 1; after_s = 290");
    assert!(is_excused("'all'", late, ""));
    assert!(!is_excused(&own, "session = 1", ""));
    let paused = script("who = 'all'; session = 1; after_s = 200; for_s = 1", "'pause'");
    assert!(!is_excused(&own, late, &paused), "a bus that was only paused is a survivor");
}

/// No meter reports an overload, so its host has never had it shed.
#[test]
#[should_panic(expected = "is proved up to its full export")]
fn known_issue_a_silent_battery_with_a_curve_is_taken_to_have_shed() {
    let case = sunny(70, 8, 2).with_curves();
    let mut devices = case.network().devices().iter().map(|(_, device)| device);
    let battery = devices.find(|device| device.kind == DeviceKind::Battery).unwrap();
    let keys = format!("who = {{ devices = [{}] }}; session = 1; after_s = 290", battery.id);
    let record = passed(&case, &with_script(&script(&keys, "'unreachable'"))).record;
    let range = record.assumed.iter().find(|row| row.device == Some(battery.id)).unwrap().range.unwrap();
    let most_mw = range.p_mw[1] + range.to_held.p.max(0.0);
    assert!(most_mw < 0.99 * battery.most_p(), "it is proved up to its full export");
}
