//! A host's own raw record for test benches: one JSON object a line, on the wall clock.
//!
//! An entry reaches the kernel before any datagram or order that follows from it leaves the process, so killing
//! the process never leaves an effect without its cause. The file is not synced, and grows for as long as it is
//! configured. Each incarnation starts on a fresh line, and readers skip a line that a crash has torn.

use crate::sampler::Sampler;
use feederwide_controller::{Event, EventKind};
use feederwide_model::{BusId, DeviceId, Envelope, HostId, Position, Session};
use feederwide_node::extensions::Observer;
use feederwide_node::{Bundle, StoreCounters, unix_micros};
use feederwide_plant::Mode;
use feederwide_record::timing::Usage;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// One line of a logbook.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// When it happened, in microseconds since 1970.
    pub unix_us: u64,
    /// What happened.
    pub what: Happening,
}

/// What a logbook can say.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    /// The process that keeps the logbook began an incarnation.
    Started {
        /// Its name, which is the same in every incarnation.
        name: String,
        /// The buses it controls.
        buses: Vec<BusId>,
    },
    /// A controller reported an event.
    Reported(BusId, Event),
    /// These buses cast so many more votes in this session, which have been sifted out of the logbook.
    Outvoted(Session, Vec<(BusId, u32)>),
    /// This host's process had used so much.
    Used(HostId, Usage),
    /// A simulated device of this bus took up a mode.
    Steered(BusId, DeviceId, Mode),
    /// A simulated connection of this bus took up these limits: a session's, or else its floors.
    Limited(BusId, DeviceId, Option<Session>, Envelope),
    /// A simulated stepper of this bus took a step for this session, and now stands here.
    Moved(BusId, DeviceId, Session, Position),
    /// A simulated battery gave its state of charge for a forecast, or a solar plant got an offer.
    Metered {
        /// Its bus.
        bus: BusId,
        /// The forecast's session.
        session: Session,
        /// The battery.
        device: DeviceId,
        /// The reading.
        soc: Option<f64>,
        /// The offer that was planned from it.
        cost_p: Option<f64>,
        /// Likewise.
        cost_pp: Option<f64>,
    },
    /// With standbys: this host gained the lease of these buses, and started their controllers or, without supply, their release.
    LeaseGained(Vec<BusId>, HostId),
    /// With standbys: this host's lease of these buses ended, and it stopped their controllers.
    LeaseEnded(Vec<BusId>, HostId),
    /// A test bench did something to the node that controls these buses.
    Disturbed(Vec<BusId>, Disturbance),
}

/// What a test bench can do to a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disturbance {
    /// Killed it.
    Crash,
    /// Started it again.
    Restart,
    /// Froze it.
    Pause,
    /// Let it carry on.
    Resume,
}

/// Appends to a logbook.
pub struct Logbook {
    file: File,
    unwritten: Vec<u8>,
    failures: u64,
}

/// Where the process with this name keeps its logbook.
pub fn path(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.jsonl"))
}

/// The entries in some whole lines of a logbook.
pub fn entries(text: &[u8]) -> impl Iterator<Item = Entry> {
    text.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok())
}

impl Logbook {
    /// Begins an incarnation in the logbook of `name` in `dir`.
    pub fn open(dir: &Path, name: &str, buses: Vec<BusId>) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let file = File::options().append(true).create(true).open(path(dir, name))?;
        let mut logbook = Self { file, unwritten: vec![b'\n'], failures: 0 };
        logbook.note(Happening::Started { name: name.to_owned(), buses });
        logbook.flush();
        Ok(logbook)
    }

    /// Notes that something happens now. It is written by the next [`flush`](Self::flush).
    pub fn note(&mut self, what: Happening) {
        let entry = Entry { unix_us: unix_micros(), what };
        serde_json::to_writer(&mut self.unwritten, &entry).expect("an entry is plain data");
        self.unwritten.push(b'\n');
    }

    /// Writes what was noted. If the disk refuses, it is lost: control matters more than its record.
    pub fn flush(&mut self) {
        let outcome = self.file.write_all(&self.unwritten);
        self.unwritten.clear();
        if let Err(error) = outcome {
            self.unwritten.push(b'\n');
            self.failures += 1;
            if self.failures.is_power_of_two() {
                tracing::error!(%error, failures = self.failures, "cannot write the logbook");
            }
        }
    }
}

/// The logbook of a node. It is opened only once the node has started, so a node that cannot start writes nothing.
pub(crate) struct NodeLogbook {
    dir: PathBuf,
    name: String,
    buses: Vec<BusId>,
    host: HostId,
    open: Option<Logbook>,
    sampler: Sampler,
}

impl NodeLogbook {
    pub fn new(bundle: &Bundle, record_dir: &Path) -> Self {
        let buses = bundle.part.sites.iter().map(|site| site.bus).collect();
        let host = bundle.part.failover.as_ref().map(|plan| plan.host).unwrap_or_default();
        Self {
            dir: bundle.resolve(record_dir),
            name: bundle.config.name.clone(),
            buses,
            host,
            open: None,
            sampler: Sampler::default(),
        }
    }

    fn note_usage(&mut self, usage: Option<Usage>) {
        let host = self.host;
        usage.into_iter().for_each(|usage| self.logbook().note(Happening::Used(host, usage)));
    }

    fn logbook(&mut self) -> &mut Logbook {
        self.open.as_mut().expect("a node reports nothing before it has started")
    }
}

impl Observer for NodeLogbook {
    fn started(&mut self) -> io::Result<()> {
        self.open = Some(Logbook::open(&self.dir, &self.name, self.buses.clone())?);
        Ok(())
    }

    fn report(&mut self, bus: BusId, event: Event) {
        if event.kind == EventKind::Forecast {
            let usage = self.sampler.on_forecast(event.session);
            self.note_usage(usage);
        }
        self.logbook().note(Happening::Reported(bus, event));
    }

    fn lease_changed(&mut self, buses: &[BusId], is_held: bool) {
        let change = if is_held { Happening::LeaseGained } else { Happening::LeaseEnded };
        let change = change(buses.to_vec(), self.host);
        self.logbook().note(change);
    }

    fn flush(&mut self, store: StoreCounters) {
        let usage = self.sampler.sample_if_due(store);
        self.note_usage(usage);
        self.logbook().flush();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_line_costs_only_itself() {
        let dir = tempfile::tempdir().unwrap();
        let mut first = Logbook::open(dir.path(), "a", vec![BusId(1)]).unwrap();
        first.file.write_all(br#"{"unix_us":17,"wh"#).unwrap();
        Logbook::open(dir.path(), "a", vec![BusId(2)]).unwrap();
        let read: Vec<_> =
            entries(&fs::read(path(dir.path(), "a")).unwrap()).map(|entry| entry.what).collect();
        assert_eq!(read, [1, 2].map(|bus| Happening::Started { name: "a".into(), buses: vec![BusId(bus)] }));
    }
}
