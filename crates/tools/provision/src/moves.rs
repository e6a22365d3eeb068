//! The devices that have left a bus, or may have come from another. They may hold setpoints that only a former host knows of.

use crate::Division;
use crate::outline::{OldSite, Outline, Outlines};
use feederwide_model::{BusId, DeviceId, Site, UnixTime};
use feederwide_node::{DevicesConfig, Timers};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A change that is older than this is taken to have reached its hosts.
const INSTALLED_WITHIN: Duration = Duration::from_secs(24 * 3600);

/// For the whole fleet, what each [`Part`](feederwide_node::Part) notes of its own buses and devices.
#[derive(Default)]
pub(crate) struct Moves {
    pub shrunk_at: BTreeMap<BusId, UnixTime>,
    pub moved_in: BTreeMap<DeviceId, u64>,
    pub timers: BTreeMap<BusId, Timers>,
}

impl Moves {
    fn timers_at(&self, bus: BusId) -> Timers {
        self.timers.get(&bus).copied().unwrap_or_default()
    }

    fn raise_timers(&mut self, bus: BusId, timers: Timers) {
        if timers != Timers::default() {
            self.timers.entry(bus).or_default().raise(timers);
        }
    }

    /// A device at this `bus` may be one that any other of the `losers` has lost.
    fn suspect(&mut self, (bus, device): (BusId, DeviceId), losers: &BTreeSet<BusId>, this: u64) {
        for &other in losers.iter().filter(|&&other| other != bus) {
            self.moved_in.insert(device, this);
            self.raise_timers(bus, self.timers_at(other));
        }
    }
}

impl Division<'_> {
    /// Those of the `old` shares, and those of `this` revision.
    pub(crate) fn moves(&self, old: &Outlines, this: u64) -> Moves {
        let mut moves = Moves::default();
        for was in old.values() {
            moves.shrunk_at.extend(&was.shrunk_at);
            moves.moved_in.extend(&was.moved_in);
            moves.timers.extend(&was.earlier_timers);
        }
        let now = self.occasion.now;
        self.note_losses(&mut moves, old, now);
        self.note_arrivals(&mut moves, old, now, this);
        self.note_lowered_timers(&mut moves, old, this);
        moves
    }

    /// A bus that is removed leaves its losses to the buses next to it, since nobody else would wait for the devices' timers.
    fn note_losses(&self, moves: &mut Moves, old: &Outlines, now: UnixTime) {
        for (bus, device) in self.lost(old) {
            moves.shrunk_at.insert(bus, now);
            moves.raise_timers(bus, self.past.timers_of(device));
        }
        // Nothing tells which devices these have been given since the backup, and may now lose.
        for share in old.values().filter(|share| share.overtaken_by.is_some()) {
            for &bus in &share.home_buses {
                moves.shrunk_at.insert(bus, now);
                moves.raise_timers(bus, share.timers);
            }
        }
        let sites = old.values().flat_map(|share| &share.sites).map(OldSite::site);
        let removed = sites.filter(|site| self.is_removed(site.bus)).map(|site| (site.bus, site));
        let removed = BTreeMap::from_iter(removed);
        let mut pending =
            Vec::from_iter(removed.values().filter(|site| moves.shrunk_at.contains_key(&site.bus)));
        while let Some(site) = pending.pop() {
            let (at, timers) = (moves.shrunk_at[&site.bus], moves.timers_at(site.bus));
            for &other in &site.neighbours {
                let before = (moves.shrunk_at.get(&other).copied(), moves.timers_at(other));
                let latest = before.0.map_or(at, |own| own.max(at));
                moves.shrunk_at.insert(other, latest);
                moves.raise_timers(other, timers);
                if (Some(latest), moves.timers_at(other)) != before {
                    pending.extend(removed.get(&other));
                }
            }
        }
    }

    /// A device may have got another number, or have been removed by an earlier change that is not installed yet. So any device
    /// counts as moved that is new to its bus, if another bus has lately lost one. In a fleet that replaces another, so does any
    /// that is new to its host, with revision 0.
    fn note_arrivals(&self, moves: &mut Moves, old: &Outlines, now: UnixTime, this: u64) {
        for (bus, device) in self.case.network().devices() {
            if self.past.is_new_to(&self.hosts[self.host_of[*bus]].name, device.id) {
                moves.moved_in.insert(device.id, 0);
                moves.raise_timers(self.case.sites()[*bus].bus, self.past.timers_of(device.id));
            }
        }
        let since = now - INSTALLED_WITHIN;
        let losers =
            BTreeSet::from_iter(moves.shrunk_at.iter().filter(|(_, at)| **at > since).map(|(bus, _)| *bus));
        if losers.is_empty() {
            return;
        }
        let mut known = BTreeSet::new();
        known.extend(old.values().flat_map(Outline::all_sites).flat_map(placed_devices));
        let supplied = self.case.sites().iter().flat_map(placed_devices);
        let is_new =
            |placed: &(BusId, DeviceId)| !known.contains(placed) || self.replaced.contains(&placed.1);
        for placed in supplied.filter(|placed| !old.is_empty() && is_new(placed)) {
            moves.suspect(placed, &losers, this);
        }
    }

    /// A device that is out of reach as the register lowers the timers keeps the longer one, as if it came from another host.
    fn note_lowered_timers(&self, moves: &mut Moves, old: &Outlines, this: u64) {
        let Some(DevicesConfig::Sunspec(table)) = self.tables.values().next() else { return };
        let revision = if old.is_empty() { 0 } else { this };
        let switched_out = self.case.unsupplied_devices().iter().map(|(&device, &bus)| (bus, device));
        for (bus, device) in self.case.sites().iter().flat_map(placed_devices).chain(switched_out) {
            let (before, now) = (self.past.timers_of(device), table.timers());
            if before.revert_s > now.revert_s || before.write_delay_s > now.write_delay_s {
                moves.moved_in.insert(device, revision);
                moves.raise_timers(bus, before);
            }
        }
    }

    /// The devices that a bus has in the `old` shares, and that the case has lost or replaced, each with that bus.
    pub(crate) fn lost(&self, old: &Outlines) -> impl Iterator<Item = (BusId, DeviceId)> {
        let is_at = |bus: BusId, device: DeviceId| match self.case.network().bus_index(bus) {
            Some(bus) => self.case.sites()[bus].equipment().any(|id| id == device),
            None => !self.is_removed(bus) && self.case.unsupplied_devices().contains_key(&device),
        };
        let placed = old.par_iter().flat_map_iter(|(_, share)| share.all_sites().flat_map(placed_devices));
        placed
            .filter(|&(bus, device)| !is_at(bus, device) || self.replaced.contains(&device))
            .collect::<Vec<_>>()
            .into_iter()
    }
}

fn placed_devices(site: &Site) -> impl Iterator<Item = (BusId, DeviceId)> {
    site.devices.iter().map(|device| (site.bus, device.id))
}
