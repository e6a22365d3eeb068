//! Which session numbers a bus believes.
//!
//! A tree never goes back to a lower number, so one that is far too high would shut out every later forecast. A bus
//! therefore takes a number, from a client or from a neighbour, only if sessions could have got that far:
//!
//! ```text
//! limit = the newest session that it knows + SLACK + the seconds since the newest forecast that it knows was issued
//! ```
//!
//! Sessions are five minutes apart, so this leaves room for a tree that has been off for any length of time, and for a
//! client that numbers its sessions by the second. A bus that knows no session yet takes any number up to
//! [`FIRST_SESSION_MAX`]. An operator can replace all this with a fixed limit, to allow a jump or to undo one.

use crate::tree_wide::TreeWide;
use feederwide_model::{Instant, Session};

const SLACK: u32 = 100;

/// This leaves room for 295 million more.
const FIRST_SESSION_MAX: Session = Session(4_000_000_000);

#[derive(Clone, Copy, Debug)]
pub(crate) struct SessionLimit {
    pub fixed: Option<Session>,
}

impl SessionLimit {
    /// The limit that `session` exceeds, if it does, for a bus whose `newest` session is this.
    pub fn exceeded_by(
        self,
        session: Session,
        newest: Session,
        tree_wide: &TreeWide,
        now: Instant,
    ) -> Option<Session> {
        let limit = match self.fixed {
            Some(fixed) => fixed,
            None if session <= newest => return None,
            None if newest == Session(0) => FIRST_SESSION_MAX,
            None => {
                let age = tree_wide
                    .newest_header(newest)
                    .map(|header| tree_wide.clock().best_guess(now) - header.issued);
                let age_s = age.unwrap_or_default().as_secs().try_into().unwrap_or(u32::MAX);
                Session(newest.0.saturating_add(SLACK).saturating_add(age_s))
            }
        };
        (session > limit).then_some(limit)
    }

    /// Whether a client's number agrees with one that a neighbour gave. Then it is this bus that has fallen behind.
    pub fn corroborates(self, from_client: Session, from_neighbour: Session) -> bool {
        self.fixed.is_none() && from_client.0.abs_diff(from_neighbour.0) <= SLACK
    }
}
