//! When a commit took effect at each bus, and which faults can have made that late.

use super::{Faults, History, NEVER};
use crate::{Kind, is_buffer};
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;

pub struct Completion<'a> {
    history: &'a History<'a>,
    session: Session,
    due_s: f64,
    /// Nothing waits for a buffer.
    waits: Vec<Wait>,
}

/// For a bus to apply the commit, or for one of its devices to be told.
struct Wait {
    bus: usize,
    device: Option<usize>,
    over_s: f64,
}

impl<'a> Completion<'a> {
    /// Of a `session` that began at `start_s`, and was committed.
    pub fn of(history: &'a History, session: Session, start_s: f64) -> Self {
        let (own, tree, due_s) =
            (&history.sessions[&session], history.tree, start_s + DEADLINE.as_secs_f64());
        let [released, applied] = [Kind::Release, Kind::Apply]
            .map(|kind| history.first_where(session, |event| event.kind == kind && !event.is_in_place));
        let mut told = vec![NEVER; tree.devices.len()];
        for order in &own.orders {
            told[order.device] = told[order.device].min(order.time_s.unwrap_or(NEVER));
        }
        let is_left_out = |device: usize| own.left_out.contains(&(device - tree.devices.start));
        let has_released = |bus: usize| released[bus - tree.buses.start] <= due_s;
        let mut waits = Vec::new();
        for (bus, (index, over_s)) in tree.buses.clone().zip(applied).enumerate() {
            if over_s <= due_s || !is_buffer(history.case.network(), index, is_left_out, has_released) {
                waits.push(Wait { bus, device: None, over_s });
                let served = history.case.network().devices_at(index).filter(|&device| !is_left_out(device));
                // No bus waits for a connection's client.
                let served =
                    served.filter(|&device| !history.case.network().devices()[device].1.is_connection());
                let served = served.map(|device| device - tree.devices.start);
                waits.extend(served.map(|device| Wait { bus, device: Some(device), over_s: told[device] }));
            }
        }
        Self { history, session, due_s, waits }
    }

    /// When it had taken effect everywhere. A device that a fault hid until it was too late makes nothing late, as in the served share.
    pub fn at_s(&self, faults: &Faults) -> f64 {
        let span_s = faults.since_issue(self.session, DEADLINE.as_secs_f64());
        let is_hidden = |wait: &Wait| {
            wait.device
                .is_some_and(|device| faults.hide(wait.bus, self.history.device(device).0, span_s.clone()))
        };
        let counted = self.waits.iter().filter(|wait| wait.over_s <= self.due_s || !is_hidden(wait));
        counted.map(|wait| wait.over_s).reduce(f64::max).unwrap_or(NEVER)
    }

    /// Whether some bus was late, although no fault can have delayed it. A lost device delays only its bus and the adjacent ones.
    /// One that is handed back meanwhile is never told.
    pub fn is_late_without_cause(&self, faults: &Faults) -> bool {
        let span_s = faults.since_issue(self.session, DEADLINE.as_secs_f64());
        let is_near_a_fault = |bus| {
            self.history.neighbours(bus).chain([bus]).any(|near| faults.hit_devices(near, span_s.clone()))
        };
        let is_handed_back = |device| super::orders::hand_back(self.history, faults, device, span_s.clone());
        let is_excused = |wait: &Wait| is_near_a_fault(wait.bus) || wait.device.is_some_and(is_handed_back);
        let mut late = self.waits.iter().filter(|wait| wait.over_s > self.due_s).peekable();
        late.peek().is_some() && !faults.may_delay_tree(&span_s) && !late.all(is_excused)
    }
}
