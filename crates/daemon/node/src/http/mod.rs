//! The HTTP API: forecasts in, status out. `openapi.yaml` describes it, and `docs/operate/publishing.md` explains it.

mod access;
mod connections;
mod metrics;
mod operating;
mod reading;
mod server;
mod summaries;
mod trust;

pub use access::Role;
pub use connections::Authenticated;
pub use server::{accept, converse, listen};
pub(crate) use server::{crypto_provider, for_its_time, read_identity, serve, tls_acceptor};
pub use summaries::SUMMARY_HEARTBEAT;
pub use trust::Trust;

use crate::engine::Engine;
use crate::forecast::{EarlierCopy, Heading, Intake, NotTaken, Submission};
use crate::history::{History, Span, Unanswered, View};
use crate::{Bundle, BusStatus, clock};
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, PathRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use feederwide_controller::{ForecastError, ForecastKind};
use feederwide_model::BusId;
use reading::Ration;
use serde::Serialize;
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

struct Api {
    intake: Arc<Intake>,
    history: Option<History>,
    token: String,
    strangers: Ration,
    others: Ration,
}

const JSON: &str = "application/json";

/// A date has four digits for its year.
const LATEST_DATE_US: i64 = 250_000_000_000_000_000;

impl Api {
    fn ration_of(&self, role: Role) -> &Ration {
        if role == Role::Stranger { &self.strangers } else { &self.others }
    }

    async fn ask<T: Send + 'static>(
        &self,
        role: Role,
        make: impl FnOnce(&Engine) -> T + Send + 'static,
    ) -> T {
        self.ration_of(role).ask(&self.intake.engine, make).await
    }

    fn answer(&self, role: Role, content_type: &'static str, bytes: Vec<u8>) -> Result<Response, Problem> {
        let busy =
            || Problem::new(StatusCode::SERVICE_UNAVAILABLE, "other clients have not read their answers yet");
        let body = self.ration_of(role).hold(bytes).ok_or_else(busy)?;
        Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
    }
}

pub(crate) fn routes(bundle: &Bundle, intake: Arc<Intake>, history: Option<History>) -> Router {
    let (strangers, others) = (Ration::one_part_in(10), Ration::one_part_in(4));
    let api = Arc::new(Api { intake, history, token: bundle.token.clone(), strangers, others });
    let compressed = middleware::from_fn_with_state(Arc::clone(&api), summaries::compress);
    Router::new()
        .route("/v1/status", get(node_status))
        .route("/v1/buses", get(all_buses).layer(compressed.clone()))
        .route("/v1/summaries", get(summaries::stream))
        .route("/v1/buses/{bus}", get(one_bus))
        .merge(operating::routes())
        .route("/v1/history.csv", get(history_csv).layer(Extension(View::Samples)))
        .route("/v1/account.csv", get(history_csv).layer(Extension(View::Account)))
        .route("/v1/forecasts", post(take_forecast).layer(Extension(ForecastKind::Real)))
        .route("/v1/provisional-forecasts", post(take_forecast).layer(Extension(ForecastKind::Provisional)))
        .route(
            "/v1/openapi.yaml",
            get(([(header::CONTENT_TYPE, "application/yaml")], include_str!("openapi.yaml"))),
        )
        .route("/metrics", get(all_metrics).layer(compressed))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, "there is no such path; try /v1/status"))
        .layer(DefaultBodyLimit::max(api.intake.bytes_max()))
        .layer(middleware::from_fn_with_state(Arc::clone(&api), guard))
        .with_state(api)
}

/// Finds the client's role. Every method but GET and HEAD needs the right to post, whatever its path, before its body is read.
async fn guard(State(api): State<Arc<Api>>, mut request: Request, next: Next) -> Result<Response, Problem> {
    let credential = request.headers().get(header::AUTHORIZATION).map(|value| value.as_bytes());
    let role = Role::of(credential, &api.token);
    let role = role.ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, "that is no token of this node"))?;
    if !(role.may_post() || matches!(*request.method(), Method::GET | Method::HEAD)) {
        let problem = "a write needs `Authorization: Bearer TOKEN`, with the node's token or the publisher's";
        return Err(Problem::new(StatusCode::UNAUTHORIZED, problem));
    }
    if let Some(connection) = request.extensions().get::<Authenticated>().filter(|_| role != Role::Stranger) {
        connection.set();
    }
    request.extensions_mut().insert(role);
    Ok(next.run(request).await)
}

async fn node_status(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
) -> Result<Response, Problem> {
    let mut status = api.ask(role, Engine::status).await;
    if !role.sees_details() {
        status.reason = access::withheld(&status.reason);
    }
    api.answer(role, JSON, to_json(&status))
}

async fn all_buses(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
) -> Result<Response, Problem> {
    let make = move |engine: &Engine| {
        let mut buses = engine.bus_statuses(None);
        // The order of a bundle's buses could tell of their lines.
        buses.sort_by_key(|bus| bus.bus);
        let each = Vec::from_iter(buses.iter().map(|bus| bus_for(role, bus)));
        [b"[", &each.join(&b',')[..], b"]"].concat()
    };
    api.answer(role, JSON, api.ask(role, make).await)
}

async fn all_metrics(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
) -> Result<Response, Problem> {
    let lost_samples = api.history.as_ref().and_then(History::lost_samples);
    let make = move |engine: &Engine| {
        metrics::render(&engine.status(), &engine.bus_statuses(None), lost_samples, role.sees_details())
    };
    api.answer(role, metrics::CONTENT_TYPE, api.ask(role, make).await.into())
}

async fn history_csv(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
    Extension(view): Extension<View>,
    span: Result<Query<Span>, QueryRejection>,
) -> Result<Response, Problem> {
    need_token(role, "the history")?;
    let Query(span) = span.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    let absent = || Problem::new(StatusCode::NOT_FOUND, "this node's history is switched off");
    let now = api.ask(role, |engine| clock::agreed(clock::read().wall, &engine.bus_statuses(None))).await;
    let (text, dropped_until_s, begun_s) =
        api.history.as_ref().ok_or_else(absent)?.csv(view, span).await.map_err(|error| match error {
            Unanswered::TooLong => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error),
            _ => Problem::new(StatusCode::SERVICE_UNAVAILABLE, error),
        })?;
    // This tells a client how far the history goes. The server's own date is of another clock.
    let now = UNIX_EPOCH + Duration::from_micros(now.as_micros().clamp(0, LATEST_DATE_US).cast_unsigned());
    let date = [(header::DATE, httpdate::fmt_http_date(now))];
    let time = |name, unix_s: Option<f64>| unix_s.map(|unix_s| [(name, (unix_s as i64).to_string())]);
    let (dropped, begun) =
        (time(crate::DROPPED_UNTIL_HEADER, dropped_until_s), time(crate::BEGUN_HEADER, begun_s));
    Ok((date, dropped, begun, api.answer(role, "text/csv", text.into())?).into_response())
}

async fn one_bus(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
    bus: Result<Path<BusId>, PathRejection>,
) -> Result<Response, Problem> {
    let Path(bus) = bus.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    let found =
        api.ask(role, move |engine| engine.bus_statuses(Some(bus)).pop().map(|bus| bus_for(role, &bus)));
    let absent = || Problem::new(StatusCode::NOT_FOUND, format!("bus {bus} is not on this node"));
    api.answer(role, JSON, found.await.ok_or_else(absent)?)
}

fn bus_for(role: Role, bus: &BusStatus) -> Vec<u8> {
    if role.sees_details() { to_json(bus) } else { to_json(&access::health_of(bus)) }
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("plain data always serialises")
}

/// Gives each bus its share, and answers once that is saved. The `heading` is needed only with CSV.
async fn take_forecast(
    State(api): State<Arc<Api>>,
    Extension(kind): Extension<ForecastKind>,
    heading: Result<Query<Heading>, QueryRejection>,
    headers: HeaderMap,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<Value>, Problem> {
    let body = body.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    let body = crate::forecast::unpacked(&body, api.intake.bytes_max()).map_err(NotTaken::Bad)?;
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let submission = match content_type.and_then(|value| value.split(';').next()).map(str::trim) {
        Some("application/json") => Submission::from_json(&body),
        Some("text/csv") => {
            let Query(heading) = heading.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
            Submission::from_csv(&heading, &body)
        }
        _ => {
            let problem = "Content-Type must be text/csv or application/json";
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, problem));
        }
    };
    let submission = submission.map_err(NotTaken::Bad)?;
    let (session, warning) = (submission.session, submission.columns_note());
    let mut answer = json!({ "session": session, "buses": api.intake.take(submission, kind).await? });
    if let Some(warning) = warning {
        answer["warning"] = warning.into();
    }
    Ok(Json(answer))
}

fn need_token(role: Role, what: &str) -> Result<(), Problem> {
    if role == Role::Stranger {
        return Err(Problem::new(
            StatusCode::UNAUTHORIZED,
            format!("{what} needs `Authorization: Bearer TOKEN`"),
        ));
    }
    Ok(())
}

/// Any answer but success.
struct Problem {
    status: StatusCode,
    error: String,
    earlier_copy: Option<EarlierCopy>,
}

impl Problem {
    fn new(status: StatusCode, error: impl ToString) -> Self {
        Self { status, error: error.to_string(), earlier_copy: None }
    }
}

impl From<NotTaken> for Problem {
    fn from(error: NotTaken) -> Self {
        let status = match error {
            NotTaken::Refused { refusal: ForecastError::Conflicting(_), .. }
            | NotTaken::Superseded
            | NotTaken::Late(..) => StatusCode::CONFLICT,
            NotTaken::Undecided(..) => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::UNPROCESSABLE_ENTITY,
        };
        Self { earlier_copy: error.earlier_copy(), ..Self::new(status, error) }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let challenge =
            (self.status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let mut body = json!({ "error": self.error });
        if let Some(copy) = self.earlier_copy {
            body["earlier_copy"] = json!(copy);
        }
        (self.status, challenge, Json(body)).into_response()
    }
}
