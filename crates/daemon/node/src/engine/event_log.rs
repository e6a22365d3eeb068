//! What the controllers report, as counts for the metrics and as lines of the log.

use feederwide_controller::{Event, EventKind};
use feederwide_model::{BusId, Session};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct EventLog {
    pub counts: BTreeMap<EventKind, u64>,
    logged: BTreeMap<EventKind, Session>,
}

impl EventLog {
    /// Only the first bus to report each step of a session is logged, so the log does not grow with the buses.
    pub fn note(&mut self, bus: BusId, event: &Event) {
        *self.counts.entry(event.kind).or_default() += 1;
        let logged = self.logged.entry(event.kind).or_default();
        if event.session <= *logged {
            return;
        }
        *logged = event.session;
        let (bus, session, step): (_, _, &str) = (bus.0, event.session.0, event.kind.into());
        match event.kind {
            EventKind::Failed | EventKind::InDoubt => {
                tracing::warn!(session, bus, reason = event.reason, "{step}")
            }
            _ if event.is_unproved => {
                tracing::warn!(
                    session,
                    bus,
                    gap_share = event.gap_share,
                    "{step}, safe but at an unproved cost"
                )
            }
            _ => tracing::info!(session, bus, gap_share = event.gap_share, "{step}"),
        }
    }
}
