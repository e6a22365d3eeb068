//! From the register to each host's `[devices]`, and to the buses that a change of it alters.

use super::{Entry, Register, Row, Thing, serial_of};
use crate::outline::{Outline, Outlines};
use crate::share::Share;
use crate::{Division, Host};
use anyhow::{Context, Result, bail, ensure};
use feederwide_model::{DeviceId, HostId, Site};
use feederwide_node::{
    DevicesConfig, HOLDOVER_S, SunSpecConfig, SunSpecUnit, Timers, default_revert_s, default_write_delay_s,
};
use std::collections::{BTreeMap, BTreeSet};

/// A shorter timer cannot spare each standby marks of its own, so a paused holder could find its own again.
const REVERT_S_MIN_WITH_STANDBYS: u16 = 30;

impl Division<'_> {
    /// The same, with each host's `[devices]` written from a register. Any standbys must have been chosen.
    pub fn with_register(self, register: &Register) -> Result<Self> {
        self.following_register(register, &Outlines::new())
    }

    /// Likewise, for the fleet that follows the one with the `old` shares.
    pub(crate) fn following_register(mut self, register: &Register, old: &Outlines) -> Result<Self> {
        register.check_fits(&self, old).with_context(|| register.path.display().to_string())?;
        for (place, host) in self.hosts.iter().enumerate().filter(|(_, host)| !host.is_retired()) {
            let number = HostId(place as u32);
            let sites = Vec::from_iter(self.runnable_on[place].iter().map(|&bus| self.site(bus)));
            let switched_out = old.get(&number).into_iter().flat_map(|was| &was.switched_out);
            let table = register.table_of(host, &sites, switched_out.copied().map(Thing::Equipment));
            let table = table.with_context(|| register.path.display().to_string())?;
            self.replaced.extend(old.get(&number).into_iter().flat_map(|old| old.replaced_in(&table)));
            self.tables.insert(number, table);
        }
        if !old.is_empty() {
            self.dates = self.dates_after(old);
        }
        Ok(self.keeping_identities(old))
    }

    /// By bus index, when the register last changed for it.
    fn dates_after(&self, old: &Outlines) -> Vec<Option<u64>> {
        let (this, sites) = (self.next_revision(old), self.case.sites());
        let (mut latest, mut is_changed) = (vec![None; sites.len()], vec![false; sites.len()]);
        for (number, outline) in old {
            // A host that no longer stands by for a bus loses its rows, although they have not changed.
            let runnable = self.runnable_on[number.0 as usize].iter().map(|&bus| (sites[bus].bus, bus));
            let runnable = BTreeMap::from_iter(runnable);
            for was in &outline.sites {
                let Some(&bus) = runnable.get(&was.site().bus) else { continue };
                latest[bus] = latest[bus].max(Some(was.date));
                is_changed[bus] |= !outline.says_the_same(was.site(), &self.tables[number], &sites[bus]);
            }
        }
        let date =
            |(latest, is_changed): (Option<_>, bool)| latest.filter(|_| !is_changed).unwrap_or(Some(this));
        latest.into_iter().zip(is_changed).map(date).collect()
    }
}

impl Share {
    /// The `[devices]` that its host is meant to run, if that can be read.
    pub(crate) fn table(&self) -> Option<&DevicesConfig> {
        self.part.registered.as_ref().or(self.written.as_ref())
    }
}

impl Outline<'_> {
    /// Its devices in whose place a new `table` may name others. Without both serial numbers, that goes by their addresses.
    fn replaced_in(&self, table: &DevicesConfig) -> Vec<DeviceId> {
        let (Some(DevicesConfig::Sunspec(before)), DevicesConfig::Sunspec(now)) = (&self.table, table) else {
            return Vec::new();
        };
        let before = BTreeMap::from_iter(before.units.iter().map(|unit| (unit.device, unit)));
        let is_another = |now: &&SunSpecUnit| {
            before.get(&now.device).is_some_and(|was| match serial_of(was).zip(serial_of(now)) {
                Some((was, now)) => was != now,
                None => was.place() != now.place(),
            })
        };
        now.units.iter().filter(is_another).map(|unit| unit.device).collect()
    }

    /// Whether it says of a site as it `was` what a new `table` says of it now.
    fn says_the_same(&self, was: &Site, table: &DevicesConfig, site: &Site) -> bool {
        let (before, mut now) = (said_of(was, self.table.as_ref()), said_of(site, Some(table)));
        // A first register must add the serial numbers that were left out. That is no reason to drop a setpoint.
        if let (false, Some((_, before)), Some((_, now))) = (self.is_registered, &before, &mut now) {
            for pair in before.iter().zip(now) {
                if let (Entry::Device(before), Entry::Device(now)) = pair {
                    now.serial.take_if(|_| before.serial.is_none());
                }
            }
        }
        before == now
    }
}

/// What a table says of a site, unless it drives and measures nothing there.
fn said_of(site: &Site, table: Option<&DevicesConfig>) -> Option<(Option<Timers>, Vec<Entry>)> {
    let Some(DevicesConfig::Sunspec(table)) = table else { return None };
    let units = site.devices.iter().filter_map(|device| table.unit_of(device.id)).cloned().map(Entry::Device);
    let steppers =
        site.steppers().iter().filter_map(|stepper| table.stepper_of(stepper.id)).map(Entry::Stepper);
    let meters = table.meters.iter().filter(|meter| meter.bus == site.bus).copied().map(Entry::Meter);
    let entries = Vec::from_iter(units.chain(steppers).chain(meters));
    (!entries.is_empty()).then(|| (site.equipment().next().map(|_| table.timers()), entries))
}

impl Register {
    fn timers(&self) -> Timers {
        Timers {
            revert_s: self.revert_s.unwrap_or_else(default_revert_s),
            write_delay_s: self.write_delay_s.unwrap_or_else(default_write_delay_s),
        }
    }

    fn check_fits(&self, division: &Division, old: &Outlines) -> Result<()> {
        // The row that gave a timer may have been deleted with its device.
        let (was, is) = (division.past.longest_timers(), self.timers());
        let holdovers_s = old.values().filter_map(|share| match share.table.as_ref()? {
            DevicesConfig::Sunspec(table) => Some(table.holdover_s()),
            DevicesConfig::Advisory {} => None,
        });
        for (name, given, was, is) in [
            ("revert_s", self.revert_s, was.revert_s, is.revert_s),
            ("write_delay_s", self.write_delay_s, was.write_delay_s, is.write_delay_s),
            ("holdover_s", self.holdover_s, holdovers_s.min().unwrap_or(0), *HOLDOVER_S.end()),
        ] {
            let is_kept = given.is_some() || was == 0 || was == is;
            ensure!(
                is_kept,
                "no row gives `{name}`, which has been {was}. Write that in any row, or the default of {is}"
            );
        }
        let (revert_s, least) = (is.revert_s, REVERT_S_MIN_WITH_STANDBYS);
        ensure!(
            revert_s >= least || !division.has_standbys(),
            "revert_s is {revert_s}, but with standbys it must be at least {least}. With less, a host that has been \
             paused cannot always tell that another has taken its devices over"
        );
        let hosts = division.hosts.iter().filter(|host| !host.is_retired());
        let known = BTreeSet::from_iter(hosts.flat_map(|host| [&host.name, &host.address]));
        for (host, row) in self.rows.values().flatten() {
            if let Some(host) = host.as_ref().filter(|host| !known.contains(host)) {
                bail!("row {}: the fleet has no host `{host}`", row.number);
            }
        }
        Ok(())
    }

    /// That of a host which can run these `sites`, and has these `more` things to release. It tells of no others.
    fn table_of(
        &self,
        host: &Host,
        sites: &[Site],
        more: impl Iterator<Item = Thing>,
    ) -> Result<DevicesConfig> {
        if self.is_advisory {
            return Ok(DevicesConfig::Advisory {});
        }
        let Timers { revert_s, write_delay_s } = self.timers();
        let (units, steppers, meters) = Default::default();
        let mut table =
            SunSpecConfig { revert_s, write_delay_s, holdover_s: self.holdover_s, units, steppers, meters };
        let own = sites
            .iter()
            .flat_map(|site| site.equipment().map(Thing::Equipment).chain([Thing::Meter(site.bus)]));
        let mut places = BTreeMap::new();
        for thing in BTreeSet::from_iter(own.chain(more)) {
            let Some(Row { number, entry }) = self.row_of(thing, host)? else { continue };
            match entry {
                Entry::Device(unit) => {
                    if let Some(place @ (address, unit)) = unit.place()
                        && let Some(other) = places.insert(place, number)
                    {
                        bail!("rows {other} and {number} are both unit {unit} at {address}");
                    }
                    table.units.push(unit.clone());
                }
                Entry::Stepper(stepper) => table.steppers.push(*stepper),
                Entry::Meter(meter) => table.meters.push(*meter),
            }
        }
        table.check(sites)?;
        table.units.shrink_to_fit();
        Ok(DevicesConfig::Sunspec(table))
    }

    fn row_of(&self, thing: Thing, host: &Host) -> Result<Option<&Row>> {
        let Some(rows) = self.rows.get(&thing) else { return Ok(None) };
        let keys = [Some(host.name.clone()), Some(host.address.clone()), None];
        let row = keys.iter().find_map(|key| rows.get(key));
        ensure!(row.is_some(), "{thing} has no row for {}, nor one for all hosts", host.name);
        Ok(row.map(Box::as_ref))
    }
}
