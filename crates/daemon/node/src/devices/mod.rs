//! The way to the devices' registers.
//!
//! A [`Driver`] only carries out requests, and answers every one. What to ask, and what to make of the answer, is decided
//! by [`feederwide_supervisor`]. To add a driver, add a variant to [`DevicesConfig`] and an arm to `configured`.

mod sunspec;

pub use feederwide_supervisor::{DeviceState, DeviceStatus};

use crate::{Bundle, DevicesConfig, Part, SunSpecConfig, clock};
use feederwide_controller::ShownStates;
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
pub(crate) fn configured(bundle: &Bundle) -> Option<Box<dyn Driver>> {
    match &bundle.config.devices {
        DevicesConfig::Advisory {} => None,
        DevicesConfig::Sunspec(config) => {
            let config = without_turned_meters(config.clone(), &bundle.part);
            Some(Box::new(sunspec::SunSpec::new(config)))
        }
    }
}

/// Such a meter's current would be held against another line's rating, and its import might count as export.
fn without_turned_meters(mut config: SunSpecConfig, part: &Part) -> SunSpecConfig {
    for meter in config.meters.extract_if(.., |meter| !part.is_fed_through(meter)) {
        tracing::warn!(bus = meter.bus.0, "a meter is not read, since its bus is now fed over another line");
    }
    config
}

/// What a driver is asked. The queue is bounded, since a device has one request at a time.
pub type Requests = mpsc::UnboundedReceiver<(DeviceId, Request, Extension)>;

/// What goes with a request.
#[derive(Clone, Default)]
pub struct Extension {
    /// What has taken the place of its `until`, because the lease has been renewed or put in doubt since.
    until: watch::Sender<Option<Instant>>,
    /// The serial number that its device has given before.
    serial: Option<String>,
    /// And the points of state that it has shown.
    shown: ShownStates,
    /// Without standbys the lease may hang on one neighbour, whose death must not keep a commit from every device here.
    /// So it is enough to listen for as long as a live one would take to tell of a second copy.
    is_content_with_silence: bool,
}

impl Extension {
    /// Two heartbeats between hosts.
    const SILENCE: Duration = Duration::from_secs(1);

    pub(crate) fn new(has_standbys: bool, serial: Option<&str>) -> Self {
        Self { is_content_with_silence: !has_standbys, serial: serial.map(Into::into), ..Self::default() }
    }

    pub(crate) fn with_shown(self, shown: ShownStates) -> Self {
        Self { shown, ..self }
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

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::Line;

    #[test]
    fn a_meter_is_read_only_while_its_line_feeds_its_bus() {
        let line = Some(Line { r_pu: 0.01, x_pu: 0.01, i_max_pu: None });
        let site = Site { line, neighbours: vec![BusId(4), BusId(2)], ..Site::new(BusId(3)) };
        let is_read = |parent: &str, first: Option<u64>| {
            let meter = format!("{{ bus = 3, {parent} address = '127.0.0.1:502', unit = 1, base_v = 230 }}");
            let config = toml::from_str(&format!("units = []\nmeters = [{meter}]")).unwrap();
            let first_parents = first.into_iter().map(|first| (site.bus, BusId(first))).collect();
            let part = Part { sites: vec![site.clone()], first_parents, ..Part::default() };
            !without_turned_meters(config, &part).meters.is_empty()
        };
        assert!(is_read("", None) && is_read("parent = 4,", Some(2)));
        assert!(!is_read("", Some(2)) && !is_read("parent = 2,", None));
    }
}
