//! The HTTP API: forecasts in, status out. `openapi.yaml` describes it, and `docs/http-api.md` explains it.

mod connections;
mod metrics;
mod server;

pub use server::crypto_provider;
pub(crate) use server::{serve, tls_acceptor};

use crate::engine::Handle;
use crate::forecast::{
    BadForecast, ForecastKind, Heading, ProvisionalHeading, ProvisionalSubmission, Row, Submission,
};
use crate::{Bundle, BusStatus, FailoverPlan, NodeStatus};
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, PathRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use connections::Authenticated;
use feederwide_controller::ForecastError;
use feederwide_model::{BusId, HostId, Site};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use subtle::ConstantTimeEq;

/// A body may take this much for each bus and device of the node, and for 64 more.
const BYTES_PER_ROW_MAX: usize = 512;

struct Api {
    engine: Handle,
    sites: Vec<Site>,
    /// The shard of each bus that the node only stands by for.
    standby_shards: BTreeMap<BusId, HostId>,
    token: String,
}

impl Api {
    /// The buses that a forecast is for if it lists none: the node's own, and each shard that it stands by for and has
    /// a row of. A shard without rows is left alone, or a client that knows nothing of standbys would erase its loads.
    fn default_buses(&self, rows: &[Row]) -> Vec<BusId> {
        let named: BTreeSet<_> = rows.iter().filter_map(|row| self.standby_shards.get(&row.bus)).collect();
        let is_meant = |bus: &BusId| self.standby_shards.get(bus).is_none_or(|shard| named.contains(shard));
        self.sites.iter().map(|site| site.bus).filter(is_meant).collect()
    }
}

pub(crate) fn routes(bundle: &Bundle, engine: Handle) -> Router {
    let of_others =
        |plan: &FailoverPlan| plan.shard_of().into_iter().filter(|&(_, home)| home != plan.host).collect();
    let standby_shards = bundle.part.failover.as_ref().map(of_others).unwrap_or_default();
    let api = Arc::new(Api {
        engine,
        sites: bundle.part.sites.clone(),
        standby_shards,
        token: bundle.token.clone(),
    });
    let rows: usize = api.sites.iter().map(|site| 1 + site.devices.len()).sum();
    Router::new()
        .route("/v1/status", get(node_status))
        .route("/v1/buses", get(all_buses))
        .route("/v1/buses/{bus}", get(one_bus))
        .route("/v1/forecasts", post(take_forecast))
        .route("/v1/provisional-forecasts", post(take_provisional_forecast))
        .route(
            "/v1/openapi.yaml",
            get(([(header::CONTENT_TYPE, "application/yaml")], include_str!("openapi.yaml"))),
        )
        .route("/metrics", get(all_metrics))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, "there is no such path; try /v1/status"))
        .layer(DefaultBodyLimit::max((rows + 64) * BYTES_PER_ROW_MAX))
        .layer(middleware::from_fn_with_state(Arc::clone(&api), guard_writes))
        .with_state(api)
}

/// Every method but GET and HEAD needs the credential, whatever its path, before its body is read.
async fn guard_writes(State(api): State<Arc<Api>>, request: Request, next: Next) -> Response {
    let credential = request.headers().get(header::AUTHORIZATION).map(|value| value.as_bytes());
    let token = credential.and_then(|value| value.strip_prefix(b"Bearer "));
    let has_token = token.is_some_and(|token| token.ct_eq(api.token.as_bytes()).into());
    if has_token && let Some(connection) = request.extensions().get::<Authenticated>() {
        connection.set();
    }
    if has_token || matches!(*request.method(), Method::GET | Method::HEAD) {
        return next.run(request).await;
    }
    let problem = Problem::new(StatusCode::UNAUTHORIZED, "a write needs `Authorization: Bearer TOKEN`");
    ([(header::WWW_AUTHENTICATE, "Bearer")], problem).into_response()
}

async fn node_status(State(api): State<Arc<Api>>) -> Result<Json<NodeStatus>, Problem> {
    api.engine.status().await.map(Json).ok_or_else(Problem::stopping)
}

async fn all_buses(State(api): State<Arc<Api>>) -> Result<Json<Vec<BusStatus>>, Problem> {
    api.engine.buses(None).await.map(Json).ok_or_else(Problem::stopping)
}

async fn all_metrics(State(api): State<Arc<Api>>) -> Result<impl IntoResponse, Problem> {
    let (node, buses) =
        api.engine.status().await.zip(api.engine.buses(None).await).ok_or_else(Problem::stopping)?;
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::render(&node, &buses)))
}

async fn one_bus(
    State(api): State<Arc<Api>>,
    bus: Result<Path<BusId>, PathRejection>,
) -> Result<Json<BusStatus>, Problem> {
    let Path(bus) = bus.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    let found = api.engine.buses(Some(bus)).await.ok_or_else(Problem::stopping)?.pop();
    found
        .map(Json)
        .ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, format!("bus {bus} is not on this node")))
}

async fn take_forecast(
    State(api): State<Arc<Api>>,
    heading: Result<Query<Heading>, QueryRejection>,
    headers: HeaderMap,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<Value>, Problem> {
    let submission = read_body(&headers, body, Submission::from_json, heading)?;
    hand_over(&api, ForecastKind::Real(submission.issued()?), submission).await
}

async fn take_provisional_forecast(
    State(api): State<Arc<Api>>,
    heading: Result<Query<ProvisionalHeading>, QueryRejection>,
    headers: HeaderMap,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<Value>, Problem> {
    let from_json = |body: &[u8]| ProvisionalSubmission::from_json(body).map(Submission::from);
    hand_over(&api, ForecastKind::Provisional, read_body(&headers, body, from_json, heading)?).await
}

/// The `heading` is needed only with CSV.
fn read_body(
    headers: &HeaderMap,
    body: Result<Bytes, BytesRejection>,
    from_json: impl FnOnce(&[u8]) -> Result<Submission, BadForecast>,
    heading: Result<Query<impl Into<Heading>>, QueryRejection>,
) -> Result<Submission, Problem> {
    let body = body.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    match content_type.and_then(|value| value.split(';').next()).map(str::trim) {
        Some("application/json") => Ok(from_json(&body)?),
        Some("text/csv") => {
            let Query(heading) = heading.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
            Ok(Submission::from_csv(&heading.into(), &body)?)
        }
        _ => {
            let problem = "Content-Type must be text/csv or application/json";
            Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, problem))
        }
    }
}

/// Gives each bus its share, and answers once that is saved.
async fn hand_over(
    api: &Api,
    kind: ForecastKind,
    mut submission: Submission,
) -> Result<Json<Value>, Problem> {
    submission.buses.get_or_insert_with(|| api.default_buses(&submission.rows));
    let forecasts = submission.forecasts(&api.sites)?;
    let buses = forecasts.len();
    let refusals = api.engine.forecast(forecasts, kind).await.ok_or_else(Problem::stopping)?;
    let Some((bus, refusal)) = refusals.first() else {
        return Ok(Json(json!({ "session": submission.session, "buses": buses })));
    };
    let status = match refusal {
        ForecastError::Stale { .. } | ForecastError::Conflicting(_) => StatusCode::CONFLICT,
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    };
    Err(Problem::new(status, format!("bus {bus}: {refusal} ({} of {buses} buses refused)", refusals.len())))
}

/// Any answer but success.
struct Problem {
    status: StatusCode,
    error: String,
}

impl Problem {
    fn new(status: StatusCode, error: impl Into<String>) -> Self {
        Self { status, error: error.into() }
    }

    fn stopping() -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "the node is stopping")
    }
}

impl From<BadForecast> for Problem {
    fn from(bad: BadForecast) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, bad.to_string())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.status, Json(json!({ "error": self.error }))).into_response()
    }
}
