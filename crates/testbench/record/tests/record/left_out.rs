//! Sessions that leave a device out: what the recorder writes, and what `verify` makes of it.

use crate::script::Script;
use crate::{with_fault, with_faults};
use feederwide_model::{BusId, Session};
use feederwide_record::{
    Allowances, AssumedRow, EventRow, FallbackRow, Hit, Kind, Record, SetpointRow, verify_folder,
};

/// Session 2 leaves out the device that prefers to inject most. Its cap is 0.
fn script() -> Script {
    let script = Script::new();
    let ranges = &script.case.conditions(Session(2)).ranges;
    let largest = (0..ranges.len()).max_by(|&a, &b| ranges[a].p_ref.total_cmp(&ranges[b].p_ref));
    Script { left_out: largest, ..script }
}

#[track_caller]
fn assert_found(allowances: Allowances, words: &str, plant: impl FnOnce(&mut Record)) {
    let breaches = script().verdict(allowances, plant).breaches;
    assert!(breaches.iter().any(|breach| breach.detail.contains(words)), "{breaches:#?}");
}

#[test]
fn the_files_name_the_device_and_when_it_fell_back_and_the_optimum_is_without_it() {
    let script = script();
    let folder = script.files();
    let (bus, device) = script.case.network().devices()[script.left_out.unwrap()];
    let (record, bus, device) =
        (Record::read(folder.path()).unwrap(), script.case.sites()[bus].bus, device.id);
    assert_eq!(record.assumed, [AssumedRow::new(Session(2), bus, Some(device))]);
    assert_eq!(record.fallbacks, [FallbackRow { time_s: 311.0, device }]);

    let verdict = verify_folder(&script.case, folder.path(), &with_faults()).unwrap();
    assert_eq!(verdict.breaches, []);
    let row = &verdict.sessions[1];
    assert_eq!((row.left_out, row.seconds), (1, Some(12.0)));
    assert!(row.gap_percent.unwrap().abs() < 1e-3, "{row:?}");
}

#[test]
fn it_must_have_fallen_back_before_its_bus_applies() {
    assert_found(with_faults(), "still held an older setpoint", |record| record.fallbacks[0].time_s = 312.5);
    assert_found(with_faults(), "still held an older setpoint", |record| record.fallbacks.clear());
}

/// Session 2 is decided at 302 s and applied at 312 s. It counts on a device that is hidden from 301 to 400 s.
#[test]
fn one_that_is_lost_after_its_vote_must_have_too_and_makes_nothing_late() {
    let script = Script::new();
    let (bus, device) = script.case.network().devices()[0];
    let verdict = |time_s| {
        let mut fault = with_fault(Hit::Device, script.case.sites()[bus].bus, 301.0);
        let outages = fault.fault_times.iter_mut().flat_map(|times| times.by_bus.values_mut().flatten());
        outages.for_each(|outage| outage.until_s = Some(400.0));
        script.verdict(fault, |record| {
            let told = record
                .setpoints
                .iter_mut()
                .filter(|row| (row.device, row.session) == (device.id, Session(2)));
            told.for_each(|row| row.time_s = Some(401.0));
            record.fallbacks.push(FallbackRow { time_s, device: device.id });
        })
    };
    assert_eq!((verdict(311.0).breaches, verdict(311.0).sessions[1].seconds), (vec![], Some(12.0)));
    assert!(
        verdict(340.0).breaches.iter().any(|breach| breach.detail.contains("still held an older setpoint"))
    );
}

#[test]
fn it_must_get_no_setpoint() {
    assert_found(with_faults(), "yet has a setpoint", |record| {
        let last = *record.setpoints.last().unwrap();
        record.setpoints.push(SetpointRow { device: record.fallbacks[0].device, ..last })
    });
}

#[test]
fn the_record_must_say_that_it_was_left_out() {
    assert_found(with_faults(), "lacks the committed setpoint", |record| record.assumed.clear());
}

#[test]
fn only_a_fault_excuses_it() {
    assert_found(Allowances::default(), "was left out, although nothing had failed", |_| {});
    assert_found(Allowances::default(), "fell back at 311.000 s, although nothing had failed", |_| {});
}

#[test]
fn only_a_fault_at_its_bus_and_time_excuses_it() {
    let script = script();
    let bus = script.case.sites()[script.case.network().devices()[script.left_out.unwrap()].0].bus;
    assert_eq!(script.verdict(with_fault(Hit::Device, bus, 300.0), |_| {}).breaches, []);
    assert_found(with_fault(Hit::Device, BusId(bus.0 + 1), 300.0), "was left out", |_| {});
    assert_found(with_fault(Hit::Device, bus, 200.0), "was left out", |_| {});
    assert_found(with_fault(Hit::Forecast, bus, 300.0), "was left out", |_| {});
    assert_found(with_fault(Hit::Device, bus, 300.0), "fell back at 100.000 s", |record| {
        record.fallbacks.push(FallbackRow { time_s: 100.0, ..record.fallbacks[0] })
    });
}

/// The bus releases for session 1 at 11 s and for session 2 at 311 s. That is decided at 310 s.
#[test]
fn a_fault_excuses_an_earlier_fallback_only_if_that_is_the_release_for_its_session() {
    let script = script();
    let (bus, device) = script.case.network().devices()[script.left_out.unwrap()];
    let is_found = |time_s: f64, is_told: bool| {
        let fault = with_fault(Hit::Device, script.case.sites()[bus].bus, 350.0);
        let verdict = script.verdict(fault, |record| {
            record.fallbacks[0].time_s = time_s;
            let own = record.setpoints.iter_mut().filter(|row| row.device == device.id && !is_told);
            own.for_each(|row| row.time_s = None);
        });
        verdict.breaches.iter().any(|breach| breach.detail.contains("fell back"))
    };
    assert!(!is_found(311.0, true) && !is_found(310.5, true) && !is_found(11.0, false));
    assert!(is_found(309.0, true) && is_found(11.0, true) && is_found(100.0, false) && is_found(313.0, true));
}

/// The device is released at 11 s. The decision of session 2 is dated at the vote of the centre, at 302 s.
#[test]
fn a_release_stays_the_fallback_if_the_old_setpoint_arrives_only_after_the_decision() {
    let script = script();
    let (bus, device) = script.case.network().devices()[script.left_out.unwrap()];
    let is_found = |time_s: f64, told_s: f64| {
        let fault = with_fault(Hit::Device, script.case.sites()[bus].bus, 350.0);
        let verdict = script.verdict(fault, |record| {
            record.fallbacks.push(FallbackRow { time_s, device: device.id });
            let own = record.setpoints.iter_mut().filter(|row| row.device == device.id);
            own.for_each(|row| row.time_s = Some(told_s));
        });
        verdict.breaches.iter().any(|breach| breach.detail.contains("fell back"))
    };
    assert!(!is_found(11.0, 302.5));
    assert!(is_found(11.0, 301.5) && is_found(100.0, 302.5));
}

/// The device is told session 1 at 12 s. Its bus is stopped, and releases for that session again at 200 s.
#[test]
fn a_second_release_is_the_fallback_only_after_a_reload_that_no_setpoint_has_followed() {
    let script = script();
    let bus = script.case.sites()[script.case.network().devices()[script.left_out.unwrap()].0].bus;
    let is_found_after = |stopped: BusId, stopped_s: f64, reason: &str, down_s: f64| {
        let verdict = script.verdict(with_fault(Hit::Device, bus, 350.0), |record| {
            record.fallbacks[0].time_s = 200.0;
            let release = record.events.iter().find(|row| row.bus == bus && row.kind == Kind::Release);
            let again = EventRow { time_s: 200.0, ..release.unwrap().clone() };
            let crash = EventRow::new(stopped_s, stopped, Kind::Crash, None);
            let restart = EventRow::new(stopped_s + down_s, stopped, Kind::Restart, None);
            record.events.extend([EventRow { reason: Some(reason.into()), ..crash }, restart, again]);
        });
        verdict.breaches.iter().any(|breach| breach.detail.contains("fell back"))
    };
    let is_found = |stopped, stopped_s, reason| is_found_after(stopped, stopped_s, reason, 0.0);
    assert!(!is_found(bus, 100.0, "lease") && is_found_after(bus, 100.0, "lease", 0.1));
    assert!(is_found(bus, 100.0, "kill") && is_found(BusId(bus.0 + 1), 100.0, "lease"));
    assert!(is_found(bus, 11.5, "lease") && is_found(bus, 250.0, "lease"));
}

/// Session 2 is decided at 310 s, and the device is released at 311 s.
#[test]
fn a_release_may_be_in_no_log_only_if_it_was_owed_and_its_bus_was_killed_at_once() {
    let script = script();
    let bus = script.case.sites()[script.case.network().devices()[script.left_out.unwrap()].0].bus;
    let is_found = |fell_s: f64, stopped: BusId, stopped_s: f64, reason: &str| {
        let verdict = script.verdict(with_fault(Hit::Device, bus, 350.0), |record| {
            record.fallbacks[0].time_s = fell_s;
            let is_move = |row: &EventRow| matches!(row.kind, Kind::Release | Kind::Apply);
            record.events.retain(|row| !(row.bus == bus && row.time_s > 300.0 && is_move(row)));
            let crash = EventRow::new(stopped_s, stopped, Kind::Crash, None);
            record.events.push(EventRow { reason: Some(reason.into()), ..crash });
        });
        verdict.breaches.iter().any(|breach| breach.detail.contains("fell back"))
    };
    assert!(!is_found(311.0, bus, 311.1, "kill"));
    assert!(is_found(311.0, bus, 313.0, "kill") && is_found(311.0, bus, 311.1, "pause"));
    assert!(is_found(311.0, BusId(bus.0 + 1), 311.1, "kill"));
    assert!(is_found(200.0, bus, 200.1, "kill"), "it has released for session 1 long before");
}

/// The bus applies session 1 at 12 s.
#[test]
fn with_standbys_another_hosts_fault_excuses_it_only_while_its_bus_changes_hands() {
    let script = script();
    let bus = script.case.sites()[script.case.network().devices()[script.left_out.unwrap()].0].bus;
    let is_found = |fault_s: f64, started: Option<(f64, BusId)>| {
        let allowances = crate::with_standbys(&[1], fault_s..fault_s + 1.0);
        let start = started.map(|(time_s, bus)| EventRow::new(time_s, bus, Kind::Restart, None));
        let verdict = script.verdict(allowances, |record| record.events.extend(start));
        verdict.breaches.iter().any(|breach| breach.detail.contains("was left out"))
    };
    assert!(!is_found(290.0, Some((295.0, bus))));
    assert!(is_found(290.0, None) && is_found(290.0, Some((295.0, BusId(bus.0 + 1)))));
    assert!(is_found(290.0, Some((0.5, bus))) && is_found(100.0, Some((295.0, bus))));
}
