//! What `verify` is told of a run on real processes.

use feederwide_faults::{Effect, ScheduledFault, Trigger};
use feederwide_model::{Policy, Session, Site};
use feederwide_provision::Division;
use feederwide_record::{Allowances, FaultTimes};
use feederwide_sim::{Options, Spell, fault_times};

pub(crate) fn allowances(
    division: &Division,
    options: &Options,
    scheduled_faults: &[ScheduledFault],
) -> Allowances {
    let case = division.case();
    let fault_times = times_of(division, options, scheduled_faults);
    let is_withheld = |&session: &Session| {
        let is_held_up = |site: &Site| fault_times.held_up.contains(&(session, site.bus));
        case.network().trees().iter().any(|tree| case.sites()[tree.buses.clone()].iter().all(is_held_up))
    };
    Allowances {
        withheld: case.sessions().filter(is_withheld).collect(),
        best_effort: options.policy == Policy::BestEffort,
        strict: options.policy == Policy::Strict,
        faults: !scheduled_faults.is_empty(),
        fault_times: (!scheduled_faults.is_empty()).then_some(fault_times),
        min_delay_s: options.min_delay().as_secs_f64(),
        machine_delay_s: options.machine_delay().map(|delay| delay.as_secs_f64()),
        period_s: options.period.as_secs_f64(),
        revert_s: Some(options.devices.timing.revert.as_secs_f64()),
        ..Allowances::default()
    }
}

/// A kill or a pause hits every bus of the process.
fn times_of(division: &Division, options: &Options, scheduled_faults: &[ScheduledFault]) -> FaultTimes {
    let (case, host_of, period) = (division.case(), division.host_of(), options.period);
    let mut spells = Vec::new();
    for &fault in scheduled_faults {
        let stops = matches!(fault.effect, Effect::Kill { .. } | Effect::Pause {});
        let spreads = stops && (!fault.is_aimed_at_machine || fault.on != Trigger::Start);
        let buses = if spreads { &division.buses_of()[host_of[fault.bus]][..] } else { &[fault.bus] };
        spells.extend(buses.iter().map(|&bus| Spell::of(&ScheduledFault { bus, ..fault }, period)));
    }
    FaultTimes { is_posted: true, ..fault_times(&spells, case.sites(), host_of, division.groups()) }
}
