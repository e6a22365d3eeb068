//! Which forecasts a bus takes, and keeps for its controllers.
//!
//! Each is judged from a [`Standpoint`]: that of the bus's controller, or else what the host knows without one.

use crate::bus::{Bus, Running};
use crate::disk::Disk;
use crate::schedule::Task;
use crate::shard::Guard;
use crate::{Host, Now, Output, Record, Settings, Tap};
use feederwide_controller::{
    Compared, ForecastError, ForecastKind, ForecastRecord, Forecasts, Slot, Standpoint,
};
use feederwide_model::{BusId, Instant, SessionId};
use std::collections::BTreeMap;
use std::time::Duration;

const EARLY_MAX: usize = 4;

/// One bus's forecasts. It outlives the bus's controllers.
#[derive(Default)]
pub(crate) struct Inbox {
    /// For a controller that starts later.
    pub held: Forecasts,
    /// The last few that await the clocks, each with when it came.
    early: Vec<(ForecastRecord, Instant)>,
    /// The last real one that this process has added to those held, and when.
    last_kept: (SessionId, Instant),
    /// The session from the future that its records were last erased for.
    void: Option<SessionId>,
    /// Whether one of this process's controllers has learnt from the neighbours what an old or empty disk may lack.
    has_caught_up: bool,
}

impl Inbox {
    /// Takes its record out of those that were saved for `bus`.
    pub fn open(bus: BusId, records: &mut BTreeMap<Slot, Record>) -> Self {
        let held = records.remove(&Slot::Forecasts).and_then(|record| Forecasts::open(bus, &record));
        Self { held: held.unwrap_or_default(), ..Self::default() }
    }

    /// Judges a forecast for a controller that may start later.
    fn admit(&mut self, record: &ForecastRecord, clocks: HostClocks) -> Result<(), ForecastError> {
        if record.kind == ForecastKind::Provisional {
            return Ok(());
        }
        let came = self.first_came(record).unwrap_or(clocks.now.instant);
        let (then, now) = (self.standpoint(clocks, came), self.standpoint(clocks, clocks.now.instant));
        if clocks.is_borne_out && then.is_disproved_by(record) {
            self.held.drop_void(then.newest, record.session());
        }
        let newest = self.held.rival_of(record, then.time).map_or(SessionId(0), ForecastRecord::session);
        then.check_not_early(record)
            .map_err(|why| if clocks.is_borne_out { why } else { why.by_lone_clock() })
            .and_then(|()| self.held.check_number(record, then.time))
            .and_then(|()| {
                if record.session() < newest {
                    Err(Standpoint { newest, ..now }.refusal_of_older(record))
                } else {
                    Ok(())
                }
            })
            .inspect_err(|why| self.note_answer(record, came, why))
    }

    /// What is known without a controller, of the time as that was `at` some instant.
    fn standpoint(
        &self,
        HostClocks { now, is_borne_out, other_behind }: HostClocks,
        at: Instant,
    ) -> Standpoint {
        let (newest, time) = (self.held.newest(ForecastKind::Real), now.wall - (now.instant - at));
        let (last_kept, kept_at) = self.last_kept;
        let is_from_the_disk = last_kept != newest;
        Standpoint {
            newest,
            known_for: if is_from_the_disk { Duration::ZERO } else { at - kept_at },
            is_from_the_disk,
            own: time,
            time,
            compared: Some(Compared {
                agreed: time,
                earliest: time - other_behind,
                earliest_once_heard: time,
            }),
            borne_out: is_borne_out.then_some(time),
        }
    }

    /// When a forecast that awaits the clocks first came.
    fn first_came(&self, record: &ForecastRecord) -> Option<Instant> {
        self.early.iter().find(|(other, _)| other == record).map(|&(_, arrived)| arrived)
    }

    /// Keeps a forecast that awaits the clocks, and forgets one that is refused.
    fn note_answer(&mut self, record: &ForecastRecord, arrived: Instant, why: &ForecastError) {
        let arrived = self.first_came(record).unwrap_or(arrived);
        self.early.retain(|(other, _)| other != record);
        if why.awaits_clocks() {
            self.early.push((record.clone(), arrived));
            self.early.drain(..self.early.len().saturating_sub(EARLY_MAX));
        }
    }
}

/// What a host knows of the time without a controller.
#[derive(Clone, Copy)]
struct HostClocks {
    now: Now,
    /// Whether the other hosts of its groups agree with its wall clock.
    is_borne_out: bool,
    /// If there is only one other, how far that one's is behind.
    other_behind: Duration,
}

impl<T: Tap> Host<T> {
    /// Takes one bus's share of a forecast. Unless it is refused, it is safe once all the writes so far are durable.
    pub fn on_forecast(
        &mut self,
        now: Now,
        bus: BusId,
        record: ForecastRecord,
        out: &mut Vec<Output>,
    ) -> Result<(), ForecastError> {
        let now = self.corrected(now);
        let place =
            self.place_of(bus).ok_or_else(|| ForecastError::Invalid("the host has no such bus".into()))?;
        self.schedule.mark(Task::Controller(place));
        let bus = &mut self.buses[place];
        let shard = &mut self.shards[bus.shard];
        if record.kind == ForecastKind::Real {
            shard.forecast_at = Some(now.instant);
        }
        if shard.is_displaced() {
            self.review_due = now.instant;
        }
        let taken = if shard.may_act(now.instant) && bus.running.is_some() {
            bus.give(&record, None, &self.settings, now, &mut self.tap)
        } else {
            let has_agreed = self.failover.second_opinion().is_some_and(|ahead| ahead.is_zero());
            let is_borne_out = has_agreed && shard.guard == Guard::Standbys;
            let clocks = HostClocks { now, is_borne_out, other_behind: self.failover.other_clock_behind() };
            bus.inbox.admit(&record, clocks)
        };
        if taken.is_err() && bus.inbox.held.note_refused(&record) {
            bus.write_held(&mut self.disk, now.instant, out);
        }
        taken?;
        // If no controller has it, whichever starts next must report it, even after newer ones have come.
        let has_holder =
            self.failover.holder(shard.home, now.instant).is_some_and(|host| host != self.number);
        if record.kind == ForecastKind::Real && !has_holder {
            bus.inbox.held.note_taken(record.session());
        }
        bus.expect_report(&record, now);
        bus.keep(record, now, &mut self.disk, out);
        Ok(())
    }

    /// A bus's newest real forecast.
    pub fn newest_forecast(&self, bus: BusId) -> Option<&ForecastRecord> {
        let newest: &ForecastRecord = self.buses[self.place_of(bus)?].inbox.held.newest_real()?;
        Some(newest)
    }

    /// Whether the client may be told that a share which was [taken](Self::on_forecast) stands. While the bus is
    /// [catching up](ForecastError::CatchingUp), ask again.
    pub fn confirm(&mut self, now: Now, bus: BusId, record: &ForecastRecord) -> Result<(), ForecastError> {
        let now = self.corrected(now);
        let Some(place) = self.place_of(bus).filter(|_| record.kind == ForecastKind::Real) else {
            return Ok(());
        };
        let (bus, is_since_boot) =
            (&self.buses[place], now.wall - record.issued <= now.instant - self.booted_at);
        match &bus.running {
            Some(_) if !bus.has_caught_up() => Err(ForecastError::CatchingUp),
            Some(Running { controller, .. }) if controller.standpoint(now.instant).has_passed(record) => {
                Err(ForecastError::Stale {
                    given: record.forecast.session,
                    current: controller.session().number(),
                })
            }
            Some(_) => Ok(()),
            // A standby's copy has no neighbours to ask. It is newer than all that the disk can have lost if it was issued
            // after the boot. Otherwise the buses that do run here speak for it.
            None if is_since_boot && !self.failover.is_clock_just_set() => Ok(()),
            None if self.has_caught_up => Ok(()),
            None => Err(ForecastError::CatchingUp),
        }
    }

    /// Notes one bus's share of a forecast that the caller has refused, so that no provisional one stands in for it.
    pub fn on_refused_forecast(
        &mut self,
        now: Instant,
        bus: BusId,
        record: &ForecastRecord,
        out: &mut Vec<Output>,
    ) {
        let Some(place) = self.place_of(bus) else { return };
        self.tell_controller(place, |controller| controller.on_refused_forecast(record));
        if self.buses[place].inbox.held.note_refused(record) {
            self.buses[place].write_held(&mut self.disk, now, out);
        }
    }
}

impl Bus {
    fn has_caught_up(&self) -> bool {
        self.inbox.has_caught_up || self.running.as_ref().is_some_and(|running| running.is_caught_up)
    }

    /// Gives a controller that has just booted the forecasts that are held, and what is known of earlier ones.
    pub fn give_held(&mut self, settings: &Settings, now: Now, tap: &mut impl Tap) {
        let Some(Running { controller, .. }) = &mut self.running else { return };
        self.inbox.void.into_iter().for_each(|session| controller.set_void(session));
        controller.recall(&self.inbox.held);
        for record in self.inbox.held.clone().iter() {
            // Nobody is waiting for the answer.
            let _ = self.give(record, Some(now.instant), settings, now, tap);
        }
    }

    pub fn write_held(&self, disk: &mut Disk, now: Instant, out: &mut Vec<Output>) {
        let bus = self.config.site.bus;
        disk.write(bus, Slot::Forecasts, self.inbox.held.seal(bus).into(), now, out);
    }

    /// Gives a forecast to the controller. One that is given again `arrived` earlier.
    pub fn give(
        &mut self,
        record: &ForecastRecord,
        arrived: Option<Instant>,
        settings: &Settings,
        now: Now,
        tap: &mut impl Tap,
    ) -> Result<(), ForecastError> {
        let first_came = self.inbox.first_came(record);
        let Running { controller, .. } = self.running.as_mut().expect("only a running bus is given one");
        controller.set_wall_clock(now.instant, settings.clock, now.wall);
        let taken = match arrived {
            Some(arrived) => controller.on_held_forecast(now.instant, arrived, record.clone()),
            // A client that keeps asking must not make a forecast from the future right.
            None => match first_came.map(|first| controller.check_not_early(record, first)) {
                Some(Err(why)) => Err(why),
                _ => controller.on_forecast(now.instant, record.clone()),
            },
        };
        // The controller has not compared it with anything. It would be confirmed, and take the place of the first copy.
        let taken = match taken {
            Err(ForecastError::Undated) if arrived.is_none() => {
                self.inbox.held.check_number(record, record.issued).and(taken)
            }
            _ => taken,
        };
        // An iterate may have waited for this forecast.
        (0..self.config.site.neighbours.len())
            .for_each(|port| tap.given_datagram(&self.config.site, controller, port));
        tap.given_forecast(&self.config.site, record.kind, record.forecast.session, taken.as_ref().err());
        // A held one was never refused, so better clocks may still let it in.
        let taken = taken.map_err(|why| if arrived.is_some() { why.by_lone_clock() } else { why });
        match taken.inspect_err(|why| self.inbox.note_answer(record, arrived.unwrap_or(now.instant), why)) {
            Ok(()) | Err(ForecastError::Undated) if record.kind == ForecastKind::Real => {
                self.inbox.held.note_taken(record.session());
                Ok(())
            }
            other => other,
        }
    }

    /// Gives the controller the forecasts that it now knows not to have been early, and keeps those that it takes.
    pub fn give_early(
        &mut self,
        settings: &Settings,
        now: Now,
        tap: &mut impl Tap,
        disk: &mut Disk,
        out: &mut Vec<Output>,
    ) {
        self.inbox.has_caught_up = self.has_caught_up();
        let Some(Running { controller, .. }) = &self.running else { return };
        let was_in_time = |(record, arrived): &mut (ForecastRecord, Instant)| {
            // The neighbours have taken it. A jump of the monotonic clock may have put its arrival too far back.
            if record.session() == controller.session() {
                *arrived = now.instant;
            }
            // To a clock that has gone ahead, one from the future looks old.
            let is_issued = controller.standpoint(*arrived).is_surely_issued(record);
            controller.check_not_early(record, *arrived).is_ok()
                && ((is_issued && !controller.standpoint(now.instant).is_misdated(record))
                    || self.inbox.held.iter().any(|held| held == record))
        };
        for (record, arrived) in Vec::from_iter(self.inbox.early.extract_if(.., was_in_time)) {
            if self.give(&record, Some(arrived), settings, now, tap).is_ok() {
                self.keep(record, now, disk, out);
            }
        }
    }

    /// Its records are being erased for this `session` from the future.
    pub fn note_void(&mut self, session: SessionId) {
        self.inbox.void = Some(session);
        self.inbox.held.drop_void(session, self.inbox.last_kept.0);
    }

    /// Saves a forecast that has been taken.
    pub fn keep(&mut self, record: ForecastRecord, now: Now, disk: &mut Disk, out: &mut Vec<Output>) {
        let time = self.running.as_ref().map_or(now.wall, |running| running.controller.time(now.instant));
        let session = (record.kind == ForecastKind::Real).then(|| record.session());
        if self.inbox.held.keep(record, time) {
            self.inbox.last_kept = session.map_or(self.inbox.last_kept, |session| (session, now.instant));
            self.write_held(disk, now.instant, out);
        }
    }
}
