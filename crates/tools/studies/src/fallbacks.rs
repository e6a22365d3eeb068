//! A cap for each solar inverter, and a floor for each connection's export, under which the limits hold, whichever devices are without a setpoint and whatever those then do.
//!
//! Each limit has a price, which rises while the caps use more than its room. An inverter's cap, as a share of its sun, is the
//! inverse of what it pays, which is the proportionally fair choice. That search is a heuristic. What makes the caps safe is the
//! last step, which lowers them until [`Problem::enclose`] proves every session.

use crate::{StudyError, Sunny, most_sun_mw, sunny_trees, usable_sun_mw};
use feederwide_grid::progress::{JobCounter, Progress};
use feederwide_grid::{Case, LimitExcess, Problem};
use feederwide_model::{
    BusId, Device, DeviceId, DeviceKind, InjectionRange, KW_PER_MW, Limit, Power, Session,
};
use rayon::prelude::*;
use serde::Serialize;

const ROUNDS: usize = 60;
/// Every so many rounds, the session that is then the worst joins those that the search looks at.
const ROUNDS_BETWEEN_SURVEYS: usize = 12;

/// At each bus, one value for each of [`Limit::ALL`]. Bounds on its flow count with its current, since the same devices bear on them.
type ByLimit = Vec<[f64; 3]>;

/// One inverter's cap.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CapRow {
    /// The inverter.
    pub device: DeviceId,
    /// Its bus.
    pub bus: BusId,
    /// The most sun that it has in any session. No higher cap is proved.
    pub sun_kw: f64,
    /// Its safe cap, in whole watts.
    pub fallback_kw: f64,
}

/// The answer of [`safe_fallbacks`].
#[derive(Clone, Debug, Default)]
pub struct Fallbacks {
    /// For each inverter of a tree that has sun.
    pub caps: Vec<CapRow>,
    /// A sentence for each tree in which something is not proved whatever the caps are.
    pub warnings: Vec<String>,
}

/// Caps that are safe in every session of `case`.
pub fn safe_fallbacks(case: &Case, progress: Progress) -> Result<Fallbacks, StudyError> {
    let (trees, mut found) = (sunny_trees(case)?, Fallbacks::default());
    let counter = JobCounter::new(progress, trees.len() * ROUNDS);
    for Sunny { tree, sessions } in trees {
        let proofs = sessions.par_iter().map(Proof::new).collect::<Result<Vec<_>, _>>()?;
        let beyond_help = Vec::from_iter(proofs.iter().filter_map(Proof::bus_beyond_help));
        found.warnings.extend(beyond_help.first().map(|(session, bus)| {
            format!(
                "in {} sessions of the tree of bus {}, loads, batteries and the devices' own reactive power alone may break a \
                 limit, such as at bus {bus} in session {session}. No cap mends that, so the caps only keep the sun from making it worse",
                beyond_help.len(),
                tree.source
            )
        }));
        let [mut suns, mut usable] = [(); 2].map(|()| vec![0.0; tree.devices.len()]);
        for (_, problem) in &sessions {
            for (index, (_, device, range)) in problem.devices().enumerate() {
                suns[index] = most_sun_mw(device, range).max(suns[index]);
                let own = if device.is_connection() { suns[index] } else { usable_sun_mw(device, range) };
                usable[index] = own.max(usable[index]);
            }
        }
        let caps = proved(&proofs, search(&proofs, &usable, &counter)?);
        for ((bus, device, _), (sun, cap)) in sessions[0].1.devices().zip(suns.into_iter().zip(caps)) {
            let (bus, [sun_kw, fallback_kw]) =
                (sessions[0].1.sites()[bus].bus, [sun, cap].map(|mw| (mw * 1e6).round() / KW_PER_MW));
            found.caps.extend(device.can_lose_sun().then_some(CapRow {
                device: device.id,
                bus,
                sun_kw,
                fallback_kw,
            }));
        }
    }
    Ok(found)
}

/// One session, and the room that each limit has in it without any sun.
struct Proof<'a> {
    session: Session,
    problem: Problem<'a>,
    dark: Vec<LimitExcess>,
}

impl<'a> Proof<'a> {
    fn new(&(session, problem): &(Session, Problem<'a>)) -> Result<Self, StudyError> {
        let dark = excesses(&problem, &vec![0.0; problem.devices().len()]).ok_or_else(|| {
            StudyError::Unfit(format!(
                "no bound on the voltages of session {session} is found even without sun, so it may be near collapse"
            ))
        })?;
        Ok(Self { session, problem, dark })
    }

    fn bus_beyond_help(&self) -> Option<(Session, BusId)> {
        let at = self.dark.iter().find(|own| own.tolerances > 0.0)?.at;
        Some((self.session, self.problem.sites()[at].bus))
    }

    /// The greatest share of each limit's room, with its tolerance, that these `caps` use on any phase. One that is broken
    /// without any sun has only the tolerance. Nothing if no bound is found.
    fn usage(&self, caps: &[f64]) -> Option<ByLimit> {
        let mut all = vec![[0.0; 3]; self.problem.sites().len()];
        for (now, dark) in excesses(&self.problem, caps)?.iter().zip(&self.dark) {
            let used = (now.tolerances - dark.tolerances) / (1.0 - dark.tolerances.min(0.0));
            let worst = &mut all[now.at][(now.kind as usize).min(Limit::Current as usize)];
            *worst = used.max(*worst);
        }
        Some(all)
    }

    fn worst_usage(&self, caps: &[f64]) -> f64 {
        self.usage(caps).map_or(2.0, |usage| usage.as_flattened().iter().copied().fold(0.0, f64::max))
    }
}

/// By how much each limit may be exceeded.
fn excesses(problem: &Problem, caps: &[f64]) -> Option<Vec<LimitExcess>> {
    let ranges = problem.devices().zip(caps).map(|((_, device, range), &cap)| {
        if device.is_connection() {
            return Device { fallback_mw: Some(cap), ..*device }.range_at_floors(range);
        }
        let alone = InjectionRange::without_setpoint(
            device,
            range,
            (device.kind == DeviceKind::Solar).then_some(cap),
        );
        // A node may or may not have switched the device's own reactive power off.
        problem.own_q_mvar(device).map_or(alone, |q| alone.including(Power { q, ..alone.expected }))
    });
    problem.enclose(&Vec::from_iter(ranges))
}

fn worst_session(proofs: &[Proof], caps: &[f64]) -> (usize, f64) {
    let each = proofs.par_iter().map(|proof| proof.worst_usage(caps)).enumerate();
    each.max_by(|a, b| a.1.total_cmp(&b.1)).expect("a sunny tree has a session")
}

fn search(proofs: &[Proof], suns: &[f64], counter: &JobCounter) -> Result<Vec<f64>, StudyError> {
    let problem = &proofs[0].problem;
    let (mut caps, mut watched) = (Vec::from_iter(suns.iter().map(|sun| sun / 2.0)), Vec::new());
    let mut budgets =
        vec![[suns.iter().sum::<f64>() / problem.sites().len() as f64; 3]; problem.sites().len()];
    for round in 0..ROUNDS {
        counter.count()?;
        if round % ROUNDS_BETWEEN_SURVEYS == 0 {
            watched.extend(Some(worst_session(proofs, &caps).0).filter(|worst| !watched.contains(worst)));
        }
        let Some(usages) = watched.par_iter().map(|&at| proofs[at].usage(&caps)).collect::<Option<Vec<_>>>()
        else {
            caps.iter_mut().for_each(|cap| *cap *= 0.7);
            continue;
        };
        let mut bills = budgets.clone();
        for (at, (budget, bill)) in
            budgets.as_flattened_mut().iter_mut().zip(bills.as_flattened_mut()).enumerate()
        {
            let usage = usages.iter().map(|usage| usage.as_flattened()[at]).fold(0.0, f64::max);
            *budget *= usage.clamp(0.8, 2.0);
            *bill = *budget * usage.min(2.0).powi(3);
        }
        let prices = prices(problem, &caps, &bills);
        for ((bus, ..), (cap, sun)) in problem.devices().zip(caps.iter_mut().zip(suns)) {
            *cap = cap.powf(0.6) * (sun / prices[bus].max(1.0)).powf(0.4);
        }
    }
    Ok(caps)
}

/// What a MW pays at each bus, if each limit's bill is shared among the `caps` that bear on it. Those below a line bear on its
/// current. All bear on a voltage, by the impedance that their path shares with its bus's.
fn prices(problem: &Problem, caps: &[f64], bills: &ByLimit) -> Vec<f64> {
    let lines = || problem.lines().map(|(bus, parent, line)| (bus, parent, line.r_pu.hypot(line.x_pu)));
    let [mut below, mut rise, mut for_rise, mut prices] = std::array::from_fn(|_| vec![0.0; bills.len()]);
    problem.devices().zip(caps).for_each(|((bus, ..), cap)| below[bus] += cap);
    lines().rev().for_each(|(bus, parent, _)| below[parent] += below[bus]);
    lines().for_each(|(bus, parent, impedance)| rise[bus] = rise[parent] + impedance * below[bus]);
    let share = |bill: f64, among: f64| if among > 0.0 { bill / among } else { 0.0 };
    for (bus, parent, _) in lines().rev() {
        for_rise[bus] += share(bills[bus][0] + bills[bus][1], rise[bus]);
        for_rise[parent] += for_rise[bus];
    }
    for (bus, parent, impedance) in lines() {
        prices[bus] = prices[parent] + impedance * for_rise[bus] + share(bills[bus][2], below[bus]);
    }
    prices
}

/// Lowers all `caps` alike, in whole watts, until every session is proved.
fn proved(proofs: &[Proof], mut caps: Vec<f64>) -> Vec<f64> {
    let mut usage = 1.0;
    loop {
        caps.iter_mut().for_each(|cap| *cap = (*cap / usage * 1e6).floor() / 1e6);
        (_, usage) = worst_session(proofs, &caps);
        if usage <= 1.0 {
            return caps;
        }
        usage = usage.clamp(1.002, 1.1);
    }
}
