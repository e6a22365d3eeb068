//! Who may run one shard's controllers.
//!
//! A candidate sends a [`Claim`] to every member of the group, stamped with its own clock. A member that is bound to
//! no other claim answers with a [`Grant`], which repeats the stamp, and is then bound for [`LeaseTiming::grant`] from
//! when the claim *arrived*. The candidate holds the lease until [`LeaseTiming::lease`] after the newest stamp that a
//! majority has repeated, that is, from when the claim *left*.
//!
//! ```text
//! candidate   claim, stamped 10.0 s              grant for 10.0 s         the lease ends at 15.0 s
//!             ──────┬────────────────────────────────▲─────────────────────────┤
//! member      ──────────────▼────────────────────────┴──────────────────────────────────┤
//!                    arrives at 10.3 s                                        bound until 16.05 s
//! ```
//!
//! **No two hosts hold a lease at once.** Any two majorities share a member, which is bound to the first claim for
//! longer than its holder relies on it. That needs clocks that run at nearly the same rate; their readings do not
//! matter. Nothing is saved: a member that restarts takes itself to be bound, to a claim that it has forgotten.
//! Messages may be lost, repeated and reordered.
//!
//! **A long claim** asks for twice both times, so that a holder at rest can renew less often. Each grant says which term it is
//! for, and no later claim shortens it. A member that restarts cannot know which it has granted, and so waits out the long one.
//!
//! **Epochs.** Each holder has a higher [`Epoch`] than the last, by which neighbours and devices tell them apart. A
//! claim therefore takes two rounds. The first collects the highest epoch that a majority knows of. The second tells a
//! majority the new one, and only grants of this second round count towards the lease.
//!
//! **A clock that stands still,** as in a paused virtual machine, leaves its holder believing in a lease that has passed
//! to another. No rule can prevent that. But a member grants only the claim with the highest epoch that it knows of, so a claim that
//! leaves after the takeover is never granted. What matters most must therefore wait for a *renewal*, not just a lease.
//!
//! `grantor` and `claimant` hold those rules. `member` decides when to claim and when to give up, which affects only
//! how soon a lease is held. `joint` is for hosts without standbys, and `seating` for groups that have changed.

mod claimant;
mod grantor;
mod joint;
mod member;
mod seating;

pub use joint::Joint;
pub use member::Member;
pub use seating::RefillNews;

use feederwide_model::timings::{GRANT, LEASE};
use feederwide_model::{Epoch, HostId, Instant};
use std::time::Duration;

/// The right to run a shard's controllers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    /// It stays the same while the lease is renewed.
    pub epoch: Epoch,
    /// From this time on, on the holder's clock, the controllers must do nothing at all.
    pub expires: Instant,
    /// When the newest claim that was granted left. No other lease had begun by then.
    pub confirmed_at: Instant,
}

/// How long things last. Every host of a fleet must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LeaseTiming {
    /// How long the holder relies on a grant.
    pub lease: Duration,
    /// How long a grantor is bound by it. The difference allows for clocks that run at different rates.
    pub grant: Duration,
    /// How long a candidate waits for each live candidate that is preferred to it.
    pub stagger: Duration,
}

impl LeaseTiming {
    /// The lease outlasts the slowest round trip that links are specified for, 4 s, and the wait for the next renewal.
    pub const STANDARD: Self = Self { lease: LEASE, grant: GRANT, stagger: Duration::from_millis(2000) };

    /// That of a claim or a grant that `is_long`, or is not. Doubling keeps every inequality between the two.
    pub const fn of(self, is_long: bool) -> Self {
        match is_long {
            true => Self {
                lease: self.lease.saturating_mul(2),
                grant: self.grant.saturating_mul(2),
                stagger: self.lease,
            },
            false => self,
        }
    }
}

/// One run of one host's process, from its start until it dies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process {
    /// The host.
    pub host: HostId,
    /// A random number, drawn anew at every start.
    pub nonce: u64,
}

/// What a candidate tells every member of the group, again and again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Claim {
    /// Counts the process's claims to this shard. A number that has been released is never used again.
    pub number: u32,
    /// How far it has come.
    pub stage: Stage,
    /// Whether it asks for the long term.
    pub is_long: bool,
}

/// How far a claim has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    /// The first round: the candidate wants to know the highest epoch.
    Asking,
    /// The second round, and every renewal: it has chosen this epoch.
    Chosen(Epoch),
    /// It has stopped the controllers, or never started them. The members need not wait for their grants to run out.
    Released,
}

/// A member's answer to a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Grant {
    /// The number of the claim.
    pub number: u32,
    /// The newest stamp that the member has seen on it.
    pub stamp: Instant,
    /// In the first round, the highest epoch that the member knows of.
    pub highest: Option<Epoch>,
    /// Whether that stamp has the long term.
    pub is_long: bool,
}
