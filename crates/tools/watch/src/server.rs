//! The web server. A browser holds one tree at a time, so that the page stays small however large the fleet.
//!
//! | path | content |
//! | --- | --- |
//! | `/` | the page, with a line on each tree |
//! | `/tree.json?tree=N` | what never changes of a tree's buses, such as their places on the map |
//! | `/view.json?tree=N` | the newest summary of the fleet, and that tree's buses. Without `tree`, all buses. With a `bus` index and a `device`, all that is known of those |
//! | `/find.json?number=N` | the index of the bus with that number, and of the bus of the device with it |

use crate::chosen::Chosen;
use crate::view::{Fleet, View};
use axum::body::Bytes;
use axum::extract::{Query, Request, State};
use axum::http::{StatusCode, header, uri::Authority};
use axum::middleware::{self, Next};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use feederwide_grid::{Case, Tree};
use feederwide_model::{BusId, DeviceId};
use feederwide_page::{BusData, Page, TreeData};
use pulldown_cmark::{Options, Parser, html};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use tokio::sync::watch;

const PAGE: Page = Page {
    html: include_str!("../page/index.html"),
    scripts: &[include_str!("../page/fleet.js"), include_str!("../page/live.js")],
};

struct Server {
    fleet: Arc<Fleet>,
    buses: Vec<BusData>,
    views: watch::Receiver<Arc<View>>,
}

#[derive(Deserialize)]
struct Which {
    tree: Option<usize>,
    bus: Option<usize>,
    device: Option<u64>,
}

#[derive(Deserialize)]
struct Sought {
    number: u64,
}

impl Server {
    fn buses_of(&self, Which { tree, .. }: Which) -> Result<Range<usize>, StatusCode> {
        let Some(nth) = tree else { return Ok(0..self.buses.len()) };
        Ok(self.fleet.network.trees().get(nth).ok_or(StatusCode::NOT_FOUND)?.buses.clone())
    }
}

fn page(case: &Case, title: &str, instance: u64) -> String {
    let describe = |tree: &Tree| {
        let mut data = json!(TreeData::of(case, tree));
        data["source"] = json!(case.sites()[tree.buses.start].bus.to_string());
        data["depth"] = json!(tree.depth);
        data
    };
    let (trees, devices) =
        (Vec::from_iter(case.network().trees().iter().map(describe)), case.network().devices().len());
    PAGE.render(
        &json!({ "title": title, "instance": instance, "buses": [], "devices": devices, "trees": trees }),
    )
}

/// A control room may have no other way to the manual. Each heading has the anchor that it has in the book.
fn runbook() -> String {
    let anchored = |line: &str| match line.strip_prefix("## ") {
        Some(heading) => {
            format!("{line} {{#{}}}\n", heading.to_lowercase().replace(' ', "-").replace('\'', ""))
        }
        None => format!("{line}\n"),
    };
    let text = String::from_iter(include_str!("../../../../docs/operate/runbook.md").lines().map(anchored));
    let mut html = String::from(include_str!("../page/runbook.html"));
    html::push_html(
        &mut html,
        Parser::new_ext(&text, Options::ENABLE_TABLES | Options::ENABLE_HEADING_ATTRIBUTES),
    );
    html
}

pub fn routes(
    case: &Case,
    title: &str,
    fleet: Arc<Fleet>,
    views: watch::Receiver<Arc<View>>,
    address: SocketAddr,
) -> Router {
    let page = page(case, title, views.borrow().instance);
    let routes = Router::new()
        .route("/", get(Html(Bytes::from(page))))
        .route("/runbook", get(Html(Bytes::from(runbook()))))
        .route("/tree.json", get(tree))
        .route("/view.json", get(view))
        .route("/find.json", get(find))
        .with_state(Arc::new(Server { fleet, buses: BusData::all_of(case), views }));
    if address.ip().is_loopback() { routes.layer(middleware::from_fn(refuse_other_names)) } else { routes }
}

fn fresh(content: impl Serialize) -> Response {
    ([(header::CACHE_CONTROL, "no-store")], Json(content)).into_response()
}

async fn tree(State(server): State<Arc<Server>>, Query(which): Query<Which>) -> Result<Response, StatusCode> {
    Ok(fresh(&server.buses[server.buses_of(which)?]))
}

async fn view(State(server): State<Arc<Server>>, Query(which): Query<Which>) -> Response {
    let view = Arc::clone(&server.views.borrow());
    let chosen =
        which.bus.and_then(|bus| Chosen::of(&view, &server.fleet.network, bus, which.device.map(DeviceId)));
    // A page from an earlier run may ask for a tree that is gone, and must still learn to reload itself.
    fresh(view.showing(server.buses_of(which).unwrap_or_default(), chosen))
}

async fn find(State(server): State<Arc<Server>>, Query(Sought { number }): Query<Sought>) -> Response {
    let network = &server.fleet.network;
    let device = network.sites().iter().position(|site| site.equipment().any(|own| own == DeviceId(number)));
    fresh(json!({ "bus": network.bus_index(BusId(number)), "device": device }))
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
