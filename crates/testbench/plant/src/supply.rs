//! Power cuts, and the load's pickup after them.

use feederwide_grid::{Conditions, Network};
use feederwide_model::{DeviceKind, DeviceRange};
use std::ops::Range;

/// A time in which a section has no supply.
#[derive(Clone, Debug, PartialEq)]
pub struct PowerCut {
    /// The index of the section's first bus.
    pub bus: usize,
    /// When.
    pub span_s: Range<f64>,
    /// The loads afterwards, as a multiple of the usual ones.
    pub pickup: f64,
    /// How long that lasts. Inverters stay off meanwhile.
    pub pickup_s: f64,
}

impl PowerCut {
    /// When it begins, when the supply is back, and when all is as usual again.
    pub(crate) fn changes_s(&self) -> [f64; 3] {
        [self.span_s.start, self.span_s.end, self.span_s.end + self.pickup_s]
    }

    pub(crate) fn is_felt(&self, time_s: f64) -> bool {
        (self.span_s.start..self.span_s.end + self.pickup_s).contains(&time_s)
    }

    /// Makes the `conditions` what they are at a time when it is felt. Returns the devices that are off.
    pub(crate) fn impose(&self, time_s: f64, network: &Network, conditions: &mut Conditions) -> Vec<usize> {
        let (is_dead, depth) = (self.span_s.contains(&time_s), network.depth(self.bus));
        let fed = (self.bus + 1..network.sites().len()).take_while(|&bus| network.depth(bus) > depth);
        let mut off = Vec::new();
        for bus in fed.chain([self.bus]) {
            conditions.scale_load(bus, if is_dead { 0.0 } else { self.pickup });
            off.extend(
                network
                    .devices_at(bus)
                    .filter(|&at| is_dead || network.devices()[at].1.kind != DeviceKind::Flex),
            );
        }
        off.iter().for_each(|&at| conditions.ranges[at] = DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 });
        off
    }
}
