//! Planning a table's solar plants for the most sun that they have lately had.

use crate::{Fleet, READING_TIME};
use anyhow::{Context, Result};
use feederwide_client::{Client, NoHistory, ask_all_within};
use feederwide_grid::planning::{HighSun, SunMemory};
use feederwide_model::DeviceRange;
use feederwide_node::{Row, Submission};
use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};

/// Where the readings come from.
pub struct SunSources<'a> {
    /// The user's own tables.
    pub files: &'a [PathBuf],
    /// A client of each host, if their histories are wanted.
    pub hosts: Option<&'a [Client]>,
    /// What earlier sessions have seen of those.
    pub earlier: SunMemory,
}

/// What came of planning.
pub struct SunPlan {
    /// How many plants are planned from their readings.
    pub planned: usize,
    /// How many of those stay capped, since some of their sun may not have been seen.
    pub capped: usize,
    /// How many others are capped until they have a reading.
    pub unread: usize,
    /// Each host that gave no history, with the reason.
    pub problems: Vec<String>,
    /// For the next session.
    pub memory: SunMemory,
}

/// Takes the sun in `table` to be that of a clear sky, and replaces it. That stays beside the plan, for a plant that is
/// silent. A host that gives no history costs no session.
pub fn plan_for_high_sun(
    fleet: &Fleet,
    table: &mut Submission,
    sources: SunSources,
    now_unix_s: f64,
) -> Result<SunPlan> {
    let range = |row: &Row| Some(DeviceRange { p_ref: row.p_kw, p_min: row.p_min_kw?, p_max: row.p_max_kw? });
    let clear = table
        .rows
        .iter()
        .filter_map(|row| row.device.filter(|device| fleet.solar.contains(device)).zip(range(row)))
        .collect();
    let mut sun = HighSun::new(clear, table.issued_unix_s.unwrap_or(now_unix_s), now_unix_s);
    sun.recall(sources.earlier);
    for path in sources.files {
        sun.read(path, File::open(path).with_context(|| path.display().to_string())?)?;
    }
    let (mut unseen, mut problems) = (BTreeSet::new(), Vec::new());
    if let Some(clients) = sources.hosts {
        let (since_unix_s, mut readable) = (sun.since_unix_s(), fleet.solar.clone());
        let histories =
            ask_all_within(READING_TIME, clients.iter().cloned(), |client| client.history(since_unix_s))?;
        for ((name, own), csv) in fleet.names().zip(fleet.devices()).zip(histories) {
            let is_own = |device| own.contains(&device);
            let read =
                csv.and_then(|csv| Ok(sun.read_history(Path::new("history.csv"), csv.as_bytes(), is_own)?));
            if let Err(error) = read {
                problems.push(format!("{name}: {}", error.root_cause()));
                // No reading would ever raise their caps.
                if error.is::<NoHistory>() {
                    own.iter().for_each(|device| _ = readable.remove(device));
                } else {
                    unseen.extend(own);
                }
            }
        }
        sun.cap_unread(&readable);
    }
    // A standby's readings begin at its takeover, and the silent home may have seen more sun before that.
    sun.doubt(&unseen);
    let (ranges, [capped, unread]) = (sun.ranges(), sun.capped());
    for row in &mut table.rows {
        if let Some(range) = row.device.and_then(|device| ranges.get(&device)) {
            row.unattended_kw = row.unattended_kw.or((range.p_ref < row.p_kw).then_some(row.p_kw));
            (row.p_kw, row.p_min_kw, row.p_max_kw) = (range.p_ref, Some(range.p_min), Some(range.p_max));
        }
    }
    Ok(SunPlan { planned: sun.read_plants(), capped, unread, problems, memory: sun.into_memory() })
}
