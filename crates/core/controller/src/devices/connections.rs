//! What a bus knows of the limits that its connections' clients may hold.
//!
//! A connection gets no setpoint, and so is neither left out nor released. Each vote gives it new limits, and proves those
//! together with all that its client may keep until it has fetched them.

use super::Devices;
use crate::DeviceFacts;
use feederwide_model::{Allotment, Device, Envelope, EnvelopeSpan, Terms};
use serde::{Deserialize, Serialize};

/// What a driver knows of a connection's client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Client {
    /// The limits that it may follow, of those that this driver has sent it, and of its default control.
    pub held: Option<EnvelopeSpan>,
    /// Whether it may follow one that a former driver has sent.
    pub may_hold_former: bool,
    /// Whether it has missed a poll, or does not keep its limits.
    pub is_silent: bool,
    /// The most that an operator's orders allow it.
    pub ceiling: Option<Envelope>,
}

/// What a bus's newest commit gave one connection.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Last {
    /// Its tree has had no commit.
    #[default]
    Nothing,
    Known(Allotment),
    Lost,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Connection {
    /// `None` if its host only advises.
    client: Option<Client>,
    last: Last,
}

impl Connection {
    /// While a session `is_open`, what the client may hold only grows, since any change must cross the tree. Returns whether that is news.
    fn hear(&mut self, mut client: Client, is_open: bool) -> bool {
        if let Some(former) = self.client.filter(|_| is_open) {
            client.held = former.held.into_iter().chain(client.held).reduce(EnvelopeSpan::with);
            client.may_hold_former |= former.may_hold_former;
            client.is_silent |= former.is_silent;
        }
        self.client.replace(client) != Some(client)
    }

    fn terms(&self, device: &Device, narrowing: u8) -> Terms {
        let Client { held, may_hold_former, is_silent, ceiling } = self.client.unwrap_or_default();
        let floors = EnvelopeSpan::from(device.floors());
        let (committed, rise_mw) = match self.last {
            Last::Known(last) if may_hold_former => {
                (Some(last.span().with(floors)), last.next_rise_mw(device))
            }
            Last::Known(last) => (Some(last.limits.into()), last.next_rise_mw(device)),
            Last::Lost if may_hold_former => (Some(floors.with(device.unlimited())), None),
            Last::Lost | Last::Nothing => (None, None),
        };
        let held = held.into_iter().chain(committed).reduce(EnvelopeSpan::with).unwrap_or(floors);
        // Any more room would be kept for nobody.
        let ceiling = ceiling.into_iter().chain(is_silent.then_some(floors.most)).reduce(Envelope::min);
        Terms { held: if is_silent { held.with(floors) } else { held }, ceiling, rise_mw, narrowing }
    }
}

impl Devices {
    pub fn has_connections(&self) -> bool {
        !self.connections.is_empty()
    }

    /// Whether the session has found no room for the limits that they hold.
    pub fn have_limits_given_way(&self) -> bool {
        self.narrowing >= Terms::FALLING_FROM
    }

    /// Takes what a driver knows, if the device is a connection. Returns whether that may change the problem.
    pub fn set_client(&mut self, device: usize, facts: DeviceFacts) -> bool {
        let Some((own, client)) = self.connections.get_mut(&device).zip(facts.client) else { return false };
        own.hear(client, !self.states[device].is_probing && self.is_open) && self.is_open
    }

    /// Takes the bus's part in its tree's newest commit, if it knows that, and whether the tree `may_have_commit`.
    /// Returns whether that changes the problem of a session that `is_open`.
    pub fn set_committed(&mut self, allotments: &[Allotment], may_have_commit: bool, is_open: bool) -> bool {
        self.is_open = is_open;
        let mut is_news = false;
        for (&place, own) in &mut self.connections {
            let known = allotments.iter().find(|one| one.device == place).map(|&one| Last::Known(one));
            let last = known.unwrap_or(if may_have_commit { Last::Lost } else { Last::Nothing });
            is_news |= std::mem::replace(&mut own.last, last) != last;
        }
        is_news && is_open
    }

    /// Nothing unless the device in this place is a connection. One whose range goes unproved gets only its floors.
    pub(super) fn terms(&self, place: usize, device: &Device) -> Option<Terms> {
        let narrowing = if self.is_assuming || self.are_too_wide || !self.hears_of_narrowing {
            Terms::MOST_NARROWING
        } else {
            self.narrowing
        };
        Some(self.connections.get(&place)?.terms(device, narrowing))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{DeviceId, DeviceKind, Ground};

    const HOME: Device =
        Device { fallback_mw: Some(0.001), ..Device::new(DeviceId(0), DeviceKind::Connection, 0.01) };

    fn exporting(export_mw: f64) -> Envelope {
        Envelope { export_mw, ..HOME.floors() }
    }

    #[test]
    fn a_client_counts_as_keeping_all_that_it_has_not_been_seen_to_drop() {
        let terms = Terms { held: exporting(0.007).into(), ..Terms::default() };
        let (limits, ground) = (exporting(0.004), Ground::Shared);
        let last = Allotment { device: 0, limits, ground, terms, expected_mw: 0.0, is_assumed: false };
        let sent = Client { held: Some(exporting(0.005).into()), ..Client::default() };
        for (client, last, held_mw) in [
            (Client::default(), Last::Nothing, [0.001, 0.001]),
            (sent, Last::Known(last), [0.004, 0.005]),
            (Client { is_silent: true, ..sent }, Last::Known(last), [0.001, 0.005]),
            (Client { may_hold_former: true, ..sent }, Last::Known(last), [0.001, 0.007]),
            (Client { may_hold_former: true, ..sent }, Last::Lost, [0.001, 0.01]),
        ] {
            let held = Connection { client: Some(client), last }.terms(&HOME, 0).held;
            assert_eq!([held.least.export_mw, held.most.export_mw], held_mw);
        }
    }
}
