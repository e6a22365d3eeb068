//! Problems on which earlier versions of the solver swung for ever or stuck, and sessions that cannot commit.

use crate::{changed, checked, endings, sunny, verdicts};
use feederwide_family::{Member, Quirk};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_model::Session;
use feederwide_sim::Options;
use feederwide_sim::Verdict::{Applied, Failed};
use std::time::Duration;

fn member(number: u64) -> Case {
    Member::numbered(number).build().unwrap()
}

#[test]
fn purely_linear_and_tied_costs_commit() {
    let case = sunny(600, 60, 3).with_each_bus(|spec| {
        for device in &mut spec.devices {
            (device.cost_p, device.cost_pp, device.cost_qq) =
                ((device.cost_p / 100.0).round() * 100.0, 0.0, 0.0);
        }
    });
    assert_eq!(endings(&case, &Options::default()), [Applied; 3]);
}

/// Hundreds of buses lie just inside their upper limit, and their penalties together held the cost off its bound.
#[test]
fn a_flat_voltage_profile_at_its_limit_commits() {
    let recipe =
        Recipe { buses: 600, depth: 67, shape: Shape::Comb, sessions: 27, seed: 8, ..Recipe::default() };
    let case =
        Member { recipe, quirks: [Quirk::Cloud, Quirk::NarrowBand].into_iter().collect() }.build().unwrap();
    assert_eq!(endings(&case, &Options::default()), [Applied; 27]);
}

/// Sixteen limits nearly bind. The complementarity gap of each is small, but their sum was over the cost tolerance.
#[test]
fn voltage_limits_share_one_allowance() {
    assert_eq!(endings(&member(1017), &Options::default()), [Applied; 6]);
}

/// A deep chain with a flat voltage profile. Its soft corners and its margin each fitted the cost tolerance, but not together.
#[test]
fn soft_corners_and_the_margin_share_one_budget() {
    assert_eq!(endings(&member(50068), &Options::default())[2..], [Applied; 4]);
}

#[test]
fn shallow_members_that_time_did_not_cure_commit() {
    let members = [
        (40103, "steep responses shrank the disc of feasible prices"),
        (50090, "they blew it up, and rounding took 13% from the bound"),
        (41088, "empty buses took over a binding limit's multiplier"),
        (50312, "the multiplier of a tiny rating passed for an absurd one"),
    ];
    for (number, cause) in members {
        assert_eq!(endings(&member(number), &Options::default()), [Applied; 6], "{number}: {cause}");
    }
}

#[test]
fn an_infeasible_session_names_a_limit_and_does_not_spoil_the_next() {
    let case =
        changed(sunny(200, 15, 3), [2], |second| second.loads.iter_mut().for_each(|load| load.p *= 20.0));
    let sessions = checked(&case, &Options::default());
    assert_eq!(verdicts(&sessions), [Applied, Failed, Applied]);
    assert!(sessions[1].reason.as_ref().unwrap().contains("limit"), "{sessions:#?}");
}

/// The price changes too, so the session after the infeasible one would start from a scenario that was made from it.
#[test]
fn an_infeasible_session_does_not_spoil_a_deep_tree_through_its_scenarios() {
    let mut case = member(70124);
    case.end_after(Session(5));
    assert_eq!(endings(&case, &Options::default())[3..], [Failed, Applied]);
}

/// Both networks have lines so weak that the solver drives them towards voltage collapse when losses pay, as cheap ones do behind a limit.
#[test]
fn a_session_in_which_losses_pay_fails_and_does_not_spoil_the_next() {
    for seed in [2, 9] {
        let case =
            generate(&Recipe { buses: 60, depth: 12, sessions: 3, seed, ..Recipe::default() }).unwrap();
        let case = changed(case, [2], |second| (second.energy_price, second.loss_price) = (200.0, -190.0));
        assert_eq!(endings(&case, &Options::default())[1..], [Failed, Applied]);
    }
}

/// These are the dearest sessions to simulate, since they iterate until the next forecast.
#[test]
fn a_session_that_cannot_converge_ends_and_slows_down_at_its_deadline() {
    let overloaded =
        changed(sunny(12, 4, 1), [1], |first| (0..12).for_each(|bus| first.scale_load(bus, 50.0)));
    for (case, kind) in [(overloaded.clone(), "balanced"), (overloaded.unbalanced(1), "unbalanced")] {
        let solves = |period_s| {
            let options = Options { period: Duration::from_secs(period_s), ..Options::default() };
            let summary = crate::unchecked(&case, &options).1;
            assert_eq!(verdicts(&summary.sessions), [Failed]);
            summary.work_by_session[0].solves
        };
        let (first_70_s, all_300_s) = (solves(70), solves(300));
        assert!(all_300_s < 3 * first_70_s, "{kind}: {first_70_s} and {all_300_s}");
    }
}
