//! Sizing the [room for shunts](crate::shunts) again, since it depends on which bus feeds which.

use super::sheet::{Fields, Sheet, finite, parse_id};
use crate::shunts::{Bus, narrowed};
use std::collections::BTreeMap;

const SWING: &str = "shunt_swing_pu";
const LIMITS: [&str; 3] = ["v_min_pu", "v_max_pu", "i_max_pu"];
/// The same without the room.
const OWN_LIMITS: [&str; 3] = ["own_v_min_pu", "own_v_max_pu", "own_i_max_pu"];

/// Takes the room out of the limits. One that was edited since may have none in it, and stays as it is.
pub(super) fn remove(buses: &mut Sheet, switches: &Sheet) -> Result<(), String> {
    for (row, limits) in with_room(buses, switches, OWN_LIMITS)? {
        for ((column, own), limit) in LIMITS.into_iter().zip(OWN_LIMITS).zip(limits) {
            if buses.number(row, column).is_some_and(|now| (now - limit).abs() <= 1e-9 * limit.min(now)) {
                buses.set(row, column, buses.get(row, own).to_owned());
            }
        }
    }
    Ok(())
}

pub(super) fn add(buses: &mut Sheet, switches: &Sheet) -> Result<(), String> {
    for (row, limits) in with_room(buses, switches, LIMITS)? {
        for ((column, own), limit) in LIMITS.into_iter().zip(OWN_LIMITS).zip(limits) {
            buses.set(row, own, buses.get(row, column).to_owned());
            if buses.number(row, column).is_some_and(|now| now != limit) {
                buses.set(row, column, limit);
            }
        }
    }
    Ok(())
}

/// Gives a `new` bus the room for OpenDSS's loads that jump. They push it as far as they push its `parent`.
pub(super) fn for_jumps(buses: &Sheet, parent: usize, new: &mut Fields) {
    let Some(headroom) = buses.number(parent, "jump_headroom").filter(|_| !new.contains_key("jump_headroom"))
    else {
        return;
    };
    new.extend(buses.fields(parent, ["jump_headroom", "jump_down_pu", "jump_up_pu"]));
    for (limit, push, inwards) in [("v_min_pu", "jump_down_pu", 1.0), ("v_max_pu", "jump_up_pu", -1.0)] {
        if let Some((given, push)) =
            new.get(limit).and_then(|cell| finite(cell)).zip(buses.number(parent, push))
        {
            new.insert(limit.to_owned(), (given + inwards * (1.0 + headroom) * push).to_string());
        }
    }
}

/// Each row, with the limits of these columns narrowed. A case without such shunts has none.
fn with_room(sheet: &Sheet, switches: &Sheet, columns: [&str; 3]) -> Result<Vec<(usize, [f64; 3])>, String> {
    if !sheet.has_column(SWING) {
        return Ok(Vec::new());
    }
    let moved = moved_charging(switches);
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for row in sheet.rows_that_have("bus") {
        children.entry(parse_id(sheet.get(row, "parent"))).or_default().push(row);
    }
    let (mut rows, mut buses, mut pending) = (Vec::new(), Vec::new(), vec![(None, None)]);
    while let Some((id, parent)) = pending.pop() {
        for row in children.remove(&id).unwrap_or_default() {
            let line = ["r_pu", "x_pu"].map(|column| sheet.number(row, column).unwrap_or(0.0));
            let limits = columns.map(|column| sheet.number(row, column).unwrap_or(f64::INFINITY));
            let (bus, mut swing) = (parse_id(sheet.get(row, "bus")), swing(sheet, row)?);
            // Shunts that come and go must not cancel, since their buses may have no supply.
            for power in moved.get(&bus).into_iter().flatten() {
                for (part, at_1_pu) in power.iter().enumerate() {
                    swing[2 * part + usize::from(*at_1_pu > 0.0)] += at_1_pu * limits[1].powi(2);
                }
            }
            pending.push((bus, Some(buses.len())));
            buses.push(Bus { parent, line, swing, limits });
            rows.push(row);
        }
    }
    Ok(rows.into_iter().zip(narrowed(&buses)).collect())
}

/// For each bus, the further real and reactive power that each switched line draws there at 1 pu, beyond what the forecasts have.
///
/// A line's charging is shared by those of its ends at which no switch is open.
fn moved_charging(switches: &Sheet) -> BTreeMap<Option<u64>, Vec<[f64; 2]>> {
    let id = |row, column| parse_id(switches.get(row, column));
    let mut lines = BTreeMap::<_, Vec<_>>::new();
    for row in switches.rows_that_have("at_bus") {
        let (from, to) = (id(row, "from_bus"), id(row, "to_bus"));
        lines.entry([from.min(to), from.max(to)]).or_default().push(row);
    }
    let mut moved = BTreeMap::<_, Vec<_>>::new();
    for (ends, rows) in lines {
        let [before, now] = ["was_closed", "closed"].map(|column| {
            let is_open = |row: &&usize| switches.get(**row, column).eq_ignore_ascii_case("false");
            let joined = ends.map(|end| !rows.iter().filter(is_open).any(|&row| id(row, "at_bus") == end));
            joined.map(|is_joined| f64::from(is_joined) / if joined == [true; 2] { 2.0 } else { 1.0 })
        });
        let [g, b] =
            ["charging_g_pu", "charging_b_pu"].map(|column| switches.number(rows[0], column).unwrap_or(0.0));
        for (end, more) in [0, 1].map(|at| (ends[at], now[at] - before[at])) {
            moved.entry(end).or_default().push([more * g, -more * b]);
        }
    }
    moved
}

fn swing(sheet: &Sheet, row: usize) -> Result<[f64; 4], String> {
    let (bus, cell) = (sheet.get(row, "bus"), sheet.get(row, SWING));
    let numbers: Option<Vec<_>> = cell.split_whitespace().map(finite).collect();
    let swing = if cell.is_empty() { Some([0.0; 4]) } else { numbers.and_then(|all| all.try_into().ok()) };
    swing.ok_or(format!("{SWING} of bus {bus} is `{cell}`, but must be four numbers"))
}
