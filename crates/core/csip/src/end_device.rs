//! One device as its supervisor sees it. Every request is answered at once, from what the client has last said.

use crate::attendance::Attendance;
use crate::condition::Condition;
use crate::connection::{LIMITS_LAST, Limiting};
use crate::mirrors::Mirrors;
use crate::nameplate::{Dialect, Further, Nameplate, Scale};
use crate::schedule::{Schedule, seconds};
use crate::{Offer, Purpose, Report};
use feederwide_host::Now;
use feederwide_model::timings::CLOCK_ERROR;
use feederwide_model::{
    Curve, Device, DeviceId, DeviceKind, DeviceTiming, Instant, Power, Setpoint, Terminals,
};
use feederwide_supervisor::{
    Answer, Cause, Change, Claim, Contents, Failure, Reading, Request, Restraint, Values, Writes,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A supervisor that has found a device out of reach has tried again, and written to it, within this time.
pub(crate) const SUPERVISOR_TIME: Duration = DeviceTiming::RETRY_AFTER.saturating_mul(2);

/// A supervisor that has not visited for this long has stopped, and its device's client must no longer be served.
pub const UNVISITED: Duration = DeviceTiming::RETRY_AFTER.saturating_mul(3);

/// A host whose neighbours are up has the lease within this time of its start.
const LEASE_TIME: Duration = Duration::from_secs(14);

/// The `setGradW` of the default control: all of `setMaxW` in a second. Proofs take a device to be at its default once a control has ended.
const QUICK_GRADIENT: u16 = 10_000;

/// A battery that moves less than this share of its rating keeps its charge.
const IDLE_SHARE: f64 = 0.01;

const OLD_SETTINGS: &str = "its DERSettings are from an old disk. A restart of the client sends them again";

/// No host can read what a client holds, or cancel a former host's control. So all rests on the end of each control.
const UNTIMED: &str =
    "its `control` is `untimed`, but a client must end each control on time. Make it `fixed`";

/// What a node's settings say of one device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Setup {
    /// As its case has it.
    pub device: Device,
    /// The fleet's timers.
    pub timing: DeviceTiming,
    /// How often its client is asked to poll, if the timers do not need more.
    pub poll: Duration,
}

impl Setup {
    /// How often its client is to poll.
    pub fn poll_rate(&self) -> Duration {
        Duration::from_secs(
            self.poll.min(self.lasts() / if self.device.is_connection() { 2 } else { 3 }).as_secs().max(1),
        )
    }

    /// How long its controls last.
    fn lasts(&self) -> Duration {
        if self.device.is_connection() { LIMITS_LAST } else { self.timing.revert }
    }
}

/// What the next server must know. It is saved, so fields can only be added in a new version of the store.
#[derive(Default, Serialize, Deserialize)]
struct Memo {
    nameplate: Nameplate,
    /// The longest timer that a control in the client may have.
    revert: Duration,
    #[serde(skip)]
    is_doubted: bool,
    #[serde(skip)]
    is_out: bool,
    /// How many servers have been sent the settings. So a memo changes even if they come back to what it had.
    #[serde(skip)]
    hearings: u32,
    #[serde(skip)]
    owners_gradient: Option<u16>,
}

/// How a server knows its client's settings.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Source {
    Client,
    Memo,
    /// The client may have changed them since, and cannot be asked.
    OldMemo,
}

impl Memo {
    /// Release 0.3.0 passes over what follows the fields that it knows.
    fn encode(self) -> Vec<u8> {
        let further = [self.nameplate.rated, self.nameplate.set].map(|it| it.unwrap_or_default().further);
        let gradients = (self.nameplate.gradient().unwrap_or(0), self.owners_gradient);
        postcard::to_allocvec(&(&self, further, self.is_doubted, self.is_out, self.hearings, gradients))
            .expect("it has only numbers")
    }

    fn decode(memo: Option<&[u8]>) -> Self {
        let (mut memo, rest): (Self, _) =
            memo.and_then(|memo| postcard::take_from_bytes(memo).ok()).unwrap_or_default();
        let ((further, is_doubted), rest): (([Further; 2], _), _) =
            postcard::take_from_bytes(rest).unwrap_or_default();
        memo.is_doubted = is_doubted;
        let ((is_out, hearings), rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let (gradient, owners_gradient) = postcard::from_bytes(rest).unwrap_or_default();
        (memo.is_out, memo.hearings, memo.owners_gradient) = (is_out, hearings, owners_gradient);
        memo.nameplate.set.iter_mut().for_each(|set| set.gradient = gradient);
        for (ratings, further) in
            [&mut memo.nameplate.rated, &mut memo.nameplate.set].into_iter().zip(further)
        {
            ratings.iter_mut().for_each(|ratings| ratings.further = further);
        }
        memo
    }
}

/// What has become of the last change that needs the client.
#[derive(Default)]
enum Handover {
    #[default]
    Done,
    Pending {
        change: Change,
        since: Instant,
    },
    /// The next request for the same change fails. For a release, all do until it has come about.
    Refused {
        change: Change,
        why: String,
    },
}

/// The driver of one device, for one term of the lease. Another host may have served the client before.
pub struct EndDevice {
    pub(crate) setup: Setup,
    /// The last reading of the host's clocks.
    clocks: Now,
    former_revert: Duration,
    pub(crate) nameplate: Nameplate,
    pub(crate) source: Source,
    former_hearings: u32,
    /// The last `setGradW` that the client has reported and that was not this driver's. A hand-back restores it.
    owners_gradient: Option<u16>,
    is_handed_back: bool,
    pub(crate) schedule: Schedule,
    pub(crate) attendance: Attendance,
    pub(crate) limiting: Limiting,
    pub(crate) mirrors: Mirrors,
    pub(crate) condition: Condition,
    /// Why a request of the client was last refused, and when.
    pub(crate) complaint: Option<(String, Instant)>,
    answers_from: Option<Instant>,
    holder: Claim,
    handover: Handover,
    /// The limit of the default control. For a battery or a load, 0 parks it and any other leaves it free.
    pub(crate) default_mw: f64,
    /// Since when its host has been waiting for the orders that its disk may lack.
    awaits_orders_since: Option<Instant>,
    /// The one that the client has been sent, and the one that it was sent before its last poll.
    sent_default_mw: Option<f64>,
    fetched_default_mw: Option<f64>,
    /// How often new ratings or a hand-back have changed the way in which it is written.
    pub(crate) rescalings: u64,
    /// Whether the last attempt to send it was a notification that has not been accepted.
    is_default_in_doubt: bool,
    /// What the device is told by all that, and since when.
    told: ((Option<Power>, Option<f64>), i64),
}

impl EndDevice {
    /// The `memo` is that of a former driver's last [`Reading`].
    pub fn new(setup: Setup, memo: Option<&[u8]>, now: Now) -> Self {
        let Memo { nameplate, revert, is_doubted, is_out, hearings, owners_gradient } = Memo::decode(memo);
        let former_revert = revert.max(setup.lasts());
        Self {
            setup,
            clocks: now,
            former_revert,
            nameplate,
            source: if is_doubted { Source::OldMemo } else { Source::Memo },
            former_hearings: hearings,
            owners_gradient,
            is_handed_back: false,
            schedule: Schedule::new(DeviceTiming { revert: former_revert, ..setup.timing }, now),
            attendance: Attendance::new(setup.lasts(), setup.device.is_connection(), now.instant),
            limiting: Limiting::new(setup.device.floors()),
            mirrors: Mirrors::default(),
            condition: Condition::new(is_out, seconds(now)),
            complaint: None,
            answers_from: None,
            holder: Claim::default(),
            handover: Handover::Done,
            default_mw: setup.device.s_max_mva,
            awaits_orders_since: None,
            sent_default_mw: None,
            fetched_default_mw: None,
            rescalings: 0,
            is_default_in_doubt: false,
            told: Default::default(),
        }
    }

    /// Takes the settings of a new bundle, if they leave the device and the timers as they are. Returns whether they do.
    pub fn carry_on_with(&mut self, setup: Setup) -> bool {
        let can = Setup { poll: setup.poll, ..self.setup } == setup;
        self.setup.poll = setup.poll;
        can
    }

    /// The host's time, which the client keeps too.
    pub fn time(&self, now: Instant) -> Now {
        self.clocks.at(now)
    }

    pub(crate) fn dialect(&self) -> Result<Dialect, &'static str> {
        self.nameplate.dialect(&self.setup.device)
    }

    /// A client that cannot be driven still gets its default control, both as a share and in watts.
    pub(crate) fn real_scale(&self) -> Scale {
        self.dialect().map_or(self.nameplate.likely_base(&self.setup.device), |dialect| dialect.real)
    }

    /// Answers the supervisor, under an operator's `restraint`.
    pub fn carry_out(&mut self, request: Request, restraint: Option<Restraint>, now: Now) -> Answer {
        self.set_clocks(now);
        if self.setup.device.is_connection() {
            return self.carry_out_for_connection(request, restraint, now);
        }
        let hands_back = restraint == Some(Restraint::HandBack);
        self.rescalings += u64::from(std::mem::replace(&mut self.is_handed_back, hands_back) != hands_back);
        let fallback_mw = self.fallback_mw(restraint);
        // A lower limit cannot void a proof, so it does not wait until the client is in reach.
        self.default_mw = self.default_mw.min(fallback_mw);
        // One that cannot be driven gets no write that would end an order's. No proof counts on that.
        if self.dialect().is_err() && self.attendance.absence(now.instant).is_none() {
            self.default_mw = self.default_mw.max(fallback_mw.min(self.fallback_mw(None)));
        }
        // A control cannot be replaced until it is in reach, and the client would get it as it returns.
        let cap = restraint.and_then(Restraint::cap).unwrap_or_default();
        let is_beyond = |offer: Offer| {
            offer.purpose != Purpose::Cover && offer.cancelled_s.is_none() && !cap.allows(offer.power.p)
        };
        if self.attendance.absence(now.instant).is_some() && self.schedule.open(now.instant).any(is_beyond) {
            self.schedule.withdraw(now);
            self.handover = Handover::Done;
        }
        self.review(now);
        let fail = |cause| Failure { cause, writes: Writes::None };
        if self.may_be_busy(now) {
            self.condition.busy_s = seconds(now);
        }
        let unready = |problem| fail(Cause::Unready { problem, memo: self.memo(now.instant), serial: None });
        let dialect = self.check_in_reach(now.instant).map_err(unready)?;
        if let Request::Write { change, holder, until } = request {
            if holder != self.holder || until <= now.instant {
                return Err(fail(Cause::Outdated));
            }
            self.write(change, dialect, fallback_mw, now).map_err(fail)?;
            self.review(now);
        }
        Ok(self.reading(dialect, fallback_mw, now))
    }

    /// The device.
    pub fn id(&self) -> DeviceId {
        self.setup.device.id
    }

    /// The memo has turned out to be an old one. Sessions do without the device until its client sends its settings.
    pub fn doubt_memo(&mut self) {
        if self.source == Source::Memo {
            self.source = Source::OldMemo;
        }
    }

    /// Says whether its host has yet to get the lease, with which it also gets back any orders that it has lost.
    pub fn set_awaits_orders(&mut self, awaits: bool, now: Instant) {
        self.awaits_orders_since = awaits.then_some(now);
    }

    /// Whether the default control might free the client from such an order. A saved cap waits only for a lease that comes at once.
    pub(crate) fn withholds_default(&self, now: Instant) -> bool {
        let is_ordered = self.default_mw < self.fallback_mw(None);
        self.awaits_orders_since
            .is_some_and(|since| !is_ordered || (self.default_mw > 0.0 && now < since + LEASE_TIME))
    }

    /// Whether a later driver would learn all of the client's ratings, and of any fault, from this `memo`.
    pub fn is_known_from(&self, memo: Option<&[u8]>) -> bool {
        let saved = Memo::decode(memo);
        saved.nameplate == self.nameplate && saved.is_out == self.condition.is_out()
    }

    pub(crate) fn memo(&self, now: Instant) -> Vec<u8> {
        let may_run_longer = self.schedule.time_left(now) > self.setup.timing.longest_hold();
        let revert = if may_run_longer { self.former_revert } else { self.setup.timing.revert };
        let (is_doubted, is_out) = (self.source == Source::OldMemo, self.condition.is_out());
        let hearings = self.former_hearings.wrapping_add((self.source == Source::Client).into());
        Memo {
            nameplate: self.nameplate,
            revert,
            is_doubted,
            is_out,
            hearings,
            owners_gradient: self.owners_gradient,
        }
        .encode()
    }

    fn measured(&self, nominal_v: Option<f64>, now: Instant) -> Option<(Terminals, bool)> {
        self.mirrors.terminals(
            self.told.1,
            self.attendance.longest_gap,
            nominal_v,
            self.nameplate.is_australian(),
            now,
        )
    }

    /// Whether real power may be flowing, by its meter or else by its control.
    fn may_be_busy(&self, now: Now) -> bool {
        let measured = self.measured(None, now.instant).map(|(terminals, _)| terminals.power);
        let power = measured.or(self.schedule.followed(now).map(|offer| offer.power));
        power.is_none_or(|power| power.p.abs() > IDLE_SHARE * self.setup.device.s_max_mva)
    }

    /// After a step of the time, no control means what it did.
    fn set_clocks(&mut self, now: Now) {
        let expected = self.time(now.instant);
        let (back, forward) = (expected.wall - now.wall, now.wall - expected.wall);
        if back.max(forward) > CLOCK_ERROR {
            self.schedule.prolong(back, expected);
            self.schedule.withdraw(now);
            self.handover = Handover::Done;
        }
        self.clocks = now;
    }

    fn fallback_mw(&self, restraint: Option<Restraint>) -> f64 {
        let device = &self.setup.device;
        if device.kind != DeviceKind::Solar {
            return if restraint.is_some_and(Restraint::has_bound) { 0.0 } else { device.s_max_mva };
        }
        let own_mw = device.fallback_mw.filter(|_| restraint != Some(Restraint::HandBack));
        let ordered_mw = restraint.and_then(Restraint::cap).and_then(|cap| cap.export_mw);
        own_mw.into_iter().chain(ordered_mw).fold(device.s_max_mva, f64::min)
    }

    /// The `setGradW` of the default control.
    pub(crate) fn gradient(&self) -> Option<u16> {
        if self.is_handed_back { self.owners_gradient } else { Some(QUICK_GRADIENT) }
    }

    /// The real power that a default control with this limit tells the device.
    pub(crate) fn cap(&self, limit_mw: f64) -> Option<f64> {
        const ROUNDING: f64 = 1e-6;
        let step = self.real_scale().levels().step;
        (self.setup.device.kind == DeviceKind::Solar || limit_mw == 0.0)
            .then(|| (limit_mw / step + ROUNDING).floor() * step)
    }

    fn check_in_reach(&self, now: Instant) -> Result<Dialect, String> {
        let found = self.attendance.absence(now).map_or_else(|| self.dialect().map_err(String::from), Err);
        found.map_err(|problem| self.with_complaint(problem, now))
    }

    pub(crate) fn with_complaint(&self, problem: String, now: Instant) -> String {
        match self.complaint.as_ref().filter(|&&(_, at)| now - at < self.setup.timing.revert) {
            Some((complaint, _)) => format!("{problem}. {complaint}"),
            None => problem,
        }
    }

    /// How long a control lasts under the present claim.
    fn lasts(&self) -> Duration {
        if self.holder.0 == 0 { self.former_revert } else { Duration::from_secs(self.holder.0.into()) }
    }

    fn write(&mut self, change: Change, dialect: Dialect, fallback_mw: f64, now: Now) -> Result<(), Cause> {
        if let Handover::Refused { change: refused, why } = &self.handover
            && *refused == change
        {
            let cause = Cause::Faulty(why.clone());
            if change != Change::Release {
                self.handover = Handover::Done;
            }
            return Err(cause);
        }
        let (wanted, end_s) =
            (self.schedule.wanted(now), seconds(now) + self.lasts().as_secs().cast_signed());
        match change {
            _ if self.schedule.is_full(now.instant) => {
                self.schedule.withdraw(now);
                return Err(Cause::Faulty(
                    "its client has not confirmed a change for too many controls".into(),
                ));
            }
            Change::Claim(holder) => self.holder = holder,
            Change::Hold(session, setpoint, shed_mw) => {
                let power = expressed(setpoint, shed_mw, dialect)?;
                self.schedule.publish(Purpose::Setpoint(session, setpoint), power, end_s, now);
                self.stop_waiting(now.instant);
            }
            Change::Park(power) => {
                self.schedule.publish(Purpose::Parking, expressed(power.into(), None, dialect)?, end_s, now)
            }
            Change::Adjust(p) => {
                let Offer { purpose, power, end_s, .. } = wanted.ok_or(Cause::Outdated)?;
                if p != power.p {
                    self.schedule.publish(purpose, expressed(power.into(), Some(p), dialect)?, end_s, now);
                }
            }
            Change::Renew => {
                let Offer { purpose, power, .. } = wanted.ok_or(Cause::Outdated)?;
                self.schedule.publish(purpose, power, end_s, now);
            }
            Change::Release | Change::Bridge(_) => {
                self.schedule.release(Power { p: self.cap(fallback_mw).unwrap_or(0.0), q: 0.0 }, now)
            }
            Change::Fallback | Change::Rehearse(_) => {}
        }
        let needs_client =
            matches!(change, Change::Hold(..) | Change::Park(_) | Change::Adjust(_) | Change::Release);
        if needs_client || change == Change::Fallback {
            self.default_mw = fallback_mw;
        }
        if needs_client {
            self.handover = Handover::Pending { change, since: now.instant };
        }
        Ok(())
    }

    /// The first list of controls need wait no longer.
    pub(crate) fn stop_waiting(&mut self, now: Instant) {
        self.answers_from = self.answers_from.map(|from| from.min(now));
    }

    /// Notes what follows from the client's reports, and from their absence.
    fn review(&mut self, now: Now) {
        let (followed, wanted) = (self.schedule.followed(now), self.schedule.wanted(now));
        let told = (followed.map(|offer| offer.power), self.fetched_default_mw);
        // Until a release is confirmed, the device may do either.
        if told != self.told.0 || (followed.is_none() && self.schedule.may_hold(now)) {
            self.told = (told, seconds(now));
        }
        let meaning = |offer: Offer| (offer.purpose, offer.power);
        let patience = self.attendance.longest_gap + SUPERVISOR_TIME;
        match self.handover {
            Handover::Pending { change: Change::Release, .. }
            | Handover::Refused { change: Change::Release, .. }
                if !self.schedule.may_hold(now) =>
            {
                self.handover = Handover::Done
            }
            Handover::Pending { .. } if wanted.is_some() && followed.map(meaning) == wanted.map(meaning) => {
                self.handover = Handover::Done
            }
            Handover::Pending { since, .. } if now.instant - since > patience => {
                let problem = format!("its client has not confirmed a change in {} s", patience.as_secs());
                self.give_up(self.with_complaint(problem, now.instant), now)
            }
            _ => {}
        }
    }

    /// Makes the change fail that the supervisor wants. A release then waits for the timer, and a setpoint is tried again.
    fn give_up(&mut self, why: String, now: Now) {
        self.limiting.refusal = Some(why.clone());
        if let Handover::Pending { change, .. } = self.handover {
            self.handover = Handover::Refused { change, why };
        }
        self.schedule.withdraw(now);
    }

    fn reading(&self, dialect: Dialect, fallback_mw: f64, now: Now) -> Reading {
        let Self { schedule, holder, .. } = self;
        let followed = schedule.followed(now).filter(|offer| offer.purpose != Purpose::Cover);
        let p = followed.map_or(0.0, |offer| offer.power.p);
        let curve = followed.map_or(Curve::flat(0.0), |offer| dialect.resolution().round_ends(offer.curve()));
        let contents = Contents {
            holder: *holder,
            lasts: Some(self.lasts()),
            values: Values { p, curve: dialect.reactive.and(Some(curve)) },
            is_in_force: schedule.may_hold(now),
            is_whole: followed.is_some(),
            ..Contents::default()
        };
        let covers = schedule.open(now.instant).filter(|offer| offer.purpose == Purpose::Cover);
        let limits_mw =
            covers.map(|offer| offer.power.p).chain(self.sent_default_mw).chain([self.default_mw]);
        let cap_mw = self.fetched_default_mw.and_then(|mw| self.cap(limits_mw.fold(mw, f64::max)));
        let is_solar = self.setup.device.kind == DeviceKind::Solar;
        let by_default = || self.fetched_default_mw.and_then(|mw| self.cap(mw));
        let measured = self.measured(dialect.nominal_v, now.instant);
        let lacks_cap = self.cap(self.default_mw) != self.cap(fallback_mw);
        let is_doubted = self.source == Source::OldMemo;
        let cap_mw =
            cap_mw.filter(|&mw| !is_doubted || mw == 0.0 || matches!(dialect.real, Scale::Absolute(_)));
        Reading {
            contents,
            doubt: (!self.setup.device.has_timer())
                .then_some(UNTIMED)
                .or(is_doubted.then_some(OLD_SETTINGS))
                .map(String::from),
            resolution: dialect.resolution(),
            lacks_fallback: lacks_cap,
            lacks_cap,
            cap_mw: cap_mw.filter(|_| is_solar),
            rests_idle: !is_solar && cap_mw.is_some(),
            owes_fallback: self.is_default_in_doubt || self.fetched_default_mw != Some(self.default_mw),
            held_mw: schedule.followed(now).map(|offer| offer.power.p).or_else(by_default),
            has_unfetched_renewal: matches!(self.handover, Handover::Done) && schedule.unsent().is_some(),
            unconfirmed_mw: schedule.unconfirmed(now).map(|offer| offer.power.p).collect(),
            may_follow_session: schedule.may_follow_session(now),
            terminals: measured.map(|(terminals, _)| plausible(terminals, &self.setup.device)),
            lacks_q_meter: measured.is_some_and(|(_, lacks_q)| lacks_q),
            service: self.condition.service,
            soc: self.condition.soc().filter(|_| self.setup.device.kind == DeviceKind::Battery),
            reading_time: self.attendance.lateness().unwrap_or_default(),
            ramp_time: self.nameplate.ramp_time(&self.setup.device),
            is_polled: true,
            poll: self.setup.poll_rate(),
            pending: if let Handover::Pending { change, .. } = self.handover { Some(change) } else { None },
            memo: Some(self.memo(now.instant)),
            ..Reading::default()
        }
    }

    /// The client asks for its controls. Returns when to answer.
    ///
    /// It may drop a former server's control that it does not find in the list. So its first request waits until the
    /// supervisor has repeated the setpoint, or has had time to. Ask again meanwhile.
    pub fn answer_at(&mut self, now: Instant) -> Instant {
        self.attendance.note_poll(now);
        self.fetched_default_mw = self.sent_default_mw;
        self.limiting.note_poll();
        self.review(self.time(now));
        self.first_answer_at(now)
    }

    /// Its curves wait likewise, since it may fetch those first.
    pub(crate) fn first_answer_at(&mut self, now: Instant) -> Instant {
        let is_known = self.dialect().is_ok() || self.setup.device.is_connection();
        *self.answers_from.get_or_insert(if is_known { now + SUPERVISOR_TIME } else { now })
    }

    /// The list of controls, for a client that is sent the part of it that `is_sent` says, by places in it.
    pub fn fetch_controls(&mut self, is_sent: impl Fn(usize, &Offer) -> bool, now: Instant) -> Vec<Offer> {
        let offers = self.schedule.offers(now).into_iter().enumerate();
        let sent =
            Vec::from_iter(offers.filter(|(place, offer)| is_sent(*place, offer)).map(|(_, offer)| offer));
        sent.iter().for_each(|offer| self.schedule.note_sent(offer.id));
        sent
    }

    /// The limit of the default control, for a client that is sent it. No report confirms that, so its next poll does.
    pub fn fetch_default(&mut self) -> Option<f64> {
        self.is_default_in_doubt = false;
        self.limiting.note_default_sent();
        let former_mw = self.sent_default_mw.replace(self.default_mw);
        self.fetched_default_mw = self.fetched_default_mw.zip(former_mw).map(|(one, other)| one.max(other));
        self.cap(self.default_mw)
    }

    /// The same for a notification, which may or may not arrive. So only a higher limit counts.
    pub(crate) fn announce_default(&mut self) -> Option<f64> {
        self.sent_default_mw = self.sent_default_mw.map(|mw| mw.max(self.default_mw));
        self.is_default_in_doubt = true;
        self.cap(self.default_mw)
    }

    /// Takes what the client says of the control `id`, at `dated_s` by its own clock.
    pub fn take_report(&mut self, id: u64, report: Report, dated_s: Option<i64>, now: Instant) {
        let offer = self.schedule.offers(now).into_iter().find(|offer| offer.id == id);
        let now = self.time(now);
        if report == Report::Started && offer.is_some_and(|offer| offer.cancelled_s.is_none()) {
            (self.limiting.has_started, self.limiting.refusal) = (true, None);
        }
        // A report may be delivered late, but cannot have been made before the control was.
        let lag_s = offer
            .zip(dated_s)
            .and_then(|(offer, dated_s)| offer.start_s.saturating_sub(dated_s).try_into().ok());
        if let Some(lag_s) = lag_s.filter(|&lag_s| lag_s > CLOCK_ERROR.as_secs()) {
            self.schedule.prolong(Duration::from_secs(lag_s) + self.attendance.longest_gap, now);
            self.give_up(format!("its client's clock is at least {lag_s} s behind this node's"), now);
        }
        if let Some(why) = self.schedule.take_report(id, report, now) {
            self.give_up(format!("its client does not follow its control: {why}"), now);
        }
        self.review(now);
    }

    /// Takes the client's new ratings. Its controls are cancelled if they would now mean something else.
    pub(crate) fn set_nameplate(&mut self, nameplate: Nameplate, now: Instant) {
        let scales = |this: &Self| {
            this.dialect().ok().map(|dialect| (dialect.real, dialect.reactive, dialect.has_curves))
        };
        let (before, written) = (scales(self), self.real_scale());
        self.nameplate = nameplate;
        self.owners_gradient =
            nameplate.gradient().filter(|&it| it != QUICK_GRADIENT).or(self.owners_gradient);
        self.rescalings += u64::from(scales(self) != before || self.real_scale() != written);
        if scales(self) != before && !self.setup.device.is_connection() {
            self.schedule.withdraw(self.time(now));
            (self.handover, self.sent_default_mw, self.fetched_default_mw) = Default::default();
        }
    }

    /// For a simulated client: it takes every control, up to its rating.
    pub fn take_ideal_nameplate(&mut self, now: Instant) {
        self.set_nameplate(Nameplate::ideal(&self.setup.device), now);
    }

    /// For such a client: it posts what its device measures now.
    pub fn take_ideal_reading(&mut self, terminals: Terminals, now: Instant) {
        self.mirrors.take_ideal(terminals, self.setup.device.is_connection(), self.time(now));
    }
}

/// Sessions allow for what a device is measured to do, so an absurd reading would fail them for its whole tree.
pub(crate) fn plausible(terminals: Terminals, device: &Device) -> Terminals {
    let most = 2.0 * device.s_max_mva;
    let [p, q] = [terminals.power.p, terminals.power.q].map(|power| power.clamp(-most, most));
    Terminals { power: Power { p, q }, ..terminals }
}

/// What a control tells the device for this setpoint.
fn expressed(setpoint: Setpoint, shed_mw: Option<f64>, dialect: Dialect) -> Result<Power, Cause> {
    let power = Power { p: shed_mw.unwrap_or(setpoint.told_p()), q: setpoint.q };
    let fits = |scale: Scale, value| scale.levels().count(value).is_some();
    let is_expressible = (setpoint.slope == 0.0 || dialect.has_curves)
        && fits(dialect.real, power.p)
        && dialect.reactive.is_none_or(|it| fits(it, power.q));
    is_expressible
        .then_some(power)
        .ok_or_else(|| Cause::Inexpressible("no control can express its setpoint".into()))
}
