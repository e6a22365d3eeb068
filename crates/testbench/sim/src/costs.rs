//! What a session costs the links and the controllers, counted so that it does not depend on the machine.

use crate::machine::Link;
use feederwide_model::HostId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The bytes on a link in one session's period: both directions, every copy, and their headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// On the average link.
    pub mean_bytes: f64,
    /// On the busiest link.
    pub busiest_bytes: f64,
    /// A second on the average link, in the last fifth of the period.
    pub settled_mean_bytes_s: f64,
    /// A second on the link that is busiest then.
    pub settled_busiest_bytes_s: f64,
}

impl Traffic {
    /// From each link's running total at the start of the period, at the start of its `tail`, and at its end.
    pub(crate) fn between(start: &[u64], at_tail: &[u64], end: &[u64], tail: Duration) -> Self {
        let since = |before: &[u64]| Vec::from_iter(end.iter().zip(before).map(|(end, before)| end - before));
        let mean = |bytes: &[u64]| bytes.iter().sum::<u64>() as f64 / bytes.len().max(1) as f64;
        let most = |bytes: &[u64]| *bytes.iter().max().unwrap_or(&0) as f64;
        Self {
            mean_bytes: mean(&since(start)),
            busiest_bytes: most(&since(start)),
            settled_mean_bytes_s: mean(&since(at_tail)) / tail.as_secs_f64(),
            settled_busiest_bytes_s: most(&since(at_tail)) / tail.as_secs_f64(),
        }
    }

    /// The mean of the means and the greatest of the busiest.
    pub(crate) fn overall(sessions: &[Self]) -> Self {
        Self::weighted(sessions.iter().map(|&one| (1.0 / sessions.len() as f64, one)))
    }

    /// Likewise, where each has this share of the means.
    pub(crate) fn weighted(parts: impl IntoIterator<Item = (f64, Self)>) -> Self {
        parts.into_iter().fold(Self::default(), |all, (share, one)| Self {
            mean_bytes: all.mean_bytes + share * one.mean_bytes,
            busiest_bytes: all.busiest_bytes.max(one.busiest_bytes),
            settled_mean_bytes_s: all.settled_mean_bytes_s + share * one.settled_mean_bytes_s,
            settled_busiest_bytes_s: all.settled_busiest_bytes_s.max(one.settled_busiest_bytes_s),
        })
    }
}

/// What all the controllers did in one session's period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Work {
    /// The events simulated: messages that arrived, timers, syncs and the like.
    pub events: u64,
    /// The subproblems solved.
    pub solves: u64,
    /// The votes cast.
    pub votes: u64,
    /// The datagrams sent, with every copy.
    pub datagrams: u64,
    /// With standbys, the bytes that machines sent each other for leases and copies, with every header.
    pub failover_bytes: u64,
}

impl Work {
    pub(crate) fn sum(parts: impl Iterator<Item = Self>) -> Self {
        parts.fold(Self::default(), |all, one| Self {
            events: all.events + one.events,
            solves: all.solves + one.solves,
            votes: all.votes + one.votes,
            datagrams: all.datagrams + one.datagrams,
            failover_bytes: all.failover_bytes + one.failover_bytes,
        })
    }
}

/// What one machine's modem and disk carried. Datagrams count with every copy and their IP and UDP headers, and at both
/// ends even if they are lost on the way. Forecasts, monitoring and requests to devices are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct HostCost {
    /// Sent by its buses to those of other machines.
    pub links_out_bytes: u64,
    /// Sent to its buses from other machines.
    pub links_in_bytes: u64,
    /// Sent to other hosts: leases, copies, and what a standby is to pass on.
    pub failover_out_bytes: u64,
    /// The same, from other hosts.
    pub failover_in_bytes: u64,
    /// The syncs of its disk.
    pub syncs: u64,
    /// The records that it saved, without what the store and the file system add.
    pub written_bytes: u64,
}

/// What a machine counts of that by itself.
#[derive(Clone, Debug, Default)]
pub(crate) struct Usage {
    /// To each other machine: the bytes of links, and those from host to host.
    sent: BTreeMap<HostId, [u64; 2]>,
    pub syncs: u64,
    pub written_bytes: u64,
}

impl Usage {
    pub fn count_sent(&mut self, to: HostId, link: Link, bytes: u64) {
        self.sent.entry(to).or_default()[usize::from(matches!(link, Link::Host(_)))] += bytes;
    }
}

impl HostCost {
    /// All its data, in and out.
    pub fn data_bytes(&self) -> u64 {
        self.links_out_bytes + self.links_in_bytes + self.failover_out_bytes + self.failover_in_bytes
    }

    pub(crate) fn add(&mut self, other: Self) {
        self.links_out_bytes += other.links_out_bytes;
        self.links_in_bytes += other.links_in_bytes;
        self.failover_out_bytes += other.failover_out_bytes;
        self.failover_in_bytes += other.failover_in_bytes;
        self.syncs += other.syncs;
        self.written_bytes += other.written_bytes;
    }

    /// Of each machine, given the usage of them all in the order of their numbers.
    pub(crate) fn of_all(usages: &[&Usage]) -> Vec<Self> {
        let mut costs = vec![Self::default(); usages.len()];
        for (from, usage) in usages.iter().enumerate() {
            (costs[from].syncs, costs[from].written_bytes) = (usage.syncs, usage.written_bytes);
            for (to, [links, failover]) in &usage.sent {
                costs[from].links_out_bytes += links;
                costs[from].failover_out_bytes += failover;
                costs[to.0 as usize].links_in_bytes += links;
                costs[to.0 as usize].failover_in_bytes += failover;
            }
        }
        costs
    }
}
