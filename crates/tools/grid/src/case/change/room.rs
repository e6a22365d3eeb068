//! Sizing the [room for shunts](crate::shunts) again, since it depends on which bus feeds which.

use super::sheet::{Sheet, parse_id};
use crate::shunts::{Bus, narrowed};
use std::collections::BTreeMap;

const SWING: &str = "shunt_swing_pu";
const LIMITS: [&str; 3] = ["v_min_pu", "v_max_pu", "i_max_pu"];
/// The same without the room.
const OWN_LIMITS: [&str; 3] = ["own_v_min_pu", "own_v_max_pu", "own_i_max_pu"];

/// Takes the room out of the limits. One that was edited since may have none in it, and stays as it is.
pub(super) fn remove(buses: &mut Sheet) -> Result<(), String> {
    for (row, limits) in with_room(buses, OWN_LIMITS)? {
        for ((column, own), limit) in LIMITS.into_iter().zip(OWN_LIMITS).zip(limits) {
            if number(buses, row, column).is_some_and(|now| (now - limit).abs() <= 1e-9 * limit.min(now)) {
                buses.set(row, column, buses.get(row, own).to_owned());
            }
        }
    }
    Ok(())
}

pub(super) fn add(buses: &mut Sheet) -> Result<(), String> {
    for (row, limits) in with_room(buses, LIMITS)? {
        for ((column, own), limit) in LIMITS.into_iter().zip(OWN_LIMITS).zip(limits) {
            buses.set(row, own, buses.get(row, column).to_owned());
            if number(buses, row, column).is_some_and(|now| now != limit) {
                buses.set(row, column, limit);
            }
        }
    }
    Ok(())
}

/// Each row, with the limits of these columns narrowed. A case without such shunts has none.
fn with_room(sheet: &Sheet, columns: [&str; 3]) -> Result<Vec<(usize, [f64; 3])>, String> {
    if !sheet.has_column(SWING) {
        return Ok(Vec::new());
    }
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for row in sheet.rows_that_have("bus") {
        children.entry(parse_id(sheet.get(row, "parent"))).or_default().push(row);
    }
    let (mut rows, mut buses, mut pending) = (Vec::new(), Vec::new(), vec![(None, None)]);
    while let Some((id, parent)) = pending.pop() {
        for row in children.remove(&id).unwrap_or_default() {
            let line = ["r_pu", "x_pu"].map(|column| number(sheet, row, column).unwrap_or(0.0));
            let limits = columns.map(|column| number(sheet, row, column).unwrap_or(f64::INFINITY));
            pending.push((parse_id(sheet.get(row, "bus")), Some(buses.len())));
            buses.push(Bus { parent, line, swing: swing(sheet, row)?, limits });
            rows.push(row);
        }
    }
    Ok(rows.into_iter().zip(narrowed(&buses)).collect())
}

fn swing(sheet: &Sheet, row: usize) -> Result<[f64; 4], String> {
    let (bus, cell) = (sheet.get(row, "bus"), sheet.get(row, SWING));
    let numbers: Option<Vec<_>> = cell.split_whitespace().map(finite).collect();
    let swing = if cell.is_empty() { Some([0.0; 4]) } else { numbers.and_then(|all| all.try_into().ok()) };
    swing.ok_or(format!("{SWING} of bus {bus} is `{cell}`, but must be four numbers"))
}

fn number(sheet: &Sheet, row: usize, column: &str) -> Option<f64> {
    finite(sheet.get(row, column))
}

fn finite(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite())
}
