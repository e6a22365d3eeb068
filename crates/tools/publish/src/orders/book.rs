//! The orders that have been given, as a log with a line for each giving and each lifting.

use anyhow::{Context, Result};
use feederwide_node::orders::Order;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// The file `orders.jsonl`. Any number of programs may share it.
#[derive(Clone)]
pub struct Book(PathBuf);

#[derive(Serialize, Deserialize)]
struct Entry {
    unix_s: f64,
    user: String,
    order: Order,
}

impl Book {
    /// The one in `dir`, which need not exist yet.
    pub fn in_folder(dir: &Path) -> Self {
        Self(dir.join("orders.jsonl"))
    }

    /// Begins the one in `dir` as a copy of this, unless this does not exist.
    pub fn copy_into(&self, dir: &Path) -> Result<()> {
        if self.0.exists() {
            let copied = fs::create_dir_all(dir).and_then(|()| fs::copy(&self.0, Self::in_folder(dir).0));
            copied.with_context(|| format!("copying {}", self.0.display()))?;
        }
        Ok(())
    }

    /// Saves a new order, or the lifting of one.
    pub fn enter(&self, order: &Order, user: &str) -> Result<()> {
        let entry = serde_json::to_string(&Entry {
            unix_s: crate::now_unix_s(),
            user: user.into(),
            order: order.clone(),
        })?;
        let append = || {
            let folder = self.0.parent().expect("it is in a folder");
            fs::create_dir_all(folder)?;
            let mut file = File::options().create(true).append(true).open(&self.0)?;
            file.lock()?;
            // Whoever may write in the folder may give orders. Only the file's owner can set that.
            let _ = file.set_permissions(Permissions::from_mode(folder.metadata()?.mode() & 0o664));
            let is_torn = fs::read(&self.0)?.last().is_some_and(|&last| last != b'\n');
            file.write_all(format!("{}{entry}\n", if is_torn { "\n" } else { "" }).as_bytes())?;
            file.sync_all()?;
            File::open(folder)?.sync_all()
        };
        append().with_context(|| self.0.display().to_string())
    }

    /// Every order, by when it was last entered. A line that a loss of power has torn was never confirmed, and is passed over.
    pub fn orders(&self) -> Result<Vec<Order>> {
        let lines = match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| self.0.display().to_string())?,
        };
        let entries =
            lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice::<Entry>(line).ok());
        let mut seen = BTreeSet::new();
        let mut orders =
            Vec::from_iter(entries.rev().map(|entry| entry.order).filter(|order| seen.insert(order.number)));
        orders.reverse();
        Ok(orders)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_line_costs_no_other_entry() {
        let folder = tempfile::tempdir().unwrap();
        let (book, order) = (Book::in_folder(folder.path()), |number, is_lifted| Order {
            number,
            is_lifted,
            ..Order::default()
        });
        book.enter(&order(1, false), "").unwrap();
        File::options().append(true).open(&book.0).unwrap().write_all(b"{\"unix_s").unwrap();
        book.enter(&order(2, false), "").unwrap();
        book.enter(&order(1, true), "").unwrap();
        assert_eq!(book.orders().unwrap(), [order(2, false), order(1, true)]);
    }
}
