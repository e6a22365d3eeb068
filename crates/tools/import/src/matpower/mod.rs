//! MATPOWER case files, format version 2.

mod expression;
mod script;

use crate::circuit::{Branch, Circuit, Node};
use crate::unit::{Control, Unit};
use feederwide_model::{Connection, DeviceKind};
use num_complex::Complex64;
use script::Workspace;

/// The names that MATPOWER gives to the leading columns of its tables.
const BUS_COLUMNS: [&str; 13] =
    ["BUS_I", "BUS_TYPE", "PD", "QD", "GS", "BS", "BUS_AREA", "VM", "VA", "BASE_KV", "ZONE", "VMAX", "VMIN"];
const GEN_COLUMNS: [&str; 10] =
    ["GEN_BUS", "PG", "QG", "QMAX", "QMIN", "VG", "MBASE", "GEN_STATUS", "PMAX", "PMIN"];
const BRANCH_COLUMNS: [&str; 11] =
    ["F_BUS", "T_BUS", "BR_R", "BR_X", "BR_B", "RATE_A", "RATE_B", "RATE_C", "TAP", "SHIFT", "BR_STATUS"];

const REFERENCE_BUS: f64 = 3.0;
const ISOLATED_BUS: f64 = 4.0;

pub fn read(text: &str) -> Result<Circuit, String> {
    let workspace = Workspace::run(text, &[&BUS_COLUMNS, &GEN_COLUMNS, &BRANCH_COLUMNS])?;
    if workspace.matrix("mpc.dcline").is_ok_and(|rows| !rows.is_empty()) {
        return Err("mpc.dcline is unsupported".to_owned());
    }
    let base_mva = workspace.number("mpc.baseMVA")?;
    let mut circuit = Circuit::default();
    let isolated = read_buses(&workspace, &mut circuit)?;
    read_generators(&workspace, &mut circuit)?;
    for (name, [from, to, r, x, b, rating, _, _, tap, _, status]) in rows(&workspace, "mpc.branch")? {
        let (from, to) = (bus_number(&name, from)?, bus_number(&name, to)?);
        if status > 0.0 && !isolated.contains(&from) && !isolated.contains(&to) {
            let (ratio, impedance) = (if tap == 0.0 { 1.0 } else { tap }, Complex64::new(r, x) / base_mva);
            let branch = Branch {
                name,
                from,
                to,
                ratio,
                impedance,
                i_max: Some(rating).filter(|&mva| mva > 0.0),
                sequences: None,
            };
            circuit.connect(branch, Complex64::new(0.0, -b * base_mva))?;
        }
    }
    Ok(circuit)
}

/// Returns the buses that are marked as isolated.
fn read_buses(workspace: &Workspace, circuit: &mut Circuit) -> Result<Vec<u64>, String> {
    let mut isolated = Vec::new();
    for (name, row @ [id, kind, p, q, g, b, _, v, _, _, _, v_max, v_min]) in rows(workspace, "mpc.bus")? {
        if let Some(value) = row.iter().find(|value| !value.is_finite()) {
            return Err(format!("{name} holds `{value}`, which is not a finite number"));
        }
        let node = Node {
            load: Complex64::new(p, q),
            shunt: Complex64::new(g, -b),
            v_min: Some(v_min),
            v_max: Some(v_max),
            source: (kind == REFERENCE_BUS).then_some(v),
            ..Node::default()
        };
        let id = bus_number(&name, id)?;
        if circuit.nodes.insert(id, node).is_some() {
            return Err(format!("{name} repeats bus `{id}`"));
        }
        isolated.extend((kind == ISOLATED_BUS).then_some(id));
    }
    Ok(isolated)
}

/// A generator at a reference bus sets the source's voltage. Any other becomes a device.
fn read_generators(workspace: &Workspace, circuit: &mut Circuit) -> Result<(), String> {
    for (name, [bus, p, q, q_max, q_min, v, _, status, p_max, p_min]) in rows(workspace, "mpc.gen")? {
        let node = circuit.nodes.get_mut(&bus_number(&name, bus)?);
        let node = node.ok_or_else(|| format!("{name} is at `{bus}`, which is not a bus"))?;
        let (output, rating) = (Complex64::new(p, q), if q_max.is_finite() { p.hypot(q_max) } else { 0.0 });
        match &mut node.source {
            _ if status <= 0.0 => {}
            Some(source) => *source = v,
            None if output.is_finite() => {
                if p_min > p_max {
                    return Err(format!("{name} has a PMIN above its PMAX"));
                }
                // Files write a huge number for no limit, so a limit may narrow the range but does not set the rating.
                let narrowing =
                    |limit: f64| Some(limit).filter(|limit| limit.abs() <= rating.max(output.norm()));
                let unit = Unit {
                    kind: DeviceKind::Solar,
                    output,
                    rating,
                    connection: Connection::Wye,
                    control: Some(Control {
                        p_min: narrowing(p_min),
                        p_max: narrowing(p_max),
                        ..Control::FREE
                    }),
                    element: None,
                };
                let (range, s_max) = (unit.snapshot(), unit.s_max());
                circuit.notes.push(format!(
                    "{name} became a device, which does not hold its voltage. Its limits of {p_min} to {p_max} MW and \
                     {q_min} to {q_max} Mvar became {} to {} MW and {s_max:.3} MVA",
                    range.p_min, range.p_max
                ));
                node.units.push(unit);
            }
            None => return Err(format!("{name} generates `{output}`, which is not a finite number")),
        }
    }
    Ok(())
}

/// The first `N` columns of each row of a table, with the row's name for messages.
fn rows<const N: usize>(workspace: &Workspace, table: &str) -> Result<Vec<(String, [f64; N])>, String> {
    let leading = |(number, row): (usize, &Vec<f64>)| {
        let name = format!("row {number} of {table}");
        match row.first_chunk::<N>() {
            Some(values) if values.iter().any(|value| value.is_nan()) => Err(format!("{name} holds `NaN`")),
            Some(values) => Ok((name, *values)),
            None => Err(format!("{name} has {} columns, and needs {N}", row.len())),
        }
    };
    (1..).zip(workspace.matrix(table)?).map(leading).collect()
}

fn bus_number(row: &str, value: f64) -> Result<u64, String> {
    Some(value as u64)
        .filter(|&id| id as f64 == value)
        .ok_or_else(|| format!("{row} has the bus number `{value}`"))
}
