//! The saves and orders that the host has yet to finish.

use crate::Ticket;
use feederwide_agreement::Receipt;
use std::mem::discriminant;

/// There is at most one save of each kind outstanding. Orders pile up only if the devices stay silent for many
/// sessions, and then the oldest no longer matter.
const MOST_ORDERS: usize = 8;

/// What a ticket stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum IoRequest {
    Checkpoint,
    Record(Receipt),
    Order(Receipt),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PendingIo {
    issued: u64,
    /// Oldest first.
    open: Vec<(Ticket, IoRequest)>,
}

impl PendingIo {
    pub fn issue(&mut self, io_request: IoRequest) -> Ticket {
        let is_order = |(_, io_request): &(Ticket, IoRequest)| matches!(io_request, IoRequest::Order(_));
        if self.open.iter().filter(|open| is_order(open)).count() > MOST_ORDERS
            && let Some(oldest) = self.open.iter().position(is_order)
        {
            self.open.remove(oldest);
        }
        let is_same_kind = |(_, open): &(Ticket, IoRequest)| discriminant(open) == discriminant(&io_request);
        assert!(
            matches!(io_request, IoRequest::Order(_)) || !self.open.iter().any(is_same_kind),
            "one checkpoint and one record of the agreement are outstanding at most"
        );
        self.issued += 1;
        self.open.push((Ticket(self.issued), io_request));
        Ticket(self.issued)
    }

    /// What `ticket` stood for, unless it is unknown or has been handed back before.
    pub fn finish(&mut self, ticket: Ticket) -> Option<IoRequest> {
        let place = self.open.iter().position(|(open, _)| *open == ticket)?;
        Some(self.open.remove(place).1)
    }

    pub fn get(&self, ticket: Ticket) -> Option<IoRequest> {
        self.open.iter().find(|(open, _)| *open == ticket).map(|&(_, io_request)| io_request)
    }

    pub fn is_open(&self, io_request: IoRequest) -> bool {
        self.open.iter().any(|(_, open)| *open == io_request)
    }
}
