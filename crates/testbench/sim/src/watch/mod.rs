//! Checks that follow a run as it goes, on what its record cannot show. The record has checks of its own.

mod devices;
mod iterates;

use crate::log::{Entry, HostEvent, Observation};
use devices::Devices;
use feederwide_grid::Case;
use feederwide_model::{HostId, Session};
use feederwide_record::{Breach, Promise};
use iterates::Iterates;

/// One breach tends to bring many more, which tell nothing new.
const BREACHES_KEPT: usize = 20;

/// A promise, the session in which a bus broke it, and what that bus did.
type Violation = (Promise, Session, String);

pub(crate) struct Watch<'a> {
    case: &'a Case,
    devices: Devices<'a>,
    iterates: Iterates<'a>,
    /// With standbys, the machine that has last gained each bus's lease.
    holders: Vec<Option<HostId>>,
    has_holder_ordered: Vec<bool>,
    pub breaches: Vec<Breach>,
}

impl<'a> Watch<'a> {
    pub fn new(case: &'a Case) -> Self {
        let network = case.network();
        Self {
            case,
            devices: Devices::new(network),
            iterates: Iterates::new(network),
            holders: vec![None; case.sites().len()],
            has_holder_ordered: vec![false; case.sites().len()],
            breaches: Vec::new(),
        }
    }

    pub fn see(&mut self, entry: &Entry) {
        if let HostEvent::LeaseGained { host, .. } = entry.what {
            (self.holders[entry.bus], self.has_holder_ordered[entry.bus]) = (Some(host), false);
        }
        let is_succeeded =
            entry.host.zip(self.holders[entry.bus]).is_some_and(|(host, holder)| host != holder);
        self.has_holder_ordered[entry.bus] |= !is_succeeded && matches!(entry.what, HostEvent::Told(_));
        let checked = match &entry.what {
            // A machine whose clock stood still runs on for a moment. It is judged by what neighbours and devices take.
            &HostEvent::Observation(Observation::Said(port, said)) if is_succeeded => {
                self.iterates.see_former(entry.bus, port, said);
                Ok(())
            }
            HostEvent::Observation(_) if is_succeeded => Ok(()),
            HostEvent::Told(_) if is_succeeded && self.has_holder_ordered[entry.bus] => Ok(()),
            HostEvent::Observation(observation) => self.iterates.see(entry.bus, observation),
            other => self.devices.see(entry.bus, other),
        };
        if let Err((promise, session, what)) = checked
            && self.breaches.len() < BREACHES_KEPT
        {
            let (network, sites) = (self.case.network(), self.case.sites());
            let source = network.trees()[network.tree_of(entry.bus)].source;
            let detail = format!("bus {} {what} at {:.6} s", sites[entry.bus].bus, entry.at.as_secs_f64());
            self.breaches.push(Breach { promise, source, session, detail });
        }
    }
}
