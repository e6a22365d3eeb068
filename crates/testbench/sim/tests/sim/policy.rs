//! Trees that commit setpoints which are safe but unproved, or which exceed limits with best effort.

use crate::{changed, checked, clean_sweep, endings, passed, problem_of, record_of, sunny, verdicts};
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::{BusSpec, Case};
use feederwide_model::{BusId, Limit, Line, Policy, Session, Violation};
use feederwide_record::{Allowances, Record, verify};
use feederwide_sim::Verdict::{Applied, Failed};
use feederwide_sim::{Faults, Options, Outcome, Summary, Trial, small_scenario, strained};

/// Its second and fourth sessions are inexact, since losses are nearly free in them, and so earn money behind a limit that binds.
fn partly_inexact() -> Case {
    changed(sunny(40, 8, 5), [2, 4], |session| (session.energy_price, session.loss_price) = (200.0, -190.0))
}

#[test]
fn only_sessions_that_would_have_failed_are_committed_unproved() {
    let case = partly_inexact();
    let strict = checked(&case, &Options::default());
    let lenient = checked(&case, &Options { policy: Policy::SafeButUnproved, ..Options::default() });
    assert_eq!(verdicts(&lenient), [Applied; 5]);
    for (index, (strict, lenient)) in strict.iter().zip(&lenient).enumerate() {
        let is_inexact = index % 2 == 1;
        assert_eq!((strict.outcome == Failed, lenient.unproved), (is_inexact, is_inexact));
        assert!(!strict.unproved);
    }
}

#[test]
fn the_other_promises_hold_under_faults() {
    let case = partly_inexact();
    let options = Options { policy: Policy::SafeButUnproved, faults: Faults::Random, ..Options::default() };
    let sessions = (1..=40).flat_map(|seed| checked(&case, &Options { seed, ..options.clone() }));
    assert!(sessions.filter(|session| session.unproved).count() > 40);
}

fn best_effort() -> Options {
    Options { policy: Policy::BestEffort, ..Options::default() }
}

fn is_proved(session: &Outcome) -> bool {
    session.outcome == Applied && !session.unproved
}

/// A sunny feeder in which one customer without devices draws twice what its line is rated for.
fn with_a_weak_line(is_unbalanced: bool) -> (Case, BusId) {
    let case = if is_unbalanced { sunny(40, 8, 3).unbalanced(1) } else { sunny(40, 8, 3) };
    let problem = problem_of(&case, 1);
    let l = problem.power_flow(&problem.preferred_setpoints()).unwrap().l;
    let mut leaves = case.sites().iter().zip(l).filter(|(site, _)| site.neighbours.len() == 1);
    let (site, l) = leaves.find(|(site, l)| site.devices.is_empty() && *l > 0.0).unwrap();
    let (bus, rating) = (site.bus, Some(l.sqrt() / 2.0));
    let weaken = |spec: &mut BusSpec| {
        spec.feed.iter_mut().filter(|_| spec.bus == bus).for_each(|(_, line)| line.i_max_pu = rating)
    };
    (case.with_each_bus(weaken), bus)
}

#[test]
fn best_effort_exceeds_only_the_limit_that_cannot_be_kept_and_proves_the_cost() {
    for (case, bus) in [false, true].map(with_a_weak_line) {
        assert_eq!(endings(&case, &Options::default()), [Failed; 3]);
        let Trial { summary: Summary { sessions, .. }, record, .. } = passed(&case, &best_effort());
        assert!(sessions.iter().all(is_proved), "{sessions:?}");
        let places =
            Vec::from_iter(record.exceeded.iter().map(|row| (row.violation.bus, row.violation.limit)));
        assert_eq!(places, [(bus, Limit::Current); 3]);
    }
}

#[test]
fn best_effort_commits_with_a_service_at_two_thirds_of_its_voltage() {
    let (case, bus) = with_a_weak_line(false);
    let at = case.network().bus_index(bus).unwrap();
    let load_mw = (1..=3).map(|session| case.forecast_at(Session(session), at).load.p).fold(0.0, f64::max);
    let line = Line { r_pu: 0.24 / load_mw, x_pu: 0.0, i_max_pu: None };
    let weaken =
        |spec: &mut BusSpec| spec.feed.iter_mut().filter(|_| spec.bus == bus).for_each(|feed| feed.1 = line);
    let case = case.with_each_bus(weaken);
    assert_eq!(endings(&case, &best_effort()), [Applied; 3]);
    assert!(record_of(&case, &best_effort()).exceeded.iter().any(|row| row.violation.excess() > 0.25));
}

#[test]
fn an_excess_breaks_the_first_promise_unless_it_is_allowed_and_declared() {
    let (case, _) = with_a_weak_line(false);
    let mut record = record_of(&case, &best_effort());
    let breaches = |record: &Record, best_effort| {
        verify(&case, record, &Allowances { best_effort, ..Allowances::default() }).unwrap().breaches
    };
    assert_eq!([true, false].map(|is_allowed| breaches(&record, is_allowed).len()), [0, 3]);
    let declared = &mut record.exceeded[0].violation;
    *declared = Violation::new(declared.bus, declared.limit, 0.8 * declared.excess());
    assert!(matches!(&breaches(&record, true)[..], [only] if only.detail.contains("more than was declared")));
}

/// The second of two sessions in which a feeder's loads are so many times the usual ones.
fn sagging(vary: fn(Case) -> Case, factor: f64) -> Outcome {
    let recipe = Recipe { buses: 60, depth: 15, sessions: 2, start_hour: 19.0, seed: 7, ..Recipe::default() };
    let evening = vary(generate(&recipe).unwrap());
    let case = changed(evening, [1, 2], |session| (0..60).for_each(|bus| session.scale_load(bus, factor)));
    let second = checked(&case, &best_effort()).remove(1);
    assert!(second.outcome == Applied && second.exceeded > 2, "{second:?}");
    second
}

/// The prices behind the sag are a thousand times the usual ones.
#[test]
fn best_effort_proves_the_cost_of_a_sagging_feeder() {
    assert!(is_proved(&sagging(|case| case, 1.7)));
}

#[test]
fn best_effort_proves_the_cost_of_a_sagging_unbalanced_feeder() {
    let session = sagging(|case| case.unbalanced(7), 1.4);
    assert!(session.gap_percent.is_some_and(|gap| gap < 1.5), "{session:?}");
    assert!(is_proved(&session), "its cost is unproved");
}

/// The load takes its voltage to 0.9488 pu. So near the limit, a wide parabola would charge 7% more than the excess costs.
#[test]
fn best_effort_proves_the_cost_of_a_limit_that_only_just_gives_way() {
    let case = crate::obedience::case_of([
        "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,1,,,,1,1,0\n1,0,1,0.5,0,,0.95,1.05,\n",
        "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,1,solar,1,0,-15,0,0\n",
        "session,energy_price,loss_price\n1,60,50\n",
        "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,,1,97.157,0,,\n1,1,0,1,0,,0,0\n",
    ]);
    let only = checked(&case, &best_effort()).remove(0);
    assert!(is_proved(&only) && only.exceeded == 1, "{only:?}");
}

#[test]
fn best_effort_declares_nothing_where_the_limits_can_be_kept() {
    let sessions = checked(&sunny(100, 10, 5), &best_effort());
    assert!(sessions.iter().all(|one| is_proved(one) && one.exceeded == 0));
}

/// The source is at 1.02 pu, so the buses near it are in a margin of 0.035 pu whatever the devices do.
#[test]
fn a_margin_gives_way_where_it_cannot_be_kept() {
    for case in [sunny(40, 8, 3), sunny(40, 8, 3).unbalanced(1)] {
        assert_eq!(endings(&case.with_margins(0.035, 0.1), &Options::default()), [Applied; 3]);
    }
}

#[test]
fn a_short_sweep_of_strained_networks_finds_nothing() {
    let totals = clean_sweep(0..100, |seed| {
        let (case, options) = small_scenario(seed);
        strained(case, options)
    });
    assert!(totals.exceeding > 30, "{totals:?}");
}

/// Its devices are out of reach for a session, in which a voltage is then too high even for best effort.
#[test]
fn a_hopeless_session_names_its_limit() {
    let (case, options) = small_scenario(30150);
    let (case, options) = strained(case, options);
    let sessions = checked(&case, &options);
    assert!(sessions[2].reason.as_ref().is_some_and(|why| why.contains("above its limit")), "{sessions:?}");
}
