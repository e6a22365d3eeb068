//! The orders in a record, given again to a plant whose loads, sun or limits may differ from the forecast.

use crate::{BatteryTotal, Excursion, Mode, Plant};
use feederwide_grid::{Case, InputError};
use feederwide_model::{Session, tolerance};
use feederwide_record::{DeviceRow, Kind, read_assumed, read_events, read_setpoints};
use std::collections::BTreeMap;
use std::path::Path;

/// All that a record says the plant was told, in order of time.
pub struct Replay {
    steps: Vec<(f64, Step)>,
    end_s: f64,
}

#[derive(Clone, Copy)]
enum Step {
    Forecast(Session),
    Release { bus: usize },
    Steer { device: usize, mode: Mode },
}

impl Replay {
    /// Reads the record in a folder, which must be of the buses, devices and sessions of `case`.
    pub fn read(case: &Case, folder: &Path) -> Result<Self, InputError> {
        let network = case.network();
        let (mut steps, mut starts, mut end_s) = (Vec::new(), BTreeMap::new(), 0.0f64);
        let mut left_out: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for row in read_assumed(folder)? {
            let device = row.device.and_then(|device| network.device_index(device));
            left_out.entry((row.session, row.bus)).or_default().extend(device);
        }
        read_events(folder, |row| {
            let bus = network.bus_index(row.bus).ok_or_else(|| foreign("bus", row.bus))?;
            end_s = end_s.max(row.time_s);
            match (row.kind, row.session) {
                (_, Some(session)) if !case.has_session(session) => return Err(foreign("session", session)),
                (Kind::Forecast, Some(session)) => {
                    let start_s = starts.entry(session).or_insert(row.time_s);
                    *start_s = row.time_s.min(*start_s);
                }
                (Kind::Release, _) => steps.push((row.time_s, Step::Release { bus })),
                (Kind::Apply, Some(session)) => {
                    let devices = left_out.get(&(session, row.bus)).into_iter().flatten();
                    steps.extend(
                        devices.map(|&device| (row.time_s, Step::Steer { device, mode: Mode::Fallback })),
                    );
                }
                _ => {}
            }
            Ok(())
        })?;
        steps.extend(starts.into_iter().map(|(session, start_s)| (start_s, Step::Forecast(session))));
        read_setpoints(folder, |row| {
            let (time_s, id, mode) = match row {
                DeviceRow::Setpoint(row) => {
                    (row.time_s, row.device, Mode::Setpoint(row.session, row.setpoint))
                }
                DeviceRow::Fallback(row) => (Some(row.time_s), row.device, Mode::Fallback),
            };
            let device = network.device_index(id).ok_or_else(|| foreign("device", id))?;
            steps.extend(time_s.map(|time_s| (time_s, Step::Steer { device, mode })));
            Ok(())
        })?;
        // The sort is stable, so at one instant a release comes before a setpoint.
        steps.sort_by(|a, b| a.0.total_cmp(&b.0));
        Ok(Self { steps, end_s })
    }

    /// What the network and the batteries go through if `reality` is what happens. It runs on for a deadline after
    /// the last event, so that the devices finish their ramps.
    pub fn against(&self, reality: &Case) -> (Vec<Excursion>, Option<BatteryTotal>) {
        let mut plant = Plant::new(reality);
        for &(time_s, step) in &self.steps {
            match step {
                Step::Forecast(session) => plant.forecast(time_s, session),
                Step::Release { bus } => plant.release(time_s, bus),
                Step::Steer { device, mode } => plant.steer(time_s, device, mode),
            }
        }
        let end_s = self.end_s + tolerance::DEADLINE.as_secs_f64();
        let batteries = plant.batteries(end_s);
        (plant.finish(end_s), batteries)
    }
}

fn foreign(column: &str, value: impl std::fmt::Display) -> String {
    format!("{column} is `{value}`, which is not in the case")
}
