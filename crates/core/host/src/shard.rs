//! When a shard runs, and what it may do to its devices. This is the one fence: `docs/operate/guarantees.md` says what it achieves.
//!
//! Two incarnations of a shard must never act at once. Links see to their part by themselves, since each follows only
//! the highest epoch. But devices obey anyone, so changing one needs the lease of the shard's group.
//!
//! | the group has | the controllers run | without the lease, the devices |
//! | --- | --- | --- |
//! | standbys | while this host holds the lease | keep their setpoints for [a while](crate::holdover), or until a standby takes them |
//! | only witnesses | always, since nobody else would | keep their setpoints, as the third promise demands, and their buses do not vote |

use crate::Now;
use crate::component::Component;
use crate::holdover::Holdover;
use crate::left::Left;
use crate::starting::Starting;
use feederwide_failover::{Failover, Group};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, DeviceTiming, Epoch, HostId, Instant};
use std::collections::BTreeSet;
use std::time::Duration;

/// By this time after its start, a shard has heard from its live neighbours.
pub(crate) const YOUTH: Duration = Duration::from_secs(10);

/// A rival's controllers have higher epochs for each reload that restarted them, and all must be outbid.
const OUTBID_BY: u64 = 1000;

#[derive(Default)]
pub(crate) struct Shard {
    pub home: HostId,
    /// Its buses, by their places among the host's.
    pub places: Vec<usize>,
    /// The places of those whose supervisors or controllers wait for the lease to be renewed.
    pub awaiting_lease: BTreeSet<usize>,
    /// Without standbys: the buses with a device that a second copy seems to have marked. That shows even through a cut.
    pub marked_over: BTreeSet<BusId>,
    /// Those whose devices are being read for such a mark, since a neighbour may have forgotten a successor.
    pub unread: BTreeSet<BusId>,
    pub guard: Guard,
    state: State,
    /// With standbys there is just one.
    pub components: Vec<Component>,
    witnesses: Vec<HostId>,
    pub holdover: Option<Holdover>,
    /// From when this host stops, until a successor has all the devices that it reached.
    pub left: Option<Left>,
    pub starting: Option<Starting>,
    /// Until when it may outbid a rival without the lease.
    young_until: Instant,
    /// When one of its buses was last given a real forecast.
    pub forecast_at: Option<Instant>,
}

/// Who else has a say in a shard.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Guard {
    Standbys,
    Witnesses,
    /// No other host has a bus next to its own, so it grants itself a lease that never ends.
    #[default]
    Nobody,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Stopped,
    /// A controller that starts now gets this epoch.
    Running(Epoch),
    /// Without standbys: a neighbour of `component` follows another incarnation, with the epoch `rival`. If the controllers had not
    /// caught up yet, that may be only because the wall clock is behind a dead predecessor's.
    Displaced { component: usize, rival: Epoch, had_caught_up: bool },
}

impl Shard {
    pub fn new(home: HostId) -> Self {
        Self { home, ..Self::default() }
    }

    /// Takes the group and the buses that it has after a reload, with the hosts next to each component of those, and the
    /// former component that its buses come from, if there is one.
    pub fn regrouped(
        mut self,
        group: Option<&Group>,
        places: Vec<usize>,
        components: Vec<(BTreeSet<HostId>, Option<usize>)>,
    ) -> Self {
        let guard = match group {
            Some(group) if group.has_standbys() => Guard::Standbys,
            Some(_) => Guard::Witnesses,
            None => Guard::Nobody,
        };
        self.raise_epoch();
        let state = match self.state {
            State::Stopped | State::Running(_) => self.state,
            State::Displaced { component, rival, had_caught_up } => {
                let same = components
                    .iter()
                    .position(|(adjacent, _)| *adjacent == self.components[component].adjacent);
                State::Displaced { component: same.unwrap_or(0), rival, had_caught_up }
            }
        };
        let kept = |(adjacent, origin): (BTreeSet<_>, Option<usize>)| {
            let same = self.components.iter().find(|component| component.adjacent == adjacent);
            let origin = origin.map(|origin| &self.components[origin]);
            let vouches = |component: &&Component| {
                component.adjacent == adjacent || !component.adjacent.is_disjoint(&adjacent)
            };
            let mut kept = match origin.filter(vouches).or(same) {
                Some(component) => component.beside(adjacent),
                None => Component::new(adjacent),
            };
            kept.is_shown = origin.or(same).is_some_and(|component| component.is_shown);
            kept
        };
        let components = components.into_iter().map(kept).collect();
        let witnesses = group.map(|group| group.witnesses.clone()).unwrap_or_default();
        Self {
            places,
            awaiting_lease: BTreeSet::new(),
            guard,
            state,
            components,
            witnesses,
            starting: None,
            ..self
        }
    }

    /// Neighbours accept a controller that is restarted while the shard runs only with a higher epoch.
    pub fn raise_epoch(&mut self) {
        if let State::Running(epoch) = &mut self.state {
            epoch.0 = epoch.0.saturating_add(1);
        }
    }

    /// Likewise, to at least this.
    pub fn raise_epoch_to(&mut self, least: Epoch) {
        if let State::Running(epoch) = &mut self.state {
            *epoch = least.max(*epoch);
        }
    }

    /// The epoch for its controllers, if it is running.
    pub fn epoch(&self) -> Option<Epoch> {
        if let State::Running(epoch) = self.state { Some(epoch) } else { None }
    }

    pub fn is_displaced(&self) -> bool {
        matches!(self.state, State::Displaced { .. })
    }

    /// Whether it must reckon with a second copy, given whether the host `has_heard_of_one`.
    pub fn has_second_copy(&self, has_heard_of_one: bool) -> bool {
        self.guard == Guard::Witnesses && (has_heard_of_one || !self.marked_over.is_empty())
    }

    /// Whether its controllers may be polled.
    pub fn may_act(&self, now: Instant) -> bool {
        self.epoch().is_some() && (self.guard != Guard::Standbys || self.components[0].has_lease(now))
    }

    /// Takes the leases as they are now. Returns whether that is news.
    ///
    /// A tree that lies wholly on this host has no witness. It borrows the others' only if there is a second copy.
    pub fn set_leases(&mut self, failover: &Failover, has_heard_of_copy: bool, now: Instant) -> bool {
        let others = if self.has_second_copy(has_heard_of_copy) { &self.witnesses[..] } else { &[] };
        let mut is_news = false;
        for component in &mut self.components {
            let lease = match self.guard {
                Guard::Standbys => failover.lease(self.home, now),
                Guard::Witnesses | Guard::Nobody => component.joint_lease(others, failover, now),
            };
            is_news |= component.set_lease(lease, now);
        }
        is_news
    }

    /// With standbys, stops it if the lease that it runs under has ended. Returns whether it did.
    pub fn stop_if_due(&mut self, failover: &Failover, timing: Option<DeviceTiming>, now: Instant) -> bool {
        let lease = failover.lease(self.home, now);
        let has_ended = self.guard == Guard::Standbys
            && self.epoch().is_some()
            && self.components[0].lease.map(|(known, _)| known.epoch) != lease.map(|lease| lease.epoch);
        if has_ended {
            self.state = State::Stopped;
            self.holdover = Some(Holdover::new(self.components[0].confirmed_at(), timing));
        }
        has_ended
    }

    pub fn displace(&mut self, component: usize, rival: Epoch, had_caught_up: bool) {
        self.state = State::Displaced { component, rival, had_caught_up };
    }

    /// Starts it, if it is not running and may. Returns its epoch if so.
    ///
    /// Only the holder of the lease outbids a rival, or two copies would displace each other for ever. Even that one waits
    /// for a session: the rival may be keeping the devices on setpoints which this copy never voted for, and would drop.
    /// But a process that has only just started outbids once without the lease, as it would have with a right clock.
    pub fn start_if_due(&mut self, now: Now) -> Option<Epoch> {
        let by_clock = clock_epoch(now);
        let epoch = match (self.state, self.guard) {
            (State::Running(_), _) => return None,
            (_, Guard::Standbys) => self.components[0].lease?.0.epoch,
            (State::Stopped, _) => {
                self.young_until = now.instant + YOUTH;
                by_clock
            }
            (State::Displaced { component, rival, had_caught_up }, _) => {
                let is_needed =
                    !had_caught_up || self.forecast_at.is_some_and(|at| now.instant < at + DEADLINE);
                let is_young = now.instant < std::mem::take(&mut self.young_until) && !had_caught_up;
                (is_young || (is_needed && self.components[component].lease.is_some())).then_some(())?;
                by_clock.max(Epoch(rival.min(Epoch::highest_credible(now.wall)).0 + OUTBID_BY))
            }
        };
        self.components.iter_mut().for_each(|component| component.is_shown = false);
        self.unread.clear();
        self.state = State::Running(epoch);
        Some(epoch)
    }
}

/// The wall clock in milliseconds, which keeps epochs rising when every host has forgotten them.
pub(crate) fn clock_epoch(now: Now) -> Epoch {
    Epoch(now.wall.as_micros().max(0).cast_unsigned() / 1000)
}
