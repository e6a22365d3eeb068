//! The controls that are published for one client, and which of them it may be following.
//!
//! Every control starts when it is published, and its end is the revert timer. It cannot be edited, so a renewal or a new
//! setpoint is another control, which *supersedes* it by a later time of creation. A release cancels them all.
//!
//! A former server may have left a control that this one cannot name, and so cannot cancel. Until that has surely ended, a
//! release also publishes a *cover*, which supersedes it with the fallback's values.

use feederwide_host::Now;
use feederwide_model::timings::CLOCK_ERROR;
use feederwide_model::{Curve, DeviceTiming, Envelope, Instant, Power, Session, Setpoint};
use std::time::Duration;

/// A client may report a cancellation just before it tells its inverter.
const WINDING_DOWN: Duration = DeviceTiming::ANSWER_TIME;

/// Beyond this many, controls that are over are no longer listed.
const LISTED_MAX: usize = 16;

/// No more are published for a client that may be following this many.
const OPEN_MAX: usize = 64;

/// One control, as a client gets it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Offer {
    /// What the client's reports call it. It is drawn from the microseconds of the time, so another server's differ.
    pub id: u64,
    /// What it stands for.
    pub purpose: Purpose,
    /// What the device is told. For solar, the real power is a limit.
    pub power: Power,
    /// The `id` of the first of a run of controls with the same [curve](Self::curve). A renewal thus needs no new one.
    pub curve_id: u64,
    /// Of two that overlap, the one that was created later holds. Times are seconds since 1970.
    pub created_s: i64,
    /// When it starts.
    pub start_s: i64,
    /// When it ends.
    pub end_s: i64,
    /// When it was cancelled.
    pub cancelled_s: Option<i64>,
}

impl Offer {
    /// Its reactive power at each voltage.
    pub fn curve(&self) -> Curve {
        match self.purpose {
            Purpose::Setpoint(_, setpoint) => setpoint.curve(),
            Purpose::Parking | Purpose::Cover | Purpose::Limits(..) => Curve::flat(self.power.q),
        }
    }
}

/// What a control stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose {
    /// A session's setpoint.
    Setpoint(Session, Setpoint),
    /// An operator's cap on a device without a setpoint.
    Parking,
    /// The fallback, in place of a former server's control.
    Cover,
    /// A session's limits for a connection, or else its floors, under any order. Its power means nothing.
    Limits(Option<Session>, Envelope),
}

/// What a client says of a control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Report {
    /// Something that changes nothing, such as that it has received it.
    Noted,
    /// It follows it.
    Started,
    /// It has completed it, or taken its cancellation.
    Ended,
    /// It follows another, or is about to.
    Superseded,
    /// It will not follow it, for this reason.
    Refused(&'static str),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Progress {
    Unsent,
    Sent,
    Started,
    /// The client no longer follows it from this time on.
    Over(Instant),
}

struct Control {
    offer: Offer,
    progress: Progress,
    /// By when it has surely ended, by the client's clock.
    until: Instant,
}

impl Control {
    fn is_followed(&self, now: Now) -> bool {
        self.progress == Progress::Started
            && self.offer.cancelled_s.is_none()
            && seconds(now) < self.offer.end_s
    }

    fn may_be_followed(&self, now: Instant) -> bool {
        now < self.until && !matches!(self.progress, Progress::Over(since) if since <= now)
    }
}

pub(crate) fn seconds(now: Now) -> i64 {
    now.wall.as_micros().div_euclid(1_000_000)
}

pub(crate) struct Schedule {
    /// Oldest first.
    controls: Vec<Control>,
    /// Until when the client may follow a control of a former server.
    doubt_until: Instant,
    /// No control that the client may have was created later.
    newest_s: i64,
    last_id: u64,
    /// Counts the changes of the list.
    pub edition: u64,
}

impl Schedule {
    /// A former server's controls had a timer of at most `former`.
    pub fn new(former: DeviceTiming, now: Now) -> Self {
        Self {
            controls: Vec::new(),
            doubt_until: now.instant + former.longest_hold(),
            // That server's clock may have been ahead, and ours may be behind.
            newest_s: seconds(now) + 2 * CLOCK_ERROR.as_secs().cast_signed(),
            last_id: 0,
            edition: 0,
        }
    }

    /// Publishes a control that lasts until `end_s`, in place of any that the client has not fetched.
    pub fn publish(&mut self, purpose: Purpose, power: Power, end_s: i64, now: Now) {
        let last = self.controls.last().map(|control| control.offer);
        self.tidy(now.instant);
        self.last_id = now.wall.as_micros().cast_unsigned().max(self.last_id.wrapping_add(1));
        let (id, start_s) = (self.last_id, seconds(now));
        let created_s = start_s.max(self.newest_s + 1);
        let revert = Duration::from_secs((end_s - start_s).try_into().unwrap_or(0));
        let offer = Offer { id, purpose, power, curve_id: id, created_s, start_s, end_s, cancelled_s: None };
        let curve_id = last.filter(|last| last.curve() == offer.curve()).map_or(id, |last| last.curve_id);
        self.controls.push(Control {
            offer: Offer { curve_id, ..offer },
            progress: Progress::Unsent,
            until: now.instant + DeviceTiming { revert, ..DeviceTiming::NONE }.longest_hold(),
        });
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.open(now).count() >= OPEN_MAX
    }

    /// Before any change of the list.
    fn tidy(&mut self, now: Instant) {
        let is_full = self.controls.len() >= LISTED_MAX;
        self.controls.retain(|control| match control.progress {
            Progress::Unsent => false,
            _ if is_full => control.may_be_followed(now),
            _ => now < control.until,
        });
        self.edition += 1;
    }

    /// Cancels every setpoint.
    pub fn withdraw(&mut self, now: Now) {
        self.tidy(now.instant);
        for control in self.controls.iter_mut().filter(|control| control.offer.purpose != Purpose::Cover) {
            control.offer.cancelled_s.get_or_insert(seconds(now));
        }
    }

    /// Likewise, and supersedes any of a former server with the `fallback`.
    pub fn release(&mut self, fallback: Power, now: Now) {
        self.withdraw(now);
        if self.may_hold_unknown(now) {
            let left = self.doubt_until - now.instant + CLOCK_ERROR;
            self.publish(Purpose::Cover, fallback, seconds(now) + left.as_secs().cast_signed(), now);
        }
    }

    /// The client's clock is behind by this much, or is about to be set back, so its controls end that much later.
    pub fn prolong(&mut self, lag: Duration, now: Now) {
        for control in &mut self.controls {
            let left = Duration::from_secs((control.offer.end_s - seconds(now)).try_into().unwrap_or(0));
            control.until = control.until.max(now.instant + left.saturating_add(lag));
        }
    }

    /// In the standard's order.
    pub fn offers(&self, now: Instant) -> Vec<Offer> {
        let listed = self.controls.iter().filter(|control| now < control.until);
        let mut offers = Vec::from_iter(listed.map(|control| control.offer));
        offers.sort_by_key(|offer| (offer.start_s, -offer.created_s));
        offers
    }

    /// There is one at most.
    pub fn unsent(&self) -> Option<Offer> {
        self.controls.iter().find(|control| control.progress == Progress::Unsent).map(|control| control.offer)
    }

    pub fn note_sent(&mut self, id: u64) {
        for control in &mut self.controls {
            if control.offer.id == id && control.progress == Progress::Unsent {
                (control.progress, self.newest_s) = (Progress::Sent, control.offer.created_s);
            }
        }
    }

    /// Returns why the client does not follow the newest control, if that is what it reports.
    pub fn take_report(&mut self, id: u64, report: Report, now: Now) -> Option<&'static str> {
        let place = self.controls.iter().position(|control| control.offer.id == id)?;
        let (older, [control, newer @ ..]) = self.controls.split_at_mut(place) else { return None };
        let is_newest = newer.iter().all(|newer| newer.progress == Progress::Unsent);
        let refusal = match report {
            _ if !matches!(control.progress, Progress::Sent | Progress::Started) => return None,
            Report::Noted => return None,
            // That comes before the start of the next, which may yet fail.
            Report::Superseded if !is_newest => return None,
            Report::Started => {
                control.progress = Progress::Started;
                older.iter_mut().for_each(|older| Self::supersede(older, now));
                return None;
            }
            Report::Ended => None,
            Report::Superseded => Some("another control overrides it"),
            Report::Refused(why) => Some(why),
        };
        control.progress = Progress::Over(now.instant + WINDING_DOWN);
        refusal.filter(|_| is_newest && control.offer.cancelled_s.is_none())
    }

    /// A setpoint is cancelled too, so that no client resumes it. A cover does no harm then.
    fn supersede(control: &mut Control, now: Now) {
        control.progress = Progress::Over(now.instant);
        if control.offer.purpose != Purpose::Cover {
            control.offer.cancelled_s.get_or_insert(seconds(now));
        }
    }

    /// The control that the client says it follows.
    pub fn followed(&self, now: Now) -> Option<Offer> {
        self.controls.iter().rfind(|control| control.is_followed(now)).map(|control| control.offer)
    }

    /// The one that it is meant to, unless that is a cover.
    pub fn wanted(&self, now: Now) -> Option<Offer> {
        let newest = self.controls.last()?.offer;
        (newest.purpose != Purpose::Cover && newest.cancelled_s.is_none() && seconds(now) < newest.end_s)
            .then_some(newest)
    }

    /// All of ours that it may follow, now or after its next poll.
    pub fn open(&self, now: Instant) -> impl Iterator<Item = Offer> {
        self.controls.iter().filter(move |control| control.may_be_followed(now)).map(|control| control.offer)
    }

    /// Those of them that it may have begun since the one that it says it follows.
    pub fn unconfirmed(&self, now: Now) -> impl Iterator<Item = Offer> {
        let followed = self.followed(now).map(|offer| offer.id);
        self.open(now.instant).filter(move |offer| Some(offer.id) > followed)
    }

    /// Whether it may follow any session's setpoint. Parking covers a former server's, if it lasts as long.
    pub fn may_follow_session(&self, now: Now) -> bool {
        let covers = |control: &Control| control.is_followed(now) && control.until >= self.doubt_until;
        (self.may_hold_unknown(now) && !self.controls.iter().any(covers))
            || self.open(now.instant).any(|offer| matches!(offer.purpose, Purpose::Setpoint(..)))
    }

    /// Whether it may follow anything but its fallback.
    pub fn may_hold(&self, now: Now) -> bool {
        self.may_hold_unknown(now) || self.open(now.instant).any(|offer| offer.purpose != Purpose::Cover)
    }

    /// Whether it may follow a control of a former server.
    pub fn may_hold_unknown(&self, now: Now) -> bool {
        now.instant < self.doubt_until
            && self.followed(now).is_none_or(|offer| offer.purpose != Purpose::Cover)
    }

    /// For how much longer any control can last.
    pub fn time_left(&self, now: Instant) -> Duration {
        let open = self.controls.iter().filter(|control| control.may_be_followed(now));
        open.filter(|control| control.offer.purpose != Purpose::Cover)
            .map(|control| control.until)
            .fold(self.doubt_until, Instant::max)
            - now
    }
}
