//! `feederwided status`

use crate::access::{Access, WITHHELD};
use crate::exit::Exit;
use crate::output::{self, Format};
use anyhow::Result;
use feederwide_client::{Client, Snapshot, ask_all};
use feederwide_controller::Phase;
use feederwide_model::{BusId, DeviceId, HostId, Session};
use feederwide_node::devices::{Delivery, DeviceState};
use feederwide_node::{BusStatus, Endpoint};
use serde::Serialize;
use std::collections::BTreeMap;

/// Which nodes to ask, and what to show.
#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if a node does not answer, or anything on one has a problem.")]
pub struct Args {
    /// The nodes' APIs, each as `host` or `host:port`.
    #[arg(default_value = "127.0.0.1")]
    nodes: Vec<Endpoint>,
    /// What to show a row for.
    #[arg(long, value_enum, default_value_t = View::Nodes)]
    show: View,
    #[command(flatten)]
    access: Access,
    /// How to print the rows.
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum View {
    Nodes,
    Buses,
    Links,
    Devices,
    /// The sensors that are not believed, and what the measurements say is wrong with the records.
    Findings,
    /// With standbys: who runs the buses of each host that these nodes can run.
    Shards,
}

/// Asks the nodes, and prints their answers.
pub fn run(args: &Args) -> Result<Exit> {
    let hosts = &args.nodes;
    let clients = args.access.clients(None, &Vec::from_iter(hosts.iter().map(Endpoint::to_string)))?;
    let mut snapshots = Vec::new();
    for (host, answer) in hosts.iter().zip(ask_all(clients, Client::snapshot)?) {
        match answer {
            Ok(snapshot) => snapshots.push(snapshot),
            Err(error) => output::progress(&format!("{host} does not answer: {error:#}")),
        }
    }
    let buses = || snapshots.iter().flat_map(|snapshot| &snapshot.buses);
    match args.show {
        View::Nodes => output::print(&Vec::from_iter(snapshots.iter().map(NodeRow::of)), args.format),
        View::Buses => output::print(&Vec::from_iter(buses().map(BusRow::of)), args.format),
        View::Links => output::print(&Vec::from_iter(buses().flat_map(LinkRow::all_of)), args.format),
        View::Devices => output::print(&Vec::from_iter(buses().flat_map(DeviceRow::all_of)), args.format),
        View::Findings => output::print(&Vec::from_iter(buses().flat_map(FindingRow::all_of)), args.format),
        View::Shards => {
            output::print(&Vec::from_iter(snapshots.iter().flat_map(ShardRow::all_of)), args.format)
        }
    }?;
    if snapshots.iter().any(Snapshot::is_withheld) {
        output::progress(WITHHELD);
    }
    let is_well = snapshots.len() == hosts.len() && snapshots.iter().all(|node| node.problem().is_none());
    Ok(if is_well { Exit::Success } else { Exit::CheckFailed })
}

#[derive(Serialize)]
struct FindingRow {
    bus: BusId,
    finding: String,
}

impl FindingRow {
    fn all_of(bus: &BusStatus) -> impl Iterator<Item = Self> {
        bus.findings().map(|finding| Self { bus: bus.bus, finding })
    }
}

#[derive(Serialize)]
struct NodeRow<'a> {
    node: &'a str,
    version: &'a str,
    commit: &'a str,
    wire: u8,
    store: u32,
    session: Session,
    phases: String,
    applied_age_s: Option<f64>,
    unproved: Option<String>,
    exceeded_limits: usize,
    links_down: usize,
    problem: Option<String>,
}

impl<'a> NodeRow<'a> {
    fn of(snapshot: &'a Snapshot) -> Self {
        let Snapshot { node, buses } = snapshot;
        let phases = node.phases.iter().map(|(phase, count)| format!("{count} {}", <&str>::from(phase)));
        Self {
            node: &node.name,
            version: &node.version,
            commit: &node.commit,
            wire: node.wire_version,
            store: node.store_version,
            session: node.session,
            phases: Vec::from_iter(phases).join(", "),
            applied_age_s: buses.iter().filter_map(|bus| Some(bus.applied.as_ref()?.age_s)).reduce(f64::max),
            unproved: buses.iter().find_map(unproved_gap),
            exceeded_limits: node.exceeded_limits,
            links_down: node.links_down,
            problem: snapshot.problem(),
        }
    }
}

#[derive(Serialize)]
struct ShardRow<'a> {
    node: &'a str,
    host: HostId,
    home: HostId,
    holder: Option<HostId>,
    failures_tolerated: usize,
}

impl<'a> ShardRow<'a> {
    fn all_of(Snapshot { node, .. }: &'a Snapshot) -> impl Iterator<Item = Self> {
        node.failover.iter().flat_map(|failover| {
            failover.shards.iter().filter_map(|shard| {
                let (host, failures_tolerated) = (failover.host, shard.failures_tolerated?);
                Some(Self {
                    node: &node.name,
                    host,
                    home: shard.home,
                    holder: shard.holder,
                    failures_tolerated,
                })
            })
        })
    }
}

#[derive(Serialize)]
struct BusRow<'a> {
    bus: BusId,
    centre: Option<bool>,
    session: Session,
    phase: Phase,
    residual: Option<f64>,
    applied: Option<Session>,
    applied_age_s: Option<f64>,
    unproved: Option<String>,
    exceeded: Option<String>,
    reason: Option<&'a str>,
    proof_void: Option<&'a str>,
    beyond_limit: Option<&'a str>,
}

impl<'a> BusRow<'a> {
    fn of(bus: &'a BusStatus) -> Self {
        Self {
            bus: bus.bus,
            centre: bus.is_centre,
            session: bus.session,
            phase: bus.phase,
            residual: bus.residual,
            applied: bus.applied.as_ref().map(|applied| applied.session),
            applied_age_s: bus.applied.as_ref().map(|applied| applied.age_s),
            unproved: unproved_gap(bus),
            exceeded: bus.exceeded(),
            reason: bus.reason.as_deref(),
            proof_void: bus.proof_void.as_deref(),
            beyond_limit: bus.beyond_limit.as_deref(),
        }
    }
}

/// If the bus applies setpoints that are safe but unproved, what was proved of their cost.
fn unproved_gap(bus: &BusStatus) -> Option<String> {
    let applied = bus.committed().filter(|applied| applied.is_unproved)?;
    Some(applied.gap_share.map_or("no bound".to_owned(), |share| format!("within {:.2}%", 100.0 * share)))
}

#[derive(Serialize)]
struct LinkRow {
    bus: BusId,
    neighbour: BusId,
    up: bool,
    suspect: bool,
    silent_s: Option<f64>,
    delay_ms: Option<f64>,
    loss_share: f64,
    unauthentic: u64,
}

impl LinkRow {
    fn all_of(bus: &BusStatus) -> impl Iterator<Item = Self> {
        bus.links.iter().map(|link| Self {
            bus: bus.bus,
            neighbour: link.neighbour,
            up: link.up,
            suspect: link.suspect,
            silent_s: link.silent_s,
            delay_ms: link.delay_ms,
            loss_share: link.loss_share,
            unauthentic: link.counters.unauthentic,
        })
    }
}

#[derive(Default, Serialize)]
struct DeviceRow<'a> {
    device: DeviceId,
    bus: BusId,
    p_kw: Option<f64>,
    q_kvar: Option<f64>,
    left_out: bool,
    step_kw: Option<f64>,
    state: Option<DeviceState>,
    problem: Option<&'a str>,
    delivery: Option<Delivery>,
}

impl<'a> DeviceRow<'a> {
    /// A device that has neither a setpoint nor a driver has nothing to show.
    fn all_of(bus: &'a BusStatus) -> impl Iterator<Item = Self> {
        let mut rows = BTreeMap::new();
        let blank = |device| Self { device, bus: bus.bus, ..Self::default() };
        for setpoint in bus.applied.iter().flat_map(|applied| &applied.setpoints) {
            let (p_kw, q_kvar) = (Some(setpoint.p_kw), Some(setpoint.q_kvar));
            rows.insert(setpoint.device, Self { p_kw, q_kvar, ..blank(setpoint.device) });
        }
        for &device in bus.committed().into_iter().flat_map(|applied| &applied.left_out) {
            rows.insert(device, Self { left_out: true, ..blank(device) });
        }
        for status in &bus.devices {
            let row = rows.entry(status.device).or_insert(blank(status.device));
            (row.step_kw, row.state) = (status.step_kw, Some(status.state));
            let problems = [&status.problem, &status.delivery_problem, &status.fallback_problem];
            (row.problem, row.delivery) = (problems.into_iter().find_map(Option::as_deref), status.delivery);
        }
        rows.into_values()
    }
}
