//! With standbys or a second copy: which machine's word counts for each bus.
//!
//! A machine whose clock stood still runs its controllers for a moment after it wakes, although they have a successor.
//! They are judged by what neighbours and devices take from them, and by any failure that they report. A release that no
//! successor has got as far as counts too, since a later one may find it on the disk and not repeat it.

use crate::log::{Entry, HostEvent};
use feederwide_controller::EventKind;
use feederwide_model::timings::LEASE;
use feederwide_model::{HostId, Instant, Session};

/// How a machine stands to a bus.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// No other has gained the lease since it did.
    Holder,
    /// Another has, but has given no order. So its own can still reach the devices.
    Succeeded,
    /// A later holder has given an order.
    Overruled,
}

/// Those of one bus.
#[derive(Clone, Default)]
pub(crate) struct Holders {
    /// The machines that have held its lease.
    holders: Vec<(HostId, Standing)>,
    /// The newest session that any has made way for.
    released: Session,
    /// Without standbys, the machine in which a process carries on that has been replaced.
    former_copy: Option<HostId>,
    /// Until when that may have the lease. Its successor gives orders before it has one, and they wait.
    former_until: Instant,
    /// The session that it has applied since, unless its successor has moved too. That one's disk is from before.
    applied_by_former: Option<Session>,
    /// When its successor has released such a session.
    pub unaware_releases: Vec<Instant>,
    /// The sessions in which it has voted on a provisional forecast. No real one reaches a former copy.
    pub held_up_at_former: Vec<Session>,
}

impl Holders {
    /// Returns the standing of the machine that `entry` comes from, unless that entry does not count.
    pub fn see(&mut self, entry: &Entry) -> Option<Standing> {
        if let (HostEvent::Replaced(former), Some(host)) = (&entry.what, entry.host) {
            self.holders = vec![(*former, Standing::Succeeded), (host, Standing::Holder)];
            (self.former_copy, self.former_until) = (Some(*former), entry.at + LEASE);
        }
        if self.is_of_former_copy(entry) && !leads_to_orders(&entry.what) {
            return None;
        }
        let is_order = match &entry.what {
            HostEvent::Report(event) if event.kind == EventKind::Release => {
                let is_repeat = event.session <= self.released;
                self.released = self.released.max(event.session);
                is_repeat
            }
            HostEvent::Report(event) => matches!(event.kind, EventKind::Apply | EventKind::Overwrite),
            other => matches!(other, HostEvent::Told(_)),
        };
        let has_lease = self.is_of_former_copy(entry) && entry.at < self.former_until;
        let standing = match self.standing(entry) {
            Standing::Overruled if has_lease => Standing::Succeeded,
            Standing::Overruled if is_order => return None,
            standing => standing,
        };
        self.note_report(entry);
        Some(standing)
    }

    pub fn is_of_former_copy(&self, entry: &Entry) -> bool {
        entry.host.is_some() && entry.host == self.former_copy
    }

    fn note_report(&mut self, entry: &Entry) {
        let HostEvent::Report(event) = &entry.what else { return };
        if event.is_provisional && self.is_of_former_copy(entry) {
            self.held_up_at_former.push(event.session);
        }
        if !matches!(event.kind, EventKind::Apply | EventKind::Release) {
            return;
        }
        if self.is_of_former_copy(entry) {
            self.applied_by_former = (event.kind == EventKind::Apply).then_some(event.session);
            return;
        }
        self.former_until = self.former_until.min(entry.at);
        if self.applied_by_former.take() == Some(event.session) && event.kind == EventKind::Release {
            self.unaware_releases.push(entry.at);
        }
    }

    fn standing(&mut self, entry: &Entry) -> Standing {
        let holders = &mut self.holders;
        if let HostEvent::LeaseGained { host, .. } = entry.what {
            holders.retain(|&(former, _)| former != host);
            if let Some((_, last @ Standing::Holder)) = holders.last_mut() {
                *last = Standing::Succeeded;
            }
            holders.push((host, Standing::Holder));
        }
        // The log begins after the homes have gained their leases.
        if holders.is_empty() {
            holders.extend(entry.host.map(|host| (host, Standing::Holder)));
        }
        let Some(place) = holders.iter().position(|&(host, _)| Some(host) == entry.host) else {
            return Standing::Holder;
        };
        if matches!(entry.what, HostEvent::Told(_)) {
            holders[..place].iter_mut().for_each(|(_, former)| *former = Standing::Overruled);
        }
        holders[place].1
    }
}

/// A former copy is judged by these alone. Being cut off, it may call a session failed that its successor commits.
fn leads_to_orders(what: &HostEvent) -> bool {
    use EventKind::{Apply, Converged, Decide, Marked, Release};
    match what {
        HostEvent::Report(event) => {
            matches!(event.kind, Converged | Decide | Marked | Release | Apply | EventKind::Overwrite)
        }
        other => matches!(other, HostEvent::Told(_) | HostEvent::Observation(_)),
    }
}
