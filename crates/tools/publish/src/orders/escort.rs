//! Taking the orders in force to the hosts ahead of a forecast.
//!
//! A host that has lost its disk, and whose orders no other host keeps, cannot tell that from a first start. Its next session
//! would free the devices.

use super::{Courier, Standing};
use crate::{Fleet, Route};
use anyhow::Result;
use feederwide_node::orders::Order;
use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

/// A silent host holds a forecast up for this long.
const HEAD_START: Duration = Duration::from_secs(2);

/// The orders that go with one forecast.
pub struct Escort<'a> {
    courier: Courier<'a>,
    orders: Vec<Order>,
}

impl<'a> Escort<'a> {
    /// Delivers the `orders` to each host that is up.
    pub fn go_ahead(fleet: &'a Fleet, route: &'a Route, orders: Vec<Order>) -> Result<Self> {
        let mut courier = Courier::new(fleet, route);
        let awaited = |standing: &Standing| {
            standing.unconfirmed().filter(|&host| standing.problem(host).is_none()).collect()
        };
        courier.run(HEAD_START, |_| orders.clone(), awaited)?;
        Ok(Self { courier, orders })
    }

    /// Keeps trying the other hosts during the forecast's `wait`. Once the names of those that it has `reached` are known,
    /// only they are waited for.
    pub fn go_along(mut self, wait: Duration, reached: &OnceLock<BTreeSet<&str>>) -> Result<()> {
        let awaited = |standing: &Standing| {
            let may_have_forecast = |host: usize| {
                reached.get().is_none_or(|names| names.contains(standing.fleet.hosts[host].name.as_str()))
            };
            standing
                .unconfirmed()
                .filter(|&host| standing.report(host).is_none() && may_have_forecast(host))
                .collect()
        };
        self.courier.run(wait + HEAD_START, |_| self.orders.clone(), awaited)
    }
}
