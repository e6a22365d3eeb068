//! The service's HTTP API. Every copy answers, whether or not it is at work.

use crate::ledger::Entry;
use crate::prepare::Preparer;
use crate::stalls::{LOOK_EVERY, Stalls};
use crate::tables::{Post, Tables, Useless, draft};
use crate::{Service, parse_time};
use anyhow::{Context, Result, anyhow, ensure};
use axum::extract::{Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use feederwide_node::briefing::SessionOutcome;
use feederwide_node::{Authenticated, Submission, accept, converse};
use feederwide_publish::now_unix_s;
use feederwide_publish::orders::Book;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use serde::Deserialize;
use serde_json::{Value, json};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use strum::VariantArray;
use tokio::runtime::Runtime;

/// A table for a million buses is shorter.
const TABLE_BYTES_MAX: usize = 128 << 20;

/// A day of five-minute sessions.
const SESSIONS_SHOWN: u32 = 288;

type Answer<T> = Result<T, (StatusCode, Json<Value>)>;

/// What is known of a request before it is handled.
#[derive(Clone, Copy)]
struct Caller {
    has_token: bool,
    /// The earliest at which it can have come.
    since: Instant,
}

/// Serves for as long as the runtime is kept.
pub(crate) fn start(service: &Arc<Service>) -> Result<Runtime> {
    let (runtime, address) = (Runtime::new()?, service.settings.listen);
    let credential = blake3::hash(format!("Bearer {}", token(&service.settings.memory)?).as_bytes());
    let (inside, stalls) = (runtime.handle().enter(), Arc::new(Stalls::new(Instant::now())));
    let watched = Arc::clone(&stalls);
    runtime.spawn(async move {
        loop {
            watched.look(Instant::now());
            tokio::time::sleep(LOOK_EVERY).await;
        }
    });
    let identify =
        move |Extension(connection): Extension<Authenticated>, mut request: Request, next: Next| {
            // Hashes are compared in constant time.
            let shown = request.headers().get(header::AUTHORIZATION);
            let has_token = shown.is_some_and(|shown| blake3::hash(shown.as_bytes()) == credential);
            if has_token {
                connection.set();
            }
            request.extensions_mut().insert(Caller { has_token, since: stalls.look(Instant::now()) });
            next.run(request)
        };
    let routes = Router::new()
        .route("/v1/forecasts", post(take_table))
        .route("/v1/sessions", get(sessions))
        .route("/metrics", get(metrics))
        .layer(from_fn(identify))
        .with_state(Arc::clone(service));
    let listener =
        feederwide_node::listen(address).with_context(|| format!("failed to listen at {address}"))?;
    log!("Listening at http://{}.", listener.local_addr()?);
    if !address.ip().is_loopback() {
        log!("warning: the API is open to the network without TLS, so its token can be overheard");
    }
    runtime
        .spawn(accept(listener, move |stream, _, connection| converse(stream, routes.clone(), connection)));
    drop(inside);
    Ok(runtime)
}

/// The first copy to start draws it.
fn token(dir: &Path) -> Result<String> {
    let path = dir.join("service-token");
    let _ = draft(dir, blake3::Hash::from(rand::random::<[u8; 32]>()).to_string().as_bytes())?
        .persist_noclobber(&path);
    // A forecaster that has copied it would be locked out by a new one.
    std::fs::File::open(dir)?.sync_all()?;
    let token = feederwide_node::files::read_text(&path)?.trim().to_owned();
    ensure!(token.len() >= 16, "{}: a token needs 16 characters at least", path.display());
    Ok(token)
}

fn problem(status: StatusCode) -> impl Fn(anyhow::Error) -> (StatusCode, Json<Value>) {
    move |error| (status, Json(json!({ "error": format!("{error:#}") })))
}

/// Does `work` that needs the disk.
fn on_disk<T>(work: impl FnOnce() -> Result<T>) -> Answer<T> {
    tokio::task::block_in_place(work).map_err(problem(StatusCode::SERVICE_UNAVAILABLE))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Due {
    from: Option<String>,
}

async fn take_table(
    State(service): State<Arc<Service>>,
    Extension(caller): Extension<Caller>,
    Query(due): Query<Due>,
    request: Request,
) -> Answer<Json<Value>> {
    if !caller.has_token {
        return Err(problem(StatusCode::UNAUTHORIZED)(anyhow!(
            "a table needs `Authorization: Bearer TOKEN`, with the file service-token"
        )));
    }
    let (tables, refuse) = (Tables::of(&service.settings), problem(StatusCode::UNPROCESSABLE_ENTITY));
    let sent_at = on_disk(|| Ok(tables.clock()? - caller.since.elapsed()))?;
    let body = axum::body::to_bytes(request.into_body(), TABLE_BYTES_MAX).await;
    let body = body.context("the table").map_err(problem(StatusCode::PAYLOAD_TOO_LARGE))?;
    // A query turns the plus of an offset into a space.
    let from_s = due.from.map(|text| parse_time(&text.replace(' ', "+"))).transpose().map_err(&refuse)?;
    let post = Post { csv: &body, from_s, received_s: now_unix_s() as i64, sent_at };
    let take = |preparer: &Preparer| {
        let from_s = from_s.unwrap_or(post.received_s);
        let read = |csv: &[u8]| preparer.read(csv, Path::new("the table"), from_s);
        let table = read(&body).map_err(&refuse)?;
        let mut earlier = tables.due_at(from_s - 1).tables.into_iter().filter(|_| from_s > post.received_s);
        if let Some(before) = earlier.find_map(|other| preparer.read_stored(&other.read().ok()?, &other).ok())
        {
            preparer.check_after(&before, &body).context("the table").map_err(&refuse)?;
        }
        match tables.save(&post, |csv| read(csv).is_ok()).map_err(problem(StatusCode::SERVICE_UNAVAILABLE))? {
            Ok(name) => {
                let notes = Vec::from_iter(
                    table.columns_note().into_iter().chain(doomed_after(preparer, &table, from_s)),
                );
                let warning = (!notes.is_empty()).then(|| notes.join("; "));
                Ok(Json(json!({ "table": name, "rows": table.rows.len(), "warning": warning })))
            }
            Err(why @ Useless::Overtaken) => Err(problem(StatusCode::CONFLICT)(why.into())),
            Err(why) => Err(refuse(why.into())),
        }
    };
    on_disk(|| service.with_preparer(take))?
}

/// Names the next table if that lacks a load of this one. A refusal would stop a forecaster that replaces them in order.
fn doomed_after(preparer: &Preparer, table: &Submission, from_s: i64) -> Option<String> {
    let later = Tables::of(preparer.settings).within(from_s + 1..i64::MAX).tables;
    let next = later.into_iter().min_by_key(|other| other.from_s)?;
    let why = preparer.check_after(table, &next.read().ok()?).err()?;
    Some(format!(
        "the later table {} will be refused unless you replace it: {why}",
        next.path.file_name()?.display()
    ))
}

async fn sessions(
    State(service): State<Arc<Service>>,
    Extension(caller): Extension<Caller>,
) -> Answer<Json<Vec<Value>>> {
    let shown = |entry| if caller.has_token { json!(entry) } else { for_anybody(entry) };
    Ok(Json(on_disk(|| service.ledger.entries(SESSIONS_SHOWN))?.into_iter().map(shown).collect()))
}

/// Without powers, and without the reasons, which may name a limit.
fn for_anybody(mut entry: Entry) -> Value {
    let Some(verdict) = &mut entry.verdict else { return json!(entry) };
    for reason in verdict.trees.iter_mut().filter_map(|tree| tree.reason.as_mut()) {
        *reason = "the details need a token".to_owned();
    }
    let flows = Vec::from_iter(
        verdict.flows.drain(..).map(|own| json!({ "bus": own.bus, "is_assumed": own.is_assumed })),
    );
    let mut shown = json!(entry);
    if !flows.is_empty() {
        shown["flows"] = flows.into();
    }
    shown
}

async fn metrics(State(service): State<Arc<Service>>) -> Answer<impl IntoResponse> {
    let content_type = [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
    on_disk(|| render_metrics(&service)).map(|text| (content_type, text))
}

fn render_metrics(service: &Service) -> Result<String> {
    let (ledger, mut registry) = (&service.ledger, Registry::with_prefix("feederwide_service"));
    let sessions = Family::<[(&str, String); 1], Counter>::default();
    for outcome in SessionOutcome::VARIANTS.iter().map(ToString::to_string) {
        sessions.get_or_create(&[("outcome", outcome.clone())]).inc_by(ledger.count(&outcome)?.into());
    }
    registry.register("sessions", "Sessions that have ended, by the outcome of their worst tree", sessions);
    let (entries, orders) = (ledger.entries(1)?, Book::in_folder(&service.settings.memory).orders()?);
    let verdict = ledger.last_whole_verdict(service.settings.period_s)?.unwrap_or_default();
    let uncommitted = verdict.trees.iter().filter(|tree| tree.outcome < SessionOutcome::Committed).count();
    for (name, help, value) in [
        ("active", "Whether this copy is at work", service.is_active.load(Relaxed).into()),
        (
            "table_refused",
            "Whether the newest table that was due is refused",
            service.has_bad_table.load(Relaxed).into(),
        ),
        ("period_seconds", "The time between two sessions", service.settings.period_s.into()),
        (
            "last_issue_timestamp_seconds",
            "When the last session was issued",
            entries.first().map_or(0.0, |entry| entry.issued_unix_s),
        ),
        (
            "uncommitted_trees",
            "Trees that are not known to have committed the last session that ended",
            uncommitted as f64,
        ),
        ("buses", "Buses with supply in that session", verdict.buses as f64),
        ("applied_buses", "Those that applied it", verdict.applied_buses as f64),
        (
            "orders",
            "Orders in force",
            orders.iter().filter(|order| order.is_in_force(now_unix_s())).count() as f64,
        ),
    ] {
        registry.register(name, help, ConstGauge::<f64>::new(value));
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)?;
    Ok(text)
}
