//! The ranges of the devices that a commit left out. Unless it marks one as assumed, the limits must hold throughout.
//!
//! The exact power flow is tried at corners of the ranges. On a balanced feeder the worst voltages are where all devices
//! are at the same end. On an unbalanced one they are where those on one connection are at the other end from the rest.

use super::timeline::SessionHistory;
use feederwide_grid::Problem;
use feederwide_grid::generate::Sampler;
use feederwide_model::{Connection, InjectionRange, Limit, Power, Setpoint, Site, Violation, tolerance};
use std::collections::BTreeMap;

/// So many more corners are drawn at random.
const MIXTURES: usize = 8;
/// The way from a corner that collapses to the commit has so many steps.
const STEPS_BACK: u8 = 8;

/// What is wrong with a recorded range in itself, if anything.
pub fn fault(own: &SessionHistory, problem: Problem) -> Option<String> {
    problem.devices().enumerate().find_map(|(at, (_, device, _))| {
        let range = own.ranges.get(&at)?.of(device);
        let is_whole = range.contains(Power::default()) && range.contains(range.expected);
        (!is_whole).then(|| format!("the range of device {} leaves out 0, or its expected point", device.id))
    })
}

/// Injections that the devices may have, besides the `committed` ones.
pub fn outcomes(own: &SessionHistory, problem: Problem, committed: &[Power]) -> Vec<Vec<Power>> {
    // Whatever caps the votes counted on, the plant's devices keep those that the case gives them.
    let mut under_case = committed.to_vec();
    let mut proved: Vec<(usize, Option<Connection>, InjectionRange)> = Vec::new();
    for (at, (bus, device, forecast)) in problem.devices().enumerate() {
        let range = own.ranges.get(&at);
        if own.left_out.contains(&at) && range.is_none_or(|range| !range.is_assumed) {
            under_case[at] = device.fallback(forecast);
            let connection =
                problem.sites()[bus].wiring.as_ref().map(|wiring| wiring.connections[&device.id]);
            proved.extend(range.map(|range| (at, connection, range.of(device))));
        }
    }
    let mut outcomes = vec![under_case];
    let mut add = |shares: &mut dyn FnMut(Option<Connection>, &InjectionRange) -> [bool; 3]| {
        let mut injections = committed.to_vec();
        for (at, connection, range) in &proved {
            injections[*at] = range.at(shares(*connection, range).map(f64::from));
        }
        if !outcomes.contains(&injections) {
            outcomes.push(injections);
        }
    };
    let mut connections = Vec::new();
    for (_, connection, _) in &proved {
        connections.extend(Some(*connection).filter(|one| !connections.contains(one)));
    }
    for [p_end, q_end] in [[false, false], [false, true], [true, false], [true, true]] {
        add(&mut |_, range| ends(range, [p_end, q_end]));
        add(&mut |_, _| [p_end, q_end, true]);
        for &odd in &connections {
            add(&mut |connection, range| ends(range, [p_end, q_end].map(|end| end ^ (connection == odd))));
        }
    }
    let mut sampler = Sampler::new(0, 0);
    (0..MIXTURES).for_each(|_| add(&mut |_, _| [(); 3].map(|()| sampler.index(0..2) == 1)));
    outcomes.retain(|injections| injections != committed);
    outcomes
}

/// The nearest to these `injections` that have a power flow, if the devices at buses that are marked as able to collapse go only
/// a part of the way from the `committed` ones. No limit has a meaning without a power flow.
pub fn short_of_collapse(
    own: &SessionHistory,
    problem: Problem,
    committed: &[Power],
    injections: &[Power],
) -> Vec<Power> {
    let is_total =
        |mark: &&Violation, site: &Site| mark.limit == Limit::VoltageLow && mark.excess() >= site.v_min_pu;
    let lowest = BTreeMap::from_iter(
        own.exposed.iter().filter(|mark| mark.limit == Limit::VoltageLow).map(|mark| (mark.bus, mark)),
    );
    let may_collapse = |site: &Site| lowest.get(&site.bus).is_some_and(|mark| is_total(mark, site));
    let marked = Vec::from_iter(problem.devices().map(|(bus, ..)| may_collapse(&problem.sites()[bus])));
    let partly = |share: f64| {
        let between = |((to, from), &is_marked): ((&Power, &Power), &bool)| match is_marked {
            true => Power { p: to.p + share * (from.p - to.p), q: to.q + share * (from.q - to.q) },
            false => *to,
        };
        Vec::from_iter(injections.iter().zip(committed).zip(&marked).map(between))
    };
    let mut tries = (0..=STEPS_BACK)
        .filter(|_| marked.contains(&true))
        .map(|step| partly(f64::from(step) / f64::from(STEPS_BACK)));
    tries.find(|at| problem.power_flow(at).is_some()).unwrap_or_else(|| injections.to_vec())
}

/// The corner at these ends, with a held setpoint if that goes the same way as the real power.
fn ends(range: &InjectionRange, [p_end, q_end]: [bool; 2]) -> [bool; 3] {
    [p_end, q_end, (range.to_held.p > 0.0) == p_end]
}

/// Says so if these `injections` take a device's voltage out of the dead band of its curve.
pub fn answering_curve(problem: Problem, setpoints: &[Setpoint], injections: &[Power]) -> Option<String> {
    let state =
        setpoints.iter().any(|setpoint| setpoint.slope != 0.0).then(|| problem.power_flow(injections))??;
    problem.devices().zip(setpoints).filter(|(_, told)| told.slope != 0.0).find_map(
        |((bus, device, _), told)| {
            let offset_pu = problem.terminal_voltage(&state, bus, device) - told.v_pu;
            let beyond_pu =
                offset_pu.abs() - tolerance::CURVE_PU - told.widening_pu[usize::from(offset_pu > 0.0)];
            (beyond_pu > 0.0)
                .then(|| format!("device {} is {beyond_pu:.4} pu outside its dead band", device.id))
        },
    )
}
