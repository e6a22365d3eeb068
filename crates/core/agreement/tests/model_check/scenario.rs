//! The bounds of one exhaustive search.

/// A tree, and what may happen to it. Messages are always lost, delayed, reordered and duplicated.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The parent of each bus after the first.
    pub parents: &'static [usize],
    /// The sessions that are applied everywhere before the search begins.
    pub history: u32,
    /// The sessions whose forecasts then reach each bus in any order, or never.
    pub sessions: u32,
    /// How often, in all, a solver moves to other setpoints.
    pub moves: u8,
    /// How often, in all, a bus crashes and restarts.
    pub restarts: u8,
    /// Whether it may come back with any earlier state of its disk, the empty one included.
    pub lossy_disks: bool,
    /// Whether it may come back on a standby, with that one's copy of its disk.
    pub takeovers: bool,
    /// Whether the former incarnation keeps running. It keeps each link until that has a handshake, and the devices
    /// until the new one confirms a release. Both know that there are two of them.
    pub second_copy: bool,
    /// Whether anything may happen between a write and its sync.
    pub slow_disks: bool,
    /// Whether anything may happen between an order and its confirmation.
    pub slow_devices: bool,
    /// Whether the clock may pass the centre's last moment to decide, and then the deadline.
    pub deadline: bool,
    /// How many messages of one direction can be on their way at once.
    pub in_flight: usize,
    /// Whether the search begins before the buses have found the centre.
    pub from_boot: bool,
    /// Whether a bus that is catching up learns a forecast's age only just before the last answer that it needs.
    pub late_clock: bool,
    /// Whether a bus that lacks the forecast of a session under way may turn to a provisional one.
    pub provisional: bool,
    /// The buses that share one machine, as a bit mask. Every other bus has its own.
    pub machine: u8,
    /// Whether that machine may be paused while the clock passes the deadline. Its own clock then stands still.
    pub pause: bool,
    pub bug: Option<Bug>,
}

pub const PAIR: &[usize] = &[0];
pub const CHAIN_OF_3: &[usize] = &[0, 1];
pub const CHAIN_OF_4: &[usize] = &[0, 1, 2];
pub const CHAIN_OF_5: &[usize] = &[0, 1, 2, 3];
pub const STAR_OF_4: &[usize] = &[0, 0, 0];

impl Scenario {
    /// One session on this tree, with no faults but those of the links.
    pub const fn on(parents: &'static [usize]) -> Self {
        Self {
            parents,
            history: 0,
            sessions: 1,
            moves: 0,
            restarts: 0,
            lossy_disks: false,
            takeovers: false,
            second_copy: false,
            slow_disks: false,
            slow_devices: false,
            deadline: false,
            in_flight: 1,
            from_boot: false,
            late_clock: false,
            provisional: false,
            machine: 0,
            pause: false,
            bug: None,
        }
    }

    pub fn buses(&self) -> usize {
        self.parents.len() + 1
    }

    pub fn is_on_machine(&self, bus: usize) -> bool {
        self.machine & 1 << bus != 0
    }

    /// The links as (parent, child).
    pub fn links(&self) -> impl Iterator<Item = (usize, usize)> {
        self.parents.iter().copied().zip(1..)
    }

    /// The bus at each port of `bus`.
    pub fn neighbours(&self, bus: usize) -> impl Iterator<Item = usize> {
        self.links().filter(move |&(a, b)| a == bus || b == bus).map(move |(a, b)| a + b - bus)
    }

    pub fn port(&self, bus: usize, towards: usize) -> usize {
        self.neighbours(bus).position(|neighbour| neighbour == towards).expect("the buses are adjacent")
    }
}

/// What a restarted bus finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// All that was synced.
    Current,
    /// That, and the write that was under way.
    WriteLanded,
    /// An earlier state. The first is the empty disk.
    Backup(usize),
    /// A standby's copy. It has the write that was under way and no summaries. If a slot and an earlier state are
    /// given, the newer copies of that slot were lost.
    Copy(Option<(u16, usize)>),
}

/// A plausible mistake, planted around the shipped code to show that the checker finds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A vote is passed on before its sync.
    UnsyncedWrites,
    /// Every incarnation numbers its votes from the same start.
    ReusedVoteNumbers,
    /// A bus says that it has released as soon as it knows of the commit.
    HastyRelease,
    /// A restarted bus believes its disk, and not its neighbours, about which sessions may be committed.
    TrustedDisk,
    /// Messages from a former incarnation are still accepted after the handshake.
    NoFence,
    /// A former incarnation that keeps running reports failures as if it were alone. The system had this one.
    UnconfirmedFailures,
    /// It also keeps writing to the devices. The system had this one too.
    NoLease,
    /// Messages do not say how old the session is.
    NoAges,
    /// An offered vote counts for whatever session the receiver is in.
    UntaggedVotes,
    /// Learning a session's age is no reason to send a message. The protocol had this one.
    AgeIsNoNews,
    /// A bus on the centre's machine counts as a witness. The protocol had this one too.
    SharedClock,
    /// A bus's refusal of a decision outlives its restart.
    StaleRefusal,
}
