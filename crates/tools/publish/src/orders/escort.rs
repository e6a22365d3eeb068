//! Orders that go to each host just ahead of its forecast.
//!
//! A host that has lost its disk, and whose orders no other host keeps, cannot tell that from a first start. Its next session
//! would free the devices. A broker needs none of this, since it retains the orders.

use super::{Book, Standing};
use crate::{Batch, Fleet, now_unix_s};
use anyhow::{Context, Result};
use feederwide_node::orders::Orders;

impl Batch {
    /// Has the orders of this `book` go ahead of it, if there have ever been any. The `fleet` must have all its buses.
    pub fn escort_by(&mut self, book: &Book, fleet: &Fleet) -> Result<()> {
        let orders = book.orders().context("a host that has lost its orders does not get them again")?;
        if orders.is_empty() {
            return Ok(());
        }
        let mut standing = Standing::new(fleet);
        standing.load(orders, now_unix_s());
        let body = |host| {
            let own = Orders { request: 0, orders: standing.message(host).into_values().collect() };
            serde_json::to_vec(&own).expect("plain data always serialises")
        };
        self.orders = (0..fleet.hosts.len()).map(body).collect();
        Ok(())
    }
}
