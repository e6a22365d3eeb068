//! The optional file `switches.csv`: the lines that can be taken out of service, and those that can be put in.

use super::{BUSES, Case, Layout};
use crate::Network;
use crate::table::{Cell, InputError, Table};
use feederwide_model::{BusId, Line};
use std::collections::BTreeSet;
use std::path::Path;

pub(super) const SWITCHES: Layout<7> =
    ("switches.csv", ["switch", "from_bus", "to_bus", "closed", "r_pu", "x_pu", "i_max_pu"]);

/// A switch in the line between two buses. That line is in service if all of its switches are closed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Switch {
    /// Its number.
    pub id: u64,
    /// The ends of its line, in any order.
    pub ends: [BusId; 2],
    /// Whether it is closed.
    pub is_closed: bool,
    /// Its line. While that is in service, `buses.csv` has the values that count.
    pub line: Line,
}

impl Switch {
    /// Whether its line is the one between these buses.
    pub fn joins(&self, [a, b]: [BusId; 2]) -> bool {
        self.ends == [a, b] || self.ends == [b, a]
    }
}

impl Case {
    /// Its switches.
    pub fn switches(&self) -> &[Switch] {
        &self.switches
    }

    /// The same case with these switches, which must agree with its lines.
    pub fn with_switches(self, switches: Vec<Switch>) -> Self {
        Self { switches, ..self }
    }
}

/// Whether all the switches between these buses are closed.
pub(super) fn is_in_service(switches: &[Switch], ends: [BusId; 2]) -> bool {
    switches.iter().filter(|switch| switch.joins(ends)).all(|switch| switch.is_closed)
}

pub(super) fn read_switches(path: &Path, network: &Network) -> Result<Vec<Switch>, InputError> {
    let (mut switches, mut rows, mut ids) = (Vec::new(), Vec::new(), BTreeSet::new());
    if !path.exists() {
        return Ok(switches);
    }
    let bus = |cell: Cell| {
        let bus = Some(BusId(cell.integer()?)).filter(|&bus| network.bus_index(bus).is_some());
        bus.ok_or_else(|| cell.error(format_args!("which is not in {}", BUSES.0)))
    };
    let mut table = Table::open(path, SWITCHES.1)?;
    while let Some([id, from, to, closed, r, x, i_max]) = table.next_row()? {
        let switch = Switch {
            id: id.integer()?,
            ends: [bus(from)?, bus(to)?],
            is_closed: closed
                .text()?
                .to_lowercase()
                .parse()
                .map_err(|_| closed.error("but must be true or false"))?,
            line: Line {
                r_pu: r.non_negative()?,
                x_pu: x.non_negative()?,
                i_max_pu: i_max.optional(Cell::positive)?,
            },
        };
        if !ids.insert(switch.id) {
            return Err(id.error("which is repeated"));
        }
        switches.push(switch);
        rows.push(id.row());
    }
    for (&Switch { ends: ends @ [a, b], .. }, row) in switches.iter().zip(rows) {
        let has_line = network.bus_index(a).is_some_and(|at| network.sites()[at].neighbours.contains(&b));
        if has_line != is_in_service(&switches, ends) {
            let (state, lines) = if has_line { ("open", "a") } else { ("closed", "no") };
            let problem = format!(
                "the line from bus {a} to bus {b} is {state}, but {} has {lines} line there",
                BUSES.0
            );
            return Err(InputError::in_row(path, row, problem));
        }
    }
    Ok(switches)
}
