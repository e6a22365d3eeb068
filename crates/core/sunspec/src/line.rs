//! What the driver needs of the world: Modbus calls to one unit, and the time.

use crate::Fault;
use feederwide_host::Now;
use serde::{Deserialize, Serialize};
use std::pin::Pin;
use std::time::Duration;

/// Something that the driver waits for.
pub type Pending<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// One connection to one unit, and the clocks of the machine that has it.
pub trait Line: Send + Sync {
    /// Both clocks.
    fn now(&self) -> Now;

    /// Waits for this long.
    fn sleep(&self, length: Duration) -> Pending<'_, ()>;

    /// Makes one request, and gives it up after the answer time. A read returns its registers, or its bits as 0 and 1.
    fn call(&self, call: Call) -> Pending<'_, Result<Vec<u16>, CallError>>;

    /// Whether [`call_together`](Self::call_together) may be used. The other end must take several requests at once, and
    /// must close an idle connection, or a machine that wakes from a pause could make more than one late write.
    fn takes_bursts(&self) -> bool {
        false
    }

    /// Sends these in one piece, so that this machine cannot stop between them. Returns their answers, as far as they have come.
    fn call_together(&self, calls: Vec<Call>) -> Pending<'_, Vec<Result<(), CallError>>> {
        Box::pin(async move { vec![Err(CallError::Exception(1)); calls.len()] })
    }

    /// Called before the last look at the clocks that comes before a write. If the result is still held after the answer
    /// time, the machine has been paused, and the line must send nothing more.
    fn light_fuse(&self) -> Result<Box<dyn Send + '_>, Fault>;
}

/// The four tables of a Modbus unit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Table {
    /// Bits that can be written.
    Coil,
    /// Bits that can only be read.
    Discrete,
    /// Registers that can only be read.
    Input,
    /// Registers that can be written.
    Holding,
}

/// One Modbus request.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "the fields are those of the Modbus functions")]
pub enum Call {
    /// Functions 1 to 4.
    Read { table: Table, address: u16, count: u16 },
    /// Function 5.
    WriteCoil { address: u16, is_on: bool },
    /// Function 6.
    WriteOne { address: u16, word: u16 },
    /// Function 16.
    WriteMany { address: u16, words: Vec<u16> },
}

/// Why a [`Call`] has failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CallError {
    /// Nothing came within the answer time.
    #[error("no answer in time")]
    Timeout,
    /// The unit or its gateway answered with this exception code.
    #[error("refused: {}", exception_name(*.0))]
    Exception(u8),
    /// The connection has ended, or what came over it made no sense.
    #[error("{0}")]
    Broken(String),
}

const GATEWAY_GOT_NO_ANSWER: u8 = 11;

impl CallError {
    /// The answer to a request for a register that does not exist.
    pub const ILLEGAL_ADDRESS: Self = Self::Exception(2);

    /// An answer is of another kind or length than its request.
    pub fn misfit() -> Self {
        Self::Broken("the answer does not fit the request".into())
    }

    /// Whether the unit objects to the request itself, so that another form of it may work.
    pub(crate) fn is_illegal(&self) -> bool {
        matches!(self, Self::Exception(1..=3))
    }

    /// Whether the unit has said nothing in time, to us or to its gateway.
    pub(crate) fn is_silence(&self) -> bool {
        matches!(self, Self::Timeout | Self::Exception(GATEWAY_GOT_NO_ANSWER))
    }

    /// Whether a write with this answer will not be carried out later.
    pub(crate) fn is_final(&self) -> bool {
        const ACKNOWLEDGED: u8 = 5;
        matches!(self, Self::Exception(code) if ![ACKNOWLEDGED, GATEWAY_GOT_NO_ANSWER].contains(code))
    }
}

fn exception_name(code: u8) -> String {
    let name = match code {
        1 => "Illegal function",
        2 => "Illegal data address",
        3 => "Illegal data value",
        4 => "Server device failure",
        5 => "Acknowledge",
        6 => "Server device busy",
        10 => "Gateway path unavailable",
        11 => "Gateway target device failed to respond",
        _ => return format!("exception {code}"),
    };
    name.into()
}
