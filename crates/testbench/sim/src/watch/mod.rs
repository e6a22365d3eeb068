//! Checks that follow a run as it goes, on what its record cannot show. The record has checks of its own.

mod bridges;
mod devices;
mod iterates;
mod orders;
mod ranges;
mod sections;

pub(crate) use sections::SectionWatch;

use crate::holders::Standing;
use crate::log::{Entry, HostEvent, Observation};
use bridges::Bridges;
use devices::Devices;
use feederwide_controller::Order;
use feederwide_grid::Case;
use feederwide_model::{Instant, Session};
use feederwide_record::{Breach, OrderedCap, Promise};
use iterates::Iterates;
use orders::OrderWatch;
use ranges::Ranges;
use std::time::Duration;

/// One breach tends to bring many more, which tell nothing new.
const BREACHES_KEPT: usize = 20;

/// A promise, the session in which a bus broke it, and what that bus did.
type Violation = (Promise, Session, String);

pub(crate) struct Watch<'a> {
    case: &'a Case,
    devices: Devices<'a>,
    bridges: Bridges<'a>,
    iterates: Iterates<'a>,
    ranges: Ranges<'a>,
    pub orders: Vec<OrderWatch<'a>>,
    /// The time of the last entry.
    now: Instant,
    breaches: Vec<Breach>,
}

impl<'a> Watch<'a> {
    pub fn new(case: &'a Case, orders: Vec<OrderedCap>, revert: Duration) -> Self {
        let network = case.network();
        let orders =
            orders.into_iter().enumerate().map(|(place, order)| OrderWatch::new(network, place, order));
        Self {
            case,
            orders: orders.collect(),
            devices: Devices::new(network),
            iterates: Iterates::new(network),
            ranges: Ranges::new(network),
            bridges: Bridges::new(network, revert),
            now: Instant::default(),
            breaches: Vec::new(),
        }
    }

    pub fn see(&mut self, entry: &mut Entry, standing: Standing, is_switched_out: bool) {
        let obeyed = self.orders.iter_mut().try_for_each(|order| order.see(entry));
        let is_succeeded = standing != Standing::Holder;
        let checked = match &entry.what {
            &HostEvent::Observation(Observation::Said(port, said)) if is_succeeded => {
                self.iterates.see_former(entry.bus, port, said);
                Ok(())
            }
            HostEvent::Replaced(_) => {
                self.iterates.see_replaced(entry.bus);
                Ok(())
            }
            HostEvent::Observation(_) if is_succeeded => Ok(()),
            HostEvent::Observation(observation) => self.iterates.see(entry.bus, observation),
            HostEvent::Told(Order::Release) if is_switched_out => {
                self.devices.let_go(entry.bus);
                Ok(())
            }
            &HostEvent::Shed(device, Some(mw))
                if self.orders.iter().any(|order| order.explains(device, mw, entry.at.as_secs_f64())) =>
            {
                Ok(())
            }
            other => self.devices.see(entry.bus, other, is_succeeded),
        };
        self.now = entry.at;
        let in_range = self.ranges.see(entry);
        self.note(entry.bus, checked.and(obeyed).and(in_range));
        match entry.what {
            HostEvent::Device(device, mode) => {
                let checked = self.bridges.see(device, mode, entry.at);
                self.note(entry.bus, checked)
            }
            HostEvent::Shed(device, Some(shed_mw)) => self.bridges.see_shed(device, shed_mw),
            _ => {}
        }
    }

    pub fn finish(&mut self) -> Vec<Breach> {
        for (device, &(bus, _)) in self.case.network().devices().iter().enumerate() {
            self.note(bus, self.bridges.check_age(device, self.now));
        }
        std::mem::take(&mut self.breaches)
    }

    fn note(&mut self, bus: usize, checked: Result<(), Violation>) {
        if let Err((promise, session, what)) = checked
            && self.breaches.len() < BREACHES_KEPT
        {
            let (network, sites) = (self.case.network(), self.case.sites());
            let source = network.trees()[network.tree_of(bus)].source;
            let detail = format!("bus {} {what} at {:.6} s", sites[bus].bus, self.now.as_secs_f64());
            self.breaches.push(Breach { promise, source, session, detail });
        }
    }
}
