//! Networks written by `pandapower.to_json`, with the element models of pandapower's documentation.

mod branches;
mod frames;
mod geodata;
mod sequences;

use crate::Element;
use crate::circuit::{Circuit, Node, Unit};
use feederwide_model::{Connection, DeviceKind};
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
    let mut reader = Reader { circuit: Circuit::default(), nominal_kv: BTreeMap::new(), is_unbalanced };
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
    Ok(Circuit { coordinates: geodata::read(&net), ..reader.circuit })
}

struct Reader {
    /// Holds only the buses that are in service.
    circuit: Circuit,
    nominal_kv: BTreeMap<u64, f64>,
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
        let (rating, element) =
            (row.optional("sn_mva").unwrap_or(0.0), Some(Element { table, index: row.id }));
        let connection = sequences::connection(row);
        let unit = |kind, output| Unit { kind, output, rating, connection, element };
        let mut note = |what: &str| {
            if !self.circuit.notes.iter().any(|earlier| earlier == what) {
                self.circuit.notes.push(what.to_owned());
            }
        };
        if self.is_unbalanced && sequences::is_ignored_by_runpp_3ph(table, row) {
            note(
                "the case has elements that runpp_3ph ignores: storage, or a load or sgen whose type is neither wye nor delta",
            );
        }
        match table {
            "ext_grid" => node.source = Some(row.number("vm_pu")?),
            "gen" if row.flag("slack") == Some(true) => node.source = Some(row.number("vm_pu")?),
            "load" => {
                let shares = ["z", "i", "z_p", "i_p", "z_q", "i_q"]
                    .map(|kind| row.optional(&format!("const_{kind}_percent")));
                if shares.into_iter().flatten().any(|share| share != 0.0) {
                    note("loads that depend on the voltage became constant powers");
                }
                node.add_load(connection, power(row, "p_mw", "q_mvar")?);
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
            "sgen" => node.units.push(unit(DeviceKind::Solar, power(row, "p_mw", "q_mvar")?)),
            "asymmetric_sgen" if self.is_unbalanced => {
                let phases = sequences::phase_powers(row)?;
                let rating = rating / phases.len() as f64;
                let of_phase =
                    |(connection, output)| Unit { connection, rating, ..unit(DeviceKind::Solar, output) };
                node.units.extend(phases.into_iter().map(of_phase));
            }
            "asymmetric_sgen" => node.units.push(unit(DeviceKind::Solar, sum_of_phases(row)?)),
            "gen" => {
                note("generators became curtailable devices, which do not hold their voltage");
                node.units.push(unit(DeviceKind::Solar, (row.number("p_mw")? * scaling(row)).into()));
            }
            _ => node.units.push(unit(DeviceKind::Battery, -power(row, "p_mw", "q_mvar")?)),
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

fn sum_of_phases(row: Row) -> Result<Complex64, String> {
    Ok(sequences::phase_powers(row)?.into_iter().map(|(_, power)| power).sum())
}
