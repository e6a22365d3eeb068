//! The visits to a connection. Each asks its driver to offer the newest committed limits, and brings back what the client may hold.
//!
//! It takes no claim, and no order waits for it. Its limits end by themselves unless the holder of the lease keeps offering them.

use super::{DeviceVisits, Progress, Stage};
use crate::{
    Answer, Cap, Cause, Claim, Compliance, DeviceState, OrderStatus, Output, Request, Restraint, Turn,
};
use feederwide_controller::{Client, DeviceCondition};
use feederwide_model::{Device, DeviceTiming, Envelope, Instant, KW_PER_MW, Resolution, Session};
use serde::{Deserialize, Serialize};

/// A connection's limits, as an operator sees them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LimitsStatus {
    /// The session that committed them. Its floors need none.
    pub session: Option<Session>,
    /// The most that it may export.
    pub export_kw: f64,
    /// The most that it may import.
    pub import_kw: f64,
}

impl Restraint {
    /// The highest limits that it leaves a connection. One that is handed back has its floors.
    pub fn ceiling(self, device: &Device) -> Envelope {
        let Cap { export_mw, import_mw } = self.cap().unwrap_or_default();
        let capped =
            Envelope { export_mw: export_mw.unwrap_or(f64::MAX), import_mw: import_mw.unwrap_or(f64::MAX) };
        capped.min(if self.bars_setpoints() { device.floors() } else { device.unlimited() })
    }
}

impl DeviceVisits {
    /// A connection holds no setpoint, and so has met every goal.
    pub(super) fn without_goals(self) -> Self {
        Self {
            mark: Some(Claim::default()),
            progress: Progress::Met,
            may_hold: None,
            bridged_at: None,
            ..self
        }
    }

    /// Without `committed` ones it is offered its floors. That control supersedes whatever a former server has left.
    pub fn set_limits(&mut self, committed: Option<(Session, Envelope)>) {
        let (session, limits) = committed.unzip();
        let limits = Some((session, limits.unwrap_or(self.device.floors())));
        self.needs_reading |= std::mem::replace(&mut self.limits, limits) != limits;
    }

    pub(super) fn poll_connection(&mut self, turn: &mut Turn) -> Option<Instant> {
        let now = turn.now;
        if let (Stage::Asking { .. }, Some(answer)) = (self.stage, self.answer.take()) {
            self.stage = Stage::Resting { until: now + 2 * DeviceTiming::RETRY_AFTER };
            self.take_client(answer, turn);
        }
        self.record_hand_backs(turn);
        self.reporter.save(turn.out);
        match self.stage {
            Stage::Asking { .. } => None,
            // Only a holder serves a client.
            _ if turn.terms.is_holdover => None,
            Stage::Resting { until } if now < until && !self.needs_reading => Some(until),
            Stage::Resting { .. } | Stage::Retrying { .. } => {
                let until = turn.terms.change_until;
                let offered = self.limits.filter(|_| now < until);
                let request = offered.map_or(Request::Read, |(session, limits)| Request::Limit {
                    session,
                    limits,
                    until,
                });
                (self.stage, self.needs_reading) = (Stage::Asking { since: now, change: None }, false);
                turn.out.push(Output::Request(self.reporter.position, request));
                None
            }
        }
    }

    fn take_client(&mut self, answer: Answer, turn: &mut Turn) {
        let unknown = Client { may_hold_former: true, is_silent: true, ..Client::default() };
        let (client, followed, problem) = match answer.map_err(|failure| failure.cause) {
            Ok(reading) => {
                self.reporter.status.set_measured(Some(&reading));
                self.reporter.record.memo = reading.memo.clone().or(self.reporter.record.memo.take());
                (reading.client.unwrap_or(unknown), reading.followed, reading.doubt)
            }
            Err(Cause::Outdated | Cause::Interrupted) => return self.needs_reading = true,
            Err(
                Cause::Inexpressible(why)
                | Cause::Unanswered(why)
                | Cause::Faulty(why)
                | Cause::Stranger(why)
                | Cause::Unready { problem: why, .. },
            ) => (unknown, None, Some(why)),
        };
        let ceiling = self.restrained.wanted.map(|restraint| restraint.ceiling(&self.device));
        (self.reporter.client, self.is_unread) = (Some(Client { ceiling, ..client }), false);
        self.reporter.record.is_handed_back =
            self.restrained.hands_back() && self.compliance_of_client() == Some(Compliance::Unmeasured);
        let status = &mut self.reporter.status;
        status.state = match followed {
            Some((None, _)) => DeviceState::Released,
            Some((session, _)) if session == self.limits.and_then(|(own, _)| own) => DeviceState::Following,
            Some(_) | None => DeviceState::Unconfirmed,
        };
        status.limits = followed.map(|(session, Envelope { export_mw, import_mw })| LimitsStatus {
            session,
            export_kw: export_mw * KW_PER_MW,
            import_kw: import_mw * KW_PER_MW,
        });
        self.reporter.end_visit(problem, turn.now, turn.out);
        self.reporter.tell(DeviceCondition::Ready(Resolution::default()), turn.out);
    }

    /// Nothing without an order.
    fn compliance_of_client(&self) -> Option<Compliance> {
        let (ceiling, client) =
            (self.restrained.wanted?.ceiling(&self.device), self.reporter.client.unwrap_or_default());
        let keeps_it =
            client.held.is_some_and(|held| held.most.max(ceiling) == ceiling) && !client.may_hold_former;
        Some(match () {
            _ if client.is_silent => Compliance::Unreachable,
            _ if keeps_it => Compliance::Unmeasured,
            _ => Compliance::Pending,
        })
    }

    pub(super) fn order_status_of_connection(&self) -> Option<OrderStatus> {
        let (compliance, restraint) = (self.compliance_of_client()?, self.restrained.wanted?);
        let (cap, ceiling) = (restraint.cap().unwrap_or_default(), restraint.ceiling(&self.device));
        Some(OrderStatus {
            compliance: if self.reporter.record.is_handed_back { Compliance::Complied } else { compliance },
            export_kw: cap.export_mw.map(|mw| mw * KW_PER_MW),
            import_kw: cap.import_mw.map(|mw| mw * KW_PER_MW),
            is_lasting: compliance == Compliance::Unmeasured,
            overrides_setpoint: self.limits.is_some_and(|(_, own)| own.min(ceiling) != own),
        })
    }
}
