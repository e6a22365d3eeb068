//! Which of the moments at which a device drops its setpoint belong in `setpoints.csv`.
//!
//! Every device drops its setpoint in every changeover, and the record leaves that out. It shows the moment in two
//! cases: the device's revert timer ran out, or a session has left the device out. In the second case the row is the
//! evidence that the device was at its fallback, as the proof assumed. The release may come before or after the
//! recorder learns of that session.

use crate::FallbackRow;
use feederwide_model::{DeviceId, Session};
use std::collections::HashMap;

/// Each method notes one observation of a device, and returns the row that has become due, if any.
#[derive(Default)]
pub(crate) struct Fallbacks(HashMap<DeviceId, Device>);

#[derive(Default)]
struct Device {
    /// The session of the setpoint that the rows so far show it to hold.
    shown_holding: Option<Session>,
    /// When it dropped that setpoint.
    dropped_s: Option<f64>,
    /// The newest session that left it out.
    left_out_of: Session,
}

impl Fallbacks {
    pub fn told(&mut self, device: DeviceId, session: Session) {
        let state = self.0.entry(device).or_default();
        (state.shown_holding, state.dropped_s) = (Some(session), None);
    }

    pub fn released(&mut self, device: DeviceId, time_s: f64) -> Option<FallbackRow> {
        self.0.get_mut(&device)?.dropped_s.get_or_insert(time_s);
        self.row_if_left_out(device)
    }

    pub fn fell_back(&mut self, device: DeviceId, time_s: f64) -> Option<FallbackRow> {
        self.0.get_mut(&device)?.shown_holding.take().map(|_| FallbackRow { time_s, device })
    }

    pub fn left_out(&mut self, device: DeviceId, session: Session) -> Option<FallbackRow> {
        let state = self.0.entry(device).or_default();
        state.left_out_of = state.left_out_of.max(session);
        self.row_if_left_out(device)
    }

    fn row_if_left_out(&mut self, device: DeviceId) -> Option<FallbackRow> {
        let state = self.0.get_mut(&device)?;
        let time_s = state.dropped_s?;
        state.shown_holding.take_if(|held| *held < state.left_out_of).map(|_| FallbackRow { time_s, device })
    }
}
