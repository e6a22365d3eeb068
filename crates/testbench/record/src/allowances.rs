//! `allowances.json`: how a run was made, as far as that bears on its verdict. Whatever judges a record starts from it.

use feederwide_grid::InputError;
use feederwide_model::{BusId, Session};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::{fs, io};

pub(crate) const ALLOWANCES: &str = "allowances.json";

/// What the circumstances of a run allow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Allowances {
    /// Nodes or links failed, so an outcome may reach some buses late.
    pub faults: bool,
    /// The controllers were allowed to exceed limits, at their prices.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub best_effort: bool,
    /// The policy is known to have been strict, so even a commit that is marked as unproved is within the floor.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub strict: bool,
    /// Weather or erratic meters moved the plant away from the proved points, so its excursions break no promise.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub disturbed: bool,
    /// The least delay of a link, which no news can have beaten.
    pub min_delay_s: f64,
    /// How far the clocks behind the record may disagree.
    pub clock_error_s: f64,
    /// The time from one forecast to the next. It dates a forecast that reached every bus late.
    pub period_s: f64,
    /// When session 1 was issued, if that is known. It dates them all, even if none was put on record promptly.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_issue_s: Option<f64>,
    /// The sessions whose forecast a fault kept from every bus of a tree. With `faults`, they may have no rows there.
    pub withheld: Vec<Session>,
    /// The sessions in which a wall clock was wrong, while takeovers had left too few hosts to outvote it, or in which a
    /// bundle lacked a line. Their forecasts may look older than every bus of a tree. Also those that had two times of issue,
    /// if a bus restarted.
    pub undatable: Vec<Session>,
    /// When clocks stood still. [`due_s`](Self::due_s) and [`has_refused`](Self::has_refused) are all that this excuses.
    pub stopped_clocks: Vec<StoppedClock>,
}

/// A spell in which the clock of a bus's controller stood still.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StoppedClock {
    /// The bus.
    pub bus: BusId,
    /// When it stopped.
    pub from_s: f64,
    /// When it went on.
    pub until_s: f64,
    /// The forecasts that the bus refused afterwards, as being from the future.
    pub refused: Vec<Session>,
}

/// No faults, one clock, links that take at least 50 ms, and a forecast every five minutes.
impl Default for Allowances {
    fn default() -> Self {
        Self {
            faults: false,
            best_effort: false,
            strict: false,
            disturbed: false,
            min_delay_s: 0.05,
            clock_error_s: 0.0,
            period_s: 300.0,
            first_issue_s: None,
            withheld: Vec::new(),
            undatable: Vec::new(),
            stopped_clocks: Vec::new(),
        }
    }
}

impl Allowances {
    /// When a timer of `bus` runs out that is set at `from_s` for `span_s`. It cannot count while its clock stands still.
    pub fn due_s(&self, bus: BusId, from_s: f64, span_s: f64) -> f64 {
        self.stopped_clocks.iter().filter(|stop| stop.bus == bus).fold(from_s + span_s, |due_s, stop| {
            let lost_s = (stop.until_s - stop.from_s.max(from_s)).max(0.0);
            if stop.from_s < due_s { due_s + lost_s } else { due_s }
        })
    }

    /// Whether a stopped clock made `bus` refuse the real forecast of `session`, so that it may need its provisional one.
    pub fn has_refused(&self, bus: BusId, session: Session) -> bool {
        self.stopped_clocks.iter().any(|stop| stop.bus == bus && stop.refused.contains(&session))
    }

    /// Those of the record in a folder, or the default ones if it lacks the file.
    pub fn read(folder: &Path) -> Result<Self, InputError> {
        let path = folder.join(ALLOWANCES);
        if !path.exists() {
            return Ok(Self::default());
        }
        let json = fs::read(&path).map_err(|error| InputError::in_file(&path, error))?;
        serde_json::from_slice(&json).map_err(|error| InputError::in_file(&path, error))
    }

    /// Puts them into the folder of a record.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        fs::write(folder.join(ALLOWANCES), serde_json::to_string_pretty(self)? + "\n")
    }
}
