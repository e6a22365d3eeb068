//! The way to the devices' registers.
//!
//! A [`Driver`] only carries out requests, and answers every one. What to ask, and what to make of the answer, is decided
//! by [`feederwide_supervisor`]. To add a protocol, add a variant to [`UnitDriver`](crate::UnitDriver) and an arm in `bundled`.

mod bundled;
mod csip;
mod sunspec;

pub use self::sunspec::probe;
pub(crate) use csip::{Clients, Identity};
pub use feederwide_sunspec::{Finding, Verdict};
pub use feederwide_supervisor::{Delivery, DeviceState, DeviceStatus};

use crate::{Bundle, BundleError, DevicesConfig, Part, SunSpecConfig, clock};
use feederwide_host::Now;

use feederwide_model::{BusId, DeviceId, DeviceTiming, Instant, Measurement, Site};
use feederwide_sunspec::Permission;
use feederwide_supervisor::{Answer, Request, Restraint};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// A way to reach devices.
pub trait Driver: Send {
    /// The revert timer to give them, and how long a write can be under way.
    fn timing(&self) -> DeviceTiming;

    /// Spawns the tasks that serve the devices of `sites`. They are aborted when their controllers stop.
    fn start(&self, sites: &[Site], requests: Requests, answers: Answers, tasks: &mut JoinSet<()>);
}

/// The driver that a bundle names, unless it only advises.
pub(crate) fn configured(bundle: &Bundle, clients: &Clients) -> Result<Option<Box<dyn Driver>>, BundleError> {
    let DevicesConfig::Sunspec(config) = &bundle.config.devices else { return Ok(None) };
    let csip = Identity::read(bundle)?.zip(bundle.config.csip());
    let csip = csip.map(|(identity, own)| {
        csip::Csip::new(identity, clients, config.timing(), [own.poll_s.into(), own.connection_poll_s.into()])
    });
    Ok(Some(Box::new(bundled::Bundled::new(without_turned_meters(config.clone(), &bundle.part), csip))))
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
    permission: Permission,
    /// The serial number that its device has given before.
    serial: Option<String>,
    restraint: Option<Restraint>,
    /// Whether the asker [only caps](feederwide_host::Asker::only_caps).
    only_caps: bool,
    /// Whether the host has had back any orders that it has lost.
    has_orders_back: bool,
    /// What a driver has last noted of its device.
    memo: Option<Vec<u8>>,
    /// Whether that has turned out to come from an old disk.
    is_memo_old: bool,
    /// A reading of the host's clocks, as the other hosts correct them.
    clocks: Option<Now>,
}

impl Extension {
    pub(crate) fn new(has_standbys: bool, serial: Option<&str>) -> Self {
        Self { permission: Permission::new(has_standbys), serial: serial.map(Into::into), ..Self::default() }
    }

    pub(crate) fn under(self, restraint: Option<Restraint>, only_caps: bool, has_orders_back: bool) -> Self {
        Self { restraint, only_caps, has_orders_back, ..self }
    }

    pub(crate) fn with(self, memo: Option<&[u8]>, is_memo_old: bool, clocks: Now) -> Self {
        Self { memo: memo.map(Into::into), is_memo_old, clocks: Some(clocks), ..self }
    }

    fn time(&self) -> Now {
        self.clocks.map_or_else(clock::read, |clocks| clocks.at(clock::now()))
    }

    #[cfg(test)]
    pub(crate) fn or(&self, until: Instant) -> Instant {
        self.permission.or(until)
    }

    pub(crate) fn confirm(&self, at: Instant) {
        self.permission.confirm(at);
    }

    pub(crate) fn set(&self, until: Instant) {
        self.permission.set(until);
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
    /// A bus's meter could not be read.
    Unmeasured(BusId),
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
