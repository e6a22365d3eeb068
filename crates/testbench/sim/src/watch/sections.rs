//! A section that is switched out must let go of its setpoints, since its switch can close again at any time.

use crate::Spell;
use crate::changes::DueRelease;
use crate::log::{Entry, HostEvent};
use feederwide_faults::{Effect, ScheduledFault};
use feederwide_grid::Case;
use feederwide_model::Session;
use feederwide_plant::Mode;
use feederwide_record::{Breach, Promise};
use std::time::Duration;

pub(crate) struct SectionWatch {
    /// The faults that switch buses out, at each of those.
    spells: Vec<Spell>,
    /// When each device, by index, took up a session's setpoint or dropped it. A run without such faults keeps none.
    changes: Vec<(f64, usize, Option<Session>)>,
}

impl SectionWatch {
    pub fn new(faults: &[Vec<ScheduledFault>], period: Duration) -> Self {
        let own = faults.iter().flatten().filter(|fault| matches!(fault.effect, Effect::SwitchOut { .. }));
        Self { spells: own.map(|fault| Spell::of(fault, period)).collect(), changes: Vec::new() }
    }

    /// Whether the bus of an `entry` may have been told by then that it is switched out.
    pub fn is_switched_out(&self, entry: &Entry) -> bool {
        let at_s = entry.at.as_secs_f64();
        self.spells.iter().any(|spell| spell.bus == entry.bus && spell.bears_on(&(at_s..at_s)))
    }

    pub fn see(&mut self, entry: &Entry) {
        if let HostEvent::Device(device, mode) = entry.what
            && !self.spells.is_empty()
        {
            let held = if let Mode::Setpoint(session, _) = mode { Some(session) } else { None };
            self.changes.push((entry.at.as_secs_f64(), device, held));
        }
    }

    /// The first release that is overdue, although no other fault of a host or a device bears on it.
    pub fn breach(&self, case: &Case, releases: &[DueRelease], spells: &[Spell]) -> Option<Breach> {
        let (changes, network) = (&self.changes, case.network());
        releases.iter().find_map(|&DueRelease { bus, switched_s, by_s }| {
            let is_other = |spell: &&Spell| {
                let is_own = matches!(spell.effect, Effect::SwitchOut { .. })
                    && (spell.span_s.start - switched_s).abs() < 1e-6;
                !is_own && !spell.is_of_the_client()
            };
            if spells.iter().filter(is_other).any(|spell| spell.bears_on(&(switched_s..by_s))) {
                return None;
            }
            let held = |device| changes.iter().rfind(|&&(at_s, own, _)| own == device && at_s <= by_s)?.2;
            let session = network.devices_at(bus).find_map(held)?;
            let detail = format!(
                "bus {} was switched out, and still had a setpoint at {by_s:.3} s",
                case.sites()[bus].bus
            );
            let source = network.trees()[network.tree_of(bus)].source;
            Some(Breach { promise: Promise::Adjacent, source, session, detail })
        })
    }
}
