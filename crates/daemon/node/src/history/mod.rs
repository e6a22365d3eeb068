//! What each device was told, and what was measured. `docs/operate/monitoring.md` has the columns.
//!
//! The history is a client of the event loop, like the HTTP API: it asks for the status, and keeps that. Its file has a
//! thread of its own behind a short queue, and a sample that does not fit is dropped. So no session waits for it.

mod database;
mod row;

pub use database::{ACCOUNT_COLUMNS, UNRECORDED};
pub(crate) use database::{Span, Unanswered, View};

use crate::engine::Handle;
use crate::{Bundle, clock};
use database::Database;
use feederwide_model::{BusId, Device, UnixTime};
use row::{Row, rows_of};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const QUEUED_JOBS_MAX: usize = 8;
/// For samples that were not kept, one row of each device stands for so long.
const UNSENT_STEP_S: i64 = 900;
const ANSWER_TIME: Duration = Duration::from_secs(4);

/// The header of an answer that says up to when the node has dropped its samples, if it has dropped any.
pub const DROPPED_UNTIL_HEADER: &str = "dropped-until-unix-s";

/// The header that says when the history's file was begun. Whatever the node knew before has gone.
pub const BEGUN_HEADER: &str = "begun-unix-s";

/// CSV, and what goes into those two headers.
type Answer = (String, Option<f64>, Option<f64>);

enum Job {
    Begin,
    /// A sample, and rows of earlier ones for which the queue had no room.
    Keep(Vec<Row>, Vec<Row>),
    Tell(View, Span, oneshot::Sender<Result<Answer, Unanswered>>, OwnedSemaphorePermit),
}

/// The file's thread ends with the last of these.
#[derive(Clone)]
pub(crate) struct History {
    jobs: SyncSender<Job>,
    /// One question at a time, so that clients cannot crowd out the samples.
    turn: Arc<Semaphore>,
    lost: Arc<AtomicU64>,
    /// Whether the settings have a table for it.
    is_asked_for: bool,
}

impl History {
    /// Begins to take samples, unless the bundle switches the history off.
    pub fn start(bundle: &Bundle, engine: &Handle, tasks: &mut JoinSet<()>) -> std::io::Result<Option<Self>> {
        let Some((config, path)) = bundle.config.history().zip(bundle.history_file()) else {
            return Ok(None);
        };
        let every = Duration::from_secs(config.every_s.get().into());
        let (jobs, queue) = sync_channel(QUEUED_JOBS_MAX);
        _ = jobs.try_send(Job::Begin);
        let history = Self {
            jobs,
            turn: Arc::new(Semaphore::new(1)),
            lost: Arc::default(),
            is_asked_for: bundle.config.history.is_some(),
        };
        let (lost, mut database, mut is_failing) =
            (Arc::clone(&history.lost), Database::new(path, config), false);
        let mut started = Some(std::time::Instant::now());
        let work = move |job| match job {
            // Its age must show how long the host has had its disk, even if that has no samples yet.
            Job::Begin => _ = database.begun_s(),
            Job::Keep(rows, unsent) => {
                started.take_if(|at| {
                    database.note_gap(&rows, rows[0].unix_s - at.elapsed().as_secs_f64()).is_ok()
                });
                database.note_lost(&unsent);
                let problem = database.append(&rows).err();
                if let Some(problem) = problem.as_ref().filter(|_| !is_failing) {
                    tracing::warn!(%problem, "the history is not being kept");
                }
                is_failing = problem.is_some();
                lost.fetch_add(is_failing.into(), Relaxed);
            }
            Job::Tell(view, span, answer, _turn) => {
                let csv = database.csv(view, span);
                _ = answer
                    .send(csv.and_then(|csv| Ok((csv, database.dropped_until_s()?, database.begun_s()?))))
            }
        };
        std::thread::Builder::new().name("history".into()).spawn(move || queue.into_iter().for_each(work))?;
        let devices = bundle.part.sites.iter().map(|site| (site.bus, site.devices.clone())).collect();
        tasks.spawn(history.clone().sample(engine.clone(), devices, every));
        Ok(Some(history))
    }

    async fn sample(self, engine: Handle, devices: BTreeMap<BusId, Vec<Device>>, every: Duration) {
        let (mut last, mut error_us, mut unsent) = (None, 0, BTreeMap::new());
        loop {
            let now = UnixTime::from_micros(clock::read().wall.as_micros().saturating_sub(error_us));
            let (tick, until_next) = last_tick(now, every);
            if last == Some(tick) {
                sleep(until_next).await;
                continue;
            }
            let (buses, own) = engine.ask(|engine| (engine.bus_statuses(None), clock::read().wall)).await;
            let now = clock::agreed(own, &buses);
            error_us = own.as_micros().saturating_sub(now.as_micros());
            let (tick, unix_s) = (last_tick(now, every).0, (now.as_micros() / 1000) as f64 / 1e3);
            let span_s = match last.replace(tick) {
                Some(last) if last == tick => continue,
                Some(_) => every.as_secs_f64(),
                // The first sample stands for no time, or each reload would count some twice.
                None => 0.0,
            };
            let rows = Vec::from_iter(buses.iter().flat_map(|bus| {
                rows_of(bus, devices.get(&bus.bus).map_or(&[], Vec::as_slice), unix_s, span_s)
            }));
            if rows.is_empty() {
                continue;
            }
            if self.jobs.try_send(Job::Keep(rows.clone(), unsent.values().copied().collect())).is_ok() {
                unsent.clear();
            } else {
                self.lost.fetch_add(1, Relaxed);
                unsent.extend(
                    rows.into_iter().map(|row| ((row.unix_s as i64 / UNSENT_STEP_S, row.device), row)),
                );
            }
        }
    }

    pub async fn csv(&self, view: View, span: Span) -> Result<Answer, Unanswered> {
        let ask = async {
            let (turn, (answer, answered)) =
                (Arc::clone(&self.turn).acquire_owned().await.ok()?, oneshot::channel());
            self.jobs.try_send(Job::Tell(view, span, answer, turn)).ok()?;
            answered.await.ok()
        };
        timeout(ANSWER_TIME, ask).await.ok().flatten().unwrap_or(Err(Unanswered::Busy))
    }

    /// How many samples the disk has refused, or been too slow for. Each series costs data at every scrape, so the default
    /// history has none until it has lost a sample.
    pub fn lost_samples(&self) -> Option<u64> {
        Some(self.lost.load(Relaxed)).filter(|&lost| lost > 0 || self.is_asked_for)
    }
}

/// Its number, and the time until the next. Ticks go by the time of day, so that a restart, a reload or a takeover neither
/// drops a span nor counts one twice. They come a little before the round times, at which sessions begin.
fn last_tick(now: UnixTime, every: Duration) -> (i64, Duration) {
    let every_us = every.as_micros() as i64;
    let shifted_us = now.as_micros() + every_us / 10;
    let left_us = every_us - shifted_us.rem_euclid(every_us);
    (shifted_us.div_euclid(every_us), Duration::from_micros(left_us.unsigned_abs()))
}
