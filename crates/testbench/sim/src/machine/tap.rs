//! What the simulator sees inside a host's controllers, and the bugs that it plants around them.

use super::faults::meant;
use super::inspector::Inspector;
use super::{Bus, Disk};
use crate::Bug;
use crate::log::{HostEvent, Observation};
use feederwide_controller::{Action, Controller, ForecastError, ForecastKind, Slot};
use feederwide_host::Tap;
use feederwide_model::{BusId, Port, Session, Site};

/// Buses are known by their places among the machine's.
#[derive(Default)]
pub(crate) struct Probe {
    buses: Vec<Watched>,
    is_inspecting: bool,
    bug: Option<Bug>,
    /// The controllers that have booted since the machine last looked, and likewise for the next two.
    pub booted: Vec<usize>,
    pub seen: Vec<(usize, HostEvent)>,
    pub solves: u64,
}

struct Watched {
    bus: BusId,
    /// As the case has them, by which the checks count ports.
    neighbours: Vec<BusId>,
    inspector: Option<Box<Inspector>>,
    solves: u64,
    /// The newest session in which the solver ran faster than usual, and its fastest time scale in it.
    sped_up: (Session, u32),
}

impl Probe {
    pub fn new(buses: &[Bus], bug: Option<Bug>) -> Self {
        let mut probe = Self { bug, ..Self::default() };
        for (place, own) in buses.iter().enumerate() {
            let inspector = own.saved_iterates.clone().map(|saved| Box::new(Inspector::new(saved)));
            probe.is_inspecting |= inspector.is_some();
            probe.buses.push(Watched {
                bus: own.id,
                neighbours: own.neighbours.clone(),
                inspector,
                solves: 0,
                sped_up: (Session(0), 1),
            });
            probe.look_at_disk(place, &own.disk);
        }
        probe
    }

    pub(super) fn look_at_disk(&mut self, place: usize, disk: &Disk) {
        if let Some(inspector) = &mut self.buses[place].inspector {
            inspector.on_disk = disk.contents().get(&Slot::Iterate).cloned();
        }
    }

    /// The bundle lacks this bus.
    pub(super) fn abandon_disk(&mut self, place: usize, disk: &Disk) {
        if let Some(inspector) = &mut self.buses[place].inspector {
            inspector.abandoned = disk.versions(Slot::Iterate).cloned().collect();
        }
    }

    /// Returns the bus's place.
    fn inspect(&mut self, site: &Site, look: impl FnOnce(&mut Inspector)) -> usize {
        let place = self.buses.binary_search_by_key(&site.bus, |own| own.bus).expect("every bus is watched");
        if let Watched { inspector: Some(inspector), neighbours, .. } = &mut self.buses[place] {
            look(inspector);
            let renumber = |port: &mut Port| {
                let found = neighbours.iter().position(|&other| other == site.neighbours[*port]);
                *port = found.expect("no fault adds a line");
            };
            for mut seen in inspector.observations.drain(..) {
                match &mut seen {
                    Observation::Booted { ports, .. } => ports.iter_mut().for_each(renumber),
                    Observation::Said(port, _) | Observation::Heard(port, _) => renumber(port),
                    Observation::Wrong(..) => {}
                }
                self.seen.push((place, HostEvent::Observation(seen)));
            }
        }
        place
    }
}

impl Tap for Probe {
    fn boot(
        &mut self,
        site: &Site,
        mut saved: Vec<(Slot, Vec<u8>)>,
        boot: impl FnOnce(Vec<(Slot, Vec<u8>)>) -> Controller,
    ) -> Controller {
        if let Some(Bug::Boot(tamper)) = self.bug {
            tamper(&mut saved);
        }
        let controller = boot(saved);
        let place = self.inspect(site, |inspector| inspector.booted(&controller, site));
        self.buses[place].solves = 0;
        self.booted.push(place);
        controller
    }

    fn given_forecast(
        &mut self,
        site: &Site,
        kind: ForecastKind,
        session: Session,
        refusal: Option<&ForecastError>,
    ) {
        // One that is refused as being from the future waits, as a provisional one does.
        let is_early =
            refusal.is_some_and(|why| matches!(why, ForecastError::FromTheFuture(_)) || why.awaits_clocks());
        // So does one whose number the bus has had with another time of issue, or would have had but for a typo.
        let is_namesake = match refusal {
            Some(&ForecastError::Stale { given, current }) => given != current && meant(given) == current,
            _ => matches!(refusal, Some(ForecastError::Conflicting(_))),
        };
        let (must_take, session) = (kind == ForecastKind::Real && !is_early && !is_namesake, meant(session));
        let place = self.inspect(site, |inspector| {
            if must_take { inspector.given_forecast(session) } else { inspector.given_provisional(session) }
        });
        self.seen.extend(refusal.map(|why| (place, HostEvent::Refused(session, why.clone()))));
    }

    fn given_datagram(&mut self, site: &Site, controller: &Controller, port: Port) {
        if self.is_inspecting {
            self.inspect(site, |inspector| inspector.given_datagram(controller, port));
        }
    }

    fn polled(&mut self, site: &Site, controller: &Controller, actions: &mut Vec<Action>) {
        if let Some(Bug::Actions(tamper)) = self.bug {
            tamper(site, actions);
        }
        let place = self.inspect(site, |inspector| inspector.polled(controller, actions));
        let watched = &mut self.buses[place];
        self.solves += controller.solves() - std::mem::replace(&mut watched.solves, controller.solves());
        let (session, time_scale) = (meant(controller.iterate().0), controller.time_scale());
        if time_scale > 1 && (session, time_scale) > watched.sped_up {
            watched.sped_up = (session, time_scale);
            self.seen.push((place, HostEvent::SpedUp(session, time_scale)));
        }
    }
}
