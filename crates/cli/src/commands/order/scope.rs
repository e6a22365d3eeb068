//! Which devices an order is for, and for how long.

use anyhow::{Context, Result, ensure};
use feederwide_grid::Case;
use feederwide_model::{BusId, DeviceId, DeviceKind, KW_PER_MW};
use feederwide_node::orders::Order;
use feederwide_publish::{Fleet, now_unix_s};
use std::collections::BTreeSet;
use std::iter::successors;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Scope {
    /// Only these devices. By default the order is for the whole fleet.
    #[arg(long, value_name = "N", value_delimiter = ',', group = "place")]
    device: Vec<u64>,
    /// Only the devices at these buses, and at all that they feed.
    #[arg(long, value_name = "BUS", value_delimiter = ',', group = "place", requires = "case")]
    below: Vec<u64>,
    /// Only the devices in the trees of these buses.
    #[arg(long, value_name = "BUS", value_delimiter = ',', group = "place", requires = "case")]
    tree: Vec<u64>,
    /// The fleet's case, which `--below`, `--tree` and `--total-kw` need.
    #[arg(long, value_name = "DIR")]
    case: Option<PathBuf>,
    /// Only devices of this kind.
    #[arg(long)]
    kind: Option<Kind>,
    /// Let the order expire after this time. By default it stays until it is lifted.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    for_s: Option<u32>,
    /// Why, for the logs.
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    reason: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    Solar,
    Battery,
    Flex,
}

impl Scope {
    /// Adds all this to an `order`, whose `kw` is shared among its devices if that `is_total`, and checks it.
    ///
    /// Also returns any case that it rests on, with its folder.
    pub fn complete(
        &self,
        order: Order,
        is_total: bool,
        fleet: &Fleet,
    ) -> Result<(Order, Option<(Case, &Path)>)> {
        let devices = BTreeSet::from_iter(self.device.iter().copied().map(DeviceId));
        let all = fleet.placed_devices().map(|(_, device)| device).collect();
        if let Some(device) = devices.difference(&all).next() {
            anyhow::bail!("the roster has no device {device} with supply");
        }
        let is_subtree = !(self.below.is_empty() && self.tree.is_empty());
        let folder = self.case.as_deref().filter(|_| is_subtree || is_total);
        let read = folder.map(Case::read_without_sessions).transpose()?;
        let case = read.as_ref().zip(folder);
        let order = Order {
            buses: case.filter(|_| is_subtree).map(|(case, folder)| self.buses(case, folder)).transpose()?,
            is_subtree,
            devices: Some(devices).filter(|devices| !devices.is_empty()),
            kind: self.kind.map(|kind| match kind {
                Kind::Solar => DeviceKind::Solar,
                Kind::Battery => DeviceKind::Battery,
                Kind::Flex => DeviceKind::Flex,
            }),
            until_unix_s: self.for_s.map(|seconds| now_unix_s() + f64::from(seconds)),
            reason: self.reason.clone(),
            ..order
        };
        order.check()?;
        ensure!(
            fleet.placed_devices().any(|(bus, device)| order.names(bus, device)),
            "there is no device there"
        );
        let order =
            if let Some((case, _)) = case.filter(|_| is_total) { shared(order, case)? } else { order };
        Ok((order, read.zip(folder)))
    }

    fn buses(&self, case: &Case, folder: &Path) -> Result<BTreeSet<BusId>> {
        let network = case.network();
        let index = |&bus: &u64| {
            network
                .bus_index(BusId(bus))
                .with_context(|| format!("{} has no bus {bus} with supply", folder.display()))
        };
        let mut open = self.below.iter().map(index).collect::<Result<Vec<_>>>()?;
        for bus in &self.tree {
            open.extend(successors(Some(index(bus)?), |&bus| network.parent(bus)).last());
        }
        let mut buses = BTreeSet::new();
        while let Some(bus) = open.pop() {
            if buses.insert(case.sites()[bus].bus) {
                open.extend(
                    network
                        .links(bus)
                        .iter()
                        .map(|&(other, _)| other)
                        .filter(|&other| network.parent(other) == Some(bus)),
                );
            }
        }
        // A section that is switched out comes back under the order.
        let parents = case.unsupplied_parents();
        for &bus in parents.keys() {
            if successors(Some(&bus), |bus| parents.get(bus)).any(|above| buses.contains(above)) {
                buses.insert(bus);
            }
        }
        Ok(buses)
    }
}

/// Shares the `kw` of an `order` among its devices, by their ratings. Those that are switched out are under it too.
fn shared(order: Order, case: &Case) -> Result<Order> {
    let supplied = case.sites().iter().flat_map(|site| site.devices.iter().map(|&device| (site.bus, device)));
    let all = supplied.chain(case.unsupplied_units().iter().copied());
    let own = all.filter(|(bus, device)| order.names(*bus, device.id) && order.bears_on(device.kind));
    let rated_kw: f64 = own.map(|(_, device)| device.s_max_mva * KW_PER_MW).sum();
    ensure!(rated_kw > 0.0, "there is no such device there");
    let percent = order.kw.map(|total_kw| ((1e5 * total_kw / rated_kw).floor() / 1e3).min(100.0));
    Ok(Order { kw: None, percent, ..order })
}
