//! What each device was told, and what was measured. `docs/operate/monitoring.md` has the columns.
//!
//! The history is a client of the event loop, like the HTTP API: it asks for the status, and keeps that. Its file has a
//! thread of its own behind a short queue, and a sample that does not fit is dropped. So no session waits for it.

mod database;

pub(crate) use database::{Span, Unanswered};

use crate::engine::Handle;
use crate::{Bundle, BusStatus, clock};
use database::{Database, Row};
use feederwide_model::{DeviceId, DeviceKind};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};

const QUEUED_JOBS_MAX: usize = 8;
const ANSWER_TIME: Duration = Duration::from_secs(4);

enum Job {
    Keep(Vec<Row>),
    Tell(Span, oneshot::Sender<Result<String, Unanswered>>, OwnedSemaphorePermit),
}

/// The file's thread ends with the last of these.
#[derive(Clone)]
pub(crate) struct History {
    jobs: SyncSender<Job>,
    /// One question at a time, so that clients cannot crowd out the samples.
    turn: Arc<Semaphore>,
    lost: Arc<AtomicU64>,
}

impl History {
    /// Begins to take samples, if the bundle asks for a history.
    pub fn start(bundle: &Bundle, engine: &Handle, tasks: &mut JoinSet<()>) -> std::io::Result<Option<Self>> {
        let Some((config, path)) = bundle.config.history.clone().zip(bundle.history_file()) else {
            return Ok(None);
        };
        let every = Duration::from_secs(config.every_s.get().into());
        let (jobs, queue) = sync_channel(QUEUED_JOBS_MAX);
        let history = Self { jobs, turn: Arc::new(Semaphore::new(1)), lost: Arc::default() };
        let (lost, mut database, mut is_failing) =
            (Arc::clone(&history.lost), Database::new(path, config), false);
        let work = move |job| match job {
            Job::Keep(rows) => {
                let problem = database.append(&rows).err();
                if let Some(problem) = problem.as_ref().filter(|_| !is_failing) {
                    tracing::warn!(%problem, "the history is not being kept");
                }
                is_failing = problem.is_some();
                lost.fetch_add(is_failing.into(), Relaxed);
            }
            Job::Tell(span, answer, _turn) => _ = answer.send(database.csv(span)),
        };
        std::thread::Builder::new().name("history".into()).spawn(move || queue.into_iter().for_each(work))?;
        let devices = bundle.part.sites.iter().flat_map(|site| &site.devices);
        let kinds = devices.map(|device| (device.id, device.kind)).collect();
        tasks.spawn(history.clone().sample(engine.clone(), kinds, every));
        Ok(Some(history))
    }

    async fn sample(self, engine: Handle, kinds: BTreeMap<DeviceId, DeviceKind>, every: Duration) {
        let mut ticks = interval(every);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let buses = engine.ask(|engine| engine.bus_statuses(None)).await;
            let unix_s = (clock::read().wall.as_micros() / 1000) as f64 / 1e3;
            let rows = Vec::from_iter(buses.iter().flat_map(|bus| rows_of(bus, &kinds, unix_s)));
            if !rows.is_empty() && self.jobs.try_send(Job::Keep(rows)).is_err() {
                self.lost.fetch_add(1, Relaxed);
            }
        }
    }

    pub async fn csv(&self, span: Span) -> Result<String, Unanswered> {
        let ask = async {
            let (turn, (answer, answered)) =
                (Arc::clone(&self.turn).acquire_owned().await.ok()?, oneshot::channel());
            self.jobs.try_send(Job::Tell(span, answer, turn)).ok()?;
            answered.await.ok()
        };
        timeout(ANSWER_TIME, ask).await.ok().flatten().unwrap_or(Err(Unanswered::Busy))
    }

    /// How many samples the disk has refused, or been too slow for.
    pub fn lost_samples(&self) -> u64 {
        self.lost.load(Relaxed)
    }
}

/// One for its meter, and one for each device that is driven or has a setpoint.
fn rows_of(bus: &BusStatus, kinds: &BTreeMap<DeviceId, DeviceKind>, unix_s: f64) -> Vec<Row> {
    let blank = Row { unix_s, bus: bus.bus, ..Row::default() };
    let mut devices = BTreeMap::new();
    if let Some(applied) = &bus.applied {
        for told in &applied.setpoints {
            let row = devices.entry(told.device).or_insert(blank);
            (row.session, row.told_kw) = (Some(applied.session), bus.told_kw(told.device));
            (row.planned_kw, row.planned_kvar) = (Some(told.p_kw), Some(told.q_kvar));
        }
    }
    for device in &bus.devices {
        let row = devices.entry(device.device).or_insert(blank);
        (row.state, row.told_kw) =
            (Some(device.state.into()), device.kept_kw.or(device.fallback_kw).or(row.told_kw));
        (row.p_kw, row.q_kvar, row.v_pu) = (device.p_kw, device.q_kvar, device.v_pu);
    }
    let meter = bus.meter.map(|state| Row {
        kind: Some("meter"),
        state: Some(state.into()),
        p_kw: bus.measured.map(|measured| measured.p_kw),
        v_pu: bus.measured.map(|measured| measured.v_pu),
        i_pu: bus.measured.map(|measured| measured.i_pu),
        ..blank
    });
    let named = |(device, row)| Row { device: Some(device), kind: kinds.get(&device).map(Into::into), ..row };
    meter.into_iter().chain(devices.into_iter().map(named)).collect()
}
