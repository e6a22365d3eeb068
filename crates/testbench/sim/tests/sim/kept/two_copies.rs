//! Without standbys, a host is replaced while it runs, and a disk that should remember that is old or full.

use super::{assert_recovers, assert_recovers_in_both_layouts, read, with_witnesses};
use feederwide_channel::Profile;
use feederwide_model::BusId;
use feederwide_record::Kind;
use feederwide_sim::{Trial, Verdict, trial};

/// Bus 0 comes back with a disk from before its commit, and then hears the former copy of bus 1. That copy has just been reloaded.
/// These are the runs in which it `had_caught_up` with bus 0 before that died, or else the others.
fn former_copies_beside_an_old_disk(had_caught_up: bool) -> Vec<Trial> {
    let run = |seed| {
        let (case, options) = read("former-copy-votes", with_witnesses(70, Profile::Radio, 2, seed));
        trial(&case, &options).unwrap()
    };
    let has_trigger = |trial: &Trial| {
        let times = |kind| crate::events(&trial.record, kind).filter(|row| row.bus == BusId(1));
        let starts_s = Vec::from_iter(times(Kind::Restart).map(|row| row.time_s));
        times(Kind::Forecast).any(|row| (starts_s[0]..starts_s[1]).contains(&row.time_s))
    };
    let runs = Vec::from_iter((471004497..471004537).map(run).filter(|it| has_trigger(it) == had_caught_up));
    assert!(runs.len() >= 5, "only {} runs have that timing", runs.len());
    runs
}

#[test]
fn a_former_copy_beside_an_old_disk_commits_only_on_votes_that_are_on_record() {
    for trial in former_copies_beside_an_old_disk(true) {
        assert_eq!(trial.findings, []);
        assert_eq!(trial.summary.sessions.last().unwrap().outcome, Verdict::Applied);
    }
    for Trial { findings, summary, .. } in former_copies_beside_an_old_disk(false) {
        assert!(findings.iter().all(|it| it.to_string().contains("took in an iterate")), "{findings:?}");
        assert_eq!(summary.sessions.last().unwrap().outcome, Verdict::Applied);
    }
}

#[test]
#[should_panic(expected = "took in an iterate that a newer one had replaced")]
fn known_issue_an_old_disk_takes_the_iterate_of_a_former_copy_that_had_not_caught_up() {
    former_copies_beside_an_old_disk(false).iter().for_each(|trial| assert_eq!(trial.findings, []));
}

/// The host of buses 0 and 1 is replaced while its only witness is down, and its wall clock is three hours behind.
#[test]
fn a_witness_with_an_old_disk_takes_no_former_copys_iterate() {
    assert_recovers("former-copy-beside-an-old-disk", with_witnesses(150, Profile::Field, 2, 471005680));
}

/// The former copy of bus 4 misses session 2, and is heard again once its only witness has been replaced from an old disk.
#[test]
fn a_former_copy_beside_a_replaced_witness_writes_no_old_setpoint() {
    assert_recovers("former-copy-beside-a-replaced-witness", with_witnesses(300, Profile::Lan, 5, 471008247));
}

/// The centre's disk fills as it commits. Its host is replaced in that changeover, which the former copy finishes. The successor
/// can save the commit only two sessions later, as it is replaced in turn, and then releases for it.
#[test]
#[should_panic(expected = "dropped its setpoints, although its disk was sound")]
fn known_issue_a_host_that_is_replaced_twice_on_a_full_disk_drops_its_setpoints() {
    assert_recovers("two-copies-on-a-full-disk", with_witnesses(150, Profile::Uniform, 2, 471009157));
}

/// Both hosts are replaced, and their successors are paused before they catch up. A former copy votes meanwhile.
#[test]
fn a_former_copys_vote_does_not_make_a_survivor_of_its_paused_successor() {
    assert_recovers("paused-successors", with_witnesses(70, Profile::Field, 2, 471006868));
}

/// Both copies start with the epoch 0 while their only witness is down, and two reloads have raised that of the former.
#[test]
fn a_former_copy_that_has_never_joined_leaves_the_neighbour_to_its_successor() {
    assert_recovers_in_both_layouts(
        "former-copy-after-reloads",
        with_witnesses(150, Profile::Bursty, 2, 571003566),
    );
}

/// The successor hears the decision before it has a lease, and dies as it releases. The centre loses its disk.
#[test]
fn a_former_copy_lets_no_wiped_centre_commit_a_session_again() {
    assert_recovers("former-copy-outlives-its-successor", with_witnesses(300, Profile::Field, 2, 571008397));
}

/// Neither replaced host has a device. Each former copy has heard of its successor before it meets a wiped neighbour.
#[test]
fn a_copy_that_knows_of_another_does_not_speak_for_a_restarted_neighbour() {
    assert_recovers("former-copy-that-has-been-told", with_witnesses(70, Profile::Bursty, 2, 5400000180));
    assert_recovers("former-copy-between-wiped-hosts", with_witnesses(2, Profile::Field, 3, 2321000023));
}

/// Every host comes back with an old disk, a second after the replacement. The successor is paused, and has marked no device.
#[test]
#[should_panic(expected = "took in an iterate that a newer one had replaced")]
fn known_issue_a_former_copy_is_believed_while_its_successor_is_paused() {
    assert_recovers("former-copy-among-old-disks", with_witnesses(2, Profile::Field, 5, 671034535));
}

/// The replaced host has only the source bus, so no mark can show it a successor.
#[test]
fn a_host_without_devices_releases_nothing_beside_its_former_copy() {
    let options = with_witnesses(70, Profile::Radio, 2, 3400002321);
    assert_recovers(
        "former-copy-without-devices",
        super::Options { layout: super::LinkLayout::Real, ..options },
    );
}
