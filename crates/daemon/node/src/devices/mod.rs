//! The way to the devices' registers.
//!
//! A [`Driver`] only carries out requests, and answers every one. What to ask, and what to make of the answer, is decided
//! by [`feederwide_supervisor`]. To add a driver, add a variant to [`DevicesConfig`] and an arm to `configured`.

mod sunspec;

pub use feederwide_supervisor::{DeviceState, DeviceStatus};

use crate::{DevicesConfig, clock};
use feederwide_failover::Lease;
use feederwide_model::{BusId, DeviceId, DeviceTiming, Epoch, Instant, Measurement, Site};
use feederwide_supervisor::{Answer, Request};
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

/// A way to reach devices.
pub trait Driver {
    /// The revert timer to give them, and how long a write can be under way.
    fn timing(&self) -> DeviceTiming;

    /// Spawns the tasks that serve the devices of `sites`. They are aborted when their controllers stop.
    fn start(&self, sites: &[Site], requests: Requests, answers: Answers, tasks: &mut JoinSet<()>);
}

/// The driver that a bundle names, unless it only advises.
pub(crate) fn configured(config: &DevicesConfig) -> Option<Box<dyn Driver>> {
    match config {
        DevicesConfig::Advisory {} => None,
        DevicesConfig::Sunspec(config) => Some(Box::new(sunspec::SunSpec::new(config.clone()))),
    }
}

/// What a driver is asked. The queue is bounded, since a device has one request at a time.
pub type Requests = mpsc::UnboundedReceiver<(DeviceId, Request, Extension)>;

/// What has taken the place of a request's `until`, because the lease has been renewed or put in doubt since.
#[derive(Clone, Default)]
pub struct Extension {
    until: watch::Sender<Option<Instant>>,
    /// Without standbys the lease may hang on one neighbour, whose death must not keep a commit from every device here.
    /// So it is enough to listen for as long as a live one would take to tell of a second copy.
    is_content_with_silence: bool,
}

impl Extension {
    /// Two heartbeats between hosts.
    const SILENCE: Duration = Duration::from_secs(1);

    pub(crate) fn new(has_standbys: bool) -> Self {
        Self { is_content_with_silence: !has_standbys, ..Self::default() }
    }

    /// Waits until the lease of a request with this `until` has been confirmed by a question asked after `since`, or for the
    /// time that a connection may be idle. Returns whether it has, unless the lease has ended.
    pub(crate) async fn await_confirmation(&self, since: Instant, until: Instant) -> Option<bool> {
        const LONGEST_IDLE: Duration = Duration::from_secs(1);
        const POLL_INTERVAL: Duration = Duration::from_millis(10);
        let began = clock::now();
        loop {
            let (now, lease) = (clock::now(), Lease { epoch: Epoch(0), expires: self.or(until) });
            let is_confirmed = lease.confirmed_at() > since
                || (self.is_content_with_silence && now >= since + Self::SILENCE);
            if is_confirmed || now >= lease.expires.min(began + LONGEST_IDLE) {
                return (now < lease.expires).then_some(is_confirmed);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) fn or(&self, until: Instant) -> Instant {
        self.until.borrow().unwrap_or(until)
    }

    pub(crate) fn set(&self, until: Instant) {
        self.until.send_replace(Some(until));
    }
}

/// Where its answers go.
#[derive(Clone)]
pub struct Answers(pub(crate) mpsc::UnboundedSender<News>);

/// What comes from a driver.
pub(crate) enum News {
    Answer(DeviceId, Box<Answer>),
    /// What a bus's meter read, when it was asked at this time.
    Measured(BusId, Instant, Measurement),
}

impl Answers {
    /// Answers the last request for `device`.
    pub fn send(&self, device: DeviceId, answer: Answer) {
        self.tell(News::Answer(device, Box::new(answer)));
    }

    fn tell(&self, news: News) {
        // Nobody listens once the controllers have stopped.
        let _ = self.0.send(news);
    }
}
