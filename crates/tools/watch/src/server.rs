//! The web server. It has two paths: `/` for the page, and `/view.json` for the newest summary.

use axum::Router;
use axum::body::Bytes;
use axum::extract::Request;
use axum::http::{StatusCode, header, uri::Authority};
use axum::middleware::{self, Next};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use feederwide_grid::Case;
use feederwide_page::{BusData, Page, TreeData};
use serde_json::json;
use std::net::{IpAddr, SocketAddr};
use tokio::sync::watch;

const PAGE: Page =
    Page { html: include_str!("../page/index.html"), scripts: &[include_str!("../page/live.js")] };

/// The page, with all that never changes: the buses and their places on the map.
pub fn page(case: &Case, title: &str, instance: u64) -> String {
    let trees: Vec<_> = case.network().trees().iter().map(|tree| TreeData::of(case, tree)).collect();
    PAGE.render(
        &json!({ "title": title, "instance": instance, "buses": BusData::all_of(case), "trees": trees }),
    )
}

pub fn routes(page: String, views: watch::Receiver<Bytes>, address: SocketAddr) -> Router {
    let headers = [(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")];
    let routes = Router::new()
        .route("/", get(Html(Bytes::from(page))))
        .route("/view.json", get(async move || (headers, views.borrow().clone())));
    if address.ip().is_loopback() { routes.layer(middleware::from_fn(refuse_other_names)) } else { routes }
}

/// A web site can point its own name at 127.0.0.1 and then read this server through a visitor's browser, which is known
/// as DNS rebinding. Such a request still carries the site's name.
async fn refuse_other_names(request: Request, next: Next) -> Response {
    let authority =
        request.headers().get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let is_local =
        |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if authority.is_some_and(|authority| is_local(authority.host())) {
        return next.run(request).await;
    }
    (StatusCode::FORBIDDEN, "open this page as localhost, or by its IP address").into_response()
}
