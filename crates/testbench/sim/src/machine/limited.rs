//! The client of a connection. It follows the newest control that it has fetched until that ends, and otherwise its default control.

use feederwide_csip::{Offer, Report};
use feederwide_model::{Envelope, Instant, Session};
use std::collections::BTreeSet;
use std::time::Duration;

/// One such client.
pub struct LimitedClient {
    default: Envelope,
    /// With the time at which it ends.
    following: Option<(Offer, Instant)>,
    seen: BTreeSet<u64>,
    /// What the log last said that it keeps.
    logged: (Option<Session>, Envelope),
}

impl LimitedClient {
    /// It is commissioned with its `floors`.
    pub fn new(floors: Envelope) -> Self {
        Self { default: floors, following: None, seen: BTreeSet::new(), logged: (None, floors) }
    }

    /// Takes one host's answer, which has the time `time_s`.
    pub fn take(
        &mut self,
        offers: Vec<Offer>,
        default: Envelope,
        time_s: i64,
        now: Instant,
    ) -> Vec<(u64, Report)> {
        self.default = default;
        offers.into_iter().filter_map(|offer| Some((offer.id, self.take_one(offer, time_s, now)?))).collect()
    }

    fn take_one(&mut self, offer: Offer, time_s: i64, now: Instant) -> Option<Report> {
        let is_new = self.seen.insert(offer.id);
        self.following
            .take_if(|(own, ends_at)| *ends_at <= now || (own.id == offer.id && offer.cancelled_s.is_some()));
        match u64::try_from(offer.end_s - time_s) {
            _ if offer.cancelled_s.is_some() => Some(Report::Ended),
            _ if !is_new => None,
            _ if self.following.is_some_and(|(own, _)| own.created_s >= offer.created_s) => {
                Some(Report::Superseded)
            }
            Ok(left_s @ 1..) => {
                self.following = Some((offer, now + Duration::from_secs(left_s)));
                Some(Report::Started)
            }
            _ => Some(Report::Refused("expired")),
        }
    }

    /// When the control that it follows ends.
    pub fn ends_at(&self) -> Option<Instant> {
        self.following.map(|(_, ends_at)| ends_at)
    }

    /// The limits that it keeps, with the session of any that are not its default's, if that is news.
    pub fn take_change(&mut self, now: Instant) -> Option<(Option<Session>, Envelope)> {
        self.following.take_if(|(_, ends_at)| *ends_at <= now);
        let followed = self.following.and_then(|(offer, _)| offer.limits());
        let kept = followed.unwrap_or((None, self.default));
        (std::mem::replace(&mut self.logged, kept) != kept).then_some(kept)
    }
}
