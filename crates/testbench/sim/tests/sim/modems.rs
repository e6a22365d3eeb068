//! Hosts whose links share one slow modem.

use crate::{clean_sweep, events, on_machines, passed, sunny, verdicts};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_record::Kind;
use feederwide_sim::{Options, Verdict, as_shipped, small_failover_scenario};
use std::time::Duration;

/// The seconds to apply each session of an unbalanced feeder, in which no controller stops.
fn seconds(links: Profile) -> Vec<f64> {
    let options = Options { links, period: Duration::from_secs(70), ..on_machines(7, "") };
    let trial = passed(&sunny(420, 40, 3).unbalanced(1), &options);
    assert_eq!(verdicts(&trial.summary.sessions), [Verdict::Applied; 3], "{links}");
    assert_eq!(events(&trial.record, Kind::Crash).count(), 0, "{links}");
    trial.summary.sessions.iter().map(|session| session.applied_s.unwrap()).collect()
}

#[test]
fn sessions_take_little_longer_behind_a_modem_and_no_lease_is_lost() {
    let [free, cellular, narrow] = [Profile::Bursty, Profile::Cellular, Profile::Narrowband]
        .map(|links| seconds(links).iter().sum::<f64>() / 3.0);
    assert!(cellular < free + 4.0 && narrow < free + 15.0, "{free} {cellular} {narrow}");
}

#[test]
fn faults_break_no_promise_behind_modems_with_either_wire_version() {
    let totals = clean_sweep(0..24, |seed| {
        let (case, options) = small_failover_scenario(seed);
        let (links, upgrades) = (Profile::WITH_MODEMS[seed as usize % 2], seed % 3 == 0);
        let options = as_shipped(&case, Options { links, upgrades, layout: LinkLayout::Real, ..options });
        (case, options)
    });
    assert!(totals.applied > 0 && totals.takeovers > 0, "{totals:?}");
}
