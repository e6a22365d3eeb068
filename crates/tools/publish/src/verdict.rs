//! How a session has ended in each tree, by the hosts' own word.

use crate::{Fleet, now_unix_s};
use anyhow::Result;
use feederwide_client::Client;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, Fingerprint, SessionId, UnixTime};
use feederwide_node::Submission;
use feederwide_node::briefing::{Briefing, Caveats, FlowStatus, SessionOutcome};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::rc::Rc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// A bus reports a failure at the deadline, by a clock that may be a little behind.
const GRACE_S: f64 = 4.0;

/// A host holds its answer this long if the session has not ended.
const HOLD: Duration = Duration::from_secs(20);

/// A host that has answered is asked again this often, while buses that it may take over are unaccounted for.
const ASK_AGAIN: Duration = Duration::from_secs(3);

/// No true reason is longer.
const REASON_CHARACTERS_MAX: usize = 300;

/// Of the bounded flows, this many are printed.
const SHOWN_FLOWS_MAX: usize = 20;

/// How a session has ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// The worst first.
    pub trees: Vec<TreeVerdict>,
    /// How many buses have supply.
    pub buses: usize,
    /// How many of those are known to apply it.
    pub applied_buses: usize,
    /// The flows that it has bounded, by their buses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flows: Vec<BusFlow>,
}

/// One bounded flow.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BusFlow {
    /// Where it arrives.
    pub bus: BusId,
    /// How it stands.
    #[serde(flatten)]
    pub flow: FlowStatus,
    /// Whether it is proved only for what some silent devices of its tree are assumed to do.
    #[serde(default)]
    pub is_assumed: bool,
}

/// How a session has ended in one tree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TreeVerdict {
    /// Its source, if some host has answered for that.
    pub source: Option<BusId>,
    /// The most that any of its buses knows.
    pub outcome: SessionOutcome,
    /// Why it has failed, or is in doubt.
    pub cause: Option<String>,
    /// The same in words.
    pub reason: Option<String>,
    /// What its commit does not prove, at the buses that have answered.
    #[serde(default, skip_serializing_if = "Caveats::is_empty")]
    pub caveats: Caveats,
}

#[derive(Clone)]
struct Word {
    tree: Option<Fingerprint>,
    outcome: SessionOutcome,
    cause: Option<&'static str>,
    reason: Option<Rc<str>>,
    flow: Option<FlowStatus>,
    caveats: Caveats,
}

impl Verdict {
    /// Asks the hosts until every bus has an outcome for this `forecast`, its deadline has passed, or it is `latest_unix_s`.
    pub fn await_for(
        fleet: &Fleet,
        clients: &[Client],
        forecast: &Submission,
        latest_unix_s: f64,
    ) -> Result<Self> {
        let issued_s = forecast.issued_unix_s.unwrap_or_default();
        let issued_ms = SessionId::new(UnixTime::from_secs_f64(issued_s), forecast.session).issued_ms();
        let end_s = (issued_s.min(now_unix_s()) + DEADLINE.as_secs_f64()).max(now_unix_s()) + GRACE_S;
        let until =
            Instant::now() + Duration::from_secs_f64((end_s.min(latest_unix_s) - now_unix_s()).max(1.0));
        let mut words = HashMap::<BusId, Word>::new();
        tokio::runtime::Runtime::new()?.block_on(async {
            // When each host is next asked, unless it is being asked.
            let (mut due, mut asked) = (vec![Some(Instant::now()); clients.len()], JoinSet::new());
            while Instant::now() < until {
                while let Some(Ok((host, briefing))) = asked.try_join_next() {
                    note(&mut words, fleet, host, briefing);
                    due[host] = Some(Instant::now() + ASK_AGAIN);
                }
                let is_open = |bus: &BusId| words.get(bus).is_none_or(|word| !word.outcome.is_final());
                if !fleet.buses().any(|bus| is_open(&bus)) {
                    break;
                }
                let (now, hold) = (
                    Instant::now(),
                    HOLD.min((until - Instant::now()).saturating_sub(Duration::from_secs(1))),
                );
                for (host, due) in due.iter_mut().enumerate() {
                    if due.take_if(|due| *due <= now).is_some() && fleet.hosts[host].buses.iter().any(is_open)
                    {
                        let question = clients[host].clone().briefing(Some(issued_ms), hold);
                        asked.spawn(async move { (host, question.await.unwrap_or_default()) });
                    }
                }
                sleep(Duration::from_millis(50)).await;
            }
        });
        Ok(Self::of(fleet, &words))
    }

    fn of(fleet: &Fleet, words: &HashMap<BusId, Word>) -> Self {
        let unknown = TreeVerdict {
            source: None,
            outcome: SessionOutcome::Unknown,
            cause: None,
            reason: None,
            caveats: Caveats::default(),
        };
        let mut trees = BTreeMap::from_iter(
            fleet.hosts.iter().flat_map(|host| &host.trees).map(|&tree| (tree, unknown.clone())),
        );
        for wanted in &fleet.buses {
            let Some((word, tree)) =
                words.get(&wanted.bus).and_then(|word| Some((word, trees.get_mut(&word.tree?)?)))
            else {
                continue;
            };
            tree.source = tree.source.or(wanted.is_source.then_some(wanted.bus));
            tree.caveats = tree.caveats.and(word.caveats);
            if word.outcome > tree.outcome {
                (tree.outcome, tree.cause) = (word.outcome, word.cause.map(String::from));
                tree.reason = word.reason.as_deref().map(String::from);
            }
        }
        let flow_at = |bus| {
            let word = words.get(&bus)?;
            let tree = word.tree.and_then(|tree| trees.get(&tree));
            Some(BusFlow {
                bus,
                flow: word.flow?,
                is_assumed: tree.is_some_and(|tree| tree.caveats.assumed_devices > 0),
            })
        };
        let flows = fleet.buses().filter_map(flow_at).collect();
        let mut trees = Vec::from_iter(trees.into_values());
        trees.sort_by_key(|tree| (tree.outcome, tree.source));
        Self {
            trees,
            flows,
            buses: fleet.buses.len(),
            applied_buses: words.values().filter(|word| word.outcome == SessionOutcome::Applied).count(),
        }
    }

    /// That of its worst tree.
    pub fn outcome(&self) -> SessionOutcome {
        self.trees.first().map_or(SessionOutcome::Unknown, |tree| tree.outcome)
    }

    /// Whether every tree has committed it.
    pub fn is_success(&self) -> bool {
        self.outcome() >= SessionOutcome::Committed
    }
}

/// A host is believed only about the buses that it can run.
fn note(words: &mut HashMap<BusId, Word>, fleet: &Fleet, host: usize, briefing: Briefing) {
    for group in briefing.groups {
        let reason = group
            .reason
            .map(|text| format!("{:.REASON_CHARACTERS_MAX$}", text.replace(char::is_control, " ")).into());
        let word = Word {
            tree: group.tree,
            outcome: group.outcome,
            cause: group.cause.map(Into::into),
            reason,
            flow: None,
            caveats: Caveats::default(),
        };
        for &bus in group.buses.iter().filter(|bus| fleet.hosts[host].buses.contains(bus)) {
            if words.get(&bus).is_none_or(|known| known.outcome <= word.outcome) {
                let caveats = briefing.caveats.get(&bus).copied().unwrap_or_default();
                words.insert(bus, Word { flow: briefing.flows.get(&bus).copied(), caveats, ..word.clone() });
            }
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (bad, good): (Vec<_>, Vec<_>) =
            self.trees.iter().partition(|tree| tree.outcome < SessionOutcome::Committed);
        write!(
            out,
            "{} of {} trees have committed it, and {} of {} buses apply it.",
            good.len(),
            self.trees.len(),
            self.applied_buses,
            self.buses
        )?;
        let marked = good.into_iter().filter(|tree| !tree.caveats.is_empty());
        for TreeVerdict { source, outcome, cause, reason, caveats } in bad.into_iter().chain(marked) {
            let name = source.map_or("a tree whose source has not answered".to_owned(), |bus| {
                format!("the tree of bus {bus}")
            });
            write!(
                out,
                "\n  {name}: {outcome}{}",
                cause.as_ref().map(|cause| format!(" ({cause})")).unwrap_or_default()
            )?;
            reason.iter().try_for_each(|reason| write!(out, ": {reason}"))?;
            if !caveats.is_empty() {
                write!(out, ", but {caveats}")?;
            }
        }
        for &BusFlow { bus, flow, is_assumed } in self.flows.iter().take(SHOWN_FLOWS_MAX) {
            let caveat =
                if is_assumed { "; proved only for what silent devices are assumed to do" } else { "" };
            write!(out, "\n  bus {bus} {flow}{caveat}")?;
        }
        Ok(())
    }
}
