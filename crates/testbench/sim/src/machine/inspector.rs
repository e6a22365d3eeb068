//! The fourth promise, as far as one host can see it. [`crate::watch`] joins up both ends of each link.

use super::faults::meant;
use crate::log::Observation;
use feederwide_controller::{Action, Controller, EventKind, Message, Slot, Solver};
use feederwide_host::Record;
use feederwide_model::{Fingerprint, Port, Session, Site};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

/// An iterate on a link: its session, and a digest of its values.
pub(crate) type IterateDigest = (Session, u64);

/// What a bus's controller held when it saved each iterate, by its site and a digest of the bytes. A standby reads an entry
/// only after the copy has reached it, so sharing this between threads cannot change a run.
pub(crate) type SavedIterates = Arc<Mutex<BTreeMap<(Fingerprint, u64), IterateDigest>>>;

/// The last iterate that was seen on a link, with its digest.
type Seen = Option<(Message, IterateDigest)>;

/// Looks into a controller after everything that it does. It outlives the controller's deaths.
#[derive(Debug, Default)]
pub(crate) struct Inspector {
    saved: SavedIterates,
    /// The iterate that is durable on the machine's disk.
    pub on_disk: Option<Record>,
    /// Those that were there, or on their way, while the bundle lacked the bus. To a running host, a bus that comes back is a new one.
    pub abandoned: Vec<Record>,
    site: Fingerprint,
    /// The newest session that this incarnation has resumed or been given a forecast for.
    session: Session,
    /// The newest session that this incarnation has resumed or asked to save.
    saved_session: Session,
    /// Whether this incarnation had caught up before the present poll.
    had_caught_up: bool,
    /// The newest session for which any incarnation has been given a provisional forecast.
    provisional: Session,
    said: Vec<Seen>,
    heard: Vec<Seen>,
    /// Room for the wire form of an iterate.
    scratch: Vec<u8>,
    pub observations: Vec<Observation>,
}

impl Inspector {
    pub fn new(saved: SavedIterates) -> Self {
        Self { saved, ..Self::default() }
    }

    /// A controller must resume from exactly the iterate on its disk, or from none if that is damaged or for another site.
    pub fn booted(&mut self, controller: &Controller, site: &Site) {
        let ports = site.neighbours.len();
        self.site = Fingerprint::of(site);
        let key = self.on_disk.as_ref().map(|bytes| (self.site, digest(bytes)));
        let (session, solver) = iterate(controller);
        let is_abandoned = self.on_disk.as_ref().is_some_and(|bytes| self.abandoned.contains(bytes));
        let key = key.filter(|_| !is_abandoned || session != Session(0));
        let expected = key.and_then(|key| self.saved.lock().get(&key).copied());
        if expected.map_or(session != Session(0), |expected| expected != (session, estimate_digest(solver))) {
            let saved = expected.map_or(Session(0), |(session, _)| session);
            self.flag(session, format!("did not resume from its saved iterate of session {saved}"));
        }
        (self.session, self.saved_session, self.had_caught_up) = (session, session, false);
        (self.said, self.heard) = (vec![None; ports], vec![None; ports]);
        self.observations
            .push(Observation::Booted { ports: (0..ports).collect(), resumed: expected.is_some() });
    }

    pub fn given_forecast(&mut self, session: Session) {
        self.session = self.session.max(session);
    }

    pub fn given_provisional(&mut self, session: Session) {
        self.provisional = self.provisional.max(session);
    }

    /// A controller must not take in an iterate from another session than its own.
    pub fn given_datagram(&mut self, controller: &Controller, port: Port) {
        if let Some(heard) = news(&mut self.heard[port], controller.heard(port), &mut self.scratch) {
            let (session, _) = iterate(controller);
            if heard.0 != session {
                self.flag(session, format!("took in an iterate of session {}", heard.0));
            }
            self.observations.push(Observation::Heard(port, heard));
        }
    }

    /// A controller must speak only of the newest session that it knows, and save that before it votes.
    pub fn polled(&mut self, controller: &Controller, actions: &[Action]) {
        let (session, solver) = iterate(controller);
        if session <= self.provisional {
            self.given_forecast(session);
        }
        for action in actions {
            match action {
                Action::Save { slot: Slot::Iterate, record, .. } => {
                    self.saved.lock().insert((self.site, digest(record)), (session, estimate_digest(solver)));
                    self.saved_session = session;
                }
                // As it catches up, a controller recalls the vote on its disk. A new one must first be saved, so it comes later.
                Action::Report(vote)
                    if vote.kind == EventKind::Converged
                        && self.had_caught_up
                        && meant(vote.session) > self.saved_session =>
                {
                    self.flag(meant(vote.session), "voted without having saved an iterate".into());
                }
                _ => {}
            }
        }
        self.had_caught_up = controller.is_caught_up();
        // It may have held an iterate back until it knew the time.
        (0..self.heard.len()).for_each(|port| self.given_datagram(controller, port));
        for port in 0..self.said.len() {
            if let Some(said) = news(&mut self.said[port], controller.said(port), &mut self.scratch) {
                if said.0 != self.session {
                    self.flag(self.session, format!("sent an iterate of session {}", said.0));
                }
                self.observations.push(Observation::Said(port, said));
            }
        }
    }

    fn flag(&mut self, session: Session, what: String) {
        self.observations.push(Observation::Wrong(session, what));
    }
}

fn iterate(controller: &Controller) -> (Session, &Solver) {
    let (number, solver) = controller.iterate();
    (meant(number), solver)
}

fn estimate_digest(solver: &Solver) -> u64 {
    digest(format!("{:?}", solver.estimate()).as_bytes())
}

/// The digest of the iterate on a link, if that is not the `last` that was seen there.
fn news(last: &mut Seen, iterate: Option<(Session, &Message)>, bytes: &mut Vec<u8>) -> Option<IterateDigest> {
    let (session, message) = iterate.map(|(session, message)| (meant(session), message))?;
    if last.as_ref().is_some_and(|(former, (then, _))| *then == session && former == message) {
        return None;
    }
    bytes.clear();
    message.encode(bytes);
    let seen = (session, digest(bytes));
    let former = last.replace((message.clone(), seen));
    former.is_none_or(|(_, former)| former != seen).then_some(seen)
}

fn digest(bytes: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes)
}
