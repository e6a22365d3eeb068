//! The orders that have been given, as a log with a line for each giving and each lifting.

use anyhow::{Context, Result};
use feederwide_model::DeviceId;
use feederwide_node::files;
use feederwide_node::orders::Order;
use feederwide_provision::Renumbered;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// The file `orders.jsonl`. Any number of programs may share it.
#[derive(Clone)]
pub struct Book {
    path: PathBuf,
    /// Logs whose entries count too.
    others: Vec<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    unix_s: f64,
    user: String,
    order: Order,
    /// It is in a former fleet's numbers, which mean other devices or buses in this one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_misnumbered: bool,
}

const FILE: &str = "orders.jsonl";

/// Beside it, a hard link to the log of the fleet that this one replaces, for as long as that may still take orders.
const FORMER_FILE: &str = "former-orders.jsonl";

/// Beside that, how the two fleets' numbers differ, if they do.
const RENUMBERED_FILE: &str = "renumbered.json";

impl Book {
    /// The one in `dir`, which need not exist yet.
    pub fn in_folder(dir: &Path) -> Self {
        Self { path: dir.join(FILE), others: vec![dir.join(FORMER_FILE)] }
    }

    /// With all that the one in `dir` has too. That is only read.
    pub fn also_reading(mut self, dir: &Path) -> Self {
        self.others.extend([FORMER_FILE, FILE].map(|name| dir.join(name)));
        self
    }

    /// Whether it has been begun.
    pub fn exists(&self) -> bool {
        self.path.exists()
    }

    /// Whether it has, and this user may add to it.
    pub fn is_writable(&self) -> bool {
        File::options().append(true).open(&self.path).is_ok()
    }

    /// Begins a new fleet's in `dir` with all that this has. Returns whether it will also have all that this gets until
    /// that [leaves](Self::leave_former) it, which takes one file system.
    pub fn pass_on(&self, dir: &Path, renumbered: &Renumbered) -> Result<bool> {
        let new = Self::in_folder(dir);
        new.append(|_| Ok(self.entries()?.into_iter().map(|entry| entry.after(renumbered)).collect()))?;
        if *renumbered != Renumbered::default() {
            files::write_json(&dir.join(RENUMBERED_FILE), renumbered, files::PUBLIC)?;
        }
        let is_begun = self.exists() || self.append(|_| Ok(Vec::new())).is_ok();
        Ok(is_begun && fs::hard_link(&self.path, dir.join(FORMER_FILE)).is_ok())
    }

    /// Takes the last entries of any former fleet's log, and follows that no further.
    pub fn leave_former(&self) -> Result<()> {
        let former = self.path.with_file_name(FORMER_FILE);
        if former.exists() {
            let is_new = |own: &[Entry], entry: &Entry| own.iter().all(|known| known.order != entry.order);
            self.append(|own| Ok(read(&former)?.into_iter().filter(|entry| is_new(own, entry)).collect()))?;
            // Another command may have been quicker.
            let _ = fs::remove_file(former);
        }
        Ok(())
    }

    /// Saves a new `order`, and raises its number to the first that is free.
    pub fn give(&self, order: &mut Order, user: &str) -> Result<()> {
        self.append(|_| {
            let taken = BTreeSet::from_iter(self.entries()?.into_iter().map(|entry| entry.order.number));
            while taken.contains(&order.number) {
                order.number += 1;
            }
            Ok(vec![Entry::new(order, user)])
        })
    }

    /// Saves `liftings`.
    pub fn lift(&self, liftings: &[Order], user: &str) -> Result<()> {
        self.append(|_| Ok(liftings.iter().map(|order| Entry::new(order, user)).collect()))
    }

    /// Adds the entries that `compose` makes of those in the file. Nobody else adds any meanwhile.
    fn append(&self, compose: impl FnOnce(&[Entry]) -> Result<Vec<Entry>>) -> Result<()> {
        let append = || {
            let folder = self.path.parent().expect("it is in a folder");
            DirBuilder::new().recursive(true).mode(0o770).create(folder)?;
            let mut file = File::options().create(true).append(true).open(&self.path)?;
            file.lock()?;
            // Whoever may write in the folder may give orders. Only the file's owner can set that.
            let _ = file.set_permissions(Permissions::from_mode(folder.metadata()?.mode() & 0o664));
            let text = fs::read(&self.path)?;
            let is_torn = text.last().is_some_and(|&last| last != b'\n');
            let mut lines = String::from(if is_torn { "\n" } else { "" });
            for entry in compose(&entries_in(&text))? {
                lines += &(serde_json::to_string(&entry)? + "\n");
            }
            file.write_all(lines.as_bytes())?;
            file.sync_all()?;
            anyhow::Ok(File::open(folder)?.sync_all()?)
        };
        append().with_context(|| self.path.display().to_string())
    }

    fn entries(&self) -> Result<Vec<Entry>> {
        let files = self.others.iter().chain([&self.path]).map(|path| read(path));
        Ok(files.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }

    /// Every order: those that have not been lifted, and then the others, each by when it was entered.
    pub fn orders(&self) -> Result<Vec<Order>> {
        let entries = self.entries()?.into_iter().filter(|entry| !entry.is_misnumbered);
        let mut orders = Vec::from_iter(entries.rev().map(|entry| entry.order));
        orders.sort_by_key(|order| !order.is_lifted);
        let mut seen = BTreeSet::new();
        orders.retain(|order| seen.insert(order.number));
        orders.reverse();
        Ok(orders)
    }

    /// The former fleet's orders in force that are not among those, since nothing tells which devices they mean in this one.
    pub fn misnumbered(&self) -> Result<BTreeSet<u64>> {
        let (unclear, clear): (Vec<_>, Vec<_>) =
            self.entries()?.into_iter().partition(|entry| entry.is_misnumbered);
        let in_force = unclear.iter().filter(|entry| entry.order.is_in_force(crate::now_unix_s()));
        let mut numbers = BTreeSet::from_iter(in_force.map(|entry| entry.order.number));
        clear.iter().for_each(|entry| _ = numbers.remove(&entry.order.number));
        Ok(numbers)
    }
}

impl Entry {
    fn new(order: &Order, user: &str) -> Self {
        Self { unix_s: crate::now_unix_s(), user: user.into(), order: order.clone(), is_misnumbered: false }
    }

    /// In the numbers of the next fleet.
    fn after(mut self, Renumbered { devices, buses, successors }: &Renumbered) -> Self {
        let is_lost = |id: &DeviceId| devices.contains(id) && !successors.contains_key(id);
        let is_unclear = self.order.devices.iter().flatten().any(is_lost)
            || self.order.buses.as_ref().is_some_and(|own| !own.is_disjoint(buses));
        if is_unclear && self.order.is_lifted {
            self.order = Order::lifting(self.order.number);
        } else if is_unclear {
            self.is_misnumbered = true;
        } else if let Some(named) = &mut self.order.devices {
            *named = named.iter().map(|id| *successors.get(id).unwrap_or(id)).collect();
        }
        self
    }
}

fn read(path: &Path) -> Result<Vec<Entry>> {
    let entries = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        read => entries_in(&read.with_context(|| path.display().to_string())?),
    };
    let numbers = path.with_file_name(RENUMBERED_FILE);
    if !(path.ends_with(FORMER_FILE) && numbers.exists()) {
        return Ok(entries);
    }
    let renumbered: Renumbered = files::read_json(&numbers)?;
    Ok(entries.into_iter().map(|entry| entry.after(&renumbered)).collect())
}

/// A line that a loss of power has torn was never confirmed, and is passed over.
fn entries_in(text: &[u8]) -> Vec<Entry> {
    text.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order(number: u64, is_lifted: bool) -> Order {
        Order { number, is_lifted, ..Order::default() }
    }

    #[test]
    fn a_torn_line_costs_no_other_entry() {
        let folder = tempfile::tempdir().unwrap();
        let book = Book::in_folder(folder.path());
        book.give(&mut order(1, false), "").unwrap();
        File::options().append(true).open(&book.path).unwrap().write_all(b"{\"unix_s").unwrap();
        book.give(&mut order(2, false), "").unwrap();
        book.lift(&[order(1, true)], "").unwrap();
        assert_eq!(book.orders().unwrap(), [order(2, false), order(1, true)]);
    }

    #[test]
    fn orders_of_one_moment_get_numbers_of_their_own() {
        let folder = tempfile::tempdir().unwrap();
        let book = Book::in_folder(folder.path());
        std::thread::scope(|scope| {
            (0..8).for_each(|_| _ = scope.spawn(|| book.give(&mut order(5, false), "").unwrap()))
        });
        assert_eq!(book.orders().unwrap(), Vec::from_iter((5..13).map(|number| order(number, false))));
    }

    #[test]
    fn a_late_order_of_the_former_fleet_follows_its_device_or_is_held_back() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [former, new] = folders.each_ref().map(|folder| Book::in_folder(folder.path()));
        let (devices, successors) = ([2, 3].map(DeviceId).into(), [(DeviceId(2), DeviceId(3))].into());
        former
            .pass_on(folders[1].path(), &Renumbered { devices, successors, ..Renumbered::default() })
            .unwrap();
        let of = |number, device| Order { devices: Some([DeviceId(device)].into()), ..order(number, false) };
        (1..=3).for_each(|number| former.give(&mut of(number, number), "").unwrap());
        for _ in 0..2 {
            assert_eq!(new.orders().unwrap(), [of(1, 1), of(2, 3)]);
            assert_eq!(new.misnumbered().unwrap(), BTreeSet::from([3]));
            new.leave_former().unwrap();
        }
        new.lift(&[Order::lifting(3)], "").unwrap();
        assert!(new.misnumbered().unwrap().is_empty());
    }

    #[test]
    fn a_new_fleet_s_log_follows_the_former_s_until_it_leaves_it() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [former, new] = folders.each_ref().map(|folder| Book::in_folder(folder.path()));
        former.give(&mut order(1, false), "").unwrap();
        assert!(former.pass_on(folders[1].path(), &Renumbered::default()).unwrap());
        former.lift(&[order(1, true)], "").unwrap();
        former.give(&mut order(2, false), "").unwrap();
        assert_eq!(new.orders().unwrap(), [order(2, false), order(1, true)]);
        new.leave_former().unwrap();
        former.give(&mut order(3, false), "").unwrap();
        assert_eq!(new.orders().unwrap(), [order(2, false), order(1, true)]);
    }
}
