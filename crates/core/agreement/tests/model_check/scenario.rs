//! The bounds of one exhaustive search.

use feederwide_model::{Fingerprint, Session, SessionId};

/// A network, and what may happen to it. Messages are always lost, delayed, reordered and duplicated.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// The network at first, and what it is changed to, if anything. Each bus whose site differs then restarts with its new one at any time.
    pub networks: &'static [Network],
    /// The first session whose forecast names the changed network.
    pub changed_in: u128,
    /// The sessions that are applied everywhere before the search begins.
    pub history: u128,
    /// The sessions whose forecasts then reach each bus in any order, or never.
    pub sessions: u128,
    /// Whether the first session has a number that is far too high, so that the numbers go down after it.
    pub mistyped: bool,
    /// Whether the first two sessions are namesakes, as when a client reads its clock anew.
    pub namesakes: bool,
    /// Whether a new line is closed without waiting for its ends, as by an automatic recloser.
    pub recloser: bool,
    /// Whether hosts are stopped to be given their bundles, so that none sees its bus change.
    pub cold_installs: bool,
    /// Whether a forecast reaches all the buses that lack it at once, which saves most of the orders.
    pub broadcast: bool,
    /// How often, in all, a solver moves to other setpoints.
    pub moves: u8,
    /// How often, in all, a bus crashes and restarts.
    pub restarts: u8,
    /// Whether it may come back with any earlier state of its disk, the empty one included.
    pub lossy_disks: bool,
    /// Whether it may come back on a standby, with that one's copy of its disk.
    pub takeovers: bool,
    /// The buses that are handed over and do not crash, as a bit mask. Each incarnation inherits from the last.
    pub heirs: u8,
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
    /// Whether anything may happen between a boot and the bus's learning the tree's time.
    pub late_clock: bool,
    /// Whether a bus that lacks the forecast of a session under way may turn to a provisional one.
    pub provisional: bool,
    /// The buses that share one machine, as a bit mask. Every other bus has its own.
    pub machine: u8,
    /// Whether that machine may be paused while the clock passes the deadline. Its own clock then stands still.
    pub pause: bool,
    /// The buses of one shard, as a bit mask. If there are any, one of the restarts may be of them all at once.
    pub shard: u8,
    /// The buses whose devices may all go out of reach together, as a bit mask. They then confirm no order.
    pub dark: u8,
    /// How often, in all, those devices are lost or found again.
    pub flaps: u8,
    /// Whether a bus must always be able to tell which setpoints those devices can hold.
    pub is_narrow: bool,
    /// A bus that may doubt without a vote once it has been rewired. That is a known issue, which would end the search.
    pub doubter: Option<usize>,
    pub bug: Option<Bug>,
}

/// One tree or several.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// With the lower bus first, in order.
    links: &'static [(usize, usize)],
    /// A bus that has other devices than usual.
    refitted: Option<usize>,
}

const fn linked(links: &'static [(usize, usize)]) -> Network {
    Network { links, refitted: None }
}

pub const PAIR: &[Network] = &[linked(&[(0, 1)])];
pub const CHAIN_OF_3: &[Network] = &[linked(&[(0, 1), (1, 2)])];
pub const CHAIN_OF_4: &[Network] = &[linked(&[(0, 1), (1, 2), (2, 3)])];
pub const CHAIN_OF_5: &[Network] = &[linked(&[(0, 1), (1, 2), (2, 3), (3, 4)])];
pub const STAR_OF_4: &[Network] = &[linked(&[(0, 1), (0, 2), (0, 3)])];
const TWO_PAIRS: Network = linked(&[(0, 1), (2, 3)]);

pub const REFITTED_PAIR: &[Network] = &[PAIR[0], Network { refitted: Some(1), ..PAIR[0] }];
pub const REFITTED_CHAIN: &[Network] = &[CHAIN_OF_3[0], Network { refitted: Some(2), ..CHAIN_OF_3[0] }];
pub const MOVED_CENTRE: &[Network] = &[CHAIN_OF_3[0], linked(&[(0, 1), (0, 2)])];
pub const MOVED_BUS: &[Network] = &[linked(&[(0, 1)]), linked(&[(1, 2)])];
pub const MOVED_COORDINATOR: &[Network] = &[MOVED_BUS[1], MOVED_BUS[0]];
pub const JOINED_PAIRS: &[Network] = &[TWO_PAIRS, CHAIN_OF_4[0]];
pub const SWAPPED_LEAF: &[Network] = &[CHAIN_OF_3[0], linked(&[(0, 1), (1, 3)])];
pub const SPLIT_CHAIN: &[Network] = &[CHAIN_OF_4[0], TWO_PAIRS];

impl Network {
    /// The bus at each port of `bus`.
    pub fn neighbours(&self, bus: usize) -> impl Iterator<Item = usize> + use<> {
        self.links.iter().filter(move |&&(a, b)| a == bus || b == bus).map(move |(a, b)| a + b - bus)
    }

    pub fn port(&self, bus: usize, towards: usize) -> Option<usize> {
        self.neighbours(bus).position(|neighbour| neighbour == towards)
    }

    /// Each bus has six bits of its own, so that no two trees have the same sum, and one of those that tell the members.
    pub fn site(&self, bus: usize) -> Fingerprint {
        let neighbours: u64 = self.neighbours(bus).map(|neighbour| 1 << neighbour).sum();
        Fingerprint(
            (neighbours | 1 << bus | u64::from(self.refitted == Some(bus)) << 5) << (12 + 6 * bus) | 1 << bus,
        )
    }

    /// The buses in the tree of `bus`, as a bit mask.
    pub fn members(&self, bus: usize) -> u8 {
        let grow = |members: u8, &(a, b): &(usize, usize)| {
            let ends = 1 << a | 1 << b;
            if members & ends == 0 { members } else { members | ends }
        };
        self.links.iter().cycle().take(self.links.len().pow(2)).fold(1 << bus, grow)
    }

    /// The fingerprint of that tree.
    pub fn tree(&self, bus: usize) -> Fingerprint {
        buses_in(self.members(bus)).map(|member| self.site(member)).fold(Fingerprint(0), Fingerprint::plus)
    }
}

/// The place in the client's order of a session, whatever its number.
pub fn meant(session: SessionId) -> SessionId {
    let (issued_ms, number) = session.into();
    SessionId(if issued_ms == 0 { number.0.into() } else { issued_ms.into() })
}

/// The buses in a bit mask.
pub fn buses_in(mask: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |bus| mask & 1 << bus != 0)
}

impl Scenario {
    /// One session on this network, with no faults but those of the links.
    pub fn on(networks: &'static [Network]) -> Self {
        Self { networks, changed_in: u128::MAX, sessions: 1, in_flight: 1, ..Self::default() }
    }

    pub fn buses(&self) -> usize {
        self.links().map(|(_, higher)| higher + 1).max().expect("there is a link")
    }

    /// The links of the network before and after the change, each once.
    pub fn links(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let (before, after) = (self.networks[0].links, self.changed().links);
        before.iter().chain(after.iter().filter(|link| !before.contains(link))).copied()
    }

    /// The sessions that the search is about.
    pub fn open_sessions(&self) -> impl Iterator<Item = SessionId> {
        (1..=self.sessions).map(|count| SessionId(self.history + count))
    }

    /// What the buses call the session with this place in the client's order.
    pub fn id_of(&self, SessionId(place): SessionId) -> SessionId {
        let number = Session(if place == 1 || (place == 2 && self.namesakes) { 900 } else { place as u32 });
        if self.mistyped || self.namesakes {
            SessionId::from((place as u64, number))
        } else {
            SessionId(place)
        }
    }

    pub fn is_on_machine(&self, bus: usize) -> bool {
        self.machine & 1 << bus != 0
    }

    pub fn changed(&self) -> &'static Network {
        &self.networks[self.networks.len() - 1]
    }

    pub fn has_change(&self) -> bool {
        self.networks.len() > 1
    }

    /// Whether a bus may have to release for `session` again, because its disk can miss a release that no survivor has heard of.
    pub fn may_forget_release(&self, session: SessionId) -> bool {
        let rewired = (0..self.buses()).filter(|&bus| self.networks[0].site(bus) != self.changed().site(bus));
        let most_restarted =
            usize::from(self.restarts) + buses_in(self.shard).count().saturating_sub(1) + rewired.count();
        let is_known = (session <= SessionId(self.history) && most_restarted < self.buses())
            || (most_restarted == 1 && !self.second_copy);
        (self.lossy_disks || self.second_copy) && !is_known
    }

    /// The network that the forecast of `session` is for.
    pub fn named_in(&self, session: SessionId) -> &'static Network {
        let fresh = self.history + self.sessions + 1;
        if meant(session) < SessionId(self.changed_in.min(fresh)) {
            &self.networks[0]
        } else {
            self.changed()
        }
    }

    /// Every bus is told of every tree, as a host with buses in each would be.
    pub fn trees(&self, session: SessionId) -> Vec<Fingerprint> {
        let mut trees = Vec::from_iter((0..self.buses()).map(|bus| self.named_in(session).tree(bus)));
        trees.dedup();
        trees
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
    /// A failure counts for whatever tree the receiver is in. The protocol had this one, and the next.
    UntaggedFailures,
    /// So does a commit.
    UntaggedCommits,
    /// A bus on the centre's machine counts as a timekeeper. The protocol had this one too.
    SharedClock,
    /// A bus that has restarted is sure that it never took the decision which it refuses.
    SureRefusal,
    /// A bus in the centre's shard takes a proposal.
    TimekeeperInShard,
    /// A vote does not say what it counts on, so only the news of a lingering device makes a buffer.
    NoStances,
    /// A bus takes the commit on its disk for the only one that its devices can hold.
    TrustedOrders,
}
