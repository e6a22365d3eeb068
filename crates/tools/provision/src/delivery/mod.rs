//! Takes changed bundles to their hosts, through the operator's own way of logging in. No node can rewrite its bundle, so no
//! token can either.
//!
//! Each host has its own attempts, so none waits for another. Their receipts are kept in `.delivered`, so a delivery can
//! be ended and resumed.

mod login;
mod receipt;

use crate::{Host, hosts_in};
use anyhow::{Context, Result};
use feederwide_grid::transaction::hold_still;
use feederwide_node::parcel::Parcel;
use login::{Login, Turn};
use receipt::Receipt;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// So many hosts are logged in to at once, beside those whose logins are overdue.
const LOGINS_MAX: usize = 32;

/// How one attempt has ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Attempt {
    /// The node runs the bundle.
    Taken,
    /// The host will not take it, for this reason.
    Refused(String),
    /// It is worth trying again.
    Failed(String),
}

/// How long a delivery keeps at it.
#[derive(Clone, Copy)]
pub struct Patience {
    /// No attempt is repeated after this.
    pub until: Instant,
    /// A login that takes longer is overdue. It is ended once `until` has passed too.
    pub login: Duration,
    /// Between two attempts at one host.
    pub pause: Duration,
}

/// A delivery that is under way. Dropping it ends its logins.
pub struct Delivery<'a> {
    dir: &'a Path,
    receipts: PathBuf,
    command: &'a str,
    patience: Patience,
    /// The hosts that are to be logged in to, each with the earliest time for that.
    waiting: Vec<(Host, Instant)>,
    logins: Vec<(Host, Login)>,
    /// By the names of the hosts.
    last: BTreeMap<String, Attempt>,
}

impl<'a> Delivery<'a> {
    /// Of the bundles in `dir`. The shell `command` is run for each host that is not known to have its own.
    pub fn new(dir: &'a Path, command: &'a str, patience: Patience) -> Self {
        let (receipts, waiting, logins) = (dir.join(".delivered"), Vec::new(), Vec::new());
        Self { dir, receipts, command, patience, waiting, logins, last: BTreeMap::new() }
    }

    /// Does what is due, and returns the attempts that have ended otherwise than the last at their hosts. Once the
    /// delivery is over, it returns nothing.
    pub fn advance(&mut self) -> Result<Option<Vec<(String, Attempt)>>> {
        // Another change may have been made meanwhile, so only a look at all the bundles ends it.
        if self.waiting.is_empty() && self.logins.is_empty() {
            self.waiting = self.undelivered()?;
            if self.waiting.is_empty() {
                return Ok(None);
            }
            fs::create_dir_all(&self.receipts).with_context(|| self.receipts.display().to_string())?;
        }
        let mut news = Vec::new();
        for (host, attempt) in [self.end_logins()?, self.begin_logins()?].concat() {
            if self.last.insert(host.name.clone(), attempt.clone()).as_ref() != Some(&attempt) {
                news.push((host.name.clone(), attempt.clone()));
            }
            if matches!(attempt, Attempt::Failed(_)) && Instant::now() < self.patience.until {
                self.waiting.push((host, Instant::now() + self.patience.pause));
            }
        }
        Ok(Some(news))
    }

    /// The names of the hosts whose last attempt has not succeeded.
    pub fn lacking(&self) -> impl Iterator<Item = &str> {
        self.last.iter().filter(|(_, attempt)| **attempt != Attempt::Taken).map(|(name, _)| name.as_str())
    }

    /// Without those that it has given up on.
    fn undelivered(&self) -> Result<Vec<(Host, Instant)>> {
        let (_still, mut all) = (hold_still(self.dir)?, Vec::new());
        let is_open = |host: &Host| self.last.get(&host.name).is_none_or(|last| *last == Attempt::Taken);
        for host in hosts_in(self.dir)?.into_iter().filter(|host| !host.is_retired() && is_open(host)) {
            if !self.receipt(&host).is_for(&Parcel::of(&self.dir.join(&host.name))?.digest()) {
                all.push((host, Instant::now()));
            }
        }
        Ok(all)
    }

    fn receipt(&self, host: &Host) -> Receipt {
        Receipt::of(&self.receipts, &host.name)
    }

    fn is_overdue(&self, login: &Login) -> bool {
        login.began.elapsed() >= self.patience.login
    }

    fn end_logins(&mut self) -> Result<Vec<(Host, Attempt)>> {
        let mut ended = Vec::new();
        for (host, mut login) in std::mem::take(&mut self.logins) {
            let is_given_up = self.is_overdue(&login) && Instant::now() >= self.patience.until;
            let given_up = is_given_up.then(|| Attempt::Failed("its login does not end".to_owned()));
            let Some(attempt) = login.outcome()?.or(given_up) else {
                self.logins.push((host, login));
                continue;
            };
            if attempt == Attempt::Taken {
                self.receipt(&host).write(&login.digest)?;
            }
            ended.push((host, attempt));
        }
        Ok(ended)
    }

    /// Returns the attempts that have ended without a login.
    fn begin_logins(&mut self) -> Result<Vec<(Host, Attempt)>> {
        let seats = LOGINS_MAX - self.logins.iter().filter(|(_, login)| !self.is_overdue(login)).count();
        let (now, mut ended) = (Instant::now(), Vec::new());
        for (host, _) in Vec::from_iter(self.waiting.extract_if(.., |(_, due)| *due <= now).take(seats)) {
            let Some(turn) = Turn::take(&self.receipts, &host.name)? else {
                ended.push((host, Attempt::Failed("another delivery is logged in to it".to_owned())));
                continue;
            };
            let (_still, bundle) = (hold_still(self.dir)?, self.dir.join(&host.name));
            // It has been retired meanwhile.
            if !bundle.exists() {
                self.last.remove(&host.name);
                continue;
            }
            let (parcel, receipt) = (Parcel::of(&bundle)?, self.receipt(&host));
            if receipt.is_for(&parcel.digest()) {
                ended.push((host, Attempt::Taken));
            } else {
                receipt.void()?;
                let login = Login::begin(self.command, &host, &parcel, turn)?;
                self.logins.push((host, login));
            }
        }
        Ok(ended)
    }
}

#[cfg(test)]
mod tests;
