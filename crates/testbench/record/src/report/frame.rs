//! One session at every bus: the AC power flow with and without control, the time of each step, and each
//! device's setpoint.
//!
//! A frame is columns of whole numbers, each stored as its difference from the bus before. Buses are in
//! depth-first order, so that bus is nearly always a neighbour, the differences are small, and gzip does well.

use super::{Control, DeviceEnd};
use crate::verify::{Change, Event, History};
use crate::{Kind, Period};
use base64::prelude::{BASE64_STANDARD, Engine};
use feederwide_grid::fairness::Loss;
use feederwide_grid::statistics::upper_median;
use feederwide_grid::{Case, Conditions, Problem, SESSIONS_AN_HOUR, Tree};
use feederwide_model::{BusId, KW_PER_MW, Power, Session, tolerance};
use flate2::{Compression, write::GzEncoder};
use serde::Serialize;
use std::collections::BTreeMap;

const VOLTAGE_UNIT_PU: f64 = 1e-4;
const LOADING_UNIT: f64 = 2e-3;
const POWER_UNIT_KW: f64 = 0.01;

/// Times are kept to this share of the time that the session typically took.
const TIME_UNIT_SHARE: f64 = 2e-3;

pub struct Frame {
    /// One for each tree.
    pub trees: Vec<TreeTotals>,
    /// The columns, as JSON in gzip in base64.
    pub packed: String,
}

/// The totals of one tree in one session.
#[derive(Clone, Copy, Serialize)]
pub struct TreeTotals {
    /// Whether any bus had the forecast.
    began: bool,
    /// When the first bus had it.
    start_s: Option<f64>,
    /// The buses that had not applied it by the deadline. A session is on time without those next to a silent device.
    not_applying: usize,
    /// The solar energy until the next forecast. If the plant has not recorded that, its end counts for five minutes.
    #[serde(flatten)]
    sun: Loss,
    is_recorded: bool,
    ends_in_power_cut: bool,
    /// The solar power that the devices do not inject at its end.
    solar_curtailed_mw: f64,
    /// With the devices as the plant has them at its end, on older setpoints if it failed. Nothing if the voltage collapses.
    with: Option<Totals>,
    /// With every device at its preferred injection.
    without: Option<Totals>,
}

#[derive(Clone, Copy, Serialize)]
struct Totals {
    /// Neither is known after a power cut, since the loads are then not the forecast's.
    cost_per_hour: Option<f64>,
    losses_mw: Option<f64>,
    buses_out_of_limits: usize,
}

/// Values by bus index, or by device index if the name begins with `device`. One that is not finite is missing.
type Columns = BTreeMap<String, Vec<f64>>;

/// What concerns only a few buses or devices, which it names by their indices.
#[derive(Default, Serialize)]
struct Lists {
    /// The controllers that stopped or started before the deadline, with the seconds since the forecast.
    changes: Vec<(f64, usize, Change)>,
    left_out: Vec<usize>,
    at_fallback: Vec<usize>,
    off: Vec<usize>,
    provisional: Vec<usize>,
}

impl Frame {
    /// The `devices` are by their indices in the case. Only a tree that is `shown` is packed, with the indices that it has there.
    pub fn of(
        case: &Case,
        histories: &[History],
        shown: &[Option<&Tree>],
        session: Session,
        devices: &[DeviceEnd],
        periods: &BTreeMap<(BusId, Session), Period>,
    ) -> Self {
        let has_connections = case.has_connections();
        let (mut kept, mut trees) = (<(Columns, Lists)>::default(), Vec::new());
        for (history @ &History { tree, .. }, shown) in histories.iter().zip(shown) {
            let (columns, lists) = if shown.is_some() { &mut kept } else { &mut Default::default() };
            let (first_bus, first_device) = shown.map_or((0, 0), |own| (own.buses.start, own.devices.start));
            let (problem, own) = (case.problem(tree, session), &history.sessions[&session]);
            lists.left_out.extend(own.left_out.iter().map(|device| first_device + device));
            lists.provisional.extend(own.provisional.iter().map(|bus| first_bus + bus));
            let start_s = add_steps(history, session, columns);
            for &(time_s, bus, change) in &history.changes {
                if (start_s..=start_s + tolerance::DEADLINE.as_secs_f64()).contains(&time_s) {
                    lists.changes.push((time_s - start_s, first_bus + bus, change));
                }
            }
            let steps = history.steps.iter().filter(|row| row.session <= session);
            let positions = steps.map(|row| (row.device, row.position)).collect();
            let moved = Conditions { positions, ..case.conditions(session).clone() };
            let ends = &devices[tree.devices.clone()];
            let injections = Vec::from_iter(ends.iter().map(|end| end.output));
            for (list, control) in
                [(&mut lists.at_fallback, Control::Fallback), (&mut lists.off, Control::Off)]
            {
                list.extend(
                    (first_device..)
                        .zip(ends)
                        .filter(|(_, end)| end.control == control)
                        .map(|(device, _)| device),
                );
            }
            let (period, solar_curtailed_mw) =
                (periods.get(&(tree.source, session)), add_devices(&problem, ends, columns));
            if has_connections {
                add_limits(history, session, columns);
            }
            let [available_kwh, curtailed_kwh] =
                [problem.sun_mw(), solar_curtailed_mw].map(|mw| KW_PER_MW * mw / SESSIONS_AN_HOUR);
            let applied_s = history.first_where(session, |event| event.kind == Kind::Apply);
            trees.push(TreeTotals {
                began: start_s.is_finite(),
                start_s: start_s.is_finite().then_some(start_s),
                not_applying: applied_s
                    .iter()
                    .filter(|&time_s| time_s - start_s > tolerance::DEADLINE.as_secs_f64())
                    .count(),
                sun: period.map_or(Loss { available_kwh, curtailed_kwh }, |period| period.sun),
                is_recorded: period.is_some(),
                ends_in_power_cut: period.is_some_and(|period| period.is_cut),
                solar_curtailed_mw,
                with: flow(&Problem::new(case.network(), tree, &moved), &injections, period, "with", columns),
                without: flow(&problem, &problem.preferred_setpoints(), None, "without", columns),
            });
        }
        Self { trees, packed: pack(&kept.0, &kept.1) }
    }
}

/// Adds when each bus of the tree first took each step, counted from the first forecast. Returns the time of that.
fn add_steps(history: &History, session: Session, columns: &mut Columns) -> f64 {
    let first = |step| history.first_where(session, |event| step_of(event) == step);
    let start_s = first("forecast").into_iter().fold(f64::INFINITY, f64::min);
    for step in ["forecast", "first_vote", "vote", "apply", "in_doubt", "failed"] {
        columns.entry(step.into()).or_default().extend(first(step).iter().map(|time_s| time_s - start_s));
    }
    start_s
}

/// The page's name for an event. `vote` is the one that was committed.
fn step_of(event: &Event) -> &'static str {
    match event.kind {
        Kind::Converged if event.candidate.is_none() => "first_vote",
        Kind::Converged => "vote",
        kind => kind.into(),
    }
}

/// Adds the tree's devices to the columns, and returns the solar power that they curtail in all, in MW.
fn add_devices(problem: &Problem, ends: &[DeviceEnd], columns: &mut Columns) -> f64 {
    let mut total_mw = 0.0;
    for ((_, device, range), &DeviceEnd { control, output }) in problem.devices().zip(ends) {
        let curtailed_mw = if device.can_lose_sun() && control != Control::Off {
            (range.p_ref - output.p).max(0.0)
        } else {
            0.0
        };
        total_mw += curtailed_mw;
        let [from, p, q] = match control {
            Control::Setpoint(from, Power { p, q }) => [from.0.into(), p, q],
            Control::Local | Control::Fallback | Control::Off => [f64::NAN; 3],
        };
        let powers = [
            ("preferred_kw", range.p_ref),
            ("p_kw", p),
            ("q_kvar", q),
            ("injected_kw", output.p),
            ("curtailed_kw", curtailed_mw),
        ];
        for (name, mw) in powers {
            columns.entry(format!("device_{name}")).or_default().push(KW_PER_MW * mw);
        }
        columns.entry("device_from".into()).or_default().push(from);
    }
    total_mw
}

/// Adds the newest limits that each of the tree's connections has been given.
fn add_limits(history: &History, session: Session, columns: &mut Columns) {
    for device in 0..history.tree.devices.len() {
        let newest =
            history.sessions.range(..=session).rev().find_map(|(_, own)| own.allotments.get(&device));
        let limits_mw = newest.map_or([f64::NAN; 2], |own| [own.limits.export_mw, own.limits.import_mw]);
        for (name, mw) in ["device_export_kw", "device_import_kw"].into_iter().zip(limits_mw) {
            columns.entry(name.into()).or_default().push(KW_PER_MW * mw);
        }
    }
}

/// Adds the tree's voltages and loadings to the columns that end in `label`. They are those of the `period`, if it has any.
fn flow(
    problem: &Problem,
    setpoints: &[Power],
    period: Option<&Period>,
    label: &str,
    columns: &mut Columns,
) -> Option<Totals> {
    let (sites, state) = (problem.sites(), problem.power_flow(setpoints));
    let (mut voltages, mut loadings) = (vec![f64::NAN; sites.len()], vec![f64::NAN; sites.len()]);
    let recorded = period.filter(|period| !period.buses.is_empty());
    let recorded = recorded.map(|period| Vec::from_iter(period.buses.iter().map(|bus| bus.map(f64::from))));
    let solved = || {
        state.as_ref().map(|state| state.v.iter().zip(&state.l).map(|(v, l)| [v.sqrt(), l.sqrt()]).collect())
    };
    let totals = recorded.or_else(solved).map(|buses| {
        voltages = buses.iter().map(|[v_pu, _]| *v_pu).collect();
        let (state, mut buses_out_of_limits) =
            (state.as_ref().filter(|_| period.is_none_or(|period| !period.is_cut)), 0);
        for (bus, _, line) in problem.lines() {
            loadings[bus] = line.i_max_pu.map_or(f64::NAN, |limit| buses[bus][1] / limit);
            let outside = (voltages[bus] - sites[bus].v_max_pu).max(sites[bus].v_min_pu - voltages[bus]);
            let is_out = outside > tolerance::VOLTAGE_PU || loadings[bus] > 1.0 + tolerance::CURRENT_SHARE;
            buses_out_of_limits += usize::from(is_out);
        }
        Totals {
            cost_per_hour: state.map(|state| problem.cost(setpoints, state)),
            losses_mw: state.map(|state| state.losses_mw),
            buses_out_of_limits,
        }
    });
    columns.entry(format!("voltage_{label}")).or_default().extend(voltages);
    columns.entry(format!("loading_{label}")).or_default().extend(loadings);
    totals
}

#[derive(Serialize)]
struct Column {
    unit: f64,
    /// Empty if every value is missing.
    differences: Vec<Option<i64>>,
}

impl Column {
    fn of(values: &[f64], unit: f64) -> Self {
        let mut last = 0;
        let difference = |value: &f64| {
            let count = value.is_finite().then(|| (value / unit).round() as i64)?;
            Some(count - std::mem::replace(&mut last, count))
        };
        let has_any = values.iter().any(|value| value.is_finite());
        Self { unit, differences: if has_any { values.iter().map(difference).collect() } else { Vec::new() } }
    }
}

fn pack(columns: &Columns, lists: &Lists) -> String {
    let time_unit_s = TIME_UNIT_SHARE * typical_end_s(columns);
    let unit = |name: &str| match name.split('_').next() {
        Some("voltage") => VOLTAGE_UNIT_PU,
        Some("loading") => LOADING_UNIT,
        Some("device") if name == "device_from" => 1.0,
        Some("device") => POWER_UNIT_KW,
        _ => time_unit_s,
    };
    let columns: BTreeMap<_, _> =
        columns.iter().map(|(name, values)| (name, Column::of(values, unit(name)))).collect();
    let json = serde_json::json!({ "columns": columns, "lists": lists }).to_string();
    let mut gzip = GzEncoder::new(Vec::new(), Compression::default());
    let bytes = std::io::Write::write_all(&mut gzip, json.as_bytes()).and_then(|()| gzip.finish());
    BASE64_STANDARD.encode(bytes.expect("writing to memory does not fail"))
}

/// The median time at which a bus applied, or the deadline if none did.
fn typical_end_s(columns: &Columns) -> f64 {
    let applied = columns.get("apply").into_iter().flatten().copied();
    upper_median(applied.filter(|time_s| time_s.is_normal())).unwrap_or(tolerance::DEADLINE.as_secs_f64())
}
