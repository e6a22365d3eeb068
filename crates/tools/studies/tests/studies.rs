//! Both studies, checked by exact power flows.

use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::progress::UNWATCHED;
use feederwide_grid::{Case, Problem};
use feederwide_model::{DeviceKind, InjectionRange, Limit, Power, Session};
use feederwide_studies::{hosting_capacity, safe_fallbacks};

fn noon(seed: u64, is_unbalanced: bool) -> Case {
    let recipe = Recipe { buses: 40, depth: 8, sessions: 2, start_hour: 12.0, seed, ..Recipe::default() };
    let case = generate(&recipe).unwrap();
    if is_unbalanced { case.unbalanced(seed) } else { case }
}

fn first(case: &Case) -> Problem<'_> {
    case.problem(&case.network().trees()[0], Session(1))
}

/// The greatest `measure` that is found by moving one device at a time to either end of its range.
fn worst(ranges: &[InjectionRange], measure: impl Fn(&[Power]) -> f64) -> f64 {
    let mut at = Vec::from_iter(ranges.iter().map(|range| range.at([0.5, 0.5, 0.5])));
    for device in (0..ranges.len()).chain(0..ranges.len()) {
        let [low, high] = [0.0, 1.0].map(|share| {
            at[device] = ranges[device].at([share, 0.5, 0.5]);
            measure(&at)
        });
        at[device] = ranges[device].at([f64::from(high > low), 0.5, 0.5]);
    }
    measure(&at)
}

#[test]
fn no_corner_of_the_ranges_leaves_their_enclosure() {
    for (seed, is_unbalanced) in (0..8).map(|seed| (seed, seed % 4 != 0)) {
        let case = noon(seed, is_unbalanced);
        let problem = first(&case);
        let ranges = problem.devices().map(|(_, device, range)| {
            InjectionRange::without_setpoint(device, range, Some(0.3 * device.s_max_mva))
        });
        let ranges = Vec::from_iter(ranges);
        let bounds = problem.enclose(&ranges).unwrap();
        let watched = bounds.iter().enumerate().filter(|(_, bound)| [1, 20, 39].contains(&bound.at));
        assert!(watched.clone().filter(|(_, bound)| bound.kind == Limit::Current).count() >= 3);
        for (place, bound) in watched {
            let found = worst(&ranges, |at| problem.excesses(at).unwrap()[place].amount);
            assert!(found <= bound.amount + 1e-9, "seed {seed}: {found} is beyond {bound:?}");
        }
    }
}

#[test]
fn the_caps_are_safe_at_the_worst_corner_and_not_needlessly_low() {
    let mut capped = 0;
    for (seed, is_unbalanced) in (10..22).map(|seed| (seed, seed % 2 != 0)) {
        let case = noon(seed, is_unbalanced);
        let (problem, found) = (first(&case), safe_fallbacks(&case, UNWATCHED).unwrap());
        let excess = |factor: f64| {
            let mut caps = found.caps.iter().map(|row| factor * row.fallback_kw / 1e3);
            let ranges = problem.devices().map(|(_, device, range)| {
                let cap = (device.kind == DeviceKind::Solar).then(|| caps.next().unwrap());
                InjectionRange::without_setpoint(device, range, cap)
            });
            let ranges = Vec::from_iter(ranges);
            let all_high = Vec::from_iter(ranges.iter().map(|range| range.at([1.0, 0.5, 0.5])));
            worst(&ranges, |at| problem.assess(at).worst_excess).max(problem.assess(&all_high).worst_excess)
        };
        if found.warnings.is_empty() && excess(1e3) > 5.0 {
            assert!(excess(1.0) <= 1.0 && excess(1.5) > 1.0, "seed {seed}");
            capped += 1;
        }
    }
    assert!(capped >= 4, "{capped}");
}

#[test]
fn control_hosts_more_and_each_capacity_is_at_its_edge() {
    for is_unbalanced in [false, true] {
        let mut case = noon(3, is_unbalanced);
        case.end_after(Session(1));
        let [free, little] = hosting_capacity(&case, 1.0, UNWATCHED).unwrap().try_into().unwrap();
        let [_, more] = hosting_capacity(&case, 5.0, UNWATCHED).unwrap().try_into().unwrap();
        assert!(
            free.hosted_kva < little.hosted_kva && little.hosted_kva < more.hosted_kva,
            "{little:?} {more:?}"
        );
        assert!((4.5..=5.0).contains(&more.curtailed_percent), "{more:?}");
        let is_safe = |share: f64| {
            let grown = first(&case).with_more_solar(share * free.hosted_kva / free.present_kva);
            grown.problem().assess(&grown.problem().preferred_setpoints()).voltage_high.amount <= 1e-3
        };
        assert!(is_safe(1.0) && !is_safe(1.01), "{free:?}");
    }
}

#[test]
fn a_case_without_sun_is_refused() {
    let night = generate(&Recipe { buses: 10, depth: 3, start_hour: 1.0, ..Recipe::default() }).unwrap();
    assert!(safe_fallbacks(&night, UNWATCHED).unwrap_err().to_string().contains("any sun"));
    assert!(hosting_capacity(&noon(1, false), f64::NAN, UNWATCHED).unwrap_err().to_string().contains("NaN%"));
}
