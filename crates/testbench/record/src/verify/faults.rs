//! Which faults can excuse something in one tree. `docs/study/simulation.md` lists what they excuse.

use super::{Allowances, Change, History, NEVER};
use crate::{AFTERMATH_S, FaultTimes, Harm, Hit, Kind, Outage, Shard};
use feederwide_model::timings::LONGEST_HOLDOVER;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Device, DeviceId, DeviceTiming, HostId, Session};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Buses are the tree's own indices, and times are the record's.
pub struct Faults<'a> {
    history: &'a History<'a>,
    pub allowances: &'a Allowances,
    first_issue_s: f64,
    /// With standbys, the shard of each bus, and the faults of each machine.
    shards: Vec<Option<&'a Shard>>,
    by_machine: BTreeMap<HostId, Vec<Outage>>,
    /// Those that take a machine away together with its devices.
    dark: Vec<Outage>,
}

impl<'a> Faults<'a> {
    pub fn new(history: &'a History, allowances: &'a Allowances) -> Self {
        let first_issue_s =
            allowances.first_issue_s.unwrap_or_else(|| history.issued_by_s(Session(1), allowances.period_s));
        let (mut shard_of, mut by_machine, mut dark) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        if let Some(times) = &allowances.fault_times {
            let ids = BTreeSet::from_iter((0..history.tree.buses.len()).map(|bus| history.bus_id(bus)));
            let span = ids.first().copied().unwrap_or_default()..=ids.last().copied().unwrap_or_default();
            let mut members = BTreeSet::<&HostId>::new();
            for shard in &times.shards {
                for &bus in shard.buses.range(span.clone()).filter(|bus| ids.contains(bus)) {
                    shard_of.insert(bus, shard);
                    members.extend(&shard.group);
                }
            }
            for shard in times.shards.iter().filter(|shard| members.contains(&shard.home)) {
                let outages = shard.buses.iter().filter_map(|bus| times.by_bus.get(bus)).flatten().copied();
                let own: &mut Vec<Outage> = by_machine.entry(shard.home).or_default();
                for outage in outages.clone().filter(|outage| outage.hit == Hit::Machine) {
                    own.extend(Some(outage).filter(|outage| !own.contains(outage)));
                }
                let hides_devices = |whole: &&Outage| {
                    let mut of_devices = outages.clone().filter(|outage| outage.hit == Hit::Device);
                    of_devices.any(|outage| (outage.from_s, outage.until_s) == (whole.from_s, whole.until_s))
                };
                dark.extend(own.iter().filter(hides_devices));
            }
        }
        let shards = (0..history.tree.buses.len()).map(|bus| shard_of.get(&history.bus_id(bus)).copied());
        Self { history, allowances, first_issue_s, shards: shards.collect(), by_machine, dark }
    }

    /// From the issue of `session`, for `span_s`.
    pub fn since_issue(&self, session: Session, span_s: f64) -> Range<f64> {
        let issued_s = self.first_issue_s + self.allowances.period_s * (f64::from(session.0) - 1.0);
        issued_s..issued_s + span_s
    }

    /// The longest that a host which is cut off can keep a setpoint in a device, if the timers are known.
    pub fn longest_hold_s(&self) -> Option<f64> {
        self.allowances.revert_s.map(|revert_s| LONGEST_HOLDOVER.as_secs_f64() + 2.0 * revert_s)
    }

    /// Whether a setpoint can last for longer than neighbours wait, even if nobody renews it.
    pub fn has_long_timer(&self, device: &Device) -> bool {
        let usual_s = DeviceTiming::default().revert.as_secs_f64();
        !device.has_timer() || self.allowances.revert_s.is_none_or(|revert_s| revert_s > usual_s)
    }

    /// Whether a mistake of the client may have hidden from the tree that the first session was the first.
    pub fn may_garble_first_session(&self) -> bool {
        self.hit(0..self.shards.len(), self.since_issue(Session(1), 0.0), |hit| hit == Hit::Forecast)
    }

    /// Whether any fault in the tree bears on this time.
    pub fn hit_tree(&self, span_s: Range<f64>) -> bool {
        self.hit(0..self.history.tree.buses.len(), span_s, |_| true)
    }

    /// Whether one does that can hold up a commit anywhere. A device cannot, and nor can a site that has long been dark.
    pub fn may_delay_tree(&self, span_s: &Range<f64>) -> bool {
        let is_unsettled = |outage: &Outage| outage.hit != Hit::Device && !self.is_steady(outage, span_s);
        self.hit(0..self.shards.len(), span_s.clone(), |hit| hit != Hit::Device)
            && self.any(|_| self.in_groups().any(is_unsettled))
    }

    /// Whether a fault of `bus`, or of a machine that its lease rests on, can have changed anything in this time.
    pub fn may_unsettle(&self, bus: usize, span_s: &Range<f64>) -> bool {
        self.any(|_| self.in_group_of(bus).any(|outage| !self.is_steady(outage, span_s)))
    }

    /// Whether it does not bear on this time, or has hidden its site or device since well before, and throughout.
    fn is_steady(&self, outage: &Outage, span_s: &Range<f64>) -> bool {
        let covers = self.first_issue_s + outage.from_s + AFTERMATH_S <= span_s.start
            && outage.until_s.is_none_or(|until_s| self.first_issue_s + until_s > span_s.end);
        !self.bears(outage, span_s) || (covers && (outage.hit == Hit::Device || self.dark.contains(outage)))
    }

    /// Whether any fault in the tree does, or of any machine that its leases rest on.
    pub fn hit_groups(&self, span_s: Range<f64>) -> bool {
        self.in_groups().any(|outage| self.bears(outage, &span_s))
    }

    /// The first time from `from_s` on at which no such fault bears.
    pub fn calm_at_s(&self, from_s: f64) -> f64 {
        let pending = self.in_groups().filter(|outage| self.bears(outage, &(from_s..from_s)));
        let over_s = |outage: &Outage| self.first_issue_s + outage.until_s.unwrap_or(NEVER) + AFTERMATH_S;
        match pending.map(over_s).reduce(f64::max) {
            Some(until_s) if until_s > from_s => self.calm_at_s(until_s),
            _ => from_s,
        }
    }

    fn in_groups(&self) -> impl Iterator<Item = &Outage> {
        (0..self.shards.len()).flat_map(|bus| self.in_group_of(bus))
    }

    fn in_group_of(&self, bus: usize) -> impl Iterator<Item = &Outage> {
        let id = self.history.bus_id(bus);
        let own = self.allowances.fault_times.iter().filter_map(move |times| times.by_bus.get(&id));
        let members = self.shards[bus].into_iter().flat_map(|shard| &shard.group);
        own.chain(members.filter_map(|host| self.by_machine.get(host))).flatten()
    }

    /// Whether `bus` may have lost its vote in this time. With standbys, any start may be from copies that lack it.
    pub fn may_have_lost_vote(&self, bus: usize, span_s: &Range<f64>) -> bool {
        let id = self.history.bus_id(bus);
        let mut losses =
            self.allowances.fault_times.iter().filter_map(|times| times.lost_votes.get(&id)).flatten();
        let is_takeover = |&(time_s, at, change): &(f64, usize, Change)| {
            at == bus && change.is_start() && span_s.contains(&time_s)
        };
        losses.any(|outage| self.bears(outage, span_s))
            || (self.shards[bus].is_some() && self.history.changes.iter().any(is_takeover))
    }

    /// Whether a fault that is not the client's does, at one of these `buses`.
    pub fn hit_near(&self, buses: impl Iterator<Item = usize> + Clone, span_s: Range<f64>) -> bool {
        self.hit(buses, span_s, |hit| hit != Hit::Forecast)
    }

    /// Whether a fault of the host of `bus` does.
    pub fn hit_host(&self, bus: usize, span_s: Range<f64>) -> bool {
        self.hit(bus..bus + 1, span_s, |hit| hit == Hit::Host)
    }

    /// Whether a fault that can keep `bus` from its devices does. With standbys, that of another bus or machine
    /// can only while the bus changes hands.
    pub fn hit_devices(&self, bus: usize, span_s: Range<f64>) -> bool {
        self.any(|times| {
            let mut own = times.by_bus.get(&self.history.bus_id(bus)).into_iter().flatten();
            let tree = 0..self.history.tree.buses.len();
            own.any(|outage| outage.hit != Hit::Forecast && self.bears(outage, &span_s))
                || (self.shards[bus].is_some()
                    && self.is_changing_hands(bus, &span_s)
                    && self.hit(tree, span_s.clone(), |hit| hit == Hit::Host))
        })
    }

    /// Whether this `device` of `bus` was hidden at some moment of this time.
    pub fn hide(&self, bus: usize, device: DeviceId, span_s: Range<f64>) -> bool {
        let since_first_s = span_s.start - self.first_issue_s..span_s.end - self.first_issue_s;
        self.any(|times| times.hide(self.history.bus_id(bus), device, since_first_s))
    }

    /// Whether a fault of at least this `harm` bears on the hosts that can drive the devices of `bus`.
    pub fn harm_drivers(&self, bus: usize, harm: Harm, at_s: f64) -> bool {
        let counts = |outage: &Outage| matches!(outage.hit, Hit::Host | Hit::Machine) && outage.harm >= harm;
        self.hit_devices(bus, at_s..at_s)
            && self.any(|_| {
                self.in_group_of(bus).any(|outage| counts(outage) && self.bears(outage, &(at_s..at_s)))
            })
    }

    /// Whether one bears on this time that can cost `bus` what it has saved.
    pub fn may_have_forgotten(&self, bus: usize, span_s: Range<f64>) -> bool {
        let erases = |outage: &Outage| outage.harm == Harm::Memory && self.bears(outage, &span_s);
        self.hit_host(bus, span_s.clone()) && self.any(|_| self.in_group_of(bus).any(erases))
    }

    /// Whether a fault of a host that may grant the lease of `bus` bears on this time. Without standbys, those are not known.
    pub fn may_keep_lease_from(&self, bus: usize, at_s: f64) -> bool {
        match self.shards[bus] {
            Some(_) => self.hit_machine(bus, &(at_s..at_s)),
            None => self.hit(0..self.shards.len(), at_s..at_s, |hit| hit == Hit::Host),
        }
    }

    /// That lasts from when a controller of `bus` stops or starts until the aftermath of the bus's next apply.
    fn is_changing_hands(&self, bus: usize, span_s: &Range<f64>) -> bool {
        let until_s = span_s.end + self.allowances.clock_error_s;
        let last = self.history.changes.iter().rfind(|&&(time_s, at, _)| at == bus && time_s <= until_s);
        last.is_some_and(|&(changed_s, ..)| {
            let mut own = self.history.moves.iter().filter(|event| event.bus == bus);
            let applied = own.find(|event| event.kind == Kind::Apply && event.time_s > changed_s);
            span_s.start < applied.map_or(NEVER, |event| event.time_s + AFTERMATH_S)
        })
    }

    /// Whether what `bus` released at this time had been applied only by a former copy of its host.
    pub fn was_unaware(&self, bus: usize, time_s: f64) -> bool {
        self.allowances.fault_times.iter().any(|times| times.was_unaware(self.history.bus_id(bus), time_s))
    }

    /// Whether the host of `bus` is known to have had reason then to believe in a second copy of itself.
    pub fn showed_rival(&self, bus: usize, at_s: f64) -> bool {
        let rivals = self
            .allowances
            .fault_times
            .iter()
            .filter_map(|times| times.rivals.get(&self.history.bus_id(bus)));
        rivals.flatten().any(|outage| self.bears(outage, &(at_s..at_s)))
    }

    /// Whether a fault kept the real forecast of `session` from `bus`.
    pub fn held_up(&self, session: Session, bus: usize) -> bool {
        let (id, span_s) = (self.history.bus_id(bus), self.since_issue(session, DEADLINE.as_secs_f64()));
        self.any(|times| {
            times.held_up.contains(&(session, id)) || (times.is_posted && self.hit_host(bus, span_s))
        })
    }

    fn hit(
        &self,
        buses: impl Iterator<Item = usize> + Clone,
        span_s: Range<f64>,
        counts: fn(Hit) -> bool,
    ) -> bool {
        let bears =
            |outage: &Outage| outage.hit != Hit::Machine && counts(outage.hit) && self.bears(outage, &span_s);
        self.any(|times| {
            let own = buses.clone().filter_map(|bus| times.by_bus.get(&self.history.bus_id(bus)));
            own.flatten().any(bears) || buses.into_iter().any(|bus| self.hit_machine(bus, &span_s))
        })
    }

    /// A machine's fault counts at the buses that it runs. At the others of its groups it counts only while they change
    /// hands, or if no majority of the group is without a fault.
    fn hit_machine(&self, bus: usize, span_s: &Range<f64>) -> bool {
        let Some(Shard { home, group, .. }) = self.shards[bus] else { return false };
        let is_hit = |host: &&HostId| {
            self.by_machine.get(host).into_iter().flatten().any(|outage| self.bears(outage, span_s))
        };
        let hit = Vec::from_iter(group.iter().filter(is_hit));
        let holder = || {
            let mut before =
                self.history.changes.iter().rev().filter(|&&(time_s, ..)| time_s <= span_s.start);
            before.find_map(|&(_, at, change)| match change {
                Change::StartedOn(host) if at == bus => Some(host),
                _ => None,
            })
        };
        !hit.is_empty()
            && (2 * hit.len() >= group.len()
                || hit.contains(&&holder().unwrap_or(*home))
                || self.is_changing_hands(bus, span_s))
    }

    fn bears(&self, outage: &Outage, span_s: &Range<f64>) -> bool {
        outage.bears_on(&(span_s.start - self.first_issue_s..span_s.end - self.first_issue_s))
    }

    /// Of a run that is only known to have had faults, anything may be true.
    fn any(&self, is_such: impl FnOnce(&FaultTimes) -> bool) -> bool {
        self.allowances.faults && self.allowances.fault_times.as_ref().is_none_or(is_such)
    }
}
