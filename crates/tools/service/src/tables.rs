//! Where tables lie, and which one is due.
//!
//! The table with the latest time serves. Of two for one time, it is the one that came later.

use crate::{Settings, parse_time};
use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tempfile::NamedTempFile;

/// A table serves for this long from its time, or for one period if that is longer.
const LASTS_S: u32 = 900;

/// A file system's times are coarse.
const FILE_TIME_ERROR: Duration = Duration::from_millis(100);

/// The user's folder and the service's own.
pub(crate) struct Tables<'a> {
    forecasts: &'a Path,
    memory: &'a Path,
    lasts_s: i64,
}

/// A table on the disk.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Stored {
    pub path: PathBuf,
    /// The time from which it serves.
    pub from_s: i64,
    version: Version,
    /// When it got its name, by the file system's clock. A change of its owner or its mode moves that too.
    named_at: SystemTime,
}

/// It differs once a file is written or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Version {
    inode: u64,
    written_at: SystemTime,
}

/// What lies beside a posted table.
#[derive(Default, Serialize, Deserialize)]
struct Arrival {
    /// Whether it was to serve at once, so that its time is only that of the copy which took it.
    is_undated: bool,
    /// The tables that were there for its time.
    replaces: Vec<Version>,
}

/// Some tables, with the one that takes precedence first.
pub(crate) struct Listing {
    pub tables: Vec<Stored>,
    /// Why there may be more.
    pub problem: Option<anyhow::Error>,
}

/// A table that has come over HTTP.
pub(crate) struct Post<'a> {
    pub csv: &'a [u8],
    /// The time that its client gave.
    pub from_s: Option<i64>,
    pub received_s: i64,
    /// The earliest at which it can have been sent, by [`Tables::clock`].
    pub sent_at: SystemTime,
}

/// Why no session would use a post.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Useless {
    #[error("its time has passed, so no session would use it")]
    Spent,
    #[error("a table for the later time {0} serves already, so no session would use it")]
    Outdated(i64),
    #[error(
        "another table has come since it was sent, and may be newer. If this one is to serve, post it again"
    )]
    Overtaken,
}

/// A hidden file that is whole on the disk, and is yet to get its name.
pub(crate) fn draft(dir: &Path, content: &[u8]) -> std::io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(dir)?;
    // A group that could replace it may read it.
    if dir.metadata()?.mode() & 0o020 != 0 {
        file.as_file().set_permissions(fs::Permissions::from_mode(0o640))?;
    }
    file.write_all(content)?;
    file.as_file().sync_all().map(|()| file)
}

impl Stored {
    /// Without a time of its own, it serves from when it was written.
    fn at(path: PathBuf, from_s: Option<i64>) -> std::io::Result<Self> {
        let file = path.metadata()?;
        let version = Version { inode: file.ino(), written_at: file.modified()? };
        let named_at =
            UNIX_EPOCH + Duration::new(file.ctime().max(0).cast_unsigned(), file.ctime_nsec() as u32);
        Ok(Self { path, from_s: from_s.unwrap_or(file.mtime()), version, named_at })
    }

    pub fn is_latest(&self) -> bool {
        self.path.file_stem().is_some_and(|name| name == "latest")
    }

    pub fn read(&self) -> Result<Vec<u8>> {
        fs::read(&self.path).with_context(|| self.path.display().to_string())
    }

    fn arrival(&self) -> Arrival {
        feederwide_node::files::read_json(&self.path.with_extension("json")).unwrap_or_default()
    }

    /// Another copy may have been quicker.
    fn remove(&self) {
        _ = [self.path.clone(), self.path.with_extension("json")].map(fs::remove_file);
    }
}

impl<'a> Tables<'a> {
    pub fn of(Settings { forecasts, memory, period_s, .. }: &'a Settings) -> Self {
        Self { forecasts, memory, lasts_s: LASTS_S.max(*period_s).into() }
    }

    fn posted(&self) -> PathBuf {
        self.memory.join("posted")
    }

    fn is_posted(&self, table: &Stored) -> bool {
        table.path.starts_with(self.posted())
    }

    /// Whether it is a file that the user has put there.
    pub fn is_users(&self, table: &Stored) -> bool {
        !self.is_posted(table) && table.path != self.former_latest()
    }

    /// The copy of the user's last good table. It serves on if a bad one takes that name.
    fn former_latest(&self) -> PathBuf {
        self.memory.join("former-latest.csv")
    }

    /// The time of the file system, which all copies share.
    pub fn clock(&self) -> Result<SystemTime> {
        Ok(tempfile::tempfile_in(self.memory)?.metadata()?.modified()?)
    }

    fn serves_at(&self, from_s: i64, unix_s: i64) -> bool {
        (0..self.lasts_s).contains(&(unix_s - from_s))
    }

    /// Those that can serve at this time.
    pub fn due_at(&self, unix_s: i64) -> Listing {
        let mut listing = self.list(|from_s| self.serves_at(from_s, unix_s));
        if let Ok(Stored { path, from_s, .. }) = Stored::at(self.forecasts.join("latest.csv"), None)
            && from_s > unix_s + 1
            && !listing.tables.iter().any(Stored::is_latest)
        {
            listing.problem = Some(anyhow!(
                "{} was written {} s from now: check the clocks",
                path.display(),
                from_s - unix_s
            ));
        }
        listing
    }

    /// Those whose own time is among these.
    pub fn within(&self, times_s: Range<i64>) -> Listing {
        self.list(|from_s| times_s.contains(&from_s))
    }

    fn list(&self, is_wanted: impl Fn(i64) -> bool) -> Listing {
        let (mut tables, mut problem) = (Vec::new(), None);
        let posted = Some(self.posted()).filter(|folder| folder.try_exists().unwrap_or(true));
        for folder in posted.as_deref().into_iter().chain([self.forecasts]) {
            let found = tables_in(folder, &is_wanted).unwrap_or_else(|error| vec![Err(error)]);
            tables.extend(found.into_iter().flat_map(|table| table.map_err(|error| problem = Some(error))));
        }
        let former = self.former_latest();
        let copy = Stored::at(former.clone(), None).ok();
        // It was written before it came, whatever its writer's clock says. The copy shows that it has served from then.
        for latest in tables.iter_mut().filter(|table| table.is_latest()) {
            let came_s =
                latest.named_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs().cast_signed();
            if is_wanted(came_s) || copy.as_ref().is_some_and(|copy| copy.from_s == came_s) {
                latest.from_s = latest.from_s.min(came_s);
            }
        }
        let is_original = |table: &&Stored| {
            table.is_latest()
                || (self.is_users(table) && copy.as_ref().is_some_and(|copy| copy.from_s == table.from_s))
        };
        let latest_s = tables.iter().filter(is_original).map(|table| table.from_s).max();
        if let Some(latest_s) = latest_s.or(problem.as_ref().map(|_| i64::MAX)) {
            tables.extend(copy.map(|copy| Stored { from_s: copy.from_s.min(latest_s), ..copy }));
        }
        tables.retain(|table| is_wanted(table.from_s));
        let posts = tables.iter().filter(|table| self.is_posted(table));
        let replaced = Vec::from_iter(posts.flat_map(|table| table.arrival().replaces));
        tables.sort_by_cached_key(|Stored { path, from_s, version, named_at }| {
            Reverse((*from_s, *path != former, !replaced.contains(version), *named_at, path.clone()))
        });
        Listing { tables, problem }
    }

    /// Keeps a copy of a good table of the user's.
    pub fn keep_latest(&self, latest: &Stored, csv: &[u8]) -> Result<()> {
        let copy = draft(self.memory, csv)?;
        copy.as_file().set_modified(UNIX_EPOCH + Duration::from_secs(latest.from_s.try_into()?))?;
        Ok(copy.persist(self.former_latest()).map(drop)?)
    }

    /// Saves a post so that it serves, and returns its name. Only a table that `is_good` can be in its way.
    pub fn save(&self, post: &Post, is_good: impl Fn(&[u8]) -> bool) -> Result<Result<String, Useless>> {
        let &Post { csv, received_s, sent_at, .. } = post;
        let (from_s, is_undated) = (post.from_s.unwrap_or(received_s), post.from_s.is_none());
        if received_s - from_s >= self.lasts_s {
            return Ok(Err(Useless::Spent));
        }
        let (folder, name) = (self.posted(), format!("{from_s}.csv"));
        fs::create_dir_all(&folder)?;
        File::open(self.memory)?.sync_all()?;
        let own = draft(&folder, csv)?;
        let replaces =
            self.list(|other_s| other_s == from_s).tables.iter().map(|other| other.version).collect();
        let arrival = draft(&folder, &serde_json::to_vec(&Arrival { is_undated, replaces })?)?;

        let others =
            self.list(|other_s| other_s >= from_s || (is_undated && self.serves_at(other_s, from_s))).tables;
        let are_both_undated =
            |other: &Stored| is_undated && self.is_posted(other) && other.arrival().is_undated;
        for other in &others {
            let is_later = other.from_s > from_s;
            let has_come_since =
                other.named_at > sent_at + FILE_TIME_ERROR && other.path != self.former_latest();
            let why = if is_later && other.from_s <= received_s {
                Useless::Outdated(other.from_s)
            } else if has_come_since && (!is_later || are_both_undated(other)) {
                Useless::Overtaken
            } else {
                continue;
            };
            if other.read().is_ok_and(|theirs| theirs != csv && is_good(&theirs)) {
                return Ok(Err(why));
            }
        }
        arrival.persist(folder.join(&name).with_extension("json"))?;
        own.persist(folder.join(&name))?;
        // A clock that was ahead has dated these.
        others
            .iter()
            .filter(|other| other.from_s > from_s && are_both_undated(other))
            .for_each(Stored::remove);
        File::open(&folder)?.sync_all()?;
        Ok(Ok(name))
    }

    /// Deletes the posts that are of no use from this time on, which the hosts must have borne out. The user's files stay.
    pub fn drop_spent(&self, unix_s: i64) {
        let spent = tables_in(&self.posted(), |from_s| unix_s - from_s >= self.lasts_s);
        spent.iter().flatten().flatten().for_each(Stored::remove);
    }
}

/// Any `latest.csv`, and those whose time `is_wanted`. A file with another name may be meant for a time that has not come.
fn tables_in(folder: &Path, is_wanted: impl Fn(i64) -> bool) -> Result<Vec<Result<Stored>>> {
    let paths: std::io::Result<Vec<_>> =
        fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let table = |path: PathBuf| {
        path.extension().filter(|ending| ending.eq_ignore_ascii_case("csv"))?;
        let from_s = match path.file_stem()?.to_str()? {
            "latest" => None,
            name => Some(parse_time(name).ok().filter(|&from_s| is_wanted(from_s))?),
        };
        match Stored::at(path.clone(), from_s) {
            Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => None,
            table => Some(table.with_context(|| path.display().to_string())),
        }
    };
    Ok(paths.with_context(|| folder.display().to_string())?.into_iter().filter_map(table).collect())
}

#[cfg(test)]
mod tests;
