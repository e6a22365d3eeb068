//! A subtree's power flow, as a function of the voltage at its top.

use super::draw::Draw;
use super::window::Window;
use super::{Crossing, overload};
use crate::plane::vector;
use crate::wire::{Reader, Writer};
use crate::{Frozen, Obstacle};
use feederwide_model::{Beliefs, Device, DeviceKind, DeviceRange, Line, Power, tolerance};
use glam::DVec2;

/// The parent's `v` must rise at least this fast with the child's. It stops rising at the point of collapse,
/// beyond which lie the power flow's other, unphysical solutions.
const LEAST_STIFFNESS: f64 = 0.25;

/// For every `v` in `window`, the subtree has an AC solution within its limits, which draws `draw`.
#[derive(Clone, Copy, Debug)]
pub struct Below {
    pub(super) window: Window,
    pub(super) draw: Draw,
    /// At least the subtree's terms of the cost that do not depend on the power flow.
    pub(super) cost: f64,
    /// At most its fixed real load.
    pub(super) fixed_load: f64,
}

impl Below {
    /// The bus alone.
    pub fn own(own: &Frozen) -> Result<Self, Obstacle> {
        let Frozen { site, forecast, setpoints, beliefs } = own;
        if setpoints.len() != site.devices.len() || forecast.ranges.len() != site.devices.len() {
            return Err(Obstacle::DeviceRange);
        }
        let (mut flow, mut cost) = (vector(forecast.load), 0.0);
        for ((device, range), &setpoint) in site.devices.iter().zip(&forecast.ranges).zip(*setpoints) {
            if !is_within_range(device, range, setpoint) {
                return Err(Obstacle::DeviceRange);
            }
            flow -= vector(setpoint);
            cost += device.cost(range.p_ref, setpoint);
            if device.kind == DeviceKind::Solar {
                cost += forecast.energy_price * range.p_ref;
            }
        }
        Ok(Self {
            window: Window::own(site, beliefs),
            draw: Draw::fixed(flow),
            cost: cost - forecast.loss_price * flow.x,
            fixed_load: forecast.load.p,
        })
    }

    /// Adds a subtree that hangs from the same bus.
    pub fn join(&mut self, other: &Self) {
        self.window.narrow(other.window);
        self.draw += other.draw;
        self.cost += other.cost;
        self.fixed_load += other.fixed_load;
    }

    /// The same subtree as its parent sees it through `line`. Also gives an estimate of the line's `S / v`.
    ///
    /// Everything is explicit in the bus's own `v`, so that is the variable, and the parent's replaces it last.
    pub fn across(mut self, line: &Line, beliefs: &Beliefs) -> Result<(Self, DVec2), Obstacle> {
        self.window.check(beliefs.v)?;
        let v = self.window.voltage();
        if let Some(excess) = overload(line, &self.draw.at(v), v) {
            self.window.require(excess, Obstacle::Current)?;
        }
        let v = self.window.voltage();
        let crossing = Crossing::new(line, &self.draw.at(v), v).ok_or(Obstacle::VoltageLow)?;
        let parent = v + crossing.drop;
        let flat = parent.flattened();
        let stiffness =
            Some(flat.slope.x).filter(|slope| *slope >= LEAST_STIFFNESS).ok_or(Obstacle::VoltageLow)?;
        let window = self.window.moved(flat.value, stiffness * v.radius - flat.error);
        window.check(beliefs.v + crossing.drop.value)?;

        let likely_v = beliefs.v.clamp(self.window.low.v, self.window.high.v);
        let current = self.draw.likely(likely_v) / likely_v;
        Ok((Self { window, draw: Draw::fitted(&crossing.sent, parent), ..self }, current))
    }

    pub fn write(&self, out: &mut Writer) {
        let window = self.window.write(out);
        self.draw.write(out, &window);
        out.up(self.cost);
        out.down(self.fixed_load);
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let window = Window::read(input)?;
        Some(Self {
            window,
            draw: Draw::read(input, &window)?,
            cost: input.finite()?,
            fixed_load: input.finite()?,
        })
    }
}

/// Only half of this tolerance is used: it is so small that printing a setpoint may take the rest.
fn is_within_range(device: &Device, range: &DeviceRange, setpoint: Power) -> bool {
    let off_tie = device.q_per_p.map_or(0.0, |ratio| (setpoint.q - ratio * setpoint.p).abs());
    let off_circle = vector(setpoint).length() - device.s_max_mva;
    [range.p_min - setpoint.p, setpoint.p - range.p_max, off_circle, off_tie]
        .iter()
        .all(|excess| *excess <= tolerance::DEVICE_MW / 2.0)
}
