//! From a commit to the next, each device that it has left out is within the range that was proved for it.
//!
//! What a device does is the plant's word, from what its registers hold. That changes only at an entry of the log, so every
//! moment is checked. A device that answered as its bus voted drops its setpoint in the changeover, like any that is served.

use super::Violation;
use crate::log::{Entry, HostEvent};
use feederwide_controller::{Event, EventKind, LeftOut};
use feederwide_grid::Network;
use feederwide_model::{HostId, InjectionRange, Session};
use feederwide_plant::Mode;
use feederwide_record::Promise;
use std::collections::{BTreeMap, BTreeSet};

/// The plant keeps its case's cap exactly, and a register has that in steps which are finer than this share of the rating.
pub(super) const STEP_SHARE: f64 = 0.01;

pub(super) struct Ranges<'a> {
    network: &'a Network,
    /// By device index, its mode, and any real power that it is held to in place of its setpoint's.
    states: Vec<(Mode, Option<f64>)>,
    /// Each device that has not answered a machine's last request.
    silent: BTreeSet<(Option<HostId>, usize)>,
    /// By bus, its votes since its last commit that leave anything out.
    votes: BTreeMap<usize, Vec<Vote>>,
    committed: BTreeMap<usize, Vote>,
}

struct Vote {
    session: Session,
    number: Option<u64>,
    /// Each with whether it was silent.
    left_out: Vec<(LeftOut, bool)>,
}

impl<'a> Ranges<'a> {
    pub fn new(network: &'a Network) -> Self {
        let (silent, votes, committed) = Default::default();
        Self { network, states: vec![(Mode::Local, None); network.devices().len()], silent, votes, committed }
    }

    pub fn see(&mut self, entry: &Entry) -> Result<(), Violation> {
        let first = self.network.devices_at(entry.bus).start;
        match entry.what {
            HostEvent::Silence(device, is_silent) => {
                if let Some(key) = self.network.device_index(device).map(|index| (entry.host, index)) {
                    _ = if is_silent { self.silent.insert(key) } else { self.silent.remove(&key) };
                }
            }
            HostEvent::Device(device, mode) => self.states[device].0 = mode,
            HostEvent::Shed(device, shed_mw) => self.states[device].1 = shed_mw,
            HostEvent::Report(ref event) if event.kind == EventKind::Release => self.commit(entry.bus, event),
            HostEvent::Report(ref event)
                if event.kind == EventKind::Converged && !event.left_out.is_empty() =>
            {
                let mark = |one: &LeftOut| (*one, self.silent.contains(&(entry.host, first + one.device)));
                let left_out = event.left_out.iter().map(mark).collect();
                let vote = Vote { session: event.session, number: event.vote, left_out };
                self.votes.entry(entry.bus).or_default().push(vote);
            }
            _ => return Ok(()),
        }
        let Some(Vote { session, left_out, .. }) = self.committed.get(&entry.bus) else { return Ok(()) };
        let checked = left_out
            .iter()
            .try_for_each(|(one, was_silent)| self.check(*session, first + one.device, one, *was_silent));
        checked.inspect_err(|_| _ = self.committed.remove(&entry.bus))
    }

    fn commit(&mut self, bus: usize, release: &Event) {
        if self.committed.get(&bus).is_some_and(|last| last.session < release.session) {
            self.committed.remove(&bus);
        }
        let Some(votes) = self.votes.get_mut(&bus) else { return };
        let past = votes.extract_if(.., |vote| vote.session <= release.session);
        let chosen = past.filter(|vote| (vote.session, vote.number) == (release.session, release.vote));
        self.committed.extend(chosen.map(|vote| (bus, vote)));
    }

    fn check(
        &self,
        session: Session,
        index: usize,
        one: &LeftOut,
        was_silent: bool,
    ) -> Result<(), Violation> {
        let ((mode, shed_mw), (_, device)) = (self.states[index], self.network.devices()[index]);
        let slack_mw = match mode {
            Mode::Setpoint(held, _) if held > session => return Ok(()),
            Mode::Setpoint(..) | Mode::Bridge(_) if !was_silent => return Ok(()),
            Mode::Setpoint(..) => 0.0,
            _ => device.fallback_mw.map_or(0.0, |_| STEP_SHARE * device.s_max_mva),
        };
        let ([least, most], power) = (one.range.p_mw, mode.resting_power(device, one.forecast, shed_mw));
        if (InjectionRange { p_mw: [least, most + slack_mw], ..one.range }).contains(power) {
            return Ok(());
        }
        let what = format!("had device {} at {power:?} by {mode:?}, outside its {:?},", device.id, one.range);
        Err((Promise::Converged, session, what))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_model::{DeviceKind, DeviceRange, Power};

    #[test]
    fn a_silent_device_is_found_outside_its_range_with_or_without_a_setpoint() {
        let case = generate(&Recipe { buses: 30, depth: 5, sessions: 1, ..Recipe::default() }).unwrap();
        let plant =
            case.network().devices().iter().position(|(_, one)| one.kind == DeviceKind::Solar).unwrap();
        let is_found = |mode, most_mw| {
            let mut watch = Ranges::new(case.network());
            watch.states[plant].0 = mode;
            let forecast = DeviceRange { p_ref: 0.002, p_min: 0.0, p_max: 0.0 };
            let range = InjectionRange { p_mw: [0.0, most_mw], ..InjectionRange::default() };
            let one = LeftOut { device: 0, forecast, range, is_assumed: false };
            watch.check(Session(2), plant, &one, true).is_err()
        };
        let holding = Mode::Setpoint(Session(1), Power { p: 0.001, q: 0.0 }.into());
        assert!(is_found(holding, 0.0005) && is_found(Mode::Fallback, 0.001));
        assert!(!is_found(holding, 0.001) && !is_found(Mode::Fallback, 0.002));
    }
}
