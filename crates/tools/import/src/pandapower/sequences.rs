//! What pandapower's three-phase power flow, `runpp_3ph`, needs beyond the balanced model.

use super::frames::Row;
use super::{Reader, Terminal, power};
use crate::circuit::{Branch, Node, Sequences, ZeroPath};
use feederwide_model::Connection;
use num_complex::Complex64;
use std::f64::consts::TAU;

/// pandapower multiplies a grid's short-circuit impedance by this, the voltage factor of IEC 60909.
const VOLTAGE_FACTOR: f64 = 1.1;

/// The other sequences of a branch, and what its shunts consume in the zero sequence at nominal voltage.
pub type Model = (Sequences, Complex64);

impl Reader {
    /// An external grid holds only the positive-sequence voltage. So it becomes a new bus with an ideal source, and
    /// a branch that has an impedance only in the other two sequences.
    pub(super) fn add_grid_impedance(&mut self, row: Row) -> Result<(), String> {
        let bus = self.terminal(row, "bus")?.bus;
        let Some(node) = self.circuit.nodes.get_mut(&bus) else { return Ok(()) };
        let Some(v_pu) = node.source.take() else { return Ok(()) };

        let r_per_x = row.number("rx_max")?;
        let x = VOLTAGE_FACTOR / row.number("s_sc_max_mva")? / r_per_x.hypot(1.0);
        let negative = x * Complex64::new(r_per_x, 1.0);
        let zero = x * row.number("x0x_max")? * Complex64::new(row.number("r0x0_max")?, 1.0);
        let sequences = Some(Sequences { negative, zero, shift_deg: 0.0, zero_path: ZeroPath::Through });

        let source = self.nominal_kv.keys().next_back().map_or(0, |last| last.saturating_add(1));
        self.nominal_kv.insert(source, self.nominal_kv[&bus]);
        self.circuit.nodes.insert(source, Node { source: Some(v_pu), ..Node::default() });
        self.circuit.notes.push(format!("bus {source} was added, as the ideal source behind {}", row.name()));
        let (name, impedance) = (row.name(), Complex64::ZERO);
        let branch = Branch { name, from: source, to: bus, ratio: 1.0, impedance, i_max: None, sequences };
        self.circuit.connect(branch, Complex64::ZERO)
    }
}

/// The connection of a balanced element.
pub fn connection(row: Row) -> Connection {
    if row.text("type") == Some("delta") { Connection::Delta } else { Connection::Wye }
}

/// pandapower leaves these out without a word, although `create_sgen` gives no `type` by default.
pub fn is_ignored_by_runpp_3ph(table: &str, row: Row) -> bool {
    let needs_type = table.ends_with("load") || table.ends_with("sgen");
    table == "storage" || needs_type && !matches!(row.text("type"), Some("wye" | "delta"))
}

/// The phases of an asymmetric element that have any power. In a delta, phase a stands for the pair a and b.
pub fn phase_powers(row: Row) -> Result<Vec<(Connection, Complex64)>, String> {
    let connections = match connection(row) {
        Connection::Delta => [(1, 2), (2, 3), (1, 3)].map(|(from, to)| Connection::Between(from, to)),
        _ => [1, 2, 3].map(Connection::Ground),
    };
    let mut powers = Vec::new();
    for (connection, phase) in connections.into_iter().zip(["a", "b", "c"]) {
        let power = power(row, &format!("p_{phase}_mw"), &format!("q_{phase}_mvar"))?;
        powers.extend((power != Complex64::ZERO).then_some((connection, power)));
    }
    Ok(powers)
}

pub fn line(row: Row, branch: &Branch, [from, _]: [Terminal; 2], hertz: f64) -> Result<Model, String> {
    let (length_km, parallel) = (row.number("length_km")?, row.optional("parallel").unwrap_or(1.0));
    let ohms_per_km = Complex64::new(row.number("r0_ohm_per_km")?, row.number("x0_ohm_per_km")?);
    let drawn_per_km = Complex64::new(0.0, -TAU * hertz * row.number("c0_nf_per_km")? * 1e-9);
    let zero = ohms_per_km * length_km / (parallel * from.kv.powi(2));
    let sequences = Sequences { zero, ..Sequences::uncoupled(branch.impedance) };
    Ok((sequences, drawn_per_km * length_km * parallel * from.kv.powi(2)))
}

/// In the zero sequence a transformer is a T: a leakage impedance on each side, and a magnetising impedance between
/// them to ground. A delta winding closes its side of the T, and passes nothing on to the network beyond it.
pub fn transformer(row: Row, branch: &Branch) -> Result<Model, String> {
    for column in ["tap_step_degree", "rn_ohm", "xn_ohm"] {
        if row.optional(column).is_some_and(|value| value != 0.0) {
            return Err(row.error(column, "which is unsupported in an unbalanced case"));
        }
    }
    let group = row.text("vector_group").unwrap_or_default();
    if !group.trim_end_matches(char::is_numeric).eq_ignore_ascii_case("dyn") {
        return Err(row.error("vector_group", "but an unbalanced case supports only Dyn"));
    }
    // As in pandapower, 0 stands for the value of the positive sequence.
    let percent = |zero, positive| match row.number(zero)? {
        0.0 => row.number(positive),
        value => Ok(value),
    };
    let (z, r) = (percent("vk0_percent", "vk_percent")?, percent("vkr0_percent", "vkr_percent")?);
    let leakage =
        Complex64::new(r, (z * z - r * r).sqrt()) * branch.impedance.norm() / row.number("vk_percent")?;
    let (size, angle) = (row.number("mag0_percent")? / 100.0, 1f64.atan2(row.number("mag0_rx")?));
    let magnetising = Complex64::from_polar(size * leakage.norm(), angle);
    let high = leakage * row.number("si0_hv_partial")?;
    let zero = leakage - high + high * magnetising / (high + magnetising);
    let shift_deg = row.optional("shift_degree").unwrap_or(0.0);
    let sequences =
        Sequences { negative: branch.impedance, zero, shift_deg, zero_path: ZeroPath::GroundedAtTo };
    Ok((sequences, Complex64::ZERO))
}
