//! Networks written by `pandapower.to_json`, with the element models of pandapower's documentation.

mod branches;
mod frames;
mod geodata;
mod sequences;
mod units;

use crate::Element;
use crate::circuit::{Circuit, Node};
use crate::tally::Tally;
use feederwide_model::Connection;
use frames::{Net, Row};
use num_complex::Complex64;
use std::collections::BTreeMap;

/// Elements that have no equivalent in a case.
const UNSUPPORTED: [&str; 11] = [
    "trafo3w",
    "impedance",
    "xward",
    "motor",
    "dcline",
    "svc",
    "ssc",
    "tcsc",
    "vsc",
    "vsc_stacked",
    "vsc_bipolar",
];

pub fn read(text: &str, is_unbalanced: bool) -> Result<Circuit, String> {
    let net = Net::parse(text)?;
    for table in UNSUPPORTED {
        if let Some(row) = net.frame(table)?.rows().next() {
            return Err(format!("{} is in service, and `{table}` elements are unsupported", row.name()));
        }
    }
    let mut reader = Reader {
        circuit: Circuit::default(),
        nominal_kv: BTreeMap::new(),
        tally: Tally::default(),
        is_unbalanced,
    };
    net.frame("bus")?.all_rows().try_for_each(|row| reader.add_bus(row))?;
    for table in
        ["ext_grid", "load", "asymmetric_load", "shunt", "ward", "sgen", "asymmetric_sgen", "gen", "storage"]
    {
        net.frame(table)?.rows().try_for_each(|row| reader.attach(table, row))?;
    }
    reader.add_branches(&net)?;
    if is_unbalanced {
        net.frame("ext_grid")?.rows().try_for_each(|row| reader.add_grid_impedance(row))?;
    }
    if reader.is_unbalanced {
        // Only balanced lines can be switched.
        reader.circuit.switches.clear();
    }
    reader.circuit.notes.extend(reader.tally.into_notes());
    Ok(Circuit { coordinates: geodata::read(&net), ..reader.circuit })
}

struct Reader {
    /// Holds only the buses that are in service.
    circuit: Circuit,
    nominal_kv: BTreeMap<u64, f64>,
    tally: Tally,
    is_unbalanced: bool,
}

/// A bus that an element refers to.
#[derive(Clone, Copy)]
struct Terminal {
    bus: u64,
    kv: f64,
    is_live: bool,
}

impl Reader {
    fn add_bus(&mut self, row: Row) -> Result<(), String> {
        let kv = row
            .optional("vn_kv")
            .filter(|&kv| kv > 0.0)
            .ok_or_else(|| row.error("vn_kv", "but must be above 0"))?;
        if self.nominal_kv.insert(row.id, kv).is_some() {
            return Err(format!("{} is repeated", row.name()));
        }
        if row.flag("in_service") != Some(false) {
            // pandapower writes 0 and 2 where no limits were given.
            let (v_min, v_max) = (
                row.optional("min_vm_pu").filter(|&v| v > 0.0),
                row.optional("max_vm_pu").filter(|&v| v < 2.0),
            );
            self.circuit.nodes.insert(row.id, Node { v_min, v_max, ..Node::default() });
        }
        Ok(())
    }

    fn terminal(&self, row: Row, column: &str) -> Result<Terminal, String> {
        let bus = row.reference(column)?;
        let kv = *self.nominal_kv.get(&bus).ok_or_else(|| row.error(column, "which is not a bus"))?;
        Ok(Terminal { bus, kv, is_live: self.circuit.nodes.contains_key(&bus) })
    }

    /// Adds an element that is connected to one bus.
    fn attach(&mut self, table: &'static str, row: Row) -> Result<(), String> {
        let terminal = self.terminal(row, "bus")?;
        let Some(node) = self.circuit.nodes.get_mut(&terminal.bus) else { return Ok(()) };
        let (element, connection) = (Element { table, index: row.id }, sequences::connection(row));
        let mut note = |what| self.tally.add(what, element, 0.0);
        let is_source = table == "ext_grid" || table == "gen" && row.flag("slack") == Some(true);
        if self.is_unbalanced && sequences::is_ignored_by_runpp_3ph(table, row) {
            note(
                "the case has elements that runpp_3ph ignores: storage, or a load or sgen whose type is neither wye nor delta",
            );
        }
        match table {
            _ if is_source => {
                if units::has_power_limits(row) {
                    note(
                        "the limits on the power of sources were left out; rate the branch that they feed instead",
                    );
                }
                node.source = Some(row.number("vm_pu")?);
            }
            "load" => {
                let shares = ["z", "i", "z_p", "i_p", "z_q", "i_q"]
                    .map(|kind| row.optional(&format!("const_{kind}_percent")));
                if shares.into_iter().flatten().any(|share| share != 0.0) {
                    note("loads that depend on the voltage became constant powers");
                }
                let load = power(row, "p_mw", "q_mvar")?;
                if row.flag("controllable") == Some(true) {
                    self.tally.add("{} MW of `controllable` loads became fixed", element, load.re);
                }
                node.add_load(connection, load);
            }
            "asymmetric_load" => {
                if !self.is_unbalanced {
                    note(
                        "unbalanced loads were summed over their phases; the option `unbalanced` keeps them apart",
                    );
                }
                sequences::phase_powers(row)?
                    .into_iter()
                    .for_each(|(connection, load)| node.add_load(connection, load));
            }
            "shunt" => {
                let rated_kv = row.optional("vn_kv").filter(|&kv| kv > 0.0).unwrap_or(terminal.kv);
                let steps = row.optional("step").unwrap_or(1.0);
                node.add_grounded_shunt(
                    power(row, "p_mw", "q_mvar")? * steps * (terminal.kv / rated_kv).powi(2),
                );
            }
            "ward" => {
                node.add_load(Connection::Wye, power(row, "ps_mw", "qs_mvar")?);
                node.add_grounded_shunt(power(row, "pz_mw", "qz_mvar")?);
            }
            _ => node.units.extend(units::read(element, row, self.is_unbalanced, &mut self.tally)?),
        }
        Ok(())
    }
}

fn scaling(row: Row) -> f64 {
    row.optional("scaling").unwrap_or(1.0)
}

fn power(row: Row, p: &str, q: &str) -> Result<Complex64, String> {
    Ok(Complex64::new(row.number(p)?, row.number(q)?) * scaling(row))
}
