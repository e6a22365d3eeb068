//! What a running node says of itself, and whether that is a problem.

use feederwide_controller::{Phase, Status};
use feederwide_node::{BusStatus, NodeStatus};

/// All that one node says of itself.
pub struct Snapshot {
    /// The node at a glance.
    pub node: NodeStatus,
    /// Its buses.
    pub buses: Vec<BusStatus>,
}

impl Snapshot {
    /// What on this node wants an operator's attention: the first cause, and whatever says that limits may be broken.
    pub fn problem(&self) -> Option<String> {
        let dangers = [void_proof, beyond_limit].map(|danger| self.buses.iter().find_map(danger));
        let all = [self.first_cause(), self.order_problem()].into_iter().chain(dangers).flatten();
        all.reduce(|some, more| format!("{some}; {more}"))
    }

    /// Causes come before their effects.
    fn first_cause(&self) -> Option<String> {
        let of_buses = [
            second_copy,
            device_problem,
            link_problem,
            session_problem,
            missing_forecast,
            lesser_device_problem,
        ];
        (!self.node.has_working_disk)
            .then(|| "its disk is full, or takes over 3 s to sync".to_owned())
            .or_else(|| self.version_problem())
            .or_else(|| self.failover_problem())
            .or_else(|| Some(format!("no connection to the broker: {}", self.node.broker_problem.as_ref()?)))
            .or_else(|| of_buses.iter().find_map(|problem| self.buses.iter().find_map(problem)))
            .or_else(|| self.links_problem())
    }

    /// Whether the node has left out its lines, limits and powers, for want of a token.
    pub fn is_withheld(&self) -> bool {
        self.buses.iter().any(|bus| bus.is_withheld)
    }

    /// Of a device whose controller does not run here, there is only the count.
    fn order_problem(&self) -> Option<String> {
        let count = self.node.noncompliant_devices;
        let counted = || (count > 0).then(|| format!("{count} devices have not complied with an order"));
        self.buses.iter().find_map(broken_order).or_else(counted)
    }

    /// Without a token, there is only the count.
    fn links_problem(&self) -> Option<String> {
        let count = self.node.links_down;
        let counted = || (count > 0).then(|| format!("{count} link ends do not hear their neighbours"));
        self.buses.iter().find_map(link_problem).or_else(counted)
    }

    /// The count outlasts an upgrade, so it matters only while somebody is not heard.
    fn version_problem(&self) -> Option<String> {
        let unheard = self.links_problem().or_else(|| self.failover_problem())?;
        let has_refused = self.node.datagrams.other_version > 0;
        has_refused.then(|| format!("{unheard}, and it has refused datagrams of another wire version"))
    }

    fn failover_problem(&self) -> Option<String> {
        let failover = self.node.failover.as_ref()?;
        let stopped = failover.stopped().map(|shard| format!("nobody runs the buses of host {}", shard.home));
        let standing_in = failover.standing_in().map(|shard| format!("it stands in for host {}", shard.home));
        let down = failover.hosts_down.iter().map(|host| format!("it does not hear host {host}"));
        stopped.chain(standing_in).chain(down).next()
    }
}

fn second_copy(bus: &BusStatus) -> Option<String> {
    (bus.phase == Phase::Displaced).then(|| "a second copy of this node has taken its place".to_owned())
}

fn device_problem(bus: &BusStatus) -> Option<String> {
    bus.devices
        .iter()
        .find_map(|status| Some(format!("device {}: {}", status.device, status.problem.as_ref()?)))
}

/// One that sessions allow for.
fn lesser_device_problem(bus: &BusStatus) -> Option<String> {
    bus.devices.iter().find_map(|status| {
        let problem = status.delivery_problem.as_ref().or(status.fallback_problem.as_ref())?;
        Some(format!("device {}: {problem}", status.device))
    })
}

fn broken_order(bus: &BusStatus) -> Option<String> {
    bus.devices.iter().find_map(|status| {
        let problem = feederwide_node::orders::noncompliance(status.order?.compliance)?;
        Some(format!("device {}: {problem}", status.device))
    })
}

fn void_proof(bus: &BusStatus) -> Option<String> {
    Some(format!("the proof is void at bus {}: {}", bus.bus, bus.proof_void.as_ref()?))
}

fn beyond_limit(bus: &BusStatus) -> Option<String> {
    Some(format!("a limit is broken at bus {}: {}", bus.bus, bus.beyond_limit.as_ref()?))
}

fn link_problem(bus: &BusStatus) -> Option<String> {
    let link = bus.links.iter().find(|link| !link.up)?;
    Some(format!("bus {} does not hear bus {}", bus.bus, link.neighbour))
}

fn session_problem(bus: &BusStatus) -> Option<String> {
    let Status { bus, session, phase, is_joining, reason, .. } = &bus.controller;
    match phase {
        _ if *is_joining => Some(format!("bus {bus} is still joining")),
        Phase::LocalControl => Some(format!("bus {bus} has lost its setpoints for session {session}")),
        Phase::Failed | Phase::InDoubt => {
            Some(format!("session {session}: {}", reason.as_deref().unwrap_or("its outcome is not known")))
        }
        _ => None,
    }
}

fn missing_forecast(bus: &BusStatus) -> Option<String> {
    let session = bus.committed().filter(|applied| applied.is_provisional)?.session;
    Some(format!("bus {} had no forecast for session {session}, and used its provisional one", bus.bus))
}
