//! What can go wrong at one bus.

use feederwide_model::BusId;
use serde::{Deserialize, Serialize};

/// What a fault does to a bus for as long as it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Effect {
    /// The controller dies, and starts again afterwards.
    Kill {
        /// What it finds on its disk then.
        #[serde(default)]
        disk: DiskDamage,
    },
    /// The controller is frozen, as by SIGSTOP, and carries on afterwards.
    Pause {},
    /// The controller takes this many times as long over everything.
    Straggle {
        /// At least 1.
        factor: f64,
    },
    /// The controller's clock runs fast, or slow if this is negative.
    ClockSkew {
        /// Parts per million.
        ppm: f64,
    },
    /// The controller's clock jumps forwards. A monotonic clock cannot jump back, so for a negative step it
    /// stands still for that long.
    ClockStep {
        /// The size of the step.
        by_s: f64,
    },
    /// The host's wall clock is wrong.
    WallClock {
        /// By how much it is ahead, or behind if this is negative.
        ahead_s: f64,
    },
    /// No write completes until the fault ends.
    DiskFull {},
    /// Every write takes this long.
    DiskSlow {
        /// The time to sync one write.
        sync_s: f64,
    },
    /// The bus's host has a bundle from before a change to the bus. It reloads when the fault begins, and when it ends.
    OldBundle {
        /// What has changed since.
        #[serde(default)]
        change: Change,
        /// Whether a running host with standbys takes it, although it can tell that it is the older. This stands for a
        /// bundle that is newer than the host's own, but older than that of its standbys.
        // Gains a test of a reload that the host would refuse: three failing sweep seeds each shrank to faults that
        // include one (journal/faults.md). Off since a real host refuses it. Turn it on to test the handover to a newer
        // bundle. See journal/one-host.md, "Reloads and old bundles".
        #[serde(default)]
        is_forced: bool,
    },
    /// The line to the bus's last neighbour is switched out, and in again at the end. Every machine that can run the bus
    /// reloads each time. Forecasts are for the whole network.
    Switch {},
    /// `change` switches out the section that the bus feeds, with the bus, and switches it in again at the end. Forecasts
    /// are for the whole network.
    SwitchOut {
        /// Each host that is affected installs its new bundle within this time, in any order.
        #[serde(default)]
        install_s: f64,
    },
    /// `change` moves the bus's first device to another bus, and back at the end. Forecasts have it where it was.
    MoveDevice {
        /// That bus.
        to: BusId,
        /// As for [`SwitchOut`](Self::SwitchOut).
        #[serde(default)]
        install_s: f64,
    },
    /// The bus's host is replaced while it runs. The former copy reaches the devices but is cut off and gets no forecasts, until
    /// it is switched off: at the end, or as it would start a controller anew. It needs witnesses.
    SecondCopy {
        /// What the new copy finds on its disk.
        #[serde(default)]
        disk: DiskDamage,
        /// The cut ends after this long, if that is given.
        heard_after_s: Option<f64>,
    },
    /// The forecasts of the fault's session, real and provisional, bear a number that is a million too high.
    MistypedNumber {},
    /// The forecast of the fault's session bears a wrong time of issue.
    WrongIssueTime {
        /// By how much it is too late, or too early if this is negative.
        ahead_s: f64,
    },
    /// Nothing crosses the bus's links.
    Cut {
        /// Only the link to this neighbour, if given.
        neighbour: Option<BusId>,
        /// Which way nothing crosses.
        #[serde(default)]
        direction: Direction,
    },
    /// Nothing passes between the bus's home and one other machine. Both still reach all the rest. It needs standbys, and
    /// only the start of a session can set it off.
    CutPath {
        /// The other machine. By default it is drawn from those that have a bus next to one of the home's.
        machine: Option<usize>,
        /// Which way nothing passes.
        #[serde(default)]
        direction: Direction,
    },
    /// This share of what the bus sends is lost.
    Loss {
        /// From 0 to 1.
        share: f64,
    },
    /// What the bus sends takes longer than its links' profile says. The copies of a datagram share one delay.
    Delay {
        /// Only what it sends to this neighbour, if given.
        neighbour: Option<BusId>,
        /// The least that is added.
        by_s: f64,
        /// Up to this much more is drawn for each datagram.
        #[serde(default)]
        jitter_s: f64,
    },
    /// Everything the bus sends arrives again and again.
    Duplicate {},
    /// What the bus sends and receives is recorded, and delivered once more when the fault ends. With a kill in
    /// between, these are datagrams from a former incarnation.
    Replay {},
    /// The controller cannot reach a device, which keeps its setpoint until its revert timer runs out.
    Unreachable {},
    /// The bus's machine dies, and nobody reaches the devices of its buses. It is scheduled as those two faults.
    SiteDead {
        /// What it finds on its disk afterwards.
        #[serde(default)]
        disk: DiskDamage,
    },
    /// The bus's machine runs on behind a dead modem. It alone reaches the devices of its buses, and it reaches nothing
    /// else. The newest forecasts come when the fault ends. It needs standbys or witnesses.
    SiteCutOff {},
    /// The bus and all that it feeds lose their supply, which no forecast foresees. Their devices stop and do not answer,
    /// and each site whose first bus is among them is dead. Afterwards their loads are high, and their inverters wait.
    PowerCut {
        /// The loads afterwards, as a multiple of their forecasts.
        #[serde(default = "usual_pickup")]
        pickup: f64,
        /// How long that lasts.
        #[serde(default = "usual_pickup_s")]
        pickup_s: f64,
    },
    /// The forecast of the fault's session reaches the bus wrongly. Only its `for_s` counts, not its trigger.
    Forecast {
        /// How.
        delivery: Delivery,
    },
}

fn usual_pickup() -> f64 {
    2.0
}

/// What IEEE 1547 has an inverter wait before it enters service again.
fn usual_pickup_s() -> f64 {
    300.0
}

impl Effect {
    /// For a change of the network that `change` makes, the longest that a host takes to install it.
    pub fn install_s(self) -> Option<f64> {
        match self {
            Self::SwitchOut { install_s } | Self::MoveDevice { install_s, .. } => Some(install_s),
            _ => None,
        }
    }

    /// Whether it hits a whole site, which is a machine with the devices of its buses.
    pub fn is_of_a_site(self) -> bool {
        matches!(self, Self::SiteDead { .. } | Self::SiteCutOff {})
    }

    /// What a process that it ends leaves on the disk.
    pub fn disk_damage(self) -> Option<DiskDamage> {
        match self {
            Self::Kill { disk } | Self::SecondCopy { disk, .. } => Some(disk),
            _ => None,
        }
    }
}

/// The state in which a killed controller finds its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskDamage {
    /// Everything it wrote is there, also what it had not been told was durable.
    #[default]
    Intact,
    /// Writes that it had not been told were durable may be missing.
    PowerLoss,
    /// What it wrote last is cut short.
    Torn,
    /// Bits have flipped.
    Corrupt,
    /// An older copy has been restored.
    Old,
    /// Nothing is there.
    Empty,
}

/// A change to one bus.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Its upper voltage limit was a little higher.
    #[default]
    Limit,
    /// Its devices had other ratings, and were listed in the opposite order.
    Device,
    /// The switch to its last neighbour has been closed. Before that, its tree was smaller and may have had another centre.
    Switch,
}

/// The way across a link, seen from the bus that a fault hits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Both ways.
    #[default]
    Both,
    /// Towards the bus.
    In,
    /// Away from the bus.
    Out,
}

/// A wrong way to deliver a forecast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    /// It comes `for_s` late. If that is more than the period, it comes out of order.
    Late,
    /// It comes on time, and again `for_s` later.
    Twice,
    /// It does not come.
    Never,
}
