//! Monitoring that a cellular plan can pay for: a stream of what changes, and compression of the other answers.
//!
//! To ask again and again costs a connection and a handshake each time, which is more than a summary. See `journal/monitoring.md`.

use super::{Api, Problem, Role, to_json};
use crate::engine::Engine;
use crate::{Summary, SummaryChange};
use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use flate2::Compression;
use flate2::write::GzEncoder;
use serde::Deserialize;
use std::io::{self, Write};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A stream has a line at least this often, unless it is to look less often still.
pub const SUMMARY_HEARTBEAT: Duration = Duration::from_secs(5);

/// Measurements change all the time. They are sent this often, and whenever other setpoints come into force.
const FIGURES_EVERY: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
pub(super) struct Pace {
    every_s: Option<NonZeroU16>,
}

/// One client's stream.
struct Feed {
    api: Arc<Api>,
    every: Duration,
    sent: Summary,
    /// Nothing before the first line.
    figures_at: Option<Instant>,
    next_look: Instant,
    /// Its dictionary holds the earlier lines, so a line costs little more than what is new in it.
    encoder: GzEncoder<Vec<u8>>,
}

impl Feed {
    async fn next_line(&mut self) -> io::Result<Vec<u8>> {
        let due = Instant::now() + SUMMARY_HEARTBEAT;
        let mut change = self.look().await;
        while change == SummaryChange::default() && Instant::now() < due {
            change = self.look().await;
        }
        self.encoder.write_all(&[&to_json(&change)[..], b"\n"].concat())?;
        self.encoder.flush()?;
        Ok(std::mem::take(self.encoder.get_mut()))
    }

    async fn look(&mut self) -> SummaryChange {
        sleep_until(self.next_look).await;
        let summarise = |engine: &Engine| Summary::of(engine.status(), &engine.bus_statuses(None));
        let (mut next, now) = (self.api.ask(Role::Reader, summarise).await, Instant::now());
        self.next_look = now + self.every;
        if self.figures_at.is_some() {
            next.node.uptime_s = self.sent.node.uptime_s;
        }
        let planned = |of: &Summary| Vec::from_iter(of.figures.iter().map(|(bus, it)| (*bus, it.planned_kw)));
        if self.figures_at.is_some_and(|at| now < at + FIGURES_EVERY) && planned(&next) == planned(&self.sent)
        {
            next.figures.clone_from(&self.sent.figures);
        } else {
            self.figures_at = Some(now);
        }
        self.sent.advance_to(next)
    }
}

pub(super) async fn stream(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
    pace: Result<Query<Pace>, QueryRejection>,
) -> Result<Response, Problem> {
    if !role.sees_details() {
        let problem = "summaries need `Authorization: Bearer TOKEN`, with the node's token or the reader's";
        return Err(Problem::new(StatusCode::UNAUTHORIZED, problem));
    }
    let Query(pace) = pace.map_err(|bad| Problem::new(bad.status(), bad.body_text()))?;
    let feed = Feed {
        api,
        every: Duration::from_secs(pace.every_s.map_or(1, NonZeroU16::get).into()),
        sent: Summary::default(),
        figures_at: None,
        next_look: Instant::now(),
        encoder: GzEncoder::new(Vec::new(), Compression::best()),
    };
    let lines = futures_util::stream::unfold(feed, |mut feed| async { Some((feed.next_line().await, feed)) });
    let headers = [(header::CONTENT_TYPE, "application/x-ndjson"), (header::CONTENT_ENCODING, "gzip")];
    Ok((headers, Body::from_stream(lines)).into_response())
}

/// Compresses a whole answer, if the client accepts that.
pub(super) async fn compress(
    State(api): State<Arc<Api>>,
    Extension(role): Extension<Role>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let accepted = request.headers().get(header::ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
    let accepts_gzip = accepted.is_some_and(|list| list.split(',').any(|coding| coding.trim() == "gzip"));
    let response = next.run(request).await;
    if !accepts_gzip || !response.status().is_success() {
        return Ok(response);
    }
    let (mut head, body) = response.into_parts();
    let plain = axum::body::to_bytes(body, usize::MAX).await.expect("the answer is in memory");
    // Not on this thread, which runs the controllers.
    let packed = tokio::task::spawn_blocking(move || {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::new(3));
        encoder.write_all(&plain).and_then(|()| encoder.finish())
    });
    let held = packed.await.ok().and_then(|packed| api.ration_of(role).hold(packed.ok()?));
    let held =
        held.ok_or_else(|| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "there is no room for the answer"))?;
    head.headers.remove(header::CONTENT_LENGTH);
    head.headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    Ok(Response::from_parts(head, held.into()))
}
