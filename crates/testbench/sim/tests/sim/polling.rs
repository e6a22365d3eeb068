//! Devices whose clients poll for their controls.

use crate::clean_sweep;
use crate::seeds::mixed_scenario;
use feederwide_grid::Case;
use feederwide_record::Promise;
use feederwide_sim::{Faults, Finding, Options, as_shipped, trial};
use rayon::prelude::*;
use std::time::Duration;

fn polling(seed: u64, poll_s: u64) -> (Case, Options) {
    let (case, options) = mixed_scenario(seed);
    let mut options = Options { period: Duration::from_secs(300), ..as_shipped(&case, options) };
    options.devices.set_poll(Duration::from_secs(poll_s));
    (case, options)
}

#[test]
fn clients_that_poll_as_often_as_they_are_asked_keep_every_promise_through_faults() {
    let totals = clean_sweep(0..12, |seed| polling(seed, 10));
    assert!(totals.applied > 30, "{totals:?}");
}

/// Every host is back 2 s before the forecast, and few clients have polled by then.
#[test]
fn a_session_waits_for_the_first_poll_after_a_restart() {
    let case = crate::sunny(12, 4, 2);
    let restart = crate::script("session = 1; who = 'all'; after_s = 297; for_s = 1", "'kill'");
    let mut options = as_shipped(&case, crate::with_script(&restart));
    options.devices.set_poll(Duration::from_secs(10));
    let trial = crate::passed(&case, &options);
    assert_eq!(crate::verdicts(&trial.summary.sessions), [feederwide_sim::Verdict::Applied; 2]);
    assert!(trial.record.assumed.is_empty(), "{} devices are left out", trial.record.assumed.len());
}

/// Their buses apply late, which the checks of the deadline report.
#[test]
fn clients_that_poll_once_a_minute_never_hold_a_stale_session_or_one_beside_another() {
    (0..12).into_par_iter().for_each(|seed| {
        let (case, options) = polling(seed, 60);
        for finding in trial(&case, &Options { faults: Faults::RandomWithSites, ..options }).unwrap().findings
        {
            let Finding::Broken(breach) = finding else { continue };
            let is_unsafe =
                matches!(breach.promise, Promise::Converged | Promise::Adjacent | Promise::Recovery);
            assert!(!is_unsafe, "seed {seed}: {breach}");
        }
    });
}

#[test]
#[should_panic(expected = "not applied everywhere by the deadline")]
fn known_issue_a_client_that_polls_once_a_minute_makes_its_bus_late() {
    let (case, options) = polling(1, 60);
    let findings = trial(&case, &Options { faults: Faults::None, ..options }).unwrap().findings;
    assert!(findings.is_empty(), "{findings:?}");
}
