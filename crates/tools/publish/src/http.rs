//! Delivery without a broker: a post to each host, with that host's token.

use crate::{ASK_STANDBYS_EVERY, Batch, Fleet, Outcome, Outcomes};
use anyhow::{Context, Result, ensure};
use feederwide_client::{Client, Transport, ask_all};
use feederwide_model::HostId;
use feederwide_provision::{Recipient, Roster};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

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
        // A host that has answered is not asked again: it might take what it has refused as too early.
        let answers = Vec::from_iter(batch.bodies.iter().map(|_| Arc::new(OnceCell::new())));
        let start = |place: usize| {
            let until = began + wait;
            let post = |to: usize| {
                let (client, kind, body) =
                    (clients[to].clone(), batch.id.topic.kind(), batch.bodies[to].clone());
                let known = Arc::clone(&answers[to]);
                async move {
                    let ask = async || {
                        let (status, answer) = client.post(kind, &body, until).await.ok_or(())?;
                        Ok::<_, ()>(if status.is_success() {
                            Outcome::Saved(began.elapsed())
                        } else {
                            refusal(answer, began.elapsed())
                        })
                    };
                    known.get_or_try_init(ask).await.ok().cloned()
                }
            };
            let mut race = JoinSet::new();
            race.spawn_on(post(place), runtime.handle());
            for standby in fleet.standbys_of(place) {
                let takeover = await_takeover(clients[standby].clone(), fleet.hosts[place].number);
                // The standby's own post may have been given up, as its own buses need none.
                let post = post(standby);
                let cover = async move {
                    takeover.await;
                    Some(match post.await? {
                        own if own.was_taken() => Outcome::Covered(standby),
                        refusal => refusal,
                    })
                };
                race.spawn_on(cover, runtime.handle());
            }
            // A host without supply is soon given up, unless a home with supply says that it runs that home's buses.
            let homes = (fleet.silence_of(place) == Outcome::Unsupplied).then(|| {
                let homes =
                    fleet.homes_of(place).filter(|&home| fleet.silence_of(home) != Outcome::Unsupplied);
                Vec::from_iter(homes.map(|home| (clients[home].clone(), fleet.hosts[home].number)))
            });
            let number = fleet.hosts[place].number;
            runtime.spawn(async move {
                if let Some(homes) = homes {
                    let is_needed = async {
                        sleep_until(until.min(began + ASK_STANDBYS_EVERY)).await;
                        is_named_as_holder(number, homes).await
                    };
                    tokio::select! {
                        biased;
                        Some(Ok(Some(outcome))) = race.join_next() => return Ok(outcome),
                        is_needed = is_needed => if !is_needed { return Ok(Outcome::Unsupplied) },
                    }
                }
                let first = timeout_at(until, race.join_next()).await.ok().flatten();
                first.transpose().map(|outcome| outcome.flatten().unwrap_or(Outcome::Unanswered))
            })
        };
        (0..batch.bodies.len()).map(start).collect()
    };
    let started: Vec<_> = batches.iter().map(start).collect();
    let finish = |posts: Vec<_>| posts.into_iter().map(|post| Ok(runtime.block_on(post)??)).collect();
    started.into_iter().map(finish).collect()
}

/// Asks every host once for its history from this time on. The answers are in the order of the hosts.
pub fn histories(clients: &[Client], since_unix_s: f64) -> Result<Vec<Result<String>>> {
    ask_all(clients.iter().cloned(), |client| client.history(since_unix_s))
}

/// Ends once the standby says that it runs the buses of `home`.
async fn await_takeover(standby: Client, home: HostId) {
    loop {
        sleep(ASK_STANDBYS_EVERY).await;
        if standby.status().await.is_ok_and(|node| node.stands_in_for().contains(&home)) {
            return;
        }
    }
}

/// Whether one of the `homes` says that `standby` runs its buses.
async fn is_named_as_holder(standby: HostId, homes: Vec<(Client, HostId)>) -> bool {
    let ask = |(client, home): (Client, HostId)| async move {
        client.status().await.is_ok_and(|node| node.holder_of(home) == Some(standby))
    };
    JoinSet::from_iter(homes.into_iter().map(ask)).join_all().await.contains(&true)
}

fn refusal(answer: String, time: Duration) -> Outcome {
    let json: serde_json::Value = serde_json::from_str(&answer).unwrap_or_default();
    let error = json["error"].as_str().map_or(answer, str::to_owned);
    Outcome::of_answer(Some(error), serde_json::from_value(json["earlier_copy"].clone()).ok(), time)
}
