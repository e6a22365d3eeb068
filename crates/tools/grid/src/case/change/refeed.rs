//! Which bus feeds which, once some switches have moved.

use super::super::switches::is_in_service;
use crate::{Network, Switch};
use feederwide_model::BusId;
use std::collections::BTreeMap;

/// Where the case describes a line.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Described {
    /// In the row of the bus that it has fed so far.
    AtBus(BusId),
    /// In the switch with this index.
    AtSwitch(usize),
}

/// A bus's parent, and the line from there.
type Feed = (BusId, Described);

/// The new feed of each bus whose feed changes, or why the result is not radial. `switches` have their new states.
///
/// A section that no source reaches keeps the feed of its uppermost bus, which is then through an open switch.
pub(super) fn refeed(network: &Network, switches: &[Switch]) -> Result<BTreeMap<BusId, Feed>, String> {
    let fed = network.sites().iter().filter(|site| site.line.is_some());
    let old =
        BTreeMap::from_iter(fed.map(|site| (site.bus, (site.neighbours[0], Described::AtBus(site.bus)))));
    let sorted = |[a, b]: [BusId; 2]| [a.min(b), a.max(b)];
    let of_switches =
        switches.iter().zip(0..).map(|(switch, at)| (sorted(switch.ends), Described::AtSwitch(at)));
    let in_use = old.iter().map(|(&bus, &(parent, line))| (sorted([bus, parent]), line));
    let mut lines: BTreeMap<_, _> = of_switches.chain(in_use).collect();
    for switch in switches.iter().filter(|switch| !switch.is_closed) {
        lines.remove(&sorted(switch.ends));
    }
    let mut adjacent = BTreeMap::<BusId, Vec<Feed>>::new();
    for ([a, b], line) in lines {
        adjacent.entry(a).or_default().push((b, line));
        adjacent.entry(b).or_default().push((a, line));
    }

    let mut pending: Vec<BusId> = network.trees().iter().map(|tree| tree.source).collect();
    let mut feeds: BTreeMap<BusId, Option<Feed>> = pending.iter().map(|&source| (source, None)).collect();
    let mut from_the_top = network.sites().iter().map(|site| site.bus);
    while let Some(bus) = pending.pop().or_else(|| from_the_top.find(|bus| !feeds.contains_key(bus))) {
        let parent = feeds.entry(bus).or_default().map(|(parent, _)| parent);
        for &(next, line) in
            adjacent.get(&bus).into_iter().flatten().filter(|(next, _)| Some(*next) != parent)
        {
            if feeds.contains_key(&next) {
                return Err(meshed(&feeds, switches, [bus, next]));
            }
            feeds.insert(next, Some((bus, line)));
            pending.push(next);
        }
    }
    let fed = feeds.into_iter().filter_map(|(bus, feed)| Some((bus, feed?)));
    Ok(fed.filter(|(bus, feed)| old.get(bus) != Some(feed)).collect())
}

/// The line between `ends` joins two buses that are both fed. Opening any switch on the way round would mend that.
fn meshed(feeds: &BTreeMap<BusId, Option<Feed>>, switches: &[Switch], ends: [BusId; 2]) -> String {
    let way_up =
        |bus| Vec::from_iter(std::iter::successors(Some(bus), |bus| feeds[bus].map(|(parent, _)| parent)));
    let [up, down] = ends.map(way_up);
    let what = if up.last() == down.last() { "have a loop" } else { "join two sources" };
    let is_on = |way: &[BusId], switch: &Switch| way.windows(2).any(|pair| switch.joins([pair[0], pair[1]]));
    let is_on_loop = |switch: &&Switch| switch.joins(ends) || is_on(&up, switch) != is_on(&down, switch);
    let closed = switches.iter().filter(is_on_loop).filter(|switch| is_in_service(switches, switch.ends));
    let ids: Vec<_> = closed.map(|switch| switch.id.to_string()).collect();
    format!(
        "the network would {what}, and must be radial: one of the switches {} must be open",
        ids.join(", ")
    )
}
