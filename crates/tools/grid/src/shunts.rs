//! Room inside the limits of a balanced case, for what its shunts do and the fixed loads that stand for them do not.
//!
//! A shunt `y` is frozen at its voltage `v₀`, so at `v` it draws `ȳ (v² - v₀²)` more than the case has. With every voltage in its
//! band, that bounds the further power in each line, and so the further current and the further drop along each path.

/// The bounds are linear. This allows for the further losses, and for the other loads' currents, which follow the voltage.
const NONLINEAR_MARGIN: f64 = 1.25;

/// What the room depends on, per unit.
pub struct Bus {
    /// The index of its parent, which comes before it.
    pub parent: Option<usize>,
    /// The resistance and reactance of the line from there.
    pub line: [f64; 2],
    /// The least and the greatest further real power that its shunts draw, and then the same of reactive power.
    pub swing: [f64; 4],
    /// The least and the greatest voltage, and the greatest current, which may be infinite.
    pub limits: [f64; 3],
}

/// The limits of each bus, moved inwards by the room.
pub fn narrowed(buses: &[Bus]) -> Vec<[f64; 3]> {
    let mut swings = Vec::from_iter(buses.iter().map(|bus| bus.swing));
    for (at, bus) in buses.iter().enumerate().rev() {
        if let Some(parent) = bus.parent {
            swings[parent] = std::array::from_fn(|part| swings[parent][part] + swings[at][part]);
        }
    }
    let inwards = |room: f64| (room.max(0.0) * 1e4).round() / 1e4;
    let mut drops = vec![[0.0; 2]; buses.len()];
    let narrow = |(at, bus): (usize, &Bus)| {
        let Some(parent) = bus.parent else { return bus.limits };
        let ([v_min, v_max, i_max], [r, x]) = (bus.limits, bus.line);
        let further = swings[at].map(|power| power * NONLINEAR_MARGIN / v_min.max(0.5));
        drops[at] = [0, 1].map(|end| drops[parent][end] + r * further[end] + x * further[2 + end]);
        let [p, q] = [0, 2].map(|part| further[part].abs().max(further[part + 1].abs()));
        let ([least, most], share) = (drops[at], inwards(p.hypot(q) / i_max));
        [v_min + inwards(most), v_max - inwards(-least), i_max * (1.0 - share)]
    };
    buses.iter().enumerate().map(narrow).collect()
}
