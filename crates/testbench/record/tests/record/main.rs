//! Records that are written by hand, and what the checks make of them.

mod left_out;
mod promises;
mod recording;
mod script;

use feederwide_model::BusId;
use feederwide_record::{Allowances, FaultTimes, Hit, Outage};

fn with_faults() -> Allowances {
    Allowances { faults: true, ..Allowances::default() }
}

/// One fault, which lasts a second.
fn with_fault(hit: Hit, bus: BusId, from_s: f64) -> Allowances {
    let by_bus = [(bus, vec![Outage { hit, from_s, until_s: Some(from_s + 1.0) }])].into();
    Allowances { fault_times: Some(FaultTimes { by_bus, ..FaultTimes::default() }), ..with_faults() }
}
