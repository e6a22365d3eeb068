//! The record of a run, the check of every promise against it, its [`timing`], and its [`report`] as a web page.
//!
//! ```text
//! simulator ---------------- Entry ---> Recorder ---> Files  (events.csv, setpoints.csv) ---> verify_folder
//! the hosts' merged logbooks ---^                `--> Record (in memory) -------------------> verify
//! ```
//!
//! The files are described in `docs/study/records.md`.

mod allowances;
mod buffers;
mod entry;
mod envelopes;
mod fallbacks;
mod files;
mod order;
mod physics;
mod recorder;
pub mod report;
mod rows;
mod served;
pub mod timing;
mod verify;
mod votes;

pub use allowances::{
    AFTERMATH_S, Allowances, ClockLeap, FalseReading, FaultTimes, Harm, Hit, Outage, Shard, StoppedClock,
    TreeAllowances,
};
pub use buffers::is_buffer;
pub use entry::{Entry, What};
pub use envelopes::{EnvelopeRow, KeptRow};
pub use files::{COMPARISON, EXCURSIONS, Files, ISSUED, SUMMARY, UNEXPLAINED, write_machines};
pub use order::OrderedCap;
pub use physics::{Period, PhysicsFiles};
pub use recorder::Recorder;
pub use rows::{
    AssumedRow, ChargeRow, CorrectionRow, EventRow, ExceededRow, ExcursionRow, FallbackRow, Kind,
    PositionRow, Record, RecordedRange, Row, SetpointRow, Sink, VotesRow,
};
pub use served::{Risk, Served, ServedCounter, ServedRow, served_in};
pub use verify::{
    Breach, Figures, Promise, SessionRow, Verdict, VerifyError, verify, verify_folder, verify_recovery,
    verify_with_progress,
};
