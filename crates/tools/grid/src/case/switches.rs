//! The optional file `switches.csv`: the lines that can be taken out of service, and those that can be put in.

use super::phases::{cells, read_spec};
use super::read::{expect_blank, open, read_line, unknown};
use super::write::{optional, row, write_if_any};
use super::{BUSES, Case, Layout, PHASE_COLUMNS};
use crate::table::{Cell, InputError};
use crate::{Network, PhaseSpec};
use feederwide_model::{BusId, DeviceId, Line};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

pub(super) const SWITCHES: Layout<7> =
    ("switches.csv", ["switch", "from_bus", "to_bus", "closed", "r_pu", "x_pu", "i_max_pu"]);

/// A switch in the line between two buses. That line is in service if all of its switches are closed.
#[derive(Clone, Debug, PartialEq)]
pub struct Switch {
    /// Its number.
    pub id: u64,
    /// The ends of its line, in any order.
    pub ends: [BusId; 2],
    /// Whether it is closed.
    pub is_closed: bool,
    /// Its line. While `buses.csv` has that line too, its values count.
    pub line: Line,
    /// The phases and the impedance of an unbalanced line.
    pub phases: Option<PhaseSpec>,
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

    /// The buses that an open switch cuts off from their source. They stay in the files, but are no part of the network.
    pub fn unsupplied(&self) -> &BTreeSet<BusId> {
        &self.unsupplied
    }

    /// The devices of those buses, each with its bus.
    pub fn unsupplied_devices(&self) -> &BTreeMap<DeviceId, BusId> {
        &self.unsupplied_devices
    }

    /// The same with all that the case says of them.
    pub fn unsupplied_units(&self) -> &[(BusId, feederwide_model::Device)] {
        &self.unsupplied_units
    }

    /// The parent that `buses.csv` gives each of those buses.
    pub fn unsupplied_parents(&self) -> &BTreeMap<BusId, BusId> {
        &self.unsupplied_parents
    }

    /// Its network and its switches, once these `buses` have no supply either. The sessions are left out.
    ///
    /// # Panics
    /// If one of them feeds a bus that is not among them.
    pub fn without_supply_at(self, buses: BTreeSet<BusId>) -> Self {
        let Self {
            mut network,
            switches,
            mut unsupplied,
            mut unsupplied_devices,
            mut unsupplied_units,
            mut unsupplied_parents,
            ..
        } = self;
        for site in network.sites().iter().filter(|site| buses.contains(&site.bus)) {
            unsupplied_devices.extend(site.devices.iter().map(|device| (device.id, site.bus)));
            unsupplied_units.extend(site.devices.iter().map(|&device| (site.bus, device)));
            unsupplied_parents.extend(site.parent_port().map(|port| (site.bus, site.neighbours[port])));
        }
        if !buses.is_empty() {
            let specs = std::mem::take(&mut network).specs();
            let supplied = specs.into_iter().filter(|spec| !buses.contains(&spec.bus));
            network = Network::new(supplied.collect()).expect("a bus with supply has a parent with supply");
        }
        unsupplied.extend(buses);
        Self {
            switches,
            unsupplied,
            unsupplied_devices,
            unsupplied_units,
            unsupplied_parents,
            ..Self::new(network, Vec::new())
        }
    }

    pub(super) fn write_switches(&self, folder: &Path) -> io::Result<()> {
        let has_supply = |switch: &&Switch| !switch.ends.iter().any(|end| self.unsupplied.contains(end));
        let rows = self.switches.iter().filter(has_supply).map(|switch| {
            let Switch { id, ends: [from, to], is_closed, line, .. } = *switch;
            let [phases, r, x, ..] = cells(switch.phases.as_ref(), Some(line));
            row![id, from, to, is_closed, r, x, optional(line.i_max_pu), phases]
        });
        write_if_any(folder, (SWITCHES.0, self.columns(&SWITCHES.1, &PHASE_COLUMNS[..1])), rows)
    }
}

/// Whether all the switches between these buses are closed.
pub(super) fn is_in_service(switches: &[Switch], ends: [BusId; 2]) -> bool {
    switches.iter().filter(|switch| switch.joins(ends)).all(|switch| switch.is_closed)
}

/// The buses of `whole` that have an open switch on the way to their source.
pub(super) fn unsupplied(whole: &Network, switches: &[Switch]) -> BTreeSet<BusId> {
    let open = Vec::from_iter(switches.iter().filter(|switch| !switch.is_closed).cloned());
    let mut cut_off = BTreeSet::new();
    for site in whole.sites().iter().filter(|site| site.line.is_some()) {
        let parent = site.neighbours[0];
        if cut_off.contains(&parent) || !is_in_service(&open, [site.bus, parent]) {
            cut_off.insert(site.bus);
        }
    }
    cut_off
}

pub(super) fn read_switches(path: &Path, network: &Network) -> Result<Vec<Switch>, InputError> {
    let (mut switches, mut rows, mut ids) = (Vec::new(), Vec::new(), BTreeSet::new());
    if super::is_absent(path) {
        return Ok(switches);
    }
    let bus = |cell: Cell| {
        let bus = Some(BusId(cell.integer()?)).filter(|&bus| network.bus_index(bus).is_some());
        bus.ok_or_else(|| unknown(cell, BUSES.0))
    };
    let mut table = open(path, &SWITCHES.1, &PHASE_COLUMNS)?;
    while let Some([id, from, to, closed, r, x, i_max, phases, ratio, g, b, angles, tap_side]) =
        table.next_row()?
    {
        expect_blank(&[ratio, g, b, angles, tap_side], "a switch")?;
        let phases = phases.optional(|_| read_spec([phases, r, x, ratio, g, b, angles, tap_side]))?;
        let switch = Switch {
            id: id.integer()?,
            ends: [bus(from)?, bus(to)?],
            is_closed: read_flag(closed)?,
            line: read_line([r, x, i_max], phases.as_ref())?,
            phases,
        };
        if !ids.insert(switch.id) {
            return Err(id.error("which is repeated"));
        }
        switches.push(switch);
        rows.push(id.row());
    }
    for (&Switch { ends: ends @ [a, b], .. }, row) in switches.iter().zip(rows) {
        let has_line = network.bus_index(a).is_some_and(|at| network.sites()[at].neighbours.contains(&b));
        if !has_line && is_in_service(&switches, ends) {
            let problem =
                format!("the line from bus {a} to bus {b} is closed, but {} has no line there", BUSES.0);
            return Err(InputError::in_row(path, row, problem));
        }
    }
    Ok(switches)
}

fn read_flag(cell: Cell) -> Result<bool, InputError> {
    cell.text()?.to_lowercase().parse().map_err(|_| cell.error("but must be true or false"))
}
