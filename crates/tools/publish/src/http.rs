//! Delivery without a broker: a post to each host, with that host's token.

use crate::{ASK_STANDBYS_EVERY, Batch, Fleet, Outcome, Outcomes};
use anyhow::{Context, Result, ensure};
use feederwide_client::{Client, Transport};
use feederwide_model::HostId;
use feederwide_node::ForecastKind;
use feederwide_provision::{Recipient, Roster};
use serde_json::Value;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

const NO_PANIC: &str = "nothing panics while it holds the lock";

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
    let runtime = tokio::runtime::Runtime::new()?;
    let began = Instant::now();
    let start = |batch: &Batch| -> Vec<_> {
        let prepare = |(place, (client, body)): (usize, (&Client, &Vec<u8>))| {
            let orders = batch.orders.get(place).cloned();
            let (client, kind, body) = (client.clone(), batch.id.topic.kind(), body.clone());
            Arc::new(Post { client, kind, body, orders, answer: OnceCell::new(), put_off: Mutex::default() })
        };
        let posts = Vec::from_iter(clients.iter().zip(&batch.bodies).enumerate().map(prepare));
        let start = |place: usize| {
            let until = began + wait;
            let post = |to: usize| {
                let post = Arc::clone(&posts[to]);
                async move { post.deliver(began, until).await }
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
            let (number, own) = (fleet.hosts[place].number, Arc::clone(&posts[place]));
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
                first.transpose().map(|outcome| outcome.flatten().unwrap_or_else(|| own.without_answer()))
            })
        };
        (0..batch.bodies.len()).map(start).collect()
    };
    let started: Vec<_> = batches.iter().map(start).collect();
    let finish = |posts: Vec<_>| posts.into_iter().map(|post| Ok(runtime.block_on(post)??)).collect();
    started.into_iter().map(finish).collect()
}

/// One message to one host, which is shared by the waits for that host and for the homes that it stands by for.
struct Post {
    client: Client,
    kind: ForecastKind,
    body: Vec<u8>,
    orders: Option<Vec<u8>>,
    /// A host that has answered is not asked again: it might take what it has refused as too early.
    answer: OnceCell<Outcome>,
    /// What is known of why it has given no answer yet.
    put_off: Mutex<Option<Outcome>>,
}

impl Post {
    /// Posts until the host answers, unless that is too late.
    async fn deliver(&self, began: Instant, until: Instant) -> Option<Outcome> {
        let ask = async || {
            let note = |answer: Result<String>| {
                let mut known = self.put_off.lock().expect(NO_PANIC);
                match answer.map_err(|error| error.root_cause().to_string()) {
                    Ok(answer) => *known = Some(Outcome::Undecided(error_in(answer))),
                    Err(why) => _ = known.get_or_insert(Outcome::Unreached(why)),
                }
            };
            let (status, answer) = self
                .client
                .post_noting(self.kind, &self.body, self.orders.as_deref(), until, note)
                .await
                .ok_or(())?;
            let earlier_copy = serde_json::from_value(field_of(&answer, "earlier_copy")).ok();
            let error = (!status.is_success()).then(|| error_in(answer));
            Ok::<_, ()>(Outcome::of_answer(error, earlier_copy, began.elapsed()))
        };
        self.answer.get_or_try_init(ask).await.ok().cloned()
    }

    /// What is known if the host has not answered.
    fn without_answer(&self) -> Outcome {
        self.put_off.lock().expect(NO_PANIC).clone().unwrap_or(Outcome::Unanswered)
    }
}

fn field_of(answer: &str, name: &str) -> Value {
    serde_json::from_str::<Value>(answer).unwrap_or_default()[name].clone()
}

fn error_in(answer: String) -> String {
    field_of(&answer, "error").as_str().map_or(answer, str::to_owned)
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
