//! The first three promises, judged by the orders that devices really got and not by what buses report.

use super::Violation;
use crate::log::{HostEvent, Outage};
use feederwide_controller::{EventKind, Order};
use feederwide_grid::Network;
use feederwide_model::{DeviceKind, Session};
use feederwide_plant::Mode;
use feederwide_record::Promise;
use std::collections::BTreeSet;

pub(super) struct Devices<'a> {
    network: &'a Network,
    /// For each tree, the sessions in which its centre has voted. That vote is the only way to a commit.
    certified: Vec<BTreeSet<Session>>,
    buses: Vec<Bus>,
    /// By device index, the session whose setpoint it holds. One that is out of reach lags behind its bus's orders.
    holding: Vec<Option<Session>>,
    /// Likewise the real power of its last setpoint.
    told_mw: Vec<f64>,
}

#[derive(Clone, Copy, Default)]
struct Bus {
    applying: Option<Session>,
    /// The last session that it has ordered, whether or not it has released that since.
    last_applied: Session,
    /// Whether it has died since it last gave an order, and so may not know what its devices do.
    has_died: bool,
}

impl<'a> Devices<'a> {
    pub fn new(network: &'a Network) -> Self {
        let certified = vec![BTreeSet::new(); network.trees().len()];
        let holding = vec![None; network.devices().len()];
        let told_mw = vec![0.0; network.devices().len()];
        Self { network, certified, holding, told_mw, buses: vec![Bus::default(); network.sites().len()] }
    }

    /// The orders of a machine that `is_succeeded` tell its successor nothing.
    pub fn see(&mut self, bus: usize, happening: &HostEvent, is_succeeded: bool) -> Result<(), Violation> {
        let checked = self.check(bus, happening);
        self.buses[bus].has_died |= is_succeeded;
        checked
    }

    fn check(&mut self, bus: usize, happening: &HostEvent) -> Result<(), Violation> {
        let tree = self.network.tree_of(bus);
        match happening {
            HostEvent::Report(event)
                if event.kind == EventKind::Converged && bus == self.network.trees()[tree].centre =>
            {
                self.certified[tree].insert(event.session);
            }
            HostEvent::Report(event) if event.kind == EventKind::Overwrite => {
                return self.overwrite(tree, bus, event.session);
            }
            HostEvent::Down(Outage::Kill | Outage::Lease) | HostEvent::LeaseGained { .. } => {
                self.buses[bus].has_died = true
            }
            HostEvent::Told(Order::Release) => return self.release(tree, bus),
            HostEvent::Told(Order::Apply { session, .. }) => return self.apply(tree, bus, *session),
            &HostEvent::Device(device, mode) => {
                self.holding[device] = None;
                if let Mode::Setpoint(session, setpoint) = mode {
                    (self.holding[device], self.told_mw[device]) = (Some(session), setpoint.told_p());
                    return self.take_setpoint(bus, session);
                }
            }
            &HostEvent::Shed(device, Some(shed_mw)) if !self.gives_way(device, shed_mw) => {
                let what = format!(
                    "had a device shed to {shed_mw} MW, on the wrong side of its setpoint of {} MW",
                    self.told_mw[device]
                );
                return Err((Promise::Converged, self.holding[device].unwrap_or_default(), what));
            }
            _ => {}
        }
        Ok(())
    }

    /// An inverter sheds down to 0, a load up to that, and a battery up to its rating.
    fn gives_way(&self, device: usize, shed_mw: f64) -> bool {
        let (told_mw, (_, device)) = (self.told_mw[device], self.network.devices()[device]);
        match device.kind {
            DeviceKind::Solar => (0.0..told_mw).contains(&shed_mw),
            DeviceKind::Connection => false,
            DeviceKind::Flex => told_mw < shed_mw && shed_mw <= 0.0,
            DeviceKind::Battery => told_mw < shed_mw && shed_mw <= device.most_p(),
        }
    }

    /// The bus's own devices may still hold the old setpoints, but nothing at a neighbour may.
    fn overwrite(&mut self, tree: usize, bus: usize, session: Session) -> Result<(), Violation> {
        self.buses[bus].last_applied = session;
        self.check_order(tree, session, self.network.links(bus).iter().map(|&(other, _)| other))
    }

    /// Whoever wrote it, the setpoint must be of the bus's last order, and no adjacent device may hold another session's.
    fn take_setpoint(&self, bus: usize, session: Session) -> Result<(), Violation> {
        let ordered = self.buses[bus].last_applied;
        if session != ordered {
            let what = format!("had a device take a setpoint after its order for session {ordered}");
            return Err((Promise::Recovery, session, what));
        }
        let near = self.network.links(bus).iter().map(|&(other, _)| other);
        let mut held = near.flat_map(|other| &self.holding[self.network.devices_at(other)]).flatten();
        let Some(theirs) = held.find(|&&theirs| theirs != session) else { return Ok(()) };
        Err((
            Promise::Adjacent,
            session,
            format!("had a device take a setpoint next to one of session {theirs}"),
        ))
    }

    /// The bus applies nothing from now on.
    pub fn let_go(&mut self, bus: usize) {
        self.buses[bus] = Bus { last_applied: self.buses[bus].last_applied, ..Bus::default() };
    }

    fn release(&mut self, tree: usize, bus: usize) -> Result<(), Violation> {
        let before = self.buses[bus];
        self.let_go(bus);
        match before {
            Bus { applying: Some(session), has_died: false, .. }
                if self.certified[tree].last() <= Some(&session) =>
            {
                Err((Promise::SafeFailure, session, "released its devices with no newer commit".into()))
            }
            _ => Ok(()),
        }
    }

    fn apply(&mut self, tree: usize, bus: usize, session: Session) -> Result<(), Violation> {
        self.buses[bus] = Bus { applying: Some(session), last_applied: session, has_died: false };
        self.check_order(tree, session, self.network.links(bus).iter().map(|&(other, _)| other).chain([bus]))
    }

    /// An order to apply must be certified, and none of the buses `near` it may hold another session.
    fn check_order(
        &self,
        tree: usize,
        session: Session,
        near: impl Iterator<Item = usize> + Clone,
    ) -> Result<(), Violation> {
        if !self.certified[tree].contains(&session) {
            let what = "gave its devices setpoints that were never certified".into();
            return Err((Promise::Converged, session, what));
        }
        let held =
            near.clone().flat_map(|bus| &self.holding[self.network.devices_at(bus)]).flatten().copied();
        let mut sessions = near.filter_map(|bus| self.buses[bus].applying).chain(held);
        let Some(theirs) = sessions.find(|&theirs| theirs != session) else { return Ok(()) };
        Err((Promise::Adjacent, session, format!("gave orders next to devices that apply session {theirs}")))
    }
}
