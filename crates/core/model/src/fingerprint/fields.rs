//! What a site's fingerprint covers, and in which order.
//!
//! Publishers, stores and the hosts of other releases all know a tree by its fingerprint, so these bytes never change for
//! a site that an earlier release could have. A new field either is left out, or comes last and only if it is set.

use crate::{Branch, Device, Jumps, Line, Peak, Peaks, Prices, Site, Softness, Stepper, Tie, Wiring};
use serde::Serialize;

/// Values in postcard's form, one after another.
#[derive(Default)]
pub(super) struct Bytes(pub Vec<u8>);

impl Bytes {
    pub fn add(&mut self, value: impl Serialize) {
        self.0 =
            postcard::to_extend(&value, std::mem::take(&mut self.0)).expect("plain data always serialises");
    }

    /// Nothing at all for none.
    fn add_some(&mut self, value: Option<impl Serialize>) {
        if value.is_some() {
            self.add(value);
        }
    }

    fn add_each<T>(&mut self, items: &[T], add: impl Fn(&mut Self, &T)) {
        self.add(items.len());
        items.iter().for_each(|item| add(self, item));
    }

    pub fn add_site(&mut self, site: &Site) {
        let Site {
            bus,
            line,
            neighbours,
            v_min_pu,
            v_max_pu,
            softness,
            devices,
            wiring,
            jumps,
            registered_at,
            is_uncorrected,
            omits_shard: _,
        } = site;
        let line = line.map(|Line { r_pu, x_pu, i_max_pu }| (r_pu, x_pu, i_max_pu));
        self.add((bus, line, neighbours, v_min_pu, v_max_pu));
        if !softness.is_default() {
            let Softness { voltage, current, is_best_effort: _ } = softness;
            for Prices { margin, margin_price, excess_price } in [voltage, current] {
                self.add((margin, margin_price, excess_price));
            }
        }
        self.add_each(devices, Self::add_device);
        self.add_each(wiring.as_slice(), |bytes, wiring| bytes.add_wiring(wiring));
        if jumps.is_some() {
            self.add_each(jumps.as_slice(), |bytes, jumps| bytes.add_jumps(jumps));
        }
        self.add_some(*registered_at);
        self.add_some(is_uncorrected.then_some("uncorrected"));
    }

    fn add_device(&mut self, device: &Device) {
        let Device {
            id,
            kind,
            s_max_mva,
            q_per_p,
            q_min_mvar,
            q_max_mvar,
            cost_p,
            cost_pp,
            cost_qq,
            fallback_mw,
            fallback_import_mw,
            control,
            is_sensor_off,
            // Only a device publishes that, and no bundle has it.
            cone: _,
        } = *device;
        self.add((id, kind, s_max_mva, q_per_p));
        self.add_some(q_min_mvar);
        self.add_some(q_max_mvar);
        self.add((cost_p, cost_pp, cost_qq, fallback_mw));
        if !control.is_fixed() {
            self.add(control);
        }
        self.add_some(fallback_import_mw);
        self.add_some(is_sensor_off.then_some("sensor off"));
    }

    fn add_wiring(
        &mut self,
        Wiring {
            phases,
            no_load,
            shunt,
            branch,
            children,
            connections,
            steppers,
            position_ranges: _,
            voltage_shares: _,
        }: &Wiring,
    ) {
        self.add((phases, no_load, shunt));
        self.add_each(
            branch.as_slice(),
            |bytes, Branch { parent_phases, parent_no_load, ratio, impedance, tap_side }| {
                bytes.add((parent_phases, parent_no_load, ratio, impedance));
                if !tap_side.is_primary() {
                    bytes.add(tap_side);
                }
            },
        );
        self.add_each(children, |bytes, Tie { phases, projection }| bytes.add((phases, projection)));
        self.add(connections);
        if !steppers.is_empty() {
            self.add_each(
                steppers,
                |bytes, Stepper { id, kind, connection, step, lowest, highest, position, wear, travel_s: _ }| {
                    bytes.add((id, kind, connection, step, lowest, highest, position, wear));
                },
            );
        }
    }

    fn add_jumps(&mut self, Jumps { peaks, own_mva, pushes_pu, headroom, current_pu }: &Jumps) {
        self.add_each(peaks.as_slice(), |bytes, Peaks { loads, allowed_ratio }| {
            bytes.add_each(loads, |bytes, Peak { connection, p_exponent, q_exponent, mva }| {
                bytes.add((connection, p_exponent, q_exponent, mva));
            });
            bytes.add(allowed_ratio);
        });
        self.add((own_mva, pushes_pu, headroom, current_pu));
    }
}

#[cfg(test)]
mod tests {
    use crate::{Fingerprint, Site};

    /// It has every field that bundle 3 could leave out.
    const SITE: &str = r#"{
        "bus": 7, "line": {"r_pu": 0.01, "x_pu": 0.02, "i_max_pu": 3.0}, "neighbours": [1, 9], "v_min_pu": 0.95, "v_max_pu": 1.05,
        "softness": {
            "voltage": {"margin": 0.01, "margin_price": 2.0, "excess_price": 3.0},
            "current": {"margin": 0.02, "margin_price": 4.0, "excess_price": 5.0}
        },
        "devices": [{
            "id": 4, "kind": "solar", "s_max_mva": 0.5, "q_per_p": null, "q_min_mvar": -0.1, "q_max_mvar": 0.2,
            "cost_p": 1.0, "cost_pp": 2.0, "cost_qq": 3.0, "fallback_mw": 0.3, "control": "curve"
        }],
        "wiring": {
            "phases": "1", "no_load": [[[1.0, 0.0]], 1, null], "shunt": [[[0.1, 0.2]], 1, 1],
            "branch": {
                "parent_phases": "1", "parent_no_load": [[[0.9, 0.0]], 1, null], "ratio": [[1.1], 1, 1],
                "impedance": [[[0.3, 0.4]], 1, 1], "tap_side": "secondary"
            },
            "children": [{"phases": "1", "projection": [[1.0], 1, 1]}], "connections": {"4": "1"},
            "steppers": [{
                "id": 5, "kind": "capacitor", "connection": "1", "step": 0.1, "lowest": 0, "highest": 2, "position": 1, "wear": 0.7
            }]
        },
        "jumps": {
            "peaks": {"loads": [{"connection": "1", "p_exponent": 1.0, "q_exponent": 2.0, "mva": 0.6}], "allowed_ratio": 1.5},
            "own_mva": 0.8, "pushes_pu": [0.001, 0.002], "headroom": 1.2, "current_pu": 0.4
        }
    }"#;

    #[test]
    fn a_site_has_the_fingerprint_that_bundle_3_gave_it() {
        let site: Site = serde_json::from_str(SITE).unwrap();
        assert_eq!(Fingerprint::of(&site), Fingerprint(16_785_279_339_332));
    }
}
