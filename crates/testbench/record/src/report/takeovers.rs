//! With standbys: each time that a host began to run a shard's buses, from the crashes and restarts in `events.csv`.

use crate::verify::{Change, History};
use feederwide_model::{BusId, HostId};
use serde::Serialize;
use std::collections::BTreeMap;

/// A host started the controllers of a shard, or of the part of it that lies in one tree.
#[derive(Debug, PartialEq, Serialize)]
pub struct Takeover {
    pub time_s: f64,
    host: HostId,
    /// The host that they were provisioned on, if the record says.
    home: Option<HostId>,
    /// The index of the first of the buses.
    bus: usize,
    buses: usize,
    /// What had stopped their controllers, and how much earlier.
    after: Option<(Change, f64)>,
    /// When this host stopped running them, if it did.
    until_s: Option<f64>,
}

/// Those in one tree, in order of time. The page gives its source the index `first_bus`.
pub fn find(history: &History, first_bus: usize, homes: &BTreeMap<BusId, HostId>) -> Vec<Takeover> {
    let mut takeovers: Vec<Takeover> = Vec::new();
    // By bus: what has stopped it and when, and the takeover under which it was last started.
    let (mut stopped, mut started_by) = (BTreeMap::new(), BTreeMap::<usize, usize>::new());
    for &(time_s, bus, change) in &history.changes {
        let (home, bus) = (homes.get(&history.bus_id(bus)).copied(), first_bus + bus);
        if !matches!(change, Change::Paused | Change::Restarted | Change::Resumed)
            && let Some(former) = started_by.remove(&bus)
        {
            takeovers[former].until_s.get_or_insert(time_s);
        }
        let outage = stopped.remove(&bus);
        let Change::StartedOn(host) = change else {
            stopped.extend(change.is_crash().then_some((bus, outage.unwrap_or((change, time_s)))));
            continue;
        };
        let is_same = |it: &Takeover| (it.host, it.home) == (host, home);
        let mut simultaneous = (0..takeovers.len()).rev().take_while(|&nth| takeovers[nth].time_s == time_s);
        let nth = simultaneous.find(|&nth| is_same(&takeovers[nth])).unwrap_or_else(|| {
            let after = outage.map(|(cause, since_s)| (cause, time_s - since_s));
            takeovers.push(Takeover { time_s, host, home, bus, buses: 0, after, until_s: None });
            takeovers.len() - 1
        });
        takeovers[nth].buses += 1;
        takeovers[nth].bus = takeovers[nth].bus.min(bus);
        started_by.insert(bus, nth);
    }
    takeovers
}
