//! A case that is run a few trees at a time.

use feederwide_grid::generate::{Recipe, generate_trees};
use feederwide_grid::progress::UNWATCHED;
use feederwide_model::HostId;
use feederwide_record::{Allowances, verify_folder};
use feederwide_sim::{Faults, Options, Summary, record};

#[test]
fn its_record_is_that_of_one_fleet_with_the_same_faults() {
    let recipe = Recipe { buses: 63, depth: 5, sessions: 2, start_hour: 8.0, ..Recipe::default() };
    let case = generate_trees(&recipe, 3).unwrap().with_persistence_forecasts();
    let script = "fault = [
        { session = 1, after_s = 100, who = { machine = 20 }, do = { kind = 'kill' } },
        { session = 1, after_s = 100, who = { share = 0.1 }, do = { kind = 'unreachable' } },
    ]";
    let [whole, in_parts] = [63, 1].map(|buses_at_once| {
        let (faults, folder) = (Faults::Scripted(script.parse().unwrap()), tempfile::tempdir().unwrap());
        let options =
            Options { buses_at_once, faults, machines: Some(24), failover: true, ..Options::default() };
        let summary = record(&case, &options, folder.path(), UNWATCHED).unwrap();
        let verdict = verify_folder(&case, folder.path(), &Allowances::read(folder.path()).unwrap()).unwrap();
        assert_eq!((verdict.breaches, summary.applied(), summary.hosts.len()), (vec![], 6, 24));
        assert_eq!(verdict.served, summary.served);
        assert_eq!(Vec::from_iter(summary.takeovers.iter().map(|one| one.home)), [HostId(20)]);
        summary
    });
    let counts = |summary: &Summary| {
        Vec::from_iter(summary.served.iter().map(|row| (row.devices.hidden, row.devices.served)))
    };
    assert_eq!(counts(&whole), counts(&in_parts));
    assert!((in_parts.plant.bill.money / whole.plant.bill.money - 1.0).abs() < 0.01);
    let spread = |summary: &Summary| {
        let group = &summary.fault_times.shards[0].group;
        group.iter().max().unwrap().0 - group.iter().min().unwrap().0
    };
    assert!(spread(&in_parts) < 12 && spread(&whole) > 16, "a part has groups of its own");
}
