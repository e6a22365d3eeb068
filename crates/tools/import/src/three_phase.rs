//! Turning the balanced model of a network into an unbalanced one, with a phasor for each of three phases.
//!
//! Any three phasors are a sum of three *sequences*: the positive (equal in size, in the order a, b, c), the negative
//! (in the order a, c, b) and the zero (all alike). A transposed line or a transformer has one impedance for each. In
//! the phases that is the matrix `Z[i][j] = (z₀ + z₁ a^(j-i) + z₂ a^(i-j)) / 3`, where `a` is a rotation by 120°.
//!
//! The balanced model has a base of 1 MVA for all phases together, and an unbalanced case 1 MVA for each. So
//! impedances become three times as large, and admittances and currents a third.

use crate::circuit::{Sequences, ZeroPath};
use crate::radial::Bus;
use feederwide_grid::{BusSpec, Conditions, LARGEST_NUMBER, Network, PhaseSpec};
use feederwide_model::{Connection, DeviceId, PhaseLoad, Power};
use nalgebra::DMatrix;
use num_complex::Complex64;
use std::collections::BTreeMap;
use std::f64::consts::TAU;

/// The same network with three phases at each of its `buses`. A device without a connection gets a wye.
pub fn network(
    balanced: &Network,
    buses: &[&Bus],
    connections: &BTreeMap<DeviceId, Connection>,
) -> Result<Network, String> {
    let wired = balanced.specs().into_iter().zip(buses).map(|(spec, bus)| wire(spec, bus, connections));
    Network::new(wired.collect::<Result<_, _>>()?).map_err(|error| error.to_string())
}

fn wire(spec: BusSpec, bus: &Bus, connections: &BTreeMap<DeviceId, Connection>) -> Result<BusSpec, String> {
    let Bus { node, referral, feed } = bus;
    let positive = feed.map_or(Complex64::ZERO, |feed| feed.impedance);
    let Sequences { negative, zero, shift_deg, zero_path } =
        feed.map_or(Sequences::uncoupled(positive), |feed| feed.other_sequences());
    // A phase shift turns the positive sequence back, and the negative one forward.
    let turn = Complex64::cis(-shift_deg.to_radians());
    let ratio = match zero_path {
        ZeroPath::Through => Vec::new(),
        _ => {
            in_phases([Complex64::ZERO, turn, turn.conj()]).transpose().iter().map(|turns| turns.re).collect()
        }
    };
    let connection = |id| connections.get(&id).copied().unwrap_or(Connection::Wye);
    let shunts = [node.zero_sequence_shunt, node.shunt, node.shunt];
    let phases = PhaseSpec {
        phases: "123".parse().expect("these are phases"),
        impedance: in_phases([zero, positive, negative].map(|impedance| 3.0 * impedance * referral.powi(2))),
        ratio,
        shunt: in_phases(shunts.map(|consumed| consumed.conj() / (3.0 * referral.powi(2)))),
        tap_side: Default::default(),
        angles_deg: if feed.is_none() { vec![0.0, -120.0, 120.0] } else { Vec::new() },
        connections: spec.devices.iter().map(|device| (device.id, connection(device.id))).collect(),
    };
    if !phases.impedance.iter().chain(&phases.shunt).all(|entry| entry.norm() < LARGEST_NUMBER) {
        return Err(format!("bus {} would have an impedance or a shunt that makes no sense", spec.bus));
    }
    let feed =
        spec.feed.map(|(parent, line)| (parent, phases.mean_line(line.i_max_pu.map(|i_max| i_max / 3.0))));
    Ok(BusSpec { feed, phases: Some(phases), ..spec })
}

fn in_phases([zero, positive, negative]: [Complex64; 3]) -> DMatrix<Complex64> {
    DMatrix::from_fn(3, 3, |row, column| {
        let turn = Complex64::cis(TAU / 3.0 * (column as f64 - row as f64));
        (zero + positive * turn + negative * turn.conj()) / 3.0
    })
}

/// Divides each bus's load among its connections, in the proportions that the file has.
pub fn divide_loads(conditions: &mut Conditions, buses: &[&Bus], load_scale: f64) {
    for (index, Bus { node, .. }) in buses.iter().enumerate() {
        let Power { p, q } = conditions.loads[index];
        let factor = if node.load == Complex64::ZERO { load_scale } else { p.hypot(q) / node.load.norm() };
        for &(connection, load) in &node.load_parts {
            let load = Power { p: factor * load.re, q: factor * load.im };
            conditions.add_phase_load(index, PhaseLoad::new(connection, load));
        }
    }
}
