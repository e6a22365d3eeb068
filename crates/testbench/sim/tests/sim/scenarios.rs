//! Deep trees, which start their sessions from scenarios that they have solved beforehand.

use crate::{checked, sunny};
use feederwide_grid::{Case, Conditions};
use feederwide_model::DeviceKind;
use feederwide_sim::{Faults, Options};

/// A diameter of 300, with `change` made to the third and last session.
fn deep_case(change: impl FnOnce(&mut Conditions, &[DeviceKind])) -> Case {
    let (network, mut conditions) = sunny(1000, 200, 3).into_parts();
    let kinds: Vec<_> = network.devices().iter().map(|(_, device)| device.kind).collect();
    change(&mut conditions[2], &kinds);
    Case::new(network, conditions)
}

fn cloud(conditions: &mut Conditions, kinds: &[DeviceKind]) {
    for (range, _) in conditions.ranges.iter_mut().zip(kinds).filter(|(_, kind)| **kind == DeviceKind::Solar)
    {
        (range.p_ref, range.p_max) = (0.15 * range.p_ref, 0.15 * range.p_max);
    }
}

/// The simulated seconds until each session was applied.
fn seconds(case: &Case, options: &Options) -> Vec<f64> {
    checked(case, options).iter().map(|session| session.applied_s.unwrap_or(f64::INFINITY)).collect()
}

#[test]
fn a_cold_start_and_a_cloud_are_prepared_for() {
    let seconds = seconds(&deep_case(cloud), &Options::default());
    assert!(seconds[0] < 30.0 && seconds[2] < 27.0, "{seconds:?}");
}

#[test]
fn a_price_shock_is_prepared_for() {
    let seconds = seconds(&deep_case(|conditions, _| conditions.energy_price *= 3.4), &Options::default());
    assert!(seconds[2] < 27.0, "{seconds:?}");
}

#[test]
fn a_spike_and_its_end_are_applied() {
    let (network, mut conditions) = sunny(1500, 300, 3).into_parts();
    conditions[1].energy_price *= 60.0;
    let seconds = seconds(&Case::new(network, conditions), &Options::default());
    assert!(seconds[1..].iter().all(|seconds| seconds.is_finite()), "{seconds:?}");
}

/// The sweep's networks are too small to have scenarios.
#[test]
fn random_faults_break_no_promise_in_a_tree_with_scenarios() {
    let (network, mut conditions) = sunny(330, 150, 5).into_parts();
    let kinds: Vec<_> = network.devices().iter().map(|(_, device)| device.kind).collect();
    conditions[1].energy_price *= 3.0;
    cloud(&mut conditions[2], &kinds);
    let case = Case::new(network, conditions).with_persistence_forecasts();
    for seed in 1..=3 {
        checked(&case, &Options { seed, faults: Faults::Random, ..Options::default() });
    }
}
