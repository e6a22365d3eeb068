//! One host's end of a test bench on many machines: its forecasts, on the wall clock, and its simulated devices.

use crate::bank;
use crate::fitting::is_own_plant;
use anyhow::{Context, Result, ensure};
use feederwide_client::Client;
use feederwide_model::tolerance::DEADLINE;
use feederwide_node::{Bundle, Submission};
use feederwide_provision::FORECASTS_FILE;
use feederwide_testnode::BenchConfig;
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

/// Posts the bundle's forecasts to its node as they fall due, and simulates its devices if it has a plant of its own.
///
/// It may be started, or started again, at any time: sessions that are over are skipped. It ends two deadlines
/// after the last forecast, to leave time for late outcomes.
pub fn feed(bundle: &Bundle, bench: &BenchConfig, timetable: Timetable, say: &dyn Fn(&str)) -> Result<()> {
    ensure!(
        bundle.config.http.tls.is_none(),
        "the feeder speaks plain HTTP on loopback, and this node has TLS"
    );
    let forecasts = read_forecasts(bundle)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let own_plant = bench.plant.map(|plant| plant.address).filter(|&at| is_own_plant(bundle, at));
        if let (Some(address), Some(dir)) = (own_plant, &bench.record_dir) {
            bank::start(address, &bundle.resolve(dir), &format!("{}-plant", bundle.config.name))?;
        }
        let (client, mut due) = (Client::of(bundle), timetable.start);
        for forecast in forecasts {
            due = timetable.start + timetable.period * forecast.session.0.saturating_sub(1);
            let closes = due + timetable.period.min(DEADLINE);
            if SystemTime::now() < closes {
                sleep_until(instant(due)).await;
                say(&format!("session {} is due", forecast.session));
                let issued_unix_s = Some(due.duration_since(UNIX_EPOCH)?.as_secs_f64());
                keep_delivered(&client, &Submission { issued_unix_s, ..forecast }, instant(closes)).await?;
            }
        }
        sleep_until(instant(due + 2 * DEADLINE)).await;
        Ok(())
    })
}

/// A node that comes back with an old or empty disk needs the forecast again.
async fn keep_delivered(client: &Client, forecast: &Submission, closes: Instant) -> Result<()> {
    client.deliver(forecast, closes).await?;
    while Instant::now() + CHECK_EVERY < closes {
        sleep(CHECK_EVERY).await;
        let status = tokio::time::timeout_at(closes, client.status()).await;
        if matches!(status, Ok(Ok(status)) if status.oldest_session < forecast.session) {
            client.deliver(forecast, closes).await?;
        }
    }
    Ok(())
}

/// A time that has passed is now.
fn instant(time: SystemTime) -> Instant {
    Instant::now() + time.duration_since(SystemTime::now()).unwrap_or_default()
}

fn read_forecasts(bundle: &Bundle) -> Result<Vec<Submission>> {
    let path = bundle.dir.join(FORECASTS_FILE);
    let read = || -> Result<_> {
        let text = std::fs::read_to_string(&path)?;
        Ok(serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?)
    };
    read().with_context(|| format!("reading {}", path.display()))
}
