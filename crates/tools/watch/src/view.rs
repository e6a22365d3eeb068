//! From each host's newest answer to one summary of the fleet. Buses are named by their indices in the page's data.

use crate::chosen::Chosen;
use crate::poll::Reading;
use crate::problems::Problems;
use crate::trees::TreeView;
use feederwide_controller::{Cause, Phase};
use feederwide_failover::ShardStatus;
use feederwide_grid::Network;
use feederwide_model::{HostId, SessionId, UnixTime};
use feederwide_node::{Powers, Standing, Summary};
use serde::Serialize;
use std::cmp::Reverse;
use std::ops::{Add, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// What was provisioned, as opposed to what the nodes say. Hosts are numbered from 0 in the order of their list.
pub struct Fleet {
    pub network: Network,
    /// By host, its address.
    pub hosts: Vec<String>,
    /// By bus index, the host that it was provisioned on. A list of hosts that names no buses leaves several such cuts open.
    pub cuts: Vec<Arc<[usize]>>,
    /// The time from one forecast to the next, unless the fleet runs on a virtual clock.
    pub period: Option<Duration>,
}

/// The fleet at one moment. What it has by bus is sent only for the [buses that are asked for](Self::showing).
#[derive(Serialize)]
pub struct View {
    /// Differs for each run of the server. A page from an earlier run may show another case, and so reloads itself.
    pub instance: u64,
    /// This machine's time, unless the fleet runs on a virtual clock.
    pub unix_ms: Option<i64>,
    /// By bus: its phase, `behind` if it has not heard of its tree's newest session, or `unknown` if no host reports it.
    #[serde(skip)]
    pub states: Vec<&'static str>,
    /// By bus: the host that reports it, or else its home.
    #[serde(skip)]
    pub host_of: Vec<usize>,
    /// By bus: its home.
    #[serde(skip)]
    home_of: Arc<[usize]>,
    /// What is planned and measured, by the index of each bus that has any such figure.
    #[serde(skip)]
    figures: Vec<(usize, Powers)>,
    /// By host.
    #[serde(skip)]
    pub readings: Vec<Arc<Reading>>,
    pub powers: Powers,
    pub trees: Vec<TreeView>,
    /// Their indices, the worst first.
    pub tree_order: Vec<usize>,
    /// The index of the tree whose outcome is the worst, unless all are well or under way.
    pub worst_tree: Option<usize>,
    pub hosts: Vec<HostView>,
    pub problems: Problems,
    /// The age of the oldest answer that all this rests on.
    pub oldest_answer_s: Option<f64>,
}

/// The content of `/view.json`.
#[derive(Serialize)]
pub struct Showing<'a> {
    #[serde(flatten)]
    view: &'a View,
    first_bus: usize,
    states: &'a [&'static str],
    host_of: &'a [usize],
    home_of: &'a [usize],
    figures: Vec<String>,
    chosen: Option<Chosen<'a>>,
}

/// One host, and the shard that was provisioned on it.
#[derive(Serialize)]
pub struct HostView {
    pub address: String,
    /// Nothing until the first question to it has an outcome.
    pub answers: Option<bool>,
    /// In the tree that has most of its buses.
    pub first_bus: usize,
    /// A host has none if it is retired, or if none of them has supply. The page then leaves it out.
    pub buses: usize,
    /// The host that runs the shard, if any is known to.
    pub holder: Option<usize>,
    /// With standbys: how many more hosts may fail without stopping the shard.
    pub failures_tolerated: Option<usize>,
    /// How many of the devices that it drives are under an operator's order.
    pub ordered_devices: usize,
    /// Whether it leaves out its links and setpoints, for want of a token.
    pub is_withheld: bool,
}

/// The hosts' answers, sorted by what they are about.
pub struct Answers<'a> {
    pub fleet: &'a Fleet,
    /// By host.
    pub readings: &'a [Arc<Reading>],
    /// The cut that fits them best.
    pub home_of: &'a Arc<[usize]>,
    /// By bus index: the host that runs it, and what that host says of it.
    pub buses: Vec<Option<(usize, &'a Standing)>>,
    /// By home: what each member of the shard's group says of it.
    pub shards: Vec<Vec<(usize, &'a ShardStatus)>>,
}

impl View {
    /// The one that follows the view `before`.
    pub fn of(
        fleet: &Fleet,
        readings: &[Arc<Reading>],
        before: Option<&Self>,
        now: Instant,
        wall: UnixTime,
    ) -> Self {
        let (answers, network) = (Answers::sort(fleet, readings), &fleet.network);
        let tree_view = |(nth, tree)| answers.tree_view(tree, before.map(|before| &before.trees[nth]), wall);
        let mut trees: Vec<TreeView> = network.trees().iter().enumerate().map(tree_view).collect();
        let mut buses_of = vec![Vec::new(); readings.len()];
        answers.home_of.iter().enumerate().for_each(|(bus, &home)| buses_of[home].push(bus));
        let hosts: Vec<_> =
            (0..readings.len()).map(|host| answers.host_view(host, &buses_of[host])).collect();
        let (mut states, mut host_of) = (Vec::new(), Vec::new());
        for (bus, report) in answers.buses.iter().enumerate() {
            let tree = &mut trees[network.tree_of(bus)];
            let state = report.map_or("unknown", |(_, it)| {
                phase_in(it, tree.newest)
                    .map_or("behind", |phase| if it.is_buffer { "buffering" } else { phase.into() })
            });
            *tree.counts.entry(state).or_default() += 1;
            states.push(state);
            host_of.push(report.map_or(answers.home_of[bus], |(host, _)| host));
        }
        let figures =
            answers.summaries().flat_map(|(host, summary)| summary.figures.iter().map(move |it| (host, it)));
        let figures = Vec::from_iter(
            figures.filter_map(|(host, &(bus, powers))| Some((answers.reported_by(host, bus)?, powers))),
        );
        let mut tree_order = Vec::from_iter(0..trees.len());
        tree_order.sort_by_cached_key(|&nth| {
            let unserved = trees[nth].served.map(|served| served.reachable - served.devices);
            let homes = &answers.home_of[network.trees()[nth].buses.clone()];
            let has_lost_a_host = homes.iter().any(|&home| hosts[home].answers == Some(false));
            Reverse((trees[nth].outcome, unserved, has_lost_a_host, homes.len()))
        });
        let problems = Problems::find(&answers, &trees, &tree_order, &hosts, now);
        let oldest = readings.iter().filter_map(|reading| reading.asked()).min();
        Self {
            instance: before.map_or(wall.as_micros().cast_unsigned(), |before| before.instance),
            unix_ms: fleet.period.map(|_| wall.as_micros() / 1000),
            states,
            host_of,
            readings: readings.to_vec(),
            home_of: Arc::clone(answers.home_of),
            powers: figures.iter().map(|&(_, powers)| powers).fold(Powers::default(), together),
            figures,
            oldest_answer_s: oldest.map(|asked| (now - asked).as_secs_f64()),
            worst_tree: problems.sessions.listed.first().map(|worst| network.tree_of(worst.bus)),
            problems,
            trees,
            tree_order,
            hosts,
        }
    }

    pub fn showing<'a>(&'a self, buses: Range<usize>, chosen: Option<Chosen<'a>>) -> Showing<'a> {
        let mut figures = vec![String::new(); buses.len()];
        for (bus, powers) in self.figures.iter().filter(|(bus, _)| buses.contains(bus)) {
            figures[bus - buses.start] = in_words(powers);
        }
        let (states, host_of) = (&self.states[buses.clone()], &self.host_of[buses.clone()]);
        Showing {
            view: self,
            first_bus: buses.start,
            states,
            host_of,
            home_of: &self.home_of[buses],
            chosen,
            figures,
        }
    }
}

fn together(a: Powers, b: Powers) -> Powers {
    let both =
        |a: Option<f64>, b: Option<f64>, join: fn(f64, f64) -> f64| a.into_iter().chain(b).reduce(join);
    Powers {
        planned_kw: both(a.planned_kw, b.planned_kw, f64::add),
        measured_kw: both(a.measured_kw, b.measured_kw, f64::add),
        curtailed_kw: both(a.curtailed_kw, b.curtailed_kw, f64::add),
        shedding_devices: a.shedding_devices.saturating_add(b.shedding_devices),
        lowest_v_pu: both(a.lowest_v_pu, b.lowest_v_pu, f64::min),
        highest_v_pu: both(a.highest_v_pu, b.highest_v_pu, f64::max),
        highest_loading_share: both(a.highest_loading_share, b.highest_loading_share, f64::max),
    }
}

fn in_words(powers: &Powers) -> String {
    let figures = [
        powers.planned_kw.map(|kw| format!("{kw:.1} kW planned")),
        powers.measured_kw.map(|kw| format!("{kw:.1} kW measured")),
        powers.curtailed_kw.filter(|&kw| kw >= 0.05).map(|kw| format!("{kw:.1} kW curtailed")),
        powers.highest_v_pu.map(|v_pu| format!("{v_pu:.3} pu")),
        powers.highest_loading_share.map(|share| format!("line at {:.0}%", 100.0 * share)),
    ];
    Vec::from_iter(figures.into_iter().flatten()).join(", ")
}

/// A bus that is still `applied` in an older session must not look as if it had applied the newest one.
pub fn phase_in(standing: &Standing, newest: SessionId) -> Option<Phase> {
    let is_taking_part = !matches!(standing.phase, Phase::Joining | Phase::Displaced);
    (!is_taking_part || SessionId::from(standing.session) == newest).then_some(standing.phase)
}

impl<'a> Answers<'a> {
    fn sort(fleet: &'a Fleet, readings: &'a [Arc<Reading>]) -> Self {
        let (buses, shards) = (vec![None; fleet.network.sites().len()], vec![Vec::new(); readings.len()]);
        let mut answers = Self { fleet, readings, home_of: &fleet.cuts[0], buses, shards };
        // Around a takeover two hosts can report one bus, in answers of different ages. The later one is right.
        let rank = |(host, it): (usize, &Standing)| {
            let has_no_lease = it.phase == Phase::InDoubt && matches!(it.obstacle, Some((Cause::NoLease, _)));
            (it.phase != Phase::Displaced && !has_no_lease, readings[host].asked())
        };
        for (host, summary) in answers.summaries() {
            for (bus, standing) in summary.buses() {
                let Some(bus) = fleet.network.bus_index(bus) else { continue };
                if answers.buses[bus].is_none_or(|other| rank(other) < rank((host, standing))) {
                    answers.buses[bus] = Some((host, standing));
                }
            }
            for shard in summary.node.failover.iter().flat_map(|failover| &failover.shards) {
                if let Some(reports) = answers.shards.get_mut(shard.home.0 as usize) {
                    reports.push((host, shard));
                }
            }
        }
        let misplaced = |cut: &&Arc<[usize]>| {
            answers
                .buses
                .iter()
                .zip(cut.iter())
                .filter(|(report, home)| report.is_some_and(|it| it.0 != **home))
                .count()
        };
        Self { home_of: fleet.cuts.iter().min_by_key(misplaced).unwrap_or(answers.home_of), ..answers }
    }

    /// The hosts that answer.
    pub fn summaries(&self) -> impl Iterator<Item = (usize, &'a Summary)> + use<'a> {
        self.readings.iter().enumerate().filter_map(|(host, reading)| Some((host, reading.summary()?)))
    }

    /// The index of a bus, if it is this host's word on it that counts.
    pub fn reported_by(&self, host: usize, bus: feederwide_model::BusId) -> Option<usize> {
        self.fleet
            .network
            .bus_index(bus)
            .filter(|&bus| self.buses[bus].is_some_and(|(other, _)| other == host))
    }

    /// A retired host has no address, and is never asked.
    pub fn has_asked_all(&self) -> bool {
        let mut hosts = self.readings.iter().zip(&self.fleet.hosts);
        hosts.all(|(reading, address)| address.is_empty() || !matches!(**reading, Reading::Awaited))
    }

    pub fn is_withheld(&self, host: usize) -> bool {
        self.readings[host].summary().is_some_and(|it| it.node.is_withheld)
    }

    fn host_view(&self, host: usize, buses: &[usize]) -> HostView {
        let group = &self.shards[host];
        let claimants = group.iter().filter(|&&(member, shard)| shard.holder == Some(HostId(member as u32)));
        let claimant =
            claimants.map(|&(member, _)| member).max_by_key(|&member| self.readings[member].asked());
        let without_standbys =
            self.readings[host].summary().filter(|it| it.node.failover.is_none()).map(|_| host);
        // If the holder itself does not answer, the others of its group still know who it is.
        let named = group.iter().filter_map(|&(member, shard)| Some((member, shard.holder?.0 as usize)));
        let named =
            named.filter(|&(_, holder)| self.readings.get(holder).is_some_and(|it| it.summary().is_none()));
        let holder = without_standbys
            .or(claimant)
            .or(named.max_by_key(|&(member, _)| self.readings[member].asked()).map(|(_, it)| it));
        // A standby that is cut off counts all the others as failed, so the holder's own count comes first.
        let counts = || group.iter().filter_map(|&(member, shard)| Some((member, shard.failures_tolerated?)));
        let own_count = counts().find(|&(member, _)| Some(member) == holder).map(|(_, count)| count);
        let by_tree = buses.chunk_by(|&a, &b| self.fleet.network.tree_of(a) == self.fleet.network.tree_of(b));
        HostView {
            address: self.fleet.hosts[host].clone(),
            answers: match *self.readings[host] {
                Reading::Awaited => None,
                Reading::Answer { .. } => Some(true),
                Reading::Silence { .. } => Some(false),
            },
            first_bus: by_tree.max_by_key(|own| own.len()).map_or(0, |own| own[0]),
            buses: buses.len(),
            holder,
            ordered_devices: self.readings[host].summary().map_or(0, |it| it.node.ordered_devices),
            is_withheld: self.is_withheld(host),
            failures_tolerated: own_count.or(counts().map(|(_, count)| count).min()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_client::Snapshot;
    use feederwide_controller::Status;
    use feederwide_grid::Case;
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_model::{DeviceId, Session, Site};
    use feederwide_node::BusStatus;
    use feederwide_node::devices::{Delivery, DeviceStatus};

    fn view_of(case: &Case, buses: Vec<BusStatus>, before: Option<&View>, wall_s: i64) -> View {
        let (cuts, period) = (vec![vec![0; case.sites().len()].into()], Some(Duration::from_secs(300)));
        let fleet = Fleet { network: case.network().clone(), hosts: vec![String::new()], cuts, period };
        let reading = Reading::of(Snapshot { node: Default::default(), buses }, Instant::now());
        View::of(
            &fleet,
            &[Arc::new(reading)],
            before,
            Instant::now(),
            UnixTime::from_micros(wall_s * 1_000_000),
        )
    }

    #[test]
    fn a_failure_outlasts_its_session_and_a_late_setpoint_is_not_served() {
        let case = generate(&Recipe { buses: 30, depth: 4, sessions: 1, ..Recipe::default() }).unwrap();
        let (devices, blamed) = (case.network().devices(), case.sites()[7].bus);
        let [lost, late] = [0, devices.len() - 1].map(|nth| devices[nth].1.id);
        let all = |session: u32, phase, without: &[DeviceId]| {
            let issued_ms = u64::from(session) * 300_000;
            let status = |site: &Site| {
                let mut status = Status::without_controller(site, (issued_ms, Session(session)).into());
                (status.phase, status.reason) =
                    (phase, Some(format!("the bus at fault is bus {blamed}, not bus 1")));
                let told = site.devices.iter().filter(|it| !without.contains(&it.id));
                let told = Vec::from_iter(
                    told.map(|it| serde_json::json!({"device": it.id, "p_kw": 1, "q_kvar": 0})),
                );
                let applied = serde_json::json!({
                    "session": session, "issued_unix_ms": issued_ms, "age_s": 1, "is_provisional": false,
                    "is_unproved": false, "left_out": [], "setpoints": told,
                });
                status.applied = (phase == Phase::Applied).then(|| serde_json::from_value(applied).unwrap());
                let silent =
                    DeviceStatus { device: lost, problem: Some("silent".into()), ..Default::default() };
                BusStatus::new(
                    site,
                    status,
                    Vec::from_iter(site.equipment().any(|it| it == lost).then_some(silent)),
                )
            };
            Vec::from_iter(case.sites().iter().map(status))
        };
        let served = |view: &View| view.trees[0].served.map(|it| (it.devices, it.reachable));
        let failed = view_of(&case, all(1, Phase::Failed, &[]), None, 361);
        assert_eq!(
            (served(&failed), failed.problems.sessions.listed[0].bus),
            (Some((0, devices.len() - 1)), 7)
        );
        let in_time = view_of(&case, all(2, Phase::Applied, &[lost, late]), Some(&failed), 630);
        let after = view_of(&case, all(2, Phase::Applied, &[lost]), Some(&in_time), 670);
        assert_eq!(served(&after), Some((devices.len() - 2, devices.len() - 1)));
        let tree = &after.trees[0];
        assert_eq!(tree.last_failure.as_ref().map(|it| (it.session, it.bus)), Some((Session(1), Some(7))));
        assert_eq!(
            (tree.last_applied.unwrap().unix_ms, tree.next_due_unix_ms),
            (Some(630_000), Some(900_000))
        );
    }

    #[test]
    fn a_session_in_doubt_is_remembered_unless_it_turns_out_to_be_applied() {
        let case = generate(&Recipe { buses: 2, depth: 1, sessions: 1, ..Recipe::default() }).unwrap();
        let all = |session: u32, phase| {
            let applied = serde_json::json!({
                "session": session, "issued_unix_ms": session, "age_s": 1, "is_provisional": false, "is_unproved": false, "left_out": [],
            });
            let status = |site: &Site| {
                let mut status = Status::without_controller(site, (session.into(), Session(session)).into());
                (status.phase, status.applied) =
                    (phase, serde_json::from_value(applied.clone()).ok().filter(|_| phase == Phase::Applied));
                BusStatus::new(site, status, Vec::new())
            };
            Vec::from_iter(case.sites().iter().map(status))
        };
        let in_doubt = view_of(&case, all(1, Phase::InDoubt), None, 1);
        let failure = |session| {
            let later = view_of(&case, all(session, Phase::Applied), Some(&in_doubt), 2);
            later.trees[0].last_failure.as_ref().map(|it| it.session)
        };
        assert_eq!([1, 2].map(failure), [None, Some(Session(1))]);
    }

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
        let Problems { devices, unverified, buses, .. } = view_of(&case, vec![status], None, 0).problems;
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
        let view = view_of(&case, buses, None, 0);
        assert_eq!((view.trees[0].session, view.states), (Session(8), vec!["behind", "in_doubt"]));
    }
}
