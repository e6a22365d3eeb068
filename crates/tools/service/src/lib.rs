//! The service that runs a fleet all day. `docs/operate/service.md` is the manual.
//!
//! | module | concern |
//! | --- | --- |
//! | `sessions` | the loop: one session in each period, from its table to its outcome |
//! | `vigil` | which trees need a session before the next period |
//! | `tables` | where tables lie, and which one is due |
//! | `prepare` | from a table to a session that the hosts take |
//! | `shares` | dividing a transformer's load among its buses |
//! | `ledger` | what has been issued |
//! | `claim` | which copy of the service is at work |
//! | `api` | tables in; outcomes and metrics out |
//! | `stalls` | how long a request may have waited |
//! | [`history`] | the devices' history across hosts, and its archive |

/// A log that cannot be written, or is not read, stops nothing.
macro_rules! log {
    ($($line:tt)+) => {
        _ = std::io::Write::write_all(&mut &*$crate::LOG, format!("{:.0} {}\n", jiff::Timestamp::now(), format!($($line)+)).as_bytes())
    };
}

mod api;
mod claim;
pub mod history;
mod ledger;
mod prepare;
mod sessions;
mod shares;
mod stalls;
mod tables;
mod vigil;

use anyhow::{Context, Result};
use claim::{Claimant, Fitness};
use feederwide_publish::orders::{Book, Courier};
use feederwide_publish::{Fleet, Route, now_unix_s};
use feederwided::log::Log;
use ledger::Ledger;
use prepare::Preparer;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};
use tables::{Stored, Tables};

const TICK: Duration = Duration::from_millis(500);

static LOG: LazyLock<Log> = LazyLock::new(|| {
    let tell = |lines| log!("warning: {lines} lines of this log were dropped, because it was not being read");
    Log::start(tell).expect("a thread can be started")
});

/// How the service is to run.
pub struct Settings {
    /// The folder of tables.
    pub forecasts: PathBuf,
    /// The folder of its state, which all copies share.
    pub memory: PathBuf,
    /// The time from one session to the next.
    pub period_s: u32,
    /// The prices of energy and of losses, for tables that have none.
    pub prices: [Option<f64>; 2],
    /// The table that divides transformers' loads among buses.
    pub shares: Option<PathBuf>,
    /// The fleet's case.
    pub case: Option<PathBuf>,
    /// Whether the tables have the sun of a clear sky, which is to be planned from the hosts' histories.
    pub plans_sun: bool,
    /// For how long the archive keeps the history. With 0 there is none.
    pub keep_days: u16,
    /// The address of its API.
    pub listen: SocketAddr,
    /// Reads the roster, with a client of each host. It is called anew for each session, so a change needs no restart.
    pub fleet: Box<dyn Fn() -> Result<(Fleet, Route)> + Send + Sync>,
    /// The same with the hosts whose buses are all switched out.
    pub whole_fleet: Box<dyn Fn() -> Result<(Fleet, Route)> + Send + Sync>,
}

impl Settings {
    /// When the period of this time begins.
    fn period_at(&self, unix_s: f64) -> i64 {
        unix_s as i64 / i64::from(self.period_s) * i64::from(self.period_s)
    }
}

struct Service {
    settings: Settings,
    ledger: Ledger,
    fitness: Fitness,
    /// Whether this copy is the one at work.
    is_active: AtomicBool,
    /// Whether the newest table that was due has been refused.
    has_bad_table: AtomicBool,
}

/// Runs for ever, unless it cannot start. It may be killed at any moment.
pub fn run(settings: Settings) -> Result<()> {
    (settings.fleet)()?;
    settings.shares.as_deref().map(shares::Shares::read).transpose()?;
    std::fs::create_dir_all(&settings.forecasts).with_context(|| settings.forecasts.display().to_string())?;
    let (ledger, fitness) = (Ledger::in_folder(&settings.memory), Fitness::new());
    ledger.claim()?;
    let service =
        Arc::new(Service { settings, ledger, fitness, is_active: false.into(), has_bad_table: false.into() });
    let _api = api::start(&service)?;
    if service.settings.case.is_some() {
        prepare::log_time_zone();
    }
    let (mut sessions, mut seen) = (sessions::Sessions::default(), None);
    service.repeat("no session", move |service| {
        let stepped = if service.is_active.load(Relaxed) { sessions.step(service) } else { Ok(()) };
        service.fitness.lasts(4 * TICK);
        stepped
    });
    service.while_active("no copy of latest.csv is kept", move |service| keep_latest(service, &mut seen));
    service.while_active("orders are not being delivered", deliver_orders);
    service.while_active("the history is not being archived", |service| {
        let archived = history::archive(service);
        sleep(Duration::from_secs(service.settings.period_s.into()));
        archived
    });
    let (mut copy, mut was_failing) = (Claimant::new(), false);
    loop {
        let claim = copy.claim(&service.ledger, service.fitness.is_fit(), Instant::now(), now_unix_s());
        if let Some(error) = claim.as_ref().err().filter(|_| !was_failing) {
            log!("warning: the ledger does not work: {error:#}");
        }
        was_failing = claim.is_err();
        if let Some(is_active) =
            claim.ok().filter(|&is_active| service.is_active.swap(is_active, Relaxed) != is_active)
        {
            log!("{}", if is_active { "This copy is at work." } else { "Another copy has taken over." });
        }
        sleep(2 * TICK);
    }
}

impl Service {
    fn while_active(
        self: &Arc<Self>,
        effect: &'static str,
        mut work: impl FnMut(&Self) -> Result<()> + Send + 'static,
    ) {
        self.repeat(
            effect,
            move |service| if service.is_active.load(Relaxed) { work(service) } else { Ok(()) },
        );
    }

    /// Repeats some `work` in a thread of its own. A problem that lasts is logged once, after its `effect`.
    fn repeat(
        self: &Arc<Self>,
        effect: &'static str,
        mut work: impl FnMut(&Self) -> Result<()> + Send + 'static,
    ) {
        let (service, mut last) = (Arc::clone(self), None);
        thread::spawn(move || {
            loop {
                let problem = work(&service).err().map(|error| format!("{error:#}"));
                if let Some(problem) = problem.as_ref().filter(|_| problem != last) {
                    log!("warning: {effect}: {problem}");
                }
                last = problem;
                sleep(if last.is_some() { 2 * TICK } else { TICK });
            }
        });
    }

    /// Does some `work` with what tables are judged by at present.
    fn with_preparer<T>(&self, work: impl FnOnce(&Preparer) -> T) -> Result<T> {
        let ((fleet, _), last) = ((self.settings.fleet)()?, self.ledger.newest()?);
        Ok(work(&Preparer::after(&last, &self.settings, &fleet)))
    }
}

/// Copies the user's newest table if it is good, since a bad one may replace it before any session. It is looked at again once
/// it or the newest session differs from what was last `seen`.
fn keep_latest(service: &Service, seen: &mut Option<(Stored, Option<i64>)>) -> Result<()> {
    let tables = Tables::of(&service.settings);
    let latest = tables.due_at(now_unix_s() as i64).tables.into_iter().find(|table| tables.is_users(table));
    let newest_s = service.ledger.entries(1)?.pop().map(|entry| entry.period_unix_s);
    let now = latest.map(|latest| (latest, newest_s));
    let Some((latest, _)) = now.as_ref().filter(|_| now != *seen) else { return Ok(()) };
    let csv = latest.read()?;
    // It must be good without the tables before it, since the copy may be the only one that has ended a load.
    if service.with_preparer(|preparer| preparer.read(&csv, &latest.path, preparer.since_s).is_ok())? {
        tables.keep_latest(latest, &csv)?;
    }
    *seen = now;
    Ok(())
}

/// Takes the orders to each host as soon as it returns. One that has lost its disk gets them when this begins again.
fn deliver_orders(service: &Service) -> Result<()> {
    const HOUR_S: f64 = 3600.0;
    let ((fleet, route), book) =
        ((service.settings.whole_fleet)()?, Book::in_folder(&service.settings.memory));
    let (mut courier, began_s) = (Courier::new(&fleet, &route), now_unix_s());
    while service.is_active.load(Relaxed) {
        let (orders, now_s) = (book.orders()?, now_unix_s());
        let is_any_in_force = orders.iter().any(|order| order.is_in_force(now_s));
        if (now_s - began_s).abs() > if is_any_in_force { service.settings.period_s.into() } else { HOUR_S } {
            break;
        }
        if courier.owes(orders.clone()) {
            courier.run(
                20 * TICK,
                |_| book.orders().unwrap_or_else(|_| orders.clone()),
                |standing| standing.unconfirmed().collect(),
            )?;
        }
        sleep(TICK);
    }
    Ok(())
}

/// Seconds since 1970, from those, from a time with its offset such as `2027-01-08T12:05+01:00`, or from a day in UTC.
pub fn parse_time(text: &str) -> Result<i64> {
    let of_seconds =
        || jiff::Timestamp::from_second(text.parse().ok().filter(|_| (9..=10).contains(&text.len()))?).ok();
    let time = text.parse().ok().or_else(of_seconds).or_else(|| format!("{text}T00:00Z").parse().ok());
    // ISO 8601 reads `T09-05` as 09:00 at the offset -05, but it is how 09:05 is written where no colon is allowed.
    let is_ambiguous = matches!(text.as_bytes(), [.., b'T' | b't' | b' ', _, _, b'-', _, _]);
    let time = time.filter(|_| !is_ambiguous).with_context(|| {
        format!(
            "`{text}` is no time such as 2027-01-08T12:05Z, 2027-01-08T13:05+01:00, 2027-01-08 or 1799409900"
        )
    })?;
    Ok(time.as_second())
}

#[cfg(test)]
mod tests {
    use super::parse_time;

    #[test]
    fn a_time_of_day_needs_its_offset() {
        let alike = ["2027-01-08T12:05Z", "20270108T1205Z", "2027-01-08 13:05:00+01:00", "1799409900"];
        assert_eq!(alike.map(|text| parse_time(text).unwrap()), [1_799_409_900; 4]);
        assert_eq!(parse_time("2027-01-08").unwrap(), 1_799_366_400);
        assert!(
            ["2027-01-08T12:05", "2027-01-08T09-05", "7", "1799409900000", "noon"]
                .iter()
                .all(|text| parse_time(text).is_err())
        );
    }
}
