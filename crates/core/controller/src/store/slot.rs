//! The places on a bus's disk.

/// Where one record of a bus is saved. A new record replaces the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Slot {
    /// The outcomes that the bus has acted on.
    Commit,
    /// One vote of the current session. They count from 1.
    Vote(u8),
    /// The iterate, with its forecast and session.
    Iterate,
    /// The [forecasts](crate::Forecasts) that the host keeps for the bus.
    Forecasts,
    /// The neighbours' [epochs](crate::Followed).
    Followed,
    /// What the host knows of other hosts. Only its first bus has this.
    Host,
    /// What the host knows of the bus's devices.
    Devices,
    /// An operator's orders. Only the first bus of a shard has this.
    Orders,
}

/// The numbers of the slots after the agreement's. None is ever used again for something else, and 260 to 262 are retired.
const NUMBERS: [(Slot, u32); 6] = [
    (Slot::Iterate, 256),
    (Slot::Forecasts, 257),
    (Slot::Followed, 258),
    (Slot::Host, 259),
    (Slot::Devices, 263),
    (Slot::Orders, 264),
];

const _: () = assert!(feederwide_agreement::SLOTS as u32 <= NUMBERS[0].1);

impl Slot {
    /// Its number in a store, and in a copy for a standby.
    pub fn number(self) -> u32 {
        match self {
            Self::Commit => 0,
            Self::Vote(number) => number.into(),
            _ => NUMBERS.iter().find(|(slot, _)| *slot == self).expect("every slot has a number").1,
        }
    }

    /// The slot with this number, unless only another release has it.
    pub fn numbered(number: u32) -> Option<Self> {
        match u8::try_from(number) {
            Ok(0) => Some(Self::Commit),
            Ok(number) => Some(Self::Vote(number)),
            Err(_) => NUMBERS.iter().find(|(_, own)| *own == number).map(|(slot, _)| *slot),
        }
    }

    /// Whether it holds a vote or an outcome.
    pub fn is_of_agreement(self) -> bool {
        matches!(self, Self::Commit | Self::Vote(_))
    }
}
