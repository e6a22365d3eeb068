//! How a session has ended in each tree, by the hosts' own word.

use crate::{Fleet, now_unix_s};
use anyhow::Result;
use feederwide_client::Client;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, Fingerprint, Session, SessionId, UnixTime};
use feederwide_node::briefing::{Briefing, Cause, Caveats, FlowStatus, SessionOutcome};
use feederwide_node::{FlowRow, Submission};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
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
    /// How many buses of the trees that have committed it have not said what that leaves unproved.
    #[serde(default)]
    pub unheard_buses: usize,
    /// The buses whose bounds or targets are not known to be in the commit, since they used provisional rows.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_limits: BTreeSet<BusId>,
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
    /// If the bus has told them.
    caveats: Option<Caveats>,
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
        let sought = (forecast.session, forecast.hashed_edition()?.0);
        let mut words = HashMap::<BusId, Word>::new();
        tokio::runtime::Runtime::new()?.block_on(async {
            // When each host is next asked, unless it is being asked.
            let (mut due, mut asked) = (vec![Some(Instant::now()); clients.len()], JoinSet::new());
            while Instant::now() < until {
                while let Some(Ok((host, briefing))) = asked.try_join_next() {
                    note(&mut words, fleet, host, briefing, sought);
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
        Ok(Self::of(fleet, &words, &forecast.flow_limits))
    }

    fn of(fleet: &Fleet, words: &HashMap<BusId, Word>, limits: &[FlowRow]) -> Self {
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
        let homes = HashMap::<_, _>::from_iter(
            fleet.hosts.iter().flat_map(|host| host.own_buses.iter().map(move |&bus| (bus, host))),
        );
        for (wanted, word) in fleet.buses.iter().filter_map(|own| Some((own, words.get(&own.bus)?))) {
            let Some(tree) = word.tree.and_then(|tree| trees.get_mut(&tree)) else {
                // A change has given it another tree since its vote, so its marks count for each that it may have been in.
                for tree in homes.get(&wanted.bus).into_iter().flat_map(|home| &home.trees) {
                    trees
                        .entry(*tree)
                        .and_modify(|tree| tree.caveats = tree.caveats.and(word.caveats.unwrap_or_default()));
                }
                continue;
            };
            tree.source = tree.source.or(wanted.is_source.then_some(wanted.bus));
            tree.caveats = tree.caveats.and(word.caveats.unwrap_or_default());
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
        let has_committed =
            |tree| trees.get(tree).is_some_and(|tree| tree.outcome >= SessionOutcome::Committed);
        let is_unheard = |bus: &BusId| match words.get(bus) {
            Some(word) if word.caveats.is_some() => false,
            Some(Word { tree: Some(tree), .. }) if trees.contains_key(tree) => has_committed(tree),
            _ => homes.get(bus).is_some_and(|home| home.trees.iter().any(has_committed)),
        };
        let unheard_buses = fleet.buses().filter(is_unheard).count();
        let is_lost = |limit: &&FlowRow| {
            let provisional = words
                .get(&limit.bus)
                .filter(|word| word.caveats.is_some_and(|own| own.provisional_buses > 0));
            provisional.is_some_and(|word| !word.flow.is_some_and(|flow| limit.shows_in(flow)))
        };
        let mut trees = Vec::from_iter(trees.into_values());
        trees.sort_by_key(|tree| (tree.outcome, tree.source));
        Self {
            trees,
            flows,
            unheard_buses,
            lost_limits: limits.iter().filter(is_lost).map(|limit| limit.bus).collect(),
            buses: fleet.buses.len(),
            applied_buses: words.values().filter(|word| word.outcome == SessionOutcome::Applied).count(),
        }
    }

    /// That of its worst tree.
    pub fn outcome(&self) -> SessionOutcome {
        self.trees.first().map_or(SessionOutcome::Unknown, |tree| tree.outcome)
    }

    /// Whether every tree has committed it, and none without one of its limits.
    pub fn is_success(&self) -> bool {
        self.outcome() >= SessionOutcome::Committed && self.lost_limits.is_empty()
    }
}

/// A host is believed only about the buses that it can run, and about the `sought` number and edition.
fn note(
    words: &mut HashMap<BusId, Word>,
    fleet: &Fleet,
    host: usize,
    briefing: Briefing,
    sought: (Session, u64),
) {
    for mut group in briefing.groups {
        if group.session.is_some_and(|number| number != sought.0) {
            (group.outcome, group.cause, group.reason) = (SessionOutcome::Unknown, None, None);
        } else if group.outcome >= SessionOutcome::Committed
            && group.edition.is_some_and(|edition| edition != sought.1)
        {
            (group.outcome, group.cause) = (SessionOutcome::Failed, Some(Cause::DifferentTables));
            group.reason = Some("another table is committed under this number and time of issue".to_owned());
        }
        let reason = group
            .reason
            .map(|text| format!("{:.REASON_CHARACTERS_MAX$}", text.replace(char::is_control, " ")).into());
        let word = Word {
            tree: group.tree,
            outcome: group.outcome,
            cause: group.cause.map(Into::into),
            reason,
            flow: None,
            caveats: None,
        };
        for &bus in group.buses.iter().filter(|bus| fleet.hosts[host].buses.contains(bus)) {
            if words.get(&bus).is_none_or(|known| known.outcome <= word.outcome) {
                let mut own = word.clone();
                if own.outcome >= SessionOutcome::Committed {
                    own.flow = briefing.flows.get(&bus).copied();
                    let none = (own.outcome > SessionOutcome::Committed).then(Caveats::default);
                    own.caveats = briefing.caveats.get(&bus).copied().or(none);
                }
                words.insert(bus, own);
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
        if self.unheard_buses > 0 {
            write!(out, "\n  what the commit leaves unproved at {} buses is not known", self.unheard_buses)?;
        }
        for bus in self.lost_limits.iter().take(SHOWN_FLOWS_MAX) {
            write!(
                out,
                "\n  the limit at bus {bus} is not proved, since that used provisional rows: publish a new session"
            )?;
        }
        for &BusFlow { bus, flow, is_assumed } in self.flows.iter().take(SHOWN_FLOWS_MAX) {
            let caveat =
                if is_assumed { "; proved only for what silent devices are assumed to do" } else { "" };
            write!(out, "\n  bus {bus} {flow}{caveat}")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn a_bus_that_has_changed_its_tree_since_the_commit_still_shows_its_marks() {
        let dir = tempfile::tempdir().unwrap();
        let host = json!({ "name": "a", "address": "a:1", "number": 0, "standbys": [], "own_buses": [0, 1], "buses": [0, 1], "trees": [Fingerprint(1)] });
        let buses =
            [0, 1].map(|bus| json!({ "bus": bus, "devices": [], "phases": null, "is_source": bus == 0 }));
        let roster = json!({ "hosts": [host], "buses": buses, "unsupplied": [] });
        std::fs::write(dir.path().join("roster.json"), roster.to_string()).unwrap();
        let word = |tree, exposed_limits| Word {
            tree,
            outcome: SessionOutcome::Applied,
            cause: None,
            reason: None,
            flow: None,
            caveats: Some(Caveats { exposed_limits, ..Caveats::default() }),
        };
        for tree in [None, Some(Fingerprint(1)), Some(Fingerprint(2))] {
            let words = [(BusId(0), word(Some(Fingerprint(1)), 0)), (BusId(1), word(tree, 3))].into();
            let verdict = Verdict::of(&Fleet::read(dir.path()).unwrap(), &words, &[]);
            assert_eq!(verdict.trees[0].caveats.exposed_limits, 3, "{tree:?}");
        }
    }
}
