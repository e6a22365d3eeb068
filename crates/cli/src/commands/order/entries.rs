//! What one command adds to the book of orders.

use super::report::announce;
use crate::exit::bad_input;
use anyhow::{Result, anyhow};
use feederwide_node::orders::{Action, Order};
use feederwide_publish::now_unix_s;
use feederwide_publish::orders::{Audit, Book, Courier, Standing, Subject};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A silent host holds up the lifting of a hand-back for this long.
const ASKING_TIME: Duration = Duration::from_secs(3);

pub struct Entries<'a> {
    book: &'a Book,
    user: String,
    /// The book as the command found it.
    known: BTreeMap<u64, Order>,
    /// They count even if the book has failed to save them.
    own: BTreeMap<u64, Order>,
    /// If all orders are to be lifted, the hosts that have told of theirs.
    surveyed: Option<BTreeSet<usize>>,
}

impl<'a> Entries<'a> {
    pub fn new(book: &'a Book) -> Self {
        let user = ["SUDO_USER", "USER"].into_iter().find_map(|name| std::env::var(name).ok());
        // These hold for no device, and can only be lifted.
        let misnumbered = book.misnumbered().unwrap_or_default().into_iter();
        let misnumbered = misnumbered.map(|number| Order { is_lifted: false, ..Order::lifting(number) });
        let known = or_warn(book.orders())
            .into_iter()
            .chain(misnumbered)
            .map(|order| (order.number, order))
            .collect();
        Self { book, user: user.unwrap_or_default(), known, own: BTreeMap::new(), surveyed: None }
    }

    pub fn give(&mut self, order: Order) -> Result<()> {
        let mut order = Order { number: (now_unix_s() * 1e3) as u64, by: self.user.clone(), ..order };
        order.check()?;
        or_warn(self.book.give(&mut order, &self.user));
        announce(&order);
        self.own.insert(order.number, order);
        Ok(())
    }

    /// One that the book lacks may have been given from elsewhere, so the hosts are asked for it.
    pub fn lift(&mut self, numbers: &[u64], courier: &mut Courier, wait: Duration) -> Result<()> {
        let unknown = |standing: &Standing| {
            let shown = BTreeSet::from_iter(standing.reports().flat_map(|(_, report)| report.in_force()));
            numbers.iter().find(|number| !self.known.contains_key(number) && !shown.contains(number))
        };
        let awaited = |standing: &Standing| {
            unknown(standing).map_or_else(Vec::new, |_| standing.unconfirmed().collect())
        };
        courier.run(wait, |_| self.orders(), awaited)?;
        if let Some(number) = unknown(&courier.standing) {
            return Err(bad_input(anyhow!(
                "there is no order {number}; `feederwide order status` lists them"
            )));
        }
        self.check_hand_backs(|number| numbers.contains(&number), courier, wait)?;
        self.enter_liftings(numbers.iter().copied().collect());
        Ok(())
    }

    /// Those of the book at once, and those of each host as it answers.
    pub fn lift_all(&mut self, courier: &mut Courier, wait: Duration) -> Result<()> {
        self.check_hand_backs(|_| true, courier, wait)?;
        self.surveyed = Some(BTreeSet::new());
        let in_force = self.known.values().filter(|order| order.is_in_force(now_unix_s()));
        self.enter_liftings(in_force.map(|order| order.number).collect());
        Ok(())
    }

    /// A host that has yet to get the bundle without a device would drive it again, and then forget it under a setpoint.
    fn check_hand_backs(
        &self,
        is_ending: impl Fn(u64) -> bool,
        courier: &mut Courier,
        wait: Duration,
    ) -> Result<()> {
        let is_hand_back = |order: &Order| order.action == Action::HandBack && !order.is_lifted;
        if self.known.values().any(|order| is_hand_back(order) && is_ending(order.number)) {
            courier.run(
                wait.min(ASKING_TIME),
                |_| self.orders(),
                |standing| standing.unconfirmed().collect(),
            )?;
        }
        courier.standing.leaving_under(is_ending).map_or(Ok(()), |(host, device)| {
            Err(bad_input(anyhow!(
                "device {device} has no revert timer, and {host} has yet to take the bundle without it, so it could keep a \
                 setpoint for good. Deliver the change first"
            )))
        })
    }

    fn enter_liftings(&mut self, mut numbers: BTreeSet<u64>) {
        numbers.retain(|number| !self.own.contains_key(number));
        let liftings = Vec::from_iter(numbers.into_iter().map(|number| match self.known.get(&number) {
            Some(order) => Order { is_lifted: true, ..order.clone() },
            None => Order::lifting(number),
        }));
        if !liftings.is_empty() {
            or_warn(self.book.lift(&liftings, &self.user));
        }
        liftings.iter().for_each(announce);
        self.own.extend(liftings.into_iter().map(|order| (order.number, order)));
    }

    /// The book as it is now.
    pub fn orders(&self) -> Vec<Order> {
        let mut all = self.book.orders().unwrap_or_else(|_| self.known.values().cloned().collect());
        all.retain(|order| order.is_lifted || !self.own.contains_key(&order.number));
        let saved = BTreeSet::from_iter(all.iter().map(|order| order.number));
        all.extend(self.own.values().filter(|order| !saved.contains(&order.number)).cloned());
        all
    }

    /// The same after the hosts' latest answers. An order that is given while the command runs is not lifted by it.
    pub fn orders_after(&mut self, standing: &Standing) -> Vec<Order> {
        if let Some(surveyed) = &mut self.surveyed {
            let first_answers = standing.reports().filter(|&(host, _)| surveyed.insert(host));
            let mut found = BTreeSet::from_iter(first_answers.flat_map(|(_, report)| report.in_force()));
            for order in self.orders().iter().filter(|order| !self.known.contains_key(&order.number)) {
                found.remove(&order.number);
            }
            self.enter_liftings(found);
        }
        self.orders()
    }

    /// Of the orders that the command is about.
    pub fn audit(&self, standing: &Standing) -> Audit {
        let numbers = self.own.keys().copied().collect();
        let subject = match self.surveyed {
            Some(_) => Subject::AtEveryHost(&numbers),
            None if self.own.is_empty() => Subject::All,
            None => Subject::Numbers(&numbers),
        };
        Audit::new(standing, subject)
    }
}

/// A book that fails stops no order.
pub fn or_warn<T: Default>(result: Result<T>) -> T {
    result.unwrap_or_else(|error| {
        eprintln!(
            "warning: the book of orders does not work, so only the hosts will have a record: {error:#}"
        );
        T::default()
    })
}
