//! Records that are written by hand, and what the checks make of them.

mod left_out;
mod promises;
mod recording;
mod script;
mod timing;

use feederwide_model::{BusId, HostId};
use feederwide_record::{Allowances, FaultTimes, Hit, Outage, Shard};

fn with_faults() -> Allowances {
    Allowances { faults: true, ..Allowances::default() }
}

/// One fault, which lasts a second.
fn with_fault(hit: Hit, bus: BusId, from_s: f64) -> Allowances {
    let by_bus = [(
        bus,
        vec![Outage { hit, harm: Default::default(), device: None, from_s, until_s: Some(from_s + 1.0) }],
    )]
    .into();
    Allowances { fault_times: Some(FaultTimes { by_bus, ..FaultTimes::default() }), ..with_faults() }
}

/// Machine 0 is the home of the whole tree, and its group is machines 0 to 4. The `hit` machines, whose own buses are in
/// other trees, are down for a while.
fn with_standbys(hit: &[u32], span_s: std::ops::Range<f64>) -> Allowances {
    let shard = |home: u32| {
        let tree = Vec::from_iter(script::Script::new().case.sites().iter().map(|site| site.bus));
        let own = tree.into_iter().filter(|_| home == 0).chain([BusId(1000 + u64::from(home))]);
        Shard { home: HostId(home), buses: own.collect(), group: (home..home + 5).map(HostId).collect() }
    };
    let outage = Outage {
        hit: Hit::Machine,
        harm: Default::default(),
        device: None,
        from_s: span_s.start,
        until_s: Some(span_s.end),
    };
    let by_bus = hit.iter().map(|&home| (BusId(1000 + u64::from(home)), vec![outage])).collect();
    let times = FaultTimes { by_bus, shards: (0..9).map(shard).collect(), ..FaultTimes::default() };
    Allowances { fault_times: Some(times), ..with_faults() }
}
