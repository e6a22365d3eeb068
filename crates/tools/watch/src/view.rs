//! From each host's newest answer to one summary of the fleet. Buses are named by their indices in the page's data.

use crate::outcome::{Outcome, is_overdue};
use crate::poll::Reading;
use crate::problems::Problems;
use feederwide_client::Snapshot;
use feederwide_controller::{Cause, Phase};
use feederwide_failover::ShardStatus;
use feederwide_grid::{Network, Tree};
use feederwide_model::{HostId, Session, SessionId, UnixTime};
use feederwide_node::{BusStatus, Powers};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// What was provisioned, as opposed to what the nodes say. Hosts are numbered from 0 in the order of their list.
pub struct Fleet {
    pub network: Network,
    /// By host, its address.
    pub hosts: Vec<String>,
    /// By bus index, the host that it was provisioned on.
    pub home_of: Vec<usize>,
    /// The time from one forecast to the next, unless the fleet runs on a virtual clock.
    pub period: Option<Duration>,
}

/// The content of `/view.json`.
#[derive(Serialize)]
pub struct View {
    /// Differs for each run of the server. A page from an earlier run may show another case, and so reloads itself.
    pub instance: u64,
    /// By bus: its phase, `behind` if it has not heard of its tree's newest session, or `unknown` if no host reports it.
    pub states: Vec<&'static str>,
    /// By bus: the host that reports it, or else its home.
    pub host_of: Vec<usize>,
    /// By bus: what is planned and measured there, in words.
    pub figures: Vec<String>,
    pub powers: Powers,
    pub trees: Vec<TreeView>,
    /// The index of the tree whose outcome is the worst, unless all are well or under way.
    pub worst_tree: Option<usize>,
    pub hosts: Vec<HostView>,
    pub problems: Problems,
    /// The age of the oldest answer that all this rests on.
    pub oldest_answer_s: Option<f64>,
}

/// The newest session of one tree.
#[derive(Serialize)]
pub struct TreeView {
    pub session: Session,
    #[serde(skip)]
    newest: SessionId,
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
    /// What most buses give as the reason that it failed, or as what it is waiting for.
    pub reason: Option<String>,
    /// The oldest and the newest session whose setpoints some bus applies.
    pub in_force: Option<[Session; 2]>,
}

/// One host, and the shard that was provisioned on it.
#[derive(Serialize)]
pub struct HostView {
    pub address: String,
    /// Nothing until the first question to it has an outcome.
    pub answers: Option<bool>,
    pub first_bus: usize,
    /// A host has none if it is retired, or if none of them has supply. The page then leaves it out.
    pub buses: usize,
    /// The host that runs the shard, if any is known to.
    pub holder: Option<usize>,
    /// With standbys: how many more hosts may fail without stopping the shard.
    pub failures_tolerated: Option<usize>,
}

/// The hosts' answers, sorted by what they are about.
pub struct Answers<'a> {
    pub fleet: &'a Fleet,
    /// By host.
    pub readings: &'a [Arc<Reading>],
    /// By bus index: the host that runs it, and what that host says of it.
    pub buses: Vec<Option<(usize, &'a BusStatus)>>,
    /// By home: what each member of the shard's group says of it.
    pub shards: Vec<Vec<(usize, &'a ShardStatus)>>,
}

impl View {
    pub fn of(fleet: &Fleet, readings: &[Arc<Reading>], now: Instant, wall: UnixTime, instance: u64) -> Self {
        let answers = Answers::sort(fleet, readings);
        let trees: Vec<_> = fleet.network.trees().iter().map(|tree| answers.tree_view(tree, wall)).collect();
        let mut buses_of = vec![Vec::new(); readings.len()];
        fleet.home_of.iter().enumerate().for_each(|(bus, &home)| buses_of[home].push(bus));
        let hosts: Vec<_> =
            (0..readings.len()).map(|host| answers.host_view(host, &buses_of[host])).collect();
        let (mut states, mut host_of, mut figures) = (Vec::new(), Vec::new(), Vec::new());
        for (bus, report) in answers.buses.iter().enumerate() {
            let newest = trees[fleet.network.tree_of(bus)].newest;
            states.push(
                report.map_or("unknown", |(_, status)| phase_in(status, newest).map_or("behind", Into::into)),
            );
            host_of.push(report.map_or(fleet.home_of[bus], |(host, _)| host));
            figures.push(report.map(|(_, status)| figures_of(status)).unwrap_or_default());
        }
        let problems = Problems::find(&answers, &trees, &hosts, now);
        let oldest = readings.iter().filter_map(|reading| reading.asked()).min();
        Self {
            instance,
            states,
            host_of,
            figures,
            powers: Powers::of(answers.buses.iter().flatten().map(|&(_, status)| status)),
            oldest_answer_s: oldest.map(|asked| (now - asked).as_secs_f64()),
            worst_tree: problems.sessions.listed.first().map(|worst| fleet.network.tree_of(worst.bus)),
            problems,
            trees,
            hosts,
        }
    }
}

fn figures_of(status: &BusStatus) -> String {
    let powers = Powers::of([status]);
    let figures = [
        powers.planned_kw.map(|kw| format!("{kw:.1} kW planned")),
        powers.measured_kw.map(|kw| format!("{kw:.1} kW measured")),
        powers.curtailed_kw.filter(|&kw| kw >= 0.05).map(|kw| format!("{kw:.1} kW curtailed")),
        powers.highest_v_pu.map(|v_pu| format!("{v_pu:.3} pu")),
        powers.highest_loading_share.map(|share| format!("line at {:.0}%", 100.0 * share)),
    ];
    Vec::from_iter(figures.into_iter().flatten()).join(", ")
}

fn session_of(status: &BusStatus) -> SessionId {
    (status.issued_unix_ms, status.session).into()
}

/// A bus that is still `applied` in an older session must not look as if it had applied the newest one.
fn phase_in(status: &BusStatus, newest: SessionId) -> Option<Phase> {
    let is_taking_part = !matches!(status.phase, Phase::Joining | Phase::Displaced);
    (!is_taking_part || session_of(status) == newest).then_some(status.phase)
}

impl<'a> Answers<'a> {
    fn sort(fleet: &'a Fleet, readings: &'a [Arc<Reading>]) -> Self {
        let (buses, shards) = (vec![None; fleet.home_of.len()], vec![Vec::new(); readings.len()]);
        let mut answers = Self { fleet, readings, buses, shards };
        // Around a takeover two hosts can report one bus, in answers of different ages. The later one is right.
        let rank = |(host, status): (usize, &BusStatus)| {
            let has_no_lease = status.phase == Phase::InDoubt && status.cause == Some(Cause::NoLease);
            (status.phase != Phase::Displaced && !has_no_lease, readings[host].asked())
        };
        for (host, snapshot) in answers.snapshots() {
            for status in &snapshot.buses {
                let Some(bus) = fleet.network.bus_index(status.bus) else { continue };
                if answers.buses[bus].is_none_or(|other| rank(other) < rank((host, status))) {
                    answers.buses[bus] = Some((host, status));
                }
            }
            for shard in snapshot.node.failover.iter().flat_map(|failover| &failover.shards) {
                if let Some(reports) = answers.shards.get_mut(shard.home.0 as usize) {
                    reports.push((host, shard));
                }
            }
        }
        answers
    }

    /// The hosts that answer.
    pub fn snapshots(&self) -> impl Iterator<Item = (usize, &'a Snapshot)> + use<'a> {
        self.readings.iter().enumerate().filter_map(|(host, reading)| Some((host, reading.snapshot()?)))
    }

    fn tree_view(&self, tree: &Tree, wall: UnixTime) -> TreeView {
        let statuses = || self.buses[tree.buses.clone()].iter().flatten().map(|&(_, status)| status);
        let newest = statuses().map(session_of).max().unwrap_or_default();
        let mut reasons = BTreeMap::<&str, usize>::new();
        for status in statuses().filter(|status| session_of(status) == newest && status.cause.is_some()) {
            if let Some(reason) = &status.reason {
                *reasons.entry(reason).or_default() += 1;
            }
        }
        let applied = || {
            let applied = statuses().filter_map(|status| status.applied.as_ref());
            applied.map(|applied| SessionId::from((applied.issued_unix_ms, applied.session)))
        };
        let reports = &self.buses[tree.buses.clone()];
        let phase = |report: &Option<(usize, &BusStatus)>| phase_in(report.as_ref()?.1, newest);
        let outcome = Outcome::of(&Vec::from_iter(reports.iter().map(phase)));
        let uptime = |&(host, _): &(usize, _)| {
            Duration::try_from_secs_f64(self.readings[host].snapshot()?.node.uptime_s).ok()
        };
        let age = if newest == SessionId(0) {
            reports.iter().flatten().filter_map(uptime).max()
        } else {
            Some(wall - newest.issued())
        };
        let is_overdue = age.zip(self.fleet.period).is_some_and(|(age, period)| is_overdue(age, period));
        TreeView {
            outcome: if is_overdue && outcome == Outcome::Applied { Outcome::Overdue } else { outcome },
            age: self.fleet.period.and(age),
            lead: self.fleet.period.map_or(Duration::ZERO, |_| newest.issued() - wall),
            is_overdue,
            session: newest.number(),
            newest,
            reason: reasons.into_iter().max_by_key(|&(_, buses)| buses).map(|(reason, _)| reason.to_owned()),
            in_force: applied().min().zip(applied().max()).map(|(old, new)| [old.number(), new.number()]),
        }
    }

    fn host_view(&self, host: usize, buses: &[usize]) -> HostView {
        let group = &self.shards[host];
        let claimants = group.iter().filter(|&&(member, shard)| shard.holder == Some(HostId(member as u32)));
        let claimant =
            claimants.map(|&(member, _)| member).max_by_key(|&member| self.readings[member].asked());
        let without_standbys =
            self.readings[host].snapshot().filter(|it| it.node.failover.is_none()).map(|_| host);
        // If the holder itself does not answer, the others of its group still know who it is.
        let named = group.iter().filter_map(|&(member, shard)| Some((member, shard.holder?.0 as usize)));
        let named =
            named.filter(|&(_, holder)| self.readings.get(holder).is_some_and(|it| it.snapshot().is_none()));
        let holder = without_standbys
            .or(claimant)
            .or(named.max_by_key(|&(member, _)| self.readings[member].asked()).map(|(_, it)| it));
        // A standby that is cut off counts all the others as failed, so the holder's own count comes first.
        let counts = || group.iter().filter_map(|&(member, shard)| Some((member, shard.failures_tolerated?)));
        let own_count = counts().find(|&(member, _)| Some(member) == holder).map(|(_, count)| count);
        HostView {
            address: self.fleet.hosts[host].clone(),
            answers: match *self.readings[host] {
                Reading::Awaited => None,
                Reading::Answer { .. } => Some(true),
                Reading::Silence { .. } => Some(false),
            },
            first_bus: buses.first().copied().unwrap_or(0),
            buses: buses.len(),
            holder,
            failures_tolerated: own_count.or(counts().map(|(_, count)| count).min()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_controller::Status;
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_model::DeviceId;
    use feederwide_node::devices::{Delivery, DeviceStatus};

    #[test]
    fn what_is_measured_to_be_wrong_or_only_assumed_to_be_right_is_a_problem() {
        let case = generate(&Recipe { buses: 2, depth: 1, sessions: 1, ..Recipe::default() }).unwrap();
        let site = &case.sites()[1];
        let applied = r#"{"session":1,"age_s":1,"is_provisional":false,"is_unproved":false,"left_out":[7,8],"assumed":[8]}"#;
        let mut status = Status::without_controller(site, SessionId::from((0, Session(1))));
        status.applied = serde_json::from_str(applied).unwrap();
        let mut status = BusStatus::new(site, status, Vec::new());
        status.devices.push(DeviceStatus {
            device: DeviceId(9),
            delivery: Some(Delivery::Unverified),
            ..Default::default()
        });
        status.beyond_limit = Some("1.12 pu".to_owned());
        let (snapshot, asked) =
            (Box::new(Snapshot { node: Default::default(), buses: vec![status] }), Instant::now());
        let fleet = Fleet {
            network: case.network().clone(),
            hosts: vec![String::new()],
            home_of: vec![0; 2],
            period: None,
        };
        let Problems { devices, unverified, buses, .. } =
            View::of(&fleet, &[Arc::new(Reading::Answer { snapshot, asked })], asked, UnixTime::default(), 0)
                .problems;
        assert_eq!(Vec::from_iter(devices.listed.iter().map(|it| it.why.contains("assumed"))), [false, true]);
        assert!(
            unverified.listed[0].what.starts_with("device 9 ") && buses.listed[0].why.contains("1.12 pu")
        );
    }

    #[test]
    fn a_mistyped_number_does_not_stay_the_newest_session() {
        let case = generate(&Recipe { buses: 2, depth: 1, sessions: 1, ..Recipe::default() }).unwrap();
        let sessions = [(1000, Session(7000)), (301_000, Session(8))].map(SessionId::from);
        let status =
            |(site, session)| BusStatus::new(site, Status::without_controller(site, session), Vec::new());
        let buses = case.sites().iter().zip(sessions).map(status).collect();
        let (snapshot, asked) = (Box::new(Snapshot { node: Default::default(), buses }), Instant::now());
        let fleet = Fleet {
            network: case.network().clone(),
            hosts: vec![String::new()],
            home_of: vec![0; 2],
            period: None,
        };
        let view =
            View::of(&fleet, &[Arc::new(Reading::Answer { snapshot, asked })], asked, UnixTime::default(), 0);
        assert_eq!((view.trees[0].session, view.states), (Session(8), vec!["behind", "in_doubt"]));
    }
}
