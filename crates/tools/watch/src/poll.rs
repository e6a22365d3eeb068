//! Following each host. Each has a task of its own, so one that does not answer delays no other.

use anyhow::{Context, Result};
use feederwide_client::{Client, Snapshot};
use feederwide_node::{Summary, SummaryChange};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::time::sleep;

/// The newest word of one host.
pub enum Reading {
    /// The first question is still open.
    Awaited,
    /// So it was at `asked`. Its summary has its uptime at `opened`.
    Answer { summary: Arc<Summary>, asked: Instant, opened: Instant },
    /// It has answered no question from `since` on. Nothing that it said earlier is shown any more.
    Silence { error: String, since: Instant },
}

impl Reading {
    pub fn of(Snapshot { node, buses }: Snapshot, asked: Instant) -> Self {
        Self::Answer { summary: Arc::new(Summary::of(node, &buses)), asked, opened: asked }
    }

    pub fn summary(&self) -> Option<&Summary> {
        match self {
            Self::Answer { summary, .. } => Some(summary),
            _ => None,
        }
    }

    /// When the question that it answers was asked.
    pub fn asked(&self) -> Option<Instant> {
        match self {
            Self::Answer { asked, .. } => Some(*asked),
            _ => None,
        }
    }

    pub fn uptime(&self) -> Option<Duration> {
        let Self::Answer { summary, asked, opened } = self else { return None };
        Duration::try_from_secs_f64(summary.node.uptime_s).ok()?.checked_add(*asked - *opened)
    }
}

/// Holds a host's newest reading.
pub type Latest = watch::Sender<Arc<Reading>>;

pub fn note(latest: &Latest, answer: Result<Reading>, asked: Instant) {
    latest.send_modify(|reading| {
        let since = if let Reading::Silence { since, .. } = **reading { since } else { asked };
        let silence =
            |error: anyhow::Error| Reading::Silence { error: error.root_cause().to_string(), since };
        *reading = Arc::new(answer.unwrap_or_else(silence));
    });
}

/// Follows one host for ever, from `offset` on.
pub async fn follow(host: Client, latest: Latest, offset: Duration, every: Duration) {
    sleep(offset).await;
    loop {
        let opened = Instant::now();
        if let Err(error) = listen(&host, &latest, every, opened).await {
            let last_heard = latest.borrow().asked().unwrap_or(opened).max(opened);
            note(&latest, Err(error), last_heard);
        }
        sleep(every.saturating_sub(opened.elapsed())).await;
    }
}

/// Takes the host's stream until that ends, or one whole snapshot if it offers none.
async fn listen(host: &Client, latest: &Latest, every: Duration, opened: Instant) -> Result<()> {
    let Some(mut stream) = host.summaries(every).await? else {
        note(latest, Ok(Reading::of(host.clone().snapshot().await?, opened)), opened);
        return Ok(());
    };
    let mut summary = Arc::new(Summary::default());
    let mut next = Some(stream.next_change().await?.context("it has closed the connection")?);
    while let Some(change) = next {
        if change != SummaryChange::default() {
            summary = Arc::new(Arc::unwrap_or_clone(summary).with(change));
        }
        let asked = Instant::now();
        note(latest, Ok(Reading::Answer { summary: Arc::clone(&summary), asked, opened }), asked);
        next = stream.next_change().await?;
    }
    Ok(())
}
