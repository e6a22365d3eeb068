//! By what right a host writes to a bus's devices. Nothing else makes the [`Terms`] of a supervisor.

use crate::component::OWN_LEASE;
use crate::shard::Guard;
use crate::{Host, Tap};
use feederwide_failover::{LEAST_LEFT, Lease};
use feederwide_model::timings::LEASE;
use feederwide_model::{DeviceTiming, HostId, Instant};
use feederwide_supervisor::Terms;

/// What a host may do to one bus's devices. A `rank` is its place among a home and its standbys.
#[derive(Clone, Copy)]
pub(crate) enum Authority {
    /// It has the lease, and may change them.
    Holding(Tenure),
    /// It keeps up the setpoints that it finds, until then. Its controller has yet to catch up, or no neighbour answers.
    Renewing { until: Instant, is_unrivalled: bool },
    /// With standbys, its lease has ended and it knows of no successor. It keeps up what it finds with its own mark.
    HoldingOver { confirmed_at: Instant, until: Instant, rank: Option<usize>, is_unheld: bool },
    /// Nobody is known to drive them, and it holds them to an operator's cap.
    Capping { rank: Option<usize> },
    /// The bus has been switched out, and it releases the devices under the lease that they would have had.
    Releasing { lease: Lease, rank: Option<usize> },
    /// It leaves them alone.
    None,
}

/// A lease that is held.
#[derive(Clone, Copy)]
pub(crate) struct Tenure {
    lease: Lease,
    change_until: Instant,
    /// A successor may not have reached the devices yet, so after a pause only the group can say that there is none.
    is_confirmed_since_pause: bool,
    is_unrivalled: bool,
    renew_until: Instant,
    /// When the leases of all former incarnations had ended, once the bus has been started under this one.
    formers_ended: Option<Instant>,
    all_heard_since: Instant,
    standbys: Option<Standbys>,
}

/// The other hosts that can hold a lease.
#[derive(Clone, Copy)]
struct Standbys {
    /// Until when one of them may be holding over.
    renew_until: Instant,
    timing: DeviceTiming,
    rank: Option<usize>,
}

impl Authority {
    /// Nothing if the supervisor must not even be polled.
    pub fn terms(self) -> Option<Terms> {
        let least = Terms::RENEW_ONLY;
        Some(match self {
            Self::Holding(tenure @ Tenure { lease, standbys, .. }) => Terms {
                change_until: if tenure.is_confirmed_since_pause {
                    tenure.change_until
                } else {
                    least.change_until
                },
                renew_until: tenure.renew_until,
                confirmed_at: lease.confirmed_at,
                former_until: tenure.formers_ended,
                all_heard_since: tenure.all_heard_since,
                formers_renew_until: standbys.map_or(least.formers_renew_until, |others| others.renew_until),
                is_holdover: false,
                is_unheld: false,
                is_unrivalled: tenure.is_unrivalled,
                others_timing: standbys.map_or(least.others_timing, |others| others.timing),
                rank: standbys.and_then(|others| others.rank),
            },
            Self::Renewing { until, is_unrivalled } => {
                Terms { renew_until: until, is_unheld: true, is_unrivalled, ..least }
            }
            Self::HoldingOver { confirmed_at, until, rank, is_unheld } => {
                Terms { renew_until: until, confirmed_at, is_holdover: true, is_unheld, rank, ..least }
            }
            Self::Capping { rank } => {
                Terms { renew_until: least.change_until, is_holdover: true, is_unheld: true, rank, ..least }
            }
            Self::Releasing { lease, rank } => {
                Terms { change_until: lease.expires, confirmed_at: lease.confirmed_at, rank, ..least }
            }
            Self::None => return None,
        })
    }
}

/// A driver hears of a confirmation only as this moves. So it goes by the short term whenever that has time to spare.
fn change_until(lease: Lease, now: Instant) -> Instant {
    Some(lease.confirmed_at + LEASE).filter(|&short| now + LEAST_LEFT < short).unwrap_or(lease.expires)
}

impl<T: Tap> Host<T> {
    /// For a driver, with each request and each extension: its lease has not been confirmed since then, whenever it ends.
    pub fn long_leases_confirmed_at(&self) -> Instant {
        self.failover.long_leases_confirmed_at()
    }

    /// Over the devices of the bus at `place`.
    pub(crate) fn authority(&self, place: usize, now: Instant) -> Authority {
        let (bus, failover) = (&self.buses[place], &self.failover);
        let shard = &self.shards[bus.shard];
        if !shard.may_act(now) && !shard.is_holding_over() {
            return Authority::None;
        }
        if let Some(holdover) = shard.holdover {
            return Authority::HoldingOver {
                confirmed_at: holdover.confirmed_at,
                until: holdover.ends_at(self.settings.devices),
                is_unheld: self.is_unheld(shard.home, now),
                rank: failover.rank(shard.home),
            };
        }
        let (lease, has_standbys) = (shard.components[bus.component].lease, shard.guard == Guard::Standbys);
        let renew_until = match lease {
            _ if bus.must_let_lapse => Instant::default(),
            _ if !has_standbys => Instant::NEVER,
            Some((lease, _)) => lease.expires,
            None => Instant::default(),
        };
        // A standby marks them at once, so that a paused predecessor finds them changed even if it never catches up.
        let is_ready = has_standbys || bus.running.as_ref().is_some_and(|running| running.is_caught_up);
        let is_unrivalled = is_ready
            && !has_standbys
            && !shard.has_second_copy(self.has_seen_second_copy)
            && self.woke_at.is_none_or(|at| at < shard.components[bus.component].confirmed_at());
        let Some((lease, gained)) = lease.filter(|_| is_ready && !self.may_be_succeeded(place)) else {
            return Authority::Renewing { until: renew_until, is_unrivalled };
        };
        let formers_ended = bus.since.map(|since| since.max(gained));
        let has_nothing_held_over =
            bus.running.as_ref().is_some_and(|running| running.controller.precedes_first_session());
        let standbys = formers_ended.filter(|_| has_standbys).map(|ended| Standbys {
            renew_until: failover
                .all_deferred_at(shard.home, now)
                .unwrap_or(Instant::NEVER)
                .min(if has_nothing_held_over { ended } else { Instant::NEVER })
                .min(ended + failover.others_device_timing(shard.home, now).longest_holdover()),
            timing: failover.others_device_timing(shard.home, now),
            rank: failover.rank(shard.home),
        });
        Authority::Holding(Tenure {
            lease,
            change_until: change_until(lease, now),
            is_confirmed_since_pause: self.is_confirmed_since_pause(lease),
            is_unrivalled,
            renew_until,
            formers_ended,
            all_heard_since: failover.all_heard_since(shard.home, now),
            standbys,
        })
    }

    /// Over those of a [`FormerSite`](crate::FormerSite) with this `home`. Without standbys its witnesses are gone, and
    /// those of any buses that are left take their place.
    pub(crate) fn authority_over_former(&self, home: Option<HostId>, now: Instant) -> Authority {
        let lease = match (home, self.shards.first()) {
            (Some(home), _) => self.failover.lease(home, now),
            (None, Some(shard)) => {
                let leases = shard.components.iter().filter_map(|component| Some(component.lease?.0));
                leases.max_by_key(|lease| lease.expires).filter(|_| shard.may_act(now))
            }
            (None, None) => Some(OWN_LEASE),
        };
        match lease.filter(|&lease| self.is_confirmed_since_pause(lease)) {
            Some(lease) => {
                Authority::Releasing { lease, rank: home.and_then(|home| self.failover.rank(home)) }
            }
            None => Authority::Renewing { until: Instant::NEVER, is_unrivalled: false },
        }
    }

    fn is_confirmed_since_pause(&self, lease: Lease) -> bool {
        self.woke_at.is_none_or(|at| at < lease.confirmed_at)
    }
}
