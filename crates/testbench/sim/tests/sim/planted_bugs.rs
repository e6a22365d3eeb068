//! One bug against each promise, to show that the checks can fail.

use crate::{at_bus, checked, sunny, with_script};
use feederwide_channel::LinkLayout;
use feederwide_controller::{Action, Event, EventKind, Order, Slot, Ticket};
use feederwide_model::Session;
use feederwide_record::Promise;
use feederwide_sim::{Bug, Finding, Options, trial};

/// One bus is away for the whole of session 2, which therefore fails. Each bus has a host, and then ten share one.
fn with_a_failure() -> [Options; 2] {
    let alone = with_script(&at_bus(5, "session = 2; after_s = 0.01; for_s = 100", "'kill'"));
    [alone.clone(), Options { layout: LinkLayout::Real, machines: Some(3), ..alone }]
}

/// It has a ticket that no controller is waiting for.
fn command(order: Order) -> Action {
    Action::Command { ticket: Ticket(u64::MAX), order, already_released: Vec::new(), next: Vec::new() }
}

fn assert_caught(promise: Promise, bug: Bug) {
    let is_it = |finding: &Finding| matches!(finding, Finding::Broken(breach) if breach.promise == promise);
    for options in with_a_failure() {
        let (layout, options) = (options.layout, Options { bug: Some(bug), ..options });
        let findings = trial(&sunny(30, 6, 3), &options).unwrap().findings;
        assert!(findings.iter().any(is_it), "{layout}: {findings:#?}");
    }
}

/// The first report of this kind.
fn report(actions: &[Action], kind: EventKind) -> Option<Event> {
    actions.iter().find_map(|action| match action {
        Action::Report(event) if event.kind == kind => Some(event.clone()),
        _ => None,
    })
}

#[test]
fn without_a_bug_nothing_is_found() {
    for options in with_a_failure() {
        checked(&sunny(30, 6, 3), &options);
    }
}

pub const APPLIES_ITS_VOTES: Bug = Bug::Actions(|_, actions| {
    if let Some(Event { session, setpoints, positions, .. }) = report(actions, EventKind::Converged) {
        actions.push(command(Order::Apply { session, setpoints, positions }));
    }
});

#[test]
fn applying_a_vote_before_the_commit_breaks_the_first() {
    assert_caught(Promise::Converged, APPLIES_ITS_VOTES);
}

#[test]
fn confirming_a_release_that_never_reached_the_devices_breaks_the_second() {
    let bug = Bug::Actions(|site, actions| {
        for action in actions.iter_mut().filter(|_| site.bus.0 == 3) {
            if let Action::Command { order: order @ Order::Release, .. } = action {
                let setpoints = vec![Some(Default::default()); site.devices.len()];
                *order = Order::Apply { session: Session(1), setpoints, positions: Vec::new() };
            }
        }
    });
    assert_caught(Promise::Adjacent, bug);
}

#[test]
fn dropping_setpoints_when_a_session_fails_breaks_the_third() {
    let bug = Bug::Actions(|_, actions| {
        actions.extend(report(actions, EventKind::Failed).map(|_| command(Order::Release)));
    });
    assert_caught(Promise::SafeFailure, bug);
}

#[test]
fn saying_nothing_at_all_of_a_session_breaks_the_third() {
    let bug = Bug::Actions(|_, actions| {
        actions.retain(|action| !matches!(action, Action::Report(event) if event.session.0 == 2));
    });
    assert_caught(Promise::SafeFailure, bug);
}

#[test]
fn ignoring_the_saved_iterate_breaks_the_fourth() {
    assert_caught(Promise::Recovery, Bug::Boot(|saved| saved.retain(|(slot, _)| *slot != Slot::Iterate)));
}

#[test]
fn voting_without_a_saved_iterate_breaks_the_fourth() {
    let bug = Bug::Actions(|_, actions| {
        actions.retain(|action| !matches!(action, Action::Save { slot: Slot::Iterate, .. }))
    });
    assert_caught(Promise::Recovery, bug);
}

#[test]
fn losing_a_confirmed_forecast_breaks_the_fourth() {
    assert_caught(Promise::Recovery, Bug::LostForecasts);
}

#[test]
fn using_only_half_of_each_range_breaks_the_fifth() {
    let bug = Bug::Forecast(|forecast| {
        for range in &mut forecast.ranges {
            range.p_max = range.p_min.midpoint(range.p_max);
            range.p_ref = range.p_ref.min(range.p_max);
        }
    });
    assert_caught(Promise::Cost, bug);
}

#[test]
fn a_wrong_energy_price_breaks_the_fifth() {
    assert_caught(Promise::Cost, Bug::Forecast(|forecast| forecast.energy_price *= 20.0));
}
