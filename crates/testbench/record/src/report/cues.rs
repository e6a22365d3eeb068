//! What a record did to the devices, in order of time, for a plant to go through again.
//!
//! The report knows nothing of how a device answers a setpoint, a cap, a curve or a release. That is the plant's, which
//! depends on this crate, so the caller passes it in as a [`Replay`].

use crate::Kind;
use crate::verify::History;
use feederwide_grid::Case;
use feederwide_grid::progress::{Cancelled, Progress};
use feederwide_model::{DeviceId, Position, Power, Session, Setpoint};

/// Plays the stages of a record of a case, and returns how each ends, by device index.
pub type Replay = fn(&Case, &[Stage], Progress) -> Result<Vec<Vec<DeviceEnd>>, Cancelled>;

/// The time from one session's forecast to the next.
pub struct Stage {
    /// The session, whose conditions hold throughout, even if no bus was told of them.
    pub session: Session,
    /// When it begins.
    pub start_s: f64,
    /// When its end is to be taken. If forecasts came in quick succession that is after the next one, so that the devices are at rest.
    pub end_s: f64,
    /// What happened before the next one, each with its time.
    pub cues: Vec<(f64, Cue)>,
}

/// Something that moves a device, which is named by its index in the case.
#[derive(Clone, Copy)]
pub enum Cue {
    /// Its bus has released the setpoints from before this session.
    Release(usize, Session),
    /// It has been told a setpoint.
    Tell(usize, Session, Setpoint),
    /// It has gone to its fallback, or has been left out.
    FallBack(usize),
    /// A stepper at the bus with this index has taken a step.
    Step(usize, DeviceId, Position),
}

/// One device at the end of a stage.
#[derive(Clone, Copy)]
pub struct DeviceEnd {
    /// What it steers by.
    pub control: Control,
    /// What it injects.
    pub output: Power,
}

/// What a device steers by.
#[derive(Clone, Copy, PartialEq)]
pub enum Control {
    /// It has had no setpoint yet, or has been released.
    Local,
    /// Its fallback.
    Fallback,
    /// Nothing, since a power cut has stopped it.
    Off,
    /// The planned point of this session's setpoint.
    Setpoint(Session, Power),
}

/// One for each session of the case.
pub(super) fn stages(case: &Case, histories: &[History], period_s: f64) -> Vec<Stage> {
    let mut stages = Vec::<Stage>::new();
    for (session, start_s) in case.sessions().zip(starts_s(case, histories, period_s)) {
        if let Some(last) = stages.last_mut() {
            last.end_s = last.end_s.max(start_s);
        }
        stages.push(Stage { session, start_s, end_s: start_s + period_s, cues: Vec::new() });
    }
    let mut cues = Vec::from_iter(histories.iter().flat_map(cues_of));
    cues.sort_by(|a, b| a.0.total_cmp(&b.0));
    for (time_s, cue) in cues {
        let place = stages.partition_point(|stage| stage.start_s <= time_s).saturating_sub(1);
        if let Some(stage) = stages.get_mut(place) {
            stage.end_s = stage.end_s.max(time_s);
            stage.cues.push((time_s.max(stage.start_s), cue));
        }
    }
    stages
}

/// A session begins when the first bus has its forecast. If none has, that is a period after the one before, or with the next.
fn starts_s(case: &Case, histories: &[History], period_s: f64) -> Vec<f64> {
    let arrival_s = |session| {
        let events = histories.iter().flat_map(|history| &history.sessions[&session].events);
        events.filter(|event| event.kind == Kind::Forecast).map(|event| event.time_s).reduce(f64::min)
    };
    let mut starts_s = Vec::<f64>::new();
    for session in case.sessions() {
        starts_s.push(arrival_s(session).unwrap_or(starts_s.last().map_or(0.0, |last_s| last_s + period_s)));
    }
    for later in (1..starts_s.len()).rev() {
        starts_s[later - 1] = starts_s[later - 1].min(starts_s[later]);
    }
    starts_s
}

/// Of those at one instant, releases come first.
fn cues_of(history: &History) -> Vec<(f64, Cue)> {
    let (network, tree) = (history.case.network(), history.tree);
    let index = |device: usize| tree.devices.start + device;
    let mut cues = Vec::new();
    for event in &history.moves {
        let left_out = &history.sessions[&event.session].left_out;
        for device in network.devices_at(tree.buses.start + event.bus) {
            if event.kind == Kind::Release {
                cues.push((event.time_s, Cue::Release(device, event.session)));
            } else if left_out.contains(&(device - tree.devices.start)) {
                cues.push((event.time_s, Cue::FallBack(device)));
            }
        }
    }
    cues.extend(history.fallbacks.iter().map(|&(time_s, device)| (time_s, Cue::FallBack(index(device)))));
    for (&session, own) in &history.sessions {
        let told = own.orders.iter().filter_map(|order| Some((order.time_s?, order)));
        cues.extend(
            told.map(|(time_s, order)| (time_s, Cue::Tell(index(order.device), session, order.setpoint))),
        );
    }
    for (bus, stepper) in network.steppers() {
        let steps = history.steps.iter().filter(|row| row.device == stepper.id);
        cues.extend(steps.filter_map(|row| Some((row.time_s?, Cue::Step(bus, row.device, row.position)))));
    }
    cues
}
