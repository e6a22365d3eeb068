//! What an operator can see of one host's failover.

use crate::Failover;
use crate::handover::Condition;
use crate::peer::Peer;
use crate::remark::Remark;
use crate::seat::Seat;
use feederwide_model::{Epoch, HostId, Instant};
use serde::{Deserialize, Serialize};

/// A snapshot of one host's failover.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// This host.
    pub host: HostId,
    /// Every shard in whose group it is.
    pub shards: Vec<ShardStatus>,
    /// The other members of those groups that it does not hear.
    pub hosts_down: Vec<HostId>,
    /// How often this process has started another host's controllers.
    pub takeovers: u64,
    /// The datagrams that it has dropped as unreadable or forged.
    pub rejected: u64,
}

/// One host's view of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The shard's home.
    pub home: HostId,
    /// What this host is to it.
    pub role: Role,
    /// The host that runs its controllers, if any is known to.
    pub holder: Option<HostId>,
    /// The epoch of the lease, if this host holds it.
    pub epoch: Option<Epoch>,
    /// How many more hosts may fail, whichever they are, without stopping the shard for good. Only a host that can
    /// run the shard hears enough of the group to tell.
    pub failures_tolerated: Option<usize>,
    /// Likewise, without costing the group its majority. Older releases do not say.
    pub spare_members: Option<usize>,
}

/// What a host is to a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It runs the shard whenever it can.
    Home,
    /// It can run the shard in the home's place.
    Standby,
    /// It only grants leases.
    Witness,
}

impl Status {
    /// The shards that this host could run, and that nobody is known to be running.
    pub fn stopped(&self) -> impl Iterator<Item = &ShardStatus> {
        self.shards.iter().filter(|shard| shard.role != Role::Witness && shard.holder.is_none())
    }

    /// The shards that this host is running in the place of their homes.
    pub fn standing_in(&self) -> impl Iterator<Item = &ShardStatus> {
        self.shards.iter().filter(|shard| shard.role == Role::Standby && shard.holder == Some(self.host))
    }

    /// How many more hosts may fail, whichever they are, before a shard that this host could run is stopped for good.
    pub fn failures_tolerated(&self) -> usize {
        self.shards.iter().filter_map(|shard| shard.failures_tolerated).min().unwrap_or(0)
    }
}

impl Failover {
    /// A snapshot for operators.
    pub fn status(&self, now: Instant) -> Status {
        let hosts_down: Vec<_> =
            self.peers.iter().filter(|peer| !peer.is_heard(now)).map(|peer| peer.host).collect();
        Status {
            host: self.own.host,
            shards: self.seats.iter().map(|seat| self.shard_status(seat, &hosts_down, now)).collect(),
            hosts_down,
            takeovers: self.takeovers,
            rejected: self.rejected,
        }
    }

    /// Whether this host, or another that it hears, knows of a shard's holder. No promise may rest on that.
    pub fn is_said_to_run(&self, shard: HostId, now: Instant) -> bool {
        self.seat(shard).and_then(|seat| self.holder_of(seat, now)).is_some()
    }

    fn holder_of(&self, seat: &Seat, now: Instant) -> Option<HostId> {
        let heard = || self.peers.iter().filter(|peer| peer.is_heard(now));
        let named = heard().flat_map(Peer::remarks).filter_map(|remark| match remark {
            Remark::Holder(shard, holder) if shard == seat.home() => Some(holder),
            _ => None,
        });
        let mut others = named.filter(|&host| host != self.own.host && seat.has_candidate(host));
        seat.member.holder(now).or_else(|| others.find(|&host| heard().all(|peer| peer.host != host)))
    }

    fn shard_status(&self, seat: &Seat, hosts_down: &[HostId], now: Instant) -> ShardStatus {
        let (group, is_up) = (seat.member.group(), |host: &HostId| !hosts_down.contains(host));
        let role = match group.rank_of(self.own.host) {
            Some(0) => Role::Home,
            Some(_) => Role::Standby,
            None => Role::Witness,
        };
        let can_save = |host: &HostId| {
            let peer = self.peers.iter().find(|peer| peer.host == *host);
            peer.map_or(self.condition() == Condition::Well, |peer| peer.state.has_working_disk)
        };
        let spare_candidates = group.candidates().filter(is_up).filter(can_save).count().saturating_sub(1);
        let counted = group.members().filter(is_up).filter(|&host| seat.member.counts(host));
        let spare_members = counted.count().saturating_sub(seat.member.quorums().to_gain);

        ShardStatus {
            home: group.home,
            role,
            holder: self.holder_of(seat, now),
            epoch: seat.member.lease(now).map(|lease| lease.epoch),
            failures_tolerated: (role != Role::Witness).then_some(spare_candidates.min(spare_members)),
            spare_members: (role != Role::Witness).then_some(spare_members),
        }
    }
}
