//! Changing the files of some folders all at once. A case and the bundles are the only copies of what they hold.
//!
//! A [`Transaction`] locks its folders, and works in a hidden folder inside each:
//!
//! | step | leaves in `.feederwide` | if the program stops after it |
//! | --- | --- | --- |
//! | write aside, and sync | `files`, and the plan as `draft` | nothing has changed, and the next run discards these |
//! | commit: rename the first folder's `draft`, and then the others' | `files` and `plan` | whoever next opens a folder moves its files into place |
//! | move the files into place, and sync | `plan` | the next run of the command prints its report |
//! | print the report | nothing | |
//!
//! After the commit, files are only renamed and removed, so a disk that fills up stops a command before it has changed anything.

use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

const WORK: &str = ".feederwide";
const FILES: &str = ".feederwide/files";
const DRAFT: &str = ".feederwide/draft";
const PLAN: &str = ".feederwide/plan";

/// Each sync waits for the disk, so more files than this are synced with their whole file system.
const SYNCS_MAX: usize = 1000;

thread_local! {
    /// The folders of this thread's transactions, which it may read without waiting for itself.
    static HELD: RefCell<BTreeSet<PathBuf>> = RefCell::default();
}

/// Prints what a command has done.
pub type Tell<'a> = &'a dyn Fn(&str) -> io::Result<()>;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Plan {
    id: u64,
    command: String,
    request: String,
    /// All the folders, the one that decides first.
    folders: Vec<PathBuf>,
    /// What is to be removed from the folder that holds this copy.
    removals: Vec<PathBuf>,
    /// What is to be renamed there, and to what.
    #[serde(default)]
    renames: Vec<[PathBuf; 2]>,
    report: String,
}

/// The sole right to change some folders. Nothing changes unless it is committed.
pub struct Transaction {
    plan: Plan,
    /// Whole paths.
    removals: Vec<PathBuf>,
    /// Each with its folder.
    renames: Vec<(PathBuf, [PathBuf; 2])>,
    has_finished_another: bool,
    _locks: Vec<File>,
}

impl Transaction {
    /// Waits for other commands to leave the folders, and finishes any run of this `command` that was interrupted.
    /// Returns `None` if that had the same `request`, which must not be carried out twice.
    pub fn begin(command: &str, request: &str, folders: &[&Path], tell: Tell) -> io::Result<Option<Self>> {
        let mut own = Vec::new();
        for folder in folders {
            let folder = folder.canonicalize().map_err(at(folder))?;
            own.extend((!own.contains(&folder)).then_some(folder));
        }
        let lock = |folder: &PathBuf| File::open(folder).and_then(|open| open.lock().map(|()| open));
        let locks = BTreeSet::from_iter(&own).into_iter().map(|folder| lock(folder).map_err(at(folder)));
        let locks = locks.collect::<io::Result<_>>()?;
        own.iter().try_for_each(|folder| refuse_links(folder))?;
        let finished = recover(command, &own, tell)?;
        if finished.as_deref() == Some(request) {
            return Ok(None);
        }
        HELD.with_borrow_mut(|held| held.extend(own.iter().cloned()));
        let (id, command, request) = (rand::random(), command.to_owned(), request.to_owned());
        let plan = Plan { id, command, request, folders: own, ..Plan::default() };
        let has_finished_another = finished.is_some();
        Ok(Some(Self {
            plan,
            removals: Vec::new(),
            renames: Vec::new(),
            has_finished_another,
            _locks: locks,
        }))
    }

    /// Whether an interrupted run was finished first.
    pub fn has_finished_another(&self) -> bool {
        self.has_finished_another
    }

    /// Whether one of its folders has nothing in it, but for its other folders.
    pub fn is_empty(&self, folder: &Path) -> io::Result<bool> {
        let is_own = |path: &PathBuf| path.ends_with(WORK) || self.plan.folders.contains(path);
        Ok(entries(&folder.canonicalize()?)?.iter().all(is_own))
    }

    /// Where to write the new files of one of its folders, and the subfolders with theirs. Other files stay as they are.
    pub fn aside(&self, folder: &Path) -> io::Result<PathBuf> {
        let folder = folder.canonicalize()?;
        assert!(self.plan.folders.contains(&folder), "only a folder that is locked may be changed");
        let files = folder.join(FILES);
        // Any reader of the folder must be able to see that it is half changed.
        let private = |()| DirBuilder::new().recursive(true).mode(0o700).create(&files);
        fs::create_dir_all(folder.join(WORK)).and_then(private).map_err(at(&files))?;
        Ok(files)
    }

    /// Has the commit remove a file or subfolder of one of its folders, unless it writes that.
    pub fn remove(&mut self, folder: &Path, name: &str) -> io::Result<()> {
        self.removals.push(folder.canonicalize()?.join(name));
        Ok(())
    }

    /// Has the commit give a subfolder of one of its folders a name that is free.
    pub fn rename(&mut self, folder: &Path, from: &str, to: &str) -> io::Result<()> {
        self.renames.push((folder.canonicalize()?, [from, to].map(PathBuf::from)));
        Ok(())
    }

    /// Puts all that was written aside into place and on the disk, and then tells the `report`.
    pub fn commit(self, report: &str, tell: Tell) -> io::Result<()> {
        let folders = &self.plan.folders;
        folders.iter().try_for_each(|folder| self.prepare(folder, report))?;
        folders.iter().try_for_each(|folder| decide(folder))?;
        finish(&Vec::from_iter(folders), report, tell)
    }

    fn prepare(&self, folder: &Path, report: &str) -> io::Result<()> {
        let files = self.aside(folder)?;
        let removals = self.removals.iter().filter(|path| path.parent() == Some(folder));
        let removals = removals.filter_map(|path| path.file_name()).filter(|name| !files.join(name).exists());
        let removals = removals.map(PathBuf::from).collect();
        let renames = self.renames.iter().filter(|(within, _)| within == folder);
        let renames = renames.map(|(_, names)| names.clone()).collect();
        let plan = Plan { removals, renames, report: report.to_owned(), ..self.plan.clone() };
        fs::write(folder.join(DRAFT), serde_json::to_vec(&plan)?).map_err(at(folder))?;

        let mut written = vec![folder.to_owned()];
        // These may be new too. Those that are not may well refuse.
        folder.ancestors().skip(1).for_each(|parent| _ = File::open(parent).and_then(|open| open.sync_all()));
        for Move { aside, from, to } in moves(folder)? {
            if from != aside {
                _ = fs::remove_file(&from);
                fs::copy(&aside, &from).map_err(at(&from))?;
                written.extend([from.clone(), from.with_file_name("")]);
            }
            if let Ok(old) = fs::metadata(&to) {
                if old.is_dir() || from.is_dir() {
                    return Err(at(&to)(io::Error::other("a file and a folder cannot replace each other")));
                }
                // A file that was private stays so.
                let mode = fs::metadata(&from)?.permissions().mode() & (old.permissions().mode() | 0o600);
                _ = fs::set_permissions(&from, Permissions::from_mode(mode));
            }
        }
        list(&folder.join(WORK), &mut written)?;
        sync(written)
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        let folders = &self.plan.folders;
        if !folders[0].join(PLAN).exists() {
            // What cannot be discarded now will be by the next run.
            folders.iter().for_each(|folder| _ = discard(folder));
        }
        HELD.with_borrow_mut(|held| held.retain(|folder| !folders.contains(folder)));
    }
}

/// Keeps a folder from being changed until the result is dropped, and first completes any change that was committed.
/// A folder that cannot be locked is read all the same, since no transaction can lock it either.
pub fn hold_still(folder: &Path) -> io::Result<Option<File>> {
    let is_held = folder.canonicalize().is_ok_and(|folder| HELD.with_borrow(|held| held.contains(&folder)));
    let Some(lock) = File::open(folder).ok().filter(|lock| !is_held && lock.lock_shared().is_ok()) else {
        return Ok(None);
    };
    while is_half_changed(folder) {
        lock.lock()?;
        let hint = |error| io::Error::other(format!("an interrupted command cannot be finished: {error}"));
        apply(folder).map_err(hint)?;
        lock.lock_shared()?;
    }
    Ok(Some(lock))
}

/// Finishes a run that was committed, and returns its request. Discards any other.
fn recover(command: &str, own: &[PathBuf], tell: Tell) -> io::Result<Option<String>> {
    let mut finished = None;
    for folder in own {
        let Some(plan) = read_plan(folder) else { continue };
        let has_part = |folder: &&PathBuf| read_plan(folder).is_some_and(|other| other.id == plan.id);
        // The folders may have been moved or copied since, so those that were named now count before the plan's.
        let parts = Vec::from_iter(own.iter().filter(has_part));
        let has_all = parts.len() == plan.folders.len()
            || plan.folders.iter().filter(has_part).all(|part| own.contains(part));
        let elsewhere = plan.folders.iter().filter(has_part).filter(|_| !has_all);
        if !parts.iter().copied().chain(elsewhere).any(|part| part.join(PLAN).exists()) {
            continue;
        }
        if !has_all || (plan.command != command && !plan.report.is_empty()) {
            let folders = Vec::from_iter(plan.folders.iter().map(|folder| folder.to_string_lossy()));
            let (command, folders) = (plan.command, folders.join(" and "));
            let problem = format!("`{command}` was interrupted. Run it again on {folders} first");
            return Err(io::Error::new(ErrorKind::InvalidInput, problem));
        }
        parts.iter().try_for_each(|part| decide(part))?;
        finish(&parts, &plan.report, tell)?;
        finished = (plan.command == command).then_some(plan.request);
    }
    own.iter().try_for_each(|folder| discard(folder))?;
    Ok(finished)
}

/// A draft that cannot be read was never committed, since all are synced before the first is renamed.
fn read_plan(folder: &Path) -> Option<Plan> {
    [PLAN, DRAFT].iter().find_map(|name| serde_json::from_slice(&fs::read(folder.join(name)).ok()?).ok())
}

fn decide(folder: &Path) -> io::Result<()> {
    unless_absent(fs::rename(folder.join(DRAFT), folder.join(PLAN))).map_err(at(folder))?;
    sync(vec![folder.join(WORK)])
}

fn finish(folders: &[&PathBuf], report: &str, tell: Tell) -> io::Result<()> {
    folders.iter().try_for_each(|folder| apply(folder))?;
    tell(report)?;
    // The work is done, so an error must not invite a second run. If a plan stays, the next run only reports again.
    _ = folders
        .iter()
        .rev()
        .try_for_each(|folder| fs::remove_file(folder.join(PLAN)).and_then(|()| discard(folder)));
    Ok(())
}

fn is_half_changed(folder: &Path) -> bool {
    folder.join(PLAN).exists() && folder.join(FILES).exists()
}

/// Can be interrupted and repeated at any point.
fn apply(folder: &Path) -> io::Result<()> {
    if !is_half_changed(folder) {
        return Ok(());
    }
    refuse_links(folder)?;
    let plan: Plan = serde_json::from_slice(&fs::read(folder.join(PLAN)).map_err(at(folder))?)?;
    let mut names = plan.removals.iter().chain(plan.renames.iter().flatten());
    if let Some(path) = names.find(|path| path.file_name() != Some(path.as_os_str())) {
        return Err(foreign(folder, format!("its plan would change {}", path.display())));
    }
    let mut changed = vec![folder.to_owned()];
    for Move { from, to, .. } in moves(folder)? {
        unless_absent(fs::rename(from, &to)).map_err(at(&to))?;
        changed.push(to.with_file_name(""));
    }
    for path in plan.removals.iter().map(|name| folder.join(name)) {
        let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        unless_absent(removed).map_err(at(&path))?;
    }
    for [from, to] in &plan.renames {
        unless_absent(fs::rename(folder.join(from), folder.join(to))).map_err(at(&folder.join(from)))?;
    }
    sync(changed)?;
    fs::remove_dir_all(folder.join(FILES)).map_err(at(folder))
}

fn discard(folder: &Path) -> io::Result<()> {
    if !folder.join(WORK).exists() {
        return Ok(());
    }
    if folder.join(PLAN).exists() {
        return Err(at(&folder.join(PLAN))(io::Error::other(
            "this plan of an interrupted command cannot be read",
        )));
    }
    let moves = if folder.join(FILES).exists() { moves(folder)? } else { Vec::new() };
    moves.iter().for_each(|one| _ = fs::remove_file(&one.from));
    fs::remove_dir_all(folder.join(WORK)).map_err(at(folder))?;
    sync(vec![folder.to_owned()])
}

/// One rename that puts a file or a new subfolder into place.
struct Move {
    /// Where it was written.
    aside: PathBuf,
    /// The same, or a copy. A subfolder that exists may be a link to another disk, or refuse to be written, so its new
    /// files are copied next to the old ones before the commit.
    from: PathBuf,
    to: PathBuf,
}

fn moves(folder: &Path) -> io::Result<Vec<Move>> {
    let mut moves = Vec::new();
    let within = |folder: &Path, path: &Path| folder.join(path.file_name().expect("an entry has a name"));
    for aside in entries(&folder.join(FILES))? {
        let place = within(folder, &aside);
        if aside.is_dir() && place.is_dir() {
            for aside in entries(&aside)? {
                let to = within(&place, &aside);
                moves.push(Move { aside, from: to.with_extension("new"), to });
            }
        } else {
            moves.push(Move { from: aside.clone(), aside, to: place });
        }
    }
    Ok(moves)
}

fn refuse_links(folder: &Path) -> io::Result<()> {
    let link = [WORK, FILES].into_iter().find(|name| folder.join(name).is_symlink());
    link.map_or(Ok(()), |name| Err(foreign(folder, format!("{name} is a link"))))
}

/// A case may come from someone else, with a hidden folder that is made to reach outside it.
fn foreign(folder: &Path, why: String) -> io::Error {
    let problem = format!("no command has left this, since {why}. Delete it");
    at(&folder.join(WORK))(io::Error::new(ErrorKind::InvalidInput, problem))
}

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder).and_then(|all| all.map(|entry| Ok(entry?.path())).collect()).map_err(at(folder))
}

/// Adds a path, and all that is under it.
fn list(path: &Path, paths: &mut Vec<PathBuf>) -> io::Result<()> {
    paths.push(path.to_owned());
    if path.is_dir() { entries(path)?.iter().try_for_each(|entry| list(entry, paths)) } else { Ok(()) }
}

fn sync(paths: Vec<PathBuf>) -> io::Result<()> {
    let (paths, mut synced_disks) = (BTreeSet::from_iter(paths), BTreeSet::new());
    let mut sync = |file: File| match paths.len() {
        ..=SYNCS_MAX => file.sync_all(),
        _ if synced_disks.insert(file.metadata()?.dev()) => Ok(rustix::fs::syncfs(file)?),
        _ => Ok(()),
    };
    paths.iter().try_for_each(|path| File::open(path).and_then(&mut sync).map_err(at(path)))
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Names the path in an error.
fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
