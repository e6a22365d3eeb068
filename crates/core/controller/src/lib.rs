//! The pure state machine of one bus. The daemon and the simulator both drive exactly this.
//!
//! A [`Controller`] takes forecasts, datagrams and the time, and gives back [`Action`]s. It joins four parts that
//! know nothing of each other:
//!
//! ```text
//!              iterates                 setpoints, estimate
//!   links <---------------> solver ------------------------> certificate
//!     ^                                                           | summaries
//!     +-------------------> agreement <---------------------------+
//!        votes, outcomes        |
//!                               v  saves, orders to devices, events
//! ```
//!
//! `iteration` runs the solver over the links, `voting` does the same for the agreement, `strategy` picks the remedies for a
//! session that stays open, `pace` says how
//! urgent each link is, and `time_scale` how fast the solver's time passes. `tree_wide` compares what all buses must
//! have in common. `scenarios` prepares warm starts between sessions. `meter`, `overloads` and `corrections` act on measurements.

mod action;
mod admission;
mod block_pace;
mod controller;
mod corrections;
mod device_facts;
mod devices;
mod flow_status;
mod followed;
mod forecast;
mod forecasts;
mod iterate_message;
mod iteration;
mod meter;
mod outage_notice;
mod overloads;
mod pace;
mod pending_io;
mod scenarios;
mod staleness;
mod status;
mod steppers;
mod store;
mod strategy;
mod time_scale;
mod tree_wide;
mod voting;
mod wire;

pub use action::{Action, Event, EventKind, Order, Ticket};
pub use admission::{Compared, Standpoint};
pub use block_pace::BlockPace;
pub use controller::{Border, Config, Controller, InnerLinks};
pub use corrections::{Discrepancy, SensorFault, Suspect};
pub use device_facts::{DeviceFacts, Lingering};
pub use devices::{Client, DeviceCondition, LeftOut};
pub use feederwide_agreement::VoteId;
pub use feederwide_agreement::{OUT_OF_TOUCH, Phase, Sequel};
pub use feederwide_link::{
    Address, Counters, FRAMING, Identity, Key, LinkKeys, LinkStatus, Origin, Transmission, WIRE_VERSION,
    WireVersions, addressee, version_of,
};
pub use feederwide_model::timings::LONGEST_LEAD;
pub use feederwide_solver::{Estimate, Message, Method, Solver};
pub use flow_status::FlowStatus;
pub use followed::Followed;
pub use forecast::ForecastError;
pub use forecasts::{ForecastKind, ForecastRecord, Forecasts, commit_revision, last_applied};
pub use iteration::StepNeed;
pub use meter::MeterState;
pub use outage_notice::OutageNotice;
pub use staleness::{ACKNOWLEDGEMENT_TIMEOUT, STALENESS};
pub use status::{Applied, Cause, ConnectionLimits, DeviceSetpoint, Exceeded, HoldUp, Measured, Status};
pub use store::{CopiedVote, ERASED_RECORD, RECORD_VERSION, Records, Slot, StandbyCopy, tagged};
pub use tree_wide::ClockId;
pub use voting::Hindrance;
