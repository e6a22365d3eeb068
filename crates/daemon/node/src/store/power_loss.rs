//! Cuts the power under the real store.
//!
//! Killing a process loses nothing, because the kernel keeps what it wrote. So this test puts a thin layer under SQLite
//! (a VFS, in its terms) that remembers what each file held when it was last synced. Only that is sure to survive a
//! power loss. Of the sectors written since, any may survive or not.

use super::database::Database;
use super::{Saved, Store};
use feederwide_controller::Slot;
use feederwide_model::BusId;
use std::collections::BTreeMap;
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

const SECTOR_BYTES: usize = 512;

/// The files of a store, as a restart would find them.
type Image = BTreeMap<PathBuf, Vec<u8>>;

struct Disk {
    /// The folder that is watched. Other tests' stores are left alone.
    dir: PathBuf,
    synced: Image,
    /// What a power loss just before each sync could have left.
    torn: Vec<Image>,
}

static DISK: Mutex<Option<Disk>> = Mutex::new(None);

fn with_disk<T>(use_it: impl FnOnce(&mut Disk) -> T) -> T {
    use_it(DISK.lock().unwrap().as_mut().expect("a folder is watched"))
}

impl Disk {
    fn sync(&mut self, path: &Path) {
        self.synced.entry(path.to_owned()).or_default();
        let torn = self.synced.iter().map(|(path, synced)| (path.clone(), tear(synced, &read(path))));
        self.torn.push(torn.collect());
        self.synced.insert(path.to_owned(), read(path));
    }
}

/// The folder may be gone already when the store closes.
fn read(path: &Path) -> Vec<u8> {
    fs::read(path).unwrap_or_default()
}

/// Takes each sector from one version of a file or from the other, as if by the toss of a coin.
fn tear(synced: &[u8], written: &[u8]) -> Vec<u8> {
    let mut file = synced.to_vec();
    file.resize(written.len(), 0);
    for (place, sectors) in file.chunks_mut(SECTOR_BYTES).zip(written.chunks(SECTOR_BYTES)).enumerate() {
        let mut coin = DefaultHasher::new();
        (place, sectors.1).hash(&mut coin);
        if coin.finish().is_multiple_of(2) {
            sectors.0.copy_from_slice(sectors.1);
        }
    }
    file
}

/// What a node finds if it restarts from `image`.
fn restart_from(image: &Image) -> Saved {
    let dir = tempfile::tempdir().unwrap();
    for (path, content) in image {
        fs::write(dir.path().join(path.file_name().unwrap()), content).unwrap();
    }
    Database::open(dir.path(), Default::default()).unwrap().1
}

/// There are enough records for the log to be folded into the main file, and for the table to be swept.
#[tokio::test]
async fn a_power_loss_keeps_every_confirmed_record_and_tears_no_batch() {
    const SLOTS: u32 = 40;
    let dir = tempfile::tempdir().unwrap();
    vfs::watch(&dir.path().canonicalize().unwrap());
    let (mut store, mut confirmed) = Store::open(dir.path(), Default::default()).unwrap();
    for batch in 0..60_u8 {
        let records: Vec<_> =
            (0..SLOTS).map(|slot| (Slot::numbered(slot).unwrap(), vec![batch; 200])).collect();
        records.iter().for_each(|(slot, record)| store.write(BusId(1), *slot, record.clone()));
        store.submit();
        store.attempted().await;
        assert_eq!(store.synced(), store.written());

        let before = std::mem::replace(&mut confirmed, Saved::from([(BusId(1), records)]));
        let (synced, torn) = with_disk(|disk| (disk.synced.clone(), std::mem::take(&mut disk.torn)));
        assert!(restart_from(&synced) == confirmed, "batch {batch} was confirmed before it was synced");
        for found in torn.iter().map(restart_from) {
            assert!(found == before || found == confirmed, "a power loss during batch {batch} lost records");
        }
    }
}

/// SQLite's own file access, with syncs and deletions in the watched folder also told to [`Disk`].
#[allow(unsafe_code, reason = "a VFS is a table of C functions")]
mod vfs {
    use super::{DISK, Disk, Image, with_disk};
    use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
    use std::ffi::{CStr, c_char, c_int};
    use std::path::{Path, PathBuf};

    /// A file's table of methods. The path rides behind it, where SQLite does not look.
    #[repr(C)]
    struct Watched {
        methods: sqlite3_io_methods,
        path: PathBuf,
    }

    pub fn watch(dir: &Path) {
        *DISK.lock().unwrap() = Some(Disk { dir: dir.to_owned(), synced: Image::new(), torn: Vec::new() });
        // SAFETY: SQLite's own VFS is static, and the copy is leaked, so both outlive every connection.
        unsafe {
            let vfs = sqlite3_vfs {
                zName: c"watched".as_ptr(),
                xOpen: Some(open),
                xDelete: Some(delete),
                ..*unix()
            };
            assert_eq!(ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 1), ffi::SQLITE_OK);
        }
    }

    fn unix() -> *mut sqlite3_vfs {
        // SAFETY: the name is a C string.
        unsafe { ffi::sqlite3_vfs_find(c"unix".as_ptr()) }
    }

    /// # Safety
    /// `name` is null or a C string.
    unsafe fn watched_path(name: *const c_char) -> Option<PathBuf> {
        let name = (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) })?;
        Some(PathBuf::from(name.to_str().ok()?)).filter(|path| with_disk(|disk| path.starts_with(&disk.dir)))
    }

    unsafe extern "C" fn open(
        _: *mut sqlite3_vfs,
        name: *const c_char,
        file: *mut sqlite3_file,
        flags: c_int,
        out_flags: *mut c_int,
    ) -> c_int {
        // SAFETY: the arguments are SQLite's own, and a file that has been opened has a table of methods.
        unsafe {
            let code = (*unix()).xOpen.unwrap()(unix(), name, file, flags, out_flags);
            if let Some(path) = watched_path(name).filter(|_| code == ffi::SQLITE_OK) {
                let methods = sqlite3_io_methods { xSync: Some(sync), ..*(*file).pMethods };
                (*file).pMethods = Box::into_raw(Box::new(Watched { methods, path })).cast();
            }
            code
        }
    }

    unsafe extern "C" fn sync(file: *mut sqlite3_file, _: c_int) -> c_int {
        // SAFETY: only `open` installs this function, and it does so inside a leaked `Watched`.
        let watched = unsafe { &*(*file).pMethods.cast::<Watched>() };
        with_disk(|disk| disk.sync(&watched.path));
        ffi::SQLITE_OK
    }

    unsafe extern "C" fn delete(_: *mut sqlite3_vfs, name: *const c_char, sync_dir: c_int) -> c_int {
        // SAFETY: the arguments are SQLite's own.
        unsafe {
            if let Some(path) = watched_path(name) {
                with_disk(|disk| disk.synced.remove(&path));
            }
            (*unix()).xDelete.unwrap()(unix(), name, sync_dir)
        }
    }
}
