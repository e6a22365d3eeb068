//! Samples what the node's own process has used, while a session may be open.

use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;
use feederwide_node::StoreCounters;
use feederwide_record::timing::Usage;
use procfs::process::Process;
use std::time::{Duration, Instant};

/// Samples are this far apart at first, and later a tenth of the session's age. That makes about 50.
const LEAST_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Sampler {
    session: Session,
    /// When that began here, and when the next sample is due, if one is.
    times: Option<(Instant, Instant)>,
    store: StoreCounters,
}

impl Sampler {
    /// The node's first forecast of a session begins a series, before anything has been solved.
    pub fn on_forecast(&mut self, session: Session) -> Option<Usage> {
        let now = Instant::now();
        if std::mem::replace(&mut self.session, session) == session {
            return None;
        }
        self.times = Some((now, now));
        self.sample_if_due(self.store)
    }

    /// Without `/proc` there are no samples.
    pub fn sample_if_due(&mut self, store: StoreCounters) -> Option<Usage> {
        self.store = store;
        let now = Instant::now();
        let (began, _) = self.times.take_if(|(_, due)| *due <= now)?;
        self.times = (now < began + DEADLINE).then_some((began, now + LEAST_GAP.max((now - began) / 10)));
        let process = Process::myself().ok()?;
        let (stat, seconds) =
            (process.stat().ok()?, |ticks| ticks as f64 / procfs::ticks_per_second() as f64);
        Some(Usage {
            user_s: seconds(stat.utime),
            system_s: seconds(stat.stime),
            queued_s: process.schedstat().map_or(0.0, |times| times.run_delay as f64 / 1e9),
            disk_s: store.busy_s,
            syncs: store.commits as f64,
        })
    }
}
