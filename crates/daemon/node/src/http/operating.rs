//! The requests with which a fleet is operated: orders, briefings and draining.

use super::{Api, JSON, Problem, Role, need_token, to_json};
use crate::briefing::Briefing;
use crate::orders::Orders;
use crate::{DrainState, clock};
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(super) fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route(
            "/v1/orders",
            get(show_orders).post(take_orders).layer(DefaultBodyLimit::max(Orders::BYTES_MAX)),
        )
        .route("/v1/briefing", get(briefing))
        .route("/v1/drain", post(drain).delete(undrain))
}

async fn take_orders(
    State(api): State<Arc<Api>>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, Problem> {
    let body = body.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    let orders = Orders::from_json(&body)
        .map_err(|bad| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, format!("{bad:#}")))?;
    let report = api.intake.engine.take_orders(orders).await;
    let status = if report.error.is_some() { StatusCode::CONFLICT } else { StatusCode::OK };
    Ok((status, Json(report)).into_response())
}

async fn show_orders(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
) -> Result<Response, Problem> {
    need_token(role, "the list of orders")?;
    api.answer(role, JSON, to_json(&api.intake.engine.take_orders(Orders::default()).await))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Awaited {
    issued_unix_ms: Option<u64>,
    #[serde(default)]
    wait_s: u64,
}

/// The answer waits for the session's end, since each new connection costs more data than it does.
async fn briefing(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
    awaited: Result<Query<Awaited>, QueryRejection>,
) -> Result<Response, Problem> {
    const LONGEST_WAIT_S: u64 = 50;
    need_token(role, "a briefing")?;
    let Query(Awaited { issued_unix_ms, wait_s }) =
        awaited.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    let until = Instant::now() + Duration::from_secs(wait_s.min(LONGEST_WAIT_S));
    loop {
        let make = move |engine: &crate::engine::Engine| {
            let buses = engine.bus_statuses(None);
            let loaded = issued_unix_ms.is_none().then(|| engine.loaded_places());
            Briefing {
                loaded,
                ..Briefing::of(&buses, issued_unix_ms, clock::agreed(clock::read().wall, &buses))
            }
        };
        let briefing = api.ask(role, make).await;
        if until <= Instant::now() || briefing.groups.iter().all(|group| group.outcome.is_final()) {
            return api.answer(role, JSON, to_json(&briefing));
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Urgency {
    #[serde(default)]
    force: bool,
}

async fn drain(
    State(api): State<Arc<Api>>,
    urgency: Result<Query<Urgency>, QueryRejection>,
) -> Result<Json<Value>, Problem> {
    let Query(Urgency { force }) = urgency.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    told(api.intake.engine.drain(force).await)
}

async fn undrain(State(api): State<Arc<Api>>) -> Result<Json<Value>, Problem> {
    told(api.intake.engine.undrain().await)
}

fn told(state: anyhow::Result<DrainState>) -> Result<Json<Value>, Problem> {
    let state = state.map_err(|why| Problem::new(StatusCode::CONFLICT, format!("{why:#}")))?;
    Ok(Json(json!({ "drain": state })))
}
