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
            control,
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
    }

    fn add_wiring(
        &mut self,
        Wiring { phases, no_load, shunt, branch, children, connections, steppers }: &Wiring,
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
