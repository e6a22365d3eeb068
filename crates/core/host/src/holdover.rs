//! With standbys: what a host does for a shard whose lease has run out or been handed over, until a successor has its devices.
//!
//! The network may be split, so that there is none. The third promise then wants the setpoints kept and the sessions
//! reported. So the host *holds over*: its controllers stop, but it goes on renewing each device that it finds with its own
//! mark. A successor ends that by marking the device, or by being heard once it has marked them all or must release the rest.
//! One that has neither been told of the end nor marked it must wait it out before it takes the device to be at its fallback,
//! and so it has an end.

use crate::bus::Bus;
use crate::schedule::Task;
use crate::shard::{Guard, Shard};
use crate::{Host, Now, Output, Tap};
use feederwide_controller::{Event, EventKind, ForecastKind, ForecastRecord, Status};
use feederwide_failover::Unclaimed;
use feederwide_model::timings::{CLOCK_ERROR, DEADLINE, HOLDOVER};
use feederwide_model::{DeviceTiming, Instant, Measurement, SessionId};
use std::collections::BTreeMap;

/// The loadings at which a line counts as overloaded. The optimum lies on its rating, and a fuse blows before the end.
const OVERLOADS: std::ops::Range<f64> = 1.02..5.0;

/// What is left of a lease that has ended.
#[derive(Clone, Copy)]
pub(crate) struct Holdover {
    pub confirmed_at: Instant,
    /// Whether the supervisors still run.
    is_renewing: bool,
    /// Theirs, which a reload does not change.
    timing: Option<DeviceTiming>,
}

impl Holdover {
    pub fn new(confirmed_at: Instant, timing: Option<DeviceTiming>) -> Self {
        Self { confirmed_at, is_renewing: true, timing }
    }

    /// A successor may go by the `present` timings, or by those that it began with.
    pub fn ends_at(self, present: Option<DeviceTiming>) -> Instant {
        self.confirmed_at
            + self.timing.into_iter().chain(present).map(|timing| timing.holdover).min().unwrap_or(HOLDOVER)
    }
}

impl Shard {
    pub fn is_holding_over(&self) -> bool {
        self.holdover.is_some_and(|holdover| holdover.is_renewing)
    }
}

impl<T: Tap> Host<T> {
    /// Has the other hosts told of the longest timings that any supervisor here goes by.
    pub(crate) fn announce_timing(&mut self) {
        let held_over = self
            .shards
            .iter()
            .filter(|shard| shard.is_holding_over())
            .filter_map(|shard| shard.holdover?.timing);
        self.failover.set_device_timing(
            held_over.chain(self.settings.devices).fold(DeviceTiming::NONE, DeviceTiming::max),
        );
    }

    /// Those of a shard that runs here.
    pub(crate) fn unclaimed(&self, shard: &Shard) -> Unclaimed {
        let mut all = Unclaimed::default();
        for bus in shard.places.iter().map(|&place| &self.buses[place]) {
            let Some(own) = &bus.supervising else { continue };
            let silent = own.supervisor.unmarked().filter(|&(_, answers)| !answers);
            all.named.extend(own.supervisor.unclaimed().chain(silent.map(|(device, _)| device)));
            let committed_ms = match own.supervisor.unclaimed().next() {
                // No session commits while a removed device may be held over.
                _ if own.supervisor.may_be_held_over() => u64::MAX,
                None => 0,
                Some(_) => bus.committed_ms(),
            };
            if bus.must_let_lapse || own.supervisor.must_release_unclaimed() {
                all.to_release.extend(own.supervisor.unclaimed());
            }
            all.committed_ms = all.committed_ms.max(committed_ms);
        }
        Unclaimed { count: all.named.len() as u64, ..all }
    }

    /// Has each holdover watch the devices that its successor has failed at, since they may have died, and leave the others.
    /// Those have the successor's mark, or are not in its bundle. It leaves those that the successor has to release too.
    pub(crate) fn watch_missed_devices(&mut self, now: Instant) {
        for shard in self.shards.iter_mut().filter(|shard| shard.is_holding_over()) {
            shard.note_reached(&self.buses, now);
            let has_rival =
                self.failover.rival_heard_at(shard.home) >= shard.holdover.map(|it| it.confirmed_at);
            let Some(theirs) = self.failover.rival_unclaimed(shard.home).filter(|_| has_rival) else {
                continue;
            };
            for &place in &shard.places {
                if let Some(own) = &mut self.buses[place].supervising {
                    own.supervisor.hold_over_only(|device| theirs.wants_kept(device));
                    if own.supervisor.set_missed(|device| theirs.named.contains(&device)) {
                        self.schedule.mark(Task::Supervisor(place));
                    }
                }
            }
        }
    }

    /// Tells the devices beyond the line of the bus at `place` if its meter shows an overload. No controller runs to do that.
    pub(crate) fn measure_in_holdover(&mut self, place: usize, reading: Measurement, now: Instant) {
        let Bus { config, shard, .. } = &self.buses[place];
        let rating_pu = config.site.line.and_then(|line| line.i_max_pu);
        let is_overloaded =
            rating_pu.is_some_and(|rating_pu| OVERLOADS.contains(&(reading.i_pu / rating_pu)));
        let mut beyond =
            Vec::from_iter((is_overloaded && self.shards[*shard].is_holding_over()).then_some(place));
        while let Some(place) = beyond.pop() {
            let Bus { config, shard, .. } = &self.buses[place];
            let children = config.site.neighbours.iter().skip(1).filter_map(|&bus| self.place_of(bus));
            beyond.extend(children.filter(|&child| self.buses[child].shard == *shard));
            if let Some(own) = &mut self.buses[place].supervising {
                own.supervisor.note_overload(reading.p > 0.0, now);
            }
        }
    }

    /// Leaves a shard's devices if the time is over, or there is a successor, which may be this host.
    pub(crate) fn end_holdover_if_due(&mut self, index: usize, now: Instant, out: &mut Vec<Output>) {
        let shard = &mut self.shards[index];
        let both = shard.left.as_ref().zip(self.failover.rival_unclaimed(shard.home));
        let missed = both.filter(|(own, theirs)| own.reaches_any(theirs));
        let is_needed = missed.is_some_and(|(own, theirs)| own.has_use_for(theirs));
        if shard.holdover.is_none() && missed.is_none() {
            shard.left.take_if(|left| !left.has_round());
        }
        let Some(holdover @ Holdover { confirmed_at, is_renewing, .. }) = shard.holdover else { return };
        let has_rival =
            self.failover.rival_heard_at(shard.home) >= Some(confirmed_at) && !(is_needed && is_renewing);
        let has_successor = has_rival || shard.epoch().is_some();
        let must_leave = has_rival || holdover.ends_at(self.settings.devices) <= now;
        let is_over = has_successor || must_leave || !is_renewing;
        if is_over && is_renewing {
            for &place in &shard.places {
                let bus = &mut self.buses[place];
                let supervising = bus.supervising.take().filter(|_| !must_leave);
                bus.stop();
                bus.held_over = supervising.map(|own| own.supervisor);
            }
            out.push(Output::LeftDevices(shard.home));
        }
        shard.holdover = (!has_successor).then_some(Holdover { is_renewing: !is_over, ..holdover });
    }

    /// The status of a bus that nobody is known to run, once a session is due to be reported. Its home gives that, and so
    /// does the host that ran it last.
    pub(crate) fn status_without_holder(&self, bus: &Bus, now: Instant) -> Option<Status> {
        let (shard, session) = (&self.shards[bus.shard], bus.unreported.newest_due(now)?);
        let is_ours =
            shard.guard == Guard::Standbys && (shard.home == self.number || shard.holdover.is_some());
        let is_due = !self.failover.is_said_to_run(shard.home, now);
        let real = bus.inbox.held.newest(ForecastKind::Real).max(session);
        let provisional = bus.inbox.held.newest(ForecastKind::Provisional);
        (is_ours && is_due).then(|| Status {
            forecast: real.number(),
            provisional_forecast: provisional.number(),
            forecast_ids: (real, provisional),
            ..Status::without_controller(&bus.config.site, session)
        })
    }
}

/// The sessions of a bus's real forecasts that have had no outcome.
#[derive(Default)]
pub(crate) struct Unreported {
    /// When each must be reported.
    due: BTreeMap<SessionId, Instant>,
    /// The newest that has had one.
    concluded: SessionId,
}

impl Unreported {
    /// A flood of forecasts pushes out the oldest.
    const CAPACITY: usize = 256;

    fn newest_due(&self, now: Instant) -> Option<SessionId> {
        self.due.iter().rfind(|&(_, &due)| due <= now).map(|(&session, _)| session)
    }
}

impl Bus {
    pub fn committed_ms(&self) -> u64 {
        self.running.as_ref().map_or(0, |running| running.controller.committed().issued_ms())
    }

    /// A forecast has been taken.
    pub fn expect_report(&mut self, record: &ForecastRecord, now: Now) {
        let (session, left) =
            (record.session(), (DEADLINE - CLOCK_ERROR).saturating_sub(now.wall - record.issued));
        let is_new = record.kind == ForecastKind::Real && self.unreported.concluded < session;
        // One whose time is over is most likely a repeat, of a session that others have concluded.
        if is_new && !left.is_zero() {
            let shown = self.unreported.newest_due(now.instant);
            let due = &mut self.unreported.due;
            due.retain(|&other, _| Some(other) >= shown);
            due.entry(session).or_insert(now.instant + left);
            if due.len() > Unreported::CAPACITY {
                due.pop_first();
            }
        }
    }

    pub fn note_outcome(&mut self, event: &Event) {
        let is_outcome = matches!(event.kind, EventKind::Apply | EventKind::Failed);
        if is_outcome && self.unreported.due.contains_key(&event.id) {
            let due = std::mem::take(&mut self.unreported.due)
                .into_iter()
                .filter(|&(other, _)| other > event.id)
                .collect();
            self.unreported = Unreported { due, concluded: event.id };
        }
    }
}
