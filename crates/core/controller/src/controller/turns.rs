//! A controller whose host cannot send all that its links would.

use super::Controller;
use crate::iteration::ITERATE_LANE;
use crate::scenarios::SCENARIO_LANE;
use feederwide_link::{LANES, Patience};
use feederwide_model::Port;
use std::time::Duration;

/// Commits, votes and overloads go first. Iterates let them, but not for ever, since no vote is good without them.
const PATIENCE: Patience = {
    let mut patience = [Duration::ZERO; LANES];
    patience[ITERATE_LANE] = Duration::from_millis(300);
    patience[SCENARIO_LANE] = Duration::from_secs(2);
    patience[crate::corrections::CORRECTION_LANE] = Duration::from_secs(2);
    patience
};

impl Controller {
    /// Says whether the link on `port` must [wait for turns](crate::Action::AwaitTurn).
    pub fn set_link_takes_turns(&mut self, port: Port, takes_turns: bool) {
        self.links[port].set_patience(takes_turns.then_some(&PATIENCE));
    }

    /// Lets it send once in the next poll.
    pub fn give_link_turn(&mut self, port: Port) {
        self.links[port].give_turn();
    }
}
