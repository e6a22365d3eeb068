//! One host's end of a test bench on many machines: its forecasts, on the wall clock, and its simulated devices.

use crate::fitting::own_plant;
use crate::gateway;
use anyhow::{Context, Result, ensure};
use feederwide_client::Client;
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;
use feederwide_node::{Bundle, ForecastKind, Submission};
use feederwide_provision::{FORECASTS_FILE, PROVISIONAL_FILE};
use feederwide_testnode::BenchConfig;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::time::{Instant, sleep, sleep_until};

/// How often the node is asked whether it still has the current forecast.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// When a host's forecasts are due. Every host is given the same, so that they need no word from each other.
#[derive(Clone, Copy, Debug)]
pub struct Timetable {
    /// When session 1 is due.
    pub start: SystemTime,
    /// The time from one session to the next.
    pub period: Duration,
}

impl Timetable {
    fn due(&self, session: Session) -> SystemTime {
        self.start + self.period * session.0.saturating_sub(1)
    }
}

/// Posts the bundle's forecasts to its node as they fall due, and its provisional ones a period before. It also
/// simulates the node's devices, if it has a plant of its own.
///
/// It may be started, or started again, at any time: sessions that are over are skipped. It ends two deadlines
/// after the last forecast, to leave time for late outcomes.
pub fn feed(bundle: &Bundle, bench: &BenchConfig, timetable: Timetable, say: &dyn Fn(&str)) -> Result<()> {
    ensure!(
        bundle.config.http.tls.is_none(),
        "the feeder speaks plain HTTP on loopback, and this node has TLS"
    );
    let forecasts = read_forecasts(&bundle.dir.join(FORECASTS_FILE))?;
    let provisional = Some(bundle.dir.join(PROVISIONAL_FILE)).filter(|path| path.exists());
    let provisional = provisional.map(|path| read_forecasts(&path)).transpose()?.unwrap_or_default();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        if let (Some(plant), Some(dir), Ok(address)) = (&bench.plant, &bench.record_dir, own_plant(bundle))
            && plant.address == address.to_string()
        {
            gateway::start(address, &bundle.resolve(dir), &format!("{}-plant", bundle.config.name))?;
        }
        let client = Client::of(bundle);
        let last_due = forecasts.last().map_or(timetable.start, |last| timetable.due(last.session));
        let post = |forecasts| post_when_due(&client, forecasts, timetable, say);
        tokio::try_join!(post(forecasts), post(provisional))?;
        sleep_until(instant(last_due + 2 * DEADLINE)).await;
        Ok(())
    })
}

async fn post_when_due(
    client: &Client,
    forecasts: Vec<Submission>,
    timetable: Timetable,
    say: &dyn Fn(&str),
) -> Result<()> {
    for mut forecast in forecasts {
        let due = timetable.due(forecast.session);
        let (opens, closes) = match forecast.kind() {
            ForecastKind::Real => (due, due + timetable.period.min(DEADLINE)),
            ForecastKind::Provisional => (due - timetable.period, due),
        };
        if SystemTime::now() < closes {
            sleep_until(instant(opens)).await;
            if forecast.kind() == ForecastKind::Real {
                say(&format!("session {} is due", forecast.session));
            }
            forecast.issued_unix_s = Some(opens.duration_since(UNIX_EPOCH)?.as_secs_f64());
            forecast.edition = Some(format!("session {} of the case", forecast.session));
            forecast.is_first = forecast.kind() == ForecastKind::Real && forecast.session == Session(1);
            keep_delivered(client, &forecast, instant(closes)).await?;
        }
    }
    Ok(())
}

/// A node that comes back with an old or empty disk needs the forecast again.
async fn keep_delivered(client: &Client, forecast: &Submission, closes: Instant) -> Result<()> {
    client.deliver(forecast, closes).await?;
    while Instant::now() + CHECK_EVERY < closes {
        sleep(CHECK_EVERY).await;
        let Ok(Ok(status)) = tokio::time::timeout_at(closes, client.status()).await else { continue };
        let held = match forecast.kind() {
            ForecastKind::Real => status.oldest_session,
            ForecastKind::Provisional => status.provisional_session,
        };
        if held < forecast.session {
            client.deliver(forecast, closes).await?;
        }
    }
    Ok(())
}

/// A time that has passed is now.
pub(crate) fn instant(time: SystemTime) -> Instant {
    Instant::now() + time.duration_since(SystemTime::now()).unwrap_or_default()
}

fn read_forecasts(path: &Path) -> Result<Vec<Submission>> {
    let read = || -> Result<_> {
        let text = std::fs::read_to_string(path)?;
        Ok(serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?)
    };
    read().with_context(|| format!("reading {}", path.display()))
}
