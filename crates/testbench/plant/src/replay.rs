//! Going through a record again, so that its report shows what the plant did.

use crate::{Mode, Plant};
use feederwide_grid::Case;
use feederwide_grid::progress::{Cancelled, JobCounter, Progress};
use feederwide_record::report::{Control, Cue, DeviceEnd, Stage};

/// The [`Replay`](feederwide_record::report::Replay) for a report. It knows nothing of weather, power cuts, orders, shedding or defects.
pub fn replay(case: &Case, stages: &[Stage], progress: Progress) -> Result<Vec<Vec<DeviceEnd>>, Cancelled> {
    let (mut plant, counter) = (Plant::new(case), JobCounter::new(progress, stages.len()));
    let play = |stage: &Stage| {
        plant.forecast(stage.start_s, stage.session);
        stage.cues.iter().for_each(|&(time_s, cue)| plant.follow(time_s, cue));
        counter.count().map(|()| plant.clone().devices_at(stage.end_s))
    };
    stages.iter().map(play).collect()
}

impl Plant<'_> {
    fn follow(&mut self, time_s: f64, cue: Cue) {
        match cue {
            Cue::Release(device, session) => {
                // A bus that has restarted can report the release of a session that its devices already have.
                let (feeder, own, _) = self.feeder_of(device);
                if !matches!(feeder.units[own].mode, Mode::Setpoint(held, _) if held == session) {
                    self.steer(time_s, device, Mode::Local);
                }
            }
            Cue::Tell(device, session, setpoint) => {
                self.steer(time_s, device, Mode::Setpoint(session, setpoint))
            }
            Cue::FallBack(device) => self.steer(time_s, device, Mode::Fallback),
            Cue::Step(bus, stepper, position) => self.move_stepper(time_s, bus, stepper, position),
        }
    }

    fn devices_at(mut self, time_s: f64) -> Vec<DeviceEnd> {
        self.finish(time_s);
        let units = self.feeders.iter().flat_map(|feeder| &feeder.units);
        let control = |mode| match mode {
            Mode::Local | Mode::Bridge(_) => Control::Local,
            Mode::Fallback => Control::Fallback,
            Mode::Setpoint(session, setpoint) => Control::Setpoint(session, setpoint.power()),
        };
        units.map(|unit| DeviceEnd { control: control(unit.mode), output: unit.output }).collect()
    }
}
