//! How each tree's newest session stands, and what is remembered of the earlier ones.

use crate::outcome::{Outcome, is_overdue};
use crate::rhythm::Rhythm;
use crate::view::{Answers, phase_in};
use feederwide_controller::{Cause, Phase};
use feederwide_grid::Tree;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, Session, SessionId, UnixTime};
use feederwide_node::Standing;
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::Duration;

/// The newest session of one tree.
#[derive(Serialize)]
pub struct TreeView {
    pub session: Session,
    #[serde(skip)]
    pub newest: SessionId,
    pub outcome: Outcome,
    /// How long ago it was issued. Before the first, how long the tree's hosts have been up.
    #[serde(skip)]
    pub age: Option<Duration>,
    /// By how much it is dated after this machine's time, which then cannot tell its age.
    #[serde(skip)]
    pub lead: Duration,
    /// Whether the next one should have come.
    #[serde(skip)]
    pub is_overdue: bool,
    #[serde(skip)]
    rhythm: Rhythm,
    /// When that is to be issued.
    pub next_due_unix_ms: Option<u64>,
    /// What most buses give as the reason that it failed, or as what it is waiting for.
    pub reason: Option<String>,
    /// The oldest and the newest session whose setpoints some bus applies.
    pub in_force: Option<[Session; 2]>,
    /// How many buses are in each state.
    pub counts: BTreeMap<&'static str, usize>,
    pub last_applied: Option<LastApplied>,
    /// It is kept after later sessions, so that nobody need have been looking.
    pub last_failure: Option<Failure>,
    /// The last of an earlier session. It is the last again if the newest, once in doubt, turns out to be applied.
    #[serde(skip)]
    earlier_failure: Option<Failure>,
    pub served: Option<Served>,
}

/// The newest session that any bus has been seen to apply.
#[derive(Clone, Copy, Serialize)]
pub struct LastApplied {
    pub session: Session,
    pub issued_unix_ms: u64,
    /// When it was first seen in force, if it was seen before that too.
    pub unix_ms: Option<i64>,
}

#[derive(Clone, Serialize)]
pub struct Failure {
    pub session: Session,
    pub issued_unix_ms: u64,
    pub is_in_doubt: bool,
    pub cause: Option<Cause>,
    pub reason: Option<String>,
    /// The index of the first bus that the reason names.
    pub bus: Option<usize>,
}

/// Of the newest session that has been applied, or is past its deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Served {
    #[serde(skip)]
    session: SessionId,
    number: Session,
    issued_unix_ms: u64,
    /// The devices that had its setpoints by the deadline, or when it was first seen if that was later.
    pub devices: usize,
    /// All but those that their buses reported to be out of reach.
    pub reachable: usize,
}

impl Answers<'_> {
    pub fn tree_view(&self, tree: &Tree, before: Option<&TreeView>, wall: UnixTime) -> TreeView {
        let reports = &self.buses[tree.buses.clone()];
        let standings = || reports.iter().flatten().map(|&(_, standing)| standing);
        let newest = standings().map(|it| SessionId::from(it.session)).max().unwrap_or_default();
        let obstacle = commonest_obstacle(standings().filter(|it| SessionId::from(it.session) == newest));
        let applied = || standings().filter_map(|it| it.applied.map(SessionId::from));
        let phase = |(_, it): (usize, &Standing)| {
            phase_in(it, newest).map(|own| if it.is_buffer { Phase::Applied } else { own })
        };
        let outcome = Outcome::of(&Vec::from_iter(reports.iter().map(|report| report.and_then(phase))));
        let age = if newest == SessionId(0) {
            reports.iter().flatten().filter_map(|&(host, _)| self.readings[host].uptime()).max()
        } else {
            Some(wall - newest.issued())
        };
        let rhythm = before.map_or_else(Rhythm::default, |it| it.rhythm).after(newest);
        let (period, age) = (self.fleet.period.map(|most| rhythm.period(most)), self.fleet.period.and(age));
        let is_overdue = age.zip(period).is_some_and(|(age, period)| is_overdue(age, period));
        let last_applied = last_applied(applied().max(), before, wall);
        let is_unapplied = |session: SessionId| {
            session > SessionId(0)
                && last_applied
                    .is_none_or(|last| SessionId::from((last.issued_unix_ms, last.session)) < session)
        };
        let replaced = before
            .filter(|it| it.outcome == Outcome::Running && it.newest < newest && is_unapplied(it.newest));
        let earlier_failure = match before {
            Some(before) if before.newest == newest => before.earlier_failure.clone(),
            _ => replaced.map(|it| self.replacement(it)).or_else(|| before?.last_failure.clone()),
        };
        let so_far = before.filter(|it| it.newest == newest && is_unapplied(newest));
        let is_in_doubt = outcome == Outcome::InDoubt && is_unapplied(newest);
        let failure = (outcome == Outcome::Failed || is_in_doubt).then(|| Failure {
            is_in_doubt,
            session: newest.number(),
            issued_unix_ms: newest.issued_ms(),
            cause: obstacle.map(|(cause, _)| *cause),
            reason: obstacle.map(|(_, reason)| reason.clone()),
            bus: obstacle.and_then(|(_, reason)| self.fleet.network.bus_index(bus_named_in(reason)?)),
        });
        let served = replaced.filter(|it| it.served.is_none_or(|own| own.session < it.newest));
        let served = served.map(|it| self.served(tree, it.newest)).or(before.and_then(|it| it.served));
        let is_late = age.is_some_and(|age| age > DEADLINE);
        let is_counted = served.is_some_and(|served| served.session >= newest);
        let has_ended = matches!(outcome, Outcome::Applied | Outcome::Committed | Outcome::Failed);
        let is_to_count = newest > SessionId(0) && if is_late { !is_counted } else { has_ended };
        TreeView {
            outcome: if is_overdue && outcome == Outcome::Applied { Outcome::Overdue } else { outcome },
            age,
            lead: period.map_or(Duration::ZERO, |_| newest.issued() - wall),
            is_overdue,
            rhythm,
            next_due_unix_ms: period
                .filter(|_| newest > SessionId(0))
                .map(|it| newest.issued_ms() + it.as_millis() as u64),
            session: newest.number(),
            newest,
            reason: obstacle.map(|(_, reason)| reason.clone()),
            in_force: applied().min().zip(applied().max()).map(|(old, new)| [old.number(), new.number()]),
            counts: BTreeMap::new(),
            last_applied,
            last_failure: failure
                .or_else(|| so_far?.last_failure.clone())
                .or_else(|| earlier_failure.clone()),
            earlier_failure,
            // At the start, the hosts that have yet to be asked must not count as unserved for good.
            served: if reports.iter().flatten().any(|&(host, _)| self.is_withheld(host)) {
                None
            } else if is_to_count && self.has_asked_all() {
                // A device that has been served stays so, even if its host then falls silent.
                let now = self.served(tree, newest);
                served.filter(|it| it.session == newest && it.devices > now.devices).or(Some(now))
            } else {
                served
            },
        }
    }

    /// The failure of a session that was still running when a newer one came.
    fn replacement(&self, running: &TreeView) -> Failure {
        let why = running.reason.as_ref().map(|reason| format!(", while {reason}")).unwrap_or_default();
        Failure {
            session: running.session,
            issued_unix_ms: running.newest.issued_ms(),
            is_in_doubt: false,
            cause: None,
            bus: bus_named_in(&why).and_then(|bus| self.fleet.network.bus_index(bus)),
            reason: Some(format!("the next forecast came before a commit{why}")),
        }
    }

    fn served(&self, tree: &Tree, session: SessionId) -> Served {
        let mut served = Served {
            session,
            number: session.number(),
            issued_unix_ms: session.issued_ms(),
            devices: 0,
            reachable: 0,
        };
        for bus in tree.buses.clone() {
            let standing = self.buses[bus].map(|(_, standing)| standing);
            let devices = self.fleet.network.sites()[bus].devices.len();
            let reachable = devices.saturating_sub(standing.map_or(0, |it| it.out_of_reach));
            let applying = standing.filter(|it| it.applied.map(SessionId::from) == Some(session));
            served.devices += applying.map_or(0, |it| it.following.min(reachable));
            served.reachable += reachable;
        }
        served
    }
}

fn commonest_obstacle<'a>(standings: impl Iterator<Item = &'a Standing>) -> Option<&'a (Cause, String)> {
    let mut counts = BTreeMap::new();
    for obstacle in standings.filter_map(|it| it.obstacle.as_ref()) {
        counts.entry(&obstacle.1).or_insert((0, obstacle)).0 += 1;
    }
    counts.into_values().max_by_key(|&(buses, _)| buses).map(|(_, obstacle)| obstacle)
}

fn last_applied(
    in_force: Option<SessionId>,
    before: Option<&TreeView>,
    wall: UnixTime,
) -> Option<LastApplied> {
    let known = before.and_then(|before| before.last_applied);
    let is_new = |session: &SessionId| known.is_none_or(|known| session.issued_ms() > known.issued_unix_ms);
    let new = in_force.filter(is_new).map(|session| {
        let was_watched = before.is_some_and(|before| before.outcome != Outcome::NoAnswer);
        let unix_ms = was_watched.then(|| wall.as_micros() / 1000);
        LastApplied { session: session.number(), issued_unix_ms: session.issued_ms(), unix_ms }
    });
    new.or(known)
}

/// The bus that has only found the cause is not at fault.
fn bus_named_in(reason: &str) -> Option<BusId> {
    let reason = reason.split("(found by bus ").next()?;
    let number = |rest: &str| rest.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok();
    reason.split("bus ").skip(1).find_map(number).map(BusId)
}

#[test]
fn a_bus_that_has_only_found_the_cause_is_not_blamed() {
    assert_eq!(bus_named_in("no setpoints were found that keep all the limits (found by bus 0)"), None);
    assert_eq!(bus_named_in("the voltage at bus 7 is too low (found by bus 0)"), Some(BusId(7)));
}
