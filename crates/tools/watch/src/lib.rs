//! The live view: a web page of a running fleet. See `docs/operate/monitoring.md`.
//!
//! ```text
//! nodes' APIs --> poll (each host's newest answer) --> view (a summary of them all) --> server --> page/live.js
//! ```
//!
//! It only reads. It holds no key and cannot post, and nothing that a browser does makes it ask the nodes more often.

mod chosen;
mod outcome;
mod poll;
mod problems;
mod rhythm;
mod server;
mod trees;
mod view;

use anyhow::{Context, Result};
use feederwide_client::{Client, Snapshot};
use feederwide_grid::Case;
use feederwide_model::UnixTime;
use feederwide_provision::Division;
use poll::{Latest, Reading};
use std::iter::zip;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use view::{Fleet, View};

/// How often the summary is made anew, unless that would take over a fifth of a core.
const REFRESH: Duration = Duration::from_millis(500);

/// Unless the options say otherwise, a large fleet is asked less often, so that this many hosts are asked a second.
const HOSTS_A_SECOND: f64 = 1000.0;

/// How to watch a fleet.
pub struct Options {
    /// The heading of the page.
    pub title: String,
    /// Where to serve the page. Port 0 takes any free port.
    pub listen: SocketAddr,
    /// How often each host looks for changes to tell. By default 1 s, or more in a large fleet.
    pub every: Option<Duration>,
    /// The time from one forecast to the next, by which one is found to be overdue.
    pub period: Duration,
    /// One for each host.
    pub clients: Vec<Client>,
}

/// A running live view. It has threads of its own, and stops when it is dropped.
pub struct Watch {
    address: SocketAddr,
    /// By host.
    readings: Vec<Latest>,
    runtime: Runtime,
}

impl Watch {
    /// Begins to ask the hosts of `division`, and to serve the page. The first questions are spread over one pause.
    pub fn start(
        division: &Division,
        Options { title, listen, every, period, clients }: Options,
    ) -> Result<Self> {
        let addresses: Vec<_> = division.hosts().iter().map(|host| host.address.clone()).collect();
        let count = addresses.len() as f64;
        let every = every.unwrap_or(Duration::from_secs_f64((count / HOSTS_A_SECOND).max(1.0)));
        let cuts = division.possible_cuts().into_iter().map(Arc::from).collect();
        let watch = Self::serve_with(division.case(), addresses, cuts, Some(period), &title, listen)?;
        for (host, (client, latest)) in zip(clients, &watch.readings).enumerate() {
            if division.hosts()[host].is_retired() {
                continue;
            }
            let offset = every.mul_f64(host as f64 / count);
            watch.runtime.spawn(poll::follow(client, latest.clone(), offset, every));
        }
        Ok(watch)
    }

    /// Serves the page and asks nobody, so it has only what [`show`](Self::show) is given. `home_of` is by bus index.
    /// That may be on a virtual clock, so no forecast counts as overdue.
    pub fn serve(
        case: &Case,
        addresses: Vec<String>,
        home_of: &[usize],
        title: &str,
        listen: SocketAddr,
    ) -> Result<Self> {
        Self::serve_with(case, addresses, vec![home_of.into()], None, title, listen)
    }

    fn serve_with(
        case: &Case,
        addresses: Vec<String>,
        cuts: Vec<Arc<[usize]>>,
        period: Option<Duration>,
        title: &str,
        listen: SocketAddr,
    ) -> Result<Self> {
        let fleet = Arc::new(Fleet { network: case.network().clone(), hosts: addresses, cuts, period });
        let listener = TcpListener::bind(listen).with_context(|| format!("listening on {listen}"))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;

        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let _entered = runtime.enter();
        let readings: Vec<_> = fleet.hosts.iter().map(|_| Latest::new(Arc::new(Reading::Awaited))).collect();
        let views = keep_summarising(Arc::clone(&fleet), readings.clone());
        let routes = server::routes(case, title, fleet, views, address);
        runtime.spawn(axum::serve(tokio::net::TcpListener::from_std(listener)?, routes).into_future());
        Ok(Self { address, readings, runtime })
    }

    /// Takes what a host says now, or why it says nothing.
    pub fn show(&self, host: usize, answer: Result<Snapshot>) {
        let now = Instant::now();
        poll::note(&self.readings[host], answer.map(|snapshot| Reading::of(snapshot, now)), now);
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The address of the page.
    pub fn url(&self) -> String {
        format!("http://{}/", self.address)
    }
}

/// Returns a channel that always holds the newest [`View`].
fn keep_summarising(fleet: Arc<Fleet>, readings: Vec<Latest>) -> watch::Receiver<Arc<View>> {
    let summarise = move |before: Option<&View>| {
        let readings: Vec<_> = readings.iter().map(|reading| Arc::clone(&reading.borrow())).collect();
        let wall = UnixTime::from_micros(feederwide_node::unix_micros().cast_signed());
        Arc::new(View::of(&fleet, &readings, before, Instant::now(), wall))
    };
    let (sender, views) = watch::channel(summarise(None));
    tokio::spawn(async move {
        loop {
            let (began, before) = (Instant::now(), Arc::clone(&sender.borrow()));
            sender.send_replace(summarise(Some(&before)));
            tokio::time::sleep(REFRESH.max(4 * began.elapsed())).await;
        }
    });
    views
}
