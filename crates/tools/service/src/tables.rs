//! The folder of tables: which one is due, and whether it is whole.

use crate::shares::Shares;
use crate::{Settings, parse_time};
use anyhow::{Context, Result, anyhow, ensure};
use feederwide_model::{BusId, Session};
use feederwide_node::{Heading, Row, Submission};
use feederwide_publish::{Fleet, now_unix_s};
use feederwide_table::{Cell, InputError, Table};
use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use tempfile::NamedTempFile;

/// A table serves for this long from its time, or for one period if that is longer.
const LASTS_S: u32 = 900;

/// A table may lack the rows of this share of the buses that had loads in the last session.
const LOST_LOADS_SHARE: f64 = 0.02;

/// The folder of the tables that came over HTTP.
pub(crate) fn posted(settings: &Settings) -> PathBuf {
    settings.memory.join("posted")
}

/// A hidden file that is whole on the disk, and is yet to get its name.
pub(crate) fn draft(dir: &Path, content: &[u8]) -> std::io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(dir)?;
    file.write_all(content)?;
    file.as_file().sync_all().map(|()| file)
}

/// The copy of the last `latest.csv` that has served. It serves on if a bad one takes that name.
fn former_latest(settings: &Settings) -> PathBuf {
    settings.memory.join("former-latest.csv")
}

fn is_latest(path: &Path) -> bool {
    path.file_stem().is_some_and(|name| name == "latest")
}

/// Keeps such a copy of the table at `path`, if that is one.
pub(crate) fn keep_if_latest(settings: &Settings, path: &Path, from_unix_s: i64, csv: &[u8]) -> Result<()> {
    if is_latest(path) {
        let copy = draft(&settings.memory, csv)?;
        copy.as_file().set_modified(UNIX_EPOCH + Duration::from_secs(from_unix_s.try_into()?))?;
        copy.persist(former_latest(settings))?;
    }
    Ok(())
}

/// Whether a table that serves from this time does so now or later.
pub(crate) fn is_of_use(settings: &Settings, from_unix_s: i64) -> bool {
    now_unix_s() as i64 - from_unix_s < LASTS_S.max(settings.period_s).into()
}

/// Deletes the posted tables that are of no more use. The user's own files are left alone.
pub(crate) fn drop_spent(settings: &Settings) -> Result<()> {
    for path in fs::read_dir(posted(settings))?.flatten().map(|entry| entry.path()) {
        if path
            .file_stem()
            .and_then(|name| name.to_str()?.parse().ok())
            .is_some_and(|from_s| !is_of_use(settings, from_s))
        {
            // Another copy may have been quicker.
            let _ = fs::remove_file(path);
        }
    }
    Ok(())
}

/// The tables that can serve at this time, newest first, each after the time from which it does.
pub(crate) fn due_at(settings: &Settings, unix_s: i64) -> Result<Vec<(i64, PathBuf)>> {
    let (folder, mut tables) = (&settings.forecasts, Vec::new());
    let files = fs::read_dir(folder).with_context(|| folder.display().to_string())?;
    let written_s = |path: &Path| path.metadata().ok().map(|file| file.mtime());
    let is_due = |from_s: &i64| (0..LASTS_S.max(settings.period_s).into()).contains(&(unix_s - from_s));
    for entry in files.chain(fs::read_dir(posted(settings)).into_iter().flatten()) {
        let path = entry?.path();
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        if name.starts_with('.') || !path.extension().is_some_and(|ending| ending.eq_ignore_ascii_case("csv"))
        {
            continue;
        }
        // Any other name may be meant for a time that has not come.
        let from_s = if is_latest(&path) { written_s(&path) } else { parse_time(&name).ok() };
        tables.extend(from_s.filter(is_due).map(|from_s| (from_s, path)));
    }
    let former = former_latest(settings);
    if let Some(&(latest_s, _)) = tables.iter().find(|(_, path)| is_latest(path)) {
        tables.extend(written_s(&former).filter(is_due).map(|from_s| (from_s.min(latest_s), former.clone())));
    }
    tables.sort_by_cached_key(|(from_s, path)| std::cmp::Reverse((*from_s, *path != former, path.clone())));
    Ok(tables)
}

/// Its `prices` come from its own columns, or else are these. It has no number yet.
pub(crate) fn parse(csv: &[u8], prices: [Option<f64>; 2]) -> Result<Submission> {
    const PRICES: [&str; 2] = ["energy_price", "loss_price"];
    let mut table = Submission::from_csv(&Heading::default(), csv)?;
    table.unread_columns.retain(|title| !PRICES.contains(&title.as_str()));
    let own = || {
        let (mut columns, mut own) = (Table::from_reader(Path::new(""), csv, PRICES, &PRICES)?, [None; 2]);
        while let Some(cells) = columns.next_row()? {
            for (own, cell) in own.iter_mut().zip(cells) {
                if cell.optional(Cell::number)?.is_some_and(|price| *own.get_or_insert(price) != price) {
                    return Err(cell.error("but an earlier row has another"));
                }
            }
        }
        Ok(own)
    };
    let own = own().map_err(|bad: InputError| anyhow!("row {}: {}", bad.row.unwrap_or(1), bad.problem))?;
    let price = |nth: usize| {
        own[nth]
            .or(prices[nth])
            .with_context(|| format!("it has no {}, and the service was given none", PRICES[nth]))
    };
    (table.energy_price, table.loss_price) = (Some(price(0)?), Some(price(1)?));
    Ok(table)
}

/// Reads a table, and refuses it unless the hosts would take it and it has the loads of the `last` forecast.
pub(crate) fn read(csv: &[u8], settings: &Settings, fleet: &Fleet, last: &Submission) -> Result<Submission> {
    let mut table =
        Submission { session: Session(1), issued_unix_s: Some(0.0), ..parse(csv, settings.prices)? };
    if let Some(path) = &settings.shares {
        Shares::read(path)?.spread(&mut table);
    }
    let mut trial = table.clone();
    trial.idle_unread(&fleet.batteries);
    fleet.check(&trial)?;
    check_loads(&table.rows, &last.rows, &fleet.buses().collect())?;
    Ok(table)
}

/// A bus without a load row consumes nothing, so a broken export would be solved and proved as an empty network.
fn check_loads(rows: &[Row], last: &[Row], supplied: &BTreeSet<BusId>) -> Result<()> {
    let is_load = |row: &&Row| row.device.is_none() && supplied.contains(&row.bus);
    ensure!(
        rows.iter().filter(is_load).any(|row| row.p_kw != 0.0),
        "it has lost its loads: no bus consumes anything"
    );
    let had =
        BTreeSet::from_iter(last.iter().filter(is_load).filter(|row| row.p_kw != 0.0).map(|row| row.bus));
    let lost = &had - &rows.iter().filter(is_load).map(|row| row.bus).collect();
    match lost.first().filter(|_| lost.len() as f64 > LOST_LOADS_SHARE * had.len() as f64) {
        None => Ok(()),
        Some(bus) => Err(anyhow!(
            "it has lost the loads of {} of {} buses, such as bus {bus}. If that is meant, give them rows with 0",
            lost.len(),
            had.len()
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_may_go_only_with_its_supply_or_by_a_row_with_0() {
        let rows = |text: &str| parse(format!("bus,p_kw\n{text}").as_bytes(), [Some(1.0); 2]).unwrap().rows;
        let passes =
            |text| check_loads(&rows(text), &rows("1,5\n2,5\n3,5"), &[BusId(1), BusId(2)].into()).is_ok();
        assert_eq!(
            ["1,5\n2,4", "1,5\n2,0", "1,5\n3,5", "1,0\n2,0", ""].map(passes),
            [true, true, false, false, false]
        );
    }

    #[test]
    fn a_tables_own_price_comes_first_and_its_session_is_ignored() {
        let prices = |csv: &str| {
            parse(csv.as_bytes(), [Some(1.0), None]).ok().map(|table| (table.energy_price, table.loss_price))
        };
        assert_eq!(
            prices("session,bus,p_kw,energy_price,loss_price\n9,1,5,,\n9,2,5,-3,4"),
            Some((Some(-3.0), Some(4.0)))
        );
        assert_eq!(
            [
                "bus,p_kw\n1,5",
                "bus,p_kw,loss_price\n1,5,2\n2,5,3",
                "session,bus,p_kw,loss_price\n1,1,5,2\n2,1,5,2"
            ]
            .map(prices),
            [None; 3]
        );
    }
}
