//! When a commit took effect at each bus, and which faults can have made that late.

use super::{Faults, History, NEVER};
use crate::{Kind, is_buffer};
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;

pub struct Completion<'a> {
    history: &'a History<'a>,
    session: Session,
    due_s: f64,
    /// When each bus had applied it, and its devices had been told. Nothing waits for a buffer.
    done_s: Vec<Option<f64>>,
}

impl<'a> Completion<'a> {
    /// Of a `session` that began at `start_s`, and was committed.
    pub fn of(history: &'a History, session: Session, start_s: f64) -> Self {
        let (own, tree, due_s) =
            (&history.sessions[&session], history.tree, start_s + DEADLINE.as_secs_f64());
        let [released, applied] =
            [Kind::Release, Kind::Apply].map(|kind| history.first_where(session, |event| event.kind == kind));
        let mut told = vec![NEVER; tree.devices.len()];
        for order in &own.orders {
            told[order.device] = told[order.device].min(order.time_s.unwrap_or(NEVER));
        }
        let is_left_out = |device: usize| own.left_out.contains(&(device - tree.devices.start));
        let has_released = |bus: usize| released[bus - tree.buses.start] <= due_s;
        let done_s = tree.buses.clone().zip(applied).map(|(bus, applied_s)| {
            let served = history.case.network().devices_at(bus).filter(|&device| !is_left_out(device));
            let is_awaited =
                applied_s <= due_s || !is_buffer(history.case.network(), bus, is_left_out, has_released);
            is_awaited
                .then(|| served.map(|device| told[device - tree.devices.start]).fold(applied_s, f64::max))
        });
        Self { history, session, due_s, done_s: done_s.collect() }
    }

    /// When it had taken effect everywhere.
    pub fn at_s(&self) -> f64 {
        self.done_s.iter().flatten().copied().reduce(f64::max).unwrap_or(NEVER)
    }

    /// Whether some bus was late, although no fault can have delayed it. A lost device delays only its bus and the adjacent ones.
    /// One that is handed back meanwhile is never told.
    pub fn is_late_without_cause(&self, faults: &Faults) -> bool {
        let span_s = faults.since_issue(self.session, DEADLINE.as_secs_f64());
        let is_near_a_fault = |bus| {
            self.history.neighbours(bus).chain([bus]).any(|near| faults.hit_devices(near, span_s.clone()))
        };
        let hands_back = |bus: usize| {
            let (tree, network) = (self.history.tree, self.history.case.network());
            network.devices_at(tree.buses.start + bus).any(|device| {
                let device = device - tree.devices.start;
                !self.history.sessions[&self.session].left_out.contains(&device)
                    && super::orders::hand_back(self.history, faults, device, span_s.clone())
            })
        };
        let mut late = (0..self.done_s.len()).filter(|&bus| self.done_s[bus] > Some(self.due_s)).peekable();
        late.peek().is_some()
            && !faults.may_delay_tree(&span_s)
            && !late.all(|bus| is_near_a_fault(bus) || hands_back(bus))
    }
}
