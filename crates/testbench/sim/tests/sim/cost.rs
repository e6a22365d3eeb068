//! The 1% is of the optimum itself, and of one and the same problem.

use crate::{changed, passed, problem_of};
use feederwide_family::{Member, Quirk};
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_grid::{Case, Conditions};
use feederwide_model::{Policy, Power, Resolution};
use feederwide_record::{Allowances, Promise, Record, verify};
use feederwide_sim::{Faults, Options, Trial, Verdict};
use std::collections::BTreeMap;

fn noon(buses: usize, sessions: usize, seed: u64) -> Case {
    generate(&Recipe { buses, depth: buses / 5, sessions, start_hour: 12.0, seed, ..Recipe::default() })
        .unwrap()
}

/// What a commit costs more than the optimum, as a share of that, with no floor and no tolerance.
fn exact_gap(case: &Case, record: &Record, session: u32) -> f64 {
    let problem = problem_of(case, session);
    let rows = || record.setpoints.iter().filter(|row| row.session.0 == session);
    let told = problem.devices().map(|(_, device, _)| rows().find(|row| row.device == device.id).unwrap());
    let paid = problem.assess(&told.map(|row| row.setpoint.power()).collect::<Vec<Power>>());
    let optimum = feederwide_central::optimum(&problem).unwrap().unwrap().cost;
    (paid.cost + paid.forgiven - optimum) / optimum.abs()
}

fn assert_within_one_percent(case: &Case, seed: u64) {
    let Trial { summary, record, .. } = passed(case, &Options { seed, ..Options::default() });
    for one in summary.sessions {
        assert!(one.outcome == Verdict::Applied && !one.unproved, "seed {seed}: {one:?}");
        let gap = exact_gap(case, &record, one.session.0);
        assert!(gap <= 0.01, "seed {seed}, session {}: {gap}", one.session);
    }
}

#[test]
fn a_margin_is_paid_for_from_its_edge() {
    for case in [noon(40, 2, 1), noon(40, 2, 2), noon(40, 2, 1).unbalanced(1)] {
        assert_within_one_percent(&case.with_sized_margins(), 1);
    }
}

fn at_prices(case: Case, prices: &[f64]) -> Case {
    (1..)
        .zip(prices)
        .fold(case, |case, (n, &price)| changed(case, [n], |session| session.energy_price = price))
}

#[test]
fn low_prices_do_not_loosen_the_one_percent() {
    for seed in 1..=4 {
        assert_within_one_percent(&at_prices(noon(100, 4, seed), &[20.0, 10.0, 5.0, 0.0]), seed);
    }
}

/// A session at the energy price that makes its optimum zero. No limit binds, so that no tolerance can pay for anything.
fn breaking_even() -> Case {
    let case = noon(40, 1, 1).with_each_bus(|spec| {
        if let Some((_, line)) = &mut spec.feed {
            (spec.v_min_pu, spec.v_max_pu, line.i_max_pu) = (0.7, 1.3, None);
        }
    });
    at_the_price_that_breaks_even(case)
}

fn at_the_price_that_breaks_even(case: Case) -> Case {
    let (mut low, mut high) = (-40.0, 60.0);
    for _ in 0..20 {
        let middle = f64::midpoint(low, high);
        let tried = at_prices(case.clone(), &[middle]);
        let cost = feederwide_central::optimum(&problem_of(&tried, 1)).unwrap().unwrap().cost;
        *(if cost < 0.0 { &mut low } else { &mut high }) = middle;
    }
    at_prices(case, &[high])
}

#[test]
fn the_floor_is_a_last_resort_and_is_marked() {
    let case = breaking_even();
    let Trial { summary, mut record, .. } = passed(&case, &Options::default());
    let only = &summary.sessions[0];
    assert!(only.outcome == Verdict::Applied && only.unproved && only.decided_s > Some(45.0), "{only:?}");
    assert!(only.gap_percent <= Some(1.0));

    // Without the mark, a loss that is far within the floor breaks the promise.
    let sunniest =
        record.setpoints.iter().max_by(|a, b| a.setpoint.p.total_cmp(&b.setpoint.p)).unwrap().device;
    record.setpoints.iter_mut().filter(|row| row.device == sunniest).for_each(|row| row.setpoint.p -= 1e-4);
    record.events.iter_mut().for_each(|row| row.is_unproved = false);
    let breaches = verify(&case, &record, &Allowances::default()).unwrap().breaches;
    assert!(matches!(&breaches[..], [only] if only.promise == Promise::Cost), "{breaches:?}");
}

#[test]
fn under_the_strict_policy_no_mark_excuses_more_than_the_floor() {
    let case = breaking_even();
    let Trial { summary, mut record, .. } = passed(&case, &Options::default());
    let sunniest =
        record.setpoints.iter().max_by(|a, b| a.setpoint.p.total_cmp(&b.setpoint.p)).unwrap().device;
    record.setpoints.iter_mut().filter(|row| row.device == sunniest).for_each(|row| row.setpoint.p -= 2e-3);
    record.events.iter_mut().filter(|row| row.is_unproved).for_each(|row| row.gap_share = Some(10.0));
    for (policy, is_excused) in [(Policy::SafeButUnproved, true), (Policy::Strict, false)] {
        let allowances = summary.allowances(&Options { policy, ..Options::default() });
        let breaches = verify(&case, &record, &allowances).unwrap().breaches;
        assert_eq!(!breaches.iter().any(|one| one.detail.contains("over the optimum")), is_excused);
    }
}

/// Fixed generation cancels most of its loads, so its floor is low too.
#[test]
fn a_margin_comes_closer_to_its_edge_where_the_optimum_is_near_zero() {
    for seed in [3, 8] {
        let reversed = |session: &mut Conditions| (0..16).for_each(|bus| session.scale_load(2 * bus, -1.0));
        let case = changed(noon(40, 1, seed), [1], reversed).with_sized_margins();
        let only =
            passed(&at_the_price_that_breaks_even(case), &Options::default()).summary.sessions.remove(0);
        assert_eq!(only.outcome, Verdict::Applied, "seed {seed}: {only:?}");
    }
}

/// Fixed generation outweighs its loads, so it has no floor at all.
#[test]
#[should_panic(expected = "the cost is not proved")]
fn known_issue_an_optimum_near_zero_leaves_no_room_for_a_margin() {
    let case =
        changed(noon(40, 1, 1), [1], |session| (0..20).for_each(|bus| session.scale_load(2 * bus, -1.0)));
    let case = at_the_price_that_breaks_even(case.with_sized_margins());
    // Whether the last obstacle before the deadline is this one depends on the links' draws.
    let reason =
        |seed| passed(&case, &Options { seed, ..Options::default() }).summary.sessions.remove(0).reason;
    assert_eq!([0, 1, 2, 3].map(reason), [const { None }; 4]);
}

/// Five customers without devices draw so many `times` what their lines are rated for.
fn with_overloaded_services(case: Case, times: f64) -> Case {
    let problem = problem_of(&case, 1);
    let l = problem.power_flow(&problem.preferred_setpoints()).unwrap().l;
    let lone = case
        .sites()
        .iter()
        .zip(l)
        .filter(|(site, l)| site.neighbours.len() == 1 && site.devices.is_empty() && *l > 0.0);
    let ratings: BTreeMap<_, _> = lone.take(5).map(|(site, l)| (site.bus, l.sqrt() / times)).collect();
    case.with_each_bus(|spec| {
        if let Some(((_, line), &rating)) = spec.feed.as_mut().zip(ratings.get(&spec.bus)) {
            line.i_max_pu = Some(rating);
        }
    })
}

#[test]
fn an_excess_is_paid_for_in_full_and_does_not_widen_the_one_percent_of_the_money() {
    for seed in 1..=3 {
        let case = with_overloaded_services(noon(300, 3, seed), 2.0);
        let Trial { record, .. } =
            passed(&case, &Options { policy: Policy::BestEffort, ..Options::default() });
        let allowances = Allowances { best_effort: true, ..Allowances::default() };
        let priced = case.clone().under(Policy::BestEffort);
        for row in verify(&case, &record, &allowances).unwrap().sessions {
            let problem = problem_of(&priced, row.session.0);
            let optimum = feederwide_central::optimum(&problem).unwrap().unwrap();
            let least = problem.cost(&optimum.setpoints, &problem.power_flow(&optimum.setpoints).unwrap());
            assert!(row.money.unwrap() <= 1.01 * least && !row.unproved, "seed {seed}: {least}, {row:?}");
            assert!(optimum.physical.forgiven < 1e-3 * least, "{:?}", optimum.physical);
        }
    }
}

#[test]
fn an_excess_does_not_widen_what_a_deep_tree_proves_of_the_money() {
    assert_deep_tree_proves_the_money(Options::default());
}

#[test]
fn an_estimate_of_the_money_that_is_too_high_does_not_widen_it_either() {
    assert_deep_tree_proves_the_money(Options { seed: 2, ..Options::default() });
}

fn assert_deep_tree_proves_the_money(options: Options) {
    let recipe =
        Recipe { buses: 420, depth: 205, sessions: 1, start_hour: 12.0, seed: 2, ..Recipe::default() };
    let case = with_overloaded_services(generate(&recipe).unwrap(), 8.0);
    let Trial { record, .. } = passed(&case, &Options { policy: Policy::BestEffort, ..options });
    let allowances = Allowances { best_effort: true, ..Allowances::default() };
    let row = verify(&case, &record, &allowances).unwrap().sessions.remove(0);
    let optimum =
        feederwide_central::optimum(&problem_of(&case.under(Policy::BestEffort), 1)).unwrap().unwrap();
    let of_money = row.certified_gap_percent.unwrap() * optimum.cost / row.money.unwrap();
    assert!(row.exceeded > 0 && !row.late && of_money <= 1.0, "{of_money}%: {row:?}");
}

#[test]
fn an_unproved_commit_that_costs_more_than_the_fallbacks_is_caught() {
    let case = breaking_even();
    let mut record = passed(&case, &Options::default()).record;
    record.events.iter_mut().for_each(|row| row.gap_share = None);
    let breaches = |record: &Record| verify(&case, record, &Allowances::default()).unwrap().breaches;
    assert_eq!(breaches(&record), []);
    let problem = problem_of(&case, 1);
    for (_, device, range) in problem.devices() {
        let told = record.setpoints.iter_mut().filter(|row| row.device == device.id);
        told.for_each(|row| row.setpoint = device.nearest(range, Power { p: range.p_min, q: 0.0 }).into());
    }
    assert!(matches!(&breaches(&record)[..], [only] if only.detail.contains("over that of the fallbacks")));
}

fn with_steps_of_10_kw(policy: Policy) -> Options {
    let mut options = Options { policy, ..Options::default() };
    options.devices.resolution = Resolution::uniform(0.01);
    options
}

/// Left alone, its battery would inject the 14 kW that are best. It can only be told 10 or 20.
#[test]
#[should_panic(expected = "over that of the fallbacks")]
fn known_issue_an_unproved_commit_can_cost_more_than_the_fallbacks() {
    let case = crate::obedience::case_of([
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,1e-4,1e-4,,0.9,1.1\n",
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,battery,100,0,60,3000,0\n",
        "session,energy_price,loss_price\n1,60,50\n",
        "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,,20,0,,\n1,1,0,14,,-100,100\n",
    ]);
    passed(&case, &with_steps_of_10_kw(Policy::BestEffort));
}

/// The battery charges at 80 kW. Then the load rises, so that this overloads the line by a third, and 14 kW would be best.
fn a_load_comes_while_the_battery_charges() -> Case {
    crate::obedience::case_of([
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,1e-4,1e-4,0.105,0.9,1.1\n",
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,battery,100,0,20,3000,0\n",
        "session,energy_price,loss_price\n1,20,50\n2,20,50\n",
        "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n\
         1,1,,20,0,,\n1,1,0,-80,,-100,100\n2,1,,60,0,,\n2,1,0,14,,-100,100\n",
    ])
}

#[test]
fn cheaper_fallbacks_do_not_keep_a_tree_at_old_setpoints_that_overload_it() {
    for policy in [Policy::SafeButUnproved, Policy::BestEffort] {
        let (_, summary) =
            crate::unchecked(&a_load_comes_while_the_battery_charges(), &with_steps_of_10_kw(policy));
        assert_eq!(crate::verdicts(&summary.sessions), [Verdict::Applied; 2]);
    }
}

/// The tree may then know of no commit, while its battery goes on charging.
#[test]
fn cheaper_fallbacks_keep_no_old_setpoints_after_restarts_or_lost_disks() {
    let case = a_load_comes_while_the_battery_charges();
    for who in ["{ buses = [0] }", "{ buses = [1] }", "'all'"] {
        for disk in ["intact", "empty", "old"] {
            let keys = format!("session = 1; who = {who}; after_s = 280; for_s = 2");
            let faults =
                crate::with_script(&crate::script(&keys, &format!("'kill', disk = '{disk}'"))).faults;
            let (_, summary) =
                crate::unchecked(&case, &Options { faults, ..with_steps_of_10_kw(Policy::BestEffort) });
            assert_eq!(crate::verdicts(&summary.sessions), [Verdict::Applied; 2], "{who}, {disk}");
        }
    }
}

/// No setpoints keep its limits, and a late forecast leaves its first iterate no time to settle.
#[test]
#[should_panic(expected = "over that of the fallbacks")]
fn known_issue_an_unsettled_iterate_can_cost_more_than_the_fallbacks() {
    let (case, options) = feederwide_sim::small_scenario(5243);
    let (case, options) = feederwide_sim::strained(case, options);
    passed(&case, &options);
}

#[test]
#[should_panic(expected = "the cost is not proved")]
fn known_issue_a_feasible_unbalanced_session_cannot_prove_its_cost() {
    assert_within_one_percent(&noon(60, 1, 2).unbalanced(2), 2);
}

#[test]
#[should_panic(expected = "the cost is not proved")]
fn known_issue_a_large_delta_inverter_that_holds_one_phase_leaves_the_cost_unproved() {
    let recipe =
        Recipe { buses: 24, depth: 9, shape: Shape::Star, sessions: 1, seed: 8100, ..Recipe::default() };
    assert_within_one_percent(&generate(&recipe).unwrap().unbalanced(8100), 1);
}

#[test]
fn the_multiplier_of_a_limit_between_phases_is_spread() {
    for seed in [3, 4] {
        let recipe =
            Recipe { buses: 24, depth: 9, shape: Shape::Star, sessions: 1, seed, ..Recipe::default() };
        assert_within_one_percent(&generate(&recipe).unwrap().unbalanced(seed), 1);
    }
}

#[test]
fn a_wide_search_proves_a_cost_that_the_usual_one_does_not() {
    let (case, options) = feederwide_sim::small_scenario(83500871);
    let (network, conditions) = case.unbalanced(83500871).into_parts();
    let options = Options { faults: Faults::None, ..options };
    let only = passed(&Case::new(network, conditions[..1].to_vec()), &options).summary.sessions.remove(0);
    assert_eq!(only.reason, None);
}

#[test]
fn a_deep_tree_proves_its_cost_with_a_margin_that_takes_in_its_source() {
    let recipe =
        Recipe { buses: 2000, depth: 150, sessions: 2, start_hour: 12.0, seed: 2, ..Recipe::default() };
    assert_within_one_percent(&generate(&recipe).unwrap().with_margins(0.033, 0.1), 2);
}

/// Its margins are dear to hold, beside its optimum. So resting far inside their edges would cost more than 1%.
#[test]
fn a_margin_that_holds_comes_to_rest_close_to_its_edge() {
    let recipe =
        Recipe { buses: 200, depth: 30, sessions: 6, start_hour: 12.0, seed: 5, ..Recipe::default() };
    let (network, mut conditions) = generate(&recipe).unwrap().with_sized_margins().into_parts();
    assert_within_one_percent(&at_prices(Case::new(network, vec![conditions.remove(2)]), &[5.0]), 5);
}

/// Its last iterate comes to rest with a voltage at a margin's edge, and a little off the true one.
#[test]
fn an_estimate_that_rests_beside_the_truth_stops_no_session() {
    let recipe =
        Recipe { buses: 150, depth: 25, sessions: 4, start_hour: 12.0, seed: 101, ..Recipe::default() };
    let case = Member { recipe, quirks: [Quirk::WideDevices].into_iter().collect() }.build().unwrap();
    for seed in 1..=2 {
        assert_within_one_percent(&case.clone().with_curves().with_sized_margins(), seed);
    }
}

/// The voltages pass the margins' edges somewhere, and a deep tree's estimates there are far from exact.
#[test]
fn a_cheap_margin_does_not_hold_up_a_deep_tree() {
    let recipe =
        Recipe { buses: 600, depth: 220, sessions: 1, start_hour: 12.0, seed: 2, ..Recipe::default() };
    let case = generate(&recipe).unwrap().with_margins(0.008, 0.02).with_each_bus(|spec| {
        (spec.softness.voltage.margin_price, spec.softness.current.margin_price) = (1.0, 1.0);
    });
    let options = Options { period: std::time::Duration::from_secs(65), ..Options::default() };
    let only = passed(&case, &options).summary.sessions.remove(0);
    assert!(only.applied_s.is_some_and(|after_s| after_s < 42.0), "{only:?}");
}
