//! Delivery without a broker: a post to each host, with that host's token.

use crate::{ASK_STANDBYS_EVERY, Batch, Fleet, Outcome, Outcomes};
use anyhow::{Context, Result, ensure};
use feederwide_client::{Client, Transport, ask_all};
use feederwide_model::HostId;
use feederwide_node::ForecastKind;
use feederwide_provision::{Recipient, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// Before a repeat, the hosts have this long to say whether they have the session.
const ASKING_TIME: Duration = Duration::from_secs(2);

/// Those that have it have this long to judge the repeat.
const JUDGING_TIME: Duration = Duration::from_secs(6);

/// A forecast that is younger is taken to be sent for the first time, and waits for nobody.
const LEAST_AGE_OF_REPEAT_S: f64 = 1.0;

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
///
/// If this `may_repeat` an earlier delivery, the hosts that have its session are asked first.
pub fn over_http(
    clients: &[Client],
    fleet: &Fleet,
    batches: &[Batch],
    may_repeat: bool,
    wait: Duration,
) -> Result<Outcomes> {
    let runtime = tokio::runtime::Runtime::new()?;
    let age_s = UNIX_EPOCH.elapsed()?.as_secs_f64() - batches[0].id.issued_unix_s.unwrap_or_default();
    let mut first_answers = BTreeMap::new();
    if may_repeat && age_s >= LEAST_AGE_OF_REPEAT_S {
        first_answers = runtime.block_on(ask_holders(clients, fleet, &batches[0]));
    }
    let began = Instant::now();
    let start = |batch: &Batch| -> Vec<_> {
        // A host that has answered is not asked again: it might take what it has refused as too early.
        let known = |host| first_answers.get(&host).filter(|_| batch.id == batches[0].id).cloned();
        let answers =
            Vec::from_iter((0..batch.bodies.len()).map(|host| Arc::new(OnceCell::new_with(known(host)))));
        let start = |place: usize| {
            let until = began + wait;
            let post = |to: usize| {
                let (client, kind, body) =
                    (clients[to].clone(), batch.id.topic.kind(), batch.bodies[to].clone());
                let known = Arc::clone(&answers[to]);
                async move {
                    let ask = async || deliver(&client, kind, &body, began, until).await.ok_or(());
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

/// The answers of the hosts that have the session already, by their places. If one refuses this copy, the others in its trees
/// are not to get it: they could not tell that it differs, and would commit on rows of both. So one that lies harms only its own trees.
async fn ask_holders(clients: &[Client], fleet: &Fleet, batch: &Batch) -> BTreeMap<usize, Outcome> {
    let (began, id) = (Instant::now(), batch.id);
    let until = began + JUDGING_TIME;
    let ask = |(host, (client, body)): (usize, (Client, Vec<u8>))| {
        timeout_at(until, async move {
            timeout(ASKING_TIME, client.status())
                .await
                .ok()?
                .ok()
                .filter(|node| node.session == id.session)?;
            Some((host, deliver(&client, id.topic.kind(), &body, began, until).await?))
        })
    };
    let asked = JoinSet::from_iter(clients.iter().cloned().zip(batch.bodies.clone()).enumerate().map(ask));
    let mut answers = BTreeMap::from_iter(asked.join_all().await.into_iter().flatten().flatten());
    let refusers = answers.iter().filter(|(_, answer)| matches!(answer, Outcome::Refused(_)));
    let trees = BTreeSet::from_iter(refusers.flat_map(|(&host, _)| &fleet.hosts[host].trees));
    for (host, recipient) in fleet.hosts.iter().enumerate() {
        if recipient.trees.iter().any(|tree| trees.contains(tree)) {
            answers.entry(host).or_insert(Outcome::Withheld);
        }
    }
    answers
}

/// Posts until the host answers, unless that is too late.
async fn deliver(
    client: &Client,
    kind: ForecastKind,
    body: &[u8],
    began: Instant,
    until: Instant,
) -> Option<Outcome> {
    let (status, answer) = client.post(kind, body, until).await?;
    let json: serde_json::Value = serde_json::from_str(&answer).unwrap_or_default();
    let error = (!status.is_success()).then(|| json["error"].as_str().map_or(answer, str::to_owned));
    Some(Outcome::of_answer(
        error,
        serde_json::from_value(json["earlier_copy"].clone()).ok(),
        began.elapsed(),
    ))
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
