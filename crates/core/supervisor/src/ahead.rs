//! A changeover in which one device of a bus is silent, and the others go ahead.
//!
//! The bus confirms no release until that device's timer has run out, so no neighbour applies anything until then. Once all of them
//! have released, the bus's other devices can therefore take their next setpoints, just as [in place](crate::in_place).

use crate::device::{DeviceVisits, Goal};
use crate::{Output, Supervisor, Turn};
use feederwide_controller::Sequel;
use feederwide_model::Setpoint;

#[derive(Clone, Debug, Default)]
pub(crate) struct Ahead {
    /// The position and the next setpoint of each device that is released for one.
    pub released: Vec<(usize, Setpoint)>,
    /// The positions of those that have been given it.
    pub given: Vec<usize>,
    has_asked: bool,
}

impl Supervisor {
    /// Returns whether a device has got another goal.
    pub(crate) fn review_ahead(&mut self, turn: &mut Turn) -> bool {
        let Some(ticket) = self.open.filter(|_| self.in_place.is_over()) else { return false };
        let (sequel, mut has_other_goal) = (self.in_place.sequel, false);
        self.ahead.given.retain(|&position| {
            let device = &mut self.devices[position];
            let can_go_on = device.has_met_goal() || device.can_change_in_place(turn);
            let is_kept = can_go_on && sequel != Some(Sequel::Release);
            if !is_kept {
                device.assign(Goal::Release, false);
                has_other_goal = true;
            }
            is_kept
        });
        let is_held_up = turn.now < turn.terms.change_until
            && !self.have_met_goals()
            && self.have_met_goals_but_for_silence(turn);
        let (own, devices) = (&mut self.ahead, &mut self.devices);
        let is_able = |device: &DeviceVisits| is_held_up && device.can_change_in_place(turn);
        match sequel {
            Some(Sequel::InPlace(session)) => own.released.retain(|&(position, next)| {
                let goes_ahead = is_able(&devices[position]);
                if goes_ahead {
                    devices[position].change_in_place(session, next);
                    own.given.push(position);
                    has_other_goal = true;
                }
                !goes_ahead
            }),
            Some(Sequel::Release) => {}
            _ if !own.has_asked && own.released.iter().any(|&(position, _)| is_able(&devices[position])) => {
                (own.has_asked, self.in_place.sequel) = (true, None);
                turn.out.push(Output::PutOff(ticket, 1));
            }
            _ => {}
        }
        has_other_goal
    }
}
