//! The buses that a commit does not need to be applied at.
//!
//! A bus cannot release a device that is out of reach and may keep an older setpoint. Until it has, neither it nor a neighbour
//! applies anything. If the commit has no setpoint for such a bus, it is a *buffer*, and nothing waits for it.

use feederwide_grid::Network;

/// Whether `bus` is one, given the devices that the commit leaves out, and the buses that released for it by its deadline.
/// All are indices in the `network`.
pub fn is_buffer(
    network: &Network,
    bus: usize,
    is_left_out: impl Fn(usize) -> bool,
    has_released: impl Fn(usize) -> bool,
) -> bool {
    let mut near = network.links(bus).iter().map(|&(other, _)| other).chain([bus]);
    network.devices_at(bus).all(&is_left_out)
        && near.any(|other| !has_released(other) && network.devices_at(other).any(&is_left_out))
}
