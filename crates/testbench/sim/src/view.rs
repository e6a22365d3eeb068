//! Looking at a run while it goes on, as a status client looks at real nodes.

use crate::engine::Engine;
use crate::log::Entry;
use crate::machine::Machine;
use feederwide_model::{HostId, Instant};
use std::collections::BTreeMap;
use std::time::Duration;

/// The virtual time between two looks.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What a machine with standbys says of itself.
pub struct MachineStatus {
    /// Its leases.
    pub failover: feederwide_failover::Status,
    /// The controllers that it runs.
    pub buses: Vec<feederwide_controller::Status>,
}

/// Is given the virtual time since the first boot, and the machines that are neither dead nor frozen. The run waits
/// for it. Only a run with standbys has machines.
pub type Viewer<'a> = &'a mut dyn FnMut(Duration, BTreeMap<HostId, MachineStatus>);

/// Does as [`Engine::run_until`] does, but stops for each look of the viewer.
pub(crate) fn run_until(engine: &mut Engine, end: Instant, viewer: &mut Option<Viewer>) -> Vec<Entry> {
    let Some(viewer) = viewer else { return engine.run_until(end) };
    let mut log = Vec::new();
    while engine.now() < end {
        log.extend(engine.run_until(end.min(engine.now() + LOOK_EVERY)));
        viewer(engine.now() - Instant::default(), look(engine));
    }
    log
}

fn look(engine: &mut Engine) -> BTreeMap<HostId, MachineStatus> {
    let now = engine.now();
    let look_at = |machine: &Machine| {
        let failover = machine.status(now)?.failover?;
        Some((failover.host, MachineStatus { failover, buses: machine.controllers(now).collect() }))
    };
    engine.machines().filter_map(look_at).collect()
}
