//! What a driver is asked to do with a device, and what it answers. A device has one request at a time.
//!
//! Nothing here belongs to one protocol. The supervisor asks to claim a device, and to hold, renew and release a setpoint.
//! The driver answers whose [`Claim`] the device has, and how long a setpoint [lasts](Contents::lasts) in it.

use feederwide_model::{
    Bridge, Corner, Curve, Envelope, Instant, Levels, Position, Power, Resolution, Session, Setpoint,
    Terminals,
};
use serde::{Deserialize, Serialize};
use std::iter::zip;
use std::time::Duration;

/// Two corners this close differ only by floating-point error.
const SAME_VOLTAGE_PU: f64 = 1e-9;

/// One request to a driver.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Read the registers.
    Read,
    /// Write those that `change` needs, and read them back.
    Write {
        /// What to achieve.
        change: Change,
        /// Write nothing unless the device has just been found with this claim, and the rest as last read.
        holder: Claim,
        /// Write none from this time on.
        until: Instant,
    },
    /// Raise or lower a stepper once, and read it back.
    Step {
        /// The session whose commit asks for it.
        session: Session,
        /// Send nothing unless it has just been found here.
        from: Position,
        /// The next position up or down.
        to: Position,
        /// Send nothing from this time on.
        until: Instant,
    },
    /// Offer a connection's client some limits, for long enough that it can poll again.
    Limit {
        /// The session that has committed them, unless they are its floors for want of any.
        session: Option<Session>,
        /// The limits. The driver lowers them to any order's.
        limits: Envelope,
        /// Offer nothing new from this time on.
        until: Instant,
    },
}

/// A number that a driver keeps in a device, so that a former holder sees that the device is no longer its own.
///
/// A supervisor chooses none above the seconds of [`DeviceTiming::revert`](feederwide_model::DeviceTiming::revert), or
/// below two thirds of that. So a protocol with no other place for it may keep it as the length of a timer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim(pub u32);

/// What a write is to achieve.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Mark the device as this incarnation's. A setpoint that is in force stays so.
    Claim(Claim),
    /// Put this session's setpoint in force, under any cap that sheds, for as long as one [lasts](Contents::lasts).
    Hold(Session, Setpoint, Option<f64>),
    /// The same for a power that keeps an operator's cap. It is of no session, and does not wait for the lease to be confirmed.
    Park(Power),
    /// Give the setpoint that is in force this real power, in MW, and set the fallback cap up beside it. That may renew it.
    Adjust(f64),
    /// Make the setpoint that is in force last from now.
    Renew,
    /// Go back to local control.
    Release,
    /// The same, under as much of this bridge as the device has local settings for. That [lasts](Contents::lasts) from now,
    /// but no longer than [`Bridge::LONGEST_TIMER`].
    Bridge(Bridge),
    /// Put its fallback cap and curve in force.
    Fallback,
    /// Write as much of this setpoint as can be written without putting any of it in force.
    Rehearse(Setpoint),
}

/// How the device was found, or was left.
pub type Answer = Result<Reading, Failure>;

/// All that a driver can tell of a device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// What its registers hold.
    pub contents: Contents,
    /// A claim that has reached only a part of it, if only that keeps it from being [whole](Contents::is_whole).
    pub partial_claim: Option<Claim>,
    /// Whether a setpoint's reactive power is in force, and its real power is the fallback's.
    #[serde(default)]
    pub is_half: bool,
    /// The bridge that they hold, if nothing else is [in force](Contents::is_in_force).
    #[serde(default)]
    pub bridge: Option<Bridge>,
    /// Whether a [`Change::Bridge`] would slow its real power, even one that asks for nothing.
    #[serde(default)]
    pub has_spare_ramp: bool,
    /// Whether one has, and that has not been undone. No timer does that, but a [`Change::Fallback`] does.
    #[serde(default)]
    pub is_ramp_lent: bool,
    /// What they can express.
    pub resolution: Resolution,
    /// Whether it has a fallback cap or curve that is not set up.
    pub lacks_fallback: bool,
    /// Whether that may be the cap, which a write would then change. A session's curve displaces only the fallback curve.
    #[serde(default)]
    pub lacks_cap: bool,
    /// Whether a setpoint is in force, and is whole if the fallback cap is left aside.
    #[serde(default)]
    pub is_whole_but_for_cap: bool,
    /// The same, if its ramp is left aside too. A release that has only begun looks no different.
    #[serde(default)]
    pub has_both_powers: bool,
    /// Whether it has yet to fetch the fallback that is set up for it, or is owed a setting that the driver has displaced.
    #[serde(default)]
    pub owes_fallback: bool,
    /// The real power that the driver's controls hold it to or under, whether as a setpoint or as a cap.
    #[serde(default)]
    pub held_mw: Option<f64>,
    /// Whether it is a battery or a load that stays at no real power once nobody renews anything.
    #[serde(default)]
    pub rests_idle: bool,
    /// The most that it injects without a setpoint, as its registers show, if they show that.
    pub cap_mw: Option<f64>,
    /// The limit that it keeps to now, and also once nobody renews anything. Unlike that cap, it rises as a derating passes.
    #[serde(default)]
    pub limit_mw: Option<f64>,
    /// The cap to which a driver has had it revert, in its own steps.
    #[serde(default)]
    pub kept_cap: Option<i32>,
    /// If that is tighter than its case and the orders would have it: just under the next step above it.
    #[serde(default)]
    pub tighter_cap_mw: Option<f64>,
    /// Why it cannot keep the cap that the case gives it.
    pub fallback_problem: Option<String>,
    /// What it measures, if anything. Only the answer to a [`Request::Read`] need say.
    pub terminals: Option<Terminals>,
    /// Whether that lacks the reactive power, which is then 0 there.
    pub lacks_q_meter: bool,
    /// The state that it shows. Likewise only that answer need say.
    pub service: Service,
    /// Likewise a battery's state of charge, from 0 to 1.
    pub soc: Option<f64>,
    /// How long its own ramp takes from one end of its range to the other.
    #[serde(default)]
    pub ramp_time: Duration,
    /// Whether a renewal takes a request for each power, so that a death in between leaves one alone for as long as renewals are apart.
    #[serde(default)]
    pub renews_in_parts: bool,
    /// A mode of its own that is on, and may override a setpoint.
    pub conflict: Option<String>,
    /// Why its ratings cannot be trusted. It then gets an operator's caps, and no session's setpoint.
    #[serde(default)]
    pub doubt: Option<String>,
    /// How long a reading takes when the devices that share its line are read too.
    pub reading_time: Duration,
    /// Whether it closes a connection that is left idle, once that has been tested.
    pub drops_idle: Option<bool>,
    /// When a stepper's connection was opened, unless it takes turns with others.
    pub connected_at: Option<Instant>,
    /// Its serial number, if it gives one.
    pub serial: Option<String>,
    /// Whether a stepper is under its own control, or an operator's.
    pub is_local: bool,
    /// Whether the device fetches its orders from the driver. A reading then costs nothing, and no other host sees the claim.
    #[serde(default)]
    pub is_polled: bool,
    /// How often such a device is asked to fetch them, and to post what it measures.
    #[serde(default)]
    pub poll: Duration,
    /// The change that such a device has yet to fetch or to confirm. Meanwhile the contents are in force, with the old values.
    #[serde(default)]
    pub pending: Option<Change>,
    /// Whether such a device has yet to fetch its last renewal, whose time runs meanwhile. Another would take that one's place.
    #[serde(default)]
    pub has_unfetched_renewal: bool,
    /// The real power of each control that such a device may have begun to follow since its last report.
    #[serde(default)]
    pub unconfirmed_mw: Vec<f64>,
    /// Whether it may follow a session's setpoint, whatever values it has reported.
    #[serde(default)]
    pub may_follow_session: bool,
    /// Of a connection: what its client may hold. Why it is silent is in `doubt`.
    #[serde(default)]
    pub client: Option<feederwide_controller::Client>,
    /// The limits that such a client is known to follow, with the session of any that are not its default's.
    #[serde(default)]
    pub followed: Option<(Option<Session>, Envelope)>,
    /// What a later driver needs to know of it, and cannot ask it. It is kept in the device's record.
    #[serde(default)]
    pub memo: Option<Vec<u8>>,
}

/// Whether a device says that it is in service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// It runs, is on standby until it is told more, or shows no state.
    #[default]
    Running,
    /// It is an inverter that waits for the sun.
    Asleep,
    /// It has a fault, or is off or disconnected.
    Out,
    /// What it shows may mean that it is off, or that it has no such state.
    Unclear,
}

/// What a device's registers hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    /// The last claim that it was given.
    pub holder: Claim,
    /// How long after a [`Change::Hold`] or a [`Change::Renew`] it drops the setpoint, by its own clock. `None` if it never does.
    pub lasts: Option<Duration>,
    /// They stay in their registers when they are not in force.
    pub values: Values,
    /// Whether anything but its fallback overrides its local control.
    pub is_in_force: bool,
    /// Whether all its controls are as a [`Change::Hold`] leaves them.
    pub is_whole: bool,
    /// Where a stepper stands. It has none of the rest.
    pub position: Position,
}

/// A setpoint as registers hold it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Values {
    /// The real power, or the cap on it, in MW.
    pub p: f64,
    /// The reactive power, unless the device has a fixed power factor.
    pub curve: Option<Curve>,
}

impl Values {
    /// What registers must hold for `setpoint`, under any cap that sheds. Only the ends of its curve are rounded.
    pub fn of(setpoint: Setpoint, shed_mw: Option<f64>, resolution: Resolution) -> Self {
        Self { p: shed_mw.unwrap_or(setpoint.told_p()), curve: Some(resolution.round_ends(setpoint.curve())) }
    }

    /// Whether registers that hold these hold what is `wanted`.
    pub(crate) fn are(self, wanted: Self, resolution: Resolution) -> bool {
        let is_same = |levels: Option<Levels>, held: f64, wanted: f64| match levels {
            Some(levels) => levels.count(wanted) == Some((held / levels.step).round()),
            None => held == wanted,
        };
        let is_same_corner = |(held, wanted): (Corner, Corner)| {
            (held.v_pu - wanted.v_pu).abs() < SAME_VOLTAGE_PU && is_same(resolution.q, held.q, wanted.q)
        };
        is_same(resolution.p, self.p, wanted.p)
            && self
                .curve
                .zip(wanted.curve)
                .is_none_or(|(held, wanted)| zip(held.0, wanted.0).all(is_same_corner))
    }
}

/// Why a request was not carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// What went wrong.
    pub cause: Cause,
    /// What became of the registers that were written before.
    pub writes: Writes,
}

/// What made a request fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// A write ran out of time or found another claim. Nothing is wrong with the device.
    Outdated,
    /// The driver was replaced. That says nothing of the device, however often it happens.
    Interrupted,
    /// The registers cannot express this setpoint, though they may the next.
    Inexpressible(String),
    /// No answer came in time, which may be the fault of the line.
    Unanswered(String),
    /// The device cannot be reached, refuses, or cannot be driven.
    Faulty(String),
    /// The same of one that tells its driver things unasked. What it has told must be saved all the same.
    Unready {
        /// Why it cannot be driven.
        problem: String,
        /// As in [`Reading::memo`].
        memo: Vec<u8>,
        /// Whose memo that is.
        serial: Option<String>,
    },
    /// Another device answers in its place, so nothing that was read before holds any more.
    Stranger(String),
}

/// What has become of a request's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Writes {
    /// None was sent.
    #[default]
    None,
    /// Each was read back, or refused for good.
    Settled,
    /// One may yet be carried out.
    InDoubt,
}

impl Failure {
    /// The device did not answer `request` in time.
    pub fn silence(request: Request) -> Self {
        let writes = if request == Request::Read { Writes::None } else { Writes::InDoubt };
        Self { cause: Cause::Unanswered("no answer in time".into()), writes }
    }

    /// The device fetches its orders, and the asker must not offer it any.
    pub fn not_served() -> Self {
        let problem = "only a host that runs its bus may serve its client";
        Self { cause: Cause::Faulty(problem.into()), writes: Writes::None }
    }

    /// The driver was replaced while it served `request`, which is no fault of the device.
    pub fn interruption(request: Request) -> Self {
        Self { cause: Cause::Interrupted, ..Self::silence(request) }
    }
}

impl Reading {
    /// Whether all of `wanted` is in force.
    pub(crate) fn holds(&self, wanted: Values) -> bool {
        self.contents.is_whole && self.has_values(wanted)
    }

    /// Whether the registers have these values, in force or not.
    pub(crate) fn has_values(&self, wanted: Values) -> bool {
        self.contents.values.are(wanted, self.resolution)
    }
}
