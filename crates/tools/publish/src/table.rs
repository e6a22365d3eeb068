//! From a user's table to one that the hosts take.

use crate::Fleet;
use anyhow::{Context, Result, ensure};
use feederwide_grid::Case;
use feederwide_model::{BusId, Forecast, Peaks, Session};
use feederwide_node::Submission;
use std::collections::BTreeMap;
use std::path::Path;

impl Fleet {
    /// Checks the `whole` forecast from this `table`, idles batteries without a charge, and adds the jump factor, by the
    /// `case` in that folder if one is given. Returns what the user should be told.
    pub fn complete(&self, whole: &mut Submission, table: &Path, case: Option<&Path>) -> Result<Vec<String>> {
        let (name, mut notes) = (|| table.display().to_string(), Vec::new());
        notes.extend(whole.columns_note().map(|note| format!("{}: {note}.", name())));
        let unread = whole.idle_unread(&self.batteries);
        let forecasts = self.check(whole).with_context(name)?;
        notes
            .extend(self.compare_loads(whole).with_context(name)?.map(|note| format!("{}: {note}.", name())));
        let peaks = self.peaks().into_iter();
        let sure = Peaks::sure_factor(peaks.map(|(bus, own)| (own, &forecasts[&bus].phase_loads[..])));
        whole.jump_factor = match case.filter(|_| sure.is_some()) {
            Some(folder) => jump_factor_by_case(folder, self, table, whole.session, &forecasts)?,
            None => sure,
        };
        whole.jump_ratio = sure.filter(|_| sure > whole.jump_factor);
        if let Some(factor) = whole.jump_factor.filter(|&factor| factor > 1.0) {
            let hint = if case.is_none() { " With --case that may be less." } else { "" };
            notes.push(format!(
                "{}: the limits are narrowed for loads of {factor:.2} times their peaks.{hint}",
                name()
            ));
        }
        if let Some(first) = unread.first() {
            let (table, count) = (table.display(), unread.len());
            notes.push(format!(
                "{table}: {count} batteries get no real power for want of a soc, such as device {first}."
            ));
        }
        Ok(notes)
    }
}

/// The roster has no lines, so only the case can tell how far lighter loads make up for the heaviest.
fn jump_factor_by_case(
    folder: &Path,
    fleet: &Fleet,
    table: &Path,
    session: Session,
    forecasts: &BTreeMap<BusId, Forecast>,
) -> Result<Option<f64>> {
    let (peaks, loads) = (fleet.peaks(), |bus| &forecasts[&bus].phase_loads[..]);
    let case = Case::read_without_sessions(folder)?;
    let own = case.sites().iter().filter_map(|site| Some((site.bus, site.peaks()?)));
    ensure!(BTreeMap::from_iter(own) == peaks, "{} is not the case that the roster is for", folder.display());
    let factor = case.jump_factor(|bus| loads(case.sites()[bus].bus));
    factor.iter().try_for_each(|&factor| case.check_jump_factor(table, session, factor))?;
    Ok(factor)
}
