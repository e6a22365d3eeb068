//! Whose grants count after a [`Refill`].
//!
//! Until the refill is *in effect*, its seats count as vacant, which is safe whatever a retired host does. It is in effect
//! once so many of the former members have been heard with it that the rest, with the retired ones, are no majority, or all
//! that are left.

use crate::{Group, Quorums, Refill};
use feederwide_model::{HostId, Instant};
use std::collections::BTreeMap;

/// What a member says of its group's last refill. That stays true, so it need not be fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RefillNews {
    /// The refill's number.
    pub number: u32,
    /// Whether the member knows it to be in effect.
    pub is_in_effect: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Seating {
    /// The last refill that each other member has been heard with.
    heard: BTreeMap<HostId, u32>,
    /// The last that is known to be in effect.
    in_effect: u32,
    /// Until then this host may have a lease from a retired one, and so says nothing.
    pub silent_until: Instant,
}

impl Seating {
    pub fn hear(&mut self, from: HostId, news: RefillNews, own: HostId, group: &Group) {
        let Some(refill) = self.pending(group).filter(|refill| news.number >= refill.number) else { return };
        self.heard.insert(from, news.number);
        let has_it = |host: &HostId| *host == own || self.heard.get(host) >= Some(&refill.number);
        let former = group.members().filter(|host| !refill.newcomers.contains(host));
        // Some may have retired since, and will never be heard.
        let needed = refill.former_seats.div_ceil(2).min(former.clone().count());
        if news.is_in_effect || former.filter(has_it).count() >= needed {
            (self.in_effect, self.heard) = (refill.number, BTreeMap::new());
        }
    }

    pub fn news(&self, group: &Group, now: Instant) -> Option<RefillNews> {
        let is_in_effect = self.pending(group).is_none();
        group
            .refill
            .as_ref()
            .filter(|_| self.silent_until <= now)
            .map(|refill| RefillNews { number: refill.number, is_in_effect })
    }

    pub fn counts(&self, host: HostId, group: &Group) -> bool {
        group.includes(host) && self.pending(group).is_none_or(|refill| !refill.newcomers.contains(&host))
    }

    pub fn quorums(&self, group: &Group) -> Quorums {
        let majority = self.pending(group).map(|refill| refill.former_seats / 2 + 1);
        majority.map_or(group.quorums(), |majority| Quorums { to_gain: majority, to_keep: majority })
    }

    pub fn pending<'a>(&self, group: &'a Group) -> Option<&'a Refill> {
        group.refill.as_ref().filter(|refill| refill.number > self.in_effect)
    }
}
