//! Delivery without a broker: a post to each host, with that host's token.

use crate::{ASK_STANDBYS_EVERY, Batch, Fleet, Outcome, Outcomes};
use anyhow::{Context, Result, ensure};
use feederwide_client::{Client, Transport, ask_all};
use feederwide_model::HostId;
use feederwide_provision::{Recipient, Roster};
use std::path::Path;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

/// A client of each host, with its token from `dir`. It is an error if a token could be overheard, or an answer forged.
pub fn clients_of(fleet: &Fleet, dir: &Path, transport: &Transport) -> Result<Vec<Client>> {
    let tokens = Roster::read_tokens(dir)?;
    let client = |Recipient { name, address, .. }: &Recipient| {
        ensure!(
            transport.is_private(address),
            "{name} is another machine, and without TLS anybody on the way could forge its forecasts. \
             Give --trust, or --plain-http if nobody else can reach that network"
        );
        let token = tokens.get(name).with_context(|| format!("there is no token for {name}"))?;
        Ok(transport.client(address, Some(token)))
    };
    fleet.hosts.iter().map(client).collect()
}

/// Posts to every host until it answers or is covered, but at most for `wait`.
pub fn over_http(clients: &[Client], fleet: &Fleet, batches: &[Batch], wait: Duration) -> Result<Outcomes> {
    let (runtime, began) = (tokio::runtime::Runtime::new()?, Instant::now());
    let start = |batch: &Batch| -> Vec<_> {
        let start = |(place, body): (usize, &Vec<u8>)| {
            let (until, silence) = match fleet.silence_of(place) {
                Outcome::Unsupplied => (began + wait.min(ASK_STANDBYS_EVERY), Outcome::Unsupplied),
                silence => (began + wait, silence),
            };
            let (client, kind, body) = (clients[place].clone(), batch.id.topic.kind(), body.clone());
            let post = async move {
                let (status, answer) = client.post(kind, &body, until).await?;
                Some(if status.is_success() { Outcome::Saved(began.elapsed()) } else { refusal(answer) })
            };
            let mut race = JoinSet::new();
            race.spawn_on(post, runtime.handle());
            for standby in fleet.standbys_of(place) {
                let home = fleet.hosts[place].number;
                race.spawn_on(await_takeover(clients[standby].clone(), standby, home), runtime.handle());
            }
            runtime.spawn(async move {
                let first = timeout_at(until, race.join_next()).await.ok().flatten();
                first.transpose().map(|outcome| outcome.flatten().unwrap_or(silence))
            })
        };
        batch.bodies.iter().enumerate().map(start).collect()
    };
    let started: Vec<_> = batches.iter().map(start).collect();
    let finish = |posts: Vec<_>| posts.into_iter().map(|post| Ok(runtime.block_on(post)??)).collect();
    started.into_iter().map(finish).collect()
}

/// Asks every host once for its history from this time on. The answers are in the order of the hosts.
pub fn histories(clients: &[Client], since_unix_s: f64) -> Result<Vec<Result<String>>> {
    ask_all(clients.iter().cloned(), |client| client.history(since_unix_s))
}

/// Ends once the standby at `place` says that it runs the buses of `home`.
async fn await_takeover(standby: Client, place: usize, home: HostId) -> Option<Outcome> {
    loop {
        sleep(ASK_STANDBYS_EVERY).await;
        if standby.status().await.is_ok_and(|node| node.stands_in_for().contains(&home)) {
            return Some(Outcome::Covered(place));
        }
    }
}

fn refusal(answer: String) -> Outcome {
    let json: Option<serde_json::Value> = serde_json::from_str(&answer).ok();
    Outcome::Refused(json.and_then(|json| Some(json["error"].as_str()?.to_owned())).unwrap_or(answer))
}
