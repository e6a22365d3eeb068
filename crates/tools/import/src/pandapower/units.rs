//! Generators and storage, with the limits that pandapower's optimal power flow, `runopp`, gives them.

use super::frames::Row;
use super::{power, scaling, sequences};
use crate::Element;
use crate::tally::Tally;
use crate::unit::{Control, Unit};
use feederwide_model::{Charge, DeviceKind};
use num_complex::Complex64;

/// pandapower writes 1e9 for a limit that is not there.
const NO_LIMIT: f64 = 1e6;

/// The state of charge of storage that gives none.
const USUAL_SOC: f64 = 0.5;

/// The units that stand for one row of `sgen`, `asymmetric_sgen`, `gen` or `storage`.
pub fn read(element: Element, row: Row, is_unbalanced: bool, tally: &mut Tally) -> Result<Vec<Unit>, String> {
    let connection = sequences::connection(row);
    let outputs = match element.table {
        "sgen" => vec![(connection, power(row, "p_mw", "q_mvar")?)],
        "gen" => vec![(connection, (row.number("p_mw")? * scaling(row)).into())],
        "storage" => vec![(connection, -power(row, "p_mw", "q_mvar")?)],
        _ if is_unbalanced => sequences::phase_powers(row)?,
        _ => vec![(connection, sequences::phase_powers(row)?.into_iter().map(|(_, power)| power).sum())],
    };
    let whole = Unit {
        kind: if element.table == "storage" { DeviceKind::Battery } else { DeviceKind::Solar },
        output: outputs.iter().map(|(_, output)| output).sum(),
        rating: row.optional("sn_mva").unwrap_or(0.0),
        connection,
        control: None,
        element: Some(element),
    };
    // These are the defaults of `runopp`, for an empty cell and for a missing column alike.
    let whole = match (row.flag("controllable").unwrap_or(element.table == "gen"), element.table) {
        (true, _) => Unit { control: Some(control(element, row, tally)?), ..whole },
        (false, "gen") => {
            return Err(
                row.error("controllable", "so it holds its voltage, which is unsupported; use an sgen")
            );
        }
        (false, _) => {
            let note = "generators and storage that are not `controllable` became fixed injections, of {} MW";
            tally.add(note, element, whole.output.re);
            whole
        }
    };
    if element.table == "gen" {
        tally.add("generators became devices, which do not hold their voltage", element, 0.0);
    }
    let share = (outputs.len() as f64).recip();
    let mut units = Vec::new();
    for unit in split_reactive(element, row, whole, tally)? {
        for &(connection, output) in &outputs {
            let output = if unit.output == whole.output { output } else { share * unit.output };
            let control = unit.control.map(|control| control.share(share));
            units.push(Unit { connection, output, rating: share * unit.rating, control, ..unit });
        }
    }
    Ok(units)
}

pub fn has_power_limits(row: Row) -> bool {
    ["min_p_mw", "max_p_mw", "min_q_mvar", "max_q_mvar"]
        .into_iter()
        .any(|column| limit(row, column).is_some())
}

fn limit(row: Row, column: &str) -> Option<f64> {
    row.optional(column).filter(|limit| limit.abs() < NO_LIMIT)
}

/// The limits on its real power, and its energy.
fn control(element: Element, row: Row, tally: &mut Tally) -> Result<Control, String> {
    let [p_min, p_max] = limits(element, row, ["min_p_mw", "max_p_mw"])?;
    let rating = row.optional("sn_mva").filter(|&rating| rating > 0.0).unwrap_or(f64::INFINITY);
    let beyond = [p_min, p_max].into_iter().flatten().map(|p| p.abs() - rating).fold(0.0, f64::max);
    if beyond > 0.0 {
        tally.add("limits on real power lie {} MW beyond `sn_mva`, which is kept too", element, beyond);
    }
    let charge = if element.table == "storage" { charge(element, row, tally)? } else { None };
    Ok(Control { p_min, p_max, has_free_q: true, charge })
}

/// The least and the greatest injection. pandapower counts the power of storage as consumption.
fn limits(element: Element, row: Row, columns: [&str; 2]) -> Result<[Option<f64>; 2], String> {
    match columns.map(|column| limit(row, column)) {
        [Some(min), Some(max)] if min > max => {
            Err(row.error(columns[0], &format!("which is above {}", columns[1])))
        }
        [min, max] if element.table == "storage" => Ok([max, min].map(|limit| limit.map(|limit| -limit))),
        limits => Ok(limits),
    }
}

fn charge(element: Element, row: Row, tally: &mut Tally) -> Result<Option<Charge>, String> {
    let Some(full) = row.optional("max_e_mwh") else {
        tally.add("storage without `max_e_mwh` is never full or empty", element, 0.0);
        return Ok(None);
    };
    let empty = row.optional("min_e_mwh").unwrap_or(0.0);
    let capacity_mwh = full - empty;
    if !(1.0 / NO_LIMIT..NO_LIMIT).contains(&capacity_mwh) {
        return Err(row.error("max_e_mwh", "which leaves no sensible capacity above min_e_mwh"));
    }
    let soc = match row.optional("soc_percent") {
        Some(percent @ 0.0..=100.0) => ((percent / 100.0 * full - empty) / capacity_mwh).clamp(0.0, 1.0),
        Some(_) => return Err(row.error("soc_percent", "but must be from 0 to 100")),
        None => {
            tally.add("{} MWh of storage without `soc_percent` starts half full", element, capacity_mwh);
            USUAL_SOC
        }
    };
    Ok(Some(Charge { capacity_mwh, soc }))
}

/// A device has a circle, and no limits on its reactive power besides. So a unit with such limits becomes two: one with
/// only real power, and one with only reactive power, whose circle is the limit. Together they span a rectangle, which
/// is made small enough to lie within the unit's own circle.
fn split_reactive(element: Element, row: Row, whole: Unit, tally: &mut Tally) -> Result<Vec<Unit>, String> {
    let Some(control) = whole.control else { return Ok(vec![whole]) };
    let [q_min, q_max] = limits(element, row, ["min_q_mvar", "max_q_mvar"])?;
    let circle = if whole.rating > 0.0 { whole.s_max() } else { f64::INFINITY };
    let [absorbs, injects] = [q_min.map(|q| -q), q_max].map(|q| q.unwrap_or(circle).min(circle));
    if absorbs.min(injects) < 0.0 {
        return Err(format!("{}: limits on reactive power that exclude 0 are unsupported", row.name()));
    }
    let real = Unit { control: Some(Control { has_free_q: false, ..control }), ..whole };
    if row.flag("reactive_capability_curve") == Some(true) {
        tally.add("generators with a capability curve were given no reactive power", element, 0.0);
        return Ok(vec![real]);
    }
    if absorbs.min(injects) == circle {
        return Ok(vec![whole]);
    }
    let reach = absorbs.min(injects).min((circle.powi(2) - whole.greatest_p().powi(2)).max(0.0).sqrt());
    let unused = [absorbs, injects].into_iter().filter(|q| q.is_finite()).fold(reach, f64::max) - reach;
    if unused > 0.0 {
        let note = "limits on reactive power were narrowed by {} Mvar, to be the same both ways and at any real power";
        tally.add(note, element, unused);
    }
    if reach == 0.0 {
        return Ok(vec![real]);
    }
    tally.add(
        "elements with limits on reactive power became two devices, one for p and one for q",
        element,
        0.0,
    );
    let control = Some(Control { p_min: Some(0.0), p_max: Some(0.0), ..Control::FREE });
    Ok(vec![real, Unit { kind: DeviceKind::Solar, output: Complex64::ZERO, rating: reach, control, ..whole }])
}
