//! From one table for a session to each host's own rows, at that host. `docs/operate/publishing.md` is the manual.
//!
//! A [`Fleet`] is read from the roster that lies beside the bundles. It checks a table as the nodes would, and cuts it into a [`Batch`] of one
//! message for each host. [`through_broker`] or [`over_http`] then delivers the batches, and says what each host answered.
//!
//! The [`Memory`] gives each session one forecast, which is saved before it is delivered.

mod first;
mod fleet;
mod http;
mod loads;
mod memory;
mod mqtt;
pub mod orders;
mod sun;
mod table;
mod verdict;

pub use first::stay_new_if_unsent;
pub use fleet::{Batch, Fleet};
pub use http::{clients_of, over_http};
pub use loads::Loads;
pub use memory::{Earlier, Memory, Request};
pub use mqtt::through_broker;
pub use sun::{SunPlan, SunSources, plan_for_high_sun};
pub use verdict::{TreeVerdict, Verdict};

use feederwide_node::EarlierCopy;
use std::time::Duration;

/// While a host does not answer, its standbys are asked this often whether they run its buses. The first pause leaves
/// a host that is up the time to answer for itself.
const ASK_STANDBYS_EVERY: Duration = Duration::from_secs(1);

/// A session that is being made waits this long for the hosts' readings. An exchange over TLS takes three round trips.
pub const READING_TIME: Duration = Duration::from_secs(13);

/// How the hosts are reached.
pub struct Route {
    /// One for each host, or none if nothing is asked of them directly.
    pub clients: Vec<feederwide_client::Client>,
    /// The folder with the broker's files, if forecasts and orders go through one.
    pub broker: Option<std::path::PathBuf>,
}

impl Route {
    /// Delivers forecasts, and waits for the hosts' answers at most for `wait`.
    pub fn deliver(&self, fleet: &Fleet, batches: &[Batch], wait: Duration) -> anyhow::Result<Outcomes> {
        match &self.broker {
            Some(dir) => through_broker(dir, fleet, batches, wait),
            None => over_http(&self.clients, fleet, batches, wait),
        }
    }
}

/// The wall clock, in whole milliseconds.
pub fn now_unix_s() -> f64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as f64 / 1e3
}

/// What became of one message.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// The host had it on disk, this long after the delivery began.
    Saved(Duration),
    /// The host refused it, for this reason.
    Refused(String),
    /// The host took an earlier copy, and has a newer forecast by now.
    Superseded,
    /// The host has a newer forecast, as this says, and cannot tell whether it took an earlier copy.
    Late(String),
    /// The host has it, but could neither confirm nor refuse it in time, for this reason.
    Undecided(String),
    /// The host did not answer, and need not: the standby at this place among the hosts runs its buses, and has answered.
    Covered(usize),
    /// The host is not waited for: none of its buses has supply.
    Unsupplied,
    /// The host could not be reached, for this reason.
    Unreached(String),
    /// The host did not answer in time.
    Unanswered,
}

impl Outcome {
    /// That of an answer which came after this `time`.
    fn of_answer(error: Option<String>, earlier_copy: Option<EarlierCopy>, time: Duration) -> Self {
        match (error, earlier_copy) {
            (_, Some(EarlierCopy::Taken)) => Self::Superseded,
            (Some(error), Some(EarlierCopy::Unknown)) => Self::Late(error),
            (Some(error), None) => Self::Refused(error),
            (None, _) => Self::Saved(time),
        }
    }

    fn was_taken(&self) -> bool {
        matches!(self, Self::Saved(_) | Self::Superseded)
    }

    /// Whether some host has the forecast, or may have had it.
    fn shows_arrival(&self) -> bool {
        !matches!(self, Self::Refused(_) | Self::Unsupplied | Self::Unreached(_) | Self::Unanswered)
    }

    /// Whether the message got as far as it had to.
    pub fn is_success(&self) -> bool {
        self.was_taken() || matches!(self, Self::Covered(_) | Self::Unsupplied)
    }
}

/// By batch, and then by host.
pub type Outcomes = Vec<Vec<Outcome>>;
