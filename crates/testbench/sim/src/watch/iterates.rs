//! The fourth promise across each link: no iterate that a bus takes in is stale, and none that it sends is reset.

use super::Violation;
use crate::log::Observation;
use crate::machine::IterateDigest;
use feederwide_grid::Network;
use feederwide_model::{Port, Session};
use feederwide_record::Promise;
use std::collections::VecDeque;

pub(super) struct Iterates<'a> {
    network: &'a Network,
    buses: Vec<Bus>,
}

struct Bus {
    /// Whether its present incarnation has an iterate: one from its disk, or one that it has sent.
    is_warm: bool,
    /// The ports on which a neighbour could have told it an iterate when it booted without one, and has not.
    owed: Vec<Port>,
    /// For each port, what it has said since, and with, the last that the neighbour took in.
    said: Vec<VecDeque<IterateDigest>>,
    /// For each port, how many iterates its present incarnation has said, until the neighbour has taken one.
    said_since_boot: Vec<Option<usize>>,
}

impl<'a> Iterates<'a> {
    pub fn new(network: &'a Network) -> Self {
        let bus = |index| Bus {
            is_warm: false,
            owed: Vec::new(),
            said_since_boot: vec![Some(0); network.links(index).len()],
            said: vec![VecDeque::new(); network.links(index).len()],
        };
        Self { network, buses: (0..network.sites().len()).map(bus).collect() }
    }

    pub fn see(&mut self, bus: usize, observation: &Observation) -> Result<(), Violation> {
        let violation = |session: Session, what: &str| Err((Promise::Recovery, session, what.to_owned()));
        match *observation {
            Observation::Booted { ref ports, resumed } => self.boot(bus, ports, resumed),
            Observation::Said(port, iterate) => {
                let own = &mut self.buses[bus];
                own.is_warm = true;
                own.said[port].push_back(iterate);
                own.said_since_boot[port] = own.said_since_boot[port].map(|count| count + 1);
                if own.owed.iter().any(|&other| other != port) {
                    return violation(
                        iterate.0,
                        "sent reset values before it had heard its other neighbours",
                    );
                }
            }
            Observation::Heard(port, iterate) => {
                self.buses[bus].owed.retain(|&other| other != port);
                let (peer, peer_port) = self.network.links(bus)[port];
                let Bus { said, said_since_boot, .. } = &mut self.buses[peer];
                let said = &mut said[peer_port];
                let Some(position) = said.iter().position(|&one| one == iterate) else {
                    return violation(iterate.0, "took in an iterate that a newer one had replaced");
                };
                said.drain(..position);
                said_since_boot[peer_port].take_if(|count| said.len() <= *count);
            }
            Observation::Wrong(session, ref what) => return violation(session, what),
        }
        Ok(())
    }

    /// A former incarnation that is still running has said this. The neighbour may take it until it has taken anything
    /// from the present one.
    pub fn see_former(&mut self, bus: usize, port: Port, iterate: IterateDigest) {
        let Bus { said, said_since_boot, .. } = &mut self.buses[bus];
        if let Some(older) = said_since_boot[port].map(|count| said[port].len() - count) {
            said[port].insert(older, iterate);
        }
    }

    /// From now on the bus has a former incarnation that still runs, even if the new one is paused before it can boot.
    pub fn see_replaced(&mut self, bus: usize) {
        self.buses[bus].said_since_boot.fill(Some(0));
    }

    fn boot(&mut self, bus: usize, ports: &[Port], resumed: bool) {
        self.buses[bus].said_since_boot.fill(Some(0));
        let mut owed = Vec::new();
        for (port, &(peer, peer_port)) in self.network.links(bus).iter().enumerate() {
            let peer = &mut self.buses[peer];
            if !resumed {
                owed.extend((peer.is_warm && ports.contains(&port)).then_some(port));
                peer.owed.retain(|&other| other != peer_port);
            }
        }
        (self.buses[bus].is_warm, self.buses[bus].owed) = (resumed, owed);
    }
}

#[cfg(test)]
mod tests {
    use super::Observation::{Booted, Heard, Said};
    use super::*;
    use feederwide_grid::generate::{Recipe, Shape, generate};

    const OLD: IterateDigest = (Session(1), 10);
    const NEW: IterateDigest = (Session(1), 11);

    /// The position of the first violation on a chain of three buses.
    fn first_violation(observations: &[(usize, Observation)]) -> Option<usize> {
        let case =
            generate(&Recipe { buses: 3, shape: Shape::Chain, sessions: 1, ..Recipe::default() }).unwrap();
        let mut iterates = Iterates::new(case.network());
        observations.iter().position(|(bus, observation)| iterates.see(*bus, observation).is_err())
    }

    #[test]
    fn a_replayed_iterate_is_stale() {
        let story = [
            (0, Said(0, OLD)),
            (0, Said(0, NEW)),
            (1, Heard(0, OLD)),
            (1, Heard(0, NEW)),
            (1, Heard(0, OLD)),
        ];
        assert_eq!(first_violation(&story), Some(4));
    }

    #[test]
    fn a_wiped_bus_must_listen_before_it_speaks() {
        let wiped = || Booted { ports: vec![0, 1], resumed: false };
        assert_eq!(first_violation(&[(0, Said(0, OLD)), (1, wiped()), (1, Said(1, NEW))]), Some(2));
        let patient = [(0, Said(0, OLD)), (1, wiped()), (1, Heard(0, OLD)), (1, Said(1, NEW))];
        assert_eq!(first_violation(&patient), None);
    }
}
