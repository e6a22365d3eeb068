//! Lines, two-winding transformers and switches.

use super::frames::{Net, Row};
use super::{Reader, Terminal, sequences};
use crate::circuit::{Branch, Switched, ZeroPath};
use num_complex::Complex64;
use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;

/// A line or transformer: its series part, and what its shunts consume at nominal voltage.
type Model = (Branch, Complex64);

impl Reader {
    pub(super) fn add_branches(&mut self, net: &Net) -> Result<(), String> {
        let switches = net.frame("switch")?;
        let (mut open, mut in_lines) = (BTreeSet::new(), BTreeMap::<u64, Vec<_>>::new());
        for row in switches.rows() {
            let kind = row.text("et").ok_or_else(|| row.error("et", "but must be b, l or t"))?;
            let is_closed =
                row.flag("closed").ok_or_else(|| row.error("closed", "but must be true or false"))?;
            if kind == "b" {
                self.couple(row, is_closed)?;
                continue;
            }
            let element = row.reference("element")?;
            if !is_closed {
                open.insert((kind, element, row.reference("bus")?));
            }
            if kind == "l" {
                in_lines.entry(element).or_default().push((row.id, is_closed));
            }
        }
        let hertz = net.setting("f_hz").unwrap_or(50.0);
        for (table, kind, from, to) in
            [("line", "l", "from_bus", "to_bus"), ("trafo", "t", "hv_bus", "lv_bus")]
        {
            for row in net.frame(table)?.rows() {
                let ends = [self.terminal(row, from)?, self.terminal(row, to)?];
                let (mut branch, shunt) =
                    if table == "line" { line(row, ends, hertz)? } else { transformer(row, ends)? };
                let is_closed = ends.map(|end| end.is_live && !open.contains(&(kind, row.id, end.bus)));
                if self.is_unbalanced && is_closed.contains(&true) {
                    let model = match table {
                        "line" => sequences::line(row, &branch, ends, hertz)?,
                        _ => sequences::transformer(row, &branch)?,
                    };
                    self.add_sequences(&mut branch, model, is_closed)?;
                }
                for &(id, is_closed) in
                    in_lines.get(&row.id).filter(|_| table == "line").into_iter().flatten()
                {
                    self.circuit.switches.push(Switched { id, is_closed, branch: branch.clone() });
                }
                self.add((branch, shunt), is_closed)?;
            }
        }
        Ok(())
    }

    /// A switch between two buses. One with an impedance is a line, with pandapower's r = 2 x. So is an open one.
    fn couple(&mut self, row: Row, is_closed: bool) -> Result<(), String> {
        let (from, to) = (self.terminal(row, "bus")?, self.terminal(row, "element")?);
        let ohms = row.optional("z_ohm").filter(|&ohms| ohms > 0.0);
        if !(from.is_live && to.is_live) {
            return Ok(());
        }
        if is_closed && ohms.is_none() {
            self.circuit.couplers.push((from.bus, to.bus));
            return Ok(());
        }
        let impedance = Complex64::new(2.0, 1.0) * ohms.unwrap_or(0.0) / (5f64.sqrt() * from.kv.powi(2));
        let branch = Branch {
            name: row.name(),
            from: from.bus,
            to: to.bus,
            ratio: 1.0,
            impedance,
            i_max: None,
            sequences: None,
        };
        self.circuit.switches.push(Switched { id: row.id, is_closed, branch: branch.clone() });
        if is_closed { self.circuit.connect(branch, Complex64::ZERO) } else { Ok(()) }
    }

    /// Gives a branch its other sequences, and its closed ends its zero-sequence shunt.
    fn add_sequences(
        &mut self,
        branch: &mut Branch,
        (sequences, shunt): sequences::Model,
        is_closed: [bool; 2],
    ) -> Result<(), String> {
        if sequences.zero_path == ZeroPath::GroundedAtTo && is_closed == [false, true] {
            return Err(format!("{} is connected only on its wye side, which is unsupported", branch.name));
        }
        if ![sequences.zero.re, sequences.zero.im].iter().all(|part| (0.0..1e12).contains(part)) {
            return Err(format!("{} has a zero-sequence impedance that makes no sense", branch.name));
        }
        branch.sequences = Some(sequences);
        let share = if is_closed == [true, true] { 0.5 } else { 1.0 };
        for (end, _) in
            [branch.from, branch.to].into_iter().zip(is_closed).filter(|&(_, is_closed)| is_closed)
        {
            self.circuit.nodes.entry(end).or_default().zero_sequence_shunt += share * shunt;
        }
        Ok(())
    }

    /// A branch that is open at one end still draws its charging or magnetising power from the other.
    fn add(&mut self, (branch, shunt): Model, is_closed: [bool; 2]) -> Result<(), String> {
        let (end, share) = match is_closed {
            [true, true] => return self.circuit.connect(branch, shunt),
            [true, false] => (branch.from, branch.ratio.powi(-2)),
            [false, true] => (branch.to, 1.0),
            [false, false] => return Ok(()),
        };
        if !(shunt * share).is_finite() {
            return Err(format!("{} has ratings that make no sense", branch.name));
        }
        self.circuit.nodes.entry(end).or_default().shunt += shunt * share;
        Ok(())
    }
}

fn line(row: Row, [from, to]: [Terminal; 2], hertz: f64) -> Result<Model, String> {
    let (length_km, parallel) = (row.number("length_km")?, row.optional("parallel").unwrap_or(1.0));
    let ohms_per_km = Complex64::new(row.number("r_ohm_per_km")?, row.number("x_ohm_per_km")?);
    let (conductance, capacitance) = (row.optional("g_us_per_km"), row.optional("c_nf_per_km"));
    let drawn_per_km =
        Complex64::new(conductance.unwrap_or(0.0) * 1e-6, -TAU * hertz * capacitance.unwrap_or(0.0) * 1e-9);
    let (base_ohms, base_ka) = (from.kv.powi(2), (3f64.sqrt() * from.kv).recip());
    let branch = Branch {
        name: row.name(),
        from: from.bus,
        to: to.bus,
        ratio: 1.0,
        impedance: ohms_per_km * length_km / (parallel * base_ohms),
        i_max: row.optional("max_i_ka").map(|ka| ka * usable_circuits(row) / base_ka),
        sequences: None,
    };
    Ok((branch, drawn_per_km * length_km * parallel * base_ohms))
}

fn transformer(row: Row, [high, low]: [Terminal; 2]) -> Result<Model, String> {
    let (rating, parallel) = (row.number("sn_mva")?, row.optional("parallel").unwrap_or(1.0));
    let (high_kv, low_kv) =
        (row.number("vn_hv_kv")? * tap(row, "hv")?, row.number("vn_lv_kv")? * tap(row, "lv")?);
    let to_bus_base = (low_kv / low.kv).powi(2);
    let (z, r) = (row.number("vk_percent")? / 100.0, row.number("vkr_percent")? / 100.0);
    let iron_mw = row.optional("pfe_kw").unwrap_or(0.0) / 1000.0;
    let no_load_mva = row.optional("i0_percent").unwrap_or(0.0) / 100.0 * rating;
    let magnetising = Complex64::new(iron_mw, (no_load_mva.powi(2) - iron_mw.powi(2)).max(0.0).sqrt());
    let branch = Branch {
        name: row.name(),
        from: high.bus,
        to: low.bus,
        ratio: (high_kv / high.kv) / (low_kv / low.kv),
        impedance: Complex64::new(r, z.signum() * (z * z - r * r).sqrt()) * to_bus_base / (rating * parallel),
        i_max: Some(rating * usable_circuits(row) * low.kv / row.number("vn_lv_kv")?),
        sequences: None,
    };
    Ok((branch, magnetising * parallel / to_bus_base))
}

/// How many times its rated current an element may carry.
fn usable_circuits(row: Row) -> f64 {
    let loading =
        row.optional("max_loading_percent").filter(|&percent| percent > 0.0).unwrap_or(100.0) / 100.0;
    row.optional("parallel").unwrap_or(1.0) * row.optional("df").unwrap_or(1.0) * loading
}

/// What the tap changer multiplies one side's rated voltage by. A phase shift changes no flow in a tree.
fn tap(row: Row, side: &str) -> Result<f64, String> {
    if row.flag("tap_dependency_table") == Some(true) {
        return Err(row.error("tap_dependency_table", "which is unsupported"));
    }
    if row.optional("tap2_pos").is_some() {
        return Err(row.error("tap2_pos", "but a second tap changer is unsupported"));
    }
    let changes_ratio = match row.get("tap_changer_type") {
        Some(kind) => matches!(kind.as_str(), Some("Ratio" | "Symmetrical")),
        None => row.flag("tap_phase_shifter") != Some(true),
    };
    let settings = ["tap_pos", "tap_neutral", "tap_step_percent"].map(|column| row.optional(column));
    Ok(match settings {
        [Some(position), Some(neutral), Some(step)]
            if changes_ratio && row.text("tap_side") == Some(side) =>
        {
            let angle = row.optional("tap_step_degree").unwrap_or(0.0).to_radians();
            (1.0 + Complex64::from_polar((position - neutral) * step / 100.0, angle)).norm()
        }
        _ => 1.0,
    })
}
