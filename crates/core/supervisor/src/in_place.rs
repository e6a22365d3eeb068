//! A changeover in which some devices go straight from one setpoint to the next.
//!
//! No bridge holds the real power of a battery, a load or a device that fetches its orders. So these *put off* their release,
//! and keep the old setpoint until the bus's other devices have released, and the controller says that every neighbour has.
//! Then they get the new one. That meets the order, since they follow nothing older.
//!
//! At the first trouble a device is released in the plain way.

use crate::{Output, Supervisor, Turn};
use feederwide_controller::{Sequel, Ticket};
use feederwide_model::{Instant, Setpoint};
use std::time::Duration;

/// A neighbour that will take long says so. One that does without a word has died or been cut off, and must not hold up
/// the bus's other neighbours.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub(crate) struct InPlace {
    /// The position and the next setpoint of each device that has yet to take that.
    devices: Vec<(usize, Setpoint)>,
    stage: Stage,
    /// What the controller has said, and until when they wait for that.
    pub sequel: Option<Sequel>,
    until: Option<Instant>,
    lacks_lease: bool,
}

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    /// The bus's other devices are being released.
    #[default]
    Releasing,
    Asking,
    Writing,
}

impl InPlace {
    pub fn add(&mut self, position: usize, next: Setpoint) {
        self.devices.push((position, next));
    }

    pub fn is_over(&self) -> bool {
        self.devices.is_empty()
    }

    pub fn due(&self) -> Option<Instant> {
        self.until.filter(|_| !self.is_over() && self.sequel.is_none() && !self.lacks_lease)
    }

    pub fn awaits_lease(&self) -> bool {
        self.lacks_lease && !self.is_over()
    }
}

impl Supervisor {
    /// Takes the controller's answer to an [`Output::PutOff`]. A later one may take it back, until the order is confirmed.
    pub fn go_on(&mut self, ticket: Ticket, sequel: Sequel) {
        if self.open == Some(ticket) {
            self.in_place.sequel = Some(sequel);
        }
    }

    /// Returns whether a device has got another goal.
    pub(crate) fn review_in_place(&mut self, turn: &mut Turn) -> bool {
        let Some(ticket) = self.open.filter(|_| !self.in_place.is_over()) else { return false };
        let (own, devices) = (&mut self.in_place, &mut self.devices);
        let is_overdue = *own.until.get_or_insert(turn.now + LONGEST_WAIT) <= turn.now;
        // A release could not be confirmed, so it would make way for nobody.
        own.lacks_lease = turn.terms.change_until <= turn.now && !matches!(own.stage, Stage::Writing);
        let must_release = match own.sequel {
            Some(Sequel::Release) => true,
            _ if own.lacks_lease => return false,
            Some(Sequel::GoFirst) => true,
            Some(Sequel::InPlace(_)) => false,
            None => is_overdue,
        };
        let before = own.devices.len();
        own.devices.retain(|&(position, next)| {
            let can_go_on = !must_release && devices[position].can_change_in_place(turn);
            if !can_go_on {
                devices[position].release_for(next);
                self.ahead.released.push((position, next));
            }
            can_go_on
        });
        let has_released = own.devices.len() < before;
        if self.in_place.is_over() || !self.have_met_goals_but_for_silence(turn) {
            return has_released;
        }
        let (own, devices) = (&mut self.in_place, &mut self.devices);
        match (own.stage, own.sequel) {
            (Stage::Releasing, _) if !own.devices.iter().any(|&(at, _)| devices[at].is_taking_value()) => {
                let stakes = own.devices.iter().map(|&(position, _)| devices[position].stake());
                turn.out.push(Output::PutOff(ticket, stakes.fold(1, u16::saturating_add)));
                own.stage = Stage::Asking;
            }
            (Stage::Asking, Some(Sequel::InPlace(session))) => {
                own.devices
                    .iter()
                    .for_each(|&(position, next)| devices[position].change_in_place(session, next));
                own.stage = Stage::Writing;
                return true;
            }
            (Stage::Writing, _) if own.devices.iter().all(|&(at, _)| devices[at].has_changed_in_place()) => {
                self.ahead.given.extend(own.devices.drain(..).map(|(position, _)| position))
            }
            _ => {}
        }
        has_released
    }
}
