//! Stands in for a whole fleet at its broker, to time `feederwide publish` without thousands of processes.
//!
//! `many_hosts BUNDLES` opens one TLS connection for each bundle, with that host's login and the node's own
//! subscription code. Each checks its forecasts against its buses and answers, but saves and solves nothing.

use anyhow::{Context, Result};
use feederwide_node::Bundle;
use feederwide_node::mqtt::{Arrival, Receipt, Subscription};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

static SUBSCRIBED: AtomicUsize = AtomicUsize::new(0);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let dir = std::env::args_os().nth(1).context("usage: many_hosts BUNDLES")?;
    for dir in feederwide_provision::bundles_in(dir.as_ref())? {
        let bundle = Bundle::read(&dir)?;
        let broker = bundle.broker()?.context("provision with --broker")?;
        let subscription = Subscription::new(&broker, &bundle.config.name, &bundle.token, 1 << 20);
        tokio::spawn(answer(subscription, bundle));
    }
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        println!("{} subscribed", SUBSCRIBED.load(Ordering::Relaxed));
    }
}

async fn answer(mut subscription: Subscription, bundle: Bundle) {
    let mut is_subscribed = false;
    loop {
        match subscription.next().await {
            Arrival::Orders(_) => {}
            Arrival::Subscribed => {
                is_subscribed = true;
                SUBSCRIBED.fetch_add(1, Ordering::Relaxed);
            }
            Arrival::Failure(_) => {
                SUBSCRIBED.fetch_sub(std::mem::take(&mut is_subscribed).into(), Ordering::Relaxed);
            }
            Arrival::Forecast { id, submission, .. } => {
                let error = submission
                    .records(submission.kind(), &bundle.part.sites)
                    .err()
                    .map(|error| error.to_string());
                subscription.confirm(&Receipt {
                    id,
                    error,
                    earlier_copy: None,
                    is_early: false,
                    stands_in_for: Vec::new(),
                });
            }
            Arrival::Unreadable(error) => eprintln!("{}: {error}", bundle.config.name),
        }
    }
}
