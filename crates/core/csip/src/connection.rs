//! A connection as its supervisor sees it: the controls that carry its limits, and which of them its client may hold.
//!
//! A control starts as it is published, and the client takes it up at its next poll. Sessions are proved for the limits that it keeps
//! until then, so nothing waits for that. The default control has its floors.

use crate::end_device::plausible;
use crate::schedule::seconds;
use crate::{EndDevice, Offer, Purpose};
use feederwide_controller::Client;
use feederwide_host::Now;
use feederwide_model::{
    ACCURACY_SHARE, Envelope, EnvelopeSpan, Instant, KW_PER_MW, Power, Session, Terminals,
};
use feederwide_supervisor::{Answer, Cause, Failure, Reading, Request, Restraint, Writes};
use std::time::Duration;

/// No connection's client is asked to poll more rarely. That is the rate of CSIP-AUS.
pub const LONGEST_CONNECTION_POLL: Duration = Duration::from_secs(300);

/// How long a control with limits lasts. Every host knows that, since it bounds what a former server has left. A client must poll twice in it.
pub(crate) const LIMITS_LAST: Duration = Duration::from_secs(750);

/// What a connection's driver keeps beside the schedule.
pub(crate) struct Limiting {
    /// The limits of the default control.
    pub default: Envelope,
    /// Those that the client was last sent.
    sent: Option<Envelope>,
    /// Those that it may keep. Only its next poll shows that it has the last.
    kept: EnvelopeSpan,
    /// Whether it has started a control of this driver, which supersedes those of former ones.
    pub has_started: bool,
    /// Why it does not follow the last control that it has answered for.
    pub refusal: Option<String>,
    /// What its site was last measured to inject beyond all its recent limits, and when.
    breach: Option<(f64, Instant)>,
}

impl Limiting {
    /// A client is commissioned with its `floors`.
    pub fn new(floors: Envelope) -> Self {
        Self {
            default: floors,
            sent: None,
            kept: floors.into(),
            has_started: false,
            refusal: None,
            breach: None,
        }
    }

    pub fn note_default_sent(&mut self) {
        (self.sent, self.kept) = (Some(self.default), self.kept.with(self.default));
    }

    pub fn note_poll(&mut self) {
        self.kept = self.sent.map_or(self.kept, Into::into);
    }
}

impl Offer {
    /// The limits that it carries, if any, and any session that has committed them.
    pub fn limits(&self) -> Option<(Option<Session>, Envelope)> {
        if let Purpose::Limits(session, limits) = self.purpose { Some((session, limits)) } else { None }
    }
}

impl EndDevice {
    /// The limits of a connection's default control.
    pub fn default_limits(&self) -> Option<Envelope> {
        self.setup.device.is_connection().then_some(self.limiting.default)
    }

    pub(crate) fn carry_out_for_connection(
        &mut self,
        request: Request,
        restraint: Option<Restraint>,
        now: Now,
    ) -> Answer {
        let device = self.setup.device;
        let ceiling = restraint.map_or(device.unlimited(), |restraint| restraint.ceiling(&device));
        let default = device.floors().min(ceiling);
        self.rescalings += u64::from(std::mem::replace(&mut self.limiting.default, default) != default);
        // Only this says whether an order is known.
        self.default_mw = if default == device.floors() {
            device.s_max_mva
        } else {
            default.export_mw.min(default.import_mw)
        };
        let offered = self.schedule.wanted(now).and_then(|offer| Some((offer.limits()?, offer.end_s)));
        let wanted = match request {
            Request::Limit { until, .. } if until <= now.instant => {
                return Err(Failure { cause: Cause::Outdated, writes: Writes::None });
            }
            Request::Limit { session, limits, .. } => {
                let least_left_s = self.attendance.longest_gap.as_secs().cast_signed();
                let end_s =
                    offered.map(|(_, end_s)| end_s).filter(|end_s| end_s - seconds(now) > least_left_s);
                Some((
                    (session, limits),
                    end_s.filter(|_| offered.map(|it| it.0) == Some((session, limits.min(ceiling)))),
                ))
            }
            // An order needs no lease, but then no limit lasts any longer for it.
            _ => offered.map(|(own, end_s)| (own, Some(end_s))),
        };
        if let Some(((session, limits), end_s)) = wanted {
            let end_s = end_s.unwrap_or(seconds(now) + LIMITS_LAST.as_secs().cast_signed());
            if self.schedule.is_full(now.instant) {
                self.schedule.withdraw(now);
            } else if offered != Some(((session, limits.min(ceiling)), end_s)) {
                self.schedule.publish(
                    Purpose::Limits(session, limits.min(ceiling)),
                    Power::default(),
                    end_s,
                    now,
                );
                self.stop_waiting(now.instant);
            }
        }
        Ok(self.reading_of_connection(now))
    }

    /// Why it is taken to keep no limit at all, if it is. A reading may be the mean of a time with former limits.
    fn disregard(&mut self, measured: Option<Terminals>, now: Now) -> Option<String> {
        let device = self.setup.device;
        let listed =
            self.schedule.offers(now.instant).into_iter().filter_map(|offer| Some(offer.limits()?.1));
        let most = listed.fold(device.floors(), Envelope::max);
        let is_beyond = |mw: &f64| (mw - most.cut(*mw)).abs() > ACCURACY_SHARE * device.s_max_mva;
        let seen = measured
            .map(|own| own.power.p)
            .filter(|mw| is_beyond(mw) && !self.schedule.may_hold_unknown(now));
        let former = self.limiting.breach.filter(|&(_, at)| now.instant - at < LIMITS_LAST);
        self.limiting.breach = seen.map(|mw| (mw, now.instant)).or(former);
        let lacking = self.nameplate.lacking_limit(&device).map(|mode| format!("it has not enabled {mode}"));
        lacking.or(self.limiting.breach.map(|(mw, _)| {
            format!("its site was measured to inject {:.2} kW, which is beyond its limits", mw * KW_PER_MW)
        }))
    }

    fn reading_of_connection(&mut self, now: Now) -> Reading {
        let (device, lasts) = (self.setup.device, self.attendance.longest_gap);
        let measured = self.mirrors.of_premises(lasts, self.nameplate.nominal_v(), now.instant);
        let disregard = self.disregard(measured, now);
        let unbounded =
            disregard.as_ref().map(|_| EnvelopeSpan::from(device.floors()).with(device.unlimited()));
        let Limiting { sent, kept, has_started, ref refusal, .. } = self.limiting;
        let followed = self.schedule.followed(now).and_then(|offer| offer.limits());
        let offered = self.schedule.open(now.instant).filter_map(|offer| Some(offer.limits()?.1.into()));
        let may_hold_former = !has_started && self.schedule.may_hold_unknown(now);
        let absence =
            self.attendance.absence(now.instant).filter(|_| self.attendance.is_overdue(now.instant));
        let problem = absence.or(refusal.clone()).or(disregard);
        // A silent client's control may end before the next session.
        let by_default = (followed.is_none() || problem.is_some()).then_some(kept);
        Reading {
            client: Some(Client {
                held: offered.chain(by_default).chain(unbounded).reduce(EnvelopeSpan::with),
                may_hold_former,
                is_silent: problem.is_some(),
                ceiling: None,
            }),
            followed: followed.or(sent.filter(|_| !may_hold_former).map(|default| (None, default))),
            doubt: problem.map(|problem| self.with_complaint(problem, now.instant)),
            terminals: measured.map(|own| plausible(own, &device)),
            // The forecast may give its reactive power as a load, so corrections must not count that again.
            lacks_q_meter: true,
            is_polled: true,
            memo: Some(self.memo(now.instant)),
            ..Reading::default()
        }
    }
}
