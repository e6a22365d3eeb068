//! A run that its caller steps, around a plant of the caller's own.

use crate::log::HostEvent;
use crate::observer::Observer;
use crate::recording::{close_record, open_record, write_issued};
use crate::run::{LONGEST_STRETCH, Run, Stretch};
use crate::steering::Steering;
use crate::{Error, Options, Summary};
use feederwide_grid::{Case, Conditions};
use feederwide_model::{DeviceId, Envelope, Instant, Position, Session};
use feederwide_plant::{Mode, Readings};
use feederwide_record::Files;
use feederwide_supervisor::DeviceStatus;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The controllers of a case, which are issued a forecast at the start of each period.
///
/// With the case's own forecasts it writes the record that [`record`](crate::record) does, whatever the steps. It has no
/// plant, and so no excursions.
pub struct Simulation<'a> {
    run: Run<'a>,
    observer: Observer<'a, Files>,
    options: Options,
    folder: PathBuf,
    steering: Steering,
    modes: Vec<Mode>,
    shed_mw: Vec<Option<f64>>,
    positions: BTreeMap<DeviceId, Position>,
    limits: BTreeMap<DeviceId, (Option<Session>, Envelope)>,
}

impl<'a> Simulation<'a> {
    /// Boots the controllers, and stops just before the first forecast. That is time 0.
    pub fn new(case: &'a Case, options: &Options, folder: &Path) -> Result<Self, Error> {
        Ok(Self {
            observer: Observer::new(case, options, open_record(case, options, folder)?)?,
            run: Run::boot(case, options, &mut None)?,
            options: options.clone(),
            folder: folder.into(),
            steering: Steering::new(case.network()),
            modes: vec![Mode::Local; case.network().devices().len()],
            shed_mw: vec![None; case.network().devices().len()],
            limits: (case.network().devices().iter())
                .filter(|(_, device)| device.is_connection())
                .map(|(_, device)| (device.id, (None, device.floors())))
                .collect(),
            positions: case.network().steppers().map(|(_, one)| (one.id, one.position)).collect(),
        })
    }

    /// The time since the first forecast.
    pub fn now(&self) -> Duration {
        self.run.now() - Instant::default()
    }

    /// The first session that has not been issued, unless all have.
    pub fn next_session(&self) -> Option<Session> {
        self.run.next_session()
    }

    /// Replaces the forecast of that session by its rows in a file like `forecast.csv`.
    pub fn read_forecast(&mut self, path: &Path) -> Result<(), Error> {
        let session = self.next_session().ok_or(Error::NoSessionLeft)?;
        self.set_forecast(self.run.posed.read_session(path, session)?)
    }

    /// Replaces it by these conditions.
    pub fn set_forecast(&mut self, conditions: Conditions) -> Result<(), Error> {
        let session = self.next_session().ok_or(Error::NoSessionLeft)?;
        *self.run.posed.to_mut().conditions_mut(session) = conditions;
        Ok(())
    }

    /// The meters read this now.
    pub fn measure(&mut self, readings: &Readings) {
        self.run.measure(readings);
    }

    /// Lets this much time pass. Returns whether any device was told anything new, or any stepper has moved.
    pub fn advance(&mut self, span: Duration) -> Result<bool, Error> {
        let (end, mut has_news) = (self.run.now() + span, false);
        while self.run.now() < end {
            let stretch = self.run.stretch(end, &mut None);
            has_news |= self.see(stretch)?;
        }
        Ok(has_news)
    }

    /// What each device is steering by, by device index.
    pub fn modes(&self) -> &[Mode] {
        &self.modes
    }

    /// The real power that each is held to in place of its setpoint's, because a line is overloaded.
    pub fn shed_mw(&self) -> &[Option<f64>] {
        &self.shed_mw
    }

    /// What the running hosts say of the devices and steppers, in the order of their numbers.
    pub fn devices(&mut self) -> Vec<DeviceStatus> {
        let mut statuses = self.run.device_statuses();
        statuses.sort_by_key(|status| status.device);
        statuses
    }

    /// What they say of the buses, likewise.
    pub fn buses(&mut self) -> Vec<feederwide_controller::Status> {
        self.run.statuses()
    }

    /// The limits that each connection keeps, with the session of any that are not its default's.
    pub fn limits(&self) -> &BTreeMap<DeviceId, (Option<Session>, Envelope)> {
        &self.limits
    }

    /// Where each stepper stands.
    pub fn positions(&self) -> &BTreeMap<DeviceId, Position> {
        &self.positions
    }

    /// Lets the sessions that have been issued come to their end, or else the first, and completes the record.
    pub fn finish(mut self) -> Result<Summary, Error> {
        if let Some(Session(next)) = self.next_session() {
            self.run.posed.to_mut().end_after(Session(next.max(2) - 1));
        }
        while let Some(stretch) = self.run.next_stretch(LONGEST_STRETCH, &mut None) {
            self.see(stretch)?;
        }
        let (_, summary) = self.observer.finish(&self.run)?;
        write_issued(&self.run, &self.folder)?;
        Ok(close_record(&summary, &self.options, &self.folder).map(|()| summary)?)
    }

    fn see(&mut self, stretch: Stretch) -> Result<bool, Error> {
        let mut has_news = false;
        for entry in stretch.log {
            for (device, mode) in self.steering.modes(&entry, self.run.posed.network()) {
                has_news |= self.modes[device].take_up(mode);
            }
            match entry.what {
                HostEvent::Shed(device, shed_mw) => (self.shed_mw[device], has_news) = (shed_mw, true),
                HostEvent::Limited(device, session, limits) => {
                    self.limits.insert(self.run.posed.network().devices()[device].1.id, (session, limits));
                    has_news = true;
                }
                HostEvent::Moved(stepper, _, to) => {
                    has_news |= self.positions.insert(stepper, to) != Some(to)
                }
                _ => {}
            }
            self.observer.see(entry)?;
        }
        Ok(has_news)
    }
}
