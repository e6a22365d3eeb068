//! What the devices steer by, as the log tells it.

use crate::log::{Entry, HostEvent};
use feederwide_controller::Order;
use feederwide_grid::Network;
use feederwide_model::Session;
use feederwide_plant::Mode;

/// A device does what its registers hold, whatever a session assumes of it. Only one that holds nothing, and that its bus's
/// last session has left out, is at its fallback in place of local control.
pub(crate) struct Steering {
    /// By device index, the mode of its registers, and whether it is left out.
    devices: Vec<(Mode, bool)>,
}

impl Steering {
    pub fn new(network: &Network) -> Self {
        Self { devices: vec![(Mode::Local, false); network.devices().len()] }
    }

    /// The devices, by index, that take up a mode with this `entry`.
    pub fn modes(&mut self, entry: &Entry, network: &Network) -> Vec<(usize, Mode)> {
        match &entry.what {
            &HostEvent::Device(device, mode) => {
                let (own, is_left_out) = &mut self.devices[device];
                *own = mode;
                *is_left_out &= !matches!(mode, Mode::Setpoint(session, _) if session != Session(0));
                vec![(device, if *is_left_out && mode == Mode::Local { Mode::Fallback } else { mode })]
            }
            HostEvent::Told(Order::Apply { setpoints, .. }) => {
                let mut modes = Vec::new();
                for (device, setpoint) in network.devices_at(entry.bus).zip(setpoints) {
                    let (own, is_left_out) = &mut self.devices[device];
                    *is_left_out = setpoint.is_none();
                    modes.extend((*is_left_out && *own == Mode::Local).then_some((device, Mode::Fallback)));
                }
                modes
            }
            _ => Vec::new(),
        }
    }
}
