//! The predicted data bill against the simulator.

use feederwide_bench::budget::{bills, describe};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_grid::generate::{Recipe, generate};
use feederwide_provision::{Division, Host};
use feederwide_record::Record;
use feederwide_sim::Options;

/// If this fails after a change of the protocol, fit the rates in `budget.rs` again.
#[test]
fn each_host_s_bill_is_near_what_the_simulator_counts() {
    let (machines, sessions) = (7, 4);
    let case = generate(&Recipe { buses: 420, depth: 25, sessions, ..Recipe::default() }).unwrap();
    let options = Options {
        links: Profile::Field,
        layout: LinkLayout::Real,
        machines: Some(machines),
        failover: true,
        ..Options::default()
    };
    let (_, summary) = feederwide_sim::run(&case, &options, Record::default()).unwrap();
    let division = Division::new(&case, Host::on_loopback(machines, 0, 1)).unwrap().with_standbys().unwrap();
    assert_eq!(summary.hosts.len(), machines);
    for (bill, cost) in bills(&division).into_iter().zip(summary.hosts) {
        let counted_gb = cost.data_bytes() as f64 / sessions as f64 * 288.0 * 30.0 / 1e9;
        assert!(
            (0.5..2.0).contains(&(bill.fleet_gb / counted_gb)),
            "{bill:?} against {counted_gb} GB: {cost:?}"
        );
    }
}

#[test]
fn a_host_with_too_many_buses_is_warned_of() {
    let case = generate(&Recipe { buses: 30_000, sessions: 1, ..Recipe::default() }).unwrap();
    let is_warned = |count| {
        let lines = describe(&Division::new(&case, Host::on_loopback(count, 0, 1)).unwrap());
        lines.iter().any(|line| line.starts_with("warning"))
    };
    assert_eq!([1, 30].map(is_warned), [true, false]);
}
