//! What controllers and supervisors report, as counts for the metrics and as lines of the log. The log does not grow with
//! the number of buses or devices.

use feederwide_controller::{Event, EventKind};
use feederwide_model::{BusId, DeviceId, Instant, SessionId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How many of the steps that were logged last are remembered.
const STEPS_KEPT: usize = 64;

/// A node that is cut off has a problem with all its devices at once. Only so many lines are logged in each interval.
const DEVICE_LINES: usize = 20;
const DEVICE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct EventLog {
    pub counts: BTreeMap<EventKind, u64>,
    logged: VecDeque<(EventKind, SessionId)>,
    device_lines: usize,
    device_interval_ends: Instant,
}

impl EventLog {
    /// Only the first bus to report each step of a session is logged. An apply says what the case `differs_in`.
    pub fn note(&mut self, bus: BusId, event: &Event, differs_in: Option<&str>) {
        *self.counts.entry(event.kind).or_default() += 1;
        let devices = event.left_out.iter().filter(|one| one.is_assumed).count();
        if event.kind == EventKind::Apply && devices > 0 {
            let (bus, session) = (bus.0, event.session.0);
            tracing::warn!(
                session,
                bus,
                devices,
                "the limits are proved only for what left-out devices are assumed to do"
            );
        }
        if self.logged.contains(&(event.kind, event.id)) {
            return;
        }
        self.logged.push_front((event.kind, event.id));
        self.logged.truncate(STEPS_KEPT);
        let (bus, session, step): (_, _, &str) = (bus.0, event.session.0, event.kind.into());
        let Event { reason, gap_share, .. } = event;
        match event.kind {
            EventKind::Failed | EventKind::InDoubt => tracing::warn!(session, bus, reason, "{step}"),
            _ if event.is_unproved => {
                tracing::warn!(session, bus, gap_share, "{step}, safe but at an unproved cost")
            }
            _ => tracing::info!(session, bus, gap_share, remedies = reason, "{step}"),
        }
        if event.kind == EventKind::Apply && differs_in.is_some() {
            tracing::warn!(session, differs_in, "the proof is for a case that differs from the network");
        }
    }

    pub fn note_device(&mut self, DeviceId(device): DeviceId, problem: Option<String>, now: Instant) {
        if now >= self.device_interval_ends {
            (self.device_lines, self.device_interval_ends) = (0, now + DEVICE_INTERVAL);
        }
        match (self.device_lines, problem) {
            (..DEVICE_LINES, Some(problem)) => tracing::warn!(device, problem, "a device has a problem"),
            (..DEVICE_LINES, None) => tracing::info!(device, "a device is well again"),
            (DEVICE_LINES, _) => tracing::warn!("more devices have changed; the status has them all"),
            _ => {}
        }
        self.device_lines += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::Session;
    use std::sync::Arc;

    fn event(kind: EventKind, issued_ms: u64, number: u32) -> Event {
        Event { id: SessionId::from((issued_ms, Session(number))), ..Event::new(kind, Session(number)) }
    }

    fn lines_of(act: impl FnOnce(&mut EventLog)) -> usize {
        let file = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(file.reopen().unwrap())).finish();
        tracing::subscriber::with_default(subscriber, || act(&mut EventLog::default()));
        std::fs::read_to_string(file.path()).unwrap().lines().count()
    }

    #[test]
    fn the_log_grows_neither_with_devices_nor_with_buses_and_goes_on_after_a_mistyped_number() {
        let of_devices = lines_of(|log| {
            for now in [Instant::default(), Instant::default() + DEVICE_INTERVAL] {
                (0..1300).for_each(|device| log.note_device(DeviceId(device), Some("no lease".into()), now));
            }
        });
        let of_buses = lines_of(|log| {
            for event in [7, 900, 9].map(|number| event(EventKind::Apply, 0, number)) {
                (0..100).for_each(|bus| log.note(BusId(bus), &event, None));
            }
        });
        assert_eq!((of_devices, of_buses), (2 * (DEVICE_LINES + 1), 3));
    }

    #[test]
    fn each_apply_says_that_the_case_differs_from_its_network() {
        let lines = lines_of(|log| {
            for (kind, number) in [(EventKind::Apply, 7), (EventKind::Failed, 8), (EventKind::Apply, 9)] {
                log.note(BusId(0), &event(kind, 0, number), Some("voltages"));
            }
        });
        assert_eq!(lines, 3 + 2);
    }

    #[test]
    fn a_session_is_logged_although_an_earlier_one_had_its_number() {
        let lines = lines_of(|log| {
            for issued_ms in [300_000, 600_000] {
                log.note(BusId(0), &event(EventKind::Failed, issued_ms, 7), None);
            }
        });
        assert_eq!(lines, 2);
    }
}
